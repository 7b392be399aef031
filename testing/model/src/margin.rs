//! An abandoned write and a confirmed one, where the clocks differ (rule: no-late-writes).
//!
//! [`late`](crate::late) has three writes and one exact clock. Here there are two, and each process has a clock of its
//! own, which lags the true time by as much as its bounds allow. The master may also hide a pause that its jurors
//! share, so that only its next round or a stamp can show it. It may forget its ring, and it may fail.

use stateright::{Model, Property};

pub const CONFIRMED_STAYS: &str = "an abandoned write undoes no confirmed one from after it";
pub const WITHIN_MARGIN: &str = "a write gives way to no rival from before the clocks' uncertainty";

/// How far apart any clock's bounds are.
const WIDTH: i8 = 1;
const PAUSE: i8 = 3;
const END: i8 = 7;

#[derive(Clone, Copy, Debug)]
pub struct Margins {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The master judges by the earliest time.
    NoMargin,
    /// A door dates by the latest.
    DoorTakesLatest,
    /// The heir makes no allowance for the master's clock.
    HeirTrustsDates,
    /// A master forgets what its rounds have corrected.
    ForgetError,
    /// This is no flaw. It takes the stated limit out of the promise, which must then fail.
    NoLimitOfSharedPause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Tick,
    /// A client leaves a write at a door whose clock lags by so much, and closes.
    Abandon(i8),
    /// The door sends it on.
    Attempt(i8),
    Judge,
    /// The master confirms a direct write.
    Confirm,
    /// It sends its backups its clock.
    Beat,
    /// Its crystal takes it to this lag.
    Drift(i8),
    Pause,
    Round,
    Forget,
    /// The heir's clock lags by so much.
    Fail(i8),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    now: i8,
    /// By how much the owner's earliest time lags, within its bounds and beyond them.
    lag: i8,
    hidden: i8,
    /// What it has found of such lags.
    error: i8,
    has_paused: bool,
    /// The clock in its last message, and when that came.
    last_word: (i8, i8),
    /// The heir's, once there is one.
    margin: Option<i8>,
    has_forgotten: bool,
    /// The abandoned write's date, and its attempt's time of leaving.
    seen: Option<i8>,
    sent: Option<i8>,
    /// The confirmed write in the entry, and in the ring: by the latest time, and by the master's own clock.
    date: Option<i8>,
    ring: (i8, i8),
    /// How far the master's own clock is behind.
    lost: i8,
    // Only the checks know the rest.
    abandoned_at: i8,
    sent_at: i8,
    confirmed_at: i8,
    is_rival_later: bool,
    verdict: Option<Option<&'static str>>,
}

impl State {
    fn earliest(&self) -> i8 {
        self.now - self.lag - self.hidden
    }
}

impl Margins {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn latest(&self, state: &State) -> i8 {
        state.earliest() + WIDTH * i8::from(!self.has(Flaw::NoMargin))
    }

    fn door_time(&self, state: &State, lag: i8) -> i8 {
        state.now - lag + WIDTH * i8::from(self.has(Flaw::DoorTakesLatest))
    }

    fn judge(&self, state: &State) -> Option<&'static str> {
        let (seen, date) = state.seen.zip(state.date)?;
        // A stamp from the future shows a pause.
        let latest = self.latest(state).max(state.sent?);
        let is_late = match state.has_forgotten || state.margin.is_some() {
            false => {
                let since = seen - (latest - (state.now - state.lost));
                state.ring.0 >= seen || state.ring.1 >= since
            }
            true => {
                let own = state.error.max(latest - state.earliest());
                date + state.margin.unwrap_or(0) + own >= seen
            }
        };
        // No process that takes part knows of the pause, and the stamp's delay hides as much of it.
        let is_excused = state.hidden > 0
            && state.confirmed_at - state.abandoned_at <= state.now - state.sent_at + WIDTH
            && !self.has(Flaw::NoLimitOfSharedPause);
        let doubt = 5 * WIDTH + PAUSE * i8::from(state.has_paused);
        match is_late {
            true => (state.confirmed_at + doubt < state.abandoned_at).then_some(WITHIN_MARGIN),
            false => (state.is_rival_later && !is_excused).then_some(CONFIRMED_STAYS),
        }
    }
}

impl Model for Margins {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.verdict.is_some() {
            return;
        }
        actions.extend((state.now < END).then_some(Action::Tick));
        for lag in 0..=WIDTH {
            actions.push(match (state.seen, state.sent) {
                (None, _) => Action::Abandon(lag),
                (_, None) => Action::Attempt(lag),
                _ => Action::Judge,
            });
            if state.margin.is_none() {
                actions.extend([Action::Drift(lag), Action::Fail(lag)]);
            }
        }
        if state.margin.is_none() {
            actions.extend([Action::Beat, Action::Round, Action::Forget]);
            actions.extend(state.date.is_none().then_some(Action::Confirm));
            actions
                .extend((!state.has_paused && state.now + PAUSE <= END).then_some(Action::Pause));
        }
    }

    fn next_state(&self, last: &State, action: Action) -> Option<State> {
        let mut state = *last;
        let word = (last.earliest() - last.error, last.now);
        match action {
            Action::Tick => state.now += 1,
            Action::Abandon(lag) => {
                (state.seen, state.abandoned_at) = (Some(self.door_time(last, lag)), last.now)
            }
            Action::Attempt(lag) => {
                (state.sent, state.sent_at) = (Some(self.door_time(last, lag)), last.now)
            }
            Action::Judge => state.verdict = Some(self.judge(last)),
            Action::Confirm => {
                (state.date, state.last_word) = (Some(last.earliest()), word);
                (state.ring, state.has_forgotten) =
                    ((self.latest(last), last.now - last.lost), false);
                (state.confirmed_at, state.is_rival_later) = (last.now, last.seen.is_some());
            }
            Action::Beat => state.last_word = word,
            Action::Drift(lag) => (state.lag, state.lost) = (lag, last.lost + lag - last.lag),
            Action::Pause => {
                (state.now, state.lost) = (last.now + PAUSE, last.lost + PAUSE);
                (state.hidden, state.has_paused) = (PAUSE, true);
            }
            Action::Round => {
                state.hidden = 0;
                if !self.has(Flaw::ForgetError) {
                    state.error = last.error.max(self.latest(&state) - last.earliest());
                }
            }
            Action::Forget => state.has_forgotten = true,
            Action::Fail(lag) => {
                (state.lag, state.hidden, state.error) = (lag, 0, 0);
                let (earliest, came) = last.last_word;
                let margin = self.latest(&state) - (last.now - came) - earliest;
                state.margin = Some(margin * i8::from(!self.has(Flaw::HeirTrustsDates)));
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(CONFIRMED_STAYS, |_, it: &State| {
                it.verdict != Some(Some(CONFIRMED_STAYS))
            }),
            Property::always(WITHIN_MARGIN, |_, it: &State| {
                it.verdict != Some(Some(WITHIN_MARGIN))
            }),
        ]
    }
}
