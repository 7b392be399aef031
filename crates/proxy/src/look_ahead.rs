//! Finds the writes in the input that a departed client has left, long before their turn comes.

use crate::left_behind::{Departure, Scope, Stage};
use scatterback_commands::Command as Entry;
use scatterback_resp::parser::{Parsed, Parser};
use scatterback_resp::words::Keyword;
use smallvec::SmallVec;
use std::collections::VecDeque;
use std::rc::Rc;

/// About what one scope takes, here and in the lists.
const SCOPE_BYTES: usize = 128;
/// A client that may not write can have so many logins checked ahead of their turn. With more, it counts
/// as one that may.
const LOGINS_MAX: usize = 16;

/// A user and a password.
pub type Credentials = [Vec<u8>; 2];

/// Where a session is in its input. The rest of its buffer begins with the present request.
pub struct Position<'a> {
    rest: &'a [u8],
    parser: &'a Parser,
    /// How many requests have come before.
    number: u64,
    may_write: bool,
}

impl<'a> Position<'a> {
    pub fn new(rest: &'a [u8], parser: &'a Parser, number: u64, may_write: bool) -> Position<'a> {
        Position {
            rest,
            parser,
            number,
            may_write,
        }
    }
}

pub struct LookAhead {
    departure: Rc<Departure>,
    parser: Parser,
    /// The start of a request.
    partial: Vec<u8>,
    /// That request's number.
    number: u64,
    /// None if the client may write. Otherwise the logins that may yet allow it to.
    logins: Option<Vec<Credentials>>,
    /// Nothing after that is run.
    is_malformed: bool,
    /// Each with the number of its request, in that order.
    scopes: VecDeque<(u64, Scope)>,
}

impl LookAhead {
    /// `queued` are the scopes of the transaction that is open.
    pub fn new(departure: Rc<Departure>, at: &Position, queued: &[Scope]) -> LookAhead {
        let mut look_ahead = LookAhead {
            departure,
            parser: at.parser.clone(),
            partial: Vec::new(),
            number: at.number,
            logins: (!at.may_write).then(Vec::new),
            is_malformed: false,
            scopes: VecDeque::new(),
        };
        queued.iter().for_each(|&scope| look_ahead.add(scope));
        look_ahead.feed(at.rest);
        look_ahead
    }

    pub fn feed(&mut self, bytes: &[u8]) {
        let (mut input, mut start) = (std::mem::take(&mut self.partial), 0);
        input.extend_from_slice(bytes);
        while !self.is_malformed {
            let parsed = self.parser.parse(&mut input[start..]);
            start += self.parser.take_discarded();
            match parsed {
                Ok(Parsed::Incomplete) => {
                    input.drain(..start);
                    self.partial = input;
                    return;
                }
                Ok(Parsed::Request) => self.note_request(&input[start..]),
                Ok(Parsed::Oversized) => {}
                Err(_) => self.is_malformed = true,
            }
            start += self.parser.finish();
            self.number += 1;
        }
    }

    fn note_request(&mut self, request: &[u8]) {
        let ranges = self.parser.arguments().iter();
        let args: SmallVec<[&[u8]; 8]> = ranges.map(|it| &request[it.clone()]).collect();
        let Some(name) = args.first().map(|it| Keyword::new(it)) else {
            return;
        };
        match (name.as_str(), &args[1..]) {
            ("auth", [password]) => self.note_login([b"default", password]),
            ("auth", [user, password]) => self.note_login([user, password]),
            ("hello", options) => (options.windows(3))
                .filter(|it| it[0].eq_ignore_ascii_case(b"auth"))
                .for_each(|it| self.note_login([it[1], it[2]])),
            _ => {}
        }
        let may_write = self.logins().is_none_or(|it| !it.is_empty());
        if let (true, Ok(entry)) = (may_write, Entry::find_or_explain(&args)) {
            (Scope::all_of(entry, &args).into_iter()).for_each(|scope| self.add(scope));
        }
    }

    fn note_login(&mut self, login: [&[u8]; 2]) {
        if let Some(logins) = &mut self.logins
            && !logins.iter().any(|known| *known == login)
        {
            match logins.len() < LOGINS_MAX {
                true => logins.push(login.map(<[u8]>::to_vec)),
                false => self.logins = None,
            }
        }
    }

    pub fn logins(&self) -> Option<&[Credentials]> {
        self.logins.as_deref()
    }

    fn add(&mut self, scope: Scope) {
        if self.scopes.pop_back_if(|last| last.1 == scope).is_none() {
            self.departure.add(scope, Stage::Read);
        }
        self.scopes.push_back((self.number, scope));
    }

    /// The requests before this number have ended, or are in the pipeline.
    pub fn pass(&mut self, number: u64) {
        while let Some((_, scope)) = self.scopes.pop_front_if(|first| first.0 < number) {
            self.departure.remove(scope, Stage::Read);
        }
    }

    pub fn bytes(&self) -> usize {
        self.partial.len() + self.scopes.len() * SCOPE_BYTES
    }
}

impl Drop for LookAhead {
    fn drop(&mut self) {
        self.pass(u64::MAX);
    }
}
