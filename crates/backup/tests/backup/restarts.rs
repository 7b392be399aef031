//! What a backup believes of its heads when it starts on a disk with a harmed journal.

use scatterback_backup::{Backup, Config, SMALL_WRITE_BYTES};
use scatterback_format::replica::{Block, IDENTITY_FILE, Identity, Watermark};
use scatterback_protocol::disk::{self, DiskDone, DiskOp, DiskResult, DiskValue};
use scatterback_protocol::disk::{Durability, FileName};
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::map::ClusterMap;
use scatterback_protocol::message::{Message, Open, ToBackup, ToCoordinator};
use scatterback_protocol::segment::{Custody, ReplicaState};
use scatterback_protocol::{Addr, ClusterId, LogId, NodeId, SegmentId, Time, Timing};
use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::time::Duration;

const PEER: Addr = Addr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 1);
const LOG: LogId = LogId(7);
const INCARNATION: LogId = LogId(9);
const JOURNAL_BYTES: usize = 32 << 10;
const HEADS: u64 = 4;

type Files = BTreeMap<FileName, Vec<u8>>;
type Fault = fn(&DiskOp) -> Option<ErrorKind>;

const SOUND: Fault = |_| None;

/// A backup that has joined.
struct Rig {
    backup: Backup,
    files: Files,
    fault: Fault,
    now: Time,
    out: Outbox,
}

impl Rig {
    fn start(files: Files, fault: Fault) -> Rig {
        Rig::start_with(Durability::Disk, files, fault)
    }

    fn start_with(durability: Durability, files: Files, fault: Fault) -> Rig {
        let backup = Backup::new(Config {
            segment_bytes: 4096,
            memory_bytes: 1 << 20,
            journal_bytes: JOURNAL_BYTES,
            small_write_bytes: SMALL_WRITE_BYTES,
            seed: 1 + files.len() as u64,
            disk_rate: 0,
            disk_seek: Duration::ZERO,
            durability,
            timing: Timing::default(),
            boot_id: 1,
            notes: Default::default(),
            scrub_interval: Duration::from_secs(3600),
            is_crowded: false,
        });
        let (now, out) = Default::default();
        let mut rig = Rig {
            backup,
            files,
            fault,
            now,
            out,
        };
        while !rig.backup.is_loaded() {
            assert!(
                rig.now < Time(0) + Duration::from_secs(30),
                "it never starts"
            );
            rig.settle();
        }
        (rig.backup).admit(rig.now, ClusterId(5), NodeId(1), INCARNATION);
        rig.settle();
        rig
    }

    fn open_heads(mut self) -> Files {
        (1..=HEADS).for_each(|it| self.open_head(SegmentId(it)));
        self.files
    }

    fn open_head(&mut self, segment: SegmentId) {
        self.send(ToBackup::Open(Open {
            log: LOG,
            segment,
            incarnation: INCARNATION,
            backups: vec![NodeId(1); 3],
            spares: Vec::new(),
            lease: Duration::from_millis(250),
            ticket: 0,
            digest: vec![7; 300].into(),
        }));
    }

    /// The custody that all the heads are reported to have.
    fn custody(&mut self) -> Custody {
        self.send(ToBackup::Seal {
            log: LOG,
            lowest: None,
        });
        let replicas = self.out.messages.drain(..).find_map(|(_, it)| match it {
            Message::Coordinator(ToCoordinator::Inventory(it)) => Some(it.replicas),
            _ => None,
        });
        let custody = |state| match state {
            ReplicaState::Open(head) => head.custody,
            other => panic!("a head is {other:?}"),
        };
        let all = Vec::from_iter(replicas.unwrap().into_iter().map(|it| custody(it.state)));
        assert_eq!(all, [all[0]; HEADS as usize]);
        all[0]
    }

    fn send(&mut self, message: ToBackup) {
        self.backup.handle(self.now, PEER, message, &mut self.out);
        self.settle();
    }

    fn settle(&mut self) {
        self.now = self.now + Duration::from_millis(20);
        for _ in 0..100 {
            (self.backup).poll(self.now, &ClusterMap::default(), &mut self.out);
            for job in std::mem::take(&mut self.out.disk) {
                let (lane, results) = (job.lane, disk::run(&job.ops, |op| self.perform(op)));
                (self.backup).disk_done(self.now, DiskDone { lane, results }, &mut self.out);
            }
        }
    }

