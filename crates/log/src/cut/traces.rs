//! Where the promises, verdicts and decisions of recent trades are in their logs.

use crate::hidden_tag;
use scatterback_format::entry::{Encoded, Kind};
use scatterback_probes::Mutant;
use scatterback_protocol::message::decode;
use scatterback_protocol::trade::TradeId;
use scatterback_protocol::trail::CopiedAt;
use scatterback_protocol::{AssignmentId, Seq, Slot};
use std::collections::{BTreeMap, BTreeSet};

/// The ids of trades, as they are stored.
pub(super) type Counted = BTreeSet<Vec<u8>>;

/// A hidden key, under one slot epoch.
type Place = (Slot, AssignmentId, Vec<u8>);

#[derive(Default)]
pub(super) struct Traces {
    all: BTreeMap<Place, Trace>,
    /// Those that were deleted in this round, and in the two before it. All that has led to a deletion is within
    /// the next round, and a cut is at least one round behind the last.
    deleted: [Vec<Place>; 3],
}

/// One slot's part in one trade.
#[derive(Default)]
struct Trace {
    /// The trade, and where its writes to this slot end.
    written: Option<(Vec<u8>, Seq)>,
    /// From here on, the slot's requests take those writes to count.
    shown: Option<Seq>,
}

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
        let (trade, shown) = match entry.kind() {
            Kind::Promise => (Some(entry.decode().value), None),
            Kind::Decision => (None, Some(seq)),
            Kind::Verdict => (Some(name), Some(seq)),
            Kind::Tombstone if self.all.contains_key(&place) => return self.deleted[0].push(place),
            _ => return,
        };
        let trace = self.all.entry(place).or_default();
        trace.written = trace.written.take().or(trade.map(|it| (it.into(), seq)));
        trace.shown = trace.shown.or(shown);
    }

    pub fn end_round(&mut self) {
        self.deleted.rotate_right(1);
        (self.deleted[0].drain(..)).for_each(|it| drop(self.all.remove(&it)));
    }

    /// The slots that decide the recent trades which have written before these ends.
    pub fn homes(&self, ends: &BTreeMap<Slot, (CopiedAt, Seq)>) -> impl Iterator<Item = Slot> {
        self.all.iter().filter_map(|((slot, epoch, _), trace)| {
            let ((at, end), (trade, written)) = ends.get(slot).zip(trace.written.as_ref())?;
            let trade: TradeId = decode(trade).ok()?;
            (at.epoch == *epoch && written <= end).then_some(trade.home)
        })
    }

    /// Moves the slots' ends on, until each trade that any slot shows is written in all. Returns those trades.
    pub fn complete(&self, ends: &mut BTreeMap<Slot, (CopiedAt, Seq)>) -> Counted {
        let (mut counted, mut has_grown) = (Counted::new(), !Mutant::CutIgnoresTrades.is_on());
        while std::mem::take(&mut has_grown) {
            for ((slot, epoch, _), trace) in &self.all {
                let end = ends.get_mut(slot).filter(|it| it.0.epoch == *epoch);
                let (Some((_, end)), Some((trade, written))) = (end, &trace.written) else {
                    continue;
                };
                has_grown |=
                    trace.shown.is_some_and(|it| it <= *end) && counted.insert(trade.clone());
                if *end < *written && counted.contains(trade) {
                    (*end, has_grown) = (*written, true);
                }
            }
        }
        counted
    }
}
