//! The table of open connections, and what is derived from their state: which of them the driver
//! should look at, which wait for the log, and how much memory they take.

use crate::connection::Connection;
use crate::queue::ClientQueue;
use scatterback_commands::session::Session;
use scatterback_log::{Log, prefetch};
use scatterback_protocol::machine::ClientId;
use scatterback_protocol::{Seq, Time};
use std::collections::BTreeSet;
use std::time::Duration;

/// A connection is closed when a reply has waited this long to be saved.
const UNSAVED_MAX: Duration = Duration::from_secs(10);
/// What an empty buffer keeps for next time: much while memory is plentiful, and little otherwise.
const SPARE_BYTES_PLENTY: usize = 256 << 10;
const SPARE_BYTES_SCARCE: usize = 1 << 10;
const PREFETCHED_MAX: usize = 256;

pub struct Connections {
    /// The position of an entry is its [`ClientId`].
    entries: Vec<Option<Box<Entry>>>,
    /// The connections that the driver should look at.
    ready: ClientQueue,
    /// The connections with a reply kept back, by what the first such reply waits for.
    gated: BTreeSet<(Seq, ClientId)>,
    /// No reply will have been kept back for too long before this.
    overdue_at: Time,
    buffer_bytes: usize,
    buffer_bytes_max: usize,
}

/// A connection, with what was last noted of it.
#[derive(Default)]
struct Entry {
    connection: Connection,
    /// Zero if no reply is kept back.
    gated_at: Seq,
    footprint: usize,
}

/// What the driver can see of a connection.
#[derive(Clone, Copy)]
pub struct Visible {
    released_bytes: usize,
    wants_input: bool,
    is_finished: bool,
}

impl Connections {
    pub fn new(buffer_bytes_max: usize) -> Connections {
        Connections {
            entries: Vec::new(),
            ready: ClientQueue::default(),
            gated: BTreeSet::new(),
            overdue_at: Time::NEVER,
            buffer_bytes: 0,
            buffer_bytes_max,
        }
    }

    pub fn open(&mut self, client: ClientId, session: Session) {
        if self.entries.len() <= client.0 {
            self.entries.resize_with(client.0 + 1, || None);
        }
        assert!(self.entries[client.0].is_none());
        let entry = self.entries[client.0].insert(Box::default());
        entry.connection = Connection::new(session);
    }

    pub fn close(&mut self, client: ClientId) -> Option<Connection> {
        let entry = self.entries.get_mut(client.0)?.take()?;
        self.gated.remove(&(entry.gated_at, client));
        self.ready.remove(client);
        self.buffer_bytes -= entry.footprint;
        Some(entry.connection)
    }

    #[inline]
    pub fn get(&self, client: ClientId) -> Option<&Connection> {
        Some(&self.entries.get(client.0)?.as_ref()?.connection)
    }

    /// A change to the connection's buffers must be followed by [`Self::note_change`].
    #[inline]
    pub fn get_mut(&mut self, client: ClientId) -> Option<&mut Connection> {
        Some(&mut self.entries.get_mut(client.0)?.as_mut()?.connection)
    }

    /// Among a thousand connections, each is out of the cache by its next turn. Fetching many at once takes little
    /// longer than one.
    pub fn prefetch(&self, clients: impl Iterator<Item = ClientId> + Clone) {
        let connections = clients
            .take(PREFETCHED_MAX)
            .filter_map(|it| self.entries.get(it.0)?.as_deref());
        for entry in connections.clone() {
            let lines = (0..size_of::<Entry>() + 63).step_by(64);
            lines.for_each(|it| prefetch(std::ptr::from_ref(entry).wrapping_byte_add(it)));
        }
        for Entry { connection, .. } in connections {
            connection.input.prefetch();
            connection.output.prefetch();
        }
    }

    /// Prefetches the connections whose first replies that were kept back are saved.
    pub fn prefetch_saved(&self, log: &Log) {
        let saved = self.gated.iter().take_while(|it| log.is_saved(it.0));
        if saved.clone().nth(1).is_some() {
            self.prefetch(saved.map(|it| it.1));
        }
    }

