//! `scatterback snapshot` and `scatterback restore`, with Valkey on the other side.

use crate::fixture::Fixture;
use crate::harness::{PROGRAM, eventually};
use crate::valkey::Valkey;
use redis::{ConnectionLike, Value, cmd};
use scatterback::local::Settings;
use scatterback_client::{Client, Command as Request, Options};
use scatterback_protocol::Slot;
use std::collections::BTreeMap;
use std::fs;
use std::net::SocketAddr;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

const PART: &str = "slots-00000-16383.rdb";
const FAR_FUTURE_MS: u64 = 4_000_000_000_000;
const ACCOUNTS: u64 = 3000;
const RUNNERS: usize = 16;

/// Each key's type, expiry and contents, as ordinary commands show them.
pub type Data = BTreeMap<Vec<u8>, (String, i64, Vec<String>)>;

#[test]
fn a_snapshot_under_load_and_across_a_crash_loads_into_valkey_and_into_a_smaller_cluster() {
    let mut source = Fixture::start_with_fixed_slots(Settings::default());
    write_every_type(&mut source.stock_client());
    let before = read_cluster(&source);
    let (addrs, folder) = (source.cluster.client_addrs(), tempfile::tempdir().unwrap());
    let (transfers, is_over) = (AtomicU64::new(0), AtomicBool::new(false));
    let victim = source.owner("node-0", "{bank}");
    let bank = Slot::of(b"bank").index();
    let mut saved_before = 0;
    std::thread::scope(|scope| {
        let _stop = OnDrop(|| is_over.store(true, Relaxed));
        scope.spawn(|| run_bank(&addrs, &transfers, &is_over));
        eventually("the bank is open", || {
            (transfers.load(Relaxed) > 0).then_some(()).ok_or("")
        });
        saved_before = transfers.load(Relaxed);
        // The bank's slot is read slowly, so that it changes meanwhile and its master dies.
        let take = |slots: String, rate| {
            let mut command = tool(
                "snapshot",
                &addrs,
                &[
                    "--slots",
                    &slots,
                    "--wait-for-parts=2m",
                    "--rate",
                    rate,
                    "--to",
                ],
            );
            command.arg(folder.path()).spawn().unwrap()
        };
        let mut slow = take(format!("{bank}"), "50kB");
        eventually("the bank's slot is being read", || {
            let stats: String = source
                .ask(&victim, cmd("INFO").arg("commandstats"))
                .unwrap();
            stats.contains("cmdstat_capture").then_some(()).ok_or("")
        });
        let others = [format!("0-{}", bank - 1), format!("{}-16383", bank + 1)];
        let others = others.map(|slots| take(slots, "50MB"));
        assert!(slow.try_wait().unwrap().is_none());
        source.cluster.kill(&[&victim]).unwrap();
        for mut part in others.into_iter().chain([slow]) {
            assert!(part.wait().unwrap().success());
        }
    });

    let mut in_valkey = Data::new();
    for path in fs::read_dir(folder.path())
        .unwrap()
        .map(|it| it.unwrap().path())
    {
        if path.extension().unwrap() == "rdb" {
            in_valkey.extend(Valkey::start(Some(&path)).read());
        }
    }
    let (in_bank, at_rest): (Data, Data) = in_valkey
        .clone()
        .into_iter()
        .partition(|(key, _)| key.starts_with(b"{bank}"));
    assert_same(&at_rest, &before);
    assert!(audit_bank(&in_bank) >= saved_before);

    let target = empty_cluster(4);
    let (code, said) = run(restore(&target, &[]).arg(folder.path()));
    assert_eq!(
        (code, said),
        (0, format!("Restored {} keys.\n", in_valkey.len()))
    );
    assert_same(&read_cluster(&target), &in_valkey);
}

