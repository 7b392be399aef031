//! Keys in which the copy may differ although it has applied the same commands, and copying those anew
//! (rule: the-source-chooses).
//!
//! One transaction at the source reads them together with the offset of its stream, and what it has read is written
//! when the stream has come to that offset.

use super::effects::Write;
use super::masters::Masters;
use super::position::IN_DOUBT;
use super::session::Session;
use crate::copying::essence::Depth;
use crate::copying::{Writer, hold, items};
use crate::snapshots::limits::Sizes;
use crate::snapshots::quoted;
use anyhow::{Context, bail};
use futures_util::{StreamExt, TryStreamExt, stream};
use scatterback_client::{Command, Reply, Slot};
use scatterback_rdb::{self as rdb, file::KeyRecord};
use scatterback_resp::words::{Args, parse_integer};
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;
use tokio::sync::Semaphore;
use tokio::time::sleep;

const BETWEEN_PASSES: Duration = Duration::from_millis(10);
const KEYS_PER_READ: usize = 64;
const FIELDS_PER_COMMAND: usize = 4000;
/// A read mostly waits for the stream, so many are under way. But only a few may be at the source.
const READS_AT_ONCE: usize = 4096;
const AT_SOURCE_MAX: usize = 32;

/// What a command leaves to the server that runs it.
#[derive(Clone, Copy)]
pub enum Choice {
    /// The value of its first or last key: the order of ties, which members are found first, or how sums are rounded.
    FirstKey,
    LastKey,
    /// Which of its fields had expired. Valkey passes them all on if it has changed one, and deletes the others later.
    Fields,
}

#[derive(Clone)]
pub enum Doubt {
    Key,
    /// These may have expired at the source.
    Fields(BTreeSet<Vec<u8>>),
}

/// A key, after its slot.
type Place = (Slot, Vec<u8>);
type Doubtful = Vec<(Vec<u8>, Doubt)>;

/// Its clones share them.
#[derive(Clone)]
pub struct Doubts {
    keys: Rc<RefCell<BTreeMap<Place, Doubt>>>,
    /// How often all of them have been mended.
    whole_passes: Rc<Cell<u64>>,
    is_valkey: bool,
}

impl Choice {
    pub fn of(name: &str, words: Args) -> Option<Choice> {
        let count_at = |at: usize| words.get(at).and_then(|it| parse_integer(it));
        match name {
            "geosearchstore" => Some(Choice::FirstKey),
            "zunionstore" | "zinterstore" if count_at(2) > Some(2) => Some(Choice::FirstKey),
            "sort" | "georadius" | "georadiusbymember" => Some(Choice::LastKey),
            "hexpire" | "hpexpire" | "hexpireat" | "hpexpireat" | "hpersist" | "hgetex" => {
                let fields = words
                    .iter()
                    .skip(2)
                    .position(|it| it.eq_ignore_ascii_case(b"fields"))?;
                (count_at(fields + 3) > Some(1)).then_some(Choice::Fields)
            }
            _ => None,
        }
    }
}

impl Doubts {
    pub fn new(is_valkey: bool) -> Doubts {
        Doubts {
            keys: Rc::default(),
            whole_passes: Rc::default(),
            is_valkey,
        }
    }

    /// For each write that goes to the copy.
    pub fn note(&self, write: &Write) {
        let may_spread = write.slots.len() > 1 && !self.is_empty();
        if write.choice.is_none() && !may_spread {
            return;
        }
        let words = Vec::from_iter(write.command.each_word());
        let known = scatterback_spec::Command::named(words[0]).expect("it has been checked");
        let keys = Vec::from_iter(known.keys_in(&words));
        let is_doubtful = |key: &&[u8]| self.keys.borrow().contains_key(&place(key));
        match write.choice {
            Some(Choice::FirstKey) => self.add(keys[0], Doubt::Key),
            Some(Choice::LastKey) => self.add(keys[keys.len() - 1], Doubt::Key),
            Some(Choice::Fields) if self.is_valkey => {
                let fields = words[2..].iter().skip_while(|it| **it != b"FIELDS").skip(2);
                self.add(
                    keys[0],
                    Doubt::Fields(fields.map(|it| it.to_vec()).collect()),
                );
            }
            None if keys.iter().any(is_doubtful) => {
                keys.iter().for_each(|it| self.add(it, Doubt::Key))
            }
            _ => {}
        }
    }

