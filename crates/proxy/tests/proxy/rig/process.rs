//! A proxy within a [world](super::world), on a fake kernel and tokio's paused clock.

use super::nodes::Nodes;
use super::socket::{Events, Handle, Socket};
use super::world::{self, now};
use super::{SETTING, Setting};
use futures_util::future::BoxFuture;
use scatterback_client::routing::{Network, Stream};
use scatterback_protocol::Time;
use scatterback_proxy::kernel::{self, Accepted, Kernel, Listener};
use scatterback_proxy::{Common, Config, Proxy, Stats};
use std::any::Any;
use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, Once, OnceLock};
use std::task::{Context, Poll, Waker};
use std::time::Duration;
use tokio::runtime::{Builder, LocalOptions, LocalRuntime};
use tokio::sync::Notify;

/// In [`Setting::Threads`].
const THREADS: usize = 3;
/// One poll of the runtime returns only so many, as tokio's does.
pub const EVENTS_MAX: usize = 1024;

pub struct Process {
    machine: Arc<Machine>,
    /// For TCP, and for the Unix socket.
    listeners: [Arc<Queue>; 2],
    pub threads: Vec<Thread>,
    stop: Rc<Notify>,
    pub is_paused: Cell<bool>,
}

/// It has a runtime of its own, and runs only in its turns.
pub struct Thread {
    proxy: Rc<Proxy>,
    /// It has run out of work.
    is_idle: Arc<Mutex<Idle>>,
    ran_at: Cell<Duration>,
    pub is_paused: Cell<bool>,
    runtime: LocalRuntime,
}

#[derive(Default)]
struct Idle(bool, Option<Waker>);

struct Machine {
    threads: usize,
    /// Each connection goes to the thread after the last one's.
    accepted: AtomicUsize,
    is_out_of_files: AtomicBool,
    began: Time,
    nodes: Arc<Nodes>,
    events: Arc<Mutex<Events>>,
    sockets: Mutex<Vec<Handle>>,
}

/// The second part has this thread's clients.
struct Fake(Arc<Machine>, RefCell<Vec<(u64, Handle)>>);

/// The connections that wait at a listener.
struct Queue {
    machine: Arc<Machine>,
    is_tcp: bool,
    waiting: Mutex<VecDeque<Socket>>,
    waker: Mutex<Option<Waker>>,
    watched_as: OnceLock<u64>,
}

thread_local! {
    /// In a test, a panic ends only one task. A release build would abort.
    static PANICS: Cell<usize> = const { Cell::new(0) };
}

impl Process {
    pub fn start(config: Config, nodes: Arc<Nodes>) -> Rc<Process> {
        count_panics();
        let (events, sockets): (Arc<Mutex<Events>>, _) = Default::default();
        events.lock().unwrap().lacks_dates = SETTING.get() == Setting::BlindKernel;
        let machine = Arc::new(Machine {
            threads: if SETTING.get() == Setting::Threads {
                THREADS
            } else {
                1
            },
            accepted: AtomicUsize::new(0),
            is_out_of_files: AtomicBool::new(false),
            began: Time(0) + now(),
            nodes,
            events,
            sockets,
        });
        let listeners = [true, false].map(|is_tcp| {
            Arc::new(Queue {
                machine: machine.clone(),
                is_tcp,
                waiting: Mutex::default(),
                waker: Mutex::default(),
                watched_as: OnceLock::new(),
            })
        });
        let (mut config, mut common) = (Some(config), None);
        let threads = Vec::from_iter((0..machine.threads).map(|number| {
            Thread::start(|| {
                let make = || Common::new(config.take().unwrap(), machine.threads).unwrap();
                let common = common.get_or_insert_with(make).clone();
                Proxy::new(
                    common,
                    number,
                    Rc::new(Fake(machine.clone(), RefCell::default())),
                )
            })
        }));
        let (stop, first) = (Rc::new(Notify::new()), &threads[0]);
        let (queues, stopped) = (listeners.clone().map(|it| it as _), stop.clone());
        let run = (first.proxy.clone()).run(queues.into(), async move { stopped.notified().await });
        let exiting = machine.clone();
        first.runtime.spawn_local(async move {
            run.await.unwrap();
            exiting.close_all();
        });
        for other in &threads[1..] {
            other.runtime.spawn_local(other.proxy.clone().help());
        }
        let process = Rc::new(Process {
            machine,
            listeners,
            threads,
            stop,
            is_paused: Cell::new(false),
        });
        world::adopt(&process);
        process
    }

