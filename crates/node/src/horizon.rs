//! Letting keys expire while writes are refused.
//!
//! An expiry is a write, because the key's next owner may have a slower clock. The *horizon* does the same
//! without backups: it is a wall time in the map, and no node that has that map takes the time to be earlier.
//! Every later owner has it, so a key that expired before the horizon is gone for good.

use crate::Node;
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::message::ToCoordinator;
use scatterback_protocol::{Clock, Time};

#[derive(Default)]
pub struct Horizon {
    /// A request is held for a key that expired after it.
    pub is_behind: bool,
    ask_at: Time,
}

impl Node {
    pub(crate) fn not_before_horizon(&self, clock: Clock) -> Clock {
        Clock { wall_ms: clock.wall_ms.max(self.map.horizon_ms), ..clock }
    }

    /// Each change of the map goes to every node, so this is not asked often.
    pub(crate) fn push_horizon(&mut self, Clock { now, wall_ms }: Clock, out: &mut Outbox) -> Time {
        let Some(coordinator) = self.map.coordinator.as_ref().filter(|_| self.horizon.is_behind) else {
            return Time::NEVER;
        };
        if now < self.horizon.ask_at {
            return self.horizon.ask_at;
        }
        self.horizon = Horizon { is_behind: false, ask_at: now + self.config.timing.renewal() };
        out.send(coordinator.addr, ToCoordinator::AdvanceHorizon { wall_ms });
        Time::NEVER
    }
}
