//! `WATCH`. A watch lives in one connection to one node, so the transaction can be sent only there,
//! and again only if the node has refused it as late. If that connection is lost, the watch is never renewed, and `EXEC` answers nil.

use crate::cluster::{Cluster, PrivateLink};
use crate::replies;
use crate::request::{Attempts, Kind, Origin, Request, unless_refused};
use futures_util::future::OptionFuture;
use scatterback_client::routing::is_lasting;
use scatterback_client::{Command, Error};
use scatterback_protocol::stamp::{LATE, WATCH_KEPT};
use scatterback_resp::frames;
use scatterback_resp::slot::Slot;
use scatterback_resp::words::Args;
use std::collections::BTreeMap;
use tokio::time::Instant;

pub struct Watch {
    pub slot: Slot,
    /// None once the watch is lost.
    private: Option<PrivateLink>,
    /// Each key with its token.
    pub tokens: Vec<[Vec<u8>; 2]>,
    /// The watches in further slots.
    others: Vec<Watch>,
}

impl Watch {
    /// A watch that failed. A client may send its transaction without waiting to hear of that, and
    /// the transaction must not run unguarded.
    pub fn lost(slot: Slot) -> Watch {
        Watch {
            slot,
            private: None,
            tokens: Vec::new(),
            others: Vec::new(),
        }
    }

    pub fn is_lost(&self) -> bool {
        self.private.is_none()
    }

    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        self.others.iter().chain([self]).map(|it| it.slot)
    }

    /// Adds keys of any slots to an `earlier` watch, and takes their tokens.
    pub async fn extend(
        earlier: Option<Watch>,
        cluster: &Cluster,
        origin: Origin,
        keys: Args<'_>,
    ) -> Result<Watch, Error> {
        let (mut all, mut by_slot) = (earlier, BTreeMap::<_, Vec<_>>::new());
        (keys.iter()).for_each(|&key| by_slot.entry(Slot::of(key)).or_default().push(key));
        for (slot, keys) in by_slot {
            if all.as_ref().is_some_and(Watch::is_lost) {
                break;
            }
            let commands = Vec::from_iter(keys.iter().map(|key| Command::watch_across(key)));
            // A link to each owner will do, however many slots there are.
            let watches = all.iter().flat_map(|it| it.others.iter().chain([it]));
            let known = (watches.filter_map(|it| it.private.as_ref()))
                .find(|it| Some(it.node) == cluster.owner(slot));
            let answer = OptionFuture::from(known.map(|it| it.link.ask(&commands))).await;
            let (watch, answer) = match answer.map(|it| it.and_then(unless_any_failed)) {
                Some(Ok(answer)) => (Watch::lost(slot), answer),
                _ => Watch::open(cluster, origin, slot, &commands).await?,
            };
            match &mut all {
                Some(first) if watch.is_lost() && first.slots().any(|it| it == slot) => {}
                // The slot's earlier keys are watched on a link that no longer serves it.
                Some(first) if first.slot == slot => return Ok(Watch::lost(slot)),
                Some(first) => first.others.push(watch),
                None => all = Some(watch),
            }
            for (key, token) in keys.into_iter().zip(frames::replies(&answer)) {
                let token = frames::string(token).ok_or_else(replies::unexpected)?;
                (all.iter_mut()).for_each(|it| it.tokens.push([key, token].map(<[u8]>::to_vec)));
            }
        }
        all.ok_or_else(replies::unexpected)
    }

    /// Also returns the replies.
    async fn open(
        cluster: &Cluster,
        origin: Origin,
        slot: Slot,
        commands: &[Command],
    ) -> Result<(Watch, Vec<u8>), Error> {
        let mut attempts = Attempts::new(cluster, slot, origin);
        loop {
            let node = attempts.next_node().await?;
            let private = cluster.take_private(node, origin.caller);
            let reply = attempts.in_time(private.link.ask(commands)).await;
            let watch = Watch {
                private: Some(private),
                ..Watch::lost(slot)
            };
            match reply.and_then(unless_any_failed) {
                Ok(answer) => return Ok((watch, answer)),
                Err(error) => {
                    watch.end(cluster);
                    attempts.pause_after(Kind::Read.weigh(error), node).await?;
                }
            }
        }
    }

    pub fn end(self, cluster: &Cluster) {
        self.others.into_iter().for_each(|it| it.end(cluster));
        if let Some(private) = self.private {
            drop(private.link.ask(&[Command::keyless("UNWATCH")]));
            cluster.give_back(private);
        }
    }

    /// Runs the transaction. None if the watch is lost, and this attempt had no effect and never will.
    pub async fn commit(
        self,
        mut attempts: Attempts<'_>,
        transaction: &Request<'_>,
    ) -> Result<Option<Vec<u8>>, Error> {
        // The client may have sent `AUTH` or `HELLO` since the watch began.
        let Some(private) = self.private.filter(|it| it.suits(attempts.origin.caller)) else {
            return Ok(None);
        };
        attempts.stamping.is_sent_once = true;
        let mut cleared = attempts.clear(&private.link).await?;
        let outcome = loop {
            let outcome = match cleared {
                Ok(()) => (attempts.in_time(attempts.send(transaction, &private.link))).await,
                Err(failure) => Err(failure),
            };
            let why = match &outcome {
                Err(Error::NoEffect(why)) if why.starts_with(LATE) => why,
                _ => break outcome,
            };
            // This fails if its client has gone. If that is there and the watch is not, it gets nil.
            attempts.is_late = true;
            cleared = attempts.clear(&private.link).await?;
            if !why.ends_with(WATCH_KEPT) || Instant::now() >= attempts.retries.deadline {
                break outcome;
            }
        };
        if outcome.is_ok() {
            attempts.cluster.give_back(private);
        }
        let outcome = outcome.map_err(|failure| attempts.retries.unless_postdated(failure));
        match outcome.map_err(|error| transaction.kind.weigh(error)) {
            Ok(reply) => Ok(Some(reply)),
            Err(Error::NoEffect(why)) if !is_lasting(&why, false) => Ok(None),
            Err(Error::Unknown(_)) => attempts.settle().await,
            Err(error) => Err(error),
        }
    }
}

fn unless_any_failed(answer: Vec<u8>) -> Result<Vec<u8>, Error> {
    for reply in frames::replies(&answer) {
        replies::unless_error(unless_refused(reply.to_vec())?)?;
    }
    Ok(answer)
}
