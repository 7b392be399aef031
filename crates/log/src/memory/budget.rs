//! Decides which writes are refused for want of memory.
//!
//! A full log refuses only growth: deletes, and overwrites that are no larger, are how it gets room
//! again. Growth is bounded by the log's capacity, and by a limit that the coordinator sets so that
//! the cluster can absorb a failure (rule: room-for-failures).
//!
//! A death can take a cluster over that limit at once. A client that does not know whether its
//! write reached the dead master cannot take `-OOM` for an answer, and would ask again until its
//! time is up. So a recovery master accepts such writes within a small *overdraft*.
//!
//! A request that adds no data still adds its receipt, or other overhead. At the limit, that draws on an
//! [`Allowance`], which is paid back as data or overhead is deleted.

use super::{Footprint, Limits, Memory};
use crate::{Config, ReplayNeeds, SlotState};
use scatterback_format::entry::{KEY_BYTES_MAX, Kind, Write};
use scatterback_probes::{Mark, Mutant};

/// The overdraft is one part in this many of the memory, but not above the maximum.
const OVERDRAFT_PARTS: usize = 200;
const OVERDRAFT_BYTES_MAX: usize = 16 << 20;

/// The allowance for changes is one part in this many of the memory. With the other and the overdraft, it stays
/// within what a replay may use beyond the capacity.
const CHANGES_PARTS: usize = 100;

/// The feed may always have one part in this many of the memory.
const FEED_PARTS_MIN: usize = 500;

/// A receipt that adds more than this may use only half of an allowance, so that large replies
/// cannot keep small ones out.
const SMALL_RECEIPT_BYTES: usize = 256;

/// Why a record was not appended. In every case nothing was written.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AppendError {
    /// The record would take the log beyond its capacity or its limit on growth.
    #[error("there is no memory left for more data")]
    OutOfMemory,
    /// The record would take a prefix beyond this master's share of its quota.
    #[error("a prefix has used up its quota")]
    OverQuota,
    /// This is not a refusal: hold the write, and try again after [`crate::Log::maintain`].
    #[error("the cleaner has yet to make room")]
    CleanerBehind,
    /// The record would not fit even in an empty log.
    #[error("the key, the value or the transaction is too large")]
    TooLarge,
}

impl AppendError {
    pub(crate) fn is_full(self) -> bool {
        matches!(self, AppendError::OutOfMemory | AppendError::OverQuota)
    }
}

/// What a record is for, which decides how much of the memory it may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Purpose {
    Ordinary,
    /// It is not refused as growth, although it may be larger than what it replaces.
    Exempt,
    /// It only deletes, and may even use the reserve.
    Deletion,
}

/// Removals have their own, so that nothing keeps them out.
#[derive(Clone, Copy)]
pub(crate) enum Allowance {
    Removals,
    Changes,
}

impl Allowance {
    pub fn is_small(growth: usize) -> bool {
        growth <= SMALL_RECEIPT_BYTES
    }
}

/// What the budget needs to know of a record.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Record {
    pub bytes: usize,
    pub purpose: Purpose,
    pub slot_state: SlotState,
}

pub(crate) struct Budget {
    limits: Limits,
    replay_needs: ReplayNeeds,
    /// What the patches take that replays have yet to apply.
    pub patch_bytes: usize,
    grown_bytes: i64,
    grown_bytes_max: i64,
    /// The overdraft is for requests that were first sent up to this time.
    overdraft_sent_ms_max: u64,
    overdraft_bytes_left: usize,
    /// Of each [`Allowance`].
    drawn_bytes: [usize; 2],
}

impl Purpose {
    /// Returns [`Purpose::Deletion`] if that is all that the writes do, and otherwise `self`.
    #[inline]
    pub fn unless_deletion(self, writes: &[Write]) -> Purpose {
        let is_tombstone = |write: &Write| write.kind == Kind::Tombstone;
        // A deletion stays one when it brings its receipt along.
        let is_receipt =
            |write: &Write| matches!(write.kind, Kind::Receipts | Kind::DedupWatermark);
        let only_deletes = writes.iter().any(is_tombstone)
            && writes.iter().all(|it| is_tombstone(it) || is_receipt(it));
        if only_deletes {
            Purpose::Deletion
        } else {
            self
        }
    }
}

impl Budget {
    pub fn new(config: Config) -> Budget {
        Budget {
            limits: Limits::new(config),
            replay_needs: ReplayNeeds::default(),
            patch_bytes: 0,
            grown_bytes: 0,
            grown_bytes_max: i64::MAX,
            overdraft_sent_ms_max: 0,
            overdraft_bytes_left: 0,
            drawn_bytes: [0; 2],
        }
    }

