//! The container under all collections, against plain models. What commands answer in unusual
//! cases is compared with Valkey elsewhere.

use crate::rig::{Rig, encode};
use fastrand::Rng;
use scatterback_commands::{Access, Writes};
use scatterback_format::entry::Encoded;
use scatterback_log::{Config, Kind, Log, SlotState, hidden_tag};
use scatterback_protocol::{AssignmentId, Seq, Slot, SlotRange};
use std::collections::{BTreeMap, BTreeSet};

/// With small segments pages are small too, so a few thousand items make a deep tree.
fn rig_with(segment_bytes: usize, memory_bytes: usize) -> Rig {
    let mut rig = Rig::new();
    *rig.host.log = Log::new(Config {
        memory_bytes,
        segment_bytes,
        hash_seed: [1, 2],
    });
    let log = &mut rig.host.log;
    log.adopt(SlotRange::ALL, AssignmentId(1), SlotState::Owned);
    rig
}

/// The strings and integers of the reply, without its structure.
fn ask(rig: &mut Rig, command: &str) -> Vec<String> {
    rig.send_bytes(0, &encode(&command.split(' ').collect::<Vec<_>>()));
    rig.save();
    let reply = rig.read(0);
    assert!(!reply.starts_with('-'), "{command:.80}: {reply}");
    let words = reply.split(' ').filter(|it| !it.starts_with(['*', '$']));
    words
        .map(|it| it.trim_start_matches(':').to_owned())
        .collect()
}

fn count(rig: &mut Rig, command: &str) -> usize {
    ask(rig, command)[0].parse().unwrap()
}

/// Runs `step` while a collection grows and shrinks, twice and with a crash between, and checks
/// that no page is left in the end.
fn exercise<Model: Default>(step: fn(&mut Rig, &mut Model, &mut Rng, bool)) {
    for (seed, segment_bytes) in [(1, 16 << 10), (2, 8 << 20)] {
        let mut rig = rig_with(segment_bytes, 256 << 20);
        let (mut model, mut rng) = (Model::default(), Rng::with_seed(seed));
        for phase in 0..4 {
            (0..2500).for_each(|_| step(&mut rig, &mut model, &mut rng, phase % 2 == 0));
            assert!(phase % 2 == 1 || rig.count(Kind::Page) > 20);
            if phase == 2 {
                rig.recover();
            }
        }
        rig.ask("DEL k");
        rig.wait_ms(1000);
        assert_eq!([Kind::Anchor, Kind::Page].map(|it| rig.count(it)), [0, 0]);
    }
}

/// Mostly short, and now and then larger than a page, or alike for long.
fn name(rng: &mut Rng, numbers: u32) -> String {
    let number = rng.u32(..numbers);
    let width = match number % 97 {
        0 => 300,
        1..9 => 30,
        _ => 0,
    };
    format!("m{number:0width$}")
}

/// A few ranks of `len`, most often at an end.
fn some_ranks(rng: &mut Rng, len: usize, most: usize) -> (usize, usize) {
    let count = rng.usize(..most);
    let starts = [0, len.saturating_sub(count + 1), rng.usize(..=len)];
    let first = rng.choice(starts).unwrap();
    (first, first + count)
}

fn clamp((first, last): (usize, usize), len: usize) -> std::ops::Range<usize> {
    first.min(len)..(last + 1).min(len)
}

