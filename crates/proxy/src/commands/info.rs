//! `INFO`, as one plain server would answer it. The figures on data are sums over the nodes.

use super::whole;
use crate::cluster::Caller;
use crate::replies;
use crate::request::Origin;
use crate::{Proxy, lock};
use scatterback_protocol::Build;
use scatterback_resp::frames;
use scatterback_resp::words::{Args, Keyword};
use scatterback_spec::REDIS_VERSION;
use std::sync::Mutex;
use std::time::Duration;
use tokio::time::Instant;

/// The sections that come from the nodes. The last is given only if it is asked for.
const SUMMED: [&str; 4] = ["Memory", "Stats", "Keyspace", "Commandstats"];
/// Many clients ask for `INFO` when they connect, and must not wait for a silent node.
const NODE_TIMEOUT: Duration = Duration::from_millis(100);
/// In a larger cluster the sums are kept for a while, longer for each further node.
const NODES_ASKED_FREELY: usize = 16;
const KEPT_PER_NODE: Duration = Duration::from_millis(100);

/// A title, and lines with a name and a value each.
type Section = (&'static str, Vec<(String, String)>);

/// The latest sums, and until when they may be used.
#[derive(Default)]
pub struct Sums(Mutex<Option<(Instant, Vec<Section>)>>);

pub async fn info(proxy: &Proxy, origin: Origin, args: Args<'_>) -> Vec<u8> {
    let asked: Vec<_> = args[1..].iter().map(|name| Keyword::new(name)).collect();
    let names = |word: &str| {
        asked
            .iter()
            .any(|name| name.as_str().eq_ignore_ascii_case(word))
    };
    let is_asked = |title: &str| {
        let is_default = (asked.is_empty() || names("default")) && title != "Commandstats";
        is_default || names(title) || names("all") || names("everything")
    };
    let mut sections = own_sections(proxy);
    if SUMMED.into_iter().any(is_asked) {
        sections.extend(proxy.common.sums.get(proxy, origin).await);
    }
    let print = |(title, lines): &Section| {
        let lines = lines
            .iter()
            .map(|(name, value)| format!("{name}:{value}\r\n"));
        format!("# {title}\r\n{}", lines.collect::<String>())
    };
    let text: Vec<_> = sections
        .iter()
        .filter(|(title, _)| is_asked(title))
        .map(print)
        .collect();
    replies::build(origin.caller.resp3, |reply| reply.text(&text.join("\r\n")))
}

fn own_sections(proxy: &Proxy) -> Vec<Section> {
    let stats = proxy.stats();
    let (counters, uptime_s) = (&stats.counters, proxy.common.started_at.elapsed().as_secs());
    let line = |name: &str, value: &dyn ToString| (name.to_owned(), value.to_string());
    let server = vec![
        line("redis_version", &REDIS_VERSION),
        line("redis_mode", &"standalone"),
        line("server_name", &"scatterback"),
        line("scatterback_version", &Build::own().version()),
        line("scatterback_commit", &Build::own().commit()),
        line("os", &std::env::consts::OS),
        line("arch_bits", &usize::BITS),
        line("process_id", &std::process::id()),
        line("run_id", &format!("{:040x}", proxy.common.id)),
        line("uptime_in_seconds", &uptime_s),
        line("uptime_in_days", &(uptime_s / 86_400)),
    ];
    let clients = vec![
        line("connected_clients", &stats.clients),
        line("blocked_clients", &counters.blocked.get()),
        line("maxclients", &proxy.common.config.clients_max),
    ];
    let own = vec![
        line("proxy_nodes", &stats.nodes),
        line("proxy_maps", &counters.maps.get()),
        line("proxy_commands", &counters.commands.get()),
        line("proxy_retries", &counters.retries.get()),
        line("proxy_requests_waiting", &counters.waiting.get()),
        line("proxy_timeouts", &counters.timeouts.get()),
        line("proxy_in_doubt", &counters.in_doubt.get()),
        line("proxy_late_writes", &counters.late.get()),
        line("proxy_shed_clients", &counters.shed.get()),
        line("proxy_buffer_bytes", &stats.buffer_bytes),
        line("proxy_evictions", &stats.evictions),
    ];
    vec![
        ("Server", server),
        ("Clients", clients),
        ("Persistence", vec![line("loading", &0)]),
        (
            "Replication",
            vec![line("role", &"master"), line("connected_slaves", &0)],
        ),
        ("Cluster", vec![line("cluster_enabled", &0)]),
        ("Proxy", own),
    ]
}

impl Sums {
    pub fn forget(&self) {
        lock(&self.0).take();
    }

    async fn get(&self, proxy: &Proxy, origin: Origin) -> Vec<Section> {
        let now = Instant::now();
        let nodes = proxy.cluster.map().nodes().len();
        let until = now + KEPT_PER_NODE * nodes.saturating_sub(NODES_ASKED_FREELY) as u32;
        if let Some((kept_until, sections)) = &mut *lock(&self.0) {
            if now < *kept_until {
                return sections.clone();
            }
            // While this client asks the nodes, others get the old sums.
            *kept_until = until;
        }
        let caller = Caller {
            resp3: false,
            ..origin.caller
        };
        let origin = Origin { caller, ..origin };
        let replies =
            whole::ask_all(&proxy.cluster, origin, &[b"INFO", b"all"], NODE_TIMEOUT).await;
        let texts = replies
            .iter()
            .filter_map(|reply| str::from_utf8(frames::string(reply)?).ok());
        let sections = add_up(texts);
        *lock(&self.0) = Some((until, sections.clone()));
        sections
    }
}

fn add_up<'a>(texts: impl Iterator<Item = &'a str>) -> Vec<Section> {
    let mut sections = Vec::from(SUMMED.map(|title| (title, Vec::new())));
    for section in texts.flat_map(|text| text.split("# ")) {
        let mut lines = section.lines();
        let title = lines.next();
        let Some((_, sums)) = sections.iter_mut().find(|(it, _)| Some(*it) == title) else {
            continue;
        };
        for (name, value) in lines.filter_map(|line| line.split_once(':')) {
            match sums
                .iter_mut()
                .find(|(it, _): &&mut (String, String)| it == name)
            {
                Some((_, sum)) => *sum = add(sum, value),
                None => sums.push((name.to_owned(), value.to_owned())),
            }
        }
    }
    // A size that is rounded for people cannot be added up. It follows the exact one.
    for (_, lines) in &mut sections {
        for at in (1..lines.len()).rev() {
            if let (true, Ok(bytes)) = (lines[at].0.ends_with("_human"), lines[at - 1].1.parse()) {
                lines[at].1 = bytesize::ByteSize(bytes).display().iec_short().to_string();
            }
        }
    }
    sections
}

/// Adds whole numbers, also within lists such as `keys=1,expires=0`. Of all else it keeps the first.
fn add(first: &str, second: &str) -> String {
    let add_item = |(first, second): (&str, &str)| {
        let start = first.find('=').map_or(0, |position| position + 1);
        let number = |item: &str| item.get(start..)?.parse::<u64>().ok();
        match number(first).zip(number(second)) {
            Some((one, other)) => format!("{}{}", &first[..start], one.saturating_add(other)),
            None => first.to_owned(),
        }
    };
    let items: Vec<_> = first
        .split(',')
        .zip(second.split(','))
        .map(add_item)
        .collect();
    items.join(",")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_are_added_and_words_are_kept() {
        let node = "# Server\r\nport:1\r\n\r\n# Memory\r\nused:7\r\npolicy:none\r\n\r\n# Keyspace\r\ndb0:keys=2,expires=1\r\n";
        let lines = add_up([node, node].into_iter())
            .into_iter()
            .flat_map(|(_, lines)| lines);
        let lines: Vec<_> = lines
            .map(|(name, value)| format!("{name}:{value}"))
            .collect();
        assert_eq!(lines, ["used:14", "policy:none", "db0:keys=4,expires=2"]);
    }
}
