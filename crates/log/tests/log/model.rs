//! Random traffic through a small, full log, against a model of the keys and of the disk.
//!
//! Records are saved late, and revisions are done late and out of order. A crash may come at any
//! step: a new log then replays exactly what is on disk, and must hold exactly what was saved.

use fastrand::Rng;
use scatterback_format::entry::Encoded;
use scatterback_log::{
    AppendError, Appended, BufferId, Config, Entry, Kind, Log, ReplayError, Revision,
};
use scatterback_log::{
    Lot, RevisionId, Role, SlotState, Ties, Write, entries, lots, whole_records,
};
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::{AssignmentId, Seq, Slot, SlotRange, checksum::checksum};
use std::collections::{BTreeMap, VecDeque};

const SLOTS: SlotRange = SlotRange {
    first: Slot::at(0),
    last: Slot::at(3),
};
const STEPS: usize = 12_000;

#[derive(Clone, Debug, PartialEq)]
struct Value {
    bytes: Vec<u8>,
    expires_at_ms: Option<u64>,
}

type Keys = BTreeMap<(Slot, Vec<u8>), Value>;
type Outcome = Result<(), String>;

/// One incarnation of a master.
struct Master {
    log: Log,
    state: SlotState,
    disk: BTreeMap<BufferId, Vec<u8>>,
    /// The segments of dead logs, less the entries of other assignments.
    sources: Vec<Vec<u8>>,
    unreplayed: Vec<Vec<u8>>,
    in_flight: VecDeque<Appended>,
    /// Each with the number that must be saved first.
    revisions: Vec<(Revision, Seq)>,
    awaited: Vec<RevisionId>,
    /// The lots that have more to offer, and the copies that wait for the rest of theirs.
    offering: Vec<Lot>,
    staged: BTreeMap<BufferId, (Lot, Vec<u8>)>,
    /// How many bytes of each buffer were dropped unsaved.
    dropped: BTreeMap<BufferId, usize>,
}

struct World {
    rng: Rng,
    config: Config,
    key_count: u32,
    value_bytes_max: usize,
    delete_percent: u32,
    /// Most writes change a little of the old value, and may become patches.
    edits: bool,
    /// The unsaved records are dropped now and then (rule: stranded-writes-are-dropped).
    drops: bool,
    /// Replayed entries are copied a few buffers at a time, while the writes go on (rule: copies-come-in-lots).
    has_lots: bool,
    wall_ms: u64,
    assignments: [AssignmentId; 4],
    master: Master,
    /// What readers must see, and what a crash must leave.
    current: Keys,
    saved: Keys,
    /// What each write that is not saved stands for, by its number.
    unsaved: BTreeMap<Seq, Option<Value>>,
}

#[test]
fn no_saved_write_is_lost_and_no_deleted_key_returns() {
    let seeds = std::env::var("SEEDS").map_or(200, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        World::new(seed)
            .run()
            .unwrap_or_else(|error| panic!("seed {seed}: {error}"));
    }
    use Mark::*;
    let tombstones = [KeyExpiredUnread, TombstoneDropped, TombstoneKeptForSource];
    for mark in [
        BufferCompacted,
        BuffersMerged,
        WriteHeldForCleaner,
        ReplayedBufferCompacted,
    ]
    .iter()
    .chain(&tombstones)
    {
        assert!(mark.take_hits() > 0, "{mark:?} was never reached");
    }
}

#[test]
fn no_patched_value_is_lost_either() {
    let seeds = std::env::var("SEEDS").map_or(200, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        (World::with_edits(seed).run()).unwrap_or_else(|error| panic!("seed {seed}: {error}"));
    }
    for mark in [
        Mark::PatchAppended,
        Mark::PatchApplied,
        Mark::CompositeFolded,
    ] {
        assert!(mark.take_hits() > 1000, "{mark:?} was seldom reached");
    }
    Mutant::activate(Some(Mutant::MergeOvertakesFold));
    assert!((0..200).any(|seed| World::with_edits(seed).run().is_err()));
}

