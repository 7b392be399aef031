//! Seals: the logs for which this backup has promised to confirm nothing more.
//!
//! Seals are kept only in memory. That is enough, because a later process refuses every head that
//! an earlier one opened (rule: seal-survives-restart). There is no way to remove a seal.

use crate::membership::Membership;
use crate::seats::Seats;
use scatterback_probes::Mutant;
use scatterback_protocol::lease::Confirm;
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::message::ToMaster;
use scatterback_protocol::{Addr, ClusterId, LogId, Time};
use std::collections::BTreeSet;

#[derive(Default)]
pub struct Seals(BTreeSet<LogId>);

impl Seals {
    /// Returns whether the log was unsealed until now.
    pub fn seal(&mut self, log: LogId) -> bool {
        self.0.insert(log)
    }

    pub fn is_sealed(&self, log: LogId) -> bool {
        self.0.contains(&log)
    }

    pub fn allow_vouching(&self, log: LogId) -> bool {
        !self.is_sealed(log)
            || Mutant::SealedWitnessVouches.is_on()
            || Mutant::WitnessLagsBehindSeal.is_on() && self.0.last() == Some(&log)
    }

    /// Tells a master whether its log is sealed (rule: wait-out-the-lease). Only the incarnation that
    /// was asked may, since an earlier process's seals are forgotten.
    pub fn confirm(
        &self,
        (master, question): (Addr, Confirm),
        (cluster, me): (ClusterId, Membership),
        seats: &mut Seats,
        now: Time,
        out: &mut Outbox,
    ) {
        let (log, clock) = (question.log, now.0);
        if self.is_sealed(log) && !Mutant::SealedBackupConfirms.is_on() {
            out.send(master, ToMaster::Sealed { log });
        } else if question.incarnation == me.incarnation() || Mutant::AnyProcessConfirms.is_on() {
            if let Some(brief) = question.brief {
                (out.notes).extend(seats.brief(cluster, (question, brief), now));
            }
            out.send(master, ToMaster::Confirmed { question, clock });
        }
    }
}
