//! A status as text.

use super::Racks;
use super::store::render_store;
use super::summary::{Forecast, Outlier, Summary};
use super::versions::Versions;
use bytesize::ByteSize;
use scatterback_protocol::admin::{Figures, IncompleteLog, NodeStatus, RecoveryReport, Status};
use scatterback_protocol::clocks::WrongClock;
use scatterback_protocol::latency::Histogram;
use scatterback_protocol::map::{Duty, Fault};
use scatterback_protocol::slot::SLOT_COUNT;
use scatterback_protocol::takeover::REMOVED_NAMES_MAX;
use std::cmp::Reverse;
use std::fmt::{self, Display};
use std::time::{Duration, SystemTime};

const NODES_SHOWN_MAX: usize = 16;
const LOGS_SHOWN_MAX: usize = 3;
const RECOVERIES_SHOWN_MAX: usize = 5;
const NAMES_SHOWN_MAX: usize = 6;
const RANKS_SHOWN_MAX: usize = 3;
/// In percent.
const GROWTH_SHOWN_BELOW: usize = 25;
const RECOVERY_LEGEND: &str = "Times count from the declared death. Any key answers from ANSWERING; all are in memory at REPLAYED.";

/// In the order in which they deserve a row.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum State {
    Silent,
    DiskFailed,
    Shunned(Fault),
    LinkCut,
    Serves(usize),
    Stranded,
    DiskLow,
    ReadOnly,
    LinksToMastersCut(usize),
    Draining,
    Stopping,
    Slow,
    Hot,
    /// These are named above the table, and may be down for good.
    Down,
    Copying(Reverse<u64>),
    Ok,
    Retired,
}

/// The large collections and the transactions that an accepted loss has torn.
fn describe_harm(recovery: &RecoveryReport) -> Vec<String> {
    let (log, mut lines) = (recovery.log, Vec::new());
    let removed = format!("These collections were torn by the loss in log {log}, and removed:");
    let withheld = format!(
        "The loss in log {log} may have left half of a transaction in these keys, so they were withheld:"
    );
    for (title, keys) in [(removed, &recovery.removed), (withheld, &recovery.withheld)] {
        lines.extend((!keys.is_empty()).then_some(title));
        lines.extend(keys.iter().map(|key| format!("  {key}")));
        if keys.len() >= REMOVED_NAMES_MAX {
            lines.push("  There may be more. The nodes' logs name them all.".into());
        }
    }
    lines
}

/// What is missing of a log, and so what accepting its loss would give up.
pub fn describe_incomplete(log: &IncompleteLog) -> Vec<String> {
    let count: usize = log.slots.iter().map(|slots| slots.count()).sum();
    let mut lines = vec![format!("Log {} of {} is incomplete.", log.log, log.node)];
    lines.push(format!(
        "  Unavailable slots  {count}: {}",
        some_of(&log.slots)
    ));
    if log.awaits_confirmation {
        lines.push(
            "  End of the log     only on restarted backups: run `scatterback confirm-disks`"
                .into(),
        );
    } else if !log.end_proven {
        lines.push("  End of the log     not proven: the newest writes may be missing".into());
    }
    if log.master_may_run {
        lines.push("  Its master         may still be running, cut off with its backups".into());
    }
    if !log.missing_segments.is_empty() {
        let (segments, size) = (some_of(&log.missing_segments), ByteSize(log.missing_bytes));
        lines.push(format!("  Missing segments   {segments} ({size})"));
    }
    if !log.silent_backups.is_empty() {
        lines.push(format!(
            "  Silent backups     {}",
            some_of(&log.silent_backups)
        ));
    }
    lines
}

