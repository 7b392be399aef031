//! Finding the large collections and the transactions that an accepted loss has torn.
//!
//! A log with a gap can have pages of one collection from different times, and can lack others. No
//! command can work on such a tree (rule: no-torn-collections). Each page is sound by itself, so
//! the check is of how they fit together. A collection that fails is removed. One that passes does
//! not contradict itself, but may have an older page. It is withheld if its header's sum shows so,
//! or if it has no sum.
//!
//! The check then goes through the slots again, and marks each key whose ties it
//! cannot show to be whole, or that is older than a tombstone which names it (rule: no-torn-transactions). That comes second, because a collection
//! that is removed takes its part of a transaction with it. Before either, it salvages patches and replaces all intents.

use crate::collection::deadlines;
use crate::collection::header::{Header, Paged, Shape};
use crate::item::Item;
use crate::order::{Order, SortKey};
use crate::pages::Pages;
use crate::salvage::Salvage;
use crate::stream::{History, StreamId};
use crate::ties;
use crate::tree::{Branch, Tree};
use crate::types::Type;
use crate::view::LOOKUP_WORK;
use scatterback_log::{Entry, Kind, Log, Ties, Write, hidden_tag};
use scatterback_probes::Mutant;
use scatterback_protocol::{FeatureLevel, Seq, Slot, SlotRange};
use std::collections::BTreeSet;

const ENTRIES_PER_STEP: usize = 64;
/// What decoding and hashing a page costs for each of its bytes.
const PAGE_BYTE_WORK: usize = 8;
/// For an append, and a line in the node's log.
const WITHHOLDING_WORK: usize = 16 * LOOKUP_WORK;

/// Goes through some slots, all of whose entries are in the log, a little at a time. Until it has
/// ended, no request may read a large collection of theirs, or a key with ties. Requests may
/// replace one.
pub struct LossCheck {
    slots: SlotRange,
    salvage: Salvage,
    /// Where the search for [`Log::outdated`] goes on, and what it has found in that slot.
    first_search: Option<(Cursor, BTreeSet<Vec<u8>>)>,
    /// It is done with the collections.
    is_at_ties: bool,
    /// Where the search for keys goes on, unless it has ended.
    cursor: Option<Cursor>,
    /// The keys that are found and not judged yet. The last is being checked.
    found: Vec<Found>,
    walk: Option<Walk>,
    /// Collections that may have an older page. Withholding makes a key's entry newer, so that
    /// waits until it is settled which key keeps the pages that two claim.
    gone_back: Vec<Found>,
    /// The log's last number when the check began.
    began: Option<Seq>,
    last_write: Seq,
}

/// How far a call of [`LossCheck::advance`] has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Checked {
    /// It has done the work that it was allowed.
    Partly,
    /// It waits for the log to take a write, or to save one.
    Waiting,
    /// All that can be served is sound, and what it took to make that so is saved.
    All,
}

/// What the check has done to a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    /// It was a torn collection.
    Removed,
    /// It may hold half of a transaction, and is not served.
    Withheld,
}

#[derive(Clone)]
pub(crate) struct Found {
    slot: Slot,
    pub key: Vec<u8>,
    seq: Seq,
    /// It is a collection whose items add up to this, and whose header has another sum or none.
    pub other_sum: Option<u64>,
    /// A tombstone or a patch shows that it has gone back.
    is_behind: bool,
}

/// The way through one collection's trees, each from its first item to its last.
pub(crate) struct Walk {
    pub paged: Paged,
    /// The first is being walked.
    trees: &'static [Tree],
    /// The next is last.
    unvisited: Vec<Expected>,
    visited: BTreeSet<u64>,
    /// The highest key or boundary so far in this tree, and whether a leaf ends with it.
    passed: Option<(Boundary, bool)>,
    sums: Sums,
    /// Those of the first tree, which the second must have too.
    first_sums: Option<Sums>,
    /// So many of a hash's fields have deadlines, whose tree is walked last.
    deadlines: u64,
    /// Of a stream: no id in its tree may be above it.
    last_id: Option<StreamId>,
    pub is_torn: bool,
    /// A scar covers one of the pages so far.
    pub has_met_scar: bool,
}

/// A slot, and a place in its index.
type Cursor = (Slot, u32);
type Boundary = (u64, Vec<u8>);

