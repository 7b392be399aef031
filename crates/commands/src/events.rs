//! Keyspace notifications, from the running of a command until they are on the bus (rule: events-are-whole-or-closed).
//!
//! A view notes which keys a command writes, and the command's row names the events. Those of a key are always
//! published by its owner, in the order of its log. So a trade's home hands each participant its share, and a write
//! that would replace a key unread looks at it first, which waits for a trade that has promised it.

use crate::arguments::Args;
use crate::host::Host;
use crate::outcome::Outcome;
use crate::pubsub::events::{Bulletin, Outlet};
use crate::shared::Shared;
use crate::view::STEP_WORK;
use crate::view::notes::{self, Note, Notebook};
use scatterback_datatypes::Call;
use scatterback_log::{Log, expiries};
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::definitions::Definitions;
use scatterback_protocol::events::{Classes, Events};
use scatterback_protocol::{Seq, Slot, Time};
use scatterback_spec::Command;
use scatterback_spec::events::{self, BY_EVENT, BY_KEY, EXPIRED, Left, NEW, Tells};
use scatterback_spec::settings::NOTIFY_KEYSPACE_EVENTS;
use std::collections::{BTreeMap, VecDeque};

/// About a millisecond.
const TURN_WORK: usize = 2 << 20;
/// No write waits for a subscriber. So beyond this, all events that wait are given up.
const QUEUED_BYTES_MAX: usize = 64 << 20;
const OVERHEAD_BYTES: usize = 128;

/// The events that have yet to be published.
#[derive(Default)]
pub struct Notifier {
    /// Those that the cluster's setting turns on, by the last map that this node had.
    pub classes: Classes,
    /// The version of that map. A slot's next owner writes only by later ones.
    pub(crate) map_version: u64,
    /// In the order of their writes.
    queue: VecDeque<Queued>,
    bytes: usize,
    /// How far the first of them is published.
    offset: usize,
    /// Those of trades whose outcome is not known, by their slots and commits.
    promised: BTreeMap<(Slot, u64), Events>,
    has_said_farewell: bool,
}

/// The events of one slot that go out once a record is saved. If they are incomplete, a gap does.
struct Queued {
    after: Seq,
    place: (Slot, u64),
    classes: Classes,
    events: Events,
}

