//! What an attempt at a write must wait for.

use super::order::Obstacle;
use super::{Course, Routes};
use scatterback_client::Error;
use scatterback_client::routing::pause;
use tokio::time::Instant;

/// Whether an attempt at a write may be made now. If not, it is to be cleared again later.
pub enum Clearance {
    /// Its ticket has its stamp.
    Go,
    /// The link must first ask for the node's clock.
    NeedsClock,
    Behind(Obstacle),
    /// It is not yet known whether the client is still there, or what the cluster's time is.
    NotBefore(Instant),
}

pub(super) fn later(course: &Course, routes: &impl Routes) -> Clearance {
    let (now, waiters) = (routes.now(), routes.counters().waiting.get() as usize);
    Clearance::NotBefore(now + pause(now - course.origin.arrived, waiters))
}

pub fn waited_in_vain() -> Error {
    Error::NoEffect("it waited for the writes of a client that has hung up".into())
}
