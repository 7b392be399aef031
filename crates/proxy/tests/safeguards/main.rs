//! What the proxy does about late requests, lost subscriptions, silent nodes and greedy clients,
//! against several scripted nodes.

mod behind_failures;
mod giving_up;
mod late;
mod left_behind;
mod limits;
mod messages;
#[path = "../doubts/port.rs"]
mod port;
mod rig;
mod scripts;
mod stopping;
mod waiters;
mod yielding;
