//! A backup of a master's head dies while no coordinator can help.

use crate::stage::{FOREVER, SECOND, Stage, play, play_with, without_spares};
use scatterback_sim::clients::Reply;
use scatterback_sim::world::Id;
use scatterback_sim::world::network::id_of;
use scatterback_sim::{Setup, World};

pub const OUTAGES: [fn(&mut World); 3] = [
    |world| world.coordinators().for_each(|id| world.kill(id)),
    |world| world.isolate(&world.coordinators().collect::<Vec<_>>(), FOREVER),
    |world| world.trouble_store(1, FOREVER),
];

fn read_after_the_backup_dies(world: &mut World, outage: fn(&mut World)) -> Option<Reply> {
    let subject = world.subject();
    outage(world);
    world.run_for(SECOND * 2);
    world.kill(subject.backups[0]);
    world.run_for(SECOND * 3);
    world.try_get_at(subject.master, subject.key)
}

#[test]
fn a_master_that_needs_a_coordinator_does_not_redirect_in_a_circle() {
    for outage in OUTAGES {
        play_with(
            |seed| without_spares(Setup::plain(seed, 6)),
            |world| {
                let reply = read_after_the_backup_dies(world, outage);
                let is_true = |it: &Reply| it.error().is_none() || it.is_error("TRYAGAIN");
                assert!(reply.as_ref().is_some_and(is_true), "{reply:?}");
            },
        );
    }
}

#[test]
fn a_master_that_is_cut_off_from_most_nodes_still_redirects() {
    play(8, |world| {
        let subject = world.subject();
        world.isolate(&[subject.master, subject.backups[0]], FOREVER);
        world.run_for(SECOND * 4);
        let reply = world.try_get_at(subject.master, subject.key);
        assert!(
            reply.as_ref().is_some_and(|it| it.is_error("MOVED")),
            "{reply:?}"
        );
    });
}

#[test]
fn a_master_serves_reads_after_losing_a_backup_without_a_coordinator() {
    for outage in OUTAGES {
        play(6, |world| {
            let reply = read_after_the_backup_dies(world, outage);
            assert!(
                reply.is_some_and(|it| it.error().is_none()),
                "a living master's key cannot be read"
            );
        });
    }
}

/// Six of sixteen nodes are cut off together. They are most of the neighbours that each one asks.
/// Returns what their old owners say of their keys, which the other side serves by now.
fn replies_of_an_island() -> Vec<Option<Reply>> {
    let mut world = World::new(scatterback_sim::Setup::plain(0, 16));
    world.operator().await_service();
    let members = world.observer.map.up().take(6);
    let island: Vec<Id> = members.map(|it| id_of(it.profile.peer_addr)).collect();
    let owner = |world: &World, key: usize| world.observer.owner(world.workload.keys[key].slot);
    let keys = world.keys(|_| true).into_iter();
    let owners = keys.map(|key| (key, owner(&world, key).unwrap()));
    let inside: Vec<_> = owners.filter(|(_, it)| island.contains(it)).collect();
    world.isolate(&island, FOREVER);
    world.run_for(SECOND * 5);
    let ask = |(key, old_owner)| {
        let new_owner = owner(&world, key).unwrap();
        assert!(!island.contains(&new_owner));
        let reply = world.try_get_at(new_owner, key);
        assert!(reply.is_some_and(|it| it.error().is_none()));
        world.try_get_at(old_owner, key)
    };
    inside.into_iter().map(ask).collect()
}

fn is_redirection(reply: &Option<Reply>) -> bool {
    reply.as_ref().is_some_and(|it| it.is_error("MOVED"))
}

/// Three of its eight neighbours are on the other side.
#[test]
fn a_master_that_is_cut_off_with_most_of_its_neighbours_redirects_to_the_others() {
    let replies = replies_of_an_island();
    let redirected = replies.iter().filter(|it| is_redirection(it)).count();
    assert!(redirected * 4 > replies.len(), "{replies:?}");
}

#[test]
fn a_master_that_is_cut_off_with_most_of_its_neighbours_redirects_every_client() {
    for reply in replies_of_an_island() {
        assert!(
            is_redirection(&reply),
            "a dead master hides the new owners: {reply:?}"
        );
    }
}

