//! Applies changes to a target, each once, and in order within each slot.
//!
//! A slot has one batch under way at a time, and its later changes gather in the next. Slots do not wait for
//! each other, unless a change has keys in several.

use super::batch::{Batch, Halt, Saved, Stamp, Step};
use super::deadlines::{Held, hold};
use super::record;
use super::store::{Store, each_slot};
use crate::snapshots::{loader::in_place, quoted};
use anyhow::{anyhow, bail, ensure};
use scatterback_client::{Command, Slot};
use scatterback_protocol::SlotRange;
use scatterback_rdb::Value;
use scatterback_rdb::file::KeyRecord;
use scatterback_switchover::{Claim, Edit};
use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tokio::sync::{Semaphore, oneshot, watch};
use tokio::task::unconstrained;
use tokio::time::{Instant, sleep_until};

/// The keys of a lone server come in no order of slots, so it takes this much to gather a few for each.
const QUEUED_BYTES_MAX: usize = 64 << 20;
const CHANGE_OVERHEAD_BYTES: usize = 64;
/// That is 25,000 batches a second over a link of 80 ms.
const UNDER_WAY_MAX: usize = 2048;
/// Small batches are spaced out, so that their slots' next changes can join them. Otherwise quick senders would
/// take each change alone, and the thread that makes the batches would never get ahead. Each slot has three turns a second.
const BETWEEN_SMALL_BATCHES: Duration = Duration::from_micros(20);
const SMALL_BYTES_MAX: usize = 8 << 10;
/// A batch takes no change that would bring it over these.
const BATCH_BYTES_MAX: usize = 1 << 20;
const BATCH_WORDS_MAX: usize = 20_000;
const BATCH_SLOTS_MAX: usize = 64;
/// Commands for one slot that are larger together go in parts.
const WHOLE_BYTES_MAX: usize = 4 << 20;
const KEYS_PER_DELETION: usize = 1000;

/// It is applied as a whole, together with its position.
pub struct Change {
    /// These include the slots of all the commands' keys.
    pub slots: Vec<Slot>,
    /// Their deadlines must be [held](hold).
    pub commands: Vec<Command>,
    /// Where in the source these slots then stand. Empty means that they are incomplete.
    pub position: String,
}

/// After one failure, all its clones fail.
#[derive(Clone)]
pub struct Writer(Arc<Shared>);

struct Shared {
    store: Store,
    claim: Claim,
    replaces: bool,
    queue: Mutex<Queue>,
    room: Semaphore,
    under_way: Semaphore,
    next_turn: Mutex<Instant>,
    /// All batches with lower numbers are saved.
    saved_below: watch::Sender<anyhow::Result<u64>>,
}

struct Queue {
    /// From the first that is not saved yet, to the one with the last number.
    batches: VecDeque<State>,
    last_number: u64,
    lanes: Vec<Lane>,
    /// During a switch: what has been given a held deadline lately, and the horizon.
    held: Option<(Held, u64)>,
}

/// A batch that waits for no other.
struct Ready {
    number: u64,
    is_small: bool,
}

enum State {
    Waiting(Box<Batch>),
    UnderWay,
    Saved,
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
    /// Unless it `replaces`, it never deletes a key that no writer has made. The `unused` slots were found empty.
    pub async fn open(
        store: Store,
        claim: Claim,
        replaces: bool,
        unused: &[Slot],
    ) -> anyhow::Result<Writer> {
        let positions = record::claim_slots(&store, claim, &stamp_start(claim)).await?;
        let mut lanes = vec![Lane::default(); SlotRange::ALL.count()];
        for (slot, position) in claim.slots.iter().zip(positions) {
            let lane = &mut lanes[slot.index()];
            let is_empty = position.is_none() && unused.binary_search(&slot).is_ok();
            (lane.known_keys, lane.position) =
                (is_empty.then(Vec::new), position.unwrap_or_default());
        }
        let queue = Queue {
            batches: VecDeque::new(),
            last_number: 0,
            held: None,
            lanes,
        };
        Ok(Writer(Arc::new(Shared {
            store,
            claim,
            replaces,
            queue: queue.into(),
            room: Semaphore::new(QUEUED_BYTES_MAX),
            next_turn: Instant::now().into(),
            under_way: Semaphore::new(UNDER_WAY_MAX),
            saved_below: watch::Sender::new(Ok(1)),
        })))
    }

    pub fn store(&self) -> &Store {
        &self.0.store
    }

    pub fn slots(&self) -> SlotRange {
        self.0.claim.slots
    }

