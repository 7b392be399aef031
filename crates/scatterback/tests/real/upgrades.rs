//! Rolling a cluster from an older build to this one and back, and reading older builds' files.

use crate::fixture::{Fixture, Home};
use crate::harness::{PROGRAM, eventually};
use crate::restoring::shifted_clock;
use crate::traffic::{Traffic, connect};
use redis::cluster::ClusterConnection;
use redis::{RedisResult, Value};
use scatterback::local::{self, Cluster, Process, Role, Settings};
use scatterback_format::replica::{Block, Closing};
use scatterback_protocol::admin::NodeStatus;
use scatterback_protocol::level::{OLDEST_PEER, UPGRADE_STEP};
use scatterback_protocol::{Addr, FeatureLevel, FeatureLevels, LogId};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::sync::Mutex;
use std::time::{Duration, SystemTime};
use tempfile::TempDir;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
const LEVELS: FeatureLevels = FeatureLevels::OF_THIS_BUILD;
const CAP: &str = "--feature-level-max";

/// An archived store names its old coordinator's address, which another test may have now. A process of
/// release 0.4.0 there would stop the new coordinator.
static OUTDATED_OR_ARCHIVED: Mutex<()> = Mutex::new(());

/// A release of this build's own version is this build, or differs from it in no format.
#[test]
fn each_release_that_may_be_a_peer_rolls_to_this_build_and_back() {
    let versions = releases().into_iter().map(|(version, _)| version);
    let peers = Vec::from_iter(versions.skip_while(|it| it != OLDEST_PEER));
    assert!(!peers.is_empty(), "{OLDEST_PEER} is not a release");
    for version in peers.iter().filter(|it| *it != env!("CARGO_PKG_VERSION")) {
        roll(&program_of(version), None);
    }
}

#[test]
fn a_build_with_a_lower_feature_level_rolls_to_this_one_and_back() {
    roll(PROGRAM, Some(LEVELS.lowest));
}

#[test]
fn a_running_cluster_below_the_lowest_level_is_told_to_raise_it() {
    let level = FeatureLevel(LEVELS.lowest.0 - 1);
    let mut upgrade = Upgrade::start(&program_of(OLDEST_PEER), Some(level));
    for name in [&upgrade.standby(), "node-0"] {
        upgrade.expect_to_stop(name, Build::New, UPGRADE_STEP);
        upgrade.start_as(name, Build::Old);
        upgrade.fixture.wait_until_ready();
    }

    // Without a coordinator, only the nodes show that the cluster runs.
    let coordinators = upgrade.fixture.names(Role::Coordinator);
    upgrade.fixture.cluster.kill(&coordinators[1..]).unwrap();
    upgrade.expect_to_stop(&coordinators[0], Build::New, UPGRADE_STEP);
    (coordinators.iter()).for_each(|name| upgrade.start_as(name, Build::Old));
    upgrade.fixture.wait_until_ready();

    assert_eq!(upgrade.level(), level);
    upgrade.fixture.check_data();
    upgrade.check();
}

#[test]
fn this_build_does_not_join_a_cluster_of_release_0_4_0() {
    let _turn = OUTDATED_OR_ARCHIVED.lock();
    // This build cannot ask such a cluster for its status, so only the keys show that it serves.
    let (mut fixture, old) = lay_out(&program_of("0.4.0"), None);
    fixture.write_data();
    let traffic = fixture.traffic();
    for name in ["coordinator-2", "node-0"] {
        let old_argv = old.iter().find(|it| it.name == name).unwrap().argv.clone();
        let argv = [&[PROGRAM.into()], &old_argv[1..]].concat();
        assert!(fixture.cluster.terminate(name).unwrap().success());
        fixture.cluster.restart_with(name, argv).unwrap();
        await_stop(&mut fixture, name, UPGRADE_STEP);
        fixture.cluster.restart_with(name, old_argv).unwrap();
        traffic.await_writes();
    }
    eventually("the old node serves keys again", || {
        let keys = fixture.ask::<usize>("node-0", &redis::cmd("DBSIZE"));
        keys.ok().filter(|&it| it > 0).ok_or("it has none")
    });
    assert_eq!(fixture.cluster.unasked_death(), None);

    // The snapshot is taken with the Rust client.
    let (node, home) = (fixture.cluster.client_addrs()[1], &fixture.home);
    for words in [
        format!("snapshot --to {}/snapshot", home.dir.path().display()),
        format!("proxy --listen 127.0.0.1:{}", home.ports.first - 1),
    ] {
        let mut command = Command::new("timeout");
        command.args(["60", PROGRAM]).args(words.split(' '));
        let output = command.arg(format!("--cluster={node}")).output().unwrap();
        let errors = String::from_utf8(output.stderr).unwrap();
        assert!(
            output.status.code() == Some(1) && errors.contains(UPGRADE_STEP),
            "{errors}"
        );
    }
    fixture.check_data();
    traffic.check();
}

