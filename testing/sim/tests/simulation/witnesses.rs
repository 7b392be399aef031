//! Reads whose sender asks the master's backups beside them (rule: witnesses-vouch).

use crate::hidden_pauses::{depose_unawares, roomy, roomy_without_spares, settled_subject};
use crate::stage::{FOREVER, SECOND, Stage, Subject, play_with};
use scatterback_protocol::LogId;
use scatterback_protocol::message::Message::{Backup, Coordinator, Master};
use scatterback_protocol::message::{ToBackup, ToCoordinator, ToMaster};
use scatterback_protocol::witness::Ruling;
use scatterback_sim::clients::Reply;
use scatterback_sim::world::Id;
use scatterback_sim::world::network::Fate;
use scatterback_sim::world::process::Step;
use scatterback_sim::world::witnesses::Canvass;
use scatterback_sim::{Promise, World};
use std::time::Duration;

const MS: Duration = Duration::from_millis(1);

/// A connection to the subject's master, which follows no redirection.
struct Reader {
    listener: usize,
    subject: Subject,
    command: String,
}

/// Any number of clocks may have stood still with the master's, so none may be needed to show that it is dead.
fn trust_clocks(ruling: &mut Ruling) {
    if let Ruling::Consent(it) = ruling {
        it.clocks = [(0, u64::MAX); 3];
    }
}

fn blind() -> Canvass {
    Canvass {
        tamper: Some(trust_clocks),
        ..Canvass::default()
    }
}

impl Reader {
    /// It has been reading for a while.
    fn new(world: &mut World, subject: Subject, canvass: Canvass) -> Reader {
        let reader = Reader {
            listener: world.listen_with_witnesses(subject.master, canvass),
            command: format!("GET {}", world.workload.keys[subject.key].name),
            subject,
        };
        reader.longest_read(world, 12);
        reader
    }

    fn send(&self, world: &mut World) -> usize {
        world.say(self.listener, &self.command);
        world.heard(self.listener).len()
    }

    fn reply(&self, world: &mut World, number: usize) -> Option<Reply> {
        world.run_until(SECOND * 3, |it| it.heard(self.listener).len() > number);
        world.heard(self.listener).get(number).cloned()
    }

    fn longest_read(&self, world: &mut World, reads: usize) -> Duration {
        let read = |_| {
            let (began, number) = (world.now, self.send(world));
            let reply = self.reply(world, number);
            assert!(matches!(reply, Some(Reply::Bulk(_))), "{reply:?}");
            let took = world.now - began;
            world.run_for(MS / 2);
            took
        };
        (0..reads).map(read).max().unwrap_or_default()
    }

    /// Whether a read is answered although the master hears nobody.
    fn needs_no_jurors(&self, world: &mut World) -> bool {
        let master = self.subject.master;
        world.obstruct(Fate::Held, MS * 2, move |it| it.to == master);
        let number = self.send(world);
        let is_quick = world.run_until(MS, |it| it.heard(self.listener).len() > number);
        world.run_for(MS * 10);
        is_quick
    }

    fn read_at_a_deposed_master(&self, world: &mut World, meanwhile: impl FnOnce(&mut World)) {
        let (master, paused_at, mut number) = (self.subject.master, world.now, 0);
        // Nothing may put it in doubt of the time, or it would leave no read to witnesses.
        world.obstruct(Fate::Lost, FOREVER, move |it| it.to == master);
        depose_unawares(world, self.subject, &[], |world| {
            meanwhile(world);
            let lost_ms = (world.now - paused_at).as_millis() as i64;
            world.set_stray_wall_clock(world.processes[master].machine, -lost_ms);
            number = self.send(world);
        });
        match self.reply(world, number) {
            Some(Reply::Bulk(_)) => Promise::RightAnswers.fail("a witnessed read was stale"),
            reply => assert!(reply.as_ref().is_some_and(Reply::is_refusal), "{reply:?}"),
        }
    }

