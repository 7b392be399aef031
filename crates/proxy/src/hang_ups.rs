//! Tells each client's pipeline of its close as that arrives, whether or not the connection is being read.

use crate::cluster::Cluster;
use crate::kernel::{Kernel, Listener, Socket};
use crate::machine::Ask;
use crate::pipeline::Pipeline;
use foldhash::{HashMap, HashSet};
use scatterback_protocol::Time;
use scatterback_protocol::stamp::GRACE;
use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::rc::{Rc, Weak};
use std::time::Duration;
use tokio::task::{JoinSet, yield_now};
use tokio::time::sleep;

/// The proxy polls for closes so often in each grace, even while it is idle.
const POLLS_PER_GRACE: u32 = 4;
/// tokio's timers ring up to so late.
const TIMER_TICK: Duration = Duration::from_millis(1);
/// How often the clients that have hung up are looked at, for any that stand still.
const BETWEEN_SWEEPS: Duration = Duration::from_millis(250);
/// One may do so for so many looks, before it holds up only the masters that hold it up.
const STALLS_MAX: u32 = 4;
/// In place of a client's id.
const LISTENER: u64 = 0;

/// Accepts and watches the connections that are waiting at one listener.
pub type Accept = dyn Fn();

pub struct HangUps {
    kernel: Rc<dyn Kernel>,
    /// By id, all clients that are connected or have a request under way.
    pipelines: RefCell<HashMap<u64, Weak<Pipeline>>>,
    listeners: RefCell<Vec<Weak<Accept>>>,
    /// The connections that have come since the last look, and had closed already.
    new: RefCell<HashSet<u64>>,
    /// What was reported during the last look, from a [`LISTENER`] on.
    deferred: RefCell<Vec<u64>>,
    /// The closes that this look has yet to tell. Telling one may begin another look.
    untold: RefCell<VecDeque<u64>>,
    /// Every close that had arrived by then has been told.
    told_until: Cell<Time>,
    /// Every session that was waiting for input, and had got some by then, has read it.
    idle_at: Cell<Time>,
    polls: Cell<u32>,
    /// The clients that have left input with unknown keys, each with the poll and the time at which it did.
    unknown: RefCell<VecDeque<(u64, u32, Time)>>,
}

impl HangUps {
    pub fn new(kernel: Rc<dyn Kernel>) -> HangUps {
        HangUps {
            pipelines: RefCell::default(),
            listeners: RefCell::default(),
            new: RefCell::default(),
            deferred: RefCell::default(),
            untold: RefCell::default(),
            told_until: Cell::new(kernel.now()),
            idle_at: Cell::default(),
            polls: Cell::default(),
            unknown: RefCell::default(),
            kernel,
        }
    }

    pub fn watch(&self, pipeline: &Rc<Pipeline>, socket: &dyn Socket) -> io::Result<()> {
        let mut pipelines = self.pipelines.borrow_mut();
        if pipelines.len() == pipelines.capacity() {
            pipelines.retain(|_, it| it.strong_count() > 0);
            let living = pipelines.len();
            pipelines.reserve(living);
        }
        pipelines.insert(pipeline.id(), Rc::downgrade(pipeline));
        socket.watch(pipeline.id())?;
        if socket.has_hung_up() {
            self.new.borrow_mut().insert(pipeline.id());
            pipeline.host.output.client().note_departure();
        }
        Ok(())
    }

    /// A client may have written and closed before it is accepted.
    pub fn watch_listener(&self, accept: &Rc<Accept>, listener: &dyn Listener) -> io::Result<()> {
        self.listeners.borrow_mut().push(Rc::downgrade(accept));
        listener.watch(LISTENER)
    }

    pub fn pipeline_of(&self, Ask { client, .. }: Ask) -> Option<Rc<Pipeline>> {
        self.pipeline(client)
    }

    fn pipeline(&self, id: u64) -> Option<Rc<Pipeline>> {
        self.pipelines.borrow().get(&id)?.upgrade()
    }

    /// Notes the closes that came before a write, which must go behind those clients' own. If the write
    /// `was_polled`, it came before the runtime last polled its sockets, and this seldom takes a system call.
    pub fn look(&self, was_polled: bool) {
        let may_skip =
            was_polled && self.new.borrow().is_empty() && self.deferred.borrow().is_empty();
        if !may_skip || self.kernel.has_polled_news() {
            self.drain();
        }
    }

    /// A close that has not been told came after this.
    pub fn told_until(&self) -> Time {
        self.told_until.get()
    }

    /// A write of this date has followed a [look](Self::look). Undated input of a later close must not seem older.
    #[inline]
    pub fn note_told_until(&self, time: Time) {
        self.told_until.update(|it| it.max(time));
    }

    /// A session that is still waiting for input had none at this time.
    pub fn idle_at(&self) -> Time {
        self.idle_at.get()
    }

    pub fn note_unknown(&self, client: u64) {
        (self.unknown.borrow_mut()).push_back((client, self.polls.get(), self.kernel.now()));
    }

