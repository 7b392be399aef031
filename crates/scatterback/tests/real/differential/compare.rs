//! Sends the same commands to both servers, and compares the replies. They must be the same bytes,
//! except for what is random, unordered, or depends on the instant.

use super::script::{self, Command, YEAR_2100};
use super::wire::{Frame, Wire};
use fastrand::Rng;
use std::time::{SystemTime, UNIX_EPOCH};

const EPISODES_PER_PIPELINE: usize = 20;
/// How much later one server may run a command than the other.
const SKEW_SECONDS: i64 = 120;
pub const READS: [&str; 8] = [
    "GET key",
    "HGETALL key",
    "HPEXPIRETIME key FIELDS 6 f0 f1 f2 f3 f4 f5",
    "LRANGE key 0 -1",
    "SMEMBERS key",
    "ZRANGE key 0 -1 WITHSCORES",
    "XRANGE key - +",
    "PEXPIRETIME key",
];

pub struct Pair {
    pub ours: Wire,
    pub valkey: Wire,
    pub random: Rng,
    pub compared: u64,
}

impl Pair {
    pub fn run(&mut self, episodes: usize) {
        for _ in 0..episodes / EPISODES_PER_PIPELINE {
            let commands =
                (0..EPISODES_PER_PIPELINE).flat_map(|_| script::episode(&mut self.random));
            let commands: Vec<_> = commands.collect();
            self.compare(&commands);
            self.compare_repeated_once();
        }
    }

    pub fn run_on_collections(&mut self, episodes: usize) {
        let commands = script::large_collections(&mut self.random);
        self.compare(&commands);
        for _ in 0..episodes / EPISODES_PER_PIPELINE {
            let commands =
                (0..EPISODES_PER_PIPELINE).flat_map(|_| script::on_collections(&mut self.random));
            let commands: Vec<_> = commands.collect();
            self.compare(&commands);
        }
    }

    pub fn compare_all_data(&mut self) {
        let reads = |key: String| {
            READS.map(|read| {
                read.replace("key", &key)
                    .split(' ')
                    .map(str::to_owned)
                    .collect()
            })
        };
        self.compare(
            &script::keys()
                .chain(["{t}names".into()])
                .flat_map(reads)
                .chain([vec!["DBSIZE".into()]])
                .collect::<Vec<_>>(),
        );
    }

    /// Each server restores what the other has dumped, and they must still agree.
    pub fn swap_dumps(&mut self) {
        self.swap_dumps_of(script::keys());
    }

    pub fn swap_dumps_of(&mut self, keys: impl Iterator<Item = String>) {
        for key in keys {
            let [ours, valkeys] =
                [&mut self.ours, &mut self.valkey].map(|it| it.dump(&key).unwrap());
            assert_eq!(ours.is_some(), valkeys.is_some());
            let expiry = self
                .valkey
                .call(&format!("PEXPIRETIME {key}"))
                .unwrap()
                .text
                .replace("-1", "0");
            for (wire, payload) in [(&mut self.ours, valkeys), (&mut self.valkey, ours)] {
                let Some(payload) = payload else { continue };
                let restore = vec![
                    b"RESTORE",
                    key.as_bytes(),
                    expiry.as_bytes(),
                    &payload,
                    b"REPLACE",
                    b"ABSTTL",
                ];
                assert_eq!(wire.pipeline(&[restore]).unwrap()[0].text, "OK", "{key}");
            }
        }
        self.compare_all_data();
    }

    pub fn compare(&mut self, commands: &[Command]) {
        let (ours, valkey) = (
            self.ours.pipeline(commands).unwrap(),
            self.valkey.pipeline(commands).unwrap(),
        );
        let mut queued = Vec::new();
        for (position, ((command, ours), valkey)) in
            commands.iter().zip(ours).zip(valkey).enumerate()
        {
            let name = command[0].to_uppercase();
            match (name.as_str(), valkey.text.as_str()) {
                ("MULTI", "OK") => queued.clear(),
                (_, "QUEUED") => queued.push(command.clone()),
                _ => {}
            }
            self.check(&commands[..=position], &queued, &ours, &valkey);
        }
    }

    /// Sending a command twice within `ONCE` is as sending it once to Valkey.
    fn compare_repeated_once(&mut self) {
        let command = script::on_keys(&mut self.random);
        let now_ms = SystemTime::now()
            .duration_since(UNIX_EPOCH)
            .unwrap()
            .as_millis();
        let prefix = format!("ONCE test {} {} {now_ms}", self.compared + 1, self.compared);
        let wrapped: Command = prefix
            .split(' ')
            .map(str::to_owned)
            .chain(command.clone())
            .collect();
        let ours = self.ours.pipeline(&[wrapped.clone(), wrapped]).unwrap();
        let valkey = self
            .valkey
            .pipeline(std::slice::from_ref(&command))
            .unwrap();
        assert_eq!(ours[0], ours[1], "{command:?}");
        self.check(&[command], &[], &ours[0], &valkey[0]);
    }

