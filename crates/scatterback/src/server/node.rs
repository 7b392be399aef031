//! `scatterback node`

use super::threads::{self, Threads};
use super::{Common, container, hostname, public_addr, random_seed, watcher};
use crate::flags::{self, Durability};
use crate::users;
use clap::Args;
use clap::builder::NonEmptyStringValueParser;
use scatterback_commands::{TimeLimit, User, jobs};
use scatterback_names::{Host, addresses, first_addresses};
use scatterback_node::{Config, Node};
use scatterback_probes::Stopwatch;
use scatterback_protocol::exit::Watch;
use scatterback_protocol::map::Profile;
use scatterback_protocol::{Addr, Time, Timing, disk};
use scatterback_runtime::crowding::{self, Yielding};
use scatterback_runtime::spin::{self, Spin};
use scatterback_runtime::tls::Acceptor;
use scatterback_runtime::{
    Cores, DataDir, Driver, Inspector, Live, Notes, ReplicationThread, Shared, allocator, clock,
    hardware, keeper,
};
use scatterback_workers::{self as workers, Limits, Pace};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::task::Wake;
use std::time::Duration;

const NEWS_PAUSE: Duration = Duration::from_millis(250);
/// The least that `--job-memory` is by default. A union of a million members takes about half of that.
const JOB_BYTES_MIN: u64 = 512 << 20;
/// It is at least as much as `--memory` up to this, which is enough for five million.
const JOB_BYTES_AMPLE: u64 = 2 << 30;

/// Lets a job's thread give the node a turn.
struct JobWaker(Arc<OnceLock<Inspector<Node>>>);

impl Wake for JobWaker {
    fn wake(self: Arc<Self>) {
        self.0.wait().wake();
    }
}

