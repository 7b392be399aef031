//! `SLOWLOG`.

use crate::rig::{Rig, START_MS, encode};
use scatterback_commands::Access;
use scatterback_spec::wrappers::fingerprint;

#[test]
fn a_held_request_is_logged_with_its_wait_and_without_its_value() {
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
        entries.contains(":30000 *3 $3 SET $1 a $22 ... (1 more arguments) $3 ?:0"),
        "{entries}"
    );
    assert_eq!(
        rig.ask("SLOWLOG GET 0; SLOWLOG RESET; SLOWLOG GET -1"),
        "*0 +OK *0"
    );
}

#[test]
fn only_heavy_requests_are_timed_and_no_password_is_kept() {
    let (mut rig, long) = (Rig::new(), "secret".repeat(20_000));
    rig.send_bytes(0, &encode(&["SET", "big", &long]));
    assert_eq!(
        rig.ask("CONFIG SET slowlog-log-slower-than 0; SET small 1; GET small"),
        "+OK +OK +OK $1 1"
    );
    assert_eq!(rig.ask("SLOWLOG LEN"), ":0");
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

/// Holds a request for 30 ms, and returns the slow log's newest entry from its words on.
fn entry_of(rig: &mut Rig, words: &[&str]) -> String {
    rig.host.access = Access::Wait;
    rig.send_bytes(1, &encode(words));
    rig.wait_ms(30);
    rig.host.access = Access::Open;
    rig.wait_ms(1);
    rig.save();
    newest(rig)
}

fn newest(rig: &mut Rig) -> String {
    let entry = rig.ask("SLOWLOG GET 1");
    let words = entry.split(' ').skip(6).filter(|it| !it.starts_with('$'));
    Vec::from_iter(words).join(" ").trim_end().to_owned()
}

#[test]
fn an_entry_has_the_clients_own_command_without_what_it_stores() {
    let (rig, sent_ms) = (&mut Rig::new(), START_MS.to_string());
    for (request, shown) in [
        ("ZRANGE z 0 -1 REV", "ZRANGE z 0 -1 REV"),
        ("INSLOTS 0 9 KEYS a*", "KEYS a*"),
        ("ONCE me 1 0 NOW LTRIM l 0 9", "LTRIM l 0 9"),
        (
            "ONCE me 2 0 NOW HSET h f secret",
            "HSET h ... (2 more arguments)",
        ),
        ("ACROSS 0 GLANCE MGET a b", "MGET a b"),
    ] {
        let request = request.replace("NOW", &sent_ms);
        let entry = entry_of(rig, &Vec::from_iter(request.split(' ')));
        assert_eq!(entry, format!("{shown} ?:0"));
    }
}

#[test]
fn a_proxy_names_the_client_of_its_own_slow_request_once() {
    let rig = &mut Rig::new();
    let words = ["EVAL", "return 1", "1", "k", "secret"];
    let blame = format!("CLIENT BLAME {}", fingerprint(&words.map(str::as_bytes)));
    let (digest, rest) = (
        "e0e1f9fabfc9d4800c877a703b823ac0578ff8db",
        "1 k ... (1 more arguments)",
    );
    let direct = entry_of(rig, &words);
    assert_eq!(
        direct,
        format!("EVAL return 1 {rest} (digest {digest}) ?:0")
    );
    assert_eq!(
        rig.ask(&format!("{blame} 10.0.0.1:5 shop evalsha")),
        ":10000"
    );
    assert_eq!(newest(rig), direct);

    rig.send(1, "CLIENT ORDERED ON");
    entry_of(rig, &words);
    rig.ask("CLIENT BLAME 7 10.0.0.2:5 other eval");
    rig.ask(&format!(
        "{blame} 10.0.0.1:5 shop evalsha; {blame} 10.0.0.2:5 other eval"
    ));
    assert_eq!(
        newest(rig),
        format!("EVALSHA {digest} {rest} 10.0.0.1:5 shop")
    );
}
