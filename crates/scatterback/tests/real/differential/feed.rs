//! Random commands go through the proxy, within a slot and across slots. Their changes are read there too, and are
//! replayed into Valkey, and into the cluster itself under other names. All three must then hold the same.

use super::compare::READS;
use super::script::{self, Command, pick};
use super::wire::{Frame, Wire};
use super::{Valkey, families};
use crate::harness::{PROGRAM, Ports};
use crate::proxy::rig::Proxy;
use fastrand::Rng;
use scatterback::local::{Cluster, Settings};
use std::collections::BTreeSet;
use std::path::Path;

const ROUNDS: usize = 50;
const COPY: &str = "-copy";
/// What the other tests leave out, since the two servers would choose differently, or what seldom has an effect there.
const BY_CHANCE: [&str; 13] = [
    "SPOP set",
    "SPOP set 40",
    "XADD stream MAXLEN ~ 100 * field value",
    "SETRANGE key 70000 value",
    "BITFIELD key OVERFLOW FAIL INCRBY u2 place 9",
    "HSETEX {t}h PX 9000000 FIELDS 2 f0 1 f1 1",
    "HINCRBY {t}h f0|f1 1",
    "HPERSIST {t}h FIELDS 1 f0|f1",
    "PERSIST {t}0",
    "HDEL {t}h f1",
    "RPUSH {t}l a b",
    "LINSERT {t}l BEFORE|AFTER a|b value",
    "XSETID {t}q1 1-3000 ENTRIESADDED 5000",
];

#[test]
fn replaying_the_feed_gives_the_same_keys_in_valkey_and_in_the_cluster() {
    let (ports, dir) = (Ports::claim(), tempfile::tempdir().unwrap());
    let valkey = Valkey::start(dir.path(), ports.first + 17);
    let settings = Settings {
        base_port: ports.first,
        allow_flush: true,
        ..Settings::default()
    };
    let mut cluster =
        Cluster::start(Path::new(PROGRAM), &dir.path().join("cluster"), &settings).unwrap();
    let proxy = Proxy::in_front_of(&cluster, ports.first - 1, "");
    proxy.connect();
    let (ours, valkey) = (
        &mut Wire::connect(proxy.addr).unwrap(),
        &mut Wire::connect(valkey.addr).unwrap(),
    );
    let random = &mut Rng::with_seed(std::env::var("SEED").map_or(1, |it| it.parse().unwrap()));
    assert_eq!(ours.call("FEED ON MEMORY 10").unwrap().text, "OK");
    let mut cursors = vec![ours.call("FEED CURSOR").unwrap()];
    assert!(read_all(ours, &mut cursors).is_empty());
    let mut names = BTreeSet::new();
    for round in 0..ROUNDS {
        if round == ROUNDS / 2 {
            ours.call("HELLO 3").unwrap();
            valkey.call("HELLO 3").unwrap();
        }
        let mut commands = commands_of(round, random);
        if round / 5 % 2 == 1 {
            commands.iter_mut().flatten().for_each(spread);
        }
        ours.pipeline(&commands).unwrap();
        if let Some(payload) = ours
            .call("RANDOMKEY")
            .unwrap()
            .text
            .get(1..)
            .and_then(|it| ours.dump(it).unwrap())
        {
            let restore: Vec<&[u8]> = vec![b"RESTORE", b"{t}0", b"9000000", &payload, b"REPLACE"];
            assert_eq!(ours.pipeline(&[restore]).unwrap()[0].text, "OK");
        }
        if round == ROUNDS / 3 {
            let name = "node-1";
            cluster.kill(&[name]).unwrap();
            cluster.restart(name).unwrap();
        }
        let changes = read_all(ours, &mut cursors);
        names.extend(changes.iter().map(|it| it[0].escape_ascii().to_string()));
        replay(valkey, &changes);
        replay(ours, &Vec::from_iter(changes.into_iter().map(renamed)));
        compare(ours, valkey);
    }
    let all = "DEL HDEL HPERSIST HPEXPIREAT HSET LINSERT LPUSH LREM LSET LTRIM PERSIST PEXPIREAT RENAME \
        RESTORE RPUSH SADD SET SETRANGE SREM XACK XADD XCLAIM XDEL XGROUP XSETID XTRIM ZADD ZREM ZREMRANGEBYRANK";
    assert_eq!(Vec::from_iter(names).join(" "), all);
    assert_eq!(ours.call("FLUSHALL").unwrap().text, "OK");
    replay(valkey, &read_all(ours, &mut cursors));
    assert_eq!(valkey.call("DBSIZE").unwrap().text, "0");
}

fn commands_of(round: usize, random: &mut Rng) -> Vec<Command> {
    let mut commands = match round % 15 {
        0 => script::large_collections(random),
        7 => script::large_hash(random),
        _ => Vec::new(),
    };
    for _ in 0..25 {
        let template = pick(random, &BY_CHANCE);
        commands.push(script::command(random, &template));
        commands.extend([script::on_keys(random), families::command(random)]);
        commands.extend(script::on_collections(random));
    }
    commands
}

