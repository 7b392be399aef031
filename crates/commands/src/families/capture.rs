//! `CAPTURE`, with which `scatterback snapshot` reads a slot as it was at one instant, and what has changed since.
//! Its key only names the slot.

use super::scans::Scan;
use crate::arguments::Keyword;
use crate::host::Access;
use crate::outcome::{Cause, Outcome, SYNTAX, Stop, error, refused};
use crate::request::Request;
use crate::view::LOOKUP_WORK;
use scatterback_log::CaptureStep;
use scatterback_protocol::message::encode;
use scatterback_protocol::trail::{Changes, CopiedAt};
use scatterback_protocol::{AssignmentId, FeatureLevel, LogId, Seq, Slot, SlotRange};

/// A step looks at several entries even if it returns none.
const STEP_WORK: usize = 64 * LOOKUP_WORK;
const TOO_MANY: Stop = refused("TRYAGAIN too many slots are being captured");

pub fn capture(request: &mut Request) -> Outcome {
    let is = |word, name| Keyword::new(word).as_str() == name;
    let slot = Slot::of(request.args[1]);
    request.tally.work += STEP_WORK;
    match request.args[2..] {
        [cursor] => step(request, slot, cursor, false),
        _ if request.shared.feature_level < Some(FeatureLevel::RELEASE_0_4) => {
            request.admit(slot)?;
            Err(refused(
                "NOTRADES no request spans slots at this feature level",
            ))
        }
        [cursor, word] if is(word, "raw") => step(request, slot, cursor, true),
        [b"0", word] if is(word, "feed") => begin_for_feed(request, slot),
        [word, log, after, first, last] if is(word, "changes") => {
            let bound = |it| Slot::try_from(u16::try_from(Scan::cursor(it).ok()?).ok()?).ok();
            let (first, last) = bound(first).zip(bound(last)).ok_or(SYNTAX)?;
            let position = (LogId(Scan::cursor(log)?), Seq(Scan::cursor(after)?));
            changes(request, slot, position, SlotRange { first, last })
        }
        [word, topic, author, note] if is(word, "note") => {
            request.admit(slot)?;
            let name = (topic, Scan::cursor(author)?);
            let notes = (request.host.log()).post_note(name, note, request.clock.wall_ms);
            let notes = notes.ok_or(refused("TRYAGAIN too many snapshots are being taken"))?;
            request.reply.array(notes.len());
            for note in notes {
                request.tally.work += LOOKUP_WORK + note.len();
                request.reply.bulk(note);
            }
            Ok(())
        }
        _ => Err(SYNTAX),
    }
}

/// Cursor 0 begins a capture, and ends one in the reply. The reply also has the bytes that the node keeps for this
/// reader, and some entries in the format of the log. The first of a raw capture ends with a [`CopiedAt`].
fn step(request: &mut Request, slot: Slot, cursor: &[u8], is_raw: bool) -> Outcome {
    let (wall_ms, own, mut copied_at) = (request.clock.wall_ms, own_log(request), None);
    let step = match Scan::cursor(cursor)? {
        0 => {
            // This reply waits until the instant is saved, and only it leads to the later steps.
            request.admit_whole_slot(slot)?;
            let log = request.host.log();
            copied_at = is_raw.then(|| CopiedAt {
                log: own,
                epoch: log.assignment(slot).unwrap_or_default(),
                seq: log.last_seq(),
            });
            let step = log.begin_capture(slot, is_raw, wall_ms);
            step.ok_or(TOO_MANY)?
        }
        cursor => {
            if request.host.log().is_capture_in_doubt(slot, cursor) {
                return Err(request.unless_blocked(Stop::Held(slot, Cause::Locked)));
            }
            let step = request.host.log().continue_capture(slot, cursor, wall_ms);
            step.ok_or(error("NOCAPTURE the capture has been dropped: begin again"))?
        }
    };
    request.reply.array(3 + usize::from(copied_at.is_some()));
    reply_with_step(request, step);
    copied_at.inspect(|it| request.reply.bulk(encode(it)));
    Ok(())
}

/// The first step of a copy that the feed is to follow. The reply ends with the copy's position and its time.
fn begin_for_feed(request: &mut Request, slot: Slot) -> Outcome {
    request.admit(slot)?;
    let (position, time_ms) = super::feed::position_of_copy(request, slot)?;
    let step = (request.host.log()).begin_capture_for_feed(slot, request.clock.wall_ms);
    let step = step.ok_or(TOO_MANY)?;
    request.reply.array(5);
    reply_with_step(request, step);
    request.reply.bulk(position.to_string());
    request.reply.integer(time_ms);
    Ok(())
}

fn reply_with_step(request: &mut Request, step: CaptureStep) {
    request.reply.bulk(step.next.unwrap_or(0).to_string());
    request.reply.integer(step.preserved_bytes);
    request.reply.bulk(step.entries);
}

/// Replies with [`Changes`]. If this node has another log, they only name that.
fn changes(
    request: &mut Request,
    slot: Slot,
    (wanted, after): (LogId, Seq),
    slots: SlotRange,
) -> Outcome {
    request.admit(slot)?;
    request.show_whole_log(slot)?;
    let (log, mut changes) = (own_log(request), Changes::default());
    if log == wanted {
        changes = (request.host.log()).read_trail(slots, after, request.clock.wall_ms);
        if changes.through == request.host.log().last_seq() {
            changes.served = served(request, slots);
        }
    }
    request.tally.work += changes.entries.len();
    let losses = request.host.log().losses().since(0).into();
    request.reply.bulk(encode(&Changes {
        log,
        losses,
        ..changes
    }));
    Ok(())
}

fn served(request: &mut Request, slots: SlotRange) -> Vec<(SlotRange, AssignmentId)> {
    let mut runs = Vec::<(SlotRange, AssignmentId)>::new();
    let log = request.host.log();
    let adopted = Vec::from_iter(
        slots
            .iter()
            .filter_map(|it| Some((it, log.assignment(it)?))),
    );
    for (slot, epoch) in adopted {
        if !matches!(
            request.host.access(slot),
            Access::Open | Access::Restoring { .. }
        ) {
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
