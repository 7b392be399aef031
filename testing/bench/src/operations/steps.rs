//! The things that are done to the cluster.

use super::survey::{self, await_even, await_whole, is_served, until};
use super::{Operations, Outcome, SIZES, waits};
use crate::harness::{Crew, Keys, block_on};
use anyhow::{Context, Result, ensure};
use scatterback::drain::drain;
use scatterback::flags::word;
use scatterback::local::{Cluster, Role};
use scatterback_protocol::admin::{NodeStatus, Status};
use scatterback_protocol::{LogId, Slot, SlotRange};
use std::time::{Duration, Instant};

const HOT_SLOTS_PER_NODE: usize = 4;
/// The hot slots get this many times the usual rate.
const HEAT: u32 = 4;
/// And at least this many requests a second for each node, or the balancer would rightly ignore
/// them.
const HEAT_PER_NODE_MIN: u32 = 800;
const BUSIEST_MAX: f64 = 1.4;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Step {
    /// Add as many nodes as there were at first
    Grow,
    /// Send most requests to a few slots of one node, until they are spread
    Heat,
    /// Restart every process in turn, with SIGTERM
    Roll,
    /// Drain a node, kill it, and start it again
    Drain,
    /// Kill nodes at random, and start each again
    Crash,
    /// Load as much again into one slot, and move it while all timed requests go to it
    BigSlot,
}

pub struct Operator<'a> {
    pub flags: &'a Operations,
    pub cluster: &'a mut Cluster,
    pub crew: &'a Crew,
    pub keys: &'a Keys,
}

