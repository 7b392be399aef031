//! The coordinator: it admits nodes, declares them dead, gives their slots to others and directs
//! the recovery of their logs. It keeps nothing of its own, and no client's request passes through it.
//!
//! A [`Coordinator`] is either a standby or the active one. The active one is made of parts, each
//! of which owns one concern and its state. `active` only routes inputs to them, in a fixed order.
//!
//! | module | what it owns |
//! |---|---|
//! | `store` | what is recorded, what has been proposed, and the invariants of every change |
//! | `standby` | watching the active coordinator, and taking over |
//! | `membership` | joining, leaving, failure detection, and the records of live logs |
//! | `recovery` | proving where a dead log ends, and finding its segments |
//! | `assignment` | new owners for a dead master's slots |
//! | `balance` | moving slots between live masters, and keeping room for failures |
//! | `timekeeping` | the calendar, and carrying the steady time through a restart of all nodes |
//! | `publisher` | sending the map to the nodes |
//! | `relay` | carrying a move whose two sides cannot reach each other |
//! | `operator` | the status and the history that operators see |

mod active;
mod assignment;
mod balance;
mod functions;
mod membership;
mod operator;
mod publisher;
mod recovery;
mod relay;
mod standby;
mod store;
#[cfg(test)]
mod testing;
mod timekeeping;
mod view;

pub use store::Record;

use active::Active;
use membership::{Pulses, RecentExits};
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::admin::{AdminReply, AdminRequest, Status, StoreMember, StoreStatus};
use scatterback_protocol::detour::{Detours, End};
use scatterback_protocol::fence::InquiryId;
use scatterback_protocol::machine::{Input, Machine, Outbox};
use scatterback_protocol::map::site::Domain;
use scatterback_protocol::message::{Message, ToCoordinator, ToNode};
use scatterback_protocol::pulse::PulseOrder;
use scatterback_protocol::steady::{ClockId, Clocks, Sighting};
use scatterback_protocol::store::RESTART_MIN;
use scatterback_protocol::store::StoreReply;
use scatterback_protocol::{Addr, Clock, ClusterId, FeatureLevel, FeatureLevels, Time, Timing};
use standby::{Lateness, Standby};
use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;
use timekeeping::hearsay::Gossip;

#[derive(Clone, Debug)]
pub struct Config {
    pub name: String,
    pub addr: Addr,
    pub cluster_name: Option<String>,
    /// Slots are first assigned when this many nodes have joined.
    pub initial_nodes: usize,
    /// Data may grow only while the other nodes have room for this many of the largest
    /// (rule: room-for-failures).
    pub absorb: usize,
    /// And only while the other racks have room for any one rack's.
    pub absorb_rack: bool,
    /// The same for zones. With three, that leaves a third of the memory unused, so it is off unless
    /// the cluster must go on serving without one (`journal/zones.md`).
    pub absorb_zone: bool,
    /// The racks of the hosts of coordinators and of the store's members. Only `status` uses them.
    pub host_racks: BTreeMap<IpAddr, String>,
    /// Even out memory and requests. Otherwise slots move only off nodes that die or leave.
    pub rebalance: bool,
    pub confirm_disks: ConfirmDisks,
    /// A new cluster starts at the highest of these.
    pub feature_levels: FeatureLevels,
    /// The cluster rises to the highest once all its processes have supported that for so long.
    pub raise_level_after: Option<Duration>,
    pub timing: Timing,
    /// Names this start of its machine.
    pub boot_id: u64,
    /// Must be new for each process.
    pub seed: u64,
}

/// When a log whose head's backups have all restarted stays unavailable until an operator confirms
/// their disks (rule: proof-of-end).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ConfirmDisks {
    Never,
    /// Unless one of them can prove that its replica is whole.
    InDoubt,
    Always,
}

pub struct Coordinator {
    config: Config,
    role: Role,
    rng: fastrand::Rng,
    cluster: ClusterId,
    /// The highest value of the store's counter that anyone is known to have seen.
    highest_counter: u64,
    clock: Clock,
    gossip: Gossip,
    sighting: Sighting,
    ticks: Ticks,
    tick_at: Time,
    /// It has been paused for so long that the store may have restarted, and has yet to act on that.
    was_paused: bool,
    /// How many times in quick succession another has taken over from this one, and when last.
    deposed: (u32, Ticks),
    lateness: Lateness,
    recent_exits: RecentExits,
    pulses: Pulses,
    detours: Detours,
    /// The cluster and the leader that its own pulse was last told of.
    pulse_knows: (ClusterId, Option<Addr>),
    /// The last inquiry that each node has answered, if any.
    inquiries: BTreeMap<Addr, InquiryId>,
    /// Only operators are told this. No decision rests on it.
    store_members: Vec<StoreMember>,
}

