//! `scatterback restore` of files that are made by hand, to be as awkward as they can.

use crate::harness::{PROGRAM, Ports, eventually};
use crate::snapshots::{run, succeed, tool};
use crate::traffic::connect;
use redis::cluster::ClusterClient;
use redis::{Cmd, FromRedisValue, cmd};
use scatterback::local::{Cluster, Settings};
use scatterback_rdb::file::{FileWriter, write_key};
use scatterback_rdb::{Blob, Stream, StreamEntry, Value, checksum};
use std::fs::File;
use std::io::Write;
use std::process::{Command, Stdio};
use std::time::Duration;
use tempfile::TempDir;

struct Target {
    cluster: Cluster,
    dir: TempDir,
    _ports: Ports,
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
fn a_key_that_cannot_be_written_keeps_no_other_out() {
    let repeats = Value::Set(vec![blob("same".into()); 600]);
    let others = (0..3000).map(|key| (key.to_string(), text(10)));
    let target = Target::with([("bad".into(), repeats)].into_iter().chain(others));
    let (code, said) = run(&mut target.restore(&[]));
    let is_told = said.contains("cannot write \"bad\"") && said.contains("Restored 3000 keys");
    assert!(code == 1 && is_told, "{said}");
}

impl Target {
    /// An empty cluster, and a file with these keys.
    fn with(keys: impl IntoIterator<Item = (String, Value<'static>)>) -> Target {
        let (ports, dir) = (Ports::claim(), TempDir::new().unwrap());
        let mut records = Vec::new();
        for (key, value) in keys {
            write_key(&mut records, key.as_bytes(), None, &value);
        }
        let mut file = FileWriter::new(File::create(dir.path().join("dump.rdb")).unwrap()).unwrap();
        file.write_all(&records).unwrap();
        file.finish().unwrap();
        let settings = Settings {
            nodes: 4,
            coordinators: 1,
            base_port: ports.first,
            rebalance: false,
            failure_timeout: Duration::from_secs(5),
            ..Settings::default()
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
    })
}
