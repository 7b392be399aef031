//! `RENAME` and `RENAMENX` between slots, with `--split-writes`.
//!
//! The value is copied first, and the old key is then deleted only if it has not changed meanwhile.
//! Otherwise it is copied again, but only over our own copy. If others have changed both keys, both
//! stay. So for a moment both keys exist, but no write is lost.
//!
//! The new key is watched from before the old one is read. So however late a copy arrives, it replaces
//! nothing that was written since, such as the value of a later renaming.

use super::watch::Watch;
use crate::cluster::Cluster;
use crate::replies::{self, OK, mistake, unexpected, unless_error};
use crate::request::{Body, Kind, Origin, Request};
use futures_util::future::try_join;
use scatterback_client::{Command, Error};
use scatterback_rdb::Value;
use scatterback_resp::frames;
use scatterback_resp::slot::Slot;
use std::rc::Rc;

const KEEP_CHANGING: &str = "the keys keep changing";

pub struct Rename {
    pub from: Vec<u8>,
    pub to: Vec<u8>,
    /// False for `RENAMENX`.
    pub replaces: bool,
}

/// What a key holds.
struct Contents {
    dump: Vec<u8>,
    /// 0 for never.
    expires_at_ms: i64,
}

impl Contents {
    /// The value, with its items sorted if they have no order of their own.
    fn sorted(&self) -> Option<Value<'_>> {
        let mut budget = usize::MAX;
        let mut value = scatterback_rdb::restore(&self.dump, &mut budget).ok()?;
        match &mut value {
            Value::Set(members) => members.sort_unstable(),
            Value::Hash(fields) => fields.sort_unstable(),
            _ => {}
        }
        Some(value)
    }
}

/// The copy of a large hash or set has its items in another order than the original.
impl PartialEq for Contents {
    fn eq(&self, other: &Contents) -> bool {
        self.expires_at_ms == other.expires_at_ms
            && (self.dump == other.dump
                || self.sorted().is_some_and(|it| Some(it) == other.sorted()))
    }
}

impl Rename {
    pub async fn run(self, cluster: Rc<Cluster>, origin: Origin) -> Result<Vec<u8>, Error> {
        let mut copy = None;
        loop {
            match self.try_once(&cluster, origin, &mut copy).await {
                Ok(Some(renamed)) if !self.replaces => return Ok(replies::integer(renamed.into())),
                Ok(Some(_)) => return Ok(OK.to_vec()),
                Err(error) if copy.is_none() => return Err(error),
                Ok(None) | Err(Error::NoEffect(_))
                    if origin.arrived.elapsed() < cluster.timeout =>
                {
                    let pause = scatterback_client::routing::pause(origin.arrived.elapsed(), 0);
                    tokio::time::sleep(pause.mul_f64(fastrand::f64())).await;
                }
                Ok(None) if copy.is_none() => return Err(Error::NoEffect(KEEP_CHANGING.into())),
                Ok(None) => return Err(Error::Unknown(KEEP_CHANGING.into())),
                Err(error) => {
                    return Err(Error::Unknown(format!(
                        "the key was copied, and then {error}"
                    )));
                }
            }
        }
    }

    /// Whether the key was renamed. None if a key changed while it was being copied. `copy` is what
    /// was last written to the new key.
    async fn try_once(
        &self,
        cluster: &Cluster,
        origin: Origin,
        copy: &mut Option<Contents>,
    ) -> Result<Option<bool>, Error> {
        let watch = |key| Watch::begin(cluster, origin, Slot::of(key), Command::read("WATCH", key));
        let (old, new) = try_join(watch(&self.from), watch(&self.to)).await?;
        let Some(contents) = read(&self.from, cluster, origin).await? else {
            old.end(cluster);
            new.end(cluster);
            // If somebody has deleted the key since it was copied, the renaming came first.
            return (copy.is_some().then_some(Some(true)))
                .ok_or_else(|| mistake("ERR no such key"));
        };
        let copied = match copy {
            Some(earlier) => (self.copy_again(new, cluster, origin, earlier, &contents)).await,
            None => commit(new, self.restore(&contents, self.replaces), cluster, origin).await,
        };
        let ended = match copied {
            Ok(true) => {
                *copy = Some(contents);
                let deleted = commit(old, Command::write("DEL", &self.from), cluster, origin);
                return Ok(deleted.await?.then_some(true));
            }
            // A key that is written all the time need not hold up a `RENAMENX`.
            Ok(false) if !self.replaces && copy.is_none() => {
                let exists = Command::read("EXISTS", &self.to);
                let exists = Request::new(Slot::of(&self.to), Kind::Read, &exists);
                (frames::integer(&exists.run(cluster, origin).await?) == Some(1)).then_some(false)
            }
            Ok(false) => None,
            Err(Error::Server(why)) if why.starts_with("BUSYKEY") => Some(false),
            Err(error) => return Err(error),
        };
        old.end(cluster);
        Ok(ended)
    }

