//! Keeps requests at the proxy while their master is overloaded (rule: overload-drops-the-given-up).
//!
//! On a link they would wait in line until all their clients had given up, and would then still run. So while clients
//! are giving up, only as many have requests at a master as it answers in a tenth of a second. The newest go next.
//! A master that has answered nothing for half a second is in an outage, and holds nobody back.

use crate::cluster::Cluster;
use crate::commands::plan::Slots;
use crate::hang_ups::dismiss_if_given_up;
use crate::lock;
use crate::map::Node;
use crate::pipeline::Pipeline;
use crate::session::DISMISSED;
use foldhash::HashMap;
use scatterback_client::Error;
use scatterback_protocol::door::SHOWS_A_WAIT;
use scatterback_spec::Command as Entry;
use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::sync::Mutex;
use std::time::Duration;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

/// Answers are counted for this period and the one before.
const PERIOD: Duration = Duration::from_millis(50);
const SILENT_PERIODS: u32 = 10;
/// So many clients may always have requests at one gate's master.
const INSIDE_MIN: usize = 8;
/// The gates work for so many periods after one in which so many clients have given up.
const WARY_PERIODS: u32 = 20;
const GIVEN_UP_MIN: u32 = 4;

/// One thread's.
#[derive(Default)]
pub struct Gates {
    all: RefCell<HashMap<Destination, Rc<Gate>>>,
    period_began: Cell<Option<Instant>>,
    given_up: Cell<u32>,
    wary_periods: Cell<u32>,
}

/// When any thread has last counted an answer. A line of writes may be moving on one of them alone.
#[derive(Default)]
pub struct Answers(Mutex<HashMap<Destination, Instant>>);

type Destination = (Option<Node>, Traffic);

/// Each waits for other things at a master.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Traffic {
    Reads,
    Writes,
    /// Transactions, and requests across slots.
    Compound,
}

#[derive(Default)]
struct Gate {
    /// In this period, and in the one before.
    answered: Cell<[usize; 2]>,
    /// In how many periods it will count as silent.
    lively_periods: Cell<u32>,
    silent_periods: Cell<u32>,
    /// The oldest first.
    waiting: RefCell<VecDeque<(Instant, oneshot::Sender<Pass>)>>,
    inside: Cell<usize>,
}

/// A client has it until all its requests are answered.
pub struct Pass {
    gate: Rc<Gate>,
    /// The gate's, when it was given.
    silent_periods: u32,
}

/// None for a command that goes to no master of its own, or may block.
#[inline]
pub fn gate_for(
    cluster: &Cluster,
    (entry, name, slots): (&Entry, &str, &Slots),
    is_in_transaction: bool,
) -> Option<Destination> {
    match *slots {
        _ if name == "exec" => Some((None, Traffic::Compound)),
        _ if is_in_transaction || entry.timeout.is_some() => None,
        Slots::None => None,
        Slots::One(slot) if entry.writes => Some((cluster.owner(slot), Traffic::Writes)),
        Slots::One(slot) => Some((cluster.owner(slot), Traffic::Reads)),
        Slots::Several => Some((None, Traffic::Compound)),
    }
}

/// It fails if the client gives up meanwhile. One that only hangs up goes on at once, since others wait for it.
pub async fn await_pass(
    pipeline: &Rc<Pipeline>,
    pass: oneshot::Receiver<Pass>,
) -> Result<(), Error> {
    let (seat, client) = (&pipeline.host, pipeline.host.output.client());
    tokio::select! {
        biased;
        () = seat.has_hung_up.wait() => dismiss_if_given_up(pipeline),
        pass = timeout(seat.cluster.timeout / 4, pass) => drop(seat.output.pass.replace(pass.ok().and_then(Result::ok))),
        () = client.ending.wait() => {}
    }
    if client.is_dismissed.is_set() {
        seat.cluster.gates.note_given_up();
        return Err(Error::NoEffect(DISMISSED.into()));
    }
    Ok(())
}

