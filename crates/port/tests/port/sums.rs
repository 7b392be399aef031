//! The sum in a large collection's header, against the one that the check works out from its pages.

use crate::rig::{Rig, encode};
use crate::torn::is_found_sound;
use fastrand::Rng;
use scatterback_log::Kind;
use scatterback_protocol::Slot;
use std::collections::BTreeSet;

/// `K` is a key of the type, `V` an item, `V+` and `P+` many items or pairs of a number and an item,
/// `I` an index, `N` a count, `E` an end of a list, and `X` an id.
const CHANGES: [&str; 6] = [
    "RPUSH K V+;RPUSH K V+;LPUSH K V+;LPUSHX K V+;RPUSHX K V+;LPOP K;RPOP K;LPOP K N;RPOP K N;\
     LSET K I V;LINSERT K BEFORE V V;LINSERT K AFTER V V;LREM K I V;LTRIM K N -3;LTRIM K I I;\
     LMOVE K K E E;RPOPLPUSH K K;LMPOP 2 K K E COUNT N;BLPOP K 0.001;BRPOP K 0.001;\
     BLMOVE K K E E 0.001;BRPOPLPUSH K K 0.001;BLMPOP 0.001 1 K E COUNT N;SORT K ALPHA STORE K",
    "SADD K V+;SADD K V+;SREM K V+;SPOP K;SPOP K N;SMOVE K K V;SUNIONSTORE K K K;\
     SINTERSTORE K K K;SDIFFSTORE K K K",
    "HSET K P+;HMSET K P+;HSET K V V;HSETNX K V V;HDEL K V+;HDEL K N N N;HINCRBY K N I;\
     HINCRBYFLOAT K N 0.5",
    "ZADD K P+;ZADD K GT CH P+;ZADD K XX P+;ZINCRBY K I V;ZREM K V+;ZPOPMIN K N;ZPOPMAX K N;\
     ZREMRANGEBYRANK K I I;ZREMRANGEBYSCORE K N N;ZREMRANGEBYLEX K [1 [2;ZMPOP 1 K MIN COUNT N;\
     BZPOPMIN K 0.001;BZPOPMAX K 0.001;BZMPOP 0.001 1 K MAX;ZUNIONSTORE K 2 K K;\
     ZINTERSTORE K 2 K K;ZDIFFSTORE K 2 K K;ZRANGESTORE K K 0 I",
    "XADD K 1-* P+;XADD K 1-* f V;XADD K 1-* f V;XADD K MAXLEN N 1-* f V;XDEL K X X X;\
     XTRIM K MAXLEN N;XTRIM K MINID X;XSETID K X",
    "XADD K 1-* P+;XADD K 1-* f V;XADD K 1-* f V;XDEL K X X X;XTRIM K MAXLEN N;XGROUP CREATE K g 0 MKSTREAM;\
     XGROUP CREATE K h 0;XREADGROUP GROUP g V COUNT N STREAMS K >;XACK K g X X;XCLAIM K g c 0 X X FORCE;\
     XAUTOCLAIM K g c 0 X;XGROUP SETID K g X;XGROUP DELCONSUMER K g c;XGROUP DESTROY K h",
];
const OF_ANY_TYPE: &str = "COPY K K REPLACE;PEXPIRE K 99999999;PERSIST K";

fn fill_in(change: &str, rng: &mut Rng) -> Vec<String> {
    let item = |rng: &mut Rng| {
        let number = rng.usize(..500);
        let length = [0, 0, 0, 0, 9, 9, 40, 40, 40, 300, 300, 1500][number % 12];
        format!("{number}{}", "v".repeat(length))
    };
    let count = [1, 2, 5, 30, 400][rng.usize(..5)];
    let mut words = Vec::new();
    for word in change.split(' ') {
        match word {
            "K" => words.push(format!("{{t}}{}", rng.usize(..2))),
            "V" => words.push(item(rng)),
            "V+" => words.extend((0..count).map(|_| item(rng))),
            "P+" => (0..count).for_each(|_| words.extend([rng.u8(..).to_string(), item(rng)])),
            "I" => words.push(rng.i32(-count..=count).to_string()),
            "N" => words.push(rng.i32(1..=count).to_string()),
            "E" => words.push(["LEFT", "RIGHT"][rng.usize(..2)].into()),
            "X" => words.push(format!("1-{}", rng.usize(..100))),
            _ => words.push(word.into()),
        }
    }
    words
}

/// Returns whether the change has written to a large collection.
fn run(rig: &mut Rig, words: &[String], times: usize) -> bool {
    // In a batch nothing blocks, and later changes meet pages that are not in the log yet.
    let (queued, before) = (encode(words).repeat(times), rig.host.log.last_seq());
    let end = b"PING batched-writes\r\nEXEC\r\n";
    rig.send_bytes(0, &[b"MULTI\r\n", &queued[..], end].concat());
    rig.save();
    rig.discard_output(0);
    let keys = [b"{t}0", b"{t}1"].map(|key| rig.host.log.get(Slot::of(key), key));
    (keys.iter().flatten()).any(|it| it.kind == Kind::Root && it.seq > before)
}

#[test]
fn every_command_that_changes_a_collection_keeps_its_sum_right() {
    let seeds = std::env::var("SEEDS").map_or(8, |it| it.parse().unwrap());
    for changes in CHANGES {
        let changes = Vec::from_iter(changes.split(';').chain(OF_ANY_TYPE.split(';')));
        let mut untried = BTreeSet::from_iter(&changes);
        for seed in 0..seeds {
            let (mut rig, mut rng) = (Rig::new(), Rng::with_seed(seed));
            // The first check begins an era, which no tie may span.
            assert!(is_found_sound(&mut rig));
            for step in 0..500 {
                let change = rng.choice(&changes).unwrap();
                let times = [1, 1, 1, 4][rng.usize(..4)];
                if run(&mut rig, &fill_in(change, &mut rng), times) {
                    untried.remove(change);
                }
                assert!(is_found_sound(&mut rig), "{seed}, {step}: {change}");
                rig.saved.clear();
            }
        }
        assert_eq!(untried, BTreeSet::new());
    }
}