pub fn render(status: &Status, all: bool) -> String {
    let summary = Summary::of(status);
    let mut sections = vec![headlines(status, &summary)];
    let logs_max = if all { usize::MAX } else { LOGS_SHOWN_MAX };
    sections.extend(
        status
            .incomplete
            .iter()
            .take(logs_max)
            .map(describe_incomplete),
    );
    if !status.incomplete.is_empty() {
        let logs: Vec<_> = status
            .incomplete
            .iter()
            .map(|incomplete| incomplete.log)
            .collect();
        sections.push(vec![
            format!(
                "Incomplete logs: {}. Each recovers by itself when its backups return.",
                some_of(&logs)
            ),
            "If they never will, `scatterback accept-loss LOG` gives up what is missing.".into(),
        ]);
        if status.incomplete.iter().any(|log| log.awaits_confirmation) {
            let advice = "Some only wait for an operator. One run of `scatterback confirm-disks` frees those.";
            sections.push(vec![advice.into()]);
        }
    }
    if !status.nodes.is_empty() {
        sections.push(node_table(
            &status.nodes,
            &summary,
            if all { usize::MAX } else { NODES_SHOWN_MAX },
        ));
    }
    let recoveries = &status.history.recoveries;
    if !recoveries.is_empty() {
        let header =
            "RECOVERY OF,LOG,DECLARED,SIZE,BACKUPS,MASTERS,PROVEN,FENCED,ANSWERING,REPLAYED,COPIED";
        let newest = recoveries.iter().rev().take(RECOVERIES_SHOWN_MAX);
        let mut lines = table(header, newest.map(recovery_row));
        lines.push(RECOVERY_LEGEND.into());
        lines.extend(recoveries.iter().rev().flat_map(describe_harm));
        sections.push(lines);
    }
    sections
        .iter()
        .map(|lines| lines.join("\n"))
        .collect::<Vec<_>>()
        .join("\n\n")
}

fn heirs_line(status: &Status) -> Option<String> {
    let (slots, bytes) = status.warmth();
    let mut figures = status.nodes.iter().filter_map(|it| it.health.as_ref());
    figures.any(|it| it.slots_willed > 0).then(|| {
        format!(
            "{slots} of {SLOT_COUNT} slots are warm at their standing heirs, which takes {}",
            ByteSize(bytes)
        )
    })
}

fn balance_line(status: &Status) -> Option<String> {
    let mut nodes = status.nodes.iter();
    let walked = nodes.find(|node| node.health.as_ref().is_some_and(|it| it.is_walked))?;
    Some(format!(
        "moves that can wait are put off, because a client has used SCAN, KEYS or FLUSHALL on {}",
        walked.member.profile.name
    ))
}

fn headlines(status: &Status, summary: &Summary) -> Vec<String> {
    let copies = match summary.segments_short {
        0 if status.has_log_in_doubt() => format!(
            "{} segments have three copies, but part of a dead master's log has not been found",
            summary.segments
        ),
        0 if summary.nodes_unheard > 0 => format!(
            "UNKNOWN, since {} nodes do not answer",
            summary.nodes_unheard
        ),
        0 => format!("all {} segments have three copies", summary.segments),
        short if summary.segments_lone > 0 => format!(
            "{short} of {} segments lack a copy; {} HAVE ONLY ONE, and are repaired first",
            summary.segments, summary.segments_lone
        ),
        short if summary.segments_delayed > 0 => format!(
            "{short} of {} segments lack a copy; {} of those wait for their backup to return",
            summary.segments, summary.segments_delayed
        ),
        short => format!("{short} of {} segments lack a copy", summary.segments),
    };
    let (live, capacity) = (
        ByteSize(summary.live_bytes),
        ByteSize(summary.capacity_bytes),
    );
    let warning = match summary.failures_absorbed < status.absorb {
        true => format!(", FEWER THAN {}", status.absorb),
        false => String::new(),
    };
    let memory = format!(
        "{live} of {capacity}, with room for {} nodes to fail{warning}",
        summary.failures_absorbed
    );
    let disk_room = (summary
        .failures_absorbed_on_disk
        .filter(|&it| it < status.absorb))
    .map(|it| {
        let absorb = status.absorb;
        format!(
            "room for {it} nodes to fail, FEWER THAN {absorb}, so that more would stop the writes"
        )
    });
    let forecast = summary.next_recovery.as_ref().map(
        |Forecast {
             node,
             log_bytes,
             seconds,
         }| {
            format!(
                "about {seconds:.1} s to reload the largest log ({}), if {node} dies",
                ByteSize(*log_bytes)
            )
        },
    );
    let (requests, sync) = (summary.requests_per_second, millis(summary.median_sync_us));
    let abandoned = summary.heads_abandoned;
    let traffic = format!(
        "{requests} requests/s; disks sync in {sync}; {abandoned} stalled backups were replaced"
    );
    let racks = |it: &Racks| it.describe(status).join(&format!("\n{:13}", ""));
    let causes = &summary.refusals.causes;
    let refusals = !causes.is_empty();
    let lines = [
        ("Slots", Some(slots_line(status, summary))),
        (
            "Writes",
            refusals.then(|| format!("REFUSED: {}", causes.join("; "))),
        ),
        (
            "Loss",
            Some(status.slots_scarred()).filter(|&it| it > 0).map(|count| {
                format!("{count} slots REFUSE SOME KEYS since an accepted loss: see `scatterback torn`")
            }),
        ),
        ("Names", super::double_names(status)),
        ("Nodes", Some(nodes_line(status, summary))),
        ("Copies", Some(copies)),
        ("Heirs", heirs_line(status)),
        (
            "Odds",
            (summary.segments > 0).then(|| summary.loss_odds.describe()),
        ),
        (
            "Failed disks",
            ranking(&summary.failed_disks, |it| it.to_string()),
        ),
        (
            "Shunned",
            ranking(&summary.shunned, |(name, fault)| {
                format!("{name} ({})", fault.describe())
            }),
        ),
        ("Memory", Some(memory)),
        ("Disk room", disk_room),
        ("Growth", growth_line(summary)),
        ("Racks", summary.racks.as_ref().map(racks)),
        ("Zones", summary.zones.as_ref().map(racks)),
        ("Clocks", clocks_line(status)),
        ("Recovery", forecast),
        ("Traffic", Some(traffic)),
        ("Latency", latency_line(summary)),
        (
            "Version",
            Some(
                Versions::of(status)
                    .describe()
                    .join(&format!("\n{:13}", "")),
            ),
        ),
        ("Upgrade", upgrade_line(status)),
        ("Balance", balance_line(status)),
        (
            "Hot nodes",
            ranking(&summary.hot_nodes, |it| {
                format!("{} ({}/s)", it.node, it.figure)
            }),
        ),
        (
            "Hot slots",
            ranking(&summary.hot_slots, |it| {
                format!("{} on {} ({}/s)", it.slot, it.node, it.requests_per_second)
            }),
        ),
        (
            "Slow disks",
            ranking(&summary.slow_disks, |it| {
                format!("{} ({})", it.node, millis(it.figure))
            }),
        ),
        ("Coordinator", Some(status.coordinator.clone())),
    ];
    lines
        .into_iter()
        .filter_map(|(title, text)| Some(format!("{title:13}{}", text?)))
        .chain(render_store(&status.store))
        .collect()
}

