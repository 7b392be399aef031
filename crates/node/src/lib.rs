//! A node: a master, a backup and a client port in one state machine.
//!
//! The backup lasts as long as the process. A master lasts for one *incarnation*, from joining the
//! cluster to being declared dead; then its keys are dropped, and the node joins again with a new
//! log.
//!
//! | file | concept |
//! |---|---|
//! | `halves` | letting the backup run on a thread of its own |
//! | `host` | what commands see of the node |
//! | `membership`, `leaving` | joining, following the map, and stopping cleanly |
//! | `gossip` | getting the map while no coordinator is heard |
//! | `offer` | what it could give away, and to whom |
//! | `second_opinion` | checking on a peer for the coordinator |
//! | `report`, `traffic` | figures for the coordinator and for operators |

mod gossip;
mod halves;
mod host;
mod leaving;
mod membership;
mod offer;
mod report;
mod second_opinion;
mod traffic;

pub use halves::BackupHalf;
pub use report::Report;

use halves::BackupLink;
use leaving::Leaving;
use scatterback_backup::Backup;
use scatterback_commands::{Clients, Peers};
use scatterback_master::{Master, Turn};
use scatterback_probes::Mutant;
use scatterback_protocol::disk::Durability;
use scatterback_protocol::exit::Watch;
use scatterback_protocol::halves::BackupOrder;
use scatterback_protocol::machine::{Input, Machine, Outbox};
use scatterback_protocol::map::{ClusterMap, Profile};
use scatterback_protocol::message::{Message, ToCoordinator, ToMaster, ToNode};
use scatterback_protocol::{Addr, Clock, ClusterId, Retry, Time, Timing};
use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Config {
    pub profile: Profile,
    pub coordinators: Vec<Addr>,
    pub segment_bytes: usize,
    /// Tests make it small, so that it is often reused.
    pub journal_bytes: usize,
    /// Bytes a second, reads and writes together. 0 is no limit.
    pub disk_rate: u64,
    /// Charged for each read or write that does not start where the last one ended.
    pub disk_seek: Duration,
    pub durability: Durability,
    pub timing: Timing,
    /// The time to aim for in which every replica is read and checked once.
    pub scrub_interval: Duration,
    /// How long a segment that has two copies left waits for its third backup to return.
    pub repair_delay: Duration,
    /// Changes when the machine reboots.
    pub boot_id: u64,
    /// Must be new for each process.
    pub seed: u64,
    pub watch: Watch,
    pub clients: scatterback_commands::Config,
}

pub struct Node {
    config: Config,
    rng: fastrand::Rng,
    map: ClusterMap,
    gossip: Retry,
    /// The wall clock at the last poll.
    wall_ms: u64,
    /// The last expiry that could neither be written nor be left to the expiry watermark.
    expiry_watermark_wanted_ms: u64,
    joining: membership::Joining,
    master: Option<Master>,
    backup: BackupLink,
    clients: Clients,
    /// Stands in for the master's log between incarnations, when no slot is served.
    no_log: scatterback_log::Log,
    checks: second_opinion::Checks,
    offer: Option<offer::Offer>,
    traffic: traffic::Traffic,
    leaving: Leaving,
}

impl Node {
    pub fn new(config: Config) -> Node {
        let Config {
            segment_bytes,
            disk_rate,
            durability,
            timing,
            scrub_interval,
            boot_id,
            ..
        } = config;
        let mut rng = fastrand::Rng::with_seed(config.seed);
        let memory_bytes = config.profile.memory_bytes as usize;
        Node {
            map: ClusterMap::default(),
            gossip: Retry::NEVER,
            wall_ms: 0,
            expiry_watermark_wanted_ms: 0,
            joining: membership::Joining::new(&mut rng),
            master: None,
            backup: BackupLink::new(Backup::new(scatterback_backup::Config {
                segment_bytes,
                memory_bytes,
                journal_bytes: config.journal_bytes,
                seed: rng.u64(..),
                disk_rate,
                disk_seek: config.disk_seek,
                durability,
                timing,
                boot_id,
                scrub_interval,
            })),
            clients: Clients::new(config.clients.clone()),
            no_log: scatterback_log::Log::new(scatterback_log::Config {
                memory_bytes,
                segment_bytes,
                hash_seed: [0; 2],
            }),
            checks: Default::default(),
            offer: None,
            traffic: traffic::Traffic::new(),
            leaving: Leaving::No,
            rng,
            config,
        }
    }

