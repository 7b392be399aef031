//! The users that `ACL SETUSER` has made or narrowed, and what becomes of connections when those change.
//!
//! The users file goes first. It alone gives its users their passwords, and rules can only narrow their roles. Its
//! admins have no rules, nor has the default user where there is no file. So no command locks out the cluster's tools.
//!
//! | file | concept |
//! |---|---|
//! | `guard` | the check before each run of a request (rule: revocations-hold) |
//! | `edit` | what `ACL SETUSER` and `DELUSER` do to the definitions |
//! | `denials` | `ACL LOG` |

mod denials;
mod edit;
pub(crate) mod guard;

pub use edit::Edit;

use crate::session::Session;
use denials::Denials;
use scatterback_protocol::definitions::Definitions;
use scatterback_spec::rights::{DEFAULT_USER, Denial, Rights};
use scatterback_spec::settings::ACLLOG_MAX_LEN;
use scatterback_spec::{PasswordHash, Role, User};
use std::sync::{Arc, Mutex};

#[derive(Default)]
pub struct Users {
    /// None until this node has had a map.
    definitions: Option<Arc<Definitions>>,
    table: Table,
    /// For side ports.
    pub published: Arc<Mutex<Table>>,
    pub(crate) denials: Denials,
}

/// The users of one revision, by name.
#[derive(Clone, Default)]
pub struct Table {
    pub revision: u64,
    pub rights: Arc<[Arc<Rights>]>,
}

/// That of a connection whose user has rules.
pub struct Login {
    pub rights: Arc<Rights>,
    /// In the present [`Table`].
    pub position: u32,
    /// None if the users file has checked it.
    password: Option<PasswordHash>,
    /// The last that a script of the front request has met, on whichever thread.
    pub(crate) denial_in_script: Mutex<Option<Denial>>,
}

/// What a change of the users means to a connection.
#[derive(PartialEq, Eq)]
pub enum Fate {
    Unchanged,
    HasOtherRights,
    /// Its login would not be accepted any more.
    Revoked,
}

impl Users {
    /// Returns whether connections must be [renewed](Self::renew).
    #[inline]
    pub fn follow(&mut self, all: Option<&Arc<Definitions>>) -> bool {
        let is_new = |it: &&Arc<Definitions>| {
            self.definitions.is_none() || it.revision != self.table.revision
        };
        all.filter(is_new).is_some_and(|it| self.adopt(it))
    }

    #[cold]
    fn adopt(&mut self, all: &Arc<Definitions>) -> bool {
        let old = self.definitions.replace(all.clone()).unwrap_or_default();
        let rights = all
            .users
            .iter()
            .map(|(name, record)| match self.find(name.as_bytes()) {
                Some((_, parsed)) if old.users.get(name) == Some(record) => parsed.clone(),
                _ => Rights::of_rules(name, &record.rules).into(),
            });
        self.table = Table {
            revision: all.revision,
            rights: rights.collect(),
        };
        *self.published.lock().expect("no thread panics") = self.table.clone();
        self.denials.length_max = ACLLOG_MAX_LEN.value(all).parse().unwrap_or_default();
        old.users != all.users
    }

    pub fn revision(&self) -> u64 {
        self.table.revision
    }

    #[inline]
    pub fn have_rules(&self) -> bool {
        !self.table.rights.is_empty()
    }

    /// False while there may be users that this node has yet to hear of.
    pub(crate) fn are_known(&self) -> bool {
        self.definitions.is_some()
    }

    pub(crate) fn find(&self, name: &[u8]) -> Option<(usize, &Arc<Rights>)> {
        let all = &self.table.rights;
        let position = all
            .binary_search_by(|it| it.name.as_bytes().cmp(name))
            .ok()?;
        Some((position, &all[position]))
    }

    /// For a user of the file, whose password is right.
    pub(crate) fn narrowing(&self, name: &[u8], role: Role) -> Option<Arc<Login>> {
        self.find(name)
            .filter(|_| role < Role::Admin)
            .map(|it| Login::new(it, None))
    }

    /// For a user that only the store has.
    pub(crate) fn log_in(
        &self,
        file: &[User],
        name: &[u8],
        password: PasswordHash,
    ) -> Option<Arc<Login>> {
        let found = self
            .find(name)
            .filter(|it| it.1.accepts(&password) && !is_fixed(file, name));
        found.map(|it| Login::new(it, Some(password)))
    }

    /// A user as `ACL GETUSER` shows it, and its role.
    pub(crate) fn describe(&self, file: &[User], name: &[u8]) -> Option<(Rights, Role)> {
        let stored = self.find(name).map(|it| Rights::clone(it.1));
        let Some((own, role)) = fixed(file, name) else {
            return stored.map(|it| (it, Role::Admin));
        };
        let selectors = stored
            .filter(|_| role < Role::Admin)
            .map_or(own.selectors, |it| it.selectors);
        Some((Rights { selectors, ..own }, role))
    }

    pub(crate) fn names<'a>(&'a self, file: &'a [User]) -> std::collections::BTreeSet<&'a str> {
        let stored = self.table.rights.iter().map(|it| &*it.name);
        (stored.chain(file.iter().map(|it| &*it.name)))
            .chain(file.is_empty().then_some(DEFAULT_USER))
            .collect()
    }

    /// Gives a connection its user's present rules.
    pub fn renew(&self, file: &[User], session: &mut Session) -> Fate {
        let (name, old) = (session.user(), session.login.as_deref());
        let new = match old.and_then(|it| it.password.clone()) {
            Some(password) => {
                let Some(new) = self.log_in(file, name, password) else {
                    let nobody = Rights::new(&String::from_utf8_lossy(name)).into();
                    session.login = Some(Login::new((usize::MAX, &nobody), None));
                    return Fate::Revoked;
                };
                Some(new)
            }
            None if old.is_some_and(Login::is_revoked) => return Fate::Revoked,
            None => session.role.and_then(|role| self.narrowing(name, role)),
        };
        let is_same =
            old.map(|it| &it.rights.selectors) == new.as_ref().map(|it| &it.rights.selectors);
        session.login = new;
        if is_same {
            Fate::Unchanged
        } else {
            Fate::HasOtherRights
        }
    }
}

/// A user whose login no command can change, as the file defines it, and its role.
pub(crate) fn fixed(file: &[User], name: &[u8]) -> Option<(Rights, Role)> {
    match file.iter().find(|it| it.name.as_bytes() == name) {
        Some(user) => Some((
            Rights::of_role(&user.name, user.role, Some(&user.password)),
            user.role,
        )),
        None if is_fixed(file, name) => Some((
            Rights::of_role(DEFAULT_USER, Role::Admin, None),
            Role::Admin,
        )),
        None => None,
    }
}

pub(crate) fn is_fixed(file: &[User], name: &[u8]) -> bool {
    file.iter().any(|it| it.name.as_bytes() == name)
        || file.is_empty() && name == DEFAULT_USER.as_bytes()
}

impl Login {
    fn new(
        (position, rights): (usize, &Arc<Rights>),
        password: Option<PasswordHash>,
    ) -> Arc<Login> {
        Arc::new(Login {
            rights: rights.clone(),
            position: position as u32,
            password,
            denial_in_script: Mutex::default(),
        })
    }

    pub fn is_revoked(&self) -> bool {
        self.position == u32::MAX
    }

    /// Whether only the store has its user.
    pub(crate) fn is_stored(&self) -> bool {
        self.password.is_some()
    }
}
