//! What a process that follows does on request.

use super::Follower;
use super::compare::compare;
use super::fence::Fence;
use super::masters::Masters;
use super::replica::TICK;
use crate::copying::Writer;
use crate::copying::deadlines::{Held, Retiming, retime_all};
use crate::copying::requests::{Answer, Counts, QUICK_LOOK, Request, Task};
use crate::copying::stage::{self, Stage};
use anyhow::{Context, ensure};
use futures_util::future::{join_all, try_join_all};
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// A switch begins once the copy can catch up so quickly.
const CATCHING_UP_MAX: Duration = Duration::from_millis(500);
const LAG_PATIENCE: Duration = Duration::from_secs(30);
const CLOCKS_APART_MAX_MS: u64 = 2000;

pub struct Duties<'m, 'f> {
    masters: &'m Masters<'f>,
    /// The author whose switch has been prepared.
    prepared_for: Option<u64>,
    /// Once deadlines have been released: the horizon.
    until_ms: Option<u64>,
    /// What the last round has left, once there has been one.
    held: Option<Held>,
}

/// Why a process stops following.
pub enum End {
    /// It has done what this asks, once no more changes are on their way.
    Stopped { request: Request, until_ms: u64 },
    /// A switch has failed halfway.
    GivenUp(String),
}

impl<'m, 'f> Duties<'m, 'f> {
    pub async fn serve(masters: &'m Masters<'f>) -> anyhow::Result<End> {
        let (target, slots) = (masters.writer.store(), masters.writer.slots());
        let mut duties = Duties {
            masters,
            prepared_for: None,
            until_ms: None,
            held: None,
        };
        let mut answered = None;
        loop {
            let request = Request::read(target)
                .await?
                .filter(|it| it.slots.overlaps(slots));
            if request.map(|it| it.author) != duties.prepared_for {
                duties.prepared_for = None;
                if duties.until_ms.is_some() {
                    return Ok(End::GivenUp("its command has ended".into()));
                }
            }
            let Some(request) = request.filter(|&it| Some(it) != answered) else {
                sleep(duties.prepared_for.map_or(TICK, |_| QUICK_LOOK)).await;
                continue;
            };
            answered = Some(request);
            let outcome = tokio::select! {
                outcome = duties.perform(request) => outcome,
                withdrawn = request.beat(target, slots, || masters.progress()) => withdrawn?,
            };
            match (outcome, duties.until_ms) {
                (Ok(_), Some(until_ms)) if request.task == Task::Stop => {
                    return Ok(End::Stopped { request, until_ms });
                }
                (Ok(counts), _) => request.answer(target, slots, Answer::Done(counts)).await?,
                (Err(error), until_ms) => {
                    let why = format!("{error:#}");
                    request
                        .answer(target, slots, Answer::Failed(why.clone()))
                        .await?;
                    if until_ms.is_some() {
                        return Ok(End::GivenUp(why));
                    }
                    tracing::warn!("a request has failed: {why}");
                }
            }
        }
    }

    async fn perform(&mut self, request: Request) -> anyhow::Result<Counts> {
        let slots = self.masters.writer.slots();
        request.ensure_covers("follow", slots)?;
        ensure!(
            !matches!(request.task, Task::Release(_) | Task::Stop) || self.prepared_for.is_some(),
            "the `scatterback follow` of the slots {slots} has been interrupted meanwhile"
        );
        match request.task {
            Task::Compare => return compare(self.masters).await,
            Task::Prepare => {
                let counts = self.prepare().await?;
                self.prepared_for = Some(request.author);
                return Ok(counts);
            }
            Task::Release(horizon_ms) => self.release(horizon_ms).await?,
            Task::Stop => self.stop().await?,
            Task::Settle | Task::Finish => {
                anyhow::bail!("this copy is kept by `scatterback follow`, which has --switch")
            }
        }
        Ok(Counts::default())
    }

