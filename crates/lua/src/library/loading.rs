//! What a library of functions sees while it is being loaded, which is only a way to register them.

use super::{Args, Native, base, native, new_library, server};
use crate::heap::Heap;
use crate::meter::{Halt, STEP};
use crate::operators;
use crate::value::{Str, TableId, Value};
use crate::vm::{Fault, Run, Vm};

/// A function's flags, by their bits.
pub const FLAGS: [&str; 5] = [
    "no-writes",
    "allow-oom",
    "allow-stale",
    "no-cluster",
    "allow-cross-slot-keys",
];

static FUNCTIONS: &[Native] = &[
    native("log", server::log),
    native("register_function", register_function),
];

/// The state of a library's loading.
pub struct Loading {
    /// If this is given, the library is known to be sound, and only the function of this name is noted.
    pub wanted: Option<Str>,
    pub registered: Vec<Registration>,
}

#[derive(Clone, Copy)]
pub struct Registration {
    pub name: Str,
    pub callback: Value,
    pub description: Option<Str>,
    pub flags: u8,
}

/// Returns the table of its globals.
pub fn install(heap: &mut Heap) -> Result<TableId, Halt> {
    let (globals, server) = (heap.new_table()?, new_library(heap, FUNCTIONS)?);
    server::add_constants(heap, server)?;
    for name in ["redis", "server"] {
        heap.set_field(globals, name, Value::Table(server))?;
    }
    let guard = new_library(heap, base::GLOBALS_GUARD)?;
    for table in [globals, server] {
        heap.open(table).0.metatable = Some(guard);
    }
    Ok(globals)
}

/// Whether a library or a function may be called so.
pub fn is_valid_name(name: &[u8]) -> bool {
    !name.is_empty()
        && name
            .iter()
            .all(|&it| it.is_ascii_alphanumeric() || it == b'_')
}

fn register_function(vm: &mut Vm, args: Args) -> Run<usize> {
    let Some(wanted) = vm.loading.as_ref().map(|it| it.wanted) else {
        return Err(failure(vm, "% can only be called on FUNCTION LOAD command"));
    };
    let new = match (args.count, args.get(vm, 1)) {
        (1, Value::Table(table)) => read_named(vm, table)?,
        (1, _) => {
            return Err(failure(
                vm,
                "calling % with a single argument is only applicable to Lua table (representing named arguments).",
            ));
        }
        (2, name) => Registration {
            name: string(vm, name, "first argument to")?,
            callback: callback(vm, args.get(vm, 2), "second argument to")?,
            description: None,
            flags: 0,
        },
        _ => return Err(failure(vm, "wrong number of arguments to %")),
    };
    let (heap, loading) = (
        &mut *vm.heap,
        vm.loading.as_mut().expect("it is still loading"),
    );
    heap.meter
        .charge((loading.registered.len() + 2) * (STEP + new.name.len()))?;
    let is_same = |other: Str| heap.bytes(other).eq_ignore_ascii_case(heap.bytes(new.name));
    if wanted.is_some_and(|it| !is_same(it)) {
        Ok(0)
    } else if !is_valid_name(heap.bytes(new.name)) {
        Err(failure(
            vm,
            "Function names can only contain letters, numbers, or underscores(_) and must be at least one character long",
        ))
    } else if loading.registered.iter().any(|it| is_same(it.name)) {
        Err(failure(vm, "Function already exists in the library"))
    } else {
        loading.registered.push(new);
        Ok(0)
    }
}

fn read_named(vm: &mut Vm, table: TableId) -> Run<Registration> {
    let (mut name, mut function, mut description, mut flags, mut position) =
        (None, None, None, 0, 0);
    while let Some((key, value)) = vm.heap.advance(table, &mut position)? {
        let key = operators::to_str(vm, key)?.unwrap_or_default();
        match vm.heap.bytes(key) {
            b"function_name" => name = Some(string(vm, value, "function_name argument given to")?),
            b"description" => {
                description = Some(string(vm, value, "description argument given to")?)
            }
            b"callback" => function = Some(callback(vm, value, "callback argument given to")?),
            b"flags" => flags = read_flags(vm, value)?,
            _ => return Err(failure(vm, "unknown argument given to %")),
        }
    }
    Ok(Registration {
        name: name.ok_or_else(|| failure(vm, "% must get a function name argument"))?,
        callback: function.ok_or_else(|| failure(vm, "% must get a callback argument"))?,
        description,
        flags,
    })
}

fn read_flags(vm: &mut Vm, list: Value) -> Run<u8> {
    let Value::Table(list) = list else {
        return Err(failure(
            vm,
            "flags argument to % must be a table representing function flags",
        ));
    };
    let (mut flags, mut position) = (0, 0);
    while let Some((_, flag)) = vm.heap.advance(list, &mut position)? {
        let name = operators::to_str(vm, flag)?.unwrap_or_default();
        let bit = FLAGS
            .iter()
            .position(|it| vm.heap.bytes(name).eq_ignore_ascii_case(it.as_bytes()));
        flags |= 1 << bit.ok_or_else(|| failure(vm, "unknown flag given"))?;
    }
    Ok(flags)
}

fn string(vm: &mut Vm, value: Value, what: &str) -> Run<Str> {
    operators::to_str(vm, value)?.ok_or_else(|| failure(vm, &format!("{what} % must be a string")))
}

fn callback(vm: &mut Vm, value: Value, what: &str) -> Run<Value> {
    match value {
        Value::Function(_) | Value::Native(_) => Ok(value),
        _ => Err(failure(vm, &format!("{what} % must be a function"))),
    }
}

/// `%` stands for the name of the function that registers.
fn failure(vm: &mut Vm, text: &str) -> Fault {
    server::failure(
        vm,
        &format!("ERR {}", text.replace('%', "server.register_function")),
    )
}
