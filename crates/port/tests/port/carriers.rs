//! Writes that can take old data past a flush.

use crate::rig::Rig;
use scatterback_protocol::Slot;
use scatterback_protocol::machine::{ClientId, ClientPort};

const CARRIERS: [&str; 7] = [
    "EVAL \"for i = 1, 2e5 do end return redis.call('COPY', 'k', '{k}2')\" 1 k",
    "RENAME k {k}2",
    "COPY k {k}2",
    "MULTI;COPY k {k}2;EXEC",
    "EVAL \"return redis.call('SET', '{k}2', redis.call('GET', 'k'))\" 0",
    "ACROSS 7629 CALL COPY k far",
    "ACROSS 7629 CALL COPY far k REPLACE",
];

fn rig() -> Rig {
    let mut rig = Rig::new();
    rig.ask("SET k old;SET far old");
    rig.wait_ms(1000);
    rig
}

fn age_us(rig: &mut Rig, wait_ms: u64) -> u64 {
    rig.send(1, &format!("INSLOTS 0 16383 CARRIERS {wait_ms}"));
    rig.save();
    rig.read(1)[1..].parse().unwrap()
}

fn run(rig: &mut Rig, request: &str) -> String {
    let first = rig.ask(request);
    rig.wait_ms(10);
    rig.save();
    first + &rig.read(0)
}

#[test]
fn a_master_says_when_the_last_may_have_run() {
    for request in CARRIERS {
        let rig = &mut rig();
        assert!(!run(rig, request).contains('-'), "{request}");
        assert!(age_us(rig, 0) <= 10_000, "{request}");
    }
    let rig = &mut rig();
    run(rig, "APPEND k 1;MGET k {k}2;FLUSHALL");
    assert!(age_us(rig, 0) >= 1_000_000);
    rig.host.inherited_until = rig.clock.now;
    assert_eq!(age_us(rig, 0), 0);
}

#[test]
fn they_wait_until_they_are_let_go_or_for_the_time_given_and_other_writes_do_not() {
    for (request, is_let_go) in CARRIERS
        .into_iter()
        .flat_map(|it| [(it, false), (it, true)])
    {
        let rig = &mut rig();
        age_us(rig, 500);
        run(rig, request);
        rig.send(2, "SET other 1");
        rig.save();
        assert_eq!(rig.read(2), "+OK");
        rig.wait_ms(if is_let_go { 0 } else { 489 });
        assert!(age_us(rig, u64::from(!is_let_go)) >= 1_000_000, "{request}");
        rig.wait_ms(5);
        rig.save();
        assert!(
            !rig.read(0).contains('-') && age_us(rig, 0) <= 5000,
            "{request}"
        );
    }
}

#[test]
fn to_ask_without_a_time_lets_none_go() {
    let rig = &mut rig();
    age_us(rig, 500);
    assert_eq!(rig.ask("INSLOTS 0 16383 CARRIERS"), ":1000000");
    assert_eq!(run(rig, CARRIERS[1]), "");
}

#[test]
#[should_panic(expected = "old data is left")]
fn known_bug_a_direct_flush_leaves_what_is_moved_into_a_key_that_it_has_passed() {
    let rig = &mut Rig::new();
    flush_half(rig);
    let moves = Vec::from_iter((0..200).map(|key| format!("RENAME {{k}}{key} {{k}}new{key}")));
    rig.send(2, &moves.join(";"));
    rig.save();
    assert_eq!(rig.read(1), "+OK");
    assert!(rig.ask("DBSIZE") == ":0", "old data is left");
}

/// The driver has yet to read the goodbye, and so tells of no later poll.
#[test]
#[should_panic(expected = "a confirmed write is deleted")]
fn known_bug_a_direct_flush_goes_on_while_its_goodbye_is_unread() {
    let rig = &mut Rig::new();
    rig.clients.note_tls(ClientId(1));
    flush_half(rig);
    rig.clock.now = rig.clock.now + std::time::Duration::from_millis(1);
    let writes = String::from_iter((0..200).map(|key| format!("SET {{k}}{key} new\r\n")));
    rig.clients.receive(ClientId(2), writes.as_bytes());
    for _ in 0..100 {
        rig.clients.serve(rig.clock, &mut rig.host);
    }
    rig.hang_up(1, false);
    rig.serve();
    rig.save();
    assert_eq!(rig.read(2), ["+OK"; 200].join(" "));
    let keys = String::from_iter((0..200).map(|key| format!(" {{k}}{key}")));
    assert!(
        rig.ask(&format!("EXISTS{keys}")) == ":200",
        "a confirmed write is deleted"
    );
}

/// Client 1's flush is then under way.
fn flush_half(rig: &mut Rig) {
    const KEYS: u64 = 20_000;
    for key in 0..KEYS {
        rig.tick();
        rig.ask(&format!("SET {{k}}{key} old"));
    }
    rig.wait_ms(100);
    rig.clients.receive(ClientId(1), b"FLUSHALL\r\n");
    while rig.host.log.key_count(Slot::of(b"k")) > KEYS / 2 {
        rig.turn();
    }
}
