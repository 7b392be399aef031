//! `cjson`, which reads and writes JSON.

use super::format::take_while;
use super::{Args, Native, give, give_string, native};
use crate::heap::{Function, Heap};
use crate::meter::{Halt, STEP};
use crate::value::{Str, TableId, Value};
use crate::vm::{Fault, Run, Vm};
use crate::{number, operators};

/// No setting allows deeper nesting, since each level takes some of the thread's stack.
const DEPTH_MAX: i64 = 1000;
/// Characters that have an escape of one letter, and those letters.
const ESCAPED: &[u8] = b"\"\\/\x08\t\n\x0c\r";
const ESCAPES: &[u8] = b"\"\\/btnfr";

#[rustfmt::skip]
pub static FUNCTIONS: &[Native] = &[
    native("decode", decode),
    native("decode_invalid_numbers", |vm, args| switch(vm, args, 1, |it| &mut it.decodes_invalid)),
    native("decode_max_depth", |vm, args| limit(vm, args, 1, |it| &mut it.decode_depth)),
    native("encode", encode),
    native("encode_invalid_numbers", encode_invalid_numbers),
    native("encode_keep_buffer", |vm, args| switch(vm, args, 1, |it| &mut it.keeps_buffer)),
    native("encode_max_depth", |vm, args| limit(vm, args, 1, |it| &mut it.encode_depth)),
    native("encode_number_precision", |vm, args| limit(vm, args, 1, |it| &mut it.precision)),
    native("encode_sparse_array", encode_sparse_array),
    native("new", new),
];

pub struct Settings {
    decodes_invalid: bool,
    decode_depth: i64,
    encodes_invalid: bool,
    /// Infinity and NaN are written as `null`, if they are written at all.
    nullifies_invalid: bool,
    encode_depth: i64,
    /// It has no effect here.
    keeps_buffer: bool,
    precision: i64,
    /// An array is too sparse if it is longer than `sparse_safe`, and than `sparse_ratio` times its
    /// number of items. It is then an error, or is converted to an object.
    converts_sparse: bool,
    sparse_ratio: i64,
    sparse_safe: i64,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            decodes_invalid: true,
            decode_depth: DEPTH_MAX,
            encodes_invalid: false,
            nullifies_invalid: false,
            encode_depth: DEPTH_MAX,
            keeps_buffer: true,
            precision: 14,
            converts_sparse: false,
            sparse_ratio: 2,
            sparse_safe: 10,
        }
    }
}

/// Sets a switch to argument `n` if there is one, and returns it.
fn switch(
    vm: &mut Vm,
    args: Args,
    n: usize,
    setting: fn(&mut Settings) -> &mut bool,
) -> Run<usize> {
    let is_on = match args.get(vm, n) {
        Value::Nil => *setting(&mut vm.settings.json),
        Value::Str(word) => vm.heap.bytes(word) != b"off",
        other => other.is_true(),
    };
    *setting(&mut vm.settings.json) = is_on;
    give(vm, [Value::Bool(is_on)])
}

fn limit(vm: &mut Vm, args: Args, n: usize, setting: fn(&mut Settings) -> &mut i64) -> Run<usize> {
    let present = *setting(&mut vm.settings.json);
    let limit = args.integer_or(vm, n, present)?.clamp(0, i32::MAX.into());
    *setting(&mut vm.settings.json) = limit;
    give(vm, [Value::Number(limit as f64)])
}

fn encode_invalid_numbers(vm: &mut Vm, args: Args) -> Run<usize> {
    vm.settings.json.nullifies_invalid = match args.get(vm, 1) {
        Value::Nil => vm.settings.json.nullifies_invalid,
        Value::Str(word) => vm.heap.bytes(word) == b"null",
        _ => false,
    };
    if !vm.settings.json.nullifies_invalid {
        return switch(vm, args, 1, |it| &mut it.encodes_invalid);
    }
    vm.settings.json.encodes_invalid = true;
    give_string(vm, b"null")
}

