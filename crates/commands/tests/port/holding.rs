//! Requests that cannot be answered yet.

use crate::rig::{Rig, catching};
use scatterback_commands::{Access, Writes};
use scatterback_probes::Mutant;
use scatterback_protocol::machine::{ClientId, ClientPort};

const TRY_AGAIN: &str = "-TRYAGAIN slot 15495 is not ready yet";

fn restore(rig: &mut Rig, blocked: Option<&'static str>) {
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
fn a_held_request_keeps_no_other_waiting_for_more_than_100_ms() {
    let mut rig = Rig::new();
    rig.host.access = Access::Wait;
    rig.send(0, "GET a");
    rig.wait_ms(500);
    rig.send(0, "GET a; PING; GET a");
    rig.wait_ms(60);
    rig.send(0, "GET a");
    rig.wait_ms(39);
    assert_eq!(rig.read(0), "");
    rig.wait_ms(1);
    assert_eq!(
        rig.read(0),
        format!("{TRY_AGAIN} {TRY_AGAIN} +PONG {TRY_AGAIN}")
    );
    rig.wait_ms(1000);
    rig.host.access = Access::Open;
    rig.serve();
    assert_eq!(rig.read(0), "$-1");
}

#[test]
fn a_client_may_ask_not_to_be_held() {
    let mut rig = Rig::new();
    rig.host.access = Access::Wait;
    assert_eq!(
        rig.ask("CLIENT NO-HOLD ON; GET a"),
        format!("+OK {TRY_AGAIN}")
    );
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
