//! Users and quotas hold in the whole cluster, through any failure.

use crate::functions::reply;
use crate::races::setup;
use crate::stage::{SECOND, play_with};
use scatterback_protocol::Slot;
use scatterback_sim::clients::Reply;
use scatterback_sim::world::Id;
use scatterback_sim::{Promise, World, storms};
use std::cell::Cell;
use std::collections::BTreeSet;

fn ask(world: &mut World, node: Id, command: &str) -> Reply {
    let listener = world.listen(node, command);
    reply(world, listener, 0)
}

#[test]
fn a_password_that_was_removed_at_every_master_stays_removed_after_a_restart_of_everything() {
    play_with(setup, |world| {
        let ok = ask(world, world.nodes().start, "READWRITE");
        for change in ["on >old >new (+get ~a)", "<old"] {
            let command = format!("ACL SETUSER game {change}");
            for listener in Vec::from_iter(world.nodes().map(|it| world.listen(it, &command))) {
                assert_eq!(reply(world, listener, 0), ok);
            }
        }
        world.everyone().for_each(|it| world.kill(it));
        world.run_for(SECOND);
        world.everyone().for_each(|it| world.start(it));
        world.run_for(10 * SECOND);
        for node in world.nodes() {
            assert!(ask(world, node, "AUTH game old").is_error("WRONGPASS"));
            assert_eq!(ask(world, node, "AUTH game new"), ok);
        }
    });
}

/// Sends a command for one key until its master gives an answer that lasts.
fn ask_owner(world: &mut World, name: &str, key: &str, rest: &str) -> Reply {
    for _ in 0..100 {
        if let Some(owner) =
            (world.observer.owner(Slot::of(key.as_bytes()))).filter(|&it| world.is_running(it))
        {
            let reply = ask(world, owner, format!("{name} {key} {rest}").trim_end());
            if !matches!(reply, Reply::Error(_)) || reply.is_error("OOM") {
                return reply;
            }
        }
        world.run_for(SECOND / 10);
    }
    panic!("{key} is not served");
}

/// Writes keys of about 240 bytes in some of the workload's slots, since the last checks allow no others, and returns those that were taken.
fn fill(world: &mut World, prefix: &str, numbers: std::ops::Range<usize>) -> Vec<String> {
    let slots = BTreeSet::from_iter(world.workload.keys.iter().map(|it| it.slot));
    let spread = slots.iter().step_by(slots.len().div_ceil(20)).cycle();
    let keys = (numbers.zip(spread))
        .map(|(number, slot)| format!("{prefix}{:-<7}{number}", slot.some_tag()));
    keys.filter(|key| {
        world.run_for(SECOND / 50);
        !ask_owner(world, "SET", key, &"v".repeat(200)).is_error("OOM")
    })
    .collect()
}

fn used(world: &mut World) -> Vec<u64> {
    world.run_for(3 * SECOND);
    let status = world.operator().status().expect("a coordinator answers");
    status.quotas_in_use().map(|it| it.1).collect()
}

fn assert_kept(world: &mut World, keys: &[String]) {
    for key in keys {
        if ask_owner(world, "EXISTS", key, "") != Reply::Integer(1) {
            Promise::RightAnswers.fail(format!("{key} was evicted"));
        }
    }
}

#[test]
fn a_cache_keeps_to_its_quota_and_spares_other_keys_through_a_crash_and_random_faults() {
    let beyond_limits = Cell::new(0);
    play_with(setup, |world| {
        cache_beside_durable_keys(world);
        let mut kept = fill(world, "c:keep", 0..20);
        ask(world, world.nodes().start, "QUOTA SET c: 10kB EVICT");
        storms(world);
        // A storm may fail so many machines that the operator gives some slots up. Only their keys may be missing.
        let limits_met = std::mem::take(&mut world.observer.known_limits_met);
        beyond_limits.update(|it| it + limits_met.min(1));
        let forfeited = world.workload.keys.iter().filter(|it| it.forfeited);
        let lost = BTreeSet::from_iter(forfeited.map(|it| it.slot));
        kept.retain(|key| {
            !lost.contains(&Slot::of(key.as_bytes()))
                || ask_owner(world, "EXISTS", key, "") == Reply::Integer(1)
        });
        assert_kept(world, &kept);
        let (after, bytes) = (
            used(world),
            kept.iter().map(|it| it.len() as u64 + 232).sum::<u64>(),
        );
        assert!(after[0] <= 10_000 && after[1] == bytes, "{after:?} {bytes}");
        for prefix in ["c:", "c:keep", "d:"] {
            ask(
                world,
                world.nodes().start,
                &format!("QUOTA SET {prefix} 1 EVICT"),
            );
        }
        assert_eq!(used(world), [0; 3]);
    });
    assert!(beyond_limits.get() <= 2, "{beyond_limits:?}");
}

pub fn cache_beside_durable_keys(world: &mut World) {
    let first = world.nodes().start;
    ask(world, first, "QUOTA SET c:keep 1MB");
    ask(world, first, "QUOTA SET c: 20kB EVICT");
    let kept = [fill(world, "c:keep", 0..20), fill(world, "d:", 0..20)].concat();
    assert_eq!(fill(world, "c:", 0..150).len(), 150);
    assert_kept(world, &kept);
    let before = used(world);
    // It is the one that adds up the reports.
    world.kill(first);
    world.start_after(first, SECOND);
    assert_eq!(fill(world, "c:", 150..300).len(), 150);
    assert_kept(world, &kept);
    let after = used(world);
    assert!(
        (15_000..=20_000).contains(&after[0]) && after[1] == before[1],
        "{before:?} {after:?}"
    );
}

#[test]
fn one_slot_may_use_a_whole_quota_and_then_no_other_gets_any() {
    play_with(setup, |world| {
        ask(world, world.nodes().start, "QUOTA SET g: 10kB");
        assert_eq!(fill(world, "g:{one}", 10..60).len(), 40);
        let owner = world.observer.owner(Slot::of(b"one")).expect("it has one");
        world.kill(owner);
        world.start_after(owner, SECOND);
        world.run_for(5 * SECOND);
        assert_eq!(
            fill(
                world,
                "g:elsewhere and with a long name"
                    .replace(' ', "-")
                    .as_str(),
                0..20
            )
            .len(),
            0
        );
    });
}

#[test]
fn a_cache_whose_quota_exceeds_the_memory_gives_way_to_other_keys() {
    play_with(crate::limits::small_memories, |world| {
        ask(world, world.nodes().start, "QUOTA SET c: 1GB EVICT");
        fill(world, "c:", 0..2500);
        assert!(used(world)[0] < 2000 * 240);
        let logins = fill(world, "login:", 0..200);
        assert_eq!(logins.len(), 200);
        assert_kept(world, &logins);
    });
}
