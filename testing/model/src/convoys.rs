//! Each request of a convoy counts once, in one order, and only if its client may be told so
//! (rule: convoys-are-serial).
//!
//! Two clients each add one to a key of another master, under `ONCE`, and are told the sum. A request first goes to
//! its own home, where it runs alone or is sent on to the one where convoys form. Any attempt may be refused for
//! having waited, any connection may break while its attempt goes on, and a door may settle at any time.
//! [`trades`](crate::trades) has the locks and promises of one trade, so here that only has the key or loses it.

use stateright::{Model, Property};

pub const SERIAL_AND_ONCE: &str =
    "each request has counted at most once, and the clients' answers fit the key";
pub const TOGETHER: &str = "both requests can be answered from one convoy";

const CLIENTS: usize = 2;
const ATTEMPTS_MAX: u8 = 3;
/// The places of receipts.
const OWN: usize = 0;
const MEETING: usize = 1;

#[derive(Clone, Copy, Debug)]
pub struct Convoys {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// Each rider runs on the copy as it was lent.
    RiderSeesNoEarlierWrite,
    /// The convoy is decided although one of its riders has got a receipt since its run.
    IgnoresReceipt,
    /// Or although one of them has been refused since.
    KeepsRefused,
    /// Or with only the other riders' receipts, and all the writes.
    DropsOnlyTheReceipt,
    /// Each rider saves its receipt when it is answered, and not with the verdict.
    ReceiptsComeLater,
    /// A rider can be refused between the verdict and its answer.
    RefusesArrived,
    /// A door goes to another home while an earlier attempt is in doubt.
    MovesInDoubt,
    /// The convoy is decided although it has lost the key.
    IgnoresLostKey,
}

/// A request's sum, or None if it has not run and never will.
type Answer = Option<u8>;

