//! Recording a change to the clients' functions, which a node has worked out.

use crate::store::{Change, Store};
use scatterback_probes::Mutant;
use scatterback_protocol::FeatureLevel;
use scatterback_protocol::functions::{FUNCTIONS_BYTES_MAX, Functions};
use scatterback_protocol::map::MapChange;

/// Takes only the next revision, so a message that is late, repeated or overtaken undoes nothing. The
/// node learns the outcome from the map (rule: functions-reach-all).
pub fn change(functions: Functions, store: &mut Store) {
    let map = &store.draft().map;
    let is_next = functions.revision == map.functions.revision + 1
        || functions.revision == map.functions.revision && Mutant::FunctionsOverwritten.is_on();
    if is_next
        && map.feature_level >= FeatureLevel::RELEASE_0_4
        && functions.bytes() <= FUNCTIONS_BYTES_MAX
    {
        store.propose(Change::Map(MapChange::Functions(functions)));
    }
}