#[test]
fn a_sorted_set_agrees_with_a_sorted_vector() {
    exercise(|rig, model: &mut Vec<(i64, String)>, rng, grows| {
        // Many members share a score, so that boundaries need their names.
        let score = |rng: &mut Rng| rng.i64(-40..40) * rng.choice([1, 1, 997]).unwrap();
        let (first, last) = some_ranks(rng, model.len(), if grows { 3 } else { 12 });
        let ranks = clamp((first, last), model.len());
        match rng.u8(..10) {
            0..5 => {
                let (mut command, before) = ("ZADD k".to_owned(), model.len());
                for _ in 0..if grows { rng.usize(1..7) } else { 1 } {
                    let member = (score(rng), name(rng, 8000));
                    command += &format!(" {} {}", member.0, member.1);
                    model.retain(|it| it.1 != member.1);
                    model.insert(model.binary_search(&member).unwrap_err(), member);
                }
                assert_eq!(count(rig, &command), model.len() - before);
            }
            5 if !ranks.is_empty() => {
                let names: Vec<_> = model.drain(ranks).map(|it| it.1).collect();
                assert_eq!(
                    count(rig, &format!("ZREM k {}", names.join(" "))),
                    names.len()
                );
            }
            6 | 7 => {
                let removed = count(rig, &format!("ZREMRANGEBYRANK k {first} {last}"));
                assert_eq!(removed, model.drain(ranks).len());
            }
            8 if !ranks.is_empty() => {
                let (score, name) = &model[first];
                let answer = ask(rig, &format!("ZRANK k {name} WITHSCORE"));
                assert_eq!(answer, [first.to_string(), score.to_string()]);
                let lower = model.partition_point(|it| it.0 < *score);
                assert_eq!(count(rig, &format!("ZCOUNT k -inf ({score}")), lower);
            }
            _ => {
                let names: Vec<_> = model.iter().map(|it| it.1.as_str()).collect();
                assert_eq!(ask(rig, "ZRANGE k 0 -1"), names);
            }
        }
    });
}

#[test]
fn batches_of_changes_keep_a_sorted_set_right_and_its_pages_filled() {
    let (mut rig, mut rng) = (rig_with(8 << 20, 256 << 20), Rng::with_seed(1));
    let mut model = BTreeMap::new();
    for step in 0..900 {
        let size = rng.usize(16..300);
        let ranked = |model: &BTreeMap<String, u32>| {
            let pairs = BTreeSet::from_iter(model.iter().map(|(name, &score)| (score, name)));
            Vec::from_iter(pairs.into_iter().map(|it| it.1.clone()))
        };
        let names = Vec::from_iter((0..size).map(|_| name(&mut rng, 30_000)));
        let before = model.len();
        let command = match rng.u8(..if step < 400 { 8 } else { 2 }) {
            0 => {
                names.iter().for_each(|name| _ = model.remove(name));
                format!("ZREM k {}", names.join(" "))
            }
            1 => {
                let (first, last) = some_ranks(&mut rng, before, size);
                let doomed = &ranked(&model)[clamp((first, last), before)];
                doomed.iter().for_each(|name| _ = model.remove(name));
                format!("ZREMRANGEBYRANK k {first} {last}")
            }
            sort => names
                .into_iter()
                .fold("ZADD k".into(), |command: String, name| {
                    let score = if sort == 2 { step } else { rng.u32(..200) };
                    model.insert(name.clone(), score);
                    format!("{command} {score} {name}")
                }),
        };
        assert_eq!(count(&mut rig, &command), before.abs_diff(model.len()));
        if step % 50 == 49 {
            let names = ranked(&model);
            assert_eq!(ask(&mut rig, "ZRANGE k 0 -1"), names);
            for (rank, name) in names.iter().enumerate().step_by(97) {
                assert_eq!(count(&mut rig, &format!("ZRANK k {name}")), rank);
            }
            // The pages of a set that was built anew are freed beside clients only as time passes.
            rig.wait_ms(100);
            assert!(rig.count(Kind::Page) < 100 + names.len() / 2);
        }
    }
}

#[test]
fn a_list_agrees_with_a_vector() {
    exercise(|rig, model: &mut Vec<String>, rng, grows| {
        let (first, last) = some_ranks(rng, model.len(), if grows { 4 } else { 40 });
        let new: Vec<_> = (0..rng.usize(1..if grows { 30 } else { 3 }))
            .map(|_| name(rng, 2000))
            .collect();
        let (taken, pivot) = (
            (last - first).min(model.len()),
            model.iter().position(|it| *it == new[0]),
        );
        match rng.u8(..10) {
            0 => {
                ask(rig, &format!("LPUSH k {}", new.join(" ")));
                model.splice(0..0, new.into_iter().rev());
            }
            1 => {
                ask(rig, &format!("RPUSH k {}", new.join(" ")));
                model.extend(new);
            }
            2 => assert!(
                model
                    .drain(..taken)
                    .eq(ask(rig, &format!("LPOP k {taken}")))
            ),
            3 => assert!(
                model
                    .drain(model.len() - taken..)
                    .rev()
                    .eq(ask(rig, &format!("RPOP k {taken}")))
            ),
            4 if first < model.len() => {
                ask(rig, &format!("LSET k {first} {}", new[0]));
                model[first].clone_from(&new[0]);
            }
            5 if pivot.is_some() => {
                ask(rig, &format!("LINSERT k AFTER {} x", new[0]));
                model.insert(pivot.unwrap() + 1, "x".into());
            }
            6 => {
                let removed = count(rig, &format!("LREM k 0 {}", new[0]));
                assert_eq!(removed, model.extract_if(.., |it| *it == new[0]).count());
            }
            7 => assert_eq!(ask(rig, "LRANGE k 0 -1"), *model),
            _ => assert_eq!(
                ask(rig, &format!("LRANGE k {first} {last}")),
                model[clamp((first, last), model.len())]
            ),
        }
        assert_eq!(count(rig, "LLEN k"), model.len());
    });
}

