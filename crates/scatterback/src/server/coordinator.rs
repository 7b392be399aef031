//! `scatterback coordinator`

use super::{Common, page, random_seed};
use crate::flags;
use clap::{ArgGroup, Args};
use scatterback_coordinator::{Config, ConfirmDisks, Coordinator, Record};
use scatterback_metastore::StoreTls;
use scatterback_metastore::{ChildStore, Etcd, Surveyor};
use scatterback_names::{Host, first_addresses};
use scatterback_protocol::store::Store;
use scatterback_runtime::{DataDir, Driver, Inspector};
use std::net::IpAddr;
use std::num::NonZeroUsize;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

const SURVEY_PAUSE: Duration = Duration::from_secs(1);

#[derive(Args)]
#[command(group(ArgGroup::new("store").required(true).args(["etcd", "store_file"])))]
pub struct Flags {
    #[command(flatten)]
    common: Common,
    /// The name by which proxies can tell this cluster from others. Give every coordinator the same
    /// [default: the name that it has, if any]
    #[arg(long, value_name = "NAME", value_parser = flags::cluster_name)]
    cluster_name: Option<String>,
    /// Keep the cluster's state in etcd, whose members listen for clients at these addresses
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT,...")]
    etcd: Vec<Host>,
    /// Keep the cluster's state in this SQLite file instead. All coordinators must then be on one
    /// machine
    #[arg(long, value_name = "FILE")]
    store_file: Option<PathBuf>,
    /// A new cluster assigns its slots once so many nodes have joined
    #[arg(long, value_name = "COUNT")]
    initial_nodes: NonZeroUsize,
    /// Keep room for so many of the largest nodes to fail: writes that add data get -OOM once the
    /// other nodes could not hold those nodes' data
    #[arg(long, value_name = "MASTERS", default_value = "2")]
    absorb: usize,
    /// With on, also keep room for any one rack to fail
    #[arg(long, default_value = "off", value_parser = flags::on_or_off(), action = clap::ArgAction::Set)]
    absorb_rack: bool,
    /// With on, also keep room for any one zone to fail. With three zones, that is a third of the memory
    #[arg(long, default_value = "off", value_parser = flags::on_or_off(), action = clap::ArgAction::Set)]
    absorb_zone: bool,
    /// The racks of coordinators and store members whose hosts run no node, for `status`
    #[arg(long, value_delimiter = ',', value_name = "HOST=RACK,...", value_parser = host_rack)]
    host_racks: Vec<(Host, String)>,
    /// Whether slots move between nodes to even out memory and load. With off, they move only off
    /// nodes that die, stop or are drained
    #[arg(long, default_value = "on", value_parser = flags::on_or_off(), action = clap::ArgAction::Set)]
    rebalance: bool,
    /// If a master dies and all the backups of its newest writes have restarted, whether its keys
    /// stay unavailable until an operator runs `scatterback confirm-disks`. With auto they do
    /// unless a disk is proven whole, which it cannot be after a power cut
    #[arg(long, default_value = "auto")]
    confirm_disks: flags::Choice,
    /// After an upgrade, the feature level rises once every node and coordinator has run the new
    /// release for so long. That ends the time for a rollback. With never on any coordinator, it
    /// waits for `scatterback raise-feature-level`
    #[arg(long, value_name = "TIME|never", default_value = "24h", value_parser = flags::time_or_never)]
    raise_level_after: flags::TimeOrNever,
    /// A folder to lock against a second copy of this process. Nothing is kept there
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    #[command(flatten)]
    page: page::Options,
}

pub fn run(flags: Flags) -> anyhow::Result<()> {
    let common = &flags.common;
    let (name, addr, timing) = (common.name(), common.public_peer_addr()?, common.timing());
    let _lock = flags.data_dir.as_deref().map(DataDir::lock).transpose()?;
    let mut surveyor = None;
    let store: Box<dyn Store> = match flags.store_file {
        Some(path) => {
            // This path names our program even after an upgrade has replaced its file.
            let mut command = Command::new("/proc/self/exe");
            command.arg0("scatterback").arg("store-file").arg(path);
            Box::new(ChildStore::new(command))
        }
        None => {
            let tls = common.tls_dir.as_deref().map(StoreTls::load).transpose()?;
            first_addresses(&flags.etcd);
            let etcd =
                Etcd::new(flags.etcd, timing, tls.as_ref()).beginning_with(Record::may_be_first);
            surveyor = Some(etcd.surveyor());
            Box::new(etcd)
        }
    };
    let coordinator = Coordinator::new(Config {
        name: name.clone(),
        addr,
        cluster_name: flags.cluster_name,
        initial_nodes: flags.initial_nodes.get(),
        absorb: flags.absorb,
        absorb_rack: flags.absorb_rack,
        absorb_zone: flags.absorb_zone,
        host_racks: (flags.host_racks.into_iter())
            .filter_map(|(host, rack)| Some((first_addresses(&[host]).first()?.ip(), rack)))
            .collect(),
        feature_levels: common.feature_levels(),
        raise_level_after: flags.raise_level_after,
        rebalance: flags.rebalance,
        boot_id: super::node::boot_id().unwrap_or_else(random_seed),
        confirm_disks: match flags.confirm_disks {
            flags::Choice::Auto => ConfirmDisks::InDoubt,
            flags::Choice::On => ConfirmDisks::Always,
            flags::Choice::Off => ConfirmDisks::Never,
        },
        timing,
        seed: random_seed(),
    });
    let driver = Driver::new(coordinator, common.peer_addr, addr, timing)?
        .with_store(store)?
        .with_signals()?;
    let tls = common.peer_tls()?;
    let mut driver = driver
        .with_datagrams(common.peer_addr, addr, tls.as_ref())
        .with_pulse((common.peer_addr, addr), tls.as_ref(), false)
        .with_tls(tls.clone(), None);
    let site = flags.page.start(common, addr, tls)?;
    let snapshot = |it: &mut Coordinator| (it.status(), it.store_status());
    (common.monitor).start(common.tls_dir.clone(), &mut driver, snapshot, site)?;
    if let Some(surveyor) = surveyor {
        let inspector = driver.inspector();
        std::thread::Builder::new()
            .name("survey".into())
            .spawn(move || survey_store(&surveyor, &inspector))?;
    }
    tracing::info!(name, peer_addr = %addr, "coordinator started");
    Ok(driver.run().map(drop)?)
}

fn host_rack(text: &str) -> Result<(Host, String), String> {
    let (host, rack) = text.split_once('=').ok_or("expected HOST=RACK")?;
    let addr = host
        .parse::<IpAddr>()
        .map(|ip| Host::Address((ip, 1).into()));
    Ok((addr.or_else(|_| format!("{host}:1").parse())?, rack.into()))
}

/// Keeps the coordinator told how the store's members are.
fn survey_store(surveyor: &Surveyor, coordinator: &Inspector<Coordinator>) {
    loop {
        let members = surveyor.survey();
        coordinator.ask(SURVEY_PAUSE, |it| it.store_surveyed(members));
        std::thread::sleep(SURVEY_PAUSE);
    }
}
