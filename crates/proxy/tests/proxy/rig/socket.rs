//! Connections within a [world](super::world), which act like those of Linux on loopback. `real_sockets.rs` puts
//! the same questions to both.

use super::world::{now, spend_a_moment, wait};
use scatterback_protocol::Time;
use scatterback_protocol::door::{self, FULL_BYTES, Sighting};
use scatterback_proxy::kernel;
use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::Shutdown;
use std::ops::Range;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::task::coop;

/// What a socket holds unread, and what one of TCP holds unsent.
const UNREAD_BYTES_MAX: usize = 128 << 10;
const UNSENT_BYTES_MAX: usize = 4 << 20;
/// Smaller packets are merged with the next, and take its date.
const PACKET_BYTES: usize = 16 << 10;

/// One end. It closes when its last clone is dropped.
#[derive(Clone)]
pub struct Socket(Arc<End>);

struct End(Handle);

/// The same end, which this does not keep open.
#[derive(Clone)]
pub struct Handle(Arc<Mutex<Wire>>, usize);

/// What has happened to the sockets of a process since it last ran.
#[derive(Default)]
pub struct Events {
    pub wakers: Vec<Waker>,
    /// Of those that it watches.
    pub news: Vec<u64>,
    pub awaits_news: Option<Waker>,
    /// Like gVisor, its kernel tells neither when data came nor what is unacknowledged.
    pub lacks_dates: bool,
    /// When its clock has stood still. All that came then has one date.
    pub hidden: Range<Duration>,
    pub misdates_by: Duration,
}

struct Wire {
    is_tcp: bool,
    sides: [Side; 2],
}

#[derive(Default)]
struct Side {
    unsent: VecDeque<u8>,
    /// Each packet with its date.
    unread: VecDeque<(Vec<u8>, Duration)>,
    has_ended_input: bool,
    is_closed: bool,
    resets_on_close: bool,
    /// The proxy's kernel can show this side too.
    is_beside_proxy: bool,
    /// The other side's end of input or reset has come.
    has_heard_end: bool,
    is_reset: bool,
    /// A reset is reported to one read.
    has_error: bool,
    opened_at: Duration,
    /// From the last byte that came to the end of input.
    stay: Duration,
    /// That of the last byte that was read.
    arrival: Option<Duration>,
    /// Of a reader, and of a writer.
    wakers: [Option<Waker>; 2],
    timeouts: [Option<Duration>; 2],
    /// Those of the proxy that has it.
    events: Option<Arc<Mutex<Events>>>,
    watched_as: Option<u64>,
    /// Input has come since the proxy's last survey.
    has_news: bool,
    /// The runtime has yet to poll it for the first time, and takes it for empty.
    is_new: bool,
}

impl Events {
    /// How much of the time until then its clock has missed.
    pub fn missed_by(&self, time: Duration) -> Duration {
        self.hidden.end.min(time).saturating_sub(self.hidden.start)
    }

    pub fn report(&mut self, id: u64) {
        if !self.news.contains(&id) {
            self.news.push(id);
        }
        self.wakers.extend(self.awaits_news.take());
    }
}

impl Socket {
    pub fn pair(is_tcp: bool) -> [Socket; 2] {
        let sides = [(); 2].map(|()| Side {
            opened_at: now(),
            ..Side::default()
        });
        let wire = Arc::new(Mutex::new(Wire { is_tcp, sides }));
        [0, 1].map(|side| Socket(Arc::new(End(Handle(wire.clone(), side)))))
    }

    pub fn handle(&self) -> &Handle {
        &self.0.0
    }

    pub fn give_to(&self, events: &Arc<Mutex<Events>>) {
        (self.handle()).change(|it| it.events = Some(events.clone()))
    }

    pub fn register(&self) {
        self.handle().change(|it| it.is_new = true)
    }

    pub fn reset_on_close(&self) {
        self.handle().change(|it| it.resets_on_close = true)
    }

    pub fn put_beside_proxy(&self) {
        self.handle().change(|it| it.is_beside_proxy = true)
    }

    pub fn set_read_timeout(&self, time: Duration) {
        self.handle().change(|it| it.timeouts[0] = Some(time))
    }

    pub fn set_write_timeout(&self, time: Duration) {
        self.handle().change(|it| it.timeouts[1] = Some(time))
    }

    pub fn shutdown(&self, how: Shutdown) {
        self.handle().change(|it| {
            it.has_ended_input = true;
            it.is_closed |= how == Shutdown::Both;
        })
    }

    /// Waits until a read would not.
    pub fn await_input(&self, patience: Duration) -> bool {
        let peek = |context: &mut Context| self.handle().poll_read(context, &mut []);
        wait(Some(patience), peek).is_some()
    }

    /// By the other side.
    pub fn is_all_read(&self) -> bool {
        let Handle(_, side) = self.handle();
        self.handle().wire().sides[1 - side].unread.is_empty()
    }

