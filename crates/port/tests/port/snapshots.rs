//! `CAPTURE`, as `scatterback snapshot` uses it.

use crate::rig::Rig;
use scatterback_log::SlotState;
use scatterback_protocol::SlotRange;

#[test]
fn an_earlier_release_is_refused_since_its_snapshot_could_be_torn() {
    for request in ["0", "CHANGES 0 0 0 8191"] {
        let reply = Rig::new().ask(&format!("CAPTURE k {request}"));
        assert!(reply.starts_with("-ERR"), "{request}: {reply}");
    }
}

#[test]
fn a_snapshot_gets_what_is_saved_and_waits_for_nothing_else() {
    let mut rig = Rig::new();
    let follow = format!("CAPTURE k FOLLOW {} 0 0 16383", rig.host.myself.log);
    rig.ask(&follow);
    rig.ask("SET k first; SET {k}gone second");
    rig.send(
        0,
        "SET k doubtful; APPEND k doubtful; DEL {k}gone; SET {k}new doubtful",
    );
    for request in ["CAPTURE k 0 RAW", &follow] {
        rig.send(1, request);
        let reply = rig.read(1);
        let counts = ["first", "second", "doubtful"].map(|it| reply.matches(it).count());
        assert_eq!(counts, [1, 1, 0], "{request}: {reply}");
    }
    rig.save();
    rig.send(1, &follow);
    assert!(rig.read(1).contains("doubtful"));
}

#[test]
fn a_hold_hides_later_writes_from_everybody_until_it_is_ended() {
    let mut rig = Rig::new();
    rig.ask("SET k old");
    rig.send(3, "CAPTURE k STILL 500");
    let first = rig.read(3);
    assert_eq!(rig.ask("SET k new"), "");
    rig.send(1, "GET k");
    assert!(rig.read(1).ends_with("old"));
    rig.send(3, "CAPTURE k STILL 0");
    assert_eq!((rig.read(3), &*rig.read(0)), (first, "+OK"));
}

#[test]
fn no_reader_can_prolong_a_hold_or_begin_the_next_at_once() {
    let mut rig = Rig::new();
    rig.send(3, "CAPTURE k STILL 99999999999");
    assert_eq!(rig.ask("SET k 1"), "");
    for _ in 0..9 {
        rig.wait_ms(100);
        rig.send(3, "CAPTURE k STILL 800");
    }
    assert_eq!(rig.read(0), "+OK");
    assert_eq!(rig.ask("SET k 2"), "+OK");
}

#[test]
#[should_panic(expected = "the snapshot waits")]
fn known_bug_a_snapshot_waits_for_an_unsaved_write_from_during_a_replay() {
    let is_answered = |state| {
        let mut rig = Rig::new();
        rig.ask("SET k first");
        rig.host.log.set_state(SlotRange::ALL, state);
        rig.send(0, "SET k doubtful");
        rig.host.log.set_state(SlotRange::ALL, SlotState::Owned);
        rig.send(1, "CAPTURE k 0 RAW");
        rig.wait_ms(1000);
        rig.read(1).contains("first")
    };
    assert!(is_answered(SlotState::Owned));
    assert!(is_answered(SlotState::Replaying), "the snapshot waits");
}

#[test]
fn parts_that_are_restored_apart_are_compared_until_one_cut_has_all_slots() {
    let rig = &mut Rig::new();
    for (part, answer) in [
        ("first 0 99", "+OK"),
        ("second 100 16383", "-MIXEDCUTS"),
        ("first 200 16383", "+OK"),
        ("second 0 199", "-MIXEDCUTS"),
        ("first 100 199", "+OK"),
        ("first 100 199", "+OK"),
        ("second 0 99", "+OK"),
        ("third 0 199", "+OK"),
        ("second 200 299", "-MIXEDCUTS"),
        ("second 200 299 ANYWAY", "+OK"),
        ("second 300 399", "+OK"),
        ("second 9 8", "-ERR"),
        ("second 0 16384", "-ERR"),
    ] {
        let reply = rig.ask(&format!("RESTOREPART {{t}} {part}"));
        assert!(reply.starts_with(answer), "{part}: {reply}");
        rig.recover();
    }
    assert_eq!(rig.ask("DBSIZE"), ":0");
}
