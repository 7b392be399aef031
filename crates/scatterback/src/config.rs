//! Makes every flag of a server an environment variable and a key in a TOML file as well.
//!
//! The flags are the one definition. `--data-dir` is also `SCATTERBACK_DATA_DIR` and `data-dir`,
//! and the first of these three that is given wins. A key belongs to a command's table, such as
//! `[node]`, or stands above the tables and then applies to every command that has it.

use anyhow::{Context, Result, bail};
use clap::parser::ValueSource;
use clap::{Arg, ArgAction, Command};
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use toml::{Table, Value};

pub const ENV_PREFIX: &str = "SCATTERBACK_";
pub const PASSWORD_ENV: &str = "SCATTERBACK_PASSWORD";

const SERVERS: [&str; 4] = ["node", "coordinator", "store-member", "proxy"];
/// Of a tool's flags, only those that say where the cluster is. `--yes` must be typed.
const TARGET_FLAGS: [&str; 2] = ["coordinators", "tls-dir"];
const CONFIG: &str = "config";
const NO_SPIN: &str = "no_spin";
/// A node's `no-spin` is short for turning these off, so it overrides them and they override it.
pub const NO_SPIN_PARTS: [&str; 2] = ["spin", "replication_thread"];

/// Adds `--config` and the environment variables.
pub fn extend(program: Command) -> Command {
    program.mut_args(with_env).mut_subcommands(|command| {
        if !is_configured(&command) {
            return command;
        }
        let name = command.get_name().to_owned();
        let config = Arg::new(CONFIG)
            .long(CONFIG)
            .value_name("FILE")
            .value_parser(clap::value_parser!(PathBuf));
        let config = config
            .help("A TOML file of settings. The environment overrides it, and flags override both");
        command
            .mut_args(|arg| {
                if is_setting(&name, &arg) {
                    with_env(arg)
                } else {
                    arg
                }
            })
            .arg(with_env(config))
    })
}

/// Adds to `argv` what the file says and nothing else does.
pub fn with_file(program: &Command, mut argv: Vec<OsString>) -> Result<Vec<OsString>> {
    // The real parse reports what is wrong with the command line.
    let Ok(matches) = program
        .clone()
        .ignore_errors(true)
        .try_get_matches_from(&argv)
    else {
        return Ok(argv);
    };
    let Some((name, given)) = matches.subcommand() else {
        return Ok(argv);
    };
    let Ok(Some(path)) = given.try_get_one::<PathBuf>(CONFIG) else {
        return Ok(argv);
    };
    let is_given = |id: &str| {
        matches!(
            given.value_source(id),
            Some(ValueSource::CommandLine | ValueSource::EnvVariable)
        )
    };
    let mut added = Vec::new();
    for (arg, values) in
        read(program, name, path).with_context(|| format!("in {}", path.display()))?
    {
        let id = arg.get_id().as_str();
        let is_shorthand = name == "node" && id == NO_SPIN && !values.is_empty();
        let is_turned_off =
            NO_SPIN_PARTS.contains(&id) && matches!(given.try_get_one(NO_SPIN), Ok(Some(true)));
        if is_given(id) || is_turned_off {
            continue;
        } else if is_shorthand && NO_SPIN_PARTS.into_iter().any(is_given) {
            let others = NO_SPIN_PARTS.into_iter().filter(|it| !is_given(it));
            added.extend(others.map(|it| format!("--{}=off", it.replace('_', "-")).into()));
        } else {
            added.extend(values.into_iter().map(OsString::from));
        }
    }
    let end = argv
        .iter()
        .position(|word| word == "--")
        .unwrap_or(argv.len());
    argv.splice(end..end, added);
    Ok(argv)
}

/// They are not errors, because container platforms make up variables that begin with a service's
/// name.
pub fn unknown_variables(program: &Command) -> Vec<String> {
    let args = || {
        program
            .get_subcommands()
            .chain([program])
            .flat_map(Command::get_arguments)
    };
    let names = std::env::vars_os().filter_map(|(name, _)| name.into_string().ok());
    let is_known =
        |name: &str| name == PASSWORD_ENV || args().any(|arg| arg.get_env() == Some(name.as_ref()));
    names
        .filter(|name| name.starts_with(ENV_PREFIX) && !is_known(name))
        .collect()
}

