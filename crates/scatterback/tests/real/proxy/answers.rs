//! Answers in which the proxy must agree with Valkey.

use super::rig::Proxy;
use crate::fixture::Fixture;
use crate::harness::eventually;
use scatterback::local::Settings;
use std::collections::BTreeSet;

#[test]
fn it_answers_as_valkey_does_where_it_once_did_not() {
    let fixture = Fixture::start_with_fixed_slots(Settings {
        nodes: 4,
        ..Settings::default()
    });
    let proxy = Proxy::start(&fixture, "");
    for (requests, ending) in [
        (
            "SADD s c a b;EVAL \"return redis.call('SORT',KEYS[1],'BY','nosort')\" 1 s",
            "*3 a b c",
        ),
        ("SLOWLOG GET -2", "greater than or equal to -1"),
        ("ECHO \"a\"b' c'", "ab c"),
        ("HGETDEL h a b c", "not an integer or out of range"),
        ("HGETDEL h a 1 c", "syntax error"),
        (
            "MULTI;CLIENT REPLY OFF",
            "'client|reply' not allowed inside a transaction",
        ),
        ("*1\rx", "invalid CRLF in request"),
        ("PSUBSCRIBE __key*__:*", "psubscribe __key*__:* :1"),
        ("PSUBSCRIBE *", "psubscribe * :1"),
    ] {
        let replies = proxy.connect().ask(requests);
        assert!(replies.ends_with(ending), "{requests}: {replies}");
    }

    let mut line = proxy.connect();
    line.ask(&Vec::from_iter((0..100).map(|it| format!("GET key:{it}"))).join(";"));
    line.ask("SET unread 1 PX 1");
    eventually("the key is swept", || {
        let info = line.ask("INFO stats");
        info.contains("expired_keys:1 ").then_some(()).ok_or(info)
    });
    let info = line.ask("CONFIG RESETSTAT;INFO stats");
    assert!(info.contains("keyspace_hits:0 "), "{info}");
    let info = line.ask("EXPIRE key:1 -1;GETEX key:2 PXAT 1;EXPIRE none -1;INFO stats");
    assert!(info.contains("expired_keys:2 "), "{info}");

    line.send("CLIENT REPLY OFF;SUBSCRIBE a;UNSUBSCRIBE;CLIENT REPLY ON");
    assert_eq!(line.read(3), "*3 subscribe a :1 *3 unsubscribe a :0 +OK");
    line.send("CLIENT REPLY SKIP;SUBSCRIBE a b;PING c");
    let replies = line.read(3);
    assert_eq!(replies, "*3 subscribe a :1 *3 subscribe b :2 *2 pong c");

    let mut line = proxy.connect();
    line.ask("HELLO 3;SUBSCRIBE news");
    for (requests, reply) in [
        ("PUBLISH news 1", ":"),
        ("MULTI;PUBLISH news 1;EXEC", "*1 :"),
        ("MULTI;GET a;PUBLISH news 1;EXEC", "*2 _ :"),
        ("EVAL \"redis.call('PUBLISH','news',1)\" 1 a", "_"),
    ] {
        let replies = line.ask(requests);
        assert!(replies.contains(reply), "{requests}: {replies}");
        assert_eq!(line.read(1), ">3 message news 1", "{requests}");
    }
}

#[test]
fn a_cluster_scan_misses_no_key_of_a_master_that_dies_under_it() {
    let mut fixture = Fixture::start_with_fixed_slots(Settings::default());
    let proxy = Proxy::start(&fixture, "");
    let (mut line, (tag, _)) = (proxy.connect(), fixture.key_on("node-1"));
    line.ask(&Vec::from_iter((0..500).map(|it| format!("SET {{{tag}}}{it} 1"))).join(";"));
    let (mut cursor, mut keys, mut has_died) = ("0".to_owned(), BTreeSet::new(), false);
    while keys.is_empty() || cursor != "0" {
        let reply = line.ask(&format!("CLUSTERSCAN {cursor} COUNT 20"));
        let words: Vec<_> = reply.split(' ').collect();
        assert_eq!(words[0], "*2", "{reply}");
        keys.extend(words[3..].iter().map(|key| key.to_string()));
        cursor = words[1].into();
        if !has_died && keys.iter().filter(|key| key.starts_with('{')).count() > 200 {
            fixture.cluster.kill(&["node-1"]).unwrap();
            has_died = true;
        }
    }
    assert!(has_died);
    assert_eq!(keys.len(), super::KEYS + 500);
}
