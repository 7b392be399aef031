//! Runs one client's commands side by side, and keeps those of each slot in order.
//!
//! Nodes keep the order of a connection, but a retry would not: a later command can succeed while
//! an earlier one is refused. So for each slot, only one of these is under way at a time.
//!
//! - **Reads**, any number, on one link. If one fails, the replies behind it are dropped, and those
//!   reads are made again after it.
//! - **One write.** The writes that queue behind it go next, together, as one transaction. So a
//!   pipeline to one key shares its waits for the backups, and its receipts.
//! - **One job**, such as a transaction or a split command. It begins when it has all its slots.
//!
//! A client that has hung up may go on over another connection. So a write also waits for the writes
//! that such clients have left behind on its keys, when its turn has come.

use crate::batch::Batch;
use crate::clients::{Client, Latch};
use crate::cluster::{Cluster, Lane};
use crate::left_behind::{Departure, Hold, Scope, Scopes, Stage};
use crate::link::{Link, Outcome, encode_all};
use crate::map::Node;
use crate::output::{Output, Place};
use crate::replies;
use crate::request::{Kind, Origin, Request, Unanswered, refusal};
use crate::wait::{End, Progress, Wait, is_behind_crowd, out_of_time};
use foldhash::HashMap;
use futures_util::future::LocalBoxFuture;
use scatterback_client::routing::Losses;
use scatterback_client::{Command, Error};
use scatterback_resp::slot::Slot;
use smallvec::{SmallVec, smallvec};
use std::cell::{Cell, OnceCell, RefCell};
use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::rc::{Rc, Weak};
use std::time::Duration;
use tokio::task::spawn_local;
use tokio::time::Instant;

/// About what a request takes beyond its own bytes, for each of its slots.
const OVERHEAD_BYTES: usize = 512;
/// A client that is not being read may have given up after so long without a reply.
pub const SILENCE_MIN: Duration = Duration::from_millis(100);

pub struct Pipeline {
    pub output: Output,
    pub cluster: Rc<Cluster>,
    this: Weak<Pipeline>,
    /// Only the slots on which something is under way.
    slots: RefCell<HashMap<Slot, Turns>>,
    /// Its close has arrived.
    pub has_closed: Latch,
    /// That close has also been judged.
    pub has_client_left: Latch,
    /// The next write may have arrived since the runtime last polled its sockets, and so may a close.
    pub is_ahead_of_poll: Cell<bool>,
    departure: OnceCell<Rc<Departure>>,
    /// Stands for the rest of its input, until that is known or will not be run.
    unread: RefCell<Hold>,
    /// For the last write that ran alone in a task of its own, which may outlive the session.
    detached: RefCell<Weak<RefCell<Hold>>>,
    pub progress: Progress,
    /// When it was last known not to have hung up.
    pub seen_open_at: Cell<Option<Instant>>,
    /// It has hung up some time after its last request, as a client does at its timeout.
    pub has_left_late: Cell<bool>,
    /// It speaks TLS, whose farewell the kernel cannot tell from a request.
    pub closes_with_data: Cell<bool>,
    /// It reads no reply either. So its writes need not wait for others', since it gets no `OK`.
    pub is_client_gone: Latch,
    /// It will still read, and must be told, since its earlier replies show no error.
    pub is_stopped_for_not_reading: Cell<bool>,
}

/// One slot of one client.
#[derive(Default)]
struct Turns {
    /// None while something other than reads has the slot.
    reads: Option<Reads>,
    /// The first attempt at the writes that have the slot, or that had it last.
    first_attempt: Option<Unanswered>,
    waiting: VecDeque<Work>,
    /// Those of what has the slot, for as long as it may write to it.
    holds: SmallVec<[Hold; 1]>,
    /// That is a job, and it has not begun.
    is_job_to_come: bool,
    /// That is a job with other slots too, whose masters may hold it up.
    is_split: bool,
}

struct Reads {
    node: Node,
    link: Rc<Link>,
    lane: Lane,
    unanswered: usize,
    /// The first that failed, and all that were sent after it.
    to_repeat: Vec<Single>,
}

