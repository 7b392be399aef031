//! Reads whose sender asks the head's backups beside them (rule: witnesses-vouch).
//!
//! Any process may be paused for any time, and any message may be lost, late or repeated. The reader makes two
//! reads in turn. The master has only the old value, and an heir overwrites it.
//!
//! The jury is taken from [`jury`](crate::jury): a recovery may take any head for the end that is not ruled out, once
//! all but two of its jurors have sealed the log, and that head is then never ruled out. The master's own
//! confirmation is taken from [`leases`](crate::leases), and is one step here.
//!
//! A *change* is a move of the slot, a new library of functions, or a new file of users. Each is complete when the
//! master has heard of it, or when an heir answers in its place. Time has one tick, at which the key expires.
//! A *short* tick is within the leeway of the witnesses' clocks, so the key is about to expire until then.
//! The answer to a later question is no other than a late answer to the read's own.

use stateright::{Model, Property};

pub const FRESH: &str = "no read shows what was replaced before it began";
pub const EXPIRED: &str = "no read shows a key that had expired before it began";
pub const VOUCHED: &str = "the witnesses release a reply";
pub const CONFIRMED: &str = "the master releases a reply afterwards";

const NODES: u8 = 6;
/// The backups and the spares that a head may have, with a bit for each node.
const JURIES: [(u8, u8); 3] = [(0b000111, 0b011000), (0b111000, 0b000011), (0b111000, 0)];
/// The witnesses that the reader names.
const NAMED: u8 = JURIES[0].0;

#[derive(Clone, Copy, Debug)]
pub struct Reads {
    pub hazard: Hazard,
    pub flaw: Option<Flaw>,
}

/// What may happen besides a recovery.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hazard {
    /// The master opens a second head, a juror restarts, and another gets a namesake.
    Jurors,
    Change,
    /// The master's clock misses the tick.
    Clock,
    /// The same, and the tick is short.
    ShortPause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    TwoAnswersDo,
    AnEarlierQuestionDoes,
    MasterChecksNoWitnesses,
    MasterChecksOnlyTheNewestHead,
    MasterChecksOnlyTheOldestHead,
    ReaderNamesNoLog,
    SealedWitnessAnswers,
    SealIsReportedBeforeItHolds,
    AnyProcessAnswers,
    NamesakeSeals,
    RecoveryLacksOneSeal,
    RecoveryCountsTheFirstHeadsSeals,
    RefusedConnectionCountsAsExit,
    /// The master's consent holds for later reads too.
    ConsentLasts,
    /// A change is complete although a dead master has no heir yet.
    ChangeIgnoresTheDead,
    ClocksAreNotCompared,
    /// A confirmation afterwards succeeds although it has shown the master's clock to be wrong.
    ConfirmationIgnoresCorrection,
    /// A read of a key that is about to expire is left to the witnesses.
    LeewayIgnoresDeadlines,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
