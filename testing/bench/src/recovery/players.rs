//! The traffic that runs through the crash: skewed, open-loop, and checked.

use super::Data;
use crate::harness::{Crew, Pace, Waiting, Zipf};
use anyhow::Result;
use fastrand::Rng;
use scatterback_client::Client;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

const DOOMED_SHARE: f64 = 0.25;
const WRITE_SHARE: f64 = 0.2;

/// One server's writes a second, at the size that Scatterback is designed for.
const OVERWRITES_PER_SECOND: f64 = 3750.0;

pub struct Players<'a> {
    data: &'a Data,
    per_second: f64,
    overwrite: bool,
    doomed_ranks: Zipf,
    other_ranks: Zipf,
    over: AtomicBool,
}

pub struct Request {
    /// Whether it was for one of the dead master's keys.
    pub doomed: bool,
    pub due: Instant,
    pub began: Instant,
    pub ended: Instant,
    pub answered: bool,
}

impl<'a> Players<'a> {
    pub fn new(data: &'a Data, per_second: u32, overwrite: bool) -> Players<'a> {
        Players {
            doomed_ranks: Zipf::new(data.doomed.count(), 0.99),
            other_ranks: Zipf::new(data.others.count(), 0.99),
            data,
            per_second: per_second.into(),
            overwrite,
            over: AtomicBool::new(false),
        }
    }

    /// Sends traffic for as long as `events` takes. Returns its result and the requests of the
    /// skewed traffic.
    pub fn during<T>(
        &self,
        crew: &Crew,
        events: impl FnOnce() -> Result<T>,
    ) -> Result<(T, Vec<Request>)> {
        std::thread::scope(|scope| {
            let traffic =
                scope.spawn(|| {
                    crew.run(async |_, client| {
                        let share = 1.0 / crew.threads as f64;
                        Ok(tokio::try_join!(
                            self.play(&client, share),
                            self.overwrite(&client, share)
                        )?
                        .0)
                    })
                });
            let result = events();
            self.over.store(true, Relaxed);
            let requests = traffic.join().expect("a thread panicked")?;
            Ok((result?, requests.into_iter().flatten().collect()))
        })
    }

    async fn play(&self, client: &Client, share: f64) -> Result<Vec<Request>> {
        let begin = |due, rng: &mut Rng| {
            let doomed = rng.f64() < DOOMED_SHARE;
            let id = if doomed {
                &self.doomed_ranks
            } else {
                &self.other_ranks
            }
            .draw(rng);
            self.request(client, due, doomed, id, rng.f64() < WRITE_SHARE)
        };
        let mut requests = Vec::new();
        pace(self.per_second * share)
            .run(
                |_| !self.over.load(Relaxed),
                begin,
                |request| requests.push(request),
            )
            .await?;
        Ok(requests)
    }

    /// Even writes leave garbage in every segment, which is the cleaner's hardest case.
    async fn overwrite(&self, client: &Client, share: f64) -> Result<()> {
        let begin = |due, rng: &mut Rng| {
            self.request(client, due, true, rng.u32(..self.data.doomed.count()), true)
        };
        pace(OVERWRITES_PER_SECOND * share)
            .run(|_| self.overwrite && !self.over.load(Relaxed), begin, drop)
            .await
    }

    async fn request(
        &self,
        client: &Client,
        due: Instant,
        doomed: bool,
        id: u32,
        writes: bool,
    ) -> Result<Request> {
        let keys = if doomed {
            &self.data.doomed
        } else {
            &self.data.others
        };
        let began = Instant::now();
        let answered = keys.request(client, id, writes).await?;
        Ok(Request {
            doomed,
            due,
            began,
            ended: Instant::now(),
            answered,
        })
    }
}

fn pace(per_second: f64) -> Pace {
    Pace {
        per_second,
        waiting: Waiting::Sleep,
        rng: Rng::new(),
    }
}
