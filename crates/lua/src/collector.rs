//! Frees the strings and tables that a long script no longer uses.
//!
//! It runs only between two instructions, and only while no library function other than `pcall` is under way, since
//! those hold values that are not on the stack. Tables keep their ids, and strings move together. A closure or a
//! coroutine that is no longer used keeps its own few bytes, but nothing that it has referred to.

use crate::heap::{Function, Heap};
use crate::meter::{Halt, STEP};
use crate::table::Table;
use crate::value::{TableId, Value};
use crate::vm::{Coroutine, Vm};

/// The price of finding one value and moving it.
const VALUE_WORK: usize = 16 * STEP;

#[inline]
pub fn collect_if_due(vm: &mut Vm) -> Result<(), Halt> {
    match vm.heap.meter.is_collection_due() {
        true => collect(vm),
        false => Ok(()),
    }
}

#[cold]
fn collect(vm: &mut Vm) -> Result<(), Halt> {
    if vm.nesting != vm.plain_nesting || vm.loading.is_some() {
        return Ok(());
    }
    // Running code has the places of its constants.
    let pinned = vm.end_of_constants();
    let mut live = Live::find(vm, pinned);
    let ranges = std::mem::take(&mut live.ranges);

    let length = vm.heap.text.len();
    let moves = compact(&mut vm.heap.text, pinned, ranges);
    let relocate = |value: &mut Value| {
        if let Value::Str(it) = value
            && it.start + it.len > pinned
        {
            it.start -= moves[moves.partition_point(|run| run.0 <= it.start) - 1].1;
        }
    };
    let keep = |value: &mut Value, is_live: bool| match is_live {
        true => relocate(value),
        false => *value = Value::Nil,
    };
    vm.thread.stack.iter_mut().for_each(relocate);
    (vm.heap.cells.iter_mut().zip(live.cells)).for_each(|(it, is_live)| keep(it, is_live));
    for (function, is_live) in vm.heap.functions.iter_mut().zip(live.functions) {
        if let Function::Bound(_, state) = function {
            keep(state, is_live);
        }
    }
    for (coroutine, is_live) in vm.coroutines.iter_mut().zip(live.coroutines) {
        match coroutine {
            _ if !is_live => *coroutine = Coroutine::Dead,
            Coroutine::Suspended(thread, _) => thread.stack.iter_mut().for_each(relocate),
            _ => {}
        }
    }
    let holders = vm.heap.cells.len() + vm.heap.functions.len() + vm.coroutines.len();
    let Heap {
        tables,
        free_tables,
        meter,
        text,
        ..
    } = &mut *vm.heap;
    let mut freed = length - text.len();
    // Those that were free are paid back only once.
    free_tables
        .iter()
        .for_each(|it| live.tables[it.0 as usize] = true);
    for (id, (table, is_live)) in (0..).zip(tables.iter_mut().zip(live.tables)) {
        if is_live {
            table.each_value(relocate);
        } else {
            freed += size_of::<Table>() + std::mem::take(table).paid_bytes();
            free_tables.push(TableId(id));
        }
    }
    meter.note_collection(freed);
    meter.charge((live.count + tables.len()) * VALUE_WORK + holders * STEP + text.len())
}

/// What a script can still reach, by ids.
struct Live {
    tables: Vec<bool>,
    functions: Vec<bool>,
    cells: Vec<bool>,
    coroutines: Vec<bool>,
    /// Of the strings that end beyond `pinned`.
    ranges: Vec<(u32, u32)>,
    pinned: u32,
    /// What these refer to has yet to be marked.
    unvisited: Vec<Value>,
    count: usize,
}

impl Live {
    fn find(vm: &mut Vm, pinned: u32) -> Live {
        let mut live = Live {
            tables: vec![false; vm.heap.tables.len()],
            functions: vec![false; vm.heap.functions.len()],
            cells: vec![false; vm.heap.cells.len()],
            coroutines: vec![false; vm.coroutines.len()],
            ranges: Vec::new(),
            pinned,
            unvisited: Vec::new(),
            count: 0,
        };
        (0..vm.heap.library_tables as u32).for_each(|id| live.mark(Value::Table(TableId(id))));
        // A function that is running is on its thread's stack.
        vm.thread.stack.iter().for_each(|&it| live.mark(it));
        while let Some(value) = live.unvisited.pop() {
            live.visit(value, vm);
        }
        live
    }

    fn mark(&mut self, value: Value) {
        self.count += 1;
        let (all, id) = match value {
            Value::Str(it) if it.start + it.len > self.pinned => {
                return self.ranges.push((it.start, it.start + it.len));
            }
            Value::Table(TableId(id)) => (&mut self.tables, id),
            Value::Function(id) => (&mut self.functions, id),
            Value::Cell(id) => (&mut self.cells, id),
            Value::Coroutine(id) => (&mut self.coroutines, id),
            _ => return,
        };
        if !std::mem::replace(&mut all[id as usize], true) {
            self.unvisited.push(value);
        }
    }

    fn visit(&mut self, value: Value, vm: &mut Vm) {
        match value {
            Value::Table(TableId(id)) => {
                let table = &mut vm.heap.tables[id as usize];
                table.each_value(|it| self.mark(*it));
                table.metatable.inspect(|&it| self.mark(Value::Table(it)));
            }
            Value::Function(id) => match vm.heap.functions[id as usize] {
                Function::Lua(closure) => {
                    (vm.cells_of(closure).iter()).for_each(|&it| self.mark(Value::Cell(it)))
                }
                Function::Bound(_, state) => self.mark(state),
            },
            Value::Cell(id) => self.mark(vm.heap.cells[id as usize]),
            Value::Coroutine(id) => match &vm.coroutines[id as usize] {
                Coroutine::New(body) => self.mark(*body),
                Coroutine::Suspended(thread, _) => {
                    thread.stack.iter().for_each(|&it| self.mark(it))
                }
                Coroutine::Active | Coroutine::Dead => {}
            },
            _ => unreachable!("nothing else refers to anything"),
        }
    }
}

/// Keeps the first bytes and these ranges, which may overlap. Returns where each run of them began, and by how much
/// it has moved down.
fn compact(text: &mut Vec<u8>, pinned: u32, mut ranges: Vec<(u32, u32)>) -> Vec<(u32, u32)> {
    ranges.push((0, pinned));
    ranges.sort_unstable();
    ranges.dedup_by(|next, run| {
        let is_joined = next.0 <= run.1;
        run.1 = run.1.max(if is_joined { next.1 } else { 0 });
        is_joined
    });
    let mut length = 0;
    for run in &mut ranges {
        let (start, end) = *run;
        text.copy_within(start as usize..end as usize, length as usize);
        (run.1, length) = (start - length, length + end - start);
    }
    text.truncate(length as usize);
    ranges
}
