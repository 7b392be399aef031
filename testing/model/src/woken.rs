//! A master that was wrongly declared dead gets one key back without a replay
//! (rule: woken-memory-is-a-prefix).
//!
//! The fences are taken as given, so the key has one owner at a time: the master, then an heir, then
//! the master's next log. The dead log may end anywhere among the unsaved writes. Cleaners run
//! whenever they may, and the heir or the woken master may die at any step.
//!
//! The memory may also come by way of an image, from a master that has lent the key and stopped
//! (rule: an-image-is-the-memory).

use stateright::{Model, Property};
use std::collections::BTreeSet;

pub const READS: &str = "the woken master shows what clients were last shown";
pub const DISKS: &str = "a recovery would find what clients were last shown";
pub const UNREAD: &str = "the key returns although the dead log was not read";
pub const RESTARTED: &str = "the key returns to the next process";

const WRITES_MAX: u8 = 5;

#[derive(Clone, Copy, Debug)]
pub struct Woken {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// Unsaved writes stay in memory.
    KeepUnsaved,
    /// The memory stands for all of the dead log, and not only for what was saved.
    SkipTheEnd,
    /// It does so although the cleaner has taken the entry that an unsaved write replaced.
    NoDoubts,
    /// The heir hands over only values.
    HeirKeepsTombstones,
    /// The woken master answers from its memory without asking the heir.
    SkipTheHeir,
    /// The sources are dropped before the old segments are part of the new log.
    DropUnlinked,
    /// A tombstone is dropped while the dead log is still a source.
    SweepWithSources,
    /// The key is taken back after its memory has been given up.
    ReturnAfterLapse,
    /// It is taken back although an operator has given up a saved write.
    ReturnDespiteGap,
    /// An image is made although a write is unsaved, and has no note by which to undo that.
    ImageOfUnsaved,
    /// An image does not say which values on disk are replaced.
    ImageLacksDeadKeys,
    /// The image is from before the master's last write.
    StaleImage,
}

/// A sequence number, and whether it is a value or a tombstone.
type Entry = (u8, bool);

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct State {
    phase: Phase,
    writes: u8,
    /// The last entry that counts.
    truth: Option<Entry>,
    /// The three logs on disk.
    dead_log: BTreeSet<Entry>,
    heirs_log: BTreeSet<Entry>,
    new_log: BTreeSet<Entry>,
    has_gap: bool,

    /// The key's entry in the master's index, and the highest number that the master has used.
    newest: Option<Entry>,
    last_seq: u8,
    /// What the master's buffers hold, as its segments have them.
    buffers: BTreeSet<Entry>,
    /// The values among those that it knows to be replaced, and so keeps tombstones for.
    replaced: BTreeSet<Entry>,
    unsaved: Vec<Entry>,
    /// What the first unsaved write replaced, unless the cleaner has taken that.
    before: Option<Option<Entry>>,
    /// Once it has woken: up to which number its memory stands for the dead log.
    prefix: Option<u8>,
    has_lapsed: bool,
    has_read_dead_log: bool,
    has_heard_heir: bool,
    is_heir_dead: bool,
    is_linked: bool,
    has_restarted: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd, Hash)]
enum Phase {
    #[default]
    Alive,
    AtHeir,
    Returned,
    WithoutSources,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// The owner writes a value or a tombstone.
    Write(bool),
    Save,
    Compact,
    /// A merge leaves this garbage out.
    Merge(Entry),
    Sweep,
    /// The log is ended with so many of its unsaved writes.
    Verdict(usize),
    /// It is ended without its last saved write.
    AcceptLoss,
    /// The memory goes through an image, to the next process.
    Restart,
    Wake,
    Link,
    Lapse,
    Return,
    ReadDeadLog,
    HearHeir,
    HeirDies,
    DropSources,
}

