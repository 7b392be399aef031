//! What the source has chosen is copied, and not chosen again.

use super::scene::Scene;
use super::{FINISHED, FOLLOWS, await_saved, command, fails, run_until};
use crate::fixture::Fixture;
use crate::harness::{TIMEOUT, eventually};
use crate::snapshots::{assert_same, read_cluster, run, succeed};
use crate::traffic::connect;
use crate::valkey::Valkey;
use redis::cmd;
use scatterback::local::Settings;
use scatterback_protocol::Slot;

#[test]
fn stored_results_have_the_sources_order_of_ties_and_so_has_what_is_made_of_them() {
    let mut scene = Scene::new();
    let (from, to) = (scene.source.addr, scene.target.cluster.client_addrs());
    let running = run_until(FOLLOWS, command(from, &to, ""));
    for n in (0..20).map(|it| it * 7 % 20) {
        scene.write(&format!("SET country:{n} {}", ["de", "fr", "jp"][n % 3]));
        let (x, y) = (n * 37 % 100, n * 61 % 100);
        scene.write(&format!(
            "RPUSH {{a}}players {n}; GEOADD {{a}}places 13.{x:02} 38.{y:02} {n}"
        ));
    }
    scene.write(
        "MULTI; SORT {a}players BY country:* ALPHA LIMIT 0 5 STORE page; LMOVE page first LEFT LEFT; \
        GEOSEARCHSTORE {a}near {a}places FROMLONLAT 13.54 38.71 BYRADIUS 60 km COUNT 3 ANY; \
        COPY {a}near {a}copy; ZUNIONSTORE {a}union 1 {a}copy; EXEC",
    );
    succeed(&mut command(from, &to, "--switch"));
    running.await_end(0, FINISHED);
    assert_same(&read_cluster(&scene.target), &scene.source.read());
}

#[test]
fn a_result_that_a_process_could_not_read_back_is_read_by_the_next_or_named_by_a_promotion() {
    for promotes in [false, true] {
        let mut scene = Scene::new();
        let (running, slot) = (scene.begin(""), Slot::of(b"a"));
        scene.write("ACL SETUSER default -dump; RPUSH {a}list 2 1; SORT {a}list STORE {a}sorted");
        running.await_failure("cannot copy \"{a}sorted\" anew");
        scene.write("ACL SETUSER default +dump");
        if promotes {
            let flaw = format!("in the slots {slot}-{slot}, the last results");
            fails(scene.follow("--promote"), &flaw);
            let (code, said) = run(&mut scene.follow("--promote --accept-incomplete"));
            assert!(code == 0 && said.contains(&flaw), "{said}");
        } else {
            // So it could be if our nodes had chosen otherwise.
            scene.query::<()>("LSET {a}sorted 0 other");
            let _running = scene.begin("");
            succeed(&mut scene.follow("--compare"));
            eventually("it has been read back", || {
                let list: Vec<String> = scene.query("LRANGE {a}sorted 0 -1");
                (list == ["1", "2"]).then_some(()).ok_or(list)
            });
        }
    }
}

#[test]
fn a_result_that_has_been_read_back_leaves_no_doubt_in_the_slot_that_it_came_from() {
    let mut scene = Scene::new();
    let (from, to) = (scene.source.addr, scene.target.cluster.client_addrs());
    let running = run_until(FOLLOWS, command(from, &to, ""));
    scene.write("RPUSH list 2 1; SORT list STORE sorted");
    succeed(&mut command(from, &to, "--compare"));
    drop(running);
    succeed(&mut command(from, &to, "--promote"));
}

