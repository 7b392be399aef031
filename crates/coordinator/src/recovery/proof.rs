//! Proving where a dead log ends (rule: proof-of-end).
//!
//! A later head counts only once three jurors of this one have given it up, or the min open segment
//! has passed it, which a dead log's does not. So if all but two of its jurors have sealed the log and
//! still stand by a head, every saved write is in that head or in its digest (rule: any-three-jurors).
//! What remains is whether they can be believed.

use super::fence;
use super::replica_map::{Answer, ReplicaMap};
use crate::store::LogRecord;
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::segment::{
    Custody, DurableMark, OpenHead, ReadOnly, Replica, ReplicaState, SegmentInfo, Spare,
};
use scatterback_protocol::{Addr, COPIES, LogId, NodeId, SegmentId, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// An end that holds every saved write. There may be several: they differ only in unsaved ones.
pub struct Proven {
    /// None if the log is empty.
    pub head: Option<SegmentInfo>,
    pub backups: Vec<NodeId>,
    pub lease: Duration,
    /// When the master's last lease runs out.
    pub fence: Time,
}

/// Whether an end may rest on the disks of backups that have all restarted. If those disks have
/// gone back a moment, they look exactly as they would after a power cut at that moment.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Restarted {
    Doubted,
    /// Only a replica that its backup has proven to be whole is believed.
    IfWhole,
    Believed,
    /// An operator has vouched for the disks, which stands in for one backup that stays away.
    Confirmed,
}

/// Returns an end of the log, if the backups' answers so far prove one.
pub fn prove(
    replica_map: &ReplicaMap,
    record: &LogRecord,
    restarted: Restarted,
    now: Time,
) -> Option<Proven> {
    // The record comes first: the head that it names has three replicas already.
    let recorded = record
        .read_only
        .as_ref()
        .and_then(|read_only| by_record(replica_map, read_only, record, now));
    recorded.or_else(|| by_open_heads(replica_map, record, restarted).next())
}

/// Checks an end that open heads have proven, by other means than those that found it.
fn check(proven: &Proven, replica_map: &ReplicaMap, record: &LogRecord) {
    if Mutant::is_any_on() {
        return;
    }
    let head = proven.head.expect("an open head has been found");
    assert!(
        head.id >= record.min_open_segment,
        "no end is below the min open segment"
    );
    let mut open = open_replicas(replica_map, head.id);
    assert!(
        open.any(|(_, it, _)| it == head),
        "a sealed backup has the end open"
    );
    assert!(
        open_replicas(replica_map, head.id).any(|(it, ..)| it.lease_until <= proven.fence),
        "the wait outlasts the last lease of some backup of the end"
    );
}

/// For when the newest end cannot be copied. A master that was being cut off may have opened its
/// last head only on nodes that are cut off with it.
pub fn with_most_copies(
    replica_map: &ReplicaMap,
    record: &LogRecord,
    restarted: Restarted,
    newest: Proven,
) -> Proven {
    let copies = |proven: &Proven| {
        proven.head.map_or(COPIES, |head| {
            replica_map
                .holders(head)
                .filter(|(_, it)| it.has_digest)
                .count()
        })
    };
    by_open_heads(replica_map, record, restarted).fold(newest, |best, next| {
        if copies(&next) > copies(&best) {
            next
        } else {
            best
        }
    })
}

/// Only the min open segment ever passes a head that takes no writes, so nothing was saved after
/// the one before it.
fn by_record(
    replica_map: &ReplicaMap,
    read_only: &ReadOnly,
    record: &LogRecord,
    now: Time,
) -> Option<Proven> {
    let (lease, last_writable) = (read_only.lease, read_only.last_writable);
    let is_fenced = fence::is_fenced(replica_map, read_only, record);
    let is_held = |head| {
        replica_map
            .holders(head)
            .any(|(_, replica)| replica.has_digest)
    };
    (is_fenced && last_writable.is_none_or(is_held)).then(|| {
        Mark::EndBeforeReadOnlyHead.hit();
        Proven {
            head: last_writable,
            backups: Vec::new(),
            lease,
            fence: now + lease,
        }
    })
}

