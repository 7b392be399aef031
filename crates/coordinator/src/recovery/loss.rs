//! An operator's acceptance that part of a dead log is lost (rule: scars-refuse-what-is-lost).
//!
//! A consent is good for one decision, and only for what the operator was shown.

use crate::Turn;
use crate::membership::Detector;
use crate::store::{Change, End, State, Store};
use scatterback_protocol::admin::Consent;
use scatterback_protocol::clocks::TOLERANCE_MS;
use scatterback_protocol::losses::Wound;
use scatterback_protocol::map::MapChange;
use scatterback_protocol::message::ToMaster;
use scatterback_protocol::segment::Digest;
use scatterback_protocol::steady::{ANCHORS_RENEWED, median};
use scatterback_protocol::{Addr, LogId, Retry, SegmentId};
use std::time::Duration;

const ANY_HEAD: SegmentId = SegmentId(u64::MAX);

pub struct Loss {
    /// An operator has just run `accept-loss`. With `--serve-older`, the decision waits until every owner has heard of it.
    consent: Option<Consent>,
    /// The end that is recorded or proposed gives up part of the log without a scar.
    has_gap: bool,
    /// A guess at the end takes no later head than this.
    newest_guess: SegmentId,
    /// The highest floor in the digests of the later heads, if there are any.
    floor: Option<SegmentId>,
    announcement: Retry,
}

/// The date up to which lost requests may have been sent. Too early a one would let a `ONCE` run twice, so clocks that are
/// behind the date that the cluster has had do not set it.
pub fn date_ms(state: &State, detector: &Detector, own_ms: u64) -> u64 {
    let reports = Vec::from_iter(state.map.up().filter_map(|it| detector.health(it.id)));
    let dates = reports.iter().map(|it| it.cluster_ms()).chain([own_ms]);
    let mut dates = Vec::from_iter(dates);
    dates.sort_unstable();
    let by_clocks = dates[dates.len() / 2];
    let kept = (reports.iter()).filter(|it| it.clocks.is_some_and(|it| it.kept.is_some()));
    let kept = median(kept.map(|it| it.expiry_ms() as i64)).unwrap_or(0) as u64;
    let known = (state.map.calendar).date_max_ms(kept.max(state.time.at.ms()));
    match known > by_clocks.saturating_add(TOLERANCE_MS) {
        // After a reboot, the time goes on from where it was last stored.
        true => known + ANCHORS_RENEWED.as_millis() as u64,
        false => by_clocks.max(known),
    }
}

/// Adds to the map's losses what the `new` end gives up beyond the `old` one, in the commit that records it. The
/// cluster's time is `now_ms`, and the log's master was declared dead so long ago.
pub fn publish(
    log: LogId,
    (old, new): (Option<&End>, &End),
    (now_ms, age): (u64, Duration),
    store: &mut Store,
) {
    let map = &store.draft().map;
    let struck =
        (map.assignments()).filter(|it| it.log == log || it.sources.iter().any(|it| it.log == log));
    let slots = struck.map(|it| it.slots).collect();
    let parts = new.scarred[old.map_or(0, |it| it.scarred.len())..].to_vec();
    let change = if parts.is_empty() {
        MapChange::Losses(map.losses.count(), slots, Some(now_ms))
    } else {
        // A master whose end is not proven has not been fenced, and may have run until it was switched off.
        let silence_ms = u64::from(!new.is_guess) * age.as_millis() as u64;
        let wound = Wound {
            log,
            parts,
            slots,
            until_ms: now_ms.saturating_sub(silence_ms),
        };
        MapChange::Wound(map.losses.wounds().len() as u32, wound)
    };
    store.propose(Change::Map(change));
}

impl Loss {
    pub fn new(has_gap: bool) -> Loss {
        Loss {
            consent: None,
            has_gap,
            newest_guess: ANY_HEAD,
            floor: None,
            announcement: Retry::default(),
        }
    }

    pub fn accept(&mut self, consent: Consent) {
        self.consent = Some(consent);
        self.guess_anew();
    }

    /// Uses up the consent, and returns it if there was one.
    pub fn take_consent(&mut self) -> Option<Consent> {
        self.consent.take()
    }

    pub fn is_pending(&self) -> bool {
        self.consent.is_some()
    }

