//! A secondary index of the changes, and the clock that stamps them.

use super::trim::Trimmer;
use super::{Change, Ending, REPLAYED};
use crate::store::{ENTRY_BYTES_AVERAGE, KeyHash, Observer};
use scatterback_format::entry::{Encoded, Kind};
use scatterback_format::varint::Varint;
use scatterback_protocol::feed::FeedSetting;
use scatterback_protocol::{LogId, Seq, Slot, SlotRange, slot::SLOT_COUNT};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// The oldest changes are dropped in steps of this much time.
const STEP_MS: u64 = 4;
/// A clock that is further ahead of the cluster's time is set back.
const LEAD_MS_MAX: u64 = 5000;

/// All that a log knows of the feed, besides its entries.
#[derive(Default)]
pub struct Feed {
    own: LogId,
    setting: Option<FeedSetting>,
    /// By slot. It is empty until the first entry comes.
    pub(super) lines: Vec<Line>,
    /// By slot, a number that neither its floor nor any of its changes is above. Readers scan this.
    newest: Vec<Seq>,
    /// What the changes take in the log and its index.
    bytes: usize,
    /// The same by their times.
    bytes_by_step: BTreeMap<u64, usize>,
    /// The changes of dropped slots, which still count in both. They may be millions.
    pub(super) forgotten: Vec<VecDeque<Place>>,
    /// The slots that may have changes below their floors.
    pub(super) untidy: BTreeSet<Slot>,
    /// For the slots that are being replayed, the last change that has come.
    pub(super) replayed: BTreeMap<Slot, Seq>,
    /// Those of them to which this log has appended changes, and whether a replay needs their memory.
    pub(super) written_early: BTreeSet<Slot>,
    pub(super) is_in_the_way: bool,
    clock_ms: u64,
    clock_steps: u64,
    /// The number of a record of this log. A reader is given no higher position (rule: positions-are-outranked).
    pub(super) last_appended: Seq,
    pub(crate) next: Option<Change>,
    pub(super) ending: Ending,
    pub(super) trimmer: Trimmer,
    pub(super) counts: FeedUsage,
}

/// For a node's metrics.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FeedUsage {
    /// The memory that the changes take.
    pub bytes: u64,
    /// The age of the oldest.
    pub kept_ms: u64,
    /// How many have been appended.
    pub changes: u64,
    /// How many were not, for want of room.
    pub left_out: u64,
    /// How many have been given to readers.
    pub read: u64,
    /// How often a reader was told that it is behind in a slot.
    pub behind: u64,
}

/// One slot's changes.
#[derive(Default)]
pub(super) struct Line {
    places: VecDeque<Place>,
    /// A replay brings them in any order.
    is_unsorted: bool,
    written_floor: Seq,
    /// The number of the entry that holds that.
    pub floor_entry: Seq,
    /// See [`super::replayed`].
    pub replay_floor: Seq,
}

#[derive(Clone, Copy)]
pub(super) struct Place {
    pub number: Seq,
    /// These are packed, because there is one for each change, beyond the log's memory.
    time_and_size: u64,
}

impl Feed {
    /// None while it is off.
    #[inline]
    pub fn setting(&self) -> Option<FeedSetting> {
        self.setting
    }

    /// Whether a record that changes clients' keys needs a change.
    #[inline]
    pub fn is_on(&self) -> bool {
        self.setting.is_some()
    }

    /// The log's last records are being undone, so their numbers bind no heir.
    pub(crate) fn forget_unsaved(&mut self) {
        self.last_appended = Seq(0);
    }

    /// To be called with each map, before any slot is served under it.
    pub fn follow(&mut self, own: LogId, setting: Option<FeedSetting>) {
        if own != self.own {
            self.written_early.clear();
        }
        (self.own, self.setting) = (own, setting);
    }

    /// No change that this log has appended has a later time, unless the clock has been set back.
    pub fn clock_ms(&self) -> u64 {
        self.clock_ms
    }

