//! A library of functions is on every node once its load is answered, and no failure loses it.

use crate::races::setup;
use crate::stage::{SECOND, Stage, play_with};
use scatterback_protocol::message::{Message, ToCoordinator, ToNode};
use scatterback_sim::clients::Reply;
use scatterback_sim::world::Id;
use scatterback_sim::world::network::Fate;
use scatterback_sim::{Promise, World, storms};
use std::time::Duration;

/// The library has one function of the same name, which returns this number.
fn begin_load(world: &mut World, node: Id, prefix: &str, name: &str, number: i64) -> usize {
    let code = format!(
        "#!lua name={name}\nserver.register_function('{name}', function() return {number} end)"
    );
    let words = format!("FUNCTION {prefix} LOAD REPLACE");
    let words = Vec::from_iter(words.split_whitespace().chain([&*code]).map(str::as_bytes));
    let listener = world.listen(node, "PING");
    world.say_words(listener, &words);
    listener
}

fn reply(world: &mut World, listener: usize, position: usize) -> Reply {
    assert!(world.run_until(5 * SECOND, |it| it.heard(listener).len() > position));
    world.heard(listener)[position].clone()
}

fn load(world: &mut World, node: Id, number: i64) -> Reply {
    let listener = begin_load(world, node, "", "f", number);
    reply(world, listener, 1)
}

fn assert_everywhere(world: &mut World, name: &str, number: i64) {
    let nodes = Vec::from_iter(world.nodes().filter(|&it| world.is_running(it)));
    let calls = Vec::from_iter(
        nodes
            .iter()
            .map(|&it| world.listen(it, &format!("FCALL {name} 0"))),
    );
    for call in calls {
        let reply = reply(world, call, 0);
        if reply != Reply::Integer(number) {
            Promise::RightAnswers.fail(format!("{name} should give {number}, and gave {reply:?}"));
        }
    }
}

#[test]
fn a_load_is_answered_only_when_the_slowest_node_has_it() {
    play_with(setup, one_node_gets_its_maps_late);
}

pub fn one_node_gets_its_maps_late(world: &mut World) {
    let (first, slow) = (world.nodes().start, world.nodes().end - 1);
    world.obstruct(
        Fate::Delayed(Duration::from_millis(100)),
        SECOND,
        move |it| it.to == slow && matches!(it.message, Message::Node(ToNode::Map { .. })),
    );
    for number in [1, 2] {
        assert!(matches!(load(world, first, number), Reply::Bulk(_)));
        assert_everywhere(world, "f", number);
    }
}

#[test]
fn a_load_is_not_confirmed_while_a_dead_master_serves_with_the_old_library() {
    play_with(setup, a_master_is_cut_off_with_its_backups);
}

#[test]
fn a_dead_node_runs_and_lists_no_old_function_for_a_request_without_keys() {
    play_with(setup, a_node_is_cut_off_and_called_without_keys);
}

/// It is a master that has been replaced, or it has been drained and keeps its lease.
pub fn a_node_is_cut_off_and_called_without_keys(world: &mut World) {
    let subject = world.subject();
    let mut island = vec![subject.master];
    if world.setup.seed.is_multiple_of(2) {
        world.operator().drain(subject.master, false);
        world.run_for(SECOND * 10);
        island.extend(world.jury_of(subject.log).into_iter().take(3));
    }
    let outside = world.nodes().find(|it| !island.contains(it)).unwrap();
    assert!(matches!(load(world, outside, 1), Reply::Bulk(_)));
    world.isolate(&island, SECOND * 60);
    world.run_for(SECOND * 3);
    if !matches!(load(world, outside, 2), Reply::Bulk(_)) {
        return assert!(
            island.len() > 1,
            "only a juror's own slots can hold a change up"
        );
    }
    for (commands, position) in [
        ("FCALL f 0", 0),
        ("FUNCTION LIST WITHCODE", 0),
        ("MULTI;FCALL f 0;EXEC", 2),
    ] {
        let mut commands = commands.split(';');
        let call = world.listen(subject.master, commands.next().unwrap());
        commands.for_each(|it| world.say(call, it));
        if !matches!(reply(world, call, position), Reply::Error(_)) {
            Promise::RightAnswers.fail("the dead node has shown the old function");
        }
    }
}

