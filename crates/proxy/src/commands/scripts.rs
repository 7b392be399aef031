//! The texts of scripts. Each node has a cache of its own, which a slot's new owner would lack. So
//! the proxy keeps the texts. It sends a short one in place of its digest, and a long one once a node has lacked it.
//!
//! `SCRIPT LOAD` also leaves the text with one node, chosen by the script's name, where other
//! proxies can find it.

use super::whole;
use crate::any_node;
use crate::cluster::Cluster;
use crate::lock;
use crate::replies::{self, unless_error};
use crate::request::{Kind, Origin, Request};
use foldhash::HashMap;
use scatterback_client::routing::SILENCE_MAX;
use scatterback_client::{Command, Error};
use scatterback_lua::{Digest, is_confined};
use scatterback_resp::frames;
use scatterback_resp::slot::Slot;
use scatterback_resp::words::{Args, Keyword};
use scatterback_spec::Script;
use std::sync::{Arc, Mutex};

/// For the scripts that were used lately, and as much again for those before them.
const GENERATION_BYTES_MAX: usize = 16 << 20;
const OVERHEAD_BYTES: usize = 128;
/// Such a text costs a node little more than its digest, and never a second round trip.
const SHORT_BYTES_MAX: usize = 256;

/// Two generations make a cheap form of "least recently used".
#[derive(Default)]
pub struct Scripts(Mutex<Generations>);

#[derive(Default)]
struct Generations {
    young: HashMap<[u8; 40], Arc<Known>>,
    old: HashMap<[u8; 40], Arc<Known>>,
    young_bytes: usize,
}

/// A script, and what its text shows.
pub struct Known {
    pub text: Box<[u8]>,
    /// It is proved to use only its declared keys (rule: confined-scripts-keep-to-their-keys).
    pub is_confined: bool,
    pub mentions_publishing: bool,
}

impl Known {
    pub fn is_long(&self) -> bool {
        self.text.len() > SHORT_BYTES_MAX
    }
}

impl Scripts {
    pub fn remember(&self, text: &[u8]) -> Arc<Known> {
        const WORD: &[u8] = b"publish";
        let Digest(name) = Digest::of(text);
        self.get(&name).unwrap_or_else(|| {
            let known = Arc::new(Known {
                text: text.into(),
                is_confined: is_confined(text),
                mentions_publishing: (text.windows(WORD.len()))
                    .any(|it| it.eq_ignore_ascii_case(WORD)),
            });
            lock(&self.0).insert(name, known.clone());
            known
        })
    }

    pub fn get(&self, name: &[u8]) -> Option<Arc<Known>> {
        let (Digest(name), mut generations) = (Digest::parse(name)?, lock(&self.0));
        if let Some(known) = generations.young.get(&name) {
            return Some(known.clone());
        }
        let known = generations.old.remove(&name)?;
        generations.insert(name, known.clone());
        Some(known)
    }

    /// The same `EVALSHA` or `EVALSHA_RO` with its script's text. None for any other command, or if that is not here.
    pub fn spell_out(&self, command: &Command) -> Option<Command> {
        let entry = command
            .entry()
            .filter(|it| it.script == Some(Script::Digest))?;
        let mut words = Vec::from_iter(command.each_word());
        let known = self.get(words[1])?;
        words[0] = if entry.writes { b"EVAL" } else { b"EVAL_RO" };
        words[1] = &known.text;
        Some(Command::from_words(&words))
    }

    /// Looks here, then at the node where `SCRIPT LOAD` leaves it, and then at the owner of `slot`.
    pub async fn find(
        &self,
        cluster: &Cluster,
        origin: Origin,
        name: &[u8],
        slot: Option<Slot>,
    ) -> Result<Option<Arc<Known>>, Error> {
        if let Some(known) = self.get(name) {
            return Ok(Some(known));
        }
        for slot in [home_of(name)].into_iter().chain(slot) {
            let show = Command::keyless("SCRIPT").arg("SHOW").arg(name);
            let request = Request::new(slot, Kind::Question, &show);
            let reply = Box::pin(request.run(cluster, origin)).await?;
            frames::string(&reply).map(|text| self.remember(text));
            if let Some(known) = self.get(name) {
                return Ok(Some(known));
            }
        }
        Ok(None)
    }

    /// The text of an `EVAL` is remembered before any node has compiled it.
    async fn forget_if_broken(
        &self,
        cluster: &Cluster,
        origin: Origin,
        name: &[u8],
    ) -> Result<(), Error> {
        if let Some((known, Digest(name))) = self.get(name).zip(Digest::parse(name)) {
            let load = Command::keyless("SCRIPT").arg("LOAD").arg(&known.text);
            if (any_node::question(cluster, origin, load).await?).starts_with(b"-ERR") {
                lock(&self.0).young.remove(&name);
            }
        }
        Ok(())
    }

    pub async fn script(
        &self,
        cluster: &Cluster,
        origin: Origin,
        args: Args<'_>,
    ) -> Result<Vec<u8>, Error> {
        let command = Command::from_words(args);
        let ask = async |slot| {
            Request::new(slot, Kind::Question, &command)
                .run(cluster, origin)
                .await
        };
        match (Keyword::new(args[1]).as_str(), &args[2..]) {
            ("load", [text]) => {
                let reply = unless_error(ask(home_of(&Digest::of(text).0)).await?)?;
                self.remember(text);
                Ok(reply)
            }
            ("exists", names @ [_, ..]) => {
                let mut found = Vec::new();
                for name in names {
                    self.forget_if_broken(cluster, origin, name).await?;
                    let exists = self.find(cluster, origin, name, None).await?.is_some();
                    found.push(replies::integer(exists.into()));
                }
                Ok(replies::array(&found))
            }
            ("show", [name]) => {
                self.forget_if_broken(cluster, origin, name).await?;
                match self.get(name) {
                    Some(it) => Ok(replies::build(false, |reply| reply.bulk(&it.text))),
                    None => ask(home_of(name)).await,
                }
            }
            ("flush", _) => {
                let reply = whole::tell_all(cluster, origin, args).await?;
                *lock(&self.0) = Generations::default();
                Ok(reply)
            }
            ("kill", []) => {
                let answers = whole::ask_all(cluster, origin, args, SILENCE_MAX).await;
                let best = (answers.into_iter()).min_by_key(|it| it.starts_with(b"-"));
                best.ok_or_else(|| Error::NoEffect("no node has answered".into()))
            }
            _ => any_node::question(cluster, origin, command.clone()).await,
        }
    }
}

impl Generations {
    fn insert(&mut self, name: [u8; 40], known: Arc<Known>) {
        if self.young_bytes > GENERATION_BYTES_MAX {
            (self.old, self.young_bytes) = (std::mem::take(&mut self.young), 0);
        }
        self.young_bytes += known.text.len() + OVERHEAD_BYTES;
        self.young.insert(name, known);
    }
}

fn home_of(name: &[u8]) -> Slot {
    Slot::of(&name.to_ascii_lowercase())
}
