//! A client port on a real log, with a host that does only what a test tells it to.

use scatterback_commands::{Access, Config, Host, Lendable, Writes};
use scatterback_log::{Kind, Log, SlotState};
use scatterback_port::Clients;
#[cfg(test)]
use scatterback_probes::Mutant;
use scatterback_protocol::door::{Sighting, Socket};
use scatterback_protocol::machine::{ClientId, ClientPort, Outbox};
use scatterback_protocol::map::{Assignment, ClusterMap, Duty, MapChange, Member, Profile};
use scatterback_protocol::takeover::{Fetch, FetchId};
use scatterback_protocol::{
    Addr, AssignmentId, Clock, ClusterId, FeatureLevels, LogId, NodeId, Seq, Slot, SlotRange, Time,
    Timing,
};
use scatterback_pubsub::Peers;
use std::time::Duration;

pub const START_MS: u64 = 1_000_000_000;
const SEGMENT_BYTES: usize = 8 << 20;

pub struct Rig {
    pub clients: Clients,
    pub host: Scripted,
    pub clock: Clock,
    pub cluster: ClusterId,
    /// The records that the backups hold.
    pub saved: Vec<u8>,
    /// What a look shows of each socket. The others are open.
    pub sockets: std::collections::BTreeMap<usize, Sighting>,
    /// The sockets that their clients have closed, and that answer the next reply with a reset.
    pub closed: std::collections::BTreeSet<usize>,
}

pub struct Scripted {
    pub log: Lendable<Log>,
    pub map: Option<ClusterMap>,
    pub access: Access<'static>,
    pub are_fetches_stuck: bool,
    /// The keys that requests have waited for.
    pub fetches: std::collections::BTreeSet<Vec<u8>>,
    pub writes: Writes,
    /// Writes are backlogged once the log has gone beyond this.
    pub backlogged_after: Option<Seq>,
    pub inherited_until: Time,
    /// How far the cluster's clock is ahead of the node's.
    pub steady_offset: i64,
    pub lacks_steady_clock: bool,
    pub knows_time_since: Option<Time>,
    /// The last ticket that the jurors have answered. None if they answer each at once.
    pub confirmed_at: Option<Time>,
    /// The time can be so much later than the clock shows.
    pub spread_ms: u64,
    latest_ms: u64,
    /// The ticket for new input.
    ticket: Time,
    pub requests: u64,
    /// How often it has been asked about a slot.
    pub accesses: std::cell::Cell<usize>,
    pub myself: Member,
    disk_rate: u64,
}

impl Rig {
    /// Node 1, which owns every slot, with clients 0 to 3.
    pub fn new() -> Rig {
        Rig::with(Config {
            allow_flush: true,
            ..Config::default()
        })
    }

    /// No request leaves the serving thread, so its refusal shows what it was charged.
    pub fn without_jobs() -> Rig {
        Rig::with_jobs_of(0)
    }

    /// For requests that would keep a job busy for long.
    pub fn with_brief_jobs() -> Rig {
        Rig::with_jobs_of(10)
    }

    fn with_jobs_of(ms: u64) -> Rig {
        let mut config = Config {
            allow_flush: true,
            ..Config::default()
        };
        config.jobs.limits.time = Duration::from_millis(ms);
        config.jobs.limits.bytes = 32 << 20;
        Rig::with(config)
    }

    /// It writes the entries that old disks still hold.
    pub fn at_first_level() -> Rig {
        Rig::at_level(Default::default())
    }

    pub fn at_level(level: scatterback_protocol::FeatureLevel) -> Rig {
        let mut rig = Rig::new();
        rig.host.map.as_mut().unwrap().feature_level = level;
        rig
    }