/// What its parent says of a page.
struct Expected {
    page: u64,
    /// It is not known of a root.
    level: Option<u8>,
    items: u64,
    begins_at: Option<Boundary>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Sums {
    item_bytes: u64,
    /// The same for both trees, if there are two.
    hashes: u64,
}

impl LossCheck {
    /// A check that has not begun.
    pub fn new(slots: SlotRange) -> LossCheck {
        LossCheck {
            slots,
            salvage: Salvage::new(slots),
            first_search: Some(((slots.first, 0), BTreeSet::new())),
            is_at_ties: false,
            cursor: Some((slots.first, 0)),
            found: Vec::new(),
            walk: None,
            gone_back: Vec::new(),
            began: None,
            last_write: Seq(0),
        }
    }

    /// Goes on until `work_left`, in bytes copied, is used up. It calls `harmed` with each key
    /// that it deletes or withholds, and writes nothing unless it `may_append`. No entry of the
    /// sources has a higher number than `inherited_up_to`.
    pub fn advance(
        &mut self,
        log: &mut Log,
        inherited_up_to: Seq,
        level: FeatureLevel,
        may_append: bool,
        work_left: &mut usize,
        mut harmed: impl FnMut(Harm, &[u8]),
    ) -> Checked {
        ties::end_era(log, inherited_up_to);
        let began = *self.began.get_or_insert(log.last_seq());
        if let unfinished @ (Checked::Partly | Checked::Waiting) =
            self.salvage.advance(log, work_left)
        {
            return unfinished;
        }
        while *work_left > 0 {
            if let Some(work) = self.find_outdated(log, began) {
                *work_left = work_left.saturating_sub(work);
                continue;
            }
            if log.has_commits(self.slots) {
                let tidied = may_append.then(|| log.tidy_after_loss(self.slots, in_doubt));
                let Some(Ok(record)) = tidied else {
                    return Checked::Waiting;
                };
                self.last_write = log.last_seq();
                let withheld = record.iter().filter(|it| it.ties == Ties::Broken);
                let count = withheld
                    .inspect(|it| harmed(Harm::Withheld, it.key))
                    .count();
                let work = LOOKUP_WORK + record.bytes() * PAGE_BYTE_WORK + count * WITHHOLDING_WORK;
                *work_left = work_left.saturating_sub(work);
                continue;
            }
            let mut work = LOOKUP_WORK;
            match (self.found.last(), self.cursor, &mut self.walk) {
                (None, None, _) if !self.is_at_ties && !Mutant::ServeTornTransactions.is_on() => {
                    (self.is_at_ties, self.cursor) = (true, Some((self.slots.first, 0)));
                    let outdated = self.salvage.outdated.drain(..);
                    self.found.extend(outdated.map(|(slot, key, seq)| Found {
                        slot,
                        key,
                        seq,
                        other_sum: None,
                        is_behind: true,
                    }));
                    // These come first, since they also get their sums.
                    self.found.append(&mut self.gone_back);
                }
                (None, None, _) if log.is_saved(self.last_write) => return Checked::All,
                (None, None, _) => return Checked::Waiting,
                (None, Some(cursor), _) => work += self.search(log, cursor, began),
                // A client has written the key since, without reading it.
                (Some(found), ..) if log.seq_of(found.slot, &found.key) != Some(found.seq) => {
                    (self.walk, _) = (None, self.found.pop());
                }
                (Some(found), ..) if self.is_at_ties => {
                    let entry = log.get(found.slot, &found.key).expect("it has that number");
                    if found.other_sum.is_some()
                        || found.is_behind
                        || !ties::are_whole(entry, log, began, &mut work)
                    {
                        let withheld =
                            may_append.then(|| rewrite(log, found, Ties::Broken, &mut work));
                        let Some(Some(seq)) = withheld else {
                            return Checked::Waiting;
                        };
                        self.last_write = seq;
                        harmed(Harm::Withheld, &found.key);
                    }
                    self.found.pop();
                }
                (Some(found), _, Some(walk)) if !walk.has_ended() => {
                    work += walk.step(log, found.slot);
                }
                (Some(found), _, walk) => {
                    if walk.is_none()
                        && let Some(new) = log.get(found.slot, &found.key).and_then(Walk::new)
                    {
                        *walk = Some(new);
                        continue;
                    }
                    let sound = walk.as_ref().filter(|it| !it.is_torn);
                    let repair = Repair::of(log, found, sound.map(|it| it.paged.pages));
                    let writes = repair.writes();
                    if !writes.is_empty() {
                        let appended = may_append.then(|| log.append_removal(found.slot, &writes));
                        let Some(Ok(seq)) = appended else {
                            return Checked::Waiting;
                        };
                        self.last_write = seq;
                    }
                    repair.doomed.inspect(|key| harmed(Harm::Removed, key));
                    let other_sum = sound.and_then(|it| it.other_sum(level));
                    let found = self.found.pop().filter(|_| other_sum.is_some());
                    (self.gone_back).extend(found.map(|it| Found { other_sum, ..it }));
                    self.walk = None;
                }
            }
            *work_left = work_left.saturating_sub(work);
        }
        Checked::Partly
    }

