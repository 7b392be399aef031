//! `scatterback raise-feature-level`: the last step of an upgrade, which cannot be undone.

use crate::flags::{self, Target};
use anyhow::{bail, ensure};
use clap::Args;
use scatterback_protocol::admin::{AdminReply, AdminRequest};
use scatterback_protocol::{FeatureLevel, FeatureLevels};
use scatterback_runtime::admin::Admin;
use std::time::{Duration, Instant};

const TIMEOUT: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(50);

#[derive(Args)]
pub struct Flags {
    #[command(flatten)]
    target: Target,
    /// The new level [default: this build's highest]
    #[arg(long, value_name = "LEVEL", value_parser = flags::feature_level)]
    to: Option<FeatureLevel>,
}

pub fn run(flags: &Flags) -> anyhow::Result<()> {
    let level = flags.to.unwrap_or(FeatureLevels::OF_THIS_BUILD.highest);
    let mut admin = flags.target.admin()?;
    check_coordinators(&admin, level)?;
    // It is asked for until it shows, since a coordinator may fail before it has recorded the
    // level.
    let began = Instant::now();
    while admin.status(TIMEOUT)?.feature_level != level {
        ensure!(
            began.elapsed() < TIMEOUT,
            "the store has not confirmed the new level, which may still take effect: see `scatterback status`"
        );
        match admin.ask(&AdminRequest::RaiseFeatureLevel(level), TIMEOUT)? {
            AdminReply::Done => std::thread::sleep(POLL),
            AdminReply::Refused(why) => bail!("the coordinator refused: {why}"),
            other => bail!("the coordinator gave an unexpected answer: {other:?}"),
        }
    }
    println!("The cluster is at feature level {level}.");
    Ok(())
}

/// The active coordinator checks the nodes, but does not know which standbys there are. An old
/// standby would do no harm, but it would stop at the moment when it is needed.
fn check_coordinators(admin: &Admin, level: FeatureLevel) -> anyhow::Result<()> {
    for (addr, reply) in admin.ask_each(&AdminRequest::FeatureLevels, TIMEOUT) {
        match reply {
            Ok(AdminReply::FeatureLevels(levels)) => ensure!(
                levels.contains(level),
                "the coordinator at {addr} supports {levels}: upgrade it first"
            ),
            Ok(other) => bail!("the coordinator at {addr} gave an unexpected answer: {other:?}"),
            Err(error) => bail!(
                "the coordinator at {addr} does not answer ({error}): start it, or leave it out of --coordinators"
            ),
        }
    }
    Ok(())
}