#[test]
fn dropping_the_unsaved_records_leaves_exactly_the_saved_ones() {
    let run = |seed| {
        World {
            drops: true,
            edits: seed % 2 == 1,
            ..World::new(seed)
        }
        .run()
    };
    for seed in 0..std::env::var("SEEDS").map_or(100, |seeds| seeds.parse().unwrap()) {
        run(seed).unwrap_or_else(|error| panic!("seed {seed}: {error}"));
    }
    assert!(Mark::UnsavedWriteUndone.take_hits() > 1000);
    Mutant::activate(Some(Mutant::MergeEndsBeforeSaved));
    assert!(
        (0..100).any(|seed| !std::panic::catch_unwind(|| run(seed)).is_ok_and(|it| it.is_ok()))
    );
}

#[test]
fn nothing_is_lost_although_replayed_buffers_are_cleaned_before_they_are_copied() {
    let run = |seed| {
        World {
            has_lots: true,
            drops: seed % 2 == 1,
            edits: seed % 3 == 1,
            ..World::new(seed)
        }
        .run()
    };
    for seed in 0..std::env::var("SEEDS").map_or(200, |seeds| seeds.parse().unwrap()) {
        run(seed).unwrap_or_else(|error| panic!("seed {seed}: {error}"));
    }
    assert!(Mark::ReplayedBufferCompacted.take_hits() > 1000);
    Mutant::activate(Some(Mutant::ReviveUncopiedEntry));
    assert!(
        (0..200).any(|seed| !std::panic::catch_unwind(|| run(seed)).is_ok_and(|it| it.is_ok()))
    );
}

#[test]
fn a_tombstone_dropped_too_soon_is_noticed() {
    for mutant in [
        Mutant::TombstoneDroppedEarly,
        Mutant::TombstoneDroppedWithSources,
    ] {
        Mutant::activate(Some(mutant));
        let error = (0..200).find_map(|seed| World::new(seed).run().err());
        assert!(
            error
                .as_ref()
                .is_some_and(|error| error.contains("came back")),
            "{mutant:?}: {error:?}"
        );
    }
}

impl Master {
    fn new(config: Config, assignments: [AssignmentId; 4], sources: Vec<Vec<u8>>) -> Master {
        let mut log = Log::new(config);
        for (slot, assignment) in SLOTS.iter().zip(assignments) {
            log.adopt(
                SlotRange {
                    first: slot,
                    last: slot,
                },
                assignment,
                SlotState::Replaying,
            );
        }
        Master {
            log,
            state: SlotState::Replaying,
            disk: BTreeMap::new(),
            unreplayed: sources.clone(),
            sources,
            in_flight: VecDeque::new(),
            revisions: Vec::new(),
            awaited: Vec::new(),
            offering: Vec::new(),
            staged: BTreeMap::new(),
            dropped: BTreeMap::new(),
        }
    }

    fn enter(&mut self, state: SlotState) {
        self.state = state;
        self.log.set_state(SLOTS, state);
    }
}

impl World {
    fn new(seed: u64) -> World {
        let mut rng = Rng::with_seed(seed);
        let segment_bytes = rng.choice([1024, 4096, 5000]).unwrap();
        let config = Config {
            memory_bytes: rng.usize(24_000..100_000),
            segment_bytes,
            hash_seed: [seed, 0],
        };
        let value_bytes_max = rng.usize(8..=segment_bytes / 4);
        let fitting = config.memory_bytes / (value_bytes_max / 2 + 45);
        let assignments = [AssignmentId(1); 4];
        World {
            key_count: rng.u32(20..fitting as u32 + 40),
            delete_percent: rng.choice([2, 10, 40]).unwrap(),
            master: Master::new(config, assignments, Vec::new()),
            rng,
            config,
            value_bytes_max,
            wall_ms: 1000,
            assignments,
            current: Keys::new(),
            saved: Keys::new(),
            unsaved: BTreeMap::new(),
            edits: false,
            drops: false,
            has_lots: false,
        }
    }

    fn with_edits(seed: u64) -> World {
        World {
            edits: true,
            ..World::new(seed)
        }
    }