#[test]
fn a_snapshot_holds_no_half_of_a_trade_although_a_master_dies_and_slots_move() {
    let mut source = Fixture::start(Settings::default());
    let (addrs, folder) = (source.cluster.client_addrs(), tempfile::tempdir().unwrap());
    let (trades, is_over) = (AtomicU64::new(0), AtomicBool::new(false));
    let saved_before = std::thread::scope(|scope| {
        let _stop = OnDrop(|| is_over.store(true, Relaxed));
        scope.spawn(|| run_market(&addrs, &trades, &is_over));
        let saved_before = eventually("the market is open", || {
            Some(trades.load(Relaxed)).filter(|&it| it > 500).ok_or("")
        });
        let mut snapshot = tool("snapshot", &addrs, &["--rate", "3MB", "--to"]);
        let mut snapshot = snapshot.arg(folder.path()).spawn().unwrap();
        eventually("some of the victim's slots have been read", || {
            let stats: String = source
                .ask("node-0", cmd("INFO").arg("commandstats"))
                .unwrap();
            let calls = stats.split("cmdstat_capture:calls=").nth(1);
            let calls = calls.and_then(|it| it.split(',').next()?.parse::<u32>().ok());
            calls.filter(|&it| it > 300).ok_or(calls)
        });
        source.cluster.kill(&["node-0"]).unwrap();
        // A clean stop moves the node's slots.
        source.cluster.ask_to_stop("node-1").unwrap();
        assert!(snapshot.try_wait().unwrap().is_none());
        assert!(snapshot.wait().unwrap().success());
        saved_before
    });
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 2);
    source.cluster.terminate("node-1").unwrap();

    let target = empty_cluster(4);
    succeed(restore(&target, &[]).arg(folder.path()));
    let restored = read_cluster(&target);
    let [paid, got, count] = ["purse:", "vault:", "trades:"].map(|it| sum(&restored, it));
    assert_eq!((-paid, got), (count, count));
    assert!(count > saved_before as i64);
    target.check_data();
}

#[test]
fn parts_in_separate_folders_show_one_instant_and_do_not_mix_with_later_ones() {
    let source = Fixture::start(Settings::default());
    let (addrs, folder) = (source.cluster.client_addrs(), tempfile::tempdir().unwrap());
    let (trades, is_over) = (AtomicU64::new(0), AtomicBool::new(false));
    let take = |slots, to, wait| {
        let words = [
            "--rate=0",
            "--slots",
            slots,
            "--wait-for-parts",
            wait,
            "--to",
        ];
        succeed(tool("snapshot", &addrs, &words).arg(folder.path().join(to)))
    };
    std::thread::scope(|scope| {
        let _stop = OnDrop(|| is_over.store(true, Relaxed));
        scope.spawn(|| run_market(&addrs, &trades, &is_over));
        scope.spawn(|| run_relay(&addrs, &is_over));
        eventually("the market is open", || {
            (trades.load(Relaxed) > 500).then_some(()).ok_or("")
        });
        scope.spawn(|| take("0-4999", "first", "2m"));
        take("5000-16383", "rest", "2m");
        take("0-4999", "later", "0s");
    });
    let (target, rest) = (empty_cluster(4), folder.path().join("rest"));
    let collect = |from: &str| {
        for file in fs::read_dir(folder.path().join(from))
            .unwrap()
            .map(Result::unwrap)
        {
            fs::copy(file.path(), rest.join(file.file_name())).unwrap();
        }
    };
    let refuses = |paths: &[&str]| {
        let (code, said) = run(restore(&target, paths).current_dir(&folder));
        assert!(code == 1 && said.contains("different cuts"), "{said}");
        assert!(keys_of(&target).is_empty());
    };
    refuses(&["later/slots-00000-04999.rdb", "rest/slots-05000-16383.rdb"]);
    collect("later");
    refuses(&["rest"]);
    refuses(&["rest/slots-05000-16383.rdb"]);
    succeed(restore(&target, &["--dry-run", "--allow-mixed-cuts"]).arg(&rest));

    // Each part is away from the other's manifest, and has a command of its own.
    let (apart, pattern) = (empty_cluster(4), "--match=no such key");
    let alone = |part: &str| {
        let (folder, name) = (tempfile::tempdir().unwrap(), Path::new(part).file_name());
        fs::copy(rest.with_file_name(part), folder.path().join(name.unwrap())).unwrap();
        run(restore(&apart, &[pattern]).arg(folder.path().join(name.unwrap())))
    };
    assert_eq!(alone("later/slots-00000-04999.rdb").0, 0);
    let (code, said) = alone("rest/slots-05000-16383.rdb");
    assert!(code == 1 && said.contains("different cuts"), "{said}");
    assert_eq!(alone("first/slots-00000-04999.rdb").0, 0);
    assert_eq!(alone("rest/slots-05000-16383.rdb").0, 0);
    assert!(keys_of(&apart).is_empty());
    drop(apart);

    collect("first");
    succeed(restore(&target, &[]).arg(&rest));
    let restored = read_cluster(&target);
    let [paid, got, count] = ["purse:", "vault:", "trades:"].map(|it| sum(&restored, it));
    assert!(
        (-paid, got) == (count, count) && count > 500,
        "{paid} {got} {count}"
    );
    let laps = Vec::from_iter((0..RUNNERS).map(|it| sum(&restored, &format!("runner:{it}:"))));
    assert!(
        laps.iter().rev().is_sorted() && laps[0] - laps[RUNNERS - 1] <= 1,
        "{laps:?}"
    );

    // Earlier releases named no cut.
    collect("later");
    for name in ["slots-00000-04999.json", "slots-05000-16383.json"] {
        let mut manifest: BTreeMap<String, serde_json::Value> =
            serde_json::from_slice(&fs::read(rest.join(name)).unwrap()).unwrap();
        manifest.retain(|name, _| name != "cut" && name != "withheld_keys");
        fs::write(rest.join(name), serde_json::to_vec(&manifest).unwrap()).unwrap();
    }
    succeed(restore(&target, &["--dry-run"]).arg(&rest));
}