/// The ends that open heads prove, the newest first.
fn by_open_heads(
    replica_map: &ReplicaMap,
    record: &LogRecord,
    restarted: Restarted,
) -> impl Iterator<Item = Proven> {
    let min_open_segment = if Mutant::IgnoreMinOpenSegment.is_on() {
        SegmentId(0)
    } else {
        record.min_open_segment
    };
    let replicas = replica_map
        .replicas()
        .take_while(move |(_, replica)| replica.segment.id >= min_open_segment);
    let is_believed = restarted >= Restarted::Believed || Mutant::SkipConfirmation.is_on();
    let ends = replicas.filter_map(move |(_, replica)| match &replica.state {
        ReplicaState::Open(terms) => {
            by_unbroken_replica(replica_map, replica.segment.id, terms, restarted).or_else(|| {
                let (id, durable_mark) = (replica.segment.id, record.durable_mark);
                is_believed
                    .then(|| by_all_backups(replica_map, (id, terms), durable_mark, restarted))?
            })
        }
        ReplicaState::Closed if Mutant::ClosedHeadIsEnd.is_on() => {
            best_guess(replica_map, SegmentId(u64::MAX), Time(0), Duration::ZERO)
        }
        _ => None,
    });
    ends.inspect(|proven| check(proven, replica_map, record))
}

/// The most that can be had, for an operator who accepts that it may not be all.
pub fn best_guess(
    replica_map: &ReplicaMap,
    newest: SegmentId,
    now: Time,
    lease: Duration,
) -> Option<Proven> {
    let mut replicas = replica_map.replicas().map(|(_, it)| it);
    let found = replicas.find(|it| it.has_digest && it.segment.id <= newest)?;
    // A copy that was made later has no digest, but may have more of the records.
    let files = replica_map.replicas_of(found.segment.id).map(|(_, it)| it);
    let head = (files.max_by_key(|it| (it.segment.length, it.has_digest))?).segment;
    Some(Proven {
        head: Some(head),
        backups: Vec::new(),
        lease,
        fence: now + lease,
    })
}

/// The first of these segments that is a head whose last records were lost with the power. A guess
/// had better end there than go on without all of that head, even if none of its records is left:
/// later digests may lack the entries that those replaced (rule: synced-before-freed).
pub fn cut_short(replica_map: &ReplicaMap, segments: &[SegmentInfo]) -> Option<SegmentId> {
    let lost_its_end = |replica: &Replica| match &replica.state {
        ReplicaState::Open(head) => head.custody == Custody::Rebooted,
        state => *state == ReplicaState::Copy && replica.has_digest && replica.segment.length > 0,
    };
    let is_cut_short = |segment: &&SegmentInfo| {
        let replicas = replica_map.replicas_of(segment.id).map(|(_, it)| it);
        let short = replicas.filter(|it| lost_its_end(it));
        replica_map.holders(**segment).next().is_none() && short.count() >= 2
    };
    segments.iter().filter(is_cut_short).map(|it| it.id).min()
}

/// The backups of which it is not yet known whether their replicas begin with these shorter ones.
pub fn prefix_questions(replica_map: &ReplicaMap, record: &LogRecord) -> Vec<(Addr, SegmentInfo)> {
    let replicas = replica_map
        .replicas()
        .take_while(|(_, it)| it.segment.id >= record.min_open_segment);
    let mut questions = Vec::new();
    for (answer, long) in replicas.filter(|(_, it)| matches!(it.state, ReplicaState::Open(_))) {
        let others = open_replicas(replica_map, long.segment.id).map(|(_, it, _)| it);
        let unchecked = others.filter(|&it| agrees((answer, long.segment), it).is_none());
        questions.extend(unchecked.map(|short| (answer.addr, short)));
    }
    questions
}

/// A backup that has run without a break holds all that it ever confirmed, and so does one that has
/// proven its replica whole. So each of them holds every saved write. The shortest is taken because
/// the others have it too, and nothing need be copied.
fn by_unbroken_replica(
    replica_map: &ReplicaMap,
    id: SegmentId,
    terms: &OpenHead,
    restarted: Restarted,
) -> Option<Proven> {
    let unbroken = || unbroken_replicas(replica_map, (id, terms), restarted);
    let (_, head) = unbroken().min_by_key(|(_, segment)| segment.length)?;
    let spares = terms.spares.iter();
    let spares = spares.filter_map(|&it| vote(replica_map, it, (id, terms), restarted));
    let backups = unbroken().map(|(answer, _)| answer.lease_until);
    let mut leases = Vec::from_iter(backups.chain(spares));
    leases.sort_unstable();
    // A lease needs three jurors, so it has ended once the grants of all but two have
    // (rule: wait-out-the-lease).
    let others = usize::from(Mutant::ProofLacksOneJuror.is_on());
    let fence = *leases.get(terms.spares.len().saturating_sub(others))?;
    if unbroken().count() <= terms.spares.len() {
        Mark::EndProvenWithSpares.hit();
    }
    Some(Proven {
        head: Some(head),
        backups: terms.backups.clone(),
        lease: terms.lease,
        fence: match Mutant::WaitForEarliestGrant.is_on() {
            true => leases[0],
            false => fence,
        },
    })
}

