//! A backup starts on a damaged or arbitrary file, and is asked for all that can be read from it.
//! It must not panic, take memory by what the file claims, or vouch for a wrong byte.
//!
//! The fuzz target `replica_files` uses the public items too.

use bytes::Bytes;
use scatterback_backup::{Backup, Config};
use scatterback_format::directory::{Builder, Directory};
use scatterback_format::replica::{BLOCKS_BYTES, Block, Closing, Header, IDENTITY_FILE, Watermark};
use scatterback_log::{Kind, Log, SlotState, Ties, Write};
use scatterback_protocol::checksum::checksum;
use scatterback_protocol::disk::{DiskDone, DiskOp, DiskResult, DiskValue, Durability, FileName};
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::map::ClusterMap;
use scatterback_protocol::message::{Append, CopyOrder, CopyOutcome, Fetch, Message, Open, Origin};
use scatterback_protocol::message::{Purpose, ToBackup, ToCoordinator, ToMaster};
use scatterback_protocol::segment::{Custody, Replica, ReplicaState, SegmentInfo};
use scatterback_protocol::takeover::{Read, ReadPart, Ticket};
use scatterback_protocol::{
    Addr, AssignmentId, ClusterId, LogId, NodeId, SegmentId, Slot, SlotRange, Time, Timing,
};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::LazyLock;
use std::time::Duration;

const LOG: LogId = LogId(7);
const SEGMENT: SegmentId = SegmentId(3);
const ASSIGNMENT: AssignmentId = AssignmentId(1);
const PEER: Addr = Addr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 1);
const DIGEST: &[u8] = b"a digest, which backups do not decode";
const RECORDS_START: usize = BLOCKS_BYTES + DIGEST.len();
/// The files are a few kilobytes at most, and their lengths can claim gigabytes.
const ALLOCATED_BYTES_MAX: u64 = 256 << 10;

/// What to do, where, over how many bytes, and with which byte.
pub type Mutation = (u8, u16, u8, u8);

#[test]
fn sound_files_are_believed() {
    for (name, bytes) in &TRUTH.files {
        let seen = start_on(name, bytes);
        assert!(seen.is_held && seen.chunk.is_some(), "{name}");
        assert!(seen.runs.is_some() && seen.found.is_some(), "{name}");
        assert_eq!(seen.digest.is_some(), !name.ends_with(".copy"));
        assert_eq!(
            seen.scrubbed.map(|replica| replica.segment),
            Some(TRUTH.whole())
        );
    }
}

/// With some sizes of the journal, the open is in its second half and the close in its first.
#[test]
fn a_restart_undoes_no_close() {
    let [_, history, ..] = TRUTH.histories();
    let mut other_open = history[0].clone();
    if let ToBackup::Open(open) = &mut other_open {
        open.log = LogId(8);
    }
    for journal_bytes in (256..4096).step_by(32) {
        let mut rig = Rig::with_journal(BTreeMap::new(), journal_bytes);
        rig.wait(Duration::from_secs(1));
        for message in [&other_open].into_iter().chain(&history) {
            rig.ask(message.clone());
        }
        let replica = Rig::with_journal(rig.files, journal_bytes).inventory();
        let state = replica.map(|replica| replica.state);
        assert_eq!(state, Some(ReplicaState::Closed), "{journal_bytes}");
    }
}

#[test]
fn no_flipped_bit_and_no_cut_is_believed() {
    for (name, sound) in &TRUTH.files {
        for place in 0..sound.len() {
            let mut flipped = sound.clone();
            flipped[place] ^= 1 << (place % 8);
            check_damaged(name, sound, &flipped);
            check_damaged(name, sound, &sound[..place]);
        }
    }
}

