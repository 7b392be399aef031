//! Finds the connections that have come and the clients that have closed, for all threads and in one order
//! (rule: no-late-writes).
//!
//! Whichever thread looks first does that, under a lock. It lists each closed client as writing every key, until that
//! client's own thread has listed the real ones. So a write need never wait for another thread unless somebody has closed.

use crate::kernel::{Accepted, Kernel, Listener};
use crate::listener::Entrance;
use crate::seats::{Guest, Newcomer};
use crate::threads::Common;
use crate::{Proxy, lock};
use foldhash::HashSet;
use scatterback_protocol::Time;
use scatterback_protocol::time::earlier;
use std::io;
use std::rc::Rc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};

/// In place of a client's number.
const LISTENER: u64 = 0;
/// More than a listener lets wait. A flood of connections must not keep the proxy accepting for ever.
const WAITING_MAX: usize = 8192;

#[derive(Default)]
pub struct Door {
    state: Mutex<State>,
    /// Every close that had arrived by then has been found, on the connections that have been accepted.
    told_until: AtomicU64,
}

#[derive(Default)]
struct State {
    listeners: Vec<Arc<dyn Listener>>,
    /// Looks accept their connections, since those may have written and closed already.
    is_open: bool,
    /// A look has left some waiting. The kernel's set does not report them again.
    has_backlog: bool,
    /// Whatever is waiting has come after this.
    accepted_until: Time,
    /// The connections that have come since the last look, and had closed already.
    new: HashSet<u64>,
    /// What was reported during the last look, from a [`LISTENER`] on, and the goodbyes since.
    deferred: Vec<u64>,
}

/// The door, as one thread uses it.
#[derive(Clone, Copy)]
pub struct Porter<'a> {
    pub common: &'a Common,
    pub kernel: &'a dyn Kernel,
}

impl Door {
    /// It must come before the first look.
    pub fn watch(&self, listeners: Vec<Arc<dyn Listener>>) -> io::Result<()> {
        let state = &mut *lock(&self.state);
        let opened_after = listeners.iter().map(|it| it.opened_after()).min();
        (state.accepted_until, state.listeners) = (opened_after.unwrap_or_default(), listeners);
        (state.listeners.iter()).try_for_each(|it| it.watch(LISTENER))
    }

    pub fn open(&self) {
        lock(&self.state).is_open = true;
    }

    /// No look accepts any more. Each connection that one has accepted is in the mail by now.
    pub fn close(&self) {
        lock(&self.state).listeners.clear();
    }

    /// The next look lists this client as closed, which the kernel cannot know.
    pub fn note_goodbye(&self, guest: &Guest) {
        lock(&self.state).deferred.push(guest.number);
    }

    /// An accepted connection's close that has not been found came after this.
    #[inline]
    pub fn told_until(&self) -> Time {
        Time(self.told_until.load(SeqCst))
    }
}

