//! What nodes, proxies and clients must all know of commands, without the code that runs them.
//!
//! | file | concept |
//! |---|---|
//! | `table` | a row for each command: start here |
//! | `command`, `effect` | what its columns mean |
//! | `sorting` | the options of `SORT`, which decide its slot |
//! | `users`, `guesses`, `hello` | what `AUTH` and `HELLO` check |
//! | `words`, `messages` | replies, limits and names that both kinds of server have |

mod command;
mod effect;
pub mod guesses;
pub mod hello;
pub mod messages;
mod sorting;
mod table;
mod users;
mod words;

pub use command::{Command, Reach, common_slot, reference, subcommand};
pub use effect::{Does, Effect, End, Item, Script, Trait};
pub use scatterback_resp::shape::Keys;
pub use sorting::Sorting;
pub use users::{PasswordHash, Role, User, role_of};
pub use words::*;
