//! `CLIENT TRACKING` through the proxy, while masters fail (rule: copies-are-called-back).

use super::rig::{Line, Proxy};
use crate::fixture::Fixture;
use scatterback::local::Settings;
use std::collections::{BTreeMap, VecDeque};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

const COUNTERS: usize = 40;
/// The promise is one second. The rest is for a test machine that starves the proxy.
const STALE_MAX: Duration = Duration::from_secs(2);

/// Keeps copies of all counters for as long as it `goes_on`. Returns how often it has used one, and read one.
fn keep_copies(
    mut line: Line,
    (mode, read): (&str, &str),
    acknowledged: &[AtomicU64],
    goes_on: &AtomicBool,
) -> (usize, usize) {
    line.ask(&format!("HELLO 3;CLIENT TRACKING ON {mode}"));
    let (mut copies, mut asked) = (BTreeMap::<usize, (u64, Instant)>::new(), VecDeque::new());
    let (mut hits, mut reads) = (0, 0);
    while goes_on.load(SeqCst) {
        for counter in (0..COUNTERS).filter(|it| !copies.contains_key(it)) {
            if !asked.contains(&counter) {
                line.send(&read.replace('#', &counter.to_string()));
                asked.push_back(counter);
            }
        }
        while let Some(message) = line.read_within(Duration::from_millis(1)) {
            let words = Vec::from_iter(message.split(' '));
            match words[..] {
                [_, "invalidate", "_"] => copies.clear(),
                [_, "invalidate", ..] => {
                    copies.retain(|it, _| !words.contains(&&*format!("n{it}")))
                }
                ["+OK" | "+QUEUED"] => {}
                _ => {
                    let value = words[words.len() - 1]
                        .replace('_', "0")
                        .parse()
                        .expect(&message);
                    copies.insert(asked.pop_front().unwrap(), (value, Instant::now()));
                    reads += 1;
                }
            }
        }
        for (&counter, (value, fresh_at)) in &mut copies {
            if *value >= acknowledged[counter].load(SeqCst) {
                (*fresh_at, hits) = (Instant::now(), hits + 1);
            }
            assert!(
                fresh_at.elapsed() < STALE_MAX,
                "{mode} {read}: n{counter} stays {value}"
            );
        }
    }
    (hits, reads)
}

#[test]
fn no_copy_stays_stale_through_a_pause_a_crash_or_a_move() {
    let mut fixture = Fixture::start(Settings::default());
    let (proxy, goes_on) = (Proxy::start(&fixture, ""), AtomicBool::new(true));
    let acknowledged = [const { AtomicU64::new(0) }; COUNTERS];
    let (acknowledged, goes_on) = (&acknowledged, &goes_on);
    scope(|threads| {
        for (counter, acknowledged) in acknowledged.iter().enumerate() {
            let mut line = proxy.connect();
            // The second write races with the reads that the first one causes. Then there is time to notice.
            threads.spawn(move || {
                while goes_on.load(SeqCst) {
                    for _ in 0..2 {
                        acknowledged.store(
                            line.ask(&format!("INCR n{counter}"))[1..].parse().unwrap(),
                            SeqCst,
                        );
                    }
                    sleep(STALE_MAX * (1 + counter as u32) / 30);
                }
            });
        }
        let readers = [
            ("", "GET n#"),
            ("BCAST PREFIX n", "GET n#"),
            ("OPTIN", "CLIENT CACHING YES;MULTI;PTTL n#;GET n#;EXEC"),
            ("NOLOOP", "MGET other n#"),
            ("", "EVAL_RO \"return redis.call('get', 'n#')\" 1 {n#}other"),
        ]
        .map(|how| (how, proxy.connect()))
        .map(|(how, line)| threads.spawn(move || keep_copies(line, how, acknowledged, goes_on)));
        let faults = threads.spawn(|| {
            let cluster = &mut fixture.cluster;
            sleep(STALE_MAX / 2);
            cluster.pause("node-1").unwrap();
            sleep(2 * STALE_MAX);
            cluster.resume("node-1").unwrap();
            sleep(STALE_MAX / 2);
            cluster.kill(&["node-2"]).unwrap();
            sleep(STALE_MAX / 2);
            cluster.restart("node-2").unwrap();
            sleep(STALE_MAX);
            cluster.terminate("node-3").unwrap();
            sleep(2 * STALE_MAX);
        });
        let ended = faults.join();
        goes_on.store(false, SeqCst);
        ended.unwrap();
        for (hits, reads) in readers.map(|it| it.join().unwrap()) {
            assert!(hits > 5 * reads && reads > 5 * COUNTERS, "{hits} {reads}");
        }
    });
}
