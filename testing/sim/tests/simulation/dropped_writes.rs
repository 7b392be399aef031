//! One of four machines falls silent under a master's writes (rule: stranded-writes-are-dropped).

use crate::stage::{FOREVER, SECOND, Stage, Subject, play_with};
use crate::trades::four_machines;
use scatterback_probes::Mutant;
use scatterback_protocol::Slot;
use scatterback_sim::clients::Reply;
use scatterback_sim::world::process::Step;
use scatterback_sim::{Promise, World};

/// With a name in its slot.
fn subject_and_name(world: &mut World) -> (Subject, String) {
    let subject = world.subject();
    (subject, world.workload.keys[subject.key].name.clone() + ":")
}

fn ask(world: &mut World, key: &str, command: &str) -> Option<Reply> {
    let owner = world.observer.owner(Slot::of(key.as_bytes()));
    let client = world.listen(owner.expect("the slot is served"), command);
    world.run_until(SECOND, |it| !it.heard(client).is_empty());
    world.heard(client).first().cloned()
}

#[test]
fn keys_outlive_a_merge_that_has_met_their_dropped_deletes() {
    play_with(four_machines, merge_meets_deletes_that_are_dropped);
}

pub fn merge_meets_deletes_that_are_dropped(world: &mut World) {
    let (subject, name) = subject_and_name(world);
    let keys = Vec::from_iter((0..200).map(|it| format!("{name}{it}")));
    for key in &keys {
        ask(world, key, &format!("SET {key} {}", "x".repeat(1000)));
    }
    let count = format!("EXISTS {}", keys.join(" "));
    let demand_all = |world: &mut World| match ask(world, &name, &count) {
        Some(Reply::Integer(200)) => {}
        reply => Promise::RightAnswers.fail(format!("{reply:?} of 200 confirmed keys are left")),
    };
    world.pause(subject.backups[0], Step::Receive, FOREVER);
    world.listen(subject.master, &format!("DEL {}", keys.join(" ")));
    world.run_for(SECOND * 3);
    demand_all(world);
    world.resume(subject.backups[0]);
    world.run_for(SECOND * 10);
    world.kill(subject.master);
    world.start(subject.master);
    world.operator().demand_recovery(false);
    demand_all(world);
}

/// The mutant stands in for a log that cannot drop them.
#[test]
fn the_status_names_a_master_whose_writes_cannot_be_saved() {
    let stranded = |world: &mut World| {
        let nodes = world.operator().status().unwrap().nodes;
        nodes
            .iter()
            .filter(|it| it.health.is_some_and(|it| it.has_stranded_writes))
            .count()
    };
    Mutant::activate(Some(Mutant::KeepStrandedWrites));
    play_with(four_machines, |world| {
        let subject = world.subject();
        world.pause(subject.backups[0], Step::Receive, FOREVER);
        let write = world.new_value(subject.key);
        world.begin_at(subject.master, write);
        world.run_for(SECOND * 3);
        assert!(stranded(world) > 0);
        world.resume(subject.backups[0]);
        world.run_for(SECOND * 5);
        assert_eq!(stranded(world), 0);
    });
    Mutant::activate(None);
}
