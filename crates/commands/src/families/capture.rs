//! `CAPTURE`, with which `scatterback snapshot` reads a slot as it was at one instant, and what has changed since.
//! Its key only names the slot.

use crate::arguments::Keyword;
use crate::host::Access;
use crate::outcome::{Outcome, SYNTAX, error, refused};
use crate::request::Request;
use crate::trades::trade_of_verdict;
use crate::view::LOOKUP_WORK;
use scatterback_datatypes::scan::Scan;
use scatterback_protocol::message::encode;
use scatterback_protocol::trail::{Changes, CopiedAt, Still};
use scatterback_protocol::{AssignmentId, LogId, Seq, Slot, SlotRange};
use std::time::Duration;

/// A step looks at several entries even if it returns none.
const STEP_WORK: usize = 64 * LOOKUP_WORK;

pub fn capture(request: &mut Request) -> Outcome {
    let is = |word, name| Keyword::new(word).as_str() == name;
    let slot = Slot::of(request.args[1]);
    request.tally.work += STEP_WORK;
    match request.args[2..] {
        [cursor, word] if is(word, "raw") => step(request, slot, cursor),
        [word, log, after, first, last] if is(word, "follow") => {
            let bound = |it| Slot::try_from(u16::try_from(Scan::cursor(it).ok()?).ok()?).ok();
            let (first, last) = bound(first).zip(bound(last)).ok_or(SYNTAX)?;
            let position = (LogId(Scan::cursor(log)?), Seq(Scan::cursor(after)?));
            let slots = SlotRange { first, last };
            request.shared.snapshots.followed_at = Some(request.clock.now);
            changes(request, slot, position, slots)
        }
        [word, ms] if is(word, "still") => still(request, Duration::from_millis(Scan::cursor(ms)?)),
        [word, author, note] if is(word, "note") => {
            exchange_notes(request, slot, Scan::cursor(author)?, note)
        }
        _ => Err(SYNTAX),
    }
}

/// Cursor 0 begins a capture, and ends one in the reply. The reply also has the bytes that the node keeps for this
/// reader, and some entries in the format of the log. The first ends with a [`CopiedAt`].
fn step(request: &mut Request, slot: Slot, cursor: &[u8]) -> Outcome {
    let (wall_ms, own, mut copied_at) = (request.clock.wall_ms, own_log(request), None);
    let step = match Scan::cursor(cursor)? {
        0 => {
            // An instant settles the slot's promises.
            request.admit_replayed(slot)?;
            request.confirm(Some(slot))?;
            let log = request.host.log();
            let begun = log.begin_capture(slot, wall_ms);
            let (step, seq) = begun.ok_or(refused("TRYAGAIN too many slots are being captured"))?;
            copied_at = Some(CopiedAt {
                log: own,
                epoch: log.assignment(slot).unwrap_or_default(),
                seq,
            });
            // This reply waits until that state is saved, and only it leads to the later steps.
            request.tally.shown = request.tally.shown.max(seq);
            step
        }
        cursor => {
            let step = request.host.log().continue_capture(slot, cursor, wall_ms);
            step.ok_or(error("NOCAPTURE the capture has been dropped: begin again"))?
        }
    };
    request.reply.array(3 + usize::from(copied_at.is_some()));
    request.reply.bulk(step.next.unwrap_or(0).to_string());
    request.reply.integer(step.preserved_bytes);
    request.reply.bulk(step.entries);
    copied_at.inspect(|it| request.reply.bulk(encode(it)));
    Ok(())
}

/// Replies with [`Changes`]. If this node has another log, they only name that.
fn changes(
    request: &mut Request,
    slot: Slot,
    (wanted, after): (LogId, Seq),
    slots: SlotRange,
) -> Outcome {
    request.admit(slot)?;
    request.confirm(Some(slot))?;
    let (log, mut changes) = (own_log(request), Changes::default());
    if log == wanted {
        changes = (request.host.log()).read_trail(slots, after, request.clock.wall_ms);
        if changes.through == request.host.log().saved_up_to() {
            let is_served = |it: Access| matches!(it, Access::Open | Access::Restoring { .. });
            changes.served = served(request, slots, is_served);
        }
    }
    request.tally.work += changes.entries.len();
    let losses = request.host.log().losses().since(0).into();
    request.reply.bulk(encode(&Changes {
        log,
        losses,
        wounds: request.host.log().losses().wounds().into(),
        calendar: request.host.calendar(),
        ..changes
    }));
    Ok(())
}

/// Replies with a [`Still`], and tries to keep that true for so long. Zero ends an earlier hold. It speaks for this
/// node, whoever owns the key.
fn still(request: &mut Request, hold: Duration) -> Outcome {
    let now = request.clock.now;
    let served = served(request, SlotRange::ALL, |it| it == Access::Open);
    request.confirm(served.first().map(|it| it.0.first))?;
    request
        .shared
        .snapshots
        .hold
        .set(now, hold, request.host.log());
    let (own, log) = (own_log(request), &*request.host.log());
    let saved = log
        .verdicts()
        .filter(|(slot, key)| !log.is_unsaved(*slot, key));
    let still = Still {
        log: own,
        saved: log.saved_up_to(),
        changed: log.last_saved_change(),
        served,
        verdicts: saved.filter_map(|(_, key)| trade_of_verdict(key)).collect(),
    };
    request.tally.work += 8 * STEP_WORK + still.verdicts.len() * LOOKUP_WORK;
    request.reply.bulk(encode(&still));
    Ok(())
}

/// Replies with the notes of all parts. They can meet at a slot's owner even while the slot is unavailable.
fn exchange_notes(request: &mut Request, slot: Slot, author: u64, note: &[u8]) -> Outcome {
    if !matches!(request.host.access(slot), Access::Unavailable(_)) {
        request.admit(slot)?;
    }
    let board = &mut request.shared.snapshots.board;
    if !board.post(request.clock.now, author, note) {
        return Err(refused("TRYAGAIN snapshots have left too many notes"));
    }
    request.reply.array(board.notes().count());
    for note in board.notes() {
        request.tally.work += LOOKUP_WORK + note.len();
        request.reply.bulk(note);
    }
    Ok(())
}

fn served(
    request: &mut Request,
    slots: SlotRange,
    counts: impl Fn(Access) -> bool,
) -> Vec<(SlotRange, AssignmentId)> {
    let mut runs = Vec::<(SlotRange, AssignmentId)>::new();
    let log = request.host.log();
    let adopted = Vec::from_iter(
        slots
            .iter()
            .filter_map(|it| Some((it, log.assignment(it)?))),
    );
    for (slot, epoch) in adopted {
        if !counts(request.host.access(slot)) {
            continue;
        }
        match runs.last_mut() {
            Some((run, its)) if *its == epoch && run.last.index() + 1 == slot.index() => {
                run.last = slot
            }
            _ => runs.push((
                SlotRange {
                    first: slot,
                    last: slot,
                },
                epoch,
            )),
        }
    }
    runs
}

fn own_log(request: &Request) -> LogId {
    request.host.myself().map(|it| it.log).unwrap_or_default()
}