enum Role {
    Standby(Box<Standby>),
    Active(Box<Active>),
}

/// The time by which others' silence is measured. A tick counts once however late it comes, so a
/// coordinator that was paused or starved does not hold that against anyone.
type Ticks = u64;

/// What every step of a coordinator needs.
struct Turn<'a> {
    now: Time,
    wall_ms: u64,
    ticks: Ticks,
    config: &'a Config,
    store_members: &'a [StoreMember],
    lateness: &'a Lateness,
    pulses: &'a Pulses,
    detours: &'a mut Detours,
    rng: &'a mut fastrand::Rng,
    out: &'a mut Outbox,
}

impl Turn<'_> {
    fn clock(&self) -> (ClockId, u64) {
        (self.config.clocks(self.now).id, self.now.0)
    }

    /// For how long it has run since that tick. A stall counts for nothing.
    fn since(&self, ticks: Ticks) -> Duration {
        self.config.tick() * (self.ticks - ticks).try_into().unwrap_or(u32::MAX)
    }

    /// Whether this tick is one of those that come once in the period.
    fn is_due(&self, period: fn(Timing) -> Duration) -> bool {
        self.ticks.is_multiple_of(self.config.ticks_in(period))
    }
}

impl Config {
    /// Up to which level this coordinator lets the cluster rise without an operator.
    fn level_consent(&self) -> Option<FeatureLevel> {
        self.raise_level_after.map(|_| self.feature_levels.highest)
    }

    /// Room is kept for the loss of any one of each of these.
    fn absorbed(&self) -> impl Iterator<Item = Domain> {
        let switches = Domain::ALL
            .into_iter()
            .zip([self.absorb_rack, self.absorb_zone]);
        switches.filter_map(|(domain, is_on)| is_on.then_some(domain))
    }

    /// Its wall clock has no vote.
    fn clocks(&self, now: Time) -> Clocks {
        Clocks {
            id: ClockId::new(self.boot_id, &self.name),
            own: now.0,
            ..Clocks::default()
        }
    }

    fn tick(&self) -> Duration {
        self.timing.renewal() / 2
    }

    fn ticks_in(&self, duration: fn(Timing) -> Duration) -> Ticks {
        self.ticks(duration(self.timing))
    }

    fn ticks(&self, duration: Duration) -> Ticks {
        (duration.as_nanos() / self.tick().as_nanos()) as Ticks
    }
}

impl Coordinator {
    pub fn new(config: Config) -> Coordinator {
        Coordinator {
            role: Role::Standby(Box::new(Standby::new(0, None))),
            rng: fastrand::Rng::with_seed(config.seed),
            cluster: ClusterId::UNKNOWN,
            highest_counter: 0,
            clock: Clock::default(),
            gossip: Gossip::default(),
            sighting: Sighting::default(),
            ticks: 0,
            tick_at: Time(0),
            was_paused: false,
            deposed: (0, 0),
            lateness: Lateness::default(),
            recent_exits: RecentExits::default(),
            pulses: Pulses::new(config.timing),
            detours: Detours::new(config.timing, End::Coordinator),
            pulse_knows: (ClusterId::UNKNOWN, None),
            inquiries: BTreeMap::new(),
            store_members: Vec::new(),
            config,
        }
    }

    /// None while it is a standby.
    pub fn status(&mut self) -> Option<Status> {
        match self.split(&mut Outbox::default()) {
            (Role::Active(active), turn) => Some(active.status(&turn)),
            (Role::Standby(_), _) => None,
        }
    }

    /// Takes note of how the store's members are, for `status`.
    pub fn store_surveyed(&mut self, members: Vec<StoreMember>) {
        self.store_members = members;
    }

