//! One key through a takeover by a standing heir (rule: a-will-is-a-cache).
//!
//! The master writes, deletes, changes its head, merges, moves a copy and frees, and goes on with all that after its
//! end is recorded. Only the jurors are sealed then, so no write is saved and no head counts any more, but the other
//! backups still obey it. The heir may have any head's list, and any of the directories that it has ever listed.
//! That the end has all saved writes is shown by [`crate::jury`].

use stateright::{Model, Property};
use std::collections::BTreeSet;

pub const RIGHT: &str = "the heir waits, or answers with the key's last write up to the end";
pub const KEPT: &str = "each segment of the end has a copy";
pub const FROM_END: &str =
    "a heir answers from the end alone, with a directory that it has loaded before";

const WRITES_MAX: u8 = 3;
const HEADS_MAX: usize = 3;
/// The id of the cleaner's segment.
const SIDE: u8 = 9;

#[derive(Clone, Copy, Debug)]
pub struct Will {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The heir does not compare its list with the end's digest.
    TrustList,
    /// A directory counts although its segment has left the log.
    KeepDropped,
    /// A directory is matched by its segment's id, and not by its length.
    MatchById,
    /// A directory that has not been loaded counts as empty.
    ColdIsEmpty,
    /// Directories that were loaded for other slots count for the key's.
    AnySlot,
    /// A hinted holder that lacks the segment shows that the key is not there.
    HintIsProof,
    /// The master frees merged segments before a head without them counts.
    FreeOnOpen,
}

