//! Tells each client's pipeline of its close as that arrives, whether or not the connection is being read.

use crate::kernel::{Kernel, Listener, Socket};
use crate::machine::{Ask, Host};
use crate::pipeline::Pipeline;
use foldhash::{HashMap, HashSet};
use scatterback_protocol::Time;
use scatterback_protocol::late::{GRACE, PAUSE_MIN, Verdict};
use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::rc::{Rc, Weak};
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// How often the clients that have hung up are looked at, for any that must give way or be dismissed.
const BETWEEN_DISMISSALS: Duration = Duration::from_millis(250);
/// One that holds up others may stand still for so many looks.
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
    told_until: Cell<Instant>,
    /// When the proxy's last pause began and ended.
    last_pause: Cell<Option<(Instant, Instant)>>,
}

impl HangUps {
    pub fn new(kernel: Rc<dyn Kernel>) -> HangUps {
        HangUps {
            kernel,
            pipelines: RefCell::default(),
            listeners: RefCell::default(),
            new: RefCell::default(),
            deferred: RefCell::default(),
            untold: RefCell::default(),
            told_until: Cell::new(Instant::now()),
            last_pause: Cell::default(),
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
    pub fn told_until(&self) -> Instant {
        self.told_until.get()
    }

    fn pause_ending(&self, now: Instant) -> Option<(Instant, Instant)> {
        Some((self.told_until.get(), now)).filter(|it| now - it.0 > PAUSE_MIN)
    }

    /// What has come during a pause counts as having come at its start.
    pub fn age_before_pause(&self, age: Duration) -> Duration {
        let now = Instant::now();
        let mut pauses = self
            .last_pause
            .get()
            .into_iter()
            .chain(self.pause_ending(now));
        let pause = pauses.find(|&(began, ended)| (now - ended..now - began).contains(&age));
        pause.map_or(age, |(began, _)| now - began)
    }

    /// When a TCP socket's last data arrived.
    pub fn date_last_data(&self, socket: &dyn Socket) -> Option<Instant> {
        let date = socket.last_arrival()?;
        Instant::now().checked_sub(self.kernel.now() - date)
    }

    /// It never returns.
    pub async fn follow(&self) {
        let dismiss = async {
            loop {
                sleep(BETWEEN_DISMISSALS).await;
                self.look(true);
                self.dismiss_the_harmful();
            }
        };
        // The kernel dates no close, so only these looks show how late one is seen.
        let keep_watch = async {
            loop {
                sleep(GRACE / 4).await;
                let began = Instant::now();
                self.look(false);
                self.last_pause.update(|it| self.pause_ending(began).or(it));
                self.told_until.set(began);
            }
        };
        let listen = async {
            loop {
                poll_fn(|context| self.kernel.poll_news(context)).await;
                self.drain();
            }
        };
        tokio::join!(keep_watch, dismiss, listen);
    }

    fn drain(&self) {
        let mut closed = self.deferred.take();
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
            let date = socket.as_ref().and_then(|it| it.last_arrival());
            let place = match (new.contains(&id), date) {
                // It has not closed, so none of the others can be its client's next connection.
                (false, None) if connected.is_some() && pipeline.host.still_reads() => {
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

    fn dismiss_the_harmful(&self) {
        let pipelines = self.pipelines.borrow();
        let living = pipelines.values().filter_map(Weak::upgrade);
        let departed = Vec::from_iter(living.filter(|it| it.host.has_hung_up.is_set()));
        drop(pipelines);
        let bytes = (departed.iter().map(|it| it.host.output.client().bytes())).sum();
        for pipeline in departed {
            pipeline.host.stalls.update(|it| it.saturating_add(1));
            keep_from_harm(&pipeline, bytes);
        }
    }
}

/// The requests of a client that has hung up go on, but they must not stop everyone else's.
fn keep_from_harm(pipeline: &Rc<Pipeline>, departed_bytes: usize) {
    let (seat, output) = (&pipeline.host, &pipeline.host.output);
    let (client, has_stalled) = (output.client(), seat.stalls.get() > STALLS_MAX);
    let is_stuck = has_stalled && seat.is_held_up.get();
    // It could keep its keys from others for ever.
    let does_not_read = has_stalled && output.is_left_unread() && pipeline.is_waited_for(false);
    // One master's outage would stop all writes. A client that would not learn of a refusal is spared.
    let spreads_outage = is_stuck && !output.has_declined_replies() && pipeline.is_waited_for(true);
    // Only a login that nobody has seen could let it write.
    let is_only_in_the_way = seat.is_unproven.get()
        && has_stalled
        && pipeline.has_unseen_rest()
        && pipeline.is_waited_for(true);
    if does_not_read || spreads_outage || is_only_in_the_way {
        seat.has_given_way.set();
        pipeline.give_way(output.next_place());
    }
    // In a long outage, clients that time out would take every seat.
    if client.are_departed_too_many(departed_bytes)
        && pipeline.judge(pipeline.ask(output.oldest(), false)) == Verdict::GivenUp
    {
        client.is_dismissed.set();
        client.ending.set();
        pipeline.dismiss();
    }
}
