//! How fast this node's own clock parts from the cluster's middle one. Its bounds widen at that rate between rounds.

use scatterback_protocol::Time;
use scatterback_protocol::steady::Bounds;
use scatterback_protocol::time::drift;
use std::time::Duration;

pub struct Crystal {
    /// The middle of an earlier round, and when that was.
    earlier: Option<(Bounds, Time)>,
    ppm: u32,
}

fn ppm_max() -> u32 {
    drift(Duration::from_secs(1)).as_micros() as u32
}

impl Crystal {
    /// Until two rounds have measured it, it may be as wrong as the fault model allows.
    pub fn unknown() -> Crystal {
        Crystal {
            earlier: None,
            ppm: ppm_max(),
        }
    }

    /// The rate is at most so many millionths.
    pub fn ppm(&self) -> u32 {
        self.ppm
    }

    pub fn is_sound(&self) -> bool {
        self.ppm <= 1000
    }

    /// The clock may have stood still or leapt, which says nothing of its rate.
    pub fn forget_rounds(&mut self) {
        self.earlier = None;
    }

    pub fn slew(&mut self, by: i64) {
        self.earlier = self.earlier.map(|(bounds, at)| (bounds.shifted(by), at));
    }

    /// Takes the middle of a whole round. A slow round leaves what quicker ones have measured in force, unless it
    /// contradicts that.
    pub fn measure(&mut self, middle: Bounds, now: Time) {
        let Some((earlier, at)) = self.earlier.replace((middle, now)) else {
            return;
        };
        let (gain, passed_ms) = (middle - earlier, (now - at).as_millis().max(1) as i64);
        let ppm = |ns: i64| (ns / passed_ms).clamp(0, ppm_max().into()) as u32;
        let (gained, lost) = (gain.least, gain.greatest.saturating_neg());
        let [least, most] = [gained.max(lost), gained.min(lost).saturating_neg()].map(ppm);
        if least > self.ppm || most <= self.ppm.saturating_mul(2) {
            self.ppm = most.max(1);
        }
    }
}
