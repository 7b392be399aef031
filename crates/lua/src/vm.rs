//! The stack machine that runs compiled scripts.
//!
//! A call from Lua to Lua only adds a frame. A call through a library function or a metamethod
//! enters [`Vm::execute`] again, and the depth of those calls is limited.

use crate::code::{ALL, Capture, Chunk, NUMBER, Op, Prototype, Registers};
use crate::collector::collect_if_due;
use crate::heap::{Closure, Function, Heap};
use crate::library::loading::Loading;
use crate::library::{Args, Libraries, Settings};
use crate::meter::{Halt, STEP};
use crate::value::{Str, Value};
use crate::{Server, numeric, operators};
use std::cmp::Ordering;
use std::sync::Arc;

/// These two limits are Lua's own.
const FRAMES_MAX: usize = 20_000;
const NESTING_MAX: usize = 200;
const CALL_WORK: usize = 4 * STEP;

pub type Run<T = ()> = Result<T, Fault>;

/// Why running code was left before its end.
#[derive(Clone, Copy)]
pub enum Fault {
    /// A Lua error, which `pcall` catches.
    Error(Value),
    Halt(Halt),
    /// A coroutine yields, by this call of `coroutine.yield`.
    Yield(Args),
}

pub struct Vm<'r> {
    pub heap: &'r mut Heap,
    pub libraries: &'r Libraries,
    pub server: &'r mut dyn Server,
    pub settings: Settings,
    /// Set while the body of a library of functions runs.
    pub loading: Option<Loading>,
    /// The thread that is running.
    pub thread: Thread,
    pub coroutines: Vec<Coroutine>,
    /// The coroutine that is running, and the nesting at which it may yield.
    pub resumed: Option<(u32, usize)>,
    pub nesting: usize,
    /// Up to this nesting, all values are on the stack, so that the collector finds them.
    pub plain_nesting: usize,
    /// Each with the place in the heap's text where its strings begin.
    chunks: Vec<(Arc<Chunk>, u32)>,
}

#[derive(Default)]
pub struct Thread {
    pub stack: Vec<Value>,
    pub frames: Vec<Frame>,
    /// The most memory that the two have taken, which is paid for.
    paid_bytes: usize,
    /// For each library function that is running, how many frames lie below it.
    natives: Vec<usize>,
}

pub enum Coroutine {
    New(Value),
    Suspended(Thread, Args),
    Active,
    Dead,
}

#[derive(Clone, Copy)]
pub struct Frame {
    closure: Closure,
    /// The next instruction.
    pc: usize,
    /// Where the function is on the stack, and where its results go. Its extra arguments lie
    /// between here and `base`.
    function: usize,
    base: usize,
    wanted: u16,
}

impl From<Halt> for Fault {
    fn from(halt: Halt) -> Fault {
        Fault::Halt(halt)
    }
}

