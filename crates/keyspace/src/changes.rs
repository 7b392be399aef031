//! What a request has done, as commands for the feed (rule: changes-share-their-record).
//!
//! They are effects, which give the same result wherever and whenever they are run. [`View::put`] tells of strings and
//! deletions, and each method that changes a collection tells of its own items. A collection that is written with
//! nothing told makes the change *missing*, so an omission costs readers a copy of the slot, and never misleads them.

use crate::collection::Collection;
use crate::contents::Contents;
use crate::item::Item;
use crate::sorted_set::Score;
use crate::types::Type;
use crate::view::View;
use scatterback_log::feed::Change;
use scatterback_log::{Kind, Write};
use scatterback_probes::Mutant;
use scatterback_protocol::Slot;
use scatterback_protocol::steady::Calendar;
use std::collections::BTreeMap;
use std::ops::Range;

/// A command has no more items than this, and ends with the item that takes it beyond so many bytes.
pub const ITEMS_MAX: usize = 1000;
const COMMAND_BYTES: usize = 256 << 10;

/// Collects one request's changes. It is made only when a request writes while the feed is on.
#[derive(Default)]
pub struct Recorder {
    /// What is being written has been told of.
    is_told: bool,
    /// How often a client's key has been written.
    writes: u32,
    /// That of the view's own slot.
    pub own: Change,
    /// Those of a trade's other slots.
    others: BTreeMap<Slot, Change>,
}

/// Adds the commands for one key to a change.
pub struct Teller<'t> {
    key: &'t [u8],
    change: &'t mut Change,
    /// For the dates of what is stored in steady time.
    pub calendar: Calendar,
}

/// What has been told ahead of a write. It is nothing while the feed is off.
#[must_use]
pub struct Told<'k>(Option<Before<'k>>);

struct Before<'k> {
    was_told: bool,
    writes: u32,
    /// The key, and how many commands and bytes its change had.
    said: Option<(&'k [u8], u64, usize)>,
}

impl Recorder {
    /// What a job or a trade has done to its `own` slot, or to another.
    pub fn take(&mut self, slot: Slot, own: Slot) -> Change {
        match slot == own {
            true => std::mem::take(&mut self.own),
            false => self.others.remove(&slot).unwrap_or_default(),
        }
    }

    /// Adds the changes of a later trade with the same home.
    pub(crate) fn extend(&mut self, later: &Recorder) {
        if Mutant::FeedLosesRiders.is_on() {
            self.own = Change::default();
        }
        self.own.extend(&later.own);
        for (&slot, change) in &later.others {
            self.others.entry(slot).or_default().extend(change);
        }
    }
}

impl Told<'_> {
    /// Runs `body`, which does what was told. If that writes no client's key, the telling is taken back. Deletions
    /// tell of themselves.
    #[inline(always)]
    pub fn by<'a, 'log, T>(
        self,
        keys: &mut View<'a, 'log>,
        body: impl FnOnce(&mut View<'a, 'log>) -> T,
    ) -> T {
        let result = body(keys);
        if let Some(before) = self.0 {
            before.end(keys);
        }
        result
    }
}

impl<'k> Before<'k> {
    #[inline(never)]
    fn begin(keys: &mut View, key: Option<&'k [u8]>, say: impl FnOnce(&mut Teller)) -> Before<'k> {
        let was_told = std::mem::replace(&mut recorder(keys).is_told, true);
        let said = key.filter(|_| !was_told).map(|key| {
            let mut teller = teller(keys, key);
            let before = (key, teller.change.commands, teller.change.text.len());
            say(&mut teller);
            before
        });
        let writes = recorder(keys).writes;
        Before {
            was_told,
            writes,
            said,
        }
    }

    #[inline(never)]
    fn end(self, keys: &mut View) {
        recorder(keys).is_told = self.was_told;
        if let Some((key, commands, bytes)) =
            self.said.filter(|_| self.writes == recorder(keys).writes)
        {
            let change = teller(keys, key).change;
            change.commands = commands;
            change.text.truncate(bytes);
        }
    }
}

/// Has `say` tell what is about to become of this key, unless that is part of something that has been told.
#[inline(always)]
pub fn tell<'k>(keys: &mut View, key: &'k [u8], say: impl FnOnce(&mut Teller)) -> Told<'k> {
    Told(keys.is_fed.then(|| Before::begin(keys, Some(key), say)))
}

/// Runs `body`, whose effect the caller tells of, or which has none that a client could see.
#[inline(always)]
pub fn untold<'a, 'log, T>(
    keys: &mut View<'a, 'log>,
    body: impl FnOnce(&mut View<'a, 'log>) -> T,
) -> T {
    Told(keys.is_fed.then(|| Before::begin(keys, None, |_| ()))).by(keys, body)
}

