//! The owner's side of its threads: starting and stopping them, and the memory that they share.

use crate::shift;
use parking_lot::{Condvar, FairMutex, Mutex};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed, Ordering::SeqCst};
use std::sync::mpsc::{Receiver, channel};
use std::sync::{Arc, OnceLock};
use std::task::Waker;
use std::time::Duration;

/// As much as a main thread has, since the same code runs there.
const STACK_BYTES: usize = 8 << 20;

/// What work may take.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Processor time, for each thread.
    pub time: Duration,
    /// Memory, for all threads together.
    pub bytes: usize,
}

/// When the threads run.
#[derive(Clone, Debug)]
pub enum Pace {
    /// Beside their owner, taking turns on one core.
    Free(Driver),
    /// Only within [`Worker::step`]. Each step counts as a millisecond of processor time.
    Stepped {
        /// How many calls of [`must_stop`](crate::must_stop) a step lasts.
        checks: usize,
        /// How long the owner is to wait between steps.
        pause: Duration,
    },
}

/// What free threads need of the real world.
#[derive(Clone, Debug)]
pub struct Driver {
    /// Gives the owner a turn.
    pub waker: Waker,
    /// How much the calling thread has used.
    pub processor_time: fn() -> Duration,
    /// What the calling thread has allocated, less what it has freed.
    pub allocated_bytes: fn() -> usize,
}

/// Why a thread is to stop.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Halt {
    /// Its owner says so.
    Told,
    /// It has had [`Limits::time`].
    Time,
    /// It needs more than [`Limits::bytes_of_one`].
    Memory,
    /// The others have left too little for it to grow to so many bytes.
    Crowded(usize),
}

/// What a thread is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    /// It has work to do.
    Running,
    /// It waits for [`Worker::nudge`].
    Parked,
    /// Its result is there.
    Done,
}

/// All of one owner's threads.
pub struct Crew(Arc<Common>);

/// Memory that is set aside for one thread, and then for its result.
pub struct Place(Arc<Control>);

/// One thread. Dropping this tells it to stop.
pub struct Worker<R> {
    control: Arc<Control>,
    result: Receiver<std::thread::Result<R>>,
}

pub(crate) struct Common {
    pub limits: Limits,
    pub pace: Pace,
    /// What all places have set aside.
    bytes: AtomicUsize,
    pub has_news: AtomicBool,
    /// The free thread whose turn it is holds this.
    pub core: Arc<FairMutex<()>>,
}

pub(crate) struct Control {
    pub common: Arc<Common>,
    bytes: AtomicUsize,
    pub halt: OnceLock<Halt>,
    pub state: Mutex<State>,
    pub has_changed: Condvar,
}

pub(crate) struct State {
    pub status: Status,
    /// It may be on its way to park for something that has happened already.
    pub is_nudged: bool,
    /// Its owner is within [`Worker::step`].
    pub has_step: bool,
    /// Its owner has dropped it, so it waits for nothing on its way out.
    pub is_dismissed: bool,
}

impl Limits {
    /// The most that one thread may have. The rest lets small work go on beside it.
    pub fn bytes_of_one(self) -> usize {
        self.bytes - self.bytes / 16
    }
}

impl Crew {
    /// It has no thread yet.
    pub fn new(limits: Limits, pace: Pace) -> Crew {
        Crew(Arc::new(Common {
            limits,
            pace,
            bytes: AtomicUsize::new(0),
            has_news: AtomicBool::new(false),
            core: Arc::default(),
        }))
    }

    /// None if so many bytes are not free.
    pub fn place(&self, bytes: usize) -> Option<Place> {
        let state = State {
            status: Status::Running,
            is_nudged: false,
            has_step: false,
            is_dismissed: false,
        };
        let control = Control {
            common: self.0.clone(),
            bytes: AtomicUsize::new(0),
            halt: OnceLock::new(),
            state: Mutex::new(state),
            has_changed: Condvar::new(),
        };
        control.grow_to(bytes).then(|| Place(Arc::new(control)))
    }

    /// Whether a free thread has parked or ended since [`Self::clear_news`].
    #[inline]
    pub fn has_news(&self) -> bool {
        self.0.has_news.load(SeqCst)
    }