enum Work {
    Read(Single),
    /// A read that has failed, and is tried alone until it succeeds.
    Reread(Single),
    Write(Single, Claim),
    Job(Rc<Job>, Claim),
}

/// What a write may change in one slot.
struct Claim {
    hold: Hold,
    /// It must wait for the departures before this number.
    before: u64,
    is_out_of_time: bool,
    /// It has waited with no request ahead of it. So only its own reply can show whether its client
    /// [may have left](Client::may_have_left), and it does not wait to know that.
    is_probe: bool,
}

impl Work {
    fn claim(&mut self) -> Option<(Place, Instant, &mut Claim)> {
        match self {
            Work::Write(write, claim) => Some((write.place, write.origin.arrived, claim)),
            Work::Job(job, claim) => Some((job.place, job.arrived, claim)),
            Work::Read(_) | Work::Reread(_) => None,
        }
    }
}

struct Single {
    place: Place,
    origin: Origin,
    command: Command,
    /// Those of a read's attempts on the quick path.
    losses: Losses<Node>,
}

/// Each slot that it waits for holds a reference to it, and the last to come free starts it.
struct Job {
    place: Place,
    arrived: Instant,
    slots: Vec<Slot>,
    /// In one of its slots, it has waited in vain for a client that has hung up.
    is_out_of_time: Cell<bool>,
    is_probe: Cell<bool>,
    /// It has several steps that belong together, unlike the parts of an `MSET` or a `DEL`.
    is_indivisible: bool,
    run: LocalBoxFuture<'static, Result<Vec<u8>, Error>>,
}

impl Pipeline {
    pub fn new(cluster: Rc<Cluster>, client: &Rc<Client>) -> Rc<Pipeline> {
        Rc::new_cyclic(|this| Pipeline {
            output: Output::new(client),
            cluster,
            this: this.clone(),
            slots: RefCell::default(),
            has_closed: Latch::default(),
            has_client_left: Latch::default(),
            is_ahead_of_poll: Cell::new(false),
            departure: OnceCell::new(),
            unread: RefCell::new(Hold::new(smallvec![Scope::All])),
            detached: RefCell::default(),
            progress: Progress::new(),
            seen_open_at: Cell::new(None),
            has_left_late: Cell::new(false),
            closes_with_data: Cell::new(false),
            is_client_gone: Latch::default(),
            is_stopped_for_not_reading: Cell::new(false),
        })
    }

    /// For a command on one slot that can be part of a transaction. A read has no scopes.
    pub fn submit(
        self: &Rc<Pipeline>,
        slot: Slot,
        scopes: Scopes,
        command: Command,
        origin: Origin,
    ) {
        let single = Single {
            place: self.output.reserve(command.bytes() + OVERHEAD_BYTES),
            origin,
            command,
            losses: Losses::default(),
        };
        match scopes.is_empty() {
            true => self.enqueue(slot, Work::Read(single)),
            false => self.enqueue(slot, Work::Write(single, self.claim(scopes))),
        }
    }

    /// For anything else. `bytes` is the size of its request. `slots` must not be empty or name a slot
    /// twice, and says of each what the job may change there.
    pub fn submit_job(
        self: &Rc<Pipeline>,
        slots: Vec<(Slot, Scopes)>,
        (bytes, arrived): (usize, Instant),
        is_indivisible: bool,
        run: impl Future<Output = Result<Vec<u8>, Error>> + 'static,
    ) {
        let job = Rc::new(Job {
            place: self.output.reserve(bytes + slots.len() * OVERHEAD_BYTES),
            arrived,
            slots: slots.iter().map(|it| it.0).collect(),
            is_out_of_time: Cell::new(false),
            is_probe: Cell::new(false),
            is_indivisible,
            run: Box::pin(run),
        });
        for (job, (slot, scopes)) in std::iter::repeat_n(job, slots.len()).zip(slots) {
            self.enqueue(slot, Work::Job(job, self.claim(scopes)));
        }
    }

