//! Expected failures. Each sets the scene of a known issue, and ends by asserting the right behaviour.

use crate::holding::restore;
use crate::rig::Rig;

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
