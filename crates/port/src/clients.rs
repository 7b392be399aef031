//! All of a node's client connections, and the loop that serves them.

mod lending;
mod messages;

pub use lending::Lending;

use crate::connection::{Connection, Context, Step};
use crate::connections::{Connections, Visible};
use crate::ended;
use crate::latency::Latencies;
use crate::line::Lane;
use crate::output::Output;
use crate::retries::Overtaken;
use crate::scheduler::Scheduler;
use crate::{scouting, shedding};
use bumpalo::Bump;
use bumpalo::collections::Vec as ArenaVec;
use scatterback_commands::Host;
use scatterback_commands::User;
use scatterback_commands::announcing;
use scatterback_commands::blocking;
use scatterback_commands::families::client::{self, Action, Inquiry};
use scatterback_commands::families::functions::Messenger;
use scatterback_commands::jobs;
use scatterback_commands::next_map::MapWaiters;
use scatterback_commands::session::{Origin, Session, Stage};
use scatterback_commands::shared::{Census, Config, Shared};
use scatterback_commands::sweeper::{self, Sweeper};
use scatterback_commands::trades;
use scatterback_keyspace::outcome::Cause;
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::door::{Read, Sighting, Visitor};
use scatterback_protocol::machine::{ClientId, ClientPort};
use scatterback_protocol::message::Heirs;
use scatterback_protocol::trade::TradeMessage;
use scatterback_protocol::{Addr, Clock, Seq, Slot, Time};
use scatterback_pubsub::Publisher;
use scatterback_resp::parser::Parser;
use scatterback_spec::BLOCKED_NOTICE;
use std::collections::BTreeSet;
use std::time::Duration;

/// Work is counted in bytes copied (see `view`, and `timer`). These allow about 70
/// small requests in a connection's turn, and 600 in one call to `serve`.
const TURN_WORK: usize = 256 << 10;
const SERVE_WORK: usize = 2 << 20;
/// The keys of this many connections are prefetched together.
const PREFETCH_CONNECTIONS: usize = 16;
/// A connection that has not authenticated is closed after one to two of these.
const UNAUTHENTICATED_TIMEOUT: Duration = Duration::from_secs(10);
const ARENA_SPARE_BYTES: usize = 4 << 20;

/// A node's client port. The driver passes bytes through [`ClientPort`], and the node calls
/// [`Self::serve`] to run the requests.
pub struct Clients {
    connections: Connections,
    scheduler: Scheduler,
    map_waiters: MapWaiters,
    /// When to look again for connections that have not authenticated.
    unauthenticated_due: Time,
    /// The time of the last call to `serve`.
    now: Time,
    /// The driver has told of all closes until then.
    polled_at: Time,
    /// The driver has since done something that calls for another.
    has_news: bool,
    /// The version of the map that sharded subscriptions were last checked against.
    shards_checked: Option<u64>,
    /// The slots that have left, and still have sharded subscriptions to be ended.
    moved_shards: BTreeSet<Slot>,
    shared: Shared,
    sweeper: Sweeper,
    latencies: Latencies,
    overtaken: Overtaken,
    lending: Lending,
    lookahead_parser: Parser,
    /// What all requests have been charged.
    work: u64,
    /// Holds one request's arguments and writes, so that running it allocates nothing.
    arena: Bump,
}

/// The port's counters, for a node's metrics.
#[derive(Clone, Copy, Debug)]
pub struct ClientStats {
    /// How many connections are open.
    pub connections: usize,
    /// How many of them have a request that waits for a slot, the backups or the cleaner.
    pub connections_held: usize,
    /// How many requests were answered since the node started, errors included.
    pub requests: u64,
    /// How many of those entered the slow log.
    pub slow_requests: u64,
    /// How many writes of direct clients were left out as late.
    pub writes_left_out: u64,
    /// How many requests were dropped in an overload, since their clients had given up.
    pub requests_shed: u64,
    /// The work that all requests have been charged, in bytes copied.
    pub work: u64,
    /// The memory that counts against [`Config::buffer_bytes_max`].
    pub buffer_bytes: usize,
    /// How many long requests are running, or wait for their turn.
    pub jobs: usize,
    /// The memory that those have set aside.
    pub job_bytes: usize,
    /// What has become of all long requests.
    pub job_counts: jobs::Counts,
    /// The same for requests across slots.
    pub trade_counts: trades::Counts,
}