#[test]
fn a_file_from_valkey_is_restored_without_overwriting_and_only_if_all_of_it_can_be_held() {
    let mut valkey = Valkey::start(None);
    write_every_type(&mut valkey.connection);
    let (expected, target) = (valkey.read(), empty_cluster(5));
    for misfit in [
        "SETRANGE long 67108864 x",
        "SELECT 3",
        "SET elsewhere 1",
        "SAVE",
    ] {
        say(&mut valkey.connection, misfit);
    }
    let file = valkey.dir.path().join("dump.rdb");
    let (code, said) = run(restore(&target, &[]).arg(&file));
    for named in ["\"long\"", "\"elsewhere\": it is in database 3"] {
        assert!(code == 1 && said.contains(named), "{said}");
    }
    assert!(read_cluster(&target).is_empty());

    succeed(restore(&target, &["--match", "hash:*"]).arg(&file));
    let mut hashes = expected.clone();
    hashes.retain(|key, _| key.starts_with(b"hash:"));
    assert_same(&read_cluster(&target), &hashes);

    // A restore that is killed halfway through a large key is finished by running it again.
    let mut interrupted = restore(&target, &["--skip-unsupported"])
        .arg(&file)
        .spawn()
        .unwrap();
    while keys_of(&target).len() <= hashes.len() && interrupted.try_wait().unwrap().is_none() {}
    interrupted
        .kill()
        .and_then(|()| interrupted.wait())
        .unwrap();
    let mut client = target.stock_client();
    say(&mut client, "SET hash:20000 mine");
    say(&mut client, "SET string:7 mine");
    succeed(restore(&target, &["--skip-unsupported"]).arg(&file));
    let mut kept = expected.clone();
    for key in ["hash:20000", "string:7"] {
        kept.insert(key.into(), ("string".into(), -1, vec!["mine".into()]));
    }
    assert_same(&read_cluster(&target), &kept);

    succeed(restore(&target, &["--skip-unsupported", "--replace"]).arg(&file));
    assert_same(&read_cluster(&target), &expected);
    // A stream's last entry was deleted, and its id must stay used up.
    let reused = cmd("XADD")
        .arg(&["stream:20000", "20001-1", "a", "b"])
        .exec(&mut client);
    assert!(reused.unwrap_err().to_string().contains("equal or smaller"));
}

#[test]
fn functions_move_in_from_valkey_and_out_again() {
    let call =
        |client: &mut redis::Connection| cmd("FCALL").arg("f").arg(0).query::<u8>(client).unwrap();
    let (mut valkey, target) = (Valkey::start(None), empty_cluster(4));
    load_library(&mut valkey.connection, "it", 1);
    say(&mut valkey.connection, "SAVE");
    let (file, node) = (
        valkey.dir.path().join("dump.rdb"),
        &mut target.connect("node-2").unwrap(),
    );
    load_library(node, "it", 2);
    for (flags, number) in [(&[][..], 2), (&["--replace"], 1)] {
        succeed(restore(&target, flags).arg(&file));
        assert_eq!(call(node), number);
    }
    let folder = tempfile::tempdir().unwrap();
    succeed(tool("snapshot", &target.cluster.client_addrs(), &["--to"]).arg(folder.path()));
    let mut paths = fs::read_dir(folder.path())
        .unwrap()
        .map(|it| it.unwrap().path());
    let file = paths.find(|it| it.extension().unwrap() == "rdb");
    assert_eq!(call(&mut Valkey::start(file.as_deref()).connection), 1);
}

