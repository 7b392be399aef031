//! What requests cost without a network or backups: `cargo bench -p scatterback-port`. An argument
//! picks one group: `strings`, `hashes`, `board`, `queue`, `groups`, `uniques`, `places` or `time-limit`.

#[expect(dead_code, reason = "the tests use more of it")]
#[path = "../tests/port/rig.rs"]
mod rig;

#[allow(
    dead_code,
    unused_imports,
    reason = "only the driver's processor time is needed"
)]
#[path = "../../runtime/src/clock.rs"]
mod clock;

use fastrand::Rng;
use rig::{Rig, START_MS, encode};
use scatterback_commands::{Config, TimeLimit};
use scatterback_protocol::machine::{ClientId, ClientPort};
use std::time::{Duration, Instant};

const KEYS: usize = 1_000_000;
const REQUESTS: usize = 200_000;

fn main() {
    println!("{:<44} {:>10} {:>14}", "", "ns each", "bytes appended");
    let only = std::env::args().skip(1).find(|it| !it.starts_with('-'));
    for (name, measure) in [
        ("strings", strings as fn()),
        ("hashes", hashes),
        ("board", board),
        ("queue", queue),
        ("groups", groups),
        ("uniques", uniques),
        ("places", places),
        ("time-limit", time_limit),
    ] {
        if only.as_ref().is_none_or(|only| only == name) {
            measure();
        }
    }
}

fn strings() {
    let (mut random, value) = (Rng::with_seed(1), "v".repeat(100));
    let mut rig = Rig::new();
    run(
        &mut rig,
        "SET of a new key, 16 at a time",
        KEYS,
        16,
        |key| format!("SET key:{key} {value}"),
    );
    for depth in [1, 16] {
        let mut key = || random.usize(..KEYS);
        run(
            &mut rig,
            &format!("GET, {depth} at a time"),
            REQUESTS,
            depth,
            |_| format!("GET key:{}", key()),
        );
        run(
            &mut rig,
            &format!("SET, {depth} at a time"),
            REQUESTS,
            depth,
            |_| format!("SET key:{} {value}", key()),
        );
    }
    run(
        &mut rig,
        "GET of one key, 16 at a time",
        REQUESTS,
        16,
        |_| "GET key:1".into(),
    );
    let once = |seq| {
        format!(
            "ONCE client {} {seq} {START_MS} SET key:{} {value}",
            seq + 1,
            random.usize(..KEYS)
        )
    };
    run(
        &mut rig,
        "SET within ONCE, 16 at a time",
        REQUESTS,
        16,
        once,
    );
}

/// What the limit on processor time costs the cheapest request.
fn time_limit() {
    let limit = TimeLimit {
        clock: clock::processor_time,
        per_request: Duration::from_millis(150),
    };
    for depth in [1, 16] {
        for (name, time_limit) in [("without", None), ("with", Some(limit))].repeat(3) {
            let mut rig = Rig::with(Config {
                time_limit,
                ..Config::default()
            });
            rig.ask("SET key value");
            let title = format!("GET, {depth} at a time, {name} the limit");
            run(&mut rig, &title, KEYS, depth, |_| "GET key".into());
        }
    }
}

fn hashes() {
    let mut random = Rng::with_seed(1);
    for fields in [16, 100, 1000, 10_000, 1_000_000] {
        let (mut rig, value) = (Rig::new(), "v".repeat(40));
        let title = |what: &str| format!("{what}, hash of {fields} fields");
        run(
            &mut rig,
            &title("HSET of a new field"),
            fields,
            1,
            |field| format!("HSET h item:{field} {value}"),
        );
        println!(
            "{:<44} {:>25}",
            title("all entries"),
            rig.host.log.slot_sizes()[0].1.bytes
        );
        run(&mut rig, &title("HSET"), 5000, 1, |_| {
            format!("HSET h item:{} {value}", random.usize(..fields))
        });
        run(&mut rig, &title("HGET"), 5000, 1, |_| {
            format!("HGET h item:{}", random.usize(..fields))
        });
        if fields <= 10_000 {
            run(&mut rig, &title("HGETALL"), 500, 1, |_| "HGETALL h".into());
        }
    }
}

fn board() {
    let (mut rig, mut random) = (Rig::new(), Rng::with_seed(1));
    let mut any = || random.usize(..KEYS);
    run(
        &mut rig,
        "ZADD of a new member, 16 at a time",
        KEYS,
        16,
        |member| format!("ZADD z {} player:{member}", any()),
    );
    for (title, request) in [
        ("ZADD of a new score", "ZADD z POINTS MEMBER"),
        ("ZSCORE", "ZSCORE z MEMBER"),
        ("ZREVRANK", "ZREVRANK z MEMBER"),
        ("top ten", "ZREVRANGE z 0 9 WITHSCORES"),
    ] {
        run(
            &mut rig,
            &format!("{title}, 16 at a time"),
            KEYS,
            16,
            |_| {
                let request = request.replace("POINTS", &any().to_string());
                request.replace("MEMBER", &format!("player:{}", any()))
            },
        );
    }
    println!(
        "{:<44} {:>25}",
        "memory for each member",
        rig.host.log.usage().live_bytes as usize / KEYS
    );
}

