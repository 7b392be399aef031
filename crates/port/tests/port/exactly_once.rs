//! `ONCE`: a request that is sent again gets its first reply, or a refusal, and never runs twice.

use crate::rig::{Rig, START_MS, catching, encode};
use scatterback_log::Kind;
use scatterback_probes::Mutant;

fn once(client: &str, seq: u64, acked: u64, sent_ms: u64, command: &str) -> String {
    format!("ONCE {client} {seq} {acked} {sent_ms} {command}")
}

#[test]
fn a_duplicate_gets_the_first_reply_across_a_recovery() {
    catching(&[Mutant::DuplicateRunsAgain], |mut rig| {
        let [first, second] = [1, 2].map(|seq| once("c", seq, 0, START_MS, "INCRBY k 5"));
        assert_eq!(
            rig.ask(&format!("{second}; {first}; {second}")),
            ":5 :10 :5"
        );
        rig.recover();
        assert_eq!(
            rig.ask(&format!("{first}; {second}; GET k; DBSIZE; KEYS *")),
            ":10 :5 $2 10 :1 *1 $1 k"
        );
    });
}

#[test]
fn a_write_and_its_receipt_are_saved_or_lost_together() {
    let (mut rig, request) = (Rig::new(), once("c", 1, 0, START_MS, "INCR k"));
    rig.send(1, &request);
    rig.send(2, &request);
    assert_eq!(rig.read(2), "");
    rig.recover();
    rig.send(3, &request);
    assert!(rig.save_one_record() && !rig.save_one_record());
    rig.recover();
    assert_eq!(
        [rig.read(3), rig.ask(&request), rig.ask("GET k")],
        [":1", ":1", "$1 1"]
    );
}

#[test]
fn a_failure_is_a_result_too() {
    let (mut rig, request) = (Rig::new(), once("c", 1, 0, START_MS, "INCR k"));
    let failure = rig.ask(&format!("SET k text; {request}"));
    assert_eq!(rig.ask(&format!("SET k 1; {request}")), failure);
}

#[test]
fn a_repeated_transaction_gets_its_reply_whatever_became_of_the_watch() {
    let (mut rig, exec) = (Rig::new(), once("c", 1, 0, START_MS, "EXEC"));
    let trade = format!("MULTI; DECR {{t}}a; INCR {{t}}b; {exec}");
    assert!(rig.ask(&trade).ends_with("*2 :-1 :1"));
    assert!(
        rig.ask(&format!("WATCH {{t}}b; INCR {{t}}b; {trade}"))
            .ends_with("*2 :-1 :1")
    );
    assert_eq!(rig.ask("MGET {t}a {t}b"), "*2 $2 -1 $1 2");
}

#[test]
fn receipts_stay_small_and_what_they_forget_never_runs_again() {
    let mut rig = Rig::new();
    for (client, lag, bytes_max) in [("prompt", 1, 150), ("never", u64::MAX, 8000)] {
        let request = |seq: u64| {
            once(
                client,
                seq,
                seq.saturating_sub(lag),
                START_MS,
                &format!("INCR {client}"),
            )
        };
        for seq in 1..=2000 {
            rig.send(0, &request(seq));
            assert!(rig.save() <= bytes_max);
            assert_eq!(rig.read(0), format!(":{seq}"));
        }
        assert!(rig.ask(&request(1000)).starts_with("-FORGOTTEN"));
        assert_eq!(rig.ask(&request(2000)), ":2000");
    }
}

#[test]
fn a_quiet_client_is_forgotten_for_good_whatever_the_next_clock_says() {
    catching(&[Mutant::ForgetWithoutDedupWatermark], |mut rig| {
        let old = once("c0", 1, 0, START_MS, "INCR k");
        for client in 0..1000 {
            rig.ask(&once(&format!("c{client}"), 1, 0, START_MS, "INCR k"));
        }
        rig.recover();
        rig.wait_ms(590_000);
        assert_eq!(rig.ask(&old), ":1");
        rig.wait_ms(20_000);
        rig.save();
        assert_eq!(rig.count(Kind::Receipts), 0);
        rig.recover();
        rig.clock.wall_ms = START_MS;
        assert!(rig.ask(&old).starts_with("-FORGOTTEN"));
        assert_eq!(rig.ask(&once("c0", 2, 0, START_MS + 1, "INCR k")), ":1001");
        assert!(rig.ask(&old).starts_with("-FORGOTTEN"));
    });
}

