//! The headers of feature level 11 against the plain trees of level 10, which must give the same answers.

use crate::rig::{Rig, catching, encode};
use crate::torn::is_found_sound;
use fastrand::Rng;
use scatterback_keyspace::captured::CapturedPages;
use scatterback_log::{Config, Kind, Log, SlotState};
use scatterback_probes::Mutant;
use scatterback_protocol::{AssignmentId, FeatureLevel, Slot, SlotRange};

const OLD: FeatureLevel = FeatureLevel(FeatureLevel::HEAVY_LOADS.0 - 1);
const KEY: &str = "{k}1";
const PHASES: usize = 6;

/// Is given whether the collection is to grow, and the number of the step.
type Step = fn(&mut Rng, bool, usize) -> String;

fn rig_with(segment_bytes: usize) -> Rig {
    let mut rig = Rig::at_level(OLD);
    *rig.host.log = Log::new(Config {
        memory_bytes: 256 << 20,
        segment_bytes,
        hash_seed: [1, 2],
    });
    (rig.host.log).adopt(SlotRange::ALL, AssignmentId(1), SlotState::Owned);
    rig
}

fn raise(rig: &mut Rig) {
    let map = rig.host.map.as_mut().unwrap();
    (map.feature_level, map.version) = (FeatureLevel::HEAVY_LOADS, map.version + 1);
}

/// Also returns how many entries that has appended.
fn ask(rig: &mut Rig, command: &str) -> (String, u64) {
    let before = rig.host.log.last_seq().0;
    let words = command.split(' ').map(|it| it.replace("KEY", KEY));
    rig.send_bytes(0, &encode(&Vec::from_iter(words)));
    let reply = rig.ask_patiently("");
    (reply, rig.host.log.last_seq().0 - before)
}

/// What a snapshot makes of the key.
fn captured(rig: &Rig) -> Option<String> {
    let (log, slot, mut pages) = (&rig.host.log, Slot::of(b"k"), CapturedPages::default());
    log.scan(slot, 0, usize::MAX, |it| {
        (it.kind == Kind::Page).then(|| pages.add(it));
    });
    let entry = log
        .get(slot, KEY.as_bytes())
        .filter(|it| it.kind.is_key())?;
    Some(format!("{:?}", pages.contents(entry).unwrap()))
}

/// An id, a type with its metadata, three numbers and a sum.
fn has_old_length(header: &[u8]) -> bool {
    // A hash's deadlines have numbers of their own.
    let Some(metadata) = [0, 0, 0, 0, 40, 8, 64].get(usize::from(header[8])) else {
        return true;
    };
    let numbers = &header[9 + metadata..header.len() - 8];
    numbers.iter().filter(|&&it| it < 0x80).count() == 3
}

/// The second rig makes its collection at the old level, and changes it at the new one.
fn compare(step: Step) {
    for (seed, segment_bytes) in [(1, 32 << 10), (2, 8 << 20)] {
        let (mut rigs, mut rng) = ([segment_bytes; 2].map(rig_with), Rng::with_seed(seed));
        let mut entries = [0; 2];
        for number in 0..PHASES * 1500 {
            let command = step(&mut rng, number / 1500 % 3 < 2, number + 1);
            let [old, new] = rigs.each_mut().map(|it| ask(it, &command));
            assert!(old.0 == new.0, "{number}: {command}: {old:.99?} {new:.99?}");
            entries = [entries[0] + old.1, entries[1] + new.1];
            // An older build would take the ends or the tallies for the sum.
            let header = rigs[0].host.log.get(Slot::of(b"k"), KEY.as_bytes());
            assert!(header.is_none_or(|it| it.kind != Kind::Root || has_old_length(it.value)));
            if number % 97 == 0 {
                assert_eq!(captured(&rigs[0]), captured(&rigs[1]), "{number}");
                assert!(is_found_sound(&mut rigs[1]), "{number}");
            }
            match number {
                1000 => {
                    assert_eq!(rigs[1].count(Kind::Root), 1);
                    raise(&mut rigs[1]);
                }
                2500 | 4000 | 7000 => {
                    (rigs.iter_mut()).for_each(|it| it.recover_with_segments_of(segment_bytes))
                }
                _ => {}
            }
        }
        assert!(entries[1] < entries[0], "{entries:?}");
        let rig = &mut rigs[1];
        rig.ask("FLUSHALL");
        rig.wait_ms(1000);
        assert_eq!([Kind::Anchor, Kind::Page].map(|it| rig.count(it)), [0, 0]);
    }
}