    /// Leaves this as the node's serving half, and returns the other, which needs a driver of its
    /// own. This must come before the first turn.
    pub fn divide(&mut self) -> BackupHalf {
        self.backup.split_off()
    }

    /// For looking into its memory. None between incarnations.
    pub fn log(&mut self) -> Option<&scatterback_log::Log> {
        self.master.as_mut().map(|master| &*master.log())
    }

    pub fn clients(&mut self) -> &mut Clients {
        &mut self.clients
    }

    fn receive(
        &mut self,
        now: Time,
        from: Addr,
        cluster: ClusterId,
        message: Message,
        out: &mut Outbox,
    ) {
        if !self.backup.is_loaded() || matches!(self.leaving, Leaving::Syncing { .. }) {
            return;
        }
        match message {
            Message::Node(ToNode::JoinRefused(why)) => self.join_refused(now, why, out),
            Message::Node(ToNode::LevelRequired(level)) => self.require_level(level, out),
            Message::Node(ToNode::Map {
                since,
                version,
                changes,
            }) => self.update_map(now, (from, cluster), since..version, &changes, out),
            _ if cluster != self.cluster() || cluster == ClusterId::UNKNOWN => {}
            Message::Node(ToNode::Ping {
                node,
                counter,
                map_version,
                growth_limit,
                can_record,
                grown_bytes_max,
            }) => {
                self.backup
                    .order(now, BackupOrder::RememberCounter(counter));
                self.heard_of_map(now, map_version, can_record);
                self.answer_ping(now, from, node, map_version, out);
                if let Some(master) = &mut self.master {
                    master.limit_growth(grown_bytes_max, growth_limit);
                }
            }
            Message::Node(ToNode::Check { log, addr }) => self.checks.start(
                log,
                addr,
                from,
                now + self.config.timing.reachability(),
                out,
            ),
            Message::Node(ToNode::ProbeAnswered { log }) => {
                self.checks.answered(log);
                self.master
                    .iter_mut()
                    .for_each(|master| master.probe_answered(log));
                self.offer.iter_mut().for_each(|offer| offer.answered(log));
            }
            Message::Node(ToNode::ShareMap { have })
            | Message::Coordinator(ToCoordinator::WantMap { have }) => {
                self.share_map(from, have, out)
            }
            Message::Node(ToNode::WantLoads { targets }) => {
                self.offer = Some(offer::Offer::start(
                    from,
                    &targets,
                    now + self.config.timing.reachability(),
                    out,
                ))
            }
            Message::Node(ToNode::Probe) => {
                if let Some(master) = &self.master {
                    out.send(
                        from,
                        ToNode::ProbeAnswered {
                            log: master.member().log,
                        },
                    );
                }
            }
            Message::Master(message) => {
                match message {
                    ToMaster::MinOpenSegmentRaised { counter, .. } => self
                        .backup
                        .order(now, BackupOrder::RememberCounter(counter)),
                    ToMaster::Chunk(_) => self.backup.order(now, BackupOrder::GiveWayToReplay),
                    _ => {}
                }
                if let Some(master) = &mut self.master {
                    master.handle(
                        from,
                        message,
                        &mut Turn {
                            now,
                            map: &self.map,
                            out,
                        },
                    );
                }
            }
            Message::Backup(_) => self.backup.handle(
                now,
                Input::Message {
                    from,
                    cluster,
                    message,
                },
                out,
            ),
            Message::PubSub(message) => {
                if let Some((clients, mut peers)) = self.clients_and_peers(now, out) {
                    clients.hear(from, message, &mut peers);
                }
            }
            Message::Node(ToNode::ExitNoted) | Message::Coordinator(_) | Message::Operator(_) => {}
        }
    }

