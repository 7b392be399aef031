//! What else an accepted loss can take: the origin of a copy, a receipt, or the base of a patch.

use crate::rig::{Rig, START_MS};
use crate::torn::{large_hash, lose, lose_copies, write};
use scatterback_commands::Access;
use scatterback_format::entry::Encoded;
use scatterback_keyspace::check::{Checked, LossCheck};
use scatterback_log::Gap;
use scatterback_protocol::machine::{ClientId, ClientPort};
use scatterback_protocol::map::MapChange;
use scatterback_protocol::{Slot, SlotRange};

/// Has the map say that this key's slot has had a loss.
fn announce_loss(rig: &mut Rig, key: &str) {
    let first = Slot::of(key.as_bytes());
    let loss = MapChange::Losses(
        0,
        vec![SlotRange { first, last: first }],
        Some(rig.clock.wall_ms),
    );
    rig.host.map.as_mut().unwrap().apply(loss);
}

/// Runs a request across slots, whose home is this key's slot.
fn trade(rig: &mut Rig, home: &str, request: &str) {
    let mut reply = rig.ask(&format!("ACROSS {} {request}", Slot::of(home.as_bytes())));
    for _ in 0..20 {
        rig.wait_ms(5);
        rig.save();
        reply += &rig.read(0);
    }
    assert!(
        !reply.is_empty() && !reply.contains('-'),
        "{request}: {reply}"
    );
}

#[test]
fn a_value_is_withheld_wherever_its_half_of_a_trade_has_been_taken() {
    for (before, write, copy) in [
        ("PING", "HSET {old} sword 1", "RENAME {old} @"),
        (
            &large_hash("{old}"),
            "HSET {old} sword 1",
            "RENAMENX {old} @",
        ),
        ("PING", "HSET {old} sword 1", "COPY {old} @"),
        ("PING", "RPUSH {old} sword", "LMOVE {old} @ LEFT LEFT"),
        ("PING", "RPUSH {old} sword", "SORT {old} ALPHA STORE @"),
        ("PING", "SADD {old} sword", "SMOVE {old} @ sword"),
        ("PING", "SADD {old} sword", "SUNIONSTORE @ {old}"),
        ("PING", "ZADD {old} 1 sword", "ZRANGESTORE @ {old} 0 1"),
        ("PING", "ZADD {old} 1 sword", "ZUNIONSTORE @ 1 {old}"),
        ("PING", "SETBIT {old} 1 1", "BITOP OR @ {old}"),
        ("PING", "PFADD {old} sword", "PFMERGE @ {old}"),
    ] {
        for new in ["{old}new", "{new}"] {
            let (rig, words) = (&mut Rig::new(), write.split(' ').count());
            rig.ask(before);
            trade(rig, "coins", &format!("EXEC {words} {write} 3 SET coins 0"));
            match new {
                "{new}" => trade(rig, new, &format!("CALL {}", copy.replace('@', new))),
                _ => drop(rig.ask(&copy.replace('@', new))),
            }
            assert_eq!(rig.ask(&format!("EXISTS {new}")), ":1", "{copy}");
            announce_loss(rig, "coins");
            let reply = rig.ask(&format!("TYPE {new}"));
            assert!(reply.starts_with("-TORN"), "{copy}, {new}: {reply}");
        }
    }
}

#[test]
fn a_request_whose_receipt_may_be_lost_does_not_run_again() {
    let rig = &mut Rig::new();
    let once = |seq, acked, sent_ms, key| format!("ONCE me {seq} {acked} {sent_ms} INCR {key}");
    assert_eq!(rig.ask(&once(1, "0", START_MS, "{t}")), ":1");
    lose_copies(rig, |key| key != b"{t}");
    rig.wait_ms(100);
    announce_loss(rig, "{t}");
    for new in [2, 3] {
        for acked in ["0", "SETTLE"] {
            let reply = rig.ask(&once(1, acked, START_MS, "{t}"));
            assert!(reply.starts_with("-FORGOTTEN"), "{reply}");
        }
        assert_eq!(
            rig.ask(&once(new, "0", START_MS + 101, "{t}")),
            format!(":{new}")
        );
    }
    assert_eq!(rig.ask(&once(1, "0", START_MS, "elsewhere")), ":1");
}

