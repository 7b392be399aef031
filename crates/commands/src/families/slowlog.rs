//! `SLOWLOG`: the latest requests that ran for long, or were held.
//!
//! An ordinary request never reads a clock. Every request counts its work anyway, to keep turns
//! fair, and only one that did much, or took several turns, is timed. Its time is from the last
//! reading of the clock, and so includes the light requests just before it in its turn: under a
//! millisecond. With a threshold of 0, every request is timed.

use super::client::card::address;
use super::server::help;
use crate::arguments::{Args, Keyword, integer};
use crate::outcome::{Outcome, error};
use crate::reply::Reply;
use crate::request::Request;
use crate::session::Session;
use crate::tuning::Tuning;
use crate::users::User;
use crate::wrapped;
use scatterback_probes::Stopwatch;
use scatterback_protocol::{Addr, Clock, Time};
use std::collections::VecDeque;
use std::time::Duration;

/// As much as about 64 small requests.
pub const WORK_TIMED_MIN: usize = 64 << 10;

const WORDS_MAX: usize = 32;
const WORD_BYTES_MAX: usize = 128;

#[derive(Default)]
pub struct Slowlog {
    /// Of all entries ever.
    pub count: u64,
    /// The newest first.
    entries: VecDeque<Entry>,
    last_reading: Time,
    last_id: u64,
}

struct Entry {
    /// About its time in microseconds, so that the entries of several nodes can be put in order.
    id: u64,
    wall_ms: u64,
    took: Duration,
    words: Vec<Vec<u8>>,
    client_addr: Option<Addr>,
    client_name: Vec<u8>,
}

pub fn slowlog(request: &mut Request) -> Outcome {
    let user = request.session.login.user();
    (request.shared.slowlog).answer(request.args, user, request.reply)
}

impl Slowlog {
    /// A user who may not see all data gets only the commands' names.
    pub fn answer(&mut self, args: Args, user: &User, reply: &mut Reply) -> Outcome {
        match (Keyword::new(args[1]).as_str(), &args[2..]) {
            ("get", count @ ([] | [_])) => {
                let count = count.first().map_or(Ok(10), |count| integer(count));
                let count = (count.ok().filter(|&count| count >= -1))
                    .ok_or(error("ERR count should be greater than or equal to -1"))?;
                let entries = self
                    .entries
                    .iter()
                    .take(count.try_into().unwrap_or(usize::MAX));
                let sees_all = user.may_read_all() && user.may_hear(b"*", true);
                reply.array(entries.len());
                for entry in entries {
                    reply.array(6);
                    reply.integer(entry.id);
                    reply.integer(entry.wall_ms / 1000);
                    reply.integer(entry.took.as_micros());
                    reply.bulks(if sees_all {
                        &entry.words
                    } else {
                        &entry.words[..1]
                    });
                    reply.bulk(address(entry.client_addr));
                    reply.bulk(&entry.client_name);
                }
            }
            ("len", []) => reply.integer(self.entries.len()),
            ("reset", []) => {
                self.entries.clear();
                reply.ok();
            }
            _ => return help(args, reply),
        }
        Ok(())
    }

    /// The request has just ended. It `began` in an earlier turn, or else in this one.
    #[cold]
    pub fn consider(
        &mut self,
        args: Args,
        session: &Session,
        (began, turn): (Option<Time>, Clock),
        tuning: &Tuning,
    ) {
        let now = Stopwatch::now().map_or(turn.now, |reading| Time(0) + reading);
        let last_reading = std::mem::replace(&mut self.last_reading, now);
        let took = now - began.unwrap_or(last_reading.max(turn.now));
        if !(0..=took.as_micros() as i64).contains(&tuning.slow_us) {
            return;
        }
        let (arena, mut last) = (bumpalo::Bump::new(), None);
        wrapped::each_command(args, &arena, |_, args| last = Some(args));
        if let Some(args) = last {
            self.add(
                args,
                (session.origin.addr, &session.name),
                (turn.wall_ms, took),
                tuning,
            );
        }
    }

    /// It is given the client's address and name, and when the request ended and how long it took.
    pub fn add(
        &mut self,
        args: Args,
        client: (Option<Addr>, &[u8]),
        (wall_ms, took): (u64, Duration),
        tuning: &Tuning,
    ) {
        (self.count, self.last_id) = (self.count + 1, (self.last_id + 1).max(wall_ms * 1000));
        self.entries.push_front(Entry {
            id: self.last_id,
            wall_ms,
            took,
            words: wrapped::shown(args, WORDS_MAX, WORD_BYTES_MAX)
                .map(Vec::from)
                .collect(),
            client_addr: client.0,
            client_name: client.1.into(),
        });
        self.entries.truncate(tuning.slowlog_length as usize);
    }
}
