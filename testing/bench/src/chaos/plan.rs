//! Draws rounds of faults, all within what Scatterback promises to survive.
//!
//! The cluster must be whole again before the next round. Disks are damaged on the same two nodes
//! (and one member of the store) throughout: a flipped bit can lie unnoticed for long, and three
//! such disks could hold all the copies of a segment.

use fastrand::Rng;
use scatterback::local::{Process, Role};
use std::time::Duration;

/// An index into the cluster's processes.
pub type Target = usize;

#[derive(Clone, Debug, PartialEq)]
pub enum Fault {
    Kill(Target, Damage),
    /// All at the same instant.
    KillEverything,
    Pause(Target),
    /// SIGTERM, on which a node hands its slots over. It is killed if it has not ended when the
    /// fault does.
    Stop(Target),
    /// An operator begins to empty the node, and thinks better of it.
    Drain(Target),
    SlowDisk(Target),
    /// Drops packets from any of the first to any of the second, and if `both_ways` the reverse
    /// too.
    Cut {
        from: Vec<Target>,
        to: Vec<Target>,
        both_ways: bool,
    },
}

/// What a killed process finds on its disk when it starts again.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Damage {
    None,
    Wiped,
    Old,
    Flipped,
}

/// A fault, and when it begins and is undone, from the start of its round.
#[derive(Clone, Debug, PartialEq)]
pub struct Strike {
    pub fault: Fault,
    pub from: Duration,
    pub until: Duration,
}

pub struct Planner {
    nodes: Vec<Target>,
    coordinators: Vec<Target>,
    stores: Vec<Target>,
    bad_disks: Vec<Target>,
    partitions: bool,
    rng: Rng,
}

impl Planner {
    pub fn new(processes: &[Process], partitions: bool, mut rng: Rng) -> Planner {
        let with = |role| {
            (0..processes.len())
                .filter(|&index| processes[index].role == role)
                .collect::<Vec<_>>()
        };
        let (nodes, coordinators, stores) =
            (with(Role::Node), with(Role::Coordinator), with(Role::Store));
        let mut bad_disks = rng.choose_multiple(nodes.iter().copied(), 2);
        bad_disks.extend(rng.choice(&stores));
        Planner {
            nodes,
            coordinators,
            stores,
            bad_disks,
            partitions,
            rng,
        }
    }

    pub fn next_round(&mut self) -> Vec<Strike> {
        match self.rng.u32(..23) {
            0 => vec![self.strike(Fault::KillEverything, Duration::ZERO)],
            1 => self.without_coordinators(),
            2 => self.rolling(),
            3 => self.flapping(),
            4..=6 => self.together(self.bad_disks[..2].to_vec()),
            7..=9 => self.zombie(),
            10..=13 => {
                let target = self.anyone();
                self.together(vec![target])
            }
            _ => {
                let mut targets = vec![self.pick_node(), self.anyone()];
                targets.dedup();
                self.together(targets)
            }
        }
    }

    /// The later ones come at the same instant, or in the middle of the first's recovery.
    fn together(&mut self, targets: Vec<Target>) -> Vec<Strike> {
        let gap = if self.rng.u32(..3) == 0 {
            Duration::ZERO
        } else {
            self.between(5, 700)
        };
        let strike = |(index, target)| {
            let fault = self.fault_for(target);
            self.strike(fault, gap * index)
        };
        (0..).zip(targets).map(strike).collect()
    }

    /// Every coordinator is out of action, and meanwhile a node fails.
    fn without_coordinators(&mut self) -> Vec<Strike> {
        let node = self.pick_node();
        self.together([&self.coordinators[..], &[node]].concat())
    }

