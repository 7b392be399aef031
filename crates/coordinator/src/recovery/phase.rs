//! How far the recovery of one dead log has come.
//!
//! ```text
//! Proving <-> ReadingDigest <-> CopyingEnd -> Recording -> Recorded -> Locating
//!    ^                                                        |
//!    +------------- an operator gives up the end -------------+
//! ```
//!
//! Until an end is recorded, each new answer of a backup may prove another one, so a recovery moves
//! freely among the first four phases. One that finds an end in the store begins at `Recorded`.

use super::locator::{Located, Locator};
use scatterback_protocol::Time;

/// The dead master may hold a lease until `lease_until` (rule: wait-out-the-lease).
pub enum Phase {
    /// The backups are being sealed, and what they hold proves no end yet.
    Proving,
    /// An end is proven, and its list of segments is awaited.
    ReadingDigest,
    /// The end is being copied until three backups hold it.
    CopyingEnd,
    /// The end has been proposed to the store.
    Recording { lease_until: Time },
    /// The store has the end, and its list of segments is awaited.
    Recorded { lease_until: Time },
    /// The segments' holders are being found, and the new owners told. This lasts until the log is
    /// retired, since holders come and go.
    Locating {
        lease_until: Time,
        locator: Box<Locator>,
    },
}

impl Phase {
    /// Panics if a recovery could thereby serve from an end that is not the recorded one.
    pub fn enter(&mut self, next: Phase) {
        let is_allowed = match (&*self, &next) {
            (Phase::Locating { .. }, _) => false,
            (from, Phase::Recorded { .. }) => matches!(from, Phase::Recording { .. }),
            (from, Phase::Locating { .. }) => matches!(from, Phase::Recorded { .. }),
            _ => true,
        };
        assert!(is_allowed, "segments are located only for the recorded end");
        *self = next;
    }

    pub fn seeks_end(&self) -> bool {
        matches!(
            self,
            Phase::Proving | Phase::ReadingDigest | Phase::CopyingEnd
        )
    }

    /// None until the end is recorded.
    pub fn lease_until(&self) -> Option<Time> {
        match *self {
            Phase::Recorded { lease_until } | Phase::Locating { lease_until, .. } => {
                Some(lease_until)
            }
            _ => None,
        }
    }

    pub fn locator(&self) -> Option<&Locator> {
        match self {
            Phase::Locating { locator, .. } => Some(locator),
            _ => None,
        }
    }

    /// The result of the last walk through the log's segments.
    pub fn located(&self) -> Option<&Located> {
        self.locator()?.located()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "segments are located only for the recorded end")]
    fn an_end_that_is_only_proposed_is_not_served() {
        let end = crate::store::End::proven(None, Default::default());
        let (lease_until, locator) = (Time(0), Locator::new(Vec::new(), &end, None).into());
        Phase::Recording { lease_until }.enter(Phase::Locating {
            lease_until,
            locator,
        });
    }
}
