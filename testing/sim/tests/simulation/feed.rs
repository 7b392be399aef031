//! The feed, while masters fail (rule: changes-share-their-record). Ordinary seeds tell the first story too, under storms.

use crate::convoys::near_and_far;
use crate::on_demand::{
    ask, await_missing, destroy_segment, expect, segment_with, show, write_in_own_segment,
};
use crate::stage::{FOREVER, SECOND, Stage, Subject, play_with};
use crate::torn::accept_loss;
use crate::{races, restarts, room, scars, trades, woken};
use scatterback_log::Cut;
use scatterback_protocol::Slot;
use scatterback_protocol::message::{Message, ToNode};
use scatterback_protocol::trade::TradeStep;
use scatterback_sim::clients::Reply;
use scatterback_sim::world::Id;
use scatterback_sim::world::network::Fate;
use scatterback_sim::world::process::Step;
use scatterback_sim::{
    Promise, Setup, World, add_follower, amid_trades, storm_of_followed_convoys,
    storm_of_followed_trades,
};

#[test]
fn the_feed_has_every_write_once_and_in_order_and_no_time_has_half_of_a_trade() {
    play_with(trades::setup, masters_fail_while_trades_are_followed);
}

#[test]
fn it_has_every_trade_under_random_faults() {
    weather(Setup::for_trades, storm_of_followed_trades);
}

#[test]
fn it_has_every_rider_of_a_convoy_under_random_faults() {
    weather(Setup::for_convoys, storm_of_followed_convoys);
}

/// Random faults may meet a known limit, after which little is checked. So such a seed must pass, but does not count.
fn weather(setup: fn(u64) -> Setup, storm: fn(&mut World)) {
    let counts = |&seed: &u64| {
        let summary = scatterback_sim::run_script(setup(seed), |world| {
            world.operator().await_service();
            world.operator().demand_recovery(false);
            storm(world);
            world.end_load();
            world.end_faults();
            world.operator().demand_recovery(false);
        });
        summary
            .unwrap_or_else(|it| panic!("seed {seed}: {it}"))
            .known_limits_met
            == 0
    };
    assert_eq!((0..15).filter(counts).take(12).count(), 12);
}

fn masters_fail_while_trades_are_followed(world: &mut World) {
    add_follower(world, true);
    amid_trades(world, |world| {
        for node in world.nodes().take(3) {
            let fate = [Fate::Lost, Fate::Delayed(SECOND / 25)][node % 2];
            world.obstruct_some(12, fate, SECOND / 4, |it| {
                matches!(it.message, Message::Node(ToNode::Trade(_)))
            });
            world.run_for(SECOND / 4);
            // It goes on for a while, and none of that is saved.
            world.obstruct(Fate::Lost, SECOND / 30, move |it| {
                it.from == node && matches!(it.message, Message::Backup(_))
            });
            world.run_for(SECOND / 40);
            match world.rng.u8(..4) {
                0 => world.isolate(&[node], SECOND / 2),
                1 => world.stop(node),
                _ => world.kill(node),
            }
            world.run_for(SECOND / 2);
            if !world.is_running(node) {
                world.start(node);
            }
        }
    })
}

#[test]
fn a_position_holds_although_its_slot_has_had_an_heir_that_wrote_nothing() {
    play_with(races::setup, idle_heirs_lose_power);
}

/// (rule: positions-are-outranked)
pub fn idle_heirs_lose_power(world: &mut World) {
    let subject = world.subject();
    expect(world, subject.master, "FEED ON MEMORY 25", "OK");
    (0..100).for_each(|_| world.set(subject.key));
    let owned = (0..16_384)
        .map(Slot::at)
        .filter(|&it| world.observer.owner(it) == Some(subject.master));
    let mut cursors = Vec::new();
    for slot in Vec::from_iter(owned.step_by(400)) {
        cursors.push((slot, cursor_of(world, slot)));
    }
    world.destroy(subject.master);
    world.run_for(SECOND * 5);
    world.cut_all_power();
    (world.everyone().filter(|&it| it != subject.master)).for_each(|it| world.start(it));
    world.run_for(SECOND * 10);
    for (slot, cursor) in cursors {
        let owner = world.observer.owner(slot).expect("it is served");
        let write = format!("SET {} new PXAT 4102444800000", slot.some_key());
        expect(world, owner, &write, "OK");
        let reply = show(ask(world, owner, &format!("FEEDREAD {cursor}")).as_ref());
        if !reply.contains(&write) {
            Promise::RightAnswers.fail(format!("{cursor} misses a write: {reply}"));
        }
    }
}

