//! Small changes to large values, fields that expire, consumer groups, HyperLogLogs and places, as
//! `redis-benchmark` finds them.

use super::speed::benchmark;
use super::subject::Subject;
use crate::harness::Keys;
use anyhow::{Context, Result};
use std::path::Path;

/// A title, how many numbers `#` may stand for, and the commands that fill and that are timed. `K` begins
/// a key, `G` makes a group, `V` is 20 bytes, and `F` is 68 fields with such values. Commands that fill are parted by `;`.
#[rustfmt::skip]
const CASES: [(&str, u32, &str, &str); 16] = [
    ("HSET in hashes of 2 kB", 5000, "HSET K# F", "HSET K# f7 12345678#"),
    ("HEXPIRE in hashes of 2 kB", 5000, "HSET K# F", "HEXPIRE K# 9999 FIELDS 1 f7"),
    ("HSETEX in hashes of 2 kB", 5000, "HSET K# F", "HSETEX K# EX 9999 FIELDS 1 f7 V"),
    ("HGETEX in hashes of 2 kB", 5000, "HSET K# F", "HGETEX K# EX 9999 FIELDS 1 f7"),
    ("HEXPIRE in a large hash", 100_000, "HSET K # V", "HEXPIRE K 9999 FIELDS 1 #"),
    ("HTTL in a large hash", 100_000, "HSETEX K EX 9999 FIELDS 1 # V", "HTTL K FIELDS 1 #"),
    ("SETRANGE in strings of 4 kB", 5000, "SETRANGE K# 4000 V", "SETRANGE K# 1000 #"),
    ("EXPIRE of strings of 4 kB", 5000, "SETRANGE K# 4000 V", "EXPIRE K# 9999"),
    ("XADD to a stream with a group", 1, "EVAL G 1 K", "XADD K * f V"),
    ("XREADGROUP, with ever more pending", 1, "EVAL G 1 K;XADD K * f V", "XREADGROUP GROUP g c COUNT 1 STREAMS K >"),
    ("XACK of random entries", 500_000, "EVAL G 1 K;XADD K 1-* f V;XREADGROUP GROUP g c COUNT 1 STREAMS K >", "XACK K g 1-#"),
    ("PFADD to one HyperLogLog", 100_000_000, "PFADD K", "PFADD K #"),
    ("PFADD to sparse HyperLogLogs", 5000, "PFADD K# #", "PFADD K# #"),
    ("PFCOUNT of a dense HyperLogLog", 100_000_000, "PFADD K #", "PFCOUNT K"),
    ("GEOADD", 100_000, "GEOADD K #e-5 #e-5 #", "GEOADD K #e-5 #e-5 #"),
    ("GEOSEARCH for the nearest 10 of 25", 100_000, "GEOADD K #e-5 #e-5 #", "GEOSEARCH K FROMLONLAT #e-5 #e-5 BYRADIUS 1 km COUNT 10"),
];

pub fn run(subject: &Subject, requests: u32, redis_benchmark: &Path) -> Result<()> {
    let slots = subject.crew.split_slots(subject.master())?.0;
    let tag = Keys::tag(*slots.first().context("the master has no slot")?);
    let value = "v".repeat(20);
    let fields = Vec::from_iter((0..68).map(|it| format!("f{it} {value}"))).join(" ");
    for (case, (title, numbers, fill, timed)) in CASES.into_iter().enumerate() {
        let rate = |command: &str| {
            let word = |word| match word {
                "V" => value.clone(),
                "F" => fields.clone(),
                "G" => "redis.pcall('XGROUP','CREATE',KEYS[1],'g',0,'MKSTREAM')".into(),
                "K" | "K#" => word.replace('K', &format!("{{{tag}}}{case}:")),
                _ => word.to_owned(),
            };
            let command = Vec::from_iter(command.split(' ').map(word)).join(" ");
            let command = command.replace('#', "__rand_int__");
            let arguments = format!("-r {numbers} -c 50 --threads 4 -P 16 -n {requests} {command}");
            benchmark(redis_benchmark, subject.master(), &arguments, "rps")
        };
        fill.split(';').try_for_each(|it| rate(it).map(drop))?;
        println!(
            "pipelined {title}, thousands a second: {:.0}",
            rate(timed)? / 1e3
        );
    }
    Ok(())
}