    fn run(&mut self) -> Outcome {
        let (mut revision_odds, mut handover_odds) = (1, 1);
        for step in 0..STEPS {
            if step % 1000 == 0 {
                [revision_odds, handover_odds] =
                    [(); 2].map(|()| self.rng.choice([1, 10, 100]).unwrap());
            }
            self.wall_ms += self.rng.u64(..8);
            match self.rng.u32(..1000) {
                0..500 if self.master.state == SlotState::Replaying => self.replay()?,
                0..500 => self.write()?,
                500..650 => {
                    _ = self
                        .master
                        .log
                        .maintain(self.wall_ms, self.rng.u32(..10) > 0)
                }
                650..750 => self.replicate(),
                750..850 => self.save(),
                850..950 if self.rng.u32(..revision_odds) == 0 => self.revise(),
                950..960 if self.rng.u32(..handover_odds) == 0 => self.drop_sources(),
                960..963 => self.check_disk()?,
                963 => self.rewrite(),
                964 if self.rng.u32(..8) == 0 => self.reassign_slot(),
                965 if self.rng.u32(..3) == 0 => self.crash(),
                966..972 if self.drops => self.drop_unsaved()?,
                _ => {}
            }
            let used = self.master.log.usage().used_bytes as usize;
            assert!(
                used <= self.config.memory_bytes + 2 * self.config.segment_bytes,
                "{used} bytes in use"
            );
        }
        self.settle()
    }

    /// Left in peace, the log must finish its work, take writes again and drop its tombstones.
    fn settle(&mut self) -> Outcome {
        for _ in 0..3000 {
            self.wall_ms += 20;
            if self.master.state == SlotState::Replaying {
                self.replay()?;
            }
            self.master.log.maintain(self.wall_ms, true);
            self.replicate();
            self.save();
            self.revise();
            self.drop_sources();
        }
        assert_eq!(self.master.state, SlotState::Owned);
        assert!(
            !self.master.log.maintain(self.wall_ms, true),
            "the cleaner never rests"
        );
        self.current
            .retain(|_, value| value.expires_at_ms.is_none());
        assert_eq!(contents(&self.master.log), self.current);
        let usage = self.master.log.usage();
        assert_eq!(usage.keys, self.current.len() as u64);
        assert_eq!(
            usage.disk_bytes as usize,
            self.master
                .disk
                .values()
                .map(Vec::len)
                .chain(self.master.dropped.values().copied())
                .sum()
        );
        assert!(
            usage.disk_bytes <= usage.live_bytes * 13 / 10 + 2 * self.config.segment_bytes as u64
        );
        self.check_disk()
    }

    fn write(&mut self) -> Outcome {
        let slot = Slot::at(self.rng.usize(..4));
        let count = if self.rng.u32(..8) == 0 { 3 } else { 1 };
        let changes: Vec<_> = (0..count).map(|_| self.draw_change(slot)).collect();
        let writes: Vec<_> = changes
            .iter()
            .map(|(key, value)| as_write(key, value.as_ref()))
            .collect();
        let expected = self.current.get(&(slot, changes[0].0.clone()));
        let found = self.master.log.get(slot, &changes[0].0).and_then(value_of);
        let has_expired = |value: &Value| {
            value
                .expires_at_ms
                .is_some_and(|at_ms| at_ms < self.wall_ms)
        };
        if found.as_ref() != expected && !(found.is_none() && expected.is_some_and(has_expired)) {
            return Err(difference(&changes[0].0, expected, found.as_ref()));
        }
        self.check_saved_read(slot, &changes[0].0)?;
        self.master.log.may_patch = self.edits;
        match self.master.log.append(slot, &writes) {
            Ok(last) => {
                for (seq, (key, value)) in (last.0 + 1 - count..).zip(changes) {
                    self.unsaved.insert(Seq(seq), value.clone());
                    apply(&mut self.current, slot, key, value);
                }
            }
            Err(AppendError::CleanerBehind) => {}
            Err(AppendError::OutOfMemory) => {
                let usage = self.master.log.usage();
                let bytes: usize = writes.iter().map(Write::encoded_bytes).sum();
                assert!(usage.live_bytes + bytes as u64 > usage.capacity_bytes);
            }
            Err(AppendError::TooLarge) => unreachable!(),
        }
        Ok(())
    }