    pub fn with(config: Config) -> Rig {
        let mut map = ClusterMap::default();
        map.apply(MapChange::FeatureLevel(
            FeatureLevels::OF_THIS_BUILD.highest,
        ));
        map.apply(MapChange::Member(member(1)));
        map.apply(assignment(1, 0, 16_383));
        let (log, map, myself) = (
            new_log(AssignmentId(1), SEGMENT_BYTES),
            Some(map),
            member(1),
        );
        let host = Scripted {
            log,
            map,
            myself,
            access: Access::Open,
            are_fetches_stuck: false,
            fetches: Default::default(),
            writes: Writes::Open,
            backlogged_after: None,
            inherited_until: Time(0),
            steady_offset: 0,
            lacks_steady_clock: false,
            knows_time_since: Some(Time(0)),
            confirmed_at: None,
            spread_ms: 0,
            latest_ms: 0,
            ticket: Time(0),
            requests: 0,
            accesses: Default::default(),
            disk_rate: 0,
        };
        let mut clients = Clients::new(config);
        (0..4).for_each(|client| clients.open(ClientId(client)));
        Rig {
            clients,
            host,
            clock: Clock {
                now: Time(0),
                wall_ms: START_MS,
            },
            cluster: ClusterId(1),
            saved: Vec::new(),
            sockets: Default::default(),
            closed: Default::default(),
        }
    }

    /// Sends commands, separated by semicolons, and runs what can be run.
    pub fn send(&mut self, client: usize, commands: &str) {
        self.send_bytes(
            client,
            format!("{}\r\n", commands.replace(';', "\r\n")).as_bytes(),
        );
    }

    pub fn send_bytes(&mut self, client: usize, bytes: &[u8]) {
        self.clients.note_poll(self.clock.now);
        self.clients.receive(ClientId(client), bytes);
        self.serve();
    }

    /// The released output, with a space for each line's end.
    pub fn read(&mut self, client: usize) -> String {
        let output =
            String::from_utf8_lossy(self.clients.output(ClientId(client))).replace("\r\n", " ");
        self.discard_output(client);
        output.trim_end().to_owned()
    }

    pub fn discard_output(&mut self, client: usize) {
        let sent = self.clients.output(ClientId(client)).len();
        self.clients.advance(ClientId(client), sent);
        if sent > 0 && self.closed.remove(&client) {
            self.show(client, Socket::Reset);
        }
    }

    /// Client 0 sends, all is saved, and it reads.
    pub fn ask(&mut self, commands: &str) -> String {
        self.send(0, commands);
        self.save();
        self.read(0)
    }

    /// The same for one request that takes many turns.
    pub fn ask_patiently(&mut self, command: &str) -> String {
        let first = self.ask(command);
        let later = (0..10_000).map(|_| {
            self.wait_ms(1);
            self.save();
            self.read(0)
        });
        (std::iter::once(first)
            .chain(later)
            .find(|it| !it.is_empty()))
        .unwrap_or_default()
    }

    pub fn serve(&mut self) -> Time {
        loop {
            let wake = self.turn();
            if wake > self.clock.now && !self.clients.has_news() {
                return wake;
            }
        }
    }

    /// Returns when the port wants the next.
    pub fn turn(&mut self) -> Time {
        self.clients.note_poll(self.clock.now);
        self.host.latest_ms = self.clock.wall_ms.saturating_add(self.host.spread_ms);
        self.host.ticket = (self.host.confirmed_at).map_or(Time(0), |_| self.clock.now);
        let mut wake = self.clients.serve(self.clock, &mut self.host);
        if let Some(map) = &self.host.map {
            wake = wake.min(self.clients.tell(&mut Peers {
                now: self.clock.now,
                timing: Timing::default(),
                cluster: self.cluster,
                map,
                myself: &self.host.myself,
                lease_until: self.clock.now,
                standing_until: self.clock.now,
                out: &mut Outbox::default(),
            }));
        }
        self.look();
        wake
    }

    /// As a driver does, looks at the sockets that the port asks about.
    pub fn look(&mut self) {
        while let Some(client) = self.clients.next_ready() {
            if self.clients.wants_look(client) {
                let sighting = self.sockets.get(&client.0).copied().unwrap_or_default();
                (self.clients).observe(client, self.clock.now, sighting, self.clock.now);
            }
        }
    }

    /// The close has just come. Some input may be unread. Unless the client `still_reads`, it acknowledges no reply.
    pub fn hang_up(&mut self, client: usize, still_reads: bool) {
        self.closed.extend((!still_reads).then_some(client));
        self.show(client, Socket::HungUp);
    }

    /// The driver sees that the socket has just come into this state.
    pub fn show(&mut self, client: usize, socket: Socket) {
        let (now, sighting) = (
            self.clock.now,
            Sighting {
                socket,
                ..Sighting::default()
            },
        );
        self.sockets.insert(client, sighting);
        self.clients.note_poll(now);
        self.clients.observe(ClientId(client), now, sighting, now);
    }