/// Puts the keys into three slots.
fn spread(word: &mut String) {
    if word.starts_with("{t}") {
        let tag = ["t", "u", "w"][usize::from(word.as_bytes()[word.len() - 1] % 3)];
        word.replace_range(1..2, tag);
    }
}

/// The commands of all changes so far, but for those of the copies.
fn read_all(ours: &mut Wire, cursors: &mut Vec<Frame>) -> Vec<Vec<Vec<u8>>> {
    // A trade's last share may be decided only after its reply, and this waits for that.
    assert_eq!(ours.call("DBSIZE").unwrap().kind, ':');
    let (mut commands, mut unread) = (Vec::new(), std::mem::take(cursors));
    while let Some(cursor) = unread.pop() {
        let reply = ours
            .call(&format!("FEEDREAD {}", &cursor.text[1..]))
            .unwrap();
        let [next, _, changes] = &reply.items[..] else {
            panic!("{reply:?}")
        };
        for change in &changes.items {
            assert!(!change.items[3].items.is_empty(), "{change:?}");
            let words = |it: &Frame| Vec::from_iter(it.items.iter().map(bytes_of));
            commands.extend(change.items[3].items.iter().map(words));
        }
        match next.items == [cursor.clone()] {
            true => cursors.push(cursor),
            false => unread.extend(next.items.clone()),
        }
    }
    commands.retain(|it| !it[keys_of(it)[0]].ends_with(COPY.as_bytes()));
    commands
}

fn keys_of(command: &[Vec<u8>]) -> &'static [usize] {
    match &command[0][..] {
        b"XGROUP" => &[2],
        b"RENAME" => &[1, 2],
        _ => &[1],
    }
}

fn renamed(mut command: Vec<Vec<u8>>) -> Vec<Vec<u8>> {
    (keys_of(&command).iter()).for_each(|&at| command[at].extend(COPY.bytes()));
    command
}

fn replay(target: &mut Wire, commands: &[Vec<Vec<u8>>]) {
    for (reply, command) in target.pipeline(commands).unwrap().iter().zip(commands) {
        assert_ne!(
            reply.kind,
            '-',
            "{reply:?}: {:.300}",
            command.join(&b' ').escape_ascii().to_string()
        );
    }
}

fn compare(ours: &mut Wire, valkey: &mut Wire) {
    let keys = [&mut *ours, &mut *valkey].map(|it| it.call("KEYS *").unwrap().items);
    let keys = keys
        .iter()
        .flatten()
        .map(|it| it.text[1..].trim_end_matches(COPY));
    for key in BTreeSet::from_iter(keys) {
        let original = contents(ours, key);
        for copy in [
            contents(valkey, key),
            contents(ours, &format!("{key}{COPY}")),
        ] {
            for ((original, copy), read) in original.iter().zip(&copy).zip(READS) {
                assert_eq!(original, copy, "{read} of {key}");
            }
        }
    }
}

fn contents(wire: &mut Wire, key: &str) -> Vec<Frame> {
    let reads = READS.map(|it| {
        if it.starts_with("XRANGE") {
            "XINFO STREAM key FULL COUNT 0"
        } else {
            it
        }
    });
    let reads = reads.map(|it| Vec::from_iter(it.split(' ').map(|it| it.replace("key", key))));
    let mut replies = wire.pipeline(&reads).unwrap();
    replies[1].items.as_chunks_mut::<2>().0.sort();
    replies[4].items.sort();
    replies[5..7].iter_mut().for_each(blur);
    replies
}

/// Drops a stream's layout, when its consumers were seen, and which of its spellings a score has.
fn blur(reply: &mut Frame) {
    let mut name = String::new();
    for item in &mut reply.items {
        blur(item);
        if let Ok(number) = item.text.trim_start_matches('\'').parse::<f64>()
            && item.text.contains(['.', 'e'])
        {
            item.text = number.to_string();
        }
        if name.starts_with("'radix") || name == "'seen-time" || name == "'active-time" {
            item.text.clear();
        }
        name.clone_from(&item.text);
    }
}

fn bytes_of(string: &Frame) -> Vec<u8> {
    let (mut text, mut bytes) = (&string.text[1..], Vec::new());
    while let Some(&first) = text.as_bytes().first() {
        let (byte, length) = match *text.as_bytes() {
            [b'\\', b'x', ..] => (u8::from_str_radix(&text[2..4], 16).unwrap(), 4),
            [b'\\', b'n', ..] => (b'\n', 2),
            [b'\\', b'r', ..] => (b'\r', 2),
            [b'\\', b't', ..] => (b'\t', 2),
            [b'\\', itself, ..] => (itself, 2),
            _ => (first, 1),
        };
        bytes.push(byte);
        text = &text[length..];
    }
    bytes
}
