//! All of a node's client connections, and whose turn it is.

use crate::blocking::{self, Waiters};
use crate::connection::{Connection, Context, Hold, Origin, Session, Step};
use crate::families::client::{self, Action, Inquiry};
use crate::families::cluster::MapReplies;
use crate::families::slowlog::Slowlog;
use crate::host::{Access, Conditions, Host};
use crate::latency::Latencies;
use crate::next_map::{EncodedMap, MapWaiters};
use crate::output::Output;
use crate::parser::Parser;
use crate::pubsub::{Peers, PubSub, Scope};
use crate::script_cache::ScriptCache;
use crate::stats::Stats;
use crate::sweeper::Sweeper;
use crate::users::User;
use crate::watches::Watches;
use bumpalo::Bump;
use bumpalo::collections::Vec as ArenaVec;
use scatterback_keyspace::read_ahead::Hint;
use scatterback_lua::Sandbox;
use scatterback_probes::Mark;
use scatterback_protocol::machine::{ClientId, ClientPort};
use scatterback_protocol::pubsub::PubSubMessage;
use scatterback_protocol::{Addr, Clock, Seq, Slot, Time};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// Work is counted in bytes copied, since there is no clock (see `view`). These allow about 70
/// small requests in a connection's turn, and 600 in one call to `serve`.
const TURN_WORK: usize = 256 << 10;
const SERVE_WORK: usize = 2 << 20;
/// A connection that has had the node to itself for this long may have several turns in one call.
const SOLITUDE: Duration = Duration::from_millis(20);
/// The keys of this many connections are prefetched together.
const PREVIEW_CONNECTIONS: usize = 16;
/// A connection is closed when a reply has waited this long to be saved.
const UNSAVED_MAX: Duration = Duration::from_secs(10);
/// A connection that has not authenticated is closed after one to two of these.
const UNAUTHENTICATED_TIMEOUT: Duration = Duration::from_secs(10);
/// What an empty buffer keeps for next time: much while memory is plentiful, and little otherwise.
const SPARE_BYTES_PLENTY: usize = 256 << 10;
const SPARE_BYTES_SCARCE: usize = 1 << 10;
const ARENA_SPARE_BYTES: usize = 4 << 20;

#[derive(Clone, Debug)]
pub struct Config {
    /// Whether clients may use `FLUSHALL` and `FLUSHDB`.
    pub allow_flush: bool,
    /// For all connections' buffers together. Beyond it, the connection that holds most is closed.
    pub buffer_bytes_max: usize,
    /// How long after it was first sent a request in `ONCE` can be retried.
    pub receipts_kept: Duration,
    /// Without any, every connection is an admin's.
    pub users: Vec<User>,
}

pub struct Clients {
    /// By [`ClientId`].
    seats: Vec<Option<Box<Seat>>>,
    /// Those that may have a request to run. This queue and the next may name a client that has
    /// gone, so an item counts only if its seat's flag is set.
    runnable: VecDeque<ClientId>,
    /// Those that the driver should look at.
    ready: VecDeque<ClientId>,
    /// Those whose front request has to wait. It has had no effect so far.
    held: BTreeMap<ClientId, Hold>,
    map_waiters: MapWaiters,
    /// The connections with a reply kept back, by what the first such reply waits for.
    gated: BTreeSet<(Seq, ClientId)>,
    /// No reply will have been kept back for too long before this.
    overdue_at: Time,
    unauthenticated_due: Time,
    /// Who had the last turn, and since when nobody else has had one.
    last_served: (ClientId, Time),
    /// The time of the last call to `serve`.
    now: Time,
    /// The version of the map that sharded subscriptions were last checked against.
    shards_checked: Option<u64>,
    shared: Shared,
    sweeper: Sweeper,
    /// Holds one request's arguments and writes, so that running it allocates nothing.
    arena: Bump,
}

