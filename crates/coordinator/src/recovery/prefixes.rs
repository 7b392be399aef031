//! Finding out whether a backup's replica of a head begins with the bytes of a shorter one
//! (rule: proof-of-end).
//!
//! A backup of release `8b5a952` does not know that question. The coordinator fetches the bytes
//! from it, as a backup that makes a copy would, and works out their checksum itself.

use super::replica_map::Answer;
use scatterback_protocol::checksum::extend;
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::message::{Fetch, Purpose, ToBackup};
use scatterback_protocol::segment::SegmentInfo;
use scatterback_protocol::{Addr, LogId};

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
    /// So many bytes have come, which have this checksum.
    length: u32,
    checksum: u32,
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
    pub fn ask(&mut self, log: LogId, questions: &[Question], out: &mut Outbox) {
        self.0.retain(|it| questions.contains(&it.question));
        for &question in questions {
            if question.is_understood {
                let prefix = question.prefix;
                out.send(question.backup, ToBackup::CheckPrefix { log, prefix });
            } else if self.0.iter().all(|it| it.question != question) {
                self.0.push(Reading {
                    question,
                    length: 0,
                    checksum: 0,
                });
            }
        }
        self.0.iter().for_each(|it| it.ask(log, out));
    }

    /// Returns the questions that these bytes settle, with their answers.
    pub fn fetched(
        &mut self,
        from: Addr,
        fetch: Fetch,
        bytes: &[u8],
        out: &mut Outbox,
    ) -> Vec<(Question, bool)> {
        for reading in &mut self.0 {
            let is_awaited = reading.question.backup == from && reading.next(fetch.log) == fetch;
            if is_awaited && bytes.len() == fetch.length as usize {
                reading.length += fetch.length;
                reading.checksum = extend(reading.checksum, bytes);
                if !reading.is_done() {
                    reading.ask(fetch.log, out);
                }
            }
        }
        let done = self.0.extract_if(.., |it| it.is_done());
        Vec::from_iter(done.map(|it| (it.question, it.checksum == it.question.prefix.checksum)))
    }
}

impl Reading {
    fn ask(&self, log: LogId, out: &mut Outbox) {
        out.send(self.question.backup, ToBackup::Fetch(self.next(log)));
    }

    /// It names the backup's own replica, since a copy of the shorter one would match the prefix.
    fn next(&self, log: LogId) -> Fetch {
        Fetch {
            log,
            segment: self.question.own,
            offset: self.length,
            length: CHUNK_BYTES.min(self.question.prefix.length - self.length),
            purpose: Purpose::End,
        }
    }

    fn is_done(&self) -> bool {
        self.length == self.question.prefix.length
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use scatterback_protocol::checksum::checksum;
    use scatterback_protocol::message::Message;

    /// Each chunk arrives twice, after the same range from another backup.
    #[test]
    fn a_long_prefix_is_checked_in_chunks_that_may_be_repeated() {
        let held = Vec::from_iter((0..3 * CHUNK_BYTES).map(|it| (it % 251) as u8));
        let info = |bytes: &[u8]| SegmentInfo {
            length: bytes.len() as u32,
            checksum: checksum(bytes),
            ..SegmentInfo::default()
        };
        let [backup, stranger] = [1, 2].map(|port| Addr::from(([127, 0, 0, 1], port)));
        let questions = [&held[..600_000], &held[1..300_000]].map(|prefix| Question {
            backup,
            incarnation: LogId(1),
            prefix: info(prefix),
            own: info(&held),
            is_understood: false,
        });
        let (mut reads, out) = (PrefixReads::default(), &mut Outbox::default());
        let mut answers = Vec::new();
        reads.ask(LogId(7), &questions, out);
        while let Some((_, Message::Backup(ToBackup::Fetch(fetch)))) = out.messages.pop() {
            let bytes = &held[fetch.range().unwrap()];
            let zeros = vec![0; bytes.len()];
            for (from, bytes) in [(stranger, &zeros[..]), (backup, bytes), (backup, bytes)] {
                answers.extend(reads.fetched(from, fetch, bytes, out));
            }
        }
        assert!(answers == [(questions[1], false), (questions[0], true)]);
    }
}