#[derive(Args)]
pub struct Flags {
    #[command(flatten)]
    common: Common,
    /// The name of this node's machine. Nodes on one machine may fail together, so they never back
    /// each other up. Without this, containers that share a kernel are one machine, and a virtual
    /// machine needs --rack to serve beyond loopback [default: the hostname]
    #[arg(long, value_parser = NonEmptyStringValueParser::new())]
    machine: Option<String>,
    /// The name of this machine's rack, or ZONE/RACK if the racks are in zones. A master and its three
    /// backups are put in as many different zones and racks as possible
    #[arg(long, value_parser = NonEmptyStringValueParser::new())]
    rack: Option<String>,
    /// Where to listen for clients
    #[arg(long, value_name = "HOST:PORT", value_parser = flags::address)]
    client_addr: Addr,
    /// The address that clients are told to call, if that differs from --client-addr
    #[arg(long, value_name = "HOST:PORT", value_parser = flags::address)]
    advertise_client_addr: Option<Addr>,
    /// The coordinators' peer addresses
    #[arg(
        long,
        required = true,
        value_delimiter = ',',
        value_name = "HOST:PORT,..."
    )]
    coordinators: Vec<Host>,
    /// The folder in which this node keeps backup copies (replicas) of other nodes' data
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// The most memory for a node's data and index. It is allocated only as needed
    #[arg(long, value_name = "SIZE", default_value = "256MiB", value_parser = flags::size)]
    memory: u64,
    /// The size of the pieces into which a node's data is cut to be stored on backups
    #[arg(long, value_name = "SIZE", default_value = "8MiB", value_parser = flags::segment_size)]
    segment_size: u64,
    /// The limit on a node's disk traffic, in bytes a second of reads and writes together; 0 is no
    /// limit
    #[arg(long, value_name = "SIZE", default_value = "100MB", value_parser = flags::disk_rate)]
    disk_rate: u64,
    /// For hard disks: the time of one seek, which counts against --disk-rate for each read or
    /// write that does not start where the last one ended
    #[arg(long, value_name = "TIME", default_value = "0s", value_parser = flags::disk_seek)]
    disk_seek: Duration,
    /// What three backups must have done with a write before it is acknowledged
    #[arg(long, default_value = "disk")]
    durability: Durability,
    /// The time in which this node reads all its replicas once, to check them for damage
    #[arg(long, value_name = "TIME", default_value = "10m", value_parser = flags::time)]
    scrub_interval: Duration,
    /// How long to wait for a dead backup to return, before a segment that has two copies left is
    /// copied again
    #[arg(long, value_name = "TIME", default_value = "15s", value_parser = flags::time)]
    repair_delay: Duration,
    /// The processor time after which a request must leave the serving thread, however little work it
    /// has been charged; 0s is no limit
    #[arg(long, value_name = "TIME", default_value = "150ms", value_parser = flags::time)]
    request_time_limit: Duration,
    /// The processor time after which a long request is refused, without effect; 0s is no limit
    #[arg(long, value_name = "TIME", default_value = "60s", value_parser = flags::time)]
    job_time: Duration,
    /// The most memory for all long requests together, besides --memory. It is allocated only while
    /// they run [default: as much as --memory, from 512MiB up to 2GiB, or 1/16 of it if that is more]
    #[arg(long, value_name = "SIZE", value_parser = flags::job_memory)]
    job_memory: Option<u64>,
    /// Start as a backup only. The node takes no slots until some master dies, or the last node
    /// that started with slots leaves
    #[arg(long)]
    start_empty: bool,
    /// Let clients use FLUSHALL and FLUSHDB
    #[arg(long)]
    allow_flush: bool,
    #[command(flatten)]
    threads: threads::Flags,
    /// Do not start the watcher, a small process that reports this node's exit at once. After a
    /// crash, the node's keys then wait until its lease has run out
    #[arg(long)]
    no_watcher: bool,
    /// Give way to other processes, such as clients and coordinators, except while taking over
    /// slots. Send no pulse, and half as many beats. This is for test machines that run many nodes on each core
    // A node that is woken then pushes no client or coordinator off its core, and it sends no pulses, which among 1,000
    // nodes on 32 cores take a tenth of the machine. It is off because a silent node is then missed after 350 ms and not
    // 50, and because its requests wait behind any other busy process. Turn it on only where nodes far outnumber cores,
    // as `local up` does (journal/upkeep.md, journal/pulse.md, journal/bugs/thousand-on-one-machine.md).
    #[arg(long)]
    yield_cpu: bool,
    /// While the machine is busy, let messages gather for this long before each turn. This is for test
    /// machines that run many nodes on each core
    // It is off because it adds that time to each hop of a request. Among 100 busy nodes on 32 cores it
    // shortens their waits severalfold (journal/where-requests-wait.md).
    #[arg(long, value_name = "TIME", default_value = "0s", value_parser = nap)]
    nap: Duration,
    /// Clients must authenticate as one of these users. `scatterback add-user` writes the file
    #[arg(long, value_name = "FILE")]
    users_file: Option<PathBuf>,
    /// Leave the client port without TLS in spite of --tls-dir, so that passwords and data can be
    /// overheard
    #[arg(long)]
    plain_clients: bool,
}

impl Flags {
    /// Refuses settings that cannot work together on any machine.
    pub fn check(&self) -> anyhow::Result<()> {
        flags::check_memory(self.memory, self.segment_size)
    }

    /// Two guests see the same whether they share a host or not, so only their operator can say which fail
    /// together. Nodes on loopback share a kernel, and are one machine by that.
    fn check_domains(&self, peer_addr: Addr, is_bare_metal: bool) -> anyhow::Result<()> {
        anyhow::ensure!(
            self.machine.is_some()
                || self.rack.is_some()
                || is_bare_metal
                || peer_addr.ip().is_loopback(),
            "this may be a virtual machine, whose host could get all copies of a write: name that host with \
             --machine, or its rack or zone with --rack; in a cluster's description, give [machines], [racks] \
             or separate-machines = true"
        );
        Ok(())
    }
}

