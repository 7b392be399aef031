//! Most requests only count down. The first few of each second are all looked at, and the gaps then grow, so the
//! samples grow with the root of the traffic. Each stands for the requests since the last.

use super::WINDOW;
use crate::arguments::Args;
use scatterback_protocol::Time;
use scatterback_spec::Command;

/// After so many samples, the mean gap grows by a half with each. A million requests give 2,000 samples.
const EXACT_SAMPLES: u32 = 32;
/// Of a command with more keys, a few stand for the others.
const KEYS_SAMPLED_MAX: usize = 8;

pub struct Countdown {
    /// How many more requests are passed over.
    left: u32,
    /// How many requests the next sample stands for.
    gap: u32,
    samples: u32,
    until: Time,
    random: fastrand::Rng,
}

impl Default for Countdown {
    fn default() -> Countdown {
        Countdown {
            left: 0,
            gap: 1,
            samples: 0,
            until: Time(0),
            random: fastrand::Rng::with_seed(0),
        }
    }
}

impl Countdown {
    /// Begins anew after each second.
    #[inline]
    pub fn follow(&mut self, now: Time) {
        if now >= self.until {
            (self.left, self.gap, self.samples, self.until) = (0, 1, 0, now + WINDOW);
        }
    }

    /// If the request that has just run is a sample, how many it stands for.
    #[inline]
    pub fn tick(&mut self) -> Option<u32> {
        let Some(left) = self.left.checked_sub(1) else {
            return Some(self.draw_gap());
        };
        self.left = left;
        None
    }

    /// Even gaps could keep in step with a client's loop.
    #[cold]
    fn draw_gap(&mut self) -> u32 {
        self.samples += 1;
        self.left = self
            .random
            .u32(..=self.samples.saturating_sub(EXACT_SAMPLES));
        std::mem::replace(&mut self.gap, self.left + 1)
    }

    /// Some keys of a sample, each with the number of requests that it stands for.
    #[cold]
    pub fn keys_of<'a>(
        &mut self,
        command: &Command,
        args: Args<'a>,
        weight: u32,
    ) -> impl Iterator<Item = (&'a [u8], u64)> + use<'a> {
        // Otherwise a search for hot or large keys would crowd them out.
        let is_search = matches!(command.name().as_str(), "object" | "memory");
        // These are routed by a channel or a cursor.
        let names_no_key = !command.fits_transaction() || command.scope.is_some();
        let keys = || command.keys.positions_in(args);
        let count = if is_search || names_no_key {
            0
        } else {
            keys().count()
        };
        let step = count.div_ceil(KEYS_SAMPLED_MAX).max(1);
        let chosen = keys()
            .take(count)
            .skip(self.random.usize(..step))
            .step_by(step);
        chosen.map(move |it| (args[it], u64::from(weight) * step as u64))
    }
}