    fn check_saved_read(&mut self, slot: Slot, key: &[u8]) -> Outcome {
        let Ok(entry) = self.master.log.get_saved(slot, key, &mut 0) else {
            let capture = self.master.log.begin_capture(slot, self.wall_ms);
            return match capture.is_none_or(|(_, shown)| self.master.log.is_saved(shown)) {
                true => Ok(()),
                false => {
                    Err("a snapshot has to wait, since the cleaner has taken a saved value".into())
                }
            };
        };
        let (expected, found) = (
            self.saved.get(&(slot, key.to_vec())),
            entry.and_then(value_of),
        );
        if found.as_ref() == expected {
            Ok(())
        } else {
            Err(difference(key, expected, found.as_ref()))
        }
    }

    fn draw_change(&mut self, slot: Slot) -> (Vec<u8>, Option<Value>) {
        let keys = self.key_count / if self.rng.bool() { 4 } else { 20 };
        let key = format!("key{}", self.rng.u32(..keys)).into_bytes();
        if self.rng.u32(..100) < self.delete_percent {
            return (key, None);
        }
        let mut bytes = vec![0; self.rng.usize(4..=self.value_bytes_max)];
        self.rng.fill(&mut bytes);
        if let Some(old) = self.current.get(&(slot, key.clone()))
            && self.edits
            && self.rng.u32(..10) > 0
        {
            let at = self.rng.usize(..=old.bytes.len());
            let rest = old
                .bytes
                .get(at + self.rng.usize(..4)..)
                .unwrap_or_default();
            bytes = [&old.bytes[..at], &bytes[..self.rng.usize(..=4)], rest].concat();
            bytes.truncate(self.value_bytes_max);
        }
        let expires_at_ms = (self.rng.u32(..5) == 0).then(|| self.wall_ms + self.rng.u64(..5000));
        (
            key,
            Some(Value {
                bytes,
                expires_at_ms,
            }),
        )
    }

    fn replicate(&mut self) {
        let master = &mut self.master;
        master
            .in_flight
            .extend(master.log.take_appended(self.rng.usize(..3000)));
        master.revisions.extend(
            master
                .log
                .take_revision()
                .map(|revision| (revision, master.log.last_seq())),
        );
    }

    fn save(&mut self) {
        let Some(Appended {
            buffer,
            range,
            last_seq,
        }) = self.master.in_flight.pop_front()
        else {
            return;
        };
        let bytes = self
            .master
            .log
            .bytes(buffer, range.clone())
            .expect("unsaved bytes stay");
        assert_eq!(whole_records(bytes), (bytes.len(), last_seq));
        let replica = self.master.disk.entry(buffer).or_default();
        assert_eq!(replica.len(), range.start);
        replica.extend(bytes);
        // Expiries are writes too, so what was saved is read from the bytes, through a log of their
        // own.
        let mut reader = self.recover(&[]);
        reader
            .replay(&self.of_present_assignments(bytes), usize::MAX)
            .unwrap();
        for slot in SLOTS.iter() {
            reader.scan(slot, 0, usize::MAX, |entry| {
                apply(&mut self.saved, slot, entry.key.to_vec(), value_of(entry))
            });
        }
        let present = self.of_present_assignments(bytes);
        let all = entries(&present).map(|raw| Encoded::parse(raw.unwrap().bytes).unwrap());
        for entry in
            all.filter(|it| it.is_patch() && reader.seq_of(it.slot(), it.key()) <= Some(it.seq()))
        {
            let value = self.unsaved[&entry.seq()].clone();
            apply(&mut self.saved, entry.slot(), entry.key().to_vec(), value);
        }
        self.unsaved.retain(|&seq, _| seq > last_seq);
        self.master.log.mark_saved(last_seq);
    }