    /// Every id that may be in use.
    pub fn ids(&self) -> impl ExactSizeIterator<Item = ClientId> + use<> {
        (0..self.entries.len()).map(ClientId)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Connection> {
        self.entries.iter().flatten().map(|it| &it.connection)
    }

    /// The memory that all connections take.
    pub fn buffer_bytes(&self) -> usize {
        self.buffer_bytes
    }

    /// The connection that takes the most memory.
    pub fn largest(&self) -> Option<ClientId> {
        let footprint = |id: &ClientId| self.entries[id.0].as_ref().map_or(0, |it| it.footprint);
        self.ids().max_by_key(footprint)
    }

    #[inline]
    pub fn next_ready(&mut self) -> Option<ClientId> {
        loop {
            if let (client, true) = self.ready.pop()? {
                return Some(client);
            }
        }
    }

    /// The lowest sequence number that a reply waits for, and the reply's connection.
    pub fn first_gated(&self) -> Option<(Seq, ClientId)> {
        self.gated.first().copied()
    }

    /// When [`Self::take_overdue`] may next find anything.
    pub fn overdue_at(&self) -> Time {
        self.overdue_at
    }

    /// The connections with a reply that has waited too long to be saved. The caller must abort
    /// them.
    pub fn take_overdue(&mut self, now: Time) -> Vec<ClientId> {
        let mut overdue = Vec::new();
        self.overdue_at = Time::NEVER;
        for &(_, client) in &self.gated {
            let gate = self.get(client).and_then(|it| it.output.first_gate());
            match gate.map_or(Time::NEVER, |gate| gate.since + UNSAVED_MAX) {
                due if due <= now => overdue.push(client),
                due => self.overdue_at = self.overdue_at.min(due),
            }
        }
        overdue
    }

    /// Catches up with a connection that looked like `before`. Returns whether it has grown while
    /// all connections together are beyond their limit.
    #[must_use]
    pub fn note_change(&mut self, client: ClientId, before: Visible) -> bool {
        let Some(Some(entry)) = self.entries.get_mut(client.0) else {
            return false;
        };
        if Visible::of(&entry.connection).is_news(before)
            || entry.connection.door.awaits_look()
            || entry.connection.door.is_lent && entry.connection.is_blocked_under_tls()
        {
            self.ready.push(client);
        }

        let gate = entry.connection.output.first_gate();
        if gate.map_or(Seq(0), |gate| gate.seq) != entry.gated_at {
            if let seq @ Seq(1..) = std::mem::take(&mut entry.gated_at) {
                self.gated.remove(&(seq, client));
            }
            if let Some(gate) = gate {
                entry.gated_at = gate.seq;
                self.gated.insert((gate.seq, client));
                self.overdue_at = self.overdue_at.min(gate.since + UNSAVED_MAX);
            }
        }

        let spare_bytes = match self.buffer_bytes < self.buffer_bytes_max / 16 {
            true => SPARE_BYTES_PLENTY,
            false => SPARE_BYTES_SCARCE,
        };
        entry.connection.input.trim(spare_bytes);
        entry.connection.output.trim(spare_bytes);
        let before = std::mem::replace(&mut entry.footprint, entry.connection.footprint());
        self.buffer_bytes = self.buffer_bytes + entry.footprint - before;
        self.buffer_bytes > self.buffer_bytes_max && entry.footprint > before
    }
}

impl Visible {
    #[inline]
    pub fn of(connection: &Connection) -> Visible {
        Visible {
            released_bytes: connection.output.released().len(),
            wants_input: connection.wants_input(),
            is_finished: connection.is_finished(),
        }
    }

    /// Whether the driver has anything new to do.
    fn is_news(self, before: Visible) -> bool {
        self.released_bytes > before.released_bytes
            || self.wants_input && !before.wants_input
            || self.is_finished && !before.is_finished
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with_two(buffer_bytes_max: usize) -> Connections {
        let mut connections = Connections::new(buffer_bytes_max);
        for client in [0, 1] {
            connections.open(ClientId(client), Session::default());
        }
        connections
    }

    fn change(all: &mut Connections, client: usize, change: impl FnOnce(&mut Connection)) -> bool {
        let connection = all.get_mut(ClientId(client)).unwrap();
        let before = Visible::of(connection);
        change(connection);
        all.note_change(ClientId(client), before)
    }

    #[test]
    fn a_reply_that_waits_for_the_log_is_no_news_and_becomes_overdue() {
        let mut all = with_two(usize::MAX);
        for client in [0, 1] {
            change(&mut all, client, |it| {
                it.output.reply.begin();
                it.output.reply.null();
                if client == 0 {
                    it.output.gate(Seq(7), 0, Time(0));
                }
            });
        }
        assert_eq!(
            [all.next_ready(), all.next_ready()],
            [Some(ClientId(1)), None]
        );
        assert_eq!(all.first_gated(), Some((Seq(7), ClientId(0))));
        assert_eq!(all.take_overdue(Time(1)), []);
        assert_eq!(all.take_overdue(Time(0) + UNSAVED_MAX), [ClientId(0)]);
        all.close(ClientId(0));
        assert_eq!(all.first_gated(), None);
    }

    #[test]
    fn only_growth_beyond_the_limit_asks_for_an_eviction() {
        let mut all = with_two(1 << 20);
        assert!(!change(&mut all, 1, |it| it.input.push(&[0; 100])));
        assert!(change(&mut all, 0, |it| it.input.push(&[0; 1 << 20])));
        assert!(!change(&mut all, 1, |_| ()));
        assert_eq!(all.largest(), Some(ClientId(0)));
        all.ids().for_each(|client| drop(all.close(client)));
        assert_eq!(all.buffer_bytes(), 0);
    }
}
