//! What the client port needs from the node around it.

use crate::families::witnesses::Juror;
use crate::outcome::Cause;
use scatterback_log::Log;
use scatterback_protocol::map::{ClusterMap, Member};
use scatterback_protocol::stamp::Watermark;
use scatterback_protocol::steady::Calendar;
use scatterback_protocol::takeover::{Fetch, FetchId};
use scatterback_protocol::{Addr, COPIES, FeatureLevel, Seq, Slot, SteadyClock, Time, Timing};
use scatterback_workers::Lendable;
use std::time::Duration;

/// The node, at the instant of one poll.
pub trait Host {
    /// The log that holds the keys of all slots that this node serves.
    fn log(&mut self) -> &mut Log;

    /// The same for jobs to borrow, once this node has joined.
    fn lendable_log(&mut self) -> Option<&mut Lendable<Log>>;

    /// None while this node may not serve a map: it has no lease, or has not joined.
    fn map(&self) -> Option<&ClusterMap>;

    /// This node's entry in the map, once it has joined.
    fn myself(&self) -> Option<&Member>;

    /// Already accounts for the lease, at this poll's time.
    fn access(&self, slot: Slot) -> Access<'_>;

    /// The ticket for input that has arrived by now. No message to the backups has had it yet.
    fn next_ticket(&self) -> Time {
        Time(0)
    }

    /// No other node had answered for this one's slots when this ticket was given out
    /// (rule: wait-out-the-lease).
    fn confirmed_at(&self) -> Time {
        Time::NEVER
    }

    /// A request waits until [`Self::confirmed_at`] has reached this ticket.
    fn ask_confirmation(&mut self, _ticket: Time) {}

    /// The backups of its head, while no recovery could do without all of them (rule: witnesses-vouch).
    fn witnesses(&self) -> Option<[Juror; COPIES]> {
        None
    }

    /// For how long its clock has been found to have stood still, since the last call.
    fn take_hidden_pauses(&mut self) -> Duration {
        Duration::ZERO
    }

    /// The earlier owners of this node's slots wrote nothing after this time (rule: no-late-writes).
    fn inherited_until(&self) -> Time {
        Time(0)
    }

    /// Raises the log's date watermark, and says whether a recovery would find that yet.
    fn save_date_watermark(&mut self, to: Watermark) -> bool {
        scatterback_log::dates::raise_watermark(self.log(), to);
        true
    }

    /// Whether a write may be appended now.
    fn writes(&self) -> Writes;

    /// Converts this node's times to the cluster's. None below feature level 9, and until the node has first learnt
    /// that time. It may be wrong unless the node [knows the time](Self::knows_time).
    fn steady_clock(&self) -> Option<SteadyClock> {
        let has_one = |map: &ClusterMap| map.feature_level >= FeatureLevel::RELEASE_0_6;
        self.map().is_some_and(has_one).then(SteadyClock::default)
    }

    /// Keys expire by the least that the time can be. This is the most, if that is more.
    fn latest_ms(&self) -> u64 {
        0
    }

    /// Converts between dates and the time by which keys expire.
    fn calendar(&self) -> Calendar {
        self.map().map(|it| it.calendar).unwrap_or_default()
    }

    /// Since when the node has been sure of the time, and has not had to correct it (rule: clocks-are-outvoted).
    fn knows_time_since(&self) -> Option<Time> {
        Some(Time(0))
    }

    /// False while requests that depend on the time are to be refused.
    fn knows_time(&self) -> bool {
        self.knows_time_since().is_some()
    }

    /// Whether this wall time has passed for every later owner of any slot, whatever its clock
    /// says. If not, the node sees to it that it will.
    fn reach_expiry_watermark(&mut self, _wall_ms: u64) -> bool {
        false
    }

    /// So many requests for this slot have been run.
    fn count_requests(&mut self, _slot: Slot, _count: u32) {}

    /// A request waits for this key of a slot that is being restored. Fails if the key cannot be had.
    fn fetch(&mut self, _slot: Slot, _key: &[u8]) -> Result<Fetch, &str> {
        Ok(Fetch::Later)
    }

