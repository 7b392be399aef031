//! A Lua table: an array for the keys from 1 on, and the other keys in the order of their insertion.

use crate::meter::{ALLOCATION, Halt, Meter, STEP};
use crate::value::{TableId, Value, hash_bytes, mix};

/// So many entries are searched one by one, which spares most tables an index.
const UNINDEXED_ENTRIES: usize = 8;
/// What an item takes on average, given that vectors grow by doubling.
const ITEM_BYTES: usize = 24;
const ENTRY_BYTES: usize = 64;

#[derive(Default)]
pub struct Table {
    /// It never shrinks, so that a key keeps its place in a traversal. No entry has a value for the key after
    /// its last.
    array: Vec<Value>,
    /// What `#` gives. That item is not nil, and the next is.
    length: usize,
    /// A deleted entry keeps its key, so that a traversal can go on from it.
    entries: Vec<Entry>,
    /// Positions in `entries` plus one, found by linear probing. It is at most half full.
    index: Vec<u32>,
    pub metatable: Option<TableId>,
}

#[derive(Clone, Copy)]
struct Entry {
    key: Value,
    value: Value,
    hash: u32,
}

/// What a table needs from the rest of the heap.
pub struct Context<'h> {
    pub text: &'h [u8],
    pub meter: &'h mut Meter,
}

/// `next` was given a key that the table has never had.
pub struct UnknownKey;

impl Table {
    pub fn len(&self) -> usize {
        self.length
    }

    #[inline]
    pub fn get(&self, key: Value, context: &mut Context) -> Value {
        if let Some(item) = array_position(key).and_then(|at| self.array.get(at)) {
            return *item;
        }
        if self.entries.is_empty() {
            return Value::Nil;
        }
        self.find(key, hash_of(key, context), context)
            .map_or(Value::Nil, |at| self.entries[at].value)
    }

    /// The key is neither nil nor NaN.
    pub fn set(&mut self, key: Value, value: Value, context: &mut Context) -> Result<(), Halt> {
        match array_position(key) {
            Some(at) if at < self.array.len() => {
                self.array[at] = value;
                self.adjust_length(context.meter);
                return Ok(());
            }
            Some(at) if at == self.array.len() && !value.is_nil() => {
                self.push(Some(value), context)?;
                return self.absorb_successors(context);
            }
            _ => {}
        }
        let hash = hash_of(key, context);
        match self.find(key, hash, context) {
            Some(at) => self.entries[at].value = value,
            None if value.is_nil() => {}
            None => self.insert(Entry { key, value, hash }, context.meter)?,
        }
        Ok(())
    }

    /// Stores a constructor's items after the first `before`. Nils among them count toward the
    /// length, as they do in Lua.
    pub fn set_list(
        &mut self,
        before: usize,
        items: &[Value],
        context: &mut Context,
    ) -> Result<(), Halt> {
        while self.array.len() < before {
            self.push(None, context)?;
        }
        for (at, &item) in (before..).zip(items) {
            match self.array.get_mut(at) {
                Some(place) => *place = item,
                None => self.push(Some(item), context)?,
            }
        }
        self.length = match self.array.last() {
            Some(Value::Nil) => bisect(0, self.array.len(), |key| !self.array[key - 1].is_nil()),
            _ => self.array.len(),
        };
        self.absorb_successors(context)
    }

    /// The key and value that follow `key`, or the first if it is nil.
    pub fn next(
        &self,
        key: Value,
        context: &mut Context,
    ) -> Result<Option<(Value, Value)>, UnknownKey> {
        let items = self.array.len();
        let mut position = match array_position(key) {
            _ if key.is_nil() => 0,
            Some(at) if at < items => at + 1,
            in_array => match self.find(key, hash_of(key, context), context) {
                Some(at) => items + at + 1,
                // The traversal has cleared the end of the array.
                None if in_array.is_some() => items,
                None => return Err(UnknownKey),
            },
        };
        Ok(self.advance(&mut position, context.meter))
    }

    /// A traversal by position, which begins at 0.
    pub fn advance(&self, position: &mut usize, meter: &mut Meter) -> Option<(Value, Value)> {
        loop {
            meter.note(STEP);
            let (key, value) = match self.array.get(*position) {
                Some(&item) => (Value::from(*position + 1), item),
                None => {
                    let entry = self.entries.get(*position - self.array.len())?;
                    (entry.key, entry.value)
                }
            };
            *position += 1;
            if !value.is_nil() {
                return Some((key, value));
            }
        }
    }

    /// The items from 1 to the length, for functions that rearrange them. The last must not become
    /// nil.
    pub fn items_mut(&mut self) -> &mut [Value] {
        &mut self.array[..self.length]
    }

    /// Its items, keys and values, for the collector. The key of a deleted entry is among them.
    pub fn each_value(&mut self, visit: impl FnMut(&mut Value)) {
        let entries = self
            .entries
            .iter_mut()
            .flat_map(|it| [&mut it.key, &mut it.value]);
        self.array.iter_mut().chain(entries).for_each(visit);
    }

