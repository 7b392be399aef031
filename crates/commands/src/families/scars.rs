//! `IFTORN` and `SCARS`, with which `scatterback torn` and `restore --torn` deal with the keys that an accepted
//! loss has left refused (rule: scars-refuse-what-is-lost).

use crate::arguments::Keyword;
use crate::gate;
use crate::outcome::{Cause, Outcome, SYNTAX, Stop, refused};
use crate::request::Request;
use crate::trades::may_get_scar;
use crate::view::{LOOKUP_WORK, check_work};
use scatterback_datatypes::Call;
use scatterback_datatypes::scan::Scan;
use scatterback_keyspace::check::Checked;
use scatterback_keyspace::scars::{Ending, Fate, Remedy, is_refused, is_suspect};
use scatterback_log::{Gap, Log, Write};
use scatterback_protocol::Slot;

/// One step takes about half a millisecond.
const STEP_WORK: usize = 2 << 20;

/// For scans and counts, which would pass over the keys that only a lost segment had.
pub fn require_none(log: &Log, slot: Slot) -> Outcome {
    match log.scars(slot) {
        None => Ok(()),
        Some(_) => Err(Stop::Refused(
            format!("TORN nothing says which keys slot {slot} has, since a loss was accepted: see `scatterback torn`").into(),
        )),
    }
}

/// So a transaction that begins with this changes only a key that is refused.
pub fn iftorn(call: &mut Call) -> Outcome {
    if !is_refused(&mut call.keys, call.args[1])? {
        return Err(refused("NOTTORN the key is served"));
    }
    call.reply.ok();
    Ok(())
}

/// Its key only names the slot.
pub fn scars(request: &mut Request) -> Outcome {
    let (slot, [action, word]) = (
        Slot::of(request.args[1]),
        [2, 3].map(|at| Keyword::new(request.args[at])),
    );
    match (action.as_str(), word.as_str()) {
        ("scan", _) => {
            let cursor = u32::try_from(Scan::cursor(request.args[3])?).map_err(|_| SYNTAX)?;
            scan(request, slot, cursor)
        }
        ("end", "serve-older") => end(request, slot, Remedy::ServeOlder),
        ("end", "delete") => end(request, slot, Remedy::Delete),
        _ => Err(SYNTAX),
    }
}

/// The slot must know all of its refused keys.
fn admit(request: &mut Request, slot: Slot) -> Outcome {
    request.admit_replayed(slot)?;
    request.confirm(Some(slot))?;
    match may_get_scar(request.host.log(), slot) {
        true => Err(Stop::Held(slot, Cause::NotReady)),
        false => Ok(()),
    }
}

/// Replies with the next cursor, the number of the slot's scars, and some keys. `IFTORN` fails for all others.
fn scan(request: &mut Request, slot: Slot, cursor: u32) -> Outcome {
    admit(request, slot)?;
    let log = &*request.host.log();
    let (mut next, mut work, mut keys) = (Some(cursor), 0, Vec::new());
    let has_had_loss = log.losses().counts() != (0, 0) || log.last_seq().era() > 0;
    while let Some(from) = next.take_if(|_| work < STEP_WORK).filter(|_| has_had_loss) {
        next = log.scan_visible(slot, from, 64, |entry| {
            work += LOOKUP_WORK + entry.as_ref().map_or(0, check_work);
            keys.extend(entry.filter(|it| is_suspect(it, log)).map(|it| it.key));
        });
    }
    request.reply.array(3);
    request.reply.bulk(next.unwrap_or(0).to_string());
    (request.reply).integer(log.scars(slot).map_or(0, |it| it.keys().len()));
    request.reply.array(keys.len());
    keys.into_iter().for_each(|it| request.reply.bulk(it));
    request.tally.work += work;
    request.tally.shown = request.tally.shown.max(log.last_seq());
    Ok(())
}

/// Takes one step. Replies with whether that was the last, how many keys it has had served, and those that it has
/// deleted.
fn end(request: &mut Request, slot: Slot, remedy: Remedy) -> Outcome {
    admit(request, slot)?;
    gate::enter(true, request.host)?.ok_or(Stop::Held(slot, Cause::Backlog))?;
    let (log, shared, wall_ms) = (
        request.host.log(),
        &mut *request.shared,
        request.clock.wall_ms,
    );
    if log
        .gap(slot)
        .is_some_and(|it| !matches!(it, Gap::Ending(_)))
    {
        return Err(Stop::Held(slot, Cause::NotReady));
    }
    let begun = shared.endings.remove(&slot);
    let begun = begun.filter(|it| it.resume(log, remedy, wall_ms));
    let mut ending = begun.unwrap_or_else(|| Ending::new(log, slot, remedy, wall_ms));
    let (mut work_left, mut served, mut deleted) = (STEP_WORK, 0, Vec::new());
    let progress = ending.advance(log, &mut work_left, |fate, key| {
        shared.watches.note(&[Write::tombstone(key)]);
        match fate {
            Fate::Served => served += 1,
            Fate::Deleted => deleted.push(key.to_vec()),
        }
    });
    if progress != Checked::All {
        shared.endings.insert(slot, ending);
    }
    if progress == Checked::Waiting && served == 0 && deleted.is_empty() {
        return Err(Stop::Held(slot, Cause::NotReady));
    }
    request.reply.array(3);
    request.reply.integer(i64::from(progress == Checked::All));
    request.reply.integer(served);
    request.reply.array(deleted.len());
    deleted.into_iter().for_each(|it| request.reply.bulk(it));
    request.tally.work += STEP_WORK - work_left;
    request.tally.shown = request.tally.shown.max(log.last_seq());
    Ok(())
}
