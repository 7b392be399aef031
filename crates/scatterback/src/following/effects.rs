//! What the commands mean that Redis and Valkey send to their replicas.
//!
//! Most are passed on as they are. Deadlines are held, options that only a client's request needed are dropped,
//! and a command with very many arguments becomes several.

use super::doubts::Choice;
use crate::copying::{Writer, hold, is_own_key};
use crate::snapshots::limits::Sizes;
use crate::snapshots::quoted;
use anyhow::{Context, anyhow, bail, ensure};
use scatterback_client::{Command, Slot};
use scatterback_protocol::SlotRange;
use scatterback_rdb::{self as rdb, file::KeyRecord};
use scatterback_resp::frames;
use scatterback_resp::words::{Args, Keyword, parse_integer};
use std::time::SystemTime;

/// A command is cut after so many of its arguments. It is even, since some come in pairs.
const ITEMS_MAX: usize = 4000;

pub enum Effect {
    Nothing,
    Select(u64),
    Multi,
    Exec,
    Writes(Vec<Write>),
    /// All keys of these slots are deleted.
    Clear(Vec<SlotRange>),
    Libraries(LibraryChange),
}

pub struct Write {
    pub command: Command,
    /// Those of its keys.
    pub slots: Vec<Slot>,
    /// It is a `SORT` that reads keys which it does not name.
    pub strays: bool,
    pub choice: Option<Choice>,
}

pub enum LibraryChange {
    Load(Vec<Vec<u8>>),
    /// All others are deleted.
    LoadOnly(Vec<Vec<u8>>),
    Delete(Vec<u8>),
}

/// The words of a whole command in RESP.
pub fn words(frame: &[u8]) -> anyhow::Result<Vec<&[u8]>> {
    let words =
        frames::items(frame).and_then(|it| it.map(frames::string).collect::<Option<Vec<_>>>());
    words
        .filter(|it| !it.is_empty())
        .context("it has something that is no command")
}

/// The error names the command, and says why Scatterback cannot do the same.
pub fn of(words: Args, database: u64, sizes: Sizes) -> anyhow::Result<Effect> {
    interpret(words, database, sizes).with_context(|| {
        let name = words[0].to_ascii_uppercase();
        let first = words.get(1).map(|it| format!(" {}", quoted(it)));
        format!("{}{}", name.escape_ascii(), first.unwrap_or_default())
    })
}

fn interpret(words: Args, database: u64, sizes: Sizes) -> anyhow::Result<Effect> {
    let name = Keyword::new(words[0]);
    Ok(match (name.as_str(), &words[1..]) {
        // The last two change only how a HyperLogLog is stored.
        ("ping" | "replconf" | "publish" | "spublish" | "script" | "pfcount" | "pfdebug", _) => {
            Effect::Nothing
        }
        ("select", [database]) => Effect::Select(number(database)?),
        ("multi", _) => Effect::Multi,
        ("exec", _) => Effect::Exec,
        ("function", [verb, rest @ ..]) => Effect::Libraries(library_change(verb, rest)?),
        ("cluster", [verb, slot, ..]) if is(verb, "flushslot") => {
            Effect::Clear(ranges(&[slot, slot])?)
        }
        ("cluster", _) => Effect::Nothing,
        ("trimslots", [_, _, ends @ ..]) | ("sflush", ends) => Effect::Clear(ranges(ends)?),
        ("flushdb" | "del" | "unlink", _) if database != 0 => Effect::Nothing,
        ("flushall" | "flushdb", _) => Effect::Clear(vec![SlotRange::ALL]),
        _ if database != 0 => {
            bail!("it is for database {database}, and Scatterback has only database 0")
        }
        ("move" | "swapdb", _) => bail!("Scatterback has only database 0"),
        (name, _) => {
            let (commands, choice) = (rewrite(name, words, sizes)?, Choice::of(name, words));
            let writes = commands.into_iter().map(|it| Write::of(it, choice));
            Effect::Writes(writes.collect::<Result<_, _>>()?)
        }
    })
}

