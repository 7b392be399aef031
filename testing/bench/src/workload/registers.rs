//! Strings, hash fields and counters, with every operation recorded and checked for
//! linearizability.

use super::{Shared, unexpected};
use crate::harness::{Sizes, check_value, make_value};
use anyhow::{Context, Result, bail, ensure};
use fastrand::Rng;
use futures_util::{StreamExt, TryStreamExt, stream};
use scatterback_client::{Command, Error, Reply, Slot};
use scatterback_history::{Action, Operation, Outcome, check_key};
use std::cell::RefCell;
use std::collections::HashMap;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

const SIZES: Sizes = Sizes(16, 4000);
const FIELDS_PER_HASH: u32 = 8;

/// Overlapping operations on one key multiply the orders to search, and a frozen key would gather
/// thousands.
const UNDER_WAY_MAX: u32 = 6;

/// An increment that takes this long has been refused or lost, and sent again.
const DELAYED: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Register {
    Text(u32),
    Field(u32),
    Counter(u32),
}

#[derive(Clone, Copy, PartialEq)]
pub enum Sender {
    Patient,
    Hasty,
    /// Stays with a key's master until that one refuses it, and so tempts a master that has been
    /// replaced.
    Stale,
}

pub struct Registers<'a> {
    shared: &'a Shared,
    began: Instant,
    records: RefCell<HashMap<Register, Record>>,
}

#[derive(Default)]
struct Record {
    operations: Vec<Operation>,
    last_version: i64,
    under_way: u32,
    stale_master: Option<SocketAddr>,
}

impl Register {
    pub fn text(rng: &mut Rng) -> Register {
        Register::Text(skewed(4000, rng))
    }

    pub fn field(rng: &mut Rng) -> Register {
        Register::Field(skewed(100 * FIELDS_PER_HASH, rng))
    }

    pub fn counter(rng: &mut Rng) -> Register {
        Register::Counter(skewed(2000, rng))
    }

    fn key(self) -> String {
        match self {
            Register::Text(id) => format!("text:{id}"),
            Register::Field(id) => format!("hash:{}", id / FIELDS_PER_HASH),
            Register::Counter(id) => format!("counter:{id}"),
        }
    }

    fn slot(self, prefix: &str) -> Slot {
        Slot::of((prefix.to_owned() + &self.key()).as_bytes())
    }

    /// What its values are made from.
    fn identity(self) -> String {
        format!("{self:?}")
    }

    fn command(self, prefix: &str, action: Action) -> Command {
        let key = prefix.to_owned() + &self.key();
        let value = |version| make_value(&self.identity(), version as u32, SIZES);
        let begin = |plain, on_hash| {
            let new = if action == Action::Get {
                Command::read
            } else {
                Command::write
            };
            if let Register::Field(id) = self {
                new(on_hash, &key).number(id.into())
            } else {
                new(plain, &key)
            }
        };
        match action {
            Action::Get => begin("GET", "HGET"),
            Action::Set(version) => begin("SET", "HSET").arg(value(version)),
            Action::SetExpiring(version) => Command::write("SET", &key)
                .arg(value(version))
                .arg("PX")
                .number(300),
            Action::SetIfAbsent(version) => begin("SETNX", "HSETNX").arg(value(version)),
            Action::Delete => begin("DEL", "HDEL"),
            Action::Add(amount) => begin("INCRBY", "HINCRBY").number(amount),
        }
    }

    fn outcome(self, action: Action, reply: Reply) -> Result<Outcome> {
        Ok(match (self, action, reply) {
            (_, Action::Get, Reply::Nil) => Outcome::Value(None),
            (Register::Counter(_), _, reply) if reply.as_integer().is_some() => {
                Outcome::Value(reply.as_integer())
            }
            (_, Action::Get, Reply::Bytes(value)) => {
                match check_value(&self.identity(), &value, SIZES) {
                    Some(version) => Outcome::Value(Some(version.into())),
                    None => bail!("{self:?} has a value that was never written to it"),
                }
            }
            (_, Action::Set(_) | Action::SetExpiring(_), Reply::Status(_) | Reply::Integer(_)) => {
                Outcome::Done
            }
            (_, Action::SetIfAbsent(_), Reply::Integer(added)) => Outcome::Existed(added == 0),
            (_, Action::Delete, Reply::Integer(removed)) => Outcome::Existed(removed == 1),
            (_, _, reply) => return unexpected(&self.key(), (action, reply)),
        })
    }
}

