//! Applies changes to a target, each once, and in order within each slot.
//!
//! A slot has one batch under way at a time, and its later changes gather in the next. Slots do not wait for
//! each other, unless a change has keys in several.

use super::batch::{self, Batch, Saved, Stamp, Step, WentBack, position_key};
use super::deadlines::{self, hold};
use super::store::{Kind, Store};
use crate::snapshots::take::slot_range;
use crate::snapshots::{loader, quoted};
use anyhow::{Context, anyhow, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use scatterback_client::{Command, Slot};
use scatterback_protocol::SlotRange;
use scatterback_rdb::Value;
use scatterback_rdb::file::KeyRecord;
use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard};
use tokio::sync::{Semaphore, watch};
use tokio::task::unconstrained;

/// The keys of a lone server come in no order of slots, so it takes this much to gather a few for each.
const QUEUED_BYTES_MAX: usize = 64 << 20;
const CHANGE_OVERHEAD_BYTES: usize = 64;
/// That is 25,000 batches a second over a link of 80 ms.
const UNDER_WAY_MAX: usize = 2048;
/// A batch takes no change that would bring it over these.
const BATCH_BYTES_MAX: usize = 1 << 20;
const BATCH_WORDS_MAX: usize = 20_000;
const BATCH_SLOTS_MAX: usize = 64;
const SLOTS_AT_ONCE: usize = 512;
const KEYS_PER_DELETION: usize = 1000;
/// The position of a slot whose deadlines may have been released. It is followed by the slots that are being finished.
const FINISHING: &str = "finishing ";

/// It is applied as a whole, together with its position.
pub struct Change {
    /// These include the slots of all the commands' keys.
    pub slots: Vec<Slot>,
    /// Their deadlines must be [held](hold).
    pub commands: Vec<Command>,
    /// Where in the source these slots then stand. Empty means that they must be copied anew.
    pub position: String,
}

/// After one failure, all its clones fail.
#[derive(Clone)]
pub struct Writer(Arc<Shared>);

struct Shared {
    store: Store,
    slots: SlotRange,
    replaces: bool,
    process: u64,
    digest: Vec<u8>,
    queue: Mutex<Queue>,
    room: Semaphore,
    under_way: Semaphore,
    /// All batches with lower numbers are saved.
    saved_below: watch::Sender<anyhow::Result<u64>>,
}

struct Queue {
    /// Those that are not saved yet, by their numbers. One that is under way has been taken out.
    batches: BTreeMap<u64, Option<Batch>>,
    last_number: u64,
    lanes: Vec<Lane>,
}

/// One slot.
#[derive(Clone, Default)]
struct Lane {
    /// Its unsaved batches. The numbers rise, so batches never wait for each other in a circle.
    numbers: VecDeque<u64>,
    last_number: u64,
    position: String,
    /// Its keys, if they were listed at the start and no command has come since.
    known_keys: Option<Vec<Vec<u8>>>,
}

impl Writer {
    /// Unless it `replaces`, it never deletes a key that no writer has made, and begins only in empty slots.
    pub async fn open(store: Store, slots: SlotRange, replaces: bool) -> anyhow::Result<Writer> {
        let context = || format!("cannot keep a copy in {}", store.host);
        let load = Command::keyless("SCRIPT").arg("LOAD").arg(batch::SCRIPT);
        let digest = store.call(load).await.with_context(context)?.into_bytes();
        let process = getrandom::u64()? >> 16;
        let lanes = claim_all(&store, slots, replaces, process).await;
        let queue = Queue {
            batches: BTreeMap::new(),
            last_number: 0,
            lanes: lanes.with_context(context)?,
        };
        Ok(Writer(Arc::new(Shared {
            store,
            slots,
            replaces,
            process,
            digest: digest.unwrap_or_default(),
            queue: queue.into(),
            room: Semaphore::new(QUEUED_BYTES_MAX),
            under_way: Semaphore::new(UNDER_WAY_MAX),
            saved_below: watch::Sender::new(Ok(1)),
        })))
    }

    /// How many of these slots have a position, and whether a [`finish`](Self::finish) was interrupted.
    pub async fn survey(store: &Store, slots: SlotRange) -> anyhow::Result<(usize, bool)> {
        let read =
            |slot| async move { Ok(Saved::read(store, slot).await?.unwrap_or_default().position) };
        let positions = each_slot(slots.iter().collect(), read).await?;
        let count = positions.iter().filter(|it| !it.is_empty()).count();
        let mut ranges = positions.iter().filter_map(|it| it.strip_prefix(FINISHING));
        let covers = |it: SlotRange| it.contains(slots.first) && it.contains(slots.last);
        // Only those slots have caught up and been compared.
        if let Some(other) = ranges.clone().find(|it| !slot_range(it).is_ok_and(covers)) {
            bail!("a --finish with --slots {other} has not ended; run that again first");
        }
        Ok((count, ranges.next().is_some()))
    }

