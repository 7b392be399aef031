//! What a key remembers of the transactions that wrote it (rule: no-torn-transactions).
//!
//! A record is whole only where it was appended. Moves and the cleaner copy its entries one by one,
//! and later writes replace some of them. So each key that is written together with others names
//! those, its *partners*, and a value that is made from it goes on naming them. Only the check
//! after an accepted loss looks at the partners.
//!
//! A deleted key cannot be withheld, so its tombstone's list serves to withhold the partners that have
//! gone back. That list is the tombstone's value.
//!
//! Ties to other slots are [`FarTies`]. After those, a list is a run of ties. A partner's key is given by how it differs from the entry's own:
//!
//! ```text
//! | flags and length | same at the start | same at the end | after: 7 bytes or 0 | the middle |
//!
//! flags: bit 7 "it was deleted", bit 6 "has `after`", which is otherwise the last tie's
//! ```

use crate::collection::header::{Header, Shape};
use crate::types::Type;
use crate::view::{LOOKUP_WORK, STEP_WORK, check_work};
use bumpalo::Bump;
use bumpalo::collections::Vec as ArenaVec;
use scatterback_log::{Entry, FarTies, Gap, Kind, Log, Ties, Write, WriteList, hidden_tag};
use scatterback_protocol::{Seq, Slot};

/// This bounds what ties cost in memory.
const LIST_BYTES_MAX: usize = 128;
/// No list could name so many partners.
const PARTNERS_MAX: usize = LIST_BYTES_MAX / 3;
const WAS_DELETED: u8 = 1 << 7;
const HAS_AFTER: u8 = 1 << 6;
const MIDDLE_BYTES_MAX: u8 = HAS_AFTER - 1;
const SEQ_BYTES: usize = 7;
/// Half of all numbers are kept for writes, however many losses there are.
const ERAS_MAX: u64 = 512;
/// The value of the tombstone of a torn collection, which no client has asked to delete.
pub(crate) const REMOVED_AS_TORN: &[u8] = b"torn";

/// Whether the keys that a request writes must survive a loss together.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Togetherness<'a> {
    Needed,
    /// Its commands only travel together, and none has written two keys. The current one has
    /// written this.
    Unneeded(Option<&'a [u8]>),
}

/// A key that a request has read, or has copied a value to, and the ties of that value.
#[derive(Clone, Copy)]
pub(crate) struct Inherited<'v> {
    pub by: &'v [u8],
    /// The key whose entry had them.
    pub from: &'v [u8],
    pub ties: Ties<'v>,
}

#[derive(Clone, Copy)]
struct Tie<'v> {
    /// The partner's key is these parts joined.
    key: [&'v [u8]; 3],
    /// The partner's write had a higher number than this.
    after: Seq,
    was_deleted: bool,
}

/// Lets the key `to` inherit whatever `from` does.
pub(crate) fn pass<'v>(inherited: &mut ArenaVec<Inherited<'v>>, from: &[u8], to: &'v [u8]) {
    // A search through so many for each key could take too long.
    if inherited.len() > PARTNERS_MAX {
        let (by, from, ties) = (to, to, Ties::Unlisted);
        return inherited.push(Inherited { by, from, ties });
    }
    for at in 0..inherited.len() {
        let it = inherited[at];
        let is_passed = |old: &Inherited| (old.by, old.from) == (to, it.from);
        if it.by == from && !inherited.iter().any(is_passed) {
            inherited.push(Inherited { by: to, ..it });
        }
    }
}

/// Gives the writes of one request their ties. If it `may_tie`, the keys that it writes together
/// become each other's partners. All of them will be numbered above `after`. If the log is given, ties
/// within the slot never make the record too large for it. Returns the work that this took.
pub(crate) fn tie<'a>(
    writes: &mut [Write<'a>],
    inherited: &mut ArenaVec<Inherited>,
    may_tie: bool,
    place: (Option<&Log>, Slot, Seq),
    arena: &'a Bump,
) -> usize {
    let far_of = |it: &Inherited| FarTies::split(it.ties).0;
    let Some(all) = inherited.iter().filter_map(far_of).reduce(FarTies::union) else {
        return tie_near(writes, inherited, may_tie, place, arena);
    };
    // Among so many, `pass` has not looked for a value's origin.
    let is_unknown = |it: &Inherited| inherited.len() > PARTNERS_MAX && it.ties == Ties::Unlisted;
    let far = (inherited.iter())
        .filter_map(|it| Some((it.by, far_of(it).or(is_unknown(it).then_some(all))?)));
    let mut far = ArenaVec::from_iter_in(far, inherited.bump());
    far.sort_unstable_by_key(|it| it.0);
    let work = tie_near(writes, inherited, may_tie, place, arena);
    for write in writes.iter_mut().filter(|it| it.kind.is_key()) {
        let own = far[far.partition_point(|it| it.0 < write.key)..].iter();
        if let Some(own) = own
            .take_while(|it| it.0 == write.key)
            .map(|it| it.1)
            .reduce(FarTies::union)
        {
            write.ties = joined(Some(own), FarTies::split(write.ties).1, arena);
        }
    }
    work + far.len() * STEP_WORK
}

