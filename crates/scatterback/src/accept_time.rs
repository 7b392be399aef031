//! `scatterback accept-time`: an operator's word that the wall clocks were right to step
//! (rule: only-dates-follow-wall-clocks).

use crate::flags::{self, Target};
use anyhow::{bail, ensure};
use clap::Args;
use scatterback_protocol::FeatureLevel;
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
    /// The time up to now has really passed, as when all machines were paused, so count it towards lifetimes
    #[arg(long)]
    elapsed: bool,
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
    let is_steady = status.feature_level >= FeatureLevel::RELEASE_0_6;
    println!(
        "By this machine's clock it is {}. Go on only if that is right: the cluster's date will step to it.",
        crate::times::rfc3339(SystemTime::now(), 0)
    );
    let ahead_ms = status.clocks.wrong.iter().map(|it| it.ahead_ms).max();
    match ahead_ms
        .filter(|&it| it > 0 && status.clocks.unsettled.is_empty())
        .map(|it| (it + 500) / 1000)
    {
        Some(_) if is_steady && !flags.elapsed => println!(
            "Every key lives as long as before. If that time has really passed, add --elapsed."
        ),
        Some(seconds) => println!(
            "Lifetimes become up to {seconds} s shorter, and every key whose deadline has then passed is gone for good."
        ),
        None => {
            println!("If the nodes do not know the time, keys whose dates have passed will expire.")
        }
    }
    let request = match flags.elapsed && is_steady {
        true => AdminRequest::AcceptElapsedTime,
        false => AdminRequest::AcceptTime,
    };
    flags::demand_word(flags.yes, "right")?;
    let give_up_at = Instant::now() + TIMEOUT.max(status.failure_timeout * PATIENCE);
    while admin.status(TIMEOUT)?.clocks.may_need_word() {
        ensure!(
            Instant::now() < give_up_at,
            "the nodes have not followed: most machines must be up, with clocks that agree and are \
             within {} s of this one's",
            WORD_MS / 1000
        );
        match admin.ask(&request(clock::read().wall_ms), TIMEOUT)? {
            AdminReply::Done => std::thread::sleep(POLL),
            other => bail!("the coordinator gave an unexpected answer: {other:?}"),
        }
    }
    println!("The cluster goes by its machines' clocks again.");
    Ok(())
}
