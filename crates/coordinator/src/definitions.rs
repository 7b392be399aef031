//! Recording a change to the clients' definitions, which a node has worked out.

use crate::store::{Change, Store};
use scatterback_probes::Mutant;
use scatterback_protocol::definitions::Definitions;
use scatterback_protocol::map::MapChange;

/// For so many revisions after a change has come too late, nothing may overtake its next try.
const CONTESTED_REVISIONS: u64 = 32;

#[derive(Default)]
pub struct Registrar {
    contested_until: u64,
}

impl Registrar {
    /// Takes other definitions only as the next revision, so a message that is late, repeated or overtaken
    /// undoes nothing. The node learns the outcome from the map (rule: functions-reach-all).
    pub fn change(&mut self, proposal: Definitions, store: &mut Store) {
        let map = &store.draft().map;
        let (present, receipt) = (&map.definitions, proposal.receipts.last());
        if !proposal.fits() || receipt.is_some_and(|it| present.receipt(it.id).is_some()) {
            return;
        }
        let is_next = proposal.revision == present.revision + 1
            || proposal.revision == present.revision && Mutant::FunctionsOverwritten.is_on();
        // A cluster client sends one change to all masters at once, and those need not take turns.
        let may_be_late = present.revision >= self.contested_until
            && present.remembers_since(proposal.revision.saturating_sub(1));
        match receipt.filter(|_| proposal.is_like(present)) {
            Some(receipt) if is_next || may_be_late => {
                store.propose(Change::Map(MapChange::DefinitionsKept(receipt.clone())))
            }
            Some(_) => {}
            None if is_next => store.propose(Change::Map(MapChange::Definitions(proposal))),
            None => self.contested_until = present.revision + CONTESTED_REVISIONS,
        }
    }
}
