//! How the parts of a snapshot come to end at the same instant.
//!
//! They leave notes with the owner of slot 0, so they need no common folder and no right to write. When all have their
//! copies, one takes an instant and *offers* it. Each part then *holds* that offer or rejects it, and they end once all
//! hold it. If this goes wrong, their files name different cuts, and `restore` refuses them.

use super::slot_reader::capture;
use minicbor::{Decode, Encode};
use scatterback_client::{Client, Reply};
use scatterback_commands::snapshots::NOTE_LIFE;
use scatterback_protocol::message::{decode, encode};
use scatterback_protocol::trail::Still;
use scatterback_protocol::{Slot, SlotRange};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use tokio::time::{sleep, timeout};

const PAUSE_BETWEEN_NOTES: Duration = Duration::from_millis(100);
const ANSWER_MAX: Duration = Duration::from_secs(5);
/// A part of the same slots that began so much earlier is of an earlier snapshot.
const HEAD_START: Duration = Duration::from_secs(60);

/// The part that made an offer, and how many it had made.
type OfferId = (u64, u32);

#[derive(Clone, Encode, Decode)]
struct Note {
    #[n(0)]
    part: u64,
    #[n(1)]
    slots: SlotRange,
    /// How long the part has run.
    #[n(2)]
    age: Duration,
    #[n(3)]
    stage: Stage,
    #[n(4)]
    holds: Option<OfferId>,
    #[n(5)]
    rejects: Option<OfferId>,
    /// The instant that it holds, if that is its own offer.
    #[n(6)]
    offer: Option<Vec<Still>>,
}

#[derive(Clone, Copy, PartialEq, Encode, Decode)]
enum Stage {
    /// Nobody waits for it yet. Otherwise snapshots that overlap could keep each other from ever ending.
    #[n(0)]
    Queued,
    #[n(1)]
    Copying,
    #[n(2)]
    Copied,
    #[n(3)]
    Ended,
}

/// What a part is to do next.
#[derive(Debug, PartialEq)]
pub enum Step {
    Wait,
    /// Take an instant of all slots, and [offer](Meeting::offer) it if the part's copies lead there.
    Offer,
    /// [Say](Meeting::answer) whether they lead to this one.
    Consider(OfferId, Vec<Still>),
    /// End at the instant that it holds.
    End,
    /// No parts have come for some slots, so it ends at an instant of its own.
    EndAlone,
}

/// One part's view.
pub struct Meeting {
    own: Note,
    offers: u32,
    /// With this part's age when each note was last seen.
    others: BTreeMap<u64, (Note, Duration)>,
    /// How long it waits for missing parts, and from which age.
    patience: Duration,
    waits_since: Duration,
}

impl Meeting {
    pub fn new(part: u64, slots: SlotRange, patience: Duration) -> Meeting {
        let own = Note {
            part,
            slots,
            age: Duration::ZERO,
            stage: Stage::Queued,
            holds: None,
            rejects: None,
            offer: None,
        };
        Meeting {
            own,
            offers: 0,
            others: BTreeMap::new(),
            patience,
            waits_since: Duration::ZERO,
        }
    }

    /// Exchanges notes until the part has [left](Self::leave), and the others have been told.
    pub async fn attend(meeting: &RefCell<Meeting>, client: &Client) {
        let (began, mut has_left) = (Instant::now(), meeting.borrow().own.slots == SlotRange::ALL);
        while !has_left {
            let own = meeting.borrow().own.clone();
            has_left = own.stage == Stage::Ended;
            let words = ["NOTE".into(), own.part.to_string().into(), encode(&own)];
            let notes = match timeout(ANSWER_MAX, capture(client, Slot::at(0), &words)).await {
                Ok(Ok(Reply::Array(notes))) => notes,
                _ => Vec::new(),
            };
            let notes = notes
                .into_iter()
                .filter_map(|it| decode(&it.into_bytes()?).ok());
            meeting.borrow_mut().hear(notes, began.elapsed());
            sleep(PAUSE_BETWEEN_NOTES).await;
        }
    }

    pub fn next_step(&mut self, has_all_copies: bool) -> Step {
        if self.own.slots == SlotRange::ALL {
            return if has_all_copies {
                Step::EndAlone
            } else {
                Step::Wait
            };
        } else if self.own.stage == Stage::Queued {
            return Step::Wait;
        }
        let has_waited = self.own.age >= self.waits_since.saturating_add(self.patience);
        let is_complete = self.has_all_slots();
        if let held @ Some(_) = self.own.holds {
            let has_ended = |it: &Note| it.stage == Stage::Ended && it.holds == held;
            let is_agreed = self.present().all(|it| it.holds == held);
            if self.notes().any(has_ended) || if is_complete { is_agreed } else { has_waited } {
                return Step::End;
            }
            let is_offered = self
                .present()
                .any(|it| it.holds == held && it.offer.is_some());
            let objects = |it: &Note| it.rejects == held || it.holds.is_some() && it.holds != held;
            if is_offered && !self.present().any(objects) {
                return Step::Wait;
            }
            (self.own.rejects, self.own.offer) = (self.own.holds.take(), None);
        }
        self.own.stage = if has_all_copies {
            Stage::Copied
        } else {
            Stage::Copying
        };
        let mut offers = self
            .present()
            .filter_map(|it| it.holds.zip(it.offer.as_ref()));
        let is_ready = |it: &Note| it.stage == Stage::Copied && it.holds.is_none();
        match offers.find(|it| Some(it.0) != self.own.rejects) {
            Some((id, stills)) => Step::Consider(id, stills.clone()),
            None if !is_complete && has_waited && has_all_copies => Step::EndAlone,
            None if is_complete
                && self
                    .present()
                    .all(|it| is_ready(it) && self.own.part <= it.part) =>
            {
                Step::Offer
            }
            None => Step::Wait,
        }
    }

