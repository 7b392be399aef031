//! Brings a request's writes, however many, down to one small record (rule: one-record-decides).
//!
//! All that a commit appends by itself has no effect. The request takes effect with its last record,
//! which is appended like that of any request, and under the same rules.

use crate::announcing::announce;
use crate::gate;
use crate::host::{Access, Host, Writes};
use crate::outcome::{Cause, Outcome, Stop};
use crate::shared::Shared;
use crate::written::dating;
use crate::written::listing::{Lister, Sheets};
use scatterback_keyspace::borrowed::awaits_check;
use scatterback_keyspace::plan::Plan;
use scatterback_keyspace::survey;
use scatterback_log::feed::Change;
use scatterback_log::{Entry, Intent, Kind, Log, RunningCommit, Write, WriteList, decision_key};
use scatterback_protocol::takeover::Fetch;
use scatterback_protocol::{Seq, Slot, Time};

/// Dropping it before its last record is appended undoes it.
pub struct Commit {
    plan: Plan,
    /// For the feed. It goes with the last record, but for the parts that are written ahead.
    pub change: Change,
    /// None until it has anything to append by itself.
    running: Option<RunningCommit>,
    /// How far it may go beyond the log's capacity, because it takes data away in the end.
    overdraft_bytes: usize,
    has_appended: bool,
    has_staged_keys: bool,
}

/// How far [`Commit::prepare`] has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    /// It can go on in the next turn.
    Again,
    /// It waits for the backups, the cleaner, the lease, or keys that are being fetched.
    Waiting,
    /// It waits for the outcome of a trade that has promised one of its keys.
    Locked,
    /// It is a removal that has used up the room on the disks.
    ShortOfDisk,
    /// The last record may be appended, in this turn.
    Ready,
}

impl Commit {
    pub fn new(plan: Plan, change: Change, only_removes: bool, log: &Log) -> Commit {
        Commit {
            plan,
            change,
            running: None,
            overdraft_bytes: usize::from(only_removes) * log.record_bytes_max(),
            has_appended: false,
            has_staged_keys: false,
        }
    }

    /// Appends one small record at most. If it is held, the request has to run again.
    pub fn prepare(&mut self, host: &mut dyn Host) -> Outcome<Progress> {
        let slot = self.plan.slot;
        let again = Err(Stop::Held(slot, Cause::NotReady));
        let is_staged = self.plan.ahead.is_empty() && self.plan.staged.is_empty();
        let is_ready = is_staged && !self.change.is_long(host.log());
        if is_ready && self.running.is_none() {
            return Ok(Progress::Ready);
        }
        let final_above = match host.access(slot) {
            Access::Open => None,
            Access::Restoring { final_above, .. } => Some(final_above),
            Access::Wait => return Ok(Progress::Waiting),
            _ => return again,
        };
        let (log, collections) = (host.log(), &mut self.plan.collections);
        let begin = || log.begin_commit(slot, std::mem::take(collections));
        let running = self.running.get_or_insert_with(begin);
        // The check after a loss would undo it (rule: no-torn-transactions).
        if !log.is_intact(running) || log.gap(slot).is_some() {
            return again;
        } else if self.has_appended && self.overdraft_bytes > 0 && awaits_disk_room(host) {
            return Ok(Progress::ShortOfDisk);
        } else if is_ready {
            return Ok(Progress::Ready);
        }
        let pass = gate::enter(self.overdraft_bytes > 0, host)?;
        let Some(pass) = pass.filter(|_| host.log().takes_part()) else {
            return Ok(Progress::Waiting);
        };
        // The change goes last, or the feed might drop its parts before the commit has ended.
        if is_staged {
            return Ok(match self.change.write_ahead(host.log(), slot) {
                true => Progress::Again,
                false => Progress::Waiting,
            });
        }
        let (parts, intents) = match self.plan.ahead.is_empty() {
            false => (&mut self.plan.ahead, None),
            true => match stage(
                running,
                (&self.plan.staged[0], Time(0)),
                slot,
                final_above,
                host,
            )? {
                None if final_above.is_none() => return Ok(Progress::Locked),
                None => return Ok(Progress::Waiting),
                intents => (&mut self.plan.staged, intents),
            },
        };
        let record = intents.as_ref().map_or(&parts[0], |it| &it.0);
        let (log, writes) = (host.log(), Vec::from_iter(record.iter()));
        let mut appended = pass.append_part(log, slot, &writes, false);
        if appended.is_err() && self.overdraft_bytes > 0 {
            let grown_before = log.grown_bytes();
            appended = pass.append_part(log, slot, &writes, true);
            if !log.has_room_beside_replays(0) {
                let growth = (log.grown_bytes() - grown_before).max(0) as usize;
                self.overdraft_bytes = self.overdraft_bytes.saturating_sub(growth);
            }
        }
        if !appended? {
            return Ok(Progress::Waiting);
        }
        running.note_appended(&writes);
        self.has_appended = true;
        self.has_staged_keys |= writes.last().is_some_and(|it| Slot::of(it.key) == slot);
        let count = intents.as_ref().map_or(writes.len(), |it| it.1);
        parts[0].drop_first(count);
        parts.pop_front_if(|it| it.bytes() == 0);
        Ok(Progress::Again)
    }

