//! One client's [pipeline](machine::Pipeline) in the real world: its socket, its replies, and the tasks
//! that run its alarms and its jobs.

use crate::clients::{Client, Latch};
use crate::cluster::{Caller, Cluster, Lane};
use crate::foresight::Change;
use crate::kernel;
use crate::link::Link;
use crate::machine::{self, Ask, Host, Keys, Kind, Origin, Place, Routes, waited_in_vain};
use crate::map::Node;
use crate::output::Output;
use crate::replies;
use futures_util::FutureExt;
use scatterback_client::Error;
use scatterback_client::routing::pause;
use scatterback_protocol::Time;
use scatterback_protocol::late::{FULL_BYTES, Sighting, Socket, Verdict};
use scatterback_resp::slot::Slot;
use std::cell::{Cell, RefCell};
use std::rc::Rc;
use tokio::sync::{Notify, Semaphore, oneshot, watch};
use tokio::task::{AbortHandle, spawn_local};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

/// About what a request takes beyond its own bytes, for each of its slots.
pub const OVERHEAD_BYTES: usize = 512;

/// A client has at most so many requests across slots under way, since each takes a link.
const TRADES_MAX: usize = 32;

pub type Pipeline = machine::Pipeline<Seat>;

pub struct Seat {
    pub output: Output,
    pub cluster: Rc<Cluster>,
    /// None once the connection has ended.
    pub socket: RefCell<Option<Rc<dyn kernel::Socket>>>,
    pub is_tcp: bool,
    pub has_hung_up: Latch,
    /// Later writes no longer wait for the input that it has left.
    pub has_given_way: Latch,
    /// Its session has run all that it has read.
    pub awaits_input: Cell<bool>,
    /// A close may be stuck behind its unread input.
    pub must_read_on: Notify,
    /// There is no room to read further ahead.
    pub cannot_read_on: Cell<bool>,
    /// There was no room to look through the input that it has left, and its present user may not write.
    pub is_unproven: Cell<bool>,
    /// Since its last reply, one of its requests has had to pause.
    pub is_held_up: Cell<bool>,
    /// How often it has been looked at since then, after it had hung up.
    pub stalls: Cell<u32>,
    pub trades: Semaphore,
    /// A job with a script is under way.
    is_scripting: watch::Sender<bool>,
}

/// Marks a job with a script as under way, until it is dropped.
pub struct Scripting(Rc<Pipeline>);

impl Drop for Scripting {
    fn drop(&mut self) {
        self.0.host.is_scripting.send_replace(false);
    }
}

pub struct Alarm(AbortHandle);

impl Drop for Alarm {
    fn drop(&mut self) {
        self.0.abort();
    }
}

impl Seat {
    pub fn new(
        cluster: Rc<Cluster>,
        client: &Rc<Client>,
        socket: Rc<dyn kernel::Socket>,
        is_tcp: bool,
    ) -> Seat {
        Seat {
            output: Output::new(client),
            cluster,
            socket: RefCell::new(Some(socket)),
            is_tcp,
            has_hung_up: Latch::default(),
            has_given_way: Latch::default(),
            awaits_input: Cell::new(true),
            must_read_on: Notify::new(),
            cannot_read_on: Cell::new(false),
            is_unproven: Cell::new(false),
            is_held_up: Cell::new(false),
            stalls: Cell::new(0),
            trades: Semaphore::new(TRADES_MAX),
            is_scripting: watch::Sender::new(false),
        }
    }

    pub fn socket(&self) -> Option<Rc<dyn kernel::Socket>> {
        self.socket.borrow().clone()
    }

    pub fn unread_bytes(&self) -> usize {
        self.socket
            .borrow()
            .as_ref()
            .map_or(0, |it| it.unread_bytes())
    }

    /// The socket, once it has all the replies that count as sent.
    fn socket_with_replies(&self) -> Option<Rc<dyn kernel::Socket>> {
        self.socket().inspect(|it| it.flush())
    }

    /// The socket may have dropped packets or held them back. The client's machine sends those some 200 ms
    /// later, even if the client has closed by then, so their dates show nothing.
    fn is_crowded(&self) -> bool {
        self.unread_bytes() >= 2 * FULL_BYTES
    }

