//! Reads that a side port answers (rule: side-ports-only-read).

use crate::hidden_pauses::{depose_unawares, roomy, settled_subject};
use crate::stage::{FOREVER, SECOND, Stage, Subject, play_with};
use scatterback_probes::Mark;
use scatterback_protocol::message::Message::{Backup, Master};
use scatterback_protocol::message::{ToBackup, ToMaster};
use scatterback_sim::clients::Reply;
use scatterback_sim::world::Id;
use scatterback_sim::world::network::Fate;
use scatterback_sim::world::witnesses::Canvass;
use scatterback_sim::{Promise, Setup, World};
use std::time::Duration;

const MS: Duration = Duration::from_millis(1);

pub fn setup(seed: u64) -> Setup {
    Setup {
        port_threads: true,
        ..roomy(seed)
    }
}

/// A connection that follows no redirection. In its commands, `@` stands for the subject's key.
struct Reader {
    listener: usize,
    key: String,
}

impl Reader {
    fn at(world: &mut World, node: Id, subject: Subject) -> Reader {
        let reader = Reader {
            listener: world.listen(node, "PING"),
            key: world.workload.keys[subject.key].name.clone(),
        };
        world.run_for(MS * 2);
        reader
    }

    /// A side port has just answered it.
    fn new(world: &mut World, subject: Subject) -> Reader {
        let reader = Reader::at(world, subject.master, subject);
        reader.warm_up(world, "GET @");
        reader
    }

    fn warm_up(&self, world: &mut World, read: &str) {
        let has_come = (0..20).any(|_| self.ask_side_port(world, read).is_some());
        assert!(has_come, "no side port answers");
    }

    fn send(&self, world: &mut World, command: &str) -> usize {
        world.say(self.listener, &command.replace('@', &self.key));
        world.heard(self.listener).len()
    }

    fn reply(&self, world: &mut World, number: usize, wait: Duration) -> Option<Reply> {
        world.run_until(wait, |it| it.heard(self.listener).len() > number);
        world.heard(self.listener).get(number).cloned()
    }

    fn ask(&self, world: &mut World, command: &str) -> Option<Reply> {
        let number = self.send(world, command);
        self.reply(world, number, SECOND)
    }

    /// None if the serving thread has answered.
    fn ask_side_port(&self, world: &mut World, read: &str) -> Option<Reply> {
        let before = Mark::ReadAtSidePort.hits();
        let reply = self.ask(world, read);
        reply.filter(|_| Mark::ReadAtSidePort.hits() > before)
    }

    /// Only the side port can answer in that time.
    fn read_without_serving_thread(
        &self,
        world: &mut World,
        node: Id,
        read: &str,
    ) -> Option<Reply> {
        world.stall_serving_thread(node, MS * 5);
        let number = self.send(world, read);
        let reply = self.reply(world, number, MS * 4);
        self.reply(world, number, SECOND * 3);
        reply
    }
}

fn hold_appends(world: &mut World, master: Id, duration: Duration) {
    world.obstruct(Fate::Held, duration, move |it| {
        it.from == master && matches!(it.message, Backup(ToBackup::Append(_)))
    });
}

#[test]
fn a_read_needs_no_serving_thread_also_after_a_change_of_head() {
    play_with(setup, |world| {
        let subject = settled_subject(world);
        let reader = Reader::new(world, subject);
        for _ in 0..2 {
            let reply = reader.read_without_serving_thread(world, subject.master, "GET @");
            assert!(matches!(reply, Some(Reply::Bulk(_))), "{reply:?}");
            world.fill_heads(subject, 1);
            reader.warm_up(world, "GET @");
        }
    });
}

#[test]
fn a_witnessed_read_needs_neither_the_serving_thread_nor_a_round_of_its_master() {
    play_with(setup, |world| {
        let subject @ Subject { master, .. } = settled_subject(world);
        let reader = Reader {
            listener: world.listen_with_witnesses(master, Canvass::default()),
            key: world.workload.keys[subject.key].name.clone(),
        };
        (0..12).for_each(|_| reader.warm_up(world, "GET @"));
        world.obstruct(Fate::Held, MS * 5, move |it| it.to == master);
        let reply = reader.read_without_serving_thread(world, master, "GET @");
        assert!(matches!(reply, Some(Reply::Bulk(_))), "{reply:?}");
    });
}

