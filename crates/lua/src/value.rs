//! Lua's values. Each is a small handle into the heap, and none holds an address.

use crate::library::Native;

#[derive(Clone, Copy, Default)]
pub enum Value {
    #[default]
    Nil,
    Bool(bool),
    Number(f64),
    Str(Str),
    Table(TableId),
    Function(u32),
    Native(&'static Native),
    Coroutine(u32),
    /// `cjson.null`, which is the only userdata.
    Null,
    /// Stands on the stack in place of a local variable that a closure has captured. Scripts never
    /// see it.
    Cell(u32),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct TableId(pub u32);

/// A range of the heap's bytes. Strings are not interned, so equal strings may lie in two places.
#[derive(Clone, Copy, Default)]
pub struct Str {
    pub start: u32,
    pub len: u32,
    /// Zero if it has not been computed. Constants have theirs.
    pub hash: u32,
}

impl Value {
    pub fn is_nil(self) -> bool {
        matches!(self, Value::Nil)
    }

    pub fn is_true(self) -> bool {
        !matches!(self, Value::Nil | Value::Bool(false))
    }

    pub fn type_name(self) -> &'static str {
        match self {
            Value::Nil => "nil",
            Value::Bool(_) => "boolean",
            Value::Number(_) => "number",
            Value::Str(_) => "string",
            Value::Table(_) => "table",
            Value::Function(_) | Value::Native(_) => "function",
            Value::Coroutine(_) => "thread",
            Value::Null | Value::Cell(_) => "userdata",
        }
    }

    /// Stands in for the address of an object, and is the same in every run.
    pub fn identity(self) -> u32 {
        match self {
            Value::Table(TableId(id)) | Value::Function(id) | Value::Coroutine(id) => id,
            Value::Native(native) => hash_bytes(native.name.as_bytes()),
            _ => 0,
        }
    }

    /// Equality without metamethods. `text` is the heap's bytes.
    #[inline]
    pub fn equals(self, other: Value, text: &[u8]) -> bool {
        match (self, other) {
            (Value::Str(a), Value::Str(b)) => a.len == b.len && a.of(text) == b.of(text),
            (Value::Number(a), Value::Number(b)) => a == b,
            (Value::Nil, Value::Nil) | (Value::Null, Value::Null) => true,
            (Value::Bool(a), Value::Bool(b)) => a == b,
            (Value::Table(a), Value::Table(b)) => a == b,
            (Value::Function(a), Value::Function(b)) => a == b,
            (Value::Coroutine(a), Value::Coroutine(b)) => a == b,
            (Value::Native(a), Value::Native(b)) => std::ptr::eq(a, b),
            _ => false,
        }
    }

    /// The most that [`Self::equals`] can cost.
    #[inline]
    pub fn comparing_work(self) -> usize {
        match self {
            Value::Str(string) => string.len() / 4,
            _ => 0,
        }
    }
}

impl From<usize> for Value {
    fn from(number: usize) -> Value {
        Value::Number(number as f64)
    }
}

impl Str {
    pub fn len(self) -> usize {
        self.len as usize
    }

    #[inline]
    pub fn of(self, text: &[u8]) -> &[u8] {
        &text[self.start as usize..][..self.len()]
    }

    pub fn slice(self, range: std::ops::Range<usize>) -> Str {
        assert!(range.start <= range.end && range.end <= self.len());
        Str {
            start: self.start + range.start as u32,
            len: range.len() as u32,
            hash: 0,
        }
    }
}

/// Never zero. It need not resist flooding, because a script pays for every collision.
pub fn hash_bytes(bytes: &[u8]) -> u32 {
    let (words, rest) = bytes.as_chunks();
    let last = rest.iter().fold(0, |word, &b| word << 8 | u64::from(b));
    let words = words.iter().map(|word| u64::from_le_bytes(*word));
    let hash = words.fold(bytes.len() as u64, |hash, word| mix(hash ^ word));
    mix(hash ^ last.rotate_left(8)) as u32 | 1 << 31
}

pub fn mix(word: u64) -> u64 {
    let product = u128::from(word) * 0x9e37_79b9_7f4a_7c15;
    product as u64 ^ (product >> 64) as u64
}
