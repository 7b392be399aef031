//! `server`, also called `redis`: how a script runs commands.

use super::{Args, Native, give, give_string, native};
use crate::heap::Heap;
use crate::meter::{ALLOCATION, Halt, STEP};
use crate::value::{Str, TableId, Value};
use crate::vm::{Fault, Run, Vm};
use crate::{Digest, number, operators, replies};

/// So many arguments are passed without an allocation.
const FEW_ARGUMENTS: usize = 12;
/// A longer message for the log is cut.
const LOGGED_BYTES_MAX: usize = 1024;

pub static FUNCTIONS: &[Native] = &[
    native("acl_check_cmd", acl_check_cmd),
    native("breakpoint", |vm, _| give(vm, [Value::Bool(false)])),
    native("call", call),
    native("debug", |_, _| Ok(0)),
    native("error_reply", error_reply),
    native("log", log),
    native("pcall", pcall),
    native("replicate_commands", |vm, _| give(vm, [Value::Bool(true)])),
    native("set_repl", set_repl),
    native("setresp", setresp),
    native("sha1hex", sha1hex),
    native("status_reply", status_reply),
];

pub fn add_constants(heap: &mut Heap, library: TableId) -> Result<(), Halt> {
    let numbers = [
        ("LOG_DEBUG", 0),
        ("LOG_VERBOSE", 1),
        ("LOG_NOTICE", 2),
        ("LOG_WARNING", 3),
        ("REPL_NONE", 0),
        ("REPL_AOF", 1),
        ("REPL_REPLICA", 2),
        ("REPL_SLAVE", 2),
        ("REPL_ALL", 3),
        ("REDIS_VERSION_NUM", 0x07_02_04),
        ("VALKEY_VERSION_NUM", 0x09_01_00),
    ];
    for (name, number) in numbers {
        heap.set_field(library, name, Value::from(number))?;
    }
    for (name, text) in [
        ("REDIS_VERSION", "7.2.4"),
        ("VALKEY_VERSION", "9.1.0"),
        ("SERVER_NAME", "scatterback"),
    ] {
        let text = heap.string(text)?;
        heap.set_field(library, name, text)?;
    }
    Ok(())
}

fn call(vm: &mut Vm, args: Args) -> Run<usize> {
    let reply = run_command(vm, args)?;
    give(vm, [reply])
}

fn pcall(vm: &mut Vm, args: Args) -> Run<usize> {
    match run_command(vm, args) {
        Ok(reply) | Err(Fault::Error(reply)) => give(vm, [reply]),
        Err(fault) => Err(fault),
    }
}

fn run_command(vm: &mut Vm, args: Args) -> Run<Value> {
    stringify(vm, args)?;
    let (heap, resp3) = (&mut *vm.heap, vm.settings.resp3);
    let answer = with_bytes(heap, &vm.thread.stack[args.function + 1..], |command| {
        vm.server
            .call(command, resp3, args.wanted > 0, heap.meter.work())
    });
    let answer = answer.ok_or(Halt::ByServer)?;
    heap.meter.charge(answer.work)?;
    let mut reply = answer.reply;
    match reply {
        [b'-', ..] => Err(Fault::Error(replies::read(heap, &mut reply)?)),
        _ if args.wanted == 0 => Ok(Value::Nil),
        _ => Ok(replies::read(heap, &mut reply)?),
    }
}

/// Turns a command's arguments into strings, where they are on the stack.
fn stringify(vm: &mut Vm, args: Args) -> Run {
    if args.count == 0 {
        return Err(failure(
            vm,
            "ERR Please specify at least one argument for this call",
        ));
    }
    for at in args.function + 1..=args.function + args.count {
        let string = match vm.thread.stack[at] {
            Value::Number(number)
                if number == 0.0 || number::as_small_integer(number).is_none() =>
            {
                vm.heap.meter.charge(number::printing_work(number))?;
                vm.heap.new_str(number::shortest(number).as_bytes())?
            }
            other => operators::to_str(vm, other)?
                .ok_or_else(|| failure(vm, "ERR Command arguments must be strings or integers"))?,
        };
        vm.heap.meter.charge(STEP + string.len())?;
        vm.thread.stack[at] = Value::Str(string);
    }
    Ok(())
}

fn with_bytes<T>(heap: &Heap, strings: &[Value], run: impl FnOnce(&[&[u8]]) -> T) -> T {
    let bytes = |at: usize| match strings.get(at) {
        Some(Value::Str(string)) => heap.bytes(*string),
        _ => &[],
    };
    match strings.len() {
        count @ ..=FEW_ARGUMENTS => {
            run(&std::array::from_fn::<_, FEW_ARGUMENTS, _>(bytes)[..count])
        }
        count => run(&(0..count).map(bytes).collect::<Vec<_>>()),
    }
}