/// The settings for this command, each as words of a command line. The whole file is checked.
fn read<'a>(
    program: &'a Command,
    command: &str,
    path: &Path,
) -> Result<Vec<(&'a Arg, Vec<String>)>> {
    let file: Table = std::fs::read_to_string(path)?.parse()?;
    let commands: Vec<_> = program
        .get_subcommands()
        .filter(|it| is_configured(it))
        .map(Command::get_name)
        .collect();
    let mut settings = Table::new();
    let mut own = Table::new();
    for (key, value) in file {
        let Value::Table(table) = value else {
            check_key(program, &commands, &key)?;
            settings.insert(key, value);
            continue;
        };
        if !commands.contains(&key.as_str()) {
            bail!(
                "unknown table [{key}]: the tables are {}",
                commands.join(", ")
            );
        }
        table.keys().try_for_each(|inner| {
            check_key(program, &[&key], inner).with_context(|| format!("[{key}]"))
        })?;
        if key == command {
            own = table;
        }
    }
    settings.extend(own);
    let applicable =
        settings_of(program, command).filter_map(|arg| Some((arg, settings.get(arg.get_long()?)?)));
    applicable
        .map(|(arg, value)| Ok((arg, words(arg, value)?)))
        .collect()
}

fn check_key(program: &Command, commands: &[&str], key: &str) -> Result<()> {
    let known = commands
        .iter()
        .flat_map(|command| settings_of(program, command))
        .filter_map(Arg::get_long);
    match known
        .map(|known| (strsim::damerau_levenshtein(key, known), known))
        .min()
    {
        Some((0, _)) => Ok(()),
        Some((1..=3, similar)) => bail!("unknown key {key}: is it {similar}?"),
        _ => bail!("unknown key {key}: the keys are the flags that --help lists"),
    }
}

fn words(arg: &Arg, value: &Value) -> Result<Vec<String>> {
    let key = arg.get_long().unwrap_or_default();
    let word = |value: &Value| match value {
        Value::String(text) => Ok(format!("--{key}={text}")),
        Value::Integer(number) => Ok(format!("--{key}={number}")),
        _ => bail!("{key} must be a string or a whole number"),
    };
    let words = match (arg.get_action(), value) {
        (ArgAction::SetTrue, Value::Boolean(is_on)) => {
            Vec::from_iter(is_on.then(|| format!("--{key}")))
        }
        (ArgAction::SetTrue, _) => bail!("{key} must be true or false"),
        (_, Value::Boolean(is_on)) if key == "split-writes" => vec![format!("--{key}={is_on}")],
        (ArgAction::Append, Value::Array(values)) => {
            values.iter().map(word).collect::<Result<_>>()?
        }
        _ => vec![word(value)?],
    };
    Ok(words)
}

pub fn settings_of<'a>(program: &'a Command, command: &str) -> impl Iterator<Item = &'a Arg> {
    let own = program
        .find_subcommand(command)
        .into_iter()
        .flat_map(Command::get_arguments);
    own.chain(program.get_arguments())
        .filter(|arg| arg.get_env().is_some() && arg.get_id() != CONFIG)
}

fn is_configured(command: &Command) -> bool {
    command
        .get_arguments()
        .any(|arg| arg.get_long() == Some("tls-dir"))
}

fn is_setting(command: &str, arg: &Arg) -> bool {
    arg.get_long()
        .is_some_and(|long| SERVERS.contains(&command) || TARGET_FLAGS.contains(&long))
}

fn with_env(arg: Arg) -> Arg {
    let name = arg
        .get_long()
        .unwrap_or_default()
        .to_uppercase()
        .replace('-', "_");
    if arg.get_env().is_some() {
        arg
    } else {
        arg.env(format!("{ENV_PREFIX}{name}"))
    }
}
