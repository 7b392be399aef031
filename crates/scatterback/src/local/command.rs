//! `scatterback local up`, `add` and `down`.

use super::cluster::saved_settings;
use super::{
    Cluster, Credentials, DEFAULT_DIR, Process, Progress, Role, Settings, StoreKind, monitoring,
    proxy,
};
use crate::flags::{self, Durability};
use anyhow::ensure;
use clap::{Args, Subcommand};
use indicatif::{ProgressBar, ProgressStyle};
use scatterback_protocol::FeatureLevel;
use scatterback_protocol::{Addr, COPIES};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

#[derive(Subcommand)]
pub enum Command {
    /// Start a cluster, or bring back a stopped one with its data and its settings. In a running
    /// one, start the processes that have ended
    Up(Up),
    /// Add nodes to a running cluster. Slots then move to them by themselves
    Add {
        /// The cluster's folder
        #[arg(long, default_value = DEFAULT_DIR)]
        dir: PathBuf,
        /// How many nodes to add
        #[arg(long, default_value = "1")]
        nodes: NonZeroUsize,
    },
    /// Restart the coordinators and the nodes with this program, one at a time, while the cluster serves.
    /// The proxy comes last, and its clients must connect again
    Restart {
        /// The cluster's folder
        #[arg(long, default_value = DEFAULT_DIR)]
        dir: PathBuf,
    },
    /// Stop a cluster, and keep its data
    Down {
        /// The cluster's folder
        #[arg(long, default_value = DEFAULT_DIR)]
        dir: PathBuf,
    },
}

// The flags are optional rather than defaulted, so that a stopped cluster keeps those that are left
// out.
#[derive(Args)]
pub struct Up {
    /// The folder for the cluster's data and logs
    #[arg(long, default_value = DEFAULT_DIR)]
    dir: PathBuf,
    /// How many nodes [default: 6]
    #[arg(long)]
    nodes: Option<usize>,
    /// Put node i on machine "m<i mod MACHINES>" [default: a machine each]
    #[arg(long)]
    machines: Option<usize>,
    /// Put machine j in rack "r<j mod RACKS>" [default: no racks]
    #[arg(long)]
    racks: Option<NonZeroUsize>,
    /// Put rack k in zone "z<k mod ZONES>". Without --racks, each zone is one rack [default: no zones]
    #[arg(long)]
    zones: Option<NonZeroUsize>,
    /// Give slots at first only to so many nodes; the others start as backups only [default: all]
    #[arg(long)]
    masters: Option<usize>,
    /// How many coordinators [default: 3]
    #[arg(long)]
    coordinators: Option<usize>,
    /// Node i serves clients on 127.0.0.1:(PORT + i) [default: 7000]
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,
    /// The most memory for a node's data and index. It is allocated only as needed [default:
    /// 256MiB]
    #[arg(long, value_name = "SIZE", value_parser = flags::size)]
    memory: Option<u64>,
    /// The size of the pieces into which a node's data is cut to be stored on backups [default:
    /// 8MiB]
    #[arg(long, value_name = "SIZE", value_parser = flags::segment_size)]
    segment_size: Option<u64>,
    /// The limit on a node's disk traffic, in bytes a second of reads and writes together; 0 is no
    /// limit [default: 100MB]
    #[arg(long, value_name = "SIZE", value_parser = flags::disk_rate)]
    disk_rate: Option<u64>,
    /// For hard disks: the time of one seek, which counts against --disk-rate for each read or
    /// write that does not start where the last one ended [default: none]
    #[arg(long, value_name = "TIME", value_parser = flags::disk_seek)]
    disk_seek: Option<Duration>,
    /// What three backups must have done with a write before it is acknowledged [default: disk]
    #[arg(long)]
    durability: Option<Durability>,
    /// Where the coordinators keep their state [default: embedded]
    #[arg(long)]
    store: Option<StoreKind>,
    /// Whether slots move between nodes to even out memory and load. With off, they move only by a
    /// recovery or an operator's command [default: on]
    #[arg(long, value_parser = flags::on_or_off())]
    rebalance: Option<bool>,
    /// Whether keys stay unavailable until you run `scatterback confirm-disks`: after any restart of
    /// all nodes (on), only after a power cut (auto), or never (off) [default: auto]
    #[arg(long)]
    confirm_disks: Option<flags::Choice>,
    /// Keep room for so many of the largest nodes to fail: writes that add data get -OOM once the
    /// other nodes could not hold those nodes' data [default: 2]
    #[arg(long, value_name = "MASTERS")]
    absorb: Option<usize>,
    /// With on, also keep room for any one rack to fail [default: off]
    #[arg(long, value_parser = flags::on_or_off())]
    absorb_rack: Option<bool>,
    /// With on, also keep room for any one zone to fail [default: off]
    #[arg(long, value_parser = flags::on_or_off())]
    absorb_zone: Option<bool>,
    /// How long a node may be silent before it is declared dead [default: 350ms]
    #[arg(long, value_name = "TIME", value_parser = flags::failure_timeout)]
    failure_timeout: Option<Duration>,
    /// Act like an older build, which knows no formats above this feature level, until the cluster
    /// next stops
    #[arg(long, value_name = "LEVEL", value_parser = flags::feature_level)]
    feature_level_max: Option<FeatureLevel>,
    /// Let clients use FLUSHALL and FLUSHDB, until the cluster next stops
    #[arg(long)]
    allow_flush: bool,
    /// Make certificates, and use TLS on every port from now on
    #[arg(long)]
    tls: bool,
    /// Make the users read-only, read-write and admin, and have clients authenticate from now on
    #[arg(long)]
    auth: bool,
    /// Return once every slot is served, and leave the cluster running
    #[arg(long)]
    detach: bool,
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        scatterback_runtime::raise_file_limit();
        match self {
            Command::Up(up) => up.run(),
            Command::Add { dir, nodes } => add(&dir, nodes.get()),
            Command::Restart { dir } => restart(&dir),
            Command::Down { dir } => down(&dir),
        }
    }
}

