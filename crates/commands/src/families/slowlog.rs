//! `SLOWLOG`: the latest requests that ran for long, or were held.
//!
//! An ordinary request never reads a clock. Every request counts its work anyway, to keep turns
//! fair, and only one that did much, or took several turns, is timed. Its time is from the last
//! reading of the clock, and so includes the light requests just before it in its turn: under a
//! millisecond.

use super::once::PREFIX_ARGS;
use crate::arguments::help;
use crate::arguments::{Args, Keyword, integer};
use crate::outcome::{Outcome, error};
use crate::request::Request;
use crate::session::Session;
use scatterback_probes::Stopwatch;
use scatterback_protocol::{Clock, Time};
use scatterback_spec::Command;
use std::collections::VecDeque;

/// As much as about 64 small requests.
pub const WORK_TIMED_MIN: usize = 64 << 10;

const ENTRIES_MAX: usize = 128;
const KEYS_KEPT_MAX: usize = 8;
const WORD_BYTES_MAX: usize = 128;

pub struct Slowlog {
    /// Below zero, nothing is logged.
    pub threshold_us: i64,
    /// Of all entries ever.
    pub count: u64,
    /// The newest first.
    entries: VecDeque<Entry>,
    last_reading: Time,
}

struct Entry {
    id: u64,
    wall_ms: u64,
    took_us: i64,
    words: Vec<Vec<u8>>,
    client_id: u64,
    client_name: Vec<u8>,
}

pub fn slowlog(request: &mut Request) -> Outcome {
    let (entries, reply) = (&mut request.shared.slowlog.entries, &mut *request.reply);
    match (Keyword::new(request.args[1]).as_str(), &request.args[2..]) {
        ("get", count @ ([] | [_])) => {
            let count = count.first().map_or(Ok(10), |count| integer(count));
            let count = (count.ok().filter(|&count| count >= -1))
                .ok_or(error("ERR count should be greater than or equal to -1"))?;
            let count = usize::try_from(count)
                .unwrap_or(usize::MAX)
                .min(entries.len());
            reply.array(count);
            for entry in entries.iter().take(count) {
                reply.array(6);
                reply.integer(entry.id);
                reply.integer(request.host.calendar().date_ms(entry.wall_ms) / 1000);
                reply.integer(entry.took_us);
                reply.bulks(&entry.words);
                // Redis has the client's address here, which only the driver knows.
                reply.bulk(format!("id:{}", entry.client_id));
                reply.bulk(&entry.client_name);
            }
        }
        ("len", []) => reply.integer(entries.len()),
        ("reset", []) => {
            entries.clear();
            reply.ok();
        }
        _ => return help(request.args, request.reply),
    }
    Ok(())
}

impl Default for Slowlog {
    fn default() -> Slowlog {
        Slowlog {
            threshold_us: 10_000,
            count: 0,
            entries: VecDeque::new(),
            last_reading: Time(0),
        }
    }
}

impl Slowlog {
    /// The request has just ended. It `began` in an earlier turn, or else in this one.
    #[cold]
    pub fn consider(&mut self, args: Args, session: &Session, began: Option<Time>, turn: Clock) {
        let now = Stopwatch::now().map_or(turn.now, |reading| Time(0) + reading);
        let last_reading = std::mem::replace(&mut self.last_reading, now);
        let took_us = (now - began.unwrap_or(last_reading.max(turn.now))).as_micros() as i64;
        if !(0..=took_us).contains(&self.threshold_us) || args.is_empty() {
            return;
        }
        let args = unwrapped(args);
        let Ok(command) = Command::find(args) else {
            return;
        };
        self.entries.truncate(ENTRIES_MAX - 1);
        self.entries.push_front(Entry {
            id: self.count,
            wall_ms: turn.wall_ms,
            took_us,
            words: name_and_keys(command, args),
            client_id: session.id,
            client_name: shortened(session.name()),
        });
        self.count += 1;
    }
}

/// The client's own command, without what a proxy has put before it.
fn unwrapped(args: Args<'_>) -> Args<'_> {
    let is = |word: &[u8], name| Keyword::new(word).as_str() == name;
    let args = match args.split_at_checked(PREFIX_ARGS) {
        Some(([once, ..], rest @ [_, ..])) if is(once, "once") => rest,
        _ => args,
    };
    let routing = args
        .iter()
        .skip(2)
        .take_while(|it| is(it, "roaming") || is(it, "joining"));
    match args.get(2 + routing.count()..) {
        Some([call, rest @ ..])
            if is(args[0], "across") && is(call, "call") && !rest.is_empty() =>
        {
            rest
        }
        _ => args,
    }
}

/// No other argument is kept, so no password or value can be.
fn name_and_keys(command: &Command, args: Args) -> Vec<Vec<u8>> {
    let keys = command.keys_in(args).take(KEYS_KEPT_MAX);
    let mut words: Vec<_> = [args[0]].into_iter().chain(keys).map(shortened).collect();
    if words.len() < args.len() {
        words.push(format!("... ({} more arguments)", args.len() - words.len()).into_bytes());
    }
    words
}

fn shortened(word: &[u8]) -> Vec<u8> {
    word[..word.len().min(WORD_BYTES_MAX)].to_vec()
}
