//! A node whose address changes cannot have that in its certificate. It has the cluster's name instead.

use crate::Host;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{DigitallySignedStruct, Error, SignatureScheme};
use std::sync::Arc;
use tokio_rustls::rustls;

#[derive(Debug)]
pub(crate) struct AlsoNamed(Arc<WebPkiServerVerifier>, Vec<ServerName<'static>>);

impl AlsoNamed {
    pub fn new(verifier: Arc<WebPkiServerVerifier>, hosts: &[Host]) -> AlsoNamed {
        let names = hosts
            .iter()
            .filter_map(|it| it.name()?.to_owned().try_into().ok());
        AlsoNamed(verifier, names.collect())
    }
}

impl ServerCertVerifier for AlsoNamed {
    fn verify_server_cert(
        &self,
        leaf: &CertificateDer,
        chain: &[CertificateDer],
        called: &ServerName,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let verify = |name: &ServerName| self.0.verify_server_cert(leaf, chain, name, ocsp, now);
        verify(called).or_else(|error| self.1.iter().find_map(|it| verify(it).ok()).ok_or(error))
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        leaf: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.0.verify_tls12_signature(message, leaf, signed)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        leaf: &CertificateDer,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.0.verify_tls13_signature(message, leaf, signed)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_verify_schemes()
    }
}