    /// From now on it makes this read, after this write. In both, `@` stands for another key of that slot.
    fn turn_to(&mut self, world: &mut World, write: &str, read: &str) {
        let key = format!("{}:brief", world.workload.keys[self.subject.key].name);
        self.command = read.replace('@', &key);
        world.listen(self.subject.master, &write.replace('@', &key));
        world.run_for(MS * 10);
        // The write may have begun a head, whose witnesses this learns.
        self.longest_read(world, 1);
        assert!(self.needs_no_jurors(world));
    }
}

/// Returns false, and does nothing, if the newest head could not be proven without these.
fn keep_unsealed(world: &mut World, nodes: [Id; 3], jury: &[Id]) -> bool {
    let can_be_proven = jury.iter().filter(|it| nodes.contains(it)).count() <= 2;
    if can_be_proven {
        world.obstruct(Fate::Lost, FOREVER, move |it| {
            nodes.contains(&it.to) && matches!(it.message, Backup(ToBackup::Seal { .. }))
        });
    }
    can_be_proven
}

#[test]
fn a_witnessed_read_needs_no_word_from_the_masters_jurors_also_after_a_change_of_head() {
    for setup in [roomy, roomy_without_spares] {
        play_with(setup, |world| {
            let subject = settled_subject(world);
            let reader = Reader::new(world, subject, Canvass::default());
            assert!((0..10).all(|_| reader.needs_no_jurors(world)));
            world.fill_heads(subject, 1);
            reader.longest_read(world, 1);
            assert!((0..10).all(|_| reader.needs_no_jurors(world)));
        });
    }
}

#[test]
fn witnessed_reads_do_not_wait_for_a_witness_that_is_dead_or_paused() {
    let faults: [fn(&mut World, Id); 2] = [
        |world, id| world.kill(id),
        |world, id| world.pause(id, Step::Receive, SECOND / 4),
    ];
    for fault in faults {
        play_with(roomy, |world| {
            let subject = settled_subject(world);
            let reader = Reader::new(world, subject, Canvass::default());
            fault(world, subject.backups[0]);
            let longest = reader.longest_read(world, 1500);
            assert!(longest < MS * 10, "a read waited {longest:?}");
            assert!(
                reader.needs_no_jurors(world),
                "it has not come back to them"
            );
        });
    }
}

#[test]
fn where_datagrams_are_blocked_no_read_waits_for_one_and_where_many_are_lost_few_do() {
    for (odds, slow_max) in [(1, 0), (30, 20)] {
        play_with(roomy, |world| {
            let canvass = Canvass {
                mishap_odds: Some(odds),
                ..Canvass::default()
            };
            let subject = settled_subject(world);
            let reader = Reader::new(world, subject, canvass);
            let slow = (0..4000)
                .filter(|_| reader.longest_read(world, 1) > MS)
                .count();
            assert!(slow <= slow_max, "{slow} reads were slow");
        });
    }
}

#[test]
fn no_witnessed_read_is_stale() {
    let scripts: [fn(&mut World); 9] = [
        all_are_sealed,
        one_is_sealed,
        answers_are_repeated,
        witnesses_restart,
        names_are_of_an_earlier_head,
        names_are_of_another_log,
        questions_are_lost,
        end_is_the_older_of_two_heads,
        end_is_the_newer_of_two_heads,
    ];
    scripts.into_iter().for_each(|it| play_with(roomy, it));
    scripts[..7]
        .iter()
        .for_each(|it| play_with(roomy_without_spares, it));
}

fn depose_under(world: &mut World, canvass: Canvass) {
    let subject = settled_subject(world);
    Reader::new(world, subject, canvass).read_at_a_deposed_master(world, |_| ());
}

pub fn all_are_sealed(world: &mut World) {
    depose_under(world, blind());
}

pub fn answers_are_repeated(world: &mut World) {
    let repeats_answers = true;
    depose_under(
        world,
        Canvass {
            repeats_answers,
            ..blind()
        },
    );
}

pub fn questions_are_lost(world: &mut World) {
    let mishap_odds = Some(1);
    depose_under(
        world,
        Canvass {
            mishap_odds,
            ..blind()
        },
    );
}

