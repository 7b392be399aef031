//! Fetching ahead during a recovery.
//!
//! A request that meets a key which is not back yet is held until that key has been fetched. If the
//! requests behind it then met their own keys one by one, a pipeline would take a round trip to a
//! backup for each. So each gets a *dry run*, which has no effect and only shows what it will wait
//! for.
//!
//! A request on a large collection learns of one page after another. So the node keeps a copy of it,
//! a *forerunner*, which gets another dry run each time that a page has come. That also serves a request
//! which was refused instead of held: when a proxy sends it again, all its pages are there.

use crate::arguments::{Args, Keyword};
use crate::families::once::PREFIX_ARGS;
use crate::host::{Access, Host};
use crate::outcome::{Outcome, Stop};
use crate::receipts;
use crate::reply::Reply;
use crate::request::{Request, Standing, Tally};
use crate::session::Session;
use crate::sweeper::Context;
use crate::table::Command;
use crate::users::Role;
use scatterback_protocol::{Slot, Time, checksum};
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

/// About a millisecond of dry runs. They go on in the next turn.
pub const DRY_RUN_WORK: usize = 1 << 20;
/// Only the oldest forerunners go on, so that a backlog is answered from its front and not all at its end.
const ACTIVE_MAX: usize = 256;
const BYTES_MAX: usize = 4 << 20;
/// What a forerunner takes for each argument, besides its bytes.
const ARGUMENT_BYTES: usize = 64;
/// A look-up may be dropped, so a forerunner waits no longer than this before its next dry run.
const WAIT_MAX: Duration = Duration::from_millis(100);
/// Its client may have gone, so it is given up after so many dry runs.
const RUNS_MAX: u32 = 32;

#[derive(Default)]
pub struct Forerunners {
    /// Oldest first.
    queue: VecDeque<Forerunner>,
    /// Of their arguments, since a request that is sent again needs no second forerunner.
    checksums: BTreeSet<u32>,
    bytes: usize,
    /// The last key that any request has lacked.
    lacked: Vec<u8>,
}

struct Forerunner {
    args: Vec<Vec<u8>>,
    role: Option<Role>,
    slot: Slot,
    /// Empty while it waits for the slot itself.
    awaited: Vec<u8>,
    waits_until: Time,
    runs: u32,
}

impl Forerunners {
    pub(crate) fn note_lacked(&mut self, key: &[u8]) {
        key.clone_into(&mut self.lacked);
    }

    fn add(&mut self, args: Args, role: Option<Role>, slot: Slot, now: Time) {
        let (checksum, bytes) = measure(args);
        if self.bytes + bytes <= BYTES_MAX && self.checksums.insert(checksum) {
            self.bytes += bytes;
            self.queue.push_back(Forerunner {
                args: args.iter().map(|it| it.to_vec()).collect(),
                role,
                slot,
                awaited: self.lacked.clone(),
                waits_until: now + WAIT_MAX,
                runs: 1,
            });
        }
    }
}

fn measure(args: Args) -> (u32, usize) {
    args.iter().fold((0, 0), |(sum, bytes), arg| {
        (
            checksum::extend(sum, arg),
            bytes + arg.len() + ARGUMENT_BYTES,
        )
    })
}

/// Gives the forerunners that can get further their next dry runs. Returns whether more of them could.
pub fn advance_forerunners(context: &mut Context) -> bool {
    let (mut place, mut work) = (0, 0);
    while place < context.shared.forerunners.queue.len().min(ACTIVE_MAX) {
        if work >= DRY_RUN_WORK {
            return true;
        }
        let queue = &mut context.shared.forerunners.queue;
        if queue[place].is_due(context.host, context.clock.now) {
            let mut forerunner = queue.remove(place).expect("it is there");
            if !forerunner.run(context, &mut work) {
                continue;
            }
            context.shared.forerunners.queue.insert(place, forerunner);
        }
        place += 1;
    }
    false
}

