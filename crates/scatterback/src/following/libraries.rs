//! The source's libraries of functions. They belong to no slot, so a change may be made again after a fault,
//! followed by all the later ones.
//!
//! No script can load one, so no batch can carry it. Instead, each attempt is for one revision of the cluster's
//! functions, and whoever takes over makes the next (rule: the-cluster-fences-followers).

use super::Follower;
use super::effects::LibraryChange;
use super::masters::Masters;
use crate::copying::{Kind, Store, Writer, items, record};
use crate::snapshots::quoted;
use anyhow::{Context, anyhow, bail, ensure};
use scatterback_client::{Command, Error, Reply, Slot};
use scatterback_commands::families::functions::name_of;
use scatterback_protocol::SlotRange;
use scatterback_rdb::functions;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::time::sleep;

const BETWEEN_ATTEMPTS: Duration = Duration::from_millis(20);

type Codes = BTreeSet<Vec<u8>>;

/// Fails unless the cluster has each library of the source, and no other that we have loaded.
pub async fn compare(masters: &Masters<'_>) -> anyhow::Result<()> {
    let Masters {
        follower, writer, ..
    } = *masters;
    delete_strays(follower, writer).await?;
    let before = read(&follower.source, follower.slots).await?;
    masters.drain().await?;
    let copies = read(writer.store(), follower.slots).await?;
    let after = read(&follower.source, follower.slots).await?;
    match before.intersection(&after).find(|it| !copies.contains(*it)) {
        Some(code) => bail!("the cluster lacks the source's library {}", quoted(code)),
        None => Ok(()),
    }
}

/// Deletes those that we have loaded and that no master has any more, whichever slots it serves.
pub async fn delete_strays(follower: &Follower, writer: &Writer) -> anyhow::Result<()> {
    // A stream that loads one again does so after this.
    let _turn = follower.changing_libraries.lock().await;
    let own = own_names(writer.store()).await?;
    if !own.is_empty() {
        let codes = read(&follower.source, SlotRange::ALL).await?;
        let names = Vec::from_iter(codes.iter().filter_map(|it| name_of(it).ok()));
        for name in own
            .iter()
            .filter(|it| !names.iter().any(|name| name.as_bytes() == *it))
        {
            delete(writer, name).await?;
        }
    }
    Ok(())
}

/// For a process that has just become the owner. No earlier one's attempt has an effect after this.
pub async fn shut_out_earlier_attempts(target: &Store) -> anyhow::Result<()> {
    // Each attempt to load a library comes after its name has been noted.
    if !own_names(target).await?.is_empty() {
        let nothing = Command::keyless("FUNCTION")
            .arg("RESTORE")
            .arg(functions::dump([]));
        (target.call(nothing).await).context("cannot change the cluster's functions")?;
    }
    Ok(())
}

pub async fn apply(
    follower: &Follower,
    writer: &Writer,
    change: LibraryChange,
) -> anyhow::Result<()> {
    let _turn = follower.changing_libraries.lock().await;
    let (target, own) = (writer.store(), own_names(writer.store()).await?);
    let (codes, mut doomed) = match change {
        LibraryChange::Load(codes) => (codes, Vec::new()),
        LibraryChange::LoadOnly(codes) => (codes, own.clone()),
        LibraryChange::Delete(name) => (Vec::new(), vec![name]),
    };
    let mut named = BTreeMap::new();
    for code in codes {
        let name =
            name_of(&code).map_err(|why| anyhow!("cannot hold a library of functions: {why}"))?;
        named.insert(name.into_bytes(), code);
    }
    doomed.retain(|it| own.contains(it) && !named.contains_key(it));
    for name in doomed {
        delete(writer, &name).await?;
    }
    if !named.is_empty() {
        let present = read(target, follower.slots).await?;
        let names = Vec::from_iter(present.iter().filter_map(|it| name_of(it).ok()));
        named.retain(|_, code| !present.contains(code));
        for name in named.keys() {
            ensure!(
                follower.replaces
                    || !names.iter().any(|it| it.as_bytes() == name)
                    || own_names(target).await?.contains(name),
                "the cluster has another library named {}. With --replace, it is overwritten",
                name.escape_ascii()
            );
            note(writer, "SADD", name).await?;
        }
    }
    // They go in one step, since a function may have moved from one to another.
    let payload = functions::dump(named.values().map(Vec::as_slice));
    if !named.is_empty()
        && let Some(why) = change_as_owner(writer, &[b"RESTORE", &payload, b"REPLACE"]).await?
    {
        let names = Vec::from_iter(named.keys().map(|it| quoted(it))).join(", ");
        bail!("cannot load the libraries {names}: {why}");
    }
    Ok(())
}

/// The libraries of all masters of these slots.
async fn read(store: &Store, slots: SlotRange) -> anyhow::Result<Codes> {
    let (mut codes, mut asked) = (Codes::new(), BTreeSet::new());
    let is_shared = store.kind != Kind::OtherCluster;
    let holder = |slot: &Slot| (!is_shared).then(|| store.client.owner(*slot));
    for slot in slots.iter().filter(|it| asked.insert(holder(it))) {
        let dump = Command::keyless("FUNCTION").arg("DUMP");
        let payload = store.call(dump.routed_by(slot.some_tag())).await;
        let payload =
            payload.with_context(|| format!("cannot read the functions of {}", store.host))?;
        let payload = payload.into_bytes().unwrap_or_default();
        let found = functions::restore(&payload, &mut { usize::MAX })?;
        codes.extend(found.into_iter().map(Vec::from));
    }
    Ok(codes)
}

async fn own_names(target: &Store) -> anyhow::Result<Vec<Vec<u8>>> {
    let names = target
        .call(Command::read("SMEMBERS", record::libraries_key()))
        .await?;
    Ok(items(names)
        .into_iter()
        .filter_map(Reply::into_bytes)
        .collect())
}

async fn note(writer: &Writer, verb: &str, name: &[u8]) -> anyhow::Result<()> {
    record::write(
        writer.store(),
        writer.claim(),
        (verb, record::libraries_key()),
        &[name],
    )
    .await
}

async fn delete(writer: &Writer, name: &[u8]) -> anyhow::Result<()> {
    match change_as_owner(writer, &[b"DELETE", name]).await? {
        Some(why) if !why.contains("not found") => {
            bail!("cannot delete the library {}: {why}", quoted(name))
        }
        _ => note(writer, "SREM", name).await,
    }
}

/// Runs `FUNCTION` with these words, unless the copy has been taken over. Returns the target's refusal.
async fn change_as_owner(writer: &Writer, words: &[&[u8]]) -> anyhow::Result<Option<String>> {
    // The first attempt is for no revision, and so only asks.
    let (target, mut revision) = (writer.store(), "-1".to_owned());
    loop {
        let attempt = Command::keyless("FUNCTION")
            .arg("ATREVISION")
            .arg(&revision);
        let why = match target.call(words.iter().fold(attempt, Command::arg)).await {
            Err(Error::Server(why)) => why,
            answer => return Ok(answer.map(|_| None)?),
        };
        match Vec::from_iter(why.split(' '))[..] {
            ["REVISION", number, ..] => revision = number.into(),
            ["LATE", ..] => sleep(BETWEEN_ATTEMPTS).await,
            _ => return Ok(Some(why)),
        }
        record::read(target).await?.ensure_owner(writer.claim())?;
    }
}
