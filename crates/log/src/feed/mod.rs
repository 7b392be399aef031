//! The feed of changes (rule: changes-share-their-record).
//!
//! While it is on, a record that changes clients' keys ends with a hidden entry that says how, in commands. That
//! entry is live data of its slot, so it is saved, cleaned, moved and recovered like any other. Its key holds its
//! sequence number, which is its place in the feed.
//!
//! A slot's *floor* is another hidden entry. Once it is saved, the changes up to it are garbage without tombstones.
//! A replay may bring some of them back, and they are dropped again.
//!
//! | file | concept |
//! |---|---|
//! | `mod` | adding a change to its record |
//! | `index` | each slot's changes in order, made from the entries alone |
//! | `read` | what a reader is given |
//! | `replayed` | giving up changes when a replay has no room |
//! | `trim` | raising floors, so that the feed stays within its memory |

mod index;
mod read;
mod replayed;
mod trim;

pub use crate::log::records::feed_bytes_max as bytes_max;
pub use index::{Feed, FeedUsage};
pub(crate) use read::open_promises;
pub use read::{Batch, Item, position, read};
pub(crate) use replayed::{Concession, concede};
pub(crate) use trim::turn as trim;

use crate::store::hidden_tag;
use crate::{AppendError, Log};
use scatterback_format::change::StoredChange;
use scatterback_format::entry::{Kind, Write};
use scatterback_format::intent::WriteList;
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::{Seq, Slot};

/// A change is given to its reader in one turn, and this much takes about 20 ms.
pub const CHANGE_BYTES_MAX: usize = 32 << 20;

/// Ends the key of the floor that a replay has made.
const REPLAYED: u8 = b'r';

/// What one request has done to one slot, on its way into the log.
#[derive(Clone, Debug, Default)]
pub struct Change {
    /// How many there are.
    pub commands: u64,
    /// Those commands, in RESP.
    pub text: Vec<u8>,
    /// It cannot be given, so its slot's readers are to be told that they are behind.
    pub is_missing: bool,
    /// A trade's changes all have the same time. Others get that of their append.
    pub time_ms: Option<u64>,
    /// The numbers of the parts that have been written ahead.
    parts: Vec<Seq>,
    /// How much of the text those hold.
    bytes_ahead: usize,
}

/// The entry with which a record ends. One is kept, to spare each write its allocations.
#[derive(Default)]
pub(crate) struct Ending {
    is_floor: bool,
    key: Vec<u8>,
    value: Vec<u8>,
}

impl Change {
    /// See [`Self::is_missing`].
    pub fn missing() -> Change {
        Change {
            is_missing: true,
            ..Change::default()
        }
    }

    /// Adds a command, of which the caller then gives so many [words](Self::word).
    pub fn begin(&mut self, words: usize) {
        self.commands += 1;
        self.number(b'*', words);
    }

    /// Adds a word to the last command.
    pub fn word(&mut self, word: &[u8]) {
        if self.is_missing || self.text.len() + word.len() > CHANGE_BYTES_MAX {
            *self = Change::missing();
            return;
        }
        self.number(b'$', word.len());
        self.text.extend_from_slice(word);
        self.text.extend_from_slice(b"\r\n");
    }

    /// Adds a whole command.
    pub fn push(&mut self, words: &[&[u8]]) {
        self.begin(words.len());
        words.iter().for_each(|it| self.word(it));
    }

    /// Adds the commands of a later request.
    pub fn extend(&mut self, later: &Change) {
        self.commands += later.commands;
        self.text.extend_from_slice(&later.text);
        if self.is_missing || later.is_missing || self.text.len() > CHANGE_BYTES_MAX {
            *self = Change::missing();
        }
    }

    /// Makes room for about so much more text.
    pub fn reserve(&mut self, bytes: usize) {
        self.text.reserve(bytes.min(CHANGE_BYTES_MAX));
    }

    /// Puts it ahead of a trade's writes to its slot, which carry it there. A missing one adds nothing.
    pub fn ahead_of(&self, share: &WriteList, slot: Slot, piece_bytes: usize) -> WriteList {
        let key = [&hidden_tag(slot)[..], &self.commands.to_le_bytes()].concat();
        let pieces = self.text.chunks(piece_bytes).chain([&[][..]]);
        let pieces = pieces.filter(|_| !self.is_missing).map(|value| Write {
            kind: Kind::Change,
            expires_at_ms: self.time_ms,
            value,
            ..Write::tombstone(&key)
        });
        pieces.chain(share.iter()).collect()
    }

