//! The *answering thread*, which does nothing but tell masters and clients that a log is not sealed here.
//!
//! A busy node gets three such questions for each read that it serves. Here they wait behind no append and no
//! disk (journal/port-threads.md). The two threads share the backup half, and each
//! holds it only while it computes. So an answer is exactly what the one thread would have given.

use crate::notes::Notes;
use scatterback_protocol::machine::{Input, Machine, Outbox};
use scatterback_protocol::{Clock, ClusterId, LogId, Time};
use std::sync::{Arc, Mutex, MutexGuard};

/// The other thread usually lets go within microseconds, and a sleep would take far longer.
const TRIES_AWAKE: usize = 2000;

/// One thread's hold on a machine that two use.
pub struct Shared<M> {
    inner: Arc<Mutex<Inner<M>>>,
    /// Only one of them polls it.
    takes_turns: bool,
}

struct Inner<M> {
    machine: M,
    /// They are made before the other thread can answer from what they record.
    notes: Option<Notes>,
    failure: Option<String>,
}

impl<M: Machine> Shared<M> {
    pub fn new(machine: M, notes: Option<Notes>) -> Shared<M> {
        let inner = Inner {
            machine,
            notes,
            failure: None,
        };
        Shared {
            inner: Arc::new(Mutex::new(inner)),
            takes_turns: true,
        }
    }

    pub fn for_answering(&self) -> Shared<M> {
        Shared {
            inner: self.inner.clone(),
            takes_turns: false,
        }
    }

    fn lock(&self) -> MutexGuard<'_, Inner<M>> {
        for _ in 0..TRIES_AWAKE {
            match self.inner.try_lock() {
                Ok(inner) => return inner,
                Err(_) => std::hint::spin_loop(),
            }
        }
        self.inner.lock().expect("no thread panics")
    }

    fn act<T>(&self, out: &mut Outbox, act: impl FnOnce(&mut M, &mut Outbox) -> T) -> T {
        let inner = &mut *self.lock();
        let result = act(&mut inner.machine, out);
        for change in out.notes.drain(..) {
            if let Some(Err(error)) = inner.notes.as_mut().map(|it| it.apply(change)) {
                inner.failure = Some(error.to_string());
            }
        }
        if let Some(failure) = &inner.failure {
            out.messages.clear();
            out.exit = Some(Err(failure.clone()));
        }
        result
    }
}

impl<M: Machine> Machine for Shared<M> {
    fn handle(&mut self, now: Time, input: Input, out: &mut Outbox) {
        self.act(out, |it, out| it.handle(now, input, out))
    }

    fn poll(&mut self, clock: Clock, out: &mut Outbox) -> Time {
        match self.takes_turns {
            true => self.act(out, |it, out| it.poll(clock, out)),
            false => Time::NEVER,
        }
    }

    fn wants_turn(&self) -> bool {
        self.takes_turns && self.lock().machine.wants_turn()
    }

    fn vouches(&self, log: LogId, incarnation: LogId) -> bool {
        self.lock().machine.vouches(log, incarnation)
    }

    fn cluster(&self) -> ClusterId {
        self.lock().machine.cluster()
    }
}
