//! What a client sends. It is read ahead of its turn only to find a close that may be behind it, or
//! the writes that the client has left by closing.

use crate::clients::{Charge, Client};
use crate::foresight::{Change, Foresight};
use crate::link::read_more;
use crate::pipeline::Pipeline;
use scatterback_protocol::late::{FULL_BYTES, GRACE, READ_ON_BYTES};
use scatterback_resp::parser::Parser;
use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::task::{Context, Poll, ready};
use tokio::io::AsyncRead;
use tokio::task::{JoinHandle, spawn_local};
use tokio::time::{Instant, sleep};

/// A smaller chunk is joined by the next.
const CHUNK_BYTES_MIN: usize = 4 << 10;
/// One read takes at least this much if the socket has it, even through TLS.
const LITTLE_BYTES: usize = 1 << 10;
/// Linux lets a socket hold 4 MiB that it cannot send, unless told otherwise.
const EARLY_BYTES: usize = READ_ON_BYTES / 2;

pub struct Input {
    pipeline: Rc<Pipeline>,
    state: RefCell<State>,
    last_read: Cell<Option<Read>>,
    /// The last read had to wait. So its first byte came before the runtime last polled its sockets.
    pub has_waited: Cell<bool>,
}

/// Where a session is in its input. The rest of its buffer begins with the present request.
#[derive(Clone, Copy)]
pub struct Position<'a> {
    pub rest: &'a [u8],
    pub parser: &'a Parser,
    /// How many requests have come before.
    pub request: u64,
    pub may_write: bool,
}

struct State {
    reader: Box<dyn AsyncRead + Unpin>,
    has_ended: bool,
    /// What has been read before its turn.
    ahead: VecDeque<(Vec<u8>, Read)>,
    charge: Charge,
    /// What the open transaction may change.
    queued: Vec<Change>,
    /// The task that lists what the client has left, and then keeps the charge for that.
    foresight: Option<JoinHandle<Charge>>,
}

/// When some input was read.
#[derive(Clone, Copy)]
struct Read {
    ended: Instant,
    /// When it began, if it has taken all that had arrived by then.
    drained: Option<Instant>,
}

impl Input {
    pub fn new(reader: impl AsyncRead + Unpin + 'static, pipeline: &Rc<Pipeline>) -> Rc<Input> {
        Rc::new(Input {
            pipeline: pipeline.clone(),
            state: RefCell::new(State {
                reader: Box::new(reader),
                has_ended: false,
                ahead: VecDeque::new(),
                charge: Charge::new(pipeline.host.output.client(), 0),
                queued: Vec::new(),
                foresight: None,
            }),
            last_read: Cell::default(),
            has_waited: Cell::new(false),
        })
    }

    /// Appends to the buffer, and returns the time. None if there will be no more requests.
    pub async fn read(&self, buffer: &mut Vec<u8>, client: &Client) -> Option<Instant> {
        let seat = &self.pipeline.host;
        self.has_waited.set(false);
        let (read, now) = match self.take_ahead(buffer) {
            Some(read) => (read, Instant::now()),
            None => {
                seat.awaits_input.set(true);
                tokio::select! {
                    biased;
                    read = poll_fn(|context| self.poll_more(context, buffer)) => (read?, read?.ended),
                    // This is reached only if there is nothing to read yet.
                    () = async {
                        self.has_waited.set(true);
                        client.ending.wait().await
                    } => return None,
                }
            }
        };
        self.pipeline.note_input(read.ended, read.drained);
        seat.awaits_input.set(false);
        Some(now)
    }

    /// How much the client may have sent beyond what the session has read.
    pub fn backlog_bytes(&self) -> usize {
        let unread = self.pipeline.host.unread_bytes();
        let held_back = if unread < FULL_BYTES { 0 } else { EARLY_BYTES };
        self.state.borrow().charge.bytes() + unread + held_back
    }

    fn take_ahead(&self, buffer: &mut Vec<u8>) -> Option<Read> {
        let state = &mut *self.state.borrow_mut();
        let (chunk, read) = state.ahead.pop_front()?;
        self.pipeline.host.cannot_read_on.set(false);
        state.charge.subtract(chunk.len());
        buffer.extend(chunk);
        Some(read)
    }

    fn poll_more(&self, context: &mut Context, buffer: &mut Vec<u8>) -> Poll<Option<Read>> {
        let (began, last) = (Instant::now(), self.last_read.get());
        let unread = || self.pipeline.host.unread_bytes();
        // The proxy may have stood still. Once a read has made room, the kernel's dates no longer show that.
        let is_after_lull = last.is_none_or(|it| began - it.ended > GRACE / 2);
        let has_piled_up = is_after_lull && unread() >= LITTLE_BYTES;
        if has_piled_up {
            self.pipeline.look();
        }
        let (state, length) = (&mut *self.state.borrow_mut(), buffer.len());
        if !state.has_ended {
            state.has_ended =
                ready!(pin!(read_more(&mut state.reader, buffer)).poll(context)).is_err();
        }
        let may_leave_some = has_piled_up
            || !is_after_lull
                && (buffer.len() >= length + LITTLE_BYTES
                    || last.is_some_and(|it| it.drained.is_none()));
        let read = Read {
            ended: Instant::now(),
            drained: (!may_leave_some || unread() == 0).then_some(began),
        };
        self.last_read.set(Some(read));
        Poll::Ready((!state.has_ended).then_some(read))
    }

