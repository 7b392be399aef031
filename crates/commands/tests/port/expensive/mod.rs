//! A fuzzer that searches for requests that hold the serving thread for long.
//!
//! For each command of the table it tries requests on data of many shapes, and varies those that
//! took the most CPU time. The worst are then repeated, in a transaction and in a pipeline, which
//! shows work that is not charged. The test tries only the obvious cases. For a search:
//!
//! ```sh
//! TRIES=500 SEED=7 cargo test --release -p scatterback-commands no_request_holds -- --nocapture
//! ```
//!
//! `COMMANDS=GET,SET` narrows it.

mod grammar;

use crate::rig::{Rig, encode};
use fastrand::Rng;
use grammar::{KEYS, LONG, Template, Usage};
use rustix::time::{ClockId, clock_gettime};
use scatterback_protocol::machine::{ClientId, ClientPort};
use std::collections::BTreeSet;
use std::sync::Mutex;
use std::time::Duration;

/// A build with assertions is several times slower, and runs beside other tests.
const LIMIT: Duration = Duration::from_millis(if cfg!(debug_assertions) { 250 } else { 50 });
/// The driver reads this much at a time.
const READ_BYTES: usize = 64 << 10;
const SENT_BYTES_MAX: usize = 8_000_000;
/// A pipeline is given up after this much time in all. Only its longest turn matters.
const PIPELINE_TIME_MAX: Duration = Duration::from_millis(30);

/// What the node holds before a request.
struct Data {
    description: String,
    /// Those of the family that made it are the likeliest to work on it.
    family: String,
    records: Vec<u8>,
}

#[derive(Clone, Debug)]
struct Case {
    data: usize,
    /// A request of the same family that comes first, and the connection that sends it.
    before: Option<(usize, Template)>,
    request: Template,
    times: usize,
    in_transaction: bool,
}

#[derive(Clone, Copy, Default)]
struct Cost {
    longest_turn: Duration,
    total: Duration,
    sent_bytes: usize,
}

/// Runs cases, and keeps its node for as long as they leave the data unchanged.
struct Runner<'a> {
    data: &'a [Data],
    rig: Rig,
    loaded: Option<usize>,
}

#[test]
fn no_request_holds_the_thread_for_long() {
    let setting = |name| std::env::var(name).ok();
    let number = |name, default| setting(name).map_or(default, |text| text.parse().unwrap());
    let (tries, seed, only) = (number("TRIES", 0), number("SEED", 1), setting("COMMANDS"));
    let usages = Usage::all();
    let data = make_data(&usages);
    let is_wanted = |usage: &&Usage| {
        only.iter()
            .all(|list| list.split(',').any(|it| it == usage.name))
    };
    let queue = Mutex::new((0..).zip(usages.iter().filter(is_wanted)));
    let too_slow = Mutex::new(Vec::new());
    let work = || {
        let mut runner = Runner::new(&data);
        while let Some((index, usage)) = { queue.lock().unwrap().next() } {
            let rng = &mut Rng::with_seed(seed << 16 | index);
            let (time, case) = runner.search(usage, &usages, tries, rng);
            let line = format!(
                "{time:.1?} {} on {}: {case:?}",
                usage.name, data[case.data].description
            );
            println!("{line}");
            if time > LIMIT {
                too_slow.lock().unwrap().push(line);
            }
        }
    };
    let threads = std::thread::available_parallelism().unwrap().get().min(16);
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    let too_slow = too_slow.into_inner().unwrap();
    assert!(too_slow.is_empty(), "{}", too_slow.join("\n"));
}

#[test]
fn transactions_that_once_took_seconds_are_quick() {
    let tie = format!(
        "1.{}5421010862427522170037264004349708557128906250{}1",
        "0".repeat(19),
        "0".repeat(5000)
    );
    let mut rig = Rig::new();
    rig.send_bytes(
        0,
        &encode(&["SET", "{t}text", &format!("1{}", "é".repeat(500_000))]),
    );
    for (request, times) in [
        (encode(&["INCR", "{t}text"]), 10_000),
        (encode(&["INCRBYFLOAT", "{t}float", &tie]), 24),
    ] {
        let mut cost = Cost::default();
        send(
            &mut rig,
            0,
            &[b"MULTI\r\n", &request.repeat(times)[..], b"EXEC\r\n"].concat(),
            &mut cost,
        );
        assert!(cost.longest_turn < LIMIT, "{:?}", cost.longest_turn);
    }
    // The last digit, far beyond those that are parsed, still decides the rounding.
    let mut rig = Rig::new();
    let half_way = "18446744073709551617";
    assert_eq!(
        rig.ask(&format!("INCRBYFLOAT a {half_way}.{}", "0".repeat(4000))),
        "$20 18446744073709551616"
    );
    assert_eq!(
        rig.ask(&format!("INCRBYFLOAT b {half_way}.{}1", "0".repeat(4000))),
        "$20 18446744073709551618"
    );
}