/// None while there is plenty of room.
fn growth_line(summary: &Summary) -> Option<String> {
    let (left, full) = (
        summary.growth_left,
        summary.live_bytes as f64 / summary.capacity_bytes.max(1) as f64,
    );
    let limit = full * (100 + left) as f64;
    match left {
        _ if left >= GROWTH_SHOWN_BELOW || summary.live_bytes == 0 => None,
        0 => Some("UNDER 1% more data fits, and then writes get -OOM: add nodes".into()),
        _ => Some(format!(
            "about {left}% more data fits; writes get -OOM when the memory is {limit:.0}% full"
        )),
    }
}

/// None while all wall clocks agree.
fn clocks_line(status: &Status) -> Option<String> {
    let clocks = &status.clocks;
    let describe = |WrongClock { name, ahead_ms }: &WrongClock| {
        let side = if *ahead_ms > 0 { "ahead" } else { "behind" };
        format!(
            "{name} ({} s {side})",
            (ahead_ms.unsigned_abs() + 500) / 1000
        )
    };
    let wrong: Vec<String> = clocks.wrong.iter().map(describe).collect();
    let judge = match clocks.lacks_majority {
        true => {
            "NO MAJORITY agrees, so the cluster keeps the time that it had: mend the clocks, or run `scatterback accept-time` if they are right"
        }
        false => "the cluster goes by the other machines",
    };
    (!wrong.is_empty()).then(|| format!("WRONG on {}; {judge}", some_of(&wrong)))
}

/// None while there are no requests.
fn latency_line(summary: &Summary) -> Option<String> {
    let describe = |(kind, histogram): (&str, Histogram)| {
        let [median, p99] = [histogram.quantile_us(0.5)?, histogram.quantile_us(0.99)?];
        Some(format!("{kind} p50 {median} us, p99 {p99} us"))
    };
    let kinds = [("reads", summary.reads), ("writes", summary.writes)];
    let parts: Vec<_> = kinds.into_iter().filter_map(describe).collect();
    (!parts.is_empty()).then(|| parts.join("; "))
}

