//! The identity file: what a node remembers of its cluster from one process to the next.
//!
//! Housekeeping saves it at leisure, in the first sector. When a master waits for a counter, the
//! lane of the heads writes the second sector, so that neither lane can undo the other's write.
//! Each counter also goes into a note at once, which cannot go back with the disk. From the third
//! sector on, the file has the [seats](crate::seats) of ended incarnations.

use crate::seats;
use scatterback_format::replica::{Block, IDENTITY_FILE, Identity};
use scatterback_protocol::checksum::checksum;
use scatterback_protocol::disk::{DiskOp, Durability, FileName, SECTOR_BYTES};
use scatterback_protocol::lease::Confirm;
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::message::{CounterDoubt, ToMaster, decode, encode};
use scatterback_protocol::segment::{CounterNote, Note, NoteChange, Seat};
use scatterback_protocol::{Addr, ClusterId, LogId, Retry, Time};
use std::collections::BTreeMap;
use std::time::Duration;

const SEATS_START: usize = 2 * SECTOR_BYTES;
const SEAT_BYTES_MAX: usize = 40;

#[derive(Default)]
pub struct IdentityFile {
    current: Identity,
    /// What the file holds, if it is known to exist.
    saved: Option<Identity>,
    next_save: Retry,
    /// The file has been made.
    exists: bool,
    /// The highest counter that this process has put on the disk.
    held_counter: u64,
    /// A master waits for a higher one.
    is_demanded: bool,
    /// The last note, which an earlier process may have made in another cluster.
    note: Option<CounterNote>,
    /// The node's latest incarnation, if it is sure to know of every counter that this one heard.
    incarnation: Option<LogId>,
    awaits_last_save: bool,
    is_unjournaled: bool,
    seats: Vec<Seat>,
    has_unsaved_seats: bool,
    /// Each master's newest trial that waits for the next write of the second sector, and those that
    /// wait for the one under way.
    next_trials: BTreeMap<Addr, Confirm>,
    trials: BTreeMap<Addr, Confirm>,
}

impl IdentityFile {
    pub const BYTES_MAX: usize = SEATS_START + seats::ENDED_MAX * SEAT_BYTES_MAX;

    pub fn new(note: Option<CounterNote>, durability: Durability) -> IdentityFile {
        IdentityFile {
            note,
            is_unjournaled: durability == Durability::Memory,
            ..IdentityFile::default()
        }
    }

    pub fn get(&self) -> Identity {
        self.current
    }

    /// Takes what the file held at start-up.
    pub fn loaded(&mut self, identity: Identity) {
        (self.current, self.saved) = (identity, Some(identity));
        if identity.cluster == ClusterId::UNKNOWN {
            // A file from before feature level 4 may have the counter of any cluster that the
            // node had asked.
            self.current.counter = 0;
        }
        self.set_cluster(identity.cluster);
        self.exists = true;
    }

    /// Takes what the second sector of this file held at start-up.
    pub fn loaded_second(&mut self, file: &[u8]) {
        if let Some(Ok(second)) = file.get(SECTOR_BYTES..).map(Identity::read_from) {
            self.set_cluster(second.cluster);
            self.remember_counter(second.counter);
        }
    }

    /// The seats that this file holds, unless they are damaged.
    pub fn seats_in(file: &[u8]) -> Option<Vec<Seat>> {
        let (sum, seats): (u32, Vec<Seat>) = decode(file.get(SEATS_START..)?).ok()?;
        (sum == checksum(&encode(&seats))).then_some(seats)
    }

    /// If a journal is lost, a head may have been in it alone, so the disk shows no more than an empty one.
    pub fn note_journal(&mut self, is_missing: bool) {
        if is_missing && !self.is_unjournaled && !self.current.is_unjournaled {
            self.current.since = None;
        }
        self.current.is_unjournaled &= self.is_unjournaled;
    }

    /// What must be on the disk before a new journal is. That would hide that the old one was lost, and its
    /// own loss would go unnoticed while the file says that there is none.
    pub fn before_journal(&self) -> Vec<DiskOp> {
        let about_journal = |it: Identity| (it.since, it.is_unjournaled);
        let file = FileName::from(IDENTITY_FILE);
        match self.saved {
            Some(saved) if about_journal(saved) != about_journal(self.current) => {
                vec![self.current.write_to(&file), DiskOp::Sync(file)]
            }
            _ => Vec::new(),
        }
    }

