//! Turns commands' replies into Lua values, and a script's result into a reply.

use crate::heap::Heap;
use crate::meter::{Halt, STEP};
use crate::number;
use crate::value::{Str, TableId, Value};

/// A table that is nested deeper becomes an error, which also ends a cycle.
const DEPTH_MAX: usize = 1000;

/// A table with one field, which is how Lua shows the kinds of reply that it has no type for.
pub fn wrap(heap: &mut Heap, field: &str, value: Value) -> Result<Value, Halt> {
    let table = heap.new_table()?;
    heap.set_field(table, field, value)?;
    Ok(Value::Table(table))
}

/// Takes one reply from the front of what the server has written.
pub fn read(heap: &mut Heap, reply: &mut &[u8]) -> Result<Value, Halt> {
    heap.meter.charge(4 * STEP)?;
    let end = reply.iter().position(|&byte| byte == b'\r').unwrap_or(0);
    let [kind, line @ ..] = take_line(reply, end) else {
        return Ok(Value::Nil);
    };
    let number = || number::parse(line).unwrap_or_default();
    let (field, value) = match kind {
        b':' => return Ok(Value::Number(number())),
        b'#' => return Ok(Value::Bool(line == b"t")),
        b'$' | b'*' if line == b"-1" => return Ok(Value::Bool(false)),
        b'$' => return heap.string(take_line(reply, number() as usize)),
        b'*' => return read_table(heap, reply, *kind, number() as usize),
        b'%' => ("map", read_table(heap, reply, *kind, number() as usize)?),
        b'~' => ("set", read_table(heap, reply, *kind, number() as usize)?),
        b'+' => ("ok", heap.string(line)?),
        b'-' => ("err", heap.string(line)?),
        b',' => ("double", Value::Number(number())),
        _ => return Ok(Value::Nil),
    };
    wrap(heap, field, value)
}

fn take_line<'r>(reply: &mut &'r [u8], length: usize) -> &'r [u8] {
    let line = reply.get(..length).unwrap_or_default();
    *reply = reply.get(length + 2..).unwrap_or_default();
    line
}

fn read_table(heap: &mut Heap, reply: &mut &[u8], kind: u8, count: usize) -> Result<Value, Halt> {
    let table = heap.new_table()?;
    for position in 0..count {
        let first = read(heap, reply)?;
        match kind {
            b'%' | b'~' => {
                let value = match kind {
                    b'%' => read(heap, reply)?,
                    _ => Value::Bool(true),
                };
                if !first.is_nil() {
                    heap.set(table, first, value)?;
                }
            }
            // As in a constructor, nils may count toward the length.
            _ => {
                let (items, mut context) = heap.open(table);
                items.set_list(position, &[first], &mut context)?;
            }
        }
    }
    Ok(Value::Table(table))
}

pub struct Writer<'w> {
    pub heap: &'w mut Heap,
    pub out: &'w mut Vec<u8>,
    /// Whether the client speaks RESP3.
    pub resp3: bool,
    /// Whether the script has asked for RESP3, which changes what its booleans mean.
    pub script_resp3: bool,
}