impl Runner<'_> {
    fn new(data: &[Data]) -> Runner<'_> {
        Runner {
            data,
            rig: Rig::new(),
            loaded: None,
        }
    }

    /// Returns the worst case that it finds, and its longest turn.
    fn search(
        &mut self,
        usage: &Usage,
        all: &[Usage],
        tries: u64,
        rng: &mut Rng,
    ) -> (Duration, Case) {
        // The slowest request may be too large to repeat, so the slowest for its size is kept too.
        let scores: [fn(&Cost) -> u128; 2] = [
            |cost| cost.longest_turn.as_nanos(),
            |cost| cost.longest_turn.as_nanos() * 1000 / (cost.sent_bytes as u128 + 100),
        ];
        let data = self.data;
        let tried = |case| (self.run(&case), case);
        let obvious: Vec<_> = obvious_cases(usage, data).map(tried).collect();
        let mut best = scores.map(|score| {
            obvious
                .iter()
                .max_by_key(|(cost, _)| score(cost))
                .unwrap()
                .clone()
        });
        let mut worst = (Duration::ZERO, best[0].1.clone());
        let mut repeated = BTreeSet::new();
        let mut repeat_new = |runner: &mut Self, best: &[(Cost, Case)]| {
            for (_, case) in best {
                if repeated.insert(format!("{case:?}")) {
                    runner.repeat(case.clone(), &mut worst);
                }
            }
        };
        repeat_new(self, &best);
        for attempt in 1..=tries {
            let mut case = self.random_case(usage, all, rng);
            let parent = best[rng.usize(..2)].1.clone();
            match rng.u8(..6) {
                0 => {
                    case = Case {
                        data: case.data,
                        ..parent
                    }
                }
                1 => {
                    case = Case {
                        before: case.before,
                        ..parent
                    }
                }
                2 | 3 => {
                    case = Case {
                        request: parent.request.mutated(rng),
                        ..parent
                    }
                }
                _ => {}
            }
            let cost = self.run(&case);
            for (best, score) in best.iter_mut().zip(scores) {
                if score(&cost) > score(&best.0) {
                    *best = (cost, case.clone());
                }
            }
            if attempt % 50 == 0 || attempt == tries {
                repeat_new(self, &best);
            }
        }
        worst
    }

    /// Sends the request ever more often, so that one that is far too slow is never run for long.
    fn repeat(&mut self, mut case: Case, worst: &mut (Duration, Case)) {
        for in_transaction in [false, true] {
            (case.in_transaction, case.times) = (in_transaction, 1);
            while worst.0 <= LIMIT {
                let cost = self.run(&case);
                let mut time = cost.longest_turn;
                // Other programs can make a run slower, but never faster.
                for _ in 0..3 {
                    if time > worst.0.max(LIMIT / 2) {
                        time = time.min(self.run(&case).longest_turn);
                    }
                }
                if time > worst.0 {
                    *worst = (time, case.clone());
                }
                let room = SENT_BYTES_MAX / (cost.sent_bytes + 150 * case.times);
                if room < 2 || !in_transaction && cost.total > PIPELINE_TIME_MAX {
                    break;
                }
                case.times *= room.min(16);
            }
        }
    }

    fn random_case(&self, usage: &Usage, all: &[Usage], rng: &mut Rng) -> Case {
        let fitting = (0..self.data.len()).filter(|&at| self.data[at].family == usage.family);
        let fitting = rng
            .choice(fitting.collect::<Vec<_>>())
            .filter(|_| rng.u8(..4) > 0);
        let relatives: Vec<_> = all.iter().filter(|it| it.family == usage.family).collect();
        let relative = rng.choice(relatives).filter(|_| rng.u8(..3) == 0);
        Case {
            data: fitting.unwrap_or(rng.usize(..self.data.len())),
            before: relative.map(|usage| (rng.usize(..2), usage.random(rng))),
            request: usage.random(rng),
            times: 1,
            in_transaction: false,
        }
    }

    fn run(&mut self, case: &Case) -> Cost {
        if self.loaded.replace(case.data) != Some(case.data) {
            self.rig = Rig::new();
            let records = &self.data[case.data].records;
            assert_eq!(
                self.rig.host.log.replay(records, usize::MAX),
                Ok(records.len())
            );
        }
        let (rig, mut cost) = (&mut self.rig, Cost::default());
        rig.clients = Rig::new().clients;
        let last_seq = rig.host.log.last_seq();
        if let Some((client, before)) = &case.before {
            send(rig, *client, &before.encode(&mut 0), &mut Cost::default());
        }
        let serial = &mut 0;
        let mut bytes: Vec<_> = (0..case.times)
            .map(|_| case.request.encode(serial))
            .collect();
        if case.in_transaction {
            bytes.insert(0, encode(&["MULTI"]));
            bytes.push(encode(&["EXEC"]));
        }
        send(rig, 0, &bytes.concat(), &mut cost);
        cost.time(|| rig.clients.close(ClientId(0)));
        self.loaded.take_if(|_| rig.host.log.last_seq() != last_seq);
        cost
    }
}

