//! A process's certificates, and the TLS settings made of them.
//!
//! A cluster has an authority for each [`Realm`], so a key for one kind of port opens no other.
//! The settings follow the files, so each new connection uses the latest certificates, and the latest list
//! of those that are revoked.

use crate::peers::datagrams::Keyring;
use crate::{Error, Live};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{Resumption, WebPkiServerVerifier, verify_server_name};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{
    CertificateError, ClientConfig, ClientConnection, Connection, DigitallySignedStruct,
    DistinguishedName, RootCertStore, ServerConfig, ServerConnection, SignatureScheme,
};
use scatterback_protocol::Addr;
use std::collections::BTreeSet;
use std::fmt::Display;
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// Every node's and coordinator's certificate is for all names in this domain, and no operator's
/// is.
pub const MEMBER_DOMAIN: &str = "member.scatterback.invalid";

/// rustls keeps eight for each peer.
const TICKETS_MAX: usize = 8 * 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Realm {
    /// Nodes, coordinators and operators' tools, on peer ports.
    Peer,
    /// etcd's members, and coordinators.
    Store,
    /// Nodes, as their clients see them.
    Client,
}

/// Both ends of mutual TLS between peers.
#[derive(Clone)]
pub struct PeerTls(Live<PeerSettings>, Keyring);

/// What the files said at one time.
pub(crate) struct PeerSettings {
    acceptor: Arc<ServerConfig>,
    dialer: Arc<ClientConfig>,
    authorities: Vec<CertificateDer<'static>>,
    revoked: Revoked,
    verifier: Arc<dyn ClientCertVerifier>,
}

/// The listening end.
#[derive(Clone)]
pub struct Acceptor(Live<Arc<ServerConfig>>);

/// Checks a certificate without the intermediates that came with it. A cluster's authorities sign
/// every certificate themselves, and to search a stranger's intermediates for a path can take
/// seconds.
#[derive(Debug)]
struct SignedDirectly<V: ?Sized>(Arc<V>, Revoked);

/// Serial numbers, whichever authority gave them. The list is believed as the authorities beside it are, since
/// it comes from the same folder, and so does etcd.
#[derive(Clone, Debug, Default, PartialEq)]
struct Revoked(BTreeSet<Vec<u8>>);

impl Realm {
    pub const ALL: [Realm; 3] = [Realm::Peer, Realm::Store, Realm::Client];

    pub fn name(self) -> &'static str {
        match self {
            Realm::Peer => "peer",
            Realm::Store => "store",
            Realm::Client => "client",
        }
    }

    /// It may hold several, while one replaces another.
    pub fn authority(self, dir: &Path) -> PathBuf {
        dir.join(format!("{}-ca.pem", self.name()))
    }

    pub fn certificate(self, dir: &Path) -> PathBuf {
        dir.join(format!("{}.pem", self.name()))
    }

    pub fn key(self, dir: &Path) -> PathBuf {
        dir.join(format!("{}.key", self.name()))
    }

    /// A list of revoked certificates, in DER. There need be none.
    pub fn revocations(self, dir: &Path) -> PathBuf {
        dir.join(format!("{}.crl", self.name()))
    }

    pub fn files(self, dir: &Path) -> Vec<PathBuf> {
        vec![
            self.authority(dir),
            self.certificate(dir),
            self.key(dir),
            self.revocations(dir),
        ]
    }
}

impl Revoked {
    fn read(dir: &Path, realm: Realm) -> Result<Revoked, Error> {
        let path = realm.revocations(dir);
        let bytes = match std::fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Revoked::default()),
            read => read.map_err(unusable(&path))?,
        };
        let (_, list) = x509_parser::parse_x509_crl(&bytes).map_err(unusable(&path))?;
        let serials = list
            .iter_revoked_certificates()
            .map(|it| it.serial().to_bytes_be());
        Ok(Revoked(serials.collect()))
    }

    fn check(&self, certificate: &CertificateDer) -> Result<(), rustls::Error> {
        let serial = serial_number(certificate).ok_or(CertificateError::BadEncoding)?;
        match self.0.contains(&serial) {
            true => Err(CertificateError::Revoked.into()),
            false => Ok(()),
        }
    }
}

pub fn serial_number(certificate: &CertificateDer) -> Option<Vec<u8>> {
    let (_, parsed) = x509_parser::parse_x509_certificate(certificate).ok()?;
    Some(parsed.serial.to_bytes_be())
}

