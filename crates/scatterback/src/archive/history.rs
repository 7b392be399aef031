//! Finds what an archive has of each slot up to a time (rule: archives-have-no-silent-gaps).

use super::files::{Content, Index, Place, Shelf};
use crate::tail::Change;
use anyhow::{Context, bail, ensure};
use scatterback_protocol::{Seq, Slot};
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

/// A slot's copy from no later than the time, and at least all its changes from there to the time.
pub struct History<'s> {
    shelf: &'s Shelf,
    cluster: String,
    copy: Place,
    number: Seq,
    changes: Vec<Place>,
    /// See [`crate::tail::SlotCopy`].
    pub withheld: u64,
}

pub struct Histories<'s> {
    pub of_slots: BTreeMap<Slot, History<'s>>,
    /// The reply to `FUNCTION DUMP`.
    pub functions: Option<Vec<u8>>,
    time_ms: u64,
    lacking: BTreeMap<Slot, Lack>,
    /// A file that should have had a slot's copy, and has no frame. Later copies may make up for it.
    absent: Option<PathBuf>,
}

/// The nearest times at which the archive has a slot.
#[derive(Default)]
struct Lack {
    before_ms: Option<u64>,
    after_ms: Option<u64>,
}

/// The slots about which the rest of a shelf may yet say something.
type Sought<'s> = BTreeMap<Slot, Option<History<'s>>>;

