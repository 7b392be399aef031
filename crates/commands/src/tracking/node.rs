//! A node calls a copy back when a change of its key is saved, and whenever it might miss one
//! (rule: copies-are-called-back).

use super::mode::write_keys;
use super::{Entry, Mode, Receiver, Registry};
use crate::arguments::{Args, Keyword};
use crate::host::{Access, Host, Writes};
use crate::outcome::{Cause, Outcome, SYNTAX, Stop};
use crate::reply::Reply;
use crate::request::{Call, Request};
use crate::session::Session;
use bytes::Bytes;
use scatterback_keyspace::notes::{NOTES_MAX, Note, Notes};
use scatterback_probes::Mutant;
use scatterback_protocol::events::Classes;
use scatterback_protocol::machine::ClientId;
use scatterback_protocol::map::ClusterMap;
use scatterback_protocol::{AssignmentId, Clock, LogId, Slot, SlotRange, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// So often a node with trackers has its lease confirmed, and a proxy asks whether its relay has missed anything.
pub const BEAT: Duration = Duration::from_millis(250);
/// A turn that would call back more copies than this calls back all, which takes one message for each tracker.
const COPIES_PER_TURN: usize = 1 << 16;
/// So many bytes of a key count as one more copy.
const COPY_BYTES: usize = 256;

#[derive(Default)]
pub struct Tracking {
    pub registry: Registry<Tracker, (), ()>,
    /// The connections to which messages may be redirected, by the ids of their sessions. A proxy's is not among
    /// them, since it would take a message for a reply.
    pub connections: BTreeMap<u64, ClientId>,
    /// What the port has yet to write.
    pub notices: Vec<Notice>,
    /// A beat has passed, so the port is to look for notices that are stuck behind replies.
    pub is_check_due: bool,
    /// How many copies this turn has called back. Beyond the limit, it has called back all.
    copies: usize,
    next_beat: Time,
    /// What the jurors were asked to confirm at the last beat.
    ticket: Time,
    /// None until there are trackers and a map.
    followed: Option<Followed>,
    /// Nobody deletes expired keys during a replay. This is the first deadline that was read in each such slot.
    deadlines_ms: BTreeMap<Slot, u64>,
}

#[derive(Clone, Copy)]
pub struct Tracker {
    session: u64,
    client: ClientId,
    /// It is a proxy's. It keeps its keys until it gives them up, and hears who has written them.
    is_relay: bool,
}

/// One message for one tracker.
#[derive(Default)]
pub struct Notice {
    pub tracker: u64,
    /// None stands for all, or with a prefix for all that are tracked by any prefix.
    keys: Option<Vec<Bytes>>,
    prefix: Option<Bytes>,
    writer: Option<u64>,
}

/// What matters of the last map.
struct Followed {
    version: u64,
    losses: u32,
    own: Vec<(SlotRange, AssignmentId)>,
    owners: BTreeSet<LogId>,
}

/// The subcommands of `CLIENT` that are [about tracking](super::is_about_tracking).
pub fn command(request: &mut Request) -> Outcome {
    await_unnoted(request);
    let (session, all) = (&mut *request.session, &mut request.shared.tracking);
    let own = Tracker {
        session: session.id,
        client: session.origin.client,
        is_relay: false,
    };
    let has_client = |id| all.connections.contains_key(&id);
    (all.registry).command(
        (&mut session.tracker, own),
        request.args,
        has_client,
        request.reply,
    )
}

/// `CLIENT RELAY`, by which a proxy tracks keys for its clients.
pub fn relay(request: &mut Request, verb: &[u8], names: Args) -> Outcome {
    await_unnoted(request);
    let (session, all) = (&mut *request.session, &mut request.shared.tracking);
    let (verb, mut mode) = (Keyword::new(verb), Mode::default());
    let own = Tracker {
        session: session.id,
        client: session.origin.client,
        is_relay: true,
    };
    request.tally.work += names.len() * crate::view::LOOKUP_WORK;
    match (verb.as_str(), names, session.tracker) {
        ("prefixes", ..) => {
            mode.prefixes = names.iter().map(|it| Bytes::copy_from_slice(it)).collect();
            all.registry.set(&mut session.tracker, mode, own)?;
        }
        ("track", [key], Some(tracker)) => all.add(key, tracker, request.host),
        ("forget", [key], Some(tracker)) => all.remove_readers(key, |_, it| it == tracker),
        // Its answer comes behind the notices of all that was saved before it was sent.
        ("beat", [], Some(_)) => {
            let held = |cause| Err(Stop::Held(Slot::default(), cause));
            if !session.freshness.confirm_beforehand(request.host)
                && !Mutant::CopiesOutliveLease.is_on()
            {
                return held(Cause::Unconfirmed);
            } else if request.host.map().is_none() {
                return held(Cause::OldMap);
            }
        }
        _ => return Err(SYNTAX),
    }
    request.reply.ok();
    Ok(())
}

/// No notes were taken of the writes before the first tracker, so it must not read the values that those replace.
fn await_unnoted(request: &mut Request) {
    if request.session.tracker.is_none() {
        request.tally.shown = request.host.log().last_seq();
    }
}

/// `PUBSUB READS` tells a proxy which keys the scripts of a transaction have read, or nil if they are too many.
pub fn list_reads(call: &mut Call) -> Outcome {
    let notes = &scatterback_keyspace::notes::of(&mut call.keys).notes;
    let count = notes.len();
    if count > NOTES_MAX {
        call.reply.null();
        return Ok(());
    }
    let keys = BTreeSet::from_iter(notes.iter().filter(|it| it.0 == Note::Read).map(|it| it.1));
    call.reply.bulks(&Vec::from_iter(keys));
    call.keys.charge(count * crate::view::STEP_WORK)
}

impl Tracking {
    #[inline]
    pub fn is_on(&self) -> bool {
        !self.registry.trackers.is_empty()
    }

    #[inline]
    pub fn mode(&mut self, tracker: Option<u64>) -> Option<&mut Mode> {
        Some(&mut self.registry.trackers.get_mut(&tracker?)?.0)
    }

    /// A connection is listed once it has sent `CLIENT` or `HELLO`, or has subscribed. The others cost no memory.
    pub(crate) fn list(&mut self, session: &Session) {
        match session.is_ordered {
            true => self.connections.remove(&session.id),
            false => self.connections.insert(session.id, session.origin.client),
        };
    }

    /// A request of this tracker has run. Without notes it was answered from a receipt, and may have read anything.
    pub(crate) fn note_reads(&mut self, tracker: u64, notes: Option<&Notes>, host: &dyn Host) {
        let notes = notes.filter(|it| it.count() <= NOTES_MAX);
        match notes.map(|it| it.iter_from(0).filter(|it| it.0 == Note::Read)) {
            Some(reads) => reads.for_each(|(_, key)| self.add(key, tracker, host)),
            None => self.notices.push(Notice::of_all(tracker)),
        }
    }

    /// A request has relied on this deadline in a slot that is being replayed.
    pub(crate) fn note_deadline(&mut self, slot: Slot, at_ms: u64) {
        let first_ms = self.deadlines_ms.entry(slot).or_insert(at_ms);
        *first_ms = at_ms.min(*first_ms);
    }

    /// These changes are saved.
    pub(crate) fn note_saved(&mut self, notes: &Notes, writer: Option<u64>) {
        if notes.count() > NOTES_MAX {
            return self.call_back_all();
        }
        let mut by_prefix = BTreeMap::<_, BTreeSet<_>>::new();
        for (note, key) in notes.iter_from(0) {
            let writer = match note {
                Note::Written { .. } => writer,
                Note::Event(Classes::EXPIRED | Classes::EVICTED, _) => None,
                _ => continue,
            };
            if !self.afford(1, key) {
                return;
            }
            self.call_back(key, writer);
            for prefix in self.registry.prefixes_of(key) {
                by_prefix
                    .entry((prefix.clone(), writer))
                    .or_default()
                    .insert(key);
                self.copies += 1;
            }
        }
        for ((prefix, writer), keys) in by_prefix {
            let count = self.registry.prefixes[&prefix].len();
            if !keys.iter().all(|key| self.afford(count, key)) {
                return;
            }
            let keys = Vec::from_iter(keys.into_iter().map(Bytes::copy_from_slice));
            for &tracker in &self.registry.prefixes[&prefix] {
                let (mode, own) = &self.registry.trackers[&tracker];
                if !(mode.is_noloop && writer == Some(own.session)) {
                    let (keys, prefix) = (Some(keys.clone()), Some(prefix.clone()));
                    self.notices.push(Notice {
                        tracker,
                        keys,
                        prefix,
                        writer,
                    });
                }
            }
        }
    }

    /// A proxy knows a flush by its having a writer.
    pub(crate) fn note_flush(&mut self) {
        self.call_back_all();
        self.notices.iter_mut().for_each(|it| it.writer = Some(0));
    }

    pub fn call_back_all(&mut self) {
        self.registry.table.clear();
        self.notices.clear();
        (self.notices).extend(self.registry.trackers.keys().copied().map(Notice::of_all));
    }

    /// Calls back the copies whose changes this node might miss. Returns when to be called again.
    #[inline]
    pub(crate) fn watch(&mut self, clock: Clock, host: &mut dyn Host) -> Time {
        if self.is_on() {
            self.watch_trackers(clock, host);
        } else if std::mem::take(&mut self.next_beat) != Time(0)
            || self.registry.table.counts().0 > 0
        {
            self.registry.table.clear();
            (self.followed, self.ticket) = (None, Time(0));
        }
        match self.registry.table.free_some() {
            true => clock.now,
            false if self.is_on() => self.next_beat,
            false => Time::NEVER,
        }
    }

    fn watch_trackers(&mut self, clock: Clock, host: &mut dyn Host) {
        if let Some((map, myself)) = host.map().zip(host.myself())
            && self
                .followed
                .as_ref()
                .is_none_or(|it| it.version != map.version)
        {
            self.follow(map, myself.log);
        }
        if self.next_beat <= clock.now {
            self.beat(clock, host);
        }
        while let Some(key) = self.registry.table.surplus() {
            self.call_back(&key, None);
        }
        self.copies = 0;
    }

    fn beat(&mut self, Clock { now, wall_ms }: Clock, host: &mut dyn Host) {
        let may_be_dead = host.map().is_none() || host.confirmed_at() < self.ticket;
        let can_expire = host.knows_time() && !matches!(host.writes(), Writes::Refused(_));
        let has_overdue = !can_expire && {
            let first_field_ms = host.log().due_hashes().next_slot(None).map(|it| it.0);
            first_field_ms
                .unwrap_or(u64::MAX)
                .min(host.log().first_expiry_ms())
                < wall_ms
        };
        if (may_be_dead && !Mutant::CopiesOutliveLease.is_on() || has_overdue)
            && self.followed.take().is_some()
        {
            self.call_back_all();
        }
        let overdue = Vec::from_iter(self.deadlines_ms.extract_if(.., |_, it| *it < wall_ms));
        self.call_back_slots(overdue.into_iter().map(|it| it.0));
        (self.next_beat, self.ticket, self.is_check_due) = (now + BEAT, host.next_ticket(), true);
        host.ask_confirmation(self.ticket);
    }

    fn follow(&mut self, map: &ClusterMap, log: LogId) {
        let own = map.assignments().filter(|it| it.log == log);
        let owners = map.assignments().filter_map(|it| Some(map.owner(it)?.log));
        let Some(old) = self.followed.replace(Followed {
            version: map.version,
            losses: map.losses.count(),
            own: own.map(|it| (it.slots, it.epoch)).collect(),
            owners: owners.collect(),
        }) else {
            return;
        };
        // A loss elsewhere can make keys here torn.
        if old.losses != map.losses.count() {
            return self.call_back_all();
        }
        let slots =
            (old.own.iter()).flat_map(|&(slots, epoch)| slots.iter().map(move |it| (it, epoch)));
        let has_left = |&(slot, epoch): &(Slot, AssignmentId)| {
            map.assignment_of(slot)
                .is_none_or(|it| (it.log, it.epoch) != (log, epoch))
                && !Mutant::CopiesOutliveMove.is_on()
        };
        self.call_back_slots(slots.filter(has_left).map(|it| it.0));
        // A dead master tells nobody, and some libraries keep one cache for all their connections.
        if old.owners.iter().any(|&it| map.master_of(it).is_none()) {
            let direct = self.registry.trackers.iter().filter(|it| !it.1.1.is_relay);
            self.notices.extend(direct.map(|it| Notice::of_all(*it.0)));
        }
    }

    fn call_back_slots(&mut self, slots: impl Iterator<Item = Slot>) {
        let mut slots = slots.peekable();
        let trackers = self
            .registry
            .trackers
            .iter()
            .take_while(|_| slots.peek().is_some());
        self.notices
            .extend(trackers.filter(|it| it.1.0.is_bcast()).map(|it| Notice {
                prefix: Some(Bytes::new()),
                ..Notice::of_all(*it.0)
            }));
        for slot in slots {
            while let Some(key) = self.registry.table.first_in(slot) {
                self.call_back(&key, None);
            }
        }
    }

    /// A key that this node does not serve is called back at once.
    fn add(&mut self, key: &[u8], tracker: u64, host: &dyn Host) {
        let table = &mut self.registry.table;
        if table.get(key).is_none() {
            let (own, readers) = ((), Vec::new());
            table.insert(Bytes::copy_from_slice(key), Entry { own, readers });
        }
        table.set_reader(key, tracker, ());
        if !matches!(
            host.access(Slot::of(key)),
            Access::Open | Access::Restoring { .. }
        ) {
            self.call_back(key, None);
        }
    }

    /// Without a writer, the key leaves the table.
    fn call_back(&mut self, key: &[u8], writer: Option<u64>) {
        let Some(entry) = self.registry.table.get(key) else {
            return;
        };
        if self.afford(entry.readers.len(), key) {
            self.remove_readers(key, |all, tracker| {
                let Some((mode, own)) = all.registry.trackers.get(&tracker) else {
                    return true;
                };
                // It may keep what it has written, and must then hear of the next write.
                if mode.is_noloop && writer == Some(own.session) {
                    return false;
                }
                let (keys, prefix) = (Some(vec![Bytes::copy_from_slice(key)]), None);
                all.notices.push(Notice {
                    tracker,
                    keys,
                    prefix,
                    writer,
                });
                !own.is_relay || writer.is_none()
            });
        }
    }

    fn remove_readers(&mut self, key: &[u8], mut goes: impl FnMut(&mut Self, u64) -> bool) {
        if let Some((key, mut entry)) = self.registry.table.remove(key) {
            entry.readers.retain(|it| !goes(self, it.0));
            entry.readers.shrink_to(2 * entry.readers.len());
            if !entry.readers.is_empty() {
                self.registry.table.insert(key, entry);
            }
        }
    }

    /// Whether this turn has time for so many more copies of a key. If not, all are called back.
    fn afford(&mut self, count: usize, key: &[u8]) -> bool {
        self.copies += count * (1 + key.len() / COPY_BYTES);
        if self.copies <= COPIES_PER_TURN {
            return true;
        }
        self.call_back_all();
        self.copies = 0;
        false
    }

    /// A tracker's own connection, and the one to which it redirects.
    pub fn connections_of(&self, tracker: u64) -> Option<(ClientId, Option<ClientId>)> {
        let (mode, own) = self.registry.trackers.get(&tracker)?;
        Some((
            own.client,
            mode.redirect
                .and_then(|it| self.connections.get(&it).copied()),
        ))
    }

    /// The message for one of those. `user` is the tracker's.
    pub fn encode(
        &mut self,
        notice: &Notice,
        user: &crate::User,
        session: &Session,
        resp3: bool,
    ) -> Vec<u8> {
        let mut reply = Reply::default();
        reply.resp3 = resp3;
        match self.registry.trackers.get_mut(&notice.tracker) {
            Some((_, Tracker { is_relay: true, .. })) => {
                reply.push(3);
                write_keys(notice.keys.as_deref(), &mut reply);
                reply.begin();
                reply.optional(notice.prefix.as_deref());
                reply.optional(
                    notice
                        .writer
                        .map(u64::to_le_bytes)
                        .as_ref()
                        .map(|it| &it[..]),
                );
            }
            Some((mode, _)) if mode.redirect.is_some_and(|it| it != session.id) => {
                mode.report_broken_redirect(&mut reply)
            }
            Some((mode, _)) => {
                let receiver = Receiver {
                    is_own: mode.redirect.is_none(),
                    is_subscribed: !session.subscribed.is_empty(),
                };
                receiver.invalidate(
                    notice.keys.as_deref(),
                    notice.prefix.as_ref().and(Some(user)),
                    &mut reply,
                )
            }
            None => {}
        }
        reply.bytes
    }
}

impl Notice {
    /// It calls back all of a tracker's copies.
    pub fn of_all(tracker: u64) -> Notice {
        Notice {
            tracker,
            ..Notice::default()
        }
    }
}
