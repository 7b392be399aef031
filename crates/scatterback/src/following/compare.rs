//! Checks that the copy holds what the source does, while that is being written.
//!
//! A transaction at the source reads some keys and the offset of its stream. Their slot's changes then halt at that
//! offset while the copy is read, so even a key that never rests must be the same.

use super::doubts::{self, Doubt};
use super::libraries;
use super::masters::Masters;
use super::replica::TICK;
use super::requests::Counts;
use crate::copying::Store;
use crate::copying::essence::{Depth, Dumped};
use crate::snapshots::loader::is_too_much;
use crate::snapshots::quoted;
use anyhow::{Context, bail};
use futures_util::future::try_join;
use futures_util::{StreamExt, TryStreamExt, stream};
use scatterback_client::{Error, Reply, Slot};
use std::cell::RefCell;
use tokio::sync::Semaphore;
use tokio::time::sleep;

/// A request is for as many keys as would have filled this, going by the last ones.
const STEP_BYTES: usize = 64 << 10;
const STEP_KEYS_MAX: usize = 256;
/// A step mostly waits for the copy, so many are under way. But only a few may be at the source.
const SLOTS_AT_ONCE: usize = 4096;
const AT_SOURCE_MAX: usize = 32;
const KEYS_SHOWN_MAX: usize = 10;

struct Comparison<'m, 'f> {
    masters: &'m Masters<'f>,
    found: RefCell<Found>,
    at_source: Semaphore,
}

/// The line of progress tells of a comparison until this is dropped.
struct Shown<'m, 'f>(&'m Masters<'f>);

impl Drop for Shown<'_, '_> {
    fn drop(&mut self) {
        self.0.compared_slots.set(None);
    }
}

#[derive(Default)]
struct Found {
    counts: Counts,
    differing: u64,
    shown: Vec<String>,
    /// How many of those are only in the cluster, and may be someone else's.
    spared: u64,
}

/// The deadlines of the copy must all be held. The error names keys that differ, which have then been copied anew.
pub async fn compare(masters: &Masters<'_>) -> anyhow::Result<Counts> {
    let (source, target) = (&masters.follower.source, masters.writer.store());
    masters.drain().await?;
    let listings = try_join(source.listing(), target.listing()).await?;
    let comparison = Comparison {
        masters,
        found: RefCell::default(),
        at_source: Semaphore::new(AT_SOURCE_MAX),
    };
    let (slots, _shown) = (masters.writer.slots(), Shown(masters));
    masters.compared_slots.set(Some(0));
    let compare_slot = async |slot| {
        let (mut keys, more) = try_join(listings.0.keys(slot), listings.1.keys(slot)).await?;
        keys.extend(more);
        keys.sort();
        keys.dedup();
        comparison.compare_slot(slot, &keys).await?;
        masters.compared_slots.update(|it| it.map(|it| it + 1));
        anyhow::Ok(())
    };
    let compared = stream::iter(slots.iter())
        .map(compare_slot)
        .buffer_unordered(SLOTS_AT_ONCE);
    compared.try_collect::<()>().await?;
    let Found {
        counts,
        differing,
        shown,
        spared,
    } = comparison.found.into_inner();
    if differing > 0 {
        doubts::settle(masters).await?;
        let remedy = match spared {
            0 => "They have been copied anew, so run the same command again".into(),
            _ => format!(
                "{spared} of them are only in the cluster, so delete them there, or follow with --replace. \
                Any others have been copied anew"
            ),
        };
        bail!(
            "{differing} of {} keys differ between {} and {}, such as {}. {remedy}",
            counts.compared,
            source.host,
            target.host,
            shown.join(", ")
        );
    }
    libraries::compare(masters).await?;
    Ok(counts)
}

