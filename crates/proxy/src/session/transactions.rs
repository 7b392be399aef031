//! `WATCH`, the commands after `MULTI`, and `EXEC`.

use super::{Dispatched, Session, Transaction};
use crate::commands::once::Once;
use crate::commands::plan::{Slots, needs_several_nodes, permit_across};
use crate::commands::watch::Watch;
use crate::foresight::changes_of;
use crate::replies::{self, OK, mistake};
use crate::request::Origin;
use scatterback_client::{Command, Error};
use scatterback_commands::{Command as Entry, not_in_transaction};
use scatterback_resp::parser::REQUEST_BYTES_MAX;
use scatterback_resp::slot::Slot;
use scatterback_resp::words::Args;
use std::sync::Arc;

impl Session {
    pub(super) async fn watch(
        &mut self,
        entry: &Entry,
        args: Args<'_>,
        origin: Origin,
    ) -> Result<Vec<u8>, Error> {
        let (cluster, command) = (&self.proxy.cluster, Command::from_words(args));
        let slot = self
            .watch
            .as_ref()
            .map_or(Slot::of(args[1]), |watch| watch.slot);
        let earlier = self.watch.replace(Watch::lost(slot));
        if cluster.home.has_trades() {
            self.watch = Some(Watch::across(earlier, cluster, origin, &args[1..]).await?);
            return Ok(OK.to_vec());
        }
        if entry.keys_in(args).any(|key| Slot::of(key) != slot) {
            permit_across(&self.proxy, false)?;
        }
        self.watch = Some(match earlier {
            Some(watch) => watch.extend(command).await,
            None => Watch::begin(cluster, origin, slot, command).await?,
        });
        Ok(OK.to_vec())
    }

    pub(super) fn unwatch(&mut self) -> Vec<u8> {
        if let Some(watch) = self.watch.take() {
            watch.end(&self.proxy.cluster);
        }
        OK.to_vec()
    }

    pub(super) fn queue(
        &mut self,
        entry: &Entry,
        name: &str,
        args: Args,
    ) -> Result<Vec<u8>, Error> {
        let transaction = self.transaction.as_mut().expect("one is open");
        let is_first = (transaction.plan.as_ref()).is_some_and(|it| it.len() == 0);
        if transaction.flush.is_some() {
            return Err(self.spoil(mistake("ERR a flush must be alone in its transaction")));
        } else if name.starts_with("flush") && is_first && self.watch.is_none() {
            transaction.flush = Some(Command::from_words(args));
            return Ok(b"+QUEUED\r\n".to_vec());
        }
        if !entry.fits_transaction() && name != "unwatch" || needs_several_nodes(name, args) {
            return Err(self.spoil(mistake(not_in_transaction(args))));
        }
        if let ("script", [_, load, text]) = (name, args)
            && load.eq_ignore_ascii_case(b"load")
        {
            self.proxy.scripts.remember(text);
        }
        let writes = self.writes(entry);
        if let Some(Transaction {
            plan: Some(plan),
            charge,
            ..
        }) = &mut self.transaction
        {
            let added = match Slots::of(entry, args) {
                Slots::Several => permit_across(&self.proxy, writes),
                Slots::None | Slots::One(_) => Ok(()),
            };
            plan.add(entry, args, writes);
            if writes {
                changes_of(entry, args, &mut |change| self.input.note_queued(change));
            }
            charge.set(plan.bytes());
            let fits = plan.bytes() <= REQUEST_BYTES_MAX;
            let fits = fits
                .then_some(())
                .ok_or_else(|| mistake("ERR the transaction is too large"));
            added.and(fits).map_err(|error| self.spoil(error))?;
        }
        Ok(b"+QUEUED\r\n".to_vec())
    }

    pub(super) async fn exec(&mut self, once: Option<Once>, origin: Origin) -> Dispatched {
        let transaction = self
            .transaction
            .take()
            .ok_or_else(|| mistake("ERR EXEC without MULTI"))?;
        let watch = self.watch.take();
        let aborted = || mistake("EXECABORT Transaction discarded because of previous errors.");
        let mut plan = transaction.plan.ok_or_else(aborted)?;
        drop(transaction.charge);
        if let Some(flush) = transaction.flush {
            once.map_or(Ok(()), |it| plan.name(it))?;
            let args = Vec::from_iter(flush.each_word());
            let entry = self.admit(&args)?;
            let reply = self
                .run_alone(entry, entry.name().as_str(), &args, origin)
                .await?;
            return Ok(reply.map(|it| replies::array(&[it])));
        }
        if !Arc::ptr_eq(&transaction.user, &self.identity.user())
            && plan.check(&self.identity.user()).is_err()
        {
            let (from, what) = (
                (&*self.proxy.cluster, origin.arrived),
                (&b"exec"[..], "multi"),
            );
            self.identity
                .appeal(from, what, |it| plan.check(it))
                .await?;
        }
        if watch.as_ref().is_some_and(Watch::is_lost) {
            return Ok(Some(replies::build(origin.caller.resp3, |it| {
                it.null_array()
            })));
        }
        watch.into_iter().for_each(|it| plan.guard_by(it));
        self.run_plan(plan, once, origin).await
    }

    /// Makes sure that the open transaction, if there is one, does not run without a command that
    /// was meant for it.
    pub(super) fn spoil(&mut self, error: Error) -> Error {
        if let Some(transaction) = &mut self.transaction {
            transaction.plan = None;
            transaction.charge.set(0);
        }
        error
    }
}
