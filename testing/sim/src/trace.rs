//! Prints what happens in a simulation, the code's own `tracing` events included.

use scatterback_protocol::Time;
use std::cell::Cell;
use std::io::{self, Write};
use tracing::Level;
use tracing_subscriber::fmt::format::Writer;

thread_local! {
    static NOW: Cell<Time> = const { Cell::new(Time(0)) };
}

/// INFO has the faults, DEBUG the clients and most messages, and TRACE everything.
pub fn traced<T>(level: Level, work: impl FnOnce() -> T) -> T {
    let timer: fn(&mut Writer) -> std::fmt::Result =
        |out| write!(out, "{:11.6}", NOW.get().0 as f64 / 1e9);
    let format = tracing_subscriber::fmt()
        .with_max_level(level)
        .with_timer(timer);
    let subscriber = format
        .with_target(false)
        .with_writer(|| ShortLines)
        .finish();
    tracing::subscriber::with_default(subscriber, work)
}

pub(crate) fn set_time(now: Time) {
    NOW.set(now);
}

/// Leaves out most of each string of bytes, which may be a whole segment.
struct ShortLines;

impl Write for ShortLines {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let (mut out, text) = (io::stdout().lock(), String::from_utf8_lossy(line));
        let text = text.replace("\\\\", "").replace("\\\"", "");
        for (index, part) in text.split('"').enumerate() {
            let is_bytes = index % 2 == 1 && part.contains('\\');
            write!(out, "{}", if is_bytes { ".." } else { part })?;
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        io::stdout().flush()
    }
}
