//! What a master does for the stamped writes of a proxy that are repeated, or that follow others
//! (rule: no-late-writes). The tests play the proxy, whose clock is the node's.

use crate::late::{expiring_stamp, forward, rig};
use crate::rig::Rig;
use scatterback_protocol::Time;
use scatterback_protocol::stamp::Stamp;

/// The stamp for the next attempt, after a look that finds the client still there.
fn repeat(rig: &Rig, first: Stamp) -> Stamp {
    let sent = rig.clock.now;
    Stamp {
        seen: sent,
        sent,
        date: first.sent,
        is_repeat: true,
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
        seen: Time::NEVER,
        ..crate::late::UNDATED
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
        seen: Time::NEVER,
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