    /// The replies are to the last command that was `sent`.
    fn check(&mut self, sent: &[Command], queued: &[Command], ours: &Frame, valkey: &Frame) {
        self.compared += 1;
        let (number, recent) = (self.compared, &sent[sent.len().saturating_sub(12)..]);
        let same = agree(&sent[sent.len() - 1], queued, ours, valkey);
        assert!(
            same,
            "reply {number}, after {recent:?}:\n{ours:?}\nbut Valkey:\n{valkey:?}"
        );
    }
}

fn agree(command: &Command, queued: &[Command], ours: &Frame, valkey: &Frame) -> bool {
    let close =
        |step: i64, exact_from: i64| match (ours.text.parse::<i64>(), valkey.text.parse::<i64>()) {
            (Ok(ours @ 0..), Ok(valkey @ 0..)) if valkey / step < exact_from => {
                (ours - valkey).abs() < SKEW_SECONDS * step
            }
            _ => ours == valkey,
        };
    if ours.kind != valkey.kind || ours.items.len() != valkey.items.len() {
        return false;
    }
    let items = ours.items.iter().zip(&valkey.items);
    match command[0].to_uppercase().as_str() {
        "TTL" => close(1, i64::MAX),
        "PTTL" => close(1000, i64::MAX),
        "EXPIRETIME" => close(1, YEAR_2100),
        "PEXPIRETIME" => close(1000, YEAR_2100),
        _ if ours.items.is_empty() && ours.kind != '$' => ours == valkey,
        "HTTL" | "HPTTL" | "HEXPIRETIME" | "HPEXPIRETIME" => {
            let of_key = vec![command[0][1..].to_owned()];
            items
                .into_iter()
                .all(|(ours, valkey)| agree(&of_key, &[], ours, valkey))
        }
        "EXEC" => items
            .zip(queued)
            .all(|((ours, valkey), command)| agree(command, &[], ours, valkey)),
        "HRANDFIELD" | "RANDOMKEY" | "SRANDMEMBER" | "ZRANDMEMBER" => shape(ours) == shape(valkey),
        "HKEYS" | "HVALS" | "KEYS" | "SMEMBERS" | "SINTER" | "SUNION" | "SDIFF" | "SPOP" => {
            sorted(ours, 1) == sorted(valkey, 1)
        }
        "PUBSUB" if command[1].ends_with("CHANNELS") => sorted(ours, 1) == sorted(valkey, 1),
        "HGETALL" => sorted(ours, 2) == sorted(valkey, 2),
        // Valkey prints the scores of a scan in a way of its own, which depends on the set's size.
        "ZSCAN" if !command.contains(&"NOSCORES".into()) => {
            scanned_scores(ours) == scanned_scores(valkey)
        }
        name @ ("SCAN" | "HSCAN" | "SSCAN" | "ZSCAN") => {
            let width = if name != "HSCAN" || command.contains(&"NOVALUES".into()) {
                1
            } else {
                2
            };
            ours.items[0] == valkey.items[0]
                && sorted(&ours.items[1], width) == sorted(&valkey.items[1], width)
        }
        name if name.contains('Z') => with_one_zero(ours) == with_one_zero(valkey),
        _ => ours == valkey,
    }
}

/// Valkey keeps the sign of a score of zero in some sets, and we never do.
fn with_one_zero(frame: &Frame) -> Frame {
    let is_negative_zero = matches!(frame.text.as_str(), "-0" | "'-0");
    Frame {
        kind: frame.kind,
        text: if is_negative_zero {
            frame.text.replace('-', "")
        } else {
            frame.text.clone()
        },
        items: frame.items.iter().map(with_one_zero).collect(),
    }
}

fn sorted(frame: &Frame, width: usize) -> Vec<&[Frame]> {
    let mut items: Vec<_> = frame.items.chunks(width).collect();
    items.sort();
    items
}

fn scanned_scores(frame: &Frame) -> Vec<(&str, f64)> {
    let pairs = sorted(&frame.items[1], 2).into_iter();
    pairs
        .map(|pair| (pair[0].text.as_str(), pair[1].text[1..].parse().unwrap()))
        .collect()
}

/// Without the strings' and scores' contents.
fn shape(frame: &Frame) -> Frame {
    let text = if frame.text.starts_with('\'') || frame.kind == ',' {
        String::new()
    } else {
        frame.text.clone()
    };
    Frame {
        kind: frame.kind,
        text,
        items: frame.items.iter().map(shape).collect(),
    }
}