    /// For a write that runs alone, once all earlier commands are answered. If it has to wait, that
    /// takes a place among the replies. The result then says whether the write may run.
    pub fn submit_wait(
        self: &Rc<Pipeline>,
        scopes: &[Scope],
        arrived: Instant,
    ) -> Option<Rc<Cell<Result<(), Error>>>> {
        scopes.first()?;
        let before = self.departures_so_far();
        if !(self.cluster.left_behind).has_rivals(1, &Stage::ALL, scopes, before) {
            return None;
        }
        let wait = Wait {
            place: self.output.reserve_for_wait(),
            scopes: scopes.into(),
            before,
            arrived,
            runs_alone: true,
        };
        let (pipeline, result) = (self.clone(), Rc::new(Cell::new(Ok(()))));
        let shared = result.clone();
        spawn_local(async move {
            match wait.run(&pipeline).await {
                End::Free => {}
                End::Overtakes => pipeline.output.put_next_in_doubt(),
                End::OutOfTime => shared.set(Err(out_of_time())),
            }
            pipeline.output.fill(wait.place, &[]);
        });
        Some(result)
    }

    /// If the client hangs up, other writes to these scopes wait until the result is dropped.
    pub fn hold_detached(&self, scopes: Scopes) -> Rc<RefCell<Hold>> {
        let hold = Rc::new(RefCell::new(self.hold(scopes)));
        self.detached.replace(Rc::downgrade(&hold));
        hold
    }

    fn hold(&self, scopes: Scopes) -> Hold {
        let mut hold = Hold::new(scopes);
        if let Some(departure) = self.departure.get() {
            hold.list(departure, Stage::Taken);
        }
        hold
    }

    fn claim(&self, mut scopes: Scopes) -> Claim {
        if self.output.client().has_given_up.is_set() {
            scopes.clear();
        }
        Claim {
            before: if scopes.is_empty() {
                0
            } else {
                self.departures_so_far()
            },
            hold: self.hold(scopes),
            is_out_of_time: false,
            is_probe: false,
        }
    }

    /// How many clients had hung up when the next write was sent, as far as the proxy can tell.
    fn departures_so_far(&self) -> u64 {
        match self.is_ahead_of_poll.take() {
            true => self.cluster.closes.look_afresh(),
            false => self.cluster.closes.look(),
        }
        (self.departure.get()).map_or(self.cluster.left_behind.next_number(), |own| own.number)
    }

    fn must_wait(&self, claim: &Claim) -> bool {
        let all = &self.cluster.left_behind;
        !all.is_empty()
            && !self.is_client_gone.is_set()
            && all.has_rivals(1, &Stage::ALL, claim.hold.scopes(), claim.before)
    }

    /// The job that has this slot writes no more to it, although it may still wait for other masters.
    pub fn note_written(&self, slot: Slot) {
        self.change_turns(slot, |turns| turns.holds.clear());
    }

    pub fn note_nothing_unread(&self) {
        self.unread.take();
    }

    fn change_turns(&self, slot: Slot, change: impl FnOnce(&mut Turns)) {
        self.slots.borrow_mut().get_mut(&slot).map(change);
    }

    pub fn departure(&self) -> Option<Rc<Departure>> {
        self.departure.get().cloned()
    }

    pub fn leave_behind(&self) {
        self.has_client_left.set();
        if !self.has_closed.is_set() {
            // The closes that came before its own must get lower numbers.
            self.cluster.closes.look_afresh();
            self.note_close();
        }
    }

    /// The client has hung up, so later writes must not overtake its own.
    pub fn note_close(&self) {
        if self.has_closed.is_set() {
            return;
        }
        self.has_closed.set();
        self.progress.renew();
        let departure =
            (self.departure).get_or_init(|| self.cluster.left_behind.depart(&self.this));
        self.unread.borrow_mut().list(departure, Stage::Unread);
        if let Some(hold) = self.detached.borrow().upgrade() {
            hold.borrow_mut().list(departure, Stage::Taken);
        }
        for turns in self.slots.borrow_mut().values_mut() {
            let claims = turns.waiting.iter_mut().filter_map(Work::claim);
            let holds = claims.map(|it| &mut it.2.hold).chain(&mut turns.holds);
            holds.for_each(|hold| hold.list(departure, Stage::Taken));
        }
    }

