//! What the coordinator needs to know of a node for its decisions.
//!
//! A figure that is only shown to operators belongs in [`Figures`](crate::admin::Figures) instead.

use crate::Slot;
use crate::clocks::Certainty;
use crate::pulse::Loss;
use crate::room::SLOTS_REPORTED;
use minicbor::{Decode, Encode};

/// A node sends this with each heartbeat.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Health {
    #[n(0)]
    pub slots_served: usize,
    /// Slots that it owns and has not replayed yet.
    #[n(1)]
    pub slots_waiting: usize,
    /// Slots that it owns, or has migrated to a new owner that has yet to copy them.
    #[n(2)]
    pub slots_kept: usize,
    #[n(3)]
    pub takes_writes: bool,
    /// Too few backups answer it, although the map has enough.
    #[n(4)]
    pub is_cut_off: bool,
    /// It is cut off, and fewer than three other machines answer its probes.
    #[cbor(n(23), default)]
    pub is_isolated: bool,
    /// Its writes have lately been slow to be saved.
    #[cbor(n(18), default)]
    pub is_overloaded: bool,
    /// Memory that live entries and the index need, and how much of that there is room for.
    #[n(5)]
    pub live_bytes: u64,
    #[n(6)]
    pub capacity_bytes: u64,
    /// The memory that its largest slots need, the largest first.
    #[n(14)]
    pub largest_slots: [u64; SLOTS_REPORTED],
    /// The part of `live_bytes` in slots that it is still taking over.
    #[n(15)]
    pub inherited_bytes: u64,
    /// What writes have added to its values and index since its log began. Slots that come and go
    /// do not count.
    #[cbor(n(16), default)]
    pub grown_bytes: i64,
    /// What is left of the growth that it was last granted. A new coordinator learns of the grants from this.
    #[n(80)]
    pub granted_bytes: Option<u64>,
    /// The part of `live_bytes` that is tombstones.
    #[cbor(n(17), default)]
    pub tombstone_bytes: u64,
    /// Its log on disk, which is what a recovery reads.
    #[n(7)]
    pub log_bytes: u64,
    /// Its disk is nearly full.
    #[n(8)]
    pub is_disk_low: bool,
    /// Its disk hangs, or keeps returning errors.
    #[cbor(n(19), default)]
    pub is_disk_failed: bool,
    /// Always set. It belongs to the messages of feature level 4, and goes with that level.
    #[cbor(n(25), default)]
    pub drops_disk_marks: bool,
    #[n(9)]
    pub requests_per_second: u64,
    /// Its busiest slot, and that slot's requests a second.
    #[n(10)]
    pub hottest: Option<(Slot, u32)>,
    /// Its own wall clock, a moment ago.
    #[n(11)]
    pub wall_ms: u64,
    /// How far that is ahead of the cluster's date, if they disagree.
    #[cbor(n(24), default)]
    pub clock_ahead_ms: i64,
    /// None from a node of release 0.1.0, which has to be told the time.
    #[n(26)]
    pub certainty: Option<Certainty>,
    /// See [`ClockReading::swept_for_map`](crate::clocks::ClockReading::swept_for_map).
    #[n(27)]
    pub swept_for_map: Option<u64>,
    /// It can write no tombstones, and a key that was asked for has expired since the map's expiry
    /// watermark.
    #[n(12)]
    pub awaits_expiry_watermark: bool,
    /// The map that these figures go with.
    #[n(13)]
    pub map_version: u64,
    /// A client has lately scanned or flushed it, and may be visiting each master in turn.
    #[cbor(n(21), default)]
    pub is_walked: bool,
    /// How often such clients have come to the end of its keys. Release 0.4.0 does not say.
    #[n(60)]
    pub visits: Option<u64>,
    /// It has lately refused a write for lack of memory.
    #[cbor(n(22), default)]
    pub is_out_of_memory: bool,
    /// What most of the links of its pulse lose.
    #[cbor(n(28), default)]
    pub loss: Loss,
    /// Some of its segments lack a copy. Only a node with a loss says so.
    #[cbor(n(29), default)]
    pub has_short_segments: bool,
    /// It has slots of its earlier log in memory, and is asking for them.
    #[cbor(n(40), default)]
    pub has_dormant_slots: bool,
    /// A snapshot is reading it.
    #[cbor(n(41), default)]
    pub is_captured: bool,
    /// It takes writes, and none of its segments lacks a copy.
    #[cbor(n(42), default)]
    pub is_copied: bool,
    /// From feature level 9 on.
    #[n(71)]
    pub clocks: Option<crate::steady::Clocks>,
}

impl Health {
    /// The least that the time by which it expires keys can be, a moment ago.
    pub fn expiry_ms(&self) -> u64 {
        let least = |it: crate::steady::Clocks| Some(it.time_of(it.kept?.0)?.least);
        let steady = (self.clocks).and_then(|it| Some(it.own.saturating_add_signed(least(it)?)));
        steady.map_or(self.cluster_ms(), |it| crate::Steady(it).ms())
    }

    /// The cluster's date then.
    pub fn cluster_ms(&self) -> u64 {
        self.wall_ms.wrapping_sub(self.clock_ahead_ms as u64)
    }

    /// Whether that is more than its own wall clock.
    pub fn knows_of_time(&self) -> bool {
        self.certainty == Some(Certainty::Sure) || self.clock_ahead_ms > 0
    }

    pub fn free_bytes(&self) -> u64 {
        self.capacity_bytes.saturating_sub(self.live_bytes)
    }
}
