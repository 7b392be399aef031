//! The journal, with which one sync covers the small writes to all heads.
//!
//! Syncing three growing files takes a disk about nine operations, one after another. So a batch
//! goes to the heads' files unsynced, and also, as one record, to a file that never grows. Only
//! that is synced. The journal has two halves, and one is reused only when all the files it names
//! are checkpointed.
//!
//! ```text
//! record: | checksum of the rest: u32 | length of the writes: u32 | pass: u64 | encoded writes |
//! ```
//!
//! Doing a record's writes again must be harmless, in any order and however old it is. So no write
//! comes through here whose bytes are later given another value, with two exceptions. A watermark
//! comes only with a close, which is final. And a head's unsaved tail may overwrite its key directory
//! again, which is then rebuilt. Each *pass* over a half has a random number, which keeps what is left of the
//! last one, clients' values included, from being taken for a record.
//!
//! A loss of power can tear only the last record of a pass. So an unsound record with a sound one
//! behind it proves damage, and then any head may lack writes that were confirmed.

use crate::spares;
use bytes::{Buf, BufMut, Bytes};
use minicbor::{Decode, Encode};
use scatterback_format::replica::{BLOCKS_BYTES, Key};
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::checksum::{checksum, flipped_bit};
use scatterback_protocol::disk::{DiskOp, FileName, SECTOR_BYTES};
use scatterback_protocol::message::{decode, encode_into};
use scatterback_protocol::{LogId, SegmentId, blob};
use std::collections::BTreeSet;

pub const FILE: &str = "journal";
const PASS_OFFSET: usize = 8;
const HEADER_BYTES: usize = 16;
/// The most, and what a real node has. Checkpointing one half must take far less time than filling
/// the other.
pub const JOURNAL_BYTES_MAX: usize = 2 << 20;
// The driver pads a record to the end of its sector, which must not be in the other half.
const _: () = assert!(JOURNAL_BYTES_MAX.is_multiple_of(2 * SECTOR_BYTES));
/// A larger write is worth a sync of its own, rather than being written twice.
pub const WRITE_BYTES_MAX: usize = 32 << 10;

pub struct Journal {
    file: FileName,
    /// The file has been made. Until then, or if that failed, each head is synced by itself.
    is_in_use: bool,
    half_bytes: usize,
    rng: fastrand::Rng,
    half: usize,
    pass: u64,
    /// Within the half.
    offset: usize,
    /// The records that have been written.
    records: u64,
    /// The files of this many of them have been checkpointed since.
    checkpointed: u64,
    /// The last one in the other half.
    last_in_other: u64,
}

#[derive(Encode, Decode)]
pub struct Write {
    #[n(0)]
    pub log: LogId,
    #[n(1)]
    pub segment: SegmentId,
    #[n(2)]
    pub offset: u32,
    #[cbor(n(3), with = "blob")]
    pub bytes: Bytes,
    /// This spare file has just been given the head's name.
    #[n(4)]
    pub spare: Option<u64>,
}

impl Write {
    /// Each open begins with this. Done again, it would undo the head's close, so it is neither
    /// journalled, nor replayed from a journal of the first release. A spare file is blank anyway.
    pub fn blanks_blocks(&self) -> bool {
        self.offset == 0 && self.bytes[..] == [0; BLOCKS_BYTES] && !Mutant::ReplayBlanks.is_on()
    }
}

impl Journal {
    pub fn new(bytes: usize, seed: u64) -> Journal {
        let mut rng = fastrand::Rng::with_seed(seed);
        let (file, half_bytes, pass) = (FILE.into(), bytes.min(JOURNAL_BYTES_MAX) / 2, rng.u64(..));
        Journal {
            file,
            is_in_use: false,
            half_bytes,
            rng,
            half: 0,
            pass,
            offset: 0,
            records: 0,
            checkpointed: 0,
            last_in_other: 0,
        }
    }