    async fn prepare(&self) -> anyhow::Result<Counts> {
        let (masters, target) = (self.masters, self.masters.writer.store());
        masters.drain().await?;
        let check = async |fence: Fence| {
            fence.check().await?;
            let (before, theirs) = (target.time_ms().await?, fence.time_ms().await?);
            let apart = (before.saturating_sub(theirs + 1000))
                .max(theirs.saturating_sub(target.time_ms().await?));
            ensure!(
                apart < CLOCKS_APART_MAX_MS,
                "the clock of {} is {} s from the cluster's, and every lifetime would change by that much",
                fence.1,
                apart / 1000
            );
            Ok(())
        };
        try_join_all(fences(masters.follower).map(check)).await?;
        let (counts, compared) = (compare(masters).await?, Instant::now());
        loop {
            let began = Instant::now();
            masters.drain().await?;
            let lag = began.elapsed();
            if lag < CATCHING_UP_MAX {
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
        self.lower_horizon(horizon_ms).await?;
        // What had expired by then is of no use to any later command, however long the source takes to delete it.
        let times = fences(masters.follower).map(async |it| it.time_ms().await);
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
        let Masters {
            follower, writer, ..
        } = *self.masters;
        let (mut held, until_ms) =
            (self.held.take().zip(self.until_ms)).context("no round has come first")?;
        let paused = Vec::from_iter(fences(follower));
        try_join_all(paused.iter().map(Fence::pause)).await?;
        self.masters.drain().await?;
        let writes = follower.writes.get();
        ensure!(
            writer.store().time_ms().await? < until_ms,
            "it has taken so long that keys of the copy may have expired early"
        );
        held.add(writer.take_held(until_ms));
        if !held.is_empty() {
            self.lower_horizon(0).await?;
            held.retime(writer, &Retiming::ReleaseExcept(0..0)).await?;
        }
        try_join_all(paused.iter().map(|it| it.set(true))).await?;
        self.masters.drain().await?;
        ensure!(
            fences(follower)
                .map(|it| it.1)
                .eq(paused.iter().map(|it| it.1)),
            "the source's masters have changed meanwhile"
        );
        ensure!(
            follower.writes.get() == writes,
            "the source's pause has ended too early"
        );
        Ok(())
    }

    /// The target must know of a horizon before any deadline is released by it.
    async fn lower_horizon(&mut self, horizon_ms: u64) -> anyhow::Result<()> {
        if self.until_ms.is_none_or(|it| horizon_ms < it) {
            self.until_ms = Some(horizon_ms);
            stage::set(self.masters.writer, Some(Stage::Released(horizon_ms))).await?;
        }
        Ok(())
    }
}

fn fences(follower: &Follower) -> impl Iterator<Item = Fence<'_>> {
    follower
        .shares()
        .into_keys()
        .map(|it| Fence(&follower.source, it))
}

/// Says that the source has been stopped, and returns whether the switch has then happened. No change may follow, since
/// the source goes on expiring keys that the application may have made anew.
pub async fn await_verdict(
    follower: &Follower,
    writer: &Writer,
    request: Request,
    until_ms: u64,
) -> anyhow::Result<bool> {
    let (target, slots) = (writer.store(), writer.slots());
    writer.flush().await?;
    stage::set(writer, Some(Stage::Stopped(until_ms))).await?;
    request
        .answer(target, slots, Answer::Done(Counts::default()))
        .await?;
    while Request::read(target).await? == Some(request) {
        sleep(QUICK_LOOK).await;
    }
    let is_done = stage::set(writer, Some(Stage::Released(until_ms))).await?;
    if is_done {
        join_all(fences(follower).map(async |it| it.unpause().await)).await;
    }
    Ok(is_done)
}

/// Takes back what a switch has done, if one has failed halfway. Returns whether it has happened after all.
pub async fn undo_switch(follower: &Follower, writer: &Writer) -> anyhow::Result<bool> {
    let target = writer.store();
    let until_ms = match stage::read(target, writer.slots()).await? {
        None => return Ok(false),
        Some(Stage::Done) => return Ok(true),
        Some(Stage::Promoting) => anyhow::bail!("a --promote was interrupted; run it again"),
        Some(Stage::Released(until_ms) | Stage::Stopped(until_ms)) => until_ms,
    };
    if stage::set(writer, Some(Stage::Released(until_ms))).await? {
        return Ok(true);
    }
    follower
        .meter
        .say("Undoing a switch that has not ended.".into());
    let reopen = async |fence: Fence| match fence.set(false).await {
        Ok(()) => fence.unpause().await,
        Err(error) => tracing::warn!("{} may still refuse writes: {error:#}", fence.1),
    };
    join_all(fences(follower).map(reopen)).await;
    let is_in_time = async || anyhow::Ok(target.time_ms().await? < until_ms);
    if is_in_time().await? {
        retime_all(writer, &Retiming::Hold).await?;
    }
    if !is_in_time().await? {
        follower
            .meter
            .say("Keys of the copy may have expired early, so it is made anew.".into());
        writer
            .forget_positions(&Vec::from_iter(writer.slots().iter()))
            .await?;
    }
    stage::set(writer, None).await
}

/// A source that has been switched from is older than the cluster, so it must not be copied over that.
pub async fn ensure_not_switched_from(follower: &Follower) -> anyhow::Result<()> {
    try_join_all(fences(follower).map(async |it| it.ensure_down().await))
        .await
        .map(drop)
}

/// Makes the copy a store of its own, as it is.
pub async fn promote(writer: &Writer) -> anyhow::Result<()> {
    if !stage::set(writer, Some(Stage::Promoting)).await? {
        retime_all(writer, &Retiming::ReleaseExcept(0..0)).await?;
        stage::set(writer, Some(Stage::Done)).await?;
    }
    Ok(())
}
