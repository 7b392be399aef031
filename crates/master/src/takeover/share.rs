//! The replay's share of the serving thread.
//!
//! The replay works in *slices*, and a client's request may wait for one at each of its steps. How long
//! a slice takes depends on the entries and on the machine, so it is timed by when the next turn begins,
//! and the next is cut to fit. After each the replay rests, for the sake of whoever shares the core.
//! See `journal/paced-replay.md`.

use scatterback_protocol::Time;
use std::time::Duration;

const SLICE_TIME: Duration = Duration::from_micros(500);
/// While clients wait for look-ups, which have more steps.
const SHORT_SLICE_TIME: Duration = Duration::from_micros(125);
/// What a fast machine replays in the first of those times, and a slow one in the second.
const SLICE_BYTES_MAX: usize = 768 << 10;
const SLICE_BYTES_MIN: usize = 64 << 10;
/// The replay gets at least this, however long the clients make the turns. It must not starve, since it
/// ends the look-ups. Much more would let each long slice earn the next.
const BYTES_PER_MICROSECOND: u128 = 200;
/// A sleep may last this much longer than was asked, which the next slices make up for.
const OVERSLEEP: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Share {
    /// When the last slice began.
    began: Time,
    /// Its bytes, until it has been timed.
    untimed: Option<usize>,
    /// None until a slice has been timed, so the first is the shortest.
    bytes_per_second: Option<f64>,
    rests_until: Time,
}

impl Share {
    /// How many bytes may be replayed in this turn, or else when some may be.
    pub fn slice(&mut self, is_key_awaited: bool, now: Time) -> Result<usize, Time> {
        let since = now - self.began;
        if let Some(bytes) = self.untimed.take() {
            // A small slice's time is mostly that of the rest of the turn.
            if bytes >= SLICE_BYTES_MIN && !since.is_zero() {
                self.bytes_per_second = Some(bytes as f64 / since.as_secs_f64());
            }
            let rest = since.min(SLICE_TIME * 2) / 2;
            self.rests_until = self.rests_until.max(self.began.back_by(OVERSLEEP)) + since + rest;
        }
        if now < self.rests_until {
            return Err(self.rests_until);
        }
        let time = if is_key_awaited {
            SHORT_SLICE_TIME
        } else {
            SLICE_TIME
        };
        let fastest = SLICE_BYTES_MAX as f64 / SLICE_TIME.as_secs_f64();
        let speed = self.bytes_per_second.map_or(0.0, |it| it.min(fastest));
        let fitting = (speed * time.as_secs_f64()) as usize;
        let earned = (since.as_micros() * BYTES_PER_MICROSECOND).min(SLICE_BYTES_MAX as u128);
        // Nothing is earned while there is nothing to replay.
        let earned = if self.rests_until > self.began {
            earned as usize
        } else {
            0
        };
        self.began = now;
        Ok(fitting.max(earned).max(SLICE_BYTES_MIN))
    }

    /// The slice has come to so many bytes. The next turn has to follow at once.
    pub fn note_replayed(&mut self, bytes: usize) {
        self.untimed = Some(bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Replays for a second on a machine of this speed, whose clients take so long in each turn. Returns the
    /// megabytes, the share of the time, and the longest slice.
    fn replay(speed: f64, clients: Duration, is_key_awaited: bool) -> (f64, f64, Duration) {
        let (mut share, mut now) = (Share::default(), Time(0) + Duration::from_secs(1));
        let (end, mut slices) = (now + Duration::from_secs(1), Vec::new());
        while now < end {
            match share.slice(is_key_awaited, now) {
                Ok(bytes) => {
                    share.note_replayed(bytes);
                    slices.push(Duration::from_secs_f64(bytes as f64 / speed));
                    now = now + slices[slices.len() - 1] + clients;
                }
                Err(due) => now = due.max(now + clients),
            }
        }
        let busy = slices.iter().sum::<Duration>().as_secs_f64();
        let longest = slices.iter().max().unwrap();
        (busy * speed / 1e6, busy, *longest)
    }

    #[test]
    fn slices_are_short_and_leave_a_third_of_the_thread_on_any_machine() {
        for speed in [400e6, 800e6, 3000e6] {
            let (_, share, longest) = replay(speed, Duration::ZERO, false);
            assert!((0.6..0.7).contains(&share), "{speed} {share}");
            assert!(longest <= SLICE_TIME * 11 / 10, "{speed} {longest:?}");
            let (_, _, longest) = replay(speed, Duration::ZERO, true);
            assert!(longest <= SLICE_TIME * 3 / 4, "{speed} {longest:?}");
        }
    }

    #[test]
    fn busy_clients_do_not_starve_the_replay() {
        for is_key_awaited in [false, true] {
            let (megabytes, ..) = replay(1500e6, Duration::from_millis(1), is_key_awaited);
            assert!(megabytes > 190.0, "{megabytes}");
        }
    }
}