    fn revise(&mut self) {
        let master = &mut self.master;
        if master.state == SlotState::Replayed
            && let Some(at) = self.rng.choice(0..master.offering.len())
            && let Some(awaited) = lots::copy(&mut master.log, master.offering[at], 2)
        {
            master.offering.swap_remove(at);
            master.awaited.extend(awaited);
        }
        let Some(position) = self.rng.choice(0..master.revisions.len()) else {
            return;
        };
        let (revision, after) = &master.revisions[position];
        if !matches!(revision.role, Role::PartOf(_)) && !master.log.is_saved(*after) {
            return;
        }
        let (revision, _) = master.revisions.swap_remove(position);
        for side in revision.added {
            let bytes = master
                .log
                .bytes(side.buffer, 0..side.length)
                .expect("offered bytes stay");
            assert_eq!(
                (whole_records(bytes), checksum(bytes)),
                ((side.length, side.highest_seq), side.checksum)
            );
            match revision.role {
                Role::PartOf(lot) => _ = master.staged.insert(side.buffer, (lot, bytes.to_vec())),
                _ => _ = master.disk.insert(side.buffer, bytes.to_vec()),
            }
        }
        let is_complete = |_: &_, it: &mut (Lot, _)| revision.role == Role::Completes(it.0);
        let joining = master.staged.extract_if(.., is_complete);
        master.disk.extend(joining.map(|(id, it)| (id, it.1)));
        for buffer in revision.removed {
            let (saved, dropped) = (master.disk.remove(&buffer), master.dropped.remove(&buffer));
            assert!(
                saved.is_some() || dropped.is_some() || master.staged.remove(&buffer).is_some(),
                "only buffers on disk are removed"
            );
        }
        master.log.revision_done(revision.id);
        master.awaited.retain(|&id| id != revision.id);
    }

    fn drop_unsaved(&mut self) -> Outcome {
        let master = &mut self.master;
        master
            .in_flight
            .extend(std::iter::from_fn(|| master.log.take_appended(usize::MAX)));
        while master.log.unsaved_bytes() > 0 {
            if !scatterback_log::drop_unsaved(&mut master.log) {
                return Ok(());
            }
        }
        for it in master.in_flight.drain(..) {
            *master.dropped.entry(it.buffer).or_default() += it.range.len();
        }
        self.current = self.saved.clone();
        match master.state {
            SlotState::Replaying => Ok(()),
            _ => compare(&self.saved, &contents(&master.log)),
        }
    }

    fn rewrite(&mut self) {
        if let Some(&buffer) = self.rng.choice(self.master.disk.keys()) {
            self.master.log.rewrite(buffer);
        }
    }

    fn replay(&mut self) -> Outcome {
        let master = &mut self.master;
        if self.has_lots {
            let lot_of = |first: Slot| {
                (
                    SlotRange { first, last: first },
                    Lot(first.index() as u64 / 2),
                )
            };
            lots::set(&mut master.log, SLOTS.iter().map(lot_of).collect());
            master.offering = vec![Lot(0), Lot(1)];
        }
        let outcome = match self.rng.choice(0..master.unreplayed.len()) {
            Some(position) => {
                let page = &mut master.unreplayed[position];
                let consumed = master.log.replay(page, self.rng.usize(..3000));
                consumed.map(|it| drop(page.drain(..it))).map(|()| false)
            }
            None => master.log.apply_patches(&mut 3000),
        };
        match outcome {
            Ok(true) => {
                if !self.has_lots {
                    master.awaited = master.log.finish_replay();
                }
                master.enter(SlotState::Replayed);
                return compare(&self.saved, &contents(&self.master.log));
            }
            Ok(false) => {}
            Err(ReplayError::CleanerBehind) => {}
            // Stale values and old tombstones may not fit, and then a larger master must take over.
            Err(ReplayError::OutOfMemory) => {
                self.config.memory_bytes += self.config.memory_bytes / 8;
                self.crash();
            }
            Err(ReplayError::Corrupt | ReplayError::UnknownKind) => unreachable!(),
        }
        self.master.unreplayed.retain(|page| !page.is_empty());
        Ok(())
    }

    fn drop_sources(&mut self) {
        if self.master.state == SlotState::Replayed
            && self.master.awaited.is_empty()
            && self.master.offering.is_empty()
        {
            self.master.sources.clear();
            self.master.enter(SlotState::Owned);
        }
    }

