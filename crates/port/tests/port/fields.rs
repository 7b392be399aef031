//! Fields of hashes that expire. The sweeper goes by the monotonic clock, so a test that moves only the
//! wall clock leaves expired fields unreclaimed.

use crate::rig::{Rig, START_MS, catching, encode};
use crate::torn::is_found_sound;
use fastrand::Rng;
use scatterback_log::Kind;
use scatterback_probes::Mutant;
use std::collections::BTreeMap;
use std::ops::Range;

/// A value and its deadline.
type Field = (u64, Option<u64>);

fn ask(rig: &mut Rig, command: &str) -> String {
    rig.send_bytes(0, &encode(&Vec::from_iter(command.split(' '))));
    rig.save();
    rig.read(0)
}

fn fill(rig: &mut Rig, key: &str, option: &str, numbers: Range<usize>) {
    for batch in Vec::from_iter(numbers).chunks(1000) {
        let pairs = String::from_iter(batch.iter().map(|it| format!(" f{it} v")));
        let command = format!("HSETEX {key} {option} FIELDS {}{pairs}", batch.len());
        assert_eq!(ask(rig, &command), ":1");
    }
}

/// Gives the key what a copy of it by way of `DUMP` would have.
fn restore(rig: &mut Rig) {
    use scatterback_protocol::machine::{ClientId, ClientPort};
    rig.send(0, "DUMP {t}h");
    rig.save();
    let reply = rig.clients.output(ClientId(0)).to_vec();
    rig.discard_output(0);
    let start = reply.iter().position(|&it| it == b'\n').unwrap() + 1;
    if let Some(payload) = reply.get(start..reply.len() - 2) {
        rig.send_bytes(
            0,
            &encode(&[b"RESTORE", &b"{t}h"[..], b"0", payload, b"REPLACE"]),
        );
        rig.save();
        assert_eq!(rig.read(0), "+OK");
    }
}

#[test]
fn a_hash_of_any_size_shows_exactly_the_fields_that_have_not_expired() {
    let mut backlogs = 0;
    for seed in 0..12 {
        let (mut rig, mut rng) = (Rig::new(), Rng::with_seed(seed));
        let (mut model, range) = (BTreeMap::new(), [8, 150, 1500][seed as usize % 3]);
        assert!(is_found_sound(&mut rig));
        for step in 0..400 {
            rig.clock.wall_ms += [0, 0, 0, 1, 5, 40][rng.usize(..6)];
            let now = rig.clock.wall_ms;
            model.retain(|_, (_, at): &mut Field| at.is_none_or(|it| it > now));
            let count = [1, 1, 3, range / 2][rng.usize(..4)];
            let names = Vec::from_iter((0..count).map(|_| format!("field-{}", rng.usize(..range))));
            let (at, fields) = (
                now + rng.u64(..60),
                format!("FIELDS {count} {}", names.join(" ")),
            );
            let pairs = format!("{} {step}", names.join(&format!(" {step} ")));
            let mut each = |code: &dyn Fn(&mut Field) -> i64| {
                let mut reply = format!("*{count}");
                for name in &names {
                    let code = model.get_mut(name).map_or(-2, code);
                    model.retain(|it, _| code != 2 || it != name);
                    reply += &format!(" :{code}");
                }
                reply
            };
            let (command, expected) = match rng.u8(..12) {
                0 | 1 => (
                    format!("HPEXPIREAT {{t}}h {at} {fields}"),
                    each(&|it| 1 + i64::from(*it.1.insert(at) == now)),
                ),
                2 => (
                    format!("HPERSIST {{t}}h {fields}"),
                    each(&|it| it.1.take().map_or(-1, |_| 1)),
                ),
                3 => (
                    format!("HPEXPIRETIME {{t}}h {fields}"),
                    each(&|it| it.1.map_or(-1, |at| at as i64)),
                ),
                4 => {
                    let removed = names.iter().filter_map(|it| model.remove(it)).count();
                    (
                        format!("HDEL {{t}}h {}", names.join(" ")),
                        format!(":{removed}"),
                    )
                }
                5 if seed % 2 == 0 => {
                    let is_new =
                        |it: &&String| model.insert(it.to_string(), (step, None)).is_none();
                    (
                        format!("HSET {{t}}h {pairs}"),
                        format!(":{}", names.iter().filter(is_new).count()),
                    )
                }
                6 => {
                    let field = model.entry(names[0].clone()).or_default();
                    field.0 += 1;
                    (
                        format!("HINCRBY {{t}}h {} 1", names[0]),
                        format!(":{}", field.0),
                    )
                }
                7 if seed % 2 == 0 => {
                    names
                        .iter()
                        .for_each(|it| model.entry(it.clone()).or_default().0 = step);
                    (
                        format!("HSETEX {{t}}h KEEPTTL FIELDS {count} {pairs}"),
                        ":1".into(),
                    )
                }
                _ => {
                    model.extend(names.iter().map(|it| (it.clone(), (step, Some(at)))));
                    model.retain(|_, it| it.1 != Some(now));
                    (
                        format!("HSETEX {{t}}h PXAT {at} FIELDS {count} {pairs}"),
                        ":1".into(),
                    )
                }
            };
            assert_eq!(
                ask(&mut rig, &command),
                expected,
                "{seed}, {step}: {command}"
            );
            backlogs += usize::from(rig.host.log.first_expiry_ms(&Default::default()) <= now);
            match rng.u8(..40) {
                0 => _ = rig.ask("COPY {t}h {t}copy; RENAME {t}copy {t}h"),
                1 => restore(&mut rig),
                2 => rig.clock.now = rig.clock.now + std::time::Duration::from_millis(5),
                _ => {}
            }
            let exists = u8::from(!model.is_empty());
            assert_eq!(
                rig.ask("EXISTS {t}h; HLEN {t}h"),
                format!(":{exists} :{}", model.len())
            );
            let read = match rng.u8(..20) {
                0 => "HRANDFIELD {t}h 9999 WITHVALUES",
                1..5 => "HSCAN {t}h 0 COUNT 9999",
                _ => "HGETALL {t}h",
            };
            let mut found = BTreeMap::new();
            let mut cursor = "0".to_owned();
            loop {
                let reply = rig.ask(&read.replace(" 0 ", &format!(" {cursor} ")));
                let words = Vec::from_iter(reply.split(' '));
                let pairs = words.windows(3).filter(|it| it[0].starts_with("field"));
                found.extend(pairs.map(|it| (it[0].to_owned(), it[2].parse::<u64>().unwrap())));
                if !read.starts_with("HSCAN") || words[2] == "0" {
                    break;
                }
                cursor = words[2].to_owned();
            }
            let values = model.iter().map(|(name, it)| (name.clone(), it.0));
            assert_eq!(found, values.collect(), "{seed}, {step}: {read}");
            assert!(is_found_sound(&mut rig), "{seed}, {step}");
            rig.saved.clear();
        }
    }
    assert!(backlogs > 200, "{backlogs}");
}