impl<'r> Vm<'r> {
    pub fn new(
        heap: &'r mut Heap,
        libraries: &'r Libraries,
        server: &'r mut dyn Server,
        seed: u64,
    ) -> Vm<'r> {
        Vm {
            heap,
            libraries,
            server,
            settings: Settings::new(seed),
            loading: None,
            thread: Thread {
                stack: Vec::with_capacity(48),
                ..Thread::default()
            },
            coroutines: Vec::new(),
            resumed: None,
            nesting: 0,
            plain_nesting: 1,
            chunks: Vec::new(),
        }
    }

    /// Returns the function that is the chunk's body.
    pub fn load(&mut self, chunk: &Arc<Chunk>) -> Run<Value> {
        let origin = self.heap.new_str(&chunk.text)?.start;
        self.chunks.push((chunk.clone(), origin));
        Ok(self.heap.new_function(Function::Lua(Closure {
            chunk: self.chunks.len() as u32 - 1,
            prototype: chunk.prototypes.len() as u32 - 1,
            captures: 0,
        }))?)
    }

    /// Where in the heap's text the strings of the last chunk end.
    pub fn end_of_constants(&self) -> u32 {
        (self.chunks.last()).map_or(0, |(chunk, origin)| origin + chunk.text.len() as u32)
    }

    /// The positions of the variables that a closure has captured.
    pub fn cells_of(&self, closure: Closure) -> &[u32] {
        let prototype =
            &self.chunks[closure.chunk as usize].0.prototypes[closure.prototype as usize];
        &self.heap.captures[closure.captures as usize..][..prototype.captures.len()]
    }

    /// Calls the function at this position of the stack with all that is above it, and leaves its
    /// results in its place. After a fault, the frames still show where it happened.
    pub fn call_at(&mut self, function: usize, wanted: u16) -> Run {
        self.nested(|vm| {
            let depth = vm.thread.frames.len();
            vm.begin_call(function, wanted)?;
            vm.execute(depth)
        })
    }

    /// Calls a function for its first result.
    pub fn call(&mut self, function: Value, args: &[Value]) -> Run<Value> {
        let at = self.thread.stack.len();
        self.push(function);
        self.thread.stack.extend_from_slice(args);
        self.call_at(at, 1)?;
        Ok(self.pop())
    }

    /// Goes on with a thread that has yielded. The results of its `yield` are on its stack.
    pub fn resume(&mut self, yielded: Args) -> Run {
        self.nested(|vm| {
            vm.deliver(yielded.function, yielded.function, yielded.wanted);
            vm.execute(0)
        })
    }

    #[inline]
    pub fn push(&mut self, value: Value) {
        self.thread.stack.push(value);
    }

    #[inline]
    pub fn pop(&mut self) -> Value {
        self.thread.stack.pop().unwrap_or_default()
    }

    /// An error whose message begins with the line that is running.
    #[cold]
    pub fn error(&mut self, message: impl AsRef<[u8]>) -> Fault {
        let mut text = self
            .position(0)
            .map_or(Vec::new(), |it| format!("{it}: ").into());
        text.extend_from_slice(message.as_ref());
        self.plain_error(text)
    }

    #[cold]
    pub fn plain_error(&mut self, message: impl AsRef<[u8]>) -> Fault {
        self.heap.meter.note(128 * STEP);
        self.heap
            .string(message)
            .map_or_else(Fault::Halt, Fault::Error)
    }

    /// The chunk and line of the running Lua function or of a library function's caller, or of one that is `up`
    /// calls further out. Library functions count among those, and have no position.
    pub fn position(&self, mut up: usize) -> Option<String> {
        let (depth, natives) = (self.thread.frames.len(), &self.thread.natives[..]);
        for below in natives
            .strip_suffix(&[depth])
            .unwrap_or(natives)
            .iter()
            .rev()
        {
            match up.cmp(&(depth - below)) {
                Ordering::Less => break,
                Ordering::Equal => return None,
                Ordering::Greater => up -= 1,
            }
        }
        let (chunk, prototype, pc) = self.running(up)?;
        Some(format!("{}:{}", chunk.name, prototype.lines[pc]))
    }

    /// The kind and the name of the variable that an operand of the running instruction came from.
    pub fn operand(&self, operand: usize) -> Option<(&'static str, String)> {
        let (chunk, prototype, pc) = self.running(0)?;
        let operands = &prototype.operands;
        let at = operands.binary_search_by_key(&pc, |(at, _)| *at as usize);
        let variable = (*operands[at.ok()?].1.get(operand)?)?;
        let name = chunk.strings[variable.name as usize].of(&chunk.text);
        let name = String::from_utf8_lossy(&name[..name.len().min(128)]);
        Some((variable.kind, name.into_owned()))
    }

    fn running(&self, up: usize) -> Option<(&Chunk, &Prototype, usize)> {
        let frame = self.thread.frames.iter().rev().nth(up)?;
        let chunk = &self.chunks[frame.closure.chunk as usize].0;
        let prototype = &chunk.prototypes[frame.closure.prototype as usize];
        Some((chunk, prototype, frame.pc.saturating_sub(1)))
    }

    fn nested(&mut self, run: impl FnOnce(&mut Self) -> Run) -> Run {
        if self.nesting == NESTING_MAX {
            return Err(self.plain_error("C stack overflow"));
        }
        self.heap.meter.charge(CALL_WORK)?;
        self.nesting += 1;
        let outcome = run(self);
        self.nesting -= 1;
        outcome
    }

    /// Runs a library function to its end, or adds a frame for a Lua function and returns true.
    fn begin_call(&mut self, function: usize, wanted: u16) -> Run<bool> {
        let count = self.thread.stack.len() - function - 1;
        self.heap.meter.charge(CALL_WORK + 2 * count)?;
        let native = match self.thread.stack[function] {
            Value::Native(native) => native,
            Value::Function(id) => match self.heap.functions[id as usize] {
                Function::Lua(closure) => return self.push_frame(closure, function, wanted),
                Function::Bound(native, state) => {
                    self.thread.stack.insert(function + 1, state);
                    native
                }
            },
            other => {
                let handler = operators::metamethod(self, other, "__call");
                if !matches!(handler, Value::Function(_) | Value::Native(_)) {
                    return Err(operators::type_error(self, "call", other, 0));
                }
                self.thread.stack.insert(function, handler);
                return self.begin_call(function, wanted);
            }
        };
        let args = Args {
            name: native.name,
            function,
            count: self.thread.stack.len() - function - 1,
            wanted,
        };
        self.thread.natives.push(self.thread.frames.len());
        let results = (native.run)(self, args);
        self.thread.natives.pop();
        let results = results?;
        self.deliver(self.thread.stack.len() - results, function, wanted);
        Ok(false)
    }

    fn push_frame(&mut self, closure: Closure, function: usize, wanted: u16) -> Run<bool> {
        if self.thread.frames.len() == FRAMES_MAX {
            return Err(self.error("stack overflow"));
        }
        let chunk = &self.chunks[closure.chunk as usize].0;
        let prototype = &chunk.prototypes[closure.prototype as usize];
        let Thread {
            stack,
            frames,
            paid_bytes,
            ..
        } = &mut self.thread;
        let (mut base, fixed_end) = (function + 1, function + 1 + prototype.parameters);
        self.heap.meter.note(2 * prototype.parameters);
        if prototype.is_variadic && stack.len() > fixed_end {
            base = stack.len();
            stack.extend_from_within(function + 1..fixed_end);
        } else {
            stack.resize(fixed_end, Value::Nil);
        }
        frames.push(Frame {
            closure,
            pc: 0,
            function,
            base,
            wanted,
        });
        let bytes = size_of_val(&stack[..]) + size_of_val(&frames[..]);
        if bytes > *paid_bytes {
            self.heap.meter.allocate(bytes - *paid_bytes)?;
            *paid_bytes = bytes;
        }
        Ok(true)
    }

    /// Moves the values from `from` on down to `to`, and makes them as many as are wanted.
    #[inline]
    fn deliver(&mut self, from: usize, to: usize, wanted: u16) {
        let stack = &mut self.thread.stack;
        let count = stack.len() - from;
        match count {
            1 => stack[to] = stack[from],
            _ => stack.copy_within(from.., to),
        }
        stack.truncate(to + count);
        if wanted != ALL && usize::from(wanted) != count {
            self.heap.meter.note(2 * usize::from(wanted));
            stack.resize(to + usize::from(wanted), Value::Nil);
        }
        self.heap.meter.note(2 * count);
    }

    /// Runs until only `depth` frames are left.
    fn execute(&mut self, depth: usize) -> Run {
        let mut loaded: Option<(u32, Arc<Chunk>, u32)> = None;
        while let Some(&frame) = self.thread.frames[depth..].last() {
            let id = frame.closure.chunk;
            let (_, chunk, origin) = match &loaded {
                Some(loaded) if loaded.0 == id => loaded,
                _ => {
                    let (chunk, origin) = &self.chunks[id as usize];
                    &*loaded.insert((id, chunk.clone(), *origin))
                }
            };
            self.execute_frame(frame, chunk, *origin)?;
        }
        Ok(())
    }

    /// Runs the top frame until it returns or calls a Lua function.
    fn execute_frame(&mut self, frame: Frame, chunk: &Chunk, origin: u32) -> Run {
        let prototype = &chunk.prototypes[frame.closure.prototype as usize];
        let (top, mut pc) = (self.thread.frames.len() - 1, frame.pc);
        let at = |place: u16| frame.base + usize::from(place);
        let constant = |index: u32| {
            let string = chunk.strings[index as usize];
            let start = string.start + origin;
            Value::Str(Str { start, ..string })
        };
        let globals = Value::Table(match self.loading {
            Some(_) => self.libraries.loading_globals,
            None => self.libraries.globals,
        });
        loop {
            let op = prototype.code[pc];
            if numeric::begins_with(op)
                && let (next, work @ 1..) =
                    numeric::run(&mut self.thread.stack, frame.base, prototype, pc)
            {
                pc = next;
                self.heap.meter.charge(work)?;
                continue;
            }
            pc += 1;
            self.thread.frames[top].pc = pc;
            self.heap.meter.charge(STEP)?;
            match op {
                Op::Nil => self.push(Value::Nil),
                Op::Bool(truth) => self.push(Value::Bool(truth)),
                Op::Number(number) => self.push(Value::Number(number)),
                Op::Str(index) => self.push(constant(index)),
                Op::NewTable => {
                    collect_if_due(self)?;
                    let table = self.heap.new_table()?;
                    self.push(Value::Table(table));
                }
                Op::Closure(index) => self.push_closure(frame, chunk, index)?,
                Op::Varargs { wanted } => {
                    let first = (frame.function + 1 + prototype.parameters).min(frame.base);
                    let end = self.thread.stack.len();
                    self.heap.meter.charge((frame.base - first) * 2 * STEP)?;
                    self.thread.stack.extend_from_within(first..frame.base);
                    self.deliver(end, end, wanted);
                }
                Op::VarargsTable => self.push_varargs_table(frame, prototype.parameters)?,
                Op::Truncate(place) => self.thread.stack.truncate(at(place)),

                Op::GetLocal(place) => {
                    let value = *self.local(at(place));
                    self.push(value);
                }
                Op::SetLocal(place) => *self.local(at(place)) = self.pop(),
                Op::GetUpvalue(index) => {
                    let value = *self.upvalue(frame, index);
                    self.push(value);
                }
                Op::SetUpvalue(index) => *self.upvalue(frame, index) = self.pop(),
                Op::GetGlobal(name) => self.push_indexed(globals, constant(name))?,
                Op::GetField(name) => {
                    let table = self.pop();
                    self.push_indexed(table, constant(name))?;
                }
                Op::GetIndex => {
                    let (key, table) = (self.pop(), self.pop());
                    self.push_indexed(table, key)?;
                }
                Op::GetMethod(name) => {
                    let object = self.pop();
                    self.push_indexed(object, constant(name))?;
                    self.push(object);
                }
                Op::SetGlobal(name) => self.store(globals, constant(name))?,
                Op::SetField { table, name } => {
                    self.store(self.thread.stack[at(table)], constant(name))?
                }
                Op::SetIndex { table, key } => {
                    self.store(self.thread.stack[at(table)], self.thread.stack[at(key)])?
                }
                Op::SetList { table, before } => self.set_list(at(table), before as usize)?,

                Op::Arithmetic(operator, registers) => {
                    let result = match self.operands(registers, frame.base, prototype) {
                        (Value::Number(a), Value::Number(b)) => {
                            self.heap.meter.note(operator.work(a, b));
                            Value::Number(operator.apply(a, b))
                        }
                        (a, b) => operators::arithmetic(self, operator, a, b)?,
                    };
                    self.finish(registers, frame.base, result);
                }
                Op::Negate => self.unary(operators::negate)?,
                Op::Length => self.unary(operators::length)?,
                Op::Not => self.unary(|_, value| Ok(Value::Bool(!value.is_true())))?,
                Op::Concat(first) => {
                    collect_if_due(self)?;
                    operators::concat(self, at(first))?
                }
                Op::Equal(wanted) => {
                    let (b, a) = (self.pop(), self.pop());
                    let is_equal = operators::equal(self, a, b)?;
                    self.push(Value::Bool(is_equal == wanted));
                }
                Op::Less {
                    or_equal,
                    swapped,
                    registers,
                } => {
                    let (a, b) = self.operands(registers, frame.base, prototype);
                    let (a, b) = if swapped { (b, a) } else { (a, b) };
                    let is_less = operators::less(self, a, b, or_equal)?;
                    self.finish(registers, frame.base, Value::Bool(is_less));
                }

                Op::Jump(target) => pc = target as usize,
                Op::JumpIfFalse(target) => {
                    if !self.pop().is_true() {
                        pc = target as usize;
                    }
                }
                Op::ShortCircuit(truth, target) => {
                    let value = self.pop();
                    if value.is_true() == truth {
                        self.push(value);
                        pc = target as usize;
                    }
                }
                Op::Until(place, target) => {
                    if !self.pop().is_true() {
                        pc = target as usize;
                    }
                    self.thread.stack.truncate(at(place));
                }
                Op::ForFirst(state, exit) => {
                    self.check_counters(at(state))?;
                    if !numeric::count(&mut self.thread.stack, at(state), false) {
                        pc = exit as usize;
                    }
                }
                Op::ForNext(state, body) => {
                    if numeric::count(&mut self.thread.stack, at(state), true) {
                        pc = body as usize;
                    }
                }
                Op::PushIterator(state) => {
                    self.thread.stack.truncate(at(state) + 3);
                    self.thread.stack.extend_from_within(at(state)..);
                }
                Op::Iterate(state, body) => {
                    let control = self.thread.stack[at(state) + 3];
                    self.thread.stack[at(state) + 2] = control;
                    if !control.is_nil() {
                        pc = body as usize;
                    }
                }

                Op::Call { function, wanted } => {
                    collect_if_due(self)?;
                    if self.begin_call(at(function), wanted)? {
                        return Ok(());
                    }
                }
                Op::TailCall(function) => {
                    if self.begin_call(at(function), ALL)? {
                        self.replace_caller(frame);
                        return Ok(());
                    }
                }
                Op::Return(first) => {
                    self.deliver(at(first), frame.function, frame.wanted);
                    self.thread.frames.pop();
                    return Ok(());
                }
            }
        }
    }

    /// Lets the frame that was just added take the place of the one below it.
    fn replace_caller(&mut self, caller: Frame) {
        let Thread { stack, frames, .. } = &mut self.thread;
        frames.swap_remove(frames.len() - 2);
        if let Some(callee) = frames.last_mut() {
            stack.drain(caller.function..callee.function);
            callee.base -= callee.function - caller.function;
            (callee.function, callee.wanted) = (caller.function, caller.wanted);
        }
    }

    #[inline]
    fn local(&mut self, at: usize) -> &mut Value {
        match &mut self.thread.stack[at] {
            Value::Cell(cell) => &mut self.heap.cells[*cell as usize],
            value => value,
        }
    }

    fn operands(
        &mut self,
        registers: Registers,
        base: usize,
        prototype: &Prototype,
    ) -> (Value, Value) {
        let mut get = |place: u16| match place.checked_sub(NUMBER) {
            Some(index) => Value::Number(prototype.numbers[usize::from(index)]),
            None => *self.local(base + usize::from(place)),
        };
        (get(registers.operands[0]), get(registers.operands[1]))
    }

    fn finish(&mut self, registers: Registers, base: usize, result: Value) {
        (self.thread.stack).resize(base + usize::from(registers.height), Value::Nil);
        *self.local(base + usize::from(registers.result)) = result;
    }

    #[inline]
    fn upvalue(&mut self, frame: Frame, index: u16) -> &mut Value {
        let cell = self.heap.captures[frame.closure.captures as usize + usize::from(index)];
        &mut self.heap.cells[cell as usize]
    }

    /// A captured variable moves to a cell, so it outlives its place on the stack.
    fn push_closure(&mut self, frame: Frame, chunk: &Chunk, prototype: u32) -> Run {
        let (heap, stack) = (&mut *self.heap, &mut self.thread.stack);
        let captures = heap.captures.len() as u32;
        for &capture in &chunk.prototypes[prototype as usize].captures {
            heap.meter.allocate(size_of::<Value>())?;
            let cell = match capture {
                Capture::Upvalue(index) => {
                    heap.captures[frame.closure.captures as usize + usize::from(index)]
                }
                Capture::Local(place) => match &mut stack[frame.base + usize::from(place)] {
                    Value::Cell(cell) => *cell,
                    local => {
                        let cell = heap.cells.len() as u32;
                        heap.cells.push(std::mem::replace(local, Value::Cell(cell)));
                        cell
                    }
                },
            };
            heap.captures.push(cell);
        }
        stack.push(heap.new_function(Function::Lua(Closure {
            prototype,
            captures,
            ..frame.closure
        }))?);
        Ok(())
    }

    #[inline]
    fn push_indexed(&mut self, table: Value, key: Value) -> Run {
        let value = operators::index(self, table, key)?;
        self.push(value);
        Ok(())
    }

    fn store(&mut self, table: Value, key: Value) -> Run {
        let value = self.pop();
        operators::assign(self, table, key, value)
    }

    #[cold]
    fn push_varargs_table(&mut self, frame: Frame, parameters: usize) -> Run {
        let extra = (frame.function + 1 + parameters).min(frame.base)..frame.base;
        let table = self.heap.new_table()?;
        self.heap.set_field(table, "n", Value::from(extra.len()))?;
        let (items, mut context) = self.heap.open(table);
        items.set_list(0, &self.thread.stack[extra], &mut context)?;
        self.push(Value::Table(table));
        Ok(())
    }

    fn set_list(&mut self, at: usize, before: usize) -> Run {
        if let [Value::Table(table), items @ ..] = &self.thread.stack[at..] {
            let (table, mut context) = self.heap.open(*table);
            table.set_list(before, items, &mut context)?;
        }
        self.thread.stack.truncate(at + 1);
        Ok(())
    }

    #[inline]
    fn unary(&mut self, operator: impl FnOnce(&mut Vm, Value) -> Run<Value>) -> Run {
        let operand = self.pop();
        let result = operator(self, operand)?;
        self.push(result);
        Ok(())
    }

    fn check_counters(&mut self, state: usize) -> Run {
        for (at, what) in (state..).zip(["initial value", "limit", "step"]) {
            let Some(number) = operators::to_number(self, self.thread.stack[at])? else {
                return Err(self.error(format!("'for' {what} must be a number")));
            };
            self.thread.stack[at] = Value::Number(number);
        }
        Ok(())
    }
}
