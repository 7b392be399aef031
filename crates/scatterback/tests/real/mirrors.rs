//! `scatterback mirror`, to Valkey and to a second cluster.

use crate::churn::{Churn, Running, SESSION_LIFE, assert_alike};
use crate::fixture::{Fixture, Home};
use crate::harness::{PROGRAM, eventually};
use crate::snapshots::{
    Valkey, assert_same, empty_cluster, read, read_cluster, run, say, succeed, tool,
    write_every_type,
};
use crate::valkey_cluster::ValkeyCluster;
use redis::cluster::ClusterClient;
use redis::{Commands, cmd};
use scatterback::local::{Cluster, Settings};
use scatterback_protocol::Slot;
use std::net::SocketAddr;
use std::process::Command;

#[test]
fn a_live_valkey_cluster_moves_in_and_out_again_while_masters_and_the_tools_are_killed() {
    let (mut old, mut ours) = (ValkeyCluster::start(), empty_cluster(5));
    let (from, addrs) = (old.nodes[0].addr, ours.cluster.client_addrs());
    let client = &mut old.client();
    write_every_type(client);
    let members = std::env::var("BOARD_MEMBERS").map_or(50_000, |it| it.parse().unwrap());
    for batch in
        Vec::from_iter((0..members).map(|it: u32| (it % 999, format!("p{it}")))).chunks(5000)
    {
        cmd("ZADD")
            .arg("zset:20000")
            .arg(batch)
            .exec(client)
            .unwrap();
    }
    // Returns with the writers stopped.
    let mut torment = |command: &mut Command, is_ready, written, valkey: &mut ValkeyCluster| {
        let churn = Churn::start(written);
        churn.await_writes(500);
        Running::start(command).await_saying(is_ready);
        std::thread::sleep(SESSION_LIFE);
        let mut running = Running::start(command);
        running.await_saying(is_ready);
        let victim = ours.owner("node-0", "{zset:20000}");
        ours.cluster.kill(&[&victim]).unwrap();
        churn.await_writes(500);
        ours.restart(&[victim]);
        valkey.kill_last_master();
        churn.await_writes(2000);
        running.assert_alive();
    };
    let follow = || tool("follow", &addrs, &["--from", &from.to_string()]);
    torment(&mut follow(), "All slots are copied", vec![from], &mut old);
    succeed(follow().arg("--finish"));
    let expected = old.read();
    let stock = &mut ClusterClient::new([format!("redis://{}", addrs[0])])
        .unwrap()
        .get_connection()
        .unwrap();
    // Valkey's own failover has dropped its idle consumers. The tool has compared the rest of the groups.
    let [found, expected] =
        [read(stock, expected.keys().cloned().collect()), expected].map(|mut data| {
            for (_, _, words) in data.values_mut() {
                words.truncate(words.iter().take_while(|it| *it != "groups").count());
            }
            data
        });
    assert_same(&found, &expected);
    drop(old);

    let mut new = ValkeyCluster::start();
    let to = [new.nodes[0].addr];
    torment(
        &mut mirror(&addrs, &to, &[]),
        "behind",
        addrs.clone(),
        &mut new,
    );
    succeed(&mut mirror(&addrs, &to, &["--finish"]));
    assert_alike(&new.read(), &read_cluster(&ours));
}

#[test]
fn two_mirrors_apply_each_change_once_although_they_race_and_die_and_so_do_masters() {
    let (mut source, mut target) = (Fixture::start(Settings::default()), empty_cluster(5));
    write_every_type(&mut source.stock_client());
    let (from, to) = (source.cluster.client_addrs(), target.cluster.client_addrs());
    let start = |slots| Running::start(&mut mirror(&from, &to, &["--slots", slots]));
    let churn = Churn::start(from.clone());
    let [mut low, mut high] = ["0-7999", "8000-16383"].map(start);
    low.await_lag();
    high.await_lag();

    drop(low);
    let mut rival = start("8000-16383");
    std::thread::sleep(SESSION_LIFE);
    high.await_failure("taken over");
    let mut low = start("0-7999");
    for side in [&mut source, &mut target] {
        churn.await_writes(1000);
        side.cluster.kill(&["node-1"]).unwrap();
        churn.await_writes(1000);
        side.restart(&["node-1"]);
    }
    for tool in [&mut low, &mut rival] {
        tool.await_lag();
        // A new copy would hide a wrong change.
        assert!(
            tool.said()
                .lines()
                .filter(|it| it.contains("copied"))
                .all(|it| it.starts_with("8000/") || it.starts_with("8384/"))
        );
    }
    drop(churn);
    succeed(&mut mirror(&from, &to, &["--finish"]));
    assert_alike(&read_cluster(&target), &read_cluster(&source));
}