    /// Those of these slots that no writer has claimed. It fails unless they are empty.
    pub async fn unused_slots(store: &Store, slots: SlotRange) -> anyhow::Result<Vec<Slot>> {
        let read =
            |slot| async move { Ok(Saved::read(store, slot).await?.is_none().then_some(slot)) };
        let unused = each_slot(slots.iter().collect(), read).await?;
        let unused = Vec::from_iter(unused.into_iter().flatten());
        if unused.is_empty() {
            return Ok(unused);
        }
        let listing = &store.listing().await?;
        let check = |slot| async move {
            match listing.keys(slot).await?.first() {
                Some(key) => bail!(
                    "it has keys already, such as {}. With --replace, all keys of slots {slots} are deleted first",
                    quoted(key)
                ),
                None => Ok(slot),
            }
        };
        each_slot(unused, check).await
    }

    /// Fails if an idle slot has lost its last batch, or has been taken over. A busy one's next batch shows that.
    pub async fn check(&self) -> anyhow::Result<()> {
        let idle_after = |slot: Slot| {
            let lane = &self.queue().lanes[slot.index()];
            lane.numbers.is_empty().then_some(lane.last_number)
        };
        let check = |slot| async move {
            let before = idle_after(slot);
            let saved = Saved::read(&self.0.store, slot).await?.unwrap_or_default();
            match before.filter(|_| idle_after(slot) == before) {
                Some(number) => saved.ensure_stamp(Stamp(self.0.process, number), slot),
                None => Ok(()),
            }
        };
        each_slot(self.0.slots.iter().collect(), check)
            .await
            .map(drop)
    }

    /// Fails if the slot has been taken over or finished. This comes before a write that no batch can carry.
    pub async fn ensure_ours(&self, slot: Slot) -> anyhow::Result<()> {
        let saved = Saved::read(&self.0.store, slot).await?.unwrap_or_default();
        match saved.is_by(self.0.process) {
            true => Ok(()),
            false => saved.ensure_stamp(Stamp(self.0.process, 0), slot),
        }
    }

    /// That of the slot's last change, which may not be saved yet.
    pub fn position(&self, slot: Slot) -> String {
        self.queue().lanes[slot.index()].position.clone()
    }

    /// Waits only for room in the queue, and does not yield otherwise.
    pub async fn write(&self, change: Change) -> anyhow::Result<()> {
        let bytes = change.commands.iter().map(Command::bytes).sum::<usize>();
        let bytes = (bytes + CHANGE_OVERHEAD_BYTES).min(QUEUED_BYTES_MAX);
        // A caller that yielded more often would have each change sent in a batch of its own.
        match unconstrained(self.0.room.acquire_many(bytes as u32)).await {
            Ok(room) => room.forget(),
            Err(_) => return self.saved_below(u64::MAX).await,
        }
        let ready = self.queue().add(change, bytes);
        ready.into_iter().for_each(|it| self.start(it));
        Ok(())
    }

    pub async fn write_to(
        &self,
        slot: Slot,
        commands: Vec<Command>,
        position: &str,
    ) -> anyhow::Result<()> {
        let change = Change {
            slots: vec![slot],
            commands,
            position: position.into(),
        };
        self.write(change).await
    }

    /// Writes a key of any size. Its slot then has no position.
    pub async fn put(&self, record: KeyRecord<'_>) -> anyhow::Result<()> {
        let slot = Slot::of(&record.key);
        for command in Writer::commands_for(record)? {
            self.write_to(slot, vec![command], "").await?;
        }
        Ok(())
    }

    /// Those that replace a key, and hold its deadlines.
    pub fn commands_for(record: KeyRecord<'_>) -> anyhow::Result<Vec<Command>> {
        let unfit = |what| anyhow!("{}: {what} are not supported", quoted(&record.key));
        let mut value = record.value.map_err(unfit)?;
        loader::arrange(&mut value);
        if let Value::ExpiringHash(fields) = &mut value {
            fields.iter_mut().for_each(|it| it.2 = it.2.map(hold));
        }
        Ok(loader::commands_for(
            &record.key,
            &value,
            record.expires_at_ms.map(hold),
        ))
    }