/// Mostly short, and now and then too long to wait in a header, or for a page.
fn text(rng: &mut Rng) -> String {
    let number = rng.u32(..5000);
    let width = match number % 199 {
        0 => 1200,
        1..4 => 300,
        4..30 => 20,
        _ => 0,
    };
    format!("m{number:0width$}")
}

/// What any type can be asked, and what replaces its header or its pages.
fn rarity(rng: &mut Rng) -> &'static str {
    let scripts = [
        "EVAL redis.call('COPY',KEYS[1],KEYS[2],'REPLACE')redis.call('RENAME',KEYS[2],KEYS[1]) 2 KEY {k}2",
        "EVAL redis.call('RESTORE',KEYS[1],0,redis.call('DUMP',KEYS[1]),'REPLACE') 1 KEY",
        "EXPIRE KEY 100000",
        "PERSIST KEY",
    ];
    rng.choice(scripts).unwrap()
}

fn on_list(rng: &mut Rng, grows: bool, _: usize) -> String {
    let (side, other) = rng.choice([("L", "LEFT"), ("R", "RIGHT")]).unwrap();
    let (index, count) = (rng.i32(-40..40), rng.usize(..if grows { 3 } else { 12 }));
    match rng.u8(..100) {
        0..35 if grows => format!("{side}PUSH KEY {}", text(rng)),
        0..10 | 35..40 => format!("{side}PUSH KEY {} {} {}", text(rng), text(rng), text(rng)),
        10..55 => format!("{side}POP KEY"),
        55..62 => format!("{side}POP KEY {count}"),
        62..65 => format!("LTRIM KEY {count} -{}", rng.usize(1..3)),
        65..70 => format!("LMOVE KEY KEY LEFT {other}"),
        70..80 => format!("LINDEX KEY {}", index * rng.i32(1..4)),
        80..92 => format!("LRANGE KEY {index} {}", index + rng.i32(0..150)),
        92 => format!("LPOS KEY {} RANK -1", text(rng)),
        93 => format!("LSET KEY {index} {}", text(rng)),
        94 => format!("LREM KEY {} {}", index % 2, text(rng)),
        95 => format!("LINSERT KEY BEFORE {} new", text(rng)),
        96 if rng.u8(..4) == 0 => rarity(rng).into(),
        97 => "LRANGE KEY 0 -1".into(),
        _ => "LLEN KEY".into(),
    }
}

fn on_stream(rng: &mut Rng, grows: bool, number: usize) -> String {
    let near = number.saturating_sub(rng.usize(..20));
    let id = [near, near.saturating_sub(600), rng.usize(..number)][rng.usize(..3)];
    let most = if grows { 400 } else { 400 - number % 1500 / 4 };
    match rng.u8(..100) {
        // From then on the stream has no ends.
        _ if number == PHASES * 1500 - 1600 => "XGROUP CREATE KEY g 0".into(),
        _ if number > PHASES * 1500 - 1600 && rng.u8(..4) == 0 => {
            "XREADGROUP GROUP g c COUNT 2 STREAMS KEY >".into()
        }
        0..50 => format!("XADD KEY MAXLEN {most} {number}-0 f {}", text(rng)),
        50..55 => format!("XADD KEY {number}-0 f {}", text(rng)),
        55..58 => format!("XTRIM KEY MINID {}", number.saturating_sub(2 * most)),
        58..60 => format!("XDEL KEY {id}"),
        60..75 => format!("XRANGE KEY {id} + COUNT {}", rng.usize(1..30)),
        75..85 => format!("XREVRANGE KEY {id} - COUNT {}", rng.usize(1..30)),
        85..90 => format!("XREAD COUNT 3 STREAMS KEY {id}"),
        90 => format!("XSETID KEY {near}"),
        91 if rng.u8(..4) == 0 => rarity(rng).into(),
        92 => "XRANGE KEY - +".into(),
        _ => "XLEN KEY".into(),
    }
}

