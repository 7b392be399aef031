//! Random commands, valid and nearly so, on a few keys of one slot.

use super::lua;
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
    // If both the word and the count are wrong, Valkey 9.1.0 and 9.1.2 give different errors.
    "HGETDEL key FIELDS 2|2|2|int field field", "HGETDEL key FIELDS|FIELD 2 field field",
    "HINCRBY key field int", "HINCRBYFLOAT key field float",
    "HINCRBYFLOAT key f0 1e4932",
    "HKEYS key", "HLEN key", "HMGET key field [field]", "HMSET key field value [field+value]",
    "HRANDFIELD key [small|small+WITHVALUES|-9223372036854775808|9223372036854775807+WITHVALUES]",
    "HSCAN key 0|0|0|x COUNT 10000 [MATCH+pattern] [NOVALUES] [[COUNT+0|TYPE+hash]]",
    "HSET key field value [field+value]", "HSET key field long field long field long field long field value",
    "HSET key field long field long field long field long", "HSETNX key field value", "HSTRLEN key field", "HVALS key",
    "HEXPIRE key seconds [NX|XX|GT|LT] [[NX|XX|GT|LT]] FIELDS 2|2|2|int field field", "HPEXPIRE key ms FIELDS 1 field",
    "HEXPIREAT key at [NX|XX|GT|LT] FIELDS 3 field field field", "HPEXPIREAT key atms [GT|LT] FIELDS 2 field field",
    "HTTL key FIELDS 2|2|2|int field field", "HPTTL key FIELDS 1 field", "HEXPIRETIME key FIELDS 1 field",
    "HPEXPIRETIME key FIELDS 3 field field field", "HPERSIST key FIELDS 2|2|2|int field field",
    "HGETEX key [EX+seconds|PX+ms|EXAT+at|PXAT+atms|PERSIST] [[PERSIST|EX+seconds|NX]] FIELDS 2|2|2|int field field",
    "HSETEX key [[NX|XX]] [FNX|FXX] [EX+seconds|PX+ms|EXAT+at|PXAT+atms|KEEPTTL] [[KEEPTTL|FNX|PERSIST]] FIELDS 2|2|2|int field value field value",
    "HSETEX key EXAT+at|PXAT+atms|KEEPTTL FIELDS 4 field long field long field long field long",
    "DEL key [key]", "EXISTS key [key] [key]", "RENAME key key", "RENAMENX key key", "TOUCH key [key]", "TYPE key",
    "UNLINK key", "EXPIRE key seconds [NX|XX|GT|LT] [[NX|XX|GT|LT]]", "EXPIREAT key at [NX|XX|GT|LT]",
    "EXPIRETIME key", "PERSIST key", "PEXPIRE key ms [NX|XX|GT|LT]", "PEXPIREAT key atms [NX|XX|GT|LT]",
    "PEXPIRETIME key", "PTTL key", "TTL key",
    "SETBIT key small 0|1|1|2", "GETBIT key small", "BITCOUNT key [int|int+int|small+small+BIT|int+int+BYTE|0+1+x]",
    "BITPOS key 0|1|0|1|2 [int|int+int|small+small+BIT|int+int+BYTE|0+1+x]", "BITOP AND|OR|XOR|NOT|x key key [key]",
    "BITFIELD key [OVERFLOW+WRAP|OVERFLOW+SAT] SET|INCRBY bits place wide [GET+bits+place] [[OVERFLOW+x]]",
    // Valkey hides from `WATCH` a key that only a failed change has made, so one here succeeds.
    "BITFIELD key INCRBY u8 0 1 OVERFLOW FAIL SET|INCRBY bits place wide",
    "RESTORE-ASKING key 0 value",
    "RESTORE key ms|0 value [REPLACE] [ABSTTL] [IDLETIME+int|FREQ+int] [[FREQ+1]]",
    "BITFIELD_RO key [GET+bits+place] [[SET+u8+0+1]]",
    "EVAL lua 1|1|1|1|1|1|1|-1|x|9 key key value", "EVAL_RO lua 1 key key value", "EVAL expression 1 key", "EVAL expression 1 key",
    "EVAL expression 1 key", "EVAL expression 1 key",
];

