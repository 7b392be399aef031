//! A script is all or nothing, whatever stops it.

use crate::rig::{Rig, START_MS, catching, encode};
use scatterback_commands::{Access, Config, PasswordHash, Role, User, Writes};
use scatterback_probes::Mutant;
use scatterback_protocol::Seq;
use scatterback_protocol::machine::{ClientId, ClientPort};

/// The words before and after the script are separated by spaces.
fn send(rig: &mut Rig, before: &str, script: &str, after: &str) {
    let words: Vec<_> = before
        .split(' ')
        .chain([script])
        .chain(after.split(' '))
        .collect();
    rig.send_bytes(0, &encode(&words));
}

fn eval(rig: &mut Rig, script: &str, after: &str) -> String {
    send(rig, "EVAL", script, after);
    rig.save();
    rig.read(0)
}

#[test]
fn a_script_is_one_record_and_may_use_undeclared_keys_of_its_slot() {
    let mut rig = Rig::new();
    let script = "redis.call('SET', KEYS[1], 1) redis.call('HSET', '{t}b', 'f', 2) return redis.pcall('SET', 'c', 3)";
    send(&mut rig, "EVAL", script, "1 {t}a");
    assert_eq!(rig.read(0), "");
    assert!(rig.save_one_record() && !rig.save_one_record());
    assert!(rig.read(0).contains("do not hash to the same slot"));
    assert_eq!(
        eval(&mut rig, "return redis.call('INCR', '{t}a')", "0"),
        ":2"
    );
    rig.recover();
    assert_eq!(rig.ask("GET {t}a;HGET {t}b f;GET c"), "$1 2 $1 2 $-1");
}

#[test]
fn a_script_that_is_halted_has_no_effect() {
    let mut rig = Rig::with_brief_jobs();
    rig.send(1, "SSUBSCRIBE k");
    rig.read(1);
    for (excess, complaint) in [
        ("while true do end", "ran for too long"),
        (
            "while true do redis.pcall('INCR', 'k') end",
            "ran for too long",
        ),
        (
            "string.find(string.rep('a', 220), '.-.-.-.-b')",
            "ran for too long",
        ),
        ("string.rep('a', 1e9)", "too much memory"),
        ("redis.pcall('SETRANGE', 'k', 1e8, 'a')", "exceeds maximum"),
    ] {
        let script = format!(
            "redis.call('SET', 'k', 1) redis.call('SPUBLISH', 'k', 1) pcall(function() {excess} end)"
        );
        let reply = eval(&mut rig, &script, "1 k");
        assert!(reply.contains(complaint), "{excess} gave {reply}");
        rig.ask("MULTI;SET k 2");
        send(&mut rig, "EVAL", &script, "1 k");
        assert!(rig.ask("EXEC").contains(complaint));
        assert_eq!((rig.ask("GET k"), rig.read(1)), ("$-1".into(), "".into()));
    }
}

#[test]
fn a_key_that_is_not_back_holds_the_script_even_under_pcall() {
    catching(&[Mutant::ScriptCatchesHold], |mut rig| {
        rig.ask("SET {t}cold 5;SET {t}hot 0");
        rig.host.access = Access::Restoring {
            final_above: Seq(rig.host.log.last_seq().0 - 1),
            progress: 0,
            blocked: None,
        };
        let script = "return {redis.call('INCR', KEYS[1]), pcall(redis.pcall, 'GET', '{t}cold')}";
        assert_eq!(eval(&mut rig, script, "1 {t}hot"), "");
        rig.host.access = Access::Open;
        rig.serve();
        rig.save();
        assert_eq!(rig.read(0), "*3 :1 :1 $1 5");
    });
}

#[test]
fn a_message_goes_out_only_once_what_came_before_it_is_saved() {
    catching(&[Mutant::MessageBeforeSaved], |mut rig| {
        rig.send(1, "SSUBSCRIBE k");
        rig.read(1);
        let script = "redis.call('SPUBLISH', 'k', ARGV[1]) redis.call('INCR', 'k')";
        send(&mut rig, "EVAL", script, "1 k a");
        rig.send(0, "SPUBLISH k b");
        assert_eq!(rig.read(1), "");
        rig.save();
        assert_eq!(
            rig.read(1),
            "*3 $8 smessage $1 k $1 a *3 $8 smessage $1 k $1 b"
        );

        rig.host.writes = Writes::Refused("for now");
        send(&mut rig, "EVAL", script, "1 k refused");
        rig.host.writes = Writes::Open;
        send(&mut rig, "EVAL", script, "1 k lost");
        rig.recover();
        rig.send(2, "SET k 1;SET k 2;SET k 3");
        rig.save();
        assert_eq!(rig.read(1), "");
    });
}

