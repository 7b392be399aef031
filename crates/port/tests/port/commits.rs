//! Requests whose writes take many records (rule: one-record-decides).

use crate::rig::{Rig, START_MS, encode};
use crate::torn::check;
use scatterback_commands::Access;
use scatterback_format::entry::Encoded;
use scatterback_keyspace::captured::CapturedPages;
use scatterback_log::{Kind, entries};
use scatterback_protocol::{Seq, Slot, SlotRange};
use std::collections::BTreeMap;

/// A part then has 4 kB.
const SEGMENT_BYTES: usize = 64 << 10;
const COUNTERS: usize = 1200;
/// It makes, edits, renames and deletes collections, and changes and deletes many keys.
const SCRIPT: &str = "redis.call('COPY', '{t}board', '{t}copy') \
    redis.call('ZREMRANGEBYRANK', '{t}board', 100, 199) \
    redis.call('RENAME', '{t}set', '{t}renamed') redis.call('DEL', '{t}list') \
    redis.call('RPUSH', '{t}queue', 'job') \
    for i = 0, 1199 do redis.call(i % 5 == 0 and 'DEL' or 'INCR', '{t}' .. i) end \
    return redis.call('INCR', '{t}runs')";

fn slot() -> Slot {
    Slot::of(b"t")
}

/// A node that has these records.
fn rig_from(saved: &[u8]) -> Rig {
    let mut rig = Rig::new();
    rig.saved = saved.into();
    rig.recover_with_segments_of(SEGMENT_BYTES);
    rig
}

fn filled() -> Rig {
    let mut rig = rig_from(&[]);
    for at in 0..2000 {
        rig.ask(&format!("ZADD {{t}}board {} m{at}", at * 7 % 100));
    }
    for at in 0..COUNTERS {
        rig.ask(&format!(
            "SADD {{t}}set m{at};RPUSH {{t}}list m{at};SET {{t}}{at} 1 EX 9999"
        ));
    }
    settle(&mut rig);
    rig
}

fn begin(rig: &mut Rig) {
    begin_script(rig, SCRIPT);
}

fn begin_script(rig: &mut Rig, script: &str) {
    let sent_ms = &START_MS.to_string();
    rig.send_bytes(
        1,
        &encode(&["ONCE", "c", "1", "0", sent_ms, "EVAL", script, "1", "{t}"]),
    );
}

/// Lets it finish, tidy up and sweep.
fn settle(rig: &mut Rig) {
    loop {
        let has_more = rig.host.log.maintain(rig.clock.wall_ms, true);
        rig.wait_ms(10);
        if rig.save() == 0 && !has_more && rig.host.log.orphan_candidates().is_empty() {
            return assert!(!rig.host.log.has_commits(SlotRange::ALL));
        }
    }
}

/// One for each key that the script writes.
fn reads() -> Vec<String> {
    let others = "ZCARD {t}copy;ZRANGE {t}board 0 -1;SCARD {t}set;SCARD {t}renamed;LLEN {t}list;LLEN {t}queue";
    let counters = (0..COUNTERS).map(|at| format!("GET {{t}}{at}"));
    others
        .split(';')
        .map(String::from)
        .chain(counters)
        .collect()
}

/// All that clients can see, in every way that they can.
fn everything(rig: &mut Rig) -> String {
    let mut names = Vec::from_iter(rig.ask("KEYS *").split(' ').map(String::from));
    names.sort();
    let replies = rig.ask(&(reads().join(";") + ";DBSIZE;GET {t}runs;EXPIRETIME {t}1"));
    let first = rig.host.log.begin_capture(slot(), START_MS);
    format!(
        "{replies} {names:?} {:?}",
        finish_capture(rig, first.unwrap().0)
    )
}

