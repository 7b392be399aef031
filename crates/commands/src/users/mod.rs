//! Who may connect, and what each may do.
//!
//! A user comes from the node's users file, or from `ACL SETUSER` and so from the map. Either way it is a list of
//! `rules`, and a role is only a name for such a list.
//!
//! | file | concept |
//! |---|---|
//! | `rules` | the language of `ACL SETUSER` |
//! | `needs` | each command's categories, and what it does with its keys |
//! | `check` | whether a user may run a request, at a node, in a script or at a proxy |
//! | `directory` | a node's users, and what becomes of connections when they change |
//! | `denials` | `ACL LOG` |

mod check;
mod denials;
mod directory;
pub(crate) mod needs;
mod rules;

pub use check::{Denial, Reason};
pub use denials::Denials;
pub use directory::{Directory, Login, find_user};
pub(crate) use rules::Selector;

use crate::table::Command;
use sha2::{Digest, Sha256};

/// The user of a client that names none.
pub const DEFAULT_USER: &str = "default";

/// An account that a client can name in `AUTH` or `HELLO`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct User {
    /// What the client gives as its user name.
    pub name: String,
    /// The revision of the definitions that made it, which tells it from a deleted one of the same name.
    /// None if it is from the users file.
    pub born: Option<u64>,
    /// It may run some command that writes or publishes.
    pub may_write: bool,
    /// It may do everything, so nothing need be checked.
    pub is_unlimited: bool,
    pub(crate) is_on: bool,
    pub(crate) takes_any_password: bool,
    /// The passwords themselves are kept nowhere.
    pub(crate) passwords: Vec<PasswordHash>,
    /// One of them must permit all of a request. The first has the rules that are outside parentheses.
    pub(crate) selectors: Vec<Selector>,
}

/// The rules that a users file can call by a name. Each role may do all that the one before it may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    /// It may run the commands that change no data.
    ReadOnly,
    /// It may also change data.
    ReadWrite,
    /// It may also run the commands that affect the node or other clients.
    Admin,
}

/// SHA-256. A slow hash would let unauthenticated clients stall the serving thread, so passwords
/// must be long and random.
#[derive(Clone, PartialEq, Eq)]
pub struct PasswordHash(pub [u8; 32]);

impl Role {
    /// Every role, from the weakest to the strongest.
    pub const ALL: [Role; 3] = [Role::ReadOnly, Role::ReadWrite, Role::Admin];

    /// How the role is written in the file of users.
    pub fn name(self) -> &'static str {
        match self {
            Role::ReadOnly => "read-only",
            Role::ReadWrite => "read-write",
            Role::Admin => "admin",
        }
    }

    /// A user with this role, and without a password.
    pub fn user(self, name: &str) -> User {
        User::of_file(name, Some(self), "", Vec::new()).expect("a role's rules are well formed")
    }

    fn rules(self) -> String {
        match self {
            Role::Admin => "~* &* +@all".into(),
            Role::ReadWrite => {
                let exceptions = Command::all().flat_map(|command| {
                    let words = command.admins_only_except.unwrap_or_default().iter();
                    words.map(|word| format!(" +{}|{word}", command.name().as_str()))
                });
                Role::Admin.rules() + " -@admin" + &exceptions.collect::<String>()
            }
            Role::ReadOnly => {
                Role::ReadWrite.rules()
                    + " -@write -publish -spublish -script|flush -script|kill -function|kill"
            }
        }
    }
}

impl PasswordHash {
    /// Hashes a password as a client sends it.
    pub fn of(password: &[u8]) -> PasswordHash {
        PasswordHash(Sha256::digest(password).into())
    }
}

impl std::fmt::Debug for PasswordHash {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("(hidden)")
    }
}
