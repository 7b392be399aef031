//! The flags that open a server's port for metrics and health checks.

use crate::{expiry, flags};
use anyhow::{Context, Result, ensure};
use clap::Args;
use scatterback_admin::monitor::{self, Snapshot};
use scatterback_admin::web::Site;
use scatterback_protocol::Addr;
use scatterback_protocol::machine::Machine;
use scatterback_runtime::Driver;
use std::net::TcpListener;
use std::path::PathBuf;
use std::sync::Mutex;
use std::time::Duration;

/// A serving thread that takes longer than this over a turn counts as stuck.
const TIMEOUT: Duration = Duration::from_secs(2);
/// Before each question, so that no flood of requests can keep the serving thread busy.
const PAUSE: Duration = Duration::from_millis(10);

#[derive(Args)]
pub struct Options {
    /// Answer HTTP requests for /metrics, /health and /ready here. On loopback, a coordinator
    /// serves its web page here too [default: nowhere]
    #[arg(long, value_name = "HOST:PORT", value_parser = flags::address)]
    metrics_addr: Option<Addr>,
    /// Allow a --metrics-addr other than loopback. That port shows no keys or values, but has no
    /// password or TLS
    #[arg(long)]
    public_metrics: bool,
}

impl Options {
    /// Whether only this machine can reach the port, so that it may show the web page as well.
    pub fn is_on_loopback(&self) -> bool {
        self.metrics_addr
            .is_some_and(|addr| addr.ip().is_loopback())
    }

    pub fn start<M: Machine + 'static, S: Snapshot>(
        &self,
        tls_dir: Option<PathBuf>,
        driver: &mut Driver<M>,
        take_snapshot: fn(&mut M) -> S,
        site: Option<Site>,
    ) -> Result<()> {
        let inspector = driver.inspector();
        tls_dir.iter().cloned().for_each(expiry::warn_daily);
        self.start_with(
            move |timeout| inspector.ask(timeout, take_snapshot),
            site,
            tls_dir,
        )
    }

    /// `ask` is called on other threads, and returns None if it has no answer in the time given.
    pub fn start_with<S: Snapshot>(
        &self,
        ask: impl Fn(Duration) -> Option<S> + Send + 'static,
        site: Option<Site>,
        tls_dir: Option<PathBuf>,
    ) -> Result<()> {
        let Some(addr) = self.metrics_addr else {
            return Ok(());
        };
        ensure!(
            addr.ip().is_loopback() || self.public_metrics,
            "--metrics-addr {addr} lets anyone on that network read the metrics: add --public-metrics"
        );
        let listener =
            TcpListener::bind(addr).with_context(|| format!("cannot listen on {addr}"))?;
        let ask = Mutex::new(ask);
        let ask = move || {
            let ask = ask.lock().expect("nothing panics under this lock");
            std::thread::sleep(PAUSE);
            ask(TIMEOUT)
        };
        let site = site.filter(|_| self.is_on_loopback());
        let expiry = move || Some(expiry::earliest(tls_dir.as_ref()?)?.0);
        let serve = move || monitor::serve(&listener, ask, expiry, site);
        std::thread::Builder::new()
            .name("monitor".into())
            .spawn(serve)?;
        Ok(())
    }
}