/// What commands share among connections.
#[derive(Default)]
pub struct Shared {
    pub config: Config,
    pub watches: Watches,
    pub waiters: Waiters,
    pub map_replies: MapReplies,
    pub encoded_map: EncodedMap,
    /// Parses ahead in any connection, to find keys to prefetch.
    pub scout: Parser,
    /// What was last found by reading ahead.
    pub hints: Vec<Hint>,
    pub slowlog: Slowlog,
    pub pubsub: PubSub,
    pub scripts: ScriptCache,
    /// Made for the first script, and taken while one runs.
    pub sandbox: Option<Sandbox>,
    pub stats: Stats,
    pub latencies: Latencies,
    pub started_at: Option<Time>,
    pub connections: usize,
    pub connections_ever: u64,
    pub connections_held: usize,
    pub requests: u64,
    pub buffer_bytes: usize,
    /// Since the sweeper last looked.
    pub pages_written: usize,
}

#[derive(Clone, Copy, Debug)]
pub struct ClientStats {
    pub connections: usize,
    pub connections_held: usize,
    pub requests: u64,
    pub slow_requests: u64,
    pub buffer_bytes: usize,
}

/// A connection, and how it is entered in the books of [`Clients`].
#[derive(Default)]
struct Seat {
    connection: Connection,
    is_runnable: bool,
    is_ready: bool,
    gated_at: Option<Seq>,
    footprint: usize,
}

impl Default for Config {
    fn default() -> Config {
        Config {
            allow_flush: false,
            buffer_bytes_max: 256 << 20,
            receipts_kept: Duration::from_secs(600),
            users: Vec::new(),
        }
    }
}

impl Clients {
    pub fn new(config: Config) -> Clients {
        Clients {
            seats: Vec::new(),
            runnable: VecDeque::new(),
            ready: VecDeque::new(),
            held: BTreeMap::new(),
            map_waiters: MapWaiters::default(),
            gated: BTreeSet::new(),
            overdue_at: Time::NEVER,
            unauthenticated_due: if config.users.is_empty() {
                Time::NEVER
            } else {
                Time(0)
            },
            last_served: (ClientId(0), Time(0)),
            now: Time(0),
            shards_checked: None,
            shared: Shared {
                config,
                ..Shared::default()
            },
            sweeper: Sweeper::default(),
            arena: Bump::new(),
        }
    }

    /// Releases the replies that are saved, and runs a bounded share of the requests. Returns when
    /// to be called again if nothing else happens.
    pub fn serve(&mut self, clock: Clock, host: &mut impl Host) -> Time {
        self.now = clock.now;
        self.shared.started_at.get_or_insert(clock.now);
        self.release_saved(host);
        self.end_moved_shards(host);
        self.close_overdue(clock.now);
        if self.unauthenticated_due <= clock.now {
            self.close_unauthenticated(clock.now);
        }
        let mut wake = self
            .retry_held(clock.now, host)
            .min(self.unauthenticated_due);
        for client in self.map_waiters.take_due(clock.now, host) {
            self.schedule(client);
        }
        for client in self.shared.waiters.take_due(clock.now, host) {
            self.schedule(client);
        }
        // The sweeper goes first, or clients could keep the log too backlogged for its deletions.
        let mut context = Context {
            clock,
            host,
            shared: &mut self.shared,
            arena: &mut self.arena,
        };
        self.sweeper.sweep(&mut context);
        wake = wake.min(self.take_turns(clock, host));
        wake = wake.min(self.map_waiters.wake_at());
        wake = wake.min(self.shared.waiters.next_due());
        wake = wake.min(self.sweeper.next_turn(host.log()).max(clock.now));
        self.deliver_messages();
        let log = host.log();
        (self.shared.latencies).end_turn(clock.now, |seq| log.is_saved(seq));
        if self.arena.allocated_bytes() > ARENA_SPARE_BYTES {
            self.arena = Bump::new();
        }
        if self.runnable.is_empty()
            && !self.shared.waiters.has_offers()
            && !self.shared.pubsub.has_deliveries()
        {
            wake.min(self.overdue_at)
        } else {
            clock.now
        }
    }

