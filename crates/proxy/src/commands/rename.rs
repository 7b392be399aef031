//! `RENAME` and `RENAMENX` between slots, with `--split-writes`.
//!
//! The value is copied first, and the old key is then deleted only if it has not changed meanwhile.
//! Otherwise it is copied again. So for a moment both keys exist, but no write is lost.

use super::watch::Watch;
use crate::cluster::Cluster;
use crate::replies::{self, OK, mistake, unexpected, unless_error};
use crate::request::{Body, Kind, Origin, Request};
use scatterback_client::{Command, Error};
use scatterback_resp::frames;
use scatterback_resp::slot::Slot;
use std::rc::Rc;

pub struct Rename {
    pub from: Vec<u8>,
    pub to: Vec<u8>,
    /// False for `RENAMENX`.
    pub replaces: bool,
}

impl Rename {
    pub async fn run(self, cluster: Rc<Cluster>, origin: Origin) -> Result<Vec<u8>, Error> {
        let mut has_copied = false;
        loop {
            match self.try_once(&cluster, origin, &mut has_copied).await {
                Ok(Some(renamed)) if !self.replaces => return Ok(replies::integer(renamed.into())),
                Ok(Some(_)) => return Ok(OK.to_vec()),
                Err(error) if !has_copied => return Err(error),
                Ok(None) | Err(Error::NoEffect(_))
                    if origin.arrived.elapsed() < cluster.timeout =>
                {
                    let pause = scatterback_client::routing::pause(origin.arrived.elapsed(), 0);
                    tokio::time::sleep(pause.mul_f64(fastrand::f64())).await;
                }
                Ok(None) => return Err(Error::Unknown("the old key keeps changing".into())),
                Err(error) => {
                    return Err(Error::Unknown(format!(
                        "the key was copied, and then {error}"
                    )));
                }
            }
        }
    }

    /// Whether the key was renamed. None if it changed while it was being copied.
    async fn try_once(
        &self,
        cluster: &Cluster,
        origin: Origin,
        has_copied: &mut bool,
    ) -> Result<Option<bool>, Error> {
        let (from, slot) = (&self.from, Slot::of(&self.from));
        let transaction = |kind, commands| Request {
            slot,
            kind,
            body: Body::Transaction(commands),
        };
        let watch = Watch::begin(cluster, origin, slot, Command::read("WATCH", from)).await?;
        let read = [
            Command::read("DUMP", from),
            Command::read("PEXPIRETIME", from),
        ];
        let reply = unless_error(transaction(Kind::Read, &read).run(cluster, origin).await?)?;
        let items: Vec<_> = frames::items(&reply).into_iter().flatten().collect();
        let [dump, expiry] = items[..] else {
            return Err(unexpected());
        };
        if frames::is_nil(dump) {
            watch.end(cluster);
            // If somebody has deleted the key since it was copied, the renaming came first.
            return has_copied
                .then_some(Some(true))
                .ok_or_else(|| mistake("ERR no such key"));
        }
        let dump = frames::string(dump)
            .ok_or_else(|| frames::error(dump).map_or_else(unexpected, mistake))?;
        let expires_at_ms = frames::integer(expiry).ok_or_else(unexpected)?.max(0);
        let mut restore = Command::write("RESTORE", &self.to)
            .number(expires_at_ms)
            .arg(dump)
            .arg("ABSTTL");
        if self.replaces || *has_copied {
            restore = restore.arg("REPLACE");
        }
        let restore = Request::new(Slot::of(&self.to), Kind::Write, &restore);
        match unless_error(restore.run(cluster, origin).await?) {
            Ok(_) => *has_copied = true,
            Err(Error::Server(why)) if why.starts_with("BUSYKEY") => {
                watch.end(cluster);
                return Ok(Some(false));
            }
            Err(error) => return Err(error),
        }
        let delete = [Command::write("DEL", from)];
        let deleted = watch
            .commit(cluster, origin, &transaction(Kind::Write, &delete))
            .await?;
        Ok(deleted.map(unless_error).transpose()?.map(|_| true))
    }
}
