//! The command line.

#[cfg(test)]
mod flag_list;

use crate::{
    accept_loss, accept_time, archive, certs, config, confirm_disks, drain, flags, following,
    generate, local, logging, mirror, output, raise_level, server, snapshots, status, store_member,
    users,
};
use clap::error::ErrorKind;
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use scatterback_metastore::{Sqlite, serve_parent};
use scatterback_protocol::Build;
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use tracing::Level;

/// An in-memory key-value store that speaks the Redis Cluster protocol, keeps its backups on disk,
/// and recovers a crashed server's keys within seconds. To try it, run `scatterback local up`.
#[derive(Parser)]
#[command(name = "scatterback", version = Build::own().to_string())]
struct Cli {
    #[command(subcommand)]
    command: Command,
    /// How much to log: error, warn, info, debug or trace
    #[arg(
        long,
        global = true,
        env = "SCATTERBACK_LOG",
        default_value = "info",
        value_name = "LEVEL"
    )]
    #[arg(display_order = 100)]
    log_level: Level,
    /// The format of log messages. With json, each line is one object
    #[arg(
        long,
        global = true,
        default_value = "text",
        value_name = "FORMAT",
        display_order = 100
    )]
    log_format: logging::Format,
}

#[derive(Subcommand)]
enum Command {
    /// Start, grow or stop a whole cluster on this machine
    #[command(subcommand)]
    Local(local::Command),
    /// Run a node, which serves some hash slots from memory and keeps other nodes' backups on disk
    Node(server::node::Flags),
    /// Run a coordinator, which detects dead nodes and directs their recovery
    Coordinator(server::coordinator::Flags),
    /// Run a proxy, which shows a cluster as one plain Redis server and hides its failures
    Proxy(server::proxy::Flags),
    /// Show whether every slot is served, and if not, why
    Status(status::Flags),
    /// Move all slots and backup copies off a node, so that it can be removed
    Drain(drain::Flags),
    /// Write the data of a running cluster to a folder, in Redis's RDB format
    Snapshot(snapshots::take::Flags),
    /// Keep a cluster's history in a folder, so that `restore --at` can go back to any second
    Archive(archive::keep::Flags),
    /// Load a snapshot, RDB files from Redis or Valkey, or a time of an archive into a running cluster
    Restore(archive::rewind::RewindFlags),
    /// Copy a live Redis or Valkey into a cluster, follow its changes, and switch over
    Follow(following::Flags),
    /// Keep a live copy of a cluster in another cluster, a Valkey or a Redis
    Mirror(mirror::Flags),
    /// Give up a part of a dead node's data that is gone for good. Its keys stay refused until
    /// they are written again
    AcceptLoss(accept_loss::Flags),
    /// List the keys that get -TORN since an accepted loss, or end that by deleting or releasing them
    Torn(snapshots::torn::Flags),
    /// Vouch for the disks after a power cut, so that recoveries which wait because of the
    /// coordinators' --confirm-disks go on
    ConfirmDisks(confirm_disks::Flags),
    /// Let the cluster's date follow the machines' clocks, after most of them have stepped ahead
    AcceptTime(accept_time::Flags),
    /// End an upgrade: let the cluster use newer formats, which older builds cannot read
    RaiseFeatureLevel(raise_level::Flags),
    /// Run a member of the coordinators' etcd, guarded so that an old or empty disk cannot undo a
    /// commit
    StoreMember(store_member::Flags),
    /// Make every machine's settings, certificates and systemd units from one description of a
    /// cluster
    Generate(generate::Flags),
    /// Make TLS certificates for a new cluster, or for more of its machines
    Certs(certs::Flags),
    /// Add a user with a new password to a users file
    AddUser(users::Flags),
    /// A coordinator starts this to use the embedded store for it
    #[command(hide = true)]
    StoreFile { path: PathBuf },
    /// A node starts this to report its exit to the coordinators
    #[command(hide = true)]
    Watcher(server::watcher::Flags),
}

