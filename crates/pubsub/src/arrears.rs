//! The confirmed messages that this node's subscribers have yet to get, for those that are about to leave
//! (rule: leaving-comes-last).
//!
//! Such a message is in the inbox, or else witnesses have stood in for this node. Then its publisher's node and those
//! witnesses answer no roll call until it has arrived. So a roll call that fewer nodes have left unanswered shows that
//! there is none, and one silent node holds nobody up.

use super::peers::{Members, Peers};
use super::roll_call::{RollCall, Rounds};
use scatterback_probes::Mutant;
use scatterback_protocol::Time;
use scatterback_protocol::pubsub::Demand;
use std::time::Duration;

/// While a node is silent, each request needs a roll call of its own. These are the least time between two, and what
/// each node adds to that.
const BETWEEN_CALLS: Duration = Duration::from_millis(2);
const FOR_EACH_NODE: Duration = Duration::from_micros(50);

/// How far one request has come.
#[derive(Clone, Copy)]
pub enum Wait {
    /// For the messages at other nodes that were confirmed by then.
    Others(Time),
    /// For those with tickets up to this one to leave the lobby.
    Lobby(u64),
    /// For so many messages in all to have been given to their subscribers.
    Inbox(u64),
    Over,
    /// Some may not come for long.
    InVain,
}

#[derive(Default)]
pub struct Arrears {
    /// All that was confirmed before this time has arrived.
    arrived_before: Time,
    /// The latest time that a request waits to see passed by that.
    wanted: Option<Time>,
    /// A request from before this time waits no longer.
    refused_before: Time,
    /// With when it began.
    call: Option<(RollCall, Time)>,
    /// When too few answers since the first such call end the wait.
    gives_up_at: Option<Time>,
    pub has_progress: bool,
}

impl Arrears {
    /// Whether all that was confirmed by then has arrived. None if that is not known yet.
    pub fn have_arrived(&mut self, by: Time) -> Option<bool> {
        if by < self.arrived_before || Mutant::LeavingAsksNobody.is_on() {
            return Some(true);
        } else if by < self.refused_before {
            return Some(false);
        }
        self.wanted = self.wanted.max(Some(by));
        None
    }

    pub fn roll_call(&mut self) -> Option<&mut RollCall> {
        self.call.as_mut().map(|it| &mut it.0)
    }

    /// After a death. The dead node may have made witnesses of nodes that have answered.
    pub fn call_again(&mut self) {
        self.call = None;
    }

    /// Returns when to be called again.
    pub fn poll(&mut self, rounds: &mut Rounds, members: &Members, peers: &mut Peers) -> Time {
        if self.wanted.is_none() && self.call.is_none() {
            return Time::NEVER;
        }
        let (now, patience) = (peers.now, peers.timing.direct_delivery());
        let mut is_answered = false;
        if let Some((call, began)) = &self.call {
            // After a death, one fewer may know of a message.
            let may_be_silent =
                (members.witnesses_needed()).saturating_sub((now < members.fenced_at()).into());
            is_answered = call.silent() <= may_be_silent;
            let passed = match call.silent() {
                // Witnesses stand in only for a message that has been on its way for that long.
                0 => *began + patience * 4 / 5,
                _ if is_answered => *began + Duration::from_nanos(1),
                _ => Time(0),
            };
            self.arrived_before = self.arrived_before.max(passed);
        }
        if self.gives_up_at.is_some_and(|it| it <= now) && !is_answered {
            // Those that have waited behind the first request end with it.
            (self.refused_before, self.call) = (now + patience, None);
        }
        if is_answered || now < self.refused_before {
            self.gives_up_at = None;
        }
        let settled = self.arrived_before.max(self.refused_before);
        let has_ended = self.wanted.take_if(|it| *it < settled).is_some();
        let began = self.call.as_ref().map_or(Time(0), |it| it.1);
        let begins = self.wanted.is_some() && (self.call.is_none() || is_answered) && {
            let due = began + BETWEEN_CALLS + FOR_EACH_NODE * members.len() as u32;
            if self.call.is_some() && now < due {
                return due;
            }
            true
        };
        // Some may have been served, although the latest has to wait for the next call.
        self.has_progress |= has_ended || begins && is_answered;
        if begins {
            let call = RollCall::new(rounds.next(true), Demand::Messages, members, peers);
            self.call = Some((call, now));
        } else if self.wanted.is_none() {
            // The last answers would still spare the next request its call.
            (self.call).take_if(|it| it.0.silent() == 0 || it.1 + patience <= now);
            self.gives_up_at = None;
            return Time::NEVER;
        }
        let gives_up_at = *(self.gives_up_at).get_or_insert(now + peers.timing.announcing());
        let wake = self.roll_call().and_then(|it| it.poll(members, peers));
        wake.map_or(now, |it| it.min(gives_up_at))
    }
}
