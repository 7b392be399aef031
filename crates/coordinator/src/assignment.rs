//! New owners for *orphans*, the assignments whose master is dead, and for those that their owner
//! cannot replay.
//!
//! Either way the old owner's log becomes one more source of the new assignments.

use crate::Turn;
use crate::active::Active;
use crate::partition::{self, Candidate};
use crate::state::{Change, State};
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::map::{Assignment, Duty, MapChange, Member, Source};
use scatterback_protocol::segment::Size;
use scatterback_protocol::{AssignmentId, LogId, NodeId, Slot, SlotRange, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// In an outage, how long after the last node returned the others are still waited for.
const HEARTBEATS_OF_OUTAGE: u32 = 6;
const ORPHANED_LOGS_PER_TURN_MAX: usize = 16;
/// Each handing on adds one, so slots cannot go round for ever.
const MIGRATION_SOURCES_MAX: usize = 6;
/// About what an entry takes in an index, which the sizes in a digest leave out.
const INDEX_BYTES_PER_ENTRY: u64 = 12;

#[derive(Default)]
pub struct Assigner {
    /// The dead logs that have orphans, and since when.
    orphaned: BTreeMap<LogId, Time>,
    /// Most of the cluster went down together, and is probably starting again. Its slots must not
    /// all land on the first few nodes to return, so each node waits for its own.
    outage_until: Option<Time>,
    last_join: Time,
    /// Memory that recovery masters have been asked for, and may not have counted yet.
    promised: BTreeMap<AssignmentId, (NodeId, u64)>,
}

/// Some assignments of one log, cut up among new owners.
struct Division {
    old: Vec<Assignment>,
    /// Each of their slots, with its assignment's place in `old`.
    slots: Vec<(usize, Slot)>,
    sizes: Vec<Size>,
    /// Ranges of `slots`, and who gets them.
    shares: Vec<(Range<usize>, NodeId)>,
}

impl Assigner {
    pub fn follow_map(&mut self, draft: &State, turn: &Turn) {
        let logs: BTreeSet<LogId> = draft
            .map
            .assignments()
            .filter(|assignment| draft.map.owner(assignment).is_none())
            .map(|assignment| assignment.log)
            .collect();
        self.orphaned = logs
            .into_iter()
            .map(|log| (log, self.orphaned.get(&log).copied().unwrap_or(turn.now)))
            .collect();
        if self.orphaned.is_empty() && self.outage_until.is_some_and(|until| turn.now >= until) {
            self.outage_until = None;
        }
    }

    pub fn nodes_are_returning(&self, turn: &Turn) -> bool {
        self.outage_until.is_some_and(|until| turn.now < until)
            && turn.now < self.last_join + turn.config.timing.heartbeat()
    }

    pub fn note_join(&mut self, turn: &Turn) {
        self.last_join = turn.now;
        // If watchers reported the outage, it may have lasted long before the first node returns.
        if let Some(until) = &mut self.outage_until {
            *until = turn.now + turn.config.timing.heartbeat() * HEARTBEATS_OF_OUTAGE;
        }
    }

    pub fn release(&mut self, assignment: AssignmentId) {
        self.promised.remove(&assignment);
    }
}

impl Division {
    /// Whether each new owner would keep a quarter of its free memory.
    fn fits(&self, candidates: &[Candidate]) -> bool {
        self.shares.iter().all(|(run, node)| {
            let mut size = Size::default();
            self.sizes[run.clone()]
                .iter()
                .for_each(|&slot| size += slot);
            let needed = size
                .bytes
                .saturating_add(size.entries.saturating_mul(INDEX_BYTES_PER_ENTRY));
            candidates
                .iter()
                .any(|it| it.node == *node && needed < it.free_bytes / 4 * 3)
        })
    }
}

impl Active {
    pub fn assign_orphans(&mut self, is_tick: bool, turn: &mut Turn) {
        if self.assigner.orphaned.is_empty() {
            return;
        }
        // With many orphans this is too much work for every turn.
        if self.assigner.orphaned.len() > ORPHANED_LOGS_PER_TURN_MAX && !is_tick {
            return;
        }
        let is_outage = self.is_outage(turn);
        for (log, since) in self.assigner.orphaned.clone() {
            // The sizes come with the log's end. Without it the slots still need an owner, to say
            // why they are unavailable.
            let knows_sizes = self
                .recoveries
                .get(&log)
                .is_none_or(|recovery| recovery.has_digest());
            let is_ready =
                knows_sizes || is_tick && turn.now >= since + turn.config.timing.failure_timeout;
            if !is_ready || self.ledger.committed.live_log(log).is_some() {
                continue;
            }
            if is_outage
                && !self
                    .detector
                    .is_responsive(self.ledger.draft.logs[&log].node)
            {
                continue;
            }
            let candidates = self.candidates(log, is_outage, turn);
            if !candidates.is_empty() {
                let orphans = self
                    .ledger
                    .draft
                    .map
                    .assignments()
                    .filter(|assignment| assignment.log == log);
                self.assign(self.divide(orphans.cloned().collect(), candidates));
                self.assigner.orphaned.remove(&log);
            }
        }
    }

    /// An owner is out of memory, or cannot reach its migration source. Others take over, and it
    /// migrates them what it has.
    pub fn hand_on(&mut self, log: LogId, assignment: AssignmentId, turn: &mut Turn) {
        let draft = &self.ledger.draft;
        if draft
            .live_log(log)
            .is_none_or(|record| !record.has_min_open_segment())
        {
            return;
        }
        let Some(assignment) = draft
            .map
            .assignments()
            .find(|it| (it.log, it.id) == (log, assignment))
        else {
            return;
        };
        let (migration_sources, dead): (Vec<&Source>, Vec<_>) = assignment
            .sources
            .iter()
            .partition(|source| draft.live_log(source.log).is_some());
        let has_digest = |source: &&Source| {
            self.recoveries
                .get(&source.log)
                .is_some_and(|it| it.has_digest())
        };
        if assignment.sources.is_empty()
            || migration_sources.len() >= MIGRATION_SOURCES_MAX
            || !dead.iter().all(has_digest)
        {
            return;
        }
        let is_fit = |member: &&Member| {
            member.log != log
                && assignment
                    .sources
                    .iter()
                    .all(|source| source.log != member.log)
                && member.duty == Duty::Full
                && self.is_available(member)
                && self
                    .detector
                    .health(member.id)
                    .is_some_and(|health| health.takes_writes)
        };
        let mut candidates = self.with_free_bytes(draft.map.up().filter(is_fit).collect(), turn);
        if !migration_sources.is_empty() {
            // What the migration sources have is not known, but a move is small.
            candidates = Vec::from_iter(
                candidates
                    .into_iter()
                    .max_by_key(|candidate| candidate.free_bytes),
            );
        }
        if candidates.is_empty() {
            return;
        }
        let division = self.divide(vec![assignment.clone()], candidates.clone());
        if division.fits(&candidates) {
            tracing::warn!(%log, slots = %assignment.slots, "an owner cannot replay its slots; handing them on");
            self.assign(division);
        }
    }

    /// Whether the nodes that have lost their logs outnumber those that are known to be well.
    fn is_outage(&mut self, turn: &Turn) -> bool {
        let draft = &self.ledger.draft;
        let bereft: BTreeSet<NodeId> = self
            .assigner
            .orphaned
            .keys()
            .filter_map(|log| Some(draft.logs.get(log)?.node))
            .collect();
        let others = draft.map.up().filter(|member| !bereft.contains(&member.id));
        let balance: isize = others
            .map(|member| {
                if self.detector.is_in_doubt(member.id) {
                    -1
                } else {
                    1
                }
            })
            .sum();
        if self.assigner.outage_until.is_none() && balance < bereft.len() as isize {
            Mark::Outage.hit();
            self.assigner.outage_until =
                Some(turn.now + turn.config.timing.heartbeat() * HEARTBEATS_OF_OUTAGE);
        }
        self.assigner
            .outage_until
            .is_some_and(|until| turn.now < until)
    }

    /// Who may inherit this log's slots. In an outage, that is only the same node in its next
    /// incarnation.
    fn candidates(&self, log: LogId, is_outage: bool, turn: &mut Turn) -> Vec<Candidate> {
        let draft = &self.ledger.draft;
        let dead = &draft.map.members[&draft.logs[&log].node];
        let mut fit: Vec<_> = draft
            .map
            .up()
            .filter(|member| self.is_available(member) && (!is_outage || member.id == dead.id))
            .collect();
        // A master that is migrating these slots still has them under their old assignment.
        let sources = || {
            draft
                .map
                .assignments()
                .filter(|assignment| assignment.log == log)
                .flat_map(|assignment| &assignment.sources)
        };
        let migration_sources: BTreeSet<LogId> = sources().map(|source| source.log).collect();
        fit.retain(|member| !migration_sources.contains(&member.log));
        // The dead node's neighbours may be just as dead, and not be missed yet.
        let is_doubtful = |member: &&Member| {
            member.profile.machine == dead.profile.machine && !dead.up
                || member.duty != Duty::Full
                || self.cut_off.is_suspected(member.id)
        };
        if !fit.iter().all(is_doubtful) {
            fit.retain(|member| !is_doubtful(member));
        }
        self.with_free_bytes(fit, turn)
    }

    /// It answers, and the store knows of its present incarnation.
    pub fn is_available(&self, member: &Member) -> bool {
        self.detector.is_responsive(member.id)
            && self.ledger.committed.live_log(member.log).is_some()
    }

    /// In a random order, which decides among those with equal room.
    fn with_free_bytes(&self, mut members: Vec<&Member>, turn: &mut Turn) -> Vec<Candidate> {
        turn.rng.shuffle(&mut members);
        let mut promised: BTreeMap<NodeId, u64> = BTreeMap::new();
        for &(node, bytes) in self.assigner.promised.values() {
            *promised.entry(node).or_default() += bytes;
        }
        let candidate = |member: &Member| {
            let free = self
                .detector
                .health(member.id)
                .map_or(0, |health| health.free_bytes());
            let promised = promised.get(&member.id).copied().unwrap_or(0);
            Candidate {
                node: member.id,
                free_bytes: free.saturating_sub(promised),
            }
        };
        members.into_iter().map(candidate).collect()
    }

    fn divide(&self, old: Vec<Assignment>, candidates: Vec<Candidate>) -> Division {
        let slots_of = |(place, assignment): (usize, &Assignment)| {
            assignment.slots.iter().map(move |slot| (place, slot))
        };
        let slots: Vec<_> = old.iter().enumerate().flat_map(slots_of).collect();
        let sizes: Vec<Size> = slots
            .iter()
            .map(|&(place, slot)| self.size_of(&old[place], slot))
            .collect();
        Division {
            shares: partition::divide(&sizes, candidates),
            old,
            slots,
            sizes,
        }
    }

    /// Each share becomes a slot epoch, with one assignment for each of the old ones that it has
    /// slots from.
    fn assign(
        &mut self,
        Division {
            old,
            slots,
            sizes,
            shares,
        }: Division,
    ) {
        old.iter()
            .for_each(|assignment| self.assigner.release(assignment.id));
        for (run, node) in shares {
            let epoch = self.ledger.draft.last_assignment.next();
            let log = self.ledger.draft.map.members[&node].log;
            let mut sizes = sizes[run.clone()].iter();
            for stretch in slots[run].chunk_by(|(one, _), (other, _)| one == other) {
                let ((place, first), (_, last)) = (stretch[0], stretch[stretch.len() - 1]);
                // Rule 12: a new assignment, whose entries cannot be mistaken for those of an
                // earlier one.
                let id = self.ledger.draft.last_assignment.next();
                let sources = self.sources_after(&old[place]);
                let bytes = sizes
                    .by_ref()
                    .take(stretch.len())
                    .map(|size| size.bytes)
                    .sum();
                if !sources.is_empty() {
                    self.assigner.promised.insert(id, (node, bytes));
                }
                let assignment = Assignment {
                    id,
                    epoch,
                    slots: SlotRange { first, last },
                    node,
                    log,
                    sources,
                };
                self.ledger
                    .propose(Change::Map(MapChange::Assignment(assignment)));
            }
        }
    }

    /// The sources of an assignment that follows this one, oldest first. A log without a min open
    /// segment saved nothing.
    fn sources_after(&self, old: &Assignment) -> Vec<Source> {
        let has_entries = self.ledger.draft.logs[&old.log].has_min_open_segment();
        let inherited = old
            .sources
            .iter()
            .copied()
            .filter(|_| !Mutant::ForgetEarlierSources.is_on());
        inherited
            .chain(has_entries.then_some(Source {
                log: old.log,
                epoch: old.epoch,
            }))
            .collect()
    }

    /// A log and its sources mostly hold the same keys, so the largest of them is the best guess.
    fn size_of(&self, assignment: &Assignment, slot: Slot) -> Size {
        let logs = assignment
            .sources
            .iter()
            .map(|source| source.log)
            .chain([assignment.log]);
        logs.filter_map(|log| self.recoveries.get(&log)?.size_of(slot))
            .max_by_key(|size| size.bytes)
            .unwrap_or_default()
    }
}