#[test]
fn a_set_agrees_with_a_set() {
    exercise(|rig, model: &mut BTreeSet<String>, rng, grows| {
        let names: Vec<_> = (0..rng.usize(1..6)).map(|_| name(rng, 8000)).collect();
        let listed = names.join(" ");
        match rng.u8(..10) {
            0..5 if grows => {
                let added = names.into_iter().filter(|it| model.insert(it.clone()));
                assert_eq!(count(rig, &format!("SADD k {listed}")), added.count());
            }
            0..6 => {
                let wanted = names.len().min(model.len());
                let popped = ask(rig, &format!("SPOP k {}", names.len()));
                assert_eq!(popped.iter().filter(|it| model.remove(*it)).count(), wanted);
            }
            6..9 => {
                let removed = names.iter().filter(|it| model.remove(*it));
                assert_eq!(count(rig, &format!("SREM k {listed}")), removed.count());
            }
            _ => assert_eq!(BTreeSet::from_iter(ask(rig, "SMEMBERS k")), *model),
        }
        assert_eq!(count(rig, "SCARD k"), model.len());
    });
}

#[test]
fn a_stream_agrees_with_a_map() {
    exercise(
        |rig, model: &mut BTreeMap<(u64, u64), String>, rng, grows| {
            let (first, last) = some_ranks(rng, model.len(), 20);
            let chosen: Vec<_> = model.keys().copied().take(last + 1).skip(first).collect();
            let text = |(ms, seq): (u64, u64)| format!("{ms}-{seq}");
            match (rng.u8(..10), &chosen[..]) {
                (0..6, _) if grows => {
                    rig.wait_ms(rng.u64(..8) / 7);
                    let value = name(rng, 1000);
                    let id = ask(rig, &format!("XADD k * f {value}")).remove(0);
                    let id = id
                        .split_once('-')
                        .map(|(ms, seq)| (ms.parse().unwrap(), seq.parse().unwrap()));
                    assert!(model.keys().last() < id.as_ref());
                    model.insert(id.unwrap(), value);
                }
                (0..7, &[.., id]) => {
                    assert_eq!(count(rig, &format!("XDEL k {0} {0}", text(id))), 1);
                    model.remove(&id);
                }
                (7, &[.., id]) if first == 0 && !grows => {
                    let removed = count(rig, &format!("XTRIM k MINID {}", text(id)));
                    assert_eq!(removed, model.extract_if(..id, |_, _| true).count());
                }
                (_, &[low, .., high]) => {
                    let entries = model
                        .range(low..=high)
                        .flat_map(|(&id, it)| [text(id), "f".into(), it.clone()]);
                    assert!(
                        entries.eq(ask(rig, &format!("XRANGE k {} {}", text(low), text(high))))
                    );
                }
                _ => assert_eq!(count(rig, "XLEN k"), model.len()),
            }
        },
    );
}

#[test]
fn a_new_score_on_a_large_board_appends_less_than_1_kb() {
    let (mut rig, mut rng) = (Rig::new(), Rng::with_seed(1));
    let mut appended = [0, 0];
    for (round, bytes) in appended.iter_mut().enumerate() {
        for member in 0..100_000 {
            let member = if round == 0 {
                member
            } else {
                rng.u32(..100_000)
            };
            rig.send(
                0,
                &format!("ZADD board {} player:{member}", rng.u32(..1 << 30)),
            );
            *bytes += rig.save();
            rig.discard_output(0);
            rig.tick();
        }
    }
    assert!(
        appended.iter().all(|bytes| bytes / 100_000 < 1000),
        "{appended:?}"
    );
}

