//! The keys of one slot, as one request sees them.
//!
//! A view changes nothing in the log. It notes the newest entry that was looked at, which the reply
//! must wait for, and collects the writes, which become one record or are dropped together.

mod ending;
pub mod touches;

pub use crate::summary::{Effects, Summary};

use crate::borrowed::{Borrowed, FIRST_NEW_ALIAS};
use crate::collection::Hash;
use crate::loan::{Copies, Loan};
use crate::outcome::{Cause, LOST, Outcome, Stop, TOO_MUCH, TOO_SLOW, TORN};
use crate::read_ahead::Hint;
use crate::reader::{self, Reader};
use crate::supply::{PAGE_WAITS_MAX, Supply};
use crate::ties::{self, Inherited, Togetherness};
use bumpalo::Bump;
use bumpalo::collections::Vec as ArenaVec;
use hashbrown::HashTable;
use scatterback_cost::Deadline;
use scatterback_log::{
    Encoded, Entry, FarTies, FieldTimes, KEY_BYTES_MAX, Kind, Log, Ties, Write, hidden_tag,
};
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::losses::Losses;
use scatterback_protocol::steady::Calendar;
use scatterback_protocol::{AssignmentId, FeatureLevel, Seq, Slot};
use scatterback_workers as workers;
use siphasher::sip::SipHasher13;
use std::cell::Cell;
use std::mem::ManuallyDrop;
use std::sync::Arc;
use touches::Touches;

/// Work is counted in bytes copied. Finding an entry that is in no cache is like copying this many.
pub const LOOKUP_WORK: usize = 2048;
/// For a small step, such as running a command or touching what it has just written.
pub const STEP_WORK: usize = 256;
/// For a byte copied to memory that may have to be faulted in first, as a large reply's is.
pub const FRESH_BYTE_WORK: usize = 2;
/// Some tens of milliseconds. It bounds one step of what cannot become a job, such as a scan.
pub const REQUEST_WORK_MAX: usize = 64 << 20;
/// What a script may allocate on the serving thread.
const SHORT_BYTES_MAX: usize = 32 << 20;
/// The deadline is looked at after this much work, which a plain `GET` does not reach.
const UNCHECKED_WORK: usize = 4096;
/// The price of a step covers hashing and comparing a key of this length.
const SHORT_KEY_BYTES: usize = 128;
const SMALL_COPY_BYTES: usize = 16 << 10;
const PREFETCHED_MAX: usize = 256;
/// So many writes are searched one by one, which spares most requests an index.
const UNINDEXED_WRITES: usize = 16;
/// A job borrows the log while it ties at most so many writes, to see whether the lists have room.
const TIED_IN_LOG_MAX: usize = 1024;
/// A job has at most so many keys fetched after each run.
const AWAITED_MAX: usize = 8192;
/// Most pages that a request reads are branches, which are in the cache.
const PAGE_READ_WORK: usize = 640;
/// A page that is written has just been read, or is new.
const PAGE_WRITE_WORK: usize = 1024;
/// Items are stepped through one by one, and can be as small as two bytes.
const ITEM_BYTE_WORK: usize = 3;
/// Longer runs of items are mostly one large item.
const ITEMS_BYTES_MAX: usize = 2048;

/// What it costs the log to check an entry's checksum, which it does for every entry that is read.
pub fn check_work(entry: &Entry) -> usize {
    (entry.key.len() + entry.value.len()) / 4
}

/// What it costs to find a key, in the log or among a request's writes, because it is long.
fn key_work(key: &[u8]) -> usize {
    2 * key.len().saturating_sub(SHORT_KEY_BYTES)
}

