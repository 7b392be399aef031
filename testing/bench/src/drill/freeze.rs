//! The freeze of one master's slots, from the requests for them that were slow.
//!
//! - A *stretch* is a time during which some slow request was always waiting. The *outage* is the
//!   longest stretch up to the one during which the master was declared dead, or the nearest one
//!   within the clocks' error. One that begins too soon after that to come from the replay
//!   counts too. If the master never was declared dead, it is the longest of all.
//!   The outage begins when its first request was due. That stands for the moment of the
//!   fault, which nobody knows as well: a machine that loses its power writes no note of it.
//! - Requests pile up until the slots are served again. So the *backlog* is the outage's requests
//!   that were due by the last moment at which the most were waiting.
//! - A class's **freeze** lasts from the beginning of the outage until the *last* request of that
//!   class in the backlog has been answered. A first answer would say too little, since it may
//!   come from the quickest of several new owners.

use super::record::{Class, UnixMs, Wait};

/// How far the clocks of two records may be apart.
const CLOCK_ERROR_MS: u64 = 200;
/// New owners pause for 150 ms before they replay. So a stretch that begins this soon after the
/// declaration is not the replay's, and may be the outage if the coordinator's clock is behind.
const BEFORE_REPLAY_MS: u64 = 100;

#[derive(Debug, PartialEq)]
pub struct Freeze {
    pub began: UnixMs,
    /// In the order of [`Class::ALL`]. A class with no request in the backlog has no figure.
    pub by_class_ms: [Option<u64>; 6],
}

/// The waits must be in the order in which they were due. Without any, there was no freeze.
pub fn measure(waits: &[Wait], declared_dead: Option<UnixMs>) -> Option<Freeze> {
    let latest = declared_dead.map_or(UnixMs::MAX, |time| time + CLOCK_ERROR_MS);
    let candidates = || stretches(waits).take_while(|(_, waits)| waits[0].due <= latest);
    let distance = |&(length, waits): &(u64, &[Wait])| {
        let began = waits[0].due;
        declared_dead.map_or(u64::MAX, |at| at.abs_diff(at.clamp(began, began + length)))
    };
    let nearest = candidates().min_by_key(distance);
    let nearest = nearest.filter(|it| distance(it) <= CLOCK_ERROR_MS);
    let last_start = nearest.map_or(latest, |(_, waits)| waits[0].due);
    let last_start = declared_dead.map_or(last_start, |at| last_start.max(at + BEFORE_REPLAY_MS));
    let (_, outage) = candidates()
        .take_while(|(_, waits)| waits[0].due <= last_start)
        .max_by_key(|(length, _)| *length)?;
    let (began, peak) = (outage[0].due, peak(outage));
    let freeze = |class| {
        let backlog = outage.iter().filter(|it| it.due <= peak);
        let answers = backlog.filter(|it| it.class == class);
        answers.map(|it| it.answered - began).max()
    };
    Some(Freeze {
        began,
        by_class_ms: Class::ALL.map(freeze),
    })
}

/// The length of the longest stretch, whenever it began. Later stretches than the outage come from
/// a replay that slows the new owners, or from slots that move back.
pub fn longest_stretch_ms(waits: &[Wait]) -> u64 {
    let lengths = stretches(waits).map(|(length, _)| length);
    lengths.max().unwrap_or(0)
}

/// Each stretch's length, and its requests.
fn stretches(mut waits: &[Wait]) -> impl Iterator<Item = (u64, &[Wait])> {
    std::iter::from_fn(move || {
        let first = waits.first()?;
        let (mut count, mut until) = (0, first.answered);
        while let Some(next) = waits.get(count).filter(|next| next.due <= until) {
            (count, until) = (count + 1, until.max(next.answered));
        }
        Some((until - first.due, waits.split_off(..count)?))
    })
}

