//! Threads that make the proxy's sends while it serves many connections at once.
//!
//! A request that is not part of a pipeline takes two sends, and those are most of its cost. They need
//! nothing of the proxy's state. But waking a thread for one takes as long as making it, so a proxy with
//! few busy connections makes them itself (journal/where-requests-wait.md).

use std::cell::Cell;
use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::task::{Context, Poll, Wake, Waker, ready};
use std::time::{Duration, Instant};
use tokio::io::AsyncWrite;

/// The threads help if so many connections have been written to in this period, or in the one before.
const CROWD: usize = 32;
const PERIOD: Duration = Duration::from_millis(4);
/// Two sends cost about twice what the rest of a request does, so more would find nothing to do.
const THREADS_MAX: usize = 3;
/// A further thread is woken when each that is awake has so many sends waiting.
const SENDS_PER_THREAD: usize = 16;
/// A thread that has run out of work looks for more so often, by its own timer. Waking it each time
/// took a fifth of the proxy's time.
const NAPS: u32 = 8;
const NAP: Duration = Duration::from_micros(20);
/// The most that waits for a thread, for each connection. A larger send is not worth copying.
pub const WAITING_BYTES_MAX: usize = 8 << 10;

pub struct SendThreads {
    queue: Arc<Queue>,
    has_threads: bool,
    period_began: Cell<Instant>,
    connections: Cell<usize>,
    was_crowded: Cell<bool>,
}

/// The writing half of a connection. Flushing it ensures that the bytes leave without a further call.
pub struct Outlet {
    tray: Arc<Tray>,
    threads: Rc<SendThreads>,
    /// The period in which it was last written to.
    period: Option<Instant>,
    /// The last write was left to the threads.
    has_delegated: bool,
}

/// What an outlet shares with the threads.
pub struct Tray {
    contents: Mutex<Contents>,
    queue: Arc<Queue>,
}

struct Contents {
    /// The error is that of a send which has failed, or says that the outlet was dropped.
    writer: Result<Pin<Box<dyn AsyncWrite + Send>>, io::ErrorKind>,
    waiting: Vec<u8>,
    /// The threads are to send that. A socket wakes only whoever has last waited for it, so they leave it
    /// alone otherwise.
    is_theirs: bool,
}

#[derive(Default)]
struct Queue {
    line: Mutex<Line>,
    bell: Condvar,
}

#[derive(Default)]
struct Line {
    trays: VecDeque<Arc<Tray>>,
    threads: usize,
    awake: usize,
    /// So many of those have been called, and have yet to get up.
    called: usize,
    is_closed: bool,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no thread panics")
}

impl SendThreads {
    /// The threads end when this and all its outlets have been dropped.
    pub fn start(cores: usize) -> io::Result<Rc<SendThreads>> {
        let this = Rc::new(SendThreads {
            queue: Arc::default(),
            has_threads: cores >= 2,
            period_began: Cell::new(Instant::now()),
            connections: Cell::new(0),
            was_crowded: Cell::new(false),
        });
        for _ in 0..(cores / 2).min(THREADS_MAX) {
            let (queue, thread) = (this.queue.clone(), std::thread::Builder::new());
            (thread.name("send_thread".into())).spawn(move || queue.work())?;
            lock(&this.queue.line).threads += 1;
        }
        Ok(this)
    }

    pub(crate) fn outlet(self: &Rc<Self>, writer: impl AsyncWrite + Send + 'static) -> Outlet {
        let contents = Contents {
            writer: Ok(Box::pin(writer)),
            waiting: Vec::new(),
            is_theirs: false,
        };
        Outlet {
            tray: Arc::new(Tray {
                contents: Mutex::new(contents),
                queue: self.queue.clone(),
            }),
            threads: self.clone(),
            period: None,
            has_delegated: false,
        }
    }

    /// Counts a connection that was last written to in that period.
    fn is_crowded(&self, period: &mut Option<Instant>) -> bool {
        let (now, began) = (Instant::now(), self.period_began.get());
        if now >= began + PERIOD {
            (self.was_crowded).set(self.connections.take() >= CROWD && now < began + PERIOD * 2);
            self.period_began.set(now);
        }
        let began = self.period_began.get();
        (self.connections).update(|it| it + usize::from(period.replace(began) != Some(began)));
        self.has_threads && (self.was_crowded.get() || self.connections.get() >= CROWD)
    }
}

impl Drop for SendThreads {
    fn drop(&mut self) {
        lock(&self.queue.line).is_closed = true;
        self.queue.bell.notify_all();
    }
}

impl Queue {
    fn work(&self) {
        let mut line = lock(&self.line);
        while !line.is_closed {
            let sleeps = |it: &mut Line| it.called == 0 && !it.is_closed;
            line = (self.bell.wait_while(line, sleeps)).expect("no thread panics");
            line.called = line.called.saturating_sub(1);
            let mut naps = 0;
            while naps < NAPS || !line.trays.is_empty() {
                let tray = line.trays.pop_front();
                drop(line);
                naps = if tray.is_some() { 0 } else { naps + 1 };
                tray.map_or_else(|| std::thread::sleep(NAP), |it| it.send_now());
                line = lock(&self.line);
            }
            line.awake = line.awake.saturating_sub(1);
        }
    }
}

impl Tray {
    /// Afterwards the socket has all that was written, unless it is full or has failed.
    pub fn send_now(self: &Arc<Self>) {
        let mut contents = lock(&self.contents);
        if contents.is_theirs {
            let sent = contents.poll_send(&mut Context::from_waker(&self.clone().into()));
            contents.is_theirs = sent.is_pending();
        }
    }

