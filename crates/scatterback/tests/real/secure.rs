//! A cluster with TLS and users, and connections to it that show any credential at all.

use crate::harness::{PROGRAM, Ports};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use scatterback::local::{Cluster, Settings};
use scatterback_client::{Client, Slot};
use scatterback_protocol::Addr;
use scatterback_runtime::tls::Realm;
use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;
use tempfile::TempDir;

pub struct Secured {
    pub cluster: Cluster,
    _claims: (Ports, TempDir),
}

pub enum Identity {
    Plain,
    Anonymous,
    /// That of this realm, in this folder.
    Certificate(PathBuf, Realm),
}

pub trait Duplex: Read + Write {}
impl<T: Read + Write> Duplex for T {}

impl Secured {
    /// The long timeout keeps a busy machine from causing the deaths that an intruder must not.
    pub fn settings() -> Settings {
        let failure_timeout = Duration::from_secs(3);
        Settings {
            nodes: 4,
            coordinators: 1,
            tls: true,
            auth: true,
            failure_timeout,
            ..Settings::default()
        }
    }

    pub fn new(settings: Settings) -> Secured {
        Secured::of(PROGRAM.as_ref(), settings)
    }

    pub fn of(program: &Path, settings: Settings) -> Secured {
        let (ports, dir) = (Ports::claim(), TempDir::new().unwrap());
        let settings = Settings {
            base_port: ports.first,
            rebalance: false,
            ..settings
        };
        let cluster = Cluster::start(program, dir.path(), &settings).unwrap();
        Secured {
            cluster,
            _claims: (ports, dir),
        }
    }

    /// Returns the node that took the write.
    pub fn set(&self, key: &str, value: &str) -> Addr {
        let mut options = self.cluster.client_options().unwrap();
        options.timeout = Duration::from_secs(60);
        tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()
            .unwrap()
            .block_on(async {
                let client = Client::connect(&self.cluster.client_addrs(), options)
                    .await
                    .unwrap();
                client.set(key, value).await.unwrap();
                client.owner(Slot::of(key.as_bytes()))
            })
    }
}

pub fn connect(
    to: Addr,
    identity: &Identity,
    authority: &Path,
    name: &str,
) -> io::Result<Box<dyn Duplex>> {
    let socket = TcpStream::connect(to)?;
    socket.set_read_timeout(Some(Duration::from_secs(40)))?;
    socket.set_nodelay(true)?;
    let mut roots = RootCertStore::empty();
    roots
        .add(CertificateDer::from_pem_file(authority).unwrap())
        .unwrap();
    let builder =
        ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let builder = builder
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots);
    let config = match identity {
        Identity::Plain => return Ok(Box::new(socket)),
        Identity::Anonymous => builder.with_no_client_auth(),
        Identity::Certificate(dir, realm) => {
            let chain = vec![CertificateDer::from_pem_file(realm.certificate(dir)).unwrap()];
            builder
                .with_client_auth_cert(chain, PrivateKeyDer::from_pem_file(realm.key(dir)).unwrap())
                .unwrap()
        }
    };
    let session = ClientConnection::new(
        config.into(),
        ServerName::try_from(name.to_owned()).unwrap(),
    )
    .unwrap();
    Ok(Box::new(StreamOwned::new(session, socket)))
}

/// Runs the program to its end. Returns its output, or else its complaint.
pub fn scatterback(arguments: &[&str]) -> Result<String, String> {
    let output = Command::new(PROGRAM).args(arguments).output().unwrap();
    let text = |bytes| String::from_utf8(bytes).unwrap();
    if output.status.success() {
        Ok(text(output.stdout))
    } else {
        Err(text(output.stderr))
    }
}
