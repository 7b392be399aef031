//! Requests that cannot be answered yet.

use crate::rig::{Rig, addr, catching, encode};
use scatterback_commands::{Access, Writes};
use scatterback_probes::Mutant;
use scatterback_protocol::Slot;
use scatterback_protocol::door::{Sighting, Socket};
use scatterback_protocol::machine::{ClientId, ClientPort};

const TRY_AGAIN: &str = "-TRYAGAIN slot 15495 is not ready yet";
const BEHIND: &str = "-UNAVAILABLE an earlier command for this slot was refused, and must go first";

pub fn restore(rig: &mut Rig, blocked: Option<&'static str>) {
    rig.ask("SET old 1");
    rig.host.access = Access::Restoring {
        final_above: rig.host.log.last_seq(),
        blocked,
        progress: 0,
    };
}

#[test]
fn only_final_entries_are_served_during_replay() {
    catching(&[Mutant::ServeBeforeFinal], |mut rig| {
        restore(&mut rig, None);
        assert_eq!(
            rig.ask("SET new 1; INCR new; DEL new; GET new"),
            "+OK :2 :1 $-1"
        );
        for (client, request) in ["INCR old", "GET missing", "SET missing 1 XX", "DBSIZE"]
            .iter()
            .enumerate()
        {
            rig.send(client, request);
            assert_eq!(
                (rig.save(), rig.read(client)),
                (0, String::new()),
                "{request}"
            );
        }
        rig.host.access = Access::Open;
        rig.serve();
        rig.save();
        assert_eq!(
            [0, 1, 2, 3].map(|client| rig.read(client)),
            [":2", "$-1", "$-1", ":1"]
        );
    });
}

#[test]
fn a_held_request_has_all_the_keys_of_its_pipeline_fetched_at_once() {
    let mut rig = Rig::new();
    restore(&mut rig, None);
    let mut pipeline = String::new();
    for request in "MGET {a}1 {a}2; SET {a}blind 1; INCR {a}3; MULTI; GET {a}4; EXEC".split("; ") {
        pipeline += &format!("*{}\r\n", request.split(' ').count());
        pipeline.extend(
            request
                .split(' ')
                .map(|word| format!("${}\r\n{word}\r\n", word.len())),
        );
    }
    rig.send_bytes(0, pipeline.as_bytes());
    rig.save();
    let fetched = rig
        .host
        .fetches
        .iter()
        .map(|key| String::from_utf8_lossy(key));
    assert_eq!(
        fetched.collect::<Vec<_>>(),
        ["{a}1", "{a}2", "{a}3", "{a}4"]
    );
    assert_eq!((rig.read(0).as_str(), rig.host.log.usage().keys), ("", 1));
}

#[test]
fn a_blocked_replay_makes_the_rest_unavailable() {
    let mut rig = Rig::new();
    restore(&mut rig, Some("segment 3 is missing"));
    let unavailable = "-UNAVAILABLE segment 3 is missing";
    assert_eq!(
        rig.ask("SET a 1; GET a; GET old; SCAN 0"),
        format!("+OK $1 1 {unavailable} {unavailable}")
    );
}

#[test]
fn a_request_alone_is_held_for_two_seconds() {
    let mut rig = Rig::new();
    rig.host.access = Access::Wait;
    rig.send(0, "SET a 1");
    rig.wait_ms(1999);
    assert_eq!(rig.read(0), "");
    rig.wait_ms(1);
    assert_eq!((rig.read(0), rig.save()), (TRY_AGAIN.into(), 0));
}

#[test]
fn the_requests_behind_a_held_one_wait_with_it_and_run_in_order() {
    let mut rig = Rig::new();
    restore(&mut rig, None);
    rig.send(0, "DEL a; SET a new; PING");
    rig.wait_ms(1999);
    assert_eq!((rig.save(), rig.read(0)), (0, String::new()));
    rig.host.access = Access::Open;
    assert_eq!(rig.ask("GET a"), ":0 +OK +PONG $3 new");
}

/// Some libraries send again only what was refused, and others the whole batch.
#[test]
fn after_tryagain_no_write_runs_that_was_sent_before_the_client_could_know() {
    let mut rig = Rig::new();
    restore(&mut rig, None);
    rig.ask("SET b 1");
    rig.send(0, "GET a; SET a new; SET b 2; GET b; MULTI; SET c 1; EXEC");
    rig.wait_ms(2000);
    rig.host.access = Access::Open;
    rig.send(0, "GET a");
    let replies = rig
        .read(0)
        .replace(TRY_AGAIN, "again")
        .replace(BEHIND, "no");
    assert_eq!(replies, "again no again no +OK +QUEUED again no");
    assert_eq!(rig.ask("GET a; GET b; GET c; SET a 1"), "$-1 $1 1 $-1 +OK");
}

