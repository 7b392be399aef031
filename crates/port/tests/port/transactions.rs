//! `MULTI`, `EXEC` and `WATCH`, where they meet holds, refusals and changes of owner.

use crate::rig::{Rig, addr, catching, encode};
use scatterback_commands::Access;
use scatterback_log::{SlotState, whole_records};
use scatterback_probes::Mutant;
use scatterback_protocol::{AssignmentId, SlotRange};

const GUARDED: &str = "MULTI; SET k mine; EXEC";
const FAILED: &str = "+OK +QUEUED *-1";

#[test]
fn a_transaction_is_all_or_nothing_wherever_the_log_ends() {
    let mut rig = Rig::new();
    let reply = rig.ask("MULTI; INCRBY {t}a 5; HSET {t}b f 1; INCR {t}b; GET {t}a; EXEC");
    assert!(
        reply.contains("*4 :5 :1 -WRONGTYPE") && reply.ends_with("$1 5"),
        "{reply}"
    );
    assert_eq!(whole_records(&rig.saved).0, rig.saved.len());
    assert!((0..rig.saved.len()).all(|end| whole_records(&rig.saved[..end]).0 == 0));
}

#[test]
fn a_transaction_that_is_held_halfway_runs_once_and_whole() {
    let mut rig = Rig::new();
    rig.ask("SET {t}old 1");
    rig.host.access = Access::Restoring {
        final_above: rig.host.log.last_seq(),
        blocked: None,
        progress: 0,
    };
    rig.ask("SET {t}new 1");
    assert_eq!(
        rig.ask("MULTI; INCR {t}new; INCR {t}old; EXEC"),
        "+OK +QUEUED +QUEUED"
    );
    rig.host.access = Access::Open;
    assert_eq!(rig.ask("GET {t}new"), "*2 :2 :2 $1 2");
}

#[test]
fn a_refusal_ends_the_transaction() {
    let mut rig = Rig::new();
    rig.ask("MULTI; SET k 1");
    rig.host.access = Access::Moved(addr(2));
    assert!(rig.ask("EXEC").starts_with("-MOVED"));
    assert!(rig.ask("MULTI; SET k 1").starts_with("+OK -MOVED"));
    rig.host.access = Access::Open;
    assert!(rig.ask("SET k 2; EXEC").starts_with("+QUEUED -EXECABORT"));
    assert!(
        rig.ask("MULTI; SET a 1; SET b 1; EXEC")
            .contains("-CROSSSLOT")
    );
    assert_eq!(rig.ask("DBSIZE"), ":0");
}

#[test]
fn a_watch_notices_a_key_that_came_and_went() {
    let mut rig = Rig::new();
    rig.ask("WATCH k");
    rig.send(1, "SET k 1; DEL k");
    rig.send(0, GUARDED);
    assert_eq!([rig.read(0), rig.ask("")], ["+OK +QUEUED", "*-1"]);
    assert_eq!(
        rig.ask(&format!("WATCH k; {GUARDED}")),
        "+OK +OK +QUEUED *1 +OK"
    );
}

#[test]
fn a_watch_passes_a_write_that_expired_before_it_began() {
    assert!(
        Rig::new()
            .ask(&format!("WATCH k; SET k v PXAT 1; {GUARDED}"))
            .ends_with("*1 +OK")
    );
}

#[test]
fn a_watch_notices_a_key_that_the_log_expired() {
    let mut rig = Rig::new();
    rig.ask("SET k 1 PX 10; WATCH k");
    rig.wait_ms(5000);
    while rig.host.log.maintain(rig.clock.wall_ms, true) {}
    assert_eq!(rig.ask(GUARDED), FAILED);
}

#[test]
fn a_watch_fails_after_its_slot_was_away() {
    catching(&[Mutant::WatchOutlivesAssignment], |mut rig| {
        rig.ask("WATCH k");
        rig.host
            .log
            .adopt(SlotRange::ALL, AssignmentId(3), SlotState::Owned);
        assert_eq!(rig.ask(GUARDED), FAILED);
        rig.ask("WATCH k");
        rig.recover();
        assert_eq!(rig.ask(GUARDED), FAILED);
    });
}

