//! Copies the slots on several threads, while one more follows their changes, until they make a cut
//! (rule: snapshots-cut-no-trade).

use super::meeting::{Meeting, Stage};
use super::pile::{self, Pile};
use super::slot_reader::{COPIES_MAX, SlotReader, TOO_RESTLESS, capture, lacks_trades};
use super::take::Flags;
use super::{lock, on_threads, progress_bar};
use anyhow::{Context, bail, ensure};
use futures_util::future::try_join_all;
use indicatif::ProgressBar;
use scatterback_client::{Client, Reply};
use scatterback_log::{Cut, Cutter};
use scatterback_protocol::message::decode;
use scatterback_protocol::trail::{Changes, Share};
use scatterback_protocol::{Slot, SlotRange};
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tokio::time::sleep;

/// A master keeps enough changes for this pause at several hundred MB a second.
pub const PAUSE_BETWEEN_ROUNDS: Duration = Duration::from_millis(100);

/// All that it takes to write the file.
pub struct Gathered {
    pub cut: Cut,
    /// That of a cut which other parts may share.
    pub cut_name: Option<String>,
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
    let mut shared = None;
    let follow = || {
        let followed = runtime.block_on(all.follow(&client, &mut changes, &progress));
        end(followed.map(|it| shared = it))
    };
    let result = on_threads(flags.jobs, || end(all.copy_slots()), follow);
    progress.finish_and_clear();
    result?;
    let cutter = all.cutter.into_inner().expect("no job has panicked");
    let (cut_name, shares) = shared.unzip();
    let cut = all
        .has_trades
        .into_inner()
        .then(|| cutter.finish(shares.unwrap_or_default()));
    let copies = std::mem::take(&mut *lock(&all.copies)).into_iter();
    Ok(Gathered {
        cut: cut.unwrap_or_default(),
        cut_name,
        slots: copies
            .map(|(slot, copy)| (slot, copy, changes.remove(&slot)))
            .collect(),
    })
}

impl Gathering<'_> {
    fn copy_slots(&self) -> anyhow::Result<()> {
        let (runtime, client) = self.flags.cluster.connect()?;
        let reader = SlotReader::new(client, self.flags.rate);
        while !self.is_over.load(Relaxed) {
            let next = std::iter::from_fn(|| lock(&self.cutter).next_to_copy());
            let copy = async |(slot, in_vain)| {
                self.copy(&reader, slot, in_vain)
                    .await
                    .with_context(|| cannot_read(slot))
            };
            if runtime
                .block_on(try_join_all(next.take(reader.breadth()).map(copy)))?
                .is_empty()
            {
                std::thread::sleep(PAUSE_BETWEEN_ROUNDS / 10);
            }
        }
        Ok(())
    }

    async fn copy(&self, reader: &SlotReader, slot: Slot, in_vain: u32) -> anyhow::Result<()> {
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

    /// For a part, returns the name and the shares of the cut.
    async fn follow(
        &self,
        client: &Client,
        piles: &mut BTreeMap<Slot, Pile>,
        progress: &ProgressBar,
    ) -> anyhow::Result<Option<(String, Vec<Share>)>> {
        let mut meeting = Meeting::new(self.flags.slots)?;
        while !self.is_over.load(Relaxed) {
            let copied = lock(&self.cutter).copied();
            let has_all = copied == self.flags.slots.count();
            progress.set_position(copied as u64);
            if self.flags.slots != SlotRange::ALL && self.has_trades.load(Relaxed) {
                match self.keep_step(client, piles, &mut meeting).await {
                    // That node may be the last to hear of a new feature level.
                    Err(error) if lacks_trades(&error) => sleep(PAUSE_BETWEEN_ROUNDS).await,
                    Ok(None) => {}
                    shared => return shared,
                }
                continue;
            }
            if !has_all {
                sleep(PAUSE_BETWEEN_ROUNDS).await;
            }
            self.go_round(client, piles).await?;
            if has_all && !self.has_trades.load(Relaxed) || lock(&self.cutter).question().is_none()
            {
                break;
            }
        }
        Ok(None)
    }

    /// Makes a round, which counts only if the other parts have come as far as this one.
    async fn keep_step(
        &self,
        client: &Client,
        piles: &mut BTreeMap<Slot, Pile>,
        meeting: &mut Meeting,
    ) -> anyhow::Result<Option<(String, Vec<Share>)>> {
        let are_abreast = meeting.confer(client).await?;
        let stage = meeting.stage();
        if !are_abreast || matches!(stage, Stage::Copying | Stage::HasSecondRound) {
            sleep(PAUSE_BETWEEN_ROUNDS).await;
        }
        let (round, next) = match stage {
            Stage::Copying => (1, Stage::Copied),
            Stage::Copied => (1, Stage::Ready),
            Stage::Ready => (1, Stage::HasFirstRound),
            Stage::HasFirstRound => (2, Stage::HasSecondRound),
            Stage::HasSecondRound | Stage::HasAllShares => {
                let share = lock(&self.cutter).share();
                return meeting.exchange_shares(client, &share).await;
            }
        };
        lock(&self.cutter).rewind_to(round);
        lock(&self.cutter).keeps_all_trades = stage >= Stage::Ready;
        self.go_round(client, piles).await?;
        if lock(&self.cutter).next_round() <= round {
            meeting.enter(Stage::Copying);
        } else if are_abreast || stage == Stage::Copying {
            meeting.enter(next);
        }
        Ok(None)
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