fn load_library(node: &mut impl ConnectionLike, name: &str, number: u64) {
    let code =
        format!("#!lua name={name}\nredis.register_function('f', function() return {number} end)");
    eventually("the load is not in doubt", || {
        match cmd("FUNCTION").arg(&["LOAD", "REPLACE", &code]).exec(node) {
            Err(error) if error.code() == Some("INDOUBT") => Err(error),
            outcome => Ok(outcome),
        }
    })
    .unwrap()
}

#[test]
fn a_snapshot_outlives_its_only_seed_and_is_restored_beside_a_renamed_library() {
    let mut source = Fixture::start_with_fixed_slots(Settings::default());
    let (folder, mut client) = (tempfile::tempdir().unwrap(), source.stock_client());
    let owner = source.owner("node-0", "{slow}");
    load_library(&mut source.connect(&owner).unwrap(), "old", 1);
    for key in 0..500 {
        say(
            &mut client,
            &format!("SET {{slow}}{key} {}", "x".repeat(1000)),
        );
    }
    let seed = usize::from(owner == "node-0");
    let seeds = [source.cluster.client_addrs()[seed]];
    let mut take = tool("snapshot", &seeds, &["--rate=2MB", "--to"]);
    let mut taking = take.arg(folder.path()).spawn().unwrap();
    eventually("the jobs are well under way", || {
        let stats: String = (source.ask(&owner, cmd("INFO").arg("commandstats"))).unwrap();
        let calls = stats.split("cmdstat_capture:calls=").nth(1);
        let calls = calls.and_then(|it| it.split(',').next()?.parse::<u32>().ok());
        (calls > Some(1000)).then_some(()).ok_or(stats)
    });
    source.cluster.kill(&[&format!("node-{seed}")]).unwrap();
    assert!(taking.wait().unwrap().success());
    let target = empty_cluster(4);
    load_library(&mut target.connect("node-0").unwrap(), "new", 2);
    succeed(restore(&target, &["--replace"]).arg(folder.path()));
    assert_eq!(
        keys_of(&target)
            .iter()
            .filter(|it| it.starts_with(b"{slow}"))
            .count(),
        500
    );
}

#[test]
fn a_snapshots_functions_are_those_of_its_instant() {
    let (source, folder) = (empty_cluster(4), tempfile::tempdir().unwrap());
    let mut node = source.connect(&source.owner("node-0", "version")).unwrap();
    let mut release = |number| {
        say(&mut node, &format!("SET version {number}"));
        load_library(&mut node, "it", number);
    };
    release(0);
    let mut take = tool("snapshot", &source.cluster.client_addrs(), &["--to"]);
    let mut taking = take.arg(folder.path()).spawn().unwrap();
    ((1..2000).take_while(|_| taking.try_wait().unwrap().is_none())).for_each(release);
    assert!(taking.wait().unwrap().success());
    let valkey = &mut Valkey::start(Some(&folder.path().join(PART))).connection;
    let library: u64 = cmd("FCALL").arg("f").arg(0).query(valkey).unwrap();
    let key: u64 = cmd("GET").arg("version").query(valkey).unwrap();
    assert!((library..=library + 1).contains(&key), "{library}, {key}");
}

