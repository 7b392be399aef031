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
//! that such clients have left behind on its slot.

use crate::batch::Batch;
use crate::clients::{Client, Latch};
use crate::cluster::{Cluster, Lane};
use crate::link::{Link, Outcome, encode_all};
use crate::map::Node;
use crate::output::{Output, Place};
use crate::replies;
use crate::request::{Kind, Origin, Request, Unanswered, refusal};
use foldhash::HashMap;
use futures_util::future::LocalBoxFuture;
use scatterback_client::routing::Losses;
use scatterback_client::{Command, Error};
use scatterback_resp::slot::Slot;
use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::rc::Rc;
use std::time::Duration;
use tokio::sync::watch;
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep};

/// About what a request takes beyond its own bytes, for each of its slots.
const OVERHEAD_BYTES: usize = 512;

/// A client that has hung up itself waits for so many others only for [`CROWD_WAIT`]. Or a crowd of clients
/// that each write and hang up would go one at a time, and hold up the slot for ever longer.
const CHAIN_MAX: usize = 4;
const CROWD_WAIT: Duration = Duration::from_millis(500);

pub struct Pipeline {
    pub output: Output,
    cluster: Rc<Cluster>,
    /// Only the slots on which something is under way.
    slots: RefCell<HashMap<Slot, Turns>>,
    /// Its close has arrived.
    pub has_closed: Latch,
    /// That close has also been judged.
    pub has_client_left: Latch,
    /// The next write may have arrived since the runtime last polled its sockets, and so may a close.
    pub is_ahead_of_poll: Cell<bool>,
    left_at: Cell<Option<Instant>>,
    /// When it was last known not to have hung up.
    pub seen_open_at: Cell<Option<Instant>>,
    /// It has hung up some time after its last request, as a client does at its timeout.
    pub has_left_late: Cell<bool>,
    /// It speaks TLS, whose farewell the kernel cannot tell from a request.
    pub closes_with_data: Cell<bool>,
    /// It reads no reply either. So its writes need not wait for others', since it gets no `OK`.
    pub is_client_gone: Latch,
}

/// The writes that one client has left behind on one slot.
#[derive(Clone)]
pub struct LeftBehind {
    left_at: Instant,
    /// It closes when they have ended.
    ended: watch::Receiver<()>,
}

impl LeftBehind {
    fn has_left_before(&self, own: Option<Instant>) -> bool {
        own.is_none_or(|own| self.left_at < own)
    }
}

/// What a slot's list held at one moment, without a copy. A copy for each member would take quadratic memory.
struct Crowd {
    /// The number of the last.
    last: u64,
    /// When the client that waits had left, if it had by then.
    left_at: Option<Instant>,
}

impl Crowd {
    /// Goes from the last to the first. The last usually ends last, so one wait is usually enough.
    async fn await_end(&self, cluster: &Cluster, slot: Slot) {
        let last_below = |end| {
            let by_slot = cluster.left_behind.borrow();
            let mut rest = by_slot.get(&slot)?.range(..end);
            let (&number, writes) = rest.rfind(|(_, it)| it.has_left_before(self.left_at))?;
            Some((number, writes.ended.clone()))
        };
        let mut end = self.last + 1;
        while let Some((number, mut ended)) = last_below(end) {
            drop(ended.changed().await);
            end = number;
        }
    }
}

/// One slot of one client.
#[derive(Default)]
struct Turns {
    /// None while something other than reads has the slot.
    reads: Option<Reads>,
    /// The first attempt at the writes that have the slot, or that had it last.
    first_attempt: Option<Unanswered>,
    waiting: VecDeque<Work>,
    /// What has the slot may still write to it.
    is_writing: bool,
    /// The writes, and the jobs that write to it, that have not begun.
    writes_to_come: usize,
    /// The last of those that its latest [`Work::Behind`] waits for.
    awaited: Option<watch::Receiver<()>>,
    /// Other clients' writes wait until this is dropped.
    left_behind: Option<watch::Sender<()>>,
    /// Its place in the slot's list of those.
    left_behind_number: u64,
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
    Write(Single),
    Job(Rc<Job>),
    /// Waits for the writes of clients that have hung up.
    Behind(Vec<LeftBehind>),
    /// The same, if there are at least [`CHAIN_MAX`] of them.
    BehindCrowd(Crowd),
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
    /// Each with whether it writes there.
    slots: Vec<(Slot, bool)>,
    /// It has several steps that belong together, unlike the parts of an `MSET` or a `DEL`.
    is_indivisible: bool,
    run: LocalBoxFuture<'static, Result<Vec<u8>, Error>>,
}

