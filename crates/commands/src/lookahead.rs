//! Fetching ahead during a recovery.
//!
//! A request that meets a key which is not back yet is held until that key has been fetched. If the
//! requests behind it then met their own keys one by one, a pipeline would take a round trip to a
//! backup for each. So each gets a *dry run*, which has no effect and only shows what it will wait
//! for.
//!
//! A request on a large collection learns of one page after another. So the node keeps a copy of it,
//! a *forerunner*, which gets another dry run each time that its page has come. A proxy has the same
//! done for the requests that it must keep back, with `CLIENT FORESEE`.

use crate::arguments::{Args, Keyword};
use crate::families::auth;
use crate::families::once::PREFIX_ARGS;
use crate::host::{Access, Host};
use crate::outcome::{Outcome, Stop};
use crate::receipts;
use crate::reply::Reply;
use crate::request::{Request, Standing, Tally};
use crate::session::Session;
use crate::sweeper::Context;
use scatterback_protocol::takeover::{Fetch, FetchId};
use scatterback_protocol::{Slot, Time, checksum};
use scatterback_spec::Command;
use scatterback_spec::Role;
use std::collections::{BTreeSet, VecDeque};

/// About a millisecond of dry runs. They go on in a later turn.
pub const DRY_RUN_WORK: usize = 1 << 20;
/// Only the oldest forerunners go on, so that a backlog is answered from its front and not all at its end.
const ACTIVE_MAX: usize = 512;
const BYTES_MAX: usize = 4 << 20;
/// What a forerunner takes for each argument, besides its bytes.
const ARGUMENT_BYTES: usize = 64;
/// Its client may have gone, so it is given up after so many dry runs.
const RUNS_MAX: u32 = 32;

#[derive(Default)]
pub struct Forerunners {
    /// Oldest first.
    queue: VecDeque<Forerunner>,
    /// Of their arguments, since a request that is sent again needs no second forerunner.
    checksums: BTreeSet<u32>,
    bytes: usize,
}

struct Forerunner {
    args: Vec<Vec<u8>>,
    role: Option<Role>,
    slot: Slot,
    awaited: Option<FetchId>,
    expires: Time,
    runs: u32,
}

/// Starts fetching the keys for which this request would be held. Its reply is dropped.
pub fn dry_run<'a>(request: &mut Request<'a>, args: Args<'a>) {
    let Some(slot) = run_until_stopped(request, args) else {
        return;
    };
    let awaited = request.tally.fetch.and_then(Fetch::id);
    // The commonest request of all hardly ever needs a second key.
    if awaited.is_some() && args[0].eq_ignore_ascii_case(b"get") {
        return;
    }
    let (all, (checksum, bytes)) = (&mut request.shared.forerunners, measure(args));
    if all.bytes + bytes <= BYTES_MAX && all.checksums.insert(checksum) {
        all.bytes += bytes;
        all.queue.push_back(Forerunner {
            args: args.iter().map(|it| it.to_vec()).collect(),
            role: request.session.role,
            slot,
            awaited,
            expires: request.clock.now + request.host.timing().read_kept(),
            runs: 1,
        });
    }
}

/// The same for a request that has just been held, and whose command would only do that work again.
pub fn dry_run_of_held<'a>(request: &mut Request<'a>, args: Args<'a>) {
    foresee(request, args, true);
}

/// `CLIENT FORESEE`, which answers whether the command's slot may still lack keys.
pub fn announce<'a>(request: &mut Request<'a>, args: Args<'a>) -> Outcome {
    let command = Command::find(args)?;
    auth::permit(request, command)?;
    let slot = command.slot(args)?;
    dry_run(request, args);
    let is_cold = slot.is_some_and(|it| request.host.access(it) != Access::Open);
    request.reply.integer(u64::from(is_cold));
    Ok(())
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
    fn is_due(&self, host: &dyn Host, now: Time) -> bool {
        let is_fetching = self.awaited.is_some_and(|it| host.is_fetching(it));
        now >= self.expires || !is_fetching && host.access(self.slot) != Access::Wait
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
        let lacks_keys = run_until_stopped(&mut request, &args).is_some();
        (self.awaited, self.runs) = (request.tally.fetch.and_then(Fetch::id), self.runs + 1);
        *work += request.tally.work;
        if context.shared.timer.end_request() {
            *work += DRY_RUN_WORK;
        }
        let goes_on = lacks_keys && self.runs < RUNS_MAX && context.clock.now < self.expires;
        if !goes_on {
            let (all, (checksum, bytes)) = (&mut context.shared.forerunners, measure(&args));
            all.checksums.remove(&checksum);
            all.bytes -= bytes;
        }
        goes_on
    }
}

fn measure(args: Args) -> (u32, usize) {
    let add = |(sum, bytes), arg: &&[u8]| (checksum::extend(sum, arg), bytes + arg.len());
    args.iter().fold((0, args.len() * ARGUMENT_BYTES), add)
}

/// Repeats the dry run while the keys that it lacks are settled on the spot.
fn run_until_stopped<'a>(request: &mut Request<'a>, args: Args<'a>) -> Option<Slot> {
    let work_max = request.tally.work + DRY_RUN_WORK;
    loop {
        request.tally.fetch = None;
        let slot = foresee(request, args, false)?;
        if request.tally.fetch != Some(Fetch::Ended) || request.tally.work >= work_max {
            return Some(slot);
        }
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
        Access::Wait => return Some(slot),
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
