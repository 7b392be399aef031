//! What the world lends to each of its parts while that part acts.

use super::Incarnation;
use super::agenda::{Agenda, Event};
use super::costs::Costs;
use crate::observer::Observer;
use crate::setup::Setup;
use fastrand::Rng;
use scatterback_protocol::Time;
use scatterback_protocol::machine::Input;
use std::time::Duration;

/// All parts draw from one source of chance, so a change in the order of their draws changes what
/// every seed does.
pub(crate) struct Context<'a> {
    pub now: Time,
    pub setup: &'a Setup,
    pub costs: &'a Costs,
    pub rng: &'a mut Rng,
    pub agenda: &'a mut Agenda,
    pub observer: &'a mut Observer,
}

impl Context<'_> {
    pub fn schedule(&mut self, delay: Duration, event: Event) {
        self.agenda.add(self.now + delay, event);
    }

    pub fn deliver_after(&mut self, delay: Duration, to: Incarnation, input: Input) {
        self.schedule(delay, Event::Input(to, Box::new(input)));
    }

    pub fn timeout(&self) -> Duration {
        self.setup.timing.failure_timeout
    }
}

/// Stands in for the world in the tests of its parts.
#[cfg(test)]
pub(crate) struct Bench {
    pub now: Time,
    setup: Setup,
    costs: Costs,
    rng: Rng,
    agenda: Agenda,
    observer: Observer,
}

#[cfg(test)]
impl Bench {
    pub fn new() -> Bench {
        Bench {
            now: Time(0),
            setup: Setup::plain(0, 4),
            costs: Costs::default(),
            rng: Rng::with_seed(0),
            agenda: Agenda::default(),
            observer: Observer::new(4),
        }
    }

    pub fn context(&mut self) -> Context<'_> {
        Context {
            now: self.now,
            setup: &self.setup,
            costs: &self.costs,
            rng: &mut self.rng,
            agenda: &mut self.agenda,
            observer: &mut self.observer,
        }
    }

    /// Moves to the time of the next event.
    pub fn next_event(&mut self) -> Option<Event> {
        let (at, event) = self.agenda.take_next(Time::NEVER)?;
        self.now = at;
        Some(event)
    }
}