    /// To be called with the cluster's date before requests run.
    pub fn tick(&mut self, date_ms: u64) {
        if self.clock_ms > date_ms.saturating_add(LEAD_MS_MAX) {
            (self.clock_ms, self.clock_steps) = (date_ms, self.clock_steps + 1);
        }
        self.clock_ms = self.clock_ms.max(date_ms);
    }

    /// Its accounts, given what the log's index has of it.
    pub(crate) fn usage(&self, bytes: u64) -> FeedUsage {
        let oldest = self.bytes_by_step.keys().next();
        FeedUsage {
            bytes,
            kept_ms: oldest.map_or(0, |step| self.clock_ms.saturating_sub(step * STEP_MS)),
            ..self.counts
        }
    }

    /// What the changes take, with those of dropped slots that it has yet to discount.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Whether a replay is to add this change. One below a floor would only take memory until it is dropped.
    #[cold]
    pub(crate) fn takes_replayed(&mut self, slot: Slot, number: Seq) -> bool {
        self.make_lines();
        let line = &self.lines[slot.index()];
        // The only floor that is written during a replay, and so may yet be undone, is one at its own number.
        let is_below = number <= line.written_floor && line.written_floor < line.floor_entry;
        if is_below || number <= line.replay_floor {
            return false;
        }
        let last = self.replayed.entry(slot).or_default();
        *last = number.max(*last);
        true
    }

    /// Nothing more is replayed of these slots, so their changes are not the replay's to give up.
    pub(crate) fn end_replay(&mut self, slots: SlotRange) {
        (self
            .replayed
            .extract_if(slots.first..=slots.last, |_, _| true))
        .for_each(drop);
        self.written_early.retain(|&it| !slots.contains(it));
    }

    /// The time for a change. Whatever follows a trade's comes no earlier.
    pub(super) fn stamp(&mut self, of_trade: Option<u64>) -> u64 {
        self.clock_ms = self.clock_ms.max(of_trade.unwrap_or(0));
        of_trade.unwrap_or(self.clock_ms)
    }

    pub(super) fn clock_id(&self) -> u64 {
        (self.clock_steps << 32) + self.own.0
    }

    pub(super) fn floor(&self, slot: Slot) -> Seq {
        (self.lines.get(slot.index())).map_or(Seq(0), Line::floor)
    }

    /// Those of the slots that may have a floor or changes above this number, with the highest number of each.
    pub(super) fn with_news(
        &self,
        slots: SlotRange,
        after: Seq,
    ) -> impl Iterator<Item = (Slot, Seq)> {
        let newest = self.newest.get(slots.first.index()..).unwrap_or_default();
        (slots.iter().zip(newest.iter().copied())).filter(move |it| it.1 > after)
    }

    /// The changes from this time on take at most so many bytes.
    pub(super) fn time_to_keep(&self, bytes_max: usize) -> u64 {
        let mut left = self.bytes;
        let mut steps = self.bytes_by_step.iter();
        let last_dropped = steps.find(|(_, bytes)| {
            left -= **bytes;
            left <= bytes_max
        });
        last_dropped.map_or(0, |(step, _)| (step + 1) * STEP_MS)
    }

    pub(crate) fn forget_slot(&mut self, slot: Slot) {
        if let Some(line) = self.lines.get_mut(slot.index()).map(std::mem::take) {
            (self.forgotten).extend(Some(line.places).filter(|it| !it.is_empty()));
            self.newest[slot.index()] = Seq(0);
            self.untidy.remove(&slot);
            self.replayed.remove(&slot);
            self.written_early.remove(&slot);
        }
    }

    pub(super) fn discount(&mut self, place: Place) {
        let step = place.time_ms() / STEP_MS;
        let bytes = self.bytes_by_step.get_mut(&step).expect("it was counted");
        (*bytes, self.bytes) = (*bytes - place.bytes(), self.bytes - place.bytes());
        if *bytes == 0 {
            self.bytes_by_step.remove(&step);
        }
    }

