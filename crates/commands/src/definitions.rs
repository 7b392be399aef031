//! How a change to the cluster's definitions gets through the cluster (rule: definitions-reach-all).
//!
//! The node works out all definitions as they would be after the change, and proposes them to the
//! coordinators as the next revision, until its map shows that there is nothing left to change. It then
//! asks all other nodes for their revisions, until each has that one. Meanwhile the request is held.
//!
//! Cluster libraries send each change to every master. So a change that has been made already succeeds.

use crate::arguments::{Args, Keyword, parse_integer};
use crate::outcome::{Cause, NO_MAP, Outcome, Stop, error, error_from, refused};
use crate::reply::Reply;
use crate::request::Request;
use crate::session::Session;
use crate::warden::Reports;
use scatterback_probes::Mutant;
use scatterback_protocol::definitions::{Definitions, DefinitionsMessage};
use scatterback_protocol::machine::Outbox;
use scatterback_protocol::map::ClusterMap;
use scatterback_protocol::message::{ToCoordinator, ToNode};
use scatterback_protocol::{Addr, FeatureLevel, Slot, Time};
use std::borrow::Cow;
use std::collections::BTreeMap;
use std::time::Duration;

/// It is less than a request may be held for, since a refusal would deny the change's effect.
const PATIENCE: Duration = Duration::from_millis(1500);
/// For a proposal, and for a question.
const REPEAT_AFTER: [Duration; 2] = [Duration::from_millis(100), Duration::from_millis(5)];
const IN_DOUBT: Stop = error(
    "INDOUBT a coordinator or a node does not answer, so the change may or may not take effect: send it again",
);
const LEVEL_TOO_LOW: Stop = refused(
    "ERR this command needs feature level 7: finish the upgrade, and run `scatterback raise-feature-level`",
);

/// What one command does to the definitions.
pub trait Change: Send {
    /// Makes the change in the next revision, and returns false if there was nothing left to change.
    fn apply(&mut self, next: &mut Definitions) -> Outcome<bool>;

    /// Gives the reply, once all nodes have the change.
    fn answer(&self, reply: &mut Reply) {
        reply.ok();
    }
}

/// The change that a connection's front request is making.
pub struct Pending {
    request: u64,
    change: Box<dyn Change>,
    /// It may be made only to this revision. So a copy that a proxy has left behind undoes no later change.
    only_at: Option<u64>,
    is_proposed: bool,
    /// A revision that has it.
    made_by: Option<u64>,
}

/// Sends what the pending changes need to have sent.
#[derive(Default)]
pub struct Messenger {
    pub(crate) reports: Reports,
    proposal: Option<Definitions>,
    awaited: Option<u64>,
    /// The revision that was last proposed, and that which was last asked about, and when.
    sent: [(u64, Time); 2],
    /// What each other node has said. One that restarts gets a map that is no older.
    revisions: BTreeMap<Addr, u64>,
}

/// A proxy puts `ATREVISION revision` behind a command's name. This takes it out.
pub fn without_revision<'a>(args: Args<'a>) -> (Cow<'a, [&'a [u8]]>, Option<u64>) {
    if let [name, word, revision, rest @ ..] = args
        && Keyword::new(word).as_str() == "atrevision"
        && let (Some(revision), [_, ..]) = (parse_integer(revision), rest)
    {
        return ([&[*name], rest].concat().into(), Some(revision as u64));
    }
    (args.into(), None)
}

impl Pending {
    /// The request is held until all nodes have the change. When it is run again, its command must
    /// [take](Self::take) the change and [advance](Self::advance) it.
    pub fn begin(change: impl Change + 'static, request: &mut Request) -> Outcome {
        let pending = Box::new(Pending {
            request: request.session.requests,
            change: Box::new(change),
            only_at: without_revision(request.args).1,
            is_proposed: false,
            made_by: None,
        });
        pending.advance(request)
    }

    /// That of the front request, if it has begun one.
    pub fn take(session: &mut Session) -> Option<Box<Pending>> {
        (session.pending_change.take()).filter(|it| it.is_of(session))
    }

    pub fn is_of(&self, session: &Session) -> bool {
        self.request == session.requests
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
                request.session.pending_change =
                    matches!(stop, Err(Stop::Held(..))).then_some(self);
                return stop;
            }
        }
        self.change.answer(request.reply);
        request.session.quitting |= request.session.login.is_revoked();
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
        let (messenger, revision) = (&mut request.shared.definitions, map.definitions.revision);
        if self.made_by.is_none() {
            let mut next = Definitions::clone(&map.definitions);
            next.revision += 1;
            request.tally.work += 8 * (next.functions_bytes() + next.users_bytes());
            if !self.change.apply(&mut next)? {
                self.made_by = Some(revision);
            } else if map.feature_level < FeatureLevel::RELEASE_0_4 {
                return Err(LEVEL_TOO_LOW);
            } else if self.only_at.is_some_and(|it| it != revision) {
                return Err(error_from(format!("REVISION {revision}")));
            } else {
                (messenger.proposal, self.is_proposed) = (Some(next), true);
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
        self.proposal.is_some() || self.awaited.is_some() || self.reports.unsent.is_some()
    }

    /// `myself` is this node's address.
    pub fn send(
        &mut self,
        now: Time,
        map: &ClusterMap,
        (myself, coordinators): (Addr, &[Addr]),
        out: &mut Outbox,
    ) {
        self.reports.send(map, myself, out);
        let mut is_due = |revision: u64, kind: usize| {
            let last = &mut self.sent[kind];
            (last.0 != revision || last.1 + REPEAT_AFTER[kind] <= now)
                .then(|| *last = (revision, now))
                .is_some()
        };
        if let Some(definitions) = (self.proposal.take()).filter(|it| is_due(it.revision, 0)) {
            for &coordinator in coordinators {
                out.send(
                    coordinator,
                    ToCoordinator::Definitions(definitions.clone().into()),
                );
            }
        }
        if let Some(revision) = self.awaited.take().filter(|&it| is_due(it, 1)) {
            for node in self.behind(revision, map, myself) {
                out.send(node, ToNode::Definitions(DefinitionsMessage::WhichRevision));
            }
        }
    }

    pub fn receive(
        &mut self,
        from: Addr,
        message: DefinitionsMessage,
        map: &ClusterMap,
        out: &mut Outbox,
    ) {
        match message {
            DefinitionsMessage::WhichRevision => {
                let own = DefinitionsMessage::Revision(map.definitions.revision);
                out.send(from, ToNode::Definitions(own));
            }
            DefinitionsMessage::OwnUse(its) => {
                let of_others = self.reports.add(from, *its, map).into();
                out.send(
                    from,
                    ToNode::Definitions(DefinitionsMessage::OthersUse(of_others)),
                );
            }
            DefinitionsMessage::OthersUse(theirs) => self.reports.of_others = *theirs,
            DefinitionsMessage::Revision(revision) => drop(self.revisions.insert(from, revision)),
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
