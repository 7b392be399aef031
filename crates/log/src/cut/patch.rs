//! Makes one state of a slot from its copy and its later changes.

use super::{Cut, each_entry};
use crate::{FarTies, SlotScars, decision_key, hidden_tag};
use scatterback_format::entry::{Encoded, Entry, Kind};
use scatterback_format::intent::Intent;
use scatterback_probes::Mutant;
use scatterback_protocol::Seq;
use scatterback_protocol::losses::Losses;
use scatterback_protocol::message::decode;
use scatterback_protocol::trade::TradeId;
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

    /// Takes all of the copy, and gives each key and page of the cut once. Of a refused key, it gives the name.
    /// It also gives the slot's scars, and leaves out the pages that they cover.
    pub fn apply<'e>(
        &'e mut self,
        copy: &'e [u8],
    ) -> impl Iterator<Item = Result<Entry<'e>, &'e [u8]>> {
        let may_decide =
            |it: &Encoded| matches!(it.kind(), Kind::Decision | Kind::Promise | Kind::Lost);
        for entry in each_entry(copy).filter(may_decide) {
            self.kept
                .entry(entry.key().into())
                .or_insert_with(|| entry.bytes().into());
        }
        let (this, mut scars) = (&*self, SlotScars::default());
        let is_unchanged = |it: &Encoded| !this.kept.contains_key(it.key());
        let stored_scars = each_entry(copy).filter(|it| it.kind() == Kind::Scar);
        (stored_scars.filter(is_unchanged)).for_each(|it| scars.add(&it.decode()));
        let unchanged = each_entry(copy).filter(is_unchanged);
        let all = unchanged.chain(this.kept.values().flat_map(|it| each_entry(it)));
        all.filter_map(move |stored| {
            let it = this.current(stored.decode());
            let is_lost =
                this.is_lost(stored.decode(), &scars) && !Mutant::SnapshotIgnoresScars.is_on();
            let is_unknown = it.kind == Kind::Lost || is_lost && stored.kind() == Kind::Intent;
            let is_clients =
                it.kind.is_key() || is_unknown && !it.key.starts_with(&hidden_tag(it.slot));
            match it.kind == Kind::Scar || is_shown(&it, &this.cut.losses) && !is_lost {
                true => Some(Ok(it)),
                false => is_clients.then_some(Err(it.key)),
            }
        })
    }

    /// Whether a scar covers the entry, or nothing says whether its intent counts (rule: scars-refuse-what-is-lost).
    fn is_lost(&self, entry: Entry, scars: &SlotScars) -> bool {
        scars.cover(entry.slot, entry.key, Some(entry.seq))
            || Intent::of(&entry).is_some_and(|intent| {
                let key = decision_key(entry.slot, intent.commit);
                let decision = self.kept.get(&key[..]).and_then(|it| each_entry(it).next());
                scars.cover(entry.slot, &key, decision.map(Encoded::seq))
                    || decision.is_some_and(|it| self.may_lack_verdict(it.decode()))
            })
    }

    /// The slot's master may have yet to hear that its promise's verdict is lost.
    fn may_lack_verdict(&self, decision: Entry) -> bool {
        let losses = &self.cut.losses;
        let is_struck =
            |it: TradeId| losses.have_wounded(it) || losses.has_struck(it.home, it.losses);
        match decision.kind {
            Kind::Promise if self.cut.counted.contains(decision.value) => false,
            Kind::Promise => decode(decision.value).is_ok_and(is_struck),
            kind => kind == Kind::Lost,
        }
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
    use crate::Cutter;
    use scatterback_format::entry::{Ties, Write};
    use scatterback_protocol::losses::{LOST_END, Wound};
    use scatterback_protocol::message::encode;
    use scatterback_protocol::trail::Changes;
    use scatterback_protocol::{AssignmentId, LogId, Slot, SlotRange};
    use std::num::NonZeroU32;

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

    /// What a cut has of a trade that has changed one key and made another, with this in its decision's place.
    fn traded(cut: &Cut, decision: Kind, trade: TradeId) -> Vec<String> {
        let (slot, mut copy) = (Slot::at(0), Vec::new());
        let mut add = |kind, key: &[u8], value: &[u8]| {
            let write = Write {
                kind,
                value,
                ..Write::tombstone(key)
            };
            let start = copy.len();
            copy.resize(start + write.encoded_bytes(), 0);
            write.encode(slot, AssignmentId(1), Seq(9), true, &mut copy[start..]);
        };
        for (key, kind) in [(&b"changed"[..], Kind::String), (b"made", Kind::Tombstone)] {
            let before = Write {
                kind,
                ..Write::tombstone(key)
            };
            let after = Write {
                kind: Kind::String,
                value: b"=new",
                ..before
            };
            add(Kind::Intent, key, &Intent::encode(5, [before, after]));
        }
        add(decision, &decision_key(slot, 5), &encode(&trade));
        let mut patch = cut.patch(slot);
        Vec::from_iter(patch.apply(&copy).map(|it| match it {
            Ok(it) => format!("{}{}", it.key.escape_ascii(), it.value.escape_ascii()),
            Err(key) => format!("no {}", key.escape_ascii()),
        }))
    }

    #[test]
    fn a_cut_leaves_out_the_keys_of_a_trade_whose_verdict_may_be_lost() {
        let (home, refused) = (Slot::at(0), ["no changed", "no made"]);
        let trade = TradeId {
            began_ms: 1,
            log: LogId(1),
            number: 1,
            home,
            losses: 0,
            wounds: None,
        };
        assert_eq!(traded(&Cut::default(), Kind::Promise, trade), ["changed"]);
        assert_eq!(traded(&Cut::default(), Kind::Lost, trade), refused);

        let wound = Wound {
            log: LogId(1),
            parts: vec![LOST_END],
            slots: vec![SlotRange::ALL],
            until_ms: 2,
        };
        let mut cutter = Cutter::new(vec![home]);
        cutter.hear(
            &Changes {
                wounds: vec![wound],
                ..Changes::default()
            },
            |_, _| (),
        );
        let mut cut = Cut {
            losses: cutter.losses,
            ..Cut::default()
        };
        assert_eq!(traded(&cut, Kind::Promise, trade), refused);
        let later = TradeId {
            wounds: NonZeroU32::new(1),
            ..trade
        };
        assert_eq!(traded(&cut, Kind::Promise, later), ["changed"]);
        cut.counted.insert(encode(&trade).into());
        assert_eq!(
            traded(&cut, Kind::Promise, trade),
            ["changed=new", "made=new"]
        );
    }
}
