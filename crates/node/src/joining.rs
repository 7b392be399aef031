//! Joining the cluster: when to ask the coordinators, and what the map says of the request.
//!
//! Once an incarnation has begun, the same timer asks for the map whenever the master has no lease,
//! since it may have been declared dead.

use scatterback_protocol::map::Member;
use scatterback_protocol::{Addr, LogId, Retry, Time, Timing};

/// The log says that a node has not joined after so many requests, and again each time that their
/// number doubles.
const REQUESTS_BEFORE_COMPLAINT: u32 = 16;

pub struct Joining {
    timing: Timing,
    /// This is sent with each request to join, and comes back in the map.
    nonce: u64,
    ask: Retry,
    requests: u32,
    refused_since: Option<Time>,
    was_member: bool,
}

/// What the map says to a node that has no incarnation.
#[derive(Debug, PartialEq, Eq)]
pub enum Admission {
    Pending,
    Admitted,
    /// The node was admitted, and declared dead before it heard of that.
    AlreadyDead,
    /// The map shows an earlier incarnation of the node, which the request has to name.
    NewPredecessor,
}

impl Joining {
    pub fn new(timing: Timing, rng: &mut fastrand::Rng) -> Joining {
        Joining {
            timing,
            nonce: rng.u64(..),
            ask: Retry::default(),
            requests: 0,
            refused_since: None,
            was_member: false,
        }
    }

    /// Starts over for the process's next incarnation.
    pub fn begin_again(&mut self) {
        (self.nonce, self.was_member) = (self.nonce.wrapping_add(1), true);
        (self.ask, self.requests, self.refused_since) = (Retry::default(), 0, None);
    }

    pub fn nonce(&self) -> u64 {
        self.nonce
    }

    /// When to ask the coordinators next. `lease_until` is the master's, if there is one.
    pub fn due(&self, lease_until: Option<Time>) -> Time {
        let lapsed_at = lease_until.map_or(Time(0), |until| until + self.timing.renewal());
        self.ask.due().max(lapsed_at)
    }

    /// Notes that the map has been asked for, and returns when to ask again.
    pub fn asked_for_map(&mut self, now: Time) -> Time {
        self.ask.fire(now, self.timing.joining());
        self.ask.due()
    }

    /// The same for a request to join.
    pub fn asked_to_join(&mut self, now: Time, coordinators: &[Addr]) -> Time {
        if self.refused_since.is_none() {
            self.requests = self.requests.saturating_add(1);
            if self.requests >= REQUESTS_BEFORE_COMPLAINT && self.requests.is_power_of_two() {
                // Before a cluster has formed its coordinator is silent too, so the two cases cannot
                // be told apart.
                tracing::warn!(
                    asked = ?coordinators,
                    "not joined yet: no active coordinator answers, or fewer than its --initial-nodes have asked"
                );
            }
        }
        self.asked_for_map(now)
    }

    pub fn ask_again_at_once(&mut self) {
        self.ask = Retry::default();
    }

    /// Notes a refusal, and returns whether to give up. The first ones may be about an earlier
    /// process, which is not yet known to be dead.
    pub fn refused(&mut self, now: Time, why: &str) -> bool {
        let timeout = self.timing.join_refusal();
        let since = *self.refused_since.get_or_insert_with(|| {
            tracing::warn!("refused by the coordinator, and asking again for {timeout:?}: {why}");
            now
        });
        now > since + timeout
    }

    /// Whether the node's entry is that of another process, which has come after this one.
    pub fn was_replaced(&self, entry: &Member) -> bool {
        self.was_member && !entry.has_process_of(self.nonce)
    }

    /// Judges the node's entry in a new map. `earlier` is the log that its entry had before.
    pub fn admission(&self, entry: &Member, earlier: Option<LogId>, is_formed: bool) -> Admission {
        let is_mine = entry.nonce == self.nonce;
        if is_mine && !entry.up {
            Admission::AlreadyDead
        } else if is_mine && is_formed {
            Admission::Admitted
        } else if earlier != Some(entry.log) {
            Admission::NewPredecessor
        } else {
            Admission::Pending
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::member;
    use Admission::{Admitted, AlreadyDead, NewPredecessor, Pending};

    fn joining() -> Joining {
        Joining::new(Timing::default(), &mut fastrand::Rng::with_seed(1))
    }

    #[test]
    fn only_a_stranger_in_the_entry_of_a_former_member_has_replaced_it() {
        let mut joining = joining();
        let [own, other] =
            [joining.nonce(), !joining.nonce()].map(|nonce| Member { nonce, ..member(1) });
        assert!(!joining.was_replaced(&other));
        joining.begin_again();
        assert!(joining.was_replaced(&other) && !joining.was_replaced(&own));
    }

    #[test]
    fn only_a_living_entry_with_its_own_nonce_admits_a_node() {
        // Whether the entry has the nonce, is up, and was known, and whether the cluster has formed.
        let cases = [
            (true, true, false, true, Admitted),
            (true, true, true, false, Pending),
            (true, false, false, true, AlreadyDead),
            (false, true, false, true, NewPredecessor),
            (false, true, true, true, Pending),
            (false, false, true, true, Pending),
        ];
        for (row, (is_mine, up, was_known, is_formed, expected)) in cases.into_iter().enumerate() {
            let nonce = if is_mine { joining().nonce() } else { 0 };
            let entry = Member {
                nonce,
                up,
                ..member(1)
            };
            let found = joining().admission(&entry, was_known.then_some(entry.log), is_formed);
            assert_eq!(found, expected, "row {row}");
        }
    }

    #[test]
    fn a_node_gives_up_only_after_being_refused_for_a_while() {
        let (mut joining, timeout) = (joining(), Timing::default().join_refusal());
        assert!(!joining.refused(Time(0), "no") && !joining.refused(Time(0) + timeout, "no"));
        assert!(joining.refused(Time(1) + timeout, "no"));
    }
}