#[test]
fn a_partial_cut_or_damaged_snapshot_is_refused_before_anything_is_changed() {
    let (source, folder) = (
        Fixture::start(Settings::default()),
        tempfile::tempdir().unwrap(),
    );
    let take = |to: &str, slots| {
        let words = ["--rate=0", "--wait-for-parts=0s", "--slots", slots, "--to"];
        run(tool("snapshot", &source.cluster.client_addrs(), &words).arg(folder.path().join(to)))
    };
    assert_eq!(
        (take("whole", "0-16383").0, take("partial", "0-99").0),
        (0, 0)
    );
    // An interrupted run of an early build has left a file that anyone may read.
    let left = folder.path().join("partial/slots-00200-00299.unfinished");
    let readable = fs::Permissions::from_mode(0o644);
    (fs::File::create(&left).and_then(|it| it.set_permissions(readable))).unwrap();
    assert_eq!(take("partial", "200-299").0, 0);
    for extension in ["rdb", "json"] {
        let made = left.with_extension(extension);
        assert!(extension == "json" || fs::metadata(&made).unwrap().mode() & 0o077 == 0);
        fs::remove_file(made).unwrap();
    }
    assert!(take("whole", "5").1.contains("already"));
    let (whole, partial) = (folder.path().join("whole"), folder.path().join("partial"));
    let (part, target) = (whole.join(PART), empty_cluster(4));
    for private in [&whole, &part] {
        assert_eq!(fs::metadata(private).unwrap().mode() & 0o077, 0);
    }
    let refuses = |path: &Path, complaint| {
        let (code, said) = run(restore(&target, &[]).arg(path));
        assert!(code == 1 && said.contains(complaint), "{said}");
        assert!(said.contains("nothing was restored") && keys_of(&target).is_empty());
    };
    refuses(&partial, "100-16383");
    let sound = fs::read(&part).unwrap();
    let mut flipped = sound.clone();
    flipped[sound.len() - 20] ^= 1;
    for damaged in [
        &sound[..sound.len() - 1],
        &sound[..sound.len() / 2],
        &flipped,
    ] {
        fs::write(&part, damaged).unwrap();
        refuses(&whole, "cut short or damaged");
        refuses(&part, "cut short or damaged");
    }
    fs::write(&part, sound).unwrap();
    succeed(restore(&target, &[]).arg(&whole));
    target.check_data();
}

#[test]
fn a_snapshot_of_an_unavailable_slot_fails_and_leaves_nothing() {
    let mut source = Fixture::start_with_fixed_slots(Settings {
        nodes: 8,
        ..Settings::default()
    });
    let mut victims = source.head_backups("node-0");
    victims.push("node-0".into());
    victims
        .iter()
        .for_each(|name| source.cluster.pause(name).unwrap());
    source.cluster.kill(&victims).unwrap();
    let folder = tempfile::tempdir().unwrap();
    let mut snapshot = tool("snapshot", &source.cluster.client_addrs(), &["--to"]);
    let (code, said) = run(snapshot.arg(folder.path()));
    assert!(code == 1 && said.contains("UNAVAILABLE"), "{said}");
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
}

#[test]
fn the_first_keys_of_an_import_move_no_slots_but_a_new_node_still_gets_its_share() {
    let mut fixture = Fixture::start(Settings {
        nodes: 4,
        ..Settings::default()
    });
    let mut client = fixture.stock_client();
    for index in 0..60 {
        say(&mut client, &format!("SETRANGE {{uneven}}{index} 16000 x"));
    }
    let slots = |fixture: &mut Fixture| -> Vec<usize> {
        let nodes = fixture.cluster.status().unwrap().nodes;
        nodes.iter().map(|node| node.slots_served).collect()
    };
    // The balancer looks at every heartbeat, which is several times in this while.
    std::thread::sleep(Duration::from_secs(4));
    assert_eq!(slots(&mut fixture), [4096; 4]);
    fixture.cluster.add_nodes(PROGRAM.as_ref(), 1).unwrap();
    eventually("the new node has slots", || {
        let slots = slots(&mut fixture);
        slots
            .get(4)
            .filter(|&&count| count > 1000)
            .map(drop)
            .ok_or(slots)
    });
}