#[test]
fn no_refusal_is_overtaken_in_its_slot_although_its_cause_has_passed() {
    type Cause = fn(&mut Rig);
    let causes: [(Cause, &str); 4] = [
        (
            |it| it.host.access = Access::Moved(addr(2)),
            "-MOVED 15495 127.0.0.1:7002",
        ),
        (
            |it| it.host.access = Access::Unavailable("lost"),
            "-UNAVAILABLE lost",
        ),
        (
            |it| it.host.writes = Writes::Refused("few"),
            "-TRYAGAIN few",
        ),
        (
            |it| it.host.writes = Writes::OnlyRemovals("full"),
            "-TRYAGAIN full",
        ),
    ];
    for (cause, error) in causes {
        let mut rig = Rig::new();
        rig.ask("SET a old; SET b healthy");
        cause(&mut rig);
        rig.send(0, "SET a new");
        (rig.host.access, rig.host.writes) = (Access::Open, Writes::Open);
        let behind = if error.starts_with("-TRY") {
            BEHIND
        } else {
            error
        };
        let expected = format!("{error} {behind} {behind} $7 healthy");
        assert_eq!(rig.ask("DEL a; GET a; GET b"), expected);
        assert_eq!(rig.ask("GET a; DEL a"), "$3 old :1");
    }
}

/// Client 0 keeps its socket full, and has sent the returned batch while writes were refused. They are open again.
pub fn refuse_a_loader() -> (Rig, Vec<u8>) {
    let (mut rig, batch) = (Rig::new(), b"INCR a\r\n".repeat(5000));
    let full = Sighting {
        socket: Socket::Full,
        ..Sighting::default()
    };
    rig.sockets.insert(0, full);
    rig.host.writes = Writes::Refused("few");
    rig.send_bytes(0, &batch);
    assert!(rig.read(0).starts_with("-TRYAGAIN"));
    rig.host.writes = Writes::Open;
    (rig, batch)
}

#[test]
fn nor_by_the_part_of_a_long_pipeline_that_is_still_in_the_socket() {
    let (mut rig, batch) = refuse_a_loader();
    rig.sockets.clear();
    rig.send_bytes(0, &batch);
    assert_eq!(rig.read(0).matches(BEHIND).count(), 5000);
    // The socket is empty now, so what comes next was sent after the refusals.
    rig.send_bytes(0, &batch);
    assert!(rig.ask("PING").ends_with(":5000 +PONG"));
}

/// A node that has been busy looks at the socket before it reads, and the retry alone fills that.
#[test]
fn the_retry_of_a_large_write_that_was_held_is_not_taken_for_a_part_of_its_pipeline() {
    for is_seen_full in [false, true] {
        let (mut rig, request) = (Rig::new(), encode(&["SET", "a", &"v".repeat(40_000)]));
        rig.host.access = Access::Wait;
        rig.send_bytes(0, &request);
        rig.wait_ms(10_000);
        assert_eq!(rig.read(0), TRY_AGAIN);
        rig.host.access = Access::Open;
        if is_seen_full {
            rig.show(0, Socket::Full);
            rig.sockets.clear();
        }
        rig.send_bytes(0, &request);
        assert_eq!(rig.ask("STRLEN a"), "+OK :40000", "{is_seen_full}");
    }
}

#[test]
fn reads_and_deletions_go_on_behind_a_write_that_finds_no_memory() {
    let mut rig = Rig::new();
    rig.ask("SET {a}1 old");
    rig.host.log.set_growth_limit(Some(0));
    let replies = rig.ask("SET {a}2 new;GET {a}1;DEL {a}1");
    assert!(
        replies.starts_with("-OOM ") && replies.ends_with(" $3 old :1"),
        "{replies}"
    );
}

#[test]
fn a_client_may_ask_to_be_held_only_for_a_moment_however_many_requests_it_has_sent() {
    let mut rig = Rig::new();
    rig.host.access = Access::Wait;
    assert_eq!(rig.ask("CLIENT NO-HOLD ON; GET a; GET a"), "+OK");
    rig.wait_ms(20);
    assert_eq!(rig.read(0), format!("{TRY_AGAIN} {TRY_AGAIN}"));
    assert_eq!(rig.ask("GET a"), "");
    rig.wait_ms(10);
    rig.host.access = Access::Open;
    assert_eq!(rig.ask("PING"), "$-1 +PONG");
}

#[test]
fn a_backlog_delays_writes_without_errors() {
    let mut rig = Rig::new();
    rig.host.writes = Writes::Backlogged;
    rig.send(0, "INCR a; INCR a");
    rig.send(1, "GET a");
    rig.wait_ms(5000);
    assert_eq!([rig.read(0), rig.read(1)], ["", "$-1"]);
    rig.host.writes = Writes::Open;
    assert_eq!(rig.ask("GET a"), ":1 :2 $1 2");
    assert_eq!(
        rig.host.requests, 4,
        "a request counts once, however often it was tried"
    );
}

