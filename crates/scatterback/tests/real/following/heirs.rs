//! A switch fences each server that could become a master, or fails.

use super::scene::Scene;
use super::{FINISHED, FOLLOWS, command, fails, run_until};
use crate::harness::eventually;
use crate::snapshots::{empty_cluster, say, succeed};
use crate::valkey::{Valkey, ValkeyCluster};
use redis::cmd;

#[test]
fn replicas_are_fenced_if_they_have_a_name_are_chained_or_await_their_first_snapshot() {
    let mut scene = Scene::new();
    let mut named = replica_of(&mut scene.source, "--replica-announce-ip localhost");
    named.await_info("master_link_status:up");
    let chained = named.add_replica();
    let running = scene.begin("");
    scene.write("CONFIG SET repl-diskless-sync-delay 1000");
    let waiting = replica_of(&mut scene.source, "");
    succeed(&mut scene.follow("--switch"));
    running.await_end(0, FINISHED);
    for mut server in [chained, named, waiting] {
        say(&mut server.connection, "REPLICAOF NO ONE");
        let refusal = cmd("INCR").arg("a").exec(&mut server.connection);
        assert_eq!(refusal.unwrap_err().code(), Some("NOREPLICAS"));
    }
}

#[test]
fn a_replica_that_cannot_be_fenced_makes_a_switch_fail_until_it_is_shut_down() {
    let mut scene = Scene::new();
    let running = scene.begin("");
    let mut stranger = Valkey::start(None);
    let misleading = format!("--replica-announce-port {}", stranger.addr.port());
    for (settings, line, why) in [
        ("--replica-announce-port 1", "PING", "nothing listens"),
        (&*misleading, "PING", "another server answers"),
        ("", "ACL SETUSER default -config", "NOPERM"),
        ("", "CONFIG SET requirepass other", "NOAUTH"),
    ] {
        let mut replica = replica_of(&mut scene.source, settings);
        say(&mut replica.connection, line);
        fails(scene.follow("--switch"), why);
        scene.write("SET {a}1 1");
        replica.kill();
        scene.source.await_info("connected_slaves:1");
    }
    succeed(&mut scene.follow("--switch"));
    running.await_end(0, "is down, and must not be started again");
    say(&mut stranger.connection, "SET a 1");
}

#[test]
fn so_does_one_of_a_cluster() {
    let (mut source, target) = (ValkeyCluster::start(), empty_cluster(4));
    let (from, to) = (source.nodes[2].addr, target.cluster.client_addrs());
    let follow = |flags| command(from, &to, &format!("--slots 16000 {flags}"));
    source.nodes[2].await_answer("CLUSTER", "NODES", "slave");
    let running = run_until(FOLLOWS, follow(""));
    say(
        &mut source.nodes[3].connection,
        "ACL SETUSER default -config",
    );
    fails(follow("--switch"), "cannot be fenced");
    source.nodes[3].kill();
    source.nodes[2].await_answer("CLUSTER", "NODES", "disconnected");
    succeed(&mut follow("--switch"));
    running.await_end(0, FINISHED);
}

#[test]
fn a_replica_that_joins_during_a_switch_makes_it_fail() {
    let scene = Scene::new();
    let _running = scene.begin("");
    scene.release();
    let _replica = scene.source.add_replica();
    let answer = scene.answer_to(3, "stop");
    assert!(answer.contains("has joined the source"), "{answer}");
    scene.withdraw();
    succeed(&mut scene.follow("--switch"));
}

/// Returns when the master names it.
fn replica_of(master: &mut Valkey, settings: &str) -> Valkey {
    let port = master.addr.port();
    let mut count = || {
        let info: redis::InfoDict = cmd("INFO").query(&mut master.connection).unwrap();
        info.get::<u32>("connected_slaves").unwrap()
    };
    let before = count();
    let replica = Valkey::start_with(None, &format!("--replicaof 127.0.0.1 {port} {settings}"));
    eventually("the master names its replica", || {
        (count() > before).then_some(()).ok_or(())
    });
    replica
}
