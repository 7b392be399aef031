//! One pipelined connection to a node, and the task that runs it.
//!
//! Replies are not decoded. Each is handed to a callback straight from the read buffer, so that a
//! read which succeeds costs no task, no channel and no timer.

mod witnessed;

use crate::clients::{Clients, Latch};
use crate::cluster::Lane;
use crate::machine::{self, Link as _, LinkClock, Outcome};
use crate::map::{Map, Node};
use scatterback_client::routing::{Asking, Home, Stream, dial, is_denial};
use scatterback_client::{Command, Error, Login, Tls};
use scatterback_resp::frames::Scanner;
use scatterback_spec::BLOCKED_NOTICE;
use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::io;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::{Notify, oneshot, watch};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep, timeout};

/// A reply is slow if it comes this long after the one before it, with so many more still owed.
const SLOW_REPLY: Duration = Duration::from_millis(2);
const SLOW_REPLY_OWED_MIN: usize = 8;
const READ_BYTES: usize = 16 << 10;
/// What an empty buffer may keep for next time.
pub const SPARE_BYTES: usize = 64 << 10;

/// Dropping it closes the connection. It is never opened again.
pub struct Link(Rc<Shared>);

/// It is shown every reply, and returns true if that one answers no request.
pub type TakeUnasked = Box<dyn Fn(&[u8]) -> bool>;

/// What it takes to open a link.
pub struct Dial {
    pub node: Node,
    pub clock: LinkClock,
    pub home: Rc<Home>,
    pub tls: Option<Tls>,
    pub login: Option<Login>,
    pub resp3: bool,
    pub is_read_only: bool,
    /// As in [`Caller`](crate::cluster::Caller).
    pub is_deep: bool,
    /// As in [`Cluster`](crate::cluster::Cluster).
    pub reads: Weak<()>,
    pub maps: watch::Receiver<Arc<Map>>,
    /// The version of the last map that a node had left.
    pub last_loss: Rc<Cell<i64>>,
    /// A link that owes replies and says nothing for this long is closed, and its requests go on a new
    /// one. Failover does not wait for that: a link closes as soon as its node leaves the map.
    pub silence_max: Duration,
    /// None for a link that is not asked for by its lane.
    pub lane: Option<Lane>,
    /// They are told how much the link has yet to send.
    pub clients: Rc<Clients>,
    /// For a link with subscriptions, whose requests must have one reply each.
    pub take_unasked: Option<TakeUnasked>,
}

#[derive(Default)]
struct Shared {
    unsent: RefCell<Vec<u8>>,
    unsent_commands: Cell<usize>,
    reads: Weak<()>,
    /// It carries reads, and none of deep pipelines. It then has an asker from when it is connected.
    may_ask: bool,
    asking: RefCell<Option<Box<Asking<Vec<u8>>>>>,
    /// Those bytes, and the ones that are being written.
    backlog_bytes: Cell<usize>,
    clients: Option<Rc<Clients>>,
    owed: RefCell<VecDeque<Owed>>,
    has_unsent: Notify,
    dropped: Notify,
    is_hanging_up: Cell<bool>,
    was_connected: Cell<bool>,
    closed: Latch,
    /// Rises whenever something arrives, or a request finds nothing owed.
    progress: Cell<u64>,
    /// What [`Link::is_stalled`] last saw of that.
    progress_seen: Cell<u64>,
    /// How much longer than usual the node may be silent.
    grace: Cell<Duration>,
    has_joined: Cell<Option<bool>>,
    /// None unless the node has been asked to say when the request has blocked.
    has_blocked: Cell<Option<bool>>,
    clock: Rc<LinkClock>,
    /// As in [`Dial`], unless the link has subscriptions, and what the node has been told of it.
    last_loss: Rc<Cell<i64>>,
    told_loss: Cell<i64>,
    /// The node took long over the reply that is being handed out, while many others waited.
    is_reply_slow: Cell<bool>,
}

struct Owed {
    _read: Option<Rc<()>>,
    replies: usize,
    then: Box<dyn FnOnce(Outcome)>,
}

