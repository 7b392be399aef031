//! One write goes from a client through its sender to a master, while that client may give up and write the
//! key again by another way (rule: no-late-writes).
//!
//! The sender may stand still at any point, its attempts take any time, and a close may be stuck behind a
//! full socket. The master remembers one write, and the slot may change its owner. A stranger may write
//! the key once. The network does not delay the client's own packets, since no server could tell.
//!
//! The sender's clock may stand still too, and it may take the close for one that came without a wait.

use stateright::{Model, Property};

pub const NEWER_STAYS: &str = "a write that was given up does not replace a newer one";
pub const NONE_DROPPED: &str = "a write is dropped only if its client has given up";
pub const UNCONTESTED_RUNS: &str = "a write that was given up can still run on an untouched key";

const TICKS: u8 = 4;
/// No client gives up sooner.
const GRACE: u8 = 1;

#[derive(Clone, Copy, Debug)]
pub struct Late {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A stamp has the time of its sending, although the sender may have stood still since its last look.
    StampAtSending,
    /// A socket that shows no close counts as open, although it is full.
    TrustFullSocket,
    /// A reading of the master's clock is taken to be from when it was asked for.
    ClockFromAsking,
    /// What the master has forgotten makes no write late.
    ForgetOldWrites,
    /// Nor does what the slot's earlier owner has written.
    IgnoreEarlierOwner,
    /// Only a write that changes the key is remembered.
    OnlyChangesCount,
    /// A write in the very tick of the stamp is no conflict.
    OnlyLaterTicks,
    /// The sender drops a late write without a look at its client.
    DropWithoutLook,
    /// An expired stamp is refused whatever has been written.
    DeadlineAlone,
    /// A repeat gets a grace of its own.
    GraceForRepeat,
    /// A time is translated by a reading of the master's clock from after a pause that the sender's has hidden.
    LaterReading,
    /// A write whose client seems to have closed at once yields to nothing.
    TrustTicks,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct State {
    now: u8,
    has_given_up: bool,
    is_socket_full: bool,
    /// When the client wrote again.
    rewritten_at: Option<u8>,
    has_stranger_written: bool,
    /// The sender's last look that found the client there.
    seen_at: u8,
    /// How far its idea of the master's clock is ahead of that.
    lead: i8,
    /// For how long its clock has stood still since that look.
    hidden: u8,
    /// It has found the close, and no wait before it.
    seems_hasty: bool,
    write: Write,
    /// The master's memory: the key's last write, and the time before which it knows nothing.
    remembered: Option<u8>,
    known_since: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Write {
    #[default]
    AtSender,
    Stamped(u8),
    Refused,
    Ran {
        is_late: bool,
        was_expired: bool,
    },
    Dropped,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Tick,
    /// The sender's clock misses it.
    HiddenTick,
    MisjudgeClose,
    GiveUp,
    /// The flag says whether that changes the key.
    Rewrite(bool),
    StrangerWrites,
    ReadOn,
    Look,
    Send,
    Arrive,
    Judge,
    /// A write of another key pushes this one's out of the ring.
    Forget,
    ChangeOwner,
}

impl Late {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn seems_there(&self, state: &State) -> bool {
        match state.is_socket_full {
            true => self.has(Flaw::TrustFullSocket),
            false => !state.has_given_up,
        }
    }

    fn is_late(&self, state: &State, until: u8) -> bool {
        let is_since = |at| at > until || at == until && !self.has(Flaw::OnlyLaterTicks);
        until <= state.now
            && (until < state.known_since
                || state.remembered.is_some_and(is_since)
                || self.has(Flaw::DeadlineAlone))
    }
}

impl Model for Late {
    type State = State;
    type Action = Step;

    /// The write arrives at time 0. The reading of the master's clock has taken no time, or a tick.
    fn init_states(&self) -> Vec<State> {
        let error = if self.has(Flaw::ClockFromAsking) {
            1
        } else {
            -1
        };
        let state = |(is_socket_full, lead)| State {
            is_socket_full,
            lead,
            ..State::default()
        };
        [(false, 0), (true, 0), (false, error), (true, error)]
            .map(state)
            .into()
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let mut add = |step, is_possible: bool| steps.extend(is_possible.then_some(step));
        let may_rewrite = state.has_given_up && state.rewritten_at.is_none();
        add(Step::Tick, state.now < TICKS);
        add(Step::HiddenTick, state.now < TICKS);
        add(
            Step::MisjudgeClose,
            state.has_given_up && !state.is_socket_full,
        );
        add(Step::GiveUp, state.now >= GRACE);
        add(Step::Rewrite(true), may_rewrite);
        add(Step::Rewrite(false), may_rewrite);
        add(Step::StrangerWrites, !state.has_stranger_written);
        add(Step::ReadOn, state.is_socket_full);
        add(Step::Look, self.seems_there(state));
        add(Step::Send, state.write == Write::AtSender);
        add(Step::Arrive, matches!(state.write, Write::Stamped(_)));
        add(
            Step::Judge,
            state.write == Write::Refused && !state.is_socket_full,
        );
        add(Step::Forget, state.remembered.is_some());
        add(Step::ChangeOwner, true);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let (mut next, now) = (state.clone(), state.now);
        match (step, state.write) {
            (Step::Tick, _) => next.now += 1,
            (Step::HiddenTick, _) => (next.now, next.hidden) = (now + 1, state.hidden + 1),
            (Step::MisjudgeClose, _) => next.seems_hasty = true,
            (Step::GiveUp, _) => next.has_given_up = true,
            (Step::Rewrite(changes), _) => {
                next.rewritten_at = Some(now);
                if changes || !self.has(Flaw::OnlyChangesCount) {
                    next.remembered = Some(now);
                }
            }
            (Step::StrangerWrites, _) => {
                (next.has_stranger_written, next.remembered) = (true, Some(now))
            }
            (Step::ReadOn, _) => next.is_socket_full = false,
            (Step::Look, _) => (next.seen_at, next.hidden) = (now, 0),
            (Step::Send, _) if state.seems_hasty && self.has(Flaw::TrustTicks) => {
                next.write = Write::Stamped(u8::MAX)
            }
            (Step::Send, _) => {
                let seen_at = if self.has(Flaw::StampAtSending) {
                    now
                } else {
                    state.seen_at
                };
                let until =
                    seen_at.max(GRACE) + state.hidden * u8::from(self.has(Flaw::LaterReading));
                next.write = Write::Stamped(until.saturating_add_signed(state.lead));
            }
            (Step::Arrive, Write::Stamped(until)) if self.is_late(state, until) => {
                next.write = Write::Refused
            }
            (Step::Arrive, Write::Stamped(until)) => {
                next.write = Write::Ran {
                    is_late: state.rewritten_at.is_some(),
                    was_expired: until < now && state.has_given_up,
                }
            }
            (Step::Arrive, _) => return None,
            (Step::Judge, _) if state.has_given_up || self.has(Flaw::DropWithoutLook) => {
                next.write = Write::Dropped
            }
            (Step::Judge, _) => {
                let grace = GRACE * u8::from(self.has(Flaw::GraceForRepeat));
                (next.write, next.seen_at) = (Write::AtSender, now + grace)
            }
            (Step::Forget | Step::ChangeOwner, _) => {
                let flaw = match step {
                    Step::Forget => Flaw::ForgetOldWrites,
                    _ => Flaw::IgnoreEarlierOwner,
                };
                if let Some(at) = next.remembered.take().filter(|_| !self.has(flaw)) {
                    next.known_since = at + 1;
                }
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NEWER_STAYS, |_, state: &State| {
                !matches!(state.write, Write::Ran { is_late: true, .. })
            }),
            Property::always(NONE_DROPPED, |_, state: &State| {
                state.write != Write::Dropped || state.has_given_up
            }),
            Property::sometimes(UNCONTESTED_RUNS, |_, state: &State| {
                matches!(
                    state.write,
                    Write::Ran {
                        was_expired: true,
                        ..
                    }
                )
            }),
        ]
    }
}
