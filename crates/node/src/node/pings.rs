//! What a ping does to a node's fences, and the node's answer (rule: store-never-goes-back).

use super::Node;
use scatterback_protocol::fence::{Fence, InquiryId};
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::message::{ToCoordinator, encode};
use scatterback_protocol::{Addr, NodeId, Time};

impl Node {
    /// Returns the fence's id if it is in force, or 0.
    pub(super) fn add_fence(&mut self, now: Time, fence: &Fence) -> u64 {
        if let Some(order) = self.fences.add(fence) {
            self.backup.order(now, order);
        }
        let is_in_force = self.backup.status(now).fence_version == self.fences.version();
        if is_in_force { fence.id } else { 0 }
    }

    /// A ping has said that this node's map is the active coordinator's latest.
    pub(super) fn lift_fences(&mut self, now: Time, heard_inquiry: InquiryId) {
        if !self.inquiries.may_be_late(heard_inquiry)
            && let Some(order) = self.fences.lift_from_the_living(self.map.get())
        {
            self.backup.order(now, order);
        }
    }

    pub(super) fn answer_ping(
        &self,
        now: Time,
        to: Addr,
        node: NodeId,
        fence: u64,
        inquiry: Option<InquiryId>,
        out: &mut Outbox,
    ) {
        // This address may have been another node's. An answer in that node's name would keep it
        // from joining at its new one.
        let pinged = self.map.get().members.get(&node);
        if pinged.is_some_and(|member| member.profile.name != self.config.profile.name) {
            return;
        }
        let report = self.sources(now).map(|sources| {
            let health = sources.health(now);
            let figures = encode(&sources.figures(&health));
            (Box::new((sources.master.member().log, health)), figures)
        });
        let (incarnation, figures) = report.unzip();
        let pong = ToCoordinator::Pong {
            node,
            counter: self.backup.status(now).counter,
            incarnation,
            figures: figures.unwrap_or_default(),
            doubt: self.backup.status(now).counter_doubt,
            fence,
            last_inquiry: self.inquiries.last(),
            inquiry,
        };
        out.send(to, pong);
    }
}