#[test]
fn a_damaged_directory_costs_no_answer_and_the_scrubber_writes_it_again() {
    let directory = TRUTH.directory();
    // The first file is an open head, which has none.
    for (name, sound) in &TRUTH.files[1..] {
        assert!(sound.ends_with(directory.bytes()), "{name}");
        for place in sound.len() - directory.bytes().len()..sound.len() {
            let mut flipped = sound.clone();
            flipped[place] ^= 1 << (place % 8);
            for damaged in [&flipped[..], &sound[..place]] {
                let seen = start_on(name, damaged);
                assert_eq!(seen.runs.as_ref(), Some(directory.runs().bytes()));
                assert_eq!(seen.found, Some(TRUTH.last_entry()));
                let mut rig = Rig::start([(name.clone(), damaged.to_vec())].into());
                rig.wait(Duration::from_secs(3));
                assert!(rig.files[name] == *sound, "{name} at {place}");
            }
        }
    }
}

/// Each entry passes its own checksum wherever it stands.
#[test]
fn sound_entries_in_the_wrong_place_are_not_believed() {
    let (name, sound) = &TRUTH.files[0];
    let entry_bytes = TRUTH.prefixes[1].length as usize;
    let entry = |index: usize| RECORDS_START + index * entry_bytes;
    let mut misdirected = sound.clone();
    misdirected.copy_within(entry(4)..entry(5), entry(0));
    check_damaged(name, sound, &misdirected);
    check_damaged(
        name,
        sound,
        &[&sound[..entry(1)], &sound[entry(6)..]].concat(),
    );
}

#[test]
fn fuzz_damaged_files() {
    bolero::check!()
        .with_type::<(u8, Vec<Mutation>)>()
        .for_each(|(which, mutations)| {
            let (name, sound) = &TRUTH.files[usize::from(*which) % TRUTH.files.len()];
            check_damaged(name, sound, &mutate(sound, mutations));
        });
}

/// Blocks with good checksums and any contents. They may be believed, so only harm is looked for.
#[test]
fn fuzz_forged_blocks() {
    bolero::check!()
        .with_type::<(u8, Vec<(u8, u8, u8)>)>()
        .for_each(|(which, edits)| {
            let (name, sound) = &TRUTH.files[usize::from(*which) % TRUTH.files.len()];
            let mut bytes = sound.clone();
            for &(block, place, byte) in edits.iter().take(3) {
                let block = &mut bytes[[Header::PLACE, Closing::PLACE, Watermark::PLACE]
                    [usize::from(block) % 3]
                    .clone()];
                // Four more bytes of ones make a number of gigabytes.
                let (place, length) = (
                    5 + usize::from(place) % 24,
                    if byte % 2 == 0 { 0 } else { 4 },
                );
                block[place..].rotate_right(length);
                block[place..place + length].fill(0xff);
                block[place + length] = byte >> 4;
                let sum = checksum(&block[4..]);
                block[..4].copy_from_slice(&sum.to_le_bytes());
            }
            start_on(name, &bytes);
        });
}

#[test]
fn fuzz_arbitrary_files() {
    bolero::check!()
        .with_type::<(u8, Vec<u8>, u8)>()
        .for_each(|(which, bytes, repeats)| {
            let (name, _) = &TRUTH.files[usize::from(*which) % TRUTH.files.len()];
            let bytes: Vec<u8> = bytes
                .iter()
                .copied()
                .cycle()
                .take(usize::from(*repeats) * 8)
                .collect();
            let seen = start_on(name, &bytes);
            assert!(
                seen.loaded
                    .is_some_and(|replica| replica.state == ReplicaState::Damaged)
            );
            assert!(!seen.is_held && seen.chunk.is_none() && seen.digest.is_none());
            assert!(seen.runs.is_none() && seen.found.is_none());
            start_on(&IDENTITY_FILE.into(), &bytes);
        });
}

