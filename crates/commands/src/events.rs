//! Names the keyspace notifications of a command, by which of its keys it has written or deleted.
//!
//! So commands need know nothing of notifications. The few whose events do not follow from that note
//! their own.

use crate::arguments::{Args, Keyword};
use crate::families::expiry::Unit;
use crate::outcome::Outcome;
use crate::request::Call;
use crate::table::Command;
use scatterback_keyspace::notes::{self, DELETED, EXPIRED, Note};
use scatterback_protocol::events::Classes;

/// Runs a command, and notes its events and the keys that it reads.
#[inline(never)]
pub fn run_noting(call: &mut Call, command: &Command, run: fn(&mut Call) -> Outcome) -> Outcome {
    // A script's commands come here one by one, and a sharded channel is no key.
    if command.is_script() || command.flags.contains(&"pubsub") {
        return run(call);
    }
    let (args, classes) = (call.args, notes::of(&mut call.keys).classes);
    if !command.writes {
        let outcome = run(call);
        for key in command.keys_in(args) {
            if call.is_scripted || notes::of(&mut call.keys).has_reads {
                notes::of(&mut call.keys).add_for_caches(Note::Read, key);
            }
            if outcome.is_ok() && classes.has(Classes::MISS) && !notes::exists(&mut call.keys, key)?
            {
                notes::of(&mut call.keys).add(Note::Event(Classes::MISS, "keymiss"), key);
            }
        }
        return outcome;
    } else if !classes.is_on() {
        return run(call);
    }
    // A plain `SET` would not notice that its key has expired. But it does not wait for a recovery just for that.
    let must_look =
        classes.has(Classes::NEW) || classes.has(Classes::EXPIRED) && !call.keys.is_recovering();
    let mut absent = Vec::new();
    for key in command.keys_in(args).take_while(|_| must_look) {
        if !notes::exists(&mut call.keys, key)? && classes.has(Classes::NEW) {
            absent.push(key);
        }
    }
    absent.sort_unstable();
    let first = notes::of(&mut call.keys).notes.len();
    run(call)?;

    let (name, arena) = (command.name(), call.keys.arena());
    let is_idle_trim = name.as_str() == "ltrim" && notes::exists(&mut call.keys, args[1])?;
    let notes = &mut notes::of(&mut call.keys).notes;
    notes.extend(is_idle_trim.then(|| (Note::Written { is_gone: false }, args[1])));
    let own = arena.alloc_slice_copy(&notes[first..]);
    notes.truncate(first);
    if name.as_str().starts_with("rename") {
        own.sort_by_key(|it| it.1 != args[1]);
    }
    for of_key in own.chunk_by(|one, other| one.1 == other.1) {
        let key = of_key[0].1;
        let mut add = |note| notes.push((note, key));
        let noted = of_key.iter().map(|it| it.0);
        let is_expiry = |it: &Note| matches!(it, Note::Event(Classes::EXPIRED, _));
        noted.clone().filter(is_expiry).for_each(&mut add);
        let last_write = noted.clone().rfind(|it| matches!(it, Note::Written { .. }));
        let is_gone = last_write == Some(Note::Written { is_gone: true });
        if let Some(write) = last_write {
            add(write);
            if !is_gone && absent.binary_search(&key).is_ok() {
                add(Note::Event(Classes::NEW, "new"));
            }
            let events = events_of(name.as_str(), args, key, is_gone);
            events.into_iter().flatten().for_each(&mut add);
        }
        (noted.filter(|it| matches!(it, Note::Event(..)) && !is_expiry(it))).for_each(&mut add);
        (is_gone.then(|| end_of_key(name.as_str())).into_iter()).for_each(add);
    }
    Ok(())
}

/// The last event of a key that this command has deleted.
fn end_of_key(command: &str) -> Note {
    match command {
        "rename" | "renamenx" => Note::Event(Classes::GENERIC, "rename_from"),
        "expire" | "expireat" | "pexpire" | "pexpireat" | "getex" | "set" | "msetex" => EXPIRED,
        _ => DELETED,
    }
}

