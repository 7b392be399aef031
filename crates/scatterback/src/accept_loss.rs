//! `scatterback accept-loss`: the only way in which a saved write is ever given up.

use crate::flags::Target;
use anyhow::{Context, bail, ensure};
use clap::Args;
use scatterback_admin::status::describe_incomplete;
use scatterback_protocol::LogId;
use scatterback_protocol::admin::{AdminReply, AdminRequest, IncompleteLog};
use std::io::Write;
use std::time::{Duration, SystemTime};

const TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Args)]
pub struct Flags {
    /// The number of the dead node's incomplete log, as `scatterback status` shows it
    log: u64,
    #[command(flatten)]
    target: Target,
    /// Do not ask for confirmation
    #[arg(long)]
    yes: bool,
}

pub fn run(flags: &Flags) -> anyhow::Result<()> {
    let (mut admin, log) = (flags.target.admin()?, LogId(flags.log));
    let status = admin.status(TIMEOUT)?;
    let incomplete = status
        .incomplete
        .iter()
        .find(|incomplete| incomplete.log == log);
    let incomplete = incomplete
        .with_context(|| format!("log {log} is not waiting for anything that is missing"))?;
    println!("{}\n", describe_incomplete(incomplete).join("\n"));
    println!("{}\n", describe_loss(incomplete).join("\n"));
    println!(
        "Going on loses the saved writes in the missing parts for good, even if their backups return."
    );
    println!(
        "Any key in these slots may vanish, go back to an older value, or return after being deleted."
    );
    println!("A transaction may be left with only some of its changes.");
    println!(
        "A large collection that is left torn is removed whole, and `scatterback status` names it."
    );
    if !flags.yes {
        print!("Type the log's number to go on: ");
        std::io::stdout().flush()?;
        let mut answer = String::new();
        std::io::stdin().read_line(&mut answer)?;
        ensure!(
            answer.trim() == log.to_string(),
            "not confirmed, so nothing was done"
        );
    }
    match admin.ask(&AdminRequest::AcceptLoss(log), TIMEOUT)? {
        AdminReply::Done => println!("Accepted. The slots are being recovered from what is left."),
        AdminReply::Refused(why) => bail!("the coordinator refused: {why}"),
        other => bail!("the coordinator gave an unexpected answer: {other:?}"),
    }
    Ok(())
}

/// Which slots, how many keys, and written when. A page of a large collection counts as a key.
fn describe_loss(log: &IncompleteLog) -> Vec<String> {
    let time =
        |ms| humantime::format_rfc3339_millis(SystemTime::UNIX_EPOCH + Duration::from_millis(ms));
    let slots: Vec<_> = log.slots.iter().map(ToString::to_string).collect();
    let keys = match (
        log.loss.missing_entries.zip(log.loss.entries),
        log.end_proven,
    ) {
        (None, _) => "unknown: no backup that answers can say what the log held".into(),
        (Some((missing, all)), true) => format!("up to about {missing} of {all}"),
        (Some((_, all)), false) if log.missing_segments.is_empty() => {
            format!("those that were written last; before them there were about {all}")
        }
        (Some((missing, all)), false) => {
            format!("up to about {missing} of {all}, and those that were written last")
        }
    };
    let before = time(log.loss.stored_before_ms);
    let when = match log.loss.stored_after_ms.map(time) {
        Some(after) => format!("between about {after} and {before}"),
        None => format!("before about {before}"),
    };
    let mut lines = vec![
        "What may be lost:".into(),
        format!("  Slots              {}", slots.join(", ")),
        format!("  Keys               {keys}"),
        format!("  Written            {when}"),
    ];
    if log.loss.stored_after_ms.is_some() {
        lines.push(
            "                     or earlier, if cleaning or a recovery copied them then".into(),
        );
    }
    lines
}
