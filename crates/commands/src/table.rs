//! Every command: the one table behind dispatch, `COMMAND`, the proxy and `docs/commands.md`.

use crate::arguments::{Args, Keyword, excerpt, fits_arity, subcommand};
use crate::families::streams::{deliveries, groups, reports};
use crate::families::{
    algebra, auth, bits, capture, channels, client, cluster, dump, expiry, field_expiry, functions,
    geo, hashes, hyperloglog, info, keys, lcs, listing, lists, once, parts, ranges, scans, scars,
    scripts, server, session, sets, slowlog, sort, sorted_sets, streams, strings, transactions,
};
use crate::outcome::{CROSS_SLOT, Outcome, Stop, error_from, wrong_arity};
use crate::request::{Call, Request};
use crate::users::Role;
use crate::written::effect::Effect::{
    self, Adds, Changes, Counts, Deletes, Expires, MaySet, Nothing, Replaces, Sets, Stores, Takes,
};
use crate::written::effect::Fields::{AfterCount, AfterOptions, At, From};
use Keys::{All, Counted, First, FirstTwo, NumKeys, Pairs};
use scatterback_protocol::Slot;
pub use scatterback_resp::shape::{Keys, Split, Timeout};
use std::borrow::Cow;
use std::fmt::Write;
use std::sync::LazyLock;

/// One row of the table: what a command looks like, who may send it, and the function that runs it.
#[derive(Clone, Copy)]
pub struct Command {
    /// Begins with the name.
    pub usage: &'static str,
    /// The title of its part of the table.
    pub family: &'static str,
    /// Its position among all commands.
    pub number: usize,
    /// What `COMMAND` shows, in place of "write" or "readonly". Scripts may not run a command that
    /// has "noscript".
    pub flags: &'static [&'static str],
    /// The number of arguments, the name among them. If negative, there may be more than that many.
    pub arity: i8,
    /// Which of its arguments are keys, and so decide its slot.
    pub keys: Keys,
    /// Whether it may change data.
    pub writes: bool,
    /// What it does to its keys (rule: no-late-writes).
    pub(crate) effect: Effect,
    /// Where its timeout is, if it may block.
    pub timeout: Option<Timeout>,
    /// How the proxy runs it when its keys are in several slots.
    pub split: Option<Split>,
    /// The function that runs it.
    pub run: Run,
    needs: Needs,
    /// Each with its arity. Those of a command that fits a transaction must be checked before it is queued.
    subcommands: &'static [(&'static str, i8)],
}

/// Who may run a command.
#[derive(Clone, Copy)]
enum Needs {
    Nothing,
    /// Any user if it only reads, and otherwise one who may write.
    User,
    /// Any user. What a script writes is checked command by command.
    AnyUser,
    /// An admin, except for these subcommands, which any user may run.
    Admin(&'static [&'static str]),
}

#[derive(Clone, Copy)]
pub enum Run {
    /// On the keys of one slot, or on none. Only these can be part of a transaction.
    Keys(fn(&mut Call) -> Outcome),
    /// On the node or the connection as a whole.
    Server(fn(&mut Request) -> Outcome),
    /// Runs at once even after `MULTI`.
    Control(fn(&mut Request) -> Outcome),
}

const SCRIPT: &[&str] = &["noscript"];
const READING_SCRIPT: &[&str] = &["readonly", "noscript"];
const PUBSUB: &[&str] = &["pubsub"];

