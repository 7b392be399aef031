//! What the scripts about clocks have in common.

use crate::stage::{self, SECOND, Stage, Subject};
use scatterback_protocol::clocks::ClockStatus;
use scatterback_protocol::message::Message::{self, Coordinator, Node};
use scatterback_protocol::message::{ToCoordinator, ToNode};
use scatterback_sim::clients::{Command, KeyKind, Reply, Request};
use scatterback_sim::world::Id;
use scatterback_sim::{Setup, World};
use std::time::Duration;

/// Its keys expire by the wall clocks, and not by the steady time.
pub fn at_level_8(setup: Setup) -> Setup {
    Setup {
        mixed_builds: true,
        ..setup
    }
}

pub fn level_8(seed: u64) -> Setup {
    at_level_8(crate::races::setup(seed))
}

pub fn is_steady(world: &World) -> bool {
    world.observer.map.era.is_some()
}

/// These two play the script at both feature levels.
pub fn play(nodes: usize, script: impl Fn(&mut World)) {
    play_with(|seed| Setup::plain(seed, nodes), script);
}

pub fn play_with(setup: impl Fn(u64) -> Setup, script: impl Fn(&mut World)) {
    stage::play_with(&setup, &script);
    if let Err((seed, failure)) = stage::try_play(|it| at_level_8(setup(it)), script) {
        panic!("at feature level 8, with seed {seed}: {failure}");
    }
}

/// Ends these nodes so that nothing is left of their time. The steady time outlives processes, so there every machine
/// that carries it loses power.
pub fn lose_time(world: &mut World, nodes: impl Iterator<Item = Id>) {
    if !is_steady(world) {
        return nodes.for_each(|node| world.kill(node));
    }
    for id in nodes.chain(world.coordinators()) {
        world.cut_power(world.processes[id].machine);
    }
    world.coordinators().for_each(|id| world.start(id));
}

pub fn asks_time(message: &Message) -> bool {
    matches!(
        message,
        Node(ToNode::AskTime { .. } | ToNode::AskSteadyTime(_))
    )
}

/// Whether it is the question of a node that has a time.
pub fn shows_time(message: &Message) -> bool {
    match message {
        Node(ToNode::AskTime { cluster_ms, .. }) => cluster_ms.is_some(),
        Node(ToNode::AskSteadyTime(it)) => it.time.is_some(),
        _ => false,
    }
}

pub fn is_reading(message: &Message) -> bool {
    matches!(
        message,
        Coordinator(ToCoordinator::Clock(_)) | Node(ToNode::SteadyTime(_))
    )
}

pub const HOUR_MS: i64 = 3_600_000;

/// The world checks that no key of this kind expires early.
pub fn expiring_subject(world: &mut World) -> Subject {
    let key = world.keys(|key| key.kind == KeyKind::Expiring)[0];
    world.subject_of(key)
}

pub fn set_expiring(world: &mut World, key: usize, lifetime: Duration) {
    let command = Command::SetExpiring(world.workload.values.issue(0), lifetime.as_millis() as u64);
    let client = world.begin(&[Request { key, command }]);
    let reply = world.finish(client, SECOND * 20);
    assert!(matches!(reply, Some(Reply::Status(_))), "{reply:?}");
}

pub fn exists(world: &mut World, key: usize) -> bool {
    let client = world.begin(&[world.workload.read(key)]);
    let reply = world.finish(client, SECOND * 20);
    world.check_history();
    match reply {
        Some(Reply::Bulk(_)) => true,
        Some(Reply::Nil) => false,
        other => panic!("{other:?}"),
    }
}

pub fn stray(world: &mut World, id: Id, error_ms: i64) {
    world.set_stray_wall_clock(world.processes[id].machine, error_ms);
}

/// The key was given 20 s a moment ago.
pub fn expect_its_whole_life_and_no_more(world: &mut World, key: usize) {
    world.run_for(SECOND * 5);
    assert!(exists(world, key), "it has expired early");
    world.run_for(SECOND * 18);
    assert!(!exists(world, key), "it has not expired");
}

pub fn clock_status(world: &mut World) -> ClockStatus {
    world.operator().status().expect("one is active").clocks
}
