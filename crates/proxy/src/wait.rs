//! One write's wait for those that clients have left behind, and that could replace it.

use crate::hang_up::GIVEN_UP_AFTER;
use crate::left_behind::{Scope, Scopes, Stage};
use crate::output::Place;
use crate::pipeline::Pipeline;
use crate::stats::Counter;
use scatterback_client::Error;
use std::cell::Cell;
use std::time::Duration;
use tokio::time::{Instant, sleep_until};

/// A client that has hung up itself waits for so many others only for [`CROWD_WAIT`]. Or a crowd of clients
/// that each write and hang up would go one at a time, and hold up the key for ever longer.
pub const CHAIN_MAX: usize = 4;
const CROWD_WAIT: Duration = Duration::from_millis(500);
/// A write that has used up its time is refused if what it waits for has stood still for so long.
const STALL_MAX: Duration = Duration::from_secs(1);

pub struct Wait {
    pub place: Place,
    pub scopes: Scopes,
    /// It waits for the departures before this number.
    pub before: u64,
    pub arrived: Instant,
    pub runs_alone: bool,
}

pub enum End {
    /// Nothing can replace it any more, or its client will get no reply.
    Free,
    /// It runs, since its client may have closed and would miss a refusal. But older writes may replace
    /// it, so it is not acknowledged.
    Overtakes,
    OutOfTime,
}

/// Tells a client that only waits for its turn from one that a fault holds up.
pub struct Progress {
    /// How many of its writes wait for clients that are not held up.
    waits: Cell<usize>,
    /// How many wait for any client.
    all_waits: Counter,
    /// When it hung up, or when the last such wait ended.
    at: Cell<Instant>,
}

/// What one wait has told its own client's [`Progress`] and output.
struct Told<'p> {
    pipeline: &'p Pipeline,
    place: Place,
    is_moving: bool,
    is_excused: bool,
}

pub fn out_of_time() -> Error {
    Error::NoEffect("it waited for the writes of a client that has hung up".into())
}

/// Whether so many are ahead of a write that it need not wait for long. A wait for input that has not been
/// taken may be long without any fault. For that, and for a write that `is_patient`, it is so only if the
/// proxy is running out of connections or memory.
pub fn is_behind_crowd(
    pipeline: &Pipeline,
    scopes: &[Scope],
    before: u64,
    is_patient: bool,
) -> bool {
    let (all, untaken) = (&pipeline.cluster.left_behind, [Stage::Unread, Stage::Read]);
    all.has_rivals(CHAIN_MAX, &Stage::ALL, scopes, before)
        && (pipeline.output.client().is_one_of_too_many()
            || !is_patient && !all.has_rivals(1, &untaken, scopes, before))
}

/// Whether a client that has hung up waits out an outage while other writes wait for it, only because it
/// might write any key. It cannot be overtaken, so it has to be stopped, unless it would not learn of that.
pub fn spreads_outage(pipeline: &Pipeline) -> bool {
    let held_up = pipeline.cluster.held_up.borrow();
    // The fault may also be holding up a client that it waits for, or a request that it shares.
    let is_in_outage = held_up.contains_key(&Some(pipeline.output.client().id))
        || held_up.contains_key(&None)
        || pipeline.progress.all_waits.get() > 0 && !held_up.is_empty();
    is_in_outage
        && Progress::stall_of(pipeline) >= GIVEN_UP_AFTER
        && pipeline.departure().is_some_and(|it| it.holds_up_all())
        && pipeline.output.is_awaited()
        && !pipeline.output.has_declined_replies()
}

/// Whether a client that has hung up keeps a write waiting by not reading its replies. It could do so for
/// ever, and it cannot be overtaken, so it has to be stopped.
pub fn blocks_by_not_reading(pipeline: &Pipeline) -> bool {
    pipeline.output.is_left_unread()
        && Progress::stall_of(pipeline) >= STALL_MAX
        && pipeline.departure().is_some_and(|it| it.holds_up_any())
}

