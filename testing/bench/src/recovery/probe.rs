//! Finds out when the dead master's keys answer again.
//!
//! Reading all of them would take longer than the recovery. So the clock stops on probes that no
//! cache or recent write can answer: the key that was loaded first in a slot, which is cold, and a
//! key that never existed. The slot must also save a write.
//! - The *sample* does that in a few dozen slots, spread evenly, all at once. It is light enough to
//!   show when any key answers.
//! - The *burst* follows. It does the same in every other slot, and reads a thousand keys from all
//!   along the log.

use super::Data;
use crate::harness::{Crew, Keys};
use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use scatterback_client::Client;
use scatterback_protocol::slot::SLOT_COUNT;
use std::time::{Duration, Instant};

/// The limit keeps retries from loading a server that refuses requests during its recovery.
const UNDER_WAY: usize = 1024;
const SLOTS_SAMPLED: u32 = 32;
const KEYS_ALONG_LOG: u32 = 1000;

pub struct Probes<'a> {
    keys: &'a Keys,
    sample: Vec<Probe>,
    burst: Vec<Probe>,
}

/// When the last probe of each kind was answered.
#[derive(Clone, Copy)]
pub struct Answered {
    pub sample: Duration,
    pub burst: Duration,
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
        .try_for_each_concurrent(UNDER_WAY, touch)
        .await?;
    Ok(client)
}

impl<'a> Probes<'a> {
    pub fn new(data: &'a Data) -> Probes<'a> {
        let count = data.doomed.count();
        let first_loaded = count.saturating_sub(data.doomed_slots)..count;
        let stride = data.doomed_slots.div_ceil(SLOTS_SAMPLED);
        let (sample, burst): (Vec<_>, Vec<_>) = first_loaded.partition(|id| id % stride == 0);
        let in_slot = |id| [Probe::AbsentBeside(id), Probe::ReadThenWrite(id)];
        let along_log = (0..count)
            .step_by(count.div_ceil(KEYS_ALONG_LOG) as usize)
            .map(Probe::Read);
        Probes {
            keys: &data.doomed,
            sample: sample.into_iter().flat_map(in_slot).collect(),
            burst: along_log
                .chain(burst.into_iter().flat_map(in_slot))
                .collect(),
        }
    }

    /// How many keys the sample reads, and how many the burst does.
    pub fn counts(&self) -> [usize; 2] {
        [self.sample.len(), self.burst.len()]
    }

    /// The times count from `since`.
    pub async fn time(&self, client: &Client, since: Instant) -> Result<Answered> {
        Ok(Answered {
            sample: self.send(client, &self.sample).await? - since,
            burst: self.send(client, &self.burst).await? - since,
        })
    }

    /// Returns when the last was answered.
    async fn send(&self, client: &Client, probes: &[Probe]) -> Result<Instant> {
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
            .try_for_each_concurrent(UNDER_WAY, send)
            .await?;
        Ok(Instant::now())
    }
}
