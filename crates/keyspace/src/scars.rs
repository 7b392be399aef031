//! Which keys of a slot an accepted loss has left refused, and ending that (rule: scars-refuse-what-is-lost).
//!
//! A key is refused if a scar covers it, or if it is withheld for its ties. A large collection is
//! refused page by page, so only a walk through its trees shows whether any of it is.

use crate::check::{Checked, Found, Repair, Walk, rewrite};
use crate::collection::deadlines;
use crate::collection::header::{Header, Shape};
use crate::outcome::{CORRUPT, LOST, Outcome};
use crate::pages::{Page, Pages};
use crate::types::Type;
use crate::view::{LOOKUP_WORK, View, check_work};
use scatterback_log::{Entry, FarTies, Kind, Log, Ties, Write, decision_key, hidden_tag};
use scatterback_protocol::{FeatureLevel, Seq, Slot, SlotRange};

const ENTRIES_PER_STEP: usize = 64;

/// Refuses the request if nothing says whether this key exists.
pub fn require_known<'a>(keys: &mut View<'a, '_>, key: &'a [u8]) -> Outcome {
    match keys.get_even_if_torn(key)? {
        Some(it) if it.kind == Kind::Lost => Err(LOST),
        _ => Ok(()),
    }
}

/// Whether a request that reads all of this key would get `-TORN`.
pub fn is_refused<'a>(keys: &mut View<'a, '_>, key: &'a [u8]) -> Outcome<bool> {
    let mut read = || {
        let root = keys.get(key)?.filter(|it| it.kind == Kind::Root);
        let is_wounded = keys.losses().wounds_of(keys.slot(), 0).next().is_some();
        let Some(root) = root.filter(|_| is_wounded || keys.is_across()) else {
            return Ok(());
        };
        let of = Type::of(root.kind, root.bytes).ok_or(CORRUPT)?;
        let header = Header::decode(of, root.kind, root.bytes).ok_or(CORRUPT)?;
        let Shape::Paged(paged) = header.shape else {
            return Err(CORRUPT);
        };
        let deadlines = (header.deadlines.count() > 0).then_some(&deadlines::TREE);
        keys.gather(of.trees().iter().chain(deadlines), |keys, tree| {
            require_pages(keys, paged.pages, tree.root, u8::MAX)
        })
    };
    match read() {
        Err(stop) if stop.is_torn() => Ok(true),
        outcome => outcome.map(|()| false),
    }
}

fn require_pages(keys: &mut View, pages: Pages, number: u64, level_above: u8) -> Outcome {
    if level_above == 1 && keys.is_surely_sound(&pages.page_key(keys.slot(), number))? {
        return Ok(());
    }
    match pages.read(keys, number, true)? {
        Page::Leaf(_) => Ok(()),
        Page::Branch(branch) if branch.level < level_above => keys
            .gather(0..branch.len(), |keys, child| {
                require_pages(keys, pages, branch.page(child), branch.level)
            }),
        Page::Branch(_) => Err(CORRUPT),
    }
}

/// Whether this entry of a client's key is refused, or is a large collection of which some page may be.
pub fn is_suspect(entry: &Entry, log: &Log) -> bool {
    let bound = log.scars(entry.slot).map(|it| it.bound());
    let may_be_covered = || id_of(entry).is_some_and(|id| Some(Seq(id)) < bound);
    let may_be_made =
        || !entry.key.starts_with(&hidden_tag(entry.slot)) && log.is_intent(entry.slot, entry.key);
    FarTies::are_broken(entry.ties, log.losses())
        || bound.is_some()
            && (entry.kind.is_key() || may_be_made())
            && log.is_lost(entry.slot, entry.key)
        || may_be_covered()
}

fn id_of(entry: &Entry) -> Option<u64> {
    let id = (entry.value.first_chunk()).filter(|_| entry.kind == Kind::Root)?;
    Some(u64::from_le_bytes(*id))
}

/// The key of the entry that also shows whether the slot's scars may have been ended.
pub fn dedup_watermark_key(slot: Slot) -> Vec<u8> {
    [&hidden_tag(slot)[..], b"h"].concat()
}

/// What becomes of the keys that are still refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Remedy {
    /// They are served as they are. A large collection whose pages do not fit together is deleted.
    ServeOlder,
    /// They are deleted.
    Delete,
}

/// Ends the refusals in one slot, a little at a time. Its scars go last, so it can be given up and
/// begun again at any step. Meanwhile it holds the slot, so that its older collections do not change.
pub struct Ending {
    slot: Slot,
    remedy: Remedy,
    /// None if the slot had no scars.
    hold: Option<Seq>,
    stage: Stage,
    /// Where this stage's search goes on, unless it has ended.
    cursor: Option<u32>,
    /// The keys that it has found, and has yet to deal with. The next is last.
    found: Vec<Found>,
    walk: Option<Walk>,
    /// Collections that have an older page. As in a [`crate::check::LossCheck`], they get their sums later.
    gone_back: Vec<Found>,
    /// The older collections, any of which may have lost its key.
    collections: Vec<u64>,
    last_write: Seq,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Collections,
    Keys,
}

