//! What a local cluster is made of.

use crate::flags::{self, Durability};
use anyhow::ensure;
use clap::ValueEnum;
use scatterback_protocol::{SlotRange, Timing};
use serde::{Deserialize, Serialize};
use std::num::NonZeroUsize;
use std::time::Duration;

const COORDINATORS_MAX: usize = 9;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Settings {
    pub nodes: usize,
    /// Node `i` is on machine `i % machines`. None is a machine each.
    pub machines: Option<usize>,
    /// Machine `j` is in rack `j % racks`, and so are coordinator `j` and the store's member `j`.
    pub racks: Option<NonZeroUsize>,
    /// Rack `k` is in zone `k % zones`.
    pub zones: Option<NonZeroUsize>,
    /// Only the first so many nodes get slots at the start. None is all of them.
    pub masters: Option<usize>,
    pub coordinators: usize,
    /// Node `i` serves clients on this port plus `i`.
    pub base_port: u16,
    pub memory_bytes: u64,
    pub segment_bytes: u64,
    /// Bytes a second for each backup. 0 is no limit.
    pub disk_rate: u64,
    pub disk_seek: Duration,
    pub durability: Durability,
    pub store: StoreKind,
    pub rebalance: bool,
    /// The coordinators' `confirm-disks` is on.
    pub confirm_disks: bool,
    /// It is off. With neither, it has its default.
    pub believe_disks: bool,
    pub absorb: usize,
    pub absorb_rack: bool,
    pub absorb_zone: bool,
    pub allow_flush: bool,
    /// On every port.
    pub tls: bool,
    /// Clients must authenticate.
    pub auth: bool,
    pub failure_timeout: Duration,
    /// Nodes and coordinators act like a build that has no higher feature level.
    pub feature_level_max: Option<u16>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum StoreKind {
    /// One SQLite file
    Embedded,
    /// Five members of the etcd on PATH
    Etcd,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            nodes: 6,
            machines: None,
            racks: None,
            zones: None,
            masters: None,
            coordinators: 3,
            base_port: 7000,
            memory_bytes: 256 << 20,
            segment_bytes: 8 << 20,
            disk_rate: 100_000_000,
            disk_seek: Duration::ZERO,
            durability: Durability::Disk,
            store: StoreKind::Embedded,
            rebalance: true,
            confirm_disks: false,
            believe_disks: false,
            absorb: 2,
            absorb_rack: false,
            absorb_zone: false,
            allow_flush: false,
            tls: false,
            auth: false,
            feature_level_max: None,
            failure_timeout: Timing::default().failure_timeout,
        }
    }
}

impl Settings {
    pub fn machine_count(&self) -> usize {
        self.machines
            .map_or(self.nodes, |machines| machines.min(self.nodes))
    }

    pub fn rack_of(&self, index: usize) -> Option<String> {
        let rack = index % self.racks.or(self.zones)?;
        let zone = self.zones.map(|zones| format!("z{}/", rack % zones));
        Some(format!("{}r{rack}", zone.unwrap_or_default()))
    }

    pub fn master_count(&self) -> usize {
        self.masters.unwrap_or(self.nodes)
    }

    pub fn check(&self) -> anyhow::Result<()> {
        let nodes_max = SlotRange::ALL.count();
        ensure!(
            self.nodes <= nodes_max,
            "--nodes must be at most {nodes_max}"
        );
        ensure!(
            self.machine_count() > 1,
            "--nodes and --machines must be at least 2: a master needs a lease from another machine even to read"
        );
        ensure!(
            (1..=self.nodes).contains(&self.master_count()),
            "--masters must be from 1 to --nodes"
        );
        ensure!(
            (1..=COORDINATORS_MAX).contains(&self.coordinators),
            "--coordinators must be from 1 to {COORDINATORS_MAX}"
        );
        ensure!(
            self.racks.is_none() || self.zones <= self.racks,
            "--zones must be at most --racks"
        );
        let port_max = usize::from(u16::MAX) + 1 - self.nodes;
        ensure!(
            (1..=port_max).contains(&self.base_port.into()),
            "--base-port must be from 1 to {port_max}"
        );
        flags::check_memory(self.memory_bytes, self.segment_bytes)
    }

    /// The first flag that differs, among those that a cluster keeps for incarnation.
    pub fn conflict_with(&self, other: &Settings) -> Option<&'static str> {
        let fixed = [
            ("--nodes", self.nodes == other.nodes),
            ("--machines", self.machine_count() == other.machine_count()),
            ("--masters", self.master_count() == other.master_count()),
            ("--coordinators", self.coordinators == other.coordinators),
            ("--base-port", self.base_port == other.base_port),
            ("--segment-size", self.segment_bytes == other.segment_bytes),
            ("--store", self.store == other.store),
            // etcd remembers its members by their URLs.
            (
                "--tls",
                self.tls == other.tls || self.store != StoreKind::Etcd,
            ),
        ];
        fixed
            .into_iter()
            .find(|(_, same)| !same)
            .map(|(flag, _)| flag)
    }
}
