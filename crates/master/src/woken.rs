//! A master that was declared dead, and was not (rule: woken-memory-is-a-prefix).
//!
//! Its log stays sealed, and its slots go to heirs as after any death. But the node's next master,
//! a *woken* one, begins with its memory. The slots lie *dormant* there, while the master asks the
//! coordinator for them. If they return, that is a takeover with little left to replay. See
//! `journal/woken-masters.md`.

use crate::Turn;
use crate::replication::Segments;
use scatterback_log::{Log, Remains};
use scatterback_protocol::ClusterId;
use scatterback_protocol::image::{self, Deed};
use scatterback_protocol::map::ClusterMap;
use scatterback_protocol::message::ToCoordinator;
use scatterback_protocol::{AssignmentId, Backoff, LogId, Retry, SlotRange};
use scatterback_protocol::{Time, Timing};
use std::io::{self, Read, Write};

/// What a master that was declared dead leaves to its node's next one.
pub struct Estate {
    pub(crate) earlier: LogId,
    pub(crate) log: Log,
    pub(crate) segments: Segments,
}

/// A woken master's request for its dormant slots.
pub struct Claim {
    pub earlier: LogId,
    /// From then on, the memory is worth more for other slots.
    lapses: Time,
    began: Time,
    ask: Retry,
}

impl Estate {
    /// The slots that could return to the log `woken`, in order, with their slot epochs.
    pub(crate) fn slots(&self, woken: LogId, map: &ClusterMap) -> Vec<(SlotRange, AssignmentId)> {
        let all = map.assignments();
        all.filter_map(|it| Some((it.slots, it.epoch_of_return(self.earlier, woken)?)))
            .collect()
    }

    /// The log whose memory this is, if [`Self::write_image`] may be called.
    pub fn log_at_rest(&self) -> Option<LogId> {
        scatterback_log::image::is_at_rest(&self.log).then_some(self.earlier)
    }

    /// Passes it on to the node's next process (rule: an-image-is-the-memory).
    pub fn write_image(self, cluster: ClusterId, out: &mut dyn Write) -> io::Result<()> {
        image::write_part(&self.segments.deed(cluster), out)?;
        scatterback_log::image::write(self.log, out)
    }

    /// Also returns the cluster that it belongs to. The sizes are those of the node that reads it.
    pub fn read_image(
        image: &mut dyn Read,
        memory_bytes: usize,
        segment_bytes: usize,
    ) -> io::Result<(ClusterId, Estate)> {
        let deed: Deed = image::read_part(image)?;
        image::require(deed.version == image::VERSION, image::UNREADABLE)?;
        let estate = Estate {
            earlier: deed.log,
            log: scatterback_log::image::read(image, memory_bytes, segment_bytes)?,
            segments: Segments::of_deed(&deed),
        };
        Ok((deed.cluster, estate))
    }

    /// The caller frees the memory a little in each turn.
    pub fn into_remains(self) -> Remains {
        self.log.into_remains()
    }
}

impl Claim {
    pub fn new(earlier: LogId, now: Time, timing: Timing) -> Claim {
        Claim {
            earlier,
            lapses: now + timing.copy_delay(),
            began: now,
            ask: Retry::default(),
        }
    }

    /// The coordinator holds the slots back for a client that scans each master. That time does not count.
    pub fn prolong(&mut self, now: Time, timing: Timing) {
        self.lapses = now.min(self.began + timing.return_delay()) + timing.copy_delay();
    }

    pub fn has_lapsed(&self, now: Time) -> bool {
        now >= self.lapses
    }

    /// Asks for the slots, unless the answer might come too late. Returns when to do so again.
    pub fn ask(&mut self, log: LogId, timing: Timing, turn: &mut Turn) -> Time {
        if self.has_lapsed(turn.now + timing.heartbeat() * 4) {
            return Time::NEVER;
        }
        let (first, longest) = (timing.renewal(), timing.heartbeat());
        if self.ask.fire(turn.now, Backoff { first, longest }) {
            let earlier = self.earlier;
            turn.tell_coordinator(ToCoordinator::Woken { log, earlier });
        }
        self.ask.due()
    }
}

/// Whether the map returns slots to this log that it has dropped. Its segments still have their
/// entries, under the same slot epoch, and nothing in memory says which of those need tombstones.
pub fn comes_too_late(me: LogId, log: &Log, map: &ClusterMap) -> bool {
    let mut returns = (map.assignments()).filter(|it| it.log == me && it.is_return());
    returns.any(|it| {
        it.slots
            .iter()
            .any(|slot| log.assignment(slot) != Some(it.epoch))
    })
}
