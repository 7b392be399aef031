//! One key's notifications, while its slot changes hands (rule: events-are-whole-or-closed).
//!
//! Each owner's events reach the subscriber's node in order, or never. A death is heard of at any later time.

use stateright::{Model, Property};
use std::collections::VecDeque;

pub const SAVED: &str = "only a write that counts has an event";
pub const IN_ORDER: &str = "events come once and in order";
pub const WHOLE: &str = "a subscriber that stays open gets every event";

const OWNERS: usize = 3;
const WRITES: u8 = 4;

#[derive(Clone, Copy, Debug)]
pub struct Notifications(pub Option<Flaw>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    PublishUnsaved,
    IgnoreVersions,
    IgnoreDeaths,
    /// A stopping node says farewell while it still has the slot.
    EarlyFarewell,
    /// A new owner settles an earlier one's promise, and tells nobody.
    SettleSilently,
    /// A write does not wait for the outcome of a promise.
    PassPromise,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Word {
    Event(u8),
    Gap,
    Farewell,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Master {
    sent: VecDeque<Word>,
    is_dead: bool,
    has_said_farewell: bool,
    /// What the subscriber's node has heard of it.
    is_departed: bool,
    is_known_dead: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct State {
    /// The owner's position stands for the version of its map.
    masters: [Master; OWNERS],
    owner: usize,
    writes: u8,
    unsaved: Option<u8>,
    /// A trade's write, with the master that has its events.
    promised: Option<(u8, usize)>,
    saved: Vec<u8>,
    lost: Vec<u8>,
    heard: Vec<u8>,
    latest_version: usize,
    is_closed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Write,
    Save,
    Promise,
    Settle {
        counts: bool,
    },
    Move,
    /// A recovery may find a write that its master never knew to be saved.
    Crash {
        master: usize,
        keeps: bool,
    },
    SayFarewell(usize),
    Deliver(usize),
    LearnOfDeath(usize),
}

impl Model for Notifications {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Write, Save, Promise, Move]);
        actions.extend([true, false].map(|counts| Settle { counts }));
        for master in 0..OWNERS {
            actions.extend([true, false].map(|keeps| Crash { master, keeps }));
            actions.extend([SayFarewell(master), Deliver(master), LearnOfDeath(master)]);
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (mut next, has) = (state.clone(), |flaw| self.0 == Some(flaw));
        let (owner, may_move) = (state.owner, state.owner + 1 < OWNERS);
        let may_write = state.writes < WRITES && state.unsaved.is_none();
        let sent = &mut next.masters[owner].sent;
        match action {
            Action::Write if may_write && (state.promised.is_none() || has(Flaw::PassPromise)) => {
                (next.writes, next.unsaved) = (state.writes + 1, Some(state.writes));
                sent.extend(has(Flaw::PublishUnsaved).then_some(Word::Event(state.writes)));
            }
            Action::Save => {
                let write = *next.saved.push_mut(next.unsaved.take()?);
                sent.extend((!has(Flaw::PublishUnsaved)).then_some(Word::Event(write)));
            }
            Action::Promise if may_write && state.promised.is_none() => {
                (next.writes, next.promised) = (state.writes + 1, Some((state.writes, owner)));
            }
            Action::Settle { counts } => match next.promised.take()? {
                (write, _) if !counts => next.lost.push(write),
                (write, by) => {
                    next.saved.push(write);
                    let gap = (!has(Flaw::SettleSilently)).then_some(Word::Gap);
                    sent.extend((by == owner).then_some(Word::Event(write)).or(gap));
                }
            },
            Action::Move if may_move && state.unsaved.is_none() => next.owner += 1,
            Action::Crash { master, keeps } if master < owner || master == owner && may_move => {
                next.masters[master].is_dead = true;
                if master == owner {
                    let fate = if keeps {
                        &mut next.saved
                    } else {
                        &mut next.lost
                    };
                    fate.extend(next.unsaved.take());
                    next.owner += 1;
                }
            }
            Action::SayFarewell(master) if master < owner || has(Flaw::EarlyFarewell) => {
                let it = &mut next.masters[master];
                if !it.is_dead && !std::mem::replace(&mut it.has_said_farewell, true) {
                    it.sent.push_back(Word::Farewell);
                }
            }
            Action::Deliver(master) if !state.is_closed => {
                let word = next.masters[master].sent.pop_front()?;
                next.masters[master].is_departed = word == Word::Farewell;
                match word {
                    Word::Event(write)
                        if state.latest_version <= master || has(Flaw::IgnoreVersions) =>
                    {
                        next.heard.push(write);
                        next.latest_version = master;
                    }
                    word => next.is_closed = word != Word::Farewell,
                }
            }
            Action::LearnOfDeath(master) if state.masters[master].is_dead => {
                let it = &mut next.masters[master];
                (it.is_known_dead, it.sent) = (true, VecDeque::new());
                next.is_closed |= !it.is_departed && !has(Flaw::IgnoreDeaths);
            }
            _ => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAVED, |_, it: &State| {
                !it.heard.iter().any(|write| it.lost.contains(write))
            }),
            Property::always(IN_ORDER, |_, it: &State| {
                it.heard.is_sorted_by(|a, b| a < b)
            }),
            Property::always(WHOLE, |_, it: &State| {
                let is_quiet = |it: &Master| it.sent.is_empty() && it.is_dead == it.is_known_dead;
                it.is_closed
                    || !it.masters.iter().all(is_quiet)
                    || it.saved.iter().all(|write| it.heard.contains(write))
            }),
            Property::sometimes("a subscriber outlasts two restarts", |_, it: &State| {
                !it.is_closed
                    && it.heard.len() == usize::from(WRITES)
                    && it.masters[..2].iter().all(|it| it.is_known_dead)
            }),
        ]
    }
}
