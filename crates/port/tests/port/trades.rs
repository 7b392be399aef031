//! `ACROSS`, on one node that owns all the slots.

use crate::late::{self, expiring_stamp, forward};
use crate::rig::{Rig, START_MS, catching, encode};
use crate::torn::check;
use fastrand::Rng;
use scatterback_format::entry::Encoded;
use scatterback_log::{Gap, Kind, entries};
use scatterback_log::{Write, WriteList};
use scatterback_probes::Mutant;
use scatterback_protocol::machine::{ClientId, ClientPort};
use scatterback_protocol::map::{MapChange, Source};
use scatterback_protocol::stamp::Stamp;
use scatterback_protocol::trade::{Borrow, Claim, TradeId, TradeMessage, TradeStep};
use scatterback_protocol::{LogId, Slot, SlotRange};
use std::time::Duration;

/// `K` is a key of the type, `V` an item, and `V+` and `P+` many items or pairs of a number and an item.
const COMMANDS: [&str; 4] = [
    "MSET K V K V;MSETNX K V K V;MGET K K K;SETBIT K 400000 1;BITOP OR K K K;BITOP NOT K K;STRLEN K",
    "RPUSH K V+;RPUSH K V+;LMOVE K K LEFT RIGHT;LRANGE K 0 -1;SORT K ALPHA STORE K",
    "SADD K V+;SADD K V+;SMOVE K K V;SUNIONSTORE K K K;SDIFFSTORE K K K;SORT K ALPHA;SREM K V+",
    "ZADD K P+;ZADD K P+;ZUNIONSTORE K 2 K K;ZRANGESTORE K K 0 200;ZRANGE K 0 -1 WITHSCORES;ZREM K V",
];

pub fn ask(rig: &mut Rig, client: usize, command: &str) -> String {
    rig.send_bytes(client, &encode(&Vec::from_iter(command.split(' '))));
    rig.save();
    rig.read(client)
}

/// One of that line of [`COMMANDS`]. Each key begins with `@`, and many items are so many.
pub fn random_command(rng: &mut Rng, line: usize, many: usize) -> String {
    let commands = COMMANDS[line].split(';');
    let commands = Vec::from_iter(commands.chain(["RENAME K K", "COPY K K REPLACE"]));
    let template = *rng.choice(&commands).unwrap();
    let fill_in = |word| match word {
        "K" => format!("@{{{}}}", ["a", "b", "c"][rng.usize(..3)]),
        "V" => rng.u16(..2000).to_string(),
        "V+" | "P+" => Vec::from_iter((0..many).map(|_| rng.u16(..2000).to_string())).join(" "),
        word => String::from(word),
    };
    Vec::from_iter(template.split(' ').map(fill_in)).join(" ")
}

/// Deletes the keys of those commands.
pub fn expect_no_leftovers(rig: &mut Rig) {
    ask(rig, 0, "ACROSS 0 CALL DEL {a} {b} {c}");
    for _ in 0..2000 {
        rig.host.log.maintain(rig.clock.wall_ms, true);
        rig.wait_ms(5);
        rig.save();
    }
    for kind in [
        Kind::Page,
        Kind::Anchor,
        Kind::Intent,
        Kind::Decision,
        Kind::Promise,
        Kind::Verdict,
    ] {
        assert_eq!(rig.count(kind), 0, "{kind:?}");
    }
}

#[test]
fn commands_answer_across_slots_as_they_do_within_one_and_leave_nothing_behind() {
    for line in 0..COMMANDS.len() {
        let (across, within) = (&mut Rig::new(), &mut Rig::new());
        let mut rng = Rng::with_seed(line as u64);
        for _ in 0..400 {
            let command = random_command(&mut rng, line, 600);
            let home = [0, 15495, 3300][rng.usize(..3)];
            let found = ask(
                across,
                0,
                &format!("ACROSS {home} CALL {}", command.replace('@', "")),
            );
            assert!(
                found == ask(within, 0, &command.replace('@', "{t}")),
                "{command:.60}: {found:.99}"
            );
        }
        let mut saved = entries(&within.saved).map(|it| Encoded::parse(it.unwrap().bytes).unwrap());
        assert!(saved.any(|it| it.kind() == Kind::Page));
        expect_no_leftovers(across);
    }
}