/// The other events of a key that this command has written.
fn events_of(command: &str, args: Args, key: &[u8], is_gone: bool) -> [Option<Note>; 2] {
    let of = |class| move |name| Some(Note::Event(class, name));
    let [generic, string, list, set, hash, sorted, stream] = [
        Classes::GENERIC,
        Classes::STRING,
        Classes::LIST,
        Classes::SET,
        Classes::HASH,
        Classes::SORTED_SET,
        Classes::STREAM,
    ]
    .map(of);
    let is = |arg: &[u8], word: &str| arg.eq_ignore_ascii_case(word.as_bytes());
    let expire_among = |options: Args| {
        let is_unit = |it: &&[u8]| Unit::named(Keyword::new(it).as_str()).is_some();
        generic("expire").filter(|_| options.iter().rev().skip(1).any(is_unit))
    };
    // The end comes last, or before `COUNT` and its number.
    let pops_from = |end: &str| match args[args.len() - 1].first() {
        Some(b'0'..=b'9') => is(args[args.len() - 3], end),
        _ => is(args[args.len() - 1], end),
    };
    let moves = |from_left: bool, to_left: bool| {
        [
            list(if to_left { "lpush" } else { "rpush" }).filter(|_| key == args[2]),
            list(if from_left { "lpop" } else { "rpop" }).filter(|_| key == args[1]),
        ]
    };
    let may_empty = match command {
        "hdel" | "hgetdel" => hash("hdel"),
        "lmove" | "blmove" => return moves(is(args[3], "left"), is(args[4], "left")),
        "rpoplpush" | "brpoplpush" => return moves(false, true),
        "lmpop" | "blmpop" if pops_from("left") => list("lpop"),
        "lpop" | "blpop" => list("lpop"),
        "rpop" | "brpop" | "lmpop" | "blmpop" => list("rpop"),
        "lrem" => list("lrem"),
        "ltrim" => list("ltrim"),
        "smove" if key == args[1] => set("srem"),
        "srem" => set("srem"),
        "spop" => set("spop"),
        "zmpop" | "bzmpop" if pops_from("min") => sorted("zpopmin"),
        "zpopmin" | "bzpopmin" => sorted("zpopmin"),
        "zpopmax" | "bzpopmax" | "zmpop" | "bzmpop" => sorted("zpopmax"),
        "zrem" => sorted("zrem"),
        "zremrangebylex" => sorted("zremrangebylex"),
        "zremrangebyrank" => sorted("zremrangebyrank"),
        "zremrangebyscore" => sorted("zremrangebyscore"),
        _ => None,
    };
    let only = match command {
        _ if may_empty.is_some() || is_gone => may_empty,
        "set" => return [string("set"), expire_among(&args[3..])],
        "setex" | "psetex" => return [string("set"), generic("expire")],
        "msetex" => {
            let count = crate::arguments::parse_integer(args[1]).unwrap_or(0) as usize;
            return [string("set"), expire_among(&args[2 + 2 * count..])];
        }
        "getex" => expire_among(&args[2..]).or(generic("persist")),
        "setnx" | "getset" | "mset" | "msetnx" | "bitop" => string("set"),
        "incr" | "decr" | "incrby" | "decrby" => string("incrby"),
        "incrbyfloat" => string("incrbyfloat"),
        "append" => string("append"),
        "setrange" => string("setrange"),
        "setbit" | "bitfield" => string("setbit"),
        "pfadd" | "pfmerge" => string("pfadd"),
        "expire" | "expireat" | "pexpire" | "pexpireat" => generic("expire"),
        "persist" => generic("persist"),
        "rename" | "renamenx" => generic("rename_to"),
        "copy" => generic("copy_to"),
        "restore" | "restore-asking" => generic("restore"),
        "hset" | "hmset" | "hsetnx" => hash("hset"),
        "hincrby" => hash("hincrby"),
        "hincrbyfloat" => hash("hincrbyfloat"),
        "lpush" | "lpushx" => list("lpush"),
        "rpush" | "rpushx" => list("rpush"),
        "linsert" => list("linsert"),
        "lset" => list("lset"),
        "sort" => list("sortstore"),
        "sadd" | "smove" => set("sadd"),
        "sinterstore" => set("sinterstore"),
        "sunionstore" => set("sunionstore"),
        "sdiffstore" => set("sdiffstore"),
        "zadd" if increments(&args[2..]) => sorted("zincr"),
        "zincrby" => sorted("zincr"),
        "zadd" | "geoadd" => sorted("zadd"),
        "zinterstore" => sorted("zinterstore"),
        "zunionstore" => sorted("zunionstore"),
        "zdiffstore" => sorted("zdiffstore"),
        "zrangestore" => sorted("zrangestore"),
        "georadius" | "georadiusbymember" => sorted("georadiusstore"),
        "geosearchstore" => sorted("geosearchstore"),
        "xadd" => stream("xadd"),
        "xdel" => stream("xdel"),
        "xtrim" => stream("xtrim"),
        "xsetid" => stream("xsetid"),
        "xgroup" => match Keyword::new(args[1]).as_str() {
            "create" => stream("xgroup-create"),
            "setid" => stream("xgroup-setid"),
            "destroy" => stream("xgroup-destroy"),
            "delconsumer" => stream("xgroup-delconsumer"),
            _ => None,
        },
        _ => None,
    };
    [only, None]
}

/// Whether `INCR` is among the options with which these arguments of `ZADD` begin.
fn increments(args: Args) -> bool {
    let is_other = |it: &Keyword| matches!(it.as_str(), "nx" | "xx" | "gt" | "lt" | "ch");
    let next = args
        .iter()
        .map(|it| Keyword::new(it))
        .find(|it| !is_other(it));
    next.is_some_and(|it| it.as_str() == "incr")
}
