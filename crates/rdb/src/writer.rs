//! Writes lengths, strings and values.

use crate::{Value, hash, stream};

/// Appends to a buffer.
pub struct Writer<'o>(pub &'o mut Vec<u8>);

impl Writer<'_> {
    pub fn length(&mut self, length: u64) {
        match length {
            ..0x40 => self.0.push(length as u8),
            0x40..0x4000 => self.0.extend((0x4000 + length as u16).to_be_bytes()),
            0x4000..=0xffff_ffff => {
                self.0.push(0x80);
                self.0.extend((length as u32).to_be_bytes());
            }
            _ => {
                self.0.push(0x81);
                self.0.extend(length.to_be_bytes());
            }
        }
    }

    pub fn string(&mut self, bytes: &[u8]) {
        self.length(bytes.len() as u64);
        self.0.extend_from_slice(bytes);
    }

    /// Writes a value without its [`Value::tag`]. A collection is its length and then its items,
    /// so one that is too large to hold can be written with the methods above.
    pub fn value(&mut self, value: &Value) {
        match value {
            Value::String(bytes) => self.string(bytes),
            Value::List(elements) | Value::Set(elements) => {
                self.length(elements.len() as u64);
                elements.iter().for_each(|element| self.string(element));
            }
            Value::SortedSet(members) => {
                self.length(members.len() as u64);
                for (member, score) in members {
                    self.string(member);
                    self.0.extend(score.to_le_bytes());
                }
            }
            Value::Hash(fields) => {
                self.length(fields.len() as u64);
                for (name, value) in fields {
                    self.string(name);
                    self.string(value);
                }
            }
            Value::ExpiringHash(fields) => hash::write(self, fields),
            Value::Stream(stream) => stream::write(self, stream),
        }
    }
}
