//! Copies the slots on several threads, while one more follows their changes, until they make a cut
//! (rule: snapshots-cut-no-trade).

use super::pile::{self, Pile};
use super::slot_reader::{COPIES_MAX, SlotReader, TOO_RESTLESS, capture, lacks_trades};
use super::take::Flags;
use super::{lock, on_threads, progress_bar};
use anyhow::{Context, bail, ensure};
use indicatif::ProgressBar;
use scatterback_client::{Client, Reply};
use scatterback_log::{Cut, Cutter};
use scatterback_protocol::Slot;
use scatterback_protocol::message::decode;
use scatterback_protocol::trail::Changes;
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tokio::time::sleep;

/// A master keeps enough changes for this pause at several hundred MB a second.
const PAUSE_BETWEEN_ROUNDS: Duration = Duration::from_millis(100);

/// All that it takes to write the file.
pub struct Gathered {
    pub cut: Cut,
    /// Each slot's copy, and its changes if it has any.
    pub slots: Vec<(Slot, Pile, Option<Pile>)>,
}

/// What the threads share.
struct Gathering<'a> {
    flags: &'a Flags,
    folder: &'a Path,
    cutter: Mutex<Cutter>,
    copies: Mutex<BTreeMap<Slot, Pile>>,
    /// Until the feature level allows trades, any copies agree, and no master can be followed.
    has_trades: AtomicBool,
    /// Some thread has ended, so the others do too.
    is_over: AtomicBool,
}

/// The piles go to this folder.
pub fn gather(flags: &Flags, folder: &Path) -> anyhow::Result<Gathered> {
    let mut slots: Vec<_> = flags.slots.iter().collect();
    // Neighbouring slots share a node, and this order spreads the jobs over all nodes.
    slots.sort_by_key(|slot| slot.index().reverse_bits());
    let all = Gathering {
        flags,
        folder,
        cutter: Mutex::new(Cutter::new(slots)),
        copies: Mutex::default(),
        has_trades: AtomicBool::new(false),
        is_over: AtomicBool::new(false),
    };
    let ((runtime, client), mut changes) = (flags.cluster.connect()?, BTreeMap::new());
    // A master keeps its changes only once it has been asked for them.
    runtime.block_on(all.go_round(&client, &mut changes))?;
    let progress = progress_bar(
        flags.slots.count() as u64,
        "{wide_bar} {pos}/{len} slots read, {eta} left",
    )?;
    let end = |result| {
        all.is_over.store(true, Relaxed);
        result
    };
    let follow = || end(runtime.block_on(all.follow(&client, &mut changes, &progress)));
    let result = on_threads(flags.jobs, || end(all.copy_slots()), follow);
    progress.finish_and_clear();
    result?;
    let cutter = all.cutter.into_inner().expect("no job has panicked");
    let cut = all.has_trades.into_inner().then(|| cutter.finish());
    let copies = std::mem::take(&mut *lock(&all.copies)).into_iter();
    Ok(Gathered {
        cut: cut.unwrap_or_default(),
        slots: copies
            .map(|(slot, copy)| (slot, copy, changes.remove(&slot)))
            .collect(),
    })
}

impl Gathering<'_> {
    fn copy_slots(&self) -> anyhow::Result<()> {
        let (runtime, client) = self.flags.cluster.connect()?;
        let mut reader = SlotReader::new(client, self.flags.rate);
        while !self.is_over.load(Relaxed) {
            let next = lock(&self.cutter).next_to_copy();
            match next {
                Some((slot, in_vain)) => runtime
                    .block_on(self.copy(&mut reader, slot, in_vain))
                    .with_context(|| cannot_read(slot))?,
                None => std::thread::sleep(PAUSE_BETWEEN_ROUNDS / 10),
            }
        }
        Ok(())
    }

    async fn copy(&self, reader: &mut SlotReader, slot: Slot, in_vain: u32) -> anyhow::Result<()> {
        ensure!(in_vain < COPIES_MAX, TOO_RESTLESS);
        lock(&self.copies).remove(&slot);
        let path = self.folder.join(format!("{slot}.copy"));
        let note = |entries: &[u8]| lock(&self.cutter).note_entries(entries);
        let (pile, at) = reader
            .read(slot, self.has_trades.load(Relaxed), &path, note)
            .await?;
        lock(&self.copies).insert(slot, pile);
        lock(&self.cutter).note_copied(slot, at);
        Ok(())
    }

    async fn follow(
        &self,
        client: &Client,
        piles: &mut BTreeMap<Slot, Pile>,
        progress: &ProgressBar,
    ) -> anyhow::Result<()> {
        while !self.is_over.load(Relaxed) && lock(&self.cutter).question().is_some() {
            let copied = lock(&self.cutter).copied();
            let has_all = copied == self.flags.slots.count();
            progress.set_position(copied as u64);
            if !has_all {
                sleep(PAUSE_BETWEEN_ROUNDS).await;
            }
            self.go_round(client, piles).await?;
            if has_all && !self.has_trades.load(Relaxed) {
                break;
            }
        }
        Ok(())
    }

    async fn go_round(
        &self,
        client: &Client,
        piles: &mut BTreeMap<Slot, Pile>,
    ) -> anyhow::Result<()> {
        let question = || lock(&self.cutter).question();
        while let Some((slot, words)) = question() {
            let heard = match capture(client, slot, &words).await {
                Err(error) if lacks_trades(&error) => break,
                reply => reply.and_then(|it| self.hear(it, piles)),
            };
            if heard.with_context(|| cannot_read(slot))? {
                break;
            }
        }
        Ok(())
    }

    /// Returns whether the round has ended.
    fn hear(&self, reply: Reply, piles: &mut BTreeMap<Slot, Pile>) -> anyhow::Result<bool> {
        let Reply::Bytes(bytes) = reply else {
            bail!("the reply to CAPTURE has an unknown form")
        };
        let changes: Changes = decode(&bytes)?;
        pile::check(&changes.entries)?;
        self.has_trades.store(true, Relaxed);
        let mut kept = BTreeMap::<Slot, Vec<u8>>::new();
        let keep = |slot, entry: &[u8]| kept.entry(slot).or_default().extend_from_slice(entry);
        let has_ended = lock(&self.cutter).hear(&changes, keep);
        for (slot, entries) in kept {
            let new = || Pile::new(self.folder.join(format!("{slot}.changes")));
            let pile = piles.entry(slot).or_insert_with(new);
            pile.add(&entries)
                .with_context(|| format!("cannot write to {}", self.folder.display()))?;
            pile.close();
        }
        Ok(has_ended)
    }
}

fn cannot_read(slot: Slot) -> String {
    format!("cannot read slot {slot}, so no snapshot was made")
}