#[test]
fn a_result_is_read_back_once_the_source_is_no_longer_busy() {
    let mut scene = Scene::new();
    let mut running = scene.begin("");
    scene.write("CONFIG SET busy-reply-threshold 1; RPUSH {a}list 2 1");
    running.pause();
    scene.write("SORT {a}list STORE {a}sorted");
    let mut other = connect(scene.source.addr, TIMEOUT).unwrap();
    let script = cmd("EVAL")
        .arg(("while true do end", 0))
        .get_packed_command();
    other.send_packed_command(&script).unwrap();
    eventually("the source is busy", || {
        let reply = cmd("PING").exec(&mut scene.source.connection);
        reply.err().ok_or(())
    });
    running.wake();
    eventually("the result has been stored", || {
        let exists = scene.query::<bool>("EXISTS {a}sorted");
        exists.then_some(()).ok_or(())
    });
    // A busy source answers no `INFO`, so it cannot say that it has refused the read.
    std::thread::sleep(std::time::Duration::from_secs(1));
    scene.write("SCRIPT KILL");
    succeed(&mut scene.follow("--compare"));
    running.assert_alive();
}

#[test]
fn a_key_that_is_larger_than_any_request_is_copied_anew() {
    let mut scene = Scene {
        source: Valkey::start(None),
        target: Fixture::start_as_given(Settings {
            nodes: 4,
            rebalance: false,
            allow_flush: true,
            ..Settings::default()
        }),
    };
    for node in scene.target.cluster.nodes() {
        eventually("a node is emptied", || {
            scene.target.ask::<()>(&node.name, &cmd("FLUSHALL"))
        });
    }
    let fill = "for i = 1, 70 do redis.call('HSET', KEYS[1], i, string.rep('x', 1000000)) end";
    (cmd("EVAL").arg((fill, 1, "{a}large")))
        .exec(&mut scene.source.connection)
        .unwrap();
    let running = scene.begin("");
    scene.write("ACL SETUSER default -dump; RPUSH {a}list 2 1; SORT {a}list STORE {a}sorted");
    running.await_failure("cannot copy \"{a}sorted\" anew");
    scene.write("ACL SETUSER default +dump");
    // The next process doubts all keys of the slot.
    scene.query::<()>("HDEL {a}large 70");
    let mut running = scene.begin("");
    eventually("it has been read back", || {
        running.assert_alive();
        let length = scene.query::<u32>("HLEN {a}large");
        (length == 70).then_some(()).ok_or(length)
    });
}

#[test]
fn a_key_that_differs_is_named_and_copied_anew_unless_it_may_be_someone_elses() {
    let mut scene = Scene::new();
    scene.write("SET {a}1 1 EX 9000; RPUSH {a}2 x y");
    let _running = scene.begin("");
    for line in ["SET {a}1 other", "DEL {a}2"] {
        scene.query::<()>(line);
    }
    fails(scene.follow("--compare"), "2 of 2 keys differ");
    succeed(&mut scene.follow("--compare"));
    scene.query::<()>("SET {a}3 foreign");
    fails(
        scene.follow("--compare"),
        "1 of them are only in the cluster",
    );
    assert_eq!(scene.query::<String>("GET {a}3"), "foreign");
}

#[test]
fn fields_that_the_source_has_yet_to_reclaim_stay_expired_and_their_hash_keeps_its_lifetime() {
    let mut scene = Scene::new();
    scene.write("DEBUG SET-ACTIVE-EXPIRE 0");
    scene.write("MULTI; HSETEX {a}cart PX 50 FIELDS 1 hold 1; EXPIRE {a}cart 9000; EXEC");
    scene.write("HSET {a}login name 1; HSETEX {a}login PX 50 FIELDS 2 token 1 code 1");
    let running = scene.begin("");
    // A round goes by the source's time in whole seconds.
    std::thread::sleep(std::time::Duration::from_millis(1100));
    scene.release();
    scene.write("HSET {a}cart item 1; HEXPIRE {a}login 9000 FIELDS 2 token name; HPERSIST {a}login FIELDS 2 code name");
    await_saved(&mut scene.source);
    scene.ask(3, "stop");
    scene.commit();
    running.await_end(0, FINISHED);
    let deadline = cmd("PEXPIRETIME")
        .arg("{a}cart")
        .query(&mut scene.source.connection);
    assert!(scene.deadline("cart") > 0 && deadline == Ok(scene.deadline("cart")));
    assert_eq!(scene.query::<Vec<String>>("HKEYS {a}login"), ["name"]);
}
