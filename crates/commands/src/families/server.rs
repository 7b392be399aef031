//! Commands about the node.

use crate::arguments::{Args, Keyword, excerpt, help, integer};
use crate::glob;
use crate::outcome::{Outcome, SYNTAX, TOO_MUCH, error, error_from};
use crate::reply::Reply;
use crate::request::Request;
use crate::stats::Stats;
use crate::written::{admission, settings};
use scatterback_datatypes::Call;
use scatterback_keyspace::string;
use scatterback_protocol::stamp::Stamp;
use scatterback_spec::{Command, Keys};

const PATTERN_BYTES_MAX: usize = 4096;

/// A node in doubt gives its best guess, which helps an operator. But a script would act on that.
pub fn time(call: &mut Call) -> Outcome {
    let wall_ms = call.keys.calendar.date_ms(match call.is_scripted {
        true => call.keys.now_ms(),
        false => call.keys.rough_ms(),
    });
    let micros = wall_ms % 1000 * 1000 + u64::from(call.keys.micros);
    let time = [wall_ms / 1000 + micros / 1_000_000, micros % 1_000_000];
    call.reply.bulks(&time.map(|number| number.to_string()));
    call.keys.note_time_shown(call.is_scripted);
    Ok(())
}

pub fn config(request: &mut Request) -> Outcome {
    match (Keyword::new(request.args[1]).as_str(), &request.args[2..]) {
        ("get", patterns) if patterns.concat().len() > PATTERN_BYTES_MAX => return Err(TOO_MUCH),
        ("get", patterns @ [_, ..]) => {
            let (data_bytes, room_bytes) = request.host.log().data_and_room_bytes();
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
                (
                    "value-bytes-max",
                    request.host.log().value_bytes_max().to_string(),
                ),
                ("string-bytes-max", string::CHUNKED_BYTES_MAX.to_string()),
                ("data-bytes-max", (data_bytes + room_bytes).to_string()),
                ("data-bytes-free", room_bytes.to_string()),
                // Tools ask for these two before they start.
                ("appendonly", "no".to_owned()),
                ("save", String::new()),
            ];
            let patterns: Vec<_> = patterns
                .iter()
                .map(|pattern| pattern.to_ascii_lowercase())
                .collect();
            // The patterns and the names are too short to use up the budget.
            let mut budget = glob::Budget::new(usize::MAX);
            settings.retain(|(name, _)| {
                let matches = |it: &Vec<u8>| budget.matches(it, name.as_bytes()) == Some(true);
                patterns.iter().any(matches)
            });
            request.tally.work += budget.spent();
            request.reply.map(settings.len());
            settings
                .iter()
                .for_each(|(name, value)| request.reply.field(name).bulk(value));
        }
        ("resetstat", []) => {
            let swept = request.host.log().usage().keys_expired;
            request.shared.stats = Stats::default();
            request.shared.stats.swept_before = request.host.myself().map(|it| (it.log, swept));
            request.reply.ok();
        }
        ("set", [_, _, word, stamp]) if Keyword::new(word).as_str() == "yield" => {
            admission::adopt(
                request,
                Stamp::split(stamp).and_then(|it| it.1).ok_or(SYNTAX)?,
            )?;
            request.args = &request.args[..4];
            return config(request);
        }
        ("set", [name, size]) if Keyword::new(name).as_str() == "disk-rate" => {
            let rate = crate::sizes::rate(&String::from_utf8_lossy(size));
            let rate = rate.map_err(|why| error_from(format!("ERR disk-rate: {why}")))?;
            settings::admit(request, "disk-rate")?;
            request.host.set_disk_rate(rate);
            request.reply.ok();
        }
        ("set", [name, us]) if name.eq_ignore_ascii_case(b"slowlog-log-slower-than") => {
            let us = integer(us)?;
            settings::admit(request, "slowlog-log-slower-than")?;
            request.shared.slowlog.threshold_us = us;
            request.reply.ok();
        }
        ("set", [name, _, ..]) => {
            let name = excerpt(name);
            return Err(error_from(format!(
                "ERR Unknown option or number of arguments for CONFIG SET - '{name}'"
            )));
        }
        _ => return help(request.args, request.reply),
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
        ("docs", names) => {
            let mut commands: Vec<_> = names.iter().filter_map(|it| Command::named(it)).collect();
            commands.sort_by_key(|command| command.number);
            commands.dedup_by_key(|command| command.number);
            if names.is_empty() {
                commands.extend(Command::all());
            }
            reply.map(commands.len());
            commands.into_iter().for_each(|it| document(reply, it));
        }
        ("getkeys", args @ [_, ..]) => reply.bulks(&keys_of(args)?),
        _ => return help(request.args, request.reply),
    }
    Ok(())
}

fn keys_of(args: Args<'_>) -> Outcome<Vec<&[u8]>> {
    if !Command::exists(args) {
        return Err(error("ERR Invalid command specified"));
    }
    let command = Command::find(args)
        .map_err(|_| error("ERR Invalid number of arguments specified for command"))?;
    let keys: Vec<_> = command.keys_in(args).collect();
    if keys.is_empty() {
        Err(error("ERR The command has no key arguments"))
    } else {
        Ok(keys)
    }
}

/// `redis-cli` shows this as its help.
fn document(reply: &mut Reply, command: &Command) {
    reply.field(command.name().as_str()).map(3);
    reply.field("summary").bulk(command.usage);
    reply.field("since").bulk(env!("CARGO_PKG_VERSION"));
    reply.field("group").bulk(command.family.to_lowercase());
}

fn describe(reply: &mut Reply, command: &Command) {
    let mut flags = match (command.flags, command.writes, command.keys) {
        ([], true, _) => vec!["write"],
        ([], false, Keys::None) => vec![],
        ([], false, _) => vec!["readonly"],
        (special, ..) => special.to_vec(),
    };
    flags.extend(command.keys.are_movable().then_some("movablekeys"));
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