    pub fn connect(&self, is_tcp: bool) -> Socket {
        let ([client, own], queue) = (Socket::pair(is_tcp), &self.listeners[usize::from(!is_tcp)]);
        self.machine.own(&own);
        queue.waiting.lock().unwrap().push_back(own);
        let mut events = self.machine.events.lock().unwrap();
        events.wakers.extend(queue.waker.lock().unwrap().take());
        (queue.watched_as.get().into_iter()).for_each(|&id| events.report(id));
        client
    }

    /// Its clocks miss the last so much of the pause that it is in. That works once.
    pub fn hide(&self, time: Duration) {
        self.machine.events.lock().unwrap().hidden = now() - time..now();
        (self.threads.iter()).for_each(|it| it.ran_at.update(|it| it + time));
    }

    /// Its kernel dates all that it reads from now on so much too early.
    pub fn misdate(&self, by: Duration) {
        self.machine.events.lock().unwrap().misdates_by = by;
    }

    /// Its accepts fail meanwhile.
    pub fn set_out_of_files(&self, is_so: bool) {
        self.machine.is_out_of_files.store(is_so, Relaxed)
    }

    pub fn stop(&self) {
        self.stop.notify_one()
    }

    pub fn stats(&self) -> Stats {
        let _entered = self.threads[0].runtime.enter();
        self.threads[0].proxy.stats()
    }

    /// Unless it `is_brief`, it lasts until the proxy has nothing left to do.
    pub fn take_turn(&self, is_brief: bool) {
        // The world does not see one thread wake another. The first goes last, so that the others find closes too.
        for _ in 0..if is_brief { 1 } else { self.threads.len() } {
            let running = self.threads.iter().rev().filter(|it| !it.is_paused.get());
            running.for_each(|it| it.take_turn(&self.machine, is_brief));
        }
    }
}

impl Thread {
    fn start(proxy: impl FnOnce() -> Rc<Proxy>) -> Thread {
        let is_idle = Arc::new(Mutex::new(Idle::default()));
        let noted = is_idle.clone();
        // That ends the turn, and so keeps tokio from moving its clock to the next timer.
        let note_idle = move || {
            let Idle(_, waker) = std::mem::replace(&mut *noted.lock().unwrap(), Idle(true, None));
            waker.into_iter().for_each(Waker::wake)
        };
        let runtime = (Builder::new_current_thread().enable_time())
            .start_paused(true)
            .on_thread_park(note_idle)
            .build_local(LocalOptions::default())
            .unwrap();
        let entered = runtime.enter();
        let proxy = proxy();
        drop(entered);
        Thread {
            proxy,
            is_idle,
            ran_at: Cell::new(now()),
            is_paused: Cell::new(false),
            runtime,
        }
    }

    fn take_turn(&self, machine: &Machine, is_brief: bool) {
        let panics = PANICS.get();
        self.runtime.block_on(async {
            let wakers = machine.poll();
            wakers.into_iter().for_each(Waker::wake);
            tokio::time::advance(now() - self.ran_at.replace(now())).await;
            self.is_idle.lock().unwrap().0 = is_brief;
            let idle = std::future::poll_fn(|context| match &mut *self.is_idle.lock().unwrap() {
                Idle(true, _) => Poll::Ready(()),
                Idle(false, waker) => {
                    *waker = Some(context.waker().clone());
                    Poll::Pending
                }
            });
            idle.await
        });
        assert_eq!(PANICS.get(), panics, "the proxy has panicked");
    }
}

impl world::Process for Process {
    fn is_woken(&self) -> bool {
        !self.is_paused.get() && !self.machine.events.lock().unwrap().wakers.is_empty()
    }

