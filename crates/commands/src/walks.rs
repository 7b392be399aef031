//! What a node does for a client that walks through all keys, by asking each master in turn.
//!
//! Such a client misses a slot that moves from a master that it has yet to visit to one that it has
//! visited. So the node has the balancer put off its moves. If its slots change all the same, it
//! ends the walks that have begun here with an error.

use crate::host::Host;
use crate::outcome::{NO_MAP, Outcome};
use scatterback_protocol::{AssignmentId, LogId, SlotRange, Time};

/// A cursor has a slot and a place in it in its lower bits, and a stamp above those.
const STAMP_SHIFT: u32 = 46;
/// A stamp is this plus the remainder of the map's version. So a cursor, less the bits that are zero
/// in every place, fits the double in which JavaScript may keep it.
const VERSIONS: u64 = 1 << 14;

/// Tells whether a cursor is from the time in which this node has had its present slots.
#[derive(Clone, Copy)]
pub struct Stamp {
    version: u64,
    /// For so many versions of the map before that one, the slots were the same.
    age: u64,
}

#[derive(Default)]
pub struct Walks {
    /// When a walk last took a step here.
    pub last_step: Option<Time>,
    /// This node's log and the map's version, as of that step.
    of: Option<(LogId, u64)>,
    /// The slots that it had then, with their slot epochs, which are new for each stay.
    slots: Vec<(SlotRange, AssignmentId)>,
    /// The map's version when a step first found them so.
    since: u64,
}

impl Walks {
    /// Notes a step of a walk, and returns the stamp of this node's present slots.
    pub fn step(&mut self, host: &dyn Host, now: Time) -> Outcome<Stamp> {
        self.last_step = Some(now);
        let (map, myself) = host.map().zip(host.myself()).ok_or(NO_MAP)?;
        let of = Some((myself.log, map.version));
        let before = std::mem::replace(&mut self.of, of);
        if before != of {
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
            if slots != self.slots || before.is_none_or(|(log, _)| log != myself.log) {
                self.since = map.version;
            }
            self.slots = slots;
        }
        Ok(Stamp {
            version: map.version,
            age: map.version.saturating_sub(self.since),
        })
    }
}

impl Stamp {
    pub fn put_on(self, cursor: u64) -> u64 {
        (VERSIONS + self.version % VERSIONS) << STAMP_SHIFT | cursor
    }

    /// The cursor without its stamp, or None unless it was given out for the present slots. Only
    /// the first cursor needs no stamp.
    pub fn take_off(self, cursor: u64) -> Option<u64> {
        let stamp = cursor >> STAMP_SHIFT;
        let age = self.version.wrapping_sub(stamp) % VERSIONS;
        (cursor == 0 || stamp / VERSIONS == 1 && age <= self.age)
            .then_some(cursor % (1 << STAMP_SHIFT))
    }
}