#[test]
fn a_transaction_fails_if_a_watched_key_was_written_and_runs_once_otherwise() {
    let rig = &mut Rig::new();
    for (seq, meddling, reply) in [(1, "SET a 1;DEL a", "*-1"), (2, "GET a", "*2 :1 :-1")] {
        let token = ask(rig, 1, "ACROSS 15495 WATCH a");
        let token = token.split_once(' ').unwrap().1;
        rig.ask(meddling);
        let order = format!(
            "ONCE c {seq} 0 {START_MS} ACROSS 3300 WATCHED a {token} EXEC 2 INCR a 2 DECR b"
        );
        assert_eq!([(); 2].map(|()| ask(rig, 2, &order)), [reply; 2]);
    }
    let saved = rig.saved.len();
    assert_eq!(ask(rig, 2, "ACROSS 0 CALL MGET a b"), "*2 $1 1 $2 -1");
    assert_eq!(rig.saved.len(), saved);
}

/// The trade's other slots may already have acknowledged writes that come after it.
#[test]
fn no_read_goes_back_to_before_an_unsaved_value_that_a_trade_has_written_or_read() {
    for (write, trade, reply) in [
        ("SET a 2", "PING", "$1 1"),
        ("SET a 2", "ACROSS 3300 CALL MGET b a", ""),
        ("PING", "ACROSS 15495 CALL COPY b a REPLACE", ""),
    ] {
        let rig = &mut Rig::new();
        rig.ask("SET a 1;SET b 2");
        rig.send(1, write);
        rig.send(2, trade);
        rig.send(0, "GET a");
        assert_eq!(rig.read(0), reply, "{trade}");
        rig.save();
        assert_eq!(rig.read(0) == "$1 2", reply.is_empty(), "{trade}");
    }
}

#[test]
fn a_promised_key_is_withheld_if_its_verdict_may_have_been_given_up() {
    for (lost_slot, reply) in [(None, "$1 1"), (Some(7), "$1 1"), (Some(15891), "-TORN")] {
        let rig = &mut Rig::new();
        rig.ask("SET a 1");
        rig.send(0, "ACROSS 15891 CALL MSET t 2 a 2");
        assert!(rig.save_one_record());
        let heir = &mut Rig::new();
        heir.saved.clone_from(&rig.saved);
        heir.recover();
        if let Some(first) = lost_slot.map(Slot::at) {
            let losses = &mut heir.host.map.as_mut().unwrap().losses;
            losses.add(0, &[SlotRange { first, last: first }]);
            check(heir);
        }
        heir.send(0, "GET a");
        heir.wait_ms(5);
        assert!(heir.ask("PING").starts_with(reply));
    }
}

#[test]
fn a_missing_segment_refuses_only_the_trades_whose_own_keys_it_withholds() {
    for home in [0, 15495] {
        let rig = &mut Rig::new();
        crate::holding::restore(rig, Some("a segment is missing"));
        rig.host.log.set_gaps(vec![(SlotRange::ALL, Gap::Open)]);
        rig.ask("SET a 1;SET b 1;SET c 1");
        let mut across = |command| ask(rig, 0, &format!("ACROSS {home} CALL {command}"));
        assert_eq!(across("MSET a 2 b 3"), "+OK");
        assert_eq!(across("MGET a b"), "*2 $1 2 $1 3");
        assert!(across("MGET a old").starts_with("-UNAVAILABLE"));
        assert!(across("RENAME old a").starts_with("-UNAVAILABLE"));

        rig.host.log.set_gaps(vec![(SlotRange::ALL, Gap::Accepted)]);
        assert_eq!(ask(rig, 0, "ACROSS 0 CALL MGET c c"), "*2 $1 1 $1 1");
        assert!(ask(rig, 0, "ACROSS 0 CALL SET c 2").starts_with("-UNAVAILABLE"));
        assert_eq!(ask(rig, 0, "ACROSS 0 CALL MGET b c"), "");
    }
}