/// The last time at which the most requests were waiting.
fn peak(waits: &[Wait]) -> UnixMs {
    let mut answers: Vec<UnixMs> = waits.iter().map(|wait| wait.answered).collect();
    answers.sort_unstable();
    let waiting = |(index, wait): (usize, &Wait)| {
        let answered = answers.partition_point(|&answer| answer < wait.due);
        (index + 1 - answered, wait.due)
    };
    let most = waits.iter().enumerate().map(waiting).max();
    most.map_or(0, |(_, time)| time)
}

#[cfg(test)]
mod tests {
    use super::*;
    use Class::*;

    fn freeze(waits: &[(Class, UnixMs, UnixMs)]) -> Option<(UnixMs, [Option<u64>; 3])> {
        let wait = |&(class, due, answered)| Wait {
            due,
            answered,
            slot: 0,
            class,
        };
        let freeze = measure(&waits.iter().map(wait).collect::<Vec<_>>(), Some(1350))?;
        let of = |class: Class| freeze.by_class_ms[class as usize];
        Some((freeze.began, [Recent, Cold, New].map(of)))
    }

    #[test]
    fn a_class_is_frozen_from_the_fault_until_its_backlog_is_answered() {
        let waits = [
            (Recent, 1000, 1400),
            (Cold, 1100, 1410),
            (Cold, 1300, 1900),
            (Recent, 1340, 1405),
        ];
        assert_eq!(freeze(&waits), Some((1000, [Some(405), Some(900), None])));
    }

    /// The death is declared at 1,350 ms, and the replay's longer stretch begins 150 ms later.
    #[test]
    fn an_error_of_the_clock_within_100_ms_never_makes_the_freeze_shorter() {
        let waits = [(1200, 1260), (1340, 1450), (1500, 1900)].map(|(due, answered)| Wait {
            due,
            answered,
            slot: 0,
            class: Recent,
        });
        for declared in 1250..=1450 {
            let freeze = measure(&waits, Some(declared)).unwrap();
            let expected = if declared < 1400 { 110 } else { 400 };
            assert_eq!(freeze.by_class_ms[Recent as usize], Some(expected));
        }
    }

    #[test]
    fn slow_requests_before_and_after_the_backlog_do_not_count() {
        let waits = [
            (New, 100, 160),
            (Recent, 1000, 1400),
            (New, 1100, 1420),
            (Cold, 1200, 1500),
            (New, 1450, 1600),
            (Cold, 5000, 6000),
        ];
        let expected = [Some(400), Some(500), Some(420)];
        assert_eq!(freeze(&waits), Some((1000, expected)));
    }

    #[test]
    fn a_backlog_that_grows_again_prolongs_the_freeze() {
        let waits = [
            (Recent, 1000, 1400),
            (Cold, 1300, 3000),
            (Cold, 2000, 3000),
            (Cold, 2500, 3100),
        ];
        assert_eq!(freeze(&waits), Some((1000, [Some(400), Some(2100), None])));
        assert_eq!(freeze(&[]), None);
    }

    #[test]
    fn a_longer_stretch_just_after_the_outage_is_not_taken_for_it() {
        // The death is declared during the outage, just before it, and just after it.
        for (due, answered) in [(1300, 1420), (1360, 1480), (1220, 1340)] {
            let waits = [(Recent, due, answered), (Cold, 1500, 2300)];
            assert_eq!(freeze(&waits), Some((due, [Some(120), None, None])));
        }
    }

    #[test]
    fn a_short_stretch_at_the_declaration_does_not_hide_the_outage_before_it() {
        // The coordinator's clock is ahead, so the outage seems to end before the declaration.
        let waits = [(Recent, 100, 1290), (Cold, 1320, 1380)];
        assert_eq!(freeze(&waits), Some((100, [Some(1190), None, None])));
    }

    #[test]
    fn a_short_stretch_at_the_declaration_does_not_hide_the_outage_after_it() {
        // The coordinator's clock is behind, so the outage seems to begin after the declaration.
        let waits = [(Cold, 1320, 1380), (Recent, 1400, 2590)];
        let expected = Some((1400, [Some(1190), None, None]));
        assert_eq!(freeze(&waits), expected, "the outage is reported");
    }
}
