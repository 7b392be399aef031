//! Commands about the node.

use crate::arguments::{Args, Keyword, excerpt, integer, unknown_subcommand};
use crate::glob;
use crate::outcome::{Outcome, TOO_MUCH, error, error_from};
use crate::reply::Reply;
use crate::request::{Call, Request};
use crate::table::{Command, Keys};
use bytesize::ByteSize;

/// Clients choose features by this. It is what Valkey says, too.
pub const REDIS_VERSION: &str = "7.2.4";
const PATTERN_BYTES_MAX: usize = 4096;

type Section = (&'static str, Vec<(&'static str, String)>);

pub fn time(call: &mut Call) -> Outcome {
    let wall_ms = call.keys.wall_ms;
    call.reply
        .bulks(&[wall_ms / 1000, wall_ms % 1000 * 1000].map(|number| number.to_string()));
    Ok(())
}

pub fn info(request: &mut Request) -> Outcome {
    let asked: Vec<_> = request.args[1..]
        .iter()
        .map(|name| Keyword::new(name))
        .collect();
    let is_asked = |title: &str| {
        let names = ["all", "default", "everything", &title.to_lowercase()];
        asked.is_empty() || asked.iter().any(|name| names.contains(&name.as_str()))
    };
    let print = |(title, lines): Section| {
        let lines: String = lines
            .iter()
            .map(|(name, value)| format!("{name}:{value}\r\n"))
            .collect();
        format!("# {title}\r\n{lines}")
    };
    let sections: Vec<_> = sections(request)
        .into_iter()
        .filter(|(title, _)| is_asked(title))
        .map(print)
        .collect();
    request.reply.text(&sections.join("\r\n"));
    Ok(())
}

pub fn config(request: &mut Request) -> Outcome {
    match (Keyword::new(request.args[1]).as_str(), &request.args[2..]) {
        ("get", patterns) if patterns.concat().len() > PATTERN_BYTES_MAX => return Err(TOO_MUCH),
        ("get", patterns @ [_, ..]) => {
            let mut settings = vec![
                ("disk-rate", request.host.disk_rate().to_string()),
                (
                    "maxmemory",
                    request.host.log().usage().capacity_bytes.to_string(),
                ),
                ("maxmemory-policy", "noeviction".to_owned()),
                (
                    "slowlog-log-slower-than",
                    request.shared.slowlog.threshold_us.to_string(),
                ),
                // Tools ask for these two before they start.
                ("appendonly", "no".to_owned()),
                ("save", String::new()),
            ];
            let patterns: Vec<_> = patterns
                .iter()
                .map(|pattern| pattern.to_ascii_lowercase())
                .collect();
            settings.retain(|(name, _)| {
                patterns
                    .iter()
                    .any(|pattern| glob::matches(pattern, name.as_bytes()))
            });
            request.reply.map(settings.len());
            settings
                .iter()
                .for_each(|(name, value)| request.reply.field(name).bulk(value));
        }
        ("set", [name, size]) if Keyword::new(name).as_str() == "disk-rate" => {
            let size: Option<ByteSize> = excerpt(size).parse().ok();
            let size = size.ok_or(error(
                "ERR disk-rate must be a size such as 5MB or 64MiB, or 0 for no limit",
            ))?;
            request.host.set_disk_rate(size.as_u64());
            request.reply.ok();
        }
        ("set", [name, us]) if name.eq_ignore_ascii_case(b"slowlog-log-slower-than") => {
            request.shared.slowlog.threshold_us = integer(us)?;
            request.reply.ok();
        }
        ("set", [name, _, ..]) => {
            let name = excerpt(name);
            return Err(error_from(format!(
                "ERR Unknown option or number of arguments for CONFIG SET - '{name}'"
            )));
        }
        _ => return Err(unknown_subcommand(request.args)),
    }
    Ok(())
}