#[test]
fn a_node_of_release_0_4_0_is_never_admitted() {
    let mut upgrade = Upgrade::start(&program_of(OLDEST_PEER), None);
    upgrade.replace(&upgrade.fixture.names(Role::Coordinator), Build::New);
    let node = upgrade
        .old
        .iter_mut()
        .find(|it| it.name == "node-0")
        .unwrap();
    let (folder, log_path) = (node.data_dir.clone(), node.log_path());
    node.argv[0] = program_of("0.4.0");
    let log = upgrade.log_of("node-0");
    for is_empty in [false, true] {
        assert!(
            upgrade
                .fixture
                .cluster
                .terminate("node-0")
                .unwrap()
                .success()
        );
        if is_empty {
            fs::remove_dir_all(&folder).unwrap();
        }
        fs::write(&log_path, "").unwrap();
        upgrade.start_as("node-0", Build::Old);
        eventually("it is refused", || {
            let text = fs::read_to_string(&log_path).unwrap();
            text.contains(&format!("refusing a peer: it supports {LEVELS}"))
                .then_some(())
                .ok_or(text)
        });
    }
    let mut logs = upgrade
        .old
        .iter()
        .map(|it| fs::read_to_string(it.log_path()).unwrap());
    assert!(logs.any(|it| it.contains(UPGRADE_STEP)));
    upgrade.fixture.cluster.kill(&["node-0"]).unwrap();
    assert_eq!(upgrade.log_of("node-0"), log);

    // A node of the oldest peer's release is admitted, even with an empty disk.
    let node = upgrade
        .old
        .iter_mut()
        .find(|it| it.name == "node-0")
        .unwrap();
    node.argv[0] = program_of(OLDEST_PEER);
    upgrade.start_as("node-0", Build::Old);
    upgrade.fixture.wait_until_ready();
    upgrade.fixture.check_data();
    upgrade.traffic.check();
}

#[test]
fn a_wrong_clock_is_outvoted_in_every_mix_with_the_last_release() {
    let mut upgrade = Upgrade::start(&program_of(OLDEST_PEER), None);
    let coordinators = upgrade.fixture.names(Role::Coordinator);
    let clock = shifted_clock(upgrade.fixture.home.dir.path(), 7200);
    for (coordinators_build, nodes_build) in [(Build::New, Build::Old), (Build::Old, Build::New)] {
        upgrade.replace(&coordinators, coordinators_build);
        upgrade.replace(&["node-0"], nodes_build);
        let cluster = &mut upgrade.fixture.cluster;
        let node = cluster.processes().iter().find(|it| it.name == "node-0");
        let mut argv = vec!["env".into(), format!("LD_PRELOAD={}", clock.display())];
        argv.extend(node.unwrap().argv.clone());
        assert!(cluster.terminate("node-0").unwrap().success());
        cluster.restart_with("node-0", argv).unwrap();
        upgrade.fixture.wait_until_ready();
        eventually("the node goes by the cluster's time", || {
            let time = upgrade.fixture.ask("node-0", &redis::cmd("TIME"));
            let (seconds, _): (u64, u64) = time.map_err(|it| it.to_string())?;
            let error = seconds.abs_diff(SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs());
            (error < 3).then_some(()).ok_or(format!("{error} s off"))
        });
        eventually("the coordinator names the clock", || {
            let (_, text) = upgrade.fixture.home.run("status", "");
            text.contains("WRONG on node-0").then_some(()).ok_or(text)
        });
        upgrade.crash(&["node-1"]);
    }
    upgrade.check();
}