    pub fn note_gap(&mut self) {
        self.has_gap = true;
    }

    pub fn will_serve_older(&self) -> bool {
        self.consent.as_ref().is_some_and(|it| it.serve_older)
    }

    /// Whether the log has a gap without a scar, or is about to.
    pub fn expects_gap(&self) -> bool {
        self.has_gap || self.will_serve_older()
    }

    /// Whether the operator has given up this segment.
    pub fn covers(&self, segment: SegmentId) -> bool {
        (self.consent.as_ref()).is_some_and(|it| it.segments.contains(&segment))
    }

    /// The recorded end is given up, so another may be guessed. The master was fenced before that end
    /// was recorded.
    pub fn allow_another_end(&mut self) {
        let consent = self
            .consent
            .as_mut()
            .expect("only an operator gives up an end");
        (consent.end, consent.master_is_off) = (true, true);
    }

    /// A guess fences nobody, so the master must be known not to run (rule: one-owner).
    pub fn may_guess_end(&self, is_master_gone: impl FnOnce() -> bool) -> bool {
        (self.consent.as_ref()).is_some_and(|it| it.end && (it.master_is_off || is_master_gone()))
    }

    pub fn newest_guess(&self) -> SegmentId {
        self.newest_guess
    }

    pub fn floor(&self) -> Option<SegmentId> {
        self.floor
    }

    pub fn guess_no_later_than(&mut self, head: SegmentId, passed_over: &Digest) {
        self.newest_guess = head;
        self.floor = self.floor.max(passed_over.floor).max(Some(head));
    }

    /// Lets the next guess take any head, and returns whether the last one could already.
    pub fn guess_anew(&mut self) -> bool {
        self.floor = None;
        std::mem::replace(&mut self.newest_guess, ANY_HEAD) == ANY_HEAD
    }

    /// Tells these owners that the end is being given up. There is no manifest to say it with, though
    /// they may have an earlier coordinator's.
    pub fn announce(
        &mut self,
        log: LogId,
        owners: impl IntoIterator<Item = Addr>,
        turn: &mut Turn,
    ) {
        if !self.announcement.fire(turn.now, turn.config.timing.retry()) {
            return;
        }
        for owner in owners {
            let news = ToMaster::Incomplete {
                source: log,
                why: format!("the end of log {log} is being given up"),
                is_giving_up: true,
            };
            turn.out.send(owner, news);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{self, Driver};
    use scatterback_protocol::Steady;
    use scatterback_protocol::health::Health;
    use scatterback_protocol::steady::{Bounds, Calendar, Clocks, TimeRecord, Walls};

    const STORED_MS: u64 = 9_000_000;
    const HOUR_MS: u64 = 3_600_000;

    /// All wall clocks show `wall_ms`, and the calendar has followed them.
    fn dated(wall_ms: u64, steady_ms: Option<u64>) -> u64 {
        let (mut store, at) = (testing::store(4), Steady::from_ms(STORED_MS));
        store.propose(Change::Time(TimeRecord {
            at,
            ..TimeRecord::default()
        }));
        let lead = (wall_ms as i64 - steady_ms.unwrap_or(wall_ms) as i64) * 1_000_000;
        let calendar =
            Calendar::default().follow(&Walls::new([Bounds::point(lead); 4], 4), None, at);
        store.propose(Change::Map(MapChange::Calendar(calendar)));
        let detector = Driver::new().detector(&store, |_| Health {
            wall_ms,
            clocks: Some(Clocks {
                kept: steady_ms.map(|it| (1, Steady::from_ms(it).0 as i64)),
                ..Clocks::default()
            }),
            ..Health::default()
        });
        date_ms(store.draft(), &detector, wall_ms)
    }

    #[test]
    fn slow_clocks_do_not_date_a_loss_before_the_requests_that_it_has_taken() {
        let now_ms = STORED_MS + 30_000;
        for steady_ms in [Some(now_ms), Some(STORED_MS), None] {
            assert!(
                dated(now_ms - HOUR_MS, steady_ms) >= now_ms,
                "{steady_ms:?}"
            );
        }
        assert_eq!(
            [Some(now_ms), None].map(|it| dated(now_ms, it)),
            [now_ms; 2]
        );
    }
}
