//! Some changes, applied by one request.
//!
//! Each slot of the target has a *position key*, which holds `stamp keys position`. A batch runs only if its slots
//! have the stamps that it expects, and gives them its own. So it can be sent again after any fault, and nothing
//! that an earlier process has sent can run once its slots are claimed. `keys` counts the keys that batches have
//! made, which shows whether the slot has any of someone else's.

use super::deadlines;
use super::store::{Script, Store, own_key};
use crate::snapshots::loader::is_too_much;
use anyhow::{Context, bail};
use scatterback_client::{Command, Error, Reply, Slot};
use std::collections::BTreeMap;
use std::fmt;
use tokio::sync::oneshot;

static APPLY: Script = Script::new(concat!(
    include_str!("holding.lua"),
    include_str!("apply.lua")
));
/// Lua passes at most 8,000 values to a function.
const SCRIPTED_COMMAND_WORDS_MAX: usize = 7900;
/// With their keys and counts, these fit one request.
const SCRIPTED_WORDS_MAX: usize = 40_000;
/// The stamp that a batch leaves if one of its commands fails. The position is then the error.
const REFUSED: &str = "refused";

#[derive(Default)]
pub struct Batch {
    pub slots: BTreeMap<Slot, Step>,
    /// The words of all commands in a row, since a buffer for each would be freed by another thread than made it.
    text: Vec<u8>,
    /// Where each word ends in the text, and whether it ends its command.
    ends: Vec<(usize, bool)>,
    pub bytes: usize,
    /// What it gives back to the writer's queue when it is saved.
    pub room: usize,
    /// It only halts its slot, until what it sends here is dropped.
    pub halt: Option<oneshot::Sender<Halt>>,
}

/// While it exists, no change is applied to its slot.
pub type Halt = oneshot::Sender<()>;

pub struct Step {
    /// The number of the slot's previous batch.
    pub after: u64,
    pub position: String,
}

/// A process's random name, and the number of one of its batches. Its claim has 0.
#[derive(Clone, Copy)]
pub struct Stamp(pub u64, pub u64);

impl fmt::Display for Stamp {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:x}.{:x}", self.0, self.1)
    }
}

pub fn position_key(slot: Slot) -> String {
    own_key(slot, "position")
}

/// What a position key holds.
#[derive(Default)]
pub struct Saved {
    stamp: String,
    pub keys: i64,
    position: String,
}

impl Saved {
    fn parse(reply: Reply) -> Option<Saved> {
        let text = String::from_utf8_lossy(&reply.into_bytes()?).into_owned();
        let mut parts = text.splitn(3, ' ');
        Some(Saved {
            stamp: parts.next()?.into(),
            keys: parts.next()?.parse().ok()?,
            position: parts.next()?.into(),
        })
    }

    /// The script replies with nil only if it has applied its batch. A missing position key gives an empty text.
    fn obstacle(reply: Reply) -> Option<Saved> {
        matches!(reply, Reply::Bytes(_)).then(|| Saved::parse(reply).unwrap_or_default())
    }

    /// After a refusal it has none.
    pub fn into_position(self) -> String {
        match self.stamp == REFUSED {
            true => String::new(),
            false => self.position,
        }
    }

    fn is_by(&self, process: u64) -> bool {
        self.stamp.starts_with(&format!("{process:x}."))
    }

    pub fn ensure_stamp(&self, expected: Stamp, slot: Slot) -> anyhow::Result<()> {
        match &*self.stamp {
            found if found == expected.to_string() => Ok(()),
            REFUSED => bail!("the target has refused {}", self.position.escape_debug()),
            found if found.is_empty() || self.is_by(expected.0) => {
                bail!("slot {slot} of the copy has been emptied or promoted by someone else")
            }
            _ => bail!("another process has taken over the copy in slot {slot}"),
        }
    }

    pub async fn read(store: &Store, slot: Slot) -> Result<Option<Saved>, Error> {
        let reply = store.call(Command::read("GET", position_key(slot))).await;
        reply.map(Saved::parse)
    }
}

fn on_position(script: &str, slot: Slot) -> Command {
    let key = position_key(slot);
    let script = Command::write("EVAL", script).routed_by(&key);
    script.number(1).arg(key)
}

impl Batch {
    pub fn words(&self) -> usize {
        self.ends.len()
    }

    pub fn add(&mut self, command: &Command) {
        self.text.reserve(command.bytes());
        for word in command.each_word() {
            self.text.extend_from_slice(word);
            self.ends.push((self.text.len(), false));
        }
        self.ends.last_mut().expect("a command has a name").1 = true;
    }

    fn commands(&self) -> Vec<Vec<&[u8]>> {
        let mut start = 0;
        let mut word =
            |&(end, _): &(usize, bool)| &self.text[std::mem::replace(&mut start, end)..end];
        let commands = self.ends.split_inclusive(|it| it.1);
        commands
            .map(|it| it.iter().map(&mut word).collect())
            .collect()
    }