impl Up {
    fn run(self) -> anyhow::Result<()> {
        if let Ok(mut cluster) = Cluster::attach(&self.dir) {
            let revived = self.revive(&mut cluster);
            cluster.detach();
            return revived;
        }
        let interrupted = Arc::new(AtomicBool::new(false));
        for signal in [SIGINT, SIGTERM, SIGHUP] {
            signal_hook::flag::register(signal, interrupted.clone())?;
        }
        let is_interrupted = || interrupted.load(Ordering::Relaxed);
        let saved = saved_settings(&self.dir)?;
        let verb = if saved.is_some() {
            "Restarting"
        } else {
            "Starting"
        };
        let settings = self.settings(saved.unwrap_or_default());

        let began = Instant::now();
        let bar = ProgressBar::new(2 * settings.nodes as u64)
            .with_prefix(verb)
            .with_message("processes");
        bar.set_style(ProgressStyle::with_template(
            "{prefix} {bar:24} {wide_msg}",
        )?);
        let mut cluster = Cluster::launch(&std::env::current_exe()?, &self.dir, &settings)
            .inspect_err(|_| bar.finish_and_clear())?;
        let mut last = Progress::default();
        let ready = cluster.wait_until_ready(|progress| {
            bar.set_position((progress.nodes_up + progress.nodes_ready) as u64);
            bar.set_message(progress.to_string());
            last.clone_from(progress);
            ensure!(!is_interrupted(), "interrupted");
            ensure!(!progress.awaits_confirmation, "the disks are not confirmed");
            Ok(())
        });
        bar.finish_and_clear();
        match ready {
            Ok(()) => {
                let proxy = self.start_companions(&cluster, &settings)?;
                self.greet(&cluster, &settings, proxy, began.elapsed());
            }
            // Only a running cluster can say what is missing, and be told to do without it.
            Err(_)
                if (last.awaits_confirmation || !last.incomplete_logs.is_empty())
                    && !is_interrupted() =>
            {
                self.start_companions(&cluster, &settings)?;
                let remedy = match last.awaits_confirmation {
                    true => "if the disks are intact, run `scatterback confirm-disks",
                    false => "see `scatterback status",
                };
                let problem = format!("some keys stay unavailable: {remedy}{}`", self.dir_flag());
                if self.detach {
                    cluster.detach();
                    anyhow::bail!("the cluster is running, but {problem}");
                }
                eprintln!("warning: {problem}");
            }
            Err(error) => return cluster.stop().and(Err(error)),
        }
        if self.detach {
            cluster.detach();
            return Ok(());
        }
        attend(cluster, is_interrupted)
    }

