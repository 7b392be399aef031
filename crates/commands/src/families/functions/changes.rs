//! A change's way through the cluster (rule: functions-reach-all).
//!
//! The node works out all libraries as they would be after the change, and proposes them to the
//! coordinators as the next revision, until its map has the request's receipt. It then
//! asks all other nodes for their revisions, until each has that one, and no master that was declared
//! dead can answer any more. Meanwhile the request is held.
//!
//! Cluster libraries send each change to every master. So a change that has been made already succeeds.
//! It takes a revision all the same, as does one that fails, so that no earlier proposal can follow it
//! (rule: functions-change-once).

use super::library::too_large;
use super::vouching::Vouching;
use crate::host::Access;
use crate::outcome::{Cause, NO_MAP, Outcome, Stop, error, error_from};
use crate::request::Request;
use crate::session::{Session, Stage};
use scatterback_probes::Mutant;
use scatterback_protocol::functions::{
    FUNCTIONS_BYTES_MAX, Functions, FunctionsMessage, Library, Receipt,
};
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::map::{Assignment, ClusterMap};
use scatterback_protocol::message::{ToCoordinator, ToNode};
use scatterback_protocol::{Addr, AssignmentId, Slot, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const PATIENCE: Duration = Duration::from_millis(1500);
const PROPOSE_AGAIN_AFTER: Duration = Duration::from_millis(100);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(5);
const DOUBT: &str = "INDOUBT a coordinator or a node does not answer, so the change may or may not take effect: send it again";
const IN_DOUBT: Stop = error(DOUBT);
/// An error may quote a name of any length.
const ERROR_CHARS_MAX: usize = 256;

pub enum Change {
    Add(Vec<Library>, Policy),
    Delete(Vec<u8>),
}

/// What becomes of the libraries that are there.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Policy {
    Append,
    Replace,
    Flush,
}

/// The change that a connection's front request is making.
pub struct Pending {
    change: Change,
    terms: Terms,
    /// The revision to which it was last proposed.
    proposed_at: Option<u64>,
    propose_again_at: Time,
    /// A revision that has it, and its error if it has failed.
    made_by: Option<(u64, Option<String>)>,
}

/// What a proxy says of its attempt.
#[derive(Default)]
pub struct Terms {
    /// It may be made only to this revision. So a copy that a proxy has left behind undoes no later change.
    pub only_at: Option<u64>,
    /// What all attempts put in the receipt.
    pub id: Option<u64>,
}

/// Sends what the pending changes need to have sent.
#[derive(Default)]
pub struct Messenger {
    proposals: Vec<Functions>,
    awaited: Option<u64>,
    /// The revision that was last asked about, and when.
    asked: (u64, Time),
    /// What each other node has said. One that restarts gets a map that is no older.
    revisions: BTreeMap<Addr, (u64, Option<Vec<AssignmentId>>)>,
    /// This node's revision, and a time by which it was here.
    met: (u64, Time),
    /// The last revision that a change at this node is known to have made, and that change's session.
    made: Option<(u64, u64)>,
    pub(super) vouching: Vouching,
}

impl Change {
    /// The functions with this change, or None if there is nothing to change.
    fn apply(&self, old: &Functions) -> Outcome<Option<Functions>> {
        let mut all = BTreeMap::from_iter(old.libraries.iter().map(|it| (it.name.as_bytes(), it)));
        let mut last_deleted = old.last_deleted.clone();
        match self {
            Change::Delete(name) => match all.remove(&name[..]) {
                Some(library) => last_deleted = Some(library.name.clone()),
                None if last_deleted
                    .as_ref()
                    .is_some_and(|it| it.as_bytes() == name) => {}
                None => return Err(error("ERR Library not found")),
            },
            Change::Add(libraries, policy) => {
                all.retain(|_, _| *policy != Policy::Flush);
                for new in libraries {
                    let replaced = all.insert(new.name.as_bytes(), new);
                    if replaced.is_some_and(|it| it != new) && *policy != Policy::Replace {
                        return Err(error_from(format!(
                            "ERR Library '{}' already exists",
                            new.name
                        )));
                    }
                }
            }
        }
        let (mut names, mut functions) =
            (BTreeSet::new(), all.values().flat_map(|it| &it.functions));
        if let Some(second) = functions.find(|it| !names.insert(it.name.to_ascii_lowercase())) {
            return Err(error_from(format!(
                "ERR Function {} already exists",
                second.name
            )));
        }
        let new = Functions {
            revision: old.revision,
            receipts: old.receipts.clone(),
            libraries: all.into_values().cloned().collect(),
            last_deleted,
        };
        match new.bytes() {
            ..=FUNCTIONS_BYTES_MAX => Ok((new.libraries != old.libraries).then_some(new)),
            _ => Err(too_large()),
        }
    }

