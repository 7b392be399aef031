//! Judges whether a client that has hung up has given up, or has only ended its input.

use crate::output::Output;
use crate::pipeline::{Pipeline, SILENCE_MIN};
use crate::wait::{blocks_by_not_reading, spreads_outage};
use scatterback_runtime::{has_gone, has_hung_up, last_traffic};
use std::os::fd::RawFd;
use std::rc::Rc;
use std::time::Duration;
use tokio::time::{Instant, sleep, timeout};

/// How often a connection that is not being read is checked for a close.
pub const HANG_UP_POLL: Duration = Duration::from_millis(50);
/// A client that hangs up after so long without a reply has given up.
pub const PATIENCE_MIN: Duration = Duration::from_millis(20);
/// One that hangs up sooner may never have wanted a reply, or may still be reading. Its requests go on,
/// unless one takes so long and it has sent a reset, or did not hang up straight after its last request.
pub const GIVEN_UP_AFTER: Duration = Duration::from_millis(250);

/// Over TCP, a close looks like a shutdown of the sending side until a reply is sent. Nothing else may be
/// sent to tell them apart: urgent data ends up in the stream at some clients, and stops some relays.
pub async fn give_up_once_gone<T>(pipeline: &Pipeline, socket: RawFd, is_tcp: bool) -> T {
    let is_suspected = &pipeline.output.client().is_suspected;
    pipeline.has_client_left.wait().await;
    let (output, answered) = (&pipeline.output, pipeline.output.answered());
    loop {
        if has_gone(socket) || is_tcp && is_suspected.is_set() {
            pipeline.is_client_gone.set();
        }
        // The close of a loader can seem to have lagged a little. At the end of its input it has room,
        // but by then its replies would have brought a reset if it had gone.
        let is_loader_in_line =
            output.is_excused() && (!output.has_room() || output.answered() > answered);
        let may_be_gone =
            pipeline.is_client_gone.is_set() || pipeline.has_left_late.get() && !is_loader_in_line;
        if may_be_gone && (is_suspected.is_set() || is_held_up(output)) || spreads_outage(pipeline)
        {
            break;
        }
        if blocks_by_not_reading(pipeline) {
            pipeline.is_stopped_for_not_reading.set(true);
            break;
        }
        sleep(HANG_UP_POLL).await;
    }
    pipeline.is_client_gone.set();
    pipeline.give_up();
    std::future::pending().await
}

pub fn look_for_hang_up(pipeline: &Pipeline, socket: RawFd) -> bool {
    let is_found = has_hung_up(socket);
    if !is_found {
        pipeline.seen_open_at.set(Some(Instant::now()));
    }
    is_found
}

/// `waited` is for how long it may have waited for a reply before that. The kernel knows better when
/// the close came. One that follows a request at once only ends the input, unless the wait was long.
/// Whatever that wait was for, a client that goes on sending until its timeout looks just the same.
pub fn judge_hang_up(
    pipeline: &Pipeline,
    (socket, tcp): (RawFd, Option<RawFd>),
    mut waited: Duration,
    was_reset: bool,
) {
    let silence = pipeline.output.whole_silence();
    waited = waited.min(silence);
    if let Some([_, since_data, since_close]) = tcp.map(last_traffic) {
        // The kernel does not record when a reset came.
        let since_close = match was_reset {
            true => Duration::ZERO,
            false => since_close,
        };
        // `waited` may date from the proxy's last look, long before the close.
        let until_close = silence.saturating_sub(since_close);
        waited = waited.min(until_close);
        let is_at_once = since_data < since_close + PATIENCE_MIN / 2;
        if until_close < GIVEN_UP_AFTER && is_at_once && !pipeline.closes_with_data.get() {
            waited = Duration::ZERO;
        }
    }
    note_hang_up(pipeline, socket, waited >= PATIENCE_MIN);
}

/// A reply that comes just as a client times out must not make its wait seem short. Left unread, it
/// turns the close into a reset. `last_read` is when the proxy took the client's last request.
pub fn has_reset_after_long_wait(
    pipeline: &Pipeline,
    socket: RawFd,
    last_read: Instant,
    was_reset: bool,
) -> bool {
    if pipeline.output.is_all_answered() || last_read.elapsed() < SILENCE_MIN || !has_gone(socket) {
        return false;
    }
    let [_, since_data, since_close] = last_traffic(socket);
    since_data >= SILENCE_MIN && (was_reset || since_data >= since_close + PATIENCE_MIN / 2)
}

/// For when replies are about to be sent. Their acknowledgement would replace the kernel's time of a close
/// that has already come, and a loader would seem to have waited until then.
pub fn judge_before_replying(pipeline: &Pipeline, tcp: Option<RawFd>) {
    if let Some(socket) = tcp
        && pipeline.output.is_deep()
        && !pipeline.has_client_left.is_set()
        && has_hung_up(socket)
        && !has_gone(socket)
    {
        judge_hang_up(
            pipeline,
            (socket, tcp),
            pipeline.output.whole_silence(),
            false,
        );
    }
}

/// Only the first sight of a hang-up tells anything. If a reply has followed the last request, the kernel's
/// time of the close may be that of its acknowledgement. The connection must then have been seen open.
pub fn note_hang_up(pipeline: &Pipeline, socket: RawFd, has_waited: bool) {
    if !pipeline.has_client_left.is_set() {
        let [since_reply, since_data, since_close] = last_traffic(socket);
        let since_open = pipeline.seen_open_at.get().map(|it| it.elapsed());
        let is_after_pause = |since| since_data >= since + PATIENCE_MIN / 2;
        pipeline
            .has_left_late
            .set(match pipeline.closes_with_data.get() {
                true => since_open.is_some(),
                false => {
                    is_after_pause(since_close)
                        && (since_reply > since_data || since_open.is_some_and(is_after_pause))
                }
            });
        if has_waited {
            pipeline.suspect();
        }
        pipeline.leave_behind();
    }
}

/// For the requests that outlive their connection.
pub async fn give_up_if_held_up(pipeline: Rc<Pipeline>) {
    let output = &pipeline.output;
    while (timeout(HANG_UP_POLL, output.await_earlier(output.next_place())).await).is_err() {
        if is_held_up(output) {
            return pipeline.give_up();
        }
    }
}

fn is_held_up(output: &Output) -> bool {
    output.whole_silence() >= GIVEN_UP_AFTER && output.is_awaited()
}

/// Whether the client has hung up straight after its last request, and not long after `began`.
pub fn only_ends_input(pipeline: &Pipeline, socket: RawFd, began: Instant) -> bool {
    let [_, since_data, since_close] = last_traffic(socket);
    since_data < since_close + PATIENCE_MIN / 2
        && began.elapsed() < since_close + GIVEN_UP_AFTER
        && !pipeline.closes_with_data.get()
        && !has_gone(socket)
}

/// For a command that runs alone, while nothing is read. A client that has hung up by the first look
/// may not have waited at all.
pub async fn suspect_late_hang_up<T>(pipeline: &Pipeline, socket: RawFd) -> T {
    let (began, mut was_open) = (Instant::now(), false);
    sleep(PATIENCE_MIN).await;
    while !look_for_hang_up(pipeline, socket) {
        was_open = true;
        sleep(HANG_UP_POLL).await;
    }
    let has_waited = was_open && !only_ends_input(pipeline, socket, began);
    note_hang_up(pipeline, socket, has_waited);
    sleep(GIVEN_UP_AFTER).await;
    while !has_gone(socket) && !pipeline.has_left_late.get() {
        sleep(HANG_UP_POLL).await;
    }
    pipeline.suspect();
    std::future::pending().await
}
