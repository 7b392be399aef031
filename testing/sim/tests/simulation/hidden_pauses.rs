//! Masters whose clocks stand still, and the confirmations that keep their reads fresh
//! (rule: wait-out-the-lease).

use crate::races::setup;
use crate::stage::{FOREVER, SECOND, Stage, Subject, play_with, without_spares};
use scatterback_protocol::message::Message::{Backup, Master, Node};
use scatterback_protocol::message::{ToBackup, ToMaster, ToNode};
use scatterback_sim::clients::Reply;
use scatterback_sim::world::Id;
use scatterback_sim::world::network::{Fate, Packet};
use scatterback_sim::world::process::Step;
use scatterback_sim::{Promise, Setup, World};
use std::time::Duration;

const MS: Duration = Duration::from_millis(1);

/// With and without a second thread and a firewall.
fn varied(seed: u64) -> Setup {
    Setup {
        replication_threads: seed % 2 == 1,
        blocks_datagrams: seed % 3 == 2,
        ..setup(seed)
    }
}

#[test]
fn a_master_serves_no_stale_read_after_a_hidden_pause() {
    for step in [Step::Receive, Step::ReadClock, Step::Poll, Step::Send] {
        play_with(varied, |world| read_after_a_hidden_pause(world, step));
    }
}

/// The master is deposed while it is paused, and the news of that is slow to reach it. The answers
/// to a renewal from before the pause are quicker.
pub fn read_after_a_hidden_pause(world: &mut World, step: Step) {
    let subject @ Subject { key, master, .. } = world.subject();
    world.try_get_at(master, key);
    world.await_sent(|packet| packet.from == master && matches!(packet.message, Backup(_)));
    world.pause(master, step, FOREVER);
    world.run_for(SECOND / 10);
    let paused_at = world.now;
    world.obstruct(Fate::Lost, SECOND * 10, move |packet| packet.to == master);
    let new_owner = world.await_recovery_master(subject);
    world.run_for(SECOND);
    let write = world.new_value(key);
    assert!(matches!(
        world.try_at(new_owner, write),
        Some(Reply::Status(_))
    ));
    let reader = world.begin_at(master, world.workload.read(key));
    world.run_for(SECOND / 100);
    world.resume_unaware(master, world.now - paused_at);
    world.run_until(SECOND * 3, |world| world.is_done(reader));
    let reply = world.last_reply(reader).cloned();
    assert!(reply.is_some(), "the read has not been run");
    world.check_history();
}

/// Pauses the master and these others, and has the key overwritten meanwhile. `meanwhile` comes just
/// before they wake. Nobody tells the master that it is dead.
pub fn depose_unawares(
    world: &mut World,
    subject: Subject,
    others: &[Id],
    meanwhile: impl FnOnce(&mut World),
) {
    let (master, paused_at) = (subject.master, world.now);
    let paused = [&[master], others].concat();
    for &id in &paused {
        world.stall_serving_thread(id, FOREVER);
        world.stall_replication_thread(id, FOREVER);
    }
    let deaf = paused.clone();
    world.obstruct(Fate::Lost, FOREVER, move |packet| {
        let is_news = matches!(
            packet.message,
            Master(ToMaster::Sealed { .. })
                | Node(ToNode::Map { .. })
                | Backup(ToBackup::Seal { .. })
        );
        deaf.contains(&packet.to) && is_news
    });
    world.await_recovery_master(subject);
    world.set(subject.key);
    meanwhile(world);
    world.run_for(MS * 10);
    for id in paused {
        world.resume_unaware(id, world.now - paused_at);
    }
}

fn read_at_the_old_master(world: &mut World, subject: Subject) {
    world.begin_at(subject.master, world.workload.read(subject.key));
}

/// A subject whose master has heard from all its jurors.
pub fn settled_subject(world: &mut World) -> Subject {
    let key = world.subject().key;
    world.run_for(SECOND);
    world.subject_of(key)
}

pub fn roomy(seed: u64) -> Setup {
    Setup {
        replication_threads: seed % 2 == 1,
        ..Setup::plain(seed, 9)
    }
}

pub fn roomy_without_spares(seed: u64) -> Setup {
    without_spares(roomy(seed))
}

#[test]
fn a_sealed_backup_confirms_no_read() {
    play_with(roomy, all_backups_are_sealed);
}

pub fn all_backups_are_sealed(world: &mut World) {
    let subject = settled_subject(world);
    depose_unawares(world, subject, &[], |it| {
        read_at_the_old_master(it, subject)
    });
    world.run_for(SECOND);
    world.check_history();
}