#[rustfmt::skip]
static FAMILIES: &[(&str, &[Command])] = &[
    ("Strings", &[
        write(3, First, Adds, strings::append, "APPEND key value"),
        write(2, First, Adds, strings::decr, "DECR key"),
        write(3, First, Adds, strings::decrby, "DECRBY key decrement"),
        write(3, First, Deletes, strings::delifeq, "DELIFEQ key value"),
        read(2, First, strings::get, "GET key"),
        write(2, First, Deletes, strings::getdel, "GETDEL key"),
        write(-2, First, Expires, strings::getex, "GETEX key [EX s | PX ms | EXAT unix-s | PXAT unix-ms | PERSIST]"),
        read(4, First, strings::getrange, "GETRANGE key start end"),
        write(3, First, Replaces, strings::getset, "GETSET key value"),
        write(2, First, Adds, strings::incr, "INCR key"),
        write(3, First, Adds, strings::incrby, "INCRBY key increment"),
        write(3, First, Adds, strings::incrbyfloat, "INCRBYFLOAT key increment"),
        read(-3, FirstTwo, lcs::lcs, "LCS key1 key2 [LEN] [IDX] [MINMATCHLEN length] [WITHMATCHLEN]"),
        read(-2, All, strings::mget, "MGET key [key ...]").split(Split::Values),
        write(-3, Pairs, Replaces, strings::mset, "MSET key value [key value ...]"),
        write(-4, Counted, Replaces, strings::msetex,
            "MSETEX count key value [key value ...] [NX | XX] [EX s | PX ms | EXAT unix-s | PXAT unix-ms | KEEPTTL]"),
        write(-3, Pairs, Replaces, strings::msetnx, "MSETNX key value [key value ...]"),
        write(4, First, Replaces, strings::psetex, "PSETEX key ms value"),
        write(-3, First, Replaces, strings::set,
            "SET key value [NX | XX | IFEQ old] [GET] [EX s | PX ms | EXAT unix-s | PXAT unix-ms | KEEPTTL]"),
        write(4, First, Replaces, strings::setex, "SETEX key seconds value"),
        write(3, First, Replaces, strings::setnx, "SETNX key value"),
        write(4, First, Changes, strings::setrange, "SETRANGE key offset value"),
        read(2, First, strings::strlen, "STRLEN key"),
        read(4, First, strings::getrange, "SUBSTR key start end"),
    ]),
    ("Bits", &[
        read(-2, First, bits::bitcount, "BITCOUNT key [start [end [BYTE | BIT]]]"),
        write(-2, First, MaySet, bits::bitfield,
            "BITFIELD key [GET type offset | SET type offset value | INCRBY type offset increment | OVERFLOW WRAP|SAT|FAIL ...]"),
        read(-2, First, bits::bitfield_ro, "BITFIELD_RO key [GET type offset ...]"),
        write(-4, Keys::AllButFirst, Stores, bits::bitop, "BITOP AND|OR|XOR|NOT destination key [key ...]"),
        read(-3, First, bits::bitpos, "BITPOS key bit [start [end [BYTE | BIT]]]"),
        read(3, First, bits::getbit, "GETBIT key offset"),
        write(4, First, Changes, bits::setbit, "SETBIT key offset bit"),
    ]),
    ("Hashes", &[
        write(-3, First, Sets(From(2, 1)), hashes::hdel, "HDEL key field [field ...]"),
        read(3, First, hashes::hexists, "HEXISTS key field"),
        write(-6, First, Sets(AfterCount(1)), field_expiry::hexpire, "HEXPIRE key seconds [NX | XX | GT | LT] FIELDS count field [field ...]"),
        write(-6, First, Sets(AfterCount(1)), field_expiry::hexpireat, "HEXPIREAT key unix-s [NX | XX | GT | LT] FIELDS count field [field ...]"),
        read(-5, First, field_expiry::hexpiretime, "HEXPIRETIME key FIELDS count field [field ...]"),
        read(3, First, hashes::hget, "HGET key field"),
        read(2, First, hashes::hgetall, "HGETALL key"),
        write(-5, First, Sets(AfterCount(1)), hashes::hgetdel, "HGETDEL key FIELDS count field [field ...]"),
        write(-5, First, Takes, field_expiry::hgetex,
            "HGETEX key [EX s | PX ms | EXAT unix-s | PXAT unix-ms | PERSIST] FIELDS count field [field ...]"),
        write(4, First, Counts(At(2)), hashes::hincrby, "HINCRBY key field increment"),
        write(4, First, Counts(At(2)), hashes::hincrbyfloat, "HINCRBYFLOAT key field increment"),
        read(2, First, hashes::hkeys, "HKEYS key"),
        read(2, First, hashes::hlen, "HLEN key"),
        read(-3, First, hashes::hmget, "HMGET key field [field ...]"),
        write(-4, First, Sets(From(2, 2)), hashes::hmset, "HMSET key field value [field value ...]"),
        write(-5, First, Sets(AfterCount(1)), field_expiry::hpersist, "HPERSIST key FIELDS count field [field ...]"),
        write(-6, First, Sets(AfterCount(1)), field_expiry::hpexpire, "HPEXPIRE key ms [NX | XX | GT | LT] FIELDS count field [field ...]"),
        write(-6, First, Sets(AfterCount(1)), field_expiry::hpexpireat, "HPEXPIREAT key unix-ms [NX | XX | GT | LT] FIELDS count field [field ...]"),
        read(-5, First, field_expiry::hpexpiretime, "HPEXPIRETIME key FIELDS count field [field ...]"),
        read(-5, First, field_expiry::hpttl, "HPTTL key FIELDS count field [field ...]"),
        read(-2, First, hashes::hrandfield, "HRANDFIELD key [count [WITHVALUES]]"),
        read(-3, First, hashes::hscan, "HSCAN key cursor [MATCH pattern] [COUNT count] [NOVALUES]"),
        write(-4, First, Sets(From(2, 2)), hashes::hset, "HSET key field value [field value ...]"),
        write(-6, First, Sets(AfterCount(2)), field_expiry::hsetex,
            "HSETEX key [NX | XX] [FNX | FXX] [EX s | PX ms | EXAT unix-s | PXAT unix-ms | KEEPTTL] FIELDS count field value [field value ...]"),
        write(4, First, Counts(At(2)), hashes::hsetnx, "HSETNX key field value"),
        read(3, First, hashes::hstrlen, "HSTRLEN key field"),
        read(-5, First, field_expiry::httl, "HTTL key FIELDS count field [field ...]"),
        read(2, First, hashes::hvals, "HVALS key"),
    ]),
    ("Lists", &[
        write(6, FirstTwo, Takes, lists::blmove,
            "BLMOVE source destination <LEFT | RIGHT> <LEFT | RIGHT> timeout").blocking(Timeout::LastSeconds)
            .split(Split::Move),
        write(-5, Keys::NumKeys(2), Takes, lists::blmpop,
            "BLMPOP timeout numkeys key [key ...] <LEFT | RIGHT> [COUNT count]").blocking(Timeout::FirstSeconds),
        write(-3, Keys::AllButLast, Takes, lists::blpop, "BLPOP key [key ...] timeout").blocking(Timeout::LastSeconds)
            .split(Split::PopFirst),
        write(-3, Keys::AllButLast, Takes, lists::brpop, "BRPOP key [key ...] timeout").blocking(Timeout::LastSeconds)
            .split(Split::PopFirst),
        write(4, FirstTwo, Takes, lists::brpoplpush, "BRPOPLPUSH source destination timeout").blocking(Timeout::LastSeconds)
            .split(Split::Move),
        read(3, First, lists::lindex, "LINDEX key index"),
        write(5, First, Takes, lists::linsert, "LINSERT key <BEFORE | AFTER> pivot element"),
        read(2, First, lists::llen, "LLEN key"),
        write(5, FirstTwo, Takes, lists::lmove, "LMOVE source destination <LEFT | RIGHT> <LEFT | RIGHT>").split(Split::Move),
        write(-4, Keys::NumKeys(1), Takes, lists::lmpop, "LMPOP numkeys key [key ...] <LEFT | RIGHT> [COUNT count]"),
        write(-2, First, Takes, lists::lpop, "LPOP key [count]"),
        read(-3, First, lists::lpos, "LPOS key element [RANK rank] [COUNT count] [MAXLEN length]"),
        write(-3, First, Adds, lists::lpush, "LPUSH key element [element ...]"),
        write(-3, First, Adds, lists::lpushx, "LPUSHX key element [element ...]"),
        read(4, First, lists::lrange, "LRANGE key start stop"),
        write(4, First, Changes, lists::lrem, "LREM key count element"),
        write(4, First, Changes, lists::lset, "LSET key index element"),
        write(4, First, Changes, lists::ltrim, "LTRIM key start stop"),
        write(-2, First, Takes, lists::rpop, "RPOP key [count]"),
        write(3, FirstTwo, Takes, lists::rpoplpush, "RPOPLPUSH source destination").split(Split::Move),
        write(-3, First, Adds, lists::rpush, "RPUSH key element [element ...]"),
        write(-3, First, Adds, lists::rpushx, "RPUSHX key element [element ...]"),
    ]),
    ("Sets", &[
        write(-3, First, Sets(From(2, 1)), sets::sadd, "SADD key member [member ...]"),
        read(2, First, sets::scard, "SCARD key"),
        read(-2, All, algebra::sdiff, "SDIFF key [key ...]"),
        write(-3, All, Stores, algebra::sdiffstore, "SDIFFSTORE destination key [key ...]"),
        read(-2, All, algebra::sinter, "SINTER key [key ...]"),
        read(-3, Keys::NumKeys(1), algebra::sintercard, "SINTERCARD numkeys key [key ...] [LIMIT limit]"),
        write(-3, All, Stores, algebra::sinterstore, "SINTERSTORE destination key [key ...]"),
        read(3, First, sets::sismember, "SISMEMBER key member"),
        read(2, First, sets::smembers, "SMEMBERS key"),
        read(-3, First, sets::smismember, "SMISMEMBER key member [member ...]"),
        write(4, FirstTwo, Sets(At(3)), sets::smove, "SMOVE source destination member"),
        write(-2, First, Takes, sets::spop, "SPOP key [count]"),
        read(-2, First, sets::srandmember, "SRANDMEMBER key [count]"),
        write(-3, First, Sets(From(2, 1)), sets::srem, "SREM key member [member ...]"),
        read(-3, First, sets::sscan, "SSCAN key cursor [MATCH pattern] [COUNT count]"),
        read(-2, All, algebra::sunion, "SUNION key [key ...]"),
        write(-3, All, Stores, algebra::sunionstore, "SUNIONSTORE destination key [key ...]"),
    ]),
    ("Sorted sets", &[
        write(-5, Keys::NumKeys(2), Takes, sorted_sets::bzmpop,
            "BZMPOP timeout numkeys key [key ...] <MIN | MAX> [COUNT count]").blocking(Timeout::FirstSeconds),
        write(-3, Keys::AllButLast, Takes, sorted_sets::bzpopmax,
            "BZPOPMAX key [key ...] timeout").blocking(Timeout::LastSeconds),
        write(-3, Keys::AllButLast, Takes, sorted_sets::bzpopmin,
            "BZPOPMIN key [key ...] timeout").blocking(Timeout::LastSeconds),
        write(-4, First, Sets(AfterOptions(2)), sorted_sets::zadd, "ZADD key [NX | XX] [GT | LT] [CH] [INCR] score member [score member ...]"),
        read(2, First, sorted_sets::zcard, "ZCARD key"),
        read(4, First, ranges::zcount, "ZCOUNT key min max"),
        read(-3, Keys::NumKeys(1), algebra::zdiff, "ZDIFF numkeys key [key ...] [WITHSCORES]"),
        write(-4, Keys::FirstAndNumKeys, Stores, algebra::zdiffstore, "ZDIFFSTORE destination numkeys key [key ...]"),
        write(4, First, Counts(At(3)), sorted_sets::zincrby, "ZINCRBY key increment member"),
        read(-3, Keys::NumKeys(1), algebra::zinter,
            "ZINTER numkeys key [key ...] [WEIGHTS weight [weight ...]] [AGGREGATE <SUM | MIN | MAX>] [WITHSCORES]"),
        read(-3, Keys::NumKeys(1), algebra::zintercard, "ZINTERCARD numkeys key [key ...] [LIMIT limit]"),
        write(-4, Keys::FirstAndNumKeys, Stores, algebra::zinterstore,
            "ZINTERSTORE destination numkeys key [key ...] [WEIGHTS weight [weight ...]] [AGGREGATE <SUM | MIN | MAX>]"),
        read(4, First, ranges::zlexcount, "ZLEXCOUNT key min max"),
        write(-4, Keys::NumKeys(1), Takes, sorted_sets::zmpop, "ZMPOP numkeys key [key ...] <MIN | MAX> [COUNT count]"),
        read(-3, First, sorted_sets::zmscore, "ZMSCORE key member [member ...]"),
        write(-2, First, Takes, sorted_sets::zpopmax, "ZPOPMAX key [count]"),
        write(-2, First, Takes, sorted_sets::zpopmin, "ZPOPMIN key [count]"),
        read(-2, First, sorted_sets::zrandmember, "ZRANDMEMBER key [count [WITHSCORES]]"),
        read(-4, First, ranges::zrange,
            "ZRANGE key start stop [BYSCORE | BYLEX] [REV] [LIMIT offset count] [WITHSCORES]"),
        read(-4, First, ranges::zrangebylex, "ZRANGEBYLEX key min max [LIMIT offset count]"),
        read(-4, First, ranges::zrangebyscore, "ZRANGEBYSCORE key min max [WITHSCORES] [LIMIT offset count]"),
        write(-5, FirstTwo, Stores, ranges::zrangestore,
            "ZRANGESTORE destination source start stop [BYSCORE | BYLEX] [REV] [LIMIT offset count]"),
        read(-3, First, sorted_sets::zrank, "ZRANK key member [WITHSCORE]"),
        write(-3, First, Sets(From(2, 1)), sorted_sets::zrem, "ZREM key member [member ...]"),
        write(4, First, Changes, ranges::zremrangebylex, "ZREMRANGEBYLEX key min max"),
        write(4, First, Changes, ranges::zremrangebyrank, "ZREMRANGEBYRANK key start stop"),
        write(4, First, Changes, ranges::zremrangebyscore, "ZREMRANGEBYSCORE key min max"),
        read(-4, First, ranges::zrevrange, "ZREVRANGE key start stop [WITHSCORES]"),
        read(-4, First, ranges::zrevrangebylex, "ZREVRANGEBYLEX key max min [LIMIT offset count]"),
        read(-4, First, ranges::zrevrangebyscore, "ZREVRANGEBYSCORE key max min [WITHSCORES] [LIMIT offset count]"),
        read(-3, First, sorted_sets::zrevrank, "ZREVRANK key member [WITHSCORE]"),
        read(-3, First, sorted_sets::zscan, "ZSCAN key cursor [MATCH pattern] [COUNT count] [NOSCORES]"),
        read(3, First, sorted_sets::zscore, "ZSCORE key member"),
        read(-3, Keys::NumKeys(1), algebra::zunion,
            "ZUNION numkeys key [key ...] [WEIGHTS weight [weight ...]] [AGGREGATE <SUM | MIN | MAX>] [WITHSCORES]"),
        write(-4, Keys::FirstAndNumKeys, Stores, algebra::zunionstore,
            "ZUNIONSTORE destination numkeys key [key ...] [WEIGHTS weight [weight ...]] [AGGREGATE <SUM | MIN | MAX>]"),
    ]),
    ("Streams", &[
        write(-5, First, Adds, streams::xadd,
            "XADD key [NOMKSTREAM] [<MAXLEN | MINID> [= | ~] threshold [LIMIT count]] <* | id> field value [field value ...]"),
        write(-3, First, Sets(From(2, 1)), streams::xdel, "XDEL key id [id ...]"),
        read(2, First, streams::xlen, "XLEN key"),
        read(-4, First, streams::xrange, "XRANGE key start end [COUNT count]"),
        read(-4, Keys::Streams, streams::xread,
            "XREAD [COUNT count] [BLOCK ms] STREAMS key [key ...] id [id ...]").blocking(Timeout::BlockOptionMs),
        read(-4, First, streams::xrevrange, "XREVRANGE key end start [COUNT count]"),
        write(-3, First, Changes, streams::xsetid, "XSETID key id [ENTRIESADDED count] [MAXDELETEDID id]"),
        write(-4, First, Changes, streams::xtrim, "XTRIM key <MAXLEN | MINID> [= | ~] threshold [LIMIT count]"),
    ]),
    ("Consumer groups", &[
        write(-4, First, Sets(From(3, 1)), deliveries::xack, "XACK key group id [id ...]"),
        write(-6, First, Takes, deliveries::xautoclaim, "XAUTOCLAIM key group consumer idle-ms id [COUNT count] [JUSTID]"),
        write(-6, First, Takes, deliveries::xclaim,
            "XCLAIM key group consumer idle-ms id [id ...] [IDLE ms] [TIME unix-ms] [RETRYCOUNT count] [FORCE] [JUSTID] [LASTID id]"),
        write(-2, Keys::Second, Changes, groups::xgroup,
            "XGROUP CREATE key group <id | $> [MKSTREAM] [ENTRIESREAD count] | SETID key group <id | $> [ENTRIESREAD count] | DESTROY key group | CREATECONSUMER key group consumer | DELCONSUMER key group consumer")
            .with(groups::SUBCOMMANDS),
        read(-2, Keys::Second, reports::xinfo, "XINFO STREAM key [FULL [COUNT count]] | GROUPS key | CONSUMERS key group")
            .with(reports::SUBCOMMANDS),
        read(-3, First, reports::xpending, "XPENDING key group [[IDLE idle-ms] start end count [consumer]]"),
        write(-7, Keys::Streams, Takes, deliveries::xreadgroup,
            "XREADGROUP GROUP group consumer [COUNT count] [BLOCK ms] [NOACK] STREAMS key [key ...] id [id ...]").blocking(Timeout::BlockOptionMs),
    ]),
    ("HyperLogLog", &[
        write(-2, First, Adds, hyperloglog::pfadd, "PFADD key [element ...]"),
        read(-2, All, hyperloglog::pfcount, "PFCOUNT key [key ...]"),
        write(-2, All, Takes, hyperloglog::pfmerge, "PFMERGE destination [key ...]"),
    ]),
    ("Geo", &[
        write(-5, First, Sets(AfterOptions(3)), geo::geoadd, "GEOADD key [NX | XX] [CH] longitude latitude member [longitude latitude member ...]"),
        read(-4, First, geo::geodist, "GEODIST key member member [M | KM | FT | MI]"),
        read(-2, First, geo::geohash, "GEOHASH key [member ...]"),
        read(-2, First, geo::geopos, "GEOPOS key [member ...]"),
        write(-6, Keys::FirstAndStoreFrom(6), Stores, geo::search::georadius,
            "GEORADIUS key longitude latitude radius <M | KM | FT | MI> [WITHCOORD] [WITHDIST] [WITHHASH] [COUNT count [ANY]] [ASC | DESC] [STORE destination | STOREDIST destination]"),
        read(-6, First, geo::search::georadius_ro,
            "GEORADIUS_RO key longitude latitude radius <M | KM | FT | MI> [WITHCOORD] [WITHDIST] [WITHHASH] [COUNT count [ANY]] [ASC | DESC]"),
        write(-5, Keys::FirstAndStoreFrom(5), Stores, geo::search::georadiusbymember,
            "GEORADIUSBYMEMBER key member radius <M | KM | FT | MI> [WITHCOORD] [WITHDIST] [WITHHASH] [COUNT count [ANY]] [ASC | DESC] [STORE destination | STOREDIST destination]"),
        read(-5, First, geo::search::georadiusbymember_ro,
            "GEORADIUSBYMEMBER_RO key member radius <M | KM | FT | MI> [WITHCOORD] [WITHDIST] [WITHHASH] [COUNT count [ANY]] [ASC | DESC]"),
        read(-7, First, geo::search::geosearch,
            "GEOSEARCH key <<FROMMEMBER member | FROMLONLAT longitude latitude> <BYRADIUS radius | BYBOX width height> <M | KM | FT | MI> | BYPOLYGON count longitude latitude [longitude latitude ...]> [WITHCOORD] [WITHDIST] [WITHHASH] [COUNT count [ANY]] [ASC | DESC]"),
        write(-8, FirstTwo, Stores, geo::search::geosearchstore,
            "GEOSEARCHSTORE destination source <<FROMMEMBER member | FROMLONLAT longitude latitude> <BYRADIUS radius | BYBOX width height> <M | KM | FT | MI> | BYPOLYGON count longitude latitude [longitude latitude ...]> [COUNT count [ANY]] [ASC | DESC] [STOREDIST]"),
    ]),
    ("Keys", &[
        write(-3, FirstTwo, Replaces, keys::copy, "COPY source destination [DB 0] [REPLACE]"),
        write(-2, All, Deletes, keys::del, "DEL key [key ...]").split(Split::Sum),
        read(2, First, dump::dump, "DUMP key"),
        read(-2, All, keys::exists, "EXISTS key [key ...]").split(Split::Sum),
        read(2, First, scars::iftorn, "IFTORN key"),
        read(-2, Keys::Second, dump::memory, "MEMORY USAGE key [SAMPLES count]").with(dump::MEMORY_SUBCOMMANDS),
        read(-2, Keys::Second, dump::object, "OBJECT ENCODING key | REFCOUNT key").with(dump::OBJECT_SUBCOMMANDS),
        write(3, FirstTwo, Replaces, keys::rename, "RENAME key new-key"),
        write(3, FirstTwo, Replaces, keys::renamenx, "RENAMENX key new-key"),
        write(-2, Keys::FirstAndStore, Stores, sort::sort,
            "SORT key [BY pattern] [LIMIT offset count] [GET pattern ...] [ASC | DESC] [ALPHA] [STORE destination]"),
        read(-2, First, sort::sort_ro, "SORT_RO key [BY pattern] [LIMIT offset count] [GET pattern ...] [ASC | DESC] [ALPHA]"),
        write(-4, First, Replaces, dump::restore, "RESTORE key ms payload [REPLACE] [ABSTTL] [IDLETIME seconds | FREQ count]"),
        write(-4, First, Replaces, dump::restore, "RESTORE-ASKING key ms payload [REPLACE] [ABSTTL] [IDLETIME seconds | FREQ count]"),
        write(-5, First, Changes, parts::restore_part, "RESTOREPART key cut first-slot last-slot [ANYWAY]"),
        read(-2, All, keys::exists, "TOUCH key [key ...]").split(Split::Sum),
        read(2, First, keys::type_of, "TYPE key"),
        write(-2, All, Deletes, keys::del, "UNLINK key [key ...]").split(Split::Sum),
    ]),
    ("Expiry", &[
        write(-3, First, Expires, expiry::expire, "EXPIRE key seconds [NX | XX | GT | LT]"),
        write(-3, First, Expires, expiry::expireat, "EXPIREAT key unix-s [NX | XX | GT | LT]"),
        read(2, First, expiry::expiretime, "EXPIRETIME key"),
        write(2, First, Changes, expiry::persist, "PERSIST key"),
        write(-3, First, Expires, expiry::pexpire, "PEXPIRE key ms [NX | XX | GT | LT]"),
        write(-3, First, Expires, expiry::pexpireat, "PEXPIREAT key unix-ms [NX | XX | GT | LT]"),
        read(2, First, expiry::pexpiretime, "PEXPIRETIME key"),
        read(2, First, expiry::pttl, "PTTL key"),
        read(2, First, expiry::ttl, "TTL key"),
    ]),
    ("Transactions and retries", &[
        control(1, Keys::None, transactions::discard, "DISCARD"),
        control(1, Keys::None, transactions::exec, "EXEC"),
        server(-3, crate::trades::across, "ACROSS home-slot WATCH key | [WATCHED key token ...] CALL command ... | EXEC [count command ...]"),
        control(1, Keys::None, transactions::multi, "MULTI"),
        control(-6, Keys::Wrapped, once::once, "ONCE client seq acked sent-ms command [argument ...]").writing(),
        control(1, Keys::None, transactions::unwatch, "UNWATCH"),
        control(-2, All, transactions::watch, "WATCH key [key ...]"),
    ]),
    ("Scripts", &[
        write(-3, NumKeys(2), Nothing, scripts::eval, "EVAL script count [key ...] [argument ...]").for_any_user().flagged(SCRIPT),
        write(-3, NumKeys(2), Nothing, scripts::evalsha, "EVALSHA digest count [key ...] [argument ...]").for_any_user().flagged(SCRIPT),
        read(-3, NumKeys(2), scripts::eval_ro, "EVAL_RO script count [key ...] [argument ...]").flagged(READING_SCRIPT),
        read(-3, NumKeys(2), scripts::evalsha_ro, "EVALSHA_RO digest count [key ...] [argument ...]").flagged(READING_SCRIPT),
        read(-2, Keys::None, scripts::script, "SCRIPT LOAD script | EXISTS digest [digest ...] | SHOW digest | FLUSH [ASYNC | SYNC] | KILL").flagged(SCRIPT)
            .with(scripts::SUBCOMMANDS),
    ]),
    ("Functions", &[
        write(-3, NumKeys(2), Nothing, scripts::fcall, "FCALL function count [key ...] [argument ...]").for_any_user().flagged(SCRIPT),
        read(-3, NumKeys(2), scripts::fcall_ro, "FCALL_RO function count [key ...] [argument ...]").flagged(READING_SCRIPT),
        server(-2, functions::function,
            "FUNCTION LOAD [REPLACE] library | DELETE name | FLUSH [ASYNC | SYNC] | LIST [LIBRARYNAME pattern] [WITHCODE] | DUMP | RESTORE payload [FLUSH | APPEND | REPLACE] | STATS | KILL"),
    ]),
    ("Publish and subscribe", &[
        server(-2, channels::psubscribe, "PSUBSCRIBE pattern [pattern ...]").flagged(PUBSUB),
        write(3, Keys::None, Nothing, channels::publish, "PUBLISH channel message").flagged(PUBSUB),
        read(-2, Keys::None, channels::pubsub,
            "PUBSUB CHANNELS [pattern] | NUMSUB [channel ...] | NUMPAT | SHARDCHANNELS [pattern] | SHARDNUMSUB [channel ...] | PATTERNS | SHARES [channel ...] | SHARDSHARES [channel ...] | WITHHOLD [ANYWHERE | NONE]")
            .with(channels::SUBCOMMANDS),
        server(-1, channels::punsubscribe, "PUNSUBSCRIBE [pattern ...]").flagged(PUBSUB),
        write(3, First, Nothing, channels::spublish, "SPUBLISH channel message").flagged(PUBSUB),
        server(-2, channels::ssubscribe, "SSUBSCRIBE channel [channel ...]").routed_by(All).flagged(PUBSUB),
        server(-2, channels::subscribe, "SUBSCRIBE channel [channel ...]").flagged(PUBSUB),
        server(-1, channels::sunsubscribe, "SUNSUBSCRIBE [channel ...]").routed_by(All).flagged(PUBSUB),
        server(-1, channels::unsubscribe, "UNSUBSCRIBE [channel ...]").flagged(PUBSUB),
    ]),
    ("All keys of one node", &[
        server(-3, capture::capture, "CAPTURE key cursor RAW | key FOLLOW log after first last | key STILL ms | key NOTE part note").routed_by(First),
        server(-2, scans::clusterscan, "CLUSTERSCAN cursor [MATCH pattern] [COUNT count] [TYPE type] [SLOT slot]").routed_by(First),
        server(1, scans::dbsize, "DBSIZE"),
        server(-1, scans::flushall, "FLUSHALL [ASYNC | SYNC]").writing().for_admins(&[]),
        server(-1, scans::flushall, "FLUSHDB [ASYNC | SYNC]").writing().for_admins(&[]),
        server(-4, scans::inslots, "INSLOTS first-slot last-slot [LOG log-id] DBSIZE | FLUSHALL | KEYS ... | RANDOMKEY | SCAN ..."),
        server(2, listing::keys, "KEYS pattern"),
        server(1, scans::randomkey, "RANDOMKEY"),
        server(-2, scans::scan, "SCAN cursor [MATCH pattern] [COUNT count] [TYPE type]"),
        server(4, scars::scars, "SCARS key SCAN cursor | key END SERVE-OLDER|DELETE").routed_by(First).for_admins(&[]),
    ]),
    ("The connection", &[
        read(1, Keys::None, session::accept, "ASKING"),
        server(-2, auth::auth, "AUTH [user] password").for_unauthenticated(),
        server(-2, client::client,
            "CLIENT ID | GETNAME | SETNAME name | SETINFO attribute value | STAMP boot-id now-us until-us | MAINT_NOTIFICATIONS ON|OFF | NO-HOLD ON|OFF | FORESEE command [arg ...] | SHARED ON|OFF | ORDERED ON|OFF [map-version] | SHARE NEW|JOIN [scope name id clients is-first ...] | CATCHUP | FENCE name generation log-id | WAITER name until-ns waited-ns | VOUCH until-ns [name ...] | CLAIM ON|OFF [key ...] | CLOCK | ROLE [READ-ONLY] | INFO | LIST [filter ...] | KILL filter [filter ...] | UNBLOCK id [TIMEOUT | ERROR]"),
        read(2, Keys::None, session::echo, "ECHO message"),
        server(-1, session::hello, "HELLO [2 | 3 [AUTH user password] [SETNAME name]]").for_unauthenticated(),
        read(-1, Keys::None, session::ping, "PING [message]"),
        control(-1, Keys::None, session::quit, "QUIT").for_unauthenticated(),
        read(1, Keys::None, session::accept, "READONLY"),
        read(1, Keys::None, session::accept, "READWRITE"),
        control(1, Keys::None, session::reset, "RESET"),
        read(2, Keys::None, session::select, "SELECT 0"),
        read(3, Keys::None, session::wait, "WAIT backups timeout-ms"),
        read(4, Keys::None, session::waitaof, "WAITAOF local backups timeout-ms"),
    ]),
    ("The node and the cluster", &[
        server(-2, cluster::cluster, "CLUSTER INFO | COUNTKEYSINSLOT slot | GETKEYSINSLOT slot count | KEYSLOT key | MYID | NEXTMAP digest | NODES | SHARDS | SLOTS"),
        server(-1, server::command, "COMMAND [COUNT | LIST | INFO [name ...] | DOCS [name ...] | GETKEYS command [argument ...]]"),
        server(-2, server::config, "CONFIG GET pattern [pattern ...] | SET name value | RESETSTAT").for_admins(&["get"]),
        server(-1, info::info, "INFO [section ...]"),
        server(-2, slowlog::slowlog, "SLOWLOG GET [count] | LEN | RESET").for_admins(&["get", "len"]),
        read(1, Keys::None, server::time, "TIME"),
    ]),
];

