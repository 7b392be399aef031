//! Requests whose work was once not charged, and ordinary ones that were charged too much.

use crate::expensive::processor_time;
use crate::rig::{Rig, encode};
use scatterback_commands::Access;
use scatterback_protocol::Seq;
use scatterback_protocol::machine::{ClientId, ClientPort};
use std::time::Duration;

const TOO_MUCH: &str = "-ERR the request reads or writes too much at once";
/// It lies so nearly between two doubles that rounding it takes over ten microseconds.
const HARD_TO_PARSE: &str = "1.7976931348623158079e308";
/// The standard library takes microseconds to print it.
const HARD_TO_PRINT: &str = "8.3003569327432705e+307";

/// The words of `start`, and then those of `repeated` so many times.
fn request(start: &str, repeated: &[&str], times: usize) -> Vec<u8> {
    encode(&[start.split(' ').collect(), repeated.repeat(times)].concat())
}

fn ask(rig: &mut Rig, request: &[u8]) -> String {
    rig.send_bytes(0, request);
    rig.save();
    rig.read(0)
}

/// The least processor time of three runs.
fn time(mut run: impl FnMut()) -> Duration {
    let once = |_| {
        let began = processor_time();
        run();
        processor_time() - began
    };
    (0..3).map(once).min().unwrap()
}

/// How many of these requests the port runs before it lets the node do anything else.
fn run_in_one_turn(rig: &mut Rig, request: &[u8], times: usize) -> u64 {
    let before = rig.clients.stats().requests;
    rig.clients.receive(ClientId(0), &request.repeat(times));
    rig.clients.serve(rig.clock, &mut rig.host);
    rig.clients.stats().requests - before
}

#[test]
fn numbers_that_are_hard_to_parse_are_charged() {
    let answers = |number: &str| {
        let mut rig = Rig::without_jobs();
        ask(&mut rig, &request("RPUSH list", &[number], 3000));
        let script = |body: &str| {
            let script = format!("for i = 1, 3000 do {body} end return 1");
            encode(&["EVAL", &script, "1", "none", number])
        };
        let mut payload = b"\x03\x4b\xb8".to_vec();
        payload.extend(
            [b"\x01m", &[number.len() as u8][..], number.as_bytes()]
                .concat()
                .repeat(3000),
        );
        payload.extend([9, 0]);
        payload.extend(scatterback_rdb::checksum(&payload).to_le_bytes());
        [
            request("ZUNION 1 none", &["WEIGHTS", number], 3000),
            request("ZADD z", &[number, "m"], 3000),
            request("SORT_RO list LIMIT 0 1", &[], 0),
            encode(&[b"RESTORE", &b"k"[..], b"0", &payload]),
            script("redis.call('zcount', KEYS[1], ARGV[1], ARGV[1])"),
            script("redis.pcall('blpop', KEYS[1], ARGV[1])"),
            script("loadstring('return ' .. ARGV[1])"),
        ]
        .map(|request| ask(&mut rig, &request).starts_with("-ERR the "))
    };
    assert_eq!(answers(HARD_TO_PARSE), [true; 7]);
    assert_eq!(answers("1.7976931348623157e308"), [false; 7]);
    assert_eq!(answers("12345.678901234567890123"), [false; 7]);
}

#[test]
fn no_score_is_much_harder_to_print_than_another() {
    let [hard, easy] = [HARD_TO_PRINT, "1.2345678901234567e+300"].map(|score| {
        let mut rig = Rig::new();
        rig.ask(&format!("ZADD z {score} m"));
        time(|| assert!(rig.ask("ZRANDMEMBER z -50000 WITHSCORES").starts_with('*')))
    });
    assert!(hard < 3 * easy, "{hard:?} against {easy:?}");
}

#[test]
fn a_script_is_charged_for_printing_the_numbers_that_it_passes_on() {
    let script = format!("for i = 1, 20000 do redis.pcall('x', {HARD_TO_PRINT}) end");
    let reply = ask(&mut Rig::without_jobs(), &encode(&["EVAL", &script, "0"]));
    assert!(reply.contains("too much at once"), "{reply}");
}

