//! What clients ask for, and what each answer says about the keys.

use super::collections::CollectionCommand;
use super::lifetimes::{Allowance, Lifetimes};
use super::resp::{Reply, encode};
use super::values::{PATCHED_BYTES_MIN, Values};
use crate::dice::Dice;
use crate::failure::Promise;
use crate::setup::Setup;
use crate::world::WALL_ORIGIN_MS;
use fastrand::Rng;
use scatterback_history::{Action, History, Operation, Outcome};
use scatterback_protocol::{Slot, Time};
use std::collections::BTreeMap;
use std::time::Duration;

pub struct Workload {
    pub keys: Vec<Key>,
    pub values: Values,
    pub tally: Tally,
    pub(crate) lifetimes: Lifetimes,
    /// By key, and by field for a hash.
    history: History<(usize, u8)>,
    /// The accounts and totals that have been published, and when each was first heard.
    published: BTreeMap<(usize, i64), Time>,
    /// What each [`Command::Text`] stands for.
    texts: Vec<String>,
    value_bytes_max: usize,
    expiry_ms_max: u64,
    /// Some values are to live for so long that no small error of a clock excuses their expiry.
    has_long_lives: bool,
    /// By key, when a reply first showed a queue's group.
    groups_seen: BTreeMap<usize, Time>,
}