/// What an [`Ending`] has done to a client's key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// It is served from now on, or once the scars have gone.
    Served,
    /// It is deleted.
    Deleted,
}

/// The log cannot take a write now, or a request is using the key.
struct Busy;

impl Ending {
    /// All of the slot must be in memory.
    pub fn new(log: &mut Log, slot: Slot, remedy: Remedy, wall_ms: u64) -> Ending {
        let hold = log.scars(slot).is_some().then(|| log.reserve_numbers(1));
        hold.inspect(|&id| log.hold_scars(slot, id, wall_ms));
        Ending {
            slot,
            remedy,
            hold,
            stage: Stage::Collections,
            cursor: hold.map(|_| 0),
            found: Vec::new(),
            walk: None,
            gone_back: Vec::new(),
            collections: Vec::new(),
            last_write: Seq(0),
        }
    }

    /// Whether it may go on, with this remedy. If so, its hold is renewed.
    pub fn resume(&self, log: &mut Log, remedy: Remedy, wall_ms: u64) -> bool {
        let has_scars = log.scars(self.slot).is_some();
        let may_go_on = (self.remedy, self.hold, self.hold.is_some())
            == (remedy, log.hold_on_scars(self.slot), has_scars);
        (self.hold.filter(|_| may_go_on)).inspect(|&id| log.hold_scars(self.slot, id, wall_ms));
        may_go_on
    }

    /// Goes on until `work_left`, in bytes copied, is used up, and `tell`s what becomes of each key.
    pub fn advance(
        &mut self,
        log: &mut Log,
        work_left: &mut usize,
        mut tell: impl FnMut(Fate, &[u8]),
    ) -> Checked {
        let (first, last) = (self.slot, self.slot);
        // The outcome of a trade would change a collection under the walk. The hold keeps new ones out.
        let is_open = |(slot, id)| !log.is_lost(slot, &decision_key(slot, id));
        if self.hold.is_some() && log.promises(SlotRange { first, last }).any(is_open) {
            return Checked::Waiting;
        }
        while *work_left > 0 {
            let mut work = LOOKUP_WORK;
            let step = match (self.found.is_empty(), self.cursor, self.stage) {
                (false, _, Stage::Collections) => self.check_collection(log, &mut work, &mut tell),
                (false, _, Stage::Keys) => self.settle_key(log, &mut work, &mut tell),
                (true, Some(cursor), _) => {
                    work += self.search(log, cursor);
                    Ok(())
                }
                (true, None, Stage::Collections) => {
                    (self.stage, self.cursor) = (Stage::Keys, Some(0));
                    self.found.append(&mut self.gone_back);
                    Ok(())
                }
                // A read may go back past the writes that are not saved.
                (true, None, Stage::Keys) if !log.is_saved(self.last_write) => Err(Busy),
                (true, None, Stage::Keys) if log.scars(self.slot).is_some() => self.drop_scar(log),
                (true, None, Stage::Keys) => return Checked::All,
            };
            if step.is_err() {
                return Checked::Waiting;
            }
            *work_left = work_left.saturating_sub(work);
        }
        Checked::Partly
    }

    fn search(&mut self, log: &Log, from: u32) -> usize {
        let (slot, mut work) = (self.slot, 0);
        self.cursor = log.scan(slot, from, ENTRIES_PER_STEP, |stored| {
            work += 2 * LOOKUP_WORK + 2 * check_work(&stored);
            let entry = log.get_current(slot, stored.key).unwrap_or(stored);
            let is_wanted = match (self.stage, entry.kind) {
                (Stage::Collections, kind) => kind == Kind::Root && is_suspect(&entry, log),
                (Stage::Keys, Kind::Anchor) => {
                    let id = entry.key.last_chunk().filter(|_| self.hold.is_some());
                    self.collections.extend(id.copied().map(u64::from_le_bytes));
                    false
                }
                (Stage::Keys, Kind::Receipts) => log.is_lost(slot, entry.key),
                (Stage::Keys, _) if log.scars(slot).is_some_and(|it| it.has(entry.key)) => false,
                (Stage::Keys, _) => is_suspect(&entry, log),
            };
            (self.found).extend(is_wanted.then(|| Found::of(&entry)));
        });
        work
    }

