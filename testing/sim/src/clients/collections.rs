//! Requests on sorted sets, sets, lists and streams, and what their answers must be.
//!
//! A *board* is four keys that one transaction changes together: a sorted set, a set and a list
//! with the same members, and a stream of the latest changes. Each member's score is checked as a
//! register, and a read of the whole board checks the four against each other. Pages are tiny here,
//! so a few members make trees of several levels.
//!
//! A *queue* is a list that clients push to, and pop from with a `BLPOP` in `ONCE` which they
//! repeat until it is answered. Its length is checked as a counter, so a pop that happens twice
//! shows. Each push also adds a *job* to a stream, which a consumer group delivers in the same way. The
//! jobs that have not been delivered are a second counter, and all others must be pending, since a job
//! is deleted together with its acknowledgement.

use super::resp::{Reply, encode};
use crate::dice::Dice;
use fastrand::Rng;
use scatterback_history::{Action, Outcome};
use std::collections::BTreeMap;

const MEMBERS: u8 = 20;
const CHANGES_KEPT: usize = 6;
const ELEMENT: &str = "an-element-of-the-queue";
const FINISH: &str = "local made = redis.pcall('XGROUP', 'CREATE', KEYS[1], 'g', 0)
    if made.err and not made.err:find('BUSYGROUP') and redis.call('EXISTS', KEYS[1]) == 1 then return made end
    local claimed = redis.pcall('XAUTOCLAIM', KEYS[1], 'g', 'heir', 0, 0, 'COUNT', 1)
    if claimed.err then return claimed end
    local job = claimed[2][1]
    return job and redis.call('XACK', KEYS[1], 'g', job[1]) + redis.call('XDEL', KEYS[1], job[1])";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CollectionCommand {
    /// Gives a member a score that no other write has.
    Score(u8, i64),
    Remove(u8),
    ReadMember(u8),
    ReadBoard,
    DeleteBoard,
    Push,
    /// The client wraps it in `ONCE`.
    Pop {
        timeout_ms: u64,
        is_of_job: bool,
    },
    /// Creates the group if it may. Claims a pending job, if there is one, acknowledges it and deletes it.
    Finish,
    ReadQueue,
}

/// What a request did to one register, as far as its answer tells.
pub type Effect = (u8, Action, Outcome);

impl CollectionCommand {
    pub fn random_score(rng: &mut Rng) -> Self {
        CollectionCommand::Score(rng.u8(..MEMBERS), rng.i64(1..1 << 50))
    }

    pub fn random_on_board(rng: &mut Rng) -> Self {
        match rng.u8(..8) {
            _ if rng.one_in(150) => CollectionCommand::DeleteBoard,
            0 => CollectionCommand::Remove(rng.u8(..MEMBERS)),
            1 => CollectionCommand::ReadMember(rng.u8(..MEMBERS)),
            2 => CollectionCommand::ReadBoard,
            _ => CollectionCommand::random_score(rng),
        }
    }

    pub fn random_on_queue(rng: &mut Rng, timeout_ms_max: u64) -> Self {
        let timeout_ms = rng.u64(1..=timeout_ms_max);
        match rng.u8(..12) {
            0 | 1 => CollectionCommand::ReadQueue,
            2..5 => CollectionCommand::Push,
            5 => CollectionCommand::Finish,
            choice => CollectionCommand::Pop {
                timeout_ms,
                is_of_job: choice > 8,
            },
        }
    }

    /// Returns how many replies it gets. `prefix` goes before a command that is no transaction.
    pub fn encode(self, key: &str, prefix: &str, out: &mut Vec<u8>) -> usize {
        let mut lines = self.lines();
        if lines.len() > 1 {
            // A refused `GET` leaves its `WATCH` behind, perhaps on another slot.
            lines.splice(0..0, ["UNWATCH".into(), "MULTI".into()]);
            lines.push("EXEC".into());
        }
        for line in &lines {
            let line = format!("{prefix} {}", line.replace("KEY", key));
            let words: Vec<_> = line
                .split_whitespace()
                .map(|it| if it == "FINISH" { FINISH } else { it }.as_bytes())
                .collect();
            encode(&words, out);
        }
        lines.len()
    }

