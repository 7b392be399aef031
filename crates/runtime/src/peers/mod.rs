//! Connections to other nodes, coordinators and operators' tools: made on demand, one for each
//! lane.
//!
//! Messages may be lost, so nothing is ever sent again here. A connection in doubt is dropped with
//! its queue, and the next message makes a new one. That is also why traffic resumes soon after a
//! partition: TCP's own retries would by then be seconds apart.

mod connection;
pub(crate) mod datagrams;
mod narrow;
mod queue;
pub(crate) mod wire;

pub(crate) use connection::socket_for;

use crate::driver::Source;
use crate::listener::Listener;
use crate::lobby::Lobby;
use crate::readiness::INTEREST;
use crate::stream::Stream;
use crate::tls::{PeerSettings, PeerTls};
use connection::{Connection, End};
use mio::event::Event;
use mio::net::TcpStream;
use narrow::NarrowLinks;
use scatterback_protocol::machine::Input;
use scatterback_protocol::message::{Lane, Message, ToCoordinator, ToNode};
use scatterback_protocol::{Addr, ClusterId, Time, Timing};
use slab::Slab;
use socket2::SockRef;
use std::collections::{HashMap, VecDeque};
use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;
use wire::{Item, WireError};

// These three are multiples of the failure timeout.
/// With the default timing, about a minute. A connection is closed by the first sweep that finds it
/// this idle.
const IDLE_TIMEOUTS: u32 = 150;
/// With the default timing, nine seconds. It is also the time allowed for a hello, or to answer a
/// goodbye.
const SWEEP_TIMEOUTS: u32 = 25;
/// A caller has nothing in flight while it waits for the other half of a handshake, so TCP would
/// never give up.
const HANDSHAKE_TIMEOUTS: u32 = 3;

/// So many callers may be connected that have not shown themselves to be members, or an eighth of
/// the limit on files if that is less. A thousand nodes may be calling on both lanes at once.
const OUTSIDERS_MAX: usize = 2048;

/// What each of their two lines may take of a turn, in bytes: about 16 steps of handshakes.
const OUTSIDERS_WORK_MAX: usize = 2 << 20;

/// What a read from an operator counts as in a turn, in bytes: as much as a handshake. A request is
/// short, but its answer may describe the whole cluster.
const OPERATOR_READ_WORK: usize = 256 << 10;

/// The least time between two lines in the log about refused peers, which call again and again.
const COMPLAINT_INTERVAL: Duration = Duration::from_secs(5);

pub struct Peers {
    pub listener: Listener,
    pub tls: Option<PeerTls>,
    registry: mio::Registry,
    own_ip: IpAddr,
    addr: Addr,
    timing: Timing,
    connections: Slab<Connection>,
    /// The keys of strangers' and operators' connections.
    outsiders: Lobby,
    /// Those of them that have something to read, apart so that no member waits behind them. The second
    /// line is for TLS hellos, so that a handshake which has begun does not either.
    outsiders_to_read: [Lobby; 2],
    outsiders_max: usize,
    /// The newest connection with each peer, whichever side made it. Older ones are only read.
    routes: HashMap<(Addr, Lane), usize>,
    narrow: NarrowLinks,
    /// The keys of the connections that have something to read or to write, by lane.
    to_read: [VecDeque<usize>; 2],
    to_write: [VecDeque<usize>; 2],
    /// In the order in which they are due.
    dials: VecDeque<Dial>,
    next_sweep: Time,
    next_trust_check: Time,
    next_complaint: Time,
    /// What the last read brought. It is kept only for its capacity.
    items: Vec<Item>,
}

/// An attempt to connect, which is given up if it has not succeeded when it is due.
struct Dial {
    due: Time,
    key: usize,
    /// Tells its connection from a later one that has the same key.
    opened: Time,
}