impl PeerTls {
    pub fn load(dir: &Path) -> Result<PeerTls, Error> {
        let (files, dir) = (Realm::Peer.files(dir), dir.to_owned());
        let load = move || PeerSettings::load(&dir);
        let settings = Live::of_files("the certificates for peers", files, load)?;
        Ok(PeerTls(settings, Keyring::default()))
    }

    /// Sessions are resumed by name, so each peer is called by a name of its own.
    pub fn dial(&self, to: Addr) -> io::Result<ClientConnection> {
        self.settings().dial(to)
    }

    pub fn accept(&self) -> io::Result<ServerConnection> {
        self.settings().accept()
    }

    pub(crate) fn keyring(&self) -> &Keyring {
        &self.1
    }

    pub(crate) fn settings(&self) -> Arc<PeerSettings> {
        self.0.get()
    }
}

impl PeerSettings {
    fn load(dir: &Path) -> Result<PeerSettings, Error> {
        let realm = Realm::Peer;
        let revoked = Revoked::read(dir, realm)?;
        let verifier = verifier(dir, realm, revoked.clone())?;
        let (roots, (chain, key)) = (read_roots(dir, realm)?, read_identity(dir, realm)?);
        // Anybody may listen at the address of a peer that is down.
        let listeners = WebPkiServerVerifier::builder_with_provider(roots.into(), provider());
        let listeners = listeners.build().map_err(unusable(&realm.authority(dir)))?;
        let mut dialer = ClientConfig::builder_with_provider(provider())
            .with_safe_default_protocol_versions()
            .and_then(|builder| {
                builder
                    .dangerous()
                    .with_custom_certificate_verifier(Arc::new(SignedDirectly(
                        listeners,
                        revoked.clone(),
                    )))
                    .with_client_auth_cert(chain, key)
            })
            .map_err(unusable(&realm.key(dir)))?;
        dialer.resumption = Resumption::in_memory_sessions(TICKETS_MAX);
        Ok(PeerSettings {
            acceptor: server_config(dir, realm, verifier.clone())?,
            dialer: Arc::new(dialer),
            authorities: read_certificates(&realm.authority(dir))?,
            revoked,
            verifier,
        })
    }

    pub fn dial(&self, to: Addr) -> io::Result<ClientConnection> {
        let label = to
            .to_string()
            .replace(|character: char| !character.is_ascii_alphanumeric(), "-");
        ClientConnection::new(self.dialer.clone(), member_name(&label)?).map_err(io::Error::other)
    }

    pub fn accept(&self) -> io::Result<ServerConnection> {
        ServerConnection::new(self.acceptor.clone()).map_err(io::Error::other)
    }

    /// Whether a session that began under `earlier` settings may go on under these. It may not if
    /// the other end's authority has been withdrawn, or its certificate revoked.
    pub fn still_trusts(&self, session: &Connection, earlier: &PeerSettings) -> bool {
        let is_valid = |chain: &[CertificateDer]| {
            let verify = |(own, others)| {
                self.verifier
                    .verify_client_cert(own, others, UnixTime::now())
            };
            chain
                .split_first()
                .is_some_and(|chain| verify(chain).is_ok())
        };
        (earlier.authorities.iter()).all(|it| self.authorities.contains(it))
            && earlier.revoked == self.revoked
            || session.peer_certificates().is_some_and(is_valid)
    }
}

impl Acceptor {
    /// Clients show no certificate. They have passwords.
    pub fn for_clients(dir: &Path) -> Result<Acceptor, Error> {
        let (files, dir) = (Realm::Client.files(dir), dir.to_owned());
        let load =
            move || server_config(&dir, Realm::Client, WebPkiClientVerifier::no_client_auth());
        Live::of_files("the certificate for clients", files, load).map(Acceptor)
    }

    /// This one does not follow its files.
    pub fn mutual(dir: &Path, realm: Realm) -> Result<Acceptor, Error> {
        let config = server_config(
            dir,
            realm,
            verifier(dir, realm, Revoked::read(dir, realm)?)?,
        )?;
        Ok(Acceptor(Live::fixed(config)))
    }

    pub fn accept(&self) -> io::Result<ServerConnection> {
        ServerConnection::new(self.config()).map_err(io::Error::other)
    }

    /// The settings for the next connection.
    pub fn config(&self) -> Arc<ServerConfig> {
        Arc::clone(&self.0.get())
    }
}