    /// Its effects if there was no answer, and so it may or may not have run.
    pub fn possible_effects(self) -> Vec<Effect> {
        let maybe = |register, action| (register, action, Outcome::Unknown);
        match self {
            Self::Score(member, score) => vec![maybe(member, Action::Set(score))],
            Self::Remove(member) => vec![maybe(member, Action::Delete)],
            Self::DeleteBoard => (0..MEMBERS).map(|it| maybe(it, Action::Delete)).collect(),
            Self::Push => vec![maybe(0, Action::Add(1)), maybe(1, Action::Add(1))],
            Self::Pop { is_of_job, .. } => vec![maybe(is_of_job.into(), Action::Add(-1))],
            Self::Finish | Self::ReadMember(_) | Self::ReadBoard | Self::ReadQueue => Vec::new(),
        }
    }

    /// Whether the queue's group exists, if this reply tells.
    pub fn shows_group(self, reply: &Reply) -> Option<bool> {
        match self {
            Self::Finish
            | Self::Pop {
                is_of_job: true, ..
            } => Some(!reply.is_error("NOGROUP")),
            Self::ReadQueue => Some(!items(reply)?.last()?.is_error("NOGROUP")),
            _ => None,
        }
    }

    /// None if no state could have given this reply.
    pub fn effects(self, reply: &Reply) -> Option<Vec<Effect>> {
        use Reply::{Array, Bulk, Integer, Nil};
        let effect = match (self, reply, items(reply).unwrap_or_default()) {
            (
                Self::Score(member, score),
                _,
                [
                    Integer(ranked),
                    Integer(added),
                    Integer(unlisted),
                    _,
                    Bulk(_),
                ],
            ) if ranked == added && added + unlisted == 1 => {
                (member, Action::Set(score), Outcome::Existed(*added == 0))
            }
            (Self::Remove(member), _, [Integer(a), Integer(b), Integer(c)]) if a == b && b == c => {
                (member, Action::Delete, Outcome::Existed(*a == 1))
            }
            (Self::ReadMember(member), Nil, _) => (member, Action::Get, Outcome::Value(None)),
            (Self::ReadMember(member), _, [Integer(_), score]) => (
                member,
                Action::Get,
                Outcome::Value(Some(text(score)?.parse().ok()?)),
            ),
            (Self::ReadBoard, _, parts) => {
                let scores = board(parts)?;
                let read = |it| {
                    (
                        it,
                        Action::Get,
                        Outcome::Value(scores.get(&*name(it)).copied()),
                    )
                };
                return Some((0..MEMBERS).map(read).collect());
            }
            (Self::DeleteBoard, Integer(_), _) => {
                return Some(
                    (0..MEMBERS)
                        .map(|it| (it, Action::Delete, Outcome::Done))
                        .collect(),
                );
            }
            (Self::Push, _, [Integer(length), _, Bulk(_)]) => {
                let of_list = (0, Action::Add(1), Outcome::Value(Some(*length)));
                return Some(vec![of_list, (1, Action::Add(1), Outcome::Done)]);
            }
            (Self::Pop { .. } | Self::Finish, Nil, _) | (Self::Finish, Integer(2), _) => {
                return Some(Vec::new());
            }
            (Self::Pop { .. } | Self::Finish, ..) if self.shows_group(reply) == Some(false) => {
                return Some(Vec::new());
            }
            (
                Self::Pop {
                    is_of_job: true, ..
                },
                _,
                [Array(_)],
            ) => (1, Action::Add(-1), Outcome::Done),
            (Self::Pop { .. }, _, [_, element]) if text(element)? == ELEMENT => {
                (0, Action::Add(-1), Outcome::Done)
            }
            (
                Self::ReadQueue,
                _,
                [
                    Integer(length),
                    Array(elements),
                    Integer(is_used),
                    Array(jobs),
                    pending,
                ],
            ) if elements.len() as i64 == *length
                && (*is_used == 1 || *length == 0 && jobs.is_empty()) =>
            {
                let pending = if pending.is_error("NOGROUP") {
                    &[]
                } else {
                    items(pending)?
                };
                let (delivered, waiting) = jobs.split_at_checked(pending.len())?;
                let id = |entry| items(entry)?.first();
                let read = |register, count| {
                    (
                        register,
                        Action::Get,
                        Outcome::Value((*is_used == 1).then_some(count)),
                    )
                };
                return (delivered.iter().map(id).eq(pending.iter().map(id)))
                    .then(|| vec![read(0, *length), read(1, waiting.len() as i64)]);
            }
            _ => return None,
        };
        Some(vec![effect])
    }