/// Its home is the slot of `a`.
const PUSHES: &str = "ACROSS 15495 EXEC 3 RPUSH a trade 3 RPUSH b trade 2 GET c";

#[test]
fn a_trade_is_late_if_another_has_since_written_a_key_that_it_writes_in_any_slot() {
    catching(&[Mutant::RunLateWrites], |_| {
        for (newer, is_late) in [
            ("RPUSH a new", true),
            ("RPUSH b new", true),
            ("DEL b", true),
            ("ACROSS 0 CALL DEL b d", true),
            ("SET c new", false),
            ("SET {b}2 new", false),
        ] {
            let rig = &mut late::rig();
            let stamp = expiring_stamp(rig);
            rig.ask(newer);
            rig.wait_ms(1);
            let reply = forward(rig, 1, stamp, PUSHES);
            assert_eq!(reply.starts_with("-LATE"), is_late, "{newer}: {reply}");
            let found = rig.ask("LRANGE a 0 -1;LRANGE b 0 -1");
            assert_eq!(found.matches("trade").count(), if is_late { 0 } else { 2 });
        }
    });
}

#[test]
fn a_trade_is_late_if_an_earlier_owner_may_have_written_and_makes_older_writes_late() {
    let rig = &mut late::rig();
    let stamp = expiring_stamp(rig);
    rig.ask("ACROSS 0 CALL MSET d 1 e 1");
    assert!(forward(rig, 1, stamp, "SET d old").starts_with("-LATE"));
    rig.host.inherited_until = rig.clock.now;
    assert!(forward(rig, 2, stamp, PUSHES).starts_with("-LATE"));
}

#[test]
fn keys_are_kept_for_the_repeat_of_a_trade_and_against_a_trade() {
    for (repeated, later, order) in [
        (PUSHES, "RPUSH b plain", "$5 trade $5 plain"),
        ("RPUSH b plain", PUSHES, "$5 plain $5 trade"),
    ] {
        let rig = &mut late::rig();
        let stamp = Stamp {
            date: scatterback_protocol::Time(rig.clock.now.0 - 29_000_000),
            is_repeat: true,
            ..expiring_stamp(rig)
        };
        rig.ask("DEL b");
        assert!(forward(rig, 1, stamp, repeated).starts_with("-LATE"));
        let until = expiring_stamp(rig).seen;
        assert_eq!(ask(rig, 2, later), "");
        assert!(
            !forward(
                rig,
                1,
                Stamp {
                    seen: until,
                    ..stamp
                },
                repeated
            )
            .starts_with('-')
        );
        rig.wait_ms(5);
        rig.save();
        assert_eq!(rig.ask("LRANGE b 0 -1"), format!("*2 {order}"));
    }
}

#[test]
fn a_trade_overtakes_no_write_of_a_client_that_has_hung_up() {
    catching(&[Mutant::OvertakeDeparted], |_| {
        let rig = &mut late::rig();
        let left = "INCR c\r\n".repeat(3000) + "RPUSH b left\r\n";
        rig.clients.receive(ClientId(1), left.as_bytes());
        rig.hang_up(1, true);
        rig.clients.end_input(ClientId(1));
        let early = ask(rig, 2, PUSHES);
        rig.wait_ms(5);
        rig.save();
        assert_eq!(early + &rig.read(2), "*3 :1 :2 $4 3000");
        assert_eq!(rig.ask("LRANGE b 0 -1"), "*2 $4 left $5 trade");
    });
}

