//! Every command: the one table behind dispatch, `COMMAND`, the proxy, the Rust client and `docs/commands.md`.

use crate::command::{Command, Reach, read, write};
use crate::effect::{Does::*, Doings, Effect::*, End::*, Item, Removes::*, Script::*, Trait::*};
use crate::messages::Scope::*;
use scatterback_resp::shape::Keys::{self, All, Counted, First, FirstTwo, NumKeys, Pairs};
use scatterback_resp::shape::{Split, Timeout};

const SCRIPT: &[&str] = &["noscript"];
const READING_SCRIPT: &[&str] = &["readonly", "noscript"];
const ASKS: Doings = &[(Asks, &[])];
const ACTS: Doings = &[(Acts, &[])];

/// Hands the table to another macro. A row is `Reach(function, its further arguments) => columns`. This crate keeps
/// the columns, and a node keeps the functions, so a command is written once although only the node links its code.
#[macro_export]
macro_rules! with_table { ($reader:ident) => { $reader! {
    "Strings" {
        Data(strings::append) => write(3, First, Adds, "APPEND key value"),
        Data(strings::add, -1) => write(2, First, Adds, "DECR key").is(&[Plain]),
        Data(strings::decrby) => write(3, First, Adds, "DECRBY key decrement").is(&[Plain]),
        Data(strings::delifeq) => write(3, First, Deletes, "DELIFEQ key value"),
        Data(strings::get) => read(2, First, "GET key"),
        Data(strings::getdel) => write(2, First, Deletes, "GETDEL key"),
        Data(strings::getex) => write(-2, First, Expires, "GETEX key [EX s | PX ms | EXAT unix-s | PXAT unix-ms | PERSIST]"),
        Data(strings::getrange) => read(4, First, "GETRANGE key start end"),
        Data(strings::getset) => write(3, First, Replaces, "GETSET key value"),
        Data(strings::add, 1) => write(2, First, Adds, "INCR key").is(&[Plain]),
        Data(strings::incrby) => write(3, First, Adds, "INCRBY key increment").is(&[Plain]),
        Data(strings::incrbyfloat) => write(3, First, Adds, "INCRBYFLOAT key increment").is(&[Plain]),
        Data(lcs::lcs) => read(-3, FirstTwo, "LCS key1 key2 [LEN] [IDX] [MINMATCHLEN length] [WITHMATCHLEN]"),
        Data(strings::mget) => read(-2, All, "MGET key [key ...]").split(Split::Values),
        Data(strings::mset) => write(-3, Pairs, Replaces, "MSET key value [key value ...]").is(&[Blind]),
        Data(strings::msetex) => write(-4, Counted, Replaces,
            "MSETEX count key value [key value ...] [NX | XX] [EX s | PX ms | EXAT unix-s | PXAT unix-ms | KEEPTTL]"),
        Data(strings::msetnx) => write(-3, Pairs, Replaces, "MSETNX key value [key value ...]"),
        Data(strings::set_expiring, Unit::Milliseconds) => write(4, First, Replaces, "PSETEX key ms value").is(&[Blind]),
        Data(strings::set) => write(-3, First, Replaces,
            "SET key value [NX | XX | IFEQ old] [GET] [EX s | PX ms | EXAT unix-s | PXAT unix-ms | KEEPTTL]").is(&[Plain, Blind]),
        Data(strings::set_expiring, Unit::Seconds) => write(4, First, Replaces, "SETEX key seconds value").is(&[Blind]),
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
        Data(bits::bitop) => write(-4, Keys::AllButFirst, Stores, "BITOP AND|OR|XOR|NOT destination key [key ...]").is(&[IntoFirst]),
        Data(bits::bitpos) => read(-3, First, "BITPOS key bit [start [end [BYTE | BIT]]]"),
        Data(bits::getbit) => read(3, First, "GETBIT key offset"),
        Data(bits::setbit) => write(4, First, Changes, "SETBIT key offset bit"),
    }
    "Hashes" {
        Data(hashes::hdel) => write(-3, First, Sets, "HDEL key field [field ...]").is(&[Plain]).seeking(Item::Second),
        Data(hashes::hexists) => read(3, First, "HEXISTS key field").seeking(Item::Second),
        Data(field_expiry::set_deadlines, Unit::Seconds) => write(-6, First, Sets, "HEXPIRE key seconds [NX | XX | GT | LT] FIELDS count field [field ...]").seeking(Item::Last),
        Data(field_expiry::set_deadlines, Unit::UnixSeconds) => write(-6, First, Sets, "HEXPIREAT key unix-s [NX | XX | GT | LT] FIELDS count field [field ...]"),
        Data(field_expiry::get_deadlines, Unit::UnixSeconds) => read(-5, First, "HEXPIRETIME key FIELDS count field [field ...]"),
        Data(hashes::hget) => read(3, First, "HGET key field").seeking(Item::Second),
        Data(hashes::hgetall) => read(2, First, "HGETALL key"),
        Data(hashes::hgetdel) => write(-5, First, Sets, "HGETDEL key FIELDS count field [field ...]"),
        Data(field_expiry::hgetex) => write(-5, First, Sets,
            "HGETEX key [EX s | PX ms | EXAT unix-s | PXAT unix-ms | PERSIST] FIELDS count field [field ...]").seeking(Item::Last),
        Data(hashes::hincrby) => write(4, First, Counts, "HINCRBY key field increment").is(&[Plain]).seeking(Item::Second),
        Data(hashes::hincrbyfloat) => write(4, First, Counts, "HINCRBYFLOAT key field increment").is(&[Plain]).seeking(Item::Second),
        Data(hashes::hkeys) => read(2, First, "HKEYS key"),
        Data(hashes::hlen) => read(2, First, "HLEN key"),
        Data(hashes::hmget) => read(-3, First, "HMGET key field [field ...]"),
        Data(hashes::hmset) => write(-4, First, Sets, "HMSET key field value [field value ...]").is(&[Plain]),
        Data(field_expiry::hpersist) => write(-5, First, Sets, "HPERSIST key FIELDS count field [field ...]"),
        Data(field_expiry::set_deadlines, Unit::Milliseconds) => write(-6, First, Sets, "HPEXPIRE key ms [NX | XX | GT | LT] FIELDS count field [field ...]").seeking(Item::Last),
        Data(field_expiry::set_deadlines, Unit::UnixMilliseconds) => write(-6, First, Sets, "HPEXPIREAT key unix-ms [NX | XX | GT | LT] FIELDS count field [field ...]"),
        Data(field_expiry::get_deadlines, Unit::UnixMilliseconds) => read(-5, First, "HPEXPIRETIME key FIELDS count field [field ...]"),
        Data(field_expiry::get_deadlines, Unit::Milliseconds) => read(-5, First, "HPTTL key FIELDS count field [field ...]").seeking(Item::Last),
        Data(hashes::hrandfield) => read(-2, First, "HRANDFIELD key [count [WITHVALUES]]"),
        Data(hashes::hscan) => read(-3, First, "HSCAN key cursor [MATCH pattern] [COUNT count] [NOVALUES]"),
        Data(hashes::hset) => write(-4, First, Sets, "HSET key field value [field value ...]").is(&[Plain]).seeking(Item::Second),
        Data(field_expiry::hsetex) => write(-6, First, Sets,
            "HSETEX key [NX | XX] [FNX | FXX] [EX s | PX ms | EXAT unix-s | PXAT unix-ms | KEEPTTL] FIELDS count field value [field value ...]"),
        Data(hashes::hsetnx) => write(4, First, Sets, "HSETNX key field value").is(&[Plain]).seeking(Item::Second),
        Data(hashes::hstrlen) => read(3, First, "HSTRLEN key field"),
        Data(field_expiry::get_deadlines, Unit::Seconds) => read(-5, First, "HTTL key FIELDS count field [field ...]").seeking(Item::Last),
        Data(hashes::hvals) => read(2, First, "HVALS key"),
    }
    "Lists" {
        Data(lists::blmove) => write(6, FirstTwo, Takes,
            "BLMOVE source destination <LEFT | RIGHT> <LEFT | RIGHT> timeout").blocking(Timeout::LastSeconds)
            .split(Split::Move).is(&[IntoLast]).at(AfterKeys),
        Data(lists::blmpop) => write(-5, Keys::NumKeys(2), Takes,
            "BLMPOP timeout numkeys key [key ...] <LEFT | RIGHT> [COUNT count]").blocking(Timeout::FirstSeconds).at(AfterKeys),
        Data(lists::pop_or_block, End::Front) => write(-3, Keys::AllButLast, Takes, "BLPOP key [key ...] timeout").blocking(Timeout::LastSeconds)
            .split(Split::PopFirst).at(Left),
        Data(lists::pop_or_block, End::Back) => write(-3, Keys::AllButLast, Takes, "BRPOP key [key ...] timeout").blocking(Timeout::LastSeconds)
            .split(Split::PopFirst).at(Right),
        Data(lists::brpoplpush) => write(4, FirstTwo, Takes, "BRPOPLPUSH source destination timeout").blocking(Timeout::LastSeconds)
            .split(Split::Move).is(&[IntoLast]).at(Right),
        Data(lists::lindex) => read(3, First, "LINDEX key index"),
        Data(lists::linsert) => write(5, First, Takes, "LINSERT key <BEFORE | AFTER> pivot element"),
        Data(collections::reply_with_length, Type::List) => read(2, First, "LLEN key"),
        Data(lists::lmove) => write(5, FirstTwo, Takes, "LMOVE source destination <LEFT | RIGHT> <LEFT | RIGHT>").split(Split::Move).is(&[IntoLast]).removing(Consumes),
        Data(lists::lmpop) => write(-4, Keys::NumKeys(1), Takes, "LMPOP numkeys key [key ...] <LEFT | RIGHT> [COUNT count]").removing(Consumes),
        Data(lists::pop, End::Front) => write(-2, First, Takes, "LPOP key [count]").removing(Consumes),
        Data(lists::lpos) => read(-3, First, "LPOS key element [RANK rank] [COUNT count] [MAXLEN length]"),
        Data(lists::lpush) => write(-3, First, Adds, "LPUSH key element [element ...]").is(&[Plain]).at(Left),
        Data(lists::lpushx) => write(-3, First, Adds, "LPUSHX key element [element ...]").is(&[Plain]),
        Data(lists::lrange) => read(4, First, "LRANGE key start stop"),
        Data(lists::lrem) => write(4, First, Changes, "LREM key count element").removing(Discards),
        Data(lists::lset) => write(4, First, Changes, "LSET key index element").removing(Discards),
        Data(lists::ltrim) => write(4, First, Changes, "LTRIM key start stop").removing(Discards),
        Data(lists::pop, End::Back) => write(-2, First, Takes, "RPOP key [count]").removing(Consumes),
        Data(lists::rpoplpush) => write(3, FirstTwo, Takes, "RPOPLPUSH source destination").split(Split::Move).is(&[IntoLast]).removing(Consumes),
        Data(lists::rpush) => write(-3, First, Adds, "RPUSH key element [element ...]").is(&[Plain]).at(Right),
        Data(lists::rpushx) => write(-3, First, Adds, "RPUSHX key element [element ...]").is(&[Plain]),
    }
    "Sets" {
        Data(sets::sadd) => write(-3, First, Sets, "SADD key member [member ...]").is(&[Plain]).seeking(Item::Second),
        Data(collections::reply_with_length, Type::Set) => read(2, First, "SCARD key"),
        Data(algebra::of_sets, Operation::Difference, Use::Reply) => read(-2, All, "SDIFF key [key ...]"),
        Data(algebra::of_sets, Operation::Difference, Use::Store) => write(-3, All, Stores, "SDIFFSTORE destination key [key ...]").is(&[IntoFirst]),
        Data(algebra::of_sets, Operation::Intersection, Use::Reply) => read(-2, All, "SINTER key [key ...]"),
        Data(algebra::sintercard) => read(-3, Keys::NumKeys(1), "SINTERCARD numkeys key [key ...] [LIMIT limit]"),
        Data(algebra::of_sets, Operation::Intersection, Use::Store) => write(-3, All, Stores, "SINTERSTORE destination key [key ...]").is(&[IntoFirst]),
        Data(sets::sismember) => read(3, First, "SISMEMBER key member").seeking(Item::Second),
        Data(sets::smembers) => read(2, First, "SMEMBERS key"),
        Data(sets::smismember) => read(-3, First, "SMISMEMBER key member [member ...]"),
        Data(sets::smove) => write(4, FirstTwo, Sets, "SMOVE source destination member").is(&[IntoLast]),
        Data(sets::spop) => write(-2, First, Takes, "SPOP key [count]"),
        Data(sets::srandmember) => read(-2, First, "SRANDMEMBER key [count]"),
        Data(collections::remove_named, Type::Set) => write(-3, First, Sets, "SREM key member [member ...]").is(&[Plain]).seeking(Item::Second),
        Data(sets::sscan) => read(-3, First, "SSCAN key cursor [MATCH pattern] [COUNT count]"),
        Data(algebra::of_sets, Operation::Union, Use::Reply) => read(-2, All, "SUNION key [key ...]"),
        Data(algebra::of_sets, Operation::Union, Use::Store) => write(-3, All, Stores, "SUNIONSTORE destination key [key ...]").is(&[IntoFirst]),
    }
    "Sorted sets" {
        Data(sorted_sets::bzmpop) => write(-5, Keys::NumKeys(2), Takes,
            "BZMPOP timeout numkeys key [key ...] <MIN | MAX> [COUNT count]").blocking(Timeout::FirstSeconds).at(Scores),
        Data(sorted_sets::pop_or_block, End::Back) => write(-3, Keys::AllButLast, Takes,
            "BZPOPMAX key [key ...] timeout").blocking(Timeout::LastSeconds).at(Scores),
        Data(sorted_sets::pop_or_block, End::Front) => write(-3, Keys::AllButLast, Takes,
            "BZPOPMIN key [key ...] timeout").blocking(Timeout::LastSeconds).at(Scores),
        Data(sorted_sets::zadd) => write(-4, First, Sets, "ZADD key [NX | XX] [GT | LT] [CH] [INCR] score member [score member ...]").is(&[Plain]).seeking(Item::Scored),
        Data(collections::reply_with_length, Type::SortedSet) => read(2, First, "ZCARD key"),
        Data(ranges::count, By::Score) => read(4, First, "ZCOUNT key min max"),
        Data(algebra::of_sorted_sets, Operation::Difference, Use::Reply) => read(-3, Keys::NumKeys(1), "ZDIFF numkeys key [key ...] [WITHSCORES]"),
        Data(algebra::of_sorted_sets, Operation::Difference, Use::Store) => write(-4, Keys::FirstAndNumKeys, Stores, "ZDIFFSTORE destination numkeys key [key ...]").is(&[IntoFirst]),
        Data(sorted_sets::zincrby) => write(4, First, Counts, "ZINCRBY key increment member").is(&[Plain]).seeking(Item::RankOfLast),
        Data(algebra::of_sorted_sets, Operation::Intersection, Use::Reply) => read(-3, Keys::NumKeys(1),
            "ZINTER numkeys key [key ...] [WEIGHTS weight [weight ...]] [AGGREGATE <SUM | MIN | MAX>] [WITHSCORES]"),
        Data(algebra::of_sorted_sets, Operation::Intersection, Use::Count) => read(-3, Keys::NumKeys(1), "ZINTERCARD numkeys key [key ...] [LIMIT limit]"),
        Data(algebra::of_sorted_sets, Operation::Intersection, Use::Store) => write(-4, Keys::FirstAndNumKeys, Stores,
            "ZINTERSTORE destination numkeys key [key ...] [WEIGHTS weight [weight ...]] [AGGREGATE <SUM | MIN | MAX>]").is(&[IntoFirst]),
        Data(ranges::count, By::Name) => read(4, First, "ZLEXCOUNT key min max"),
        Data(sorted_sets::zmpop) => write(-4, Keys::NumKeys(1), Takes, "ZMPOP numkeys key [key ...] <MIN | MAX> [COUNT count]").removing(Consumes),
        Data(sorted_sets::zmscore) => read(-3, First, "ZMSCORE key member [member ...]"),
        Data(sorted_sets::pop, End::Back) => write(-2, First, Takes, "ZPOPMAX key [count]").removing(Consumes),
        Data(sorted_sets::pop, End::Front) => write(-2, First, Takes, "ZPOPMIN key [count]").removing(Consumes),
        Data(sorted_sets::zrandmember) => read(-2, First, "ZRANDMEMBER key [count [WITHSCORES]]"),
        Data(ranges::reply_with_range, None) => read(-4, First,
            "ZRANGE key start stop [BYSCORE | BYLEX] [REV] [LIMIT offset count] [WITHSCORES]"),
        Data(ranges::reply_with_range, Some((By::Name, End::Front))) => read(-4, First, "ZRANGEBYLEX key min max [LIMIT offset count]"),
        Data(ranges::reply_with_range, Some((By::Score, End::Front))) => read(-4, First, "ZRANGEBYSCORE key min max [WITHSCORES] [LIMIT offset count]"),
        Data(ranges::zrangestore) => write(-5, FirstTwo, Stores,
            "ZRANGESTORE destination source start stop [BYSCORE | BYLEX] [REV] [LIMIT offset count]").is(&[IntoFirst]),
        Data(sorted_sets::rank, End::Front) => read(-3, First, "ZRANK key member [WITHSCORE]").seeking(Item::RankOfSecond),
        Data(collections::remove_named, Type::SortedSet) => write(-3, First, Sets, "ZREM key member [member ...]").removing(Discards).seeking(Item::RankOfSecond),
        Data(ranges::remove, By::Name) => write(4, First, Changes, "ZREMRANGEBYLEX key min max").removing(Discards),
        Data(ranges::remove, By::Rank) => write(4, First, Changes, "ZREMRANGEBYRANK key start stop").removing(Discards),
        Data(ranges::remove, By::Score) => write(4, First, Changes, "ZREMRANGEBYSCORE key min max").removing(Discards),
        Data(ranges::reply_with_range, Some((By::Rank, End::Back))) => read(-4, First, "ZREVRANGE key start stop [WITHSCORES]"),
        Data(ranges::reply_with_range, Some((By::Name, End::Back))) => read(-4, First, "ZREVRANGEBYLEX key max min [LIMIT offset count]"),
        Data(ranges::reply_with_range, Some((By::Score, End::Back))) => read(-4, First, "ZREVRANGEBYSCORE key max min [WITHSCORES] [LIMIT offset count]"),
        Data(sorted_sets::rank, End::Back) => read(-3, First, "ZREVRANK key member [WITHSCORE]").seeking(Item::RankOfSecond),
        Data(sorted_sets::zscan) => read(-3, First, "ZSCAN key cursor [MATCH pattern] [COUNT count] [NOSCORES]"),
        Data(sorted_sets::zscore) => read(3, First, "ZSCORE key member").seeking(Item::Second),
        Data(algebra::of_sorted_sets, Operation::Union, Use::Reply) => read(-3, Keys::NumKeys(1),
            "ZUNION numkeys key [key ...] [WEIGHTS weight [weight ...]] [AGGREGATE <SUM | MIN | MAX>] [WITHSCORES]"),
        Data(algebra::of_sorted_sets, Operation::Union, Use::Store) => write(-4, Keys::FirstAndNumKeys, Stores,
            "ZUNIONSTORE destination numkeys key [key ...] [WEIGHTS weight [weight ...]] [AGGREGATE <SUM | MIN | MAX>]").is(&[IntoFirst]),
    }
    "Streams" {
        Data(streams::xadd) => write(-5, First, Adds,
            "XADD key [NOMKSTREAM] [<MAXLEN | MINID> [= | ~] threshold [LIMIT count]] <* | id> field value [field value ...]").is(&[Plain]).removing(IfTrimming).at(Stream),
        Data(streams::xdel) => write(-3, First, Sets, "XDEL key id [id ...]").removing(Consumes),
        Data(streams::xlen) => read(2, First, "XLEN key"),
        Data(streams::xrange) => read(-4, First, "XRANGE key start end [COUNT count]"),
        Data(streams::xread) => read(-4, Keys::Streams,
            "XREAD [COUNT count] [BLOCK ms] STREAMS key [key ...] id [id ...]").blocking(Timeout::BlockOptionMs).at(Stream),
        Data(streams::xrevrange) => read(-4, First, "XREVRANGE key end start [COUNT count]"),
        Data(streams::xsetid) => write(-3, First, Changes, "XSETID key id [ENTRIESADDED count] [MAXDELETEDID id]"),
        Data(streams::xtrim) => write(-4, First, Changes, "XTRIM key <MAXLEN | MINID> [= | ~] threshold [LIMIT count]").removing(Consumes),
    }
    "Consumer groups" {
        Data(deliveries::xack) => write(-4, First, Sets, "XACK key group id [id ...]").is(&[Plain]),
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
            "XREADGROUP GROUP group consumer [COUNT count] [BLOCK ms] [NOACK] STREAMS key [key ...] id [id ...]").blocking(Timeout::BlockOptionMs).at(Stream),
    }
    "HyperLogLog" {
        Data(hyperloglog::pfadd) => write(-2, First, Adds, "PFADD key [element ...]").is(&[Plain]),
        Data(hyperloglog::pfcount) => read(-2, All, "PFCOUNT key [key ...]"),
        Data(hyperloglog::pfmerge) => write(-2, All, Takes, "PFMERGE destination [key ...]").is(&[IntoFirst]),
    }
    "Geo" {
        Data(geo::geoadd) => write(-5, First, Sets, "GEOADD key [NX | XX] [CH] longitude latitude member [longitude latitude member ...]").is(&[Plain]),
        Data(geo::geodist) => read(-4, First, "GEODIST key member member [M | KM | FT | MI]"),
        Data(geo::geohash) => read(-2, First, "GEOHASH key [member ...]"),
        Data(geo::geopos) => read(-2, First, "GEOPOS key [member ...]"),
        Data(geo::search::georadius) => write(-6, Keys::FirstAndStoreFrom(6), Stores,
            "GEORADIUS key longitude latitude radius <M | KM | FT | MI> [WITHCOORD] [WITHDIST] [WITHHASH] [COUNT count [ANY]] [ASC | DESC] [STORE destination | STOREDIST destination]").is(&[IntoLast]),
        Data(geo::search::georadius_ro) => read(-6, First,
            "GEORADIUS_RO key longitude latitude radius <M | KM | FT | MI> [WITHCOORD] [WITHDIST] [WITHHASH] [COUNT count [ANY]] [ASC | DESC]"),
        Data(geo::search::georadiusbymember) => write(-5, Keys::FirstAndStoreFrom(5), Stores,
            "GEORADIUSBYMEMBER key member radius <M | KM | FT | MI> [WITHCOORD] [WITHDIST] [WITHHASH] [COUNT count [ANY]] [ASC | DESC] [STORE destination | STOREDIST destination]").is(&[IntoLast]),
        Data(geo::search::georadiusbymember_ro) => read(-5, First,
            "GEORADIUSBYMEMBER_RO key member radius <M | KM | FT | MI> [WITHCOORD] [WITHDIST] [WITHHASH] [COUNT count [ANY]] [ASC | DESC]"),
        Data(geo::search::geosearch) => read(-7, First,
            "GEOSEARCH key <<FROMMEMBER member | FROMLONLAT longitude latitude> <BYRADIUS radius | BYBOX width height> <M | KM | FT | MI> | BYPOLYGON count longitude latitude [longitude latitude ...]> [WITHCOORD] [WITHDIST] [WITHHASH] [COUNT count [ANY]] [ASC | DESC]"),
        Data(geo::search::geosearchstore) => write(-8, FirstTwo, Stores,
            "GEOSEARCHSTORE destination source <<FROMMEMBER member | FROMLONLAT longitude latitude> <BYRADIUS radius | BYBOX width height> <M | KM | FT | MI> | BYPOLYGON count longitude latitude [longitude latitude ...]> [COUNT count [ANY]] [ASC | DESC] [STOREDIST]").is(&[IntoFirst]),
    }
    "Keys" {
        Data(keys::copy) => write(-3, FirstTwo, Replaces, "COPY source destination [DB 0] [REPLACE]").is(&[IntoLast]),
        Data(keys::del) => write(-2, All, Deletes, "DEL key [key ...]").split(Split::Sum).is(&[Blind]),
        Data(dump::dump) => read(2, First, "DUMP key"),
        Data(keys::exists) => read(-2, All, "EXISTS key [key ...]").split(Split::Sum).is(&[Blind]),
        Data(scars::iftorn) => read(2, First, "IFTORN key"),
        Data(dump::memory) => read(-2, Keys::Second, "MEMORY USAGE key [SAMPLES count]").with(&[("help", 2), ("usage", -3)]),
        Data(dump::object) => read(-2, Keys::Second, "OBJECT ENCODING key | REFCOUNT key").with(&[("encoding", 3), ("freq", 3), ("help", 2), ("idletime", 3), ("refcount", 3)]),
        Data(keys::rename) => write(3, FirstTwo, Replaces, "RENAME key new-key"),
        Data(keys::renamenx) => write(3, FirstTwo, Replaces, "RENAMENX key new-key"),
        Data(sort::sort) => write(-2, Keys::FirstAndStore, Stores,
            "SORT key [BY pattern] [LIMIT offset count] [GET pattern ...] [ASC | DESC] [ALPHA] [STORE destination]").is(&[IntoLast, Sorts]),
        Data(sort::sort_ro) => read(-2, First, "SORT_RO key [BY pattern] [LIMIT offset count] [GET pattern ...] [ASC | DESC] [ALPHA]").is(&[Sorts]),
        Data(dump::restore) => write(-4, First, Replaces, "RESTORE key ms payload [REPLACE] [ABSTTL] [IDLETIME seconds | FREQ count]"),
        Data(dump::restore) => write(-4, First, Replaces, "RESTORE-ASKING key ms payload [REPLACE] [ABSTTL] [IDLETIME seconds | FREQ count]"),
        Data(parts::restore_part) => write(-5, First, Changes, "RESTOREPART key cut first-slot last-slot [ANYWAY]"),
        Data(keys::exists) => read(-2, All, "TOUCH key [key ...]").split(Split::Sum),
        Data(keys::type_of) => read(2, First, "TYPE key"),
        Data(keys::del) => write(-2, All, Deletes, "UNLINK key [key ...]").split(Split::Sum).is(&[Blind]),
    }
    "Expiry" {
        Data(expiry::set_expiry, Unit::Seconds) => write(-3, First, Expires, "EXPIRE key seconds [NX | XX | GT | LT]").removing(UnlessPositive),
        Data(expiry::set_expiry, Unit::UnixSeconds) => write(-3, First, Expires, "EXPIREAT key unix-s [NX | XX | GT | LT]").removing(Discards),
        Data(expiry::get_expiry, Unit::UnixSeconds) => read(2, First, "EXPIRETIME key"),
        Data(expiry::persist) => write(2, First, Changes, "PERSIST key"),
        Data(expiry::set_expiry, Unit::Milliseconds) => write(-3, First, Expires, "PEXPIRE key ms [NX | XX | GT | LT]").removing(UnlessPositive),
        Data(expiry::set_expiry, Unit::UnixMilliseconds) => write(-3, First, Expires, "PEXPIREAT key unix-ms [NX | XX | GT | LT]").removing(Discards),
        Data(expiry::get_expiry, Unit::UnixMilliseconds) => read(2, First, "PEXPIRETIME key"),
        Data(expiry::get_expiry, Unit::Milliseconds) => read(2, First, "PTTL key"),
        Data(expiry::get_expiry, Unit::Seconds) => read(2, First, "TTL key"),
    }
    "Transactions and retries" {
        Control(transactions::discard) => read(1, Keys::None, "DISCARD").switching(&[]),
        Control(transactions::exec) => read(1, Keys::None, "EXEC").switching(&[]),
        Server(trades::across) => read(-3, Keys::None, "ACROSS home-slot WATCH key | [ROAMING] [JOINING] [WATCHED key token ...] [RESUMED] CALL command ... | EXEC [count command ...]").is(&[Internal]),
        Control(transactions::multi) => read(1, Keys::None, "MULTI").switching(&[]),
        Control(once::once) => write(-6, Keys::Wrapped, Nothing, "ONCE client seq acked sent-ms command [argument ...]"),
        Control(transactions::unwatch) => read(1, Keys::None, "UNWATCH").switching(&[]),
        Control(transactions::watch) => read(-2, All, "WATCH key [key ...]").switching(&[]),
    }
    "Scripts" {
        Node(scripts::eval) => write(-3, NumKeys(2), Nothing, "EVAL script count [key ...] [argument ...]").for_any_user().flagged(SCRIPT).running(Text),
        Node(scripts::evalsha) => write(-3, NumKeys(2), Nothing, "EVALSHA digest count [key ...] [argument ...]").for_any_user().flagged(SCRIPT).running(Digest),
        Node(scripts::eval_ro) => read(-3, NumKeys(2), "EVAL_RO script count [key ...] [argument ...]").flagged(READING_SCRIPT).running(Text).doing(ASKS),
        Node(scripts::evalsha_ro) => read(-3, NumKeys(2), "EVALSHA_RO digest count [key ...] [argument ...]").flagged(READING_SCRIPT).running(Digest).doing(ASKS),
        Node(scripts::script) => read(-2, Keys::None, "SCRIPT LOAD script | EXISTS digest [digest ...] | SHOW digest | FLUSH [ASYNC | SYNC] | KILL").flagged(SCRIPT)
            .with(&[("exists", -3), ("flush", -2), ("help", 2), ("kill", 2), ("load", 3), ("show", 3)])
            .doing(&[(Asks, &["exists", "load"]), (Configures, &["flush"])]),
    }
    "Functions" {
        Node(scripts::fcall) => write(-3, NumKeys(2), Nothing, "FCALL function count [key ...] [argument ...]").for_any_user().flagged(SCRIPT).running(Function),
        Node(scripts::fcall_ro) => read(-3, NumKeys(2), "FCALL_RO function count [key ...] [argument ...]").flagged(READING_SCRIPT).running(Function).doing(ASKS),
        Server(functions::function) => read(-2, Keys::None,
            "FUNCTION LOAD [REPLACE] library | DELETE name | FLUSH [ASYNC | SYNC] | LIST [LIBRARYNAME pattern] [WITHCODE] | DUMP | RESTORE payload [FLUSH | APPEND | REPLACE] | STATS | KILL")
            .doing(&[(Asks, &["dump", "list", "stats"]), (Configures, &["delete", "flush", "load", "restore"])]),
    }
    "Publish and subscribe" {
        Server(channels::psubscribe) => read(-2, Keys::None, "PSUBSCRIBE pattern [pattern ...]").of(Pattern),
        Node(channels::publish) => write(3, Keys::None, Nothing, "PUBLISH channel message").is(&[Constant]).of(Channel).doing(ACTS),
        Node(channels::pubsub) => read(-2, Keys::None,
            "PUBSUB CHANNELS [pattern] | NUMSUB [channel ...] | NUMPAT | SHARDCHANNELS [pattern] | SHARDNUMSUB [channel ...] | PATTERNS | SHARES [channel ...] | SHARDSHARES [channel ...] | WITHHOLD [ANYWHERE | NONE]")
            .with(&[("channels", -2), ("help", 2), ("numpat", 2), ("numsub", -2), ("patterns", 2), ("shardchannels", -2), ("shardnumsub", -2), ("shardshares", -2), ("shares", -2), ("withhold", -2)]).doing(ASKS),
        Server(channels::punsubscribe) => read(-1, Keys::None, "PUNSUBSCRIBE [pattern ...]").of(Pattern),
        Node(channels::spublish) => write(3, First, Nothing, "SPUBLISH channel message").of(Shard).doing(ACTS),
        Server(channels::ssubscribe) => read(-2, All, "SSUBSCRIBE channel [channel ...]").of(Shard),
        Server(channels::subscribe) => read(-2, Keys::None, "SUBSCRIBE channel [channel ...]").of(Channel),
        Server(channels::sunsubscribe) => read(-1, All, "SUNSUBSCRIBE [channel ...]").of(Shard),
        Server(channels::unsubscribe) => read(-1, Keys::None, "UNSUBSCRIBE [channel ...]").of(Channel),
    }
    "All keys of one node" {
        Server(capture::capture) => read(-3, First, "CAPTURE key cursor RAW | key FOLLOW log after first last | key STILL ms | key NOTE part note").is(&[Internal]),
        Server(scans::clusterscan) => read(-2, First, "CLUSTERSCAN cursor [MATCH pattern] [COUNT count] [TYPE type] [SLOT slot]").doing(ASKS),
        Server(scans::dbsize) => read(1, Keys::None, "DBSIZE").is(&[OnAllKeys]).doing(ASKS),
        Server(scans::flushall) => write(-1, Keys::None, Nothing, "FLUSHALL [ASYNC | SYNC]").for_admins(&[]).is(&[OnAllKeys]).doing(ACTS),
        Server(scans::flushall) => write(-1, Keys::None, Nothing, "FLUSHDB [ASYNC | SYNC]").for_admins(&[]).is(&[OnAllKeys]).doing(ACTS),
        Server(scans::inslots) => read(-4, Keys::None, "INSLOTS first-slot last-slot [LOG log-id] [YIELD stamp] CARRIERS [ms] | DBSIZE | FLUSHALL | KEYS ... | RANDOMKEY | SCAN ...").is(&[Internal]),
        Server(listing::keys) => read(2, Keys::None, "KEYS pattern").is(&[OnAllKeys]).doing(ASKS),
        Server(scans::randomkey) => read(1, Keys::None, "RANDOMKEY").is(&[OnAllKeys]).doing(ASKS),
        Server(scans::scan) => read(-2, Keys::None, "SCAN cursor [MATCH pattern] [COUNT count] [TYPE type]").is(&[OnAllKeys]).doing(ASKS),
        Server(scars::scars) => read(4, First, "SCARS key SCAN cursor | key END SERVE-OLDER|DELETE").for_admins(&[]).is(&[Internal]),
    }
    "The connection" {
        Data(session::accept) => read(1, Keys::None, "ASKING").switching(&[]),
        Server(auth::auth) => read(-2, Keys::None, "AUTH [user] password").switching(&[]).for_unauthenticated().is(&[LogsIn]),
        Server(client::client) => read(-2, Keys::None,
            "CLIENT ID | GETNAME | SETNAME name | SETINFO attribute value | MAINT_NOTIFICATIONS ON|OFF | NO-HOLD ON|OFF | FORESEE command [arg ...] | SHARED ON|OFF | ORDERED ON|OFF [map-version] | SHARE NEW|JOIN [scope name id clients is-first ...] | CATCHUP [CONFIRMED] | FENCE name generation log-id | WAITER name until-ns waited-ns [NOTICE] | VOUCH until-ns [name ...] | CLAIM ON|LIST|ZSET|OFF [key ...] | BELL ON|OFF [key ...] | CLOCK | ROLE [READ-ONLY] | INFO | LIST [filter ...] | KILL filter [filter ...] | UNBLOCK id [TIMEOUT | ERROR]")
            .doing(&[(Acts, &["kill", "unblock"])])
            .switching(&["clock", "cluster", "foresee", "getname", "help", "id", "info", "kill", "list", "no-evict", "no-touch", "pause", "setinfo", "setname", "unblock", "unpause"]),
        Data(session::echo) => read(2, Keys::None, "ECHO message").is(&[Constant]).doing(ASKS),
        Server(session::hello) => read(-1, Keys::None, "HELLO [2 | 3 [AUTH user password] [SETNAME name]]").switching(&[""]).for_unauthenticated().is(&[LogsIn]),
        Data(session::ping) => read(-1, Keys::None, "PING [message]").is(&[Constant]).doing(ASKS),
        Control(session::quit) => read(-1, Keys::None, "QUIT").switching(&[]).for_unauthenticated(),
        Data(session::accept) => read(1, Keys::None, "READONLY"),
        Data(session::accept) => read(1, Keys::None, "READWRITE"),
        Control(session::reset) => read(1, Keys::None, "RESET").switching(&[]),
        Data(session::select) => read(2, Keys::None, "SELECT 0").switching(&["0"]).is(&[Constant]),
        Data(session::wait) => read(3, Keys::None, "WAIT backups timeout-ms"),
        Data(session::waitaof) => read(4, Keys::None, "WAITAOF local backups timeout-ms"),
    }
    "The node and the cluster" {
        Server(cluster::cluster) => read(-2, Keys::None, "CLUSTER INFO | COUNTKEYSINSLOT slot | GETKEYSINSLOT slot count | KEYSLOT key | MYID | NEXTMAP digest | NODES | SHARDS | SLOTS")
            .doing(&[(Asks, &["info", "slots", "shards", "nodes", "keyslot"])]),
        Server(server::command) => read(-1, Keys::None, "COMMAND [COUNT | LIST | INFO [name ...] | DOCS [name ...] | GETKEYS command [argument ...]]").doing(ASKS),
        Server(server::config) => read(-2, Keys::None, "CONFIG GET pattern [pattern ...] | SET name value | RESETSTAT").for_admins(&["get"])
            .doing(&[(Asks, &["get"]), (Configures, &["set"]), (Acts, &["resetstat"])]),
        Server(info::info) => read(-1, Keys::None, "INFO [section ...]").doing(ASKS),
        Server(slowlog::slowlog) => read(-2, Keys::None, "SLOWLOG GET [count] | LEN | RESET").for_admins(&["get", "len"])
            .doing(&[(Asks, &["get"]), (Acts, &["reset"])]),
        Data(server::time) => read(1, Keys::None, "TIME").doing(ASKS),
    }
}}}

macro_rules! columns {
    ($($title:literal { $($reach:ident($run:path $(, $variant:expr)*) => $columns:expr,)* })*) => {
        &[$(($title, &[$($columns.reaching(Reach::$reach)),*])),*]
    };
}

pub(crate) static FAMILIES: &[(&str, &[Command])] = with_table!(columns);