/// None unless some node supports a higher feature level than the cluster uses.
fn upgrade_line(status: &Status) -> Option<String> {
    let expected = status
        .nodes
        .iter()
        .filter(|node| node.member.up || node.is_missing());
    let supported: Vec<_> = expected
        .map(|node| node.member.profile.feature_levels.highest)
        .collect();
    let (level, &next) = (status.feature_level, supported.iter().max()?);
    let ready = supported.iter().filter(|&&highest| highest == next).count();
    let by_itself = status.level_rises_in.map_or(String::new(), |left| {
        format!(
            "; it rises by itself in {:.1} h",
            left.as_secs_f64() / 3600.0
        )
    });
    (next > level).then(|| {
        format!("feature level {level}; {ready} of {} nodes are ready for `raise-feature-level --to {next}`{by_itself}", supported.len())
    })
}

fn slots_line(status: &Status, summary: &Summary) -> String {
    let (unavailable, recovering) = (summary.slots_unavailable, summary.slots_recovering);
    let line = match status.slots_served {
        SLOT_COUNT => format!("all {SLOT_COUNT} served, in {} ranges", status.ranges),
        _ if status.assignments == 0 => {
            "NOT SERVED: the cluster forms once --initial-nodes have joined. If it has formed before, \
             restart no node, and see \"The store has gone back\" in docs/runbook.md".into()
        }
        _ => format!(
            "{} of {SLOT_COUNT} NOT SERVED: {unavailable} unavailable, {recovering} recovering",
            unavailable + recovering
        ),
    };
    if status.slots_moving > 0 {
        format!("{line}; {} moving", status.slots_moving)
    } else {
        line
    }
}

fn nodes_line(status: &Status, summary: &Summary) -> String {
    let up: Vec<_> = status.nodes.iter().filter(|node| node.member.up).collect();
    let writing = up
        .iter()
        .filter(|node| !node.is_overdue && node.health.is_some_and(|health| health.takes_writes))
        .count();
    let mut line = format!(
        "{} up, {writing} taking writes",
        up.len() - summary.nodes_unheard
    );
    if summary.nodes_unheard > 0 {
        line += &format!(", {} SILENT", summary.nodes_unheard);
    }
    let down: Vec<_> = status
        .nodes
        .iter()
        .filter(|node| node.is_missing())
        .map(|node| &node.member.profile.name)
        .collect();
    if down.is_empty() {
        line
    } else {
        format!("{line}, {} DOWN: {}", down.len(), some_of(&down))
    }
}

fn ranking<T>(items: &[T], describe: impl Fn(&T) -> String) -> Option<String> {
    (!items.is_empty()).then(|| {
        first_of(
            &items.iter().map(describe).collect::<Vec<_>>(),
            RANKS_SHOWN_MAX,
        )
    })
}

fn millis(us: u64) -> String {
    format!("{:.1} ms", us as f64 / 1000.0)
}

/// If not all fit, those in the worst trouble come first, and then the fullest.
fn node_table(nodes: &[NodeStatus], summary: &Summary, rows_max: usize) -> Vec<String> {
    let mut nodes: Vec<_> = nodes
        .iter()
        .map(|node| (node, State::of(node, summary)))
        .collect();
    nodes.sort_by_key(|(node, _)| (node.member.profile.name.len(), &node.member.profile.name));
    if nodes.len() > rows_max {
        nodes.sort_by_key(|&(node, state)| (state, Reverse(node.health.map(|it| it.live_bytes))));
    }
    let rows = nodes.iter().take(rows_max).map(|(node, state)| {
        let profile = &node.member.profile;
        let figure = |show: fn(Figures) -> String| node.health.map_or("-".into(), show);
        vec![
            profile.name.clone(),
            match &profile.rack {
                Some(rack) => format!("{rack}/{}", profile.machine),
                None => profile.machine.clone(),
            },
            profile.client_addr.to_string(),
            node.slots.to_string(),
            figure(|it| {
                format!(
                    "{} ({}%)",
                    ByteSize(it.live_bytes),
                    it.live_bytes * 100 / it.capacity_bytes.max(1)
                )
            }),
            figure(|it| it.requests_per_second.to_string()),
            figure(|it| millis(it.sync_us)),
            state.to_string(),
        ]
    });
    let mut lines = table("NODE,MACHINE,ADDRESS,SLOTS,MEMORY,REQ/S,SYNC,STATE", rows);
    if nodes.len() > rows_max {
        lines.push(format!(
            "and {} more, which --all lists",
            nodes.len() - rows_max
        ));
    }
    lines
}

