//! Keyspace notifications on the bus (rule: events-are-whole-or-closed).
//!
//! They differ from other messages in three ways. Every node knows their subscribers, so no home is asked. No reply
//! waits for them, so a node that dies may take some with it, unless it has said farewell. And each names its slot
//! and its master's map, which shows if a later owner's event has overtaken it.

use super::publication::{Place, Publication, Stamp};
use super::{PubSub, QUEUED_BYTES_MAX};
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::map::Member;
use scatterback_protocol::{LogId, Slot, Time};
use std::collections::{BTreeMap, BTreeSet};

/// What this node has heard of the others' events, and of its own.
#[derive(Default)]
pub struct Audit {
    /// The newest map by which an event of each slot was written.
    versions: BTreeMap<Slot, u64>,
    /// The incarnations whose last word has been their farewell.
    departed: BTreeSet<LogId>,
}

/// What a master tells every node.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Bulletin {
    /// It has left out some events.
    Gap,
    /// It is stopping, has no slots, and has sent all its events.
    Farewell,
}

/// The bus, for a master's events.
pub struct Outlet<'a> {
    pub bus: &'a mut PubSub,
    pub myself: &'a Member,
    pub now: Time,
}

impl Outlet<'_> {
    /// The rest of the room is for the clients that publish.
    pub fn has_room(&self) -> bool {
        self.bus.queued_bytes() < QUEUED_BYTES_MAX / 4 * 3
    }

    /// Its write must be saved. Returns the work done.
    pub fn publish(&mut self, channel: &[u8], payload: &[u8], place: Place) -> usize {
        let (bus, mut work) = (&*self.bus, channel.len());
        let others = (bus.directory).told_of((channel, false), self.now, &mut work);
        if others.is_none_or(|it| !it.is_empty()) || bus.subscriptions.may_want(channel) {
            self.send(Publication::of_event(channel, payload, place));
        }
        work
    }

    pub fn issue(&mut self, bulletin: Bulletin) {
        self.send(Publication::of_bulletin(bulletin));
    }

    fn send(&mut self, mut publication: Publication) {
        publication.stamp = Some(Stamp {
            node: self.myself.id,
            incarnation: self.myself.log,
            number: self.bus.forwarder.next_number(),
        });
        self.bus.forwarder.push(publication.clone());
        self.bus.inbox.push(publication);
    }
}

impl Audit {
    /// To be called for each message that is taken from another node.
    pub fn note(&mut self, sender: LogId, publication: &Publication) {
        if publication.bulletin() == Some(Bulletin::Farewell) {
            self.departed.insert(sender);
        } else if publication.is_event() {
            self.departed.remove(&sender);
        }
    }

    /// Whether this incarnation, which has just died, may have had events that never came.
    pub fn note_death(&mut self, incarnation: LogId) -> bool {
        !self.departed.remove(&incarnation) && !Mutant::EventsDieSilently.is_on()
    }

    /// Returns false if a later owner of its slot has been heard already.
    pub fn admit(&mut self, publication: &Publication) -> bool {
        let Some((slot, version)) = publication.place() else {
            return true;
        };
        let latest = self.versions.entry(slot).or_insert(version);
        *latest = version.max(*latest);
        if version < *latest {
            Mark::EventOvertaken.hit();
        }
        version == *latest || Mutant::EventsComeLate.is_on()
    }
}