    /// A close may be stuck behind the client's unread input, so later writes must not overtake those
    /// that have begun. No others are listed, since they may wait for another slot's master.
    pub fn list_begun_writes(&self) {
        let is_silent = self.output.whole_silence() >= SILENCE_MIN;
        if !is_silent || self.has_closed.is_set() || !self.output.client().may_begin_write() {
            return;
        }
        let departure = self.cluster.left_behind.depart(&self.this);
        let mut slots = self.slots.borrow_mut();
        let begun = (slots.values_mut()).filter(|it| !it.is_job_to_come && !it.is_split);
        (begun.flat_map(|it| &mut it.holds))
            .filter(|hold| !hold.scopes().contains(&Scope::All))
            .for_each(|hold| hold.list(&departure, Stage::Taken));
    }

    /// The first in line has ended its wait. If it overtakes a crowd, so do all that are behind one.
    fn end_wait(&self, slot: Slot, end: End) {
        self.change_turns(slot, |turns| {
            let mut claims = turns.waiting.iter_mut().filter_map(Work::claim);
            let (place, _, first) = claims.next().expect("it has stayed in line");
            first.before = 0;
            first.is_probe = place == self.output.oldest();
            first.is_out_of_time = matches!(end, End::OutOfTime);
            if let End::Overtakes = end {
                self.output.put_in_doubt(place);
                for (place, _, claim) in claims {
                    if is_behind_crowd(self, claim.hold.scopes(), claim.before, false) {
                        claim.before = 0;
                        self.output.put_in_doubt(place);
                    }
                }
            }
        });
    }

    /// The client has hung up while it was kept waiting. One that wants no reply has not waited.
    pub fn suspect(&self) {
        if self.output.is_awaited() {
            self.output.client().is_suspected.set();
        }
    }

    /// The client has given up, so its writes are not to run any more.
    pub fn give_up(&self) {
        let client = self.output.client();
        self.leave_behind();
        client.has_given_up.set();
        client.may_have_left.send_replace(false);
        client.ending.set();
        self.note_nothing_unread();
        for turns in self.slots.borrow_mut().values_mut() {
            let claims = turns.waiting.iter_mut().filter_map(Work::claim);
            claims.for_each(|(_, _, claim)| claim.hold = Hold::default());
            if turns.is_job_to_come {
                turns.holds.clear();
            }
            if let Some(attempt) = turns.first_attempt {
                attempt.withdraw(&self.cluster);
            }
        }
    }

    pub fn withdraw_abandoned(&self) {
        let attempts = self.cluster.abandoned.take().into_iter();
        attempts.for_each(|it| it.withdraw(&self.cluster));
    }

    fn enqueue(self: &Rc<Pipeline>, slot: Slot, work: Work) {
        match self.slots.borrow_mut().entry(slot) {
            Entry::Vacant(free) => self.begin(slot, free.insert(Turns::default()), work),
            Entry::Occupied(mut busy) => match (busy.get_mut(), work) {
                (
                    Turns {
                        reads: Some(reads),
                        waiting,
                        ..
                    },
                    Work::Read(read),
                ) if waiting.is_empty() && reads.to_repeat.is_empty() => {
                    self.send_read(slot, reads, read)
                }
                (turns, work) => turns.waiting.push_back(work),
            },
        }
    }

    /// Nothing is under way on the slot any more.
    fn release(self: &Rc<Pipeline>, slot: Slot) {
        if let Entry::Occupied(mut turns) = self.slots.borrow_mut().entry(slot) {
            turns.get_mut().holds.clear();
            match turns.get_mut().waiting.pop_front() {
                Some(work) => self.begin(slot, turns.get_mut(), work),
                None => drop(turns.remove()),
            }
        }
    }

