//! Estimates how much memory slots will need, and how much each node will have left for more.

use super::Inputs;
use super::partition::Candidate;
use crate::store::State;
use scatterback_protocol::losses::LOST_END;
use scatterback_protocol::map::{Assignment, Member, Source};
use scatterback_protocol::segment::Size;
use scatterback_protocol::slot::SLOT_COUNT;
use scatterback_protocol::{AssignmentId, LogId, NodeId};
use std::collections::{BTreeMap, BTreeSet};

/// About what the scar of a lost end takes in a log.
const SCAR_BYTES: u64 = 48;

/// Reads the sizes of slots from dead logs' digests, and guesses those that no digest gives.
#[derive(Clone, Copy)]
pub struct Estimator<'a> {
    draft: &'a State,
    inputs: Inputs<'a>,
}

impl<'a> Estimator<'a> {
    pub fn new(draft: &'a State, inputs: Inputs<'a>) -> Estimator<'a> {
        Estimator { draft, inputs }
    }

    /// False while a dead log that may hold data has shown no digest.
    pub fn knows_sizes(self, log: LogId) -> bool {
        let record = self.draft.logs.get(&log);
        let is_empty = record.is_none_or(|it| !it.has_min_open_segment());
        self.inputs.recoveries.has_digest(log) || is_empty || self.draft.live_log(log).is_some()
    }

    pub fn knows_sizes_of(self, assignment: &Assignment) -> bool {
        let mut sources = assignment.sources.iter();
        self.knows_sizes(assignment.log) && sources.all(|it| self.knows_sizes(it.log))
    }

    /// The size of each of the assignment's slots. A log and its sources mostly hold the same keys,
    /// so the largest of them is the best guess. A log without a digest is taken to have slots of
    /// the `average` size.
    pub fn sizes(self, assignment: &Assignment, average: Size) -> impl Iterator<Item = Size> {
        let sources = assignment.sources.iter().map(|source| source.log);
        let logs: Vec<LogId> = sources.chain([assignment.log]).collect();
        let guess = match logs.iter().all(|&log| self.knows_sizes(log)) {
            true => Size::default(),
            false => average,
        };
        let recoveries = logs
            .iter()
            .filter_map(|&log| self.inputs.recoveries.get(log));
        let recoveries: Vec<_> = recoveries.collect();
        // A lost end leaves a scar in every slot, even in those that its digest calls empty.
        let wounds = self.draft.map.losses.wounds().iter();
        let lost_ends = wounds.filter(|it| logs.contains(&it.log) && it.parts.contains(&LOST_END));
        let scarred = Vec::from_iter(lost_ends.flat_map(|it| &it.slots));
        assignment.slots.iter().map(move |slot| {
            let known = recoveries.iter().filter_map(|it| it.size_of(slot));
            let size = known.max_by_key(|size| size.bytes).unwrap_or(guess);
            let scars = scarred.iter().filter(|it| it.contains(slot)).count() as u64;
            Size {
                bytes: size.bytes.saturating_add(scars * SCAR_BYTES),
                entries: size.entries.saturating_add(scars),
            }
        })
    }

    pub fn average_slot(self) -> Size {
        let members = self.draft.map.up();
        let healths = members.filter_map(|member| self.inputs.detector.health(member.id));
        let live_bytes = healths.fold(0, |sum: u64, it| sum.saturating_add(it.live_bytes));
        Size {
            bytes: live_bytes / SLOT_COUNT as u64,
            entries: 0,
        }
    }
}

/// The memory that takeovers have been promised, and have not used yet.
#[derive(Default)]
pub struct Forecast {
    /// What each assignment with sources will need, once its sources' sizes are known.
    needs: BTreeMap<AssignmentId, u64>,
}

impl Forecast {
    pub fn retain(&mut self, takeovers: &BTreeSet<AssignmentId>) {
        self.needs.retain(|id, _| takeovers.contains(id));
    }

    /// What dead logs will add to the live bytes that their recovery masters last reported.
    pub fn incoming_bytes(&mut self, estimator: Estimator) -> BTreeMap<NodeId, u64> {
        let (map, inputs) = (&estimator.draft.map, estimator.inputs);
        let average = estimator.average_slot();
        let mut incoming: BTreeMap<NodeId, u64> = BTreeMap::new();
        let is_taken_over = |it: &&Assignment| !it.sources.is_empty() && map.owner(it).is_some();
        for assignment in map.assignments().filter(is_taken_over) {
            // Slots that were dormant are in those bytes already.
            let health = inputs.detector.health(assignment.node);
            if assignment.is_return() && health.is_some_and(|it| it.has_dormant_slots) {
                continue;
            }
            let bytes = match self.needs.get(&assignment.id) {
                Some(&bytes) => bytes,
                None => memory_bytes(estimator.sizes(assignment, average)),
            };
            let is_known = |source: &Source| inputs.recoveries.has_digest(source.log);
            if assignment.sources.iter().all(is_known) {
                self.needs.insert(assignment.id, bytes);
            }
            let sum = incoming.entry(assignment.node).or_default();
            *sum = sum.saturating_add(bytes);
        }
        for (&node, bytes) in &mut incoming {
            let health = inputs.detector.health(node);
            *bytes = bytes.saturating_sub(health.map_or(0, |it| it.inherited_bytes));
        }
        incoming
    }

    pub fn free_bytes(&mut self, estimator: Estimator) -> FreeBytes {
        let incoming = self.incoming_bytes(estimator);
        let free = |member: &Member| {
            let free_bytes = estimator.inputs.detector.health(member.id)?.free_bytes();
            let incoming = incoming.get(&member.id).copied().unwrap_or(0);
            Some((member.id, free_bytes.saturating_sub(incoming)))
        };
        FreeBytes(estimator.draft.map.up().filter_map(free).collect())
    }
}

/// What each node will have free once it has all the slots that it is taking over.
#[derive(Clone)]
pub struct FreeBytes(BTreeMap<NodeId, u64>);

impl FreeBytes {
    pub fn of(&self, node: NodeId) -> u64 {
        self.0.get(&node).copied().unwrap_or(0)
    }

    pub fn take(&mut self, node: NodeId, bytes: u64) {
        let free = self.0.entry(node).or_default();
        *free = free.saturating_sub(bytes);
    }

    /// These nodes with their free memory, in a random order, which decides among equal ones.
    pub fn candidates(&self, mut nodes: Vec<NodeId>, rng: &mut fastrand::Rng) -> Vec<Candidate> {
        rng.shuffle(&mut nodes);
        let candidate = |node| Candidate {
            node,
            free_bytes: self.of(node),
        };
        nodes.into_iter().map(candidate).collect()
    }
}

pub fn memory_bytes(sizes: impl Iterator<Item = Size>) -> u64 {
    sizes.map(Size::memory_bytes).fold(0, u64::saturating_add)
}
