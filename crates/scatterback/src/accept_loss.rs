//! `scatterback accept-loss`: the only way in which a saved write is ever given up.

use crate::flags::Target;
use anyhow::{Context, bail, ensure};
use clap::Args;
use scatterback_admin::status::describe_incomplete;
use scatterback_format::entry::HEADER_BYTES;
use scatterback_protocol::admin::{AdminReply, AdminRequest, IncompleteLog};
use scatterback_protocol::losses::SCARS_NEED_LEVEL;
use scatterback_protocol::{FeatureLevel, LogId};
use scatterback_runtime::admin::Admin;
use std::io::Write;
use std::time::{Duration, Instant, SystemTime};

const TIMEOUT: Duration = Duration::from_secs(5);
const OUTCOME_TIMEOUT: Duration = Duration::from_secs(2);
const EFFECT_TIMEOUT: Duration = Duration::from_secs(20);
const OWNERS_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

const PERHAPS_NOTHING: &str = "\
If the log waits only because its master may still be running, nothing is lost and every key is served.
That shows once you go on. If a part of it is missing too, the following applies.
";
const FOR_GOOD: &str =
    "Going on loses the saved writes in the missing parts for good, even if their backups return.";
const LATER_WRITES: &str = "Writes to these slots since their master died may be undone too.";
const REFUSALS: &str = "\
No key will be served with an older value. Each key that may have lost a write gets -TORN until it is
overwritten or deleted, and so do scans and counts of its slot.
`scatterback restore --torn` replaces such keys from a snapshot, and `scatterback torn` lists them or ends that.";
const ALL_KEYS: &str = "\
Nothing says which keys the log's end had, so that is EVERY key of these slots, even one that has never existed.
To serve what is left instead, add --serve-older.";
const OLDER_VALUES: &str = "\
Any key in these slots may vanish, go back to an older value, or return after being deleted.
A key that may be left with half of a transaction gets -TORN, and `scatterback status` names it.
That can be most keys that transactions write, even if none of their writes is lost.
A transaction from before feature level 4 may be served with only some of its changes.
Keys in other slots get -TORN too, and are not named, if a request has written them together with these slots.
A large collection that is left torn is removed whole, and `scatterback status` names it.";

#[derive(Args)]
pub struct Flags {
    /// The number of the dead node's incomplete log, as `scatterback status` shows it
    log: u64,
    #[command(flatten)]
    target: Target,
    /// Do not ask for confirmation
    #[arg(long)]
    yes: bool,
    /// You have made sure that the log's master is not running. This is needed if it may only be
    /// cut off
    #[arg(long)]
    master_is_off: bool,
    /// Also give up what has been written to the log's slots since its master died. This is needed
    /// if a release before 0.1.0 recorded the end that is lost
    #[arg(long)]
    later_writes_too: bool,
    /// Serve the keys that may have lost writes as they are, with no error, and not with -TORN
    #[arg(long)]
    serve_older: bool,
}

pub fn run(flags: &Flags) -> anyhow::Result<()> {
    let (mut admin, log) = (flags.target.admin()?, LogId(flags.log));
    let status = admin.status(TIMEOUT)?;
    let incomplete = status
        .incomplete
        .iter()
        .find(|incomplete| incomplete.log == log);
    let incomplete = incomplete
        .with_context(|| match status.slots_scarred() {
            0 => format!("log {log} is not waiting for anything that is missing"),
            _ => format!("log {log} is not waiting for anything that is missing. For the keys that an earlier accept-loss has left refused, see `scatterback torn --help`"),
        })?;
    // A coordinator of release 0.5.0 would serve older values unasked.
    ensure!(
        flags.serve_older || status.feature_level >= FeatureLevel::RELEASE_0_6,
        SCARS_NEED_LEVEL
    );
    println!("{}\n", describe_incomplete(incomplete).join("\n"));
    println!("{}\n", describe_loss(incomplete).join("\n"));
    ensure!(
        !incomplete.master_may_run || flags.master_is_off,
        "{} may only be cut off, and would then go on answering for these slots. Switch it off, \
         and run this again with --master-is-off",
        incomplete.node
    );
    println!("{}", describe_effects(incomplete, flags).join("\n"));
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
    let mut consent = incomplete.consent(flags.master_is_off);
    (consent.later_writes, consent.serve_older) = (flags.later_writes_too, flags.serve_older);
    let request = AdminRequest::AcceptLoss(log, Some(consent));
    match admin.ask(&request, TIMEOUT)? {
        AdminReply::Done => await_owners(&mut admin, log)?,
        AdminReply::Refused(why) => bail!("the coordinator refused: {why}"),
        other => bail!("the coordinator gave an unexpected answer: {other:?}"),
    }
    let left = what_is_left(&mut admin, incomplete)?;
    ensure!(
        !left.as_ref().is_some_and(|it| is_unchanged(incomplete, it)),
        "nothing has been given up yet. A new owner or the coordinator may have failed meanwhile, \
         so run this again"
    );
    println!("Accepted. The slots are being recovered from what is left.");
    if let Some(left) = left {
        println!("\n{}\n", describe_incomplete(&left).join("\n"));
        println!("So its keys are not all served yet. To give that up too, run this again.");
    }
    Ok(())
}

