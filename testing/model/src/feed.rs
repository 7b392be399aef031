//! A reader of the feed gets each write that counts once and in order, or is told that it is behind
//! (rule: changes-share-their-record), whoever owns its slots (rule: positions-are-outranked).
//!
//! One slot is followed. The reader's range has another, whose changes only move its position on. A crash undoes the
//! unsaved records, but brings back no change that was dropped, as with a woken master.
//!
//! [`times`] shows that the changes up to any time are a consistent state.

pub mod times;

use stateright::{Model, Property};

pub const ONLY_WHAT_COUNTS: &str = "the reader has only saved writes that count, in order";
pub const NOTHING_PASSED: &str = "it passes no write without being told before it gets a later one";
pub const FOLLOWS_HEIRS: &str = "it can get a trade and a write after two crashes";

const WRITES_MAX: usize = 3;
const CRASHES_MAX: u8 = 2;
const NUMBER_MAX: u8 = 6;

#[derive(Clone, Copy, Debug)]
pub struct Feed {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    ShowUnsaved,
    /// A promised change is given out.
    ShowPromised,
    /// It is passed over, to be given out once it is decided.
    SkipPromised,
    KeepAborted,
    DropBeforeFloorIsSaved,
    IgnoreFloor,
    /// The position may be a number that has come with the other slot, and that this log has not saved.
    GiveInheritedNumber,
    /// An heir saves only its slot's entries before it drops its source.
    ForgetNumbers,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub enum Record {
    Write,
    /// With its change.
    Promise,
    Commit,
    Abort,
    Floor(u8),
    /// A change of the other slot, or any other record.
    Other,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct State {
    /// With their numbers. The slot's records stay here through all its owners.
    records: Vec<(u8, Record)>,
    saved: usize,
    dropped_through: u8,
    last_number: u8,
    /// The highest number on the disks of this log, and on those of its source.
    durable: u8,
    source: u8,
    /// That of a change that has come with the other slot.
    inherited: Option<u8>,
    crashes: u8,
    position: u8,
    told_through: u8,
    /// Indexes of records.
    got: Vec<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Append(Record),
    Save,
    Drop,
    Crash,
    DropSource,
    InheritOther,
    Read,
}

impl Model for Feed {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, it: &State, steps: &mut Vec<Step>) {
        use {Record::*, Step::*};
        let may_write = it.changes().count() < WRITES_MAX;
        let floor = it.changes().last().filter(|_| it.floor(false) == 0);
        let records = [
            may_write.then_some(Write),
            (may_write && !it.has(Promise)).then_some(Promise),
            it.is_promised().then_some(Commit),
            it.is_promised().then_some(Abort),
            (!it.has(Other)).then_some(Other),
            floor.map(|it| Floor(it.1)),
        ];
        steps.extend(records.into_iter().flatten().map(Append));
        steps.extend([Save, Drop, Crash, DropSource, InheritOther, Read]);
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut it = before.clone();
        match step {
            Step::Append(record) => it.append(record),
            Step::Save => it.save(),
            Step::Drop => {
                let floor = it.floor(!self.has(Flaw::DropBeforeFloorIsSaved));
                it.dropped_through = it.dropped_through.max(floor);
            }
            Step::Crash => {
                it.records.truncate(it.saved);
                it.source = it.source.max(std::mem::take(&mut it.durable));
                (it.last_number, it.inherited, it.crashes) = (it.source, None, it.crashes + 1);
            }
            Step::DropSource => {
                let own = it.records[..it.saved]
                    .iter()
                    .filter(|it| it.1 != Record::Other);
                let copied = own.map(|it| it.0).max().unwrap_or(0);
                let source = std::mem::take(&mut it.source);
                let in_digest = source * u8::from(!self.has(Flaw::ForgetNumbers));
                it.durable = it.durable.max(copied).max(in_digest);
            }
            Step::InheritOther => {
                it.last_number += 2;
                it.inherited
                    .replace(it.last_number)
                    .is_none()
                    .then_some(())?;
            }
            Step::Read => self.read(&mut it),
        }
        (it.crashes <= CRASHES_MAX && it.last_number <= NUMBER_MAX).then_some(it)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(ONLY_WHAT_COUNTS, |_, it| {
                let counts = |&at: &usize| {
                    at < it.saved && (it.records[at].1 == Record::Write || it.has(Record::Commit))
                };
                it.got.is_sorted_by(|a, b| a < b) && it.got.iter().all(counts)
            }),
            Property::<Self>::always(NOTHING_PASSED, |_, it| {
                it.changes().all(|(at, number, record)| {
                    // It will be told at the floor, which comes before the slot's next change.
                    let is_to_be_told =
                        it.floor(true) > it.position && it.got.iter().all(|&it| it < at);
                    !(it.told_through + 1..=it.position).contains(&number)
                        || is_to_be_told
                        || it.got.contains(&at)
                        || record == Record::Promise && !it.has(Record::Commit)
                })
            }),
            Property::<Self>::sometimes(FOLLOWS_HEIRS, |_, it| {
                it.crashes == CRASHES_MAX && it.has(Record::Commit) && it.got.len() > 1
            }),
        ]
    }
}

