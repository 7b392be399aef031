//! Which keys are rewound.

use crate::copying::Store;
use anyhow::{Context, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use scatterback_protocol::{Slot, SlotRange};
use scatterback_resp::glob;
use std::collections::BTreeSet;
use std::path::Path;

const SLOTS_AT_ONCE: usize = 32;

pub struct Scope {
    pub choice: Choice,
    /// It is put before each key.
    pub prefix: Vec<u8>,
    /// Those in which the keys, without the prefix, can be.
    pub slots: BTreeSet<Slot>,
}

pub enum Choice {
    All,
    Matching(Vec<u8>),
    Listed(BTreeSet<Vec<u8>>),
}

impl Choice {
    /// The file has a key in each line. It may be `-`.
    pub fn listed_in(path: &Path) -> anyhow::Result<Choice> {
        let text = std::fs::read(if path == "-" {
            "/dev/stdin".as_ref()
        } else {
            path
        });
        let keys = text.map_err(Into::into).and_then(|it| lines_of(&it));
        keys.map(Choice::Listed)
            .with_context(|| format!("cannot use the keys in {}", path.display()))
    }
}

fn lines_of(text: &[u8]) -> anyhow::Result<BTreeSet<Vec<u8>>> {
    ensure!(
        !text.starts_with(b"\xff\xfe") && !text.starts_with(b"\xfe\xff"),
        "it is in UTF-16. Save it as UTF-8"
    );
    // Files that have been joined have a byte order mark at the start of each.
    let lines = (text.split(|it| b"\r\n".contains(it)))
        .map(|it| it.strip_prefix("\u{feff}".as_bytes()).unwrap_or(it));
    let keys = BTreeSet::from_iter(
        lines
            .filter(|it| !it.trim_ascii().is_empty())
            .map(Vec::from),
    );
    ensure!(!keys.is_empty(), "it has none");
    Ok(keys)
}

impl Scope {
    pub fn new(choice: Choice, prefix: Vec<u8>, within: SlotRange) -> anyhow::Result<Scope> {
        let mut slots = slots_of(&choice, b"");
        slots.retain(|&it| within.contains(it));
        ensure!(
            !slots.is_empty(),
            "none of those keys can be in the slots {within}"
        );
        Ok(Scope {
            choice,
            prefix,
            slots,
        })
    }

    /// Whether it takes this key of one of its slots.
    pub fn has(&self, key: &[u8]) -> bool {
        match &self.choice {
            Choice::All => true,
            Choice::Matching(pattern) => glob::matches(pattern, key),
            Choice::Listed(keys) => keys.contains(key),
        }
    }

    /// Those in which the keys, with the prefix, can be.
    pub fn written_slots(&self) -> Vec<Slot> {
        match self.prefix.is_empty() {
            true => self.slots.iter().copied().collect(),
            false => slots_of(&self.choice, &self.prefix).into_iter().collect(),
        }
    }

    /// Visits the cluster's keys that are to be rewound, a slot at a time.
    pub async fn sum_over_keys(
        &self,
        store: &Store,
        visit: impl AsyncFn(Vec<Vec<u8>>) -> anyhow::Result<usize>,
    ) -> anyhow::Result<usize> {
        let listing = store.listing().await?;
        let is_within = |key: &[u8]| self.has(key) && self.slots.contains(&Slot::of(key));
        let each = async |slot| {
            let mut keys = listing.keys(slot).await?;
            keys.retain(|it| it.strip_prefix(&self.prefix[..]).is_some_and(is_within));
            visit(keys).await
        };
        let counts = stream::iter(self.written_slots())
            .map(|it| each(it))
            .buffer_unordered(SLOTS_AT_ONCE);
        counts.try_fold(0, async |sum, it| Ok(sum + it)).await
    }
}

/// Where these keys can be, with this before them.
fn slots_of(choice: &Choice, prefix: &[u8]) -> BTreeSet<Slot> {
    let pattern = match choice {
        Choice::Listed(keys) => {
            return keys
                .iter()
                .map(|it| Slot::of(&[prefix, it].concat()))
                .collect();
        }
        Choice::Matching(pattern) => &pattern[..],
        Choice::All => b"*",
    };
    only_slot(prefix, pattern).map_or_else(|| SlotRange::ALL.iter().collect(), |it| [it].into())
}

/// The slot of all keys that are this prefix and a match of this pattern, if they must share one.
fn only_slot(prefix: &[u8], pattern: &[u8]) -> Option<Slot> {
    let plain = pattern.split(|it| b"*?[\\".contains(it)).next()?;
    let start = [prefix, plain].concat();
    let mut tag = start.iter().skip_while(|&&it| it != b'{');
    let has_tag = tag.position(|&it| it == b'}').is_some_and(|at| at > 1);
    (has_tag || plain == pattern).then(|| Slot::of(&start))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pattern_is_confined_to_a_slot_only_if_no_match_can_be_elsewhere() {
        let slot = |prefix: &str, it: &str| only_slot(prefix.as_bytes(), it.as_bytes());
        for (prefix, pattern, key) in [
            ("", "{p}*", "p"),
            ("old:", "a{p}[ab]", "p"),
            ("{o}", "*", "o"),
            ("a", "b", "ab"),
        ] {
            assert_eq!(slot(prefix, pattern), Some(Slot::of(key.as_bytes())));
        }
        for pattern in ["*{p}", "{p*}", "{}{p}*", "\\{p}*", "{p?", "}{*"] {
            assert_eq!(slot("", pattern), None, "{pattern}");
        }
    }

    #[test]
    fn a_list_of_keys_is_read_as_people_save_it() {
        let clean = lines_of(b"a\nb *").unwrap();
        assert_eq!(clean, [b"a".to_vec(), b"b *".to_vec()].into());
        assert_eq!(
            lines_of("\u{feff}a\r\n\r\nb *\r\na\r\n \r\n".as_bytes()).unwrap(),
            clean
        );
        let joined = "\u{feff}a\r\n\u{feff}b *\r\n";
        assert_eq!(lines_of(joined.as_bytes()).unwrap(), clean);
        assert!(lines_of(b"\n").is_err() && lines_of(b"\xff\xfea\0").is_err());
    }
}