impl Model for Woken {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let mut allow = |step, is_allowed: bool| steps.extend(is_allowed.then_some(step));
        let is = |phase| state.phase == phase;
        let (is_awake, is_saved) = (state.prefix.is_some(), state.unsaved.is_empty());
        for is_value in [false, true] {
            allow(Step::Write(is_value), state.writes < WRITES_MAX);
        }
        allow(Step::Save, is(Phase::Alive) && !is_saved);
        allow(Step::Compact, !is_saved);
        let can_revise = is(Phase::Alive) && is_saved || is_awake;
        for &entry in &state.buffers {
            allow(
                Step::Merge(entry),
                can_revise && Some(entry) != state.newest,
            );
        }
        let is_alone = is(Phase::Alive) && is_saved || is(Phase::WithoutSources);
        let sweeps = is_alone || is_awake && self.has(Flaw::SweepWithSources);
        allow(Step::Sweep, sweeps && state.replaced.is_empty());
        for count in 0..=state.unsaved.len() {
            allow(Step::Verdict(count), is(Phase::Alive));
        }
        allow(Step::AcceptLoss, is(Phase::Alive));
        allow(Step::Wake, is(Phase::AtHeir) && !is_awake);
        let is_at_rest = is_saved || self.has(Flaw::ImageOfUnsaved);
        allow(
            Step::Restart,
            is(Phase::AtHeir) && !is_awake && is_at_rest && !state.has_restarted,
        );
        allow(Step::Link, is_awake);
        allow(Step::Lapse, is(Phase::AtHeir) && is_awake);
        let may_return = (!state.has_lapsed || self.has(Flaw::ReturnAfterLapse))
            && (!state.has_gap || self.has(Flaw::ReturnDespiteGap));
        allow(Step::Return, is(Phase::AtHeir) && is_awake && may_return);
        allow(Step::ReadDeadLog, is(Phase::Returned));
        allow(Step::HearHeir, is(Phase::Returned));
        allow(Step::HeirDies, is(Phase::Returned));
        let is_linked = state.is_linked || self.has(Flaw::DropUnlinked);
        allow(
            Step::DropSources,
            is(Phase::Returned) && self.is_settled(state) && is_linked,
        );
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        match step {
            Step::Write(is_value) => state.write(is_value),
            Step::Save => {
                let entry = state.unsaved.remove(0);
                (state.truth, state.before) = (Some(entry), Some(Some(entry)));
                state.buffers.insert(entry);
                state.dead_log.insert(entry);
            }
            Step::Compact => drop(state.before.take_if(|it| it.is_some())),
            Step::Merge(entry) => {
                state.buffers.remove(&entry);
                state.replaced.remove(&entry);
                match state.phase {
                    Phase::Alive => state.dead_log.remove(&entry),
                    _ => state.new_log.remove(&entry),
                };
            }
            Step::Sweep => state.newest = shown(state.newest),
            Step::Verdict(count) => {
                state.dead_log.extend(&before.unsaved[..count]);
                (state.phase, state.truth) = (Phase::AtHeir, state.dead_log.last().copied());
            }
            Step::AcceptLoss => {
                state.has_gap = state.dead_log.pop_last().is_some();
                (state.phase, state.truth) = (Phase::AtHeir, state.dead_log.last().copied());
            }
            Step::Restart => {
                (state.has_restarted, state.unsaved, state.before) = (true, Vec::new(), None);
                state
                    .replaced
                    .retain(|_| !self.has(Flaw::ImageLacksDeadKeys));
                if self.has(Flaw::StaleImage) {
                    state.newest = before.buffers.first().copied();
                }
            }
            Step::Wake => self.roll_back(&mut state),
            Step::Link => {
                state.is_linked = true;
                state.new_log.extend(&before.buffers);
            }
            // Entries of a dropped slot become garbage without being noted as replaced.
            Step::Lapse => (state.has_lapsed, state.newest, state.prefix) = (true, None, Some(0)),
            Step::Return => state.phase = Phase::Returned,
            Step::ReadDeadLog => {
                state.has_read_dead_log = true;
                before.unread().for_each(|entry| state.replay(entry));
            }
            Step::HearHeir => {
                state.has_heard_heir = true;
                let is_sent = |it: &&Entry| it.1 || !self.has(Flaw::HeirKeepsTombstones);
                let all = before.heirs_log.iter().rev();
                let count = if state.is_heir_dead { all.len() } else { 1 };
                (all.take(count).filter(is_sent).rev()).for_each(|&entry| state.replay(entry));
            }
            Step::HeirDies => state.is_heir_dead = true,
            Step::DropSources => state.phase = Phase::WithoutSources,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(READS, |model, state| {
                !model.is_settled(state) || shown(state.newest) == shown(state.truth)
            }),
            Property::<Self>::always(DISKS, |_, state| {
                shown(state.recovered()) == shown(state.truth)
            }),
            Property::<Self>::sometimes(RESTARTED, |_, state| {
                state.phase == Phase::WithoutSources && state.has_restarted
            }),
            Property::<Self>::sometimes(UNREAD, |_, state| {
                let is_old = |it: Entry| it.1 && state.dead_log.contains(&it);
                state.phase == Phase::WithoutSources
                    && !state.has_read_dead_log
                    && state.newest.is_some_and(is_old)
            }),
        ]
    }
}

