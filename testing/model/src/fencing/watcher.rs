//! The master's watcher, whose report of an exit spares new owners the wait for the lease (rule: wait-out-the-lease).
//!
//! The node had an earlier process too. That one's secret was revealed long ago, and may arrive at
//! any step. So may a refused connection, since a firewall can cause one.

use super::{Fencing, Flaw, State};

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct Watcher {
    has_exited: bool,
    /// The store says that the process has exited.
    is_recorded: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum WatcherStep {
    /// The master takes no more steps and answers no client. What it has sent may still arrive.
    Exit,
    SecretArrives(Secret),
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

    pub fn waives_wait(self) -> bool {
        self.is_recorded
    }
}

impl Fencing {
    pub(super) fn watcher_steps(&self, state: &State, offer: &mut impl FnMut(WatcherStep)) {
        if !self.watcher {
            return;
        }
        offer(WatcherStep::Exit);
        offer(WatcherStep::ConnectionRefused);
        offer(WatcherStep::SecretArrives(Secret::Earlier));
        if state.watcher.has_exited || self.has(Flaw::RevealOnSilence) {
            offer(WatcherStep::SecretArrives(self.masters_secret()));
        }
    }

    pub(super) fn watcher_takes(&self, state: &mut State, step: WatcherStep) {
        let is_proof = match step {
            WatcherStep::Exit => return state.watcher.has_exited = true,
            WatcherStep::SecretArrives(secret) => secret == self.masters_secret(),
            WatcherStep::ConnectionRefused => self.has(Flaw::RefusalProvesExit),
        };
        if is_proof {
            state.declare_dead();
            state.watcher.is_recorded = true;
        }
    }

    fn masters_secret(&self) -> Secret {
        match self.has(Flaw::SecretIsReused) {
            true => Secret::Earlier,
            false => Secret::Later,
        }
    }
}