/// A type's name stands for a key that mostly has that type, and a plural for many arguments. Random
/// replies are compared only by their shape, so nothing here removes random members. Ranges of names
/// are defined only among equal scores, and so have a key of their own.
#[rustfmt::skip]
pub const ON_COLLECTIONS: &[&str] = &[
    "LPUSH list member [member]", "RPUSH list member [long]", "LPUSH list members", "RPUSH list members",
    "LPUSHX list member [member]", "RPUSHX list member [member]", "LPOP list [count]", "RPOP list [count]", "LLEN list",
    "LINDEX list index", "LSET list small member|long", "LRANGE list index index", "LTRIM list int|0 int|-1|-2|200",
    "LINSERT list BEFORE|AFTER|x member member", "LREM list int member", "LMOVE list list LEFT|RIGHT LEFT|RIGHT|x",
    "LPOS list member [RANK+int] [COUNT+int] [MAXLEN+index]", "RPOPLPUSH list list",
    "LMPOP 2|2|2|2|0|x list list LEFT|RIGHT [COUNT+count]", "BLMPOP timeout 2 list list LEFT|RIGHT|x [COUNT+count]",
    "BLPOP list [list] timeout", "BRPOP list [list] timeout", "BLMOVE list list LEFT|RIGHT LEFT|RIGHT timeout",
    "BRPOPLPUSH list list timeout",
    "SADD set member [member]", "SADD set members", "SREM set member [member]", "SREM set members", "SCARD set",
    "SISMEMBER set member", "SMISMEMBER set member [member]", "SMEMBERS set", "SMOVE set set member",
    "SPOP set 0|0|0|-1|x|100000", "SPOP {t}none", "SRANDMEMBER set [small|-9223372036854775808]",
    "SSCAN set 0|0|0|x COUNT 10000 [MATCH+pattern] [[NOVALUES|NOSCORES]]", "SINTER set [set] [set]",
    "SUNION set [set] [set]", "SDIFF set [set] [set]", "SINTERSTORE set set [set]", "SUNIONSTORE set set [set]",
    "SDIFFSTORE set set [set]", "SINTERCARD 2|2|2|0|9 set set [LIMIT+int]",
    "ZADD zset score member [score+member]", "ZADD zset scored", "ZADD zset [NX|XX] [GT|LT] [CH] scored",
    "ZADD zset [NX|XX] [GT|LT] [[NX|GT]] [CH] [INCR] score member [[score+member]]", "ZINCRBY zset score member",
    "ZREM zset member [member]", "ZREM zset members", "ZCARD zset", "ZSCORE zset member", "ZMSCORE zset member [member]",
    "ZRANK zset member [WITHSCORE]", "ZREVRANK zset member [WITHSCORE|x]", "ZCOUNT zset bound bound",
    "ZRANGE zset index index [REV] [WITHSCORES] [[LIMIT+offset+int]]", "ZREVRANGE zset index index [WITHSCORES] [[REV]]",
    "ZRANGE zset bound bound BYSCORE [REV] [WITHSCORES] [LIMIT+offset+int] [[BYLEX]]",
    "ZRANGEBYSCORE zset bound bound [WITHSCORES] [LIMIT+offset+int]",
    "ZREVRANGEBYSCORE zset bound bound [WITHSCORES] [LIMIT+offset+int]",
    "ZRANGESTORE zset zset index index [REV] [[WITHSCORES]]", "ZRANGESTORE zset zset bound bound BYSCORE [LIMIT+offset+int]",
    "ZREMRANGEBYRANK zset index index", "ZREMRANGEBYSCORE zset bound bound", "ZPOPMIN zset [count]", "ZPOPMAX zset [count]",
    "ZMPOP 2|2|2|0 zset zset MIN|MAX|x [COUNT+count]", "BZMPOP timeout 2 zset zset MIN|MAX [COUNT+count]",
    "BZPOPMIN zset [zset] timeout", "BZPOPMAX zset [zset] timeout", "ZRANDMEMBER zset [small|small+WITHSCORES|1+x]",
    "ZSCAN zset 0|0|0|x COUNT 10000 [MATCH+pattern] [NOSCORES] [[NOVALUES]]",
    "ZUNION 2|2|2|0 zset zset|set [WEIGHTS+weight+weight] [AGGREGATE+SUM|AGGREGATE+MIN|AGGREGATE+MAX] [WITHSCORES]",
    "ZINTER 2 zset zset|set [WEIGHTS+weight+weight] [AGGREGATE+MIN|AGGREGATE+MAX|AGGREGATE+x] [WITHSCORES]",
    "ZUNIONSTORE zset 2 zset zset|set [[WEIGHTS+weight+weight]] AGGREGATE MIN|MAX [[WITHSCORES]]",
    "ZINTERSTORE zset 2 zset zset|set [[WEIGHTS+weight+weight]] [AGGREGATE+MAX]", "ZDIFFSTORE zset 2 zset zset|set",
    "ZDIFF 2 zset zset|set [WITHSCORES] [[WEIGHTS+1+1]]", "ZINTERCARD 2 zset zset|set [LIMIT+int] [[WITHSCORES]]",
    "ZADD {t}names level", "ZLEXCOUNT {t}names name name", "ZREMRANGEBYLEX {t}names name name",
    "ZRANGEBYLEX {t}names name name [LIMIT+offset+int] [[WITHSCORES]]", "ZREVRANGEBYLEX {t}names name name [LIMIT+offset+int]",
    "ZRANGE {t}names name name BYLEX [REV] [LIMIT+offset+int]",
    "XADD stream next field long [field+value]", "XADD stream [NOMKSTREAM] [[MAXLEN+index|MINID+=+id]] id|next field value",
    "XADD stream MAXLEN ~ 100000|-1 [LIMIT+int] next field long", "XLEN stream", "XDEL stream id [id]",
    "XSETID stream id [ENTRIESADDED+int] [MAXDELETEDID+id]",
    "XTRIM stream MAXLEN+index|MAXLEN+=+200|MINID+id|x [[LIMIT+1|MINID+1]]", "XRANGE stream edge edge [COUNT+int]",
    "XREVRANGE stream edge edge [COUNT+int]", "XREAD [COUNT+int] [BLOCK+1|BLOCK+-1|BLOCK+x] STREAMS stream edge|$",
    "XREAD [COUNT+int] STREAMS stream stream id id",
    "SORT list|set|zset [ALPHA] [ASC|DESC] [LIMIT+int+int] [[STORE+list]]", "SORT list|set|zset BY nosort STORE list",
    "SORT_RO list|set|zset ALPHA [GET+#] [GET+{t}*|GET+{t}*->f1|GET+{u}*] [[STORE+list]]",
    "SORT list|set|zset BY {t}*|{t}*->f0|* [DESC] [LIMIT+int+int]", "COPY key key [REPLACE] [[DB+0|DB+1|DB+x]]",
];