    /// All keys of the damaged log wait for this search. It writes nothing, so it ends even while writes are refused. Returns the
    /// work of its next step, if there is one.
    fn find_outdated(&mut self, log: &mut Log, began: Seq) -> Option<usize> {
        let (((slot, from), mut keys), mut work) = (self.first_search.take()?, LOOKUP_WORK);
        let next = log.scan_visible(slot, from, ENTRIES_PER_STEP, |entry| {
            let Some(entry) = entry else { return };
            work += LOOKUP_WORK + crate::view::check_work(&entry);
            if ties::is_tied_tombstone(&entry) {
                let partners = ties::partners_behind(entry, log, began, &mut work);
                keys.extend(partners.iter().map(|it| it.key.to_vec()));
            }
        });
        if next.is_none() {
            let patched = &self.salvage.outdated;
            let patched = &patched[patched.partition_point(|it| it.0 < slot)..];
            keys.extend((patched.iter().take_while(|it| it.0 == slot)).map(|it| it.1.clone()));
            log.outdated.keys.insert(slot, std::mem::take(&mut keys));
        }
        self.first_search = self.cursor_after(slot, next).map(|it| (it, keys));
        Some(work)
    }

    fn cursor_after(&self, slot: Slot, next: Option<u32>) -> Option<Cursor> {
        match next {
            Some(position) => Some((slot, position)),
            None => (slot < self.slots.last).then(|| (Slot::at(slot.index() + 1), 0)),
        }
    }

    /// Finds some more keys to judge, and returns the work that this took.
    fn search(&mut self, log: &Log, (slot, from): Cursor, began: Seq) -> usize {
        let mut work = 0;
        let next = log.scan_visible(slot, from, ENTRIES_PER_STEP, |entry| {
            let Some(entry) = entry else { return };
            work += LOOKUP_WORK + crate::view::check_work(&entry);
            let is_wanted = match self.is_at_ties {
                true => matches!(entry.ties, Ties::Listed(_) | Ties::Unlisted),
                false => entry.kind == Kind::Root,
            };
            let found = |it: Entry, is_behind| Found {
                is_behind,
                ..Found::of(&it)
            };
            if is_wanted {
                self.found.push(found(entry, false));
            } else if self.is_at_ties && ties::is_tied_tombstone(&entry) {
                let partners = ties::partners_behind(entry, log, began, &mut work);
                (self.found).extend(partners.into_iter().map(|it| found(it, true)));
            }
        });
        self.cursor = self.cursor_after(slot, next);
        work
    }
}

impl Found {
    pub fn of(entry: &Entry) -> Found {
        Found {
            slot: entry.slot,
            key: entry.key.to_vec(),
            seq: entry.seq,
            other_sum: None,
            is_behind: false,
        }
    }

    /// None if the key has been written since.
    pub fn entry<'l>(&self, log: &'l Log) -> Option<Entry<'l>> {
        (log.get_current(self.slot, &self.key)).filter(|it| it.seq == self.seq)
    }
}

/// What replaces an intent. Its commit's decision or its other writes may have been lost, so a client's
/// key is withheld. Pages are left to the check of their collection.
pub fn in_doubt(slot: Slot, current: Write) -> Write {
    match current.kind {
        _ if current.key.starts_with(&hidden_tag(slot)) => current,
        Kind::Tombstone => Write {
            value: ties::REMOVED_AS_TORN,
            ..current
        },
        _ => Write {
            ties: Ties::Broken,
            ..current
        },
    }
}

