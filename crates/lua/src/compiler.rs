//! Parses Lua 5.1 and compiles it, in one pass.

use crate::code::{Arithmetic, Capture, Chunk, Constant, Op, Place, Registers, Target, Variable};
use crate::emitter::{Emitter, Expression, Loop};
use crate::lexer::{Lexer, SyntaxError, Token};
use crate::meter::{Halt, Meter};
use crate::value::{Str, hash_bytes};
use scatterback_cost::rounding_work;
use std::collections::BTreeMap;

/// These four limits are Lua's own. They also bound the compiler's recursion and its searches.
const DEPTH_MAX: usize = 200;
const LOCALS_MAX: usize = 200;
const UPVALUES_MAX: usize = 60;
const HEIGHT_MAX: Place = 500;
/// A constructor's items are moved into the table in groups of this many.
const LIST_GROUP: Place = 50;
const UNARY_PRIORITY: u8 = 8;
const CONCAT_PRIORITY: u8 = 5;
/// The prices of reading a byte of source, and of compiling a token.
const BYTE_WORK: usize = 16;
const TOKEN_WORK: usize = 320;

pub enum CompileError {
    Syntax(String),
    Halt(Halt),
}

type Parsed<T = ()> = Result<T, Failure>;

enum Failure {
    Syntax(SyntaxError),
    Halt(Halt),
}

struct Compiler<'s> {
    lexer: Lexer<'s>,
    token: Token<'s>,
    meter: &'s mut Meter,
    chunk: Chunk,
    constants: BTreeMap<Vec<u8>, Constant>,
    function: Emitter,
    /// The functions around this one, outermost first.
    outer: Vec<Emitter>,
    depth: usize,
    /// How often a variable named `arg` has been used so far.
    mentions_of_arg: usize,
}

pub fn compile(source: &[u8], name: &str, meter: &mut Meter) -> Result<Chunk, CompileError> {
    meter
        .charge(source.len() * BYTE_WORK + 4 * TOKEN_WORK)
        .map_err(CompileError::Halt)?;
    let compiler = Compiler {
        lexer: Lexer::new(source),
        token: Token::End,
        meter,
        chunk: Chunk {
            name: name.to_owned(),
            ..Chunk::default()
        },
        constants: BTreeMap::new(),
        function: Emitter::default(),
        outer: Vec::new(),
        depth: 0,
        mentions_of_arg: 0,
    };
    compiler.chunk().map_err(|failure| match failure {
        Failure::Syntax(SyntaxError(line, text)) => {
            CompileError::Syntax(format!("{name}:{line}: {text}"))
        }
        Failure::Halt(halt) => CompileError::Halt(halt),
    })
}

impl<'s> Compiler<'s> {
    fn chunk(mut self) -> Parsed<Chunk> {
        self.constant(b"?");
        self.function.prototype.is_variadic = true;
        self.advance()?;
        self.statements()?;
        if self.token != Token::End {
            return self.fail("'<eof>' expected");
        }
        self.finish_function();
        Ok(self.chunk)
    }

    // Tokens.