#[test]
fn no_client_can_name_a_page() {
    for slot in SlotRange::ALL.iter() {
        assert_ne!(Slot::of(&hidden_tag(slot)), slot);
    }
}

#[test]
fn items_can_be_removed_although_memory_is_full() {
    let mut rig = Rig::new();
    for member in 0..3000 {
        rig.ask(&format!(
            "ZADD z {member} {member}; RPUSH l {member}; XADD x * f {member}"
        ));
    }
    rig.host.log.set_growth_limit(Some(1000));
    assert!(rig.ask("ZADD z 1 new").starts_with("-OOM"));
    for left in (0..3000).rev() {
        let replies = rig.ask(&format!("ZPOPMIN z; RPOP l; XTRIM x MAXLEN {left}"));
        assert!(!replies.contains("OOM"), "{replies}");
    }
    assert_eq!(rig.ask("EXISTS z; EXISTS l; XLEN x"), ":0 :0 :0");
}

/// The header of each type is the one in docs/internals.md. `%` stands for the bytes that are tried.
#[test]
fn the_largest_elements_are_those_that_the_documents_name() {
    const MOST: usize = 1 << 20;
    let long_name = "n".repeat(1 << 14);
    for (command, header, other_bytes) in [
        ("RPUSH k %", 5, 0),
        ("SADD k %", 5, 0),
        ("HSET k f %", 5, 1),
        (&format!("HSET k {long_name} %"), 7, long_name.len()),
        ("ZADD k 0.1 %", 13, 0),
        ("XADD k * f %", 21 + 4, 1),
        (&format!("XADD k * {long_name} %"), 21 + 6, long_name.len()),
    ] {
        let mut rig = Rig::new();
        let mut send = |bytes: usize, letter: &str| {
            let (head, _) = command.split_once(" %").unwrap();
            let element = letter.repeat(bytes);
            let args: Vec<&str> = head.split(' ').chain([&*element]).collect();
            rig.send_bytes(0, &encode(&args));
            rig.ask("PING")
        };
        let largest = MOST - header - other_bytes;
        // Into a new key, and then beside others.
        for letter in ["a", "b", "c"] {
            let reply = send(largest + 1, letter);
            let is_explained = reply.contains(&format!("{MOST} bytes"))
                && reply.contains("element together with its header");
            assert!(is_explained, "{command:.9}: {reply}");
            let reply = send(largest, letter);
            assert!(!reply.starts_with('-'), "{command:.9}: {reply}");
        }
    }
}

#[test]
fn a_sorted_set_takes_members_that_share_a_score_and_a_huge_prefix() {
    let mut rig = Rig::new();
    for last in 0..4 {
        let member = format!("{}{last}", "m".repeat(400_000));
        rig.send_bytes(0, &encode(&["ZADD", "k", "0", &member]));
        assert_eq!(rig.ask("PING"), ":1 +PONG");
    }
}

/// A branch has room for two such boundaries in the first round, and for one in the second.
#[test]
fn members_with_huge_prefixes_keep_their_order() {
    for (prefix_bytes, count) in [(400_000, 24), (700_000, 8)] {
        let (mut rig, mut rng) = (rig_with(8 << 20, 256 << 20), Rng::with_seed(1));
        let member = |last: usize| format!("{}{last:02}", "m".repeat(prefix_bytes));
        let (mut order, mut held) = (Vec::from_iter(0..count), BTreeSet::new());
        for command in ["ZADD k 0", "ZREM k"] {
            rng.shuffle(&mut order);
            for &last in &order {
                assert_eq!(ask(&mut rig, &format!("{command} {}", member(last))), ["1"]);
                if !held.remove(&last) {
                    held.insert(last);
                }
                if let Some((rank, &last)) = rng.choice(Vec::from_iter(held.iter().enumerate())) {
                    let found = ask(&mut rig, &format!("ZRANK k {}", member(last)));
                    assert_eq!(found, [rank.to_string()]);
                    assert!(ask(&mut rig, &format!("ZRANGE k {rank} {rank}")) == [member(last)]);
                }
            }
        }
        assert_eq!(rig.ask("EXISTS k"), ":0");
    }
}