/// Writes the key again with these ties, which say whether it is served. A collection gets the sum of
/// its items. Returns `None` if the log takes no write now.
pub(crate) fn rewrite(log: &mut Log, found: &Found, ties: Ties, work: &mut usize) -> Option<Seq> {
    let entry = found.entry(log)?;
    let mut value = entry.value.to_vec();
    if let Some(sum) = found.other_sum {
        if !ties::lacks_sum(entry.kind, entry.value) {
            value.truncate(value.len() - size_of_val(&sum));
        }
        value.extend(sum.to_le_bytes());
    }
    let write = Write {
        kind: entry.kind,
        expires_at_ms: entry.expires_at_ms,
        key: &found.key,
        value: &value,
        ties,
        dates: entry.dates.key.into(),
    };
    *work += WITHHOLDING_WORK + write.encoded_bytes();
    log.append_removal(found.slot, &[write]).ok()
}

/// The one record that settles a key's case.
#[derive(Default)]
pub(crate) struct Repair {
    pub doomed: Option<Vec<u8>>,
    /// The key and the value of a new anchor.
    anchor: Option<(Vec<u8>, Vec<u8>)>,
}

impl Repair {
    /// `sound` is the collection's pages, unless it is torn. They need an anchor that names this
    /// key, or the sweeper would free them. If a `RENAME` was lost, two keys may claim them, and
    /// the one that was written later keeps them.
    pub fn of(log: &Log, found: &Found, sound: Option<Pages>) -> Repair {
        let removal = || Repair {
            doomed: Some(found.key.clone()),
            anchor: None,
        };
        let Some(pages) = sound else {
            return removal();
        };
        let (anchor_key, wanted) = pages.live_anchor(found.slot, &found.key);
        let anchor = log.get_current(found.slot, &anchor_key);
        let anchor = anchor.filter(|it| it.kind == Kind::Anchor);
        if anchor.is_some_and(|it| it.value == wanted) {
            return Repair::default();
        }
        let rival = anchor
            .and_then(|it| log.get_current(found.slot, Pages::anchored_key(it.value)?))
            .filter(|it| it.key != found.key && pages.belong_to(it.kind, it.value));
        match rival {
            Some(rival) if rival.seq > found.seq => removal(),
            rival => Repair {
                doomed: rival.map(|it| it.key.to_vec()),
                anchor: Some((anchor_key, wanted)),
            },
        }
    }

    pub fn writes(&self) -> Vec<Write<'_>> {
        let anchor = self.anchor.iter().map(|(key, value)| Write {
            kind: Kind::Anchor,
            expires_at_ms: None,
            key,
            value,
            ties: Ties::None,
            dates: Default::default(),
        });
        let tombstone = self.doomed.iter().map(|key| Write {
            value: ties::REMOVED_AS_TORN,
            ..Write::tombstone(key)
        });
        tombstone.chain(anchor).collect()
    }
}

impl Walk {
    /// None if the header cannot be decoded.
    pub fn new(entry: Entry) -> Option<Walk> {
        let of = Type::of(entry.kind, entry.value)?;
        let header = Header::decode(of, entry.kind, entry.value)?;
        let Shape::Paged(paged) = header.shape else {
            return None;
        };
        let mut walk = Walk {
            paged,
            trees: of.trees(),
            unvisited: Vec::new(),
            visited: BTreeSet::new(),
            passed: None,
            sums: Sums::default(),
            first_sums: None,
            deadlines: header.deadlines.count(),
            last_id: of.is_stream().then(|| {
                let first_waiting = Item::decode_all(header.ends.waiting()[1]).next();
                let below = first_waiting.and_then(|it| StreamId::decode(it.name).previous());
                below.unwrap_or(History::decode(header.metadata).last_id)
            }),
            is_torn: false,
            has_met_scar: false,
        };
        walk.begin_tree();
        Some(walk)
    }

    pub fn has_ended(&self) -> bool {
        self.is_torn || self.trees.is_empty()
    }

    /// The sum of its items, if they may not be those that it had when its key was written. One
    /// from before feature level 4 has no sum, and so is in doubt. Only tests run below that level,
    /// to check the shapes of such collections without withholding them.
    pub fn other_sum(&self, level: FeatureLevel) -> Option<u64> {
        let found = self.first_sums?.hashes;
        let is_in_doubt = match self.paged.pages.sum {
            Some(sum) => sum != found,
            None => level >= FeatureLevel::SAFEGUARDS,
        };
        is_in_doubt.then_some(found)
    }

    fn is_at_deadlines(&self) -> bool {
        self.deadlines > 0 && self.first_sums.is_some()
    }

