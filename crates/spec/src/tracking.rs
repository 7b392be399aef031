//! What nodes and proxies share of `CLIENT TRACKING`: its options, its messages, and the table of who has which key.

use crate::command::Command;
use scatterback_resp::errors::{Mistake, SYNTAX, excerpt};
use scatterback_resp::reply::Reply;
use scatterback_resp::slot::Slot;
use scatterback_resp::words::{Args, Keyword};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};

pub const NO_TARGET: &str = "ERR The client ID you want redirect to does not exist";
/// A node compares each write with every prefix.
const PREFIXES_MAX: usize = 256;
const PREFIX_BYTES_MAX: usize = 4096;
/// What a key takes in the table beyond its name, and each of its clients.
const KEY_OVERHEAD_BYTES: usize = 96;
const CLIENT_BYTES: usize = 16;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Mode {
    #[default]
    Always,
    OptIn,
    OptOut,
    /// It is told of all keys with its prefixes, whatever it has read.
    Broadcast,
}

/// Those of a connection that has tracking on.
#[derive(Clone, Debug, Default)]
pub struct Options {
    pub mode: Mode,
    pub prefixes: BTreeSet<Vec<u8>>,
    /// It need not be told of its own writes.
    pub no_loop: bool,
    /// The id of the connection that is told in its place.
    pub redirect: Option<u64>,
    pub is_redirect_broken: bool,
    /// The number of the command for which `CLIENT CACHING` holds.
    exception: Option<u64>,
}

/// What a subcommand leaves to the server.
pub enum Switch {
    /// The reply is written.
    Answered,
    Off,
    On(Options),
}

/// Whether [`answer`] takes this subcommand of `CLIENT`.
pub fn is_subcommand(name: &str) -> bool {
    matches!(name, "tracking" | "caching" | "getredir" | "trackinginfo")
}

/// `number` counts the connection's commands.
pub fn answer(
    args: Args,
    (present, number): (Option<&mut Options>, u64),
    reply: &mut Reply,
) -> Result<Switch, Mistake> {
    let word = Keyword::new(args.get(2).copied().unwrap_or_default());
    let redirect = present
        .as_ref()
        .map_or(-1, |it| it.redirect.unwrap_or(0) as i64);
    match (Keyword::new(args[1]).as_str(), word.as_str(), args.len()) {
        ("tracking", "on", _) => {
            return Options::parse(&args[3..], present.as_deref()).map(Switch::On);
        }
        ("tracking", "off", _) => return Ok(Switch::Off),
        ("caching", word @ ("yes" | "no"), 3) => {
            let (mode, name) =
                [(Mode::OptOut, "OPTOUT"), (Mode::OptIn, "OPTIN")][usize::from(word == "yes")];
            let refusal = || {
                format!(
                    "ERR CLIENT CACHING {} needs tracking in {name} mode",
                    word.to_uppercase()
                )
            };
            present
                .filter(|it| it.mode == mode)
                .ok_or_else(refusal)?
                .exception = Some(number + 1);
            reply.ok();
        }
        ("getredir", _, 2) => reply.integer(redirect),
        ("trackinginfo", _, 2) => {
            let flags = present.as_ref().map_or(vec!["off"], |it| it.flags(number));
            reply.map(3);
            reply.field("flags").set(flags.len());
            flags.iter().for_each(|it| reply.bulk(it));
            reply.field("redirect").integer(redirect);
            let prefixes = present.iter().flat_map(|it| &it.prefixes);
            reply.field("prefixes").bulks(&Vec::from_iter(prefixes));
        }
        _ => return Err(SYNTAX.into()),
    }
    Ok(Switch::Answered)
}

