//! The same questions to the rig's sockets and to this machine's. The real ones get as long as they like to show
//! each answer.

use crate::rig;
use scatterback_protocol::Time;
use scatterback_protocol::door::Socket::{self, Full, HungUp, Open, Reset};
use scatterback_proxy::kernel::{self, Kernel, Linux, LinuxProcess, Listener, Stream};
use std::io::Write;
use std::net::Shutdown;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self as unix, UnixStream};
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::runtime::{Builder, LocalOptions};

const PATIENCE: Duration = Duration::from_secs(60);
const TCP: bool = true;
const UNIX: bool = false;

struct Wire {
    is_tcp: bool,
    client: Option<Client>,
    stream: Box<dyn Stream>,
    socket: Arc<dyn kernel::Socket>,
    /// None for the fake.
    linux: Option<Rc<Linux>>,
}

/// Its writes do not wait.
enum Client {
    Fake(rig::Socket),
    Tcp(std::net::TcpStream),
    Unix(UnixStream),
}

fn on_both(kinds: &[bool], scene: impl AsyncFn(&mut Wire)) {
    let runtime = (Builder::new_current_thread().enable_all()).build_local(LocalOptions::default());
    runtime.unwrap().block_on(async {
        for &is_tcp in kinds {
            scene(&mut Wire::fake(is_tcp)).await;
            scene(&mut Wire::real(is_tcp).await).await;
        }
    })
}

impl Wire {
    fn fake(is_tcp: bool) -> Wire {
        let [client, own] = rig::Socket::pair(is_tcp);
        client.set_write_timeout(Duration::ZERO);
        Wire {
            is_tcp,
            client: Some(Client::Fake(client)),
            socket: Arc::new(own.handle().clone()),
            stream: Box::new(own),
            linux: None,
        }
    }

    async fn real(is_tcp: bool) -> Wire {
        let linux = LinuxProcess::new().unwrap();
        let (client, listener) = if is_tcp {
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            let client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            client.set_nonblocking(true).unwrap();
            (Client::Tcp(client), linux.listen_by_tcp(listener))
        } else {
            let name = format!("scatterback-test-{}", fastrand::u64(..));
            let addr = unix::SocketAddr::from_abstract_name(name).unwrap();
            let listener = unix::UnixListener::bind_addr(&addr).unwrap();
            let client = UnixStream::connect_addr(&addr).unwrap();
            listener.set_nonblocking(true).unwrap();
            client.set_nonblocking(true).unwrap();
            let listener = tokio::net::UnixListener::from_std(listener).unwrap();
            (Client::Unix(client), linux.listen_locally(listener))
        };
        let listener = listener.unwrap();
        let accepted = std::future::poll_fn(|context| listener.poll_accept(context));
        let accepted = accepted.await.unwrap();
        Wire {
            is_tcp,
            client: Some(client),
            stream: (accepted.stream)().unwrap(),
            socket: accepted.socket,
            linux: Some(linux.for_this_thread().unwrap()),
        }
    }

    /// Returns how much the client's machine has taken.
    fn send(&mut self, bytes: &[u8]) -> usize {
        let sent = match self.client.as_mut().unwrap() {
            Client::Fake(it) => Write::write(it, bytes),
            Client::Tcp(it) => it.write(bytes),
            Client::Unix(it) => it.write(bytes),
        };
        sent.unwrap_or(0)
    }

    fn fill(&mut self) -> usize {
        let chunks = std::iter::repeat_with(|| self.send(&[0; 16 << 10]));
        chunks.take_while(|&it| it > 0).sum()
    }

    fn end_input(&self) {
        match self.client.as_ref().unwrap() {
            Client::Fake(it) => rig::Socket::shutdown(it, Shutdown::Write),
            Client::Tcp(it) => it.shutdown(Shutdown::Write).unwrap(),
            Client::Unix(it) => it.shutdown(Shutdown::Write).unwrap(),
        }
    }

    async fn reply(&mut self) {
        self.stream.write_all(b"+OK\r\n").await.unwrap();
        self.stream.flush().await.unwrap();
    }

    fn now(&self) -> Time {
        (self.linux.as_ref()).map_or_else(|| Time(0) + rig::now(), |it| it.now())
    }

    fn sleep(&self, time: Duration) {
        match self.linux {
            Some(_) => std::thread::sleep(time),
            None => rig::sleep(time),
        }
    }