    pub fn add(&self, key: &[u8], doubt: Doubt) {
        let mut keys = self.keys.borrow_mut();
        match (keys.get_mut(&place(key)), doubt) {
            (Some(Doubt::Key), _) => {}
            (Some(Doubt::Fields(fields)), Doubt::Fields(more)) => fields.extend(more),
            (_, doubt) => drop(keys.insert(place(key), doubt)),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.keys.borrow().is_empty()
    }

    pub fn keys_in(&self, slot: Slot) -> Vec<Vec<u8>> {
        let keys = self.keys.borrow();
        let within = keys
            .range((slot, Vec::new())..)
            .take_while(|it| it.0.0 == slot);
        within.map(|it| it.0.1.clone()).collect()
    }

    /// Lets the position of these slots say whether they have any, since a doubt must outlive this process.
    pub fn mark(&self, position: String, slots: &[Slot]) -> String {
        match !self.is_empty() && slots.iter().any(|&it| self.has_any_in(it)) {
            true => position + IN_DOUBT,
            false => position,
        }
    }

    /// An earlier process has not said which keys it doubted, so that goes for all of their slots.
    pub async fn inherit(&self, writer: &Writer, slots: &[Slot]) -> anyhow::Result<()> {
        let is_unknown =
            |it: &Slot| writer.position(*it).ends_with(IN_DOUBT) && !self.has_any_in(*it);
        let slots = Vec::from_iter(slots.iter().copied().filter(is_unknown));
        let listing = writer.store().listing().await?;
        for slot in slots {
            // Those of someone else would be deleted, since the source lacks them.
            let keys = listing.keys(slot).await?;
            if keys.len() as i64 <= writer.own_keys(&[slot]).await? {
                keys.iter().for_each(|it| self.add(it, Doubt::Key));
            }
        }
        Ok(())
    }

    pub fn has_any_in(&self, slot: Slot) -> bool {
        let keys = self.keys.borrow();
        keys.range((slot, Vec::new())..)
            .next()
            .is_some_and(|it| it.0.0 == slot)
    }

    /// The slots are sorted.
    pub fn forget(&self, slots: &[Slot]) {
        (self.keys.borrow_mut()).retain(|it, _| slots.binary_search(&it.0).is_err());
    }

    fn remove(&self, key: &[u8], mended: &Doubt) {
        let mut keys = self.keys.borrow_mut();
        let is_gone = match (keys.get_mut(&place(key)), mended) {
            (Some(Doubt::Fields(fields)), Doubt::Fields(mended)) => {
                fields.retain(|it| !mended.contains(it));
                fields.is_empty()
            }
            (_, mended) => matches!(mended, Doubt::Key),
        };
        if is_gone {
            keys.remove(&place(key));
        }
    }

    /// Each can be read in one transaction. Keys that are read apart could go on passing a doubt to each other.
    fn groups(&self, is_lone: bool) -> Vec<Doubtful> {
        let keys = self.keys.borrow();
        let all = Vec::from_iter(keys.iter());
        let groups = all.chunk_by(|a, b| is_lone || a.0.0 == b.0.0);
        let own = |some: &[(&Place, &Doubt)]| {
            Vec::from_iter(some.iter().map(|it| (it.0.1.clone(), it.1.clone())))
        };
        groups
            .flat_map(|it| it.chunks(KEYS_PER_READ))
            .map(own)
            .collect()
    }
}

fn place(key: &[u8]) -> Place {
    (Slot::of(key), key.into())
}

impl Doubt {
    fn questions(&self, key: &[u8]) -> Vec<Command> {
        match self {
            Doubt::Key => Depth::Whole.commands(key).collect(),
            Doubt::Fields(fields) => {
                let deadlines = Command::read("HPEXPIRETIME", key);
                vec![
                    Command::read("TYPE", key),
                    on_fields(deadlines, &Vec::from_iter(fields)),
                ]
            }
        }
    }

