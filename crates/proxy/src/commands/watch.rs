//! `WATCH`. A watch lives in one connection to one node, so the transaction can be sent only there,
//! and only once. If that connection is lost, the watch is never renewed, and `EXEC` answers nil.

use crate::cluster::{Cluster, PrivateLink};
use crate::replies::{self, OK};
use crate::request::{Attempts, Kind, Origin, Request, unless_refused};
use scatterback_client::routing::is_lasting;
use scatterback_client::{Command, Error};
use scatterback_protocol::late::LATE;
use scatterback_resp::frames;
use scatterback_resp::slot::Slot;

pub struct Watch {
    pub slot: Slot,
    /// None once the watch is lost.
    private: Option<PrivateLink>,
}

impl Watch {
    /// A watch that failed. A client may send its transaction without waiting to hear of that, and
    /// the transaction must not run unguarded.
    pub fn lost(slot: Slot) -> Watch {
        Watch {
            slot,
            private: None,
        }
    }

    pub fn is_lost(&self) -> bool {
        self.private.is_none()
    }

    /// Returns once the keys that `watch` names are watched at their owner.
    pub async fn begin(
        cluster: &Cluster,
        origin: Origin,
        slot: Slot,
        watch: Command,
    ) -> Result<Watch, Error> {
        let mut attempts = Attempts::new(cluster, slot, origin);
        loop {
            let node = attempts.next_node().await?;
            let private = cluster.take_private(node, origin.caller);
            let reply = attempts
                .in_time(private.link.ask(std::slice::from_ref(&watch)))
                .await;
            let watch = Watch {
                slot,
                private: Some(private),
            };
            match reply
                .and_then(unless_refused)
                .and_then(replies::unless_error)
            {
                Ok(_) => return Ok(watch),
                Err(error) => {
                    watch.end(cluster);
                    attempts.pause_after(Kind::Read.weigh(error), node).await?;
                }
            }
        }
    }

    /// Watches more keys of the same slot.
    pub async fn extend(mut self, watch: Command) -> Watch {
        if let Some(private) = self.private.take() {
            let is_watched = private
                .link
                .ask(&[watch])
                .await
                .is_ok_and(|reply| reply == OK);
            self.private = is_watched.then_some(private);
        }
        self
    }

    pub fn end(self, cluster: &Cluster) {
        if let Some(private) = self.private {
            drop(private.link.ask(&[Command::keyless("UNWATCH")]));
            cluster.give_back(private);
        }
    }

    /// Runs the transaction. None if it had no effect and never will, because a key has changed or
    /// the watch is lost.
    pub async fn commit(
        self,
        mut attempts: Attempts<'_>,
        transaction: &Request<'_>,
    ) -> Result<Option<Vec<u8>>, Error> {
        // The client may have sent `AUTH` or `HELLO` since the watch began.
        let Some(private) = self.private.filter(|it| it.suits(attempts.origin.caller)) else {
            return Ok(None);
        };
        let outcome = match attempts.clear(private.node, &private.link).await? {
            Ok(()) => (attempts.in_time(attempts.send(transaction, &private.link))).await,
            Err(failure) => Err(failure),
        };
        // It cannot be sent again. If its client is still there, that counts as a lost watch.
        if matches!(&outcome, Err(Error::NoEffect(why)) if why.starts_with(LATE)) {
            attempts.is_late = true;
            drop(attempts.clear(private.node, &private.link).await?);
        }
        if outcome.is_ok() {
            attempts.cluster.give_back(private);
        }
        let outcome = outcome.map_err(|failure| attempts.retries.unless_postdated(failure));
        let reply = match outcome.map_err(|error| transaction.kind.weigh(error)) {
            Ok(reply) => Some(reply),
            Err(Error::NoEffect(why)) if !is_lasting(&why, false) => None,
            Err(Error::Unknown(_)) => attempts.settle().await?,
            Err(error) => return Err(error),
        };
        Ok(reply.filter(|reply| !frames::is_nil(reply)))
    }
}
