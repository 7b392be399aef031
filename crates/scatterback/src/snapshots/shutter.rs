//! Finds an instant at which it knows how far every log was saved (rule: snapshots-share-an-instant).
//!
//! It asks all masters twice. If none has saved anything between its two answers, they were all true when the last
//! first answer had come. To make that likely, each master holds back its saves from one question to the next.

use super::slot_reader::capture;
use anyhow::Context;
use futures_util::future::join_all;
use scatterback_client::{Client, Command, Reply};
use scatterback_commands::snapshots::{HOLD_MAX, REST_FACTOR};
use scatterback_log::Instant;
use scatterback_protocol::SlotRange;
use scatterback_protocol::message::{decode, encode};
use scatterback_protocol::trail::Still;
use sha2::{Digest, Sha256};
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;
use tokio::time::{sleep, timeout};

/// Writes wait so long only if this program or some master stalls during a hold. It doubles when that happens.
const FIRST_HOLD: Duration = Duration::from_millis(25);
const ANSWER_MAX: Duration = Duration::from_secs(2);

pub struct Shutter<'c> {
    client: &'c Client,
    hold: Duration,
}

/// Two instants have the same name only if no key has changed between them.
pub fn name_of(instant: &Instant) -> String {
    let states = instant
        .stills()
        .iter()
        .map(|it| (it.log, it.changed, &it.served));
    hex::encode(&Sha256::digest(encode(&Vec::from_iter(states)))[..8])
}

impl Shutter<'_> {
    pub fn new(client: &Client) -> Shutter<'_> {
        let hold = FIRST_HOLD;
        Shutter { client, hold }
    }

    /// One attempt at an instant that has these slots, and all others whose masters answer.
    pub async fn try_for(&mut self, slots: SlotRange) -> anyhow::Result<Option<Instant>> {
        let owners = BTreeSet::from_iter(SlotRange::ALL.iter().map(|it| self.client.owner(it)));
        // No write is to wait for a master that is away, or for a connection to be made.
        let looks = self.ask(owners.iter(), Duration::ZERO).await;
        let seen = Instant::new(looks.values().cloned().collect());
        if let Some(slot) = slots.iter().find(|&it| seen.place_of(it).is_none()) {
            // This waits for its owner, and fails if the slot stays unavailable.
            let found = capture(self.client, slot, &["FOLLOW", "0", "0", "0", "0"]).await;
            return found
                .map(|_| None)
                .context(super::gather::cannot_read(slot));
        }
        let began = std::time::Instant::now();
        let firsts = self.ask(looks.keys(), self.hold).await;
        let seconds = self.ask(looks.keys(), Duration::ZERO).await;
        let lasting = firsts.into_iter().filter_map(|(node, first)| {
            first.has_lasted_until(seconds.get(&node)?).then_some(first)
        });
        let lasting = Vec::from_iter(lasting);
        if lasting.len() < looks.len() {
            sleep(began.elapsed().min(self.hold) * (REST_FACTOR + 1)).await;
            self.hold = HOLD_MAX.min(self.hold * 2);
            return Ok(None);
        }
        let instant = Instant::new(lasting);
        let has_all = slots.iter().all(|it| instant.place_of(it).is_some());
        Ok(has_all.then_some(instant))
    }

    /// The answers that come in time.
    async fn ask(
        &self,
        nodes: impl Iterator<Item = &SocketAddr>,
        hold: Duration,
    ) -> BTreeMap<SocketAddr, Still> {
        let question = Command::keyless("CAPTURE").arg("").arg("STILL");
        let question = question.number(hold.as_millis() as i64);
        let ask =
            async |&node| match timeout(ANSWER_MAX, self.client.call_node(node, question.clone()))
                .await
            {
                Ok(Ok(Reply::Bytes(still))) => Some((node, decode(&still).ok()?)),
                _ => None,
            };
        join_all(nodes.map(ask))
            .await
            .into_iter()
            .flatten()
            .collect()
    }
}