    /// The operations that make an empty journal. [`created`](Self::created) must follow.
    pub fn create(&self) -> Vec<DiskOp> {
        let fill = DiskOp::Write {
            file: self.file.clone(),
            offset: 0,
            bytes: vec![0; 2 * self.half_bytes].into(),
        };
        vec![
            DiskOp::Create(self.file.clone()),
            fill,
            DiskOp::Sync(self.file.clone()),
            DiskOp::SyncFolder,
        ]
    }

    /// The same for a sound journal of this length. It is sound after each of them, so a crash meanwhile
    /// does not cost the disk its word on what it has never held (rule: proof-of-end).
    pub fn empty(&self) -> Vec<DiskOp> {
        let write = |offset: usize, bytes: &Bytes| DiskOp::Write {
            file: self.file.clone(),
            offset: offset as u64,
            bytes: bytes.clone(),
        };
        let first = seal(encode_record(&[]), self.pass.rotate_left(1));
        let rest = Bytes::from(vec![0; self.half_bytes - first.len()]);
        vec![
            write(0, &first),
            write(self.half_bytes, &first),
            DiskOp::Sync(self.file.clone()),
            DiskOp::StopOnFailure,
            write(first.len(), &rest),
            write(self.half_bytes + first.len(), &rest),
            DiskOp::Sync(self.file.clone()),
            DiskOp::SyncFolder,
        ]
    }

    pub fn created(&mut self, succeeded: bool) {
        self.is_in_use = succeeded;
    }

    pub fn is_in_use(&self) -> bool {
        self.is_in_use
    }

    /// The length of its file.
    pub fn bytes(&self) -> usize {
        2 * self.half_bytes
    }

    /// How many records have been written.
    pub fn records(&self) -> u64 {
        self.records
    }

    /// The files that the first so many records name have been checkpointed.
    pub fn release(&mut self, records: u64) {
        assert!((self.checkpointed..=self.records).contains(&records));
        self.checkpointed = records;
    }

    /// The other half will be needed before long.
    pub fn wants_checkpointing(&self) -> bool {
        self.checkpointed < self.last_in_other
    }

    /// The operations that make these writes last, unless there is no room.
    pub fn append(&mut self, writes: &[Write]) -> Option<Vec<DiskOp>> {
        if !self.is_in_use || writes.is_empty() {
            return None;
        }
        let record = encode_record(writes);
        if self.offset + record.len() > self.half_bytes {
            if record.len() > self.half_bytes
                || self.wants_checkpointing() && !Mutant::ReuseDirtyJournal.is_on()
            {
                Mark::JournalFull.hit();
                return None;
            }
            (self.half, self.offset, self.pass, self.last_in_other) =
                (1 - self.half, 0, self.rng.u64(..), self.records);
        }
        let offset = (self.half * self.half_bytes + self.offset) as u64;
        let (record, mut ops) = (seal(record, self.pass), Vec::with_capacity(2));
        let mut write = |bytes| {
            let file = self.file.clone();
            ops.push(DiskOp::Write {
                file,
                offset,
                bytes,
            });
            ops.push(DiskOp::SyncLastWrite(self.file.clone()));
        };
        // The first sector ends the last pass. If a loss of power kept only later ones, that pass
        // would seem damaged.
        if self.offset == 0 && record.len() > SECTOR_BYTES {
            write(record.slice(..SECTOR_BYTES));
        }
        self.offset += record.len();
        write(record);
        Some(ops)
    }

    pub fn appended(&mut self, succeeded: bool) {
        self.records += 1;
        if !succeeded {
            // If the broken record is the first, it does not give the pass's number.
            self.offset = self.half_bytes;
        }
    }
}

/// Its header is left for [`seal`].
fn encode_record(writes: &[Write]) -> Vec<u8> {
    let mut record = vec![0; HEADER_BYTES];
    encode_into(&writes, &mut record);
    record
}