    /// Returns true once the new key stems from `contents`, and false if it must be tried again.
    async fn copy_again(
        &self,
        watch: Watch,
        cluster: &Cluster,
        origin: Origin,
        earlier: &Contents,
        contents: &Contents,
    ) -> Result<bool, Error> {
        let found = read(&self.to, cluster, origin).await?;
        // Even the same value is written again. That stops a renaming in the other direction from
        // deleting the new key while this one deletes the old.
        if found.as_ref() == Some(earlier) {
            return commit(watch, self.restore(contents, true), cluster, origin).await;
        }
        watch.end(cluster);
        if found.is_some() && contents == earlier {
            return Ok(true);
        }
        Err(mistake(
            "others changed the new key, so the old one is kept",
        ))
    }

    fn restore(&self, contents: &Contents, replaces: bool) -> Command {
        let restore = Command::write("RESTORE", &self.to)
            .number(contents.expires_at_ms)
            .arg(&contents.dump)
            .arg("ABSTTL");
        if replaces {
            restore.arg("REPLACE")
        } else {
            restore
        }
    }
}

async fn read(key: &[u8], cluster: &Cluster, origin: Origin) -> Result<Option<Contents>, Error> {
    let read = Request {
        slot: Slot::of(key),
        kind: Kind::Read,
        body: Body::Transaction(&[
            Command::read("DUMP", key),
            Command::read("PEXPIRETIME", key),
        ]),
    };
    let reply = unless_error(read.run(cluster, origin).await?)?;
    let items: Vec<_> = frames::items(&reply).into_iter().flatten().collect();
    let [dump, expiry] = items[..] else {
        return Err(unexpected());
    };
    if frames::is_nil(dump) {
        return Ok(None);
    }
    let dump =
        frames::string(dump).ok_or_else(|| frames::error(dump).map_or_else(unexpected, mistake))?;
    Ok(Some(Contents {
        dump: dump.to_vec(),
        expires_at_ms: frames::integer(expiry).ok_or_else(unexpected)?.max(0),
    }))
}

/// False if the write has had no effect, because the watched key has changed or the watch is lost.
async fn commit(
    watch: Watch,
    write: Command,
    cluster: &Cluster,
    origin: Origin,
) -> Result<bool, Error> {
    let transaction = Request {
        slot: watch.slot,
        kind: Kind::Write,
        body: Body::Transaction(&[write]),
    };
    let Some(reply) = watch
        .commit(transaction.attempts(cluster, origin), &transaction)
        .await?
    else {
        return Ok(false);
    };
    let reply = unless_error(reply)?;
    let written = frames::items(&reply).and_then(|mut items| items.next());
    unless_error(written.ok_or_else(unexpected)?.to_vec()).map(|_| true)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_is_the_same_in_another_order_unless_it_is_a_list() {
        let holding = |value: &Value| Contents {
            dump: scatterback_rdb::dump(value),
            expires_at_ms: 0,
        };
        let of_each_type = |names: [&'static str; 2]| {
            let items = names.map(|name| name.as_bytes().into());
            let fields = names.map(|name| (name.as_bytes().into(), name.as_bytes().into()));
            [
                holding(&Value::Set(items.to_vec())),
                holding(&Value::Hash(fields.to_vec())),
                holding(&Value::List(items.to_vec())),
            ]
        };
        for (other, expected) in [(["b", "a"], [true, true, false]), (["a", "c"], [false; 3])] {
            let (these, those) = (of_each_type(["a", "b"]), of_each_type(other));
            assert_eq!([0, 1, 2].map(|at| these[at] == those[at]), expected);
        }
    }
}