/// Makes the keys that a trade writes in one slot each other's partners, just before they are appended or staged.
pub fn tie_share(share: WriteList, is_whole: bool, log: &Log, slot: Slot) -> WriteList {
    let visible = || {
        share
            .iter()
            .filter(|it| !it.key.starts_with(&hidden_tag(slot)))
    };
    if is_whole && visible().nth(1).is_none() {
        return share;
    }
    let (arena, mut writes) = (Bump::new(), Vec::from_iter(share.iter()));
    // Tidying may yet write an intent's old value with a number that would pass for this trade's.
    if is_whole && !visible().any(|it| log.is_intent(slot, it.key)) {
        let inherited = visible().map(|it| Inherited {
            by: it.key,
            from: it.key,
            ties: it.ties,
        });
        let mut inherited = ArenaVec::from_iter_in(inherited, &arena);
        tie(
            &mut writes,
            &mut inherited,
            true,
            (Some(log), slot, log.last_seq()),
            &arena,
        );
    } else {
        (writes.iter_mut().filter(|it| it.kind.is_key()))
            .for_each(|it| it.ties = unlisted(it.ties, &arena));
    }
    writes.into_iter().collect()
}

/// Only the ties within the slot become unlisted.
pub(crate) fn unlisted<'a>(ties: Ties, arena: &'a Bump) -> Ties<'a> {
    joined(FarTies::split(ties).0, Ties::Unlisted, arena)
}

pub(crate) fn joined<'a>(far: Option<FarTies>, near: Ties<'a>, arena: &'a Bump) -> Ties<'a> {
    far.map_or(near, |it| {
        Ties::Listed(ArenaVec::from_iter_in(it.encode(near), arena).into_bump_slice())
    })
}

fn tie_near<'a>(
    writes: &mut [Write<'a>],
    inherited: &mut ArenaVec<Inherited>,
    may_tie: bool,
    (log, slot, after): (Option<&Log>, Slot, Seq),
    arena: &'a Bump,
) -> usize {
    let is_visible = |write: &Write| !write.key.starts_with(&hidden_tag(slot));
    let is_transaction = may_tie && writes.iter().filter(|it| is_visible(it)).nth(1).is_some();
    if !is_transaction && inherited.is_empty() {
        return 0;
    }
    // Only its sum could show that a collection has an older page.
    let needs_pages = is_transaction && writes.iter().any(|it| lacks_sum(it.kind, it.value));
    let is_partner =
        |it: &&Write| is_transaction && is_visible(it) || needs_pages && it.kind == Kind::Page;
    let partners = writes.iter().filter(is_partner).map(|write| Tie {
        key: [write.key, &[], &[]],
        after,
        was_deleted: write.kind == Kind::Tombstone,
    });
    let partners = ArenaVec::from_iter_in(partners.take(PARTNERS_MAX + 1), arena);
    let compared: usize = inherited.iter().map(|it| it.by.len()).sum();
    let mut work = compared / 4 * inherited.len().max(1).ilog2() as usize;
    inherited.sort_unstable_by_key(|it| (it.by, it.from, it.ties != Ties::Unlisted));
    inherited.dedup_by_key(|it| (it.by, it.from));
    for write in writes.iter_mut().filter(|it| it.kind.is_key()) {
        let first = inherited.partition_point(|it| it.by < write.key);
        let count = inherited[first..].partition_point(|it| it.by == write.key);
        write.ties = match (&partners[..], &inherited[first..first + count]) {
            ([], []) => Ties::None,
            (
                [],
                [
                    Inherited {
                        from,
                        ties: Ties::Listed(list),
                        ..
                    },
                ],
            ) if *from == write.key => Ties::Listed(arena.alloc_slice_copy(list)),
            (partners, inherited) => list(write.key, partners, inherited, arena, &mut work),
        };
    }
    if let Some(log) = log
        && !log.has_room_for_record(slot, writes.iter().map(Write::encoded_bytes).sum())
        && !keeps_its_size(writes, log, slot)
    {
        for write in writes.iter_mut().filter(|it| it.ties != Ties::None) {
            write.ties = Ties::Unlisted;
        }
    }
    if is_transaction && partners.len() <= PARTNERS_MAX {
        let mut bytes: usize = writes.iter().map(Write::encoded_bytes).sum();
        for write in (writes.iter_mut()).filter(|it| it.kind == Kind::Tombstone && is_visible(it)) {
            if let Ties::Listed(list) = list(write.key, &partners, &[], arena, &mut work)
                && log.is_none_or(|log| log.has_room_for_record(slot, bytes + list.len()))
                // That leaves out tombstones, which a takeover counts as staying.
                && log.is_none_or(|log| log.has_room_beside_replays(bytes + list.len()))
            {
                (write.value, bytes) = (list, bytes + list.len());
            }
        }
    }
    work
}

