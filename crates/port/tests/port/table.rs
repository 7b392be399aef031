//! The columns of the table of commands, against what the commands do. Requests are drawn from the usage lines, so
//! a new command needs no work here.

use crate::expensive::grammar::Usage;
use crate::rig::{Rig, encode};
use fastrand::Rng;
use scatterback_resp::shape::Keys;
use scatterback_spec::{Command, Effect, End, Reach, Trait};
use std::collections::{BTreeMap, BTreeSet};

const KEYS: [&str; 3] = ["{t}a", "{t}b", "{t}c"];
/// Each command gets at least so many requests, and more until it has done what it is said to do.
const DRAWS_MIN: usize = 300;
const DRAWS_MAX: usize = 4000;

/// What fills a key with each type, and what reads all of it.
#[rustfmt::skip]
const TYPES: [(&str, &[&str], &str); 7] = [
    ("string", &["SET KEY 1"], "GET KEY"),
    ("string", &["PFADD KEY KEY"], "GET KEY"),
    ("hash", &["HSET KEY 1 1 2 2 KEY 3"], "HGETALL KEY"),
    ("list", &["RPUSH KEY 1 2 KEY"], "LRANGE KEY 0 -1"),
    ("set", &["SADD KEY 1 2 KEY"], "SMEMBERS KEY"),
    ("zset", &["ZADD KEY 1 1 2 2 3 KEY"], "ZRANGE KEY 0 -1"),
    ("stream", &["XADD KEY 0-1 f first", "XADD KEY 1-0 f second", "XGROUP CREATE KEY 1 0"], "XRANGE KEY - +"),
];

/// What a client can see of a key.
#[derive(Debug, PartialEq)]
struct State {
    dump: String,
    has_lifetime: bool,
    /// Those of a type for which clients can wait.
    elements: BTreeSet<String>,
}

/// Asks without leaving a client blocked or a write unsaved.
fn ask(rig: &mut Rig, words: &[String]) -> String {
    let all = [encode(&["MULTI"]), encode(words), encode(&["EXEC"])];
    rig.send_bytes(0, &all.concat());
    rig.save();
    rig.read(0)
}

fn fill(rig: &mut Rig, key: &str, lines: &[&str]) {
    rig.ask(&format!("DEL {key}"));
    for line in lines {
        rig.ask(&line.replace("KEY", key));
    }
}

fn state(rig: &mut Rig, key: &str) -> State {
    let name = rig.ask(&format!("TYPE {key}"));
    let awaited = ["list", "zset", "stream"];
    let read = (TYPES.iter()).find(|it| name.ends_with(it.0) && awaited.contains(&it.0));
    let items = read.map_or(String::new(), |it| rig.ask(&it.2.replace("KEY", key)));
    let words = items.split_whitespace();
    State {
        dump: rig.ask(&format!("DUMP {key}")),
        has_lifetime: !rig.ask(&format!("PTTL {key}")).contains('-'),
        elements: (words
            .filter(|it| !it.starts_with(['*', '$']))
            .map(String::from))
        .collect(),
    }
}

fn word(placeholder: &str, rng: &mut Rng) -> String {
    let choices: &[&str] = match placeholder {
        "key" | "key1" | "key2" | "new-key" | "source" | "destination" => &KEYS,
        "min" => &["0", "-"],
        "max" => &["2", "+"],
        "type" => &["u8"],
        "id" => &["0-1", "1", ">", "5"],
        "group" | "count" | "numkeys" => &["1", "1", "1", "2"],
        "unix-s" | "unix-ms" => &["1", "99999999999"],
        _ => &["0", "1", "1", "2", "7"],
    };
    rng.choice(choices).unwrap().to_string()
}

