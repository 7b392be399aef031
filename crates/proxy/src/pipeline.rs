//! One client's [pipeline](machine::Pipeline) in the real world: its socket, its replies, and the tasks
//! that run its alarms and its jobs.

use crate::clients::{Client, Latch};
use crate::cluster::{Caller, Cluster, Lane};
use crate::foresight::Change;
use crate::link::Link;
use crate::machine::{
    self, Ask, GIVEN_UP, Host, Keys, Kind, Number, Origin, Place, Routes, waited_in_vain,
};
use crate::map::Node;
use crate::output::Output;
use crate::replies;
use crate::silence::Silence;
use crate::tls::Tls;
use crate::{kernel, lock};
use futures_util::FutureExt;
use scatterback_client::Error;
use scatterback_client::routing::pause;
use scatterback_protocol::Time;
use scatterback_protocol::door::{SHOWS_A_WAIT, Search, Sighting, Socket, Verdict};
use scatterback_protocol::stamp::{GRACE, LATE};
use scatterback_protocol::time::earlier;
use scatterback_resp::slot::Slot;
use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use tokio::sync::{Notify, Semaphore, oneshot, watch};
use tokio::task::{AbortHandle, spawn_local};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

/// About what a request takes beyond its own bytes, for each of its slots.
pub const OVERHEAD_BYTES: usize = 1 << 10;
/// And what a job's task takes besides.
const JOB_BYTES: usize = 6 << 10;

/// A client has at most so many requests across slots under way, since each takes a link.
const TRADES_MAX: usize = 32;

pub type Pipeline = machine::Pipeline<Seat>;

pub struct Seat {
    pub output: Output,
    pub cluster: Rc<Cluster>,
    /// None once the connection has ended.
    pub socket: RefCell<Option<Arc<dyn kernel::Socket>>>,
    pub is_tcp: bool,
    pub tls: Cell<Option<Tls>>,
    pub silence: Silence,
    pub has_hung_up: Latch,
    /// A close may be stuck behind its unread input.
    pub must_read_on: Notify,
    /// How far that has been read.
    pub search: Cell<Search>,
    /// Since its last answer, a request for this slot has had to pause.
    pub held_at: Cell<Option<Slot>>,
    /// After it has hung up: its oldest request, and at how many looks that has been the same with no reply sent.
    pub stalls: Cell<(Place, u32)>,
    pub trades: Semaphore,
    /// The revision of the functions that its last change has made.
    pub own_revision: Cell<i64>,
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
    pub fn new(cluster: Rc<Cluster>, client: &Rc<Client>, socket: Arc<dyn kernel::Socket>) -> Seat {
        Seat {
            output: Output::new(client),
            cluster,
            socket: RefCell::new(Some(socket)),
            is_tcp: client.guest.is_tcp,
            tls: Cell::new(None),
            silence: Silence::default(),
            has_hung_up: Latch::default(),
            must_read_on: Notify::new(),
            search: Cell::new(Search::GoesOn),
            held_at: Cell::new(None),
            stalls: Cell::new((Place(0), 0)),
            trades: Semaphore::new(TRADES_MAX),
            own_revision: Cell::new(0),
            is_scripting: watch::Sender::new(false),
        }
    }

    pub fn socket(&self) -> Option<Arc<dyn kernel::Socket>> {
        self.socket.borrow().clone()
    }

    pub fn unread_bytes(&self) -> usize {
        self.socket
            .borrow()
            .as_ref()
            .map_or(0, |it| it.unread_bytes())
    }

    /// When the last byte that was read arrived, which was after this time.
    #[inline]
    pub fn arrival(&self, (after, now): (Time, Time), has_left_some: bool) -> Option<Time> {
        let socket = self.socket.borrow();
        let socket = socket.as_ref()?;
        let arrived = socket.arrival(after, now)?;
        // Linux gives unread data the date of the close behind it, which may come long after a goodbye.
        let may_end = |it| has_left_some || it == Tls::HasSaidGoodbye;
        Some(
            match self.tls.get().is_some_and(may_end) && socket.has_hung_up() {
                true => earlier(arrived, socket.stay()).max(after),
                false => arrived,
            },
        )
    }

    /// It must be called before the connection is closed.
    pub fn take_socket(&self) -> Option<Arc<dyn kernel::Socket>> {
        lock(&self.output.client().guest.socket).take();
        self.socket.take()
    }

