//! The three kinds of traffic, and the checks of their replies.

use crate::harness::{Plain, Zipf};
use anyhow::{Result, ensure};
use scatterback_client::{Command, Slot};

/// Counts for a while, and moves a coin between two fields of one player. Their sum, which it returns, stays 0.
const SCRIPT: &str = "local n = 0 for i = 1, tonumber(ARGV[1]) do n = n + i end \
                      return redis.call('HINCRBY', KEYS[1], 'purse', -1) \
                      + redis.call('HINCRBY', KEYS[1], 'bank', 1)";
/// Moves one between two players, whose slots differ.
const TRADE: &str = "redis.call('DECR', KEYS[1]) redis.call('INCR', KEYS[2]) return 0";

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Kind {
    /// GET and SET, a fifth of them writes
    Plain,
    /// A script that changes one hash
    Scripts,
    /// A payment between keys in different slots
    Trades,
}

pub struct Requests {
    kind: Kind,
    shape: Shape,
    zipf: Zipf,
}

#[derive(Clone, Copy, clap::Args)]
pub struct Shape {
    #[arg(long, default_value_t = 100_000)]
    keys: u32,
    /// How uneven the traffic is, from 0 to below 1
    #[arg(long, default_value_t = 0.8)]
    skew: f64,
    /// Large values make the disks the limit of plain requests
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u16).range(10..))]
    value_bytes: u16,
    /// How far each script counts. Some thousands make the masters the limit
    #[arg(long, default_value_t = 0)]
    script_steps: u32,
}

pub struct Request {
    pub slot: Slot,
    pub wire: Vec<u8>,
    /// Any other reply must be a refusal.
    pub expected: Vec<u8>,
}

impl Requests {
    pub fn new(kind: Kind, shape: Shape) -> Requests {
        let zipf = Zipf::new(shape.keys, shape.skew);
        Requests { kind, shape, zipf }
    }

    pub fn fill(&self, connection: &mut Plain) -> Result<()> {
        if self.kind == Kind::Plain {
            let set = |id| Command::write("SET", key(id)).arg(self.value(id));
            let replies = self.for_each_key(connection, set)?;
            ensure!(
                replies.iter().all(|it| it == b"+OK\r\n"),
                "a key was refused"
            );
        }
        Ok(())
    }

    pub fn draw(&self, rng: &mut fastrand::Rng) -> Request {
        let id = self.zipf.draw(rng);
        let eval = |script, keys| {
            Command::keyless("EVAL")
                .arg(script)
                .number(keys)
                .arg(key(id))
        };
        let (command, expected) = match self.kind {
            Kind::Plain if rng.u8(..5) == 0 => (
                Command::write("SET", key(id)).arg(self.value(id)),
                "+OK\r\n".into(),
            ),
            Kind::Plain => (
                Command::read("GET", key(id)),
                format!("${}\r\n{}\r\n", self.shape.value_bytes, self.value(id)),
            ),
            Kind::Scripts => (
                eval(SCRIPT, 1).number(self.shape.script_steps.into()),
                ":0\r\n".into(),
            ),
            Kind::Trades => (
                eval(TRADE, 2).arg(key(self.zipf.draw(rng))),
                ":0\r\n".into(),
            ),
        };
        let mut wire = Vec::new();
        command.encode(&mut wire);
        let expected = expected.into_bytes();
        let slot = Slot::of(key(id).as_bytes());
        Request {
            slot,
            wire,
            expected,
        }
    }

    /// No payment may have been made by half. Abandoned ones must have ended.
    pub fn audit(&self, connection: &mut Plain) -> Result<()> {
        if self.kind == Kind::Trades {
            let mut sum = 0;
            for reply in
                self.for_each_key(connection, |id| Command::write("INCRBY", key(id)).arg("0"))?
            {
                sum += str::from_utf8(&reply[1..])?.trim_end().parse::<i64>()?;
            }
            ensure!(sum == 0, "the accounts add up to {sum}");
        }
        Ok(())
    }

    fn value(&self, id: u32) -> String {
        format!("{id:010}") + &"v".repeat(usize::from(self.shape.value_bytes) - 10)
    }

    fn for_each_key(
        &self,
        connection: &mut Plain,
        command: impl Fn(u32) -> Command,
    ) -> Result<Vec<Vec<u8>>> {
        let (commands, mut replies) = (
            Vec::from_iter((0..self.shape.keys).map(command)),
            Vec::new(),
        );
        for some in commands.chunks(500) {
            replies.extend(connection.pipeline(some)?);
        }
        Ok(replies)
    }
}

fn key(id: u32) -> String {
    format!("player:{id}")
}