    /// Deletes all keys of these slots. At a lone server a call may list all keys, so give many slots at once.
    pub async fn clear(&self, slots: &[Slot], position: &str) -> anyhow::Result<()> {
        let store = &self.0.store;
        let known_keys = |slot: Slot| self.queue().lanes[slot.index()].known_keys.clone();
        let listing = match slots.iter().all(|&it| known_keys(it).is_some()) {
            true => None,
            false => {
                self.flush().await?;
                Some(store.listing().await?)
            }
        };
        let listing = listing.as_ref();
        let clear = |slot| async move {
            let keys = match (known_keys(slot), listing) {
                (None, Some(listing)) => listing.keys(slot).await?,
                (known, _) => known.unwrap_or_default(),
            };
            if !keys.is_empty() {
                let foreign = keys.len() as i64 - self.own_keys(&[slot]).await?;
                ensure!(
                    foreign <= 0 || self.0.replaces,
                    "slot {slot} of {} must be emptied, but {foreign} of its keys are someone else's. \
                    With --replace, they are deleted too",
                    store.host
                );
                for some in keys.chunks(KEYS_PER_DELETION) {
                    let delete = some.iter().fold(Command::keyless("UNLINK"), Command::arg);
                    self.write_to(slot, vec![delete], "").await?;
                }
            }
            if self.position(slot) != position {
                self.write_to(slot, Vec::new(), position).await?;
            }
            Ok(())
        };
        each_slot(slots.to_vec(), clear).await.map(drop)
    }

    /// How many keys of these slots have been made by writers, and saved.
    pub async fn own_keys(&self, slots: &[Slot]) -> anyhow::Result<i64> {
        let count = |slot| async move {
            Ok(Saved::read(&self.0.store, slot)
                .await?
                .map_or(0, |it| it.keys))
        };
        Ok(each_slot(slots.to_vec(), count).await?.into_iter().sum())
    }

    /// Ends when all that was written before this call is saved.
    pub fn flush(&self) -> impl Future<Output = anyhow::Result<()>> + use<> {
        let (writer, number) = (self.clone(), self.queue().last_number + 1);
        async move { writer.saved_below(number).await }
    }

    /// Makes the copy a store of its own: its keys get their true deadlines, and the positions go.
    pub async fn finish(&self) -> anyhow::Result<()> {
        let Shared { store, slots, .. } = &*self.0;
        let position = format!("{FINISHING}{slots}");
        for slot in slots.iter() {
            self.write_to(slot, Vec::new(), &position).await?;
        }
        self.flush().await?;
        let listing = &store.listing().await?;
        let release =
            |slot| async move { deadlines::release(store, listing.keys(slot).await?).await };
        let released = each_slot(slots.iter().collect(), release).await;
        released.context("cannot give the keys their deadlines")?;
        let forget = |slot| async move {
            Ok(store
                .call(Command::write("DEL", position_key(slot)))
                .await?)
        };
        each_slot(slots.iter().collect(), forget).await.map(drop)
    }

    async fn saved_below(&self, number: u64) -> anyhow::Result<()> {
        let mut news = self.0.saved_below.subscribe();
        let ends = |it: &anyhow::Result<u64>| !it.as_ref().is_ok_and(|&it| it < number);
        match &*news.wait_for(ends).await? {
            Ok(_) => Ok(()),
            Err(error) => match error.downcast_ref() {
                Some(&WentBack(slot)) => bail!(WentBack(slot)),
                None => bail!("{error:#}"),
            },
        }
    }

    fn start(&self, number: u64) {
        tokio::spawn(self.clone().send(number));
    }

    async fn send(self, number: u64) {
        let shared = &*self.0;
        let Ok(_turn) = shared.under_way.acquire().await else {
            return;
        };
        let batch = self.queue().batches.insert(number, None).flatten();
        let batch = batch.expect("each batch is started once");
        let stamp = Stamp(shared.process, number);
        let saved_below = match Box::pin(batch.apply(&shared.store, stamp, &shared.digest)).await {
            Ok(()) => {
                shared.room.add_permits(batch.bytes);
                let mut queue = self.queue();
                queue.remove(number, &batch, |it| self.start(it));
                Ok(queue
                    .batches
                    .keys()
                    .next()
                    .map_or(queue.last_number + 1, |&it| it))
            }
            Err(error) => {
                shared.room.close();
                shared.under_way.close();
                Err(error)
            }
        };
        shared.saved_below.send_if_modified(|known| {
            let is_news = known.is_ok() && known.as_ref().ok() != saved_below.as_ref().ok();
            if is_news {
                *known = saved_below;
            }
            is_news
        });
    }

