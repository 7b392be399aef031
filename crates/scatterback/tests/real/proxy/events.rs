//! Keyspace notifications on a whole cluster.

use super::rig::{Line, Proxy};
use crate::fixture::Fixture;
use crate::harness::eventually;
use scatterback::local::Settings;
use std::collections::BTreeMap;
use std::net::TcpStream;
use std::time::Duration;

const COUNT: usize = 100;
const SUBSCRIBE: &str =
    "SUBSCRIBE __keyevent@0__:set;SUBSCRIBE __keyevent@0__:del;SUBSCRIBE __keyevent@0__:expired";

fn for_each_key(command: &str, separator: &str) -> String {
    Vec::from_iter((0..COUNT).map(|it| command.replace('#', &format!("s{it}")))).join(separator)
}

/// Each key must have just these, in this order.
fn expect(listener: &mut Line, events: &[&str]) {
    let mut heard = BTreeMap::<_, Vec<_>>::new();
    for _ in 0..COUNT * events.len() {
        let message = listener.read(1);
        let (event, key) = message.rsplit(':').next().unwrap().split_once(' ').unwrap();
        heard
            .entry(key.to_owned())
            .or_default()
            .push(event.to_owned());
    }
    assert!(heard.values().all(|it| it == events), "{heard:?}");
}

#[test]
fn subscribers_at_a_proxy_and_at_a_node_hear_of_all_keys_until_a_crash_closes_them() {
    // A false alarm would close them too.
    let mut fixture = Fixture::start_with_fixed_slots(Settings {
        failure_timeout: Duration::from_secs(5),
        ..Settings::default()
    });
    let proxy = Proxy::start(&fixture, "");
    let (mut line, addr) = (proxy.connect(), fixture.cluster.client_addrs()[0]);
    assert!((line.ask("CONFIG SET notify-keyspace-events Q")).contains("Invalid event class"));
    assert_eq!(line.ask("CONFIG SET notify-keyspace-events Ex$g"), "+OK");
    assert_eq!(
        line.ask("CONFIG GET notify-*"),
        "*2 notify-keyspace-events g$xE"
    );
    let subscribe = || {
        let node = TcpStream::connect(addr).unwrap();
        (node.set_read_timeout(Some(Duration::from_secs(60)))).unwrap();
        let mut both = [proxy.connect(), Line::new(node)];
        both.iter_mut().for_each(|it| drop(it.ask(SUBSCRIBE)));
        both
    };
    let mut listeners = subscribe();
    line.ask(&format!("MSET {}", for_each_key("# 1", " ")));
    line.ask(&for_each_key("DEL #;SET # 2 PX 50", ";"));
    for listener in &mut listeners {
        expect(listener, &["set", "del", "set", "expired"]);
    }

    fixture.cluster.kill(&["node-1"]).unwrap();
    (listeners.iter_mut()).for_each(|it| assert_eq!(it.await_close(), 0));
    // That needs every slot.
    eventually("all is replayed", || {
        let reply = line.ask("DBSIZE");
        reply.starts_with(':').then_some(()).ok_or(reply)
    });
    let mut listeners = subscribe();
    line.ask(&for_each_key("SET # 3 PX 50", ";"));
    for listener in &mut listeners {
        expect(listener, &["set", "expired"]);
    }
}
