//! A thread owns the time of its next turn: when it wants one, and until when it is busy.

use super::Id;
use super::agenda::Event;
use super::context::Context;
use scatterback_protocol::Time;

pub(crate) struct Thread {
    id: Id,
    /// Makes the event that gives this thread a turn.
    turn: fn(Id) -> Event,
    busy_until: Time,
    wanted_at: Time,
    /// The time of the event that counts. The agenda may still hold later ones, which are ignored.
    scheduled_at: Time,
}

impl Thread {
    pub fn new(id: Id, turn: fn(Id) -> Event, now: Time) -> Thread {
        Thread {
            id,
            turn,
            busy_until: now,
            wanted_at: Time::NEVER,
            scheduled_at: Time::NEVER,
        }
    }

    /// Asks for a turn at this time, or as soon after it as the thread can take one.
    pub fn wake(&mut self, cx: &mut Context, at: Time) {
        self.want(at);
        self.schedule(cx);
    }

    /// Notes a wish for a turn, which [`schedule`](Self::schedule) later puts on the agenda.
    pub fn want(&mut self, at: Time) {
        self.wanted_at = self.wanted_at.min(at);
    }

    pub fn forget_wishes(&mut self) {
        self.wanted_at = Time::NEVER;
    }

    pub fn busy_until(&self) -> Time {
        self.busy_until
    }

    pub fn set_busy_until(&mut self, until: Time) {
        self.busy_until = until;
    }

    pub fn schedule(&mut self, cx: &mut Context) {
        let at = self.wanted_at.max(self.busy_until);
        if at < self.scheduled_at {
            self.scheduled_at = at;
            cx.schedule(at - cx.now, (self.turn)(self.id));
        }
    }

    /// One of this thread's events has come. Returns whether the thread is to take a turn now.
    pub fn begin_turn(&mut self, cx: &mut Context) -> bool {
        if self.scheduled_at > cx.now {
            return false;
        }
        self.scheduled_at = Time::NEVER;
        let is_due = cx.now >= self.wanted_at.max(self.busy_until);
        if !is_due {
            self.schedule(cx);
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::world::context::Bench;

    fn turns(bench: &mut Bench, thread: &mut Thread) -> Vec<Time> {
        let mut turns = Vec::new();
        while bench.next_event().is_some() {
            if thread.begin_turn(&mut bench.context()) {
                thread.forget_wishes();
                turns.push(bench.now);
            }
        }
        turns
    }

    #[test]
    fn several_wishes_make_one_turn_at_the_earliest() {
        let (mut bench, mut thread) = (Bench::new(), Thread::new(0, Event::Turn, Time(0)));
        for at in [30, 10, 20] {
            thread.wake(&mut bench.context(), Time(at));
        }
        assert_eq!(turns(&mut bench, &mut thread), [Time(10)]);
    }

    #[test]
    fn a_stall_puts_off_a_turn_that_was_already_scheduled() {
        let (mut bench, mut thread) = (Bench::new(), Thread::new(0, Event::Turn, Time(0)));
        thread.wake(&mut bench.context(), Time(10));
        thread.set_busy_until(Time(50));
        assert_eq!(turns(&mut bench, &mut thread), [Time(50)]);
    }
}