    /// Takes in what another node says about subscribers and messages.
    pub fn hear(&mut self, from: Addr, message: PubSubMessage, peers: &mut Peers) {
        self.shared.pubsub.handle(from, message, peers);
        self.wake_subscribing();
    }

    /// Tells other nodes of this one's subscribers and messages. Returns when to be called again.
    pub fn tell(&mut self, peers: &mut Peers) -> Time {
        let wake = self.shared.pubsub.poll(peers);
        if self.wake_subscribing() {
            peers.now
        } else {
            wake
        }
    }

    pub fn latencies(&self) -> &Latencies {
        &self.shared.latencies
    }

    pub fn stats(&self) -> ClientStats {
        let Shared {
            connections,
            connections_held,
            requests,
            buffer_bytes,
            ..
        } = self.shared;
        let slow_requests = self.shared.slowlog.count;
        ClientStats {
            connections,
            connections_held,
            requests,
            slow_requests,
            buffer_bytes,
        }
    }

    /// The log is dead and about to be replaced, so what it has not saved will never be known.
    pub fn abandon_log(&mut self) {
        for client in (0..self.seats.len()).map(ClientId) {
            let Some(seat) = self.seat_mut(client) else {
                continue;
            };
            seat.connection.session.watched.spoil();
            if seat.connection.is_in_doubt() {
                Mark::ReplyAbandoned.hit();
                self.abort(client);
            }
        }
        self.sweeper = Sweeper::default();
        self.shared.pubsub.abandon_log();
        self.shared.latencies.abandon_unsaved();
    }

    fn release_saved(&mut self, host: &mut dyn Host) {
        let log = host.log();
        while let Some(&(_, client)) = self.gated.first().filter(|(seq, _)| log.is_saved(*seq)) {
            self.update(client, |connection| connection.output.release_saved(log));
        }
        self.shared.pubsub.release_saved(log);
    }

    /// Runs again the subscriptions that wait, if they may be confirmed now. Returns whether there
    /// were any.
    fn wake_subscribing(&mut self) -> bool {
        if !self.shared.pubsub.take_progress() {
            return false;
        }
        let is_subscribing = |client: &ClientId| {
            self.connection(*client)
                .is_some_and(|it| it.session.subscribing_since.is_some())
        };
        let waiting: Vec<_> = self.held.keys().copied().filter(is_subscribing).collect();
        waiting.iter().for_each(|&client| self.schedule(client));
        !waiting.is_empty()
    }

    fn deliver_messages(&mut self) {
        let mut work_left = SERVE_WORK;
        while let Some(delivery) = self.shared.pubsub.next_delivery(&mut work_left) {
            self.update(delivery.client, |connection| {
                if connection.output.is_flooded() {
                    connection.abort();
                } else if !connection.session.quitting {
                    connection.output.reply.begin();
                    delivery.write(&connection.session.subscribed, &mut connection.output.reply);
                }
            });
        }
    }

    /// Ends the sharded subscriptions whose slots have left, and says so. Their clients then
    /// subscribe at the new owner. Without a lease this node cannot know, and ends those that it
    /// redirects.
    fn end_moved_shards(&mut self, host: &dyn Host) {
        let subscriptions = self.shared.pubsub.subscriptions();
        let version = host.map().map(|map| map.version);
        if subscriptions.names(Scope::Shard).len() == 0
            || version.is_some() && version == self.shards_checked
        {
            return;
        }
        self.shards_checked = version;
        let has_left =
            |name: &&bytes::Bytes| matches!(host.access(Slot::of(name)), Access::Moved(_));
        let mut ended = Vec::new();
        for name in subscriptions.names(Scope::Shard).filter(has_left) {
            ended.extend(
                subscriptions
                    .subscribers(Scope::Shard, name)
                    .map(|it| (it, name.clone())),
            );
        }
        for (client, name) in ended {
            let Some(Some(seat)) = self.seats.get_mut(client.0) else {
                continue;
            };
            let subscribed = &mut seat.connection.session.subscribed;
            self.shared
                .pubsub
                .unsubscribe(subscribed, client, Scope::Shard, &name);
            self.update(
                client,
                |Connection {
                     session, output, ..
                 }| {
                    output.reply.begin();
                    session.subscribed.confirm(
                        "unsubscribe",
                        Scope::Shard,
                        Some(&name),
                        &mut output.reply,
                    );
                },
            );
        }
    }

