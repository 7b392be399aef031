//! Libraries of functions in snapshots and restores.

use super::*;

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
    load_code(node, &code);
}

fn load_code(node: &mut dyn ConnectionLike, code: &str) {
    eventually("the load is not in doubt", || {
        match cmd("FUNCTION").arg(&["LOAD", "REPLACE", code]).exec(node) {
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
fn a_function_that_has_moved_to_another_library_is_restored_with_its_own() {
    let (cluster, folder) = (empty_cluster(4), tempfile::tempdir().unwrap());
    let node = &mut cluster.connect("node-0").unwrap();
    let release = |node: &mut dyn ConnectionLike, number: u64, libraries: [(&str, &[&str]); 2]| {
        for (name, functions) in libraries {
            let register =
                |it| format!("\nredis.register_function('{it}', function() return {number} end)");
            let code = format!(
                "#!lua name={name}{}",
                String::from_iter(functions.iter().map(register))
            );
            load_code(node, &code);
        }
    };
    release(node, 1, [("a", &["f", "h"]), ("b", &["g"])]);
    succeed(tool("snapshot", &cluster.cluster.client_addrs(), &["--to"]).arg(folder.path()));
    release(node, 2, [("a", &["h"]), ("b", &["f", "g"])]);
    succeed(restore(&cluster, &["--replace"]).arg(folder.path()));
    for function in ["f", "g", "h"] {
        assert_eq!(cmd("FCALL").arg(function).arg(0).query(node), Ok(1));
    }
}

#[test]
fn a_restore_fails_if_the_libraries_that_it_is_to_replace_have_no_room() {
    let (cluster, folder) = (empty_cluster(4), tempfile::tempdir().unwrap());
    let node = &mut cluster.connect("node-0").unwrap();
    let mut load = |name: &str, bytes: usize| {
        let register = format!("redis.register_function('{name}', function() end)");
        let code = format!("#!lua name={name}\n{register} --{}", "x".repeat(bytes));
        load_code(node, &code);
    };
    load("a", 150_000);
    succeed(tool("snapshot", &cluster.cluster.client_addrs(), &["--to"]).arg(folder.path()));
    load("a", 0);
    load("b", 150_000);
    let restored = restore(&cluster, &["--replace"])
        .arg(folder.path())
        .output()
        .unwrap();
    assert!(String::from_utf8_lossy(&restored.stderr).contains("cannot load the functions"));
    assert!(!restored.status.success());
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