impl Peers {
    pub fn new(
        listener: Listener,
        registry: mio::Registry,
        own_ip: IpAddr,
        addr: Addr,
        timing: Timing,
        files_max: usize,
    ) -> Peers {
        Peers {
            listener,
            tls: None,
            registry,
            own_ip,
            addr,
            timing,
            connections: Slab::new(),
            outsiders: Lobby::default(),
            outsiders_to_read: Default::default(),
            outsiders_max: OUTSIDERS_MAX.min(files_max / 8),
            routes: HashMap::new(),
            narrow: NarrowLinks::default(),
            to_read: Default::default(),
            to_write: Default::default(),
            dials: VecDeque::new(),
            next_sweep: Time(0),
            next_trust_check: Time(0),
            next_complaint: Time(0),
            items: Vec::new(),
        }
    }

    pub fn notice(&mut self, key: usize, event: &Event) {
        let Some(connection) = self.connections.get_mut(key) else {
            return;
        };
        let (was_readable, was_full) = (connection.readiness.readable, connection.readiness.full);
        connection.readiness.notice(event);
        if connection.readiness.readable && !was_readable {
            self.plan_read(key);
        }
        if was_full {
            self.plan_write(key);
        }
    }

    /// When there is something to do, if no event comes first, and only these lanes are read.
    pub fn due(&self, is_read: impl Fn(Lane) -> bool) -> Time {
        let has_work = |lane: Lane| {
            !self.to_write[lane as usize].is_empty()
                || !self.to_read[lane as usize].is_empty() && is_read(lane)
        };
        let outsiders_wait = self.outsiders_to_read.iter().any(|it| !it.is_empty());
        if has_work(Lane::Urgent) || has_work(Lane::Bulk) || outsiders_wait && is_read(Lane::Urgent)
        {
            return Time(0);
        }
        let dial = self.dials.front().map_or(Time::NEVER, |dial| dial.due);
        dial.min(self.next_sweep).min(self.listener.due())
    }

    /// Accepts connections, and gives up those whose time is over.
    pub fn maintain(&mut self, now: Time) {
        for (stream, _) in self.listener.accept(now) {
            if let Ok(caller) = stream.peer_addr()
                && let Ok(key) = self.adopt(stream, |tls| Ok(tls.accept()?.into()), now)
            {
                // Its first message has usually arrived already.
                self.connections[key].readiness.readable = true;
                self.outsiders.enter(key, caller.ip());
                self.plan_read(key);
            }
        }
        while self.outsiders.len() > self.outsiders_max
            && let Some(key) = self.outsiders.push_out()
        {
            self.remove(key);
        }
        while let Some(dial) = self.dials.pop_front_if(|dial| dial.due <= now) {
            self.check_dial(dial, now);
        }
        if self.next_trust_check <= now {
            self.next_trust_check = now + self.timing.heartbeat();
            self.close_distrusted();
        }
        if self.next_sweep <= now {
            self.sweep(now);
        }
    }

    /// Reads once from each of the lane's connections that has something, as far as one turn
    /// allows.
    ///
    /// A bulk message is read to its end, if that has arrived, before another connection gets its
    /// turn. Otherwise hundreds of chunks would be half read at once, and each would have left the
    /// cache when it is replayed.
    pub fn receive(&mut self, lane: Lane, now: Time, scratch: &mut [u8], inputs: &mut Vec<Input>) {
        let (mut bytes, mut unvisited) = (0, self.to_read[lane as usize].len());
        while unvisited > 0 && bytes < bytes_per_turn_max(lane) {
            let Some(key) = self.to_read[lane as usize].pop_front() else {
                break;
            };
            unvisited -= 1;
            // The key may have passed to a new caller.
            if self.connections.contains(key) && self.outsiders.address_of(key).is_none() {
                let (work, is_within_message) = self.read(key, now, scratch, inputs);
                bytes += work;
                if lane == Lane::Bulk && is_within_message {
                    self.to_read[lane as usize].push_front(key);
                    unvisited += 1;
                } else {
                    self.plan_read(key);
                }
            }
        }
        if lane == Lane::Urgent {
            self.receive_from_outsiders(now, scratch, inputs);
        }
    }