    /// Takes the replies to its questions.
    fn remedy(
        &self,
        key: &[u8],
        replies: &mut impl Iterator<Item = Reply>,
        sizes: Sizes,
    ) -> anyhow::Result<Vec<Command>> {
        let Doubt::Fields(fields) = self else {
            let dumped = Depth::Whole.read(replies)?;
            let Some(payload) = &dumped.payload else {
                return Ok(vec![Command::write("DEL", key)]);
            };
            let record = KeyRecord {
                database: 0,
                key: key.into(),
                expires_at_ms: dumped.deadline,
                value: Ok(rdb::restore(payload, &mut { usize::MAX })?),
            };
            if let Some(why) = sizes.misfit(&record) {
                bail!(why);
            }
            return Writer::commands_for(record);
        };
        let is_hash = matches!(replies.next(), Some(Reply::Status(it)) if it == "hash");
        let deadlines = replies
            .next()
            .filter(|_| is_hash)
            .into_iter()
            .flat_map(items);
        let expired = fields
            .iter()
            .zip(deadlines)
            .filter(|it| it.1 == Reply::Integer(-2));
        // They are left to the source to delete, since the hash and its lifetime would go with the last.
        let expire = Command::write("HPEXPIREAT", key).number(hold(1)? as i64);
        let expired = Vec::from_iter(expired.map(|it| it.0));
        let parts = expired.chunks(FIELDS_PER_COMMAND);
        Ok(parts.map(|it| on_fields(expire.clone(), it)).collect())
    }
}

fn on_fields(start: Command, fields: &[&Vec<u8>]) -> Command {
    let start = start.arg("FIELDS").number(fields.len() as i64);
    fields.iter().fold(start, Command::arg)
}

/// Copies doubtful keys anew, for as long as the masters are followed.
pub async fn mend(masters: &Masters<'_>) -> anyhow::Result<Infallible> {
    let (follower, at_source) = (masters.follower, &Semaphore::new(AT_SOURCE_MAX));
    loop {
        sleep(BETWEEN_PASSES).await;
        let mend = async |group: Doubtful| match masters.session_of(Slot::of(&group[0].0)) {
            Some(session) => mend_group(&session, &group, at_source).await,
            None => Ok(false),
        };
        let groups = stream::iter(follower.doubts.groups(follower.is_lone()));
        let mended = groups.map(mend).buffer_unordered(READS_AT_ONCE);
        let is_whole = !mended.try_collect::<Vec<_>>().await?.contains(&false);
        (follower.doubts.whole_passes).update(|it| it + u64::from(is_whole));
    }
}

/// False if the session could not do it.
async fn mend_group(
    session: &Session<'_>,
    group: &Doubtful,
    at_source: &Semaphore,
) -> anyhow::Result<bool> {
    let Session {
        follower,
        writer,
        marks,
        ..
    } = session;
    let failure = |key| format!("cannot copy {} anew", quoted(key));
    let questions = group.iter().flat_map(|(key, doubt)| doubt.questions(key));
    let turn = at_source.acquire().await?;
    let read = session.read(&group[0].0, questions.collect()).await;
    if read.is_err() {
        // The process ends, and the next one should find the command saved and its doubt marked.
        writer.flush().await?;
    }
    let Some((replies, offset, stop)) = read.with_context(|| failure(&group[0].0))? else {
        return Ok(false);
    };
    let (reached, _stop) = (marks.at(offset, || ()), marks.stop_at(offset));
    drop((stop, turn));
    // It fails only if the session has ended.
    drop(reached.await);
    let mut replies = replies.into_iter();
    for (key, doubt) in group {
        let slot = Slot::of(key);
        if marks.is_closed() || session.departures.has_left_behind(slot) {
            return Ok(false);
        }
        let commands =
            (doubt.remedy(key, &mut replies, follower.sizes)).with_context(|| failure(key))?;
        follower.doubts.remove(key, doubt);
        let old = writer.position(slot);
        let new = follower
            .doubts
            .mark(old.trim_end_matches(IN_DOUBT).into(), &[slot]);
        if !commands.is_empty() || new != old {
            // It may wait for room, and the key must count as doubtful until it has been handed over.
            follower.doubts.add(key, doubt.clone());
            writer.write_any_size(slot, commands, &new).await?;
            follower.doubts.remove(key, doubt);
        }
    }
    Ok(true)
}

/// Returns when the target has saved the keys that are doubtful at the call, or they have been copied with their slots.
pub async fn settle(masters: &Masters<'_>) -> anyhow::Result<()> {
    let doubts = &masters.follower.doubts;
    // New ones may come all the time. The pass that is under way may have begun too early.
    let enough = doubts.whole_passes.get() + 2;
    while !doubts.is_empty() && doubts.whole_passes.get() < enough {
        sleep(BETWEEN_PASSES / 2).await;
    }
    masters.writer.flush().await
}