/// An error in the form that a command's has.
pub fn failure(vm: &mut Vm, text: &str) -> Fault {
    let table = vm
        .heap
        .string(text)
        .and_then(|text| replies::wrap(vm.heap, "err", text));
    table.map_or_else(Fault::Halt, Fault::Error)
}

fn acl_check_cmd(vm: &mut Vm, args: Args) -> Run<usize> {
    stringify(vm, args)?;
    let command = &vm.thread.stack[args.function + 1..];
    vm.heap.meter.note(32 * STEP);
    match with_bytes(vm.heap, command, |command| vm.server.permits(command)) {
        Some(is_permitted) => give(vm, [Value::Bool(is_permitted)]),
        None => Err(failure(
            vm,
            "ERR Invalid command passed to server.acl_check_cmd()",
        )),
    }
}

fn error_reply(vm: &mut Vm, args: Args) -> Run<usize> {
    give_reply(vm, args, "err", |heap, text| {
        let text = text.slice(heap.bytes(text).starts_with(b"-").into()..text.len());
        heap.meter.charge(text.len())?;
        // The first word of an error is its code.
        if heap.bytes(text).contains(&b' ') {
            return Ok(text);
        }
        let code = heap.new_str(b"ERR ")?;
        heap.join([code, text])
    })
}

fn status_reply(vm: &mut Vm, args: Args) -> Run<usize> {
    give_reply(vm, args, "ok", |_, text| Ok(text))
}

fn give_reply(
    vm: &mut Vm,
    args: Args,
    field: &str,
    finish: fn(&mut Heap, Str) -> Result<Str, Halt>,
) -> Run<usize> {
    let (field, text) = match args.get(vm, 1) {
        Value::Str(text) if args.count == 1 => (field, finish(vm.heap, text)?),
        _ => (
            "err",
            vm.heap.new_str(b"ERR wrong number or type of arguments")?,
        ),
    };
    let reply = replies::wrap(vm.heap, field, Value::Str(text))?;
    give(vm, [reply])
}

pub fn log(vm: &mut Vm, args: Args) -> Run<usize> {
    let why = match operators::to_number(vm, args.get(vm, 1))? {
        _ if args.count < 2 => "ERR server.log() requires two arguments or more.",
        Some(level @ 0.0..4.0) => {
            let mut line = Vec::new();
            for at in 2..=args.count {
                vm.heap.meter.charge(STEP)?;
                // As in Valkey, what is neither a string nor a number is left out.
                if let Some(word) = operators::to_str(vm, args.get(vm, at))? {
                    let gap = (at > 2).then_some(&b' ');
                    let bytes = gap.into_iter().chain(vm.heap.bytes(word));
                    line.extend(bytes.take(LOGGED_BYTES_MAX - line.len()));
                }
            }
            vm.heap.meter.charge(ALLOCATION + 4 * line.len())?;
            vm.server.log(level as u8, &line);
            return Ok(0);
        }
        Some(_) => "ERR Invalid log level.",
        None => "ERR First argument must be a number (log level).",
    };
    Err(failure(vm, why))
}

/// Every write is saved, whatever the script asks for.
fn set_repl(vm: &mut Vm, args: Args) -> Run<usize> {
    let why = match operators::to_number(vm, args.get(vm, 1))?.unwrap_or(0.0) {
        _ if args.count != 1 => "ERR server.set_repl() requires one argument.",
        0.0..4.0 => return Ok(0),
        _ => "ERR Invalid replication flags. Use REPL_AOF, REPL_REPLICA, REPL_ALL or REPL_NONE.",
    };
    Err(failure(vm, why))
}

fn setresp(vm: &mut Vm, args: Args) -> Run<usize> {
    let why = match operators::to_number(vm, args.get(vm, 1))?.unwrap_or(0.0) as i64 {
        _ if args.count != 1 => "ERR server.setresp() requires one argument.",
        version @ (2 | 3) => {
            vm.settings.resp3 = version == 3;
            return Ok(0);
        }
        _ => "ERR RESP version must be 2 or 3.",
    };
    Err(failure(vm, why))
}

fn sha1hex(vm: &mut Vm, args: Args) -> Run<usize> {
    if args.count != 1 {
        return Err(failure(vm, "ERR wrong number of arguments"));
    }
    let text = operators::to_str(vm, args.get(vm, 1))?.unwrap_or_default();
    vm.heap.meter.charge(Digest::work(text.len()))?;
    let digest = Digest::of(vm.heap.bytes(text));
    give_string(vm, digest.0)
}
