//! The source's libraries of functions. They belong to no slot, so a change may be made again after a fault,
//! followed by all the later ones.
//!
//! No script can load one, so no batch can carry it. Yet it must not arrive once another process has taken over. At a
//! cluster of ours, each attempt is for one revision of the functions, and whoever takes over makes the next. Elsewhere
//! it is a transaction that watches a position.

use super::batch::position_key;
use super::{Kind, Store, Writer, items, own_key};
use crate::snapshots::quoted;
use anyhow::{Context, anyhow, bail, ensure};
use scatterback_client::{Command, Error, Reply, Slot};
use scatterback_commands::families::functions::name_of;
use scatterback_rdb::functions;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::sleep;

const BETWEEN_ATTEMPTS: Duration = Duration::from_millis(20);

pub enum LibraryChange {
    Load(Vec<Vec<u8>>),
    /// All others are deleted.
    LoadOnly(Vec<Vec<u8>>),
    Delete(Vec<u8>),
}

/// The target does not take a library, and would not if it were asked again.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Unwelcome(String);

/// A set of the names of those that we have loaded. No others are deleted.
pub fn own_names() -> String {
    own_key(Slot::at(0), "libraries")
}

/// The code of each that this slot's master has.
pub async fn read(store: &Store, slot: Slot) -> anyhow::Result<Vec<Vec<u8>>> {
    let payload = store.call(function(slot).arg("DUMP")).await;
    let payload =
        payload.with_context(|| format!("cannot read the functions of {}", store.host))?;
    let payload = payload.into_bytes().unwrap_or_default();
    let codes = functions::restore(&payload, &mut { usize::MAX })?;
    Ok(Vec::from_iter(codes.into_iter().map(Vec::from)))
}

/// Fails unless the target has each library that the source has both before and after `catch_up`.
pub async fn compare(
    source: &Store,
    writer: &Writer,
    catch_up: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    let before = read(source, Slot::at(0)).await?;
    catch_up.await?;
    for slot in one_slot_of_each_holder(writer) {
        let copies = read(writer.store(), slot).await?;
        let after = read(source, Slot::at(0)).await?;
        let is_lacking = |it: &&Vec<u8>| after.contains(it) && !copies.contains(it);
        if let Some(code) = before.iter().find(is_lacking) {
            bail!("the copy lacks the source's library {}", quoted(code));
        }
    }
    Ok(())
}

/// For a process that has just claimed its slots. No earlier one's attempt has an effect after this.
pub async fn shut_out_earlier_attempts(target: &Store) -> anyhow::Result<()> {
    if target.kind == Kind::Scatterback {
        let nothing = function(Slot::at(0))
            .arg("RESTORE")
            .arg(functions::dump([]));
        target.call(nothing).await?;
    }
    Ok(())
}

pub async fn apply(writer: &Writer, change: LibraryChange) -> anyhow::Result<()> {
    let (target, is_all) = (writer.store(), matches!(change, LibraryChange::LoadOnly(_)));
    let (codes, mut doomed) = match change {
        LibraryChange::Load(codes) | LibraryChange::LoadOnly(codes) => (codes, Vec::new()),
        LibraryChange::Delete(name) => (Vec::new(), vec![name]),
    };
    let mut named = BTreeMap::new();
    for code in codes {
        let name = name_of(&code);
        let name = name.map_err(|why| anyhow!("cannot hold a library of functions: {why}"))?;
        named.insert(name.into_bytes(), code);
    }
    let own = items(target.call(Command::read("SMEMBERS", own_names())).await?);
    let own = Vec::from_iter(own.into_iter().filter_map(Reply::into_bytes));
    doomed.extend(
        own.iter()
            .filter(|it| is_all && !named.contains_key(*it))
            .cloned(),
    );
    doomed.retain(|it| own.contains(it));
    for slot in one_slot_of_each_holder(writer) {
        for name in &doomed {
            match change_if_ours(writer, slot, &[b"DELETE", name]).await? {
                Some(why) if !why.contains("not found") => bail!(Unwelcome(why)),
                _ => {}
            }
        }
        load(writer, slot, &named).await?;
    }
    for name in doomed {
        target
            .call(Command::write("SREM", own_names()).arg(name))
            .await?;
    }
    Ok(())
}

