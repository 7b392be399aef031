//! Strings that are cut into chunks, against strings of one entry.

use crate::rig::{Rig, encode};
use crate::torn::is_found_sound;
use fastrand::Rng;
use scatterback_log::Kind;
use scatterback_protocol::FeatureLevel;
use scatterback_protocol::machine::{ClientId, ClientPort};

/// `K` is a key, `V` a value, `O` an offset, `I` an index, `B` a bit's offset, and `F` 0 or 1.
const COMMANDS: &str = "SET K V;SET K V KEEPTTL GET;APPEND K V;APPEND K V;SETRANGE K O V;\
    SETRANGE K O V;SETBIT K B F;SETBIT K B F;GET K;MGET K K;GETRANGE K I I;STRLEN K;GETBIT K B;\
    BITCOUNT K;BITCOUNT K I I;BITCOUNT K B B BIT;BITPOS K F;BITPOS K F I;BITPOS K F B B BIT;\
    BITFIELD K SET i64 B I GET u13 B INCRBY u9 B I;BITFIELD_RO K GET i64 B GET u63 B;\
    BITOP XOR K K K;BITOP AND K K K;BITOP NOT K K;COPY K K REPLACE;RENAME K K;GETDEL K;TYPE K;\
    GETEX K EX 999;PERSIST K;TTL K;DUMP K;INCR K;LLEN K;MSET K V K V;SET K V IFEQ V;DELIFEQ K V";

fn rig_at(level: FeatureLevel, segment_bytes: usize) -> Rig {
    let mut rig = Rig::new();
    rig.host.map.as_mut().unwrap().feature_level = level;
    rig.recover_with_segments_of(segment_bytes);
    rig
}

fn ask(rig: &mut Rig, words: &[impl AsRef<[u8]>]) -> Vec<u8> {
    rig.send_bytes(0, &encode(words));
    rig.save();
    let reply = rig.clients.output(ClientId(0)).to_vec();
    rig.discard_output(0);
    reply
}

fn fill_in(word: &str, rng: &mut Rng) -> Vec<u8> {
    // Most places are close to the end of a chunk.
    let place =
        (rng.usize(..12) * 2048 + [0, 0, 0, 700][rng.usize(..4)]).saturating_sub(rng.usize(..3));
    match word {
        "K" => format!("{{t}}{}", rng.u8(..3)),
        "O" => place.to_string(),
        "I" => (place as i64 * [1, -1][rng.usize(..2)]).to_string(),
        "B" => (8 * place + rng.usize(..24)).to_string(),
        "F" => rng.u8(..2).to_string(),
        "V" => {
            let (length, range) = (
                [0, 1, 5, place, place][rng.usize(..5)],
                [0..=0, 255..=255, 0..=1][rng.usize(..3)].clone(),
            );
            return (0..length).map(|_| rng.u8(range.clone())).collect();
        }
        _ => word.into(),
    }
    .into_bytes()
}

#[test]
fn a_string_in_chunks_answers_every_command_as_one_entry_would() {
    let (commands, mut chunked_steps) = (Vec::from_iter(COMMANDS.split(';')), 0);
    for (seed, segment_bytes) in [(1, 32 << 10), (2, 8 << 20)] {
        let (mut rng, mut whole) = (
            Rng::with_seed(seed),
            rig_at(FeatureLevel::RELEASE_0_2, 8 << 20),
        );
        let mut rig = rig_at(FeatureLevel::RELEASE_0_3, segment_bytes);
        for step in 0..6000 {
            let command = rng.choice(&commands).unwrap();
            let words = Vec::from_iter(command.split(' ').map(|it| fill_in(it, &mut rng)));
            assert!(
                ask(&mut rig, &words) == ask(&mut whole, &words),
                "{step}: {command}"
            );
            if step % 500 == 499 {
                rig.recover_with_segments_of(segment_bytes);
                chunked_steps += rig.count(Kind::Root);
            }
        }
        assert_eq!(whole.count(Kind::Root) + whole.count(Kind::Collection), 0);
        rig.ask("DEL {t}0 {t}1 {t}2");
        rig.wait_ms(5000);
        assert_eq!([Kind::Anchor, Kind::Page].map(|it| rig.count(it)), [0, 0]);
    }
    assert!(chunked_steps > 10);
}

#[test]
fn a_command_on_part_of_the_longest_string_costs_only_that_part() {
    let rig = &mut rig_at(FeatureLevel::RELEASE_0_3, 8 << 20);
    for _ in 0..64 {
        ask(rig, &[&b"APPEND"[..], b"{t}k", &vec![b'a'; 1 << 20]]);
    }
    for (command, reply) in [
        ("SETBIT {t}k 536870910 1", ":0"),
        ("GETBIT {t}k 536870910", ":1"),
        ("SETRANGE {t}k 40000000 bb", ":67108864"),
        ("GETRANGE {t}k 39999999 40000002", "$4 abba"),
        ("BITPOS {t}k 1", ":1"),
        ("EXPIRE {t}k 100", ":1"),
        (
            "APPEND {t}k a",
            "-ERR string exceeds maximum allowed size (67108864 bytes)",
        ),
    ] {
        let (work, saved) = (rig.clients.stats().work, rig.saved.len());
        assert_eq!(rig.ask(command), reply);
        assert!(rig.clients.stats().work - work < 100_000, "{command}");
        assert!(rig.saved.len() - saved < 2500, "{command}");
    }
    assert_eq!(rig.ask("BITCOUNT {t}k"), format!(":{}", (3 << 26) + 1));
    while rig.host.log.maintain(rig.clock.wall_ms, true) || rig.save() > 0 {}
    assert!(is_found_sound(rig));
}

#[test]
fn the_longest_string_is_the_one_that_the_documents_name() {
    let (level, most) = (FeatureLevel::RELEASE_0_3, 64 << 20);
    let (rig, value) = (&mut rig_at(level, 8 << 20), vec![b'v'; most + 1]);
    assert_eq!(ask(rig, &[&b"SET"[..], b"k", &value[..most]]), b"+OK\r\n");
    let refusal = String::from_utf8(ask(rig, &[&b"SET"[..], b"k", &value])).unwrap();
    assert!(refusal.contains(&format!("{most} bytes")), "{refusal}");
    assert!(ask(rig, &["GET", "k"]) == encode(&[&value[..most]])[4..]);
}

#[test]
fn the_zeros_of_a_sparse_bitmap_take_next_to_no_memory() {
    let rig = &mut rig_at(FeatureLevel::RELEASE_0_3, 8 << 20);
    let replies = rig.ask("SETBIT k 40000000 1;STRLEN k;BITPOS k 1;BITCOUNT k");
    assert_eq!(replies, ":0 :5000001 :40000000 :1");
    assert!(rig.saved.len() < 10_000);
}
