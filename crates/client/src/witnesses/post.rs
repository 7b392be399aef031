//! The task that sends all connections' questions, and hands each its answers.
//!
//! It runs after the connections that have work to do, so the busier they are, the more it has to send at once.

use super::departures::Departures;
use super::timer::Timer;
use foldhash::HashMap;
use scatterback_protocol::witness::{SLIP_BYTES, SLIPS_MAX, SOCKET_BYTES, Signed, Slip};
use scatterback_protocol::{Addr, Time};
use scatterback_uptime::now;
use socket2::SockRef;
use std::future::poll_fn;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use tokio::io::ReadBuf;
use tokio::net::UdpSocket;
use tokio::sync::{mpsc, oneshot};

/// A connection that is so many answers behind loses the next.
const UNREAD_MAX: usize = 4096;

/// Its task ends when this and all accounts have been dropped.
#[derive(Debug, Default)]
pub struct Post {
    letters: Mutex<Option<mpsc::UnboundedSender<Letter>>>,
    pub board: Arc<Board>,
}

#[derive(Debug, Default)]
pub struct Board {
    /// Whether witnesses take several questions in a datagram.
    pub may_pack: AtomicBool,
    /// As in [`Departures::due`].
    due: AtomicU64,
}

/// One connection's.
pub struct Account {
    connection: u64,
    letters: mpsc::UnboundedSender<Letter>,
    answers: mpsc::Receiver<Signed>,
}

enum Letter {
    Open(u64, mpsc::Sender<Signed>),
    Question(Addr, Signed),
    /// The connection wants to be called just before the next departure.
    Wait(oneshot::Sender<()>),
    Close(u64),
}

#[derive(Default)]
struct Office {
    board: Arc<Board>,
    waiters: Vec<oneshot::Sender<()>>,
    accounts: HashMap<u64, mpsc::Sender<Signed>>,
    departures: Departures,
    timer: Timer,
    /// For IPv4 and IPv6. Without one, questions are lost, which costs only time.
    sockets: [Option<UdpSocket>; 2],
}

impl Post {
    pub fn open(&self, connection: u64) -> Account {
        let mut letters = self.letters.lock().expect("nothing panics under this lock");
        letters.take_if(|it| it.is_closed());
        let letters = letters.get_or_insert_with(|| self.start()).clone();
        let (sender, answers) = mpsc::channel(UNREAD_MAX);
        _ = letters.send(Letter::Open(connection, sender));
        Account {
            connection,
            letters,
            answers,
        }
    }

    fn start(&self) -> mpsc::UnboundedSender<Letter> {
        let (sender, mut letters) = mpsc::unbounded_channel();
        let mut office = Office {
            board: self.board.clone(),
            ..Office::default()
        };
        tokio::spawn(poll_fn(move |context| office.poll(&mut letters, context)));
        sender
    }
}

impl Board {
    pub fn due(&self) -> Time {
        Time(self.due.load(Relaxed))
    }
}

impl Account {
    /// Whether the runtime has ended on which the task ran.
    pub fn is_closed(&self) -> bool {
        self.letters.is_closed()
    }

    pub fn send(&self, to: Addr, question: Signed) {
        _ = self.letters.send(Letter::Question(to, question));
    }

    /// It ends when the next departure is due.
    pub fn await_departure(&self) -> oneshot::Receiver<()> {
        let (sender, receiver) = oneshot::channel();
        _ = self.letters.send(Letter::Wait(sender));
        receiver
    }

    /// Its signature has yet to be checked.
    pub fn poll_answer(&mut self, context: &mut Context) -> Poll<Option<Signed>> {
        self.answers.poll_recv(context)
    }
}

impl Drop for Account {
    fn drop(&mut self) {
        _ = self.letters.send(Letter::Close(self.connection));
    }
}

impl Office {
    /// Tokio's budget for a task's turn ends each of its loops, so that a flood cannot hold up the thread.
    fn poll(
        &mut self,
        letters: &mut mpsc::UnboundedReceiver<Letter>,
        context: &mut Context,
    ) -> Poll<()> {
        while let Poll::Ready(letter) = letters.poll_recv(context) {
            let Some(letter) = letter else {
                return Poll::Ready(());
            };
            self.take(letter);
            // These do not count against that budget.
            for _ in 0..letters.len() {
                letters.try_recv().into_iter().for_each(|it| self.take(it));
            }
        }
        self.receive(context);
        self.depart_if_due(context);
        (self.board.due).store(self.departures.due().0, Relaxed);
        Poll::Pending
    }

    fn depart_if_due(&mut self, context: &mut Context) {
        let has_work = !self.departures.is_empty() || !self.waiters.is_empty();
        if !has_work || self.timer.poll(self.departures.due(), context).is_pending() {
            return;
        }
        if self.waiters.is_empty() {
            return self.send(context);
        }
        // They run before this task does again.
        self.waiters.drain(..).for_each(|it| _ = it.send(()));
        context.waker().wake_by_ref();
    }

    fn take(&mut self, letter: Letter) {
        match letter {
            Letter::Open(connection, answers) => _ = self.accounts.insert(connection, answers),
            Letter::Question(to, question) => self.departures.add(to, question),
            Letter::Wait(waiter) => self.waiters.push(waiter),
            Letter::Close(connection) => _ = self.accounts.remove(&connection),
        }
    }

    fn send(&mut self, context: &Context) {
        let slips_max = match self.board.may_pack.load(Relaxed) {
            true => SLIPS_MAX,
            false => 1,
        };
        self.departures.depart(now(), slips_max, |to, datagram| {
            let socket = &mut self.sockets[usize::from(to.is_ipv6())];
            if socket.is_none() {
                *socket = open_socket(to);
                // The next turn waits for its answers.
                socket.iter().for_each(|_| context.waker().wake_by_ref());
            }
            if let Some(socket) = socket {
                // Tokio would send nothing until its next poll has shown a new socket to be writable.
                drop(SockRef::from(&*socket).send_to(datagram, &to.into()));
            }
        });
    }

    fn receive(&mut self, context: &mut Context) {
        let mut buffer = [0; SLIPS_MAX * SLIP_BYTES];
        for place in &mut self.sockets {
            while let Some(socket) = place {
                let mut datagram = ReadBuf::new(&mut buffer);
                match socket.poll_recv(context, &mut datagram) {
                    Poll::Ready(Ok(())) => {}
                    Poll::Ready(Err(_)) => *place = None,
                    Poll::Pending => break,
                }
                let now = now();
                for answer in datagram.filled().as_chunks().0 {
                    if let Some(slip) = Slip::unchecked(answer)
                        && let Some(account) = self.accounts.get(&slip.connection)
                    {
                        self.departures.note_answer(now, slip);
                        _ = account.try_send(*answer);
                    }
                }
            }
        }
    }
}

fn open_socket(peer: Addr) -> Option<UdpSocket> {
    let any = match peer {
        Addr::V4(_) => IpAddr::from(Ipv4Addr::UNSPECIFIED),
        Addr::V6(_) => IpAddr::from(Ipv6Addr::UNSPECIFIED),
    };
    let socket = std::net::UdpSocket::bind((any, 0)).ok()?;
    socket.set_nonblocking(true).ok()?;
    _ = SockRef::from(&socket).set_recv_buffer_size(SOCKET_BYTES);
    _ = SockRef::from(&socket).set_send_buffer_size(SOCKET_BYTES);
    UdpSocket::from_std(socket).ok()
}