fn encode_sparse_array(vm: &mut Vm, args: Args) -> Run<usize> {
    Ok(switch(vm, args, 1, |it| &mut it.converts_sparse)?
        + limit(vm, args, 2, |it| &mut it.sparse_ratio)?
        + limit(vm, args, 3, |it| &mut it.sparse_safe)?)
}

pub fn add_constants(heap: &mut Heap, library: TableId) -> Result<(), Halt> {
    for (name, text) in [("_NAME", "cjson"), ("_VERSION", "2.1.0")] {
        let text = heap.string(text)?;
        heap.set_field(library, name, text)?;
    }
    heap.set_field(library, "null", Value::Null)
}

/// A copy of the library with settings of its own.
fn new(vm: &mut Vm, _: Args) -> Run<usize> {
    static CALL_IN_COPY: Native = native("cjson", call_in_copy);
    vm.heap.meter.charge(32 * STEP * FUNCTIONS.len())?;
    vm.heap.meter.allocate(2 * size_of::<Settings>())?;
    let (library, copy) = (vm.heap.new_table()?, vm.settings.json_copies.len());
    vm.settings.json_copies.push(Settings::default());
    for (number, function) in (copy * FUNCTIONS.len()..).zip(FUNCTIONS) {
        let bound = (vm.heap).new_function(Function::Bound(&CALL_IN_COPY, number.into()))?;
        vm.heap.set_field(library, function.name, bound)?;
    }
    add_constants(vm.heap, library)?;
    give(vm, [Value::Table(library)])
}

/// Its hidden first argument says which copy and which function.
fn call_in_copy(vm: &mut Vm, args: Args) -> Run<usize> {
    let number = args.integer(vm, 1)? as usize;
    let (copy, function) = (
        number / FUNCTIONS.len(),
        &FUNCTIONS[number % FUNCTIONS.len()],
    );
    let swap =
        |vm: &mut Vm| std::mem::swap(&mut vm.settings.json, &mut vm.settings.json_copies[copy]);
    let args = Args {
        name: function.name,
        function: args.function + 1,
        count: args.count - 1,
        ..args
    };
    swap(vm);
    let results = (function.run)(vm, args);
    swap(vm);
    results
}

fn encode(vm: &mut Vm, args: Args) -> Run<usize> {
    if args.count != 1 {
        return Err(args.bad(vm, 1, "expected 1 argument"));
    }
    let mut json = Vec::with_capacity(512);
    write(vm, args.get(vm, 1), 1, &mut json)?;
    give_string(vm, json)
}

#[cold]
fn unfit(vm: &mut Vm, value: Value, why: &str) -> Fault {
    vm.error(format!("Cannot serialise {}: {why}", value.type_name()))
}

fn write(vm: &mut Vm, value: Value, depth: i64, out: &mut Vec<u8>) -> Run {
    vm.heap.meter.charge(4 * STEP)?;
    vm.heap.meter.check_room(out.len())?;
    match value {
        Value::Nil | Value::Null => out.extend(b"null"),
        Value::Bool(truth) => out.extend(if truth { "true" } else { "false" }.bytes()),
        Value::Number(number) => write_number(vm, number, out)?,
        Value::Str(string) => write_string(vm, string, out)?,
        Value::Table(_) if depth > vm.settings.json.encode_depth.min(DEPTH_MAX) => {
            return Err(vm.error(format!("Cannot serialise, excessive nesting ({depth})")));
        }
        Value::Table(table) => match array_length(vm, table)? {
            0 => write_object(vm, table, depth, out)?,
            length => {
                for key in 1..=length {
                    out.push(if key == 1 { b'[' } else { b',' });
                    let item = vm.heap.get(table, key.into());
                    write(vm, item, depth + 1, out)?;
                }
                out.push(b']');
            }
        },
        _ => return Err(unfit(vm, value, "type not supported")),
    }
    Ok(())
}

