//! Clients with caches, behind a proxy on several threads.

use super::rig::{Line, Proxy};
use crate::fixture::Fixture;
use crate::harness::eventually;
use scatterback::local::Settings;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

const KEYS: usize = 24;

/// It keeps what it has read, as a library does.
struct Cache {
    line: Line,
    copies: BTreeMap<String, String>,
}

impl Cache {
    fn new(proxy: &Proxy, options: &str) -> Cache {
        let mut line = proxy.connect();
        assert!(
            line.ask(&format!("HELLO 3;CLIENT TRACKING ON {options}"))
                .ends_with("+OK")
        );
        let copies = BTreeMap::new();
        Cache { line, copies }
    }

    fn next_reply(&mut self) -> String {
        loop {
            let frame = self.line.read(1);
            match frame.strip_prefix(">2 invalidate ") {
                Some("_") => self.copies.clear(),
                Some(keys) => keys.split(' ').for_each(|it| _ = self.copies.remove(it)),
                None => return frame,
            }
        }
    }

    /// Reads the keys that it lacks, in one pipeline.
    fn fill(&mut self) {
        let keys = (0..KEYS).map(|it| format!("c{it}"));
        let keys = Vec::from_iter(keys.filter(|it| !self.copies.contains_key(it)));
        (self.line).send(&(String::from_iter(keys.iter().map(|it| format!("GET {it};"))) + "PING"));
        for key in keys {
            let value = self.next_reply();
            self.copies
                .extend((!value.starts_with('-')).then_some((key, value)));
        }
        assert_eq!(self.next_reply(), "+PONG");
    }
}

/// Keys are written, alone and across slots, while the caches read them and the fault happens.
fn race(proxy: &Proxy, caches: &mut [Cache], fault: impl FnOnce()) {
    let (is_over, rounds) = (&AtomicBool::new(false), &AtomicU64::new(0));
    std::thread::scope(|scope| {
        for cache in caches.iter_mut() {
            scope.spawn(|| {
                while !is_over.load(Relaxed) {
                    cache.fill();
                }
            });
        }
        let writer = scope.spawn(|| {
            let (mut line, mut random) = (proxy.connect(), fastrand::Rng::with_seed(1));
            while !is_over.load(Relaxed) {
                let ([a, b, c], round) = (
                    [(); 3].map(|()| random.usize(..KEYS)),
                    rounds.fetch_add(1, Relaxed),
                );
                line.ask(&format!("INCR c{a};MSET c{b} {round} c{c} {round}"));
            }
        });
        let go_on = || {
            let goal = rounds.load(Relaxed) + 60;
            while rounds.load(Relaxed) < goal && !writer.is_finished() {
                std::thread::sleep(Duration::from_millis(5));
            }
        };
        go_on();
        fault();
        go_on();
        is_over.store(true, Relaxed);
    });
    let mut line = proxy.connect();
    line.ask("HELLO 3");
    for cache in caches {
        eventually("the cache has every key's present value", || {
            cache.fill();
            let stale = (cache.copies.iter())
                .find(|(key, value)| line.ask(&format!("GET {key}")) != **value);
            (stale.is_none() && cache.copies.len() == KEYS)
                .then_some(())
                .ok_or(format!("{stale:?}"))
        });
    }
}

#[test]
fn no_cache_stays_stale_through_races_a_move_and_a_crash() {
    let mut fixture = Fixture::start_with_fixed_slots(Settings::default());
    let proxy = Proxy::start(&fixture, "--threads 2");
    let mut caches = ["", "OPTOUT", "BCAST PREFIX c"].map(|it| Cache::new(&proxy, it));
    (0..4).for_each(|_| race(&proxy, &mut caches, || ()));
    race(&proxy, &mut caches, || {
        _ = fixture.cluster.terminate("node-2").unwrap()
    });
    race(&proxy, &mut caches, || {
        fixture.cluster.kill(&["node-1"]).unwrap()
    });
}

#[test]
fn a_cache_hears_only_of_what_it_has_chosen_and_may_redirect() {
    // A false alarm would call back more.
    let fixture = Fixture::start_with_fixed_slots(Settings {
        failure_timeout: Duration::from_secs(5),
        ..Settings::default()
    });
    let proxy = Proxy::start(&fixture, "--threads 2");
    let (mut listener, mut reader, mut writer) =
        (proxy.connect(), proxy.connect(), proxy.connect());
    let id = listener.ask("CLIENT ID")[1..].to_owned();
    listener.ask("SUBSCRIBE __redis__:invalidate");
    assert!(
        reader
            .ask("CLIENT TRACKING ON REDIRECT 987654")
            .contains("does not exist")
    );
    let replies = reader.ask(&format!(
        "CLIENT TRACKING ON OPTIN REDIRECT {id};CLIENT GETREDIR"
    ));
    assert_eq!(replies, format!("+OK :{id}"));
    writer.ask("SET {t}brief 1 PX 60000");
    reader.ask("GET {t}a;CLIENT CACHING YES;MULTI;PTTL {t}b;GET {t}b;EXEC;GET {t}c");
    reader.ask("CLIENT CACHING YES;GET {t}brief");
    writer.ask("SET {t}a 1;SET {t}c 1;SET {t}b 1;PEXPIRE {t}brief 1");
    // Either may also be called back early, if its master is slow.
    let mut heard = BTreeSet::new();
    while heard.len() < 2 {
        heard.insert(listener.read(1));
    }
    let message = |key| format!("*3 message __redis__:invalidate *1 {{t}}{key}");
    assert_eq!(heard, ["b", "brief"].map(message).into());
}

#[test]
fn a_cache_follows_its_connection_to_another_user() {
    let fixture = Fixture::start_with_fixed_slots(Settings::default());
    let proxy = Proxy::start(&fixture, "--threads 2");
    let mut writer = proxy.connect();
    let users = "ACL SETUSER narrow on >pw ~other +@all;ACL SETUSER wide on >pw ~* +@all";
    assert_eq!(writer.ask(users), "+OK +OK");
    for (round, options) in ["", "BCAST"].into_iter().enumerate() {
        let mut cache = Cache::new(&proxy, options);
        let on = format!("CLIENT TRACKING ON {options}");
        for (step, commands) in [
            ["AUTH narrow pw", &on, "AUTH wide pw"],
            ["AUTH wide pw", "AUTH default any", &on],
        ]
        .into_iter()
        .enumerate()
        {
            for command in commands {
                cache.line.send(command);
                assert_eq!(cache.next_reply(), "+OK");
                if command.starts_with("AUTH wide") {
                    cache.fill();
                }
            }
            let value = format!("{round}-{step}");
            assert_eq!(writer.ask(&format!("SET c0 {value}")), "+OK");
            eventually("the cache has the new value", || {
                cache.fill();
                let copy = cache.copies.get("c0").cloned();
                (copy.as_ref() == Some(&value)).then_some(()).ok_or(copy)
            });
        }
    }
}
