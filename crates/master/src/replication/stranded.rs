//! Drops the writes that were under way when too few machines were left (rule: stranded-writes-are-dropped).
//!
//! Many reads would have to wait for them, until another machine comes.

use super::chain::Chain;
use scatterback_log::{Log, drop_unsaved};
use scatterback_probes::Mutant;
use scatterback_protocol::{Seq, Time, Timing};

#[derive(Default)]
pub struct Stranded {
    drop_at: Option<Time>,
    /// The log could not drop them at the last try.
    pub are_stuck: bool,
}

impl Stranded {
    /// If it has dropped records, returns the number after which they began.
    pub fn poll(
        &mut self,
        chain: &mut Chain,
        log: &mut Log,
        timing: Timing,
        now: Time,
    ) -> Option<Seq> {
        if log.unsaved_bytes() == 0 || !chain.strands_writes() || Mutant::KeepStrandedWrites.is_on()
        {
            *self = Stranded::default();
            return None;
        } else if now < *self.drop_at.get_or_insert(now + timing.stranded()) {
            return None;
        }
        let (saved, bytes) = (log.saved_up_to(), log.unsaved_bytes());
        self.drop_at = Some(now + timing.stall());
        self.are_stuck = !drop_unsaved(log);
        (!self.are_stuck).then(|| {
            tracing::warn!(
                bytes,
                "dropped unconfirmed writes, since too few machines are left to save them"
            );
            chain.forget_unsent();
            saved
        })
    }
}
