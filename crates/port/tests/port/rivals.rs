//! Every ordered pair of writing commands, as an abandoned write and a later one (rule: no-late-writes). Requests are
//! drawn from the usage lines, and what they undo is read from their keys. So nothing here knows the columns of the table.

use crate::dates::{DOOR, forward_words};
use crate::expensive::grammar::Usage;
use crate::rig::{Rig, catching, encode};
use fastrand::Rng;
use scatterback_probes::Mutant;
use scatterback_protocol::stamp::Stamp;
use scatterback_resp::shape::Keys;
use scatterback_spec::{Command, Reach};
use std::collections::{BTreeMap, BTreeSet};

const KEYS: [&str; 2] = ["A", "B"];
/// So many requests are drawn for a command, and for each option so many with different results are kept.
const DRAWS: usize = 1000;
const KEPT: usize = 3;
/// The manual lets the first of these add to a string or a list, whatever any of them has changed in it.
#[rustfmt::skip]
const ADDITIONS: [&str; 9] = ["APPEND", "INCR", "DECR", "LPUSH", "RPUSH", "LMOVE", "BLMOVE", "RPOPLPUSH", "BRPOPLPUSH"];
const EDITS: [&str; 4] = ["SETRANGE", "SETBIT", "BITFIELD", "LTRIM"];

/// What both keys begin with.
#[rustfmt::skip]
const STARTS: [&[&str]; 8] = [
    &[],
    &["SET KEY 1 EX 9000"],
    &["PFADD KEY KEY"],
    &["HSET KEY 1 1", "HSETEX KEY EX 9000 FIELDS 1 2 2"],
    &["RPUSH KEY 1 2"],
    &["SADD KEY 1 KEY"],
    &["ZADD KEY 1 1 2 2"],
    &["XADD KEY 1 f v", "XADD KEY 2 f v", "XGROUP CREATE KEY 1 0", "XREADGROUP GROUP 1 0 COUNT 1 STREAMS KEY >"],
];

type Words = Vec<String>;
/// The parts of both keys that can be written one by one, by their keys and names.
type State = BTreeMap<(usize, String), String>;

fn word(placeholder: &str, rng: &mut Rng) -> String {
    let choices: &[&str] = match placeholder {
        "key" | "new-key" | "source" | "destination" => &["A", "A", "B"],
        "min" => &["0", "-"],
        "max" => &["1", "+"],
        "type" => &["u8"],
        "id" => &["0", "1", "2", "3", ">"],
        "group" | "count" | "numkeys" => &["1"],
        "s" | "seconds" => &["0", "3000"],
        "ms" => &["0", "3000000"],
        "unix-s" | "unix-ms" => &["1", "9999999999999"],
        "radius" | "width" | "height" => &["99999"],
        "idle-ms" => &["0"],
        "payload" => &["PAYLOAD"],
        _ => &["0", "1", "1", "2", "3"],
    };
    rng.choice(choices).unwrap().to_string()
}

/// Each trial has keys of its own.
struct Bench {
    rig: Rig,
    trial: usize,
    payload: Vec<u8>,
}

impl Bench {
    fn new(mut rig: Rig) -> Bench {
        rig.ask("SET dumped 7");
        rig.send(0, "DUMP dumped");
        let client = scatterback_protocol::machine::ClientId(0);
        let output = scatterback_protocol::machine::ClientPort::output(&rig.clients, client);
        let start = output.iter().position(|&it| it == b'\n').unwrap() + 1;
        let payload = output[start..output.len() - 2].to_vec();
        rig.discard_output(0);
        let trial = 0;
        Bench {
            rig,
            trial,
            payload,
        }
    }

    fn key(&self, name: &str) -> String {
        format!("{{t}}{}{name}", self.trial)
    }

    fn spell(&self, words: &[String]) -> Vec<Vec<u8>> {
        let spell = |word: &String| match word.as_str() {
            "A" | "B" => self.key(word).into_bytes(),
            "PAYLOAD" => self.payload.clone(),
            _ => word.clone().into_bytes(),
        };
        words.iter().map(spell).collect()
    }

    fn begin(&mut self, start: &[&str]) {
        self.rig
            .ask(&format!("DEL {} {}", self.key("A"), self.key("B")));
        self.rig.saved.clear();
        self.trial += 1;
        for (name, line) in KEYS
            .iter()
            .flat_map(|key| start.iter().map(move |it| (key, it)))
        {
            self.rig.ask(
                &line
                    .replacen("KEY", &self.key(name), 1)
                    .replace("KEY", name),
            );
        }
    }

