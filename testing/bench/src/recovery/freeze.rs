//! The data of a master that is to fail, and the timing of its freeze. Any server of the Redis
//! Cluster protocol will do.

use super::probe::{Answered, Probes, warm_client};
use crate::harness::{Crew, Keys, Sizes, block_on};
use anyhow::{Result, ensure};
use scatterback_client::Command;
use std::net::SocketAddr;
use std::time::{Duration, Instant, SystemTime};

/// A signal takes a moment to arrive, and an answer from the dying master would stop the clock.
const SIGNAL_DELAY: Duration = Duration::from_millis(10);
const RESTORING_TIMEOUT: Duration = Duration::from_secs(300);
const RESTORING_POLL: Duration = Duration::from_millis(10);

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
    pub answered: Answered,
    pub probes: Probes<'a>,
}

impl Data {
    pub fn load(crew: &Crew, victims: &[SocketAddr], bytes: u64, sizes: Sizes) -> Result<Data> {
        let (slots, other_slots) = crew.split_slots_of(victims)?;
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

    pub fn check_owner(&self, crew: &Crew, victims: &[SocketAddr]) -> Result<()> {
        ensure!(
            crew.split_slots_of(victims)?.0 == self.doomed.slots(),
            "the master has lost its slots before any fault"
        );
        Ok(())
    }
}

impl<'a> Freeze<'a> {
    /// Calls `strike`, and times the probes from then.
    pub fn time(
        crew: &Crew,
        data: &'a Data,
        strike: impl FnOnce() -> Result<()>,
    ) -> Result<Freeze<'a>> {
        let probes = Probes::new(data);
        let (warming, warm) = std::sync::mpsc::channel::<()>();
        let (go, fault) = std::sync::mpsc::channel();
        // The probes have a thread of their own, since `strike` may wait for the process's end.
        let probe = async {
            let (warming, fault) = (warming, fault);
            let client = warm_client(crew, data).await;
            drop(warming);
            let at = fault.recv()?;
            tokio::time::sleep(SIGNAL_DELAY).await;
            probes.time(&client?, at).await
        };
        let (at, wall, answered) = std::thread::scope(|scope| {
            let answered = scope.spawn(|| block_on(probe));
            let _dropped = warm.recv();
            let (at, wall) = (Instant::now(), SystemTime::now());
            go.send(at)?;
            strike()?;
            anyhow::Ok((at, wall, answered.join().expect("a thread panicked")?))
        })?;
        Ok(Freeze {
            at,
            wall,
            answered,
            probes,
        })
    }

    /// Waits until no survivor's `INFO` shows slots that are being restored. A server that answers
    /// only from memory has no such line, and so is done when the probes are.
    pub fn time_all_in_memory(&self, crew: &Crew, victim: SocketAddr) -> Result<Duration> {
        block_on(async {
            let client = crew.connect().await?;
            let mut last_restoring = self.answered.burst;
            for &node in crew.seeds.iter().filter(|&&node| node != victim) {
                loop {
                    let info = client.call_node(node, Command::keyless("INFO")).await?;
                    let info = String::from_utf8(info.into_bytes().unwrap_or_default())?;
                    let mut lines = info.lines();
                    let restoring = lines.find_map(|it| it.strip_prefix("slots_restoring:"));
                    if restoring.is_none_or(|count| count == "0") {
                        break;
                    }
                    tokio::time::sleep(RESTORING_POLL).await;
                    last_restoring = self.at.elapsed();
                    ensure!(
                        last_restoring < RESTORING_TIMEOUT,
                        "{node} does not finish its replay"
                    );
                }
            }
            Ok(last_restoring)
        })
    }
}
