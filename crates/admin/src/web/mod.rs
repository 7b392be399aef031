//! The coordinators' web page. It is built into the program, and can change nothing.
//!
//! | file | concept |
//! |---|---|
//! | `feed` | the latest status, and the last minutes' traffic |
//! | `view` | those as `data.json`, which the page fetches every second |
//! | `assets` | the page itself: plain HTML, CSS and JavaScript, with no build step |

mod feed;
mod view;

pub use crate::http::Accept;
pub use feed::Outage;

use crate::http::{self, FORBIDDEN, NOT_FOUND, Request, Response, UNAUTHORIZED};
use base64::prelude::{BASE64_STANDARD, Engine};
use feed::Feed;
use scatterback_protocol::admin::Status;
use std::net::{IpAddr, TcpListener};
use std::sync::{Arc, Mutex};

const SCRIPT: &str = "text/javascript; charset=utf-8";

#[rustfmt::skip]
const ASSETS: [(&str, &str, &str); 9] = [
    ("/", "text/html; charset=utf-8", include_str!("assets/index.html")),
    ("/icon.svg", "image/svg+xml", include_str!("assets/icon.svg")),
    ("/page.css", "text/css; charset=utf-8", include_str!("assets/page.css")),
    ("/main.js", SCRIPT, include_str!("assets/main.js")),
    ("/dom.js", SCRIPT, include_str!("assets/dom.js")),
    ("/overview.js", SCRIPT, include_str!("assets/overview.js")),
    ("/charts.js", SCRIPT, include_str!("assets/charts.js")),
    ("/nodes.js", SCRIPT, include_str!("assets/nodes.js")),
    ("/history.js", SCRIPT, include_str!("assets/history.js")),
];

#[derive(Clone)]
pub struct Site(Arc<Mutex<Feed>>);

impl Site {
    /// `name` is this coordinator's. `ask` gets the status from whichever is active.
    pub fn start(
        name: String,
        ask: impl FnMut() -> Result<Status, Outage> + Send + 'static,
    ) -> std::io::Result<Site> {
        let site = Site(Arc::new(Mutex::new(Feed::new(name, Box::new(ask)))));
        let sampler = site.clone();
        let sample = move || {
            loop {
                std::thread::sleep(feed::UNWATCHED_PERIOD);
                sampler.feed().refresh();
            }
        };
        std::thread::Builder::new()
            .name("page".into())
            .spawn(sample)?;
        Ok(site)
    }

    /// Answers HTTPS requests for ever, from those whose address, name and password `admits` accepts.
    pub fn serve_with_login(
        self,
        listener: &TcpListener,
        tls: Accept,
        admits: impl Fn(IpAddr, &[u8], &[u8]) -> bool + Send + Sync + 'static,
    ) {
        let answer = move |request: &Request| match login(&request.authorization) {
            Some((name, password)) if admits(request.from, &name, &password) => {
                self.answer(&request.path, true)
            }
            _ => Response::text(UNAUTHORIZED, "log in as one of the cluster's users"),
        };
        http::serve(listener, Some(tls), answer);
    }

    /// Any site could have a browser read this port, by pointing a name of its own at loopback.
    pub(crate) fn answer_on_loopback(&self, request: &Request) -> Response {
        if is_beyond_dns(&request.host) {
            self.answer(&request.path, false)
        } else {
            Response::text(FORBIDDEN, "call this port by its address, or as localhost")
        }
    }

    fn answer(&self, path: &str, is_logged_in: bool) -> Response {
        match ASSETS.iter().find(|(name, ..)| *name == path) {
            Some(&(_, content_type, text)) => Response::of(content_type, text),
            None if path == "/data.json" => {
                let mut feed = self.feed();
                feed.refresh();
                Response::of(
                    "application/json",
                    view::of(&feed, is_logged_in).to_string(),
                )
            }
            None => Response::text(NOT_FOUND, "the page is at /"),
        }
    }

    fn feed(&self) -> std::sync::MutexGuard<'_, Feed> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

/// The name and the password in a header of HTTP's basic authentication.
fn login(authorization: &str) -> Option<(Vec<u8>, Vec<u8>)> {
    let (scheme, encoded) = authorization.split_once(' ')?;
    let both = BASE64_STANDARD.decode(encoded).ok()?;
    let colon = both.iter().position(|&byte| byte == b':')?;
    let login = (both[..colon].to_vec(), both[colon + 1..].to_vec());
    scheme.eq_ignore_ascii_case("basic").then_some(login)
}

/// Whether a `Host` header names the server in a way that no name server controls.
fn is_beyond_dns(host: &str) -> bool {
    let name = match host.rsplit_once(':') {
        Some((name, port)) if port.bytes().all(|byte| byte.is_ascii_digit()) => name,
        _ => host,
    };
    matches!(name, "" | "localhost") || name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_addresses_and_localhost_are_beyond_dns() {
        let good = [
            "127.78.0.1:9001",
            "localhost:80",
            "localhost",
            "[::1]:9",
            "[::1]",
        ];
        let bad = [
            "evil.example:9001",
            "localhost.evil.example",
            "127.0.0.1.example",
        ];
        assert!(good.into_iter().all(is_beyond_dns));
        assert!(!bad.into_iter().any(is_beyond_dns));
    }
}
