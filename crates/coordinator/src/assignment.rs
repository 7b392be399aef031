//! New owners for *orphans*, the assignments whose master is dead, and for those that their owner
//! cannot replay.
//!
//! Either way the old owner's log becomes one more source of the new assignments.

use crate::Turn;
use crate::active::Active;
use crate::outage::Outage;
use crate::partition::{self, Candidate, Fit, Runs};
use crate::state::{Change, State};
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::map::{Assignment, Duty, MapChange, Member, Source};
use scatterback_protocol::segment::Size;
use scatterback_protocol::slot::SLOT_COUNT;
use scatterback_protocol::{AssignmentId, LogId, NodeId, Slot, SlotRange, Time};
use std::collections::{BTreeMap, BTreeSet};

const ORPHANED_LOGS_PER_TURN_MAX: usize = 16;
const COMPLAINTS_PER_TICK_MAX: usize = 64;
const HANDOVERS_PER_OWNER_MAX: usize = 4;
/// Each handing on adds one, so slots cannot go round for ever.
const MIGRATION_SOURCES_MAX: usize = 12;
/// After this many, slots go only to nodes that have [`AMPLE_ROOM_PARTS`] free. Several recoveries
/// at once can use up all moves among nearly full nodes, before the dead ones have returned empty.
const TIGHT_HANDOVERS_MAX: usize = 6;
/// One part in this many of a node's capacity.
const AMPLE_ROOM_PARTS: u64 = 8;
/// Slots are handed on although only some of them fit, but not so often that the rest would have no
/// move left for when there is room.
const PARTIAL_HANDOVERS_MAX: usize = 2;

#[derive(Default)]
pub struct Assigner {
    /// The dead logs that have orphans, and since when.
    orphaned: BTreeMap<LogId, Time>,
    outage: Option<Outage>,
    last_join: Time,
    /// The memory that each assignment with sources will need, once its sources' sizes are known.
    needs: BTreeMap<AssignmentId, u64>,
    /// Those whose owners cannot replay them, and when they last said so.
    complaints: BTreeMap<AssignmentId, Time>,
    /// The complaints since the last tick. Those that it does not get to will be repeated.
    unanswered: BTreeSet<(LogId, AssignmentId)>,
}

/// Some assignments of one log, cut up among new owners.
struct Division {
    old: Vec<Assignment>,
    /// Each of their slots, with its assignment's place in `old`.
    slots: Vec<(usize, Slot)>,
    sizes: Vec<Size>,
    /// Ranges of `slots`, and who gets them.
    runs: Runs,
    fit: Fit,
}

impl Division {
    fn take_from(&self, free_bytes: &mut BTreeMap<NodeId, u64>) {
        for (run, node) in &self.runs {
            let taken = memory_bytes(self.sizes[run.clone()].iter().copied());
            let free = free_bytes.entry(*node).or_default();
            *free = free.saturating_sub(taken);
        }
    }
}

impl Assigner {
    pub fn note_complaint(&mut self, log: LogId, assignment: AssignmentId, turn: &Turn) {
        self.complaints.insert(assignment, turn.now);
        self.unanswered.insert((log, assignment));
    }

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
        let current: BTreeSet<AssignmentId> = draft
            .map
            .assignments()
            .filter(|assignment| !assignment.sources.is_empty())
            .map(|assignment| assignment.id)
            .collect();
        self.needs.retain(|id, _| current.contains(id));
        self.complaints.retain(|id, _| current.contains(id));
        if self.orphaned.is_empty() && !self.awaits_the_dead(turn) {
            self.outage = None;
        }
    }

    /// Its owner cannot replay it, and it could not be handed on. Other moves may make room for it,
    /// so they do not wait for it.
    pub fn is_stranded(&self, assignment: AssignmentId, turn: &Turn) -> bool {
        let complained = self.complaints.get(&assignment);
        complained.is_some_and(|&at| turn.now < at + turn.config.timing.heartbeat())
    }

    pub fn nodes_are_returning(&self, turn: &Turn) -> bool {
        self.awaits_the_dead(turn) && turn.now < self.last_join + turn.config.timing.heartbeat()
    }

    fn awaits_the_dead(&self, turn: &Turn) -> bool {
        self.outage.as_ref().is_some_and(|it| turn.now < it.until)
    }

    pub fn note_join(&mut self, turn: &Turn) {
        self.last_join = turn.now;
        // If watchers reported the outage, it may have lasted long before the first node returns.
        if let Some(outage) = &mut self.outage {
            outage.until = turn.now + turn.config.timing.outage();
        }
    }
}

