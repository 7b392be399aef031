//! `ACROSS`, on one node that owns all the slots.

use crate::rig::{Rig, START_MS, encode};
use crate::torn::check;
use fastrand::Rng;
use scatterback_format::entry::Encoded;
use scatterback_log::{Kind, entries};

/// `K` is a key of the type, `V` an item, and `V+` and `P+` many items or pairs of a number and an item.
const COMMANDS: [&str; 4] = [
    "MSET K V K V;MSETNX K V K V;MGET K K K;SETBIT K 400000 1;BITOP OR K K K;BITOP NOT K K;STRLEN K",
    "RPUSH K V+;RPUSH K V+;LMOVE K K LEFT RIGHT;LRANGE K 0 -1;SORT K ALPHA STORE K",
    "SADD K V+;SADD K V+;SMOVE K K V;SUNIONSTORE K K K;SDIFFSTORE K K K;SORT K ALPHA;SREM K V+",
    "ZADD K P+;ZADD K P+;ZUNIONSTORE K 2 K K;ZRANGESTORE K K 0 200;ZRANGE K 0 -1 WITHSCORES;ZREM K V",
];

fn ask(rig: &mut Rig, client: usize, command: &str) -> String {
    rig.send_bytes(client, &encode(&Vec::from_iter(command.split(' '))));
    rig.save();
    rig.read(client)
}

#[test]
fn commands_answer_across_slots_as_they_do_within_one_and_leave_nothing_behind() {
    for (seed, commands) in (0..).zip(COMMANDS) {
        let commands = Vec::from_iter(
            commands
                .split(';')
                .chain(["RENAME K K", "COPY K K REPLACE"]),
        );
        let (across, within, mut rng) = (&mut Rig::new(), &mut Rig::new(), Rng::with_seed(seed));
        for _ in 0..400 {
            let template = *rng.choice(&commands).unwrap();
            let fill_in = |word| match word {
                "K" => format!("@{{{}}}", ["a", "b", "c"][rng.usize(..3)]),
                "V" => rng.u16(..2000).to_string(),
                "V+" | "P+" => {
                    Vec::from_iter((0..600).map(|_| rng.u16(..2000).to_string())).join(" ")
                }
                word => String::from(word),
            };
            let command = Vec::from_iter(template.split(' ').map(fill_in)).join(" ");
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
        ask(across, 0, "ACROSS 0 CALL DEL {a} {b} {c}");
        for _ in 0..2000 {
            across.host.log.maintain(across.clock.wall_ms, true);
            across.wait_ms(5);
            across.save();
        }
        for kind in [
            Kind::Page,
            Kind::Anchor,
            Kind::Intent,
            Kind::Decision,
            Kind::Promise,
            Kind::Verdict,
        ] {
            assert_eq!(across.count(kind), 0, "{kind:?}");
        }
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

#[test]
fn a_promised_key_is_withheld_if_its_verdict_may_have_been_given_up() {
    for (is_loss_accepted, reply) in [(false, "$1 1"), (true, "-TORN")] {
        let rig = &mut Rig::new();
        rig.ask("SET a 1");
        rig.send(0, "ACROSS 15891 CALL MSET t 2 a 2");
        assert!(rig.save_one_record());
        let heir = &mut Rig::new();
        heir.saved.clone_from(&rig.saved);
        heir.recover();
        if is_loss_accepted {
            check(heir);
        }
        heir.send(0, "GET a");
        heir.wait_ms(5);
        assert!(heir.ask("PING").starts_with(reply));
    }
}
