//! The limit on processor time, shown with commands that are made slow on purpose.

use crate::rig::{Rig, encode};
use scatterback_commands::{Config, TimeLimit};
use scatterback_probes::set_lag;
use scatterback_protocol::machine::{ClientId, ClientPort};
use std::cell::Cell;
use std::time::Duration;

const LIMIT_MS: u64 = 150;

thread_local! {
    static SPENT_MS: Cell<u64> = const { Cell::new(0) };
}

fn spend_a_millisecond() {
    SPENT_MS.set(SPENT_MS.get() + 1);
}

fn rig_with(clock: fn() -> Duration) -> Rig {
    let per_request = Duration::from_millis(LIMIT_MS);
    Rig::with(Config {
        time_limit: Some(TimeLimit { clock, per_request }),
        ..Config::default()
    })
}

/// Each look-up of a key takes a thousand times what it is charged.
fn slow_rig() -> Rig {
    set_lag(Some(spend_a_millisecond));
    rig_with(|| Duration::from_millis(SPENT_MS.get()))
}

/// Returns the replies, and the longest turn in milliseconds.
fn run(rig: &mut Rig, requests: &[u8]) -> (String, u64) {
    rig.clients.receive(ClientId(0), requests);
    let mut longest = 0;
    loop {
        let began = SPENT_MS.get();
        let wake = rig.clients.serve(rig.clock, &mut rig.host);
        longest = longest.max(SPENT_MS.get() - began);
        if wake > rig.clock.now {
            rig.save();
            return (rig.read(0), longest);
        }
    }
}

#[test]
fn a_request_that_is_priced_too_low_leaves_the_serving_thread_in_time_and_runs_once() {
    let keys: Vec<_> = (0..2000).map(|it| format!("{{t}}{it}")).collect();
    let with_keys = |start: &str, after: &[&str]| {
        let rest = keys.iter().flat_map(|key| [&[&**key], after].concat());
        encode(
            &start
                .split(' ')
                .map(|it| it as &str)
                .chain(rest)
                .collect::<Vec<_>>(),
        )
    };
    let increments: String = keys.iter().map(|key| format!("INCR {key}\r\n")).collect();
    let script = "for i = 1, 2000 do redis.pcall('INCR', '{t}' .. i) end";
    for (request, after) in [
        (with_keys("MGET", &[]), ":0 :1"),
        (with_keys("MSETNX", &["1"]), ":2000 :2"),
        (
            with_keys("ONCE client 1 0 1000000000 MSETNX", &["1"]),
            ":2000 :2",
        ),
        (
            format!("MULTI\r\n{increments}EXEC\r\n").into_bytes(),
            ":2000 :2",
        ),
        (encode(&["EVAL", script, "1", "{t}"]), ":2000 :2"),
    ] {
        let mut rig = slow_rig();
        let (reply, longest) = run(&mut rig, &request);
        assert!(longest <= LIMIT_MS + 10, "a turn took {longest} ms");
        assert!(
            !reply.contains("-ERR") && rig.clients.stats().job_counts.begun == 1,
            "{reply:.100}"
        );
        assert_eq!(rig.ask("DBSIZE; INCR {t}1"), after);
    }
}

#[test]
fn a_pipeline_that_is_priced_too_low_is_spread_over_turns_and_none_of_it_is_refused() {
    let (reply, longest) = run(&mut slow_rig(), &b"GET k\r\n".repeat(1000));
    assert!(longest <= 10, "a turn took {longest} ms");
    assert_eq!(reply, ["$-1"; 1000].join(" "));
}

#[test]
fn a_script_that_runs_no_command_is_stopped_too() {
    let script = encode(&["EVAL", "for i = 1, 1e6 do end return 1", "0"]);
    assert_eq!(run(&mut slow_rig(), &script).0, ":1");
    // Here a millisecond passes between any two looks at the clock.
    let mut rig = rig_with(|| {
        spend_a_millisecond();
        Duration::from_millis(SPENT_MS.get())
    });
    let (reply, longest) = run(&mut rig, &script);
    assert!(
        longest <= LIMIT_MS + 10 && reply == ":1" && rig.clients.stats().job_counts.begun == 1,
        "{reply}"
    );
}

#[test]
fn time_that_was_not_spent_on_a_request_does_not_count_against_it() {
    let mut rig = slow_rig();
    let exists = encode(&[["EXISTS"].as_slice(), &["k"; 100]].concat());
    for _ in 0..2 {
        SPENT_MS.set(SPENT_MS.get() + 10_000);
        rig.wait_ms(10_000);
        assert_eq!(run(&mut rig, &exists.repeat(3)).0, ":0 :0 :0");
    }
}

#[test]
#[should_panic(expected = "one step held the node")]
fn known_bug_the_limit_cannot_interrupt_a_single_step() {
    let mut rig = slow_rig();
    set_lag(Some(|| SPENT_MS.set(SPENT_MS.get() + 1000)));
    let (_, longest) = run(&mut rig, b"GET k\r\n");
    assert!(longest <= LIMIT_MS + 10, "one step held the node");
}

/// The thread gets an eighth of a core, and the node answers no ping until the turn has ended.
#[test]
#[should_panic(expected = "one request outlasted the failure timeout")]
fn known_bug_a_request_outlasts_the_failure_timeout_on_a_node_that_is_starved_of_a_core() {
    let mut rig = rig_with(|| Duration::from_millis(SPENT_MS.get() / 8));
    set_lag(Some(|| SPENT_MS.set(SPENT_MS.get() + 8)));
    let keys = String::from_iter((0..50).map(|it| format!(" {{t}}{it}")));
    let (_, elapsed_ms) = run(&mut rig, format!("EXISTS{keys}\r\n").as_bytes());
    assert!(
        elapsed_ms < 350,
        "one request outlasted the failure timeout"
    );
}