    pub fn limits(&self) -> &Limits {
        &self.limits
    }

    #[inline]
    pub fn memory(&self, store: Footprint) -> Memory {
        Memory {
            limits: self.limits,
            store,
            replay_bytes: self.replay_needs.directory_bytes + self.patch_bytes,
        }
    }

    /// Raises the limits so that a replay may hold `needed_bytes`, and returns whether it could.
    #[cold]
    pub fn borrow(&mut self, needed_bytes: usize, tombstone_bytes: usize) -> bool {
        let loan = self.limits.loan_for(needed_bytes, tombstone_bytes);
        let Some(loan) = loan.filter(|_| !Mutant::ReplayNeverBorrows.is_on()) else {
            return false;
        };
        Mark::ReplayBorrowed.hit();
        self.limits = self.limits.with_loan(loan);
        true
    }

    /// Gives back as much of the loan as is no longer needed.
    #[inline]
    pub fn repay(&mut self, store: Footprint) {
        if self.limits.loan_bytes > 0 {
            let needed = self.memory(store).needed_bytes();
            let spare = self.limits.replay_bytes_max().saturating_sub(needed);
            self.limits = (self.limits).with_loan(self.limits.loan_bytes.saturating_sub(spare));
        }
    }

    pub fn set_replay_needs(&mut self, needs: ReplayNeeds) {
        self.replay_needs = needs;
    }

    /// Whether there would be room for so many bytes and for all that is still to be replayed, even
    /// if none of that replaced anything.
    pub fn has_room_beside_replays(&self, bytes: usize, memory: &Memory) -> bool {
        let reserved = self.replay_needs.reserved_bytes.saturating_add(bytes);
        memory.unreclaimable_bytes().saturating_add(reserved) <= self.limits.capacity_bytes
    }

    pub fn grown_bytes(&self) -> i64 {
        self.grown_bytes
    }

    /// A record has changed [`Footprint::value_bytes`] from `before` to `after`.
    #[inline]
    pub fn note_growth(&mut self, before: usize, after: usize) {
        self.grown_bytes += after as i64 - before as i64;
        let freed = before.saturating_sub(after);
        let [removals, changes] = self.drawn_bytes;
        self.drawn_bytes = [
            removals.saturating_sub(freed),
            changes.saturating_sub(freed.saturating_sub(removals)),
        ];
    }

    pub fn set_grown_bytes_max(&mut self, most: i64) {
        self.grown_bytes_max = most;
        if self.granted_bytes() > Some(0) {
            self.renew_allowances();
        }
    }

    /// What is left of the growth that a coordinator has granted, if one has set a limit.
    pub fn granted_bytes(&self) -> Option<u64> {
        let left = self.grown_bytes_max.saturating_sub(self.grown_bytes);
        (self.grown_bytes_max != i64::MAX).then_some(left.max(0) as u64)
    }

    /// Sets the limit as what [`Footprint::value_bytes`] would come to if no slots came or went.
    pub fn set_value_bytes_max(&mut self, store: Footprint, most: Option<u64>) {
        let moved_bytes = store.value_bytes() as i64 - self.grown_bytes;
        let most = most.and_then(|bytes| i64::try_from(bytes).ok());
        self.grown_bytes_max = most.map_or(i64::MAX, |most| most.saturating_sub(moved_bytes));
    }

    /// Returns the size of the record, unless no log of this configuration could take it.
    #[inline]
    pub fn check_size(&self, writes: &[Write]) -> Result<usize, AppendError> {
        let bytes = writes.iter().map(Write::encoded_bytes).sum();
        let is_too_large = |write: &Write| {
            write.key.len() > KEY_BYTES_MAX
                || write.value.len() > self.limits.value_bytes_max
                    && write.kind != Kind::Intent
                    && (write.kind != Kind::Receipts
                        || write.value.len() > self.receipt_bytes_max())
        };
        if bytes > self.limits.segment_bytes || writes.iter().any(is_too_large) {
            return Err(AppendError::TooLarge);
        }
        Ok(bytes)
    }

    /// The saved reply of a pop must hold the largest element, and the name of its key.
    fn receipt_bytes_max(&self) -> usize {
        let value_bytes = self.limits.value_bytes_max;
        value_bytes + value_bytes.min(KEY_BYTES_MAX) + SMALL_RECEIPT_BYTES
    }

    /// How much of the memory may be in use once the record is appended.
    #[inline]
    pub fn ceiling_for(&self, record: Record) -> usize {
        match record.purpose {
            Purpose::Deletion => self.limits.memory_bytes,
            Purpose::Ordinary | Purpose::Exempt => self.limits.ceiling_bytes,
        }
    }

