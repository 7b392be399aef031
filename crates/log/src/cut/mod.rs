//! How a snapshot brings slots that it has copied at different times to states that agree, a *cut*
//! (rule: snapshots-cut-no-trade). This is the client's side, and does no I/O.
//!
//! While it copies slots, it goes *round* the masters, and collects what each has saved. It then brings every copy
//! forward to one [`Instant`] (rule: snapshots-share-an-instant).
//!
//! | file | concept |
//! |---|---|
//! | `instant` | where all logs were at one time |
//! | `traces` | which slots decide the trades that the copies have met |
//! | `patch` | making a slot's copy and its changes into one state |

mod instant;
mod patch;
mod traces;

pub use instant::Instant;
pub use patch::Patch;

use scatterback_format::entry::Encoded;
use scatterback_probes::Mutant;
use scatterback_protocol::losses::Losses;
use scatterback_protocol::message::encode;
use scatterback_protocol::trail::{Changes, CopiedAt};
use scatterback_protocol::{AssignmentId, LogId, Seq, Slot};
use std::collections::{BTreeMap, BTreeSet};
use traces::Traces;

/// A cut in the making. Its owner copies the slots that it names, and asks its questions one at a time.
pub struct Cutter {
    slots: BTreeMap<Slot, Tracked>,
    /// The next is last.
    uncopied: Vec<Slot>,
    /// For each log, the numbers between which all its changes have come.
    logs: BTreeMap<LogId, (Seq, Seq)>,
    traces: Traces,
    losses: Losses,
    /// The slots that no master has spoken for in this round.
    unheard: BTreeSet<Slot>,
}

#[derive(Default)]
struct Tracked {
    /// Whose master has last served it.
    log: LogId,
    state: State,
    copies: u32,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum State {
    #[default]
    Uncopied,
    Copying,
    Copied(CopiedAt),
}

/// For each slot, how many of its changes count. The default has none, and leaves each copy as it is.
#[derive(Default)]
pub struct Cut {
    ends: BTreeMap<Slot, (CopiedAt, Seq)>,
    /// The ids of the trades that have taken effect, as they are stored.
    counted: BTreeSet<Vec<u8>>,
    losses: Losses,
}

impl Cutter {
    /// The slots are copied in this order.
    pub fn new(mut slots: Vec<Slot>) -> Cutter {
        slots.reverse();
        Cutter {
            slots: slots.iter().map(|&it| (it, Tracked::default())).collect(),
            unheard: slots.iter().copied().collect(),
            uncopied: slots,
            logs: BTreeMap::new(),
            traces: Traces::default(),
            losses: Losses::default(),
        }
    }

    /// Also says how often that slot has been copied in vain.
    pub fn next_to_copy(&mut self) -> Option<(Slot, u32)> {
        let slot = self.uncopied.pop()?;
        let it = self.tracked(slot);
        (it.state, it.copies) = (State::Copying, it.copies + 1);
        Some((slot, it.copies - 1))
    }

    /// To be shown all entries of each copy.
    pub fn note_entries(&mut self, entries: &[u8]) {
        each_entry(entries).for_each(|it| self.traces.note(it));
    }

    /// Says that the slot's copy is whole.
    pub fn note_copied(&mut self, slot: Slot, at: CopiedAt) {
        self.tracked(slot).state = State::Copied(at);
    }

    /// How many slots have a copy that is good, as far as is known.
    pub fn copied(&self) -> usize {
        let is_copied = |it: &&Tracked| matches!(it.state, State::Copied(_));
        self.slots.values().filter(is_copied).count()
    }

    /// The slot whose owner is to be asked next, and what follows `CAPTURE key`.
    pub fn question(&self) -> (Slot, [String; 5]) {
        let slot = self.asked();
        let log = self.slots[&slot].log;
        let after = self.logs.get(&log).map_or(Seq(u64::MAX), |it| it.1);
        let [first, last] =
            [self.slots.keys().next(), self.slots.keys().next_back()].map(|it| it.unwrap_or(&slot));
        let words: [&dyn ToString; 5] = [&"FOLLOW", &log, &after, first, last];
        (slot, words.map(ToString::to_string))
    }

    fn asked(&self) -> Slot {
        *self
            .unheard
            .first()
            .expect("a round ends only to begin the next")
    }

