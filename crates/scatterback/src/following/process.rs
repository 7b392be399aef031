//! Does each step of the [`Machine`], and tells it how that went.

use super::duties::{Duties, End};
use super::fence::Fences;
use super::masters::Masters;
use super::position::{IN_DOUBT, LEFT_BEHIND};
use super::requests::{Answer, BEAT, Counts, QUICK_LOOK, Request, Task};
use super::{Flags, Follower, doubts, libraries};
use crate::copying::deadlines::{Retiming, retime_all};
use crate::copying::{Store, Writer, record};
use crate::snapshots::limits::Limits;
use anyhow::{Context, ensure};
use scatterback_client::Slot;
use scatterback_switchover::{Claim, Denial, Edit, Goal, Machine, Outcome, Stage, Step, runs_text};
use std::collections::BTreeSet;
use tokio::runtime::Handle;
use tokio::time::sleep;

struct Process<'p> {
    flags: &'p Flags,
    target: &'p Store,
    receivers: Handle,
    machine: Machine,
    claim: Claim,
    fences: Fences,
    /// What the steps leave for later ones.
    follower: Option<Follower>,
    unused: Vec<Slot>,
    stage: Option<Stage>,
    writer: Option<Writer>,
    end: Option<End>,
    /// The request by which the last switch has failed.
    failed: Option<Request>,
}

pub async fn run(flags: &Flags, target: &Store, receivers: Handle) -> anyhow::Result<()> {
    let goal = if flags.promote {
        Goal::Promote
    } else {
        Goal::Follow
    };
    let mut process = Process {
        flags,
        target,
        receivers,
        machine: Machine::new(goal),
        claim: Claim {
            slots: flags.slots,
            name: new_name()?,
        },
        fences: Fences::default(),
        follower: None,
        unused: Vec::new(),
        stage: None,
        writer: None,
        end: None,
        failed: None,
    };
    let mut result = Ok(());
    while process.machine.step() != Step::End {
        let outcome = process.perform().await.unwrap_or_else(|error| {
            let denial = error.downcast_ref::<Denial>().copied();
            result = match denial {
                Some(Denial::Done) => Ok(()),
                _ => std::mem::replace(&mut result, Ok(())).and(Err(error)),
            };
            denial.map_or(Outcome::Failed, Outcome::Denied)
        });
        process.machine.advance(outcome);
    }
    result
}

/// Each position holds one, so it is short.
fn new_name() -> anyhow::Result<u64> {
    Ok(getrandom::u64()? >> 16)
}