#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct State {
    value: u8,
    /// How often each request has counted.
    counted: [u8; CLIENTS],
    doors: [Door; CLIENTS],
    receipts: [[Option<Answer>; CLIENTS]; 2],
    attempts: Vec<Attempt>,
    convoy: Option<Convoy>,
    largest: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Door {
    home: usize,
    sent: u8,
    /// The attempt whose reply it waits for.
    awaited: Option<u8>,
    in_doubt: bool,
    answer: Option<Answer>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Attempt {
    client: usize,
    number: u8,
    home: usize,
    /// The sum, once its convoy has been decided.
    arrived: Option<u8>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct Convoy {
    copy: u8,
    has_key: bool,
    /// Those that have run, with their sums.
    riders: Vec<(Attempt, u8)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Send(usize),
    LoseConnection(usize),
    /// The door asks for the receipt, and leaves one if there is none.
    Settle(usize),
    /// These are for the attempt at this place.
    RunAlone(usize),
    SendOn(usize),
    Refuse(usize),
    Ride(usize),
    Answer(usize),
    Borrow,
    LoseKey,
    Decide,
    Abort,
    /// The home of the convoys loses all that is not in its log.
    Crash,
}

impl Model for Convoys {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([Borrow, LoseKey, Decide, Abort, Crash]);
        steps.extend((0..CLIENTS).flat_map(|it| [Send(it), LoseConnection(it), Settle(it)]));
        let of = |it| [RunAlone(it), SendOn(it), Refuse(it), Ride(it), Answer(it)];
        steps.extend((0..state.attempts.len()).flat_map(of));
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let (mut it, has) = (before.clone(), |flaw| self.flaw == Some(flaw));
        let only_if = |condition: bool| condition.then_some(());
        let receipt = |of: Attempt| before.receipts[of.home][of.client];
        match step {
            Step::Send(client) => {
                let door = &mut it.doors[client];
                only_if(
                    door.answer.is_none() && door.awaited.is_none() && door.sent < ATTEMPTS_MAX,
                )?;
                (door.sent, door.awaited) = (door.sent + 1, Some(door.sent));
                it.attempts.push(Attempt {
                    client,
                    number: door.sent - 1,
                    home: door.home,
                    arrived: None,
                });
            }
            Step::LoseConnection(client) => {
                it.doors[client].awaited.take()?;
                it.doors[client].in_doubt = true;
            }
            Step::Settle(client) => {
                only_if(it.doors[client].answer.is_none() && it.doors[client].awaited.is_none())?;
                it.doors[client].answer = Some(it.settle(client));
            }
            Step::RunAlone(at) => {
                let attempt = it.attempts.remove(at);
                only_if(
                    attempt.arrived.is_none()
                        && receipt(attempt).is_none()
                        && !it.is_aboard(attempt),
                )?;
                // It may be the older trade.
                it.convoy.iter_mut().for_each(|it| it.has_key = false);
                it.value += 1;
                it.counted[attempt.client] += 1;
                it.receipts[attempt.home][attempt.client] = Some(Some(it.value));
                it.tell(attempt, Some(it.value));
            }
            Step::SendOn(at) => {
                let Attempt {
                    client,
                    number,
                    home,
                    ..
                } = it.attempts.remove(at);
                only_if(home == OWN)?;
                it.doors[client].awaited.take_if(|it| *it == number)?;
                let must_settle = it.doors[client].in_doubt && !has(Flaw::MovesInDoubt);
                match must_settle.then(|| it.settle(client)).flatten() {
                    Some(sum) => it.doors[client].answer = Some(Some(sum)),
                    None => (it.doors[client].home, it.doors[client].in_doubt) = (MEETING, false),
                }
            }
            Step::Refuse(at) => {
                let attempt = it.attempts.remove(at);
                only_if(attempt.arrived.is_none() || has(Flaw::RefusesArrived))?;
                // Its door believes that, and may pass it on.
                match it.doors[attempt.client].in_doubt {
                    true => {
                        _ = it.doors[attempt.client]
                            .awaited
                            .take_if(|it| *it == attempt.number)
                    }
                    false => it.tell(attempt, None),
                }
            }
            Step::Ride(at) => {
                let attempt = it.attempts[at];
                only_if(
                    attempt.home == MEETING
                        && attempt.arrived.is_none()
                        && receipt(attempt).is_none(),
                )?;
                let convoy = it.convoy.as_mut()?;
                only_if(convoy.riders.iter().all(|it| it.0.client != attempt.client))?;
                let earlier = convoy
                    .riders
                    .last()
                    .filter(|_| !has(Flaw::RiderSeesNoEarlierWrite));
                convoy
                    .riders
                    .push((attempt, earlier.map_or(convoy.copy, |it| it.1) + 1));
            }
            Step::Answer(at) => {
                let attempt = it.attempts.remove(at);
                let answer = attempt.arrived.map(Some).or(receipt(attempt))?;
                it.receipts[attempt.home][attempt.client].get_or_insert(answer);
                it.tell(attempt, answer);
            }
            Step::Borrow => {
                only_if(it.convoy.is_none())?;
                let (copy, riders) = (it.value, Vec::new());
                it.convoy = Some(Convoy {
                    copy,
                    has_key: true,
                    riders,
                });
            }
            Step::LoseKey => it.convoy.as_mut()?.has_key = false,
            Step::Decide => {
                let Convoy {
                    has_key, riders, ..
                } = it.convoy.take()?;
                only_if(has_key || has(Flaw::IgnoresLostKey))?;
                (it.value, it.largest) = (riders.last()?.1, it.largest.max(riders.len()));
                for (rider, sum) in riders {
                    let present = it.attempts.iter_mut().find(|it| **it == rider);
                    let is_dropped = present.is_none() && has(Flaw::DropsOnlyTheReceipt);
                    only_if(present.is_some() || has(Flaw::KeepsRefused) || is_dropped)?;
                    only_if(receipt(rider).is_none() || has(Flaw::IgnoresReceipt))?;
                    present.into_iter().for_each(|it| it.arrived = Some(sum));
                    it.counted[rider.client] += u8::from(!is_dropped);
                    if !has(Flaw::ReceiptsComeLater) && !is_dropped {
                        it.receipts[MEETING][rider.client].get_or_insert(Some(sum));
                    }
                }
            }
            Step::Abort => _ = it.convoy.take()?,
            Step::Crash => {
                it.convoy = None;
                it.attempts.retain(|it| it.home == OWN);
                for door in it.doors.iter_mut().filter(|it| it.home == MEETING) {
                    door.in_doubt |= door.awaited.take().is_some();
                }
            }
        }
        Some(it)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(SERIAL_AND_ONCE, |_, it| {
                let answers = it.doors.each_ref().map(|it| it.answer);
                let fits = |client: usize| match answers[client] {
                    None => it.counted[client] <= 1,
                    Some(None) => it.counted[client] == 0,
                    Some(Some(sum)) => it.counted[client] == 1 && sum <= it.value,
                };
                (0..CLIENTS).all(fits)
                    && it.value == it.counted.iter().sum::<u8>()
                    && (answers[0] != answers[1] || answers[0].flatten().is_none())
            }),
            Property::<Self>::sometimes(TOGETHER, |_, it| {
                it.largest == CLIENTS && it.doors.iter().all(|it| it.answer.flatten().is_some())
            }),
        ]
    }
}

impl State {
    fn settle(&mut self, client: usize) -> Answer {
        *self.receipts[self.doors[client].home][client].get_or_insert(None)
    }

    fn tell(&mut self, attempt: Attempt, answer: Answer) {
        let door = &mut self.doors[attempt.client];
        if door.awaited.take_if(|it| *it == attempt.number).is_some() {
            door.answer = Some(answer);
        }
    }

    fn is_aboard(&self, attempt: Attempt) -> bool {
        (self.convoy.iter()).any(|it| it.riders.iter().any(|it| it.0 == attempt))
    }
}