#[test]
fn commands_do_to_their_keys_what_their_columns_say() {
    let (mut rig, mut rng) = (Rig::new(), Rng::with_seed(1));
    let mut faults = BTreeMap::new();
    for usage in Usage::all() {
        let command = Command::named(usage.name.as_bytes()).unwrap();
        // No usage line says how their payloads are made.
        if command.reach != Reach::Data
            || command.keys == Keys::None
            || usage.name.starts_with("RESTORE")
        {
            continue;
        }
        let (mut accepted, mut has_written, mut has_removed) = (0, false, false);
        let removes = command.removal(&[b"", b"", b"0"]).is_some();
        let (mut draws, mut before) = (0, Vec::new());
        while draws < DRAWS_MIN
            || draws < DRAWS_MAX
                && (accepted == 0 || command.writes != has_written || removes && !has_removed)
        {
            if draws % 8 == 0 || before.is_empty() {
                let lines = TYPES[draws / 8 % TYPES.len()].1;
                KEYS[..2].iter().for_each(|key| fill(&mut rig, key, lines));
                fill(&mut rig, KEYS[2], &[]);
                if !command.has(Trait::Plain) && rng.bool() {
                    rig.ask(&format!("EXPIRE {} 1000", KEYS[0]));
                }
                if usage.name != "XREADGROUP" {
                    rig.ask(&format!("XREADGROUP GROUP 1 2 STREAMS {} >", KEYS[0]));
                }
                before = Vec::from(KEYS.map(|key| state(&mut rig, key)));
            }
            draws += 1;
            let words = usage.spelled(&mut rng, word);
            let args = Vec::from_iter(words.iter().map(String::as_bytes));
            let last_seq = rig.host.log.last_seq();
            let reply = ask(&mut rig, &words);
            accepted += usize::from(!reply.contains("-ERR") && !reply.contains("-WRONGTYPE"));
            if rig.host.log.last_seq() == last_seq {
                continue;
            }
            has_written = true;
            let mut require = |holds: bool, column| {
                (!holds).then(|| {
                    faults
                        .entry((usage.name.clone(), column))
                        .or_insert(words.join(" "))
                });
            };
            require(
                command.writes && command.effect != Effect::Nothing,
                "writes",
            );
            for (key, old) in KEYS.into_iter().zip(std::mem::take(&mut before)) {
                let new = state(&mut rig, key);
                if new == old {
                    continue;
                }
                require(
                    command.keys_in(&args).any(|it| it == key.as_bytes()),
                    "keys",
                );
                let is_destination = command.destination(&args) == Some(key.as_bytes());
                require(
                    is_destination || command.effect != Effect::Stores,
                    "destination",
                );
                let is_lone = command.keys == Keys::First && !new.has_lifetime;
                require(is_lone || !command.is_plain(args.len()), "plain");
                let is_declared = command.removal(&args).is_some();
                let is_source = command.destination(&args).is_none() || key == words[1];
                if !new.elements.is_superset(&old.elements) {
                    has_removed |= is_declared;
                    let is_known = (is_declared || command.timeout.is_some()) && is_source;
                    require(is_known || command.effect.discards(), "removes");
                }
            }
        }
        assert!(accepted > 0, "{} was never accepted", usage.name);
        assert_eq!(has_written, command.writes, "{}", usage.name);
        assert!(has_removed || !removes, "{} removes nothing", usage.name);
    }
    assert!(faults.is_empty(), "{faults:#?}");
}

#[test]
fn a_blind_command_does_the_same_whatever_its_strings_hold() {
    let (mut rig, mut rng) = (Rig::new(), Rng::with_seed(1));
    for usage in Usage::all() {
        let command = Command::named(usage.name.as_bytes()).unwrap();
        for words in (0..200).map(|_| usage.spelled(&mut rng, word)) {
            let args = Vec::from_iter(words.iter().map(String::as_bytes));
            if !command.is_blind(&args) {
                continue;
            }
            let [one, other] = ["1", "other"].map(|value| {
                rig.ask(&format!(
                    "MSET {} {value}",
                    KEYS.join(&format!(" {value} "))
                ));
                ask(&mut rig, &words)
            });
            assert_eq!(one, other, "{words:?}");
        }
    }
}

#[test]
fn lists_are_popped_and_pushed_at_the_ends_that_the_table_names() {
    let mut rig = Rig::new();
    for command in Command::all() {
        let expected = match (command.end, command.timeout.is_some()) {
            (Some(End::Left), true) => "b",
            (Some(End::Right), true) => "a",
            (Some(End::Left), false) => "0 a b",
            (Some(End::Right), false) => "a b 0",
            (end, may_block) => {
                assert!(end.is_some() || !may_block, "{}", command.usage);
                continue;
            }
        };
        fill(&mut rig, "{t}a", &["RPUSH KEY a b"]);
        fill(&mut rig, "{t}b", &[&format!("RPUSH KEY {expected}")]);
        let to = if command.has(Trait::IntoLast) {
            " {t}c"
        } else {
            ""
        };
        rig.ask(&format!("{} {{t}}a{to} 0", command.name().as_str()));
        let lists = ["{t}a", "{t}b"].map(|key| rig.ask(&format!("LRANGE {key} 0 -1")));
        assert_eq!(lists[0], lists[1], "{}", command.usage);
    }
}