#[test]
fn a_slot_that_fills_a_node_is_recovered_while_the_feed_is_on() {
    play_with(room::many_keys, |world| {
        expect(world, 0, "FEED ON MEMORY 25", "OK");
        room::full_slot_has_many_tombstones(world);
    });
}

#[test]
fn the_feed_takes_none_of_the_room_that_is_left_for_data() {
    play_with(races::setup, |world| {
        let subject = world.subject();
        expect(world, subject.master, "FEED ON MEMORY 25", "OK");
        let [before, after] = [1, 200].map(|writes| {
            (0..writes).for_each(|_| world.set(subject.key));
            // The figures go with one round of pings, and the limit comes with the next.
            world.run_for(SECOND * 3);
            let reply = show(ask(world, subject.master, "CONFIG GET data-bytes-free").as_ref());
            reply
                .trim_matches(|it: char| !it.is_ascii_digit())
                .parse::<u64>()
                .unwrap()
        });
        let log = world.log_in_memory(subject.master).unwrap();
        let fed = log.usage().feed.bytes;
        assert!(
            fed > 10_000 && before < after + fed / 4,
            "{before} {after} {fed}"
        );
    });
}

#[test]
fn a_reader_waits_for_a_missing_segment_and_is_told_once_its_loss_is_accepted() {
    play_with(races::setup, |world| {
        let subject = world.subject();
        let slot = world.workload.keys[subject.key].slot;
        expect(world, subject.master, "FEED ON MEMORY 25", "OK");
        let read = format!("FEEDREAD {}", cursor_of(world, slot));
        write_in_own_segment(world, subject, "SET @doomed lost-value");
        let lost = segment_with(world, subject.log, "lost-value");
        destroy_segment(world, subject.log, lost);
        world.kill(subject.master);
        await_missing(world, lost);
        let heir = world.observer.owner(slot).unwrap();
        expect(world, heir, &read, "-UNAVAILABLE");
        accept_loss(world, subject);
        world.run_for(SECOND * 5);
        expect(world, heir, &read, "-FEEDLOST");
        let anew = format!("SET @next kept; FEEDREAD {}", cursor_of(world, slot));
        assert!(show(ask(world, heir, &anew).as_ref()).contains("next kept]]"));
    });
}

#[test]
fn a_reader_is_told_of_a_loss_that_leaves_scars_and_again_when_those_end() {
    play_with(scars::setup, |world| {
        let subject = world.subject();
        let mut reader = Reader::begin(world, subject);
        let subject = scars::lose_writes(world);
        scars::accept(world, subject);
        world.run_for(SECOND * 5);
        let heir = world.subject_of(subject.key).master;
        expect(
            world,
            heir,
            &format!("FEEDREAD {}", reader.cursor),
            "-FEEDLOST",
        );
        reader.cursor = cursor_of(world, reader.slot);
        reader.write(world, "SET @changed 7");
        reader.expect(world, &["SET changed 7"]);
        world.operator().end_scars("SERVE-OLDER");
        reader.write(world, "SET @changed 8");
        reader.expect(world, &["behind", "SET changed 8"]);
    });
}

#[test]
fn a_reader_goes_on_while_its_slot_is_lent_and_comes_back_in_an_image() {
    play_with(woken::well_filled, |world| {
        let subject = world.subject();
        let mut reader = Reader::begin(world, subject);
        let mut lazy = reader.clone();
        reader.write(world, "INCR @n");
        restarts::restart(world, subject, |world, _| {
            reader.write(world, "INCR @n");
            reader.expect(world, &["SET n 1", "SET n 2"]);
            reader.write(world, "INCR @n");
        });
        reader.write(world, "INCR @n");
        reader.expect(world, &["SET n 3", "SET n 4"]);
        restarts::crash_owner(world, subject);
        reader.write(world, "INCR @n");
        reader.expect(world, &["SET n 5"]);
        lazy.expect(
            world,
            &["SET n 1", "SET n 2", "SET n 3", "SET n 4", "SET n 5"],
        );
    });
}