#[test]
fn a_transaction_does_not_run_unguarded_because_its_watch_was_refused() {
    let mut rig = Rig::new();
    rig.host.access = Access::Wait;
    rig.send(0, "WATCH k");
    rig.wait_ms(2000);
    rig.host.access = Access::Open;
    assert!(rig.read(0).starts_with("-TRYAGAIN"));
    assert_eq!(rig.ask(GUARDED), FAILED);
}

#[test]
fn a_redirected_watch_fails_only_a_transaction_that_may_count_on_it() {
    for (next, is_run) in [
        ("WATCH other; MULTI; SET other v; EXEC", true),
        ("MULTI; SET other v; EXEC", true),
        ("WATCH k; MULTI; SET k v; EXEC", true),
        ("WATCH {k}b; MULTI; SET k v; EXEC", false),
        ("MULTI; SET {k}b v; EXEC", false),
        ("MULTI; PING; EXEC", false),
    ] {
        let mut rig = Rig::new();
        rig.host.access = Access::Moved(addr(2));
        assert!(rig.ask("WATCH k").starts_with("-MOVED"));
        rig.host.access = Access::Open;
        let outcome = if is_run { "*1 +OK" } else { "*-1" };
        assert!(rig.ask(next).ends_with(outcome), "{next}");
    }
}

#[test]
fn a_transaction_that_was_sent_before_the_redirection_was_read_fails_in_any_slot() {
    let mut rig = Rig::new();
    rig.host.access = Access::Moved(addr(2));
    rig.send(0, "WATCH k");
    rig.host.access = Access::Open;
    assert!(rig.ask("MULTI; SET other v; EXEC").ends_with(FAILED));
}

/// Its `Watch` would report success if its last attempt got `-MOVED`.
#[test]
fn go_redis_is_told_to_read_the_map_again_instead_of_having_its_watch_redirected() {
    let mut rig = Rig::new();
    rig.ask("CLIENT SETINFO LIB-NAME go-redis(,go1.26)");
    rig.host.access = Access::Moved(addr(2));
    assert_eq!(
        rig.ask("watch k"),
        "-TRYAGAIN slot 7629 is at 127.0.0.1:7002: read the map again, as ReloadState does"
    );
    assert!(rig.ask("get k").starts_with("-MOVED"));
    rig.host.access = Access::Open;
    assert!(rig.ask(GUARDED).ends_with("*1 +OK"));
}

/// With `DisableIdentity`, only its spelling tells it from the libraries that need the redirection.
#[test]
fn so_is_a_nameless_client_that_greets_as_go_redis_does() {
    for (greeting, code) in [
        ("hello 3", "-TRYAGAIN"),
        ("hello 2 setname x", "-TRYAGAIN"),
        ("HELLO 3", "-MOVED"),
        ("ping", "-TRYAGAIN"),
        ("info server", "-TRYAGAIN"),
        ("client setname x;info", "-MOVED"),
        ("hello 3;client SETINFO LIB-NAME ioredis", "-MOVED"),
    ] {
        let mut rig = Rig::new();
        rig.ask(greeting);
        rig.host.access = Access::Moved(addr(2));
        let mut reply = rig.ask("watch k");
        // Only this answer waits, for what may follow the `WATCH`.
        if code.starts_with("-TRYAGAIN") {
            rig.wait_ms(20);
            reply += &rig.read(0);
        }
        assert!(reply.starts_with(code), "{greeting}: {reply}");
        // It may be one that has sent its transaction already.
        rig.host.access = Access::Open;
        assert!(!rig.ask(GUARDED).ends_with("+OK"), "{greeting}");
    }
}