    pub fn offer(&mut self, stills: &[Still]) {
        self.offers += 1;
        (self.own.holds, self.own.offer) =
            (Some((self.own.part, self.offers)), Some(stills.into()));
    }

    pub fn answer(&mut self, offer: OfferId, fits: bool) {
        match fits {
            true => self.own.holds = Some(offer),
            false => self.own.rejects = Some(offer),
        }
    }

    pub fn holds_an_offer(&self) -> bool {
        self.own.holds.is_some()
    }

    pub fn leave(&mut self, has_succeeded: bool) {
        (self.own.stage, self.own.offer) = (Stage::Ended, None);
        self.own.holds.take_if(|_| !has_succeeded);
    }

    /// Notes are lost with their node, so a part is forgotten only when it has been silent for long.
    fn hear(&mut self, notes: impl Iterator<Item = Note>, age: Duration) {
        let before = self.present().count();
        self.own.age = age;
        for note in notes.filter(|it| it.part != self.own.part) {
            self.others.insert(note.part, (note, age));
        }
        self.others.retain(|_, it| age < it.1 + NOTE_LIFE / 2);
        let own = &self.own;
        let is_earlier = |it: &Note| it.slots.overlaps(own.slots) && it.age > age + HEAD_START;
        if own.stage == Stage::Queued && !self.present().any(is_earlier) {
            self.own.stage = Stage::Copying;
        }
        if self.present().count() != before {
            self.waits_since = age;
        }
    }

    fn notes(&self) -> impl Iterator<Item = &Note> {
        self.others.values().map(|it| &it.0).chain([&self.own])
    }

    fn present(&self) -> impl Iterator<Item = &Note> {
        self.notes()
            .filter(|it| matches!(it.stage, Stage::Copying | Stage::Copied))
    }

    fn has_all_slots(&self) -> bool {
        let mut ranges = Vec::from_iter(self.present().map(|it| it.slots));
        ranges.sort_by_key(|it| it.first);
        let extend = |end: usize, it: &SlotRange| {
            (it.first.index() <= end).then(|| end.max(it.last.index() + 1))
        };
        ranges.iter().try_fold(0, extend) == Some(SlotRange::ALL.count())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn part(id: u64, first: usize, last: usize) -> Meeting {
        let (first, last) = (Slot::at(first), Slot::at(last));
        Meeting::new(id, SlotRange { first, last }, Duration::from_secs(10))
    }

    fn halves() -> [Meeting; 2] {
        let mut parts = [part(1, 0, 99), part(2, 100, 16_383)];
        confer(&mut parts, 0);
        parts
    }

    /// So many seconds pass, and all hear each other.
    fn confer(parts: &mut [Meeting], seconds: u64) {
        for passed in [Duration::from_secs(seconds), Duration::ZERO] {
            let notes = Vec::from_iter(parts.iter().map(|it| it.own.clone()));
            for part in &mut *parts {
                part.hear(notes.iter().cloned(), part.own.age + passed);
            }
        }
    }

    #[test]
    fn parts_wait_for_the_slowest_and_end_only_at_an_offer_that_all_hold() {
        let mut parts = halves();
        confer(&mut parts, 1000);
        assert_eq!(parts[0].next_step(true), Step::Wait);
        assert_eq!(parts[1].next_step(true), Step::Wait);
        for (number, fits) in [(1, false), (2, true)] {
            confer(&mut parts, 1);
            assert_eq!(parts[0].next_step(true), Step::Offer);
            parts[0].offer(&[]);
            confer(&mut parts, 1);
            assert_eq!(parts[0].next_step(true), Step::Wait);
            assert_eq!(
                parts[1].next_step(true),
                Step::Consider((1, number), vec![])
            );
            parts[1].answer((1, number), fits);
        }
        assert_eq!(parts[1].next_step(false), Step::End);
        parts[1].leave(true);
        confer(&mut parts, 0);
        assert_eq!(parts[0].next_step(false), Step::End);
    }

    #[test]
    fn a_part_outlasts_the_loss_of_the_notes_but_does_not_wait_for_ever_for_a_dead_one() {
        let mut parts = halves();
        for _ in 0..2 {
            confer(&mut parts[..1], 12);
            assert_eq!(parts[0].next_step(true), Step::Wait);
        }
        confer(&mut parts[..1], 12);
        assert_eq!(parts[0].next_step(true), Step::EndAlone);
    }

    #[test]
    fn a_later_snapshot_waits_for_an_earlier_one_and_does_not_hold_it_up() {
        let mut parts = Vec::from(halves());
        confer(&mut parts, 1000);
        parts.extend([part(0, 0, 99)]);
        confer(&mut parts, 20);
        assert_eq!(parts[2].next_step(true), Step::Wait);
        assert_eq!(parts[1].next_step(true), Step::Wait);
        confer(&mut parts, 0);
        assert_eq!(parts[0].next_step(true), Step::Offer);
    }

    /// The node keeps the last notes of the parts that were stopped.
    #[test]
    #[should_panic(expected = "the new parts wait for the stopped ones")]
    fn known_bug_parts_that_are_started_again_wait_for_their_former_selves() {
        let mut stopped = halves();
        confer(&mut stopped, 1000);
        let has_begun = |left: &[Meeting]| {
            let mut again = part(3, 0, 99);
            for second in 0..10 {
                let notes = left.iter().map(|it| it.own.clone());
                again.hear(notes, Duration::from_secs(second));
            }
            again.own.stage != Stage::Queued
        };
        assert!(has_begun(&[]));
        assert!(
            has_begun(&stopped),
            "the new parts wait for the stopped ones"
        );
    }
}
