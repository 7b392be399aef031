//! Threads for work that may block.

use mio::Waker;
use scatterback_protocol::machine::Input;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Sender, channel};

/// A thread that does one job at a time. Its queue is bounded by the machine, which awaits each
/// result.
pub struct Worker<Job>(Sender<Job>);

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
                for job in jobs {
                    if results.sender.send(work(job)).is_ok() {
                        results.waker.wake().expect("an eventfd can be written");
                    }
                }
            })?;
        Ok(Worker(sender))
    }

    pub fn give(&self, job: Job) {
        self.0.send(job).expect("a worker runs until it is dropped");
    }
}