    /// Returns whether it was accepted. Nothing blocks in a transaction.
    fn run(&mut self, words: &[String]) -> bool {
        let all = [
            encode(&["MULTI"]),
            encode(&self.spell(words)),
            encode(&["EXEC"]),
        ];
        self.rig.send_bytes(0, &all.concat());
        self.rig.save();
        let reply = self.rig.read(0);
        reply.starts_with("+OK +QUEUED *1 ") && !reply.starts_with("+OK +QUEUED *1 -")
    }

    fn ask(&mut self, request: String) -> Words {
        let reply = self.rig.ask(&request);
        let words = reply.split(' ').filter(|it| !it.starts_with(['*', '$']));
        words.map(String::from).collect()
    }

    fn state(&mut self) -> State {
        // Time passes between trials.
        let lifetime = |ttl: &str| {
            ttl[1..]
                .parse::<u64>()
                .ok()
                .map(|it| it.ilog2().to_string())
        };
        let mut state = State::new();
        for (place, key) in KEYS.map(|it| self.key(it)).into_iter().enumerate() {
            let mut put =
                |name: &str, value: &str| state.insert((place, name.into()), value.into());
            match self.rig.ask(&format!("TYPE {key}")).as_str() {
                "+none" => continue,
                "+string" => drop(put("value", &self.rig.ask(&format!("GET {key}")))),
                "+list" => drop(put(
                    "value",
                    &self.ask(format!("LRANGE {key} 0 -1")).join(" "),
                )),
                "+set" => {
                    (self.ask(format!("SMEMBERS {key}")).iter()).for_each(|it| _ = put(it, ""))
                }
                "+zset" => (self.ask(format!("ZRANGE {key} 0 -1 WITHSCORES")).chunks(2))
                    .for_each(|it| _ = put(&it[0], &it[1])),
                "+hash" => {
                    for it in self.ask(format!("HGETALL {key}")).chunks(2) {
                        let ttl = self.ask(format!("HTTL {key} FIELDS 1 {}", it[0]));
                        put(&it[0], &it[1]);
                        lifetime(&ttl[0]).map(|ttl| put(&format!("lifetime of {}", it[0]), &ttl));
                    }
                }
                _ => {
                    let entries = self.ask(format!("XRANGE {key} - +"));
                    let ids = entries.iter().filter(|it| it.contains('-'));
                    ids.for_each(|it| _ = put(if it.len() > 9 { "new entry" } else { it }, ""));
                    let pending = self.ask(format!("XPENDING {key} 1 - + 9"));
                    let pending = pending
                        .chunks_exact(4)
                        .filter(|_| !pending[0].starts_with('-'));
                    pending.for_each(|it| _ = put(&format!("owner of {}", &it[0][..2]), &it[1]));
                }
            }
            lifetime(&self.rig.ask(&format!("TTL {key}"))).map(|it| put("lifetime", &it));
        }
        state
    }

    /// Some requests of a command that are accepted at this start, with their results. They have each option once,
    /// and those that write come first.
    fn draw(&mut self, usage: &Usage, start: &[&str]) -> Vec<(Words, State)> {
        let (mut rng, mut kept) = (Rng::with_seed(1), Vec::<(Words, State)>::new());
        self.begin(start);
        let before = self.state();
        let mut all = Vec::from_iter((0..DRAWS).map(|_| usage.spelled(&mut rng, word)));
        all.sort_by_cached_key(|it| {
            (
                options(it).len(),
                it.len(),
                it.contains(&"B".into()),
                it.clone(),
            )
        });
        all.dedup();
        for words in all {
            let is_plain = kept
                .first()
                .is_none_or(|it| options(&words).len() <= options(&it.0).len() + 1);
            if is_plain && self.run(&words) {
                let after = self.state();
                let is_akin = |it: &&(Words, State)| {
                    options(&it.0) == options(&words) && (it.1 == before) == (after == before)
                };
                let mut akin = kept.iter().filter(is_akin);
                let is_same = |it: &(Words, State)| {
                    it.1 == after && (after != before || it.0.last() == words.last())
                };
                if akin.clone().count() < KEPT && !akin.any(is_same) {
                    kept.push((words, after));
                }
                self.begin(start);
            }
        }
        kept.sort_by_key(|it| it.1 == before);
        kept
    }