impl Operator<'_> {
    pub(super) fn take(&mut self, step: Step) -> Result<Outcome> {
        let (own_keys, rate) = match step {
            Step::Heat => {
                let least = HEAT_PER_NODE_MIN * self.cluster.nodes().len() as u32;
                (
                    Some(self.hot_keys()?),
                    self.flags.rate.saturating_mul(HEAT).max(least),
                )
            }
            Step::BigSlot => (
                Some(Keys::weighing(
                    "big",
                    self.flags.size,
                    SIZES,
                    vec![Slot::at(0)],
                )),
                self.flags.rate,
            ),
            _ => (None, self.flags.rate),
        };
        own_keys.iter().try_for_each(|keys| self.crew.load(keys))?;
        let (crew, keys, began) = (
            self.crew,
            own_keys.as_ref().unwrap_or(self.keys),
            Instant::now(),
        );
        let work = || {
            let remark = match step {
                Step::Grow => self.grow()?,
                Step::Heat => self.heat()?,
                Step::Roll => self.roll()?,
                Step::Drain => self.drain(fastrand::usize(..self.cluster.nodes().len()))?,
                Step::Crash => self.crash()?,
                // Nothing can even out a slot as large as all the rest.
                Step::BigSlot => {
                    return Ok((
                        self.drain(self.owner(Slot::at(0))?)?,
                        survey::shape(&self.cluster.status()?),
                    ));
                }
            };
            Ok((remark, await_even(self.cluster)?))
        };
        let ((remark, shape), waits) = waits::during(crew, keys, rate, work)?;
        let seconds = (began.elapsed().as_secs_f64() * 10.0).round() / 10.0;
        own_keys.iter().try_for_each(|keys| self.crew.check(keys))?;
        Ok(Outcome {
            step: word(&step),
            seconds,
            shape,
            waits,
            remark,
        })
    }

    fn grow(&mut self) -> Result<String> {
        let added = self
            .cluster
            .add_nodes(&std::env::current_exe()?, self.flags.nodes.into())?;
        Ok(format!("{} nodes added", added.len()))
    }

    fn heat(&mut self) -> Result<String> {
        let mut worst = until(self.cluster, Duration::ZERO, |_, status| {
            Some(survey::busiest(status))
                .filter(|&busiest| busiest > BUSIEST_MAX)
                .context("no node gets hot")
        })?;
        let last = until(self.cluster, Duration::from_secs(3), |_, status| {
            let busiest = survey::busiest(status);
            worst = worst.max(busiest);
            ensure!(
                busiest <= BUSIEST_MAX,
                "a node has {busiest:.2} times the mean of requests"
            );
            Ok(busiest)
        })?;
        Ok(format!(
            "the busiest node went from {worst:.1} to {last:.2} times the mean"
        ))
    }

    fn roll(&mut self) -> Result<String> {
        let mut slowest = Duration::ZERO;
        for process in self.cluster.processes().to_vec() {
            let (name, began) = (&process.name, Instant::now());
            let incarnation = (process.role == Role::Node)
                .then(|| self.incarnation(name))
                .transpose()?;
            let exit = self.cluster.terminate(name)?;
            // etcd ends by raising the signal again.
            ensure!(
                exit.success() || process.role == Role::Store,
                "{name} ended with {exit}"
            );
            match incarnation {
                Some(incarnation) => {
                    slowest = slowest.max(began.elapsed());
                    self.bring_back_without_recovery(name, incarnation)?;
                }
                None => {
                    self.cluster.restart(name)?;
                    until(self.cluster, Duration::from_secs(1), |_, status| {
                        is_served(status)
                    })?;
                }
            }
        }
        let count = self.cluster.processes().len();
        Ok(format!(
            "{count} processes, no recovery; a node took up to {slowest:.1?} to stop"
        ))
    }

    fn drain(&mut self, index: usize) -> Result<String> {
        let (name, began) = (self.cluster.nodes()[index].name.clone(), Instant::now());
        let incarnation = self.incarnation(&name)?;
        drain(self.cluster.admin(), &name, false)?;
        let took = began.elapsed();
        let files = survey::stored_keys(&self.cluster.nodes()[index])?.len();
        ensure!(
            files == 0,
            "{name} was said to be empty, and has {files} replicas"
        );
        self.cluster.kill(&[&name])?;
        self.bring_back_without_recovery(&name, incarnation)?;
        Ok(format!(
            "{name} was empty after {took:.1?}; killing it started no recovery"
        ))
    }

    /// Most crashes come while slots are still moving to the node that came back last.
    fn crash(&mut self) -> Result<String> {
        for _ in 0..self.flags.crashes {
            let name = self.cluster.nodes()[fastrand::usize(..self.cluster.nodes().len())]
                .name
                .clone();
            let incarnation = self.incarnation(&name)?;
            self.cluster.kill(&[&name])?;
            std::thread::sleep(Duration::from_millis(fastrand::u64(..500)));
            self.bring_back(&name, incarnation)?;
            until(self.cluster, Duration::ZERO, |_, status| is_served(status))?;
        }
        Ok(format!("{} crashes", self.flags.crashes))
    }

    fn bring_back_without_recovery(&mut self, name: &str, incarnation: LogId) -> Result<()> {
        self.bring_back(name, incarnation)?;
        let status = await_whole(self.cluster, Duration::ZERO, |_| Ok(()))?;
        ensure!(
            status
                .recoveries
                .iter()
                .all(|recovery| recovery.log != incarnation),
            "{name} had to be recovered"
        );
        Ok(())
    }

    fn bring_back(&mut self, name: &str, incarnation: LogId) -> Result<()> {
        self.cluster.restart(name)?;
        until(self.cluster, Duration::ZERO, |_, status| {
            let node = find(status, name)?;
            ensure!(
                node.member.log != incarnation && node.health.is_some(),
                "{name} has not joined again"
            );
            Ok(())
        })
    }

    fn incarnation(&mut self, name: &str) -> Result<LogId> {
        Ok(find(&self.cluster.status()?, name)?.member.log)
    }

    /// Its place among the nodes.
    fn owner(&self, slot: Slot) -> Result<usize> {
        let addr = block_on(async { Ok(self.crew.connect().await?.owner(slot)) })?;
        self.cluster
            .client_addrs()
            .iter()
            .position(|&node| node == addr)
            .context("the slot has no owner")
    }

    /// In slots that all have one owner now.
    fn hot_keys(&self) -> Result<Keys> {
        let client = block_on(self.crew.connect())?;
        let slots = SlotRange::ALL
            .iter()
            .filter(|&slot| client.owner(slot) == client.owner(Slot::at(0)));
        let slots: Vec<Slot> = slots
            .take(HOT_SLOTS_PER_NODE * self.cluster.nodes().len())
            .collect();
        Ok(Keys::new("hot", 8 * slots.len() as u32, SIZES, slots))
    }
}

fn find<'a>(status: &'a Status, name: &str) -> Result<&'a NodeStatus> {
    let node = status
        .nodes
        .iter()
        .find(|node| node.member.profile.name == name);
    node.with_context(|| format!("{name} is not a member"))
}