impl Feed {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn read(&self, it: &mut State) {
        let (after, floor) = (it.position, it.floor(false));
        let promise = it.changes().find(|it| it.2 == Record::Promise);
        let stops =
            it.is_promised() && !self.has(Flaw::ShowPromised) && !self.has(Flaw::SkipPromised);
        let open = after + 1..promise.filter(|_| stops).map_or(u8::MAX, |it| it.1);
        if open.contains(&floor) && !self.has(Flaw::IgnoreFloor) {
            (it.told_through, it.position) = (floor, floor);
        }
        let is_void = it.has(Record::Abort) && !self.has(Flaw::KeepAborted)
            || it.is_promised() && self.has(Flaw::SkipPromised);
        for (at, number, record) in Vec::from_iter(it.changes()) {
            let is_kept = number > floor.max(it.dropped_through);
            if open.contains(&number) && is_kept && !(record == Record::Promise && is_void) {
                it.got.push(at);
                it.position = number;
            }
        }
        let others = it.records.iter().filter(|it| it.1 == Record::Other);
        let others = others.map(|it| it.0).chain(it.inherited);
        it.position = (others.filter(|it| open.contains(it))).fold(it.position, u8::max);
        if !self.has(Flaw::ShowUnsaved) {
            it.save();
            if it.position > it.durable && !self.has(Flaw::GiveInheritedNumber) {
                it.append(Record::Floor(floor));
                it.save();
            }
        }
    }
}

impl State {
    fn append(&mut self, record: Record) {
        self.last_number += 1;
        self.records.push((self.last_number, record));
    }

    fn save(&mut self) {
        let new = self.records[self.saved..].iter().map(|it| it.0);
        (self.durable, self.saved) = (new.fold(self.durable, u8::max), self.records.len());
    }

    fn has(&self, record: Record) -> bool {
        self.records.iter().any(|it| it.1 == record)
    }

    fn is_promised(&self) -> bool {
        self.has(Record::Promise) && !self.has(Record::Commit) && !self.has(Record::Abort)
    }

    /// The index, the number and the record of each, dropped or not.
    fn changes(&self) -> impl Iterator<Item = (usize, u8, Record)> {
        let all = (0..).zip(&self.records).map(|(at, it)| (at, it.0, it.1));
        all.filter(|it| matches!(it.2, Record::Write | Record::Promise))
    }

    fn floor(&self, must_be_saved: bool) -> u8 {
        let count = if must_be_saved {
            self.saved
        } else {
            usize::MAX
        };
        let floors = self.records.iter().take(count).map(|it| match it.1 {
            Record::Floor(floor) => floor,
            _ => 0,
        });
        floors.max().unwrap_or(0)
    }
}
