//! Compiled scripts: instructions for a stack machine.
//!
//! A function's local variables are the lowest values of its part of the stack, and a *place* is
//! counted from there. The compiler knows the height of the stack everywhere, except after a call
//! or `...` that gives all of its values. So an instruction that takes a list names the place where
//! the list begins, and takes all that is above.
//!
//! Arithmetic and comparisons use places as registers: see [`Registers`].

use crate::value::Str;

pub type Place = u16;
/// A position in a function's instructions.
pub type Target = u32;
/// A position in [`Chunk::strings`].
pub type Constant = u32;

/// An operand from this on stands for a position in [`Prototype::numbers`].
pub const NUMBER: Place = 1 << 12;

/// In place of a number of results: as many as there are.
pub const ALL: u16 = u16::MAX;

/// One piece of source text, compiled.
#[derive(Default)]
pub struct Chunk {
    /// What error messages call it.
    pub name: String,
    /// The bytes of all its strings, which are copied to the heap when it is loaded.
    pub text: Vec<u8>,
    pub strings: Vec<Str>,
    /// The last is the chunk's own body.
    pub prototypes: Vec<Prototype>,
}

#[derive(Default)]
pub struct Prototype {
    pub parameters: usize,
    pub is_variadic: bool,
    pub captures: Vec<Capture>,
    pub code: Vec<Op>,
    /// See [`NUMBER`].
    pub numbers: Vec<f64>,
    /// The line of each instruction.
    pub lines: Vec<u32>,
    /// For error messages: the variables that instructions' operands came from, in their order.
    pub operands: Vec<(Target, [Option<Variable>; 2])>,
}

/// Where a new closure finds one of its upvalues, in the function that makes it.
#[derive(Clone, Copy)]
pub enum Capture {
    Local(Place),
    Upvalue(u16),
}

#[derive(Clone, Copy)]
pub struct Variable {
    /// "local", "global", "field" and so on.
    pub kind: &'static str,
    pub name: Constant,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Arithmetic {
    Add,
    Subtract,
    Multiply,
    Divide,
    Modulo,
    Power,
}

/// Where an operator finds its operands, and leaves its result. Each place is a variable's, or at the top.
#[derive(Clone, Copy, Default)]
pub struct Registers {
    pub operands: [Place; 2],
    pub result: Place,
    /// That of the stack afterwards.
    pub height: Place,
}

#[derive(Clone, Copy)]
pub enum Op {
    Nil,
    Bool(bool),
    Number(f64),
    Str(Constant),
    NewTable,
    Closure(u32),
    Varargs {
        wanted: u16,
    },
    /// Pushes a table of the extra arguments, with their number as its field `n`.
    VarargsTable,
    /// Drops all from this place on.
    Truncate(Place),

    GetLocal(Place),
    GetUpvalue(u16),
    GetGlobal(Constant),
    GetField(Constant),
    GetIndex,
    /// Replaces an object by its method and itself.
    GetMethod(Constant),
    SetLocal(Place),
    SetUpvalue(u16),
    SetGlobal(Constant),
    SetField {
        table: Place,
        name: Constant,
    },
    SetIndex {
        table: Place,
        key: Place,
    },
    /// Moves all that is above the table into it, after its first `before` items.
    SetList {
        table: Place,
        before: u32,
    },

    Arithmetic(Arithmetic, Registers),
    Negate,
    Not,
    Length,
    /// Joins all from this place on.
    Concat(Place),
    Equal(bool),
    Less {
        or_equal: bool,
        swapped: bool,
        registers: Registers,
    },

    Jump(Target),
    JumpIfFalse(Target),
    /// For `and` and `or`: jumps if the top value has this truth, and otherwise drops it.
    ShortCircuit(bool, Target),
    /// Takes the condition of a `repeat`, drops the body's variables, and jumps if it is false.
    Until(Place, Target),
    /// The counter, limit and step are at the place. Pushes the loop's variable, or jumps out.
    ForFirst(Place, Target),
    /// Counts, and jumps back with a new variable unless the limit is passed.
    ForNext(Place, Target),
    /// Copies the iterator, its state and its control variable, for a call.
    PushIterator(Place),
    /// Jumps back unless the iterator gave nil.
    Iterate(Place, Target),

    Call {
        function: Place,
        wanted: u16,
    },
    TailCall(Place),
    Return(Place),
}

impl Chunk {
    pub fn footprint(&self) -> usize {
        let of_prototype = |it: &Prototype| {
            size_of::<Prototype>()
                + size_of_val(&it.code[..])
                + size_of_val(&it.numbers[..])
                + size_of_val(&it.lines[..])
                + size_of_val(&it.operands[..])
        };
        let prototypes: usize = self.prototypes.iter().map(of_prototype).sum();
        self.text.len() + size_of_val(&self.strings[..]) + prototypes
    }
}

impl Arithmetic {
    #[inline(always)]
    pub fn apply(self, a: f64, b: f64) -> f64 {
        match self {
            Arithmetic::Add => a + b,
            Arithmetic::Subtract => a - b,
            Arithmetic::Multiply => a * b,
            Arithmetic::Divide => a / b,
            Arithmetic::Modulo => a - floor(a / b) * b,
            Arithmetic::Power => a.powf(b),
        }
    }

    /// What it costs beyond an instruction's price.
    #[inline(always)]
    pub fn work(self, a: f64, b: f64) -> usize {
        match self {
            Arithmetic::Add | Arithmetic::Subtract => 0,
            // Processors take a slow path for the tiniest numbers.
            _ if is_subnormal(a) | is_subnormal(b) => 128,
            Arithmetic::Multiply | Arithmetic::Divide => 4,
            Arithmetic::Modulo => 16,
            Arithmetic::Power => 64,
        }
    }

    pub fn metamethod(self) -> &'static str {
        ["__add", "__sub", "__mul", "__div", "__mod", "__pow"][self as usize]
    }
}

/// The library's is a call, unless the build may assume SSE 4.1.
#[inline(always)]
fn floor(number: f64) -> f64 {
    match number > 0.0 && number < f64::from(i32::MAX) {
        true => f64::from(number as i32),
        false => number.floor(),
    }
}

/// In a third of the instructions that the library's takes.
#[inline(always)]
fn is_subnormal(number: f64) -> bool {
    (number.to_bits() << 1).wrapping_sub(1) < (f64::MIN_POSITIVE.to_bits() << 1) - 1
}
