//! A flush goes by the rule key by key. For the keys that are absent, it raises the date watermark.
//!
//! A proxy whose client is still there repeats a flush that has left keys. The flush is complete once each key has
//! been deleted or absent in some pass. So only those count that every pass has left, and they are kept for the next.
//! If a request may have moved something out of one of those, the next pass counts every key that it leaves.

use super::{Class, FLUSHES_MAX, KEPT_MAX, Named, Timed, Verdict, admission};
use crate::departed::Wanted;
use crate::host::Writes;
use crate::outcome::{Cause, Outcome, Stop};
use crate::request::Request;
use scatterback_log::Dates;
use scatterback_probes::Mutant;
use scatterback_protocol::stamp::{GRACE, Watermark};
use scatterback_protocol::{Slot, Time};
use scatterback_resp::slot::SlotRange;
use std::collections::VecDeque;
use std::time::Duration;

/// A flush whose last pass has begun so long ago is forgotten.
const REMEMBERED_FOR: Duration = Duration::from_secs(60);

/// What the passes of some recent flushes have left, the latest last. To forget one costs only another pass.
#[derive(Default)]
pub(super) struct Leftovers(VecDeque<Left>);

/// A flush's writer and date, and its slots.
type Flush = (u64, Time, Option<SlotRange>);

struct Left {
    flush: Flush,
    keys: foldhash::HashSet<u64>,
    /// A pass has ended, and has left no others.
    is_whole: bool,
    has_overflowed: bool,
    /// Since the last pass began, what these keys held may have got into another.
    has_leaked: bool,
    began: Time,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    Deleted,
    /// It may hold something from before the flush.
    Left,
    /// It has been written anew since an earlier pass.
    New,
}

impl Leftovers {
    fn of(&mut self, flush: Flush) -> Option<&mut Left> {
        self.0.iter_mut().rfind(|it| it.flush == flush)
    }

    /// A request has taken effect. A trade's share names only some of its keys.
    #[inline]
    pub(super) fn note_request(&mut self, named: &Named, is_share: bool, now: Time) {
        if !self.0.is_empty() && (is_share || named.hashes().len() > 1) {
            self.0.retain_mut(|left| {
                left.has_leaked =
                    left.has_leaked || named.hashes().any(|it| left.keys.contains(&it));
                now < left.began + REMEMBERED_FOR
            });
        }
    }

    fn begin_pass(&mut self, flush: Flush, now: Time) {
        if let Some(left) = self.of(flush) {
            left.is_whole &= !std::mem::take(&mut left.has_leaked);
            left.began = now;
        } else {
            self.0.drain(..self.0.len().saturating_sub(FLUSHES_MAX - 1));
            self.0.push_back(Left {
                flush,
                keys: Default::default(),
                is_whole: false,
                has_overflowed: false,
                has_leaked: false,
                began: now,
            });
        }
    }
}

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
        if request.standing.is_forwarded {
            let flush = (timed.stamp.writer, timed.stamp.date, request.scope);
            request.shared.written.leftovers.begin_pass(flush, now);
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

/// For a flush that spares newer keys.
pub fn fate_of(request: &mut Request, timed: &Timed, slot: Slot, key: &[u8]) -> Fate {
    let (written, now, stamp) = (&mut request.shared.written, request.clock.now, &timed.stamp);
    written.begin_request();
    written.named.add(key, Class::Replaces, true);
    // An undated stamp has no deadline of its own.
    let is_late = (stamp.undated.is_none() || now - timed.since >= GRACE)
        && written.judge(timed, (slot, now), request.host) != Verdict::InTime;
    let name = written.named.hashes().next().expect("it has one");
    let left = (written.leftovers).of((stamp.writer, stamp.date, request.scope));
    if !is_late {
        if stamp.is_repeat && left.is_some_and(|it| it.keys.remove(&name)) {
            written.release(stamp.writer, now);
        }
        return Fate::Deleted;
    }
    let Some(left) = left else {
        return Fate::Left;
    };
    if stamp.is_repeat && left.is_whole && !left.has_leaked && !left.keys.contains(&name) {
        return Fate::New;
    }
    left.has_overflowed |= left.keys.len() == KEPT_MAX;
    if !left.has_overflowed {
        left.keys.insert(name);
        written.keep_for_repeat(stamp, now);
    }
    Fate::Left
}

/// It has been through all keys.
pub fn end_pass(request: &mut Request, timed: &Timed, has_left_keys: bool) {
    let flush = (timed.stamp.writer, timed.stamp.date, request.scope);
    let Leftovers(all) = &mut request.shared.written.leftovers;
    all.retain_mut(|it| {
        it.is_whole |= it.flush == flush;
        it.flush != flush || has_left_keys && !it.has_overflowed
    });
}