    fn receive_from_outsiders(&mut self, now: Time, scratch: &mut [u8], inputs: &mut Vec<Input>) {
        for line in 0..self.outsiders_to_read.len() {
            let (mut work, mut visited) = (0, Vec::new());
            while work < OUTSIDERS_WORK_MAX
                && let Some(key) = self.outsiders_to_read[line].call_next()
            {
                work += self.read(key, now, scratch, inputs).0;
                visited.push(key);
            }
            visited.into_iter().for_each(|key| self.plan_read(key));
        }
    }

    /// Makes one read. Returns how many bytes that counts as, and whether more of its message has arrived.
    fn read(
        &mut self,
        key: usize,
        now: Time,
        scratch: &mut [u8],
        inputs: &mut Vec<Input>,
    ) -> (usize, bool) {
        let connection = &mut self.connections[key];
        connection.last_used = now;
        let was_handshaking = connection.stream.is_handshaking();
        let awaited_hello = connection.stream.awaits_hello();
        let result = connection.read(scratch, &mut self.items);
        // It may have waited long for our answer, and needs a round trip more.
        if awaited_hello
            && !connection.stream.awaits_hello()
            && let Some(ip) = self.outsiders.address_of(key)
        {
            self.outsiders.enter(key, ip);
        }
        let work = connection.stream.take_tls_work()
            + usize::from(connection.is_operator) * OPERATOR_READ_WORK;
        let goes_on = self.items.is_empty() && connection.readiness.readable;
        match self.deliver(key, inputs).and(result) {
            Ok(length) => {
                if was_handshaking {
                    self.plan_write(key);
                }
                (work + length, goes_on && length > 0)
            }
            Err(end) => {
                self.close(key, end, inputs);
                (work, false)
            }
        }
    }

    fn plan_read(&mut self, key: usize) {
        let Some(connection) = self.connections.get(key).filter(|it| it.readiness.readable) else {
            return;
        };
        match self.outsiders.address_of(key) {
            Some(ip) => {
                self.outsiders_to_read[usize::from(connection.stream.awaits_hello())].enter(key, ip)
            }
            None => self.to_read[connection.lane as usize].push_back(key),
        }
    }

    /// Queues the message until the next flush of its lane.
    pub fn send(
        &mut self,
        now: Time,
        to: Addr,
        cluster: ClusterId,
        message: Message,
        inputs: &mut Vec<Input>,
    ) {
        if to == self.addr {
            return inputs.push(Input::Message {
                from: to,
                cluster,
                message,
            });
        }
        let lane = message.lane();
        let route = self.routes.get(&(to, lane)).copied();
        let key = match route.map_or_else(|| self.dial(to, lane, now), Ok) {
            Ok(key) => key,
            Err(error) => return report(to, lane, &error.into(), inputs),
        };
        let connection = &mut self.connections[key];
        connection.last_used = now;
        let is_refusal = matches!(message, Message::Node(ToNode::JoinRefused(_)));
        connection.queue.push(cluster, message);
        connection.request.is_answered = connection.request.is_made;
        if connection.queue.bytes() > queue_bytes_max(lane) {
            tracing::warn!(peer = %to, ?lane, "dropping a connection that cannot keep up");
            self.remove(key);
        } else {
            self.plan_write(key);
            if is_refusal {
                self.withdraw_route(key);
            }
        }
    }

    /// A node that is refused may have claimed another's address. It gets the answers to its own
    /// requests, and other messages go the way that they went before it came.
    fn withdraw_route(&mut self, key: usize) {
        let Connection { peer, lane, .. } = self.connections[key];
        self.connections[key].was_refused = true;
        self.forget_route(key);
        let others = self.connections.iter().filter(|(_, it)| {
            it.peer == peer && it.lane == lane && !it.was_refused && !it.said_goodbye
        });
        let newest = others.max_by_key(|(_, it)| it.opened).map(|(key, _)| key);
        self.routes.extend(peer.map(|it| (it, lane)).zip(newest));
    }

