//! Until when the master may answer for its slots, by its own clock (rule: wait-out-the-lease).
//!
//! That clock may have stood still, so it decides only when clients are sent elsewhere. A read needs a
//! [`confirmation`](super::confirmation). So a master that *rests*, since every request of its has been
//! answered, lets the lease run out. It keeps its *standing*, as if it had been renewing all along.

use scatterback_protocol::lease::Grant;
use scatterback_protocol::time::drift;
use scatterback_protocol::{Time, Timing};
use std::time::Duration;

pub struct Lease {
    timing: Timing,
    began: Time,
    until: Time,
    grant: Grant,
    answered_in_full: Time,
    /// When the first request after its last rest was sent, or is due.
    rested_until: Time,
    /// The lease that it would have if it had not rested. Every request looks at this.
    excused_until: Time,
    slack: Duration,
}

impl Lease {
    pub fn new(timing: Timing, now: Time) -> Lease {
        Lease {
            timing,
            began: now,
            until: now,
            grant: Grant {
                from: Time(0),
                length: Duration::ZERO,
            },
            answered_in_full: Time(0),
            rested_until: Time(0),
            excused_until: Time(0),
            slack: Duration::ZERO,
        }
    }

    /// When the master began to ask for one.
    pub fn began(&self) -> Time {
        self.began
    }

    pub fn until(&self) -> Time {
        self.until
    }

    /// Until then it has no reason to think that it has been declared dead.
    pub fn standing_until(&self) -> Time {
        let has_had_one = self.grant.from > Time(0);
        self.until.max(self.excused_until) + self.slack * u32::from(has_had_one)
    }

    /// Answers may come so much later before the master takes itself to be cut off. The lease is no longer.
    pub fn set_slack(&mut self, slack: Duration) {
        self.slack = slack;
    }

    /// From then on, the next renewal is timed.
    pub fn calm_until(&self, last_renewal: Time) -> Time {
        last_renewal.max(self.rested_until) + self.slack
    }

    /// When a master that never rests would last have been answered.
    pub fn excused(&self) -> Time {
        self.rested_until.back_by(self.timing.renewal())
    }

    /// Nothing is owed to the master, and it asks nothing until then.
    pub fn rest_until(&mut self, until: Time) {
        if std::mem::replace(&mut self.rested_until, until) != until {
            let lease = self.timing.lease();
            self.excused_until = self.excused() + (lease - drift(lease));
        }
    }

    pub fn end_rest(&mut self, now: Time) {
        self.rest_until(self.rested_until.min(now));
    }

    pub fn grant(&self) -> Grant {
        self.grant
    }

    /// A head is about to be opened whose recovery would wait only for so long.
    pub fn shorten(&mut self, length: Duration) {
        self.grant.length = self.grant.length.min(length);
    }

    /// No recovery answers until so long after a request that was sent at this time.
    pub fn extend_from(&mut self, sent_at: Time, length: Duration) {
        let lease = self.timing.lease();
        assert!(sent_at < Time::NEVER, "some head stands");
        if sent_at >= self.grant.from {
            (self.grant.from, self.grant.length) = (sent_at, length);
        }
        self.until = self.until.max(sent_at + (lease - drift(lease)));
    }

    /// When the last request was sent that as many backups answered as the map offers, up to three.
    pub fn answered_in_full(&self) -> Time {
        match self.answered_in_full.max(self.excused()) {
            Time(0) => Time(0),
            at => at + self.slack,
        }
    }

    pub fn note_full_answer(&mut self, sent_at: Time) {
        self.answered_in_full = self.answered_in_full.max(sent_at);
    }

    /// Were a lone backup lost with its master, nobody could fence the log. So that is risked only
    /// once the coordinator has had time to give the slots to a better connected node, and has
    /// found none.
    pub fn one_backup_will_do(&self, now: Time) -> bool {
        now >= self.answered_in_full().max(self.began) + self.timing.before_lone_backup()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lease_ends_before_its_backups_think_and_never_shrinks() {
        let (timing, sent_at) = (Timing::default(), Time(1 << 30));
        let mut lease = Lease::new(timing, Time(0));
        lease.extend_from(sent_at, timing.lease());
        let until = lease.until();
        assert!(sent_at < until && until < sent_at + timing.lease());
        lease.extend_from(Time(1), timing.lease());
        assert_eq!(lease.until(), until);
    }

    #[test]
    fn a_rest_keeps_the_standing_until_a_request_goes_unanswered_and_gives_no_lease() {
        let (timing, now) = (Timing::default(), Time(1 << 30));
        let mut lease = Lease::new(timing, Time(0));
        lease.rest_until(now + timing.heartbeat());
        assert!(lease.standing_until() > now + timing.heartbeat());
        lease.end_rest(now);
        lease.end_rest(now + timing.stall());
        assert!((now + timing.stall()..now + timing.lease()).contains(&lease.standing_until()));
        assert_eq!(lease.until(), Time(0));
    }
}
