//! How the parts of a snapshot that run at the same time come to share one cut (rule: snapshots-cut-no-trade).
//!
//! They leave notes with the owner of slot 0, so they need no common folder and no right to write. No part begins one
//! of the cut's two rounds until all have finished what comes before it. Then each works out the cut from all shares.

use super::slot_reader::{capture, lacks_trades};
use anyhow::bail;
use scatterback_client::{Client, Reply};
use scatterback_protocol::message::{decode, encode};
use scatterback_protocol::trail::Share;
use scatterback_protocol::{Slot, SlotRange};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// How long after its start a part waits for the slots that no part has spoken for.
const LATECOMERS: Duration = Duration::from_secs(5);
/// Notes are lost with their node. A part that does not leave another within this time has ended.
const ABSENCE_MAX: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq, PartialOrd, Serialize, Deserialize)]
pub enum Stage {
    Copying,
    Copied,
    /// It forgets no more trades, so the others may begin their first rounds.
    Ready,
    HasFirstRound,
    HasSecondRound,
    HasAllShares,
}

#[derive(Clone, Serialize, Deserialize)]
struct Note {
    part: u64,
    slots: usize,
    /// It rises whenever a part takes back a stage on which others may have relied.
    attempt: u64,
    /// A hash of the attempt and its parts.
    cut: String,
    stage: Stage,
}

pub struct Meeting {
    own: Note,
    others: BTreeMap<u64, (Note, Instant)>,
    began: Instant,
    /// Slot 0 is unavailable, which must not prevent a snapshot of other slots.
    is_alone: bool,
}

impl Meeting {
    pub fn new(slots: SlotRange) -> anyhow::Result<Meeting> {
        let own = Note {
            part: getrandom::u64()?,
            slots: slots.count(),
            attempt: 0,
            cut: String::new(),
            stage: Stage::Copying,
        };
        let (others, began) = (BTreeMap::new(), Instant::now());
        Ok(Meeting {
            own,
            others,
            began,
            is_alone: false,
        })
    }

    pub fn stage(&self) -> Stage {
        self.own.stage
    }

    pub fn enter(&mut self, stage: Stage) {
        self.own.attempt += u64::from(self.own.stage >= Stage::Ready && stage < self.own.stage);
        self.own.stage = stage;
    }

    /// Exchanges notes, which may set this part back. Returns whether all parts have come as far as it has.
    pub async fn confer(&mut self, client: &Client) -> anyhow::Result<bool> {
        self.exchange_notes(client).await?;
        let newest = self.others().map(|it| it.attempt).max().unwrap_or(0);
        if newest > self.own.attempt || self.own.cut != self.name_cut() {
            self.enter(Stage::Copying);
            self.own.attempt = self.own.attempt.max(newest);
            self.own.cut = self.name_cut();
        }
        let slots = self.own.slots + self.others().map(|it| it.slots).sum::<usize>();
        let are_all_here = slots >= SlotRange::ALL.count() || self.began.elapsed() > LATECOMERS;
        let is_abreast = |it: &Note| it.cut == self.own.cut && it.stage >= self.own.stage;
        Ok(are_all_here && self.others().all(is_abreast))
    }

    /// Returns the cut's name and the shares of all parts, if they are all there.
    pub async fn exchange_shares(
        &mut self,
        client: &Client,
        own: &Share,
    ) -> anyhow::Result<Option<(String, Vec<Share>)>> {
        let cut = self.own.cut.clone();
        let shares = self.post(client, &cut, &encode(own)).await?;
        if shares.len() <= self.others().count() {
            return Ok(None);
        }
        self.enter(Stage::HasAllShares);
        loop {
            self.exchange_notes(client).await?;
            if (self.others()).all(|it| it.cut != cut || it.stage == Stage::HasAllShares) {
                break;
            }
            tokio::time::sleep(super::gather::PAUSE_BETWEEN_ROUNDS).await;
            // The node may have died with it.
            self.post(client, &cut, &encode(own)).await?;
        }
        let shares = shares.iter().map(|it| decode(it));
        Ok(Some((cut, shares.collect::<Result<_, _>>()?)))
    }

    /// Not those that have ended with another cut.
    fn others(&self) -> impl Iterator<Item = &Note> {
        let notes = self.others.values().map(|it| &it.0);
        notes.filter(|it| it.stage < Stage::HasAllShares || it.cut == self.own.cut)
    }

    fn name_cut(&self) -> String {
        let parts = self.others().fold(self.own.part, |all, it| all ^ it.part);
        hex::encode(&Sha256::digest(format!("{} {parts}", self.own.attempt))[..8])
    }

    async fn exchange_notes(&mut self, client: &Client) -> anyhow::Result<()> {
        let own = serde_json::to_vec(&self.own)?;
        for note in self.post(client, "stages", &own).await? {
            let note: Note = serde_json::from_slice(&note)?;
            self.others.insert(note.part, (note, Instant::now()));
        }
        (self.others).retain(|&part, it| part != self.own.part && it.1.elapsed() < ABSENCE_MAX);
        Ok(())
    }

    /// Returns all notes on that topic.
    async fn post(
        &mut self,
        client: &Client,
        topic: &str,
        note: &[u8],
    ) -> anyhow::Result<Vec<Vec<u8>>> {
        let part = self.own.part.to_string();
        let words = [b"NOTE", topic.as_bytes(), part.as_bytes(), note];
        if !self.is_alone {
            match capture(client, Slot::at(0), &words).await {
                Ok(Reply::Array(all)) => {
                    return Ok(all.into_iter().filter_map(Reply::into_bytes).collect());
                }
                Ok(_) => bail!("the reply to CAPTURE has an unknown form"),
                Err(error) if lacks_trades(&error) => return Err(error),
                Err(error) => tracing::warn!(
                    "this part cannot meet others at slot 0, and goes on alone: {error}"
                ),
            }
        }
        self.is_alone = true;
        Ok(vec![note.into()])
    }
}