/// The methods that the traits of both verifiers have.
macro_rules! leave_signatures_to_inner {
    () => {
        fn verify_tls12_signature(
            &self,
            message: &[u8],
            own: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            self.0.verify_tls12_signature(message, own, signature)
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            own: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, rustls::Error> {
            self.0.verify_tls13_signature(message, own, signature)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.0.supported_verify_schemes()
        }
    };
}

impl ClientCertVerifier for SignedDirectly<dyn ClientCertVerifier> {
    fn verify_client_cert(
        &self,
        own: &CertificateDer,
        _intermediates: &[CertificateDer],
        now: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        let verified = self.0.verify_client_cert(own, &[], now)?;
        self.1.check(own).map(|()| verified)
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.0.root_hint_subjects()
    }

    leave_signatures_to_inner!();
}

impl ServerCertVerifier for SignedDirectly<WebPkiServerVerifier> {
    fn verify_server_cert(
        &self,
        own: &CertificateDer,
        _intermediates: &[CertificateDer],
        name: &ServerName,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let verified = (self.0).verify_server_cert(own, &[], name, ocsp_response, now)?;
        self.1.check(own).map(|()| verified)
    }

    leave_signatures_to_inner!();
}

fn verifier(
    dir: &Path,
    realm: Realm,
    revoked: Revoked,
) -> Result<Arc<dyn ClientCertVerifier>, Error> {
    let verifier =
        WebPkiClientVerifier::builder_with_provider(read_roots(dir, realm)?.into(), provider());
    let verifier = verifier.build().map_err(unusable(&realm.authority(dir)))?;
    let verifier = Arc::new(SignedDirectly(verifier, revoked));
    // Better one clear error now than a refusal from every peer.
    let chain = read_certificates(&realm.certificate(dir))?;
    let verdict = verifier.verify_client_cert(&chain[0], &chain[1..], UnixTime::now());
    verdict.map_err(unusable(&realm.certificate(dir)))?;
    Ok(verifier)
}

fn server_config(
    dir: &Path,
    realm: Realm,
    callers: Arc<dyn ClientCertVerifier>,
) -> Result<Arc<ServerConfig>, Error> {
    let (chain, key) = read_identity(dir, realm)?;
    let configure = || {
        let builder = ServerConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&rustls::version::TLS13])?;
        let mut config = builder
            .with_client_cert_verifier(callers)
            .with_single_cert(chain, key)?;
        config.ticketer = aws_lc_rs::Ticketer::new()?;
        config.ignore_client_order = true;
        Ok::<_, rustls::Error>(Arc::new(config))
    };
    configure().map_err(unusable(&realm.key(dir)))
}

/// Reads a key or a password, unless everyone else on the machine could as well.
pub fn read_secret(path: &Path) -> Result<Vec<u8>, Error> {
    if path
        .metadata()
        .map_err(unusable(path))?
        .permissions()
        .mode()
        & 0o007
        != 0
    {
        return Err(unusable(path)(
            "it is a secret, but open to all users: run chmod 600 on it",
        ));
    }
    read_text(path)
}

/// Leaves out the mark with which some editors begin a file.
pub fn read_text(path: &Path) -> Result<Vec<u8>, Error> {
    match &std::fs::read(path).map_err(unusable(path))?[..] {
        [0xff, 0xfe, ..] | [0xfe, 0xff, ..] => {
            Err(unusable(path)("it is in UTF-16: save it as UTF-8"))
        }
        [0xef, 0xbb, 0xbf, text @ ..] | text => Ok(text.into()),
    }
}

/// Whether the other end has shown the certificate of a node or coordinator, and not just an
/// operator's.
pub(crate) fn is_member(session: &Connection) -> bool {
    let certificate = session.peer_certificates().and_then(<[_]>::first);
    let certificate = certificate.and_then(|der| ParsedCertificate::try_from(der).ok());
    certificate
        .zip(member_name("any").ok())
        .is_some_and(|(it, name)| verify_server_name(&it, &name).is_ok())
}

fn member_name(label: &str) -> io::Result<ServerName<'static>> {
    format!("at-{label}.{MEMBER_DOMAIN}")
        .try_into()
        .map_err(io::Error::other)
}

/// The cheapest cipher comes first.
pub fn provider() -> Arc<CryptoProvider> {
    let mut provider = aws_lc_rs::default_provider();
    provider
        .cipher_suites
        .sort_by_key(|suite| suite.suite() != rustls::CipherSuite::TLS13_AES_128_GCM_SHA256);
    Arc::new(provider)
}

