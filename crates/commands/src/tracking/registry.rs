//! The trackers of a node or a proxy, and the commands that change them.

use super::mode::Mode;
use super::table::Table;
use crate::arguments::{Args, Keyword};
use crate::outcome::{Outcome, SYNTAX, error, wrong_arity};
use crate::reply::Reply;
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Included, Unbounded};

/// For the prefixes of all trackers together, and what each takes beyond its own bytes.
const PREFIX_BYTES_MAX: usize = 64 << 20;
const OVERHEAD_BYTES: usize = 256;

/// Its user keeps a `T` for each tracker. For `E` and `R`, see the table.
pub struct Registry<T, E, R> {
    /// No number is used twice, so the table need not hear of a tracker's end.
    pub trackers: BTreeMap<u64, (Mode, T)>,
    pub table: Table<E, R>,
    /// The trackers of each prefix.
    pub prefixes: BTreeMap<Bytes, BTreeSet<u64>>,
    prefix_bytes: usize,
    last_number: u64,
}

/// What `CLIENT LIST` says of a tracker.
#[derive(Clone, Copy)]
pub struct Badge {
    pub redirection: i64,
    pub is_redirect_broken: bool,
    pub is_bcast: bool,
}

/// Whether [`Registry::command`] takes this subcommand of `CLIENT`.
pub fn is_about_tracking(subcommand: &str) -> bool {
    matches!(
        subcommand,
        "tracking" | "caching" | "getredir" | "trackinginfo"
    )
}

impl<T, E, R> Default for Registry<T, E, R> {
    fn default() -> Self {
        Registry {
            trackers: BTreeMap::new(),
            table: Table::default(),
            prefixes: BTreeMap::new(),
            prefix_bytes: 0,
            last_number: 0,
        }
    }
}

impl<T, E, R> Registry<T, E, R> {
    /// Runs a `CLIENT` command of the connection that has this `tracker`, or none.
    pub fn command(
        &mut self,
        (tracker, own): (&mut Option<u64>, T),
        args: Args,
        has_client: impl Fn(u64) -> bool,
        reply: &mut Reply,
    ) -> Outcome {
        let mode = tracker
            .and_then(|it| self.trackers.get_mut(&it))
            .map(|it| &mut it.0);
        match (Keyword::new(args[1]).as_str(), &args[2..]) {
            ("getredir", []) => reply.integer(Mode::redirection(mode.as_deref())),
            ("trackinginfo", []) => Mode::describe(mode.as_deref(), reply),
            ("caching", [answer]) => Mode::except_next(mode, answer).map(|()| reply.ok())?,
            ("tracking", [switch, options @ ..]) => {
                match Keyword::new(switch).as_str() {
                    "on" => {
                        let mode = Mode::parse(mode.as_deref(), options, has_client)?;
                        self.set(tracker, mode, own)?
                    }
                    "off" => self.end(tracker),
                    _ => return Err(SYNTAX),
                }
                reply.ok();
            }
            (name, _) => return Err(wrong_arity(&format!("client|{name}"))),
        }
        Ok(())
    }

    /// Begins a tracker, or changes its mode.
    pub fn set(&mut self, tracker: &mut Option<u64>, mode: Mode, own: T) -> Outcome {
        if self.prefix_bytes + bytes_of(&mode) > PREFIX_BYTES_MAX {
            return Err(error("ERR too many prefixes are tracked"));
        }
        self.last_number += 1;
        let number = tracker.unwrap_or(self.last_number);
        self.end(tracker);
        for prefix in &mode.prefixes {
            self.prefixes
                .entry(prefix.clone())
                .or_default()
                .insert(number);
        }
        self.prefix_bytes += bytes_of(&mode);
        self.trackers.insert(*tracker.insert(number), (mode, own));
        Ok(())
    }

    pub fn end(&mut self, tracker: &mut Option<u64>) {
        let ended = tracker
            .take()
            .and_then(|it| self.trackers.remove_entry(&it));
        let Some((number, (mode, _))) = ended else {
            return;
        };
        self.prefix_bytes -= bytes_of(&mode);
        for prefix in &mode.prefixes {
            if (self.prefixes.get_mut(prefix)).is_some_and(|it| it.remove(&number) && it.is_empty())
            {
                self.prefixes.remove(prefix);
            }
        }
    }

    /// The tracked prefixes with which this key begins.
    pub fn prefixes_of<'r>(&'r self, key: &[u8]) -> impl Iterator<Item = &'r Bytes> {
        let mut longest = Some(key);
        std::iter::from_fn(move || {
            loop {
                let mut earlier = self
                    .prefixes
                    .range::<[u8], _>((Unbounded, Included(longest?)));
                let (prefix, _) = earlier.next_back()?;
                let common = prefix.iter().zip(key).take_while(|it| it.0 == it.1).count();
                if common == prefix.len() {
                    longest = common.checked_sub(1).map(|it| &key[..it]);
                    return Some(prefix);
                }
                longest = Some(&key[..common]);
            }
        })
    }

    pub fn badge(&self, tracker: Option<u64>) -> Option<Badge> {
        self.trackers.get(&tracker?).map(|(mode, _)| Badge {
            redirection: Mode::redirection(Some(mode)),
            is_redirect_broken: mode.is_redirect_broken,
            is_bcast: mode.is_bcast(),
        })
    }

    /// Its lines of `INFO`.
    pub fn figures(&self) -> [(&'static str, usize); 4] {
        [
            ("tracking_clients", self.trackers.len()),
            ("tracking_total_keys", self.table.counts().0),
            ("tracking_total_items", self.table.counts().1),
            ("tracking_total_prefixes", self.prefixes.len()),
        ]
    }
}

fn bytes_of(mode: &Mode) -> usize {
    mode.prefixes
        .iter()
        .map(|it| it.len() + OVERHEAD_BYTES)
        .sum()
}