    /// Takes the answer. Calls `keep` with each change that [`Patch::add_changes`] may need, and returns whether a
    /// round has ended.
    pub fn hear(&mut self, changes: &Changes, mut keep: impl FnMut(Slot, &[u8])) -> bool {
        let asked = self.asked();
        if std::mem::replace(&mut self.tracked(asked).log, changes.log) != changes.log {
            return false;
        }
        let floor = match self.logs.get(&changes.log) {
            Some(&(floor, through)) if through == changes.after => floor,
            _ => changes.after,
        };
        self.logs.insert(changes.log, (floor, changes.through));
        self.losses.add(0, &changes.losses);
        let wounds = (0..).zip(&changes.wounds).skip(self.losses.wounds().len());
        wounds.for_each(|(after, it)| self.losses.add_wound(after, it.clone()));
        for entry in each_entry(&changes.entries) {
            self.traces.note(entry);
            if (self.slots.get(&entry.slot())).is_some_and(|it| it.state != State::Uncopied) {
                keep(entry.slot(), entry.bytes());
            }
        }
        // A master that writes faster than it can be followed never comes to speak for its slots.
        if floor == changes.after {
            let is_its = |it: &Tracked| matches!(it.state, State::Copied(at) if at.log == changes.log && at.seq < floor);
            let stale = self.slots.iter().filter(|it| is_its(it.1));
            Vec::from_iter(stale.map(|it| *it.0))
                .into_iter()
                .for_each(|it| self.drop_copy(it));
        }
        for &(slots, epoch) in &changes.served {
            let heard = self.unheard.extract_if(slots.first..=slots.last, |_| true);
            for slot in Vec::from_iter(heard) {
                self.note_served(slot, (changes.log, epoch), floor);
            }
        }
        if !self.unheard.is_empty() {
            return false;
        }
        self.unheard.extend(self.slots.keys());
        self.traces.end_round();
        true
    }

    /// None if some copy cannot be brought to that instant. A whole round must have been made since then, and only
    /// one unless the instant has all of the cluster's slots.
    pub fn cut_at(&self, instant: &Instant) -> Option<Cut> {
        let end = |(&slot, it): (&Slot, &Tracked)| {
            let (State::Copied(at), Some(end)) = (it.state, instant.place_of(slot)) else {
                return None;
            };
            let &(floor, through) = self.logs.get(&at.log)?;
            let is_followed = (at.log, at.epoch) == (end.log, end.epoch)
                && [floor, at.seq, end.seq, through].is_sorted();
            is_followed.then_some((slot, (at, end.seq)))
        };
        let ends = self.slots.iter().map(end).collect::<Option<_>>()?;
        let verdicts = instant.stills().iter().flat_map(|it| &it.verdicts);
        let verdicts = verdicts.filter(|_| !Mutant::InstantIgnoresVerdicts.is_on());
        let is_decided = (self.traces.homes(&ends)).all(|it| instant.place_of(it).is_some());
        is_decided.then(|| Cut {
            ends,
            counted: verdicts.map(|it| encode(it).into()).collect(),
            losses: self.losses.clone(),
        })
    }

    fn note_served(&mut self, slot: Slot, place: (LogId, AssignmentId), floor: Seq) {
        let it = self.tracked(slot);
        it.log = place.0;
        let is_followed = |at: CopiedAt| (at.log, at.epoch) == place && floor <= at.seq;
        if let State::Copied(at) = it.state
            && !is_followed(at)
            && !Mutant::CutIgnoresMoves.is_on()
        {
            self.drop_copy(slot);
        }
    }

    fn drop_copy(&mut self, slot: Slot) {
        self.tracked(slot).state = State::Uncopied;
        self.uncopied.push(slot);
    }

    fn tracked(&mut self, slot: Slot) -> &mut Tracked {
        self.slots.get_mut(&slot).expect("it is one of the cut's")
    }
}

impl Cut {
    /// What turns this slot's last copy into its state at the cut.
    pub fn patch(&self, slot: Slot) -> Patch<'_> {
        Patch::new(self.ends.get(&slot).copied(), self)
    }
}

/// Their checksums are not looked at.
pub(crate) fn each_entry(mut bytes: &[u8]) -> impl Iterator<Item = Encoded<'_>> {
    std::iter::from_fn(move || {
        let entry = Encoded::parse(bytes).ok()?;
        bytes = &bytes[entry.len()..];
        Some(entry)
    })
}