fn read_identity(
    dir: &Path,
    realm: Realm,
) -> Result<(Vec<CertificateDer<'static>>, PrivateKeyDer<'static>), Error> {
    let path = realm.key(dir);
    // The parser's own complaint may quote the file.
    let key =
        PrivateKeyDer::from_pem_slice(&read_secret(&path)?).map_err(|_| "it holds no key in PEM");
    Ok((
        read_certificates(&realm.certificate(dir))?,
        key.map_err(unusable(&path))?,
    ))
}

fn read_roots(dir: &Path, realm: Realm) -> Result<RootCertStore, Error> {
    let (mut roots, path) = (RootCertStore::empty(), realm.authority(dir));
    read_certificates(&path)?
        .into_iter()
        .try_for_each(|der| roots.add(der))
        .map_err(unusable(&path))?;
    Ok(roots)
}

/// Returns at least one.
pub fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, Error> {
    let text = read_text(path)?;
    let all = CertificateDer::pem_slice_iter(&text)
        .collect::<Result<Vec<_>, _>>()
        .ok();
    all.filter(|all| !all.is_empty())
        .ok_or_else(|| unusable(path)("it holds no certificate in PEM"))
}

pub fn unusable<E: Display>(path: &Path) -> impl Fn(E) -> Error {
    move |problem| Error::Credential(path.into(), problem.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;
    use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
    use rustls::sign::{CertifiedKey, SingleCertAndKey};

    type Authority = CertifiedIssuer<'static, KeyPair>;

    fn authority(name: &str, parent: Option<&Authority>) -> Authority {
        let (mut params, key) = (CertificateParams::default(), KeyPair::generate().unwrap());
        params.distinguished_name.push(DnType::CommonName, name);
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        match parent {
            Some(parent) => CertifiedIssuer::signed_by(params, key, parent).unwrap(),
            None => CertifiedIssuer::self_signed(params, key).unwrap(),
        }
    }

    fn member(issuer: &Authority) -> (rcgen::Certificate, KeyPair) {
        let params = CertificateParams::new([format!("*.{MEMBER_DOMAIN}")]).unwrap();
        let key = KeyPair::generate().unwrap();
        (params.signed_by(&key, issuer).unwrap(), key)
    }

    fn shake_hands(mut sides: [Connection; 2]) -> Result<(), rustls::Error> {
        for (from, to) in [(0, 1), (1, 0), (0, 1)] {
            let mut flight = Vec::new();
            sides[from].write_tls(&mut flight).unwrap();
            let mut unread = &flight[..];
            while !unread.is_empty() {
                sides[to].read_tls(&mut unread).unwrap();
                sides[to].process_new_packets()?;
            }
        }
        Ok(())
    }

    /// Even a sound path is not found, which shows that none is looked for.
    #[test]
    fn neither_end_searches_the_intermediates_that_the_other_shows() {
        let (dir, root) = (tempfile::tempdir().unwrap(), authority("root", None));
        let (dir, (own, key)) = (dir.path(), member(&root));
        let texts = [root.pem(), own.pem(), key.serialize_pem()];
        for (path, text) in Realm::Peer.files(dir).into_iter().zip(texts) {
            std::fs::write(&path, text).unwrap();
            std::fs::set_permissions(path, PermissionsExt::from_mode(0o600)).unwrap();
        }
        let ours = PeerSettings::load(dir).unwrap();
        let middle = authority("middle", Some(&root));
        for (issuer, is_accepted) in [(&root, true), (&middle, false)] {
            let (own, key) = member(issuer);
            let chain = vec![own.der().clone(), middle.der().clone()];
            let shown = CertifiedKey::from_der(chain, key.into(), &provider()).unwrap();
            let shown = Arc::new(SingleCertAndKey::from(shown));
            let (mut acceptor, mut dialer) = ((*ours.acceptor).clone(), (*ours.dialer).clone());
            (acceptor.cert_resolver, dialer.client_auth_cert_resolver) = (shown.clone(), shown);
            // A session that is resumed shows no certificate.
            (acceptor.send_tls13_tickets, dialer.resumption) = (0, Resumption::disabled());
            let caller = ClientConnection::new(dialer.into(), member_name("any").unwrap());
            let listener = ServerConnection::new(acceptor.into()).unwrap();
            let dialed = ours.dial(([127, 0, 0, 1], 1).into()).unwrap();
            let verdicts = [
                shake_hands([caller.unwrap().into(), ours.accept().unwrap().into()]),
                shake_hands([dialed.into(), listener.into()]),
            ];
            assert_eq!(verdicts.map(|it| it.is_ok()), [is_accepted; 2]);
        }
    }
}
