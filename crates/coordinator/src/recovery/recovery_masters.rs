//! The new owners of a dead log's slots. Each keeps saying how far it has come, and is told what
//! the log consists of, or why that is not known.

use super::locator::Located;
use crate::Turn;
use scatterback_probes::Mark;
use scatterback_protocol::map::{Assignment, ClusterMap};
use scatterback_protocol::message::ToMaster;
use scatterback_protocol::segment::Size;
use scatterback_protocol::stamp::LastWord;
use scatterback_protocol::takeover::{Progress, TakeoverReport};
use scatterback_protocol::will::Will;
use scatterback_protocol::{Addr, AssignmentId, LogId, SegmentId, Slot, SlotRange, Time};
use std::collections::{BTreeMap, BTreeSet};

pub struct RecoveryMasters {
    log: LogId,
    /// The live assignments that have this log as a source.
    assignments: BTreeMap<AssignmentId, Heard>,
    /// How many of them have come how far. There may be thousands, and each reports ten times a
    /// second, so no report may cost a look at all.
    tally: BTreeMap<Progress, usize>,
    /// The owners that are to be sent the manifest as soon as there is one.
    untold: BTreeSet<Addr>,
    /// Those that have not been sent the end either.
    lack_end: BTreeSet<Addr>,
    /// The segments in which some owner has found damaged entries.
    damaged: BTreeSet<SegmentId>,
}

struct Heard {
    owner: Addr,
    owners_log: LogId,
    slots: SlotRange,
    progress: Progress,
    /// If the log has a gap, this owner has yet to say that it knows.
    is_unaware: bool,
}

impl RecoveryMasters {
    pub fn new(log: LogId) -> RecoveryMasters {
        RecoveryMasters {
            log,
            assignments: BTreeMap::new(),
            tally: BTreeMap::new(),
            untold: BTreeSet::new(),
            lack_end: BTreeSet::new(),
            damaged: BTreeSet::new(),
        }
    }

    pub fn count(&self) -> usize {
        self.owners().len()
    }

    /// How far the slowest has come. None while the slots have no live owner.
    pub fn progress(&self) -> Option<Progress> {
        let slowest = self.tally.iter().find(|(_, count)| **count > 0);
        slowest.map(|(&progress, _)| progress)
    }

    /// Whether each is the standing heir of its slots.
    pub fn follow(&self, will: &Will) -> bool {
        let heir_of = |slot| will.share_of(slot).map(|it| it.heir);
        (self.assignments.values())
            .all(|it| (it.slots.iter()).all(|slot| heir_of(slot) == Some(it.owners_log)))
    }

    pub fn slots_of(&self, assignment: AssignmentId) -> Option<SlotRange> {
        Some(self.assignments.get(&assignment)?.slots)
    }

    pub fn has_replayed(&self, assignment: AssignmentId) -> bool {
        self.assignments
            .get(&assignment)
            .is_some_and(|it| it.progress == Progress::Replayed)
    }

    pub fn unaware_count(&self) -> usize {
        self.assignments.values().filter(|it| it.is_unaware).count()
    }

    pub fn unaware_owners(&self) -> BTreeSet<Addr> {
        let unaware = self.assignments.values().filter(|it| it.is_unaware);
        unaware.map(|it| it.owner).collect()
    }

    /// Whether an owner has died that had not said that it knows of the gap.
    pub fn has_unaware_died(&self, map: &ClusterMap) -> bool {
        let mut unaware = self.assignments.values().filter(|it| it.is_unaware);
        unaware.any(|it| map.master_of(it.owners_log).is_none())
    }

    pub fn damaged(&self) -> impl Iterator<Item = SegmentId> {
        self.damaged.iter().copied()
    }

    pub fn follow_map<'a>(
        &mut self,
        needy: impl Iterator<Item = &'a Assignment>,
        map: &ClusterMap,
    ) {
        let mut old = std::mem::take(&mut self.assignments);
        self.tally.clear();
        for assignment in needy {
            let Some(owner) = map.owner(assignment).map(|it| it.profile.peer_addr) else {
                continue;
            };
            let heard = old.remove(&assignment.id).unwrap_or_else(|| {
                self.untold.insert(owner);
                self.lack_end.insert(owner);
                Heard {
                    owner,
                    owners_log: assignment.log,
                    slots: assignment.slots,
                    progress: Progress::Waiting,
                    is_unaware: true,
                }
            });
            *self.tally.entry(heard.progress).or_default() += 1;
            self.assignments.insert(assignment.id, heard);
        }
        self.untold = &self.untold & &self.owners();
        self.lack_end = &self.lack_end & &self.untold;
    }

    /// `manifest` is the checksum of the newest. Returns whether the report is a live owner's that
    /// has no manifest at all.
    pub fn heard(
        &mut self,
        from: Addr,
        report: TakeoverReport,
        manifest: Option<u32>,
        has_gap: bool,
    ) -> bool {
        // Another node may have had this id in a commit that the store has lost.
        let heard = self.assignments.get_mut(&report.assignment);
        let Some(heard) = heard.filter(|it| it.owner == from) else {
            return false;
        };
        *self.tally.entry(heard.progress).or_default() -= 1;
        // An owner that was skipping this log goes back to waiting when it has to read it after
        // all.
        heard.progress = match report.progress {
            Progress::Waiting => Progress::Waiting,
            progress => heard.progress.max(progress),
        };
        *self.tally.entry(heard.progress).or_default() += 1;
        self.damaged.extend(report.damaged);
        let is_needy = heard.progress != Progress::Replayed;
        heard.is_unaware = !report.knows_gap;
        // An owner that has replayed all must hear of a gap too (rule: no-torn-collections).
        if is_needy && report.manifest != manifest || has_gap && heard.is_unaware {
            self.untold.insert(heard.owner);
        }
        is_needy && report.manifest.is_none()
    }

    /// Something in the manifest, or the fence, has changed that no owner should wait for.
    pub fn tell_all_again(&mut self) {
        (self.untold, self.lack_end) = (self.owners(), self.owners());
    }

    pub fn does_any_lack_end(&self) -> bool {
        !self.lack_end.is_empty()
    }

    /// Sends the manifest, or the end, to those who lack it. The dead master last `wrote_at` that time at the latest,
    /// and may answer until `fence`. The store has its end at `counter`.
    pub fn tell(
        &mut self,
        located: &Located,
        (wrote_at, last_word, fence, counter): (Time, Option<LastWord>, Time, u64),
        is_giving_up: bool,
        size_of: impl Fn(Slot) -> Option<Size>,
        turn: &mut Turn,
    ) {
        let mut owners = std::mem::take(&mut self.lack_end);
        if located.is_whole {
            owners = std::mem::take(&mut self.untold);
        }
        for owner in owners {
            if !located.missing.is_empty() {
                Mark::LogIncomplete.hit();
            }
            let owned = self.assignments.values().filter(|it| it.owner == owner);
            let covers = Vec::from_iter(owned.map(|heard| heard.slots));
            let slots = covers.iter().flat_map(|it| it.iter());
            let manifest = ToMaster::Manifest {
                source: self.log,
                manifest: located.manifest.clone(),
                fence: fence - turn.now,
                silence: turn.now - wrote_at,
                last_word,
                counter,
                is_giving_up,
                heard_inquiry: Default::default(),
                sizes: slots.filter_map(|it| Some((it, size_of(it)?))).collect(),
                covers: Some(covers),
            };
            turn.out.send(owner, manifest);
        }
    }

    fn owners(&self) -> BTreeSet<Addr> {
        self.assignments.values().map(|heard| heard.owner).collect()
    }
}