/// The nodes that are cut off are the first of the map, so every neighbour of theirs answers.
#[test]
fn a_master_that_is_cut_off_with_all_its_neighbours_leads_its_clients_to_the_other_side() {
    let mut world = World::new(scatterback_sim::Setup::plain(0, 24));
    world.operator().await_service();
    let members = world.observer.map.up().take(9);
    let island: Vec<Id> = members.map(|it| id_of(it.profile.peer_addr)).collect();
    let owner = |world: &World, key: usize| world.observer.owner(world.workload.keys[key].slot);
    let keys = world.keys(|_| true).into_iter();
    let mut moved: Vec<_> = keys.map(|key| (key, owner(&world, key).unwrap())).collect();
    world.isolate(&island, FOREVER);
    world.run_for(SECOND * 5);
    moved.retain(|&(key, old)| owner(&world, key).is_some_and(|new| new != old));
    moved.retain(|(_, old)| island.contains(old));
    assert!(moved.len() > 10);
    for (key, old_owner) in moved {
        let reply = world.try_get_at(old_owner, key);
        assert!(is_redirection(&reply), "{reply:?}");
        let text = reply.as_ref().and_then(Reply::error).unwrap();
        let next = id_of(text.rsplit(' ').next().unwrap().parse().unwrap());
        assert!(!island.contains(&next), "{text}");
    }
}

/// Asks each key's present owner after the fault, unless that is node 0 or 1, and follows up to 16
/// redirections. Returns the last replies.
fn last_replies_after(setup: Setup, fault: fn(&mut World)) -> Vec<Option<Reply>> {
    let mut world = World::new(setup);
    world.operator().await_service();
    world.run_for(SECOND * 3);
    let owner = |key: usize| world.observer.owner(world.workload.keys[key].slot).unwrap();
    let keys = world.keys(|_| true).into_iter();
    let owners: Vec<_> = keys.map(|key| (key, owner(key))).collect();
    fault(&mut world);
    world.run_for(SECOND * 5);
    let follow = |(key, owner)| {
        let mut reply = world.try_get_at(owner, key);
        for _ in 0..16 {
            if is_redirection(&reply) {
                let text = reply.as_ref().and_then(Reply::error).unwrap();
                let next = id_of(text.rsplit(' ').next().unwrap().parse().unwrap());
                reply = world.try_get_at(next, key);
            }
        }
        reply
    };
    let asked = owners.into_iter().filter(|&(_, owner)| owner > 1);
    asked.map(follow).collect()
}

#[test]
fn two_islands_do_not_pass_clients_back_and_forth() {
    let fault: fn(&mut World) = |world| {
        world.isolate(&[0, 1, 2, 3], FOREVER);
        world.isolate(&[4, 5, 6], FOREVER);
    };
    for reply in last_replies_after(without_spares(Setup::plain(0, 20)), fault) {
        let is_served = reply.as_ref().is_some_and(|it| it.error().is_none());
        assert!(is_served, "{reply:?}");
    }
    // A log that has three jurors on the islands cannot be recovered.
    for reply in last_replies_after(Setup::plain(0, 20), fault) {
        let error = reply.as_ref().expect("it is answered").error();
        assert!(
            error.is_none_or(|it| it.contains("its end cannot be proven")),
            "{reply:?}"
        );
    }
}

fn demand_answers_or_refusals(replies: Vec<Option<Reply>>) {
    for reply in &replies {
        assert!(reply.is_some(), "a client was left waiting");
        assert!(!is_redirection(reply), "a client goes in a circle");
    }
    assert!(replies.iter().flatten().any(|it| it.is_error("TRYAGAIN")));
}

fn demand_answers(replies: Vec<Option<Reply>>) {
    for reply in replies {
        assert!(
            reply.as_ref().is_some_and(|it| it.error().is_none()),
            "{reply:?}"
        );
    }
}

/// They are back before anyone's connection is refused, and would hold a client until they join.
#[test]
fn clients_are_not_sent_to_restarted_nodes_that_cannot_join() {
    let fault: fn(&mut World) = |world| {
        OUTAGES[0](world);
        world.run_for(SECOND * 2);
        for node in [0, 1] {
            world.kill(node);
            world.start(node);
        }
    };
    demand_answers_or_refusals(last_replies_after(
        without_spares(Setup::plain(0, 8)),
        fault,
    ));
    demand_answers(last_replies_after(Setup::plain(0, 8), fault));
}

#[test]
fn without_a_coordinator_two_nodes_that_are_cut_off_take_no_other_masters_keys_with_them() {
    demand_answers(last_replies_after(Setup::plain(0, 12), |world| {
        OUTAGES[0](world);
        world.run_for(SECOND * 2);
        world.isolate(&[0, 1], FOREVER);
    }));
}

/// Each side takes the other for the one on which the cluster goes on.
#[test]
#[should_panic(expected = "a client goes in a circle")]
fn known_bug_a_partition_without_a_coordinator_redirects_in_a_circle() {
    demand_answers_or_refusals(last_replies_after(Setup::plain(0, 12), |world| {
        OUTAGES[0](world);
        world.run_for(SECOND * 2);
        world.isolate(&[0, 1, 2, 3, 4], FOREVER);
    }));
}
