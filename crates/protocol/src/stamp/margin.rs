//! By how much a master's dates may be too early, and how its heir learns that (rule: no-late-writes).
//!
//! A master tells its backups the earliest that its clock shows, less the most that it has lately found that to lag.
//! The heir holds this against its own clock. So it also finds a pause of which the master never knew.

use crate::time::drift;
use crate::{SegmentId, Time};
use minicbor::{Decode, Encode};
use std::time::Duration;

/// A write with a date from before `until` may have come so much later. It needs feature level 12.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Margin {
    #[n(0)]
    pub by: Duration,
    #[cbor(n(1), with = "nanos")]
    pub until: Time,
}

/// What a backup last heard of a master's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
pub struct LastWord {
    /// The head for which it was sent.
    #[n(0)]
    pub segment: SegmentId,
    /// See [`Append::earliest`](crate::message::Append::earliest).
    #[cbor(n(1), with = "nanos")]
    pub earliest: Time,
    /// It had arrived so long ago, by other machines' clocks.
    #[n(2)]
    pub ago: Duration,
}

impl Margin {
    /// For the dates of a master whose clock showed `earliest`, at `latest` of the cluster's time or before.
    pub fn between(earliest: Time, latest: Time) -> Margin {
        Margin {
            by: latest - earliest,
            until: latest,
        }
    }

    /// Zero for a later date.
    pub fn of(self, date: Time) -> Duration {
        match date <= self.until {
            true => self.by,
            false => Duration::ZERO,
        }
    }
}

impl LastWord {
    /// The one that proves most. Every backup of a head has heard all that was saved in it.
    pub fn best(all: impl Iterator<Item = LastWord>) -> Option<LastWord> {
        all.max_by_key(|it| (it.segment, it.earliest + (it.ago - drift(it.ago))))
    }
}

mod nanos {
    use crate::Time;
    use minicbor::{Decoder, Encoder};

    pub fn encode<C, W: minicbor::encode::Write>(
        time: &Time,
        out: &mut Encoder<W>,
        _: &mut C,
    ) -> Result<(), minicbor::encode::Error<W::Error>> {
        out.u64(time.0).map(drop)
    }

    pub fn decode<C>(input: &mut Decoder, _: &mut C) -> Result<Time, minicbor::decode::Error> {
        input.u64().map(Time)
    }
}
