//! Timing requests while something is done to the cluster.

use crate::harness::{Crew, Keys, Latencies, Pace, Percentiles, Waiting, block_on, ms};
use anyhow::{Result, ensure};
use fastrand::Rng;
use scatterback_client::{Client, Options};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

#[derive(serde::Serialize)]
pub struct Waits {
    #[serde(rename = "waits")]
    pub answered: Percentiles,
    /// The longest that a request was sent after it was due. This much may be the machine's doing.
    pub sender_late_ms: f64,
}

/// Half of the requests are exactly-once writes, and one in twenty reads a key that is not there.
pub fn during<T>(
    crew: &Crew,
    keys: &Keys,
    rate: u32,
    work: impl FnOnce() -> Result<T>,
) -> Result<(T, Waits)> {
    let over = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let sender = scope.spawn(|| block_on(send(crew, keys, rate, &over)));
        let result = work();
        over.store(true, Relaxed);
        let waits = sender.join().expect("a thread panicked")?;
        Ok((result?, waits))
    })
}

async fn send(crew: &Crew, keys: &Keys, rate: u32, over: &AtomicBool) -> Result<Waits> {
    let client = &Client::connect(
        &crew.seeds,
        Options {
            exactly_once: true,
            ..crew.options.clone()
        },
    )
    .await?;
    let (mut waits, mut late) = (Latencies::default(), Duration::ZERO);
    let begin = |due: Instant, rng: &mut Rng| {
        late = late.max(due.elapsed());
        let (id, kind) = (rng.u32(..keys.count()), rng.u32(..20));
        async move {
            match kind {
                0 => keys.read_absent(client, id).await?,
                _ => ensure!(
                    keys.request(client, id, kind >= 10).await?,
                    "{} got no answer",
                    keys.name(id)
                ),
            }
            Ok(due.elapsed())
        }
    };
    let pace = Pace {
        per_second: rate.into(),
        waiting: Waiting::Sleep,
        rng: Rng::new(),
    };
    pace.run(|_| !over.load(Relaxed), begin, |wait| waits.record(wait))
        .await?;
    Ok(Waits {
        answered: waits.percentiles(),
        sender_late_ms: ms(late),
    })
}