pub fn check_damaged(name: &FileName, sound: &[u8], damaged: &[u8]) {
    let seen = start_on(name, damaged);
    let start = if name.ends_with(".copy") {
        BLOCKS_BYTES
    } else {
        RECORDS_START
    };
    let is_intact = |range: Range<usize>| damaged.get(range.clone()) == Some(&sound[range]);
    let holds =
        |length: u32| is_intact(Header::PLACE) && is_intact(BLOCKS_BYTES..start + length as usize);

    assert!(!seen.exits, "damage was taken for another version");
    assert!(seen.chunk.is_none_or(|chunk| chunk == TRUTH.records));
    assert!(
        seen.runs
            .is_none_or(|runs| runs == TRUTH.directory().runs().bytes())
    );
    // In particular, "the block has no such key" is never the answer.
    assert!(seen.found.is_none_or(|entry| entry == TRUTH.last_entry()));
    assert!(seen.digest.is_none_or(|digest| digest == DIGEST));
    assert!(!seen.is_held || holds(TRUTH.whole().length));
    if let Some(Replica {
        state: ReplicaState::Open(head),
        ..
    }) = &seen.loaded
    {
        // It may prove the log's end. Only a block wiped clean, as on an old disk, may go
        // unnoticed.
        assert!(head.custody != Custody::Unbroken);
        assert!(damaged[Closing::PLACE].iter().all(|&byte| byte == 0));
    }
    if has_only_entry_checksums(damaged) && has_moved_entries(sound, damaged) {
        return;
    }
    let believed = |replica: &Replica| replica.state != ReplicaState::Damaged;
    assert!(
        seen.scrubbed
            .filter(believed)
            .is_none_or(|replica| holds(replica.segment.length))
    );
    let Some(replica) = seen.loaded.filter(believed) else {
        return;
    };
    assert!(
        TRUTH.prefixes.contains(&replica.segment),
        "{replica:?} was never written"
    );
    if matches!(replica.state, ReplicaState::Open(_)) {
        assert!(holds(replica.segment.length));
        let has_watermark = Watermark::read_from(sound).is_ok() && is_intact(Watermark::PLACE);
        assert!(!has_watermark || replica.segment == TRUTH.whole());
    }
}

/// The format's known limit: without either block, nothing says in which order a head's entries
/// were.
fn has_only_entry_checksums(file: &[u8]) -> bool {
    Watermark::read_from(file).is_err() && Closing::read_from(file).is_err()
}

fn has_moved_entries(sound: &[u8], damaged: &[u8]) -> bool {
    let records = damaged.get(RECORDS_START..).unwrap_or_default();
    !sound[RECORDS_START..].starts_with(&records[..scatterback_log::whole_records(records).0])
}

pub fn mutate(sound: &[u8], mutations: &[Mutation]) -> Vec<u8> {
    let mut bytes = sound.to_vec();
    for &(what, place, length, byte) in mutations.iter().take(4) {
        let start = usize::from(place) % (bytes.len() + 1);
        let range = start..bytes.len().min(start + usize::from(length));
        match what % 6 {
            0 => bytes[range].iter_mut().take(1).for_each(|old| *old ^= byte),
            1 => bytes[range].fill(byte),
            2 => bytes[range].fill(0),
            3 => bytes.truncate(start),
            4 => drop(bytes.drain(range)),
            _ => bytes.resize(bytes.len() + usize::from(length), byte),
        }
    }
    bytes
}

/// All that a backup says about its one file.
#[derive(Default)]
struct Seen {
    loaded: Option<Replica>,
    chunk: Option<Bytes>,
    runs: Option<Bytes>,
    /// The answer to a look-up of the last entry's key.
    found: Option<Bytes>,
    digest: Option<Bytes>,
    is_held: bool,
    scrubbed: Option<Replica>,
    exits: bool,
}