    fn begin(self: &Rc<Pipeline>, slot: Slot, turns: &mut Turns, mut work: Work) {
        if let Some((place, arrived, claim)) = work.claim().filter(|it| self.must_wait(it.2)) {
            let wait = Wait {
                place,
                scopes: claim.hold.scopes().into(),
                before: claim.before,
                arrived,
                runs_alone: false,
            };
            turns.waiting.push_front(work);
            let pipeline = self.clone();
            spawn_local(async move {
                let end = wait.run(&pipeline).await;
                pipeline.end_wait(slot, end);
                pipeline.release(slot);
            });
            return;
        }
        match (work, self.cluster.owner(slot)) {
            (Work::Read(first), Some(owner)) => {
                let lane = self.kind_of_reads().lane();
                let reads = turns.reads.insert(Reads {
                    lane,
                    node: owner,
                    link: self.cluster.link(owner, first.origin.caller, lane),
                    unanswered: 0,
                    to_repeat: Vec::new(),
                });
                self.send_read(slot, reads, first);
                let is_read = |work: &mut Work| matches!(work, Work::Read(_));
                while let Some(Work::Read(read)) = turns.waiting.pop_front_if(is_read) {
                    self.send_read(slot, reads, read);
                }
            }
            (Work::Read(read) | Work::Reread(read), _) => {
                let pipeline = self.clone();
                spawn_local(async move {
                    let request = Request::new(slot, pipeline.kind_of_reads(), &read.command);
                    let mut attempts = request.attempts(&pipeline.cluster, read.origin);
                    attempts.losses = read.losses;
                    pipeline.answer(read.place, attempts.run(&request).await);
                    pipeline.release(slot);
                });
            }
            (Work::Write(write, claim), _) if claim.is_out_of_time => {
                let pipeline = self.clone();
                spawn_local(async move {
                    pipeline.answer(write.place, Err(out_of_time()));
                    pipeline.release(slot);
                });
            }
            (Work::Write(first, claim), owner) => {
                let client = self.output.client();
                let is_probe = claim.is_probe && *client.may_have_left.borrow();
                let mut batch = Batch::new(slot, first.origin, self.cluster.ticket(slot));
                batch.add(first.place, first.command);
                turns.holds.push(claim.hold);
                turns.is_split = false;
                while let Some(Work::Write(next, claim)) = turns.waiting.pop_front_if(|work| {
                    matches!(work, Work::Write(next, claim)
                        if !is_probe && batch.has_room_for(&next.command) && !self.must_wait(claim))
                }) {
                    batch.add(next.place, next.command);
                    turns.holds.push(claim.hold);
                }
                match owner.filter(|_| client.may_begin_write()) {
                    Some(owner) => {
                        turns.first_attempt = batch.unanswered_at(owner);
                        self.send_writes(batch, owner)
                    }
                    None => self.retry_writes(batch, None, !is_probe),
                }
            }
            (Work::Job(job, claim), _) => {
                job.is_out_of_time.update(|it| it || claim.is_out_of_time);
                job.is_probe.update(|it| it || claim.is_probe);
                turns.holds.push(claim.hold);
                (turns.is_job_to_come, turns.is_split) = (true, job.slots.len() > 1);
                let (Some(job), pipeline) = (Rc::into_inner(job), self.clone()) else {
                    return;
                };
                let certainty = self.output.client().certainty();
                spawn_local(async move {
                    let client = pipeline.output.client();
                    if !job.is_probe.get() {
                        certainty.await;
                    }
                    for &slot in &job.slots {
                        pipeline.change_turns(slot, |turns| turns.is_job_to_come = false);
                    }
                    let result = match job.is_indivisible && !client.has_given_up.is_set() {
                        _ if job.is_out_of_time.get() => Err(out_of_time()),
                        true => job.run.await,
                        false => client.unless_given_up(job.run).await,
                    };
                    pipeline.withdraw_abandoned();
                    pipeline.answer(job.place, result);
                    job.slots
                        .into_iter()
                        .for_each(|slot| pipeline.release(slot));
                });
            }
        }
    }

    fn kind_of_reads(&self) -> Kind {
        if self.output.is_bulky() {
            Kind::BulkRead
        } else {
            Kind::Read
        }
    }

