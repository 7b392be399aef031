//! `scatterback restore` of files that are made by hand, to be as awkward as they can.

use crate::harness::{PROGRAM, Ports, eventually};
use crate::snapshots::{run, succeed, tool};
use crate::traffic::connect;
use redis::cluster::ClusterClient;
use redis::{Cmd, FromRedisValue, cmd};
use scatterback::local::{Cluster, Settings};
use scatterback_client::Slot;
use scatterback_rdb::file::{FileWriter, write_key};
use scatterback_rdb::{Blob, Consumer, Group, Pending, Stream, StreamEntry, Value, checksum};
use sha2::{Digest, Sha256};
use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, SystemTime};
use tempfile::TempDir;

struct Target {
    cluster: Cluster,
    dir: TempDir,
    _ports: Ports,
}

/// Redis 8.8 made it, for `redis-cli --rdb -`. Of its stream's two entries, one has been given back.
const BACKUP: &[u8] = include_bytes!("../../../rdb/tests/redis-8.8.rdb");

#[test]
fn a_piped_backup_of_redis_8_8_is_checked_without_a_cluster_and_loaded() {
    let piped = |command: &mut Command| {
        let (reader, mut writer) = std::io::pipe().unwrap();
        writer.write_all(BACKUP).unwrap();
        drop(writer);
        run(command.stdin(reader))
    };
    let (code, said) = piped(Command::new(PROGRAM).args(["restore", "--dry-run", "-"]));
    assert!(code == 0 && said.contains("have 3 keys"), "{said}");
    let target = Target::with([]);
    let (code, said) = piped(&mut tool(
        "restore",
        &target.cluster.client_addrs(),
        &["/dev/stdin"],
    ));
    assert!(code == 0 && said.contains("Restored 3 keys"), "{said}");
    assert_eq!(target.ask::<u32>(cmd("HGET").arg(&["bag", "potion"])), 3);
    type Pending = Vec<(String, String, u64, u64)>;
    let pending: Pending = target.ask(cmd("XPENDING").arg(&["jobs", "g", "-", "+", "9"]));
    assert!(pending.iter().map(|it| &it.1).eq(["w", ""]), "{pending:?}");
    // A node of a Redis Cluster sends this for `MIGRATE`.
    let payload: Vec<u8> = target.ask(cmd("DUMP").arg("coins"));
    target.ask::<()>(cmd("RESTORE-ASKING").arg("copy").arg(0).arg(payload));
    assert_eq!(target.ask::<u32>(cmd("GET").arg("copy")), 100);
}

#[test]
#[should_panic = "during an import of slots"]
fn known_bug_a_file_that_was_saved_during_an_import_is_refused() {
    // The import has a name, and no range of slots.
    let mut bytes = b"VALKEY080\xf3\x03job\x00\xff".to_vec();
    bytes.extend([0; 8]);
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, bytes).unwrap();
    let (code, said) = run(Command::new(PROGRAM)
        .args(["restore", "--dry-run"])
        .arg(file.path()));
    assert_eq!(code, 0, "{said}");
}

#[test]
#[should_panic = "Redis 7.0 knows no such type"]
fn known_bug_a_snapshot_with_a_consumer_group_is_too_new_for_redis_7_0() {
    let (source, folder) = (Target::with([]), TempDir::new().unwrap());
    source.ask::<()>(cmd("XGROUP").arg(&["CREATE", "jobs", "g", "0", "MKSTREAM"]));
    source.ask::<()>(cmd("XGROUP").arg(&["CREATECONSUMER", "jobs", "g", "w"]));
    succeed(tool("snapshot", &source.cluster.client_addrs(), &["--to"]).arg(folder.path()));
    let file = std::fs::read(folder.path().join("slots-00000-16383.rdb")).unwrap();
    let record = file.windows(6).find(|it| it.ends_with(b"\x04jobs"));
    assert!(record.unwrap()[0] <= 19, "Redis 7.0 knows no such type");
}

#[test]
fn sparse_bitmaps_stay_small() {
    let mut bits = vec![0; 250_000];
    (bits[70_000], bits[249_999]) = (4, 1);
    let target =
        Target::with((0..100).map(|it| (it.to_string(), Value::String(bits.clone().into()))));
    succeed(&mut target.restore(&[]));
    assert!(target.ask::<Vec<u8>>(cmd("GET").arg(7)) == bits);
    let bytes: usize = target.ask(cmd("MEMORY").arg("USAGE").arg(7));
    assert!(bytes < 5000, "{bytes}");
}