/// Zero for a table that is to be an object.
fn array_length(vm: &mut Vm, table: TableId) -> Run<usize> {
    let (mut position, mut count, mut length) = (0, 0, 0);
    while let Some((key, _)) = vm.heap.advance(table, &mut position)? {
        match key {
            Value::Number(key) if key >= 1.0 && (key as i64) as f64 == key => {
                (count, length) = (count + 1, length.max(key as i64));
            }
            _ => return Ok(0),
        }
    }
    let settings = &vm.settings.json;
    let most = (count * settings.sparse_ratio).max(settings.sparse_safe);
    match settings.sparse_ratio > 0 && length > most {
        false => Ok(length as usize),
        true if settings.converts_sparse => Ok(0),
        true => Err(unfit(vm, Value::Table(table), "excessively sparse array")),
    }
}

fn write_object(vm: &mut Vm, table: TableId, depth: i64, out: &mut Vec<u8>) -> Run {
    let (mut position, start) = (0, out.len());
    out.push(b'{');
    while let Some((key, value)) = vm.heap.advance(table, &mut position)? {
        if out.len() > start + 1 {
            out.push(b',');
        }
        match key {
            Value::Str(key) => write_string(vm, key, out)?,
            Value::Number(key) => {
                out.push(b'"');
                write_number(vm, key, out)?;
                out.push(b'"');
            }
            _ => return Err(unfit(vm, key, "table key must be a number or string")),
        }
        out.push(b':');
        write(vm, value, depth + 1, out)?;
    }
    out.push(b'}');
    Ok(())
}

fn write_number(vm: &mut Vm, number: f64, out: &mut Vec<u8>) -> Run {
    if !number.is_finite() && !vm.settings.json.encodes_invalid {
        return Err(unfit(vm, Value::Number(number), "must not be NaN or Inf"));
    }
    let precision = vm.settings.json.precision.min(14) as usize;
    match number::as_small_integer(number).filter(|_| precision == 14) {
        Some(whole) => out.extend(itoa::Buffer::new().format(whole).bytes()),
        None if !number.is_finite() && vm.settings.json.nullifies_invalid => out.extend(b"null"),
        None => {
            vm.heap.meter.charge(number::printing_work(number))?;
            out.extend(number::general(number, precision, false).bytes());
        }
    }
    Ok(())
}

fn write_string(vm: &mut Vm, string: Str, out: &mut Vec<u8>) -> Run {
    vm.heap.meter.charge(string.len() * STEP)?;
    out.push(b'"');
    let heap = &mut *vm.heap;
    for &byte in string.of(&heap.text) {
        if !matches!(byte, ..0x20 | 0x7f | b'"' | b'\\' | b'/') {
            out.push(byte);
            continue;
        }
        let hex = |digit: u8| b"0123456789abcdef"[usize::from(digit)];
        let escape: &[u8] = match ESCAPED.iter().position(|&it| it == byte) {
            Some(at) => &[b'\\', ESCAPES[at]],
            None => &[b'\\', b'u', b'0', b'0', hex(byte / 16), hex(byte % 16)],
        };
        heap.meter.append(out, escape)?;
    }
    out.push(b'"');
    Ok(())
}

enum Token {
    Symbol(u8),
    Scalar(Value),
    End,
    Invalid(&'static str),
}

struct Reader<'j> {
    length: usize,
    rest: &'j [u8],
    /// Where the last token began, or went wrong.
    token_at: usize,
}

fn decode(vm: &mut Vm, args: Args) -> Run<usize> {
    if args.count != 1 {
        return Err(args.bad(vm, 1, "expected 1 argument"));
    }
    let json = args.string(vm, 1)?;
    let json = vm.heap.copy(json, STEP)?;
    let mut reader = Reader {
        length: json.len(),
        rest: &json,
        token_at: 0,
    };
    let first = reader.token(vm)?;
    let value = reader.value(vm, first, 1)?;
    match reader.token(vm)? {
        Token::End => give(vm, [value]),
        token => Err(reader.expected(vm, "the end", token)),
    }
}