    fn send_read(self: &Rc<Pipeline>, slot: Slot, reads: &mut Reads, read: Single) {
        reads.unanswered += 1;
        let pipeline = self.clone();
        reads.link.send(
            read,
            |read, wire| encode_all(std::slice::from_ref(&read.command), wire),
            move |read, outcome| pipeline.end_read(slot, read, outcome),
        );
    }

    fn end_read(self: &Rc<Pipeline>, slot: Slot, mut read: Single, outcome: Outcome) {
        let mut slots = self.slots.borrow_mut();
        let turns = slots.get_mut(&slot).expect("a slot with reads is busy");
        let reads = turns.reads.as_mut().expect("its reads are noted");
        if let Err(Error::Unknown(_)) = outcome {
            read.losses.note(reads.node);
        }
        match outcome {
            Ok(reply) if reads.to_repeat.is_empty() && refusal(reply).is_none() => {
                self.output.fill(read.place, reply);
                self.output.note_read(reads.link.is_reply_slow());
                // Other clients' reads are behind the rest of this one's. It is quicker to make them
                // all again, this client's on a link for large and slow replies.
                if reads.lane == Lane::Reads && self.output.is_overdrawn() {
                    reads.link.close();
                }
            }
            _ => reads.to_repeat.push(read),
        }
        reads.unanswered -= 1;
        let Some(mut reads) = turns.reads.take_if(|reads| reads.unanswered == 0) else {
            return;
        };
        while let Some(read) = reads.to_repeat.pop() {
            // If one of them kills masters, it must not take the others along to their end.
            let goes_alone = reads.to_repeat.is_empty() || read.losses.is_last_chance();
            turns.waiting.push_front(if goes_alone {
                Work::Reread(read)
            } else {
                Work::Read(read)
            });
        }
        drop(slots);
        self.release(slot);
    }

    /// Like a read, a write that succeeds at once costs no task and no timer.
    fn send_writes(self: &Rc<Pipeline>, batch: Batch, node: Node) {
        let (link, pipeline) = (
            self.cluster.link(node, batch.caller(), Lane::Writes),
            self.clone(),
        );
        link.send(batch, Batch::encode, move |batch, outcome| {
            match batch.try_finish(outcome, &pipeline.output) {
                Ok(()) => {
                    // Its sender must be free before the next write looks for one.
                    let slot = batch.slot;
                    drop(batch);
                    pipeline.release(slot);
                }
                Err(failure) => pipeline.retry_writes(batch, Some((node, failure)), false),
            }
        });
    }

    fn retry_writes(
        self: &Rc<Pipeline>,
        batch: Batch,
        first_attempt: Option<(Node, Error)>,
        needs_certainty: bool,
    ) {
        let (pipeline, certainty) = (self.clone(), self.output.client().certainty());
        spawn_local(async move {
            let slot = batch.slot;
            if needs_certainty {
                certainty.await;
            }
            batch
                .finish(first_attempt, &pipeline.cluster, &pipeline.output)
                .await;
            pipeline.withdraw_abandoned();
            pipeline.release(slot);
        });
    }

    fn answer(&self, place: Place, result: Result<Vec<u8>, Error>) {
        self.output.fill(place, &replies::of(result, &self.cluster));
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;
    use crate::clients::Clients;
    use crate::hang_up::{PATIENCE_MIN, judge_before_replying, judge_hang_up};
    use crate::input::Input;
    use crate::wait::CHAIN_MAX;
    use crate::{Access, Config};
    use futures_util::FutureExt;
    use scatterback_runtime::{Live, unacknowledged_bytes};
    use std::net::Shutdown;
    use std::os::fd::AsRawFd;
    use std::os::unix::net::UnixStream;
    use std::time::Duration;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};
    use tokio::task::{LocalSet, unconstrained, yield_now};
    use tokio::time::sleep;