/// They go in one step, since a function may have moved from one to another.
async fn load(
    writer: &Writer,
    slot: Slot,
    named: &BTreeMap<Vec<u8>, Vec<u8>>,
) -> anyhow::Result<()> {
    let target = writer.store();
    let present = read(target, slot).await?;
    let new = Vec::from_iter(named.iter().filter(|it| !present.contains(it.1)));
    if new.is_empty() {
        return Ok(());
    }
    writer.ensure_ours(slot).await?;
    for &(name, _) in &new {
        let list = function(slot).arg("LIST").arg("LIBRARYNAME").arg(name);
        let is_own = Command::read("SISMEMBER", own_names()).arg(name);
        ensure!(
            writer.replaces()
                || items(target.call(list).await?).is_empty()
                || target.call(is_own).await? == Reply::Integer(1),
            Unwelcome(format!(
                "the target has another library named {}. With --replace, it is overwritten",
                name.escape_ascii()
            ))
        );
        target
            .call(Command::write("SADD", own_names()).arg(name))
            .await?;
    }
    let payload = functions::dump(new.iter().map(|it| &it.1[..]));
    if let Some(why) = change_if_ours(writer, slot, &[b"RESTORE", &payload, b"REPLACE"]).await? {
        let names = Vec::from_iter(new.iter().map(|it| quoted(it.0))).join(", ");
        bail!(Unwelcome(format!(
            "cannot load the libraries {names}: {why}"
        )));
    }
    Ok(())
}

/// Runs `FUNCTION` with these words, unless the slot has been taken over. Returns the target's refusal.
async fn change_if_ours(
    writer: &Writer,
    slot: Slot,
    words: &[&[u8]],
) -> anyhow::Result<Option<String>> {
    let target = writer.store();
    if target.kind != Kind::Scatterback {
        return change_watching(writer, slot, words).await;
    }
    // The first attempt is for no revision, and so only asks.
    let mut revision = "-1".to_owned();
    loop {
        let attempt = function(slot).arg("ATREVISION").arg(&revision);
        let why = match target.call(words.iter().fold(attempt, Command::arg)).await {
            Err(Error::Server(why)) => why,
            answer => return Ok(answer.map(|_| None)?),
        };
        match Vec::from_iter(why.split(' '))[..] {
            ["REVISION", number, ..] => revision = number.into(),
            ["LATE", ..] => {}
            _ => return Ok(Some(why)),
        }
        sleep(BETWEEN_ATTEMPTS).await;
        writer.ensure_ours(slot).await?;
    }
}

async fn change_watching(
    writer: &Writer,
    slot: Slot,
    words: &[&[u8]],
) -> anyhow::Result<Option<String>> {
    let (target, watched) = (writer.store(), [position_key(slot)]);
    // A busy slot would otherwise spoil each attempt.
    let _halt = writer.halt(slot).await?;
    let decide = || async {
        // The write spoils this process's own earlier attempts.
        let touch = Command::write("APPEND", &watched[0]).arg("");
        let change = words.iter().fold(function(slot), Command::arg);
        let is_ours = writer.ensure_ours(slot).await.is_ok();
        Ok(Vec::from_iter(
            [touch, change].into_iter().filter(|_| is_ours),
        ))
    };
    let mut replies = target
        .insist(|| target.client.watch(&watched, decide))
        .await?;
    writer.ensure_ours(slot).await?;
    Ok(match replies.pop() {
        Some(Reply::Error(why)) => Some(why),
        _ => None,
    })
}

/// In a cluster of Redis or Valkey, each master has its own libraries.
fn one_slot_of_each_holder(writer: &Writer) -> Vec<Slot> {
    let Store { client, kind, .. } = writer.store();
    let mut holders = BTreeMap::new();
    for slot in writer.slots().iter() {
        let holder = (*kind == Kind::OtherCluster).then(|| client.owner(slot));
        holders.entry(holder).or_insert(slot);
    }
    holders.into_values().collect()
}

fn function(slot: Slot) -> Command {
    Command::keyless("FUNCTION").routed_by(slot.some_tag())
}