/// Whether this is a tombstone that lists its partners.
pub(crate) fn is_tied_tombstone(entry: &Entry) -> bool {
    entry.kind == Kind::Tombstone && !entry.value.is_empty() && entry.value != REMOVED_AS_TORN
}

/// Whether an accepted loss may have torn it, and that is yet to be checked (rule: no-torn-collections).
/// No source has an entry above `final_above`.
pub fn awaits_check(entry: &Entry, log: &Log, final_above: Option<Seq>) -> bool {
    let may_be_outdated = || Some(entry.seq) <= final_above && log.outdated.may_include(entry);
    let may_be_torn = matches!(entry.kind, Kind::Root | Kind::Intent)
        || entry.ties != Ties::None
        || is_tied_tombstone(entry);
    log.gap(entry.slot) == Some(Gap::Accepted) && (may_be_torn || may_be_outdated())
}

/// The partners of a tied tombstone that are there, and may be older than it. Adds what this costs to `work`.
pub(crate) fn partners_behind<'l>(
    tombstone: Entry,
    log: &'l Log,
    began: Seq,
    work: &mut usize,
) -> Vec<Entry<'l>> {
    let behind = |tie: Tie| {
        let partner = log.get(tombstone.slot, &tie.key.concat());
        *work += LOOKUP_WORK + partner.as_ref().map_or(0, check_work);
        let is_served = |it: &Entry| it.kind.is_key() && it.ties != Ties::Broken;
        partner.filter(|it| is_served(it) && !tie.is_followed_by(it.seq, began))
    };
    let ties = decode(tombstone.key, Ties::Listed(tombstone.value));
    ties.into_iter().flatten().filter_map(behind).collect()
}

/// Whether this is the header of a collection that became large below feature level 4.
pub(crate) fn lacks_sum(kind: Kind, value: &[u8]) -> bool {
    let header = Type::of(kind, value).and_then(|of| Header::decode(of, kind, value));
    header.is_some_and(|it| matches!(it.shape, Shape::Paged(paged) if paged.pages.sum.is_none()))
}

/// Whether the record would fit a segment, and no list is longer than the one that it replaces.
fn keeps_its_size(writes: &[Write], log: &Log, slot: Slot) -> bool {
    let is_no_longer = |write: &Write| {
        let old = log.get(slot, write.key);
        old.is_some_and(|old| write.ties.encoded_bytes() <= old.ties.encoded_bytes())
    };
    let mut listed = writes.iter().filter(|it| it.ties.encoded_bytes() > 0);
    writes.iter().map(Write::encoded_bytes).sum::<usize>() <= log.record_bytes_max()
        && listed.all(is_no_longer)
}

/// The ties of the key `own`. Of two ties to one partner, the first is kept, which is the newer.
fn list<'a>(
    own: &[u8],
    partners: &[Tie],
    inherited: &[Inherited],
    arena: &'a Bump,
    work: &mut usize,
) -> Ties<'a> {
    if partners.len() > PARTNERS_MAX || inherited.len() > PARTNERS_MAX {
        return Ties::Unlisted;
    }
    let mut older = Vec::new();
    for it in inherited {
        let Some(ties) = decode(it.from, it.ties) else {
            return Ties::Unlisted;
        };
        older.extend(ties);
    }
    // The partners all differ, and are in order already.
    if !older.is_empty() {
        older.splice(0..0, partners.iter().copied());
        older.sort_by_key(|tie| std::cmp::Reverse(tie.after));
    }
    let (mut out, mut length, mut last_after) = ([0; LIST_BYTES_MAX], 0, None);
    let (mut joined, mut named) = (Vec::new(), Vec::with_capacity(older.len()));
    for tie in if older.is_empty() { partners } else { &older } {
        if tie.key_bytes() > 2 * usize::from(u8::MAX) + usize::from(MIDDLE_BYTES_MAX) {
            return Ties::Unlisted;
        }
        *work += STEP_WORK / 2 + 2 * tie.key_bytes();
        let key = match tie.key {
            [whole, [], []] => whole,
            parts => {
                joined.clear();
                joined.reserve(tie.key_bytes());
                parts.iter().for_each(|part| joined.extend_from_slice(part));
                &joined
            }
        };
        let start = same_bytes(own.iter(), key.iter());
        let rest = &key[usize::from(start)..];
        let end = same_bytes(own.iter().rev(), rest.iter().rev());
        let middle = &rest[..rest.len() - usize::from(end)];
        let is_same = |(old_ends, at): &([u8; 2], std::ops::Range<usize>)| {
            *old_ends == [start, end] && out[at.clone()] == *middle
        };
        if usize::from(start) == own.len().min(u8::MAX.into()) && key == own
            || named.iter().any(is_same)
        {
            continue;
        }
        let has_after = last_after.replace(tie.after) != Some(tie.after);
        let middle_at = length + 3 + usize::from(has_after) * SEQ_BYTES;
        if middle.len() > usize::from(MIDDLE_BYTES_MAX) || middle_at + middle.len() > out.len() {
            return Ties::Unlisted;
        }
        let flags = (u8::from(tie.was_deleted) * WAS_DELETED) | (u8::from(has_after) * HAS_AFTER);
        out[length..][..3].copy_from_slice(&[flags | middle.len() as u8, start, end]);
        if has_after {
            out[length + 3..middle_at].copy_from_slice(&tie.after.0.to_le_bytes()[..SEQ_BYTES]);
        }
        length = middle_at + middle.len();
        out[middle_at..length].copy_from_slice(middle);
        named.extend((!older.is_empty()).then_some(([start, end], middle_at..length)));
    }
    match length {
        0 => Ties::None,
        _ => Ties::Listed(arena.alloc_slice_copy(&out[..length])),
    }
}