impl Clients {
    /// A port without connections.
    pub fn new(config: Config) -> Clients {
        Clients {
            connections: Connections::new(config.buffer_bytes_max),
            scheduler: Scheduler::default(),
            map_waiters: MapWaiters::default(),
            unauthenticated_due: if config.users.is_empty() {
                Time::NEVER
            } else {
                Time(0)
            },
            now: Time(0),
            polled_at: Time(0),
            has_news: false,
            shards_checked: None,
            moved_shards: BTreeSet::new(),
            shared: Shared::new(config),
            sweeper: Sweeper::default(),
            latencies: Latencies::default(),
            overtaken: Overtaken::default(),
            lending: Lending::default(),
            lookahead_parser: Parser::default(),
            work: 0,
            arena: Bump::new(),
        }
    }

    /// Releases the replies that are saved, and runs a bounded share of the requests. Returns when
    /// to be called again if nothing else happens.
    pub fn serve(&mut self, clock: Clock, host: &mut impl Host) -> Time {
        (self.now, self.has_news) = (clock.now, false);
        self.shared.census.started_at.get_or_insert(clock.now);
        self.shared.follow_map(host.map());
        self.shared.follow_clocks(clock, host);
        (self.shared.walks).follow(host, self.shared.census.connections_ever, clock.now);
        ended::forget(&mut self.shared, &self.connections, SERVE_WORK);
        self.shared.snapshots.hold.poll(clock.now, host.log());
        self.release_saved(host);
        self.end_moved_shards(host);
        if self.connections.overdue_at() <= clock.now {
            for client in self.connections.take_overdue(clock.now) {
                self.abort(client);
            }
        }
        if self.unauthenticated_due <= clock.now {
            self.close_unauthenticated(clock.now);
        }
        let on_due = |client| self.shared.waiters.offer_reserved(client);
        let mut wake = self.scheduler.retry_held(clock.now, host, on_due);
        wake = wake.min(self.unauthenticated_due);
        self.shared.census.connections_held = self.scheduler.held_count();
        for client in self.map_waiters.take_due(clock.now, host) {
            self.schedule(client);
        }
        for client in self.shared.waiters.take_due(clock.now, host) {
            self.schedule(client);
        }
        self.shared.departed.begin_turn();
        while let Some(client) = self.shared.departed.next_lapsed(clock.now) {
            self.schedule(client);
        }
        announcing::go_on(host.log(), &mut self.shared);
        wake = wake.min(jobs::poll(clock.now, host, &mut self.shared));
        wake = wake.min(trades::poll(clock.now, host, &mut self.shared));
        self.shared.timer.begin_turn();
        // The sweeper goes first, or clients could keep the log too backlogged for its deletions.
        let mut context = sweeper::Context {
            clock,
            host,
            shared: &mut self.shared,
            arena: &mut self.arena,
        };
        self.sweeper.sweep(&mut context);
        if scatterback_commands::lookahead::advance_forerunners(&mut context)
            | trades::drive(&mut context)
        {
            wake = clock.now;
        }
        while let Some(client) =
            (self.shared.jobs.next_woken()).or_else(|| self.shared.trades.woken.pop())
        {
            if self.scheduler.held_until(client).is_some() {
                self.shared.waiters.offer_reserved(client);
                self.scheduler.schedule(client);
            }
        }
        wake = wake.min(self.take_turns(clock, host));
        wake = wake.min(self.wake_behind_departed(clock.now));
        wake = wake.min(self.map_waiters.wake_at());
        wake = wake.min(self.shared.snapshots.hold.due());
        while let Some(client) = self.shared.waiters.next_notice(clock.now, host) {
            self.update(client, |it| it.output.reply.bytes.extend(BLOCKED_NOTICE));
        }
        wake = wake.min(self.shared.waiters.next_due(clock.now));
        wake = wake.min(self.sweeper.next_turn(host.log()).max(clock.now));
        self.deliver_messages();
        self.ring_bells();
        (self.lending).end_turn(clock, &mut self.shared, &mut self.latencies, host);
        let log = host.log();
        self.latencies.end_turn(clock.now, |seq| log.is_saved(seq));
        if self.arena.allocated_bytes() > ARENA_SPARE_BYTES {
            self.arena = Bump::new();
        }
        if self.scheduler.line.len() == 0
            && !self.shared.waiters.has_offers()
            && !self.shared.pubsub.has_deliveries()
            && !ended::are_left(&self.shared)
            && self.moved_shards.is_empty()
            && !self.shared.jobs.has_news()
            && !self.shared.announcements.are_left()
        {
            wake.min(self.connections.overdue_at())
        } else {
            clock.now
        }
    }