    /// Answers `CLIENT LIST`, `INFO`, `KILL` or `UNBLOCK`, and returns the work done.
    fn answer_inquiry(&mut self, asker: ClientId, inquiry: &Inquiry, host: &dyn Host) -> usize {
        let connections = self.seats.iter().flatten().map(|seat| &seat.connection);
        let connections =
            connections.filter(|it| !it.is_finished() && inquiry.selects(&it.session, self.now));
        let own_addr = host.myself().map(|member| member.profile.client_addr);
        let (mut selected, mut lines) = (Vec::new(), String::new());
        for connection in connections.take(client::SELECTED_MAX) {
            let client = connection.session.origin.client;
            selected.push(client);
            if inquiry.action == Action::List {
                lines += &client::describe(
                    connection,
                    self.held.contains_key(&client) || connection.session.wait.is_some(),
                    own_addr,
                    self.now,
                );
            }
        }
        self.update(asker, |it| {
            inquiry.answer(selected.len(), &lines, &mut it.output.reply)
        });
        for &client in selected.iter().filter(|_| inquiry.action != Action::List) {
            match inquiry.action {
                Action::Unblock { with_error } => {
                    self.update(client, |it| {
                        blocking::interrupt(&mut it.session, with_error)
                    });
                    self.schedule(client);
                }
                _ if client == asker => drop(self.update(client, |it| it.session.quitting = true)),
                _ => self.abort(client),
            }
        }
        self.seats.len() * 64 + lines.len() * 8
    }

    fn close_overdue(&mut self, now: Time) {
        if now < self.overdue_at {
            return;
        }
        self.overdue_at = Time::NEVER;
        for (_, client) in self.gated.clone() {
            let gate = self
                .connection(client)
                .and_then(|connection| connection.output.first_gate());
            let overdue_at = gate.map_or(Time::NEVER, |gate| gate.since + UNSAVED_MAX);
            if overdue_at <= now {
                self.abort(client);
            } else {
                self.overdue_at = self.overdue_at.min(overdue_at);
            }
        }
    }

    /// Closes the connections of every user that is gone, or has another role or password now.
    pub fn replace_users(&mut self, users: Vec<User>) {
        assert!(
            !users.is_empty() && !self.shared.config.users.is_empty(),
            "only a restart turns authentication on or off"
        );
        let mut changed = std::mem::replace(&mut self.shared.config.users, users);
        changed.retain(|user| !self.shared.config.users.contains(user));
        for client in (0..self.seats.len()).map(ClientId) {
            let Some(seat) = self.seat_mut(client) else {
                continue;
            };
            let name = &seat.connection.session.user;
            if changed.iter().any(|user| user.name.as_bytes() == name) {
                self.abort(client);
            }
        }
    }

    /// Closes the connections that had not authenticated at the last call either. Otherwise
    /// unauthenticated clients could take every seat, and keep it.
    fn close_unauthenticated(&mut self, now: Time) {
        self.unauthenticated_due = now + UNAUTHENTICATED_TIMEOUT;
        for client in (0..self.seats.len()).map(ClientId) {
            let Some(seat) = self.seat_mut(client) else {
                continue;
            };
            let session = &mut seat.connection.session;
            if session.role.is_none()
                && std::mem::replace(&mut session.was_seen_as_unauthenticated, true)
            {
                self.abort(client);
            }
        }
    }

