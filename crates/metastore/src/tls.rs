//! TLS between coordinators and etcd's members.

use scatterback_runtime::Error;
use scatterback_runtime::tls::{
    Acceptor, Realm, provider, read_certificates, read_secret, unusable,
};
use std::path::{Path, PathBuf};
use ureq::tls::{Certificate, ClientCert, PrivateKey, TlsConfig};

/// Mutual TLS with etcd, which reads the files for itself.
#[derive(Clone)]
pub struct StoreTls {
    pub(crate) dir: PathBuf,
    pub(crate) acceptor: Acceptor,
    pub(crate) caller: ureq::tls::TlsConfig,
}

impl StoreTls {
    pub fn load(dir: &Path) -> Result<StoreTls, Error> {
        let realm = Realm::Store;
        let acceptor = Acceptor::mutual(dir, realm)?;
        let certificates = |path: PathBuf| -> Result<Vec<_>, Error> {
            Ok(read_certificates(&path)?
                .iter()
                .map(|der| Certificate::from_der(der).to_owned())
                .collect())
        };
        let key = PrivateKey::from_pem(&read_secret(&realm.key(dir))?)
            .map_err(unusable(&realm.key(dir)))?;
        let caller = TlsConfig::builder()
            .unversioned_rustls_crypto_provider(provider())
            .root_certs(certificates(realm.authority(dir))?.into())
            .client_cert(Some(ClientCert::new_with_certs(
                &certificates(realm.certificate(dir))?,
                key,
            )));
        Ok(StoreTls {
            dir: dir.into(),
            acceptor,
            caller: caller.build(),
        })
    }
}