#[test]
fn a_time_that_is_briefly_wrong_drops_no_receipts() {
    let mut rig = Rig::new();
    rig.wait_ms(700_000);
    rig.clock.wall_ms += 700_000;
    let early = once("fast", 1, 0, rig.clock.wall_ms, "INCR k");
    assert_eq!(rig.ask(&early), ":1");
    rig.clock.wall_ms += 86_400_000;
    rig.wait_ms(590_000);
    rig.clock.wall_ms -= 87_100_000;
    assert_eq!(rig.ask(&once("c", 1, 0, rig.clock.wall_ms, "INCR k")), ":2");
    assert_eq!(rig.ask(&early), ":1");
}

#[test]
fn a_request_can_be_settled_although_the_time_has_gone_back() {
    let mut rig = Rig::new();
    rig.clock.wall_ms -= 700_000;
    let request = once("c", 1, 0, START_MS, "INCR k");
    assert!(rig.ask(&request).starts_with("-ERR sent-ms"));
    assert_eq!(rig.ask(&request.replace(" 1 0 ", " 1 SETTLE ")), "*0");
}

#[test]
fn a_dedup_watermark_in_the_future_is_named_and_can_be_passed() {
    let (mut rig, fast_ms) = (Rig::new(), START_MS + 3_600_000);
    rig.clock.wall_ms = fast_ms;
    let old = once("fast", 1, 0, fast_ms, "INCR k");
    assert_eq!(rig.ask(&old), ":1");
    rig.wait_ms(660_000);
    rig.clock.wall_ms = START_MS + 660_000;
    let refusal = rig.ask(&once("c", 1, 0, rig.clock.wall_ms, "INCR k"));
    assert!(
        refusal.ends_with(&format!(" at least {}", fast_ms + 1)),
        "{refusal}"
    );
    assert!(
        rig.ask(&once("c", 1, 0, fast_ms + 2, "INCR k"))
            .starts_with("-ERR sent-ms")
    );
    assert_eq!(rig.ask(&once("c", 1, 0, fast_ms + 1, "INCR k")), ":2");
    assert!(rig.ask(&old).starts_with("-FORGOTTEN"));
}

#[test]
#[should_panic(expected = "a new request with the right time is refused")]
fn known_bug_once_with_the_right_time_is_refused_after_clocks_were_fast() {
    let (mut rig, fast_ms) = (Rig::new(), START_MS + 3_600_000);
    rig.clock.wall_ms = fast_ms;
    assert_eq!(rig.ask(&once("fast", 1, 0, fast_ms, "INCR k")), ":1");
    rig.wait_ms(660_000);
    rig.clock.wall_ms = START_MS + 660_000;
    rig.wait_ms(660_000);
    let reply = rig.ask(&once("c", 1, 0, rig.clock.wall_ms, "INCR k"));
    let is_refused = reply.starts_with("-FORGOTTEN");
    assert!(!is_refused, "a new request with the right time is refused");
    assert_eq!(reply, ":2");
}

#[test]
fn a_full_node_still_deletes() {
    let mut rig = Rig::new();
    rig.ask("SET k v");
    rig.host.log.set_growth_limit(Some(0));
    assert!(
        rig.ask(&once("c", 1, 0, START_MS, "SET other v"))
            .starts_with("-OOM")
    );
    assert_eq!(rig.ask(&once("c", 2, 0, START_MS, "DEL k")), ":1");
}

#[test]
fn a_full_recovery_master_takes_some_writes_that_were_sent_before_the_death() {
    let mut rig = Rig::new();
    rig.host.log.set_growth_limit(Some(0));
    rig.host.log.open_overdraft(START_MS);
    let mut set = |seq, sent_ms| {
        let command = format!("SET k{seq} {}", "v".repeat(1000));
        rig.ask(&once("c", seq, seq - 1, sent_ms, &command))
    };
    assert!(set(1, START_MS + 1).starts_with("-OOM"));
    let taken = (2..).take_while(|&seq| set(seq, START_MS) == "+OK").count() as u64;
    let most = rig.host.log.usage().capacity_bytes / 100 / 1000;
    assert!((1..=most).contains(&taken), "{taken}");
}

