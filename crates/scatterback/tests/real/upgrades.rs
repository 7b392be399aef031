//! Rolling a cluster from an older build to this one and back, and reading older builds' files.

use crate::fixture::{Fixture, Home};
use crate::harness::{PROGRAM, eventually};
use crate::restoring::shifted_clock;
use crate::traffic::Traffic;
use redis::cluster::ClusterConnection;
use redis::{RedisResult, Value};
use scatterback::local::{self, Cluster, Process, Role, Settings};
use scatterback_format::directory::Directory;
use scatterback_format::replica::{Block, Header, Key};
use scatterback_protocol::admin::NodeStatus;
use scatterback_protocol::message::decode;
use scatterback_protocol::segment::Digest;
use scatterback_protocol::{FeatureLevel, FeatureLevels, LogId};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, SystemTime};
use tempfile::TempDir;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
const LEVELS: FeatureLevels = FeatureLevels::OF_THIS_BUILD;
const CAP: &str = "--feature-level-max";

#[test]
fn the_last_release_rolls_to_this_build_and_back() {
    let release = release_script("build").pop().unwrap();
    roll(Upgrade::start(&release, None));
}

/// Clusters still run this release, which is the last one without feature level 4.
#[test]
fn release_8b5a952_rolls_to_this_build_and_back() {
    roll(Upgrade::start(&program_of("8b5a952"), None));
}

#[test]
fn a_build_with_a_lower_feature_level_rolls_to_this_one_and_back() {
    roll(Upgrade::start(PROGRAM, Some(LEVELS.lowest)));
}

/// The cluster stays at the lowest level until it runs this build, so that its masters then have
/// segments without key directories.
#[test]
fn a_cluster_rolls_through_every_release_and_recovers_segments_that_predate_directories() {
    let mut programs = release_script("build");
    programs.push(PROGRAM.into());
    let mut upgrade = Upgrade::start(&programs[0], Some(FeatureLevel::BASE));
    let order = [Role::Coordinator, Role::Node]
        .map(|role| upgrade.fixture.names(role))
        .concat();
    let (first, second) = order.split_at(order.len() - 3);
    for program in &programs[1..] {
        upgrade.new = program.clone();
        upgrade.replace(first, Build::New);
        // Two releases recover this node together.
        upgrade.crash(&["node-4"]);
        upgrade.replace(second, Build::New);
    }

    let (victim, log) = ("node-0", upgrade.log_of("node-0"));
    eventually("the master has a closed segment", || {
        let segments = closed_segments(&upgrade.fixture, log);
        (segments.without_directory > 0)
            .then_some(())
            .ok_or(segments)
    });
    assert_eq!(upgrade.level(), FeatureLevel::BASE);
    let (code, text) = upgrade.fixture.home.run("raise-feature-level", "");
    assert_eq!((code, upgrade.level()), (0, LEVELS.highest), "{text}");

    let (mut client, mut fillers) = (upgrade.fixture.stock_client(), 0..);
    eventually("the master has a segment with a directory too", || {
        for filler in fillers.by_ref().take(100) {
            ask(&mut client, &format!("SET filler:{filler} {filler:01000}")).ok();
        }
        let segments = closed_segments(&upgrade.fixture, log);
        (segments.with_directory > 0).then_some(()).ok_or(segments)
    });

    // While the coordinators are paused, no recovery changes the files that are counted.
    let coordinators = upgrade.fixture.names(Role::Coordinator);
    let cluster = &mut upgrade.fixture.cluster;
    coordinators
        .iter()
        .for_each(|it| cluster.pause(it).unwrap());
    cluster.kill(&[victim]).unwrap();
    let segments = closed_segments(&upgrade.fixture, log);
    println!("{victim} died with {segments:?}");
    assert!(segments.without_directory > 0, "{segments:?}");
    let cluster = &upgrade.fixture.cluster;
    coordinators
        .iter()
        .for_each(|it| cluster.resume(it).unwrap());

    upgrade.fixture.check_data();
    upgrade.check();
}

