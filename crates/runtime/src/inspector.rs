//! Lets another thread look at a machine between two turns, so that the machine needs no locks.

use mio::Waker;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::Duration;

pub struct Inspector<M> {
    questions: SyncSender<Question<M>>,
    waker: Arc<Waker>,
}

pub type Question<M> = Box<dyn FnOnce(&mut M) + Send>;

impl<M> Inspector<M> {
    pub(crate) fn new(waker: Arc<Waker>) -> (Inspector<M>, Receiver<Question<M>>) {
        let (questions, receiver) = sync_channel(1);
        (Inspector { questions, waker }, receiver)
    }

    /// Gives the machine a turn.
    pub fn wake(&self) {
        self.waker.wake().expect("an eventfd can be written");
    }

    /// Runs `look` on the serving thread. None if that thread is stuck.
    pub fn ask<T: Send + 'static>(
        &self,
        timeout: Duration,
        look: impl FnOnce(&mut M) -> T + Send + 'static,
    ) -> Option<T> {
        let (sender, answer) = sync_channel(1);
        self.questions
            .try_send(Box::new(move |machine| drop(sender.send(look(machine)))))
            .ok()?;
        self.waker.wake().ok()?;
        answer.recv_timeout(timeout).ok()
    }
}