fn finish_capture(
    rig: &mut Rig,
    mut step: scatterback_log::CaptureStep,
) -> BTreeMap<Vec<u8>, String> {
    let mut bytes = std::mem::take(&mut step.entries);
    while let Some(cursor) = step.next {
        step = (rig.host.log.continue_capture(slot(), cursor, START_MS)).unwrap();
        bytes.extend(&step.entries);
    }
    assert!(entries(&bytes).all(|it| Encoded::checked(it.unwrap().bytes).is_ok()));
    let cut = scatterback_log::Cut::default();
    let mut patch = cut.patch(slot());
    let all = patch.apply(&bytes).flatten();
    let (keys, hidden): (Vec<_>, Vec<_>) = all.partition(|it| it.kind.is_key());
    let mut pages = CapturedPages::default();
    hidden.into_iter().for_each(|it| pages.add(it));
    let describe = |it| format!("{:?}", pages.contents(it).unwrap());
    keys.into_iter()
        .map(|it| (it.key.to_vec(), describe(it)))
        .collect()
}

fn hidden_entries(rig: &Rig) -> [usize; 4] {
    [Kind::Page, Kind::Anchor, Kind::Intent, Kind::Decision].map(|it| rig.count(it))
}

/// Where each record ends that lies after `start`.
fn record_ends(saved: &[u8], start: usize) -> Vec<usize> {
    let mut end = start;
    let ends = entries(&saved[start..]).filter_map(|it| {
        let entry = Encoded::parse(it.unwrap().bytes).unwrap();
        end += entry.len();
        entry.ends_record().then_some(end)
    });
    ends.collect()
}

#[test]
fn a_crash_after_any_record_leaves_the_request_whole_or_undone_and_no_garbage() {
    let rig = &mut filled();
    let (before, start) = ((everything(rig), hidden_entries(rig)), rig.saved.len());
    begin(rig);
    while rig.read(1).is_empty() {
        assert!(rig.host.log.unsaved_bytes() < SEGMENT_BYTES * 3 / 4);
        assert!(rig.save_one_record());
    }
    let answered = rig.saved.len();
    settle(rig);
    let (after, ends) = (
        (everything(rig), hidden_entries(rig)),
        record_ends(&rig.saved, start),
    );
    assert!(ends.len() > 80 && before != after && after.1[2..] == [0, 0]);
    for end in ends {
        let (heir, wanted) = (
            &mut rig_from(&rig.saved[..end]),
            if end < answered { &before } else { &after },
        );
        assert!(everything(heir) == wanted.0, "{end}");
        // Every other time, the request is repeated while the intents of its first run are there.
        if end % 2 == 0 {
            settle(heir);
            assert!((everything(heir), hidden_entries(heir)) == *wanted, "{end}");
        }
        begin(heir);
        settle(heir);
        assert_eq!(heir.read(1), ":1");
        assert!((everything(heir), hidden_entries(heir)) == after, "{end}");
    }
}

#[test]
fn a_capture_that_begins_amid_a_commit_shows_none_of_it() {
    let rig = &mut filled();
    let first = rig.host.log.begin_capture(slot(), START_MS).unwrap().0;
    let before = finish_capture(rig, first);
    begin(rig);
    while rig.count(Kind::Intent) < 500 {
        assert!(rig.save_one_record());
    }
    assert_eq!(rig.count(Kind::Decision), 0);
    let first = rig.host.log.begin_capture(slot(), START_MS).unwrap().0;
    settle(rig);
    assert_eq!(rig.read(1), ":1");
    assert!(finish_capture(rig, first) == before);
}

#[test]
fn a_staged_key_breaks_a_watch_and_wakes_a_pop_only_when_it_is_decided() {
    let rig = &mut filled();
    begin(rig);
    while rig.host.log.get(slot(), b"{t}1").unwrap().kind != Kind::Intent {
        assert!(rig.save_one_record());
    }
    rig.send(2, "WATCH {t}1;GET {t}1");
    rig.send(3, "BLPOP {t}queue 0");
    rig.save();
    rig.send(2, "MULTI;SET {t}1 lost;EXEC");
    rig.save();
    assert_eq!(rig.read(2), "+OK $1 1 +OK +QUEUED *-1");
    assert_eq!(rig.read(3), "*2 $8 {t}queue $3 job");

    rig.send(2, "WATCH {t}2");
    settle(rig);
    rig.send(2, "MULTI;INCR {t}2;EXEC");
    rig.save();
    assert_eq!(rig.read(2), "+OK +OK +QUEUED *1 :3");
}

