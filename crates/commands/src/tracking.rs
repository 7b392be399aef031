//! `CLIENT TRACKING`: tells clients when the keys in their caches change (rule: copies-are-called-back).
//!
//! A key is noted before its read runs, and called back once a write of it is saved, or when this node may no longer
//! be its master. The message goes behind the connection's replies, so it cannot pass the read.

use crate::arguments::Args;
use crate::families::client;
use crate::host::{Access, Host};
use crate::outcome::{Outcome, refused};
use crate::request::Request;
use crate::view::LOOKUP_WORK;
use scatterback_log::{Log, hidden_tag};
use scatterback_probes::Mutant;
use scatterback_protocol::machine::ClientId;
use scatterback_protocol::{AssignmentId, LogId, Seq, Slot, SlotRange};
use scatterback_spec::Command;
use scatterback_spec::tracking::{self, Mode, Options, Switch, Table, keys_read};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

/// About a million keys. Beyond that, some are called back.
const TABLE_BYTES_MAX: usize = 128 << 20;
/// If more waits to be told, every cache is emptied instead.
const DUE_BYTES_MAX: usize = 64 << 20;
const DUE_OVERHEAD_BYTES: usize = 64;
/// Of all clients, since each write is compared with them.
const PREFIXES_MAX: usize = 4096;
/// Of one message.
const KEYS_MAX: usize = 256;

/// Those of one message. Without any, it is for all.
pub type Keys = Arc<[Box<[u8]>]>;

#[derive(Default)]
struct Due {
    /// Each goes to the cache with that id, once the log has saved so much.
    messages: VecDeque<(Seq, u64, Keys)>,
    bytes: usize,
}

#[derive(Default)]
pub struct Tracking {
    /// By their connections' ids.
    caches: BTreeMap<u64, Cache>,
    prefixes: BTreeMap<Vec<u8>, BTreeSet<u64>>,
    table: Table,
    due: Due,
    /// What this node served by the last map, and that one's version.
    served: Vec<(SlotRange, (AssignmentId, LogId))>,
    map_version: Option<u64>,
}

pub struct Cache {
    pub client: ClientId,
    /// The same, unless it redirects.
    pub target: ClientId,
    pub options: Options,
    /// Its running request has had keys noted, and may read them after it has written them.
    is_reading: bool,
}

/// `CLIENT TRACKING` and its relatives.
pub fn subcommand(request: &mut Request) -> Outcome {
    let (session, all) = (&mut *request.session, &mut request.shared.tracking);
    let present = all.caches.get_mut(&session.id).map(|it| &mut it.options);
    match tracking::answer(request.args, (present, session.requests), request.reply)? {
        Switch::Answered => return Ok(()),
        Switch::Off => {
            session.is_tracked = false;
            all.end(session.id);
        }
        Switch::On(options) if all.prefixes.len() + options.prefixes.len() > PREFIXES_MAX => {
            return Err(refused("ERR this node's clients track too many prefixes"));
        }
        Switch::On(options) => {
            // A proxy's client reads on other connections, which may be shown what an unsaved write has replaced.
            if options.mode == Mode::Broadcast {
                request.tally.shown = request.host.log().last_seq();
            }
            if options.redirect.is_some() {
                return client::inquire_about_target(session, options);
            }
            session.is_tracked = true;
            all.begin(
                session.id,
                [session.origin.client; 2],
                options,
                request.host,
            );
        }
    }
    request.reply.ok();
    Ok(())
}