#[test]
fn the_files_and_the_store_of_every_release_give_the_same_answers() {
    let _turn = OUTDATED_OR_ARCHIVED.lock();
    for (_, hash) in releases() {
        let folder = Path::new(ROOT).join("testing/fixtures").join(hash);
        let files = fs::read_dir(&folder).unwrap().map(|it| it.unwrap().path());
        let archives = Vec::from_iter(files.filter(|it| it.extension() == Some("xz".as_ref())));
        assert!(!archives.is_empty(), "{folder:?} has no cluster");
        archives.iter().for_each(|archive| check_cluster(archive));
    }
}

/// `scripts/release cut` keeps these.
#[test]
fn this_builds_files_serve_as_fixtures() {
    let scratch = TempDir::new().unwrap();
    let folder = std::env::var_os("KEEP_FIXTURES_IN").map_or(scratch.path().into(), PathBuf::from);
    for level in LEVELS.lowest.0..=LEVELS.highest.0 {
        let archive = folder.join(format!("cluster-at-level-{level}.tar.xz"));
        // While its ports are held, the cluster has to come back with every node at a new address.
        let _home = record_cluster(level, &archive);
        check_cluster(&archive);
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Build {
    Old,
    New,
}

/// A cluster under load, each of whose processes can run either build. The load also passes
/// through the proxies, if there are any.
struct Upgrade {
    traffic: Traffic,
    proxies: Vec<Proxy>,
    fixture: Fixture,
    /// The processes as the old build started them.
    old: Vec<Process>,
}

struct Proxy {
    child: Child,
    addr: Addr,
}

impl Proxy {
    fn start(program: &str, addr: Addr, nodes: &[Addr]) -> Proxy {
        let nodes = Vec::from_iter(nodes.iter().map(Addr::to_string)).join(",");
        let flags = format!("proxy --listen {addr} --cluster {nodes} --log-level error");
        let child = Command::new(program)
            .args(flags.split(' '))
            .spawn()
            .unwrap();
        Proxy { child, addr }
    }

    fn await_answer(&self) {
        eventually("the proxy answers", || {
            let mut connection = connect(self.addr, Duration::from_secs(10))?;
            redis::Cmd::get("key:0").query::<String>(&mut connection)
        });
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        drop((self.child.kill(), self.child.wait()));
    }
}

fn roll(program: &str, cap: Option<FeatureLevel>) {
    let mut upgrade = Upgrade::with_proxies(program, cap, &[program, PROGRAM]);
    let old_level = upgrade.level();
    let order = [Role::Coordinator, Role::Node]
        .map(|role| upgrade.fixture.names(role))
        .concat();
    // The first part is the coordinators, and the nodes up to node-2.
    let (first, second) = order.split_at(order.len() - 3);

    upgrade.replace(&first[..1], Build::New);
    upgrade.expect_refusal("upgrade it first");
    let active = upgrade.fixture.cluster.status().unwrap().coordinator;
    upgrade.crash(&[&active, "node-3"]);
    upgrade.replace(&first[1..], Build::New);
    upgrade.expect_refusal("nodes left to upgrade: 3");
    if program != PROGRAM {
        upgrade.expect_mixed_versions("node-3, node-4, node-5");
    }
    upgrade.crash(&["node-0"]);
    upgrade.crash(&["node-4"]);
    upgrade.replace(second, Build::New);
    assert_eq!(upgrade.level(), old_level);

    // Here the old build meets files, messages and store records that the new one has written.
    upgrade.replace(first, Build::Old);
    upgrade.crash(&["node-1", "node-5"]);
    upgrade.replace(second, Build::Old);
    upgrade.crash(&["node-2"]);

    upgrade.replace(&order, Build::New);
    let (code, text) = upgrade.fixture.home.run("raise-feature-level", "");
    assert_eq!((code, upgrade.level()), (0, LEVELS.highest), "{text}");
    upgrade.traffic.await_writes();
    upgrade.crash(&["node-3"]);
    let level = format!("feature level {}", LEVELS.highest);
    for name in ["node-0", "coordinator-0"] {
        let death = upgrade.expect_to_stop(name, Build::Old, ": run a later build");
        // An old release's coordinator may meet a record that it cannot read before it learns the level.
        let has_met_record = program != PROGRAM
            && name == "coordinator-0"
            && death.contains("a record of a higher feature level");
        assert!(death.contains(&level) || has_met_record, "{death}");
        upgrade.start_as(name, Build::New);
        upgrade.fixture.wait_until_ready();
    }

    upgrade.fixture.check_data();
    upgrade.check();
}

impl Upgrade {
    fn start(program: &str, cap: Option<FeatureLevel>) -> Upgrade {
        Upgrade::with_proxies(program, cap, &[])
    }

    fn with_proxies(program: &str, cap: Option<FeatureLevel>, proxies: &[&str]) -> Upgrade {
        let (mut fixture, old) = lay_out(program, cap);
        fixture.cluster.wait_until_ready(|_| Ok(())).unwrap();
        fixture.write_data();
        let (mut addrs, port) = (fixture.cluster.client_addrs(), fixture.home.ports.first - 1);
        let start = |(host, program): (u8, &&str)| {
            Proxy::start(program, ([127, 0, 0, host], port).into(), &addrs)
        };
        let proxies = Vec::from_iter((1..).zip(proxies).map(start));
        proxies.iter().for_each(Proxy::await_answer);
        addrs.extend(proxies.iter().map(|it| it.addr));
        let traffic = Traffic::start(addrs);
        Upgrade {
            fixture,
            traffic,
            proxies,
            old,
        }
    }

    /// Every answer that the clients got must be right, and no two builds may have fallen out.
    fn check(self) {
        self.proxies.iter().for_each(Proxy::await_answer);
        self.traffic.check();
        for process in &self.old {
            let log = fs::read_to_string(process.log_path()).unwrap();
            assert!(!log.contains("refusing a peer"), "see {}", process.name);
        }
    }

    fn log_of(&mut self, name: &str) -> LogId {
        let nodes = self.fixture.cluster.status().unwrap().nodes;
        let node = nodes.iter().find(|it| it.member.profile.name == name);
        node.unwrap().member.log
    }

    fn standby(&mut self) -> String {
        let active = self.fixture.cluster.status().unwrap().coordinator;
        let mut names = self.fixture.names(Role::Coordinator).into_iter();
        names.find(|it| *it != active).unwrap()
    }

    fn level(&mut self) -> FeatureLevel {
        self.fixture.cluster.status().unwrap().feature_level
    }

    /// Stops each process cleanly, and starts the build with the same arguments.
    fn replace(&mut self, names: &[impl AsRef<str>], build: Build) {
        for name in names.iter().map(AsRef::as_ref) {
            assert!(self.fixture.cluster.terminate(name).unwrap().success());
            self.start_as(name, build);
            self.fixture.wait_until_ready();
        }
        self.traffic.await_writes();
    }

    fn start_as(&mut self, name: &str, build: Build) {
        let old = self.old.iter().find(|it| it.name == name).unwrap();
        let mut argv = old.argv.clone();
        if build == Build::New {
            argv[0] = PROGRAM.into();
            if let Some(at) = argv.iter().position(|word| word == CAP) {
                argv.drain(at..at + 2);
            }
        }
        self.fixture.cluster.restart_with(name, argv).unwrap();
    }

    /// All keys must come back while these processes are down.
    fn crash(&mut self, names: &[&str]) {
        let has_slots = |node: &&NodeStatus| node.slots > 0;
        eventually("the nodes have their slots back", || {
            let nodes = self.fixture.cluster.status().unwrap().nodes;
            let masters = nodes.iter().filter(has_slots).count();
            (masters == nodes.len()).then_some(()).ok_or(masters)
        });
        self.fixture.cluster.kill(names).unwrap();
        self.fixture.check_data();
        self.proxies.iter().for_each(Proxy::await_answer);
        self.traffic.await_writes();
        self.fixture.restart(names);
        self.fixture.wait_until_ready();
    }

    fn expect_mixed_versions(&self, old_nodes: &str) {
        let version = output_of(Command::new(PROGRAM).arg("--version"));
        let version = version.trim_end().strip_prefix("scatterback ").unwrap();
        eventually("the status names who runs which version", || {
            let (_, text) = self.fixture.home.run("status", "");
            let new = text
                .lines()
                .find(|it| it.contains(&format!("{version} on coordinator-")));
            let names_all = new.is_some_and(|it| it.matches("the standby at").count() == 2);
            (names_all && text.contains(&format!(" on {old_nodes}\n")))
                .then_some(())
                .ok_or(text)
        });
    }

    fn expect_refusal(&self, reason: &str) {
        let (code, text) = self.fixture.home.run("raise-feature-level", "");
        assert!(code == 1 && text.contains(reason), "{text}");
    }

    /// Restarts the process as this build, which must stop and give the reason.
    fn expect_to_stop(&mut self, name: &str, build: Build, reason: &str) -> String {
        assert!(self.fixture.cluster.terminate(name).unwrap().success());
        self.start_as(name, build);
        await_stop(&mut self.fixture, name, reason)
    }
}

/// The old program lays out the cluster, since it may not know the flags that this one uses.
fn lay_out(program: &str, cap: Option<FeatureLevel>) -> (Fixture, Vec<Process>) {
    let home = Home::new();
    let flags = "local up --detach --nodes 6 --segment-size 64KiB --failure-timeout 1s";
    let mut command = Command::new(program);
    command
        .args(flags.split(' '))
        .arg("--dir")
        .arg(home.dir.path());
    command.arg(format!("--base-port={}", home.ports.first));
    output_of(command.args(cap.map(|level| format!("{CAP}={level}"))));

    // The processes are started again as our own children.
    let mut cluster = Cluster::attach(home.dir.path()).unwrap();
    let old = cluster.processes().to_vec();
    local::stop_in(home.dir.path()).unwrap();
    old.iter().for_each(|it| cluster.restart(&it.name).unwrap());
    let settings = cluster.settings().clone();
    let fixture = Fixture {
        cluster,
        settings,
        home,
    };
    (fixture, old)
}

fn await_stop(fixture: &mut Fixture, name: &str, reason: &str) -> String {
    let death = eventually("it stops", || fixture.cluster.unasked_death().ok_or(name));
    assert!(death.starts_with(name) && death.contains(reason), "{death}");
    death
}

/// In an archive, each line is a command, a tab, and the reply that the release gave.
const REPLIES: &str = "replies.txt";

fn archived_settings() -> Settings {
    Settings {
        nodes: 5,
        coordinators: 1,
        rebalance: false,
        segment_bytes: 64 << 10,
        failure_timeout: Duration::from_secs(1),
        ..Settings::default()
    }
}

/// Pairs of a write and a read that shows its effect, for every kind of entry and of value. A
/// collection is stored in one way while it is small, and in another once it is large.
fn samples(level: u16) -> Vec<(String, String)> {
    let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis();
    let once = &*format!("ONCE client 1 0 {now_ms} INCRBY once 5");
    let single = [
        ("SET string value", "GET string"),
        (
            "SET expiring value PXAT 4102444800000",
            "PEXPIRETIME expiring",
        ),
        ("DEL key:7", "EXISTS key:7"),
        (once, once),
        ("INCRBY once 1", "GET once"),
    ];
    let collections = [
        (
            "HSET hash:# field@ value@",
            "HMGET hash:# field0 field2 field1999",
        ),
        ("ZADD zset:# @.5 member@", "ZRANGE zset:# -3 -1 WITHSCORES"),
        (
            "SADD set:# member@",
            "SMISMEMBER set:# member0 member2 member1999",
        ),
        ("RPUSH list:# element@", "LRANGE list:# -3 -1"),
        (
            "XADD stream:# 1-@ field value@",
            "XREVRANGE stream:# + - COUNT 3",
        ),
    ];
    let mut samples = Vec::from(single.map(|(write, read)| (write.into(), read.into())));
    for (write, read) in collections {
        for size in [3, 2000] {
            let named = |command: &str| command.replace('#', &size.to_string());
            let item = |item: u32| (named(write).replace('@', &item.to_string()), named(read));
            samples.extend((0..size).map(item));
        }
    }
    if level >= 6 {
        // A string in chunks, and a commit with intents and a decision.
        let pairs = String::from_iter((0..5000).map(|it| format!(" {{many}}{it} {it}")));
        samples.push(("SETBIT bitmap 40000000 1".into(), "BITPOS bitmap 1".into()));
        samples.push((format!("MSET{pairs}"), "MGET {many}0 {many}4999".into()));
    }
    if level >= 7 {
        let code = "#!lua\tname=it\nredis.register_function('f',function()return(7)end)";
        samples.push((format!("FUNCTION LOAD {code}"), "FCALL f 1 string".into()));
    }
    for size in [3, 2000].into_iter().filter(|_| level >= 7) {
        let write = |it| format!("HSETEX expiring:{size} PXAT 410244480{it:04} FIELDS 1 f{it} v");
        let read = format!("HPEXPIRETIME expiring:{size} FIELDS 2 f2 f1999");
        samples.extend((0..size).map(|it| (write(it), read.clone())));
        let deliveries = [
            format!("XGROUP CREATE stream:{size} g 0"),
            format!(
                "XREADGROUP GROUP g c COUNT {} STREAMS stream:{size} >",
                size / 2
            ),
        ];
        samples
            .extend(deliveries.map(|it| (it, format!("XINFO STREAM stream:{size} FULL COUNT 2"))));
        samples.extend((0..size).map(|it| {
            (
                format!("PFADD uniques:{size} {it}"),
                format!("PFCOUNT uniques:{size}"),
            )
        }));
    }
    samples
}

/// Archives what is left on the disks when a whole cluster crashes. A recovery comes first, so that
/// there are copies and side segments as well as heads.
fn record_cluster(level: u16, archive: &Path) -> Home {
    let mut fixture = Fixture::start(Settings {
        feature_level_max: Some(level),
        ..archived_settings()
    });
    fixture.cluster.kill(&["node-1"]).unwrap();
    fixture.check_data();
    fixture.restart(&["node-1"]);
    fixture.wait_until_ready();

    let mut client = fixture.stock_client();
    let mut reads = Vec::from_iter(
        (0..1500)
            .step_by(25)
            .map(|it| format!("GETRANGE key:{it} -9 -1")),
    );
    for (write, read) in samples(level) {
        match ask(&mut client, &write) {
            // A release is asked only for the types that it has.
            Err(error) if error.to_string().contains("unknown command") => continue,
            reply => drop(reply.expect(&write)),
        }
        reads.push(read);
    }
    reads.dedup();
    let line = |read: &String| format!("{read}\t{}\n", ask(&mut client, read).unwrap());
    let replies: String = reads.iter().map(line).collect();

    let nodes = fixture.names(Role::Node);
    let everyone = [fixture.names(Role::Coordinator), nodes.clone()].concat();
    fixture.cluster.kill(&everyone).unwrap();
    let dir = fixture.home.dir.path();
    fs::write(dir.join(REPLIES), replies).unwrap();
    // The coordinator's child outlives it for a moment, and merges SQLite's log into the file.
    eventually("the store is closed", || {
        let is_open = dir.join("store.db-wal").exists();
        (!is_open).then_some(()).ok_or("it has a log")
    });
    let mut tar = Command::new("tar");
    if std::env::var_os("KEEP_FIXTURES_IN").is_none() {
        // Packing tightly takes minutes.
        tar.env("XZ_OPT", "-0");
    }
    tar.arg("-cJf").arg(archive).arg("-C").arg(dir);
    output_of(tar.arg(REPLIES).args(nodes).arg("store.db"));
    fixture.home
}

fn check_cluster(archive: &Path) {
    let home = Home::new();
    output_of(
        Command::new("tar")
            .arg("-xJf")
            .arg(archive)
            .arg("-C")
            .arg(home.dir.path()),
    );
    let replies = fs::read_to_string(home.dir.path().join(REPLIES)).unwrap();
    let unfinished = unfinished_copies(home.dir.path());
    let settings = Settings {
        base_port: home.ports.first,
        // Disks from an archive are like disks after a power cut.
        believe_disks: true,
        ..archived_settings()
    };
    let cluster = Cluster::start(PROGRAM.as_ref(), home.dir.path(), &settings).unwrap();
    let fixture = Fixture {
        cluster,
        settings,
        home,
    };
    let mut client = fixture.stock_client();
    for (read, reply) in replies.lines().map(|line| line.split_once('\t').unwrap()) {
        let found = eventually(read, || match ask(&mut client, read) {
            // Old receipts may be dropped at any moment. Running the write again would be wrong.
            Err(error) if error.code() == Some("FORGOTTEN") => Ok(reply.into()),
            other => other,
        });
        assert_eq!(found, reply, "{read} in {archive:?}");
    }
    for node in fixture.cluster.nodes() {
        let log = fs::read_to_string(node.log_path()).unwrap();
        for line in log.lines().filter(|it| it.contains("damaged")) {
            let file = line.split('"').nth(1).map(|it| node.data_dir.join(it));
            let is_unfinished = file.is_some_and(|it| unfinished.contains(&it));
            assert!(is_unfinished, "{} in {archive:?}: {line}", node.name);
        }
    }
}

/// Those that the crash has cut short, before their closing blocks were written.
fn unfinished_copies(dir: &Path) -> Vec<PathBuf> {
    let folders = fs::read_dir(dir).unwrap().map(|it| it.unwrap().path());
    let files = folders.flat_map(fs::read_dir).flatten();
    Vec::from_iter(files.map(|it| it.unwrap().path()).filter(|path| {
        path.extension().is_some_and(|it| it == "copy")
            && (fs::read(path).unwrap().get(Closing::PLACE))
                .is_none_or(|block| block.iter().all(|&byte| byte == 0))
    }))
}

fn ask(client: &mut ClusterConnection, command: &str) -> RedisResult<String> {
    let words: Vec<_> = command.split(' ').collect();
    redis::Cmd::new().arg(words).query(client).map(text_of)
}

fn text_of(reply: Value) -> String {
    match reply {
        Value::Array(items) => format!(
            "[{}]",
            Vec::from_iter(items.into_iter().map(text_of)).join(" ")
        ),
        Value::Nil => "nil".into(),
        single => redis::from_redis_value(single).unwrap(),
    }
}

/// The versions and hashes, oldest first.
fn releases() -> Vec<(String, String)> {
    let list = release_script(&["list"]);
    let rows = list.lines().map(|line| line.split_once(' ').unwrap());
    Vec::from_iter(rows.map(|(version, hash)| (version.into(), hash.into())))
}

fn program_of(version: &str) -> String {
    release_script(&["build", version]).trim_end().into()
}

fn release_script(words: &[&str]) -> String {
    output_of(Command::new(format!("{ROOT}/scripts/release")).args(words))
}

fn output_of(command: &mut Command) -> String {
    let output = command.output().unwrap();
    let errors = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{command:?}: {errors}");
    String::from_utf8(output.stdout).unwrap()
}