    /// A standby knows this too.
    pub fn store_status(&mut self) -> StoreStatus {
        let doubts = match self.split(&mut Outbox::default()) {
            (Role::Standby(standby), _) => standby.store_status(),
            (Role::Active(active), turn) => {
                let (newcomers, unheard) = active.stuck_newcomers(&turn);
                StoreStatus {
                    newcomers,
                    unheard,
                    ..StoreStatus::default()
                }
            }
        };
        StoreStatus {
            members: self.store_members.clone(),
            ..doubts
        }
    }

    fn split<'a>(&'a mut self, out: &'a mut Outbox) -> (&'a mut Role, Turn<'a>) {
        let Clock { now, wall_ms } = self.clock;
        (
            &mut self.role,
            Turn {
                now,
                wall_ms,
                ticks: self.ticks,
                config: &self.config,
                store_members: &self.store_members,
                lateness: &self.lateness,
                pulses: &self.pulses,
                detours: &mut self.detours,
                rng: &mut self.rng,
                out,
            },
        )
    }

    fn receive(
        &mut self,
        from: Addr,
        cluster: ClusterId,
        mut message: ToCoordinator,
        out: &mut Outbox,
    ) {
        let is_ours = cluster == self.cluster && cluster != ClusterId::UNKNOWN;
        match message {
            ToCoordinator::Admin(AdminRequest::FeatureLevels) => {
                return out.send(from, AdminReply::FeatureLevels(self.config.feature_levels));
            }
            // A watcher does not know its cluster, and another cluster's secret matches nothing.
            ToCoordinator::Exited { secret } => {
                self.recent_exits.note(secret.hash());
                out.send(from, ToNode::ExitNoted);
            }
            ToCoordinator::Admin(AdminRequest::Store)
                if is_ours || cluster == ClusterId::UNKNOWN =>
            {
                return out.send(from, AdminReply::Store(self.store_status()));
            }
            ToCoordinator::Join { counter, .. }
            | ToCoordinator::Pong { counter, .. }
            | ToCoordinator::Leading { counter, .. }
                if is_ours =>
            {
                self.highest_counter = self.highest_counter.max(counter);
            }
            // A disk that belongs to no cluster remembers nothing.
            ToCoordinator::Join { ref mut doubt, .. } if cluster == ClusterId::UNKNOWN => {
                *doubt = Some(Box::default());
            }
            ToCoordinator::Admin(_) if cluster == ClusterId::UNKNOWN => {}
            ToCoordinator::Join { .. } if self.cluster != ClusterId::UNKNOWN => {
                let why = format!(
                    "its disk belongs to cluster {cluster}, but the coordinators' store to {}",
                    self.cluster
                );
                return out.send(from, ToNode::JoinRefused(why));
            }
            _ if is_ours => {}
            _ => return,
        }
        if let ToCoordinator::Pong { last_inquiry, .. }
        | ToCoordinator::WantMap { last_inquiry, .. } = message
            && !self.hear_of_inquiry(from, last_inquiry)
            // The node would refuse the map, and ask again at once.
            && matches!(message, ToCoordinator::WantMap { .. })
        {
            return;
        }
        if let ToCoordinator::Pong {
            incarnation: Some(incarnation),
            ..
        } = &message
        {
            self.pulses.answered(self.clock.now, incarnation.0);
        }
        self.gossip.hear(from, &message, self.clock.now);
        if let ToCoordinator::Leading { clock, .. } = message {
            self.sighting = clock.map_or(self.sighting, |it| Sighting::new(it, self.clock.now));
            (self.lateness).hear_leader(from, self.clock.now, self.config.timing);
        }
        let highest_counter = self.highest_counter;
        match self.split(out) {
            (Role::Standby(standby), mut turn) => standby.handle(from, message, &mut turn),
            (Role::Active(active), _) if active.store().is_behind(highest_counter) => {}
            (Role::Active(active), mut turn) => active.handle(from, message, &mut turn),
        }
    }

    /// An active coordinator that has lost sight of the store may be acting on commits that are lost,
    /// so its messages must not pass for later than the inquiry (rule: store-never-goes-back).
    /// Returns whether the node will believe them.
    fn hear_of_inquiry(&mut self, node: Addr, inquiry: InquiryId) -> bool {
        let has_lost_sight = matches!(&self.role, Role::Active(active)
            if self.clock.now >= active.knew_store_at() + RESTART_MIN);
        if inquiry != InquiryId::NONE && !has_lost_sight {
            self.inquiries.insert(node, inquiry);
        }
        inquiry == InquiryId::NONE || self.inquiries.get(&node) == Some(&inquiry)
    }

    /// Completes the messages that its parts have sent.
    fn complete(&self, messages: &mut [(Addr, Message)]) {
        for (to, message) in messages {
            if let Some(heard) = message.heard_inquiry() {
                *heard = self.inquiries.get(to).copied().unwrap_or_default();
            }
            self.gossip.complete(*to, message, self.clock.now);
            if let Message::Coordinator(ToCoordinator::Watching(.., clocks)) = message {
                *clocks = Some(Box::new(Clocks {
                    sighting: Some(self.sighting),
                    ..self.config.clocks(self.clock.now)
                }));
            }
        }
    }

    fn follow_pulses(&mut self, out: &mut Outbox) {
        self.pulses.forget_old_cases(self.clock.now);
        let leader = match &self.role {
            Role::Standby(standby) => standby.leader().filter(|&it| it != self.config.addr),
            Role::Active(active) => {
                (self.pulses).review(self.clock.now, active.store().committed());
                None
            }
        };
        if self.pulse_knows != (self.cluster, leader) {
            self.pulse_knows = (self.cluster, leader);
            out.pulse = Some(PulseOrder::for_coordinator(self.cluster, leader).into());
        }
    }

    fn store_replied(&mut self, reply: StoreReply, out: &mut Outbox) {
        match self.split(out) {
            (Role::Standby(standby), mut turn) => {
                let won = standby.store_replied(reply, &mut turn);
                let known = standby.known();
                if let Some(store) = won {
                    tracing::info!(
                        counter = store.draft().counter,
                        "now the active coordinator"
                    );
                    let cluster = store.draft().cluster;
                    self.role = Role::Active(Box::new(Active::new(store, &mut turn)));
                    self.cluster = cluster;
                    let exits = self.recent_exits.all();
                    if let (Role::Active(active), turn) = self.split(out) {
                        active.record_exits(&exits, &turn);
                    }
                } else if let Some((cluster, counter)) = known {
                    self.cluster = cluster;
                    self.highest_counter = self.highest_counter.max(counter);
                }
            }
            (Role::Active(active), mut turn) if reply == StoreReply::Appended => {
                active.committed(&mut turn)
            }
            (Role::Active(_), _) => {
                tracing::warn!(?reply, "a write to the store failed");
                self.step_down(reply == StoreReply::Conflict);
            }
        }
    }

    /// Two coordinators that cannot hear each other would take turns for ever, so the loser of each
    /// round waits longer.
    fn step_down(&mut self, was_deposed: bool) {
        if self.ticks - self.deposed.1 >= self.config.ticks_in(Timing::heartbeat) * 32 {
            self.deposed.0 = 0;
        }
        if was_deposed {
            Mark::CoordinatorDeposed.hit();
            self.deposed = ((self.deposed.0 + 1).min(6), self.ticks);
        }
        let knew_store_at = match &self.role {
            Role::Active(active) if !was_deposed => Some(active.knew_store_at()),
            _ => None,
        };
        self.detours = Detours::new(self.config.timing, End::Coordinator);
        let backoff = self.deposed.0.saturating_sub(1);
        self.role = Role::Standby(Box::new(Standby::new(backoff, knew_store_at)));
    }

    /// After a long pause, all that it knows of the store and the nodes is out of date, and so are
    /// the messages that have waited for it (rule: store-never-goes-back).
    /// That includes a reply of the store, which may have gone back before it took the request.
    /// Returns whether it has started anew.
    fn start_anew_if_paused(&mut self, store_has_replied: bool) -> bool {
        self.was_paused |= self.ticks > 0 && self.clock.now > self.tick_at + RESTART_MIN;
        let awaits_store = match &self.role {
            Role::Active(active) => active.store().is_writing(),
            Role::Standby(standby) => standby.awaits_store(),
        };
        let starts_anew = self.was_paused && (store_has_replied || !awaits_store);
        if starts_anew {
            tracing::warn!("this process was paused; starting again as a standby");
            let load_at = self.ticks + self.config.ticks_in(Timing::silence);
            self.role = Role::Standby(Box::new(Standby::loading_at(load_at)));
            self.was_paused = false;
        }
        starts_anew
    }
}

