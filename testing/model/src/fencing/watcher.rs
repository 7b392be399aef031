//! The master's watcher, which knows whether the master's process has exited. Its report spares new
//! owners the wait for the lease (rule: wait-out-the-lease).
//!
//! The node had an earlier process too. That one's secret was revealed long ago, and may arrive at
//! any step. So may a refused connection, since a firewall can cause one.

use super::{Fencing, Flaw};

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Watcher {
    has_exited: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum WatcherStep {
    /// The master takes no more steps and answers no client. What it has sent may still arrive.
    Exit,
    Report(Report),
}

/// What reaches the coordinator.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Report {
    Secret(Secret),
    ConnectionRefused,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Secret {
    Earlier,
    Later,
}

impl Watcher {
    pub fn has_exited(self) -> bool {
        self.has_exited
    }

    pub fn see_exit(&mut self) {
        self.has_exited = true;
    }

    pub fn steps(self, model: &Fencing, offer: &mut impl FnMut(WatcherStep)) {
        if !model.watcher {
            return;
        }
        offer(WatcherStep::Exit);
        let mut report = |report| offer(WatcherStep::Report(report));
        report(Report::ConnectionRefused);
        report(Report::Secret(Secret::Earlier));
        if self.has_exited || model.has(Flaw::RevealOnSilence) {
            report(Report::Secret(Secret::of_master(model)));
        }
    }
}

impl Secret {
    /// The secret whose hash the master's process joined with.
    pub fn of_master(model: &Fencing) -> Secret {
        match model.has(Flaw::SecretIsReused) {
            true => Secret::Earlier,
            false => Secret::Later,
        }
    }
}
