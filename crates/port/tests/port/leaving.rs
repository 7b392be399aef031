//! Connections that have registered much, and end together. The memory that a turn frees is the
//! measure of its work.

use crate::rig::{Rig, encode};
use allocation_counter::measure;
use scatterback_commands::Config;
use scatterback_protocol::door::Socket;
use scatterback_protocol::machine::{ClientId, ClientPort};

const CLIENTS: std::ops::Range<usize> = 1..11;
const KEYS: usize = 10_000;

fn register(rig: &mut Rig, client: usize, command: &str, last: Option<&str>) {
    let keys = (0..KEYS).map(|key| format!("{{t}}{client}:{key}"));
    let args = [command.into()].into_iter().chain(keys);
    let args: Vec<_> = args.chain(last.map(String::from)).collect();
    rig.clients.open(ClientId(client));
    rig.send_bytes(client, &encode(&args));
}

#[test]
fn what_closed_connections_had_registered_is_forgotten_over_many_turns() {
    for (command, last) in [("WATCH", None), ("BLPOP", Some("0")), ("SSUBSCRIBE", None)] {
        let mut rig = Rig::new();
        let taken = measure(|| {
            for client in CLIENTS {
                register(&mut rig, client, command, last);
                assert!(!rig.read(client).starts_with('-'));
            }
        });
        let first_turn = measure(|| {
            CLIENTS.for_each(|client| rig.clients.close(ClientId(client)));
            rig.clients.serve(rig.clock, &mut rig.host);
        });
        let later_turns = measure(|| _ = rig.serve());
        let [taken, first, later] = [taken, first_turn, later_turns].map(|it| it.count_current);
        assert!(-first < taken / 3, "{command}: {first} of {taken} at once");
        assert!(taken + first + later < taken / 100, "{command}: much stays");
    }
}

#[test]
fn a_queued_transaction_is_freed_in_a_few_steps() {
    let mut rig = Rig::new();
    rig.send(1, "MULTI");
    rig.send(1, &["EXISTS k k k"; KEYS].join(";"));
    let closing = measure(|| rig.clients.close(ClientId(1)));
    assert!(-closing.count_current < 100, "{closing:?}");
}

#[test]
fn a_new_connection_with_the_same_id_has_only_its_own_subscriptions_and_waits() {
    let mut rig = Rig::new();
    register(&mut rig, 1, "SSUBSCRIBE", None);
    register(&mut rig, 2, "BLPOP", Some("0"));
    rig.send(3, "BLPOP {t}2:0 0");
    [1, 2]
        .into_iter()
        .for_each(|it| rig.clients.open(ClientId(it)));
    rig.clients
        .receive(ClientId(1), b"SSUBSCRIBE {t}1:9999\r\n");
    rig.clients.receive(ClientId(2), b"BLPOP {t}2:0 0\r\n");
    rig.send(0, "SPUBLISH {t}1:9998 lost; RPUSH {t}2:0 a");
    rig.ask("SPUBLISH {t}1:9999 kept; RPUSH {t}2:0 b");
    let heard = rig.read(1);
    assert!(
        heard.ends_with("kept") && !heard.contains("lost"),
        "{heard}"
    );
    assert!(rig.read(3).ends_with('a') && rig.read(2).ends_with('b'));
}

#[test]
fn the_keys_that_clients_wait_for_count_against_the_limit_on_buffers() {
    let mut rig = Rig::with(Config {
        buffer_bytes_max: 16 << 20,
        ..Config::default()
    });
    let used = measure(|| CLIENTS.for_each(|it| register(&mut rig, it, "BLPOP", Some("0"))));
    assert!(used.bytes_current < 20 << 20, "{used:?}");
}

/// The socket is reset while an earlier reply is unsaved, so no look can tell any more.
#[test]
fn a_late_write_that_is_held_after_a_reset_does_not_keep_the_driver_busy() {
    let mut rig = Rig::new();
    rig.send(1, "SET a 1");
    rig.wait_ms(100);
    rig.clients.receive(ClientId(1), b"SET a 2\r\n");
    rig.show(1, Socket::Reset);
    rig.clock.now = rig.clock.now + std::time::Duration::from_millis(100);
    rig.send(0, "SET a 3");
    rig.look();
    rig.clients.advance(ClientId(1), 0);
    assert_eq!(rig.clients.next_ready(), None);
}

#[test]
#[should_panic(expected = "closed subscribers are counted")]
fn limit_subscribers_are_counted_for_some_turns_after_many_have_closed() {
    let mut rig = Rig::new();
    CLIENTS.for_each(|client| register(&mut rig, client, "SSUBSCRIBE", None));
    assert_eq!(rig.ask("SPUBLISH {t}1:9999 hello"), ":1");
    CLIENTS.for_each(|client| rig.clients.close(ClientId(client)));
    assert_eq!(
        rig.ask("SPUBLISH {t}1:9999 hello"),
        ":0",
        "closed subscribers are counted"
    );
}
