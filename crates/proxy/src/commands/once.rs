//! A client's own `ONCE`. Its name and numbers go to the node unchanged, so the client may send the write
//! again through any proxy, and a later write of that name bars it for good.
//!
//! Any attempt may be a retry, so the proxy gives no reply but an error unless it comes from the receipt
//! (rule: receipts-answer-retries).

use crate::cluster::Cluster;
use crate::replies::{mistake, unexpected, unless_error};
use crate::request::{Attempts, Body, Kind, Origin, Request};
use futures_util::{StreamExt, TryStreamExt, stream};
use scatterback_client::{Command, Error};
use scatterback_lua::Digest;
use scatterback_resp::frames;
use scatterback_resp::shape::ONCE_PREFIX_ARGS;
use scatterback_resp::slot::Slot;
use scatterback_resp::words::{Args, parse_integer};
use scatterback_spec::Command as Entry;
use std::collections::BTreeSet;

const NOT_WRAPPABLE: &str =
    "ERR through the proxy, ONCE wraps only EXEC, or a command with keys that does not block";

/// A transaction's home is noted in so many of its slots at a time.
const NOTES_AT_ONCE: usize = 256;

/// The client's name, `seq`, `acked` and `sent-ms`.
#[derive(Clone)]
pub struct Once([Vec<u8>; 4]);

/// Where a transaction's receipt is.
pub enum Receipt {
    /// It is there, or will be.
    At(Slot),
    /// This attempt must not run. Without a reply, no attempt has run or ever will.
    Final(Option<Vec<u8>>),
}

impl Once {
    /// Also returns the wrapped command. The node checks the rest.
    pub fn parse<'a>(args: Args<'a>) -> Result<(Once, Args<'a>), Error> {
        let words = [1, 2, 3, 4].map(|at| args[at].to_vec());
        // The proxy's stamp follows these digits.
        match words[3].iter().all(u8::is_ascii_digit) {
            true => Ok((Once(words), &args[ONCE_PREFIX_ARGS..])),
            false => Err(mistake("ERR seq, acked and sent-ms must be whole numbers")),
        }
    }

    /// For any wrapped command but `EXEC`.
    pub fn check(entry: &Entry, args: Args) -> Result<(), Error> {
        let has_key = entry.keys_in(args).next().is_some();
        match has_key && entry.fits_transaction() && !entry.may_block(args) {
            true => Ok(()),
            false => Err(mistake(NOT_WRAPPABLE)),
        }
    }

    pub fn name(&self, attempts: &mut Attempts) {
        (attempts.retries.ticket.iter_mut()).for_each(|it| it.give(self.0.clone()));
    }

    pub fn is_settling(&self) -> bool {
        self.0[2].eq_ignore_ascii_case(b"settle")
    }

    /// What only this request has, in all its attempts.
    pub fn digest(&self) -> String {
        let [name, seq, _, sent_ms] = self.0.each_ref().map(Vec::as_slice);
        let Digest(digits) = Digest::of(&[seq, sent_ms, name].join(&b' '));
        digits.escape_ascii().to_string()
    }

    /// For a further write that all attempts together must make once.
    pub fn step(&self, step: &str) -> Once {
        let name = format!("{}-{step}", self.digest());
        Once([name.into(), b"1".into(), b"0".into(), self.0[3].clone()])
    }

    /// A retry may have other commands, and so would choose another home. So each of a transaction's slots
    /// keeps the first `home` that it is told, and an attempt runs only where all its slots say.
    pub async fn locate(
        &self,
        (home, slots): (Slot, impl Iterator<Item = Slot>),
        cluster: &Cluster,
        origin: Origin,
    ) -> Result<Receipt, Error> {
        let step = self.step("home");
        let notes = stream::iter(slots).map(|slot| step.note(slot, home, cluster, origin));
        let homes: BTreeSet<_> = match notes.buffer_unordered(NOTES_AT_ONCE).try_collect().await {
            // A busy client's receipts outlast the notes. With a time of 0, a request can only find one.
            Err(forgotten @ Error::Server(_)) => {
                let old = Once([
                    self.0[0].clone(),
                    self.0[1].clone(),
                    b"0".into(),
                    b"0".into(),
                ]);
                let found = old.ask(home, None, cluster, origin).await;
                return found.map(|it| Receipt::Final(Some(it))).or(Err(forgotten));
            }
            homes => homes?,
        };
        for &home in &homes {
            if homes.len() == 1 {
                return Ok(Receipt::At(home));
            } else if let saved @ Some(_) = self.settle(home, cluster, origin).await? {
                return Ok(Receipt::Final(saved));
            }
        }
        Ok(Receipt::Final(None))
    }

    /// The saved reply, or None if the request has not run in this slot and never will.
    pub async fn settle(
        &self,
        home: Slot,
        cluster: &Cluster,
        origin: Origin,
    ) -> Result<Option<Vec<u8>>, Error> {
        let mut settling = self.clone();
        settling.0[2] = b"SETTLE".into();
        let reply = settling.ask(home, None, cluster, origin).await?;
        let saved = frames::items(&reply).ok_or_else(unexpected)?.next();
        Ok(saved.map(<[u8]>::to_vec))
    }

    /// The note is the saved reply of an `ECHO`. Returns the home that it names.
    async fn note(
        &self,
        slot: Slot,
        home: Slot,
        cluster: &Cluster,
        mut origin: Origin,
    ) -> Result<Slot, Error> {
        origin.caller.may_publish = false;
        let echo = Command::keyless("ECHO").arg(home.to_string());
        let reply = self.ask(slot, Some(echo), cluster, origin).await?;
        let read = || {
            let number = parse_integer(frames::string(frames::items(&reply)?.last()?)?)?;
            u16::try_from(number).ok()?.try_into().ok()
        };
        read().ok_or_else(unexpected)
    }

    /// Runs a transaction in this slot that changes no key.
    async fn ask(
        &self,
        slot: Slot,
        last: Option<Command>,
        cluster: &Cluster,
        mut origin: Origin,
    ) -> Result<Vec<u8>, Error> {
        let commands = Vec::from_iter(
            [Command::read("EXISTS", slot.some_key())]
                .into_iter()
                .chain(last),
        );
        let (kind, body) = (Kind::Write, Body::Transaction(&commands));
        let request = Request { slot, kind, body };
        origin.client = None;
        let mut attempts = request.attempts(cluster, origin);
        self.name(&mut attempts);
        attempts.run(&request).await.and_then(unless_error)
    }
}
