//! `scatterback status`: one screen, whatever the cluster's size.

use crate::flags::Target;
use bytesize::ByteSize;
use clap::Args;
use scatterback_protocol::admin::{IncompleteLog, NodeStatus, RecoveryReport, Status};
use scatterback_protocol::slot::SLOT_COUNT;
use std::cmp::Reverse;
use std::fmt::Display;
use std::io::{IsTerminal, Write, stdout};
use std::process::ExitCode;
use std::time::{Duration, SystemTime};

const PATIENCE: Duration = Duration::from_secs(2);
const NODES_SHOWN_MAX: usize = 16;
const LOGS_SHOWN_MAX: usize = 8;
const RECOVERIES_SHOWN_MAX: usize = 5;
const NAMES_SHOWN_MAX: usize = 8;

/// Exits with 0 if every slot is served, 3 if not, and 1 if no coordinator answers.
#[derive(Args)]
pub struct Flags {
    #[command(flatten)]
    target: Target,
    /// Print everything, as one line of JSON
    #[arg(long)]
    json: bool,
    /// Ask again every second
    #[arg(long)]
    watch: bool,
    /// List every node and every incomplete log, not only the first few
    #[arg(long)]
    all: bool,
}

pub fn run(flags: &Flags) -> anyhow::Result<ExitCode> {
    let mut admin = flags.target.admin()?;
    let show = |status: &Status| match flags.json {
        true => serde_json::to_string(status),
        false => Ok(render(status, flags.all)),
    };
    if !flags.watch {
        let status = admin.status(PATIENCE)?;
        // A reader such as `head` may have seen enough.
        writeln!(stdout(), "{}", show(&status)?).ok();
        return Ok(if status.slots_served == SLOT_COUNT { ExitCode::SUCCESS } else { ExitCode::from(3) });
    }
    let clear_screen = if stdout().is_terminal() && !flags.json { "\x1b[H\x1b[2J" } else { "" };
    loop {
        let text = match admin.status(PATIENCE) {
            Ok(status) => show(&status)?,
            Err(error) if flags.json => serde_json::json!({ "error": error.to_string() }).to_string(),
            Err(error) => error.to_string(),
        };
        if writeln!(stdout(), "{clear_screen}{text}").is_err() {
            return Ok(ExitCode::SUCCESS);
        }
        std::thread::sleep(Duration::from_secs(1));
    }
}

/// What is missing of a log, and so what accepting its loss would give up.
pub fn describe_incomplete(log: &IncompleteLog) -> Vec<String> {
    let count: usize = log.slots.iter().map(|slots| slots.count()).sum();
    let mut lines = vec![format!("Log {} of {} is incomplete.", log.log, log.node)];
    lines.push(format!("  Unavailable slots  {count}: {}", some_of(&log.slots)));
    if !log.end_proven {
        lines.push("  Its end            not proven: the newest writes may be missing".into());
    }
    if !log.missing_segments.is_empty() {
        let (segments, size) = (some_of(&log.missing_segments), ByteSize(log.missing_bytes));
        lines.push(format!("  Missing segments   {segments} ({size})"));
    }
    if !log.silent_backups.is_empty() {
        lines.push(format!("  Silent backups     {}", some_of(&log.silent_backups)));
    }
    lines
}

fn render(status: &Status, all: bool) -> String {
    let mut sections = vec![summary(status)];
    let logs_max = if all { usize::MAX } else { LOGS_SHOWN_MAX };
    sections.extend(status.incomplete.iter().take(logs_max).map(describe_incomplete));
    if !status.incomplete.is_empty() {
        let logs: Vec<_> = status.incomplete.iter().map(|incomplete| incomplete.log).collect();
        sections.push(vec![
            format!("Incomplete logs: {}. Each recovers by itself when its backups return.", some_of(&logs)),
            "If they never will, `scatterback accept-loss LOG` does without them.".into(),
        ]);
    }
    if !status.nodes.is_empty() {
        sections.push(node_table(&status.nodes, if all { usize::MAX } else { NODES_SHOWN_MAX }));
    }
    if !status.recoveries.is_empty() {
        let header = "RECOVERY OF,LOG,DECLARED,SIZE,BACKUPS,MASTERS,PROVEN,FENCED,REPLAYED,COPIED";
        sections
            .push(table(header, status.recoveries.iter().rev().take(RECOVERIES_SHOWN_MAX).map(recovery_row)));
    }
    sections.iter().map(|lines| lines.join("\n")).collect::<Vec<_>>().join("\n\n")
}

