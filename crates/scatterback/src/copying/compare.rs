//! Compares keys with their copies, in steps that fit a request. Its caller knows how to read both at one point of
//! the source's history.

use super::Store;
use super::deadlines::Hold;
use super::essence::{Depth, Dumped};
use super::requests::Counts;
use crate::snapshots::loader::is_too_much;
use crate::snapshots::quoted;
use anyhow::{Context, ensure};
use scatterback_client::{Error, Reply};
use std::cell::RefCell;

/// A request is for as many keys as would have filled this, going by the last ones.
const STEP_BYTES: usize = 64 << 10;
const STEP_KEYS_MAX: usize = 256;
const KEYS_SHOWN_MAX: usize = 10;

/// Some keys at the source, and at the target.
pub type Sides = [Vec<Dumped>; 2];

pub struct Comparison<'s> {
    source: &'s Store,
    target: &'s Store,
    found: RefCell<Found>,
}

#[derive(Default)]
struct Found {
    counts: Counts,
    differing: u64,
    shown: Vec<String>,
}

impl<'s> Comparison<'s> {
    /// The deadlines of the copy must all be held.
    pub fn new(source: &'s Store, target: &'s Store) -> Comparison<'s> {
        Comparison {
            source,
            target,
            found: RefCell::default(),
        }
    }

    /// The keys are of one slot.
    pub async fn add(
        &self,
        keys: &[Vec<u8>],
        read_both: impl AsyncFn(&[Vec<u8>], Depth) -> anyhow::Result<Sides>,
    ) -> anyhow::Result<()> {
        let judge = async |key: &[u8], [original, copy]: [&Dumped; 2], depth| {
            let is_same = agree(self.source, key, [original, copy], self.target.hold).await?;
            let mut found = self.found.borrow_mut();
            found.counts.compared += 1;
            found.counts.outlined += u64::from(depth == Depth::Outline);
            found.differing += u64::from(!is_same);
            if !is_same && found.shown.len() < KEYS_SHOWN_MAX {
                found.shown.push(quoted(key));
            }
            Ok(())
        };
        in_steps(keys, read_both, judge).await
    }

    /// The error names keys that differ.
    pub fn verdict(&self) -> anyhow::Result<Counts> {
        let found = self.found.borrow();
        ensure!(
            found.differing == 0,
            "{} of {} keys differ between {} and {}, such as {}",
            found.differing,
            found.counts.compared,
            self.source.host,
            self.target.host,
            found.shown.join(", ")
        );
        Ok(found.counts)
    }
}

/// Shows both sides of each key. One that is too large for a reply is read in outline.
pub async fn in_steps(
    mut keys: &[Vec<u8>],
    read_both: impl AsyncFn(&[Vec<u8>], Depth) -> anyhow::Result<Sides>,
    visit: impl AsyncFn(&[u8], [&Dumped; 2], Depth) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let (mut count, mut depth) = (8, Depth::Whole);
    while !keys.is_empty() {
        let (some, rest) = keys.split_at(count.min(keys.len()));
        match read_both(some, depth).await {
            Ok([originals, copies]) => {
                for ((key, original), copy) in some.iter().zip(&originals).zip(&copies) {
                    visit(key, [original, copy], depth).await?;
                }
                let bytes: usize = originals.iter().map(Dumped::bytes).sum();
                count = (some.len() * STEP_BYTES / bytes.max(1)).clamp(1, STEP_KEYS_MAX);
                (keys, depth) = (rest, Depth::Whole);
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

/// A copy keeps what has expired until the source gets round to deleting it.
async fn agree(
    source: &Store,
    key: &[u8],
    [original, copy]: [&Dumped; 2],
    hold: Hold,
) -> anyhow::Result<bool> {
    let agree_at = |now_ms| {
        (original.agrees_with(copy, hold, now_ms))
            .with_context(|| format!("cannot compare {}", quoted(key)))
    };
    Ok(agree_at(0)? || agree_at(source.time_ms_at(key).await?)?)
}

/// Reads some keys of one slot at one instant.
pub async fn read(store: &Store, keys: &[Vec<u8>], depth: Depth) -> anyhow::Result<Vec<Dumped>> {
    let commands = Vec::from_iter(keys.iter().flat_map(|it| depth.commands(it)));
    let replies = store.insist(|| store.client.transaction(&commands)).await;
    parse(
        store,
        keys,
        depth,
        replies.with_context(|| unreadable(store, &keys[0]))?,
    )
}

/// Takes the replies to [`Depth::commands`].
pub fn parse(
    store: &Store,
    keys: &[Vec<u8>],
    depth: Depth,
    replies: Vec<Reply>,
) -> anyhow::Result<Vec<Dumped>> {
    let mut replies = replies.into_iter();
    let read = |key: &Vec<u8>| match depth.read(&mut replies) {
        Err(why) => Err(Error::Server(why.to_string())).context(unreadable(store, key)),
        dumped => dumped,
    };
    keys.iter().map(read).collect()
}

pub fn unreadable(store: &Store, key: &[u8]) -> String {
    format!("cannot read {} at {}", quoted(key), store.host)
}