    /// Commands run between the two halves of the master's turn, so that they see the latest
    /// confirmations and their writes leave at once.
    fn serve(&mut self, clock: Clock, out: &mut Outbox) -> Time {
        self.wall_ms = clock.wall_ms;
        let expiry_watermark_ms = if Mutant::IgnoreExpiryWatermark.is_on() {
            0
        } else {
            self.map.expiry_watermark_ms
        };
        let clock = Clock {
            wall_ms: clock.wall_ms.max(expiry_watermark_ms),
            ..clock
        };
        let turn = &mut Turn {
            now: clock.now,
            map: &self.map,
            out,
        };
        let replay = self
            .master
            .as_mut()
            .map_or(Time::NEVER, |master| master.prepare(turn));
        let mut host = host::NodeHost {
            now: clock.now,
            config: &self.config,
            map: &self.map,
            master: self.master.as_mut(),
            backup: &mut self.backup,
            no_log: &mut self.no_log,
            traffic: &mut self.traffic,
            expiry_watermark_wanted_ms: &mut self.expiry_watermark_wanted_ms,
        };
        let commands = self.clients.serve(clock, &mut host);
        let replication = self
            .master
            .as_mut()
            .map_or(Time::NEVER, |master| master.finish(clock, turn));
        let messages = self
            .clients_and_peers(clock.now, out)
            .map_or(Time::NEVER, |(clients, mut peers)| clients.tell(&mut peers));
        replay.min(commands).min(replication).min(messages)
    }

    /// Between incarnations, published messages neither come nor go.
    fn clients_and_peers<'a>(
        &'a mut self,
        now: Time,
        out: &'a mut Outbox,
    ) -> Option<(&'a mut Clients, Peers<'a>)> {
        let peers = Peers {
            now,
            timing: self.config.timing,
            map: &self.map,
            myself: self.master.as_ref()?.member(),
            out,
        };
        Some((&mut self.clients, peers))
    }
}

impl Machine for Node {
    fn handle(&mut self, now: Time, input: Input, out: &mut Outbox) {
        match input {
            Input::Message {
                from,
                cluster,
                message,
            } => self.receive(now, from, cluster, message, out),
            Input::Disconnected { peer, refused } => {
                self.backup.handle(now, input, out);
                if let Some(master) = &mut self.master {
                    master.disconnected(peer, now);
                    if self
                        .map
                        .coordinator
                        .as_ref()
                        .is_some_and(|coordinator| coordinator.addr == peer)
                    {
                        master.set_supervised_until(now);
                    }
                }
                if refused {
                    self.checks.refused(peer);
                }
            }
            Input::Disk(_) => self.backup.handle(now, input, out),
            Input::BackupStatus(status) => self.backup.note_status(*status),
            Input::Pages(pages) => {
                if let Some(master) = &mut self.master {
                    master.log().page_pool(pages);
                }
            }
            Input::Store(_) | Input::BackupOrder(_) => {}
            Input::Stop => self.stop(now),
        }
        self.backup.send_orders(out);
    }

    fn poll(&mut self, clock: Clock, out: &mut Outbox) -> Time {
        if self
            .master
            .as_ref()
            .is_some_and(|master| master.is_dead(&self.map))
        {
            self.end_incarnation();
        }
        let deadline = self
            .serve(clock, out)
            .min(self.backup.poll(clock.now, &self.map, out));
        let window = self.config.timing.traffic_window();
        self.traffic
            .poll(clock.now, window, self.clients.latencies());
        let membership = match self.leaving {
            Leaving::No => self.stay_joined(clock.now, out),
            _ => self.leave(clock.now, out),
        };
        let errands = [
            self.checks.poll(clock.now, out),
            self.ask_around(clock.now, out),
            self.finish_offer(clock.now, out),
        ];
        self.backup.send_orders(out);
        errands
            .into_iter()
            .fold(deadline.min(membership), Time::min)
    }

    fn cluster(&self) -> ClusterId {
        self.backup.cluster()
    }
}