/// What is written lives for `'a`, and what is read only for `'log`, since appending may move it.
pub struct View<'a: 'log, 'log> {
    /// The time of the whole request, in milliseconds.
    wall_ms: u64,
    /// The most that the time can be, if that is more.
    pub latest_ms: u64,
    /// The time by which it judges expiry. That is the request's, or a little earlier.
    pub expiry_ms: u64,
    /// `TIME` shows so many microseconds more than the request's time.
    pub micros: u16,
    /// It has, so the next command gets a later one.
    pub has_used_micros: bool,
    /// So does the request's next command.
    steps_micros: bool,
    /// See [`Self::has_two_times`].
    has_lagged: Cell<bool>,
    /// The latest time that it has taken for past.
    passed_ms: Cell<u64>,
    has_used_time: Cell<bool>,
    /// How often it has been given a write.
    puts: usize,
    slot: Slot,
    seed: u64,
    source: Source<'a, 'log>,
    /// Set while the slot is being replayed.
    final_above: Option<Seq>,
    /// It shows the keys as they were before all unsaved writes.
    pub is_of_saved: bool,
    /// The feature level allows new ties, and the sum of a new collection's items.
    pub may_tie: bool,
    /// It allows strings to be cut into chunks.
    pub may_chunk: bool,
    /// It says which formats may be written.
    pub level: FeatureLevel,
    /// Its times are [steady](scatterback_protocol::steady), and this converts the dates that clients name and see.
    pub calendar: Calendar,
    /// Guesses from [`crate::read_ahead`], which may spare the request a descent through a tree.
    pub hints: &'log [Hint],
    /// The request is stopped once it has been charged more.
    pub work_max: usize,
    /// The most that a script may allocate.
    pub bytes_max: usize,
    /// What the running command has done.
    pub touches: Touches<'a>,
    /// It stops a request whose work has been priced too low, and keeps a job to its limits.
    pub deadline: Deadline,
    /// What has been charged since the deadline was last looked at.
    unchecked_work: usize,
    /// What [`Self::prefetching`] has cost.
    prefetch_work: usize,
    /// For the present command.
    page_waits_left: u8,
    arena: &'a Bump,
    effects: Effects<'a>,
    /// Where each key is in `effects.writes`, once they are more than [`UNINDEXED_WRITES`].
    positions: HashTable<usize>,
    /// The ties of the values that it has read, which pass to what it writes in their place.
    /// The arena frees them, and a destructor would prolong the borrow of the log.
    inherited: ManuallyDrop<ArenaVec<'log, Inherited<'log>>>,
    /// Whether the entry that was last looked up has [`Ties::Broken`].
    has_met_torn: bool,
    /// See [`crate::string::using_only`].
    pub(crate) part: Option<std::ops::Range<usize>>,
    togetherness: Togetherness<'a>,
}