impl Link {
    pub fn open(dial: Dial) -> Link {
        let link = Link(Rc::new(Shared {
            clients: Some(dial.clients.clone()),
            reads: dial.reads.clone(),
            may_ask: dial.lane == Some(Lane::Reads) && !dial.is_deep,
            clock: Rc::new(dial.clock.clone()),
            last_loss: match dial.take_unasked {
                Some(_) => Rc::default(),
                None => dial.last_loss.clone(),
            },
            ..Shared::default()
        }));
        // The greetings come first.
        link.0.told_loss.set(link.0.last_loss.get());
        for greeting in dial.greetings() {
            drop(link.ask(&[greeting]));
        }
        link.0.told_loss.set(0);
        spawn_local(link.0.clone().run(dial));
        link
    }

    pub fn is_closed(&self) -> bool {
        self.0.closed.is_set()
    }

    /// Whether it is open, and owes nothing.
    pub fn is_idle(&self) -> bool {
        !self.is_closed() && !self.0.is_hanging_up.get() && self.0.owed.borrow().is_empty()
    }

    /// All that it owes fails. No further reply is handed out, even if a callback calls this.
    pub fn close(&self) {
        self.0.closed.set();
    }

    /// Ends its sending side. The node then treats what it owes like the requests of a client that has hung up.
    pub fn hang_up(&self) {
        self.0.is_hanging_up.set(true);
        self.0.has_unsent.notify_one();
    }

    /// It does not keep the link open.
    pub fn closed(&self) -> impl Future<Output = ()> + use<> {
        let shared = self.0.clone();
        async move { shared.closed.wait().await }
    }

    /// Whether it has owed a reply ever since the last call, and nothing has arrived.
    pub fn is_stalled(&self) -> bool {
        let progress = self.0.progress.get();
        self.0.progress_seen.replace(progress) == progress && !self.0.owed.borrow().is_empty()
    }

    pub fn was_connected(&self) -> bool {
        self.0.was_connected.get()
    }

    /// What the node has answered to `CLIENT FENCE`, once it has.
    pub fn has_joined(&self) -> &Cell<Option<bool>> {
        &self.0.has_joined
    }

    /// For the next request, of which the node is asked to say when it has blocked.
    pub fn expect_notice(&self) {
        self.0.has_blocked.set(Some(false));
    }

    /// Whether the node has said so, once the request has ended.
    pub fn take_notice(&self) -> bool {
        self.0.has_blocked.take() == Some(true)
    }

    /// For a callback: whether the node took so long over its request that others had to wait.
    pub fn is_reply_slow(&self) -> bool {
        self.0.is_reply_slow.get()
    }

    /// For a blocking command, during which the node has a reason to be silent.
    pub fn allow_silence(&self, grace: Duration) {
        self.0.grace.set(grace);
    }

    /// Sends at once, like [`machine::Link::send`], and returns a future of the replies.
    pub fn call<E: FnOnce(&mut Vec<u8>) -> usize>(&self, encode: E) -> Answer {
        let (sender, receiver) = oneshot::channel();
        self.send(
            sender,
            |_, wire| encode(wire),
            |sender, outcome| drop(sender.send(outcome.map(<[u8]>::to_vec))),
        );
        Answer(receiver)
    }

    pub fn ask(&self, commands: &[Command]) -> Answer {
        self.call(|wire| encode_all(commands, wire))
    }
}

impl machine::Link for Link {
    fn send<T: 'static>(
        &self,
        request: T,
        encode: impl FnOnce(&T, &mut Vec<u8>) -> usize,
        then: impl FnOnce(T, Outcome) + 'static,
    ) {
        if self.is_closed() {
            spawn_local(async {
                then(
                    request,
                    Err(Error::NoEffect("the connection has closed".into())),
                )
            });
            return;
        }
        // The node then publishes only once it can tell the subscribers' nodes who has died.
        let last_loss = self.0.last_loss.get();
        if self.0.told_loss.replace(last_loss) != last_loss {
            drop(self.ask(&[ordered().number(last_loss)]));
        }
        let (mut unsent, mut owed) = (self.0.unsent.borrow_mut(), self.0.owed.borrow_mut());
        if unsent.is_empty() {
            self.0.has_unsent.notify_one();
        }
        if owed.is_empty() {
            self.0.progress.update(|it| it + 1);
        }
        let others = self.0.backlog_bytes.get() - unsent.len();
        let replies = encode(&request, &mut unsent);
        self.0.unsent_commands.update(|it| it + replies);
        owed.push_back(Owed {
            _read: self.0.reads.upgrade().filter(|_| self.0.may_ask),
            replies,
            then: Box::new(|outcome| then(request, outcome)),
        });
        self.0.set_backlog(others + unsent.len());
    }

    fn clock(&self) -> &Rc<LinkClock> {
        &self.0.clock
    }
}

