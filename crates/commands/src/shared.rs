//! The port's configuration, and the state that commands share among connections.

use crate::blocking::Waiters;
use crate::departed::Departed;
use crate::failovers::Failovers;
use crate::families::cluster::MapReplies;
use crate::families::functions::Messenger;
use crate::families::slowlog::Slowlog;
use crate::host::Host;
use crate::jobs::{self, Jobs};
use crate::new_keys::NewKeys;
use crate::next_map::EncodedMap;
use crate::pubsub::{PubSub, Subscribed};
use crate::receipts::Ledger;
use crate::script_cache::ScriptCache;
use crate::stats::Stats;
use crate::timer::{TimeLimit, Timer};
use crate::walks::Walks;
use crate::watches::Watches;
use crate::written::Written;
use scatterback_keyspace::read_ahead::Hint;
use scatterback_protocol::machine::ClientId;
use scatterback_protocol::map::ClusterMap;
use scatterback_protocol::{Clock, FeatureLevel, Seq, Slot, Time};
use scatterback_spec::User;
use scatterback_workers::Lendable;
use std::collections::BTreeMap;
use std::time::Duration;

/// `TIME` goes back only if it is so far ahead of the time by which keys expire.
const TIME_LEAD_MAX_US: u64 = 3000;

/// What an operator can set about the client port.
#[derive(Clone, Debug)]
pub struct Config {
    /// Whether clients may use `FLUSHALL` and `FLUSHDB`.
    pub allow_flush: bool,
    /// The limit for all connections' buffers together. Beyond it, the connection that holds most
    /// is closed.
    pub buffer_bytes_max: usize,
    /// How long after it was first sent a request in `ONCE` can be retried.
    pub receipts_kept: Duration,
    /// If there are no users, every connection is an admin's.
    pub users: Vec<User>,
    /// Without it, only the work that a request is charged limits it, and every run repeats exactly.
    pub time_limit: Option<TimeLimit>,
    pub jobs: jobs::Config,
    /// It must be new for each process. Without it, the node is no witness.
    pub witness_secret: Option<scatterback_protocol::witness::Key>,
}

/// What lasts from one request to the next, on any connection. Only commands about the node or the
/// connection see it. The port uses the public fields.
#[derive(Default)]
pub struct Shared {
    pub config: Config,
    pub timer: Timer,
    pub census: Census,
    pub stats: Stats,
    pub slowlog: Slowlog,
    pub watches: Watches,
    pub waiters: Waiters,
    pub forerunners: crate::lookahead::Forerunners,
    pub departed: Departed,
    pub trades: crate::trades::Trades,
    pub announcements: crate::announcing::Announcements,
    pub walks: Walks,
    /// How many requests this process has let their senders have confirmed.
    pub witnessed: u64,
    pub snapshots: crate::snapshots::Snapshots,
    pub jobs: Jobs,
    pub pubsub: Lendable<PubSub>,
    /// The subscriptions of closed connections, which `pubsub` still has.
    pub ended_subscriptions: Vec<(ClientId, Subscribed)>,
    /// What was last found by reading ahead.
    pub hints: Vec<Hint>,
    /// The cluster's, by the last map that this node had.
    pub feature_level: Option<FeatureLevel>,
    /// The time of the jurors' last confirmation, by which keys expire. Only their answers show a leap of the clock
    /// (rule: clocks-are-outvoted).
    pub(crate) confirmed_ms: u64,
    /// What `TIME` shows next, in microseconds of the time by which keys expire. A turn reads the clock only once, but
    /// scripts name things after that, so no two requests are shown the same.
    pub(crate) time_us: u64,
    pub(crate) map_replies: MapReplies,
    pub(crate) encoded_map: EncodedMap,
    pub scripts: Lendable<ScriptCache>,
    pub functions: Messenger,
    /// The revision of the functions that `scripts` has.
    functions_revision: Option<u64>,
    /// It is made for the first script, and taken while one runs.
    pub(crate) sandbox: Option<scatterback_lua::Sandbox>,
    pub(crate) failovers: Failovers,
    pub(crate) guesses: crate::guesses::Guesses,
    pub(crate) ledger: Ledger,
    pub(crate) written: Written,
    pub(crate) new_keys: NewKeys,
    /// How far `SCARS END` has come in each slot.
    pub(crate) endings: BTreeMap<Slot, scatterback_keyspace::scars::Ending>,
    /// How many pages of collections were written since the sweeper last looked.
    pub(crate) pages_written: usize,
}

