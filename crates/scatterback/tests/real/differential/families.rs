//! Consumer groups, HyperLogLogs and places. They have keys of their own, which no transaction watches,
//! since the two servers differ in which of these commands count as a change.

use super::compare::Pair;
use super::script::{self, Command, pick};
use super::wire::Frame;
use fastrand::Rng;

const KEYS: [&str; 6] = ["{t}q0", "{t}q1", "{t}h0", "{t}h1", "{t}g0", "{t}g1"];

/// As those in [`script`]. The words that begin with `@` are filled in here. A search names its order
/// twice, since a command's last word may be dropped, and each server has an order of its own.
#[rustfmt::skip]
pub const COMMANDS: &[&str] = &[
    "XADD @queue 1-* field long", "XADD @queue 1-* f v", "XADD @queue 1-* f v", "XDEL @queue @id [@id]", "XLEN @queue",
    "EVAL @burst 1 @queue", "XTRIM @queue MAXLEN 0|9|90|200|200|900", "XREVRANGE @queue @edge @edge COUNT 3",
    "XGROUP CREATE @queue @group 0|$|@id [MKSTREAM] [[ENTRIESREAD+int]]", "XGROUP SETID @queue @group $|-|@id [ENTRIESREAD+int]",
    "XGROUP DESTROY @queue g1|x", "XGROUP CREATECONSUMER|CREATECONSUMER|DELCONSUMER|x @queue @group @worker",
    "XREADGROUP GROUP @group @worker [COUNT+count] [[NOACK]] STREAMS @queue >|>|>|0|@id|$",
    "XREADGROUP GROUP @group @worker COUNT count [[BLOCK+1|BLOCK+x]] STREAMS @queue @queue >|@id >",
    "XREAD [[NOACK|GROUP+a+b]] COUNT 2 STREAMS @queue @id", "XACK @queue @group @id|@ids [@id]",
    "XCLAIM @queue @group @worker @idle @id|@ids [@id] [FORCE] [JUSTID] [[IDLE+7200000|TIME+int]] [[RETRYCOUNT+int|LASTID+@id]]",
    "XAUTOCLAIM @queue @group @worker @idle @edge [COUNT+count] [JUSTID]", "XPENDING @queue @group",
    "XPENDING @queue @group [IDLE+@idle] -|@edge @edge count [@worker]", "XINFO GROUPS @queue",
    "XINFO STREAM @queue [FULL|FULL+COUNT+int]", "XINFO CONSUMERS|CONSUMERS|x @queue @group",
    "PFADD @sketch [member] [long]", "PFADD @sketch members", "PFADD @sketch members members", "PFCOUNT @sketch [@sketch]",
    "PFMERGE @sketch [[@sketch]] [[{t}none]]",
    "GEOADD @map [NX|XX] [[NX|CH]] @place member [@place+member]", "GEOADD @map CH @place any @place any @place any",
    "GEOPOS @map [member] member", "GEOHASH @map [member] member", "GEODIST @map member member [@unit]",
    "GEOSEARCH @map FROMMEMBER+member|FROMLONLAT+@place BYRADIUS+@size|BYBOX+@size+@size @unit ASC ASC|DESC [COUNT+count] [WITHDIST] [WITHHASH] [WITHCOORD]",
    "GEOSEARCH @map [[FROMLONLAT+@place]] BYPOLYGON 4|4|4|int @place @place @place @place ASC WITHDIST [[BYRADIUS+1+m|ANY]]",
    "GEOSEARCHSTORE {t}found @map [FROMMEMBER+member] [FROMLONLAT+@place] BYRADIUS @size km [COUNT+count] [STOREDIST] [[WITHDIST]]",
    "GEORADIUS @map @place @size @unit ASC ASC [WITHDIST] [STORE+{t}found|STOREDIST+{t}found]", "ZRANGE {t}found 0 -1",
    "GEORADIUS_RO @map @place @size @unit COUNT count [[STORE+{t}found]]",
    "GEORADIUSBYMEMBER @map member @size @unit ASC DESC [[STORE+{t}found]]", "GEORADIUSBYMEMBER_RO @map member @size @unit DESC ASC [WITHCOORD]",
];