#[test]
fn an_expiry_is_shown_only_once_it_is_saved_and_a_slower_clock_does_not_undo_it() {
    catching(&[Mutant::ExpiryWithoutWrite], |mut rig| {
        fill(&mut rig, "first", "PX 1", 0..1);
        for (key, count) in [("small", 3), ("large", 5000)] {
            fill(&mut rig, key, "PX 100", 0..count);
            rig.ask(&format!("HSET {key} stays v"));
        }
        // The sweeper rests after this turn.
        rig.clock.wall_ms += 1;
        rig.ask("PING");
        rig.clock.wall_ms += 99;
        for key in ["small", "large"] {
            rig.send(0, &format!("HGET {key} f1"));
            assert_eq!(rig.read(0), "");
            // The entry's list of recent writes comes on top.
            let appended = rig.save();
            let entry = rig.host.log.get(
                scatterback_protocol::Slot::of(key.as_bytes()),
                key.as_bytes(),
            );
            assert!(appended < 100 + entry.unwrap().dates.fields.len() + 3);
            assert_eq!(rig.read(0), "$-1");
        }
        rig.recover();
        rig.clock.wall_ms = START_MS;
        for key in ["small", "large"] {
            assert_eq!(rig.ask(&format!("HLEN {key}; HGET {key} f2")), ":1 $-1");
            let again = format!("HSETEX {key} PX 5 FIELDS 1 f2 w; HPTTL {key} FIELDS 2 f1 f2");
            assert_eq!(rig.ask(&again), ":1 *2 :-2 :5");
        }
    });
}

#[test]
fn fields_that_nobody_reads_are_reclaimed_also_after_a_recovery() {
    let mut rig = Rig::new();
    for (key, count) in [("small", 3), ("large", 20_000)] {
        fill(&mut rig, key, "PX 100", 0..count);
        fill(&mut rig, &format!("all-{key}"), "PX 200", 0..count);
        rig.ask(&format!("HSET {key} stays v"));
    }
    rig.recover();
    assert!(rig.ask("INFO").contains("keys_with_volatile_items=4"));
    for _ in 0..2000 {
        rig.wait_ms(1);
        rig.save();
    }
    let kinds = [Kind::Collection, Kind::Root, Kind::Page];
    assert_eq!(kinds.map(|it| rig.count(it)), [2, 0, 0]);
    let info = rig.ask("INFO");
    assert!(
        info.contains("expired_fields:40006 ") && info.contains("volatile_items=0"),
        "{info}"
    );
}

