//! A proxy reads one key at each of two masters, without locks (rule: glances-share-an-instant).
//!
//! Meanwhile the keys are written, deleted and traded, masters are recovered, and slots move away and back. Other
//! clients' glances bring the proxy replies at any time. Every change gives a key a value that it has never had.

use stateright::{Model, Property};
use std::collections::BTreeSet;

pub const ONE_INSTANT: &str = "the values that the proxy takes held together while it asked";
pub const TAKEN: &str = "one round is enough although both keys have changed before";

const CHANGES_MAX: u8 = 3;

#[derive(Clone, Copy, Debug)]
pub struct Glances {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    TakeAnyAnswers,
    /// The proxy compares with replies that have come since it asked.
    CompareWithLaterReply,
    UnsavedCountsAsSaved,
    /// A key whose tombstone is gone counts as never changed.
    ForgetRemovals,
    /// An intent counts as changed when it was written, and not with its decision.
    IntentKeepsItsNumber,
    ReadPastPromise,
    IgnoreLog,
    IgnoreMap,
    IgnoreSources,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Form {
    #[default]
    Plain,
    /// A write of the key has the log's last number, and is not saved yet.
    Overwritten,
    /// The sweeper has dropped its tombstone.
    Removed,
    Promised,
    /// The trade's verdict is saved, but this master has not heard that.
    Outdated,
    /// It is an intent whose decision is here.
    Decided,
    /// The slot's earlier owner may still be writing.
    Arriving,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Master {
    log: u8,
    map: u8,
    last_seq: u8,
    /// That of the key's newest entry.
    seq: u8,
    /// The one that a read shows.
    value: u8,
    form: Form,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Reply {
    value: u8,
    place: [u8; 2],
    newest: u8,
    saved: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    masters: [Master; 2],
    changes: u8,
    earlier: [Option<Reply>; 2],
    answers: [Option<Reply>; 2],
    /// The values that have held together since the proxy asked. It is empty until then.
    instants: BTreeSet<[u8; 2]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Write,
    Save,
    Remove,
    Promise,
    /// For all keys that are promised.
    Decide,
    HearVerdict,
    Recover,
    /// The slot has been away, where its key got a number of another log.
    Return,
    WriteAtSource,
    DropSource,
    /// A glance at another key is answered.
    Overhear,
    Ask,
    Answer,
}

impl Master {
    fn append(&mut self, form: Form) {
        self.last_seq += 1;
        (self.seq, self.form) = (self.last_seq, form);
    }
}

impl Glances {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn reply(&self, master: Master) -> Option<Reply> {
        let unless = |flaw, number| number * u8::from(!self.has(flaw));
        let saved = master.last_seq
            - unless(
                Flaw::UnsavedCountsAsSaved,
                u8::from(master.form == Form::Overwritten),
            );
        let newest = match master.form {
            Form::Promised | Form::Outdated if !self.has(Flaw::ReadPastPromise) => return None,
            Form::Arriving if !self.has(Flaw::IgnoreSources) => saved + 1,
            Form::Removed => unless(Flaw::ForgetRemovals, master.seq),
            Form::Decided if self.has(Flaw::IntentKeepsItsNumber) => master.seq,
            Form::Plain | Form::Arriving => master.seq,
            _ => master.last_seq,
        };
        Some(Reply {
            value: master.value,
            place: [
                unless(Flaw::IgnoreLog, master.log),
                unless(Flaw::IgnoreMap, master.map),
            ],
            newest,
            saved,
        })
    }

    fn taken(&self, state: &State) -> Option<[u8; 2]> {
        let [first, second] = [0, 1].map(|it| {
            let (earlier, answer) = state.earlier[it].zip(state.answers[it])?;
            let is_unchanged = earlier.place == answer.place && answer.newest <= earlier.saved;
            (is_unchanged || self.has(Flaw::TakeAnyAnswers)).then_some(answer.value)
        });
        Some([first?, second?])
    }
}

impl Model for Glances {
    type State = State;
    /// With the master at which it happens.
    type Action = (Step, usize);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, steps: &mut Vec<Self::Action>) {
        use Step::*;
        let changes = [Write, Save, Remove, Promise, Decide, HearVerdict];
        let others = [
            Recover,
            Return,
            WriteAtSource,
            DropSource,
            Overhear,
            Ask,
            Answer,
        ];
        steps.extend(
            changes
                .into_iter()
                .chain(others)
                .flat_map(|it| [(it, 0), (it, 1)]),
        );
    }

    fn next_state(&self, state: &State, (step, at): Self::Action) -> Option<State> {
        use {Form::*, Step::*};
        let (mut next, has_asked) = (state.clone(), !state.instants.is_empty());
        next.changes += u8::from(matches!(
            step,
            Write | Remove | Promise | Recover | Return | WriteAtSource
        ));
        let it = &mut next.masters[at];
        it.value += u8::from(matches!(
            step,
            Save | Remove | HearVerdict | Return | WriteAtSource
        ));
        match (step, it.form) {
            (Write, Plain | Removed | Decided) => it.append(Overwritten),
            (Remove, Plain | Decided) => it.append(Removed),
            (Promise, Plain | Removed | Decided) => it.append(Promised),
            (Save, Overwritten) => it.form = Plain,
            (Decide, Promised) => (next.masters.iter_mut().filter(|it| it.form == Promised))
                .for_each(|it| it.form = Outdated),
            (HearVerdict, Outdated) => (it.last_seq, it.form) = (it.last_seq + 1, Decided),
            (Recover, Plain | Overwritten) => {
                (it.log, it.last_seq, it.seq, it.form) = (it.log + 1, 0, 0, Plain)
            }
            (Return, Plain | Removed | Decided) => {
                (it.map, it.seq, it.form) = (it.map + 1, 0, Arriving)
            }
            (WriteAtSource, Arriving) => {}
            (DropSource, Arriving) => (it.map, it.form) = (it.map + 1, Plain),
            (Overhear, _) if !has_asked || self.has(Flaw::CompareWithLaterReply) => {
                let form = if it.form == Overwritten {
                    Overwritten
                } else {
                    Plain
                };
                next.earlier[at] = self.reply(Master {
                    form,
                    seq: 0,
                    value: 0,
                    ..*it
                })
            }
            (Ask, _) if !has_asked => {}
            (Answer, _) if has_asked && state.answers[at].is_none() => {
                next.answers[at] = Some(self.reply(*it)?)
            }
            _ => return None,
        }
        if has_asked || step == Ask {
            next.instants.insert(
                next.masters
                    .map(|it| it.value + u8::from(it.form == Outdated)),
            );
        }
        (next.changes <= CHANGES_MAX).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(ONE_INSTANT, |model, state| {
                model
                    .taken(state)
                    .is_none_or(|it| state.instants.contains(&it))
            }),
            Property::<Self>::sometimes(TAKEN, |model, state| model.taken(state) == Some([1, 1])),
        ]
    }
}