    /// Whether the record would take the values to within 3% of their limit.
    #[inline]
    pub fn is_nearly_full(&self, memory: &Memory, record: Record) -> bool {
        let limit = self.value_bytes_limit(memory, record.slot_state);
        memory.store.value_bytes() + record.bytes > limit - limit / 32
    }

    /// Whether the record must be refused. `replaced_bytes` gives the size of the values that it
    /// would replace. That takes lookups, so it is called only at the limit.
    #[inline]
    pub fn refuses(
        &self,
        memory: &Memory,
        record: Record,
        replaced_bytes: impl FnOnce() -> usize,
    ) -> bool {
        let limit = self.value_bytes_limit(memory, record.slot_state);
        let grows_beyond_limit = record.purpose == Purpose::Ordinary
            && memory.store.value_bytes() + record.bytes > limit
            && record.bytes > replaced_bytes();
        let could_never_fit =
            memory.unreclaimable_bytes() + record.bytes > self.ceiling_for(record);
        grows_beyond_limit || could_never_fit
    }

    /// Opens the overdraft, in full, to the requests that were first sent up to `wall_ms`.
    pub fn open_overdraft(&mut self, wall_ms: u64) {
        self.overdraft_sent_ms_max = wall_ms;
        self.overdraft_bytes_left = self.overdraft_bytes();
    }

    pub fn overdraft_applies_to(&self, sent_ms: u64) -> bool {
        sent_ms <= self.overdraft_sent_ms_max
    }

    pub fn overdraft_covers(&self, store: Footprint, growth: usize) -> bool {
        let needed = (store.live_bytes() + growth).saturating_add(self.replay_needs.reserved_bytes);
        growth <= self.overdraft_bytes_left
            && needed <= self.limits.capacity_bytes + self.overdraft_bytes()
    }

    pub fn draw_overdraft(&mut self, growth: usize) {
        self.overdraft_bytes_left -= growth;
    }

    /// Whether so many more bytes of values are within the limit on growth.
    #[inline]
    pub fn has_room_for(&self, bytes: usize, memory: &Memory, state: SlotState) -> bool {
        memory.store.value_bytes() + bytes <= self.value_bytes_limit(memory, state)
    }

    /// How many more bytes of values clients may add.
    #[inline]
    pub fn room_to_grow(&self, memory: &Memory) -> usize {
        let limit = self.value_bytes_limit(memory, SlotState::Owned);
        limit.saturating_sub(memory.store.value_bytes())
    }

    /// Even beside values that are at their limit, the feed has enough for a reader that keeps up.
    pub fn feed_bytes_max(&self, memory: &Memory, percent: u8) -> usize {
        let all = self.limits.memory_bytes;
        let most = all / 100 * usize::from(percent.max(1));
        (self.room_to_grow(memory) / 2).clamp(all / FEED_PARTS_MIN, most)
    }

    /// The largest change that may go with a record of this size. The feed may be over its own limit for a while,
    /// as when slots bring theirs along, but leaves the cleaner most of its room.
    pub fn room_for_change(&self, memory: &Memory, bytes: usize) -> usize {
        let all = self.limits.memory_bytes;
        let most = self.limits.capacity_bytes + 2 * (all / FEED_PARTS_MIN);
        let room = most.saturating_sub(memory.unreclaimable_bytes());
        (room.min(all.saturating_sub(memory.used_bytes()))).saturating_sub(bytes)
    }

    pub fn allows(&self, allowance: Allowance, growth: usize, is_small: bool) -> bool {
        let bytes = match allowance {
            Allowance::Removals => self.overdraft_bytes(),
            Allowance::Changes => self.limits.memory_bytes / CHANGES_PARTS,
        };
        let most = if is_small { bytes } else { bytes / 2 };
        growth == 0 || self.drawn_bytes[allowance as usize] + growth <= most
    }

    pub fn draw(&mut self, allowance: Allowance, growth: usize) {
        self.drawn_bytes[allowance as usize] += growth;
    }

    /// The log is within its limit again, with all the overhead that it has.
    pub fn renew_allowances(&mut self) {
        self.drawn_bytes = [0; 2];
    }

    fn overdraft_bytes(&self) -> usize {
        (self.limits.memory_bytes / OVERDRAFT_PARTS).min(OVERDRAFT_BYTES_MAX)
    }

