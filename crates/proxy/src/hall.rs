//! The connections that one thread has yet to begin to serve ([why](../../../journal/shedding-at-the-proxy.md)).
//!
//! It begins only a few in each turn, so a crowd of them does not hold up its other clients. Once the oldest has waited
//! long, the newest go first, since only their clients are sure to wait for the reply. One whose client gives up
//! meanwhile is closed unread (rule: overload-drops-the-given-up). One that has closed without waiting goes before
//! all others, whose writes would wait for it.

use crate::kernel::Accepted;
use crate::listener::{Entrance, seat};
use crate::machine::{Close, Routes};
use crate::seats::Guest;
use crate::{Proxy, lock};
use scatterback_protocol::Time;
use scatterback_protocol::door::{Read, SHOWS_A_WAIT, Visitor};
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::sync::Arc;
use tokio::sync::{Notify, Semaphore};
use tokio::task::yield_now;
use tokio::time::Instant;

/// They take a few milliseconds.
const IN_A_TURN: usize = 64;
const CLOSED_IN_A_TURN: usize = 4 * IN_A_TURN;

pub struct Hall {
    /// By their numbers.
    waiting: RefCell<BTreeMap<u64, Waiting>>,
    /// Those of them that have closed, in that order.
    departed: RefCell<VecDeque<u64>>,
    /// In this turn.
    begun: Cell<usize>,
    has_work: Notify,
    /// A permit for each connection that may still be closed in this turn.
    exit: Semaphore,
}

struct Waiting {
    guest: Arc<Guest>,
    accepted: Accepted,
    entrance: Entrance,
    since: Instant,
    close: Option<Close>,
}

impl Waiting {
    /// It has hung up, after `open_at`. Its input is judged as if it were read now.
    fn has_given_up(&self, open_at: Time, now: Time) -> bool {
        let socket = &self.accepted.socket;
        let mut visitor = Visitor::new(self.entrance.connected_after);
        visitor.observe(now, socket.sight(), open_at);
        visitor.note_stay(socket.stay());
        visitor.note_read(Read {
            idle_at: Time(0),
            arrived: socket.last_arrival(Time(0), now),
            ..Read::at_once(socket.unread_bytes(), now)
        });
        visitor.has_given_up()
    }
}

impl Default for Hall {
    fn default() -> Hall {
        Hall {
            waiting: RefCell::default(),
            departed: RefCell::default(),
            begun: Cell::new(0),
            has_work: Notify::new(),
            exit: Semaphore::new(CLOSED_IN_A_TURN),
        }
    }
}

impl Hall {
    pub fn enter(
        &self,
        proxy: &Rc<Proxy>,
        guest: Arc<Guest>,
        accepted: Accepted,
        entrance: Entrance,
    ) {
        let waiting = Waiting {
            guest,
            accepted,
            entrance,
            since: Instant::now(),
            close: None,
        };
        self.has_work.notify_one();
        match self.begun.get() < IN_A_TURN && self.waiting.borrow().is_empty() {
            true => self.begin(proxy, waiting),
            false => _ = (self.waiting.borrow_mut()).insert(waiting.guest.number, waiting),
        }
    }

    /// Begins this one at once, if it is here.
    pub fn call(&self, proxy: &Rc<Proxy>, number: u64) {
        let waiting = self.waiting.borrow_mut().remove(&number);
        waiting.into_iter().for_each(|it| self.begin(proxy, it));
    }

    pub fn call_all(&self, proxy: &Rc<Proxy>) {
        (self.waiting.take().into_values()).for_each(|it| self.begin(proxy, it));
    }

    /// For any client of this thread. It was still there at `open_at`.
    pub fn note_close(&self, proxy: &Rc<Proxy>, number: u64, open_at: Time, close: Close) {
        let Some(mut waiting) = self.waiting.borrow_mut().remove(&number) else {
            return proxy.cluster.hang_ups.tell(close);
        };
        if !waiting.has_given_up(open_at, proxy.cluster.time()) {
            waiting.close = Some(close);
            self.waiting.borrow_mut().insert(number, waiting);
            return self.departed.borrow_mut().push_back(number);
        }
        lock(&waiting.guest.socket).take();
        proxy.common.seats.vacate(&waiting.guest);
        proxy.cluster.counters().shed.add(1);
    }

    /// It never returns.
    pub async fn keep_calling(&self, proxy: &Rc<Proxy>) {
        loop {
            if self.waiting.borrow().is_empty() {
                self.has_work.notified().await;
            }
            yield_now().await;
            self.begun.set(0);
            (self.exit).add_permits(CLOSED_IN_A_TURN.saturating_sub(self.exit.available_permits()));
            (std::iter::from_fn(|| self.next()).take(IN_A_TURN))
                .for_each(|it| self.begin(proxy, it));
        }
    }

    /// Closing a connection takes as long as several requests, so a crowd that leaves takes turns with those.
    pub async fn await_exit(&self) {
        self.exit
            .acquire()
            .await
            .expect("it is never closed")
            .forget();
        self.has_work.notify_one();
    }

    fn next(&self) -> Option<Waiting> {
        let mut waiting = self.waiting.borrow_mut();
        let mut departed = std::iter::from_fn(|| self.departed.borrow_mut().pop_front());
        if let Some(first) = departed.find_map(|it| waiting.remove(&it)) {
            return Some(first);
        }
        let next = match waiting.first_key_value()?.1.since.elapsed() < SHOWS_A_WAIT {
            true => waiting.pop_first(),
            false => waiting.pop_last(),
        };
        next.map(|it| it.1)
    }

    fn begin(&self, proxy: &Rc<Proxy>, it: Waiting) {
        self.begun.update(|it| it + 1);
        seat(proxy, it.guest, it.accepted, it.entrance);
        if let Some(close) = it.close {
            proxy.cluster.hang_ups.tell(close);
        }
    }
}
