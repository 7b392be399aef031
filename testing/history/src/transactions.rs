//! Checks that transactions on many keys were strictly serializable: one order, which agrees with real time,
//! must explain all that they have read.
//!
//! Keys are numbered from 0, and start absent. No number may be written to one key twice.

use std::collections::{BTreeMap, BTreeSet};

/// A key, and its number unless it is absent.
pub type Version = (usize, Option<u64>);

/// Its reads come before its writes. One that was refused without effect is left out.
#[derive(Clone, Debug, Default)]
pub struct Transaction {
    pub sent: u64,
    /// Without an answer it has no reads, and may take effect at any later time, or never.
    pub answered: Option<u64>,
    pub reads: Vec<Version>,
    pub writes: Vec<Version>,
    /// What it writes may vanish at any time, and for good.
    pub expires: bool,
}

/// A beginning of an order.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Prefix {
    /// It has all transactions below this position, except for those that it has `skipped`.
    end: usize,
    skipped: Vec<usize>,
    /// Each key's number, and whether that expires.
    values: Vec<Option<(u64, bool)>>,
}

struct Search {
    /// In the order in which they were sent.
    all: Vec<Transaction>,
    readers: BTreeMap<(usize, u64), Vec<usize>>,
}

/// If there is no such order, returns the transactions around the place that none got past.
pub fn check_transactions(history: &[Transaction]) -> Result<(), Vec<Transaction>> {
    const SHOWN_BEFORE: usize = 16;
    let search = Search::new(history);
    let versions = history
        .iter()
        .flat_map(|it| it.reads.iter().chain(&it.writes));
    let mut furthest = Prefix {
        end: 0,
        skipped: Vec::new(),
        values: vec![None; versions.map(|it| it.0 + 1).max().unwrap_or(0)],
    };
    let (mut open, mut seen) = (vec![furthest.clone()], BTreeSet::new());
    while let Some(prefix) = open.pop() {
        let Some(candidates) = search.candidates(&prefix) else {
            return Ok(());
        };
        let extend = |&next: &usize| Some((next, search.extend(&prefix, next)?));
        let mut longer = Vec::from_iter(candidates.iter().rev().filter_map(extend));
        // A read that fits can do no harm by going first.
        let is_idle = |(next, it): &(usize, Prefix)| {
            search.all[*next].writes.is_empty() && it.values == prefix.values
        };
        if let Some(read) = longer.iter().position(is_idle) {
            longer = vec![longer.swap_remove(read)];
        }
        let longer = longer.into_iter().map(|it| it.1);
        open.extend(longer.filter(|it| seen.insert(it.clone())));
        if prefix.end - prefix.skipped.len() > furthest.end - furthest.skipped.len() {
            furthest = prefix;
        }
    }
    let stuck = search.candidates(&furthest).unwrap_or_default();
    let recent = furthest.end.saturating_sub(SHOWN_BEFORE)..furthest.end;
    let shown = BTreeSet::from_iter(recent.chain(stuck));
    Err(shown.into_iter().map(|it| search.all[it].clone()).collect())
}

impl Search {
    fn new(history: &[Transaction]) -> Search {
        let read = BTreeSet::from_iter(history.iter().flat_map(|it| &it.reads));
        let may_matter = |it: &&Transaction| {
            it.answered.is_some() || it.expires || it.writes.iter().any(|it| read.contains(it))
        };
        let mut all = Vec::from_iter(history.iter().filter(may_matter).cloned());
        all.sort_by_key(|it| it.sent);
        let mut readers = BTreeMap::<_, Vec<_>>::new();
        for (position, transaction) in all.iter().enumerate() {
            for &(key, number) in &transaction.reads {
                number.inspect(|&it| readers.entry((key, it)).or_default().push(position));
            }
        }
        Search { all, readers }
    }