/// For 4 s, 80,000 requests a second come, each from a client that is never heard of again.
#[test]
fn the_sweeper_keeps_up_with_clients_that_send_one_request_each() {
    let mut rig = Rig::with(scatterback_commands::Config {
        receipts_kept: std::time::Duration::from_millis(100),
        ..Default::default()
    });
    for turn in 0..800 {
        let request = |n| once(&format!("{turn}-{n}"), 1, 0, rig.clock.wall_ms, "INCR k");
        let requests: Vec<String> = (0..400).map(request).collect();
        assert!(!rig.ask(&requests.join(";")).contains('-'));
        rig.wait_ms(5);
    }
    // The sweeper rests for a second between two rounds.
    let left = rig.count(Kind::Receipts);
    assert!(left < 160_000, "{left} clients' receipts are left");
}

#[test]
fn the_sweeper_does_not_make_a_slot_look_busy() {
    let mut rig = Rig::new();
    rig.ask(&once("c", 1, 0, START_MS, "INCR k"));
    rig.wait_ms(610_000);
    rig.save();
    assert_eq!((rig.count(Kind::Receipts), rig.host.requests), (0, 1));
}

#[test]
fn settling_finds_the_saved_reply_or_keeps_the_request_from_ever_running() {
    let mut rig = Rig::new();
    let settle = |seq, command| format!("ONCE c {seq} SETTLE {START_MS} {command}");
    rig.ask(&once("c", 1, 0, START_MS, "INCR k"));
    let failure = rig.ask(&once("c", 2, 0, START_MS, "LPOP k"));
    for _ in 0..2 {
        assert_eq!(rig.ask(&settle(1, "INCR k")), "*1 :1");
        assert_eq!(rig.ask(&settle(2, "LPOP k")), format!("*1 {failure}"));
        assert_eq!(rig.ask(&settle(3, "INCR k")), "*0");
        assert_eq!(rig.ask(&settle(4, "BLPOP list 0")), "*0");
        assert_eq!(rig.ask(&settle(5, "EVAL return(7) 0")), "*0");
        let transaction = format!("MULTI; INCR k; {}", settle(6, "EXEC"));
        assert_eq!(rig.ask(&transaction), "+OK +QUEUED *0");
        rig.recover();
    }
    let late = rig.ask(&once("c", 3, 0, START_MS, "INCR k"));
    assert!(late.starts_with("-ERR this request was given up"), "{late}");
    assert_eq!(rig.ask("GET k"), "$1 1");
}

#[test]
fn a_script_cannot_pass_for_a_request_that_was_given_up() {
    let script = "redis.call('INCR', KEYS[1]) return redis.error_reply(ARGV[1])";
    let eval = format!("EVAL \"{script}\" 1 k \"ERR this request was given up before it had run\"");
    let mut rig = Rig::new();
    let failure = rig.ask(&once("c", 1, 0, START_MS, &eval));
    assert_eq!(rig.ask("GET k"), "$1 1");
    let saved = rig.ask(&format!("ONCE c 1 SETTLE {START_MS} {eval}"));
    assert_eq!(saved, format!("*1 {failure}"));
}

#[test]
fn the_largest_element_under_the_longest_key_can_be_popped() {
    for (segment_bytes, key_bytes) in [(8 << 20, 65_535), (64 << 10, 16_000)] {
        let (key, most) = ("k".repeat(key_bytes), (segment_bytes / 4).min(1 << 20));
        for (add, spare_bytes, pop) in [
            ("SET KEY", 0, "GETDEL KEY"),
            ("RPUSH KEY", 16, "BLPOP KEY 0"),
            ("ZADD KEY -1.25e-300", 32, "ZMPOP 1 KEY MIN"),
        ] {
            let mut rig = Rig::new();
            rig.recover_with_segments_of(segment_bytes);
            let (value, add) = ("v".repeat(most - spare_bytes), add.replace("KEY", &key));
            let words = Vec::from_iter(add.split(' ').chain([&*value]));
            rig.send_bytes(0, &encode(&words));
            rig.save();
            assert!(!rig.read(0).starts_with('-'), "before {pop}");
            let request = once(&"c".repeat(64), 1, 0, START_MS, &pop.replace("KEY", &key));
            for _ in 0..2 {
                rig.send_bytes(0, &encode(&Vec::from_iter(request.split(' '))));
                rig.save();
                let reply = rig.read(0);
                assert!(reply.contains(&value), "{pop}: {reply:.100}");
                rig.recover_with_segments_of(segment_bytes);
            }
            assert_eq!(rig.ask("DBSIZE"), ":0");
        }
    }
}

