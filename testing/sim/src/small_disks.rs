//! A cluster whose disks have no room for a second copy of everything. Its heirs keep dying in the middle of their
//! copies, and afterwards every dead log must be freed (rule: one-log-can-be-freed).

use crate::clients::{Key, KeyKind};
use crate::dice::Dice;
use crate::failure::Promise;
use crate::nemesis::Nemesis;
use crate::run::add_clients;
use crate::setup::Setup;
use crate::world::World;
use crate::world::network::Packet;
use fastrand::Rng;
use scatterback_protocol::disk::Durability;
use scatterback_protocol::message::{Message, Purpose, ToBackup};

/// In failure timeouts. It covers the wait for a node that returns, and that for a log which is passed over.
const HEALING_TIMEOUTS: u32 = 1000;

pub fn setup(seed: u64) -> Setup {
    let (drawn, rng) = (Setup::with_spare_machines(seed), &mut Rng::with_seed(seed));
    let nodes = rng.usize(6..=8);
    Setup {
        nodes,
        machines: nodes,
        masters: nodes,
        segment_bytes: 4 << 10,
        small_write_bytes: drawn.small_write_bytes.min(4 << 10),
        memory_bytes: rng.pick(&[640, 2048]) << 10,
        value_bytes_max: 800,
        cold_keys: nodes * 700,
        slots_used: 300,
        absorb: 0,
        durability: Durability::Disk,
        mixed_builds: false,
        ..drawn
    }
}

pub fn heirs_keep_dying(world: &mut World) {
    world.operator().await_service();
    in_parts(|part| world.write_keys(|key| key.kind == KeyKind::Cold && part(key)));
    world.operator().await_health(false);
    let used: u64 = world
        .nodes()
        .map(|it| world.processes[it].disk.used_bytes())
        .sum();
    let each = used / world.setup.nodes as u64 * world.rng.u64(140..200) / 100;
    let capacity = each + 56 * world.setup.segment_bytes as u64;
    let set_capacity = |world: &mut World, bytes| {
        (world.nodes()).for_each(|node| world.processes[node].disk.capacity_bytes = bytes)
    };
    add_clients(world);
    let mut nemesis = Nemesis::new(world);
    nemesis.budget.is_halved = true;
    for _ in 0..world.rng.u32(2..12) {
        set_capacity(world, Some(capacity));
        let copies = world.rng.usize(1..120);
        let heir = await_copies(world, copies).unwrap_or(world.rng.usize(world.nodes()));
        match world.rng.u8(..8) {
            0..2 => world.nodes().for_each(|id| world.kill(id)),
            2..5 => world.kill(heir),
            5 => world.isolate(&[heir], world.timeout() * 4),
            _ => nemesis.strike_near(world, &[heir]),
        }
        let away = world.rng.up_to(world.timeout() * 6);
        world.run_for(away);
        world.end_faults();
    }
    set_capacity(world, Some(capacity));
    world.end_load();
    await_freeing(world);
    set_capacity(world, None);
    world.operator().await_health(false);
    in_parts(|part| world.read_keys(part));
    // What is right in memory must be right on the disks too.
    world.nodes().for_each(|id| world.kill(id));
    world.end_faults();
    world.run_for(world.timeout() * 4);
    world.operator().await_health(false);
    in_parts(|part| world.read_keys(part));
    world.write_keys(|key| key.kind != KeyKind::Cold);
}

/// One client has the time for only so many keys.
fn in_parts(mut visit: impl FnMut(&dyn Fn(&Key) -> bool)) {
    (0..32).for_each(|part| visit(&|key| key.slot.index() % 32 == part));
}

/// Returns the heir that has given the last of so many orders, unless they stay out.
fn await_copies(world: &mut World, mut count: usize) -> Option<usize> {
    let is_last = |packet: &Packet| {
        let order = matches!(&packet.message, Message::Backup(ToBackup::Copy(it)) if it.purpose == Purpose::Replayed);
        count -= usize::from(order);
        count == 0
    };
    Some(world.run_until_sent(world.timeout() * 12, is_last)?.from)
}

/// A log that waits for an operator is left to the checks that follow.
fn await_freeing(world: &mut World) {
    let deadline = world.now + world.timeout() * HEALING_TIMEOUTS;
    loop {
        world.operator().call_everyone_back();
        let Some(status) = world.operator().status() else {
            return;
        };
        let dead = status.recoveries.iter().filter(|it| it.copied.is_none());
        let dead = Vec::from_iter(dead.map(|it| it.log.0));
        if dead.is_empty() || !status.incomplete.is_empty() {
            return;
        } else if world.now > deadline {
            let disks = world.nodes().map(|it| &world.processes[it].disk);
            let percents =
                disks.map(|it| it.used_bytes() * 100 / it.capacity_bytes.unwrap_or(u64::MAX));
            let percents = Vec::from_iter(percents);
            Promise::Recovery.fail(format!(
                "logs {dead:?} stay, on disks that are {percents:?}% full"
            ));
        }
        world.run_for(world.timeout() * 4);
    }
}
