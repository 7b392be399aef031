//! `scatterback accept-time`: an operator's word that the wall clocks were right to step
//! (rule: steps-need-a-word).

use crate::flags::{self, Target};
use anyhow::{bail, ensure};
use clap::Args;
use scatterback_protocol::admin::{AdminReply, AdminRequest};
use scatterback_protocol::clocks::WORD_MS;
use scatterback_runtime::clock;
use std::time::{Duration, Instant, SystemTime};

const TIMEOUT: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(500);
/// In failure timeouts: how long the nodes may take to follow, and to report that.
const PATIENCE: u32 = 30;

#[derive(Args)]
pub struct Flags {
    #[command(flatten)]
    target: Target,
    /// Do not ask for confirmation
    #[arg(long)]
    yes: bool,
}

pub fn run(flags: &Flags) -> anyhow::Result<()> {
    let mut admin = flags.target.admin()?;
    let status = admin.status(TIMEOUT)?;
    if !status.clocks.may_need_word() {
        println!("No step of the clocks is waiting to be accepted.");
        return Ok(());
    }
    println!(
        "By this machine's clock it is {}. Go on only if that is right.\n\
         The cluster's time will step to it, and every key whose deadline has then passed is gone for good.",
        crate::times::rfc3339(SystemTime::now(), 0)
    );
    if let Some(ahead_ms) = status.clocks.wrong.iter().map(|it| it.ahead_ms).max()
        && ahead_ms > 0
    {
        println!(
            "Lifetimes become up to {} s shorter.",
            (ahead_ms + 500) / 1000
        );
    }
    flags::demand_word(flags.yes, "right")?;
    let give_up_at = Instant::now() + TIMEOUT.max(status.failure_timeout * PATIENCE);
    while admin.status(TIMEOUT)?.clocks.may_need_word() {
        ensure!(
            Instant::now() < give_up_at,
            "the nodes have not followed: most machines must be up, with clocks that agree and are \
             within {} s of this one's",
            WORD_MS / 1000
        );
        match admin.ask(&AdminRequest::AcceptTime(clock::read().wall_ms), TIMEOUT)? {
            AdminReply::Done => std::thread::sleep(POLL),
            other => bail!("the coordinator gave an unexpected answer: {other:?}"),
        }
    }
    println!("The cluster goes by its machines' clocks again.");
    Ok(())
}
