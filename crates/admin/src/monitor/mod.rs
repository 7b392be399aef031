//! Metrics and health checks over HTTP, if asked for.
//!
//! The serving thread only copies its counters when it is asked. The rest happens on other threads.

mod coordinator;
mod http;
mod node;
mod page;
mod proxy;

pub use page::Page;

use http::{NOT_FOUND, OK, Response, UNAVAILABLE};
use std::net::TcpListener;

/// What a server says of itself at one instant.
pub trait Snapshot: Send + 'static {
    fn write_metrics(&self, page: &mut Page);

    /// Whether it is doing its whole job, and if not, why.
    fn readiness(&self) -> Result<(), &'static str>;
}

/// Answers HTTP requests for ever. `take_snapshot` returns None if the serving thread is stuck.
pub fn serve<S: Snapshot>(
    listener: &TcpListener,
    take_snapshot: impl Fn() -> Option<S> + Send + Sync + 'static,
) {
    http::serve(listener, move |path| answer(path, &take_snapshot));
}

fn answer<S: Snapshot>(path: &str, take_snapshot: impl FnOnce() -> Option<S>) -> Response {
    let answer: fn(S) -> Response = match path {
        "/health" => |_| (OK, "running\n".into()),
        "/ready" => |snapshot| match snapshot.readiness() {
            Ok(()) => (OK, "ready\n".into()),
            Err(why) => (UNAVAILABLE, format!("{why}\n")),
        },
        "/metrics" => |snapshot| {
            let mut page = Page::default();
            page.build_info();
            page.gauge(
                "ready",
                snapshot.readiness().is_ok(),
                "Whether /ready says so",
            );
            snapshot.write_metrics(&mut page);
            (OK, page.text)
        },
        _ => return (NOT_FOUND, "try /metrics, /health or /ready\n".into()),
    };
    take_snapshot().map_or(
        (UNAVAILABLE, "the serving thread is stuck\n".into()),
        answer,
    )
}
