//! What a node has heard from the coordinators, and which news it may believe.
//!
//! The map is the only thing that the rest of the node gets from here. Fences and inquiries decide
//! which versions of it are taken (rule: store-never-goes-back), and gossip fetches them while no
//! coordinator is heard.

mod fences;
mod gossip;
mod inquiries;
mod map;

pub use map::Update;

use crate::halves::BackupLink;
use fences::Fences;
use gossip::Gossip;
use inquiries::Inquiries;
use map::{MapCopy, Rejection};
use scatterback_protocol::fence::{Fence, InquiryId};
use scatterback_protocol::halves::BackupOrder;
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::map::{ClusterMap, MapChange, Member};
use scatterback_protocol::message::ToCoordinator;
use scatterback_protocol::{Addr, ClusterId, LogId, Time, Timing};

pub struct CoordinatorLink {
    map: MapCopy,
    fences: Fences,
    inquiries: Inquiries,
    gossip: Gossip,
}

impl CoordinatorLink {
    pub fn new(timing: Timing) -> CoordinatorLink {
        CoordinatorLink {
            map: MapCopy::default(),
            fences: Fences::default(),
            inquiries: Inquiries::default(),
            gossip: Gossip::new(timing),
        }
    }

    pub fn map(&self) -> &ClusterMap {
        self.map.get()
    }

    /// The member of this name, whether it is alive or not.
    pub fn entry_of(&self, name: &str) -> Option<&Member> {
        self.map.entry_of(name)
    }

    #[cfg(test)]
    pub fn searches(&self) -> usize {
        self.map.searches.get()
    }

    // Inquiries.

    pub fn answer_inquiry(&mut self, inquiry: InquiryId) {
        self.inquiries.answer(inquiry);
    }

    pub fn last_inquiry(&self) -> InquiryId {
        self.inquiries.last()
    }

    /// Whether a message that names this inquiry may tell of a commit that the store has lost.
    pub fn may_be_late(&self, heard: InquiryId) -> bool {
        self.inquiries.may_be_late(heard)
    }

    // The map.

    pub fn want_map(&self) -> ToCoordinator {
        ToCoordinator::WantMap {
            have: self.map().version,
            last_inquiry: self.inquiries.last(),
        }
    }

    /// Returns the changes of an update from the cluster `sender`, if they are to be applied. `ours`
    /// is the cluster that this node belongs to, if that is known.
    pub fn check(
        &mut self,
        from: Addr,
        (sender, ours): (ClusterId, ClusterId),
        update: &Update,
        out: &mut Outbox,
    ) -> Option<Vec<MapChange>> {
        match self.map.check(sender, ours, update) {
            Ok(changes) if self.fences.admits_map(from, &changes, self.map()) => Some(changes),
            Ok(_) | Err(Rejection::Useless) => None,
            Err(Rejection::Gap) => {
                out.send(from, self.want_map());
                None
            }
        }
    }

    /// Applies what has passed [`Self::check`], and tells the other sides of the moves of the log `me`.
    pub fn apply(
        &mut self,
        now: Time,
        (update, changes): (&Update, Vec<MapChange>),
        me: Option<LogId>,
        backup: &mut BackupLink,
        out: &mut Outbox,
    ) {
        let other_sides = me
            .map(|me| gossip::other_sides(me, &changes, self.map()))
            .unwrap_or_default();
        backup.follow_map(update.is_whole(), update.version, &changes);
        self.map.apply(update, changes);
        gossip::relay(update, other_sides, self.map(), self.inquiries.last(), out);
        backup.order(now, BackupOrder::RememberCounter(update.version));
    }

    // Pings and fences.

    /// Takes a ping that names this version of the map, and this inquiry. Returns false if that
    /// map is older than this node's: the coordinator has been deposed, or is a standby.
    pub fn pinged(
        &mut self,
        now: Time,
        from: Addr,
        (map_version, heard): (u64, InquiryId),
        backup: &mut BackupLink,
        out: &mut Outbox,
    ) -> bool {
        let have = self.map().version;
        if map_version < have {
            return false;
        }
        let is_fresh = !self.may_be_late(heard);
        // If its maps must be refused, and it does not hear this node, only other nodes can help.
        if map_version == have || is_fresh {
            self.gossip.heard_coordinator(now);
        }
        if map_version > have {
            out.send(from, self.want_map());
        }
        // A standby's ping has no version.
        if map_version == have.max(1)
            && is_fresh
            && let Some(order) = self.fences.lift_from_the_living(self.map.get())
        {
            backup.order(now, order);
        }
        true
    }

    /// Returns the fence's id if it is in force, or 0.
    pub fn add_fence(&mut self, now: Time, fence: &Fence, backup: &mut BackupLink) -> u64 {
        if let Some(order) = self.fences.add(fence) {
            backup.order(now, order);
        }
        let is_in_force = backup.status(now).fence_version == self.fences.version();
        if is_in_force { fence.id } else { 0 }
    }

    // Gossip.

    /// An admission comes from a coordinator that is up to date.
    pub fn joined(&mut self, now: Time) {
        self.gossip.heard_coordinator(now);
    }

    /// Answers a node that has this version of the map, and is thought to have answered this inquiry last.
    pub fn share_map(&self, asker: Addr, have: u64, inquiry: InquiryId, out: &mut Outbox) {
        gossip::share_map(self.map(), asker, have, inquiry, out);
    }

    /// Returns when to be called again.
    pub fn poll(&mut self, now: Time, rng: &mut fastrand::Rng, out: &mut Outbox) -> Time {
        self.gossip.poll(now, self.map.get(), rng, out)
    }
}
