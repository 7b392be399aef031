//! One pipelined connection, and the task that runs it.

use crate::access::{denied, is_denial};
use crate::home::Home;
use crate::map::Lane;
use crate::once::Ticket;
use crate::reply::Parser;
use crate::shared_stream::SharedStream;
use crate::witnesses::{Asking, Fate, UNCONFIRMED};
use crate::{Command, Options, Reply, connect};
use bytes::BytesMut;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{MissedTickBehavior, interval};

/// Further requests stay in the queue while this much is unsent. There they can still be given up.
const UNSENT_BYTES_MAX: usize = 256 << 10;

const READ_BYTES: usize = 16 << 10;

/// Once this is dropped, a shared connection closes as soon as nobody waits for an answer, and one that a caller has to
/// itself is reset at once. It is never opened again.
#[derive(Debug)]
pub struct Link {
    /// Bounded by the callers: each waits for its request, and the requests of those who left are
    /// skipped.
    queue: mpsc::UnboundedSender<Job>,
    queued: AtomicU64,
    /// How many of those jobs have left the queue.
    taken: Arc<AtomicU64>,
    /// If a caller has it to itself.
    own_stream: Option<SharedStream>,
}

/// What all of a client's connections share.
#[derive(Debug)]
pub struct Dialer {
    pub options: Options,
    pub home: Home,
    /// Why a node last turned us away.
    pub denial: watch::Sender<Option<String>>,
    /// Why a connection last failed, for whatever reason.
    pub failure: watch::Sender<Option<String>>,
}

/// Commands that are sent back to back.
#[derive(Debug)]
pub struct Frames {
    wire: Vec<u8>,
    count: usize,
    /// None of them has an effect.
    are_reads: bool,
    /// How long they may block.
    pub wait: Duration,
}

#[derive(Debug)]
pub enum Outcome {
    /// The last command's reply, or the first error if that reply is an error too.
    Answered(Reply),
    NotSent(String),
    Lost(String),
}

/// The outcome of frames that were handed to a link.
pub struct Answer {
    outcome: oneshot::Receiver<Outcome>,
    /// The connection, if the request has it to itself.
    pub spare: Option<Box<(SocketAddr, Link)>>,
    is_queued: bool,
    number: u64,
    taken: Arc<AtomicU64>,
}

struct Job {
    frames: Frames,
    answer: oneshot::Sender<Outcome>,
}

type Batch = smallvec::SmallVec<[Job; 4]>;

/// A job that has been sent.
struct Owed {
    replies: usize,
    unread: usize,
    wait: Duration,
    first_error: Option<Reply>,
    answer: oneshot::Sender<Outcome>,
}

#[derive(Default)]
struct Pipeline {
    /// If it carries the requests of many callers.
    lane: Option<Lane>,
    stream: SharedStream,
    /// The replies that it holds are those of the first jobs that are owed.
    asking: Option<Box<Asking<Reply>>>,
    /// A job that has left the queue, and the departure of questions that it waits for.
    next: Option<(Job, oneshot::Receiver<()>)>,
    unsent: BytesMut,
    /// TLS may hold bytes that have left `unsent`.
    is_sending: bool,
    unparsed: BytesMut,
    parser: Parser,
    /// How much that has taken for the next job.
    reply_bytes: usize,
    owed: VecDeque<Owed>,
    taken: Arc<AtomicU64>,
}

impl Dialer {
    async fn dial(self: Arc<Self>, node: SocketAddr) -> io::Result<Box<dyn connect::Stream>> {
        let (tls, login) = (self.options.tls.as_ref(), self.options.login.as_ref());
        connect::dial(node, &self.home, tls, login, self.options.timeout).await
    }
}