#[test]
fn a_commit_that_runs_out_of_memory_at_any_point_has_no_effect_and_gives_it_all_back() {
    let (base, mut refusals) = (filled(), 0);
    // Its counters grow, since a part that adds no data needs no room.
    let script = SCRIPT.replace(" end ", " redis.call('APPEND', '{t}' .. i, 'more') end ");
    for room in (0..).step_by(20_000) {
        let rig = &mut rig_from(&base.saved);
        let (before, used) = (everything(rig), rig.host.log.data_and_room_bytes().0);
        rig.host.log.set_growth_limit(Some(used as u64 + room));
        begin_script(rig, &script);
        settle(rig);
        match rig.read(1) {
            reply if reply.starts_with("-OOM") => refusals += 1,
            reply => return assert!(reply == ":1" && refusals > 5, "{reply}"),
        }
        assert!(everything(rig) == before);
        assert_eq!(rig.host.log.data_and_room_bytes().0, used);
    }
}

#[test]
fn a_new_owner_fetches_a_decision_only_for_a_key_that_is_in_an_intent() {
    let rig = &mut filled();
    rig.ask("SET {t}other 1");
    begin(rig);
    rig.save();
    let all =
        Vec::from_iter(entries(&rig.saved).map(|it| Encoded::parse(it.unwrap().bytes).unwrap()));
    let heir = &mut rig_from(&[]);
    let mut progress = 0;
    for (read, reply, fetches) in [
        ("GET {t}other", "$1 1", 1),
        ("GET {t}1", "$1 2", 2),
        ("GET {t}2", "$1 2", 1),
    ] {
        let mut fetched = 0;
        heir.host.access = Access::Wait;
        heir.send(0, read);
        loop {
            progress += 1;
            let (final_above, blocked) = (Seq(u64::MAX), None);
            heir.host.access = Access::Restoring {
                final_above,
                progress,
                blocked,
            };
            heir.serve();
            let Some(key) = heir.host.fetches.pop_first() else {
                break;
            };
            let entry = all.iter().copied().rfind(|it| it.key() == key);
            heir.host.log.settle(slot(), &key, entry);
            fetched += 1;
        }
        assert_eq!((&*heir.read(0), fetched), (reply, fetches));
    }
}

#[test]
fn no_accepted_loss_lets_keys_from_before_and_after_a_commit_be_served_together() {
    let rig = &mut filled();
    let read_all = |rig: &mut Rig| Vec::from_iter(reads().iter().map(|it| rig.ask(it)));
    let (before, start) = (read_all(rig), rig.saved.len());
    begin(rig);
    settle(rig);
    let (after, ends) = (read_all(rig), record_ends(&rig.saved, start));
    let (mut random, mut withheld) = (fastrand::Rng::with_seed(1), 0);
    for _ in 0..60 {
        let mut cuts = [(); 3].map(|()| *random.choice(&ends).unwrap());
        cuts.sort();
        let heir = &mut rig_from(&[&rig.saved[..cuts[0]], &rig.saved[cuts[1]..cuts[2]]].concat());
        check(heir);
        assert_eq!(heir.count(Kind::Intent), 0);
        let found = read_all(heir);
        // A key that is missing may simply have been lost.
        let shows = |version: &[String]| {
            (found.iter().zip(version)).any(|(a, b)| a == b && !matches!(&**a, "$-1" | ":0"))
        };
        assert!(!(shows(&before) && shows(&after)), "{cuts:?}");
        withheld += usize::from(found.iter().any(|it| it.starts_with("-TORN")));
    }
    assert!(withheld > 20);
}

#[test]
fn a_large_trim_is_made_at_the_limit_on_growth() {
    let mut rig = Rig::new();
    rig.recover_with_segments_of(64 << 10);
    for batch in 0..40 {
        let pairs =
            (batch * 500..(batch + 1) * 500).map(|it| format!(" {it} {}", it * 7919 % 20_011));
        assert_eq!(
            rig.ask_patiently(&format!("ZADD z{}", String::from_iter(pairs))),
            ":500"
        );
    }
    let grown = rig.host.log.grown_bytes();
    rig.host.log.set_grown_bytes_max(grown);
    assert_eq!(rig.ask_patiently("ZREMRANGEBYRANK z 0 1999"), ":2000");
}
