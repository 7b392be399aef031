//! The services in `examples/`, each on its stock client, through failures.

mod game;
mod pitfalls;
mod service;

use crate::fixture::Fixture;
use game::{Game, Holdings, MATCHES};
use scatterback::local::{Role, Settings};
use service::{Example, Service};
use std::thread::sleep;
use std::time::Duration;

/// The promise: no request waits longer for a failed master's keys.
const BACK_WITHIN: Duration = Duration::from_secs(2);
const MOMENT: Duration = Duration::from_secs(1);

#[test]
fn redis_py_rides_out_failures() {
    ride_out_failures(Example::RedisPy);
}

#[test]
fn go_redis_rides_out_failures() {
    ride_out_failures(Example::GoRedis);
}

#[test]
fn ioredis_rides_out_failures() {
    ride_out_failures(Example::Ioredis);
}

#[test]
fn lettuce_rides_out_failures() {
    ride_out_failures(Example::Lettuce);
}

#[test]
fn without_once_the_totals_are_wrong() {
    let (books, stored) = lose_replies(Example::RedisPyWithoutOnce);
    let coins = |all: Holdings| {
        all.iter()
            .filter(|(key, _)| key.2 == "coins")
            .map(|it| it.1)
            .sum::<i64>()
    };
    let (earned, held) = (coins(books), coins(stored));
    println!("{earned} coins were earned, and {held} are held");
    assert!(held > earned);
}

fn ride_out_failures(example: Example) {
    lose_masters(example);
    let (books, stored) = lose_replies(example);
    assert_eq!(stored, books);
}

/// Kills one master and freezes another, with the failure timeout that a cluster has by default.
fn lose_masters(example: Example) {
    let mut fixture = Fixture::start_keeping_timeout(Settings {
        rebalance: false,
        ..Settings::default()
    });
    let game = Game::new(Service::start(example, &fixture.cluster));
    let calm = game.play(|| sleep(2 * MOMENT));
    assert!(calm.sold > 0 && calm.refused > 0, "{calm:?}");

    let victim = busiest_master(&fixture, "node-0");
    let killed = game.play(|| {
        sleep(MOMENT / 2);
        fixture.cluster.kill(&[&victim]).unwrap();
        sleep(BACK_WITHIN);
    });
    println!("{example:?}, master killed: {killed:?}");

    let witness = fixture
        .names(Role::Node)
        .into_iter()
        .find(|name| *name != victim)
        .unwrap();
    let victim = busiest_master(&fixture, &witness);
    let frozen = game.play(|| {
        sleep(MOMENT / 2);
        fixture.cluster.pause(&victim).unwrap();
        sleep(BACK_WITHIN);
    });
    println!("{example:?}, master frozen: {frozen:?}");

    // It wakes to sockets full of requests that have since been sent elsewhere.
    game.play(|| {
        fixture.cluster.resume(&victim).unwrap();
        sleep(MOMENT);
    });
    assert_eq!(game.stored(&fixture), game.books());
    game.check_that_the_brief_session_expired();
    assert!(
        killed.longest_wait.max(frozen.longest_wait) < BACK_WITHIN,
        "{killed:?}, {frozen:?}"
    );
}

/// A crash swallows a saved write's reply only by luck. A stalled backup makes it certain: writes
/// are made, their replies wait, and clients time out and send them again. Returns the books, and
/// what is stored.
fn lose_replies(example: Example) -> (Holdings, Holdings) {
    let failure_timeout = Duration::from_secs(8);
    let settings = Settings {
        nodes: 4,
        rebalance: false,
        failure_timeout,
        ..Settings::default()
    };
    let fixture = Fixture::start_keeping_timeout(settings);
    let game = Game::new(Service::start(example, &fixture.cluster));
    // Of four nodes, each is a backup of all the others.
    game.play(|| {
        for backup in ["node-0", "node-1"] {
            sleep(MOMENT / 2);
            fixture.cluster.pause(backup).unwrap();
            sleep(MOMENT);
            fixture.cluster.resume(backup).unwrap();
        }
    });
    (game.books(), game.stored(&fixture))
}

fn busiest_master(fixture: &Fixture, witness: &str) -> String {
    let owners: Vec<_> = (0..MATCHES)
        .map(|number| fixture.owner(witness, &format!("m{number}")))
        .collect();
    owners
        .iter()
        .max_by_key(|name| owners.iter().filter(|other| other == name).count())
        .unwrap()
        .clone()
}
