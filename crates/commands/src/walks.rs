//! What a node does for a client that walks through all keys, by asking each master in turn.
//!
//! Such a client misses a slot that moves from a master that it has yet to visit to one that it has
//! visited. So the node has the balancer put off its moves. If its slots change all the same, it
//! ends the walks that have begun here with an error. If it loses slots while the coordinator knows
//! of walks on any node, each client that comes afterwards gets that error once too. That counts only
//! when the slots have arrived, since their new owner may not know of them before.
//!
//! A move that was made before the coordinator knew of the walk gives no error. So a walk begins here
//! only once the coordinator knows of it, and this node has the maps from before. A new owner that hears
//! no coordinator cannot wait for that. So if one is slow to ask for its slots, their loss counts from
//! the end of the move. The heirs of a master that has crashed and returned ask it for nothing. So its
//! loss counts from when the coordinator says that they know, if one was walked before that.

use crate::connection::Session;
use crate::host::Host;
use crate::outcome::{Outcome, error};
use scatterback_log::PLACE_STEP;
use scatterback_protocol::map::ClusterMap;
use scatterback_protocol::message::Heirs;
use scatterback_protocol::{AssignmentId, LogId, SlotRange, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::time::Duration;

/// A client's cursor is a number that stands for a slot, times this, plus a place in that slot.
const PLACES: u64 = (1 << 32) / PLACE_STEP as u64;
/// A process begins somewhere in these numbers. With lower ones, the cursors of release `8b5a952`
/// would pass.
const FIRST_NUMBERS: std::ops::Range<u64> = 1 << 22..1 << 28;
/// JavaScript may keep a cursor in a double.
const NUMBERS_END: u64 = (1 << 53) / PLACES;
/// A client from any further address gets the error each time.
const TOLD_ADDRESSES_MAX: usize = 100_000;
/// How long a walk waits for the coordinator to say that it knows. It may be down, or too old.
const COORDINATOR_WAIT: Duration = Duration::from_millis(500);
/// A new owner that takes longer to ask for its slots may have been walked without them.
const NEW_OWNER_WAIT: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Walks {
    /// When a walk last took a step here.
    pub last_step: Option<Time>,
    /// This node's log and the map's version, when they were last looked at.
    of: Option<(LogId, u64)>,
    /// The slots that it had then, with their slot epochs, which are new for each stay.
    slots: Vec<(SlotRange, AssignmentId)>,
    /// How often they have changed.
    pub changes: u64,
    cursors: Cursors,
    loss: Option<Loss>,
    /// Slots of this node's log are on their way to another master.
    is_handing_over: bool,
    /// Since when a new owner has yet to ask for them.
    unasked_since: Option<Time>,
    /// That has taken too long, and the handover has not ended.
    is_new_owner_late: bool,
    /// Recoveries have gone on ever since this log began, so one may be of this node's last log.
    may_be_recovering: bool,
    /// How many slots of dead masters have no heir yet.
    unowned_slots: usize,
    /// The newest slot epoch that has been seen with a dead source.
    last_inheritance: Option<AssignmentId>,
    /// This version of the map, which came at this time, shows heirs that may not know of it.
    awaited_map: Option<(u64, Time)>,
    /// The first map of this log, and when it came, until there has been a ping.
    first_map: Option<(u64, Time)>,
    /// What the last ping said of them. An old coordinator says nothing, so the recoveries must end.
    heirs: Option<Heirs>,
    /// The coordinator has known of walks from this version of the map on. That lapses at the time.
    in_cluster: Option<(u64, Time)>,
    /// What the coordinator's last ping said of that version, and when the next is overdue.
    last_ping: Option<(Option<u64>, Time)>,
    /// Since when the coordinator has failed to say that it knows of the walks here.
    unheard_since: Option<Time>,
}

/// The last time that this node lost slots, or began a new log.
struct Loss {
    version: u64,
    /// The connections that were open then have this id at most.
    last_connection: u64,
    told_addresses: BTreeSet<Option<IpAddr>>,
    told_connections: BTreeSet<u64>,
}

impl Loss {
    fn new(version: u64, last_connection: u64) -> Loss {
        Loss {
            version,
            last_connection,
            told_addresses: BTreeSet::new(),
            told_connections: BTreeSet::new(),
        }
    }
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
    /// Notes whether this node's slots have changed. `last_connection` is the newest one's id.
    pub fn follow(&mut self, host: &dyn Host, last_connection: u64, now: Time) {
        self.unasked_since = (host.awaits_new_owner()).then(|| self.unasked_since.unwrap_or(now));
        self.is_new_owner_late |= (self.unasked_since).is_some_and(|it| now >= it + NEW_OWNER_WAIT);
        self.follow_heirs(last_connection);
        let Some((map, myself)) = host.map().zip(host.myself()) else {
            return;
        };
        let before = self.of.replace((myself.log, map.version));
        if before == self.of {
            return;
        }
        let is_new_log = before.is_none_or(|(log, _)| log != myself.log);
        let others = map.assignments().filter(|it| it.log != myself.log);
        self.is_handing_over = (others.flat_map(|it| &it.sources)).any(|it| it.log == myself.log);
        if let Some(loss) = self.loss.as_mut().filter(|_| self.is_new_owner_late) {
            (loss.version, loss.last_connection) = (map.version, last_connection);
        }
        self.is_new_owner_late &= self.is_handing_over;
        if is_new_log || self.may_be_recovering {
            self.follow_recoveries(map, myself.log, is_new_log, last_connection, now);
            self.follow_heirs(last_connection);
        }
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
        if !is_new_log && slots == self.slots {
            return;
        }
        if is_new_log || !self.slots.iter().all(|old| is_within(old, &slots)) {
            self.loss = Some(Loss::new(map.version, last_connection));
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

    /// Notes whether slots that may have been of this node's last log have got heirs.
    fn follow_recoveries(
        &mut self,
        map: &ClusterMap,
        log: LogId,
        is_new_log: bool,
        last_connection: u64,
        now: Time,
    ) {
        let living = BTreeSet::from_iter(map.up().map(|it| it.log));
        let (mut unowned_slots, mut inheritance) = (0, None);
        for it in map.assignments().filter(|it| it.log != log) {
            if !living.contains(&it.log) {
                unowned_slots += it.slots.count();
            } else if it.sources.iter().any(|it| !living.contains(&it.log)) {
                inheritance = inheritance.max(Some(it.epoch));
            }
        }
        if is_new_log {
            (self.unowned_slots, self.last_inheritance) = (0, None);
            self.first_map = Some((map.version, now));
        }
        if inheritance > self.last_inheritance || unowned_slots < self.unowned_slots {
            self.awaited_map = Some((map.version, now));
        }
        self.unowned_slots = unowned_slots;
        self.last_inheritance = self.last_inheritance.max(inheritance);
        self.may_be_recovering = unowned_slots > 0 || inheritance.is_some();
        // A coordinator of an earlier release says nothing of the heirs.
        if self.awaited_map.is_some() && !self.may_be_recovering {
            self.loss = Some(Loss::new(map.version, last_connection));
        }
    }

    /// Stops waiting for the heirs once they know. If one was walked before that, the loss counts.
    fn follow_heirs(&mut self, last_connection: u64) {
        // The recovery may have ended before this log began, and under another coordinator.
        let first_map = self.first_map.take_if(|_| self.last_ping.is_some());
        self.awaited_map = (self.awaited_map).or(first_map.filter(|_| self.heirs.is_some()));
        let (Some((version, _)), Some((walked_since, _))) = (self.awaited_map, self.last_ping)
        else {
            return;
        };
        let may_not_know = match self.heirs {
            Some(heirs) => heirs.informed_until < version,
            None => self.may_be_recovering,
        };
        if may_not_know {
            return;
        }
        self.awaited_map = None;
        if let Some(since) =
            walked_since.filter(|_| self.heirs.is_some_and(|it| it.were_walked_early))
        {
            self.loss = Some(Loss::new(version.max(since), last_connection));
        }
    }

    /// Some client may have been walking when this version of the map was made.
    pub fn hear(&mut self, version: u64, now: Time, until: Time) {
        let standing = self.in_cluster.filter(|&(_, until)| now < until);
        let since = standing.map_or(version, |(since, _)| since.min(version));
        self.in_cluster = Some((since, until));
    }

    /// `is_walked` is what this node reports of itself.
    pub fn hear_ping(
        &mut self,
        walked_since: Option<u64>,
        heirs: Option<Heirs>,
        is_walked: bool,
        overdue_at: Time,
    ) {
        self.heirs = heirs;
        self.last_ping = Some((walked_since, overdue_at));
        (self.unheard_since).take_if(|_| walked_since.is_some() || !is_walked);
    }

    /// Notes that a walk wants to begin. Returns whether it must wait, because this node may have got
    /// slots that it does not know of, from a master that will not say so. It also waits to see whether
    /// a new owner of this node's slots, or an heir of its last log, is late.
    pub fn must_wait(&mut self, map_version: u64, now: Time) -> bool {
        self.last_step = Some(now);
        if self.unasked_since.is_some() && !self.is_new_owner_late {
            return true;
        }
        if (self.awaited_map).is_some_and(|(_, since)| now < since + COORDINATOR_WAIT) {
            return true;
        }
        match self.last_ping.filter(|&(_, overdue_at)| now < overdue_at) {
            Some((Some(since), _)) => map_version + 1 < since,
            Some((None, _)) => now < *self.unheard_since.get_or_insert(now) + COORDINATOR_WAIT,
            None => false,
        }
    }

    /// Notes a step of a walk. Returns whether the client must be told to begin again, because it may
    /// have visited other masters before they got slots of this one.
    pub fn step(&mut self, session: &Session, now: Time) -> bool {
        self.last_step = Some(now);
        if self.is_new_owner_late || self.awaited_map.is_some() {
            return true;
        }
        let (Some(loss), Some((since, until))) = (&mut self.loss, self.in_cluster) else {
            return false;
        };
        if loss.version < since || now >= until {
            return false;
        }
        if self.is_handing_over {
            return true;
        }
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

/// Whether these slots are all among those, in the same stay.
fn is_within(old: &(SlotRange, AssignmentId), all: &[(SlotRange, AssignmentId)]) -> bool {
    let at = all.partition_point(|(slots, _)| slots.last < old.0.last);
    all.get(at)
        .is_some_and(|(slots, epoch)| slots.first <= old.0.first && *epoch == old.1)
}
