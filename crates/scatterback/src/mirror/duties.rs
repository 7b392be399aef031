//! What a mirror does on request, and how its copy becomes a store of its own.

use super::compare::compare;
use super::sink::Mirror;
use crate::copying::deadlines::{Retiming, retime_all};
use crate::copying::requests::{Answer, Counts, Request, Task};
use crate::copying::{Store, WentBack, Writer, libraries, stage};
use crate::tail::{Sink, Tail};
use anyhow::{Context, bail, ensure};
use scatterback_client::Command;
use scatterback_protocol::SlotRange;
use std::convert::Infallible;
use std::time::Duration;
use tokio::time::sleep;

/// The position of a slot whose deadlines may have been released.
pub const FINISHING: &str = "finishing";
const BETWEEN_LOOKS: Duration = Duration::from_millis(100);
/// A write that is dated so long after a request to settle shows that someone still writes.
const LAST_WRITES_MS: u64 = 250;

async fn next_request(
    target: &Store,
    slots: SlotRange,
    answered: Option<Request>,
) -> anyhow::Result<Request> {
    loop {
        match Request::read(target).await? {
            Some(it) if it.slots.overlaps(slots) && Some(it) != answered => return Ok(it),
            _ => sleep(BETWEEN_LOOKS).await,
        }
    }
}

/// Tells whoever asks that the mirror is there, while it cannot serve yet.
pub async fn keep_waiting(target: &Store, slots: SlotRange) -> anyhow::Result<Infallible> {
    loop {
        let request = next_request(target, slots, None).await?;
        drop(
            request
                .beat(target, slots, || "reading the positions".into())
                .await?,
        );
    }
}

/// Returns a request to finish, once that may be done.
pub async fn serve(mirror: &Mirror<'_>, tail: &Tail<'_, Mirror<'_>>) -> anyhow::Result<Request> {
    let (target, slots) = (mirror.writer.store(), mirror.source.slots);
    let progress = || match mirror.probes.compared_slots.get() {
        Some(done) => format!("comparing, {}%", done * 100 / slots.count()),
        None => mirror.source.progress.line(),
    };
    let (mut answered, mut settled) = (None, None);
    loop {
        let request = next_request(target, slots, answered).await?;
        answered = Some(request);
        let outcome = tokio::select! {
            outcome = perform(mirror, tail, request, &mut settled) => outcome,
            withdrawn = request.beat(target, slots, progress) => withdrawn?,
        };
        let answer = match outcome {
            Ok(_) if request.task == Task::Finish => return Ok(request),
            Ok(counts) => Answer::Done(counts),
            // It is served anew once that has been mended.
            Err(error) if error.is::<WentBack>() => return Err(error),
            Err(error) => {
                tracing::warn!("a request has failed: {error:#}");
                Answer::Failed(format!("{error:#}"))
            }
        };
        request.answer(target, slots, answer).await?;
    }
}

/// `settled` is the last author for whom it has settled, and the time by which the writes were to have stopped.
async fn perform(
    mirror: &Mirror<'_>,
    tail: &Tail<'_, Mirror<'_>>,
    request: Request,
    settled: &mut Option<(u64, u64)>,
) -> anyhow::Result<Counts> {
    let Mirror { source, writer, .. } = mirror;
    request.ensure_covers("mirror", source.slots)?;
    let check = || writer.check(source.slots.iter().collect());
    let compare_libraries = || {
        let catch_up = async { mirror.take_libraries(source.libraries().await?).await };
        libraries::compare(&source.store, writer, catch_up)
    };
    let stopped_ms = match request.task {
        Task::Compare => {
            tail.await_complete().await;
            let counts = compare(mirror).await;
            // A difference that a failover has made is mended.
            let counts = check().await.and(counts)?;
            return compare_libraries().await.map(|()| counts);
        }
        Task::Settle => {
            tail.await_complete().await;
            let stopped_ms = source.store.time_ms().await? + LAST_WRITES_MS;
            tokio::try_join!(tail.drain(), check(), compare_libraries())?;
            settled.insert((request.author, stopped_ms)).1
        }
        Task::Finish => {
            let settled = settled.take().filter(|it| it.0 == request.author);
            settled
                .context("the `scatterback mirror` has been interrupted meanwhile")?
                .1
        }
        Task::Prepare | Task::Release(_) | Task::Stop => {
            bail!("this copy is kept by `scatterback mirror`, which has --finish")
        }
    };
    ensure!(
        mirror.written_ms.get() <= stopped_ms,
        "the source is still being written. Stop its writers, and run the same command"
    );
    Ok(Counts::default())
}

/// For when no more changes are given to the writer.
pub async fn finish(writer: &Writer, request: Request) -> anyhow::Result<()> {
    let (target, slots) = (writer.store(), writer.slots());
    // There is no way back, so it goes on even if the request is withdrawn.
    let beat = async {
        drop(
            request
                .beat(target, slots, || "giving the keys their deadlines".into())
                .await,
        );
        std::future::pending().await
    };
    let outcome = tokio::select! { outcome = promote(writer) => outcome, never = beat => never };
    let answer = match &outcome {
        Ok(()) => Answer::Done(Counts::default()),
        Err(error) => Answer::Failed(format!("{error:#}. Run --promote")),
    };
    request.answer(target, slots, answer).await.and(outcome)
}

/// Makes the copy a store of its own, as it is. It may be repeated.
pub async fn promote(writer: &Writer) -> anyhow::Result<()> {
    let (target, slots) = (writer.store(), writer.slots());
    for slot in slots.iter() {
        writer.write_to(slot, Vec::new(), FINISHING).await?;
    }
    writer.flush().await?;
    retime_all(writer, &Retiming::ReleaseExcept(0..0)).await?;
    target
        .call(Command::write("DEL", libraries::own_names()))
        .await?;
    stage::clean_up(target, slots).await
}
