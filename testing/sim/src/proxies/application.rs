//! A client of the proxies. It sends one pipeline at a time. If it tires of waiting it closes, and writes
//! the same keys again over another connection.

use super::ProxyEvent;
use super::connection::{Connection, Request, WINDOW};
use super::ledger::{Answer, End, Ledger, Write};
use super::proxy::Proxy;
use crate::dice::Dice;
use crate::world::agenda::Event;
use crate::world::context::Context;
use scatterback_protocol::stamp::GRACE;
use scatterback_protocol::{Slot, Time};
use scatterback_proxy::machine::Pipeline;
use std::rc::Rc;
use std::time::Duration;

/// More than the window, but no more than the socket holds.
const DEEP: usize = WINDOW + 6;
/// More than the window and the proxy's socket hold together.
const FLOOD: usize = 5 * WINDOW;

pub(super) struct Application {
    index: usize,
    slots: Vec<Slot>,
    /// The slot of its next pipeline. It stays after one that it has not seen answered.
    slot: Slot,
    timeout: Duration,
    /// Its lone writes also write another slot.
    is_trader: bool,
    /// The connection that it uses, and its proxy.
    open: Option<(usize, Rc<Pipeline<Connection>>)>,
    /// The proxy at which it has last closed without waiting.
    returns_to: Option<usize>,
    round: Option<Round>,
    /// The keys that it must read at the end.
    to_read: Vec<usize>,
    wakes_at: Time,
}

/// A pipeline that it waits for.
struct Round {
    requests: Vec<Request>,
    sent: Time,
    /// How many replies the connection had had before.
    earlier: usize,
    is_half_closed: bool,
    /// It closes as soon as its first reply comes, if that is late.
    is_jumpy: bool,
}

