//! A fuzzer that searches for requests that hold the serving thread for long.
//!
//! For each command of the table it tries requests on data of many shapes, and varies those that
//! took the most CPU time. The worst are then repeated, in a transaction and in a pipeline, which
//! shows work that is not charged. So is whichever of its forms took the most time for the work that
//! it was charged. `states` covers what no single request on saved data shows. The test tries only the obvious cases. For a search:
//!
//! ```sh
//! TRIES=500 SEED=7 cargo test --release -p scatterback-commands no_request_holds -- --nocapture
//! ```
//!
//! `COMMANDS=GET,SET` narrows it.

mod families;
pub mod grammar;
mod states;

use crate::rig::{Rig, encode};
use fastrand::Rng;
use grammar::{HARD_TO_PARSE, HARD_TO_PRINT, KEYS, LONG, Template, Usage};
use rustix::time::{ClockId, clock_gettime};
use scatterback_commands::Writes;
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
/// So many connections send the same requests at once, or hang up together.
const CROWD: usize = 32;
/// A request is first tried with few repeats, and with more only if it seems to be charged too little.
const SHARP_REPEATS: [usize; 3] = [2000, 16_000, 64_000];

/// What the node holds before a request.
struct Data {
    description: String,
    /// Those of the family that made it are the likeliest to work on it.
    family: String,
    /// Its items are slow to parse or to print.
    is_sharp: bool,
    records: Vec<u8>,
}

#[derive(Clone, Debug)]
struct Case {
    data: usize,
    /// A request of the same family that comes first, and the connection that sends it.
    before: Option<(usize, Template)>,
    request: Template,
    times: usize,
    manner: Manner,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Manner {
    Pipeline,
    Transaction,
    /// Many connections each send as much of the pipeline as the driver reads at a time.
    Crowd,
    /// Writes are refused once they are complete, so that the data need not be loaded again.
    WithoutEffect,
}

#[derive(Clone, Copy, Default)]
struct Cost {
    longest_turn: Duration,
    total: Duration,
    sent_bytes: usize,
    charged: u64,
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
    let mut rig = Rig::with_brief_jobs();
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
    let mut rig = Rig::with_brief_jobs();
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

/// The rig of the search is below feature level 4, and so has neither ties nor sums.
#[test]
fn neither_ties_nor_sums_hold_the_thread_for_long() {
    let (long, large) = ("k".repeat(60_000), "v".repeat(1_000_000));
    let each = |count, command: &dyn Fn(usize) -> String| {
        let commands = (0..count).map(|it| encode(&Vec::from_iter(command(it).split(' '))));
        Vec::from_iter(commands).concat()
    };
    let pairs = each(15_000, &|it| format!("MSET {{t}}x{it} 1 {{t}}y{it} 1"));
    let wide = String::from_iter((0..28).map(|it| format!(" {{t}}{}{it} 1", &long[..240])));
    let list = each(3, &|_| format!("RPUSH {{t}}list a {large} b"));
    let cases = [
        (vec![], each(1000, &|_| format!("MSET{wide}"))),
        (
            pairs.clone(),
            each(15_000, &|it| format!("INCR {{t}}x{it}")),
        ),
        (
            pairs.clone(),
            each(15_000, &|it| format!("COPY {{t}}x{it} {{t}}x0 REPLACE")),
        ),
        (
            pairs,
            each(15_000, &|it| format!("RENAME {{t}}x{it} {{t}}x{}", it + 1)),
        ),
        (
            each(60, &|it| format!("MSET {{t}}{long}{it} 1 {{t}}{long}y 1")),
            each(120, &|it| format!("INCR {{t}}{long}{}", it * 7 % 60)),
        ),
        (
            list.clone(),
            each(5000, &|it| {
                format!("LSET {{t}}list {} {it}", it % 3 * 2 + 1)
            }),
        ),
        (
            list.clone(),
            each(5000, &|_| "LMOVE {t}list {t}list LEFT RIGHT".into()),
        ),
        (list, each(5000, &|it| format!("LSET {{t}}list 2 {it}"))),
        (
            vec![],
            each(8, &|_| format!("HSET {{t}}hash f {large} g 1")),
        ),
    ];
    let forms = [
        ("", ""),
        ("MULTI", "EXEC"),
        ("MULTI", "PING batched-writes\r\nEXEC"),
    ];
    for (index, (data, requests)) in cases.iter().enumerate() {
        for (before, after) in forms {
            let (before, after) = (format!("{before}\r\n"), format!("{after}\r\n"));
            let bytes = [before.as_bytes(), requests, after.as_bytes()].concat();
            let once = |_| {
                let (mut rig, mut cost) = (Rig::with_brief_jobs(), Cost::default());
                rig.send_bytes(1, data);
                rig.save();
                send(&mut rig, 0, &bytes, &mut cost);
                cost.longest_turn
            };
            // Other programs can make a run slower, but never faster.
            let is_quick = (0..3).map(once).any(|it| it < LIMIT);
            assert!(is_quick, "case {index}, ending with {after}");
        }
    }
}

impl Runner<'_> {
    fn new(data: &[Data]) -> Runner<'_> {
        Runner {
            data,
            rig: Rig::with_brief_jobs(),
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
        if let Some(mut case) = self.most_undercharged(usage) {
            self.repeat(case.clone(), &mut worst);
            let grows = case.request.has_repeats();
            for &repeats in SHARP_REPEATS[1..].iter().filter(|_| grows) {
                case.request.repeats = repeats;
                self.repeat(case.clone(), &mut worst);
            }
        }
        worst
    }

