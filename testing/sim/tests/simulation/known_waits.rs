//! Keys that wait although their data is at hand. These are expected to fail.

use crate::stage::{SECOND, Stage, play, play_with};
use scatterback_coordinator::ConfirmDisks;
use scatterback_protocol::Timing;
use scatterback_protocol::message::{Message, ToNode};
use scatterback_sim::clients::Reply;
use scatterback_sim::world::Id;
use scatterback_sim::{Setup, World};

fn is_read_at(world: &mut World, node: Id, key: usize) -> bool {
    matches!(world.try_get_at(node, key), Some(Reply::Bulk(_)))
}

#[test]
#[should_panic = "a living master serves no read"]
fn known_bug_without_a_coordinator_one_crash_among_four_stops_all_reads() {
    play(4, |world| {
        let subject = world.subject();
        world.coordinators().for_each(|it| world.kill(it));
        world.run_for(SECOND * 3);
        assert!(is_read_at(world, subject.master, subject.key));
        world.kill(subject.backups[0]);
        world.run_for(SECOND * 3);
        let is_read = is_read_at(world, subject.master, subject.key);
        assert!(is_read, "a living master serves no read");
    });
}

#[test]
#[should_panic = "whole disks wait for an operator"]
fn known_bug_nothing_is_served_after_a_power_cut_until_an_operator_comes() {
    let setup = |seed| Setup {
        confirm_disks: ConfirmDisks::InDoubt,
        ..Setup::plain(seed, 6)
    };
    play_with(setup, |world| {
        let subject = world.subject();
        assert!(is_read_at(world, subject.master, subject.key));
        world.cut_all_power();
        world.everyone().for_each(|it| world.start(it));
        world.run_for(SECOND * 30);
        let is_read = world.nodes().any(|it| is_read_at(world, it, subject.key));
        assert!(is_read, "whole disks wait for an operator");
    });
}

#[test]
#[should_panic = "a read has waited for its backups"]
fn known_bug_a_read_waits_when_all_three_backups_fall_silent() {
    play(9, |world| {
        let subject = world.subject();
        world.isolate(&subject.backups, SECOND);
        let began = world.now;
        assert!(is_read_at(world, subject.master, subject.key));
        let waited = world.now - began;
        assert!(waited < SECOND / 50, "a read has waited for its backups");
    });
}

#[test]
fn keys_are_served_at_once_after_a_restart_of_everything() {
    let setup = |seed| Setup {
        timing: Timing {
            failure_timeout: SECOND,
        },
        watchers: true,
        ..Setup::plain(seed, 6)
    };
    play_with(setup, |world| {
        let key = world.subject().key;
        world.everyone().for_each(|it| world.kill(it));
        world.everyone().for_each(|it| world.start(it));
        world.await_sent(|it| {
            matches!(
                it.message,
                Message::Node(ToNode::Ping {
                    map_version: 1..,
                    ..
                })
            )
        });
        let (began, client) = (
            world.now,
            world.begin_patiently(&[world.workload.read(key)]),
        );
        world.finish(client, SECOND * 20);
        let waited = world.now - began;
        assert!(waited < world.timeout() / 2, "{waited:?}");
    });
}