#[test]
fn two_backups_that_have_missed_the_seal_confirm_no_read() {
    play_with(roomy, only_one_backup_is_sealed);
    play_with(roomy_without_spares, only_one_backup_is_sealed);
}

pub fn only_one_backup_is_sealed(world: &mut World) {
    let subject = settled_subject(world);
    world.obstruct(Fate::Lost, FOREVER, move |packet| {
        let is_seal = matches!(packet.message, Backup(ToBackup::Seal { .. }));
        is_seal && subject.backups[1..].contains(&packet.to)
    });
    depose_unawares(world, subject, &[], |it| {
        read_at_the_old_master(it, subject)
    });
    world.run_for(SECOND);
    world.check_history();
}

#[test]
fn a_backup_that_is_paused_together_with_its_master_confirms_no_read() {
    play_with(roomy_without_spares, |world| paused_together(world, 1));
    play_with(roomy, |world| paused_together(world, 1));
    play_with(roomy, |world| paused_together(world, 2));
}

#[test]
fn two_backups_may_be_paused_together_with_a_master_that_has_no_spares() {
    play_with(roomy_without_spares, |world| paused_together(world, 2));
}

pub fn paused_together(world: &mut World, backups: usize) {
    let subject = settled_subject(world);
    let others = &subject.backups[..backups];
    depose_unawares(world, subject, others, |it| {
        read_at_the_old_master(it, subject)
    });
    world.run_for(SECOND);
    world.check_history();
}

#[test]
fn backups_that_have_restarted_and_forgotten_the_seal_confirm_no_read() {
    play_with(roomy, backups_restart_during_a_hidden_pause);
}

pub fn backups_restart_during_a_hidden_pause(world: &mut World) {
    let subject @ Subject { master, .. } = settled_subject(world);
    // Their refusals would make the master leave its head, and need a coordinator.
    world.obstruct(Fate::Lost, FOREVER, move |packet| {
        packet.to == master && matches!(packet.message, Master(ToMaster::Refused { .. }))
    });
    depose_unawares(world, subject, &[], |world| {
        world.run_for(SECOND * 30);
        for backup in subject.backups {
            world.kill(backup);
            world.start(backup);
            world.run_for(SECOND * 5);
        }
        read_at_the_old_master(world, subject);
    });
    world.run_for(SECOND);
    world.check_history();
}

/// Reads the key at its master for so long, and returns the longest wait.
pub fn longest_read(world: &mut World, subject: Subject, time: Duration) -> Duration {
    let (end, mut longest) = (world.now + time, Duration::ZERO);
    while world.now < end {
        let began = world.now;
        let reply = world.try_get_at(subject.master, subject.key);
        assert!(matches!(reply, Some(Reply::Bulk(_))), "{reply:?}");
        longest = longest.max(world.now - began);
    }
    longest
}

#[test]
fn reads_do_not_wait_for_a_backup_that_is_dead_cut_off_paused_or_slow() {
    one_backup_fails(varied, MS * 10);
}

/// That backup may have sealed the log, and only a clock could say otherwise.
#[test]
fn without_spares_reads_wait_for_such_a_backup_only_until_its_head_is_left() {
    one_backup_fails(|seed| without_spares(varied(seed)), MS * 200);
}

fn one_backup_fails(setup: fn(u64) -> Setup, limit: Duration) {
    let faults: [fn(&mut World, Id); 4] = [
        |world, id| world.kill(id),
        |world, id| world.isolate(&[id], FOREVER),
        |world, id| world.pause(id, Step::Receive, SECOND / 4),
        |world, id| world.obstruct(Fate::Delayed(MS * 80), FOREVER, move |it| it.from == id),
    ];
    for fault in faults {
        play_with(setup, |world| {
            let subject = settled_subject(world);
            world.run_for(MS * 4 * world.setup.seed as u32);
            fault(world, subject.backups[0]);
            let longest = longest_read(world, subject, SECOND / 2);
            assert!(longest < limit, "a read waited {longest:?}");
        });
    }
}

#[test]
fn reads_outlast_a_backups_short_pause_without_a_coordinator() {
    play_with(varied, |world| {
        let subject = settled_subject(world);
        world.coordinators().for_each(|id| world.kill(id));
        world.run_for(SECOND * 2);
        world.pause(subject.backups[0], Step::Receive, MS * 130);
        let longest = longest_read(world, subject, SECOND / 2);
        assert!(longest < MS * 10, "a read waited {longest:?}");
    });
}

#[test]
fn reads_go_on_when_datagrams_are_lost() {
    for odds in [1, 3] {
        play_with(varied, |world| {
            let subject = settled_subject(world);
            longest_read(world, subject, MS * 10);
            let is_datagram = |it: &Packet| it.message.datagram().is_some();
            world.obstruct_some(odds, Fate::Lost, FOREVER, is_datagram);
            let longest = longest_read(world, subject, SECOND / 2);
            assert!(longest < MS * 10, "a read waited {longest:?}");
        });
    }
}

