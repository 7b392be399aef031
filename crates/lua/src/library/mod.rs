//! The functions that scripts may call: the same as in Valkey, and none that reaches the machine.
//!
//! Each takes its arguments from the stack, pushes its results and returns their number. It pays
//! for its work before it does it, or in small steps as it goes.

mod base;
mod bit;
mod cjson;
mod cmsgpack;
mod coroutine;
mod format;
pub mod loading;
mod math;
mod pattern;
mod server;
mod string;
mod structs;
mod table;

use crate::heap::Heap;
use crate::meter::{Halt, STEP};
use crate::value::{Str, TableId, Value};
use crate::vm::{Fault, Run, Vm};
use crate::{number, operators};

/// The most values that a library function may return, as in Lua.
const RESULTS_MAX: usize = 8000;

pub struct Native {
    pub name: &'static str,
    pub run: fn(&mut Vm, Args) -> Run<usize>,
}

/// A call of a library function. Arguments are numbered from 1, as they are in error messages.
#[derive(Clone, Copy)]
pub struct Args {
    pub name: &'static str,
    /// Where the function is on the stack. Its arguments follow it.
    pub function: usize,
    pub count: usize,
    pub wanted: u16,
}

pub struct Libraries {
    pub globals: TableId,
    /// These take their place while a library of functions is loaded.
    pub loading_globals: TableId,
    pub string_metatable: TableId,
}

/// What library functions remember. Every script begins with the defaults.
pub struct Settings {
    /// Whether commands answer the script in RESP3.
    pub resp3: bool,
    random: math::Random,
    json: cjson::Settings,
    /// Those of each `cjson.new()`.
    json_copies: Vec<cjson::Settings>,
}

impl Settings {
    pub fn new(seed: u64) -> Settings {
        Settings {
            resp3: false,
            random: math::Random::new(seed),
            json: cjson::Settings::default(),
            json_copies: Vec::new(),
        }
    }
}

impl Libraries {
    pub fn install(heap: &mut Heap) -> Result<Libraries, Halt> {
        let globals = new_library(heap, base::FUNCTIONS)?;
        let add = |heap: &mut Heap, name, functions| {
            let library = new_library(heap, functions)?;
            heap.set_field(globals, name, Value::Table(library))?;
            Ok(library)
        };
        add(heap, "bit", bit::FUNCTIONS)?;
        add(heap, "cmsgpack", cmsgpack::FUNCTIONS)?;
        add(heap, "coroutine", coroutine::FUNCTIONS)?;
        add(heap, "os", base::OS_FUNCTIONS)?;
        add(heap, "struct", structs::FUNCTIONS)?;
        add(heap, "table", table::FUNCTIONS)?;
        let cjson = add(heap, "cjson", cjson::FUNCTIONS)?;
        cjson::add_constants(heap, cjson)?;
        let math = add(heap, "math", math::FUNCTIONS)?;
        heap.set_field(math, "pi", Value::Number(std::f64::consts::PI))?;
        heap.set_field(math, "huge", Value::Number(f64::INFINITY))?;
        let server = add(heap, "server", server::FUNCTIONS)?;
        server::add_constants(heap, server)?;
        heap.set_field(globals, "redis", Value::Table(server))?;
        let string = add(heap, "string", string::FUNCTIONS)?;
        let string_metatable = heap.new_table()?;
        heap.set_field(string_metatable, "__index", Value::Table(string))?;

        let version = heap.string("Lua 5.1")?;
        heap.set_field(globals, "_VERSION", version)?;
        heap.set_field(globals, "_G", Value::Table(globals))?;
        let guard = new_library(heap, base::GLOBALS_GUARD)?;
        heap.open(globals).0.metatable = Some(guard);
        Ok(Libraries {
            globals,
            loading_globals: loading::install(heap)?,
            string_metatable,
        })
    }
}

impl Args {
    #[inline]
    pub fn get(self, vm: &Vm, n: usize) -> Value {
        match n <= self.count {
            true => vm.thread.stack[self.function + n],
            false => Value::Nil,
        }
    }

    pub fn any(self, vm: &mut Vm, n: usize) -> Run<Value> {
        match n <= self.count {
            true => Ok(self.get(vm, n)),
            false => Err(self.bad(vm, n, "value expected")),
        }
    }

    pub fn number(self, vm: &mut Vm, n: usize) -> Run<f64> {
        vm.heap.meter.charge(STEP)?;
        operators::to_number(vm, self.get(vm, n))?.ok_or_else(|| self.expected(vm, n, "number"))
    }

    /// Numbers beyond 53 bits are taken as the nearest within, so that sums cannot overflow.
    pub fn integer(self, vm: &mut Vm, n: usize) -> Run<i64> {
        Ok(number::truncate(self.number(vm, n)?).clamp(-1 << 53, 1 << 53))
    }

    pub fn integer_or(self, vm: &mut Vm, n: usize, default: i64) -> Run<i64> {
        match self.get(vm, n) {
            Value::Nil => Ok(default),
            _ => self.integer(vm, n),
        }
    }

    pub fn string(self, vm: &mut Vm, n: usize) -> Run<Str> {
        operators::to_str(vm, self.get(vm, n))?.ok_or_else(|| self.expected(vm, n, "string"))
    }

    pub fn table(self, vm: &mut Vm, n: usize) -> Run<TableId> {
        match self.get(vm, n) {
            Value::Table(table) => Ok(table),
            _ => Err(self.expected(vm, n, "table")),
        }
    }

    pub fn writable_table(self, vm: &mut Vm, n: usize) -> Run<TableId> {
        let table = self.table(vm, n)?;
        operators::check_writable(vm, table)?;
        Ok(table)
    }

    pub fn callable(self, vm: &mut Vm, n: usize) -> Run<Value> {
        match self.get(vm, n) {
            function @ (Value::Function(_) | Value::Native(_)) => Ok(function),
            _ => Err(self.expected(vm, n, "function")),
        }
    }

    #[cold]
    pub fn expected(self, vm: &mut Vm, n: usize, wanted: &str) -> Fault {
        let found = match n <= self.count {
            true => self.get(vm, n).type_name(),
            false => "no value",
        };
        self.bad(vm, n, &format!("{wanted} expected, got {found}"))
    }

    #[cold]
    pub fn bad(self, vm: &mut Vm, n: usize, why: &str) -> Fault {
        let is_method = vm.operand(0).is_some_and(|(kind, _)| kind == "method");
        let (n, name) = (n.saturating_sub(is_method.into()), self.name);
        vm.error(format!("bad argument #{n} to '{name}' ({why})"))
    }
}

const fn native(name: &'static str, run: fn(&mut Vm, Args) -> Run<usize>) -> Native {
    Native { name, run }
}

fn new_library(heap: &mut Heap, functions: &'static [Native]) -> Result<TableId, Halt> {
    let library = heap.new_table()?;
    for function in functions {
        heap.set_field(library, function.name, Value::Native(function))?;
    }
    Ok(library)
}

/// Returns these values from a library function.
#[inline]
fn give<const N: usize>(vm: &mut Vm, values: [Value; N]) -> Run<usize> {
    vm.thread.stack.extend(values);
    Ok(N)
}

fn give_string(vm: &mut Vm, bytes: impl AsRef<[u8]>) -> Run<usize> {
    let string = vm.heap.string(bytes)?;
    give(vm, [string])
}
