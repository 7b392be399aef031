//! What can be learnt about the cluster by listening to its messages.

use crate::failure::Promise;
use crate::world::Id;
use crate::world::network::{Packet, id_of};
use scatterback_format::replica::Key;
use scatterback_protocol::admin::{AdminReply, IncompleteLog};
use scatterback_protocol::machine::Input;
use scatterback_protocol::map::packing::unpack;
use scatterback_protocol::map::{ClusterMap, MapChange};
use scatterback_protocol::message::{
    Message, Open, ToBackup, ToCoordinator, ToMaster, ToNode, decode,
};
use scatterback_protocol::segment::{Custody, Digest, Inventory, ReplicaState};
use scatterback_protocol::{COPIES, LogId, NodeId, SegmentId, Slot, SlotRange, Time};
use std::collections::{BTreeMap, BTreeSet};

/// Is shown every message that is sent.
pub type Tap = Box<dyn FnMut(&Message)>;

pub struct Observer {
    /// The newest that any coordinator has sent.
    pub map: ClusterMap,
    /// How often the steady time has been founded.
    pub eras: u32,
    /// The logs that were declared dead, in order.
    pub deaths: Vec<LogId>,
    /// Each log's last head that was appended to, and those opened since.
    pub heads: BTreeMap<LogId, Vec<Head>>,
    /// For each process, when it last ended, and when its disk last lost something.
    pub ended: Vec<Time>,
    /// The incarnations that the map showed for processes when those ended.
    pub ended_as: BTreeSet<(Id, LogId)>,
    pub damaged: Vec<Time>,
    pub unwritable_until: Vec<Time>,
    /// For each dead log, the moments at which its end could have been recorded with only two
    /// copies.
    short_handed: BTreeMap<LogId, BTreeSet<Hands>>,
    /// The dead logs whose replay has begun, so that their ends are on record.
    recorded: BTreeSet<LogId>,
    /// When each process last lost power, and when a bit of its journal was last flipped.
    pub lost_power: Vec<Time>,
    pub journal_rotted: Vec<Time>,
    /// When a process last ended whose journal had rotted under it, beyond mending.
    pub journal_lost: Vec<Time>,
    /// The heads whose close each backup has confirmed.
    closes: BTreeMap<(Id, LogId, SegmentId), Close>,
    pub admin_replies: Vec<AdminReply>,
    pub confirmations: u64,
    pub losses_accepted: u64,
    pub lost_slots: Vec<SlotRange>,
    /// The losses for which no more than two disks were harmed.
    pub known_limits_met: u64,
    pub tap: Option<Tap>,
}

struct Close {
    confirmed_at: Time,
    /// A loss of power may undo it: either the journal that holds it had rotted, or the head is freed.
    /// The min open segment has passed a freed head, so its file may come back in any state.
    is_fragile: bool,
    /// A sync of its file has failed since it was confirmed.
    was_dropped: bool,
}

pub struct Head {
    pub open: Open,
    pub opened_at: Time,
    /// The backups that have confirmed its file.
    made_by: BTreeSet<Id>,
    /// Those that never did, and list the file as damaged.
    torn_at: BTreeSet<Id>,
    /// Those that list it as open, and as having lost its power unsynced.
    unsynced_at: BTreeSet<Id>,
}

/// The machines that were up at one moment, and those of them that could store a replica.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Hands {
    up: BTreeSet<String>,
    able: BTreeSet<String>,
}

impl Observer {
    pub fn new(processes: usize) -> Observer {
        Observer {
            map: ClusterMap::default(),
            eras: 0,
            deaths: Vec::new(),
            tap: None,
            heads: BTreeMap::new(),
            ended: vec![Time(0); processes],
            ended_as: BTreeSet::new(),
            damaged: vec![Time(0); processes],
            unwritable_until: vec![Time(0); processes],
            short_handed: BTreeMap::new(),
            recorded: BTreeSet::new(),
            lost_power: vec![Time(0); processes],
            journal_rotted: vec![Time(0); processes],
            journal_lost: vec![Time(0); processes],
            closes: BTreeMap::new(),
            admin_replies: Vec::new(),
            confirmations: 0,
            losses_accepted: 0,
            lost_slots: Vec::new(),
            known_limits_met: 0,
        }
    }

