//! The side buffers that replays have filled, until they are copied (rule: copies-come-in-lots).
//!
//! Each [`Lot`] has buffers of its own, and offers only a few at a time. The cleaner may compact the others
//! meanwhile, and those that have their copies. So only those few hold garbage that it cannot reach.

use crate::disk_log::{DiskLog, RevisionId, Role};
use crate::store::{Buffer, Buffers, Handle};
use crate::turn::FREED_BYTES_PER_TURN;
use scatterback_probes::Mutant;
use scatterback_protocol::{Slot, SlotRange};
use std::collections::{BTreeMap, BTreeSet};

/// Each revision costs a change of head, but its buffers count for nothing until all are copied.
const BUFFERS_PER_REVISION: usize = 8;

/// Names the replayed entries of slots that have the same sources. Their copies join the log on disk together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lot(pub u64);

#[derive(Default)]
pub(crate) struct Sides {
    /// In the order of their slots.
    lots: Vec<(SlotRange, Lot)>,
    /// The buffers that no revision has offered yet. All but the last of each list are loose.
    unoffered: BTreeMap<Option<Lot>, Vec<Handle>>,
    /// The buffer that took the last entry, while it is open.
    recent: Option<(Option<Lot>, Handle)>,
    /// The lots that have offered parts, and have yet to offer the revision that completes them.
    begun: BTreeSet<Lot>,
    /// Those parts that may not be done yet.
    parts: Vec<(RevisionId, Lot)>,
    /// Buffers without live entries, which wait for [`Self::free_discarded`].
    discarded: Vec<Handle>,
    /// The other revisions that may not be done yet. No replay is finished before they are.
    revisions: Vec<RevisionId>,
    /// Something has been replayed or discarded since the last [`Self::finish`].
    pub is_unfinished: bool,
    /// Slots have been dropped, so some buffers may soon be empty.
    pub has_dropped_slots: bool,
}

/// What it takes to offer buffers. One that `is_pinned` is not discarded, although it has no live entry.
pub(crate) struct Offer<'a> {
    pub buffers: &'a mut Buffers,
    pub disk_log: &'a mut DiskLog,
    pub is_pinned: &'a dyn Fn(Handle) -> bool,
}

impl Sides {
    /// The buffer for an entry of this slot.
    #[inline]
    pub fn with_room(&mut self, buffers: &mut Buffers, slot: Slot, bytes: usize) -> Handle {
        let at = self.lots.partition_point(|it| it.0.last < slot);
        let lot = (self.lots.get(at)).and_then(|it| it.0.contains(slot).then_some(it.1));
        if let Some((_, open)) = self.recent.filter(|it| it.0 == lot)
            && buffers.has_room(open, bytes)
        {
            return open;
        }
        let list = self.unoffered.entry(lot).or_default();
        let open = list.last().copied().filter(|&it| !buffers[it].is_loose());
        let side = match open {
            Some(open) if buffers.has_room(open, bytes) => open,
            full => {
                full.inspect(|&it| buffers[it].loosen());
                *list.push_mut(buffers.open(crate::store::Stage::Side, bytes))
            }
        };
        self.recent.insert((lot, side)).1
    }

    pub fn recent(&self) -> Option<Handle> {
        self.recent.map(|it| it.1)
    }

    /// What the disks would have no use for, if all were offered as it is.
    pub fn garbage_bytes(&self, buffers: &Buffers) -> usize {
        let lists = self.unoffered.values();
        lists.map(|it| buffers.sum(it, Buffer::disk_garbage)).sum()
    }

    /// Lets the cleaner at the open buffers that are chosen. Returns whether there were any.
    pub fn close(
        &mut self,
        buffers: &mut Buffers,
        is_chosen: impl Fn(Option<Lot>, &Buffer) -> bool,
    ) -> bool {
        let mut has_closed = false;
        for (&lot, list) in &self.unoffered {
            if let Some(&last) = list.last()
                && !buffers[last].is_loose()
                && is_chosen(lot, &buffers[last])
            {
                buffers[last].loosen();
                (self.recent, has_closed) = (None, true);
            }
        }
        has_closed
    }

    /// A lot that is left out is over. What it has not offered stays in memory until its slots are dropped. What it has
    /// offered joins the log, from where the cleaner takes it.
    pub fn set_lots(&mut self, lots: Vec<(SlotRange, Lot)>, to: &mut Offer) {
        let present = BTreeSet::from_iter(lots.iter().map(|it| it.1));
        self.close(to.buffers, |lot, _| {
            lot.is_some_and(|it| !present.contains(&it))
        });
        for lot in self.begun.extract_if(.., |it| !present.contains(it)) {
            (to.disk_log).offer_replayed(to.buffers, Vec::new(), Role::Completes(lot));
        }
        self.lots = lots;
    }

    /// Whether the master holds no copies that wait for the rest of their lot.
    pub fn is_at_rest(&self) -> bool {
        self.begun.is_empty()
    }

    pub fn unoffered(&self, lot: Option<Lot>) -> &[Handle] {
        self.unoffered.get(&lot).map_or(&[], Vec::as_slice)
    }