impl Active {
    pub fn assign_orphans(&mut self, is_tick: bool, turn: &mut Turn) {
        if self.assigner.orphaned.is_empty() {
            // An outage is over once every slot has an owner that answers. The next nodes to die
            // must not be waited for.
            let is_well = |member: &Member| self.detector.is_responsive(member.id);
            if is_tick && self.assigner.outage.is_some() && self.ledger.draft.map.up().all(is_well)
            {
                self.assigner.outage = None;
            }
            return;
        }
        // With many orphans this is too much work for every turn.
        if self.assigner.orphaned.len() > ORPHANED_LOGS_PER_TURN_MAX && !is_tick {
            return;
        }
        let is_outage = self.is_outage(turn);
        let is_ready = |&(&log, &since): &(&LogId, &Time)| {
            // The sizes come with a digest. Without any the slots still need an owner, to say why
            // they are unavailable. In an outage there is nothing to divide.
            let has_waited = is_tick && turn.now >= since + turn.config.timing.failure_timeout;
            let has_returned = || {
                self.detector
                    .is_responsive(self.ledger.draft.logs[&log].node)
            };
            (is_outage || self.knows_sizes(log) || has_waited)
                && self.ledger.committed.live_log(log).is_none()
                && (!(is_outage || Mutant::AwaitTheDead.is_on()) || has_returned())
        };
        let ready = self.assigner.orphaned.iter().filter(is_ready);
        let mut orphans: BTreeMap<LogId, Vec<Assignment>> =
            ready.map(|(&log, _)| (log, Vec::new())).collect();
        if orphans.is_empty() {
            return;
        }
        for assignment in self.ledger.draft.map.assignments() {
            if let Some(orphans) = orphans.get_mut(&assignment.log) {
                orphans.push(assignment.clone());
            }
        }
        let mut free_bytes = self.free_bytes();
        for (log, orphans) in orphans {
            let members = self.candidates(log, &orphans, is_outage);
            if !members.is_empty() {
                let candidates = shuffled(members, &free_bytes, turn);
                let division = self
                    .divide_outside_its_rack(log, &orphans, &candidates)
                    .unwrap_or_else(|| self.divide(orphans, candidates));
                division.take_from(&mut free_bytes);
                self.assign(division);
                self.assigner.orphaned.remove(&log);
            }
        }
    }

    /// The rest of a dead node's rack may be just as dead, and not be missed yet. So it gets none of
    /// the slots, provided that the other racks have room for them.
    fn divide_outside_its_rack(
        &self,
        log: LogId,
        orphans: &[Assignment],
        candidates: &[Candidate],
    ) -> Option<Division> {
        let draft = &self.ledger.draft;
        let dead = &draft.map.members[&draft.logs[&log].node];
        let is_outside = |candidate: &&Candidate| {
            let profile = &draft.map.members[&candidate.node].profile;
            !profile.shares_rack_with(&dead.profile)
        };
        let outside: Vec<Candidate> = candidates.iter().filter(is_outside).copied().collect();
        if dead.up || outside.is_empty() || outside.len() == candidates.len() {
            return None;
        }
        Some(self.divide(orphans.to_vec(), outside)).filter(|division| division.fit == Fit::All)
    }

    /// Called at each tick. An owner complains of all its assignments, but gets the memory back of
    /// those that it hands on, and may then finish the others. So only a few go at a time.
    pub fn answer_complaints(&mut self, turn: &mut Turn) {
        let mut complaints = Vec::from_iter(std::mem::take(&mut self.assigner.unanswered));
        if complaints.is_empty() {
            return;
        }
        turn.rng.shuffle(&mut complaints);
        let (mut free_bytes, mut handed_on) = (self.free_bytes(), BTreeMap::new());
        for (log, assignment) in complaints.into_iter().take(COMPLAINTS_PER_TICK_MAX) {
            let count: &mut usize = handed_on.entry(log).or_default();
            if *count < HANDOVERS_PER_OWNER_MAX
                && let Some(division) = self.hand_on(log, assignment, &free_bytes, turn)
            {
                *count += 1;
                division.take_from(&mut free_bytes);
                self.assign(division);
            }
        }
    }

