//! The undated writes of clients that have closed at once, at a master that cannot remember what has come
//! since (rule: no-late-writes).

use crate::late::{expiring_stamp, forward, rig};
use crate::rig::{Rig, encode};
use scatterback_protocol::stamp::{Stamp, Undated};

/// Returns the stamp of a client that has closed before the `newer` write.
fn forget(newer: &str) -> (Rig, Stamp) {
    let mut rig = rig();
    rig.ask("SET other first");
    rig.wait_ms(5);
    let stamp = Stamp {
        writer: 1 << 60,
        undated: Some(Undated::ClosedAtOnce),
        ..expiring_stamp(&mut rig)
    };
    rig.ask(newer);
    assert!(forward(&mut rig, 1, stamp, "SET k old").starts_with("-LATE"));
    write_much(&mut rig);
    (rig, stamp)
}

pub fn write_much(rig: &mut Rig) {
    let pairs = String::from_iter((0..1000).map(|it| format!(" {{x}}{it} 1")));
    (0..140).for_each(|_| assert_eq!(rig.ask(&format!("MSET{pairs}")), "+OK"));
}

#[test]
fn a_write_that_yields_replaces_no_value_that_the_master_has_forgotten() {
    let (mut rig, stamp) = forget("SET k new");
    assert!(forward(&mut rig, 2, stamp, "SET k old").starts_with("-LATE"));
    assert!(forward(&mut rig, 3, stamp, "DEL k").starts_with("-LATE"));
    assert_eq!(rig.ask("GET k"), "$3 new");
    for (seq, uncontested) in (4..).zip(["SET absent 1", "SET {absent}2 1"]) {
        assert_eq!(forward(&mut rig, seq, stamp, uncontested), "+OK");
    }
}

#[test]
fn a_flush_that_leaves_a_key_does_not_say_ok_whether_or_not_its_write_is_remembered() {
    for is_remembered in [false, true] {
        let (mut rig, stamp) = forget("SET k new");
        is_remembered.then(|| rig.ask("SET k new"));
        rig.wait_ms(20);
        let mut words = ["INSLOTS", "0", "16383", "YIELD", "", "FLUSHALL"].map(Vec::from);
        stamp.encode(|bytes| words[4].extend(bytes));
        // A proxy names itself on the link of its flushes.
        rig.send(1, "CLIENT FENCE 10000000-0 1 1");
        rig.send_bytes(1, &encode(&words));
        rig.save();
        assert!(rig.read(1).contains("some keys are left"));
        assert_eq!(rig.ask("GET k"), "$3 new");
    }
}

#[test]
fn it_does_not_yield_to_forgotten_writes_of_its_own_door() {
    let mut rig = rig();
    let stamp = Stamp {
        writer: 1 << 60,
        undated: Some(Undated::ClosedAtOnce),
        ..expiring_stamp(&mut rig)
    };
    let pairs = String::from_iter((0..1000).map(|it| format!(" {{x}}{it} 1")));
    for seq in 1..=140 {
        assert_eq!(
            forward(&mut rig, seq, stamp, &format!("MSET{pairs}")),
            "+OK"
        );
    }
}

#[test]
fn an_unread_push_is_not_dropped_for_a_trim_that_has_removed_nothing() {
    let (mut rig, stamp) = forget("SET k new");
    assert_eq!(rig.ask("RPUSH q a"), ":1");
    assert_eq!(forward(&mut rig, 2, stamp, "RPUSH q b"), ":2");
    assert_eq!(rig.ask("LTRIM q 0 99"), "+OK");
    let reply = forward(&mut rig, 3, stamp, "RPUSH q c");
    assert_eq!(reply, ":3", "the push is dropped");
}
