//! Pops of several keys, of which one has more than is offered, but too little for both.

use crate::blocking::{offered, wait_at, with_queues};

#[test]
fn a_pop_of_several_elements_does_not_pass_over_a_key_that_has_more_than_is_offered() {
    let read = |count| format!("XREADGROUP GROUP g c COUNT {count} BLOCK 0 NOACK STREAMS");
    let (one, ten) = (format!("{} q >", read(1)), read(10));
    for (first, later, give) in [
        ("BLPOP q 0", "BLMPOP 0 2 q {q}2 LEFT COUNT 10", "RPUSH @ #"),
        (
            "BZPOPMIN q 0",
            "BZMPOP 0 2 q {q}2 MIN COUNT 10",
            "ZADD @ 1 #",
        ),
        (&one, &format!("{ten} q {{q}}2 > >"), "XADD @ * f #"),
        (&one, &format!("{ten} {{q}}2 q > >"), "XADD @ * f #"),
    ] {
        let mut rig = with_queues();
        if give.starts_with("XADD") {
            rig.ask("XGROUP CREATE q g $ MKSTREAM;XGROUP CREATE {q}2 g $ MKSTREAM");
        }
        wait_at(&mut rig, 1, 1, first);
        let jobs = [("q", "early"), ("q", "urgent"), ("{q}2", "bulk")]
            .map(|(key, job)| give.replace('@', key).replace('#', job));
        rig.ask(&format!("MULTI;{};EXEC", jobs.join(";")));
        assert_eq!(offered(&mut rig, 1..=1), [1]);
        rig.send(2, later);
        rig.save();
        assert_eq!(rig.read(2), "", "{later}");
        wait_at(&mut rig, 1, 1, first);
        assert!(rig.read(1).contains("early"), "{first}");
        rig.save();
        assert!(rig.read(2).contains("urgent"), "{later}");
    }
}

#[test]
fn a_pop_that_waits_for_an_offer_of_one_key_leaves_its_other_key_to_those_behind_it() {
    let mut rig = with_queues();
    wait_at(&mut rig, 1, 1, "BLPOP q 0");
    rig.ask("RPUSH q a b");
    assert_eq!(offered(&mut rig, 1..=1), [1]);
    rig.send(2, "BLMPOP 0 2 q {q}2 LEFT COUNT 10");
    rig.send(3, "BLPOP {q}2 0");
    rig.ask("RPUSH {q}2 bulk");
    wait_at(&mut rig, 1, 1, "BLPOP q 0");
    rig.save();
    assert!(rig.read(2).ends_with("$1 b"));
    assert!(rig.read(3).ends_with("bulk"));
}