/// The files of this build are tried too, which shows that they would serve as a release's.
#[test]
fn the_files_and_the_store_of_every_release_give_the_same_answers() {
    let scratch = TempDir::new().unwrap();
    let own = std::env::var_os("KEEP_FIXTURES_IN").map_or(scratch.path().into(), PathBuf::from);
    let record =
        |level| record_cluster(level, &own.join(format!("cluster-at-level-{level}.tar.xz")));
    // While their ports are held, these clusters have to come back with every node at a new address.
    let _homes: Vec<Home> = (LEVELS.lowest.0..=LEVELS.highest.0).map(record).collect();
    let fixtures = Path::new(ROOT).join("testing/fixtures");
    let releases = release_script("list")
        .into_iter()
        .map(|hash| fixtures.join(hash));
    for folder in releases.chain([own]) {
        let files = fs::read_dir(&folder).unwrap().map(|it| it.unwrap().path());
        let archives: Vec<_> = files
            .filter(|it| it.extension() == Some("xz".as_ref()))
            .collect();
        assert!(!archives.is_empty(), "{folder:?} has no cluster");
        archives.iter().for_each(|archive| check_cluster(archive));
    }
}

/// A node cannot see in the map which build its coordinator is, and waits for the time until it
/// learns that.
#[test]
fn a_wrong_clock_is_outvoted_while_a_rollback_to_8b5a952_is_still_possible() {
    let mut upgrade = Upgrade::start(&program_of("8b5a952"), None);
    let [coordinators, nodes] = [Role::Coordinator, Role::Node].map(|it| upgrade.fixture.names(it));
    upgrade.replace(&nodes, Build::New);
    upgrade.replace(&coordinators, Build::New);
    assert!(upgrade.level() < FeatureLevel::SAFEGUARDS);

    let cluster = &mut upgrade.fixture.cluster;
    let clock = shifted_clock(upgrade.fixture.home.dir.path(), 7200);
    let mut argv = vec!["env".into(), format!("LD_PRELOAD={}", clock.display())];
    let node = cluster.processes().iter().find(|it| it.name == "node-0");
    argv.extend(node.unwrap().argv.clone());
    assert!(cluster.terminate("node-0").unwrap().success());
    cluster.restart_with("node-0", argv).unwrap();
    upgrade.fixture.wait_until_ready();
    eventually("the node goes by the cluster's time", || {
        let time = upgrade.fixture.ask("node-0", &redis::cmd("TIME"));
        let (seconds, _): (u64, u64) = time.map_err(|it| it.to_string())?;
        let error = seconds.abs_diff(SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs());
        (error < 600).then_some(()).ok_or(format!("{error} s off"))
    });

    upgrade.replace(&["node-0"], Build::New);
    upgrade.replace(&coordinators, Build::Old);
    upgrade.crash(&["node-1"]);
    upgrade.replace(&coordinators, Build::New);
    upgrade.replace(&["node-2"], Build::Old);
    upgrade.crash(&["node-3"]);
    upgrade.fixture.check_data();
    upgrade.check();
}

/// That coordinator does not tell the drained master that others are being scanned.
#[test]
fn a_scan_misses_none_of_a_drained_masters_keys_under_a_coordinator_of_8b5a952() {
    let mut upgrade = Upgrade::start(&program_of("8b5a952"), None);
    let mut others = upgrade.fixture.names(Role::Node);
    let last = others.pop().unwrap();
    upgrade.replace(&[&last], Build::New);
    let fixture = &upgrade.fixture;
    let list = |node: &str| fixture.ask::<Vec<String>>(node, redis::cmd("KEYS").arg("key:*"));
    let (key, _) = fixture.key_on(&last);
    let visit = |node: &String| eventually("a master lists its keys", || list(node));
    let mut met = Vec::from_iter(others.iter().flat_map(visit));
    let (code, text) = fixture.home.run(&format!("drain {last}"), "");
    assert_eq!(code, 0, "{text}");
    match list(&last) {
        Err(error) if error.to_string().contains("slots have changed") => return,
        keys => met.extend(keys.unwrap()),
    }
    assert!(met.contains(&key), "a scan of each master has missed keys");
}

#[derive(Clone, Copy, PartialEq)]
enum Build {
    Old,
    New,
}

/// A cluster under load, each of whose processes can run either build.
struct Upgrade {
    fixture: Fixture,
    traffic: Traffic,
    /// The processes as the old build started them.
    old: Vec<Process>,
    /// The program of the new build.
    new: String,
}