/// Of each type, in sizes that get each of Valkey's encodings and of ours.
pub fn write_every_type(client: &mut impl ConnectionLike) {
    let mut send = |command: &redis::Cmd| eventually("a write is saved", || command.exec(client));
    for size in [1u64, 7, 100, 600, 20_000] {
        let key = |name: &str| format!("{name}:{size}");
        for batch in (1..=size).collect::<Vec<_>>().chunks(20) {
            let each =
                |of: fn(u64) -> Vec<String>| batch.iter().flat_map(|&n| of(n)).collect::<Vec<_>>();
            send(
                cmd("HSET")
                    .arg(key("hash"))
                    .arg(each(|n| vec![format!("f{n}"), (n * n).to_string()])),
            );
            send(
                cmd("SADD")
                    .arg(key("set"))
                    .arg(each(|n| vec![format!("m{n}")])),
            );
            send(cmd("SADD").arg(key("numbers")).arg(batch));
            send(
                cmd("HSETEX")
                    .arg((
                        key("expiring"),
                        "PXAT",
                        FAR_FUTURE_MS + batch[0],
                        "FIELDS",
                        batch.len(),
                    ))
                    .arg(each(|n| vec![format!("f{n}"), n.to_string()])),
            );
            send(cmd("HSET").arg((key("expiring"), batch[0], "stays")));
            send(
                cmd("LPUSH")
                    .arg(key("list"))
                    .arg(each(|n| vec!["ab".repeat(n as usize % 20)])),
            );
            let scored = each(|n| vec![(1e3 / n as f64 - 1.0).to_string(), format!("m{n}")]);
            send(cmd("ZADD").arg(key("zset")).arg(scored));
        }
        send(
            cmd("ZADD")
                .arg(key("zset"))
                .arg(&["-inf", "low", "inf", "high", "5e-324", "tiny"]),
        );
        for n in (1..=size.min(1500)).chain([size + 1]) {
            let fields = [format!("{n}-1"), format!("f{}", n % 3), n.to_string()];
            send(cmd("XADD").arg(key("stream")).arg(&fields));
        }
        send(
            cmd("XDEL")
                .arg(key("stream"))
                .arg(format!("{}-1", size + 1)),
        );
        send(
            cmd("SET")
                .arg(key("string"))
                .arg(&b"\0\xff\r\n".repeat(size.min(4000) as usize)[..]),
        );
        for bit in [size, 1000 * size] {
            send(cmd("SETBIT").arg(key("bitmap")).arg(bit).arg(1));
        }
        for line in [
            "XGROUP CREATE KEY workers 0",
            "XGROUP CREATE KEY idle $ ENTRIESREAD 3",
            "XGROUP CREATECONSUMER KEY idle nobody",
            "XREADGROUP GROUP workers first COUNT 5 STREAMS KEY >",
            "XREADGROUP GROUP workers second COUNT 700 STREAMS KEY >",
            "XDEL KEY 3-1",
        ] {
            let line = line.replace("KEY", &key("stream"));
            send(redis::Cmd::new().arg(Vec::from_iter(line.split(' '))));
        }
        send(
            cmd("PFADD")
                .arg(key("uniques"))
                .arg(Vec::from_iter(0..size)),
        );
        send(cmd("SET").arg(key("number")).arg(-(size as i64)));
        for name in ["hash", "numbers", "stream", "number"] {
            send(cmd("PEXPIREAT").arg(key(name)).arg(FAR_FUTURE_MS + size));
        }
    }
    // More is pending than one request restores, and some of that has been trimmed or deleted.
    let backlog = "local k = KEYS[1] redis.call('XGROUP', 'CREATE', k, 'g', 0, 'MKSTREAM')
        for i = 1, 52000 do redis.call('XADD', k, i, 'f', '') end
        redis.call('XREADGROUP', 'GROUP', 'g', 'c', 'STREAMS', k, '>')
        redis.call('XTRIM', k, 'MAXLEN', 900) redis.call('XDEL', k, 51500, 52000)";
    send(cmd("EVAL").arg((backlog, 1, "stream:backlog")));
    send(cmd("SET").arg(b"\xff\0binary").arg(""));
    send(cmd("XADD").arg(&["stream:empty", "MAXLEN", "0", "5-5", "a", "b"]));
}

/// Each transaction moves a coin from a string to a large hash, and counts itself, all in one slot.
fn run_bank(addrs: &[SocketAddr], transfers: &AtomicU64, is_over: &AtomicBool) {
    with_client(addrs, async |client| {
        let transfer = async |from: u64, to: u64| {
            let commands = [
                Request::write("DECR", format!("{{bank}}account:{from}")),
                Request::write("HINCRBY", "{bank}vault")
                    .arg(to.to_string())
                    .number(1),
                Request::write("INCR", "{bank}transfers"),
            ];
            client.transaction(&commands).await.unwrap();
        };
        futures_util::future::join_all((0..ACCOUNTS).map(|it| transfer(it, it))).await;
        let (mut random, mut count) = (fastrand::Rng::with_seed(1), ACCOUNTS);
        while !is_over.load(Relaxed) {
            transfer(random.u64(..ACCOUNTS), random.u64(..ACCOUNTS)).await;
            count += 1;
            transfers.store(count, Relaxed);
        }
    });
}

