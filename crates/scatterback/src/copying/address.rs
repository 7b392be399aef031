//! A server as its clients name it.

use crate::users;
use anyhow::{Context, bail, ensure};
use percent_encoding::percent_decode_str;
use scatterback_client::{Host, Login, Options, Tls};
use scatterback_runtime::tls::read_text;
use std::path::Path;
use std::str::FromStr;
use url::Url;

const DEFAULT_PORT: u16 = 6379;

/// `HOST:PORT`, or `redis[s]://[USER@]HOST[:PORT][/0]`.
#[derive(Clone)]
pub struct Address {
    pub host: Host,
    wants_tls: bool,
    user: Option<String>,
}

impl FromStr for Address {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Address> {
        let scheme = if text.contains("://") { "" } else { "redis://" };
        let url = Url::parse(&format!("{scheme}{text}"))?;
        let wants_tls = match url.scheme() {
            "redis" | "valkey" => false,
            "rediss" | "valkeys" => true,
            _ => bail!("it must begin with redis:// or rediss://"),
        };
        ensure!(
            matches!(url.path(), "" | "/" | "/0") && url.query().or(url.fragment()).is_none(),
            "it can name only database 0, and no options"
        );
        ensure!(
            url.password().is_none(),
            "it has a password, which every user of this machine could read in the list of processes. \
            Put that in a file, and give --from-password-file"
        );
        let host = url.host_str().context("it names no host")?;
        let host = format!("{host}:{}", url.port().unwrap_or(DEFAULT_PORT));
        let user = percent_decode_str(url.username()).decode_utf8()?;
        Ok(Address {
            host: host.parse().map_err(anyhow::Error::msg)?,
            wants_tls,
            user: (!user.is_empty()).then(|| user.into()),
        })
    }
}

impl Address {
    pub fn options(
        &self,
        ca_file: Option<&Path>,
        password_file: Option<&Path>,
        certificate_and_key: Option<(&Path, &Path)>,
    ) -> anyhow::Result<Options> {
        let host = self.host;
        ensure!(
            ca_file.is_some() || !self.wants_tls,
            "TLS with {host} needs the file of the authority to trust, such as /etc/ssl/certs/ca-certificates.crt"
        );
        let trust = |path| {
            let tls = Tls::trusting(&read_text(path)?)?.also_named(&[host]);
            anyhow::Ok(match certificate_and_key {
                Some((certificate, key)) => {
                    tls.showing(&read_text(certificate)?, &read_text(key)?)?
                }
                None => tls,
            })
        };
        let password = password_file.map(users::read_password).transpose()?;
        let login = match (self.user.clone(), password) {
            (Some(user), None) => bail!("the user {user} at {host} needs a password file"),
            (user, password) => password.map(|password| Login {
                user: user.unwrap_or("default".into()),
                password,
            }),
        };
        Ok(Options {
            tls: ca_file.map(trust).transpose()?,
            login,
            ..Options::default()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_url_gives_its_host_and_its_user_but_no_password() {
        let read = |text: &str| {
            let Address { host, user, .. } = text.parse().ok()?;
            Some(format!("{host} {}", user.unwrap_or_default()))
        };
        for (text, expected) in [
            ("127.0.0.1:7", Some("127.0.0.1:7 ")),
            ("redis://a%40a@[::1]/0", Some("[::1]:6379 a@a")),
            ("redis://:secret@127.0.0.1", None),
            ("redis://ada:secret@127.0.0.1", None),
            ("redis://127.0.0.1/3", None),
            ("http://127.0.0.1", None),
        ] {
            assert_eq!(read(text).as_deref(), expected, "{text}");
        }
        for text in ["redis://ada@127.0.0.1", "rediss://127.0.0.1"] {
            let address: Address = text.parse().unwrap();
            assert!(address.options(None, None, None).is_err(), "{text}");
        }
    }
}
