//! Scripts that use keys which they have not declared (rule: scripts-hold-all-keys).

use super::trades::start;
use scatterback_client::{Client, Command, Options, Reply};
use std::time::UNIX_EPOCH;

/// Each moves a coin from its first argument to its second. A node cannot keep its receipt in either slot.
const PAYMENTS: [&str; 2] = [
    "redis.call('TIME') redis.call('DECR', ARGV[1]) return redis.call('INCR', ARGV[2])",
    "redis.call('DECR', ARGV[1]) redis.call('PUBLISH', 'paid', 1) return redis.call('INCR', ARGV[2])",
];

fn load_function(body: &str) -> String {
    let code = format!("redis.register_function('f', function(KEYS, ARGV) {body} end)");
    format!("FUNCTION LOAD REPLACE \"#!lua name=lib\\n{code}\"")
}

#[test]
fn a_pipeline_keeps_its_order_on_the_keys_that_a_script_has_not_declared() {
    let (_fixture, proxy, spread) = start();
    let (mut line, now_ms) = (proxy.connect(), UNIX_EPOCH.elapsed().unwrap().as_millis());
    let append = "return redis.call('APPEND', ARGV[1], 'b')";
    assert_eq!(line.ask(&load_function(append)), "lib");
    let calls = [
        "EVAL SCRIPT 1 @a %k",
        "EVAL SCRIPT 2 @a other %k",
        "FCALL f 1 @a %k",
        "MULTI;INCR @a;EVAL SCRIPT 0 %k;EXEC",
        "MULTI;MSET @a 1 other 1;EVAL SCRIPT 0 %k;EXEC",
        "WATCH @a;MULTI;EVAL SCRIPT 1 @a %k;EXEC",
        &format!("ONCE me 1 0 {now_ms} EVAL SCRIPT 1 @a %k"),
    ];
    for (number, call) in calls.iter().enumerate() {
        let call = call.replace("SCRIPT", &format!("\"{append} -- {number}\""));
        let commands = format!("DEL %k;GET %k;APPEND %k a;{call};APPEND %k c;GET %k");
        let replies = line.ask(&spread(&commands));
        assert!(replies.ends_with(":2 :3 abc"), "{call} got {replies}");
    }
    let read = "EVAL_RO \"return redis.call('GET', ARGV[1])\" 1 @a %k;DEL %k";
    assert_eq!(line.ask(&spread(read)), "abc :1");
}

#[test]
fn a_script_without_keys_is_whole_although_it_reads_the_time_or_publishes() {
    let (_fixture, proxy, spread) = start();
    let mut line = proxy.connect();
    for body in PAYMENTS {
        assert_eq!(line.ask(&load_function(body)), "lib");
        let eval = format!("EVAL \"{body}\" 0 @a %a");
        for call in [&eval, "FCALL f 0 @a %a", &format!("MULTI;{eval};EXEC")] {
            let replies = line.ask(&spread(&format!("MSET @a 5 %a 5;{call};MGET @a %a")));
            assert!(replies.ends_with(":6 *2 4 6"), "{call} got {replies}");
        }
    }
}

#[tokio::test]
async fn the_rust_client_applies_no_half_of_a_script() {
    let (fixture, _proxy, _) = start();
    for exactly_once in [true, false] {
        let options = Options {
            exactly_once,
            timeout: std::time::Duration::from_secs(60),
            ..Options::default()
        };
        let client = (Client::connect(&fixture.cluster.client_addrs(), options).await).unwrap();
        for body in PAYMENTS {
            for eval in [
                Command::write("EVAL", body),
                Command::keyless("EVAL").arg(body),
            ] {
                client.set("a", "5").await.unwrap();
                client.set("b", "5").await.unwrap();
                let reply = client.call(eval.number(0).arg("a").arg("b")).await;
                assert_eq!(reply, Ok(Reply::Integer(6)), "{body}");
                assert_eq!(client.get("a").await, Ok(Some(b"4".into())));
            }
        }
    }
}

#[tokio::test]
async fn a_script_without_keys_that_goes_across_slots_may_use_a_sharded_channel() {
    let (fixture, proxy, _) = start();
    let body = "redis.call('TIME') redis.call('SPUBLISH', 'k', 1) return redis.call('INCR', 'k')";
    assert_eq!(proxy.connect().ask(&format!("EVAL \"{body}\" 0")), ":1");
    let client = Client::connect(&fixture.cluster.client_addrs(), Options::default()).await;
    let reply = client
        .unwrap()
        .call(Command::write("EVAL", body).number(0))
        .await;
    assert_eq!(reply, Ok(Reply::Integer(2)));
}