/// Each trade moves a coin from a string to a large hash, and counts itself, in three slots.
pub fn run_market(addrs: &[SocketAddr], trades: &AtomicU64, is_over: &AtomicBool) {
    with_client(addrs, async |client| {
        let trader = async |name: u64| {
            let mut random = fastrand::Rng::with_seed(name);
            while !is_over.load(Relaxed) {
                let (purse, vault) = (random.u64(..300), random.u8(..4));
                let commands = [
                    Request::write("DECR", format!("purse:{purse}")),
                    Request::write("HINCRBY", format!("vault:{vault}"))
                        .arg(format!("{purse:040}"))
                        .number(1),
                    Request::write("INCR", format!("trades:{name}")),
                ];
                client.transaction(&commands).await.unwrap();
                trades.fetch_add(1, Relaxed);
            }
        };
        futures_util::future::join_all((0..4).map(trader)).await;
    });
}

/// Increments keys of many slots in turn, each only once the last has been acknowledged.
fn run_relay(addrs: &[SocketAddr], is_over: &AtomicBool) {
    with_client(addrs, async |client| {
        for runner in (0..RUNNERS).cycle().take_while(|_| !is_over.load(Relaxed)) {
            client
                .incr_by(format!("runner:{runner}:"), 1)
                .await
                .unwrap();
        }
    });
}

fn with_client(addrs: &[SocketAddr], work: impl AsyncFnOnce(Client)) {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build();
    let options = Options {
        timeout: Duration::from_secs(60),
        ..Options::default()
    };
    (runtime.unwrap())
        .block_on(async { work(Client::connect(addrs, options).await.unwrap()).await });
}

/// Of the numbers in all strings and hashes whose keys begin so.
pub fn sum(data: &Data, prefix: &str) -> i64 {
    let values = (data.iter()).filter(|(key, _)| key.starts_with(prefix.as_bytes()));
    let elements = values.flat_map(|(_, (_, _, elements))| elements);
    elements
        .map(|it| it.rsplit(' ').next().unwrap().parse::<i64>().unwrap())
        .sum()
}

/// The books balance only if all of the slot is of one instant. Returns the number of transfers.
fn audit_bank(bank: &Data) -> u64 {
    let sum = |prefix| sum(bank, prefix);
    let transfers = sum("{bank}transfers");
    assert_eq!(bank.len() as u64, ACCOUNTS + 2);
    assert_eq!(
        (-sum("{bank}account"), sum("{bank}vault")),
        (transfers, transfers)
    );
    transfers as u64
}

pub fn empty_cluster(nodes: usize) -> Fixture {
    let settings = Settings {
        nodes,
        allow_flush: true,
        ..Settings::default()
    };
    let fixture = Fixture::start_with_fixed_slots(settings);
    for node in fixture.cluster.nodes() {
        eventually("a node is emptied", || {
            fixture.ask::<()>(&node.name, &cmd("FLUSHALL"))
        });
    }
    fixture
}

pub fn keys_of(fixture: &Fixture) -> Vec<Vec<u8>> {
    let keys_at = |name| {
        eventually("a node lists its keys", || {
            fixture.ask::<Vec<Vec<u8>>>(name, cmd("KEYS").arg("*"))
        })
    };
    fixture
        .cluster
        .nodes()
        .iter()
        .flat_map(|node| keys_at(&node.name))
        .collect()
}

pub fn read_cluster(fixture: &Fixture) -> Data {
    read(&mut fixture.stock_client(), keys_of(fixture))
}

