//! What the proxy records of the commands that it answers or refuses itself. `INFO`, `LATENCY` and `SLOWLOG`
//! add that to what the nodes have recorded, so each command counts once, however many nodes it takes.

use crate::clients::Client;
use scatterback_client::Error;
use scatterback_commands::Command as Entry;
use scatterback_commands::families::slowlog::Slowlog;
use scatterback_commands::latency::report::Record;
use scatterback_commands::stats::Stats;
use scatterback_commands::tuning::{SLOWLOG_LENGTH_MAX, Tuning};
use scatterback_resp::frames;
use scatterback_resp::words::Args;
use std::time::{Duration, SystemTime};

/// These errors say that a transaction or a script has gone to no node.
const UNSENT: [&str; 3] = ["EXECABORT", "ERR EXEC without", "NOSCRIPT"];

pub struct Books {
    pub stats: Stats,
    pub slowlog: Slowlog,
    pub times: Record,
    pub tuning: Tuning,
}

impl Default for Books {
    fn default() -> Books {
        Books {
            stats: Stats::default(),
            slowlog: Slowlog::default(),
            times: Record::default(),
            // Its log stands for those of many nodes.
            tuning: Tuning {
                slowlog_length: SLOWLOG_LENGTH_MAX,
                ..Tuning::default()
            },
        }
    }
}

impl Books {
    /// For a command that was not simply passed on. Its reply is None if the pipeline gives it later.
    pub fn note(&mut self, client: &Client, args: Args, reply: &Result<Option<Vec<u8>>, Error>) {
        let Some((entry, arrived)) = client.last_command.get() else {
            return;
        };
        let error = match reply {
            Ok(reply) => reply.as_deref().and_then(frames::error),
            Err(Error::Server(text)) => Some(text.into()),
            Err(_) => None,
        };
        let error = error.unwrap_or_default();
        if error.starts_with("UNBLOCKED") {
            self.stats.count_rejected(entry);
        } else if !entry.is_proxys_own()
            && !UNSENT.iter().any(|it| error.starts_with(it))
            && client.unblocked.get().is_none()
        {
            return;
        }
        if let Some(multi) = Entry::named(b"multi").filter(|_| error.starts_with("EXECABORT")) {
            self.stats.count(multi, &[], 0, false);
        }
        self.stats.count(
            entry,
            args,
            0,
            !error.is_empty() && !error.starts_with("UNBLOCKED"),
        );
        if !error.is_empty() {
            self.stats.count_error(error.as_bytes());
        }
        if entry.is_proxys_own() {
            let (took, name) = (arrived.elapsed(), client.name.borrow());
            if self.tuning.tracks_latency {
                self.times.add_time(entry.full_name(args), took);
            }
            if (0..=took.as_micros() as i64).contains(&self.tuning.slow_us) {
                (self.slowlog).add(
                    args,
                    (client.addr, &name),
                    (wall_time().as_millis() as u64, took),
                    &self.tuning,
                );
            }
        }
    }

    /// The command was not even begun.
    pub fn note_rejection(&mut self, args: Args, error: &Error) {
        if let Error::Server(text) = error {
            self.stats.count_error(text.as_bytes());
            Entry::named(args[0]).inspect(|it| self.stats.count_rejected(it));
        }
    }

    /// For a `CONFIG SET` or `CONFIG RESETSTAT` that the nodes have taken. Most settings are only theirs.
    pub fn configure(&mut self, args: Args) {
        match *args {
            [_, _, name, value] => drop(self.tuning.set(name, value)),
            _ => (self.stats, self.times) = Default::default(),
        }
    }
}

pub fn wall_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}