#[test]
fn a_pop_that_was_blocked_for_long_keeps_its_receipt() {
    let (mut rig, pop) = (Rig::new(), once("c", 1, 0, START_MS, "BLPOP jobs 0"));
    rig.send(1, &pop);
    rig.wait_ms(660_000);
    rig.ask("RPUSH jobs job");
    rig.recover();
    rig.wait_ms(590_000);
    rig.save();
    assert_eq!(rig.ask(&pop), "*2 $4 jobs $3 job");
    rig.wait_ms(20_000);
    rig.save();
    assert_eq!(rig.count(Kind::Receipts), 0);
}

#[test]
fn a_full_node_answers_requests_that_add_nothing_but_their_receipts() {
    let mut rig = Rig::new();
    rig.ask("SET k v");
    rig.host.log.set_growth_limit(Some(0));
    for (command, reply) in [
        ("LPOP jobs", "$-1"),
        ("DEL gone", ":0"),
        ("EVAL return(7) 1 k", ":7"),
    ] {
        assert_eq!(rig.ask(&once("c", 1, 0, START_MS, command)), reply);
    }
}

#[test]
fn a_full_node_renews_sessions_within_once_and_keeps_room_for_deletions() {
    let mut rig = Rig::new();
    rig.ask("SET session old EX 100; HSET counts n 100");
    rig.host.log.set_growth_limit(Some(0));
    let before = rig.host.log.usage();
    let mut ask = |client: &str, command| rig.ask(&once(client, 1, 0, START_MS, command));
    assert_eq!(ask("a", "EXPIRE session 200"), ":1");
    assert_eq!(ask("b", "SET session new KEEPTTL"), "+OK");
    assert_eq!(ask("c", "HINCRBY counts n 1"), ":101");
    assert!(ask("d", "SET session much-longer-than-it-was KEEPTTL").starts_with("-OOM"));
    let long = "c".repeat(50);
    assert!((0..100_000).any(|it| ask(&format!("{long}{it}"), "EXPIRE session 300") != ":1"));
    assert_eq!(ask("e", "DEL counts"), ":1");
    assert!(rig.host.log.usage().live_bytes - before.live_bytes < before.capacity_bytes / 80);
}

#[test]
fn the_receipts_of_removals_take_little_beyond_the_limit_and_cannot_keep_deletions_out() {
    let (mut rig, large) = (Rig::new(), "v".repeat(20_000));
    rig.ask(&format!("SET {{t}}state {large}; SET small v"));
    (0..500).for_each(|job| drop(rig.ask(&format!("RPUSH {{t}}jobs {job}"))));
    rig.host.log.set_growth_limit(Some(0));
    let pop = |rig: &mut Rig, worker: u64| {
        let exec = once(&format!("w{worker}"), 1, 0, rig.clock.wall_ms, "EXEC");
        let reply = rig.ask(&format!("MULTI; LPOP {{t}}jobs; GET {{t}}state; {exec}"));
        !reply.contains("-OOM")
    };
    let popped = (0..400).filter(|&worker| pop(&mut rig, worker)).count() as u64;
    let most = rig.host.log.usage().capacity_bytes / 200 / 20_000;
    assert!((1..=most).contains(&popped), "{popped} large receipts");
    assert_eq!(rig.ask(&once("c", 1, 0, START_MS, "DEL small")), ":1");
    rig.wait_ms(610_000);
    rig.save();
    assert!(pop(&mut rig, 400), "dropped receipts make room again");
}