impl Gates {
    /// Fails with what brings the pass later.
    #[inline]
    pub fn enter(&self, to: Destination) -> Result<Pass, oneshot::Receiver<Pass>> {
        let mut all = self.all.borrow_mut();
        let gate = all.entry(to).or_default();
        if self.wary_periods.get() == 0 || gate.has_room() {
            return Ok(gate.pass());
        }
        let (sender, receiver) = oneshot::channel();
        (gate.waiting.borrow_mut()).push_back((Instant::now(), sender));
        Err(receiver)
    }

    /// A client has waited for a reply, and closed.
    pub fn note_given_up(&self) {
        self.given_up.update(|it| it + 1);
    }

    /// Whether clients are giving up, although the master has been in no outage since this pass was given.
    pub fn is_overloaded(&self, pass: Option<&Pass>) -> bool {
        self.wary_periods.get() > 0 && pass.is_some_and(Pass::has_met_no_outage)
    }

    /// It is to be called every few milliseconds while the thread has clients.
    pub fn tick(&self, now: Instant, answers: &Answers) {
        if self.period_began.get().is_some_and(|it| now < it + PERIOD) {
            return;
        }
        self.period_began.set(Some(now));
        self.wary_periods.update(|it| match self.given_up.take() {
            GIVEN_UP_MIN.. => WARY_PERIODS,
            _ => it.saturating_sub(1),
        });
        self.all.borrow_mut().retain(|to, gate| {
            if answers.share(*to, gate.answered.get()[0] > 0, now) {
                gate.lively_periods.update(|it| it.max(SILENT_PERIODS - 2));
            }
            (gate.waiting.borrow_mut()).retain(|it| !it.1.is_closed());
            gate.let_in(self.wary_periods.get() == 0);
            gate.answered.update(|[last, _]| [0, last]);
            gate.lively_periods.update(|it| it.saturating_sub(1));
            let is_silent = gate.lively_periods.get() == 0;
            gate.silent_periods
                .update(|it| it.wrapping_add(is_silent.into()));
            gate.inside.get() > 0 || gate.lively_periods.get() > 0
        });
    }
}

impl Answers {
    /// Returns whether there has been one lately.
    fn share(&self, from: Destination, has_new: bool, now: Instant) -> bool {
        let mut all = lock(&self.0);
        all.retain(|_, at| now < *at + 2 * PERIOD);
        all.extend(has_new.then_some((from, now)));
        all.contains_key(&from)
    }
}

impl Gate {
    fn has_room(&self) -> bool {
        let answered: usize = self.answered.get().iter().sum();
        self.lively_periods.get() == 0 || self.inside.get() < answered.max(INSIDE_MIN)
    }

    fn pass(self: &Rc<Gate>) -> Pass {
        self.inside.update(|it| it + 1);
        Pass {
            gate: self.clone(),
            silent_periods: self.silent_periods.get(),
        }
    }

    fn let_in(self: &Rc<Gate>, all: bool) {
        let mut waiting = self.waiting.borrow_mut();
        while let Some((since, _)) = waiting.front().filter(|_| all || self.has_room()) {
            let next = match since.elapsed() < SHOWS_A_WAIT {
                true => waiting.pop_front(),
                false => waiting.pop_back(),
            };
            if let Some((_, sender)) = next.filter(|it| !it.1.is_closed()) {
                _ = sender.send(self.pass());
            }
        }
    }
}

impl Pass {
    fn has_met_no_outage(&self) -> bool {
        self.gate.lively_periods.get() > 0 && self.gate.silent_periods.get() == self.silent_periods
    }

    pub fn note_answer(self) {
        self.gate.answered.update(|[this, last]| [this + 1, last]);
        self.gate.lively_periods.set(SILENT_PERIODS);
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        let gate = &self.gate;
        gate.inside.update(|it| it - 1);
        gate.let_in(false);
    }
}
