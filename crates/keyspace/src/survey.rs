//! Finds out whether a missing segment holds nothing of a large collection (rule: no-torn-collections).
//!
//! That is so once every page of its trees is settled. A request that is to write the collection asks for the search
//! as it would for a key that it lacks.

use crate::pages::{Pages, TREES_MAX};
use crate::tree::Branch;
use scatterback_log::{Entry, Gap, Kind, Log, Write, hidden_tag};
use scatterback_protocol::{Seq, Slot};

const PURPOSE: u8 = b'?';
/// They take well under a millisecond.
const PAGES_A_STEP: usize = 256;

/// If this write to a slot with a missing segment has to wait for a search, the key that stands for that.
pub fn awaited_by(
    write: &Write,
    log: &Log,
    slot: Slot,
    final_above: Option<Seq>,
) -> Option<Vec<u8>> {
    let id = Gap::at_risk(write, final_above).filter(|&it| !log.surveys.is_whole(slot, it))?;
    Some([&hidden_tag(slot)[..], &[PURPOSE], &id.to_le_bytes()].concat())
}

/// The collection that such a key names.
pub fn collection_of(slot: Slot, key: &[u8]) -> Option<u64> {
    let id = key
        .strip_prefix(&hidden_tag(slot))?
        .strip_prefix(&[PURPOSE])?;
    Some(u64::from_le_bytes(id.try_into().ok()?))
}

/// Visits some more pages, and returns those that are left. `read` fails for a key that is not settled.
pub fn step<'l>(
    (slot, id): (Slot, u64),
    unvisited: Option<Vec<u64>>,
    mut read: impl FnMut(&[u8]) -> Option<Option<Entry<'l>>>,
) -> Vec<u64> {
    let pages = Pages::with_id(id);
    let mut read = |key: &[u8]| {
        Some(
            read(key)?
                .filter(|it| it.kind == Kind::Page)
                .map_or(&[][..], |it| it.value),
        )
    };
    let mut unvisited = unvisited.unwrap_or_else(|| (0..TREES_MAX).collect());
    let mut unsettled = Vec::new();
    for _ in 0..PAGES_A_STEP {
        let Some(number) = unvisited.pop() else { break };
        let mut visit = || {
            if let branch @ [1..=u8::MAX, ..] = read(&pages.page_key(slot, number))? {
                let branch = Branch::decode(branch, read(&pages.tally_key(slot, number))?).ok()?;
                unvisited.extend(branch.children().iter().map(|it| it.page));
            }
            Some(())
        };
        if visit().is_none() && !scatterback_probes::Mutant::SurveySkipsPages.is_on() {
            unsettled.push(number);
        }
    }
    unvisited.extend(unsettled);
    unvisited
}
