//! The three kinds of traffic, and the checks of their replies.

use crate::harness::{Plain, Zipf};
use anyhow::{Result, ensure};
use scatterback_client::Command;

/// Moves a coin between two fields of one player. Their sum, which it returns, stays 0.
const SCRIPT: &str = "return redis.call('HINCRBY', KEYS[1], 'purse', -1) \
                      + redis.call('HINCRBY', KEYS[1], 'bank', 1)";
/// Moves one between two players, whose slots differ.
const TRADE: &str = "redis.call('DECR', KEYS[1]) redis.call('INCR', KEYS[2]) return 0";
const VALUE_BYTES: usize = 100;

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
    keys: u32,
    zipf: Zipf,
}

pub struct Request {
    pub wire: Vec<u8>,
    /// Any other reply must be a refusal.
    pub expected: Vec<u8>,
}

impl Requests {
    pub fn new(kind: Kind, keys: u32, skew: f64) -> Requests {
        let zipf = Zipf::new(keys, skew);
        Requests { kind, keys, zipf }
    }

    pub fn fill(&self, connection: &mut Plain) -> Result<()> {
        if self.kind == Kind::Plain {
            let set = |id| Command::write("SET", key(id)).arg(value(id));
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
                Command::write("SET", key(id)).arg(value(id)),
                "+OK\r\n".into(),
            ),
            Kind::Plain => (
                Command::read("GET", key(id)),
                format!("${VALUE_BYTES}\r\n{}\r\n", value(id)),
            ),
            Kind::Scripts => (eval(SCRIPT, 1), ":0\r\n".into()),
            Kind::Trades => (
                eval(TRADE, 2).arg(key(self.zipf.draw(rng))),
                ":0\r\n".into(),
            ),
        };
        let mut wire = Vec::new();
        command.encode(&mut wire);
        let expected = expected.into_bytes();
        Request { wire, expected }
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

    fn for_each_key(
        &self,
        connection: &mut Plain,
        command: impl Fn(u32) -> Command,
    ) -> Result<Vec<Vec<u8>>> {
        let (commands, mut replies) = (Vec::from_iter((0..self.keys).map(command)), Vec::new());
        for some in commands.chunks(500) {
            replies.extend(connection.pipeline(some)?);
        }
        Ok(replies)
    }
}

fn key(id: u32) -> String {
    format!("player:{id}")
}

fn value(id: u32) -> String {
    format!("{id:0VALUE_BYTES$}")
}