    fn queue(&self) -> MutexGuard<'_, Queue> {
        self.0.queue.lock().expect("nothing panics under this lock")
    }
}

impl Queue {
    /// Returns the number of a new batch that need not wait.
    fn add(&mut self, change: Change, bytes: usize) -> Option<u64> {
        let words: usize = change
            .commands
            .iter()
            .map(|it| it.each_word().count())
            .sum();
        let has_room = |batch: &Batch| {
            batch.bytes + bytes <= BATCH_BYTES_MAX
                && batch.words + words <= BATCH_WORDS_MAX
                && batch.slots.len() + change.slots.len() <= BATCH_SLOTS_MAX
        };
        let lanes = || change.slots.iter().map(|it| &self.lanes[it.index()]);
        let latest = lanes().filter_map(|it| it.numbers.back().copied()).max();
        let open = latest.filter(|&number| {
            // One that has been started must not come to wait again.
            let adds_no_wait =
                || lanes().all(|it| it.numbers.front().is_none_or(|&it| it == number));
            self.batches[&number].as_ref().is_some_and(has_room)
                && (adds_no_wait() || !self.is_ready(number))
        });
        self.last_number += u64::from(open.is_none());
        let number = open.unwrap_or(self.last_number);
        let batch = self
            .batches
            .entry(number)
            .or_default()
            .get_or_insert_default();
        for slot in change.slots {
            let lane = &mut self.lanes[slot.index()];
            let step = batch.slots.entry(slot).or_insert_with(|| {
                lane.numbers.push_back(number);
                Step {
                    after: std::mem::replace(&mut lane.last_number, number),
                    position: String::new(),
                }
            });
            step.position.clone_from(&change.position);
            lane.position.clone_from(&change.position);
            lane.known_keys.take_if(|_| !change.commands.is_empty());
        }
        batch.commands.extend(change.commands);
        (batch.words, batch.bytes) = (batch.words + words, batch.bytes + bytes);
        (open.is_none() && self.is_ready(number)).then_some(number)
    }

    fn remove(&mut self, number: u64, batch: &Batch, start: impl Fn(u64)) {
        self.batches.remove(&number);
        for slot in batch.slots.keys() {
            let numbers = &mut self.lanes[slot.index()].numbers;
            assert_eq!(numbers.pop_front(), Some(number));
            if let Some(next) = numbers.front().copied().filter(|&it| self.is_ready(it)) {
                start(next);
            }
        }
    }

    fn is_ready(&self, number: u64) -> bool {
        let mut slots = self.batches[&number].iter().flat_map(|it| it.slots.keys());
        slots.all(|it| self.lanes[it.index()].numbers.front() == Some(&number))
    }
}

async fn claim_all(
    store: &Store,
    slots: SlotRange,
    replaces: bool,
    process: u64,
) -> anyhow::Result<Vec<Lane>> {
    let mut lanes = vec![Lane::default(); SlotRange::ALL.count()];
    if !replaces && !Writer::survey(store, slots).await?.1 {
        for slot in Writer::unused_slots(store, slots).await? {
            lanes[slot.index()].known_keys = Some(Vec::new());
        }
    }
    let claim = |slot| async move { Ok((slot, batch::claim(store, slot, process).await?)) };
    for (slot, position) in each_slot(slots.iter().collect(), claim).await? {
        lanes[slot.index()].position = position;
    }
    // Otherwise each few slots of a first copy would cost a scan of all keys.
    let uncopied = Vec::from_iter(
        slots
            .iter()
            .filter(|it| lanes[it.index()].position.is_empty()),
    );
    if store.kind == Kind::LoneServer && !uncopied.is_empty() {
        let listing = store.listing().await?;
        for slot in uncopied {
            lanes[slot.index()].known_keys = Some(listing.keys(slot).await?);
        }
    }
    Ok(lanes)
}

/// The results come in any order.
async fn each_slot<T, F: Future<Output = anyhow::Result<T>>>(
    slots: Vec<Slot>,
    job: impl Fn(Slot) -> F,
) -> anyhow::Result<Vec<T>> {
    let jobs = stream::iter(slots).map(job).buffer_unordered(SLOTS_AT_ONCE);
    jobs.try_collect().await
}