    /// For a blocking pop, whose element would be lost once no reply can reach the client. Its input then ends.
    pub async fn unless_gone<T>(&self, pop: impl Future<Output = T>) -> Option<T> {
        // Over TCP, only a reply tells a close from the end of the input.
        if self.has_hung_up.is_set() {
            self.output.until(Output::is_all_sent).await;
        }
        if !self.socket_with_replies().is_none_or(|it| it.has_gone()) {
            tokio::select! {
                biased;
                () = self.output.has_failed.wait() => {}
                popped = pop => return Some(popped),
            }
        }
        self.output.client().ending.set();
        None
    }
}

impl Host for Seat {
    type Link = Link;
    type Alarm = Alarm;

    fn routes(&self) -> &impl Routes {
        &*self.cluster
    }

    fn link(&self, node: Node, caller: Caller, lane: Lane) -> Rc<Link> {
        self.cluster.link(node, caller, lane)
    }

    fn alarm(&self, at: Instant, slot: Option<Slot>, ring: impl FnOnce() + 'static) -> Alarm {
        self.is_held_up.update(|it| it || slot.is_some());
        let cluster = self.cluster.clone();
        let owned = slot.map(|slot| (slot, cluster.owner(slot)));
        let task = spawn_local(async move {
            match owned {
                Some((slot, owner)) => cluster.pause_until(at, slot, owner).await,
                None => sleep_until(at).await,
            }
            ring()
        });
        Alarm(task.abort_handle())
    }

    fn sight(&self) -> Sighting {
        let mut sighting = self
            .socket_with_replies()
            .map(|it| it.sight())
            .unwrap_or(Sighting {
                socket: Socket::Reset,
                ..Sighting::default()
            });
        if sighting.socket == Socket::Full || sighting.socket != Socket::Open && self.is_crowded() {
            for age in [&mut sighting.since_data, &mut sighting.since_packet] {
                *age = self.cluster.hang_ups.age_before_pause(*age);
            }
        }
        sighting
    }

    fn read_on(&self) -> bool {
        self.must_read_on.notify_one();
        !self.cannot_read_on.get()
    }

    fn has_replies_in_socket(&self) -> bool {
        self.socket_with_replies()
            .is_some_and(|it| it.unacknowledged_bytes() > 0)
    }

    fn is_idle(&self) -> bool {
        self.awaits_input.get() && self.output.is_all_answered()
    }

    fn is_short_of_memory(&self) -> bool {
        !self.output.client().is_memory_ample()
    }

    fn date_close(&self) -> (Time, Option<Time>) {
        let (hang_ups, time_of) = (&self.cluster.hang_ups, |it| self.cluster.time_of(it));
        let last_data = self.socket().and_then(|it| hang_ups.date_last_data(&*it));
        let last_data = last_data.map(|at| match self.is_crowded() {
            true => Instant::now() - hang_ups.age_before_pause(at.elapsed()),
            false => at,
        });
        (time_of(hang_ups.told_until()), last_data.map(time_of))
    }

    /// A Unix socket shows whether its client has closed it, or only ended its input.
    fn still_reads(&self) -> bool {
        !self.is_tcp && !self.socket().is_none_or(|it| it.has_gone())
    }

    fn may_have_given_up(&self) -> bool {
        self.output.is_awaited() && !self.still_reads()
    }

    fn has_sent_all_before(&self, place: Place) -> bool {
        self.output.has_sent_all_before(place)
    }

    fn report_closes(&self) {
        if !self.has_hung_up.is_set() {
            self.cluster.hang_ups.look(false);
        }
    }

    fn answer(&self, place: Place, result: Result<&[u8], Error>) {
        match result {
            Ok(reply) => self.output.fill(place, reply),
            Err(error) => (self.output).fill(place, &replies::of(Err(error), &self.cluster)),
        }
    }

    fn answer_read(&self, place: Place, reply: &[u8], link: &Link, lane: Lane) {
        self.output.fill(place, reply);
        self.output.note_read(link.is_reply_slow());
        // Other clients' reads are behind the rest of this one's. It is quicker to make them all again,
        // this client's on a link for large and slow replies.
        if lane == Lane::Reads && self.output.is_overdrawn() {
            link.close();
        }
    }

    fn kind_of_reads(&self) -> Kind {
        match self.output.is_bulky() {
            true => Kind::BulkRead,
            false => Kind::Read,
        }
    }
}

