//! The data of a master that is to fail, and the timing of its freeze. Any server of the Redis
//! Cluster protocol will do.

use super::players::Players;
use super::probe::{Probes, Recent, warm_client};
use crate::harness::{Crew, Keys, Sizes, block_on};
use anyhow::{Result, ensure};
use std::net::SocketAddr;
use std::sync::OnceLock;
use std::time::{Duration, Instant, SystemTime};

/// A signal takes a moment to arrive, and an answer from the dying master would stop the clock.
const SIGNAL_DELAY: Duration = Duration::from_millis(10);

/// The keys of the master that dies, and those of all the others.
pub struct Data {
    pub doomed: Keys,
    pub doomed_slots: u32,
    pub others: Keys,
}

/// As clients saw it.
pub struct Freeze<'a> {
    pub at: Instant,
    pub wall: SystemTime,
    pub recent: Recent,
    pub all_back: Duration,
    pub probes: Probes<'a>,
}

impl Data {
    pub fn load(crew: &Crew, victim: SocketAddr, bytes: u64, sizes: Sizes) -> Result<Data> {
        let (slots, other_slots) = crew.split_slots(victim)?;
        let doomed_slots = slots.len() as u32;
        let doomed = Keys::weighing("match", bytes, sizes, slots);
        let others = Keys::new("other", doomed.count().min(200_000), sizes, other_slots);
        crew.load(&others)?;
        crew.load(&doomed)?;
        Ok(Data {
            doomed,
            doomed_slots,
            others,
        })
    }

    pub fn check_owner(&self, crew: &Crew, victim: SocketAddr) -> Result<()> {
        ensure!(
            crew.split_slots(victim)?.0 == self.doomed.slots(),
            "the master has lost its slots before any fault"
        );
        Ok(())
    }
}

impl<'a> Freeze<'a> {
    /// Calls `strike` when the players have played for `window`. What they wrote in it counts as
    /// recent.
    pub fn time(
        crew: &Crew,
        data: &'a Data,
        players: &Players,
        window: Duration,
        strike: impl FnOnce() -> Result<()>,
    ) -> Result<Freeze<'a>> {
        let (warming, warm) = std::sync::mpsc::channel::<()>();
        let go = OnceLock::new();
        // Each kind of probe has a thread and a client of its own, so that neither waits for the
        // other.
        let await_fault = async |warming| {
            let client = warm_client(crew, data).await;
            drop(warming);
            let (at, probes): &(Instant, Probes) = go.wait();
            tokio::time::sleep(SIGNAL_DELAY).await;
            anyhow::Ok((client?, *at, probes))
        };
        let recent = async |warming| {
            let (client, at, probes) = await_fault(warming).await?;
            probes
                .time_recent(&client, at, &players.written_since(at - window))
                .await
        };
        let cold = async |warming| {
            let (client, at, probes) = await_fault(warming).await?;
            Ok(probes.time_cold(&client).await? - at)
        };
        let (wall, recent, cold_back) = std::thread::scope(|scope| {
            let also_warming = warming.clone();
            let recent = scope.spawn(|| block_on(recent(warming)));
            let cold = scope.spawn(|| block_on(cold(also_warming)));
            let _all_dropped = warm.recv();
            std::thread::sleep(players.began + window - Instant::now());
            let probes = Probes::new(data, &players.written_since(Instant::now() - window));
            let (at, wall) = (Instant::now(), SystemTime::now());
            go.get_or_init(|| (at, probes));
            strike()?;
            anyhow::Ok((
                wall,
                recent.join().expect("a thread panicked")?,
                cold.join().expect("a thread panicked")?,
            ))
        })?;
        let (at, probes) = go.into_inner().expect("it was set before the strike");
        Ok(Freeze {
            at,
            wall,
            all_back: cold_back.max(recent.back),
            recent,
            probes,
        })
    }
}