    /// Makes runnable the held requests that may fare differently now, and says when the next one
    /// will.
    fn retry_held(&mut self, now: Time, host: &dyn Host) -> Time {
        let mut wake = Time::NEVER;
        let mut due = Vec::new();
        for (&client, hold) in &self.held {
            if hold.until <= now || hold.conditions != Conditions::of(hold.slot, host) {
                due.push(client);
            } else {
                wake = wake.min(hold.until);
            }
        }
        due.into_iter().for_each(|client| self.schedule(client));
        self.shared.connections_held = self.held.len();
        wake
    }

    /// Nobody hears an answer until this returns, so a flood gets only one turn while there are
    /// others. Returns when the first request that was held is to be run again.
    fn take_turns(&mut self, clock: Clock, host: &mut dyn Host) -> Time {
        let (waiting, mut work, mut wake) = (self.runnable.len(), 0, Time::NEVER);
        for turn in 0.. {
            wake = wake.min(self.resume_blocked(clock, host, &mut work));
            if work >= SERVE_WORK || turn >= waiting && clock.now < self.last_served.1 + SOLITUDE {
                break;
            }
            if turn % PREVIEW_CONNECTIONS == 0 && self.runnable.len() > 1 {
                self.prefetch_first_keys(host);
            }
            let Some(client) = self.runnable.pop_front() else {
                break;
            };
            if client != self.last_served.0 {
                self.last_served = (client, clock.now);
            }
            work += self.take_turn(client, clock, host);
            wake = self
                .held
                .get(&client)
                .map_or(wake, |hold| wake.min(hold.until));
        }
        wake
    }

    /// Runs the requests that were blocked for keys which have just been written. They go before all
    /// others, so that no later request takes what they have waited for. Returns when the first that
    /// was held is to be run again.
    fn resume_blocked(&mut self, clock: Clock, host: &mut dyn Host, work: &mut usize) -> Time {
        let mut wake = Time::NEVER;
        while *work < SERVE_WORK
            && self.shared.waiters.has_offers()
            && let Some(client) = self.shared.waiters.next_offer(host.log())
        {
            self.held.remove(&client);
            *work += self.run_requests(client, 0, clock, host);
            wake = self
                .held
                .get(&client)
                .map_or(wake, |hold| wake.min(hold.until));
        }
        wake
    }

    /// Lone requests on many connections miss the cache just as a pipeline does.
    fn prefetch_first_keys(&mut self, host: &mut dyn Host) {
        self.arena.reset();
        let mut keys = ArenaVec::with_capacity_in(PREVIEW_CONNECTIONS, &self.arena);
        for client in self.runnable.iter().take(PREVIEW_CONNECTIONS) {
            let Some(Some(seat)) = self.seats.get_mut(client.0) else {
                continue;
            };
            let key = seat.connection.input.lone_key(&mut self.shared.scout);
            keys.extend(key.map(|key| &*self.arena.alloc_slice_copy(key)));
        }
        host.log().prefetch(&keys);
    }

    /// Runs a connection's requests until it is idle, held or out of time, and returns the work
    /// done.
    fn take_turn(&mut self, client: ClientId, clock: Clock, host: &mut dyn Host) -> usize {
        match self
            .seat_mut(client)
            .map(|seat| std::mem::take(&mut seat.is_runnable))
        {
            Some(true) => self.run_requests(client, TURN_WORK, clock, host),
            _ => 0,
        }
    }