#[rustfmt::skip]
pub const KEYLESS: &[&str] = &["ECHO value", "PING [value]", "SELECT 0|0|1|x", "UNWATCH", "READONLY", "READWRITE", "NONSENSE [field]"];

#[rustfmt::skip]
pub const OUTSIDE_TRANSACTIONS: &[&str] = &[
    "DBSIZE", "KEYS pattern", "SCAN 0|0|0|x COUNT 10000 [MATCH+pattern] [TYPE+hash|TYPE+STRING|TYPE+x] [[NOVALUES]]",
    "RANDOMKEY", "SCRIPT LOAD|LOAD|SHOW|EXISTS|FLUSH return(KEYS)|digest|SYNC", "EVALSHA digest 1 key", "EVALSHA_RO digest 0",
    "FLUSHALL [ASYNC]", "FLUSHDB [SYNC]", "ASKING", "EXEC", "DISCARD", "WATCH key [key]",
];

pub fn on_keys(random: &mut Rng) -> Command {
    let templates = if random.bool() {
        ON_KEYS
    } else {
        ON_COLLECTIONS
    };
    let template = pick(random, templates);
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
            let mut commands = vec![one(random, &["WATCH key [key]", "PING"]), on_keys(random)];
            commands.push(vec!["MULTI".into()]);
            for _ in 0..random.u8(..6) {
                let templates = if random.u8(..20) == 0 {
                    &["MULTI", "WATCH key"]
                } else {
                    KEYLESS
                };
                commands.push(if random.u8(..10) == 0 {
                    one(random, templates)
                } else {
                    on_keys(random)
                });
            }
            commands.push(vec![pick(random, &["EXEC", "EXEC", "EXEC", "DISCARD"])]);
            commands
        }
        _ => vec![on_keys(random)],
    }
}

