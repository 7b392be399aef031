//! What `ACL SETUSER` lets a user do. Nodes enforce it, and proxies keep a copy for the commands that they answer.
//!
//! | file | concept |
//! |---|---|
//! | `rules` | the language of `ACL SETUSER` |
//! | `needs` | each command's categories, and what it does with its keys |
//! | `check` | whether a user may run a command |

mod check;
mod needs;
mod rules;

pub use check::{Denial, Reason};
pub use needs::{CATEGORIES, Needs, category};
pub use rules::Selector;

use crate::PasswordHash;

/// The user of a client that names none.
pub const DEFAULT_USER: &str = "default";
/// What `CLIENT ROLE` says to a user that only the store has, and to one that takes any password.
pub const STORED: &str = "stored";
pub const ANY_PASSWORD: &str = "nopass";

/// A user's rules.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rights {
    pub name: String,
    pub is_on: bool,
    pub takes_any_password: bool,
    /// The passwords themselves are kept nowhere.
    pub passwords: Vec<PasswordHash>,
    /// One of them must permit all of a command. The first has the rules that are outside parentheses.
    pub selectors: Vec<Selector>,
}
