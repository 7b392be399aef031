//! Keeping the [`Record`] in one hash of the target, and the writes that only its word allows
//! (rule: the-cluster-fences-followers).

use super::batch::position_key;
use super::{Store, items, own_key};
use anyhow::Context;
use scatterback_client::{Command, Reply, Slot};
use scatterback_protocol::SlotRange;
use scatterback_switchover::{Claim, Denial, Edit, Fields, Record, Stage, owner_field};
use std::collections::BTreeSet;

/// It is random, so that a swap that was held up never finds the record as it knew it.
const VERSION: &str = "version";
const SLOTS_PER_SCRIPT: usize = 128;

macro_rules! provided {
    ($script:expr) => {
        concat!(include_str!("provided.lua"), $script)
    };
}

fn record_key() -> String {
    own_key(Slot::at(0), "stages")
}

/// A set of the names of the libraries that we have loaded. No others are deleted.
pub fn libraries_key() -> String {
    own_key(Slot::at(0), "libraries")
}

pub async fn read(target: &Store) -> anyhow::Result<Record> {
    Ok(read_with_fields(target).await?.0)
}

async fn read_with_fields(target: &Store) -> anyhow::Result<(Record, Fields)> {
    let fields = Fields::from_iter(target.texts_of_hash(&record_key()).await?);
    let mut own = fields.clone();
    own.remove(VERSION);
    let record = Record::parse(&own);
    let unknown = || format!("the key {} has something unknown", record_key());
    Ok((record.with_context(unknown)?, fields))
}

/// Returns the record as this edit has left it. The error may be a [`Denial`].
pub async fn edit(target: &Store, claim: Claim, edit: Edit<'_>) -> anyhow::Result<Record> {
    loop {
        let (old, fields) = read_with_fields(target).await?;
        let mut new = old.clone();
        new.edit(claim, &edit)?;
        if new == old || swap(target, &fields, &new, None).await? {
            return Ok(new);
        }
    }
}

/// Makes all these ranges done, if all have stopped for this attempt.
pub async fn commit(target: &Store, ranges: &[SlotRange], attempt: u64) -> anyhow::Result<bool> {
    // An answer may be lost, and the record be gone by the time that we ask again.
    let (receipt, name) = (own_key(Slot::at(0), "receipt"), attempt.to_string());
    loop {
        let (mut record, fields) = read_with_fields(target).await?;
        if !record.commit(ranges, attempt) {
            let found = target.call(Command::read("GET", &receipt)).await?;
            if found.into_bytes().is_none_or(|it| it != name.as_bytes()) {
                return Ok(false);
            }
        } else if !swap(target, &fields, &record, Some((&receipt, &name))).await? {
            continue;
        }
        // It is only tidy, and the application's writes are waiting.
        drop(target.client.try_call(Command::write("DEL", receipt)).await);
        return Ok(true);
    }
}

async fn swap(
    target: &Store,
    old: &Fields,
    new: &Record,
    receipt: Option<(&str, &str)>,
) -> anyhow::Result<bool> {
    let mut new = new.fields();
    if !new.is_empty() {
        new.insert(VERSION.into(), getrandom::u64()?.to_string());
    }
    let keys = Vec::from_iter(receipt.map(|it| it.0.to_owned()));
    let mut script = on_record(include_str!("swap.lua"), &keys).arg(receipt.unwrap_or_default().1);
    for field in BTreeSet::from_iter(old.keys().chain(new.keys())) {
        let values = [old, &new].map(|it| it.get(field).map_or("", String::as_str));
        if values[0] != values[1] {
            script = values.iter().fold(script.arg(field), Command::arg);
        }
    }
    Ok(target.call(script).await? == Reply::Integer(1))
}

fn on_record(script: &str, more_keys: &[String]) -> Command {
    // It runs where most of its keys are.
    let home = more_keys.first().cloned().unwrap_or_else(record_key);
    let start = Command::write("EVAL", script).routed_by(home);
    let start = start.number(1 + more_keys.len() as i64).arg(record_key());
    more_keys.iter().fold(start, Command::arg)
}

async fn as_owner(
    target: &Store,
    claim: Claim,
    (script, keys): (&str, &[String]),
    words: &[&[u8]],
) -> anyhow::Result<Reply> {
    let script = on_record(script, keys).arg(owner_field(claim.slots));
    let script = (words.iter()).fold(script.arg(claim.name.to_string()), Command::arg);
    match target.call(script).await? {
        Reply::Nil => {
            let denial = read(target).await?.ensure_owner(claim).err();
            Err(denial.unwrap_or(Denial::TakenOver).into())
        }
        reply => Ok(reply),
    }
}

fn position_keys(slots: SlotRange) -> Vec<String> {
    slots.iter().map(position_key).collect()
}

/// Takes each slot from any other process, and returns its position if it had a key for that.
pub(super) async fn claim_slots(
    target: &Store,
    claim: Claim,
    stamp_start: &str,
) -> anyhow::Result<Vec<Option<String>>> {
    let mut positions = Vec::new();
    for keys in position_keys(claim.slots).chunks(SLOTS_PER_SCRIPT) {
        let script = (provided!(include_str!("claim.lua")), keys);
        let found = as_owner(target, claim, script, &[stamp_start.as_bytes()]).await?;
        for it in items(found) {
            positions.push(it.into_bytes().map(String::from_utf8).transpose()?);
        }
    }
    Ok(positions)
}

/// Runs a command on one of our own keys, if the claim still holds. Its reply must not be nil.
pub async fn write(
    target: &Store,
    claim: Claim,
    (name, key): (&str, String),
    rest: &[&[u8]],
) -> anyhow::Result<()> {
    let script = provided!("return redis.call(ARGV[3], KEYS[2], unpack(ARGV, 4))");
    let words = [&[name.as_bytes()], rest].concat();
    as_owner(target, claim, (script, &[key]), &words)
        .await
        .map(drop)
}

/// Removes what a copy that is done has left in the target, and nothing of a later one.
pub async fn clean_up(target: &Store, claim: Claim) -> anyhow::Result<()> {
    let mut keys = position_keys(claim.slots);
    keys.push(libraries_key());
    for some in keys.chunks(SLOTS_PER_SCRIPT) {
        let script = on_record(provided!("return redis.call('DEL', unpack(KEYS, 2))"), some);
        let script = script.arg(claim.slots.to_string()).arg(Stage::Done.text());
        target.call(script).await?;
    }
    edit(target, claim, Edit::Forget).await.map(drop)
}
