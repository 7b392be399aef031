//! Who may connect, and what each may do.

use sha2::{Digest, Sha256};
use subtle::ConstantTimeEq;

/// An account that a client can name in `AUTH` or `HELLO`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct User {
    /// What the client gives as its user name.
    pub name: String,
    /// What its connections may do.
    pub role: Role,
    /// The hash of its password, which is itself kept nowhere.
    pub password: PasswordHash,
}

/// What a user may do. Each role may do all that the one before it may.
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

/// Compares with every user, so that its time shows neither who exists nor how close a guess was.
pub fn role_of(users: &[User], name: &[u8], password: &[u8]) -> Option<Role> {
    let offered = PasswordHash::of(password);
    let matches = |user: &&User| {
        (user.name.as_bytes().ct_eq(name) & user.password.0.ct_eq(&offered.0)).into()
    };
    users.iter().filter(matches).map(|user| user.role).max()
}
