//! Telling the standing heirs how the log's list of segments changes. Nothing waits for a brief, and none is sent
//! again: a heir that has missed one asks for the list (rule: a-will-is-a-cache).

use crate::Turn;
use crate::replication::{Replication, Segments};
use scatterback_protocol::message::ToMaster;
use scatterback_protocol::will::{Brief, BriefedSegment, ListSum, Page, Will};
use scatterback_protocol::{Addr, LogId, NodeId, Retry, SegmentId, SlotRange, Time, Timing};
use std::collections::{BTreeMap, BTreeSet};

/// A page lists so many segments. A brief of more changes only says that one was missed.
const SEGMENTS_MAX: usize = 512;

pub struct Briefs {
    log: LogId,
    timing: Timing,
    /// What the heirs were last told.
    number: u64,
    will: Will,
    head: Option<SegmentId>,
    /// The segments that have joined or left the log since, or have other holders.
    changed: BTreeSet<SegmentId>,
    /// A brief without news lets a heir notice that it has missed the last.
    next: Retry,
    /// The heirs that want a page, and its first segment.
    requests: BTreeMap<LogId, (Addr, SegmentId)>,
}

impl Briefs {
    pub fn new(log: LogId, timing: Timing) -> Briefs {
        Briefs {
            log,
            timing,
            number: 0,
            will: Will::default(),
            head: None,
            changed: BTreeSet::new(),
            next: Retry::NEVER,
            requests: BTreeMap::new(),
        }
    }

    pub fn want_list(&mut self, from: Addr, heir: LogId, first: SegmentId) {
        self.requests.insert(heir, (from, first));
    }

    /// A master that `is_busy` collects the news of several heads. Returns when to be called again.
    pub fn poll(
        &mut self,
        will: &Will,
        is_busy: bool,
        replication: &mut Replication,
        turn: &mut Turn,
    ) -> Time {
        let changed = replication.take_changed();
        if !changed.is_empty() && !self.will.shares.is_empty() {
            self.changed.extend(changed);
            self.next.hurry(turn.now + self.timing.brief_repeat().first);
        }
        // The list changes only with the head. New holders can wait.
        let is_urgent = self.head != replication.head_id() && !is_busy || self.will != *will;
        if is_urgent || self.next.is_due(turn.now) {
            if is_urgent || !self.changed.is_empty() {
                self.next = Retry::default();
            }
            self.next.fire(turn.now, self.timing.brief_repeat());
            self.head = replication.head_id();
            self.tell_heirs(will, replication.segments(), turn);
        }
        if let Some((heir, (addr, first))) = self.requests.pop_first() {
            turn.out.send(
                addr,
                ToMaster::Brief(Box::new(self.page(heir, first, replication.segments()))),
            );
        }
        if self.requests.is_empty() {
            self.next.due()
        } else {
            turn.now
        }
    }

    /// A former heir gets a last brief, without slots.
    fn tell_heirs(&mut self, will: &Will, segments: &Segments, turn: &mut Turn) {
        let shares = self.will.shares.iter().chain(&will.shares);
        let heirs: BTreeSet<(NodeId, LogId)> = shares.map(|it| (it.node, it.heir)).collect();
        self.will.clone_from(will);
        if heirs.is_empty() {
            self.next = Retry::NEVER;
            return;
        }
        let mut changed = std::mem::take(&mut self.changed);
        if changed.len() > SEGMENTS_MAX {
            (self.number, changed) = (self.number + 1, BTreeSet::new());
        }
        self.number += 1;
        let mut brief = self.brief(segments);
        for id in changed {
            match segments.get(id) {
                Some(_) => brief
                    .segments
                    .extend(briefed(segments, id).next().filter(|it| it.info.id == id)),
                None => brief.left.push(id),
            }
        }
        for heir in heirs
            .into_iter()
            .filter_map(|(node, log)| turn.map.alive(node, log))
        {
            brief.slots = self.slots_of(heir.log);
            turn.out.send(
                heir.profile.peer_addr,
                ToMaster::Brief(Box::new(brief.clone())),
            );
        }
    }

    fn page(&self, heir: LogId, first: SegmentId, segments: &Segments) -> Brief {
        let (slots, mut rest) = (self.slots_of(heir), briefed(segments, first));
        let listed = rest.by_ref().take(SEGMENTS_MAX).collect();
        let next = rest.next().map(|it| it.info.id);
        Brief {
            slots,
            segments: listed,
            page: Some(Page { first, next }),
            ..self.brief(segments)
        }
    }

    fn brief(&self, segments: &Segments) -> Brief {
        Brief {
            log: self.log,
            number: self.number,
            sum: ListSum::of(segments.listed_from(SegmentId(0)).map(|it| &it.info)),
            ..Brief::default()
        }
    }

    fn slots_of(&self, heir: LogId) -> Vec<SlotRange> {
        let shares = self.will.shares.iter().filter(|it| it.heir == heir);
        shares.map(|it| it.slots).collect()
    }
}

fn briefed(segments: &Segments, first: SegmentId) -> impl Iterator<Item = BriefedSegment> {
    segments.listed_from(first).map(|it| BriefedSegment {
        info: it.info,
        holders: it.holders().iter().map(|it| it.addr).collect(),
    })
}