impl Cost {
    fn time<T>(&mut self, turn: impl FnOnce() -> T) -> T {
        let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
        let began = now();
        let result = turn();
        let took = now() - began;
        self.longest_turn = self.longest_turn.max(took);
        self.total += took;
        result
    }
}

/// The command's plainest form on all data, and with each slow value where no key exists.
fn obvious_cases(usage: &Usage, data: &[Data]) -> impl Iterator<Item = Case> {
    let plain = usage.plain(KEYS[0], 0, (0, 0));
    let slow: Vec<_> = plain.with_each_long_value().map(|it| (0, it)).collect();
    let all = (0..data.len())
        .map(move |data| (data, plain.clone()))
        .chain(slow);
    all.map(|(data, request)| Case {
        data,
        before: None,
        request,
        times: 1,
        in_transaction: false,
    })
}

/// Feeds the bytes to the port as the driver would, saves all writes and discards all replies.
fn send(rig: &mut Rig, client: usize, bytes: &[u8], cost: &mut Cost) {
    cost.sent_bytes += bytes.len();
    let is_transaction = bytes.ends_with(b"EXEC\r\n");
    for chunk in bytes.chunks(READ_BYTES) {
        cost.time(|| rig.clients.receive(ClientId(client), chunk));
        loop {
            if !is_transaction
                && cost.total > PIPELINE_TIME_MAX
                && cost.longest_turn * 2 < cost.total
            {
                return;
            }
            let wake = cost.time(|| rig.clients.serve(rig.clock, &mut rig.host));
            let mut is_busy = wake <= rig.clock.now;
            while let Some(appended) = rig.host.log.take_appended(usize::MAX) {
                rig.host.log.mark_saved(appended.last_seq);
                is_busy = true;
            }
            is_busy |= !rig.clients.output(ClientId(client)).is_empty();
            rig.discard_output(client);
            if !is_busy {
                break;
            }
        }
    }
}

/// Nothing, strings that are slow to parse, many keys, and each type of value in several shapes. A
/// type is made by the first command that makes one from nothing.
fn make_data(usages: &[Usage]) -> Vec<Data> {
    let mut all = Vec::new();
    let mut add = |description, family: &str, requests: &mut dyn Iterator<Item = Vec<u8>>| {
        let mut rig = Rig::new();
        for request in requests {
            rig.send_bytes(0, &request);
            rig.save();
            rig.discard_output(0);
        }
        all.push(Data {
            description,
            family: family.to_owned(),
            records: rig.saved,
        });
    };
    add("nothing".to_owned(), "", &mut std::iter::empty());
    for text in LONG {
        let requests = KEYS.map(|key| encode(&["SET", key, &text.spell()]));
        add(
            format!("strings {text:?}"),
            "Strings",
            &mut requests.into_iter(),
        );
    }
    for (count, key_bytes, value_bytes) in [(29_000, 0, 1), (250, 30_000, 1), (20, 0, 1 << 20)] {
        let set = |serial| {
            let key = format!("{{t}}{}{serial}", "0".repeat(key_bytes));
            encode(&["SET", &key, &"v".repeat(value_bytes)])
        };
        let description = format!("{count} keys of {key_bytes} bytes with {value_bytes}");
        add(
            description,
            "All keys of one node",
            &mut (0..count).map(set),
        );
    }
    let mut types = vec!["+none".to_owned(), "+string".to_owned()];
    for usage in usages {
        let mut rig = Rig::new();
        rig.send_bytes(1, &usage.plain(KEYS[0], 0, (0, 0)).encode(&mut 0));
        rig.save();
        let made = rig.ask(&format!("TYPE {}", KEYS[0]));
        if types.contains(&made) {
            continue;
        }
        for (requests, repeats, padded) in [
            (100, 0, (0, 0)),
            (5000, 0, (0, 0)),
            (100, 500, (0, 0)),
            (20, 100, (0, 1000)),
            (100, 0, (0, 30_000)),
            (100, 0, (1, 30_000)),
        ] {
            let requests_on = |key| {
                let (template, mut serial) = (usage.plain(key, repeats, padded), 0);
                (0..requests).map(move |_| template.encode(&mut serial))
            };
            let description = format!("{requests} x {} x {repeats}, padded {padded:?}", usage.name);
            add(
                description,
                &usage.family,
                &mut KEYS.into_iter().flat_map(requests_on),
            );
        }
        types.push(made);
    }
    assert!(types.contains(&"+hash".to_owned()), "{types:?}");
    all
}
