//! Learns of every client's close as it arrives, whether or not that connection is being read.
//!
//! A write must wait for those of the clients that closed before it was sent. So it first has
//! [`Closes::look`] note the closes that have arrived. What each means is judged in `hang_up`.

use crate::arrival;
use crate::pipeline::Pipeline;
use foldhash::HashMap;
use scatterback_runtime::{HangUps, has_gone};
use std::cell::{Cell, RefCell};
use std::io;
use std::os::fd::RawFd;
use std::rc::{Rc, Weak};
use std::time::{Duration, SystemTime};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// No client has this id.
const LISTENER: u64 = 0;

/// Accepts and watches the connections that are waiting at one listener.
pub type Accept = dyn Fn();

pub struct Closes {
    sockets: AsyncFd<HangUps>,
    /// By client id.
    open: RefCell<HashMap<u64, Watched>>,
    listeners: RefCell<Vec<Weak<Accept>>>,
    /// The first socket that has been added since the last look, perhaps after its close. Ids only grow.
    first_new: Cell<Option<u64>>,
    /// A listener has been reported, and its connections may still be waiting.
    has_arrivals: Cell<bool>,
}

struct Watched {
    pipeline: Weak<Pipeline>,
    socket: RawFd,
    is_tcp: bool,
}

impl Closes {
    #[expect(unsafe_code)]
    pub fn new() -> io::Result<Closes> {
        let sockets = HangUps::new()?;
        Ok(Closes {
            // SAFETY: the set owns its file, and keeps it open until it is dropped.
            sockets: unsafe { AsyncFd::register_with_interest(sockets, Interest::READABLE) }?,
            open: RefCell::default(),
            listeners: RefCell::default(),
            first_new: Cell::new(None),
            has_arrivals: Cell::new(false),
        })
    }

    pub fn watch(&self, pipeline: &Rc<Pipeline>, socket: RawFd, is_tcp: bool) -> io::Result<()> {
        let id = pipeline.output.client().id;
        self.sockets.get_ref().add(socket, id)?;
        let pipeline = Rc::downgrade(pipeline);
        self.open.borrow_mut().insert(
            id,
            Watched {
                pipeline,
                socket,
                is_tcp,
            },
        );
        self.first_new.update(|it| it.or(Some(id)));
        Ok(())
    }

    /// A client may have written and closed before it is accepted.
    pub fn watch_listener(&self, accept: &Rc<Accept>, socket: RawFd) -> io::Result<()> {
        self.listeners.borrow_mut().push(Rc::downgrade(accept));
        self.sockets.get_ref().add_listener(socket, LISTENER)
    }

    pub fn forget(&self, id: u64) {
        self.open.borrow_mut().remove(&id);
    }

    /// The clients whose close would not have room to arrive.
    pub fn backed_up(&self) -> Vec<u64> {
        let open = self.open.borrow();
        let full = (open.iter()).filter(|(_, it)| it.is_tcp && arrival::is_backed_up(it.socket));
        full.map(|(&id, _)| id).collect()
    }

    /// Notes the closes that came before the runtime last polled its sockets. That takes no system
    /// call unless there was one, or a new connection.
    pub fn look(&self) {
        if self.first_new.get().is_some() || self.has_arrivals.get() {
            return self.look_afresh();
        }
        let _ = self.sockets.try_io(Interest::READABLE, |_| self.drain());
    }

    /// Notes all closes so far.
    pub fn look_afresh(&self) {
        let _ = self.drain();
    }

    /// Notes them even while nobody writes.
    pub async fn follow(&self) {
        let _ = (self.sockets.async_io(Interest::READABLE, |_| self.drain())).await;
        std::future::pending().await
    }

    /// It always ends with the error that has the runtime wait for more.
    fn drain(&self) -> io::Result<()> {
        // A listener that is reported again in the second round has only connections that came after
        // this call began. The next call must accept those.
        let mut closed = Vec::new();
        self.take_closes(&mut closed);
        if self.has_arrivals.take() {
            let listeners = self.listeners.borrow();
            (listeners.iter().filter_map(Weak::upgrade)).for_each(|accept| accept());
            self.take_closes(&mut closed);
        }
        let first_new = self.first_new.take().unwrap_or(u64::MAX);
        if closed.len() > 1 && closed.iter().any(|it| it.0 >= first_new) {
            put_in_order(&mut closed, first_new);
        }
        let pipelines = closed.iter().filter_map(|it| it.1.pipeline.upgrade());
        pipelines.for_each(|it| it.note_close());
        Err(io::ErrorKind::WouldBlock.into())
    }

    fn take_closes(&self, closed: &mut Vec<(u64, Watched)>) {
        self.sockets.get_ref().take(|id| {
            self.has_arrivals.update(|it| it || id == LISTENER);
            closed.extend(self.open.borrow_mut().remove_entry(&id));
        });
    }
}

