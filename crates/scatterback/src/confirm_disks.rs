//! `scatterback confirm-disks`: an operator's word that no disk has gone back in time
//! (rule: proof-of-end).

use crate::flags::Target;
use anyhow::{bail, ensure};
use clap::Args;
use scatterback_protocol::admin::{AdminReply, AdminRequest};
use scatterback_protocol::slot::SLOT_COUNT;
use scatterback_runtime::admin::Admin;
use std::collections::BTreeSet;
use std::io::Write;
use std::time::{Duration, Instant};

const TIMEOUT: Duration = Duration::from_secs(5);
const EACH_TIMEOUT: Duration = Duration::from_secs(1);
/// Longer than a coordinator waits for nodes to return after an outage.
const LOGS_TIMEOUT: Duration = Duration::from_secs(15);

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
    let is_store_confirmed = confirm_store(&admin, flags)?;
    if is_store_confirmed {
        await_logs(&mut admin);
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
            Vec::from_iter(silent.iter().copied().cloned()).join(", ")
        );
    }
    // The question about the store has covered the disks of the nodes that answer.
    if !is_store_confirmed || !silent.is_empty() {
        ask_operator(flags)?;
    }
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
    let Some(store) = replies.find_map(|(_, reply)| match reply {
        Ok(AdminReply::Store(store)) if store.awaits_confirmation() => Some(store),
        _ => None,
    }) else {
        return Ok(false);
    };
    match store.newcomers.join(", ").as_str() {
        "" => println!(
            "No coordinator has taken over, because too few nodes can vouch for the store.\n"
        ),
        names => {
            println!("Too few nodes can vouch for the store, so these cannot join: {names}.\n")
        }
    }
    if !store.doubtful.is_empty() {
        let names = store.doubtful.join(", ");
        println!("These nodes have rebooted, or have lost their disks: {names}.");
    }
    if !store.unheard.is_empty() {
        let names = store.unheard.join(", ");
        println!(
            "These nodes have not answered: {names}. If they are still starting, wait for them."
        );
    }
    println!(
        "\nGo on if the machines merely stopped or lost power. If disks of the store or of the nodes were\n\
         restored from snapshots, or dropped writes that they had synced, saved writes may be lost unnoticed."
    );
    ask_operator(flags)?;
    admin.ask_each(&AdminRequest::ConfirmDisks(Vec::new()), EACH_TIMEOUT);
    println!("Confirmed. Waiting for the nodes to join.\n");
    Ok(true)
}

/// Waits until each slot is served, or its log has been found incomplete.
fn await_logs(admin: &mut Admin) {
    let began = Instant::now();
    while began.elapsed() < LOGS_TIMEOUT {
        if let Ok(status) = admin.status(EACH_TIMEOUT) {
            let ranges = status.incomplete.iter().flat_map(|log| &log.slots);
            let waiting = BTreeSet::from_iter(ranges.flat_map(|range| range.iter()));
            let have_answered = status
                .incomplete
                .iter()
                .all(|it| it.silent_backups.is_empty());
            if have_answered && status.slots_served + waiting.len() >= SLOT_COUNT {
                return;
            }
        }
        std::thread::sleep(EACH_TIMEOUT / 10);
    }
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
