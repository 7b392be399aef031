//! What a cluster can hold, as its nodes tell it.

use super::loader::{exists, has_room_for_key, largest_element, stored_bytes};
use anyhow::{bail, ensure};
use bytesize::ByteSize;
use futures_util::future::join_all;
use scatterback_client::{Client, Command, Reply, Slot};
use scatterback_datatypes::dump::has_too_many_fields;
use scatterback_format::entry::KEY_BYTES_MAX;
use scatterback_rdb::Value;
use scatterback_rdb::file::KeyRecord;
use std::collections::BTreeMap;

/// Those of one node.
pub struct Limits {
    pub sizes: Sizes,
    capacity_bytes: u64,
    /// This leaves out the room that is kept for failures.
    data_bytes_max: u64,
    data_bytes_free: u64,
}

/// What one key may have.
#[derive(Clone, Copy)]
pub struct Sizes {
    pub value_bytes_max: usize,
    string_bytes_max: usize,
}

impl Sizes {
    /// Those of a cluster with the default size of segments.
    pub const USUAL: Sizes = Sizes {
        value_bytes_max: 1 << 20,
        string_bytes_max: scatterback_keyspace::string::CHUNKED_BYTES_MAX,
    };

    /// Why the cluster cannot hold this key.
    pub fn misfit(self, record: &KeyRecord) -> Option<String> {
        self.misfit_of_parts(record)
            .or_else(|| match record.value.as_ref().ok()? {
                value if !has_room_for_key(&record.key, value, self.value_bytes_max) => {
                    Some("the key is too long for the cluster's segments".into())
                }
                value if has_too_many_fields(value) => {
                    Some("it has an entry with too many fields".into())
                }
                _ => None,
            })
    }

    /// The same, but only for its name and each element by itself.
    pub fn misfit_of_parts(self, record: &KeyRecord) -> Option<String> {
        let (value, most) = match &record.value {
            Err(what) => return Some(format!("{what} are not supported")),
            Ok(value @ Value::String(_)) => (value, self.string_bytes_max),
            Ok(value) => (value, self.value_bytes_max),
        };
        Some(match largest_element(value) {
            _ if record.database != 0 => format!("it is in database {}", record.database),
            _ if record.key.len() > KEY_BYTES_MAX => "the key is too long".into(),
            bytes if bytes > most => {
                let most = ByteSize(most as u64);
                format!("it has a string or an element of {bytes} bytes, and the limit is {most}")
            }
            _ => return None,
        })
    }

    pub fn stored_bytes(self, record: &KeyRecord) -> u64 {
        (record.value.as_ref()).map_or(0, |it| stored_bytes(&record.key, it, self.value_bytes_max))
    }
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
            sizes: Sizes {
                value_bytes_max: value_bytes_max as usize,
                string_bytes_max: number("string-bytes-max")? as usize,
            },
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