static COMMANDS: LazyLock<Vec<Command>> = LazyLock::new(|| {
    let with_families = FAMILIES.iter().flat_map(|(family, commands)| {
        commands
            .iter()
            .map(|command| Command { family, ..*command })
    });
    let with_numbers = with_families.enumerate();
    with_numbers
        .map(|(number, command)| Command { number, ..command })
        .collect()
});

static BY_NAME: LazyLock<Vec<(u128, &Command)>> = LazyLock::new(|| {
    let mut commands: Vec<_> = Command::all()
        .map(|command| (command.name().as_number(), command))
        .collect();
    commands.sort_by_key(|&(name, _)| name);
    commands
});

/// The list of commands in `docs/commands.md`.
pub fn reference() -> String {
    let mut text = String::new();
    for (title, commands) in FAMILIES {
        let usages: Vec<_> = commands.iter().map(|command| command.usage).collect();
        writeln!(text, "### {title}\n\n```\n{}\n```\n", usages.join("\n"))
            .expect("a string takes any text");
    }
    text
}

impl Command {
    /// Every command, in the order of [`Self::number`].
    pub fn all() -> impl Iterator<Item = &'static Command> {
        COMMANDS.iter()
    }

    /// Looks a command up, whatever the case of its name.
    pub fn named(name: &[u8]) -> Option<&'static Command> {
        let (commands, name) = (&*BY_NAME, Keyword::new(name).as_number());
        commands
            .binary_search_by_key(&name, |&(name, _)| name)
            .ok()
            .map(|position| commands[position].1)
    }

    /// The command that these arguments call, if they are as many as it needs.
    pub fn find(args: Args) -> Outcome<&'static Command> {
        let Some(command) = Command::named(args[0]) else {
            let quoted: String = args[1..]
                .iter()
                .take(8)
                .map(|arg| format!("'{}' ", excerpt(arg)))
                .collect();
            let name = excerpt(args[0]);
            return Err(error_from(format!(
                "ERR unknown command '{name}', with args beginning with: {quoted}"
            )));
        };
        if !fits_arity(args.len(), command.arity) {
            return Err(wrong_arity(command.name().as_str()));
        }
        if !command.subcommands.is_empty() {
            subcommand(args, command.subcommands)?;
        }
        Ok(command)
    }

    /// The same for the proxy, with the text of the error.
    pub fn find_or_explain(args: Args) -> Result<&'static Command, Cow<'static, str>> {
        Command::find(args).map_err(|stop| match stop {
            Stop::Error(text) | Stop::Refused(text) => text,
            _ => unreachable!("looking up a command never waits"),
        })
    }

    /// Whether these arguments name a command, and one of its subcommands if it has such.
    pub fn exists(args: Args) -> bool {
        Command::named(args[0]).is_some_and(|command| {
            let mut known = command.subcommands.iter();
            let given = args.get(1).filter(|_| known.len() > 0);
            given.is_none_or(|given| known.any(|it| given.eq_ignore_ascii_case(it.0.as_bytes())))
        })
    }

    /// The first word of its usage, in lower case.
    pub fn name(&self) -> Keyword {
        Keyword::new(self.usage.split(' ').next().unwrap_or_default().as_bytes())
    }

    /// The keys among these arguments, of which the first is the command's name.
    pub fn keys_in<'a>(&self, args: Args<'a>) -> impl Iterator<Item = &'a [u8]> {
        self.keys.of(args)
    }

    /// The key into which it copies or moves what its other keys have, if it is such a command.
    #[inline]
    pub fn destination<'a>(&self, args: Args<'a>) -> Option<&'a [u8]> {
        if !self.writes || matches!(self.keys, First) {
            return None;
        }
        let (before, _) = self.usage.split_once(" destination")?;
        match before.contains(" source") || before.contains(" key") {
            true => self.keys_in(args).last(),
            false => self.keys_in(args).next(),
        }
    }

    /// Whether it can be part of a transaction, and so be wrapped in `ONCE` if it has keys.
    pub fn fits_transaction(&self) -> bool {
        matches!(self.run, Run::Keys(_))
    }

    /// Whether it runs a script or a function.
    pub fn is_script(&self) -> bool {
        self.usage.starts_with("EVAL") || self.usage.starts_with("FCALL")
    }

    /// Whether these arguments ask it to wait for a key.
    pub fn may_block(&self, args: Args) -> bool {
        self.timeout
            .is_some_and(|it| it.position_in(args).is_some())
    }

    /// The one slot of its keys, if it has any.
    pub fn slot(&self, args: Args) -> Outcome<Option<Slot>> {
        common_slot(self.keys_in(args).map(Slot::of))
    }

    /// Whether it is a `SORT` that may read keys in slots which it does not name.
    #[inline]
    pub fn strays(&self, args: Args) -> bool {
        self.usage.starts_with("SORT") && sort::strays(args)
    }

    /// None if a connection need not authenticate first.
    pub fn role_needed(&self, args: Args) -> Option<Role> {
        let is_among = |names: &[&str]| {
            args.get(1)
                .is_some_and(|it| names.contains(&Keyword::new(it).as_str()))
        };
        match self.needs {
            Needs::Nothing => None,
            Needs::AnyUser => Some(Role::ReadOnly),
            Needs::Admin(except) if !is_among(except) => Some(Role::Admin),
            _ => Some(if self.writes {
                Role::ReadWrite
            } else {
                Role::ReadOnly
            }),
        }
    }

    const fn for_unauthenticated(self) -> Command {
        Command {
            needs: Needs::Nothing,
            ..self
        }
    }

    const fn for_any_user(self) -> Command {
        Command {
            needs: Needs::AnyUser,
            ..self
        }
    }

    const fn flagged(self, flags: &'static [&'static str]) -> Command {
        Command { flags, ..self }
    }

    const fn with(self, subcommands: &'static [(&'static str, i8)]) -> Command {
        Command {
            subcommands,
            ..self
        }
    }

    const fn routed_by(self, keys: Keys) -> Command {
        Command { keys, ..self }
    }

    const fn for_admins(self, except: &'static [&'static str]) -> Command {
        Command {
            needs: Needs::Admin(except),
            ..self
        }
    }

    /// The same command, as one that may wait for a key.
    pub const fn blocking(self, timeout: Timeout) -> Command {
        Command {
            timeout: Some(timeout),
            ..self
        }
    }

    const fn split(self, split: Split) -> Command {
        Command {
            split: Some(split),
            ..self
        }
    }

    const fn writing(self) -> Command {
        Command {
            writes: true,
            ..self
        }
    }
}