pub struct State {
    /// The juries of the heads from `oldest` to before `opened`, which stand.
    heads: [u8; 2],
    oldest: u8,
    opened: u8,
    end: Option<u8>,
    /// The reader names an earlier log of the same node, which nobody here has sealed.
    names_other_log: bool,
    /// The process at that address has sealed the log. The coordinator has heard so from these.
    sealed: u8,
    heard: u8,
    /// A later process has followed on the same disk.
    restarted: u8,
    has_exited: bool,
    has_heard_of_change: bool,
    is_replaced: bool,
    /// Whether the key's time is up, in truth and by the master's clock.
    is_time_up: bool,
    seems_time_up: bool,
    reads: u8,
    /// The witnesses that have answered each read's question.
    answers: [u8; 2],
    read: Read,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Read {
    began_after_change: bool,
    began_after_expiry: bool,
    /// The witnesses that have answered after the tick.
    late_answers: u8,
    /// The master has agreed to the names, and this was its time.
    consent: Option<bool>,
    /// Its reply shows the old value, or else that the key is gone.
    reply: Option<bool>,
    was_corrected: bool,
    is_confirmed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Open(u8),
    RuleOut,
    Exit,
    Seal(u8),
    /// The coordinator hears of a seal that this node's process has not made.
    FalseSeal(u8),
    Restart(u8),
    Prove(u8),
    Overwrite,
    HearOfChange,
    CompleteChange,
    Tick {
        is_hidden: bool,
    },
    HearJurors,
    Begin,
    Answer {
        witness: u8,
        question: u8,
    },
    Consent,
    Run,
    Confirm,
}

fn jury(head: u8) -> u8 {
    JURIES[head as usize].0 | JURIES[head as usize].1
}

impl Reads {
    fn has(self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn is_vouched(self, state: &State) -> bool {
        let answers = match self.has(Flaw::AnEarlierQuestionDoes) {
            true => state.answers[0] | state.answers[1],
            false => state.answers[state.reads.max(1) as usize - 1],
        };
        let in_step = |is_late| {
            self.hazard == Hazard::ShortPause
                || state.read.late_answers == if is_late { answers } else { 0 }
        };
        answers.count_ones() + u32::from(self.has(Flaw::TwoAnswersDo)) >= 3
            && (state.read.consent.is_some_and(in_step) || self.has(Flaw::ClocksAreNotCompared))
    }

    fn shows_old_value(self, state: &State) -> bool {
        state.read.reply == Some(true) && (self.is_vouched(state) || state.read.is_confirmed)
    }

    fn consents(self, state: &State) -> bool {
        let standing = &state.heads[state.oldest as usize..state.opened as usize];
        let is_named = |head: &u8| JURIES[*head as usize].0 == NAMED;
        let has_right_names = match self.flaw {
            Some(Flaw::MasterChecksNoWitnesses) => true,
            Some(Flaw::MasterChecksOnlyTheNewestHead) => standing.last().is_some_and(is_named),
            Some(Flaw::MasterChecksOnlyTheOldestHead) => standing.first().is_some_and(is_named),
            _ => matches!(standing, [only] if is_named(only)),
        };
        has_right_names && (!state.names_other_log || self.has(Flaw::ReaderNamesNoLog))
    }

    fn is_fenced(self, state: &State) -> bool {
        let Some(end) = state.end else { return false };
        let counted = match self.has(Flaw::RecoveryCountsTheFirstHeadsSeals) {
            true => jury(state.heads[0]),
            false => jury(state.heads[end as usize]),
        };
        (counted & !state.heard).count_ones() <= 2 + u32::from(self.has(Flaw::RecoveryLacksOneSeal))
            || state.has_exited
            || self.has(Flaw::RefusedConnectionCountsAsExit)
    }
}

impl State {
    /// Three jurors of each head that stands say that they have not sealed the log. Their clocks correct the master's.
    fn hear_jurors(&mut self) -> bool {
        let mut standing = self.heads[self.oldest as usize..self.opened as usize].iter();
        self.read.was_corrected |=
            self.read.consent.is_some() && self.seems_time_up != self.is_time_up;
        self.seems_time_up = self.is_time_up;
        !self.has_exited
            && standing.all(|&it| (jury(it) & !self.sealed & !self.restarted).count_ones() >= 3)
    }
}

impl Model for Reads {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let start = |(head, names_other_log)| State {
            heads: [head, 0],
            opened: 1,
            names_other_log,
            ..State::default()
        };
        [(0, false), (0, true), (1, false)].map(start).into()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Exit, Overwrite, Begin, Consent, Run, Confirm]);
        actions.extend((state.oldest..state.opened).map(Prove));
        for node in (0..NODES).map(|it| 1 << it) {
            actions.push(Seal(node));
            let witness = node & NAMED;
            let questions = (0..state.reads).filter(|_| witness != 0);
            actions.extend(questions.map(|question| Answer { witness, question }));
        }
        match self.hazard {
            // By symmetry, one witness stands for all three.
            Hazard::Jurors => {
                actions.extend([Open(0), Open(1), Open(2), RuleOut, Restart(1), FalseSeal(1)])
            }
            Hazard::Change => actions.extend([HearOfChange, CompleteChange]),
            Hazard::Clock | Hazard::ShortPause => actions.extend([
                Tick { is_hidden: false },
                Tick { is_hidden: true },
                HearJurors,
            ]),
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (mut next, runs) = (*state, !state.has_exited);
        match action {
            Action::Open(jury) if runs && state.opened == 1 => {
                (next.heads[1], next.opened) = (jury, 2)
            }
            Action::RuleOut if state.opened == 2 && state.end != Some(0) => next.oldest = 1,
            Action::Exit => next.has_exited = true,
            Action::Seal(node) => {
                (next.sealed, next.heard) = (state.sealed | node, state.heard | node)
            }
            Action::FalseSeal(node)
                if self.has(Flaw::SealIsReportedBeforeItHolds) || self.has(Flaw::NamesakeSeals) =>
            {
                next.heard |= node
            }
            Action::Restart(node) => (next.restarted, next.sealed) = (node, state.sealed & !node),
            Action::Prove(head) if state.end.is_none() => next.end = Some(head),
            Action::Overwrite if self.is_fenced(state) => next.is_replaced = true,
            Action::HearOfChange => next.has_heard_of_change = true,
            Action::CompleteChange
                if state.has_heard_of_change
                    || state.end.is_some() && self.has(Flaw::ChangeIgnoresTheDead) =>
            {
                next.is_replaced = true
            }
            Action::Tick { is_hidden } if !state.is_time_up => {
                (next.is_time_up, next.seems_time_up) = (true, !is_hidden)
            }
            Action::HearJurors if runs => _ = next.hear_jurors(),
            Action::Begin if state.reads < 2 => {
                next.reads += 1;
                next.read = Read {
                    began_after_change: state.is_replaced,
                    began_after_expiry: state.is_time_up,
                    consent: state.read.consent.filter(|_| self.has(Flaw::ConsentLasts)),
                    ..Read::default()
                };
            }
            Action::Answer { witness, question } => {
                let is_unsealed = state.sealed & witness == 0 || state.names_other_log;
                let is_asked = state.restarted & witness == 0 || self.has(Flaw::AnyProcessAnswers);
                let is_new = state.answers[question as usize] & witness == 0;
                (is_new && is_asked && (is_unsealed || self.has(Flaw::SealedWitnessAnswers)))
                    .then_some(())?;
                next.answers[question as usize] |= witness;
                if question + 1 == state.reads && state.is_time_up {
                    next.read.late_answers |= witness;
                }
            }
            Action::Consent if runs && state.reads > 0 && state.read.consent.is_none() => {
                next.read.consent = Some(self.consents(state).then_some(state.seems_time_up)?)
            }
            // Slots, functions and users are checked as each request runs.
            Action::Run
                if runs
                    && state.read.consent.is_some()
                    && state.read.reply.is_none()
                    && !state.has_heard_of_change =>
            {
                if self.hazard == Hazard::ShortPause && !self.has(Flaw::LeewayIgnoresDeadlines) {
                    next.hear_jurors().then_some(())?;
                }
                next.read.reply = Some(!next.seems_time_up)
            }
            Action::Confirm if state.read.reply.is_some() => {
                next.read.is_confirmed |= next.hear_jurors()
                    && (!next.read.was_corrected || self.has(Flaw::ConfirmationIgnoresCorrection));
            }
            _ => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(FRESH, |model: &Reads, it: &State| {
                !(it.read.began_after_change && model.shows_old_value(it))
            }),
            Property::always(EXPIRED, |model: &Reads, it: &State| {
                !(it.read.began_after_expiry && model.shows_old_value(it))
            }),
            Property::sometimes(VOUCHED, |model: &Reads, it: &State| {
                it.read.reply.is_some() && model.is_vouched(it)
            }),
            Property::sometimes(CONFIRMED, |_, it: &State| it.read.is_confirmed),
        ]
    }
}