#[test]
fn a_script_in_once_runs_and_publishes_once_and_a_missing_one_leaves_no_receipt() {
    let mut rig = Rig::new();
    rig.send(1, "SUBSCRIBE news");
    rig.read(1);
    let once = |seq: u32, rest: &str| format!("ONCE client {seq} 0 {START_MS} {rest}");
    let unknown = once(1, &format!("EVALSHA {} 1 k", "0".repeat(40)));
    assert!(rig.ask(&unknown).starts_with("-NOSCRIPT"));
    let mut heard = String::new();
    for log in 2..4 {
        let script = "redis.call('PUBLISH', 'news', 'a') return redis.call('INCR', 'k')";
        send(&mut rig, &once(1, "EVAL"), script, "0");
        let replies = rig.ask(&once(2, "PUBLISH news b"));
        // A new master keeps its first messages back for a moment.
        rig.wait_ms(100);
        assert_eq!(replies + &rig.read(0), ":1 :1");
        heard += &rig.read(1);
        rig.recover_as(log);
        assert!(rig.is_closed(1));
        rig.clients.open(ClientId(1));
        rig.send(1, "SUBSCRIBE news");
        rig.wait_ms(300);
        assert!(rig.read(1).ends_with("news :1"));
    }
    assert_eq!(rig.ask_patiently(&unknown), ":1");
    assert_eq!(
        heard + &rig.read(1),
        "*3 $7 message $4 news $1 a *3 $7 message $4 news $1 b"
    );
}

#[test]
fn a_script_may_do_no_more_than_its_user() {
    let reader = User {
        name: "default".into(),
        role: Role::ReadOnly,
        password: PasswordHash::of(b"secret"),
    };
    let mut rig = Rig::with(Config {
        users: vec![reader],
        allow_flush: true,
        ..Config::default()
    });
    assert!(eval(&mut rig, "return 1", "0").starts_with("-NOAUTH"));
    rig.ask("AUTH secret");
    assert_eq!(
        eval(&mut rig, "return redis.call('EXISTS', 'k')", "1 k"),
        ":0"
    );
    for (command, error) in [
        ("'SET', 'k', 1", "-NOPERM"),
        ("'PUBLISH', 'c', 1", "-NOPERM"),
        ("'FLUSHALL'", "-ERR This Valkey command is not allowed"),
        ("'AUTH', 'x'", "-ERR This Valkey command is not allowed"),
        (
            "'SCRIPT', 'FLUSH'",
            "-ERR This Valkey command is not allowed",
        ),
    ] {
        let reply = eval(&mut rig, &format!("return redis.call({command})"), "1 k");
        assert!(reply.starts_with(error), "{command} gave {reply}");
    }
    assert!(rig.ask("SCRIPT FLUSH").starts_with("-NOPERM"));
    assert!(rig.ask("CLIENT KILL ID 2").starts_with("-NOPERM"));
}

#[test]
fn scripts_that_are_made_up_without_end_do_not_push_out_loaded_ones() {
    let mut rig = Rig::new();
    let digest = rig.ask("SCRIPT LOAD return(7)").split_off("$40 ".len());
    for number in 0..300 {
        eval(
            &mut rig,
            &format!("return {number} --{}", "x".repeat(100_000)),
            "0",
        );
    }
    assert_eq!(rig.ask(&format!("EVALSHA {digest} 0")), ":7");
    let info = rig.ask("INFO memory");
    let cached = info
        .split(' ')
        .find_map(|it| it.strip_prefix("number_of_cached_scripts:"));
    assert!(cached.unwrap().parse::<u32>().unwrap() < 200);
}

