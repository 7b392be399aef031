//! Fetching ahead during a recovery.
//!
//! A request that meets a key which is not back yet is held until that key has been fetched. If the
//! requests behind it then met their own keys one by one, a pipeline would take a round trip to a
//! backup for each. So they are *rehearsed*: run without effect, only to learn what they will wait
//! for.

use crate::arguments::{Args, Keyword};
use crate::families::once::PREFIX_ARGS;
use crate::host::Access;
use crate::outcome::{Outcome, Stop};
use crate::receipts;
use crate::request::Request;
use crate::table::{Command, Run};

/// About a millisecond's rehearsing. It goes on when the held request is next tried.
pub const REHEARSAL_WORK: usize = 1 << 20;

/// Starts fetching the keys for which this request would be held. Its reply is dropped.
pub fn rehearse<'a>(request: &mut Request<'a>, mut args: Args<'a>) {
    let mut client = None;
    if args.len() > PREFIX_ARGS && Keyword::new(args[0]).as_str() == "once" {
        (client, args) = (Some(args[1]), &args[PREFIX_ARGS..]);
    }
    let Some(command) = args.first().and_then(|_| Command::find(args).ok()) else {
        return;
    };
    let Ok(Some(slot)) = command.slot(args) else {
        return;
    };
    if !matches!(request.host.access(slot), Access::Restoring { .. }) {
        return;
    }
    let reply_bytes = request.reply.written().len();
    // The body always fails, so nothing that it has written is appended.
    let _: Outcome = request.on_slot_uncounted(Some(slot), |call| {
        let needs_keys = match command.run {
            Run::Keys(run) => matches!(call.run(run, args), Err(Stop::Held(..))),
            _ => true,
        };
        // A command stops at the first key that it lacks, but will probably read all that it names.
        for key in command.keys.of(args).filter(|_| needs_keys) {
            call.keys.foresee(key)?;
        }
        client.map_or(Ok(()), |client| receipts::foresee(&mut call.keys, client))?;
        Err(Stop::Unfinished)
    });
    request.reply.rewind(reply_bytes);
}
