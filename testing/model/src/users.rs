//! A right is revoked while one master may be declared dead (rule: revocations-hold).
//!
//! The store has the revocation and the death in either order, and each process hears of them in that order, at any
//! time or never. The dead master serves until it is fenced, and may then join again. Once the revocation is
//! acknowledged, its user sends one request, or another client publishes on the channel that the user has lost.

use stateright::{Model, Property};

pub const HOLDS: &str =
    "nothing that is sent after the acknowledgement is honoured under the old right";
pub const IS_ACKNOWLEDGED: &str =
    "a revocation is acknowledged although the master never hears of it";

/// The node that makes the change, another living node, the master that may die, and a proxy.
const CHANGER: usize = 0;
const OTHER: usize = 1;
const MASTER: usize = 2;
const PROXY: usize = 3;

#[derive(Clone, Copy, Debug)]
pub struct Revocation(pub Option<Flaw>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The acknowledgement does not wait until a dead master is fenced.
    IgnoreTheDead,
    /// Nor until the living know of the death.
    DeathsNeedNotBeKnown,
    /// A request that is held is not checked again.
    CheckOnce,
    /// A request without keys needs no proof that its node's rules are the newest.
    KeylessUnconfirmed,
    /// A side port goes on with the rights that it was handed.
    SidePortKeepsRights,
    /// A proxy goes by its copy of the rules.
    ProxyDecides,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Event {
    Revoked,
    Died,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Request {
    OnKey,
    AtSidePort,
    Keyless,
    /// The proxy can answer it by itself.
    AtProxy,
    /// It is published at the other node, and the user's subscription is at the master.
    Message,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct State {
    store: Vec<Event>,
    /// How many of those each process has heard.
    heard: [usize; 4],
    is_fenced: bool,
    has_rejoined: bool,
    /// The same for the side port's last handout.
    handed_out: usize,
    is_acknowledged: bool,
    /// With whether it has passed a check, and is held.
    request: Option<(Request, bool)>,
    is_honoured: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Record(Event),
    Hear(usize),
    HandOut,
    Fence,
    Rejoin,
    Acknowledge,
    Send(Request),
    Run,
}

impl State {
    fn knows(&self, process: usize, event: Event) -> bool {
        self.store[..self.heard[process]].contains(&event)
    }

    fn master_serves(&self) -> bool {
        !self.is_fenced || self.has_rejoined
    }
}

impl Revocation {
    fn has(self, flaw: Flaw) -> bool {
        self.0 == Some(flaw)
    }

    fn may_acknowledge(self, it: &State) -> bool {
        let is_dead = it.knows(CHANGER, Event::Died) && !it.has_rejoined;
        let is_harmless = (it.is_fenced || self.has(Flaw::IgnoreTheDead))
            && (it.knows(OTHER, Event::Died) || self.has(Flaw::DeathsNeedNotBeKnown));
        [CHANGER, OTHER]
            .iter()
            .all(|&node| it.knows(node, Event::Revoked))
            && if is_dead {
                is_harmless
            } else {
                it.knows(MASTER, Event::Revoked)
            }
    }

    /// Returns whether the request has passed its check, and whether it may be answered now.
    fn run(self, it: &State, (request, has_passed): (Request, bool)) -> (bool, bool) {
        let passes = !it.knows(MASTER, Event::Revoked) || has_passed && self.has(Flaw::CheckOnce);
        match request {
            Request::AtSidePort if self.has(Flaw::SidePortKeepsRights) => (
                !it.store[..it.handed_out].contains(&Event::Revoked),
                it.master_serves(),
            ),
            Request::AtProxy if self.has(Flaw::ProxyDecides) => {
                (!it.knows(PROXY, Event::Revoked), true)
            }
            Request::Keyless | Request::AtProxy if self.has(Flaw::KeylessUnconfirmed) => {
                (passes, true)
            }
            Request::Message => (passes, !it.knows(OTHER, Event::Died) || it.has_rejoined),
            _ => (passes, it.master_serves()),
        }
    }
}

impl Model for Revocation {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use {Action::*, Request::*};
        actions.extend([Event::Revoked, Event::Died].map(Record));
        actions.extend([CHANGER, OTHER, MASTER, PROXY].map(Hear));
        actions.extend([OnKey, AtSidePort, Keyless, AtProxy, Message].map(Send));
        actions.extend([HandOut, Fence, Rejoin, Acknowledge, Run]);
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Record(event) if !state.store.contains(&event) => next.store.push(event),
            Action::Hear(process) if state.heard[process] < state.store.len() => {
                next.heard[process] += 1
            }
            Action::HandOut => next.handed_out = state.heard[MASTER],
            Action::Fence if state.store.contains(&Event::Died) => next.is_fenced = true,
            // It joins by the newest map. No node serves a map that shows it alive without all that came before.
            Action::Rejoin if state.is_fenced => {
                (next.has_rejoined, next.heard[MASTER]) = (true, state.store.len())
            }
            Action::Acknowledge if self.may_acknowledge(state) => next.is_acknowledged = true,
            Action::Send(request) if state.is_acknowledged && state.request.is_none() => {
                next.request = Some((request, false))
            }
            Action::Run => {
                let request = state.request?;
                let (passes, may_answer) = self.run(state, request);
                next.request = Some((request.0, passes));
                next.is_honoured |= passes && may_answer;
            }
            _ => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(HOLDS, |_, it: &State| !it.is_honoured),
            Property::sometimes(IS_ACKNOWLEDGED, |_, it: &State| {
                it.is_acknowledged && it.heard[MASTER] == 0
            }),
        ]
    }
}