    /// The next revision, whose receipt says what has become of this change.
    fn propose(&self, old: &Functions, id: u64) -> Outcome<Functions> {
        let (changed, error) = match self.apply(old) {
            Err(Stop::Error(why)) => (None, Some(why.chars().take(ERROR_CHARS_MAX).collect())),
            changed => (changed?, None),
        };
        let mut new = changed.unwrap_or_else(|| old.clone());
        new.record(Receipt { id, error });
        Ok(new)
    }
}

impl Pending {
    pub fn new(change: Change, terms: Terms) -> Box<Pending> {
        Box::new(Pending {
            change,
            terms,
            proposed_at: None,
            propose_again_at: Time(0),
            made_by: None,
        })
    }

    /// The answer to a front request that can be held no longer, if a refusal might deny its effect.
    pub fn doubt(session: &Session) -> Option<&'static str> {
        matches!(&session.front.stage, Stage::ChangingFunctions(it) if it.may_have_effect())
            .then_some(DOUBT)
    }

    fn may_have_effect(&self) -> bool {
        self.proposed_at.is_some() || self.made_by.is_some()
    }

    pub fn advance(mut self: Box<Self>, request: &mut Request) -> Outcome {
        let has_waited =
            (request.session.front.began).is_some_and(|it| it + PATIENCE <= request.clock.now);
        let may_have_effect = self.may_have_effect();
        if may_have_effect && has_waited {
            return Err(IN_DOUBT);
        }
        match self.step(request) {
            Ok(()) => {}
            Err(Stop::Refused(_)) if may_have_effect => return Err(IN_DOUBT),
            stop => {
                request.session.front.stage = Stage::ChangingFunctions(self);
                return stop;
            }
        }
        let is_load = (request.args.iter()).any(|it| it.eq_ignore_ascii_case(b"load"));
        match &self.change {
            Change::Add(libraries, _) if is_load => request.reply.bulk(&libraries[0].name),
            _ => request.reply.ok(),
        }
        Ok(())
    }

    fn step(&mut self, request: &mut Request) -> Outcome {
        // A node that has been declared dead would judge the change by an old map.
        request.host.map().ok_or(NO_MAP)?;
        if !request.session.freshness.confirm_beforehand(request.host) {
            return Err(Stop::Held(Slot::default(), Cause::OldMap));
        }
        if self.made_by.is_none() {
            self.find_or_propose(request)?;
        }
        let (map, myself) = (request.host.map().zip(request.host.myself())).ok_or(NO_MAP)?;
        let messenger = &mut request.shared.functions;
        if let Some((revision, error)) = &self.made_by {
            request.tally.work += 128 * (map.members.len() + map.assignments().count());
            let serves = |slot| {
                matches!(
                    request.host.access(slot),
                    Access::Open | Access::Restoring { .. }
                )
            };
            let is_everywhere = messenger
                .behind(*revision, map, myself.profile.peer_addr)
                .is_empty()
                && left_by_the_dead(map).all(|it| match it.log == myself.log {
                    true => serves(it.slots.first),
                    false => map.owner(it).is_some(),
                });
            if is_everywhere || Mutant::FunctionsAnsweredEarly.is_on() {
                return error.clone().map_or(Ok(()), |it| Err(error_from(it)));
            }
            messenger.awaited = messenger.awaited.max(Some(*revision));
        }
        Err(Stop::Held(Slot::default(), Cause::OldMap))
    }

    fn find_or_propose(&mut self, request: &mut Request) -> Outcome {
        let (map, myself) = (request.host.map().zip(request.host.myself())).ok_or(NO_MAP)?;
        let (old, revision) = (&*map.functions, map.functions.revision);
        if self.proposed_at == Some(revision) && request.clock.now < self.propose_again_at {
            return Ok(());
        }
        request.tally.work += 8 * old.bytes() + 64 * old.receipts.len();
        let names = [
            myself.log.0,
            myself.nonce,
            request.session.id,
            request.session.requests,
        ];
        let mix = |hash: u64, it| fastrand::Rng::with_seed(hash ^ it).u64(..);
        let id = (self.terms.id).unwrap_or_else(|| names.into_iter().fold(0, mix));
        if let Some(receipt) = old.receipt(id) {
            if self.proposed_at.is_some_and(|it| it + 1 == revision) {
                request.shared.functions.made = Some((revision, request.session.id));
            }
            self.made_by = Some((revision, receipt.error.clone()));
            return Ok(());
        }
        let tried_at = self.terms.id.and(self.terms.only_at).or(self.proposed_at);
        if tried_at.is_some_and(|it| !old.remembers_since(it)) {
            return Err(IN_DOUBT);
        }
        if Mutant::FunctionsWithoutReceipts.is_on() && self.change.apply(old)?.is_none() {
            self.made_by = Some((revision, None));
            return Ok(());
        }
        let proposal = self.change.propose(old, id)?;
        let messenger = &mut request.shared.functions;
        messenger.follow(revision, request.clock.now);
        match self.terms.only_at.filter(|&it| it != revision) {
            Some(u64::MAX) => {
                let age_us = (request.clock.now - messenger.met.1).as_micros();
                return Err(error_from(format!("REVISION {revision} ID {age_us}")));
            }
            Some(_) => return Err(error_from(format!("REVISION {revision}"))),
            None => {}
        }
        // Its client may have given up, and made this revision since (rule: no-late-writes).
        let is_late = request.standing.stamp.seen < messenger.met.1
            && messenger.made != Some((revision, request.session.id))
            && !Mutant::FunctionsNeverLate.is_on();
        if is_late && self.proposed_at != Some(revision) {
            return Err(Stop::Held(Slot::default(), Cause::Late));
        }
        messenger.proposals.push(proposal);
        self.proposed_at = Some(revision);
        self.propose_again_at = request.clock.now + PROPOSE_AGAIN_AFTER;
        Ok(())
    }
}

