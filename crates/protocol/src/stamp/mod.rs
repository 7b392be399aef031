//! What a door says of a write, so that an abandoned one undoes no newer one (rule: no-late-writes).
//!
//! A *door* is a proxy, the Rust client, or the node itself for a direct client. It dates each write. The master
//! answers `-LATE t` if the write would undo one from after [`Stamp::seen`]. The door then looks at its client.
//! If that is still there, it repeats the write with `seen` raised to `t` or more, and otherwise leaves it out.

mod dates;
mod margin;
mod watermark;

pub use dates::{CLOCK_ERROR, Date, Dates};
pub use margin::{LastWord, Margin};
pub use watermark::{Lag, Watermark};

use crate::{LogId, Time};
use std::time::Duration;

/// For so long a write is late only for a newer overwrite, and waits for earlier ones whose keys are unknown.
pub const GRACE: Duration = Duration::from_millis(20);
/// A master's refusal begins with this. The next word is a time on the clock of the stamp.
pub const LATE: &str = "LATE";
/// It ends in this if it refuses a transaction whose watch goes on, so that the door can repeat that too.
pub const WATCH_KEPT: &str = ", and the watch goes on";
/// With this argument, `CLIENT CLOCK` gives the clock of [`Undated`] stamps.
pub const STAMP_VERSION: &str = "2";

/// The byte after the colon. Those of [`Undated`] stamps are lower.
const FIRST: u8 = 4;
const REPEAT: u8 = 5;

/// It follows the digits of `ONCE`'s `sent-ms`, in the same word. Its times are on the cluster's clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stamp {
    /// When the write reached its door, and never after a close that is known. It is the same in every attempt.
    pub date: Time,
    /// Its client had not closed by then. It is before `date` only if a full socket may hide the close.
    pub seen: Time,
    /// [`GRACE`] after the door's last poll before `date`. From then on, any change can make an overwrite late.
    pub deadline: Time,
    /// When this attempt left the door.
    pub sent: Time,
    /// Stands for the client's connection. See [`door_of`].
    pub writer: u64,
    /// It has been late before. If it is late again, the master keeps its keys for the next repeat.
    pub is_repeat: bool,
    /// The write must run behind others that were sent on its connection from this time on. It is refused if
    /// any of those may have been.
    pub follows: Option<Time>,
    /// Set below feature level 9. The times are then on the master's own clock.
    pub undated: Option<Undated>,
}

/// Below feature level 9, entries have no dates and nodes share no clock. A master knows only the writes that it
/// remembers, and is told how careful to be. The stamp has the format of release 0.5.0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, minicbor::Encode, minicbor::Decode)]
#[cbor(index_only)]
pub enum Undated {
    /// The client is not known to have closed. Any other writer of the key makes the write late, and so does one
    /// that the master may have forgotten.
    #[n(2)]
    Open,
    /// Only other doors' writes count, and only if both cannot stand. Forgotten ones still do.
    #[n(1)]
    Closed,
    /// The door saw the close before the deadline, so the client wants no reply. Forgotten writes do not count.
    #[n(0)]
    ClosedAtOnce,
}

/// The writers of one door share this part of their numbers. It is zero for a node's direct clients. Other doors
/// draw it at random, with its highest bit set.
pub fn door_of(writer: u64) -> u32 {
    (writer >> 32) as u32
}

/// A number under which a client and the others at its door count as of different doors. It is for where one may
/// pass another, and the door's dates cannot show which came first.
pub fn passed(writer: u64) -> u64 {
    writer ^ (1 + writer % 0xfff) << 32
}

/// The number by which other masters know a direct client of this log's node. They count that node as its door.
pub fn abroad(writer: u64, home: LogId) -> u64 {
    match door_of(writer) {
        0 => writer | (1 << 30 | (home.0 % (1 << 18)) << 12) << 32,
        _ => writer,
    }
}

impl Stamp {
    /// For work that nothing can make late.
    pub const NEVER_LATE: Stamp = Stamp {
        date: Time(0),
        seen: Time::NEVER,
        deadline: Time::NEVER,
        sent: Time(0),
        writer: 0,
        is_repeat: false,
        follows: None,
        undated: None,
    };

    /// The first attempt of a write that has just come from a client that is there.
    pub fn fresh(now: Time, writer: u64) -> Stamp {
        Stamp {
            date: now,
            seen: now,
            deadline: now + GRACE,
            sent: now,
            writer,
            ..Stamp::default()
        }
    }

    /// Whether its door knows that its client has closed, or has had no sign of that for a while.
    pub fn may_have_left(&self) -> bool {
        (self.undated).map_or(self.sent - self.seen >= GRACE, |it| it != Undated::Open)
    }

