//! Does a round of faults to the cluster, undoes them, and demands that it heals.

use super::disks;
use super::firewall::Firewall;
use super::plan::{Damage, Fault, Strike, Target};
use crate::harness::{Crew, block_on, set_disk_rate};
use anyhow::{Context, Result, anyhow, bail, ensure};
use fastrand::Rng;
use scatterback::local::{Cluster, Role, Settings};
use scatterback_protocol::admin::{AdminReply, AdminRequest, Status};
use scatterback_protocol::map::Duty;
use scatterback_protocol::slot::SLOT_COUNT;
use scatterback_protocol::{LogId, SegmentId};
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::thread::sleep;
use std::time::{Duration, Instant};

const HEALING_TIMEOUT: Duration = Duration::from_secs(30);
const SLOW_DISK_RATE: u64 = 500_000;

pub struct Havoc<'a> {
    pub counts: BTreeMap<&'static str, u32>,
    pub slowest_healing: Duration,
    cluster: &'a mut Cluster,
    firewall: Option<Firewall>,
    began: Instant,
    rng: Rng,
}

impl<'a> Havoc<'a> {
    pub fn new(
        cluster: &'a mut Cluster,
        began: Instant,
        partitions: bool,
        rng: Rng,
    ) -> Result<Havoc<'a>> {
        let firewall = partitions.then(Firewall::install).transpose()?;
        Ok(Havoc {
            counts: BTreeMap::new(),
            slowest_healing: Duration::ZERO,
            cluster,
            firewall,
            began,
            rng,
        })
    }

    pub fn play(&mut self, round: &[Strike]) -> Result<()> {
        for strike in round {
            if let Fault::Kill(target, Damage::Old) = strike.fault {
                self.remember_disk(target)?;
            }
        }
        // An undoing sorts before a fault of the same instant.
        let mut steps: Vec<_> = round
            .iter()
            .flat_map(|s| [(s.from, true, &s.fault), (s.until, false, &s.fault)])
            .collect();
        steps.sort_by_key(|&(at, begins, _)| (at, begins));
        let (start, mut in_force) = (Instant::now(), Vec::new());
        for (at, begins, fault) in steps {
            sleep(start + at - Instant::now());
            self.announce(fault, begins);
            if begins {
                in_force.push(fault);
                self.begin(fault)?;
            } else {
                in_force.retain(|other| !std::ptr::eq(*other, fault));
                self.undo(fault)?;
            }
            if let (Fault::Cut { .. }, Some(firewall)) = (fault, &self.firewall) {
                firewall.enforce(&in_force, self.cluster.processes())?;
            }
        }
        self.await_healing()
    }

    fn begin(&mut self, fault: &Fault) -> Result<()> {
        match *fault {
            Fault::Kill(target, _) => self.cluster.kill(&[self.name(target)]),
            Fault::KillEverything => self.cluster.kill(
                &self
                    .everyone()
                    .map(|target| self.name(target))
                    .collect::<Vec<_>>(),
            ),
            Fault::Pause(target) => self.cluster.pause(&self.name(target)),
            Fault::Stop(target) => self.cluster.ask_to_stop(&self.name(target)),
            Fault::Drain(target) => {
                self.drain(self.name(target), false);
                Ok(())
            }
            Fault::SlowDisk(target) => self.set_disk_rate(target, SLOW_DISK_RATE),
            Fault::Cut { .. } => Ok(()),
        }
    }

    fn undo(&mut self, fault: &Fault) -> Result<()> {
        match *fault {
            Fault::Kill(target, damage) => {
                let disk = &self.cluster.processes()[target].data_dir;
                match damage {
                    Damage::None => {}
                    Damage::Wiped => disks::wipe(disk)?,
                    Damage::Old => disks::replace(disk, &self.old_disk(target))?,
                    Damage::Flipped => disks::flip_bits(disk, &mut self.rng)?,
                }
                self.cluster.restart(&self.name(target))
            }
            Fault::KillEverything => self
                .everyone()
                .try_for_each(|target| self.undo(&Fault::Kill(target, Damage::None))),
            Fault::Pause(target) => self.cluster.resume(&self.name(target)),
            Fault::Stop(target) => {
                self.cluster.kill(&[self.name(target)])?;
                self.cluster.restart(&self.name(target))
            }
            Fault::Drain(target) => {
                self.drain(self.name(target), true);
                Ok(())
            }
            Fault::SlowDisk(target) => self.set_disk_rate(target, Settings::default().disk_rate),
            Fault::Cut { .. } => Ok(()),
        }
    }

    /// Figures come with heartbeats, so the cluster must look whole for longer than one of them.
    ///
    /// The cleaner stages segments all the time, so there may never be a moment without any.
    /// Instead, each segment that is staged by the end of that time must then get its copies.
    fn await_healing(&mut self) -> Result<()> {
        let (undone, steady) = (
            Instant::now(),
            scatterback_protocol::Timing::default().heartbeat() * 5 / 4,
        );
        let (mut last_hurt, mut newest_staged) = (undone, BTreeMap::new());
        loop {
            sleep(Duration::from_millis(50));
            if let Some(death) = self.cluster.unasked_death() {
                bail!(death);
            }
            let is_steady = last_hurt.elapsed() >= steady;
            let status = self.cluster.status();
            let hurt = match status.and_then(|status| self.is_whole(&status).map(|()| status)) {
                Ok(status) if !is_steady => {
                    for (log, (_, newest)) in staged(&status) {
                        let noted = newest_staged.entry(log).or_insert(newest);
                        *noted = newest.max(*noted);
                    }
                    continue;
                }
                Ok(status) => {
                    let mut staged = staged(&status);
                    match staged.find(|(log, (oldest, _))| Some(oldest) <= newest_staged.get(log)) {
                        Some((log, (oldest, _))) => {
                            anyhow!("segment {oldest} of log {log} stays staged")
                        }
                        None => break,
                    }
                }
                Err(hurt) => {
                    last_hurt = Instant::now();
                    hurt
                }
            };
            if undone.elapsed() > HEALING_TIMEOUT {
                return Err(hurt.context(format!(
                    "not whole {HEALING_TIMEOUT:?} after the faults ended"
                )));
            }
        }
        self.slowest_healing = self.slowest_healing.max(last_hurt - undone);
        Ok(())
    }

    fn is_whole(&mut self, status: &Status) -> Result<()> {
        if let Some(node) = status
            .nodes
            .iter()
            .find(|node| node.member.up && node.member.duty != Duty::Full)
        {
            self.drain(node.member.profile.name.clone(), true);
            bail!("{} is {:?}", node.member.profile.name, node.member.duty);
        }
        ensure!(
            status.incomplete.is_empty(),
            "logs are incomplete: {:?}",
            status.incomplete
        );
        for process in self
            .cluster
            .processes()
            .iter()
            .filter(|process| process.role == Role::Node)
        {
            let node = status
                .nodes
                .iter()
                .find(|node| node.member.profile.name == process.name && node.member.up);
            let health = node
                .and_then(|node| node.health)
                .with_context(|| format!("{} is not up", process.name))?;
            let is_copying =
                health.segments_short > 0 || status.slots_moving > 0 && health.is_copying();
            ensure!(
                health.takes_writes && !is_copying && health.slots_waiting == 0,
                "{} has {health:?}",
                process.name
            );
        }
        ensure!(
            status.slots_served == SLOT_COUNT,
            "only {} slots are served",
            status.slots_served
        );
        if let Some(recovery) = status
            .recoveries
            .iter()
            .find(|recovery| recovery.copied.is_none())
        {
            bail!("a recovery has not ended: {recovery:?}");
        }
        Ok(())
    }

    /// An old disk is from this round's start, or from an earlier round's. It is copied in use, so
    /// it is torn too.
    fn remember_disk(&mut self, target: Target) -> Result<()> {
        let old = self.old_disk(target);
        if self.rng.bool() || !old.exists() {
            disks::replace(&old, &self.cluster.processes()[target].data_dir)?;
            sleep(Duration::from_millis(self.rng.u64(..1000)));
        }
        Ok(())
    }

    fn old_disk(&self, target: Target) -> PathBuf {
        self.cluster.processes()[target]
            .data_dir
            .with_extension("old")
    }

    /// With the coordinators in trouble the request may come to nothing, or be heard late.
    fn drain(&mut self, node: String, cancel: bool) {
        let answer = self
            .cluster
            .admin()
            .ask(&AdminRequest::Drain { node, cancel }, Duration::ZERO);
        if !matches!(answer, Ok(AdminReply::Done)) {
            eprintln!("  not done: {answer:?}");
        }
    }

    fn set_disk_rate(&self, target: Target, rate: u64) -> Result<()> {
        let node = self.cluster.processes()[target]
            .client_addr
            .context("only a node has a disk rate")?;
        let crew = Crew::of(self.cluster)?;
        block_on(async { set_disk_rate(&crew.connect().await?, node, rate).await })
    }

    fn name(&self, target: Target) -> String {
        self.cluster.processes()[target].name.clone()
    }

    fn everyone(&self) -> std::ops::Range<Target> {
        0..self.cluster.processes().len()
    }

    fn announce(&mut self, fault: &Fault, begins: bool) {
        let names = |targets: &[Target]| {
            targets
                .iter()
                .map(|&target| self.name(target))
                .collect::<Vec<_>>()
                .join(",")
        };
        let (kind, who) = match fault {
            Fault::Kill(target, Damage::None) => ("kill", self.name(*target)),
            Fault::Kill(target, Damage::Wiped) => ("wiped disk", self.name(*target)),
            Fault::Kill(target, Damage::Old) => ("old disk", self.name(*target)),
            Fault::Kill(target, Damage::Flipped) => ("flipped bits", self.name(*target)),
            Fault::KillEverything => ("kill of everything", String::new()),
            Fault::Pause(target) => ("pause", self.name(*target)),
            Fault::Stop(target) => ("clean stop", self.name(*target)),
            Fault::Drain(target) => ("drain", self.name(*target)),
            Fault::SlowDisk(target) => ("slow disk", self.name(*target)),
            Fault::Cut {
                from,
                to,
                both_ways,
            } => (
                "cut",
                format!(
                    "{} {} {}",
                    names(from),
                    if *both_ways { "<->" } else { "->" },
                    names(to)
                ),
            ),
        };
        *self.counts.entry(kind).or_default() += u32::from(begins);
        let time = scatterback::times::rfc3339(std::time::SystemTime::now(), 3);
        eprintln!(
            "{time} {:8.3} s  {} {kind} {who}",
            self.began.elapsed().as_secs_f64(),
            if begins { "+" } else { "-" }
        );
    }
}

/// Each log's oldest and newest side segment that has yet to get its copies.
fn staged(status: &Status) -> impl Iterator<Item = (LogId, (SegmentId, SegmentId))> {
    let up = status.nodes.iter().filter(|node| node.member.up);
    up.filter_map(|node| Some((node.member.log, node.health?.staged?)))
}