impl Write {
    fn of(command: Command, choice: Option<Choice>) -> anyhow::Result<Write> {
        let words = Vec::from_iter(command.each_word());
        let known =
            scatterback_spec::Command::named(words[0]).context("Scatterback lacks this command")?;
        ensure!(
            !known.is_script(),
            "only a script's effects can be repeated, which Redis gives since version 5"
        );
        ensure!(
            scatterback_spec::Command::find(&words).is_ok(),
            "it has the wrong number of arguments"
        );
        ensure!(
            !known.keys_in(&words).any(is_own_key),
            "the name of its key is reserved"
        );
        let slots = Vec::from_iter(known.keys_in(&words).map(Slot::of));
        ensure!(!slots.is_empty(), "it has no key");
        let strays = known.strays(&words);
        Ok(Write {
            command,
            slots,
            strays,
            choice,
        })
    }
}

fn rewrite(name: &str, words: Args, sizes: Sizes) -> anyhow::Result<Vec<Command>> {
    let in_parts = |start: usize| {
        let parts = words[start..].chunks(ITEMS_MAX);
        Vec::from_iter(parts.map(|it| {
            it.iter()
                .fold(Command::from_words(&words[..start]), Command::arg)
        }))
    };
    let set_each = |pairs: Args, options: Args| {
        let pairs = pairs.as_chunks().0.iter();
        pairs
            .map(|[key, value]| with_options(Command::write("SET", key).arg(value), options))
            .collect()
    };
    Ok(match (name, &words[1..]) {
        ("set", [key, value, options @ ..]) => return set_each(&[key, value], options),
        ("setex", [key, time, value]) => return set_each(&[key, value], &[b"EX", time]),
        ("psetex", [key, time, value]) => return set_each(&[key, value], &[b"PX", time]),
        // A master sends these only if their conditions have held.
        ("mset" | "msetnx", pairs) => return set_each(pairs, &[]),
        ("msetex", [count, rest @ ..]) => {
            let (pairs, options) = counted(count, 2, rest)?;
            let options = options.iter().filter(|it| !is(it, "nx") && !is(it, "xx"));
            return set_each(pairs, &Vec::from_iter(options.copied()));
        }
        ("del" | "unlink", keys) => keys.iter().map(|it| Command::write("DEL", it)).collect(),
        // A master sends these too only if their conditions have held.
        ("expire" | "pexpire" | "expireat" | "pexpireat", [key, time, ..]) => {
            vec![Command::write("PEXPIREAT", key).number(deadline(name, time)?)]
        }
        ("getex", [key, options @ ..]) => {
            vec![with_options(Command::write("GETEX", key), options)?]
        }
        (
            "hexpire" | "hpexpire" | "hexpireat" | "hpexpireat" | "hpersist" | "hsetex" | "hgetex"
            | "hgetdel",
            [key, rest @ ..],
        ) => on_fields(name, key, rest)?,
        ("restore" | "restore-asking", [key, time, payload, options @ ..]) => {
            let unit = if options.iter().any(|it| is(it, "absttl")) {
                "pxat"
            } else {
                "px"
            };
            // Redis leaves out the checksums while it migrates a slot.
            let payload = match payload.split_last_chunk::<8>() {
                Some((body, [0, 0, 0, 0, 0, 0, 0, 0])) => {
                    &[body, &rdb::checksum(body).to_le_bytes()].concat()
                }
                _ => *payload,
            };
            let record = KeyRecord {
                database: 0,
                key: (*key).into(),
                expires_at_ms: (*time != b"0").then_some(instant(unit, time)?),
                value: Ok(rdb::restore(payload, &mut { usize::MAX })?),
            };
            if let Some(why) = sizes.misfit(&record) {
                bail!(why);
            }
            Writer::commands_for(record)?
        }
        (
            "rpush" | "lpush" | "rpushx" | "lpushx" | "sadd" | "srem" | "zrem" | "pfadd",
            [_, _, ..],
        )
        | ("hset" | "hmset" | "hdel" | "xdel", _) => in_parts(2.min(words.len())),
        ("xack", [_, _, ..]) => in_parts(3),
        ("zadd", [_, rest @ ..]) => {
            let is_option = |word: &&&[u8]| {
                ["nx", "xx", "gt", "lt", "ch", "incr"]
                    .iter()
                    .any(|it| is(word, it))
            };
            in_parts(2 + rest.iter().take_while(is_option).count())
        }
        ("xadd" | "xtrim", [_, rest @ ..]) => {
            Vec::from_iter(with_trimming(Command::from_words(&words[..2]), rest)?)
        }
        // They serve only Redis's detection of repeated entries.
        ("xcfgset" | "xidmprecord", _) => Vec::new(),
        ("xdelex", [key, rest @ ..]) => {
            let (ids, options) = list_after("ids", 1, rest)?;
            ensure!(
                options.iter().all(|it| is(it, "keepref")),
                "Scatterback lacks DELREF and ACKED"
            );
            Vec::from_iter(
                ids.chunks(ITEMS_MAX)
                    .map(|it| it.iter().fold(Command::write("XDEL", key), Command::arg)),
            )
        }
        _ => vec![Command::from_words(words)],
    })
}

