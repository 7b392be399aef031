//! The running of one request, and the commands that concern the node or the connection.
//!
//! The `port` crate cuts a client's bytes into requests, and `handlers` has the function that runs each. Those
//! of the `datatypes` crate see keys only through a `View`, which notes what they read and collects what they write,
//! and `Request::on_slot` applies the rules to that:
//!
//! - A request has no effect, or is appended as one record. Once appended it gets its result or a
//!   closed connection, never a reply that denies its effect (rule: appended-is-never-refused).
//! - Its `Tally` says what the reply shows, and the port keeps that back until it is saved.
//! - While a slot is replayed, a request may look only at entries that are final (rule:
//!   only-settled-keys-are-read).
//!
//! | file | concept |
//! |---|---|
//! | `host` | what commands need from their node |
//! | `session` | what they remember about a connection |
//! | `shared` | the configuration, and what commands share among connections |
//! | `written`, `forgotten`, `departed` | keeping the writes of a client that has gone from replacing later ones |
//! | `request` | running one request on a `View` of the `keyspace` crate |
//! | `side` | running a plain read on a side port |
//! | `gate` | the check before every append |
//! | `jobs` | requests that take too long for the serving thread |
//! | `commit` | writes that are too many for one record |
//! | `trades` | requests on the keys of several slots |
//! | `lookahead` | dry runs of queued requests, to fetch their keys early in a recovery |
//! | `blocking`, `offers`, `claims` | requests that wait for a key to be written, and keeping its elements for them |
//! | `handlers`, `families` | the commands |
//! | `definitions` | changing the whole cluster's functions, settings and users |
//! | `users` | the users that the store keeps, and what their connections may do |
//! | `receipts`, `sweeper` | data that takes hidden entries, and cleaning those up |
//! | `evictor` | deleting the keys of caches that are beyond their quotas |
//! | `walks` | keeping moves from cutting scans and flushes short |
//! | `next_map`, `failovers` | pushing the map to proxies, and news of a death to stock clients |
//! | `script_cache`, `stats` | compiled scripts, and the counters of `INFO` |
//! | `culprits`, `script_log` | finding hot and large keys, and what scripts write to the log |
//! | `events`, `tracking` | keyspace notifications, and the invalidations for clients' caches |
//! | `watches` | what `WATCH` checks |
//! | `scratch` | running commands in a tool, away from any node |
//! | `sizes` | the sizes and rates of settings |

pub mod announcing;
mod bells;
pub mod blocking;
mod claims;
pub mod commit;
pub mod culprits;
pub mod definitions;
mod departed;
pub mod events;
mod evictor;
mod failovers;
pub mod families;
mod gate;
mod handlers;
mod host;
pub mod jobs;
pub mod lookahead;
mod new_keys;
pub mod next_map;
mod offers;
mod receipts;
pub mod request;
pub mod scratch;
mod script_cache;
mod script_log;
pub mod session;
pub mod shared;
pub mod side;
pub mod sizes;
pub mod snapshots;
mod stats;
pub mod sweeper;
mod timer;
pub mod tracking;
pub mod trades;
pub mod users;
pub mod waits;
mod walks;
mod watches;
mod written;

use scatterback_keyspace::{outcome, view};
use scatterback_pubsub as pubsub;
use scatterback_resp::{glob, parser, reply};

pub use host::{Access, Conditions, Host, Writes};
pub use scatterback_datatypes::arguments;
pub use scatterback_protocol::trade::UNREPEATABLE;
pub use scatterback_spec::{Command, PasswordHash, Role, User, guesses};
pub use scatterback_workers::{Lendable, Reader};
pub use shared::Config;
pub use timer::TimeLimit;
