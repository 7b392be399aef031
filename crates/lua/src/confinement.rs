//! Proves from a script's text that it uses no key but those in `KEYS`, and publishes nothing
//! (rule: confined-scripts-keep-to-their-keys).
//!
//! The proof knows nothing of scopes or of the order of statements. It holds if all of these do:
//!
//! 1. The server's table is named only to pick a member, and `call` and `pcall` are called on the spot.
//! 2. Each such call names its command by a literal, and has a *key* wherever that command takes one.
//! 3. A key is `KEYS[...]`, or a name that is given no other value anywhere in the text.
//! 4. `KEYS` is only indexed, measured, or given to `ipairs` or `unpack`, so nothing can change it.

use crate::lexer::{Lexer, Token, Token::*};
use scatterback_spec::{Command, Reach, Trait};
use std::collections::BTreeMap;
use std::ops::Range;

/// A longer text is not looked through.
const SOURCE_BYTES_MAX: usize = 128 << 10;
/// These lead to the server's table without naming it.
const ESCAPES: [&[u8]; 3] = [b"_G", b"load", b"loadstring"];
/// These can hold a string that the text has not given them.
const GIVEN: [&[u8]; 3] = [b"self", b"arg", b"_VERSION"];

struct Text<'s> {
    tokens: Vec<Token<'s>>,
    /// For each bracket, the position of its other half. For any other token, its own.
    partners: Vec<usize>,
    /// For each name that is given a value, whether that is always a key.
    names: BTreeMap<&'s [u8], bool>,
}

/// False whenever the proof fails, and for a script that runs no command. The text need not compile.
pub fn is_confined(source: &[u8]) -> bool {
    let shebang = source.starts_with(b"#!");
    let start = source.iter().position(|&it| !shebang || it == b'\n');
    let text = start.filter(|_| source.len() <= SOURCE_BYTES_MAX);
    (text.and_then(|start| Text::of(&source[start..])?.count_calls())).is_some_and(|it| it > 0)
}

