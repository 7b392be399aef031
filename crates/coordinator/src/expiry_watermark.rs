//! Letting keys expire while writes are refused.
//!
//! An expiry is a write, because the key's next owner may have a slower clock. The *expiry
//! watermark* does the same without backups: it is a wall time in the map, and no node that has
//! that map takes the time to be earlier. Every later owner has it, so a key that expired before
//! the expiry watermark is gone for good.

use crate::active::Active;
use crate::state::Change;
use scatterback_protocol::map::MapChange;

impl Active {
    /// It can never go back, and would expire keys on every node. So it follows the slowest of all
    /// their clocks. There are several of those, since a master that serves has backups on other
    /// machines.
    pub fn advance_expiry_watermark(&mut self) {
        let map = &self.ledger.draft.map;
        let healths = || map.up().map(|member| self.detector.health(member.id));
        if healths()
            .flatten()
            .any(|health| health.awaits_expiry_watermark && health.slots_served > 0)
            && let Some(wall_ms) = healths()
                .map(|health| health.map(|it| it.wall_ms))
                .min()
                .flatten()
            && wall_ms > map.expiry_watermark_ms
        {
            self.ledger
                .propose(Change::Map(MapChange::ExpiryWatermark { wall_ms }));
        }
    }
}