/// The set reports a new socket when it is added, however long ago it closed. If one client closed before
/// another's last write was sent, its own last data came first too, so that decides. The sockets that
/// are not new keep their order.
fn put_in_order(closed: &mut [(u64, Watched)], first_new: u64) {
    let mut latest = SystemTime::UNIX_EPOCH + Duration::from_nanos(1);
    let mut times = HashMap::default();
    for (id, watched) in &*closed {
        // A Unix socket has no times, but it shows a full close. Such a client gets no `OK`, so it can go first.
        let time = match watched.is_tcp {
            true => Some(arrival::of_last_data(watched.socket)),
            false => has_gone(watched.socket).then_some(SystemTime::UNIX_EPOCH),
        };
        if *id < first_new {
            latest = latest.max(time.unwrap_or(latest));
            times.insert(*id, latest);
        } else {
            times.insert(*id, time.unwrap_or_else(SystemTime::now));
        }
    }
    closed.sort_by_key(|(id, _)| times[id]);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clients::Clients;
    use crate::pipeline::tests::cluster;
    use scatterback_runtime::unacknowledged_bytes;
    use std::io::{Read, Write};
    use std::net::{Shutdown, TcpListener, TcpStream};
    use std::os::fd::{AsRawFd, OwnedFd};
    use std::os::unix::net::UnixStream;

    /// The proxy's end of a connection, and a way to have its client write and half-close.
    type Connection = (OwnedFd, Box<dyn Fn()>);

    fn over_unix() -> Connection {
        let (socket, client) = UnixStream::pair().unwrap();
        let end = move || {
            (&client).write_all(b"SET").unwrap();
            client.shutdown(Shutdown::Write).unwrap();
        };
        (socket.into(), Box::new(end))
    }

    fn over_tcp() -> Connection {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (socket, _) = listener.accept().unwrap();
        arrival::record_times(socket.as_raw_fd()).unwrap();
        // The kernel begins to record times a little later. Until then, it gives that of the read.
        let is_recording = (0..10_000).any(|_| {
            (&client).write_all(b"P").unwrap();
            std::thread::sleep(Duration::from_millis(2));
            let (now, mut byte) = (SystemTime::now(), [0]);
            let has_come = unacknowledged_bytes(client.as_raw_fd()) == 0;
            let is_recorded = has_come && arrival::of_last_data(socket.as_raw_fd()) < now;
            (&socket).read_exact(&mut byte).unwrap();
            is_recorded
        });
        assert!(is_recording);
        let end = move || {
            (&client).write_all(b"SET").unwrap();
            client.shutdown(Shutdown::Write).unwrap();
            while unacknowledged_bytes(client.as_raw_fd()) > 0 {
                std::thread::yield_now();
            }
        };
        (socket.into(), Box::new(end))
    }

    /// A client half-closes a connection that is not yet accepted, and then one that is.
    fn assert_half_closes_count_in_order(are_tcp: [bool; 2], between: fn()) {
        let (cluster, clients) = (cluster(), Clients::new(1 << 30, 2));
        let [newer, older] = [(); 2].map(|()| clients.add(String::new()));
        let [newer, older] = [newer, older].map(|it| Pipeline::new(cluster.clone(), &it));
        let [waiting, open] = are_tcp.map(|it| if it { over_tcp() } else { over_unix() });
        (cluster.closes.watch(&newer, open.0.as_raw_fd(), are_tcp[1])).unwrap();
        cluster.closes.look_afresh();
        waiting.1();
        between();
        open.1();
        (cluster
            .closes
            .watch(&older, waiting.0.as_raw_fd(), are_tcp[0]))
        .unwrap();
        cluster.closes.look_afresh();
        let numbers = [older, newer].map(|it| it.departure().unwrap().number);
        assert!(numbers.is_sorted(), "the older write is not waited for");
    }

    #[tokio::test]
    async fn half_closes_over_tcp_count_in_their_order() {
        assert_half_closes_count_in_order([true, true], || {});
    }

    #[tokio::test]
    #[should_panic(expected = "the older write is not waited for")]
    async fn known_bug_a_step_of_the_clock_reverses_two_closes_at_a_proxy() {
        let step = || arrival::STEPPED_BACK_AT.set(Some(SystemTime::now()));
        assert_half_closes_count_in_order([true, true], step);
    }

    #[tokio::test]
    #[should_panic(expected = "the older write is not waited for")]
    async fn known_bug_a_half_close_on_a_unix_socket_can_overtake_one_over_tcp() {
        assert_half_closes_count_in_order([true, false], || {});
    }

    #[tokio::test]
    #[should_panic(expected = "the older write is not waited for")]
    async fn known_bug_a_half_close_over_tcp_can_overtake_one_on_a_unix_socket() {
        assert_half_closes_count_in_order([false, true], || {});
    }
}