/// Its number, and whether it is a value.
type Entry = (u8, bool);
/// A segment's id and length.
type Name = (u8, u8);

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Head {
    entries: Vec<Entry>,
    digest: BTreeSet<Name>,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct State {
    heads: Vec<Head>,
    side: Option<Vec<Entry>>,
    /// The last head that counts, and how much of the newest is saved.
    counted: usize,
    saved: u8,
    writes: Vec<Entry>,
    freed: BTreeSet<u8>,
    /// The first segment is no longer where the briefs say.
    has_moved: bool,
    /// The head, and the number of the last write in it or before it.
    end: Option<(Name, u8)>,
    list: BTreeSet<Name>,
    loaded: BTreeSet<Name>,
    /// What it has loaded leaves out the key's slot.
    has_other_slots: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Write { is_value: bool },
    Save,
    Open { merges: bool },
    Count,
    Free(u8),
    Move,
    Brief(usize),
    Load(Name),
    Sweep,
    RecordEnd(Name),
}

impl State {
    fn entries(&self, (id, length): Name) -> &[Entry] {
        let all = match id {
            SIDE => self.side.as_ref().expect("it has been written"),
            _ => &self.heads[usize::from(id)].entries,
        };
        &all[..length.into()]
    }

    fn newest(&self) -> usize {
        self.heads.len() - 1
    }

    /// The shortest end of this head that has all its saved writes.
    fn saved_of(&self, head: usize) -> u8 {
        let ended = self
            .heads
            .get(head + 1)
            .map(|next| next.digest.iter().find(|it| usize::from(it.0) == head));
        ended.map_or(self.saved, |it| {
            it.map_or(self.heads[head].entries.len() as u8, |it| it.1)
        })
    }

    fn open(&mut self, merges: bool) {
        let (id, head) = (self.newest() as u8, &self.heads[self.newest()]);
        let mut digest = head.digest.clone();
        digest.insert((id, self.saved));
        let unsaved = head.entries[self.saved.into()..].to_vec();
        if merges {
            let merged = digest.iter().flat_map(|&it| self.entries(it)).max();
            let live = Vec::from_iter(merged.copied().filter(|it| it.1));
            digest = [(SIDE, live.len() as u8)].into();
            self.side = Some(live);
        }
        self.heads.push(Head {
            entries: unsaved,
            digest,
        });
        self.saved = 0;
    }
}

impl Will {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// What the heir answers if it starts from the end alone, or else from the manifest. None is a wait.
    fn answer(&self, state: &State, is_from_end: bool) -> Option<Option<u8>> {
        let (head, _) = state.end?;
        let digest = &state.heads[usize::from(head.0)].digest;
        let is_usable = !state.has_other_slots || self.has(Flaw::AnySlot);
        let is_confirmed = state.list == *digest || self.has(Flaw::TrustList);
        if is_from_end && !(is_usable && is_confirmed) {
            return None;
        }
        let mut names = if is_from_end { &state.list } else { digest }.clone();
        names.insert(head);
        if self.has(Flaw::KeepDropped) {
            names.extend(
                state
                    .loaded
                    .iter()
                    .filter(|it| !state.freed.contains(&it.0)),
            );
        }
        let mut best = (0, false);
        for name in names {
            let matches = |it: &&Name| **it == name || it.0 == name.0 && self.has(Flaw::MatchById);
            // The entries of the key that the directory has cells for.
            let listed = match state.loaded.iter().find(matches).filter(|_| is_usable) {
                Some(_) if state.has_other_slots => &[],
                Some(&loaded) => state.entries(loaded),
                None if name != head && self.has(Flaw::ColdIsEmpty) => &[],
                None => state.entries(name),
            };
            let is_out_of_reach =
                state.freed.contains(&name.0) || is_from_end && state.has_moved && name.0 == 0;
            match listed.last() {
                Some(_) if is_out_of_reach && self.has(Flaw::HintIsProof) => {}
                Some(_) if is_out_of_reach => return None,
                Some(&entry) => best = best.max(entry),
                None => {}
            }
        }
        Some(best.1.then_some(best.0))
    }
}

impl Model for Will {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let state = |has_other_slots| State {
            heads: vec![Head::default()],
            has_other_slots,
            ..State::default()
        };
        vec![state(false), state(true)]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let mut allow = |step, is_allowed: bool| steps.extend(is_allowed.then_some(step));
        let (newest, is_sealed) = (state.newest(), state.end.is_some());
        let (head, counts) = (&state.heads[newest], state.counted == newest);
        let is_all_saved = usize::from(state.saved) == head.entries.len();
        for is_value in [true, false] {
            allow(
                Step::Write { is_value },
                state.writes.len() < WRITES_MAX.into(),
            );
        }
        allow(Step::Save, counts && !is_sealed && !is_all_saved);
        let may_open = counts && state.heads.len() < HEADS_MAX;
        allow(Step::Open { merges: false }, may_open);
        allow(
            Step::Open { merges: true },
            may_open && is_all_saved && state.side.is_none(),
        );
        allow(Step::Count, !counts && !is_sealed);
        allow(Step::Move, newest > 0);
        let binding = if self.has(Flaw::FreeOnOpen) {
            newest
        } else {
            state.counted
        };
        for id in 0..binding as u8 {
            allow(
                Step::Free(id),
                state.heads[binding].digest.iter().all(|it| it.0 != id),
            );
        }
        (0..=newest).for_each(|head| allow(Step::Brief(head), true));
        state
            .list
            .iter()
            .for_each(|&it| allow(Step::Load(it), !state.freed.contains(&it.0)));
        allow(Step::Sweep, true);
        for head in state.counted..=newest {
            for length in state.saved_of(head)..=state.heads[head].entries.len() as u8 {
                allow(Step::RecordEnd((head as u8, length)), !is_sealed);
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let (mut state, newest) = (state.clone(), state.newest());
        match step {
            Step::Write { is_value } => {
                let entry = (state.writes.len() as u8 + 1, is_value);
                state.heads[newest].entries.push(entry);
                state.writes.push(entry);
            }
            Step::Save => state.saved += 1,
            Step::Open { merges } => state.open(merges),
            Step::Count => state.counted = newest,
            Step::Free(id) => drop(state.freed.insert(id)),
            Step::Move => state.has_moved = true,
            Step::Brief(head) => state.list = state.heads[head].digest.clone(),
            Step::Load(name) => drop(state.loaded.insert(name)),
            Step::Sweep => state.loaded.retain(|it| state.list.contains(it)),
            Step::RecordEnd((head, length)) => {
                // It goes by the heads, and not by what the cleaner has made of them.
                let earlier = (0..head).map(|it| (it, state.saved_of(it.into())));
                let entries = earlier
                    .chain([(head, length)])
                    .flat_map(|it| state.entries(it));
                state.end = Some(((head, length), entries.map(|it| it.0).max().unwrap_or(0)));
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(RIGHT, |model: &Will, state: &State| {
                let last = state
                    .end
                    .and_then(|(_, last)| state.writes.iter().find(|it| it.0 == last));
                let truth = last.filter(|it| it.1).map(|it| it.0);
                let mut answers = [true, false]
                    .into_iter()
                    .filter_map(|it| model.answer(state, it));
                answers.all(|it| it == truth)
            }),
            Property::always(KEPT, |_: &Will, state: &State| {
                state.end.is_none_or(|(head, _)| {
                    let mut names = state.heads[usize::from(head.0)]
                        .digest
                        .iter()
                        .chain([&head]);
                    names.all(|it| !state.freed.contains(&it.0))
                })
            }),
            Property::sometimes(FROM_END, |model: &Will, state: &State| {
                model.answer(state, true).flatten().is_some_and(|seq| {
                    state
                        .loaded
                        .iter()
                        .any(|&it| it.0 == SIDE && state.entries(it).contains(&(seq, true)))
                })
            }),
        ]
    }
}