/// Whether the feed wants to be told of what is written now.
#[inline]
pub fn are_wanted(keys: &View) -> bool {
    keys.is_fed && !(keys.effects.changes.as_ref()).is_some_and(|it| it.is_told)
}

/// For a caller that has asked [`are_wanted`].
pub fn teller<'t>(keys: &'t mut View, key: &'t [u8]) -> Teller<'t> {
    let other = (keys.is_across().then(|| Slot::of(key))).filter(|&it| it != keys.slot());
    let (calendar, recorder) = (keys.calendar, recorder(keys));
    let change = match other {
        Some(slot) => recorder.others.entry(slot).or_default(),
        None => &mut recorder.own,
    };
    Teller {
        key,
        change,
        calendar,
    }
}

/// Gives a view the change of the job or the trade whose writes it has adopted.
pub fn adopt(keys: &mut View, change: impl FnOnce() -> Change) {
    if keys.is_fed {
        recorder(keys).own = change();
    }
}

fn recorder<'v>(keys: &'v mut View) -> &'v mut Recorder {
    keys.effects.changes.get_or_insert_default()
}

/// Is given every write while the feed is on.
#[inline(never)]
pub(crate) fn note(keys: &mut View, write: &Write) {
    if write.key.starts_with(&keys.hidden_prefix(0)[..3]) {
        return;
    }
    recorder(keys).writes = recorder(keys).writes.wrapping_add(1);
    let (is_wanted, mut teller) = (are_wanted(keys), teller(keys, write.key));
    match write.kind {
        Kind::Tombstone => teller.say("DEL", &[]),
        _ if !is_wanted => {}
        Kind::String => teller.string(write.value, write.expires_at_ms),
        _ => teller.give_up(),
    }
}

/// The text of a number or an id.
pub fn text(it: impl ToString) -> Vec<u8> {
    it.to_string().into_bytes()
}