#[test]
fn a_trade_may_be_far_larger_than_a_segment_or_a_turn() {
    let mut config = scatterback_commands::Config::default();
    config.jobs.limits.time *= 60;
    let rig = &mut Rig::with(config);
    let fill = "for i = 1, 60000 do redis.call('ZADD', 'a', i, string.rep('x', 99) .. i) end";
    assert_eq!(rig.ask(&format!("EVAL \"{fill}\" 1 a")), "$-1");
    let all = rig.ask("ZRANGE a 0 -1");
    for (command, reply) in [
        ("RENAME a b", "+OK"),
        ("COPY b a", ":1"),
        ("ZINTERSTORE c 2 a b", ":60000"),
    ] {
        assert_eq!(ask(rig, 0, &format!("ACROSS 15495 CALL {command}")), reply);
    }
    assert!(rig.ask("ZRANGE c 0 -1") == all);
    let popping = format!("ONCE me 1 0 {START_MS} ACROSS 0 EXEC 4 ZRANGE c 0 -1 3 DEL b c");
    assert!([(); 2].map(|()| ask(rig, 0, &popping)) == [(); 2].map(|()| format!("*2 {all} :2")));
    // Each step needs a page that is known only once the step before has run.
    let steps =
        "for i = 1, 2000 do redis.call('ZINCRBY', 'a', 7777, string.rep('x', 99) .. i * 29) end";
    let jobs = rig.clients.stats().job_counts.begun;
    assert_eq!(rig.ask(&format!("ACROSS 0 CALL EVAL \"{steps}\" 0")), "$-1");
    assert!(rig.clients.stats().job_counts.begun < jobs + 100);
    assert_eq!(rig.ask("ACROSS 0 PACKED $4"), "-ERR syntax error");
    let long = "y".repeat(3 * rig.host.log.value_bytes_max());
    assert_eq!(
        ask(rig, 0, &format!("ACROSS 0 CALL MSET d {long} e 1")),
        "+OK"
    );
    assert_eq!(ask(rig, 0, "ACROSS 0 CALL RENAME d e"), "+OK");
    assert!(rig.ask("GET e").ends_with(&long));
    let keys = String::from_iter((0..40_000).map(|it| format!(" k{it}")));
    assert_eq!(ask(rig, 0, &format!("ACROSS 0 CALL MSET{keys}")), "+OK");
    assert_eq!(ask(rig, 0, &format!("ACROSS 0 CALL DEL{keys}")), ":20000");
}

#[test]
fn a_glance_shows_every_change_of_its_keys_and_their_expiry() {
    let rig = &mut Rig::new();
    let glance = |rig: &mut Rig| {
        let reply = rig.ask("ACROSS 0 GLANCE MGET a b");
        let mut numbers = reply.rsplit(" :").map(|it| it.parse::<u64>().unwrap());
        (numbers.next().unwrap(), numbers.next().unwrap())
    };
    for (change, shows) in [
        ("SET a 1", true),
        ("SET c 1", false),
        ("ACROSS 0 CALL MSET b 1 c 2", true),
        ("DEL a", true),
        ("PEXPIRE b 15000", true),
        ("PING", true),
        ("PING", false),
    ] {
        let (saved, _) = glance(rig);
        rig.ask(change);
        for _ in 0..2000 {
            rig.host.log.maintain(rig.clock.wall_ms, true);
            rig.wait_ms(5);
            rig.save();
        }
        assert_eq!(glance(rig).1 > saved, shows, "{change}");
    }
    let MapChange::Assignment(mut moving) = crate::rig::assignment(1, 0, 16_383) else {
        unreachable!()
    };
    moving.sources.push(Source {
        log: LogId(2),
        epoch: moving.epoch,
        is_complete: false,
    });
    let map = rig.host.map.as_mut().unwrap();
    map.apply(MapChange::Member(crate::rig::member(2)));
    map.apply(MapChange::Assignment(moving));
    let (saved, newest) = glance(rig);
    assert!(newest > saved, "the earlier owner may still be writing");
}

