//! The steps by which a request's writes meet the rule, from its stamp to the dates in its record.

use super::dating::{self, Place};
use super::{Timed, Verdict};
use crate::outcome::{Cause, Outcome, Stop, refused};
use crate::request::Request;
use crate::view::Effects;
use scatterback_log::{Write, dates};
use scatterback_probes::Mutant;
use scatterback_protocol::stamp::{LATE, Stamp};
use scatterback_protocol::{Seq, Slot, Time};
use scatterback_spec::Role;
use std::time::Duration;

/// The error for a late write. Every rival is from before `now`, which is on the clock of its stamp.
pub fn late(now: Time) -> String {
    let why = "another client has written this key since this one gave up waiting";
    format!("{LATE} {} {why}", now.0)
}

/// A stamp that comes with the request takes the place of the node's own.
#[inline]
pub fn adopt(request: &mut Request, stamp: Stamp) -> Outcome {
    // It can move this node's clock for dates.
    if request.session.role < Some(Role::ReadWrite) {
        return Err(refused(
            "NOPERM only a user who may write can date a request",
        ));
    }
    let now = request.clock.now;
    let arrived = request.session.front.began.unwrap_or(now);
    let stamp = (request.shared.written.clocks).adopt(stamp, arrived, now);
    (request.standing.stamp, request.standing.is_forwarded) = (stamp, true);
    Ok(())
}

/// The request's stamp on this node's clock.
#[inline]
pub fn timed(request: &mut Request) -> Timed {
    let (standing, now) = (&request.standing, request.clock.now);
    let clocks = &request.shared.written.clocks;
    if standing.is_forwarded {
        let arrived = request.session.front.began.unwrap_or(now);
        return clocks.time(standing.stamp, 0, arrived, now);
    }
    Timed {
        is_hasty: standing.is_hasty,
        ..clocks.time_own(standing.stamp, &mut request.session.last_date, now)
    }
}

/// Another door is told that its write is late. For a direct client, this node looks whether that is still there.
pub fn stop_as_late(request: &Request, slot: Slot) -> Stop {
    let (stamp, clocks) = (&request.standing.stamp, &request.shared.written.clocks);
    match request.standing.is_forwarded {
        true => Stop::Refused(late(clocks.reading_for(stamp, request.clock.now)).into()),
        false => Stop::Held(slot, Cause::Late),
    }
}

/// Stops a request that has just run on a view, if it is late.
#[inline]
pub fn judge(request: &mut Request, timed: &Timed, slot: Slot) -> Outcome {
    let (written, now) = (&request.shared.written, request.clock.now);
    if request.standing.is_forwarded
        && written.may_follow_hidden_pause(request.host.confirmed_at())
        && !Mutant::StampOutlivesPause.is_on()
        && !request.session.freshness.confirm_beforehand(request.host)
    {
        return Err(Stop::Held(slot, Cause::Unconfirmed));
    }
    let verdict = match written.refused_at(&timed.stamp) {
        Some(since) if since > timed.since => {
            written.judge(&Timed { since, ..*timed }, (slot, now), request.host)
        }
        _ => written.judge(timed, (slot, now), request.host),
    };
    request.tally.work += written.take_work();
    match verdict {
        Verdict::InTime => return Ok(()),
        // An heir that cannot measure its margin yet would take any date for a rival's.
        Verdict::Late
            if request.standing.is_forwarded
                && dates::error(request.host.log()) == Duration::MAX =>
        {
            return Err(refused("TRYAGAIN this node has yet to learn the time"));
        }
        Verdict::Late => {}
        Verdict::Unsettled(keys) => {
            let keys = Vec::from_iter(keys.iter().map(Vec::as_slice));
            // A client that is still there needs no dates, and so no segment that is lost.
            if request.fetch(slot, &keys).is_ok() {
                return Err(Stop::Held(slot, Cause::NotReady));
            }
        }
    }
    request.shared.written.keep_for_repeat(&timed.stamp, now);
    // Its client may well have left, and the rival may yet be lost with this master.
    if timed.deadline <= now && !Mutant::LateBeforeSaved.is_on() {
        request.tally.shown = request.host.log().last_seq();
    }
    Err(stop_as_late(request, slot))
}

/// Gives a record its dates, and adds its traces. If there `is_no_record`, those are appended alone, and their number
/// is returned.
#[inline]
pub fn date<'a>(
    request: &mut Request<'a>,
    timed: &Timed,
    (slot, final_above): (Slot, Option<Seq>),
    effects: &mut Effects<'a>,
    is_no_record: bool,
) -> Outcome<Option<Seq>> {
    let Some(date) = timed.steady_date(request.clock.now) else {
        return Ok(None);
    };
    let place = Place {
        slot,
        final_above,
        inherited_until: request.host.inherited_until(),
    };
    let (written, log) = (&mut request.shared.written, request.host.log());
    dating::note_inherited(written, place, log, request.clock.now);
    dating::date(&mut effects.writes, &written.named, date);
    dating::carry(&mut effects.writes, written, timed, place, log);
    if !written.named.counted().any(|it| it.needs_trace()) {
        return Ok(None);
    }
    let bytes: usize = effects.writes.iter().map(Write::encoded_bytes).sum();
    let room = (log.record_bytes_max().saturating_sub(bytes) / 2).min(log.part_bytes());
    let traces = dating::traces(&written.named, (date, timed), (place, room), request.host)?;
    if is_no_record {
        return dating::append_traces(&traces, slot, request.host);
    }
    let keep = |key: &[u8]| &*request.arena.alloc_slice_copy(key);
    (effects.writes).extend(traces.iter().map(|it| dating::trace(keep(&it.0), it.1)));
    Ok(None)
}