/// `CLIENT TRACK key [key ...]`, which a proxy sends before it reads those keys on another connection.
pub fn track(request: &mut Request, keys: Args) -> Outcome {
    let (session, all) = (&mut *request.session, &mut request.shared.tracking);
    if !std::mem::replace(&mut session.is_tracked, true) {
        all.begin(
            session.id,
            [session.origin.client; 2],
            Options::default(),
            request.host,
        );
    }
    for key in keys {
        request.tally.work += 2 * LOOKUP_WORK + key.len();
        let may_see = (session.login.iter()).all(|it| it.rights.may_list(key));
        if !may_see || !all.add(key, session.id, request.host) {
            return Err(refused(
                "TRYAGAIN this node does not serve that key to this user",
            ));
        }
        // That read may be shown the last saved value.
        let (slot, log) = (Slot::of(key), request.host.log());
        if (log.is_unsaved(slot, key) || log.is_intent(slot, key))
            && !Mutant::TrackBeforeSaved.is_on()
        {
            request.tally.shown = log.last_seq();
        }
    }
    request.reply.ok();
    Ok(())
}

/// To be called before each run of a request on a connection that is tracked.
#[inline(never)]
pub(crate) fn note_reads(request: &mut Request, command: &Command) {
    let (session, all) = (&*request.session, &mut request.shared.tracking);
    let (command, args) = command.unwrapped(request.args);
    let is_queued = tracking::is_queued(command, session.transaction.is_some());
    let Some(Cache {
        options,
        is_reading,
        ..
    }) = all.caches.get_mut(&session.id)
    else {
        return;
    };
    *is_reading = false;
    if !options.may_keep(session.requests, is_queued)
        || is_queued
        || options.mode == Mode::Broadcast
    {
        return;
    }
    let mut has_noted = false;
    let mut note = |args: Args| {
        for key in Command::named(args[0])
            .into_iter()
            .flat_map(|it| keys_read(it, args))
        {
            request.tally.work += LOOKUP_WORK + key.len();
            has_noted |= all.add(key, session.id, request.host);
        }
    };
    match &session.transaction {
        Some(transaction) => transaction.for_each(note),
        None => note(args),
    }
    (all.caches.entry(session.id)).and_modify(|it| it.is_reading = has_noted);
}

impl Tracking {
    #[inline]
    pub fn is_on(&self) -> bool {
        !self.caches.is_empty()
    }

    /// For the connection with this id, which is the first of the two.
    pub fn begin(
        &mut self,
        id: u64,
        [client, target]: [ClientId; 2],
        options: Options,
        host: &dyn Host,
    ) {
        self.follow_map(host);
        for prefix in &options.prefixes {
            self.prefixes.entry(prefix.clone()).or_default().insert(id);
        }
        self.caches.insert(
            id,
            Cache {
                client,
                target,
                options,
                is_reading: false,
            },
        );
    }

    /// Its keys stay in the table until they are written, or nobody is tracked.
    pub fn end(&mut self, id: u64) {
        for prefix in self
            .caches
            .remove(&id)
            .into_iter()
            .flat_map(|it| it.options.prefixes)
        {
            self.prefixes
                .entry(prefix.clone())
                .and_modify(|it| _ = it.remove(&id));
            (self
                .prefixes
                .extract_if(prefix.clone()..=prefix, |_, it| it.is_empty()))
            .for_each(drop);
        }
    }

    /// Returns false if this node does not serve the key.
    fn add(&mut self, key: &[u8], id: u64, host: &dyn Host) -> bool {
        let slot = Slot::of(key);
        let is_served = matches!(host.access(slot), Access::Open | Access::Restoring { .. });
        if is_served {
            self.table.add(slot, key, id);
        }
        is_served
    }

