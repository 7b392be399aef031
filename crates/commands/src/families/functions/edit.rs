//! What `FUNCTION` does to the libraries.

use super::library::too_large;
use crate::outcome::{Outcome, error, error_from};
use scatterback_protocol::definitions::Definitions;
use scatterback_protocol::functions::{FUNCTIONS_BYTES_MAX, Library};
use std::collections::{BTreeMap, BTreeSet};

pub enum Edit {
    Load(Library, Policy),
    Restore(Vec<Library>, Policy),
    Delete(Vec<u8>),
}

/// What becomes of the libraries that are there.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Policy {
    Append,
    Replace,
    Flush,
}

impl Edit {
    pub fn apply(&self, definitions: &mut Definitions) -> Outcome {
        let old = std::mem::take(&mut definitions.libraries);
        let mut all = BTreeMap::from_iter(old.iter().map(|it| (it.name.as_bytes(), it)));
        let (added, policy) = match self {
            Edit::Load(library, policy) => (std::slice::from_ref(library), *policy),
            Edit::Restore(libraries, policy) => (&libraries[..], *policy),
            Edit::Delete(name) => {
                let last_deleted = &mut definitions.last_deleted;
                match all.remove(&name[..]) {
                    Some(library) => *last_deleted = Some(library.name.clone()),
                    None if (last_deleted.as_ref()).is_some_and(|it| it.as_bytes() == name) => {}
                    None => return Err(error("ERR Library not found")),
                }
                (&[][..], Policy::Append)
            }
        };
        all.retain(|_, _| policy != Policy::Flush);
        for new in added {
            let replaced = all.insert(new.name.as_bytes(), new);
            if replaced.is_some_and(|it| it != new) && policy != Policy::Replace {
                return Err(error_from(format!(
                    "ERR Library '{}' already exists",
                    new.name
                )));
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
        definitions.libraries = all.into_values().cloned().collect();
        match definitions.functions_bytes() {
            ..=FUNCTIONS_BYTES_MAX => Ok(()),
            _ => Err(too_large()),
        }
    }
}