pub fn read(client: &mut impl ConnectionLike, keys: Vec<Vec<u8>>) -> Data {
    let mut read_key = |key: &[u8]| -> redis::RedisResult<_> {
        let kind: String = cmd("TYPE").arg(key).query(client)?;
        let (name, rest, words_each): (_, &[&str], _) = match kind.as_str() {
            "string" => ("GET", &[], 1),
            "hash" => ("HGETALL", &[], 2),
            "set" => ("SMEMBERS", &[], 1),
            "list" => ("LRANGE", &["0", "-1"], 1),
            "zset" => ("ZRANGE", &["0", "-1", "WITHSCORES"], 2),
            _ => ("XRANGE", &["-", "+"], 1),
        };
        let mut words = words_of(cmd(name).arg(key).arg(rest).query(client)?);
        // Valkey sometimes prints a score with a digit more than it needs.
        for score in words
            .iter_mut()
            .skip(1)
            .step_by(2)
            .filter(|_| kind == "zset")
        {
            *score = format!("{:e}", score.parse::<f64>().unwrap());
        }
        let mut elements: Vec<_> = words.chunks(words_each).map(|it| it.join(" ")).collect();
        if kind == "hash" || kind == "set" {
            elements.sort();
        }
        for fields in elements.chunks_mut(500).filter(|_| kind == "hash") {
            let names = Vec::from_iter(fields.iter().filter_map(|it| it.split(' ').next()));
            let deadlines: Vec<i64> = cmd("HPEXPIRETIME")
                .arg((key, "FIELDS", names.len(), names))
                .query(client)?;
            for (field, at_ms) in fields.iter_mut().zip(deadlines).filter(|it| it.1 > 0) {
                *field += &format!(" until {at_ms}");
            }
        }
        if kind == "stream" {
            let all = words_of(
                cmd("XINFO")
                    .arg(("STREAM", key, "FULL", "COUNT", 0))
                    .query(client)?,
            );
            // A restore that claims entries for a consumer makes that look active.
            let may_differ = |name: &str| {
                name.starts_with("radix") || key == b"stream:backlog" && name.ends_with("-time")
            };
            elements.extend(
                all.windows(2)
                    .filter(|it| !may_differ(&it[0]))
                    .map(|it| it[1].clone()),
            );
        }
        Ok((kind, cmd("PEXPIRETIME").arg(key).query(client)?, elements))
    };
    keys.into_iter()
        .map(|key| (key.clone(), eventually("a key is read", || read_key(&key))))
        .collect()
}

fn words_of(reply: Value) -> Vec<String> {
    match reply {
        Value::BulkString(bytes) => vec![bytes.escape_ascii().to_string()],
        Value::Array(items) => items.into_iter().flat_map(words_of).collect(),
        Value::Int(_) | Value::Nil => vec![format!("{reply:?}")],
        other => panic!("unexpected reply: {other:?}"),
    }
}

/// Shows only the first difference, since the values are long.
#[track_caller]
pub fn assert_same(found: &Data, expected: &Data) {
    assert!(
        found.keys().eq(expected.keys()) && !expected.is_empty(),
        "the keys differ"
    );
    for ((key, found), expected) in found.iter().zip(expected.values()) {
        let key = key.escape_ascii();
        let outline = |(kind, expiry, elements): &(String, i64, Vec<_>)| {
            (kind.clone(), *expiry, elements.len())
        };
        assert_eq!(outline(found), outline(expected), "{key}");
        assert_eq!(
            found.2.iter().zip(&expected.2).find(|(a, b)| a != b),
            None,
            "{key}"
        );
    }
}

#[track_caller]
pub fn succeed(command: &mut Command) {
    let (code, said) = run(command);
    assert_eq!(code, 0, "{said}");
}

pub fn say(client: &mut impl ConnectionLike, line: &str) {
    let (name, args) = line.split_once(' ').unwrap_or((line, ""));
    let args: Vec<_> = args.split_whitespace().collect();
    eventually(line, || cmd(name).arg(&args).exec(client));
}

pub fn tool(name: &str, addrs: &[SocketAddr], words: &[&str]) -> Command {
    let addrs: Vec<_> = addrs.iter().map(SocketAddr::to_string).collect();
    let mut command = Command::new(PROGRAM);
    command
        .args([name, "--cluster", &addrs.join(",")])
        .args(words)
        .stdout(Stdio::piped());
    command
}

pub fn restore(target: &Fixture, words: &[&str]) -> Command {
    tool("restore", &target.cluster.client_addrs(), words)
}

/// Returns its exit code and all that it printed.
pub fn run(command: &mut Command) -> (i32, String) {
    let output = command.output().unwrap();
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    (output.status.code().unwrap(), said)
}

pub struct OnDrop<F: Fn()>(pub F);

impl<F: Fn()> Drop for OnDrop<F> {
    fn drop(&mut self) {
        self.0()
    }
}