/// A split writes a branch with such a prefix at every level, which is more than one record holds.
#[test]
fn a_sorted_set_takes_many_members_that_share_a_score_and_a_huge_prefix() {
    let mut rig = rig_with(64 << 10, 256 << 20);
    for last in 0..100 {
        let member = format!("{}{last:02}", "m".repeat(10_000));
        rig.send_bytes(0, &encode(&["ZADD", "k", "0", &member]));
        assert_eq!(rig.ask("PING"), ":1 +PONG");
    }
}

/// A removal joins branches, which can bring long boundaries together.
#[test]
fn a_sorted_set_allows_every_removal_among_members_with_huge_prefixes() {
    for seed in 0..10 {
        let (mut rig, mut rng) = (rig_with(64 << 10, 256 << 20), Rng::with_seed(seed));
        let mut added = Vec::new();
        for last in 0..120 {
            let middle = "m".repeat([700, 3000, 6000, 9000][rng.usize(..4)]);
            let member = format!("{}{middle}{last}", rng.u8(..8));
            rig.send_bytes(0, &encode(&["ZADD", "k", "0", &member]));
            added.extend((rig.ask("PING") == ":1 +PONG").then_some(member));
        }
        rng.shuffle(&mut added);
        for member in added {
            rig.send_bytes(0, &encode(&["ZREM", "k", &member]));
            assert_eq!(rig.ask("PING"), ":1 +PONG");
        }
    }
}

#[test]
fn a_command_that_is_too_large_for_one_turn_has_no_effect() {
    let mut rig = Rig::without_jobs();
    for batch in 0..300 {
        let members: String = (batch * 1000..(batch + 1) * 1000)
            .map(|it| format!(" {it} member{it}"))
            .collect();
        ask(&mut rig, &format!("ZADD {{t}}z{members}"));
        while rig.host.log.maintain(rig.clock.wall_ms, true) {}
    }
    for command in [
        "ZREMRANGEBYRANK {t}z 0 150000",
        "COPY {t}z {t}copy",
        "ZUNIONSTORE {t}z 1 {t}z WEIGHTS 2",
    ] {
        rig.send(0, command);
        assert_eq!(rig.save(), 0);
        assert!(rig.read(0).contains("too much at once"), "{command}");
    }
    // Its pages are no obstacle to listing the keys.
    assert_eq!(rig.ask("KEYS *"), "*1 $4 {t}z");
    // To keep a few is as cheap as to remove a few.
    assert_eq!(
        rig.ask("ZREMRANGEBYRANK {t}z 0 -1001; ZRANGE {t}z 0 0"),
        ":299000 *1 $12 member299000"
    );
}

/// Collections that different masters have made can have the same id.
#[test]
fn a_guessed_leaf_is_not_taken_for_one_of_another_slot() {
    let mut rig = Rig::new();
    for (key, count) in [("small", 200), ("large", 400)] {
        let mut maker = Rig::new();
        // The members that both have are ranked last in the larger.
        let members = String::from_iter((0..count).map(|it| format!(" {} member{it}", 1000 - it)));
        ask(&mut maker, &format!("ZADD {key}{members}"));
        rig.saved.append(&mut maker.saved);
    }
    rig.recover();
    for member in (0..200).map(|it| format!("member{it}")) {
        let writes = ["small", "large"].map(|key| encode(&["ZADD", key, "5000", &member]));
        rig.send_bytes(0, &[&encode(&["PING"])[..], &writes.concat()].concat());
        rig.save();
        assert_eq!(rig.read(0), "+PONG :0 :0");
        assert_eq!(
            rig.ask(&format!("ZSCORE large {member}; ZCARD large")),
            "$4 5000 :400"
        );
    }
}

