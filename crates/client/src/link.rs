//! One pipelined connection, and the task that runs it.

use crate::access::{denied, is_denial};
use crate::home::Home;
use crate::once::Ticket;
use crate::reply::Parser;
use crate::{Command, Options, Reply, connect};
use bytes::BytesMut;
use std::collections::VecDeque;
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

/// Once this is dropped, the connection closes as soon as nobody waits for an answer. It is never
/// opened again.
#[derive(Debug)]
pub struct Link {
    /// Bounded by the callers: each waits for its request, and the requests of those who left are
    /// skipped.
    queue: mpsc::UnboundedSender<Job>,
    queued: AtomicU64,
    /// How many of those jobs have left the queue.
    taken: Arc<AtomicU64>,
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
    /// The connection, if the request has it to itself. It is dropped second, and so finds that nobody waits.
    pub spare: Option<Box<(SocketAddr, Link)>>,
    is_queued: bool,
    number: u64,
    taken: Arc<AtomicU64>,
}

struct Job {
    frames: Frames,
    answer: oneshot::Sender<Outcome>,
}

/// A job that has been sent.
struct Owed {
    replies: usize,
    wait: Duration,
    first_error: Option<Reply>,
    answer: oneshot::Sender<Outcome>,
}

#[derive(Default)]
struct Pipeline {
    /// It carries the requests of many callers.
    is_shared: bool,
    unsent: BytesMut,
    /// TLS may hold bytes that have left `unsent`.
    is_sending: bool,
    unparsed: BytesMut,
    parser: Parser,
    owed: VecDeque<Owed>,
    taken: Arc<AtomicU64>,
}

impl Frames {
    pub fn new<'a>(commands: impl IntoIterator<Item = &'a Command>) -> Frames {
        let mut wire = Vec::new();
        let count = commands
            .into_iter()
            .map(|command| command.encode(&mut wire))
            .count();
        Frames {
            wire,
            count,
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
        self
    }

    pub fn after(&self, first: &Command) -> Frames {
        Frames {
            wire: [&Frames::new([first]).wire[..], &self.wire].concat(),
            count: self.count + 1,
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
    pub fn open(addr: SocketAddr, dialer: Arc<Dialer>, is_shared: bool) -> Link {
        let (queue, jobs) = mpsc::unbounded_channel();
        let pipeline = Pipeline {
            is_shared,
            ..Pipeline::default()
        };
        let (queued, taken) = (AtomicU64::new(0), pipeline.taken.clone());
        tokio::spawn(run(pipeline, addr, dialer, jobs));
        Link {
            queue,
            queued,
            taken,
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
    dialer.failure.send_replace(Some(why.clone()));
    if is_denial(&error) {
        dialer.denial.send_replace(Some(why.clone()));
    }
    jobs.close();
    for owed in pipeline.owed {
        let _ = owed.answer.send(Outcome::Lost(why.clone()));
    }
    while let Some(job) = jobs.recv().await {
        let _ = job.answer.send(Outcome::NotSent(why.clone()));
    }
}

impl Pipeline {
    async fn connect_and_serve(
        &mut self,
        addr: SocketAddr,
        Dialer { options, home, .. }: &Dialer,
        jobs: &mut mpsc::UnboundedReceiver<Job>,
    ) -> io::Result<()> {
        let (tls, login) = (options.tls.as_ref(), options.login.as_ref());
        let stream = connect::dial(addr, home, tls, login, options.timeout).await?;
        self.serve(tokio::io::split(stream), options, jobs).await
    }

    async fn serve(
        &mut self,
        (mut reader, mut writer): (impl AsyncRead + Unpin, impl AsyncWrite + Unpin),
        options: &Options,
        jobs: &mut mpsc::UnboundedReceiver<Job>,
    ) -> io::Result<()> {
        // Nobody waits for this reply: Redis and Valkey refuse the command, and hold nothing
        // anyway.
        self.push(
            Frames::new([&Command::keyless("CLIENT").arg("NO-HOLD").arg("ON")]),
            oneshot::channel().0,
        );
        if self.is_shared {
            let shared = Command::keyless("CLIENT").arg("SHARED").arg("ON");
            self.push(Frames::new([&shared]), oneshot::channel().0);
        }
        let mut seconds = interval(Duration::from_secs(1));
        seconds.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut silent_seconds, mut is_dropped) = (0, false);
        while !(is_dropped && self.owed.iter().all(|owed| owed.answer.is_closed())) {
            self.unparsed.reserve(READ_BYTES);
            tokio::select! {
                biased;
                sent = send(&mut writer, &mut self.unsent), if self.is_sending => self.is_sending = sent.map(|()| false)?,
                read = reader.read_buf(&mut self.unparsed) => {
                    if read? == 0 {
                        return Err(io::Error::other("it closed the connection"));
                    }
                    silent_seconds = 0;
                    self.hand_out_replies()?;
                }
                job = jobs.recv(), if !is_dropped && self.unsent.len() < UNSENT_BYTES_MAX => match job {
                    Some(job) => self.take_jobs(job, jobs),
                    None => is_dropped = true,
                },
                _ = seconds.tick(), if !self.owed.is_empty() => {
                    silent_seconds += 1;
                    if silent_seconds > (options.timeout + self.owed[0].wait).as_secs() + 1 {
                        return Err(io::Error::other("it is silent"));
                    }
                }
            }
        }
        Ok(())
    }

    /// Takes all that are waiting, so that they share one system call.
    fn take_jobs(&mut self, first: Job, jobs: &mut mpsc::UnboundedReceiver<Job>) {
        let waiting = std::iter::once(first).chain(std::iter::from_fn(|| jobs.try_recv().ok()));
        for job in waiting {
            self.taken.fetch_add(1, Relaxed);
            if job.answer.is_closed() {
                continue;
            }
            self.push(job.frames, job.answer);
            if self.unsent.len() >= UNSENT_BYTES_MAX {
                break;
            }
        }
    }

    fn push(&mut self, frames: Frames, answer: oneshot::Sender<Outcome>) {
        self.unsent.extend_from_slice(&frames.wire);
        self.is_sending = true;
        self.owed.push_back(Owed {
            replies: frames.count,
            wait: frames.wait,
            first_error: None,
            answer,
        });
    }

    fn hand_out_replies(&mut self) -> io::Result<()> {
        while let Some(reply) = self.parser.next(&mut self.unparsed)? {
            if matches!(&reply, Reply::Error(text) if text.starts_with("NOAUTH ")) {
                return Err(denied("NOAUTH it wants a user and a password"));
            }
            let mut owed = self
                .owed
                .pop_front()
                .ok_or_else(|| io::Error::other("it spoke unasked"))?;
            owed.replies -= 1;
            let reply = match reply {
                Reply::Error(_) => owed.first_error.get_or_insert(reply).clone(),
                _ => reply,
            };
            if owed.replies == 0 {
                let _ = owed.answer.send(Outcome::Answered(reply));
            } else {
                self.owed.push_front(owed);
            }
        }
        Ok(())
    }
}

/// It may be dropped and called again.
async fn send(writer: &mut (impl AsyncWrite + Unpin), unsent: &mut BytesMut) -> io::Result<()> {
    writer.write_all_buf(unsent).await?;
    writer.flush().await
}