impl Frames {
    pub fn new<'a>(commands: impl IntoIterator<Item = &'a Command>) -> Frames {
        let (mut wire, mut are_reads) = (Vec::new(), true);
        let count = commands
            .into_iter()
            .inspect(|command| are_reads &= command.is_read)
            .map(|command| command.encode(&mut wire))
            .count();
        Frames {
            wire,
            count,
            are_reads,
            wait: Duration::ZERO,
        }
    }

    /// Adds a command, inside `ONCE` if it has a ticket.
    pub fn then(mut self, command: &Command, ticket: Option<&Ticket>) -> Frames {
        match ticket {
            Some(ticket) => ticket.encode(command, &mut self.wire),
            None => command.encode(&mut self.wire),
        }
        self.count += 1;
        self.are_reads &= command.is_read;
        self
    }

    pub fn after(&self, first: &Command) -> Frames {
        Frames {
            wire: [&Frames::new([first]).wire[..], &self.wire].concat(),
            count: self.count + 1,
            are_reads: self.are_reads && first.is_read,
            wait: self.wait,
        }
    }
}

impl Outcome {
    pub fn is_answered(&self) -> bool {
        matches!(self, Outcome::Answered(_))
    }
}

impl Link {
    /// If it owes answers and says nothing for a whole timeout, it closes: its machine may have
    /// rebooted. Failover does not wait for that.
    pub fn open(addr: SocketAddr, dialer: Arc<Dialer>, lane: Option<Lane>) -> Link {
        let (queue, jobs) = mpsc::unbounded_channel();
        let pipeline = Pipeline {
            lane,
            ..Pipeline::default()
        };
        let own_stream = lane.is_none().then(|| pipeline.stream.clone());
        let (queued, taken) = (AtomicU64::new(0), pipeline.taken.clone());
        tokio::spawn(run(pipeline, addr, dialer, jobs));
        Link {
            queue,
            queued,
            taken,
            own_stream,
        }
    }

    pub fn is_closed(&self) -> bool {
        self.queue.is_closed()
    }

    pub fn send(&self, frames: Frames) -> Answer {
        let (answer, outcome) = oneshot::channel();
        let is_queued = self.queue.send(Job { frames, answer }).is_ok();
        Answer {
            spare: None,
            outcome,
            is_queued,
            number: self.queued.fetch_add(1, Relaxed),
            taken: self.taken.clone(),
        }
    }

    /// The same for a connection to `node` that nothing else is using, and that goes with the answer.
    pub fn send_alone(self, node: SocketAddr, frames: Frames) -> Answer {
        let mut answer = self.send(frames);
        answer.spare = Some(Box::new((node, self)));
        answer
    }
}

impl Drop for Link {
    /// The link's task may not run for a long time, and a node would meanwhile pop for a caller that has gone.
    fn drop(&mut self) {
        self.own_stream.iter().for_each(SharedStream::reset);
    }
}

impl Answer {
    /// Whether it is too late to keep the frames from being sent by dropping this. Jobs that were queued
    /// at the same moment can be taken for each other.
    pub fn seems_sent(&self) -> bool {
        self.number < self.taken.load(Relaxed)
    }
}

impl Future for Answer {
    type Output = Outcome;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Outcome> {
        Pin::new(&mut self.outcome)
            .poll(context)
            .map(|outcome| match outcome {
                Ok(outcome) => outcome,
                Err(_) if self.is_queued => Outcome::Lost("the client is shutting down".into()),
                Err(_) => Outcome::NotSent("the connection has closed".into()),
            })
    }
}

async fn run(
    mut pipeline: Pipeline,
    addr: SocketAddr,
    dialer: Arc<Dialer>,
    mut jobs: mpsc::UnboundedReceiver<Job>,
) {
    let Err(error) = pipeline.connect_and_serve(addr, &dialer, &mut jobs).await else {
        return;
    };
    let why = format!("{addr}: {error}");
    if !pipeline.stream.is_reset() {
        dialer.failure.send_replace(Some(why.clone()));
    }
    pipeline.stream.reset();
    if is_denial(&error) {
        dialer.denial.send_replace(Some(why.clone()));
    }
    jobs.close();
    for owed in pipeline.owed {
        let _ = owed.answer.send(Outcome::Lost(why.clone()));
    }
    if let Some((job, _)) = pipeline.next {
        let _ = job.answer.send(Outcome::NotSent(why.clone()));
    }
    while let Some(job) = jobs.recv().await {
        let _ = job.answer.send(Outcome::NotSent(why.clone()));
    }
}