    pub(crate) fn note_end(&mut self, id: Id, now: Time) {
        self.ended[id] = now;
        let members = self.map.members.values();
        let its = members.filter(|it| id_of(it.profile.peer_addr) == id);
        self.ended_as.extend(its.map(|it| (id, it.log)));
    }

    pub fn owner(&self, slot: Slot) -> Option<Id> {
        Some(id_of(
            self.map
                .owner(self.map.assignment_of(slot)?)?
                .profile
                .peer_addr,
        ))
    }

    pub fn coordinator(&self) -> Option<Id> {
        Some(id_of(self.map.coordinator.as_ref()?.addr))
    }

    /// The node's latest log, dead or alive.
    pub fn log_of(&self, node: Id) -> Option<LogId> {
        self.map
            .members
            .values()
            .find(|member| id_of(member.profile.peer_addr) == node)
            .map(|member| member.log)
    }

    pub fn head(&self, log: LogId) -> Option<&Head> {
        self.heads.get(&log)?.last()
    }

    pub fn digest(&self, log: LogId) -> Option<Digest> {
        Some(decode(&self.head(log)?.open.digest).expect("a master's own digest"))
    }

    pub fn backups(&self, head: &Head) -> Vec<Id> {
        self.processes(head.open.backups.iter())
    }

    /// The backups, and then the spares.
    pub fn jury(&self, head: &Head) -> Vec<Id> {
        let spares = head.open.spares.iter().map(|it| &it.node);
        self.processes(head.open.backups.iter().chain(spares))
    }