    /// The processes that come back keep their command lines, so no setting can change.
    fn revive(&self, cluster: &mut Cluster) -> anyhow::Result<()> {
        let saved = cluster.settings().clone();
        let wanted = Settings {
            feature_level_max: (self.feature_level_max.map(|it| it.0)).or(saved.feature_level_max),
            allow_flush: self.allow_flush || saved.allow_flush,
            ..self.settings(saved.clone())
        };
        let stop = format!("`scatterback local down{}` stops it", self.dir_flag());
        let dir = cluster.dir().display().to_string();
        ensure!(
            wanted == saved,
            "a cluster is running in {dir}, with other settings: leave the flags out to start what has ended, or {stop}"
        );
        ensure!(
            revive(cluster)? > 0,
            "a cluster is running in {dir}: {stop}"
        );
        Ok(())
    }

    /// Starts the proxy and prepares for Prometheus. Returns the proxy's address.
    fn start_companions(
        &self,
        cluster: &Cluster,
        settings: &Settings,
    ) -> anyhow::Result<Option<Addr>> {
        let is_port_given =
            self.base_port.is_some() || settings.base_port != Settings::default().base_port;
        let proxy = proxy::start(cluster, settings, is_port_given);
        let proxy = proxy.inspect_err(|error| eprintln!("warning: there is no proxy: {error:#}"));
        monitoring::write_scrape_config(cluster)?;
        Ok(proxy.ok())
    }

    fn settings(&self, base: Settings) -> Settings {
        Settings {
            nodes: self.nodes.unwrap_or(base.nodes),
            machines: self.machines.or(base.machines),
            racks: self.racks.or(base.racks),
            zones: self.zones.or(base.zones),
            masters: self.masters.or(base.masters),
            coordinators: self.coordinators.unwrap_or(base.coordinators),
            base_port: self.base_port.unwrap_or(base.base_port),
            memory_bytes: self.memory.unwrap_or(base.memory_bytes),
            segment_bytes: self.segment_size.unwrap_or(base.segment_bytes),
            disk_rate: self.disk_rate.unwrap_or(base.disk_rate),
            disk_seek: self.disk_seek.unwrap_or(base.disk_seek),
            durability: self.durability.unwrap_or(base.durability),
            store: self.store.unwrap_or(base.store),
            rebalance: self.rebalance.unwrap_or(base.rebalance),
            confirm_disks: (self.confirm_disks)
                .map_or(base.confirm_disks, |it| it == flags::Choice::On),
            believe_disks: (self.confirm_disks)
                .map_or(base.believe_disks, |it| it == flags::Choice::Off),
            absorb: self.absorb.unwrap_or(base.absorb),
            absorb_rack: self.absorb_rack.unwrap_or(base.absorb_rack),
            absorb_zone: self.absorb_zone.unwrap_or(base.absorb_zone),
            feature_level_max: self.feature_level_max.map(|level| level.0),
            allow_flush: self.allow_flush,
            tls: self.tls || base.tls,
            auth: self.auth || base.auth,
            failure_timeout: self.failure_timeout.unwrap_or(base.failure_timeout),
        }
    }

    fn greet(&self, cluster: &Cluster, settings: &Settings, proxy: Option<Addr>, took: Duration) {
        let (nodes, port, dir_flag) = (settings.nodes, settings.base_port, self.dir_flag());
        let ports = format!("{port}-{}", usize::from(port) + nodes - 1);
        // After `cargo run` the program is not on the PATH.
        let program = PathBuf::from(std::env::args_os().next().unwrap_or_default());
        let program = program.display();
        let at = proxy.map(|addr| format!(" at {addr}")).unwrap_or_default();
        println!(
            "Ready{at} after {:.1} s. Nodes: {nodes}, on 127.0.0.1:{ports}.\n",
            took.as_secs_f64()
        );
        if let Some(proxy) = proxy {
            println!(
                "  Connect  {}",
                self.redis_cli(&format!("-p {}", proxy.port()), settings)
            );
        }
        println!("  Page     {}", cluster.page_urls()[0]);
        println!(
            "  Cluster  {}",
            self.redis_cli(&format!("-c -p {port}"), settings)
        );
        println!("  Watch    {program} status{dir_flag} --watch");
        let scrape_config = self.dir.join(monitoring::SCRAPE_CONFIG);
        println!(
            "  Metrics  prometheus --config.file {}",
            scrape_config.display()
        );
        println!("  Logs     {}", self.dir.join("logs").display());
        match self.detach {
            true => println!("  Stop     {program} local down{dir_flag}"),
            false => println!("  Stop     Ctrl-C"),
        }
        if settings.machine_count() <= COPIES {
            println!(
                "\nIt refuses writes: each needs a master and {COPIES} backups, all on different machines."
            );
        }
    }

