//! A node's users, and what becomes of connections when they change.
//!
//! The users file goes before the map, so that no command can lock its users out. If there is a file, it alone says
//! whether there is a default user.

use super::{DEFAULT_USER, PasswordHash, User};
use scatterback_protocol::definitions::UserRecord;
use std::collections::BTreeMap;
use std::sync::Arc;
use subtle::ConstantTimeEq;

#[derive(Default)]
pub struct Directory {
    of_file: Vec<Arc<User>>,
    /// None until this node has had a map.
    of_map: Option<BTreeMap<String, (UserRecord, Arc<User>)>>,
    all: BTreeMap<String, Arc<User>>,
    /// The connections have yet to [follow](Login::follow).
    pub has_changed: bool,
}

/// Who a connection is.
#[derive(Clone, Default)]
pub struct Login {
    /// None until it has authenticated.
    user: Option<Arc<User>>,
    /// What it has become. A request that has begun ends as its old self, since it may have had an effect.
    next: Option<Arc<User>>,
    password: Option<Box<PasswordHash>>,
}

/// Its time shows neither who exists nor how close a guess was.
pub fn find_user<'a, U: std::borrow::Borrow<User>>(
    users: impl IntoIterator<Item = &'a U>,
    name: &[u8],
    offered: &PasswordHash,
) -> Option<&'a U> {
    let matches = |user: &User| {
        let any = subtle::Choice::from(u8::from(user.takes_any_password));
        let is_right =
            (user.passwords.iter()).fold(any, |so_far, it| so_far | it.0.ct_eq(&offered.0));
        bool::from(user.name.as_bytes().ct_eq(name) & is_right) && user.is_on
    };
    (users.into_iter()).fold(None, |found, it| {
        matches(it.borrow()).then_some(it).or(found)
    })
}

impl Directory {
    pub fn new(of_file: &[User]) -> Directory {
        let mut directory = Directory::default();
        directory.set_file(of_file);
        directory
    }

    pub fn set_file(&mut self, users: &[User]) {
        self.of_file = users.iter().cloned().map(Arc::new).collect();
        self.merge();
    }

    /// Only the records that have changed are parsed.
    pub fn set_records(&mut self, records: &[UserRecord]) {
        let mut old = self.of_map.take().unwrap_or_default();
        let entry = |record: &UserRecord| {
            let parse = || User::of_rules(&record.name, Some(record.born), &record.rules);
            let same = old.remove(&record.name).filter(|it| it.0 == *record);
            let entry = same.unwrap_or_else(|| (record.clone(), parse().into()));
            (record.name.clone(), entry)
        };
        self.of_map = Some(records.iter().map(entry).collect());
        self.merge();
    }

    /// False while there may be users that this node has yet to hear of.
    pub fn is_complete(&self) -> bool {
        self.of_map.is_some()
    }

    pub fn has_file(&self) -> bool {
        !self.of_file.is_empty()
    }

    /// Whether only the users file can change this user.
    pub fn is_fixed(&self, name: &str) -> bool {
        self.has_file() && name == DEFAULT_USER || self.of_file.iter().any(|it| it.name == name)
    }

    pub fn get(&self, name: &[u8]) -> Option<&Arc<User>> {
        self.all.get(str::from_utf8(name).ok()?)
    }

    /// By name.
    pub fn all(&self) -> impl ExactSizeIterator<Item = &Arc<User>> {
        self.all.values()
    }

    /// That of a new connection.
    pub fn first_login(&self) -> Login {
        let user = self.all.get(DEFAULT_USER).filter(|it| it.is_open());
        user.map_or_else(Login::default, |it| self.login_as(it, None))
    }

    pub fn log_in(&self, name: &[u8], password: &[u8]) -> Option<Login> {
        let password = PasswordHash::of(password);
        Some(self.login_as(find_user(self.all(), name, &password)?, Some(password)))
    }

    fn login_as(&self, user: &Arc<User>, password: Option<PasswordHash>) -> Login {
        // A login that is not final keeps its password, to be checked again.
        let is_final = self.is_complete() && user.born.is_some();
        Login {
            user: Some(user.clone()),
            next: None,
            password: (!is_final).then(|| password.unwrap_or(PasswordHash([0; 32])).into()),
        }
    }

    fn merge(&mut self) {
        let unguarded = Arc::new(User::unguarded());
        let of_map = self.of_map.iter().flatten().map(|(_, it)| &it.1);
        let users = [&unguarded].into_iter().chain(of_map);
        let users = users
            .filter(|it| !self.is_fixed(&it.name))
            .chain(&self.of_file);
        self.all = users.map(|it| (it.name.clone(), it.clone())).collect();
        self.has_changed = true;
    }
}

impl Login {
    /// Whether its requests need no check.
    #[inline]
    pub fn is_unlimited(&self) -> bool {
        self.next.is_none() && self.user.as_ref().is_some_and(|it| it.is_unlimited)
    }

    pub fn is_authenticated(&self) -> bool {
        self.user.is_some()
    }

    pub fn is_revoked(&self) -> bool {
        self.is_authenticated() && Arc::ptr_eq(self.user(), User::nobody())
    }

    /// Its user as that is now.
    pub fn user(&self) -> &Arc<User> {
        self.next.as_ref().unwrap_or(self.user_of_request())
    }

    /// Its user as that was when the front request began.
    #[inline]
    pub fn user_of_request(&self) -> &Arc<User> {
        self.user.as_ref().unwrap_or_else(|| User::nobody())
    }

    /// Returns whether the user has changed since the last request.
    pub(crate) fn begin_request(&mut self) -> bool {
        let Some(next) = self.next.take() else {
            return false;
        };
        self.user = Some(next);
        true
    }

    /// Takes note of a change to the users. Returns false if the connection must end: its user is gone, or is from
    /// the file and has lost this password or got other permissions, or it was let in before the users were known.
    pub fn follow(&mut self, directory: &Directory) -> bool {
        let Some(old) = self.next.as_ref().or(self.user.as_ref()) else {
            return true;
        };
        let new = directory
            .all
            .get(&old.name)
            .filter(|it| it.born == old.born && !self.is_revoked());
        let new = match &self.password {
            None => new,
            Some(password) => find_user(new, old.name.as_bytes(), password)
                .filter(|it| it.selectors == old.selectors),
        };
        if directory.is_complete() && old.born.is_some() {
            self.password = None;
        }
        if new != Some(old) {
            self.next = Some(new.unwrap_or(User::nobody()).clone());
        }
        new.is_some()
    }
}
