//! The messages that a node has yet to deal with. There is one for each slot of each trade, so no turn may go
//! through them all.

use super::queues::Queues;
use scatterback_protocol::trade::{TradeId, TradeMessage, TradeStep};
use scatterback_protocol::{Slot, SlotRange, Time};
use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

/// What frees keys goes before a borrower, and an older trade before a younger. The number counts arrivals.
type Place = (bool, TradeId, Slot, u64);

#[derive(Default)]
pub struct Inbox {
    /// Since the last turn.
    arrived: Vec<(TradeMessage, Time)>,
    queued: BTreeMap<Place, Heard>,
    /// These have had their turn, and wait for keys that other trades have.
    pub queues: Queues,
    /// These wait for something else.
    parked: BTreeMap<Place, Heard>,
    last_retried: Option<Place>,
    arrivals: u64,
}

pub struct Heard {
    pub message: TradeMessage,
    pub at: Time,
    /// Its place among the clients that have hung up, from the turn in which it came.
    pub number: u64,
    /// Since when it has been parked without getting any further.
    pub stuck_since: Option<Time>,
    place: Place,
}

impl Inbox {
    pub fn is_empty(&self) -> bool {
        !self.has_untried() && self.parked.is_empty() && self.queues.is_empty()
    }

    pub fn has_untried(&self) -> bool {
        !self.arrived.is_empty() || !self.queued.is_empty() || !self.queues.woken.is_empty()
    }

    pub fn add(&mut self, message: TradeMessage, at: Time) {
        self.arrived.push((message, at));
    }

    /// Puts what has arrived in line, with its [`Heard::number`].
    pub fn begin_turn(&mut self, mut number: impl FnMut() -> u64) {
        let last = self.parked.last_key_value().map(|it| *it.0);
        self.last_retried.take_if(|it| Some(*it) >= last);
        for (message, at) in std::mem::take(&mut self.arrived) {
            let TradeMessage { trade, slot, .. } = message;
            if message.step == TradeStep::Abort {
                self.withdraw(trade, slot);
            }
            self.arrivals += 1;
            let is_borrow = matches!(message.step, TradeStep::Borrow(_));
            let heard = Heard {
                message,
                at,
                number: number(),
                stuck_since: None,
                place: (is_borrow, trade, slot, self.arrivals),
            };
            self.queued.insert(heard.place, heard);
        }
    }

    /// Drops what such trades have asked for.
    pub fn withdraw_all(&mut self, is_over: impl Fn(TradeId) -> bool) {
        self.queues.leave_all(&is_over);
        self.queue_woken();
        for line in [&mut self.queued, &mut self.parked] {
            line.retain(|_, it| !(it.is_request() && is_over(it.message.trade)));
        }
    }

    fn withdraw(&mut self, trade: TradeId, slot: Slot) {
        self.queues.leave(trade, slot, None);
        self.queue_woken();
        for line in [&mut self.queued, &mut self.parked] {
            for is_borrow in [false, true] {
                let its = (is_borrow, trade, slot, 0)..=(is_borrow, trade, slot, u64::MAX);
                line.extract_if(its, |_, it| it.is_request()).for_each(drop);
            }
        }
    }

    fn queue_woken(&mut self) {
        (self.queued).extend(self.queues.woken.drain(..).map(|it| (it.place, it)));
    }

    pub fn take_queued(&mut self, may_borrow: bool) -> Option<Heard> {
        self.queue_woken();
        let first = self.queued.first_entry()?;
        (may_borrow || !first.key().0).then(|| first.remove())
    }

    /// Unless its trade has more than so many in line. A wide one would only lose those keys to the older ones.
    pub fn take_youngest(&mut self, most: usize) -> Option<Heard> {
        let (youngest, mut places) = (self.queued.last_key_value()?.0.1, self.queued.keys());
        let is_wide = places.nth_back(most).is_some_and(|it| it.1 == youngest);
        (!is_wide).then(|| self.queued.pop_last())?.map(|it| it.1)
    }

    /// Goes through the parked ones in order. None ends such a pass, which may take many turns.
    pub fn take_parked(&mut self) -> Option<Heard> {
        let rest = (self.last_retried.map_or(Unbounded, Excluded), Unbounded);
        self.last_retried = self.parked.range(rest).next().map(|it| *it.0);
        self.parked.remove(&self.last_retried?)
    }

    pub fn park(&mut self, heard: Heard) {
        self.parked.insert(heard.place, heard);
    }

    /// The first queued message of each trade, and then the first parked one.
    pub fn firsts(&self) -> [impl Iterator<Item = &Heard>; 2] {
        [&self.queued, &self.parked].map(|line| {
            std::iter::successors(line.values().next(), move |it| {
                let last = (it.place.0, it.place.1, SlotRange::ALL.last, u64::MAX);
                Some(line.range((Excluded(last), Unbounded)).next()?.1)
            })
        })
    }
}

impl Heard {
    fn is_request(&self) -> bool {
        matches!(
            self.message.step,
            TradeStep::Borrow(_) | TradeStep::Prepare(_)
        )
    }
}