    /// Takes what [`Self::ahead_of`] has added out of the next part of those writes.
    pub fn take_from(share: &mut WriteList, so_far: &mut Option<Change>) {
        let mut count = 0;
        for piece in share.iter().take_while(|it| it.kind == Kind::Change) {
            let change = so_far.get_or_insert_default();
            change.commands =
                u64::from_le_bytes(piece.key.last_chunk().copied().unwrap_or_default());
            change.time_ms = piece.expires_at_ms;
            change.text.extend_from_slice(piece.value);
            count += 1;
        }
        share.drop_first(count);
    }

    /// A copy without the text that has been written ahead.
    pub fn rest(&self) -> Change {
        Change {
            text: self.text[self.bytes_ahead..].to_vec(),
            parts: self.parts.clone(),
            bytes_ahead: 0,
            ..*self
        }
    }

    /// Whether it has too much text left for the last record of a commit.
    pub fn is_long(&self, log: &Log) -> bool {
        self.text.len() - self.bytes_ahead > log.part_bytes()
    }

    /// Appends the next part of a [long](Self::is_long) change. If the feed has no room, the change goes missing.
    /// Returns false if it has to wait for the cleaner.
    pub fn write_ahead(&mut self, log: &mut Log, slot: Slot) -> bool {
        let text = &self.text[self.bytes_ahead..][..log.part_bytes()];
        let mut ending = Ending::default();
        let part = StoredChange {
            time_ms: log.feed().clock_ms(),
            text,
            ..StoredChange::default()
        };
        ending.set_change(slot, log.last_seq().next(), &part);
        let fits = self.text.len() <= bytes_max(log) / 2;
        match fits.then(|| log.append_part(slot, &[ending.write()], true)) {
            Some(Ok(seq)) => {
                self.parts.push(seq);
                self.bytes_ahead += text.len();
            }
            Some(Err(AppendError::CleanerBehind)) => return false,
            _ => *self = Change::missing(),
        }
        true
    }

    fn number(&mut self, sign: u8, number: usize) {
        self.text.push(sign);
        (self.text).extend_from_slice(itoa::Buffer::new().format(number).as_bytes());
        self.text.extend_from_slice(b"\r\n");
    }
}

/// Runs `append`, which appends one record at most. That gets this change.
#[inline(always)]
pub fn with_change<T>(
    log: &mut Log,
    mut change: Option<&mut Change>,
    append: impl FnOnce(&mut Log) -> T,
) -> T {
    change.take_if(|it| !log.feed().is_on() || it.commands == 0 && !it.is_missing);
    if let Some(change) = &mut change {
        log.feed_mut().next = Some(std::mem::take(change));
    }
    let outcome = append(log);
    if let Some(change) = change {
        *change = log.feed_mut().next.take().expect("an append leaves it");
    }
    outcome
}

/// Appends the tombstone of a key that has expired unread.
pub(crate) fn append_expiry(
    log: &mut Log,
    slot: Slot,
    tombstone: Write,
) -> Result<Seq, AppendError> {
    let mut change = None;
    if log.feed().is_on() && Slot::of(tombstone.key) == slot {
        (change.insert(Change::default())).push(&[b"DEL", tombstone.key]);
    }
    with_change(log, change.as_mut(), |log| log.append(slot, &[tombstone]))
}

/// The key of the change with this number.
pub fn change_key(slot: Slot, number: Seq) -> [u8; 11] {
    let mut key = [b'c'; 11];
    key[..3].copy_from_slice(&hidden_tag(slot));
    key[4..].copy_from_slice(&number.0.to_le_bytes()[..7]);
    key
}