fn shown(entry: Option<Entry>) -> Option<Entry> {
    entry.filter(|&(_, is_value)| is_value)
}

impl Woken {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn is_settled(&self, state: &State) -> bool {
        state.phase >= Phase::Returned
            && (state.has_heard_heir || self.has(Flaw::SkipTheHeir))
            && (state.has_read_dead_log || state.unread().next().is_none())
    }

    fn roll_back(&self, state: &mut State) {
        let unsaved = std::mem::take(&mut state.unsaved);
        let mut prefix = unsaved.first().map_or(state.last_seq, |(seq, _)| seq - 1);
        state.replaced.retain(|it| !unsaved.contains(it));
        if !unsaved.is_empty() && !self.has(Flaw::KeepUnsaved) {
            state.newest = None;
            match state.before {
                Some(before) => before.into_iter().for_each(|it| state.replay(it)),
                None if self.has(Flaw::NoDoubts) => {}
                None => prefix = 0,
            }
        }
        state.prefix = Some(if self.has(Flaw::SkipTheEnd) {
            u8::MAX
        } else {
            prefix
        });
    }
}

impl State {
    /// Only the first owner's writes take time to be saved.
    fn write(&mut self, is_value: bool) {
        self.writes += 1;
        let sources = self.dead_log.iter().chain(&self.heirs_log);
        let inherited = sources.max().map_or(0, |&(seq, _)| seq);
        if self.phase == Phase::AtHeir {
            self.truth = Some((inherited + 1, is_value));
            return self.heirs_log.extend(self.truth);
        }
        self.last_seq = self.last_seq.max(inherited) + 1;
        let entry = (self.last_seq, is_value);
        if self.phase == Phase::Alive {
            if self.unsaved.is_empty() {
                self.before = Some(self.newest);
            }
            self.replaced.extend(shown(self.newest.replace(entry)));
            self.unsaved.push(entry);
        } else {
            self.truth = Some(entry);
            self.replay(entry);
        }
    }

    /// The entry gets its new copies at once.
    fn replay(&mut self, entry: Entry) {
        if self.newest.is_none_or(|(seq, _)| seq < entry.0) {
            self.replaced.extend(shown(self.newest.replace(entry)));
            self.buffers.insert(entry);
            self.new_log.insert(entry);
        }
    }

    /// What the woken master's memory does not stand for.
    fn unread(&self) -> impl Iterator<Item = Entry> {
        (self.dead_log.iter().copied()).filter(|&(seq, _)| Some(seq) > self.prefix)
    }

    /// What the next owner would find, if every master died now.
    fn recovered(&self) -> Option<Entry> {
        let logs = match self.phase {
            Phase::Alive | Phase::AtHeir => &[&self.dead_log, &self.heirs_log][..],
            Phase::Returned => &[&self.dead_log, &self.heirs_log, &self.new_log],
            Phase::WithoutSources => &[&self.new_log],
        };
        logs.iter().filter_map(|log| log.last().copied()).max()
    }
}