    fn make_lines(&mut self) {
        if self.lines.is_empty() {
            self.lines.resize_with(SLOT_COUNT, Line::default);
            self.newest.resize(SLOT_COUNT, Seq(0));
        }
    }

    #[inline(never)]
    fn add(&mut self, slot: Slot, entry: Encoded) {
        self.make_lines();
        let (line, mut value) = (&mut self.lines[slot.index()], entry.decode().value);
        let number = if entry.kind() == Kind::Floor {
            let floor = Seq(value.first_chunk().map_or(0, |it| u64::from_le_bytes(*it)));
            line.set_floor(entry.key(), floor, entry.seq());
            floor
        } else {
            let time_ms = Varint::read(&mut value).unwrap_or(0);
            let place = Place::new(entry.seq(), time_ms, entry.len() + ENTRY_BYTES_AVERAGE);
            line.is_unsorted |= place.number < self.newest[slot.index()];
            line.places.push_back(place);
            self.bytes += place.bytes();
            let step = place.time_ms() / STEP_MS;
            match self
                .bytes_by_step
                .last_entry()
                .filter(|it| *it.key() == step)
            {
                Some(last) => *last.into_mut() += place.bytes(),
                None => *self.bytes_by_step.entry(step).or_default() += place.bytes(),
            }
            place.number
        };
        self.newest[slot.index()] = self.newest[slot.index()].max(number);
        if number <= line.floor() {
            self.untidy.insert(slot);
        }
    }

    /// Its trade has been aborted, or it was never saved.
    #[cold]
    fn remove(&mut self, slot: Slot, entry: Encoded) {
        let line = &mut self.lines[slot.index()];
        if entry.kind() == Kind::Floor {
            line.set_floor(entry.key(), Seq(0), Seq(0));
        } else if let Ok(at) = (line.sorted()).binary_search_by_key(&entry.seq(), |it| it.number) {
            let place = line.places.remove(at).expect("it was just found");
            self.discount(place);
        }
    }
}

impl Line {
    pub fn floor(&self) -> Seq {
        self.written_floor.max(self.replay_floor)
    }

    fn set_floor(&mut self, key: &[u8], floor: Seq, entry: Seq) {
        match key.last() {
            Some(&REPLAYED) => self.replay_floor = floor,
            _ => (self.written_floor, self.floor_entry) = (floor, entry),
        }
    }

    /// How many places [`Self::sorted`] would have to go through.
    pub fn unsorted(&self) -> usize {
        usize::from(self.is_unsorted) * self.places.len()
    }

    pub fn sorted(&mut self) -> &mut VecDeque<Place> {
        if std::mem::take(&mut self.is_unsorted) {
            self.places.make_contiguous().sort_by_key(|it| it.number);
        }
        &mut self.places
    }
}

impl Place {
    const SIZE_BITS: u32 = 21;

    fn new(number: Seq, time_ms: u64, bytes: usize) -> Place {
        let time_ms = time_ms.min(u64::MAX >> Self::SIZE_BITS);
        Place {
            number,
            time_and_size: time_ms << Self::SIZE_BITS | bytes as u64,
        }
    }

    pub fn time_ms(self) -> u64 {
        self.time_and_size >> Self::SIZE_BITS
    }

    fn bytes(self) -> usize {
        (self.time_and_size % (1 << Self::SIZE_BITS)) as usize
    }
}

impl Observer for Feed {
    #[inline]
    fn observe(&mut self, key: KeyHash, old: Option<Encoded>, new: Encoded) {
        let is_ours = |entry: &Encoded| matches!(entry.kind(), Kind::Change | Kind::Floor);
        if let Some(old) = old.filter(is_ours) {
            self.remove(key.slot, old);
        }
        if is_ours(&new) {
            self.add(key.slot, new);
        }
    }
}