    pub fn cluster() -> Rc<Cluster> {
        let config = Config {
            seeds: Vec::new(),
            splits_writes: false,
            timeout: Duration::MAX,
            clients_max: usize::MAX,
            buffer_bytes_max: 1 << 30,
            access: Live::fixed(Access::default()),
            client_tls: None,
        };
        let clients = Clients::new(config.buffer_bytes_max, config.clients_max);
        Rc::new(Cluster::new(&config, clients).unwrap())
    }

    /// A client with one write, which lasts until it is told to end.
    struct Writer {
        pipeline: Rc<Pipeline>,
        has_begun: Rc<Latch>,
        may_end: Rc<Latch>,
    }

    impl Writer {
        fn new(cluster: &Rc<Cluster>) -> Writer {
            let client = Clients::new(1 << 30, 1).add(String::new());
            Writer {
                pipeline: Pipeline::new(cluster.clone(), &client),
                has_begun: Rc::default(),
                may_end: Rc::default(),
            }
        }

        fn write(&self) {
            let (has_begun, may_end) = (self.has_begun.clone(), self.may_end.clone());
            let slot = Slot::of(b"k");
            let slots = vec![(slot, smallvec![Scope::key(slot, b"k")])];
            self.pipeline
                .submit_job(slots, (0, Instant::now()), true, async move {
                    has_begun.set();
                    may_end.wait().await;
                    Ok(Vec::new())
                });
        }

        /// The close is never judged, so no wait runs out of time.
        fn close(&self) {
            self.pipeline.note_close();
            self.pipeline.note_nothing_unread();
        }
    }

    async fn settle() {
        for _ in 0..200 {
            yield_now().await;
        }
    }

    #[tokio::test]
    async fn what_a_crowd_that_has_left_keeps_of_each_other_grows_only_with_its_size() {
        let test = async {
            let cluster = cluster();
            let crowd = Vec::from_iter((0..1000).map(|_| Writer::new(&cluster)));
            for writer in &crowd {
                writer.write();
                writer.close();
            }
            settle().await;
            let references = cluster.left_behind.entries();
            assert!(references <= 4 * crowd.len(), "{references} references");
        };
        LocalSet::new().run_until(test).await
    }

    #[tokio::test]
    async fn a_client_that_finds_its_own_close_waits_for_those_that_closed_before_it() {
        let test = async {
            let cluster = cluster();
            let [older, newer] = [(); 2].map(|()| Writer::new(&cluster));
            let (socket, peer) = UnixStream::pair().unwrap();
            (cluster
                .closes
                .watch(&older.pipeline, socket.as_raw_fd(), false))
            .unwrap();
            older.write();
            // The runtime does not poll its sockets between the two closes.
            drop(peer);
            newer.pipeline.leave_behind();
            newer.pipeline.is_ahead_of_poll.set(true);
            newer.write();
            settle().await;
            assert!(older.has_begun.is_set() && !newer.has_begun.is_set());
        };
        LocalSet::new().run_until(test).await
    }

    /// A client ends a Unix connection that is not yet accepted, and then half-closes one that is.
    fn assert_unix_closes_count_in_order(first: Shutdown) {
        let (cluster, clients) = (cluster(), Clients::new(1 << 30, 2));
        let [newer, older] = [(); 2].map(|()| clients.add(String::new()));
        let [newer, older] = [newer, older].map(|it| Pipeline::new(cluster.clone(), &it));
        let [open, waiting] = [(); 2].map(|()| UnixStream::pair().unwrap());
        (cluster.closes.watch(&newer, open.0.as_raw_fd(), false)).unwrap();
        cluster.closes.look_afresh();
        waiting.1.shutdown(first).unwrap();
        open.1.shutdown(Shutdown::Write).unwrap();
        (cluster.closes.watch(&older, waiting.0.as_raw_fd(), false)).unwrap();
        cluster.closes.look_afresh();
        let numbers = [older, newer].map(|it| it.departure().unwrap().number);
        assert!(numbers.is_sorted(), "the older write is not waited for");
    }

    #[tokio::test]
    async fn a_unix_connection_that_has_closed_before_it_is_accepted_is_waited_for() {
        assert_unix_closes_count_in_order(Shutdown::Both);
    }

