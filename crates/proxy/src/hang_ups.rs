//! Tells each of one thread's pipelines of its client's close as that arrives, whether or not the connection is being read.

use crate::Proxy;
use crate::clients::Clients;
use crate::cluster::Cluster;
use crate::door::Porter;
use crate::kernel::Kernel;
use crate::machine::{Ask, Close, Routes};
use crate::pipeline::Pipeline;
use foldhash::HashMap;
use scatterback_protocol::Time;
use scatterback_protocol::stamp::GRACE;
use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::future::poll_fn;
use std::rc::{Rc, Weak};
use std::time::Duration;
use tokio::task::{JoinSet, yield_now};
use tokio::time::{Instant, sleep};

/// The proxy polls for closes so often in each grace, even while it is idle.
const POLLS_PER_GRACE: u32 = 4;
/// tokio's timers ring up to so late.
const TIMER_TICK: Duration = Duration::from_millis(1);
/// How often the clients that have hung up are looked at, for any that stand still.
const BETWEEN_SWEEPS: Duration = Duration::from_millis(250);
/// One may do so for so many looks, before it holds up only the masters that hold it up.
const STALLS_MAX: u32 = 4;

pub struct HangUps {
    kernel: Rc<dyn Kernel>,
    clients: Rc<Clients>,
    /// For the errands in the mail.
    pub proxy: RefCell<Weak<Proxy>>,
    /// By id, all clients that are connected or have a request under way.
    pipelines: RefCell<HashMap<u64, Weak<Pipeline>>>,
    surveyed_at: Cell<Time>,
    polls: Cell<u32>,
    /// The clients that have left input with unknown keys, each with the poll and the time at which it did.
    unknown: RefCell<VecDeque<(u64, u32, Time)>>,
}

impl HangUps {
    pub fn new(clients: Rc<Clients>, kernel: Rc<dyn Kernel>) -> HangUps {
        HangUps {
            proxy: RefCell::default(),
            pipelines: RefCell::default(),
            surveyed_at: Cell::default(),
            polls: Cell::default(),
            unknown: RefCell::default(),
            clients,
            kernel,
        }
    }

    pub fn add(&self, pipeline: &Rc<Pipeline>) {
        let mut pipelines = self.pipelines.borrow_mut();
        if pipelines.len() == pipelines.capacity() {
            pipelines.retain(|_, it| it.strong_count() > 0);
            let living = pipelines.len();
            pipelines.reserve(living);
        }
        pipelines.insert(pipeline.id(), Rc::downgrade(pipeline));
    }

    pub fn pipeline_of(&self, Ask { client, .. }: Ask) -> Option<Rc<Pipeline>> {
        self.pipeline(client)
    }

    fn pipeline(&self, id: u64) -> Option<Rc<Pipeline>> {
        self.pipelines.borrow().get(&id)?.upgrade()
    }

    /// Notes all closes so far. A write that has been read by now must go behind those clients' own.
    pub fn look(&self) {
        self.porter().look();
        self.take_mail();
    }

