//! A proxy in front of a local cluster, and a plain connection to it or to a node.

use super::Ports;
use anyhow::{Context, Result, bail, ensure};
use scatterback::local::{Cluster, Credentials};
use scatterback_client::{Command, Login};
use scatterback_resp::frames::{self, Scanner};
use std::fs::File;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::process::Child;
use std::time::{Duration, Instant};

const START_TIMEOUT: Duration = Duration::from_secs(30);
/// Longer than any fault lasts, so that a request which fails has found something wrong.
const TIMEOUT: Duration = Duration::from_secs(120);

/// Dropping it kills the process.
pub struct Sidecar {
    pub addr: SocketAddr,
    login: Option<Login>,
    process: Child,
    _ports: Ports,
}

/// It follows no redirection, and repeats nothing.
pub struct Plain {
    socket: TcpStream,
    buffer: Vec<u8>,
}

impl Sidecar {
    /// It starts from just one node, and runs with `--split-writes`.
    pub fn start(cluster: &Cluster) -> Result<Sidecar> {
        Sidecar::start_with(cluster, &["--split-writes", "--timeout=100s"])
    }

    pub fn start_with(cluster: &Cluster, flags: &[&str]) -> Result<Sidecar> {
        let ports = Ports::claim(1)?;
        let addr = SocketAddr::from((Ipv4Addr::LOCALHOST, ports.first));
        let (options, credentials) = (cluster.client_options()?, Credentials(cluster.dir()));
        let mut command = std::process::Command::new(std::env::current_exe()?);
        command.arg("proxy").args(flags);
        command.args([
            format!("--listen={addr}"),
            format!("--cluster={}", cluster.client_addrs()[0]),
        ]);
        if options.tls.is_some() {
            command.arg("--ca-file").arg(credentials.client_authority());
        }
        if let Some(Login { user, .. }) = &options.login {
            command
                .args(["--user", user, "--password-file"])
                .arg(credentials.password_file(user));
        }
        command.stderr(File::create(cluster.dir().join("logs/proxy.log"))?);
        let sidecar = Sidecar {
            addr,
            login: options.login,
            process: command.spawn()?,
            _ports: ports,
        };
        let began = Instant::now();
        while let Err(error) = sidecar.connect() {
            ensure!(
                began.elapsed() < START_TIMEOUT,
                "the proxy does not start: {error:#}"
            );
            std::thread::sleep(Duration::from_millis(10));
        }
        Ok(sidecar)
    }

    pub fn connect(&self) -> Result<Plain> {
        Plain::log_in(self.addr, self.login.as_ref())
    }
}

impl Drop for Sidecar {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

impl Plain {
    pub fn connect(addr: SocketAddr) -> Result<Plain> {
        let socket = TcpStream::connect(addr)?;
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(TIMEOUT))?;
        Ok(Plain {
            socket,
            buffer: vec![0; 64 << 10],
        })
    }

    pub fn log_in(addr: SocketAddr, login: Option<&Login>) -> Result<Plain> {
        let mut plain = Plain::connect(addr)?;
        let greeting = match login {
            Some(login) => Command::keyless("AUTH")
                .arg(&login.user)
                .arg(&login.password),
            None => Command::keyless("PING"),
        };
        ensure!(
            plain.call(greeting)?.starts_with(b"+"),
            "the proxy does not let us in"
        );
        Ok(plain)
    }

    /// Gives up the socket, which has no reply outstanding.
    pub fn into_socket(self) -> TcpStream {
        self.socket
    }

    pub fn call(&mut self, command: Command) -> Result<Vec<u8>> {
        Ok(self.pipeline(&[command])?.remove(0))
    }

    pub fn pipeline(&mut self, commands: &[Command]) -> Result<Vec<Vec<u8>>> {
        let mut wire = Vec::new();
        commands
            .iter()
            .for_each(|command| command.encode(&mut wire));
        let replies = self.exchange(&wire, commands.len())?;
        Ok(frames::replies(replies).map(<[u8]>::to_vec).collect())
    }

    /// Sends commands that are encoded already, and returns their replies back to back.
    pub fn exchange(&mut self, wire: &[u8], count: usize) -> Result<&[u8]> {
        self.socket.write_all(wire)?;
        let (mut scanner, mut filled) = (Scanner::default(), 0);
        while scanner.scan(&self.buffer[..filled], count)?.is_none() {
            if filled == self.buffer.len() {
                self.buffer.resize(2 * filled, 0);
            }
            match self
                .socket
                .read(&mut self.buffer[filled..])
                .context("no reply")?
            {
                0 => bail!("the connection was closed"),
                more => filled += more,
            }
        }
        Ok(&self.buffer[..filled])
    }
}
