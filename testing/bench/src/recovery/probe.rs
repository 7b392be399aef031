//! Finds out when the dead master's keys are back.
//!
//! Reading all of them would take longer than the recovery. So the clock stops on a few thousand
//! probes, chosen to be the last to return:
//! - For *recently written*: in each slot, the key whose last write is the oldest of them. Every
//!   other recently written key is read straight afterwards, and if one is refused, the clock runs
//!   on until it is answered.
//! - For *every key*: in each slot, the first key that was loaded and a key that never existed,
//!   which cannot be denied until the whole slot is back; and a sample from all along the log.
//!
//! Each slot must also save a write. Retries must not load the servers, so the recent probes go
//! out, all at once, only when the newest key has answered, and the others go a few at a time.

use super::Data;
use crate::harness::{Crew, Failure, Keys};
use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use scatterback_client::{Client, Error};
use scatterback_protocol::slot::SLOT_COUNT;
use std::cell::Cell;
use std::collections::HashSet;
use std::time::{Duration, Instant};

const COLD_UNDER_WAY: usize = 256;
const RECENT_UNDER_WAY: usize = 4096;
const SAMPLE: u32 = 1000;

pub struct Probes<'a> {
    keys: &'a Keys,
    recent: Vec<Probe>,
    cold: Vec<Probe>,
}

/// How the recently written keys fared. Times are from the fault.
pub struct Recent {
    pub keys: usize,
    pub back: Duration,
    /// When the last of them all had been read.
    pub all_read: Duration,
}

#[derive(Clone, Copy)]
enum Probe {
    Read(u32),
    ReadThenWrite(u32),
    AbsentBeside(u32),
}

/// A client whose connections to the other masters are open already, as a running service's would
/// be.
pub async fn warm_client(crew: &Crew, data: &Data) -> Result<Client> {
    let client = crew.connect().await?;
    let touch = async |id| {
        data.others
            .request(&client, id, id % 8 == 0)
            .await
            .map(drop)
    };
    let in_every_fourth_slot = (0..data.others.count().min(SLOT_COUNT as u32)).step_by(4);
    stream::iter(in_every_fourth_slot)
        .map(Ok)
        .try_for_each_concurrent(COLD_UNDER_WAY, touch)
        .await?;
    Ok(client)
}

impl<'a> Probes<'a> {
    /// `recent` has the recently written keys, oldest first.
    pub fn new(data: &'a Data, recent: &[u32]) -> Probes<'a> {
        let (count, mut slots_seen) = (data.doomed.count(), HashSet::new());
        let recent = recent
            .iter()
            .filter(|&id| slots_seen.insert(id % data.doomed_slots));
        let first_loaded = count.saturating_sub(data.doomed_slots)..count;
        let cold = first_loaded.flat_map(|id| [Probe::AbsentBeside(id), Probe::Read(id)]);
        let sample = (0..count)
            .step_by(count.div_ceil(SAMPLE) as usize)
            .map(Probe::Read);
        Probes {
            keys: &data.doomed,
            recent: recent.map(|&id| Probe::ReadThenWrite(id)).collect(),
            cold: sample.chain(cold).collect(),
        }
    }

    /// `recent` lists all the recently written keys, up to the fault.
    pub async fn time_recent(
        &self,
        client: &Client,
        fault: Instant,
        recent: &[u32],
    ) -> Result<Recent> {
        if let Some(&newest) = recent.last() {
            self.keys.read(client, newest).await?;
        }
        let probed = self.send(client, &self.recent, RECENT_UNDER_WAY).await?;
        let last_refused = self.read_all(client, recent).await?;
        Ok(Recent {
            keys: recent.len(),
            back: last_refused.unwrap_or(probed) - fault,
            all_read: fault.elapsed(),
        })
    }

    /// Returns when the last was answered.
    pub async fn time_cold(&self, client: &Client) -> Result<Instant> {
        self.send(client, &self.cold, COLD_UNDER_WAY).await
    }

    pub async fn cost(&self, client: &Client) -> Result<[Duration; 2]> {
        let began = Instant::now();
        let recent = self.send(client, &self.recent, RECENT_UNDER_WAY).await?;
        Ok([recent - began, self.time_cold(client).await? - recent])
    }

    /// Returns when the last was answered.
    async fn send(&self, client: &Client, probes: &[Probe], under_way: usize) -> Result<Instant> {
        let send = async |probe: &Probe| match *probe {
            Probe::Read(id) => self.keys.read(client, id).await,
            Probe::AbsentBeside(id) => self.keys.read_absent(client, id).await,
            Probe::ReadThenWrite(id) => {
                self.keys.read(client, id).await?;
                Ok(self.keys.write(client, id).await?)
            }
        };
        stream::iter(probes)
            .map(Ok)
            .try_for_each_concurrent(under_way, send)
            .await?;
        Ok(Instant::now())
    }

    /// Returns when the last key that was refused at first was answered.
    async fn read_all(&self, client: &Client, ids: &[u32]) -> Result<Option<Instant>> {
        let last_refused = Cell::new(None);
        let read = async |id: &u32| match self.keys.try_read(client, *id).await {
            Err(Failure::Unanswered(Error::NoEffect(_))) => self
                .keys
                .read(client, *id)
                .await
                .inspect(|()| last_refused.set(Some(Instant::now()))),
            result => result,
        };
        stream::iter(ids)
            .map(Ok)
            .try_for_each_concurrent(RECENT_UNDER_WAY, read)
            .await?;
        Ok(last_refused.get())
    }
}