#[test]
fn a_woken_master_gives_out_none_of_the_writes_that_it_has_undone() {
    play_with(woken::well_filled, |world| {
        let subject = world.subject();
        let mut reader = Reader::begin(world, subject);
        // The writes must not have to wait for a new head.
        world.fill_heads(subject, 1);
        reader.write(world, "INCR @n");
        world.obstruct(Fate::Lost, SECOND / 100, move |it| {
            it.from == subject.master && matches!(it.message, Message::Backup(_))
        });
        world.listen(subject.master, &reader.named("INCRBY @n 100"));
        world.run_for(SECOND / 500);
        woken::put_to_sleep(world, subject);
        reader.write(world, "INCR @n");
        woken::wake(world, subject);
        reader.write(world, "INCR @n");
        reader.expect(world, &["SET n 1", "SET n 2", "SET n 3"]);
    });
}

#[test]
fn a_write_that_cannot_be_saved_is_dropped_with_its_change() {
    play_with(trades::four_machines, |world| {
        let subject = world.subject();
        let mut reader = Reader::begin(world, subject);
        reader.write(world, "INCR @n");
        world.pause(subject.backups[0], Step::Receive, FOREVER);
        world.listen(subject.master, &reader.named("INCRBY @n 100"));
        world.run_for(SECOND * 3);
        expect(world, subject.master, &reader.named("GET @n"), "1");
        world.resume(subject.backups[0]);
        world.run_for(SECOND * 10);
        reader.write(world, "INCR @n");
        reader.expect(world, &["SET n 1", "SET n 2"]);
    });
}

#[test]
fn a_change_is_given_out_only_once_it_is_saved() {
    play_with(trades::setup, write_is_not_saved);
}

pub fn write_is_not_saved(world: &mut World) {
    let subject = world.subject();
    let mut reader = Reader::begin(world, subject);
    world.obstruct(Fate::Delayed(SECOND / 50), SECOND / 100, move |it| {
        it.from == subject.master && matches!(it.message, Message::Backup(_))
    });
    world.listen(subject.master, &reader.named("INCR @n"));
    world.run_for(SECOND / 1000);
    let early = world.listen(subject.master, &format!("FEEDREAD {}", reader.cursor));
    world.run_for(SECOND / 200);
    if show(world.heard(early).first()).contains("SET") {
        Promise::RightAnswers.fail("the feed has shown a write that no backup has");
    }
    world.run_for(SECOND);
    reader.expect(world, &["SET n 1"]);
}

#[test]
fn a_reader_is_told_of_a_change_for_which_there_was_no_room() {
    play_with(trades::setup, change_is_too_large);
}

pub fn change_is_too_large(world: &mut World) {
    let slot = world.workload.keys[0].slot;
    let mut reader = Reader::of(world, slot, 1);
    reader.write(world, &format!("SET @large {}", "x".repeat(30_000)));
    reader.write(world, "INCR @n");
    reader.expect(world, &["behind", "SET n 1"]);
}

#[test]
fn a_trade_that_is_promised_and_then_aborted_never_shows() {
    play_with(trades::setup, home_dies_before_its_verdict);
}

pub fn home_dies_before_its_verdict(world: &mut World) {
    let (mut reader, home) = promise(world, |it| matches!(it, TradeStep::Yes(_)));
    reader.expect(world, &[]);
    world.kill(home);
    world.run_for(SECOND * 3);
    world.start(home);
    world.operator().demand_recovery(false);
    reader.write(world, "INCRBY @n 5");
    reader.expect(world, &["SET n 5"]);
}

#[test]
fn a_copy_has_the_trade_that_was_promised_before_its_position() {
    play_with(trades::setup, slot_is_copied_before_the_verdict_comes);
}