impl Teller<'_> {
    /// A command whose key follows its name.
    pub fn say(&mut self, name: &str, rest: &[&[u8]]) {
        let words = rest.iter().chain([&self.key]);
        self.change
            .reserve(words.map(|it| it.len() + 16).sum::<usize>() + 32);
        self.change.begin(2 + rest.len());
        let words = [name.as_bytes(), self.key].into_iter();
        (words.chain(rest.iter().copied())).for_each(|it| self.change.word(it));
    }

    /// A subcommand of `XGROUP`.
    pub fn say_of_group(&mut self, action: &str, rest: &[&[u8]]) {
        (self.change).push(&[&[b"XGROUP", action.as_bytes(), self.key], rest].concat());
    }

    /// No command could say what has happened.
    pub fn give_up(&mut self) {
        *self.change = Change::missing();
    }

    /// The key has another deadline, or none.
    pub fn deadline(&mut self, at_ms: Option<u64>) {
        match at_ms {
            Some(at_ms) => self.say("PEXPIREAT", &[&self.date(at_ms)]),
            None => self.say("PERSIST", &[]),
        }
    }

    /// The key has been given this value. `dump` gives the payload for a stream, whose groups no other commands
    /// could make.
    pub fn whole(
        &mut self,
        contents: Contents,
        expires_at_ms: Option<u64>,
        dump: impl FnOnce(Contents) -> Vec<u8>,
    ) {
        let (of, items) = match contents {
            Contents::String(bytes) => return self.string(&bytes, expires_at_ms),
            Contents::Hash(fields) => (Type::Hash, fields),
            Contents::Set(names) => (Type::Set, names.into_iter().map(Item::named).collect()),
            Contents::List(names) => (Type::List, names.into_iter().map(Item::named).collect()),
            Contents::SortedSet(members) => {
                let tell = |items: Vec<Item>| self.replaced(Type::SortedSet, &items, expires_at_ms);
                return crate::sorted_set::with_items(&members, tell);
            }
            Contents::ExpiringHash(fields) => {
                let items = Vec::from_iter(fields.iter().map(|it| it.0));
                self.replaced(Type::Hash, &items, expires_at_ms);
                let expiring = fields.iter().filter(|it| it.1.is_some());
                return expiring.for_each(|it| self.field_deadlines(&[it.0.name], it.1));
            }
            Contents::Stream(..) => {
                self.say("RESTORE", &[b"0", &dump(contents), b"REPLACE"]);
                return self.deadline_if_any(expires_at_ms);
            }
        };
        self.replaced(of, &items, expires_at_ms);
    }

    pub(crate) fn string(&mut self, bytes: &[u8], expires_at_ms: Option<u64>) {
        match expires_at_ms {
            Some(at_ms) => self.say("SET", &[bytes, b"PXAT", &self.date(at_ms)]),
            None => self.say("SET", &[bytes]),
        }
    }

    pub(crate) fn field_deadlines(&mut self, names: &[&[u8]], at_ms: Option<u64>) {
        for names in batches(names, |it| it.len()) {
            let (count, at) = (text(names.len()), at_ms.map(|it| self.date(it)));
            let name = if at.is_some() {
                "HPEXPIREAT"
            } else {
                "HPERSIST"
            };
            self.say(
                name,
                &[at.as_deref().as_slice(), &[b"FIELDS", &count], names].concat(),
            );
        }
    }

    pub(crate) fn replaced(&mut self, of: Type, items: &[Item], expires_at_ms: Option<u64>) {
        if !items.is_empty() {
            self.say("DEL", &[]);
            self.put(of, items);
            self.deadline_if_any(expires_at_ms);
        }
    }

    /// In a list, they go at the end.
    pub(crate) fn put(&mut self, of: Type, items: &[Item]) {
        for items in batches(items, |it| it.encoded_bytes()) {
            let (name, words) = match of {
                Type::Hash => ("HSET", 2),
                Type::Set => ("SADD", 1),
                Type::List => ("RPUSH", 1),
                Type::SortedSet => ("ZADD", 2),
                _ => return self.give_up(),
            };
            let change = &mut *self.change;
            change.reserve(128);
            change.begin(2 + words * items.len());
            change.word(name.as_bytes());
            change.word(self.key);
            for &item in items {
                if of == Type::SortedSet {
                    // This is the shortest text that reads back as the same score.
                    let score = format!("{:?}", Score::of(item));
                    change.word(score.trim_end_matches(".0").as_bytes());
                }
                change.word(item.name);
                if of == Type::Hash {
                    change.word(item.value);
                }
            }
        }
    }

    pub(crate) fn removed(&mut self, of: Type, names: &[&[u8]]) {
        match of {
            Type::Hash => self.say_in_batches("HDEL", names),
            Type::Set => self.say_in_batches("SREM", names),
            Type::SortedSet => self.say_in_batches("ZREM", names),
            _ => self.give_up(),
        }
    }

    pub(crate) fn replaced_at(&mut self, rank: u64, item: Item) {
        self.say("LSET", &[&text(rank), item.name]);
    }

    pub(crate) fn inserted(&mut self, into: &Collection, rank: u64, items: &[Item]) {
        match into.type_of() {
            Type::List if rank >= into.len() => self.put(Type::List, items),
            Type::List if rank == 0 => {
                let names = Vec::from_iter(items.iter().rev().map(|it| it.name));
                self.say_in_batches("LPUSH", &names);
            }
            _ => self.give_up(),
        }
    }

    /// These ranks have been removed from among so many items.
    pub(crate) fn cut(&mut self, of: Type, Range { start, end }: Range<u64>, len: u64) {
        match of {
            Type::SortedSet => self.say("ZREMRANGEBYRANK", &[&text(start), &text(end - 1)]),
            _ if start == 0 => self.kept(of, end..len),
            _ if end == len => self.kept(of, 0..start),
            _ => self.give_up(),
        }
    }

    pub(crate) fn kept(&mut self, of: Type, ranks: Range<u64>) {
        match of {
            Type::List if ranks.is_empty() => {}
            Type::List => self.say("LTRIM", &[&text(ranks.start), &text(ranks.end - 1)]),
            _ => self.give_up(),
        }
    }

    fn date(&self, deadline: u64) -> Vec<u8> {
        text(self.calendar.date_of(deadline))
    }

    fn deadline_if_any(&mut self, at_ms: Option<u64>) {
        if at_ms.is_some() {
            self.deadline(at_ms);
        }
    }

    fn say_in_batches(&mut self, name: &str, words: &[&[u8]]) {
        batches(words, |it| it.len()).for_each(|it| self.say(name, it));
    }
}

/// Cuts items into as many as go into one command.
fn batches<T>(mut items: &[T], bytes_of: impl Fn(&T) -> usize) -> impl Iterator<Item = &[T]> {
    std::iter::from_fn(move || {
        let mut bytes = 0;
        let fits = |it: &&T| {
            let has_room = bytes < COMMAND_BYTES;
            bytes += bytes_of(it);
            has_room
        };
        let count = items.iter().take(ITEMS_MAX).take_while(fits).count();
        items.split_off(..count).filter(|it| !it.is_empty())
    })
}
