//! Two coordinators race to end the same dead log, each with a different proof, and must settle on
//! one end (rule: end-recorded-first).
//!
//! Both ends are safe, as [`fencing`](crate::fencing) shows, but one is longer. Either coordinator
//! may have been deposed without knowing it, and may stop for good at any step.

use stateright::{Model, Property};

pub const ONE_END: &str = "all recoveries serve the same end";
pub const THREE_COPIES: &str = "an end that is served is on three backups";
pub const LEASE_OVER: &str = "nothing is served while the old master's lease runs";

const BACKUPS: usize = 4;
/// The length that each coordinator has proven.
const PROVEN: [u8; 2] = [1, 2];

#[derive(Clone, Copy, Debug)]
pub struct Recording {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The end is served as soon as it is copied.
    ServeUnrecorded,
    /// The end is written to the store without comparing.
    OverwriteRecord,
    /// The end is recorded without waiting for its copies.
    RecordUncopied,
    /// A copy replaces a longer one of the same segment.
    CopyShortens,
    /// Whoever finds the end recorded takes the lease to be over, since none of its own answers
    /// objects.
    TakeOverWithoutWait,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct State {
    coordinators: [Coordinator; 2],
    /// The length of each backup's copy. A longer one serves for a shorter end.
    copies: [u8; BACKUPS],
    recorded: Option<u8>,
    lease_over: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Coordinator {
    phase: Phase,
    /// The backups that have confirmed a copy of its end.
    copied: [bool; BACKUPS],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Phase {
    #[default]
    Starting,
    Proven,
    Settled {
        end: u8,
        waits: bool,
    },
    Serving(u8),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// Reads the store, and proves an end unless one is recorded.
    Start(usize),
    /// Its order reaches this backup, however late.
    Copy(usize, usize),
    Record(usize),
    Serve(usize),
    LeaseEnds,
}

impl Model for Recording {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.push(Step::LeaseEnds);
        for (who, coordinator) in state.coordinators.iter().enumerate() {
            let copies = coordinator.copied.iter().filter(|&&copied| copied).count();
            match coordinator.phase {
                Phase::Starting => steps.push(Step::Start(who)),
                Phase::Proven if copies >= 3 || self.has(Flaw::RecordUncopied) => {
                    steps.push(Step::Record(who))
                }
                Phase::Settled { waits, .. } if state.lease_over || !waits => {
                    steps.push(Step::Serve(who))
                }
                _ => {}
            }
            if coordinator.phase != Phase::Starting {
                steps.extend((0..BACKUPS).map(|backup| Step::Copy(who, backup)));
            }
        }
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        // A recorded end was proven earlier, so a whole lease from now outlasts the proof's own
        // wait.
        let found = before.recorded.map(|end| Phase::Settled {
            end,
            waits: !self.has(Flaw::TakeOverWithoutWait),
        });
        match step {
            Step::Start(who) => state.coordinators[who].phase = found.unwrap_or(Phase::Proven),
            Step::Copy(who, backup) => {
                let kept = if self.has(Flaw::CopyShortens) {
                    0
                } else {
                    state.copies[backup]
                };
                state.copies[backup] = kept.max(PROVEN[who]);
                state.coordinators[who].copied[backup] = true;
            }
            Step::Record(who) => match found {
                Some(phase) if !self.has(Flaw::OverwriteRecord) => {
                    state.coordinators[who].phase = phase
                }
                _ => {
                    state.recorded = (!self.has(Flaw::ServeUnrecorded)).then_some(PROVEN[who]);
                    state.coordinators[who].phase = Phase::Settled {
                        end: PROVEN[who],
                        waits: true,
                    };
                }
            },
            Step::Serve(who) => {
                let Phase::Settled { end, .. } = before.coordinators[who].phase else {
                    return None;
                };
                state.coordinators[who].phase = Phase::Serving(end);
            }
            Step::LeaseEnds => state.lease_over = true,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(ONE_END, |_, state| {
                state.served().min() == state.served().max()
            }),
            Property::<Self>::always(THREE_COPIES, |_, state| {
                state
                    .served()
                    .all(|end| state.copies.iter().filter(|&&copy| copy >= end).count() >= 3)
            }),
            Property::<Self>::always(LEASE_OVER, |_, state| {
                state.lease_over || state.served().next().is_none()
            }),
        ]
    }
}

impl Recording {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }
}

impl State {
    fn served(&self) -> impl Iterator<Item = u8> {
        self.coordinators
            .iter()
            .filter_map(|coordinator| match coordinator.phase {
                Phase::Serving(end) => Some(end),
                _ => None,
            })
    }
}