pub struct Answer(oneshot::Receiver<Result<Vec<u8>, Error>>);

impl Future for Answer {
    type Output = Result<Vec<u8>, Error>;

    fn poll(
        mut self: std::pin::Pin<&mut Self>,
        context: &mut std::task::Context,
    ) -> std::task::Poll<Self::Output> {
        let received = std::pin::Pin::new(&mut self.0).poll(context);
        received
            .map(|it| it.unwrap_or_else(|_| Err(Error::Unknown("the proxy is stopping".into()))))
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.0.dropped.notify_one();
    }
}

fn ordered() -> Command {
    Command::keyless("CLIENT").arg("ORDERED").arg("ON")
}

impl Dial {
    fn greetings(&self) -> Vec<Command> {
        let mut greetings = vec![
            // A node then soon refuses a request for a key that is not back yet, where it would
            // otherwise hold it, and with it every other client's requests on this link.
            Command::keyless("CLIENT").arg("NO-HOLD").arg("ON"),
            // Messages then keep their order, whichever nodes they are published through.
            ordered(),
        ];
        if let Some(Lane::Reads | Lane::BulkReads | Lane::Writes) = self.lane {
            // A long request is then refused too, and goes again on a link of its own.
            greetings.push(Command::keyless("CLIENT").arg("SHARED").arg("ON"));
        }
        if self.is_read_only {
            greetings.push(Command::keyless("CLIENT").arg("ROLE").arg("READ-ONLY"));
        }
        greetings.extend(self.resp3.then(|| Command::keyless("HELLO").arg("3")));
        greetings
    }

    pub async fn connect(&self) -> io::Result<Box<dyn Stream>> {
        dial(
            self.node.addr,
            &self.home,
            self.tls.as_ref(),
            self.login.as_ref(),
            self.silence_max,
        )
        .await
    }

    /// Whether the node says anything on a new connection.
    async fn is_answered(&self) -> bool {
        let ask = async {
            let mut stream = self.connect().await?;
            stream.write_all(b"*1\r\n$4\r\nPING\r\n").await?;
            stream.flush().await?;
            stream.read_u8().await
        };
        matches!(timeout(self.silence_max, ask).await, Ok(Ok(_)))
    }

    /// Returns when the node has left the map.
    pub async fn outlive(&self) {
        let _ = self
            .maps
            .clone()
            .wait_for(|map| map.has_lost(self.node))
            .await;
    }
}

impl Shared {
    async fn run(self: Rc<Shared>, dial: Dial) {
        let error = tokio::select! {
            biased;
            Err(error) = self.serve(&dial) => error,
            () = dial.outlive() => io::Error::other("it has left the cluster"),
            () = self.await_silence(&dial) => io::Error::other("it is silent"),
            () = self.closed.wait() => io::Error::other("we have closed the connection"),
            () = self.dropped.notified() => io::Error::other("we have closed the connection"),
        };
        let why = format!("{}: {error}", dial.node.addr);
        let error = match (is_denial(&error), self.was_connected.get()) {
            (true, _) => Error::Server(format!("NOAUTH a node does not let this user in ({why})")),
            (false, true) => Error::Unknown(why),
            (false, false) => Error::NoEffect(why),
        };
        self.closed.set();
        self.unsent.take();
        self.asking.take();
        self.set_backlog(0);
        for owed in self.owed.take() {
            (owed.then)(Err(error.clone()));
        }
    }

    fn set_backlog(&self, bytes: usize) {
        let before = self.backlog_bytes.replace(bytes);
        if let Some(clients) = &self.clients {
            clients.adjust_unsent(before, bytes);
        }
    }

