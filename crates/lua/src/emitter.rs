//! The function that is being compiled: its instructions, its variables and the height of its stack.

use crate::code::{
    ALL, Capture, Constant, NUMBER, Op, Place, Prototype, Registers, Target, Variable,
};

#[derive(Default)]
pub struct Emitter {
    pub prototype: Prototype,
    /// The names of the variables in scope, by place. A loop's hidden variables have none.
    pub locals: Vec<Option<Constant>>,
    /// The names of `prototype.captures`.
    pub upvalues: Vec<Constant>,
    pub height: Place,
    /// The loops around this point, innermost last.
    pub loops: Vec<Loop>,
    /// The line that new instructions are ascribed to.
    pub line: u32,
    /// Whether `...` has occurred in its body.
    pub uses_varargs: bool,
    /// Where the last jump has landed. No instruction from before there may be joined with a later one.
    landed: Target,
}

pub struct Loop {
    pub height: Place,
    pub breaks: Vec<Target>,
}

/// An expression whose last instruction is not chosen yet, since that depends on its use.
#[derive(Clone, Copy)]
pub enum Expression {
    /// Its value is on the stack.
    Pushed(Option<Variable>),
    /// A string constant, which is not on the stack.
    Str(Constant),
    Local(Place, Constant),
    Upvalue(u16, Constant),
    Global(Constant),
    /// The table is at this place, and came from this variable.
    Field(Place, Option<Variable>, Constant),
    /// The same, with the key above the table.
    Index(Place, Option<Variable>),
    /// The last instruction is a call or `...`, which so far gives one value.
    Multiple,
}

impl Emitter {
    pub fn here(&self) -> Target {
        self.prototype.code.len() as Target
    }

    /// Adds an instruction that changes the height of the stack by `growth`.
    pub fn emit(&mut self, op: Op, growth: i16) -> Target {
        self.prototype.code.push(op);
        self.prototype.lines.push(self.line);
        self.height = self.height.saturating_add_signed(growth);
        self.here() - 1
    }

    /// The same for an instruction whose error would name its operands.
    pub fn emit_on(&mut self, op: Op, growth: i16, operands: [Option<Variable>; 2]) {
        let at = self.emit(op, growth);
        if operands.iter().any(Option::is_some) {
            self.prototype.operands.push((at, operands));
        }
    }

    /// The same for an operator on the two top values. Those that have just been pushed from a variable or as a
    /// constant become its operands.
    pub fn emit_binary(&mut self, mut op: Op, variables: [Option<Variable>; 2]) {
        if let Op::Arithmetic(_, registers) | Op::Less { registers, .. } = &mut op {
            let (result, right) = (self.height - 2, self.take_operand());
            let left = right.and_then(|_| self.take_operand());
            *registers = Registers {
                operands: [left.unwrap_or(result), right.unwrap_or(result + 1)],
                result,
                height: result + 1,
            };
        }
        self.emit_on(op, -1, variables);
    }

    fn take_operand(&mut self) -> Option<Place> {
        let (is_joinable, it) = (self.here() > self.landed, &mut self.prototype);
        let operand = match *it.code.last().filter(|_| is_joinable)? {
            Op::GetLocal(place) => place,
            Op::Number(number) => {
                let operand = NUMBER.checked_add(it.numbers.len().try_into().ok()?)?;
                it.numbers.push(number);
                operand
            }
            _ => return None,
        };
        it.code.pop();
        it.lines.pop();
        Some(operand)
    }

    /// Makes an earlier jump lead to the next instruction.
    pub fn land(&mut self, jump: Target) {
        let here = self.here();
        self.landed = here;
        if let Op::Jump(target)
        | Op::JumpIfFalse(target)
        | Op::ShortCircuit(_, target)
        | Op::ForFirst(_, target) = &mut self.prototype.code[jump as usize]
        {
            *target = here;
        }
    }

    /// Ends the scope of all variables from this place on.
    pub fn truncate(&mut self, height: Place) {
        if self.height > height {
            self.emit(Op::Truncate(height), 0);
        }
        self.forget(height);
    }