/// Runs a write command on a view that takes notes.
#[inline(never)]
pub(crate) fn run_noting<'a, 'log>(
    call: &mut Call<'a, 'log>,
    (command, args): (&Command, Args<'a>),
    run: impl FnOnce(&mut Call<'a, 'log>) -> Outcome,
) -> Outcome {
    let (mut absent, tells_of_new) = (Vec::new(), notes::classes(&call.keys).has(Classes::NEW));
    if command.effect.discards() && !Mutant::BlindWritesPassEvents.is_on() || tells_of_new {
        let destination = command.destination(args);
        let keys = (command.keys_in(args)).filter(|key| destination.is_none_or(|it| it == *key));
        call.keys.gather(keys, |view, key| {
            absent.extend((!notes::exists(view, key)? && tells_of_new).then_some(key));
            Ok(())
        })?;
        absent.sort_unstable();
    }
    notes::of(&mut call.keys).map(Notebook::settle);
    let outcome = run(call);
    let Notebook { events, notes } = notes::of(&mut call.keys).expect("it takes notes");
    if matches!(command.tells, Tells::Renaming) {
        notes.sort_by_key(|it| it.1 != args[1]);
    }
    for of_key in notes.chunk_by(|one, other| one.1 == other.1) {
        let (key, mut left) = (of_key[0].1, None);
        for (note, _) in of_key {
            match *note {
                Note::Found(event) => events.push(event, key),
                Note::Written(it) => left = Some(it),
                Note::Named(_) => {}
            }
        }
        let Some(left) = left else { continue };
        let is_new = left != Left::Nothing && absent.binary_search(&key).is_ok();
        let (first, last) = events::of_key((command, args), key, left);
        let named = of_key.iter().filter_map(|it| match it.0 {
            Note::Named(event) => Some(event),
            _ => None,
        });
        let before = is_new
            .then_some(NEW)
            .into_iter()
            .chain(first.into_iter().flatten());
        (before.chain(named).chain(last)).for_each(|it| events.push(it, key));
    }
    let count = notes.drain(..).len();
    call.keys.count_work(count * STEP_WORK);
    outcome
}

impl Notifier {
    /// Returns whether any events are on.
    pub(crate) fn follow(&mut self, all: &Definitions) -> bool {
        let classes = Classes::parse(NOTIFY_KEYSPACE_EVENTS.value(all));
        self.classes = classes.unwrap_or_default().in_effect();
        !self.classes.is_empty()
    }

    /// For writes to this slot that count once `after` is saved.
    pub(crate) fn add(&mut self, mut events: Events, slot: Slot, after: Seq) {
        let (classes, place) = (self.classes, (slot, self.map_version));
        if classes.is_empty() || events.bytes() == 0 && events.classes().has(classes) {
            return;
        }
        if self.bytes + events.bytes() > QUEUED_BYTES_MAX {
            (self.bytes, self.offset, events) = Default::default();
            self.queue.clear();
        }
        self.bytes += events.bytes() + OVERHEAD_BYTES;
        self.has_said_farewell = false;
        self.queue.push_back(Queued {
            after,
            place,
            classes,
            events,
        });
    }

    /// A trade has promised its writes to this slot.
    pub(crate) fn note_promise(&mut self, promise: (Slot, u64), events: Option<&Events>) {
        match events {
            Some(events) => self.promised.insert(promise, events.clone()),
            None => self.promised.remove(&promise),
        };
    }

    /// The promised writes count, or may. If an earlier owner has promised them, their events are missing.
    pub(crate) fn note_outcome(&mut self, promise: (Slot, u64), is_known: bool) {
        let events = self.promised.remove(&promise).filter(|_| is_known);
        if events.is_some() || !Mutant::PromisedEventsMoveSilently.is_on() {
            // The promise and the verdict are saved.
            self.add(events.unwrap_or_default(), promise.0, Seq(0));
        }
    }

    /// The records after this one are gone.
    pub(crate) fn drop_unsaved(&mut self, saved: Seq) {
        let dropped = self.queue.iter().filter(|it| it.after > saved);
        self.bytes -= (dropped.map(|it| it.events.bytes() + OVERHEAD_BYTES)).sum::<usize>();
        self.queue.retain(|it| it.after <= saved);
    }

    /// The log is dead, so every node closes its subscribers.
    pub fn abandon_log(&mut self) {
        *self = Notifier {
            classes: self.classes,
            ..Notifier::default()
        };
    }

    pub fn is_idle(&self) -> bool {
        self.queue.is_empty()
    }
}

/// Tells of the keys that the log has found expired. To be called before the next map is followed.
#[inline]
pub fn collect_expired(
    log: &mut Log,
    Shared {
        notifier, tracking, ..
    }: &mut Shared,
) {
    let is_wanted = notifier.classes.has(Classes::EXPIRED) || tracking.is_on();
    for key in expiries::take_expired(log, is_wanted) {
        let (slot, mut events) = (Slot::of(&key), Events::of(notifier.classes));
        events.push(EXPIRED, &key);
        notifier.add(events, slot, log.last_seq());
        tracking.note(slot, [&key[..]].into_iter(), log.last_seq(), None);
    }
}

/// Publishes a turn's share of the events whose writes are saved. Returns whether it could go on at once.
#[inline]
pub fn spread(now: Time, host: &mut dyn Host, shared: &mut Shared) -> bool {
    let notifier = &shared.notifier;
    (!notifier.classes.is_empty() || !notifier.is_idle()) && spread_some(now, host, shared)
}

fn spread_some(now: Time, host: &mut dyn Host, shared: &mut Shared) -> bool {
    let (it, promises) = (&mut shared.notifier, shared.trades.promises());
    if it.promised.len() > promises.len() {
        it.promised.retain(|place, _| promises.contains_key(place));
    }
    let is_saved =
        |it: &&Queued| host.log().is_saved(it.after) || Mutant::MessageBeforeSaved.is_on();
    let mut ready = it
        .queue
        .iter()
        .take(TURN_WORK / STEP_WORK)
        .take_while(is_saved)
        .count();
    let Some(myself) = host.myself() else {
        return false;
    };
    let (is_leaving, bus) = (shared.pubsub.is_leaving, &mut *shared.pubsub);
    let (mut outlet, mut channel, mut work) = (Outlet { bus, myself, now }, Vec::new(), 0);
    let mut is_gap = false;
    while ready > 0 && work < TURN_WORK && outlet.has_room() {
        let Queued {
            place,
            classes,
            ref events,
            ..
        } = it.queue[0];
        work += STEP_WORK;
        if !events.classes().has(classes) {
            Mark::EventsLeftOut.hit();
            if !std::mem::replace(&mut is_gap, true) {
                outlet.issue(Bulletin::Gap);
            }
        } else if let Some((name, key)) = events.read(&mut it.offset) {
            let kinds = [
                (Classes::BY_KEY, [BY_KEY, key, name]),
                (Classes::BY_EVENT, [BY_EVENT, name, key]),
            ];
            for (_, [prefix, rest, payload]) in kinds.into_iter().filter(|it| classes.has(it.0)) {
                channel.clear();
                channel.extend(prefix.iter().chain(rest));
                work += 2 * STEP_WORK + outlet.publish(&channel, payload, place);
            }
            continue;
        }
        it.bytes -= events.bytes() + OVERHEAD_BYTES;
        it.queue.pop_front();
        (it.offset, ready) = (0, ready - 1);
    }
    let has_no_slots =
        || (host.map()).is_some_and(|it| it.assignments().all(|it| it.log != myself.log));
    if is_leaving && !it.has_said_farewell && it.is_idle() && has_no_slots() {
        it.has_said_farewell = true;
        outlet.issue(Bulletin::Farewell);
    }
    work >= TURN_WORK
}
