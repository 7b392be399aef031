//! A dead master's side segments are freed before its log is, and nothing is lost by that
//! (rule: free-only-when-told). It then holds no part of an unfinished lot (rule: copies-come-in-lots).
//! Its source is dropped if its end lists the whole lot (rule: copies-outlive-their-heir).
//!
//! The master is an heir that copies two parts of a source, and its cleaner merges one victim. It may die at any
//! step. Any head from the last that has counted may be proven, as [`fencing`](crate::fencing) shows. Two coordinators
//! race, their orders may come however late, the store may go back, and an operator may give up the end.

use stateright::{Model, Property};

pub const NOTHING_LOST: &str = "a recovery finds all the data";
pub const END_IS_WHOLE: &str = "all that a proven end lists is on the disks";
pub const ROOM_COMES_BACK: &str = "no part of an unfinished lot outlasts the order";
pub const FREES: &str = "a copy is given back";

/// A set of segments.
type Set = u8;

const VICTIM: Set = 1;
const SURVIVOR: Set = 2;
const PARTS: [Set; 2] = [4, 8];
const LOT: Set = PARTS[0] | PARTS[1];
const HEADS_MAX: usize = 3;

#[derive(Clone, Copy, Debug)]
pub struct Unlisted {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The order is given as soon as an end is proven.
    FreeUnrecorded,
    /// A backup does not remember the order's counter, so the store can go back to before the end.
    ForgetCounter,
    /// An order from before the store went back is obeyed.
    ObeyOldOrder,
    /// The order goes by the digest of the head before the end.
    EarlierDigest,
    /// It is given although the end is a guess.
    FreeBesideAGuess,
    /// It is given although there is a later head.
    IgnoreLaterHead,
    /// The source is dropped once the parts have their copies.
    DropSourceUnlisted,
    /// Each part joins the log as soon as it is copied.
    PartsJoinOneByOne,
    /// A dead heir's source is dropped as soon as an end is proven that lists the lot.
    SupersedeUnrecorded,
    /// It is dropped if the last head that was opened lists the lot.
    SupersedeByLastHead,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct State {
    is_dead: bool,
    has_source: bool,
    /// What the master has ever copied, and what is on the disks now.
    made: Set,
    held: Set,
    /// What each head's digest lists.
    heads: Vec<Set>,
    counted: usize,
    proven: [Option<usize>; 2],
    recorded: Option<End>,
    /// What some order on its way names, and whether the store has gone back since it was sent.
    orders: [Option<(Set, bool)>; 2],
    is_counter_remembered: bool,
    has_gone_back: bool,
    /// An order for the recorded end has been carried out.
    is_given_back: bool,
    /// The backups of the heads after the proven ones do not answer.
    are_later_heads_hidden: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct End {
    head: usize,
    /// If it is a guess, the segments that it keeps besides.
    salvaged: Option<Set>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Copy(Set),
    OpenHead,
    HeadCounts,
    FreeVictim,
    DropSource,
    Die,
    Prove(usize, usize),
    Record(usize),
    Order(usize),
    Obey(usize),
    /// The source of the dead master is dropped and retired.
    Supersede(usize),
    StoreGoesBack,
    /// The end's replicas are lost, or none can be proven. An operator takes this head.
    Guess(usize),
}

impl Model for Unlisted {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let state = |are_later_heads_hidden| State {
            are_later_heads_hidden,
            is_dead: false,
            has_source: true,
            made: VICTIM,
            held: VICTIM,
            heads: vec![VICTIM],
            counted: 0,
            proven: [None; 2],
            recorded: None,
            orders: [None; 2],
            is_counter_remembered: false,
            has_gone_back: false,
            is_given_back: false,
        };
        vec![state(false), state(true)]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if !state.is_dead {
            let unmade = [SURVIVOR, PARTS[0], PARTS[1]].into_iter();
            steps.extend(unmade.filter(|it| state.made & it == 0).map(Step::Copy));
            steps.extend((state.heads.len() < HEADS_MAX).then_some(Step::OpenHead));
            let lasting = state.heads[state.counted];
            steps.extend((lasting & VICTIM == 0).then_some(Step::FreeVictim));
            let copied = if self.has(Flaw::DropSourceUnlisted) {
                state.made
            } else {
                lasting
            };
            steps.extend((copied & LOT == LOT).then_some(Step::DropSource));
            return steps.extend([Step::HeadCounts, Step::Die]);
        }
        for who in 0..2 {
            steps.extend((state.counted..state.heads.len()).map(|head| Step::Prove(who, head)));
            steps.extend([
                Step::Record(who),
                Step::Order(who),
                Step::Obey(who),
                Step::Supersede(who),
            ]);
        }
        if !state.is_counter_remembered && !state.has_gone_back {
            steps.push(Step::StoreGoesBack);
        }
        if state.recorded.is_none_or(|it| it.salvaged.is_none()) {
            let is_left = |&head: &usize| state.recorded.is_none_or(|it| it.head != head);
            steps.extend((0..state.heads.len()).filter(is_left).map(Step::Guess));
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        let proven = |who: usize| {
            before.proven[who].map(|head| End {
                head,
                salvaged: None,
            })
        };
        match step {
            Step::Copy(segment) => {
                (state.made, state.held) = (state.made | segment, state.held | segment)
            }
            Step::OpenHead => {
                let is_whole = state.made & LOT == LOT || self.has(Flaw::PartsJoinOneByOne);
                let own = if state.made & SURVIVOR == 0 {
                    VICTIM
                } else {
                    SURVIVOR
                };
                state
                    .heads
                    .push(own | if is_whole { state.made & LOT } else { 0 });
            }
            Step::HeadCounts => state.counted = state.heads.len() - 1,
            Step::FreeVictim => state.held &= !VICTIM,
            Step::DropSource => state.has_source = false,
            Step::Die => state.is_dead = true,
            Step::Prove(who, head) => state.proven[who] = Some(head),
            Step::Record(who) => state.recorded = state.recorded.or(proven(who)),
            Step::Order(who) => {
                let early = proven(who).filter(|_| self.has(Flaw::FreeUnrecorded));
                state.orders[who] =
                    Some((self.unlisted(before, early.or(state.recorded)?)?, false));
            }
            Step::Obey(who) => {
                let (segments, is_old) = state.orders[who]?;
                if is_old && !self.has(Flaw::ObeyOldOrder) {
                    return None;
                }
                state.held &= !segments;
                state.is_given_back = true;
                state.is_counter_remembered = !self.has(Flaw::ForgetCounter);
            }
            Step::Supersede(who) => {
                let early = proven(who).filter(|_| self.has(Flaw::SupersedeUnrecorded));
                let end = early
                    .or(state.recorded)
                    .filter(|it| it.salvaged.is_none())?;
                let head = match self.has(Flaw::SupersedeByLastHead) {
                    true => state.heads.len() - 1,
                    false => end.head,
                };
                if state.heads[head] & LOT != LOT {
                    return None;
                }
                (state.has_source, state.is_counter_remembered) = (false, true);
            }
            Step::StoreGoesBack => {
                (state.recorded, state.has_gone_back) = (None, true);
                state.orders.iter_mut().flatten().for_each(|it| it.1 = true);
            }
            Step::Guess(head) => {
                let salvaged = Some(state.held & state.unlisted_by(head));
                state.recorded = Some(End { head, salvaged });
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(NOTHING_LOST, |_, state| {
                state.recorded.is_none_or(|end| {
                    let read = state.held & (state.heads[end.head] | end.salvaged.unwrap_or(0));
                    // A hidden head may return as the best guess. The operator is then shown what it lacks.
                    let is_shown = state.are_later_heads_hidden
                        && end.salvaged.is_some()
                        && state.heads[end.head] & !state.held != 0;
                    read & (VICTIM | SURVIVOR) != 0 && (state.has_source || read & LOT == LOT)
                        || is_shown
                })
            }),
            Property::<Self>::always(END_IS_WHOLE, |_, state| {
                let proven = state.recorded.filter(|it| it.salvaged.is_none());
                proven.is_none_or(|end| state.heads[end.head] & !state.held == 0)
            }),
            Property::<Self>::always(ROOM_COMES_BACK, |_, state| {
                !state.is_given_back || [0, LOT].contains(&(state.held & LOT))
            }),
            Property::<Self>::sometimes(FREES, |_, state| state.made & !state.held & LOT != 0),
        ]
    }
}

impl Unlisted {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// What an order names, if one is given.
    fn unlisted(&self, state: &State, end: End) -> Option<Set> {
        let is_last = end.head + 1 == state.heads.len()
            || state.are_later_heads_hidden
            || self.has(Flaw::IgnoreLaterHead);
        let is_proven = end.salvaged.is_none() || self.has(Flaw::FreeBesideAGuess);
        let head = end
            .head
            .saturating_sub(usize::from(self.has(Flaw::EarlierDigest)));
        // A guess is at the last head that is left, so no later one can be seen.
        (is_proven && (is_last || end.salvaged.is_some()))
            .then(|| state.held & state.unlisted_by(head))
    }
}

impl State {
    /// The segments that had yet to join the log at this head. A victim that has left it is not among them.
    fn unlisted_by(&self, head: usize) -> Set {
        !self.heads[head] & !VICTIM
    }
}
