//! What operators and their tools see of connections and commands.

use crate::rig::{Rig, addr, encode};
use scatterback_protocol::machine::{ClientId, ClientPort};

#[test]
fn connections_are_listed_and_closed() {
    let mut rig = Rig::new();
    rig.clients.set_address(ClientId(1), addr(50));
    rig.send(1, "CLIENT SETNAME worker;SSUBSCRIBE jobs");
    rig.wait_ms(3000);
    assert_eq!(rig.ask("CLIENT LIST").lines().count(), 4);
    let line = rig.ask("CLIENT LIST TYPE pubsub");
    assert!(line.contains("id=2 addr=127.0.0.1:7050 "), "{line}");
    assert!(
        line.contains("name=worker age=3 idle=3 flags=P db=0 sub=0 psub=0 ssub=1"),
        "{line}"
    );
    assert!(rig.ask("CLIENT INFO;PING").ends_with(" tot-cmds=3\n +PONG"));

    assert_eq!(
        rig.ask("CLIENT KILL 127.0.0.1:7050;CLIENT KILL ID 2"),
        "+OK :0"
    );
    assert!(rig.is_closed(1) && !rig.is_closed(2));
    assert_eq!(rig.ask("CLIENT KILL TYPE normal"), ":2");
    assert_eq!(rig.ask("CLIENT KILL ID 1 SKIPME no;PING"), ":1");
    assert!(rig.is_closed(0));
}

#[test]
fn info_counts_commands_keys_and_errors() {
    let mut rig = Rig::new();
    rig.ask("SET a 1 PX 5;SET b x EX 100;SET c 1;GET b;GET none;INCR b");
    rig.wait_ms(10);
    rig.ask("GET a");
    let info = rig.ask("INFO all");
    for line in [
        "keyspace_hits:1 keyspace_misses:2",
        "expired_keys:1",
        "db0:keys=2,expires=1",
        "cmdstat_set:calls=3,",
        "errorstat_ERR:count=1",
    ] {
        assert!(info.contains(line), "{line} is not in {info}");
    }
}

#[test]
fn a_subscriber_that_does_not_read_is_closed_and_its_subscriptions_end() {
    let mut rig = Rig::new();
    rig.send(1, "SSUBSCRIBE k");
    rig.send(2, "SSUBSCRIBE k");
    let publish = encode(&["SPUBLISH", "k", &"x".repeat(1 << 20)]);
    for _ in 0..40 {
        rig.send_bytes(0, &publish);
        rig.discard_output(2);
    }
    assert!(rig.is_closed(1) && !rig.is_closed(2));
    rig.clients.close(ClientId(1));
    rig.read(0);
    assert_eq!(rig.ask("SPUBLISH k last"), ":1");
}

#[test]
fn a_slots_keys_are_counted_and_listed_unless_that_takes_long() {
    let (mut rig, slot) = (Rig::new(), scatterback_protocol::Slot::of(b"t"));
    let list =
        |count| format!("CLUSTER COUNTKEYSINSLOT {slot}; CLUSTER GETKEYSINSLOT {slot} {count}");
    rig.ask("SET {t}a 1; SET {t}b 1; DEL {t}b; SET elsewhere 1");
    assert_eq!(rig.ask(&list(9)), ":1 *1 $4 {t}a");
    assert_eq!(rig.ask(&list(0)), ":1 *0");
    for batch in 0..200 {
        let pairs = String::from_iter((0..1000).map(|it| format!(" {{t}}{batch}:{it} 1")));
        rig.ask(&format!("MSET{pairs}"));
    }
    assert!(rig.ask(&list(15_000)).starts_with(":200001 *15000 "));
    assert!(rig.ask(&list(200_000)).starts_with(":200001 -ERR"));
}

#[test]
fn hot_keys_large_keys_and_busy_clients_are_found_and_then_fade() {
    let mut rig = Rig::new();
    rig.clients.set_address(ClientId(1), addr(50));
    rig.ask("SET hot 1;SET cold 1");
    rig.send(1, &["GET hot"; 20].join(";"));
    let frequencies = "OBJECT FREQ hot;OBJECT FREQ cold;OBJECT FREQ none";
    assert_eq!(rig.ask(frequencies), ":21 :1 $-1");
    rig.send_bytes(
        0,
        &encode(&["SET", "large", &"x".repeat(100_000), "EX", "30"]),
    );
    rig.save();
    rig.read(0);
    let mut first_after = |ms| {
        rig.wait_ms(ms);
        rig.serve();
        let all = rig.clients.culprits();
        let lists = [all.hot_keys, all.large_keys, all.busy_clients];
        lists.map(|it| it.first().map(|it| it.name.to_string()).unwrap_or_default())
    };
    assert_eq!(first_after(1000), ["hot", "large", "127.0.0.1:7050"]);
    assert_eq!(first_after(120_000), ["", "cold", ""]);
    assert_eq!(rig.ask(frequencies), ":5 :0 $-1");
}

#[test]
fn a_monitor_that_does_not_read_is_closed_and_holds_up_nobody() {
    let mut rig = Rig::new();
    rig.send(1, "MONITOR");
    rig.send(2, "MONITOR");
    rig.send(0, "AUTH me secret");
    let lines = rig.read(2);
    assert!(
        lines.contains(r#" "AUTH" "(redacted)" "(redacted)""#),
        "{lines}"
    );
    let (word, reply) = ("x".repeat(1000), format!("$1000 {}", "x".repeat(1000)));
    for _ in 0..20_000 {
        rig.read(0);
        rig.send_bytes(0, &encode(&["ECHO", &word]));
        assert_eq!(rig.read(0), reply);
        assert!(rig.read(2).ends_with("x... (744 more bytes)\""));
    }
    assert!(rig.is_closed(1) && !rig.is_closed(2));
    rig.send(2, "RESET");
    rig.ask("PING");
    assert_eq!(rig.read(2), "+RESET");
}
