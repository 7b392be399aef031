//! Clusters that are large enough to keep their segments on a few triples of nodes.

use crate::racks::total;
use crate::stage::{SECOND, Stage};
use scatterback_format::replica::Key;
use scatterback_protocol::map::copysets::{self, RINGS, Spot};
use scatterback_protocol::{LogId, SegmentId};
use scatterback_sim::clients::{KeyKind, Reply};
use scatterback_sim::world::Id;
use scatterback_sim::world::network::id_of;
use scatterback_sim::{Setup, World, run_script, storms};
use std::collections::{BTreeMap, BTreeSet};

/// The seeds take turns at having no racks, racks, and racks in zones.
pub fn large(seed: u64) -> Setup {
    Setup {
        racks: [None, Some(6), Some(6)][seed as usize % 3],
        zones: (seed % 3 == 2).then_some(3),
        cold_keys: 1500,
        slots_used: 200,
        ..Setup::plain(seed, 24)
    }
}

fn play(script: impl Fn(&mut World)) {
    for seed in 0..3 {
        let result = run_script(large(seed), |world| {
            world.operator().await_service();
            world.operator().demand_recovery(false);
            script(world);
            world.end_load();
            world.end_faults();
            world.operator().demand_recovery(false);
        });
        result.unwrap_or_else(|failure| panic!("seed {seed}: {failure}"));
    }
}

/// The disks that have each closed segment of the living masters.
fn holders(world: &World) -> BTreeMap<(LogId, SegmentId), BTreeSet<Id>> {
    let mut holders = BTreeMap::new();
    for log in world.observer.map.up().map(|it| it.log) {
        let segments = world.observer.digest(log).unwrap_or_default().segments;
        holders.extend(segments.iter().map(|it| ((log, it.id), BTreeSet::new())));
    }
    for node in world.nodes().filter(|&it| world.is_running(it)) {
        let files = world.processes[node].disk.files();
        for key in files.filter_map(|(name, _)| Key::from_file_name(name)) {
            if let Some(nodes) = holders.get_mut(&(key.log, key.segment)) {
                nodes.insert(node);
            }
        }
    }
    holders
}

/// How many of those segments are on no copyset.
fn astray(world: &World) -> usize {
    let members = Vec::from_iter(world.observer.map.up().filter(|it| it.keeps_replicas()));
    let triples = copysets::triples(&Spot::of_all(members.iter().copied()), RINGS);
    let is_home = |nodes: &BTreeSet<Id>| {
        let has = |&place: &usize| nodes.contains(&id_of(members[place].profile.peer_addr));
        triples.iter().any(|it| it.iter().all(has))
    };
    let holders = holders(world);
    assert!(holders.len() > 50);
    holders.values().filter(|it| !is_home(it)).count()
}

fn expect_all_home(world: &mut World) {
    world.run_for(SECOND * 12);
    assert_eq!(astray(world), 0);
}

#[test]
fn segments_that_a_swap_has_put_elsewhere_go_home_and_never_count_as_short() {
    play(|world| {
        expect_all_home(world);
        let (key, mut seen_astray) = (world.subject().key, 0);
        for _ in 0..6 {
            let subject = world.subject_of(key);
            world.stall_serving_thread(subject.backups[0], SECOND / 8);
            world.set(key);
            world.run_for(SECOND);
            seen_astray += total(world, |it| it.segments_astray.unwrap_or(0));
            world.fill_heads(subject, 2);
        }
        assert!(seen_astray > 0);
        for _ in 0..10 {
            world.run_for(SECOND * 4 / 5);
            assert_eq!(total(world, |it| it.segments_short), 0);
        }
        assert_eq!(astray(world), 0);
    });
}

#[test]
fn segments_follow_the_copysets_through_a_death_a_drain_and_a_join() {
    play(|world| {
        world.wipe(3);
        world.operator().drain(8, false);
        expect_all_home(world);
        world.write_keys(|_| true);
        world.start(3);
        world.operator().drain(8, true);
        expect_all_home(world);
        assert!(
            holders(world)
                .values()
                .any(|it| it.contains(&3) || it.contains(&8))
        );
    });
}

#[test]
fn large_clusters_keep_their_promises_under_random_faults() {
    for seed in 0..6 {
        let setup = Setup {
            nodes: 21,
            machines: 21,
            masters: 21,
            racks: large(seed).racks,
            zones: large(seed).zones,
            ..Setup::with_spare_machines(seed)
        };
        run_script(setup, storms).unwrap_or_else(|failure| panic!("seed {seed}: {failure}"));
    }
}

#[test]
fn a_lost_segment_withholds_only_the_keys_that_it_held() {
    play(|world| {
        let cold = world.keys(|key| key.kind == KeyKind::Cold);
        let subject = world.subject_of(cold[0]);
        world.run_for(SECOND * 12);
        let (jury, all) = (world.jury_of(subject.log), holders(world));
        let of_log = || all.iter().filter(|((log, _), _)| *log == subject.log);
        let spares_jury =
            |nodes: &&BTreeSet<Id>| nodes.len() == 3 && nodes.iter().any(|it| !jury.contains(it));
        let lost = of_log().map(|it| it.1).find(spares_jury).unwrap();
        let mut bytes = Vec::new();
        for (name, file) in world.processes[*lost.first().unwrap()].disk.files() {
            let key = Key::from_file_name(name).filter(|it| it.log == subject.log);
            if key.is_some_and(|it| all.get(&(it.log, it.segment)) == Some(lost)) {
                bytes.extend_from_slice(file);
            }
        }
        let owner = |&key: &usize| world.observer.owner(world.workload.keys[key].slot);
        let keys = Vec::from_iter(
            cold.into_iter()
                .filter(|it| owner(it) == Some(subject.master)),
        );
        lost.iter()
            .chain([&subject.master])
            .for_each(|&node| world.kill(node));
        world.run_for(SECOND * 5);

        let mut counts = [0; 2];
        for key in keys {
            let name: &[u8] = world.workload.keys[key].name.as_ref();
            let was_held = bytes.windows(name.len()).any(|it| it == name);
            let heir = world.observer.owner(world.workload.keys[key].slot).unwrap();
            let is_withheld = world
                .try_get_at(heir, key)
                .as_ref()
                .is_none_or(Reply::is_refusal);
            assert!(was_held || !is_withheld);
            counts[usize::from(is_withheld)] += 1;
        }
        assert!(counts.iter().all(|&count| count > 0), "{counts:?}");
    });
}
