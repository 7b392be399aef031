//! `INFO`. Its lines have Redis's names, so that monitoring tools can read them.

use crate::arguments::Keyword;
use crate::outcome::Outcome;
use crate::pubsub::Scope;
use crate::request::Request;
use bytesize::ByteSize;
use scatterback_protocol::Build;
use scatterback_spec::REDIS_VERSION;
use std::fmt::Write;

type Lines = Vec<(String, String)>;
type Section = fn(&mut Request) -> Lines;

const SECTIONS: [(&str, Section); 11] = [
    ("Server", server),
    ("Clients", clients),
    ("Memory", memory),
    ("Persistence", |_| lines([("loading", &0)])),
    ("Stats", stats),
    ("Replication", |_| {
        lines([("role", &"master"), ("connected_slaves", &0)])
    }),
    ("Commandstats", |request| {
        request.shared.stats.command_lines()
    }),
    ("Errorstats", |request| request.shared.stats.error_lines()),
    ("Cluster", |_| lines([("cluster_enabled", &1)])),
    ("Keyspace", keyspace),
    ("Scatterback", scatterback),
];

pub fn info(request: &mut Request) -> Outcome {
    // This is how ioredis 5 greets, after its login and its name.
    if request.args.len() == 1 && request.session.requests <= 3 {
        request.session.greets_as_go_redis.get_or_insert(false);
    }
    let asked: Vec<_> = request.args[1..]
        .iter()
        .take(64)
        .map(|name| Keyword::new(name))
        .collect();
    let is_asked = |name: &str| {
        asked
            .iter()
            .any(|it| it.as_str().eq_ignore_ascii_case(name))
    };
    let (wants_all, wants_usual) = (
        is_asked("all") || is_asked("everything"),
        asked.is_empty() || is_asked("default"),
    );
    let mut sections = Vec::new();
    for (title, section) in SECTIONS {
        if wants_all || is_asked(title) || wants_usual && title != "Commandstats" {
            let mut text = format!("# {title}\r\n");
            for (name, value) in section(request) {
                write!(text, "{name}:{value}\r\n").expect("a string takes any text");
            }
            sections.push(text);
        }
    }
    request.reply.text(&sections.join("\r\n"));
    Ok(())
}

fn lines<const N: usize>(lines: [(&str, &dyn ToString); N]) -> Lines {
    lines
        .map(|(name, value)| (name.to_owned(), value.to_string()))
        .into()
}

fn server(request: &mut Request) -> Lines {
    let now = request.clock.now;
    let uptime_s = (now - request.shared.census.started_at.unwrap_or(now)).as_secs();
    let port = request
        .host
        .myself()
        .map_or(0, |it| it.profile.client_addr.port());
    lines([
        ("redis_version", &REDIS_VERSION),
        ("redis_mode", &"cluster"),
        ("server_name", &"scatterback"),
        ("scatterback_version", &Build::own().version()),
        ("scatterback_commit", &Build::own().commit()),
        ("os", &std::env::consts::OS),
        ("tcp_port", &port),
        ("uptime_in_seconds", &uptime_s),
        ("uptime_in_days", &(uptime_s / 86_400)),
    ])
}

fn clients(request: &mut Request) -> Lines {
    lines([
        ("connected_clients", &request.shared.census.connections),
        ("blocked_clients", &request.shared.waiters.clients()),
        ("total_blocking_keys", &request.shared.waiters.keys()),
        ("held_clients", &request.shared.census.connections_held),
    ])
}

fn memory(request: &mut Request) -> Lines {
    let (usage, shared) = (request.host.log().usage(), &*request.shared);
    lines([
        ("used_memory", &usage.used_bytes),
        (
            "used_memory_human",
            &ByteSize(usage.used_bytes).display().iec_short(),
        ),
        ("used_memory_dataset", &usage.live_bytes),
        (
            "used_memory_lua",
            &shared.sandbox.as_ref().map_or(0, |it| it.footprint()),
        ),
        ("used_memory_scripts", &shared.scripts.footprint()),
        ("number_of_cached_scripts", &shared.scripts.len()),
        ("maxmemory", &usage.capacity_bytes),
        ("maxmemory_policy", &"noeviction"),
        ("mem_allocator", &"log"),
        ("log_live_entry_bytes", &usage.live_entry_bytes),
        ("log_disk_bytes", &usage.disk_bytes),
        ("mem_clients_normal", &shared.census.buffer_bytes),
    ])
}

fn stats(request: &mut Request) -> Lines {
    let (shared, expired_unread) = (&*request.shared, request.host.log().usage().keys_expired);
    let (stats, subscriptions) = (&shared.stats, shared.pubsub.subscriptions());
    let log = request.host.myself().map(|it| it.log);
    let swept_before = stats.swept_before.filter(|it| Some(it.0) == log);
    let expired_unread = expired_unread - swept_before.map_or(0, |it| it.1);
    lines([
        (
            "total_connections_received",
            &shared.census.connections_ever,
        ),
        ("total_commands_processed", &shared.census.requests),
        ("total_net_input_bytes", &stats.input_bytes),
        ("total_net_output_bytes", &stats.output_bytes),
        ("expired_keys", &(stats.expired + expired_unread)),
        ("expired_fields", &stats.expired_fields),
        ("evicted_keys", &0),
        ("keyspace_hits", &stats.hits),
        ("keyspace_misses", &stats.misses),
        (
            "pubsub_channels",
            &subscriptions.names(Scope::Channel).len(),
        ),
        (
            "pubsub_patterns",
            &subscriptions.names(Scope::Pattern).len(),
        ),
        (
            "pubsubshard_channels",
            &subscriptions.names(Scope::Shard).len(),
        ),
        ("total_error_replies", &stats.errors),
    ])
}

fn keyspace(request: &mut Request) -> Lines {
    let usage = request.host.log().usage();
    let counts = format!(
        "keys={},expires={},avg_ttl=0,keys_with_volatile_items={}",
        usage.keys,
        usage.keys_expiring,
        request.host.log().due_hashes().count()
    );
    if usage.keys > 0 {
        lines([("db0", &counts)])
    } else {
        Lines::new()
    }
}

fn scatterback(request: &mut Request) -> Lines {
    let witnessed = ("reads_witnessed", request.shared.witnessed.to_string());
    let at_side_ports = (
        "requests_at_port_threads",
        request.shared.census.side_requests.to_string(),
    );
    let lines = request
        .host
        .info()
        .into_iter()
        .chain([witnessed, at_side_ports]);
    lines
        .map(|(name, value)| (name.to_owned(), value))
        .collect()
}