impl Options {
    fn parse(mut words: Args, present: Option<&Options>) -> Result<Options, Mistake> {
        let mut it = Options::default();
        while let Some(word) = words.split_off_first() {
            let mut value = || words.split_off_first().copied().ok_or(SYNTAX);
            let mode = match Keyword::new(word).as_str() {
                "bcast" => Mode::Broadcast,
                "optin" => Mode::OptIn,
                "optout" => Mode::OptOut,
                "noloop" => {
                    it.no_loop = true;
                    continue;
                }
                "prefix" => {
                    it.add_prefix(value()?)?;
                    continue;
                }
                "redirect" if it.redirect.is_none() => {
                    let id = str::from_utf8(value()?).ok().and_then(|it| it.parse().ok());
                    it.redirect = Some(id.ok_or(NO_TARGET)?);
                    continue;
                }
                _ => return Err(SYNTAX.into()),
            };
            if ![Mode::Always, mode].contains(&std::mem::replace(&mut it.mode, mode)) {
                return Err("ERR only one of BCAST, OPTIN and OPTOUT may be given".into());
            }
        }
        if it.mode != Mode::Broadcast && !it.prefixes.is_empty() {
            return Err("ERR PREFIX needs BCAST".into());
        } else if present.is_some_and(|present| present.mode != it.mode) {
            return Err("ERR tracking must be turned off before it gets another mode".into());
        }
        for prefix in present.iter().flat_map(|it| &it.prefixes) {
            it.add_prefix(prefix)?;
        }
        if it.mode == Mode::Broadcast && it.prefixes.is_empty() {
            it.prefixes.insert(Vec::new());
        }
        Ok(it)
    }

    fn add_prefix(&mut self, prefix: &[u8]) -> Result<(), Mistake> {
        let overlaps =
            |it: &&Vec<u8>| *it != prefix && (it.starts_with(prefix) || prefix.starts_with(it));
        if let Some(other) = self.prefixes.iter().find(overlaps) {
            let (prefix, other) = (excerpt(prefix), excerpt(other));
            return Err(format!("ERR Prefix '{prefix}' overlaps with '{other}'").into());
        }
        self.prefixes.insert(prefix.to_vec());
        match self.prefixes.len() <= PREFIXES_MAX && prefix.len() <= PREFIX_BYTES_MAX {
            true => Ok(()),
            false => Err("ERR a client may have 256 prefixes of 4096 bytes".into()),
        }
    }

    fn flags(&self, number: u64) -> Vec<&'static str> {
        let is_exception = self.exception == Some(number);
        let all = [
            ("on", true),
            ("bcast", self.mode == Mode::Broadcast),
            ("optin", self.mode == Mode::OptIn),
            ("optout", self.mode == Mode::OptOut),
            ("caching-yes", is_exception && self.mode == Mode::OptIn),
            ("caching-no", is_exception && self.mode == Mode::OptOut),
            ("noloop", self.no_loop),
            ("broken_redirect", self.is_redirect_broken),
        ];
        all.iter().filter(|it| it.1).map(|it| it.0).collect()
    }

    /// To be called for each command. Whether the client may keep what this one reads. `CLIENT CACHING` holds for
    /// a whole transaction, so it goes on if one is open afterwards.
    pub fn may_keep(&mut self, number: u64, is_queued: bool) -> bool {
        let is_exception = self.exception == Some(number);
        if is_exception && is_queued {
            self.exception = Some(number + 1);
        }
        match self.mode {
            Mode::OptIn => is_exception,
            Mode::OptOut => !is_exception,
            Mode::Always | Mode::Broadcast => true,
        }
    }
}

/// Whether a transaction is open after this command.
pub fn is_queued(command: &Command, is_in_transaction: bool) -> bool {
    match command.name().as_str() {
        "multi" => true,
        "exec" | "discard" => false,
        _ => is_in_transaction,
    }
}

/// The keys whose values a client may keep from this command's reply. Those of a script are the ones that it declares.
pub fn keys_read<'a>(command: &Command, args: Args<'a>) -> impl Iterator<Item = &'a [u8]> {
    let reads = command.is_script()
        || !command.writes && command.fits_transaction() && !command.may_block(args);
    command.keys_in(args).take_while(move |_| reads)
}

/// Without keys, it is for all. In RESP2 it is a message, for a connection that has subscribed.
pub fn write_invalidation(keys: &[impl AsRef<[u8]>], reply: &mut Reply) {
    match reply.resp3 {
        true => reply.encoded(b">2\r\n$10\r\ninvalidate\r\n"),
        false => reply.encoded(b"*3\r\n$7\r\nmessage\r\n$20\r\n__redis__:invalidate\r\n"),
    }
    match keys {
        [] => reply.null(),
        keys => reply.bulks(keys),
    }
}