/// The figures that `CONFIG RESETSTAT` leaves alone.
#[derive(Clone, Copy, Default)]
pub struct Census {
    pub started_at: Option<Time>,
    pub connections: usize,
    pub connections_ever: u64,
    pub connections_held: usize,
    pub requests: u64,
    /// Those that side ports have answered.
    pub side_requests: u64,
    pub writes_left_out: u64,
    /// Those that were dropped in an overload, since their clients had given up.
    pub requests_shed: u64,
    pub buffer_bytes: usize,
    /// When a write was last refused for lack of memory.
    pub last_out_of_memory: Option<Time>,
}

impl Shared {
    pub fn new(config: Config) -> Shared {
        Shared {
            timer: Timer::new(config.time_limit),
            jobs: Jobs::new(&config.jobs),
            config,
            ..Shared::default()
        }
    }

    /// A job has been shown this microsecond, so later requests get later ones.
    pub(crate) fn pass_time(&mut self, shown_us: u64, clock: Clock) {
        if shown_us.saturating_sub(clock.wall_ms.saturating_mul(1000)) < TIME_LEAD_MAX_US {
            self.time_us = self.time_us.max(shown_us.saturating_add(1));
        }
    }

    /// To be called before requests are run, after [`Self::follow_map`].
    #[inline]
    pub fn follow_clocks(&mut self, Clock { now, wall_ms }: Clock, host: &mut dyn Host) {
        let unconfirmed = now - host.confirmed_at().min(now);
        let watermark_ms = host.map().map_or(0, |it| it.expiry_watermark_ms);
        let confirmed_ms = wall_ms.saturating_sub(unconfirmed.as_millis() as u64);
        self.confirmed_ms = confirmed_ms.max(watermark_ms.min(wall_ms));
        let exact_us = host.steady_clock().map_or(now.0, |it| it.at(now).0) / 1000;
        let time_us = wall_ms.saturating_mul(1000).saturating_add(exact_us % 1000);
        if !(time_us..time_us.saturating_add(TIME_LEAD_MAX_US)).contains(&self.time_us) {
            self.time_us = time_us;
        }
        self.ledger.follow_losses(now, host.log().losses());
        self.written.follow(host, self.feature_level);
        if let Some(map) = host.map() {
            self.functions.follow(map.functions.revision, now);
        }
        if let Some(time) = self.written.clocks.steady_time(now) {
            scatterback_log::dates::set_time(host.log(), time, self.feature_level);
        }
    }

    /// Whether senders may have their reads witnessed (rule: witnesses-vouch).
    pub fn may_consent(&self) -> bool {
        self.feature_level >= Some(FeatureLevel::SHORT_PATHS)
    }

    /// The version of the last map that was searched for failovers, unless that showed a later one than this.
    pub fn last_map_without_news(&self, told: u32) -> Option<u64> {
        self.failovers.last_map_without_news(told)
    }

    /// The log has dropped its records after this one (rule: stranded-writes-are-dropped).
    pub fn drop_unsaved(&mut self, saved: Seq) {
        self.pubsub.drop_unsaved_from(saved.next());
        self.trades.drop_unsaved(saved);
        self.new_keys.lose_track();
    }

    /// The log has undone its unsaved records, for that reason or because its master was declared dead.
    pub fn forget_unsaved(&mut self) {
        // The numbers of collections and pages that were never saved may be given out again.
        self.hints.clear();
        self.written.forget_unsaved();
    }

    /// To be called before requests are run, with the map if this node may serve by one.
    pub fn follow_map(&mut self, map: Option<&ClusterMap>) {
        self.feature_level = map.map(|it| it.feature_level).or(self.feature_level);
        self.waiters.bells.follow(map);
        let revision = map.map(|it| it.functions.revision);
        if std::mem::replace(&mut self.functions_revision, revision) != revision {
            self.scripts
                .set_functions(map.map(|it| it.functions.clone()));
        }
    }
}

impl Default for Config {
    fn default() -> Config {
        Config {
            allow_flush: false,
            buffer_bytes_max: 256 << 20,
            receipts_kept: Duration::from_secs(600),
            users: Vec::new(),
            time_limit: None,
            jobs: jobs::Config::default(),
            witness_secret: None,
        }
    }
}
