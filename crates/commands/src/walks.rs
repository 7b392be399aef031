//! What a node does for a client that walks through all keys, by asking each master in turn.
//!
//! Such a client misses a slot that moves from a master that it has yet to visit to one that it has
//! visited. So the node has the balancer put off its moves, and a cursor holds only for the slots for
//! which it was given out. But each master's scan begins at cursor 0, so nothing that a client sends
//! tells when it visited the others. One rule covers that: **a node that has lost slots tells each
//! client to begin again, unless a coordinator has said that the new owners knew before any walk.**
//! A node that begins a new log has lost the slots of its last one. A walk may come after any pause,
//! so no loss is forgotten while one is due: if another node has had more visits, or a much later one.

use crate::host::Host;
use crate::outcome::{Outcome, error};
use crate::session::Session;
use scatterback_log::PLACE_STEP;
use scatterback_protocol::message::Heirs;
use scatterback_protocol::{AssignmentId, LogId, SlotRange, Time, Timing};
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;

/// A client's cursor is a number that stands for a slot, times this, plus a place in that slot.
const PLACES: u64 = (1 << 32) / PLACE_STEP as u64;
/// A process begins somewhere in these numbers. With lower ones, a cursor of `INSLOTS` could pass.
const FIRST_NUMBERS: std::ops::Range<u64> = 1 << 22..1 << 28;
/// JavaScript may keep a cursor in a double.
const NUMBERS_END: u64 = (1 << 53) / PLACES;
/// A client from any further address gets the error each time.
const TOLD_ADDRESSES_MAX: usize = 100_000;

#[derive(Default)]
pub struct Walks {
    /// When a walk last took a step here.
    pub last_step: Option<Time>,
    /// How many walks have come to the end of its keys, or have stopped being due.
    pub visits: u64,
    /// This node's log and the map's version, when they were last looked at.
    of: Option<(LogId, u64)>,
    /// The slots that it had then, with their slot epochs, which are new for each stay.
    slots: Vec<(SlotRange, AssignmentId)>,
    /// How often they have changed.
    pub changes: u64,
    cursors: Cursors,
    loss: Option<Loss>,
    /// What the last ping said.
    heirs: Heirs,
    /// Until then, the coordinator's word stands that some node is being walked.
    walked_until: Time,
}

/// The last time that this node lost slots, or began a new log.
struct Loss {
    /// The version of the map that shows it.
    version: u64,
    /// Since when a walk has waited for the coordinator's word.
    asked_at: Option<Time>,
    /// The new owners know of the slots, so a client that begins again will find them.
    is_known: bool,
    /// A walk that may have seen an older map can go on until then, even if its node or the
    /// coordinator has died.
    counts_until: Time,
    /// The connections that were open before it was known have this id at most.
    last_connection: u64,
    told_addresses: BTreeSet<Option<IpAddr>>,
    told_connections: BTreeSet<u64>,
}

/// The numbers that stand for slots in the cursors that were given out for the present slots. No
/// number is used twice, so an older cursor is never taken for one of these.
#[derive(Default)]
struct Cursors {
    first: u64,
    slots: Vec<u16>,
    numbers: BTreeMap<u16, u64>,
}

impl Walks {
    /// Notes what maps and pings have changed. `last_connection` is the newest one's id.
    pub fn follow(&mut self, host: &dyn Host, last_connection: u64, now: Time) {
        self.follow_map(host, last_connection);
        let is_behind = self.is_behind();
        let Some(loss) = &mut self.loss else {
            return;
        };
        if !loss.is_known {
            loss.last_connection = last_connection;
        }
        let unwalked_until = self.heirs.unwalked_until;
        loss.is_known |= unwalked_until.is_some() && self.heirs.informed_until >= loss.version;
        if unwalked_until.unwrap_or(0) < loss.version {
            loss.counts_until = self.walked_until;
            loss.asked_at.take_if(|_| now < self.walked_until);
        } else if now >= loss.counts_until
            && !loss.awaits_walk(is_behind, self.last_step, host.timing())
        {
            // Otherwise one abandoned walk would cost errors for ever.
            (self.loss, self.visits) = (None, self.visits.max(self.heirs.most_visits));
        }
    }

    fn is_behind(&self) -> bool {
        self.visits < self.heirs.most_visits
    }