    fn redis_cli(&self, target: &str, settings: &Settings) -> String {
        let credentials = Credentials(&self.dir);
        let mut line = format!("redis-cli {target}");
        if settings.tls {
            line += &format!(
                " --tls --cacert {}",
                credentials.client_authority().display()
            );
        }
        if settings.auth {
            line = format!(
                "REDISCLI_AUTH=$(cat {}) {line} --user admin",
                credentials.password_file("admin").display()
            );
        }
        line
    }

    fn dir_flag(&self) -> String {
        if self.dir == Path::new(DEFAULT_DIR) {
            String::new()
        } else {
            format!(" --dir {}", self.dir.display())
        }
    }
}

/// Stays in the foreground, and tells of processes that end.
fn attend(mut cluster: Cluster, is_interrupted: impl Fn() -> bool) -> anyhow::Result<()> {
    while !is_interrupted() && !cluster.has_ended() {
        match cluster.unasked_death() {
            Some(death) => eprintln!(
                "{death}. `scatterback local up --dir {}` starts whatever has ended",
                cluster.dir().display()
            ),
            None => std::thread::sleep(Duration::from_millis(100)),
        }
    }
    let dir = cluster.dir().to_owned();
    cluster.stop()?;
    println!("Stopped. The data stays in {}.", dir.display());
    Ok(())
}

fn add(dir: &Path, count: usize) -> anyhow::Result<()> {
    let mut cluster = Cluster::attach(dir)?;
    for node in cluster.add_nodes(&std::env::current_exe()?, count)? {
        node.client_addr
            .inspect(|addr| println!("{} has joined, on {addr}.", node.name));
    }
    monitoring::write_scrape_config(&cluster)?;
    cluster.detach();
    Ok(())
}

/// Starts whatever has ended, and returns how many processes that is.
fn revive(cluster: &mut Cluster) -> anyhow::Result<usize> {
    let mut names = cluster.revive()?;
    names.extend(proxy::revive(cluster.dir())?);
    (names.iter()).for_each(|name| println!("{name} had ended, and is running again."));
    Ok(names.len())
}

fn restart(dir: &Path) -> anyhow::Result<()> {
    let (mut cluster, program) = (Cluster::attach(dir)?, std::env::current_exe()?);
    let processes = proxy::with_proxy(dir, cluster.processes().to_vec());
    let with = |role| processes.iter().filter(move |it| it.role == role);
    let mut in_order = [Role::Coordinator, Role::Node, Role::Proxy]
        .into_iter()
        .flat_map(with);
    let revived = revive(&mut cluster);
    let roll = |process: &Process| {
        let began = Instant::now();
        match process.role {
            Role::Proxy => proxy::restart(dir, process.clone(), &program)?,
            _ => cluster.roll(&process.name, &program)?,
        }
        println!(
            "{} has restarted, in {:.1?}.",
            process.name,
            began.elapsed()
        );
        Ok(())
    };
    let rolled = revived.and_then(|_| in_order.try_for_each(roll));
    // After an error too, or the processes that it has started would end with it.
    cluster.detach();
    rolled
}

fn down(dir: &Path) -> anyhow::Result<()> {
    match super::stop_in(dir)? {
        0 => println!("The cluster in {} is not running.", dir.display()),
        count => println!(
            "Stopped {count} processes. The data stays in {}.",
            dir.display()
        ),
    }
    Ok(())
}