impl Wait {
    /// A list that has ended stays so, since writes only move on to later stages.
    pub async fn run(&self, pipeline: &Pipeline) -> End {
        let _waiting = pipeline.progress.all_waits.raise();
        let mut told = Told {
            pipeline,
            place: self.place,
            is_moving: false,
            is_excused: false,
        };
        let end = self.go_through_lists(pipeline, &mut told).await;
        if told.is_moving {
            pipeline.progress.renew();
        }
        if told.is_excused {
            pipeline.output.restart_silence(self.place);
        }
        told.set(false, false);
        end
    }

    async fn go_through_lists(&self, pipeline: &Pipeline, told: &mut Told<'_>) -> End {
        let all = &pipeline.cluster.left_behind;
        let (mut is_behind_input, mut crowded_since) = (false, None);
        let mut next_look = Instant::now();
        let lists = Stage::ALL.into_iter().flat_map(|stage| {
            let lists = self.scopes.iter().flat_map(move |it| it.rivals(stage));
            lists.map(move |list| (stage, list))
        });
        for (stage, list) in lists {
            while let Some(first) = all.first(list, self.before) {
                let (stall, is_first_excused) =
                    first.upgrade().map_or_else(Default::default, |it| {
                        (Progress::stall_of(&it), it.output.is_excused())
                    });
                // Such a wait can be long in a healthy cluster, so a loader that then hangs up may only
                // have ended its input. In an outage, it counts like any other.
                is_behind_input |= stage == Stage::Read || is_first_excused;
                let is_moving = stall < GIVEN_UP_AFTER;
                told.set(
                    is_moving,
                    is_moving && (is_behind_input || stage == Stage::Unread),
                );
                if stall >= STALL_MAX && self.arrived.elapsed() >= pipeline.cluster.timeout {
                    return End::OutOfTime;
                }
                let now = Instant::now();
                if now >= next_look {
                    next_look = now + GIVEN_UP_AFTER;
                    let is_patient = self.runs_alone || is_first_excused;
                    let is_crowded = pipeline.has_closed.is_set()
                        && is_behind_crowd(pipeline, &self.scopes, self.before, is_patient);
                    crowded_since = crowded_since.or(Some(now)).filter(|_| is_crowded);
                    let has_waited = crowded_since.is_some_and(|it| now >= it + CROWD_WAIT)
                        && pipeline.has_client_left.is_set();
                    // An eviction would drop its writes.
                    if has_waited || is_crowded && pipeline.output.client().is_eviction_near() {
                        return End::Overtakes;
                    }
                }
                let ended = all.end_of(list, self.before);
                tokio::select! {
                    biased;
                    () = pipeline.is_client_gone.wait() => return End::Free,
                    () = ended.wait() => {}
                    () = sleep_until(next_look) => {}
                }
            }
        }
        End::Free
    }
}

impl Progress {
    pub fn new() -> Progress {
        Progress {
            waits: Cell::new(0),
            all_waits: Counter::default(),
            at: Cell::new(Instant::now()),
        }
    }

    pub fn renew(&self) {
        self.at.set(Instant::now());
    }

    /// For how long a client that has hung up has got no further.
    fn stall_of(pipeline: &Pipeline) -> Duration {
        match pipeline.progress.waits.get() {
            0 => (pipeline.progress.at.get().elapsed()).min(pipeline.output.since_progress()),
            _ => Duration::ZERO,
        }
    }
}

impl Told<'_> {
    fn set(&mut self, is_moving: bool, is_excused: bool) {
        let waits = &self.pipeline.progress.waits;
        waits.update(|it| it + usize::from(is_moving) - usize::from(self.is_moving));
        if is_excused != self.is_excused {
            self.pipeline.output.excuse(self.place, is_excused);
        }
        if self.is_excused && !is_excused && is_moving {
            self.pipeline.output.restart_silence(self.place);
        }
        (self.is_moving, self.is_excused) = (is_moving, is_excused);
    }
}
