//! Finds a node's hottest and largest keys ([why](../../../../journal/culprits.md)). It asks for no turns of its own.
//!
//! | file | concept |
//! |---|---|
//! | `countdown` | which requests are sampled, on any thread |
//! | `hot` | counting their keys |
//! | `largest` | a slow walk through the index |

mod countdown;
mod hot;
mod largest;

pub use countdown::Countdown;
pub use hot::HotKeys;

use crate::arguments::Args;
use crate::outcome::{Outcome, error};
use crate::request::Call;
use crate::shared::Shared;
use largest::Largest;
use scatterback_log::Log;
use scatterback_protocol::culprits::Culprits;
use scatterback_protocol::{FeatureLevel, Time};
use scatterback_spec::Command;
use scatterback_spec::wrappers::{commands, unwrapped};
use std::cell::Cell;
use std::time::Duration;

const WINDOW: Duration = Duration::from_secs(1);
/// Of a longer transaction across slots, only the first commands count.
const COMMANDS_MAX: usize = 16;

#[derive(Default)]
pub struct Survey {
    /// What the coordinator has yet to be told.
    pub news: Cell<Option<Box<Culprits>>>,
    had_any: bool,
    largest: Largest,
    /// When the window began, and how many requests there had been.
    since: (Time, u64),
    /// Until then, there is nothing to do.
    due: Time,
}

/// For a request that stands for so many, or else for a long one.
#[cold]
pub fn note(args: Args, weight: Option<u32>, shared: &mut Shared) {
    let (words, hot) = (unwrapped(args), &mut shared.stats.hot_keys);
    for args in commands(&words).take(COMMANDS_MAX) {
        let Ok(command) = Command::find(args) else {
            continue;
        };
        for (key, count) in hot.countdown.keys_of(command, args, weight.unwrap_or(0)) {
            if weight.is_some() {
                hot.add(key, count);
            }
            if command.writes {
                shared.survey.largest.suspect(key, weight.is_none());
            }
        }
    }
}

#[inline]
pub fn poll(now: Time, log: &Log, shared: &mut Shared) {
    if now >= shared.survey.due {
        go_on(now, log, shared);
    }
}

#[cold]
fn go_on(now: Time, log: &Log, shared: &mut Shared) {
    let (survey, hot) = (&mut shared.survey, &mut shared.stats.hot_keys);
    if now >= survey.since.0 + WINDOW {
        let (began, before) = std::mem::replace(&mut survey.since, (now, shared.census.requests));
        hot.countdown.follow(now);
        let found = Culprits {
            hot_keys: hot.end_window(now - began, shared.census.requests - before),
            large_keys: survey.largest.measure_again(log),
            needs_login: !shared.config.users.is_empty() || shared.users.have_rules(),
        };
        let had_any = std::mem::replace(&mut survey.had_any, !found.is_empty());
        if (had_any || survey.had_any) && shared.feature_level >= Some(FeatureLevel::BACKENDS) {
            survey.news.set(Some(Box::new(found)));
        }
    }
    let next_step = survey.largest.walk(now, hot.requests_per_second(), log);
    survey.due = next_step.min(survey.since.0 + WINDOW);
}

/// `OBJECT`. Its `FREQ` is about how many requests the key has had, each counting for half as much with every minute of
/// its age.
pub fn object(call: &mut Call) -> Outcome {
    let args = call.args;
    match *args {
        [_, name, key] if name.eq_ignore_ascii_case(b"freq") && call.keys.get(key)?.is_some() => {
            // Only the serving thread of the key's own master has the counts.
            if call.jobs.is_none() || call.keys.is_across() {
                return Err(error(
                    "ERR OBJECT FREQ is not available in a long request, or across slots",
                ));
            }
            call.data.reply.integer(call.stats.hot_keys.total(key));
            Ok(())
        }
        _ => scatterback_datatypes::dump::object(call),
    }
}
