//! What a client has sent and has not been run, and since when it waits.

use bumpalo::Bump;
use bumpalo::collections::Vec as ArenaVec;
use scatterback_commands::arguments::Args;
use scatterback_commands::families::once::PREFIX_ARGS;
use scatterback_datatypes::score;
use scatterback_keyspace::read_ahead::Wanted;
use scatterback_log::prefetch;
use scatterback_protocol::Time;
use scatterback_protocol::door::READ_ON_BYTES;
use scatterback_resp::parser::{Malformed, Parsed, Parser};
use scatterback_spec::{Command, Item};
use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

/// How much is read beyond the request at the front.
const AHEAD_BYTES_MAX: usize = 64 << 10;
/// How much is parsed at a time beyond what is known of the front request. Only behind a blocked
/// or late request does more than this pile up.
pub const WINDOW_BYTES: usize = 2 * AHEAD_BYTES_MAX;
/// The keys of this many pipelined requests are prefetched together.
const PREVIEW_REQUESTS: usize = 16;
/// A longer request is not parsed twice for the sake of prefetching.
const LONE_BYTES_MAX: usize = 4 << 10;
/// Arrivals closer together than this are noted as one.
pub const ARRIVAL_GRAIN: Duration = Duration::from_millis(5);

#[derive(Default)]
pub struct Input {
    bytes: Vec<u8>,
    /// Where in `bytes` the front request starts.
    start: usize,
    /// Where in the whole stream it starts.
    offset: usize,
    parser: Parser,
    /// The keys of the requests before this offset have been given out by `upcoming`.
    previewed: usize,
    /// Few connections ever need it.
    held: Option<Box<Held>>,
}

/// What is kept only from when a request is held.
#[derive(Default)]
struct Held {
    /// The requests before this offset have had their dry runs.
    dry_run_end: usize,
    /// The stream had reached each offset by roughly that time.
    arrivals: VecDeque<(usize, Time)>,
}

pub struct Upcoming<'a> {
    pub keys: Args<'a>,
    /// Those within collections.
    pub items: &'a [Wanted<'a>],
}

impl Input {
    pub fn push(&mut self, bytes: &[u8]) {
        if self.start >= self.len() {
            self.bytes.drain(..std::mem::take(&mut self.start));
        }
        self.bytes.extend_from_slice(bytes);
    }

    /// The start of its buffer, and the parser's.
    pub fn prefetch(&self) {
        (0..3).for_each(|line| prefetch(self.bytes.as_ptr().wrapping_add(line * 64)));
        prefetch(self.parser.arguments().as_ptr());
    }

    pub fn has_room(&self) -> bool {
        self.len() < self.parser.extent() + AHEAD_BYTES_MAX
    }

    /// Whether there is more than the next [`Self::parse`] will look at.
    pub fn exceeds_window(&self) -> bool {
        self.window_end() < self.bytes.len()
    }

    /// Parses the front request, if that is not done yet, as far as the window reaches.
    pub fn parse(&mut self) -> Result<Parsed, Malformed> {
        let window = self.start..self.window_end();
        let parsed = self.parser.parse(&mut self.bytes[window])?;
        let discarded = self.parser.take_discarded();
        self.consume(discarded);
        Ok(parsed)
    }

    pub fn args<'a>(&'a self, arena: &'a Bump) -> Args<'a> {
        let request = &self.bytes[self.start..];
        arena.alloc_slice_fill_iter(
            self.parser
                .arguments()
                .iter()
                .map(|range| &request[range.clone()]),
        )
    }

    /// Whether the front request is known to be longer than this.
    pub fn front_exceeds(&self, bytes: usize) -> bool {
        self.parser.is_oversized() || self.parser.extent() > bytes
    }

    /// Whether the front request, which is oversized, is a `WATCH`.
    pub fn front_is_watch(&self) -> bool {
        self.parser.is_watch()
    }