#[test]
fn a_restore_waits_while_a_master_is_full() {
    let settings = Settings {
        memory_bytes: 16 << 20,
        segment_bytes: 256 << 10,
        ..Settings::default()
    };
    let keys = [("{full}new".into(), None, text(60_000))];
    let target = Target::start(keys, settings);
    let (mut client, mut ballast) = (target.client(), Vec::new());
    eventually("the master is full", || {
        loop {
            ballast.push(format!("{{full}}{}", ballast.len()));
            match cmd("SET")
                .arg(ballast.last())
                .arg("v".repeat(10_000))
                .exec(&mut client)
            {
                Err(error) if error.code() == Some("OOM") && ballast.len() > 100 => {
                    break redis::RedisResult::Ok(());
                }
                result => result?,
            }
        }
    });
    let mut restore = target.restore(&[]).spawn().unwrap();
    std::thread::sleep(Duration::from_secs(3));
    for keys in ballast.chunks(50) {
        target.ask::<()>(cmd("DEL").arg(keys));
    }
    assert!(restore.wait().unwrap().success());
    assert_eq!(target.total("keys="), 1);
}

#[test]
fn a_replacement_that_cannot_fit_is_foreseen_and_leaves_no_staging_key() {
    let settings = Settings {
        memory_bytes: 32 << 20,
        segment_bytes: 1 << 20,
        absorb: 0,
        ..Settings::default()
    };
    let list = Value::List(vec![blob("v".repeat(10_000)); 1800]);
    let target = Target::start([("history".into(), None, list)], settings);
    succeed(&mut target.restore(&["--replace"]));
    for (flag, complaint) in [("--dry-run", "on one node"), ("--skip-unsupported", "OOM")] {
        let (code, said) = run(&mut target.restore(&["--replace", flag]));
        assert!(code == 1 && said.contains(complaint), "{said}");
    }
    assert_eq!(target.total("keys="), 1);
    assert_eq!(target.ask::<usize>(cmd("LLEN").arg("history")), 1800);
}

#[test]
fn two_collections_whose_names_have_the_same_checksum_keep_their_own_values() {
    let alice = format!("{{guild}}{}", "b".repeat(70));
    let bob = "{guild}ccbcbccbccbbcbbccccbcbbcbbbccbcbccbbcbcbbccbbcbbcbbccbcbccbcbcbbcbbbbb";
    assert_eq!(checksum(alice.as_bytes()), checksum(bob.as_bytes()));
    let target = Target::with([(alice.clone(), hash("alice")), (bob.into(), hash("bob"))]);
    succeed(&mut target.restore(&[]));
    for (key, value) in [(&*alice, "alice"), (bob, "bob")] {
        assert!(target.ask::<Vec<String>>(cmd("HVALS").arg(key)) == [value; 600]);
    }
}

#[test]
fn restores_that_overlap_leave_no_collection_cut_short() {
    let target = Target::with((0..3000).map(|key| (key.to_string(), hash("v"))));
    let start = || target.restore(&[]).stderr(Stdio::null()).spawn().unwrap();
    // Each later run catches up with the first, and then works on the same keys.
    let mut runs = vec![start()];
    for keys in [600, 1200, 1800] {
        while target.total("keys=") < keys && runs[0].try_wait().unwrap().is_none() {
            std::thread::sleep(Duration::from_millis(5));
        }
        runs.push(start());
    }
    runs.into_iter()
        .for_each(|run| drop(run.wait_with_output()));
    succeed(&mut target.restore(&[]));
    let mut client = target.client();
    for key in 0..3000 {
        let length: usize = eventually("a key is read", || cmd("HLEN").arg(key).query(&mut client));
        assert_eq!(length, 600);
    }
}