    /// An owner is out of memory, or cannot reach its migration source. Others take over, and it
    /// migrates them what it has.
    fn hand_on(
        &self,
        log: LogId,
        assignment: AssignmentId,
        free_bytes: &BTreeMap<NodeId, u64>,
        turn: &mut Turn,
    ) -> Option<Division> {
        let draft = &self.ledger.draft;
        draft.live_log(log).filter(|it| it.has_min_open_segment())?;
        let mut assignments = draft.map.assignments();
        let assignment = assignments.find(|it| (it.log, it.id) == (log, assignment))?;
        let (migration_sources, dead): (Vec<&Source>, Vec<_>) = assignment
            .sources
            .iter()
            .partition(|source| draft.live_log(source.log).is_some());
        if assignment.sources.is_empty()
            || migration_sources.len() >= MIGRATION_SOURCES_MAX
            || !dead.iter().all(|source| self.has_digest(source.log))
        {
            return None;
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
        let members = draft.map.up().filter(is_fit).map(|it| it.id).collect();
        let (assignment, is_move) = (assignment.clone(), dead.is_empty());
        let may_be_partial = migration_sources.len() < PARTIAL_HANDOVERS_MAX;
        let needs_ample_room = migration_sources.len() >= TIGHT_HANDOVERS_MAX;
        let mut candidates = shuffled(members, free_bytes, turn);
        if needs_ample_room {
            candidates.retain(|it| {
                let health = self.detector.health(it.node);
                health
                    .is_some_and(|health| it.free_bytes >= health.capacity_bytes / AMPLE_ROOM_PARTS)
            });
        }
        if is_move {
            // What a live source has is not known, but a move is small.
            let emptiest = candidates.into_iter().max_by_key(|it| it.free_bytes);
            candidates = Vec::from_iter(emptiest.filter(|it| it.free_bytes > 0));
        }
        if candidates.is_empty() {
            return None;
        }
        let slots = assignment.slots;
        let division = self.divide(vec![assignment], candidates);
        (division.fit == Fit::All || division.fit == Fit::Some && may_be_partial).then(|| {
            tracing::warn!(%log, %slots, "an owner cannot replay its slots; handing them on");
            division
        })
    }

    /// Whether orphans are to wait for their own nodes.
    fn is_outage(&mut self, turn: &Turn) -> bool {
        let (draft, assigner) = (&self.ledger.draft, &mut self.assigner);
        let is_new = assigner.outage.is_none();
        let outage = assigner.outage.take().unwrap_or_else(|| {
            let logs = assigner.orphaned.keys();
            let bereft = logs.filter_map(|log| Some(draft.logs.get(log)?.node));
            let until = turn.now + turn.config.timing.outage();
            Outage::new(bereft.collect(), &draft.map, until)
        });
        if outage.is_likely(&draft.map, |node| self.detector.is_in_doubt(node)) {
            if is_new {
                Mark::Outage.hit();
                tracing::info!("most nodes seem to be down; their slots wait for them to return");
            }
            assigner.outage = Some(outage);
        } else if !is_new {
            tracing::info!("most nodes have survived after all; no slots wait for the dead");
        }
        assigner.awaits_the_dead(turn)
    }

    /// Who may inherit this log's slots. In an outage, that is only the same node in its next
    /// incarnation.
    fn candidates(&self, log: LogId, orphans: &[Assignment], is_outage: bool) -> Vec<NodeId> {
        let draft = &self.ledger.draft;
        let dead = &draft.map.members[&draft.logs[&log].node];
        let mut fit: Vec<&Member> = match is_outage {
            true => Vec::from_iter(dead.up.then_some(dead)),
            false => draft.map.up().collect(),
        };
        // A master that is migrating these slots still has them under their old assignment.
        let sources = orphans.iter().flat_map(|assignment| &assignment.sources);
        let migration_sources: BTreeSet<LogId> = sources.map(|source| source.log).collect();
        fit.retain(|member| self.is_available(member) && !migration_sources.contains(&member.log));
        // The dead node's neighbours may be just as dead, and not be missed yet.
        let is_doubtful = |member: &&Member| {
            member.profile.machine == dead.profile.machine && !dead.up
                || member.duty != Duty::Full
                || self.cut_off.is_suspected(member.id)
        };
        if !fit.iter().all(is_doubtful) {
            fit.retain(|member| !is_doubtful(member));
        }
        fit.into_iter().map(|member| member.id).collect()
    }

    /// It answers, and the store knows of its present incarnation.
    pub fn is_available(&self, member: &Member) -> bool {
        self.detector.is_responsive(member.id)
            && self.ledger.committed.live_log(member.log).is_some()
    }

    /// What each node will have free once it has all the slots that it is taking over.
    fn free_bytes(&mut self) -> BTreeMap<NodeId, u64> {
        let to_come = self.bytes_to_come();
        let free = |member: &Member| {
            let free_bytes = self.detector.health(member.id)?.free_bytes();
            let to_come = to_come.get(&member.id).copied().unwrap_or(0);
            Some((member.id, free_bytes.saturating_sub(to_come)))
        };
        self.ledger.draft.map.up().filter_map(free).collect()
    }

    /// What dead logs will add to the live bytes that their recovery masters last reported.
    pub fn bytes_to_come(&mut self) -> BTreeMap<NodeId, u64> {
        let map = &self.ledger.draft.map;
        let average = self.average_slot();
        let mut expected: BTreeMap<NodeId, u64> = BTreeMap::new();
        let is_taken_over = |it: &&Assignment| !it.sources.is_empty() && map.owner(it).is_some();
        for assignment in map.assignments().filter(is_taken_over) {
            let is_known = |source: &Source| self.has_digest(source.log);
            let bytes = match self.assigner.needs.get(&assignment.id) {
                Some(&bytes) => bytes,
                None => memory_bytes(self.sizes(assignment, average)),
            };
            if assignment.sources.iter().all(is_known) {
                self.assigner.needs.insert(assignment.id, bytes);
            }
            let sum = expected.entry(assignment.node).or_default();
            *sum = sum.saturating_add(bytes);
        }
        for (&node, bytes) in &mut expected {
            let health = self.detector.health(node);
            *bytes = bytes.saturating_sub(health.map_or(0, |it| it.inherited_bytes));
        }
        expected
    }

    fn divide(&self, old: Vec<Assignment>, candidates: Vec<Candidate>) -> Division {
        let slots_of = |(place, assignment): (usize, &Assignment)| {
            assignment.slots.iter().map(move |slot| (place, slot))
        };
        let slots: Vec<_> = old.iter().enumerate().flat_map(slots_of).collect();
        let average = self.average_slot();
        let sizes: Vec<Size> = old.iter().flat_map(|it| self.sizes(it, average)).collect();
        let (runs, fit) = partition::divide(&sizes, candidates);
        Division {
            old,
            slots,
            sizes,
            runs,
            fit,
        }
    }

    /// Each new owner gets a slot epoch, with one assignment for each of its runs in each of the
    /// old assignments.
    fn assign(&mut self, division: Division) {
        let mut epochs = BTreeMap::new();
        for (run, node) in division.runs {
            let next = self.ledger.draft.last_assignment.next();
            let epoch = *epochs.entry(node).or_insert(next);
            let log = self.ledger.draft.map.members[&node].log;
            for stretch in division.slots[run].chunk_by(|(one, _), (other, _)| one == other) {
                let ((place, first), (_, last)) = (stretch[0], stretch[stretch.len() - 1]);
                // (rule: entries-carry-their-epoch) a new assignment, whose entries cannot be mistaken for those of an
                // earlier one.
                let assignment = Assignment {
                    id: self.ledger.draft.last_assignment.next(),
                    epoch,
                    slots: SlotRange { first, last },
                    node,
                    log,
                    sources: self.sources_after(&division.old[place]),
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
                is_complete: false,
                log: old.log,
                epoch: old.epoch,
            }))
            .collect()
    }

    fn has_digest(&self, log: LogId) -> bool {
        self.recoveries.get(&log).is_some_and(|it| it.has_digest())
    }

    /// False while a dead log that may hold data has shown no digest.
    fn knows_sizes(&self, log: LogId) -> bool {
        let draft = &self.ledger.draft;
        let is_empty = draft
            .logs
            .get(&log)
            .is_none_or(|it| !it.has_min_open_segment());
        self.has_digest(log) || is_empty || draft.live_log(log).is_some()
    }

    /// The size of each of its slots. A log and its sources mostly hold the same keys, so the
    /// largest of them is the best guess. A log without a digest is taken to have average slots.
    fn sizes(&self, assignment: &Assignment, average: Size) -> impl Iterator<Item = Size> {
        let sources = assignment.sources.iter().map(|source| source.log);
        let logs: Vec<LogId> = sources.chain([assignment.log]).collect();
        let guess = match logs.iter().all(|&log| self.knows_sizes(log)) {
            true => Size::default(),
            false => average,
        };
        let recoveries = logs.iter().filter_map(|log| self.recoveries.get(log));
        let recoveries: Vec<_> = recoveries.collect();
        assignment.slots.iter().map(move |slot| {
            let known = recoveries.iter().filter_map(|it| it.size_of(slot));
            known.max_by_key(|size| size.bytes).unwrap_or(guess)
        })
    }

    fn average_slot(&self) -> Size {
        let members = self.ledger.draft.map.up();
        let healths = members.filter_map(|member| self.detector.health(member.id));
        let live_bytes = healths.fold(0, |sum: u64, it| sum.saturating_add(it.live_bytes));
        Size {
            bytes: live_bytes / SLOT_COUNT as u64,
            entries: 0,
        }
    }
}

fn memory_bytes(sizes: impl Iterator<Item = Size>) -> u64 {
    sizes.map(Size::memory_bytes).fold(0, u64::saturating_add)
}

/// The order decides among candidates that have equal room.
fn shuffled(
    mut nodes: Vec<NodeId>,
    free_bytes: &BTreeMap<NodeId, u64>,
    turn: &mut Turn,
) -> Vec<Candidate> {
    turn.rng.shuffle(&mut nodes);
    let candidate = |node| Candidate {
        node,
        free_bytes: free_bytes.get(&node).copied().unwrap_or(0),
    };
    nodes.into_iter().map(candidate).collect()
}
