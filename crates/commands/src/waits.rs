//! For how long a request may wait, whether it is short, a job or a trade, and what it is told then.

use std::time::Duration;

/// This is less than common clients wait before they send a whole pipeline again on a new connection.
pub const HOLD_MAX: Duration = Duration::from_secs(2);
/// Waiting for the backups or the cleaner is backpressure, which a refusal would only turn into retries.
pub const BACKLOG_MAX: Duration = Duration::from_secs(30);

/// After a wait in a trade, or for one.
pub const WAITED_IN_VAIN: &str = "TRYAGAIN a request across slots is waiting for another master";
pub const BACKED_UP: &str = "TRYAGAIN writes are backed up";
pub const OWED: &str = "TRYAGAIN a blocked client has yet to take its element from this key";