fn unbroken_replicas<'a>(
    replica_map: &'a ReplicaMap,
    (id, terms): (SegmentId, &'a OpenHead),
    restarted: Restarted,
) -> impl Iterator<Item = (&'a Answer, SegmentInfo)> {
    open_replicas(replica_map, id).filter_map(move |(answer, segment, head)| {
        // A head that takes no writes has nothing to lose, and only the min open segment ever passes
        // it. But beside a copy of its file, the backup may still be granting leases.
        let any_will_do = terms.backups.len() < COPIES && has_stayed(replica_map, answer, id);
        let is_unbroken = head.custody == Custody::Unbroken
            || head.is_whole && restarted >= Restarted::IfWhole
            || any_will_do
            || Mutant::TrustRestartedReplica.is_on();
        // A disk that was copied to another node must not vote twice.
        let is_juror = terms.spares.is_empty() || terms.backups.contains(&answer.node);
        (is_unbroken && is_juror).then_some((answer, segment))
    })
}

/// If this spare is sure never to have been told of a later head, when its last lease ends.
fn vote(
    replica_map: &ReplicaMap,
    spare: Spare,
    (id, terms): (SegmentId, &OpenHead),
    restarted: Restarted,
) -> Option<Time> {
    let answer = replica_map.answer(spare.node)?;
    let mut seats = answer.seats.iter();
    let seat = seats.find(|it| it.incarnation == spare.incarnation);
    if seat.is_some_and(|it| it.open_head > id) && !Mutant::ToldSpareVotes.is_on() {
        return None;
    }
    if answer.incarnation == spare.incarnation || Mutant::RestartedSpareVotes.is_on() {
        return Some(answer.lease_until);
    }
    // It may have granted a lease until its incarnation ended.
    (seat.is_some() && restarted >= Restarted::IfWhole).then_some(answer.came + terms.lease)
}

/// Whether no juror is silent that could show that the log went on from this head. Three have that
/// on their disks, so an operator who vouches for the disks can stand in for two.
fn has_jury_answered(replica_map: &ReplicaMap, terms: &OpenHead, restarted: Restarted) -> bool {
    let silent = jurors(terms).filter(|&it| !replica_map.has_answered(it));
    let silent = silent.count();
    silent == 0 || restarted == Restarted::Confirmed && silent < COPIES
}

/// Whether the disks leave it open that a later head than this one has saved a write.
fn may_have_gone_on(
    replica_map: &ReplicaMap,
    (id, terms): (SegmentId, &OpenHead),
    restarted: Restarted,
) -> bool {
    // A spare's disk shows only a later head, which may have been left while it was empty. The
    // jurors of that one then know more.
    let has_spares = !terms.spares.is_empty();
    let mut replicas = (replica_map.replicas()).take_while(|(_, it)| it.segment.id >= id);
    replicas.any(|(_, Replica { segment, state, .. })| match state {
        ReplicaState::Closed => segment.id == id || segment.length > 0 || has_spares,
        ReplicaState::Open(_) if segment.id > id && segment.length > 0 => true,
        ReplicaState::Open(later)
            if segment.id > id
                && has_spares
                && may_only_look_empty(replica_map, id, (segment.id, later)) =>
        {
            true
        }
        ReplicaState::Open(head) => {
            (segment.id == id || has_spares && head.backups.len() == COPIES)
                && !has_jury_answered(replica_map, head, restarted)
        }
        ReplicaState::Copy | ReplicaState::Damaged => false,
    })
}

/// Whether the power may have taken the saved records of a head that came after head `id`. It has not if one
/// of that head's backups never got it, as it shows by having kept its power since it opened head `id`, or its
/// process since it opened any earlier head.
/// An old disk looks the same, but lacks the note for head `id` if the backup has gone on to close that.
fn may_only_look_empty(
    replica_map: &ReplicaMap,
    id: SegmentId,
    (later, terms): (SegmentId, &OpenHead),
) -> bool {
    let never_got_it = replica_map.replicas().filter(|(answer, replica)| {
        let has_kept_power = |head: &OpenHead| match head.custody {
            Custody::Unbroken => replica.segment.id < later,
            Custody::Restarted => replica.segment.id == id && (head.is_whole || answer.lacks_notes),
            Custody::Rebooted => false,
        };
        matches!(&replica.state, ReplicaState::Open(head) if has_kept_power(head))
            && terms.backups.contains(&answer.node)
            && (replica_map.replicas_of(later)).all(|(holder, _)| holder.node != answer.node)
    });
    open_replicas(replica_map, later).all(|(.., it)| it.custody == Custody::Rebooted)
        && never_got_it.count() == 0
        && !(later.0 == id.0 + 1 && is_dead_end(replica_map, (later, terms)))
}

