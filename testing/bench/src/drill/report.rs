//! `drill report`: a row of figures for each fault, and their medians and worst by kind of fault.
//!
//! Everything from one fault until the next counts toward the first, so the waits that a node's
//! return causes are included.

use super::faults::{self, Death, Fault};
use super::freeze;
use super::owners::Owners;
use super::record::{self, Class, Line, Owner, UnixMs, Wait};
use anyhow::{Context, Result, ensure};
use std::fmt::Write;
use std::ops::Range;
use std::path::{Path, PathBuf};

/// Report each fault's freeze by class of key, other keys' waits, and false deaths
#[derive(clap::Args)]
pub struct Report {
    /// The records that `drill load` wrote. Their machines' clocks and the coordinators' must agree
    /// to within 50 ms
    #[arg(required = true, value_name = "RECORD")]
    records: Vec<PathBuf>,
    /// A line for each fault: a Unix time just before it, a word for its kind, and
    /// NAME=IP:CLIENT_PORT for each node that it hit
    #[arg(long, value_name = "FILE")]
    faults: PathBuf,
    /// The coordinators' logs, from which false deaths are counted
    #[arg(long, required = true, value_delimiter = ',', value_name = "FILE,...")]
    logs: Vec<PathBuf>,
    /// Also write a row for each fault to this CSV file
    #[arg(long, value_name = "FILE")]
    rows: Option<PathBuf>,
}

/// All that was observed.
#[derive(Default)]
struct Evidence {
    /// In the order in which they were due.
    waits: Vec<Wait>,
    owners: Vec<Owner>,
    deaths: Vec<Death>,
    /// From when until when all the machines were sending.
    span: Range<UnixMs>,
}

/// The figures of one fault. If it hit several masters, each figure is the worst of theirs.
#[derive(Debug, Default, PartialEq)]
struct Row {
    kind: String,
    at: UnixMs,
    nodes: usize,
    slots: usize,
    /// From the time in the list until the first outage began, as a check on both.
    onset_ms: Option<u64>,
    freeze_ms: [Option<u64>; 6],
    /// See [`freeze::longest_stretch_ms`].
    longest_stretch_ms: u64,
    /// The longest wait for the victims' slots, in the freeze or after it. 0 means that none was
    /// slow, here and in the next two.
    longest_wait_ms: u64,
    other_reads_ms: u64,
    other_writes_ms: u64,
    deaths: usize,
    /// Deaths of nodes that the fault did not hit.
    false_deaths: usize,
}

impl Report {
    pub fn run(self) -> Result<()> {
        let faults = faults::parse_list(&read_text(&self.faults)?)?;
        let evidence = self.read_evidence()?;
        ensure!(
            faults.iter().all(|fault| evidence.span.contains(&fault.at)),
            "a fault lies outside the time that all the records cover"
        );
        let ends = faults.iter().skip(1).map(|next| next.at);
        let rows: Vec<Row> = (faults.iter().zip(ends.chain([UnixMs::MAX])))
            .map(|(fault, until)| evidence.row(fault, until))
            .collect();
        if let Some(path) = &self.rows {
            std::fs::write(path, csv(&rows, evidence.span.start)?)?;
        }
        print!("{}", summary(&rows)?);
        let early = evidence.deaths.iter().filter(|it| it.at < faults[0].at);
        println!("\nDeaths before the first fault: {}.", early.count());
        Ok(())
    }

    fn read_evidence(&self) -> Result<Evidence> {
        let mut evidence = Evidence {
            span: 0..UnixMs::MAX,
            ..Evidence::default()
        };
        for path in &self.records {
            for line in record::read(path)? {
                match line {
                    Line::Wait(wait) => evidence.waits.push(wait),
                    // Each record holds the changes to its own view, so two cannot be mixed.
                    Line::Owner(owner) if *path == self.records[0] => evidence.owners.push(owner),
                    Line::Owner(_) => {}
                    Line::Began(time) => evidence.span.start = evidence.span.start.max(time),
                    Line::Ended(time) => evidence.span.end = evidence.span.end.min(time),
                }
            }
        }
        evidence.waits.sort_unstable_by_key(|wait| wait.due);
        for path in &self.logs {
            evidence.deaths.extend(faults::deaths(&read_text(path)?)?);
        }
        Ok(evidence)
    }
}

