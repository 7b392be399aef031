//! What a master does for the stamped writes of a proxy that are repeated, that follow others, or that finish
//! a transaction (rule: no-late-writes). The tests play the proxy, whose clock is the node's.

use crate::late::{expiring_stamp, forward, rig};
use crate::rig::Rig;
use scatterback_protocol::Time;
use scatterback_protocol::late::{Presence, Sighting, Stamp, Verdict};

/// The stamp for the next attempt, after a look that finds the client still there.
fn repeat(rig: &Rig, first: Stamp) -> Stamp {
    let (mut presence, sent) = (Presence::new(first.sent), rig.clock.now);
    presence.observe(sent, Sighting::default());
    let Verdict::Again(until) = presence.after_late(sent) else {
        panic!("the client is still there");
    };
    Stamp {
        until,
        sent,
        waited: sent - first.sent,
        ..first
    }
}

/// So many writers have each been late twice with this write of `k`. Returns their first stamps.
fn late_twice(rig: &mut Rig, writers: u64, command: &str) -> Vec<Stamp> {
    let stamp = expiring_stamp(rig);
    let firsts = Vec::from_iter((1..=writers).map(|it| Stamp {
        writer: 100 + it,
        ..stamp
    }));
    rig.ask("SET k 0");
    rig.wait_ms(20);
    for &first in &firsts {
        assert!(forward(rig, first.writer, first, command).starts_with("-LATE"));
    }
    rig.wait_ms(1);
    assert_eq!(rig.ask("SET k 0"), "+OK", "a first refusal holds up nobody");
    for &first in &firsts {
        assert!(forward(rig, first.writer, repeat(rig, first), command).starts_with("-LATE"));
    }
    rig.wait_ms(1);
    firsts
}

#[test]
fn a_write_that_was_late_twice_replaces_nothing_that_its_client_writes_after_giving_up() {
    for delay_ms in [5, 12, 50] {
        let mut rig = rig();
        let first = late_twice(&mut rig, 1, "SET k old")[0];
        let stamp = repeat(&rig, first);
        // While the repeat is on its way, the client gives up and writes again.
        rig.wait_ms(5);
        rig.send(0, "SET k new");
        rig.wait_ms(delay_ms);
        forward(&mut rig, first.writer, stamp, "SET k old");
        rig.wait_ms(1);
        rig.save();
        assert_eq!(rig.read(0), "+OK");
        assert_eq!(rig.ask("GET k"), "$3 new", "after {delay_ms} ms");
    }
}

#[test]
fn the_repeats_on_a_hot_key_all_run_in_one_round_while_newer_writes_wait() {
    let mut rig = rig();
    let firsts = late_twice(&mut rig, 8, "INCR k");
    let repeats = Vec::from_iter(firsts.iter().map(|&it| repeat(&rig, it)));
    let fresh = Stamp {
        until: Time::NEVER,
        ..Stamp::default()
    };
    for (count, stamp) in (1..).zip(repeats) {
        rig.wait_ms(1);
        assert!(forward(&mut rig, 1, fresh, "INCR k").starts_with("-TRYAGAIN"));
        assert_eq!(rig.ask("SET {k}other 1"), "+OK");
        assert_eq!(
            forward(&mut rig, stamp.writer, stamp, "INCR k"),
            format!(":{count}")
        );
    }
    assert_eq!(forward(&mut rig, 1, fresh, "INCR k"), ":9");
}

#[test]
fn a_repeat_that_passes_another_still_bars_a_write_that_was_given_up_before_it_was_sent() {
    let mut rig = rig();
    let given_up = expiring_stamp(&mut rig);
    for first in late_twice(&mut rig, 2, "MSET k 1 {k}b new") {
        let (stamp, is_first) = (repeat(&rig, first), first.writer == 101);
        let command = if is_first {
            "MSET k 1 {k}b new"
        } else {
            "SET k 1"
        };
        assert_eq!(forward(&mut rig, first.writer, stamp, command), "+OK");
    }
    rig.wait_ms(50);
    assert!(forward(&mut rig, 1, given_up, "SET {k}b old").starts_with("-LATE"));
}

#[test]
fn a_write_that_follows_a_refused_one_is_refused_too() {
    let mut rig = rig();
    let late = expiring_stamp(&mut rig);
    let following = |rig: &Rig| Stamp {
        until: Time::NEVER,
        follows: Some(rig.clock.now),
        ..late
    };
    rig.ask("SET k 0");
    let stamp = following(&rig);
    assert_eq!(forward(&mut rig, 1, stamp, "INCR k"), ":1");
    assert!(forward(&mut rig, 2, late, "INCR k").starts_with("-LATE"));
    rig.wait_ms(1);
    assert!(forward(&mut rig, 3, stamp, "MULTI;INCR k;EXEC").contains("-TRYAGAIN"));
    rig.wait_ms(1);
    let stamp = following(&rig);
    assert_eq!(forward(&mut rig, 3, stamp, "INCR k"), ":2");
}

/// A part in another slot has run, so a proxy of release 0.3 finishes this one for a client that has given up, and has
/// written `newer` since. Returns the part's reply, and that of the `read`.
fn finish_after(newer: &str, part: &str, read: &str) -> String {
    let mut rig = rig();
    let (stamp, part) = (expiring_stamp(&mut rig), format!("MULTI;{part};EXEC"));
    rig.ask(newer);
    assert!(forward(&mut rig, 1, stamp, &part).contains("-LATE"));
    let reply = forward(
        &mut rig,
        1,
        Stamp {
            finishes: true,
            ..stamp
        },
        &part,
    );
    let reply = reply.strip_prefix("+OK +QUEUED *1 ").unwrap();
    format!("{} {}", reply.split(' ').next().unwrap(), rig.ask(read))
}

#[test]
fn the_rest_of_a_split_transaction_spares_newer_fields_and_members_and_writes_the_others() {
    for (newer, part, read, expected) in [
        ("HSET h f new", "HSET h f old", "HGET h f", ":0 $3 new"),
        (
            "HSET h f new",
            "HMSET h f old g old",
            "HMGET h f g",
            "+OK *2 $3 new $3 old",
        ),
        ("HSET h f new", "HDEL h f", "HGET h f", ":0 $3 new"),
        ("HDEL h f", "HSET h f old", "HGET h f", ":0 $-1"),
        ("SREM s a", "SADD s a b", "SMEMBERS s", ":1 *1 $1 b"),
        (
            "ZADD z 2 a",
            "ZADD z 1 a 2 b",
            "ZMSCORE z a b",
            ":1 *2 $1 2 $1 2",
        ),
        ("ZADD z NX CH 2 a", "ZADD z 1 a", "ZSCORE z a", ":0 $1 1"),
        ("HINCRBY h f 1", "HINCRBY h f 2", "HGET h f", ":3 $1 3"),
    ] {
        assert_eq!(finish_after(newer, part, read), expected, "{part}");
    }
}

#[test]
fn nor_does_it_change_a_key_that_has_been_overwritten() {
    for (newer, part, read, expected) in [
        ("DEL k", "HSET k f old", "EXISTS k", ":0 :0"),
        (
            "DEL k;LPUSH k new",
            "LPUSH k old",
            "LRANGE k 0 -1",
            "-LATE *1 $3 new",
        ),
        ("SET k 5", "INCR k", "GET k", "-LATE $1 5"),
        ("SET k new", "SET k old XX", "GET k", "-LATE $3 new"),
        ("SET k new", "EXPIRE k 1", "TTL k", "-LATE :-1"),
    ] {
        assert_eq!(finish_after(newer, part, read), expected, "{part}");
    }
}