#[test]
fn a_payload_that_is_too_large_is_not_built() {
    let (mut rig, body) = (Rig::without_jobs(), "v".repeat(1_000_000));
    for _ in 0..40 {
        ask(&mut rig, &encode(&["XADD", "events", "*", "body", &body]));
    }
    let allocated = allocation_counter::measure(|| assert_eq!(rig.ask("DUMP events"), TOO_MUCH));
    assert!(allocated.bytes_total < 1 << 20, "{allocated:?}");
}

#[test]
fn a_long_key_is_charged_each_time_that_it_is_written() {
    let add = |key_bytes| {
        let mut words = vec!["ZADD".to_owned(), "k".repeat(key_bytes), "NX".to_owned()];
        words.extend((0..2000).flat_map(|it| [it.to_string(), format!("m{it}")]));
        ask(&mut Rig::without_jobs(), &encode(&words))
    };
    assert_eq!([add(1000), add(60_000)], [":2000", TOO_MUCH]);
}

#[test]
fn repeats_of_members_whose_hashes_collide_cost_no_more_than_others() {
    let [colliding, plain] = ["77a8715bd47cc", "77a8715bd47cd"].map(|other| {
        let members = [["1d7a40a193bca"].repeat(10_000), [other].repeat(10_000)];
        let request = request("SADD s", &members.concat(), 1);
        time(|| assert!(ask(&mut Rig::new(), &request) == ":2"))
    });
    assert!(colliding < 5 * plain, "{colliding:?} against {plain:?}");
}

#[test]
fn a_read_of_what_is_saved_does_not_pay_for_the_unsaved_versions() {
    let exists = request("EXISTS", &["k"], 2000);
    let [large, small] = [1_000_000, 1].map(|bytes| {
        let mut rig = Rig::without_jobs();
        for client in 1..=3 {
            rig.send_bytes(client, &encode(&["SET", "k", &"v".repeat(bytes)]));
        }
        rig.clients.open(ClientId(4));
        rig.send(4, "SET k short");
        time(|| {
            rig.send_bytes(0, &exists);
            assert_eq!(rig.read(0), ":0");
        })
    });
    assert!(large < 5 * small, "{large:?} against {small:?}");
}

#[test]
fn a_read_that_steps_back_through_too_many_versions_waits_instead() {
    let mut rig = Rig::without_jobs();
    rig.send(1, &["SET k v"; 250].join(";"));
    rig.send_bytes(0, &request("EXISTS", &["k"], 6000));
    assert_eq!(rig.read(0), "");
    rig.save();
    assert_eq!(rig.read(0), ":6000");
}

#[test]
fn matching_patterns_uses_up_the_turn() {
    let pattern = format!("*[{}]", "#".repeat(4000));
    let config = encode(&["CONFIG", "GET", &pattern]);
    assert_eq!(run_in_one_turn(&mut Rig::new(), &config, 10), 1);
    let mut rig = Rig::new();
    let scan = encode(&["INSLOTS", "0", "0", "SCAN", "0", "MATCH", &pattern]);
    let key = (0..).map(|it| format!("{{{it}}}{}", "k".repeat(1000)));
    let key = { key }.find(|key| scatterback_protocol::Slot::of(key.as_bytes()).index() == 0);
    rig.ask(&format!("SET {} v", key.unwrap()));
    assert_eq!(run_in_one_turn(&mut rig, &scan, 10), 1);
}

fn session_keys(numbers: std::ops::Range<usize>) -> Vec<String> {
    let key = |it| format!("{{x}}tenant:12345:session:{it:039}");
    numbers.map(key).collect()
}

/// Runs the command on all these names, a few thousand at a time, with `after` behind each.
fn for_all(rig: &mut Rig, command: &str, names: &[String], after: &[&str]) {
    for names in names.chunks(2000) {
        let words = names.iter().flat_map(|it| [&[&**it], after].concat());
        let reply = ask(rig, &request(command, &words.collect::<Vec<_>>(), 1));
        assert!(!reply.starts_with('-'), "{reply}");
        rig.tick();
    }
}

