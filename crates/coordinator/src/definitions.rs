//! Recording a change to the clients' definitions, which a node has worked out.

use crate::store::{Change, Store};
use scatterback_probes::Mutant;
use scatterback_protocol::FeatureLevel;
use scatterback_protocol::definitions::Definitions;
use scatterback_protocol::map::MapChange;

/// Takes only the next revision, so a message that is late, repeated or overtaken undoes nothing. The
/// node learns the outcome from the map (rule: definitions-reach-all).
pub fn change(definitions: Definitions, store: &mut Store) {
    let map = &store.draft().map;
    let is_next = definitions.revision == map.definitions.revision + 1
        || definitions.revision == map.definitions.revision && Mutant::FunctionsOverwritten.is_on();
    if is_next && map.feature_level >= FeatureLevel::RELEASE_0_4 && definitions.fits() {
        store.propose(Change::Map(MapChange::Definitions(definitions)));
    }
}