    /// The keys have been written, by this connection if that is known. That counts once `after` is saved.
    pub(crate) fn note<'k>(
        &mut self,
        slot: Slot,
        keys: impl Iterator<Item = &'k [u8]>,
        after: Seq,
        writer: Option<u64>,
    ) {
        let keys = Vec::from_iter(keys.filter(|it| !it.starts_with(&hidden_tag(slot))));
        let wants = |id: &u64| {
            (self.caches.get(id)).is_some_and(|it| !it.options.no_loop || writer != Some(*id))
        };
        let untold_reader =
            writer.filter(|id| !wants(id) && self.caches.get(id).is_some_and(|it| it.is_reading));
        for key in &keys {
            let ids = self.table.take(slot, key);
            if let Some(id) = untold_reader.filter(|it| ids.contains(it)) {
                self.table.add(slot, key, id);
            }
            self.due.add(ids.into_iter().filter(wants), &[key], after);
        }
        for (prefix, ids) in &self.prefixes {
            let chosen = Vec::from_iter(keys.iter().copied().filter(|it| it.starts_with(prefix)));
            for keys in chosen.chunks(KEYS_MAX) {
                self.due.add(ids.iter().copied().filter(wants), keys, after);
            }
        }
        if self.due.bytes > DUE_BYTES_MAX {
            self.due = Due::default();
            self.due.add(self.caches.keys().copied(), &[], after);
        }
    }

    /// Calls back the keys of the slots that have left. Without a lease, any may have.
    pub fn follow_map(&mut self, host: &dyn Host) {
        let (map, own) = (host.map(), host.myself().map(|it| it.log));
        let version = map.map(|it| it.version);
        if std::mem::replace(&mut self.map_version, version) == version {
            return;
        }
        let mine = map
            .into_iter()
            .flat_map(|it| it.assignments())
            .filter(|it| Some(it.log) == own);
        let before = std::mem::replace(
            &mut self.served,
            mine.map(|it| (it.slots, (it.epoch, it.log))).collect(),
        );
        let present = |slot| map?.assignment_of(slot).map(|it| (it.epoch, it.log));
        let slots = before
            .iter()
            .flat_map(|&(slots, was)| slots.iter().map(move |it| (it, was)));
        let lost = BTreeSet::from_iter(
            slots
                .filter(|it| present(it.0) != Some(it.1))
                .map(|it| it.0),
        );
        if !lost.is_empty() && !Mutant::CopiesOutliveMove.is_on() {
            self.table.drop_slots(|it| lost.contains(&it));
            let ids = BTreeSet::from_iter(self.prefixes.values().flatten().copied());
            self.due.add(ids.into_iter(), &[], Seq(0));
        }
    }

    /// The writes that its messages wait for are gone. A needless message does no harm.
    pub(crate) fn forget_unsaved(&mut self) {
        self.due.messages.iter_mut().for_each(|it| it.0 = Seq(0));
    }

    #[inline]
    pub fn is_idle(&self) -> bool {
        !self.is_on() && self.table.is_empty() && self.due.messages.is_empty()
    }

    /// The next message, with its cache if that is still tracked.
    pub fn next_due(&mut self, log: &Log) -> Option<(Option<&mut Cache>, Keys)> {
        let is_saved = |after| log.is_saved(after) || Mutant::MessageBeforeSaved.is_on();
        let bytes_max = TABLE_BYTES_MAX * usize::from(self.is_on());
        if let Some((key, ids)) = self.table.next_dropped(bytes_max) {
            // They wait for no write, so they wait behind none.
            self.due.add(ids.iter().copied(), &[&key], Seq(0));
            self.due.messages.rotate_right(ids.len());
        }
        let (_, id, keys) = self.due.messages.pop_front_if(|it| is_saved(it.0))?;
        self.due.bytes -= footprint(&keys);
        Some((self.caches.get_mut(&id), keys))
    }
}

impl Due {
    fn add(&mut self, ids: impl Iterator<Item = u64>, keys: &[&[u8]], after: Seq) {
        let mut shared = None::<Keys>;
        for id in ids {
            let keys = shared.get_or_insert_with(|| keys.iter().map(|&it| it.into()).collect());
            self.bytes += footprint(keys);
            self.messages.push_back((after, id, keys.clone()));
        }
    }
}

/// It is also the work of sending them.
pub fn footprint(keys: &Keys) -> usize {
    DUE_OVERHEAD_BYTES
        + keys
            .iter()
            .map(|it| DUE_OVERHEAD_BYTES + it.len())
            .sum::<usize>()
}