pub fn a_master_is_cut_off_with_its_backups(world: &mut World) {
    let subject = world.subject();
    let island = [&[subject.master], &subject.backups[..]].concat();
    let outside = world.nodes().find(|it| !island.contains(it)).unwrap();
    assert!(matches!(load(world, outside, 1), Reply::Bulk(_)));
    world.isolate(&island, SECOND * 60);
    world.run_for(SECOND * 3);
    let is_confirmed = matches!(load(world, outside, 2), Reply::Bulk(_));
    let key = world.workload.keys[subject.key].name.clone();
    let call = world.listen(subject.master, &format!("FCALL f 1 {key}"));
    if reply(world, call, 0) == Reply::Integer(1) && is_confirmed {
        Promise::RightAnswers.fail("the dead master has run the old function");
    }
    world.end_faults();
    world.operator().demand_recovery(false);
    assert!(matches!(load(world, outside, 3), Reply::Bulk(_)));
    assert_everywhere(world, "f", 3);
}

#[test]
fn loads_at_all_nodes_at_once_undo_none_of_the_others() {
    play_with(setup, all_nodes_load_at_once);
}

pub fn all_nodes_load_at_once(world: &mut World) {
    let loads = Vec::from_iter(
        world
            .nodes()
            .map(|it| begin_load(world, it, "", &format!("f{it}"), 7)),
    );
    for listener in loads {
        assert!(matches!(reply(world, listener, 1), Reply::Bulk(_)));
    }
    world
        .nodes()
        .for_each(|it| assert_everywhere(world, &format!("f{it}"), 7));
}

#[test]
fn an_attempt_that_a_proxy_has_left_behind_undoes_no_later_load() {
    play_with(setup, |world| {
        let node = world.nodes().start;
        [1, 2]
            .into_iter()
            .for_each(|it| drop(load(world, node, it)));
        let late = begin_load(world, node + 1, "ATREVISION 0", "f", 1);
        assert!(reply(world, late, 1).is_error("REVISION 2"));
        assert_everywhere(world, "f", 2);
    });
}

#[test]
fn a_library_outlives_a_node_the_coordinators_and_a_restart_of_everything() {
    play_with(setup, |world| {
        let node = world.nodes().start;
        world.kill(node + 1);
        assert!(matches!(load(world, node, 1), Reply::Bulk(_)));
        world.run_for(SECOND);
        world.coordinators().for_each(|it| world.kill(it));
        assert!(load(world, node, 2).is_error("INDOUBT"));
        assert_everywhere(world, "f", 1);
        world.everyone().for_each(|it| world.kill(it));
        world.run_for(SECOND);
        world.everyone().for_each(|it| world.start(it));
        world.run_for(10 * SECOND);
        assert_everywhere(world, "f", 1);
    });
}

#[test]
fn a_library_outlives_random_faults() {
    let beyond_limits = std::cell::Cell::new(0);
    play_with(setup, |world| {
        let node = world.nodes().start;
        assert!(matches!(load(world, node, 1), Reply::Bulk(_)));
        storms(world);
        // About one storm in ten meets a known limit, and has then judged it as a random seed does.
        let limits_met = std::mem::take(&mut world.observer.known_limits_met);
        beyond_limits.update(|it| it + limits_met.min(1));
        assert_everywhere(world, "f", 1);
    });
    assert!(beyond_limits.get() <= 4);
}

fn hinder_proposals(world: &mut World, node: Id, fate: Fate, time: Duration) {
    world.obstruct(fate, time, move |it| {
        it.from == node
            && matches!(
                it.message,
                Message::Coordinator(ToCoordinator::Functions(_))
            )
    });
}

fn ask(world: &mut World, node: Id, command: &str) -> Reply {
    let listener = world.listen(node, command);
    reply(world, listener, 0)
}

#[test]
fn a_change_in_doubt_does_not_follow_a_load_that_changes_nothing() {
    play_with(setup, a_change_in_doubt_is_taken_back);
}

pub fn a_change_in_doubt_is_taken_back(world: &mut World) {
    let node = world.nodes().start;
    load(world, node, 1);
    hinder_proposals(world, node, Fate::Held, 3 * SECOND);
    assert!(load(world, node, 2).is_error("INDOUBT"));
    assert!(matches!(load(world, node + 1, 1), Reply::Bulk(_)));
    world.run_for(5 * SECOND);
    assert_everywhere(world, "f", 1);
}

#[test]
fn a_load_in_doubt_does_not_follow_a_delete_that_has_found_nothing() {
    play_with(setup, |world| {
        let node = world.nodes().start;
        hinder_proposals(world, node, Fate::Held, 3 * SECOND);
        assert!(load(world, node, 1).is_error("INDOUBT"));
        assert!(ask(world, node + 1, "FUNCTION DELETE f").is_error("ERR Library not found"));
        world.run_for(5 * SECOND);
        assert!(ask(world, node, "FCALL f 0").is_error("ERR Function not found"));
    });
}