#[test]
fn a_write_asks_for_no_confirmation_and_one_that_changes_nothing_does() {
    play_with(varied, |world| {
        let Subject { key, master, .. } = settled_subject(world);
        let (client, name) = (world.listen(master, "PING"), &world.workload.keys[key].name);
        let other = format!("{{{}}}other", name.split(['{', '}']).nth(1).unwrap_or(name));
        for (command, is_read) in [
            ("SET KEY 1", false),
            ("SET KEY 2 NX", true),
            ("INCR KEY", false),
            ("LPUSH KEY 1", true),
            ("EVAL return(redis.call('GET',KEYS[1])) 1 KEY", true),
            ("EVAL return(redis.call('INCR',KEYS[1])) 1 KEY", false),
            ("DBSIZE", true),
            ("DEL KEY", false),
            // It leaves a trace, which is a write.
            ("DEL KEY", false),
            ("LPOP KEY", true),
        ] {
            let name = command.replace("KEY ", &format!("{other} "));
            let words = name.strip_suffix("KEY").map(|it| format!("{it}{other}"));
            // Halfway between two renewals, which would confirm it too.
            world.await_sent(|it| it.to == master && matches!(it.message, Master(_)));
            world.run_for(MS * 10);
            world.say(client, &words.unwrap_or(name));
            let asked = world.run_until_sent(MS * 20, |it| it.message.datagram().is_some());
            assert_eq!(asked.is_some(), is_read, "{command}");
            world.run_for(MS * 20);
        }
        assert_eq!(world.heard(client).len(), 11);
    });
}

/// A connection that puts a request without keys before each of its reads.
struct Sender {
    listener: usize,
    subject: Subject,
}

impl Sender {
    /// It has been reading for a while.
    fn new(world: &mut World, subject: Subject) -> Sender {
        let sender = Sender {
            listener: world.listen(subject.master, "PING"),
            subject,
        };
        for _ in 0..10 {
            sender.read(world);
            world.run_for(MS * 20);
        }
        sender
    }

    fn read(&self, world: &mut World) {
        world.say(self.listener, "CLIENT SETINFO LIB-VER 1");
        let name = &world.workload.keys[self.subject.key].name;
        world.say(self.listener, &format!("GET {name}"));
    }

    /// Whether a read waits for the backups, whose answers are held up.
    fn needs_backups(&self, world: &mut World) -> bool {
        let master = self.subject.master;
        world.obstruct(Fate::Held, MS * 3, move |it| it.to == master);
        let heard = world.heard(self.listener).len();
        self.read(world);
        let is_quick = world.run_until(MS * 2, |it| it.heard(self.listener).len() == heard + 2);
        world.run_for(MS * 20);
        assert!(matches!(world.heard(self.listener), [.., Reply::Bulk(_)]));
        !is_quick
    }

    fn read_after_a_hidden_pause(self, world: &mut World) {
        let heard = world.heard(self.listener).len();
        depose_unawares(world, self.subject, &[], |world| {
            self.read(world);
            self.read(world);
        });
        world.run_for(SECOND * 3);
        let replies = &world.heard(self.listener)[heard..];
        assert_eq!(replies.len(), 4, "{replies:?}");
        if replies.iter().any(|it| matches!(it, Reply::Bulk(_))) {
            Promise::RightAnswers.fail("a read was stale");
        }
    }
}

#[test]
fn no_earlier_request_spares_a_read_the_round_trip() {
    let setups: [fn(u64) -> Setup; 2] = [varied, |seed| without_spares(varied(seed))];
    for setup in setups {
        play_with(setup, |world| {
            let subject = settled_subject(world);
            for _ in 0..2 {
                let sender = Sender::new(world, subject);
                assert!((0..10).all(|_| sender.needs_backups(world)));
            }
        });
    }
}

/// So a hypervisor moves the guests off a host, one after the other.
#[test]
fn a_sender_that_was_paused_before_the_master_gets_no_stale_read() {
    play_with(roomy, |world| {
        let subject = settled_subject(world);
        let sender = Sender::new(world, subject);
        world.run_for(SECOND * 10 + SECOND / 10);
        sender.read_after_a_hidden_pause(world);
    });
}

#[test]
fn a_sender_elsewhere_may_be_paused_together_with_the_master() {
    for setup in [roomy, roomy_without_spares] {
        play_with(setup, |world| {
            let subject = settled_subject(world);
            Sender::new(world, subject).read_after_a_hidden_pause(world);
        });
    }
}
