//! What a stand-in master says of its jury and its will, and what its standing heirs are told.

use super::Scenario;
use super::dead_log::{DeadLog, digest_and_head};
use super::network::{Place, addr_of};
use scatterback_protocol::segment::Size;
use scatterback_protocol::will::{Brief, BriefedSegment, ListSum, Page, Standing, Synopsis, Will};
use scatterback_protocol::{COPIES, LogId, NodeId, SegmentId, SlotRange};
use std::cell::OnceCell;

/// All of a master's slots are equally large.
pub fn standing(
    (log, slots): (LogId, SlotRange),
    jurors: Vec<NodeId>,
    (will, synopsis): (&Will, &OnceCell<Synopsis>),
    scenario: &Scenario,
) -> Box<Standing> {
    let size_of = |part: SlotRange| {
        let bytes = scenario.live_bytes / slots.count() as u64 * part.count() as u64;
        let entries = bytes / u64::from(scenario.entry_bytes);
        Size { bytes, entries }
    };
    Box::new(Standing {
        log,
        head: SegmentId(scenario.log_bytes / u64::from(scenario.segment_bytes) + 1),
        jurors,
        will: will.clone(),
        sizes: will.shares.iter().map(|it| size_of(it.slots)).collect(),
        size: size_of(slots),
        synopsis: Some(
            synopsis
                .get_or_init(|| Synopsis::of(&digest_and_head(slots, scenario).0))
                .clone(),
        ),
    })
}

/// The whole list of closed segments, as one page. `holders` has those of each.
pub fn brief(
    (log, contents): (LogId, &DeadLog),
    holders: &[[Place; COPIES]],
    will: &Will,
    heir: LogId,
) -> Brief {
    let closed = &contents.segments[..contents.segments.len() - 1];
    let briefed = |(&info, holders): (_, &[Place; COPIES])| BriefedSegment {
        info,
        holders: holders.map(addr_of).into(),
    };
    let shares = will.shares.iter().filter(|it| it.heir == heir);
    Brief {
        log,
        slots: shares.map(|it| it.slots).collect(),
        sum: ListSum::of(closed),
        segments: closed.iter().zip(holders).map(briefed).collect(),
        page: Some(Page {
            first: SegmentId(0),
            next: None,
        }),
        ..Brief::default()
    }
}