    /// The slowest requests are mostly those that are rightly charged much, and hide the others. So
    /// this judges all forms of the command by their time for each unit of work.
    fn most_undercharged(&mut self, usage: &Usage) -> Option<Case> {
        let has_own = (self.data.iter()).any(|it| it.is_sharp && it.family == usage.family);
        let fits = |it: &Data| match has_own {
            true => it.is_sharp && it.family == usage.family,
            false => it.is_sharp && usage.family == "Keys",
        };
        let all = self.data;
        let (mut requests, mut worst) = (usage.sharp(SHARP_REPEATS[0]), (0, None));
        requests.retain(Template::has_repeats);
        requests.append(&mut usage.sharp(0));
        for data in (0..all.len()).filter(|&at| at == 0 || fits(&all[at])) {
            for request in &requests {
                let case = Case {
                    data,
                    before: None,
                    request: request.clone(),
                    times: 1,
                    manner: Manner::WithoutEffect,
                };
                let mut score = u128::MAX;
                for _ in 0..2 {
                    if score > worst.0 {
                        let cost = self.run(&case);
                        // The constant keeps the noise of very short runs from winning.
                        let work = u128::from(cost.charged) + 200_000;
                        score = score.min(cost.longest_turn.as_nanos() * 1000 / work);
                    }
                }
                if score > worst.0 {
                    worst = (score, Some(case));
                }
            }
        }
        worst.1
    }