/// Locks a key for an old trade at another master, which is not heard from again.
pub fn lend(rig: &mut Rig, key: &[u8], life_ms: u32) {
    let borrow = |round| TradeMessage {
        trade: TradeId {
            wounds: None,
            began_ms: 1,
            log: LogId(99),
            number: 1,
            home: Slot::at(0),
            losses: 0,
        },
        slot: Slot::of(key),
        step: TradeStep::Borrow(Borrow {
            looks_back_ns: None,
            is_crowd: false,
            lets_read: false,
            round,
            keys: WriteList::from_iter([Write::tombstone(key)])
                .into_bytes()
                .into(),
            may_write: true,
            needs_strings: true,
            new_ids: 0,
            life_ms,
            claim: Claim {
                dated: None,
                writer: 1,
                overdue_ns: None,
                age_ns: 0,
                is_repeat: false,
                yields: None,
                only_adds: false,
            },
        }),
    };
    for round in [1, 2] {
        rig.clients
            .hear_of_trades(vec![borrow(round)], rig.clock.now);
        rig.serve();
    }
}

#[test]
fn a_lent_key_is_free_as_soon_as_the_map_shows_that_its_home_has_been_replaced() {
    let rig = &mut Rig::new();
    lend(rig, b"a", 1000);
    rig.send(0, "GET a");
    rig.wait_ms(100);
    assert_eq!([rig.read(0), ask(rig, 1, "INCR {a}2")], ["", ":1"]);
    rig.host.map.as_mut().unwrap().version += 1;
    rig.wait_ms(1);
    assert_eq!(rig.read(0), "$-1");
}

#[test]
fn commands_that_need_the_latest_level_run_across_slots() {
    let rig = &mut Rig::new();
    let made = rig.ask("ACROSS 0 EXEC 8 HSETEX h EX 99 FIELDS 1 f v 6 XGROUP CREATE a g 0 MKSTREAM 6 XGROUP CREATE b g 0 MKSTREAM");
    assert_eq!(made, "*3 :1 +OK +OK");
    let read = rig.ask("XADD b 1-1 f v;ACROSS 0 CALL XREADGROUP GROUP g c STREAMS a b > >");
    assert!(read.ends_with("1-1 *2 $1 f $1 v"), "{read}");
    assert!(
        rig.ask("HTTL h FIELDS 1 f;XPENDING b g")
            .starts_with("*1 :99 *4 :1")
    );
}

#[test]
fn a_trade_publishes_only_once_its_verdict_is_saved_and_never_for_an_attempt_that_fails() {
    let rig = &mut late::rig();
    let trade = "ACROSS 15495 EXEC 2 INCR a 3 PUBLISH news 1 2 INCR b";
    ask(rig, 3, "SUBSCRIBE news");
    let stamp = expiring_stamp(rig);
    rig.ask("SET b 5");
    assert!(forward(rig, 1, stamp, trade).starts_with("-LATE"));
    // Its first attempt gets no vote in time, since nothing can be saved.
    rig.send(2, trade);
    rig.host.writes = scatterback_commands::Writes::Refused("too few machines");
    rig.wait_ms(19);
    rig.host.writes = scatterback_commands::Writes::Open;
    rig.wait_ms(11);
    assert!(rig.clients.stats().trade_counts.repeated > 0);
    let is_verdict = |bytes: &[u8]| Encoded::parse(bytes).unwrap().kind() == Kind::Verdict;
    while !entries(&rig.saved).any(|it| is_verdict(it.unwrap().bytes)) {
        assert_eq!(rig.read(3), "");
        assert!(rig.save_one_record());
    }
    rig.save();
    assert_eq!(
        [2, 3].map(|it| rig.read(it)),
        ["*3 :1 :1 :6", "*3 $7 message $4 news $1 1"]
    );
}

#[test]
fn a_trades_runs_count_against_the_limit_on_time_and_its_waits_do_not() {
    for (keys, reply) in [(30, "$-1"), (9000, "-ERR the request ran for too long")] {
        let rig = &mut Rig::new();
        rig.host.access = scatterback_commands::Access::Wait;
        let script = format!("for i = 1, {keys} do redis.call('GET', i) end");
        rig.send(0, &format!("ACROSS 0 CALL EVAL \"{script}\" 0"));
        rig.wait_ms(1500);
        rig.host.access = scatterback_commands::Access::Open;
        rig.serve();
        assert!(rig.read(0).starts_with(reply));
    }
}