    pub fn porter(&self) -> Porter<'_> {
        Porter {
            common: &self.clients.common,
            kernel: &*self.kernel,
        }
    }

    /// Runs this thread's errands, and returns whether there were any. One of them may begin another look.
    #[inline]
    pub fn take_mail(&self) -> bool {
        let (mail, thread) = (&self.clients.common.mail, self.clients.thread);
        let has_any = mail.has_any(thread);
        if has_any && let Some(proxy) = self.proxy.borrow().upgrade() {
            std::iter::from_fn(|| mail.take(thread)).for_each(|errand| errand(&proxy));
            proxy.cluster.order.wake();
        }
        has_any
    }

    /// The door has found this client's close.
    pub fn tell(&self, close: Close) {
        if let Some(pipeline) = self.pipeline(close.client()) {
            pipeline.host.has_hung_up.set();
            pipeline.host.output.note_hang_up();
            pipeline.look();
            let seat = &pipeline.host;
            (seat.socket().iter()).for_each(|it| pipeline.note_stay(it.stay()));
            if pipeline.has_given_up() && !seat.output.is_all_answered() {
                seat.cluster.gates.note_given_up();
                dismiss_from_line(&pipeline);
            }
        }
        drop(close);
    }

    /// See [`Silence`](crate::silence::Silence).
    pub fn surveyed_at(&self) -> Time {
        self.surveyed_at.get()
    }

    /// `now` is from before this call.
    fn survey(&self, now: Time) {
        let before = self.surveyed_at.replace(now);
        self.kernel.take_input(&mut |id| {
            (self.pipeline(id).iter()).for_each(|it| it.host.silence.end(before))
        });
    }

    pub fn note_unknown(&self, client: u64) {
        (self.unknown.borrow_mut()).push_back((client, self.polls.get(), self.kernel.now()));
    }

    /// It must be a task's, so that it yields to all the tasks that the runtime's next poll wakes.
    async fn poll(&self) {
        let began = self.kernel.now();
        self.kernel.compare_clocks(began);
        self.survey(began);
        self.look();
        self.clients.compare_with_others();
        yield_now().await;
        self.polls.update(|it| it.wrapping_add(1));
        // A pause of the proxy does not count, since the client's session has had no turn in it.
        let is_over = |&mut (_, poll, at): &mut (u64, u32, Time)| {
            self.polls.get().wrapping_sub(poll) >= POLLS_PER_GRACE && at + GRACE <= began
        };
        let over = std::iter::from_fn(|| self.unknown.borrow_mut().pop_front_if(is_over));
        (over.filter_map(|it| self.pipeline(it.0))).for_each(|it| it.release_unknown());
    }

    fn sweep(&self) {
        let pipelines = self.pipelines.borrow();
        let living = (pipelines.values().filter_map(Weak::upgrade)).inspect(|it| {
            it.trim();
            it.host.output.trim();
        });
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
            if shared.thread > 0 {
                shared.hang_ups.clients.await_any().await;
            }
            shared.hang_ups.poll().await;
            shared.gates.tick(Instant::now(), &shared.common.answers);
            sleep(GRACE / POLLS_PER_GRACE - TIMER_TICK).await;
        }
    });
    let sweep = async {
        loop {
            sleep(BETWEEN_SWEEPS).await;
            hang_ups.sweep();
        }
    };
    // The other threads look only before a write, and at their polls.
    let listen = async {
        if cluster.thread > 0 {
            return;
        }
        loop {
            poll_fn(|context| hang_ups.kernel.poll_news(context)).await;
            hang_ups.look();
        }
    };
    let take_mail = async {
        loop {
            cluster.common.mail.await_any(cluster.thread).await;
            hang_ups.take_mail();
        }
    };
    tokio::join!(sweep, listen, take_mail, cluster.order.keep_waking());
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
    // Their line forms before anything shows the overload.
    if stalls > 1 {
        dismiss_from_line(pipeline);
    }
    // In a long outage, clients that time out would take every seat.
    if stalls > 1 && client.are_departed_too_many(departed_bytes) {
        dismiss_if_given_up(pipeline);
    }
}

/// If all who give up behind the writes of closed clients joined their line, it would never end.
fn dismiss_from_line(pipeline: &Rc<Pipeline>) {
    let (gates, pass) = (&pipeline.host.cluster.gates, &pipeline.host.output.pass);
    if pipeline.is_in_line.get() && gates.is_overloaded(pass.borrow().as_ref()) {
        dismiss_if_given_up(pipeline);
    }
}

/// (rule: overload-drops-the-given-up)
pub fn dismiss_if_given_up(pipeline: &Rc<Pipeline>) {
    let (seat, client) = (&pipeline.host, pipeline.host.output.client());
    if pipeline.has_given_up() && seat.output.is_awaited() {
        (seat.cluster.counters().shed).add(u64::from(!client.is_dismissed.is_set()));
        client.is_dismissed.set();
        client.ending.set();
        pipeline.dismiss();
    }
}
