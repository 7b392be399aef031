//! One run of a trade's commands on the copies of its keys. If that takes long, it is a job like any other.

use super::BATCH_BYTES;
use super::order::{Needs, Order, parsing_work};
use crate::arguments::Args;
use crate::outcome::{Cause, Outcome, Stop, TOO_MUCH, refused, too_large};
use crate::pubsub::Publication;
use crate::receipts;
use crate::request::Call;
use crate::view::{LOOKUP_WORK, Summary, View};
use crate::written::{Named, dating};
use scatterback_keyspace::borrowed::Borrowed;
use scatterback_keyspace::supply::Supply;
use scatterback_log::{KEY_BYTES_MAX, Kind, Write, WriteList};
use scatterback_protocol::Slot;
use scatterback_protocol::trade::{FOREIGN_CHANNEL, asking_for_home};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::{Arc, Mutex};

const GUESSES_MAX: usize = 4096;

/// What a run needs, on either thread, and where it leaves what it has found.
pub struct Run {
    pub(super) borrowed: Arc<Borrowed>,
    pub(super) marks: Arc<BTreeMap<Vec<u8>, u64>>,
    /// For each slot that has lent, the ids that its new collections may have.
    pub(super) new_ids: Arc<BTreeMap<Slot, Range<u64>>>,
    /// The client and the number that `ONCE` has given.
    pub(super) receipt: Option<(Vec<u8>, u64)>,
    /// It has been run so often that it also asks for the neighbours of a page that it lacks.
    pub(super) guesses: bool,
    /// For the entries that it writes, if they get any.
    pub(super) date: Option<scatterback_log::Date>,
    /// As far as earlier runs have shown. The first runs no command.
    pub has_script: bool,
    /// A script that has lacked keys so often runs as a job, and waits for each that it lacks.
    pub supply: Option<Arc<Supply>>,
    pub(super) finding: Mutex<Option<(Needs, Finding)>>,
}

pub enum Finding {
    /// These keys are yet to be borrowed, as so much work has shown.
    Lacks(BTreeMap<Slot, WriteList>, usize),
    /// It needs so many ids for new collections.
    LacksIds(u32),
    /// See [`check_name`].
    NameTaken,
    /// With each slot's writes, in parts that fit a message.
    Ran(Box<Ran>, BTreeMap<Slot, VecDeque<WriteList>>),
}

/// What counts once the trade does.
#[derive(Default)]
pub struct Ran {
    pub reply: Vec<u8>,
    /// What stands for that in its receipt, if it is too long.
    pub in_receipt: Option<[u8; 2]>,
    pub summary: Summary,
    pub publications: Vec<Publication>,
    pub named: Named,
}