#[test]
fn a_scan_returns_fewer_names_if_matching_them_is_costly() {
    let (mut rig, names) = (Rig::new(), session_keys(0..12_000));
    for_all(&mut rig, "MSET", &names, &["1"]);
    for_all(&mut rig, "SADD set", &names, &[]);
    let costly = format!("*[{}]", "0123456789".repeat(10));
    for pattern in ["{x}tenant:12345:session:00000000*", &costly] {
        for command in ["SCAN", "SSCAN set"] {
            let (mut cursor, mut found) = ("0".to_owned(), 0);
            while found == 0 || cursor != "0" {
                let reply = rig.ask(&format!("{command} {cursor} MATCH {pattern} COUNT 10000"));
                assert!(reply.starts_with('*'), "{command} {pattern}: {reply}");
                cursor = reply.split(' ').nth(2).unwrap().to_owned();
                found += reply.matches("tenant").count();
            }
            assert_eq!(found, names.len());
        }
    }
    assert!(
        rig.ask("KEYS {x}tenant:12345:session:00000000*")
            .starts_with("*12000 ")
    );
}

/// What `KEYS` answers for two keys, after so many of their slot have been deleted.
fn keys_after_deleting(count: usize) -> String {
    let (mut rig, names) = (Rig::new(), session_keys(0..count + 2));
    for_all(&mut rig, "MSET", &names, &["1"]);
    for_all(&mut rig, "DEL", &names[2..], &[]);
    rig.ask("KEYS *")
}

#[test]
fn keys_is_answered_after_many_keys_were_deleted() {
    let reply = keys_after_deleting(200_000);
    assert!(reply.starts_with("*2 "), "{reply}");
}

#[test]
fn keys_is_answered_after_very_many_keys_of_a_slot_were_deleted() {
    let is_answered = keys_after_deleting(300_000).starts_with("*2 ");
    assert!(is_answered, "KEYS was refused on a node with two keys");
}

#[test]
fn keys_that_takes_several_turns_gives_each_key_once() {
    let (mut rig, names) = (Rig::new(), session_keys(0..400_000));
    for_all(&mut rig, "MSET", &names, &["1"]);
    for_all(&mut rig, "DEL", &names[70_000..], &[]);
    assert!(rig.ask("KEYS *").starts_with("*70000 "));
    for_all(&mut rig, "DEL", &names[10_000..70_000], &[]);
    let reply = rig.ask("KEYS *");
    let mut found = Vec::from_iter(reply.split(' ').filter(|it| it.contains("tenant")));
    found.sort_unstable();
    assert!(found == names[..10_000]);
}

#[test]
fn keys_that_takes_several_turns_shows_one_instant() {
    let (mut rig, names) = (Rig::new(), session_keys(0..300_100));
    for_all(&mut rig, "MSET", &names, &["1"]);
    for_all(&mut rig, "DEL", &names[100..], &[]);
    let renames = names[..100]
        .iter()
        .map(|it| format!("RENAME {it} {it}-new"));
    rig.clients.receive(ClientId(1), b"KEYS *\r\n");
    rig.clients.serve(rig.clock, &mut rig.host);
    assert_eq!(rig.read(1), "");
    rig.ask(&Vec::from_iter(renames).join(";"));
    assert!(rig.read(1).starts_with("*100 "));
}

#[test]
fn an_approximate_trim_removes_only_as_much_as_it_can_afford() {
    let mut rig = Rig::new();
    let add = encode(&["XADD", "log", "*", "f", &"v".repeat(1000)]);
    for _ in 0..300 {
        ask(&mut rig, &add.repeat(100));
    }
    for _ in 0..20 {
        let reply = rig.ask("XADD log MAXLEN ~ 1000 * f v");
        assert!(reply.starts_with('$'), "{reply}");
    }
    assert_eq!(rig.ask("XLEN log"), ":1020");
}