#[test]
fn a_held_write_dies_with_its_connection() {
    let mut rig = Rig::new();
    rig.host.access = Access::Wait;
    rig.send(1, "SET a 1");
    rig.clients.close(ClientId(1));
    rig.clients.open(ClientId(1));
    rig.host.access = Access::Open;
    assert_eq!([rig.ask("GET a"), rig.read(1)], ["$-1", ""]);
}

#[test]
fn a_held_request_does_not_run_again_when_other_keys_come() {
    let mut rig = Rig::new();
    restore(&mut rig, None);
    rig.host.are_fetches_stuck = true;
    assert_eq!(rig.ask("GET a"), "");
    rig.host.fetches.clear();
    if let Access::Restoring { progress, .. } = &mut rig.host.access {
        *progress += 1;
    }
    rig.serve();
    assert!(rig.host.fetches.is_empty());
    rig.host.log.settle(Slot::of(b"a"), b"a", None);
    rig.host.are_fetches_stuck = false;
    rig.serve();
    assert_eq!(rig.read(0), "$-1");
}

/// Client 0 has had `older` refused, and has then written `a`.
fn overtake(older: &str) -> Rig {
    let mut rig = Rig::new();
    rig.host.writes = Writes::Refused("few");
    assert!(rig.ask(older).ends_with("-TRYAGAIN few"));
    rig.host.writes = Writes::Open;
    assert_eq!(rig.ask("SET a new"), "+OK");
    rig
}

#[test]
fn an_overtaken_write_is_known_on_any_connection_from_its_address() {
    let mut rig = overtake("SET a old");
    rig.clients
        .set_address(ClientId(2), ([10, 0, 0, 2], 1).into());
    for (client, reply) in [(2, "+OK"), (1, "-UNAVAILABLE"), (1, "+OK")] {
        rig.send(client, "SET a old");
        rig.save();
        assert!(rig.read(client).starts_with(reply), "{client}");
    }
}

#[test]
fn an_overtaken_transaction_does_not_run_when_it_returns() {
    let mut rig = overtake("MULTI;SET a old;EXEC");
    rig.ask("MULTI;SET a old;EXEC");
    assert_eq!(rig.ask("GET a"), "$3 new", "the older write has run last");
}

#[test]
fn nor_does_one_that_was_refused_while_it_was_queued_or_that_another_has_overtaken() {
    let old = "MULTI;INCR {a}n;SET a old;EXEC";
    for newer in ["SET a new", "MULTI;SET a new;EXEC"] {
        let mut rig = Rig::new();
        rig.host.access = Access::TryAgain("no lease");
        assert!(rig.ask(old).contains("-EXECABORT"));
        rig.host.access = Access::Open;
        rig.ask(newer);
        rig.host.access = Access::TryAgain("no lease");
        assert!(rig.ask(old).contains("-EXECABORT"));
        rig.host.access = Access::Open;
        assert!(rig.ask(old).contains("QUEUED -UNAVAILABLE"));
        assert_eq!(rig.ask("MGET a {a}n"), "*2 $3 new $-1");
        assert!(rig.ask(old).ends_with("+OK"), "its client has been told");
    }
}

/// Another client may want just that order (pair F of the guarantees).
#[test]
fn a_pipeline_that_is_sent_again_in_another_order_runs_in_that() {
    let mut rig = Rig::new();
    rig.send(1, "SET a old;SET a new");
    rig.clients.close(ClientId(1));
    rig.ask("SET a new;SET a old");
    assert_eq!(rig.ask("GET a"), "$3 old");
}

/// The second write of each pipeline was still on the network when the first was refused.
#[test]
fn a_refused_write_that_has_been_overtaken_is_not_run_when_it_returns() {
    for (second, is_overtaken) in [("SET a new", true), ("SET {a}b 1", false), ("GET a", false)] {
        let mut rig = Rig::new();
        rig.host.writes = Writes::Refused("few");
        assert_eq!(rig.ask("SET a old"), "-TRYAGAIN few");
        rig.host.writes = Writes::Open;
        assert!(!rig.ask(second).starts_with('-'));
        let reply = rig.ask("SET a old");
        if is_overtaken {
            assert!(reply.starts_with("-UNAVAILABLE"), "{reply}");
            assert_eq!(rig.ask("GET a"), "$3 new");
            assert_eq!(rig.ask("SET a old"), "+OK", "its client has been told");
        }
        assert_eq!(rig.ask("GET a"), "$3 old");
    }
}
