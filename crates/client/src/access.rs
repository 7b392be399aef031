//! What it takes to be let in: whom to trust, and who we are.

use crate::also_named::AlsoNamed;
use crate::connect::Stream;
use crate::{Error, Host};
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::client::{Resumption, WebPkiServerVerifier};
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::sign::{CertifiedKey, SingleCertAndKey};
use tokio_rustls::rustls::{self, ClientConfig, RootCertStore};

/// rustls keeps eight for each node.
const TICKETS_MAX: usize = 8 * 2048;

/// A user and a password. Its `Debug` form leaves the password out.
#[derive(Clone)]
pub struct Login {
    /// The name in the nodes' users file.
    pub user: String,
    /// Sent on each new connection, so it is safe only with [`Tls`] or on a network that is.
    pub password: Vec<u8>,
}

/// TLS to every node. A node's certificate must name the IP address at which it is called, or a host
/// that the client was given.
#[derive(Clone, Debug)]
pub struct Tls(Arc<ClientConfig>, Arc<WebPkiServerVerifier>);

impl Tls {
    /// Trusts the authorities in this PEM text, such as a cluster's `client-ca.pem`, and no others.
    pub fn trusting(pem: &[u8]) -> Result<Tls, Error> {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(CertificateDer::pem_slice_iter(pem).flatten());
        if roots.is_empty() {
            return Err(Error::NoEffect("there is no certificate to trust".into()));
        }
        let provider = Arc::new(aws_lc_rs::default_provider());
        let verifier = WebPkiServerVerifier::builder_with_provider(roots.into(), provider.clone());
        let verifier = (verifier.build()).map_err(|error| Error::NoEffect(error.to_string()))?;
        let builder = ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .map_err(|error| Error::NoEffect(error.to_string()))?;
        let mut config = builder
            .with_webpki_verifier(verifier.clone())
            .with_no_client_auth();
        config.resumption = Resumption::in_memory_sessions(TICKETS_MAX);
        Ok(Tls(Arc::new(config), verifier))
    }

    /// Also accepts, from any node, a certificate for the name of one of these hosts.
    pub fn also_named(mut self, hosts: &[Host]) -> Tls {
        let verifier = Arc::new(AlsoNamed::new(self.1.clone(), hosts));
        Arc::make_mut(&mut self.0)
            .dangerous()
            .set_certificate_verifier(verifier);
        self
    }

    /// Shows this certificate to a server that asks for one, as Redis does by default. Both texts are PEM.
    pub fn showing(mut self, chain: &[u8], key: &[u8]) -> Result<Tls, Error> {
        let unusable = |why: &dyn std::error::Error| {
            Error::NoEffect(format!("the certificate or its key is unusable: {why}"))
        };
        let chain = CertificateDer::pem_slice_iter(chain).flatten().collect();
        let key = PrivateKeyDer::from_pem_slice(key).map_err(|it| unusable(&it))?;
        let both = CertifiedKey::from_der(chain, key, self.0.crypto_provider());
        let both = SingleCertAndKey::from(both.map_err(|it| unusable(&it))?);
        Arc::make_mut(&mut self.0).client_auth_cert_resolver = Arc::new(both);
        Ok(self)
    }

    pub(crate) async fn connect<S: Stream>(
        &self,
        node: SocketAddr,
        socket: S,
    ) -> io::Result<TlsStream<S>> {
        let connected = TlsConnector::from(self.0.clone())
            .connect(node.ip().into(), socket)
            .await;
        connected.map_err(|error| {
            error
                .downcast::<rustls::Error>()
                .map_or_else(|other| other, denied)
        })
    }
}

impl std::fmt::Debug for Login {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Login")
            .field("user", &self.user)
            .finish_non_exhaustive()
    }
}

/// An error that trying again will not cure.
pub(crate) fn denied(why: impl ToString) -> io::Error {
    io::Error::new(ErrorKind::PermissionDenied, Denied(why.to_string()))
}

/// Whether a connection failed because of its certificate or its login.
pub fn is_denial(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|inner| inner.is::<Denied>())
}

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Denied(String);
