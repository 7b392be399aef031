//! `scatterback confirm-disks`: an operator's word that no disk has gone back in time
//! (rule: proof-of-end).

use crate::flags::Target;
use anyhow::{bail, ensure};
use clap::Args;
use scatterback_protocol::admin::{AdminReply, AdminRequest};
use scatterback_runtime::admin::Admin;
use std::collections::BTreeSet;
use std::io::Write;
use std::time::Duration;

const TIMEOUT: Duration = Duration::from_secs(5);
const EACH_TIMEOUT: Duration = Duration::from_secs(1);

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
    if confirm_store(&admin, flags)? {
        return Ok(());
    }
    let mut waiting = admin.status(TIMEOUT)?.incomplete;
    waiting.retain(|log| log.awaits_confirmation);
    if waiting.is_empty() {
        println!("No log is waiting for a confirmation.");
        return Ok(());
    }
    let masters: Vec<&str> = waiting.iter().map(|log| log.node.as_str()).collect();
    println!(
        "The logs of these masters end on backups that have all restarted: {}.\n\n\
         Go on if the machines merely stopped or lost power. If disks were restored from snapshots,\n\
         or dropped writes that they had synced, the last saved writes may be lost unnoticed.",
        masters.join(", ")
    );
    let silent = BTreeSet::from_iter(waiting.iter().flat_map(|log| &log.silent_backups));
    if !silent.is_empty() {
        println!(
            "\nThese nodes have not answered, and your word would stand in for theirs: {}.\n\
             If they are still starting, wait for them.",
            Vec::from_iter(silent.into_iter().cloned()).join(", ")
        );
    }
    ask_operator(flags)?;
    let logs = waiting.iter().map(|log| log.log).collect();
    match admin.ask(&AdminRequest::ConfirmDisks(logs), TIMEOUT)? {
        AdminReply::Done => println!("Confirmed. Their slots are being recovered."),
        other => bail!("the coordinator gave an unexpected answer: {other:?}"),
    }
    Ok(())
}

/// Returns whether the coordinators were waiting for a word on the store
/// (rule: store-never-goes-back).
fn confirm_store(admin: &Admin, flags: &Flags) -> anyhow::Result<bool> {
    let mut replies = admin
        .ask_each(&AdminRequest::Store, EACH_TIMEOUT)
        .into_iter();
    let Some(unheard) = replies.find_map(|(_, reply)| match reply {
        Ok(AdminReply::Store(store)) if !store.unheard.is_empty() => Some(store.unheard),
        _ => None,
    }) else {
        return Ok(false);
    };
    println!(
        "No coordinator has taken over, because these nodes are silent or have lost their disks: {}.\n\n\
         Go on if no disk of the store has been set back. If one has, only those nodes might know\n\
         it, and saved writes may be lost unnoticed.",
        unheard.join(", ")
    );
    ask_operator(flags)?;
    admin.ask_each(&AdminRequest::ConfirmDisks(Vec::new()), EACH_TIMEOUT);
    println!("Confirmed. Run this command again if `scatterback status` then asks for it.");
    Ok(true)
}

fn ask_operator(flags: &Flags) -> anyhow::Result<()> {
    if !flags.yes {
        print!("Type \"intact\" to go on: ");
        std::io::stdout().flush()?;
        let mut answer = String::new();
        std::io::stdin().read_line(&mut answer)?;
        ensure!(
            answer.trim() == "intact",
            "not confirmed, so nothing was done"
        );
    }
    Ok(())
}