pub fn run(flags: Flags) -> anyhow::Result<()> {
    let common = &flags.common;
    flags.check()?;
    scatterback_runtime::check_hang_ups()?;
    let has_users = flags.users_file.is_some();
    flags::check_exposure(
        flags.client_addr,
        has_users || common.allow_unauthenticated,
        "--users-file",
    )?;
    let inspector = Arc::new(OnceLock::new());
    let follow = |path| {
        let inspector = inspector.clone();
        users::follow(path, move |users| pass_on_users(users, inspector.wait()))
    };
    let live_users = flags.users_file.as_deref().map(follow).transpose()?;
    let users = live_users.as_ref().map(Live::get).unwrap_or_default();
    let client_tls = common.tls_dir.as_deref().filter(|_| !flags.plain_clients);
    let (peer_tls, client_tls) = (
        common.peer_tls()?,
        client_tls.map(Acceptor::for_clients).transpose()?,
    );
    flags.check_domains(
        common.public_peer_addr()?,
        hardware::is_bare_metal("/".as_ref()),
    )?;
    let mut profile = Profile {
        name: common.name(),
        stamp: None,
        boot_id: boot_id().filter(|_| flags.machine.is_none()),
        machine: flags.machine.unwrap_or_else(hostname),
        peer_addr: common.public_peer_addr()?,
        client_addr: public_addr(
            "client-addr",
            flags.client_addr,
            flags.advertise_client_addr,
        )?,
        memory_bytes: flags.memory,
        feature_levels: common.feature_levels(),
        starts_empty: flags.start_empty,
        rack: flags.rack,
    };
    if let Err(error) = scatterback_runtime::exit_helper::hire() {
        tracing::warn!(%error, "a crash of this node will be noticed later than it could be");
    }
    // First, since it waits for a predecessor that is still dying and has our ports.
    let folder = DataDir::lock(&flags.data_dir)?;
    // Without it, every start counts as a reboot, which errs on the safe side.
    let boot_id = boot_id().unwrap_or_else(random_seed);
    profile.stamp = Some(hardware::stamp("/".as_ref(), &flags.data_dir, boot_id)?);
    let watch = if flags.no_watcher {
        Watch::default()
    } else {
        watcher::start(common, &flags.data_dir, &flags.coordinators)
    };
    let yielding = flags.yield_cpu.then(Yielding::begin);
    if flags.yield_cpu {
        crowding::map_code_in_huge_pages();
    } else {
        scatterback_runtime::take_short_turns();
    }
    let default_bytes = (flags.memory.clamp(JOB_BYTES_MIN, JOB_BYTES_AMPLE)).max(flags.memory / 16);
    container::check_memory(flags.memory, flags.job_memory.unwrap_or(default_bytes))?;
    let jobs = jobs::Config {
        limits: Limits {
            time: Some(flags.job_time)
                .filter(|it| !it.is_zero())
                .unwrap_or(Duration::MAX),
            bytes: flags.job_memory.unwrap_or(default_bytes) as usize,
        },
        pace: Pace::Free(workers::Driver {
            waker: Arc::new(JobWaker(inspector.clone())).into(),
            processor_time: clock::processor_time,
            allocated_bytes: allocator::allocated_bytes,
        }),
        ..Default::default()
    };
    let per_request = flags.request_time_limit;
    let time_limit = (!per_request.is_zero()).then_some(TimeLimit {
        clock: clock::processor_time,
        per_request,
    });
    let notes = Notes::open(&flags.data_dir, boot_id).inspect_err(|error| {
        tracing::warn!(%error, "no notes are kept, so a crash of all nodes will need `confirm-disks`");
    });
    let (notes, earlier_notes) = notes.ok().unzip();
    let has_notes = notes.is_some();
    let mut witness_secret = scatterback_protocol::witness::Key([0; 16]);
    getrandom::fill(&mut witness_secret.0)?;
    let mut node = Node::new(Config {
        profile: profile.clone(),
        coordinators: first_addresses(&flags.coordinators),
        segment_bytes: flags.segment_size as usize,
        journal_bytes: scatterback_backup::JOURNAL_BYTES_MAX,
        small_write_bytes: scatterback_backup::SMALL_WRITE_BYTES,
        disk_rate: flags.disk_rate,
        disk_seek: flags.disk_seek,
        durability: match flags.durability {
            Durability::Disk => disk::Durability::Disk,
            Durability::Memory => disk::Durability::Memory,
        },
        scrub_interval: flags.scrub_interval,
        spares_max: scatterback_protocol::segment::SPARES_MAX,
        is_crowded: flags.yield_cpu,
        repair_delay: flags.repair_delay,
        timing: common.timing(),
        boot_id,
        notes: scatterback_protocol::segment::EarlierNotes {
            are_not_kept: !has_notes,
            ..earlier_notes.unwrap_or_default()
        },
        seed: random_seed(),
        watch,
        clients: scatterback_commands::Config {
            allow_flush: flags.allow_flush,
            users: users.to_vec(),
            time_limit,
            jobs,
            witness_secret: Some(witness_secret),
            ..Default::default()
        },
    });
    inherit(&mut node, &flags.data_dir, common.timing());
    let Threads {
        has_replication_thread,
        has_answering_thread,
        port_threads,
        spins,
    } = (flags.threads).choose(Cores::of_this_process(), flags.yield_cpu);
    if flags.threads.insists_on_spinning() {
        spin::insist();
    }
    let spin = move || {
        spins.then(match has_replication_thread {
            true => Spin::default,
            false => Spin::for_both_halves,
        })
    };
    let (listen, addr, timing) = (common.peer_addr, profile.peer_addr, common.timing());
    let client_addr = flags.client_addr;
    let driver = if has_replication_thread {
        let (backup, tls) = (Shared::new(node.divide(), notes), peer_tls.clone());
        let (for_answering, its_tls) = (backup.for_answering(), tls.clone());
        let with_questions = move |driver: Driver<_>| {
            (driver.with_datagrams(listen, addr, its_tls.as_ref()))
                .with_witness_box(client_addr, witness_secret)
        };
        let (any_port, with_its_own) = (Addr::new(listen.ip(), 0), with_questions.clone());
        let thread = ReplicationThread::start(move || {
            let driver = Driver::new(backup, listen, addr, timing)?.with_disk(folder);
            let driver = match has_answering_thread {
                true => driver,
                false => with_its_own(driver),
            };
            Ok(driver.with_tls(tls, None).with_spin(spin()))
        })?;
        if has_answering_thread {
            let equip = move |driver| with_questions(driver).with_spin(spin());
            thread.add_answering(for_answering, timing, equip)?;
        }
        Driver::beside(node, thread, timing)?.with_datagrams(any_port, addr, peer_tls.as_ref())
    } else {
        Driver::new(node, listen, addr, timing)?
            .with_disk(folder)
            .with_notes(notes)
            .with_datagrams(listen, addr, peer_tls.as_ref())
            .with_witness_box(client_addr, witness_secret)
    };
    let mut driver = driver
        .with_clients(flags.client_addr, |node| node.clients())?
        .with_port_threads(port_threads, (listen, addr), peer_tls.as_ref(), spins)
        .with_signals()?
        .with_tls(peer_tls.clone(), client_tls)
        .with_spin(spin())
        .with_nap(flags.nap)
        .with_yielding(yielding, Node::is_restoring)
        .with_page_worker(!flags.yield_cpu);
    // Among a thousand nodes on one machine, even slow pulses take a tenth of the cores
    // (journal/pulse.md).
    if !flags.yield_cpu {
        driver = driver.with_pulse(listen, addr, peer_tls.as_ref());
    }
    common.monitor.start(
        common.tls_dir.clone(),
        &mut driver,
        |node| node.report(clock::now()),
        None,
    )?;
    inspector.get_or_init(|| driver.inspector());
    if flags.coordinators.iter().any(|it| it.name().is_some()) {
        std::thread::spawn(move || follow_coordinators(&flags.coordinators, inspector.wait()));
    }
    let Profile {
        name,
        machine,
        peer_addr,
        client_addr,
        ..
    } = profile;
    tracing::info!(name, machine, %peer_addr, %client_addr, has_replication_thread, "node started");
    Stopwatch::lend_clock(|| clock::now() - Time(0));
    let (has_recorded_stop, bequest) = {
        let mut node = driver.run()?;
        (node.has_recorded_stop(clock::now()), node.take_bequest())
    };
    if let Some(it) = bequest {
        match keeper::leave(&flags.data_dir, it.lasts, |out| it.write_image(out)) {
            Ok(()) => tracing::info!("a keeper holds this node's memory for its next process"),
            Err(error) => {
                tracing::warn!(%error, "this node's memory cannot be kept for its next process")
            }
        }
    }
    // After a clean stop, the heads' own files prove all that the notes did.
    if has_notes && has_recorded_stop {
        std::fs::remove_file(Notes::path_for(&flags.data_dir)?).ok();
    }
    Ok(())
}