    fn processes<'a>(&self, nodes: impl Iterator<Item = &'a NodeId>) -> Vec<Id> {
        let members = nodes.filter_map(|node| self.map.members.get(node));
        members.map(|it| id_of(it.profile.peer_addr)).collect()
    }

    /// The cases in which the design lets a log stay incomplete although only two disks were
    /// harmed. In each, at least four machines have failed in some way.
    pub fn is_known_limit(&self, lost: &IncompleteLog) -> bool {
        let mut heads = self.heads.get(&lost.log).into_iter().flatten();
        if lost.end_proven {
            // The end was recorded when only two machines could hold it, and those were harmed
            // (rule: end-recorded-first).
            let Some(head) = heads.find(|head| lost.missing_segments == [head.open.segment]) else {
                return false;
            };
            let harmed = self.machines(|id, _| self.damaged[id] >= head.opened_at);
            let mut moments = self.short_handed.get(&lost.log).into_iter().flatten();
            return moments.any(|Hands { up, able }| {
                able.is_subset(&harmed) && up.intersection(&harmed).count() >= 2
            });
        }
        // One copy of a head proves nothing once its backup has restarted (rule: proof-of-end).
        heads
            .filter(|head| head.open.backups.len() == COPIES)
            .any(|head| {
                let backups = self.backups(head);
                let damaged = backups
                    .iter()
                    .filter(|&&id| self.is_harmed(id, head))
                    .count();
                damaged >= 2
                    && backups
                        .iter()
                        .all(|&id| self.damaged[id].max(self.ended[id]) >= head.opened_at)
                    || self.has_three_blind_jurors(head)
                    || (self.heads[&lost.log].iter()).any(|it| self.may_only_look_empty(head, it))
            })
    }

    /// A master replaces a dead spare at leisure. Until then, the harm to that disk still counts.
    pub(crate) fn keeps_a_lost_spare(&self, log: LogId) -> bool {
        let spares = self.head(log).into_iter().flat_map(|it| &it.open.spares);
        let dead = spares.filter(|it| self.map.alive(it.node, it.incarnation).is_none());
        let dead = self.processes(dead.map(|it| &it.node));
        dead.into_iter().any(|id| self.damaged[id] > Time(0))
    }

    fn is_harmed(&self, id: Id, head: &Head) -> bool {
        self.damaged[id].max(self.journal_lost[id]) >= head.opened_at
    }

    /// Whether three jurors of `earlier` have restarted, and all who had this head have lost it unsynced. Its other
    /// backups would look the same if they had lost their power with its writes, unless they hold `earlier` or
    /// have run all along (rule: proof-of-end).
    fn may_only_look_empty(&self, head: &Head, earlier: &Head) -> bool {
        let restarted = |of: &Head| {
            let jurors = self.jury(of).into_iter();
            let has_restarted = |&id: &Id| self.ended[id] >= earlier.opened_at;
            jurors.filter(has_restarted).count()
        };
        let can_show = |id: Id| {
            (head.made_by.contains(&id) || self.backups(earlier).contains(&id))
                && !self.is_harmed(id, head)
        };
        earlier.open.segment < head.open.segment
            && (head.unsynced_at.iter()).any(|&id| self.lost_power[id] >= head.opened_at)
            && !self.backups(head).into_iter().any(can_show)
            && restarted(earlier) >= COPIES
            && (restarted(head) >= COPIES || earlier.open.segment.next() < head.open.segment)
    }

    /// Whether crashes have left a head's file half made, so that three of its jurors cannot show that the log
    /// ends there. Had those files been closed and then damaged, the disks would look the same, and a later head
    /// could have saved writes (rule: proof-of-end).
    fn has_three_blind_jurors(&self, head: &Head) -> bool {
        let is_torn = |id: Id| head.torn_at.contains(&id) && self.ended[id] >= head.opened_at;
        let is_harmed = |id: Id| self.is_harmed(id, head);
        let jurors = self.jury(head).into_iter();
        let blind = Vec::from_iter(jurors.filter(|&id| is_torn(id) || is_harmed(id)));
        blind.len() >= COPIES && blind.into_iter().any(is_torn)
    }

    /// Whether a master had its lease from fewer than three backups, and all their disks and its own have been
    /// replaced since. They may then be other machines, beside which it still runs (rule: lease-without-writes).
    pub(crate) fn has_lost_its_fence(&self, lost: &IncompleteLog) -> bool {
        let mut members = self.map.members.values();
        let master = members.find(|it| it.profile.name == lost.node);
        let master = master.map(|it| id_of(it.profile.peer_addr));
        let mut heads = self.heads.get(&lost.log).into_iter().flatten();
        lost.master_may_run
            && heads.any(|head| {
                let mut parties = self.backups(head).into_iter().chain(master);
                head.open.backups.len() < COPIES && parties.all(|id| self.is_harmed(id, head))
            })
    }

    fn head_mut(&mut self, log: LogId, segment: SegmentId) -> Option<&mut Head> {
        let mut heads = self.heads.get_mut(&log)?.iter_mut();
        heads.rfind(|it| it.open.segment == segment)
    }

    fn note_files(&mut self, backup: Id, inventory: &Inventory) {
        for replica in &inventory.replicas {
            let Some(head) = self.head_mut(inventory.log, replica.segment.id) else {
                continue;
            };
            match &replica.state {
                ReplicaState::Damaged if !head.made_by.contains(&backup) => {
                    head.torn_at.insert(backup);
                }
                ReplicaState::Open(it) if it.custody == Custody::Rebooted => {
                    head.unsynced_at.insert(backup);
                }
                _ => {}
            }
        }
    }

    /// Notes the dead logs that await their ends while fewer than three machines can store them.
    pub(crate) fn count_hands(&mut self, now: Time) {
        let able = self.machines(|id, is_up| is_up && self.unwritable_until[id] <= now);
        if able.len() < COPIES {
            let hands = Hands {
                up: self.machines(|_, is_up| is_up),
                able,
            };
            for &log in self
                .deaths
                .iter()
                .filter(|log| !self.recorded.contains(log))
            {
                self.short_handed
                    .entry(log)
                    .or_default()
                    .insert(hands.clone());
            }
        }
    }

    /// A head that seems open again could pass for the end of its log. That gives a wrong answer only
    /// with much bad luck, so it is caught here.
    fn check_closes(&self, backup: Id, inventory: &Inventory) {
        for replica in &inventory.replicas {
            let (log, segment) = (inventory.log, replica.segment.id);
            if matches!(replica.state, ReplicaState::Open(_))
                && let Some(close) = self.closes.get(&(backup, log, segment))
                && self.damaged[backup] < close.confirmed_at
                && !close.was_dropped
                && !(close.is_fragile && self.lost_power[backup] >= close.confirmed_at)
            {
                Promise::ThreeCopies.fail(format!(
                    "n{backup} has closed segment {log}-{segment}, and now lists it as open"
                ));
            }
        }
    }

    /// The disk has dropped what was written to this file since its last sync, which may be a close.
    /// Every other check still applies to such a harmed disk.
    pub(crate) fn sync_failed(&mut self, backup: Id, file: &str) {
        if let Some(key) = Key::from_file_name(file)
            && key == Key::head(key.log, key.segment)
            && let Some(close) = self.closes.get_mut(&(backup, key.log, key.segment))
        {
            close.was_dropped = true;
        }
    }

    pub(crate) fn process_sends(&mut self, now: Time, packet: &Packet) {
        match &packet.message {
            Message::Node(ToNode::Map {
                since,
                version,
                changes,
                ..
            }) if (*since..*version).contains(&self.map.version) => {
                let changes = unpack(changes).expect("a coordinator encoded them");
                changes.iter().for_each(|change| self.apply(change));
                self.map.version = *version;
                self.count_hands(now);
            }
            Message::Master(ToMaster::Manifest { source, .. }) => {
                self.recorded.insert(*source);
            }
            &Message::Master(ToMaster::Closed { log, segment, .. }) => {
                let close = Close {
                    confirmed_at: now,
                    is_fragile: self.journal_rotted[packet.from] > self.ended[packet.from],
                    was_dropped: false,
                };
                self.closes
                    .entry((packet.from, log, segment))
                    .or_insert(close);
            }
            Message::Backup(ToBackup::Free { log, segments, .. }) => {
                for &segment in segments {
                    let unconfirmed = Close {
                        confirmed_at: Time(0),
                        is_fragile: true,
                        was_dropped: false,
                    };
                    let close = self.closes.entry((packet.to, *log, segment));
                    close.or_insert(unconfirmed).is_fragile = true;
                }
            }
            Message::Backup(ToBackup::Retired { log, .. }) => {
                self.closes.retain(|&(_, of, _), _| of != *log);
            }
            Message::Master(ToMaster::Inventory(inventory))
            | Message::Coordinator(ToCoordinator::Inventory(inventory)) => {
                self.check_closes(packet.from, inventory);
                self.note_files(packet.from, inventory);
            }
            &Message::Master(ToMaster::Ack {
                log,
                segment,
                held: Some(_),
                ..
            }) => {
                if let Some(head) = self.head_mut(log, segment) {
                    head.made_by.insert(packet.from);
                }
            }
            Message::Backup(ToBackup::Open(open)) => {
                let heads = self.heads.entry(open.log).or_default();
                if heads
                    .last()
                    .is_none_or(|head| head.open.segment < open.segment)
                {
                    heads.push(Head {
                        open: open.clone(),
                        opened_at: now,
                        made_by: BTreeSet::new(),
                        torn_at: BTreeSet::new(),
                        unsynced_at: BTreeSet::new(),
                    });
                }
            }
            Message::Backup(ToBackup::Append(append)) if !append.records.is_empty() => {
                self.heads
                    .entry(append.log)
                    .or_default()
                    .retain(|head| head.open.segment >= append.segment.id);
            }
            _ => {}
        }
    }

    pub(crate) fn process_receives(&self, input: &Input) {
        match input {
            Input::Message {
                from,
                message:
                    message @ (Message::Backup(ToBackup::Append(_))
                    | Message::Master(ToMaster::Ack { .. })),
                ..
            } => {
                tracing::trace!("from {}: {message:?}", id_of(*from));
            }
            Input::Message { from, message, .. } => {
                tracing::debug!("from {}: {message:?}", id_of(*from))
            }
            Input::Disk(_) => {}
            other => tracing::debug!("{other:?}"),
        }
    }

    pub(crate) fn operator_receives(&mut self, message: Message) {
        if let Message::Operator(reply) = message {
            self.admin_replies.push(reply);
        }
    }

    fn machines(&self, chosen: impl Fn(Id, bool) -> bool) -> BTreeSet<String> {
        let members = self
            .map
            .members
            .values()
            .filter(|it| chosen(id_of(it.profile.peer_addr), it.up));
        members
            .map(|member| member.profile.machine.clone())
            .collect()
    }

    fn apply(&mut self, change: &MapChange) {
        if let MapChange::Member(member) = change
            && let Some(before) = self.map.members.get(&member.id)
            && before.up
            && (before.log < member.log || before.log == member.log && !member.up)
            && !self.deaths.contains(&before.log)
        {
            self.deaths.push(before.log);
        }
        if matches!(change, MapChange::Era(it) if Some(*it) != self.map.era && it.number > 0) {
            self.eras += 1;
        }
        self.map.apply(change.clone());
    }
}
