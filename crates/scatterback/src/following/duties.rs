//! What a process that follows does on request.

use super::compare::compare;
use super::fence::{self, Fences};
use super::masters::Masters;
use super::replica::TICK;
use super::requests::{Answer, BEAT, Counts, QUICK_LOOK, Request, Task};
use super::stopping::{Servers, Stopping};
use crate::copying::deadlines::{Held, Retiming, retime_all};
use anyhow::{Context, ensure};
use futures_util::future::try_join_all;
use scatterback_protocol::SlotRange;
use scatterback_switchover::{Edit, Machine, Outcome, Stage, Step};
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// A switch begins once the copy can catch up so quickly.
const CATCHING_UP_MAX: Duration = Duration::from_millis(500);
const LAG_PATIENCE: Duration = Duration::from_secs(30);
const BETWEEN_LIFTS: Duration = Duration::from_secs(1);

pub struct Duties<'m, 'f> {
    masters: &'m Masters<'f>,
    machine: &'m mut Machine,
    fences: &'m mut Fences,
    /// The author whose switch has been prepared, and what that will stop.
    prepared_for: Option<u64>,
    servers: Option<Servers>,
    /// Once deadlines have been released: the horizon.
    until_ms: Option<u64>,
    /// What the last round has left, once there has been one.
    held: Option<Held>,
}

/// Why a process stops following. The request has yet to be answered.
pub enum End {
    /// It has done what this asks, once no more changes are on their way.
    Stopped { request: Request, until_ms: u64 },
    /// A switch has failed halfway.
    GivenUp(Option<Request>, String),
}

impl<'m, 'f> Duties<'m, 'f> {
    /// A request that has been `answered` is left alone, so that it keeps the reason for its failure.
    pub async fn serve(
        masters: &'m Masters<'f>,
        machine: &'m mut Machine,
        fences: &'m mut Fences,
        mut answered: Option<Request>,
    ) -> anyhow::Result<End> {
        let (target, claim) = (masters.writer.store(), masters.writer.claim());
        let mut duties = Duties {
            masters,
            machine,
            fences,
            prepared_for: None,
            servers: None,
            until_ms: None,
            held: None,
        };
        let mut lift_at = Instant::now();
        let read = async || {
            let request = Request::read(target).await?;
            anyhow::Ok(request.filter(|it| it.slots.overlaps(claim.slots)))
        };
        loop {
            let request = read().await?;
            if request.map(|it| it.author) != duties.prepared_for {
                duties.prepared_for = None;
                if duties.until_ms.is_some() {
                    return Ok(End::GivenUp(None, "its command has ended".into()));
                }
            }
            let Some(request) = request.filter(|&it| Some(it) != answered) else {
                if duties.prepared_for.is_none() && Instant::now() >= lift_at {
                    // A dead server must not keep a request waiting.
                    let asked = async {
                        while read().await?.is_none_or(|it| Some(it) == answered) {
                            sleep(BEAT).await;
                        }
                        anyhow::Ok(())
                    };
                    tokio::select! {
                        biased;
                        lifted = duties.lift_the_rest() => lifted?,
                        asked = asked => asked?,
                    }
                    lift_at = Instant::now() + BETWEEN_LIFTS;
                }
                sleep(duties.prepared_for.map_or(TICK, |_| QUICK_LOOK)).await;
                continue;
            };
            answered = Some(request);
            let outcome = tokio::select! {
                biased;
                outcome = duties.perform(request) => outcome,
                withdrawn = beat(masters, request) => withdrawn?,
            };
            match (outcome, duties.until_ms) {
                (Ok(_), Some(until_ms)) if request.task == Task::Stop => {
                    return Ok(End::Stopped { request, until_ms });
                }
                (Ok(counts), _) => request.answer(target, claim, Answer::Done(counts)).await?,
                (Err(error), Some(_)) => {
                    return Ok(End::GivenUp(Some(request), format!("{error:#}")));
                }
                (Err(error), None) => {
                    let why = format!("{error:#}");
                    tracing::warn!("a request has failed: {why}");
                    request.answer(target, claim, Answer::Failed(why)).await?;
                }
            }
        }
    }

    /// Tries again at the servers that are still on record.
    async fn lift_the_rest(&mut self) -> anyhow::Result<()> {
        let Masters {
            follower, writer, ..
        } = *self.masters;
        if !self.fences.are_all_lifted() {
            let owner = (writer.store(), writer.claim());
            self.fences.redial(follower, owner).await?;
            self.fences.lift().await;
            self.fences.strike(owner).await?;
        }
        Ok(())
    }