    /// The lot with the most buffers to offer.
    pub fn longest(&self) -> Option<Option<Lot>> {
        Some(*self.unoffered.iter().max_by_key(|it| it.1.len())?.0)
    }

    /// Offers the lot's buffers one by one, until so many parts of all lots are pending.
    pub fn offer_parts(&mut self, lot: Lot, parts_max: usize, to: &mut Offer) {
        self.parts.retain(|it| to.disk_log.is_pending(it.0));
        while self.parts.len() < parts_max
            && let Some(list) = self.unoffered.get_mut(&Some(lot))
            && let Some(at) = list
                .iter()
                .position(|&it| !to.buffers[it].is_being_cleaned())
        {
            let handle = list.remove(at);
            self.recent.take_if(|it| it.1 == handle);
            if self.discard_if_empty(handle, to) {
                continue;
            }
            let role = match Mutant::CopiesJoinOneByOne.is_on() {
                true => Role::Whole,
                false => Role::PartOf(lot),
            };
            let id = to.disk_log.offer_replayed(to.buffers, vec![handle], role);
            self.parts.push((id, lot));
            self.begun.insert(lot);
        }
    }

    /// Once all of the lot has its copies, offers the revision that puts them in the log. Returns whether it is so far.
    pub fn complete(&mut self, lot: Lot, to: &mut Offer) -> bool {
        let is_pending = |it: &(RevisionId, Lot)| it.1 == lot && to.disk_log.is_pending(it.0);
        if !self.unoffered(Some(lot)).is_empty() || self.parts.iter().any(is_pending) {
            return false;
        }
        self.unoffered.remove(&Some(lot));
        if self.begun.remove(&lot) {
            let id = (to.disk_log).offer_replayed(to.buffers, Vec::new(), Role::Completes(lot));
            self.revisions.push(id);
        }
        true
    }

    /// Offers the buffers of no lot, and returns the revisions that are not done yet.
    pub fn finish(&mut self, to: &mut Offer) -> Vec<RevisionId> {
        let is_unfinished = std::mem::take(&mut self.is_unfinished);
        // Even with nothing to add, a revision must wait for the writes to which replayed entries lost.
        if !self.offer_whole(None, to) && is_unfinished {
            let id = (to.disk_log).offer_replayed(to.buffers, Vec::new(), Role::Whole);
            self.revisions.push(id);
        }
        self.revisions.retain(|&id| to.disk_log.is_pending(id));
        self.revisions.clone()
    }

    /// Offers all of these buffers at once, to join the log as they are copied. Returns whether there were any.
    pub fn offer_whole(&mut self, lot: Option<Lot>, to: &mut Offer) -> bool {
        let mut sides = self.unoffered.remove(&lot).unwrap_or_default();
        self.recent.take_if(|it| it.0 == lot);
        sides.retain(|&it| !self.discard_if_empty(it, to));
        for added in sides.chunks(BUFFERS_PER_REVISION) {
            let id = (to.disk_log).offer_replayed(to.buffers, added.to_vec(), Role::Whole);
            self.revisions.push(id);
        }
        !sides.is_empty()
    }

    /// No replay is finished before this revision is done.
    pub fn wait_for(&mut self, revision: RevisionId) {
        self.revisions.push(revision);
    }

    /// Discards the buffers that have no live entry. Returns whether it has passed over one for now.
    pub fn discard_empty(&mut self, to: &mut Offer) -> bool {
        let (mut unoffered, mut is_left) = (std::mem::take(&mut self.unoffered), false);
        unoffered.retain(|_, list| {
            list.retain(|&it| !self.discard_if_empty(it, to));
            is_left |= list.iter().any(|&it| is_empty(&to.buffers[it]));
            !list.is_empty()
        });
        (self.unoffered, self.recent) = (unoffered, None);
        is_left
    }

    /// Whether this buffer will never be on disk.
    pub fn has_discarded(&self, buffer: Handle) -> bool {
        self.discarded.contains(&buffer)
    }

    /// Frees one turn's share of the discarded buffers, and returns whether there were any.
    pub fn free_discarded(
        &mut self,
        buffers: &mut Buffers,
        disk_log: &mut DiskLog,
        is_read: impl Fn(&Buffers, Handle) -> bool,
    ) -> bool {
        let mut freed = 0;
        while freed < FREED_BYTES_PER_TURN
            && let Some(place) = self.discarded.iter().rposition(|&it| !is_read(buffers, it))
        {
            freed += buffers.segment_bytes();
            disk_log.discard_replayed(buffers, self.discarded.swap_remove(place));
        }
        freed > 0
    }

    fn discard_if_empty(&mut self, handle: Handle, to: &mut Offer) -> bool {
        let buffer = &to.buffers[handle];
        let may_go = is_empty(buffer) && !buffer.is_being_cleaned() && !(to.is_pinned)(handle);
        if may_go {
            to.disk_log.fasten(to.buffers, handle);
            self.discarded.push(handle);
            // Its entries may have lost to writes that are not saved yet.
            self.is_unfinished |= !Mutant::DiscardAwaitsNoWrite.is_on();
        }
        may_go
    }
}

fn is_empty(buffer: &Buffer) -> bool {
    buffer.live_entries() + buffer.pins().bytes == 0
}
