//! The feed, while masters fail (rule: changes-share-their-record). Ordinary seeds tell the first story too, under storms.

use crate::on_demand::{
    ask, await_missing, destroy_segment, expect, segment_with, show, write_in_own_segment,
};
use crate::stage::{SECOND, Stage, play_with};
use crate::torn::accept_loss;
use crate::{races, trades};
use scatterback_protocol::Slot;
use scatterback_protocol::message::{Message, ToNode};
use scatterback_sim::clients::Reply;
use scatterback_sim::world::network::Fate;
use scatterback_sim::{Promise, World, add_follower, amid_trades};

#[test]
fn the_feed_has_every_write_once_and_in_order_and_no_time_has_half_of_a_trade() {
    play_with(trades::setup, masters_fail_while_trades_are_followed);
}

pub fn masters_fail_while_trades_are_followed(world: &mut World) {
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
        let fed = log.feed().usage().bytes;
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

fn cursor_of(world: &mut World, slot: Slot) -> String {
    let owner = world.observer.owner(slot).expect("it is served");
    let first = format!("FEEDREAD {}{slot}-{slot}:$", slot.some_tag());
    let Some(Reply::Array(reply)) = ask(world, owner, &first) else {
        panic!("no cursor")
    };
    show(reply.first()).replace(['[', ']'], "")
}