    fn lines(self) -> Vec<String> {
        let text = match self {
            Self::Score(member, score) => format!(
                "ZADD KEY {score} {0}; SADD KEY:set {0}; LREM KEY:list 0 {0}; RPUSH KEY:list {0}; \
                 XADD KEY:stream MAXLEN {CHANGES_KEPT} * {0} {score}",
                name(member)
            ),
            Self::Remove(member) => format!(
                "ZREM KEY {0}; SREM KEY:set {0}; LREM KEY:list 0 {0}",
                name(member)
            ),
            Self::ReadMember(member) => format!("ZREVRANK KEY {} WITHSCORE", name(member)),
            Self::ReadBoard => {
                let ranks: String = (0..MEMBERS)
                    .map(|it| format!("; ZRANK KEY {}", name(it)))
                    .collect();
                format!(
                    "ZRANGE KEY 0 -1 WITHSCORES; SMEMBERS KEY:set; LRANGE KEY:list 0 -1; \
                     XRANGE KEY:stream - +; ZCARD KEY{ranks}"
                )
            }
            Self::DeleteBoard => "DEL KEY KEY:set KEY:list KEY:stream".into(),
            // A counter that was never written differs from one that is back at 0.
            Self::Push => format!("RPUSH KEY {ELEMENT}; SET KEY:used 1; XADD KEY:jobs * f v"),
            Self::Pop {
                timeout_ms,
                is_of_job: true,
            } => {
                format!("XREADGROUP GROUP g worker COUNT 1 BLOCK {timeout_ms} STREAMS KEY:jobs >")
            }
            Self::Pop { timeout_ms, .. } => format!("BLPOP KEY {}", timeout_ms as f64 / 1000.0),
            Self::Finish => "EVAL FINISH 1 KEY:jobs".into(),
            Self::ReadQueue => "LLEN KEY; LRANGE KEY 0 -1; EXISTS KEY:used; XRANGE KEY:jobs - +; \
                XPENDING KEY:jobs g - + 1000000"
                .into(),
        };
        text.split(';').map(str::to_owned).collect()
    }
}

/// The members' scores, if all parts of the board agree.
fn board(parts: &[Reply]) -> Option<BTreeMap<&str, i64>> {
    let [
        ranking,
        set,
        list,
        stream,
        Reply::Integer(count),
        ranks @ ..,
    ] = parts
    else {
        return None;
    };
    let ranking = scored(ranking)?;
    let scores: BTreeMap<_, _> = ranking.iter().copied().collect();
    let has_the_members = |mut names: Vec<&str>| {
        names.sort_unstable();
        names.iter().eq(scores.keys())
    };
    let rank_of = |member| ranking.iter().position(|it| it.0 == name(member));
    let true_ranks =
        (0..MEMBERS).map(|it| rank_of(it).map_or(Reply::Nil, |rank| Reply::Integer(rank as i64)));

    // The list is in the order of the members' last changes, which the stream has the end of.
    let mut latest = Vec::new();
    for entry in items(stream)? {
        let change = *scored(items(entry)?.get(1)?)?.first()?;
        latest.retain(|&(member, _)| member != change.0);
        latest.extend(scores.contains_key(change.0).then_some(change));
    }
    let (list, latest_names) = (texts(list)?, Vec::from_iter(latest.iter().map(|it| it.0)));

    let is_sound = ranking.is_sorted_by(|a, b| a.1 < b.1)
        && [ranking.len(), scores.len()] == [*count as usize; 2]
        && true_ranks.eq(ranks.iter().cloned())
        && has_the_members(texts(set)?)
        && items(stream)?.len() <= CHANGES_KEPT
        && latest
            .iter()
            .all(|(member, score)| scores[member] == *score)
        && list.ends_with(&latest_names)
        && has_the_members(list);
    is_sound.then_some(scores)
}

fn name(member: u8) -> String {
    format!("member-of-the-board-{member}")
}

fn items(reply: &Reply) -> Option<&[Reply]> {
    match reply {
        Reply::Array(items) => Some(items),
        _ => None,
    }
}

fn text(reply: &Reply) -> Option<&str> {
    match reply {
        Reply::Bulk(bytes) => str::from_utf8(bytes).ok(),
        _ => None,
    }
}

fn texts(reply: &Reply) -> Option<Vec<&str>> {
    items(reply)?.iter().map(text).collect()
}

fn scored(reply: &Reply) -> Option<Vec<(&str, i64)>> {
    let words = texts(reply)?;
    let (pairs, []) = words.as_chunks() else {
        return None;
    };
    pairs
        .iter()
        .map(|[member, score]| Some((*member, score.parse().ok()?)))
        .collect()
}
