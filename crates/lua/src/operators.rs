//! What Lua's operators do with values of any type: conversions, metamethods and errors.

use crate::code::Arithmetic;
use crate::meter::STEP;
use crate::number;
use crate::value::{Str, TableId, Value};
use crate::vm::{Fault, Run, Vm};
use scatterback_cost::rounding_work;

/// The longest chain of `__index` or `__newindex` tables, as in Lua.
const CHAIN_MAX: usize = 100;

pub fn metatable(vm: &Vm, value: Value) -> Option<TableId> {
    match value {
        Value::Table(table) => vm.heap.table(table).metatable,
        Value::Str(_) => Some(vm.libraries.string_metatable),
        _ => None,
    }
}

pub fn metamethod(vm: &mut Vm, value: Value, name: &str) -> Value {
    metatable(vm, value).map_or(Value::Nil, |metatable| {
        vm.heap.meter.note(2 * STEP);
        vm.heap.field(metatable, name)
    })
}

#[cold]
pub fn type_error(vm: &mut Vm, action: &str, value: Value, operand: usize) -> Fault {
    let type_name = value.type_name();
    vm.error(match vm.operand(operand) {
        Some((kind, name)) => format!("attempt to {action} {kind} '{name}' (a {type_name} value)"),
        None => format!("attempt to {action} a {type_name} value"),
    })
}

pub fn to_number(vm: &mut Vm, value: Value) -> Run<Option<f64>> {
    Ok(match value {
        Value::Number(number) => Some(number),
        Value::Str(string) => {
            vm.heap.meter.charge((4 + string.len()) * STEP)?;
            let text = vm.heap.bytes(string);
            let number = number::parse(text);
            let rounding = number.map_or(0, |number| rounding_work(text, number));
            vm.heap.meter.charge(rounding)?;
            number
        }
        _ => None,
    })
}

/// A string as it is, or a number as a string.
pub fn to_str(vm: &mut Vm, value: Value) -> Run<Option<Str>> {
    Ok(Some(match value {
        Value::Str(string) => string,
        Value::Number(number) => match number::as_small_integer(number) {
            Some(whole) => {
                vm.heap.meter.note(2 * STEP);
                vm.heap
                    .new_str(itoa::Buffer::new().format(whole).as_bytes())?
            }
            None => {
                vm.heap.meter.charge(number::printing_work(number))?;
                vm.heap
                    .new_str(number::general(number, 14, false).as_bytes())?
            }
        },
        _ => return Ok(None),
    }))
}

#[inline(always)]
pub fn index(vm: &mut Vm, object: Value, key: Value) -> Run<Value> {
    let Value::Table(table) = object else {
        return index_further(vm, object, key);
    };
    match vm.heap.get(table, key) {
        Value::Nil if vm.heap.table(table).metatable.is_some() => index_further(vm, object, key),
        value => Ok(value),
    }
}

#[inline(never)]
fn index_further(vm: &mut Vm, mut object: Value, key: Value) -> Run<Value> {
    for link in 0..CHAIN_MAX {
        if let Value::Table(table) = object {
            let value = vm.heap.get(table, key);
            if !value.is_nil() || vm.heap.table(table).metatable.is_none() {
                return Ok(value);
            }
            vm.heap.meter.charge(STEP)?;
        }
        match (metamethod(vm, object, "__index"), object) {
            (Value::Nil, Value::Table(_)) => return Ok(Value::Nil),
            (Value::Nil, _) => return Err(type_error(vm, "index", object, 2 * link)),
            (handler @ (Value::Function(_) | Value::Native(_)), _) => {
                return vm.call(handler, &[object, key]);
            }
            (next, _) => object = next,
        }
    }
    Err(vm.error("loop in gettable"))
}

pub fn assign(vm: &mut Vm, mut object: Value, key: Value, value: Value) -> Run {
    for link in 0..CHAIN_MAX {
        vm.heap.meter.charge(STEP)?;
        match (metamethod(vm, object, "__newindex"), object) {
            (handler, Value::Table(table))
                if handler.is_nil() || !vm.heap.get(table, key).is_nil() =>
            {
                return assign_raw(vm, table, key, value);
            }
            (Value::Nil, _) => return Err(type_error(vm, "index", object, 2 * link)),
            (handler @ (Value::Function(_) | Value::Native(_)), _) => {
                return vm.call(handler, &[object, key, value]).map(drop);
            }
            (next, _) => object = next,
        }
    }
    Err(vm.error("loop in settable"))
}

pub fn assign_raw(vm: &mut Vm, table: TableId, key: Value, value: Value) -> Run {
    check_writable(vm, table)?;
    match key {
        Value::Nil => Err(vm.error("table index is nil")),
        Value::Number(number) if number.is_nan() => Err(vm.error("table index is NaN")),
        _ => Ok(vm.heap.set(table, key, value)?),
    }
}

pub fn check_writable(vm: &mut Vm, table: TableId) -> Run {
    match vm.heap.is_read_only(table) {
        true => Err(vm.error("Attempt to modify a readonly table")),
        false => Ok(()),
    }
}