impl Application {
    pub fn new(cx: &mut Context, index: usize, slots: &[Slot], is_trader: bool) -> Application {
        Application {
            index,
            slots: slots.to_vec(),
            slot: slots[0],
            timeout: GRACE + cx.rng.spread(cx.timeout() / 32..cx.timeout() * 4),
            is_trader,
            open: None,
            returns_to: None,
            round: None,
            to_read: Vec::new(),
            wakes_at: cx.now,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.round.is_none() && self.to_read.is_empty()
    }

    pub fn read_all(&mut self, cx: &mut Context, ledger: &Ledger) {
        self.to_read = Vec::from_iter(0..ledger.keys.len());
        self.sleep(cx, Duration::ZERO);
    }

    pub fn act(
        &mut self,
        cx: &mut Context,
        proxies: &mut [Proxy],
        ledger: &mut Ledger,
        is_calm: bool,
    ) {
        if let (Some(round), Some((_, pipeline))) = (&self.round, &self.open) {
            let sockets = pipeline.host.sockets.borrow();
            let (replies, replied_at) = (
                sockets.replies[round.earlier..].to_vec(),
                sockets.replied_at,
            );
            drop(sockets);
            let is_tired = cx.now >= self.wakes_at
                || round.is_jumpy && !replies.is_empty() && cx.now >= round.sent + 2 * GRACE;
            if replies.len() == round.requests.len() {
                return self.end_round(cx, &replies);
            } else if is_tired && !round.is_half_closed && self.to_read.is_empty() {
                // A reply to a loader counts for the grace.
                let waited_until = match round.requests.len() > WINDOW {
                    true => round.sent.max(replied_at) + GRACE,
                    false => round.sent + GRACE,
                };
                let is_promised = cx.now >= waited_until;
                let end = if is_promised {
                    End::GaveUp(cx.now)
                } else {
                    End::Other
                };
                let has_left_unread = !replies.is_empty() && cx.rng.bool();
                self.hang_up(cx, proxies, ledger, end, has_left_unread);
            }
        }
        if self.round.is_none() && cx.now >= self.wakes_at && !(is_calm && self.to_read.is_empty())
        {
            self.begin_round(cx, proxies, ledger);
        }
    }

    fn begin_round(&mut self, cx: &mut Context, proxies: &mut [Proxy], ledger: &mut Ledger) {
        let (proxy, pipeline) = self.open.get_or_insert_with(|| {
            let proxy = (self.returns_to.take()).unwrap_or_else(|| cx.rng.usize(..proxies.len()));
            (proxy, proxies[proxy].connect(cx))
        });
        let (proxy, pipeline) = (*proxy, pipeline.clone());
        let length = cx.rng.pick(&[1, 1, 1, 1, 2, 2, 2, 2, 3, 3, 3, DEEP, FLOOD]);
        let invent = |_| {
            let slot = match cx.rng.one_in(8) {
                true => cx.rng.pick(&self.slots),
                false => self.slot,
            };
            let key = ledger.key_for((!cx.rng.one_in(4)).then_some(self.index), slot);
            if cx.rng.one_in(4) {
                return Request::Read(key);
            }
            let others = self
                .slots
                .iter()
                .filter(|&&it| it != slot && self.is_trader && length == 1);
            let far_slot = others.copied().min_by_key(|&it| it < slot);
            let far_key =
                far_slot.map(|it| ledger.key_for(cx.rng.bool().then_some(self.index), it));
            // Whoever gives up a trade may go on in either slot.
            self.slot = far_slot.filter(|_| cx.rng.bool()).unwrap_or(self.slot);
            ledger.writes.push(Write {
                key,
                far_key,
                replaces: cx.rng.bool(),
                proxy,
                connection: pipeline.id(),
                sent: cx.now,
                earliness: proxies[proxy].earliness(cx.now),
                is_of_loader: length > WINDOW,
                answer: Answer::None,
                answered: Time::NEVER,
                end: End::Open,
            });
            Request::Write(ledger.writes.len() - 1)
        };
        let requests = match self.to_read.is_empty() {
            true => Vec::from_iter((0..length).map(invent)),
            false => Vec::from_iter(self.to_read.iter().map(|&key| Request::Read(key))),
        };
        let mut sockets = pipeline.host.sockets.borrow_mut();
        sockets.send(cx.now, &requests);
        let may_hang_up = requests.len() <= DEEP && self.to_read.is_empty();
        self.round = Some(Round {
            requests,
            sent: cx.now,
            earlier: sockets.replies.len(),
            is_half_closed: false,
            is_jumpy: cx.rng.one_in(3),
        });
        drop(sockets);
        proxies[proxy].notify(cx, &pipeline);
        self.sleep(cx, self.timeout);
        match cx.rng.u32(..8) {
            0 if may_hang_up => {
                self.returns_to = Some(proxy);
                self.hang_up(cx, proxies, ledger, End::ClosedAtOnce, false);
            }
            1 if may_hang_up => self.hang_up(cx, proxies, ledger, End::HalfClosedAtOnce, false),
            _ => {}
        }
    }

    fn hang_up(
        &mut self,
        cx: &mut Context,
        proxies: &mut [Proxy],
        ledger: &mut Ledger,
        end: End,
        has_left_unread: bool,
    ) {
        let (Some((proxy, pipeline)), Some(round)) = (&self.open, &mut self.round) else {
            return;
        };
        for request in &round.requests {
            if let &Request::Write(number) = request
                && ledger.writes[number].answer == Answer::None
            {
                ledger.writes[number].end = end;
            }
        }
        tracing::debug!("application {} ends {}: {end:?}", self.index, pipeline.id());
        round.is_half_closed = end == End::HalfClosedAtOnce;
        (pipeline.host.sockets.borrow_mut()).hang_up(
            cx.now,
            !round.is_half_closed,
            has_left_unread,
        );
        proxies[*proxy].notify(cx, pipeline);
        if !round.is_half_closed {
            (self.open, self.round) = (None, None);
            let rest = cx.rng.up_to(GRACE) * cx.rng.u32(..2);
            self.sleep(cx, rest);
        }
    }

    /// `failures` says of each reply whether it was an error.
    fn end_round(&mut self, cx: &mut Context, failures: &[bool]) {
        if self.round.take().is_some_and(|it| it.is_half_closed) {
            self.open = None;
        }
        let mut failures = failures.iter();
        self.to_read.retain(|_| failures.next() != Some(&false));
        self.slot = cx.rng.pick(&self.slots);
        let rest = cx.rng.up_to(cx.timeout() / 2);
        self.sleep(cx, rest);
    }

    fn sleep(&mut self, cx: &mut Context, delay: Duration) {
        self.wakes_at = cx.now + delay;
        cx.schedule(delay, Event::Proxies(ProxyEvent::Wake));
    }
}
