//! The commands on data. Replies and errors are Valkey's, down to the order of the checks.
//!
//! Each is a function of a [`Call`], and knows nothing of connections, leases, recovery or replication. A command's
//! own error is a reply like any other, so it must not write before it has checked all that can fail.
//!
//! | file | concept |
//! |---|---|
//! | `call` | what a command is given: start here |
//! | `arguments`, `decimal`, `score` | reading its arguments, and Redis's numbers |
//! | `collections`, `scan` | what the types have in common |
//! | `blocking` | asking to wait for a key |
//! | `named` | the keys and fields that a request has written |
//! | `telling` | what the feed of changes is told of a few commands |
//! | the others | a family of commands each |

pub mod algebra;
pub mod arguments;
pub mod bits;
pub mod blocking;
mod call;
pub mod collections;
mod decimal;
pub mod dump;
pub mod expiry;
pub mod field_expiry;
pub mod geo;
pub mod hashes;
pub mod hyperloglog;
pub mod keys;
pub mod lcs;
pub mod lists;
pub mod named;
pub mod parts;
pub mod ranges;
pub mod scan;
pub mod score;
pub mod sets;
pub mod sort;
pub mod sorted_sets;
pub mod streams;
pub mod strings;
mod telling;

use scatterback_keyspace::{outcome, view};
use scatterback_resp::{parser, reply};

pub use call::{Call, NAME_TAKEN, check_name};