pub struct Key {
    pub name: String,
    pub slot: Slot,
    pub kind: KeyKind,
    /// An operator has accepted that its writes may be lost, so its answers are no longer checked.
    pub forfeited: bool,
    /// A loss has been accepted in its slot, so it may get `-TORN`. Every other answer is checked.
    pub is_scarred: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyKind {
    String,
    /// Seldom written, so that its entry or tombstone has to survive for long.
    Cold,
    Expiring,
    Hash,
    Counter,
    /// A counter whose increments are sent again until they are answered, and must count once.
    Coins,
    /// A counter that gains what a second key loses, in one transaction.
    Account,
    /// A counter that clients read and write back, under `WATCH`.
    Guarded,
    /// A sorted set, and keys of the other types that change with it.
    Board,
    /// A list that clients push to, and block on.
    Queue,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Request {
    pub key: usize,
    pub command: Command,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Command {
    Get,
    Set(i64),
    /// It reads the old value too, and changes little of it if that came from such a write.
    Edit(i64),
    SetIfAbsent(i64),
    SetExpiring(i64, u64),
    Delete,
    GetField(u8),
    SetField(u8, i64),
    SetExpiringField(u8, i64, u64),
    DeleteField(u8),
    GetAllFields,
    Increment,
    IncrementOnce {
        client: usize,
        seq: u64,
        acked: u64,
        sent_ms: u64,
    },
    /// For scripts, one to a world. A repeat stays out of the history.
    SetOnce {
        value: i64,
        is_repeat: bool,
    },
    Transfer,
    /// The same by a script, which also publishes the new total.
    TransferByScript,
    GetBalances,
    WatchAndGet,
    SetIfUntouched(i64),
    Collection(CollectionCommand),
    /// The id is the arguments of `ONCE`.
    CollectionOnce {
        command: CollectionCommand,
        id: [u64; 4],
    },
    /// Any commands, for a script that judges the reply itself. They stay out of the history.
    Text(usize),
}

/// How many requests ended in each way.
#[derive(Clone, Copy, Debug, Default)]
pub struct Tally {
    pub answered: u64,
    pub refused: u64,
    pub unknown: u64,
    pub increments_once: u64,
    pub increments_retried: u64,
    pub transfers: u64,
    /// The answers that came after their client had shut down its sending side.
    pub after_half_close: u64,
    /// The requests that `SETTLE` showed to have run, and those that it gave up.
    pub settled: u64,
    pub given_up: u64,
}

const FIELDS: u8 = 4;
const LONG_LIFE_MS: u64 = 1_800_000;
pub const TOTALS_CHANNEL: &str = "totals";

/// It writes its first key before it reads the second, which it has not declared. It would catch
/// any error in reading that.
const TRANSFER_SCRIPT: &str = "
    local gained = redis.call('INCR', KEYS[1])
    redis.call('PUBLISH', ARGV[1], ARGV[2] .. ' ' .. gained)
    local _, lost = pcall(redis.pcall, 'GET', KEYS[1] .. '-')
    lost = (tonumber(lost) or 0) - 1
    redis.call('SET', KEYS[1] .. '-', lost)
    return {gained, lost}";
/// It declares no key, so its slot is found only as it runs.
const INCREMENT_SCRIPT: &str = "return redis.call('INCR', ARGV[1])";

impl Workload {
    pub fn new(setup: &Setup, rng: &mut Rng) -> Workload {
        use KeyKind::*;
        let hot = [
            String, String, Expiring, Hash, Counter, Coins, Account, Guarded,
        ]
        .repeat(setup.hot_keys);
        // Boards need many writes to grow, so they are added in proportion.
        let collections = [Board, Board, Queue]
            .repeat(usize::from(setup.collections) * setup.hot_keys.div_ceil(3));
        let first_tag = rng.usize(..1_000_000);
        let key = |(index, kind)| {
            let name = format!("{{{}}}k{index}", first_tag + rng.usize(..setup.slots_used));
            Key {
                slot: Slot::of(name.as_bytes()),
                name,
                kind,
                forfeited: false,
                is_scarred: false,
            }
        };
        Workload {
            keys: hot
                .into_iter()
                .chain(collections)
                .chain(vec![Cold; setup.cold_keys])
                .enumerate()
                .map(key)
                .collect(),
            values: Values::default(),
            tally: Tally::default(),
            lifetimes: Lifetimes::default(),
            history: History::default(),
            published: BTreeMap::new(),
            texts: Vec::new(),
            value_bytes_max: setup.value_bytes_max,
            expiry_ms_max: setup.timing.failure_timeout.as_millis() as u64 * 4,
            has_long_lives: setup.wide,
            groups_seen: BTreeMap::new(),
        }
    }

    pub fn read(&self, key: usize) -> Request {
        let command = match self.keys[key].kind {
            KeyKind::Hash => Command::GetAllFields,
            KeyKind::Account => Command::GetBalances,
            KeyKind::Board => Command::Collection(CollectionCommand::ReadBoard),
            KeyKind::Queue => Command::Collection(CollectionCommand::ReadQueue),
            _ => Command::Get,
        };
        Request { key, command }
    }

    /// Commands that are separated by "; ", of which the last one's reply counts. In them, `@`
    /// stands for the hash tag of `key`.
    pub fn text(&mut self, key: usize, commands: &str) -> Request {
        let tag = self.keys[key].name.split_inclusive('}').next();
        let tag = tag.expect("every key has a hash tag");
        self.texts.push(commands.replace('@', tag));
        let command = Command::Text(self.texts.len() - 1);
        Request { key, command }
    }

    /// A write that always changes the key. For [`KeyKind::Coins`], the client makes it
    /// exactly-once.
    pub fn write(&mut self, key: usize, rng: &mut Rng) -> Request {
        let length = rng.usize(..=self.value_bytes_max);
        let command = match self.keys[key].kind {
            KeyKind::String | KeyKind::Expiring | KeyKind::Cold => {
                Command::Set(self.values.issue(length))
            }
            KeyKind::Hash => Command::SetField(
                rng.u8(..FIELDS),
                self.values.issue(PATCHED_BYTES_MIN.max(length / 2)),
            ),
            KeyKind::Counter | KeyKind::Coins | KeyKind::Guarded => Command::Increment,
            KeyKind::Account if length.is_multiple_of(2) => Command::TransferByScript,
            KeyKind::Account => Command::Transfer,
            KeyKind::Board => Command::Collection(CollectionCommand::random_score(rng)),
            KeyKind::Queue => Command::Collection(CollectionCommand::Push),
        };
        Request { key, command }
    }

    pub fn random(&mut self, key: usize, rng: &mut Rng) -> Request {
        let kind = self.keys[key].kind;
        if let KeyKind::Board | KeyKind::Queue = kind {
            let command = Command::Collection(match kind {
                KeyKind::Board => CollectionCommand::random_on_board(rng),
                _ => CollectionCommand::random_on_queue(rng, self.expiry_ms_max / 8),
            });
            return Request { key, command };
        }
        if rng.one_in(3) || kind == KeyKind::Cold && !rng.one_in(3) {
            let field = Request {
                key,
                command: Command::GetField(rng.u8(..FIELDS)),
            };
            return if kind == KeyKind::Hash && rng.bool() {
                field
            } else {
                self.read(key)
            };
        }
        let command = match (self.write(key, rng).command, rng.u8(..8)) {
            (Command::Set(_), 1..4) if kind == KeyKind::Cold => Command::Delete,
            (Command::Set(_) | Command::SetField(..), 0) => Command::Delete,
            (Command::Set(value), 1) => Command::SetIfAbsent(value),
            (Command::Set(value), 2..5) if kind == KeyKind::Expiring && self.has_long_lives => {
                Command::SetExpiring(value, LONG_LIFE_MS)
            }
            (Command::Set(value), 2..7) if kind == KeyKind::Expiring => {
                Command::SetExpiring(value, rng.u64(1..=self.expiry_ms_max) >> rng.u8(..4) | 1)
            }
            (Command::Set(value), roll) if roll > 2 => {
                (self.values).make_alike(
                    value,
                    self.value_bytes_max.saturating_sub(value as usize % 2),
                );
                Command::Edit(value)
            }
            (Command::SetField(field, _), 1..3) => Command::DeleteField(field),
            (Command::SetField(field, value), 3) if self.has_long_lives => {
                Command::SetExpiringField(field, value, LONG_LIFE_MS)
            }
            (Command::SetField(field, value), 3 | 4) => {
                Command::SetExpiringField(field, value, rng.u64(1..=self.expiry_ms_max))
            }
            (_, 0..6) if kind == KeyKind::Guarded => Command::WatchAndGet,
            (command, _) => command,
        };
        Request { key, command }
    }

    /// The same request for another attempt. A plain write gets a new value, so that a read names
    /// its write. One with an expiry or a condition keeps its value.
    pub fn renew(&mut self, request: Request, rng: &mut Rng) -> Request {
        let is_value = matches!(
            request.command,
            Command::Set(_)
                | Command::SetField(..)
                | Command::Collection(CollectionCommand::Score(..))
        );
        if is_value {
            self.write(request.key, rng)
        } else {
            request
        }
    }

    /// Returns how many replies it gets. An exactly-once request that `settles` only asks what has
    /// become of its earlier attempts.
    pub fn encode(&self, request: Request, settles: bool, out: &mut Vec<u8>) -> usize {
        let or_settle = |acked: u64| match settles {
            true => "SETTLE".to_string(),
            false => acked.to_string(),
        };
        let name = &self.keys[request.key].name;
        let (key, value) = (name.as_bytes(), |number| self.values.bytes(number));
        let text = |number: u64| number.to_string().into_bytes();
        match request.command {
            Command::Get => encode(&[b"GET", key], out),
            Command::Set(number) => encode(&[b"SET", key, &value(number)], out),
            Command::Edit(number) => encode(&[b"SET", key, &value(number), b"GET"], out),
            Command::SetIfAbsent(number) => encode(&[b"SET", key, &value(number), b"NX"], out),
            Command::SetExpiring(number, ms) => {
                encode(&[b"SET", key, &value(number), b"PX", &text(ms)], out)
            }
            Command::Delete => encode(&[b"DEL", key], out),
            Command::GetField(field) => encode(&[b"HGET", key, &[b'0' + field]], out),
            Command::SetField(field, number) => {
                encode(&[b"HSET", key, &[b'0' + field], &value(number)], out)
            }
            Command::SetExpiringField(field, number, ms) => {
                let (ms, name) = (text(ms), [b'0' + field]);
                encode(
                    &[
                        b"HSETEX",
                        key,
                        b"PX",
                        &ms,
                        b"FIELDS",
                        b"1",
                        &name,
                        &value(number),
                    ],
                    out,
                )
            }
            Command::DeleteField(field) => encode(&[b"HDEL", key, &[b'0' + field]], out),
            Command::GetAllFields => encode(&[b"HGETALL", key], out),
            Command::Increment => encode(&[b"INCRBY", key, b"1"], out),
            Command::IncrementOnce {
                client,
                seq,
                acked,
                sent_ms,
            } => {
                let command: &[&[u8]] = match seq % 3 {
                    0 => &[b"EVAL", INCREMENT_SCRIPT.as_bytes(), b"0", key],
                    _ => &[b"INCRBY", key, b"1"],
                };
                let [client, seq, sent_ms] = [client as u64, seq, sent_ms].map(text);
                let acked = or_settle(acked).into_bytes();
                let prefix: &[&[u8]] = &[b"ONCE", &client, &seq, &acked, &sent_ms];
                encode(&[prefix, command].concat(), out);
            }
            Command::SetOnce { value: number, .. } => {
                let sent = WALL_ORIGIN_MS.to_string();
                encode(
                    &[
                        b"ONCE",
                        b"script",
                        b"1",
                        b"0",
                        sent.as_bytes(),
                        b"SET",
                        key,
                        &value(number),
                    ],
                    out,
                );
            }
            Command::Collection(command) => return command.encode(name, "", out),
            Command::CollectionOnce {
                command,
                id: [client, seq, acked, sent_ms],
            } => {
                let acked = or_settle(acked);
                return command.encode(
                    name,
                    &format!("ONCE {client} {seq} {acked} {sent_ms}"),
                    out,
                );
            }
            Command::Text(index) => {
                let commands = self.texts[index].split("; ");
                for command in commands.clone() {
                    encode(&Vec::from_iter(command.split(' ').map(str::as_bytes)), out);
                }
                return commands.count();
            }
            Command::GetBalances => encode(&[b"MGET", key, format!("{name}-").as_bytes()], out),
            Command::TransferByScript => {
                let (script, channel) = (TRANSFER_SCRIPT.as_bytes(), TOTALS_CHANNEL.as_bytes());
                encode(
                    &[
                        b"EVAL",
                        script,
                        b"1",
                        key,
                        channel,
                        &text(request.key as u64),
                    ],
                    out,
                );
            }
            Command::WatchAndGet => {
                encode(&[b"UNWATCH"], out);
                encode(&[b"WATCH", key], out);
                encode(&[b"GET", key], out);
                return 3;
            }
            Command::SetIfUntouched(total) => {
                encode(&[b"MULTI"], out);
                encode(&[b"SET", key, &text(total as u64)], out);
                encode(&[b"EXEC"], out);
                return 3;
            }
            Command::Transfer => {
                // A refused `GET` leaves its `WATCH` behind, perhaps on another slot.
                encode(&[b"UNWATCH"], out);
                encode(&[b"MULTI"], out);
                encode(&[b"INCRBY", key, b"1"], out);
                encode(&[b"DECRBY", format!("{name}-").as_bytes(), b"1"], out);
                encode(&[b"EXEC"], out);
                return 5;
            }
        }
        1
    }

    /// Takes any end of a request but a refusal. Without a reply, its outcome is unknown.
    pub fn record(
        &mut self,
        client: usize,
        request: Request,
        sent: Time,
        answer: Option<(Time, &Reply)>,
    ) {
        let Request { key, command } = request;
        *(if answer.is_some() {
            &mut self.tally.answered
        } else {
            &mut self.tally.unknown
        }) += 1;
        if answer.is_some() {
            self.tally.transfers += u64::from(matches!(
                command,
                Command::Transfer | Command::TransferByScript
            ));
            self.tally.increments_once +=
                u64::from(matches!(command, Command::IncrementOnce { .. }));
        }
        if self.keys[key].forfeited {
            return;
        }
        let (fields, action) = match command {
            Command::Collection(command) | Command::CollectionOnce { command, .. } => {
                return self.record_effects(client, key, command, sent, answer);
            }
            Command::Get | Command::GetBalances | Command::WatchAndGet => (0..1, Action::Get),
            Command::SetOnce {
                is_repeat: true, ..
            }
            | Command::Text(_) => return,
            Command::Set(value) | Command::Edit(value) | Command::SetOnce { value, .. } => {
                (0..1, Action::Set(value))
            }
            Command::SetIfAbsent(value) => (0..1, Action::SetIfAbsent(value)),
            Command::SetExpiring(value, _) => (0..1, Action::SetExpiring(value)),
            Command::Delete => (
                0..if self.keys[key].kind == KeyKind::Hash {
                    FIELDS
                } else {
                    1
                },
                Action::Delete,
            ),
            Command::GetField(field) => (field..field + 1, Action::Get),
            Command::SetField(field, value) => (field..field + 1, Action::Set(value)),
            Command::SetExpiringField(field, value, _) => {
                (field..field + 1, Action::SetExpiring(value))
            }
            Command::DeleteField(field) => (field..field + 1, Action::Delete),
            Command::GetAllFields => (0..FIELDS, Action::Get),
            Command::Increment
            | Command::IncrementOnce { .. }
            | Command::Transfer
            | Command::TransferByScript
            | Command::SetIfUntouched(_) => (0..1, Action::Add(1)),
        };
        let outcomes = answer.map(|(_, reply)| self.outcomes(request, reply));
        if let Some([Outcome::Value(total), ..]) = outcomes {
            self.check_published(key, total.unwrap_or(0), sent);
        }
        for field in fields {
            let outcome =
                outcomes.map_or(Outcome::Unknown, |outcomes| outcomes[usize::from(field)]);
            let (client, sent, answered) =
                (client as u32, sent.0, answer.map_or(0, |(at, _)| at.0));
            let operation = Operation {
                client,
                sent,
                answered,
                action,
                outcome,
            };
            self.history.record((key, field), operation);
            if let KeyKind::Expiring | KeyKind::Hash = self.keys[key].kind {
                let lifetime = match command {
                    Command::SetExpiring(_, ms) | Command::SetExpiringField(.., ms) => {
                        Some(Duration::from_millis(ms))
                    }
                    _ => None,
                };
                self.lifetimes.record((key, field), operation, lifetime);
            }
        }
    }

    /// Returns the account and its total, if a script has published this message.
    pub fn note_published(
        &mut self,
        (channel, payload): (&str, &str),
        now: Time,
    ) -> Option<(usize, i64)> {
        let (key, total) = payload
            .split_once(' ')
            .filter(|_| channel == TOTALS_CHANNEL)?;
        let (key, total): (usize, i64) = (key.parse().ok()?, total.parse().ok()?);
        self.published.entry((key, total)).or_insert(now);
        (!self.keys[key].forfeited).then_some((key, total))
    }

    /// A total that has been published is saved, so no later request may find a lower one.
    fn check_published(&self, key: usize, total: i64, sent: Time) {
        let mut higher = self.published.range((key, total + 1)..(key + 1, 0));
        if let Some(((_, published), _)) = higher.find(|(_, heard)| **heard < sent) {
            Promise::RightAnswers.fail(format!(
                "key {key} stood at {total} after {published} was published"
            ));
        }
    }

    /// What a counter stood at. The reply to a repeated request is an old one, and does not tell.
    pub fn total(&self, request: Request, reply: &Reply) -> Option<i64> {
        let Key {
            kind, forfeited, ..
        } = self.keys[request.key];
        let tells = matches!(kind, KeyKind::Counter | KeyKind::Account | KeyKind::Guarded)
            && !forfeited
            && !matches!(request.command, Command::Text(_));
        let Outcome::Value(total) = tells.then(|| self.outcomes(request, reply))?[0] else {
            return None;
        };
        Some(total.unwrap_or(0))
    }

    pub(crate) fn check_history(&self, allowance: Allowance) {
        if let Err((&(key, field), violation)) = self.history.check() {
            let Key {
                name, slot, kind, ..
            } = &self.keys[key];
            Promise::RightAnswers.fail(format!(
                "{kind:?} key {name} (field {field}, slot {slot}): {violation}"
            ));
        }
        if let Some(((key, _), write, absence)) = self.lifetimes.find_early_expiry(allowance) {
            let name = &self.keys[key].name;
            Promise::RightAnswers.fail(format!("key {name} expired early:\n{write}\n{absence}"));
        }
        if let Some(leap) = self.lifetimes.find_leap(allowance) {
            Promise::RightAnswers.fail(format!("the steady time has leapt: {leap}"));
        }
    }

    fn record_effects(
        &mut self,
        client: usize,
        key: usize,
        command: CollectionCommand,
        sent: Time,
        answer: Option<(Time, &Reply)>,
    ) {
        if let Some((at, reply)) = answer {
            match (command.shows_group(reply), self.groups_seen.get(&key)) {
                (Some(true), None) => drop(self.groups_seen.insert(key, at)),
                (Some(false), seen) if seen.is_some_and(|&it| it < sent) => {
                    let name = &self.keys[key].name;
                    Promise::RightAnswers.fail(format!(
                        "{name} should have its group, but {command:?} got {reply:?}"
                    ))
                }
                _ => {}
            }
        }
        let effects = match answer {
            None => command.possible_effects(),
            // It has deleted the keys, as it would have with any count.
            Some((_, reply)) if self.keys[key].is_scarred && reply.is_error("UNCOUNTED") => {
                (command.effects(&Reply::Integer(0))).expect("only a deletion gets that")
            }
            Some((_, reply)) => command.effects(reply).unwrap_or_else(|| {
                let name = &self.keys[key].name;
                Promise::RightAnswers.fail(format!("{command:?} on {name} got {reply:?}"))
            }),
        };
        for (register, action, outcome) in effects {
            let operation = Operation {
                client: client as u32,
                sent: sent.0,
                answered: answer.map_or(0, |(at, _)| at.0),
                action,
                outcome,
            };
            self.history.record((key, register), operation);
        }
    }

    fn outcomes(&self, request: Request, reply: &Reply) -> [Outcome; FIELDS as usize] {
        use Command::*;
        let Key {
            name,
            kind,
            is_scarred,
            ..
        } = &self.keys[request.key];
        let wrong = || -> ! {
            Promise::RightAnswers.fail(format!("{:?} on {name} got {reply:?}", request.command))
        };
        let is_counter = matches!(
            kind,
            KeyKind::Counter | KeyKind::Coins | KeyKind::Account | KeyKind::Guarded
        );
        let number = |reply: &Reply| match reply {
            Reply::Nil => None,
            Reply::Integer(total) => Some(*total),
            Reply::Bulk(bytes) if !is_counter => Some(self.values.number(bytes)),
            Reply::Bulk(bytes) => Some(
                String::from_utf8_lossy(bytes)
                    .parse()
                    .unwrap_or_else(|_| wrong()),
            ),
            _ => wrong(),
        };
        let outcome = match (request.command, reply) {
            (Get | GetField(_) | WatchAndGet, Reply::Nil | Reply::Bulk(_))
            | (Increment | IncrementOnce { .. }, Reply::Integer(_)) => {
                Outcome::Value(number(reply))
            }
            (Set(_) | SetExpiring(..) | SetOnce { .. }, Reply::Status(_)) => Outcome::Done,
            (SetIfUntouched(total), Reply::Array(_)) => Outcome::Value(Some(total)),
            (Edit(_), Reply::Nil | Reply::Bulk(_)) => Outcome::Existed(number(reply).is_some()),
            (SetIfAbsent(_), Reply::Status(_) | Reply::Nil) => {
                Outcome::Existed(*reply == Reply::Nil)
            }
            (Delete, Reply::Error(_)) if *is_scarred && reply.is_error("UNCOUNTED") => {
                Outcome::Done
            }
            (Delete, Reply::Integer(1)) if *kind == KeyKind::Hash => Outcome::Done,
            (Delete | DeleteField(_), Reply::Integer(count @ 0..=1)) => {
                Outcome::Existed(*count == 1)
            }
            (SetExpiringField(..), Reply::Integer(1)) => Outcome::Done,
            (SetField(..), Reply::Integer(added @ 0..=1)) => Outcome::Existed(*added == 0),
            (Transfer | TransferByScript | GetBalances, Reply::Array(both)) => {
                match both.as_slice() {
                    [gained, lost] if number(gained) == number(lost).map(|total| -total) => {
                        Outcome::Value(number(gained))
                    }
                    _ => wrong(),
                }
            }
            (GetAllFields, Reply::Array(pairs)) => {
                let mut outcomes = [Outcome::Value(None); FIELDS as usize];
                for pair in pairs.chunks(2) {
                    let [Reply::Bulk(field), value] = pair else {
                        wrong()
                    };
                    outcomes[usize::from(field[0] - b'0')] = Outcome::Value(number(value));
                }
                return outcomes;
            }
            _ => wrong(),
        };
        [outcome; FIELDS as usize]
    }
}

impl Request {
    /// How long it asks the server to wait, which its client must allow for.
    pub fn blocks_for(self) -> std::time::Duration {
        std::time::Duration::from_millis(match self.command {
            Command::CollectionOnce {
                command: CollectionCommand::Pop { timeout_ms, .. },
                ..
            } => timeout_ms,
            _ => 0,
        })
    }

    /// Whether this reply says that the request had no effect, and never will.
    pub fn is_refused_by(self, reply: &Reply) -> bool {
        let is_guarded = matches!(self.command, Command::SetIfUntouched(_));
        // A change that splits pages in all of a board's trees may not fit a tiny segment.
        let is_too_large = matches!(
            self.command,
            Command::Collection(CollectionCommand::Score(..))
        ) && reply.is_error("ERR key, value or request too large");
        reply.is_refusal() || is_too_large || is_guarded && *reply == Reply::Nil
    }

    /// The value that this reply confirms as written.
    pub fn saved_value(self, reply: &Reply) -> Option<i64> {
        match (self.command, reply) {
            (
                Command::Set(value) | Command::SetIfAbsent(value) | Command::SetExpiring(value, _),
                Reply::Status(_),
            )
            | (Command::Edit(value), Reply::Nil | Reply::Bulk(_))
            | (
                Command::SetField(_, value) | Command::SetExpiringField(_, value, _),
                Reply::Integer(_),
            ) => Some(value),
            _ => None,
        }
    }
}

impl std::ops::AddAssign for Tally {
    fn add_assign(&mut self, other: Tally) {
        self.answered += other.answered;
        self.refused += other.refused;
        self.unknown += other.unknown;
        self.increments_once += other.increments_once;
        self.increments_retried += other.increments_retried;
        self.transfers += other.transfers;
        self.after_half_close += other.after_half_close;
        self.settled += other.settled;
        self.given_up += other.given_up;
    }
}