impl Pipeline {
    pub fn new(cluster: Rc<Cluster>, client: &Rc<Client>) -> Rc<Pipeline> {
        Rc::new(Pipeline {
            output: Output::new(client),
            cluster,
            slots: RefCell::default(),
            has_closed: Latch::default(),
            has_client_left: Latch::default(),
            is_ahead_of_poll: Cell::new(false),
            left_at: Cell::new(None),
            seen_open_at: Cell::new(None),
            has_left_late: Cell::new(false),
            closes_with_data: Cell::new(false),
            is_client_gone: Latch::default(),
        })
    }

    /// For a command on one slot that can be part of a transaction.
    pub fn submit(self: &Rc<Pipeline>, slot: Slot, writes: bool, command: Command, origin: Origin) {
        let single = Single {
            place: self.output.reserve(command.bytes() + OVERHEAD_BYTES),
            origin,
            command,
            losses: Losses::default(),
        };
        match writes {
            true => self.enqueue_write(slot, Work::Write(single)),
            false => self.enqueue(slot, Work::Read(single), false),
        }
    }

    /// For anything else. `bytes` is the size of its request. `slots` must not be empty, and says of
    /// each whether the job writes there.
    pub fn submit_job(
        self: &Rc<Pipeline>,
        mut slots: Vec<(Slot, bool)>,
        bytes: usize,
        is_indivisible: bool,
        run: impl Future<Output = Result<Vec<u8>, Error>> + 'static,
    ) {
        slots.sort_unstable();
        slots.dedup();
        let job = Rc::new(Job {
            place: self.output.reserve(bytes + slots.len() * OVERHEAD_BYTES),
            slots: slots.clone(),
            is_indivisible,
            run: Box::pin(run),
        });
        for (job, (slot, writes)) in std::iter::repeat_n(job, slots.len()).zip(slots) {
            match writes {
                true => self.enqueue_write(slot, Work::Job(job)),
                false => self.enqueue(slot, Work::Job(job), false),
            }
        }
    }

    fn note_beginning(&self, job_slots: &[(Slot, bool)]) {
        for &(slot, _) in job_slots.iter().filter(|&&(_, writes)| writes) {
            self.change_turns(slot, |turns| {
                turns.is_writing = true;
                turns.writes_to_come -= 1;
            });
        }
    }

    /// The job that has this slot writes no more to it, although it may still wait for other masters.
    pub fn note_written(&self, slot: Slot) {
        self.change_turns(slot, |turns| turns.is_writing = false);
    }

    fn change_turns(&self, slot: Slot, change: impl FnOnce(&mut Turns)) {
        if let Some(turns) = self.slots.borrow_mut().get_mut(&slot) {
            change(turns);
            self.update_left_behind(slot, turns);
        }
    }

    pub fn leave_behind(&self) {
        self.has_client_left.set();
        self.note_close();
    }

    /// The client has hung up, so later writes must not overtake its own.
    pub fn note_close(&self) {
        if !self.has_closed.is_set() {
            self.has_closed.set();
            self.left_at.set(Some(Instant::now()));
            for (&slot, turns) in self.slots.borrow_mut().iter_mut() {
                self.update_left_behind(slot, turns);
            }
        }
    }

