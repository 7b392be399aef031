//! `FEED` and `FEEDREAD`. The changes themselves are kept by the log, in its module `feed`.

use crate::arguments::{Args, Keyword, help, integer};
use crate::definitions::{self, Change};
use crate::host::{Access, Host};
use crate::outcome::{Cause, NO_MAP, Outcome, SYNTAX, Stop, error, error_from, refused};
use crate::reply::Reply;
use crate::request::Request;
use crate::view::{FRESH_BYTE_WORK, LOOKUP_WORK};
use crate::{blocking, gate};
use scatterback_datatypes::blocking::timeout_in_ms;
use scatterback_log::feed::{self, Item};
use scatterback_log::{AppendError, Log};
use scatterback_probes::Mutant;
use scatterback_protocol::feed::{Cursor, Position};
use scatterback_protocol::{Clock, Seq, Slot, SlotRange};
use scatterback_spec::settings::{FEED, FEED_MEMORY_PERCENT};
use std::time::Duration;

const COUNT_DEFAULT: usize = 1000;
/// A slot's next owner may have a clock that is slower by less than this (rule: clocks-are-outvoted).
const SKEW_MS: u64 = 1000;

const OFF: Stop = error("FEEDOFF the feed is off: an admin can turn it on with FEED ON");
const WAS_OFF: Stop =
    error("FEEDOFF the feed has been off since this position: copy the slots again");
const FOREIGN: Stop = error("ERR the cursor is not from this cluster");
const LOST: Stop = error(
    "FEEDLOST a loss has been accepted in these slots since this position, so the reader may have the only copy of some writes",
);

/// To be called before requests are run.
#[inline]
pub fn tick(clock: Clock, host: &mut impl Host) {
    if host.log().feed().is_on() {
        let date_ms = host.calendar().date_ms(clock.wall_ms);
        host.log().feed_mut().tick(date_ms);
    }
}

pub fn feed(request: &mut Request) -> Outcome {
    definitions::change(request, |request, args| {
        let switch = |text: &str| (FEED.name, text.to_owned());
        let settings = match (Keyword::new(args[1]).as_str(), &args[2..]) {
            ("cursor", bounds) => {
                let (slots, after) = (parse_slots(bounds)?, None);
                request.reply.bulk(Cursor { slots, after }.to_string());
                return Ok(None);
            }
            ("off", []) => vec![switch("no")],
            ("on", []) => vec![switch("yes")],
            ("on", [word, percent]) if Keyword::new(word).as_str() == "memory" => {
                let percent = (FEED_MEMORY_PERCENT.canonical)(&String::from_utf8_lossy(percent));
                let percent = percent.map_err(|why| error_from(format!("ERR MEMORY: {why}")))?;
                vec![switch("yes"), (FEED_MEMORY_PERCENT.name, percent)]
            }
            ("on" | "off", _) => return Err(SYNTAX),
            _ => return help(args, request.reply).map(|()| None),
        };
        Ok(Some(Change::Settings(settings)))
    })
}

pub fn feedread(request: &mut Request) -> Outcome {
    let cursor = str::from_utf8(request.args[1]).ok();
    let cursor = cursor.and_then(|it| it.parse::<Cursor>().ok());
    let Cursor { slots, after } =
        cursor.ok_or(error("ERR invalid cursor: FEED CURSOR gives the first one"))?;
    let (count, timeout) = parse_options(&request.args[2..], request.clock.wall_ms)?;
    request.admit(slots.first)?;
    request.tally.work += LOOKUP_WORK + 4 * slots.count();
    let runs = runs_alike(request, slots, after)?;
    if runs.len() > 1 {
        reply_with_cursors(request.reply, &runs, after, 0);
        request.reply.array(0);
        return Ok(());
    }
    admit(request, slots)?;
    let (now, last_seq) = (present(request)?, request.host.log().last_seq());
    let losses = &request.host.map().ok_or(NO_MAP)?.losses;
    match after {
        Some(it) if it.cluster != now.cluster => return Err(FOREIGN),
        Some(it) if it.run > now.run || it.losses > now.losses || it.wounds > now.wounds => {
            return Err(refused(
                "TRYAGAIN the cursor is from a newer map than this node's",
            ));
        }
        Some(it) if it.run < now.run => return Err(WAS_OFF),
        Some(it) if it.lost_since(losses).any(|it| it.contains(slots.first)) => return Err(LOST),
        Some(it) if it.number > last_seq => return Err(FOREIGN),
        _ => {}
    }
    let number = after.map(|it| it.number);
    let batch = appending(request, slots.first, |log, may_append| {
        feed::read(log, slots, number, count, may_append)
    })?;
    request.tally.work += batch.steps * LOOKUP_WORK / 2;
    if let Some(timeout) = timeout.filter(|_| number == Some(batch.position)) {
        blocking::await_feed(request, slots.first, timeout)?;
    }
    // A trade's time is no earlier than its loans.
    let lent_ms = request.shared.trades.first_loan_ms(slots);
    let open_ms = (request
        .host
        .calendar()
        .date_ms(request.clock.wall_ms)
        .saturating_sub(SKEW_MS))
    .min(batch.earliest_left_ms)
    .min(lent_ms.unwrap_or(u64::MAX));
    let complete_ms = open_ms.saturating_sub(1) * u64::from(request.host.knows_time());
    let at = |number| Position { number, ..now };
    let (log, reply) = (&*request.host.log(), &mut *request.reply);
    reply_with_cursors(reply, &runs, Some(at(batch.position)), complete_ms);
    reply.array(batch.places.len());
    for place @ (slot, number) in batch.places {
        let item = Item::at(log, place);
        reply.array(5);
        reply.integer(slot.index());
        reply.unlimited_bulk(at(number).to_string().as_bytes());
        reply.integer(item.as_ref().map_or(0, |it| it.time_ms));
        match &item {
            Some(item) => {
                reply.array(item.commands as usize);
                item.pieces.iter().for_each(|it| reply.encoded(it));
            }
            None => reply.null_array(),
        }
        reply.integer(item.map_or(0, |it| it.clock));
    }
    request.tally.work += reply.written().len() * FRESH_BYTE_WORK;
    Ok(())
}

