//! Makes one state of a slot from its copy and its later changes.

use super::{Cut, each_entry};
use crate::{FarTies, decision_key};
use scatterback_format::entry::{Entry, Kind};
use scatterback_format::intent::Intent;
use scatterback_protocol::Seq;
use scatterback_protocol::losses::Losses;
use scatterback_protocol::trail::CopiedAt;
use std::collections::BTreeMap;

/// It takes all of the changes first, and then the copy.
pub struct Patch<'c> {
    /// The changes that count lie between these.
    span: Option<(CopiedAt, Seq)>,
    cut: &'c Cut,
    /// By their keys: the last changes, and the copy's decisions and promises.
    kept: BTreeMap<Vec<u8>, Vec<u8>>,
}

impl Patch<'_> {
    pub(super) fn new(span: Option<(CopiedAt, Seq)>, cut: &Cut) -> Patch<'_> {
        let kept = BTreeMap::new();
        Patch { span, cut, kept }
    }

    /// Takes whole entries, in the order in which they came.
    pub fn add_changes(&mut self, entries: &[u8]) {
        let Some((at, end)) = self.span else { return };
        for entry in each_entry(entries) {
            if entry.assignment() == at.epoch && at.seq < entry.seq() && entry.seq() <= end {
                self.kept.insert(entry.key().into(), entry.bytes().into());
            }
        }
    }

    /// Takes all of the copy, and gives each key and page of the cut once. Of a withheld key, it gives the name.
    pub fn apply<'e>(
        &'e mut self,
        copy: &'e [u8],
    ) -> impl Iterator<Item = Result<Entry<'e>, &'e [u8]>> {
        for entry in
            each_entry(copy).filter(|it| matches!(it.kind(), Kind::Decision | Kind::Promise))
        {
            self.kept
                .entry(entry.key().into())
                .or_insert_with(|| entry.bytes().into());
        }
        let unchanged = each_entry(copy).filter(|it| !self.kept.contains_key(it.key()));
        let all = unchanged.chain(self.kept.values().flat_map(|it| each_entry(it)));
        (all.map(|it| self.current(it.decode()))).filter_map(|it| {
            match is_shown(&it, &self.cut.losses) {
                true => Some(Ok(it)),
                false => it.kind.is_key().then_some(Err(it.key)),
            }
        })
    }

    fn current<'e>(&self, entry: Entry<'e>) -> Entry<'e> {
        let Some(intent) = Intent::of(&entry) else {
            return entry;
        };
        let decision = self.kept.get(&decision_key(entry.slot, intent.commit)[..]);
        let decision = decision.and_then(|it| Some(each_entry(it).next()?.decode()));
        intent.current(decision.is_some_and(|it| match it.kind {
            Kind::Promise => self.cut.counted.contains(it.value),
            kind => kind == Kind::Decision,
        }))
    }
}

/// Whether a snapshot has this entry, which is no intent.
fn is_shown(entry: &Entry, losses: &Losses) -> bool {
    // A restore would serve a withheld key (rule: no-torn-transactions).
    (entry.kind.is_key() || entry.kind == Kind::Page) && !FarTies::are_broken(entry.ties, losses)
}

#[cfg(test)]
mod tests {
    use super::*;
    use scatterback_format::entry::{Ties, Write};
    use scatterback_protocol::{AssignmentId, Slot};

    #[test]
    fn a_cut_names_the_withheld_keys_that_it_leaves_out() {
        let copy = [(b"good", Ties::None), (b"torn", Ties::Broken)].map(|(key, ties)| {
            let write = Write {
                kind: Kind::String,
                ties,
                ..Write::tombstone(key)
            };
            let mut bytes = vec![0; write.encoded_bytes()];
            write.encode(Slot::at(0), AssignmentId(1), Seq(1), true, &mut bytes);
            bytes
        });
        let (cut, copy) = (Cut::default(), copy.concat());
        let mut patch = cut.patch(Slot::at(0));
        let keys = Vec::from_iter(patch.apply(&copy).map(|it| it.map(|it| it.key)));
        assert_eq!(keys, [Ok(&b"good"[..]), Err(&b"torn"[..])]);
    }
}
