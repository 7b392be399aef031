//! `scatterback confirm-disks`: an operator's word that no disk has gone back in time
//! (rule: proof-of-end).

use crate::flags::{self, Target};
use anyhow::{bail, ensure};
use clap::Args;
use scatterback_protocol::admin::{AdminReply, AdminRequest, StoreStatus};
use scatterback_protocol::slot::SLOT_COUNT;
use scatterback_runtime::admin::Admin;
use std::collections::BTreeSet;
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
    let shown = confirm_store(&admin, flags)?;
    if shown.is_some() {
        await_logs(&mut admin);
    }
    let status = admin.status(TIMEOUT)?;
    let (mut waiting, mut changed) = (status.incomplete, status.store.changed);
    changed.retain(|name| shown.as_ref().is_none_or(|it| !it.changed.contains(name)));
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
    warn_of_changes(&changed);
    // A question about rebooted nodes has covered the disks of those that answer.
    if shown.is_none_or(|it| it.doubtful.is_empty()) || !silent.is_empty() || !changed.is_empty() {
        ask_operator(flags)?;
    }
    let logs = waiting.iter().map(|log| log.log).collect();
    match admin.ask(&AdminRequest::ConfirmDisks(logs), TIMEOUT)? {
        AdminReply::Done => println!("Confirmed. Their slots are being recovered."),
        other => bail!("the coordinator gave an unexpected answer: {other:?}"),
    }
    Ok(())
}

/// Returns what the operator has been shown, if the coordinators were waiting for a word on the
/// store (rule: store-never-goes-back).
fn confirm_store(admin: &Admin, flags: &Flags) -> anyhow::Result<Option<StoreStatus>> {
    let shown = doubts_of_all(admin)?;
    if !shown.awaits_confirmation() {
        return Ok(None);
    }
    describe(&shown);
    ask_operator(flags)?;
    let now = doubts_of_all(admin)?;
    ensure!(
        covers(&shown, &now),
        "more is in doubt now than you were shown, so nothing was done; run this again"
    );
    admin.ask_each(&AdminRequest::ConfirmDisks(Vec::new()), EACH_TIMEOUT);
    println!("Confirmed. Waiting for the nodes to join.\n");
    Ok(Some(shown))
}

/// Every coordinator gets the operator's word, and each may hear other nodes.
fn doubts_of_all(admin: &Admin) -> anyhow::Result<StoreStatus> {
    let mut all = StoreStatus::default();
    for (coordinator, reply) in admin.ask_each(&AdminRequest::Store, EACH_TIMEOUT) {
        let Ok(AdminReply::Store(store)) = reply else {
            continue;
        };
        ensure!(
            store.behind.is_none(),
            "the coordinator at {coordinator} knows that the store has lost writes, so nothing was \
             done; see \"The store has gone back\" in docs/runbook.md"
        );
        all.unheard.extend(store.unheard);
        all.doubtful.extend(store.doubtful);
        all.newcomers.extend(store.newcomers);
        all.changed.extend(store.changed);
    }
    for names in [
        &mut all.unheard,
        &mut all.doubtful,
        &mut all.newcomers,
        &mut all.changed,
    ] {
        names.sort();
        names.dedup();
    }
    Ok(all)
}

/// Whether a word on what was shown is one on this too. A silent node may have answered since.
fn covers(shown: &StoreStatus, now: &StoreStatus) -> bool {
    let was_silent = |name| shown.unheard.contains(name);
    let was_named = |name| was_silent(name) || shown.doubtful.contains(name);
    now.unheard.iter().all(was_silent)
        && now.doubtful.iter().all(was_named)
        && now.changed.iter().all(|it| shown.changed.contains(it))
        && (!now.awaits_confirmation() || now.newcomers.is_empty() == shown.newcomers.is_empty())
}

fn describe(store: &StoreStatus) {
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
    warn_of_changes(&store.changed);
}

