//! The taking side of a move: a source whose master is alive, and is asked for its entries directly.
//!
//! The lender has only the last word on each key, so whatever has arrived is final. Keys that clients
//! are waiting for are asked for out of turn, so their wait does not depend on the size of the slot.

use crate::Turn;
use bytes::Bytes;
use scatterback_protocol::message::{Borrow, Cursor, LoanPart, ToMaster};
use scatterback_protocol::{Addr, LogId, Slot, SlotRange, TenureId, Time, Timing};
use std::collections::BTreeSet;

const KEYS_PER_REQUEST_MAX: usize = 64;
/// Requests for one chunk, a renewal apart. This outlasts the verdict on a lender that is dead or cut off.
const ASKS_MAX: u32 = 80;

pub struct Loan {
    /// None once it is dead. What is still lacking must then come from its disks.
    pub lender: Option<Addr>,
    /// The lender has stopped serving these slots.
    pub has_answered: bool,
    /// Where the next chunk begins. None when everything has come.
    next: Option<Cursor>,
    ask_at: Time,
    /// How often that chunk has been asked for.
    asks: u32,
    /// Keys that clients are waiting for, and that have not been asked for yet.
    wanted: BTreeSet<(Slot, Bytes)>,
}

impl Loan {
    pub fn new(lender: Addr, slots: SlotRange) -> Loan {
        let next = Some(Cursor { slot: slots.first, position: 0 });
        Loan {
            lender: Some(lender),
            has_answered: false,
            next,
            ask_at: Time(0),
            asks: 0,
            wanted: BTreeSet::new(),
        }
    }

    pub fn is_complete(&self) -> bool {
        self.next.is_none()
    }

    /// The lender is alive, but the link to it seems to be broken.
    pub fn is_stuck(&self) -> bool {
        self.lender.is_some() && self.asks > ASKS_MAX
    }

    pub fn start_again(&mut self, slots: SlotRange) {
        self.next = Some(Cursor { slot: slots.first, position: 0 });
    }

    pub fn want(&mut self, slot: Slot, key: &[u8]) {
        if self.wanted.len() < KEYS_PER_REQUEST_MAX && !self.is_complete() {
            self.wanted.insert((slot, Bytes::copy_from_slice(key)));
        }
    }

    /// Returns whether the answer is news.
    pub fn answered(&mut self, span: Option<(Cursor, Option<Cursor>)>) -> bool {
        self.has_answered = true;
        match span {
            None => !self.is_complete(),
            Some((start, next)) if self.next == Some(start) => {
                (self.next, self.ask_at, self.asks) = (next, Time(0), 0);
                true
            }
            Some(_) => false,
        }
    }

    /// The next chunk is asked for only if there is room for it. Returns when to ask again.
    pub fn ask(
        &mut self,
        source: LogId,
        tenure: TenureId,
        has_room: bool,
        timing: Timing,
        turn: &mut Turn,
    ) -> Time {
        let (Some(lender), Some(next)) = (self.lender, self.next) else { return Time::NEVER };
        let mut borrow = |part| turn.out.send(lender, ToMaster::Borrow(Borrow { source, tenure, part }));
        if !self.wanted.is_empty() {
            borrow(LoanPart::Keys(std::mem::take(&mut self.wanted).into_iter().collect()));
        }
        if !has_room {
            return Time::NEVER;
        }
        if turn.now >= self.ask_at {
            (self.ask_at, self.asks) = (turn.now + timing.renewal(), self.asks.saturating_add(1));
            borrow(LoanPart::From(next));
        }
        self.ask_at
    }
}
