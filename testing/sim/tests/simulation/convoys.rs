//! Many clients want the same few keys, so their trades go together (rule: convoys-are-serial).

use crate::stage::{SECOND, play_with};
use crate::trades::{purses_and_time, setup};
use scatterback_protocol::Slot;
use scatterback_protocol::message::{Message, ToNode};
use scatterback_protocol::trade::TradeStep;
use scatterback_sim::clients::Reply;
use scatterback_sim::world::network::Fate;
use scatterback_sim::{Promise, Setup, World, storm_of_convoys};

#[test]
fn one_order_explains_all_convoys_under_random_faults() {
    play_with(Setup::for_convoys, storm_of_convoys);
}

#[test]
fn a_rider_that_is_settled_after_its_run_has_no_effect() {
    play_with(setup, rider_is_settled);
}

#[test]
fn an_abandoned_rider_replaces_no_newer_value() {
    play_with(setup, rider_is_abandoned);
}

#[test]
fn only_one_of_two_riders_that_watch_a_key_writes_it() {
    play_with(setup, riders_watch_one_key);
}

/// Two keys with their masters, which differ.
pub fn near_and_far(world: &mut World, purses: &[String]) -> [(String, usize); 2] {
    let placed = |it: &String| Some((it.clone(), world.observer.owner(Slot::of(it.as_bytes()))?));
    let all = Vec::from_iter(purses.iter().filter_map(placed));
    let far = all.iter().find(|it| it.1 != all[0].1).expect("two masters");
    [all[0].clone(), far.clone()]
}

fn delay(world: &mut World, is_delayed: fn(&TradeStep) -> bool) {
    world.obstruct(Fate::Delayed(SECOND / 100), SECOND / 200, move |it| {
        matches!(&it.message, Message::Node(ToNode::Trade(all)) if all.iter().any(|it| is_delayed(&it.step)))
    });
}

fn expect(world: &mut World, (key, master): &(String, usize), value: &str) {
    world.run_for(SECOND);
    let reader = world.listen(*master, &format!("GET {key}"));
    world.run_for(SECOND);
    match world.heard(reader) {
        [Reply::Bulk(found)] if found == value.as_bytes() => {}
        found => Promise::RightAnswers.fail(format!("{key} has {found:?}, and not {value}")),
    }
}

pub fn rider_is_settled(world: &mut World) {
    let (purses, sent_ms) = purses_and_time(world);
    let [near, far] = near_and_far(world, &purses);
    let order = format!(
        "ACROSS {} JOINING EXEC 2 DECR {} 2 INCR {}",
        Slot::of(near.0.as_bytes()),
        near.0,
        far.0
    );
    delay(world, |it| matches!(it, TradeStep::Prepare(_)));
    for client in ["x", "y"] {
        world.listen(near.1, &format!("ONCE {client} 1 0 {sent_ms} {order}"));
    }
    world.run_for(SECOND / 200);
    let settler = world.listen(
        near.1,
        &format!("ONCE x 1 SETTLE {sent_ms} EXISTS {}other", near.0),
    );
    world.run_for(SECOND);
    let has_run = world.heard(settler) != [Reply::Array(Vec::new())];
    expect(world, &far, if has_run { "2" } else { "1" });
}

/// They gather behind a first convoy, which does not write that key.
pub fn riders_watch_one_key(world: &mut World) {
    let (purses, _) = purses_and_time(world);
    let [near, far] = near_and_far(world, &purses);
    let [home, other] = [&near.0, &far.0].map(|it| Slot::of(it.as_bytes()));
    world.listen(far.1, &format!("SET {} 0", far.0));
    world.run_for(SECOND / 10);
    let watcher = world.listen(far.1, &format!("ACROSS {other} WATCH {}", far.0));
    world.run_for(SECOND / 10);
    let [Reply::Bulk(token)] = world.heard(watcher) else {
        panic!("no token")
    };
    let watched = format!("WATCHED {} {}", far.0, token.escape_ascii());
    delay(world, |it| matches!(it, TradeStep::Borrow(_)));
    world.listen(near.1, &format!("ACROSS {home} JOINING CALL GET {}", far.0));
    world.run_for(SECOND / 250);
    for _ in 0..2 {
        world.listen(
            near.1,
            &format!("ACROSS {home} JOINING {watched} CALL INCR {}", far.0),
        );
    }
    expect(world, &far, "1");
}

pub fn rider_is_abandoned(world: &mut World) {
    let (purses, _) = purses_and_time(world);
    let [near, far] = near_and_far(world, &purses);
    delay(world, |it| matches!(it, TradeStep::Borrow(_)));
    let home = Slot::of(near.0.as_bytes());
    let old = world.listen(
        near.1,
        &format!(
            "ACROSS {home} JOINING CALL MSET {} old {} old",
            near.0, far.0
        ),
    );
    world.run_for(SECOND / 500);
    world.hang_up(old);
    world.run_for(SECOND / 250);
    world.listen(far.1, &format!("SET {} new", far.0));
    expect(world, &far, "new");
}
