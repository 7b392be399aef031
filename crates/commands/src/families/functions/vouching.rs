//! Showing that this node's functions are the newest, for a request without keys (rule: functions-reach-all).
//!
//! A change waits only for living nodes, and for those that may still serve a slot. So a node that serves one needs
//! only what a read of it would. Any other may be dead without knowing it, and asks a master to vouch for its revision.

use crate::host::Access;
use crate::outcome::{Cause, NO_MAP, Outcome, Stop};
use crate::request::Request;
use scatterback_probes::Mutant;
use scatterback_protocol::functions::FunctionsMessage;
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::map::ClusterMap;
use scatterback_protocol::message::ToNode;
use scatterback_protocol::{FeatureLevel, Slot, Time};
use std::time::Duration;

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(1);
/// An idle master must first renew its lease.
const TRIES_PER_OWNER: usize = 16;

#[derive(Default)]
pub struct Vouching {
    pub is_wanted: bool,
    next_at: Time,
    questions: usize,
    /// When the last question that has an answer was sent, and that answer's revision.
    vouched: Option<(Time, u64)>,
}

pub fn require_current(request: &mut Request) -> Outcome {
    if Mutant::FunctionsNeedNoSlot.is_on() {
        return Ok(());
    }
    let host = &*request.host;
    let (map, me) = (host.map().ok_or(NO_MAP)?, host.myself().map(|it| it.log));
    let is_served =
        |&slot: &Slot| matches!(host.access(slot), Access::Open | Access::Restoring { .. });
    let own = map.assignments().filter(|it| Some(it.log) == me);
    let served = own.map(|it| it.slots.first).find(is_served);
    let (revision, may_ask) = (
        map.functions.revision,
        map.feature_level >= FeatureLevel::SHORT_PATHS,
    );
    if served.is_some() {
        return request.confirm_unless_witnessed(served, false);
    }
    let began = request.session.front.began.unwrap_or(request.clock.now);
    let vouching = &mut request.shared.functions.vouching;
    let is_vouched_for = (vouching.vouched).is_some_and(|it| it.0 >= began && it.1 <= revision);
    vouching.is_wanted |= may_ask && !is_vouched_for;
    match request.session.freshness.confirm_beforehand(request.host) {
        true if is_vouched_for || !may_ask => Ok(()),
        _ => Err(Stop::Held(Slot::default(), Cause::OldMap)),
    }
}

impl Vouching {
    /// Asks the owners in turn.
    pub fn ask(&mut self, now: Time, map: &ClusterMap, out: &mut Outbox) {
        if !std::mem::take(&mut self.is_wanted) || now < self.next_at {
            return;
        }
        (self.next_at, self.questions) = (now + ASK_AGAIN_AFTER, self.questions + 1);
        let owners = Vec::from_iter(map.assignments().filter_map(|it| map.owner(it)));
        if let Some(owner) = owners.get(self.questions / TRIES_PER_OWNER % owners.len().max(1)) {
            let question = FunctionsMessage::Vouch(now.0);
            out.send(owner.profile.peer_addr, ToNode::Functions(question));
        }
    }

    pub fn hear(&mut self, asked_at: Time, revision: u64) {
        self.vouched = self.vouched.max(Some((asked_at, revision)));
    }
}
