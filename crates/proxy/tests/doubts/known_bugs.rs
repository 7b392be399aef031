//! Expected failures, in which a real client port answers every request.

use super::{LONG_TIMEOUT, RUN, Rig};

/// The manual says that a change of the protocol aborts a watched transaction.
#[test]
#[should_panic(expected = "the transaction has run")]
fn known_bug_a_watch_across_slots_outlives_hello_3() {
    let has_run = |keys: &str| {
        let rig = Rig::with_trades(LONG_TIMEOUT, |_, _| RUN.into());
        let mut client = rig.connect();
        assert_eq!(client.ask(&format!("WATCH {keys}"), 1), "+OK");
        assert!(client.ask("HELLO 3", 1).starts_with('%'));
        client.ask("MULTI;SET a 1;EXEC", 3).ends_with("*1 +OK")
    };
    assert!(!has_run("a"));
    assert!(!has_run("a b"), "the transaction has run");
}