/// Whether neither this head nor any later one has counted, whatever the disks have lost. All but two of its
/// jurors have run since before it began, and have no file of it or of a later one. So one of its backups never
/// got it, and no three jurors have given it up (rule: any-three-jurors).
fn is_dead_end(replica_map: &ReplicaMap, (id, terms): (SegmentId, &OpenHead)) -> bool {
    let is_sure = |juror: &&Answer| {
        let mut files = (replica_map.replicas()).take_while(|(_, it)| it.segment.id >= id);
        let has_run = (juror.process_since).is_some_and(|it| began_before(replica_map, it, id));
        (has_run || Mutant::RebootedBackupTestifies.is_on())
            && files.all(|(holder, _)| holder.node != juror.node)
    };
    let answers = jurors(terms).filter_map(|it| replica_map.answer(it));
    terms.backups.len() == COPIES && answers.filter(is_sure).count() > terms.spares.len()
}

/// Whether this incarnation is known to be older than this head. Incarnations are numbered in the order in
/// which they begin, whichever their nodes.
fn began_before(replica_map: &ReplicaMap, incarnation: LogId, id: SegmentId) -> bool {
    let names_a_later_one = |(_, replica): (&Answer, &Replica)| match &replica.state {
        ReplicaState::Open(head) if replica.segment.id <= id => {
            head.spares.iter().any(|it| incarnation <= it.incarnation)
        }
        _ => false,
    };
    incarnation <= replica_map.log() || replica_map.replicas().any(names_a_later_one)
}

/// Whether some juror would show it if a later head had counted, however many disks are empty or damaged.
///
/// Three jurors give a head up, so one of them is among any all but two. A backup shows that by its close,
/// but a spare only by a later head, which may have been left while it was empty. So a spare speaks for
/// this head only if the same can be said of the first later head that it has.
fn would_be_remembered(
    replica_map: &ReplicaMap,
    (id, terms): (SegmentId, &OpenHead),
    restarted: Restarted,
) -> bool {
    let mut may_have_helped = BTreeMap::new();
    let later = (replica_map.replicas()).take_while(|(_, it)| it.segment.id > id);
    let later = Vec::from_iter(later.filter(|(_, it)| it.may_have_been_head()));
    for files in later.chunk_by(|(_, one), (_, other)| one.segment.id == other.segment.id) {
        let mut open = open_replicas(replica_map, files[0].1.segment.id);
        let is_last = open.next().is_some_and(|(_, head, terms)| {
            // Only the min open segment ever passes a head that takes no writes.
            terms.backups.len() < COPIES
                || jury_remembers(replica_map, (head.id, terms), &may_have_helped, restarted)
                || Mutant::EmptyHeadIsPassedOver.is_on()
        });
        may_have_helped.extend(files.iter().map(|(answer, _)| (answer.node, !is_last)));
    }
    jury_remembers(replica_map, (id, terms), &may_have_helped, restarted)
}

/// Whether all but two jurors show that they have not helped any head past this one. `may_have_helped` says
/// that of each node that has a later head.
fn jury_remembers(
    replica_map: &ReplicaMap,
    (id, terms): (SegmentId, &OpenHead),
    may_have_helped: &BTreeMap<NodeId, bool>,
    restarted: Restarted,
) -> bool {
    let is_sure = |node: NodeId| {
        let mut open = open_replicas(replica_map, id);
        open.any(|(answer, _, head)| answer.node == node && head.custody != Custody::Rebooted)
            || never_got(replica_map, node, id)
    };
    let remembers = |spare: &&Spare| {
        let since = replica_map.answer(spare.node).and_then(in_use_since);
        since.is_some_and(|it| it <= spare.incarnation || Mutant::EmptySpareVotes.is_on())
            && may_have_helped.get(&spare.node) != Some(&true)
            // A spare that is sure needs no disk.
            || vote(replica_map, **spare, (id, terms), restarted).is_some()
    };
    let backups = terms.backups.iter().filter(|&&it| is_sure(it)).count();
    backups + terms.spares.iter().filter(remembers).count() > terms.spares.len()
}

/// Whether this node has been on its machine and in its folder since before this head (rule: copies-are-not-originals).
fn has_stayed(replica_map: &ReplicaMap, answer: &Answer, id: SegmentId) -> bool {
    answer.has_stayed_since(|it| began_before(replica_map, it, id))
}

/// The incarnation from which on its node has used this disk and no other.
fn in_use_since(answer: &Answer) -> Option<LogId> {
    (answer.disk_since).map(|first| answer.returned_as().map_or(first, |it| it.max(first)))
}

