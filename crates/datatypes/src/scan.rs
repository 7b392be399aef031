//! The options and cursors that all scans share.

use crate::arguments::{Args, Keyword, excerpt, integer};
use crate::outcome::{Outcome, SYNTAX, error, error_from};
use crate::view::REQUEST_WORK_MAX;
use scatterback_keyspace::collection::Type;
use scatterback_protocol::Slot;
use scatterback_resp::glob;

/// `COUNT` is a hint, and no more than this is taken.
pub const COUNT_MAX: usize = 10_000;
/// What comparing one byte with one item of a pattern costs, in bytes copied.
const MATCH_WORK: usize = 4;
/// A scan goes no further once matching what it has found may cost this much.
pub const MATCHING_WORK_MAX: usize = REQUEST_WORK_MAX / 4;

/// The options of `SCAN`, and of the scans of collections.
pub struct Scan<'a> {
    pub count: usize,
    pub with_values: bool,
    pub pattern: Option<Pattern<'a>>,
    pub type_name: Option<Keyword>,
    pub slot: Option<Slot>,
}

#[derive(Clone, Copy)]
pub struct Pattern<'a> {
    pub text: &'a [u8],
    /// From its first star on, it may be tried again at each byte of a name.
    retried_bytes: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Subject {
    Keys,
    KeysOfCluster,
    Items(Type),
}

impl<'a> Scan<'a> {
    pub fn matching(pattern: &'a [u8]) -> Scan<'a> {
        Scan {
            count: 0,
            with_values: false,
            pattern: Some(Pattern::new(pattern)),
            type_name: None,
            slot: None,
        }
    }

    pub fn cursor(argument: &[u8]) -> Outcome<u64> {
        str::from_utf8(argument)
            .ok()
            .and_then(|text| text.parse().ok())
            .ok_or(error("ERR invalid cursor"))
    }

    pub fn parse(mut args: Args<'a>, subject: Subject) -> Outcome<Scan<'a>> {
        let mut scan = Scan {
            count: 10,
            with_values: true,
            pattern: None,
            type_name: None,
            slot: None,
        };
        while let Some(word) = args.split_off_first() {
            let mut value = || args.split_off_first().copied().ok_or(SYNTAX);
            match (Keyword::new(word).as_str(), subject) {
                ("count", _) => match integer(value()?)? {
                    ..1 => return Err(SYNTAX),
                    count => scan.count = COUNT_MAX.min(count as usize),
                },
                ("match", _) => scan.pattern = Some(Pattern::new(value()?)),
                ("type", Subject::Keys | Subject::KeysOfCluster) => {
                    scan.type_name = Some(known_type(value()?)?)
                }
                ("slot", Subject::KeysOfCluster) => {
                    if scan.slot.replace(slot_number(value()?)?).is_some() {
                        return Err(error("ERR SLOT option can only be specified once"));
                    }
                }
                ("novalues", Subject::Items(Type::Hash))
                | ("noscores", Subject::Items(Type::SortedSet)) => scan.with_values = false,
                ("noscores", _) => {
                    return Err(error("ERR NOSCORES option can only be used in ZSCAN"));
                }
                ("novalues", _) => {
                    return Err(error("ERR NOVALUES option can only be used in HSCAN"));
                }
                _ => return Err(SYNTAX),
            }
        }
        Ok(scan)
    }

    /// Drops the items whose names do not match. Returns the work done, which may be too much.
    pub fn filter<T>(&self, items: &mut Vec<T>, name: fn(&T) -> &[u8]) -> usize {
        let Some(pattern) = self.pattern else {
            return 0;
        };
        let worst_cases = || items.iter().map(|it| self.matching_work(name(it)));
        let worst: usize = worst_cases().sum();
        // The worst case is reckoned more tightly than a budget's steps, but seldom comes about.
        let mut budget = glob::Budget::new(match worst {
            ..=REQUEST_WORK_MAX => usize::MAX,
            _ if worst_cases().any(|it| it > REQUEST_WORK_MAX) => return worst,
            _ => REQUEST_WORK_MAX,
        });
        items.retain(|it| budget.matches(pattern.text, name(it)) == Some(true));
        budget.spent().min(worst)
    }

    /// The most that matching this name can cost.
    pub fn matching_work(&self, name: &[u8]) -> usize {
        let work = |it: Pattern| (it.text.len() + it.retried_bytes * name.len()) * MATCH_WORK;
        self.pattern.map_or(0, work)
    }
}

impl Pattern<'_> {
    fn new(text: &[u8]) -> Pattern<'_> {
        let retried_bytes = text.iter().skip_while(|&&byte| byte != b'*').count();
        Pattern {
            text,
            retried_bytes,
        }
    }
}

pub fn slot_number(text: &[u8]) -> Outcome<Slot> {
    let slot = u16::try_from(integer(text)?).ok();
    (slot.and_then(|it| it.try_into().ok())).ok_or(error("ERR Invalid or out of range slot"))
}

fn known_type(name: &[u8]) -> Outcome<Keyword> {
    let keyword = Keyword::new(name);
    match keyword.as_str() {
        "string" | "hash" | "list" | "set" | "zset" | "stream" => Ok(keyword),
        _ => Err(error_from(format!(
            "ERR unknown type name '{}'",
            excerpt(name)
        ))),
    }
}