    /// False at the end.
    async fn read_ahead(&self) -> bool {
        let chunk = poll_fn(|context| {
            let mut chunk = Vec::new();
            let read = ready!(self.poll_more(context, &mut chunk));
            Poll::Ready(read.map(|read| (chunk, read)))
        });
        let Some((mut chunk, read)) = chunk.await else {
            return false;
        };
        let state = &mut *self.state.borrow_mut();
        state.charge.add(chunk.len());
        match state.ahead.back_mut() {
            Some((last, _)) if last.len() < CHUNK_BYTES_MIN => last.extend(chunk),
            _ => {
                chunk.shrink_to_fit();
                state.ahead.push_back((chunk, read));
            }
        }
        true
    }

    /// Runs one of the session's steps. While that waits, it reads ahead as far as the pipeline needs.
    pub async fn beside<T>(&self, at: Position<'_>, step: impl Future<Output = T>) -> T {
        let (mut step, mut reading) = (pin!(step), None);
        poll_fn(|context| {
            let result = step.as_mut().poll(context);
            if result.is_pending() {
                let reading = reading.get_or_insert_with(|| {
                    Box::pin(async { tokio::join!(self.read_on(), self.foresee(at)) })
                });
                let _ = reading.as_mut().poll(context);
            }
            result
        })
        .await
    }

    /// It never returns. A session that stands still reads on unasked, since a close that it kept stuck would
    /// come late, and look like a timeout. That must leave room for the search after a late write.
    async fn read_on(&self) {
        let (seat, client) = (&self.pipeline.host, self.pipeline.host.output.client());
        let ahead_bytes = || self.state.borrow().charge.bytes();
        let early = async {
            sleep(GRACE).await;
            while ahead_bytes() < EARLY_BYTES && client.is_memory_idle() && self.read_ahead().await
            {
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            () = seat.must_read_on.notified() => {}
            () = early => {}
        }
        loop {
            loop {
                let has_room =
                    ahead_bytes() < EARLY_BYTES + READ_ON_BYTES && client.is_memory_ample();
                seat.cannot_read_on.set(!has_room);
                if !has_room || !self.read_ahead().await {
                    break;
                }
            }
            seat.must_read_on.notified().await;
        }
    }

    /// It never returns, since it may be polled again.
    async fn foresee(&self, at: Position<'_>) {
        let (seat, client) = (&self.pipeline.host, self.pipeline.host.output.client());
        seat.has_hung_up.wait().await;
        seat.is_unproven.update(|it| it && !at.may_write);
        if self.pipeline.has_unseen_rest() && self.state.borrow().foresight.is_none() {
            // A short input is looked through even if memory is short, since all writes wait until then.
            let has_room =
                || client.is_memory_ample() || self.state.borrow().charge.bytes() < CHUNK_BYTES_MIN;
            while has_room() && self.read_ahead().await {}
            let state = &mut *self.state.borrow_mut();
            if state.has_ended {
                let chunks = state.ahead.iter().map(|it| &it.0[..]);
                let foresight = Foresight {
                    input: Vec::from_iter([at.rest].into_iter().chain(chunks)).concat(),
                    parser: at.parser.clone(),
                    request: at.request,
                    queued: std::mem::take(&mut state.queued),
                    may_write: at.may_write,
                };
                state.foresight = Some(spawn_local(foresight.list(self.pipeline.clone())));
            } else {
                seat.is_unproven.set(!at.may_write);
            }
        }
        std::future::pending().await
    }

    /// A write has joined the open transaction.
    pub fn note_queued(&self, change: Change) {
        self.state.borrow_mut().queued.push(change);
    }

    /// So many requests have ended, or are in the pipeline. No transaction is open.
    pub fn pass(&self, requests: u64) {
        self.state.borrow_mut().queued = Vec::new();
        self.pipeline.pass(requests);
    }

    /// Drops all that is unread and all that the client sends from now on. Returns when it has hung up.
    pub async fn discard(self: Rc<Input>) {
        let mut buffer = Vec::new();
        while self.take_ahead(&mut buffer).is_some()
            || (poll_fn(|context| self.poll_more(context, &mut buffer)).await).is_some()
        {
            buffer.clear();
        }
    }

    /// Returns when the client has hung up, or its connection is to end. Only reading all that it
    /// sends shows the first.
    pub async fn await_end(&self, client: &Client) {
        let hang_up = async { while self.read_ahead().await && !client.ending.is_set() {} };
        tokio::select! {
            () = hang_up => client.ending.set(),
            () = client.ending.wait() => {}
        }
    }
}