pub fn command(request: &mut Request) -> Outcome {
    let subcommand = Keyword::new(request.args.get(1).copied().unwrap_or(b"info"));
    let reply = &mut *request.reply;
    match (
        subcommand.as_str(),
        request.args.get(2..).unwrap_or_default(),
    ) {
        ("count", []) => reply.integer(Command::all().count()),
        ("list", []) => reply.bulks(
            &Command::all()
                .map(|one| one.name().as_str().to_owned())
                .collect::<Vec<_>>(),
        ),
        ("info", []) => {
            reply.array(Command::all().count());
            Command::all().for_each(|command| describe(reply, command));
        }
        ("info", names) => {
            reply.array(names.len());
            for name in names {
                match Command::named(name) {
                    Some(command) => describe(reply, command),
                    None => reply.null(),
                }
            }
        }
        ("getkeys", args @ [_, ..]) => reply.bulks(&keys_of(args)?),
        _ => return Err(unknown_subcommand(request.args)),
    }
    Ok(())
}

fn keys_of(args: Args<'_>) -> Outcome<Vec<&[u8]>> {
    Command::named(args[0]).ok_or(error("ERR Invalid command specified"))?;
    let command = Command::find(args)
        .map_err(|_| error("ERR Invalid number of arguments specified for command"))?;
    let keys: Vec<_> = command.keys_in(args).collect();
    if keys.is_empty() {
        Err(error("ERR The command has no key arguments"))
    } else {
        Ok(keys)
    }
}

fn describe(reply: &mut Reply, command: &Command) {
    let flags: &[&str] = match (command.writes, command.keys) {
        (true, keys) if keys.are_movable() => &["write", "movablekeys"],
        (false, keys) if keys.are_movable() => &["readonly", "movablekeys"],
        (true, _) => &["write"],
        (false, Keys::None) => &[],
        (false, _) => &["readonly"],
    };
    reply.array(10);
    reply.bulk(command.name().as_str());
    reply.integer(command.arity);
    reply.set(flags.len());
    flags.iter().for_each(|flag| reply.status(flag));
    command
        .keys
        .positions()
        .into_iter()
        .for_each(|position| reply.integer(position));
    // No categories, tips, key specifications or subcommands.
    reply.set(0);
    (0..3).for_each(|_| reply.array(0));
}

fn sections(request: &mut Request) -> Vec<Section> {
    let (usage, shared) = (request.host.log().usage(), &*request.shared);
    let fixed = |name, value: &str| (name, value.to_owned());
    let server = vec![
        fixed("redis_version", REDIS_VERSION),
        fixed("redis_mode", "cluster"),
        fixed("server_name", "scatterback"),
        fixed("scatterback_version", env!("CARGO_PKG_VERSION")),
    ];
    let clients = vec![
        ("connected_clients", shared.connections.to_string()),
        ("blocked_clients", shared.waiters.clients().to_string()),
        ("total_blocking_keys", shared.waiters.keys().to_string()),
        ("held_clients", shared.connections_held.to_string()),
    ];
    let memory = vec![
        ("used_memory", usage.used_bytes.to_string()),
        ("used_memory_dataset", usage.live_bytes.to_string()),
        ("maxmemory", usage.capacity_bytes.to_string()),
        ("log_live_entry_bytes", usage.live_entry_bytes.to_string()),
        ("log_disk_bytes", usage.disk_bytes.to_string()),
        ("mem_clients_normal", shared.buffer_bytes.to_string()),
    ];
    let stats = vec![
        (
            "total_connections_received",
            shared.connections_ever.to_string(),
        ),
        ("total_commands_processed", shared.requests.to_string()),
    ];
    let keyspace = (usage.keys > 0).then(|| ("db0", format!("keys={}", usage.keys)));
    vec![
        ("Server", server),
        ("Clients", clients),
        ("Memory", memory),
        ("Persistence", vec![fixed("loading", "0")]),
        ("Stats", stats),
        (
            "Replication",
            vec![fixed("role", "master"), fixed("connected_slaves", "0")],
        ),
        ("Cluster", vec![fixed("cluster_enabled", "1")]),
        ("Keyspace", keyspace.into_iter().collect()),
        ("Scatterback", request.host.info()),
    ]
}