fn start_on(name: &FileName, bytes: &[u8]) -> Seen {
    let (log, segment) = (LOG, TRUTH.whole());
    let mut seen = Seen::default();
    let allocated = allocation_counter::measure(|| {
        // Each question goes to a new process, so that none profits from what another made it find
        // out.
        let start = || Rig::start([(name.clone(), bytes.to_vec())].into());
        let mut rig = start();
        (seen.loaded, seen.exits) = (rig.inventory(), rig.exits);
        rig.wait(Duration::from_secs(3));
        seen.scrubbed = rig.inventory();

        let fetch = Fetch {
            log,
            segment,
            offset: 0,
            length: segment.length,
            purpose: Purpose::Repair,
        };
        let last_key = ReadPart::Key {
            block: 0,
            slot: Slot::at(2),
            epoch: ASSIGNMENT,
            key: "b".into(),
        };
        let questions = [
            read(segment, ReadPart::Directory(vec![SlotRange::ALL])),
            read(segment, last_key),
            read(segment, ReadPart::Entries(vec![SlotRange::ALL])),
            ToBackup::ReadDigest {
                log,
                segment: SEGMENT,
            },
            ToBackup::Fetch(fetch),
            ToBackup::Copy(copy_order(segment, b"")),
        ];
        for question in questions {
            let mut rig = start();
            for answer in (0..3).flat_map(|_| rig.ask(question.clone())) {
                match answer {
                    Message::Master(ToMaster::Chunk(chunk)) => seen.chunk = Some(chunk.entries),
                    Message::Master(ToMaster::Directory(answer)) => seen.runs = Some(answer.runs),
                    Message::Master(ToMaster::Found { entry, .. }) => seen.found = Some(entry),
                    Message::Master(ToMaster::Copy(report)) => {
                        seen.is_held |= report.outcome == CopyOutcome::Held
                    }
                    Message::Coordinator(ToCoordinator::Digest {
                        digest: Some(digest),
                        ..
                    }) => seen.digest = Some(digest),
                    _ => {}
                }
            }
        }
    });
    assert!(
        allocated.bytes_max < ALLOCATED_BYTES_MAX,
        "{} bytes were allocated",
        allocated.bytes_max
    );
    seen
}

/// One segment, and each kind of file that a backup makes of it.
pub struct Truth {
    records: Bytes,
    /// Up to the end of each record, the empty one first.
    prefixes: Vec<SegmentInfo>,
    pub files: Vec<(FileName, Vec<u8>)>,
}

pub static TRUTH: LazyLock<Truth> = LazyLock::new(|| {
    let mut log = Log::new(scatterback_log::Config {
        memory_bytes: 16 << 20,
        segment_bytes: 1 << 16,
        hash_seed: [1, 2],
    });
    log.adopt(SlotRange::ALL, ASSIGNMENT, SlotState::Owned);
    let (mut records, mut prefixes) = (
        Vec::new(),
        vec![SegmentInfo {
            id: SEGMENT,
            ..SegmentInfo::default()
        }],
    );
    for count in [1, 3, 1, 2] {
        let write = |key| Write {
            kind: Kind::String,
            expires_at_ms: None,
            key,
            value: b"some value",
            ties: Ties::None,
            dates: Default::default(),
        };
        log.append(
            Slot::at(count),
            &[b"a", b"b", b"c"].map(|key| write(key))[..count],
        )
        .unwrap();
        let appended = log.take_appended(usize::MAX).unwrap();
        records.extend(log.bytes(appended.buffer, appended.range).unwrap());
        let (length, highest_seq) = (records.len() as u32, appended.last_seq);
        prefixes.push(SegmentInfo {
            id: SEGMENT,
            length,
            checksum: checksum(&records),
            highest_seq,
        });
    }
    let mut truth = Truth {
        records: records.into(),
        prefixes,
        files: Vec::new(),
    };
    truth.files = truth.histories().into_iter().map(file_after).collect();
    truth
});

impl Truth {
    fn whole(&self) -> SegmentInfo {
        self.prefixes[self.prefixes.len() - 1]
    }

