//! `CLIENT TRACKING` for the proxy's clients (rule: copies-are-called-back).
//!
//! The proxy registers a key with its owner *before* it sends the first read of it, on a link of its own, the
//! *relay*. So the read may take any way, and be repeated or shared. A relay that fails or falls silent takes
//! its keys with it, and they are called back.
//!
//! | file | concept |
//! |---|---|
//! | `relays` | the keys that are registered, and the links on which that is done |
//! | `cache` | what one client's commands read and write |
//! | `teller` | the place of a message among a client's replies |

mod cache;
mod relays;
mod teller;

pub use cache::{Cache, ScriptReads};
pub use relays::Tracking;