/// The leaves of a pipeline's members are guessed before any of it runs, and its writes then split,
/// merge and delete those leaves.
#[test]
fn a_pipeline_gets_the_answers_that_its_commands_get_one_by_one() {
    let [mut piped, mut single] = [(); 2].map(|()| rig_with(16 << 10, 256 << 20));
    let mut rng = Rng::with_seed(1);
    for round in 0..6000 {
        let (members, adds) = ([(); 4].map(|()| rng.u16(..600)), round / 1000 % 2 == 0);
        let command = |_| {
            let (key, member) = (rng.u8(..2), members[rng.usize(..4)]);
            let line = match rng.u8(..8) {
                0 if rng.u16(..2000) == 0 => format!("RENAME {{z}}{key} {{z}}{}", 1 - key),
                0..3 if adds => format!("ZADD {{z}}{key} {} m{member}", rng.u16(..)),
                0 => format!("ZREMRANGEBYRANK {{z}}{key} 300 310"),
                1 => format!("ZREM {{z}}{key} m{member}"),
                3 => format!("ZRANK {{z}}{key} m{member}"),
                _ => format!("ZSCORE {{z}}{key} m{member}"),
            };
            encode(&line.split(' ').collect::<Vec<_>>())
        };
        let commands: Vec<_> = (0..16).map(command).collect();
        piped.send_bytes(0, &commands.concat());
        commands.iter().for_each(|it| single.send_bytes(0, it));
        piped.save();
        single.save();
        assert_eq!(piped.read(0), single.read(0));
        assert!(round != 999 || piped.count(Kind::Page) > 100);
    }
}

#[test]
fn the_sweeper_keeps_its_credit_while_the_log_is_backlogged() {
    use scatterback_log::Kind::Page;
    let mut rig = Rig::new();
    let members = String::from_iter((0..3000).map(|number| format!(" {number} m{number}")));
    // The log is not told of the replay, so the collections pass for inherited. Their dead pages
    // pile up, and so does the credit for them.
    rig.host.access = Access::Restoring {
        final_above: Seq(0),
        progress: 0,
        blocked: None,
    };
    rig.ask("SET board 1");
    for _ in 0..20 {
        assert_eq!(
            rig.ask(&format!("DEL board;ZADD board{members}")),
            ":1 :3000"
        );
    }
    let before = rig.count(Page);
    (rig.host.access, rig.host.writes) = (Access::Open, Writes::Backlogged);
    rig.wait_ms(100);
    assert_eq!(rig.count(Page), before);
    rig.host.writes = Writes::Open;
    for _ in 0..10 {
        rig.serve();
    }
    assert_eq!(rig.count(Page), before / 20);
}

/// Gives all slots a new assignment whose source has what was saved, and returns the source's
/// entries. None of them is replayed yet.
fn begin_replay(rig: &mut Rig, is_source_alive: bool) -> Vec<u8> {
    let highest = rig.host.log.last_seq();
    let mut entries = std::mem::take(&mut rig.saved);
    if is_source_alive {
        entries.clear();
        for slot in SlotRange::ALL.iter() {
            rig.host.log.export(slot, 0, usize::MAX, &mut entries);
        }
    }
    let log = &mut rig.host.log;
    let assignment = log.assignment(Slot::at(0)).unwrap().next();
    log.adopt(SlotRange::ALL, assignment, SlotState::Replaying);
    rig.host.access = Access::Restoring {
        // A living source sends only the newest entry of each key.
        final_above: if is_source_alive { Seq(0) } else { highest },
        progress: 0,
        blocked: None,
    };
    entries
}

fn pairs(count: usize) -> String {
    String::from_iter((0..count).map(|number| format!(" {number} m{number}")))
}

#[test]
fn pages_that_are_made_and_replaced_during_a_replay_are_freed_during_it() {
    for (command, is_source_alive) in [("ZADD", true), ("HSET", true), ("HSET", false)] {
        let mut rig = Rig::new();
        rig.ask("SET other 1");
        begin_replay(&mut rig, is_source_alive);
        let rebuild = format!("SET board 1;DEL board;{command} board{}", pairs(3000));
        assert_eq!(rig.ask(&rebuild), "+OK :1 :3000");
        let live = rig.count(Kind::Page);
        for _ in 0..20 {
            assert_eq!(rig.ask(&rebuild), "+OK :1 :3000");
        }
        rig.wait_ms(100);
        assert_eq!((rig.count(Kind::Page), rig.count(Kind::Anchor)), (live, 1));
        assert!(rig.host.fetches.is_empty());
    }
}

