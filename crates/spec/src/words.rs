//! The replies, limits and requests that a node and a proxy must spell alike.

use scatterback_resp::words::{Args, Keyword};

pub const NOT_AUTHENTICATED: &str = "NOAUTH Authentication required.";
/// Clients choose features by this. It is what Valkey says, too.
pub const REDIS_VERSION: &str = "7.2.4";
/// One `CLIENT VOUCH` names at most so many waiters, and one `CLIENT CLAIM` so many keys.
pub const VOUCHED_MAX: usize = 256;
/// After `CLIENT WAITER ... NOTICE`, this comes ahead of the reply to a request that has blocked.
pub const BLOCKED_NOTICE: &[u8] = b">1\r\n+blocked\r\n";
pub const CHANNEL_BYTES_MAX: usize = 4096;
pub const NAME_TOO_LONG: &str = "ERR a channel or pattern may have 4096 bytes";
/// The error for a subscription that [`asks_for_keyspace_events`].
pub const NO_KEYSPACE_EVENTS: &str =
    "ERR keyspace notifications are not supported, so this subscription would get no events";
/// The refusal of a transaction that has published before its `PUBSUB WITHHOLD NONE`.
pub const HAS_MESSAGES: &str = "ERR the transaction would publish, and has had no effect";
pub const FLUSH_LEFT_KEYS: &str = "ERR the flush was stopped because its client has shut down the connection, \
     and some keys are left";
/// The saved reply of a request that was settled before it had run.
pub const SETTLED_UNRUN: &[u8] = b"-ERR this request was given up before it had run\r\n";
/// As the last command of a transaction, this says that the others need not survive a loss together
/// (rule: no-torn-transactions). Nodes of every release accept it.
pub const END_OF_BATCH: [&[u8]; 2] = [b"PING", b"batched-writes"];
/// The same for a batch that may wait for locks, and is refused if it would become a job. It needs feature level 11.
pub const END_OF_SHORT_BATCH: [&[u8]; 2] = [b"PING", b"short-batch"];

/// Whether one of these channels or patterns is meant for keyspace events, which its subscriber would
/// await in vain. A pattern that is as good for other channels, such as `*`, is not.
pub fn asks_for_keyspace_events(names: Args, are_patterns: bool) -> bool {
    names.iter().any(|name| {
        let is_wildcard = |byte: &u8| are_patterns && b"*?[".contains(byte);
        let fixed = name.split(is_wildcard).next().unwrap_or_default();
        let is_cut_short = fixed.len() < name.len() && fixed.starts_with(b"__key");
        [b"__keyspace@", b"__keyevent@"]
            .iter()
            .any(|prefix| fixed.starts_with(*prefix) || is_cut_short && prefix.starts_with(fixed))
    })
}

/// The error for a command that `MULTI` does not take. As in Valkey, it names a subcommand too.
pub fn not_in_transaction(args: Args) -> String {
    let mut name = Keyword::new(args[0]).as_str().to_owned();
    if let ("client" | "cluster" | "config" | "slowlog", Some(word)) = (&*name, args.get(1)) {
        name = format!("{name}|{}", Keyword::new(word).as_str());
    }
    format!("ERR Command '{name}' not allowed inside a transaction")
}
