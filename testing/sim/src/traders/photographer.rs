//! Takes one snapshot after another with the real [`Cutter`], and adds up the purses in each
//! (rule: snapshots-cut-no-trade, and rule: snapshots-share-an-instant).

use super::Market;
use super::deal::{COUNT, PURSES, key, words};
use super::line::{Asker, Question, Socket};
use crate::clients::Reply;
use crate::dice::Dice;
use crate::world::context::Context;
use scatterback_log::{Cut, Cutter, Instant};
use scatterback_protocol::Slot;
use scatterback_protocol::message::decode;
use scatterback_protocol::trail::{CopiedAt, Still};
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct Photographer {
    snapshot: Option<Snapshot>,
    has_begun_last: bool,
}

struct Snapshot {
    cutter: Cutter,
    /// How many payments had been answered when it began.
    paid_before: i64,
    copies: BTreeMap<Slot, Vec<u8>>,
    changes: BTreeMap<Slot, Vec<u8>>,
    /// The slot that is being copied, and its cursor.
    capture: Option<(Slot, String, Option<CopiedAt>)>,
    /// The last question was for changes.
    is_following: bool,
    /// While it takes an instant: what each slot's owner has said, first once and then again.
    stills: Option<Vec<Still>>,
    /// It is tried at the end of the next round.
    instant: Option<Instant>,
    cut: Option<Cut>,
}

impl Asker for Photographer {
    fn next(&mut self, cx: &mut Context, market: &mut Market) -> Option<Question> {
        if let Some(snapshot) = self.snapshot.take_if(|it| it.cut.is_some()) {
            snapshot.judge(market);
        }
        if self.snapshot.is_none() && std::mem::replace(&mut self.has_begun_last, market.is_closing)
        {
            return None;
        }
        let it = self.snapshot.get_or_insert_with(|| Snapshot {
            cutter: Cutter::new(market.slots.clone()),
            paid_before: market.payments.1,
            copies: BTreeMap::new(),
            changes: BTreeMap::new(),
            capture: None,
            is_following: false,
            stills: None,
            instant: None,
            cut: None,
        });
        let ask = |slot: Slot, rest: String| Question {
            slot,
            commands: vec![words(&format!("CAPTURE {} {rest}", slot.some_key()))],
            socket: Socket::Any,
        };
        if let Some(stills) = &it.stills {
            let (asked, slots) = (stills.len(), &market.slots);
            let ms = if asked < slots.len() {
                cx.rng.u32(..500)
            } else {
                0
            };
            return Some(ask(slots[asked % slots.len()], format!("STILL {ms}")));
        }
        if it.capture.is_none() {
            it.capture = (it.cutter.next_to_copy()).map(|(slot, _)| (slot, "0".into(), None));
        }
        let capture = it.capture.as_ref().filter(|_| !cx.rng.one_in(3));
        it.is_following = capture.is_none();
        let (slot, rest) = match capture {
            Some((slot, cursor, _)) => (*slot, format!("{cursor} RAW")),
            None => {
                let (slot, words) = it.cutter.question();
                (slot, words[..3].join(" ") + " 0 16383")
            }
        };
        Some(ask(slot, rest))
    }

    fn take(&mut self, _: &mut Context, market: &mut Market, reply: Option<Reply>) {
        let (Some(it), Some(reply)) = (&mut self.snapshot, reply) else {
            return;
        };
        if !reply.is_refusal() && it.take(&reply, market).is_none() {
            market.complain(format!("CAPTURE got {reply:?}"));
        }
    }
}

impl Snapshot {
    /// None if the reply makes no sense.
    fn take(&mut self, reply: &Reply, market: &Market) -> Option<()> {
        match (reply, &mut self.capture) {
            (Reply::Bulk(still), _) if self.stills.is_some() => {
                let count = market.slots.len();
                self.stills.as_mut()?.push(decode(still).ok()?);
                if let Some(mut firsts) = self.stills.take_if(|it| it.len() == 2 * count) {
                    let seconds = firsts.split_off(count);
                    firsts.retain(|first| seconds.iter().any(|it| first.has_lasted_until(it)));
                    self.instant = Some(Instant::new(firsts));
                }
            }
            (Reply::Bulk(changes), _) if self.is_following => {
                let keep = |slot, it: &[u8]| self.changes.entry(slot).or_default().extend(it);
                if self.cutter.hear(&decode(changes).ok()?, keep) {
                    self.cut = self.instant.take().and_then(|it| self.cutter.cut_at(&it));
                    self.stills = (self.cutter.copied() == market.slots.len()).then(Vec::new);
                }
            }
            (Reply::Array(parts), Some((slot, cursor, at))) => {
                let [Reply::Bulk(next), _, Reply::Bulk(entries), first @ ..] = &parts[..] else {
                    return None;
                };
                let copy = self.copies.entry(*slot).or_default();
                if let [Reply::Bulk(copied_at)] = first {
                    (*at, *copy) = (decode(copied_at).ok(), Vec::new());
                }
                copy.extend(entries);
                self.cutter.note_entries(entries);
                *cursor = String::from_utf8(next.clone()).ok()?;
                if let Some((slot, _, at)) = self.capture.take_if(|it| it.1 == "0") {
                    self.cutter.note_copied(slot, at?);
                }
            }
            (_, Some((_, cursor, _))) if reply.is_error("NOCAPTURE") => *cursor = "0".into(),
            _ => return None,
        }
        Some(())
    }

    fn judge(self, market: &mut Market) {
        let (cut, mut values) = (self.cut.expect("it has ended"), BTreeMap::new());
        for (slot, copy) in &self.copies {
            let mut patch = cut.patch(*slot);
            self.changes.get(slot).inspect(|it| patch.add_changes(it));
            for entry in patch.apply(copy).flatten() {
                let number = String::from_utf8_lossy(entry.value).parse().unwrap_or(0);
                if values.insert((*slot, entry.key.to_vec()), number).is_some() {
                    market.complain(format!("a snapshot has {} twice", entry.key.escape_ascii()));
                }
            }
        }
        let sum = |name| -> i64 {
            let value = |&slot| values.get(&(slot, key(slot, name).into()));
            market.slots.iter().filter_map(value).sum()
        };
        let (coins, paid) = (sum(PURSES[0]) + sum(PURSES[1]), sum(COUNT));
        let expected = self.paid_before..=market.payments.0;
        tracing::debug!("a snapshot has {paid} payments");
        if coins != 0 || !expected.contains(&paid) {
            market.complain(format!(
                "a snapshot has {coins} coins too many, and {paid} payments of {expected:?}"
            ));
        }
    }
}
