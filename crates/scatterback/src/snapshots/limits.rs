//! What a cluster can hold, as its nodes tell it.

use super::loader::exists;
use anyhow::{bail, ensure};
use bytesize::ByteSize;
use futures_util::future::join_all;
use scatterback_client::{Client, Command, Reply, Slot};
use std::collections::BTreeMap;

/// Those of one node.
pub struct Limits {
    pub value_bytes_max: usize,
    pub string_bytes_max: usize,
    capacity_bytes: u64,
    /// This leaves out the room that is kept for failures.
    data_bytes_max: u64,
    data_bytes_free: u64,
}

impl Limits {
    /// Of those that answer, which are at least one.
    pub async fn of_each_node(client: &Client) -> anyhow::Result<Vec<Limits>> {
        let question = || Command::keyless("CONFIG").arg("GET").arg("*");
        let nodes = client.nodes();
        let replies = join_all(nodes.iter().map(|&node| client.call_node(node, question()))).await;
        let (mut all, mut failure) = (Vec::new(), String::from("it has no nodes"));
        for (node, reply) in nodes.iter().zip(replies) {
            match reply.map(Limits::parse) {
                Ok(Some(limits)) => all.push(limits),
                Ok(None) => bail!("{node} is not a node of Scatterback"),
                Err(error) => failure = error.to_string(),
            }
        }
        ensure!(!all.is_empty(), "the cluster does not answer: {failure}");
        Ok(all)
    }

    fn parse(reply: Reply) -> Option<Limits> {
        let Reply::Array(settings) = reply else {
            return None;
        };
        let number = |name: &str| {
            let mut pairs = settings.as_chunks().0.iter();
            let [_, value] = pairs.find(|[it, _]| *it == Reply::Bytes(name.into()))?;
            u64::try_from(value.as_integer()?).ok()
        };
        let (value_bytes_max, capacity_bytes) = (number("value-bytes-max")?, number("maxmemory")?);
        Some(Limits {
            value_bytes_max: value_bytes_max as usize,
            string_bytes_max: number("string-bytes-max")? as usize,
            capacity_bytes,
            data_bytes_max: number("data-bytes-max")?,
            data_bytes_free: number("data-bytes-free")?,
        })
    }
}

/// A large key is built beside the one that it replaces. This counts a slot's largest twice, where that could matter.
pub async fn add_replaced(
    client: &Client,
    nodes: &[Limits],
    largest: &BTreeMap<Slot, (u64, Vec<u8>)>,
    slot_bytes: &mut BTreeMap<Slot, u64>,
) -> anyhow::Result<()> {
    for (slot, (bytes, key)) in largest {
        let needed = slot_bytes.entry(*slot).or_default();
        if nodes.iter().all(|it| *needed + bytes > it.capacity_bytes)
            && exists(client.call(Command::read("EXISTS", key)).await)?
        {
            *needed += bytes;
        }
    }
    Ok(())
}

/// Fails if keys that need so much memory in each slot would not fit even if the cluster were empty.
/// Returns a caveat if they would not fit beside what it has.
pub fn check_room(
    nodes: &[Limits],
    slot_bytes: &BTreeMap<Slot, u64>,
) -> anyhow::Result<Option<String>> {
    let total = |of: fn(&Limits) -> u64| ByteSize(nodes.iter().map(of).sum());
    let (most, free) = (
        total(|it| it.data_bytes_max),
        total(|it| it.data_bytes_free),
    );
    let needed = ByteSize(slot_bytes.values().sum());
    ensure!(
        needed <= most,
        "the files are sound, but their keys need at least {needed} of memory, \
        and this cluster can hold {most}"
    );
    let largest = ByteSize(nodes.iter().map(|it| it.capacity_bytes).max().unwrap_or(0));
    for (slot, needed) in slot_bytes.iter().map(|(slot, &it)| (slot, ByteSize(it))) {
        ensure!(
            needed <= largest,
            "the files are sound, but the keys of slot {slot} need at least {needed} on one node, \
            and the largest can hold {largest}"
        );
    }
    Ok((needed > free).then(|| {
        format!(
            "The keys need at least {needed}, and {free} is free. \
            They will load only if enough of them are in the cluster already."
        )
    }))
}