    /// For a blocking pop, whose element would be lost once no reply can reach the client. Its input then ends.
    pub async fn unless_gone<T>(&self, pop: impl Future<Output = T> + Unpin) -> Option<T> {
        // Over TCP, only a reply tells a close from the end of the input.
        if self.has_hung_up.is_set() {
            self.output.until(Output::is_all_sent).await;
        }
        if !self.socket().is_none_or(|it| it.has_gone()) {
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
        self.held_at.update(|it| slot.or(it));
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
        // Undated input of a later close counts from the door's last look, and must not seem older than this sign.
        self.cluster.hang_ups.porter().look();
        let ended = Sighting {
            socket: Socket::Reset,
            ..Sighting::default()
        };
        let sighting = self.socket().map_or(ended, |it| it.sight());
        self.tls.get().map_or(sighting, |it| {
            sighting.under_tls(it == Tls::HasSaidGoodbye, self.unread_bytes() > 0)
        })
    }

    fn still_reads(&self) -> bool {
        self.socket().is_some_and(|it| it.still_reads())
    }

    fn read_on(&self) -> Search {
        self.must_read_on.notify_one();
        self.search.get()
    }

    fn told_until(&self) -> Time {
        // The door notes a close before it moves that time.
        let told_until = self.cluster.common.door.told_until();
        *(self.output.client().guest.closed_after.get()).unwrap_or(&told_until)
    }

    fn number_of_close(&self) -> Option<Number> {
        self.output.client().guest.close.get().copied()
    }

    fn note_unknown(&self, client: u64) {
        self.cluster.hang_ups.note_unknown(client)
    }

    fn has_sent_all_before(&self, place: Place) -> bool {
        self.output.has_sent_all_before(place)
    }

    fn report_closes(&self) {
        if !self.has_hung_up.is_set() {
            self.cluster.hang_ups.look();
        }
    }

    fn follow_long_script(&self, ask: Ask, link: &Rc<Link>) -> Option<Alarm> {
        let (pipeline, link) = (self.cluster.hang_ups.pipeline_of(ask)?, link.clone());
        let task = spawn_local(async move {
            pipeline.expose_if_given_up(ask).await;
            link.hang_up();
        });
        Some(Alarm(task.abort_handle()))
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
        run: impl Future<Output = Result<Vec<u8>, Error>> + Unpin + 'static,
    ) {
        let place = (self.host.output).reserve(bytes + JOB_BYTES + slots.len() * OVERHEAD_BYTES);
        let (this, held) = (self.clone(), Vec::from_iter(slots.iter().map(|it| it.0)));
        let job = Box::pin(async move {
            let Seat {
                output, cluster, ..
            } = &this.host;
            let result = match is_indivisible && !output.client().is_dismissed.is_set() {
                true => run.await,
                false => output.client().unless_dismissed(run).await,
            };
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

    /// Replies have gone to the socket since that time.
    pub fn note_progress(&self, began: Time) {
        self.note_replies(began);
        self.host.held_at.set(None);
        self.host.stalls.update(|(oldest, _)| (oldest, 0));
    }

    /// For a write that runs alone. It waits for those that earlier clients have left on its keys by hanging up.
    pub async fn await_departed(&self, origin: Origin, (slot, keys): Change) -> Result<(), Error> {
        while let Some(earlier) = origin
            .client
            .and_then(|ask| self.obstacle_of(ask, slot, &keys))
        {
            let (sender, receiver) = oneshot::channel();
            earlier.on_progress(|| _ = sender.send(()));
            self.host.held_at.set(slot);
            let waited = timeout_at(origin.arrived + self.host.cluster.timeout, receiver).await;
            drop(waited.map_err(|_| waited_in_vain())?);
        }
        Ok(())
    }

    /// Returns when the client has timed out on this command, if it ever does.
    pub async fn await_timeout(&self, ask: Ask) {
        self.host.has_hung_up.wait().await;
        self.look();
        let has_timed_out = self.has_timed_out(ask) && self.host.output.is_awaited();
        if !has_timed_out || self.confirm(ask, Instant::now()).await.is_ok() {
            std::future::pending().await
        }
    }

    /// The same for a long script. Only its node can tell whether that is in another's way, and must be told next.
    pub async fn expose_if_given_up(&self, ask: Ask) {
        sleep(SHOWS_A_WAIT).await;
        self.await_timeout(ask).await;
        self.expose(ask);
    }

    /// Before a change that has no date, such as that of a setting. It could undo any other, so it fails unless it is
    /// prompt or its client is still there.
    pub async fn clear_undatable(&self, ask: Ask, arrived: Instant) -> Result<(), Error> {
        self.look();
        let is_prompt = self.host.cluster.time() < ask.dates.seen + GRACE;
        match is_prompt || self.has_left_at_once(ask) || !self.host.output.is_awaited() {
            true => Ok(()),
            false => self.confirm(ask, arrived).await,
        }
    }

    /// Fails unless the client is shown to be there.
    pub async fn confirm(&self, ask: Ask, arrived: Instant) -> Result<(), Error> {
        (self.confirm_since(ask, Time::NEVER, arrived).await).map(drop)
    }

    /// The same for any sign of life from after that time. Returns the time of the sign.
    pub async fn confirm_since(
        &self,
        ask: Ask,
        since: Time,
        arrived: Instant,
    ) -> Result<Time, Error> {
        loop {
            let now = self.host.cluster.time();
            match self.judge(ask, since) {
                Verdict::There => return Ok(now),
                Verdict::WasThere(at) => return Ok(at),
                Verdict::Undecided if arrived.elapsed() < self.host.cluster.timeout => {
                    sleep(pause(arrived.elapsed(), 0)).await
                }
                _ => return Err(Error::Server(format!("{LATE} {GIVEN_UP}"))),
            }
        }
    }
}
