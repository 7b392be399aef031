//! Who is connected to any of the proxy's threads, and who may come next.

use crate::kernel::Socket;
use crate::lock;
use crate::machine::Number;
use crate::threads::Mail;
use foldhash::HashMap;
use scatterback_protocol::Time;
use scatterback_runtime::lobby::Lobby;
use std::net::{IpAddr, Ipv4Addr};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock};

/// A thread gets so many clients before the next gets any, since each thread that has one needs links of its own.
const CLIENTS_AT_A_TIME: usize = 4;

/// So many in a row that have closed already go to one thread, where their writes can follow each other on one link.
const CLOSED_AT_A_TIME: usize = 1024;

pub struct Seats {
    clients_max: usize,
    /// The other files are for the links, without which no client could leave.
    guests_max: usize,
    /// They may not use up the files that other clients need.
    strangers_max: usize,
    roll: Mutex<Roll>,
}

#[derive(Default)]
struct Roll {
    /// A client counts until the last of its requests has ended, even if it has hung up.
    guests: HashMap<u64, Arc<Guest>>,
    last_number: u64,
    /// For each thread, how many of those have not.
    present: Vec<usize>,
    /// Those that have yet to finish their handshakes or to log in.
    strangers: Lobby,
}

/// What any thread may know of a client.
#[derive(Default)]
#[repr(align(64))]
pub struct Guest {
    pub number: u64,
    pub thread: usize,
    pub is_tcp: bool,
    /// It is taken before its connection is closed.
    pub socket: Mutex<Option<Arc<dyn Socket>>>,
    /// The number of its close, once a look has found that.
    pub close: OnceLock<Number>,
    /// A time before its close. It is set by then at the latest.
    pub closed_after: OnceLock<Time>,
    /// What is charged to it.
    pub bytes: AtomicUsize,
    /// A node is checking its password.
    pub is_logging_in: AtomicBool,
    pub is_killed: AtomicBool,
    has_departed: AtomicBool,
}

#[derive(Default)]
pub struct Newcomer {
    /// None on a Unix socket.
    pub ip: Option<IpAddr>,
    /// Until it is [welcomed](Seats::welcome), it may be closed to make room.
    pub is_stranger: bool,
    pub has_hung_up: bool,
    /// Otherwise it goes to one of those that have fewest clients.
    pub thread: Option<usize>,
}

impl Seats {
    pub fn new(clients_max: usize, threads: usize) -> Seats {
        let files = scatterback_runtime::raise_file_limit();
        Seats {
            clients_max,
            guests_max: files - files / 8,
            strangers_max: files / 2,
            roll: Mutex::new(Roll {
                present: vec![0; threads],
                ..Roll::default()
            }),
        }
    }

    /// It closes strangers' connections while one more client would be too many. None if that makes no room.
    pub fn take(&self, newcomer: Newcomer, mail: &Mail) -> Option<Arc<Guest>> {
        let (roll, ip) = (
            &mut *lock(&self.roll),
            newcomer.ip.unwrap_or(Ipv4Addr::UNSPECIFIED.into()),
        );
        while (!self.has_seat(roll) || roll.strangers.len() >= self.strangers_max)
            && let Some(stranger) = roll.push_out_stranger(ip)
        {
            roll.note_departure(&stranger);
            mail.send(stranger.thread, move |it| {
                it.hall.call(it, stranger.number);
                it.clients.kill(stranger.number)
            });
        }
        self.has_seat(roll).then_some(())?;
        let threads = roll.present.len();
        let chosen = match newcomer.has_hung_up {
            true => Some(roll.last_number as usize / CLOSED_AT_A_TIME % threads),
            false => (0..threads).min_by_key(|&it| roll.present[it] / CLIENTS_AT_A_TIME),
        };
        roll.last_number += 1;
        let guest = Arc::new(Guest {
            number: roll.last_number,
            thread: newcomer.thread.or(chosen)?,
            is_tcp: newcomer.ip.is_some(),
            ..Guest::default()
        });
        roll.present[guest.thread] += 1;
        roll.guests.insert(guest.number, guest.clone());
        if newcomer.is_stranger {
            roll.strangers.enter(guest.number as usize, ip);
        }
        Some(guest)
    }

    /// Those that have hung up have as many seats again. So their writes can wait out an outage in their
    /// order, and keep nobody out until those seats are taken too.
    fn has_seat(&self, roll: &Roll) -> bool {
        roll.guests.len() - roll.departed().min(self.clients_max) < self.clients_max
            && roll.guests.len() < self.guests_max
    }

    pub fn welcome(&self, guest: &Guest) {
        lock(&self.roll).strangers.leave(guest.number as usize);
    }

    pub fn note_departure(&self, guest: &Guest) {
        if !guest.has_departed.load(Relaxed) {
            lock(&self.roll).note_departure(guest)
        }
    }

    pub fn vacate(&self, guest: &Guest) {
        let mut roll = lock(&self.roll);
        roll.note_departure(guest);
        roll.strangers.leave(guest.number as usize);
        roll.guests.remove(&guest.number);
    }

    pub fn guest(&self, number: u64) -> Option<Arc<Guest>> {
        lock(&self.roll).guests.get(&number).cloned()
    }

    /// The client that holds most memory, of those that have not been killed.
    pub fn largest(&self) -> Option<Arc<Guest>> {
        let roll = lock(&self.roll);
        let living = (roll.guests.values()).filter(|it| !it.is_killed.load(Relaxed));
        (living.max_by_key(|it| (it.bytes.load(Relaxed), it.number))).cloned()
    }

    /// Whether the clients that have hung up take over half of their seats.
    pub fn are_departed_too_many(&self) -> bool {
        lock(&self.roll).departed() > self.clients_max / 2
    }

    pub fn count(&self) -> usize {
        lock(&self.roll).guests.len()
    }

    pub fn count_ever(&self) -> u64 {
        lock(&self.roll).last_number
    }
}

impl Roll {
    fn departed(&self) -> usize {
        self.guests.len() - self.present.iter().sum::<usize>()
    }

    fn note_departure(&mut self, guest: &Guest) {
        self.present[guest.thread] -= usize::from(!guest.has_departed.swap(true, Relaxed));
    }

    fn push_out_stranger(&mut self, newcomer: IpAddr) -> Option<Arc<Guest>> {
        let guest = |number| self.guests.get(&(number as u64));
        let is_busy = |number| guest(number).is_some_and(|it| it.is_logging_in.load(Relaxed));
        guest(self.strangers.push_out_for(newcomer, is_busy)?).cloned()
    }
}
