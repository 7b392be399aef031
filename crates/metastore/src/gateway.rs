//! Calls to etcd's JSON gateway, in which bytes are base64, numbers are strings and defaults are
//! left out.

use crate::tls::StoreTls;
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use scatterback_names::Host;
use scatterback_runtime::Live;
use scatterback_runtime::tls::Realm;
use serde_json::Value;
use std::time::Duration;
use ureq::unversioned::resolver::{ResolvedSocketAddrs, Resolver};
use ureq::unversioned::transport::{DefaultConnector, NextTimeout};
use ureq::{Agent, config::Config, http::Uri};

const REPLY_BYTES_MAX: u64 = 1 << 30;
/// A machine that is switched off refuses no connection, and each look at it would take whole timeouts.
const CONNECT_TIMEOUT_MIN: Duration = Duration::from_millis(300);

/// Clones share their connections.
#[derive(Clone)]
pub struct Gateway {
    agent: Live<Agent>,
    is_tls: bool,
}

impl Gateway {
    pub fn new(timeout: Duration, tls: Option<&StoreTls>) -> Gateway {
        let following = tls.and_then(|StoreTls { dir, .. }| {
            let (files, dir) = (Realm::Store.files(dir), dir.clone());
            let load = move || StoreTls::load(&dir).map(|tls| agent(timeout, Some(&tls)));
            Live::of_files("the certificates for the store", files, load).ok()
        });
        Gateway {
            agent: following.unwrap_or_else(|| Live::fixed(agent(timeout, tls))),
            is_tls: tls.is_some(),
        }
    }

    pub fn post(&self, member: Host, path: &str, body: &Value) -> Result<Value, String> {
        read(
            member,
            self.agent
                .get()
                .post(url(member, self.is_tls) + path)
                .send(body.to_string()),
        )
    }

    pub fn get(&self, member: Host, path: &str) -> Result<Value, String> {
        self.get_with(member, path, None)
    }

    pub fn get_with(
        &self,
        member: Host,
        path: &str,
        header: Option<(&str, String)>,
    ) -> Result<Value, String> {
        let mut request = self.agent.get().get(url(member, self.is_tls) + path);
        if let Some((name, value)) = header {
            request = request.header(name, value);
        }
        read(member, request.call())
    }
}

fn agent(timeout: Duration, tls: Option<&StoreTls>) -> Agent {
    let config = Agent::config_builder()
        .timeout_global(Some(timeout))
        .timeout_connect(Some((timeout / 3).max(CONNECT_TIMEOUT_MIN)))
        .http_status_as_error(false);
    let config = config.tls_config(tls.map(|tls| tls.caller.clone()).unwrap_or_default());
    // Over TLS, etcd logs a warning for each request that has an `Accept` header.
    let config = config.accept("");
    Agent::with_parts(config.proxy(None).build(), DefaultConnector::new(), Known)
}

/// Takes a name's last known addresses, so that no commit waits for DNS.
#[derive(Debug)]
struct Known;

impl Resolver for Known {
    fn resolve(
        &self,
        uri: &Uri,
        _: &Config,
        _: NextTimeout,
    ) -> Result<ResolvedSocketAddrs, ureq::Error> {
        let host = uri
            .authority()
            .and_then(|it| it.as_str().parse::<Host>().ok());
        let addr = host.and_then(|it| it.addresses().first().copied());
        let mut found = self.empty();
        found.push(addr.ok_or(ureq::Error::HostNotFound)?);
        Ok(found)
    }
}

/// Calls several members side by side, so that the silent ones cost one timeout between them.
pub fn at_once<Member: Send, Answer: Send>(
    members: impl IntoIterator<Item = Member>,
    call: impl Fn(Member) -> Answer + Sync,
) -> Vec<Answer> {
    std::thread::scope(|scope| {
        let start = |member| scope.spawn(|| call(member));
        let calls: Vec<_> = members.into_iter().map(start).collect();
        let answers = calls.into_iter().map(|call| call.join());
        answers.map(|it| it.expect("no call panics")).collect()
    })
}

pub fn url(addr: Host, is_tls: bool) -> String {
    format!("{}://{addr}", if is_tls { "https" } else { "http" })
}

pub fn to_base64(bytes: impl AsRef<[u8]>) -> String {
    STANDARD.encode(bytes)
}

pub fn bytes(value: &Value) -> Option<Vec<u8>> {
    STANDARD.decode(value.as_str()?).ok()
}

pub fn number(value: &Value) -> u64 {
    value
        .as_str()
        .and_then(|digits| digits.parse().ok())
        .unwrap_or(0)
}

pub fn list(value: &Value) -> &[Value] {
    value.as_array().map_or(&[], Vec::as_slice)
}

fn read(
    member: Host,
    response: Result<ureq::http::Response<ureq::Body>, ureq::Error>,
) -> Result<Value, String> {
    let failed = |error: ureq::Error| format!("{member}: {error}");
    let (head, mut body) = response.map_err(failed)?.into_parts();
    let text = body
        .with_config()
        .limit(REPLY_BYTES_MAX)
        .read_to_vec()
        .map_err(failed)?;
    match serde_json::from_slice::<Value>(&text) {
        Ok(value) if head.status.is_success() => Ok(value),
        Ok(value) => {
            // From 3.6 on, etcd sends only the second of these.
            let why = value["error"].as_str().or(value["message"].as_str());
            Err(format!("{member}: {}", why.unwrap_or(head.status.as_str())))
        }
        Err(_) => Err(format!("{member}: {}, without JSON", head.status)),
    }
}