#[test]
fn nor_does_it_after_a_watch_of_two_slots_or_of_too_much() {
    let long = "k".repeat(80_000_000);
    let many = [vec!["WATCH"], vec!["k"; 200_000]].concat();
    for (request, outcome) in [
        (encode(&["WATCH", "k", "other"]), FAILED),
        (encode(&["watch", "k", &long]), FAILED),
        (encode(&many), FAILED),
        (encode(&["SET", "watch", &long]), "*1 +OK"),
    ] {
        let mut rig = Rig::new();
        // The name arrives a byte at a time.
        let (start, rest) = request.split_at(24);
        start
            .chunks(1)
            .chain(rest.chunks(65_536))
            .for_each(|part| rig.send_bytes(0, part));
        let reply = rig.ask(GUARDED);
        assert!(
            reply.starts_with('-') && reply.ends_with(outcome),
            "{reply}"
        );
    }
}

#[test]
fn a_mistake_in_a_subcommand_discards_the_transaction() {
    let mut rig = Rig::new();
    for mistake in [
        "XGROUP CREATE {t}s workers",
        "XGROUP CRAETE {t}s workers 0",
        "XINFO GROUPS",
        "OBJECT ENCODING",
        "MEMORY USAGE",
        "MEMORY USE {t}s",
        "SCRIPT LOAD",
        "SCRIPT LAOD x",
        "PUBSUB NUMPAT x",
    ] {
        let replies = rig.ask(&format!("MULTI; INCR {{t}}n; {mistake}; EXEC"));
        assert!(replies.contains("-EXECABORT"), "{mistake} got {replies}");
    }
    assert_eq!(rig.ask("EXISTS {t}n"), ":0");
}

/// ioredis 5 sends the same bytes, and needs the redirection (journal/bugs/watch-after-info.md).
#[test]
#[should_panic(expected = "go-redis 8 takes this for success")]
fn known_bug_a_watch_of_go_redis_8_is_redirected_after_a_bare_info() {
    let mut rig = Rig::new();
    rig.ask("info");
    rig.host.access = Access::Moved(addr(2));
    let answer = rig.ask("watch k");
    assert!(
        !answer.starts_with("-MOVED"),
        "go-redis 8 takes this for success"
    );
}

/// ioredis sends `unwatch` to a random node, so also to the one that has refused its `WATCH`.
#[test]
fn ioredis_is_still_redirected_after_an_unwatch() {
    for between in ["unwatch", "get k;unwatch"] {
        let mut rig = Rig::new();
        rig.ask("info");
        rig.host.access = Access::Moved(addr(2));
        rig.ask("watch k");
        rig.ask(between);
        assert!(rig.ask("watch k").starts_with("-MOVED"), "{between}");
    }
}

/// ioredis repeats a command that gets `-TRYAGAIN` later than one that gets `-MOVED`.
#[test]
fn a_watch_is_redirected_like_the_read_that_was_sent_with_it() {
    for greeting in ["ping", "hello 3"] {
        for gap_ms in [0, 15] {
            assert_eq!(codes_of_watch_and_read(greeting, gap_ms), ["-MOVED"; 2]);
        }
    }
}

#[test]
#[should_panic(expected = "ioredis repeats the WATCH behind its GET")]
fn known_bug_without_its_ready_check_ioredis_gets_different_errors_for_a_watch_and_a_late_read() {
    let codes = codes_of_watch_and_read("ping", 50);
    assert_eq!(
        codes[0], codes[1],
        "ioredis repeats the WATCH behind its GET"
    );
}

fn codes_of_watch_and_read(greeting: &str, gap_ms: u64) -> Vec<String> {
    let mut rig = Rig::new();
    rig.ask(greeting);
    rig.host.access = Access::Moved(addr(2));
    rig.send(0, "watch k");
    rig.wait_ms(gap_ms);
    rig.send(0, "get k");
    rig.wait_ms(2);
    let replies = rig.read(0);
    let codes = replies.split(' ').filter(|it| it.starts_with('-'));
    codes.map(str::to_owned).collect()
}