    /// The same where an instruction has already dropped them.
    pub fn forget(&mut self, height: Place) {
        self.height = height;
        self.locals.truncate(height.into());
    }

    /// Puts an expression's one value on the stack, and returns where it came from.
    pub fn push(&mut self, expression: Expression) -> Option<Variable> {
        let (op, growth, table, variable) = match expression {
            Expression::Pushed(variable) => return variable,
            Expression::Multiple => return None,
            Expression::Str(string) => (Op::Str(string), 1, None, None),
            Expression::Local(at, name) => (Op::GetLocal(at), 1, None, Some(("local", name))),
            Expression::Upvalue(at, name) => (Op::GetUpvalue(at), 1, None, Some(("upvalue", name))),
            Expression::Global(name) => (Op::GetGlobal(name), 1, None, Some(("global", name))),
            Expression::Field(_, from, name) => {
                (Op::GetField(name), 0, from, Some(("field", name)))
            }
            Expression::Index(_, from) => (Op::GetIndex, -1, from, Some(("field", UNKNOWN_NAME))),
        };
        self.emit_on(op, growth, [table, None]);
        variable.map(|(kind, name)| Variable { kind, name })
    }

    /// Puts all of an expression's values on the stack. The height is then unknown.
    pub fn push_all(&mut self, expression: Expression) {
        match expression {
            Expression::Multiple => self.set_wanted(ALL),
            _ => drop(self.push(expression)),
        }
    }

    /// Pushes the last expression of a list, and cuts or pads the list to end at `height`.
    pub fn push_up_to(&mut self, last: Expression, height: Place) {
        self.push(last);
        if matches!(last, Expression::Multiple) && self.height <= height + 1 {
            self.set_wanted(height + 1 - self.height);
            self.height = height;
        }
        while self.height < height {
            self.emit(Op::Nil, 1);
        }
        self.truncate(height);
    }

    /// Moves the top value into a variable or a table.
    pub fn store(&mut self, target: Expression) {
        if let (Expression::Local(place, _), true) = (target, self.here() > self.landed)
            && let Some(Op::Arithmetic(_, it)) = self.prototype.code.last_mut()
            && usize::from(it.result) >= self.locals.len()
        {
            self.height -= 1;
            (it.result, it.height) = (place, self.height);
            return;
        }
        let (op, from) = match target {
            Expression::Local(place, _) => (Op::SetLocal(place), None),
            Expression::Upvalue(index, _) => (Op::SetUpvalue(index), None),
            Expression::Global(name) => (Op::SetGlobal(name), None),
            Expression::Field(table, from, name) => (Op::SetField { table, name }, from),
            Expression::Index(table, from) => {
                let key = table + 1;
                (Op::SetIndex { table, key }, from)
            }
            _ => unreachable!("the parser checks what is assigned to"),
        };
        self.emit_on(op, -1, [from, None]);
    }

    /// Makes the last instruction a tail call, if it is a call.
    pub fn make_tail_call(&mut self) {
        if let Some(op) = self.prototype.code.last_mut()
            && let Op::Call { function, .. } = *op
        {
            *op = Op::TailCall(function);
        }
    }

    /// The variable of this name, among the function's own and those that it has captured so far.
    pub fn find(&self, name: Constant) -> Option<Capture> {
        let local = self.locals.iter().rposition(|&local| local == Some(name));
        local.map(|at| Capture::Local(at as Place)).or_else(|| {
            let index = self.upvalues.iter().position(|&it| it == name)?;
            Some(Capture::Upvalue(index as u16))
        })
    }

    fn set_wanted(&mut self, count: u16) {
        if let Some(Op::Call { wanted, .. } | Op::Varargs { wanted }) =
            self.prototype.code.last_mut()
        {
            *wanted = count;
        }
    }
}

/// Every chunk's first constant is "?", which is what Lua calls a field with a computed name.
pub const UNKNOWN_NAME: Constant = 0;
