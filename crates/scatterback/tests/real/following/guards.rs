//! Nothing of the copy is deleted, skipped or promoted on a guess.

use super::scene::{Scene, now_ms, query};
use super::{FINISHED, FOLLOWS, LIBRARY, Running, await_saved, command, fails, run_until};
use crate::snapshots::{assert_same, empty_cluster, read_cluster, run, say, succeed};
use crate::valkey::{ValkeyCluster, id};
use redis::cmd;
use rustix::process::Signal;
use scatterback_protocol::Slot;

/// So it looks after a restart without its data.
const RESTART: &str =
    "CONFIG SET min-replicas-to-write 0; CLIENT UNPAUSE; FLUSHALL; DEBUG CHANGE-REPL-ID";

#[test]
fn a_copy_that_has_stopped_at_a_command_outlives_its_source() {
    let mut scene = Scene::new();
    scene.write("SET {a}1 1");
    let running = scene.begin("");
    scene.write("SELECT 1; SET stray 1; SELECT 0");
    running.await_failure("database 1");
    scene.write(RESTART);
    Running::start(&mut scene.follow("")).await_failure("may have the only copy");
    fails(scene.follow("--promote"), "lack the source's writes");
    succeed(&mut scene.follow("--promote --accept-incomplete"));
    assert_eq!(scene.query::<u32>("GET {a}1"), 1);
}

#[test]
fn a_cluster_in_use_is_not_replaced_by_a_source_that_shows_no_fence() {
    for task in ["--switch", "--promote"] {
        let mut scene = Scene::new();
        scene.write("SET {a}1 old");
        let running = scene.begin("--replace");
        succeed(&mut scene.follow(task));
        running.await_exit();
        scene.query::<()>("MSET {a}1 new {a}2 new");
        scene.write("CONFIG SET min-replicas-to-write 0");
        Running::start(&mut scene.follow("--replace")).await_failure("may be in use");
        fails(scene.follow("--replace --dry-run"), "may be in use");
        assert_eq!(scene.query::<Vec<String>>("MGET {a}1 {a}2"), ["new"; 2]);
        scene.query::<()>("FLUSHALL SYNC");
        let _running = scene.begin("");
        assert_eq!(scene.query::<String>("GET {a}1"), "old");
    }
}

#[test]
fn so_does_one_whose_switch_has_failed_and_it_is_promoted_only_on_request() {
    let mut scene = Scene::new();
    let soon = now_ms() + 500_000;
    scene.write(&format!("SET {{a}}1 1; SET {{a}}2 2 PXAT {soon}"));
    let running = scene.begin("");
    scene.release();
    scene.ask(3, "stop");
    drop(running);
    scene.withdraw();
    scene.write(RESTART);
    Running::start(&mut scene.follow("")).await_failure("may have the only copy");
    let slot = Slot::of(b"a");
    fails(
        scene.follow("--promote"),
        &format!("the slots {slot}-{slot} may lack keys"),
    );
    succeed(&mut scene.follow("--promote --accept-incomplete"));
    assert_eq!((scene.query("GET {a}1"), scene.deadline("2")), (1, soon));
    fails(scene.follow("--promote"), "no unfinished copy");
}

#[test]
fn a_slot_keeps_the_keys_that_have_migrated_until_it_is_copied_anew() {
    let (mut source, target) = (ValkeyCluster::start(), empty_cluster(4));
    let (from, to) = (source.nodes[0].addr, target.cluster.client_addrs());
    say(&mut source.client(), "MSET {b}1 1 {b}2 2");
    let running = run_until(FOLLOWS, command(from, &to, ""));
    say(
        &mut source.nodes[1].connection,
        "CONFIG SET repl-diskless-sync-delay 1000",
    );
    let (slot, mut running) = (Slot::of(b"b"), Some(running));
    let mut giver = crate::traffic::connect(from, crate::harness::TIMEOUT).unwrap();
    source.migrate(slot, [0, 1], || {
        assert_eq!(cmd("SET").arg(("f", 1)).exec(&mut giver), Ok(()));
        assert_eq!(cmd("WAIT").arg((1, 0)).query(&mut giver), Ok(1));
        // The next process finds the keys gone from their master too.
        drop(running.take());
        say(&mut giver, "DEBUG CHANGE-REPL-ID");
        running = Some(Running::start(&mut command(from, &to, "")));
        running.as_mut().unwrap().await_saying("Copying 1 keys");
        assert_eq!(cmd("SET").arg(("f", 2)).exec(&mut giver), Ok(()));
        assert_eq!(cmd("WAIT").arg((1, 0)).query(&mut giver), Ok(1));
    });
    drop((running, source));
    for (flags, expected) in [("--promote", 1), ("--promote --accept-incomplete", 0)] {
        let (code, said) = run(&mut command(from, &to, flags));
        assert!(
            code == expected && said.contains(&format!("the slots {slot}-{slot} lack")),
            "{said}"
        );
    }
    assert_eq!(query::<Vec<u32>>(&target, "MGET {b}1 {b}2"), [1, 2]);
}

