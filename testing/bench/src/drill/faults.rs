//! What was done to the cluster, by the operator's list, and what the coordinators made of it, by
//! their logs.

use super::record::UnixMs;
use anyhow::{Context, Result, ensure};
use serde_json::Value;
use std::net::SocketAddr;

#[derive(Debug, PartialEq)]
pub struct Fault {
    /// A time shortly before the fault took effect.
    pub at: UnixMs,
    pub kind: String,
    pub victims: Vec<Victim>,
}

/// A node that a fault was aimed at.
#[derive(Debug, PartialEq)]
pub struct Victim {
    pub name: String,
    pub client_addr: SocketAddr,
}

/// A coordinator declared a node dead.
#[derive(Debug, PartialEq)]
pub struct Death {
    pub at: UnixMs,
    pub node: String,
}

/// Reads lines such as `1798837200.25 kill kv7=10.0.0.7:7000`, and sorts them by time.
pub fn parse_list(text: &str) -> Result<Vec<Fault>> {
    let lines = text.lines().map(str::trim);
    let lines = lines.filter(|line| !line.is_empty() && !line.starts_with('#'));
    let parse = |line: &str| parse_fault(line).with_context(|| format!("in `{line}`"));
    let mut faults: Vec<Fault> = lines.map(parse).collect::<Result<_>>()?;
    ensure!(!faults.is_empty(), "there is no fault in the list");
    faults.sort_by_key(|fault| fault.at);
    Ok(faults)
}

fn parse_fault(line: &str) -> Result<Fault> {
    let mut words = line.split_whitespace();
    let seconds: f64 = words.next().context("no time")?.parse()?;
    let kind = words.next().context("no kind of fault")?.to_owned();
    let victim = |word: &str| {
        let (name, addr) = word.split_once('=').context("a node is NAME=IP:PORT")?;
        Ok(Victim {
            name: name.into(),
            client_addr: addr.parse()?,
        })
    };
    Ok(Fault {
        at: (seconds * 1000.0) as u64,
        kind,
        victims: words.map(victim).collect::<Result<_>>()?,
    })
}

/// Finds the deaths in a coordinator's log, in either of its formats.
pub fn deaths(log: &str) -> Result<Vec<Death>> {
    let lines = log.lines().filter(|it| it.contains("declaring it dead"));
    let parse = |line| parse_death(line).with_context(|| format!("cannot read `{line}`"));
    lines.map(parse).collect()
}

fn parse_death(line: &str) -> Option<Death> {
    let json = serde_json::from_str::<Value>(line);
    let (time, node) = match &json {
        Ok(json) => (json["timestamp"].as_str()?, json["node"].as_str()?),
        Err(_) => (
            line.split(' ').next()?,
            line.split_once("node=\"")?.1.split('"').next()?,
        ),
    };
    let time = time.parse::<jiff::Timestamp>().ok()?;
    Some(Death {
        at: time.as_millisecond().try_into().ok()?,
        node: node.into(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_is_sorted_and_a_mistake_in_it_is_refused() {
        let faults = parse_list("# none\n9 store\n2.5 two a=10.0.0.1:7 b=10.0.0.2:7\n").unwrap();
        let brief: Vec<_> = faults.iter().map(|it| (it.at, it.victims.len())).collect();
        assert_eq!(brief, [(2500, 2), (9000, 0)]);
        assert!(parse_list("2.5 kill a").is_err());
    }

    #[test]
    fn deaths_are_found_in_both_formats_of_log() {
        let log = r#"1970-01-01T00:00:01.500000Z  WARN x: declaring it dead node="a" log=7
1970-01-01T00:00:02.000000Z  INFO x: recovered node="a"
{"timestamp":"1970-01-01T00:00:03.000000Z","message":"declaring it dead","node":"b"}"#;
        let found = deaths(log).unwrap();
        let found: Vec<_> = found.iter().map(|it| (it.at, &it.node[..])).collect();
        assert_eq!(found, [(1500, "a"), (3000, "b")]);
    }
}
