//! `scatterback status`: one screen, whatever the cluster's size.

use crate::flags::Target;
use clap::Args;
use scatterback_admin::status::{Refusals, Summary, render, render_store};
use scatterback_protocol::admin::{AdminReply, AdminRequest, Status};
use scatterback_protocol::slot::SLOT_COUNT;
use scatterback_runtime::admin::Admin;
use std::io::{IsTerminal, Write, stdout};
use std::process::ExitCode;
use std::time::Duration;

const TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Args)]
#[command(
    after_help = "Exits with 0 if all is well, 3 if a slot is not served, 4 if nodes or the store \
    refuse writes, and 1 if no coordinator answers."
)]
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

#[derive(serde::Serialize)]
struct Json<'a> {
    summary: Summary<'a>,
    #[serde(flatten)]
    status: &'a Status,
}

pub fn run(flags: &Flags) -> anyhow::Result<ExitCode> {
    let mut admin = flags.target.admin()?;
    let show = |status: &Status| match flags.json {
        true => serde_json::to_string(&Json {
            summary: Summary::of(status),
            status,
        }),
        false => Ok(render(status, flags.all)),
    };
    if !flags.watch {
        let status = ask(&mut admin)?;
        // A reader such as `head` may have seen enough.
        writeln!(stdout(), "{}", show(&status)?).ok();
        let refuses = !Refusals::of(&status).causes.is_empty() || status.store.refusal().is_some();
        return Ok(match status.slots_served {
            SLOT_COUNT if refuses => ExitCode::from(4),
            SLOT_COUNT => ExitCode::SUCCESS,
            _ => ExitCode::from(3),
        });
    }
    let clear_screen = if stdout().is_terminal() && !flags.json {
        "\x1b[H\x1b[2J"
    } else {
        ""
    };
    loop {
        let text = match ask(&mut admin) {
            Ok(status) => show(&status)?,
            Err(error) if flags.json => {
                serde_json::json!({ "error": error.to_string() }).to_string()
            }
            Err(error) => error.to_string(),
        };
        if writeln!(stdout(), "{clear_screen}{text}").is_err() {
            return Ok(ExitCode::SUCCESS);
        }
        std::thread::sleep(Duration::from_secs(1));
    }
}

/// If no coordinator is active, the store is the likely cause, so the error says how it is.
fn ask(admin: &mut Admin) -> anyhow::Result<Status> {
    admin.status(TIMEOUT).map_err(|error| {
        let mut lines = vec![error.to_string()];
        if let Ok(AdminReply::Store(store)) = admin.ask(&AdminRequest::Store, Duration::ZERO) {
            lines.extend(render_store(&store));
        }
        anyhow::anyhow!(lines.join("\n"))
    })
}