    pub fn claim(&self) -> Claim {
        self.0.claim
    }

    /// The error may be a denial.
    pub async fn edit(&self, edit: Edit<'_>) -> anyhow::Result<()> {
        record::edit(self.store(), self.claim(), edit)
            .await
            .map(drop)
    }

    /// How the position of each slot begins for as long as it is this writer's.
    pub fn stamp_start(&self) -> String {
        stamp_start(self.0.claim)
    }

    /// What has been given a held deadline since the last call. The changes may not be saved yet. From now on, no
    /// deadline beyond this horizon is held.
    pub fn take_held(&self, horizon_ms: u64) -> Held {
        let earlier = self.queue().held.replace((Held::default(), horizon_ms));
        earlier.unwrap_or_default().0
    }

    /// Lets the slot's changes so far be saved, and no later one until the result is dropped.
    pub fn halt(&self, slot: Slot) -> impl Future<Output = anyhow::Result<Halt>> + use<> {
        let (sender, halted) = oneshot::channel();
        let ready = self.queue().add_halt(slot, sender);
        ready.into_iter().for_each(|it| self.start(it));
        let writer = self.clone();
        async move {
            tokio::select! {
                Ok(halt) = halted => Ok(halt),
                Err(error) = writer.saved_below(u64::MAX) => Err(error),
            }
        }
    }

    /// For each slot that a writer has claimed. This claims none.
    pub async fn positions(store: &Store, slots: SlotRange) -> anyhow::Result<Vec<(Slot, String)>> {
        let read = |slot| async move {
            Ok((Saved::read(store, slot).await?).map(|it| (slot, it.into_position())))
        };
        let found = each_slot(slots.iter().collect(), read).await?;
        let mut found = Vec::from_iter(found.into_iter().flatten());
        found.sort();
        Ok(found)
    }

    /// Those of these slots that no writer has claimed, sorted. It fails unless they are empty, since nothing says
    /// whether they are in use (rule: no-guess-deletes-the-copy).
    pub async fn unused_slots(store: &Store, slots: SlotRange) -> anyhow::Result<Vec<Slot>> {
        let used = Writer::positions(store, slots).await?;
        let is_unused = |slot: &Slot| used.binary_search_by_key(slot, |it| it.0).is_err();
        let unused = Vec::from_iter(slots.iter().filter(is_unused));
        if unused.is_empty() {
            return Ok(unused);
        }
        let listing = &store.listing().await?;
        let check = |slot| async move {
            match listing.keys(slot).await?.first() {
                Some(key) => bail!(
                    "it has keys already, such as {}, and may be in use since an earlier switch. \
                    If no key of the slots {slots} is needed, delete those keys. \
                    FLUSHALL, which needs nodes with --allow-flush, deletes the keys of all slots",
                    quoted(key)
                ),
                None => Ok(()),
            }
        };
        each_slot(unused.clone(), check).await?;
        Ok(unused)
    }

    /// That of the slot's last change, which may not be saved yet.
    pub fn position(&self, slot: Slot) -> String {
        self.queue().lanes[slot.index()].position.clone()
    }

    /// Waits only for room in the queue, and does not yield otherwise.
    pub async fn write(&self, change: Change) -> anyhow::Result<()> {
        self.write_after(Vec::new(), change).await
    }

    /// The same for commands that may not fit in one request. If they go in parts, the slot has no position until the
    /// last is saved, since no stream can go on from a part of a key.
    pub async fn write_any_size(
        &self,
        slot: Slot,
        commands: Vec<Command>,
        position: &str,
    ) -> anyhow::Result<()> {
        let (first, last) = in_parts(slot, commands, position);
        self.write_after(first, last).await
    }

    /// They all enter the queue at once, so no other change can give their slot a position in between.
    async fn write_after(&self, first: Vec<Change>, last: Change) -> anyhow::Result<()> {
        let bytes = first.iter().chain([&last]).map(Change::bytes);
        let bytes = bytes.sum::<usize>().min(QUEUED_BYTES_MAX);
        // A caller that yielded more often would have each change sent in a batch of its own.
        match unconstrained(self.0.room.acquire_many(bytes as u32)).await {
            Ok(room) => room.forget(),
            Err(_) => return self.saved_below(u64::MAX).await,
        }
        let ready = self.queue().add_after(first, last, bytes);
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
        if let Value::ExpiringHash(fields) = &mut value {
            for at_ms in fields.iter_mut().flat_map(|it| &mut it.2) {
                *at_ms = hold(*at_ms)?;
            }
        }
        let expires_at_ms = record.expires_at_ms.map(hold).transpose()?;
        Ok(in_place::commands_for(&record.key, &value, expires_at_ms))
    }

