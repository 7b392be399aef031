//! `CLIENT TRACKING`: telling clients when their copies of keys may be stale (rule: copies-are-called-back).
//!
//! A *tracker* is a connection that has asked for that. A proxy keeps its own clients' trackers, and is one
//! tracker at each node, its *relay*.
//!
//! | file | concept |
//! |---|---|
//! | `mode` | what a tracker has asked for, and the messages that it gets |
//! | `registry` | the trackers of a node or a proxy, and the commands that change them |
//! | `table` | who has copies of which keys |
//! | `node` | what makes a node call copies back |

mod mode;
pub mod node;
mod registry;
mod table;

pub use mode::{Mode, Receiver};
pub use registry::{Badge, Registry, is_about_tracking};
pub use table::{Entry, KEYS_MAX_SETTING};