    /// Those that may come next. None if no answered one is left.
    fn candidates(&self, prefix: &Prefix) -> Option<Vec<usize>> {
        let (mut found, mut first_answer) = (Vec::new(), u64::MAX);
        for next in (prefix.skipped.iter().copied()).chain(prefix.end..self.all.len()) {
            if self.all[next].sent > first_answer {
                break;
            }
            first_answer = first_answer.min(self.all[next].answered.unwrap_or(u64::MAX));
            found.push(next);
        }
        (first_answer < u64::MAX).then_some(found)
    }

    /// None if it would read something else, or replace a number that another has yet to read.
    fn extend(&self, prefix: &Prefix, next: usize) -> Option<Prefix> {
        let (mut it, transaction) = (prefix.clone(), &self.all[next]);
        it.skipped.extend(it.end..next);
        it.skipped.retain(|&skipped| skipped != next);
        it.end = it.end.max(next + 1);
        for &(key, number) in &transaction.reads {
            it.values[key].take_if(|&mut (_, expires)| expires && number.is_none());
            (it.values[key].map(|it| it.0) == number).then_some(())?;
        }
        for &(key, number) in &transaction.writes {
            it.values[key] = number.map(|it| (it, transaction.expires));
        }
        let replaced = (0..it.values.len()).filter(|&key| it.values[key] != prefix.values[key]);
        let readers = replaced.filter_map(|key| self.readers.get(&(key, prefix.values[key]?.0)));
        let has_run = |reader: &usize| *reader < it.end && !it.skipped.contains(reader);
        let is_sound = readers.flatten().all(has_run);
        is_sound.then_some(it)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each is "SENT ANSWERED" and words such as `ra1`, for a read of 1 from the first key. 0 stands for
    /// no value or no answer, and `x` makes its writes expire.
    fn is_sound(history: &str) -> bool {
        let parse = |text: &str| {
            let (mut words, some) = (text.split(' '), |it: &str| {
                it.parse().ok().filter(|&n| n > 0)
            });
            let mut it = Transaction {
                sent: words.next().unwrap().parse().unwrap(),
                answered: some(words.next().unwrap()),
                ..Transaction::default()
            };
            for word in words {
                let version = || (usize::from(word.as_bytes()[1] - b'a'), some(&word[2..]));
                match &word[..1] {
                    "r" => it.reads.push(version()),
                    "w" => it.writes.push(version()),
                    _ => it.expires = true,
                }
            }
            it
        };
        check_transactions(&Vec::from_iter(history.split("; ").map(parse))).is_ok()
    }

    #[test]
    fn an_order_is_found_whenever_there_is_one() {
        for history in [
            "1 9 wa1 wb1; 2 3 ra0 rb0; 4 5 rb1; 6 7 ra1",
            "1 9 ra2 wb1; 2 9 rb0 wa2",
            "1 0 wa1 wb1; 2 3 wa2; 4 5 ra2 rb0; 6 7 ra1 rb1",
            "1 0 wa1; 2 3 ra0",
            "1 2 wa1; 3 0 wa0; 4 5 ra0",
            "1 2 wa1 wb1 x; 3 4 ra0 rb1",
        ] {
            assert!(is_sound(history), "{history}");
        }
    }

    #[test]
    fn every_kind_of_anomaly_is_found() {
        for (name, history) in [
            ("a torn read", "1 9 wa1 wb1; 2 3 ra1 rb0"),
            ("half after half", "1 9 wa1 wb1; 2 3 ra1; 4 5 rb0"),
            ("a stale read", "1 2 wa1 wb1; 3 4 ra0 rb0"),
            ("write skew", "1 9 ra0 wb1; 1 9 rb0 wa2"),
            ("a lost update", "1 9 ra0 wa1; 1 9 ra0 wa2"),
            ("a long fork", "1 9 wa1; 1 9 wb2; 1 9 ra1 rb0; 1 9 ra0 rb2"),
            ("a second run", "1 0 wa1; 2 3 ra1 wa2; 4 5 ra1"),
            ("a revival", "1 2 wa1 x; 3 4 ra0; 5 6 ra1"),
            ("a refused write", "1 2 ra7"),
        ] {
            assert!(!is_sound(history), "{name}");
        }
    }
}