/// Whether this backup has no file that may have been this head, on a disk that it has used since before that.
fn never_got(replica_map: &ReplicaMap, node: NodeId, id: SegmentId) -> bool {
    let Some(since) = replica_map.answer(node).and_then(in_use_since) else {
        return false;
    };
    let dates_the_disk = |(answer, replica): (&Answer, &Replica)| {
        matches!(&replica.state, ReplicaState::Open(head) if head.custody != Custody::Rebooted)
            && answer.node == node
            && answer.returned_as().is_none()
            && replica.segment.id <= id
    };
    (replica_map.replicas()).all(|(it, file)| it.node != node || !file.may_stand_for_head(id))
        && (began_before(replica_map, since, id) || replica_map.replicas().any(dates_the_disk))
}

/// A restarted juror may have an old disk, and so may a second. A third would then show it, and if
/// that is harmed too, the durable mark does.
fn by_all_backups(
    replica_map: &ReplicaMap,
    (id, terms): (SegmentId, &OpenHead),
    durable_mark: DurableMark,
    restarted: Restarted,
) -> Option<Proven> {
    if may_have_gone_on(replica_map, (id, terms), restarted)
        || !would_be_remembered(replica_map, (id, terms), restarted)
    {
        return None;
    }
    let unbroken = unbroken_replicas(replica_map, (id, terms), restarted).map(|(_, it)| it);
    let head = (unbroken.min_by_key(|it| it.length))
        .or_else(|| longest_restarted(replica_map, (id, terms), restarted))?;
    if DurableMark::from(head) < durable_mark && !Mutant::IgnoreDurableMark.is_on() {
        return None;
    }
    Mark::EndProvenAfterRestart.hit();
    let backups = terms
        .backups
        .iter()
        .filter_map(|&it| replica_map.answer(it));
    let spares = (terms.spares.iter()).filter_map(|it| replica_map.answer(it.node));
    let leases = spares.map(|it| it.came + terms.lease);
    let leases = leases.chain(last_lease_after(replica_map, id));
    Some(Proven {
        head: Some(head),
        backups: terms.backups.clone(),
        lease: terms.lease,
        fence: backups.map(|it| it.lease_until).chain(leases).max()?,
    })
}

/// A later head may have counted while it was empty, and the master's lease then comes from its jurors.
fn last_lease_after(replica_map: &ReplicaMap, id: SegmentId) -> Option<Time> {
    let later = (replica_map.replicas()).take_while(|(_, it)| it.segment.id > id);
    let leases = later.filter_map(|(_, replica)| match &replica.state {
        ReplicaState::Open(head) => {
            let answers = jurors(head).filter_map(|it| replica_map.answer(it));
            answers.map(|it| it.came + head.lease).max()
        }
        _ => None,
    });
    leases.max()
}

fn jurors(terms: &OpenHead) -> impl Iterator<Item = NodeId> {
    let spares = terms.spares.iter().map(|it| it.node);
    terms.backups.iter().copied().chain(spares)
}

fn longest_restarted(
    replica_map: &ReplicaMap,
    (id, terms): (SegmentId, &OpenHead),
    restarted: Restarted,
) -> Option<SegmentInfo> {
    // Only an operator can say that the backups whose files these are have ended.
    let may_fence = |answer: &Answer| {
        terms.backups.len() == COPIES
            || restarted == Restarted::Confirmed
            || has_stayed(replica_map, answer, id)
    };
    let believed = || {
        open_replicas(replica_map, id).filter(|(answer, _, head)| {
            head.custody != Custody::Rebooted
                && terms.backups.contains(&answer.node)
                && may_fence(answer)
        })
    };
    if believed().count() < 2 {
        return None;
    }
    let head = longest(believed().map(|(_, segment, _)| segment).collect())?;
    corroborated(
        head,
        believed().map(|(answer, it, _)| (answer, it)).collect(),
    )
}

/// Equally long replicas differ only if a disk has put sound entries in the wrong place. Most of
/// them must then agree.
fn longest(mut replicas: Vec<SegmentInfo>) -> Option<SegmentInfo> {
    let length = replicas.iter().map(|replica| replica.length).max()?;
    replicas.retain(|replica| replica.length == length);
    let has_majority = |one: &&SegmentInfo| {
        let alike = replicas.iter().filter(|it| it.checksum == one.checksum);
        alike.count() * 2 > replicas.len()
    };
    replicas.iter().find(has_majority).copied()
}

