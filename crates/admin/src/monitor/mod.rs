//! Metrics and health checks over HTTP, if asked for.
//!
//! The serving thread only copies its counters when it is asked. The rest happens on other threads.

mod coordinator;
mod copy;
mod metrics;
mod node;
mod proxy;

pub use copy::CopyStats;
pub use metrics::Metrics;

use crate::http::{self, NOT_FOUND, OK, Request, Response, UNAVAILABLE};
use crate::web::Site;
use std::net::TcpListener;
use std::time::{SystemTime, UNIX_EPOCH};

/// What a server says of itself at one instant.
pub trait Snapshot: Send + 'static {
    fn write_metrics(&self, metrics: &mut Metrics);

    /// Whether it is doing its whole job, and if not, why.
    fn readiness(&self) -> Result<(), &'static str>;

    /// Whether the cluster is still making up for its last absence.
    fn awaits_copies(&self) -> bool {
        false
    }
}

/// Answers HTTP requests for ever. `take_snapshot` returns None if the serving thread is stuck.
/// The site gets all other paths, and asks for no login, so it may be given only on loopback.
pub fn serve<S: Snapshot>(
    listener: &TcpListener,
    take_snapshot: impl Fn() -> Option<S> + Send + Sync + 'static,
    expiry: impl Fn() -> Option<SystemTime> + Send + Sync + 'static,
    site: Option<Site>,
) {
    let answer = move |request: &Request| {
        answer(&request.path, &take_snapshot, &expiry)
            .or_else(|| Some(site.as_ref()?.answer_on_loopback(request)))
            .unwrap_or_else(|| {
                Response::text(NOT_FOUND, "try /metrics, /health, /ready or /copied")
            })
    };
    http::serve(listener, None, answer);
}

fn answer<S: Snapshot>(
    path: &str,
    take_snapshot: impl FnOnce() -> Option<S>,
    expiry: impl Fn() -> Option<SystemTime>,
) -> Option<Response> {
    let answer: &dyn Fn(S) -> Response = match path {
        "/health" => &|_| Response::text(OK, "running"),
        "/ready" | "/copied" => &|snapshot| match snapshot.readiness() {
            Ok(()) if path == "/copied" && snapshot.awaits_copies() => {
                Response::text(UNAVAILABLE, "some data in the cluster still lacks a copy")
            }
            Ok(()) => Response::text(OK, "ready"),
            Err(why) => Response::text(UNAVAILABLE, why),
        },
        "/metrics" => &|snapshot| {
            let mut metrics = Metrics::default();
            metrics.build_info();
            let is_ready = snapshot.readiness().is_ok();
            metrics.gauge("ready", is_ready, "Whether /ready says so");
            let end = expiry().and_then(|it| it.duration_since(UNIX_EPOCH).ok());
            metrics.gauge("certificate_expiry_seconds", end.unwrap_or_default().as_secs(), "The Unix time at which a node's or coordinator's first certificate expires, or else 0");
            snapshot.write_metrics(&mut metrics);
            Response::of(prometheus::TEXT_FORMAT, metrics.encode())
        },
        _ => return None,
    };
    let stuck = || Response::text(UNAVAILABLE, "the serving thread is stuck");
    Some(take_snapshot().map_or_else(stuck, answer))
}
