//! Threads for work that may block.

use crate::{clock, spin};
use mio::Waker;
use scatterback_protocol::machine::Input;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

/// A thread that does one job at a time. Its queue is bounded by the machine, which awaits each
/// result.
pub struct Worker<Job>(Sender<(Job, Duration)>);

/// The way back to the serving thread.
#[derive(Clone)]
pub struct Results {
    pub sender: Sender<Input>,
    pub waker: Arc<Waker>,
}

impl<Job: Send + 'static> Worker<Job> {
    pub fn start(
        name: &str,
        results: Results,
        mut work: impl FnMut(Job) -> Input + Send + 'static,
    ) -> io::Result<Self> {
        let (sender, jobs) = channel();
        std::thread::Builder::new()
            .name(name.into())
            .spawn(move || {
                let mut awake_for = Duration::ZERO;
                while let Some((job, then_awake_for)) = next(&jobs, awake_for) {
                    awake_for = then_awake_for;
                    if results.sender.send(work(job)).is_ok() {
                        results.waker.wake().expect("an eventfd can be written");
                    }
                }
            })?;
        Ok(Worker(sender))
    }

    pub fn give(&self, job: Job) {
        self.give_and_keep_awake(job, Duration::ZERO);
    }

    /// After this job the thread waits awake for so long, in case another follows.
    pub fn give_and_keep_awake(&self, job: Job, time: Duration) {
        self.0
            .send((job, time))
            .expect("a worker runs until it is dropped");
    }
}

fn next<T>(jobs: &Receiver<T>, awake_for: Duration) -> Option<T> {
    let began = clock::now();
    while spin::has_core(began) && clock::now() < began + awake_for {
        if let Ok(job) = jobs.try_recv() {
            return Some(job);
        }
        spin::give_way();
    }
    jobs.recv().ok()
}