    async fn serve(&self, dial: &Dial) -> io::Result<()> {
        let (reader, writer) = tokio::io::split(dial.connect().await?);
        self.was_connected.set(true);
        if self.may_ask {
            self.asking.replace(dial.home.asking().map(Box::new));
        }
        let (write, read) = (self.write(writer, dial), self.read(reader, dial));
        // Answers that came ahead of a reply spare it from being held.
        let (before, after) = (self.attend_witnesses(), self.attend_witnesses());
        tokio::try_join!(biased; write, before, read, after).map(drop)
    }

    async fn write(&self, mut writer: impl AsyncWrite + Unpin, dial: &Dial) -> io::Result<()> {
        let mut sending = Vec::new();
        loop {
            self.has_unsent.notified().await;
            self.await_departure().await;
            std::mem::swap(&mut sending, &mut self.unsent.borrow_mut());
            self.prepare(dial, self.unsent_commands.take(), &mut sending);
            writer.write_all(&sending).await?;
            writer.flush().await?;
            self.send_questions();
            self.set_backlog(self.unsent.borrow().len());
            sending.clear();
            sending.shrink_to(SPARE_BYTES);
            if self.is_hanging_up.get() && self.unsent.borrow().is_empty() {
                writer.shutdown().await?;
                return std::future::pending().await;
            }
        }
    }

    async fn read(&self, mut reader: impl AsyncRead + Unpin, dial: &Dial) -> io::Result<()> {
        let (mut buffer, mut scanner) = (Vec::new(), Scanner::default());
        let mut greetings = 0..dial.greetings().len();
        loop {
            let is_queued = self.owed.borrow().len() > SLOW_REPLY_OWED_MIN;
            let began = is_queued.then(Instant::now);
            read_more(&mut reader, &mut buffer).await?;
            self.progress.update(|it| it + 1);
            let is_slow = began.is_some_and(|began| began.elapsed() >= SLOW_REPLY);
            self.is_reply_slow.set(is_slow);
            let mut rest = &buffer[..];
            while !rest.is_empty() {
                let count = self.next_count();
                let scanned = scanner.scan(rest, count.unwrap_or(1));
                let Some(length) = scanned.map_err(io::Error::other)? else {
                    break;
                };
                let replies;
                (replies, rest) = rest.split_at(length);
                if self.has_blocked.get().is_some() && replies == BLOCKED_NOTICE {
                    self.has_blocked.set(Some(true));
                } else if count.is_some_and(|it| self.withhold(replies, it)) {
                    self.release();
                } else if greetings.next().is_some()
                    || !dial.take_unasked.as_ref().is_some_and(|take| take(replies))
                {
                    let owed = count.and_then(|_| self.owed.borrow_mut().pop_front());
                    (owed
                        .ok_or_else(|| io::Error::other("it spoke unasked"))?
                        .then)(Ok(replies));
                }
                self.is_reply_slow.set(false);
                if self.closed.is_set() {
                    return Err(io::Error::other("we have closed the connection"));
                }
            }
            buffer.drain(..buffer.len() - rest.len());
        }
    }

    /// A link may be silent for as long as its long request runs, if its node is not.
    async fn await_silence(&self, dial: &Dial) {
        self.await_own_silence(dial.silence_max).await;
        while dial.lane == Some(Lane::Alone) && dial.is_answered().await {
            self.await_own_silence(dial.silence_max).await;
        }
    }

    async fn await_own_silence(&self, silence_max: Duration) {
        let (step, mut silence, mut seen) = (silence_max / 4, Duration::ZERO, 0);
        while silence < silence_max + self.grace.get() {
            sleep(step).await;
            let is_lively = std::mem::replace(&mut seen, self.progress.get()) != seen
                || self.owed.borrow().is_empty();
            silence = if is_lively {
                Duration::ZERO
            } else {
                silence + step
            };
        }
    }
}

/// Appends at least one byte. The end of the stream is an error.
pub async fn read_more(
    reader: &mut (impl AsyncRead + Unpin),
    buffer: &mut Vec<u8>,
) -> io::Result<()> {
    if buffer.is_empty() {
        buffer.shrink_to(SPARE_BYTES);
    }
    buffer.reserve(READ_BYTES);
    match reader.read_buf(buffer).await? {
        0 => Err(io::Error::other("it closed the connection")),
        _ => Ok(()),
    }
}

pub fn encode_all(commands: &[Command], wire: &mut Vec<u8>) -> usize {
    commands.iter().for_each(|command| command.encode(wire));
    commands.len()
}
