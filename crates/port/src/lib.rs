//! A node's client port: its connections and whose turn it is, without I/O.
//!
//! Bytes come in through [`Clients`], which takes turns among the connections, and has the `commands`
//! crate run their requests. A reply stays in the connection's `Output` until all that it shows is saved.
//!
//! | file | concept |
//! |---|---|
//! | `clients` | the loop that serves all connections: start here |
//! | `clients/messages` | published messages, and the replies that wait for them |
//! | `side`, `clients/lending` | side ports, which answer reads on other threads, and lending them connections |
//! | `connections`, `ended` | the table of open ones, and tidying up after closed ones |
//! | `scheduler`, `line`, `queue` | whose turn it is |
//! | `connection`, `hold` | one of them, and how long its request may be held |
//! | `door`, `scouting` | dating a client's writes, and keeping their place once it has hung up |
//! | `input` | from bytes to requests |
//! | `output` | from replies to bytes, once they are saved |
//! | `latency` | how long requests take, for the metrics |

#![warn(missing_docs)]

mod clients;
mod connection;
mod connections;
mod door;
mod ended;
mod hold;
mod input;
mod invalidations;
mod latency;
mod line;
mod logins;
mod output;
mod queue;
mod retries;
mod scheduler;
mod scouting;
mod shedding;
mod side;

pub use clients::{ClientStats, Clients, Lending};
pub use latency::{CommandLatency, Latencies};