    fn follow_map(&mut self, host: &dyn Host, last_connection: u64) {
        let Some((map, myself)) = host.map().zip(host.myself()) else {
            return;
        };
        let before = self.of.replace((myself.log, map.version));
        if before == self.of {
            return;
        }
        let is_new_log = before.is_none_or(|(log, _)| log != myself.log);
        let mut slots: Vec<(SlotRange, AssignmentId)> = Vec::new();
        for it in map.assignments().filter(|it| it.log == myself.log) {
            match slots.last_mut() {
                // The map joins these too, when their sources are dropped.
                Some((last, epoch))
                    if *epoch == it.epoch && last.last.index() + 1 == it.slots.first.index() =>
                {
                    last.last = it.slots.last;
                }
                _ => slots.push((it.slots, it.epoch)),
            }
        }
        if is_new_log || !self.slots.iter().all(|old| is_within(old, &slots)) {
            self.loss = Some(Loss {
                version: map.version,
                asked_at: None,
                is_known: false,
                counts_until: self.loss.as_ref().map_or(Time(0), |it| it.counts_until),
                last_connection,
                told_addresses: BTreeSet::new(),
                told_connections: BTreeSet::new(),
            });
        }
        // An owner that has finished its takeover knows its slots, whether or not a ping says so.
        if let Some(loss) = self.loss.as_mut().filter(|it| !it.is_known) {
            let mut others = map.assignments().filter(|it| it.log != myself.log);
            loss.is_known = others.all(|it| it.sources.is_empty() && map.owner(it).is_some());
            loss.last_connection = last_connection;
        }
        if !is_new_log && slots == self.slots {
            return;
        }
        let first = match before {
            Some(_) => self.cursors.first + self.cursors.slots.len() as u64,
            None => fastrand::Rng::with_seed(myself.log.0 ^ myself.nonce).u64(FIRST_NUMBERS),
        };
        self.cursors = Cursors {
            first,
            ..Cursors::default()
        };
        (self.slots, self.changes) = (slots, self.changes + 1);
    }

    /// Takes note of a ping. If some node has lately been walked, that stands until the given time.
    pub fn hear(&mut self, heirs: Heirs, walked_until: Option<Time>) {
        self.visits = self.visits.max(heirs.own_visits);
        (self.heirs, self.walked_until) = (heirs, walked_until.unwrap_or(self.walked_until));
    }

    /// Notes that a walk wants to begin, which the node reports. Returns whether it should wait for
    /// the ping that answers that, and may spare it the error.
    pub fn must_wait(&mut self, now: Time, timing: Timing) -> bool {
        let (is_behind, last_step) = (self.is_behind(), self.last_step.replace(now));
        if let Some(loss) =
            (self.loss.as_mut()).filter(|it| it.awaits_walk(is_behind, last_step, timing))
        {
            loss.counts_until = loss.counts_until.max(now + timing.walk_pause());
        }
        let undecided = self.loss.as_mut().filter(|it| now >= it.counts_until);
        undecided.is_some_and(|it| now < *it.asked_at.get_or_insert(now) + timing.heartbeat() / 2)
    }

    /// Notes a step of a walk. Returns whether the client must be told to begin again, because it may
    /// have visited other masters before they got slots of this one.
    pub fn step(&mut self, session: &Session, now: Time) -> bool {
        self.last_step = Some(now);
        let Some(loss) = self.loss.as_mut().filter(|it| it.is_known) else {
            return self.loss.is_some();
        };
        let address = session.origin.addr.map(|it| it.ip());
        let is_new_address = !loss.told_addresses.contains(&address);
        if loss.told_addresses.len() < TOLD_ADDRESSES_MAX {
            loss.told_addresses.insert(address);
        }
        let is_old_connection =
            session.id <= loss.last_connection && loss.told_connections.insert(session.id);
        is_new_address || is_old_connection
    }

    /// What a client is given for a cursor that has its slot above the lower 32 bits.
    pub fn give_out(&mut self, cursor: u64) -> Outcome<u64> {
        let Cursors {
            first,
            slots,
            numbers,
        } = &mut self.cursors;
        let slot = (cursor >> 32) as u16;
        let number = *numbers.entry(slot).or_insert_with(|| {
            slots.push(slot);
            *first + slots.len() as u64 - 1
        });
        if number >= NUMBERS_END {
            return Err(error("ERR this node has no cursors left: restart it"));
        }
        Ok(number * PLACES + u64::from(cursor as u32 / PLACE_STEP))
    }

    /// The reverse. None unless it is the first cursor, or was given out for the present slots.
    pub fn take_back(&self, cursor: u64) -> Option<u64> {
        if cursor == 0 {
            return Some(0);
        }
        let position = (cursor / PLACES).checked_sub(self.cursors.first)?;
        let slot = *self.cursors.slots.get(position as usize)?;
        Some((u64::from(slot) << 32) + cursor % PLACES * u64::from(PLACE_STEP))
    }
}

impl Loss {
    /// Whether a walk that may have seen an older map has yet to come. The counts alone would miss it after
    /// scans of only this node, so it also counts if one was at another node after the last step here.
    fn awaits_walk(&self, is_behind: bool, last_step: Option<Time>, timing: Timing) -> bool {
        // A step is in its node's reports for one pause, and the last ping about it stands for another.
        let echo = timing.walk_pause() * 2 + timing.heartbeat() * 4;
        is_behind && self.told_addresses.is_empty()
            || self.counts_until > last_step.map_or(Time(0), |it| it + echo)
    }
}

/// Whether these slots are all among those, in the same stay.
fn is_within(old: &(SlotRange, AssignmentId), all: &[(SlotRange, AssignmentId)]) -> bool {
    let at = all.partition_point(|(slots, _)| slots.last < old.0.last);
    all.get(at)
        .is_some_and(|(slots, epoch)| slots.first <= old.0.first && *epoch == old.1)
}