/// Adds the options of a `SET` or the like.
fn with_options(mut command: Command, mut options: Args) -> anyhow::Result<Command> {
    while let Some(option) = options.split_off_first() {
        let mut value = || options.split_off_first().context("an option has no value");
        match Keyword::new(option).as_str() {
            unit @ ("ex" | "px" | "exat" | "pxat") => {
                command = command.arg("PXAT").number(deadline(unit, value()?)?)
            }
            "ifeq" | "ifne" | "ifdeq" | "ifdne" => drop(value()?),
            "get" => {}
            // `apply.lua` looks for these two.
            "gt" | "lt" => command = command.arg(option.to_ascii_uppercase()),
            _ => command = command.arg(option),
        }
    }
    Ok(command)
}

/// Redis takes the options of these commands on either side of their fields.
fn on_fields(name: &str, key: &[u8], rest: Args) -> anyhow::Result<Vec<Command>> {
    let width = 1 + usize::from(name == "hsetex");
    let (fields, mut options) = list_after("fields", width, rest)?;
    let start = if name.contains("expire") {
        let at = options.iter().position(|it| parse_integer(it).is_some());
        let time = options.remove(at.context("it has no time")?);
        Command::write("HPEXPIREAT", key).number(deadline(&name[1..], time)?)
    } else {
        // They have held for the whole command, but may not for its second part.
        options.retain(|word| !["nx", "xx", "fnx", "fxx"].iter().any(|it| is(word, it)));
        Command::write(name, key)
    };
    let start = with_options(start, &options)?.arg("FIELDS");
    let part = |some: Args| {
        some.iter().fold(
            start.clone().number((some.len() / width) as i64),
            Command::arg,
        )
    };
    Ok(fields.chunks(ITEMS_MAX).map(part).collect())
}

/// A master has made an approximate trim exact, and its replicas ignore the `LIMIT`.
fn with_trimming(mut command: Command, mut rest: Args) -> anyhow::Result<Option<Command>> {
    let mut is_idempotent = false;
    while let Some(option) = rest.first() {
        is_idempotent |= is(option, "idmp") || is(option, "idmpauto");
        let (count, is_kept) = match (Keyword::new(option).as_str(), rest.get(1)) {
            ("maxlen" | "minid", Some([b'=' | b'~'])) => (3, true),
            ("maxlen" | "minid", _) => (2, true),
            ("nomkstream", _) => (1, true),
            ("keepref", _) => (1, false),
            ("limit" | "idmpauto", _) => (2, false),
            ("idmp", _) => (3, false),
            ("delref" | "acked", _) => bail!("Scatterback lacks DELREF and ACKED"),
            // Redis also sends the repeats that it has dropped. Only those have been given no id.
            ("*", _) if is_idempotent => return Ok(None),
            _ => (rest.len(), true),
        };
        let words = rest.split_off(..count).context("an option has no value")?;
        command = words.iter().filter(|_| is_kept).fold(command, Command::arg);
    }
    Ok(Some(command))
}

fn library_change(verb: &[u8], rest: Args) -> anyhow::Result<LibraryChange> {
    Ok(match (Keyword::new(verb).as_str(), rest) {
        ("load", [.., code]) => LibraryChange::Load(vec![code.to_vec()]),
        ("delete", [name]) => LibraryChange::Delete(name.to_vec()),
        ("flush", _) => LibraryChange::LoadOnly(Vec::new()),
        ("restore", [payload, policy @ ..]) => {
            let codes = rdb::functions::restore(payload, &mut { usize::MAX })?;
            let codes = codes.into_iter().map(Vec::from).collect();
            match policy {
                [policy] if is(policy, "flush") => LibraryChange::LoadOnly(codes),
                _ => LibraryChange::Load(codes),
            }
        }
        _ => bail!("Scatterback lacks this command"),
    })
}

