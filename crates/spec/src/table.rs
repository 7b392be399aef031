//! Every command: the one table behind dispatch, `COMMAND`, the proxy, the Rust client and `docs/commands.md`.

use crate::command::{Command, Reach, read, write};
use crate::effect::Effect::{
    Adds, Changes, Counts, Deletes, Expires, MaySet, Nothing, Replaces, Sets, Stores, Takes,
};
use crate::effect::Fields::{AfterCount, AfterOptions, At, From};
use scatterback_resp::shape::Keys::{self, All, Counted, First, FirstTwo, NumKeys, Pairs};
use scatterback_resp::shape::{Split, Timeout};

const SCRIPT: &[&str] = &["noscript"];
const READING_SCRIPT: &[&str] = &["readonly", "noscript"];
const PUBSUB: &[&str] = &["pubsub"];

/// Hands the table to another macro. A row is `Reach(function) => columns`. This crate keeps the columns, and a node
/// keeps the functions, so a command is written once although only the node links its code.
#[macro_export]
macro_rules! with_table { ($reader:ident) => { $reader! {
    "Strings" {
        Data(strings::append) => write(3, First, Adds, "APPEND key value"),
        Data(strings::decr) => write(2, First, Adds, "DECR key"),
        Data(strings::decrby) => write(3, First, Adds, "DECRBY key decrement"),
        Data(strings::delifeq) => write(3, First, Deletes, "DELIFEQ key value"),
        Data(strings::get) => read(2, First, "GET key"),
        Data(strings::getdel) => write(2, First, Deletes, "GETDEL key"),
        Data(strings::getex) => write(-2, First, Expires, "GETEX key [EX s | PX ms | EXAT unix-s | PXAT unix-ms | PERSIST]"),
        Data(strings::getrange) => read(4, First, "GETRANGE key start end"),
        Data(strings::getset) => write(3, First, Replaces, "GETSET key value"),
        Data(strings::incr) => write(2, First, Adds, "INCR key"),
        Data(strings::incrby) => write(3, First, Adds, "INCRBY key increment"),
        Data(strings::incrbyfloat) => write(3, First, Adds, "INCRBYFLOAT key increment"),
        Data(lcs::lcs) => read(-3, FirstTwo, "LCS key1 key2 [LEN] [IDX] [MINMATCHLEN length] [WITHMATCHLEN]"),
        Data(strings::mget) => read(-2, All, "MGET key [key ...]").split(Split::Values),
        Data(strings::mset) => write(-3, Pairs, Replaces, "MSET key value [key value ...]"),
        Data(strings::msetex) => write(-4, Counted, Replaces,
            "MSETEX count key value [key value ...] [NX | XX] [EX s | PX ms | EXAT unix-s | PXAT unix-ms | KEEPTTL]"),
        Data(strings::msetnx) => write(-3, Pairs, Replaces, "MSETNX key value [key value ...]"),
        Data(strings::psetex) => write(4, First, Replaces, "PSETEX key ms value"),
        Data(strings::set) => write(-3, First, Replaces,
            "SET key value [NX | XX | IFEQ old] [GET] [EX s | PX ms | EXAT unix-s | PXAT unix-ms | KEEPTTL]"),
        Data(strings::setex) => write(4, First, Replaces, "SETEX key seconds value"),
        Data(strings::setnx) => write(3, First, Replaces, "SETNX key value"),
        Data(strings::setrange) => write(4, First, Changes, "SETRANGE key offset value"),
        Data(strings::strlen) => read(2, First, "STRLEN key"),
        Data(strings::getrange) => read(4, First, "SUBSTR key start end"),
    }
    "Bits" {
        Data(bits::bitcount) => read(-2, First, "BITCOUNT key [start [end [BYTE | BIT]]]"),
        Data(bits::bitfield) => write(-2, First, MaySet,
            "BITFIELD key [GET type offset | SET type offset value | INCRBY type offset increment | OVERFLOW WRAP|SAT|FAIL ...]"),
        Data(bits::bitfield_ro) => read(-2, First, "BITFIELD_RO key [GET type offset ...]"),
        Data(bits::bitop) => write(-4, Keys::AllButFirst, Stores, "BITOP AND|OR|XOR|NOT destination key [key ...]"),
        Data(bits::bitpos) => read(-3, First, "BITPOS key bit [start [end [BYTE | BIT]]]"),
        Data(bits::getbit) => read(3, First, "GETBIT key offset"),
        Data(bits::setbit) => write(4, First, Changes, "SETBIT key offset bit"),
    }
    "Hashes" {
        Data(hashes::hdel) => write(-3, First, Sets(From(2, 1)), "HDEL key field [field ...]"),
        Data(hashes::hexists) => read(3, First, "HEXISTS key field"),
        Data(field_expiry::hexpire) => write(-6, First, Sets(AfterCount(1)), "HEXPIRE key seconds [NX | XX | GT | LT] FIELDS count field [field ...]"),
        Data(field_expiry::hexpireat) => write(-6, First, Sets(AfterCount(1)), "HEXPIREAT key unix-s [NX | XX | GT | LT] FIELDS count field [field ...]"),
        Data(field_expiry::hexpiretime) => read(-5, First, "HEXPIRETIME key FIELDS count field [field ...]"),
        Data(hashes::hget) => read(3, First, "HGET key field"),
        Data(hashes::hgetall) => read(2, First, "HGETALL key"),
        Data(hashes::hgetdel) => write(-5, First, Sets(AfterCount(1)), "HGETDEL key FIELDS count field [field ...]"),
        Data(field_expiry::hgetex) => write(-5, First, Takes,
            "HGETEX key [EX s | PX ms | EXAT unix-s | PXAT unix-ms | PERSIST] FIELDS count field [field ...]"),
        Data(hashes::hincrby) => write(4, First, Counts(At(2)), "HINCRBY key field increment"),
        Data(hashes::hincrbyfloat) => write(4, First, Counts(At(2)), "HINCRBYFLOAT key field increment"),
        Data(hashes::hkeys) => read(2, First, "HKEYS key"),
        Data(hashes::hlen) => read(2, First, "HLEN key"),
        Data(hashes::hmget) => read(-3, First, "HMGET key field [field ...]"),
        Data(hashes::hmset) => write(-4, First, Sets(From(2, 2)), "HMSET key field value [field value ...]"),
        Data(field_expiry::hpersist) => write(-5, First, Sets(AfterCount(1)), "HPERSIST key FIELDS count field [field ...]"),
        Data(field_expiry::hpexpire) => write(-6, First, Sets(AfterCount(1)), "HPEXPIRE key ms [NX | XX | GT | LT] FIELDS count field [field ...]"),
        Data(field_expiry::hpexpireat) => write(-6, First, Sets(AfterCount(1)), "HPEXPIREAT key unix-ms [NX | XX | GT | LT] FIELDS count field [field ...]"),
        Data(field_expiry::hpexpiretime) => read(-5, First, "HPEXPIRETIME key FIELDS count field [field ...]"),
        Data(field_expiry::hpttl) => read(-5, First, "HPTTL key FIELDS count field [field ...]"),
        Data(hashes::hrandfield) => read(-2, First, "HRANDFIELD key [count [WITHVALUES]]"),
        Data(hashes::hscan) => read(-3, First, "HSCAN key cursor [MATCH pattern] [COUNT count] [NOVALUES]"),
        Data(hashes::hset) => write(-4, First, Sets(From(2, 2)), "HSET key field value [field value ...]"),
        Data(field_expiry::hsetex) => write(-6, First, Sets(AfterCount(2)),
            "HSETEX key [NX | XX] [FNX | FXX] [EX s | PX ms | EXAT unix-s | PXAT unix-ms | KEEPTTL] FIELDS count field value [field value ...]"),
        Data(hashes::hsetnx) => write(4, First, Counts(At(2)), "HSETNX key field value"),
        Data(hashes::hstrlen) => read(3, First, "HSTRLEN key field"),
        Data(field_expiry::httl) => read(-5, First, "HTTL key FIELDS count field [field ...]"),
        Data(hashes::hvals) => read(2, First, "HVALS key"),
    }
    "Lists" {
        Data(lists::blmove) => write(6, FirstTwo, Takes,
            "BLMOVE source destination <LEFT | RIGHT> <LEFT | RIGHT> timeout").blocking(Timeout::LastSeconds)
            .split(Split::Move),
        Data(lists::blmpop) => write(-5, Keys::NumKeys(2), Takes,
            "BLMPOP timeout numkeys key [key ...] <LEFT | RIGHT> [COUNT count]").blocking(Timeout::FirstSeconds),
        Data(lists::blpop) => write(-3, Keys::AllButLast, Takes, "BLPOP key [key ...] timeout").blocking(Timeout::LastSeconds)
            .split(Split::PopFirst),
        Data(lists::brpop) => write(-3, Keys::AllButLast, Takes, "BRPOP key [key ...] timeout").blocking(Timeout::LastSeconds)
            .split(Split::PopFirst),
        Data(lists::brpoplpush) => write(4, FirstTwo, Takes, "BRPOPLPUSH source destination timeout").blocking(Timeout::LastSeconds)
            .split(Split::Move),
        Data(lists::lindex) => read(3, First, "LINDEX key index"),
        Data(lists::linsert) => write(5, First, Takes, "LINSERT key <BEFORE | AFTER> pivot element"),
        Data(lists::llen) => read(2, First, "LLEN key"),
        Data(lists::lmove) => write(5, FirstTwo, Takes, "LMOVE source destination <LEFT | RIGHT> <LEFT | RIGHT>").split(Split::Move),
        Data(lists::lmpop) => write(-4, Keys::NumKeys(1), Takes, "LMPOP numkeys key [key ...] <LEFT | RIGHT> [COUNT count]"),
        Data(lists::lpop) => write(-2, First, Takes, "LPOP key [count]"),
        Data(lists::lpos) => read(-3, First, "LPOS key element [RANK rank] [COUNT count] [MAXLEN length]"),
        Data(lists::lpush) => write(-3, First, Adds, "LPUSH key element [element ...]"),
        Data(lists::lpushx) => write(-3, First, Adds, "LPUSHX key element [element ...]"),
        Data(lists::lrange) => read(4, First, "LRANGE key start stop"),
        Data(lists::lrem) => write(4, First, Changes, "LREM key count element"),
        Data(lists::lset) => write(4, First, Changes, "LSET key index element"),
        Data(lists::ltrim) => write(4, First, Changes, "LTRIM key start stop"),
        Data(lists::rpop) => write(-2, First, Takes, "RPOP key [count]"),
        Data(lists::rpoplpush) => write(3, FirstTwo, Takes, "RPOPLPUSH source destination").split(Split::Move),
        Data(lists::rpush) => write(-3, First, Adds, "RPUSH key element [element ...]"),
        Data(lists::rpushx) => write(-3, First, Adds, "RPUSHX key element [element ...]"),
    }
    "Sets" {
        Data(sets::sadd) => write(-3, First, Sets(From(2, 1)), "SADD key member [member ...]"),
        Data(sets::scard) => read(2, First, "SCARD key"),
        Data(algebra::sdiff) => read(-2, All, "SDIFF key [key ...]"),
        Data(algebra::sdiffstore) => write(-3, All, Stores, "SDIFFSTORE destination key [key ...]"),
        Data(algebra::sinter) => read(-2, All, "SINTER key [key ...]"),
        Data(algebra::sintercard) => read(-3, Keys::NumKeys(1), "SINTERCARD numkeys key [key ...] [LIMIT limit]"),
        Data(algebra::sinterstore) => write(-3, All, Stores, "SINTERSTORE destination key [key ...]"),
        Data(sets::sismember) => read(3, First, "SISMEMBER key member"),
        Data(sets::smembers) => read(2, First, "SMEMBERS key"),
        Data(sets::smismember) => read(-3, First, "SMISMEMBER key member [member ...]"),
        Data(sets::smove) => write(4, FirstTwo, Sets(At(3)), "SMOVE source destination member"),
        Data(sets::spop) => write(-2, First, Takes, "SPOP key [count]"),
        Data(sets::srandmember) => read(-2, First, "SRANDMEMBER key [count]"),
        Data(sets::srem) => write(-3, First, Sets(From(2, 1)), "SREM key member [member ...]"),
        Data(sets::sscan) => read(-3, First, "SSCAN key cursor [MATCH pattern] [COUNT count]"),
        Data(algebra::sunion) => read(-2, All, "SUNION key [key ...]"),
        Data(algebra::sunionstore) => write(-3, All, Stores, "SUNIONSTORE destination key [key ...]"),
    }
    "Sorted sets" {
        Data(sorted_sets::bzmpop) => write(-5, Keys::NumKeys(2), Takes,
            "BZMPOP timeout numkeys key [key ...] <MIN | MAX> [COUNT count]").blocking(Timeout::FirstSeconds),
        Data(sorted_sets::bzpopmax) => write(-3, Keys::AllButLast, Takes,
            "BZPOPMAX key [key ...] timeout").blocking(Timeout::LastSeconds),
        Data(sorted_sets::bzpopmin) => write(-3, Keys::AllButLast, Takes,
            "BZPOPMIN key [key ...] timeout").blocking(Timeout::LastSeconds),
        Data(sorted_sets::zadd) => write(-4, First, Sets(AfterOptions(2)), "ZADD key [NX | XX] [GT | LT] [CH] [INCR] score member [score member ...]"),
        Data(sorted_sets::zcard) => read(2, First, "ZCARD key"),
        Data(ranges::zcount) => read(4, First, "ZCOUNT key min max"),
        Data(algebra::zdiff) => read(-3, Keys::NumKeys(1), "ZDIFF numkeys key [key ...] [WITHSCORES]"),
        Data(algebra::zdiffstore) => write(-4, Keys::FirstAndNumKeys, Stores, "ZDIFFSTORE destination numkeys key [key ...]"),
        Data(sorted_sets::zincrby) => write(4, First, Counts(At(3)), "ZINCRBY key increment member"),
        Data(algebra::zinter) => read(-3, Keys::NumKeys(1),
            "ZINTER numkeys key [key ...] [WEIGHTS weight [weight ...]] [AGGREGATE <SUM | MIN | MAX>] [WITHSCORES]"),
        Data(algebra::zintercard) => read(-3, Keys::NumKeys(1), "ZINTERCARD numkeys key [key ...] [LIMIT limit]"),
        Data(algebra::zinterstore) => write(-4, Keys::FirstAndNumKeys, Stores,
            "ZINTERSTORE destination numkeys key [key ...] [WEIGHTS weight [weight ...]] [AGGREGATE <SUM | MIN | MAX>]"),
        Data(ranges::zlexcount) => read(4, First, "ZLEXCOUNT key min max"),
        Data(sorted_sets::zmpop) => write(-4, Keys::NumKeys(1), Takes, "ZMPOP numkeys key [key ...] <MIN | MAX> [COUNT count]"),
        Data(sorted_sets::zmscore) => read(-3, First, "ZMSCORE key member [member ...]"),
        Data(sorted_sets::zpopmax) => write(-2, First, Takes, "ZPOPMAX key [count]"),
        Data(sorted_sets::zpopmin) => write(-2, First, Takes, "ZPOPMIN key [count]"),
        Data(sorted_sets::zrandmember) => read(-2, First, "ZRANDMEMBER key [count [WITHSCORES]]"),
        Data(ranges::zrange) => read(-4, First,
            "ZRANGE key start stop [BYSCORE | BYLEX] [REV] [LIMIT offset count] [WITHSCORES]"),
        Data(ranges::zrangebylex) => read(-4, First, "ZRANGEBYLEX key min max [LIMIT offset count]"),
        Data(ranges::zrangebyscore) => read(-4, First, "ZRANGEBYSCORE key min max [WITHSCORES] [LIMIT offset count]"),
        Data(ranges::zrangestore) => write(-5, FirstTwo, Stores,
            "ZRANGESTORE destination source start stop [BYSCORE | BYLEX] [REV] [LIMIT offset count]"),
        Data(sorted_sets::zrank) => read(-3, First, "ZRANK key member [WITHSCORE]"),
        Data(sorted_sets::zrem) => write(-3, First, Sets(From(2, 1)), "ZREM key member [member ...]"),
        Data(ranges::zremrangebylex) => write(4, First, Changes, "ZREMRANGEBYLEX key min max"),
        Data(ranges::zremrangebyrank) => write(4, First, Changes, "ZREMRANGEBYRANK key start stop"),
        Data(ranges::zremrangebyscore) => write(4, First, Changes, "ZREMRANGEBYSCORE key min max"),
        Data(ranges::zrevrange) => read(-4, First, "ZREVRANGE key start stop [WITHSCORES]"),
        Data(ranges::zrevrangebylex) => read(-4, First, "ZREVRANGEBYLEX key max min [LIMIT offset count]"),
        Data(ranges::zrevrangebyscore) => read(-4, First, "ZREVRANGEBYSCORE key max min [WITHSCORES] [LIMIT offset count]"),
        Data(sorted_sets::zrevrank) => read(-3, First, "ZREVRANK key member [WITHSCORE]"),
        Data(sorted_sets::zscan) => read(-3, First, "ZSCAN key cursor [MATCH pattern] [COUNT count] [NOSCORES]"),
        Data(sorted_sets::zscore) => read(3, First, "ZSCORE key member"),
        Data(algebra::zunion) => read(-3, Keys::NumKeys(1),
            "ZUNION numkeys key [key ...] [WEIGHTS weight [weight ...]] [AGGREGATE <SUM | MIN | MAX>] [WITHSCORES]"),
        Data(algebra::zunionstore) => write(-4, Keys::FirstAndNumKeys, Stores,
            "ZUNIONSTORE destination numkeys key [key ...] [WEIGHTS weight [weight ...]] [AGGREGATE <SUM | MIN | MAX>]"),
    }
    "Streams" {
        Data(streams::xadd) => write(-5, First, Adds,
            "XADD key [NOMKSTREAM] [<MAXLEN | MINID> [= | ~] threshold [LIMIT count]] <* | id> field value [field value ...]"),
        Data(streams::xdel) => write(-3, First, Sets(From(2, 1)), "XDEL key id [id ...]"),
        Data(streams::xlen) => read(2, First, "XLEN key"),
        Data(streams::xrange) => read(-4, First, "XRANGE key start end [COUNT count]"),
        Data(streams::xread) => read(-4, Keys::Streams,
            "XREAD [COUNT count] [BLOCK ms] STREAMS key [key ...] id [id ...]").blocking(Timeout::BlockOptionMs),
        Data(streams::xrevrange) => read(-4, First, "XREVRANGE key end start [COUNT count]"),
        Data(streams::xsetid) => write(-3, First, Changes, "XSETID key id [ENTRIESADDED count] [MAXDELETEDID id]"),
        Data(streams::xtrim) => write(-4, First, Changes, "XTRIM key <MAXLEN | MINID> [= | ~] threshold [LIMIT count]"),
    }
    "Consumer groups" {
        Data(deliveries::xack) => write(-4, First, Sets(From(3, 1)), "XACK key group id [id ...]"),
        Data(deliveries::xautoclaim) => write(-6, First, Takes, "XAUTOCLAIM key group consumer idle-ms id [COUNT count] [JUSTID]"),
        Data(deliveries::xclaim) => write(-6, First, Takes,
            "XCLAIM key group consumer idle-ms id [id ...] [IDLE ms] [TIME unix-ms] [RETRYCOUNT count] [FORCE] [JUSTID] [LASTID id]"),
        Data(groups::xgroup) => write(-2, Keys::Second, Changes,
            "XGROUP CREATE key group <id | $> [MKSTREAM] [ENTRIESREAD count] | SETID key group <id | $> [ENTRIESREAD count] | DESTROY key group | CREATECONSUMER key group consumer | DELCONSUMER key group consumer")
            .with(&[("create", -5), ("setid", -5), ("destroy", 4), ("createconsumer", 5), ("delconsumer", 5), ("help", 2)]),
        Data(reports::xinfo) => read(-2, Keys::Second, "XINFO STREAM key [FULL [COUNT count]] | GROUPS key | CONSUMERS key group")
            .with(&[("consumers", 4), ("groups", 3), ("help", 2), ("stream", -3)]),
        Data(reports::xpending) => read(-3, First, "XPENDING key group [[IDLE idle-ms] start end count [consumer]]"),
        Data(deliveries::xreadgroup) => write(-7, Keys::Streams, Takes,
            "XREADGROUP GROUP group consumer [COUNT count] [BLOCK ms] [NOACK] STREAMS key [key ...] id [id ...]").blocking(Timeout::BlockOptionMs),
    }
    "HyperLogLog" {
        Data(hyperloglog::pfadd) => write(-2, First, Adds, "PFADD key [element ...]"),
        Data(hyperloglog::pfcount) => read(-2, All, "PFCOUNT key [key ...]"),
        Data(hyperloglog::pfmerge) => write(-2, All, Takes, "PFMERGE destination [key ...]"),
    }
    "Geo" {
        Data(geo::geoadd) => write(-5, First, Sets(AfterOptions(3)), "GEOADD key [NX | XX] [CH] longitude latitude member [longitude latitude member ...]"),
        Data(geo::geodist) => read(-4, First, "GEODIST key member member [M | KM | FT | MI]"),
        Data(geo::geohash) => read(-2, First, "GEOHASH key [member ...]"),
        Data(geo::geopos) => read(-2, First, "GEOPOS key [member ...]"),
        Data(geo::search::georadius) => write(-6, Keys::FirstAndStoreFrom(6), Stores,
            "GEORADIUS key longitude latitude radius <M | KM | FT | MI> [WITHCOORD] [WITHDIST] [WITHHASH] [COUNT count [ANY]] [ASC | DESC] [STORE destination | STOREDIST destination]"),
        Data(geo::search::georadius_ro) => read(-6, First,
            "GEORADIUS_RO key longitude latitude radius <M | KM | FT | MI> [WITHCOORD] [WITHDIST] [WITHHASH] [COUNT count [ANY]] [ASC | DESC]"),
        Data(geo::search::georadiusbymember) => write(-5, Keys::FirstAndStoreFrom(5), Stores,
            "GEORADIUSBYMEMBER key member radius <M | KM | FT | MI> [WITHCOORD] [WITHDIST] [WITHHASH] [COUNT count [ANY]] [ASC | DESC] [STORE destination | STOREDIST destination]"),
        Data(geo::search::georadiusbymember_ro) => read(-5, First,
            "GEORADIUSBYMEMBER_RO key member radius <M | KM | FT | MI> [WITHCOORD] [WITHDIST] [WITHHASH] [COUNT count [ANY]] [ASC | DESC]"),
        Data(geo::search::geosearch) => read(-7, First,
            "GEOSEARCH key <<FROMMEMBER member | FROMLONLAT longitude latitude> <BYRADIUS radius | BYBOX width height> <M | KM | FT | MI> | BYPOLYGON count longitude latitude [longitude latitude ...]> [WITHCOORD] [WITHDIST] [WITHHASH] [COUNT count [ANY]] [ASC | DESC]"),
        Data(geo::search::geosearchstore) => write(-8, FirstTwo, Stores,
            "GEOSEARCHSTORE destination source <<FROMMEMBER member | FROMLONLAT longitude latitude> <BYRADIUS radius | BYBOX width height> <M | KM | FT | MI> | BYPOLYGON count longitude latitude [longitude latitude ...]> [COUNT count [ANY]] [ASC | DESC] [STOREDIST]"),
    }
    "Keys" {
        Data(keys::copy) => write(-3, FirstTwo, Replaces, "COPY source destination [DB 0] [REPLACE]"),
        Data(keys::del) => write(-2, All, Deletes, "DEL key [key ...]").split(Split::Sum),
        Data(dump::dump) => read(2, First, "DUMP key"),
        Data(keys::exists) => read(-2, All, "EXISTS key [key ...]").split(Split::Sum),
        Data(scars::iftorn) => read(2, First, "IFTORN key"),
        Data(dump::memory) => read(-2, Keys::Second, "MEMORY USAGE key [SAMPLES count]").with(&[("help", 2), ("usage", -3)]),
        Data(dump::object) => read(-2, Keys::Second, "OBJECT ENCODING key | REFCOUNT key").with(&[("encoding", 3), ("freq", 3), ("help", 2), ("idletime", 3), ("refcount", 3)]),
        Data(keys::rename) => write(3, FirstTwo, Replaces, "RENAME key new-key"),
        Data(keys::renamenx) => write(3, FirstTwo, Replaces, "RENAMENX key new-key"),
        Data(sort::sort) => write(-2, Keys::FirstAndStore, Stores,
            "SORT key [BY pattern] [LIMIT offset count] [GET pattern ...] [ASC | DESC] [ALPHA] [STORE destination]"),
        Data(sort::sort_ro) => read(-2, First, "SORT_RO key [BY pattern] [LIMIT offset count] [GET pattern ...] [ASC | DESC] [ALPHA]"),
        Data(dump::restore) => write(-4, First, Replaces, "RESTORE key ms payload [REPLACE] [ABSTTL] [IDLETIME seconds | FREQ count]"),
        Data(dump::restore) => write(-4, First, Replaces, "RESTORE-ASKING key ms payload [REPLACE] [ABSTTL] [IDLETIME seconds | FREQ count]"),
        Data(parts::restore_part) => write(-5, First, Changes, "RESTOREPART key cut first-slot last-slot [ANYWAY]"),
        Data(keys::exists) => read(-2, All, "TOUCH key [key ...]").split(Split::Sum),
        Data(keys::type_of) => read(2, First, "TYPE key"),
        Data(keys::del) => write(-2, All, Deletes, "UNLINK key [key ...]").split(Split::Sum),
    }
    "Expiry" {
        Data(expiry::expire) => write(-3, First, Expires, "EXPIRE key seconds [NX | XX | GT | LT]"),
        Data(expiry::expireat) => write(-3, First, Expires, "EXPIREAT key unix-s [NX | XX | GT | LT]"),
        Data(expiry::expiretime) => read(2, First, "EXPIRETIME key"),
        Data(expiry::persist) => write(2, First, Changes, "PERSIST key"),
        Data(expiry::pexpire) => write(-3, First, Expires, "PEXPIRE key ms [NX | XX | GT | LT]"),
        Data(expiry::pexpireat) => write(-3, First, Expires, "PEXPIREAT key unix-ms [NX | XX | GT | LT]"),
        Data(expiry::pexpiretime) => read(2, First, "PEXPIRETIME key"),
        Data(expiry::pttl) => read(2, First, "PTTL key"),
        Data(expiry::ttl) => read(2, First, "TTL key"),
    }
    "Transactions and retries" {
        Control(transactions::discard) => read(1, Keys::None, "DISCARD"),
        Control(transactions::exec) => read(1, Keys::None, "EXEC"),
        Server(trades::across) => read(-3, Keys::None, "ACROSS home-slot WATCH key | [WATCHED key token ...] [RESUMED] CALL command ... | EXEC [count command ...]"),
        Control(transactions::multi) => read(1, Keys::None, "MULTI"),
        Control(once::once) => write(-6, Keys::Wrapped, Nothing, "ONCE client seq acked sent-ms command [argument ...]"),
        Control(transactions::unwatch) => read(1, Keys::None, "UNWATCH"),
        Control(transactions::watch) => read(-2, All, "WATCH key [key ...]"),
    }
    "Scripts" {
        Node(scripts::eval) => write(-3, NumKeys(2), Nothing, "EVAL script count [key ...] [argument ...]").for_any_user().flagged(SCRIPT),
        Node(scripts::evalsha) => write(-3, NumKeys(2), Nothing, "EVALSHA digest count [key ...] [argument ...]").for_any_user().flagged(SCRIPT),
        Node(scripts::eval_ro) => read(-3, NumKeys(2), "EVAL_RO script count [key ...] [argument ...]").flagged(READING_SCRIPT),
        Node(scripts::evalsha_ro) => read(-3, NumKeys(2), "EVALSHA_RO digest count [key ...] [argument ...]").flagged(READING_SCRIPT),
        Node(scripts::script) => read(-2, Keys::None, "SCRIPT LOAD script | EXISTS digest [digest ...] | SHOW digest | FLUSH [ASYNC | SYNC] | KILL").flagged(SCRIPT)
            .with(&[("exists", -3), ("flush", -2), ("help", 2), ("kill", 2), ("load", 3), ("show", 3)]),
    }
    "Functions" {
        Node(scripts::fcall) => write(-3, NumKeys(2), Nothing, "FCALL function count [key ...] [argument ...]").for_any_user().flagged(SCRIPT),
        Node(scripts::fcall_ro) => read(-3, NumKeys(2), "FCALL_RO function count [key ...] [argument ...]").flagged(READING_SCRIPT),
        Server(functions::function) => read(-2, Keys::None,
            "FUNCTION LOAD [REPLACE] library | DELETE name | FLUSH [ASYNC | SYNC] | LIST [LIBRARYNAME pattern] [WITHCODE] | DUMP | RESTORE payload [FLUSH | APPEND | REPLACE] | STATS | KILL"),
    }
    "Publish and subscribe" {
        Server(channels::psubscribe) => read(-2, Keys::None, "PSUBSCRIBE pattern [pattern ...]").flagged(PUBSUB),
        Node(channels::publish) => write(3, Keys::None, Nothing, "PUBLISH channel message").flagged(PUBSUB),
        Node(channels::pubsub) => read(-2, Keys::None,
            "PUBSUB CHANNELS [pattern] | NUMSUB [channel ...] | NUMPAT | SHARDCHANNELS [pattern] | SHARDNUMSUB [channel ...] | PATTERNS | SHARES [channel ...] | SHARDSHARES [channel ...] | WITHHOLD [ANYWHERE | NONE]")
            .with(&[("channels", -2), ("help", 2), ("numpat", 2), ("numsub", -2), ("patterns", 2), ("shardchannels", -2), ("shardnumsub", -2), ("shardshares", -2), ("shares", -2), ("withhold", -2)]),
        Server(channels::punsubscribe) => read(-1, Keys::None, "PUNSUBSCRIBE [pattern ...]").flagged(PUBSUB),
        Node(channels::spublish) => write(3, First, Nothing, "SPUBLISH channel message").flagged(PUBSUB),
        Server(channels::ssubscribe) => read(-2, All, "SSUBSCRIBE channel [channel ...]").flagged(PUBSUB),
        Server(channels::subscribe) => read(-2, Keys::None, "SUBSCRIBE channel [channel ...]").flagged(PUBSUB),
        Server(channels::sunsubscribe) => read(-1, All, "SUNSUBSCRIBE [channel ...]").flagged(PUBSUB),
        Server(channels::unsubscribe) => read(-1, Keys::None, "UNSUBSCRIBE [channel ...]").flagged(PUBSUB),
    }
    "All keys of one node" {
        Server(capture::capture) => read(-3, First, "CAPTURE key cursor RAW | key FOLLOW log after first last | key STILL ms | key NOTE part note"),
        Server(scans::clusterscan) => read(-2, First, "CLUSTERSCAN cursor [MATCH pattern] [COUNT count] [TYPE type] [SLOT slot]"),
        Server(scans::dbsize) => read(1, Keys::None, "DBSIZE"),
        Server(scans::flushall) => write(-1, Keys::None, Nothing, "FLUSHALL [ASYNC | SYNC]").for_admins(&[]),
        Server(scans::flushall) => write(-1, Keys::None, Nothing, "FLUSHDB [ASYNC | SYNC]").for_admins(&[]),
        Server(scans::inslots) => read(-4, Keys::None, "INSLOTS first-slot last-slot [LOG log-id] DBSIZE | FLUSHALL | KEYS ... | RANDOMKEY | SCAN ..."),
        Server(listing::keys) => read(2, Keys::None, "KEYS pattern"),
        Server(scans::randomkey) => read(1, Keys::None, "RANDOMKEY"),
        Server(scans::scan) => read(-2, Keys::None, "SCAN cursor [MATCH pattern] [COUNT count] [TYPE type]"),
        Server(scars::scars) => read(4, First, "SCARS key SCAN cursor | key END SERVE-OLDER|DELETE").for_admins(&[]),
    }
    "The connection" {
        Data(session::accept) => read(1, Keys::None, "ASKING"),
        Server(auth::auth) => read(-2, Keys::None, "AUTH [user] password").for_unauthenticated(),
        Server(client::client) => read(-2, Keys::None,
            "CLIENT ID | GETNAME | SETNAME name | SETINFO attribute value | STAMP boot-id now-us until-us | MAINT_NOTIFICATIONS ON|OFF | NO-HOLD ON|OFF | FORESEE command [arg ...] | SHARED ON|OFF | ORDERED ON|OFF [map-version] | SHARE NEW|JOIN [scope name id clients is-first ...] | CATCHUP | FENCE name generation log-id | WAITER name until-ns waited-ns | VOUCH until-ns [name ...] | CLAIM ON|OFF [key ...] | CLOCK | ROLE [READ-ONLY] | INFO | LIST [filter ...] | KILL filter [filter ...] | UNBLOCK id [TIMEOUT | ERROR]"),
        Data(session::echo) => read(2, Keys::None, "ECHO message"),
        Server(session::hello) => read(-1, Keys::None, "HELLO [2 | 3 [AUTH user password] [SETNAME name]]").for_unauthenticated(),
        Data(session::ping) => read(-1, Keys::None, "PING [message]"),
        Control(session::quit) => read(-1, Keys::None, "QUIT").for_unauthenticated(),
        Data(session::accept) => read(1, Keys::None, "READONLY"),
        Data(session::accept) => read(1, Keys::None, "READWRITE"),
        Control(session::reset) => read(1, Keys::None, "RESET"),
        Data(session::select) => read(2, Keys::None, "SELECT 0"),
        Data(session::wait) => read(3, Keys::None, "WAIT backups timeout-ms"),
        Data(session::waitaof) => read(4, Keys::None, "WAITAOF local backups timeout-ms"),
    }
    "The node and the cluster" {
        Server(cluster::cluster) => read(-2, Keys::None, "CLUSTER INFO | COUNTKEYSINSLOT slot | GETKEYSINSLOT slot count | KEYSLOT key | MYID | NEXTMAP digest | NODES | SHARDS | SLOTS"),
        Server(server::command) => read(-1, Keys::None, "COMMAND [COUNT | LIST | INFO [name ...] | DOCS [name ...] | GETKEYS command [argument ...]]"),
        Server(server::config) => read(-2, Keys::None, "CONFIG GET pattern [pattern ...] | SET name value | RESETSTAT").for_admins(&["get"]),
        Server(info::info) => read(-1, Keys::None, "INFO [section ...]"),
        Server(slowlog::slowlog) => read(-2, Keys::None, "SLOWLOG GET [count] | LEN | RESET").for_admins(&["get", "len"]),
        Data(server::time) => read(1, Keys::None, "TIME"),
    }
}}}

macro_rules! columns {
    ($($title:literal { $($reach:ident($run:path) => $columns:expr,)* })*) => {
        &[$(($title, &[$($columns.reaching(Reach::$reach)),*])),*]
    };
}

pub(crate) static FAMILIES: &[(&str, &[Command])] = with_table!(columns);