    /// What the next few requests will probably look up, if there are several and they were not
    /// given out before. The front request must have been parsed.
    pub fn upcoming<'a>(
        &'a mut self,
        lookahead_parser: &mut Parser,
        arena: &'a Bump,
    ) -> Option<Upcoming<'a>> {
        if self.offset < self.previewed || self.parser.extent() == self.len() {
            return None;
        }
        let mut keys = ArenaVec::with_capacity_in(PREVIEW_REQUESTS, arena);
        let mut items = ArenaVec::new_in(arena);
        let window = self.len().min(AHEAD_BYTES_MAX);
        let mut rest = &mut self.bytes[self.start..][..window];
        for _ in 0..PREVIEW_REQUESTS {
            let Some((length, words)) = scout_request(rest, lookahead_parser) else {
                break;
            };
            let request;
            (request, rest) = rest.split_at_mut(length);
            let request = &*request;
            let words = words.map(|word| word.map(|word| &request[word]));
            keys.extend(words[1]);
            items.extend(wanted_item(words));
        }
        self.previewed = self.offset + window - rest.len();
        Some(Upcoming {
            keys: keys.into_bump_slice(),
            items: items.into_bump_slice(),
        })
    }

    /// Whether `next_for_dry_run` would give out the front request.
    pub fn front_needs_dry_run(&self) -> bool {
        self.dry_run_end() == self.offset
    }

    /// The request that `next_for_dry_run` gave out has had its dry run.
    pub fn note_dry_run(&mut self, length: usize) {
        self.held.get_or_insert_default().dry_run_end = self.dry_run_end() + length;
    }

    /// The next whole request that needs a dry run, and its length. The front request
    /// must have been parsed.
    pub fn next_for_dry_run<'a>(
        &mut self,
        lookahead_parser: &mut Parser,
        arena: &'a Bump,
    ) -> Option<(Args<'a>, usize)> {
        let copy = |request: &[u8], parser: &Parser| -> Args<'a> {
            let arguments = parser.arguments().iter();
            let args = arguments.map(|range| &*arena.alloc_slice_copy(&request[range.clone()]));
            arena.alloc_slice_fill_iter(args)
        };
        let ahead = self.dry_run_end() - self.offset;
        let window = self.start + ahead..self.window_end();
        let rest = self.bytes.get_mut(window)?;
        let (args, length) = if ahead == 0 {
            (copy(rest, &self.parser), self.parser.extent())
        } else {
            let is_whole = rest.starts_with(b"*")
                && matches!(lookahead_parser.parse(rest), Ok(Parsed::Request));
            let args = is_whole.then(|| copy(rest, lookahead_parser));
            let length = lookahead_parser.finish();
            (args?, length)
        };
        Some((args, length))
    }

    /// Goes through about a window of requests from the offset `from`, or else from the front, and tells
    /// of each one and where it ends. For what it cannot parse, it tells of no arguments. Returns how far
    /// that went, and whether any more can be found.
    pub fn scout(
        &mut self,
        from: usize,
        mut found: impl FnMut(Option<Args>, usize),
    ) -> (usize, bool) {
        let (first, front) = (from.max(self.offset), &self.bytes[self.start..]);
        let (mut offset, mut parser, end) = (first, Parser::default(), self.ends().1);
        if self.parser.is_oversized() {
            found(None, end);
            return (end, false);
        }
        // Parsing a typed line changes it, so it cannot be parsed twice.
        let words = self.parser.arguments();
        if first == self.offset && !front.starts_with(b"*") && !words.is_empty() {
            offset += self.parser.extent();
            let args = Vec::from_iter(words.iter().map(|it| &front[it.clone()]));
            found(Some(&args), offset);
        }
        while offset < first + WINDOW_BYTES {
            let (mut rest, mut line) = (
                &mut self.bytes[self.start + offset - self.offset..],
                Vec::new(),
            );
            if !rest.starts_with(b"*") {
                line.extend(
                    rest.split_inclusive(|&it| it == b'\n')
                        .next()
                        .unwrap_or_default(),
                );
                rest = &mut line;
            }
            match parser.parse(rest) {
                Ok(Parsed::Request) => {}
                Ok(Parsed::Oversized) => {
                    found(None, end);
                    return (end, false);
                }
                _ => return (offset, false),
            }
            let args = Vec::from_iter(parser.arguments().iter().map(|it| &rest[it.clone()]));
            offset += parser.finish();
            found(Some(&args), offset);
        }
        (offset, true)
    }

    /// What is probably the key, if there is just one small request.
    pub fn lone_key(&mut self, lookahead_parser: &mut Parser) -> Option<&[u8]> {
        let bytes =
            Some(&mut self.bytes[self.start..]).filter(|bytes| bytes.len() <= LONE_BYTES_MAX)?;
        let (_, [_, key, ..]) =
            scout_request(bytes, lookahead_parser).filter(|(length, _)| *length == bytes.len())?;
        Some(&bytes[key?])
    }

    /// The first key of the front request, if that is short and has all arrived.
    pub fn front_key(&mut self, lookahead_parser: &mut Parser) -> Option<&[u8]> {
        let length = self.len().min(LONE_BYTES_MAX);
        let bytes = &mut self.bytes[self.start..][..length];
        let (_, [_, key, ..]) = scout_request(bytes, lookahead_parser)?;
        Some(&bytes[key?])
    }

    /// Drops the front request, and returns its length.
    pub fn pop(&mut self) -> usize {
        let length = self.parser.finish();
        self.consume(length);
        length
    }

    /// Since when the front request has waited. It notes that all input has arrived by `now`. Only a held
    /// request asks, so others pay nothing for this.
    pub fn waiting(&mut self, now: Time) -> Time {
        let (front_end, end) = self.ends();
        let arrivals = &mut self.held.get_or_insert_default().arrivals;
        match arrivals.back_mut() {
            Some((reached, at)) if *reached == end || now - *at < ARRIVAL_GRAIN => *reached = end,
            _ => arrivals.push_back((end, now)),
        }
        let reached = arrivals.iter().find(|&&(end, _)| end >= front_end);
        reached.map_or(now, |&(_, at)| at)
    }

    /// When the front request had arrived, if it has been held or has waited behind one that was.
    pub fn waiting_since(&self) -> Option<Time> {
        self.held.as_ref()?.arrivals.front().map(|&(_, at)| at)
    }

    /// Where in the whole stream the front request ends, and where all input so far does.
    #[inline]
    pub fn ends(&self) -> (usize, usize) {
        (self.offset + self.parser.extent(), self.offset + self.len())
    }

    /// The next [`Self::waiting`] takes all input as new.
    pub fn forget_arrivals(&mut self) {
        self.held.iter_mut().for_each(|it| it.arrivals.clear());
    }

    /// Where in the whole stream the front request starts.
    #[inline]
    pub fn offset(&self) -> usize {
        self.offset
    }

    /// Whether any close that was sent right behind the front request would have been found by now.
    pub fn has_read_on(&self) -> bool {
        self.len() >= self.parser.extent() + READ_ON_BYTES
    }

    pub fn footprint(&self) -> usize {
        self.bytes.capacity() + size_of_val(self.parser.arguments())
    }

    /// Gives back the room beyond `spare_bytes`, if none of it is in use.
    pub fn trim(&mut self, spare_bytes: usize) {
        if self.is_empty() && self.bytes.capacity() > spare_bytes {
            (self.bytes, self.start, self.held) = (Vec::new(), 0, None);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Whether the next byte begins a request. What it has read of an oversized one is gone.
    pub fn is_between_requests(&self) -> bool {
        self.is_empty() && !self.parser.is_oversized()
    }

    fn dry_run_end(&self) -> usize {
        (self.held.as_ref()).map_or(self.offset, |it| it.dry_run_end.max(self.offset))
    }

    fn len(&self) -> usize {
        self.bytes.len() - self.start
    }

    fn window_end(&self) -> usize {
        (self.start + self.parser.extent() + WINDOW_BYTES).min(self.bytes.len())
    }

    fn consume(&mut self, length: usize) {
        self.start += length;
        self.offset += length;
        if let Some(held) = &mut self.held {
            while held
                .arrivals
                .pop_front_if(|(end, _)| *end <= self.offset)
                .is_some()
            {}
        }
    }
}

/// A request's name, its key, the argument after that, and its last argument.
type Words<T> = [Option<T>; 4];

/// The length of the first request, if it is whole, and where some of its words probably are.
fn scout_request(
    bytes: &mut [u8],
    lookahead_parser: &mut Parser,
) -> Option<(usize, Words<Range<usize>>)> {
    // Parsing a typed line would change it.
    let is_whole =
        bytes.starts_with(b"*") && matches!(lookahead_parser.parse(bytes), Ok(Parsed::Request));
    let arguments = lookahead_parser.arguments();
    let is_wrapped = arguments
        .first()
        .is_some_and(|name| bytes[name.clone()].eq_ignore_ascii_case(b"once"));
    let name = if is_wrapped { PREFIX_ARGS } else { 0 };
    let last = arguments.len().saturating_sub(1);
    let words = [name, name + 1, name + 2, last].map(|it| arguments.get(it).cloned());
    let length = lookahead_parser.finish();
    is_whole.then_some((length, words))
}

/// The item that one of the commonest commands on hashes, sets and sorted sets names.
pub fn wanted_item(words: Words<&[u8]>) -> Option<Wanted<'_>> {
    let [Some(command), Some(key), Some(second), Some(last)] = words else {
        return None;
    };
    let (name, needs_rank, new_score) = match Command::named(command)?.item? {
        Item::Second => (second, false, None),
        Item::Last => (last, false, None),
        Item::RankOfSecond => (second, true, None),
        Item::RankOfLast => (last, true, None),
        Item::Scored => (last, true, score::guess(second)),
    };
    Some(Wanted {
        key,
        name,
        needs_rank,
        new_score,
    })
}
