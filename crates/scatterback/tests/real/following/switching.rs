//! The switch, what undoes it, and the manual's way in and out.

use super::{FINISHED, FOLLOWS, Running, command, fails, run_until};
use crate::fixture::Fixture;
use crate::harness::{PROGRAM, eventually};
use crate::snapshots::{assert_same, empty_cluster, read_cluster, say, succeed, tool};
use crate::valkey::Valkey;
use redis::{Commands, cmd};
use scatterback_protocol::Slot;
use std::path::Path;
use std::process::Command;
use std::time::SystemTime;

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
    let mut mirrored = Valkey::start(None);
    let blocks = MANUAL
        .split("```sh\n")
        .skip(1)
        .flat_map(|it| it.split("```").next());
    let script = String::from_iter(blocks)
        .replace("10.0.1.1:6379", &source.addr.to_string())
        .replace("10.0.2.1:6379", &mirrored.addr.to_string())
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
    assert_same(&mirrored.read(), &expected);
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
        "has been switched from",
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

/// One slot is followed, and the test can ask in the place of a `--switch`.
struct Scene {
    source: Valkey,
    target: Fixture,
}

impl Scene {
    fn new() -> Scene {
        Scene {
            source: Valkey::start(None),
            target: empty_cluster(4),
        }
    }

    fn follow(&self, flags: &str) -> Command {
        let flags = format!("--slots {} {flags}", Slot::of(b"a"));
        command(
            self.source.addr,
            &self.target.cluster.client_addrs(),
            &flags,
        )
    }

    fn write(&mut self, lines: &str) {
        lines
            .split("; ")
            .for_each(|it| say(&mut self.source.connection, it));
    }

    fn deadline(&mut self, name: &str) -> i64 {
        let key = format!("{{a}}{name}");
        eventually("a deadline is read", || {
            self.target.stock_client().pexpire_time(&key)
        })
    }

    fn ask(&self, number: u32, task: &str) {
        let (ours, slot) = (&mut self.target.stock_client(), Slot::of(b"a"));
        let request = format!("7 {number} {slot}-{slot} {task}");
        eventually("it is asked", || {
            cmd("SET").arg((own_key("request"), &request)).exec(ours)
        });
        eventually(task, || {
            let answers: Vec<String> = ours.hvals(own_key("answers")).unwrap_or_default();
            let is_done = answers.concat().starts_with(&format!("7 {number} done"));
            is_done.then_some(()).ok_or(answers)
        });
    }

    fn withdraw(&self) {
        say(
            &mut self.target.stock_client(),
            &format!("DEL {}", own_key("request")),
        );
    }
}

fn own_key(name: &str) -> String {
    format!("{}scatterback:{name}", Slot::at(0).some_tag())
}

fn now_ms() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as i64
}
