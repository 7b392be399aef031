//! A confirmed trade whose verdict is lost before a sound master has heard it (rule: scars-refuse-what-is-lost).

pub use crate::scars::setup;

use crate::on_demand::{ask, expect, segment_with, show, write_in_own_segment};
use crate::scars::{accept, end, lose, slot_of};
use crate::stage::{FOREVER, SECOND, Stage, Subject, play_with};
use scatterback_protocol::message::{Message, ToNode};
use scatterback_protocol::trade::TradeStep;
use scatterback_protocol::{Slot, SlotRange};
use scatterback_sim::World;
use scatterback_sim::clients::Reply;
use scatterback_sim::world::network::Fate;

/// The trade's keys in the sound slot, for whose hash tag `%` stands.
const DOUBTED: [&str; 6] = [
    "%changed",
    "%deleted",
    "%made",
    "%prolonged",
    "%fields",
    "%large",
];

#[test]
fn the_keys_of_a_trade_whose_verdict_is_lost_are_refused_like_those_under_a_scar() {
    play_with(setup, keys_are_in_doubt);
}

pub fn keys_are_in_doubt(world: &mut World) {
    let (subject, far) = lose_verdict(world);
    world.heal_network();
    accept(world, subject);
    // The older deadlines pass.
    world.run_for(SECOND * 60);
    expect_refusals(world, far);
    for command in [
        "RENAME %changed %changed",
        "GET %changed",
        "DBSIZE",
        &format!("CLUSTER GETKEYSINSLOT {far} 100"),
    ] {
        at(world, far, command, "-TORN");
    }
    at(world, far, "DEL %deleted", "-UNCOUNTED");
    at(world, far, "MGET %deleted %apart", "[nil 1]");
    end_at(world, far, "DELETE");
    at(world, far, &format!("CLUSTER COUNTKEYSINSLOT {far}"), "1");
    clean_up(world, far);
}

#[test]
fn keys_in_doubt_stay_refused_at_each_new_owner_and_keep_their_older_values() {
    play_with(setup, |world| {
        let (subject, far) = lose_verdict(world);
        world.heal_network();
        accept(world, subject);
        world.run_for(SECOND * 5);
        for fault in [World::kill, World::stop] {
            let owner = world.observer.owner(far).expect("it is served");
            // The next owner answers before it has replayed anything.
            world.hinder_replays(1, Fate::Lost);
            fault(world, owner);
            world.run_for(SECOND * 3);
            expect_refusals(world, far);
            world.end_faults();
            world.run_for(SECOND * 10);
            expect_refusals(world, far);
        }
        end_at(world, far, "SERVE-OLDER");
        at(world, far, "MGET %changed %deleted %made", "[old old nil]");
        at(world, far, "LLEN %large", "20");
        clean_up(world, far);
    });
}

#[test]
fn a_trade_is_not_taken_for_aborted_once_its_homes_scars_have_ended() {
    play_with(setup, home_ends_its_scars_first);
}

pub fn home_ends_its_scars_first(world: &mut World) {
    drop_all(world, TradeStep::Ask);
    let (subject, far) = lose_verdict(world);
    // A question to itself would not cross the network.
    while let owner = world.subject_of(subject.key).master
        && world.observer.owner(far) == Some(owner)
    {
        world.kill(owner);
        world.run_for(SECOND * 5);
        world.start(owner);
        world.run_for(SECOND * 5);
    }
    accept(world, subject);
    end(world, "DELETE");
    // The sound slot cannot yet say which keys it refuses.
    let reply = show(ask_at(world, far, "SCARS % SCAN 0").as_ref());
    assert!(!reply.starts_with('['), "{reply}");
    world.heal_network();
    world.run_for(SECOND * 5);
    expect_refusals(world, far);
    end_at(world, far, "DELETE");
    at(world, far, "MGET %changed %made %apart", "[nil nil 1]");
    clean_up(world, far);
}

/// Returns the dead home, and the sound slot.
fn lose_verdict(world: &mut World) -> (Subject, Slot) {
    let (subject, home) = (world.subject(), slot_of(world));
    let mut slots = SlotRange::ALL.iter();
    let far = (slots.find(|&it| world.observer.owner(it) != Some(subject.master))).unwrap();
    at(
        world,
        far,
        "MSET %changed old %deleted old %apart 1; SET %prolonged old EX 50",
        "OK",
    );
    at(
        world,
        far,
        "HSET %fields f old; HEXPIRE %fields 50 FIELDS 1 f",
        "[1]",
    );
    for length in 1..=20 {
        at(
            world,
            far,
            &format!("RPUSH %large {length:0300}"),
            &length.to_string(),
        );
    }
    drop_all(world, TradeStep::Commit);
    let trade = format!(
        "ACROSS {home} EXEC 9 MSET @payer lost-value %changed new %made new %prolonged new \
        2 DEL %deleted 4 HSET %fields f new 2 LPOP %large"
    );
    write_in_own_segment(world, subject, &trade.replace('%', &far.some_tag()));
    let lost = segment_with(world, subject.log, "lost-value");
    lose(world, subject, lost);
    (subject, far)
}

fn drop_all(world: &mut World, step: TradeStep) {
    world.obstruct(Fate::Lost, FOREVER, move |it| {
        matches!(&it.message, Message::Node(ToNode::Trade(all)) if all.iter().any(|it| it.step == step))
    });
}

fn expect_refusals(world: &mut World, far: Slot) {
    for key in DOUBTED {
        at(world, far, &format!("EXISTS {key}"), "-TORN");
    }
    at(world, far, "MGET %apart %never", "[1 nil]");
}

fn end_at(world: &mut World, far: Slot, remedy: &str) {
    loop {
        match show(ask_at(world, far, &format!("SCARS % END {remedy}")).as_ref()) {
            reply if reply.starts_with("[1") => return,
            reply => assert!(reply.starts_with("[0"), "{reply}"),
        }
    }
}

/// The audit at the end then shows that nothing is left of the trade.
fn clean_up(world: &mut World, far: Slot) {
    let deletion = format!("DEL %apart {}; EXISTS %apart", DOUBTED.join(" "));
    at(world, far, &deletion, "0");
    end(world, "DELETE");
}

fn ask_at(world: &mut World, far: Slot, commands: &str) -> Option<Reply> {
    let owner = world.observer.owner(far).expect("it is served");
    ask(world, owner, &commands.replace('%', &far.some_tag()))
}

fn at(world: &mut World, far: Slot, commands: &str, expected: &str) {
    let owner = world.observer.owner(far).expect("it is served");
    expect(
        world,
        owner,
        &commands.replace('%', &far.some_tag()),
        expected,
    );
}