    /// Runs one request, and more while they have done less than `work_max` and unblocked nobody.
    fn run_requests(
        &mut self,
        client: ClientId,
        work_max: usize,
        clock: Clock,
        host: &mut dyn Host,
    ) -> usize {
        let Some(Some(seat)) = self.seats.get_mut(client.0) else {
            return 0;
        };
        let before = Visible::of(&seat.connection);
        let mut context = Context {
            clock,
            host,
            shared: &mut self.shared,
            arena: &mut self.arena,
        };
        let mut work = 0;
        loop {
            let was_blocked = seat.connection.session.wait.is_some();
            let step = seat.connection.step(&mut context);
            let waiters = &mut context.shared.waiters;
            match &seat.connection.session.wait {
                Some(wait) => waiters.add(client, wait),
                None if was_blocked => waiters.remove(client),
                None => {}
            }
            let may_go_on = !waiters.has_offers() && seat.connection.session.inquiry.is_none();
            match step {
                Step::Worked(more) if work + more < work_max && may_go_on => work += more,
                Step::Worked(more) => {
                    work += more;
                    self.schedule(client);
                    break;
                }
                Step::Idle => break,
                Step::Blocked(more) => {
                    work += more;
                    break;
                }
                Step::AwaitsMap => {
                    self.map_waiters.add(client);
                    break;
                }
                Step::Held(hold) => {
                    work += hold.work;
                    self.held.insert(client, hold);
                    break;
                }
            }
        }
        self.update_books(client, before);
        let inquiry = self
            .seat_mut(client)
            .and_then(|it| it.connection.session.inquiry.take());
        work + inquiry.map_or(0, |inquiry| self.answer_inquiry(client, &inquiry, host))
    }

    fn schedule(&mut self, client: ClientId) {
        self.held.remove(&client);
        if self
            .seat_mut(client)
            .is_some_and(|seat| !std::mem::replace(&mut seat.is_runnable, true))
        {
            self.runnable.push_back(client);
        }
    }

    fn abort(&mut self, client: ClientId) {
        self.held.remove(&client);
        self.shared.waiters.remove(client);
        self.update(client, Connection::abort);
    }

    /// Changes a connection and the books together. Returns whether that gave it room to go on.
    fn update(&mut self, client: ClientId, change: impl FnOnce(&mut Connection)) -> bool {
        let Some(seat) = self.seat_mut(client) else {
            return false;
        };
        let (before, had_room) = (
            Visible::of(&seat.connection),
            seat.connection.output.has_room(),
        );
        change(&mut seat.connection);
        let got_room = !had_room && seat.connection.output.has_room();
        if got_room {
            self.schedule(client);
        }
        self.update_books(client, before);
        got_room
    }

    /// Brings the books up to date with a connection that has changed.
    fn update_books(&mut self, client: ClientId, before: Visible) {
        let Some(Some(seat)) = self.seats.get_mut(client.0) else {
            return;
        };
        if Visible::of(&seat.connection).is_news(before)
            && !std::mem::replace(&mut seat.is_ready, true)
        {
            self.ready.push_back(client);
        }

        let gate = seat.connection.output.first_gate();
        if gate.map(|gate| gate.seq) != seat.gated_at {
            if let Some(seq) = seat.gated_at.take() {
                self.gated.remove(&(seq, client));
            }
            if let Some(gate) = gate {
                seat.gated_at = Some(gate.seq);
                self.gated.insert((gate.seq, client));
                self.overdue_at = self.overdue_at.min(gate.since + UNSAVED_MAX);
            }
        }

        let (total, most) = (
            &mut self.shared.buffer_bytes,
            self.shared.config.buffer_bytes_max,
        );
        let spare_bytes = if *total < most / 16 {
            SPARE_BYTES_PLENTY
        } else {
            SPARE_BYTES_SCARCE
        };
        seat.connection.input.trim(spare_bytes);
        seat.connection.output.trim(spare_bytes);
        let before = std::mem::replace(&mut seat.footprint, seat.connection.footprint());
        *total = *total + seat.footprint - before;
        if *total > most && seat.footprint > before {
            self.evict_largest();
        }
    }