    fn advance(&mut self) -> Parsed<Token<'s>> {
        self.meter.charge(TOKEN_WORK).map_err(Failure::Halt)?;
        if self.function.height > HEIGHT_MAX {
            return self.fail("function or expression too complex");
        }
        self.function.line = self.lexer.line;
        let next = self.lexer.next().map_err(Failure::Syntax)?;
        if let Token::Number(number) = next {
            self.meter.note(rounding_work(self.lexer.text(), number));
        }
        Ok(std::mem::replace(&mut self.token, next))
    }

    /// The keyword or symbol that is next, or "".
    fn word(&self) -> &'static str {
        match self.token {
            Token::Word(word) => word,
            _ => "",
        }
    }

    fn accept(&mut self, word: &str) -> Parsed<bool> {
        let is_next = self.word() == word;
        if is_next {
            self.advance()?;
        }
        Ok(is_next)
    }

    fn expect(&mut self, word: &str) -> Parsed {
        match self.accept(word)? {
            true => Ok(()),
            false => self.fail(&format!("'{word}' expected")),
        }
    }

    fn close(&mut self, word: &str, opener: &str, line: u32) -> Parsed {
        if self.word() == word || line == self.lexer.line {
            return self.expect(word);
        }
        self.fail(&format!(
            "'{word}' expected (to close '{opener}' at line {line})"
        ))
    }

    fn name(&mut self) -> Parsed<Constant> {
        let Token::Name(name) = self.token else {
            return self.fail("'<name>' expected");
        };
        self.advance()?;
        Ok(self.constant(name))
    }

    fn fail<T>(&self, message: &str) -> Parsed<T> {
        Err(Failure::Syntax(self.lexer.error(message)))
    }

    fn nested<T>(&mut self, parse: impl FnOnce(&mut Self) -> Parsed<T>) -> Parsed<T> {
        if self.depth == DEPTH_MAX {
            return self.fail("chunk has too many syntax levels");
        }
        self.depth += 1;
        let parsed = parse(self);
        self.depth -= 1;
        parsed
    }

    // Names.

    fn constant(&mut self, bytes: &[u8]) -> Constant {
        if let Some(&constant) = self.constants.get(bytes) {
            return constant;
        }
        self.meter.note(2 * TOKEN_WORK);
        let constant = self.chunk.strings.len() as Constant;
        self.chunk.strings.push(Str {
            start: self.chunk.text.len() as u32,
            len: bytes.len() as u32,
            hash: hash_bytes(bytes),
        });
        self.chunk.text.extend_from_slice(bytes);
        self.constants.insert(bytes.to_vec(), constant);
        constant
    }

    /// Names the next place on the stack.
    fn declare(&mut self, name: Option<Constant>) -> Parsed {
        if self.function.locals.len() == LOCALS_MAX {
            return self.fail("function has more than 200 local variables");
        }
        self.function.locals.push(name);
        Ok(())
    }

    fn variable(&mut self) -> Parsed<Expression> {
        self.mentions_of_arg += usize::from(self.token == Token::Name(b"arg"));
        let name = self.name()?;
        let functions = self.outer.iter().chain([&self.function]);
        let searched: usize = functions
            .map(|it| 8 + it.locals.len() + it.upvalues.len())
            .sum();
        self.meter.note(2 * searched);
        Ok(match self.resolve(name)? {
            Some(Capture::Local(place)) => Expression::Local(place, name),
            Some(Capture::Upvalue(index)) => Expression::Upvalue(index, name),
            None => Expression::Global(name),
        })
    }

    /// Finds a variable, and has every function between its own and this one capture it.
    fn resolve(&mut self, name: Constant) -> Parsed<Option<Capture>> {
        if let Some(found) = self.function.find(name) {
            return Ok(Some(found));
        }
        let mut outwards = self.outer.iter().enumerate().rev();
        let Some((level, mut found)) = outwards.find_map(|(at, it)| Some((at, it.find(name)?)))
        else {
            return Ok(None);
        };
        for function in self.outer[level + 1..]
            .iter_mut()
            .chain([&mut self.function])
        {
            if function.upvalues.len() == UPVALUES_MAX {
                let error = self.lexer.error("function has more than 60 upvalues");
                return Err(Failure::Syntax(error));
            }
            function.prototype.captures.push(found);
            found = Capture::Upvalue(function.upvalues.len() as u16);
            function.upvalues.push(name);
        }
        Ok(Some(found))
    }

    // Statements.

    fn is_at_block_end(&self) -> bool {
        self.token == Token::End || matches!(self.word(), "else" | "elseif" | "end" | "until")
    }

    fn statements(&mut self) -> Parsed {
        self.nested(|this| {
            let mut was_last = false;
            while !was_last && !this.is_at_block_end() {
                was_last = matches!(this.word(), "return" | "break");
                this.statement()?;
                this.accept(";")?;
            }
            Ok(())
        })
    }

    fn block(&mut self) -> Parsed {
        let height = self.function.height;
        self.statements()?;
        self.function.truncate(height);
        Ok(())
    }

    fn statement(&mut self) -> Parsed {
        let line = self.lexer.line;
        let parse = match self.word() {
            "if" => Self::if_statement,
            "while" => Self::while_loop,
            "for" => Self::for_loop,
            "repeat" => Self::repeat_loop,
            "do" => Self::do_block,
            "function" => Self::function_statement,
            "local" => Self::local_statement,
            "return" => Self::return_statement,
            "break" => Self::break_statement,
            _ => return self.call_or_assignment(),
        };
        self.advance()?;
        parse(self, line)
    }

    fn do_block(&mut self, line: u32) -> Parsed {
        self.block()?;
        self.close("end", "do", line)
    }

    fn condition(&mut self, then: &str) -> Parsed<Target> {
        self.value()?;
        self.expect(then)?;
        Ok(self.function.emit(Op::JumpIfFalse(0), -1))
    }

    fn if_statement(&mut self, line: u32) -> Parsed {
        let mut exits = Vec::new();
        loop {
            let otherwise = self.condition("then")?;
            self.block()?;
            if matches!(self.word(), "else" | "elseif") {
                exits.push(self.function.emit(Op::Jump(0), 0));
            }
            self.function.land(otherwise);
            if !self.accept("elseif")? {
                break;
            }
        }
        if self.accept("else")? {
            self.block()?;
        }
        exits.into_iter().for_each(|exit| self.function.land(exit));
        self.close("end", "if", line)
    }

    /// Compiles a loop, and leads its `break` statements to its end.
    fn looped(&mut self, parse: impl FnOnce(&mut Self) -> Parsed) -> Parsed {
        let (height, breaks) = (self.function.height, Vec::new());
        self.function.loops.push(Loop { height, breaks });
        parse(self)?;
        self.function.truncate(height);
        let breaks = self
            .function
            .loops
            .pop()
            .into_iter()
            .flat_map(|it| it.breaks);
        breaks.for_each(|jump| self.function.land(jump));
        Ok(())
    }

    fn break_statement(&mut self, _line: u32) -> Parsed {
        let Some(mut innermost) = self.function.loops.pop() else {
            return self.fail("no loop to break");
        };
        self.function.emit(Op::Truncate(innermost.height), 0);
        innermost.breaks.push(self.function.emit(Op::Jump(0), 0));
        self.function.loops.push(innermost);
        Ok(())
    }

    fn while_loop(&mut self, line: u32) -> Parsed {
        self.looped(|this| {
            let start = this.function.here();
            let exit = this.condition("do")?;
            this.block()?;
            this.function.emit(Op::Jump(start), 0);
            this.function.land(exit);
            this.close("end", "while", line)
        })
    }

    fn repeat_loop(&mut self, line: u32) -> Parsed {
        self.looped(|this| {
            let (start, height) = (this.function.here(), this.function.height);
            this.statements()?;
            this.close("until", "repeat", line)?;
            this.value()?;
            this.function.emit(Op::Until(height, start), 0);
            this.function.forget(height);
            Ok(())
        })
    }

    fn for_loop(&mut self, line: u32) -> Parsed {
        self.looped(|this| {
            let names = this.names()?;
            match (this.word(), &names[..]) {
                ("=", &[name]) => this.numeric_for(name, line)?,
                ("in", _) => this.generic_for(&names, line)?,
                (_, [_]) => return this.fail("'=' or 'in' expected"),
                _ => return this.fail("'in' expected"),
            }
            this.close("end", "for", line)
        })
    }

    fn numeric_for(&mut self, name: Constant, line: u32) -> Parsed {
        let state = self.function.height;
        self.advance()?;
        self.value()?;
        self.expect(",")?;
        self.value()?;
        if self.accept(",")? {
            self.value()?;
        } else {
            self.function.emit(Op::Number(1.0), 1);
        }
        self.expect("do")?;
        let first = self.function.emit(Op::ForFirst(state, 0), 0);
        self.for_body(state, &[name], line)?;
        self.function.emit(Op::ForNext(state, first + 1), 0);
        self.function.land(first);
        Ok(())
    }

    fn generic_for(&mut self, names: &[Constant], line: u32) -> Parsed {
        let state = self.function.height;
        self.advance()?;
        let last = self.list()?;
        self.function.push_up_to(last, state + 3);
        self.expect("do")?;
        let entry = self.function.emit(Op::Jump(0), 0);
        self.for_body(state, names, line)?;
        self.function.land(entry);
        let (function, wanted) = (state + 3, names.len() as u16);
        self.function.emit(Op::PushIterator(state), 0);
        self.function.emit(Op::Call { function, wanted }, 0);
        self.function.emit(Op::Iterate(state, entry + 1), 0);
        Ok(())
    }

    fn for_body(&mut self, state: Place, names: &[Constant], line: u32) -> Parsed {
        (0..3).try_for_each(|_| self.declare(None))?;
        names
            .iter()
            .try_for_each(|&name| self.declare(Some(name)))?;
        self.function.height += names.len() as Place;
        self.statements()?;
        self.function.forget(state + 3);
        self.function.line = line;
        Ok(())
    }

    fn names(&mut self) -> Parsed<Vec<Constant>> {
        let mut names = vec![self.name()?];
        while names.len() <= LOCALS_MAX && self.accept(",")? {
            names.push(self.name()?);
        }
        Ok(names)
    }

    fn local_statement(&mut self, line: u32) -> Parsed {
        let place = self.function.height;
        if self.accept("function")? {
            let name = self.name()?;
            self.declare(Some(name))?;
            self.function.emit(Op::Nil, 1);
            self.function_body(false, line)?;
            self.function.store(Expression::Local(place, name));
            return Ok(());
        }
        let names = self.names()?;
        let last = match self.accept("=")? {
            true => self.list()?,
            false => Expression::Pushed(None),
        };
        self.function.push_up_to(last, place + names.len() as Place);
        names
            .into_iter()
            .try_for_each(|name| self.declare(Some(name)))
    }

    fn function_statement(&mut self, line: u32) -> Parsed {
        let height = self.function.height;
        let (mut target, mut is_method) = (self.variable()?, false);
        while !is_method && matches!(self.word(), "." | ":") {
            is_method = self.word() == ":";
            target = self.field(target)?;
        }
        self.function_body(is_method, line)?;
        self.function.line = line;
        self.function.store(target);
        self.function.truncate(height);
        Ok(())
    }

    fn return_statement(&mut self, _line: u32) -> Parsed {
        let first = self.function.height;
        if !self.is_at_block_end() && self.word() != ";" {
            let last = self.list()?;
            let is_alone = self.function.height == first + 1;
            self.function.push_all(last);
            if is_alone && matches!(last, Expression::Multiple) {
                self.function.make_tail_call();
            }
        }
        self.function.emit(Op::Return(first), 0);
        self.function.height = first;
        Ok(())
    }

    fn call_or_assignment(&mut self) -> Parsed {
        let height = self.function.height;
        let mut targets = vec![self.suffixed()?];
        if let [call @ Expression::Multiple] = targets[..] {
            self.function.push_up_to(call, height);
            return Ok(());
        }
        while targets.len() <= LOCALS_MAX && self.accept(",")? {
            targets.push(self.suffixed()?);
        }
        let is_value = |it: &Expression| matches!(it, Expression::Pushed(_) | Expression::Multiple);
        if targets.iter().any(is_value) {
            return self.fail("syntax error");
        }
        self.expect("=")?;
        let end = self.function.height + targets.len() as Place;
        let last = self.list()?;
        self.function.push_up_to(last, end);
        targets
            .into_iter()
            .rev()
            .for_each(|it| self.function.store(it));
        self.function.truncate(height);
        Ok(())
    }

    // Expressions.

    /// Pushes all expressions of a list but the last, which it returns.
    fn list(&mut self) -> Parsed<Expression> {
        let mut last = self.expression(0)?;
        while self.word() == "," {
            self.function.push(last);
            self.advance()?;
            last = self.expression(0)?;
        }
        Ok(last)
    }

    fn value(&mut self) -> Parsed<Option<Variable>> {
        self.operand(0)
    }

    fn operand(&mut self, above: u8) -> Parsed<Option<Variable>> {
        let expression = self.expression(above)?;
        Ok(self.function.push(expression))
    }

    /// An expression whose binary operators all have a priority above this one.
    fn expression(&mut self, above: u8) -> Parsed<Expression> {
        self.nested(|this| {
            let mut left = this.unary()?;
            while let Some((priority, op)) = binary_operator(this.word())
                && priority > above
            {
                let variable = this.function.push(left);
                this.advance()?;
                this.binary(op, priority, variable)?;
                left = Expression::Pushed(None);
            }
            Ok(left)
        })
    }

    /// Compiles the right operand and the operator.
    fn binary(&mut self, op: Op, priority: u8, left: Option<Variable>) -> Parsed {
        match op {
            Op::ShortCircuit(..) => {
                let jump = self.function.emit(op, -1);
                self.operand(priority)?;
                self.function.land(jump);
            }
            Op::Concat(_) => {
                let first = self.function.height - 1;
                let mut operands = [left, self.operand(CONCAT_PRIORITY)?];
                while self.accept("..")? {
                    operands = [operands[1], self.operand(CONCAT_PRIORITY)?];
                }
                self.function.emit_on(Op::Concat(first), 0, operands);
                self.function.height = first + 1;
            }
            _ => {
                let binds_right = matches!(op, Op::Arithmetic(Arithmetic::Power, _));
                let right = self.operand(priority - u8::from(binds_right))?;
                self.function.emit_binary(op, [left, right]);
            }
        }
        Ok(())
    }

    fn unary(&mut self) -> Parsed<Expression> {
        let op = match self.word() {
            "not" => Op::Not,
            "-" => Op::Negate,
            "#" => Op::Length,
            _ => return self.simple(),
        };
        self.advance()?;
        let operand = self.operand(UNARY_PRIORITY)?;
        self.function.emit_on(op, 0, [operand, None]);
        Ok(Expression::Pushed(None))
    }

    fn simple(&mut self) -> Parsed<Expression> {
        let op = match self.token {
            Token::Number(number) => Op::Number(number),
            Token::Str(_) => return self.string(),
            Token::Word("nil") => Op::Nil,
            Token::Word(truth @ ("true" | "false")) => Op::Bool(truth == "true"),
            Token::Word("...") if self.function.prototype.is_variadic => {
                self.function.uses_varargs = true;
                Op::Varargs { wanted: 1 }
            }
            Token::Word("...") => return self.fail("cannot use '...' outside a vararg function"),
            Token::Word("{") => return self.constructor(),
            Token::Word("function") => {
                self.advance()?;
                self.function_body(false, self.lexer.line)?;
                return Ok(Expression::Pushed(None));
            }
            _ => return self.suffixed(),
        };
        self.advance()?;
        self.function.emit(op, 1);
        Ok(match op {
            Op::Varargs { .. } => Expression::Multiple,
            _ => Expression::Pushed(None),
        })
    }

    fn string(&mut self) -> Parsed<Expression> {
        let Token::Str(bytes) = self.advance()? else {
            unreachable!("the caller has seen a string");
        };
        Ok(Expression::Str(self.constant(&bytes)))
    }

    /// A name or an expression in parentheses, with any fields, indexes and calls after it.
    fn suffixed(&mut self) -> Parsed<Expression> {
        let line = self.lexer.line;
        let mut expression = match self.token {
            Token::Name(_) => self.variable()?,
            Token::Word("(") => {
                self.advance()?;
                let variable = self.value()?;
                self.close(")", "(", line)?;
                Expression::Pushed(variable)
            }
            _ => return self.fail("unexpected symbol"),
        };
        loop {
            expression = match self.token {
                Token::Word(".") => self.field(expression)?,
                Token::Word("[") => {
                    let from = self.function.push(expression);
                    self.index(from)?
                }
                Token::Word(":") => {
                    let from = self.function.push(expression);
                    self.advance()?;
                    let (kind, name) = ("method", self.name()?);
                    self.function.emit_on(Op::GetMethod(name), 1, [from, None]);
                    self.call(self.function.height - 2, Some(Variable { kind, name }))?
                }
                Token::Word("(" | "{") | Token::Str(_) => {
                    let from = self.function.push(expression);
                    self.call(self.function.height - 1, from)?
                }
                _ => return Ok(expression),
            };
        }
    }

    fn field(&mut self, table: Expression) -> Parsed<Expression> {
        let from = self.function.push(table);
        self.advance()?;
        Ok(Expression::Field(
            self.function.height - 1,
            from,
            self.name()?,
        ))
    }

    /// `[key]`, after a table that is on top of the stack.
    fn index(&mut self, from: Option<Variable>) -> Parsed<Expression> {
        let table = self.function.height - 1;
        self.advance()?;
        let indexed = match self.expression(0)? {
            Expression::Str(name) => Expression::Field(table, from, name),
            key => {
                self.function.push(key);
                Expression::Index(table, from)
            }
        };
        self.expect("]")?;
        Ok(indexed)
    }

    fn call(&mut self, function: Place, from: Option<Variable>) -> Parsed<Expression> {
        let line = self.lexer.line;
        match self.token {
            Token::Word("(") if line != self.lexer.previous_line => {
                return self.fail("ambiguous syntax (function call x new statement)");
            }
            Token::Word("(") => {
                self.advance()?;
                if self.word() != ")" {
                    let last = self.list()?;
                    self.function.push_all(last);
                }
                self.close(")", "(", line)?;
            }
            Token::Word("{") | Token::Str(_) => {
                let argument = self.simple()?;
                self.function.push(argument);
            }
            _ => return self.fail("function arguments expected"),
        }
        let op = Op::Call {
            function,
            wanted: 1,
        };
        self.function.line = line;
        self.function.emit_on(op, 0, [from, None]);
        self.function.line = self.lexer.previous_line;
        self.function.height = function + 1;
        Ok(Expression::Multiple)
    }

    fn constructor(&mut self) -> Parsed<Expression> {
        let (table, line) = (self.function.height, self.lexer.line);
        self.function.emit(Op::NewTable, 1);
        self.advance()?;
        let (mut before, mut last_item) = (0, None);
        while self.word() != "}" {
            if let Some(item) = last_item.take() {
                self.function.push(item);
            }
            if self.function.height > table + LIST_GROUP {
                self.function.emit(Op::SetList { table, before }, 0);
                self.function.height = table + 1;
                before += u32::from(LIST_GROUP);
            }
            last_item = self.constructor_entry(table)?;
            if !self.accept(",")? && !self.accept(";")? {
                break;
            }
        }
        self.close("}", "{", line)?;
        last_item.inspect(|&item| self.function.push_all(item));
        if self.function.height > table + 1 {
            self.function.emit(Op::SetList { table, before }, 0);
        }
        self.function.height = table + 1;
        Ok(Expression::Pushed(None))
    }

    /// Compiles an entry that has a key, or returns one that has none.
    fn constructor_entry(&mut self, table: Place) -> Parsed<Option<Expression>> {
        let is_assignment = |lexer: &Lexer| matches!(lexer.clone().next(), Ok(Token::Word("=")));
        if matches!(self.token, Token::Name(_)) && is_assignment(&self.lexer) {
            let name = self.name()?;
            self.advance()?;
            self.value()?;
            self.function.emit(Op::SetField { table, name }, -1);
        } else if self.accept("[")? {
            let key = self.function.height;
            self.value()?;
            self.expect("]")?;
            self.expect("=")?;
            self.value()?;
            self.function.emit(Op::SetIndex { table, key }, -1);
            self.function.truncate(key);
        } else {
            return self.expression(0).map(Some);
        }
        Ok(None)
    }

    /// Compiles parameters and a body, and pushes the closure.
    fn function_body(&mut self, is_method: bool, line: u32) -> Parsed {
        self.meter.note(4 * TOKEN_WORK);
        self.outer.push(std::mem::take(&mut self.function));
        if is_method {
            let name = self.constant(b"self");
            self.declare(Some(name))?;
        }
        self.expect("(")?;
        let mut has_more = self.word() != ")";
        while has_more {
            if self.accept("...")? {
                self.function.prototype.is_variadic = true;
                break;
            }
            if !matches!(self.token, Token::Name(_)) {
                return self.fail("<name> or '...' expected");
            }
            let name = self.name()?;
            self.declare(Some(name))?;
            has_more = self.accept(",")?;
        }
        self.function.prototype.parameters = self.function.locals.len();
        self.function.height = self.function.locals.len() as Place;
        self.expect(")")?;
        let (is_variadic, mentions) = (self.function.prototype.is_variadic, self.mentions_of_arg);
        if is_variadic {
            let name = self.constant(b"arg");
            self.declare(Some(name))?;
            self.function.emit(Op::Nil, 1);
        }
        self.statements()?;
        // As in Lua 5.0, `arg` has the extra arguments, unless the function reads them by `...`.
        if is_variadic && !self.function.uses_varargs && self.mentions_of_arg > mentions {
            self.function.prototype.code[0] = Op::VarargsTable;
        }
        self.close("end", "function", line)?;
        let prototype = self.finish_function();
        self.function.emit(Op::Closure(prototype), 1);
        Ok(())
    }

    fn finish_function(&mut self) -> u32 {
        self.function.emit(Op::Return(self.function.height), 0);
        let mut outer = self.outer.pop().unwrap_or_default();
        outer.line = self.function.line;
        let finished = std::mem::replace(&mut self.function, outer);
        self.chunk.prototypes.push(finished.prototype);
        self.chunk.prototypes.len() as u32 - 1
    }
}

/// An operator's priority, and its instruction.
fn binary_operator(word: &str) -> Option<(u8, Op)> {
    let registers = Registers::default();
    let less = |or_equal, swapped| {
        (
            3,
            Op::Less {
                or_equal,
                swapped,
                registers,
            },
        )
    };
    let arithmetic = |operator| Op::Arithmetic(operator, registers);
    Some(match word {
        "or" => (1, Op::ShortCircuit(true, 0)),
        "and" => (2, Op::ShortCircuit(false, 0)),
        "==" => (3, Op::Equal(true)),
        "~=" => (3, Op::Equal(false)),
        "<" => less(false, false),
        "<=" => less(true, false),
        ">" => less(false, true),
        ">=" => less(true, true),
        ".." => (CONCAT_PRIORITY, Op::Concat(0)),
        "+" => (6, arithmetic(Arithmetic::Add)),
        "-" => (6, arithmetic(Arithmetic::Subtract)),
        "*" => (7, arithmetic(Arithmetic::Multiply)),
        "/" => (7, arithmetic(Arithmetic::Divide)),
        "%" => (7, arithmetic(Arithmetic::Modulo)),
        "^" => (10, arithmetic(Arithmetic::Power)),
        _ => return None,
    })
}