impl Process<'_> {
    async fn perform(&mut self) -> anyhow::Result<Outcome> {
        let owner @ (target, claim) = (self.target, self.claim);
        match self.machine.step() {
            Step::Enrol => drop(record::edit(target, claim, Edit::Enrol).await?),
            Step::Check if self.flags.promote => self.check_promotion().await?,
            Step::Check => self.check().await?,
            Step::Resign => drop(record::edit(target, claim, Edit::Resign).await?),
            Step::Take => return self.take().await,
            Step::Redial => {
                let follower = self.follower.as_ref().expect("it has been checked");
                self.fences.redial(follower, owner).await?
            }
            Step::Lift => self.fences.lift().await,
            Step::Strike => self.fences.strike(owner).await?,
            Step::Claim => {
                let (replaces, unused) = (self.flags.replace, std::mem::take(&mut self.unused));
                let open = Writer::open(target.clone(), claim, replaces, &unused);
                self.writer = Some(self.showing("claiming its slots", open).await?);
                libraries::shut_out_earlier_attempts(target).await?;
            }
            Step::Undo => self.showing("undoing a switch", self.undo()).await?,
            Step::Follow => return self.follow().await,
            Step::Dial | Step::Pause | Step::Fence | Step::Prove => unreachable!("they are duties"),
            Step::Stop => self.stop().await?,
            Step::Reopen => self.fences.reopen().await,
            Step::Promote => self.promote().await?,
            Step::CleanUp => {
                self.fences.unpause().await;
                record::clean_up(target, claim).await?;
                println!(
                    "The copy is finished: its keys expire again, and the cluster is ready for use."
                );
            }
            Step::End => {}
        }
        Ok(Outcome::Done)
    }

    /// Tells the author of a request that it will be served after this work.
    async fn showing<T>(
        &self,
        note: &str,
        work: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<T> {
        let beat = async {
            let mut beats = 0;
            loop {
                beats += 1;
                sleep(BEAT).await;
                let request = Request::read(self.target).await?;
                let is_new = |it: &Request| {
                    it.slots.overlaps(self.claim.slots)
                        && matches!(it.task, Task::Compare | Task::Prepare)
                };
                if let Some(request) = request.filter(is_new) {
                    request
                        .answer(self.target, self.claim, Answer::Working(beats, note.into()))
                        .await?;
                }
            }
        };
        tokio::select! {
            done = work => done,
            error = beat => error,
        }
    }

    fn writer(&self) -> &Writer {
        self.writer.as_ref().expect("the slots have been claimed")
    }

    fn follower(&self) -> &Follower {
        self.follower.as_ref().expect("it has been checked")
    }

    async fn check(&mut self) -> anyhow::Result<()> {
        let (flags, target) = (self.flags, self.target);
        if record::read(target).await?.stage(flags.slots)? == Some(Stage::Promoting) {
            return Err(Denial::Promoting.into());
        }
        let limits = Limits::of_each_node(&target.client).await?;
        let follower = Follower::connect(flags, limits[0].sizes, self.receivers.clone()).await?;
        follower.ensure_not_switched_from(target).await?;
        let unused = Writer::unused_slots(target, flags.slots).await;
        self.unused = unused.with_context(|| format!("cannot keep a copy in {}", target.host))?;
        self.follower = Some(follower);
        Ok(())
    }

    async fn take(&mut self) -> anyhow::Result<Outcome> {
        let (before, promotes) = (self.claim.name, self.flags.promote);
        let claim = Claim {
            name: new_name()?,
            ..self.claim
        };
        let record = record::edit(self.target, claim, Edit::Take { before, promotes }).await?;
        (self.claim, self.stage) = (claim, record.stage(claim.slots)?);
        if let Some(End::GivenUp(Some(request), why)) = self.end.take() {
            self.failed = Some(request);
            request
                .answer(self.target, claim, Answer::Failed(why))
                .await?;
        }
        Ok(Outcome::Taken(self.stage))
    }

    /// The duties take the machine through the first steps of a stop, so the outcome is that of the last of those.
    async fn follow(&mut self) -> anyhow::Result<Outcome> {
        let (follower, writer) =
            (self.follower.as_ref().zip(self.writer.as_ref())).expect("those steps come first");
        let masters = Masters::new(follower, writer);
        self.end = Some(tokio::select! {
            Err(error) = masters.follow() => Err(error),
            Err(error) = doubts::mend(&masters) => Err(error),
            end = Duties::serve(&masters, &mut self.machine, &mut self.fences, self.failed) => end,
        }?);
        let Some(End::GivenUp(_, why)) = &self.end else {
            return Ok(Outcome::Done);
        };
        tracing::warn!("the switch is given up: {why}");
        Ok(Outcome::GivenUp)
    }

    /// Says that the source has been stopped, and waits for the asker to decide. No change may follow, since the source
    /// goes on expiring keys that the application may have made anew.
    async fn stop(&mut self) -> anyhow::Result<()> {
        let Some(End::Stopped { request, until_ms }) = self.end.take() else {
            unreachable!("the proof comes first")
        };
        let (writer, attempt) = (self.writer(), request.author);
        writer.flush().await?;
        writer
            .edit(Edit::Stage(Some(Stage::Stopped { until_ms, attempt })))
            .await?;
        let done = Answer::Done(Counts::default());
        request.answer(self.target, writer.claim(), done).await?;
        while Request::read(self.target).await? == Some(request) {
            sleep(QUICK_LOOK).await;
        }
        Ok(())
    }

    async fn undo(&self) -> anyhow::Result<()> {
        let (writer, meter) = (self.writer(), &self.follower().meter);
        let Some(Stage::Released(until_ms)) = self.stage else {
            unreachable!("it has been taken")
        };
        meter.say("Undoing a switch that has not ended.".into());
        let is_in_time = async || anyhow::Ok(self.target.time_ms().await? < until_ms);
        if is_in_time().await? {
            retime_all(writer, &Retiming::Hold).await?;
        }
        if !is_in_time().await? {
            meter.say("Keys of the copy may have expired early, so it is made anew.".into());
            for slot in writer.slots().iter() {
                writer.write_to(slot, Vec::new(), "").await?;
            }
            writer.flush().await?;
        }
        writer.edit(Edit::Stage(None)).await
    }

    /// A refusal should not end a process that is still following, so this comes before the slots are taken too.
    async fn check_promotion(&self) -> anyhow::Result<()> {
        let (record, slots) = (record::read(self.target).await?, self.flags.slots);
        let positions = Writer::positions(self.target, slots).await?;
        ensure!(
            !positions.is_empty(),
            "the cluster has no unfinished copy in the slots {slots}"
        );
        let position = |slot| match positions.binary_search_by_key(&slot, |it| it.0) {
            Ok(at) => positions[at].1.clone(),
            Err(_) => String::new(),
        };
        self.flaws(record.stage(slots)?, position)?;
        for server in BTreeSet::from_iter(record.lines_of(slots).map(|it| it.server)) {
            tracing::warn!(
                "{server} may refuse writes since a switch that has not ended; see its min-replicas-to-write"
            );
        }
        Ok(())
    }

    /// Names the slots that are incomplete, and fails unless that has been accepted (rule: no-guess-deletes-the-copy).
    fn flaws(
        &self,
        stage: Option<Stage>,
        position: impl Fn(Slot) -> String,
    ) -> anyhow::Result<Vec<String>> {
        let slots = |has: fn(&str) -> bool| {
            let slots = runs_text(self.flags.slots.iter().filter(|&it| has(&position(it))));
            Some(slots).filter(|it| !it.is_empty())
        };
        let flaws = [
            slots(str::is_empty).map(|it| {
                format!("the slots {it} may lack keys or parts of them, since they were being copied or had to be")
            }),
            slots(|it| it == LEFT_BEHIND).map(|it| {
                format!("the slots {it} lack the source's writes since they began to migrate, or since `scatterback follow` stopped at a command")
            }),
            slots(|it| it.ends_with(IN_DOUBT)).map(|it| {
                format!("in the slots {it}, the last results of sorts, searches or renewals of fields may not be the source's")
            }),
        ];
        let flaws = Vec::from_iter(flaws.into_iter().flatten());
        ensure!(
            flaws.is_empty() || self.flags.accept_incomplete || stage == Some(Stage::Promoting),
            "{}. If the source cannot be followed again, add --accept-incomplete",
            flaws.join("; ")
        );
        Ok(flaws)
    }

    async fn promote(&self) -> anyhow::Result<()> {
        let writer = self.writer();
        for flaw in self.flaws(self.stage, |it| writer.position(it))? {
            tracing::warn!("{flaw}");
        }
        writer.edit(Edit::Stage(Some(Stage::Promoting))).await?;
        retime_all(writer, &Retiming::ReleaseExcept(0..0)).await?;
        writer.edit(Edit::Stage(Some(Stage::Done))).await
    }
}
