//! Every command of the Redis Cluster protocol, and the running of one request.
//!
//! The `port` crate cuts a client's bytes into requests, and the `table` names the function that runs
//! each. Those functions, in `families`, know nothing of leases, recovery or replication. They see keys only through a
//! `View`, which notes what they read and collects what they write, and `Request::on_slot` applies
//! the rules to that:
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
//! | `jobs` | requests that take too long for the serving thread |
//! | `commit` | writes that are too many for one record |
//! | `trades` | requests on the keys of several slots |
//! | `lookahead` | dry runs of queued requests, to fetch their keys early in a recovery |
//! | `blocking`, `offers`, `claims` | requests that wait for a key to be written, and keeping its elements for them |
//! | `table`, `families` | the commands |
//! | `receipts`, `sweeper` | data that takes hidden entries, and cleaning those up |
//! | `walks` | keeping moves from cutting scans and flushes short |
//! | `next_map`, `failovers` | pushing the map to proxies, and news of a death to stock clients |
//! | `script_cache`, `stats` | compiled scripts, and the counters of `INFO` |
//! | `watches`, `users`, `guesses` | what `WATCH` and `AUTH` check |
//! | `arguments`, `decimal`, `score` | Redis's numbers |
//! | `sizes` | the sizes and rates of settings |

pub mod announcing;
pub mod arguments;
pub mod blocking;
mod claims;
pub mod commit;
mod decimal;
mod departed;
mod failovers;
pub mod families;
pub mod guesses;
mod host;
pub mod jobs;
pub mod lookahead;
mod new_keys;
pub mod next_map;
mod offers;
mod receipts;
pub mod request;
pub mod score;
mod script_cache;
pub mod session;
pub mod shared;
pub mod sizes;
pub mod snapshots;
mod stats;
pub mod sweeper;
mod table;
mod timer;
pub mod trades;
mod users;
pub mod waits;
mod walks;
mod watches;
mod written;

use scatterback_keyspace::{outcome, view};
use scatterback_pubsub as pubsub;
use scatterback_resp::{parser, reply};

pub use families::channels::{HAS_MESSAGES, NO_KEYSPACE_EVENTS, asks_for_keyspace_events};
pub use families::dump::{has_too_many_fields, to_rdb};
pub use families::scans::FLUSH_LEFT_KEYS;
pub use families::server::REDIS_VERSION;
pub use families::transactions::{END_OF_BATCH, not_in_transaction};
pub use host::{Access, Conditions, Host, Writes};
pub use receipts::GIVEN_UP as SETTLED_UNRUN;
pub use scatterback_keyspace::glob;
pub use scatterback_protocol::trade::UNREPEATABLE;
pub use scatterback_workers::Lendable;
pub use shared::Config;
pub use table::{Command, Keys, reference};
pub use timer::TimeLimit;
pub use users::{PasswordHash, Role, User, role_of};