    /// Whether [`Self::serve`] must be called before the time that it last returned.
    pub fn has_news(&self) -> bool {
        self.has_news || self.shared.jobs.has_news()
    }

    /// Ends the node's turn, for the jobs that borrow from the port.
    pub fn lend(&mut self) {
        jobs::lend(&mut self.shared);
    }

    /// What it knows of its side ports.
    pub fn lending(&mut self) -> &mut Lending {
        &mut self.lending
    }

    /// It speaks for the requests that change the cluster's functions.
    pub fn functions(&mut self) -> &mut Messenger {
        &mut self.shared.functions
    }

    /// Takes in what another master says about a request across slots.
    pub fn hear_of_trades(&mut self, messages: Vec<TradeMessage>, now: Time) {
        self.has_news = true;
        self.shared.trades.hear(messages, now);
    }

    /// How long the answered requests took, by command.
    pub fn latencies(&self) -> &Latencies {
        &self.latencies
    }

    /// When a client last ran a step of `SCAN`, `KEYS` or `FLUSHALL` on whatever slots are here.
    pub fn last_walked(&self) -> Option<Time> {
        self.shared.walks.last_step
    }

    /// How many of those walks have come to the end of this node's keys.
    pub fn visits(&self) -> u64 {
        self.shared.walks.visits
    }

    /// Whether a snapshot is reading this node.
    pub fn is_captured(&self, now: Time) -> bool {
        self.shared.snapshots.are_running(now)
    }

    /// What the active coordinator's ping says of such commands. If some node has lately run one, that
    /// stands until the given time.
    pub fn hear_of_walks(&mut self, heirs: Heirs, walked_until: Option<Time>) {
        self.shared.walks.hear(heirs, walked_until);
    }

    /// When a write was last refused for lack of memory.
    pub fn last_out_of_memory(&self) -> Option<Time> {
        self.shared.census.last_out_of_memory
    }

    /// The counters as they are now.
    pub fn stats(&self) -> ClientStats {
        let Census {
            connections,
            connections_held,
            requests,
            buffer_bytes,
            ..
        } = self.shared.census;
        let slow_requests = self.shared.slowlog.count;
        ClientStats {
            connections,
            connections_held,
            requests,
            slow_requests,
            writes_left_out: self.shared.census.writes_left_out,
            requests_shed: self.shared.census.requests_shed,
            work: self.work,
            jobs: self.shared.jobs.count(),
            job_bytes: self.shared.jobs.bytes(),
            job_counts: self.shared.jobs.counts,
            trade_counts: self.shared.trades.counts,
            buffer_bytes,
        }
    }

    /// The log is dead and about to be replaced, so what it has not saved will never be known.
    pub fn abandon_log(&mut self) {
        self.abort_each(|connection| {
            connection.session.watched.spoil();
            if connection.is_in_doubt() {
                Mark::ReplyAbandoned.hit();
            }
            // No node sends messages to a dead one.
            let has_missed = !connection.session.subscribed.is_empty()
                && !Mutant::DeadNodeKeepsSubscribers.is_on();
            connection.is_in_doubt() || connection.session.fence.is_some() || has_missed
        });
        self.shared.pubsub.abandon_log();
        self.forget_unsaved();
    }

    /// The log has dropped its records after this one (rule: stranded-writes-are-dropped).
    pub fn drop_unsaved(&mut self, saved: Seq) {
        self.abort_each(|connection| {
            if let stage @ Stage::Listing(_) = &mut connection.session.front.stage {
                *stage = Stage::Fresh;
            }
            let wait = connection.session.front.wait.as_ref();
            connection.is_in_doubt() || wait.is_some_and(|it| it.ids_as_of > saved)
        });
        self.shared.drop_unsaved(saved);
        self.forget_unsaved();
        self.has_news = true;
    }