pub fn common_slot(mut slots: impl Iterator<Item = Slot>) -> Outcome<Option<Slot>> {
    let first = slots.next();
    if slots.all(|slot| Some(slot) == first) {
        Ok(first)
    } else {
        Err(CROSS_SLOT)
    }
}

/// A command that any user may send, and that has none of the optional properties.
const fn command(arity: i8, keys: Keys, run: Run, usage: &'static str) -> Command {
    Command {
        usage,
        family: "",
        number: 0,
        flags: &[],
        arity,
        keys,
        writes: false,
        effect: Nothing,
        timeout: None,
        split: None,
        run,
        needs: Needs::User,
        subcommands: &[],
    }
}

const fn read(
    arity: i8,
    keys: Keys,
    run: fn(&mut Call) -> Outcome,
    usage: &'static str,
) -> Command {
    command(arity, keys, Run::Keys(run), usage)
}

const fn write(
    arity: i8,
    keys: Keys,
    effect: Effect,
    run: fn(&mut Call) -> Outcome,
    usage: &'static str,
) -> Command {
    Command {
        effect,
        ..read(arity, keys, run, usage).writing()
    }
}

const fn server(arity: i8, run: fn(&mut Request) -> Outcome, usage: &'static str) -> Command {
    command(arity, Keys::None, Run::Server(run), usage)
}

const fn control(
    arity: i8,
    keys: Keys,
    run: fn(&mut Request) -> Outcome,
    usage: &'static str,
) -> Command {
    command(arity, keys, Run::Control(run), usage)
}