impl Machine for Coordinator {
    fn handle(&mut self, now: Time, input: Input, out: &mut Outbox) {
        self.clock.now = now;
        let sent = out.messages.len();
        match self.detours.unpack(input, self.cluster, now) {
            Input::Message {
                from,
                cluster,
                message: Message::Coordinator(message),
            } => self.receive(from, cluster, message, out),
            Input::Message {
                cluster,
                message: Message::Master(message),
                ..
            } if cluster == self.cluster => {
                if let Role::Active(active) = &self.role {
                    relay::pass_on(message, active.store().committed(), out);
                }
            }
            Input::Message {
                from,
                message: Message::Node(ToNode::JoinRefused(why)),
                ..
            } if matches!(&self.role, Role::Standby(standby) if standby.leader() == Some(from)) => {
                out.exit = Some(Err(format!(
                    "cannot stand by for the active coordinator: {why}"
                )))
            }
            Input::Message {
                cluster,
                message: Message::Pulse(message),
                ..
            } if cluster == self.cluster => self.pulses.handle(now, message, out),
            Input::Pulse(standing) => {
                tracing::info!(?standing, "news from this coordinator's pulse");
                self.pulses.standing = standing;
            }
            Input::Disconnected { peer, refused } => match self.split(out) {
                (Role::Standby(standby), mut turn) => {
                    standby.disconnected(peer, refused, &mut turn)
                }
                (Role::Active(active), mut turn) => active.disconnected(peer, refused, &mut turn),
            },
            Input::Store(reply) => {
                if !self.start_anew_if_paused(true) {
                    self.store_replied(reply, out);
                }
            }
            Input::Stop => out.exit = Some(Ok(())),
            Input::Message { .. }
            | Input::Disk(_)
            | Input::Pages(_)
            | Input::BackupOrder(_)
            | Input::BackupStatus(_) => {}
        }
        self.complete(&mut out.messages[sent..]);
        self.detours.repeat(out, sent, self.clock.now);
    }