pub fn main() -> ExitCode {
    crate::core_dumps::leave_memory_out_if_unwanted();
    Build::set_own_commit(env!("BUILT_FROM_COMMIT"));
    let program = config::extend(Cli::command());
    let argv = match config::with_file(&program, std::env::args_os().collect()) {
        Ok(argv) => argv,
        Err(error) => {
            eprintln!("error: {error:#}");
            return ExitCode::from(2);
        }
    };
    let cli = match parse(program.clone(), argv) {
        Ok(cli) => cli,
        Err(help) if !help.use_stderr() => help.exit(),
        Err(help) if help.kind() == ErrorKind::DisplayHelpOnMissingArgumentOrSubcommand => {
            help.exit()
        }
        Err(error) => {
            eprintln!("{}", one_line(&error));
            return ExitCode::from(2);
        }
    };
    let is_server = matches!(
        cli.command,
        Command::Node(_) | Command::Coordinator(_) | Command::Proxy(_)
    );
    let log = logging::start(cli.log_level, cli.log_format, is_server);
    if is_server {
        tracing::info!("Scatterback {}", Build::own());
    }
    for name in config::unknown_variables(&program) {
        tracing::warn!("the environment has {name}, which is not a setting");
    }
    let outcome = run(cli.command).and_then(|code| output::check().map(|()| code));
    drop(log);
    match outcome {
        Ok(code) => code,
        Err(error) => {
            match cli.log_format {
                logging::Format::Text => eprintln!("error: {error:#}"),
                logging::Format::Json => tracing::error!("{error:#}"),
            }
            ExitCode::FAILURE
        }
    }
}

fn parse(program: clap::Command, argv: Vec<OsString>) -> Result<Cli, clap::Error> {
    let matches = program.try_get_matches_from(argv)?;
    for given in std::iter::successors(Some(&matches), |it| Some(it.subcommand()?.1)) {
        let paths = given
            .ids()
            .filter_map(|id| given.try_get_many::<PathBuf>(id.as_str()).ok()?);
        (paths.flatten().try_for_each(|path| flags::check_path(path)))
            .map_err(|why| clap::Error::raw(ErrorKind::InvalidValue, why))?;
    }
    Cli::from_arg_matches(&matches)
}

fn run(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Local(command) => command.run()?,
        Command::Node(flags) => server::node::run(flags)?,
        Command::Coordinator(flags) => server::coordinator::run(flags)?,
        Command::Proxy(flags) => server::proxy::run(flags)?,
        Command::Status(flags) => return status::run(&flags),
        Command::Drain(flags) => drain::run(&flags)?,
        Command::Snapshot(flags) => snapshots::take::run(&flags)?,
        Command::Restore(flags) => archive::rewind::run(flags)?,
        Command::Archive(flags) => archive::keep::run(&flags)?,
        Command::Follow(flags) => following::run(&flags)?,
        Command::Mirror(flags) => mirror::run(&flags)?,
        Command::ConfirmDisks(flags) => confirm_disks::run(&flags)?,
        Command::AcceptLoss(flags) => accept_loss::run(&flags)?,
        Command::Torn(flags) => snapshots::torn::run(&flags)?,
        Command::AcceptTime(flags) => accept_time::run(&flags)?,
        Command::RaiseFeatureLevel(flags) => raise_level::run(&flags)?,
        Command::StoreMember(flags) => store_member::run(flags)?,
        Command::Generate(flags) => generate::run(&flags, &check_settings)?,
        Command::Certs(flags) => certs::run(&flags)?,
        Command::AddUser(flags) => users::run(&flags)?,
        Command::Watcher(flags) => server::watcher::run(flags)?,
        Command::StoreFile { path } => serve_parent(Sqlite::new(path))?,
    }
    Ok(ExitCode::SUCCESS)
}

/// Reads a file of settings as that command would, and runs nothing.
fn check_settings(command: &str, file: &Path) -> anyhow::Result<()> {
    let program = config::extend(Cli::command());
    let argv = [
        "scatterback".into(),
        command.into(),
        "--config".into(),
        file.into(),
    ];
    // The file is a draft, so its path would tell the reader nothing.
    let argv = config::with_file(&program, argv.into());
    let argv = argv.map_err(|error| anyhow::anyhow!("{command}: {}", error.root_cause()))?;
    let cli = parse(program, argv);
    let cli = cli.map_err(|error| anyhow::anyhow!("{command}: {}", one_line(&error)))?;
    match cli.command {
        Command::Node(flags) => flags.check(),
        _ => Ok(()),
    }
}

/// Whether a file of settings can give this command this key.
pub(crate) fn has_setting(command: &str, key: &str) -> bool {
    config::settings_of(&config::extend(Cli::command()), command)
        .any(|it| it.get_long() == Some(key))
}

/// The complaint and any tip, without the usage that follows them.
fn one_line(error: &clap::Error) -> String {
    let text = error.to_string();
    let is_usage =
        |part: &str| part.starts_with("Usage:") || part.starts_with("For more information");
    let parts = text.split("\n\n").take_while(|part| !is_usage(part));
    parts
        .map(|part| part.split_whitespace().collect::<Vec<_>>().join(" "))
        .collect::<Vec<_>>()
        .join("; ")
}