fn on_board(rng: &mut Rng, grows: bool, _: usize) -> String {
    let (rank, score) = (rng.i32(-900..900), rng.u32(..500));
    match rng.u8(..100) {
        0..50 if grows => format!("ZADD KEY {score} {}", text(rng)),
        0..30 => format!("ZPOPMIN KEY {}", rng.usize(1..9)),
        30..60 => format!("ZREM KEY {}", text(rng)),
        60..62 => format!(
            "ZREM KEY {}",
            Vec::from_iter((0..20).map(|_| text(rng))).join(" ")
        ),
        62 => format!("ZREMRANGEBYRANK KEY {rank} {}", rank + 17),
        63..75 => format!("ZRANK KEY {}", text(rng)),
        75..90 => format!("ZRANGE KEY {rank} {} WITHSCORES", rank + 5),
        90 if rng.u8(..4) == 0 => rarity(rng).into(),
        _ => format!("ZCOUNT KEY {score} +inf"),
    }
}

/// The deadlines are in a second tree.
fn on_hash(rng: &mut Rng, grows: bool, _: usize) -> String {
    let (field, fields) = (
        text(rng),
        Vec::from_iter((0..30).map(|_| text(rng))).join(" "),
    );
    match rng.u8(..100) {
        0..50 if grows => format!("HSET KEY {field} v"),
        0..40 => format!("HDEL KEY {fields}"),
        40..65 => format!("HEXPIRE KEY {} FIELDS 1 {field}", 1000 + rng.u32(..1000)),
        65..68 => format!("HEXPIRE KEY 5000 FIELDS 30 {fields}"),
        68..72 => format!("HPERSIST KEY FIELDS 30 {fields}"),
        72..85 => format!("HEXPIRETIME KEY FIELDS 30 {fields}"),
        85 if rng.u8(..4) == 0 => rarity(rng).into(),
        86 => "HGETALL KEY".into(),
        _ => "HLEN KEY".into(),
    }
}

#[test]
fn a_sorted_set_with_tallies_in_its_header_gives_the_answers_of_one_without() {
    compare(on_board);
}

#[test]
fn so_does_a_hash_with_deadlines() {
    compare(on_hash);
}

#[test]
fn a_list_with_ends_gives_the_answers_of_one_without() {
    catching(&[Mutant::SkippedItemsReturn], |_| compare(on_list));
}

#[test]
fn a_stream_with_ends_gives_the_answers_of_one_without() {
    compare(on_stream);
}

#[test]
fn a_queue_appends_under_half_the_entries_and_fewer_bytes() {
    let job = "j".repeat(100);
    for commands in [
        format!("LPUSH KEY {job};RPOP KEY"),
        format!("RPUSH KEY {job};LPOP KEY"),
        format!("XADD KEY * job {job};XTRIM KEY MAXLEN 2000"),
    ] {
        let [old, new] = [false, true].map(|is_new| {
            let (mut rig, (push, pop)) = (rig_with(8 << 20), commands.split_once(';').unwrap());
            is_new.then(|| raise(&mut rig));
            (0..2000).for_each(|_| drop(ask(&mut rig, push)));
            let bytes = rig.saved.len();
            let entries = (0..1000).map(|_| ask(&mut rig, push).1 + ask(&mut rig, pop).1);
            (entries.sum::<u64>(), rig.saved.len() - bytes)
        });
        assert!(2 * new.0 < old.0 && new.1 < old.1, "{old:?} {new:?}");
    }
}
