//! Returns a dead log's slots to its node, if that has woken and still has them in memory
//! (rule: woken-memory-is-a-prefix).
//!
//! This cuts a recovery short, and leaves every slot where it was before the verdict. So it is done
//! even if rebalancing is off. See `journal/woken-masters.md`.

use super::survey::awaits_walks;
use super::{Inputs, Offer};
use crate::Turn;
use crate::store::{State, Store};
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::map::{Assignment, Source};
use scatterback_protocol::message::ToNode;
use scatterback_protocol::{AssignmentId, LogId, Time};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Returns {
    /// For each woken master's log: the dead log that it has in memory, and until when to believe that.
    claims: BTreeMap<LogId, (LogId, Time)>,
    /// When each of them first asked.
    first_claims: BTreeMap<LogId, Time>,
}

impl Returns {
    /// The master of `woken` is ready for the slots of `earlier`. Their owners are asked for offers,
    /// which show that they reach it and have no writes that are slow to be saved.
    pub fn claimed(
        &mut self,
        (woken, earlier): (LogId, LogId),
        draft: &State,
        inputs: Inputs,
        turn: &mut Turn,
    ) {
        self.first_claims
            .retain(|&log, _| draft.live_log(log).is_some());
        self.first_claims.entry(woken).or_insert(turn.now);
        if self.must_wait(woken, draft, inputs, turn) {
            return;
        }
        let map = &draft.map;
        let assignments = returnable(woken, earlier, draft, inputs).into_iter();
        let owners = assignments.filter_map(|(_, it)| Some(map.owner(&it)?.profile.peer_addr));
        for owner in BTreeSet::from_iter(owners) {
            let until = turn.now + turn.config.timing.heartbeat();
            self.claims.insert(woken, (earlier, until));
            let master = map.master_of(woken).expect("slots can return to it");
            let targets = vec![(woken, master.profile.peer_addr)];
            turn.out.send(
                owner,
                ToNode::WantLoads {
                    targets,
                    must_wait: false,
                },
            );
        }
    }

    /// Proposes to return all that the offer's master has of woken masters' slots. Returns whether
    /// it had any.
    pub fn consider(
        &mut self,
        offer: Offer,
        store: &mut Store,
        inputs: Inputs,
        turn: &Turn,
    ) -> bool {
        self.claims.retain(|_, (_, until)| turn.now < *until);
        let mut has_any = false;
        for (&woken, &(earlier, _)) in &self.claims {
            if self.must_wait(woken, store.draft(), inputs, turn) {
                continue;
            }
            for (epoch, old) in returnable(woken, earlier, store.draft(), inputs) {
                if old.log != offer.log || !offer.reached.contains(&woken) {
                    continue;
                }
                Mark::SlotsReturnedToWoken.hit();
                let heir = Source {
                    log: old.log,
                    epoch: old.epoch,
                    is_complete: false,
                };
                let (node, sources) = (store.draft().logs[&woken].node, old.sources);
                store.propose_assignment(old.slots, node, epoch, [sources, vec![heir]].concat());
                has_any = true;
            }
        }
        has_any
    }

    /// A return has every heir tell a client that scans each master to begin again. So it waits for that
    /// client, but not until the claim lapses.
    fn must_wait(&self, woken: LogId, draft: &State, inputs: Inputs, turn: &Turn) -> bool {
        let has_time = |&since: &Time| turn.now < since + turn.config.timing.return_delay();
        self.first_claims.get(&woken).is_some_and(has_time)
            && awaits_walks(&draft.map, inputs.detector)
    }
}

/// The assignments that could return now, each with the slot epoch that it would get.
fn returnable(
    woken: LogId,
    earlier: LogId,
    draft: &State,
    inputs: Inputs,
) -> Vec<(AssignmentId, Assignment)> {
    let (map, dead) = (&draft.map, draft.logs.get(&earlier));
    let stays = (map.master_of(woken).zip(dead))
        .is_some_and(|(master, dead)| master.id == dead.node && master.is_in_service());
    // The memory would bring back what an operator has given up, and clients have seen to be gone.
    let end = dead.and_then(|record| record.valid_end());
    let is_whole = end.is_some_and(|end| !end.has_gap() || Mutant::ReturnDespiteGap.is_on())
        && (inputs.recoveries.get(earlier)).is_some_and(|it| !it.is_giving_up());
    if !(stays && is_whole) {
        return Vec::new();
    }
    let with_epoch = |it: &Assignment| Some((it.epoch_of_return(earlier, woken)?, it.clone()));
    map.assignments().filter_map(with_epoch).collect()
}