impl Writer<'_> {
    /// Runs no metamethods, so that nothing can fail or call the server once a script has returned.
    pub fn value(&mut self, value: Value, depth: usize) -> Result<(), Halt> {
        self.heap.meter.charge(4 * STEP)?;
        match value {
            Value::Str(string) => self.bulk(b'$', b"", string),
            Value::Number(number) => self.number(b':', number::truncate(number)),
            Value::Bool(truth) if self.script_resp3 && self.resp3 => {
                self.line(b'#', if truth { b"t" } else { b"f" })
            }
            Value::Bool(truth) if truth || self.script_resp3 => self.number(b':', u8::from(truth)),
            Value::Table(_) if depth == DEPTH_MAX => {
                self.line(b'-', b"ERR reached lua stack limit")
            }
            Value::Table(table) => self.table(table, depth + 1),
            _ if self.resp3 => self.line(b'_', b""),
            _ => self.number(b'$', -1),
        }
    }

    /// A reply of one line. Line breaks in the text become spaces.
    pub fn line(&mut self, kind: u8, text: &[u8]) -> Result<(), Halt> {
        self.heap.meter.allocate(text.len() + 3)?;
        self.out.push(kind);
        let blank = |&byte: &u8| {
            if matches!(byte, b'\r' | b'\n') {
                b' '
            } else {
                byte
            }
        };
        self.out.extend(text.iter().map(blank));
        self.out.extend(b"\r\n");
        Ok(())
    }

    fn number(&mut self, kind: u8, number: impl itoa::Integer) -> Result<(), Halt> {
        self.line(kind, itoa::Buffer::new().format(number).as_bytes())
    }

    fn bulk(&mut self, kind: u8, prefix: &[u8], string: Str) -> Result<(), Halt> {
        self.heap.meter.allocate(string.len())?;
        self.number(kind, prefix.len() + string.len())?;
        for part in [prefix, self.heap.bytes(string), b"\r\n"] {
            self.out.extend_from_slice(part);
        }
        Ok(())
    }

    /// A line of this kind in RESP3, and a string in RESP2.
    fn typed_line(&mut self, kind: u8, text: &[u8]) -> Result<(), Halt> {
        if self.resp3 {
            return self.line(kind, text);
        }
        self.number(b'$', text.len())?;
        let start = self.out.len();
        self.line(kind, text)?;
        self.out.remove(start);
        Ok(())
    }

    fn table(&mut self, table: TableId, depth: usize) -> Result<(), Halt> {
        self.heap.meter.note(16 * STEP);
        if self.special(table)? {
            return Ok(());
        }
        for (field, kind) in [("map", b'%'), ("set", b'~')] {
            if let Value::Table(inner) = self.heap.field(table, field) {
                return self.unordered(inner, kind, depth);
            }
        }
        let items = self.heap.open(table).0.items_mut();
        let count = items.iter().take_while(|item| !item.is_nil()).count();
        self.number(b'*', count)?;
        (1..=count).try_for_each(|key| {
            let item = self.heap.get(table, key.into());
            self.value(item, depth)
        })
    }

    /// Writes a table that stands for a reply without elements, and returns whether it is one.
    fn special(&mut self, table: TableId) -> Result<bool, Halt> {
        if let Some(text) = self.text(table, "err")? {
            let breaks = text
                .iter()
                .rev()
                .take_while(|it| b"\r\n".contains(it))
                .count();
            self.line(b'-', &text[..text.len() - breaks])?;
        } else if let Some(text) = self.text(table, "ok")? {
            self.line(b'+', &text)?;
        } else if let Value::Number(number) = self.heap.field(table, "double") {
            self.heap.meter.charge(number::printing_work(number))?;
            self.typed_line(b',', number::shortest(number).as_bytes())?;
        } else if let Some(digits) = self.text(table, "big_number")? {
            self.typed_line(b'(', &digits)?;
        } else if let Value::Table(verbatim) = self.heap.field(table, "verbatim_string")
            && let Some(format) = self.text(verbatim, "format")?
            && let Value::Str(text) = self.heap.field(verbatim, "string")
        {
            let mut prefix = *b"   :";
            prefix[..3]
                .iter_mut()
                .zip(format)
                .for_each(|(place, byte)| *place = byte);
            match self.resp3 {
                true => self.bulk(b'=', &prefix, text)?,
                false => self.bulk(b'$', b"", text)?,
            }
        } else {
            return Ok(false);
        }
        Ok(true)
    }

    fn text(&mut self, table: TableId, field: &str) -> Result<Option<Vec<u8>>, Halt> {
        match self.heap.field(table, field) {
            Value::Str(text) => self.heap.copy(text, 2).map(Some),
            _ => Ok(None),
        }
    }

    /// A map, or the set of a table's keys.
    fn unordered(&mut self, table: TableId, kind: u8, depth: usize) -> Result<(), Halt> {
        let (mut position, mut count) = (0, 0);
        while self.heap.advance(table, &mut position)?.is_some() {
            count += 1;
        }
        match (self.resp3, kind) {
            (true, _) => self.number(kind, count)?,
            (false, b'%') => self.number(b'*', 2 * count)?,
            (false, _) => self.number(b'*', count)?,
        }
        position = 0;
        while let Some((key, value)) = self.heap.advance(table, &mut position)? {
            self.value(key, depth)?;
            if kind == b'%' {
                self.value(value, depth)?;
            }
        }
        Ok(())
    }
}