    pub fn keep_seats(&mut self, seats: Vec<Seat>) {
        self.has_unsaved_seats |= seats != self.seats;
        self.seats = seats;
    }

    pub fn held_counter(&self) -> u64 {
        self.held_counter
    }

    /// A master saves no write until this counter is held (rule: store-never-goes-back).
    pub fn demand(&mut self, counter: u64) {
        self.remember_counter(counter);
        self.is_demanded |= counter > self.held_counter;
        if !self.exists {
            self.hurry();
        }
    }

    /// A master wants to see how soon the lane of the heads can sync something.
    pub fn begin_trial(&mut self, master: Addr, question: Confirm) {
        self.next_trials.insert(master, question);
        self.is_demanded = true;
    }

    /// The last demand has been met.
    pub fn pass_trials(&mut self, now: Time, out: &mut Outbox) {
        for (master, question) in std::mem::take(&mut self.trials) {
            out.send(
                master,
                ToMaster::Confirmed {
                    question,
                    clock: now.0,
                },
            );
        }
    }

    pub fn has_demand(&self) -> bool {
        self.is_demanded && self.exists
    }

    /// Returns the counter that these operations put on the disk. If they fail, the master asks
    /// again.
    pub fn meet_demand(&mut self, durability: Durability) -> (u64, Vec<DiskOp>) {
        self.is_demanded = false;
        self.trials = std::mem::take(&mut self.next_trials);
        let file = FileName::from(IDENTITY_FILE);
        let mut ops = vec![DiskOp::Write {
            file: file.clone(),
            offset: SECTOR_BYTES as u64,
            bytes: self.current.to_bytes().into(),
        }];
        match durability {
            Durability::Disk => ops.push(DiskOp::Sync(file)),
            Durability::Memory => self.hurry(),
        }
        (self.current.counter, ops)
    }

    pub fn hold(&mut self, counter: u64) {
        self.held_counter = self.held_counter.max(counter);
    }

    pub fn set_cluster(&mut self, cluster: ClusterId) {
        self.current.cluster = cluster;
        let note = self.note.filter(|note| note.cluster == cluster);
        if let (None, Some(note)) = (self.incarnation, note) {
            self.incarnation = Some(note.incarnation);
            self.remember_counter(note.counter);
        }
    }

    /// The coordinator that admits a node has made sure of the store, so what the node may have
    /// forgotten no longer matters.
    pub fn admit(&mut self, cluster: ClusterId, incarnation: LogId) {
        self.set_cluster(cluster);
        self.incarnation = Some(incarnation);
        let is_first = *self.current.since.get_or_insert(incarnation) == incarnation;
        let was_unjournaled =
            std::mem::replace(&mut self.current.is_unjournaled, self.is_unjournaled);
        if self.current.stopped_as.take().is_some()
            || is_first
            || was_unjournaled != self.is_unjournaled
        {
            self.hurry();
        }
    }

    /// Has the file say that it lacks nothing, if that is sure.
    pub fn stop(&mut self) {
        self.current.stopped_as = self.incarnation.or(self.current.stopped_as);
        self.awaits_last_save = true;
        self.hurry();
    }

    /// Whether the node has stopped, and has yet to try to save that.
    pub fn awaits_last_save(&self) -> bool {
        self.awaits_last_save
    }

    /// None if the node has forgotten no counter.
    pub fn doubt(&self) -> Option<CounterDoubt> {
        let stopped_as = self.current.stopped_as;
        (self.incarnation.is_none()).then_some(CounterDoubt { stopped_as })
    }

    /// The note to make before any message shows that the counter has been heard.
    pub fn take_note(&mut self) -> Option<NoteChange> {
        let note = CounterNote {
            cluster: self.current.cluster,
            incarnation: self.incarnation?,
            counter: self.current.counter,
        };
        let is_new = self.note.replace(note) != Some(note);
        is_new.then_some(NoteChange::Set(Note::Counter(note)))
    }

