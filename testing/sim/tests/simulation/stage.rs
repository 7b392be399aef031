//! What the scripts have in common.

use scatterback_protocol::LogId;
use scatterback_protocol::message::{Message, ToBackup, ToMaster};
use scatterback_sim::clients::{Command, Habits, KeyKind, Reply, Request};
use scatterback_sim::world::Id;
use scatterback_sim::world::network::{Fate, Packet};
use scatterback_sim::{Failure, Promise, Setup, World, run_script, traced};
use std::time::Duration;

pub const SECOND: Duration = Duration::from_secs(1);
pub const FOREVER: Duration = Duration::from_secs(3600);

/// Each script runs in this many worlds, which differ in their small delays and random choices.
const SEEDS: u64 = 12;

/// A string key that has been written, and those who keep it.
#[derive(Clone, Copy)]
pub struct Subject {
    pub key: usize,
    pub master: Id,
    pub log: LogId,
    pub backups: [Id; 3],
}

pub fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// A head's jury is only its backups, as it is among four machines.
pub fn without_spares(setup: Setup) -> Setup {
    Setup {
        spares_max: 0,
        ..setup
    }
}

pub fn play(nodes: usize, script: impl Fn(&mut World)) {
    play_with(|seed| Setup::plain(seed, nodes), script);
}

pub fn play_with(setup: impl Fn(u64) -> Setup, script: impl Fn(&mut World)) {
    if let Err((seed, failure)) = try_play(setup, script) {
        panic!("{failure}\nTo see it, run this test with TRACE_SEED={seed}");
    }
}

/// The script gets a healthy cluster with every key written, and must leave one that can recover.
pub fn try_play(
    setup: impl Fn(u64) -> Setup,
    script: impl Fn(&mut World),
) -> Result<(), (u64, Failure)> {
    let run = |seed| {
        let result = run_script(setup(seed), |world| {
            world.operator().await_service();
            world.operator().demand_recovery(false);
            script(world);
            world.end_load();
            world.end_faults();
            world.operator().demand_recovery(false);
            if world.observer.known_limits_met > 0 {
                Promise::Recovery.fail("a script must not lean on a known limit unawares");
            }
        });
        result.map(drop).map_err(|failure| (seed, failure))
    };
    match std::env::var("TRACE_SEED") {
        Ok(seed) => traced(tracing::Level::DEBUG, || {
            run(seed.parse().expect("a number"))
        }),
        Err(_) => (0..SEEDS).try_for_each(run),
    }
}

pub trait Stage {
    fn subject(&mut self) -> Subject;
    fn subject_of(&mut self, key: usize) -> Subject;
    /// The backups of the log's newest head, and then its spares.
    fn jury_of(&self, log: LogId) -> Vec<Id>;
    /// The spares of the master's head hear of no later one, so only a coordinator can stand in for a close.
    fn lose_briefs(&mut self, master: Id);
    /// Standing heirs hear nothing more from their wards, until the network is healed.
    fn keep_heirs_cold(&mut self);
    fn new_value(&mut self, key: usize) -> Request;
    /// These two follow redirections, and try until they are answered.
    fn set(&mut self, key: usize);
    fn delete(&mut self, key: usize);
    /// Asks one node, once. None if it does not answer within a second.
    fn try_at(&mut self, node: Id, request: Request) -> Option<Reply>;
    fn try_get_at(&mut self, node: Id, key: usize) -> Option<Reply>;
    /// Overwrites the key until its master has moved on by this many heads.
    fn fill_heads(&mut self, subject: Subject, heads: u64);
    fn add_traffic(&mut self);
    fn await_sent(&mut self, wanted: impl FnMut(&Packet) -> bool) -> Packet;
    fn await_death(&mut self, log: LogId);
    /// Returns the key's next master.
    fn await_recovery_master(&mut self, subject: Subject) -> Id;
    fn active_coordinator(&self) -> Id;
    fn cut_all_power(&mut self);
}

impl Stage for World {
    fn subject(&mut self) -> Subject {
        let key = self.keys(|key| key.kind == KeyKind::String)[0];
        self.set(key);
        self.subject_of(key)
    }