    /// The slot leaves, and returns empty under a new assignment.
    fn reassign_slot(&mut self) {
        if self.master.state == SlotState::Owned {
            let slot = Slot::at(self.rng.usize(..4));
            let range = SlotRange {
                first: slot,
                last: slot,
            };
            self.assignments[slot.index()].0 += 1;
            self.master.log.drop_slots(range);
            self.master
                .log
                .adopt(range, self.assignments[slot.index()], SlotState::Owned);
            self.saved.retain(|(other, _), _| *other != slot);
            self.current.retain(|(other, _), _| *other != slot);
        }
    }

    fn crash(&mut self) {
        let sources = self.segments();
        self.assignments = self.assignments.map(AssignmentId::next);
        self.master = Master::new(self.config, self.assignments, sources);
        self.current = self.saved.clone();
    }

    fn check_disk(&self) -> Outcome {
        for (&buffer, replica) in &self.master.disk {
            assert!(
                self.master
                    .log
                    .bytes(buffer, 0..replica.len())
                    .is_none_or(|bytes| bytes == replica)
            );
        }
        compare(&self.saved, &contents(&self.recover(&self.segments())))
    }

    /// All that a recovery would read now.
    fn segments(&self) -> Vec<Vec<u8>> {
        let own = self
            .master
            .disk
            .values()
            .map(|replica| self.of_present_assignments(replica));
        own.chain(self.master.sources.iter().cloned()).collect()
    }

    fn of_present_assignments(&self, bytes: &[u8]) -> Vec<u8> {
        let present = entries(bytes)
            .map(Result::unwrap)
            .filter(|raw| raw.assignment == self.assignments[raw.slot.index()]);
        present.map(|raw| raw.bytes).collect::<Vec<_>>().concat()
    }

    fn recover(&self, segments: &[Vec<u8>]) -> Log {
        let mut log = Log::new(Config {
            memory_bytes: 16 << 20,
            ..self.config
        });
        log.adopt(SLOTS, AssignmentId(0), SlotState::Replaying);
        segments
            .iter()
            .for_each(|bytes| assert_eq!(log.replay(bytes, usize::MAX), Ok(bytes.len())));
        assert_eq!(log.apply_patches(&mut { usize::MAX }), Ok(true));
        log
    }
}

fn as_write<'a>(key: &'a [u8], value: Option<&'a Value>) -> Write<'a> {
    let Some(Value {
        bytes,
        expires_at_ms,
    }) = value
    else {
        return Write::tombstone(key);
    };
    Write {
        kind: Kind::String,
        expires_at_ms: *expires_at_ms,
        key,
        value: bytes,
        ties: Ties::None,
        dates: Default::default(),
    }
}

fn value_of(entry: Entry) -> Option<Value> {
    entry.kind.is_key().then(|| Value {
        bytes: entry.value.to_vec(),
        expires_at_ms: entry.expires_at_ms,
    })
}

fn apply(keys: &mut Keys, slot: Slot, key: Vec<u8>, value: Option<Value>) {
    match value {
        Some(value) => keys.insert((slot, key), value),
        None => keys.remove(&(slot, key)),
    };
}

fn contents(log: &Log) -> Keys {
    let mut keys = Keys::new();
    for slot in SLOTS.iter() {
        log.scan(slot, 0, usize::MAX, |entry| {
            apply(&mut keys, slot, entry.key.to_vec(), value_of(entry))
        });
    }
    keys
}

fn compare(expected: &Keys, found: &Keys) -> Outcome {
    match expected
        .keys()
        .chain(found.keys())
        .find(|key| expected.get(key) != found.get(key))
    {
        Some(key) => Err(difference(&key.1, expected.get(key), found.get(key))),
        None => Ok(()),
    }
}

fn difference(key: &[u8], expected: Option<&Value>, found: Option<&Value>) -> String {
    let what = match (expected, found) {
        (None, _) => "came back",
        (_, None) => "was lost",
        _ => "has the wrong value",
    };
    format!("{} {what}", String::from_utf8_lossy(key))
}
