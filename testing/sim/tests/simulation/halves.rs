//! Nodes whose backup half runs on a thread of its own, when only one of the two threads stops.

use crate::stage::{FOREVER, SECOND, Stage, play_with};
use scatterback_sim::world::process::Step;
use scatterback_sim::{Setup, World};

fn play(script: impl Fn(&mut World)) {
    let divided = |seed| Setup {
        replication_threads: true,
        ..Setup::plain(seed, 6)
    };
    play_with(divided, script);
}

#[test]
fn a_node_with_either_thread_stuck_is_declared_dead_and_its_keys_return() {
    for stall in [World::stall_serving_thread, World::stall_replication_thread] {
        play(|world| {
            let subject = world.subject();
            world.add_traffic();
            let began = world.now;
            stall(world, subject.master, FOREVER);
            world.await_death(subject.log);
            assert!(world.now - began < SECOND);
            world.set(subject.key);
            // The history is checked afterwards, so the old value would be caught.
            world.try_get_at(subject.master, subject.key);
            world.stall_serving_thread(subject.master, Default::default());
            world.try_get_at(subject.master, subject.key);
        });
    }
}

#[test]
fn a_backup_confirms_writes_while_its_serving_thread_is_busy() {
    play(|world| {
        let subject = world.subject();
        let (began, heads) = (world.now, world.observer.heads[&subject.log].len());
        world.stall_serving_thread(subject.backups[0], SECOND / 20);
        world.set(subject.key);
        assert!(world.now - began < SECOND / 20);
        assert_eq!(world.observer.heads[&subject.log].len(), heads);
    });
}

#[test]
fn a_pause_of_everything_kills_nobody() {
    play(|world| {
        world.add_traffic();
        for id in world.everyone() {
            world.pause(id, Step::Receive, SECOND);
        }
        world.run_for(SECOND * 3);
        assert_eq!(world.observer.deaths, []);
    });
}