/// For a copy of a slot that begins now, and that will have what its promises come to: its position, and its time.
pub fn position_of_copy(request: &mut Request, slot: Slot) -> Outcome<(Position, u64)> {
    let (first, last) = (slot, slot);
    let slots = SlotRange { first, last };
    request.admit(slot)?;
    admit(request, slots)?;
    let now = present(request)?;
    let number = appending(request, slot, |log, may| feed::position(log, slots, may))?;
    Ok((
        Position { number, ..now },
        request.host.log().feed().clock_ms(),
    ))
}

/// All of the slots must be in memory, and the reply waits until all that they have is saved.
fn admit(request: &mut Request, slots: SlotRange) -> Outcome {
    let log = request.host.log();
    if let Some(slot) = slots.iter().find(|&it| !log.is_whole(it)) {
        request.admit(slot)?;
        return Err(request.unless_blocked(Stop::Held(slot, Cause::NotReady)));
    }
    match Mutant::FeedShowsUnsaved.is_on() {
        true => Ok(()),
        false => request.show_whole_log(slots.first),
    }
}

/// Runs a step that may need a record of its own, which is only once after a takeover.
fn appending<T>(
    request: &mut Request,
    slot: Slot,
    step: impl FnOnce(&mut Log, bool) -> Result<T, AppendError>,
) -> Outcome<T> {
    let may_append = matches!(gate::enter(true, request.host), Ok(Some(_)));
    let log = request.host.log();
    let before = log.last_seq();
    let result = step(log, may_append).map_err(|_| Stop::Held(slot, Cause::Cleaner))?;
    if log.last_seq() > before {
        request.tally.shown = log.last_seq();
    }
    Ok(result)
}

/// A position of these times, which lacks its number.
fn present(request: &mut Request) -> Outcome<Position> {
    let host = &mut *request.host;
    let run = host.log().feed().setting().ok_or(OFF)?.run;
    let losses = &host.map().ok_or(NO_MAP)?.losses;
    Ok(Position {
        cluster: request.shared.pubsub.cluster.ok_or(NO_MAP)?.0 as u32,
        run,
        losses: losses.count(),
        wounds: losses.wounds().len() as u32,
        number: Seq(0),
    })
}

/// Cuts the slots where their owner changes, where they are ready or not, and where a loss has struck or not.
fn runs_alike(
    request: &Request,
    slots: SlotRange,
    after: Option<Position>,
) -> Outcome<Vec<SlotRange>> {
    let map = request.host.map().ok_or(NO_MAP)?;
    let lost = after.map_or(Vec::new(), |it| it.lost_since(&map.losses).collect());
    let (mut runs, mut last_state) = (Vec::<SlotRange>::new(), None);
    let mut next = slots.first.index();
    while next <= slots.last.index() {
        let first = Slot::at(next);
        let assignment = map.assignment_of(first).ok_or(NO_MAP)?;
        let ends = lost
            .iter()
            .flat_map(|it| [it.first.index(), it.last.index() + 1]);
        let end = assignment.slots.last.min(slots.last).index() + 1;
        next = ends.filter(|&it| it > next).fold(end, usize::min);
        let last = Slot::at(next - 1);
        let state = Some((
            map.owner(assignment).map(|it| it.log),
            request.host.access(first) == Access::Open,
            lost.iter().any(|it| it.contains(first)),
        ));
        match runs.last_mut() {
            Some(run) if state == last_state => run.last = last,
            _ => runs.push(SlotRange { first, last }),
        }
        last_state = state;
    }
    Ok(runs)
}

/// Begins the reply, up to its changes.
fn reply_with_cursors(
    reply: &mut Reply,
    runs: &[SlotRange],
    after: Option<Position>,
    complete_ms: u64,
) {
    reply.array(3);
    reply.array(runs.len());
    (runs.iter()).for_each(|&slots| reply.bulk(Cursor { slots, after }.to_string()));
    reply.integer(complete_ms);
}

fn parse_slots(bounds: Args) -> Outcome<SlotRange> {
    let slot = |it| Slot::try_from(u16::try_from(integer(it).ok()?).ok()?).ok();
    match *bounds {
        [] => Ok(SlotRange::ALL),
        [first, last] => (slot(first).zip(slot(last)))
            .map(|(first, last)| SlotRange { first, last })
            .filter(|it| it.first <= it.last)
            .ok_or(error("ERR Invalid or out of range slot")),
        _ => Err(SYNTAX),
    }
}

/// The count, and the timeout if it is to block.
fn parse_options(args: Args, wall_ms: u64) -> Outcome<(usize, Option<Option<Duration>>)> {
    let (mut count, mut timeout) = (COUNT_DEFAULT, None);
    for option in args.chunks(2) {
        match (Keyword::new(option[0]).as_str(), option) {
            ("count", [_, it]) => match integer(it)? {
                ..1 => return Err(error("ERR COUNT must be > 0")),
                given => count = given as usize,
            },
            ("block", [_, ms]) => timeout = Some(timeout_in_ms(wall_ms, ms)?),
            _ => return Err(SYNTAX),
        }
    }
    Ok((count, timeout))
}