#[test]
fn a_request_may_do_as_much_during_a_recovery_as_at_other_times() {
    let (mut rig, mut random) = (Rig::without_jobs(), fastrand::Rng::with_seed(1));
    let mut add = |members: &mut dyn Iterator<Item = usize>| {
        let mut words = vec!["ZADD".to_owned(), "z".to_owned()];
        for member in members {
            words.extend([
                random.u32(..200_000).to_string(),
                format!("player:{member}"),
            ]);
        }
        encode(&words)
    };
    for first in (0..200_000).step_by(1000) {
        assert_eq!(ask(&mut rig, &add(&mut (first..first + 1000))), ":1000");
    }
    assert_eq!(ask(&mut rig, &add(&mut (0..200_000).step_by(100))), ":0");
    rig.host.access = Access::Restoring {
        final_above: Seq(0),
        progress: 0,
        blocked: None,
    };
    assert_eq!(ask(&mut rig, &add(&mut (1..200_000).step_by(100))), ":0");
}

#[test]
fn a_costly_request_that_is_held_runs_only_once_in_a_turn() {
    let mut rig = Rig::new();
    let add = |members: &mut dyn Iterator<Item = usize>| {
        let pairs = String::from_iter(members.map(|it| format!(" {it} player:{it}")));
        request(&format!("ZADD z{pairs}"), &[], 0)
    };
    for first in (0..20_000).step_by(1000) {
        assert_eq!(ask(&mut rig, &add(&mut (first..first + 1000))), ":1000");
    }
    // Only the root of the set and a few pages are back.
    let final_above = rig.host.log.last_seq();
    assert_eq!(ask(&mut rig, &request("ZADD z 0 other", &[], 0)), ":1");
    let restoring = |progress| Access::Restoring {
        final_above,
        progress,
        blocked: None,
    };
    rig.host.access = restoring(0);
    let before = rig.clients.stats().work;
    assert_eq!(ask(&mut rig, &add(&mut (0..20_000).step_by(5))), "");
    let (first, fetched) = (rig.clients.stats().work - before, rig.host.fetches.len());
    assert!(fetched > 1);

    // This attempt finds nothing new to fetch, so no dry run follows it.
    rig.host.access = restoring(1);
    rig.serve();
    let second = rig.clients.stats().work - before - first;
    assert_eq!(rig.host.fetches.len(), fetched);
    assert!(first < second * 5 / 4, "{first} against {second}");

    rig.host.access = Access::Open;
    rig.serve();
    rig.save();
    assert_eq!(rig.read(0), ":0");
}

#[test]
fn a_costly_request_that_is_held_does_not_hide_the_requests_behind_it() {
    let script = "for i = 1, 200000 do end return redis.call('GET', KEYS[1])";
    let eval = ["EVAL", script, "2", "{a}1", "{a}2"];
    let sent_ms = crate::rig::START_MS.to_string();
    let once = [&["ONCE", "client", "1", "0", &sent_ms][..], &eval].concat();
    let keys = String::from_iter((1..5000).map(|it| format!(" {{a}}{it}")));
    let mget = request(&format!("MGET{keys}"), &[], 0);
    for (case, front) in [encode(&eval), encode(&once), mget].iter().enumerate() {
        let held = |behind: &str| {
            let mut rig = Rig::new();
            rig.host.access = Access::Restoring {
                final_above: rig.host.log.last_seq(),
                progress: 0,
                blocked: None,
            };
            let pipeline = [&front[..], &request(behind, &[], 0)].concat();
            assert_eq!(ask(&mut rig, &pipeline), "");
            rig
        };
        let fetches = held("GET {a}next").host.fetches;
        let is_fetched = |key: &str| fetches.contains(key.as_bytes());
        assert!(is_fetched("{a}2") && is_fetched("{a}next"), "case {case}");
    }
}

#[test]
fn listing_the_partners_of_a_transaction_shortens_the_turn() {
    let pairs = String::from_iter((0..28).map(|it| format!(" {{t}}{it} 1")));
    let request = request(&format!("MSET{pairs}"), &[], 0);
    let [without, with] = [Rig::at_first_level(), Rig::new()]
        .map(|mut rig| run_in_one_turn(&mut rig, &request, 5000));
    assert!(with * 2 < without, "{with} against {without}");
}
