//! Fetching ahead during a recovery.
//!
//! A request that meets a key which is not back yet is held until that key has been fetched. If the
//! requests behind it then met their own keys one by one, a pipeline would take a round trip to a
//! backup for each. So each gets a *dry run*, which has no effect and only shows what it will wait
//! for.

use crate::arguments::{Args, Keyword};
use crate::families::once::PREFIX_ARGS;
use crate::host::Access;
use crate::outcome::{Outcome, Stop};
use crate::receipts;
use crate::request::Request;
use crate::table::Command;
use scatterback_protocol::takeover::Fetch;
use std::collections::BTreeSet;
use std::ops::Range;

/// About a millisecond of dry runs. They go on when the held request is next tried.
pub const DRY_RUN_WORK: usize = 1 << 20;

/// Which of a connection's requests need a dry run. They go by their offsets in its stream.
///
/// A request on a large collection learns of one page after another, and so needs several passes.
/// Each pass leaves out the requests that had all their keys in an earlier one.
#[derive(Default)]
pub struct DryRuns {
    /// How far the present pass has come, and how far any has.
    passed: usize,
    seen: usize,
    /// The requests that lacked a key in their last dry run.
    lacking: BTreeSet<usize>,
}

/// What a dry run has found.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Finding {
    LacksKeys,
    HasKeys,
}

impl DryRuns {
    /// Begins another pass with the front request.
    pub fn begin_again(&mut self, front: usize) {
        self.lacking = self.lacking.split_off(&front);
        self.lacking.insert(front);
        self.passed = front;
    }

    pub fn next(&self, front: usize) -> usize {
        let from = self.passed.max(front);
        let lacking = self.lacking.range(from..).next();
        lacking.map_or(from.max(self.seen), |&offset| offset)
    }

    pub fn note(&mut self, request: Range<usize>, finding: Finding) {
        (self.passed, self.seen) = (request.end, self.seen.max(request.end));
        if finding == Finding::LacksKeys {
            self.lacking.insert(request.start);
        } else {
            self.lacking.remove(&request.start);
        }
    }
}

/// Starts fetching the keys for which this request would be held. Its reply is dropped.
pub fn dry_run<'a>(request: &mut Request<'a>, args: Args<'a>) -> Finding {
    let work_max = request.tally.work + DRY_RUN_WORK;
    loop {
        request.tally.fetch = None;
        let finding = foresee(request, args, false);
        let gets_further =
            finding == Finding::LacksKeys && request.tally.fetch == Some(Fetch::Ended);
        if !gets_further || request.tally.work >= work_max {
            return finding;
        }
    }
}

/// The same for a request that has just been held, and whose command would only do that work again.
pub fn dry_run_of_held<'a>(request: &mut Request<'a>, args: Args<'a>) -> Finding {
    foresee(request, args, true)
}

fn foresee<'a>(request: &mut Request<'a>, mut args: Args<'a>, has_run: bool) -> Finding {
    let mut client = None;
    if args.len() > PREFIX_ARGS && Keyword::new(args[0]).as_str() == "once" {
        (client, args) = (Some(args[1]), &args[PREFIX_ARGS..]);
    }
    let Some(command) = args.first().and_then(|_| Command::find(args).ok()) else {
        return Finding::HasKeys;
    };
    let Ok(Some(slot)) = command.slot(args) else {
        return Finding::HasKeys;
    };
    match request.host.access(slot) {
        Access::Restoring { .. } => {}
        Access::Wait => return Finding::LacksKeys,
        _ => return Finding::HasKeys,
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
    match lacks_keys {
        true => Finding::LacksKeys,
        false => Finding::HasKeys,
    }
}

#[cfg(test)]
mod tests {
    use super::Finding::*;
    use super::*;

    #[test]
    fn a_pass_leaves_out_the_requests_that_had_all_their_keys() {
        let mut dry_runs = DryRuns::default();
        for (start, finding) in [
            (0, LacksKeys),
            (10, HasKeys),
            (20, LacksKeys),
            (30, HasKeys),
        ] {
            assert_eq!(dry_runs.next(0), start);
            dry_runs.note(start..start + 10, finding);
        }
        dry_runs.begin_again(10);
        for start in [10, 20, 40] {
            assert_eq!(dry_runs.next(10), start);
            dry_runs.note(start..start + 10, HasKeys);
        }
        assert_eq!(dry_runs.next(70), 70);
    }
}