/// Makes two small changes to a hash, and loses the record of the first.
fn lose_a_patch(lost: &str, intact: &str) -> Rig {
    let mut rig = Rig::new();
    rig.ask(&format!(
        "HSET {{t}} gold 100 story {} gems 100",
        "s".repeat(900)
    ));
    let record = write(&mut rig, lost);
    assert!(write(&mut rig, intact).len() < 200);
    lose(&mut rig, record);
    rig
}

#[test]
fn a_patch_survives_if_it_overwrites_what_was_lost() {
    let mut rig = lose_a_patch("HSET {t} gold 101", "HSET {t} gold 102 gems 7");
    assert_eq!(rig.ask("HMGET {t} gold gems"), "*2 $3 102 $1 7");
}

#[test]
fn otherwise_it_has_the_older_value_withheld() {
    let mut rig = lose_a_patch("HSET {t} gold 101", "HSET {t} gems 7");
    assert!(rig.ask("HGET {t} gems").starts_with("-TORN"));
    assert_eq!(
        rig.ask("RENAME {t} {t};HMGET {t} gold gems"),
        "+OK *2 $3 100 $3 100"
    );
}

/// Writes are refused, so the check can withhold nothing.
#[test]
fn a_value_that_the_check_will_withhold_is_not_served_before() {
    let rig = &mut Rig::new();
    rig.ask(&format!(
        "HSET {{t}} gold 1 story {} gems 1",
        "s".repeat(900)
    ));
    rig.ask("SET {t}sound 1;SET {t}gold 0;SET {t}voucher 1");
    let lost = write(
        rig,
        "HSET {t} gold 2;MULTI;DEL {t}voucher;INCR {t}gold;EXEC",
    );
    rig.ask("HSET {t} gems 7");
    let tombstone = rig.host.log.export_key(Slot::of(b"t"), b"{t}voucher");
    rig.saved.extend(tombstone.unwrap().to_vec());
    let final_above = rig.host.log.last_seq();
    rig.saved.drain(lost);
    rig.recover();
    rig.host.log.skip_past(final_above);
    rig.wait_ms(1);
    for key in [&b"{t}"[..], b"{t}gold", b"{t}sound"] {
        let entry = rig
            .host
            .log
            .export_key(Slot::of(key), key)
            .unwrap()
            .to_vec();
        (rig.host.log).settle(Slot::of(key), key, Encoded::parse(&entry).ok());
    }
    rig.host.log.set_gaps(vec![(SlotRange::ALL, Gap::Accepted)]);
    rig.host.access = Access::Restoring {
        final_above,
        blocked: None,
        progress: 0,
    };
    let read = |rig: &mut Rig, first: usize| {
        let reads = ["HGET {t} gems", "GET {t}gold", "GET {t}sound"];
        Vec::from_iter((first..).zip(reads).map(|(client, it)| {
            rig.clients.open(ClientId(client));
            rig.send(client, it);
            rig.save();
            rig.read(client)
        }))
    };
    assert_eq!(read(rig, 7), ["$1 1", "$1 0", "$1 1"], "a later log's keys");
    rig.host.log.outdated.lost_up_to = final_above;
    assert_eq!(read(rig, 10)[..2], [""; 2]);
    let (mut check, mut work) = (LossCheck::new(SlotRange::ALL), usize::MAX);
    let (level, log) = (
        rig.host.map.as_ref().unwrap().feature_level,
        &mut rig.host.log,
    );
    let checked = check.advance(log, final_above, level, false, &mut work, |_, _| {});
    assert_eq!(checked, Checked::Waiting);
    assert_eq!(read(rig, 4), ["", "", "$1 1"]);
}