#[test]
fn a_restore_that_is_interrupted_forgets_no_staging_key_of_an_earlier_one() {
    const COUNT: usize = 1000;
    let target = Target::with((0..COUNT).flat_map(|number| {
        let key = format!("key{number}");
        let (slot, name) = (Slot::of(key.as_bytes()), hex::encode(Sha256::digest(&key)));
        let marker = format!("{}-restoring-{name}", slot.some_key());
        let staging = format!("{marker}-{}", hex::encode("v"));
        [(key, hash("v")), (marker, text(1)), (staging, text(1))]
    }));
    succeed(&mut target.restore(&["--match", "*-restoring-*"]));
    for _ in 0..5 {
        let before = target.total("keys=");
        let mut run = target.restore(&["--match", "key*"]).spawn().unwrap();
        while target.total("keys=") == before && run.try_wait().unwrap().is_none() {}
        drop(run.kill().and_then(|()| run.wait()));
    }
    succeed(&mut target.restore(&["--match", "key*"]));
    assert_eq!(target.total("keys="), COUNT);
}

/// A run was killed at a key that an overlapping run had just finished.
#[test]
fn a_restore_deletes_the_staging_key_of_an_earlier_one_although_the_key_exists() {
    let (slot, name) = (Slot::of(b"key"), hex::encode(Sha256::digest("key")));
    let marker = format!("{}-restoring-{name}", slot.some_key());
    let staging = format!("{marker}-{}", hex::encode("v"));
    let target = Target::with([
        ("key".into(), hash("v")),
        (marker, text(1)),
        (staging, text(1)),
    ]);
    for (pattern, keys) in [("key", 1), ("*-restoring-*", 3), ("key", 1)] {
        succeed(&mut target.restore(&["--match", pattern]));
        assert_eq!(target.total("keys="), keys);
    }
    assert_eq!(target.ask::<usize>(cmd("HLEN").arg("key")), 600);
}

#[test]
fn the_receipts_of_a_restore_take_little_memory_beside_its_keys() {
    let key = |number: usize| format!("{{{}}}{number}", number / 300);
    let target = Target::with((0..12_000).map(|it| (key(it), text(10))));
    let [first, second] = [(); 2].map(|()| {
        succeed(&mut target.restore(&[]));
        target.total("used_memory_dataset:")
    });
    assert!(second - first < first / 10, "{first}, and then {second}");
}

#[test]
fn a_dry_run_fails_if_the_keys_or_those_of_one_slot_cannot_fit() {
    for (tags, keys, verdict) in [
        (999, 150, "have 150 keys to load"),
        (999, 600, "this cluster can hold"),
        (1, 170, "on one node"),
    ] {
        let settings = Settings {
            memory_bytes: 32 << 20,
            segment_bytes: 1 << 20,
            ..Settings::default()
        };
        let key = |it: usize| (format!("{{{}}}{it}", it % tags), None, text(200_000));
        let target = Target::start((0..keys).map(key), settings);
        // Nodes serve their slots before they have been told how much room to keep for failures.
        let code = eventually("the dry run gives its verdict", || {
            let (code, said) = run(&mut target.restore(&["--dry-run"]));
            said.contains(verdict).then_some(code).ok_or(said)
        });
        assert_eq!(run(&mut target.restore(&[])).0, code);
    }
}

#[test]
fn whatever_passes_the_check_is_loaded() {
    let fields = (0..65_534).map(|it| (blob(format!("f{it}")), blob(it.to_string())));
    let mut keys = vec![("fields".into(), stream(fields.collect()))];
    // In each type, the elements from just under the limit to just over it.
    for spare in [0, 4, 5, 6, 12, 13, 25, 26, 40] {
        let long = || blob("v".repeat((1 << 20) - spare));
        let values = [
            Value::List(vec![long()]),
            Value::SortedSet(vec![(long(), 0.1)]),
            stream(vec![(blob("f".into()), long())]),
        ];
        keys.extend(values.map(|it| (format!("{}:{spare}", it.tag()), it)));
    }
    let target = Target::with(keys);
    let (code, said) = run(&mut target.restore(&["--skip-unsupported"]));
    assert!(code == 0 && said.contains("Restored 14 keys"), "{said}");
    assert_eq!(target.ask::<usize>(cmd("XLEN").arg("fields")), 1);
}