impl Messenger {
    /// `now` is from after the map came.
    #[inline]
    pub fn follow(&mut self, revision: u64, now: Time) {
        if self.met.0 != revision {
            self.met = (revision, now);
        }
    }

    #[inline]
    pub fn has_messages(&self) -> bool {
        !self.proposals.is_empty() || self.awaited.is_some() || self.vouching.is_wanted
    }

    /// `myself` is this node's address.
    pub fn send(
        &mut self,
        now: Time,
        map: &ClusterMap,
        (myself, coordinators): (Addr, &[Addr]),
        out: &mut Outbox,
    ) {
        for functions in self.proposals.drain(..) {
            for &coordinator in coordinators {
                out.send(
                    coordinator,
                    ToCoordinator::Functions(functions.clone().into()),
                );
            }
        }
        self.vouching.ask(now, map, out);
        let is_due = |it: &u64| *it != self.asked.0 || self.asked.1 + ASK_AGAIN_AFTER <= now;
        if let Some(revision) = self.awaited.take().filter(is_due) {
            self.asked = (revision, now);
            for node in self.behind(revision, map, myself) {
                out.send(node, ToNode::Functions(FunctionsMessage::WhichRevision));
            }
        }
    }

    pub fn receive(
        &mut self,
        from: Addr,
        message: FunctionsMessage,
        map: &ClusterMap,
        (serves, has_lease): (impl Fn(Slot) -> bool, bool),
        out: &mut Outbox,
    ) {
        match message {
            FunctionsMessage::WhichRevision => {
                let taken_over = (map.assignments())
                    .filter(|it| !it.sources.is_empty() && serves(it.slots.first));
                let own = FunctionsMessage::Revision(
                    map.functions.revision,
                    Some(taken_over.map(|it| it.id).collect()),
                );
                out.send(from, ToNode::Functions(own));
            }
            FunctionsMessage::Vouch(asked_at) => {
                if has_lease && map.assignments().any(|it| serves(it.slots.first)) {
                    let answer = FunctionsMessage::Vouched(asked_at, map.functions.revision);
                    out.send(from, ToNode::Functions(answer));
                }
            }
            FunctionsMessage::Vouched(asked_at, revision) => {
                self.vouching.hear(Time(asked_at), revision)
            }
            FunctionsMessage::Revision(revision, taken_over) => {
                drop(self.revisions.insert(from, (revision, taken_over)))
            }
        }
    }

    /// The other living nodes that are not known to have this revision, or to have taken over from the dead.
    fn behind(&self, revision: u64, map: &ClusterMap, myself: Addr) -> BTreeSet<Addr> {
        let lacks_it = |node: &Addr| self.revisions.get(node).is_none_or(|it| it.0 < revision);
        let heirs = left_by_the_dead(map).filter_map(|assignment| {
            let heir = map.owner(assignment)?.profile.peer_addr;
            let taken_over = self.revisions.get(&heir)?.1.as_ref()?;
            (!taken_over.contains(&assignment.id)).then_some(heir)
        });
        let others = map.up().map(|it| it.profile.peer_addr).filter(lacks_it);
        others.chain(heirs).filter(|&it| it != myself).collect()
    }
}

/// A master that is cut off with its jurors goes on serving these after it was declared dead, and gets no new map.
fn left_by_the_dead(map: &ClusterMap) -> impl Iterator<Item = &Assignment> {
    let living = BTreeSet::from_iter(map.up().map(|it| it.log));
    map.assignments().filter(move |it| {
        let mut logs = it.sources.iter().map(|it| it.log).chain([it.log]);
        logs.any(|it| !living.contains(&it)) && !Mutant::FunctionsIgnoreTheDead.is_on()
    })
}