/// Where entries come from.
enum Source<'a, 'log> {
    Log(&'log Log),
    Loan(Box<(Loan, Copies<'a>)>),
    Borrowed(Box<(Arc<Borrowed>, Copies<'a>, Option<Arc<Supply>>)>),
}

impl Source<'_, '_> {
    fn losses(&self) -> &Losses {
        match self {
            Source::Log(log) => log.losses(),
            Source::Loan(it) => &it.0.losses,
            Source::Borrowed(it) => &it.0.losses,
        }
    }
}

/// What a key holds, as it is stored.
#[derive(Clone, Copy)]
pub struct Value<'v> {
    /// Tells a string from a collection, and a client's key from a hidden entry.
    pub kind: Kind,
    /// Its [deadline](scatterback_protocol::steady::deadline), if it has one.
    pub expires_at_ms: Option<u64>,
    /// The string itself, or the header of a collection.
    pub bytes: &'v [u8],
}

impl<'a, 'log> View<'a, 'log> {
    /// `final_above` is given while the slot is being replayed: no entry that is still to come has
    /// a higher number. `seed` must be unknown to clients. Writes are kept in `arena`.
    pub fn new(
        log: &'log Log,
        slot: Slot,
        final_above: Option<Seq>,
        wall_ms: u64,
        seed: u64,
        arena: &'a Bump,
    ) -> Self {
        View::of(Source::Log(log), slot, final_above, wall_ms, seed, arena)
    }

    /// The same on a job's thread, whose limits are on time and memory.
    pub fn on_loan(
        loan: Loan,
        slot: Slot,
        final_above: Option<Seq>,
        wall_ms: u64,
        seed: u64,
        arena: &'a Bump,
    ) -> Self {
        let source = Source::Loan(Box::new((loan, Copies::default())));
        View {
            work_max: usize::MAX / 256,
            deadline: Deadline::Asking(workers::must_stop),
            ..View::of(source, slot, final_above, wall_ms, seed, arena)
        }
    }

    /// A view like `home`, but of keys in any slots.
    pub fn across(home: &Self, copies: Arc<Borrowed>, supply: Option<Arc<Supply>>) -> Self {
        // Only a job can wait.
        let supply = supply.filter(|_| matches!(home.source, Source::Loan(_)));
        let source = Source::Borrowed(Box::new((copies, Copies::default(), supply)));
        let mut it = View::of(source, home.slot, None, home.wall_ms, home.seed, home.arena);
        (it.may_tie, it.may_chunk, it.deadline) = (home.may_tie, home.may_chunk, home.deadline);
        (it.work_max, it.bytes_max, it.level) = (home.work_max, home.bytes_max, home.level);
        (it.calendar, it.latest_ms, it.micros) = (home.calendar, home.latest_ms, home.micros);
        it
    }

    /// Whether it was made by [`Self::across`].
    pub fn is_across(&self) -> bool {
        matches!(self.source, Source::Borrowed(_))
    }

    /// To be called before each command of a script. If it has a [`Supply`], waits until these keys are borrowed.
    pub fn borrow<'k>(&mut self, keys: impl Iterator<Item = &'k [u8]>) -> Outcome {
        self.page_waits_left = PAGE_WAITS_MAX;
        self.wait_for(keys).map(drop)
    }

    /// Returns whether it has waited.
    fn wait_for<'k>(&mut self, keys: impl Iterator<Item = &'k [u8]>) -> Outcome<bool> {
        if let Source::Borrowed(source) = &self.source
            && let (copies, _, Some(supply)) = &**source
            && let lacking =
                keys.filter(|it| copies.find(it).is_none() && self.position(it).is_none())
            && let wanted = Vec::from_iter(
                lacking
                    .filter(|it| it.len() <= KEY_BYTES_MAX)
                    .map(Vec::from),
            )
            && !wanted.is_empty()
            && let (supply, Source::Borrowed(source)) = (supply.clone(), &mut self.source)
        {
            return supply
                .wait_for(wanted, Arc::make_mut(&mut source.0))
                .map(|()| true);
        }
        Ok(false)
    }

    #[inline]
    fn of(
        source: Source<'a, 'log>,
        slot: Slot,
        final_above: Option<Seq>,
        wall_ms: u64,
        seed: u64,
        arena: &'a Bump,
    ) -> Self {
        View {
            slot,
            wall_ms,
            latest_ms: 0,
            micros: 0,
            has_used_micros: false,
            steps_micros: false,
            has_lagged: Cell::new(false),
            expiry_ms: wall_ms,
            passed_ms: Cell::new(0),
            has_used_time: Cell::new(false),
            puts: 0,
            seed,
            source,
            work_max: REQUEST_WORK_MAX,
            bytes_max: SHORT_BYTES_MAX,
            final_above,
            is_of_saved: false,
            may_tie: false,
            may_chunk: false,
            calendar: Calendar::default(),
            level: FeatureLevel::default(),
            hints: &[],
            touches: Touches::new(arena),
            deadline: Deadline::default(),
            unchecked_work: 0,
            prefetch_work: 0,
            page_waits_left: 0,
            arena,
            effects: Effects::new(arena),
            positions: HashTable::new(),
            inherited: ManuallyDrop::new(ArenaVec::new_in(arena)),
            has_met_torn: false,
            part: None,
            togetherness: Togetherness::Needed,
        }
    }

    /// The key's value, with this request's own writes applied. Holds the request if that is not
    /// final yet.
    #[inline]
    pub fn get(&mut self, key: &'a [u8]) -> Outcome<Option<Value<'log>>> {
        match self.get_even_if_torn(key)? {
            Some(it) if self.has_met_torn => Err(if it.kind == Kind::Lost { LOST } else { TORN }),
            Some(value) if FieldTimes::of(value.kind, value.bytes).is_some() => {
                self.expire_fields(key, value).map(Some)
            }
            value => Ok(value),
        }
    }

    fn expire_fields(&mut self, key: &'a [u8], value: Value<'log>) -> Outcome<Value<'log>> {
        let earlier = self.only_expiries();
        let Some((value, at_ms)) = touches::unnoted(self, |keys| Hash::expire(keys, key, value))?
        else {
            return Ok(value);
        };
        self.effects.only_expiries = earlier.map(|it| it.max(at_ms));
        Ok(value)
    }

    /// See [`Effects::only_expiries`].
    fn only_expiries(&self) -> Option<u64> {
        (self.effects.only_expiries).or(self.effects.writes.is_empty().then_some(0))
    }

    pub(crate) fn count_expired_fields(&mut self, count: u64) {
        self.effects.expired_fields += count;
    }

    /// The kind of the key's entry, for a command that only deletes or replaces it. It may be torn.
    pub fn kind_to_replace(&mut self, key: &'a [u8]) -> Outcome<Option<Kind>> {
        let inherited = self.inherited.len();
        let kind = self.get_even_if_torn(key)?.map(|it| it.kind);
        self.inherited.truncate(inherited);
        Ok(kind)
    }

    /// If the key is torn, lets it be served again as it is.
    pub fn release_if_torn(&mut self, key: &'a [u8]) -> Outcome {
        let value = self.get_even_if_torn(key)?;
        if let Some(value) = value.filter(|it| self.has_met_torn && it.kind != Kind::Lost) {
            self.removing(|keys| keys.put_copy(key, value, value.expires_at_ms));
        }
        Ok(())
    }

    /// Says that the request's commands are independent. Their keys are not tied to each other,
    /// unless one of them writes several.
    pub fn begin_batch(&mut self) {
        self.togetherness = Togetherness::Unneeded(None);
    }

    /// To be called between the commands of a batch.
    pub fn begin_command(&mut self) {
        self.micros = (self.micros).saturating_add(std::mem::take(&mut self.steps_micros).into());
        if let Togetherness::Unneeded(written) = &mut self.togetherness {
            *written = None;
        }
    }

    /// The accepted losses, as far as the node knows.
    pub fn losses(&self) -> &Losses {
        self.source.losses()
    }

    /// Says that the value that was read from one key is written to another.
    pub fn pass_ties(&mut self, from: &[u8], to: &'a [u8]) {
        ties::pass(&mut self.inherited, from, to);
    }

    /// As [`Self::get`], for those who show nothing of the value.
    pub(crate) fn get_even_if_torn(&mut self, key: &'a [u8]) -> Outcome<Option<Value<'log>>> {
        self.charge(STEP_WORK + key_work(key))?;
        self.has_met_torn = false;
        let value = match self
            .position(key)
            .map(|position| &self.effects.writes[position])
        {
            Some(write) => Some(Value {
                kind: write.kind,
                expires_at_ms: write.expires_at_ms,
                bytes: write.value,
            }),
            None => {
                self.effects.work += LOOKUP_WORK;
                self.look_up(key)?
            }
        };
        let value = value.filter(|value| value.kind != Kind::Tombstone);
        let expires_at_ms = value.and_then(|it| {
            FieldTimes::end_of_key(it.kind, it.bytes, it.expires_at_ms, &self.calendar)
        });
        if let Some(value) = value.filter(|_| self.is_past(expires_at_ms)) {
            // The next owner's clock may be slower, so the key is gone only once the log says so.
            if !Mutant::ExpiryWithoutWrite.is_on() {
                Mark::ExpiredOnAccess.hit();
                match self.is_past(value.expires_at_ms) {
                    true => self.effects.expired += 1,
                    false => self.count_expired_fields(Hash::unexpired_deadlines(value)),
                }
                let earlier = self.only_expiries();
                touches::unnoted(self, |keys| keys.delete(key));
                self.effects.only_expiries = earlier.and(earlier.max(expires_at_ms));
            }
            self.effects.misses += 1;
            return Ok(None);
        }
        self.rely_on(expires_at_ms);
        self.effects.hits += u32::from(value.is_some_and(|value| value.kind.is_key()));
        self.effects.misses += u32::from(value.is_none());
        Ok(value)
    }

    /// As [`Self::get`], for a collection's page.
    #[inline]
    pub(crate) fn page(&mut self, key: &[u8]) -> Outcome<Option<&'log [u8]>> {
        self.charge(PAGE_READ_WORK)?;
        let (kind, bytes) = match self.position(key).map(|it| &self.effects.writes[it]) {
            Some(write) => (write.kind, write.value),
            None => match self.find_plain(key) {
                Some(entry) => {
                    entry.map_or((Kind::Tombstone, &[][..]), |it| (it.kind(), it.value()))
                }
                None => match self.look_up_anywhere(self.arena.alloc_slice_copy(key))? {
                    Some(value) => (value.kind, value.bytes),
                    None => return Ok(None),
                },
            },
        };
        match kind {
            Kind::Page => Ok(Some(bytes)),
            Kind::Lost => Err(LOST),
            _ => Ok(None),
        }
    }

    /// Whether a collection lacks this page, if that is known without asking the slot's sources.
    pub(crate) fn is_known_to_lack(&self, collection: u64, page: &[u8]) -> bool {
        self.is_recovering()
            && matches!(self.source, Source::Log(log)
                if log.has_made_collection(self.slot, collection) && log.seq_of(self.slot, page).is_none())
    }

    /// The page in which a name probably is. A wrong guess must not hold the request, so there is
    /// none while that could happen.
    #[inline]
    pub(crate) fn hinted_page(&self, collection: u64, name_hash: u64) -> Option<u64> {
        let (mut hints, collection) = (self.hints.iter(), (self.slot, collection));
        let hint = hints.find(|it| it.name_hash == name_hash && it.collection == collection)?;
        (!self.is_recovering() && !self.is_of_saved).then_some(hint.page)
    }

    /// Whether a key may not be back yet, so that it pays to ask for many at once.
    pub fn is_recovering(&self) -> bool {
        self.final_above.is_some() || self.is_across()
    }

    /// Visits each item, and goes on after one that holds the request. So a recovery is asked for
    /// all that they lack at once, and not for one thing after another.
    pub fn gather<T>(
        &mut self,
        items: impl IntoIterator<Item = T>,
        mut visit: impl FnMut(&mut Self, T) -> Outcome,
    ) -> Outcome {
        let mut hold = Ok(());
        for item in items {
            match visit(self, item) {
                Ok(()) => {}
                held @ Err(Stop::Held(..)) => hold = held,
                // An earlier item might have ended the command differently.
                error @ Err(Stop::Error(_)) => return hold.and(error),
                stop => return stop,
            }
        }
        hold
    }

    /// During a recovery, runs `body` only to learn which keys the request will lack. That has a
    /// limit of its own, so that a request may do as much then as at other times.
    pub fn prefetching(&mut self, body: impl FnOnce(&mut Self) -> Outcome) -> Outcome {
        if !self.is_recovering() {
            return Ok(());
        }
        let awaited = self.effects.awaited.len();
        std::mem::swap(&mut self.effects.work, &mut self.prefetch_work);
        // Whatever else stops it will stop the request itself, if that gets so far.
        drop(self.charge(0).and_then(|()| body(self)));
        std::mem::swap(&mut self.effects.work, &mut self.prefetch_work);
        if self.effects.awaited.len() > awaited {
            return Err(Stop::Held(self.slot, Cause::NotReady));
        }
        Ok(())
    }

    /// Runs `body`, whose writes only take items away. They may take a few bytes more than they
    /// replace, and are allowed although memory is full.
    pub(crate) fn removing<T>(&mut self, body: impl FnOnce(&mut Self) -> T) -> T {
        let only_removes = self.effects.only_removes;
        let result = body(self);
        self.effects.only_removes = only_removes;
        result
    }

    /// Says that the request is likely to read this key. It is fetched if it is not settled.
    pub fn foresee(&mut self, key: &'a [u8]) -> Outcome {
        self.charge(STEP_WORK + key_work(key))?;
        let inherited = self.inherited.len();
        drop(self.look_up(key));
        self.inherited.truncate(inherited);
        Ok(())
    }

    /// Lets the cache misses of a command's first keys overlap.
    pub fn prefetch<'k>(&self, keys: impl Iterator<Item = &'k [u8]>) {
        if let Source::Log(log) = self.source {
            let short = keys
                .take(PREFETCHED_MAX)
                .filter(|it| it.len() <= SHORT_KEY_BYTES);
            log.prefetch_in(self.slot, short);
        }
    }

    /// The kind of what it has written to this key, if anything.
    #[inline]
    pub fn written(&self, key: &[u8]) -> Option<Kind> {
        Some(self.effects.writes[self.position(key)?].kind)
    }

    /// It rises with each write, also of a key that has one already.
    pub fn puts(&self) -> usize {
        self.puts
    }

    /// A time of expiry that has passed makes this a delete.
    pub fn put(&mut self, key: &'a [u8], kind: Kind, expires_at_ms: Option<u64>, value: &'a [u8]) {
        if self.is_past(expires_at_ms) {
            return self.delete(key);
        }
        self.rely_on(expires_at_ms);
        if let Togetherness::Unneeded(written) = &mut self.togetherness
            && !key.starts_with(&hidden_tag(self.slot))
            && written.replace(key).is_some_and(|other| other != key)
        {
            self.togetherness = Togetherness::Needed;
        }
        let write = Write {
            kind,
            expires_at_ms,
            key,
            value,
            ties: Ties::None,
            dates: Default::default(),
        };
        self.puts += 1;
        self.effects.work += key_work(key);
        self.effects.only_expiries = None;
        self.effects.only_removes &= matches!(kind, Kind::Tombstone | Kind::Receipts);
        let position = self.position(key);
        if kind != Kind::Page {
            (self.touches).note_write(position.unwrap_or(self.effects.writes.len()));
        }
        if let Some(position) = position {
            self.effects.writes[position] = write;
            return;
        }
        self.effects.work += if kind == Kind::Page {
            PAGE_WRITE_WORK
        } else {
            LOOKUP_WORK
        };
        if self.effects.writes.len() == 1 {
            self.effects.writes.reserve(UNINDEXED_WRITES / 2);
        }
        self.effects.writes.push(write);
        let (writes, hasher) = (&self.effects.writes, self.hasher());
        if writes.len() > UNINDEXED_WRITES {
            let hash = |&position: &usize| hasher.hash(writes[position].key);
            (self.positions).reserve(writes.capacity() - self.positions.len(), hash);
            for position in self.positions.len()..writes.len() {
                self.positions
                    .insert_unique(hash(&position), position, hash);
            }
        }
    }

    /// Makes room for so many more writes at once. The arena would keep each list that they outgrew.
    pub(crate) fn expect_writes(&mut self, count: usize) -> Outcome {
        self.set_aside(count * size_of::<Write>())?;
        self.effects.writes.reserve(count);
        Ok(())
    }

    /// Writes a value that was read, perhaps under another key or with another expiry.
    pub fn put_copy(&mut self, key: &'a [u8], value: Value, expires_at_ms: Option<u64>) {
        self.effects.expired += u32::from(self.is_past(expires_at_ms));
        let bytes = self.keep(value.bytes);
        self.put(key, value.kind, expires_at_ms, bytes);
    }

    /// Writes a tombstone, whether the key exists or not.
    pub fn delete(&mut self, key: &'a [u8]) {
        self.put(key, Kind::Tombstone, None, &[]);
    }

    /// Copies bytes to where they last until the request is appended.
    #[inline]
    pub fn keep(&mut self, bytes: &[u8]) -> &'a [u8] {
        self.count_copy(bytes.len());
        self.arena.alloc_slice_copy(bytes)
    }

