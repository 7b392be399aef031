//! One client of a proxy keeps one key in its cache (rule: copies-are-called-back).
//!
//! The key is noted on one link, and read on another. A read shows the last saved value.

use stateright::{Model, Property};
use std::collections::VecDeque;

pub const FRESH: &str = "once all has arrived, the cache has nothing or the present value";

const WRITES: u8 = 2;
const READS: u8 = 3;

#[derive(Clone, Copy, Debug)]
pub struct Caches(pub Option<Flaw>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    ReadBeforeNoted,
    AnswerBeforeSaved,
    /// An invalidation does not wait for the reply to a read.
    Overtake,
    MoveSilently,
    LoseLinkSilently,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Read {
    #[default]
    None,
    /// `CLIENT TRACK` is on its way.
    Asking,
    /// The master has it, and answers once so many writes are saved.
    Noted(u8),
    Answered,
    Sent,
    Done(u8),
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Word {
    Noted,
    Invalidation,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct State {
    written: u8,
    saved: u8,
    is_at_master: bool,
    /// The master sends an invalidation once so many writes are saved.
    due: Option<u8>,
    link: VecDeque<Word>,
    is_at_proxy: bool,
    reads: u8,
    read: Read,
    /// An invalidation waits for that read's reply.
    is_held: bool,
    cache: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Write,
    Save,
    Move,
    LoseLink,
    Step,
    /// The read is sent without waiting.
    Hurry,
    Hear,
}

impl Caches {
    fn call_back(self, it: &mut State) {
        if std::mem::take(&mut it.is_at_proxy) {
            it.cache = None;
            it.is_held = it.read != Read::None && self.0 != Some(Flaw::Overtake);
        }
    }
}

impl Model for Caches {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Write, Save, Move, LoseLink, Step, Hurry, Hear]);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (mut it, has) = (state.clone(), |flaw| self.0 == Some(flaw));
        match (action, it.read) {
            (Action::Write, _) if it.written < WRITES => {
                it.written += 1;
                it.due = it
                    .due
                    .or(std::mem::take(&mut it.is_at_master).then_some(it.written));
            }
            (Action::Save, _) if it.saved < it.written => {
                it.saved += 1;
                it.link.extend(
                    it.due
                        .take_if(|at| *at <= it.saved)
                        .map(|_| Word::Invalidation),
                );
            }
            (Action::Move, _) if it.saved == it.written && it.is_at_master => {
                it.is_at_master = false;
                it.link
                    .extend((!has(Flaw::MoveSilently)).then_some(Word::Invalidation));
            }
            (Action::LoseLink, read) => {
                (it.is_at_master, it.due, it.link) = Default::default();
                if matches!(read, Read::Asking | Read::Noted(_) | Read::Answered) {
                    it.read = Read::Sent;
                }
                if !has(Flaw::LoseLinkSilently) {
                    self.call_back(&mut it);
                }
            }
            (Action::Step, Read::None) if it.cache.is_none() && it.reads < READS => {
                (it.reads, it.read, it.is_at_proxy) = (it.reads + 1, Read::Asking, true);
            }
            (Action::Step, Read::Asking) => {
                let after = if has(Flaw::AnswerBeforeSaved) {
                    0
                } else {
                    it.written
                };
                (it.is_at_master, it.read) = (true, Read::Noted(after));
            }
            (Action::Step, Read::Noted(after)) if after <= it.saved => {
                it.link.push_back(Word::Noted);
                it.read = Read::Answered;
            }
            (Action::Hurry, Read::Asking) if has(Flaw::ReadBeforeNoted) => {
                it.read = Read::Done(it.saved)
            }
            (Action::Step, Read::Sent) => it.read = Read::Done(it.saved),
            (Action::Step, Read::Done(value)) => {
                it.cache = (!std::mem::take(&mut it.is_held)).then_some(value);
                // Even a late `CLIENT TRACK` has arrived by now.
                it.is_at_master |= has(Flaw::ReadBeforeNoted);
                it.read = Read::None;
            }
            (Action::Hear, _) => match it.link.pop_front()? {
                Word::Noted => it.read = Read::Sent,
                Word::Invalidation => self.call_back(&mut it),
            },
            _ => return None,
        }
        Some(it)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(FRESH, |_, it: &State| {
                !it.link.is_empty() || it.cache.is_none_or(|value| value == it.saved)
            }),
            Property::sometimes("the last value is kept", |_, it: &State| {
                it.cache == Some(WRITES) && it.reads == READS
            }),
        ]
    }
}