/// A disk that misplaces sound entries can also make its replica the longest. So that one must
/// begin with the bytes of the next. If it differs from both others and they agree, it is outvoted.
fn corroborated(longest: SegmentInfo, mut all: Vec<(&Answer, SegmentInfo)>) -> Option<SegmentInfo> {
    all.sort_by_key(|(_, it)| (*it != longest, std::cmp::Reverse(it.length)));
    match all[..] {
        [first, (_, second), ..] if agrees(first, second)? => Some(first.1),
        [first, second, (_, third)] if !agrees(first, third)? && agrees(second, third)? => {
            Some(second.1)
        }
        _ => None,
    }
}

/// Whether a backup's replica begins with the bytes of another. None until that is checked.
fn agrees((answer, own): (&Answer, SegmentInfo), other: SegmentInfo) -> Option<bool> {
    match other.length {
        0 => Some(true),
        length if length >= own.length => Some(own == other),
        _ => answer.begins_with(other),
    }
}

fn open_replicas(
    replica_map: &ReplicaMap,
    id: SegmentId,
) -> impl Iterator<Item = (&Answer, SegmentInfo, &OpenHead)> {
    replica_map
        .replicas_of(id)
        .filter_map(|(answer, replica)| match &replica.state {
            ReplicaState::Open(head) => Some((answer, replica.segment, head)),
            _ => None,
        })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{self, Driver, healthy};
    use crate::view::View;
    use scatterback_protocol::segment::{Inventory, Seat};
    use scatterback_protocol::{ClusterId, LogId};

    /// What one of the three backups of head 5 says of it.
    #[derive(Clone, Copy, Debug)]
    enum Says {
        Open(Custody, u32),
        Closed(u32),
        HasNothing,
        Silent,
    }

    fn inventory(log: LogId, node: u32) -> Inventory {
        Inventory {
            log,
            backup: NodeId(node),
            incarnation: LogId(node.into()),
            stamp: 1,
            sealed: Some(Duration::ZERO),
            since_lease: Duration::ZERO,
            last_word: None,
            seats: Vec::new(),
            disk_since: None,
            lacks_notes: None,
            process_since: None,
            lowest: None,
            directories: Vec::new(),
            replicas: Vec::new(),
        }
    }

    /// The length of the end that is proven, given the log's min open segment and how much of the
    /// head its durable mark covers.
    fn proven(backups: [Says; 3], min_open: u32, mark: u32, restarted: Restarted) -> Option<u32> {
        let (store, mut driver) = (testing::store(4), Driver::new());
        let (detector, log, id) = (driver.detector(&store, healthy), LogId(4), SegmentId(5));
        let mut replica_map = ReplicaMap::new(log, driver.now, None);
        for (node, says) in (1..).zip(backups) {
            let open = |custody| OpenHead {
                backups: [1, 2, 3].map(NodeId).into(),
                lease: Duration::ZERO,
                custody,
                is_whole: false,
                spares: Vec::new(),
            };
            let held = match says {
                Says::Open(custody, length) => Some((ReplicaState::Open(open(custody)), length)),
                Says::Closed(length) => Some((ReplicaState::Closed, length)),
                Says::HasNothing => None,
                Says::Silent => continue,
            };
            let replica = |(state, length)| Replica {
                segment: SegmentInfo {
                    id,
                    length,
                    ..SegmentInfo::default()
                },
                state,
                has_digest: true,
                is_replacement: false,
                is_made_as_copy: false,
            };
            let inventory = Inventory {
                replicas: Vec::from_iter(held.map(replica)),
                ..inventory(log, node)
            };
            replica_map.take(inventory, View::new(&store, &detector), &driver.turn());
        }
        let record = LogRecord {
            min_open_segment: SegmentId(min_open.into()),
            durable_mark: DurableMark {
                head: id,
                length: mark,
            },
            ..store.committed().logs[&log].clone()
        };
        // No disk has misplaced anything.
        for (backup, prefix) in prefix_questions(&replica_map, &record) {
            let asked = replica_map.answers().find(|it| it.addr == backup);
            replica_map.prefix_checked(asked.unwrap().incarnation, prefix, true);
        }
        Some(
            prove(&replica_map, &record, restarted, driver.now)?
                .head?
                .length,
        )
    }

    /// Nodes 1 to 3 have head 5. Nodes 3 and 4 have lost their power, and only node 4 has head 6.
    #[test]
    fn a_later_head_that_reached_only_a_rebooted_spare_does_not_hide_the_end() {
        use Custody::{Rebooted, Restarted as Kept};
        for (later_backups, has_note, lacks_notes, is_proven) in [
            ([2, 3, 4], true, false, true),
            ([2, 3, 4], false, true, true),
            ([5, 3, 4], true, false, false),
            ([5, 3, 4], false, true, false),
            // Node 2 has closed head 5, and its disk has then gone back.
            ([2, 3, 4], false, false, false),
        ] {
            let (store, mut driver) = (testing::store(6), Driver::new());
            let (detector, log) = (driver.detector(&store, healthy), LogId(6));
            let mut replica_map = ReplicaMap::new(log, driver.now, None);
            replica_map.take(
                inventory(log, 5),
                View::new(&store, &detector),
                &driver.turn(),
            );
            for (node, custody) in (1..).zip([Kept, Kept, Rebooted, Rebooted]) {
                let (id, backups, spare) = match node {
                    4 => (6, later_backups, 1),
                    _ => (5, [1, 2, 3], 4),
                };
                let replica = Replica {
                    segment: SegmentInfo {
                        id: SegmentId(id),
                        ..SegmentInfo::default()
                    },
                    state: ReplicaState::Open(OpenHead {
                        backups: backups.map(NodeId).into(),
                        lease: Duration::ZERO,
                        custody,
                        is_whole: has_note && node == 2,
                        spares: vec![Spare {
                            node: NodeId(spare),
                            // It has restarted, so it has no vote.
                            incarnation: LogId(99),
                        }],
                    }),
                    has_digest: true,
                    is_replacement: false,
                    is_made_as_copy: false,
                };
                let inventory = Inventory {
                    disk_since: Some(LogId(1)),
                    lacks_notes: Some(lacks_notes),
                    replicas: vec![replica],
                    ..inventory(log, node)
                };
                replica_map.take(inventory, View::new(&store, &detector), &driver.turn());
            }
            let record = LogRecord {
                read_only: None,
                ..store.committed().logs[&log].clone()
            };
            let end = prove(&replica_map, &record, Restarted::Believed, driver.now);
            assert_eq!(
                end.and_then(|it| Some(it.head?.id)),
                is_proven.then_some(SegmentId(5))
            );
        }
    }

    fn empty_head(id: u64, backups: [u32; 3], spares: [u32; 2], lease: Duration) -> Replica {
        let spare = |node: u32| Spare {
            node: NodeId(node),
            incarnation: LogId(node.into()),
        };
        Replica {
            segment: SegmentInfo {
                id: SegmentId(id),
                ..SegmentInfo::default()
            },
            state: ReplicaState::Open(OpenHead {
                backups: backups.map(NodeId).into(),
                lease,
                custody: Custody::Unbroken,
                is_whole: false,
                spares: spares.map(spare).into(),
            }),
            has_digest: true,
            is_replacement: false,
            is_made_as_copy: false,
        }
    }

    /// Nodes 1 to 3 are the backups of head 5, and only the first has kept its disk. Its spares are nodes 4
    /// and 5, and those that are `told` know of head 6. Returns the oldest end, and how long new owners wait.
    fn end_beside(files: &[(u32, Replica)], told: &[u32]) -> Option<(u64, Duration)> {
        let (store, mut driver) = (testing::store(7), Driver::new());
        let (detector, log) = (driver.detector(&store, healthy), LogId(7));
        let mut replica_map = ReplicaMap::new(log, driver.now, None);
        let first = [(1, empty_head(5, [1, 2, 3], [4, 5], Duration::ZERO))];
        for node in 1..=6 {
            let own = first.iter().chain(files).filter(|it| it.0 == node);
            let seat = Seat {
                cluster: ClusterId::UNKNOWN,
                log,
                incarnation: LogId(node.into()),
                open_head: SegmentId(6),
            };
            let inventory = Inventory {
                disk_since: (![2, 3].contains(&node)).then_some(LogId(node.into())),
                replicas: own.map(|it| it.1.clone()).collect(),
                seats: Vec::from_iter(told.contains(&node).then_some(seat)),
                ..inventory(log, node)
            };
            replica_map.take(inventory, View::new(&store, &detector), &driver.turn());
        }
        let record = &LogRecord {
            min_open_segment: SegmentId(5),
            ..store.committed().logs[&log].clone()
        };
        let end = by_open_heads(&replica_map, record, Restarted::Believed).last()?;
        Some((end.head?.id.0, end.fence - driver.now))
    }

    #[test]
    fn a_spare_with_a_torn_head_counts_by_its_seat() {
        let later = empty_head(6, [4, 5, 6], [1, 2], Duration::ZERO);
        let torn = Replica {
            state: ReplicaState::Damaged,
            ..empty_head(7, [4, 5, 6], [1, 2], Duration::ZERO)
        };
        let files = [(4, torn), (5, later)];
        assert_eq!(end_beside(&files, &[5]), Some((5, Duration::ZERO)));
        assert_eq!(end_beside(&files, &[4, 5]), Some((6, Duration::ZERO)));
    }

    #[test]
    fn a_recoverys_own_copy_of_a_later_head_does_not_silence_a_spare() {
        for (is_made_as_copy, end) in [(true, Some(5)), (false, None)] {
            let copy = Replica {
                state: ReplicaState::Copy,
                is_made_as_copy,
                ..empty_head(6, [4, 5, 6], [1, 2], Duration::ZERO)
            };
            assert_eq!(end_beside(&[(4, copy)], &[4]).map(|it| it.0), end);
        }
    }

    #[test]
    fn a_backup_that_has_run_since_an_older_head_shows_that_a_later_one_is_empty() {
        let with = |custody, mut replica: Replica| {
            if let ReplicaState::Open(head) = &mut replica.state {
                head.custody = custody;
            }
            replica
        };
        for (custody, end) in [(Custody::Unbroken, Some(5)), (Custody::Restarted, None)] {
            let later = with(
                Custody::Rebooted,
                empty_head(6, [4, 5, 6], [1, 2], Duration::ZERO),
            );
            let older = with(custody, empty_head(3, [6, 2, 3], [4, 5], Duration::ZERO));
            assert_eq!(
                end_beside(&[(4, later), (6, older)], &[4]).map(|it| it.0),
                end
            );
        }
    }

    #[test]
    fn new_owners_wait_for_the_lease_of_a_later_head_that_is_empty() {
        let lease = Duration::from_millis(250);
        let files = [(4, empty_head(6, [4, 5, 6], [1, 2], lease))];
        assert_eq!(end_beside(&files, &[4]), Some((5, lease)));
    }

    #[test]
    fn which_answers_prove_an_end() {
        use Says::{Closed, HasNothing, Silent};
        let unbroken = |length| Says::Open(Custody::Unbroken, length);
        let restarted = |length| Says::Open(Custody::Restarted, length);
        let rebooted = |length| Says::Open(Custody::Rebooted, length);
        for (backups, expected) in [
            // One backup that has run without a break is enough, and the shortest is taken.
            ([unbroken(90), Silent, Silent], Some(90)),
            ([unbroken(90), unbroken(70), restarted(50)], Some(70)),
            // Otherwise all must answer, two must hold it open, and the longest is taken.
            ([restarted(90), restarted(70), Silent], None),
            ([restarted(90), restarted(70), HasNothing], Some(90)),
            ([restarted(90), HasNothing, HasNothing], None),
            // A head that was not synced proves nothing after a reboot.
            ([restarted(90), rebooted(90), rebooted(90)], None),
            // A close shows that the log may have gone on.
            ([restarted(90), restarted(90), Closed(90)], None),
            ([Closed(90), Closed(90), Closed(90)], None),
        ] {
            assert_eq!(
                proven(backups, 1, 0, Restarted::Believed),
                expected,
                "{backups:?}"
            );
        }
    }

    #[test]
    fn the_stores_record_can_rule_an_end_out() {
        use Restarted::{Believed, Doubted};
        for (custody, min_open, mark, restarted, expected) in [
            (Custody::Unbroken, 5, 0, Doubted, Some(90)),
            (Custody::Unbroken, 6, 0, Believed, None),
            (Custody::Restarted, 5, 90, Believed, Some(90)),
            (Custody::Restarted, 5, 91, Believed, None),
            (Custody::Restarted, 5, 90, Doubted, None),
        ] {
            let end = proven([Says::Open(custody, 90); 3], min_open, mark, restarted);
            assert_eq!(end, expected, "{custody:?}, {min_open}, {mark}");
        }
    }

    fn chosen(replicas: &[(u32, u32)]) -> Option<(u32, u32)> {
        let segment = |&(length, checksum): &(u32, u32)| SegmentInfo {
            length,
            checksum,
            ..SegmentInfo::default()
        };
        longest(replicas.iter().map(segment).collect()).map(|it| (it.length, it.checksum))
    }

    #[test]
    fn a_replica_with_misplaced_entries_is_outvoted() {
        assert_eq!(chosen(&[(90, 1), (90, 1), (90, 7)]), Some((90, 1)));
        assert_eq!(chosen(&[(90, 7), (90, 1), (90, 1)]), Some((90, 1)));
        assert_eq!(chosen(&[(90, 7), (90, 1), (50, 2)]), None);
    }

    #[test]
    fn two_old_replicas_do_not_outvote_a_longer_one() {
        assert_eq!(chosen(&[(50, 2), (90, 1), (50, 2)]), Some((90, 1)));
    }
}
