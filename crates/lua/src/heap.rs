//! All strings, tables and closures.
//!
//! Only a long script has its garbage collected. All that a script has allocated is dropped when it ends. Only the
//! libraries stay, and scripts cannot change them.

use crate::library::Native;
use crate::meter::{ALLOCATION, Halt, Meter, STEP};
use crate::table::{Context, Table};
use crate::value::{Str, TableId, Value, hash_bytes};

/// What each of the vectors keeps for the next script.
const SPARE_BYTES: usize = 64 << 10;

#[derive(Default)]
pub struct Heap {
    pub meter: Meter,
    /// The bytes of all strings.
    pub text: Vec<u8>,
    pub tables: Vec<Table>,
    /// Those among them that the collector has emptied.
    pub free_tables: Vec<TableId>,
    pub functions: Vec<Function>,
    /// The variables that closures have captured.
    pub cells: Vec<Value>,
    /// For each closure, a run of positions in `cells`.
    pub captures: Vec<u32>,
    library_bytes: usize,
    pub library_tables: usize,
}

#[derive(Clone, Copy)]
pub enum Function {
    Lua(Closure),
    /// A library function with a hidden first argument.
    Bound(&'static Native, Value),
}

#[derive(Clone, Copy)]
pub struct Closure {
    /// Which of the loaded chunks it is in.
    pub chunk: u32,
    pub prototype: u32,
    /// Where its run in `captures` begins.
    pub captures: u32,
}

impl Heap {
    /// Makes all that is here so far permanent and read-only.
    pub fn freeze(&mut self) {
        (self.library_bytes, self.library_tables) = (self.text.len(), self.tables.len());
    }

    /// Drops all that was made since the heap was frozen.
    pub fn reset(&mut self) {
        fn cut<T>(items: &mut Vec<T>, length: usize) {
            items.truncate(length);
            items.shrink_to(SPARE_BYTES / size_of::<T>());
        }
        cut(&mut self.text, self.library_bytes);
        cut(&mut self.tables, self.library_tables);
        self.free_tables = Vec::new();
        cut(&mut self.functions, 0);
        cut(&mut self.cells, 0);
        cut(&mut self.captures, 0);
    }

    pub fn footprint(&self) -> usize {
        self.text.capacity() + self.tables.capacity() * size_of::<Table>()
    }

    pub fn is_read_only(&self, table: TableId) -> bool {
        (table.0 as usize) < self.library_tables
    }

    pub fn bytes(&self, string: Str) -> &[u8] {
        string.of(&self.text)
    }

    pub fn new_str(&mut self, bytes: &[u8]) -> Result<Str, Halt> {
        self.meter.note(2 * STEP);
        self.meter.allocate(bytes.len())?;
        let start = self.text.len();
        self.text.extend_from_slice(bytes);
        Ok(self.str_from(start))
    }

    pub fn string(&mut self, bytes: impl AsRef<[u8]>) -> Result<Value, Halt> {
        self.new_str(bytes.as_ref()).map(Value::Str)
    }

    /// A string that is to be used as a key many times.
    pub fn name(&mut self, name: &str) -> Result<Value, Halt> {
        let (string, hash) = (self.new_str(name.as_bytes())?, hash_bytes(name.as_bytes()));
        Ok(Value::Str(Str { hash, ..string }))
    }

    /// Joins strings. The first is not copied if nothing has been allocated after it.
    pub fn join(&mut self, parts: impl IntoIterator<Item = Str>) -> Result<Str, Halt> {
        let mut start = self.text.len();
        for (position, part) in parts.into_iter().enumerate() {
            let from = part.start as usize;
            if position == 0 && from + part.len() == self.text.len() {
                start = from;
                continue;
            }
            self.meter.note(2 * STEP);
            self.meter.allocate(part.len())?;
            self.text.extend_from_within(from..from + part.len());
        }
        Ok(self.str_from(start))
    }

    pub fn repeat(&mut self, string: Str, count: usize) -> Result<Str, Halt> {
        let (start, bytes) = (self.text.len(), string.len().saturating_mul(count));
        self.meter.allocate(bytes)?;
        let first = string.start as usize;
        self.text
            .extend_from_within(first..first + string.len().min(bytes));
        while let made = self.text.len() - start
            && made < bytes
        {
            self.meter.note(STEP);
            self.text
                .extend_from_within(start..start + made.min(bytes - made));
        }
        Ok(self.str_from(start))
    }

    pub fn new_table(&mut self) -> Result<TableId, Halt> {
        self.meter.note(ALLOCATION / 4);
        self.meter.allocate(size_of::<Table>())?;
        if let Some(free) = self.free_tables.pop() {
            return Ok(free);
        }
        self.tables.push(Table::default());
        Ok(TableId(self.tables.len() as u32 - 1))
    }

    pub fn new_list(&mut self, items: &[Value]) -> Result<TableId, Halt> {
        let id = self.new_table()?;
        let (table, mut context) = self.open(id);
        table.set_list(0, items, &mut context)?;
        Ok(id)
    }

    pub fn new_function(&mut self, function: Function) -> Result<Value, Halt> {
        self.meter.allocate(size_of::<Function>())?;
        self.functions.push(function);
        Ok(Value::Function(self.functions.len() as u32 - 1))
    }

    pub fn table(&self, table: TableId) -> &Table {
        &self.tables[table.0 as usize]
    }

    /// A table, with what its methods need. The caller checks whether it may be changed.
    #[inline]
    pub fn open(&mut self, table: TableId) -> (&mut Table, Context<'_>) {
        let context = Context {
            text: &self.text,
            meter: &mut self.meter,
        };
        (&mut self.tables[table.0 as usize], context)
    }

    #[inline]
    pub fn get(&mut self, table: TableId, key: Value) -> Value {
        let (table, mut context) = self.open(table);
        table.get(key, &mut context)
    }

    pub fn set(&mut self, table: TableId, key: Value, value: Value) -> Result<(), Halt> {
        let (table, mut context) = self.open(table);
        table.set(key, value, &mut context)
    }

    pub fn field(&mut self, table: TableId, name: &str) -> Value {
        let start = self.text.len();
        self.text.extend_from_slice(name.as_bytes());
        let value = self.get(table, Value::Str(self.str_from(start)));
        self.text.truncate(start);
        value
    }

    pub fn set_field(&mut self, table: TableId, name: &str, value: Value) -> Result<(), Halt> {
        let key = self.name(name)?;
        self.set(table, key, value)
    }

    /// One step of a traversal, whose position begins at 0.
    pub fn advance(
        &mut self,
        table: TableId,
        position: &mut usize,
    ) -> Result<Option<(Value, Value)>, Halt> {
        self.meter.charge(STEP)?;
        Ok(self.tables[table.0 as usize].advance(position, &mut self.meter))
    }

    /// Adds a string to a temporary buffer.
    pub fn append(&mut self, buffer: &mut Vec<u8>, string: Str) -> Result<(), Halt> {
        self.meter.append(buffer, string.of(&self.text))
    }

    /// A copy of a string, for a function that reads it while it allocates. `work` is that
    /// function's price for each byte.
    pub fn copy(&mut self, string: Str, work: usize) -> Result<Vec<u8>, Halt> {
        self.meter.charge(ALLOCATION + string.len() * (1 + work))?;
        Ok(self.bytes(string).to_vec())
    }

    fn str_from(&self, start: usize) -> Str {
        Str {
            start: start as u32,
            len: (self.text.len() - start) as u32,
            hash: 0,
        }
    }
}