    /// Writes once to each of the lane's connections that has something, as far as one turn allows.
    pub fn flush(&mut self, lane: Lane, inputs: &mut Vec<Input>) {
        let mut bytes = 0;
        for _ in 0..self.to_write[lane as usize].len() {
            let queue = &mut self.to_write[lane as usize];
            let Some(key) = queue.pop_front_if(|_| bytes < bytes_per_turn_max(lane)) else {
                break;
            };
            let Some(connection) = self.connections.get_mut(key).filter(|it| it.in_to_write) else {
                continue;
            };
            connection.in_to_write = false;
            match connection.write() {
                Ok(length) => {
                    bytes += length;
                    self.plan_write(key);
                }
                Err(end) => self.close(key, end, inputs),
            }
        }
    }

    fn plan_write(&mut self, key: usize) {
        let connection = &mut self.connections[key];
        if !connection.in_to_write && !connection.readiness.full && connection.queue.bytes() > 0 {
            connection.in_to_write = true;
            self.to_write[connection.lane as usize].push_back(key);
        }
    }

    /// Acts on the items that were just read from this connection.
    fn deliver(&mut self, key: usize, inputs: &mut Vec<Input>) -> Result<(), End> {
        let mut items = std::mem::take(&mut self.items);
        for item in items.drain(..) {
            match (item, self.connections[key].peer) {
                (Item::Hello { lane, addr }, None) => {
                    let connection = &self.connections[key];
                    // Under a member's address, it would be sent that member's messages.
                    let addr = if connection.is_operator {
                        connection.stream.socket.peer_addr()?
                    } else {
                        self.outsiders.leave(key);
                        addr
                    };
                    self.introduce(key, addr, lane)?;
                    self.share_key(key, addr);
                }
                (Item::Hello { .. }, Some(called)) => self.share_key(key, called),
                (Item::Message(cluster, message), Some(from)) => {
                    let connection = &mut self.connections[key];
                    if connection.is_operator {
                        if !matches!(message, Message::Coordinator(ToCoordinator::Admin(_))) {
                            return Err(End::Garbled(WireError::NotAMember));
                        }
                        if std::mem::replace(&mut connection.request.is_made, true) {
                            return Err(End::Garbled(WireError::TooMuchFromOperator));
                        }
                    }
                    let is_join =
                        matches!(message, Message::Coordinator(ToCoordinator::Join { .. }));
                    // The answer is for whoever asks, even if another has the same address.
                    if is_join && !self.connections[key].said_goodbye {
                        self.routes.insert((from, self.connections[key].lane), key);
                    }
                    inputs.push(Input::Message {
                        from,
                        cluster,
                        message,
                    });
                }
                (Item::Unknown, peer) => tracing::debug!(?peer, "dropping a later build's message"),
                (Item::Goodbye, _) => return Err(End::Dropped),
                // Nothing comes before a hello.
                (Item::Message(..), None) => {}
            }
        }
        self.items = items;
        Ok(())
    }

    /// Datagrams are signed with the key of an urgent connection, which is the one that stays open.
    fn share_key(&mut self, key: usize, peer: Addr) {
        let connection = &mut self.connections[key];
        if let Some((tls, session)) = self.tls.as_ref().zip(connection.stream.session())
            && connection.lane == Lane::Urgent
            && !connection.is_operator
        {
            connection.datagram_key = tls.keyring().add(peer, session);
        }
    }

    fn dial(&mut self, to: Addr, lane: Lane, now: Time) -> io::Result<usize> {
        let socket = connection::dial(self.own_ip, to, self.narrow.has(to))?;
        let key = self.adopt(socket, |tls| Ok(tls.dial(to)?.into()), now)?;
        self.connections[key].is_narrow = self.narrow.has(to);
        self.dials.push_back(Dial {
            due: now + self.timing.failure_timeout / 2,
            key,
            opened: now,
        });
        self.introduce(key, to, lane)
            .inspect_err(|_| drop(self.remove(key)))?;
        Ok(key)
    }

