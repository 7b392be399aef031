//! Once a revocation is answered, no node honours the old right (rule: revocations-hold).

use crate::hidden_pauses::settled_subject;
use crate::races::setup;
use crate::side_ports;
use crate::stage::{SECOND, Stage, play_with};
use scatterback_probes::Mark;
use scatterback_protocol::message::{Message, ToNode};
use scatterback_sim::clients::Reply;
use scatterback_sim::world::Id;
use scatterback_sim::world::network::Fate;
use scatterback_sim::{Promise, World, storms};
use std::time::Duration;

const GRANT: &str = "ACL SETUSER ann on >secret ~* &* +@all";
const MS: Duration = Duration::from_millis(1);

/// None if the connection is closed, or stays silent.
fn ask(world: &mut World, listener: usize, command: &str) -> Option<Reply> {
    let position = world.heard(listener).len();
    world.say(listener, command);
    await_reply(world, listener, position)
}

fn await_reply(world: &mut World, listener: usize, position: usize) -> Option<Reply> {
    world.run_until(5 * SECOND, |it| {
        it.heard(listener).len() > position || it.was_hung_up_on(listener)
    });
    world.heard(listener).get(position).cloned()
}

fn is_honoured(reply: Option<Reply>) -> bool {
    !matches!(reply, None | Some(Reply::Error(_)))
}

/// Returns whether it has succeeded.
fn command(world: &mut World, node: Id, command: &str) -> bool {
    let listener = world.listen(node, command);
    is_honoured(await_reply(world, listener, 0))
}

fn log_in(world: &mut World, node: Id) -> usize {
    let listener = world.listen(node, "AUTH ann secret");
    assert!(is_honoured(await_reply(world, listener, 0)));
    listener
}

fn subscribe(world: &mut World, node: Id) -> usize {
    let listener = log_in(world, node);
    assert!(is_honoured(ask(world, listener, "SUBSCRIBE news")));
    listener
}

fn forbid(world: &mut World, listener: usize, command: &str) {
    if is_honoured(ask(world, listener, command)) {
        Promise::RightAnswers.fail(format!("a revoked user has run {command}"));
    }
}

fn forbid_message(world: &mut World, subscriber: usize, publisher: Id) {
    command(world, publisher, "PUBLISH news late");
    world.run_for(SECOND);
    if world.heard(subscriber).len() > 2 {
        Promise::RightAnswers.fail("a revoked user has got a message");
    }
}

#[test]
fn a_revocation_is_not_confirmed_while_a_dead_master_serves_with_the_old_rules() {
    play_with(setup, |world| {
        let subject = world.subject();
        let island = [&[subject.master], &subject.backups[..]].concat();
        let outside = world.nodes().find(|it| !island.contains(it)).unwrap();
        assert!(command(world, outside, GRANT));
        let (ann, key) = (
            log_in(world, subject.master),
            world.workload.keys[subject.key].name.clone(),
        );
        world.isolate(&island, SECOND * 60);
        world.run_for(SECOND * 3);
        if command(world, outside, "ACL SETUSER ann resetkeys") {
            forbid(world, ann, &format!("GET {key}"));
        }
        world.end_faults();
        world.operator().demand_recovery(false);
        assert!(command(world, outside, "ACL SETUSER ann resetkeys"));
        forbid(world, ann, &format!("GET {key}"));
    });
}

#[test]
fn a_dead_node_honours_no_old_password_and_no_command_without_keys() {
    play_with(setup, a_node_is_cut_off_and_its_user_is_deleted);
}

/// It is a master that has been replaced, or it has been drained and keeps its lease.
pub fn a_node_is_cut_off_and_its_user_is_deleted(world: &mut World) {
    let subject = world.subject();
    let mut island = vec![subject.master];
    if world.setup.seed.is_multiple_of(2) {
        world.operator().drain(subject.master, false);
        world.run_for(SECOND * 10);
        island.extend(world.jury_of(subject.log).into_iter().take(3));
    }
    let outside = world.nodes().find(|it| !island.contains(it)).unwrap();
    assert!(command(world, outside, GRANT));
    let (ann, subscriber) = (
        log_in(world, subject.master),
        subscribe(world, subject.master),
    );
    world.isolate(&island, SECOND * 60);
    world.run_for(SECOND * 3);
    if !command(world, outside, "ACL DELUSER ann") {
        return assert!(
            island.len() > 1,
            "only a juror's own slots can hold a change up"
        );
    }
    for command in [
        "INFO",
        "CLIENT LIST",
        "ACL LIST",
        "ACL PERMIT toplevel INFO",
        "AUTH ann secret",
    ] {
        forbid(world, ann, command);
    }
    forbid_message(world, subscriber, subject.master);
}

