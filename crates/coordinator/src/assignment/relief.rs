//! Slots that have piled up on the last nodes to die.
//!
//! When nodes die one after another, the last survivors inherit far more than they can hold. Nothing is copied by
//! then, so each slot still has its *home*: the node of its oldest source, which last held all of it. Slots that
//! all go home fit as they did before. See `journal/granting-room.md`.

use super::Inputs;
use super::division::Division;
use super::handover;
use super::partition::Fit;
use super::sizes::{self, Estimator, FreeBytes};
use crate::Turn;
use crate::store::{State, Store};
use crate::view::View;
use scatterback_probes::Mutant;
use scatterback_protocol::NodeId;
use scatterback_protocol::map::{Assignment, Member};
use std::collections::BTreeMap;

/// An owner is relieved unasked if it has been promised more than its memory, and one part in this many more. The
/// estimates are not that far out. Others are filled only until that part is left.
const MARGIN_PARTS: u64 = 4;
const HANDED_ON_AT_ONCE_MAX: usize = 256;

pub fn home_of(assignment: &Assignment, draft: &State) -> NodeId {
    let oldest = (assignment.sources.first()).filter(|_| !Mutant::SlotsStayPiledUp.is_on());
    let record = oldest.and_then(|it| draft.logs.get(&it.log));
    record.map_or(assignment.node, |it| it.node)
}

/// Assigns some orphans of one log in an outage. Each goes home if that node is back. Once no more nodes
/// `are_returning`, it may also go to its last owner's node, if it is known to fit there. Returns whether none waits.
pub fn send_home(
    (orphans, are_returning): (Vec<Assignment>, bool),
    free: &mut FreeBytes,
    store: &mut Store,
    inputs: Inputs,
    turn: &mut Turn,
) -> bool {
    let (draft, view) = (store.draft(), View::new(store, inputs.detector));
    let (estimator, owner) = (Estimator::new(draft, inputs), orphans[0].node);
    // A master that is migrating these slots still has them under their old assignment.
    let may_take = |node: NodeId, it: &Assignment| {
        draft.map.members.get(&node).is_some_and(|member| {
            member.up
                && view.is_available(member)
                && (node == owner || member.is_in_service())
                && it.sources.iter().all(|source| source.log != member.log)
        })
    };
    let (mut homes, mut strays) = (BTreeMap::<NodeId, Vec<Assignment>>::new(), Vec::new());
    let mut waiting = 0;
    for orphan in orphans {
        let home = home_of(&orphan, draft);
        if may_take(home, &orphan) {
            homes.entry(home).or_default().push(orphan);
        } else if !are_returning && may_take(owner, &orphan) && estimator.knows_sizes_of(&orphan) {
            strays.push(orphan);
        } else {
            waiting += 1;
        }
    }
    for (home, orphans) in homes {
        let candidates = free.candidates(vec![home], turn.rng);
        let estimator = Estimator::new(store.draft(), inputs);
        Division::new(orphans, candidates, estimator).propose(free, store);
    }
    if !strays.is_empty() {
        let candidates = free.candidates(vec![owner], turn.rng);
        let division = Division::new(strays, candidates, Estimator::new(store.draft(), inputs));
        match division.fit() {
            Fit::All => division.propose(free, store),
            _ => waiting += 1,
        }
    }
    waiting == 0
}

/// The owners that cannot possibly hold what is `incoming`, and how much each is to hand on. Those that had some to
/// hand on the `last` time go on until they have their margin.
pub fn overflows(
    incoming: &BTreeMap<NodeId, u64>,
    last: &BTreeMap<NodeId, u64>,
    inputs: Inputs,
) -> BTreeMap<NodeId, u64> {
    let overflow = |(&node, &bytes): (&NodeId, &u64)| {
        let health = inputs.detector.health(node)?;
        let margin = health.capacity_bytes / MARGIN_PARTS;
        let promised = health.live_bytes.saturating_add(bytes);
        let over = promised.saturating_sub(health.capacity_bytes - margin);
        (over > 2 * margin || over > 0 && last.contains_key(&node)).then_some((node, over))
    };
    incoming.iter().filter_map(overflow).collect()
}

/// Hands their assignments on whole, before they have run out of memory: home, or else to the emptiest node.
pub fn relieve(
    mut overflows: BTreeMap<NodeId, u64>,
    free: &mut FreeBytes,
    store: &mut Store,
    inputs: Inputs,
) {
    let (draft, view) = (store.draft(), View::new(store, inputs.detector));
    let estimator = Estimator::new(draft, inputs);
    let room_of = |it: &Member| {
        let margin = inputs.detector.health(it.id)?.capacity_bytes / MARGIN_PARTS;
        Some((it.id, free.of(it.id).checked_sub(margin)?))
    };
    let mut rooms: BTreeMap<NodeId, u64> = draft.map.up().filter_map(room_of).collect();
    let mut moves = BTreeMap::<NodeId, Vec<Assignment>>::new();
    let mut count = 0;
    for it in draft.map.assignments() {
        let over = overflows.get_mut(&it.node).filter(|over| **over > 0);
        let Some(over) = over.filter(|_| handover::is_cheap(it, draft, inputs)) else {
            continue;
        };
        let bytes = sizes::memory_bytes(estimator.sizes(it, Default::default()));
        let roomy = rooms.iter_mut().filter(|(node, room)| {
            **room >= bytes && handover::may_take(&draft.map.members[node], it, view)
        });
        let home = home_of(it, draft);
        let target = roomy.max_by_key(|(node, room)| (**node == home, **room));
        if let Some((&target, room)) = target.filter(|_| home != it.node) {
            (*room, *over) = (*room - bytes, over.saturating_sub(bytes));
            moves.entry(target).or_default().push(it.clone());
            count += 1;
        }
        if count == HANDED_ON_AT_ONCE_MAX {
            break;
        }
    }
    for (target, old) in moves {
        tracing::warn!(%target, ranges = old.len(), "owners cannot hold all their slots; handing some on");
        Division::whole(old, target, Estimator::new(store.draft(), inputs)).propose(free, store);
    }
}
