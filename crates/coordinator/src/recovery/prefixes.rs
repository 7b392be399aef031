//! Finding out whether a backup's replica of a head begins with the bytes of a shorter one
//! (rule: proof-of-end).
//!
//! A backup of release `8b5a952` does not know that question. The coordinator fetches the bytes
//! that *follow* the prefix, which were never saved and so are few. If they extend the prefix's
//! checksum to the replica's, then the bytes before them have the prefix's checksum, since a CRC
//! never takes two states to one.

use super::replica_map::Answer;
use crate::Turn;
use scatterback_protocol::checksum::extend;
use scatterback_protocol::message::{Fetch, Purpose, ToBackup};
use scatterback_protocol::segment::SegmentInfo;
use scatterback_protocol::{Addr, LogId, Time};

const CHUNK_BYTES: u32 = 256 << 10;

/// Whether this incarnation's replica, which is `own`, begins with `prefix`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Question {
    pub backup: Addr,
    pub incarnation: LogId,
    pub prefix: SegmentInfo,
    own: SegmentInfo,
    is_understood: bool,
}

/// The questions for which bytes are being fetched.
#[derive(Default)]
pub struct PrefixReads(Vec<Reading>);

struct Reading {
    question: Question,
    /// Those of the prefix together with the bytes that have come.
    length: u32,
    checksum: u32,
    due: Time,
    /// Each one lengthens the pause for all later chunks too. Otherwise the repeated answers of
    /// many backups could fill the coordinator's link for good.
    repeats: u32,
}

impl Question {
    pub fn new(answer: &Answer, own: SegmentInfo, prefix: SegmentInfo) -> Question {
        Question {
            backup: answer.addr,
            incarnation: answer.incarnation,
            prefix,
            own,
            is_understood: answer.checks_prefixes,
        }
    }
}

impl PrefixReads {
    /// Asks or repeats these questions, and gives up all others.
    pub fn ask(&mut self, log: LogId, questions: &[Question], turn: &mut Turn) {
        self.0.retain(|it| questions.contains(&it.question));
        for &question in questions {
            if question.is_understood {
                let prefix = question.prefix;
                turn.out
                    .send(question.backup, ToBackup::CheckPrefix { log, prefix });
            } else if self.0.iter().all(|it| it.question != question) {
                let mut reading = Reading {
                    question,
                    length: question.prefix.length,
                    checksum: question.prefix.checksum,
                    due: turn.now,
                    repeats: 0,
                };
                reading.ask(log, turn);
                self.0.push(reading);
            }
        }
        let now = turn.now;
        for reading in self.0.iter_mut().filter(|it| it.due <= now) {
            reading.repeats += 1;
            reading.ask(log, turn);
        }
    }

    /// Returns the questions that these bytes settle, with their answers.
    pub fn fetched(
        &mut self,
        from: Addr,
        fetch: Fetch,
        bytes: &[u8],
        turn: &mut Turn,
    ) -> Vec<(Question, bool)> {
        for reading in &mut self.0 {
            let is_awaited = reading.question.backup == from && reading.next(fetch.log) == fetch;
            if is_awaited && bytes.len() == fetch.length as usize {
                reading.length += fetch.length;
                reading.checksum = extend(reading.checksum, bytes);
                if !reading.is_done() {
                    reading.ask(fetch.log, turn);
                }
            }
        }
        let done = self.0.extract_if(.., |it| it.is_done());
        Vec::from_iter(done.map(|it| (it.question, it.checksum == it.question.own.checksum)))
    }
}

impl Reading {
    fn ask(&mut self, log: LogId, turn: &mut Turn) {
        self.due = turn.now + turn.config.timing.fetch_to_check().pause(self.repeats);
        (turn.out).send(self.question.backup, ToBackup::Fetch(self.next(log)));
    }

    fn next(&self, log: LogId) -> Fetch {
        Fetch {
            log,
            segment: self.question.own,
            offset: self.length,
            length: CHUNK_BYTES.min(self.question.own.length - self.length),
            purpose: Purpose::End,
        }
    }

    fn is_done(&self) -> bool {
        self.length == self.question.own.length
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{Driver, addr};
    use scatterback_protocol::checksum::checksum;
    use scatterback_protocol::message::Message;
    use std::collections::VecDeque;

    const LOG: LogId = LogId(7);

    fn replica(chunks: u32) -> Vec<u8> {
        Vec::from_iter((0..chunks * CHUNK_BYTES).map(|it| (it % 251) as u8))
    }

    fn question(backup: u32, own: &[u8], prefix: &[u8]) -> Question {
        let info = |bytes: &[u8]| SegmentInfo {
            length: bytes.len() as u32,
            checksum: checksum(bytes),
            ..SegmentInfo::default()
        };
        Question {
            backup: addr(backup),
            incarnation: LogId(backup.into()),
            prefix: info(prefix),
            own: info(own),
            is_understood: false,
        }
    }

    fn take_fetches(driver: &mut Driver) -> Vec<(Addr, Fetch)> {
        Vec::from_iter(driver.out.messages.drain(..).map(|it| match it {
            (to, Message::Backup(ToBackup::Fetch(fetch))) => (to, fetch),
            other => panic!("{other:?}"),
        }))
    }

    /// Each chunk arrives twice, after the same range from another backup.
    #[test]
    fn the_bytes_after_a_prefix_are_checked_in_chunks_that_may_be_repeated() {
        let held = replica(4);
        for (prefix, matches) in [
            (&held[..300_000], true),
            (&held[1..300_000], false),
            (&held[..held.len() - 1], true),
            (&held[1..], false),
        ] {
            let question = question(1, &held, prefix);
            let (mut reads, mut driver) = (PrefixReads::default(), Driver::new());
            let (mut answers, mut fetched) = (Vec::new(), 0);
            reads.ask(LOG, &[question], &mut driver.turn());
            while let [(backup, fetch)] = take_fetches(&mut driver)[..] {
                let bytes = &held[fetch.range().unwrap()];
                let zeros = vec![0; bytes.len()];
                fetched += bytes.len();
                for (from, bytes) in [(addr(2), &zeros[..]), (backup, bytes), (backup, bytes)] {
                    answers.extend(reads.fetched(from, fetch, bytes, &mut driver.turn()));
                }
            }
            assert!(answers == [(question, matches)]);
            assert_eq!(fetched, held.len() - prefix.len());
        }
    }

    /// The link brings one chunk in the time between two repeats of the questions, and the first
    /// requests are lost.
    #[test]
    fn repeated_requests_do_not_fill_a_slow_link() {
        let held = replica(16);
        let mut open = Vec::from_iter((1..=10).map(|it| question(it, &held, &held[..1])));
        let (mut reads, mut driver) = (PrefixReads::default(), Driver::new());
        let mut link = VecDeque::new();
        reads.ask(LOG, &open, &mut driver.turn());
        take_fetches(&mut driver);
        for _ in 0..2 * 16 * open.len() {
            driver.now = driver.now + driver.config.timing.retry();
            reads.ask(LOG, &open, &mut driver.turn());
            link.extend(take_fetches(&mut driver));
            if let Some((backup, fetch)) = link.pop_front() {
                let bytes = &held[fetch.range().unwrap()];
                let answers = reads.fetched(backup, fetch, bytes, &mut driver.turn());
                open.retain(|&it| !answers.contains(&(it, true)));
            }
        }
        assert_eq!(open.len(), 0, "{} chunks are queued", link.len());
    }
}