    fn perform(&mut self, op: &DiskOp) -> DiskResult {
        (self.fault)(op).map_or(Ok(()), Err)?;
        let (files, missing) = (&mut self.files, ErrorKind::NotFound);
        match op {
            DiskOp::List => {
                let lengths = files
                    .iter()
                    .map(|(name, it)| (name.clone(), it.len() as u64));
                return Ok(DiskValue::Files(lengths.collect()));
            }
            DiskOp::Read {
                file,
                offset,
                length,
            } => {
                let rest = files
                    .get(file)
                    .ok_or(missing)?
                    .iter()
                    .skip(*offset as usize);
                return Ok(DiskValue::Bytes(rest.take(*length).copied().collect()));
            }
            DiskOp::Write {
                file,
                offset,
                bytes,
            } => {
                let (file, start) = (files.get_mut(file).ok_or(missing)?, *offset as usize);
                file.resize(file.len().max(start + bytes.len()), 0);
                file[start..][..bytes.len()].copy_from_slice(bytes);
            }
            DiskOp::FreeSpace => return Ok(DiskValue::FreeSpace(u64::MAX)),
            DiskOp::Create(file) => drop(files.insert(file.clone(), Vec::new())),
            DiskOp::Rename { from, to } => {
                let file = files.remove(from).ok_or(missing)?;
                files.insert(to.clone(), file);
            }
            DiskOp::Delete(file) => drop(files.remove(file)),
            _ => {}
        }
        Ok(DiskValue::Done)
    }
}

/// The files of a backup that was killed with its heads open.
fn after_a_crash() -> Files {
    Rig::start(Files::new(), SOUND).open_heads()
}

fn journal(files: &mut Files) -> &mut Vec<u8> {
    files.get_mut("journal").unwrap()
}

const HARMS: [fn(&mut Files); 4] = [
    |files| drop(files.remove("journal")),
    |files| journal(files).truncate(600),
    |files| journal(files)[600..700].fill(1),
    |files| journal(files)[..512].fill(0),
];

#[test]
fn heads_prove_nothing_once_their_journal_is_missing_or_damaged() {
    assert_eq!(
        Rig::start(after_a_crash(), SOUND).custody(),
        Custody::Restarted
    );
    for harm in HARMS {
        let mut files = after_a_crash();
        harm(&mut files);
        let mut rig = Rig::start(files, SOUND);
        assert_eq!(rig.custody(), Custody::Rebooted);
        // The doubt outlasts the journal that gave rise to it.
        assert_eq!(*journal(&mut rig.files), [0; JOURNAL_BYTES]);
        assert_eq!(Rig::start(rig.files, SOUND).custody(), Custody::Rebooted);
    }
}

#[test]
fn a_damaged_journal_is_kept_if_the_doubt_cannot_be_recorded() {
    let cannot_read: Fault = |op| match op {
        DiskOp::Read { file, .. } if file.ends_with(".head") => Some(ErrorKind::Other),
        _ => None,
    };
    for fault in [cannot_read, HEADS_CANNOT_GROW] {
        let mut files = after_a_crash();
        files.remove("journal");
        let files = Rig::start(files, fault).files;
        assert_eq!(Rig::start(files, SOUND).custody(), Custody::Rebooted);
    }
}

/// A spare's disk counts for the incarnations since the one that its identity names.
#[test]
fn no_journal_is_made_while_the_identity_would_hide_the_loss_of_one() {
    let cannot_save: Fault = |op| match op {
        DiskOp::Write { file, .. } | DiskOp::Create(file) if **file == *IDENTITY_FILE => {
            Some(ErrorKind::Other)
        }
        _ => None,
    };
    for earlier in [Durability::Disk, Durability::Memory] {
        let mut files = Rig::start_with(earlier, Files::new(), SOUND).files;
        files.remove("journal");
        let files = Rig::start(files, cannot_save).files;
        assert!(!files.contains_key("journal"), "after {earlier:?}");
        let files = Rig::start(files, SOUND).files;
        let identity = Identity::read_from(&files[IDENTITY_FILE]).ok().unwrap();
        assert!(files.contains_key("journal") && !identity.is_unjournaled);
    }
}

#[test]
fn heads_that_do_not_need_the_journal_are_believed_without_it() {
    let cannot_create: Fault = |op| match op {
        DiskOp::Create(file) if **file == *"journal" => Some(ErrorKind::StorageFull),
        _ => None,
    };
    let never_used_it = Rig::start(Files::new(), cannot_create).open_heads();
    let mut synced_since = Rig::start(after_a_crash(), SOUND).files;
    synced_since.remove("journal");
    for files in [never_used_it, synced_since] {
        assert_eq!(Rig::start(files, SOUND).custody(), Custody::Restarted);
    }
}

#[test]
fn a_backup_starts_although_a_sector_of_its_journal_cannot_be_read() {
    let bad_sector: Fault = |op| match op {
        DiskOp::Read {
            file,
            offset,
            length,
        } if **file == *"journal" => {
            (*offset as usize + length >= JOURNAL_BYTES).then_some(ErrorKind::Other)
        }
        _ => None,
    };
    // The rest of the journal is needed.
    let mut files = after_a_crash();
    files.get_mut("7-1.head").unwrap().clear();
    assert_eq!(Rig::start(files, bad_sector).custody(), Custody::Rebooted);
}