#[test]
fn a_collection_that_is_made_and_expires_during_a_replay_is_freed_during_it() {
    let mut rig = Rig::new();
    rig.ask("SET other 1");
    begin_replay(&mut rig, true);
    let fill = format!("SET board 1;DEL board;ZADD board{}", pairs(3000));
    assert_eq!(rig.ask(&fill), "+OK :1 :3000");
    assert_eq!(rig.ask("PEXPIRE board 100"), ":1");
    let pages_after_sweeps = |rig: &mut Rig| {
        for _ in 0..10 {
            rig.wait_ms(1000);
            while rig.host.log.maintain(rig.clock.wall_ms, true) {}
            rig.save();
        }
        rig.count(Kind::Page)
    };
    let kept = pages_after_sweeps(&mut rig);
    rig.host.access = Access::Open;
    rig.host.log.set_state(SlotRange::ALL, SlotState::Replayed);
    assert_eq!(pages_after_sweeps(&mut rig), 0);
    assert!(kept == 0, "an expired collection keeps its pages: {kept}");
}

/// Whatever part of the source has arrived, the sweeper neither frees a page that is in use nor
/// loses track of one that is not.
#[test]
fn inherited_pages_are_left_alone_until_the_replay_has_ended() {
    for seed in 0..16 {
        let (mut rig, mut rng) = (Rig::new(), Rng::with_seed(seed));
        let fill = |key: &str| format!("SET {key} 1;DEL {key};ZADD {key}{}", pairs(1000));
        for key in ["{t}kept", "{t}old", "{t}replaced", "{t}kept"] {
            rig.ask(&fill(key));
        }
        rig.ask("RENAME {t}old {t}renamed");
        // What is made here in the first round is inherited in the second.
        for round in 0..2 {
            let entries = begin_replay(&mut rig, round == 1 || seed % 2 == 0);
            rig.ask(&fill("{t}new"));
            let parts = scatterback_log::entries(&entries).map(|it| it.unwrap().bytes);
            let mut parts = Vec::from_iter(parts);
            rng.shuffle(&mut parts);
            for (at, part) in parts.iter().enumerate() {
                assert_eq!(rig.host.log.replay(part, usize::MAX), Ok(part.len()));
                if at % (parts.len() / 8) == 0 {
                    rig.ask(&fill("{t}new"));
                    if at >= parts.len() / 2 {
                        rig.ask("SET {t}replaced 1");
                    }
                    rig.wait_ms(20);
                }
            }
            assert!(rig.host.fetches.is_empty());
            rig.host.access = Access::Open;
            rig.wait_ms(1000);
            rig.save();
            let members = Vec::from_iter((0..1000).map(|number| format!("m{number}")));
            for key in ["{t}kept", "{t}renamed", "{t}new"] {
                assert_eq!(ask(&mut rig, &format!("ZRANGE {key} 0 -1")), members);
            }
            assert_eq!(rig.count(Kind::Anchor), 3);
        }
        rig.ask("DEL {t}kept {t}renamed {t}new");
        rig.wait_ms(1000);
        assert_eq!(rig.count(Kind::Page), 0, "seed {seed}");
    }
}

#[test]
fn the_tombstones_of_freed_pages_do_not_fill_a_node_during_a_long_replay() {
    let mut rig = rig_with(256 << 10, 8 << 20);
    begin_replay(&mut rig, true);
    let rebuild = format!("SET board 1;DEL board;ZADD board{}", pairs(3000));
    assert_eq!(rig.ask(&rebuild), "+OK :1 :3000");
    let live = rig.count(Kind::Page);
    for round in 0..1000 {
        rig.send(0, &rebuild);
        // The write may wait for the cleaner, and to learn that it replaces nothing in the source.
        for turn in 0..4 {
            for key in std::mem::take(&mut rig.host.fetches) {
                rig.host.log.settle(Slot::of(b"board"), &key, None);
            }
            if let Access::Restoring { progress, .. } = &mut rig.host.access {
                *progress = 4 * round + turn;
            }
            rig.save();
            while rig.host.log.maintain(rig.clock.wall_ms, true) {}
            while let Some(revision) = rig.host.log.take_revision() {
                rig.host.log.revision_done(revision.id);
            }
            rig.wait_ms(10);
        }
        rig.save();
        let reply = rig.read(0);
        if reply.contains("-OOM") {
            assert!(rig.count(Kind::Page) <= live && rig.count(Kind::Tombstone) > 100 * live);
            panic!("the tombstones of freed pages have filled the node");
        }
        assert_eq!(reply, "+OK :1 :3000");
    }
}