fn seal(mut record: Vec<u8>, pass: u64) -> Bytes {
    let (length, mut header) = (record.len() - HEADER_BYTES, &mut record[4..HEADER_BYTES]);
    header.put_u32_le(length as u32);
    header.put_u64_le(pass);
    let sum = checksum(&record[4..]);
    record[..4].copy_from_slice(&sum.to_le_bytes());
    record.into()
}

/// What restores the writes that a loss of power may have taken from the heads.
pub struct Redo {
    /// There are none if the journal names no file that is present.
    pub ops: Vec<DiskOp>,
    /// The heads that were made from spare files.
    pub from_spares: BTreeSet<Key>,
    /// Some records are lost.
    pub is_damaged: bool,
}

/// Takes the journal's bytes, and the files that are present.
pub fn redo(journal: &[u8], present: &BTreeSet<FileName>) -> Redo {
    let (first, second) = journal.split_at(journal.len() / 2);
    let halves = [first, second].map(read_half);
    let is_damaged = halves.iter().any(|half| half.is_damaged);
    let writes = halves.into_iter().flat_map(|half| half.writes);
    let writes: Vec<Write> = writes.filter(|write| !write.blanks_blocks()).collect();
    let renamed = writes.iter().filter(|write| write.spare.is_some());
    let from_spares = renamed.map(|it| Key::head(it.log, it.segment)).collect();
    let (mut ops, mut touched) = (Vec::new(), BTreeSet::new());
    for write in &writes {
        let key = Key::head(write.log, write.segment);
        if let Some(from) = write.spare.map(spares::file_name)
            && present.contains(&from)
            && !present.contains(&key.file_name())
            && !Mutant::ForgetRenaming.is_on()
        {
            let to = key.file_name();
            ops.push(DiskOp::Rename { from, to });
            touched.insert(key);
        }
    }
    for write in writes {
        let key = Key::head(write.log, write.segment);
        if touched.contains(&key) || present.contains(&key.file_name()) {
            ops.push(DiskOp::Write {
                file: key.file_name(),
                offset: write.offset.into(),
                bytes: write.bytes,
            });
            touched.insert(key);
        }
    }
    if !touched.is_empty() {
        Mark::JournalReplayed.hit();
        ops.extend(touched.iter().map(|key| DiskOp::Sync(key.file_name())));
        ops.push(DiskOp::SyncFolder);
    }
    Redo {
        ops,
        from_spares,
        is_damaged,
    }
}

/// Whether a backup that starts with this journal would find a record that it cannot mend.
pub fn is_journal_damaged(journal: &[u8]) -> bool {
    redo(journal, &BTreeSet::new()).is_damaged
}

/// What the last pass over one half has left.
#[derive(Default)]
struct Half {
    writes: Vec<Write>,
    is_damaged: bool,
}

/// A damaged record does not hide those after it, or old damage to the disk would cost writes that
/// were made and confirmed later.
fn read_half(bytes: &[u8]) -> Half {
    let mut half = Half::default();
    let Some(pass) = pass_of(bytes) else {
        let is_sound = |it: Record| it.pass != 0 && it.is_sound_in(it.pass);
        half.is_damaged = (0..bytes.len()).any(|at| Record::at(&bytes[at..]).is_some_and(is_sound));
        return half;
    };
    let (mut at, mut sound_until) = (0, 0);
    while at < bytes.len() {
        let record = Record::at(&bytes[at..]).filter(|it| it.pass == pass && it.is_sound_in(pass));
        let Some(record) = record else {
            if Mutant::JournalEndsAtDamage.is_on() {
                return half;
            }
            at += 1;
            continue;
        };
        if sound_until < at {
            match mend(&bytes[sound_until..at], pass) {
                Some(writes) => half.writes.extend(writes),
                None => half.is_damaged = true,
            }
        }
        match decode::<Vec<Write>>(record.writes) {
            Ok(writes) => half.writes.extend(writes),
            Err(_) => half.is_damaged = true,
        }
        at = bytes.len() - record.rest.len();
        sound_until = at;
    }
    let last = mend_last(&bytes[sound_until..], pass);
    half.writes.extend(last.unwrap_or_default());
    half
}