const HEADS_CANNOT_GROW: Fault = |op| match op {
    DiskOp::Write { file, .. } if file.ends_with(".head") => Some(ErrorKind::StorageFull),
    _ => None,
};

#[test]
fn a_backup_starts_on_a_full_disk_and_keeps_its_journal_until_there_is_room() {
    let mut rig = Rig::start(after_a_crash(), HEADS_CANNOT_GROW);
    assert_eq!(rig.custody(), Custody::Rebooted);
    rig.files.get_mut("7-1.head").unwrap().clear();
    assert_eq!(Rig::start(rig.files, SOUND).custody(), Custody::Restarted);
}

/// An open blanks the head's blocks, but not through the journal, so a power cut can undo that.
#[test]
fn a_bit_that_flipped_in_a_spare_file_does_not_make_its_head_seem_closed() {
    let mut files = after_a_crash();
    files.get_mut("7-1.head").unwrap()[157] ^= 4;
    let mut rig = Rig::start(files, SOUND);
    assert_eq!(rig.custody(), Custody::Restarted);
    assert_eq!(Rig::start(rig.files, SOUND).custody(), Custody::Restarted);
}

/// The process that keeps the old journal goes on, and the next ones find the disk sound or not.
#[test]
fn heads_are_believed_after_any_two_start_ups_that_cannot_write_some_files() {
    let faults: [Fault; 5] = [
        SOUND,
        |op| is_watermark(op).then_some(ErrorKind::StorageFull),
        |op| is_journal(op).then_some(ErrorKind::StorageFull),
        |op| (is_watermark(op) || is_journal(op)).then_some(ErrorKind::StorageFull),
        |op| matches!(op, DiskOp::Write { .. }).then_some(ErrorKind::StorageFull),
    ];
    for (one, &first) in faults.iter().enumerate() {
        for (other, &second) in faults.iter().enumerate() {
            let files = Rig::start(after_a_crash(), first).files;
            let files = Rig::start(files, second).files;
            let custody = Rig::start(files, SOUND).custody();
            assert_eq!(custody, Custody::Restarted, "faults {one} and {other}");
        }
    }
}

fn is_watermark(op: &DiskOp) -> bool {
    matches!(op, DiskOp::Write { offset, .. } if *offset == Watermark::PLACE.start as u64)
}

fn is_journal(op: &DiskOp) -> bool {
    matches!(op, DiskOp::Write { file, .. } if **file == *"journal")
}

/// The disk fills up during start-up, after the journal's writes have been done again.
#[test]
fn a_journal_is_not_replaced_while_a_head_lacks_the_mark_that_it_is_complete() {
    let fills_up: Fault = |op| match op {
        DiskOp::Write { file, offset, .. }
            if **file == *"journal" || *offset == Watermark::PLACE.start as u64 =>
        {
            Some(ErrorKind::StorageFull)
        }
        _ => None,
    };
    let files = Rig::start(after_a_crash(), fills_up).files;
    assert_eq!(Rig::start(files, SOUND).custody(), Custody::Restarted);
}

/// The close counts towards ruling its head out, so a power cut must not undo it (rule: any-three-jurors).
#[test]
fn a_close_is_confirmed_only_once_its_block_is_synced() {
    use scatterback_protocol::message::ToMaster;
    let is_closed = |fault: Fault| {
        let mut rig = Rig::start_with(Durability::Memory, Files::new(), SOUND);
        rig.open_head(SegmentId(1));
        rig.fault = fault;
        let segment = scatterback_protocol::segment::SegmentInfo {
            id: SegmentId(1),
            ..Default::default()
        };
        rig.send(ToBackup::Close { log: LOG, segment });
        (rig.out.messages.iter()).any(|it| matches!(it.1, Message::Master(ToMaster::Closed { .. })))
    };
    assert!(is_closed(SOUND));
    let without_syncs: Fault =
        |op| matches!(op, DiskOp::Sync(_) | DiskOp::SyncLastWrite(_)).then_some(ErrorKind::Other);
    assert!(!is_closed(without_syncs), "nothing was synced");
}

#[test]
fn a_process_that_was_replaced_does_not_vouch_for_its_name() {
    for (was_replaced, since) in [(false, Some(INCARNATION)), (true, None)] {
        let mut rig = Rig::start(Files::new(), SOUND);
        if was_replaced {
            (rig.backup).obey(
                rig.now,
                scatterback_protocol::halves::BackupOrder::NoteReplacement,
            );
        }
        (rig.backup).admit(rig.now, ClusterId(5), NodeId(1), LogId(20));
        rig.send(ToBackup::Seal {
            log: LOG,
            lowest: None,
        });
        let found = rig.out.messages.iter().find_map(|(_, it)| match it {
            Message::Coordinator(ToCoordinator::Inventory(it)) => Some(it.process_since),
            _ => None,
        });
        assert_eq!(found, Some(since));
    }
}