    /// To be called before looking at the workers.
    pub fn clear_news(&self) {
        self.0.has_news.store(false, SeqCst);
    }

    /// What all places have set aside.
    pub fn bytes(&self) -> usize {
        self.0.bytes.load(Relaxed)
    }
}

impl Place {
    /// Starts a thread, whose input already takes `given_bytes`.
    pub fn start<R: Send + 'static>(
        self,
        given_bytes: usize,
        work: impl FnOnce() -> R + Send + 'static,
    ) -> std::io::Result<Worker<R>> {
        let (control, (sender, result)) = (self.0.clone(), channel());
        let work = move || drop(sender.send(catch_unwind(AssertUnwindSafe(work))));
        let thread = std::thread::Builder::new().name("job".into());
        (thread.stack_size(STACK_BYTES)).spawn(move || shift::run(self.0, given_bytes, work))?;
        Ok(Worker { control, result })
    }
}

impl<R> Worker<R> {
    /// Lets a stepped thread do one step, and waits for that. A free one needs none.
    pub fn step(&self) {
        if let Pace::Stepped { .. } = self.control.common.pace {
            let mut state = self.control.state.lock();
            state.has_step = state.status == Status::Running;
            self.control.has_changed.notify_all();
            (self.control.has_changed).wait_while(&mut state, |it| it.has_step);
        }
    }

    /// What it is doing.
    pub fn status(&self) -> Status {
        self.control.state.lock().status
    }

    /// Ends its present or its next [`park`](crate::park).
    pub fn nudge(&self) {
        let mut state = self.control.state.lock();
        match state.status {
            Status::Parked => state.status = Status::Running,
            _ => state.is_nudged = true,
        }
        self.control.has_changed.notify_all();
    }

    /// It will still have a result.
    pub fn stop(&self) {
        self.control.halt.get_or_init(|| Halt::Told);
        self.nudge();
    }

    /// Gives the result once, when it is [`Status::Done`]. A panic of the thread goes on here.
    pub fn take_result(&self) -> Option<R> {
        let result = self.result.try_recv().ok()?;
        Some(result.unwrap_or_else(|panic| resume_unwind(panic)))
    }
}

impl<R> Drop for Worker<R> {
    fn drop(&mut self) {
        self.stop();
        let mut state = self.control.state.lock();
        state.is_dismissed = true;
        self.control.has_changed.notify_all();
        // Its thread may take a moment to drop what it shares, and when it does must not show in a simulation.
        if let Pace::Stepped { .. } = self.control.common.pace {
            (self.control.has_changed).wait_while(&mut state, |it| it.status != Status::Done);
        }
        if state.status == Status::Done {
            self.control.free();
        }
    }
}

impl Control {
    /// Sets so many bytes aside, unless the others have them.
    pub fn grow_to(&self, bytes: usize) -> bool {
        let more = bytes.saturating_sub(self.bytes.load(Relaxed));
        let add = |all: usize| Some(all + more).filter(|&it| it <= self.common.limits.bytes);
        let has_grown = more > 0
            && self
                .common
                .bytes
                .fetch_update(Relaxed, Relaxed, add)
                .is_ok();
        if has_grown {
            self.bytes.store(bytes, Relaxed);
        }
        more == 0 || has_grown
    }

    fn free(&self) {
        (self.common.bytes).fetch_sub(self.bytes.swap(0, Relaxed), Relaxed);
    }
}

impl Drop for Control {
    fn drop(&mut self) {
        self.free();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stepped_thread_has_let_go_of_everything_once_it_is_dismissed() {
        let (time, shared) = (Duration::from_millis(100), Arc::new(()));
        let pace = Pace::Stepped {
            checks: 1,
            pause: time,
        };
        let (crew, held) = (Crew::new(Limits { time, bytes: 1 }, pace), shared.clone());
        let work = move || {
            std::thread::sleep(time);
            drop(held);
        };
        drop(crew.place(0).unwrap().start(0, work).unwrap());
        assert_eq!(Arc::strong_count(&shared), 1);
    }
}
