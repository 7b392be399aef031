//! Cuts a script into tokens.

use crate::number;

const KEYWORDS: [&str; 21] = [
    "and", "break", "do", "else", "elseif", "end", "false", "for", "function", "if", "in", "local",
    "nil", "not", "or", "repeat", "return", "then", "true", "until", "while",
];
/// Longer symbols come before those that they begin with.
const SYMBOLS: [&str; 26] = [
    "(", ")", ",", "==", "=", "...", "..", ".", "[", "]", "{", "}", "~=", "<=", ">=", "<", ">",
    "+", "-", "*", "/", "%", "^", "#", ";", ":",
];

#[derive(Clone, PartialEq)]
pub enum Token<'s> {
    Name(&'s [u8]),
    Number(f64),
    Str(Vec<u8>),
    /// A keyword or a symbol.
    Word(&'static str),
    /// A character that Lua has no use for.
    Stray,
    End,
}

/// A message, and the line that it is about.
pub struct SyntaxError(pub u32, pub String);

#[derive(Clone)]
pub struct Lexer<'s> {
    source: &'s [u8],
    /// Where the last token began.
    start: usize,
    position: usize,
    pub line: u32,
    /// The line on which the token before the last one ended.
    pub previous_line: u32,
}

impl<'s> Lexer<'s> {
    pub fn new(source: &'s [u8]) -> Lexer<'s> {
        Lexer {
            source,
            start: 0,
            position: 0,
            line: 1,
            previous_line: 1,
        }
    }

    /// The last token, as it was written.
    pub fn text(&self) -> &'s [u8] {
        &self.source[self.start..self.position]
    }

    /// An error at the last token.
    pub fn error(&self, message: &str) -> SyntaxError {
        let token = match &self.source[self.start..self.position] {
            [] => "<eof>".into(),
            token => String::from_utf8_lossy(&token[..token.len().min(80)]),
        };
        SyntaxError(self.line, format!("{message} near '{token}'"))
    }

    pub fn next(&mut self) -> Result<Token<'s>, SyntaxError> {
        self.previous_line = self.line;
        self.skip_blanks()?;
        self.start = self.position;
        let rest = self.rest();
        match rest {
            [] => Ok(Token::End),
            [b'0'..=b'9', ..] | [b'.', b'0'..=b'9', ..] => self.number(),
            [b'a'..=b'z' | b'A'..=b'Z' | b'_', ..] => {
                self.skip_while(is_name_byte);
                let name = &self.source[self.start..self.position];
                let keyword = KEYWORDS.iter().find(|word| word.as_bytes() == name);
                Ok(keyword.map_or(Token::Name(name), |word| Token::Word(word)))
            }
            [quote @ (b'"' | b'\''), ..] => self.quoted(*quote),
            [b'[', b'[' | b'=', ..] => match self.long_bracket() {
                Some(level) => self.long_string(level, "string").map(Token::Str),
                None => {
                    self.position += 1;
                    self.skip_while(|byte| byte == b'=');
                    Err(self.error("invalid long string delimiter"))
                }
            },
            [first, ..] => {
                let is_next =
                    |it: &&&str| it.as_bytes()[0] == *first && rest.starts_with(it.as_bytes());
                let symbol = SYMBOLS.iter().find(is_next);
                self.position += symbol.map_or(1, |symbol| symbol.len());
                Ok(symbol.map_or(Token::Stray, |symbol| Token::Word(symbol)))
            }
        }
    }

    fn rest(&self) -> &'s [u8] {
        &self.source[self.position..]
    }

    fn skip_while(&mut self, wanted: impl Fn(u8) -> bool) {
        self.position += self.rest().iter().take_while(|&&b| wanted(b)).count();
    }

    /// Skips the end of a line, if that is next.
    fn newline(&mut self) -> bool {
        self.position += match self.rest() {
            [b'\r', b'\n', ..] | [b'\n', b'\r', ..] => 2,
            [b'\r' | b'\n', ..] => 1,
            _ => return false,
        };
        self.line += 1;
        true
    }

    fn skip_blanks(&mut self) -> Result<(), SyntaxError> {
        loop {
            match self.rest() {
                _ if self.newline() => {}
                [byte, ..] if number::is_space(*byte) => self.position += 1,
                [b'-', b'-', ..] => {
                    self.position += 2;
                    match self.long_bracket() {
                        Some(level) => drop(self.long_string(level, "comment")?),
                        None => self.skip_while(|byte| !matches!(byte, b'\r' | b'\n')),
                    }
                }
                _ => return Ok(()),
            }
        }
    }

    fn number(&mut self) -> Result<Token<'s>, SyntaxError> {
        self.skip_while(|byte| byte.is_ascii_digit() || byte == b'.');
        if let [b'e' | b'E', b'+' | b'-', ..] = self.rest() {
            self.position += 2;
        }
        self.skip_while(is_name_byte);
        number::parse(&self.source[self.start..self.position])
            .map(Token::Number)
            .ok_or_else(|| self.error("malformed number"))
    }

    fn quoted(&mut self, quote: u8) -> Result<Token<'s>, SyntaxError> {
        let mut bytes = Vec::new();
        self.position += 1;
        loop {
            match *self.rest() {
                [] | [b'\\'] => return Err(self.unfinished("string")),
                [b'\r' | b'\n', ..] => return Err(self.error("unfinished string")),
                [b'\\', escaped, ..] => {
                    self.position += 1;
                    bytes.push(self.escape(escaped)?);
                }
                [byte, ..] => {
                    self.position += 1;
                    if byte == quote {
                        return Ok(Token::Str(bytes));
                    }
                    bytes.push(byte);
                }
            }
        }
    }

    fn escape(&mut self, escaped: u8) -> Result<u8, SyntaxError> {
        if self.newline() {
            return Ok(b'\n');
        }
        if escaped.is_ascii_digit() {
            let mut code = 0;
            for digit in self
                .rest()
                .iter()
                .take(3)
                .take_while(|it| it.is_ascii_digit())
            {
                code = code * 10 + u32::from(digit - b'0');
                self.position += 1;
            }
            return u8::try_from(code).map_err(|_| self.error("escape sequence too large"));
        }
        self.position += 1;
        let letter = b"abtnvfr".iter().position(|&letter| letter == escaped);
        Ok(letter.map_or(escaped, |letter| 7 + letter as u8))
    }

    /// Skips `[==[` if that is next, and returns the number of its equals signs.
    fn long_bracket(&mut self) -> Option<usize> {
        let level = bracket_level(self.rest(), b'[')?;
        self.position += level + 2;
        Some(level)
    }

    fn long_string(&mut self, level: usize, what: &str) -> Result<Vec<u8>, SyntaxError> {
        let mut bytes = Vec::new();
        self.newline();
        while bracket_level(self.rest(), b']') != Some(level) {
            match self.rest() {
                [] => return Err(self.unfinished(&format!("long {what}"))),
                _ if self.newline() => bytes.push(b'\n'),
                [byte, ..] => {
                    bytes.push(*byte);
                    self.position += 1;
                }
            }
        }
        self.position += level + 2;
        Ok(bytes)
    }

    fn unfinished(&self, what: &str) -> SyntaxError {
        SyntaxError(self.line, format!("unfinished {what} near '<eof>'"))
    }
}

fn bracket_level(text: &[u8], bracket: u8) -> Option<usize> {
    let rest = text.strip_prefix(&[bracket])?;
    let level = rest.iter().take_while(|&&byte| byte == b'=').count();
    (rest.get(level) == Some(&bracket)).then_some(level)
}

fn is_name_byte(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || byte == b'_'
}