/// As [`mend`], for what follows the last sound record. Nothing but its own header gives its length.
fn mend_last(bytes: &[u8], pass: u64) -> Option<Vec<Write>> {
    let (mut header, body) = bytes.split_at_checked(HEADER_BYTES)?;
    let (sum, written) = (header.get_u32_le(), header.get_u32_le());
    if (header.get_u64_le() ^ pass).count_ones() > 1 {
        return None;
    }
    let fits = |&length: &u32| {
        let covered = |writes| [&length.to_le_bytes()[..], &pass.to_le_bytes(), writes].concat();
        (body.get(..length as usize)).is_some_and(|writes| checksum(&covered(writes)) == sum)
    };
    let length = (0..u32::BITS).map(|bit| written ^ 1 << bit).find(fits);
    let length = HEADER_BYTES + length.unwrap_or(written) as usize;
    mend(bytes.get(..length)?, pass)
}

/// The writes of a record of this pass, if all that is wrong with it is one flipped bit.
fn mend(record: &[u8], pass: u64) -> Option<Vec<Write>> {
    let (mut header, writes) = record.split_at_checked(HEADER_BYTES)?;
    let length = (writes.len() as u32).to_le_bytes();
    let mut covered = [&length[..], &pass.to_le_bytes(), writes].concat();
    let difference = header.get_u32_le() ^ checksum(&covered);
    // Otherwise the bit is in the header.
    if difference.count_ones() > 1 {
        let bit = flipped_bit(difference, covered.len())?;
        covered[bit / 8] ^= 1 << (bit % 8);
    }
    decode(&covered[covered.len() - writes.len()..]).ok()
}

/// The number of the last pass over this half, which its first record gives. If the number itself is
/// damaged there, the second record's is believed, provided that it fits the first one's checksum.
fn pass_of(half: &[u8]) -> Option<u64> {
    let written = half.get(PASS_OFFSET..HEADER_BYTES)?.get_u64_le();
    let mended = Record::at(half).and_then(|first| {
        let pass = Record::at(first.rest)?.pass;
        first.is_sound_in(pass).then_some(pass)
    });
    // A blank header has no random number, so a client's value could imitate its records.
    Some(mended.unwrap_or(written)).filter(|&pass| pass != 0)
}

/// What may be a record, and the bytes after it.
struct Record<'a> {
    sum: u32,
    pass: u64,
    writes: &'a [u8],
    rest: &'a [u8],
}

