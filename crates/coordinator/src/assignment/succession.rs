//! Gives a dead master's slots to the standing heirs that its will names.

use super::division::Division;
use super::partition::{self, Fit};
use super::sizes::{Estimator, FreeBytes};
use super::{Inputs, divide_orphans, eligible_nodes, have_most_answered};
use crate::Turn;
use crate::store::Store;
use crate::view::View;
use scatterback_protocol::map::{Assignment, Member};
use scatterback_protocol::will::{Share, Will};
use scatterback_protocol::{NodeId, SlotRange};
use std::collections::BTreeMap;

/// Slots whose heirs cannot take them are divided among the other nodes. None if memory is too short for that, since
/// packing all slots together may still succeed.
pub fn by_will(
    will: &Will,
    dead: &Member,
    orphans: &[Assignment],
    free: &FreeBytes,
    store: &Store,
    inputs: Inputs,
    turn: &mut Turn,
) -> Option<Vec<Division>> {
    let (log, view) = (orphans[0].log, View::new(store, inputs.detector));
    let estimator = Estimator::new(store.draft(), inputs);
    let are_most_heard = have_most_answered(log, will.shares.iter().map(|it| it.node), inputs);
    let can_inherit = |share: &&Share| {
        let heir = store.draft().map.alive(share.node, share.heir);
        heir.is_some_and(|it| view.is_available(it) && it.is_in_service())
            && !inputs.membership.may_be_cut_off(share.node)
            && !(are_most_heard && inputs.recoveries.has_answered(log, share.node) == Some(false))
    };
    let shares = will.shares.iter().filter(can_inherit);
    let will = Will {
        shares: shares.copied().collect(),
    };
    let mut parts = cut(&will, orphans);
    let (mut rest, mut divisions) = (parts.remove(&None).unwrap_or_default(), Vec::new());
    for (heir, old) in parts {
        let division = Division::whole(old.clone(), heir?, estimator);
        let fits =
            (division.needs()).all(|(heir, bytes)| partition::has_margin(bytes, free.of(heir)));
        match fits {
            true => divisions.push(division),
            false => rest.extend(old),
        }
    }
    if divisions.is_empty() || !estimator.knows_sizes(log) {
        return None;
    }
    if !rest.is_empty() {
        rest.sort_unstable_by_key(|it| it.slots.first);
        let mut free = free.clone();
        let needs = divisions.iter().flat_map(Division::needs);
        needs.for_each(|(heir, bytes)| free.take(heir, bytes));
        let nodes = eligible_nodes(dead, &rest, store, inputs);
        let candidates = (!nodes.is_empty()).then(|| free.candidates(nodes, turn.rng))?;
        let division = divide_orphans(dead, rest, candidates, store.draft(), inputs);
        divisions.push(Some(division).filter(|it| it.fit() == Fit::All)?);
    }
    Some(divisions)
}

/// The parts of these assignments by their heirs. One that has sources has none, since its heir might be a source.
fn cut(will: &Will, orphans: &[Assignment]) -> BTreeMap<Option<NodeId>, Vec<Assignment>> {
    let mut parts = BTreeMap::<_, Vec<Assignment>>::new();
    for orphan in orphans {
        let heir_of = |slot| {
            Some(
                will.share_of(slot)
                    .filter(|_| orphan.sources.is_empty())?
                    .node,
            )
        };
        let slots = Vec::from_iter(orphan.slots.iter().map(|slot| (slot, heir_of(slot))));
        for run in slots.chunk_by(|one, next| one.1 == next.1) {
            let ((first, heir), (last, _)) = (run[0], run[run.len() - 1]);
            parts.entry(heir).or_default().push(Assignment {
                slots: SlotRange { first, last },
                ..orphan.clone()
            });
        }
    }
    parts
}
