//! A thread's own side: it takes turns with the others, and finds out when it is to stop.
//!
//! On any other thread, these functions do nothing.

use crate::crew::{Control, Halt, Pace, Status};
use parking_lot::{ArcMutexGuard, RawFairMutex};
use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

/// A free thread passes the core on after this long.
const TURN: Duration = Duration::from_micros(500);
/// One long step, such as a sort, must not hold up the others. They then use a further core.
const CORE_WAIT_MAX: Duration = Duration::from_millis(10);
/// So many checks take tens of microseconds.
const CHECKS_PER_LOOK_AT_CLOCK: usize = 16;

thread_local! {
    static SHIFT: RefCell<Option<Shift>> = const { RefCell::new(None) };
}

struct Shift {
    control: Arc<Control>,
    given_bytes: usize,
    noted_bytes: usize,
    checks: usize,
    steps: u64,
    turn_began: Instant,
    core: Option<ArcMutexGuard<RawFairMutex, ()>>,
}

pub(crate) fn run(control: Arc<Control>, given_bytes: usize, work: impl FnOnce()) {
    let mut shift = Shift {
        control,
        given_bytes,
        noted_bytes: 0,
        checks: 0,
        steps: 0,
        turn_began: Instant::now(),
        core: None,
    };
    shift.await_turn();
    SHIFT.set(Some(shift));
    work();
    with_shift(|it| it.end_turn(Status::Done));
}

/// Work calls this every few microseconds. It may wait for the thread's next turn.
pub fn must_stop() -> bool {
    with_shift(Shift::check).flatten().is_some()
}

/// Why this thread is to stop, if it is.
pub fn halt() -> Option<Halt> {
    with_shift(|it| it.control.halt.get().copied()).flatten()
}

/// Says how much the work knows itself to have allocated. A stepped thread has no other measure.
pub fn note_bytes(bytes: usize) {
    with_shift(|it| it.noted_bytes = bytes);
}

/// Sets aside the memory for one large allocation. False if the thread is to stop instead.
pub fn will_allocate(bytes: usize) -> bool {
    with_shift(|it| it.check_memory(bytes));
    halt().is_none()
}

/// Waits for a [nudge](crate::Worker::nudge).
pub fn park() {
    with_shift(|it| {
        it.end_turn(Status::Parked);
        it.await_turn();
    });
}

fn with_shift<R>(use_it: impl FnOnce(&mut Shift) -> R) -> Option<R> {
    SHIFT.with_borrow_mut(|it| it.as_mut().map(use_it))
}

impl Shift {
    fn check(&mut self) -> Option<Halt> {
        self.check_memory(0);
        self.checks += 1;
        let (is_turn_over, time) = match &self.control.common.pace {
            Pace::Stepped { checks, .. } if self.checks.is_multiple_of(*checks) => {
                self.steps += 1;
                (true, Duration::from_millis(self.steps))
            }
            Pace::Free(driver) if self.checks.is_multiple_of(CHECKS_PER_LOOK_AT_CLOCK) => {
                (self.turn_began.elapsed() >= TURN, (driver.processor_time)())
            }
            _ => (false, Duration::ZERO),
        };
        if time > self.control.common.limits.time {
            self.control.halt.get_or_init(|| Halt::Time);
        } else if is_turn_over {
            self.end_turn(Status::Running);
            self.await_turn();
        }
        self.control.halt.get().copied()
    }

    fn check_memory(&self, more: usize) {
        let Control { common, halt, .. } = &*self.control;
        let allocated = match &common.pace {
            Pace::Free(driver) => (driver.allocated_bytes)(),
            Pace::Stepped { .. } => self.noted_bytes,
        };
        let bytes = (self.given_bytes + allocated).saturating_add(more);
        if bytes > common.limits.bytes_of_one() {
            halt.get_or_init(|| Halt::Memory);
        } else if halt.get().is_none() && !self.control.grow_to(bytes) {
            halt.get_or_init(|| Halt::Crowded(bytes));
        }
    }

    fn end_turn(&mut self, status: Status) {
        self.core = None;
        let mut state = self.control.state.lock();
        if status != Status::Parked || !std::mem::take(&mut state.is_nudged) {
            state.status = status;
        }
        state.has_step = false;
        drop(state);
        self.control.has_changed.notify_all();
        if let (Pace::Free(driver), true) = (&self.control.common.pace, status != Status::Running) {
            self.control.common.has_news.store(true, SeqCst);
            driver.waker.wake_by_ref();
        }
    }

    fn await_turn(&mut self) {
        let control = &*self.control;
        let is_free = matches!(control.common.pace, Pace::Free(_));
        control
            .has_changed
            .wait_while(&mut control.state.lock(), |it| {
                !it.is_dismissed && (it.status == Status::Parked || !is_free && !it.has_step)
            });
        if is_free {
            self.core = control.common.core.try_lock_arc_for(CORE_WAIT_MAX);
            self.turn_began = Instant::now();
        }
    }
}