#[test]
fn a_large_collection_may_name_an_element_twice_as_a_small_one_may() {
    let names = || (0..1500).map(|it| (blob((it % 700).to_string()), it));
    let values = [
        Value::Set(names().map(|(name, _)| name).collect()),
        Value::SortedSet(names().map(|(name, it)| (name, f64::from(it))).collect()),
        Value::Hash(Vec::from_iter(
            names().map(|(name, it)| (name, blob(it.to_string()))),
        )),
    ];
    let target = Target::with(["s", "z", "h"].map(String::from).into_iter().zip(values));
    succeed(&mut target.restore(&[]));
    assert_eq!(target.ask::<usize>(cmd("SCARD").arg("s")), 700);
    assert_eq!(target.ask::<usize>(cmd("ZSCORE").arg("z").arg(0)), 1400);
    assert_eq!(target.ask::<usize>(cmd("HGET").arg("h").arg(0)), 1400);
}

#[test]
fn a_long_key_that_passes_the_check_fits_a_small_segment() {
    const SEGMENT: usize = 32 << 10;
    let list = |count, bytes| Value::List(vec![blob("v".repeat(bytes)); count]);
    let mut keys = Vec::new();
    for spare in [1, 2, 3, 30, 100, 140, 300, 600, 1000, 1600, 3000] {
        for limit in [SEGMENT / 4, SEGMENT] {
            let values = [text(10), list(1, 900), list(9, 100), list(20, 100)];
            let values = values.into_iter().chain([hash("v"), list(512, 0)]);
            for (letter, value) in "abcdef".chars().zip(values) {
                keys.push((letter.to_string().repeat(limit - spare), value));
            }
        }
    }
    let settings = Settings {
        segment_bytes: SEGMENT as u64,
        ..Settings::default()
    };
    let keys = keys.into_iter().map(|(key, value)| (key, None, value));
    let target = Target::start(keys, settings);
    let (code, said) = run(&mut target.restore(&["--skip-unsupported"]));
    assert!(code == 0 && said.contains("Restored 76 keys"), "{said}");
}

#[test]
fn the_clusters_clock_says_what_has_expired_and_not_that_of_the_machine_that_restores() {
    let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let keys = [("over", now_ms - 1000), ("soon", now_ms + 230_000)];
    let keys = keys.map(|(key, at_ms)| (key.into(), Some(at_ms), text(1)));
    let target = Target::start(keys, Settings::default());
    target.ask::<()>(cmd("SET").arg("over").arg("newer"));
    for seconds in [240, -240] {
        let clock = shifted_clock(target.dir.path(), seconds);
        succeed(target.restore(&["--replace"]).env("LD_PRELOAD", clock));
        let get = |key| target.ask::<Option<String>>(cmd("GET").arg(key));
        assert_eq!(get("soon").as_deref(), Some("v"), "{seconds}");
        assert_eq!(get("over").as_deref(), Some("newer"), "{seconds}");
    }
}

#[test]
fn a_machine_whose_clock_is_hours_wrong_can_restore() {
    let target = Target::with([("key".into(), text(1))]);
    for seconds in [7200, -7200] {
        target.ask::<()>(cmd("DEL").arg("key"));
        let clock = shifted_clock(target.dir.path(), seconds);
        succeed(target.restore(&[]).env("LD_PRELOAD", clock));
        assert_eq!(target.ask::<String>(cmd("GET").arg("key")), "v");
    }
}

#[test]
fn a_key_that_cannot_be_written_keeps_no_other_out() {
    let others = (0..3000).map(|key| (key.to_string(), text(10)));
    let target = Target::with([("bad".into(), hash("v"))].into_iter().chain(others));
    let name = hex::encode(Sha256::digest("bad"));
    let marker = format!("{}-restoring-{name}", Slot::of(b"bad").some_key());
    target.ask::<()>(cmd("SADD").arg(marker).arg("in the way"));
    let (code, said) = run(&mut target.restore(&[]));
    let is_told = said.contains("cannot write \"bad\"") && said.contains("Restored 3000 keys");
    assert!(code == 1 && is_told, "{said}");
}