    /// The part of the newer write's work that the older one undoes, if it is held up until after that.
    fn undone(&mut self, start: &[&str], older: &(Words, State), newer: &Words) -> Option<String> {
        self.begin(start);
        self.rig.wait_ms(2);
        let (stamp, before) = (Stamp::fresh(self.rig.clock.now, DOOR), self.state());
        self.rig.wait_ms(1);
        self.run(newer);
        let confirmed = self.state();
        self.rig.wait_ms(25);
        self.rig.send_bytes(
            1,
            &[encode(&["MULTI"]), encode(&self.spell(&older.0))].concat(),
        );
        self.rig.discard_output(1);
        if forward_words(&mut self.rig, stamp, vec![b"EXEC".into()]).starts_with("-LATE") {
            return None;
        }
        let found = self.state();
        differences(&found, &confirmed).next()?;
        self.begin(start);
        self.run(&older.0);
        self.run(newer);
        let in_order = self.state();
        let is_undone = |part: &&(usize, String)| {
            let [before, alone, confirmed, in_order, found] =
                [&before, &older.1, &confirmed, &in_order, &found].map(|it| it.get(*part));
            // Either write decides the part, whatever the other has done.
            let is_decided = in_order == confirmed || found == alone;
            let is_among =
                |all: &[&str], words: &Words| all.iter().any(|it| words[0].starts_with(it));
            let is_extended = found.is_some()
                && is_among(&ADDITIONS, &older.0)
                && (is_among(&ADDITIONS, newer) || is_among(&EDITS, newer));
            confirmed != before && found != in_order && is_decided && !is_extended
        };
        let part = differences(&found, &confirmed).find(is_undone)?;
        Some(format!(
            "{:?} undoes {part:?} of {newer:?} after {start:?}",
            older.0.join(" ")
        ))
    }
}

fn options(words: &[String]) -> BTreeSet<&String> {
    let is_option = |it: &&String| it.len() > 1 && it.starts_with(char::is_uppercase);
    words[1..].iter().filter(is_option).collect()
}

fn differences<'s>(one: &'s State, other: &'s State) -> impl Iterator<Item = &'s (usize, String)> {
    (one.keys().chain(other.keys())).filter(|it| one.get(it) != other.get(it))
}

fn writing_commands() -> Vec<Usage> {
    let is_wanted = |it: &Usage| {
        let command = Command::named(it.name.as_bytes()).unwrap();
        // That one needs a snapshot's parts.
        command.writes
            && command.reach == Reach::Data
            && command.keys != Keys::None
            && it.name != "RESTOREPART"
    };
    Usage::all().into_iter().filter(is_wanted).collect()
}

/// Returns the commands that were accepted, and what they have undone.
fn try_pairs(rig: Rig, start: &[&str], commands: &[Usage]) -> (BTreeSet<String>, Vec<String>) {
    let bench = &mut Bench::new(rig);
    let drawn = Vec::from_iter(commands.iter().map(|it| bench.draw(it, start)));
    // One that is refused at the start may be accepted after the other.
    let refused = (commands.iter().zip(&drawn)).filter(|it| it.1.is_empty());
    let mut others = Vec::from_iter(refused.map(|(usage, _)| {
        let mut found = STARTS.iter().map(|start| bench.draw(usage, start));
        found
            .find_map(|it| it.into_iter().next())
            .expect(&usage.name)
    }));
    bench.begin(start);
    let before = bench.state();
    others.iter_mut().for_each(|it| it.1 = before.clone());
    let (mut undone, mut newers) = (BTreeMap::new(), Vec::<&(Words, State)>::new());
    for it in drawn.iter().flatten() {
        let is_same = |other: &&(Words, State)| other.0[0] == it.0[0] && other.1 == it.1;
        newers.extend((!newers.iter().any(is_same)).then_some(it));
    }
    for older in drawn.iter().flatten().chain(&others) {
        for (newer, _) in &newers {
            undone.extend(
                (bench.undone(start, older, newer)).map(|it| ([&older.0[0], &newer[0]], it)),
            );
        }
    }
    let accepted = drawn.iter().flatten().map(|it| it.0[0].clone());
    (accepted.collect(), undone.into_values().collect())
}

#[test]
fn no_abandoned_command_undoes_what_any_later_one_has_written() {
    let (commands, mut accepted, mut undone) = (&writing_commands(), BTreeSet::new(), Vec::new());
    std::thread::scope(|scope| {
        for it in STARTS.map(|start| scope.spawn(move || try_pairs(Rig::new(), start, commands))) {
            let found = it.join().unwrap();
            accepted.extend(found.0);
            undone.extend(found.1);
        }
    });
    assert_eq!(accepted.len(), commands.len());
    assert!(undone.is_empty(), "{}", undone.join("\n"));
}

#[test]
fn the_pairs_show_a_member_that_comes_back() {
    catching(&[Mutant::TakenOnlyCounts], |rig| {
        let mut commands = writing_commands();
        commands.retain(|it| ["ZADD", "ZPOPMIN"].contains(&it.name.as_str()));
        assert_eq!(try_pairs(rig, STARTS[6], &commands).1, [""; 0]);
    });
}