impl Evidence {
    fn row(&self, fault: &Fault, until: UnixMs) -> Row {
        let owners = Owners::at(fault.at, &self.owners);
        let victim_of = |slot| {
            let master = owners.of(slot)?;
            fault.victims.iter().position(|it| it.client_addr == master)
        };
        let victims: Vec<Option<usize>> = (0..scatterback_protocol::slot::SLOT_COUNT)
            .map(victim_of)
            .collect();
        let mut row = Row {
            kind: fault.kind.clone(),
            at: fault.at,
            nodes: fault.victims.len(),
            slots: victims.iter().flatten().count(),
            ..Row::default()
        };
        let during = fault.at..until.min(self.span.end);
        let mut by_victim = vec![Vec::new(); fault.victims.len()];
        for wait in self.waits.iter().filter(|it| during.contains(&it.due)) {
            let longest = match victims[wait.slot] {
                Some(victim) => {
                    by_victim[victim].push(*wait);
                    &mut row.longest_wait_ms
                }
                None if wait.class.writes() => &mut row.other_writes_ms,
                None => &mut row.other_reads_ms,
            };
            *longest = wait.length_ms().max(*longest);
        }
        let deaths = || self.deaths.iter().filter(|it| during.contains(&it.at));
        let mut freezes = Vec::new();
        for (victim, waits) in fault.victims.iter().zip(&by_victim) {
            let death = deaths().filter(|it| it.node == victim.name);
            // The coordinator's clock may be wrong, so the record's own sighting of the new owner dates the death.
            let declared = death.map(|it| it.at).max().map(|at| {
                let seen = super::owners::departures(victim.client_addr, &self.owners);
                let seen = seen.filter(|it| during.contains(it));
                seen.min_by_key(|it| it.abs_diff(at)).unwrap_or(at)
            });
            freezes.extend(freeze::measure(waits, declared));
            row.longest_stretch_ms = freeze::longest_stretch_ms(waits).max(row.longest_stretch_ms);
        }
        row.onset_ms = freezes.iter().map(|it| it.began - fault.at).min();
        row.freeze_ms = Class::ALL.map(|class| {
            let of_class = freezes.iter().map(|it| it.by_class_ms[class as usize]);
            of_class.flatten().max()
        });
        for death in deaths() {
            if fault.victims.iter().any(|it| it.name == death.node) {
                row.deaths += 1;
            } else {
                row.false_deaths += 1;
            }
        }
        row
    }
}

fn csv(rows: &[Row], began: UnixMs) -> Result<String> {
    let classes = Class::NAMES.map(|name| name.replace('-', "_") + "_ms");
    let mut text = format!(
        "second,fault,nodes,slots,onset_ms,{},\
         longest_stretch_ms,longest_wait_ms,other_reads_ms,other_writes_ms,deaths,false_deaths\n",
        classes.join(",")
    );
    let cell = |ms: Option<u64>| ms.map_or(String::new(), |ms| ms.to_string());
    for row in rows {
        let (second, freezes) = ((row.at - began) / 1000, row.freeze_ms.map(cell).join(","));
        write!(text, "{second},{},{},{},", row.kind, row.nodes, row.slots)?;
        write!(text, "{},{freezes},", cell(row.onset_ms))?;
        write!(text, "{},", row.longest_stretch_ms)?;
        write!(text, "{},{},", row.longest_wait_ms, row.other_reads_ms)?;
        write!(text, "{},{},", row.other_writes_ms, row.deaths)?;
        writeln!(text, "{}", row.false_deaths)?;
    }
    Ok(text)
}