#[test]
fn an_element_that_was_between_two_lists_is_restored_with_its_source() {
    let list = |words: &str| Value::List(words.split(' ').map(|it| blob(it.into())).collect());
    let [from, to] = [b"q", b"t"].map(|tag| Slot::of(tag));
    let [here, there] = [from, to].map(|slot| slot.some_key() + "-moving-");
    let mut keys = ["{q}jobs", "{q}kept"]
        .map(|it| (it.to_string(), list("a b")))
        .to_vec();
    let (mut places, mut states) = (Vec::new(), Vec::new());
    let moves = [
        ("first", "LEFT -1 {q}jobs", "expected"),
        ("last", "RIGHT -1 {q}jobs", "expected"),
        ("pushed", "LEFT -1 {q}jobs", "arrived"),
        ("only", "LEFT 9000000 {q}emptied list", "expected"),
        ("done", "LEFT -1 {q}kept", "expected"),
    ];
    for (id, (element, place, state)) in moves.into_iter().enumerate() {
        let name = format!("{id:032x}-{from}-{to}");
        keys.push((format!("{here}{name}"), list(element)));
        places.push((blob(name.clone()), blob(place.into())));
        states.push((blob(name), blob(state.into())));
    }
    keys.extend([(here, Value::Hash(places)), (there, Value::Hash(states))]);
    let target = Target::with(keys);
    target.ask::<()>(cmd("RPUSH").arg("{q}kept").arg("newer"));
    let held = |key| target.ask::<Vec<String>>(cmd("LRANGE").arg(key).arg(0).arg(-1));
    succeed(&mut target.restore(&["--match", "*jobs"]));
    assert_eq!(held("{q}jobs"), ["first", "a", "b", "last"]);
    assert!(held("{q}emptied list").is_empty());
    succeed(&mut target.restore(&[]));
    assert_eq!(held("{q}jobs"), ["first", "a", "b", "last"]);
    assert_eq!(held("{q}emptied list"), ["only"]);
    assert!(target.ask::<i64>(cmd("TTL").arg("{q}emptied list")) > 8000);
    assert_eq!(held("{q}kept"), ["newer"]);
    // Nothing is left on which a proxy would act.
    assert_eq!(target.total("keys="), 3);
}

impl Target {
    /// An empty cluster, and a file with these keys.
    fn with(keys: impl IntoIterator<Item = (String, Value<'static>)>) -> Target {
        let keys = keys.into_iter().map(|(key, value)| (key, None, value));
        Target::start(keys, Settings::default())
    }

    /// Each key comes with its time of expiry.
    fn start(
        keys: impl IntoIterator<Item = (String, Option<u64>, Value<'static>)>,
        settings: Settings,
    ) -> Target {
        let (ports, dir) = (Ports::claim(), TempDir::new().unwrap());
        let (mut records, mut version) = (Vec::new(), 0);
        for (key, expires_at_ms, value) in keys {
            version = value.version().max(version);
            write_key(&mut records, key.as_bytes(), expires_at_ms, &value);
        }
        let mut file = FileWriter::new(File::create(dir.path().join("dump.rdb")).unwrap()).unwrap();
        file.version = version;
        file.write_all(&records).unwrap();
        file.finish().unwrap();
        let settings = Settings {
            nodes: 4,
            coordinators: 1,
            base_port: ports.first,
            rebalance: false,
            failure_timeout: Duration::from_secs(5),
            ..settings
        };
        let cluster =
            Cluster::start(PROGRAM.as_ref(), &dir.path().join("cluster"), &settings).unwrap();
        Target {
            cluster,
            dir,
            _ports: ports,
        }
    }

    fn restore(&self, words: &[&str]) -> Command {
        let mut command = tool("restore", &self.cluster.client_addrs(), words);
        command.arg(self.dir.path().join("dump.rdb"));
        command
    }

    fn client(&self) -> redis::cluster::ClusterConnection {
        let seed = format!("redis://{}", self.cluster.client_addrs()[0]);
        eventually("the cluster answers", || {
            ClusterClient::new([&*seed])?.get_connection()
        })
    }

    fn ask<T: FromRedisValue>(&self, command: &Cmd) -> T {
        eventually("a key is read", || command.query(&mut self.client()))
    }

    /// The sum of the numbers that follow this label in the nodes' `INFO`.
    fn total(&self, label: &str) -> usize {
        let at_node = |addr| {
            let mut node = connect(addr, Duration::from_secs(30)).unwrap();
            let info: String = cmd("INFO")
                .arg(&["memory", "keyspace"])
                .query(&mut node)
                .unwrap();
            let rest = info.split_once(label).map_or("0", |(_, rest)| rest);
            rest.split([',', '\r'])
                .next()
                .unwrap()
                .parse::<usize>()
                .unwrap()
        };
        self.cluster.client_addrs().into_iter().map(at_node).sum()
    }
}

/// Builds a library that moves the wall clock of a program that preloads it.
pub fn shifted_clock(dir: &Path, seconds: i32) -> PathBuf {
    const SOURCE: &str = "
        #include <sys/syscall.h>
        #include <time.h>
        #include <unistd.h>
        int clock_gettime(clockid_t clock, struct timespec *time) {
            int result = syscall(SYS_clock_gettime, clock, time);
            if (clock == CLOCK_REALTIME) time->tv_sec += SHIFT;
            return result;
        }";
    let (source, library) = (dir.join("clock.c"), dir.join("clock.so"));
    std::fs::write(&source, SOURCE).unwrap();
    let mut compile = Command::new("cc");
    compile.args(["-shared", "-fPIC", &format!("-DSHIFT={seconds}"), "-o"]);
    succeed(compile.arg(&library).arg(source));
    library
}

fn blob(text: String) -> Blob<'static> {
    text.into_bytes().into()
}

fn text(length: usize) -> Value<'static> {
    Value::String(blob("v".repeat(length)))
}

