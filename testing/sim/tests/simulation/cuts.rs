//! What a snapshot and an accepted loss leave of trades. Ordinary seeds tell the first story too, under storms.

use crate::on_demand::{
    await_missing, destroy_segment, expect, segment_with, write_in_own_segment,
};
use crate::races;
use crate::stage::{SECOND, Stage, play_with};
use crate::torn::accept_loss;
use crate::trades::setup;
use scatterback_protocol::{Slot, SlotRange};
use scatterback_sim::{World, amid_trades};

#[test]
fn one_order_explains_all_trades_and_no_snapshot_holds_half_of_one() {
    play_with(setup, masters_leave_amid_trades_and_snapshots);
}

pub fn masters_leave_amid_trades_and_snapshots(world: &mut World) {
    amid_trades(world, masters_leave)
}

fn masters_leave(world: &mut World) {
    for node in world.nodes() {
        world.run_for(SECOND / 2);
        match world.rng.bool() {
            true => world.kill(node),
            false => world.stop(node),
        }
        world.run_for(SECOND);
        world.start(node);
    }
}

#[test]
fn a_loss_withholds_the_other_halves_of_its_trades_and_no_other_traded_key() {
    play_with(races::setup, half_of_a_finished_trade_is_lost);
}

pub fn half_of_a_finished_trade_is_lost(world: &mut World) {
    let subject = world.subject();
    let damaged = world.workload.keys[subject.key].slot;
    let mut healthy =
        (SlotRange::ALL.iter()).filter(|&it| world.observer.owner(it) != Some(subject.master));
    let [far, third] = [healthy.next(), healthy.next_back()].map(Option::unwrap);
    // `%` and `#` stand for the hash tags of those two.
    let at = |world: &mut World, slot: Slot, commands: &str, expected| {
        let owner = world.observer.owner(slot).expect("it is served");
        let commands = commands.replace("ACROSS", &format!("ACROSS {slot}"));
        let commands = (commands.replace('%', &far.some_tag())).replace('#', &third.some_tag());
        expect(world, owner, &commands, expected);
    };
    at(world, far, "ACROSS CALL MSET @kept 1 @twin 1 %idle 1", "OK");
    at(world, far, "ACROSS CALL MSET %apart 1 #apart 1", "OK");
    let tag = far.some_tag();
    let trade =
        format!("MSET @payer lost-value {tag}payee 10 {tag}moved 1 {tag}reset 1 {tag}again 1");
    write_in_own_segment(world, subject, &format!("ACROSS {damaged} CALL {trade}"));
    at(
        world,
        far,
        "RENAME %moved %renamed; SET %reset 5; INCR %payee",
        "11",
    );
    at(
        world,
        third,
        "ACROSS EXEC 2 INCR %again 2 INCR #again",
        "[2 1]",
    );

    let lost = segment_with(world, subject.log, "lost-value");
    destroy_segment(world, subject.log, lost);
    world.kill(subject.master);
    await_missing(world, lost);
    at(world, far, "GET %payee", "11");
    accept_loss(world, subject);
    world.run_for(SECOND * 5);
    at(world, damaged, "MGET @payer @kept @twin", "[nil 1 1]");
    for read in [
        "GET %payee",
        "GET %renamed",
        "GET %again",
        "ACROSS CALL MGET #apart %payee",
    ] {
        at(world, far, read, "-TORN");
    }
    at(
        world,
        far,
        "ACROSS CALL MGET %reset %apart #apart",
        "[5 1 1]",
    );
    at(world, far, "RENAME %payee %payee; GET %payee", "11");
    at(
        world,
        far,
        "ACROSS EXEC 2 DECR @payer 2 INCR %payee; GET %payee",
        "12",
    );
}

#[test]
fn trades_go_on_beside_a_missing_segment_and_a_loss_takes_none_of_their_values() {
    play_with(races::setup, |world| {
        let subject = world.subject();
        let mut slots = SlotRange::ALL.iter();
        let far = slots
            .find(|&it| world.observer.owner(it) != Some(subject.master))
            .unwrap();
        let (home, tag) = (world.observer.owner(far).unwrap(), far.some_tag());
        write_in_own_segment(world, subject, "SET @gone lost-value");
        write_in_own_segment(world, subject, "SET @payer 10");
        let lost = segment_with(world, subject.log, "lost-value");
        destroy_segment(world, subject.log, lost);
        world.kill(subject.master);
        await_missing(world, lost);
        let pay = format!("ACROSS {far} EXEC 2 DECR @payer 2 INCR {tag}payee");
        expect(world, home, &pay, "[9 1]");
        expect(world, home, &pay, "[8 2]");
        expect(
            world,
            home,
            &format!("ACROSS {far} CALL MGET @gone {tag}payee"),
            "-UNAVAILABLE",
        );
        accept_loss(world, subject);
        world.run_for(SECOND * 5);
        let heir = world
            .observer
            .owner(world.workload.keys[subject.key].slot)
            .unwrap();
        expect(world, heir, "RENAME @payer @payer; GET @payer", "8");
        expect(
            world,
            home,
            &format!("RENAME {tag}payee {tag}payee; GET {tag}payee"),
            "2",
        );
    });
}