    fn subject_of(&mut self, key: usize) -> Subject {
        let master = self
            .observer
            .owner(self.workload.keys[key].slot)
            .expect("the key has a master");
        let log = self.observer.log_of(master).expect("a master has a log");
        let backups = self
            .observer
            .backups(self.observer.head(log).expect("it has a head"));
        Subject {
            key,
            master,
            log,
            backups: backups.try_into().expect("it has three backups"),
        }
    }

    fn jury_of(&self, log: LogId) -> Vec<Id> {
        self.observer
            .jury(self.observer.head(log).expect("it has a head"))
    }

    fn lose_briefs(&mut self, master: Id) {
        let log = self.observer.log_of(master).expect("a master has a log");
        let head = self.observer.head(log).expect("it has a head").open.segment;
        let spares = self.jury_of(log).split_off(3);
        self.obstruct(Fate::Lost, FOREVER, move |it| match it.message {
            Message::Backup(ToBackup::Confirm(question)) if question.log == log => {
                spares.contains(&it.to) && question.brief.is_some_and(|it| it.open_head > head)
            }
            _ => false,
        });
    }

    fn keep_heirs_cold(&mut self) {
        self.obstruct(Fate::Lost, FOREVER, |it| {
            matches!(it.message, Message::Master(ToMaster::Brief(_)))
        });
    }

    fn new_value(&mut self, key: usize) -> Request {
        Request {
            key,
            command: Command::Set(self.workload.values.issue(16)),
        }
    }

    fn set(&mut self, key: usize) {
        let request = self.new_value(key);
        let client = self.begin(&[request]);
        self.finish(client, SECOND * 20);
    }

    fn delete(&mut self, key: usize) {
        let client = self.begin(&[Request {
            key,
            command: Command::Delete,
        }]);
        self.finish(client, SECOND * 20);
    }

    fn try_at(&mut self, node: Id, request: Request) -> Option<Reply> {
        let client = self.begin_at(node, request);
        self.run_until(SECOND, |world| world.is_done(client));
        self.last_reply(client).cloned()
    }

    fn try_get_at(&mut self, node: Id, key: usize) -> Option<Reply> {
        self.try_at(node, self.workload.read(key))
    }

    fn fill_heads(&mut self, subject: Subject, heads: u64) {
        let head = |world: &World| {
            world
                .observer
                .head(subject.log)
                .expect("it has a head")
                .opened_at
        };
        for _ in 0..heads {
            let first = head(self);
            while head(self) == first {
                let request = self.workload.write(subject.key, &mut self.rng);
                let client = self.begin(&[request]);
                self.finish(client, SECOND * 20);
            }
        }
    }

    fn add_traffic(&mut self) {
        for stubborn in [false, false, true] {
            self.add_load(Habits {
                pause_max: SECOND / 20,
                timeout: SECOND,
                pipeline_max: 4,
                stubborn,
            });
        }
    }

    fn await_sent(&mut self, wanted: impl FnMut(&Packet) -> bool) -> Packet {
        self.run_until_sent(SECOND * 20, wanted)
            .expect("the awaited message is sent")
    }

    fn await_death(&mut self, log: LogId) {
        assert!(self.run_until(SECOND * 20, |world| world.observer.deaths.contains(&log)));
    }

    fn await_recovery_master(&mut self, subject: Subject) -> Id {
        let slot = self.workload.keys[subject.key].slot;
        let has_recovery_master = |world: &World| {
            world
                .observer
                .map
                .assignment_of(slot)
                .is_some_and(|assignment| assignment.log != subject.log)
        };
        assert!(self.run_until(SECOND * 20, has_recovery_master));
        self.observer.owner(slot).expect("it has just been named")
    }

    fn cut_all_power(&mut self) {
        (0..self.setup.machines + self.setup.coordinators)
            .for_each(|machine| self.cut_power(machine));
    }

    fn active_coordinator(&self) -> Id {
        self.observer.coordinator().expect("there is one")
    }
}
