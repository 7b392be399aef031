//! The program's log, which goes to standard error.
//!
//! A server has most to say when disks are in trouble, and a write to a log file on such a disk can
//! take longer than a lease. So a server's lines are written by a thread of their own, and are
//! dropped if that falls far behind. Errors are written at once, since the process may be about to
//! abort.

use clap::ValueEnum;
use std::io::{Write, stderr};
use tracing::Level;
use tracing_appender::non_blocking::{NonBlocking, NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::fmt::writer::{BoxMakeWriter, MakeWriterExt};

const LINES_WAITING_MAX: usize = 4096;

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Format {
    Text,
    Json,
}

/// A server gets a guard. Dropping it writes the lines that are still waiting, and ends the log.
pub fn start(level: Level, format: Format, is_server: bool) -> Option<WorkerGuard> {
    let (writer, guard) = if is_server {
        let (queue, guard) = in_background(stderr());
        let writer = stderr.with_max_level(Level::ERROR).or_else(queue);
        (BoxMakeWriter::new(writer), Some(guard))
    } else {
        (BoxMakeWriter::new(stderr), None)
    };
    // A log on a full disk must not stop a server.
    let logger = tracing_subscriber::fmt()
        .with_writer(writer)
        .log_internal_errors(false)
        .with_max_level(level);
    match format {
        Format::Text => logger.init(),
        Format::Json => logger.json().flatten_event(true).init(),
    }
    guard
}

fn in_background(file: impl Write + Send + 'static) -> (NonBlocking, WorkerGuard) {
    NonBlockingBuilder::default()
        .buffered_lines_limit(LINES_WAITING_MAX)
        .lossy(true)
        .thread_name("log")
        .finish(file)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_that_nobody_reads_holds_nobody_up() {
        let (reader, pipe) = std::io::pipe().unwrap();
        let (mut queue, _guard) = in_background(pipe);
        for _ in 0..LINES_WAITING_MAX * 2 {
            queue.write_all(&[b'x'; 1000]).unwrap();
        }
        assert!(queue.error_counter().dropped_lines() > 0);
        drop(reader);
    }
}