    fn directory(&self) -> Directory {
        let mut builder = Builder::new(LOG);
        builder.add(&self.records);
        builder.finish(self.whole()).expect("the records are sound")
    }

    /// All entries are as long as the first.
    fn last_entry(&self) -> Bytes {
        let entry_bytes = self.prefixes[1].length as usize;
        self.records.slice(self.records.len() - entry_bytes..)
    }

    /// Of an open head, a closed one, a copy, and a copy of a log's end.
    fn histories(&self) -> [Vec<ToBackup>; 4] {
        let (log, segment, records) = (LOG, self.whole(), self.records.clone());
        let (backups, lease) = ([1, 2, 3].map(NodeId).to_vec(), Timing::default().lease());
        let open = Open {
            log,
            segment: SEGMENT,
            incarnation: LogId(9),
            backups,
            spares: Vec::new(),
            lease,
            ticket: 1,
            digest: DIGEST.into(),
        };
        let head = vec![
            ToBackup::Open(open),
            ToBackup::Append(Append {
                is_partial: false,
                counter: None,
                respite_ms: None,
                is_beat: None,
                earliest: None,
                log,
                segment,
                ticket: 2,
                records,
            }),
        ];
        let fetch = Fetch {
            log,
            segment,
            offset: 0,
            length: segment.length,
            purpose: Purpose::Repair,
        };
        let copy = |digest| {
            vec![
                ToBackup::Copy(copy_order(segment, digest)),
                ToBackup::Fetched {
                    fetch,
                    bytes: Some(self.records.clone()),
                },
            ]
        };
        [
            head.clone(),
            [head, vec![ToBackup::Close { log, segment }]].concat(),
            copy(b""),
            copy(DIGEST),
        ]
    }
}

fn read(segment: SegmentInfo, part: ReadPart) -> ToBackup {
    ToBackup::Read(Read {
        ticket: Ticket {
            owner: LogId(99),
            number: 1,
        },
        source: LOG,
        segment,
        part,
    })
}

fn copy_order(segment: SegmentInfo, digest: &'static [u8]) -> CopyOrder {
    CopyOrder {
        log: LOG,
        segment,
        from: Origin::Backup(PEER),
        purpose: Purpose::Repair,
        digest: digest.into(),
        is_urgent: false,
        skips_rests: false,
        twin: None,
    }
}

fn file_after(history: Vec<ToBackup>) -> (FileName, Vec<u8>) {
    let mut rig = Rig::start(BTreeMap::new());
    history
        .into_iter()
        .for_each(|message| drop(rig.ask(message)));
    rig.wait(Duration::from_secs(3));
    rig.files
        .into_iter()
        .find(|(name, _)| **name != *IDENTITY_FILE)
        .expect("it has made a replica")
}

/// A backup on a disk that is instant and never fails.
struct Rig {
    backup: Backup,
    files: BTreeMap<FileName, Vec<u8>>,
    now: Time,
    out: Outbox,
    exits: bool,
}

impl Rig {
    fn start(files: BTreeMap<FileName, Vec<u8>>) -> Rig {
        Rig::with_journal(files, 8192)
    }

    fn with_journal(files: BTreeMap<FileName, Vec<u8>>, journal_bytes: usize) -> Rig {
        let (timing, scrub_interval) = (Timing::default(), Duration::from_secs(2));
        let config = Config {
            segment_bytes: 4096,
            memory_bytes: 1 << 20,
            journal_bytes,
            small_write_bytes: scatterback_backup::SMALL_WRITE_BYTES,
            seed: 1,
            disk_rate: 0,
            disk_seek: Duration::ZERO,
            durability: Durability::Disk,
            timing,
            boot_id: 1,
            notes: Default::default(),
            scrub_interval,
        };
        let mut rig = Rig {
            backup: Backup::new(config),
            files,
            now: Time(0),
            out: Outbox::default(),
            exits: false,
        };
        while !rig.backup.is_loaded() {
            assert!(
                rig.turn() || rig.backup.is_loaded(),
                "it never finishes loading"
            );
        }
        rig.backup.admit(rig.now, ClusterId(5), NodeId(1), LogId(9));
        rig
    }

