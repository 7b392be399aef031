//! What the log still shows of the writes that [`Written`](crate::written::Written) has forgotten, or that a
//! slot's earlier owner has made (rule: no-late-writes).
//!
//! A write that yields replaces no entry that may be another sender's, and newer than its client's close. An
//! entry has no time, but its sequence number places it among the turns of this node.

use crate::host::{Access, Host};
use crate::shared::Shared;
use scatterback_log::Log;
use scatterback_probes::Mutant;
use scatterback_protocol::late::{GRACE, Stamp};
use scatterback_protocol::{AssignmentId, Seq, Slot, Time};
use std::collections::VecDeque;
use std::time::Duration;

/// Turns that are closer together share a mark. An entry then seems newer by up to that much.
const BETWEEN_MARKS: Duration = Duration::from_millis(2);
/// So many last longer than a proxy's default timeout.
const MARKS_MAX: usize = 1 << 14;

/// How far the log had come at the ends of some turns, the oldest first.
#[derive(Default)]
pub struct Marks(VecDeque<(Time, Mark)>);

#[derive(Clone, Copy, Default, PartialEq)]
struct Mark {
    seq: Option<Seq>,
    /// The slots of all assignments up to this one were wholly here.
    complete: Option<AssignmentId>,
}

/// The key has yet to be fetched from the slot's earlier owner.
pub struct Unsettled;

impl Marks {
    #[inline]
    pub fn end_turn(&mut self, now: Time, log: &Log) {
        let last = self.0.back().map(|it| it.1).unwrap_or_default();
        let mark = Mark {
            seq: Some(log.last_seq()),
            complete: log.complete_assignment().or(last.complete),
        };
        if mark == last {
            return;
        }
        let mut latest = self.0.iter().rev().map(|it| it.0);
        if latest.nth(1).is_some_and(|it| now - it < BETWEEN_MARKS) {
            self.0.pop_back();
        } else if self.0.len() == MARKS_MAX {
            self.0.pop_front();
        }
        self.0.push_back((now, mark));
    }

    fn before(&self, time: Time) -> Mark {
        let earlier = self.0.partition_point(|it| it.0 < time).checked_sub(1);
        earlier.map(|it| self.0[it].1).unwrap_or_default()
    }
}

/// Whether the key has an entry that may be a rival's, although none is remembered. The stamp must yield.
pub fn may_be_newer(
    key: &[u8],
    stamp: Stamp,
    host: &mut dyn Host,
    shared: &mut Shared,
) -> Result<bool, Unsettled> {
    let (slot, mark) = (Slot::of(key), shared.marks.before(stamp.until));
    // As anywhere, a write is not checked for its first moments. Else each move would drop those on their way.
    let is_inherited =
        host.inherited_until() - stamp.until > GRACE && host.log().assignment(slot) > mark.complete;
    if !is_inherited && !shared.written.has_forgotten_rival(stamp)
        || shared.written.remembers(key, stamp.until)
        || Mutant::YieldOnlyToRemembered.is_on()
    {
        return Ok(false);
    }
    let final_above = match host.access(slot) {
        Access::Restoring { final_above, .. } => Some(final_above),
        _ => None,
    };
    let log = &*host.log();
    let mut entry = log.get(slot, key);
    if let Some(final_above) = final_above {
        entry = (log.settled((slot, key), entry, final_above)).map_err(|_| Unsettled)?;
    }
    Ok(entry.is_some_and(|it| is_inherited || Some(it.seq) > mark.seq))
}
