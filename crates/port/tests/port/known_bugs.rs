//! Expected failures. Each sets the scene of a known issue, and ends by asserting the right behaviour.

use crate::holding::{refuse_a_loader, restore};
use crate::rig::{Rig, encode};

#[test]
#[should_panic(expected = "the healthy key has waited for over a second")]
fn known_bug_a_healthy_key_waits_behind_one_that_is_being_recovered() {
    let mut rig = Rig::new();
    restore(&mut rig, None);
    assert_eq!(rig.ask("SET healthy v;GET healthy"), "+OK $1 v");
    rig.send(0, "GET old;GET healthy");
    rig.wait_ms(1000);
    let in_time = rig.read(0);
    rig.wait_ms(1000);
    assert!((in_time.clone() + &rig.read(0)).ends_with("$1 v"));
    assert!(
        in_time.ends_with("$1 v"),
        "the healthy key has waited for over a second"
    );
}

#[test]
#[should_panic(expected = "the write stays")]
fn known_bug_a_write_during_a_replay_cannot_be_dropped() {
    let (mut rig, slots) = (Rig::new(), scatterback_protocol::SlotRange::ALL);
    (rig.host.log).set_state(slots, scatterback_log::SlotState::Replaying);
    rig.send(0, "SET k v");
    assert!(
        scatterback_log::drop_unsaved(&mut rig.host.log),
        "the write stays"
    );
}

/// The loader keeps its socket full, and reads every reply.
#[test]
#[should_panic(expected = "the loader is still refused")]
fn known_bug_a_loader_that_never_pauses_is_refused_long_after_one_tryagain() {
    let (mut rig, batch) = refuse_a_loader();
    let is_served = (0..100).any(|_| {
        rig.wait_ms(100);
        rig.send_bytes(0, &batch);
        rig.save();
        let replies = rig.read(0);
        assert!(!replies.is_empty());
        replies.contains(':')
    });
    assert!(is_served, "the loader is still refused");
}

/// The branch that tells them apart would exceed a value of the log.
#[test]
#[should_panic(expected = "a member within the limit is refused")]
fn known_bug_two_of_the_largest_members_cannot_share_a_score_and_all_but_one_byte() {
    let mut rig = Rig::new();
    let mut add = |key: &str, score: &str, last: char| {
        let member = format!("{}{last}", "m".repeat(1_048_562));
        rig.send_bytes(0, &encode(&["ZADD", key, score, &member]));
        rig.wait_ms(100);
        rig.save();
        rig.read(0)
    };
    assert_eq!([add("a", "0", 'x'), add("b", "0", 'y')], [":1"; 2]);
    let reply = add("a", "0", 'y');
    assert!(reply == ":1" || reply.contains("too large"), "{reply}");
    assert_eq!(reply, ":1", "a member within the limit is refused");
}
