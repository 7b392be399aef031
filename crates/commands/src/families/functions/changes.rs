//! What `FUNCTION` does to the libraries.

use super::library::too_large;
use crate::definitions;
use crate::outcome::{Outcome, error, error_from};
use crate::reply::Reply;
use scatterback_protocol::definitions::Definitions;
use scatterback_protocol::functions::Library;
use std::collections::{BTreeMap, BTreeSet};

pub enum Change {
    Load(Vec<Library>, Policy),
    Add(Vec<Library>, Policy),
    Delete(Vec<u8>),
}

/// What becomes of the libraries that are there.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Policy {
    Append,
    Replace,
    Flush,
}

impl definitions::Change for Change {
    fn apply(&mut self, next: &mut Definitions) -> Outcome<bool> {
        let mut all = BTreeMap::from_iter(next.libraries.iter().map(|it| (it.name.as_bytes(), it)));
        let mut last_deleted = next.last_deleted.clone();
        let quote = if matches!(self, Change::Load(..)) {
            "'"
        } else {
            ""
        };
        match self {
            Change::Delete(name) => match all.remove(&name[..]) {
                Some(library) => last_deleted = Some(library.name.clone()),
                None if last_deleted
                    .as_ref()
                    .is_some_and(|it| it.as_bytes() == name) => {}
                None => return Err(error("ERR Library not found")),
            },
            Change::Load(libraries, policy) | Change::Add(libraries, policy) => {
                all.retain(|_, _| *policy != Policy::Flush);
                for new in libraries {
                    let replaced = all.insert(new.name.as_bytes(), new);
                    if replaced.is_some_and(|it| it != new) && *policy != Policy::Replace {
                        return Err(error_from(format!(
                            "ERR Library {quote}{}{quote} already exists",
                            new.name
                        )));
                    }
                }
            }
        }
        let (mut names, mut functions) =
            (BTreeSet::new(), all.values().flat_map(|it| &it.functions));
        if let Some(second) = functions.find(|it| !names.insert(it.name.to_ascii_lowercase())) {
            return Err(error_from(format!(
                "ERR Function {} already exists",
                second.name
            )));
        }
        let libraries = Vec::from_iter(all.into_values().cloned());
        let has_changed = libraries != next.libraries;
        (next.libraries, next.last_deleted) = (libraries, last_deleted);
        next.fits().then_some(has_changed).ok_or_else(too_large)
    }

    fn answer(&self, reply: &mut Reply) {
        match self {
            Change::Load(libraries, _) => reply.bulk(&libraries[0].name),
            _ => reply.ok(),
        }
    }
}
