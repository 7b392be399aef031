//! A flush goes by the rule key by key. For the keys that are absent, it raises the date watermark.

use super::{Class, Timed, Verdict, admission};
use crate::departed::Wanted;
use crate::host::Writes;
use crate::outcome::{Cause, Outcome, Stop};
use crate::request::Request;
use scatterback_log::Dates;
use scatterback_probes::Mutant;
use scatterback_protocol::stamp::{GRACE, Watermark};
use scatterback_protocol::{Slot, Time};

/// Goes before each of its turns. Returns its stamp if its client may have left, so that it is to spare newer keys.
pub fn admit_step(request: &mut Request) -> Outcome<Option<Timed>> {
    let (timed, now) = (admission::timed(request), request.clock.now);
    let (standing, session) = (&request.standing, &request.session);
    let spares = match standing.is_forwarded {
        true => timed.since != Time::NEVER,
        // A proxy of release 0.5.0 brings a stamp only for a client that has left.
        false => session.has_hung_up && session.fence.is_none() && timed.stamp.undated.is_none(),
    };
    if !session.front.is_flushing() {
        request.await_turn(Wanted::All)?;
        let until = timed.since.max(timed.deadline);
        if !spares
            && !timed.stamp.is_repeat
            && (request.shared.written.has_any_since(until)
                || until < request.host.inherited_until())
        {
            return Err(Stop::Held(Slot::default(), Cause::Late));
        }
        let began = request.session.front.began.unwrap_or(now);
        if let Some(date) = timed
            .steady_date(began)
            .filter(|_| !Mutant::FlushLeavesNoDate.is_on())
            && !request
                .host
                .save_date_watermark(Watermark::of_absent(Dates::of(date, true)))
            && !matches!(request.host.writes(), Writes::Refused(_))
        {
            return Err(Stop::Held(Slot::default(), Cause::Cleaner));
        }
    }
    let mut noted = timed;
    if let Some(proxy) = request.session.fence.as_ref().and_then(|it| it.writer())
        && !request.standing.is_forwarded
    {
        noted.stamp.writer = proxy;
    }
    request.shared.written.note_flush(&noted, now);
    Ok(spares.then_some(timed))
}

/// Whether the flush is to leave this key.
pub fn is_late_for(request: &mut Request, timed: &Timed, slot: Slot, key: &[u8]) -> bool {
    let (written, now) = (&mut request.shared.written, request.clock.now);
    written.begin_request();
    written.named.add(key, Class::Replaces, true);
    // An undated stamp has no deadline of its own.
    (timed.stamp.undated.is_none() || now - timed.since >= GRACE)
        && written.judge(timed, (slot, now), request.host) != Verdict::InTime
}