impl Forerunner {
    fn is_due(&self, host: &mut dyn Host, now: Time) -> bool {
        let final_above = match host.access(self.slot) {
            Access::Restoring { final_above, .. } if !self.awaited.is_empty() => final_above,
            Access::Wait => return now >= self.waits_until,
            _ => return true,
        };
        let (log, key) = (&*host.log(), &self.awaited[..]);
        let settled = log.settled((self.slot, key), log.get(self.slot, key), final_above);
        settled.is_ok() || now >= self.waits_until
    }

    /// Returns whether it goes on.
    fn run(&mut self, context: &mut Context, work: &mut usize) -> bool {
        context.arena.reset();
        let args = Vec::from_iter(self.args.iter().map(Vec::as_slice));
        let mut request = Request {
            args: &[],
            clock: context.clock,
            host: context.host,
            shared: context.shared,
            session: &mut Session {
                role: self.role,
                ..Session::default()
            },
            reply: &mut Reply::default(),
            arena: context.arena,
            is_first_in_line: false,
            standing: Standing::default(),
            scope: None,
            tally: Tally::default(),
        };
        let lacks_keys = foresee(&mut request, &args, false).is_some();
        *work += request.tally.work;
        if context.shared.timer.end_request() {
            *work += DRY_RUN_WORK;
        }
        let forerunners = &mut context.shared.forerunners;
        self.awaited.clone_from(&forerunners.lacked);
        (self.waits_until, self.runs) = (context.clock.now + WAIT_MAX, self.runs + 1);
        let goes_on = lacks_keys && self.runs < RUNS_MAX;
        if !goes_on {
            let (checksum, bytes) = measure(&args);
            forerunners.checksums.remove(&checksum);
            forerunners.bytes -= bytes;
        }
        goes_on
    }
}

/// Starts fetching the keys for which this request would be held. Its reply is dropped.
pub fn dry_run<'a>(request: &mut Request<'a>, args: Args<'a>) {
    start_forerunner(request, args, false)
}

/// The same for a request that has just been held, and whose command would only do that work again.
pub fn dry_run_of_held<'a>(request: &mut Request<'a>, args: Args<'a>) {
    match request.session.no_hold {
        true => start_forerunner(request, args, true),
        false => _ = foresee(request, args, true),
    }
}

fn start_forerunner<'a>(request: &mut Request<'a>, args: Args<'a>, has_run: bool) {
    if let Some(slot) = foresee(request, args, has_run) {
        (request.shared.forerunners).add(args, request.session.role, slot, request.clock.now);
    }
}

/// Returns the request's slot, if it lacks keys.
fn foresee<'a>(request: &mut Request<'a>, mut args: Args<'a>, has_run: bool) -> Option<Slot> {
    let mut client = None;
    if args.len() > PREFIX_ARGS && Keyword::new(args[0]).as_str() == "once" {
        (client, args) = (Some(args[1]), &args[PREFIX_ARGS..]);
    }
    let command = args.first().and_then(|_| Command::find(args).ok())?;
    let slot = command.slot(args).ok()??;
    match request.host.access(slot) {
        Access::Restoring { .. } => {}
        Access::Wait => {
            request.shared.forerunners.lacked.clear();
            return Some(slot);
        }
        _ => return None,
    }
    let (reply_bytes, mut lacks_keys) = (request.reply.written().len(), false);
    // The body always fails, so nothing that it has written is appended.
    let _: Outcome = request.on_slot_uncounted(Some(slot), |call| {
        if command.fits_transaction() {
            lacks_keys = has_run || matches!(call.run(command, args), Err(Stop::Held(..)));
        }
        let needs_keys = lacks_keys || !command.fits_transaction();
        // A command stops at the first key that it lacks, but will probably read all that it names.
        for key in command.keys.of(args).filter(|_| needs_keys) {
            call.keys.foresee(key)?;
        }
        client.map_or(Ok(()), |client| receipts::foresee(&mut call.keys, client))?;
        Err(Stop::Unfinished)
    });
    request.reply.rewind(reply_bytes);
    lacks_keys.then_some(slot)
}