fn describe_effects(log: &IncompleteLog, flags: &Flags) -> Vec<&'static str> {
    let lines = [
        (
            log.master_may_run && log.missing_segments.is_empty(),
            PERHAPS_NOTHING,
        ),
        (true, FOR_GOOD),
        (flags.serve_older, OLDER_VALUES),
        (!flags.serve_older, REFUSALS),
        (!flags.serve_older && !log.end_proven, ALL_KEYS),
        (flags.later_writes_too, LATER_WRITES),
    ];
    Vec::from_iter(lines.into_iter().filter(|it| it.0).map(|it| it.1))
}

fn is_unchanged(shown: &IncompleteLog, left: &IncompleteLog) -> bool {
    shown.end_proven && left.end_proven && left.missing_segments == shown.missing_segments
}

/// Nothing is given up until every new owner has heard that it will be.
fn await_owners(admin: &mut Admin, log: LogId) -> anyhow::Result<()> {
    let began = Instant::now();
    loop {
        let recoveries = admin.status(TIMEOUT)?.recoveries;
        if !(recoveries.iter()).any(|it| it.log == log && it.unaware_of_loss > 0) {
            return Ok(());
        }
        ensure!(
            began.elapsed() < OWNERS_TIMEOUT,
            "some new owner has not heard of the loss. The coordinator goes on telling it, and the \
             loss takes effect once it has heard"
        );
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// Only once a log has an end does it show which of its older segments are missing.
fn what_is_left(admin: &mut Admin, shown: &IncompleteLog) -> anyhow::Result<Option<IncompleteLog>> {
    let began = Instant::now();
    loop {
        std::thread::sleep(POLL_INTERVAL);
        let status = admin.status(TIMEOUT)?;
        let report = status.recoveries.iter().find(|it| it.log == shown.log);
        let is_located = report.is_none_or(|it| it.proven.is_some());
        let left = status.incomplete.into_iter().find(|it| it.log == shown.log);
        let is_settled = match &left {
            Some(left) => left.end_proven && left.missing_segments != shown.missing_segments,
            None => is_located,
        };
        let timeout = match &left {
            Some(left) if is_unchanged(shown, left) => EFFECT_TIMEOUT,
            _ => OUTCOME_TIMEOUT,
        };
        if is_settled || began.elapsed() > timeout {
            return Ok(left);
        }
    }
}

/// Which slots, how many keys, and written when. A page of a large collection counts as a key.
fn describe_loss(log: &IncompleteLog) -> Vec<String> {
    let time = |ms| crate::times::rfc3339(SystemTime::UNIX_EPOCH + Duration::from_millis(ms), 3);
    let slots: Vec<_> = log.slots.iter().map(ToString::to_string).collect();
    let before = time(log.loss.stored_before_ms);
    let when = match log.loss.stored_after_ms.map(time) {
        Some(after) => format!("between about {after} and {before}"),
        None => format!("before about {before}"),
    };
    let mut lines = vec![
        "What may be lost:".into(),
        format!("  Slots              {}", slots.join(", ")),
        format!(
            "  Keys               {}",
            describe_keys(log).join(&format!("\n{:21}", ""))
        ),
        format!("  Written            {when}"),
    ];
    if log.loss.stored_after_ms.is_some() {
        lines.push(
            "                     or earlier, if cleaning or a recovery copied them then".into(),
        );
    }
    lines.push("                     with any later small changes to those values".into());
    lines
}

fn describe_keys(log: &IncompleteLog) -> Vec<String> {
    if !log.end_proven {
        let lines = [
            "an unknown number: those that were written last,",
            "and any others that no backup that answers has",
        ];
        return lines.map(String::from).into();
    }
    // Nothing says how large the missing entries were, so they may all have been as small as can be.
    let (loss, most_in) = (&log.loss, |bytes| bytes / HEADER_BYTES as u64);
    let counted = most_in(log.missing_bytes.saturating_sub(loss.uncounted_bytes));
    let most = loss.entries.unwrap_or(u64::MAX).min(counted) + most_in(loss.uncounted_bytes);
    let mut lines = vec![format!("up to about {most}")];
    if let Some((usual, all)) = loss.missing_entries.zip(loss.entries)
        && loss.uncounted_bytes == 0
    {
        lines[0] += &format!(" of {all}, or about {usual} if they are of average size");
    }
    if loss.salvaged_bytes > 0 {
        lines.push("or none, if cleaning has moved them to other segments that were found".into());
    }
    lines
}

#[cfg(test)]
mod tests {
    use super::*;
    use clap::Parser;
    use scatterback_protocol::ClusterId;
    use scatterback_protocol::admin::{Consent, RecoveryReport, Status};
    use scatterback_protocol::message::{Lane, Message, ToCoordinator};
    use scatterback_runtime::admin::Call;
    use std::net::TcpListener;
    use std::sync::{Arc, Mutex};

    /// An owner is unaware of the loss until the coordinator has been asked so often.
    const UNAWARE_REPORTS: usize = 10;

    #[derive(Parser)]
    struct Line {
        #[command(flatten)]
        flags: Flags,
    }

    /// `reports` counts those since the loss was accepted.
    fn status(reports: Option<usize>) -> Status {
        let incomplete = IncompleteLog {
            log: LogId(7),
            node: "n7".into(),
            slots: Vec::new(),
            end_proven: true,
            missing_segments: Vec::new(),
            missing_bytes: 0,
            silent_backups: Vec::new(),
            awaits_confirmation: false,
            loss: Default::default(),
            master_may_run: false,
        };
        let recovery = RecoveryReport {
            log: LogId(7),
            proven: Some(Duration::ZERO),
            unaware_of_loss: reports.is_some_and(|it| it < UNAWARE_REPORTS).into(),
            ..RecoveryReport::default()
        };
        Status {
            incomplete: Vec::from_iter(reports.is_none().then_some(incomplete)),
            recoveries: vec![recovery],
            feature_level: FeatureLevel::RELEASE_0_6,
            ..Status::default()
        }
    }

    /// What a coordinator has been asked.
    #[derive(Default)]
    struct Heard {
        consent: Option<Consent>,
        reports_since: usize,
    }

    fn coordinator() -> (String, Arc<Mutex<Heard>>) {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (addr, heard) = (
            listener.local_addr().unwrap(),
            Arc::<Mutex<Heard>>::default(),
        );
        let shared = heard.clone();
        let answer = move |request| {
            let mut heard = shared.lock().unwrap();
            match request {
                AdminRequest::AcceptLoss(_, consent) => {
                    heard.consent = consent;
                    AdminReply::Done
                }
                _ if heard.consent.is_none() => AdminReply::Status(status(None).into()),
                _ => {
                    heard.reports_since += 1;
                    AdminReply::Status(status(Some(heard.reports_since - 1)).into())
                }
            }
        };
        std::thread::spawn(move || {
            for socket in listener.incoming().flatten() {
                let mut call = Call::over(socket, Lane::Urgent, addr);
                while let Ok((_, Message::Coordinator(ToCoordinator::Admin(request)))) =
                    call.receive()
                {
                    let _ = call.send(ClusterId::UNKNOWN, answer(request).into());
                }
            }
        });
        (addr.to_string(), heard)
    }

    fn accept(coordinators: &str, flag: Option<&str>) -> anyhow::Result<()> {
        let line = ["accept-loss", "7", "--yes", "--coordinators", coordinators];
        run(&Line::parse_from(line.into_iter().chain(flag)).flags)
    }

    #[test]
    fn the_command_ends_only_when_every_owner_has_heard_of_the_loss() {
        let (addr, heard) = coordinator();
        accept(&addr, None).unwrap();
        assert!(
            heard.lock().unwrap().reports_since > UNAWARE_REPORTS,
            "it did not wait"
        );
    }

    #[test]
    fn the_count_of_keys_holds_although_the_missing_ones_are_the_smallest() {
        let mut log = status(None).incomplete.remove(0);
        let told = |log: &IncompleteLog| describe_keys(log).remove(0);
        log.missing_bytes = 230_000;
        (log.loss.entries, log.loss.missing_entries) = (Some(12_300), Some(201));
        assert!(told(&log).starts_with("up to about 10000 of 12300, or about 201 "));
        log.loss.entries = Some(300);
        assert!(told(&log).starts_with("up to about 300 of 300"));
        // No digest has counted the keys of the last head.
        log.loss.uncounted_bytes = 23_000;
        assert_eq!(told(&log), "up to about 1300");
        log.end_proven = false;
        assert!(told(&log).starts_with("an unknown number"));
    }

    #[test]
    fn a_log_that_may_wait_only_for_its_master_is_not_said_to_lose_writes_for_certain() {
        let flags = Line::parse_from(["accept-loss", "7", "--coordinators", "127.0.0.1:1"]).flags;
        let mut log = status(None).incomplete.remove(0);
        log.end_proven = false;
        assert_eq!(
            describe_effects(&log, &flags),
            [FOR_GOOD, REFUSALS, ALL_KEYS]
        );
        log.master_may_run = true;
        assert_eq!(
            describe_effects(&log, &flags)[..2],
            [PERHAPS_NOTHING, FOR_GOOD]
        );
    }

    #[test]
    fn later_writes_are_given_up_only_with_their_flag() {
        for flag in [None, Some("--later-writes-too")] {
            let (addr, heard) = coordinator();
            accept(&addr, flag).unwrap();
            let consent = heard.lock().unwrap().consent.take();
            assert_eq!(consent.map(|it| it.later_writes), Some(flag.is_some()));
        }
    }
}