/// Appends a record that has been admitted, with the change that is [next](with_change). `room` is the memory that
/// would be left beside it, and `push` appends without any check.
pub(crate) fn append(
    log: &mut Log,
    (slot, writes, bytes): (Slot, &[Write], usize),
    room: usize,
    push: impl Fn(&mut Log, &[Write]),
) {
    let feed = log.feed_mut();
    let (change, mut ending) = (feed.next.take(), std::mem::take(&mut feed.ending));
    let change = change.expect("only such a record comes here");
    let time_ms = feed.stamp(change.time_ms);
    let mut stored = StoredChange {
        time_ms,
        commands: change.commands,
        clock: log.feed().clock_id(),
        parts: change.parts.clone(),
        text: &change.text[change.bytes_ahead..],
    };
    let part_bytes = log.part_bytes();
    let parts = stored.parts.len() + stored.text.len().div_ceil(part_bytes);
    let head_bytes = Ending::BYTES_MAX + Ending::BYTES_PER_PART_MAX * parts;
    // What the record has left for the text.
    let left = (log.record_bytes_max().saturating_sub(bytes)).min(log.value_bytes_max());
    let left = left.checked_sub(head_bytes).filter(|_| {
        !change.is_missing
            && change.text.len() <= bytes_max(log) / 2
            && stored.text.len() + head_bytes + parts * Ending::BYTES_MAX <= room
    });
    if let Some(left) = left {
        while stored.text.len() > left {
            let text;
            (text, stored.text) = stored.text.split_at(stored.text.len().min(part_bytes));
            let part = StoredChange {
                time_ms,
                text,
                ..StoredChange::default()
            };
            ending.set_change(slot, log.last_seq().next(), &part);
            push(log, &[ending.write()]);
            stored.parts.push(log.last_seq());
        }
        let number = Seq(log.last_seq().0 + writes.len() as u64 + 1);
        ending.set_change(slot, number, &stored);
        match *writes {
            [only] => push(log, &[only, ending.write()]),
            _ => push(log, &[writes, &[ending.write()]].concat()),
        }
        assert_eq!(log.last_seq(), number, "a change's key holds its number");
        log.feed_mut().counts.changes += 1;
        if !log.is_whole(slot) {
            log.feed_mut().written_early.insert(slot);
        }
    } else {
        // The floor goes first, so no prefix of the log has the record without it.
        Mark::ChangeLeftOut.hit();
        if !Mutant::FeedHidesGaps.is_on() {
            ending.set_floor(slot, log.last_seq().next());
            push(log, &[ending.write()]);
        }
        push(log, writes);
        log.feed_mut().counts.left_out += 1;
    }
    let last_seq = log.last_seq();
    let feed = log.feed_mut();
    (feed.next, feed.ending, feed.last_appended) = (Some(change), ending, last_seq);
}

/// Appends a slot's floor, which must not fall.
pub(crate) fn write_floor(log: &mut Log, slot: Slot, floor: Seq) -> Result<(), AppendError> {
    assert!(floor >= log.feed().floor(slot), "a floor never falls");
    if crate::log::records::is_forbidden(log, slot) {
        return Err(AppendError::CleanerBehind);
    }
    let mut ending = Ending::default();
    ending.set_floor(slot, floor);
    log.feed_mut().last_appended = log.append_removal(slot, &[ending.write()])?;
    Ok(())
}

/// Tells the slot's readers that they are behind, since its keys are about to change without a [`Change`].
pub fn interrupt(log: &mut Log, slot: Slot) -> Result<(), AppendError> {
    match log.feed().is_on() {
        true => write_floor(log, slot, log.last_seq().next()),
        false => Ok(()),
    }
}

impl Ending {
    /// The entry's header and key, and four numbers.
    const BYTES_MAX: usize = 80;
    const BYTES_PER_PART_MAX: usize = 8;

    fn set_change(&mut self, slot: Slot, number: Seq, change: &StoredChange) {
        self.begin(false, &change_key(slot, number));
        change.encode(&mut self.value);
    }

    fn set_floor(&mut self, slot: Slot, floor: Seq) {
        self.begin(true, &hidden_tag(slot));
        self.key.push(b'f');
        self.value.extend(floor.0.to_le_bytes());
    }

    /// It has a key of its own, or a written floor that is newer and lower would replace it.
    fn set_replay_floor(&mut self, slot: Slot, floor: Seq) {
        self.set_floor(slot, floor);
        self.key.push(REPLAYED);
    }

    fn begin(&mut self, is_floor: bool, key: &[u8]) {
        self.is_floor = is_floor;
        key.clone_into(&mut self.key);
        self.value.clear();
    }

    fn write(&self) -> Write<'_> {
        Write {
            kind: match self.is_floor {
                true => Kind::Floor,
                false => Kind::Change,
            },
            value: &self.value,
            ..Write::tombstone(&self.key)
        }
    }
}
