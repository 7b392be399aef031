//! Finds the messages that a later one may have overtaken because their sender was declared dead.
//!
//! Such a sender may still vouch for them, although a proxy has answered in its place. A proxy that could not tell all
//! nodes of the death has waited out the lease and the sender's patience. So each batch says when those end, by the
//! receiver's own clock, and a message that another node's has passed after that is not delivered.

use super::publication::Publication;
use scatterback_protocol::time::drift;
use scatterback_protocol::{LogId, Slot, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// After so long, drift has made a reading too vague.
const READING_KEPT: Duration = Duration::from_secs(4);

/// Another node's clock had reached `theirs` when this node's showed `ours`.
#[derive(Clone, Copy)]
pub struct Reading {
    pub theirs: Time,
    pub ours: Time,
}

/// When messages of ordered connections were last delivered, by the slots of their channels.
#[derive(Default)]
pub struct Deliveries {
    /// The last one with its publisher's node, and the last one from any other node.
    by_slot: BTreeMap<Slot, (LogId, Time, Option<Time>)>,
}

impl Reading {
    /// The least that the other clock shows when this node's shows `ours`.
    pub fn at(self, ours: Time) -> Time {
        let (after, before) = (ours - self.ours, self.ours - ours);
        let (later, earlier) = (after - drift(after), before + drift(before));
        Time(((self.theirs + later).0).saturating_sub(earlier.as_nanos() as u64))
    }

    pub fn is_fresh(self, now: Time) -> bool {
        now < self.ours + READING_KEPT
    }
}

impl Deliveries {
    /// Returns false if the message may have been overtaken, and otherwise notes its delivery.
    pub fn admit(&mut self, publication: &Publication, now: Time) -> bool {
        let Some((stamp, awaited_until)) = publication.stamp.zip(publication.awaited_until) else {
            return true;
        };
        let (slot, from) = (Slot::of(publication.channel()), stamp.incarnation);
        let last = self.by_slot.entry(slot).or_insert((from, now, None));
        let by_others = if last.0 == from { last.2 } else { Some(last.1) };
        let is_in_order = by_others.is_none_or(|at| at < awaited_until);
        if is_in_order {
            *last = (from, now, by_others);
        }
        is_in_order
    }
}