    /// Deletes all keys of these slots.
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

    async fn saved_below(&self, number: u64) -> anyhow::Result<()> {
        let mut news = self.0.saved_below.subscribe();
        let ends = |it: &anyhow::Result<u64>| !it.as_ref().is_ok_and(|&it| it < number);
        match &*news.wait_for(ends).await? {
            Ok(_) => Ok(()),
            Err(error) => bail!("{error:#}"),
        }
    }

    fn start(&self, Ready { number, is_small }: Ready) {
        let writer = self.clone();
        tokio::spawn(async move {
            if is_small {
                writer.await_turn().await;
            }
            writer.send(number).await
        });
    }

    async fn await_turn(&self) {
        let now = Instant::now();
        let turn = {
            let mut next = self
                .0
                .next_turn
                .lock()
                .expect("nothing panics under this lock");
            *next = now.max(*next) + BETWEEN_SMALL_BATCHES;
            *next
        };
        // No timer is finer.
        if turn > now + Duration::from_millis(1) {
            sleep_until(turn).await;
        }
    }

    async fn send(self, number: u64) {
        let shared = &*self.0;
        let Ok(turn) = shared.under_way.acquire().await else {
            return;
        };
        let state = std::mem::replace(self.queue().state(number), State::UnderWay);
        let State::Waiting(mut batch) = state else {
            unreachable!("each batch is started once")
        };
        let stamp = Stamp(shared.claim.name, number);
        let applied = match batch.halt.take() {
            Some(halted) => {
                drop(turn);
                let (halt, lifted) = oneshot::channel();
                drop(halted.send(halt));
                lifted.await.or(Ok(()))
            }
            None => Box::pin(batch.apply(&shared.store, stamp)).await,
        };
        let saved_below = match applied {
            Ok(()) => {
                shared.room.add_permits(batch.room);
                let (ready, saved_below) = self.queue().remove(number, &batch);
                ready.into_iter().for_each(|it| self.start(it));
                Ok(saved_below)
            }
            Err(error) => {
                shared.room.close();
                shared.under_way.close();
                Err(error)
            }
        };
        shared.saved_below.send_if_modified(|known| {
            let is_news =
                (known.as_ref()).is_ok_and(|old| !saved_below.as_ref().is_ok_and(|new| new <= old));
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

impl Change {
    fn bytes(&self) -> usize {
        self.commands.iter().map(Command::bytes).sum::<usize>() + CHANGE_OVERHEAD_BYTES
    }
}

/// The changes before the last, and the last.
fn in_parts(slot: Slot, mut commands: Vec<Command>, position: &str) -> (Vec<Change>, Change) {
    let change = |commands, position: &str| Change {
        slots: vec![slot],
        commands,
        position: position.into(),
    };
    let is_large = commands.iter().map(Command::bytes).sum::<usize>() > WHOLE_BYTES_MAX;
    let last = commands.split_off(if is_large { commands.len() - 1 } else { 0 });
    let first = commands.into_iter().map(|it| change(vec![it], ""));
    (first.collect(), change(last, position))
}

impl Queue {
    /// For changes of the same slots, so at most one new batch need not wait. The last gives back the room of all.
    fn add_after(&mut self, first: Vec<Change>, last: Change, room: usize) -> Option<Ready> {
        let ready = (first.into_iter()).fold(None, |ready, it| ready.or(self.add(it, 0)));
        ready.or(self.add(last, room))
    }

    /// Returns a new batch that need not wait.
    fn add(&mut self, mut change: Change, room: usize) -> Option<Ready> {
        let bytes = change.bytes();
        if let Some((held, horizon_ms)) = &mut self.held {
            (change.commands.iter_mut()).for_each(|it| held.note(it, *horizon_ms));
        }
        let words: usize = change
            .commands
            .iter()
            .map(|it| it.each_word().count())
            .sum();
        let has_room = |batch: &Batch| {
            batch.halt.is_none()
                && batch.bytes + bytes <= BATCH_BYTES_MAX
                && batch.words() + words <= BATCH_WORDS_MAX
                && batch.slots.len() + change.slots.len() <= BATCH_SLOTS_MAX
        };
        let lanes = || change.slots.iter().map(|it| &self.lanes[it.index()]);
        let latest = lanes().filter_map(|it| it.numbers.back().copied()).max();
        let open = latest.filter(|&number| {
            // One that has been started must not come to wait again.
            let adds_no_wait =
                || lanes().all(|it| it.numbers.front().is_none_or(|&it| it == number));
            self.waiting(number).is_some_and(has_room) && (adds_no_wait() || !self.is_ready(number))
        });
        let number = open.unwrap_or_else(|| self.push(Batch::default()));
        let index = self.index(number);
        let State::Waiting(batch) = &mut self.batches[index] else {
            unreachable!("it is open or new")
        };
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
        change.commands.iter().for_each(|it| batch.add(it));
        batch.bytes += bytes;
        batch.room += room;
        open.map_or_else(|| self.ready(number), |_| None)
    }

    /// The same for a halt, which leaves the slot's stamp as it is.
    fn add_halt(&mut self, slot: Slot, halted: oneshot::Sender<Halt>) -> Option<Ready> {
        let step = Step {
            after: self.lanes[slot.index()].last_number,
            position: String::new(),
        };
        let mut batch = Batch::default();
        (batch.slots, batch.halt) = ([(slot, step)].into(), Some(halted));
        let number = self.push(batch);
        self.lanes[slot.index()].numbers.push_back(number);
        self.ready(number)
    }

    /// Returns the batches that need no longer wait, and the number below which all are saved.
    fn remove(&mut self, number: u64, batch: &Batch) -> (Vec<Ready>, u64) {
        *self.state(number) = State::Saved;
        while self
            .batches
            .pop_front_if(|it| matches!(it, State::Saved))
            .is_some()
        {}
        let mut ready = Vec::new();
        for slot in batch.slots.keys() {
            let numbers = &mut self.lanes[slot.index()].numbers;
            assert_eq!(numbers.pop_front(), Some(number));
            ready.extend(numbers.front().copied().and_then(|it| self.ready(it)));
        }
        (ready, self.first_number())
    }

    fn push(&mut self, batch: Batch) -> u64 {
        self.batches.push_back(State::Waiting(batch.into()));
        self.last_number += 1;
        self.last_number
    }

    fn first_number(&self) -> u64 {
        self.last_number + 1 - self.batches.len() as u64
    }

    fn index(&self, number: u64) -> usize {
        (number - self.first_number()) as usize
    }

    fn state(&mut self, number: u64) -> &mut State {
        let index = self.index(number);
        &mut self.batches[index]
    }

    fn waiting(&self, number: u64) -> Option<&Batch> {
        match &self.batches[self.index(number)] {
            State::Waiting(batch) => Some(batch),
            State::UnderWay | State::Saved => None,
        }
    }

    fn ready(&self, number: u64) -> Option<Ready> {
        let batch = self.waiting(number).filter(|_| self.is_ready(number))?;
        let is_small = batch.halt.is_none() && batch.bytes <= SMALL_BYTES_MAX;
        Some(Ready { number, is_small })
    }

    fn is_ready(&self, number: u64) -> bool {
        let mut slots = self
            .waiting(number)
            .into_iter()
            .flat_map(|it| it.slots.keys());
        slots.all(|it| self.lanes[it.index()].numbers.front() == Some(&number))
    }
}

fn stamp_start(claim: Claim) -> String {
    format!("{:x}.", claim.name)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For each batch that a list of this many MiB makes: the position that it saves, and the room that it gives back.
    fn batches_of_a_list(mib: usize) -> Vec<(String, usize)> {
        let (slot, item) = (Slot::of(b"list"), vec![b'x'; 1 << 20]);
        let mut queue = Queue {
            batches: VecDeque::new(),
            last_number: 0,
            lanes: vec![Lane::default(); SlotRange::ALL.count()],
            held: None,
        };
        let mut commands = vec![Command::write("DEL", b"list")];
        commands.extend((0..mib).map(|_| Command::write("RPUSH", b"list").arg(&item)));
        let (first, last) = in_parts(slot, commands, "here");
        let ready = queue.add_after(first, last, 7);
        assert_eq!(ready.map(|it| it.number), Some(1));
        let batches = (1..=queue.last_number).map(|it| queue.waiting(it).unwrap());
        Vec::from_iter(batches.map(|it| (it.slots[&slot].position.clone(), it.room)))
    }

    #[test]
    fn a_slot_has_no_position_while_it_has_only_a_part_of_a_key() {
        let whole = ("here".to_owned(), 7);
        let mut expected = vec![(String::new(), 0); 5];
        expected.push(whole.clone());
        assert_eq!(batches_of_a_list(5), expected);
        assert_eq!(batches_of_a_list(3), [whole]);
    }
}