    async fn perform(&mut self, request: Request) -> anyhow::Result<Counts> {
        let slots = self.masters.writer.slots();
        ensure!(
            request.slots.contains(slots.first) && request.slots.contains(slots.last),
            "one `scatterback follow` has the slots {slots}, so give all of those or none"
        );
        ensure!(
            matches!(request.task, Task::Compare | Task::Prepare) || self.prepared_for.is_some(),
            "the `scatterback follow` of the slots {slots} has been interrupted meanwhile"
        );
        match request.task {
            Task::Compare => return compare(self.masters).await,
            Task::Prepare => {
                let counts = self.prepare(request.slots == SlotRange::ALL).await?;
                self.prepared_for = Some(request.author);
                return Ok(counts);
            }
            Task::Release(horizon_ms) => self.release(horizon_ms).await?,
            Task::Stop => self.stop().await?,
        }
        Ok(Counts::default())
    }

    async fn prepare(&mut self, is_whole: bool) -> anyhow::Result<Counts> {
        let masters = self.masters;
        self.lift_the_rest().await?;
        masters.drain().await?;
        // The comparison takes long, so what would make it useless is looked for before it too.
        Servers::find(masters, self.fences, is_whole).await?;
        let (counts, compared) = (compare(masters).await?, Instant::now());
        loop {
            let began = Instant::now();
            masters.drain().await?;
            let lag = began.elapsed();
            if lag < CATCHING_UP_MAX {
                self.servers = Some(Servers::find(masters, self.fences, is_whole).await?);
                return Ok(counts);
            }
            ensure!(
                compared.elapsed() < LAG_PATIENCE,
                "the copy lags by {lag:.1?}, and the writes would stop for that long. Try again when there are fewer"
            );
        }
    }

    /// One round, while the source is written.
    async fn release(&mut self, horizon_ms: u64) -> anyhow::Result<()> {
        let (masters, writer) = (self.masters, self.masters.writer);
        // The target must know of a horizon before any deadline is released by it.
        if self.until_ms.is_none_or(|it| horizon_ms < it) {
            self.until_ms = Some(horizon_ms);
            writer
                .edit(Edit::Stage(Some(Stage::Released(horizon_ms))))
                .await?;
        }
        // A key that had expired by then is of no use to any later command, however long the source takes to delete it.
        let time = async |it| fence::time_ms(&mut masters.follower.dial(it).await?).await;
        let times = masters.follower.shares().into_keys().map(time);
        let past_ms = try_join_all(times).await?.into_iter().min().unwrap_or(0);
        masters.drain().await?;
        let (how, noted) = (
            Retiming::ReleaseExcept(past_ms..horizon_ms),
            writer.take_held(horizon_ms),
        );
        writer.flush().await?;
        self.held = Some(match self.held.take() {
            None => retime_all(writer, &how).await?,
            Some(mut held) => {
                held.add(noted);
                held.retime(writer, &how).await?
            }
        });
        Ok(())
    }

    async fn stop(&mut self) -> anyhow::Result<()> {
        let (servers, rounds) = (self.servers.take(), self.held.take().zip(self.until_ms));
        let (servers, rounds) = servers.zip(rounds).context("no round has come first")?;
        let mut stopping = Stopping::new(self.masters, self.fences, servers, rounds);
        while self.machine.step() != Step::Prove {
            self.machine.advance(Outcome::Done);
            stopping.perform(self.machine.step()).await?;
        }
        self.until_ms = Some(stopping.until_ms());
        Ok(())
    }
}

/// Shows the request's author that it is being worked on. It returns the request's outcome if that is withdrawn.
async fn beat(masters: &Masters<'_>, request: Request) -> anyhow::Result<anyhow::Result<Counts>> {
    let (target, claim) = (masters.writer.store(), masters.writer.claim());
    let mut beats = 0;
    loop {
        sleep(BEAT).await;
        if Request::read(target).await? != Some(request) {
            return Ok(Err(anyhow::anyhow!(
                "its command has ended, or has been cut off from the cluster"
            )));
        }
        beats += 1;
        let working = Answer::Working(beats, masters.progress());
        request.answer(target, claim, working).await?;
    }
}
