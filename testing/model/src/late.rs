//! Three writes of one key go through two doors to a master, and their clients may close at any time
//! (rule: no-late-writes).
//!
//! A pause, a cut or an outage is a step that is not taken yet. The master may fail once, and then keeps only the
//! key's entry. That has its dates, and lists the last field. The others are in sheets, which may be swept.
//! The doors share one exact clock, unless one's stands still. Full sockets, half-closes, trades and
//! flushes are left out, and so is a network that delays a client's own packets, which no server could tell.

use Op::{Add, Delete, FieldA, FieldB, FieldC, Pop, Set, Trim};
use stateright::{Model, Property};

pub const NEWER_STAYS: &str = "an abandoned write undoes no newer one";
pub const RIVAL_IS_REAL: &str = "a write is dropped only for a later one that has met it";
pub const CONNECTED_RUNS: &str = "no connected client's write is dropped";
pub const REPEAT_RUNS: &str = "no repeat is overtaken again, so a hot key starves none";

/// Later than every rank.
const NOW: u8 = 100;

#[derive(Clone, Copy, Debug)]
pub struct Late {
    pub scene: Scene,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug)]
pub struct Scene {
    pub ops: [Op; 3],
    pub doors: [usize; 3],
    pub twist: Twist,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Op {
    Set,
    Delete,
    Add,
    Trim,
    FieldA,
    FieldB,
    FieldC,
    /// One that blocks.
    Pop,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Twist {
    None,
    /// The door cannot know the first write's key.
    HiddenKey,
    /// The second write is on the first one's connection.
    Pipeline,
    /// This door's kernel dates nothing.
    Undated(usize),
    /// This door's clock may stand still.
    ClockStops(usize),
    /// Attempts take no time on their way, so the master can tell the earliest time from which each counts.
    QuickLinks,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A write is dated when its door reads it.
    DateByRead,
    /// The key remembers when a write ran.
    RecordRunTime,
    /// A failover loses the key's dates, and what is not known makes no write late.
    ForgetAndRun,
    /// Or it makes every write late.
    ForgetAndRefuse,
    NoOpLeavesNoDate,
    AdditionsAlwaysRun,
    /// Any change makes any write late.
    OneDateForAll,
    /// Only the master's memory has the dates of fields.
    FieldsHaveNoDates,
    /// A write of a field runs if a sheet that it needs has been swept.
    ForgottenFieldsRun,
    /// A full list begins anew, without a sheet.
    ListForgetsEarlierFields,
    /// A sheet is saved only after the record that leads to it.
    SheetComesLater,
    RepeatHasGrace,
    /// A door lets later writes pass those of a closed client.
    NoOrderAtDoor,
    /// It does so at once if it cannot know their keys.
    PassAtOnce,
    /// A write that has been passed gets a new `seen`.
    PassingRedates,
    /// The master goes only by the doors' clocks.
    TrustDoorsClock,
    NoKeeping,
    DropWithoutLook,
    WaiterHasGrace,
    OverwriteHasGrace,
    // The rest are no flaws. Each takes one stated limit out of the promises, which must then fail.
    NoLimitOfGrace,
    NoLimitOfUndated,
    NoLimitOfSweeping,
    NoLimitOfStoppedClock,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Send(usize),
    Close(usize),
    /// The door sends this write to the master.
    Attempt(usize),
    /// The master runs it, or finds it late.
    Judge(usize),
    /// The door looks at its client after that.
    Look(usize),
    /// This door reads all that has come, and looks for closes.
    Poll(usize),
    /// 20 ms pass.
    Tick,
    Failover,
    /// The sheets are too old or too many.
    Sweep,
    StopClock,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum At {
    #[default]
    Client,
    Socket,
    Door,
    Wire,
    Refused,
    Ran,
    Dropped,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Write {
    at: At,
    date: u8,
    seen: u8,
    /// Its deadline has not passed.
    has_grace: bool,
    /// The door's last poll before it came.
    polled: u8,
    is_repeat: bool,
    /// The master keeps the key for it.
    keeps: bool,
    // Only the checks know the rest.
    sent: u8,
    /// That was under 20 ms ago.
    is_young: bool,
    /// One bit for each write whose client had closed when this one was sent.
    follows: u8,
    /// The same for those that had been refused by then.
    behind: u8,
    /// The same for those that were under way when it ran.
    ran_during: u8,
    /// Its date is from before it was sent.
    is_early: bool,
    is_postdated: bool,
    has_stopped_date: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    writes: [Write; 3],
    // By connection.
    is_closed: [bool; 3],
    is_close_known: [bool; 3],
    /// The close of the first, if its key is hidden.
    is_close_young: bool,
    polled: [u8; 2],
    /// Zero while all clocks run.
    stopped_at: u8,
    has_stopped: bool,
    // These are saved with the key.
    changed: u8,
    replaced: u8,
    exists: bool,
    /// The list's dates of the fields, of which one at most is set.
    listed: [u8; 3],
    /// The same in all sheets, and the date in the link to them.
    sheets: [u8; 3],
    link: u8,
    is_swept: bool,
    /// The entry has no list for the writes up to this one.
    unlisted: u8,
    // These are lost with the master.
    fields: [u8; 3],
    /// From when each write counts against the other door's.
    ring: [u8; 3],
    known_since: u8,
    has_failed: bool,
    has_keeping_lapsed: bool,
    broken: Option<&'static str>,
}

impl Op {
    fn overwrites(self) -> bool {
        matches!(self, Set | Delete)
    }

    /// A blocked pop would take the newer one's element.
    fn would_undo(self, newer: Op) -> bool {
        newer.overwrites()
            || matches!(self, Set | Delete | Trim | Pop)
            || self == newer && self != Add
    }

    fn field(self) -> Option<usize> {
        [FieldA, FieldB, FieldC].iter().position(|&it| it == self)
    }
}

impl Scene {
    pub fn all() -> Vec<Scene> {
        use Twist::{ClockStops, HiddenKey, Pipeline, QuickLinks, Undated};
        let mut all = Vec::new();
        let twists = [Twist::None, HiddenKey, Pipeline, QuickLinks];
        for twist in twists.into_iter().chain(
            [0, 1]
                .into_iter()
                .flat_map(|it| [Undated(it), ClockStops(it)]),
        ) {
            for doors in [[0, 0, 0], [0, 0, 1], [0, 1, 0], [0, 1, 1]] {
                for ops in [
                    [Set, Set, Set],
                    [Set, Delete, Add],
                    [Add, Set, Add],
                    [Add, Add, Trim],
                    [Trim, Add, Set],
                    [Delete, FieldA, Set],
                    [FieldA, FieldB, FieldA],
                    [FieldA, FieldA, FieldB],
                    [FieldA, FieldB, FieldC],
                    [FieldA, Delete, FieldB],
                    [Pop, Add, Add],
                ] {
                    let is_possible = match twist {
                        Pipeline => doors[1] == 0 && ops[0] != Pop,
                        Undated(door) | ClockStops(door) => doors.contains(&door),
                        _ => true,
                    };
                    all.extend(is_possible.then_some(Scene { ops, doors, twist }));
                }
            }
        }
        all
    }

    fn connection(&self, write: usize) -> usize {
        match (self.twist, write) {
            (Twist::Pipeline, 1) => 0,
            _ => write,
        }
    }

    fn are_apart(&self, one: usize, other: usize) -> bool {
        self.doors[one] != self.doors[other]
    }

    fn is_hidden(&self, write: usize) -> bool {
        self.twist == Twist::HiddenKey && write == 0
    }
}

fn bits(is_set: impl Fn(usize) -> bool) -> u8 {
    (0..3).filter(|&it| is_set(it)).map(|it| 1 << it).sum()
}

fn has(bits: u8, write: usize) -> bool {
    bits >> write & 1 == 1
}

impl State {
    /// Only the order of times matters.
    fn ranked(mut self) -> State {
        let mut all = vec![
            &mut self.changed,
            &mut self.replaced,
            &mut self.known_since,
            &mut self.stopped_at,
            &mut self.link,
            &mut self.unlisted,
        ];
        all.extend(self.listed.iter_mut().chain(&mut self.sheets));
        all.extend((self.polled.iter_mut().chain(&mut self.fields)).chain(&mut self.ring));
        for it in &mut self.writes {
            all.extend([&mut it.sent, &mut it.date, &mut it.seen, &mut it.polled]);
        }
        let used = all.iter().fold(1u128, |used, it| used | 1 << **it);
        (all.into_iter()).for_each(|it| *it = (used & ((1 << *it) - 1)).count_ones() as u8);
        self
    }

    fn require(&mut self, holds: bool, promise: &'static str) {
        self.broken = self.broken.or((!holds).then_some(promise));
    }
}

impl Late {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn poll(&self, state: &mut State, door: usize) {
        let scene = &self.scene;
        let is_undated = scene.twist == Twist::Undated(door);
        let is_stopped = scene.twist == Twist::ClockStops(door) && state.stopped_at > 0;
        for number in (0..3).filter(|&it| scene.doors[it] == door) {
            let connection = scene.connection(number);
            let is_closed = state.is_closed[connection];
            state.is_close_known[connection] = is_closed;
            let floor = state.writes[connection].date;
            let it = &mut state.writes[number];
            if it.at != At::Socket {
                continue;
            }
            let date = match (is_undated, is_closed) {
                _ if self.has(Flaw::DateByRead) => NOW,
                (true, true) => it.polled,
                (true, false) => NOW,
                (false, _) => it.sent,
            };
            it.date = date
                .min(if is_stopped { state.stopped_at } else { NOW })
                .max(floor);
            (it.is_early, it.is_postdated) = (it.date < it.sent, it.date > it.sent);
            it.has_stopped_date = is_stopped && it.is_early;
            let may_have_grace = scene.ops[number] != Pop || self.has(Flaw::WaiterHasGrace);
            it.has_grace = it.is_young && !it.has_stopped_date && may_have_grace;
            (it.at, it.seen, it.polled, it.sent) = (At::Door, it.date, 0, 0);
        }
        if is_undated {
            state.polled[door] = NOW;
        }
    }

    /// What a closed client has left goes before the writes that came after it. For hidden keys that lasts 20 ms.
    fn must_wait(&self, state: &State, number: usize) -> bool {
        let scene = &self.scene;
        let is_ahead = |&earlier: &usize| {
            let has_lapsed =
                scene.is_hidden(earlier) && (!state.is_close_young || self.has(Flaw::PassAtOnce));
            scene.connection(number) == scene.connection(earlier)
                || !scene.are_apart(number, earlier)
                    && state.is_close_known[scene.connection(earlier)]
                    && scene.ops[earlier] != Pop
                    && !has_lapsed
                    && !self.has(Flaw::NoOrderAtDoor)
        };
        let mut earlier = (0..number).filter(is_ahead);
        earlier.any(|it| matches!(state.writes[it].at, At::Door | At::Wire | At::Refused))
    }

    fn is_late(&self, state: &State, number: usize) -> bool {
        let (
            scene,
            Write {
                seen, has_grace, ..
            },
        ) = (&self.scene, state.writes[number]);
        let (op, is_forgotten) = (scene.ops[number], seen < state.known_since);
        let minds_only_overwrites = has_grace && op != Add && op.field().is_none();
        let latest = match op.field() {
            _ if has_grace && self.has(Flaw::OverwriteHasGrace) => return false,
            _ if minds_only_overwrites => state.replaced,
            _ if is_forgotten && self.has(Flaw::ForgetAndRefuse) => NOW,
            _ if self.has(Flaw::OneDateForAll) => state.changed,
            None if op == Add && self.has(Flaw::AdditionsAlwaysRun) => 0,
            None if op == Add => state.replaced,
            Some(field) if !is_forgotten => state.replaced.max(state.fields[field]),
            Some(field) if !self.has(Flaw::FieldsHaveNoDates) => {
                let earlier = match state.is_swept {
                    _ if state.link <= seen => 0,
                    true if !self.has(Flaw::ForgottenFieldsRun) => state.link,
                    _ => state.sheets[field],
                };
                (state.replaced.max(state.unlisted)).max(state.listed[field].max(earlier))
            }
            _ => state.changed,
        };
        let is_rival = |other: usize| match minds_only_overwrites {
            true => scene.ops[other].overwrites(),
            false => op.would_undo(scene.ops[other]),
        };
        latest > seen
            || (0..3).any(|it| state.ring[it] > seen && scene.are_apart(number, it) && is_rival(it))
    }

    fn refuse(&self, state: &mut State, number: usize) {
        let it = state.writes[number];
        let is_overtaken =
            (state.writes.iter()).any(|it| it.at == At::Ran && has(it.behind, number));
        let is_excused = state.has_keeping_lapsed || state.has_failed;
        state.require(!it.is_repeat || !is_overtaken || is_excused, REPEAT_RUNS);
        // The refusal has the master's time, which the repeat names if its client is still there.
        state.writes[number] = Write {
            at: At::Refused,
            seen: NOW,
            keeps: !self.has(Flaw::NoKeeping),
            is_repeat: true,
            ..it
        };
    }

    /// Whether a stated limit lets this write run after a newer one that it undoes.
    fn may_undo(&self, state: &State, number: usize, newer: usize) -> bool {
        let (scene, other) = (&self.scene, state.writes[newer]);
        let is_within_grace = state.writes[number].is_young
            && scene.are_apart(number, newer)
            && matches!(scene.ops[number], Set | Delete | Trim)
            && !scene.ops[newer].overwrites();
        // Its client has closed too, so it is confirmed to nobody.
        let is_unconfirmed = other.is_early && !other.has_stopped_date;
        let is_misdated =
            other.has_stopped_date && (state.has_failed || !scene.are_apart(number, newer));
        is_unconfirmed
            || is_within_grace && !self.has(Flaw::NoLimitOfGrace)
            || is_misdated && !self.has(Flaw::NoLimitOfStoppedClock)
    }

    fn run(&self, state: &mut State, number: usize) {
        let (scene, it) = (&self.scene, state.writes[number]);
        let op = scene.ops[number];
        for newer in (0..3).filter(|&it| op.would_undo(scene.ops[it])) {
            let is_undone =
                state.writes[newer].at == At::Ran && has(state.writes[newer].follows, number);
            state.require(
                !is_undone || self.may_undo(state, number, newer),
                NEWER_STAYS,
            );
        }
        let date = if self.has(Flaw::RecordRunTime) {
            NOW
        } else {
            it.date
        };
        if op != Delete || state.exists || !self.has(Flaw::NoOpLeavesNoDate) {
            state.changed = state.changed.max(date);
            if op.overwrites() {
                state.replaced = state.replaced.max(date);
                (state.listed, state.sheets, state.link) = Default::default();
                if self.scene.ops.contains(&FieldA) {
                    state.unlisted = state.changed;
                }
            } else if let Some(field) = op.field() {
                state.fields[field] = state.fields[field].max(date);
                self.list(state, field, date);
            }
        }
        if !self.has(Flaw::TrustDoorsClock) {
            let counts_from_seen = it.keeps || scene.twist == Twist::QuickLinks;
            state.ring[number] = if counts_from_seen { it.seen } else { NOW };
        }
        state.exists = !matches!(op, Delete | Pop);
        let is_under_way =
            |other: usize| !matches!(state.writes[other].at, At::Client | At::Ran | At::Dropped);
        state.writes[number] = Write {
            at: At::Ran,
            // The next on its connection is no earlier.
            date: it.date * u8::from(scene.twist == Twist::Pipeline && number == 0),
            ran_during: bits(|other| other != number && is_under_way(other)),
            follows: it.follows,
            behind: it.behind,
            is_early: it.is_early,
            is_postdated: it.is_postdated,
            has_stopped_date: it.has_stopped_date,
            ..Write::default()
        };
    }

    fn list(&self, state: &mut State, field: usize, date: u8) {
        for other in (0..3).filter(|&it| it != field) {
            let date = std::mem::take(&mut state.listed[other]);
            if date > 0 && !self.has(Flaw::ListForgetsEarlierFields) {
                state.sheets[other] = state.sheets[other].max(date);
                state.link = state.link.max(date);
            }
        }
        state.listed[field] = state.listed[field].max(date);
    }

    /// Whether the other write justifies dropping this one.
    fn is_real_rival(&self, state: &State, number: usize, rival: usize) -> bool {
        let (scene, other) = (&self.scene, state.writes[rival]);
        let (op, are_apart) = (scene.ops[number], scene.are_apart(number, rival));
        let are_fields_lost =
            op.field().is_some() && state.is_swept && !self.has(Flaw::NoLimitOfSweeping);
        let is_later = rival > number
            || (are_apart || other.is_postdated) && has(other.ran_during, number)
            || state.writes[number].is_early && !self.has(Flaw::NoLimitOfUndated);
        let was_owed_first =
            !are_apart && has(other.follows, number) && !scene.is_hidden(number) && op != Pop;
        other.at == At::Ran
            && scene.connection(number) != scene.connection(rival)
            && (op.would_undo(scene.ops[rival]) || are_fields_lost)
            && is_later
            && !was_owed_first
    }

    fn look(&self, state: &mut State, number: usize) {
        let door = self.scene.doors[number];
        if self.scene.twist == Twist::ClockStops(door) {
            state.stopped_at = 0;
        }
        self.poll(state, door);
        let is_closed = state.is_closed[self.scene.connection(number)];
        if is_closed || self.has(Flaw::DropWithoutLook) {
            state.require(is_closed, CONNECTED_RUNS);
            let has_rival = (0..3).any(|it| self.is_real_rival(state, number, it));
            state.require(has_rival, RIVAL_IS_REAL);
            state.writes[number] = Write {
                at: At::Dropped,
                keeps: state.writes[number].keeps,
                ..Write::default()
            };
        } else {
            let it = &mut state.writes[number];
            (it.at, it.has_grace) = (At::Door, self.has(Flaw::RepeatHasGrace));
        }
    }

    fn fail_over(&self, state: &mut State) {
        let matters = self.scene.ops.contains(&FieldA) || self.has(Flaw::ForgetAndRefuse);
        (state.has_failed, state.known_since) = (true, NOW * u8::from(matters));
        (state.fields, state.ring) = Default::default();
        if self.has(Flaw::SheetComesLater) {
            state.sheets = [0; 3];
        }
        if self.has(Flaw::ForgetAndRun) || self.has(Flaw::ForgetAndRefuse) {
            (state.changed, state.replaced) = (0, 0);
        }
        for it in &mut state.writes {
            it.keeps = false;
            if it.at == At::Wire {
                it.at = At::Door;
            }
        }
    }

    fn may_judge(&self, state: &State, number: usize) -> bool {
        let it = state.writes[number];
        let keepers = bits(|other| state.writes[other].keeps);
        (self.scene.ops[number] != Pop || state.exists)
            && keepers & it.behind == 0
            && (keepers == 0 || it.keeps || self.is_late(state, number))
    }

    /// Only the first two clients close, and only while they wait.
    fn may_close(&self, state: &State, connection: usize) -> bool {
        let mut own = (0..3).filter(|&it| self.scene.connection(it) == connection);
        !state.is_closed[connection]
            && own.clone().all(|it| state.writes[it].at != At::Client)
            && own.any(|it| state.writes[it].at != At::Ran)
    }
}

impl Model for Late {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let is_over = (state.writes.iter()).all(|it| matches!(it.at, At::Ran | At::Dropped));
        if is_over || state.broken.is_some() {
            return;
        }
        for number in 0..3 {
            let is_next = number == 0 || state.writes[number - 1].at != At::Client;
            actions.extend(match state.writes[number].at {
                At::Client if is_next => Some(Action::Send(number)),
                At::Door if !self.must_wait(state, number) => Some(Action::Attempt(number)),
                At::Wire if self.may_judge(state, number) => Some(Action::Judge(number)),
                At::Refused => Some(Action::Look(number)),
                _ => None,
            });
        }
        actions.extend(
            (0..2)
                .filter(|&it| self.may_close(state, it))
                .map(Action::Close),
        );
        actions.extend([Action::Poll(0), Action::Poll(1), Action::Tick]);
        actions.extend((!state.has_failed).then_some(Action::Failover));
        actions.extend((state.link > 0 && !state.is_swept).then_some(Action::Sweep));
        let may_stop = matches!(self.scene.twist, Twist::ClockStops(_)) && !state.has_stopped;
        actions.extend(may_stop.then_some(Action::StopClock));
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        let (scene, mut state) = (&self.scene, last.clone());
        match action {
            Action::Send(number) => {
                state.writes[number] = Write {
                    at: At::Socket,
                    sent: NOW,
                    is_young: true,
                    follows: bits(|it| it < number && last.is_closed[scene.connection(it)]),
                    behind: bits(|it| last.writes[it].is_repeat),
                    polled: last.polled[scene.doors[number]],
                    ..Write::default()
                }
            }
            Action::Close(connection) => {
                state.is_closed[connection] = true;
                state.is_close_young |= scene.is_hidden(connection);
            }
            Action::Attempt(number) => {
                let is_passed =
                    scene.is_hidden(number) && last.is_close_known[0] && !last.is_close_young;
                if is_passed && self.has(Flaw::PassingRedates) {
                    state.writes[number].seen = NOW;
                }
                state.writes[number].at = At::Wire;
            }
            Action::Judge(number) if self.is_late(last, number) => self.refuse(&mut state, number),
            Action::Judge(number) => self.run(&mut state, number),
            Action::Look(number) => self.look(&mut state, number),
            Action::Poll(door) => self.poll(&mut state, door),
            Action::Tick => {
                state.is_close_young = false;
                for it in &mut state.writes {
                    state.has_keeping_lapsed |= it.keeps;
                    (it.is_young, it.has_grace, it.keeps) = (false, false, false);
                }
            }
            Action::Failover => self.fail_over(&mut state),
            Action::Sweep => (state.is_swept, state.sheets) = (true, [0; 3]),
            Action::StopClock => (state.stopped_at, state.has_stopped) = (NOW, true),
        }
        Some(state.ranked())
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NEWER_STAYS, |_, it: &State| it.broken != Some(NEWER_STAYS)),
            Property::always(RIVAL_IS_REAL, |_, it: &State| {
                it.broken != Some(RIVAL_IS_REAL)
            }),
            Property::always(CONNECTED_RUNS, |_, it: &State| {
                it.broken != Some(CONNECTED_RUNS)
            }),
            Property::always(REPEAT_RUNS, |_, it: &State| it.broken != Some(REPEAT_RUNS)),
        ]
    }
}