/// Reads the memory that the node's last process has left, if any. Nothing depends on it but the time and the
/// writes that it takes to get the slots back.
fn inherit(node: &mut Node, data_dir: &Path, timing: Timing) {
    let began = clock::now();
    let Some(keeper) = keeper::call(data_dir, timing.leaving_busy()).transpose() else {
        return;
    };
    tracing::info!("reading the memory of this node's last process");
    match keeper.and_then(|mut image| node.read_image(&mut image)) {
        Ok(()) => {
            tracing::info!(took = ?(clock::now() - began), "has the memory of its last process")
        }
        Err(error) => tracing::warn!(%error, "starts without the memory of its last process"),
    }
}

fn nap(text: &str) -> Result<Duration, String> {
    let nap = flags::time(text).ok();
    (nap.filter(|it| it.as_millis() <= 10))
        .ok_or_else(|| "expected a time up to 10ms, such as 600us".into())
}

fn follow_coordinators(hosts: &[Host], node: &Inspector<Node>) {
    let mut told = None;
    loop {
        let found = addresses(hosts);
        if told.as_ref() != Some(&found) {
            let copy = found.clone();
            told = (node.ask(NEWS_PAUSE, |node| node.set_coordinators(copy))).map(|()| found);
        }
        std::thread::sleep(NEWS_PAUSE);
    }
}