    /// The buffers are over their limit. Even released replies go, or a client that never reads
    /// could keep them.
    fn evict_largest(&mut self) {
        let footprint = |seat: &Option<Box<Seat>>| seat.as_ref().map_or(0, |seat| seat.footprint);
        let largest = self
            .seats
            .iter_mut()
            .enumerate()
            .max_by_key(|(_, seat)| footprint(seat));
        let Some((index, Some(seat))) = largest else {
            return;
        };
        seat.connection
            .session
            .watched
            .clear(&mut self.shared.watches);
        let subscribed = &mut seat.connection.session.subscribed;
        self.shared
            .pubsub
            .unsubscribe_all(subscribed, ClientId(index));
        seat.connection.output = Output::default();
        self.abort(ClientId(index));
    }

    fn connection(&self, client: ClientId) -> Option<&Connection> {
        Some(&self.seats.get(client.0)?.as_ref()?.connection)
    }

    fn seat_mut(&mut self, client: ClientId) -> Option<&mut Seat> {
        self.seats.get_mut(client.0)?.as_deref_mut()
    }
}

impl ClientPort for Clients {
    fn open(&mut self, client: ClientId) {
        self.close(client);
        if self.seats.len() <= client.0 {
            self.seats.resize_with(client.0 + 1, || None);
        }
        self.shared.connections += 1;
        self.shared.connections_ever += 1;
        let origin = Origin {
            client,
            addr: None,
            opened_at: self.now,
        };
        let session = Session::new(self.shared.connections_ever, origin, &self.shared.config);
        self.seats[client.0]
            .insert(Box::default())
            .connection
            .session = session;
    }

    fn set_address(&mut self, client: ClientId, addr: Addr) {
        if let Some(seat) = self.seat_mut(client) {
            seat.connection.session.origin.addr = Some(addr);
        }
    }

    fn receive(&mut self, client: ClientId, bytes: &[u8]) {
        self.shared.stats.input_bytes += bytes.len() as u64;
        if self
            .connection(client)
            .is_some_and(|connection| !connection.session.quitting)
        {
            self.update(client, |connection| connection.input.push(bytes));
            self.schedule(client);
        }
    }

    fn close(&mut self, client: ClientId) {
        let Some(mut seat) = self.seats.get_mut(client.0).and_then(Option::take) else {
            return;
        };
        seat.connection
            .session
            .watched
            .clear(&mut self.shared.watches);
        let subscribed = &mut seat.connection.session.subscribed;
        self.shared.pubsub.unsubscribe_all(subscribed, client);
        self.held.remove(&client);
        self.shared.waiters.remove(client);
        if let Some(seq) = seat.gated_at {
            self.gated.remove(&(seq, client));
        }
        self.shared.connections -= 1;
        self.shared.buffer_bytes -= seat.footprint;
    }

    fn wants_input(&self, client: ClientId) -> bool {
        self.connection(client).is_some_and(Connection::wants_input)
    }

    fn next_ready(&mut self) -> Option<ClientId> {
        loop {
            let client = self.ready.pop_front()?;
            if self
                .seat_mut(client)
                .is_some_and(|seat| std::mem::take(&mut seat.is_ready))
            {
                return Some(client);
            }
        }
    }

    fn output(&self, client: ClientId) -> &[u8] {
        self.connection(client)
            .map_or(&[], |connection| connection.output.released())
    }

    fn advance(&mut self, client: ClientId, sent: usize) -> bool {
        self.shared.stats.output_bytes += sent as u64;
        self.update(client, |connection| connection.output.advance(sent))
    }

    fn is_finished(&self, client: ClientId) -> bool {
        self.connection(client).is_some_and(Connection::is_finished)
    }
}

/// What the driver can see of a connection.
#[derive(Clone, Copy)]
struct Visible {
    released_bytes: usize,
    wants_input: bool,
    is_finished: bool,
}

impl Visible {
    fn of(connection: &Connection) -> Visible {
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
