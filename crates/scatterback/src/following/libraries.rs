//! The source's libraries of functions. They belong to no slot, so a change may be made again after a fault,
//! followed by all the later ones.

use super::effects::LibraryChange;
use super::masters::Masters;
use crate::copying::{Store, items, own_key};
use crate::snapshots::quoted;
use anyhow::{Context, anyhow, bail};
use scatterback_client::{Command, Error, Reply, Slot};
use scatterback_commands::families::functions::name_of;

/// A set of the names of those that we have loaded. No others are deleted.
pub fn own_names() -> String {
    own_key(Slot::at(0), "libraries")
}

/// Fails unless the cluster has each library of the source.
pub async fn compare(masters: &Masters<'_>) -> anyhow::Result<()> {
    let read = async |store: &Store| {
        let payload = store.call(Command::keyless("FUNCTION").arg("DUMP")).await;
        let payload =
            payload.with_context(|| format!("cannot read the functions of {}", store.host))?;
        let payload = payload.into_bytes().unwrap_or_default();
        let codes = scatterback_rdb::functions::restore(&payload, &mut { usize::MAX })?;
        anyhow::Ok(Vec::from_iter(codes.into_iter().map(Vec::from)))
    };
    let (source, target) = (&masters.follower.source, masters.writer.store());
    let before = read(source).await?;
    masters.drain().await?;
    let (copies, after) = (read(target).await?, read(source).await?);
    match before
        .iter()
        .find(|it| after.contains(it) && !copies.contains(it))
    {
        Some(code) => bail!("the cluster lacks the source's library {}", quoted(code)),
        None => Ok(()),
    }
}

pub async fn apply(target: &Store, change: LibraryChange, replaces: bool) -> anyhow::Result<()> {
    let function = |verb| Command::keyless("FUNCTION").arg(verb);
    let own = items(target.call(Command::read("SMEMBERS", own_names())).await?);
    let own = Vec::from_iter(own.into_iter().filter_map(Reply::into_bytes));
    let (codes, doomed) = match change {
        LibraryChange::Load(codes) => (codes, Vec::new()),
        LibraryChange::LoadOnly(codes) => (codes, own.clone()),
        LibraryChange::Delete(name) => (Vec::new(), vec![name]),
    };
    for name in doomed.iter().filter(|it| own.contains(it)) {
        match target.call(function("DELETE").arg(name)).await {
            Err(Error::Server(why)) if why.contains("not found") => {}
            reply => drop(reply?),
        }
        target
            .call(Command::write("SREM", own_names()).arg(name))
            .await?;
    }
    for code in codes {
        let name =
            name_of(&code).map_err(|why| anyhow!("cannot hold a library of functions: {why}"))?;
        let found = target
            .call(function("LIST").arg("LIBRARYNAME").arg(&name))
            .await?;
        let mut load = function("LOAD");
        if replaces || own.iter().any(|it| it == name.as_bytes()) || items(found).is_empty() {
            target
                .call(Command::write("SADD", own_names()).arg(&name))
                .await?;
            load = load.arg("REPLACE");
        }
        match target.call(load.arg(code)).await {
            Err(Error::Server(why))
                if why.starts_with("ERR Library") && why.ends_with("exists") =>
            {
                bail!(
                    "the cluster has another library named {name}. With --replace, it is overwritten"
                )
            }
            reply => drop(reply.with_context(|| format!("cannot load the library {name}"))?),
        }
    }
    Ok(())
}
