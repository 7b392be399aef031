//! Checks that the copy holds what the source does, while that is being written.
//!
//! A transaction at the source reads some keys and the offset of its stream. Their slot's changes then halt at that
//! offset while the copy is read, so even a key that never rests must be the same.

use super::masters::Masters;
use super::replica::{History, TICK};
use crate::copying::compare::{self, Comparison, Sides, unreadable};
use crate::copying::essence::Depth;
use crate::copying::libraries;
use crate::copying::requests::Counts;
use anyhow::Context;
use futures_util::future::try_join;
use futures_util::{StreamExt, TryStreamExt, stream};
use scatterback_client::{Command, Error, Reply, Slot};
use std::sync::atomic::Ordering::SeqCst;
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

/// A step mostly waits for the copy, so many are under way. But only a few may be at the source.
const SLOTS_AT_ONCE: usize = 4096;
const AT_SOURCE_MAX: usize = 32;

/// The line of progress tells of a comparison until this is dropped.
struct Shown<'m, 'f>(&'m Masters<'f>);

impl Drop for Shown<'_, '_> {
    fn drop(&mut self) {
        self.0.compared_slots.set(None);
    }
}

/// The deadlines of the copy must all be held. The error names keys that differ.
pub async fn compare(masters: &Masters<'_>) -> anyhow::Result<Counts> {
    let (source, target) = (&masters.follower.source, masters.writer.store());
    masters.drain().await?;
    let listings = try_join(source.listing(), target.listing()).await?;
    let (comparison, at_source) = (
        Comparison::new(source, target),
        Semaphore::new(AT_SOURCE_MAX),
    );
    let (slots, _shown) = (masters.writer.slots(), Shown(masters));
    masters.compared_slots.set(Some(0));
    let compare_slot = async |slot| {
        let (mut keys, more) = try_join(listings.0.keys(slot), listings.1.keys(slot)).await?;
        keys.extend(more);
        keys.sort();
        keys.dedup();
        let read = async |keys: &[Vec<u8>], depth| loop {
            if let Some(sides) = read_both(masters, &at_source, slot, keys, depth).await? {
                return Ok(sides);
            }
            sleep(TICK).await;
            masters.drain().await?;
        };
        comparison.add(&keys, read).await?;
        masters.compared_slots.update(|it| it.map(|it| it + 1));
        anyhow::Ok(())
    };
    let compared = stream::iter(slots.iter())
        .map(compare_slot)
        .buffer_unordered(SLOTS_AT_ONCE);
    compared.try_collect::<()>().await?;
    let counts = comparison.verdict()?;
    libraries::compare(source, masters.writer, masters.drain()).await?;
    Ok(counts)
}

/// None if the slot's master has changed or does not answer.
async fn read_both(
    masters: &Masters<'_>,
    at_source: &Semaphore,
    slot: Slot,
    keys: &[Vec<u8>],
    depth: Depth,
) -> anyhow::Result<Option<Sides>> {
    let Masters {
        follower, writer, ..
    } = *masters;
    let Some(session) = masters.session_of(slot) else {
        return Ok(None);
    };
    let mut commands = Vec::from_iter(keys.iter().flat_map(|it| depth.commands(it)));
    commands.push(
        Command::keyless("INFO")
            .arg("replication")
            .routed_by(&keys[0]),
    );
    let turn = at_source.acquire().await?;
    let stop = session.marks.stop_at(session.master.received.load(SeqCst));
    let asked = timeout(100 * TICK, follower.source.client.transaction(&commands)).await;
    let mut originals = match asked {
        Ok(Ok(replies)) => replies,
        Ok(Err(error @ Error::Server(_))) => {
            return Err(error).context(unreadable(&follower.source, &keys[0]));
        }
        _ => return Ok(None),
    };
    let info = originals
        .pop()
        .and_then(Reply::into_bytes)
        .unwrap_or_default();
    let history = History::parse(&String::from_utf8_lossy(&info));
    let Some(history) = history.filter(|it| session.history.get() == Some(&it.id)) else {
        return Ok(None);
    };
    let halter = writer.clone();
    let reached = session.marks.at(history.offset, move || halter.halt(slot));
    drop((stop, turn));
    let Ok(halted) = reached.await else {
        return Ok(None);
    };
    let _halt = halted.await?;
    let copies = compare::read(writer.store(), keys, depth).await?;
    let originals = compare::parse(&follower.source, keys, depth, originals)?;
    Ok(Some([originals, copies]))
}
