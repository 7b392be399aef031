//! `table`.

use super::{Args, Native, give, give_string, native};
use crate::meter::STEP;
use crate::operators;
use crate::value::{Str, TableId, Value};
use crate::vm::{Run, Vm};

pub static FUNCTIONS: &[Native] = &[
    native("concat", concat),
    native("foreach", foreach),
    native("foreachi", foreachi),
    native("getn", getn),
    native("insert", insert),
    native("maxn", maxn),
    native("remove", remove),
    native("setn", |vm, _| Err(vm.error("'setn' is obsolete"))),
    native("sort", sort),
];

fn item(vm: &mut Vm, table: TableId, key: i64) -> Run<Value> {
    vm.heap.meter.charge(2 * STEP)?;
    Ok(vm.heap.get(table, Value::Number(key as f64)))
}

fn length(vm: &Vm, table: TableId) -> i64 {
    vm.heap.table(table).len() as i64
}

fn concat(vm: &mut Vm, args: Args) -> Run<usize> {
    let table = args.table(vm, 1)?;
    let separator = match args.get(vm, 2) {
        Value::Nil => Str::default(),
        _ => args.string(vm, 2)?,
    };
    let (first, last) = (
        args.integer_or(vm, 3, 1)?,
        args.integer_or(vm, 4, length(vm, table))?,
    );
    let mut joined = Vec::new();
    for key in first..=last {
        let item = item(vm, table, key)?;
        let Some(part) = operators::to_str(vm, item)? else {
            let kind = item.type_name();
            return Err(vm.error(format!(
                "invalid value ({kind}) at index {key} in table for 'concat'"
            )));
        };
        vm.heap.append(&mut joined, part)?;
        if key < last {
            vm.heap.append(&mut joined, separator)?;
        }
    }
    give_string(vm, joined)
}

/// It goes from key to key, since a visitor that clears fields may shift the positions.
fn foreach(vm: &mut Vm, args: Args) -> Run<usize> {
    let (table, visit, mut last) = (args.table(vm, 1)?, args.callable(vm, 2)?, Value::Nil);
    loop {
        let (fields, mut context) = vm.heap.open(table);
        let (key, value) = match fields.next(last, &mut context) {
            Ok(Some(field)) => field,
            Ok(None) => return Ok(0),
            Err(_) => return Err(vm.plain_error("invalid key to 'next'")),
        };
        match vm.call(visit, &[key, value])? {
            Value::Nil => last = key,
            result => return give(vm, [result]),
        }
    }
}

fn foreachi(vm: &mut Vm, args: Args) -> Run<usize> {
    let (table, visit) = (args.table(vm, 1)?, args.callable(vm, 2)?);
    for key in 1..=length(vm, table) {
        let item = item(vm, table, key)?;
        match vm.call(visit, &[Value::Number(key as f64), item])? {
            Value::Nil => {}
            result => return give(vm, [result]),
        }
    }
    Ok(0)
}

fn getn(vm: &mut Vm, args: Args) -> Run<usize> {
    let table = args.table(vm, 1)?;
    give(vm, [vm.heap.table(table).len().into()])
}

fn maxn(vm: &mut Vm, args: Args) -> Run<usize> {
    let (table, mut position, mut most) = (args.table(vm, 1)?, 0, 0.0);
    while let Some((key, _)) = vm.heap.advance(table, &mut position)? {
        if let Value::Number(key) = key {
            most = key.max(most);
        }
    }
    give(vm, [Value::Number(most)])
}

fn insert(vm: &mut Vm, args: Args) -> Run<usize> {
    let table = args.writable_table(vm, 1)?;
    let end = length(vm, table) + 1;
    let key = match args.count {
        2 => end,
        3 => args.integer(vm, 2)?,
        _ => return Err(vm.error("wrong number of arguments to 'insert'")),
    };
    if (1..end).contains(&key) {
        vm.heap.meter.charge((end - key) as usize)?;
        let last = item(vm, table, end - 1)?;
        vm.heap.set(table, Value::Number(end as f64), last)?;
        let (from, last) = (key as usize - 1, end as usize - 2);
        vm.heap
            .open(table)
            .0
            .items_mut()
            .copy_within(from..last, from + 1);
    } else {
        for to in (key + 1..=end).rev() {
            let moved = item(vm, table, to - 1)?;
            vm.heap.set(table, Value::Number(to as f64), moved)?;
        }
    }
    vm.heap
        .set(table, Value::Number(key as f64), args.get(vm, args.count))?;
    Ok(0)
}

fn remove(vm: &mut Vm, args: Args) -> Run<usize> {
    let table = args.writable_table(vm, 1)?;
    let last = length(vm, table);
    let key = args.integer_or(vm, 2, last)?;
    if !(1..=last).contains(&key) {
        return Ok(0);
    }
    vm.heap.meter.charge((last - key) as usize)?;
    let (removed, next) = (item(vm, table, key)?, key as usize);
    vm.heap
        .open(table)
        .0
        .items_mut()
        .copy_within(next.., next - 1);
    vm.heap.set(table, Value::Number(last as f64), Value::Nil)?;
    give(vm, [removed])
}

/// A merge sort of a copy. It ends whatever the comparison answers, or does to the table.
fn sort(vm: &mut Vm, args: Args) -> Run<usize> {
    let table = args.writable_table(vm, 1)?;
    let comparison = match args.get(vm, 2) {
        Value::Nil => None,
        _ => Some(args.callable(vm, 2)?),
    };
    let is_less = |vm: &mut Vm, a, b| match comparison {
        Some(function) => Ok(vm.call(function, &[a, b])?.is_true()),
        None => operators::less(vm, a, b, false),
    };
    let count = vm.heap.table(table).len();
    vm.heap
        .meter
        .allocate(2 * (count + 4) * size_of::<Value>())?;
    let mut items = vm.heap.open(table).0.items_mut().to_vec();
    let mut merged = Vec::with_capacity(count);
    for width in (0..)
        .map(|pass| 1 << pass)
        .take_while(|&width| width < count)
    {
        for pair in items.chunks(2 * width) {
            let (mut left, mut right) = pair.split_at(width.min(pair.len()));
            while let ([a, ..], [b, ..]) = (left, right) {
                vm.heap.meter.charge(3 * STEP)?;
                let side = if is_less(vm, *b, *a)? {
                    &mut right
                } else {
                    &mut left
                };
                merged.extend(side.split_off_first());
            }
            merged.extend(left.iter().chain(right));
        }
        std::mem::swap(&mut items, &mut merged);
        merged.clear();
    }
    let (table, mut context) = vm.heap.open(table);
    table.set_list(0, &items, &mut context)?;
    Ok(0)
}
