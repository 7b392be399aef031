//! A side port's questions to the witnesses, and what their answers confirm (rule: side-ports-only-read).
//!
//! It asks only the head's three backups, only by datagram, and never twice. Whatever else it takes is the master's job.

use scatterback_probes::Mutant;
use scatterback_protocol::lease::Confirm;
use scatterback_protocol::message::{Message, ToBackup, ToMaster};
use scatterback_protocol::side::{Permit, SideOutbox};
use scatterback_protocol::{Backoff, COPIES, ClusterId, Time};
use std::collections::VecDeque;
use std::time::Duration;

/// On a long link, a read thus waits a fraction of a round trip for its question to leave.
const OWED_MAX: usize = 4;
/// A witness takes a few microseconds for an answer, and has other masters too. So each further side port makes all
/// wait this much longer between their rounds.
const GAP: Duration = Duration::from_micros(15);
/// So many rounds make up for one that was late.
const ROUNDS_PER_SETBACK: u32 = 100;
const REST_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Rounds {
    /// The last that it has seen. It names whom to ask.
    permit: Option<Permit>,
    /// The ticket of the last question, and those that some witness has yet to answer.
    asked: Time,
    owed: VecDeque<Time>,
    answers: [Option<Answer>; COPIES],
    gap: Duration,
    rests_until: Time,
    /// The rounds that would make up for its setbacks.
    debt: u32,
}

#[derive(Clone, Copy)]
struct Answer {
    ticket: Time,
    reading: u64,
    heard_at: Time,
}

impl Rounds {
    /// Only a question that has yet to be sent reaches it.
    pub fn next_ticket(&self) -> Time {
        if Mutant::SidePortUsesOldAnswers.is_on() && self.answered() > Time(0) {
            return self.answered();
        }
        self.asked + Duration::from_nanos(1)
    }

    pub fn is_resting(&self, now: Time) -> bool {
        now < self.rests_until
    }

    pub fn can_ask(&self) -> bool {
        self.permit.is_some_and(|it| it.patience.is_some())
    }

    pub fn set_company(&mut self, count: usize) {
        self.gap = GAP * (count as u32).saturating_sub(1);
    }

    /// Takes the present permit. Returns false if the questions so far were for other witnesses.
    pub fn follow(&mut self, permit: Option<Permit>) -> bool {
        let names = |it: Option<Permit>| it.map(|it| (it.cluster, it.log, it.witnesses));
        let is_same = names(std::mem::replace(&mut self.permit, permit)) == names(permit);
        if !is_same {
            (self.answers, self.owed) = Default::default();
        }
        is_same
    }

    /// When it may ask about that ticket.
    pub fn ask_at(&self, wanted: Time) -> Time {
        match wanted > self.asked && self.owed.len() < OWED_MAX && self.can_ask() {
            true => self.asked + self.gap,
            false => Time::NEVER,
        }
    }

    pub fn ask(&mut self, now: Time, out: &mut SideOutbox) {
        let Some(permit) = &self.permit else { return };
        self.asked = now.max(self.asked + Duration::from_nanos(1));
        self.owed.push_back(self.asked);
        out.questions.extend(permit.witnesses.map(|it| {
            let question = Confirm {
                log: permit.log,
                incarnation: it.incarnation,
                ticket: self.asked.0,
                is_datagram: true,
                brief: None,
                is_trial: false,
            };
            (it.addr, permit.cluster, ToBackup::Confirm(question).into())
        }));
    }

    pub fn hear(&mut self, now: Time, cluster: ClusterId, message: Message) {
        let (Message::Master(ToMaster::Confirmed { question, clock }), Some(permit)) =
            (message, &self.permit)
        else {
            return;
        };
        let ticket = Time(question.ticket);
        if (cluster, question.log) == (permit.cluster, permit.log)
            && self.owed.contains(&ticket)
            && let Some(place) =
                (permit.witnesses.iter()).position(|it| it.incarnation == question.incarnation)
            && self.answers[place].is_none_or(|it| it.ticket < ticket)
        {
            self.answers[place] = Some(Answer {
                ticket,
                reading: clock,
                heard_at: now,
            });
            let answered = self.answered();
            while self.owed.pop_front_if(|it| *it <= answered).is_some() {
                self.debt = self.debt.saturating_sub(1);
            }
        }
    }

    /// The newest ticket that all have answered.
    pub fn answered(&self) -> Time {
        let mut tickets = self.answers.map(|it| it.map_or(Time(0), |it| it.ticket));
        tickets.sort_unstable();
        tickets[usize::from(Mutant::SidePortHearsTwo.is_on())]
    }

    /// Whether their clocks show that this node has hidden no pause.
    pub fn are_in_step(&self, permit: &Permit) -> bool {
        let is_in_step = |(place, it): (usize, &Option<Answer>)| {
            it.is_none_or(|it| {
                let (least, most) = permit.expected(place, (it.ticket, it.heard_at));
                (least..=most).contains(&it.reading)
            })
        };
        self.answers.iter().enumerate().all(is_in_step) || Mutant::SidePortIgnoresClocks.is_on()
    }

    /// When the oldest question has waited too long.
    pub fn late_at(&self) -> Time {
        self.owed
            .front()
            .map_or(Time::NEVER, |&it| it + self.patience())
    }

    /// Leaves all reads to the master for a while.
    pub fn give_up(&mut self, now: Time) {
        let pauses = Backoff {
            first: self.patience(),
            longest: REST_MAX,
        };
        self.rests_until = now + pauses.pause(self.debt / ROUNDS_PER_SETBACK);
        self.debt = (self.debt + ROUNDS_PER_SETBACK).min(10 * ROUNDS_PER_SETBACK);
        // The master may have other witnesses by then.
        self.follow(None);
    }

    fn patience(&self) -> Duration {
        self.permit.and_then(|it| it.patience).unwrap_or_default()
    }
}