    /// The same for the arguments of a command.
    pub fn keep_all(&mut self, args: &[&[u8]]) -> Outcome<&'a [&'a [u8]]> {
        let bytes: usize = args.iter().map(|arg| arg.len() + size_of::<&[u8]>()).sum();
        self.charge(bytes * FRESH_BYTE_WORK)?;
        let arena = self.arena;
        Ok(arena.alloc_slice_fill_iter(args.iter().map(|arg| &*arena.alloc_slice_copy(arg))))
    }

    /// As [`Self::keep`], for the concatenation of these parts.
    #[inline]
    pub fn join(&mut self, parts: &[&[u8]]) -> &'a [u8] {
        let mut joined =
            ArenaVec::with_capacity_in(parts.iter().map(|part| part.len()).sum(), self.arena);
        for part in parts.iter().filter(|it| !it.is_empty()) {
            joined.extend_from_slice_copy(part);
        }
        self.count_copy(joined.len());
        joined.into_bump_slice()
    }

    /// Begins the key of an entry that is ours and not a client's.
    #[inline]
    pub fn hidden_prefix(&self, purpose: u8) -> [u8; 4] {
        let [open, tag, close] = match &self.source {
            Source::Borrowed(it) => it.0.mark,
            _ => hidden_tag(self.slot),
        };
        [open, tag, close, purpose]
    }

    /// A number that is unlikely to have been given out before.
    pub fn fresh_number(&self) -> u64 {
        self.seed.wrapping_add(self.effects.work as u64)
    }

    /// The sequence number that the next new key of this request will be written with, or in a job
    /// a lower one. No other entry of the slot has had it or will have, under any owner.
    pub(crate) fn next_seq(&mut self) -> Seq {
        match &mut self.source {
            Source::Log(log) => Seq(log.last_seq().0 + 1 + self.effects.writes.len() as u64),
            Source::Loan(loan) => loan.0.take_id(),
            Source::Borrowed(_) => Seq(FIRST_NEW_ALIAS + self.effects.writes.len() as u64),
        }
    }

    /// Counts work that is done. The next [`Self::charge`] sees whether it was too much.
    pub fn count_work(&mut self, work: usize) {
        self.effects.work += work;
    }

    /// Counts the work of searching some encoded items.
    pub(crate) fn count_items(&mut self, items: &[u8]) {
        self.count_work(items.len().min(ITEMS_BYTES_MAX) * ITEM_BYTE_WORK);
    }

    /// Counts work, and refuses the request once it has done too much.
    #[inline(always)]
    pub fn charge(&mut self, work: usize) -> Outcome {
        self.effects.work = self.effects.work.saturating_add(work);
        // Each call counts as a step, since the price that it was given may be far too low.
        self.unchecked_work = self
            .unchecked_work
            .wrapping_add(work)
            .wrapping_add(STEP_WORK);
        if self.effects.work <= self.work_max && self.unchecked_work < UNCHECKED_WORK {
            return Ok(());
        }
        self.check_limits()
    }

    #[inline(never)]
    fn check_limits(&mut self) -> Outcome {
        if self.effects.work > self.work_max {
            self.effects.work = self.effects.work.min(2 * self.work_max + 1);
            self.unchecked_work = 0;
            return Err(TOO_MUCH);
        }
        self.check_deadline()
    }

    /// Refuses the request if it has had its processor time, and then so does every later charge.
    pub fn check_deadline(&mut self) -> Outcome {
        if !matches!(self.source, Source::Log(_)) {
            workers::note_bytes(self.arena.allocated_bytes() - self.arena.chunk_capacity());
        }
        if self.deadline.has_passed() {
            self.unchecked_work = UNCHECKED_WORK;
            return Err(TOO_SLOW);
        }
        self.unchecked_work = 0;
        Ok(())
    }

    /// How much more work the request may do before it is refused.
    pub fn work_left(&self) -> usize {
        self.work_max.saturating_sub(self.effects.work)
    }

    /// What the request has been charged.
    pub fn work(&self) -> usize {
        self.effects.work
    }

    /// Goes before one allocation that may be far larger than what the request has read, once that is
    /// charged. A job's other allocations are counted afterwards.
    pub fn set_aside(&self, bytes: usize) -> Outcome {
        workers::will_allocate(bytes).then_some(()).ok_or(TOO_MUCH)
    }

    /// What is put there lasts until the request is appended.
    pub fn arena(&self) -> &'a Bump {
        self.arena
    }

    /// Refuses the request if a value of this size could not be stored.
    pub fn check_value_size(&self, bytes: usize) -> Outcome {
        let most = self.value_bytes_max();
        if bytes <= most {
            return Ok(());
        }
        Err(Stop::Refused(
            format!("ERR string exceeds maximum allowed size ({most} bytes)").into(),
        ))
    }

    /// Refuses early what could not be appended as one record.
    pub(crate) fn check_record_size(&self, bytes: usize) -> Outcome {
        if bytes > self.record_bytes_max() {
            Err(TOO_MUCH)
        } else {
            Ok(())
        }
    }

    pub(crate) fn record_bytes_max(&self) -> usize {
        match self.source {
            Source::Log(log) => log.record_bytes_max(),
            Source::Loan(_) | Source::Borrowed(_) => self.bytes_max,
        }
    }

    /// The slot that all its keys are in.
    pub fn slot(&self) -> Slot {
        self.slot
    }

    /// The epoch of the slot, which changes when the slot comes back from another owner.
    pub fn assignment(&self) -> Option<AssignmentId> {
        match &self.source {
            Source::Log(log) => log.assignment(self.slot),
            Source::Loan(loan) => loan.0.terms.assignment,
            Source::Borrowed(_) => None,
        }
    }

    /// The longest value that one entry of the log may have.
    pub fn value_bytes_max(&self) -> usize {
        match &self.source {
            Source::Log(log) => log.value_bytes_max(),
            Source::Loan(loan) => loan.0.value_bytes_max,
            Source::Borrowed(it) => it.0.value_bytes_max,
        }
    }

    /// The request has read or written a value with this expiry, and has taken it to be alive.
    pub(crate) fn rely_on(&mut self, expires_at_ms: Option<u64>) {
        let both = self
            .effects
            .first_expiry_ms
            .into_iter()
            .chain(expires_at_ms.map(|it| self.calendar.end_ms(it)));
        self.effects.first_expiry_ms = both.min();
    }

    #[inline]
    fn look_up(&mut self, key: &'a [u8]) -> Outcome<Option<Value<'log>>> {
        let Some(entry) = self.find_plain(key) else {
            return self.look_up_anywhere(key);
        };
        if let Some(entry) = entry.filter(|it| it.has_ties()) {
            self.inherit(key, &entry.decode());
        }
        Ok(entry.map(|entry| Value {
            kind: entry.kind(),
            expires_at_ms: entry.expires_at_ms(),
            bytes: entry.value(),
        }))
    }

    #[inline(always)]
    fn find_plain(&mut self, key: &[u8]) -> Option<Option<Encoded<'log>>> {
        match (&self.source, self.final_above, &self.part, self.is_of_saved) {
            (Source::Log(log), None, None, false) => {
                reader::find_plain(log, (self.slot, key), &mut self.effects)
            }
            _ => None,
        }
    }

    #[inline(never)]
    fn look_up_anywhere(&mut self, key: &'a [u8]) -> Outcome<Option<Value<'log>>> {
        if self.page_waits_left > 0
            && matches!(&self.source, Source::Borrowed(it) if it.0.is_hidden(key))
        {
            self.page_waits_left -= u8::from(self.wait_for([key].into_iter())?);
        }
        let mut reader = Reader {
            slot: self.slot,
            final_above: self.final_above,
            is_of_saved: self.is_of_saved,
            part: self.part.clone(),
            effects: &mut self.effects,
        };
        let entry = match &mut self.source {
            Source::Log(log) => reader.find(log, key)?,
            Source::Loan(it) => it.1.find(&it.0, reader, self.seed, key)?,
            Source::Borrowed(it) => it.1.find_borrowed(&it.0, reader, self.seed, key)?,
        };
        if !matches!(self.source, Source::Log(_))
            && let Some(entry) = entry.filter(|it| it.value.len() > self.value_bytes_max())
        {
            self.effects.oversized.push((key, entry.value.len()));
        }
        entry.inspect(|it| self.inherit(key, it));
        Ok(entry.map(|entry| Value {
            kind: entry.kind,
            expires_at_ms: entry.expires_at_ms,
            bytes: entry.value,
        }))
    }

    fn inherit(&mut self, key: &'a [u8], entry: &Entry<'log>) {
        match entry.ties {
            Ties::None => {}
            ties if FarTies::are_broken(ties, self.source.losses()) => self.has_met_torn = true,
            _ if Mutant::ChangeDropsTies.is_on() => {}
            _ if self.is_past(entry.ends_at_ms(&self.calendar)) => {}
            ties => self.inherited.push(Inherited {
                by: key,
                from: key,
                ties,
            }),
        }
    }

    fn count_copy(&mut self, bytes: usize) {
        // The steps that come with each small copy are charged enough to cover its faults too.
        let large_part = bytes.saturating_sub(SMALL_COPY_BYTES);
        self.effects.work += bytes + large_part * (FRESH_BYTE_WORK - 1);
    }

    #[inline]
    fn position(&self, key: &[u8]) -> Option<usize> {
        // The keys of pages differ mostly at their ends, and comparing those first saves a call.
        let is_its = |write: &Write| write.key.last() == key.last() && write.key == key;
        let writes = &self.effects.writes;
        if writes.len() <= UNINDEXED_WRITES {
            return writes.iter().position(is_its);
        }
        let hash = self.hasher().hash(key);
        self.positions
            .find(hash, |&it| is_its(&writes[it]))
            .copied()
    }

    /// Clients do not know the seed, so they cannot choose keys that collide.
    fn hasher(&self) -> SipHasher13 {
        SipHasher13::new_with_keys(self.seed, 0)
    }
}
