//! One slot of a lone server is followed, and the test can ask in the place of a `--switch`.

use super::{FOLLOWS, Running, command, run_until};
use crate::fixture::Fixture;
use crate::harness::eventually;
use crate::snapshots::{empty_cluster, say};
use crate::valkey::Valkey;
use redis::{Commands, FromRedisValue, cmd};
use scatterback_protocol::Slot;
use std::process::Command;
use std::time::SystemTime;

pub struct Scene {
    pub source: Valkey,
    pub target: Fixture,
}

impl Scene {
    pub fn new() -> Scene {
        Scene {
            source: Valkey::start_with(None, "--enable-debug-command yes"),
            target: empty_cluster(4),
        }
    }

    pub fn follow(&self, flags: &str) -> Command {
        let flags = format!("--slots {} {flags}", Slot::of(b"a"));
        command(
            self.source.addr,
            &self.target.cluster.client_addrs(),
            &flags,
        )
    }

    pub fn begin(&self, flags: &str) -> Running {
        run_until(FOLLOWS, self.follow(flags))
    }

    pub fn write(&mut self, lines: &str) {
        lines
            .split("; ")
            .for_each(|it| say(&mut self.source.connection, it));
    }

    /// Asks the cluster.
    pub fn query<T: FromRedisValue>(&self, line: &str) -> T {
        query(&self.target, line)
    }

    pub fn deadline(&mut self, name: &str) -> i64 {
        self.query(&format!("PEXPIRETIME {{a}}{name}"))
    }

    #[track_caller]
    pub fn ask(&self, number: u32, task: &str) {
        let answer = self.answer_to(number, task);
        assert!(answer.starts_with("done"), "{answer}");
    }

    pub fn answer_to(&self, number: u32, task: &str) -> String {
        let (ours, slot) = (&mut self.target.stock_client(), Slot::of(b"a"));
        let request = format!("7 {number} {slot}-{slot} {task}");
        eventually("it is asked", || {
            cmd("SET").arg((own_key("request"), &request)).exec(ours)
        });
        eventually(task, || {
            let answers: Vec<String> = ours.hvals(own_key("answers")).unwrap_or_default();
            let answer = answers.concat();
            let answer = answer.strip_prefix(&format!("7 {number} "));
            answer
                .filter(|it| !it.starts_with("working"))
                .map(String::from)
                .ok_or(answers)
        })
    }

    /// The first two requests of a switch. Its horizon is far ahead.
    pub fn release(&self) {
        self.ask(1, "prepare");
        self.ask(2, &format!("release {}", now_ms() + 1_000_000));
    }

    pub fn withdraw(&self) {
        self.query::<()>(&format!(
            "DEL {} {}",
            own_key("request"),
            own_key("answers")
        ));
    }

    /// Ends a switch whose slot has stopped.
    pub fn commit(&self) {
        let slot = Slot::of(b"a");
        self.query::<()>(&format!("HSET {} {slot}-{slot} done", own_key("stages")));
        self.withdraw();
    }
}

pub fn query<T: FromRedisValue>(target: &Fixture, line: &str) -> T {
    let (name, rest) = line.split_once(' ').unwrap();
    let mut command = cmd(name);
    command.arg(Vec::from_iter(rest.split(' ')));
    eventually(line, || command.query(&mut target.stock_client()))
}

pub fn own_key(name: &str) -> String {
    format!("{}scatterback:{name}", Slot::at(0).some_tag())
}

pub fn now_ms() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as i64
}