impl Comparison<'_, '_> {
    async fn compare_slot(&self, slot: Slot, mut keys: &[Vec<u8>]) -> anyhow::Result<()> {
        let (mut count, mut depth) = (8, Depth::Whole);
        while !keys.is_empty() {
            let (some, rest) = keys.split_at(count.min(keys.len()));
            match self.read_both(slot, some, depth).await {
                Ok(Some(([originals, copies], doubtful))) => {
                    self.judge(some, &originals, &copies, &doubtful).await?;
                    self.found.borrow_mut().counts.outlined += u64::from(depth == Depth::Outline);
                    let bytes: usize = originals.iter().map(Dumped::bytes).sum();
                    count = (some.len() * STEP_BYTES / bytes.max(1)).clamp(1, STEP_KEYS_MAX);
                    (keys, depth) = (rest, Depth::Whole);
                }
                Ok(None) => {
                    sleep(TICK).await;
                    self.masters.drain().await?;
                }
                Err(error)
                    if depth == Depth::Whole && error.downcast_ref().is_some_and(is_too_much) =>
                {
                    match some.len() {
                        1 => (count, depth) = (1, Depth::Outline),
                        many => count = many / 2,
                    }
                }
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// Also returns the keys that were about to be copied anew. None if the slot's master has changed or does not answer.
    async fn read_both(
        &self,
        slot: Slot,
        keys: &[Vec<u8>],
        depth: Depth,
    ) -> anyhow::Result<Option<([Vec<Dumped>; 2], Vec<Vec<u8>>)>> {
        let Masters {
            follower, writer, ..
        } = *self.masters;
        let Some(session) = self.masters.session_of(slot) else {
            return Ok(None);
        };
        let commands = Vec::from_iter(keys.iter().flat_map(|it| depth.commands(it)));
        let turn = self.at_source.acquire().await?;
        let read = session.read(&keys[0], commands.clone()).await;
        let Some((originals, offset, stop)) =
            read.with_context(|| unreadable(&follower.source, &keys[0]))?
        else {
            return Ok(None);
        };
        let (halter, doubts) = (writer.clone(), follower.doubts.clone());
        let halt = move || (halter.halt(slot), doubts.keys_in(slot));
        let reached = session.marks.at(offset, halt);
        drop((stop, turn));
        let Ok((halted, doubtful)) = reached.await else {
            return Ok(None);
        };
        let (_halt, target) = (halted.await?, writer.store());
        let copies = target.insist(|| target.client.transaction(&commands)).await;
        let copies = copies.with_context(|| unreadable(target, &keys[0]))?;
        let read = |store, replies: Vec<Reply>| {
            let mut replies = replies.into_iter();
            let read = |key: &Vec<u8>| match depth.read(&mut replies) {
                Err(why) => Err(Error::Server(why.to_string())).context(unreadable(store, key)),
                dumped => dumped,
            };
            keys.iter().map(read).collect::<anyhow::Result<Vec<_>>>()
        };
        let both = [read(&follower.source, originals)?, read(target, copies)?];
        Ok(Some((both, doubtful)))
    }

    async fn judge(
        &self,
        keys: &[Vec<u8>],
        originals: &[Dumped],
        copies: &[Dumped],
        doubtful: &[Vec<u8>],
    ) -> anyhow::Result<()> {
        for ((key, original), copy) in keys.iter().zip(originals).zip(copies) {
            let agree_at = |now_ms| {
                (original.agrees_with(copy, now_ms))
                    .with_context(|| format!("cannot compare {}", quoted(key)))
            };
            // The copy keeps what has expired until the source gets round to deleting it.
            let follower = self.masters.follower;
            let differs = !doubtful.contains(key)
                && !agree_at(0)?
                && !agree_at(follower.source.time_ms_at(key).await?)?;
            let mut found = self.found.borrow_mut();
            found.counts.compared += 1;
            found.differing += u64::from(differs);
            if differs && original.payload.is_none() && !follower.replaces {
                found.spared += 1;
            } else if differs {
                follower.doubts.add(key, Doubt::Key);
            }
            if differs && found.shown.len() < KEYS_SHOWN_MAX {
                found.shown.push(quoted(key));
            }
        }
        Ok(())
    }
}

fn unreadable(store: &Store, key: &[u8]) -> String {
    format!("cannot read {} at {}", quoted(key), store.host)
}