pub fn names_are_of_another_log(world: &mut World) {
    let tamper: Option<fn(&mut Ruling)> = Some(|ruling| match ruling {
        Ruling::Others(names) => names.log = LogId(1 << 40),
        _ => trust_clocks(ruling),
    });
    depose_under(world, Canvass { tamper, ..blind() });
}

pub fn one_is_sealed(world: &mut World) {
    let subject @ Subject {
        backups: [_, b, c],
        log,
        ..
    } = settled_subject(world);
    assert!(keep_unsealed(world, [b, c, c], &world.jury_of(log)));
    Reader::new(world, subject, blind()).read_at_a_deposed_master(world, |_| ());
}

pub fn witnesses_restart(world: &mut World) {
    let subject = settled_subject(world);
    Reader::new(world, subject, blind()).read_at_a_deposed_master(world, |world| {
        world.run_for(SECOND * 30);
        for backup in subject.backups {
            world.kill(backup);
            world.start(backup);
            world.run_for(SECOND * 5);
        }
    });
}

pub fn names_are_of_an_earlier_head(world: &mut World) {
    let subject = settled_subject(world);
    let reader = Reader::new(world, subject, blind());
    world.fill_heads(subject, 1);
    while !keep_unsealed(world, subject.backups, &world.jury_of(subject.log)) {
        world.fill_heads(subject, 1);
    }
    reader.read_at_a_deposed_master(world, |_| ());
}

/// The master opens its next head, which never counts. Returns that one's jury.
fn stand_between_heads(
    world: &mut World,
    Subject {
        key, master, log, ..
    }: Subject,
) -> Vec<Id> {
    world.lose_briefs(master);
    world.obstruct(Fate::Lost, FOREVER, move |it| match it.message {
        Backup(ToBackup::Close { .. }) | Coordinator(ToCoordinator::RaiseMinOpenSegment { .. }) => {
            it.from == master
        }
        Master(ToMaster::Refused { .. }) => it.to == master,
        _ => false,
    });
    let head = |world: &World| world.observer.head(log).expect("it has a head").opened_at;
    let (first, name) = (head(world), world.workload.keys[key].name.clone());
    let writer = world.listen(master, "PING");
    while head(world) == first {
        let filler = world.rng.u128(..).to_string().repeat(16);
        world.say(writer, &format!("SET {name}:filler {filler}"));
        world.run_for(MS * 5);
    }
    world.jury_of(log)
}

pub fn end_is_the_older_of_two_heads(world: &mut World) {
    let subject = settled_subject(world);
    let (reader, older) = (
        Reader::new(world, subject, blind()),
        world.jury_of(subject.log),
    );
    let newer = stand_between_heads(world, subject);
    keep_unsealed(world, [newer[0], newer[1], newer[2]], &older);
    reader.longest_read(world, 2);
    reader.read_at_a_deposed_master(world, |_| ());
}

pub fn end_is_the_newer_of_two_heads(world: &mut World) {
    let subject = settled_subject(world);
    let reader = Reader::new(world, subject, blind());
    let newer = stand_between_heads(world, subject);
    keep_unsealed(world, subject.backups, &newer);
    reader.read_at_a_deposed_master(world, |_| ());
}

#[test]
fn a_master_that_has_hidden_a_pause_shows_no_expired_key_to_a_witnessed_read() {
    play_with(roomy, key_expires_in_a_hidden_pause);
    play_with(roomy, clock_is_corrected_before_a_witness_answers);
    play_with(roomy, key_expires_in_a_longer_hidden_pause);
    play_with(roomy, clock_is_corrected_after_a_longer_pause);
    play_with(
        roomy,
        clock_is_corrected_after_a_longer_pause_and_a_spare_answers,
    );
}

/// A key's lifetime, and a pause, in milliseconds. The witnesses' clocks show only the second pause.
const SHORT: (u32, u32) = (35, 20);
const LONGER: (u32, u32) = (50, 35);

pub fn key_expires_in_a_hidden_pause(world: &mut World) {
    read_after_expiry(world, SHORT, |_, _| ());
}

