//! Virtual time. Each thread that starts a scene has a world of its own, and drives it whenever it waits.
//!
//! A world has proxies, and threads that it has spawned. Only one of them runs at a time, and work takes no time.
//! So a scene is written with calls that block, and a busy machine cannot change its course.

use std::any::Any;
use std::cell::{OnceCell, RefCell};
use std::collections::{BTreeSet, VecDeque};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::rc::{Rc, Weak};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Wake, Waker};
use std::thread::Thread;
use std::time::Duration;

/// What it takes for one party to act on what another has done.
const HOP: Duration = Duration::from_micros(25);
/// That of tokio's timers.
const TICK: Duration = Duration::from_millis(1);
/// A scene that lasts longer is stuck.
const LIFE: Duration = Duration::from_secs(600);

/// A proxy.
pub trait Process {
    /// Whether something has come for it.
    fn is_woken(&self) -> bool;
    fn run(&self);
}

struct World {
    driver: Thread,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    now: Duration,
    threads: Vec<Thread>,
    /// None while the driver runs.
    running: Option<usize>,
    woken: VecDeque<usize>,
    alarms: BTreeSet<(Duration, usize)>,
    panic: Option<Box<dyn Any + Send>>,
    has_ended: bool,
}

/// The driver has no number.
struct Member(Arc<World>, Option<usize>);

thread_local! {
    static MEMBER: OnceCell<Arc<Member>> = const { OnceCell::new() };
    static END: OnceCell<End> = const { OnceCell::new() };
    static PROCESSES: RefCell<Vec<Weak<dyn Process>>> = RefCell::default();
}

/// Ends a world's threads with its driver.
struct End(Arc<World>);

#[derive(Clone, Copy)]
pub struct Instant(Duration);

/// For two.
#[derive(Default)]
pub struct Barrier(Mutex<usize>);

impl Instant {
    pub fn now() -> Instant {
        Instant(now())
    }

    pub fn elapsed(self) -> Duration {
        now() - self.0
    }
}

impl Barrier {
    pub fn wait(&self) {
        let arrivals = || self.0.lock().unwrap();
        let all = *arrivals() / 2 * 2 + 2;
        *arrivals() += 1;
        while *arrivals() < all {
            sleep(TICK);
        }
    }
}

/// Since the world began.
pub fn now() -> Duration {
    member().0.state().now
}

pub fn sleep(time: Duration) {
    wait::<()>(Some(time), |_| Poll::Pending);
}

/// No two of a scene's writes have the same date.
pub fn spend_a_moment() {
    member().0.state().now += Duration::from_micros(2);
}

/// Each party that has something to do gets a turn.
pub fn take_turns() {
    sleep(HOP)
}

/// Blocks until `poll` is ready. None if that takes longer than `patience`.
pub fn wait<T>(
    patience: Option<Duration>,
    mut poll: impl FnMut(&mut Context) -> Poll<T>,
) -> Option<T> {
    let (member, end) = (member(), patience.map_or(Duration::MAX, |it| now() + it));
    let (world, waker) = (&member.0, Waker::from(member.clone()));
    loop {
        if let Poll::Ready(result) = poll(&mut Context::from_waker(&waker)) {
            return Some(result);
        } else if now() >= end {
            return None;
        }
        match member.1 {
            None => world.step(end),
            Some(number) => {
                world.state().alarms.insert((end, number));
                world.hand_back();
                world.await_turn(number);
                world.state().alarms.remove(&(end, number));
            }
        }
    }
}

/// Its panic is passed on to the driver.
pub fn spawn(run: impl FnOnce() + Send + 'static) {
    let world = member().0.clone();
    let (mut state, shared) = (world.state(), world.clone());
    let number = state.threads.len();
    let thread = std::thread::spawn(move || {
        MEMBER.with(|it| drop(it.set(Member(shared.clone(), Some(number)).into())));
        let result = catch_unwind(AssertUnwindSafe(|| {
            shared.await_turn(number);
            run()
        }));
        shared.state().panic = result.err();
        shared.hand_back();
    });
    state.threads.push(thread.thread().clone());
    state.woken.push_back(number);
}

/// It runs until it is dropped.
pub fn adopt(process: &Rc<impl Process + 'static>) {
    let process = Rc::downgrade(process);
    PROCESSES.with_borrow_mut(|all| all.push(process));
}

fn member() -> Arc<Member> {
    let begin = || {
        let (driver, state) = (std::thread::current(), Mutex::default());
        let world = Arc::new(World { driver, state });
        END.with(|it| drop(it.set(End(world.clone()))));
        fastrand::seed(1);
        Member(world, None).into()
    };
    MEMBER.with(|it| it.get_or_init(begin).clone())
}

impl World {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap()
    }

    fn step(&self, end: Duration) {
        assert!(now() < LIFE, "the scene is stuck");
        let processes = PROCESSES.with_borrow_mut(|all| {
            all.retain(|it| it.strong_count() > 0);
            Vec::from_iter(all.iter().filter_map(Weak::upgrade))
        });
        let mut state = self.state();
        let pause = match state.woken.is_empty() && !processes.iter().any(|it| it.is_woken()) {
            true => TICK,
            false => HOP,
        };
        let alarm = state.alarms.first().map_or(end, |it| it.0);
        state.now = (state.now + pause).min(alarm.min(end).max(state.now));
        while let Some(&(at, number)) = state.alarms.first()
            && at <= state.now
        {
            state.alarms.pop_first();
            state.wake(number);
        }
        let woken = std::mem::take(&mut state.woken);
        drop(state);
        woken.into_iter().for_each(|it| self.hand_to(it));
        processes.iter().for_each(|it| it.run());
    }

    fn hand_to(&self, number: usize) {
        self.state().running = Some(number);
        self.state().threads[number].unpark();
        while self.state().running.is_some() {
            std::thread::park();
        }
        let panic = self.state().panic.take();
        if let Some(panic) = panic {
            resume_unwind(panic);
        }
    }

    fn hand_back(&self) {
        self.state().running = None;
        self.driver.unpark();
    }

    fn await_turn(&self, number: usize) {
        while self.state().running != Some(number) {
            if self.state().has_ended {
                resume_unwind(Box::new(()));
            }
            std::thread::park();
        }
    }
}

impl State {
    fn wake(&mut self, number: usize) {
        if !self.woken.contains(&number) {
            self.woken.push_back(number);
        }
    }
}

impl Wake for Member {
    /// The driver looks after each step anyway. A thread that is not waiting has no alarm.
    fn wake(self: Arc<Self>) {
        let mut state = self.0.state();
        let is_waiting = |number: &usize| state.alarms.iter().any(|it| it.1 == *number);
        if let Some(number) = self.1.filter(is_waiting) {
            state.alarms.retain(|it| it.1 != number);
            state.wake(number);
        }
    }
}

impl Drop for End {
    fn drop(&mut self) {
        let mut state = self.0.state();
        state.has_ended = true;
        state.threads.iter().for_each(Thread::unpark);
    }
}