    /// Whether that look-up has yet to end.
    fn is_fetching(&self, _id: FetchId) -> bool {
        false
    }

    /// The cluster's timeouts.
    fn timing(&self) -> Timing {
        Timing::default()
    }

    /// The lines of `INFO`'s "scatterback" section.
    fn info(&self) -> Vec<(&'static str, String)>;

    /// The limit on this node's disk traffic, in bytes a second.
    fn disk_rate(&self) -> u64;

    /// Changes that limit for as long as the process runs.
    fn set_disk_rate(&mut self, bytes_per_second: u64);
}

/// What a request for a slot is to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access<'a> {
    /// The slot is served, and all of it is in memory.
    Open,
    /// Not all of the slot is in memory. A request is held until the keys that it reads are
    /// settled: those whose entries are above `final_above` are, and others are
    /// [fetched](Host::fetch). One that needs the whole slot waits for the replay, or gets
    /// `-UNAVAILABLE` if that is `blocked`.
    Restoring {
        /// No entry that is still to be replayed has a higher sequence number than this.
        final_above: Seq,
        /// Changes whenever more keys may be settled.
        progress: u64,
        /// Why the replay cannot finish at present, if it cannot.
        blocked: Option<&'a str>,
    },
    /// Hold the request.
    Wait,
    /// Answer `-UNAVAILABLE`, with this reason.
    Unavailable(&'a str),
    /// Answer `-TRYAGAIN`, with this reason.
    TryAgain(&'static str),
    /// To this client address.
    Moved(Addr),
}

/// Whether the log takes writes, to any slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Writes {
    /// Writes are appended.
    Open,
    /// Hold writes: they will go on soon.
    Backlogged,
    /// Writes that only remove data are appended. Others get `-TRYAGAIN`, with this reason.
    OnlyRemovals(&'static str),
    /// Writes get `-TRYAGAIN`, with this reason.
    Refused(&'static str),
}

/// What the host says that bears on a held request. While it stays the same, a retry is pointless.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Conditions {
    access: Access<'static>,
    writes: Writes,
    has_lease: bool,
    /// None if that is nothing to it.
    confirmed_at: Option<Time>,
    /// The look-up that the request waits for.
    fetch: Option<FetchId>,
}

impl Conditions {
    /// The texts of reasons are left out, so that this borrows nothing.
    pub fn of(slot: Slot, host: &dyn Host) -> Conditions {
        let access = match host.access(slot) {
            Access::Open => Access::Open,
            Access::Restoring {
                final_above,
                progress,
                blocked,
            } => Access::Restoring {
                final_above,
                progress,
                blocked: blocked.map(|_| ""),
            },
            Access::Wait => Access::Wait,
            Access::Unavailable(_) => Access::Unavailable(""),
            Access::TryAgain(why) => Access::TryAgain(why),
            Access::Moved(addr) => Access::Moved(addr),
        };
        Conditions {
            access,
            writes: host.writes(),
            has_lease: host.map().is_some(),
            confirmed_at: Some(host.confirmed_at()),
            fetch: None,
        }
    }

    /// For a request that is held for this, and may have lacked a key. Each save is a confirmation, so all the trades
    /// in a line would otherwise run again whenever one of them gets on.
    pub fn awaiting(self, cause: Cause, fetch: Option<Fetch>) -> Conditions {
        Conditions {
            fetch: fetch.and_then(Fetch::id),
            confirmed_at: self.confirmed_at.filter(|_| cause != Cause::Trading),
            ..self
        }
    }

    /// Whether the request may fare differently now. Other keys' arrival is nothing to it.
    pub fn have_changed(self, slot: Slot, host: &dyn Host) -> bool {
        match self.fetch {
            Some(id) => {
                !host.is_fetching(id) || !matches!(host.access(slot), Access::Restoring { .. })
            }
            None => {
                let now = Conditions::of(slot, host);
                let confirmed_at = self.confirmed_at.and(now.confirmed_at);
                self != Conditions {
                    confirmed_at,
                    ..now
                }
            }
        }
    }
}