pub fn key_expires_in_a_longer_hidden_pause(world: &mut World) {
    read_after_expiry(world, LONGER, |_, _| ());
}

fn clock_is_corrected_before_a_witness_answers(world: &mut World) {
    read_after_expiry(world, SHORT, |world, subject| {
        correct_clock(world, subject, MS * 10)
    });
}

pub fn clock_is_corrected_after_a_longer_pause(world: &mut World) {
    // A spare's answer would put the master in doubt again, and have it refuse for that reason.
    read_after_expiry(world, LONGER, |world, subject| {
        correct_clock(world, subject, MS)
    });
}

fn clock_is_corrected_after_a_longer_pause_and_a_spare_answers(world: &mut World) {
    read_after_expiry(world, LONGER, |world, subject| {
        correct_clock(world, subject, MS * 10)
    });
}

fn correct_clock(world: &mut World, subject: Subject, delay: Duration) {
    world.freeze(subject.backups[0], delay);
    world.run_for(MS / 5);
    world.begin_at(subject.master, world.workload.read(subject.key));
}

/// The pause is too short for a verdict, and the read comes before any other news.
fn read_after_expiry(
    world: &mut World,
    (life, pause): (u32, u32),
    meanwhile: fn(&mut World, Subject),
) {
    let subject @ Subject { master, .. } = settled_subject(world);
    let mut reader = Reader::new(world, subject, Canvass::default());
    reader.turn_to(world, &format!("SET @ 1 PX {life}"), "GET @");
    world.obstruct(Fate::Held, MS * pause + MS / 5, move |it| it.to == master);
    world.hide_pause(master, MS * pause);
    let number = reader.send(world);
    meanwhile(world, subject);
    if let Some(Reply::Bulk(_)) = reader.reply(world, number) {
        Promise::RightAnswers.fail("a witnessed read showed an expired key");
    }
    world.run_for(MS * 100);
    let number = reader.send(world);
    assert_eq!(reader.reply(world, number), Some(Reply::Nil));
}

#[test]
fn a_master_that_has_hidden_a_short_pause_shows_no_lifetime_too_long() {
    play_with(roomy, lifetime_is_read_after_a_short_pause);
}

pub fn lifetime_is_read_after_a_short_pause(world: &mut World) {
    let subject @ Subject { master, .. } = settled_subject(world);
    let mut reader = Reader::new(world, subject, Canvass::default());
    reader.turn_to(world, "SET @ 1 PX 500", "GET @");
    reader.command = reader.command.replace("GET", "PTTL");
    world.obstruct(Fate::Held, MS * 15 + MS / 5, move |it| it.to == master);
    world.hide_pause(master, MS * 15);
    let number = reader.send(world);
    // Over 35 ms have passed.
    match reader.reply(world, number) {
        Some(Reply::Integer(470..)) => {
            Promise::RightAnswers.fail("a witnessed read showed too long a lifetime")
        }
        reply => assert!(
            matches!(reply, Some(Reply::Integer(450..)))
                || reply.as_ref().is_some_and(Reply::is_refusal),
            "{reply:?}"
        ),
    }
}

#[test]
fn a_witnessed_read_deletes_no_key_by_a_clock_that_has_leapt() {
    play_with(roomy, clock_leaps_past_a_deadline);
}

pub fn clock_leaps_past_a_deadline(world: &mut World) {
    let subject @ Subject { master, .. } = settled_subject(world);
    let mut reader = Reader::new(world, subject, Canvass::default());
    reader.turn_to(world, "HSETEX @ PX 80 FIELDS 1 f 1", "HGET @ f");
    world.freeze(master, FOREVER);
    let number = reader.send(world);
    world.run_for(MS / 4);
    world.leap_clock(master, MS * 70);
    let first = reader.reply(world, number);
    world.run_for(MS * 10);
    let number = reader.send(world);
    if [first, reader.reply(world, number)].contains(&Some(Reply::Nil)) {
        Promise::RightAnswers.fail("a witnessed read deleted a key before its time");
    }
}
