//! A simulated cluster of real nodes and coordinators keeps its promises under any schedule of
//! faults. Where a seed of the simulator draws its faults blindly, here coverage guides the choice.
#![no_main]

use libfuzzer_sys::arbitrary::{self, Arbitrary};
use scatterback_protocol::message::encode;
use scatterback_sim::clients::{Habits, KeyKind};
use scatterback_sim::world::disk::DiskTrouble;
use scatterback_sim::world::network::{Fate, Packet};
use scatterback_sim::world::process::Step;
use scatterback_sim::{Setup, World, run_script};
use std::time::Duration;

const NODES: usize = 6;
const FAULTS_MAX: usize = 12;
/// Only this many nodes ever lose their disks, which is as many as the design allows for.
const WIPED_NODES: usize = 2;

#[derive(Arbitrary, Debug)]
struct Story {
    seed: u8,
    rebalance: bool,
    watchers: bool,
    replication_threads: bool,
    collections: bool,
    faults: Vec<Blow>,
}

/// The fault strikes after so many more messages have been sent, at the last one's sender, its
/// receiver, or another process.
#[derive(Arbitrary, Debug)]
struct Blow {
    messages: u8,
    victim: u8,
    duration: u8,
    fault: Fault,
}

#[derive(Arbitrary, Debug)]
enum Fault {
    None,
    Kill,
    Stop,
    CutPower,
    Wipe,
    Drain,
    Pause(u8),
    Isolate,
    FalseHint {
        refused: bool,
    },
    FullDisk,
    SlowDisk,
    FailingStore,
    HinderReplays,
    /// Messages of the last one's kind are lost, held, delayed or repeated.
    ObstructKind(u8),
}

libfuzzer_sys::fuzz_target!(|story: Story| {
    let setup = Setup {
        rebalance: story.rebalance,
        watchers: story.watchers,
        replication_threads: story.replication_threads,
        collections: story.collections,
        ..Setup::plain(story.seed.into(), NODES)
    };
    let outcome = run_script(setup, |world| {
        world.operator().await_service();
        world.write_keys(|key| key.kind == KeyKind::Cold);
        for stubborn in [false, false, true] {
            world.add_load(Habits {
                pause_max: world.timeout() / 8,
                timeout: world.timeout() * 2,
                pipeline_max: 4,
                stubborn,
            });
        }
        let blows = story.faults.iter().take(FAULTS_MAX);
        blows.for_each(|blow| strike(world, blow));
        world.run_for(world.timeout() * 2);
        world.end_faults();
        world.end_load();
        world.operator().demand_recovery(false);
    });
    if let Err(failure) = outcome {
        panic!("{failure}");
    }
});

fn strike(world: &mut World, blow: &Blow) {
    let mut passed = 0..blow.messages;
    let last = world.run_until_sent(world.timeout() * 4, |_| passed.next().is_none());
    let victim = match (&last, usize::from(blow.victim)) {
        (Some(packet), 0..64) => packet.from,
        (Some(packet), 64..128) => packet.to,
        (_, other) => other,
    };
    let (victim, node) = (victim % world.everyone().len(), victim % NODES);
    let duration = world.timeout() * u32::from(blow.duration) / 32 + Duration::from_millis(1);
    match blow.fault {
        Fault::None => {}
        Fault::Kill => world.kill(victim),
        Fault::Stop => world.stop(victim),
        Fault::CutPower => world.cut_power(world.processes[victim].machine),
        Fault::Wipe => world.wipe(victim % WIPED_NODES),
        Fault::Drain => world.operator().drain(node, false),
        Fault::Pause(step) => {
            let steps = [Step::Receive, Step::ReadClock, Step::Poll, Step::Send];
            world.pause(victim, steps[usize::from(step % 4)], duration)
        }
        Fault::Isolate => world.isolate(&[victim], duration),
        Fault::FalseHint { refused } => world.hint(
            usize::from(blow.duration) % world.everyone().len(),
            victim,
            refused,
        ),
        Fault::FullDisk => world.trouble_disk(node, DiskTrouble::Full, duration),
        Fault::SlowDisk => world.trouble_disk(node, DiskTrouble::Slow(100), duration),
        Fault::FailingStore => world.trouble_store(2, duration),
        Fault::HinderReplays => world.hinder_replays(1, Fate::Delayed(duration)),
        Fault::ObstructKind(fate) => {
            let (delayed, repeated) = (Fate::Delayed(duration), Fate::Repeated(duration));
            let fate = [Fate::Lost, Fate::Held, delayed, repeated][usize::from(fate % 4)];
            let blocked = last.as_ref().map(kind);
            world.obstruct(fate, duration, move |packet| Some(kind(packet)) == blocked)
        }
    }
    world.start_after(victim, duration);
}

/// A message's encoding starts with the numbers of its variants.
fn kind(packet: &Packet) -> Vec<u8> {
    encode(&packet.message).iter().copied().take(5).collect()
}
