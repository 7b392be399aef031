//! Until when the master may answer for its slots, by its own clock (rule: wait-out-the-lease).
//!
//! That clock may have stood still, so a read needs [`confirmation`](super::confirmation) too.

use scatterback_protocol::lease::Grant;
use scatterback_protocol::time::drift;
use scatterback_protocol::{Time, Timing};

pub struct Lease {
    timing: Timing,
    began: Time,
    until: Time,
    from: Time,
    answered_in_full: Time,
}

impl Lease {
    pub fn new(timing: Timing, now: Time) -> Lease {
        Lease {
            timing,
            began: now,
            until: now,
            from: Time(0),
            answered_in_full: Time(0),
        }
    }

    /// When the master began to ask for one.
    pub fn began(&self) -> Time {
        self.began
    }

    pub fn until(&self) -> Time {
        self.until
    }

    pub fn grant(&self) -> Grant {
        Grant {
            from: self.from,
            length: self.timing.lease(),
        }
    }

    /// Every backup that could prove the end of the log has answered a request sent at this time.
    pub fn extend_from(&mut self, sent_at: Time) {
        let lease = self.timing.lease();
        self.from = self.from.max(sent_at);
        self.until = self.until.max(sent_at + (lease - drift(lease)));
    }

    /// When the last request was sent that as many backups answered as the map offers, up to three.
    pub fn answered_in_full(&self) -> Time {
        self.answered_in_full
    }

    pub fn note_full_answer(&mut self, sent_at: Time) {
        self.answered_in_full = self.answered_in_full.max(sent_at);
    }

    /// Were a lone backup lost with its master, nobody could fence the log. So that is risked only
    /// once the coordinator has had time to give the slots to a better connected node, and has
    /// found none.
    pub fn one_backup_will_do(&self, now: Time) -> bool {
        now >= self.answered_in_full.max(self.began) + self.timing.before_lone_backup()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lease_ends_before_its_backups_think_and_never_shrinks() {
        let (timing, sent_at) = (Timing::default(), Time(1 << 30));
        let mut lease = Lease::new(timing, Time(0));
        lease.extend_from(sent_at);
        let until = lease.until();
        assert!(sent_at < until && until < sent_at + timing.lease());
        lease.extend_from(Time(1));
        assert_eq!(lease.until(), until);
    }
}