impl Pipeline {
    /// Runs a job in its turn, and answers with its result. `bytes` is the size of its request. One that
    /// `is_indivisible` has several steps that belong together.
    pub fn run_job(
        self: &Rc<Pipeline>,
        (ask, bytes): (Ask, usize),
        slots: Vec<(Slot, Keys)>,
        is_indivisible: bool,
        run: impl Future<Output = Result<Vec<u8>, Error>> + 'static,
    ) {
        let place = (self.host.output).reserve(bytes + slots.len() * OVERHEAD_BYTES);
        let (this, held) = (self.clone(), Vec::from_iter(slots.iter().map(|it| it.0)));
        let job = Box::pin(async move {
            let Seat {
                output, cluster, ..
            } = &this.host;
            let result = match is_indivisible && !output.client().is_dismissed.is_set() {
                true => run.await,
                false => output.client().unless_dismissed(run).await,
            };
            let may_yet_run =
                matches!(result, Err(Error::Unknown(_))) || output.client().is_dismissed.is_set();
            if may_yet_run && this.has_hung_up() {
                cluster.order.doubts.update(|it| it.wrapping_add(1));
            }
            output.fill(place, &replies::of(result, cluster));
            held.into_iter().for_each(|slot| this.release(slot));
        });
        let (job, has_begun) = (job.shared(), Rc::new(Cell::new(false)));
        let (task, begun) = (job.clone(), has_begun.clone());
        self.submit_job(ask, slots, move || {
            begun.set(true);
            spawn_local(task);
        });
        // Its first attempt leaves now, or a later client's plain write would overtake it.
        if has_begun.get() {
            job.now_or_never();
        }
    }

    /// The next job has a script, which may use any key (rule: scripts-hold-all-keys).
    pub fn begin_script(self: &Rc<Pipeline>) -> Scripting {
        self.host.is_scripting.send_replace(true);
        Scripting(self.clone())
    }

    pub fn is_scripting(&self) -> bool {
        *self.host.is_scripting.borrow()
    }

    /// Returns when that job has ended.
    pub async fn await_script(&self) {
        drop(self.host.is_scripting.subscribe().wait_for(|it| !it).await);
    }

    /// The session takes no further request. Others go on waiting for a script that it has begun.
    pub fn end_input(self: &Rc<Pipeline>) {
        if !self.is_scripting() {
            return self.pass(u64::MAX);
        }
        let this = self.clone();
        spawn_local(async move {
            this.await_script().await;
            this.pass(u64::MAX);
        });
    }

    /// Replies have gone to the socket.
    pub fn note_progress(&self) {
        self.note_replies(!self.host.output.has_room());
        self.host.is_held_up.set(false);
        self.host.stalls.set(0);
    }

    /// For a write that runs alone. It waits for those that earlier clients have left on its keys by hanging up.
    pub async fn await_departed(&self, origin: Origin, (slot, keys): Change) -> Result<(), Error> {
        while let Some(earlier) = origin
            .client
            .and_then(|ask| self.obstacle_of(ask, slot, &keys))
        {
            let (sender, receiver) = oneshot::channel();
            earlier.on_progress(|| _ = sender.send(()));
            self.host.is_held_up.set(true);
            let waited = timeout_at(origin.arrived + self.host.cluster.timeout, receiver).await;
            drop(waited.map_err(|_| waited_in_vain())?);
        }
        Ok(())
    }

    /// For what no master can check. It fails if the client has given up.
    pub async fn confirm(&self, ask: Ask, arrived: Instant) -> Result<(), Error> {
        while !self.is_vouched_for(ask) {
            match self.judge(ask) {
                Verdict::Again(_) => break,
                Verdict::Undecided if arrived.elapsed() < self.host.cluster.timeout => {
                    sleep(pause(arrived.elapsed(), 0)).await
                }
                Verdict::Undecided | Verdict::GivenUp => return Err(self.refusal(ask)),
            }
        }
        Ok(())
    }

    /// Returns when the client has given up or given way, if it ever does.
    pub async fn await_giving_up(&self, ask: Ask, arrived: Instant) {
        self.host.has_hung_up.wait().await;
        if self.confirm(ask, arrived).await.is_ok() {
            self.host.has_given_way.wait().await
        }
    }
}
