//! What the log still shows of the writes that `Written` has forgotten
//! (rule: no-late-writes).
//!
//! A write that yields replaces no entry that another has made since its client's close. An entry has no time,
//! but its sequence number places it among the turns of this node.

use crate::host::{Access, Host};
use crate::shared::Shared;
use scatterback_probes::Mutant;
use scatterback_protocol::late::Stamp;
use scatterback_protocol::{Seq, Slot, Time};
use std::collections::VecDeque;
use std::time::Duration;

/// Turns that are closer together share a mark. An entry then seems newer by up to that much.
const BETWEEN_MARKS: Duration = Duration::from_millis(2);
/// So many last for over half a minute.
const MARKS_MAX: usize = 1 << 15;

/// How far the log had come at the ends of some turns, the oldest first.
#[derive(Default)]
pub struct Marks(VecDeque<(Time, Seq)>);

impl Marks {
    #[inline]
    pub fn end_turn(&mut self, now: Time, last_seq: Seq) {
        if self.0.back().is_some_and(|it| it.1 == last_seq) {
            return;
        }
        let mut latest = self.0.iter().rev().map(|it| it.0);
        if latest.nth(1).is_some_and(|it| now - it < BETWEEN_MARKS) {
            self.0.pop_back();
        } else if self.0.len() == MARKS_MAX {
            self.0.pop_front();
        }
        self.0.push_back((now, last_seq));
    }

    fn before(&self, time: Time) -> Option<Seq> {
        let earlier = self.0.partition_point(|it| it.0 < time).checked_sub(1);
        earlier.map(|it| self.0[it].1)
    }
}

/// Whether the key's entry is from a rival that has been forgotten. The stamp must yield. The numbers of
/// inherited entries are another log's, and show nothing (journal/bugs/yield-had-gaps.md).
pub fn is_newer(key: &[u8], stamp: Stamp, host: &mut dyn Host, shared: &mut Shared) -> bool {
    let slot = Slot::of(key);
    shared.written.has_forgotten_only_others(stamp)
        && host.inherited_until() <= stamp.until
        && matches!(host.access(slot), Access::Open)
        && !shared.written.remembers(key, stamp.until)
        && !Mutant::YieldOnlyToRemembered.is_on()
        && (host
            .log()
            .get(slot, key)
            .zip(shared.marks.before(stamp.until)))
        .is_some_and(|(entry, mark)| entry.seq > mark)
}