pub fn slot_is_copied_before_the_verdict_comes(world: &mut World) {
    let (reader, _) = promise(world, |it| matches!(it, TradeStep::Commit));
    let (mut step, mut copy) = ("0 FEED".to_owned(), Vec::new());
    while step != "0 RAW" {
        let Reply::Array(reply) = reader.ask(world, &reader.named(&format!("CAPTURE @ {step}")))
        else {
            panic!("no step")
        };
        if let Reply::Bulk(entries) = &reply[2] {
            copy.extend_from_slice(entries);
        }
        step = format!("{} RAW", show(reply.first()));
    }
    let (cut, key) = (Cut::default(), reader.named("@n"));
    let mut patch = cut.patch(reader.slot);
    if !(patch.apply(&copy).flatten()).any(|it| (it.key, it.value) == (key.as_bytes(), b"1")) {
        Promise::RightAnswers.fail("the copy lacks a trade that no later change has");
    }
}

/// Has a trade promise to raise the reader's `@n`, while such messages are lost for a while. Also returns its home.
fn promise(world: &mut World, is_lost: fn(&TradeStep) -> bool) -> (Reader, Id) {
    let purses = trades::purses_and_time(world).0;
    let [(near, home), (far, _)] = near_and_far(world, &purses);
    let reader = Reader::of(world, Slot::of(far.as_bytes()), 25);
    world.obstruct(Fate::Lost, SECOND / 25, move |it| {
        matches!(&it.message, Message::Node(ToNode::Trade(all)) if all.iter().any(|it| is_lost(&it.step)))
    });
    let order = format!(
        "ACROSS {} EXEC 2 DECR {near} 2 INCR @n",
        Slot::of(near.as_bytes())
    );
    world.listen(home, &reader.named(&order));
    let owner = world.observer.owner(reader.slot).expect("it is served");
    let has_promised = (0..400).any(|_| {
        world.run_for(SECOND / 10_000);
        world.log_in_memory(owner).is_some_and(|it| it.has_trades())
    });
    assert!(has_promised);
    (reader, home)
}

/// Follows one slot.
#[derive(Clone)]
struct Reader {
    slot: Slot,
    cursor: String,
}

impl Reader {
    fn begin(world: &mut World, subject: Subject) -> Reader {
        Reader::of(world, world.workload.keys[subject.key].slot, 25)
    }

    fn of(world: &mut World, slot: Slot, percent: u8) -> Reader {
        expect(world, 0, &format!("FEED ON MEMORY {percent}"), "OK");
        let cursor = cursor_of(world, slot);
        Reader { slot, cursor }
    }

    /// An `@` begins the name of one of its keys.
    fn named(&self, command: &str) -> String {
        command.replace('@', &format!("{}fed:", self.slot.some_tag()))
    }

    fn ask(&self, world: &mut World, command: &str) -> Reply {
        let owner = world.observer.owner(self.slot).expect("it is served");
        let reply = ask(world, owner, command).expect("its owner answers");
        assert_eq!(reply.error(), None, "{command}");
        reply
    }

    fn write(&self, world: &mut World, command: &str) {
        self.ask(world, &self.named(command));
    }

    /// These must be all the new commands on the keys that it has written.
    fn expect(&mut self, world: &mut World, expected: &[&str]) {
        let (prefix, mut found) = (self.named("@"), Vec::new());
        let items = |reply: &Reply| match reply {
            Reply::Array(items) => items.clone(),
            _ => Vec::new(),
        };
        loop {
            let reply = items(&self.ask(world, &format!("FEEDREAD {}", self.cursor)));
            for commands in items(&reply[2]).iter().map(|it| items(&items(it)[3])) {
                found.extend(commands.is_empty().then(|| "behind".to_owned()));
                let texts = commands
                    .iter()
                    .map(|it| show(Some(it)).replace(['[', ']'], ""));
                found.extend(
                    texts
                        .filter(|it| it.contains(&prefix))
                        .map(|it| it.replace(&prefix, "")),
                );
            }
            let next = show(items(&reply[0]).first());
            if std::mem::replace(&mut self.cursor, next) == self.cursor {
                break;
            }
        }
        if found != expected {
            Promise::RightAnswers.fail(format!("the feed has {found:?}, and not {expected:?}"));
        }
    }
}

fn cursor_of(world: &mut World, slot: Slot) -> String {
    let owner = world.observer.owner(slot).expect("it is served");
    let first = format!("FEEDREAD {}{slot}-{slot}:$", slot.some_tag());
    let Some(Reply::Array(reply)) = ask(world, owner, &first) else {
        panic!("no cursor")
    };
    show(reply.first()).replace(['[', ']'], "")
}