pub fn compare(pair: &mut Pair, count: usize) {
    // These three keep their types, so that the others can be tried on them.
    let firsts = ["XADD {t}q0 1-* f v", "PFADD {t}h0", "GEOADD {t}g0 0 51 0"];
    pair.compare(&firsts.map(|it| it.split(' ').map(String::from).collect()));
    for round in 0..count / 50 {
        let mut commands = Vec::from_iter((0..50).map(|_| command(&mut pair.random)));
        if round % 10 == 9 {
            pair.swap_dumps_of(KEYS.map(String::from).into_iter());
            let change = pick(
                &mut pair.random,
                &[
                    "DEL {t}q1",
                    "DEL {t}h1",
                    "DEL {t}g1",
                    "COPY {t}q0 {t}q1 REPLACE",
                ],
            );
            commands.push(change.split(' ').map(String::from).collect());
        }
        let [ours, valkey] =
            [&mut pair.ours, &mut pair.valkey].map(|it| it.pipeline(&commands).unwrap());
        for ((command, mut ours), mut valkey) in commands.iter().zip(ours).zip(valkey) {
            for reply in [&mut ours, &mut valkey] {
                blur(&command[0].to_uppercase(), reply);
            }
            assert_eq!(ours, valkey, "{command:?}");
            pair.compared += 1;
        }
    }
}

/// Drops what depends on the instant or on the layout. A time is left only with whether it is recent.
fn blur(command: &str, reply: &mut Frame) {
    let mut name = String::new();
    for (position, item) in reply.items.iter_mut().enumerate() {
        blur(command, item);
        let number = item.text.parse::<u64>().ok();
        let is_idle_time =
            command == "XPENDING" && position == 2 || name == "'idle" || name == "'inactive";
        match number {
            Some(ms) if is_idle_time => item.text = (ms < 3_600_000).to_string(),
            Some(it) if name.starts_with("'radix") || command == "XINFO" && it >> 40 == 1 => {
                item.text.clear()
            }
            _ => {}
        }
        name.clone_from(&item.text);
    }
}

pub fn command(random: &mut Rng) -> Command {
    let template = pick(random, COMMANDS);
    let words = script::command(random, &template).into_iter();
    words.flat_map(|word| fill(random, word)).collect()
}

#[rustfmt::skip]
fn fill(random: &mut Rng, word: String) -> Vec<String> {
    let id = |random: &mut Rng| format!("1-{}", random.u16(..3000) >> random.u8(..6));
    vec![match (word.as_str(), random.u8(..30)) {
        ("@queue" | "@sketch" | "@map", 0) => pick(random, &["{t}q0", "{t}h0", "{t}g0"]),
        ("@queue", _) => pick(random, &KEYS[..2]),
        ("@sketch", _) => pick(random, &KEYS[2..4]),
        ("@map", _) => pick(random, &KEYS[4..]),
        ("@burst", _) => "for i = 1, 20 do redis.pcall('XADD', KEYS[1], '1-*', 'f', i) end".into(),
        ("@group", _) => pick(random, &["g0", "g0", "g0", "g1", ""]),
        ("@worker", _) => pick(random, &["ann", "anna", "bob", "", &"c".repeat(700)]),
        ("@idle", _) => pick(random, &["0", "0", "0", "0", "-1", "3600000", "3600000", "x"]),
        ("@id" | "@edge", 0) => pick(random, &["0", "x", "-", "(0-0", "2"]),
        ("@edge", 1..15) => pick(random, &["-", "+", "+"]),
        ("@edge", 15..20) => format!("({}", id(random)),
        ("@id" | "@edge", _) => id(random),
        ("@ids", _) => return (0..random.u8(..)).map(|_| id(random)).collect(),
        ("@place", 0) => return vec![pick(random, &["181", "x", "nan"]), pick(random, &["85.06", "1"])],
        ("@place", _) => return [-2.0, 50.0].map(|it| (it + 4.0 * random.f64()).to_string()).into(),
        ("@size", 0) => pick(random, &["-1", "x", "0", "50000"]),
        ("@size", _) => random.u8(..).to_string(),
        ("@unit", _) => pick(random, &["km", "KM", "km", "mi", "mi", "m", "ft", "x"]),
        _ => word,
    }]
}