fn roll(mut upgrade: Upgrade) {
    let old_level = upgrade.level();
    let is_level_new = old_level < LEVELS.highest;
    let order = [Role::Coordinator, Role::Node]
        .map(|role| upgrade.fixture.names(role))
        .concat();
    // The first part is the coordinators, and the nodes up to node-2.
    let (first, second) = order.split_at(order.len() - 3);

    upgrade.replace(&first[..1], Build::New);
    if is_level_new {
        upgrade.expect_refusal("upgrade it first");
    }
    let active = upgrade.fixture.cluster.status().unwrap().coordinator;
    upgrade.crash(&[&active, "node-3"]);
    upgrade.replace(&first[1..], Build::New);
    if is_level_new {
        upgrade.expect_refusal("nodes left to upgrade: 3");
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
    if is_level_new {
        upgrade.expect_old_build_to_stop(&["node-0", "coordinator-0"]);
    }

    upgrade.fixture.check_data();
    upgrade.check();
}

impl Upgrade {
    /// The old program lays out the cluster, since it may not know the flags that this one uses.
    fn start(program: &str, cap: Option<FeatureLevel>) -> Upgrade {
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
        cluster.wait_until_ready(|_| Ok(())).unwrap();
        let settings = cluster.settings().clone();
        let fixture = Fixture {
            cluster,
            settings,
            home,
        };
        fixture.write_data();
        let traffic = fixture.traffic();
        Upgrade {
            fixture,
            traffic,
            old,
            new: PROGRAM.into(),
        }
    }

    /// Every answer that the clients got must be right, and no two builds may have fallen out.
    fn check(self) {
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
            argv[0] = self.new.clone();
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
        self.traffic.await_writes();
        self.fixture.restart(names);
        self.fixture.wait_until_ready();
    }

    fn expect_refusal(&self, reason: &str) {
        let (code, text) = self.fixture.home.run("raise-feature-level", "");
        assert!(code == 1 && text.contains(reason), "{text}");
    }

    fn expect_old_build_to_stop(&mut self, names: &[&str]) {
        for name in names {
            assert!(self.fixture.cluster.terminate(name).unwrap().success());
            self.start_as(name, Build::Old);
            let death = eventually("it stops", || {
                self.fixture.cluster.unasked_death().ok_or(name)
            });
            let level = format!("feature level {}", LEVELS.highest);
            assert!(death.starts_with(name) && death.contains(&level), "{death}");
            self.start_as(name, Build::New);
            self.fixture.wait_until_ready();
        }
    }
}

/// The closed segments of a log that hold entries. One counts as being without a key directory
/// only if it has replicas, and none of them has one.
#[derive(Debug, Default)]
struct ClosedSegments {
    with_directory: usize,
    without_directory: usize,
}

/// Reads the backups' files, and counts the segments that the log's newest digest names.
fn closed_segments(fixture: &Fixture, log: LogId) -> ClosedSegments {
    let folders = fixture.cluster.nodes().iter().map(|node| &node.data_dir);
    let replicas: Vec<(Key, Header, Vec<u8>)> = folders
        .flat_map(|folder| fs::read_dir(folder).unwrap().flatten())
        .filter_map(|file| {
            let key = Key::from_file_name(file.file_name().to_str()?).filter(|it| it.log == log)?;
            let bytes = fs::read(file.path()).ok()?;
            Some((key, Header::read_from(&bytes).ok()?, bytes))
        })
        .collect();
    let digests = replicas.iter().filter_map(|(key, header, bytes)| {
        let digest: Digest = decode(bytes.get(header.digest_range())?).ok()?;
        Some((key.segment, digest))
    });
    let newest = digests.max_by_key(|(head, _)| *head);
    let segments = newest.into_iter().flat_map(|(_, digest)| digest.segments);

    let mut counts = ClosedSegments::default();
    for segment in segments.filter(|it| it.length > 0) {
        let copies = replicas.iter().filter(|it| it.0.segment == segment.id);
        let has_directory = copies.filter_map(|(_, header, bytes)| {
            let behind = bytes.get(header.records_start() + segment.length as usize..)?;
            Some(Directory::parse(log, segment, &behind.to_vec().into()).is_some())
        });
        match has_directory.max() {
            Some(true) => counts.with_directory += 1,
            Some(false) => counts.without_directory += 1,
            None => {}
        }
    }
    counts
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
fn samples() -> Vec<(String, String)> {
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
    for (write, read) in samples() {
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
        assert!(!log.contains("damaged"), "{} in {archive:?}", node.name);
    }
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

fn program_of(release: &str) -> String {
    let folder = format!("/target/releases/{release}");
    let mut programs = release_script("build").into_iter();
    programs.find(|it| it.contains(&folder)).expect(release)
}

fn release_script(action: &str) -> Vec<String> {
    let output = output_of(Command::new(format!("{ROOT}/scripts/release")).arg(action));
    output.lines().map(String::from).collect()
}

fn output_of(command: &mut Command) -> String {
    let output = command.output().unwrap();
    let errors = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "{command:?}: {errors}");
    String::from_utf8(output.stdout).unwrap()
}