impl Pipeline {
    async fn connect_and_serve(
        &mut self,
        addr: SocketAddr,
        dialer: &Arc<Dialer>,
        jobs: &mut mpsc::UnboundedReceiver<Job>,
    ) -> io::Result<()> {
        self.stream.open(dialer.clone().dial(addr).await?);
        if let Some(Lane::Reads) = self.lane {
            self.asking = dialer.home.asking().map(Box::new);
        }
        let halves = (self.stream.clone(), self.stream.clone());
        self.serve(halves, dialer, jobs).await
    }

    async fn serve(
        &mut self,
        (mut reader, mut writer): (impl AsyncRead + Unpin, impl AsyncWrite + Unpin),
        dialer: &Arc<Dialer>,
        jobs: &mut mpsc::UnboundedReceiver<Job>,
    ) -> io::Result<()> {
        // Nobody waits for this reply: Redis and Valkey refuse the command, and hold nothing
        // anyway.
        let switches = ["NO-HOLD"].into_iter().chain(self.lane.map(|_| "SHARED"));
        let greetings = switches.map(|it| Job {
            frames: Frames::new([&Command::keyless("CLIENT").arg(it).arg("ON")]),
            answer: oneshot::channel().0,
        });
        self.push(greetings.collect(), dialer);
        let mut seconds = interval(Duration::from_secs(1));
        seconds.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut silent_seconds, mut is_dropped) = (0, false);
        while !(is_dropped && self.owed.iter().all(|owed| owed.answer.is_closed())) {
            self.unparsed.reserve(READ_BYTES);
            tokio::select! {
                biased;
                sent = send(&mut writer, &mut self.unsent), if self.is_sending => {
                    self.is_sending = sent.map(|()| false)?;
                    self.asking.iter_mut().for_each(|it| it.send_questions());
                }
                is_due = attend(&mut self.asking) => match is_due {
                    true => self.push(Batch::new(), dialer),
                    false => self.release(),
                },
                read = reader.read_buf(&mut self.unparsed) => {
                    if read? == 0 {
                        return Err(io::Error::other("it closed the connection"));
                    }
                    silent_seconds = 0;
                    self.hand_out_replies()?;
                }
                _ = async { (&mut self.next.as_mut()?.1).await.ok() }, if self.next.is_some() => {
                    self.next.take().into_iter().for_each(|it| self.take_jobs(it.0, jobs, dialer));
                }
                job = jobs.recv(), if !is_dropped && self.next.is_none() && self.unsent.len() < UNSENT_BYTES_MAX => match job {
                    Some(job) => match self.asking.as_ref().and_then(|it| it.await_departure()) {
                        Some(departure) => self.next = Some((job, departure)),
                        None => self.take_jobs(job, jobs, dialer),
                    },
                    None => is_dropped = true,
                },
                _ = seconds.tick(), if !self.owed.is_empty() => {
                    silent_seconds += 1;
                    if silent_seconds > (dialer.options.timeout + self.owed[0].wait).as_secs() + 1 {
                        return Err(io::Error::other("it is silent"));
                    }
                }
            }
        }
        Ok(())
    }

    /// Takes all that are waiting, so that they share one system call.
    fn take_jobs(
        &mut self,
        first: Job,
        jobs: &mut mpsc::UnboundedReceiver<Job>,
        dialer: &Arc<Dialer>,
    ) {
        let (mut batch, mut bytes) = (Batch::new(), self.unsent.len());
        let waiting = std::iter::once(first).chain(std::iter::from_fn(|| jobs.try_recv().ok()));
        for job in waiting {
            self.taken.fetch_add(1, Relaxed);
            if job.answer.is_closed() {
                continue;
            }
            bytes += job.frames.wire.len();
            batch.push(job);
            if bytes >= UNSENT_BYTES_MAX {
                break;
            }
        }
        self.push(batch, dialer);
    }

    fn push(&mut self, batch: Batch, dialer: &Arc<Dialer>) {
        if let Some(asking) = &mut self.asking {
            let commands = batch.iter().map(|it| it.frames.count).sum();
            let are_reads = batch.iter().all(|it| it.frames.are_reads);
            let fetch = |node| {
                let witnesses = dialer.home.witnesses.clone();
                tokio::spawn(witnesses.fetch(node, dialer.clone().dial(node)));
            };
            let mut ahead = Vec::new();
            asking.prepare((commands, are_reads), fetch, &mut ahead);
            self.unsent.extend_from_slice(&ahead);
        }
        for Job { frames, answer } in batch {
            self.unsent.extend_from_slice(&frames.wire);
            self.owed.push_back(Owed {
                replies: frames.count,
                unread: frames.count,
                wait: frames.wait,
                first_error: None,
                answer,
            });
        }
        self.is_sending |= !self.unsent.is_empty();
    }

    fn hand_out_replies(&mut self) -> io::Result<()> {
        loop {
            let unparsed_bytes = self.unparsed.len();
            let reply = self.parser.next(&mut self.unparsed)?;
            self.reply_bytes += unparsed_bytes - self.unparsed.len();
            match reply {
                Some(Reply::Error(text)) if text.starts_with("NOAUTH ") => {
                    return Err(denied("NOAUTH it wants a user and a password"));
                }
                Some(reply) => self.take_reply(reply)?,
                None => return Ok(()),
            }
            self.release();
        }
    }

    fn take_reply(&mut self, reply: Reply) -> io::Result<()> {
        if let Some(asking) = self.asking.as_mut().filter(|it| it.asker.is_next_own()) {
            asking.hear_master(reply.text());
            return Ok(());
        }
        let held = self.asking.as_ref().map_or(0, |it| it.asker.held());
        let owed = (self.owed.get_mut(held)).ok_or_else(|| io::Error::other("it spoke unasked"))?;
        owed.unread -= 1;
        let reply = match reply {
            Reply::Error(_) => owed.first_error.get_or_insert(reply).clone(),
            _ => reply,
        };
        if owed.unread == 0 {
            let bytes = std::mem::take(&mut self.reply_bytes);
            if let Some(asking) = &mut self.asking
                && !asking.asker.lets_pass(owed.replies)
            {
                asking.asker.hold(reply, bytes);
            } else {
                self.answer(reply);
            }
        }
        Ok(())
    }

    /// Hands out the replies that have waited for witnesses, once their fate is known (rule: witnesses-vouch).
    fn release(&mut self) {
        while let Some((reply, fate)) = self.asking.as_mut().and_then(|it| it.asker.release()) {
            self.answer(match fate {
                Fate::Holds => reply,
                Fate::Void => Reply::Error(UNCONFIRMED.into()),
            });
        }
    }

    fn answer(&mut self, reply: Reply) {
        let owed = self.owed.pop_front().expect("a reply is owed");
        let _ = owed.answer.send(Outcome::Answered(reply));
    }
}

/// Returns false when a reply can be released, and true when the asker has something to send.
fn attend(asking: &mut Option<Box<Asking<Reply>>>) -> impl Future<Output = bool> {
    poll_fn(move |context| match asking {
        Some(it) => {
            it.poll_answers(context);
            match it.asker.can_release() {
                true => Poll::Ready(false),
                false => it.poll_due(context).map(|()| true),
            }
        }
        None => Poll::Pending,
    })
}

/// It may be dropped and called again.
async fn send(writer: &mut (impl AsyncWrite + Unpin), unsent: &mut BytesMut) -> io::Result<()> {
    writer.write_all_buf(unsent).await?;
    writer.flush().await
}