#[test]
fn a_large_hash_gets_its_first_deadline_without_being_rewritten_and_loses_it_without_a_trace() {
    let mut rig = Rig::new();
    fill(&mut rig, "h", "KEEPTTL", 0..20_000);
    rig.wait_ms(1000);
    rig.save();
    let pages = rig.count(Kind::Page);
    rig.send(0, "HEXPIRE h 10 FIELDS 1 f7");
    assert!(rig.save() < 200);
    assert_eq!(rig.ask("HPERSIST h FIELDS 1 f7"), "*1 :1 *1 :1");
    assert_eq!(rig.count(Kind::Page), pages);
}

#[test]
fn a_field_that_expires_fails_the_transaction_that_watches_its_hash() {
    let mut rig = Rig::new();
    rig.ask("HSET h stays v; HSETEX h PX 100 FIELDS 1 f v; WATCH h");
    rig.clock.wall_ms += 100;
    assert_eq!(rig.ask("MULTI; HLEN h; EXEC"), "+OK +QUEUED *-1");
}

#[test]
fn setting_a_fields_deadline_to_what_it_is_breaks_a_watch() {
    for fields in [1, 1000] {
        let mut rig = Rig::new();
        rig.ask(&(0..fields).fold("HSET h".to_owned(), |all, it| format!("{all} f{it} v")));
        for (command, reply) in [
            ("HPEXPIREAT h 4000000000000 FIELDS 1 f0", "*1 :1 +OK *-1"),
            ("HPEXPIREAT h 4000000000000 FIELDS 1 f0", "*1 :1 +OK *-1"),
            ("HGETEX h PXAT 4000000000000 FIELDS 1 f0", "*1 $1 v +OK *-1"),
            ("HPEXPIREAT h 4000000000000 NX FIELDS 1 f0", "*1 :0 +OK *0"),
            ("HPEXPIREAT h 4000000000000 FIELDS 1 none", "*1 :-2 +OK *0"),
        ] {
            let replies = rig.ask(&format!("WATCH h;{command};MULTI;EXEC"));
            assert_eq!(replies, format!("+OK {reply}"), "{command}");
        }
    }
}

/// Each field's end by the steady time if it has a lifetime, or else its date.
#[test]
fn lifetimes_and_dates_in_one_hash_pass_independently_while_the_date_steps() {
    const NEVER: u64 = i64::MAX as u64;
    for seed in 0..18 {
        let (mut rig, mut rng) = (Rig::new(), Rng::with_seed(seed));
        let mut model = BTreeMap::<String, (bool, u64)>::new();
        let (range, mut lead) = ([8, 150, 1500][seed as usize % 3], 0);
        assert!(is_found_sound(&mut rig));
        for step in 0..300 {
            rig.clock.wall_ms += [0, 0, 0, 1, 5, 40][rng.usize(..6)];
            if rng.u8(..10) == 0 {
                lead = rng.i64(-60..60);
                rig.host.map.as_mut().unwrap().calendar.lead_ms = lead;
            }
            let now = [
                rig.clock.wall_ms,
                rig.clock.wall_ms.saturating_add_signed(lead),
            ];
            model.retain(|_, (is_date, at)| *at > now[usize::from(*is_date)]);
            let count = [1, 1, 3, range / 2][rng.usize(..4)];
            let names = Vec::from_iter((0..count).map(|_| format!("f{}", rng.usize(..range))));
            let life = rng.u64(1..200);
            let (option, end) = match rng.u8(..12) {
                0 if seed % 2 == 0 => (format!("PXAT {NEVER}"), Some((true, NEVER))),
                0..5 => (format!("PX {life}"), Some((false, now[0] + life))),
                5..10 => (
                    format!("PXAT {}", now[1] + life),
                    Some((true, now[1] + life)),
                ),
                _ => (String::new(), None),
            };
            if let Some(end) = end {
                let pairs = names.join(" v ");
                let command = format!("HSETEX {{t}}h {option} FIELDS {count} {pairs} v");
                assert_eq!(ask(&mut rig, &command), ":1");
                model.extend(names.into_iter().map(|it| (it, end)));
            } else {
                let removed = names.iter().filter_map(|it| model.remove(it)).count();
                let command = format!("HDEL {{t}}h {}", names.join(" "));
                assert_eq!(ask(&mut rig, &command), format!(":{removed}"));
            }
            if rng.u8(..20) == 0 {
                rig.clock.now = rig.clock.now + std::time::Duration::from_millis(50);
            }
            let counts = format!(":{} :{}", u8::from(!model.is_empty()), model.len());
            assert_eq!(rig.ask("EXISTS {t}h; HLEN {t}h"), counts, "{seed}, {step}");
            let name = format!("f{}", rng.usize(..range));
            let date = model
                .get(&name)
                .map_or(-2, |&(is_date, at)| at as i64 + lead * i64::from(!is_date));
            let asked = ask(&mut rig, &format!("HPEXPIRETIME {{t}}h FIELDS 1 {name}"));
            assert_eq!(asked, format!("*1 :{date}"), "{seed}, {step}");
        }
        assert!(is_found_sound(&mut rig));
    }
}