#[test]
fn a_mirror_copies_a_slot_that_is_behind_but_keeps_its_copy_when_the_feed_or_the_cluster_is_another()
 {
    let (source, mut valkey) = (empty_cluster(4), Valkey::start(None));
    let (from, to, slot) = (
        source.cluster.client_addrs(),
        [valkey.addr],
        Slot::of(b"a").to_string(),
    );
    let command = |from, more: &[&str]| mirror(from, &to, &[&["--slots", &slot], more].concat());
    let start = |more| Running::start(&mut command(&from, more));
    let (ours, theirs) = (&mut source.stock_client(), &mut valkey.connection);
    let await_keys = |theirs: &mut redis::Connection, expected: &[&str]| {
        eventually("the copy has these keys", || {
            let keys: Vec<String> = theirs.keys("{a}?").unwrap();
            (keys == expected).then_some(()).ok_or(keys)
        })
    };
    say(ours, "SET {a}1 ours");
    say(theirs, "SET {a}0 theirs");
    start(&[]).await_failure("--replace");
    Running::start(&mut mirror(&from, &from, &["--replace"])).await_failure("the same cluster");
    let running = start(&["--replace"]);
    await_keys(theirs, &["{a}1"]);
    // No script can run a command with so many words.
    say(ours, &format!("XADD {{a}}0 * {}", "1 ".repeat(8000)));
    say(ours, "DEL {a}1");
    await_keys(theirs, &["{a}0"]);
    drop(running);

    say(ours, "RENAME {a}0 {a}2");
    let flood = format!("SET {{a}}2 {}", "x".repeat(16_000));
    (0..FLOOD).for_each(|_| say(ours, &flood));
    let running = start(&[]);
    await_keys(theirs, &["{a}2"]);
    eventually("it says why", || {
        running
            .said()
            .contains("copied again")
            .then_some(())
            .ok_or(running.said())
    });

    let node = &mut source.connect("node-0").unwrap();
    say(node, "FEED OFF");
    running.await_failure("--copy-again");
    say(ours, "RENAME {a}2 {a}3");
    say(node, "FEED ON");
    start(&["--replace"]).await_failure("--copy-again");
    let stranger = empty_cluster(4);
    let strangers = stranger.cluster.client_addrs();
    Running::start(&mut command(&strangers, &["--replace"])).await_failure("another cluster");
    await_keys(theirs, &["{a}2"]);

    say(ours, "EXPIRE {a}3 9000");
    let library = "#!lua name=it\nredis.register_function('f', function() return 7 end)";
    cmd("FUNCTION").arg(&["LOAD", library]).exec(node).unwrap();
    let mut running = start(&["--copy-again"]);
    running.await_lag();
    drop((running, source));
    assert_eq!(
        run(&mut command(&from, &["--promote"])),
        (0, "The copy is ready for use.\n".into())
    );
    assert_eq!(theirs.keys("*"), Ok(vec!["{a}3".to_owned()]));
    assert!((8000..=9000).contains(&theirs.ttl::<_, i64>("{a}3").unwrap()));
    assert_eq!(cmd("FCALL").arg(("f", 0)).query(theirs), Ok(7));
}

#[test]
fn a_mirror_logs_in_over_tls_on_both_sides() {
    let homes = [Home::new(), Home::new()];
    let clusters = homes.each_ref().map(|home| {
        let settings = Settings {
            nodes: 4,
            base_port: home.ports.first,
            tls: true,
            auth: true,
            ..Settings::default()
        };
        Cluster::start(PROGRAM.as_ref(), home.dir.path(), &settings).unwrap()
    });
    let to = format!("rediss://read-write@{}", clusters[1].client_addrs()[0]);
    for (password, expected) in [("passwords/admin", 1), ("passwords/read-write", 0)] {
        let words = ["--to", &to, "--user", "admin", "--slots", "7", "--finish"];
        let mut command = tool("mirror", &clusters[0].client_addrs(), &words);
        for (flag, side, file) in [
            ("--ca-file", 0, "tls/client-ca.pem"),
            ("--password-file", 0, "passwords/admin"),
            ("--to-ca-file", 1, "tls/client-ca.pem"),
            ("--to-password-file", 1, password),
        ] {
            command.arg(flag).arg(homes[side].dir.path().join(file));
        }
        let (code, said) = run(&mut command);
        assert!(
            code == expected && said.contains("WRONGPASS") == (code == 1),
            "{said}"
        );
    }
}

/// So many large writes are more than a node's feed keeps.
const FLOOD: usize = 1000;

fn mirror(from: &[SocketAddr], to: &[SocketAddr], words: &[&str]) -> Command {
    let to = Vec::from_iter(to.iter().map(SocketAddr::to_string)).join(",");
    tool("mirror", from, &[&["--to", &to], words].concat())
}
