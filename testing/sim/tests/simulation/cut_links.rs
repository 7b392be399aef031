//! Single links stay cut, between processes that reach all others. Each scene checks progress while the cut lasts.

use crate::hidden_pauses::settled_subject;
use crate::stage::{FOREVER, SECOND, Stage, Subject, play_with};
use scatterback_protocol::detour::{Cargo, Detour, reader_of};
use scatterback_protocol::message::{Message, ToCoordinator, ToMaster, encode};
use scatterback_sim::world::Id;
use scatterback_sim::world::network::Fate;
use scatterback_sim::{Promise, Setup, World};

fn setup(seed: u64) -> Setup {
    Setup {
        replication_threads: seed % 4 >= 2,
        ..crate::races::setup(seed)
    }
}

fn cut(world: &mut World, one: Id, others: &[Id]) {
    let others = others.to_vec();
    let (outward, inward) = (world.setup.seed % 3 != 1, world.setup.seed % 3 != 2);
    world.obstruct(Fate::Lost, FOREVER, move |it| {
        outward && it.from == one && others.contains(&it.to)
            || inward && it.to == one && others.contains(&it.from)
    });
}

fn must_be_written_within_2_s(world: &mut World, key: usize) {
    let write = world.new_value(key);
    let client = world.begin(&[write]);
    must_end_within_2_s(world, client);
}

fn must_end_within_2_s(world: &mut World, client: usize) {
    if !world.run_until(SECOND * 2, |it| it.is_done(client)) {
        Promise::Recovery.fail("a key is away for over 2 s");
    }
}

#[test]
fn a_coordinator_that_has_lost_three_links_recovers_a_crash() {
    play_with(
        setup,
        master_crashes_while_three_jurors_lack_the_coordinator,
    );
}

pub fn master_crashes_while_three_jurors_lack_the_coordinator(world: &mut World) {
    let subject = settled_subject(world);
    cut(world, world.active_coordinator(), &subject.backups);
    world.run_for(SECOND * 5 * (world.setup.seed as u32 % 2));
    world.kill(subject.master);
    must_be_written_within_2_s(world, subject.key);
}

#[test]
fn a_master_without_its_link_to_the_coordinator_replaces_three_backups() {
    play_with(setup, |world| {
        let subject = settled_subject(world);
        cut(world, world.active_coordinator(), &[subject.master]);
        world.run_for(SECOND * 5);
        for backup in subject.backups {
            world.kill(backup);
            world.start(backup);
        }
        must_be_written_within_2_s(world, subject.key);
    });
}

fn replicas_must_be_freed(world: &mut World, subject: Subject) {
    let used = |world: &World| -> u64 {
        let disks = world.nodes().map(|it| &world.processes[it].disk);
        disks.map(|it| it.used_bytes()).sum()
    };
    let (before, heads) = (used(world), 200);
    world.fill_heads(subject, heads);
    world.run_for(SECOND * 5);
    let grown = used(world).saturating_sub(before);
    if grown > heads * world.setup.segment_bytes as u64 {
        Promise::Limits.fail(format!("replicas pile up: {grown} bytes for one key"));
    }
}

#[test]
fn a_master_without_its_link_to_the_coordinator_frees_replicas() {
    play_with(setup, |world| {
        let subject = settled_subject(world);
        cut(world, world.active_coordinator(), &[subject.master]);
        replicas_must_be_freed(world, subject);
    });
}

#[test]
fn replicas_are_freed_while_all_coordinators_are_down() {
    play_with(setup, |world| {
        let subject = settled_subject(world);
        world.coordinators().for_each(|it| world.kill(it));
        replicas_must_be_freed(world, subject);
    });
}

