//! A subscriber to keyspace notifications gets each event once and in its key's order, or is closed.

use crate::messages::{is_delivery, subscribe};
use crate::stage::{FOREVER, SECOND, Stage, play_with};
use crate::trades::setup;
use scatterback_probes::Mutant;
use scatterback_protocol::Slot;
use scatterback_protocol::message::{Message, ToNode};
use scatterback_protocol::trade::TradeStep;
use scatterback_sim::world::Id;
use scatterback_sim::world::network::{Fate, Packet};
use scatterback_sim::{Promise, Setup, World, storm_of_events};

type Script = (fn(u64) -> Setup, fn(&mut World));

pub fn script_for(mutant: Mutant) -> Script {
    let script = match mutant {
        Mutant::EventsDieSilently => master_dies_with_an_event,
        Mutant::EventsComeLate => event_is_late_while_its_slot_moves,
        Mutant::BlindWritesPassEvents => key_is_replaced_before_its_trade_is_settled,
        Mutant::PromisedEventsMoveSilently => promise_moves,
        _ => return (Setup::for_events, storm_of_events),
    };
    (setup, script)
}

/// Two keys of different masters, and a subscriber at a third node.
struct Cast {
    master: Id,
    other: (String, Id),
    listener: usize,
    node: Id,
}

const KEY: &str = "seen";

fn owner(world: &World, key: &str) -> Option<Id> {
    world.observer.owner(Slot::of(key.as_bytes()))
}

fn begin(world: &mut World) -> Cast {
    let master = owner(world, KEY).unwrap();
    let mut others = (0..).map(|it| format!("other{it}"));
    let other = others.find(|it| owner(world, it) != Some(master)).unwrap();
    let home = owner(world, &other).unwrap();
    let node = (world.nodes().find(|it| ![master, home].contains(it))).unwrap();
    subscribe(world, node, "CONFIG SET notify-keyspace-events KA");
    let listener = subscribe(world, node, &format!("SUBSCRIBE __keyspace@0__:{KEY}"));
    let other = (other, home);
    Cast {
        master,
        other,
        listener,
        node,
    }
}

fn write(world: &mut World, command: &str) {
    subscribe(world, owner(world, KEY).unwrap(), command);
}

fn expect(world: &mut World, cast: &Cast, events: &[&str], is_closed: bool) {
    world.run_for(SECOND);
    let heard = world.heard(cast.listener).iter();
    let heard = Vec::from_iter(heard.filter_map(|it| Some(it.message()?.1)));
    let found = (&heard[..], world.was_hung_up_on(cast.listener));
    if found != (events, is_closed) {
        Promise::RightAnswers.fail(format!("heard and closed: {found:?}"));
    }
}

fn move_away(world: &mut World, cast: &Cast) {
    // The subscriber's node is not to be the next owner.
    world.operator().drain(cast.node, false);
    world.operator().drain(cast.master, false);
    let has_moved = |it: &World| owner(it, KEY).is_some_and(|it| it != cast.master);
    assert!(world.run_until(SECOND * 20, has_moved));
    world.run_for(SECOND / 10);
}

fn end_drains(world: &mut World, cast: &Cast) {
    for node in [cast.node, cast.master] {
        world.operator().drain(node, true);
    }
}

fn is_commit(packet: &Packet) -> bool {
    matches!(&packet.message, Message::Node(ToNode::Trade(all)) if all.iter().any(|it| it.step == TradeStep::Commit))
}

/// Its outcome does not reach the key's master.
fn trade(world: &mut World, cast: &Cast) {
    let ((other, home), master) = (&cast.other, cast.master);
    world.obstruct(Fate::Lost, FOREVER, move |it| {
        it.to == master && is_commit(it)
    });
    let slot = Slot::of(other.as_bytes());
    subscribe(
        world,
        *home,
        &format!("ACROSS {slot} EXEC 2 INCR {other} 2 INCR {KEY}"),
    );
}

#[test]
fn every_subscriber_gets_all_events_in_order_or_is_closed_under_random_faults() {
    play_with(Setup::for_events, storm_of_events);
}

fn master_dies_with_an_event(world: &mut World) {
    let cast = begin(world);
    let messages = subscribe(world, cast.node, "SUBSCRIBE news");
    let log = world.observer.log_of(cast.master).unwrap();
    world.obstruct(Fate::Lost, FOREVER, is_delivery);
    write(world, &format!("SET {KEY} 1"));
    world.kill(cast.master);
    world.await_death(log);
    expect(world, &cast, &[], true);
    assert!(!world.was_hung_up_on(messages));
}

#[test]
fn a_crash_closes_the_subscribers_to_events_and_no_others() {
    play_with(setup, master_dies_with_an_event);
}

#[test]
fn a_restart_closes_no_subscriber_at_another_node_and_its_keys_expire_on_time() {
    play_with(setup, |world| {
        let cast = begin(world);
        let (log, deadline) = (
            world.observer.log_of(cast.master).unwrap(),
            world.now + SECOND * 30,
        );
        write(world, &format!("SET {KEY} 1 EX 30"));
        world.stop(cast.master);
        assert!(world.run_until(SECOND * 20, |it| !it.is_running(cast.master)));
        world.await_death(log);
        write(world, &format!("INCR {KEY}"));
        world.start(cast.master);
        world.run_for(deadline - world.now - SECOND * 3 / 4);
        expect(world, &cast, &["set", "expire", "incrby", "expired"], false);
    });
}

pub fn event_is_late_while_its_slot_moves(world: &mut World) {
    let cast = begin(world);
    let master = cast.master;
    write(world, &format!("SET {KEY} 1"));
    world.run_for(SECOND / 10);
    world.obstruct(Fate::Lost, FOREVER, move |it| {
        it.from == master && is_delivery(it)
    });
    write(world, &format!("INCR {KEY}"));
    move_away(world, &cast);
    write(world, &format!("DEL {KEY}"));
    world.run_for(SECOND / 10);
    world.heal_network();
    expect(world, &cast, &["set", "del"], true);
    end_drains(world, &cast);
}

#[test]
fn an_event_that_a_later_owners_has_overtaken_closes_its_subscriber() {
    play_with(setup, event_is_late_while_its_slot_moves);
}

fn key_is_replaced_before_its_trade_is_settled(world: &mut World) {
    let cast = begin(world);
    trade(world, &cast);
    world.listen(cast.master, &format!("SET {KEY} 5"));
    world.run_for(SECOND / 20);
    world.heal_network();
    expect(world, &cast, &["incrby", "set"], false);
}

#[test]
fn a_trades_event_comes_before_that_of_a_write_which_does_not_read() {
    play_with(setup, key_is_replaced_before_its_trade_is_settled);
}

pub fn promise_moves(world: &mut World) {
    let cast = begin(world);
    trade(world, &cast);
    move_away(world, &cast);
    world.run_for(SECOND * 5);
    expect(world, &cast, &[], true);
    end_drains(world, &cast);
}

#[test]
fn a_trade_that_a_new_owner_settles_closes_the_subscribers() {
    play_with(setup, promise_moves);
}