/// How much of a text is a decimal number, or else a word such as `0x1f` or `-inf`.
fn number_length(text: &[u8]) -> usize {
    let skip = |from: usize, wanted: fn(&u8) -> bool| {
        from + text[from..].iter().take_while(|it| wanted(it)).count()
    };
    let sign = usize::from(matches!(text, [b'+' | b'-', ..]));
    let mut end = skip(sign, u8::is_ascii_digit);
    if end == sign || matches!(text[sign..], [b'0', b'x' | b'X', ..]) {
        return skip(sign, u8::is_ascii_alphanumeric);
    }
    if text.get(end) == Some(&b'.') {
        end = skip(end + 1, u8::is_ascii_digit);
    }
    match text[end..] {
        [b'e' | b'E', b'0'..=b'9', ..] | [b'e' | b'E', b'+' | b'-', b'0'..=b'9', ..] => {
            skip(end + 2, u8::is_ascii_digit)
        }
        _ => end,
    }
}

impl Reader<'_> {
    fn value(&mut self, vm: &mut Vm, first: Token, depth: i64) -> Run<Value> {
        let (closer, after_item) = match first {
            Token::Scalar(value) => return Ok(value),
            Token::Symbol(b'[') => (b']', "comma or array end"),
            Token::Symbol(b'{') => (b'}', "comma or object end"),
            _ => return Err(self.expected(vm, "value", first)),
        };
        if depth > vm.settings.json.decode_depth.min(DEPTH_MAX) {
            let at = self.token_at + 1;
            return Err(vm.error(format!(
                "Found too many nested data structures ({depth}) at character {at}"
            )));
        }
        let (table, mut token) = (vm.heap.new_table()?, self.token(vm)?);
        if matches!(token, Token::Symbol(symbol) if symbol == closer) {
            return Ok(Value::Table(table));
        }
        loop {
            let mut key = Value::from(vm.heap.table(table).len() + 1);
            if closer == b'}' {
                key = self.key(vm, token)?;
                token = self.token(vm)?;
            }
            let item = self.value(vm, token, depth + 1)?;
            vm.heap.set(table, key, item)?;
            token = match self.token(vm)? {
                Token::Symbol(b',') => self.token(vm)?,
                Token::Symbol(symbol) if symbol == closer => return Ok(Value::Table(table)),
                other => return Err(self.expected(vm, after_item, other)),
            };
        }
    }

    fn key(&mut self, vm: &mut Vm, first: Token) -> Run<Value> {
        let Token::Scalar(key @ Value::Str(_)) = first else {
            return Err(self.expected(vm, "object key string", first));
        };
        match self.token(vm)? {
            Token::Symbol(b':') => Ok(key),
            other => Err(self.expected(vm, "colon", other)),
        }
    }

    fn token(&mut self, vm: &mut Vm) -> Run<Token> {
        vm.heap.meter.charge(4 * STEP)?;
        take_while(&mut self.rest, |byte| {
            matches!(byte, b' ' | b'\t' | b'\r' | b'\n')
        });
        self.token_at = self.length - self.rest.len();
        let (token, length) = match self.rest {
            [] | [0, ..] => (Token::End, 0),
            [symbol @ (b'[' | b']' | b'{' | b'}' | b':' | b','), ..] => (Token::Symbol(*symbol), 1),
            [b'"', ..] => return self.string(vm),
            rest if rest.starts_with(b"true") => (Token::Scalar(Value::Bool(true)), 4),
            rest if rest.starts_with(b"false") => (Token::Scalar(Value::Bool(false)), 5),
            rest if rest.starts_with(b"null") => (Token::Scalar(Value::Null), 4),
            _ => return self.number(vm),
        };
        self.rest = &self.rest[length..];
        Ok(token)
    }

    fn number(&mut self, vm: &mut Vm) -> Run<Token> {
        let word;
        (word, self.rest) = self.rest.split_at(number_length(self.rest));
        // So many digits are exact.
        if let ([b'1'..=b'9', ..] | [b'0'], ..=15) = (word, word.len())
            && let Some(whole) = number::parse_digits(word, 10)
        {
            vm.heap.meter.note((4 + word.len()) * STEP);
            return Ok(Token::Scalar(Value::Number(whole as f64)));
        }
        let is_proper = match word.strip_prefix(b"-").unwrap_or(word) {
            [b'0', b'0'..=b'9' | b'x' | b'X', ..] => false,
            unsigned => unsigned.first().is_some_and(u8::is_ascii_digit),
        };
        let text = vm.heap.string(word)?;
        Ok(match (operators::to_number(vm, text)?, word) {
            (Some(number), [first, ..])
                if *first != b'.' && (is_proper || vm.settings.json.decodes_invalid) =>
            {
                Token::Scalar(Value::Number(number))
            }
            (_, [b'-' | b'0'..=b'9', ..]) => Token::Invalid("invalid number"),
            _ => Token::Invalid("invalid token"),
        })
    }

    fn string(&mut self, vm: &mut Vm) -> Run<Token> {
        let mut bytes = Vec::new();
        self.rest = &self.rest[1..];
        loop {
            vm.heap.meter.charge(8 * STEP)?;
            let plain = take_while(&mut self.rest, |byte| !matches!(byte, b'"' | b'\\' | 0));
            if let (true, [b'"', rest @ ..]) = (bytes.is_empty(), self.rest) {
                self.rest = rest;
                return Ok(Token::Scalar(vm.heap.string(plain)?));
            }
            bytes.extend(plain);
            let why = match self.rest {
                [b'"', rest @ ..] => {
                    self.rest = rest;
                    return Ok(Token::Scalar(vm.heap.string(bytes)?));
                }
                [b'\\', b'u', ..] => match self.unicode() {
                    Some(character) => {
                        bytes.extend(character.encode_utf8(&mut [0; 4]).bytes());
                        continue;
                    }
                    None => "invalid unicode escape code",
                },
                [b'\\', letter, rest @ ..] if ESCAPES.contains(letter) => {
                    let pairs = ESCAPES.iter().zip(ESCAPED);
                    bytes.extend(pairs.filter(|pair| pair.0 == letter).map(|pair| pair.1));
                    self.rest = rest;
                    continue;
                }
                [b'\\', ..] => "invalid escape code",
                _ => "unexpected end of string",
            };
            self.token_at = self.length - self.rest.len();
            return Ok(Token::Invalid(why));
        }
    }

    /// Reads one `\uXXXX`, or two that are a surrogate pair.
    fn unicode(&mut self) -> Option<char> {
        let unit = |at: usize| {
            let digits = self.rest.get(at..at + 6)?.strip_prefix(b"\\u")?;
            Some(number::parse_digits(digits, 16)? as u16)
        };
        let units = [0, 6].into_iter().map_while(unit);
        let character = char::decode_utf16(units).next()?.ok()?;
        self.rest = &self.rest[6 * character.len_utf16()..];
        Some(character)
    }

    #[cold]
    fn expected(&self, vm: &mut Vm, wanted: &str, token: Token) -> Fault {
        let found = match token {
            Token::Symbol(b'{') => "T_OBJ_BEGIN",
            Token::Symbol(b'}') => "T_OBJ_END",
            Token::Symbol(b'[') => "T_ARR_BEGIN",
            Token::Symbol(b']') => "T_ARR_END",
            Token::Symbol(b':') => "T_COLON",
            Token::Symbol(_) => "T_COMMA",
            Token::Scalar(Value::Str(_)) => "T_STRING",
            Token::Scalar(Value::Number(_)) => "T_NUMBER",
            Token::Scalar(Value::Bool(_)) => "T_BOOLEAN",
            Token::Scalar(_) => "T_NULL",
            Token::End => "T_END",
            Token::Invalid(why) => why,
        };
        let at = self.token_at + 1;
        vm.error(format!(
            "Expected {wanted} but found {found} at character {at}"
        ))
    }
}
