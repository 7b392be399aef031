//! Where the promises, verdicts and decisions of recent trades are in their logs.

use crate::hidden_tag;
use scatterback_format::entry::{Encoded, Kind};
use scatterback_protocol::message::decode;
use scatterback_protocol::trade::TradeId;
use scatterback_protocol::trail::CopiedAt;
use scatterback_protocol::{AssignmentId, Seq, Slot};
use std::collections::BTreeMap;

/// A hidden key, under one slot epoch.
type Place = (Slot, AssignmentId, Vec<u8>);

#[derive(Default)]
pub(super) struct Traces {
    all: BTreeMap<Place, Trace>,
    /// Those that were deleted in this round, and in the two before it. All that has led to a deletion is within
    /// the next round, and a cut is at least one round behind the last.
    deleted: [Vec<Place>; 3],
}

/// One slot's part in one trade: the trade, and where its writes to this slot end. A decision does not show those.
type Trace = Option<(Vec<u8>, Seq)>;

impl Traces {
    /// Entries may come in any order, and more than once.
    pub fn note(&mut self, entry: Encoded) {
        let Some([_, name @ ..]) = entry.key().strip_prefix(&hidden_tag(entry.slot())) else {
            return;
        };
        let (place, seq) = (
            (entry.slot(), entry.assignment(), entry.key().into()),
            entry.seq(),
        );
        let trade = match entry.kind() {
            Kind::Promise => Some(entry.decode().value),
            Kind::Decision => None,
            Kind::Verdict => Some(name),
            Kind::Tombstone if self.all.contains_key(&place) => return self.deleted[0].push(place),
            _ => return,
        };
        let trace = self.all.entry(place).or_default();
        *trace = trace.take().or(trade.map(|it| (it.into(), seq)));
    }

    pub fn end_round(&mut self) {
        self.deleted.rotate_right(1);
        (self.deleted[0].drain(..)).for_each(|it| drop(self.all.remove(&it)));
    }

    /// The slots that decide the recent trades which have written before these ends.
    pub fn homes(&self, ends: &BTreeMap<Slot, (CopiedAt, Seq)>) -> impl Iterator<Item = Slot> {
        self.all.iter().filter_map(|((slot, epoch, _), trace)| {
            let ((at, end), (trade, written)) = ends.get(slot).zip(trace.as_ref())?;
            let trade: TradeId = decode(trade).ok()?;
            (at.epoch == *epoch && written <= end).then_some(trade.home)
        })
    }
}
