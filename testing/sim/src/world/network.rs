//! Messages between peers: in order and soon, unless something is wrong.

use super::{Event, Id, World};
use crate::dice::Dice;
use scatterback_protocol::machine::Input;
use scatterback_protocol::message::ToBackup;
use scatterback_protocol::message::{Lane, Message};
use scatterback_protocol::takeover::{Read, ReadPart};
use scatterback_protocol::{Addr, ClusterId, Time};
use std::net::IpAddr;
use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Packet {
    pub from: Id,
    pub to: Id,
    pub cluster: ClusterId,
    pub message: Message,
}

/// What happens to the packets that an [`Obstacle`] catches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Lost,
    /// They arrive when the obstacle ends, as TCP would have it.
    Held,
    /// Later ones may overtake them.
    Delayed(Duration),
    /// They arrive as usual, and once more up to this much later.
    Repeated(Duration),
}

pub struct Obstacle {
    pub catches: Box<dyn Fn(&Packet) -> bool>,
    /// It lets all but one in so many of them through.
    pub odds: u32,
    pub fate: Fate,
    pub until: Time,
    /// It catches what a process sends to itself too, which no fault of a real network does.
    pub is_also_local: bool,
}

#[derive(Default)]
pub struct Network {
    pub obstacles: Vec<Obstacle>,
    held: Vec<Packet>,
    /// By sender and receiver: when the last message of each lane arrives.
    pub(super) last_arrival: [[[Time; 2]; IDS]; IDS],
}

/// The sender of administrative requests, which is no process.
pub const OPERATOR: Id = IDS - 1;
const IDS: usize = 32;

pub fn peer_addr(id: Id) -> Addr {
    Addr::from(([10, 0, 0, id as u8], 9000))
}

pub fn client_addr(id: Id) -> Addr {
    Addr::new(peer_addr(id).ip(), 7000)
}

pub fn id_of(addr: Addr) -> Id {
    let IpAddr::V4(ip) = addr.ip() else {
        panic!("nobody was given the address {addr}")
    };
    ip.octets()[3].into()
}

impl World {
    pub fn obstruct(
        &mut self,
        fate: Fate,
        duration: Duration,
        catches: impl Fn(&Packet) -> bool + 'static,
    ) {
        self.obstruct_some(1, fate, duration, catches);
    }

    pub fn obstruct_some(
        &mut self,
        odds: u32,
        fate: Fate,
        duration: Duration,
        catches: impl Fn(&Packet) -> bool + 'static,
    ) {
        self.network.obstacles.push(Obstacle {
            catches: Box::new(catches),
            odds,
            fate,
            until: self.now + duration,
            is_also_local: false,
        });
        self.schedule(duration, Event::ObstacleEnds);
    }

    /// Until the network is healed, new owners get no answer to these requests for a dead log, not
    /// even from their own backups.
    pub fn lose_reads(&mut self, catches: impl Fn(&Read) -> bool + 'static) {
        self.obstruct_reads(1, Fate::Lost, catches);
    }

    /// Until the network is healed, one in `odds` of the requests for a segment's entries meets
    /// this fate. Directories and blocks come as usual, so keys are answered on demand for long.
    pub fn hinder_replays(&mut self, odds: u32, fate: Fate) {
        self.obstruct_reads(odds, fate, |read| matches!(read.part, ReadPart::Entries(_)));
    }

    fn obstruct_reads(&mut self, odds: u32, fate: Fate, catches: impl Fn(&Read) -> bool + 'static) {
        let catches = move |packet: &Packet| matches!(&packet.message, Message::Backup(ToBackup::Read(read)) if catches(read));
        self.network.obstacles.push(Obstacle {
            catches: Box::new(catches),
            odds,
            fate,
            until: Time::NEVER,
            is_also_local: true,
        });
    }

    /// Cuts these processes off from all others, both ways. Clients still reach them.
    pub fn isolate(&mut self, ids: &[Id], duration: Duration) {
        let ids = ids.to_vec();
        self.obstruct(Fate::Lost, duration, move |packet| {
            ids.contains(&packet.from) != ids.contains(&packet.to)
        });
    }

    pub fn heal_network(&mut self) {
        self.network.obstacles.clear();
        self.obstacle_ends();
    }

    pub(super) fn obstacle_ends(&mut self) {
        self.network
            .obstacles
            .retain(|obstacle| self.now < obstacle.until);
        std::mem::take(&mut self.network.held)
            .into_iter()
            .for_each(|packet| self.transmit(Box::new(packet)));
    }

    pub fn transmit(&mut self, packet: Box<Packet>) {
        if let Some(tap) = &mut self.observer.tap {
            tap(&packet.message);
        }
        let latency = self.rng.up_to(self.setup.network_latency);
        let latency = latency
            + self
                .queues
                .link_time(packet.from, &packet.message, self.costs, self.now);
        let is_local = packet.from == packet.to || packet.from.max(packet.to) == OPERATOR;
        let mut obstacles = self
            .network
            .obstacles
            .iter()
            .filter(|obstacle| !is_local || obstacle.is_also_local);
        let obstacle = obstacles
            .find(|obstacle| (obstacle.catches)(&packet) && self.rng.one_in(obstacle.odds));
        match obstacle.map(|obstacle| obstacle.fate) {
            Some(Fate::Lost) => return,
            Some(Fate::Held) => return self.network.held.push(*packet),
            Some(Fate::Delayed(most)) => {
                let delay = self.rng.up_to(most);
                return self.schedule(latency + delay, Event::Packet(packet));
            }
            Some(Fate::Repeated(most)) => {
                let delay = self.rng.up_to(most);
                self.schedule(latency + delay, Event::Packet(packet.clone()));
            }
            None => {}
        }
        let arrival =
            &mut self.network.last_arrival[packet.from][packet.to][packet.message.lane() as usize];
        *arrival = (self.now + latency).max(*arrival);
        let delay = *arrival - self.now;
        self.schedule(delay, Event::Packet(packet));
    }

    pub(super) fn packet_arrives(
        &mut self,
        Packet {
            from,
            to,
            cluster,
            message,
        }: Packet,
    ) {
        if to == OPERATOR {
            return self.observer.operator_receives(message);
        }
        if self.is_running(to) {
            self.deliver(
                self.incarnation(to),
                Input::Message {
                    from: peer_addr(from),
                    cluster,
                    message,
                },
            );
        } else if self.processes[to].has_power && from != OPERATOR && message.lane() == Lane::Urgent
        {
            self.hint(from, to, true);
        }
    }

    /// Tells a process that its connection to a peer has failed, be that true or not.
    pub fn hint(&mut self, told: Id, about: Id, refused: bool) {
        let latency = self.rng.up_to(self.setup.network_latency);
        self.deliver_after(
            latency,
            self.incarnation(told),
            Input::Disconnected {
                peer: peer_addr(about),
                refused,
            },
        );
    }
}