/// Returns once the node has them.
fn pass_on_users(users: &[User], node: &Inspector<Node>) {
    loop {
        let users = users.to_vec();
        match node.ask(NEWS_PAUSE, |node| node.clients().replace_users(users)) {
            Some(()) => return,
            None => std::thread::sleep(NEWS_PAUSE),
        }
    }
}

/// Names this start of this machine's kernel.
pub(super) fn boot_id() -> Option<u64> {
    let uuid = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
    let number = u128::from_str_radix(&uuid.trim().replace('-', ""), 16).ok()?;
    Some((number >> 64) as u64 ^ number as u64)
}

#[cfg(test)]
mod tests {
    use super::*;
    use clap::Parser;

    #[derive(Parser)]
    struct Line {
        #[command(flatten)]
        flags: Flags,
    }

    #[test]
    fn virtual_machines_are_not_taken_for_separate_machines() {
        let needed = "node --peer-addr 127.0.0.1:1 --client-addr 127.0.0.1:2 --coordinators 127.0.0.1:3 --data-dir d";
        for (more, ip, is_bare_metal, may_start) in [
            ("", [10, 0, 0, 1], false, false),
            ("--machine host-1", [10, 0, 0, 1], false, true),
            ("--rack zone-a", [10, 0, 0, 1], false, true),
            ("", [10, 0, 0, 1], true, true),
            ("", [127, 0, 0, 1], false, true),
        ] {
            let flags = Line::parse_from(format!("{needed} {more}").split_whitespace()).flags;
            let verdict = flags.check_domains((ip, 1).into(), is_bare_metal);
            assert_eq!(verdict.is_ok(), may_start, "{more} at {ip:?}");
        }
    }
}