/// The checks after the script find the last write, although its two backups show a head that was freed long ago.
#[test]
fn heads_that_were_freed_without_a_coordinator_cannot_pass_for_the_end() {
    play_with(setup, |world| {
        let subject = settled_subject(world);
        // The next head has nothing that stays.
        world.fill_heads(subject, 3);
        let subject = world.subject_of(subject.key);
        let old_disks =
            [0, 1].map(|it| (subject.backups[it], world.copy_disk(subject.backups[it])));
        let head = world.observer.head(subject.log).unwrap().open.segment;
        world.coordinators().for_each(|it| world.kill(it));
        replicas_must_be_freed(world, subject);
        let (disk, name) = (
            &world.processes[subject.backups[2]].disk,
            format!("{}-{head}.head", subject.log),
        );
        assert!(disk.files().all(|(it, _)| **it != name));
        world.kill(subject.master);
        for (backup, disk) in old_disks {
            world.replace_disk(backup, disk);
        }
    });
}

#[test]
fn the_status_names_a_cut_link_and_its_detour_ends_once_it_is_mended() {
    let cut_links = |world: &mut World| {
        let nodes = world.operator().status().unwrap().nodes;
        nodes.iter().filter(|it| it.is_link_cut).count()
    };
    play_with(setup, |world| {
        let subject = settled_subject(world);
        cut(world, world.active_coordinator(), &[subject.master]);
        world.run_for(SECOND * 5);
        assert_eq!(cut_links(world), 1);
        world.heal_network();
        world.run_for(SECOND * 5);
        assert_eq!(cut_links(world), 0);
        let sent = world.run_until_sent(SECOND * 2, |it| matches!(it.message, Message::Detour(_)));
        assert!(sent.is_none() && !world.observer.deaths.contains(&subject.log));
    });
}

#[test]
fn an_heir_that_cannot_read_the_log_hands_its_slots_on() {
    play_with(setup, heir_gets_no_answer_to_a_read_by_any_route);
}

pub fn heir_gets_no_answer_to_a_read_by_any_route(world: &mut World) {
    let subject = settled_subject(world);
    world.kill(subject.master);
    let heir = world.await_recovery_master(subject);
    obstruct_answers_to_reads(world, heir, Fate::Lost);
    let client = world.begin(&[world.workload.read(subject.key)]);
    must_end_within_2_s(world, client);
}

#[test]
fn an_heir_without_its_links_to_the_heads_backups_answers() {
    play_with(setup, heir_lacks_its_links_to_the_heads_backups);
}

pub fn heir_lacks_its_links_to_the_heads_backups(world: &mut World) {
    let subject = settled_subject(world);
    world.kill(subject.master);
    let heir = world.await_recovery_master(subject);
    if !subject.backups.contains(&heir) {
        cut(world, heir, &subject.backups);
    }
    let client = world.begin(&[world.workload.read(subject.key)]);
    must_end_within_2_s(world, client);
}

#[test]
fn an_heir_whose_links_are_cut_during_its_replay_reads_through_another_node() {
    play_with(setup, heirs_links_are_cut_during_its_replay);
}

pub fn heirs_links_are_cut_during_its_replay(world: &mut World) {
    let (subject, heir) = replay_all_but_the_head(world);
    let holders = subject.backups;
    if !holders.contains(&heir) {
        cut(world, heir, &holders);
    }
    let client = world.begin(&[world.workload.read(subject.key)]);
    must_end_within_2_s(world, client);
}

#[test]
fn an_heir_finds_another_detour_when_the_first_is_cut_too() {
    play_with(setup, |world| {
        let subject = settled_subject(world);
        world.kill(subject.master);
        let heir = world.await_recovery_master(subject);
        if subject.backups.contains(&heir) {
            return;
        }
        cut(world, heir, &subject.backups);
        let answer = world.await_sent(|it| {
            it.to == heir
                && matches!(&it.message, Message::Detour(Detour::From(_, cargo))
                if matches!(**cargo, Cargo::Master(ToMaster::Directory(_) | ToMaster::Chunk(_))))
        });
        cut(world, heir, &[answer.from]);
        let client = world.begin(&[world.workload.read(subject.key)]);
        must_end_within_2_s(world, client);
    });
}