    /// How far a write to a slot in this state may take [`Footprint::value_bytes`].
    #[inline]
    fn value_bytes_limit(&self, memory: &Memory, state: SlotState) -> usize {
        // Tombstones cannot be dropped while their slot has a source, and the next owner's replay
        // would need room for them too.
        let tombstones = memory.store.tombstone_bytes;
        let reserved = match state {
            SlotState::Replaying => tombstones.saturating_add(self.replay_needs.reserved_bytes),
            SlotState::Replayed => tombstones,
            SlotState::Owned => 0,
        };
        let capacity = self.limits.capacity_bytes.saturating_sub(reserved);
        let allowance = self.grown_bytes_max.saturating_sub(self.grown_bytes) as isize;
        capacity.min(memory.store.value_bytes().saturating_add_signed(allowance))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use Purpose::{Deletion, Exempt, Ordinary};
    use SlotState::{Owned, Replayed, Replaying};

    /// Its capacity is 950,000 bytes, its ceiling 995,000, and its overdraft 5,000.
    fn budget() -> Budget {
        Budget::new(Config {
            memory_bytes: 1_000_000,
            segment_bytes: 4_000,
            hash_seed: [1, 2],
        })
    }

    fn holding(value_bytes: usize, tombstone_bytes: usize) -> Footprint {
        Footprint {
            entry_bytes: value_bytes + tombstone_bytes,
            tombstone_bytes,
            ..Footprint::default()
        }
    }

    fn refuses(budget: &Budget, store: Footprint, how: (Purpose, SlotState, usize)) -> bool {
        let (purpose, slot_state, replaced_bytes) = how;
        let record = Record {
            bytes: 100,
            purpose,
            slot_state,
        };
        budget.refuses(&budget.memory(store), record, || replaced_bytes)
    }

    #[test]
    fn a_full_log_refuses_only_growth() {
        let mut budget = budget();
        budget.set_replay_needs(ReplayNeeds {
            reserved_bytes: 50_000,
            directory_bytes: 0,
        });
        for (values, tombstones, how, is_refused) in [
            (949_900, 0, (Ordinary, Owned, 0), false),
            (949_901, 0, (Ordinary, Owned, 0), true),
            (950_000, 0, (Ordinary, Owned, 99), true),
            (950_000, 0, (Ordinary, Owned, 100), false),
            (950_000, 0, (Exempt, Owned, 0), false),
            (995_000, 0, (Exempt, Owned, 0), true),
            (995_000, 0, (Deletion, Owned, 0), false),
            (1_000_000, 0, (Deletion, Owned, 0), true),
            (940_000, 10_000, (Ordinary, Owned, 0), false),
            (940_000, 10_000, (Ordinary, Replayed, 0), true),
            (900_000, 0, (Ordinary, Replayed, 0), false),
            (900_000, 0, (Ordinary, Replaying, 0), true),
        ] {
            let found = refuses(&budget, holding(values, tombstones), how);
            assert_eq!(found, is_refused, "{values} {tombstones} {how:?}");
        }
    }

    #[test]
    fn the_limit_on_growth_counts_writes_and_not_the_slots_that_arrive() {
        let mut budget = budget();
        budget.set_grown_bytes_max(150);
        assert!(!refuses(&budget, holding(500_000, 0), (Ordinary, Owned, 0)));
        budget.note_growth(0, 100);
        assert!(refuses(&budget, holding(100, 0), (Ordinary, Owned, 0)));
    }

    #[test]
    fn a_replay_borrows_only_for_tombstones_and_repays_as_they_go() {
        let (mut budget, own) = (budget(), 972_500);
        assert_eq!(budget.limits().replay_bytes_max(), own);
        assert!(!budget.borrow(own + 1_001, 1_000));
        assert!(!budget.borrow(own + 125_001, 500_000));
        assert!(budget.borrow(own + 1_000, 500_000) && budget.borrow(own + 125_000, 500_000));
        assert!(!budget.borrow(own + 125_001, 500_000));
        assert!(refuses(&budget, holding(950_000, 0), (Ordinary, Owned, 0)));
        for (tombstones, loan) in [(125_000, 125_000), (40, 40), (900, 40), (0, 0)] {
            budget.repay(holding(own, tombstones));
            assert_eq!(budget.limits().replay_bytes_max(), own + loan);
            assert_eq!(budget.limits().ceiling_bytes, 995_000 + loan);
        }
    }

    #[test]
    fn the_overdraft_is_for_earlier_requests_and_runs_out() {
        let mut budget = budget();
        assert!(!budget.overdraft_covers(holding(0, 0), 1));
        budget.open_overdraft(7);
        assert!(budget.overdraft_applies_to(7) && !budget.overdraft_applies_to(8));
        assert!(budget.overdraft_covers(holding(950_000, 0), 5_000));
        assert!(!budget.overdraft_covers(holding(950_001, 0), 5_000));
        budget.draw_overdraft(4_999);
        assert!(!budget.overdraft_covers(holding(0, 0), 2));
    }
}
