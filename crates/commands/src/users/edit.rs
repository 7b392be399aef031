//! What `ACL SETUSER` and `ACL DELUSER` do to the definitions.

use super::{fixed, is_fixed};
use crate::arguments::Args;
use crate::outcome::{Outcome, error, error_from};
use scatterback_protocol::definitions::{Definitions, USERS_BYTES_MAX, UserRecord};
use scatterback_spec::rights::{DEFAULT_USER, Rights};
use scatterback_spec::{Role, User};
use sha2::{Digest, Sha256};

const NAME_BYTES_MAX: usize = 128;
const CHANGE_BYTES_MAX: usize = 64 << 10;

pub enum Edit {
    Set {
        name: String,
        words: Vec<Vec<u8>>,
        /// As the users file has it.
        of_file: Option<Rights>,
    },
    Delete(Vec<String>),
}

impl Edit {
    pub fn set(file: &[User], name: &[u8], words: Args) -> Outcome<Edit> {
        check_size(words)?;
        let (of_file, name) = (fixed(file, name), checked_name(name)?);
        match of_file {
            Some(_) if file.is_empty() => Err(error(
                "ERR the cluster's proxies and tools connect as 'default', so it cannot be changed: \
                 to require logins, give the nodes a users file, as `scatterback local up --auth` does",
            )),
            Some((_, Role::Admin)) => Err(error_from(format!(
                "ERR '{name}' is an admin of the nodes' users file, so only that file can change it"
            ))),
            _ => Ok(Edit::Set {
                name,
                words: words.iter().map(|it| it.to_vec()).collect(),
                of_file: of_file.map(|it| it.0),
            }),
        }
    }

    pub fn delete(file: &[User], names: Args) -> Outcome<Edit> {
        check_size(names)?;
        let name = |name: &&[u8]| match String::from_utf8_lossy(name).into_owned() {
            text if !is_fixed(file, name) => Ok(text),
            text if text == DEFAULT_USER => Err(error("ERR The 'default' user cannot be removed")),
            text => Err(error_from(format!(
                "ERR '{text}' is in the nodes' users file: remove it there"
            ))),
        };
        names
            .iter()
            .map(name)
            .collect::<Outcome<_>>()
            .map(Edit::Delete)
    }

    /// Returns how many it has deleted, if that is what it does.
    pub fn apply(&self, all: &mut Definitions) -> Outcome<Option<u32>> {
        let (name, words, of_file) = match self {
            Edit::Set {
                name,
                words,
                of_file,
            } => (name, words, of_file),
            Edit::Delete(names) => {
                return Ok(Some(
                    names.iter().filter_map(|it| all.users.remove(it)).count() as u32,
                ));
            }
        };
        let add = |sum: Sha256, word: &Vec<u8>| sum.chain_update(Sha256::digest(word));
        let digest = words.iter().fold(Sha256::new(), add).finalize();
        let last_change = u64::from_le_bytes(*digest.first_chunk().expect("it has 32 bytes"));
        let old = match all.users.get(name) {
            // Some rules, such as the removal of a password, would fail the second time.
            Some(record) if record.last_change == last_change => return Ok(None),
            record => record.map(|it| Rights::of_rules(name, &it.rules)),
        };
        let old = match (old, of_file.clone()) {
            (Some(Rights { selectors, .. }), Some(own)) => Rights { selectors, ..own },
            (old, own) => old.or(own).unwrap_or_else(|| Rights::new(name)),
        };
        let words = Vec::from_iter(words.iter().map(Vec::as_slice));
        let new = old.with(&words).map_err(error_from)?;
        if let Some(own) = of_file
            && (!new.is_on
                || new.takes_any_password
                || new.passwords.iter().any(|it| !own.passwords.contains(it)))
        {
            return Err(error_from(format!(
                "ERR '{name}' is in the nodes' users file, which alone says how it logs in: keep it on, and set no password"
            )));
        }
        let rules = new.rules(of_file.is_none()).into();
        all.users
            .insert(name.clone(), UserRecord { last_change, rules });
        match all.users_bytes() {
            ..=USERS_BYTES_MAX => Ok(None),
            _ => Err(error(
                "ERR the rules of all users together may take 256 KiB",
            )),
        }
    }
}

fn check_size(words: Args) -> Outcome {
    match words.iter().map(|it| it.len() + 1).sum() {
        ..=CHANGE_BYTES_MAX => Ok(()),
        _ => Err(error("ERR a change to the users may have 64 KiB")),
    }
}

fn checked_name(name: &[u8]) -> Outcome<String> {
    if name.iter().any(|it| it.is_ascii_whitespace() || *it == 0) {
        return Err(error(
            "ERR Usernames can't contain spaces or null characters",
        ));
    }
    let is_fit =
        |it: &&str| (1..=NAME_BYTES_MAX).contains(&it.len()) && !it.contains(char::is_control);
    let name = str::from_utf8(name).ok().filter(is_fit).map(String::from);
    name.ok_or(error("ERR a user's name must be text of 1 to 128 bytes"))
}