#[test]
fn a_change_whose_client_has_left_does_not_follow_a_later_one() {
    play_with(setup, |world| {
        let node = world.nodes().start;
        hinder_proposals(world, node, Fate::Lost, SECOND);
        let given_up = begin_load(world, node, "", "f", 1);
        world.run_for(SECOND / 2);
        world.hang_up(given_up);
        world.run_for(SECOND / 5);
        assert!(matches!(load(world, node + 1, 2), Reply::Bulk(_)));
        world.run_for(2 * SECOND);
        assert_everywhere(world, "f", 2);
    });
}

#[test]
fn nor_does_it_if_its_client_has_left_at_once() {
    play_with(setup, a_client_leaves_at_once);
}

pub fn a_client_leaves_at_once(world: &mut World) {
    let node = world.nodes().start;
    hinder_proposals(world, node, Fate::Lost, SECOND / 2);
    let given_up = begin_load(world, node, "", "f", 1);
    world.run_for(SECOND / 200);
    world.hang_up(given_up);
    world.run_for(SECOND / 200);
    assert!(matches!(load(world, node + 1, 2), Reply::Bulk(_)));
    world.run_for(2 * SECOND);
    assert_everywhere(world, "f", 2);
}

/// Both propose for the same revision, and the second then takes the first one's for a rival's.
#[test]
#[should_panic = "f should give 2"]
fn known_bug_of_two_closed_clients_at_one_node_the_earlier_load_wins() {
    play_with(setup, |world| {
        let node = world.nodes().start;
        hinder_proposals(world, node, Fate::Delayed(SECOND / 50), SECOND / 10);
        for number in [1, 2] {
            let client = begin_load(world, node, "", "f", number);
            world.run_for(SECOND / 200);
            world.hang_up(client);
            world.run_for(SECOND / 1000);
        }
        world.run_for(2 * SECOND);
        assert_everywhere(world, "f", 2);
    });
}

#[test]
#[should_panic = "g should give 1"]
fn known_bug_an_unread_load_is_left_out_for_one_of_another_library() {
    play_with(setup, |world| {
        let node = world.nodes().start;
        hinder_proposals(world, node, Fate::Lost, SECOND / 2);
        let client = begin_load(world, node, "", "g", 1);
        world.run_for(SECOND / 200);
        world.hang_up(client);
        assert!(matches!(load(world, node + 1, 2), Reply::Bulk(_)));
        world.run_for(2 * SECOND);
        assert_everywhere(world, "g", 1);
    });
}

#[test]
fn all_changes_of_a_client_that_has_left_at_once_are_made_if_no_other_meets_them() {
    play_with(setup, |world| {
        let node = world.nodes().start;
        load(world, node + 1, 1);
        world.run_for(SECOND);
        hinder_proposals(world, node, Fate::Lost, SECOND / 2);
        let client = world.listen(node, "FUNCTION FLUSH");
        let code = "#!lua name=g\nserver.register_function('g', function() return 2 end)";
        world.say_words(client, &["FUNCTION", "LOAD", code].map(str::as_bytes));
        world.run_for(SECOND / 200);
        world.hang_up(client);
        world.run_for(2 * SECOND);
        assert_everywhere(world, "g", 2);
    });
}

#[test]
fn a_repeated_attempt_gets_the_answer_of_the_first_and_undoes_nothing() {
    play_with(setup, |world| {
        let node = world.nodes().start;
        for node in [node, node + 1] {
            let failed = ask(world, node, "FUNCTION ATREVISION 0 ID 6 DELETE f");
            assert!(failed.is_error("ERR Library not found"));
            let attempt = begin_load(world, node, "ATREVISION 1 ID 7", "f", 1);
            assert!(matches!(reply(world, attempt, 1), Reply::Bulk(_)));
            if node == world.nodes().start {
                load(world, node, 2);
            }
            assert_everywhere(world, "f", 2);
        }
    });
}

#[test]
fn a_delete_succeeds_although_its_node_first_hears_of_a_later_one() {
    play_with(setup, |world| {
        let node = world.nodes().start;
        all_nodes_load_at_once(world);
        world.obstruct(Fate::Lost, SECOND / 5, move |it| {
            it.to == node && matches!(it.message, Message::Node(ToNode::Map { .. }))
        });
        let deletes = [node, node + 1].map(|it| {
            let listener = world.listen(it, &format!("FUNCTION DELETE f{it}"));
            world.run_for(SECOND / 20);
            listener
        });
        for listener in deletes {
            let reply = reply(world, listener, 0);
            assert!(!reply.is_error(""), "{reply:?}");
        }
    });
}

#[test]
fn hundreds_of_clients_can_load_one_library_at_once() {
    play_with(setup, |world| {
        let nodes = world.nodes().cycle().take(300);
        for listener in Vec::from_iter(nodes.map(|it| begin_load(world, it, "", "f", 1))) {
            assert!(matches!(reply(world, listener, 1), Reply::Bulk(_)));
        }
    });
}