    /// Keeps the highest value of the store's counter (rule: store-never-goes-back). A node that
    /// belongs to no cluster yet may be hearing another than the one that will admit it.
    pub fn remember_counter(&mut self, counter: u64) {
        if self.current.cluster != ClusterId::UNKNOWN {
            self.current.counter = self.current.counter.max(counter);
        }
    }

    /// Lets the next save go without its pause.
    pub fn hurry(&mut self) {
        self.next_save = Retry::default();
    }

    /// The operations that save the identity, if it has changed and the last save is `pause` ago.
    pub fn save(&mut self, now: Time, pause: Duration) -> Option<Vec<DiskOp>> {
        self.awaits_last_save = false;
        let is_saved = self.saved.unwrap_or_default() == self.current && !self.has_unsaved_seats;
        if is_saved || !self.next_save.fire(now, pause) {
            return None;
        }
        let (file, mut ops) = (FileName::from(IDENTITY_FILE), Vec::new());
        if self.saved.replace(self.current).is_none() {
            ops.extend([DiskOp::Create(file.clone()), DiskOp::SyncFolder]);
        }
        self.has_unsaved_seats = false;
        if !self.seats.is_empty() {
            ops.push(DiskOp::Write {
                file: file.clone(),
                offset: SEATS_START as u64,
                bytes: encode(&(checksum(&encode(&self.seats)), &self.seats)),
            });
        }
        ops.extend([self.current.write_to(&file), DiskOp::Sync(file)]);
        Some(ops)
    }

    pub fn save_succeeded(&mut self) {
        self.exists = true;
        self.hold(self.saved.unwrap_or_default().counter);
    }

    pub fn save_failed(&mut self) {
        (self.saved, self.exists, self.held_counter) = (None, false, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::at;

    #[test]
    fn a_change_is_saved_once_a_pause_and_the_file_is_made_again_after_a_failure() {
        let creates = |file: &mut IdentityFile, ms| {
            let ops = file.save(at(ms), Duration::from_millis(10))?;
            Some(matches!(ops[0], DiskOp::Create(_)))
        };
        let mut file = IdentityFile::default();
        assert_eq!(creates(&mut file, 0), None);
        file.set_cluster(ClusterId(1));
        file.remember_counter(2);
        assert_eq!(creates(&mut file, 0), Some(true));
        file.remember_counter(3);
        assert_eq!(creates(&mut file, 9), None);
        assert_eq!(creates(&mut file, 10), Some(false));
        file.remember_counter(1);
        assert_eq!(creates(&mut file, 20), None);
        file.save_failed();
        assert_eq!(creates(&mut file, 20), Some(true));
    }

    #[test]
    fn a_failed_save_is_repeated_at_once_if_a_master_waits() {
        let (mut file, pause) = (IdentityFile::default(), Duration::from_secs(6));
        file.set_cluster(ClusterId(1));
        assert!(file.save(at(0), pause).is_some());
        file.save_failed();
        assert!(file.save(at(1), pause).is_none());
        file.demand(5);
        assert!(file.save(at(2), pause).is_some());
        file.save_succeeded();
        assert_eq!(file.held_counter(), 5);
    }

    #[test]
    fn a_counter_from_before_the_node_was_admitted_is_not_brought_into_its_cluster() {
        let (mut asking, mut restarted) = (IdentityFile::default(), IdentityFile::default());
        asking.remember_counter(45);
        restarted.loaded(Identity {
            counter: 45,
            ..Identity::default()
        });
        for mut file in [asking, restarted] {
            file.set_cluster(ClusterId(1));
            file.remember_counter(12);
            assert_eq!(file.get().counter, 12);
        }
    }

    #[test]
    fn only_a_journal_that_was_kept_can_be_lost() {
        for (earlier, since) in [
            (Durability::Memory, Some(LogId(1))),
            (Durability::Disk, None),
        ] {
            let mut first = IdentityFile::new(None, earlier);
            first.admit(ClusterId(7), LogId(1));
            let mut second = IdentityFile::new(None, Durability::Disk);
            second.loaded(first.get());
            second.note_journal(true);
            assert_eq!(
                (second.get().since, second.get().is_unjournaled),
                (since, false)
            );
        }
    }
}