    #[inline]
    pub fn encode(&self, mut append: impl FnMut(&[u8])) {
        let Some(undated) = self.undated else {
            append(&[b':', if self.is_repeat { REPEAT } else { FIRST }]);
            let times = [self.date, self.seen, self.deadline, self.sent];
            append(times.map(|it| it.0.to_le_bytes()).as_flattened());
            append(&self.writer.to_le_bytes());
            return (self.follows).map_or((), |it| append(&it.0.to_le_bytes()));
        };
        let is_prompt = !self.is_repeat && self.sent < self.deadline;
        let until = self
            .seen
            .max(if is_prompt { self.deadline } else { Time(0) });
        // Release 0.5.0 knows a repeat by a wait, and by a sign of life that is as new as the attempt.
        let sent = self
            .sent
            .min(if self.is_repeat { until } else { Time::NEVER });
        let waited = (sent - self.date).as_nanos().max(1) as u64;
        append(&[b':', [0, 3, 2][undated as usize]]);
        append(([until.0, sent.0, self.writer].map(u64::to_le_bytes)).as_flattened());
        if self.is_repeat || self.follows.is_some() {
            let follows = self.follows.unwrap_or(Time::NEVER);
            let rest = [waited * u64::from(self.is_repeat), follows.0];
            append(rest.map(u64::to_le_bytes).as_flattened());
        }
    }

    /// Parts a word into what comes before its stamp, and the stamp. None if that is malformed.
    #[inline]
    pub fn split(word: &[u8]) -> Option<(&[u8], Option<Stamp>)> {
        let Some(start) = word.iter().position(|&byte| byte == b':') else {
            return Some((word, None));
        };
        let (digits, [_, mode, numbers @ ..]) = word.split_at(start) else {
            return None;
        };
        let (numbers, []) = numbers.as_chunks() else {
            return None;
        };
        let time = |at: usize| numbers.get(at).map(|it| Time(u64::from_le_bytes(*it)));
        let stamp = match (*mode, numbers.len()) {
            (FIRST | REPEAT, 5 | 6) => Stamp {
                date: time(0)?,
                seen: time(1)?,
                deadline: time(2)?,
                sent: time(3)?,
                writer: time(4)?.0,
                is_repeat: *mode == REPEAT,
                follows: time(5),
                undated: None,
            },
            (0 | 2 | 3, 3 | 5) => {
                let (until, sent, waited) = (time(0)?, time(1)?, time(3).unwrap_or_default());
                Stamp {
                    // Its `until` may be far earlier, and a write counts against others from its date.
                    date: Time(sent.0.saturating_sub(waited.0)),
                    seen: until,
                    deadline: until,
                    sent,
                    writer: time(2)?.0,
                    is_repeat: *mode == 0 && until >= sent && waited > Time(0),
                    follows: time(4).filter(|&it| it != Time::NEVER),
                    undated: Some(match mode {
                        0 => Undated::Open,
                        2 => Undated::ClosedAtOnce,
                        _ => Undated::Closed,
                    }),
                }
            }
            _ => return None,
        };
        Some((digits, Some(stamp)))
    }
}

/// The time in the text of an error, if that refuses a late write. Every rival is from before it.
pub fn reading_in(error: &str) -> Option<Time> {
    let rest = error.strip_prefix(LATE)?.strip_prefix(' ')?;
    rest.split(' ').next()?.parse().ok().map(Time)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn word_of(stamp: Stamp) -> Vec<u8> {
        let mut word = b"123".to_vec();
        stamp.encode(|bytes| word.extend(bytes));
        word
    }

    #[test]
    fn a_stamp_survives_its_encoding_and_a_damaged_one_is_refused() {
        let first = Stamp::fresh(Time(u64::from(b':')), 7);
        let repeat = Stamp {
            is_repeat: true,
            follows: Some(Time(0)),
            ..first
        };
        for stamp in [first, repeat] {
            let word = word_of(stamp);
            assert_eq!(Stamp::split(&word), Some((&b"123"[..], Some(stamp))));
            assert!((4..word.len()).all(|it| it == 45 || Stamp::split(&word[..it]).is_none()));
        }
        assert_eq!(Stamp::split(b"123"), Some((&b"123"[..], None)));
    }

    #[test]
    fn an_undated_stamp_has_the_bytes_of_release_0_5() {
        let stamp = Stamp {
            date: Time(1),
            seen: Time(4),
            sent: Time(4),
            writer: 7,
            is_repeat: true,
            follows: Some(Time(2)),
            ..Stamp::default()
        };
        let numbers = [4u64, 4, 7, 3, 2].map(u64::to_le_bytes).concat();
        for (undated, mode) in [
            (Undated::Open, 0),
            (Undated::ClosedAtOnce, 2),
            (Undated::Closed, 3),
        ] {
            let undated = Some(undated);
            assert_eq!(
                word_of(Stamp { undated, ..stamp }),
                [b"123:", &[mode][..], &numbers].concat()
            );
        }
    }

    #[test]
    fn an_undated_stamp_vouches_until_its_deadline_only_in_a_prompt_first_attempt() {
        let first = Stamp {
            undated: Some(Undated::Open),
            ..Stamp::fresh(Time(100), 7)
        };
        let read = |stamp| Stamp::split(&word_of(stamp)).unwrap().1.unwrap();
        assert_eq!(read(first).seen, first.deadline);
        let sent = first.deadline;
        let held = read(Stamp { sent, ..first });
        assert_eq!((held.seen, held.date), (first.date, sent));
        let repeat = read(Stamp {
            seen: Time(200),
            sent: Time(201),
            is_repeat: true,
            ..first
        });
        assert_eq!((repeat.seen, repeat.is_repeat), (Time(200), true));
        for undated in [Undated::Closed, Undated::ClosedAtOnce].map(Some) {
            assert_eq!(read(Stamp { undated, ..first }).undated, undated);
        }
    }
}
