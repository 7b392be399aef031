//! What nodes, proxies and clients must all know of commands, without the code that runs them.
//!
//! | file | concept |
//! |---|---|
//! | `table` | a row for each command: start here |
//! | `command`, `effect`, `events` | what its columns mean |
//! | `rights` | the rules of `ACL SETUSER` |
//! | `settings` | what `CONFIG SET` changes for the whole cluster |
//! | `sorting` | the options of `SORT`, which decide its slot |
//! | `tracking` | the options and the table of `CLIENT TRACKING` |
//! | `users`, `guesses`, `hello` | what `AUTH` and `HELLO` check |
//! | `clients` | the filters and the lines of `CLIENT LIST` |
//! | `wrappers` | a client's own command, within what a proxy has put around it |
//! | `words`, `messages` | replies, limits and names that both kinds of server have |

pub mod clients;
mod command;
mod effect;
pub mod events;
pub mod guesses;
pub mod hello;
pub mod messages;
pub mod rights;
pub mod settings;
mod sorting;
mod table;
pub mod tracking;
mod users;
mod words;
pub mod wrappers;

pub use command::{Command, Reach, common_slot, reference, subcommand};
pub use effect::{Does, Effect, End, Item, Script, Trait};
pub use scatterback_resp::shape::Keys;
pub use sorting::Sorting;
pub use users::{PasswordHash, Role, User, role_of};
pub use words::*;