    /// Drops what has come, which would turn a close into a reset.
    pub fn discard_input(&self) {
        self.handle().change(|it| it.unread.clear())
    }

    fn block(
        &self,
        direction: usize,
        poll: impl FnMut(&mut Context) -> Poll<io::Result<usize>>,
    ) -> io::Result<usize> {
        let patience = self.handle().change(|it| it.timeouts[direction]);
        wait(patience, poll).unwrap_or(Err(ErrorKind::WouldBlock.into()))
    }
}

impl Handle {
    fn wire(&self) -> MutexGuard<'_, Wire> {
        self.0.lock().unwrap()
    }

    fn is_tcp(&self) -> bool {
        self.wire().is_tcp
    }

    fn has_dates(&self) -> bool {
        let events = self.wire().sides[self.1].events.clone();
        self.is_tcp() && events.is_none_or(|it| !it.lock().unwrap().lacks_dates)
    }

    fn date_of(&self, arrival: Duration) -> Option<Time> {
        let events = self.wire().sides[self.1].events.clone().unwrap_or_default();
        let early = events
            .lock()
            .map(|it| it.missed_by(arrival) + it.misdates_by)
            .unwrap();
        (self.has_dates()).then(|| Time(0) + arrival.saturating_sub(early))
    }

    /// Whatever can then pass between the two sides does so at once.
    fn change<T>(&self, change: impl FnOnce(&mut Side) -> T) -> T {
        let mut wire = self.wire();
        let result = change(&mut wire.sides[self.1]);
        (0..2).for_each(|from| wire.carry(from));
        result
    }

    /// Whether input has come since the last call, and some is unread. None once it is closed.
    pub fn take_news(&self) -> Option<bool> {
        let side = &mut self.wire().sides[self.1];
        (!side.is_closed).then(|| std::mem::take(&mut side.has_news) && !side.unread.is_empty())
    }

    pub fn close(&self) {
        let is_tcp = self.wire().is_tcp;
        self.change(|it| {
            it.resets_on_close |= is_tcp && !it.unread.is_empty();
            (it.has_ended_input, it.is_closed, it.watched_as) = (true, true, None);
        });
        let mut wire = self.wire();
        if wire.sides[self.1].resets_on_close {
            wire.reset(1 - self.1);
        }
    }

    fn poll_read(&self, context: &Context, buffer: &mut [u8]) -> Poll<io::Result<usize>> {
        self.change(|it| {
            if std::mem::take(&mut it.is_new) {
                it.wakers[0] = Some(context.waker().clone());
                it.wake(0);
                return Poll::Pending;
            } else if it.unread.is_empty() && !it.has_heard_end && !it.is_closed {
                it.wakers[0] = Some(context.waker().clone());
                return Poll::Pending;
            } else if it.unread.is_empty() && std::mem::take(&mut it.has_error) {
                return Poll::Ready(Err(ErrorKind::ConnectionReset.into()));
            }
            let mut length = 0;
            while let Some((packet, date)) = it.unread.front_mut()
                && length < buffer.len()
            {
                let part = packet.len().min(buffer.len() - length);
                buffer[length..][..part].copy_from_slice(packet.drain(..part).as_slice());
                (length, it.arrival) = (length + part, Some(*date));
                it.unread.pop_front_if(|it| it.0.is_empty());
            }
            Poll::Ready(Ok(length))
        })
    }

    fn poll_write(&self, context: &Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let wire = self.wire();
        let (own, other) = (&wire.sides[self.1], &wire.sides[1 - self.1]);
        let room = match wire.is_tcp {
            true => UNSENT_BYTES_MAX - own.unsent.len(),
            false => UNREAD_BYTES_MAX - other.unread_bytes(),
        };
        let is_broken = own.is_reset || own.has_ended_input;
        drop(wire);
        self.change(|it| match room.min(bytes.len()) {
            _ if is_broken => Poll::Ready(Err(ErrorKind::BrokenPipe.into())),
            0 if !bytes.is_empty() => {
                it.wakers[1] = Some(context.waker().clone());
                Poll::Pending
            }
            length => {
                it.unsent.extend(&bytes[..length]);
                Poll::Ready(Ok(length))
            }
        })
    }
}

impl Wire {
    fn carry(&mut self, from: usize) {
        let [sender, receiver] = self.sides.get_disjoint_mut([from, 1 - from]).unwrap();
        if receiver.is_reset || sender.is_closed && sender.resets_on_close {
            return;
        } else if receiver.is_closed && (!sender.unsent.is_empty() || !self.is_tcp) {
            return self.reset(from);
        }
        let mut room = UNREAD_BYTES_MAX - receiver.unread_bytes();
        if room > 0 {
            sender.wake(1);
        }
        while let length @ 1.. = room.min(sender.unsent.len()).min(PACKET_BYTES) {
            let merged = (receiver.unread).pop_back_if(|it| it.0.len() < PACKET_BYTES);
            let mut packet = merged.unwrap_or_default().0;
            packet.extend(sender.unsent.drain(..length));
            receiver.unread.push_back((packet, now()));
            receiver.has_news = true;
            receiver.wake(0);
            room -= length;
        }
        if sender.has_ended_input && sender.unsent.is_empty() {
            if let Some((_, last)) = receiver.unread.back().filter(|_| !receiver.has_heard_end) {
                receiver.stay = now() - *last;
            }
            receiver.hear_end();
        }
    }