#[test]
fn a_detour_is_taken_round_links_that_lose_only_large_messages() {
    play_with(setup, three_jurors_links_lose_large_messages);
}

pub fn three_jurors_links_lose_large_messages(world: &mut World) {
    let subject = settled_subject(world);
    let (coordinator, jurors) = (world.active_coordinator(), subject.backups);
    world.obstruct(Fate::Lost, FOREVER, move |it| {
        let is_large = matches!(
            it.message,
            Message::Coordinator(ToCoordinator::Inventory(_))
        ) || encode(&it.message).len() > 1400;
        is_large && jurors.contains(&it.from) && it.to == coordinator
    });
    world.kill(subject.master);
    must_be_written_within_2_s(world, subject.key);
}

#[test]
fn a_node_without_its_link_to_the_coordinator_joins_again() {
    play_with(setup, |world| rejoin_behind_a_cut_link(world, false));
}

fn rejoin_behind_a_cut_link(world: &mut World, is_wiped: bool) {
    let subject = settled_subject(world);
    let coordinator = world.active_coordinator();
    cut(world, coordinator, &[subject.master]);
    world.kill(subject.master);
    world.run_for(SECOND * 5);
    if is_wiped {
        world.wipe(subject.master);
    }
    world.start(subject.master);
    let all_are_up = |world: &World| world.observer.map.up().count() == world.nodes().len();
    assert!(world.run_until(SECOND * 3, all_are_up), "it stays outside");
    world.run_for(SECOND * 10);
    assert!(all_are_up(world) && world.observer.deaths.len() == 1);
    assert_eq!(world.active_coordinator(), coordinator);
    must_be_written_within_2_s(world, subject.key);
}

/// A node loses two links and its slots. A crash then leaves one or two more masters with two backups.
#[test]
fn masters_that_reach_too_few_backups_lose_their_slots_although_half_of_the_nodes_do() {
    play_with(
        |seed| Setup::plain(seed, 5),
        |world| {
            world.run_for(SECOND * 3);
            cut(world, 0, &[1, 2]);
            world.run_for(SECOND * 25);
            world.kill(2 + world.setup.seed as usize % 2);
            world.run_for(SECOND * 4);
            for key in world.keys(|it| it.kind == scatterback_sim::clients::KeyKind::Cold) {
                must_be_written_within_2_s(world, key);
            }
            world.run_for(SECOND * 20);
            assert!(world.observer.deaths.len() <= 4, "slots go back and forth");
        },
    );
}

#[test]
fn an_heir_whose_links_all_drop_large_packets_during_its_replay_answers() {
    play_with(setup, |world| {
        let (subject, heir) = replay_all_but_the_head(world);
        obstruct_answers_to_reads(world, heir, Fate::TooLarge);
        let client = world.begin(&[world.workload.read(subject.key)]);
        must_end_within_2_s(world, client);
    });
}

#[test]
#[should_panic = "it stays outside"]
fn known_bug_a_node_with_an_empty_disk_cannot_join_without_its_link_to_the_coordinator() {
    play_with(setup, |world| rejoin_behind_a_cut_link(world, true));
}

fn obstruct_answers_to_reads(world: &mut World, heir: Id, fate: Fate) {
    world.obstruct(fate, FOREVER, move |it| {
        it.to == heir
            && match &it.message {
                Message::Master(it) => reader_of(it).is_some(),
                message => matches!(message, Message::Detour(_)),
            }
    });
}

fn replay_all_but_the_head(world: &mut World) -> (Subject, Id) {
    let subject = settled_subject(world);
    let holders = subject.backups;
    world.obstruct(Fate::Lost, FOREVER, move |it| {
        holders.contains(&it.from) && matches!(it.message, Message::Master(ToMaster::Chunk(_)))
    });
    world.kill(subject.master);
    let heir = world.await_recovery_master(subject);
    world.run_for(SECOND * 2);
    (subject, heir)
}