#[test]
fn a_long_trade_is_not_late_because_the_writes_of_its_start_are_forgotten_by_its_end() {
    for (newer, reply) in [("SET c 1", ":1"), ("SET b 1", "-LATE")] {
        let mut config = scatterback_commands::Config::default();
        config.jobs.pace = scatterback_commands::jobs::Pace::Stepped {
            checks: 1,
            pause: Duration::from_millis(1),
        };
        let rig = &mut Rig::with(config);
        let stamp = expiring_stamp(rig);
        rig.ask(newer);
        let script = "for\ti=1,1e6\tdo\tend\treturn\tredis.call('INCR',KEYS[2])";
        assert_eq!(
            forward(
                rig,
                1,
                stamp,
                &format!("ACROSS 15495 CALL EVAL {script} 2 a b")
            ),
            ""
        );
        rig.send(
            2,
            &["DEL d d d d d d d d d d d d d d d d d d d d"; 7000].join(";"),
        );
        for _ in 0..5000 {
            rig.wait_ms(1);
            rig.save();
        }
        let found = rig.read(1);
        assert!(found.starts_with(reply), "{found}");
    }
}

#[test]
fn a_long_trade_is_not_run_again_for_slow_saves_or_for_a_map_that_leaves_its_slots_alone() {
    let rig = &mut Rig::new();
    rig.send(
        0,
        "ACROSS 15495 CALL EVAL \"for i = 1, 1e6 do end return redis.call('INCR', 'b')\" 2 a b",
    );
    rig.wait_ms(100);
    rig.host.map.as_mut().unwrap().version += 1;
    rig.wait_ms(100);
    rig.save();
    assert_eq!(rig.read(0), ":1");
    assert_eq!(rig.clients.stats().trade_counts.repeated, 0);
}

#[test]
fn a_transaction_across_slots_may_have_unwatch() {
    let reply = Rig::new().ask("ACROSS 0 EXEC 2 INCR a 1 UNWATCH 2 INCR b");
    assert_eq!(reply, "*3 :1 +OK :1");
}

#[test]
fn a_trade_takes_keys_that_begin_like_its_hidden_ones() {
    let rig = &mut Rig::new();
    rig.send_bytes(1, &encode(&[&b"SET"[..], b"\xff\xfe\xfd{y}2", b"1"]));
    let items = String::from_iter((0..3000).map(|it| format!(" {it:020}")));
    for (command, reply) in [
        (&*format!("RPUSH @p{items}"), ":3000"),
        ("RENAME @p @a", "+OK"),
        ("LINDEX @a 1234", "$20 00000000000000001234"),
        ("MSET a 1 @x 2", "+OK"),
        ("EVAL return\tredis.call('INCR',ARGV[1]) 0 @x", ":3"),
        ("RPUSH b x", ":1"),
        ("SORT b BY none GET @*", "*1 $1 3"),
        ("DEL a @a @x @{y}2", ":4"),
    ] {
        let word =
            |it: &str| Vec::from_iter(it.split('@').map(str::as_bytes)).join(&b"\xff\xfe\xfd"[..]);
        let words = Vec::from_iter(format!("ACROSS 0 CALL {command}").split(' ').map(word));
        rig.send_bytes(0, &encode(&words));
        rig.save();
        assert_eq!(rig.read(0), reply);
    }
}

#[test]
fn a_slot_of_which_thousands_of_keys_are_only_read_votes_and_is_unlocked() {
    let rig = &mut Rig::new();
    let keys = String::from_iter((0..2100).map(|it| format!(" {{b}}{it}")));
    let request = format!("ACROSS 15495 CALL SUNIONSTORE {{a}}{keys}");
    rig.send_bytes(0, &encode(&Vec::from_iter(request.split(' '))));
    for _ in 0..20 {
        rig.save();
    }
    assert_eq!(rig.read(0), ":0");
    assert_eq!(ask(rig, 1, "SET {b}7 new"), "+OK");
}
