//! One team's cache beside another's logins, behind a proxy.

use super::rig::{Line, Proxy};
use crate::fixture::Fixture;
use scatterback::local::Settings;

fn set_all(line: &mut Line, prefix: &str, count: usize, bytes: usize) -> String {
    let value = "v".repeat(bytes);
    let sets = (0..count).map(|it| format!("SET {prefix}{it} {value}"));
    line.ask(&Vec::from_iter(sets).join(";"))
}

#[test]
fn a_cache_gives_way_to_logins_even_if_its_quota_is_too_large_and_a_node_dies() {
    let mut fixture = Fixture::start_with_fixed_slots(Settings {
        memory_bytes: 16 << 20,
        segment_bytes: 1 << 20,
        ..Settings::default()
    });
    let proxy = Proxy::start(&fixture, "");
    let (mut cache, mut game) = (proxy.connect(), proxy.connect());
    let replies = game.ask("QUOTA SET cache: 1GB EVICT;QUOTA SET cache:kept: 1MB");
    assert_eq!(replies, "+OK +OK");
    for (command, part) in [
        ("QUOTA SET cache:* 1GB", "leave out the *"),
        ("QUOTA SET cache: 100 EVICT", "without a unit"),
        ("QUOTA SET cache: 1GB LRU", "syntax"),
        ("QUOTA DEL cache:kept:", "could then be evicted"),
        ("QUOTA DEL other:", ":0"),
        ("ACL SETUSER team on >secret ~cache:* %R~* +@all", "+OK"),
        (
            "ACL DRYRUN team QUOTA SET session: 1MB EVICT",
            "permissions",
        ),
    ] {
        let reply = game.ask(command);
        assert!(reply.contains(part), "{command} got {reply}");
    }
    let prefixes = |batch| ["session", "cache:kept"].map(|it| format!("{it}:{batch}:"));
    for batch in 0..300 {
        if batch == 200 {
            fixture.cluster.kill(&["node-1"]).unwrap();
        }
        set_all(&mut cache, &format!("cache:{batch}:"), 100, 4000);
        for prefix in prefixes(batch) {
            assert_eq!(set_all(&mut game, &prefix, 2, 200), "+OK +OK", "{batch}");
        }
    }
    for prefix in (0..300).flat_map(prefixes) {
        assert_eq!(game.ask(&format!("EXISTS {prefix}0 {prefix}1")), ":2");
    }
    let info = game.ask("INFO stats");
    assert!(info.contains("evicted_keys:") && !info.contains("evicted_keys:0"));
    crate::harness::eventually("the list has every master's keys", || {
        let list = game.ask("QUOTA LIST");
        let rest = list.split(" refuse :1000000 :").nth(1);
        let used = rest.and_then(|it| it.split(' ').next()?.parse::<u64>().ok());
        used.filter(|it| (600 * 200..600 * 300).contains(it))
            .ok_or(list)
    });
    assert_eq!(
        game.ask("QUOTA DEL cache:;QUOTA DEL cache:kept:;QUOTA LIST"),
        ":1 :1 *0"
    );
}
