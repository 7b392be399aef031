//! Long requests on real threads, through the proxy and the Rust client.

use super::rig::Proxy;
use crate::fixture::Fixture;
use crate::harness::eventually;
use scatterback::local::Settings;
use scatterback_client::{Client, Command, Error, Options};
use std::time::Duration;

const ENDLESS: &str = "redis.call('INCR', KEYS[1]) while true do end";

fn start() -> (Proxy, Fixture) {
    let fixture = Fixture::start_with_fixed_slots(Settings {
        nodes: 4,
        ..Settings::default()
    });
    (Proxy::start(&fixture, "--timeout 2s"), fixture)
}

fn kill_script(proxy: &Proxy) {
    eventually("a script is running", || {
        let reply = proxy.connect().ask("SCRIPT KILL");
        (reply == "+OK").then_some(()).ok_or(reply)
    });
}

#[test]
fn a_script_outlasts_the_proxys_timeout_and_holds_up_only_the_writers_of_its_keys() {
    let (proxy, _fixture) = start();
    let [mut script, mut writer, mut other] = [(); 3].map(|()| proxy.connect());
    script.send(&format!("EVAL \"{ENDLESS}\" 1 {{t}}a"));
    for count in 1..=60 {
        std::thread::sleep(Duration::from_millis(100));
        assert_eq!(other.ask("INCR {t}b;GET {t}a"), format!(":{count} $-1"));
        if count == 30 {
            writer.send("INCR {t}a");
        }
    }
    kill_script(&proxy);
    assert!(script.read(1).contains("SCRIPT KILL"));
    assert_eq!(writer.read(1), ":1");
}

#[test]
fn a_script_writes_a_hundred_thousand_keys_and_keys_lists_them() {
    let (proxy, _fixture) = start();
    let mut line = proxy.connect();
    let script = "for i = 0, 99999 do redis.call('INCR', KEYS[1] .. i) end";
    assert_eq!(line.ask(&format!("EVAL \"{script}\" 1 {{t}}")), "$-1");
    assert!(line.ask("KEYS {t}*").starts_with("*100000 "));
    assert_eq!(line.ask("KEYS *99999"), "*1 {t}99999");
}

#[test]
fn the_slow_log_and_the_list_of_clients_show_who_has_kept_the_nodes_busy() {
    let (proxy, fixture) = start();
    let mut line = proxy.connect();
    line.ask("CONFIG SET slowlog-log-slower-than 1000;SLOWLOG RESET");
    let keys = ["node-1", "node-2", "node-3"].map(|it| fixture.key_on(it).0);
    for key in &keys {
        line.ask(&format!("EVAL \"for i = 1, 2e6 do end\" 1 {key}"));
    }
    let (entries, length) = (line.ask("SLOWLOG GET -1"), line.ask("SLOWLOG LEN"));
    assert!(
        keys.iter()
            .all(|it| entries.contains(&format!("EVAL for i = 1, 2e6 do end 1 {it} "))),
        "{entries}"
    );
    assert!(length[1..].parse::<u32>().unwrap() >= 3);
    assert!(line.ask("SLOWLOG GET 2").starts_with("*2 *6 "));
    let emptied = line.ask("CONFIG SET slowlog-log-slower-than -1;SLOWLOG RESET;SLOWLOG LEN");
    assert_eq!(emptied, "+OK +OK :0");
    let clients = proxy.connect().ask("CLIENT LIST");
    let is_it = |it: &str| it.contains(" cmd=slowlog ") && it.contains(" tot-cmds=11");
    assert!(clients.split("id=").any(is_it), "{clients}");
}

#[test]
fn a_command_may_have_hundreds_of_thousands_of_keys() {
    let (proxy, _fixture) = start();
    let keys = Vec::from_iter((0..140_000).map(|it| format!("t{it}")));
    proxy.connect();
    let mut client = crate::traffic::connect(proxy.addr, crate::harness::TIMEOUT).unwrap();
    for key in keys.iter().step_by(10_000) {
        redis::Cmd::set(key, key).exec(&mut client).unwrap();
    }
    let found: Vec<Option<String>> = redis::cmd("MGET").arg(&keys).query(&mut client).unwrap();
    let expected = (0..)
        .zip(&keys)
        .map(|(at, key)| (at % 10_000 == 0).then(|| key.clone()));
    assert!(found.into_iter().eq(expected));
    assert_eq!(
        redis::Cmd::sadd("all", &keys).query(&mut client),
        Ok(140_000)
    );
}

/// With these segments, its reply is too long for one receipt.
#[test]
fn a_large_transaction_gets_all_its_replies() {
    let (proxy, _fixture) = start();
    let mut line = proxy.connect();
    line.ask("MULTI");
    for first in (0..30_000).step_by(1000) {
        line.ask(
            &Vec::from_iter((first..first + 1000).map(|it| format!("INCR {{t}}{it}"))).join(";"),
        );
    }
    let reply = line.ask("EXEC");
    assert!(
        reply == format!("*30000{}", " :1".repeat(30_000)),
        "{reply:.200}"
    );
}

#[test]
fn a_long_request_holds_up_no_other_of_a_rust_client() {
    let (proxy, fixture) = start();
    let mut options = Options::default();
    options.timeout *= 12;
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build();
    runtime.unwrap().block_on(async {
        let client = Client::connect(&fixture.cluster.client_addrs(), options)
            .await
            .unwrap();
        let script = Command::write("EVAL", ENDLESS)
            .number(1)
            .arg("{t}a")
            .routed_by("{t}");
        let others = async {
            for count in 1..=1000 {
                assert_eq!(client.incr_by("{t}b", 1).await, Ok(count));
            }
            kill_script(&proxy);
        };
        let (reply, ()) = tokio::join!(client.call(script), others);
        assert!(
            matches!(&reply, Err(Error::Server(why)) if why.contains("SCRIPT KILL")),
            "{reply:?}"
        );
    });
}

#[test]
fn a_long_script_whose_client_at_a_proxy_has_given_up_ends_once_a_write_waits_for_it() {
    let (proxy, fixture) = start();
    // The script's `INCR` would fail on one of the fixture's own keys.
    let key = format!("{{{}}}count", fixture.key_on("node-1").0);
    let mut script = proxy.connect();
    script.send(&format!("EVAL \"{ENDLESS}\" 1 {key}"));
    let is_reserved = || {
        let mut probe = redis::pipe();
        probe.cmd("CLIENT").arg(&["SHARED", "ON"]).set(&key, 0);
        let outcome = (fixture.connect("node-1")).and_then(|mut it| probe.exec(&mut it));
        outcome.err().map(|it| it.to_string())
    };
    eventually("the script has its key", || {
        is_reserved().filter(|it| it.contains("alone")).ok_or("no")
    });
    std::thread::sleep(Duration::from_millis(500));
    drop(script);
    let began = std::time::Instant::now();
    assert_eq!(proxy.connect().ask(&format!("SET {key} 0")), "+OK");
    assert!(
        began.elapsed() < Duration::from_secs(30),
        "only `job-time` has ended it"
    );
}
