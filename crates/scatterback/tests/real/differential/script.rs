//! Random commands, valid and nearly so, on a few keys of one slot.

use fastrand::Rng;

pub type Command = Vec<String>;

/// Absolute times are later than this, and relative ones end before it.
pub const YEAR_2100: i64 = 4_102_444_800;

/// A word in lower case stands for a random argument, and `a|b` for either. What is in brackets may
/// be left out, and a `+` ties an option to its value.
#[rustfmt::skip]
pub const ON_KEYS: &[&str] = &[
    "APPEND key value", "DECR key", "DECRBY key int", "DELIFEQ key value", "GET key", "GETDEL key",
    "GETEX key [EX+seconds|PX+ms|EXAT+at|PXAT+atms|PERSIST] [[PERSIST|EX+seconds|NX]]", "GETRANGE key int int",
    "GETSET key value", "INCR key", "INCRBY key int", "INCRBYFLOAT key float",
    "LCS key key [IDX|LEN] [[LEN]] [MINMATCHLEN+int] [WITHMATCHLEN]", "MGET key [key] [key]",
    "MSET key value [key+value]", "MSETNX key value [key+value]", "PSETEX key ms value",
    "MSETEX 2 key value key value [NX|XX] [EX+seconds|PX+ms|EXAT+at|PXAT+atms|KEEPTTL] [[GET|NX|KEEPTTL]]",
    "SET key value", "SET key value [NX|XX|IFEQ+value] [GET] [EX+seconds|PX+ms|EXAT+at|PXAT+atms|KEEPTTL]",
    "SET key value NX|XX|GET|IFEQ+value|KEEPTTL|EX+seconds NX|XX|GET|IFEQ+value|KEEPTTL|EX+seconds|PX+ms|PERSIST",
    "SETEX key seconds value", "SETNX key value", "SETRANGE key small value", "STRLEN key", "SUBSTR key int int",
    "HDEL key field [field] [field]", "HEXISTS key field", "HGET key field", "HGETALL key",
    "HGETDEL key FIELDS|FIELDS|FIELD 2|2|2|int field field", "HINCRBY key field int", "HINCRBYFLOAT key field float",
    "HINCRBYFLOAT key f0 1e4932",
    "HKEYS key", "HLEN key", "HMGET key field [field]", "HMSET key field value [field+value]",
    "HRANDFIELD key [small|small+WITHVALUES|-9223372036854775808|9223372036854775807+WITHVALUES]",
    "HSCAN key 0|0|0|x COUNT 10000 [MATCH+pattern] [NOVALUES] [[COUNT+0|TYPE+hash]]",
    "HSET key field value [field+value]", "HSET key field long field long field long field long field value",
    "HSET key field long field long field long field long", "HSETNX key field value", "HSTRLEN key field", "HVALS key",
    "DEL key [key]", "EXISTS key [key] [key]", "RENAME key key", "RENAMENX key key", "TOUCH key [key]", "TYPE key",
    "UNLINK key", "EXPIRE key seconds [NX|XX|GT|LT] [[NX|XX|GT|LT]]", "EXPIREAT key at [NX|XX|GT|LT]",
    "EXPIRETIME key", "PERSIST key", "PEXPIRE key ms [NX|XX|GT|LT]", "PEXPIREAT key atms [NX|XX|GT|LT]",
    "PEXPIRETIME key", "PTTL key", "TTL key",
];

#[rustfmt::skip]
pub const KEYLESS: &[&str] = &["ECHO value", "PING [value]", "SELECT 0|0|1|x", "UNWATCH", "READONLY", "READWRITE", "NONSENSE [field]"];

#[rustfmt::skip]
pub const OUTSIDE_TRANSACTIONS: &[&str] = &[
    "DBSIZE", "KEYS pattern", "SCAN 0|0|0|x COUNT 10000 [MATCH+pattern] [TYPE+hash|TYPE+STRING|TYPE+x] [[NOVALUES]]",
    "FLUSHALL [ASYNC]", "FLUSHDB [SYNC]", "ASKING", "EXEC", "DISCARD", "WATCH key [key]",
];

pub fn on_keys(random: &mut Rng) -> Command {
    let template = pick(random, ON_KEYS);
    command(random, &template)
}