    fn end_tree(&mut self) {
        self.trees = &self.trees[1..];
        if let (true, Some(sums)) = (self.is_at_deadlines(), &mut self.first_sums) {
            sums.hashes = sums.hashes.wrapping_add(self.sums.hashes);
            return;
        }
        self.is_torn = self.sums.item_bytes != self.paged.item_bytes
            || *self.first_sums.get_or_insert(self.sums) != self.sums;
        if self.is_at_deadlines() {
            self.trees = &[deadlines::TREE];
        }
    }

    fn begin_tree(&mut self) {
        (self.passed, self.sums) = (None, Sums::default());
        let items = match self.is_at_deadlines() {
            true => 2 * self.deadlines,
            false => self.paged.items,
        };
        self.unvisited.extend(self.trees.first().map(|it| Expected {
            page: it.root,
            level: None,
            items,
            begins_at: None,
        }));
    }

    /// Visits one page, and returns the work that this took.
    pub fn step(&mut self, log: &Log, slot: Slot) -> usize {
        let Some(expected) = self.unvisited.pop() else {
            self.end_tree();
            self.begin_tree();
            return 0;
        };
        let (pages, number) = (self.paged.pages, expected.page);
        let read = |key: &[u8]| {
            let entry = log
                .get_current(slot, key)
                .filter(|it| it.kind == Kind::Page);
            entry.map_or(&[][..], |it| it.value)
        };
        let bytes = read(&pages.page_key(slot, number));
        let own_tally = pages.tallies.get(number);
        let tally = || own_tally.unwrap_or_else(|| read(&pages.tally_key(slot, number)));
        let is_branch = bytes.first().is_some_and(|&level| level > 0);
        self.has_met_scar |= log.scars(slot).is_some()
            && (log.is_lost(slot, &pages.page_key(slot, number))
                || is_branch
                    && own_tally.is_none()
                    && log.is_lost(slot, &pages.tally_key(slot, number)));
        // A number that the header has yet to give out would be given to a second page.
        let fits = number < pages.next
            && self.visited.insert(number)
            && (expected.level).is_none_or(|level| bytes.first() == Some(&level))
            && (expected.begins_at).is_none_or(|it| self.pass((it.0, &it.1), false));
        self.is_torn = !fits
            || !match bytes {
                [] => false,
                [0, items @ ..] => self.visit_leaf(number, items, expected.items),
                _ => Branch::decode(bytes, tally())
                    .is_ok_and(|branch| self.visit_branch(branch, expected.items)),
            };
        bytes.len() * PAGE_BYTE_WORK
    }

    fn visit_branch(&mut self, branch: Branch, items: u64) -> bool {
        let children = branch.children();
        let counts = children.iter().map(|child| child.count);
        let is_sorted = self.trees[0].order != Order::Position;
        for (index, child) in children.iter().enumerate().rev() {
            let SortKey { head, rest } = child.boundary;
            self.unvisited.push(Expected {
                page: child.page,
                level: Some(branch.level - 1),
                items: child.count,
                begins_at: (is_sorted && index > 0).then(|| (head, rest.to_vec())),
            });
        }
        counts.fold(0, u64::saturating_add) == items
    }

    fn visit_leaf(&mut self, page: u64, bytes: &[u8], items: u64) -> bool {
        let order = self.trees[0].order;
        let (mut count, mut ends) = (0, None);
        for item in Item::decode_all(bytes) {
            let key = order.key(item);
            let (lowest, highest) = ends.unwrap_or((key, key));
            (count, ends) = (count + 1, Some((lowest.min(key), highest.max(key))));
            if (self.last_id).is_some_and(|last| StreamId::decode(item.name) > last) {
                return false;
            }
        }
        self.sums.item_bytes += bytes.len() as u64;
        self.sums.hashes = (self.sums.hashes).wrapping_add(self.trees[0].sum_of_leaf(page, bytes));
        let Some((lowest, highest)) = ends.filter(|_| count == items) else {
            return false;
        };
        order == Order::Position
            || self.pass((lowest.head, lowest.rest), false)
                && self.pass((highest.head, highest.rest), true)
    }

    /// Whether this may come next in the tree's order. Nothing may be equal to a leaf's last key.
    fn pass(&mut self, (head, rest): (u64, &[u8]), ends_leaf: bool) -> bool {
        let new = (head, rest.to_vec());
        let is_in_order = match &self.passed {
            None => true,
            Some((old, true)) => *old < new,
            Some((old, false)) => *old <= new,
        };
        self.passed = Some((new, ends_leaf));
        is_in_order
    }
}
