//! Earlier processes are shut out of the cluster, and the source is stopped either for good or not at all.

use super::scene::{Scene, own_key};
use super::{FINISHED, FOLLOWS, LIBRARY, await_saved, command, fails, run_until};
use crate::harness::eventually;
use crate::snapshots::{empty_cluster, run, say, succeed};
use crate::valkey::{Valkey, ValkeyCluster, id};
use redis::cmd;
use rustix::process::Signal;
use scatterback_protocol::Slot;
use tempfile::NamedTempFile;

const STOPPED: &str = "NOREPLICAS";

#[test]
fn a_process_that_stalls_through_a_switch_writes_nothing_when_it_wakes() {
    let mut scene = Scene::new();
    scene.write("SET {a}1 old");
    let stalled = scene.begin("--replace");
    scene.release();
    stalled.signal(Signal::STOP);
    scene.withdraw();
    let second = scene.begin("");
    succeed(&mut scene.follow("--switch"));
    second.await_end(0, FINISHED);
    scene.query::<()>("MSET {a}1 new {a}2 new");
    stalled.signal(Signal::CONT);
    stalled.await_failure("error:");
    assert_eq!(scene.query::<Vec<String>>("MGET {a}1 {a}2"), ["new"; 2]);
    let position = format!("{}scatterback:position", Slot::of(b"a").some_tag());
    for key in [position, own_key("stages")] {
        assert_eq!(scene.query::<u32>(&format!("EXISTS {key}")), 0);
    }
}

#[test]
fn a_load_of_a_library_that_is_held_up_through_a_takeover_has_no_effect() {
    let mut scene = Scene::new();
    cmd("FUNCTION")
        .arg(("LOAD", LIBRARY))
        .exec(&mut scene.source.connection)
        .unwrap();
    drop(scene.begin(""));
    let attempt = |revision: &str| {
        let words = (
            "ATREVISION",
            revision,
            "LOAD",
            "REPLACE",
            LIBRARY.replace('7', "8"),
        );
        eventually("the attempt is refused for its revision", || {
            let refusal = scene
                .target
                .ask::<()>("node-0", cmd("FUNCTION").arg(&words))
                .expect_err("it has run");
            let found = refusal
                .detail()
                .filter(|_| refusal.code() == Some("REVISION"));
            found
                .and_then(|it| it.split(' ').next())
                .map(String::from)
                .ok_or(refusal.to_string())
        })
    };
    let known = attempt("-1");
    let _second = scene.begin("");
    assert_ne!(attempt(&known), known);
    assert_eq!(scene.query::<u32>("FCALL f 1 k"), 7);
}

#[test]
fn a_failover_during_a_switch_makes_it_fail_and_leaves_no_fence() {
    for (is_orderly, why) in [(true, "is a replica"), (false, "has become a master")] {
        let mut scene = Scene::new();
        let mut replica = scene.source.add_replica();
        let _running = scene.begin("");
        scene.release();
        if is_orderly {
            scene.write(&format!("FAILOVER TO 127.0.0.1 {}", replica.addr.port()));
            scene.source.await_info("master_link_status:up");
        } else {
            say(&mut replica.connection, "REPLICAOF NO ONE");
        }
        let answer = scene.answer_to(3, "stop");
        let is_refused = [why, "has become a master", "changed meanwhile"]
            .iter()
            .any(|it| answer.contains(it));
        assert!(answer.starts_with("failed") && is_refused, "{answer}");
        for server in [&mut scene.source, &mut replica] {
            await_no_fence(server);
        }
        // It keeps its reason, although the process has begun anew by then.
        std::thread::sleep(std::time::Duration::from_secs(2));
        assert_eq!(scene.answer_to(3, "stop"), answer);
        scene.withdraw();
        fails(scene.follow("--switch"), why);
    }
}

#[test]
fn a_failover_after_a_switch_leaves_the_source_stopped() {
    let mut scene = Scene::new();
    let mut replica = scene.source.add_replica();
    let running = scene.begin("");
    succeed(&mut scene.follow("--switch"));
    running.await_end(0, FINISHED);
    say(&mut replica.connection, "REPLICAOF NO ONE");
    for server in [&mut scene.source, &mut replica] {
        let refusal = cmd("INCR").arg("a").exec(&mut server.connection);
        assert_eq!(refusal.unwrap_err().code(), Some(STOPPED));
    }
}

#[test]
fn a_switch_is_refused_while_slots_migrate_atomically() {
    let (mut source, target) = (ValkeyCluster::start(), empty_cluster(4));
    let (from, to) = (source.nodes[0].addr, target.cluster.client_addrs());
    let slot = Slot::of(b"b");
    say(&mut source.client(), "SET b 1");
    let follow = |flags| command(from, &to, &format!("--slots {slot} {flags}"));
    let _running = run_until(FOLLOWS, follow(""));
    let heir = id(&mut source.nodes[1]);
    let giver = &mut source.nodes[0].connection;
    say(giver, "CONFIG SET rdb-key-save-delay 100000000");
    say(
        giver,
        &format!("CLUSTER MIGRATESLOTS SLOTSRANGE {slot} {slot} NODE {heir}"),
    );
    fails(follow("--switch"), "is migrating a slot");
    say(giver, "CLUSTER CANCELSLOTMIGRATIONS");
    succeed(&mut follow("--switch"));
}

