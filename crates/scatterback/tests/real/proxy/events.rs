//! Keyspace notifications on a whole cluster.

use super::rig::{Line, Proxy};
use crate::fixture::Fixture;
use scatterback::local::{Role, Settings};
use std::net::TcpStream;

const COUNT: usize = 100;

fn for_each_key(command: &str) -> String {
    Vec::from_iter((0..COUNT).map(|it| command.replace('#', &format!("s{it:03}")))).join(";")
}

/// Whether these messages name each key exactly once.
fn assert_each_once(messages: &str) {
    let mut keys = Vec::from_iter(messages.split(' ').filter(|it| it.starts_with("s0")));
    keys.sort_unstable();
    assert_eq!(keys.join(";"), for_each_key("#"));
}

#[test]
fn a_proxy_hears_of_all_keys_and_a_node_of_its_own_through_a_crash_and_a_restart() {
    let mut fixture = Fixture::start_with_fixed_slots(Settings::default());
    let proxy = Proxy::start(&fixture, "");
    let (mut line, mut listener) = (proxy.connect(), proxy.connect());
    assert!((line.ask("CONFIG SET notify-keyspace-events Q")).contains("Invalid event class"));
    assert_eq!(line.ask("CONFIG SET notify-keyspace-events EK$x"), "+OK");
    let connect = |addr| Line::new(TcpStream::connect(addr).unwrap());
    let mut nodes = Vec::from_iter(fixture.cluster.client_addrs().into_iter().map(connect));
    for it in nodes.iter_mut().chain([&mut listener]) {
        it.ask("SUBSCRIBE __keyevent@0__:set");
    }
    let across_slots = format!("MSET {}", for_each_key("# 1").replace(';', " "));
    for writes in [for_each_key("SET # 1"), across_slots] {
        line.ask(&writes);
        assert_each_once(&listener.read(COUNT));
        // Each node's messages stay in order, so these come behind its events.
        for addr in fixture.cluster.client_addrs() {
            connect(addr).ask("PUBLISH __keyevent@0__:set end");
        }
        let (mut heard, count) = (String::new(), nodes.len());
        for (node, number) in nodes.iter_mut().zip(1..) {
            while heard.matches(" end ").count() < count * number {
                heard += &(node.read(1) + " ");
            }
        }
        assert_each_once(&heard);
        listener.read(count);
    }

    listener.ask("UNSUBSCRIBE");
    line.ask(&for_each_key("PEXPIRE # 4000"));
    fixture.cluster.kill(&["node-1"]).unwrap();
    listener.ask(&for_each_key("SUBSCRIBE __keyspace@0__:#"));
    assert_each_once(&listener.read(COUNT).replace(':', " "));

    let mut names = fixture.names(Role::Coordinator);
    fixture.cluster.kill(&names).unwrap();
    names.push("node-1".into());
    fixture.restart(&names);
    fixture.wait_until_ready();
    let setting: (String, String) =
        (fixture.ask("node-1", redis::cmd("CONFIG").arg("GET").arg("notify-*"))).unwrap();
    assert_eq!(setting.1, "$xKE");
}