    /// Others wait for exactly as long as a client that has left may still write to the slot.
    fn update_left_behind(&self, slot: Slot, turns: &mut Turns) {
        let Some(left_at) = self.left_at.get() else {
            return;
        };
        let may_write = turns.is_writing
            || turns.writes_to_come > 0 && !self.output.client().has_given_up.is_set();
        if may_write == turns.left_behind.is_some() {
            return;
        }
        turns.left_behind = may_write.then(|| watch::Sender::new(()));
        let mut by_slot = self.cluster.left_behind.borrow_mut();
        let all = by_slot.entry(slot).or_default();
        match turns.left_behind.as_ref().map(watch::Sender::subscribe) {
            Some(ended) => {
                self.cluster.last_left_behind.update(|it| it + 1);
                turns.left_behind_number = self.cluster.last_left_behind.get();
                all.insert(turns.left_behind_number, LeftBehind { left_at, ended });
            }
            None => drop(all.remove(&turns.left_behind_number)),
        }
        if all.is_empty() {
            by_slot.remove(&slot);
        }
    }

    fn enqueue_write(self: &Rc<Pipeline>, slot: Slot, work: Work) {
        match self.is_ahead_of_poll.take() {
            true => self.cluster.closes.look_afresh(),
            false => self.cluster.closes.look(),
        }
        self.go_behind_those_who_left(slot);
        self.enqueue(slot, work, true);
        if self.has_closed.is_set() {
            self.change_turns(slot, |_| {});
        }
    }

    /// Work waits only for clients that left before its own did, so no two can wait for each other.
    fn go_behind_those_who_left(self: &Rc<Pipeline>, slot: Slot) {
        let by_slot = self.cluster.left_behind.borrow();
        let left_at = self.left_at.get();
        let earlier = (by_slot.get(&slot).into_iter().flatten().rev())
            .filter(|(_, it)| it.has_left_before(left_at));
        let Some((&number, last)) = earlier.clone().next() else {
            return;
        };
        let last = last.ended.clone();
        // Waiting again for the same would only keep the writes from going together.
        let is_awaited = |it: &Turns| it.awaited.iter().any(|it| it.same_channel(&last));
        if !self.slots.borrow().get(&slot).is_some_and(is_awaited) {
            let behind = match earlier.clone().nth(CHAIN_MAX - 1) {
                None => Work::Behind(earlier.map(|(_, it)| it.clone()).collect()),
                Some(_) => Work::BehindCrowd(Crowd {
                    last: number,
                    left_at,
                }),
            };
            drop(by_slot);
            self.enqueue(slot, behind, false);
            self.change_turns(slot, |turns| turns.awaited = Some(last));
        }
    }