fn queue() {
    let (mut rig, job) = (Rig::new(), "j".repeat(40));
    run(
        &mut rig,
        "RPUSH up to a million, 16 at a time",
        KEYS,
        16,
        |_| format!("RPUSH q {job}"),
    );
    run(&mut rig, "LPOP of them all, 16 at a time", KEYS, 16, |_| {
        "LPOP q".into()
    });
    run(
        &mut rig,
        "XADD up to a million, 16 at a time",
        KEYS,
        16,
        |_| format!("XADD x * job {job}"),
    );
}

fn groups() {
    const COUNT: usize = 20_000;
    for pending in [0, KEYS] {
        let (mut rig, job) = (Rig::new(), "j".repeat(20));
        let mut each = |title: &str, count, request: &dyn Fn(usize) -> String| {
            run(
                &mut rig,
                &format!("{title}, {pending} pending"),
                count,
                1,
                request,
            )
        };
        let read = |count| format!("XREADGROUP GROUP g c COUNT {count} STREAMS x >");
        let id = |number| format!("{START_MS}-{}", pending + 100 + number);
        each("XGROUP CREATE", 1, &|_| {
            "XGROUP CREATE x g 0 MKSTREAM".into()
        });
        each("XADD", pending + 100 + 11 * COUNT, &|_| {
            format!("XADD x {START_MS}-* job {job}")
        });
        each("XREADGROUP of 100", pending / 100 + 1, &|_| read(100));
        each("XREADGROUP of 1", COUNT, &|_| read(1));
        each("XACK of 1", COUNT, &|at| format!("XACK x g {}", id(at)));
        each("XREADGROUP of 10", COUNT, &|_| read(10));
        each("XACK of 10", COUNT, &|at| {
            format!(
                "XACK x g {}",
                Vec::from_iter((0..10).map(|it| id(COUNT + 10 * at + it))).join(" ")
            )
        });
        println!(
            "{:<44} {:>25}",
            "all entries",
            rig.host.log.slot_sizes()[0].1.bytes
        );
    }
}

fn uniques() {
    for size in [1000, 100_000, KEYS] {
        let mut rig = Rig::new();
        run(&mut rig, &format!("PFADD up to {size}"), size, 16, |it| {
            format!("PFADD h player:{it}")
        });
        run(&mut rig, &format!("PFCOUNT of {size}"), 5000, 16, |_| {
            "PFCOUNT h".into()
        });
    }
}

fn places() {
    let (mut rig, mut random) = (Rig::new(), Rng::with_seed(1));
    let mut place = || format!("{:.6} {:.6}", random.f64(), 50.0 + random.f64());
    run(&mut rig, "GEOADD up to a million", KEYS, 16, |it| {
        format!("GEOADD z {} player:{it}", place())
    });
    run(
        &mut rig,
        "GEOSEARCH for the nearest 10 of 100",
        20_000,
        16,
        |_| {
            format!(
                "GEOSEARCH z FROMLONLAT {} BYRADIUS 500 m COUNT 10 WITHDIST",
                place()
            )
        },
    );
}

#[expect(
    clippy::disallowed_methods,
    reason = "a benchmark needs the real clock"
)]
fn run(
    rig: &mut Rig,
    title: &str,
    count: usize,
    depth: usize,
    request: impl FnMut(usize) -> String,
) {
    let requests: Vec<_> = (0..count)
        .map(request)
        .map(|line| encode(&line.split(' ').collect::<Vec<_>>()))
        .collect();
    let (mut spent, mut appended) = (Duration::ZERO, 0);
    for batch in requests.chunks(depth) {
        let done = rig.clients.stats().requests + batch.len() as u64;
        rig.clients.receive(ClientId(0), &batch.concat());
        // A write may have to wait for the cleaner.
        while rig.clients.stats().requests < done {
            rig.clock.now = rig.clock.now + Duration::from_millis(1);
            rig.clock.wall_ms += 1;
            let began = Instant::now();
            rig.serve();
            spent += began.elapsed();
            appended += rig.save();
            while rig.host.log.maintain(rig.clock.wall_ms, true) {}
            while let Some(revision) = rig.host.log.take_revision() {
                rig.host.log.revision_done(revision.id);
            }
        }
        let output = rig.clients.output(ClientId(0));
        assert!(
            !matches!(output, [b'-', ..] | [b'$', b'-', ..]),
            "{}",
            output.escape_ascii()
        );
        rig.discard_output(0);
        rig.saved.clear();
    }
    println!(
        "{title:<44} {:>10} {:>14}",
        spent.as_nanos() / count as u128,
        appended / count
    );
}