#[test]
fn a_server_that_misses_the_undoing_of_a_switch_is_opened_when_it_is_back() {
    let mut scene = Scene::new();
    let mut replica = scene.source.add_replica();
    let mut running = scene.begin("");
    scene.release();
    scene.ask(3, "stop");
    scene.source.signal(Signal::STOP);
    scene.withdraw();
    running.await_saying("refuse writes");
    await_no_fence(&mut replica);
    let stage = format!("HEXISTS {0} {1}-{1}", own_key("stages"), Slot::of(b"a"));
    eventually("the rest is undone", || {
        (!scene.query::<bool>(&stage)).then_some(()).ok_or(())
    });
    scene.source.signal(Signal::CONT);
    await_no_fence(&mut scene.source);
    succeed(&mut scene.follow("--switch"));
}

#[test]
fn no_switch_follows_while_an_earlier_process_could_still_lift_its_fence() {
    let mut scene = Scene::new();
    let password = NamedTempFile::new().unwrap();
    std::fs::write(&password, "secret").unwrap();
    let rights = "+@read +psync +replconf +info +cluster +time +multi +exec +function|dump";
    let more = "+config|get +config|set +client|pause +client|unpause";
    scene.write(&format!(
        "ACL SETUSER copier on >secret %R~* {rights} {more}"
    ));
    let (from, to) = (
        format!("redis://copier@{}", scene.source.addr),
        scene.target.cluster.client_addrs(),
    );
    let flags = format!(
        "--slots {} --from-password-file {}",
        Slot::of(b"a"),
        password.path().display()
    );
    let stalled = run_until(FOLLOWS, command(&from, &to, &flags));
    // It needs no further right to undo its own switch.
    for is_last in [false, true] {
        scene.release();
        scene.ask(3, "stop");
        if is_last {
            stalled.signal(Signal::STOP);
        } else {
            scene.withdraw();
            await_no_fence(&mut scene.source);
        }
    }
    scene.withdraw();
    let second = run_until(FOLLOWS, command(&from, &to, &flags));
    await_no_fence(&mut scene.source);
    // Each request makes it try again, which must not end the pauses of others.
    scene.write("CONFIG RESETSTAT");
    fails(scene.follow("--switch"), "allow +client|kill");
    let mut statistics = cmd("INFO");
    let statistics = statistics.arg("commandstats");
    let statistics: String = statistics.query(&mut scene.source.connection).unwrap();
    assert!(!statistics.contains("unpause"), "{statistics}");
    scene.write("ACL SETUSER copier +client|kill");
    succeed(&mut scene.follow("--switch"));
    second.await_end(0, FINISHED);
    stalled.signal(Signal::CONT);
    stalled.await_failure("taken over");
    let refusal = cmd("INCR").arg("a").exec(&mut scene.source.connection);
    assert_eq!(refusal.unwrap_err().code(), Some(STOPPED));
}

#[test]
fn a_failover_never_picks_the_tool_although_wait_counts_it_and_a_shutdown_does_not_wait_for_it() {
    let mut scene = Scene::new();
    let _running = scene.begin("");
    scene.write("SET {a}1 1");
    assert_eq!(
        cmd("WAIT").arg((1, 0)).query(&mut scene.source.connection),
        Ok(1)
    );
    await_saved(&mut scene.source);
    scene.write("FAILOVER TIMEOUT 500");
    scene.source.await_info("master_failover_state:no-failover");
    scene.write("SET {a}1 2; CONFIG SET shutdown-timeout 1000");
    scene.source.signal(Signal::TERM);
    eventually("the source exits", || {
        scene.source.has_exited().then_some(()).ok_or(())
    });
    assert_eq!(scene.query::<u32>("GET {a}1"), 2);
}

#[test]
#[should_panic = "it waits for a replica"]
fn known_bug_a_failover_without_a_real_replica_pauses_the_source() {
    let mut scene = Scene::new();
    let _running = scene.begin("");
    drop(cmd("FAILOVER").exec(&mut scene.source.connection));
    let info: String = cmd("INFO").query(&mut scene.source.connection).unwrap();
    assert!(info.contains("no-failover"), "it waits for a replica");
}

#[test]
#[should_panic = "allow +client|kill"]
fn known_bug_no_switch_follows_a_killed_one_without_the_right_to_close_connections() {
    let mut scene = Scene::new();
    scene.write("ACL SETUSER default -client|kill");
    let killed = scene.begin("");
    scene.release();
    scene.ask(3, "stop");
    drop(killed);
    scene.withdraw();
    let _running = scene.begin("");
    let (code, said) = run(&mut scene.follow("--switch"));
    assert_eq!(code, 0, "{said}");
}

#[test]
#[should_panic = "has been switched from"]
fn known_bug_an_unfinished_switch_of_0_6_0_passes_for_a_finished_one() {
    let (mut scene, slot) = (Scene::new(), Slot::of(b"a"));
    // That release has a stage on record, but no owner and no connections.
    let stage = (own_key("stages"), format!("{slot}-{slot}"), "released 0");
    eventually("the stage is on record", || {
        (cmd("HSET").arg(&stage)).exec(&mut scene.target.stock_client())
    });
    scene.write("CONFIG SET min-replicas-to-write 1000000");
    let _running = scene.begin("");
    await_no_fence(&mut scene.source);
}

fn await_no_fence(server: &mut Valkey) {
    eventually("the fence is lifted", || {
        let setting = cmd("CONFIG")
            .arg(("GET", "min-replicas-to-write"))
            .query(&mut server.connection);
        setting
            .map_err(|it| it.to_string())
            .and_then(|(_, value): (String, String)| (value == "0").then_some(()).ok_or(value))
    });
}