    /// The writes that wait next are run, since the client may have closed and would miss a refusal. But
    /// older ones may replace them, so they are not acknowledged.
    fn overtake(&self, slot: Slot) {
        self.change_turns(slot, |turns| {
            turns.awaited = None;
            for work in &turns.waiting {
                match work {
                    Work::Behind(_) | Work::BehindCrowd(_) => break,
                    Work::Write(write) => self.output.put_in_doubt(write.place),
                    Work::Job(job) if job.slots.contains(&(slot, true)) => {
                        self.output.put_in_doubt(job.place)
                    }
                    _ => {}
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
        for (&slot, turns) in self.slots.borrow_mut().iter_mut() {
            self.update_left_behind(slot, turns);
            if let Some(attempt) = turns.first_attempt {
                attempt.withdraw(&self.cluster);
            }
        }
    }

    pub fn withdraw_abandoned(&self) {
        let attempts = self.cluster.abandoned.take().into_iter();
        attempts.for_each(|it| it.withdraw(&self.cluster));
    }

    fn enqueue(self: &Rc<Pipeline>, slot: Slot, work: Work, writes: bool) {
        match self.slots.borrow_mut().entry(slot) {
            Entry::Vacant(free) => {
                let turns = free.insert(Turns::default());
                turns.writes_to_come = writes.into();
                self.begin(slot, turns, work)
            }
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
                (turns, work) => {
                    turns.writes_to_come += usize::from(writes);
                    turns.waiting.push_back(work)
                }
            },
        }
    }

    /// Nothing is under way on the slot any more.
    fn release(self: &Rc<Pipeline>, slot: Slot) {
        if let Entry::Occupied(mut turns) = self.slots.borrow_mut().entry(slot) {
            turns.get_mut().is_writing = false;
            self.update_left_behind(slot, turns.get_mut());
            match turns.get_mut().waiting.pop_front() {
                Some(work) => self.begin(slot, turns.get_mut(), work),
                None => drop(turns.remove()),
            }
        }
    }

    fn begin(self: &Rc<Pipeline>, slot: Slot, turns: &mut Turns, work: Work) {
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
            (Work::Write(first), owner) => {
                let mut batch = Batch::new(slot, first.origin, self.cluster.ticket(slot));
                batch.add(first.place, first.command);
                turns.is_writing = true;
                turns.writes_to_come -= 1;
                while let Some(Work::Write(next)) = turns.waiting.pop_front_if(
                    |work| matches!(work, Work::Write(next) if batch.has_room_for(&next.command)),
                ) {
                    batch.add(next.place, next.command);
                    turns.writes_to_come -= 1;
                }
                match owner.filter(|_| self.output.client().may_begin_write()) {
                    Some(owner) => {
                        turns.first_attempt = batch.unanswered_at(owner);
                        self.send_writes(batch, owner)
                    }
                    None => self.retry_writes(batch, None),
                }
            }
            (Work::Behind(earlier), _) => {
                let pipeline = self.clone();
                spawn_local(async move {
                    let all_ended = async {
                        for mut writes in earlier {
                            drop(writes.ended.changed().await);
                        }
                    };
                    tokio::select! {
                        () = all_ended => {}
                        () = pipeline.is_client_gone.wait() => {}
                    }
                    pipeline.release(slot);
                });
            }
            (Work::BehindCrowd(crowd), _) => {
                let pipeline = self.clone();
                spawn_local(async move {
                    let is_out_of_time = async {
                        pipeline.has_client_left.wait().await;
                        sleep(CROWD_WAIT).await
                    };
                    tokio::select! {
                        biased;
                        () = crowd.await_end(&pipeline.cluster, slot) => {}
                        () = is_out_of_time => pipeline.overtake(slot),
                        () = pipeline.is_client_gone.wait() => {}
                    }
                    pipeline.release(slot);
                });
            }
            (Work::Job(job), _) => {
                let (Some(job), pipeline) = (Rc::into_inner(job), self.clone()) else {
                    return;
                };
                spawn_local(async move {
                    let client = pipeline.output.client();
                    client.await_certainty().await;
                    pipeline.note_beginning(&job.slots);
                    let result = match job.is_indivisible && !client.has_given_up.is_set() {
                        true => job.run.await,
                        false => client.unless_given_up(job.run).await,
                    };
                    pipeline.withdraw_abandoned();
                    pipeline.answer(job.place, result);
                    job.slots
                        .into_iter()
                        .for_each(|(slot, _)| pipeline.release(slot));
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
                Err(failure) => pipeline.retry_writes(batch, Some((node, failure))),
            }
        });
    }

    fn retry_writes(self: &Rc<Pipeline>, batch: Batch, first_attempt: Option<(Node, Error)>) {
        let pipeline = self.clone();
        spawn_local(async move {
            let slot = batch.slot;
            if first_attempt.is_none() {
                pipeline.output.client().await_certainty().await;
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
mod tests {
    use super::*;
    use crate::clients::Clients;
    use crate::{Access, Config};
    use scatterback_runtime::Live;
    use tokio::task::{LocalSet, yield_now};

    fn cluster() -> Rc<Cluster> {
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
            let slots = vec![(Slot::of(b"k"), true)];
            self.pipeline.submit_job(slots, 0, true, async move {
                has_begun.set();
                may_end.wait().await;
                Ok(Vec::new())
            });
        }

        /// The close is never judged, so no wait runs out of time.
        fn close(&self) {
            let before = Instant::now();
            while Instant::now() == before {}
            self.pipeline.note_close();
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
            let references_to = |it: &Writer| {
                let slots = it.pipeline.slots.borrow();
                let writes = slots[&Slot::of(b"k")].left_behind.as_ref();
                writes.unwrap().receiver_count()
            };
            let references: usize = crowd.iter().map(references_to).sum();
            assert!(references <= 4 * crowd.len(), "{references} references");
        };
        LocalSet::new().run_until(test).await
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
            assert!(cluster.left_behind.borrow().is_empty());
        };
        for slowest in 0..2 * CHAIN_MAX {
            LocalSet::new().run_until(test(slowest)).await
        }
    }
}