    fn reset(&mut self, side: usize) {
        self.sides.iter_mut().for_each(|it| it.unsent.clear());
        let side = &mut self.sides[side];
        if !std::mem::replace(&mut side.is_reset, true) {
            side.has_error = self.is_tcp && !side.has_heard_end;
            side.hear_end();
            side.wake(1);
        }
    }
}

impl Side {
    fn unread_bytes(&self) -> usize {
        self.unread.iter().map(|it| it.0.len()).sum()
    }

    fn hear_end(&mut self) {
        if !std::mem::replace(&mut self.has_heard_end, true) && !self.is_closed {
            self.report_end();
            self.wake(0);
        }
    }

    fn report_end(&mut self) {
        let id = self.watched_as.take_if(|_| self.has_heard_end);
        if let Some((events, id)) = self.events.as_ref().zip(id) {
            events.lock().unwrap().report(id);
        }
    }

    /// A proxy learns of it only in its next turn.
    fn wake(&mut self, direction: usize) {
        match (self.wakers[direction].take(), &self.events) {
            (Some(waker), Some(events)) => events.lock().unwrap().wakers.push(waker),
            (waker, _) => waker.into_iter().for_each(Waker::wake),
        }
    }
}

impl Drop for End {
    fn drop(&mut self) {
        self.0.close()
    }
}

impl io::Read for Socket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.block(0, |context| self.handle().poll_read(context, buffer))
    }
}

impl io::Write for Socket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        spend_a_moment();
        self.block(1, |context| self.handle().poll_write(context, bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let budget = ready!(coop::poll_proceed(context));
        let length = ready!(
            self.handle()
                .poll_read(context, buffer.initialize_unfilled())
        )?;
        budget.made_progress();
        buffer.advance(length);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.handle().poll_write(cx, bytes)
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Socket::shutdown(&self, Shutdown::Write);
        Poll::Ready(Ok(()))
    }
}

impl kernel::Socket for Handle {
    fn watch(&self, id: u64) -> io::Result<()> {
        self.change(|it| {
            it.watched_as = Some(id);
            it.report_end();
        });
        Ok(())
    }

    fn turn_away(&self, why: &[u8]) {
        _ = self.poll_write(&Context::from_waker(Waker::noop()), why);
    }

    fn sight(&self) -> Sighting {
        let socket = match self.has_hung_up() {
            true if self.has_gone() => door::Socket::Reset,
            true => door::Socket::HungUp,
            false if self.is_tcp() && self.unread_bytes() >= FULL_BYTES => door::Socket::Full,
            false => door::Socket::Open,
        };
        let shows_close = !self.is_tcp() || self.has_dates() && self.unacknowledged_bytes() > 0;
        Sighting {
            socket,
            has_unacknowledged: false,
            is_reading: shows_close && socket != door::Socket::Reset,
        }
    }

    fn has_hung_up(&self) -> bool {
        self.wire().sides[self.1].has_heard_end
    }

    fn has_gone(&self) -> bool {
        let side = &self.wire().sides[self.1];
        side.is_reset || side.has_heard_end && side.has_ended_input
    }

    fn still_reads(&self) -> bool {
        let client = &self.wire().sides[1 - self.1];
        client.is_beside_proxy && !client.is_closed
    }

    fn unread_bytes(&self) -> usize {
        self.wire().sides[self.1].unread_bytes()
    }

    fn unacknowledged_bytes(&self) -> usize {
        let wire = self.wire();
        match wire.is_tcp {
            true => wire.sides[self.1].unsent.len(),
            false if wire.sides[1 - self.1].is_closed => 0,
            false => wire.sides[1 - self.1].unread_bytes(),
        }
    }

    fn age(&self) -> Duration {
        let opened_at = self.wire().sides[self.1].opened_at;
        (now() - opened_at) * self.has_dates().into()
    }

    fn stay(&self) -> Duration {
        let stay = self.wire().sides[self.1].stay;
        stay * self.has_dates().into()
    }

    fn arrival(&self, _: Time, _: Time) -> Option<Time> {
        let arrival = self.wire().sides[self.1].arrival?;
        self.date_of(arrival)
    }

    fn last_arrival(&self, after: Time, now: Time) -> Option<Time> {
        let unread = self.wire().sides[self.1].unread.back().map(|it| it.1);
        (unread.and_then(|it| self.date_of(it))).or(self.arrival(after, now))
    }
}