    fn run(&self) {
        if !self.is_paused.get() {
            self.take_turn(false)
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.machine.close_all()
    }
}

fn count_panics() {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            PANICS.set(PANICS.get() + 1);
            usual(panic)
        }))
    });
}

impl Machine {
    fn own(&self, socket: &Socket) {
        socket.give_to(&self.events);
        self.sockets.lock().unwrap().push(socket.handle().clone());
    }

    fn poll(&self) -> Vec<Waker> {
        let wakers = &mut self.events.lock().unwrap().wakers;
        Vec::from_iter(wakers.drain(..wakers.len().min(EVENTS_MAX)))
    }

    fn close_all(&self) {
        self.sockets.lock().unwrap().iter().for_each(Handle::close)
    }
}

impl std::fmt::Debug for Machine {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("a fake network")
    }
}

impl Network for Machine {
    fn connect(&self, node: SocketAddr) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> {
        let [own, theirs] = Socket::pair(true);
        own.reset_on_close();
        self.own(&own);
        let accepted = self.nodes.accept(node, theirs);
        Box::pin(async move { accepted.map(|()| Box::new(own) as _) })
    }
}

impl Kernel for Fake {
    fn now(&self) -> Time {
        Time(0) + (now() - self.0.events.lock().unwrap().missed_by(now()))
    }

    fn compare_clocks(&self, _: Time) {}

    fn network(&self) -> Arc<dyn Network> {
        self.0.clone()
    }

    fn take_news(&self, report: &mut dyn FnMut(u64)) {
        let news = std::mem::take(&mut self.0.events.lock().unwrap().news);
        news.into_iter().for_each(report)
    }

    fn watch_input(&self, socket: &dyn kernel::Socket, id: u64) -> io::Result<()> {
        let handle: &Handle = (socket as &dyn Any).downcast_ref().unwrap();
        self.1.borrow_mut().push((id, handle.clone()));
        Ok(())
    }

    fn take_input(&self, report: &mut dyn FnMut(u64)) {
        self.1.borrow_mut().retain(|(id, socket)| {
            let has_news = socket.take_news();
            (has_news == Some(true)).then(|| report(*id));
            has_news.is_some()
        })
    }

    fn poll_news(&self, context: &mut Context) -> Poll<()> {
        if !self.0.events.lock().unwrap().news.is_empty() {
            return Poll::Ready(());
        }
        self.0.events.lock().unwrap().awaits_news = Some(context.waker().clone());
        Poll::Pending
    }
}

impl Listener for Queue {
    fn is_tcp(&self) -> bool {
        self.is_tcp
    }

    fn opened_after(&self) -> Time {
        self.machine.began
    }

    fn poll_accept(&self, context: &mut Context) -> Poll<io::Result<Accepted>> {
        *self.waker.lock().unwrap() = Some(context.waker().clone());
        if self.waiting.lock().unwrap().is_empty() {
            return Poll::Pending;
        }
        Poll::Ready(self.accept_now())
    }

    fn accept_now(&self) -> io::Result<Accepted> {
        if self.machine.is_out_of_files.load(Relaxed) {
            return Err(io::Error::other("too many open files"));
        }
        let socket = (self.waiting.lock().unwrap().pop_front()).ok_or(io::ErrorKind::WouldBlock)?;
        let port = self.machine.sockets.lock().unwrap().len() as u16;
        Ok(Accepted {
            socket: Arc::new(socket.handle().clone()),
            stream: Box::new(|| {
                socket.register();
                Ok(Box::new(socket))
            }),
            thread: Some(self.machine.accepted.fetch_add(1, Relaxed) % self.machine.threads),
            addr: self.is_tcp.then(|| ([127, 0, 0, 1], port).into()),
        })
    }

    fn watch(&self, id: u64) -> io::Result<()> {
        self.watched_as.set(id).unwrap();
        if !self.waiting.lock().unwrap().is_empty() {
            self.machine.events.lock().unwrap().report(id);
        }
        Ok(())
    }
}