    /// What has been allocated for those.
    pub fn paid_bytes(&self) -> usize {
        let paid = |count: usize, bytes| if count > 0 { (count + 2) * bytes } else { 0 };
        paid(self.array.len(), ITEM_BYTES) + paid(self.entries.len(), ENTRY_BYTES)
    }

    fn adjust_length(&mut self, meter: &mut Meter) {
        let before = self.length;
        while self.array.get(self.length).is_some_and(|it| !it.is_nil()) {
            self.length += 1;
        }
        while self.array[..self.length]
            .last()
            .is_some_and(|it| it.is_nil())
        {
            self.length -= 1;
        }
        // The price of the assignment covers one item.
        meter.note(self.length.abs_diff(before).saturating_sub(1) * STEP);
    }

    /// Lengthens the array by `item`, or by the value that the entries have for that key.
    fn push(&mut self, item: Option<Value>, context: &mut Context) -> Result<(), Halt> {
        if self.array.capacity() == 0 {
            context.meter.note(ALLOCATION);
            context.meter.allocate(2 * ITEM_BYTES)?;
        }
        context.meter.allocate(ITEM_BYTES)?;
        let mut moved = Value::Nil;
        if let Some(at) = self.successor(context) {
            self.entries[at].key = Value::Nil;
            moved = std::mem::take(&mut self.entries[at].value);
        }
        self.array.push(item.unwrap_or(moved));
        self.adjust_length(context.meter);
        Ok(())
    }

    fn absorb_successors(&mut self, context: &mut Context) -> Result<(), Halt> {
        while self
            .successor(context)
            .is_some_and(|at| !self.entries[at].value.is_nil())
        {
            self.push(None, context)?;
        }
        Ok(())
    }

    /// The entry whose key follows the array's last.
    fn successor(&self, context: &mut Context) -> Option<usize> {
        if self.entries.is_empty() {
            return None;
        }
        let key = Value::from(self.array.len() + 1);
        self.find(key, hash_of(key, context), context)
    }

    #[inline]
    fn find(&self, key: Value, hash: u32, context: &mut Context) -> Option<usize> {
        let is_match = |entry: &Entry, context: &mut Context| {
            entry.hash == hash && {
                context.meter.note(STEP + key.comparing_work());
                !key.is_nil() && entry.key.equals(key, context.text)
            }
        };
        if self.index.is_empty() {
            context.meter.note(STEP);
            return self.entries.iter().position(|it| is_match(it, context));
        }
        let mask = self.index.len() - 1;
        let mut place = hash as usize & mask;
        loop {
            context.meter.note(self.probing_work());
            let at = (self.index[place] as usize).checked_sub(1)?;
            if is_match(&self.entries[at], context) {
                return Some(at);
            }
            place = (place + 1) & mask;
        }
    }

    /// A large table does not fit the processor's caches.
    fn probing_work(&self) -> usize {
        STEP + (self.entries.len() / 1024).min(8 * STEP)
    }

    fn insert(&mut self, entry: Entry, meter: &mut Meter) -> Result<(), Halt> {
        if self.entries.capacity() == 0 {
            meter.note(ALLOCATION);
            meter.allocate(2 * ENTRY_BYTES)?;
        }
        meter.allocate(ENTRY_BYTES)?;
        self.entries.push(entry);
        let count = self.entries.len();
        if count <= UNINDEXED_ENTRIES {
            return Ok(());
        }
        let mut unindexed = count - 1..count;
        if 2 * count > self.index.len() {
            self.index = vec![0; (2 * count).next_power_of_two()];
            unindexed = 0..count;
        }
        let mask = self.index.len() - 1;
        for at in unindexed {
            let mut place = self.entries[at].hash as usize & mask;
            while self.index[place] != 0 {
                meter.charge(STEP)?;
                place = (place + 1) & mask;
            }
            self.index[place] = at as u32 + 1;
        }
        Ok(())
    }
}

/// Lua's search for a length, between a key that is 0 or has a value, and one that has none.
pub fn bisect(mut present: usize, mut absent: usize, has_value: impl Fn(usize) -> bool) -> usize {
    while absent - present > 1 {
        match present.midpoint(absent) {
            key if has_value(key) => present = key,
            key => absent = key,
        }
    }
    present
}

#[inline]
fn array_position(key: Value) -> Option<usize> {
    match key {
        Value::Number(number) if f64::from(number as u32) == number => {
            (number as usize).checked_sub(1)
        }
        _ => None,
    }
}

#[inline]
fn hash_of(key: Value, context: &mut Context) -> u32 {
    match key {
        Value::Str(string) if string.hash != 0 => string.hash,
        Value::Str(string) => {
            context.meter.note(STEP + string.len());
            hash_bytes(string.of(context.text))
        }
        // Adding zero makes the two zeros the same.
        Value::Number(number) => mix(mix((number + 0.0).to_bits())) as u32,
        other => mix(other.identity().into()) as u32,
    }
}