/// It is too long for one request.
fn hash(value: &str) -> Value<'static> {
    Value::Hash(
        (0..600)
            .map(|it| (blob(it.to_string()), blob(value.into())))
            .collect(),
    )
}

fn stream(fields: Vec<(Blob<'static>, Blob<'static>)>) -> Value<'static> {
    Value::Stream(Stream {
        entries: vec![StreamEntry { id: (1, 1), fields }],
        last_id: (1, 1),
        max_deleted_id: (0, 0),
        entries_added: 1,
        groups: Vec::new(),
    })
}

#[test]
fn a_list_with_an_element_in_transit_is_restored_whole_or_reported() {
    let (small, large) = ("v".to_string(), "v".repeat(20_000));
    let [from, to] = [b"q", b"t"].map(|tag| Slot::of(tag));
    let (ledger, name) = (
        from.some_key() + "-moving-",
        format!("{:032x}-{from}-{to}", 1),
    );
    for (moving, staying) in [(&small, Some(&large)), (&large, None)] {
        let list = |element: &String| Value::List(vec![blob(element.clone())]);
        let note = (blob(name.clone()), blob("LEFT -1 {q}jobs".into()));
        let mut keys = vec![
            (ledger.clone(), None, Value::Hash(vec![note])),
            (format!("{ledger}{name}"), None, list(moving)),
        ];
        keys.extend(staying.map(|it| ("{q}jobs".into(), None, list(it))));
        let settings = Settings {
            segment_bytes: 32 << 10,
            ..Settings::default()
        };
        let target = Target::start(keys, settings);
        let (code, said) = run(&mut target.restore(&["--skip-unsupported"]));
        assert!(
            code == 0 && said.contains("1 records were skipped"),
            "{said}"
        );
        assert_eq!(target.total("keys="), 0);
    }
}

#[test]
fn a_consumer_with_many_pending_entries_keeps_its_times() {
    let ids = (1..=50_100).map(|it| (1, it));
    let pending = |id| Pending {
        id,
        delivered_ms: 5,
        deliveries: 1,
    };
    let consumer = Consumer {
        name: blob("worker".into()),
        seen_ms: 7000,
        active_ms: Some(5000),
        pending: ids.clone().map(pending).collect(),
    };
    let entry = |id| StreamEntry {
        id,
        fields: vec![Default::default()],
    };
    let stream = Stream {
        entries: ids.map(entry).collect(),
        last_id: (1, 50_100),
        max_deleted_id: (0, 0),
        entries_added: 50_100,
        groups: vec![Group {
            name: blob("g".into()),
            last_id: (1, 50_100),
            entries_read: None,
            consumers: vec![consumer],
        }],
    };
    let target = Target::with([("jobs".into(), Value::Stream(stream))]);
    succeed(&mut target.restore(&[]));
    let found: Vec<std::collections::HashMap<String, String>> =
        target.ask(cmd("XINFO").arg(&["CONSUMERS", "jobs", "g"]));
    let number = |name: &str| found[0][name].parse::<u64>().unwrap();
    assert_eq!(
        (number("pending"), number("inactive") - number("idle")),
        (50_100, 2000)
    );
}
