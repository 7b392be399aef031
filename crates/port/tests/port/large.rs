//! Requests and replies as large as users bring them.

use crate::jobs::finish_jobs;
use crate::rig::{Rig, START_MS, encode};
use scatterback_commands::Config;
use scatterback_resp::parser::ARGUMENTS_MAX;
use std::time::Duration;

/// The proxy wraps every write in `ONCE`.
#[test]
fn a_write_with_a_reply_of_over_16_mib_is_answered_twice_within_once() {
    let mut rig = Rig::new();
    assert_eq!(rig.ask_patiently("SETRANGE k 16999999 v"), ":17000000");
    let request = format!("ONCE me 1 0 {START_MS} GETDEL k");
    let reply = rig.ask_patiently(&request);
    assert!(
        reply.starts_with("$17000000") && reply.ends_with('v'),
        "{reply:.100}"
    );
    assert!(rig.ask_patiently(&request) == reply);
    assert_eq!(rig.ask("EXISTS k"), ":0");
}

#[test]
fn the_most_arguments_fit_within_once_and_the_refusal_of_more_names_the_limit() {
    let (mut rig, sent_ms) = (Rig::new(), START_MS.to_string());
    let mut words = vec!["ONCE", "me", "1", "0", &sent_ms, "SADD", "set"];
    words.resize(5 + ARGUMENTS_MAX, "a");
    rig.send_bytes(0, &encode(&words));
    assert_eq!(rig.ask_patiently("SCARD set"), ":1 :1");
    words.resize(ARGUMENTS_MAX + 100, "a");
    rig.send_bytes(0, &encode(&words));
    let reply = rig.read(0);
    let limit = format!("72 MiB and {ARGUMENTS_MAX} arguments");
    assert!(reply.contains(&limit), "{reply}");
}

/// With two million keys, a wait held up its node for seconds, which then counted as dead.
#[test]
fn a_command_that_blocks_or_is_not_about_data_has_a_lower_limit_on_arguments() {
    let (rig, sent_ms) = (&mut Rig::new(), START_MS.to_string());
    let once = ["ONCE", "me", "1", "0", &sent_ms, "BLPOP"];
    for (start, name) in [
        (&["BLPOP"][..], "blpop"),
        (&once, "blpop"),
        (&["XREAD", "BLOCK", "1", "STREAMS"], "xread"),
        (&["COMMAND", "INFO"], "command"),
    ] {
        rig.send_bytes(0, &encode(&[start, &vec!["1"; 140_000]].concat()));
        finish_jobs(rig);
        let refusal = format!("-ERR this '{name}' command may have 131072 arguments");
        assert!(rig.read(0) == refusal, "{start:?}");
    }
}

#[test]
fn a_request_across_slots_with_too_many_keys_is_refused_before_it_locks_any() {
    let (rig, mut words) = (&mut Rig::new(), vec!["ACROSS", "0", "CALL", "DEL"]);
    words.resize(4 + 500_001, "a");
    rig.send_bytes(0, &encode(&words));
    finish_jobs(rig);
    assert!(rig.read(0).ends_with("may name 500000 keys"));
}

/// Its jobs have far less memory than the pages that the commands below replace.
fn with_board(players: u32) -> Rig {
    let mut config = Config::default();
    (config.jobs.limits.bytes, config.jobs.limits.time) = (32 << 20, Duration::from_secs(9));
    let mut rig = Rig::with(config);
    for first in (0..players).step_by(500) {
        let pairs = (first..first + 500).map(|it| format!("{} p{it}", it * 7919 % players * 2));
        rig.ask_patiently(&format!(
            "ZADD {{t}}board {}",
            Vec::from_iter(pairs).join(" ")
        ));
    }
    rig
}

fn assert_halved(rig: &mut Rig, players: u32) {
    assert_eq!(rig.ask("ZCARD {t}board"), format!(":{players}"));
    for player in (0..players).step_by(97) {
        let score = player * 7919 % players;
        let found = rig.ask(&format!("ZRANK {{t}}board p{player} WITHSCORE"));
        assert!(found.starts_with(&format!("*2 :{score} ")), "{found}");
        assert!(found.ends_with(&format!(" {score}")), "{found}");
    }
}

#[test]
fn a_script_needs_memory_for_what_it_changes_and_not_for_each_command() {
    let rig = &mut with_board(40_000);
    let script = "redis.call('SET', '{t}first', 1) \
        local all = redis.call('ZRANGE', KEYS[1], 0, -1, 'WITHSCORES') \
        for i = 1, #all, 2 do redis.call('ZADD', KEYS[1], all[i + 1] / 2, all[i]) end \
        return redis.call('INCRBY', '{t}first', #all / 2)";
    rig.send_bytes(0, &encode(&["EVAL", script, "1", "{t}board"]));
    finish_jobs(rig);
    assert_eq!(rig.read(0), ":40001");
    assert_halved(rig, 40_000);
}

#[test]
fn so_does_a_transaction() {
    let (rig, players) = (&mut with_board(40_000), 40_000);
    let add = |it| format!("ZADD {{t}}board {} p{it};", it * 7919 % players);
    rig.ask(&format!(
        "MULTI;{}PING",
        String::from_iter((0..players).map(add))
    ));
    let reply = rig.ask_patiently("EXEC");
    assert!(reply.starts_with("*40001 :0 "), "{reply:.200}");
    assert_halved(rig, players);
}

#[test]
fn the_refusal_of_a_reply_names_the_limit_on_replies() {
    let mut rig = Rig::with(Config {
        buffer_bytes_max: 32 << 20,
        ..Config::default()
    });
    rig.ask_patiently("SETRANGE k 9999999 v");
    let reply = rig.ask_patiently("MGET k k k");
    assert!(
        reply.starts_with("-ERR the reply may have 25165824 bytes"),
        "{reply:.100}"
    );
}