/// No key is deleted or flushed meanwhile, so collections grow into many pages.
pub fn on_collections(random: &mut Rng) -> Vec<Command> {
    let template = pick(random, ON_COLLECTIONS);
    let mut commands = vec![command(random, &template)];
    if random.u16(..400) == 0 {
        commands.extend(large_collections(random));
    }
    commands
}

/// Gives each type's keys that type, and many items.
pub fn large_collections(random: &mut Rng) -> Vec<Command> {
    let mut commands = vec![["DEL".into()].into_iter().chain(keys().skip(4)).collect()];
    for template in [
        "RPUSH list members",
        "SADD set members",
        "ZADD zset scored",
        "XADD stream next field long",
    ] {
        commands.extend((0..40).map(|_| command(random, template)));
    }
    commands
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

pub fn command(random: &mut Rng, template: &str) -> Command {
    let mut command = Vec::new();
    for word in template.split(' ') {
        let brackets = word.matches('[').count() as u32;
        if random.u32(..1 << (brackets * brackets)) == 0 {
            let choices: Vec<_> = word.trim_matches(['[', ']']).split('|').collect();
            command.extend(
                pick(random, &choices)
                    .split('+')
                    .flat_map(|part| arguments(random, part)),
            );
        }
    }
    match random.u8(..50) {
        0 if command.len() > 1 && command[0] != "SPOP" => drop(command.pop()),
        1 => command.push("{t}0".into()),
        2 => command[0].make_ascii_lowercase(),
        _ => {}
    }
    command
}

fn arguments(random: &mut Rng, kind: &str) -> Vec<String> {
    let (parts, times): (&[&str], _) = match kind {
        "members" => (&["any"], random.usize(1..100)),
        "scored" => (&["points", "any"], random.usize(1..100)),
        "level" => (&["7", "any"], random.usize(1..300)),
        _ => (&[kind], 1),
    };
    let parts = parts.repeat(times).into_iter();
    parts.map(|part| argument(random, part)).collect()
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
    const SCORES: &[&str] = &[
        "inf", "-inf", "+inf", "nan", "0", "1e25", "-3e-9", "1e500", "1e-500", "9007199254740993", "0.1", "", " 1", "x",
    ];
    const PATTERNS: &[&str] = &["*", "*1*", "f?", "f[1-3]*", "*[^12]", "\\{t}[9-2]", "*t*1", "f\\1", "[", "f[", "", "**?"];
    // No two are so close that it would matter which server is asked first.
    let far = 1000 * random.i64(1..1_000_000);
    match (kind, random.u8(..10)) {
        ("key", _) => random.choice(keys().collect::<Vec<_>>()).unwrap(),
        ("list" | "set" | "zset" | "stream", 0) if random.bool() => argument(random, "key"),
        ("list", _) => format!("{{t}}{}", random.u8(4..6)),
        ("set", _) => format!("{{t}}{}", random.u8(6..8)),
        ("zset", _) => format!("{{t}}{}", random.u8(8..10)),
        ("stream", _) => format!("{{t}}{}", random.u8(10..12)),
        ("member", 0..6) => random.u8(..12).to_string(),
        ("member" | "any", _) => random.u16(..3000).to_string(),
        ("score" | "weight", 0) => pick(random, SCORES),
        ("weight", _) => random.i8(-2..4).to_string(),
        ("score" | "points", _) => (f64::from(random.i16(-400..400)) / 4.0).to_string(),
        ("bound", 0) => pick(random, &["(", "x", "nan", "((1", "1e500", "(inf", "(-inf"]),
        ("bound", 1..4) => pick(random, &["-inf", "+inf"]),
        ("bound", _) => pick(random, &["", "("]) + &argument(random, "points"),
        ("name", 0..3) => pick(random, &["-", "+", "-", "+", "x", "[", "(", "+x"]),
        ("name", _) => pick(random, &["[", "("]) + &argument(random, "member"),
        // What Valkey makes of a negative offset depends on the set's size.
        ("offset", _) => random.u8(..9).to_string(),
        ("index", 0..5) | ("count", 0..2) => argument(random, "int"),
        ("index", _) => random.i16(-300..300).to_string(),
        ("count", _) => random.u8(..40).to_string(),
        ("timeout", 0) => pick(random, &["-1", "x", "1e30", "nan"]),
        ("timeout", _) => "0.001".into(),
        ("next", _) => format!("{}-*", random.u8(..3)),
        ("id" | "edge", 0) => pick(random, &["0", "0-0", "1-", "-1", "x", "1-2-3", "1-*", "01-01", "18446744073709551616"]),
        ("edge", 1..5) => pick(random, &["-", "+", "-", "+", "(0-0", "(-", "(1", "2"]),
        ("edge", 5) => format!("({}", argument(random, "id")),
        ("id" | "edge", _) => format!("{}-{}", random.u8(1..3), random.u8(..30)),
        ("field", 0..5) => format!("f{}", random.u8(..4)),
        ("field", _) => format!("f{}", random.u8(..60)),
        ("int" | "float" | "value", 0) => pick(random, EDGES),
        ("float", 1..6) | ("value", 1) => pick(random, FLOATS),
        ("float", 6..9) => format!("{}", (random.f64() - 0.5) * 10f64.powi(random.i32(-5..20))),
        ("value", 2) => pick(random, &["a\r\nb", "\0", "ohmytext", "mynewtext", "é"]),
        ("long", _) => (0..random.usize(..600)).map(|_| random.char('a'..='d')).collect(),
        ("int" | "float" | "value", _) => random.i8(-6..7).to_string(),
        ("small", _) => random.i8(-20..70).to_string(),
        ("bits", _) => pick(random, &["u1", "i1", "u4", "i5", "u8", "i8", "i33", "u63", "i64", "u64", "x"]),
        ("place", _) => pick(random, &["0", "1", "7", "13", "100", "#0", "#2", "-1", "4294967296"]),
        ("wide", _) => (random.i64(..) >> random.u8(2..64)).to_string(),
        ("lua", _) => lua::on_keys(random),
        ("expression", _) => lua::expression(random),
        ("digest", 0) => "none".into(),
        // Of `return(KEYS)`.
        ("digest", _) => "7785b4015ad2b4d94177fd1f7461fc9b741c5f7c".into(),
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

pub fn pick(random: &mut Rng, choices: &[&str]) -> String {
    choices[random.usize(..choices.len())].to_owned()
}