    /// Returns how many bytes that took.
    pub fn save(&mut self) -> usize {
        let before = self.saved.len();
        while self.save_one_record() {}
        self.saved.len() - before
    }

    pub fn save_one_record(&mut self) -> bool {
        let log = &mut self.host.log;
        let Some(appended) = log.take_appended(1) else {
            return false;
        };
        self.saved
            .extend_from_slice(log.bytes(appended.buffer, appended.range).unwrap());
        log.mark_saved(appended.last_seq);
        self.serve();
        true
    }

    /// Lets time pass, and serves only when the port asked for it.
    pub fn wait_ms(&mut self, ms: u64) {
        let end = self.clock.now + Duration::from_millis(ms);
        let mut wake = self.serve();
        while self.clock.now < end {
            let next = wake.min(end);
            self.clock.wall_ms += (next - self.clock.now).as_millis() as u64;
            self.clock.now = next;
            if wake <= next {
                wake = self.serve();
            }
        }
        self.clients.note_poll(end);
    }

    /// For a scene with more writes than a master remembers. At one instant, each would be the others' rival for ever.
    pub fn tick(&mut self) {
        self.clock.now = self.clock.now + Duration::from_micros(10);
    }

    /// The log dies, and a new one is made of what was saved.
    pub fn recover(&mut self) {
        self.recover_with_segments_of(SEGMENT_BYTES);
    }

    /// The same, and the node is then another incarnation.
    pub fn recover_as(&mut self, log: u64) {
        self.recover();
        self.host.myself.log = LogId(log);
        let map = self.host.map.as_mut().unwrap();
        map.apply(MapChange::Member(self.host.myself.clone()));
        let mut all = map.assignment_of(Slot::at(0)).unwrap().clone();
        (all.log, map.version) = (LogId(log), map.version + 1);
        map.apply(MapChange::Assignment(all));
    }

    pub fn recover_with_segments_of(&mut self, bytes: usize) {
        self.clients.abandon_log();
        // A real clock never stands still, and a write of this very moment would look as old as the undone ones.
        self.clock.now = self.clock.now + std::time::Duration::from_micros(1);
        self.host.log = new_log(self.host.log.assignment(Slot::at(0)).unwrap().next(), bytes);
        assert_eq!(
            self.host.log.replay(&self.saved, usize::MAX),
            Ok(self.saved.len())
        );
        assert_eq!(self.host.log.apply_patches(&mut { usize::MAX }), Ok(true));
    }

    /// How many entries of a kind the log has in use.
    pub fn count(&self, kind: Kind) -> usize {
        let mut count = 0;
        for slot in SlotRange::ALL.iter() {
            self.host.log.scan(slot, 0, usize::MAX, |entry| {
                count += usize::from(entry.kind == kind)
            });
        }
        count
    }

    pub fn is_closed(&self, client: usize) -> bool {
        self.clients.is_finished(ClientId(client))
    }
}

/// Runs a test, and then shows that it would notice each of these bugs.
#[cfg(test)]
pub fn catching(mutants: &[Mutant], test: fn(Rig)) {
    test(Rig::new());
    for &mutant in mutants {
        Mutant::activate(Some(mutant));
        assert!(
            std::panic::catch_unwind(|| test(Rig::new())).is_err(),
            "{mutant:?} went unnoticed"
        );
    }
    Mutant::activate(None);
}

pub fn encode(args: &[impl AsRef<[u8]>]) -> Vec<u8> {
    let mut bytes = format!("*{}\r\n", args.len()).into_bytes();
    for arg in args.iter().map(AsRef::as_ref) {
        bytes.extend([format!("${}\r\n", arg.len()).as_bytes(), arg, b"\r\n"].concat());
    }
    bytes
}

pub fn addr(node: u32) -> Addr {
    Addr::from(([127, 0, 0, 1], 7000 + node as u16))
}