impl<'s> Histories<'s> {
    pub fn find(
        shelves: &'s [Shelf],
        slots: &BTreeSet<Slot>,
        time_ms: u64,
    ) -> anyhow::Result<Histories<'s>> {
        let lacking = slots.iter().map(|&it| (it, Lack::default())).collect();
        let mut all = Histories {
            of_slots: BTreeMap::new(),
            functions: None,
            time_ms,
            lacking,
            absent: None,
        };
        shelves.iter().try_for_each(|it| all.search(it))?;
        if let Some(slot) = all.lacking.keys().next() {
            let (count, lacks) = (all.lacking.len(), || all.lacking.values());
            let before = lacks().map(|it| it.before_ms).min().flatten();
            let after = lacks().try_fold(0, |most, it| Some(it.after_ms?.max(most)));
            let before = before.map(|it| format!(". The last second before it is {}", second(it)));
            let after =
                after.map(|it| format!(". The first second after it is {}", second(it + 999)));
            let absent = all.absent.as_ref().map(|it| it.display());
            let absent =
                absent.map(|it| format!(". {it} is missing or damaged, or was older than --keep"));
            let hint = String::from_iter([absent, before, after].into_iter().flatten());
            bail!(
                "the archive lacks {} in {count} of the slots, such as {slot}{hint}",
                second(time_ms)
            );
        }
        let mut clusters = Vec::from_iter(all.of_slots.values().map(|it| &it.cluster));
        clusters.dedup();
        ensure!(
            clusters.len() == 1,
            "at that time, the archive has slots of different clusters"
        );
        Ok(all)
    }

    fn search(&mut self, shelf: &'s Shelf) -> anyhow::Result<()> {
        let lacking = self.lacking.range(shelf.slots.first..=shelf.slots.last);
        let mut sought = Sought::from_iter(lacking.map(|it| (*it.0, None)));
        if sought.is_empty() {
            return Ok(());
        }
        let first = shelf.first_needed(|it| sought.contains_key(&it), self.time_ms)?;
        let is_sound = |number| {
            matches!(
                shelf.frames(number).and_then(|mut it| it.next()),
                Ok(Some(_))
            )
        };
        if first > 0 && !is_sound(first) {
            self.absent = Some(shelf.path_of(first));
        }
        let (mut last, mut damage) = (None, Ok(()));
        for number in shelf.files()?.into_iter().filter(|&it| it >= first) {
            let mut frames = shelf.frames(number)?;
            // An archiver that has found the damage too goes on from the frame before it, in its next file.
            while let Ok(Some((index, places))) = frames.next().map_err(|why| damage = Err(why)) {
                let damage = std::mem::replace(&mut damage, Ok(()));
                if last
                    .replace(index.serial)
                    .is_some_and(|it| it + 1 != index.serial)
                {
                    damage?;
                    let path = shelf.path_of(number.saturating_sub(1));
                    bail!("{} is missing or cut short", path.display());
                }
                self.take(shelf, index, places, &mut sought)?;
                if sought.is_empty() {
                    return Ok(());
                }
            }
        }
        damage
    }

    fn take(
        &mut self,
        shelf: &'s Shelf,
        index: Index,
        places: Vec<Place>,
        sought: &mut Sought<'s>,
    ) -> anyhow::Result<()> {
        for (piece, place) in index.pieces.into_iter().zip(places) {
            let Some(history) = sought.get_mut(&piece.slot) else {
                continue;
            };
            match piece.content {
                Content::Changes => history.iter_mut().for_each(|it| it.changes.push(place)),
                Content::Copy {
                    cluster,
                    number,
                    time_ms,
                    withheld,
                    ..
                } if time_ms <= self.time_ms => {
                    *history = Some(History {
                        shelf,
                        cluster,
                        copy: place,
                        number,
                        changes: Vec::new(),
                        withheld,
                    })
                }
                Content::Copy {
                    time_ms,
                    follows_gap,
                    ..
                } if follows_gap || history.is_none() => {
                    sought.remove(&piece.slot);
                    self.lacking.entry(piece.slot).or_default().after_ms = Some(time_ms);
                }
                Content::Functions { time_ms }
                    if time_ms <= self.time_ms || self.functions.is_none() =>
                {
                    self.functions = Some(shelf.read(&[place])?)
                }
                Content::Copy { .. } | Content::Functions { .. } => {}
            }
        }
        for (slots, reached) in index.reached {
            let range = slots.first..=slots.last;
            if reached.complete_ms >= self.time_ms {
                for (slot, history) in sought.extract_if(range, |_, it| it.is_some()) {
                    self.lacking.remove(&slot);
                    self.of_slots.extend(history.map(|it| (slot, it)));
                }
            } else if reached.complete_ms > 0 {
                // Changes without a copy give no time that could be restored.
                for (slot, _) in sought.range(range).filter(|it| it.1.is_some()) {
                    let lack = self.lacking.entry(*slot).or_default();
                    lack.before_ms = lack.before_ms.max(Some(reached.complete_ms));
                }
            }
        }
        Ok(())
    }
}

impl History<'_> {
    /// An RDB file.
    pub fn copy(&self) -> anyhow::Result<Vec<u8>> {
        self.shelf.read(&[self.copy])
    }

    /// Those that lead from the copy to this time. They are no prefix of the changes, since a trade's share may come
    /// after changes with later times.
    pub fn changes(&self, time_ms: u64) -> anyhow::Result<Vec<Change>> {
        let bytes = self.shelf.read(&self.changes)?;
        let (mut changes, mut taken) = (minicbor::Decoder::new(&bytes), Vec::new());
        let (mut number, mut skipped_clock) = (self.number, None);
        while changes.position() < bytes.len() {
            let change: Change = changes
                .decode()
                .context("the archive needs a newer program")?;
            if change.number <= number {
                continue;
            }
            number = change.number;
            if change.time_ms > time_ms {
                skipped_clock.get_or_insert(change.clock);
                continue;
            }
            ensure!(
                skipped_clock.is_none_or(|it| it == change.clock),
                "it had two clocks that disagreed at that time. Try {}",
                second(time_ms + 1000)
            );
            taken.push(change);
        }
        Ok(taken)
    }
}

fn second(time_ms: u64) -> String {
    crate::times::rfc3339(UNIX_EPOCH + Duration::from_millis(time_ms), 0)
}