impl<'a> Registers<'a> {
    pub fn new(shared: &'a Shared, began: Instant) -> Registers<'a> {
        Registers {
            shared,
            began,
            records: RefCell::default(),
        }
    }

    pub async fn request(&self, register: Register, sender: Sender, mut rng: Rng) -> Result<()> {
        let version = self.with(register, |record| {
            record.last_version += 1;
            record.last_version
        });
        let (action, sender) = match (register, rng.u32(..20)) {
            (Register::Counter(_), 0..=17) => (Action::Add(1), Sender::Patient),
            (Register::Counter(_), _) | (_, 0..9) => (Action::Get, sender),
            (Register::Text(id), 9..12) if id % 8 == 7 => (Action::SetExpiring(version), sender),
            (_, 18) => (Action::SetIfAbsent(version), sender),
            (_, 19) => (Action::Delete, sender),
            _ => (Action::Set(version), sender),
        };
        // Requests that wait at an old master must not keep others from the new one, nor the other
        // way round.
        let counted = sender != Sender::Stale || action != Action::Get;
        if counted && self.with(register, |record| record.under_way) >= UNDER_WAY_MAX {
            return Ok(());
        }
        self.with(register, |record| record.under_way += u32::from(counted));
        let result = self.send(register, action, sender).await;
        self.with(register, |record| record.under_way -= u32::from(counted));
        // Chance seldom does this: hot keys hang at a cut-off master, and cold ones are not written
        // in time.
        if result?.is_some()
            && action != Action::Get
            && self.stale_master(register) != self.owner(register)
        {
            self.send(register, Action::Get, Sender::Stale).await?;
        }
        Ok(())
    }

    /// Reads every register once more, and checks each one's history.
    pub async fn check(&self) -> Result<()> {
        let all: Vec<Register> = self.records.borrow().keys().copied().collect();
        let read = async |register: Register| {
            let outcome = self.send(register, Action::Get, Sender::Patient).await?;
            let operations = self.with(register, |record| std::mem::take(&mut record.operations));
            check_key(&operations).with_context(|| {
                format!("{register:?}, in {}, with times in µs", register.key())
            })?;
            let Some(Outcome::Value(last)) = outcome else {
                bail!("{register:?} cannot be read at the end")
            };
            let added = operations
                .iter()
                .filter(|operation| matches!(operation.action, Action::Add(_)));
            let (saved, unknown): (Vec<&Operation>, _) =
                added.partition(|add| add.outcome != Outcome::Unknown);
            ensure!(
                unknown.is_empty(),
                "{register:?}: an exactly-once increment has no outcome: {}",
                unknown[0]
            );
            let exact = !matches!(register, Register::Counter(_))
                || last.unwrap_or(0) == saved.len() as i64;
            ensure!(
                exact,
                "{register:?} is {last:?} after {} increments",
                saved.len()
            );
            Ok(())
        };
        stream::iter(all)
            .map(Ok)
            .try_for_each_concurrent(64, read)
            .await
    }

    /// Records the operation and returns its outcome, unless it had no effect.
    async fn send(
        &self,
        register: Register,
        action: Action,
        sender: Sender,
    ) -> Result<Option<Outcome>> {
        let (command, sent) = (
            register.command(&self.shared.prefix, action),
            self.began.elapsed(),
        );
        let result = match sender {
            Sender::Patient => self.shared.patient.call(command).await,
            Sender::Hasty => self.shared.hasty.call(command).await,
            Sender::Stale => self.send_stale(register, command).await,
        };
        let answered = self.began.elapsed();
        let outcome = match result {
            Ok(reply) => register.outcome(action, reply)?,
            Err(Error::NoEffect(_)) => return Ok(None),
            Err(Error::Unknown(_)) => Outcome::Unknown,
            Err(error @ Error::Server(_)) => return unexpected(&register.key(), error),
        };
        let totals = &mut *self.shared.totals.borrow_mut();
        *match (action, outcome) {
            (Action::Get, _) => &mut totals.reads,
            (_, Outcome::Unknown) => &mut totals.writes_unknown,
            _ => &mut totals.writes_saved,
        } += 1;
        if let Action::Add(_) = action {
            totals.increments += 1;
            totals.increments_delayed += u64::from(answered - sent > DELAYED);
        }
        let (client, sent, answered) = (
            sender as u32,
            sent.as_micros() as u64,
            answered.as_micros() as u64,
        );
        self.with(register, |record| {
            record.operations.push(Operation {
                client,
                sent,
                answered,
                action,
                outcome,
            })
        });
        Ok(Some(outcome))
    }

    async fn send_stale(&self, register: Register, command: Command) -> Result<Reply, Error> {
        let client = &self.shared.stale
            [register.slot(&self.shared.prefix).index() % self.shared.stale.len()];
        let result = client.call_node(self.stale_master(register), command).await;
        if matches!(&result, Err(Error::NoEffect(why)) if why.starts_with("MOVED")) {
            self.with(register, |record| record.stale_master = None);
        }
        result
    }

    fn owner(&self, register: Register) -> SocketAddr {
        self.shared
            .patient
            .owner(register.slot(&self.shared.prefix))
    }

    fn stale_master(&self, register: Register) -> SocketAddr {
        self.with(register, |record| {
            *record
                .stale_master
                .get_or_insert_with(|| self.owner(register))
        })
    }

    fn with<T>(&self, register: Register, visit: impl FnOnce(&mut Record) -> T) -> T {
        visit(self.records.borrow_mut().entry(register).or_default())
    }
}

/// Hot keys show races. Cold ones keep a lost write in sight until it is read.
fn skewed(count: u32, rng: &mut Rng) -> u32 {
    (f64::from(count) * rng.f64().powi(3)) as u32
}
