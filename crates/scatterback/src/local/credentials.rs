//! A local cluster's certificates and users.

use super::{Process, Role, Settings};
use crate::certs::{Authorities, DEFAULT_DAYS, Holder};
use crate::private::make_private_dir;
use crate::users;
use anyhow::Result;
use scatterback_client::{Login, Options, Tls};
use scatterback_commands::Role as UserRole;
use scatterback_runtime::tls::{PeerTls, Realm};
use std::path::{Path, PathBuf};

const OPERATOR: &str = "local";

/// Where they are, in the cluster's folder.
pub struct Credentials<'a>(pub &'a Path);

impl Credentials<'_> {
    /// Makes those that are missing.
    pub(super) fn make(&self, settings: &Settings, store_hosts: &[[String; 2]]) -> Result<()> {
        if settings.tls {
            let authorities = Authorities::open(&self.0.join("tls"), DEFAULT_DAYS)?;
            authorities.issue(Holder::Node, "127.0.0.1", &["localhost".into()])?;
            authorities.issue(Holder::Coordinator, "127.0.0.1", &[])?;
            authorities.issue(Holder::Operator, OPERATOR, &[])?;
            for [host, others @ ..] in store_hosts {
                authorities.issue(Holder::Store, host, others)?;
            }
        }
        if settings.auth {
            make_private_dir(&self.0.join("passwords"))?;
            for role in UserRole::ALL
                .into_iter()
                .filter(|role| !self.password_file(role.name()).exists())
            {
                users::add(
                    &self.users_file(),
                    role.name(),
                    role,
                    &self.password_file(role.name()),
                )?;
            }
        }
        Ok(())
    }

    pub fn tls_dir(&self, process: &Process) -> PathBuf {
        let (holder, host) = match process.role {
            Role::Node | Role::Proxy => (Holder::Node, "127.0.0.1".into()),
            Role::Coordinator => (Holder::Coordinator, "127.0.0.1".into()),
            Role::Store => (Holder::Store, process.peer_addr.ip().to_string()),
        };
        holder.folder(&self.0.join("tls"), &host)
    }

    pub fn operator_dir(&self) -> PathBuf {
        Holder::Operator.folder(&self.0.join("tls"), OPERATOR)
    }

    pub fn client_authority(&self) -> PathBuf {
        Realm::Client.authority(&self.0.join("tls"))
    }

    pub fn users_file(&self) -> PathBuf {
        self.0.join("users.toml")
    }

    /// There is a user for each role, named after it.
    pub fn password_file(&self, user: &str) -> PathBuf {
        self.0.join("passwords").join(user)
    }

    pub(super) fn operator(&self, settings: &Settings) -> Result<Option<PeerTls>> {
        Ok(settings
            .tls
            .then(|| PeerTls::load(&self.operator_dir()))
            .transpose()?)
    }

    /// As the admin, if there are users.
    pub(super) fn client_options(&self, settings: &Settings) -> Result<Options> {
        let mut options = Options::default();
        if settings.tls {
            options.tls = Some(Tls::trusting(&std::fs::read(self.client_authority())?)?);
        }
        if settings.auth {
            let user = UserRole::Admin.name();
            options.login = Some(Login {
                user: user.into(),
                password: users::read_password(&self.password_file(user))?,
            });
        }
        Ok(options)
    }
}
