//! Copies the slots on several threads, while one more follows their changes, until they make a cut
//! (rule: snapshots-cut-no-trade).

use super::meeting::{Meeting, Step};
use super::pile::{self, Pile};
use super::shutter::{self, Shutter};
use super::slot_reader::{COPIES_MAX, SlotReader, TOO_RESTLESS, capture};
use super::take::Flags;
use super::{PATIENCE, lock, on_threads, progress_bar};
use anyhow::{Context, bail, ensure};
use futures_util::stream::{FuturesUnordered, StreamExt};
use indicatif::ProgressBar;
use scatterback_client::{Client, Reply};
use scatterback_log::{Cut, Cutter, Instant};
use scatterback_protocol::message::decode;
use scatterback_protocol::steady::Calendar;
use scatterback_protocol::trail::Changes;
use scatterback_protocol::{Slot, SlotRange};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tokio::time::sleep;

/// A master keeps enough changes for this pause at several hundred MB a second.
const PAUSE_BETWEEN_ROUNDS: Duration = Duration::from_millis(100);
const NO_INSTANT: &str = "no snapshot was made: the masters never all answered within a second, \
    a request across slots waits for a slot that is not served, or the functions keep changing";

/// All that it takes to write the file.
pub struct Gathered {
    pub end: End,
    pub calendar: Calendar,
    /// Each slot's copy, and its changes if it has any.
    pub slots: Vec<(Slot, Pile, Option<Pile>)>,
}

/// Where the slots end.
#[derive(Default)]
pub struct End {
    pub cut: Cut,
    /// Parts fit together if they have the same.
    pub name: Option<String>,
    /// Parts of all other slots have agreed to it.
    pub is_shared: bool,
    /// The libraries at the cut, as a file has them.
    pub functions: Vec<u8>,
}

/// What the threads share.
struct Gathering<'a> {
    flags: &'a Flags,
    folder: &'a Path,
    cutter: Mutex<Cutter>,
    /// The last that a master has named.
    calendar: Mutex<Calendar>,
    copies: Mutex<BTreeMap<Slot, Pile>>,
    /// The copies lead to an instant that other parts are considering, so none may be replaced.
    keeps_copies: AtomicBool,
    /// Some thread has ended, so the others do too.
    is_over: AtomicBool,
}

/// The piles go to this folder.
pub fn gather(flags: &Flags, folder: &Path) -> anyhow::Result<Gathered> {
    let mut slots: Vec<_> = flags.slots.iter().collect();
    // Neighbouring slots share a node, and this order spreads the jobs over all nodes.
    slots.sort_by_key(|slot| slot.index().reverse_bits());
    let ((runtime, client), mut changes) = (flags.cluster.connect()?, BTreeMap::new());
    let all = Gathering {
        flags,
        folder,
        cutter: Mutex::new(Cutter::new(slots)),
        calendar: Mutex::default(),
        copies: Mutex::default(),
        keeps_copies: AtomicBool::new(false),
        is_over: AtomicBool::new(false),
    };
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
    let mut found = End::default();
    let follow = async {
        found = all
            .follow_to_instant(&client, &mut changes, &progress)
            .await?;
        Ok(())
    };
    let follow = || end(runtime.block_on(follow));
    let result = on_threads(flags.jobs, || end(all.copy_slots()), follow);
    progress.finish_and_clear();
    result?;
    let copies = std::mem::take(&mut *lock(&all.copies)).into_iter();
    Ok(Gathered {
        end: found,
        calendar: *lock(&all.calendar),
        slots: copies
            .map(|(slot, copy)| (slot, copy, changes.remove(&slot)))
            .collect(),
    })
}

