//! `scatterback drain`: empties a node, as master and as backup, so that it can be taken away.

use crate::flags::Target;
use anyhow::{Context, bail, ensure};
use clap::Args;
use indicatif::{ProgressBar, ProgressStyle};
use scatterback_protocol::admin::{AdminReply, AdminRequest};
use scatterback_protocol::map::Duty;
use scatterback_runtime::admin::Admin;
use std::time::{Duration, Instant};

const TIMEOUT: Duration = Duration::from_secs(5);
/// A recovery that lacks nothing has found all of its log by then.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(200);

#[derive(Args)]
pub struct Flags {
    /// The node's name, as `scatterback status` shows it
    node: String,
    #[command(flatten)]
    target: Target,
    /// Cancel a drain, and put the node back to work. Restarting the node does the same
    #[arg(long)]
    cancel: bool,
}

pub fn run(flags: &Flags) -> anyhow::Result<()> {
    println!(
        "{} {}.",
        flags.node,
        drain(&mut flags.target.admin()?, &flags.node, flags.cancel)?
    );
    Ok(())
}

/// Waits until the node is empty, or back at work, and says what has become of it.
pub fn drain(admin: &mut Admin, name: &str, cancel: bool) -> anyhow::Result<&'static str> {
    let wanted = if cancel { Duty::Full } else { Duty::Draining };
    let style = ProgressStyle::with_template("{bar:30} {msg}")?;
    let bar = ProgressBar::new(0).with_style(style);
    let (mut first_seen, mut has_begun, mut ask_at) = (None, false, Instant::now());
    let (began, mut has_warned) = (Instant::now(), false);
    loop {
        let status = admin.status(TIMEOUT)?;
        let node = status
            .nodes
            .iter()
            .find(|node| node.member.profile.name == *name);
        let node = node.with_context(|| format!("there is no node named {name}"))?;
        let first = first_seen.get_or_insert_with(|| node.member.clone());
        ensure!(
            first.has_process_of(node.member.nonce),
            "{name} has restarted, which ends a drain"
        );
        ensure!(
            node.member.up || !first.up,
            "{name} has gone down. Run this command again to see what has become of it"
        );
        first.up = node.member.up;
        ensure!(
            node.member.duty == wanted || !has_begun,
            "the drain of {name} has been cancelled"
        );
        has_begun = node.member.duty == wanted;
        if !has_begun && Instant::now() < ask_at {
            // Asking again at once would undo a cancellation that we have not seen.
        } else if !has_begun {
            // Asked until it shows, since a coordinator may fail before it has recorded the
            // request.
            ask_at = Instant::now() + TIMEOUT;
            match admin.ask(
                &AdminRequest::Drain {
                    node: name.into(),
                    cancel,
                },
                TIMEOUT,
            )? {
                AdminReply::Done => {}
                AdminReply::Refused(why) => bail!("the coordinator refused: {why}"),
                other => bail!("the coordinator gave an unexpected answer: {other:?}"),
            }
        } else if !(node.member.up || cancel || node.member.is_drained) && status.has_log_in_doubt()
        {
            ensure!(
                began.elapsed() < RECOVERY_TIMEOUT,
                "{name} is down, and no longer expected back. But keep its disk, which may have what \
                 a recovery lacks: see `scatterback status`"
            );
        } else if !node.member.up {
            return Ok(if cancel {
                "is down, and expected back"
            } else {
                "is down, and no longer expected back"
            });
        } else if cancel {
            return Ok("is back at work");
        } else if node.is_drained() {
            bar.finish_and_clear();
            return Ok("holds no slots and no replicas. It can be stopped");
        } else if status.is_drained_but_for_failed_disk(node) {
            bar.finish_and_clear();
            return Ok("holds no slots, and its failed disk is not needed. It can be stopped");
        } else if let Some(health) = node.health {
            let is_needed = status.has_log_in_doubt() || status.dead_logs.segments_short > 0;
            if node.member.is_disk_failed && is_needed && !std::mem::replace(&mut has_warned, true)
            {
                bar.suspend(|| {
                    eprintln!("Waiting for a recovery that may need the disk of {name}.")
                });
            }
            let slots = node.slots.max(health.slots_kept);
            let left = slots as u64 + health.replicas;
            bar.set_length(bar.length().unwrap_or(0).max(left));
            bar.set_position(bar.length().unwrap_or(left) - left);
            bar.set_message(format!(
                "{slots} slots and {} replicas left on {name}",
                health.replicas
            ));
        }
        std::thread::sleep(if has_begun { POLL } else { POLL / 20 });
    }
}
