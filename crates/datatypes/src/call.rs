//! All that a command on keys is given.

use crate::arguments::Args;
use crate::blocking::Attempt;
use crate::named::Named;
use crate::outcome::{Outcome, refused};
use crate::reply::Reply;
use crate::view::View;

/// No client gets this, since the home begins again.
pub const NAME_TAKEN: &str = "TRYAGAIN a key begins like the hidden keys of this attempt";

/// One command's arguments, keys and reply. Most need only those three.
pub struct Call<'a: 'log, 'log> {
    pub args: Args<'a>,
    pub keys: View<'a, 'log>,
    pub reply: &'log mut Reply,
    pub attempt: Attempt<'a>,
    /// For the entries that a stream counts by their numbers.
    pub named: &'log mut Named,
    /// Only under `ONCE`, when its reply will be kept as a receipt.
    pub first_sent_ms: Option<u64>,
    /// Its client has sent `CLIENT NO-HOLD ON`, as the proxy and the Rust client do.
    pub is_no_hold: bool,
    /// A script is running this command.
    pub is_scripted: bool,
    /// That script looks at its reply.
    pub is_reply_used: bool,
}

/// To be called with each key that a command uses without having declared it.
pub fn check_name(keys: &View, key: &[u8]) -> Outcome {
    match keys.is_across() && key.starts_with(&keys.hidden_prefix(0)[..3]) {
        true => Err(refused(NAME_TAKEN)),
        false => Ok(()),
    }
}