/// Tells a client in RESP3 that the connection which was to be told in its place has gone.
pub fn write_broken_redirect(target: u64, reply: &mut Reply) {
    reply.push(2);
    reply.bulk("tracking-redir-broken");
    reply.integer(target);
}

type Holders = BTreeMap<Box<[u8]>, Vec<u64>>;

/// Which clients may have which keys in their caches. A key leaves it only together with those, who must then be told.
#[derive(Default)]
pub struct Table {
    slots: BTreeMap<Slot, Holders>,
    /// Those of slots that have been given up.
    dropped: Vec<Holders>,
    bytes: usize,
    /// The slot that has last lost a key for lack of room.
    last_victim: Slot,
}

fn footprint(key: &[u8], clients: &[u64]) -> usize {
    KEY_OVERHEAD_BYTES + key.len() + CLIENT_BYTES * clients.len()
}

impl Table {
    pub fn add(&mut self, slot: Slot, key: &[u8], client: u64) {
        let clients = self.slots.entry(slot).or_default().entry(key.into());
        let clients = clients.or_insert_with(|| {
            self.bytes += footprint(key, &[]);
            Vec::with_capacity(1)
        });
        if let Err(place) = clients.binary_search(&client) {
            clients.insert(place, client);
            self.bytes += CLIENT_BYTES;
        }
    }

    pub fn take(&mut self, slot: Slot, key: &[u8]) -> Vec<u64> {
        let Some(holders) = self.slots.get_mut(&slot) else {
            return Vec::new();
        };
        let clients = holders
            .remove(key)
            .inspect(|it| self.bytes -= footprint(key, it));
        if holders.is_empty() {
            self.slots.remove(&slot);
        }
        clients.unwrap_or_default()
    }

    /// [`Self::next_dropped`] will give out their keys.
    pub fn drop_slots(&mut self, is_dropped: impl Fn(Slot) -> bool) {
        let slots = self.slots.extract_if(.., |&slot, _| is_dropped(slot));
        self.dropped.extend(slots.map(|it| it.1));
    }

    /// A key of a dropped slot, or any while the table is larger than this.
    pub fn next_dropped(&mut self, bytes_max: usize) -> Option<(Box<[u8]>, Vec<u64>)> {
        while self.dropped.pop_if(|it| it.is_empty()).is_some() {}
        if let Some(holders) = self.dropped.last_mut() {
            return (holders.pop_first())
                .inspect(|(key, clients)| self.bytes -= footprint(key, clients));
        } else if self.bytes <= bytes_max {
            return None;
        }
        let mut later = self.slots.range((Excluded(self.last_victim), Unbounded));
        let (&slot, holders) = later.next().or(self.slots.first_key_value())?;
        let key = holders
            .keys()
            .next()
            .expect("an empty slot is removed")
            .clone();
        let clients = self.take(slot, &key);
        self.last_victim = slot;
        Some((key, clients))
    }

    pub fn is_empty(&self) -> bool {
        self.bytes == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_key_leaves_the_table_with_its_clients_once() {
        let mut table = Table::default();
        for (slot, key, client) in [
            (1, b"a", 7),
            (1, b"a", 5),
            (1, b"a", 7),
            (1, b"b", 7),
            (2, b"c", 7),
            (3, b"d", 7),
        ] {
            table.add(Slot::at(slot), key, client);
        }
        assert_eq!(table.take(Slot::at(1), b"a"), [5, 7]);
        assert!(table.take(Slot::at(1), b"a").is_empty());
        table.drop_slots(|it| it == Slot::at(3));
        let mut dropped = |most| {
            Vec::from_iter(std::iter::from_fn(|| table.next_dropped(most)).map(|it| it.0[0]))
        };
        assert_eq!(
            (dropped(1000), dropped(200), dropped(0)),
            (vec![b'd'], vec![b'b'], vec![b'c'])
        );
        assert!(table.is_empty());
    }
}