#[test]
fn a_subscriber_gets_nothing_on_a_channel_that_it_has_lost() {
    play_with(setup, a_channel_is_revoked);
}

pub fn a_channel_is_revoked(world: &mut World) {
    let (first, last) = (world.nodes().start, world.nodes().end - 1);
    assert!(command(world, first, GRANT));
    let subscriber = subscribe(world, last);
    assert!(command(world, first, "ACL SETUSER ann resetchannels"));
    forbid_message(world, subscriber, first);
}

#[test]
fn no_node_sends_a_message_to_a_dead_node_that_has_the_old_rules() {
    play_with(setup, a_publisher_hears_late_of_a_death);
}

/// The subscriber's node has no slots, gets no maps and is declared dead. The publisher's gets the revocation, and no later map.
pub fn a_publisher_hears_late_of_a_death(world: &mut World) {
    let (changer, publisher, dead) = (
        world.nodes().start,
        world.nodes().start + 1,
        world.nodes().end - 1,
    );
    world.operator().drain(dead, false);
    world.run_for(SECOND * 10);
    assert!(command(world, changer, GRANT));
    let subscriber = subscribe(world, dead);
    let lose_maps = |world: &mut World, node| {
        world.obstruct(Fate::Lost, SECOND * 60, move |it| {
            it.to == node && matches!(it.message, Message::Node(ToNode::Map { .. }))
        })
    };
    lose_maps(world, dead);
    let change = world.listen(changer, "ACL SETUSER ann resetchannels");
    world.run_for(MS * 50);
    lose_maps(world, publisher);
    let coordinators = world.coordinators();
    world.obstruct(Fate::Lost, SECOND * 60, move |it| {
        it.from == dead
            && (coordinators.contains(&it.to) || matches!(it.message, Message::Detour(_)))
            || it.to == dead && (coordinators.contains(&it.from) || it.from != publisher)
    });
    if is_honoured(await_reply(world, change, 0)) {
        forbid_message(world, subscriber, publisher);
    }
}

#[test]
fn a_side_port_goes_by_the_newest_rules() {
    play_with(side_ports::setup, a_right_is_revoked_behind_a_side_port);
}

pub fn a_right_is_revoked_behind_a_side_port(world: &mut World) {
    let subject = settled_subject(world);
    let key = world.workload.keys[subject.key].name.clone();
    let await_side_port = |world: &mut World, listener, read: &str| {
        let is_at_side_port = |_| {
            let before = Mark::ReadAtSidePort.hits();
            is_honoured(ask(world, listener, read)) && Mark::ReadAtSidePort.hits() > before
        };
        assert!((0..20).any(is_at_side_port), "no side port answers");
    };
    assert!(command(world, subject.master, GRANT));
    let ann = log_in(world, subject.master);
    await_side_port(world, ann, &format!("GET {key}"));
    assert!(command(world, subject.master, "ACL SETUSER ann -get"));
    forbid(world, ann, &format!("GET {key}"));
    // Its position among the users changes, and another's rules must not pass for its own.
    await_side_port(world, ann, &format!("STRLEN {key}"));
    assert!(command(
        world,
        subject.master,
        "ACL SETUSER abe on nopass ~* +@all"
    ));
    forbid(world, ann, &format!("GET {key}"));
    await_side_port(world, ann, &format!("STRLEN {key}"));
    forbid(world, ann, &format!("GET {key}"));
}

#[test]
fn a_users_rules_outlive_random_faults() {
    play_with(setup, |world| {
        let node = world.nodes().start;
        assert!(command(
            world,
            node,
            "ACL SETUSER ann on >secret ~own:* +@all"
        ));
        storms(world);
        // The storm has judged a known limit as a random seed does.
        world.observer.known_limits_met = 0;
        for node in Vec::from_iter(world.nodes().filter(|&it| world.is_running(it))) {
            let ann = log_in(world, node);
            let reply = ask(world, ann, "GET other");
            assert!(
                matches!(&reply, Some(Reply::Error(it)) if it.starts_with("NOPERM")),
                "{reply:?}"
            );
        }
    });
}