    fn forget_unsaved(&mut self) {
        // Blocked clients would not notice that their keys have gone back, since a slot may keep its epoch.
        for client in self.connections.ids() {
            self.schedule(client);
        }
        self.shared.waiters.bells.ring_each(|_| true);
        self.sweeper = Sweeper::default();
        self.shared.forget_unsaved();
        self.latencies.abandon_unsaved();
    }

    /// Ends the holds of the writes that waited for departed clients, once those have moved on. Returns when
    /// to be called again.
    fn wake_behind_departed(&mut self, now: Time) -> Time {
        let mut wake = self.shared.departed.next_lapse().max(now);
        for client in self.shared.departed.take_waiters() {
            if self.scheduler.held_until(client).is_some() {
                self.scheduler.schedule(client);
                wake = now;
            }
        }
        wake
    }

    fn release_saved(&mut self, host: &mut dyn Host) {
        let log = host.log();
        self.connections.prefetch_saved(log);
        while let Some((seq, client)) = self.connections.first_gated()
            && log.is_saved(seq)
        {
            self.update(client, |connection| connection.output.release_saved(log));
        }
        self.shared.pubsub.release_saved(log);
    }

    /// Answers `CLIENT LIST`, `INFO`, `KILL`, `FENCE` or `UNBLOCK`, and returns the work done.
    fn answer_inquiry(&mut self, asker: ClientId, inquiry: &Inquiry, host: &mut dyn Host) -> usize {
        let connections = self.connections.iter();
        let connections =
            connections.filter(|it| !it.is_finished() && inquiry.selects(&it.session, self.now));
        let own_addr = host.myself().map(|member| member.profile.client_addr);
        let (mut selected, mut lines) = (Vec::new(), String::new());
        for connection in connections.take(client::SELECTED_MAX) {
            let client = connection.session.origin.client;
            selected.push(client);
            if inquiry.action == Action::List {
                lines += &client::describe(
                    &connection.session,
                    connection.output.reply.resp3,
                    [
                        connection.input.footprint(),
                        connection.output.footprint(),
                        connection.footprint(),
                    ],
                    self.scheduler.held_until(client).is_some()
                        || connection.session.front.wait.is_some(),
                    own_addr,
                    self.now,
                );
            }
        }
        // What the fenced connections have published must not be overtaken either.
        let pubsub = &mut *self.shared.pubsub;
        let fence = Publisher {
            client: asker,
            is_ordered: true,
        };
        let ticket = (inquiry.action == Action::Fence)
            .then(|| pubsub.await_delivery(fence, pubsub.last_awaited(), host.log()));
        self.update(asker, |it| {
            inquiry.answer(selected.len(), &lines, &mut it.output.reply);
            if let Some(ticket) = ticket.flatten() {
                it.output.await_delivery(ticket);
            }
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
        self.connections.ids().len() * 64 + lines.len() * 8
    }

    /// Closes the connections of every user that is gone, or has another role or password now.
    pub fn replace_users(&mut self, users: Vec<User>) {
        self.has_news = true;
        assert!(
            !users.is_empty() && !self.shared.config.users.is_empty(),
            "only a restart turns authentication on or off"
        );
        let mut changed = std::mem::replace(&mut self.shared.config.users, users);
        changed.retain(|user| !self.shared.config.users.contains(user));
        self.abort_each(|Connection { session, .. }| {
            changed
                .iter()
                .any(|user| user.name.as_bytes() == session.user())
        });
    }

    /// Closes the connections that had not authenticated at the last call either. Otherwise
    /// unauthenticated clients could use up the limit on connections for ever.
    fn close_unauthenticated(&mut self, now: Time) {
        self.unauthenticated_due = now + UNAUTHENTICATED_TIMEOUT;
        self.abort_each(|Connection { session, .. }| {
            session.role.is_none()
                && std::mem::replace(&mut session.was_seen_as_unauthenticated, true)
        });
    }

    /// Nobody hears an answer until this returns, so a flood gets only one turn while there are
    /// others. Returns when the first request that was held is to be run again.
    fn take_turns(&mut self, clock: Clock, host: &mut dyn Host) -> Time {
        let (waiting, mut work, mut wake) = (self.scheduler.line.len(), 0, Time::NEVER);
        for turn in 0.. {
            wake = wake.min(self.resume_blocked(clock, host, &mut work));
            let is_round_over = turn >= waiting && !self.scheduler.has_lone_client(clock.now);
            if work >= SERVE_WORK || is_round_over {
                break;
            }
            if turn % PREFETCH_CONNECTIONS == 0 && self.scheduler.line.len() > 1 {
                self.prefetch_first_keys(host);
            }
            let Some((client, is_runnable)) = self.scheduler.next(clock.now) else {
                break;
            };
            if is_runnable {
                let done = self.run_requests(client, TURN_WORK, clock, host);
                self.scheduler.line.charge(client, done);
                work += done;
            }
            wake = wake.min(self.scheduler.held_until(client).unwrap_or(Time::NEVER));
        }
        self.work += work as u64;
        // So that requests cannot add to the tables faster than they are emptied.
        ended::forget(&mut self.shared, &self.connections, work);
        wake
    }

    /// Runs the requests that were blocked for keys which have just been written. They go before
    /// all others, so that no later request takes what they have waited for. Returns when the first
    /// that was held is to be run again.
    fn resume_blocked(&mut self, clock: Clock, host: &mut dyn Host, work: &mut usize) -> Time {
        let mut wake = Time::NEVER;
        while *work < SERVE_WORK
            && self.shared.waiters.has_offers()
            && let Some(client) = self.shared.waiters.next_offer(host.log())
        {
            self.scheduler.end_hold(client);
            *work += self.run_requests(client, 0, clock, host);
            if let Some(until) = self.scheduler.held_until(client) {
                self.shared.waiters.reserve_offer(client);
                wake = wake.min(until);
            }
        }
        wake
    }

    /// Lone requests on many connections miss the cache just as a pipeline does.
    fn prefetch_first_keys(&mut self, host: &mut dyn Host) {
        self.arena.reset();
        let mut keys = ArenaVec::with_capacity_in(PREFETCH_CONNECTIONS, &self.arena);
        for client in self.scheduler.line.upcoming().take(PREFETCH_CONNECTIONS) {
            let Some(connection) = self.connections.get_mut(client) else {
                continue;
            };
            let key = connection.input.lone_key(&mut self.lookahead_parser);
            keys.extend(key.map(|key| &*self.arena.alloc_slice_copy(key)));
        }
        host.log().prefetch(&keys);
    }

    /// Runs one request, and more while they have done less than `work_max` and unblocked nobody.
    fn run_requests(
        &mut self,
        client: ClientId,
        work_max: usize,
        clock: Clock,
        host: &mut dyn Host,
    ) -> usize {
        let Some(connection) = self.connections.get_mut(client) else {
            return 0;
        };
        let before = Visible::of(connection);
        let mut context = Context {
            clock,
            polled_at: self.polled_at,
            host,
            shared: &mut self.shared,
            arena: &mut self.arena,
            latencies: &mut self.latencies,
            overtaken: &mut self.overtaken,
            lookahead_parser: &mut self.lookahead_parser,
        };
        let (mut work, mut held) = (0, None);
        loop {
            let was_blocked = connection.session.front.wait.is_some();
            let step = connection.step(&mut context);
            if !matches!(step, Step::Idle) && context.shared.timer.end_request() {
                work += SERVE_WORK;
            }
            let waiters = &mut context.shared.waiters;
            match &connection.session.front.wait {
                Some(wait) => waiters.add(client, wait),
                None if was_blocked => waiters.remove(client),
                None => {}
            }
            if was_blocked && !matches!(step, Step::Held(_)) {
                waiters.offer_reserved(client);
            }
            let may_go_on = !waiters.has_offers() && connection.session.inquiry.is_none();
            match step {
                Step::Worked(more) if work + more < work_max && may_go_on => work += more,
                Step::Worked(more) => {
                    work += more;
                    if work >= TURN_WORK {
                        self.scheduler.line.push(client, Lane::Unfinished);
                    }
                    self.schedule(client);
                    break;
                }
                Step::Idle => break,
                Step::Blocked(more) => {
                    work += more;
                    break;
                }
                Step::AwaitsMap => {
                    self.shared.departed.leave(client);
                    self.map_waiters.add(client);
                    break;
                }
                Step::Held(hold) => {
                    (work, held) = (work + hold.work, Some(hold.cause));
                    self.scheduler.hold(client, hold);
                    break;
                }
            }
        }
        if let Some(connection) = self.connections.get_mut(client)
            && connection.session.has_hung_up
            && let Some(more) = scouting::keep_place(connection, held, &mut self.shared)
        {
            work += more;
            self.schedule(client);
        }
        self.note_change(client, before);
        let inquiry = self.connections.get_mut(client).and_then(|it| {
            if held != Some(Cause::Unconfirmed) {
                it.session.freshness.end_turn();
            }
            it.session.inquiry.take()
        });
        if let Some(inquiry) = inquiry {
            work += self.answer_inquiry(client, &inquiry, host);
            work += usize::from(self.shared.timer.end_request()) * SERVE_WORK;
        }
        work
    }

    /// Changes a connection in a way that may show that its client has hung up.
    fn update_presence(
        &mut self,
        client: ClientId,
        now: Time,
        change: impl FnOnce(&mut Connection),
    ) {
        let has_hung_up = |it: &Self| it.connections.get(client).map(|it| it.session.has_hung_up);
        let before = has_hung_up(self);
        self.update(client, change);
        if has_hung_up(self) != before {
            self.has_news = true;
            let connection = self.connections.get(client);
            if connection.is_some_and(|it| shedding::sheds(it, &mut self.scheduler, now)) {
                self.shared.census.requests_shed += 1;
                return self.abort(client);
            }
            self.shared.waiters.remove(client);
            self.shared.departed.join(client, now);
            self.schedule(client);
        }
    }

    #[inline]
    fn schedule(&mut self, client: ClientId) {
        if self.connections.get(client).is_some() {
            self.scheduler.schedule(client);
        }
    }

    fn abort(&mut self, client: ClientId) {
        self.scheduler.end_hold(client);
        self.shared.waiters.remove(client);
        self.shared.departed.leave(client);
        self.update(client, Connection::abort);
    }

    /// Changes a connection, and returns whether that gave it room to go on.
    fn update(&mut self, client: ClientId, change: impl FnOnce(&mut Connection)) -> bool {
        let Some(connection) = self.connections.get_mut(client) else {
            return false;
        };
        let (before, had_room) = (Visible::of(connection), connection.has_room());
        change(connection);
        let got_room = !had_room && connection.has_room();
        if got_room {
            self.scheduler.schedule(client);
        }
        self.note_change(client, before);
        got_room
    }

    fn note_change(&mut self, client: ClientId, before: Visible) {
        let is_over_limit = self.connections.note_change(client, before);
        self.shared.census.buffer_bytes = self.connections.buffer_bytes();
        if is_over_limit {
            self.evict_largest();
        }
    }

    /// The buffers are over their limit. Even released replies go, or a client that never reads
    /// could keep them.
    fn evict_largest(&mut self) {
        if let Some(client) = self.connections.largest()
            && let Some(connection) = self.connections.get_mut(client)
        {
            connection.session.unregister(&mut self.shared);
            connection.output = Output::default();
            self.abort(client);
        }
    }

    /// Aborts the connections that `should_end`.
    fn abort_each(&mut self, mut should_end: impl FnMut(&mut Connection) -> bool) {
        for client in self.connections.ids() {
            if self
                .connections
                .get_mut(client)
                .is_some_and(&mut should_end)
            {
                self.abort(client);
            }
        }
    }
}

impl ClientPort for Clients {
    fn open(&mut self, client: ClientId) {
        self.has_news = true;
        self.close(client);
        self.shared.census.connections += 1;
        self.shared.census.connections_ever += 1;
        let origin = Origin {
            client,
            addr: None,
            opened_at: self.now,
        };
        let session = Session::new(
            self.shared.census.connections_ever,
            origin,
            &self.shared.config,
        );
        self.connections.open(client, session);
    }

    fn set_address(&mut self, client: ClientId, addr: Addr) {
        if let Some(connection) = self.connections.get_mut(client) {
            connection.session.origin.addr = Some(addr);
        }
    }

    fn date_connection(&mut self, client: ClientId, after: Time) {
        if let Some(connection) = self.connections.get_mut(client) {
            connection.door.visitor = Visitor::new(after);
        }
    }

    fn note_tls(&mut self, client: ClientId) {
        if let Some(connection) = self.connections.get_mut(client) {
            connection.door.visitor.note_tls();
        }
    }

    fn awaits_login(&self, client: ClientId) -> bool {
        (self.connections.get(client)).is_some_and(|it| {
            it.session.role.is_none()
                && !matches!(it.session.front.stage, Stage::LoggingIn { is_right: true })
        })
    }

    fn receive(&mut self, client: ClientId, bytes: &[u8]) {
        self.receive_dated(client, bytes, Read::at_once(bytes.len(), self.polled_at));
    }

    fn receive_dated(&mut self, client: ClientId, bytes: &[u8], read: Read) {
        self.has_news = true;
        self.shared.stats.input_bytes += bytes.len() as u64;
        if self
            .connections
            .get(client)
            .is_some_and(|connection| !connection.session.quitting)
        {
            self.update(client, |connection| connection.receive(bytes, read));
            // A blocked request that ran now could pass those that are ahead of it in line.
            if !self.shared.waiters.has(client) || self.scheduler.held_until(client).is_some() {
                self.scheduler.end_hold(client);
                self.scheduler.line.push_by_slot(client, || {
                    let input = &mut self.connections.get_mut(client)?.input;
                    input.front_key(&mut self.lookahead_parser).map(Slot::of)
                });
            }
        }
    }

    fn wants_look(&self, client: ClientId) -> bool {
        (self.connections.get(client)).is_some_and(|it| it.wants_look(self.now))
    }

    fn is_refusing(&self, client: ClientId) -> bool {
        (self.connections.get(client)).is_some_and(Connection::is_refusing)
    }

    fn note_unread(&mut self, client: ClientId, bytes: usize) {
        self.update(client, |it| it.note_unread(bytes));
    }

    fn observe(&mut self, client: ClientId, now: Time, sighting: Sighting, told_until: Time) {
        let mut is_decided = false;
        self.update_presence(client, now, |it| {
            is_decided = it.observe(now, sighting, told_until)
        });
        if is_decided {
            self.has_news = true;
            self.schedule(client);
        }
    }

    fn note_poll(&mut self, at: Time) {
        self.polled_at = at;
    }

    fn date_hang_up(&mut self, client: ClientId, at: Time) {
        self.shared.departed.set_date(client, at);
    }

    fn set_hang_ups_told_until(&mut self, until: Time) {
        self.shared.departed.set_told_until(until);
        self.has_news |= self.shared.departed.has_moved();
    }

    fn set_hang_ups_noticed_after(&mut self, after: Time) {
        self.shared.departed.set_noticed_after(after);
        self.has_news |= self.shared.departed.has_moved();
    }

    /// A proxy resets a link in order to stop its requests.
    fn runs_after_reset(&self, client: ClientId) -> bool {
        (self.connections.get(client)).is_some_and(|it| !it.session.no_hold)
    }

    fn end_input(&mut self, client: ClientId) {
        let (now, polled_at) = (self.now.max(self.polled_at), self.polled_at);
        self.update_presence(client, now, |it| it.end_input(now, polled_at));
        self.has_news = true;
        self.schedule(client);
    }

    fn close(&mut self, client: ClientId) {
        self.has_news = true;
        let Some(mut connection) = self.connections.close(client) else {
            return;
        };
        assert!(!connection.door.is_lent, "it is taken back first");
        connection.session.unregister(&mut self.shared);
        self.scheduler.forget(client);
        self.shared.departed.leave(client);
        self.shared.waiters.remove(client);
        self.shared.census.connections -= 1;
        self.shared.census.buffer_bytes = self.connections.buffer_bytes();
    }

    fn wants_input(&self, client: ClientId) -> bool {
        self.connections
            .get(client)
            .is_some_and(Connection::wants_input)
    }

    fn next_ready(&mut self) -> Option<ClientId> {
        self.connections.next_ready()
    }

    fn output(&self, client: ClientId) -> &[u8] {
        self.connections
            .get(client)
            .map_or(&[], |connection| connection.output.released())
    }

    fn advance(&mut self, client: ClientId, sent: usize) -> bool {
        self.shared.stats.output_bytes += sent as u64;
        let now = self.now;
        let has_work = self.update(client, |connection| connection.advance(sent, now));
        self.has_news |= has_work;
        has_work
    }

    fn is_finished(&self, client: ClientId) -> bool {
        self.connections
            .get(client)
            .is_some_and(Connection::is_finished)
    }

    fn lender(&mut self) -> Option<&mut dyn scatterback_protocol::side::Lender> {
        Some(self)
    }
}
