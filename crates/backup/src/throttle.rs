//! The disk limit (rule 16): a token bucket that every byte is charged to, page cache or not.
//!
//! Each class of work may go only while the bucket is above its own level. While a class keeps the
//! bucket at that level, those below it wait and those above it find tokens ready, so the levels
//! give priorities across lanes without ever leaving the disk idle.

use scatterback_probes::Mutant;
use scatterback_protocol::Time;
use scatterback_protocol::disk::{DiskJob, DiskLane, DiskOp};
use scatterback_protocol::machine::Outbox;
use std::ops::Range;
use std::time::Duration;

/// The bucket holds this much of the disk's time, which forgives a thread that wakes late.
const BURST: Duration = Duration::from_millis(20);
const CHUNK_BYTES_MAX: u64 = 256_000;
const CHUNK_BYTES_MIN: u64 = 4096;
/// Work that has waited this long gets one chunk regardless.
const TIMEOUT: Duration = Duration::from_millis(100);
/// Those chunks would cost a recovery a twentieth of the disk, while keys are frozen. So for the
/// first `RUSH_MAX` of its reads, what is below it waits this long instead. A fetch outlasts that.
const TIMEOUT_IN_RUSH: Duration = Duration::from_millis(800);
const RUSH_MAX: Duration = Duration::from_secs(5);

/// Most urgent first. Each one's level is a quarter of the bucket above that of the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    Head,
    Recovery,
    Repair,
    Other,
}

pub struct Throttle {
    rate: u64,
    /// The disk's time that is saved up, in seconds. Negative after a chunk taken on credit.
    balance: f64,
    refilled: Time,
    waiting_since: [Option<Time>; 4],
    /// Since when recovery has been asking without a pause, and when that pause will have come.
    rush: Range<Time>,
    pub bytes_read: u64,
    pub bytes_written: u64,
}

impl Throttle {
    pub fn new(rate: u64) -> Throttle {
        let (waiting_since, rush) = ([None; 4], Time(0)..Time(0));
        Throttle {
            rate,
            balance: 0.0,
            refilled: Time(0),
            waiting_since,
            rush,
            bytes_read: 0,
            bytes_written: 0,
        }
    }

    pub fn rate(&self) -> u64 {
        self.rate
    }

    /// A debt is paid off at the higher rate. One chunk at a mistyped rate could otherwise stop the
    /// disk for hours.
    pub fn set_rate(&mut self, rate: u64) {
        if self.balance < 0.0 {
            self.balance = if rate == 0 {
                0.0
            } else {
                self.balance * self.rate.min(rate) as f64 / rate as f64
            };
        }
        self.rate = rate;
    }

    /// Small enough that a slow disk, too, gets to urgent work within a few milliseconds.
    pub fn chunk_bytes(&self) -> usize {
        let bytes = if self.rate == 0 {
            CHUNK_BYTES_MAX
        } else {
            self.rate / 400
        };
        bytes.clamp(CHUNK_BYTES_MIN, CHUNK_BYTES_MAX) as usize
    }

    /// Says whether one chunk may go now, or else when to ask again.
    pub fn admit(&mut self, now: Time, class: Class) -> Result<(), Time> {
        self.balance =
            (self.balance + (now - self.refilled).as_secs_f64()).min(BURST.as_secs_f64());
        self.refilled = now;
        let lacking = BURST.as_secs_f64() * f64::from(class as u8) / 4.0 - self.balance;
        if class == Class::Recovery {
            self.rush = if now < self.rush.end {
                self.rush.start
            } else {
                now
            }..now + TIMEOUT;
        }
        let rush_ends = self.rush.end.min(self.rush.start + RUSH_MAX);
        let waiting_since = &mut self.waiting_since[class as usize];
        let starves_at = match class {
            Class::Head => Time::NEVER,
            Class::Recovery => *waiting_since.get_or_insert(now) + TIMEOUT,
            Class::Repair | Class::Other => {
                let since = *waiting_since.get_or_insert(now);
                rush_ends.clamp(since + TIMEOUT, since + TIMEOUT_IN_RUSH)
            }
        };
        let in_debt = self.balance < -TIMEOUT.as_secs_f64();
        if self.rate == 0 || lacking <= 0.0 || (now >= starves_at && !in_debt) {
            *waiting_since = None;
            return Ok(());
        }
        let refills_at = now + Duration::from_secs_f64(lacking) + Duration::from_micros(1);
        Err(if starves_at > now {
            refills_at.min(starves_at)
        } else {
            refills_at.min(now + TIMEOUT)
        })
    }

    /// The only way to the disk.
    pub fn start(&mut self, lane: DiskLane, ops: Vec<DiskOp>, out: &mut Outbox) {
        let before = self.bytes_read + self.bytes_written;
        for op in &ops {
            match op {
                DiskOp::Read { length, .. } => self.bytes_read += *length as u64,
                DiskOp::Write { bytes, .. } => self.bytes_written += bytes.len() as u64,
                _ => {}
            }
        }
        if self.rate != 0 && !Mutant::IgnoreDiskLimit.is_on() {
            self.balance -=
                (self.bytes_read + self.bytes_written - before) as f64 / self.rate as f64;
        }
        out.disk.push(DiskJob { lane, ops });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The bytes that each of these classes gets in that second, if they all want as much as they
    /// can have.
    fn shares<const N: usize>(classes: [Class; N], second: u64) -> [usize; N] {
        let (mut throttle, mut shares) = (Throttle::new(100_000_000), [0; N]);
        for millisecond in 0..(second + 1) * 1000 {
            if millisecond % 1000 == 0 {
                shares = [0; N];
            }
            for (share, class) in shares.iter_mut().zip(classes) {
                while throttle.admit(Time(millisecond * 1_000_000), class).is_ok() {
                    let read = DiskOp::Read {
                        file: "".into(),
                        offset: 0,
                        length: throttle.chunk_bytes(),
                    };
                    throttle.start(DiskLane::Read, vec![read], &mut Outbox::default());
                    *share += throttle.chunk_bytes();
                }
            }
        }
        shares
    }

    #[test]
    fn one_class_gets_the_whole_rate_and_no_more() {
        assert!((98_000_000..=100_250_000).contains(&shares([Class::Other], 0)[0]));
    }

    #[test]
    fn raising_a_rate_that_was_far_too_low_takes_effect_at_once() {
        let mut throttle = Throttle::new(100);
        let read = DiskOp::Read {
            file: "".into(),
            offset: 0,
            length: throttle.chunk_bytes(),
        };
        throttle.start(DiskLane::Read, vec![read], &mut Outbox::default());
        throttle.set_rate(100_000_000);
        assert_eq!(throttle.admit(Time(1_000_000), Class::Head), Ok(()));
    }

    #[test]
    fn urgent_work_goes_first_but_nothing_starves() {
        let [repair, recovery] = shares([Class::Repair, Class::Recovery], RUSH_MAX.as_secs() + 1);
        assert!(recovery > 95_000_000 && repair > 2_000_000);
        assert!(recovery + repair <= 100_250_000);
    }

    #[test]
    fn a_recovery_has_nearly_all_of_the_disk_for_its_first_seconds() {
        let [repair, other, recovery] = shares([Class::Repair, Class::Other, Class::Recovery], 1);
        assert!(recovery > 99_000_000 && repair > 0 && other > 0);
    }
}