impl Gathering<'_> {
    fn copy_slots(&self) -> anyhow::Result<()> {
        let (runtime, client) = self.flags.cluster.connect()?;
        let reader = SlotReader::new(client, self.flags.rate);
        let copy = async |(slot, in_vain)| {
            (self.copy(&reader, slot, in_vain).await).with_context(|| cannot_read(slot))
        };
        let mut running = FuturesUnordered::new();
        while !self.is_over.load(Relaxed) {
            let room = reader.breadth().saturating_sub(running.len());
            running.extend(
                std::iter::from_fn(|| self.next_to_copy())
                    .take(room)
                    .map(&copy),
            );
            match runtime.block_on(running.next()) {
                Some(copied) => copied?,
                None => std::thread::sleep(PAUSE_BETWEEN_ROUNDS / 10),
            }
        }
        Ok(())
    }

    fn next_to_copy(&self) -> Option<(Slot, u32)> {
        let mut cutter = lock(&self.cutter);
        (!self.keeps_copies.load(Relaxed)).then(|| cutter.next_to_copy())?
    }

    async fn copy(&self, reader: &SlotReader, slot: Slot, in_vain: u32) -> anyhow::Result<()> {
        ensure!(in_vain < COPIES_MAX, TOO_RESTLESS);
        lock(&self.copies).remove(&slot);
        let path = self.folder.join(format!("{slot}.copy"));
        let note = |entries: &[u8]| lock(&self.cutter).note_entries(entries);
        let (pile, at) = reader.read(slot, &path, note).await?;
        lock(&self.copies).insert(slot, pile);
        lock(&self.cutter).note_copied(slot, at);
        Ok(())
    }

    /// They go into the part that has slot 0.
    async fn functions(&self, client: &Client) -> anyhow::Result<Vec<u8>> {
        match self.flags.slots.first.index() {
            0 => super::functions::save(client).await,
            _ => Ok(Vec::new()),
        }
    }

    async fn follow_to_instant(
        &self,
        client: &Client,
        piles: &mut BTreeMap<Slot, Pile>,
        progress: &ProgressBar,
    ) -> anyhow::Result<End> {
        let Flags {
            slots,
            wait_for_parts,
            ..
        } = *self.flags;
        let meeting = RefCell::new(Meeting::new(getrandom::u64()?, slots, wait_for_parts));
        let agree = async {
            let end = self.agree(&meeting, client, piles, progress).await;
            meeting.borrow_mut().leave(end.is_ok());
            end
        };
        tokio::join!(agree, Meeting::attend(&meeting, client)).0
    }

    async fn agree(
        &self,
        meeting: &RefCell<Meeting>,
        client: &Client,
        piles: &mut BTreeMap<Slot, Pile>,
        progress: &ProgressBar,
    ) -> anyhow::Result<End> {
        let (mut shutter, mut held) = (Shutter::new(client), None);
        let mut trying_since = std::time::Instant::now();
        // No log has the functions, so an instant counts only if they are the same before and after it.
        let mut functions = self.functions(client).await?;
        while !self.is_over.load(Relaxed) {
            let copied = lock(&self.cutter).copied();
            progress.set_position(copied as u64);
            let step = meeting
                .borrow_mut()
                .next_step(copied == self.flags.slots.count());
            self.keeps_copies
                .store(meeting.borrow().holds_an_offer(), Relaxed);
            ensure!(trying_since.elapsed() < 2 * PATIENCE, NO_INSTANT);
            if matches!(step, Step::Offer | Step::EndAlone) {
                functions = self.functions(client).await?;
            }
            let instant = match &step {
                Step::End => return Ok(held.expect("it holds an offer")),
                Step::Wait => None,
                Step::Consider(_, stills) => Some(Instant::new(stills.clone())),
                Step::Offer => shutter.try_for(SlotRange::ALL).await?,
                Step::EndAlone => shutter.try_for(self.flags.slots).await?,
            };
            let mut have_changed = false;
            if instant.is_some() {
                let before = std::mem::replace(&mut functions, self.functions(client).await?);
                have_changed = before != functions;
            }
            self.go_round(client, piles).await?;
            let end = instant.as_ref().filter(|_| !have_changed).and_then(|it| {
                Some(End {
                    cut: lock(&self.cutter).cut_at(it)?,
                    name: Some(shutter::name_of(it)),
                    is_shared: step != Step::EndAlone,
                    functions: functions.clone(),
                })
            });
            match (step, instant, end) {
                (Step::EndAlone, _, Some(end)) => return Ok(end),
                (Step::Offer, Some(instant), end @ Some(_)) => {
                    meeting.borrow_mut().offer(instant.stills());
                    held = end;
                }
                (Step::Consider(offer, _), _, end) => {
                    meeting.borrow_mut().answer(offer, end.is_some());
                    held = end;
                }
                (Step::Wait, ..) => trying_since = std::time::Instant::now(),
                _ => {}
            }
            sleep(PAUSE_BETWEEN_ROUNDS).await;
        }
        Ok(End::default())
    }

    async fn go_round(
        &self,
        client: &Client,
        piles: &mut BTreeMap<Slot, Pile>,
    ) -> anyhow::Result<()> {
        loop {
            let (slot, words) = lock(&self.cutter).question();
            let heard = (capture(client, slot, &words).await).and_then(|it| self.hear(it, piles));
            if heard.with_context(|| cannot_read(slot))? {
                return Ok(());
            }
        }
    }

    /// Returns whether the round has ended.
    fn hear(&self, reply: Reply, piles: &mut BTreeMap<Slot, Pile>) -> anyhow::Result<bool> {
        let Reply::Bytes(bytes) = reply else {
            bail!("the reply to CAPTURE has an unknown form")
        };
        let changes: Changes = decode(&bytes)?;
        pile::check(&changes.entries)?;
        *lock(&self.calendar) = changes.calendar;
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

pub fn cannot_read(slot: Slot) -> String {
    format!("cannot read slot {slot}, so no snapshot was made")
}
