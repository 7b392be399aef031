//! More stories, which some seeds tell in a cluster of their own. In the first story every
//! victim is restarted before recovery is demanded, and at most one master is full. That would hide
//! a recovery that waits for the dead, or one that needs more memory than a real cluster has.

use crate::chatter::{one_fault_after_another, storm_of_messages};
use crate::clients::{Command, Key, KeyKind, Request};
use crate::dice::Dice;
use crate::failure::Promise;
use crate::nemesis::Nemesis;
use crate::proxies::{storm_of_trades_through_proxies, storm_through_proxies};
use crate::run::{WIDE_SEEDS, add_clients, storms};
use crate::setup::{FULL_NODES, Setup};
use crate::small_disks;
use crate::traders::{storm_of_convoys, storm_of_trades};
use crate::world::World;
use crate::world::disk::DiskTrouble;
use scatterback_log::Usage;
use scatterback_protocol::admin::NodeStatus;
use scatterback_protocol::room::SLOTS_REPORTED;
use scatterback_protocol::slot::SLOT_COUNT;
use scatterback_protocol::{COPIES, Slot};
use std::ops::{RangeFrom, RangeInclusive};

pub type Sequel = (&'static str, Setup, fn(&mut World));

/// In failure timeouts: how soon every key must be read after deaths with no other fault.
const FAILOVER_TIMEOUTS: u32 = 10;
/// And how soon a failed disk must be noticed, and its replicas made anew.
const DISK_FAILURE_TIMEOUTS: u32 = 200;
const FILL_ROUNDS_MAX: u32 = 14;
const FULL_PERCENT: RangeInclusive<u64> = 85..=90;
/// With fewer nodes and larger slots, the limit on growth may stop the filling this early
/// (rule: room-for-failures).
const SMALL_FULL_PERCENT_MIN: u64 = 75;
/// That is for one node. All of them together must get this far.
const SMALL_CLUSTER_PERCENT_MIN: u64 = 82;

pub fn of(seed: u64) -> impl Iterator<Item = Sequel> {
    let convoys: Sequel = ("with convoys", Setup::for_convoys(seed), storm_of_convoys);
    let small: Sequel = (
        "on small disks",
        small_disks::setup(seed),
        small_disks::heirs_keep_dying,
    );
    (first_of(seed).into_iter())
        .chain(matches!(seed % 25, 5 | 15 | 24).then_some(convoys))
        .chain((seed % 50 == 9 && seed < WIDE_SEEDS).then_some(small))
}

fn first_of(seed: u64) -> Option<Sequel> {
    match seed % 25 {
        1 | 7 | 13 | 19 => Some((
            "with victims that stay dead",
            Setup::with_spare_machines(seed),
            lasting_deaths,
        )),
        9 | 21 => Some((
            "with disks that fail for good",
            Setup::with_spare_machines(seed),
            lasting_disk_failures,
        )),
        3 => Some(("in a full cluster", Setup::for_filling(seed), full_cluster)),
        5 | 17 => Some(("in racks", Setup::with_racks(seed), lost_rack)),
        2 | 8 | 14 | 20 => Some((
            "through proxies",
            Setup {
                forgetful: false,
                ..Setup::with_spare_machines(seed)
            },
            storm_through_proxies,
        )),
        0 | 6 | 12 | 18 => Some(("with trades", Setup::for_trades(seed), storm_of_trades)),
        11 | 22 => Some((
            "with trades through proxies",
            Setup::for_proxied_trades(seed),
            storm_of_trades_through_proxies,
        )),
        4 | 16 => Some((
            "with long requests",
            Setup::with_spare_machines(seed).with_long_requests(),
            storms,
        )),
        10 => Some((
            "with long requests through proxies",
            Setup {
                forgetful: false,
                ..Setup::with_spare_machines(seed).with_long_requests()
            },
            storm_through_proxies,
        )),
        15 | 23 => Some((
            "with messages",
            Setup::for_messages(seed),
            storm_of_messages,
        )),
        24 => Some((
            "with messages and one fault at a time",
            Setup::for_single_faults(seed),
            one_fault_after_another,
        )),
        _ => None,
    }
}

/// One or two servers, and all but one coordinator, may die for good.
fn lasting_deaths(world: &mut World) {
    world.operator().await_service();
    world.operator().demand_recovery(false);
    let spare = (world.setup.machines - COPIES - 1).min(2);
    let mut machines: Vec<_> = (0..world.setup.machines).collect();
    world.rng.shuffle(&mut machines);
    machines.truncate(world.rng.usize(1..=spare));
    let mut nemesis = Nemesis::new(world);
    nemesis.budget.machines.extend(&machines);
    let spared = world.rng.usize(world.coordinators());
    for id in world.coordinators().filter(|&id| id != spared) {
        machines.extend(world.rng.one_in(4).then_some(world.processes[id].machine));
    }
    let is_stormy = world.rng.bool();
    add_clients(world);
    for machine in machines {
        let gap = world.rng.up_to(world.timeout() * 6) * world.rng.u32(..2);
        match is_stormy {
            true => nemesis.storm(world, gap),
            false => world.run_for(gap),
        }
        world.destroy(machine);
    }
    if is_stormy {
        let duration = world.timeout() * world.rng.u32(..8);
        nemesis.storm(world, duration);
        world.end_faults();
    } else {
        demand_failover(world);
    }
    world.end_load();
    world.operator().demand_recovery(false);
    world.operator().demand_clean_memory();
}

/// The disks of one or two machines hang or die, while their nodes run on. Once `status` says that
/// all has its copies, the cluster must bear the loss of those machines and of two more disks.
fn lasting_disk_failures(world: &mut World) {
    world.operator().await_service();
    world.operator().demand_recovery(false);
    let spare = (world.setup.machines - COPIES - 1).min(2);
    let mut machines: Vec<_> = (0..world.setup.machines).collect();
    world.rng.shuffle(&mut machines);
    let (failing, sound) = machines.split_at(world.rng.usize(1..=spare));
    add_clients(world);
    let mut disks = 0;
    for &machine in failing {
        let gap = world.rng.up_to(world.timeout() * 20);
        world.run_for(gap);
        for node in world.on_machine(machine) {
            let trouble = world.rng.pick(&[DiskTrouble::Hung, DiskTrouble::Dead]);
            world.fail_disk(node, trouble);
            disks += 1;
        }
    }
    let deadline = world.now + world.timeout() * DISK_FAILURE_TIMEOUTS;
    let are_noticed =
        |it: &World| it.observer.map.up().filter(|it| it.is_disk_failed).count() == disks;
    if !world.run_until(deadline - world.now, are_noticed) {
        Promise::ThreeCopies.fail("a failed disk still counts");
    }
    demand_failover(world);
    world.end_load();
    loop {
        world.run_for(world.setup.timing.heartbeat() * 2);
        let status = world
            .operator()
            .status()
            .expect("no coordinator has failed");
        let has_copies = |node: &NodeStatus| node.health.is_some_and(|it| !it.is_copying());
        if status.nodes.iter().all(has_copies) {
            break;
        } else if world.now > deadline {
            Promise::ThreeCopies.fail("a failed disk's replicas are not made anew");
        }
    }
    failing.iter().for_each(|&machine| world.destroy(machine));
    for &machine in &sound[..2] {
        (world.on_machine(machine).into_iter()).for_each(|node| world.wipe(node));
    }
    world.end_faults();
    world.operator().demand_recovery(false);
}

/// After a storm in which whole racks fail too, one rack is gone for good.
fn lost_rack(world: &mut World) {
    world.operator().await_service();
    world.operator().demand_recovery(false);
    add_clients(world);
    let (mut nemesis, duration) = (Nemesis::new(world), world.timeout() * world.rng.u32(..16));
    nemesis.storm(world, duration);
    world.end_faults();
    world.end_load();
    world.operator().demand_recovery(false);

    add_clients(world);
    let before = world.rng.up_to(world.timeout() * 4);
    world.run_for(before);
    let rack = world.rng.usize(..world.setup.racks.expect("it has racks"));
    for machine in world.machines_in(rack) {
        world.destroy(machine);
    }
    demand_failover(world);
    world.end_load();
    world.operator().demand_recovery(false);
    world.operator().demand_clean_memory();
}

/// Every key must be read soon.
fn demand_failover(world: &mut World) {
    let reads: Vec<_> = world
        .keys(|_| true)
        .into_iter()
        .map(|key| world.workload.read(key))
        .collect();
    let readers: Vec<_> = reads.chunks(4).map(|reads| world.begin(reads)).collect();
    let deadline = world.now + world.timeout() * FAILOVER_TIMEOUTS;
    readers
        .into_iter()
        .for_each(|reader| drop(world.finish(reader, deadline - world.now)));
}

/// Every node is 85 to 90% full. Then comes a storm, or one node dies for good, for which the
/// cluster has kept room (rule: room-for-failures).
fn full_cluster(world: &mut World) {
    world.operator().await_service();
    world.write_keys(|_| true);
    fill(world);
    add_clients(world);
    if world.setup.absorb > 0 && world.rng.one_in(3) {
        let (before, machine) = (
            world.rng.up_to(world.timeout() * 4),
            world.rng.usize(world.nodes()),
        );
        world.run_for(before);
        world.destroy(machine);
        world.run_for(world.timeout() * 4);
    } else {
        let duration = world.timeout() * world.rng.u32(4..16);
        Nemesis::new(world).storm(world, duration);
        world.end_faults();
    }
    world.end_load();
    world.operator().demand_recovery(false);
    world.operator().demand_clean_memory();
}

/// Adds cold keys until each node has its share, or must keep the rest of its memory free
/// (rule: room-for-failures).
fn fill(world: &mut World) {
    let percent = world.rng.u64(FULL_PERCENT);
    let mut tags = 0..;
    for _ in 0..FILL_ROUNDS_MAX {
        let lacking = lacking_bytes(world, percent);
        if lacking.iter().all(|&bytes| bytes == 0) {
            return;
        }
        let writes = new_cold_keys(world, lacking, &mut tags);
        let writers: Vec<_> = writes.iter().map(|writes| world.begin(writes)).collect();
        for writer in writers {
            world.finish(writer, world.timeout() * 100);
        }
        // The limit on growth follows the nodes' reports, and so lags behind.
        world.run_for(world.setup.timing.heartbeat());
    }
    demand_fullness(world);
}

/// The limit on growth must not have stopped the filling sooner than it has to.
fn demand_fullness(world: &mut World) {
    let is_small = world.setup.nodes < FULL_NODES;
    let (least, least_in_all) = match is_small {
        true => (SMALL_FULL_PERCENT_MIN, SMALL_CLUSTER_PERCENT_MIN),
        false => (*FULL_PERCENT.start(), *FULL_PERCENT.start()),
    };
    let usages = usages(world);
    let sum = |figure: fn(&Usage) -> u64| usages.iter().map(figure).sum::<u64>();
    let in_all = sum(|it| it.live_bytes) * 100 / sum(|it| it.capacity_bytes);
    if in_all < least_in_all {
        Promise::Limits.fail(format!("it can be filled only to {in_all}%"));
    }
    let is_short = |usage: &&Usage| lack(usage, least) > 0;
    let short: Vec<&Usage> = usages.iter().filter(is_short).collect();
    if short.is_empty() {
        return;
    }
    // The emptiest node keeps room for any other master's largest slots, and the next emptiest
    // for that node's own. With that room counted they must be full, not merely nearly so.
    let kept_bytes = largest_slots_bytes(world);
    let keeps_room = |usage: &&Usage| lack(usage, *FULL_PERCENT.start()) <= kept_bytes;
    if !is_small || world.setup.absorb == 0 || short.len() > 2 || !short.iter().all(keeps_room) {
        let lacking = lacking_bytes(world, least);
        Promise::Limits.fail(format!(
            "the nodes cannot be filled to {least}%: they lack {lacking:?}"
        ));
    }
}

/// The most that one master has in those of its slots for which room is kept one by one.
fn largest_slots_bytes(world: &mut World) -> u64 {
    let status = world.operator().status().expect("nothing has failed yet");
    let healths = status.nodes.iter().filter_map(|node| node.health);
    let sums = healths.map(|it| it.largest_slots[..SLOTS_REPORTED - 1].iter().sum());
    sums.max().unwrap_or(0)
}

fn usages(world: &mut World) -> Vec<Usage> {
    let nodes = world.nodes();
    let usage = |node| world.log_in_memory(node).map(|log| log.usage());
    nodes.map(usage).map(Option::unwrap_or_default).collect()
}

/// How many bytes more would fill the node to `percent`.
fn lack(usage: &Usage, percent: u64) -> u64 {
    (usage.capacity_bytes * percent / 100).saturating_sub(usage.live_bytes)
}

fn lacking_bytes(world: &mut World, percent: u64) -> Vec<u64> {
    usages(world).iter().map(|it| lack(it, percent)).collect()
}

/// For each node, the writes of new keys that make up half of what it lacks. So the last round
/// overshoots by one value at most.
fn new_cold_keys(
    world: &mut World,
    mut lacking: Vec<u64>,
    tags: &mut RangeFrom<u32>,
) -> Vec<Vec<Request>> {
    let value_bytes = world.setup.value_bytes_max;
    // In the small cluster a slot can be half of what a node has free.
    let keys_max = if world.setup.nodes < FULL_NODES { 6 } else { 3 };
    let mut writes = vec![Vec::new(); lacking.len()];
    for tag in tags.take(SLOT_COUNT) {
        let slot = Slot::of(format!("full{tag}").as_bytes());
        let owner = world.observer.owner(slot).expect("no node has failed yet");
        for number in 0..world.rng.u32(1..=keys_max) {
            if lacking[owner] == 0 {
                break;
            }
            lacking[owner] = lacking[owner].saturating_sub(2 * value_bytes as u64);
            let (key, name) = (world.workload.keys.len(), format!("{{full{tag}}}{number}"));
            world.workload.keys.push(Key {
                name,
                slot,
                kind: KeyKind::Cold,
                forfeited: false,
                is_scarred: false,
            });
            world.setup.cold_keys += 1;
            let command = Command::Set(world.workload.values.issue(value_bytes));
            writes[owner].push(Request { key, command });
        }
        if lacking.iter().all(|&bytes| bytes == 0) {
            break;
        }
    }
    writes
}