/// The items that follow this word and their number, and all the other words.
fn list_after<'a>(
    word: &str,
    width: usize,
    words: Args<'a>,
) -> anyhow::Result<(Args<'a>, Vec<&'a [u8]>)> {
    let at = words.iter().position(|it| is(it, word));
    let Some((before, [_, count, rest @ ..])) = at.map(|it| words.split_at(it)) else {
        bail!("it has no {word}");
    };
    let (items, after) = counted(count, width, rest)?;
    Ok((items, [before, after].concat()))
}

fn counted<'a>(count: &[u8], width: usize, rest: Args<'a>) -> anyhow::Result<(Args<'a>, Args<'a>)> {
    let count = (number(count)? as usize).saturating_mul(width);
    rest.split_at_checked(count)
        .context("it has too few arguments")
}

fn ranges(ends: Args) -> anyhow::Result<Vec<SlotRange>> {
    let slot = |word| Slot::try_from(u16::try_from(number(word)?)?).map_err(|it| anyhow!("{it}"));
    let range = |&[first, last]: &[_; 2]| {
        Ok(SlotRange {
            first: slot(first)?,
            last: slot(last)?,
        })
    };
    ends.as_chunks().0.iter().map(range).collect()
}

fn deadline(unit: &str, time: &[u8]) -> anyhow::Result<i64> {
    Ok(hold(instant(unit, time)?)? as i64)
}

/// `unit` is the name of a command or an option. Only servers before Redis 7 give times that count from now.
fn instant(unit: &str, time: &[u8]) -> anyhow::Result<u64> {
    let time = parse_integer(time).context("its time is no number")?;
    let ms = time.saturating_mul(if unit.starts_with('p') { 1 } else { 1000 });
    let start = match unit.ends_with("at") {
        true => 0,
        false => SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as i64,
    };
    Ok(ms.saturating_add(start).max(0) as u64)
}

fn number(word: &[u8]) -> anyhow::Result<u64> {
    let number = parse_integer(word).and_then(|it| it.try_into().ok());
    number.with_context(|| format!("{} is no number", quoted(word)))
}

fn is(word: &[u8], name: &str) -> bool {
    word.eq_ignore_ascii_case(name.as_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn translate(line: &str, database: u64) -> String {
        let words = Vec::from_iter(line.split(' ').map(str::as_bytes));
        let show = |it: &Write| {
            Vec::from_iter(it.command.each_word())
                .join(&b' ')
                .escape_ascii()
                .to_string()
        };
        match of(&words, database, Sizes::USUAL) {
            Ok(Effect::Writes(writes)) => Vec::from_iter(writes.iter().map(show))
                .join(";")
                .replace("400000000000", "+"),
            Ok(_) => String::new(),
            Err(error) => format!("{error:#}"),
        }
    }

    #[test]
    fn deadlines_are_held_and_options_that_we_lack_are_dropped_or_named() {
        for (line, expected) in [
            ("SET ex ex IFNE ex EXAT 7", "SET ex ex PXAT +7000"),
            ("SET a b IFEQ get", "SET a b"),
            (
                "MSETEX 2 a 1 a 2 NX PXAT 7",
                "SET a 1 PXAT +0007;SET a 2 PXAT +0007",
            ),
            (
                "HEXPIREAT h FIELDS 1 8 GT 7",
                "HPEXPIREAT h +7000 GT FIELDS 1 8",
            ),
            (
                "HSETEX h FIELDS 1 px 1 FNX PXAT 7",
                "hsetex h PXAT +0007 FIELDS 1 px 1",
            ),
            (
                "XADD s IDMP p i MAXLEN = 5 LIMIT 9 1-1 limit 2",
                "XADD s MAXLEN = 5 1-1 limit 2",
            ),
            ("XADD s IDMPAUTO p MAXLEN 1 * f v", ""),
            (
                "DEL {100008}scatterback:position",
                "DEL \"{100008}scatterback:position\": the name of its key is reserved",
            ),
            ("XDELEX s KEEPREF IDS 1 1-1", "XDEL s 1-1"),
            (
                "json.set k $ 1",
                "JSON.SET \"k\": Scatterback lacks this command",
            ),
            (
                "HPERSIST h FIELDS 9 a",
                "HPERSIST \"h\": it has too few arguments",
            ),
        ] {
            assert_eq!(translate(line, 0), expected);
        }
        assert!(translate("RESTORE k 0 \0\x01v\x09\0\0\0\0\0\0\0\0\0", 0).ends_with("REPLACE"));
        assert!(translate("SET a b", 3).contains("database 3"));
        assert_eq!(translate("PUBLISH a b", 3), "");
    }
}