#[test]
fn a_witnessed_read_shows_no_key_that_has_expired_in_a_short_hidden_pause() {
    play_with(setup, |world| {
        let subject @ Subject { master, .. } = settled_subject(world);
        let reader = Reader {
            listener: world.listen_with_witnesses(master, Canvass::default()),
            key: world.workload.keys[subject.key].name.clone(),
        };
        (0..12).for_each(|_| reader.warm_up(world, "GET @"));
        reader.ask(world, "SET @:brief 1 PX 40");
        let ends = world.now + MS * 40;
        world.run_for(MS * 26);
        (0..3).for_each(|_| reader.warm_up(world, "GET @"));
        world.hide_pause(master, ends + MS * 3 - world.now);
        let reply = reader.read_without_serving_thread(world, master, "GET @:brief");
        assert!(!matches!(reply, Some(Reply::Bulk(_))), "{reply:?}");
    });
}

#[test]
fn reads_do_not_wait_long_for_a_dead_witness_and_come_back_to_the_side_port() {
    play_with(setup, |world| {
        let subject = settled_subject(world);
        let reader = Reader::new(world, subject);
        world.kill(subject.backups[0]);
        for _ in 0..1000 {
            let began = world.now;
            assert!(matches!(reader.ask(world, "GET @"), Some(Reply::Bulk(_))));
            assert!(world.now - began < MS * 10, "{:?}", world.now - began);
        }
        reader.warm_up(world, "GET @");
    });
}

#[test]
fn a_side_port_gives_no_wrong_answer() {
    let scripts: [fn(&mut World); 8] = [
        all_witnesses_are_sealed,
        one_witness_is_sealed,
        key_expires_in_a_hidden_pause,
        write_is_not_saved,
        expiry_is_not_saved,
        read_follows_its_own_write,
        slot_is_anothers,
        heir_has_yet_to_replay,
    ];
    scripts.into_iter().for_each(|it| play_with(setup, it));
}

/// The others' clocks stand still too, so that only a seal can show what has happened.
fn read_at_a_deposed_master(world: &mut World, subject: Subject, others: &[Id]) {
    let reader = Reader::new(world, subject);
    world.stall_port_thread(subject.master, FOREVER);
    depose_unawares(world, subject, others, |_| ());
    if let Some(Reply::Bulk(_)) = reader.read_without_serving_thread(world, subject.master, "GET @")
    {
        Promise::RightAnswers.fail("a side port's read was stale");
    }
}

pub fn all_witnesses_are_sealed(world: &mut World) {
    let subject = settled_subject(world);
    read_at_a_deposed_master(world, subject, &[]);
}

pub fn one_witness_is_sealed(world: &mut World) {
    let subject = settled_subject(world);
    read_at_a_deposed_master(world, subject, &subject.backups[1..]);
}

pub fn key_expires_in_a_hidden_pause(world: &mut World) {
    let subject @ Subject { master, .. } = settled_subject(world);
    let reader = Reader::new(world, subject);
    let write = reader.ask(world, "SET @:brief 1 PX 25");
    assert!(matches!(write, Some(Reply::Status(_))));
    reader.warm_up(world, "GET @:brief");
    world.hide_pause(master, MS * 30);
    if let Some(Reply::Bulk(_)) = reader.read_without_serving_thread(world, master, "GET @:brief") {
        Promise::RightAnswers.fail("a side port showed an expired key");
    }
}

pub fn write_is_not_saved(world: &mut World) {
    let subject = settled_subject(world);
    let (reader, writer) = (Reader::new(world, subject), Reader::new(world, subject));
    // A write may begin a head, and the serving thread answers until that counts.
    let was_answered = (0..5).any(|number| {
        world.run_for(MS * 20);
        reader.warm_up(world, "GET @");
        hold_appends(world, subject.master, MS * 4);
        writer.send(world, &format!("SET @:{number} 1"));
        world.run_for(MS);
        let reply = reader.ask_side_port(world, &format!("GET @:{number}"));
        if reply.as_ref().is_some_and(|it| *it != Reply::Nil) {
            Promise::RightAnswers.fail("a side port showed an unsaved write");
        }
        reply.is_some()
    });
    assert!(was_answered);
}