    /// It must be a task's, so that it yields to all the tasks that the runtime's next poll wakes.
    async fn poll(&self) {
        let began = self.kernel.now();
        self.kernel.compare_clocks(began);
        self.look(false);
        yield_now().await;
        self.idle_at.set(began);
        self.polls.update(|it| it.wrapping_add(1));
        // A pause of the proxy does not count, since the client's session has had no turn in it.
        let is_over = |&mut (_, poll, at): &mut (u64, u32, Time)| {
            self.polls.get().wrapping_sub(poll) >= POLLS_PER_GRACE && at + GRACE <= began
        };
        let over = std::iter::from_fn(|| self.unknown.borrow_mut().pop_front_if(is_over));
        (over.filter_map(|it| self.pipeline(it.0))).for_each(|it| it.release_unknown());
    }

    fn drain(&self) {
        let (began, mut closed) = (self.kernel.now(), self.deferred.take());
        self.kernel.take_news(&mut |id| closed.push(id));
        if closed.contains(&LISTENER) {
            let listeners = self.listeners.borrow();
            (listeners.iter().filter_map(Weak::upgrade)).for_each(|accept| accept());
            let (new, mut deferred) = (self.new.borrow(), self.deferred.borrow_mut());
            self.kernel.take_news(&mut |id| match id == LISTENER
                || !deferred.is_empty() && !new.contains(&id)
            {
                true => deferred.push(id),
                false => closed.push(id),
            });
        }
        let new = self.new.take();
        if !new.is_empty() && closed.iter().filter(|&&id| id != LISTENER).count() > 1 {
            closed = self.put_in_order(closed, &new);
        }
        self.untold.borrow_mut().extend(closed);
        let untold = std::iter::from_fn(|| self.untold.borrow_mut().pop_front());
        for pipeline in untold.filter_map(|id| self.pipeline(id)) {
            pipeline.host.has_hung_up.set();
            pipeline.host.output.note_hang_up();
            pipeline.look();
        }
        self.note_told_until(began);
    }

    /// The set reports a `new` socket when it is added, however long ago it closed. So those go by the dates of
    /// their last data, and the others keep their order.
    fn put_in_order(&self, closed: Vec<u64>, new: &HashSet<u64>) -> Vec<u64> {
        let (mut latest, mut connected, mut places) = (Time(0), None, Vec::new());
        for (position, id) in closed.into_iter().enumerate() {
            if id == LISTENER {
                connected.get_or_insert((latest, position));
            }
            let Some(pipeline) = self.pipeline(id) else {
                continue;
            };
            let socket = pipeline.host.socket();
            let date = socket
                .as_ref()
                .and_then(|it| it.last_arrival(Time(0), self.kernel.now()));
            let place = match (new.contains(&id), date) {
                // It has not closed, so none of the others can be its client's next connection.
                (false, None)
                    if connected.is_some()
                        && socket
                            .as_ref()
                            .is_some_and(|it| !pipeline.host.is_tcp && !it.has_gone()) =>
                {
                    Some((Time::NEVER, position))
                }
                (false, _) => {
                    latest = latest.max(date.unwrap_or(latest));
                    Some((latest, position))
                }
                (true, Some(date)) => Some((date, position)),
                // Without a date, one that will get no reply goes as early as it can have come.
                (true, None) if socket.is_none_or(|it| it.has_gone()) => connected,
                (true, None) => Some((Time::NEVER, position)),
            };
            places.push((place, id));
        }
        places.sort_by_key(|it| it.0);
        Vec::from_iter(places.into_iter().map(|it| it.1))
    }

    fn sweep(&self) {
        let pipelines = self.pipelines.borrow();
        let living = pipelines.values().filter_map(Weak::upgrade);
        let departed = Vec::from_iter(living.filter(|it| it.host.has_hung_up.is_set()));
        drop(pipelines);
        let bytes = (departed.iter().map(|it| it.host.output.client().bytes())).sum();
        departed.iter().for_each(|it| keep_from_harm(it, bytes));
    }
}

/// It never returns.
pub async fn follow(cluster: &Rc<Cluster>) {
    let (hang_ups, shared, mut task) = (&cluster.hang_ups, cluster.clone(), JoinSet::new());
    task.spawn_local(async move {
        loop {
            shared.hang_ups.poll().await;
            sleep(GRACE / POLLS_PER_GRACE - TIMER_TICK).await;
        }
    });
    let sweep = async {
        loop {
            sleep(BETWEEN_SWEEPS).await;
            hang_ups.sweep();
        }
    };
    let listen = async {
        loop {
            poll_fn(|context| hang_ups.kernel.poll_news(context)).await;
            hang_ups.drain();
        }
    };
    tokio::join!(sweep, listen);
}

/// The requests of a client that has hung up go on, but they must not stop everyone else's.
fn keep_from_harm(pipeline: &Rc<Pipeline>, departed_bytes: usize) {
    let (seat, output) = (&pipeline.host, &pipeline.host.output);
    let (client, oldest) = (output.client(), output.oldest());
    let stalls = match seat.stalls.get() {
        (earlier, stalls) if earlier == oldest => stalls.saturating_add(1),
        _ => 1,
    };
    seat.stalls.set((oldest, stalls));
    if stalls > STALLS_MAX {
        pipeline.step_aside(seat.held_at.get());
    }
    // In a long outage, clients that time out would take every seat.
    if stalls > 1
        && client.are_departed_too_many(departed_bytes)
        && pipeline.has_timed_out(None)
        && output.is_awaited()
    {
        client.is_dismissed.set();
        client.ending.set();
        pipeline.dismiss();
    }
}