    #[tokio::test]
    #[should_panic(expected = "the older write is not waited for")]
    async fn known_bug_half_closes_on_a_unix_socket_can_count_in_the_wrong_order() {
        assert_unix_closes_count_in_order(Shutdown::Write);
    }

    #[tokio::test]
    async fn the_acknowledgement_of_a_late_reply_is_not_taken_for_a_loaders_close() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut loader = TcpStream::connect(listener.local_addr().unwrap())
            .await
            .unwrap();
        let (mut socket, _) = listener.accept().await.unwrap();
        let (pipeline, raw) = (Writer::new(&cluster()).pipeline, socket.as_raw_fd());
        loader.write_all(b"PING").await.unwrap();
        loader.shutdown().await.unwrap();
        socket.read_to_end(&mut Vec::new()).await.unwrap();
        let places = Vec::from_iter((0..100).map(|_| pipeline.output.reserve(0)));
        pipeline.output.fill(places[0], b"+");
        // The proxy is busy between that reply and its sending.
        sleep(PATIENCE_MIN * 2).await;
        let judge = || judge_before_replying(&pipeline, Some(raw));
        tokio::select! {
            _ = pipeline.output.write_to(&mut socket, judge) => unreachable!(),
            _ = loader.read_u8() => {}
        }
        while unacknowledged_bytes(raw) > 0 {
            yield_now().await;
        }
        judge_hang_up(&pipeline, (raw, Some(raw)), Duration::MAX, false);
        assert!(!pipeline.output.client().is_suspected.is_set());
    }

    #[tokio::test]
    async fn a_write_whose_turn_has_come_does_not_wait_for_a_doubt_that_only_its_reply_can_end() {
        let test = async {
            let writer = Writer::new(&cluster());
            writer.write();
            writer
                .pipeline
                .output
                .client()
                .may_have_left
                .send_replace(true);
            settle().await;
            assert!(writer.has_begun.is_set());
        };
        LocalSet::new().run_until(test).await
    }

    #[tokio::test]
    async fn a_read_that_had_to_yield_or_to_decrypt_does_not_count_as_having_waited() {
        for is_tls in [false, true] {
            let pipeline = Writer::new(&cluster()).pipeline;
            pipeline.closes_with_data.set(is_tls);
            let (reader, mut writer) = tokio::io::duplex(1 << 10);
            let (input, client) = (Input::new(reader, &pipeline), pipeline.output.client());
            for _ in 0..1000 {
                let mut buffer = Vec::new();
                let mut read = std::pin::pin!(input.read(&mut buffer, client));
                if is_tls {
                    assert!(read.as_mut().now_or_never().is_none());
                }
                unconstrained(writer.write_all(b"PING")).await.unwrap();
                assert!(read.await && !input.has_waited.get());
            }
        }
    }

    #[tokio::test]
    async fn a_write_waits_for_all_of_a_crowd_that_left_before_it_and_for_nobody_else() {
        let test = async |slowest: usize| {
            let cluster = cluster();
            let crowd = Vec::from_iter((0..2 * CHAIN_MAX).map(|_| Writer::new(&cluster)));
            let [open, closed, later, latest] = [(); 4].map(|()| Writer::new(&cluster));
            // These write side by side, so they can end in any order.
            (crowd.iter().chain([&later, &latest])).for_each(Writer::write);
            crowd.iter().for_each(Writer::close);
            open.write();
            closed.close();
            later.close();
            closed.write();
            latest.close();
            for (_, writer) in crowd.iter().enumerate().filter(|it| it.0 != slowest) {
                writer.may_end.set();
                settle().await;
            }
            assert!(!open.has_begun.is_set() && !closed.has_begun.is_set());
            crowd[slowest].may_end.set();
            settle().await;
            assert!(open.has_begun.is_set() && closed.has_begun.is_set());
            for writer in [open, closed, later, latest] {
                writer.may_end.set();
            }
            settle().await;
            assert_eq!(cluster.left_behind.entries(), 0);
        };
        for slowest in 0..2 * CHAIN_MAX {
            LocalSet::new().run_until(test(slowest)).await
        }
    }
}