impl State {
    pub(crate) fn of(node: &NodeStatus, summary: &Summary) -> State {
        let is_among = |outliers: &[Outlier]| {
            outliers
                .iter()
                .any(|it| it.node == node.member.profile.name)
        };
        match node.health {
            _ if node.is_missing() => State::Down,
            _ if !node.member.up => State::Retired,
            None => State::Silent,
            _ if node.is_overdue => State::Silent,
            Some(health) if health.is_disk_failed => State::DiskFailed,
            _ if let Some(fault) = node.member.trust.shunned_for => State::Shunned(fault),
            _ if node.is_link_cut => State::LinkCut,
            _ if node.slots_served < node.slots => State::Serves(node.slots_served),
            Some(health) if health.has_stranded_writes => State::Stranded,
            Some(health) if health.is_disk_low => State::DiskLow,
            Some(health) if !health.takes_writes => State::ReadOnly,
            Some(health) if health.cut_links > 0 => State::LinksToMastersCut(health.cut_links),
            _ if node.member.duty == Duty::Draining => State::Draining,
            _ if node.member.duty == Duty::Leaving => State::Stopping,
            _ if is_among(&summary.slow_disks) => State::Slow,
            _ if is_among(&summary.hot_nodes) => State::Hot,
            Some(health) if health.segments_short > 0 => {
                State::Copying(Reverse(health.segments_short))
            }
            Some(_) => State::Ok,
        }
    }
}

impl Display for State {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            State::Down => write!(f, "down"),
            State::Silent => write!(f, "silent"),
            State::Serves(slots) => write!(f, "serves {slots} of its slots"),
            State::DiskFailed => write!(f, "disk has failed"),
            State::LinkCut => write!(f, "no link to the coordinator"),
            State::Shunned(fault) => write!(f, "shunned: {}", fault.describe()),
            State::DiskLow => write!(f, "disk nearly full"),
            State::ReadOnly => write!(f, "takes no writes"),
            State::Stranded => write!(f, "takes no writes, and some reads wait"),
            State::LinksToMastersCut(count) => write!(f, "no link to {count} of the nodes"),
            State::Draining => write!(f, "draining"),
            State::Stopping => write!(f, "stopping"),
            State::Slow => write!(f, "slow disk"),
            State::Hot => write!(f, "hot"),
            State::Copying(Reverse(segments)) => write!(f, "copying {segments} segments"),
            State::Ok => write!(f, "ok"),
            State::Retired => write!(f, "drained and gone"),
        }
    }
}

fn recovery_row(report: &RecoveryReport) -> Vec<String> {
    let declared = SystemTime::UNIX_EPOCH + Duration::from_millis(report.declared_wall_ms);
    let ago = declared.elapsed().unwrap_or_default().as_secs() as i64;
    let (days, rest) = (ago / 86_400, jiff::SignedDuration::from_secs(ago % 86_400));
    let mut row = vec![
        report.node.clone(),
        report.log.to_string(),
        match days {
            0 => format!("{rest:#} ago"),
            _ => format!("{days}d {rest:#} ago"),
        },
        ByteSize(report.log_bytes).to_string(),
        report.backups_read.to_string(),
        report.recovery_masters.to_string(),
    ];
    let phases = [
        report.proven,
        report.fenced,
        report.answering,
        report.replayed,
        report.copied,
    ];
    row.extend(
        phases.map(|phase| phase.map_or("-".into(), |time| format!("{} ms", time.as_millis()))),
    );
    if let (Some(until), None, Some(copied)) = (report.postponed, report.copied, row.last_mut()) {
        *copied = format!("postponed, {} s at most", until.as_secs());
    }
    row
}

fn table(header: &str, rows: impl Iterator<Item = Vec<String>>) -> Vec<String> {
    let rows: Vec<Vec<String>> = [header.split(',').map(String::from).collect()]
        .into_iter()
        .chain(rows)
        .collect();
    let width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
    let widths: Vec<_> = (0..rows[0].len()).map(width).collect();
    let line = |row: &Vec<String>| {
        let cells = row
            .iter()
            .zip(&widths)
            .map(|(cell, width)| format!("{cell:width$}  "));
        cells.collect::<String>().trim_end().into()
    };
    rows.iter().map(line).collect()
}