fn same_bytes<'v>(one: impl Iterator<Item = &'v u8>, other: impl Iterator<Item = &'v u8>) -> u8 {
    let pairs = one.zip(other).take(u8::MAX.into());
    pairs.take_while(|(one, other)| one == other).count() as u8
}

/// The ties of the key `own`, unless they are not known.
fn decode<'v>(own: &'v [u8], ties: Ties<'v>) -> Option<Vec<Tie<'v>>> {
    let mut list = match FarTies::split(ties).1 {
        Ties::None => &[],
        Ties::Listed(list) => list,
        Ties::Unlisted | Ties::Broken => return None,
    };
    let (mut all, mut after) = (Vec::new(), [0; 8]);
    while !list.is_empty() {
        let &[flags, start, end] = list.split_off(..3)?.first_chunk()?;
        if flags & HAS_AFTER != 0 {
            after[..SEQ_BYTES].copy_from_slice(list.split_off(..SEQ_BYTES)?);
        }
        let middle = list.split_off(..usize::from(flags & MIDDLE_BYTES_MAX))?;
        let end = &own[own.len().checked_sub(end.into())?..];
        all.push(Tie {
            key: [own.get(..usize::from(start))?, middle, end],
            after: Seq(u64::from_le_bytes(after)),
            was_deleted: flags & WAS_DELETED != 0,
        });
    }
    Some(all)
}

/// Gives later writes a later era than this number's. They may be made from values that a loss has
/// set back, so at the next loss they must not vouch for a transaction from before this one.
pub(crate) fn end_era(log: &mut Log, seq: Seq) {
    if seq.era() < ERAS_MAX {
        log.skip_past(Seq::first_of_era(seq.era() + 1));
    }
}

/// Whether every write that the entry is tied to is shown to have survived, or to have been
/// replaced. A partner whose tombstone has been dropped cannot be told from a lost one. No write
/// above `began` is made from an older value. Adds what this costs to `work`.
pub(crate) fn are_whole(entry: Entry, log: &Log, began: Seq, work: &mut usize) -> bool {
    let has_survived = |tie: &Tie| {
        let key = tie.key.concat();
        let partner = log.get(entry.slot, &key);
        *work += LOOKUP_WORK + partner.as_ref().map_or(0, check_work);
        // A page that is gone is for its collection's check to judge.
        let may_be_gone = tie.was_deleted || key.starts_with(&hidden_tag(entry.slot));
        let follows = |seq: Seq| tie.is_followed_by(seq, began);
        match partner {
            None => may_be_gone,
            Some(it) if it.kind != Kind::Tombstone => follows(it.seq),
            Some(it) => may_be_gone || follows(it.seq) && it.value != REMOVED_AS_TORN,
        }
    };
    decode(entry.key, entry.ties).is_some_and(|ties| ties.iter().all(has_survived))
}

impl Tie<'_> {
    /// Whether a partner with this number has the tied write, or has replaced it.
    fn is_followed_by(&self, seq: Seq, began: Seq) -> bool {
        // No loss ends the last era, so a number of that era may be from after one.
        let is_of_same_era = seq.era() == self.after.era() && seq.era() < ERAS_MAX;
        seq > self.after && (is_of_same_era || seq > began)
    }

    fn key_bytes(&self) -> usize {
        self.key.iter().map(|part| part.len()).sum()
    }
}
