//! One read from a socket, parsed as far as it has requests that a side port may answer.

use bumpalo::Bump;
use scatterback_commands::arguments::Args;
use scatterback_commands::families::witnesses::Plea;
use scatterback_commands::side::PlainRead;
use scatterback_protocol::Time;
use scatterback_protocol::machine::ClientId;
use scatterback_protocol::side::Relayed;
use scatterback_resp::parser::{Parsed, Parser};
use std::ops::Range;

#[derive(Default)]
pub struct Batch {
    pub client: ClientId,
    pub relayed: Relayed,
    /// It waits for the witnesses to answer this. Zero if its sender asks them.
    pub ticket: Time,
    bytes: Vec<u8>,
    words: Vec<Range<usize>>,
    requests: Vec<Request>,
    /// How many of those are answered.
    done: usize,
}

pub struct Request {
    pub kind: Kind,
    /// Among the batch's.
    words: Range<usize>,
    end: usize,
}

#[derive(Clone, Copy)]
pub enum Kind {
    Read(PlainRead),
    /// `CLIENT WITNESS`, for the reads behind it.
    Plea(Plea),
}

impl Batch {
    /// Returns whether it begins with such a request.
    pub fn fill(&mut self, bytes: &[u8], parser: &mut Parser, arena: &Bump) -> bool {
        self.bytes.clear();
        self.bytes.extend_from_slice(bytes);
        self.words.clear();
        self.requests.clear();
        self.done = 0;
        // If it begins with a plea, every read needs one. Otherwise there is none.
        let (mut start, mut pleaded) = (0, 0);
        while let Some(request) = self.parse(start, parser, arena) {
            match request.kind {
                Kind::Plea(it) if pleaded == 0 && (start == 0 || self.is_witnessed()) => {
                    pleaded = it.count
                }
                Kind::Read(_) if pleaded > 0 => pleaded -= 1,
                Kind::Read(_) if !self.is_witnessed() => {}
                _ => break,
            }
            start = request.end;
            self.requests.push(request);
        }
        // The serving thread would confirm the rest of those reads, after all.
        if pleaded > 0 {
            let last = (self.requests.iter()).rposition(|it| matches!(it.kind, Kind::Plea(_)));
            self.requests.truncate(last.unwrap_or(0));
        }
        !self.requests.is_empty()
    }

    fn parse(&mut self, start: usize, parser: &mut Parser, arena: &Bump) -> Option<Request> {
        // Parsing a typed line would change it.
        let rest = Some(&mut self.bytes[start..]).filter(|it| it.starts_with(b"*"))?;
        let (is_whole, first) = (
            matches!(parser.parse(rest), Ok(Parsed::Request)),
            self.words.len(),
        );
        let words = parser.arguments().iter();
        (self.words).extend(words.map(|it| start + it.start..start + it.end));
        let (words, end) = (first..self.words.len(), start + parser.finish());
        let args = is_whole.then(|| self.args_at(words.clone(), arena))?;
        let kind =
            (PlainRead::of(args).map(Kind::Read)).or_else(|| Plea::of(args).map(Kind::Plea))?;
        Some(Request { kind, words, end })
    }

    pub fn is_witnessed(&self) -> bool {
        (self.requests.first()).is_some_and(|it| matches!(it.kind, Kind::Plea(_)))
    }

    /// Those that have yet to be answered.
    pub fn requests(&self) -> &[Request] {
        &self.requests[self.done..]
    }

    pub fn args<'a>(&'a self, request: &Request, arena: &'a Bump) -> Args<'a> {
        self.args_at(request.words.clone(), arena)
    }

    /// A request's name, its key, the argument after that, and its last argument.
    pub fn words(&self, request: &Request) -> [Option<&[u8]>; 4] {
        let words = &self.words[request.words.clone()];
        [0, 1, 2, words.len() - 1].map(|it| words.get(it).map(|it| &self.bytes[it.clone()]))
    }

    /// The first request is answered. Returns its length.
    pub fn pop(&mut self) -> usize {
        let before = self.rest().len();
        self.done += 1;
        before - self.rest().len()
    }

    /// All input that is not answered.
    pub fn rest(&self) -> &[u8] {
        &self.bytes[self.requests[..self.done].last().map_or(0, |it| it.end)..]
    }

    fn args_at<'a>(&'a self, words: Range<usize>, arena: &'a Bump) -> Args<'a> {
        arena.alloc_slice_fill_iter(self.words[words].iter().map(|it| &self.bytes[it.clone()]))
    }
}
