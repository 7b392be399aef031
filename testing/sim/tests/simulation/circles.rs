//! Whom the coordinator names as standing heirs, and whom it tells first of a death.

use crate::stage::{FOREVER, SECOND, Stage, Subject, play_with};
use scatterback_protocol::message::{Message, ToBackup, ToCoordinator, ToMaster, ToNode};
use scatterback_protocol::will::Will;
use scatterback_sim::clients::KeyKind;
use scatterback_sim::world::Id;
use scatterback_sim::world::network::Fate;
use scatterback_sim::{Promise, Setup, World};
use std::collections::BTreeSet;
use std::time::Duration;

const MS: Duration = Duration::from_millis(1);

pub fn many(seed: u64) -> Setup {
    Setup {
        watchers: true,
        ..Setup::plain(seed, 28)
    }
}

pub fn few(seed: u64) -> Setup {
    Setup {
        watchers: true,
        ..Setup::plain(seed, 20)
    }
}

/// As its master repeats it.
pub fn will_of(world: &mut World, subject: Subject) -> Will {
    world.run_for(SECOND * 3);
    let packet = world.await_sent(|it| {
        matches!(it.message, Message::Coordinator(ToCoordinator::Pong { .. }))
            && it.from == subject.master
    });
    match packet.message {
        Message::Coordinator(ToCoordinator::Pong { standing, .. }) => standing.unwrap().will,
        _ => unreachable!(),
    }
}

pub fn heirs_of(will: &Will, world: &World) -> BTreeSet<Id> {
    let is_heir =
        |node: &Id| (will.shares.iter()).any(|it| world.observer.log_of(*node) == Some(it.heir));
    world.nodes().filter(is_heir).collect()
}

/// Kills the master. Returns who was sealed and who got a map until the first new owner was told of the log, and
/// how long that took.
fn crash(world: &mut World, subject: Subject) -> (BTreeSet<Id>, BTreeSet<Id>, Duration) {
    let (mut sealed, mut mapped, began) = (BTreeSet::new(), BTreeSet::new(), world.now);
    world.kill(subject.master);
    world.await_sent(|it| {
        match it.message {
            Message::Backup(ToBackup::Seal { .. }) => sealed.insert(it.to),
            Message::Node(ToNode::Map { .. }) => mapped.insert(it.to),
            _ => false,
        };
        matches!(it.message, Message::Master(ToMaster::Manifest { .. }))
    });
    (sealed, mapped, world.now - began)
}

pub fn master_with_a_will_crashes(world: &mut World) {
    let subject = world.subject();
    let will = will_of(world, subject);
    let heirs = heirs_of(&will, world);
    let is_judged = |node: &Id| {
        let log = world.observer.log_of(*node).unwrap();
        world.jury_of(log).contains(&subject.master)
    };
    let concerned = &heirs | &world.nodes().filter(is_judged).collect();
    let (sealed, mapped, _) = crash(world, subject);
    // The juries of the last two heads.
    if heirs.len() != 4 || (&sealed - &heirs).len() > 10 || !mapped.is_subset(&concerned) {
        Promise::Recovery.fail(format!(
            "heirs {heirs:?}, sealed {sealed:?}, told {mapped:?} and not {concerned:?}"
        ));
    }
    let slot = world.workload.keys[subject.key].slot;
    let owner = world.await_recovery_master(subject);
    assert_eq!(
        world.observer.log_of(owner),
        will.share_of(slot).map(|it| it.heir)
    );
    world.read_keys(|_| true);
}

#[test]
fn only_jurors_and_heirs_hear_of_a_death_before_the_heirs_have_the_end() {
    play_with(many, master_with_a_will_crashes);
}

/// The heir knows only the heads that the coordinator does.
pub fn last_heads_go_unreported(world: &mut World) {
    let subject = world.subject();
    will_of(world, subject);
    world.obstruct(Fate::Lost, FOREVER, move |it| match &it.message {
        Message::Coordinator(ToCoordinator::Standing(standing)) => standing.log == subject.log,
        Message::Master(ToMaster::Brief(brief)) => brief.log == subject.log,
        _ => false,
    });
    world.write_keys(|it| it.kind == KeyKind::String);
    world.fill_heads(subject, 3);
    let (.., took) = crash(world, subject);
    assert!(took < MS * 30, "it took {took:?}");
    world.obstruct(Fate::Held, MS * 200, |it| {
        matches!(
            it.message,
            Message::Coordinator(ToCoordinator::Digest { .. })
        )
    });
    world.read_keys(|_| true);
}

#[test]
fn a_jury_that_the_coordinator_has_not_heard_of_costs_one_more_round() {
    play_with(few, last_heads_go_unreported);
}

/// The coordinator has chosen that heir itself, so it need not wait for its silence.
#[test]
fn an_heir_that_the_will_does_not_name_gets_the_manifest_at_once() {
    play_with(few, |world| {
        let subject = world.subject();
        let will = will_of(world, subject);
        let jury = world.jury_of(subject.log);
        let mut heirs = heirs_of(&will, world).into_iter();
        let Some(mute) = heirs.find(|it| !jury.contains(it)) else {
            return;
        };
        world.obstruct(Fate::Lost, FOREVER, move |it| {
            it.to == mute && matches!(it.message, Message::Backup(ToBackup::Seal { .. }))
        });
        let (sealed, ..) = crash(world, subject);
        let told_at = world.now;
        world.await_sent(|it| {
            matches!(it.message, Message::Backup(ToBackup::Seal { .. })) && !sealed.contains(&it.to)
        });
        assert!(world.now - told_at < MS * 5, "{:?}", world.now - told_at);
        world.read_keys(|_| true);
    });
}

#[test]
fn a_new_coordinator_changes_no_will() {
    play_with(few, |world| {
        let subject = world.subject();
        let (will, active) = (will_of(world, subject), world.active_coordinator());
        world.kill(active);
        assert!(world.run_until(SECOND * 20, |it| it.active_coordinator() != active));
        assert_eq!(will_of(world, subject), will);
    });
}

#[test]
fn a_dead_heir_is_replaced_and_the_others_keep_their_shares() {
    play_with(few, |world| {
        let subject = world.subject();
        let will = will_of(world, subject);
        let victim = heirs_of(&will, world).pop_first().unwrap();
        let log = world.observer.log_of(victim).unwrap();
        world.kill(victim);
        let amended = will_of(world, subject);
        for share in &will.shares {
            for slot in share.slots.iter() {
                let heir = amended.share_of(slot).expect("each slot has a heir").heir;
                assert_eq!(heir == share.heir, share.heir != log);
            }
        }
    });
}

#[test]
fn heirs_stand_in_other_zones() {
    let in_zones = |seed| Setup {
        zones: Some(3),
        racks: Some(3),
        ..Setup::plain(seed, 12)
    };
    play_with(in_zones, |world| {
        let subject = world.subject();
        let will = will_of(world, subject);
        let mut zones = (0..3).map(|it| world.in_rack(it));
        let own = zones.find(|it| it.contains(&subject.master)).unwrap();
        let heirs = heirs_of(&will, world);
        assert!(heirs.len() == 4 && heirs.iter().all(|it| !own.contains(it)));
    });
}