impl Porter<'_> {
    /// Afterwards every close so far is listed, and in the mail of its client's thread.
    pub fn look(self) {
        let door = &self.common.door;
        let state = &mut *lock(&door.state);
        let (began, told_until) = (self.kernel.now(), door.told_until());
        // The kernel's report of a close may follow a goodbye.
        let closed = self.take_closes(state).into_iter();
        for guest in closed.filter(|it| it.close.get().is_none()) {
            self.common.mail.send_made(guest.thread, || {
                let id = self.common.id_of_client(guest.number);
                let close = self.common.list.note_close(id);
                let open_at = *guest.closed_after.get_or_init(|| told_until);
                _ = guest.close.set(close.number());
                let number = guest.number;
                move |it: &Rc<Proxy>| it.hall.note_close(it, number, open_at, close)
            });
        }
        if !state.has_backlog {
            state.accepted_until = began;
        }
        door.told_until.store(began.0, SeqCst);
    }

    /// Gives a connection to some thread, if one is waiting.
    pub fn poll_accept(
        self,
        listener: &dyn Listener,
        has_tls: bool,
        context: &mut Context,
    ) -> Poll<io::Result<()>> {
        let state = &mut *lock(&self.common.door.state);
        (listener.poll_accept(context)).map_ok(|it| self.admit(state, it, has_tls))
    }

    fn take_closes(self, state: &mut State) -> Vec<Arc<Guest>> {
        let mut closed = Vec::from_iter(state.has_backlog.then_some(LISTENER));
        closed.append(&mut state.deferred);
        self.kernel.take_news(&mut |number| closed.push(number));
        if closed.contains(&LISTENER) {
            state.has_backlog = false;
            for listener in state.listeners.clone() {
                state.has_backlog |= !(state.is_open && self.accept_all(state, &*listener));
            }
            let State { new, deferred, .. } = state;
            self.kernel.take_news(&mut |number| match number == LISTENER
                || !deferred.is_empty() && !new.contains(&number)
            {
                true => deferred.push(number),
                false => closed.push(number),
            });
        }
        let new = std::mem::take(&mut state.new);
        if !new.is_empty() && closed.iter().filter(|&&it| it != LISTENER).count() > 1 {
            return self.put_in_order(closed, &new);
        }
        Vec::from_iter(
            closed
                .into_iter()
                .filter_map(|it| self.common.seats.guest(it)),
        )
    }

    /// Returns whether it has found the listener empty.
    fn accept_all(self, state: &mut State, listener: &dyn Listener) -> bool {
        for _ in 0..WAITING_MAX {
            match listener.accept_now() {
                Ok(accepted) => self.admit(state, accepted, false),
                Err(error) => return error.kind() == io::ErrorKind::WouldBlock,
            }
        }
        false
    }

    /// The set reports a `new` socket when it is added, however long ago it closed. So those go by the dates of
    /// their last data, and the others keep their order.
    fn put_in_order(self, closed: Vec<u64>, new: &HashSet<u64>) -> Vec<Arc<Guest>> {
        let (mut latest, mut connected, mut places) = (Time(0), None, Vec::new());
        for (position, number) in closed.into_iter().enumerate() {
            if number == LISTENER {
                connected.get_or_insert((latest, position));
            }
            let Some(guest) = self.common.seats.guest(number) else {
                continue;
            };
            let socket = lock(&guest.socket);
            let date = (socket.as_ref()).and_then(|it| it.last_arrival(Time(0), self.kernel.now()));
            let has_gone = || socket.as_ref().is_none_or(|it| it.has_gone());
            let place = match (new.contains(&number), date) {
                // It has not closed, so none of the others can be its client's next connection.
                (false, None) if connected.is_some() && !guest.is_tcp && !has_gone() => {
                    Some((Time::NEVER, position))
                }
                (false, _) => {
                    latest = latest.max(date.unwrap_or(latest));
                    Some((latest, position))
                }
                (true, Some(date)) => Some((date, position)),
                // Without a date, one that will get no reply goes as early as it can have come.
                (true, None) if has_gone() => connected,
                (true, None) => Some((Time::NEVER, position)),
            };
            drop(socket);
            places.push((place, guest));
        }
        places.sort_by_key(|it| it.0);
        Vec::from_iter(places.into_iter().map(|it| it.1))
    }

    fn admit(self, state: &mut State, accepted: Accepted, has_tls: bool) {
        let (common, socket) = (self.common, accepted.socket.clone());
        let newcomer = Newcomer {
            ip: accepted.addr.map(|it| it.ip()),
            is_stranger: has_tls || common.has_users(),
            has_hung_up: socket.has_hung_up(),
            // Only the first has the masters' own clocks, which stand in below feature level 9.
            thread: if common.clock.is_known() || common.clock.is_awaited() {
                accepted.thread
            } else {
                Some(0)
            },
        };
        let Some(guest) = common.seats.take(newcomer, &common.mail) else {
            return socket.turn_away(b"-ERR max number of clients reached\r\n");
        };
        if let Err(error) = socket.watch(guest.number) {
            tracing::warn!(%error, "cannot watch a client's connection");
            return common.seats.vacate(&guest);
        }
        let has_hung_up = socket.has_hung_up();
        let connected_after = earlier(self.kernel.now(), socket.age()).min(state.accepted_until);
        if has_hung_up {
            // No look has examined it.
            _ = guest.closed_after.set(connected_after);
            state.new.insert(guest.number);
            common.seats.note_departure(&guest);
        }
        let entrance = Entrance {
            connected_after,
            has_tls,
            has_hung_up,
        };
        *lock(&guest.socket) = Some(socket);
        common.mail.send(guest.thread, move |it| {
            it.hall.enter(it, guest, accepted, entrance)
        });
    }
}