pub fn expiry_is_not_saved(world: &mut World) {
    let subject = settled_subject(world);
    let reader = Reader::new(world, subject);
    reader.ask(world, "SET @:brief 1 PX 25");
    reader.warm_up(world, "GET @:brief");
    hold_appends(world, subject.master, MS * 40);
    let until = world.now + MS * 39;
    while world.now < until {
        if reader.ask_side_port(world, "GET @:brief") == Some(Reply::Nil) && world.now < until {
            Promise::RightAnswers.fail("a side port showed an expiry that was not saved");
        }
    }
}

pub fn read_follows_its_own_write(world: &mut World) {
    let subject = settled_subject(world);
    let reader = Reader::new(world, subject);
    hold_appends(world, subject.master, MS * 4);
    let first = reader.send(world, "SET @:own 1");
    world.run_for(MS);
    reader.send(world, "GET @:own");
    let replies = [first, first + 1].map(|it| reader.reply(world, it, SECOND));
    if !matches!(replies, [Some(Reply::Status(_)), Some(Reply::Bulk(_))]) {
        Promise::RightAnswers.fail("a read passed its connection's write");
    }
}

pub fn slot_is_anothers(world: &mut World) {
    let subject = settled_subject(world);
    let reader = Reader::new(world, subject);
    let keys = world.workload.keys.iter();
    let mut others = keys.filter(|it| world.observer.owner(it.slot) != Some(subject.master));
    let read = format!(
        "EXISTS {}",
        others.next().expect("there are nine masters").name
    );
    if !reader.ask(world, &read).is_some_and(|it| it.is_refusal()) {
        Promise::RightAnswers.fail("a side port answered for another master's slot");
    }
}

/// The replay gets nothing, so the key is there only once it has been fetched.
pub fn heir_has_yet_to_replay(world: &mut World) {
    let subject = settled_subject(world);
    let writer = Reader::new(world, subject);
    for number in 0..4 {
        writer.ask(world, &format!("SET @:{number} 1"));
        world.fill_heads(subject, 2);
    }
    world.obstruct(Fate::Lost, SECOND * 2, |it| {
        matches!(it.message, Master(ToMaster::Chunk(_)))
    });
    world.kill(subject.master);
    let heir = world.await_recovery_master(subject);
    world.set(subject.key);
    world.run_for(SECOND / 2);
    let reader = Reader::at(world, heir, subject);
    for number in 0..4 {
        reader.warm_up(world, "GET @");
        if !matches!(
            reader.ask(world, &format!("GET @:{number}")),
            Some(Reply::Bulk(_))
        ) {
            Promise::RightAnswers.fail("a side port took a key for absent that was not replayed");
        }
    }
    reader.warm_up(world, "GET @:0");
    let restoring = Mark::ServedWhileRestoring.hits();
    let reply = reader.read_without_serving_thread(world, heir, "GET @:0");
    assert!(matches!(reply, Some(Reply::Bulk(_))), "{reply:?}");
    assert!(Mark::ServedWhileRestoring.hits() > restoring);
}

/// The leap is too short to end the lease.
#[test]
fn a_read_at_a_side_port_finds_no_key_expired_by_a_clock_that_has_leapt() {
    for (write, read) in [
        ("SET @:brief 1 PX 200", "GET @:brief"),
        ("HSETEX @:brief PX 200 FIELDS 1 f 1", "HGET @:brief f"),
    ] {
        play_with(setup, |world| {
            let subject = settled_subject(world);
            let (reader, end) = (Reader::new(world, subject), world.now + MS * 200);
            reader.ask(world, write);
            world.run_for(MS * 160);
            reader.warm_up(world, read);
            while world.now + MS * 25 < end {
                reader.ask(world, read);
            }
            world.leap_clock(subject.master, MS * 30);
            for _ in 0..2 {
                assert!(matches!(reader.ask(world, read), Some(Reply::Bulk(_))));
            }
        });
    }
}