    /// Takes the connection back from the threads, and sends what they have not.
    fn poll_reclaim(&self, context: &mut Context) -> Poll<io::Result<MutexGuard<'_, Contents>>> {
        let mut contents = lock(&self.contents);
        contents.is_theirs = false;
        contents.poll_send(context).map_ok(|()| contents)
    }
}

impl Wake for Tray {
    fn wake(self: Arc<Self>) {
        let mut line = lock(&self.queue.line);
        line.trays.push_back(self.clone());
        if line.awake < line.threads && line.trays.len() > line.awake * SENDS_PER_THREAD {
            (line.awake, line.called) = (line.awake + 1, line.called + 1);
            drop(line);
            self.queue.bell.notify_one();
        }
    }
}

impl Contents {
    fn writer(&mut self) -> io::Result<Pin<&mut (dyn AsyncWrite + Send + 'static)>> {
        Ok(self.writer.as_mut().map_err(|kind| *kind)?.as_mut())
    }

    fn poll_send(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        let mut send = || {
            let writer = self.writer.as_mut().map_err(|kind| *kind)?;
            while !self.waiting.is_empty() {
                match ready!(writer.as_mut().poll_write(context, &self.waiting))? {
                    0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                    sent => drop(self.waiting.drain(..sent)),
                }
            }
            writer.as_mut().poll_flush(context)
        };
        let sent = ready!(send());
        Poll::Ready(sent.inspect_err(|error| self.writer = Err(error.kind())))
    }
}

impl Outlet {
    pub fn tray(&self) -> Arc<Tray> {
        self.tray.clone()
    }

    /// Writes on this thread, behind whatever waits.
    pub fn poll_write_now(&mut self, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.has_delegated = false;
        let mut contents = ready!(self.tray.poll_reclaim(cx))?;
        contents.writer()?.poll_write(cx, bytes)
    }
}

impl AsyncWrite for Outlet {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
        // The runtime may not know yet that a new socket has room, and a drop could not wait for that.
        let is_new = this.period.is_none();
        if this.threads.is_crowded(&mut this.period) && !is_new {
            let mut contents = lock(&this.tray.contents);
            if contents.writer.is_ok() && contents.waiting.len() + bytes.len() <= WAITING_BYTES_MAX
            {
                contents.waiting.extend_from_slice(bytes);
                this.has_delegated = true;
                if !std::mem::replace(&mut contents.is_theirs, true) {
                    drop(contents);
                    this.tray.wake_by_ref();
                }
                return Poll::Ready(Ok(bytes.len()));
            }
        }
        this.poll_write_now(cx, bytes)
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        match self.has_delegated {
            true => Poll::Ready(Ok(())),
            false => lock(&self.tray.contents).poll_send(cx),
        }
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        let mut contents = ready!(self.tray.poll_reclaim(cx))?;
        contents.writer()?.poll_shutdown(cx)
    }
}

impl Drop for Outlet {
    /// No thread keeps the connection open, or sends on it later.
    fn drop(&mut self) {
        let mut contents = lock(&self.tray.contents);
        drop(contents.poll_send(&mut Context::from_waker(Waker::noop())));
        contents.writer = Err(io::ErrorKind::NotConnected);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::future::join_all;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};

    /// Its period never ends.
    fn crowded() -> Rc<SendThreads> {
        let threads = SendThreads::start(4).unwrap();
        threads.was_crowded.set(true);
        (threads.period_began).update(|it| it + Duration::from_secs(3600));
        threads
    }

    async fn all_of(mut stream: DuplexStream) -> Vec<u8> {
        let mut bytes = Vec::new();
        stream.read_to_end(&mut bytes).await.unwrap();
        bytes
    }

    #[tokio::test]
    async fn bytes_keep_their_order_through_full_connections_whichever_thread_sends_them() {
        let threads = &crowded();
        let converse = |seed| async move {
            let (mut rng, (ours, theirs)) = (fastrand::Rng::with_seed(seed), duplex(1000));
            let (mut outlet, mut sent) = (threads.outlet(ours), Vec::new());
            let write = async {
                for _ in 0..300 {
                    let length = rng.usize(1..WAITING_BYTES_MAX * 2) >> rng.usize(..8);
                    let bytes = Vec::from_iter((0..=length).map(|_| rng.u8(..)));
                    outlet.write_all(&bytes).await.unwrap();
                    outlet.flush().await.unwrap();
                    sent.extend(bytes);
                }
                outlet.shutdown().await.unwrap();
            };
            let ((), received) = tokio::join!(write, all_of(theirs));
            assert!(received == sent);
        };
        join_all((0..16).map(converse)).await;
    }

    #[tokio::test]
    async fn a_thread_finishes_a_send_that_had_no_room_and_reports_one_that_has_failed() {
        let (ours, mut theirs) = duplex(10);
        let mut outlet = crowded().outlet(ours);
        outlet.write_all(b"first").await.unwrap();
        outlet.write_all(&[7; 100]).await.unwrap();
        theirs.read_exact(&mut [0; 105]).await.unwrap();
        drop(theirs);
        outlet.write_all(b"lost").await.unwrap();
        outlet.tray().send_now();
        assert!(outlet.write_all(b"refused").await.is_err());
    }

    #[tokio::test]
    async fn an_outlet_that_is_dropped_sends_what_waits_and_closes() {
        for writes in [1, 2] {
            let (ours, mut theirs) = tokio::net::UnixStream::pair().unwrap();
            let mut outlet = crowded().outlet(ours);
            let _kept = outlet.tray();
            for _ in 0..writes {
                outlet.write_all(b"!").await.unwrap();
            }
            drop(outlet);
            assert_eq!(theirs.read_to_end(&mut Vec::new()).await.unwrap(), writes);
        }
    }
}
