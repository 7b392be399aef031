//! A clean stop: hand the slots over, if there is anyone to take them, and then sync and exit.

use crate::Node;
use scatterback_probes::Mutant;
use scatterback_protocol::halves::BackupOrder;
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::map::Duty;
use scatterback_protocol::message::ToCoordinator;
use scatterback_protocol::{Retry, Time};
use std::time::Duration;

/// A disk that takes longer than this to sync is not waited for.
const SYNC_TIMEOUT: Duration = Duration::from_secs(10);

pub enum Leaving {
    No,
    /// It serves on while its slots move away, for as long as their number keeps changing.
    HandingOver {
        slots_kept: usize,
        progressed: Time,
        ask: Retry,
    },
    /// It has stopped serving, and its backup is syncing what it has confirmed.
    Syncing {
        until: Time,
    },
}

impl Node {
    /// Asked a second time, it does not wait for the slots.
    pub(crate) fn stop(&mut self, now: Time) {
        match (&self.leaving, &self.master) {
            (Leaving::No, Some(master)) => {
                tracing::info!(
                    slots = master.slots_kept(),
                    "stopping; handing over the slots first"
                );
                self.leaving = Leaving::HandingOver {
                    slots_kept: master.slots_kept(),
                    progressed: now,
                    ask: Retry::default(),
                };
            }
            (Leaving::Syncing { .. }, _) => {}
            _ => self.stop_serving(now),
        }
    }

    pub(crate) fn leave(&mut self, now: Time, out: &mut Outbox) -> Time {
        let timing = self.config.timing;
        match (&mut self.leaving, &self.master) {
            (Leaving::No, _) => Time::NEVER,
            (
                Leaving::HandingOver {
                    slots_kept,
                    progressed,
                    ask,
                },
                Some(master),
            ) => {
                if std::mem::replace(slots_kept, master.slots_kept()) != master.slots_kept() {
                    *progressed = now;
                }
                let is_heard = self
                    .map
                    .members
                    .get(&master.member().id)
                    .is_some_and(|me| me.duty != Duty::Full);
                let timeout = match *slots_kept {
                    _ if !is_heard => timing.failure_timeout,
                    // Clients and heads need a moment to move on.
                    0 => timing.silence(),
                    _ => {
                        if master.is_migrating_out() {
                            timing.leaving_busy()
                        } else {
                            timing.leaving_idle()
                        }
                    }
                };
                if now >= *progressed + timeout {
                    self.stop_serving(now);
                    return now;
                }
                if let Some(coordinator) = self
                    .map
                    .coordinator
                    .as_ref()
                    .filter(|_| !is_heard && ask.fire(now, timing.retry()))
                {
                    out.send(
                        coordinator.addr,
                        ToCoordinator::Leave {
                            log: master.member().log,
                        },
                    );
                }
                *progressed + timeout
            }
            (Leaving::HandingOver { .. }, None) => {
                self.stop_serving(now);
                now
            }
            (&mut Leaving::Syncing { until }, _) => {
                if self.backup.status(now).has_stopped || Mutant::StopWithoutCheckpointing.is_on() {
                    out.exit = Some(Ok(()));
                } else if now >= until {
                    out.exit = Some(Err("stopped before the disk had synced everything".into()));
                }
                until
            }
        }
    }

    fn stop_serving(&mut self, now: Time) {
        self.leaving = Leaving::Syncing {
            until: now + SYNC_TIMEOUT,
        };
        self.end_incarnation();
        self.backup.order(now, BackupOrder::Stop);
    }
}