pub fn arithmetic(vm: &mut Vm, operator: Arithmetic, a: Value, b: Value) -> Run<Value> {
    let left = to_number(vm, a)?;
    if let Some((a, b)) = left.zip(to_number(vm, b)?) {
        return Ok(Value::Number(operator.apply(a, b)));
    }
    let (culprit, operand) = if left.is_none() { (a, 0) } else { (b, 1) };
    binary_metamethod(vm, operator.metamethod(), a, b)?
        .ok_or_else(|| type_error(vm, "perform arithmetic on", culprit, operand))
}

pub fn negate(vm: &mut Vm, value: Value) -> Run<Value> {
    if let Some(number) = to_number(vm, value)? {
        return Ok(Value::Number(-number));
    }
    binary_metamethod(vm, "__unm", value, value)?
        .ok_or_else(|| type_error(vm, "perform arithmetic on", value, 0))
}

pub fn length(vm: &mut Vm, value: Value) -> Run<Value> {
    match value {
        Value::Str(string) => Ok(string.len().into()),
        Value::Table(table) => Ok(vm.heap.table(table).len().into()),
        _ => Err(type_error(vm, "get length of", value, 0)),
    }
}

/// Replaces the values on the stack from `first` on by their concatenation, from right to left.
pub fn concat(vm: &mut Vm, first: usize) -> Run {
    let is_text = |value: &Value| matches!(value, Value::Str(_) | Value::Number(_));
    // Only the last two operands have their names on record.
    let mut named = 0;
    while vm.thread.stack.len() > first + 1 {
        let operands = &vm.thread.stack[first..];
        let run = operands.iter().rev().take_while(|it| is_text(it)).count();
        let joined = if run >= 2 {
            join_top(vm, run)?
        } else {
            let (b, a) = (vm.pop(), vm.pop());
            let (culprit, operand) = if is_text(&a) { (b, 1) } else { (a, 0) };
            binary_metamethod(vm, "__concat", a, b)?
                .ok_or_else(|| type_error(vm, "concatenate", culprit, operand + named))?
        };
        vm.push(joined);
        named = 2;
    }
    Ok(())
}

/// Takes so many strings and numbers from the stack, and joins them.
fn join_top(vm: &mut Vm, count: usize) -> Run<Value> {
    let first = vm.thread.stack.len() - count;
    for at in first..first + count {
        vm.thread.stack[at] = Value::Str(to_str(vm, vm.thread.stack[at])?.unwrap_or_default());
    }
    let parts = vm
        .thread
        .stack
        .drain(first..)
        .filter_map(|part| match part {
            Value::Str(string) => Some(string),
            _ => None,
        });
    Ok(Value::Str(vm.heap.join(parts)?))
}

#[inline]
pub fn equal(vm: &mut Vm, a: Value, b: Value) -> Run<bool> {
    let is_same = raw_equal(vm, a, b);
    if is_same || !matches!((a, b), (Value::Table(_), Value::Table(_))) {
        return Ok(is_same);
    }
    Ok(comparison_metamethod(vm, "__eq", a, b)?.unwrap_or(false))
}

#[inline]
pub fn raw_equal(vm: &mut Vm, a: Value, b: Value) -> bool {
    vm.heap
        .meter
        .note(a.comparing_work().min(b.comparing_work()));
    a.equals(b, &vm.heap.text)
}

#[inline]
pub fn less(vm: &mut Vm, a: Value, b: Value, or_equal: bool) -> Run<bool> {
    match (a, b) {
        (Value::Number(a), Value::Number(b)) => Ok(a < b || or_equal && a == b),
        (Value::Str(a), Value::Str(b)) => {
            vm.heap.meter.charge(2 * STEP + a.len().min(b.len()) / 4)?;
            let order = vm.heap.bytes(a).cmp(vm.heap.bytes(b));
            Ok(order.is_lt() || or_equal && order.is_eq())
        }
        _ => less_by_metamethod(vm, a, b, or_equal),
    }
}

fn less_by_metamethod(vm: &mut Vm, a: Value, b: Value, or_equal: bool) -> Run<bool> {
    let (left, right) = (a.type_name(), b.type_name());
    if left != right {
        return Err(vm.error(format!("attempt to compare {left} with {right}")));
    }
    let answer = match or_equal {
        false => comparison_metamethod(vm, "__lt", a, b)?,
        true => match comparison_metamethod(vm, "__le", a, b)? {
            None => comparison_metamethod(vm, "__lt", b, a)?.map(|is_greater| !is_greater),
            answer => answer,
        },
    };
    answer.ok_or_else(|| vm.error(format!("attempt to compare two {left} values")))
}

fn binary_metamethod(vm: &mut Vm, name: &str, a: Value, b: Value) -> Run<Option<Value>> {
    let handlers = [metamethod(vm, a, name), metamethod(vm, b, name)];
    let handler = handlers.into_iter().find(|handler| !handler.is_nil());
    handler.map(|it| vm.call(it, &[a, b])).transpose()
}

/// Both values must have the same handler.
fn comparison_metamethod(vm: &mut Vm, name: &str, a: Value, b: Value) -> Run<Option<bool>> {
    let (handler, other) = (metamethod(vm, a, name), metamethod(vm, b, name));
    if handler.is_nil() || !raw_equal(vm, handler, other) {
        return Ok(None);
    }
    Ok(Some(vm.call(handler, &[a, b])?.is_true()))
}