/// One command, or a transaction with what comes before it.
pub fn episode(random: &mut Rng) -> Vec<Command> {
    let one = |random: &mut Rng, templates: &[&str]| {
        let template = pick(random, templates);
        command(random, &template)
    };
    match random.u8(..100) {
        0 => vec![one(random, KEYLESS)],
        // Valkey counts a key that has expired until something looks at it.
        1..4 => {
            vec![
                ["EXISTS".into()].into_iter().chain(keys()).collect(),
                one(random, OUTSIDE_TRANSACTIONS),
            ]
        }
        4..12 => {
            let mut commands = vec![
                one(random, &["WATCH key [key]", "PING"]),
                one(random, ON_KEYS),
            ];
            commands.push(vec!["MULTI".into()]);
            for _ in 0..random.u8(..6) {
                let templates = if random.u8(..20) == 0 {
                    &["MULTI", "WATCH key"]
                } else {
                    KEYLESS
                };
                let templates = if random.u8(..10) == 0 {
                    templates
                } else {
                    ON_KEYS
                };
                commands.push(one(random, templates));
            }
            commands.push(vec![pick(random, &["EXEC", "EXEC", "EXEC", "DISCARD"])]);
            commands
        }
        _ => vec![one(random, ON_KEYS)],
    }
}

/// Makes sure that there is a hash in many pages.
pub fn large_hash(random: &mut Rng) -> Vec<Command> {
    let set = |field| {
        vec![
            "HSET".into(),
            "{t}1".into(),
            format!("f{field}"),
            argument(random, "long"),
        ]
    };
    [vec!["DEL".into(), "{t}1".into()]]
        .into_iter()
        .chain((0..300).map(set))
        .collect()
}

pub fn keys() -> impl Iterator<Item = String> {
    (0..12).map(|number| format!("{{t}}{number}"))
}

fn command(random: &mut Rng, template: &str) -> Command {
    let mut command = Vec::new();
    for word in template.split(' ') {
        let brackets = word.matches('[').count() as u32;
        if random.u32(..1 << (brackets * brackets)) == 0 {
            let choices: Vec<_> = word.trim_matches(['[', ']']).split('|').collect();
            command.extend(
                pick(random, &choices)
                    .split('+')
                    .map(|part| argument(random, part)),
            );
        }
    }
    match random.u8(..50) {
        0 if command.len() > 1 => drop(command.pop()),
        1 => command.push("{t}0".into()),
        2 => command[0].make_ascii_lowercase(),
        _ => {}
    }
    command
}

#[rustfmt::skip]
fn argument(random: &mut Rng, kind: &str) -> String {
    const EDGES: &[&str] = &[
        "9223372036854775807", "-9223372036854775808", "9223372036854775808", "007", "+1", "-0", " 1", "1 ", "", "x",
    ];
    const FLOATS: &[&str] = &[
        "0.1", "0.2", "-0.3", "1e3", "5.0e-18", ".5", "5.", "1e25", "-1e25", "1e5000", "1e-5000", "inf",
        "-Infinity", "nan", "1e", "3.14159265358979323846", "1_0",
    ];
    const PATTERNS: &[&str] = &["*", "*1*", "f?", "f[1-3]*", "*[^12]", "\\{t}[9-2]", "*t*1", "f\\1", "[", "f[", "", "**?"];
    // No two are so close that it would matter which server is asked first.
    let far = 1000 * random.i64(1..1_000_000);
    match (kind, random.u8(..10)) {
        ("key", _) => random.choice(keys().collect::<Vec<_>>()).unwrap(),
        ("field", 0..5) => format!("f{}", random.u8(..4)),
        ("field", _) => format!("f{}", random.u8(..60)),
        ("int" | "float" | "value", 0) => pick(random, EDGES),
        ("float", 1..6) | ("value", 1) => pick(random, FLOATS),
        ("float", 6..9) => format!("{}", (random.f64() - 0.5) * 10f64.powi(random.i32(-5..20))),
        ("value", 2) => pick(random, &["a\r\nb", "\0", "ohmytext", "mynewtext", "é"]),
        ("long", _) => (0..random.usize(..600)).map(|_| random.char('a'..='d')).collect(),
        ("int" | "float" | "value", _) => random.i8(-6..7).to_string(),
        ("small", _) => random.i8(-20..70).to_string(),
        ("pattern", _) => pick(random, PATTERNS),
        ("seconds" | "ms" | "at" | "atms", 0) => pick(random, &["0", "-1", "x", "1.5", "-9223372036854775808"]),
        ("seconds" | "ms" | "at", 1) => "9223372036854775807".into(),
        ("at" | "atms", 2) => "1000".into(),
        ("seconds", _) => far.to_string(),
        ("ms", _) => (far * 1000).to_string(),
        ("at", _) => (YEAR_2100 + 1 + random.i64(0..5)).to_string(),
        ("atms", _) => ((YEAR_2100 + 1) * 1000 + 250 * random.i64(0..20)).to_string(),
        (literal, _) => literal.into(),
    }
}

fn pick(random: &mut Rng, choices: &[&str]) -> String {
    choices[random.usize(..choices.len())].to_owned()
}
