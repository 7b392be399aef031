//! Metrics and health checks over HTTP, if asked for.
//!
//! The serving thread only copies its counters when it is asked. The rest happens on other threads.

mod coordinator;
mod node;
mod page;

use crate::flags;
use anyhow::{Result, anyhow, ensure};
use clap::Args;
use page::Page;
use scatterback_protocol::Addr;
use scatterback_protocol::machine::Machine;
use scatterback_runtime::Driver;
use std::time::Duration;
use tiny_http::{Header, Response, Server};

/// A serving thread that takes longer than this over a turn counts as stuck.
const PATIENCE: Duration = Duration::from_secs(2);
/// So that no flood of requests can keep the serving thread busy.
const PAUSE: Duration = Duration::from_millis(10);

#[derive(Args)]
pub struct Options {
    /// Answer HTTP requests for /metrics, /health and /ready here [default: nowhere]
    #[arg(long, value_name = "HOST:PORT", value_parser = flags::address)]
    metrics_addr: Option<Addr>,
    /// Let --metrics-addr be beyond loopback. It shows no keys or values, but has no password or TLS
    #[arg(long)]
    public_metrics: bool,
}

/// What a server says of itself at one instant.
pub trait Snapshot: Send + 'static {
    fn write_metrics(&self, page: &mut Page);

    /// Whether it is doing its whole job, and if not, why.
    fn readiness(&self) -> Result<(), &'static str>;
}

impl Options {
    pub fn start<M: Machine + 'static, S: Snapshot>(
        &self,
        driver: &mut Driver<M>,
        take_snapshot: fn(&mut M) -> S,
    ) -> Result<()> {
        let Some(addr) = self.metrics_addr else { return Ok(()) };
        ensure!(
            addr.ip().is_loopback() || self.public_metrics,
            "--metrics-addr {addr} lets anyone on that network read the metrics: add --public-metrics"
        );
        let server = Server::http(addr).map_err(|error| anyhow!("cannot listen on {addr}: {error}"))?;
        let inspector = driver.inspector();
        let plain_text = Header::from_bytes("Content-Type", "text/plain; version=0.0.4; charset=utf-8")
            .expect("the header is well formed");
        std::thread::Builder::new().name("monitor".into()).spawn(move || {
            for request in server.incoming_requests() {
                let (code, body) = answer(request.url(), || inspector.ask(PATIENCE, take_snapshot));
                let response = Response::from_string(body).with_status_code(code);
                request.respond(response.with_header(plain_text.clone())).ok();
                std::thread::sleep(PAUSE);
            }
        })?;
        Ok(())
    }
}

fn answer<S: Snapshot>(url: &str, take_snapshot: impl FnOnce() -> Option<S>) -> (u16, String) {
    let answer: fn(S) -> (u16, String) = match url.split('?').next() {
        Some("/health") => |_| (200, "running\n".into()),
        Some("/ready") => |snapshot| match snapshot.readiness() {
            Ok(()) => (200, "ready\n".into()),
            Err(why) => (503, format!("{why}\n")),
        },
        Some("/metrics") => |snapshot| {
            let mut page = Page::default();
            page.build_info();
            page.gauge("ready", snapshot.readiness().is_ok(), "Whether /ready says so");
            snapshot.write_metrics(&mut page);
            (200, page.text)
        },
        _ => return (404, "try /metrics, /health or /ready\n".into()),
    };
    take_snapshot().map_or((503, "the serving thread is stuck\n".into()), answer)
}