    /// Sends the request ever more often, so that one that is far too slow is never run for long.
    fn repeat(&mut self, mut case: Case, worst: &mut (Duration, Case)) {
        let request_bytes = case.request.encode(&mut 0).len();
        for manner in [Manner::Pipeline, Manner::Transaction, Manner::Crowd] {
            (case.manner, case.times) = (manner, 1);
            if manner == Manner::Crowd {
                case.times = READ_BYTES / request_bytes;
            }
            while worst.0 <= LIMIT && case.times > 0 {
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
                let is_long = manner == Manner::Pipeline && cost.total > PIPELINE_TIME_MAX;
                if room < 2 || is_long || manner == Manner::Crowd {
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
            manner: Manner::Pipeline,
        }
    }

    fn run(&mut self, case: &Case) -> Cost {
        if self.loaded.replace(case.data) != Some(case.data) {
            self.rig = Rig::with_brief_jobs();
            self.rig.clock.wall_ms += 1;
            let records = &self.data[case.data].records;
            assert_eq!(
                self.rig.host.log.replay(records, usize::MAX),
                Ok(records.len())
            );
            assert_eq!(
                self.rig.host.log.apply_patches(&mut { usize::MAX }),
                Ok(true)
            );
        }
        let (rig, mut cost) = (&mut self.rig, Cost::default());
        rig.clients = Rig::with_brief_jobs().clients;
        let last_seq = rig.host.log.last_seq();
        if let Some((client, before)) = &case.before {
            send(rig, *client, &before.encode(&mut 0), &mut Cost::default());
        }
        let serial = &mut 0;
        let mut bytes: Vec<_> = (0..case.times)
            .map(|_| case.request.encode(serial))
            .collect();
        match case.manner {
            Manner::Pipeline => {}
            Manner::Transaction => {
                bytes.insert(0, encode(&["MULTI"]));
                bytes.push(encode(&["EXEC"]));
            }
            Manner::Crowd => {
                for client in (2..CROWD).map(ClientId) {
                    rig.clients.open(client);
                    rig.clients.receive(client, &bytes.concat());
                }
            }
            Manner::WithoutEffect => rig.host.writes = Writes::Refused("only a trial"),
        }
        send(rig, 0, &bytes.concat(), &mut cost);
        (rig.host.writes, cost.charged) = (Writes::Open, rig.clients.stats().work);
        cost.time(|| rig.clients.close(ClientId(0)));
        self.loaded.take_if(|_| rig.host.log.last_seq() != last_seq);
        cost
    }
}

impl Cost {
    fn time<T>(&mut self, turn: impl FnOnce() -> T) -> T {
        let began = processor_time();
        let result = turn();
        let took = processor_time() - began;
        self.longest_turn = self.longest_turn.max(took);
        self.total += took;
        result
    }
}

/// What this thread has used so far.
pub fn processor_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap()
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
        manner: Manner::Pipeline,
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

/// Nothing, strings that are slow to parse, many keys, and each type of value in several shapes.
fn make_data(usages: &[Usage]) -> Vec<Data> {
    let mut all = Vec::new();
    let mut add =
        |description: String, family: &str, requests: &mut dyn Iterator<Item = Vec<u8>>| {
            let is_sharp = description.starts_with("hard numbers");
            let mut rig = Rig::with_brief_jobs();
            for request in requests {
                rig.send_bytes(0, &request);
                rig.save();
                rig.discard_output(0);
            }
            all.push(Data {
                description,
                family: family.to_owned(),
                is_sharp,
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
    // The search runs 1 ms later, when some of these fields have expired.
    for (requests, count, name_bytes, ms) in [
        (1, 300, 0, 9),
        (100, 300, 0, 9),
        (100, 300, 0, 1),
        (100, 1, 30_000, 1),
    ] {
        let request = |serial: usize| {
            let field = |it| format!(" {}{} v", "0".repeat(name_bytes), serial / 2 * count + it);
            let (key, pairs) = (KEYS[serial % 2], String::from_iter((0..count).map(field)));
            let ms = if serial < 2 { 9 } else { ms };
            encode(&Vec::from_iter(
                format!("HSETEX {key} PX {ms} FIELDS {count}{pairs}").split(' '),
            ))
        };
        let description = format!("{requests} x {count} fields of {name_bytes} bytes for {ms} ms");
        add(description, "Hashes", &mut (0..2 * requests).map(request));
    }
    for (description, family, lines) in families::data() {
        let request = |line: String| encode(&Vec::from_iter(line.split(' ')));
        add(
            description.to_owned(),
            family,
            &mut lines.into_iter().map(request),
        );
    }
    for usage in makers(usages) {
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
        let hard = |(from_end, text)| {
            let plain = usage.plain(KEYS[0], 500, (0, 0));
            let (template, mut serial) = (plain.with_repeated(from_end, text), 0);
            (0..40).map(move |_| template.encode(&mut serial))
        };
        let mut requests = [(0, HARD_TO_PARSE), (1, HARD_TO_PRINT)]
            .into_iter()
            .flat_map(hard);
        add(
            format!("hard numbers by {}", usage.name),
            &usage.family,
            &mut requests,
        );
    }
    all
}

/// For each type of collection, the first command that makes one from nothing.
fn makers(usages: &[Usage]) -> Vec<&Usage> {
    let mut types = BTreeSet::from(["+none".to_owned(), "+string".to_owned()]);
    let makes_new_type = |usage: &&Usage| {
        let mut rig = Rig::with_brief_jobs();
        rig.send_bytes(1, &usage.plain(KEYS[0], 0, (0, 0)).encode(&mut 0));
        rig.save();
        types.insert(rig.ask(&format!("TYPE {}", KEYS[0])))
    };
    let makers: Vec<_> = usages.iter().filter(makes_new_type).collect();
    assert!(types.contains("+hash"), "{types:?}");
    makers
}
