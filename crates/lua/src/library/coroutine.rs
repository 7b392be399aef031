//! `coroutine`. To resume one, the machine swaps its thread for the coroutine's.

use super::{Args, Native, give, give_string, native};
use crate::code::ALL;
use crate::heap::Function;
use crate::meter::{ALLOCATION, STEP};
use crate::value::Value;
use crate::vm::{Coroutine, Fault, Run, Thread, Vm};
use std::mem::replace;

pub static FUNCTIONS: &[Native] = &[
    native("create", create),
    native("resume", resume),
    native("running", running),
    native("status", status),
    native("wrap", wrap),
    native("yield", yield_now),
];
static RESUME_WRAPPED: Native = native("(wrapped coroutine)", switch);

fn create(vm: &mut Vm, args: Args) -> Run<usize> {
    let body @ Value::Function(_) = args.get(vm, 1) else {
        return Err(args.bad(vm, 1, "Lua function expected"));
    };
    vm.heap
        .meter
        .allocate(size_of::<Coroutine>() + 4 * ALLOCATION)?;
    vm.coroutines.push(Coroutine::New(body));
    give(vm, [Value::Coroutine(vm.coroutines.len() as u32 - 1)])
}

fn wrap(vm: &mut Vm, args: Args) -> Run<usize> {
    create(vm, args)?;
    let wrapped = Function::Bound(&RESUME_WRAPPED, vm.pop());
    let function = vm.heap.new_function(wrapped)?;
    give(vm, [function])
}

fn resume(vm: &mut Vm, args: Args) -> Run<usize> {
    coroutine(vm, args)?;
    match switch(vm, args) {
        Ok(results) => {
            vm.thread.stack[args.function + 1] = Value::Bool(true);
            Ok(1 + results)
        }
        Err(Fault::Error(error)) => give(vm, [Value::Bool(false), error]),
        Err(fault) => Err(fault),
    }
}

/// Runs the coroutine that is the first argument, and replaces the other arguments by what it
/// yields or returns.
fn switch(vm: &mut Vm, args: Args) -> Run<usize> {
    let id = coroutine(vm, args)?;
    let (mut thread, yielded) = match replace(&mut vm.coroutines[id], Coroutine::Active) {
        Coroutine::New(body) => {
            let mut thread = Thread::default();
            thread.stack.push(body);
            (thread, None)
        }
        Coroutine::Suspended(thread, yielded) => (thread, Some(yielded)),
        Coroutine::Active => return Err(vm.plain_error("cannot resume non-suspended coroutine")),
        Coroutine::Dead => {
            vm.coroutines[id] = Coroutine::Dead;
            return Err(vm.plain_error("cannot resume dead coroutine"));
        }
    };
    vm.heap.meter.charge((8 + 4 * args.count) * STEP)?;
    thread
        .stack
        .extend(vm.thread.stack.drain(args.function + 2..));
    let caller = replace(&mut vm.thread, thread);
    let outer = vm.resumed.replace((id as u32, vm.nesting + 1));
    let outcome = match yielded {
        None => vm.call_at(0, ALL),
        Some(yielded) => vm.resume(yielded),
    };
    vm.resumed = outer;
    vm.coroutines[id] = Coroutine::Dead;
    let mut thread = replace(&mut vm.thread, caller);
    match outcome {
        Ok(()) => vm.thread.stack.append(&mut thread.stack),
        Err(Fault::Yield(yielded)) => {
            vm.heap.meter.charge(4 * yielded.count * STEP)?;
            vm.thread
                .stack
                .extend(thread.stack.drain(yielded.function..).skip(1));
            vm.coroutines[id] = Coroutine::Suspended(thread, yielded);
        }
        Err(fault) => return Err(fault),
    }
    Ok(vm.thread.stack.len() - args.function - 2)
}

fn yield_now(vm: &mut Vm, args: Args) -> Run<usize> {
    Err(match vm.resumed {
        Some((_, nesting)) if nesting == vm.nesting => Fault::Yield(args),
        _ => vm.plain_error("attempt to yield across metamethod/C-call boundary"),
    })
}

fn running(vm: &mut Vm, _: Args) -> Run<usize> {
    give(
        vm,
        [vm.resumed
            .map_or(Value::Nil, |(id, _)| Value::Coroutine(id))],
    )
}

fn status(vm: &mut Vm, args: Args) -> Run<usize> {
    let id = coroutine(vm, args)?;
    let status = match vm.coroutines[id] {
        Coroutine::New(_) | Coroutine::Suspended(..) => "suspended",
        Coroutine::Active if vm.resumed.is_some_and(|it| it.0 as usize == id) => "running",
        Coroutine::Active => "normal",
        Coroutine::Dead => "dead",
    };
    give_string(vm, status)
}

fn coroutine(vm: &mut Vm, args: Args) -> Run<usize> {
    match args.get(vm, 1) {
        Value::Coroutine(id) => Ok(id as usize),
        _ => Err(args.bad(vm, 1, "coroutine expected")),
    }
}
