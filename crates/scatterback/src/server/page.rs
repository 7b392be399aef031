//! The flags that open a coordinator's web page to other machines.

use super::Common;
use crate::{flags, users};
use anyhow::{Context, Result};
use clap::Args;
use scatterback_admin::web::{Outage, Site};
use scatterback_commands::guesses::{Guesser, Guesses, LOGIN_DELAY};
use scatterback_protocol::Addr;
use scatterback_protocol::admin::{AdminReply, AdminRequest, Status};
use scatterback_runtime::admin::Admin;
use scatterback_runtime::clock;
use scatterback_runtime::tls::{Acceptor, PeerTls};
use scatterback_spec::role_of;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::Duration;

/// This is long enough for a standby to take over.
const TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Args)]
#[group(id = "page")]
pub struct Options {
    /// Serve the web page here, with TLS and a login. It needs --tls-dir and --users-file
    /// [default: only at --metrics-addr, if that is on loopback]
    #[arg(long, value_name = "HOST:PORT", value_parser = flags::address)]
    page_addr: Option<Addr>,
    /// The file of users who may log in at --page-addr, whatever their roles. `scatterback
    /// add-user` writes it
    #[arg(long, value_name = "FILE")]
    users_file: Option<PathBuf>,
}

impl Options {
    /// Returns the site, unless no port is to show it. `addr` is this coordinator's peer address.
    pub(super) fn start(
        &self,
        common: &Common,
        addr: Addr,
        tls: Option<PeerTls>,
    ) -> Result<Option<Site>> {
        if self.page_addr.is_none() && !common.monitor.is_on_loopback() {
            return Ok(None);
        }
        // A standby names the active coordinator, which is asked from then on.
        let mut admin = Admin::new(vec![addr])
            .with_tls(tls)
            .calling_from(common.peer_addr.ip());
        let site = Site::start(common.name(), move || ask(&mut admin))?;
        if let Some(page_addr) = self.page_addr {
            let both = common.tls_dir.as_deref().zip(self.users_file.as_deref());
            let (tls_dir, users_file) =
                both.context("--page-addr needs both --tls-dir and --users-file")?;
            serve(site.clone(), page_addr, tls_dir, users_file)?;
        }
        Ok(Some(site))
    }
}

fn serve(site: Site, addr: Addr, tls_dir: &Path, users_file: &Path) -> Result<()> {
    let acceptor = Acceptor::for_clients(tls_dir);
    let acceptor = acceptor.context("--page-addr needs a certificate for browsers")?;
    let accept = move || acceptor.accept();
    let users = users::follow(users_file, |_| ())?;
    let guesses = Mutex::<Guesses>::default();
    let admits = move |ip, name: &[u8], password: &[u8]| {
        let guesser = Guesser {
            ip: Some(ip),
            is_logged_in: false,
        };
        let guesses = || guesses.lock().expect("nothing panics under this lock");
        if guesses().are_many_from(guesser, clock::now()) {
            std::thread::sleep(LOGIN_DELAY);
        }
        let is_right = role_of(&users.get(), name, password).is_some();
        if !is_right {
            guesses().note(guesser, name, &users.get(), clock::now());
        }
        is_right
    };
    let listener = TcpListener::bind(addr).with_context(|| format!("cannot listen on {addr}"))?;
    let serve = move || site.serve_with_login(&listener, Box::new(accept), admits);
    std::thread::Builder::new()
        .name("page".into())
        .spawn(serve)?;
    Ok(())
}

fn ask(admin: &mut Admin) -> Result<Status, Outage> {
    admin.status(TIMEOUT).map_err(|error| Outage {
        why: error.0,
        store: match admin.ask(&AdminRequest::Store, Duration::ZERO) {
            Ok(AdminReply::Store(store)) => Box::new(store),
            _ => Box::default(),
        },
    })
}