    fn ask(&mut self, message: ToBackup) -> Vec<Message> {
        self.backup.handle(self.now, PEER, message, &mut self.out);
        self.wait(Duration::from_millis(600));
        self.out
            .messages
            .drain(..)
            .map(|(_, message)| message)
            .collect()
    }

    fn inventory(&mut self) -> Option<Replica> {
        self.ask(ToBackup::Seal {
            log: LOG,
            lowest: None,
        })
        .into_iter()
        .find_map(|message| match message {
            Message::Coordinator(ToCoordinator::Inventory(mut inventory)) => {
                inventory.replicas.pop()
            }
            _ => None,
        })
    }

    fn wait(&mut self, duration: Duration) {
        let until = self.now + duration;
        while self.now < until {
            assert!(
                (0..100).any(|_| !self.turn()),
                "it never stops using its disk"
            );
            self.now = self.now + Duration::from_millis(200);
        }
    }

    /// Returns whether the disk had anything to do.
    fn turn(&mut self) -> bool {
        let map = ClusterMap::default();
        self.backup.poll(self.now, &map, &mut self.out);
        let jobs = std::mem::take(&mut self.out.disk);
        for job in &jobs {
            let results = job.ops.iter().map(|op| self.perform(op)).collect();
            self.backup.disk_done(
                self.now,
                DiskDone {
                    lane: job.lane,
                    results,
                },
                &mut self.out,
            );
        }
        self.exits |= self.out.exit.is_some();
        !jobs.is_empty()
    }

    fn perform(&mut self, op: &DiskOp) -> DiskResult {
        let missing = std::io::ErrorKind::NotFound;
        match op {
            DiskOp::List => {
                let files = self
                    .files
                    .iter()
                    .map(|(name, bytes)| (name.clone(), bytes.len() as u64));
                return Ok(DiskValue::Files(files.collect()));
            }
            DiskOp::Read {
                file,
                offset,
                length,
            } => {
                // A real disk makes room for what is asked before it knows how much there is.
                assert!((*length as u64) < ALLOCATED_BYTES_MAX);
                let rest = self
                    .files
                    .get(file)
                    .ok_or(missing)?
                    .get(*offset as usize..)
                    .unwrap_or_default();
                return Ok(DiskValue::Bytes(Bytes::copy_from_slice(
                    &rest[..rest.len().min(*length)],
                )));
            }
            DiskOp::Write {
                file,
                offset,
                bytes,
            } => {
                let (file, end) = (
                    self.files.get_mut(file).ok_or(missing)?,
                    *offset as usize + bytes.len(),
                );
                file.resize(file.len().max(end), 0);
                file[*offset as usize..end].copy_from_slice(bytes);
            }
            DiskOp::FreeSpace => return Ok(DiskValue::FreeSpace(u64::MAX)),
            DiskOp::Create(file) => drop(self.files.insert(file.clone(), Vec::new())),
            DiskOp::Rename { from, to } => {
                let file = self
                    .files
                    .remove(from)
                    .ok_or(std::io::ErrorKind::NotFound)?;
                self.files.insert(to.clone(), file);
            }
            DiskOp::Link { from, to } => {
                let file = self.files.get(from).ok_or(missing)?.clone();
                self.files.insert(to.clone(), file);
            }
            DiskOp::Delete(file) => drop(self.files.remove(file)),
            DiskOp::Sync(_)
            | DiskOp::SyncLastWrite(_)
            | DiskOp::Rewrite(_)
            | DiskOp::SyncFolder
            | DiskOp::StopOnFailure => {}
        }
        Ok(DiskValue::Done)
    }
}