    /// The writes that are left, with the decision.
    pub fn last_record(&self) -> impl Iterator<Item = Write<'_>> {
        assert!(self.plan.ahead.is_empty() && self.plan.staged.is_empty());
        let decision = self.running.as_ref().and_then(RunningCommit::decision);
        self.plan.last.iter().chain(decision)
    }

    /// To be called once the last record is appended, which is when the staged keys have changed.
    pub fn decided(self, log: &mut Log, shared: &mut Shared) {
        let (slot, Some(running)) = (self.plan.slot, self.running) else {
            return;
        };
        if !self.has_staged_keys {
            return;
        }
        announce(log, slot, running.id(), shared);
    }
}

/// Whether the disks have no room even for removals. A removal's intents can use that up, but they leave as much
/// garbage, so the cleaner will make room again.
pub(crate) fn awaits_disk_room(host: &mut dyn Host) -> bool {
    matches!(host.writes(), Writes::Refused(_)) && host.log().are_disks_full()
}

/// The intents for the first of these writes, as many as make one record, and their number. None if what some of the
/// keys have now is yet to be fetched. Another master's dates may lag, so its writes count from `sent_by` at least.
pub(crate) fn stage(
    running: &RunningCommit,
    (writes, sent_by): (&WriteList, Time),
    slot: Slot,
    final_above: Option<Seq>,
    host: &mut dyn Host,
) -> Outcome<Option<(WriteList, usize)>> {
    let (log, mut awaited) = (&*host.log(), Vec::new());
    let mut intents = WriteList::with_capacity(log.part_bytes());
    let (arena, mut lister, mut count) = (bumpalo::Bump::new(), Lister::default(), 0);
    let mut sheets = Sheets::new(slot, log, &arena);
    for write in writes.iter() {
        match current(log, slot, write.key, final_above) {
            Err(obstacle) => awaited.push(obstacle),
            Ok(_) if !awaited.is_empty() => {}
            Ok(before) => {
                let terms = (slot, &mut lister, &mut sheets);
                let write = dating::carry_from(before, (write, sent_by), terms, log);
                // Only the new version leads to a sheet, so that need be no intent.
                sheets.all.drain(..).for_each(|it| intents.push(it));
                running.stage(before.map(Write::from), write, &mut intents);
                count += 1;
            }
        }
        if intents.bytes() >= log.part_bytes() {
            break;
        }
    }
    for obstacle in &awaited {
        let Obstacle::Unsettled(key) = obstacle else {
            continue;
        };
        fetch(host, slot, key)?;
    }
    Ok(awaited.is_empty().then_some((intents, count)))
}

/// As [`Host::fetch`], but the key may also stand for a [search through a collection](survey), which then takes a step.
pub(crate) fn fetch(host: &mut dyn Host, slot: Slot, key: &[u8]) -> Outcome<Fetch> {
    let (Some(id), Access::Restoring { final_above, .. }) =
        (survey::collection_of(slot, key), host.access(slot))
    else {
        let unavailable = |why| Stop::Refused(format!("UNAVAILABLE {why}").into());
        return host.fetch(slot, key).map_err(unavailable);
    };
    let (log, mut obstacles) = (host.log(), Vec::new());
    let unvisited = log.surveys.take(slot, id);
    let unvisited = survey::step((slot, id), unvisited, |key| {
        current(log, slot, key, Some(final_above))
            .map_err(|it| obstacles.push(it))
            .ok()
    });
    log.surveys.put(slot, id, unvisited);
    obstacles
        .into_iter()
        .try_fold(Fetch::Ended, |first, obstacle| {
            let next = match obstacle {
                Obstacle::Unsettled(page) => fetch(host, slot, &page)?,
                Obstacle::Undecided => Fetch::Later,
            };
            Ok(if first == Fetch::Ended { next } else { first })
        })
}

/// Why it is not known yet what a key has.
pub(crate) enum Obstacle {
    /// This key has to be fetched.
    Unsettled(Vec<u8>),
    /// A trade's home has yet to say, or the check after a loss.
    Undecided,
}

/// The version of a key that counts.
pub(crate) fn current<'l>(
    log: &'l Log,
    slot: Slot,
    key: &[u8],
    final_above: Option<Seq>,
) -> Result<Option<Entry<'l>>, Obstacle> {
    let read = |key: &[u8]| Ok(log.unless_lost(slot, key, settled(log, slot, key, final_above)?));
    let entry = read(key)?;
    if entry.is_some_and(|it| awaits_check(&it, log, final_above)) {
        return Err(Obstacle::Undecided);
    }
    let Some(intent) = entry.as_ref().and_then(Intent::of) else {
        return Ok(entry);
    };
    let decision = read(&decision_key(slot, intent.commit))?;
    match decision.map(|it| it.kind) {
        Some(Kind::Lost) => Ok(decision),
        Some(Kind::Promise) => {
            let counts = log
                .outcome(slot, intent.commit)
                .ok_or(Obstacle::Undecided)?;
            Ok(Some(intent.current(counts)))
        }
        kind => Ok(Some(intent.current(kind == Some(Kind::Decision)))),
    }
}

/// The key's entry as it is stored.
pub(crate) fn settled<'l>(
    log: &'l Log,
    slot: Slot,
    key: &[u8],
    final_above: Option<Seq>,
) -> Result<Option<Entry<'l>>, Obstacle> {
    let entry = log.get(slot, key);
    let settled = final_above.map_or(Ok(entry), |above| log.settled((slot, key), entry, above));
    settled.map_err(|_| Obstacle::Unsettled(key.into()))
}