pub(crate) fn some_of(items: &[impl Display]) -> String {
    first_of(items, NAMES_SHOWN_MAX)
}

fn first_of(items: &[impl Display], count: usize) -> String {
    let shown = items
        .iter()
        .take(count)
        .map(ToString::to_string)
        .collect::<Vec<_>>()
        .join(", ");
    match items.len().saturating_sub(count) {
        0 => shown,
        more => format!("{shown} and {more} more"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::status::summary::tests::{health, made_up};
    use scatterback_protocol::{LogId, SegmentId, Slot, SlotRange};

    #[test]
    fn an_empty_store_may_be_a_lost_one() {
        let mut status = made_up(4);
        (status.assignments, status.slots_served) = (0, 0);
        assert!(render(&status, false).contains("restart no node"));
    }

    #[test]
    fn a_failed_disk_is_named_and_its_node_can_be_drained_once_all_is_copied() {
        let mut status = made_up(6);
        health(&mut status, 2).is_disk_failed = true;
        let text = render(&status, false);
        assert!(text.contains("Failed disks node-2\n") && text.contains("disk has failed\n"));

        let node = &mut status.nodes[2];
        (node.member.is_disk_failed, node.member.duty, node.slots) = (true, Duty::Draining, 0);
        assert!(status.is_drained_but_for_failed_disk(&status.nodes[2]));
        for (in_doubt, short) in [(1, 0), (0, 1)] {
            let mut status = status.clone();
            (status.dead_logs.in_doubt, status.dead_logs.segments_short) = (in_doubt, short);
            assert!(!status.is_drained_but_for_failed_disk(&status.nodes[2]));
        }
        health(&mut status, 0).segments_short = 1;
        assert!(!status.is_drained_but_for_failed_disk(&status.nodes[2]));
    }

    #[test]
    fn the_end_of_growth_is_foretold() {
        let mut status = made_up(6);
        let text = render(&status, false);
        assert!(
            text.contains("about 11% more data fits; writes get -OOM when the memory is 67%"),
            "{text}"
        );
        status.absorb = 1;
        assert!(!render(&status, false).contains("Growth"));
    }

    #[test]
    fn wrong_clocks_are_named_and_so_are_nodes_that_do_not_know_the_time() {
        let mut status = made_up(6);
        status.clocks.wrong.push(WrongClock {
            name: "node-2".into(),
            ahead_ms: 7_200_000,
        });
        let harmless = "WRONG on node-2 (7200 s ahead); the cluster goes by the other machines";
        assert!(render(&status, false).contains(harmless));

        status.clocks.unsettled.push("node-3".into());
        let text = render(&status, false);
        assert!(text.contains("REFUSED: the time is unknown on node-3"));
    }

    #[test]
    fn trouble_among_a_thousand_nodes_fits_on_one_screen() {
        let mut status = made_up(1000);
        (status.nodes[17].member.up, status.nodes[17].health) = (false, None);
        health(&mut status, 400).sync_us = 180_000;
        health(&mut status, 999).requests_per_second = 90_000;
        health(&mut status, 999).hottest = Some((Slot::at(16_380), 70_000));
        (0..300).for_each(|node| health(&mut status, 500 + node).segments_short = 2);
        status.slots_served -= 16;
        status.incomplete.push(IncompleteLog {
            awaits_confirmation: false,
            master_may_run: false,
            loss: Default::default(),
            log: LogId(18),
            node: "node-17".into(),
            slots: vec![SlotRange {
                first: Slot::at(272),
                last: Slot::at(281),
            }],
            end_proven: true,
            missing_segments: (1..40).map(SegmentId).collect(),
            missing_bytes: 300 << 20,
            silent_backups: vec!["node-3".into()],
        });
        let text = render(&status, false);
        println!("{text}");
        assert!(text.lines().count() <= 40 && text.lines().all(|line| line.len() <= 100));
        for expected in [
            "16 of 16384 NOT SERVED: 10 unavailable, 6 recovering",
            "1 DOWN: node-17",
            "600 of 999000 segments lack a copy",
            "Hot nodes    node-999 (90000/s)\n",
            "Hot slots    16380 on node-999 (70000/s)\n",
            "Slow disks   node-400 (180.0 ms)\n",
            "Silent backups     node-3",
            "slow disk\n",
        ] {
            assert!(text.contains(expected), "no {expected:?}");
        }
        assert!(render(&status, true).lines().count() > 1000);
    }
}