fn summary(status: &Status) -> Vec<String> {
    let (up, down): (Vec<_>, Vec<_>) = status.nodes.iter().partition(|node| node.member.up);
    let healths = || up.iter().filter_map(|node| node.health);
    let (live, capacity) =
        healths().fold((0, 0), |sum, it| (sum.0 + it.live_bytes, sum.1 + it.capacity_bytes));
    let slots = match status.slots_served {
        SLOT_COUNT => format!("all {SLOT_COUNT} served"),
        served => format!("{} of {SLOT_COUNT} NOT SERVED", SLOT_COUNT.saturating_sub(served)),
    };
    let mut nodes =
        format!("{} up, {} taking writes", up.len(), healths().filter(|it| it.takes_writes).count());
    if !down.is_empty() {
        let names: Vec<_> = down.iter().map(|node| &node.member.profile.name).collect();
        nodes += &format!(", {} DOWN: {}", down.len(), some_of(&names));
    }
    let copies = match healths().map(|health| health.segments_short).sum() {
        0_u64 => "no live master's segment lacks one".into(),
        short => format!("{short} segments lack one"),
    };
    vec![
        format!("Slots        {slots}"),
        format!("Nodes        {nodes}"),
        format!("Copies       {copies}"),
        format!("Memory       {} of {}", ByteSize(live), ByteSize(capacity)),
        format!("Coordinator  {}", status.coordinator),
    ]
}

/// If not all fit, those in trouble come first, and then the fullest.
fn node_table(nodes: &[NodeStatus], rows_max: usize) -> Vec<String> {
    let mut nodes: Vec<_> = nodes.iter().collect();
    nodes.sort_by_key(|node| (node.member.profile.name.len(), &node.member.profile.name));
    if nodes.len() > rows_max {
        nodes.sort_by_key(|node| (trouble(node).is_none(), Reverse(node.health.map(|it| it.live_bytes))));
    }
    let rows = nodes.iter().take(rows_max).map(|node| {
        let profile = &node.member.profile;
        let memory = node.health.map_or("-".into(), |health| {
            let percent = health.live_bytes * 100 / health.capacity_bytes.max(1);
            format!("{} ({percent}%)", ByteSize(health.live_bytes))
        });
        let (name, machine, state) = (profile.name.clone(), profile.machine.clone(), trouble(node));
        vec![
            name,
            machine,
            profile.client_addr.to_string(),
            node.slots.to_string(),
            memory,
            state.unwrap_or("ok".into()),
        ]
    });
    let mut lines = table("NODE,MACHINE,ADDRESS,SLOTS,MEMORY,STATE", rows);
    if nodes.len() > rows_max {
        lines.push(format!("and {} more, which --all lists", nodes.len() - rows_max));
    }
    lines
}

fn trouble(node: &NodeStatus) -> Option<String> {
    Some(match node.health {
        _ if !node.member.up => "down".into(),
        None => "not heard from yet".into(),
        Some(health) if health.slots_served < node.slots => {
            format!("serves {} of its slots", health.slots_served)
        }
        Some(health) if !health.takes_writes => "takes no writes".into(),
        Some(health) if health.segments_short > 0 => {
            format!("{} segments lack a copy", health.segments_short)
        }
        Some(_) => return None,
    })
}

fn recovery_row(report: &RecoveryReport) -> Vec<String> {
    let declared = SystemTime::UNIX_EPOCH + Duration::from_millis(report.declared_wall_ms);
    let ago = Duration::from_secs(declared.elapsed().unwrap_or_default().as_secs());
    let mut row = vec![
        report.node.clone(),
        report.log.to_string(),
        format!("{} ago", humantime::format_duration(ago)),
        ByteSize(report.log_bytes).to_string(),
        report.backups_read.to_string(),
        report.recovery_masters.to_string(),
    ];
    let phases = [report.proven, report.fenced, report.replayed, report.copied];
    row.extend(phases.map(|phase| phase.map_or("-".into(), |time| format!("{} ms", time.as_millis()))));
    row
}

fn table(header: &str, rows: impl Iterator<Item = Vec<String>>) -> Vec<String> {
    let rows: Vec<Vec<String>> =
        [header.split(',').map(String::from).collect()].into_iter().chain(rows).collect();
    let width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
    let widths: Vec<_> = (0..rows[0].len()).map(width).collect();
    let line = |row: &Vec<String>| {
        let cells = row.iter().zip(&widths).map(|(cell, width)| format!("{cell:width$}  "));
        cells.collect::<String>().trim_end().into()
    };
    rows.iter().map(line).collect()
}

fn some_of(items: &[impl Display]) -> String {
    let shown = items.iter().take(NAMES_SHOWN_MAX).map(ToString::to_string).collect::<Vec<_>>().join(", ");
    match items.len().saturating_sub(NAMES_SHOWN_MAX) {
        0 => shown,
        more => format!("{shown} and {more} more"),
    }
}