/// A table in Markdown, with a line for each kind of fault in the order of its first use.
fn summary(rows: &[Row]) -> Result<String> {
    let mut text = format!(
        "Each figure is the median and then the worst, in milliseconds.\n\n\
         | fault | times | {} | longest stretch | longest wait | other reads | other writes | \
         false deaths |\n|{}\n",
        Class::NAMES.join(" | "),
        "---|".repeat(13)
    );
    let mut kinds: Vec<&str> = Vec::new();
    for row in rows {
        if !kinds.contains(&row.kind.as_str()) {
            kinds.push(&row.kind);
        }
    }
    for kind in kinds {
        let rows: Vec<&Row> = rows.iter().filter(|row| row.kind == kind).collect();
        let spread = |figure: &dyn Fn(&Row) -> Option<u64>| {
            median_and_worst(rows.iter().filter_map(|row| figure(row)).collect())
        };
        let freezes = Class::ALL.map(|class| spread(&|row| row.freeze_ms[class as usize]));
        writeln!(
            text,
            "| {kind} | {} | {} | {} | {} | {} | {} | {} |",
            rows.len(),
            freezes.join(" | "),
            spread(&|row| Some(row.longest_stretch_ms)),
            spread(&|row| Some(row.longest_wait_ms)),
            spread(&|row| Some(row.other_reads_ms)),
            spread(&|row| Some(row.other_writes_ms)),
            rows.iter().map(|row| row.false_deaths).sum::<usize>()
        )?;
    }
    Ok(text)
}

/// Of an even number of figures, the median is the worse of the middle two.
fn median_and_worst(mut figures: Vec<u64>) -> String {
    figures.sort_unstable();
    match &figures[..] {
        [] => "none".into(),
        [only] => only.to_string(),
        [.., worst] => format!("{}, {worst}", figures[figures.len() / 2]),
    }
}

fn read_text(path: &Path) -> Result<String> {
    let bytes = std::fs::read(path).with_context(|| path.display().to_string())?;
    Ok(String::from_utf8_lossy(&bytes).into_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fault_is_charged_with_the_slots_that_its_victim_had_just_before_it() {
        let owner = |seen, first, last, master: &str| Owner {
            seen,
            first,
            last,
            master: master.parse().unwrap(),
        };
        let wait = |class, slot, due, answered| Wait {
            due,
            answered,
            slot,
            class,
        };
        let death = |at, node: &str| Death {
            at,
            node: node.into(),
        };
        let evidence = Evidence {
            owners: vec![
                owner(0, 0, 99, "10.0.0.1:7"),
                owner(500, 10, 99, "10.0.0.2:7"),
                owner(1300, 0, 9, "10.0.0.2:7"),
            ],
            waits: vec![
                wait(Class::Cold, 5, 100, 900),
                wait(Class::Cold, 5, 1020, 1320),
                wait(Class::New, 50, 1030, 1130),
                wait(Class::Absent, 50, 1040, 1100),
                wait(Class::Cold, 5, 9000, 9900),
            ],
            deaths: vec![death(1100, "a"), death(2000, "b"), death(9000, "b")],
            span: 0..10_000,
        };
        let fault = &faults::parse_list("1 kill a=10.0.0.1:7").unwrap()[0];
        let expected = Row {
            kind: "kill".into(),
            at: 1000,
            nodes: 1,
            slots: 10,
            onset_ms: Some(20),
            freeze_ms: [None, None, Some(300), None, None, None],
            longest_stretch_ms: 300,
            longest_wait_ms: 300,
            other_reads_ms: 60,
            other_writes_ms: 100,
            deaths: 1,
            false_deaths: 1,
        };
        assert_eq!(evidence.row(fault, 8000), expected);
    }

    #[test]
    fn a_coordinators_wrong_clock_does_not_make_the_replay_pass_for_the_freeze() {
        for declared in [1150, 1350, 2500] {
            let owner = |(seen, master): (_, &str)| Owner {
                seen,
                first: 0,
                last: 9,
                master: master.parse().unwrap(),
            };
            let wait = |(due, answered)| Wait {
                due,
                answered,
                slot: 5,
                class: Class::Cold,
            };
            let evidence = Evidence {
                owners: [(0, "10.0.0.1:7"), (1180, "10.0.0.2:7")].map(owner).into(),
                waits: [(1100, 1220), (1300, 2100)].map(wait).into(),
                deaths: vec![Death {
                    at: declared,
                    node: "a".into(),
                }],
                span: 0..10_000,
            };
            let fault = &faults::parse_list("1 kill a=10.0.0.1:7").unwrap()[0];
            let row = evidence.row(fault, 8000);
            assert_eq!(row.freeze_ms[Class::Cold as usize], Some(120), "{declared}");
        }
    }
}