    /// With no reply unacknowledged.
    #[track_caller]
    fn shows(&self, socket: Socket, is_reading: bool) {
        let (began, expected) = (Instant::now(), (socket, is_reading, false));
        let sight = || {
            let it = self.socket.sight();
            let is_unacknowledged = it.has_unacknowledged && it.socket != Reset;
            (it.socket, it.is_reading, is_unacknowledged)
        };
        while self.linux.is_some() && sight() != expected && began.elapsed() < PATIENCE {
            self.sleep(Duration::from_millis(1));
        }
        let case = (self.linux.is_some(), self.is_tcp);
        assert_eq!(sight(), expected, "real, TCP: {case:?}");
        assert_eq!(self.socket.has_hung_up(), matches!(socket, HungUp | Reset));
        assert_eq!(self.socket.has_gone(), socket == Reset);
    }
}

#[test]
fn over_tcp_only_a_reply_tells_a_close_from_the_end_of_the_input() {
    for has_closed in [false, true] {
        on_both(&[TCP], async |wire| {
            wire.shows(Open, false);
            wire.end_input();
            wire.client.take_if(|_| has_closed);
            wire.shows(HungUp, false);
            wire.reply().await;
            wire.shows(if has_closed { Reset } else { HungUp }, false);
        });
    }
}

#[test]
fn a_unix_socket_tells_them_at_once_even_if_it_is_full() {
    on_both(&[UNIX], async |wire| {
        wire.fill();
        wire.shows(Open, true);
        wire.end_input();
        wire.shows(HungUp, true);
        wire.client = None;
        wire.shows(Reset, false);
    });
}

#[test]
fn a_close_with_an_unread_reply_is_a_reset_that_leaves_the_input() {
    on_both(&[TCP, UNIX], async |wire| {
        wire.reply().await;
        wire.shows(Open, !wire.is_tcp);
        wire.send(b"left");
        wire.client = None;
        wire.shows(Reset, false);
        assert_eq!(wire.socket.unread_bytes(), 4);
        assert_eq!(wire.stream.read(&mut [0; 9]).await.unwrap(), 4);
    });
}

#[test]
fn a_close_behind_a_full_socket_is_found_by_a_reply_or_by_reading_on() {
    for reads_on in [false, true] {
        on_both(&[TCP], async |wire| {
            let sent = wire.fill();
            wire.client = None;
            wire.sleep(Duration::from_millis(20));
            wire.shows(Full, false);
            if reads_on {
                wire.stream.read_exact(&mut vec![0; sent]).await.unwrap();
            } else {
                wire.reply().await;
            }
            wire.shows(if reads_on { HungUp } else { Reset }, false);
        });
    }
}

#[test]
fn only_tcp_dates_input_and_it_does_so_by_its_arrival() {
    on_both(&[TCP, UNIX], async |wire| {
        let (began, wait) = (Instant::now(), Duration::from_millis(50));
        // Linux begins to date packets a while after the first socket has asked for that.
        loop {
            let sent = wire.now();
            wire.sleep(wait / 10);
            wire.send(b"x");
            wire.sleep(wait);
            wire.stream.read_u8().await.unwrap();
            let now = wire.now();
            match wire.socket.arrival(sent, now) {
                None if !wire.is_tcp => return,
                Some(at) if wire.is_tcp && sent < at && at + wait / 2 < now => return,
                at => assert!(wire.linux.is_some() && began.elapsed() < PATIENCE, "{at:?}"),
            }
        }
    });
}

#[test]
fn a_close_behind_unread_input_shows_how_long_the_client_has_stayed() {
    for stay in [0, 200].map(Duration::from_millis) {
        on_both(&[TCP], async |wire| {
            // Its silence before the input does not count.
            wire.sleep(Duration::from_millis(200));
            let began = wire.now();
            wire.send(b"PING\r\n");
            wire.sleep(stay);
            wire.client = None;
            wire.shows(HungUp, false);
            let (shown, ticks) = (wire.socket.stay(), Duration::from_millis(20));
            assert!(began + shown <= wire.now() + ticks, "{shown:?}");
            // gVisor does not tell.
            let has_dates = wire.socket.last_arrival(began, wire.now()).is_some();
            assert!(shown + ticks >= stay || !has_dates, "{shown:?}");
        });
    }
}
