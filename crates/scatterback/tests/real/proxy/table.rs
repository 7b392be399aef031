//! Whatever the table of commands lists, and what stock programs send when they connect.

use super::rig::{Line, Proxy};
use crate::fixture::Fixture;
use crate::harness::eventually;
use scatterback::local::Settings;
use scatterback_spec::{Command, Trait};
use std::net::TcpStream;

/// These are how a proxy talks to nodes.
const FOR_PROXIES: &str = "NO-HOLD FORESEE SHARED ORDERED SHARE CATCHUP FENCE WAITER VOUCH CLAIM BELL BLAME CLOCK \
    TRACK ROLE PATTERNS SHARES SHARDSHARES WITHHOLD";
/// An answer to one of these would turn a library to its cluster mode.
const OF_THE_CLUSTER: &str = "INFO MYID NEXTMAP NODES REPLICAS SHARDS SLOTS";

fn makes_no_sense(command: &Command, subcommand: &str) -> bool {
    let among = |all: &str| all.split_whitespace().any(|it| it == subcommand);
    match command.name().as_str() {
        "acl" => among("RULES PERMIT"),
        "client" | "pubsub" => among(FOR_PROXIES),
        "cluster" => among(OF_THE_CLUSTER),
        _ => command.has(Trait::Internal),
    }
}

/// The shortest request of this form, with the first of each choice.
fn example(form: &str, key: &str, slot: &str) -> String {
    let (mut words, mut open) = (Vec::new(), Vec::new());
    for word in form.split(' ') {
        // For each bracket that is open: whether what follows is left out.
        open.extend(
            word.chars()
                .map_while(|it| "[<".contains(it).then_some(it == '[')),
        );
        if word == "|" {
            open.last_mut().into_iter().for_each(|it| *it = true);
        } else if !open.contains(&true) {
            words.extend(word.trim_matches(['<', '>']).split('|').next());
        }
        open.truncate(open.len() - word.matches([']', '>']).count());
    }
    let fill = |word| match word {
        "key" | "key1" | "key2" | "new-key" | "source" | "destination" | "channel" => key,
        "slot" => slot,
        "timeout" => "0.01",
        "cursor" => "0",
        "attribute" => "lib-name",
        "script" => "return",
        _ if word.starts_with(char::is_lowercase) => "1",
        _ => word,
    };
    Vec::from_iter(words.into_iter().map(fill)).join(" ")
}

fn start() -> (Proxy, Fixture) {
    let fixture = Fixture::start_with_fixed_slots(Settings {
        nodes: 4,
        ..Settings::default()
    });
    (Proxy::start(&fixture, ""), fixture)
}

#[test]
fn every_form_of_every_command_fares_at_the_proxy_as_at_a_node_unless_it_makes_no_sense_there() {
    let (proxy, fixture) = start();
    let (tag, node) = (
        fixture.key_on("node-0").0,
        fixture.cluster.client_addrs()[0],
    );
    let slot = scatterback_protocol::Slot::of(tag.as_bytes()).to_string();
    let (mut wrong, mut successes) = (Vec::new(), 0);
    let forms = Command::all().flat_map(|it| it.forms().map(move |form| (it, form)));
    for (number, (command, form)) in forms.enumerate() {
        if makes_no_sense(command, form.split(' ').next().unwrap_or_default()) {
            continue;
        }
        let form = format!("{} {form}", command.name().as_str().to_uppercase());
        let request = |side| example(&form, &format!("{{{tag}}}{side}{number}"), &slot);
        let direct = Line::new(TcpStream::connect(node).unwrap()).ask(&request("node"));
        let proxied = proxy.connect().ask(&request("proxy"));
        let is_refused = ["unknown", "not available", "support disabled"]
            .iter()
            .any(|it| proxied.contains(it));
        if proxied.starts_with('-') && (is_refused || !direct.starts_with('-')) && proxied != direct
        {
            wrong.push((request("proxy"), proxied, direct));
        } else {
            successes += usize::from(!proxied.starts_with('-'));
        }
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
    assert!(successes > 220, "only {successes} examples are valid");
}

#[test]
fn what_libraries_and_tools_send_when_they_connect_is_answered() {
    let (proxy, fixture) = start();
    let node = TcpStream::connect(fixture.cluster.client_addrs()[0]).unwrap();
    for mut line in [proxy.connect(), Line::new(node)] {
        for (requests, part) in [
            ("ROLE", "*3 master :0 *0"),
            ("MULTI;ROLE;EXEC", "*1 *3 master"),
            ("CLIENT SETINFO LIB-NAME lib;CLIENT INFO", " lib-name=lib "),
            (
                "CLIENT SETNAME me;CLIENT LIST TYPE normal NAME me",
                " name=me ",
            ),
            (
                "CLIENT CAPA redirect;CLIENT MAINT_NOTIFICATIONS OFF",
                "+OK +OK",
            ),
            ("CONFIG GET databases", "*2 databases "),
            ("MODULE LIST;LATENCY LATEST", "*0 *0"),
            ("LASTSAVE", ":1"),
            ("INFO", " used_memory_human:"),
            ("INFO server", " uptime_in_days:0"),
        ] {
            let replies = line.ask(requests);
            assert!(replies.contains(part), "{requests}: {replies}");
        }
    }
}

#[test]
fn a_proxys_client_can_be_unblocked_and_loses_no_element() {
    let (proxy, _fixture) = start();
    let (mut blocked, mut other) = (proxy.connect(), proxy.connect());
    let id = blocked.ask("CLIENT ID")[1..].to_owned();
    assert_eq!(other.ask(&format!("CLIENT UNBLOCK {id}")), ":0");
    for (wait, reason, reply) in [
        ("BLPOP a 0", "", "*-1"),
        ("BLPOP a b 0", "ERROR", "-UNBLOCKED"),
        ("XREAD BLOCK 0 STREAMS s $", "TIMEOUT", "*-1"),
    ] {
        blocked.send(wait);
        eventually("it is unblocked", || {
            let count = other.ask(&format!("CLIENT UNBLOCK {id} {reason}"));
            (count == ":1").then_some(()).ok_or(count)
        });
        assert!(blocked.read(1).starts_with(reply), "{wait}");
        assert_eq!(blocked.ask("RPUSH a 1;BLPOP a 0"), ":1 *2 a 1");
    }
    blocked.ask("PSUBSCRIBE news*");
    let subscribers = other.ask("CLIENT LIST TYPE pubsub");
    assert!(
        subscribers.contains(" flags=P db=0 sub=0 psub=1 "),
        "{subscribers}"
    );
    assert_eq!(other.ask("CLIENT KILL TYPE pubsub"), ":1");
}
