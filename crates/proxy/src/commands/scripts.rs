//! The texts of scripts. Each node has a cache of its own, which a slot's new owner would lack. So
//! the proxy keeps the texts, and sends `EVAL` where its client says `EVALSHA`.
//!
//! `SCRIPT LOAD` also leaves the text with one node, chosen by the script's name, where other
//! proxies can find it.

use super::whole;
use crate::any_node;
use crate::cluster::Cluster;
use crate::replies::{self, unless_error};
use crate::request::{Kind, Origin, Request};
use foldhash::HashMap;
use scatterback_client::routing::SILENCE_MAX;
use scatterback_client::{Command, Error};
use scatterback_resp::frames;
use scatterback_resp::slot::Slot;
use scatterback_resp::words::{Args, Keyword};
use std::cell::RefCell;
use std::rc::Rc;

/// For the scripts that were used lately, and as much again for those before them.
const GENERATION_BYTES_MAX: usize = 16 << 20;
const OVERHEAD_BYTES: usize = 128;

/// Two generations make a cheap form of "least recently used".
#[derive(Default)]
pub struct Scripts(RefCell<Generations>);

#[derive(Default)]
struct Generations {
    young: HashMap<Vec<u8>, Rc<[u8]>>,
    old: HashMap<Vec<u8>, Rc<[u8]>>,
    young_bytes: usize,
}

impl Scripts {
    pub fn remember(&self, text: &[u8]) {
        let name = name_of(text);
        if self.get(&name).is_none() {
            self.0.borrow_mut().insert(name, text.into());
        }
    }

    pub fn get(&self, name: &[u8]) -> Option<Rc<[u8]>> {
        let (mut generations, name) = (self.0.borrow_mut(), name.to_ascii_lowercase());
        if let Some(text) = generations.young.get(&name) {
            return Some(text.clone());
        }
        let text = generations.old.remove(&name)?;
        generations.insert(name, text.clone());
        Some(text)
    }

    /// Looks here, then at the node where `SCRIPT LOAD` leaves it, and then at the owner of `slot`.
    pub async fn find(
        &self,
        cluster: &Cluster,
        origin: Origin,
        name: &[u8],
        slot: Option<Slot>,
    ) -> Result<Option<Rc<[u8]>>, Error> {
        for slot in [home_of(name)].into_iter().chain(slot) {
            if self.get(name).is_none() {
                let show = Command::keyless("SCRIPT").arg("SHOW").arg(name);
                let reply = Request::new(slot, Kind::Question, &show)
                    .run(cluster, origin)
                    .await?;
                frames::string(&reply).inspect(|text| self.remember(text));
            }
        }
        Ok(self.get(name))
    }

    /// The text of an `EVAL` is remembered before any node has compiled it.
    async fn forget_if_broken(
        &self,
        cluster: &Cluster,
        origin: Origin,
        name: &[u8],
    ) -> Result<(), Error> {
        if let Some(text) = self.get(name) {
            let load = Command::keyless("SCRIPT").arg("LOAD").arg(&text);
            if (any_node::question(cluster, origin, load).await?).starts_with(b"-ERR") {
                self.0.borrow_mut().young.remove(&name.to_ascii_lowercase());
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
                let reply = unless_error(ask(home_of(&name_of(text))).await?)?;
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
                    Some(text) => Ok(replies::build(false, |reply| reply.bulk(text))),
                    None => ask(home_of(name)).await,
                }
            }
            ("flush", _) => {
                let reply = whole::tell_all(cluster, origin, args).await?;
                self.0.take();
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
    fn insert(&mut self, name: Vec<u8>, text: Rc<[u8]>) {
        if self.young_bytes > GENERATION_BYTES_MAX {
            (self.old, self.young_bytes) = (std::mem::take(&mut self.young), 0);
        }
        self.young_bytes += text.len() + OVERHEAD_BYTES;
        self.young.insert(name, text);
    }
}

fn name_of(text: &[u8]) -> Vec<u8> {
    sha1_smol::Sha1::from(text)
        .digest()
        .to_string()
        .into_bytes()
}

fn home_of(name: &[u8]) -> Slot {
    Slot::of(&name.to_ascii_lowercase())
}
