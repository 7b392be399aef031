//! What an operator finds out about the whole cluster from `status`, and through a proxy.

use super::rig::{Line, Proxy};
use crate::fixture::Fixture;
use crate::harness::eventually;
use scatterback::local::Settings;
use scatterback_admin::status::render;
use std::net::TcpStream;

fn start() -> (Fixture, Proxy) {
    let fixture = Fixture::start_with_fixed_slots(Settings::default());
    let proxy = Proxy::start(&fixture, "");
    (fixture, proxy)
}

fn connect_to_node(fixture: &Fixture, node: usize) -> Line {
    let addr = fixture.cluster.client_addrs()[node];
    Line::new(eventually("the node listens", || TcpStream::connect(addr)))
}

fn lacks<'a>(text: &str, parts: &[&'a str]) -> Result<(), (&'a str, String)> {
    let missing = parts.iter().find(|it| !text.contains(**it));
    missing.map_or(Ok(()), |it| Err((it, text.into())))
}

#[test]
fn status_names_the_hot_key_the_client_behind_a_proxy_and_a_large_key_that_was_inherited() {
    let (mut fixture, proxy) = start();
    let (mut line, (large, _)) = (proxy.connect(), fixture.key_on("node-1"));
    line.ask("CLIENT SETNAME greedy");
    let members = String::from_iter((0..5000).map(|it| format!(" m{it}")));
    line.ask(&format!("SADD {{{large}}}set{members}"));
    fixture.cluster.kill(&["node-1"]).unwrap();
    let reads = [r#"GET "hot\x1b[2J\n""#; 100].join(";");
    let status = eventually("status names them", || {
        line.ask(&reads);
        let status = fixture.cluster.status().unwrap();
        let names = [r"hot\x1b[2J\n", "}set", "greedy at 127.0.0.1 via "];
        lacks(&render(&status, false), &names).map(|()| status)
    });
    let (culprits, usage) = (status.culprits, format!("MEMORY USAGE {{{large}}}set"));
    let set = (culprits.large_keys.iter()).find(|it| it.name.to_string().ends_with("}set"));
    assert_eq!(line.ask(&usage), format!(":{}", set.unwrap().amount));
    assert!(
        culprits.busy_clients[0]
            .name
            .to_string()
            .starts_with("greedy")
    );

    line.ask(&format!("DEL {{{large}}}set"));
    eventually("a deleted key is not large", || {
        let screen = render(&fixture.cluster.status().unwrap(), true);
        (!screen.contains("}set")).then_some(()).ok_or(screen)
    });
}

#[test]
fn a_monitor_at_a_proxy_sees_each_clients_commands_once_and_a_node_that_has_returned() {
    let (mut fixture, proxy) = start();
    let other = Proxy::in_front_of(&fixture.cluster, fixture.home.ports.first + 10, "");
    let (mut monitor, mut near, mut far) = (proxy.connect(), proxy.connect(), other.connect());
    let info = near.ask("CLIENT INFO");
    let addr = info.split(' ').find_map(|it| it.strip_prefix("addr="));
    assert_eq!(monitor.ask("MONITOR"), "+OK");
    let mut expect = |ending: &str| {
        let line = monitor.read(1);
        assert!(line.ends_with(ending), "{line} is not {ending}");
    };
    near.ask("SET a \"\\r\\n+1\";AUTH secret");
    expect(&format!(r#"[0 {}] "SET" "a" "\r\n+1""#, addr.unwrap()));
    expect(r#"] "AUTH" "(redacted)""#);
    far.ask("INCR b");
    expect(r#"] "INCR" "b""#);
    far.ask("MSET a 1 b 2");
    expect(r#"] "MSET" "a" "1" "b" "2""#);
    connect_to_node(&fixture, 2).ask("ECHO direct");
    expect(r#"] "ECHO" "direct""#);

    fixture.cluster.kill(&["node-2"]).unwrap();
    fixture.restart(&["node-2"]);
    let mut direct = connect_to_node(&fixture, 2);
    eventually("it is monitored", || {
        lacks(&direct.ask("CLIENT LIST"), &["flags=O"])
    });
    direct.ask("ECHO again");
    while !monitor.read(1).ends_with(r#""again""#) {}
    drop(monitor);
    eventually("it is monitored no longer", || {
        lacks(&direct.ask("CLIENT LIST"), &["flags=O"])
            .err()
            .ok_or("it still is")
    });

    near.ask("ACL SETUSER watcher on >secret ~* &* +@all");
    let mut monitor = proxy.connect();
    assert_eq!(monitor.ask("AUTH watcher secret;MONITOR"), "+OK +OK");
    far.ask("ACL SETUSER watcher resetkeys ~own:*");
    while !monitor.read(1).starts_with("-NOPERM") {}
    monitor.await_close();
}

#[test]
fn a_proxy_answers_operators_questions_for_all_nodes() {
    let (_fixture, proxy) = start();
    let (mut line, mut worker) = (proxy.connect(), proxy.connect());
    line.ask("CONFIG RESETSTAT;LATENCY RESET;CONFIG SET latency-monitor-threshold 1");
    line.ask(
        &Vec::from_iter((0..60).map(|it| format!("LPUSH list{it} a;INCR list{it}"))).join(";"),
    );
    line.ask("EVAL \"for i=1,3000000 do end\" 0;NOSUCH;MSET {t}a 1 {t}b 1 c 1");
    let id = worker.ask("CLIENT ID");
    worker.ask("CLIENT SETNAME worker;CLIENT SETINFO lib-name own");
    worker.send("BLPOP none 0");
    proxy.await_figure("blocked_clients", 1);
    for (question, parts) in [
        ("LATENCY HISTOGRAM lpush", &["*2 lpush *4 calls :60 "][..]),
        ("LATENCY LATEST", &["*4 "]),
        ("LATENCY DOCTOR", &["had spikes"]),
        (
            "LATENCY HELP;OBJECT HELP;CLUSTER HELP",
            &["+LATENCY LATEST", "+OBJECT FREQ", "+CLUSTER KEYSLOT"],
        ),
        ("ROLE", &["*3 master :0 *0"]),
        ("CLUSTER KEYSLOT t", &[":15891"]),
        (
            "CLUSTER COUNTKEYSINSLOT 15891;CLUSTER GETKEYSINSLOT 15891 9",
            &[":2 *2 {t}a {t}b"],
        ),
        ("CLUSTER SLOTS", &["cluster support disabled"]),
        (
            "CLIENT LIST NAME worker",
            &["flags=b", "cmd=blpop", "lib-name=own", "tot-cmds=4"],
        ),
        (
            "INFO all",
            &[
                "errorstat_WRONGTYPE:count=60",
                "errorstat_ERR:count=2",
                "cmdstat_mset:calls=1,",
                "latency_percentiles_usec_incr:p50=",
                "used_memory_human:",
            ],
        ),
    ] {
        lacks(&line.ask(question), parts).unwrap();
    }
    assert_eq!(
        line.ask(&format!("CLIENT UNBLOCK {} ERROR", &id[1..])),
        ":1"
    );
    assert!(worker.read(1).starts_with("-UNBLOCKED"));
    assert_eq!(worker.ask("RPUSH none a;LLEN none"), ":1 :1");
}

#[test]
fn a_command_counts_once_however_many_nodes_it_takes() {
    let (_fixture, proxy) = start();
    let mut line = proxy.connect();
    line.ask("CONFIG RESETSTAT;CONFIG SET slowlog-max-len -1;MULTI;GET;EXEC;WATCH a b a");
    let parts = [
        "cmdstat_config|set:calls=1,",
        "errorstat_ERR:count=2 ",
        "errorstat_EXECABORT:count=1 ",
        "total_error_replies:3 ",
        "watching_clients:1 ",
        "total_watched_keys:2 ",
        " watch=2 ",
    ];
    lacks(&line.ask("INFO all;CLIENT INFO"), &parts).unwrap();

    line.ask("CONFIG SET slowlog-log-slower-than 0;SLOWLOG RESET;LRANGE list 0 -1;AUTH secret");
    let log = line.ask("SLOWLOG GET");
    lacks(
        &log,
        &[
            "*3 *6 ",
            "SLOWLOG RESET",
            "LRANGE list 0 -1",
            "AUTH (redacted)",
        ],
    )
    .unwrap();
    assert_eq!(
        line.ask("CONFIG SET slowlog-max-len 2;SLOWLOG LEN"),
        "+OK :2"
    );
}
