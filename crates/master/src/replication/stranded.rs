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
    /// The log has undone some of them, so the rest must follow whatever becomes of the head.
    has_begun: bool,
}

impl Stranded {
    /// If it has dropped records in this turn, returns the last number that is saved.
    pub fn poll(
        &mut self,
        chain: &mut Chain,
        log: &mut Log,
        timing: Timing,
        now: Time,
    ) -> Option<Seq> {
        let (saved, bytes) = (log.saved_up_to(), log.unsaved_bytes());
        if !self.has_begun {
            let keeps = Mutant::KeepStrandedWrites.is_on() || Mutant::PublishBeforeSaved.is_on();
            if bytes == 0 || !chain.strands_writes() || keeps {
                self.drop_at = None;
                return None;
            } else if now < *self.drop_at.get_or_insert(now + timing.stranded()) {
                return None;
            }
            self.drop_at = Some(now + timing.stall());
        }
        drop_unsaved(log).then(|| {
            chain.forget_unsent();
            self.has_begun = log.unsaved_bytes() > 0;
            if !self.has_begun {
                tracing::warn!(
                    bytes,
                    "dropped unconfirmed writes, since too few machines are left to save them"
                );
            }
            saved
        })
    }
}