    fn poll(&mut self, clock: Clock, out: &mut Outbox) -> Time {
        self.clock = clock;
        if let Role::Active(active) = &self.role {
            self.gossip.is_over = active.store().committed().map.era.is_some();
        }
        self.gossip.poll(clock, self.config.timing);
        self.start_anew_if_paused(false);
        let is_tick = clock.now >= self.tick_at;
        if is_tick && self.ticks > 0 {
            (self.lateness).note(clock.now - self.tick_at, clock.now, self.config.timing);
        }
        if is_tick {
            (self.ticks, self.tick_at) = (self.ticks + 1, clock.now + self.config.tick());
        }
        if let Role::Active(active) = &self.role {
            self.highest_counter = self.highest_counter.max(active.store().committed().counter);
            if active.store().is_behind(self.highest_counter) && !active.store().is_writing() {
                self.step_down(true);
            }
        }
        let must_reach = if Mutant::IgnoreOldStore.is_on() {
            0
        } else {
            self.highest_counter
        };
        self.follow_pulses(out);
        let sent = out.messages.len();
        let deadline = match self.split(out) {
            (Role::Standby(standby), mut turn) => standby.poll(is_tick, must_reach, &mut turn),
            (Role::Active(active), mut turn) => active.poll(is_tick, &mut turn),
        };
        self.complete(&mut out.messages[sent..]);
        self.detours.repeat(out, sent, self.clock.now);
        deadline.min(self.tick_at)
    }

    fn cluster(&self) -> ClusterId {
        self.cluster
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use scatterback_protocol::store::StoreRequest;

    #[test]
    fn a_write_that_was_under_way_during_a_long_pause_is_not_acted_on() {
        for (pause, acts) in [(RESTART_MIN / 2, true), (RESTART_MIN * 2, false)] {
            let mut coordinator = Coordinator::new(testing::Driver::new().config);
            let (clock, out) = (Clock::default(), &mut Outbox::default());
            coordinator.poll(clock, out);
            let (counter, records) = (0, Vec::new());
            let loaded = StoreReply::Loaded { counter, records };
            coordinator.handle(clock.now, Input::Store(loaded), out);
            coordinator.poll(clock, out);
            assert!(matches!(out.store[..], [_, StoreRequest::Append { .. }]));
            coordinator.handle(clock.now + pause, Input::Store(StoreReply::Appended), out);
            assert_eq!(coordinator.status().is_some(), acts);
        }
    }
}