    fn check_dial(&mut self, Dial { key, opened, .. }: Dial, now: Time) {
        let Some(connection) = self.connections.get(key).filter(|it| it.opened == opened) else {
            return;
        };
        let Connection {
            readiness, stream, ..
        } = connection;
        let timeout = self.timing.failure_timeout;
        let is_overdue = stream.is_handshaking() && now - opened > timeout * HANDSHAKE_TIMEOUTS;
        // A readable one has its answer, which may be a refusal to report.
        if !readiness.readable && stream.socket.peer_addr().is_err() {
            let connection = self.remove(key);
            connection.peer.inspect(|&it| self.narrow.remove(it));
        } else if !readiness.readable && is_overdue {
            let connection = self.remove(key);
            self.judge_stall(&connection);
        } else if stream.is_handshaking() {
            self.dials.push_back(Dial {
                due: now + timeout / 2,
                key,
                opened,
            });
        }
    }

    /// Chooses the size of the next connection's packets.
    fn judge_stall(&mut self, stalled: &Connection) {
        let Some(peer) = stalled.peer.filter(|_| !stalled.is_operator) else {
            return;
        };
        if stalled.is_narrow {
            self.narrow.remove(peer);
        } else if stalled.awaits_large_packet() && self.narrow.add(peer, stalled.last_used) {
            tracing::info!(%peer, "a large packet got no answer, so this peer now gets small ones");
            self.forget_routes(peer, false);
        }
    }

    /// The next messages make new connections in place of those that are narrow, or of those that are not.
    fn forget_routes(&mut self, peer: Addr, are_narrow: bool) {
        for lane in [Lane::Urgent, Lane::Bulk] {
            let key = self.routes.get(&(peer, lane));
            if key.is_some_and(|&it| self.connections[it].is_narrow == are_narrow) {
                self.routes.remove(&(peer, lane));
            }
        }
    }

    fn adopt(
        &mut self,
        mut socket: TcpStream,
        begin: impl FnOnce(&PeerSettings) -> io::Result<rustls::Connection>,
        now: Time,
    ) -> io::Result<usize> {
        let settings = self.tls.as_ref().map(PeerTls::settings);
        let session = settings.as_deref().map(begin).transpose()?;
        let token = Source::Peer(self.connections.vacant_key()).into();
        self.registry.register(&mut socket, token, INTEREST)?;
        let mut connection = Connection::new(Stream::new(socket, session), now);
        connection.trusted_under = settings;
        Ok(self.connections.insert(connection))
    }

    /// Makes this the connection for sending to the peer, unless its packets are too large. Our hello goes out
    /// with the first message.
    fn introduce(&mut self, key: usize, peer: Addr, lane: Lane) -> io::Result<()> {
        let connection = &mut self.connections[key];
        let timeout = lane.unacknowledged_max(self.timing);
        SockRef::from(&connection.stream.socket).set_tcp_user_timeout(Some(timeout))?;
        (connection.peer, connection.lane) = (Some(peer), lane);
        wire::write_hello(lane, self.addr, &mut connection.queue.tail);
        if connection.is_narrow || !self.narrow.has(peer) {
            self.routes.insert((peer, lane), key);
        }
        Ok(())
    }

    /// Closes idle connections, and those of callers that never said hello.
    fn sweep(&mut self, now: Time) {
        let interval = self.timing.failure_timeout * SWEEP_TIMEOUTS;
        self.next_sweep = now + interval;
        for peer in self.narrow.expire(now) {
            self.forget_routes(peer, true);
        }
        // A stranger gains no time by sending a byte now and then.
        let quiet = self
            .connections
            .iter()
            .filter(|(_, it)| now - it.peer.map_or(it.opened, |_| it.last_used) >= interval);
        for key in quiet.map(|(key, _)| key).collect::<Vec<_>>() {
            let connection = &mut self.connections[key];
            if connection.peer.is_none() || connection.said_goodbye {
                self.remove(key);
            } else if now - connection.last_used >= self.timing.failure_timeout * IDLE_TIMEOUTS {
                // The peer closes it, so that a message which crosses the goodbye is still read.
                connection.said_goodbye = true;
                connection.queue.tail.extend_from_slice(&wire::GOODBYE);
                self.forget_route(key);
                self.plan_write(key);
            }
        }
    }