impl Record<'_> {
    fn at(bytes: &[u8]) -> Option<Record<'_>> {
        let (mut header, body) = bytes.split_at_checked(HEADER_BYTES)?;
        let sum = header.get_u32_le();
        let (writes, rest) = body.split_at_checked(header.get_u32_le() as usize)?;
        Some(Record {
            sum,
            pass: header.get_u64_le(),
            writes,
            rest,
        })
    }

    /// Whether the checksum is right, supposing that the record belongs to this pass.
    fn is_sound_in(&self, pass: u64) -> bool {
        let length = (self.writes.len() as u32).to_le_bytes();
        self.sum == checksum(&[&length[..], &pass.to_le_bytes(), self.writes].concat())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Appends a record of one write, and returns whether there was room.
    fn append(journal: &mut Journal, disk: &mut [u8], number: u32, bytes: &[u8]) -> bool {
        let write = Write {
            log: LogId(1),
            segment: SegmentId(1),
            offset: number,
            bytes: bytes.to_vec().into(),
            spare: None,
        };
        let ops = journal.append(&[write]).unwrap_or_default();
        let [.., DiskOp::Write { offset, bytes, .. }, _] = &ops[..] else {
            return false;
        };
        disk[*offset as usize..][..bytes.len()].copy_from_slice(bytes);
        journal.appended(true);
        true
    }

    fn numbers(half: &[u8]) -> Vec<u32> {
        read_half(half)
            .writes
            .iter()
            .map(|write| write.offset)
            .collect()
    }

    #[test]
    fn a_half_is_reused_only_when_checkpointed_and_its_old_records_are_gone() {
        let (mut journal, mut disk) = (
            Journal {
                is_in_use: true,
                ..Journal::new(200, 1)
            },
            [0; 200],
        );
        let appended = (1..=5).map(|number| append(&mut journal, &mut disk, number, &[7; 26]));
        assert_eq!(
            appended.collect::<Vec<_>>(),
            [true, true, true, true, false]
        );
        assert_eq!(
            (numbers(&disk[..100]), numbers(&disk[100..])),
            (vec![1, 2], vec![3, 4])
        );
        journal.release(2);
        assert!(append(&mut journal, &mut disk, 5, &[7; 26]));
        assert_eq!(numbers(&disk[..100]), [5]);
    }

    fn three_records() -> [u8; 200] {
        let (mut journal, mut disk) = (Journal::new(400, 1), [0; 200]);
        journal.created(true);
        (1..=3).for_each(|number| assert!(append(&mut journal, &mut disk, number, &[7; 26])));
        disk
    }

    #[test]
    fn a_flipped_bit_costs_no_record() {
        let record_bytes = HEADER_BYTES + Record::at(&three_records()).unwrap().writes.len();
        for count in 1..=3 {
            let mut sound = three_records();
            sound[count * record_bytes..].fill(0);
            for bit in 0..sound.len() * 8 {
                let mut disk = sound;
                disk[bit / 8] ^= 1 << (bit % 8);
                assert!(!read_half(&disk).is_damaged, "bit {bit}");
                assert_eq!(numbers(&disk), [1, 2, 3][..count], "bit {bit}");
            }
        }
    }

    #[test]
    fn a_torn_last_record_is_left_out() {
        let record_bytes = HEADER_BYTES + Record::at(&three_records()).unwrap().writes.len();
        for kept in 2 * record_bytes..3 * record_bytes - 1 {
            let mut disk = three_records();
            disk[kept..].fill(0);
            assert!(!read_half(&disk).is_damaged);
            assert_eq!(numbers(&disk), [1, 2], "{kept} bytes");
        }
    }

    #[test]
    fn a_loss_of_power_while_a_half_is_reused_does_not_look_like_damage() {
        let (mut journal, mut disk) = (Journal::new(8192, 1), [0; 8192]);
        journal.created(true);
        while append(&mut journal, &mut disk, 1, &[7; 100]) {}
        journal.release(journal.records());
        let large = Write {
            log: LogId(1),
            segment: SegmentId(1),
            offset: 2,
            bytes: vec![8; 1500].into(),
            spare: None,
        };
        for op in journal.append(&[large]).unwrap() {
            let DiskOp::Write {
                offset: 0, bytes, ..
            } = op
            else {
                continue;
            };
            for (sector, kept) in bytes.chunks(SECTOR_BYTES).enumerate() {
                let mut torn = disk;
                torn[sector * SECTOR_BYTES..][..kept.len()].copy_from_slice(kept);
                assert!(!read_half(&torn[..4096]).is_damaged);
            }
            disk[..bytes.len()].copy_from_slice(&bytes);
        }
        assert_eq!(numbers(&disk[..4096]), [2]);
    }

    #[test]
    fn a_value_that_imitates_a_record_is_not_believed() {
        for pass in [0, 5] {
            let (mut forger, mut forged) = (Journal::new(400, 1), [0; 60]);
            forger.created(true);
            forger.pass = pass;
            assert!(append(&mut forger, &mut forged, 9, &[7; 26]));
            let mut disk = three_records();
            let second = disk.len() - Record::at(&disk).unwrap().rest.len();
            disk[second..][..forged.len()].copy_from_slice(&forged);
            // The first record is torn, and then its header is lost too.
            disk[HEADER_BYTES + 9] ^= 1;
            assert!(!numbers(&disk).contains(&9));
            disk[..HEADER_BYTES].fill(0);
            assert!(!numbers(&disk).contains(&9));
        }
    }
}