#[test]
fn a_scripts_own_error_never_passes_for_a_refusal() {
    let mut rig = Rig::new();
    for code in
        "MOVED ASK TRYAGAIN LOADING CLUSTERDOWN OOM UNAVAILABLE FORGOTTEN INDOUBT NOSCRIPT NOAUTH TORN CONVOY"
            .split(' ')
    {
        for ending in [
            "return redis.error_reply(ARGV[1] .. ' now')",
            "return {err = ARGV[1]}",
            "error({err = ARGV[1] .. ' now'})",
        ] {
            let reply = eval(&mut rig, ending, &format!("1 k {code}"));
            assert!(reply.starts_with(&format!("-ERR {code}")), "{reply}");
        }
    }
    let own = eval(&mut rig, "return redis.error_reply('ASKED twice')", "0");
    assert_eq!(own, "-ASKED twice");
}

#[test]
fn a_word_can_acknowledge_all_earlier_requests() {
    let mut rig = Rig::new();
    let mut increment = |seq| rig.ask(&format!("ONCE c {seq} EARLIER {START_MS} INCR k"));
    assert_eq!([1, 1, 2, 2].map(&mut increment), [":1", ":1", ":2", ":2"]);
    assert!(increment(1).starts_with("-FORGOTTEN"));
    assert!(increment(0).starts_with("-ERR acked must be below seq"));
}

#[test]
fn a_script_without_declared_keys_runs_once_whatever_its_first_key_depends_on() {
    for (varying, runs) in [
        ("redis.call('TIME')[1]", 0),
        ("redis.call('PUBSUB', 'NUMSUB', 'news')[2]", 0),
        ("redis.call('PUBLISH', 'news', 'a')", 1),
        ("math.random(1e9)", 1),
    ] {
        let mut rig = Rig::new();
        let script = format!("return redis.call('INCR', 'k' .. {varying})");
        let mut replies = Vec::new();
        for _ in 0..2 {
            send(
                &mut rig,
                &format!("ONCE c 1 0 {START_MS} EVAL"),
                &script,
                "0",
            );
            rig.save();
            replies.push(rig.read(0));
            rig.wait_ms(1500);
            rig.send(1, "SUBSCRIBE news");
        }
        assert_eq!(rig.ask("DBSIZE"), format!(":{runs}"), "{varying}");
        let expected = match runs {
            0 => format!("-{}", scatterback_commands::UNREPEATABLE),
            _ => ":1".into(),
        };
        assert_eq!(replies, [&*expected; 2], "{varying}");
    }
}

#[test]
fn a_digest_of_the_wrong_length_is_reported_before_a_wrong_number_of_keys() {
    let mut rig = Rig::new();
    assert!(rig.ask("EVALSHA none 1").starts_with("-NOSCRIPT"));
    let reply = rig.ask(&format!("EVALSHA {} 1", "0".repeat(40)));
    assert!(reply.starts_with("-ERR Number of keys"), "{reply}");
}

#[test]
fn a_script_whose_first_command_spans_slots_is_settled_as_not_run() {
    let mut rig = Rig::new();
    let settle = format!("ONCE c 1 SETTLE {START_MS} EVAL");
    send(&mut rig, &settle, "redis.call('DEL', 'a', 'b')", "0");
    rig.save();
    assert_eq!(rig.read(0), "*0");
}

#[test]
fn a_connection_can_give_up_its_right_to_write() {
    let mut rig = Rig::new();
    assert_eq!(rig.ask("SET a 1;CLIENT ROLE READ-ONLY"), "+OK +OK");
    assert!(eval(&mut rig, "return redis.call('DEL', 'a')", "1 a").starts_with('-'));
    assert_eq!(
        eval(&mut rig, "return redis.call('GET', 'a')", "1 a"),
        "$1 1"
    );
}

/// One could push the element that the other removes, before the waiter has had it.
#[test]
fn a_proxys_batch_of_scripts_is_refused_if_one_declares_a_claimed_key() {
    let batch = "MULTI; EVAL return 1 q; EVAL return 1 q; PING batched-writes; EXEC";
    let mut rig = Rig::new();
    assert!(rig.ask(batch).ends_with("batched-writes"));
    rig.send(1, "CLIENT CLAIM ON q");
    assert!(
        rig.ask(batch)
            .ends_with("must be served between these writes")
    );
}
