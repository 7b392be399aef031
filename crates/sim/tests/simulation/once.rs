//! An exactly-once write that quotes a tenure does without older receipts. It must still run only once.

use crate::races;
use crate::stage::{FOREVER, SECOND, Stage, play_with};
use scatterback_protocol::LogId;
use scatterback_protocol::message::Message::{Backup, Master};
use scatterback_protocol::message::{Borrow, LoanPart, ToBackup, ToMaster};
use scatterback_sim::clients::{Command, KeyKind, Reply, Request};
use scatterback_sim::world::Id;
use scatterback_sim::world::network::{Fate, Packet};
use scatterback_sim::{Setup, World};

#[test]
fn a_quoted_tenure_counts_for_nothing_in_the_next() {
    play_with(races::setup, write_is_repeated_to_the_next_owner);
}

#[test]
fn a_receipt_outlives_the_lender_of_its_slot() {
    play_with(rebalancing, write_is_repeated_after_its_lender_died);
}

pub fn rebalancing(seed: u64) -> Setup {
    Setup {
        rebalance: true,
        cold_keys: 400,
        slots_used: 400,
        value_bytes_max: 50,
        ..Setup::plain(seed, 6)
    }
}

pub fn write_is_repeated_to_the_next_owner(world: &mut World) {
    let subject = world.subject();
    let repeat = set_once(world, subject.master, subject.key);
    kill_and_stall_replay(world, subject.master, subject.log);
    let heir = world.await_heir(subject);
    overwrite_and_repeat(world, heir, repeat);
}

/// The lender's log goes on beyond the borrower's writes, so once it is replayed from disk they are not final.
pub fn write_is_repeated_after_its_lender_died(world: &mut World) {
    world.obstruct(Fate::Lost, FOREVER, |packet| {
        matches!(
            packet.message,
            Master(ToMaster::Borrow(Borrow {
                part: LoanPart::From(_),
                ..
            }))
        )
    });
    world.kill(0);
    world.start(0);
    let cold = world.keys(|key| key.kind == KeyKind::Cold);
    let on_loan = |world: &World| {
        cold.iter().find_map(|&key| {
            let tenure = world
                .observer
                .map
                .tenure_of(world.workload.keys[key].slot)?;
            world
                .observer
                .map
                .master_of(tenure.sources.first()?.log)
                .map(|_| (key, tenure.id))
        })
    };
    assert!(world.run_until(SECOND * 20, |world| on_loan(world).is_some()));
    let (key, tenure) = on_loan(world).expect("it has just been found");

    // One answer thaws the slots, and the rest of the loan never comes.
    let packet = world.await_sent(
        |packet| matches!(&packet.message, Master(ToMaster::Borrow(it)) if it.tenure == tenure),
    );
    let Master(ToMaster::Borrow(borrow)) = packet.message.clone() else {
        unreachable!()
    };
    let (borrower, lender, log) = (packet.from, packet.to, borrow.source);
    let message = ToMaster::Borrow(Borrow {
        part: LoanPart::Keys(Vec::new()),
        ..borrow
    })
    .into();
    world.transmit(Box::new(Packet { message, ..packet }));
    let repeat = set_once(world, borrower, key);

    let is_kept =
        |key: &&usize| world.observer.owner(world.workload.keys[**key].slot) == Some(lender);
    let kept = *cold
        .iter()
        .find(is_kept)
        .expect("the lender has other keys");
    (0..400).for_each(|_| world.set(kept));
    kill_and_stall_replay(world, lender, log);
    overwrite_and_repeat(world, borrower, repeat);
}

/// Returns the request's duplicate.
fn set_once(world: &mut World, node: Id, key: usize) -> Request {
    let tenure = world
        .observer
        .map
        .tenure_of(world.workload.keys[key].slot)
        .expect("it is assigned")
        .batch;
    let value = world.workload.values.issue(16);
    let request = |is_repeat| Request {
        key,
        command: Command::SetOnce {
            value,
            tenure,
            is_repeat,
        },
    };
    assert!(matches!(
        world.try_at(node, request(false)),
        Some(Reply::Status(_))
    ));
    request(true)
}

fn kill_and_stall_replay(world: &mut World, master: Id, dead: LogId) {
    world.obstruct(
        Fate::Lost,
        FOREVER,
        move |packet| matches!(packet.message, Backup(ToBackup::Split { log, .. }) if log == dead),
    );
    world.kill(master);
    world.run_for(SECOND);
}

fn overwrite_and_repeat(world: &mut World, node: Id, repeat: Request) {
    world.set(repeat.key);
    world.try_at(node, repeat);
    world.try_get_at(node, repeat.key);
}