impl<'s> Text<'s> {
    fn of(source: &'s [u8]) -> Option<Text<'s>> {
        // The first token spares every look behind a check.
        let (mut tokens, mut partners) = (vec![Word(";")], vec![0]);
        let (mut lexer, mut open) = (Lexer::new(source), Vec::new());
        while let Some(token) = Some(lexer.next().ok()?).filter(|it| *it != End) {
            let at = tokens.len();
            partners.push(at);
            match token {
                Word("(" | "[" | "{") => open.push(at),
                Word(")" | "]" | "}") => partners.swap(open.pop()?, at),
                _ => {}
            }
            tokens.push(token);
        }
        open.is_empty().then(|| Text {
            tokens,
            partners,
            names: BTreeMap::from(GIVEN.map(|it| (it, false))),
        })
    }

    /// None if the proof fails.
    fn count_calls(mut self) -> Option<usize> {
        let mut at = 1;
        while at < self.tokens.len() {
            at = self.note_values(at)?;
        }
        let mut calls = 0;
        for at in (1..self.tokens.len()).filter(|&at| self.is_variable(at)) {
            let is_builtin = |name| self.is_variable(at - 2) && !self.names.contains_key(name);
            let holds = match (&self.tokens[..at], &self.tokens[at..]) {
                (_, [Name(b"redis" | b"server"), rest @ ..]) => match rest {
                    [Word("."), Name(b"call" | b"pcall"), rest @ ..] => {
                        calls += 1;
                        rest.first() == Some(&Word("(")) && self.keeps_to_keys(at + 3)
                    }
                    _ => rest.first() == Some(&Word(".")),
                },
                (_, [Name(b"KEYS"), Word("["), ..]) | ([.., Word("#")], [Name(b"KEYS"), ..]) => {
                    true
                }
                (
                    [.., Name(function @ (b"ipairs" | b"unpack")), Word("(")],
                    [Name(b"KEYS"), Word(")"), ..],
                ) => is_builtin(function) && self.gives_no_table(at - 2),
                (_, [Name(name), ..]) => *name != b"KEYS" && !ESCAPES.contains(name),
                _ => true,
            };
            holds.then_some(())?;
        }
        (!self.names.contains_key(&b"KEYS"[..])).then_some(calls)
    }

    /// For a call of `ipairs` or `unpack`. The first returns its table, which only a loop hides.
    fn gives_no_table(&self, function: usize) -> bool {
        self.tokens[function] == Name(b"unpack")
            || self.tokens[function - 1] == Word("in") && self.is(function + 4, "do")
    }

    fn is(&self, at: usize, word: &'static str) -> bool {
        self.tokens.get(at) == Some(&Word(word))
    }

    fn is_variable(&self, at: usize) -> bool {
        matches!(self.tokens[at], Name(_)) && !matches!(self.tokens[at - 1], Word("." | ":"))
    }

    fn note(&mut self, at: usize, is_key: bool) {
        if let Name(name) = self.tokens[at] {
            *self.names.entry(name).or_insert(true) &= is_key;
        }
    }

    /// Notes the names that the token at this position gives values to, and returns where to go on. None if it
    /// assigns to an item of `KEYS`.
    fn note_values(&mut self, at: usize) -> Option<usize> {
        let end_of = |separators: &[&str]| {
            let is_part = |it: &&Token| match it {
                Word(word) => separators.contains(word),
                other => matches!(other, Name(_)),
            };
            at + 1 + self.tokens[at + 1..].iter().take_while(is_part).count()
        };
        match self.tokens[at] {
            Word("function") => {
                (at + 1..end_of(&[".", ":", "(", ","])).for_each(|it| self.note(it, false))
            }
            Word("for") => {
                let end = end_of(&[","]);
                let is_over_keys = self.tokens[end..].starts_with(&[
                    Word("in"),
                    Name(b"ipairs"),
                    Word("("),
                    Name(b"KEYS"),
                ]);
                (at + 1..end).for_each(|it| self.note(it, is_over_keys && it == at + 3));
                return Some(end + usize::from(self.is(end, "=")));
            }
            Word("local") if matches!(self.tokens.get(at + 1), Some(Name(_))) => {
                let mut last = at + 1;
                while self.is(last + 1, ",") && matches!(self.tokens.get(last + 2), Some(Name(_))) {
                    last += 2;
                }
                let (has_values, mut value) = (self.is(last + 1, "="), Some(last + 2));
                for name in (at + 1..=last).step_by(2) {
                    let end = value.and_then(|it| self.end_of_item(it));
                    self.note(name, has_values && end.is_some());
                    value = end.filter(|&it| self.is(it, ",")).map(|it| it + 1);
                }
                return Some(last + 1 + usize::from(has_values));
            }
            Word("=") => self.note_targets(at)?,
            _ => {}
        }
        Some(at + 1)
    }

    /// Goes back over what is assigned to. In a table's constructor, that takes some items for targets too.
    fn note_targets(&mut self, mut after: usize) -> Option<()> {
        loop {
            let at = self.partners[after - 1].min(after - 1);
            match self.tokens[after - 1] {
                Name(b"KEYS") if self.is_variable(at) => return None,
                Name(_) if self.is_variable(at) => {
                    if matches!(self.tokens[after], Word("," | "=")) {
                        self.note(at, false);
                    }
                    if !self.is(at - 1, ",") {
                        return Some(());
                    }
                }
                Name(_) | Str(_) | Word("." | ":" | "," | ")" | "]" | "}") => {}
                _ => return Some(()),
            }
            after = at;
        }
    }

    /// Where the expression that begins here ends, if it is just an item of `KEYS`.
    fn end_of_item(&self, at: usize) -> Option<usize> {
        let [Name(b"KEYS"), Word("["), ..] = self.tokens.get(at..)? else {
            return None;
        };
        let end = self.partners[at + 1] + 1;
        let has_ended = match self.tokens.get(end) {
            Some(Word("and" | "or")) => false,
            Some(Word(word)) => matches!(word.as_bytes()[0], b',' | b';' | b')' | b'a'..=b'z'),
            next => matches!(next, None | Some(Name(_))),
        };
        has_ended.then_some(end)
    }

    /// For the call whose arguments follow this bracket.
    fn keeps_to_keys(&self, open: usize) -> bool {
        let (mut args, mut at) = (Vec::new(), open + 1);
        while at < self.partners[open] {
            let start = at;
            while at < self.partners[open] && !self.is(at, ",") {
                // Its body could have commas that part no arguments.
                if self.is(at, "function") {
                    return false;
                }
                at = self.partners[at] + 1;
            }
            args.push(start..at);
            at += 1;
        }
        let command = args.first().and_then(|it| match &self.tokens[it.clone()] {
            [Str(name)] => Command::named(name),
            _ => None,
        });
        let Some(command) = command else {
            return false;
        };
        // A call or `...` at the end stands for any number of arguments.
        let last = args.len() - 1;
        let is_open = last > 0
            && !self.is_key(args[last].clone())
            && matches!(
                self.tokens[args[last].end - 1],
                Word(")" | "}" | "...") | Str(_)
            )
            && !matches!(self.tokens[args[last].clone()], [Str(_)]);
        let words = vec![&[][..]; args.len() + 2 * usize::from(is_open)];
        let unpacked = [Name(b"unpack"), Word("("), Name(b"KEYS"), Word(")")];
        command.reach == Reach::Data
            && !command.keys.are_movable()
            && !command.has(Trait::Sorts)
            && !command.has(Trait::OnAllKeys)
            && command.keys.positions_in(&words).all(|at| {
                let arg = args[at.min(last)].clone();
                self.tokens[arg.clone()] == unpacked || self.is_key(arg)
            })
    }

    fn is_key(&self, arg: Range<usize>) -> bool {
        match self.tokens[arg.clone()] {
            [Name(name)] => self.names.get(name) == Some(&true),
            _ => self.end_of_item(arg.start) == Some(arg.end),
        }
    }
}
