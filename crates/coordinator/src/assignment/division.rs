//! Turns a [partition] of one log's slots into new assignments.

use super::partition::{self, Candidate, Fit, Runs};
use super::sizes::{self, Estimator, FreeBytes};
use crate::store::{State, Store};
use scatterback_probes::Mutant;
use scatterback_protocol::map::{Assignment, Source};
use scatterback_protocol::segment::Size;
use scatterback_protocol::{NodeId, Slot, SlotRange};
use std::collections::BTreeMap;
use std::ops::Range;

/// Some assignments of one log, cut up among new owners.
pub struct Division {
    old: Vec<Assignment>,
    /// Each of their slots, with its assignment's place in `old`.
    slots: Vec<(usize, Slot)>,
    sizes: Vec<Size>,
    /// Ranges of `slots`, and who gets them.
    runs: Runs,
    fit: Fit,
}

impl Division {
    pub fn new(old: Vec<Assignment>, candidates: Vec<Candidate>, estimator: Estimator) -> Division {
        let (slots, sizes) = slots_and_sizes(&old, estimator, estimator.average_slot());
        let (runs, fit) = partition::divide(&sizes, candidates);
        let given: usize = runs.iter().map(|(run, _)| run.len()).sum();
        assert_eq!(given, slots.len(), "every slot gets an owner");
        Division {
            old,
            slots,
            sizes,
            runs,
            fit,
        }
    }

    /// All of these go to one heir. Their sizes must be known.
    pub fn whole(old: Vec<Assignment>, heir: NodeId, estimator: Estimator) -> Division {
        let (slots, sizes) = slots_and_sizes(&old, estimator, Size::default());
        Division {
            runs: vec![(0..slots.len(), heir)],
            fit: Fit::All,
            old,
            slots,
            sizes,
        }
    }

    /// Each new owner, and the memory that it needs for one of its runs.
    pub fn needs(&self) -> impl Iterator<Item = (NodeId, u64)> {
        let bytes =
            |run: &Range<usize>| sizes::memory_bytes(self.sizes[run.clone()].iter().copied());
        self.runs.iter().map(move |(run, node)| (*node, bytes(run)))
    }

    pub fn fit(&self) -> Fit {
        self.fit
    }

    /// Proposes the new assignments, and takes their memory from `free`. Each new owner gets one
    /// slot epoch, with one assignment for each of its runs in each of the old assignments.
    pub fn propose(self, free: &mut FreeBytes, store: &mut Store) {
        let mut epochs = BTreeMap::new();
        self.needs()
            .for_each(|(node, bytes)| free.take(node, bytes));
        for (run, node) in self.runs {
            let epoch = *epochs.entry(node).or_insert(store.next_epoch());
            for stretch in self.slots[run].chunk_by(|(one, _), (other, _)| one == other) {
                let ((place, first), (_, last)) = (stretch[0], stretch[stretch.len() - 1]);
                let sources = sources_after(&self.old[place], store.draft());
                store.propose_assignment(SlotRange { first, last }, node, epoch, sources);
            }
        }
    }
}

fn slots_and_sizes(
    old: &[Assignment],
    estimator: Estimator,
    average: Size,
) -> (Vec<(usize, Slot)>, Vec<Size>) {
    let slots_of = |(place, assignment): (usize, &Assignment)| {
        assignment.slots.iter().map(move |slot| (place, slot))
    };
    let sizes = old.iter().flat_map(|it| estimator.sizes(it, average));
    (
        old.iter().enumerate().flat_map(slots_of).collect(),
        sizes.collect(),
    )
}

/// The sources of an assignment that follows this one, oldest first. A log without a min open
/// segment has saved nothing, and is left out. So is one that has answered nothing for these slots
/// (rule: sources-are-bounded).
fn sources_after(old: &Assignment, draft: &State) -> Vec<Source> {
    let mut sources = old.sources.clone();
    if Mutant::ForgetEarlierSources.is_on() {
        sources.clear();
    }
    if draft.logs[&old.log].has_min_open_segment() && !old.awaits_copies {
        sources.push(Source {
            log: old.log,
            epoch: old.epoch,
            is_complete: false,
        });
    }
    sources
}