/// A board of 20,000 members whose source has died, and a way to answer the fetches so far.
fn recovering_board() -> (Rig, impl Fn(&mut Rig) -> usize) {
    let mut rig = Rig::new();
    for first in (0..20_000).step_by(500) {
        let pairs = String::from_iter((first..first + 500).map(|it| format!(" {it} m{it}")));
        assert_eq!(rig.ask(&format!("ZADD board{pairs}")), ":500");
    }
    let source = begin_replay(&mut rig, false);
    // A look-up ends with a whole entry, to which it has applied the patches.
    let (mut newest, mut patches) = (BTreeMap::<_, Vec<u8>>::new(), 0);
    for entry in scatterback_log::entries(&source) {
        let entry = Encoded::parse(entry.unwrap().bytes).unwrap();
        let whole = newest.entry(entry.key().to_vec()).or_default();
        patches += usize::from(entry.kind() == Kind::Patch);
        *whole = match entry.kind() {
            Kind::Patch => {
                scatterback_format::patch::apply(Encoded::parse(whole).unwrap(), entry).unwrap()
            }
            _ => entry.bytes().to_vec(),
        };
    }
    assert!(patches > 0);
    let round_trip = move |rig: &mut Rig| {
        let fetches = std::mem::take(&mut rig.host.fetches);
        for key in &fetches {
            let entry = newest.get(key).map(|it| Encoded::parse(it).unwrap());
            rig.host.log.settle(Slot::of(b"board"), key, entry);
        }
        if let Access::Restoring { progress, .. } = &mut rig.host.access {
            *progress += 1;
        }
        rig.serve();
        fetches.len()
    };
    (rig, round_trip)
}

#[test]
fn a_foreseen_request_has_no_effect_and_finds_all_its_pages_when_it_is_sent() {
    let (mut rig, round_trip) = recovering_board();
    assert_eq!(rig.ask("CLIENT FORESEE ZREM board m777"), ":1");
    assert_eq!(rig.ask("CLIENT FORESEE ZRANK board m777"), ":1");
    while round_trip(&mut rig) > 0 {}
    assert_eq!(rig.ask("ZRANK board m777"), ":777");
    assert!(rig.ask("CLIENT FORESEE ZRANK").starts_with("-ERR"));
    assert_eq!(rig.ask("CLIENT FORESEE FLUSHALL"), ":0");
    rig.host.access = Access::Open;
    assert_eq!(rig.ask("CLIENT FORESEE DEL board; EXISTS board"), ":0 :1");
}

#[test]
fn a_pipeline_on_a_large_collection_takes_as_few_round_trips_as_one_request() {
    let [alone, together] = [1, 200].map(|count| {
        let (mut rig, round_trip) = recovering_board();
        let ranks = (0..count).map(|it| 10_000 + it * 47);
        let request = |rank| format!("*3\r\n$5\r\nZRANK\r\n$5\r\nboard\r\n$6\r\nm{rank}\r\n");
        rig.send_bytes(0, String::from_iter(ranks.clone().map(request)).as_bytes());
        rig.save();
        let trips = (0..).take_while(|_| round_trip(&mut rig) > 0).count();
        let replies = Vec::from_iter(ranks.map(|rank| format!(":{rank}")));
        assert_eq!(rig.read(0), replies.join(" "));
        trips
    });
    assert!(together <= alone + 1, "{together} against {alone}");
}

#[test]
fn a_chain_of_pages_is_followed_through_a_lapse_of_the_lease() {
    let (mut rig, round_trip) = recovering_board();
    assert_eq!(rig.ask("CLIENT FORESEE ZRANK board m777"), ":1");
    let restoring = std::mem::replace(&mut rig.host.access, Access::Wait);
    rig.wait_ms(150);
    rig.serve();
    rig.host.access = restoring;
    while round_trip(&mut rig) > 0 {}
    assert_eq!(rig.ask("ZRANK board m777"), ":777");
}
