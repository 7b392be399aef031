//! `KEYS`, which takes as many short turns as it needs.
//!
//! It walks through the node's slots once, and follows the writes that are made meanwhile. So it shows the
//! instant at which its walk ends.

use super::cluster::my_slots;
use super::scans::{self, SCAN_OUTRUN};
use crate::outcome::{Outcome, Stop, TOO_MUCH, error, refused};
use crate::reply::Reply;
use crate::request::Request;
use crate::session::Stage;
use crate::view::{FRESH_BYTE_WORK, REQUEST_WORK_MAX, STEP_WORK};
use scatterback_datatypes::scan::Scan;
use scatterback_protocol::Slot;
use std::collections::{BTreeMap, VecDeque};

/// So many entries take a few tenths of a millisecond.
const ENTRIES_PER_STEP: usize = 500;
/// The slots have changed so often, or so much was written that it could not be followed.
const BEGINNINGS_MAX: u32 = 4;
const CHANGE_OVERHEAD_BYTES: usize = 64;

/// How far an unfinished `KEYS` has come.
#[derive(Default)]
pub struct Listing {
    /// None once the walk has ended.
    cursor: Option<u64>,
    beginnings: u32,
    /// How often the node's slots had changed. After another change it begins again.
    slot_changes: u64,
    new_keys_from: u64,
    /// The matching keys that were written since it began, and whether they exist.
    changed: BTreeMap<Box<[u8]>, bool>,
    /// What each step of the walk has found, and the same without the changed keys.
    found: VecDeque<Names>,
    kept: VecDeque<Names>,
    reply: Option<Reply>,
    bytes: usize,
}

#[derive(Default)]
struct Names {
    text: Vec<u8>,
    ends: Vec<usize>,
}

pub fn keys(request: &mut Request) -> Outcome {
    scans::begin_step(request, 0)?.ok_or(SCAN_OUTRUN)?;
    let mut listing = match std::mem::take(&mut request.session.front.stage) {
        Stage::Listing(listing) => listing,
        _ => Box::default(),
    };
    let mut outcome = listing.step(request);
    while matches!(outcome, Err(Stop::Unfinished))
        && listing.cursor.is_none()
        && listing.found.len() + listing.kept.len() <= 1
    {
        outcome = listing.step(request);
    }
    request.session.front.stage = Stage::Listing(listing);
    outcome
}

impl Listing {
    pub fn footprint(&self) -> usize {
        self.bytes
    }

    fn step(&mut self, request: &mut Request) -> Outcome {
        if self.beginnings == 0 || self.cursor.is_some() {
            self.walk(request)?;
        } else if let Some(names) = self.found.pop_front() {
            request.tally.work += names.work();
            let unchanged = names.iter().filter(|&it| !self.changed.contains_key(it));
            self.kept.push_back(unchanged.collect());
        } else if !self.changed.is_empty() {
            let changed = std::iter::from_fn(|| self.changed.pop_first()).take(ENTRIES_PER_STEP);
            self.kept
                .push_back(changed.filter(|it| it.1).map(|it| it.0).collect());
            request.tally.work += ENTRIES_PER_STEP * STEP_WORK;
        } else {
            let reply = self.reply.get_or_insert_with(|| {
                let mut reply = Reply::of_at_most(usize::MAX);
                reply.array(self.kept.iter().map(|it| it.ends.len()).sum());
                reply
            });
            let Some(names) = self.kept.pop_front() else {
                request.tally.shown = request.host.log().last_seq();
                scans::end_visit(request);
                reply.bytes.shrink_to_fit();
                request.reply.adopt(std::mem::take(&mut reply.bytes));
                return Ok(());
            };
            request.tally.work += names.work();
            names.iter().for_each(|name| reply.bulk(name));
        }
        Err(Stop::Unfinished)
    }

    fn walk(&mut self, request: &mut Request) -> Outcome {
        let (scan, ranges) = (Scan::matching(request.args[1]), my_slots(request)?);
        let (now, shared) = (request.clock.now, &mut *request.shared);
        let is_current = self.beginnings > 0 && self.slot_changes == shared.walks.changes;
        if let Some(written) = (shared.new_keys.since(self.new_keys_from)).filter(|_| is_current) {
            let is_mine = |slot| ranges.iter().any(|it| it.contains(slot));
            let mut written = Vec::from_iter(written.filter(|it| is_mine(Slot::of(it.0))));
            if let Some(login) = &request.session.login {
                written.retain(|it| login.rights.may_list(it.0));
            }
            request.tally.work += scan.filter(&mut written, |it| it.0);
            for (name, exists) in written {
                if self.changed.insert(name.into(), exists).is_none() {
                    self.bytes += name.len() + CHANGE_OVERHEAD_BYTES;
                }
            }
        } else {
            *self = Listing {
                cursor: Some(0),
                beginnings: self.beginnings + 1,
                slot_changes: shared.walks.changes,
                ..Listing::default()
            };
        }
        self.new_keys_from = shared.new_keys.follow(now);
        if self.beginnings > BEGINNINGS_MAX {
            return Err(refused(
                "TRYAGAIN this node's keys change too fast for KEYS",
            ));
        } else if request.tally.work > REQUEST_WORK_MAX {
            return Err(TOO_MUCH);
        } else if self.bytes > shared.config.buffer_bytes_max / 2 {
            return Err(error(
                "ERR too many of this node's keys match for KEYS: use SCAN",
            ));
        }
        let cursor = self.cursor.unwrap_or_default();
        let (found, next) = scans::walk(request, cursor, ENTRIES_PER_STEP, Some(&scan))?;
        let names = Names::from_iter(scans::select(request, found, &scan)?);
        if next.is_none() && cursor > 0 {
            (ranges.iter().flat_map(|it| it.iter()))
                .try_for_each(|it| request.admit_whole_slot(it))?;
        }
        self.bytes += names.text.len() + size_of_val(&*names.ends);
        self.found.extend((!names.ends.is_empty()).then_some(names));
        self.cursor = next;
        Ok(())
    }
}

impl Names {
    fn iter(&self) -> impl Iterator<Item = &[u8]> {
        let starts = std::iter::once(&0).chain(&self.ends);
        (starts.zip(&self.ends)).map(|(&start, &end)| &self.text[start..end])
    }

    fn work(&self) -> usize {
        self.ends.len() * STEP_WORK + self.text.len() * FRESH_BYTE_WORK
    }
}

impl<N: AsRef<[u8]>> FromIterator<N> for Names {
    fn from_iter<I: IntoIterator<Item = N>>(all: I) -> Names {
        let mut names = Names::default();
        for name in all {
            names.text.extend_from_slice(name.as_ref());
            names.ends.push(names.text.len());
        }
        names
    }
}