    /// A master lives on while another is given its keys.
    fn zombie(&mut self) -> Vec<Strike> {
        let node = self.pick_node();
        let others = self
            .nodes
            .iter()
            .chain(&self.coordinators)
            .copied()
            .filter(|&other| other != node);
        let cut = Fault::Cut {
            from: vec![node],
            to: others.collect(),
            both_ways: true,
        };
        let fault = if self.partitions && self.rng.u32(..3) > 0 {
            cut
        } else {
            Fault::Pause(node)
        };
        vec![Strike {
            fault,
            from: Duration::ZERO,
            until: self.between(700, 2500),
        }]
    }

    /// Nodes are killed in turn, each restarted as the next dies, with no time for their recoveries
    /// to end.
    fn rolling(&mut self) -> Vec<Strike> {
        let gap = self.between(100, 1000);
        let mut nodes = self.nodes.clone();
        self.rng.shuffle(&mut nodes);
        let strike = |(index, node)| Strike {
            fault: Fault::Kill(node, Damage::None),
            from: gap * index,
            until: gap * (index + 1),
        };
        (0..5).zip(nodes).map(strike).collect()
    }

    /// One process stops again and again, each time for about as long as it takes to be declared
    /// dead.
    fn flapping(&mut self) -> Vec<Strike> {
        let (target, mut until) = (self.anyone(), Duration::ZERO);
        let strike = |_| {
            let from = until + self.between(10, 300);
            until = from + self.between(100, 600);
            Strike {
                fault: Fault::Pause(target),
                from,
                until,
            }
        };
        (0..6).map(strike).collect()
    }

    fn fault_for(&mut self, target: Target) -> Fault {
        if self.bad_disks.contains(&target) && self.rng.u32(..3) > 0 {
            // etcd cannot start on damaged files, and its members are repaired by hand.
            let kinds = if self.stores.contains(&target) { 2 } else { 3 };
            return Fault::Kill(
                target,
                [Damage::Wiped, Damage::Old, Damage::Flipped][self.rng.usize(..kinds)],
            );
        }
        match self.rng.u32(..14) {
            0 if self.nodes.contains(&target) => Fault::SlowDisk(target),
            1..=3 if self.partitions && !self.stores.contains(&target) => self.cut(target),
            4..=6 => Fault::Pause(target),
            7..=8 => Fault::Stop(target),
            9..=10 if self.nodes.contains(&target) => Fault::Drain(target),
            _ => Fault::Kill(target, Damage::None),
        }
    }

    /// From everyone, from the coordinators, or from about half of the others; one way or both.
    fn cut(&mut self, target: Target) -> Fault {
        let mut others = [&self.nodes[..], &self.coordinators].concat();
        match self.rng.u32(..4) {
            0 => others.retain(|_| self.rng.bool()),
            1 => others.clone_from(&self.coordinators),
            _ => {}
        }
        others.retain(|&other| other != target);
        let (from, to) = if self.rng.bool() {
            (vec![target], others)
        } else {
            (others, vec![target])
        };
        Fault::Cut {
            from,
            to,
            both_ways: self.rng.bool(),
        }
    }

    /// From too short to be noticed, to long enough for a whole recovery.
    fn strike(&mut self, fault: Fault, from: Duration) -> Strike {
        let length = if self.rng.u32(..3) == 0 {
            self.between(20, 500)
        } else {
            self.between(300, 3000)
        };
        Strike {
            fault,
            from,
            until: from + length,
        }
    }

    fn anyone(&mut self) -> Target {
        let all = [
            &self.nodes[..],
            &self.coordinators,
            &self.coordinators,
            &self.stores,
        ]
        .concat();
        all[self.rng.usize(..all.len())]
    }

    fn pick_node(&mut self) -> Target {
        self.nodes[self.rng.usize(..self.nodes.len())]
    }

    /// Each doubling is equally likely.
    fn between(&mut self, least_ms: u32, most_ms: u32) -> Duration {
        let (least, most) = (f64::from(least_ms), f64::from(most_ms));
        Duration::from_millis((least * (most / least).powf(self.rng.f64())) as u64)
    }
}
