//! What a node does for a client that walks through all keys, by asking each master in turn.
//!
//! Such a client misses a slot that moves from a master that it has yet to visit to one that it has
//! visited. So the node has the balancer put off its moves. If its slots change all the same, it
//! ends the walks that have begun here with an error.

use crate::host::Host;
use crate::outcome::{NO_MAP, Outcome};
use scatterback_protocol::checksum::checksum;
use scatterback_protocol::{AssignmentId, LogId, SlotRange, Time};

/// A cursor has a slot and a place in it in its lower bits, and a stamp above those.
const STAMP_SHIFT: u32 = 46;
/// Stamps go from 1 to this, so that a cursor fits the double in which JavaScript may keep it.
const STAMP_MAX: u64 = 127;

/// Tells the sets of slots that this node has had apart.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Stamp(u64);

#[derive(Default)]
pub struct Walks {
    /// When a walk last took a step here.
    pub last_step: Option<Time>,
    /// This node's log and the map's version, as of that step.
    of: Option<(LogId, u64)>,
    /// The slots that it had then, with their slot epochs, which are new for each stay.
    slots: Vec<(SlotRange, AssignmentId)>,
    changes: u64,
}

impl Walks {
    /// Notes a step of a walk, and returns the stamp of this node's present slots.
    pub fn step(&mut self, host: &dyn Host, now: Time) -> Outcome<Stamp> {
        self.last_step = Some(now);
        let (map, myself) = host.map().zip(host.myself()).ok_or(NO_MAP)?;
        let of = Some((myself.log, map.version));
        if std::mem::replace(&mut self.of, of) != of {
            let mut slots: Vec<(SlotRange, AssignmentId)> = Vec::new();
            for it in map.assignments().filter(|it| it.log == myself.log) {
                match slots.last_mut() {
                    // The map joins these too, when their sources are dropped.
                    Some((last, epoch))
                        if *epoch == it.epoch
                            && last.last.index() + 1 == it.slots.first.index() =>
                    {
                        last.last = it.slots.last;
                    }
                    _ => slots.push((it.slots, it.epoch)),
                }
            }
            self.changes += u64::from(slots != self.slots);
            self.slots = slots;
        }
        // A process that has restarted counts afresh, so each log begins at another stamp.
        let first = u64::from(checksum(&myself.log.0.to_le_bytes()));
        Ok(Stamp(1 + (first + self.changes) % STAMP_MAX))
    }
}

impl Stamp {
    pub fn put_on(self, cursor: u64) -> u64 {
        self.0 << STAMP_SHIFT | cursor
    }

    /// The cursor without its stamp, or None if that is another than this one. The first cursor has
    /// no stamp, and nor has one within `INSLOTS` or one that the client has made up.
    pub fn take_off(self, cursor: u64) -> Option<u64> {
        match cursor >> STAMP_SHIFT {
            stamp @ 1..=STAMP_MAX => (stamp == self.0).then(|| cursor ^ self.put_on(0)),
            _ => Some(cursor),
        }
    }
}
