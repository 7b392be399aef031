//! Whose turn it is: the connections that may have a request to run, and those whose front request
//! has to wait.

use crate::connection::Hold;
use crate::hold::{Policy, Waker};
use crate::line::{Lane, Line};
use scatterback_commands::Host;
use scatterback_keyspace::outcome::Cause;
use scatterback_protocol::Time;
use scatterback_protocol::machine::ClientId;
use std::collections::BTreeMap;
use std::time::Duration;

/// A connection that has had the node to itself for this long may have several turns in one round.
const ALONE_AFTER: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Scheduler {
    pub line: Line,
    /// A held request has had no effect so far.
    held: BTreeMap<ClientId, Hold>,
    /// The same for those that no change of conditions concerns, and that no turn goes through before that time.
    asleep: (BTreeMap<ClientId, Hold>, Time),
    /// Who had the last turn, and since when nobody else has had one.
    last_served: (ClientId, Time),
    /// Until then the newest in line go first, since the oldest are about to give up.
    pub hurry_until: Time,
}

impl Scheduler {
    pub fn held(&self) -> impl Iterator<Item = ClientId> {
        self.held.keys().chain(self.asleep.0.keys()).copied()
    }

    pub fn held_count(&self) -> usize {
        self.held.len() + self.asleep.0.len()
    }

    fn hold_of(&self, client: ClientId) -> Option<&Hold> {
        (self.held.get(&client)).or_else(|| self.asleep.0.get(&client))
    }

    /// When the client's request is to be run again at the latest, if it is held.
    pub fn cause_of(&self, client: ClientId) -> Option<Cause> {
        self.hold_of(client).map(|it| it.cause)
    }

    pub fn held_until(&self, client: ClientId) -> Option<Time> {
        Some(self.hold_of(client)?.until)
    }

    /// Whether only one connection has had turns lately.
    pub fn has_lone_client(&self, now: Time) -> bool {
        now >= self.last_served.1 + ALONE_AFTER
    }

    /// Puts the client in line, and ends its hold if it has one.
    #[inline]
    pub fn schedule(&mut self, client: ClientId) {
        self.end_hold(client);
        self.line.push(client, Lane::Ordinary);
    }

    pub fn hold(&mut self, client: ClientId, hold: Hold) {
        self.end_hold(client);
        if matches!(Policy::of(hold.cause).waker, Waker::Slot | Waker::Poll) {
            self.held.insert(client, hold);
        } else {
            self.asleep.1 = self.asleep.1.min(hold.until);
            self.asleep.0.insert(client, hold);
        }
    }

    #[inline]
    pub fn end_hold(&mut self, client: ClientId) {
        self.held.remove(&client);
        self.asleep.0.remove(&client);
    }

    /// The client's connection is closed.
    pub fn forget(&mut self, client: ClientId) {
        self.end_hold(client);
        self.line.remove(client);
    }

    /// The next client in line, and whether it is still to be run.
    #[inline]
    pub fn next(&mut self, now: Time) -> Option<(ClientId, bool)> {
        let (client, is_runnable) = self.line.pop(now < self.hurry_until)?;
        if client != self.last_served.0 {
            self.last_served = (client, now);
        }
        Some((client, is_runnable))
    }

    /// Schedules the held requests that may fare differently now, and says when the next one will.
    /// `on_due` is told of each.
    #[inline]
    pub fn retry_held(
        &mut self,
        now: Time,
        host: &dyn Host,
        mut on_due: impl FnMut(ClientId),
    ) -> Time {
        if self.held.is_empty() && self.asleep.0.is_empty() {
            return Time::NEVER;
        }
        let mut retry = |all: &mut BTreeMap<ClientId, Hold>, go_by_conditions: bool| {
            let mut wake = Time::NEVER;
            all.retain(|&client, hold| {
                let is_due = hold.until <= now
                    || go_by_conditions && hold.conditions.have_changed(hold.slot, host);
                match is_due {
                    true => {
                        self.line.push(client, Lane::Ordinary);
                        on_due(client);
                    }
                    false => wake = wake.min(hold.until),
                }
                !is_due
            });
            wake
        };
        if self.asleep.1 <= now {
            self.asleep.1 = retry(&mut self.asleep.0, false);
        }
        retry(&mut self.held, true).min(self.asleep.1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_is_alone_only_after_a_while_without_others() {
        let mut scheduler = Scheduler::default();
        let mut serve = |client, now| {
            scheduler.schedule(ClientId(client));
            assert_eq!(scheduler.next(now), Some((ClientId(client), true)));
            scheduler.has_lone_client(now)
        };
        let later = Time(0) + ALONE_AFTER;
        assert!(!serve(1, Time(0)) && serve(1, later));
        assert!(!serve(2, later) && !serve(1, later + ALONE_AFTER));
    }
}