    pub async fn apply(&self, store: &Store, stamp: Stamp) -> anyhow::Result<()> {
        let (mut keys, mut fits_script) = (Vec::new(), self.words() <= SCRIPTED_WORDS_MAX);
        let (commands, mut sorts) = (self.commands(), false);
        for words in &commands {
            let known = scatterback_spec::Command::named(words[0]).context("an unknown command")?;
            keys.extend(
                known
                    .keys
                    .positions_in(words)
                    .map(|at| (Slot::of(words[at]), words[at])),
            );
            fits_script &= words.len() <= SCRIPTED_COMMAND_WORDS_MAX;
            sorts |= words[0].eq_ignore_ascii_case(b"SORT");
        }
        keys.sort_unstable();
        keys.dedup();
        assert!(keys.iter().all(|it| self.slots.contains_key(&it.0)));
        let home = *self.slots.keys().next().expect("a change has a slot");
        // The patterns of a `SORT` can form keys of any slot.
        let is_across = self.slots.len() > 1 || sorts;
        let script = |start| {
            let script = self.script(start, stamp, &keys, &commands);
            match is_across {
                true => Command::across(home, &[], &[script], false),
                false => script.routed_by(home.some_tag()),
            }
        };
        let obstacle = match fits_script {
            true => store.run(&APPLY, script).await.map(Saved::obstacle),
            false => Box::pin(self.apply_watching(store, stamp, &keys)).await,
        };
        if obstacle.as_ref().is_err_and(is_too_much) {
            self.give_up(store, stamp.0).await?;
        }
        let obstacle = obstacle.with_context(|| {
            let key = keys
                .first()
                .map(|it| format!(", with the key {}", crate::snapshots::quoted(it.1)));
            format!(
                "cannot write to slot {home} of {}{}",
                store.host,
                key.unwrap_or_default()
            )
        })?;
        obstacle.map_or(Ok(()), |it| it.ensure_stamp(stamp, home))
    }

    /// Leaves its slots to be copied anew, so that the next run does not meet the same command.
    async fn give_up(&self, store: &Store, process: u64) -> Result<(), Error> {
        for &slot in self.slots.keys() {
            let script = on_position(include_str!("give_up.lua"), slot);
            let script = script.arg(format!("{process:x}")).arg(REFUSED);
            store.call(script).await?;
        }
        Ok(())
    }

    fn script(
        &self,
        start: Command,
        stamp: Stamp,
        keys: &[(Slot, &[u8])],
        commands: &[Vec<&[u8]>],
    ) -> Command {
        let mut script = start.number((self.slots.len() + keys.len()) as i64);
        let (mut ends, mut done) = (Vec::new(), 0);
        for &slot in self.slots.keys() {
            let end = keys.partition_point(|it| it.0 <= slot);
            script = script.arg(position_key(slot));
            script = keys[done..end]
                .iter()
                .map(|it| it.1)
                .fold(script, Command::arg);
            ends.push(end + ends.len() + 1);
            done = end;
        }
        script = script.arg(stamp.to_string()).number(ends.len() as i64);
        for (step, end) in self.slots.values().zip(ends) {
            let expected = Stamp(stamp.0, step.after).to_string();
            script = script.arg(expected).arg(&step.position).number(end as i64);
        }
        for words in commands {
            script = words
                .iter()
                .fold(script.number(words.len() as i64), Command::arg);
        }
        script
    }

    /// The same by `WATCH`, which takes more round trips and a connection of its own. A transaction cannot count
    /// the keys that it makes, so it claims all that it names.
    async fn apply_watching(
        &self,
        store: &Store,
        stamp: Stamp,
        keys: &[(Slot, &[u8])],
    ) -> Result<Option<Saved>, Error> {
        let watched = Vec::from_iter(self.slots.keys().map(|&it| position_key(it)));
        let decide = || async {
            let with_preface = |words: &Vec<&[u8]>| {
                let command = Command::from_words(words);
                deadlines::before(&command).into_iter().chain([command])
            };
            let mut commands = Vec::from_iter(self.commands().iter().flat_map(with_preface));
            for (&slot, step) in &self.slots {
                let saved = Saved::read(store, slot).await?.unwrap_or_default();
                if saved.stamp != Stamp(stamp.0, step.after).to_string() {
                    return Ok(Vec::new());
                }
                let owned = saved.keys + keys.iter().filter(|it| it.0 == slot).count() as i64;
                let set = Command::write("SET", position_key(slot));
                commands.push(set.arg(format!("{stamp} {owned} {}", step.position)));
            }
            Ok(commands)
        };
        let replies = store
            .insist(|| store.client.watch(&watched, decide))
            .await?;
        for reply in replies {
            if let Reply::Error(why) = reply {
                self.give_up(store, stamp.0).await?;
                return Err(Error::Server(why));
            }
        }
        let saved = Saved::read(store, Slot::of(watched[0].as_bytes())).await?;
        Ok(Some(saved.unwrap_or_default()))
    }
}
