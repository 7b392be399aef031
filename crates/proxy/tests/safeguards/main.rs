//! What the proxy does about late requests, lost subscriptions, silent nodes and greedy clients,
//! against several scripted nodes.

mod giving_up;
mod left_behind;
mod limits;
mod messages;
mod rig;
mod stopping;