pub fn member(node: u32) -> Member {
    let (name, machine) = (format!("node-{node}"), format!("m{node}"));
    let (peer_addr, client_addr) = (addr(2000 + node), addr(node));
    let profile = Profile {
        feature_levels: FeatureLevels::OF_THIS_BUILD,
        name,
        machine,
        peer_addr,
        client_addr,
        memory_bytes: 0,
        boot_id: None,
        stamp: None,
        starts_empty: false,
        rack: None,
    };
    Member {
        id: NodeId(node),
        profile,
        nonce: 0,
        log: LogId(node.into()),
        up: true,
        duty: Duty::Full,
        is_disk_low: false,
        is_disk_failed: false,
        trust: Default::default(),
        is_drained: false,
        is_needed: false,
        load_time: None,
        provenance: Default::default(),
    }
}

pub fn assignment(node: u32, first: usize, last: usize) -> MapChange {
    let slots = SlotRange {
        first: Slot::at(first),
        last: Slot::at(last),
    };
    MapChange::Assignment(Assignment {
        id: AssignmentId(1),
        epoch: AssignmentId(1),
        slots,
        node: NodeId(node),
        log: LogId(node.into()),
        sources: vec![],
        awaits_copies: false,
    })
}

fn new_log(assignment: AssignmentId, segment_bytes: usize) -> Lendable<Log> {
    let config = scatterback_log::Config {
        memory_bytes: 256 << 20,
        segment_bytes,
        hash_seed: [1, 2],
    };
    let mut log = Log::new(config);
    log.adopt(SlotRange::ALL, assignment, SlotState::Owned);
    Lendable::new(log)
}

impl Scripted {
    /// All look-ups end together, with the next progress, unless they are stuck.
    fn fetch_id(&self) -> FetchId {
        match self.access {
            Access::Restoring { progress, .. } if !self.are_fetches_stuck => FetchId(progress),
            _ => FetchId(0),
        }
    }
}

impl Host for Scripted {
    fn log(&mut self) -> &mut Log {
        &mut self.log
    }

    fn lendable_log(&mut self) -> Option<&mut Lendable<Log>> {
        Some(&mut self.log)
    }

    fn count_requests(&mut self, _: Slot, count: u32) {
        self.requests += u64::from(count);
    }

    fn map(&self) -> Option<&ClusterMap> {
        self.map.as_ref()
    }

    fn myself(&self) -> Option<&Member> {
        Some(&self.myself)
    }

    fn access(&self, _: Slot) -> Access<'_> {
        self.accesses.update(|it| it + 1);
        self.access
    }

    fn fetch(&mut self, _slot: Slot, key: &[u8]) -> Result<Fetch, &str> {
        match self.access {
            Access::Restoring {
                blocked: Some(why), ..
            } => Err(why),
            _ if self.fetches.insert(key.to_vec()) => Ok(Fetch::Begun(self.fetch_id())),
            _ => Ok(Fetch::UnderWay(self.fetch_id())),
        }
    }

    fn is_fetching(&self, id: FetchId) -> bool {
        id == self.fetch_id()
    }

    fn writes(&self) -> Writes {
        match self.backlogged_after {
            Some(seq) if self.log.last_seq() > seq => Writes::Backlogged,
            _ => self.writes,
        }
    }

    fn steady_clock(&self) -> Option<scatterback_protocol::SteadyClock> {
        let has_one =
            self.map.as_ref()?.feature_level >= scatterback_protocol::FeatureLevel::RELEASE_0_6;
        (has_one && !self.lacks_steady_clock)
            .then(|| scatterback_protocol::SteadyClock::new(self.steady_offset))
    }

    fn inherited_until(&self) -> Time {
        self.inherited_until
    }

    fn next_ticket(&self) -> Time {
        self.ticket
    }

    fn latest_ms(&self) -> u64 {
        self.latest_ms * u64::from(self.spread_ms > 0)
    }

    fn confirmed_at(&self) -> Time {
        self.confirmed_at.unwrap_or(Time::NEVER)
    }

    fn knows_time_since(&self) -> Option<Time> {
        self.knows_time_since
    }

    fn reach_expiry_watermark(&mut self, wall_ms: u64) -> bool {
        (self.map.as_ref()).is_some_and(|it| wall_ms <= it.expiry_watermark_ms)
    }

    fn info(&self) -> Vec<(&'static str, String)> {
        vec![("coordinator", "c0".to_owned())]
    }

    fn disk_rate(&self) -> u64 {
        self.disk_rate
    }

    fn set_disk_rate(&mut self, bytes_per_second: u64) {
        self.disk_rate = bytes_per_second;
    }
}
