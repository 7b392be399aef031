//! A process that stands still is noticed by its pulse, long before the failure timeout.
//!
//! That timeout is so long here that the pulse's seventh of it cannot be mistaken for the whole, even on
//! a slow machine.

use crate::harness::{await_log, eventually};
use crate::secure::Secured;
use scatterback::local::{Role, Settings};
use std::time::{Duration, Instant};

const FAILURE_TIMEOUT: Duration = Duration::from_secs(7);
/// Without the pulse, nobody would even have reported the silence by then.
const LIMIT: Duration = Duration::from_secs(3);

fn start(tls: bool) -> Secured {
    let secured = Secured::new(Settings {
        tls,
        auth: tls,
        nodes: 6,
        coordinators: 3,
        failure_timeout: FAILURE_TIMEOUT,
        ..Secured::settings()
    });
    // Only a pulse that has been heard can be missed.
    std::thread::sleep(FAILURE_TIMEOUT / 4);
    secured
}

#[test]
fn a_node_that_stands_still_is_soon_declared_dead_with_and_without_tls() {
    for tls in [false, true] {
        let mut secured = start(tls);
        let cluster = &mut secured.cluster;
        let active = cluster.status().unwrap().coordinator;
        let mut processes = cluster.processes().iter();
        let log = processes.find(|it| it.name == active).unwrap().log_path();
        cluster.pause("node-0").unwrap();
        let began = Instant::now();
        await_log(&log, "declaring it dead");
        let took = began.elapsed();
        let counts = cluster.status().unwrap().pulse;
        cluster.resume("node-0").unwrap();
        assert!(took < LIMIT, "{took:?}");
        assert!(counts.is_heard);
        assert_eq!((counts.stopped, counts.returned), (1, 0));
        eventually("its return is counted", || {
            let counts = cluster.status().unwrap().pulse;
            (counts.returned == 1).then_some(()).ok_or(counts)
        });
    }
}

#[test]
fn a_coordinator_that_stands_still_is_soon_replaced_with_and_without_tls() {
    for tls in [false, true] {
        let mut secured = start(tls);
        let cluster = &mut secured.cluster;
        let active = cluster.status().unwrap().coordinator;
        let takeovers = || -> usize {
            let all = cluster.processes().iter();
            all.filter(|it| it.role == Role::Coordinator)
                .map(|it| std::fs::read_to_string(it.log_path()).unwrap())
                .map(|log| log.matches("now the active coordinator").count())
                .sum()
        };
        let before = takeovers();
        cluster.pause(&active).unwrap();
        let began = Instant::now();
        eventually("a standby takes over", || {
            (takeovers() > before).then_some(()).ok_or(before)
        });
        let took = began.elapsed();
        cluster.resume(&active).unwrap();
        assert!(took < LIMIT, "{took:?}");
    }
}
