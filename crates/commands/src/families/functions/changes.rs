//! A change's way through the cluster (rule: functions-reach-all).
//!
//! The node works out all libraries as they would be after the change, and proposes them to the
//! coordinators as the next revision, until its map shows that there is nothing left to change. It then
//! asks all other nodes for their revisions, until each has that one. Meanwhile the request is held.
//!
//! Cluster libraries send each change to every master. So a change that has been made already succeeds.

use super::library::too_large;
use crate::outcome::{Cause, NO_MAP, Outcome, Stop, error, error_from, refused};
use crate::request::Request;
use crate::session::Session;
use scatterback_probes::Mutant;
use scatterback_protocol::functions::{FUNCTIONS_BYTES_MAX, Functions, FunctionsMessage, Library};
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::map::ClusterMap;
use scatterback_protocol::message::{ToCoordinator, ToNode};
use scatterback_protocol::{Addr, FeatureLevel, Slot, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// It is less than a request may be held for, since a refusal would deny the change's effect.
const PATIENCE: Duration = Duration::from_millis(1500);
/// For a proposal, and for a question.
const REPEAT_AFTER: [Duration; 2] = [Duration::from_millis(100), Duration::from_millis(5)];
const IN_DOUBT: Stop = error(
    "INDOUBT a coordinator or a node does not answer, so the change may or may not take effect: send it again",
);
const LEVEL_TOO_LOW: Stop = refused(
    "ERR functions need feature level 7: finish the upgrade, and run `scatterback raise-feature-level`",
);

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
    request: u64,
    change: Change,
    /// It may be made only to this revision. So a copy that a proxy has left behind undoes no later change.
    only_at: Option<u64>,
    is_proposed: bool,
    /// A revision that has it.
    made_by: Option<u64>,
}

/// Sends what the pending changes need to have sent.
#[derive(Default)]
pub struct Messenger {
    proposal: Option<Functions>,
    awaited: Option<u64>,
    /// The revision that was last proposed, and that which was last asked about, and when.
    sent: [(u64, Time); 2],
    /// What each other node has said. One that restarts gets a map that is no older.
    revisions: BTreeMap<Addr, u64>,
}

impl Change {
    /// The next revision, or None if there is nothing to change.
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
            revision: old.revision + 1,
            libraries: all.into_values().cloned().collect(),
            last_deleted,
        };
        match new.bytes() {
            ..=FUNCTIONS_BYTES_MAX => Ok((new.libraries != old.libraries).then_some(new)),
            _ => Err(too_large()),
        }
    }
}

impl Pending {
    pub fn new(change: Change, only_at: Option<u64>, session: &Session) -> Box<Pending> {
        Box::new(Pending {
            request: session.requests,
            change,
            only_at,
            is_proposed: false,
            made_by: None,
        })
    }

    /// That of the front request, if it has begun one.
    pub fn take(session: &mut Session) -> Option<Box<Pending>> {
        (session.function_change.take()).filter(|it| it.request == session.requests)
    }

    pub fn advance(mut self: Box<Self>, request: &mut Request) -> Outcome {
        let has_waited =
            (request.session.began).is_some_and(|it| it + PATIENCE <= request.clock.now);
        if self.is_proposed && has_waited {
            return Err(IN_DOUBT);
        }
        match self.step(request) {
            Ok(()) => {}
            Err(Stop::Refused(_)) if self.is_proposed => return Err(IN_DOUBT),
            stop => {
                request.session.function_change =
                    matches!(stop, Err(Stop::Held(..))).then_some(self);
                return stop;
            }
        }
        let is_load = request
            .args
            .iter()
            .take(4)
            .any(|it| it.eq_ignore_ascii_case(b"load"));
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
        let (map, myself) = request
            .host
            .map()
            .zip(request.host.myself())
            .ok_or(NO_MAP)?;
        let (messenger, revision) = (&mut request.shared.functions, map.functions.revision);
        if self.made_by.is_none() {
            request.tally.work += 8 * map.functions.bytes();
            match self.change.apply(&map.functions)? {
                None => self.made_by = Some(revision),
                Some(_) if map.feature_level < FeatureLevel::RELEASE_0_4 => {
                    return Err(LEVEL_TOO_LOW);
                }
                Some(_) if self.only_at.is_some_and(|it| it != revision) => {
                    return Err(error_from(format!("REVISION {revision}")));
                }
                proposal => (messenger.proposal, self.is_proposed) = (proposal, true),
            }
        }
        if let Some(revision) = self.made_by {
            request.tally.work += 128 * map.members.len();
            let is_everywhere = messenger
                .behind(revision, map, myself.profile.peer_addr)
                .next()
                .is_none();
            if is_everywhere || Mutant::FunctionsAnsweredEarly.is_on() {
                return Ok(());
            }
            messenger.awaited = messenger.awaited.max(self.made_by);
        }
        Err(Stop::Held(Slot::default(), Cause::OldMap))
    }
}

impl Messenger {
    #[inline]
    pub fn has_messages(&self) -> bool {
        self.proposal.is_some() || self.awaited.is_some()
    }

    /// `myself` is this node's address.
    pub fn send(
        &mut self,
        now: Time,
        map: &ClusterMap,
        (myself, coordinators): (Addr, &[Addr]),
        out: &mut Outbox,
    ) {
        let mut is_due = |revision: u64, kind: usize| {
            let last = &mut self.sent[kind];
            (last.0 != revision || last.1 + REPEAT_AFTER[kind] <= now)
                .then(|| *last = (revision, now))
                .is_some()
        };
        if let Some(functions) = (self.proposal.take()).filter(|it| is_due(it.revision, 0)) {
            for &coordinator in coordinators {
                out.send(
                    coordinator,
                    ToCoordinator::Functions(functions.clone().into()),
                );
            }
        }
        if let Some(revision) = self.awaited.take().filter(|&it| is_due(it, 1)) {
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
        out: &mut Outbox,
    ) {
        match message {
            FunctionsMessage::WhichRevision => {
                let own = FunctionsMessage::Revision(map.functions.revision);
                out.send(from, ToNode::Functions(own));
            }
            FunctionsMessage::Revision(revision) => drop(self.revisions.insert(from, revision)),
        }
    }

    /// The other living nodes that are not known to have this revision.
    fn behind(&self, revision: u64, map: &ClusterMap, myself: Addr) -> impl Iterator<Item = Addr> {
        let others = map
            .up()
            .map(|it| it.profile.peer_addr)
            .filter(move |&it| it != myself);
        others.filter(move |it| self.revisions.get(it).copied().unwrap_or(0) < revision)
    }
}
