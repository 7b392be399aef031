//! The manual's "transaction that happens once", through the proxy.

use super::trades::start;
use std::time::UNIX_EPOCH;

const PURCHASE: &str = "MULTI;DECR @stock;DECRBY %purse 30";
const BOUGHT: &str = "*2 :-1 :-30";

/// `ONCE ... EXEC` under this name, to run and to settle.
fn once(name: &str) -> [String; 2] {
    let now_ms = UNIX_EPOCH.elapsed().unwrap().as_millis();
    ["0", "SETTLE"].map(|acked| format!("ONCE {name} 1 {acked} {now_ms} EXEC"))
}

#[test]
fn a_retry_that_only_reads_gets_the_first_reply_whichever_key_it_reads() {
    let (_fixture, proxy, spread) = start();
    let mut line = proxy.connect();
    for (number, watch) in ["WATCH @stock %purse", "WATCH %purse", "PING"]
        .iter()
        .enumerate()
    {
        let [exec, settle] = once(&format!("buyer{number}"));
        line.ask(&spread("DEL @stock %purse"));
        for body in [
            PURCHASE,
            "MULTI;GET %purse",
            "MULTI;GET @stock",
            "MULTI;DECRBY %purse 20;DECR @stock",
        ] {
            let replies = line.ask(&spread(&format!("{watch};{body};{exec}")));
            assert!(replies.ends_with(BOUGHT), "{watch};{body} got {replies}");
            let replies = line.ask(&spread(&format!("{body};{settle}")));
            assert!(
                replies.ends_with(&format!("*1 {BOUGHT}")),
                "{body} got {replies}"
            );
        }
    }
}

#[test]
fn a_purchase_does_not_run_after_the_read_that_took_its_place() {
    let (_fixture, proxy, spread) = start();
    let (mut line, [exec, _]) = (proxy.connect(), once("buyer"));
    for body in ["MULTI;GET %purse", PURCHASE] {
        let replies = line.ask(&spread(&format!(
            "WATCH %purse;{body};{exec};EXISTS @stock"
        )));
        assert!(replies.ends_with("*1 $-1 :0"), "{body} got {replies}");
    }
}

#[test]
fn a_lost_watch_gives_nil_only_if_the_transaction_has_not_run_and_never_will() {
    let (mut fixture, proxy, spread) = start();
    let mut attempts = Vec::new();
    for (name, body, has_run, end) in [
        ("a", PURCHASE, true, BOUGHT),
        ("b", "MULTI;INCR @b", true, "*1 :1"),
        ("c", "MULTI;INCR @c", false, "*-1"),
    ] {
        let (first, [exec, settle]) = (spread(&format!("WATCH @other;{body}")), once(name));
        if has_run {
            proxy.connect().ask(&format!("{first};{exec}"));
        }
        let settled = if has_run {
            format!("*1 {end}")
        } else {
            "*0".into()
        };
        for (last, end) in [(exec, end.into()), (settle, settled)] {
            let mut line = proxy.connect();
            line.ask(&first);
            attempts.push((line, first.clone(), last, end));
        }
    }
    let mut watcher = proxy.connect();
    watcher.ask(&spread("WATCH @first"));
    fixture.cluster.kill(&["node-1"]).unwrap();
    for (mut line, first, last, end) in attempts {
        assert_eq!(line.ask(&last), end, "{last}");
        // Its first watch is known to be lost before `EXEC`.
        let replies = watcher.ask(&format!("{first};{last}"));
        assert!(replies.ends_with(&end), "{last} got {replies}");
    }
}

#[test]
fn a_transaction_with_messages_gives_one_reply_and_publishes_once() {
    let (_fixture, proxy, spread) = start();
    let (mut line, mut listener, [exec, settle]) = (proxy.connect(), proxy.connect(), once("me"));
    listener.ask(&spread("SSUBSCRIBE @news;SUBSCRIBE news"));
    let whole = "INCR @a;SPUBLISH @news 1;SPUBLISH %news 1;PUBLISH news 2";
    let mut ask = |body, last| {
        let replies = line.ask(&spread(&format!("MULTI;{body};{last}")));
        replies.rsplit_once("QUEUED ").unwrap().1.to_owned()
    };
    let first = ask(whole, &exec);
    assert!(first.starts_with("*4 :1 "), "{first}");
    for body in [whole, "GET @a"] {
        assert_eq!(ask(body, &exec), first);
        assert_eq!(ask(body, &settle), format!("*1 {first}"));
    }
    listener.read(2);
    line.ask(&spread("SPUBLISH @news last"));
    assert!(listener.read(1).ends_with("last"));
}
