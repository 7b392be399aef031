//! The switch, what undoes it, and the manual's way in and out.

use super::scene::{Scene, now_ms};
use super::{FINISHED, FOLLOWS, Running, command, fails, run_until};
use crate::harness::PROGRAM;
use crate::snapshots::{assert_same, empty_cluster, read_cluster, say, succeed, tool};
use crate::valkey::Valkey;
use scatterback_protocol::Slot;
use std::path::Path;
use std::process::Command;

const MANUAL: &str = include_str!("../../../../../docs/moving.md");
const HOLD_MS: i64 = 4_000_000_000_000_000;

#[test]
fn the_manuals_commands_move_data_in_and_out_again() {
    let (mut source, target) = (Valkey::start(None), empty_cluster(4));
    for line in [
        "SET name ada EX 9000",
        "HSETEX bag EX 9000 FIELDS 1 boost 2",
        "ZADD board 7 ada",
    ] {
        say(&mut source.connection, line);
    }
    let blocks = MANUAL
        .split("```sh\n")
        .skip(1)
        .flat_map(|it| it.split("```").next());
    let script = String::from_iter(blocks)
        .replace("10.0.1.1:6379", &source.addr.to_string())
        .replace(
            "10.0.0.1:7000",
            &target.cluster.client_addrs()[0].to_string(),
        )
        .replace("\nscatterback ", &format!("\n{PROGRAM} "));
    // The fixture starts the server, on a port that it has claimed.
    let (script, server) = script.split_once("valkey-server").unwrap();
    let ["--dir", dir, "--dbfilename", name] = Vec::from_iter(server.split_whitespace())[..] else {
        panic!("{server}")
    };
    let folder = tempfile::tempdir().unwrap();
    let script = format!("trap 'kill $(jobs -p) 2>/dev/null || :' EXIT\n{script}");
    let said = Running::start(
        Command::new("bash")
            .args(["-ec", &script])
            .current_dir(&folder),
    );
    assert!(
        said.await_end(0, FINISHED)
            .contains("All 3 keys are the same")
    );
    let (expected, file) = (source.read(), folder.path().join(Path::new(dir).join(name)));
    assert_same(&read_cluster(&target), &expected);
    assert_same(&Valkey::start(Some(&file)).read(), &expected);
    let words = ["--for", "redis", "--to", "redis"];
    succeed(tool("snapshot", &target.cluster.client_addrs(), &words).current_dir(&folder));
    assert!(
        std::fs::read(folder.path().join("redis").join(name))
            .unwrap()
            .starts_with(b"REDIS0012")
    );
    fails(
        command(source.addr, &target.cluster.client_addrs(), "--replace"),
        "has been switched from, so a cluster may have newer data. To use it again, send it and all its replicas",
    );
}

#[test]
fn a_switch_that_breaks_off_is_undone_and_a_whole_one_leaves_every_deadline_true() {
    let mut scene = Scene::new();
    let (soon, late) = (now_ms() + 3_000_000, now_ms() + 9_000_000);
    scene.write(&format!("SET {{a}}soon 1 PXAT {soon}; SET {{a}}late 1 PXAT {late}; HSETEX {{a}}bag PXAT {late} FIELDS 2 f 1 g 1"));
    let mut running = run_until(FOLLOWS, scene.follow(""));
    scene.ask(1, "prepare");
    scene.ask(2, &format!("release {}", soon + 1));
    assert_eq!(
        [scene.deadline("soon"), scene.deadline("late")],
        [soon + HOLD_MS, late]
    );
    // A held deadline is later than any released one, whatever they stand for.
    let (before, after) = (late - 1, late + 1);
    scene.write(&format!(
        "HPEXPIREAT {{a}}bag {after} GT FIELDS 1 g; HPEXPIREAT {{a}}bag {late} GT FIELDS 1 nothing"
    ));
    scene.write(&format!("HPEXPIREAT {{a}}bag {late} lt FIELDS 2 f g; HPEXPIREAT {{a}}bag {before} LT FIELDS 1 f; PEXPIREAT {{a}}late {before} LT"));
    scene.write("COPY {a}bag {a}copy; RENAME {a}soon {a}renamed");
    scene.ask(3, &format!("release {soon}"));
    assert_eq!(scene.deadline("renamed"), soon);

    let first = std::mem::replace(&mut running, run_until(FOLLOWS, scene.follow("")));
    first.await_failure("taken over");
    assert_eq!(scene.deadline("late"), before + HOLD_MS);
    scene.withdraw();
    succeed(&mut scene.follow("--compare"));

    // This one fails when the source has been stopped, and the copy may already have expired a key.
    scene.write(&format!("SET {{a}}soon 1 PXAT {soon}"));
    scene.ask(4, "prepare");
    scene.ask(5, &format!("release {}", soon + 1));
    scene.ask(6, "stop");
    assert_eq!(scene.deadline("soon"), soon);
    scene.withdraw();
    running.await_saying("it is made anew");
    scene.write("INCR {a}soon");

    succeed(&mut scene.follow("--switch"));
    running.await_end(0, FINISHED);
    assert_same(&read_cluster(&scene.target), &scene.source.read());
}

#[test]
fn a_write_is_not_taken_for_saved_once_its_slot_has_lost_its_position() {
    let mut scene = Scene::new();
    let running = run_until(FOLLOWS, scene.follow(""));
    let emptying = format!("DEL {}scatterback:position", Slot::of(b"a").some_tag());
    say(&mut scene.target.stock_client(), &emptying);
    scene.write("SET a 1");
    running.await_failure("been emptied");
}