impl Run {
    /// It never takes effect by itself, and is held for [`Cause::Trading`] if it has a finding.
    pub fn perform<'a>(&self, call: &mut Call<'a, '_>, args: Args<'a>) -> Outcome {
        call.keys.charge(parsing_work(args))?;
        let order = Order::parse(args, Some(call.role), call.keys.arena())?;
        let needs = order.needs();
        call.keys.charge(needs.keys * LOOKUP_WORK)?;
        let finding = self.find(call, &order)?;
        *self.finding.lock().expect("nothing panics under it") = Some((needs, finding));
        Err(Stop::Held(order.home, Cause::Trading))
    }

    /// How far it has come, if it lacks a key.
    pub fn work_until_lack(&self) -> Option<usize> {
        match *self.finding.lock().ok()? {
            Some((_, Finding::Lacks(_, work))) => Some(work),
            _ => None,
        }
    }

    pub(super) fn take_finding(&self) -> Option<(Needs, Finding)> {
        self.finding.lock().ok()?.take()
    }

    fn find<'a>(&self, call: &mut Call<'a, '_>, order: &Order<'a>) -> Outcome<Finding> {
        let most = call.keys.value_bytes_max();
        let lacks = |keys: &mut dyn Iterator<Item = &[u8]>, work| {
            let mut wanted = BTreeMap::<_, Vec<_>>::new();
            for (slot, key) in keys.map(|it| self.borrowed.place_of(it)) {
                if wanted.entry(slot).or_default().push_mut(key).len() > KEY_BYTES_MAX {
                    return Err(too_large(most));
                }
            }
            if !self.new_ids.contains_key(&order.home) {
                wanted.entry(order.home).or_default();
            }
            let wanted = BTreeMap::from_iter(wanted.into_iter().map(|(slot, mut keys)| {
                keys.sort_unstable();
                keys.dedup();
                (slot, keys.iter().map(|it| Write::tombstone(it)).collect())
            }));
            Ok((!wanted.is_empty()).then_some(Finding::Lacks(wanted, work)))
        };
        if order.keys().any(|it| self.borrowed.is_hidden(it)) {
            return Ok(Finding::NameTaken);
        } else if let Some(lack) = lacks(&mut order.keys().filter(|it| !self.borrowed.has(it)), 0)?
        {
            return Ok(lack);
        }
        let across = View::across(&call.keys, self.borrowed.clone(), self.supply.clone());
        let own = std::mem::replace(&mut call.keys, across);
        let outcome = order.run(call, |key| self.marks.get(key).copied());
        let mut keys = std::mem::replace(&mut call.keys, own);
        let outcome = outcome.and_then(|()| keys.charge(0));
        call.keys.count_work(keys.work());
        call.keys.count_use_of_time(keys.has_used_time());
        call.keys.has_used_micros |= keys.has_used_micros;
        call.keys.micros = keys.micros;
        let (reply, has_overflowed) = (call.reply.written().to_vec(), call.reply.overflowed());
        call.reply.rewind(0);
        // The next run has them all from its start, with their marks and ids.
        if self.supply.as_ref().is_some_and(|it| it.is_used()) {
            return Ok(Finding::Lacks(BTreeMap::new(), keys.work()));
        }
        // A script may write keys that it has neither named nor read.
        let written = keys.writes().iter().map(|it| it.key);
        let unread = written.filter(|it| !self.borrowed.is_hidden(it) && !self.borrowed.has(it));
        let mut unread = Vec::from_iter(unread).into_iter();
        match outcome {
            Ok(()) if call.lacks_count => return Err(Stop::Held(order.home, Cause::Counting)),
            Err(Stop::Held(..)) => {
                let effects = keys.into_effects();
                // Those cost about as much as the run that each may spare.
                let count = usize::from(self.guesses) * effects.work / LOOKUP_WORK;
                let guessed = self
                    .borrowed
                    .near(effects.awaited[0], count.min(GUESSES_MAX));
                let wanted = effects
                    .awaited
                    .iter()
                    .copied()
                    .chain(guessed.iter().map(Vec::as_slice));
                let lack = lacks(&mut unread.chain(wanted), effects.work)?;
                return Ok(lack.expect("a view is held only for keys that it lacks"));
            }
            Err(stop) => return Err(stop),
            Ok(()) if has_overflowed => return Err(TOO_MUCH),
            Ok(()) if let Err(refusal) = keys.check_sizes() => return Err(refusal),
            Ok(()) if let Some(lack) = lacks(&mut unread, keys.work())? => return Ok(lack),
            Ok(()) => {}
        }
        let is_foreign = |it: &Publication| it.is_sharded() && Slot::of(it.channel()) != order.home;
        if let Some(foreign) = call.publications.iter().find(|it| is_foreign(it))
            && call.keys.level < scatterback_protocol::FeatureLevel::RELEASE_0_6
        {
            return Err(match order.keys().next() {
                Some(_) => refused(FOREIGN_CHANNEL),
                None => Stop::Refused(asking_for_home(Slot::of(foreign.channel())).into()),
            });
        }
        keys.set_aside(
            2 * keys
                .writes()
                .iter()
                .map(|it| it.encoded_bytes())
                .sum::<usize>(),
        )?;
        keys.tie_writes();
        call.named.shrink();
        if let Some(date) = self.date {
            dating::date(keys.writes_mut(), call.named, date);
        }
        let mut left = BTreeMap::new();
        let new_id = |slot| {
            left.entry(slot)
                .or_insert(self.new_ids.get(&slot)?.clone())
                .next()
        };
        let Some(mut shares) = self.borrowed.share_out(keys.writes(), new_id) else {
            let anchors = keys.writes().iter().filter(|it| it.kind == Kind::Anchor);
            return Ok(Finding::LacksIds(anchors.count() as u32));
        };
        let mut in_receipt = None;
        if let Some((client, seq)) = &self.receipt {
            in_receipt = receipts::save_in_parts(&mut call.keys, (client, *seq), &reply)?;
            for &part in call.keys.writes() {
                shares.entry(order.home).or_default().push(part);
            }
        }
        let ran = Ran {
            reply,
            in_receipt,
            summary: keys.into_summary(),
            publications: std::mem::take(&mut call.publications),
            named: std::mem::take(call.named),
        };
        let part_bytes = BATCH_BYTES.min(most);
        let shares = shares
            .into_iter()
            .map(|(slot, it)| (slot, in_parts(it, part_bytes)));
        Ok(Finding::Ran(ran.into(), shares.collect()))
    }
}

pub(super) fn in_parts(writes: WriteList, part_bytes: usize) -> VecDeque<WriteList> {
    if writes.bytes() <= part_bytes {
        return [writes].into();
    }
    scatterback_keyspace::plan::in_parts(writes.iter(), part_bytes)
}
