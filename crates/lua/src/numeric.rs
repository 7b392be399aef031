//! A second loop beside the [machine's](crate::vm), for instructions that need nothing but the stack.
//!
//! They cannot fail, so it keeps its position and its count of work in the processor's registers. It leaves to the
//! machine whatever is no number, or is captured.

use crate::code::{NUMBER, Op, Prototype, Registers};
use crate::meter::STEP;
use crate::value::Value::{self, Bool, Cell, Number};

/// It returns after so much, for the meter to see.
const WORK_MAX: usize = 4096;

/// Whether it pays to turn to [`run`] at this instruction.
#[inline(always)]
pub fn begins_with(op: Op) -> bool {
    matches!(op, Op::Arithmetic(..) | Op::Less { .. } | Op::ForNext(..))
}

/// Runs instructions from `pc` on. Returns the first that it has not run, and the work done.
#[inline(never)]
pub fn run(
    stack: &mut Vec<Value>,
    base: usize,
    prototype: &Prototype,
    mut pc: usize,
) -> (usize, usize) {
    let (mut work, code) = (0, &prototype.code[..]);
    let at = |place: u16| base + usize::from(place);
    while work < WORK_MAX {
        pc = match code[pc] {
            Op::Arithmetic(operator, ref registers) => {
                let Some((a, b)) = numbers(stack, base, prototype, registers) else {
                    break;
                };
                if !finish(stack, base, registers, Number(operator.apply(a, b))) {
                    break;
                }
                work += operator.work(a, b);
                pc + 1
            }
            Op::Less {
                or_equal,
                swapped,
                ref registers,
            } => {
                let Some((a, b)) = numbers(stack, base, prototype, registers) else {
                    break;
                };
                let (a, b) = if swapped { (b, a) } else { (a, b) };
                finish(stack, base, registers, Bool(a < b || or_equal && a == b));
                pc + 1
            }
            Op::Number(number) => {
                stack.push(Number(number));
                pc + 1
            }
            Op::GetLocal(place) => match stack[at(place)] {
                Number(number) => {
                    stack.push(Number(number));
                    pc + 1
                }
                _ => break,
            },
            Op::Truncate(place) => {
                stack.truncate(at(place));
                pc + 1
            }
            Op::Jump(target) => target as usize,
            Op::JumpIfFalse(target) => match stack.pop().is_some_and(Value::is_true) {
                true => pc + 1,
                false => target as usize,
            },
            Op::ForNext(state, body) => match count(stack, at(state), true) {
                true => body as usize,
                false => pc + 1,
            },
            _ => break,
        };
        work += STEP;
    }
    (pc, work)
}

/// The two operands, if both are numbers.
#[inline(always)]
fn numbers(
    stack: &[Value],
    base: usize,
    prototype: &Prototype,
    registers: &Registers,
) -> Option<(f64, f64)> {
    let get = |place: u16| match place.checked_sub(NUMBER) {
        Some(index) => prototype.numbers.get(usize::from(index)).copied(),
        None => match stack.get(base + usize::from(place)) {
            Some(&Number(number)) => Some(number),
            _ => None,
        },
    };
    Some((get(registers.operands[0])?, get(registers.operands[1])?))
}

/// Stores a result, unless its variable is captured.
#[inline(always)]
fn finish(stack: &mut Vec<Value>, base: usize, registers: &Registers, result: Value) -> bool {
    match stack.get_mut(base + usize::from(registers.result)) {
        Some(Cell(_)) => return false,
        Some(place) => *place = result,
        None => stack.push(result),
    }
    stack.truncate(base + usize::from(registers.height));
    true
}

/// Begins a round of a numeric loop, and returns false if there is none left.
#[inline(always)]
pub fn count(stack: &mut Vec<Value>, state: usize, takes_step: bool) -> bool {
    stack.truncate(state + 3);
    let [Number(counter), Number(limit), Number(step)] = &mut stack[state..] else {
        return false;
    };
    if takes_step {
        *counter += *step;
    }
    let (counter, limit) = (*counter, *limit);
    let goes_on = if *step > 0.0 {
        counter <= limit
    } else {
        limit <= counter
    };
    if goes_on {
        stack.push(Number(counter));
    }
    goes_on
}
