//! A node's client port: the Redis Cluster protocol, without I/O.
//!
//! Bytes come in through [`Clients`], which takes turns among the connections. A parser cuts
//! them into requests, and the `table` names the function that runs each. Those functions, in
//! `families`, know nothing of leases, recovery or replication. They see keys only through a
//! `View`, which notes what they read and collects what they write, and `Request::on_slot` applies
//! the rules to that:
//!
//! - A request has no effect, or is appended as one record. Once appended it gets its result or a
//!   closed connection, never a reply that denies its effect (rule: appended-is-never-refused).
//! - A reply stays in the connection's `Output` until all that it shows is saved.
//! - While a slot is replayed, a request may look only at entries that are final (rule:
//!   only-settled-keys-are-read).
//!
//! | file | concept |
//! |---|---|
//! | `host` | what the port needs from its node |
//! | `clients` | all connections, and whose turn it is |
//! | `shared` | the configuration, and what commands share among connections |
//! | `connection`, `hold` | one of them, and how long its request may be held |
//! | `written`, `departed` | keeping the writes of a client that has gone from replacing later ones |
//! | `input` | from bytes to requests |
//! | `output` | from replies to bytes, once they are saved |
//! | `request` | running one request on a `View` of the `keyspace` crate |
//! | `lookahead` | dry runs of queued requests, to fetch their keys early in a recovery |
//! | `blocking` | requests that wait for a key to be written |
//! | `table`, `families` | the commands |
//! | `receipts`, `sweeper` | data that takes hidden entries, and cleaning those up |
//! | `walks` | keeping moves from cutting scans and flushes short |
//! | `next_map` | pushing the map to proxies |
//! | `script_cache`, `stats` | compiled scripts, and the counters of `INFO` |
//! | `latency` | how long requests take, for the metrics |
//! | `watches`, `users` | what `WATCH` and `AUTH` check |
//! | `arguments`, `decimal`, `score` | Redis's numbers |

#![warn(missing_docs)]

mod arguments;
mod blocking;
mod clients;
mod connection;
mod decimal;
mod departed;
mod families;
mod hold;
mod host;
mod input;
mod latency;
mod lookahead;
mod new_keys;
mod next_map;
mod output;
mod receipts;
mod request;
mod score;
mod script_cache;
mod shared;
mod stats;
mod sweeper;
mod table;
mod timer;
mod users;
mod walks;
mod watches;
mod written;

use scatterback_keyspace::{outcome, view};
use scatterback_pubsub as pubsub;
use scatterback_resp::{parser, reply};

pub use clients::{ClientStats, Clients};
pub use families::channels::{NO_KEYSPACE_EVENTS, asks_for_keyspace_events};
pub use families::dump::{has_too_many_fields, to_rdb};
pub use families::scripts::UNREPEATABLE;
pub use families::server::REDIS_VERSION;
pub use families::transactions::{END_OF_BATCH, not_in_transaction};
pub use host::{Access, Host, Writes};
pub use latency::{CommandLatency, Latencies};
pub use pubsub::Peers;
pub use scatterback_keyspace::glob;
pub use shared::Config;
pub use table::{Command, reference};
pub use timer::TimeLimit;
pub use users::{PasswordHash, Role, User, role_of};