    /// Takes one step through the last collection that was found, or at its end deals with it.
    fn check_collection(
        &mut self,
        log: &mut Log,
        work: &mut usize,
        tell: &mut impl FnMut(Fate, &[u8]),
    ) -> Result<(), Busy> {
        let found = self.found.last().expect("there is one");
        let Some(root) = found.entry(log) else {
            (self.walk, _) = (None, self.found.pop());
            return Ok(());
        };
        let is_lost = log.is_lost(self.slot, &found.key);
        if self.walk.is_none() && !(is_lost && self.remedy == Remedy::Delete) {
            self.walk = Walk::new(root);
        }
        if let Some(walk) = self.walk.as_mut().filter(|it| !it.has_ended()) {
            *work += walk.step(log, self.slot);
            return Ok(());
        }
        let is_refused = is_lost || self.walk.as_ref().is_some_and(|it| it.has_met_scar);
        let sound =
            (self.walk.as_ref()).filter(|it| !it.is_torn && self.remedy == Remedy::ServeOlder);
        let pages = sound.or(self.walk.as_ref().filter(|_| !is_refused));
        let repair = Repair::of(log, found, pages.map(|it| it.paged.pages));
        let other_sum = sound.and_then(|it| it.other_sum(FeatureLevel::SAFEGUARDS));
        self.last_write = self
            .last_write
            .max(append(log, self.slot, &repair.writes())?);
        (repair.doomed.as_ref()).inspect(|key| tell(Fate::Deleted, key));
        if is_refused && repair.doomed.as_ref() != Some(&found.key) {
            match other_sum {
                Some(_) => {
                    let mut found = found.clone();
                    found.other_sum = other_sum;
                    self.gone_back.push(found);
                }
                None if !is_lost => tell(Fate::Served, &found.key),
                None => {}
            }
        }
        (self.walk, _) = (None, self.found.pop());
        Ok(())
    }

    fn settle_key(
        &mut self,
        log: &mut Log,
        work: &mut usize,
        tell: &mut impl FnMut(Fate, &[u8]),
    ) -> Result<(), Busy> {
        let (slot, found) = (self.slot, self.found.last().expect("there is one"));
        if let Some(entry) = found.entry(log) {
            let is_hidden = found.key.starts_with(&hidden_tag(slot));
            let is_withheld = FarTies::are_broken(entry.ties, log.losses());
            let must_change = is_withheld || found.other_sum.is_some();
            let is_refused = must_change || log.is_lost(slot, &found.key);
            let can_be_served = entry.kind.is_key() || entry.kind == Kind::Tombstone;
            if is_refused && (self.remedy == Remedy::Delete || !can_be_served) {
                self.last_write = append(log, slot, &[Write::tombstone(&found.key)])?;
                (!is_hidden).then(|| tell(Fate::Deleted, &found.key));
            } else if is_refused {
                if must_change {
                    require_idle(log, slot, &found.key)?;
                    self.last_write = rewrite(log, found, Ties::None, work).ok_or(Busy)?;
                }
                tell(Fate::Served, &found.key);
            }
        }
        self.found.pop();
        Ok(())
    }

    /// The dedup watermark takes over from the scars what they have said of receipts and verdicts. To drop a lost
    /// decision undoes its commit, whose keys have been deleted if they are not to be served.
    fn drop_scar(&mut self, log: &mut Log) -> Result<(), Busy> {
        let (slot, key) = (self.slot, dedup_watermark_key(self.slot));
        let stored = log.get(slot, &key).and_then(|it| it.value.try_into().ok());
        let at_ms = (log.losses().wounded_until_ms(slot)).max(stored.map_or(0, u64::from_le_bytes));
        let watermark = Write {
            kind: Kind::DedupWatermark,
            value: &at_ms.to_le_bytes(),
            ..Write::tombstone(&key)
        };
        let scar = log.scars(slot).and_then(|it| it.keys().next());
        let scar = scar.expect("there is one").to_vec();
        append(log, slot, &[watermark, Write::tombstone(&scar)])?;
        if log.scars(slot).is_none() {
            (log.orphan_candidates()).add_new(slot, std::mem::take(&mut self.collections));
            self.hold = None;
        }
        Ok(())
    }
}

fn append(log: &mut Log, slot: Slot, writes: &[Write]) -> Result<Seq, Busy> {
    if writes.is_empty() {
        return Ok(Seq(0));
    }
    (writes.iter()).try_for_each(|it| require_idle(log, slot, it.key))?;
    log.append_removal(slot, writes).map_err(|_| Busy)
}

/// An intent that a running commit or an open promise has staged may yet replace the refused value.
fn require_idle(log: &Log, slot: Slot, key: &[u8]) -> Result<(), Busy> {
    let is_used = log.locks.is_lent(key) || log.reservations.holder(slot, key).is_some();
    (!is_used && !log.may_yet_change(slot, key))
        .then_some(())
        .ok_or(Busy)
}