    /// Otherwise whoever stole a key could stay connected after its authority has been withdrawn.
    fn close_distrusted(&mut self) {
        let Some(settings) = self.tls.as_ref().map(PeerTls::settings) else {
            return;
        };
        let mut distrusted = Vec::new();
        for (key, connection) in &mut self.connections {
            if let Some(earlier) = connection.trusted_under.replace(settings.clone())
                && !Arc::ptr_eq(&earlier, &settings)
                && let Some(session) = connection.stream.session()
                && !settings.still_trusts(session, &earlier)
            {
                distrusted.push(key);
            }
        }
        for key in distrusted {
            self.remove(key);
        }
    }

    /// Removes a connection that has ended, and tells the machine or the operator if that is news
    /// to them.
    fn close(&mut self, key: usize, end: End, inputs: &mut Vec<Input>) {
        let was_route = self.forget_route(key);
        let mut connection = self.remove(key);
        if let Some(peer) = connection.peer.filter(|_| was_route) {
            report(peer, connection.lane, &end, inputs);
        }
        match (&end, connection.peer) {
            (End::Stalled, _) => self.judge_stall(&connection),
            (End::Refused, Some(peer)) => self.narrow.remove(peer),
            _ => {}
        }
        let End::Garbled(error) = end else { return };
        if self.next_complaint <= connection.last_used {
            self.next_complaint = connection.last_used + COMPLAINT_INTERVAL;
            let peer = connection
                .peer
                .or(connection.stream.socket.peer_addr().ok());
            tracing::warn!(
                peer = peer.map(tracing::field::display),
                "refusing a peer: {error}"
            );
        }
        match (&error, connection.peer) {
            // So that the caller can tell its own operator.
            (WireError::Version(_) | WireError::NoCommonLevel(_) | WireError::Outdated, None) => {
                wire::write_hello(Lane::Urgent, self.addr, &mut connection.queue.tail);
            }
            // Whichever of the two is about to join the other then stops, and gives this reason.
            (WireError::Outdated, Some(from)) => {
                let why = format!("the process at {from} was refused, because {error}");
                let (cluster, message) =
                    (ClusterId::UNKNOWN, Message::from(ToNode::JoinRefused(why)));
                connection.queue.push(cluster, message.clone());
                inputs.push(Input::Message {
                    from,
                    cluster,
                    message,
                });
            }
            _ => return,
        }
        drop(connection.write());
    }

    fn remove(&mut self, key: usize) -> Connection {
        self.forget_route(key);
        self.outsiders.leave(key);
        for line in &mut self.outsiders_to_read {
            line.leave(key);
        }
        self.connections.remove(key)
    }

    /// Returns whether messages were being sent on this connection.
    fn forget_route(&mut self, key: usize) -> bool {
        let Connection { peer, lane, .. } = self.connections[key];
        let route = peer
            .map(|peer| (peer, lane))
            .filter(|route| self.routes.get(route) == Some(&key));
        route.and_then(|route| self.routes.remove(&route)).is_some()
    }
}

/// Only an urgent connection that the peer itself ended says anything about that peer.
fn report(peer: Addr, lane: Lane, end: &End, inputs: &mut Vec<Input>) {
    if lane == Lane::Urgent && matches!(end, End::Closed | End::Refused) {
        inputs.push(Input::Disconnected {
            peer,
            refused: matches!(end, End::Refused),
        });
    }
}

/// In each direction. Bulk is less than a master replays in a turn, or chunks would pile up in
/// fresh memory.
fn bytes_per_turn_max(lane: Lane) -> usize {
    match lane {
        Lane::Urgent => 8 << 20,
        Lane::Bulk => 384 << 10,
    }
}

fn queue_bytes_max(lane: Lane) -> usize {
    match lane {
        Lane::Urgent => 64 << 20,
        Lane::Bulk => 256 << 20,
    }
}