fn warn_of_changes(nodes: &[String]) {
    if !nodes.is_empty() {
        println!(
            "\nWARNING: These nodes have not merely restarted: {}.\n\
             Their folders are copies, are on other machines now, or had been replaced and are back.\n\
             Go on only if those have all that the nodes last wrote, and the earlier machines are off.",
            nodes.join(", ")
        );
    }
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
    flags::demand_word(flags.yes, "intact")
}

#[cfg(test)]
mod tests {
    use super::*;
    use clap::Parser;
    use scatterback_protocol::ClusterId;
    use scatterback_protocol::admin::StoreBehind;
    use scatterback_protocol::message::{Lane, Message, ToCoordinator};
    use scatterback_runtime::admin::Call;
    use std::net::TcpListener;
    use std::sync::mpsc::{Sender, channel};

    #[derive(Parser)]
    struct Line {
        #[command(flatten)]
        flags: Flags,
    }

    /// A coordinator that has these doubts one after the other, and reports each word that it gets.
    fn coordinator(doubts: [StoreStatus; 2], words: Sender<()>) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (addr, mut doubts) = (listener.local_addr().unwrap(), doubts.into_iter());
        std::thread::spawn(move || {
            for socket in listener.incoming().flatten() {
                let mut call = Call::over(socket, Lane::Urgent, addr);
                let reply = match call.receive() {
                    Ok((_, Message::Coordinator(ToCoordinator::Admin(AdminRequest::Store)))) => {
                        AdminReply::Store(doubts.next().unwrap())
                    }
                    Ok((
                        _,
                        Message::Coordinator(ToCoordinator::Admin(AdminRequest::FeatureLevels)),
                    )) => continue,
                    Ok(_) if words.send(()).is_ok() => AdminReply::Done,
                    _ => continue,
                };
                let _ = call.send(ClusterId::UNKNOWN, reply.into());
            }
        });
        addr.to_string()
    }

    #[test]
    fn no_word_is_given_if_any_coordinator_knows_better_or_has_new_doubts() {
        let silent = |name: &str| StoreStatus {
            unheard: vec![name.into()],
            ..StoreStatus::default()
        };
        let old = || StoreStatus {
            behind: Some(StoreBehind {
                counter: 5,
                seen: 6,
            }),
            ..StoreStatus::default()
        };
        for (second, refusal) in [
            ([silent("b"), silent("b")], None),
            ([old(), old()], Some("has lost writes")),
            ([silent("b"), old()], Some("has lost writes")),
            ([silent("b"), silent("c")], Some("more is in doubt")),
        ] {
            let (sender, words) = channel();
            let both = [[silent("a"), silent("a")], second];
            let addrs = both.map(|it| coordinator(it, sender.clone())).join(",");
            let flags =
                Line::parse_from(["confirm-disks", "--yes", "--coordinators", &addrs]).flags;
            let outcome = confirm_store(&flags.target.admin().unwrap(), &flags);
            match refusal {
                Some(why) => assert!(outcome.unwrap_err().to_string().contains(why)),
                None => assert_eq!(outcome.unwrap().unwrap().unheard, ["a", "b"]),
            }
            let expected = if refusal.is_some() { 0 } else { 2 };
            assert_eq!(words.try_iter().count(), expected);
        }
    }

    #[test]
    fn a_word_on_the_store_covers_only_what_was_shown() {
        let doubts = |lists: [&str; 3]| {
            let [unheard, doubtful, newcomers] =
                lists.map(|it| it.chars().map(String::from).collect());
            StoreStatus {
                unheard,
                doubtful,
                newcomers,
                ..StoreStatus::default()
            }
        };
        for (shown, now, expected) in [
            (["ab", "c", ""], ["ab", "c", ""], true),
            (["ab", "c", ""], ["a", "bc", ""], true),
            (["ab", "c", ""], ["abc", "", ""], false),
            (["ab", "c", ""], ["ab", "cd", ""], false),
            (["abc", "", "x"], ["abc", "", ""], false),
            (["abc", "", "x"], ["", "", ""], true),
        ] {
            assert_eq!(covers(&doubts(shown), &doubts(now)), expected, "{now:?}");
        }
    }
}
