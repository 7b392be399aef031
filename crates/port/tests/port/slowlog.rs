//! `SLOWLOG`.

use crate::rig::{Rig, encode};
use scatterback_commands::Access;

#[test]
fn a_held_request_is_logged_with_its_wait_and_its_arguments() {
    let mut rig = Rig::new();
    for ms in [9, 30] {
        rig.host.access = Access::Wait;
        rig.send(1, "SET a secret");
        rig.wait_ms(ms);
        rig.host.access = Access::Open;
        rig.serve();
    }
    rig.save();
    assert_eq!(rig.ask("GET a; SLOWLOG LEN"), "$6 secret :1");
    let entries = rig.ask("SLOWLOG GET");
    assert!(
        entries.contains(":30000 *3 $3 SET $1 a $6 secret $3 ?:0"),
        "{entries}"
    );
    assert_eq!(
        rig.ask("SLOWLOG GET 0; SLOWLOG RESET; SLOWLOG GET -1"),
        "*0 +OK *0"
    );
}

#[test]
fn only_heavy_requests_are_timed_unless_all_are_wanted_and_no_password_is_kept() {
    let (mut rig, long) = (Rig::new(), "secret".repeat(20_000));
    rig.send_bytes(0, &encode(&["SET", "big", &long]));
    assert_eq!(
        rig.ask("CONFIG SET slowlog-log-slower-than 1; SET small 1; GET small"),
        "+OK +OK +OK $1 1"
    );
    assert_eq!(rig.ask("SLOWLOG LEN"), ":0");
    rig.ask("CONFIG SET slowlog-log-slower-than 0; GET small");
    assert!(rig.ask("SLOWLOG GET 1").contains("$3 GET $5 small"));
    for _ in 0..130 {
        rig.send_bytes(
            0,
            &[
                encode(&["AUTH", &long]),
                encode(&["HELLO", "2", "AUTH", "me", &long]),
            ]
            .concat(),
        );
        rig.ask("GET big");
    }
    let entries = rig.ask("SLOWLOG GET 1000");
    assert!(
        entries.starts_with("*128 ")
            && entries.contains("$3 GET $3 big")
            && !entries.contains("secret")
    );
}