#[test]
fn a_new_master_whose_first_slot_has_lost_its_few_keys_is_no_empty_source() {
    let (mut source, target) = (ValkeyCluster::start(), empty_cluster(4));
    let (from, to) = (source.nodes[0].addr, target.cluster.client_addrs());
    let follow = || run_until(FOLLOWS, command(from, &to, "--slots 0-5000"));
    say(&mut source.client(), "SET b 1");
    drop(follow());
    source.migrate(Slot::of(b"b"), [0, 1], || {});
    say(&mut source.nodes[1].connection, "DEL b");
    let _running = follow();
    assert_eq!(query::<u32>(&target, "EXISTS b"), 0);
}

#[test]
fn a_snapshot_that_is_older_than_the_stream_is_not_used() {
    let (mut source, target) = (ValkeyCluster::start(), empty_cluster(4));
    let (from, to) = (source.nodes[0].addr, target.cluster.client_addrs());
    say(&mut source.client(), "SET b 1");
    say(&mut source.client(), "SET c 1");
    let mut running = run_until(FOLLOWS, command(from, &to, ""));
    // The second master gets a new replica, and saves a snapshot for that until its child is let go on.
    let master = id(&mut source.nodes[1]);
    say(
        &mut source.nodes[1].connection,
        "CONFIG SET repl-diskless-sync no rdb-key-save-delay 5000000",
    );
    say(
        &mut source.nodes[3].connection,
        &format!("CLUSTER REPLICATE {master}"),
    );
    source.nodes[1].await_info("rdb_bgsave_in_progress:1");
    let saver = source.nodes[1].child();
    rustix::process::kill_process(saver, Signal::STOP).unwrap();
    say(
        &mut source.nodes[1].connection,
        "CONFIG SET rdb-key-save-delay 0",
    );
    say(&mut source.client(), "INCR c");
    source.migrate(Slot::of(b"b"), [0, 1], || {});
    source.nodes[1].await_info("sync_full:3");
    rustix::process::kill_process(saver, Signal::CONT).unwrap();
    running.await_saying(" in 1 slots");
    say(&mut source.client(), "INCR c");
    Running::start(&mut command(from, &to, "--switch")).await_end(0, "Switched");
    running.await_end(0, FINISHED);
    assert_same(&read_cluster(&target), &source.read());
}

#[test]
fn a_library_that_a_cluster_has_deleted_unseen_goes_with_the_next_copy() {
    let (mut source, target) = (ValkeyCluster::start(), empty_cluster(4));
    let (from, to) = (source.nodes[0].addr, target.cluster.client_addrs());
    let follow = || run_until(FOLLOWS, command(from, &to, "--slots 0-9"));
    let master = &mut source.nodes[0];
    cmd("FUNCTION")
        .arg(("LOAD", LIBRARY))
        .exec(&mut master.connection)
        .unwrap();
    drop(follow());
    assert_eq!(query::<u32>(&target, "FCALL f 1 k"), 7);
    say(&mut master.connection, "FUNCTION DELETE it");
    say(&mut master.connection, "DEBUG CHANGE-REPL-ID");
    let _running = follow();
    await_saved(master);
    succeed(&mut command(from, &to, "--slots 0-9 --switch"));
    let answer = cmd("FCALL")
        .arg(("f", 1, "k"))
        .exec(&mut target.stock_client());
    assert!(
        answer
            .unwrap_err()
            .to_string()
            .contains("Function not found")
    );
}
