//! The watcher: a process that tells the coordinators when its node's process has exited.
//!
//! [`scatterback_protocol::exit`] says what that proves. The watcher learns of the exit from a
//! pidfd, which becomes readable only when every thread of the node is gone. It shares no memory
//! with the node, because the kernel's OOM killer ends all processes that do.

use crate::admin::Call;
use crate::tls::PeerTls;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::retry_on_intr;
use rustix::process::{PidfdFlags, getpid, pidfd_open};
use rustix::rand::{GetRandomFlags, getrandom};
use scatterback_names::{Host, addresses};
use scatterback_protocol::exit::{ExitHash, ExitSecret, Watch};
use scatterback_protocol::message::{Lane, Message, ToCoordinator, ToNode};
use scatterback_protocol::{Addr, ClusterId};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use socket2::{Domain, Socket, Type};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Write};
use std::net::{IpAddr, TcpStream};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// This file in the data folder holds zeros while the node runs, and the secret afterwards.
const SECRET_FILE: &str = "exit-secret";
const ATTEMPTS: u32 = 3;

pub struct Watcher {
    pub data_dir: PathBuf,
    /// It calls from the node's address, so that firewalls treat both alike.
    pub own_ip: IpAddr,
    pub coordinators: Vec<Host>,
    pub tls: Option<PeerTls>,
    /// How long one attempt to tell a coordinator may take.
    pub timeout: Duration,
}

/// Starts a watcher for this process. `command` must lead to [`Watcher::run`].
pub fn start(mut command: Command, data_dir: &Path) -> Watch {
    let left = fs::read(data_dir.join(SECRET_FILE)).unwrap_or_default();
    let predecessor = left.try_into().ok().map(ExitSecret);
    let hash = spawn(&mut command).inspect_err(|error| {
        tracing::warn!(%error, "no watcher: after a crash, this node's keys will wait for its lease");
    });
    Watch {
        hash: hash.ok(),
        predecessor,
    }
}

fn spawn(command: &mut Command) -> io::Result<ExitHash> {
    // The pidfd is opened here, so the watcher cannot mistake another process for this one. A
    // group of its own spares it the signals that are sent to this one's group.
    let mut child = command
        .stdin(pidfd_open(getpid(), PidfdFlags::empty())?)
        .stdout(Stdio::piped())
        .process_group(0)
        .spawn()?;
    let mut hash = ExitHash(Default::default());
    let mut output = child.stdout.take().expect("its output is piped");
    output.read_exact(&mut hash.0)?;
    Ok(hash)
}

impl Watcher {
    /// Returns when the node has exited and the coordinators know, or cannot be told.
    pub fn run(self) -> io::Result<()> {
        // A service manager signals all that is left of a service whose main process has ended.
        for signal in [SIGTERM, SIGINT, SIGHUP] {
            signal_hook::flag::register(signal, Arc::default())?;
        }
        let mut secret = ExitSecret(Default::default());
        let drawn = retry_on_intr(|| getrandom(&mut secret.0, GetRandomFlags::empty()))?;
        assert_eq!(drawn, secret.0.len(), "short requests are filled whole");
        let file = self.new_secret_file();
        io::stdout().write_all(&secret.hash().0)?;
        io::stdout().flush()?;
        // The names are followed from now on, so that the report waits for no look-up.
        addresses(&self.coordinators);
        if let Some(tls) = &self.tls {
            // The first handshake seeds a random generator, which takes many milliseconds.
            tls.dial(Addr::new(self.own_ip, 1))?;
        }

        await_exit(io::stdin())?;
        std::thread::scope(|scope| {
            let watcher = &self;
            for coordinator in addresses(&self.coordinators) {
                scope.spawn(move || watcher.tell(coordinator, secret));
            }
            if let Err(error) = file.and_then(|file| file.write_all_at(&secret.0, 0)) {
                tracing::warn!(%error, "cannot leave the proof of an exit in the data folder");
            }
        });
        Ok(())
    }

    /// The file is a new one, since the previous watcher may not have written to its own yet.
    fn new_secret_file(&self) -> io::Result<File> {
        let path = self.data_dir.join(SECRET_FILE);
        fs::remove_file(&path).ok();
        let mut options = File::options();
        let mut file = options
            .write(true)
            .create_new(true)
            .mode(0o600)
            .open(path)?;
        file.write_all(&[0; size_of::<ExitSecret>()])?;
        Ok(file)
    }

    /// It gives up soon. By then the lease is over anyway, and a service manager starts the next
    /// node only after the watcher has ended.
    fn tell(&self, coordinator: Addr, secret: ExitSecret) {
        for _ in 0..ATTEMPTS {
            let began = Instant::now();
            match self.call(coordinator, secret) {
                Ok(()) => return,
                Err(error) if error.kind() == ErrorKind::ConnectionRefused => return,
                Err(error) => tracing::debug!(%coordinator, %error, "cannot report an exit"),
            }
            std::thread::sleep((self.timeout / 8).saturating_sub(began.elapsed()));
        }
    }

    fn call(&self, to: Addr, secret: ExitSecret) -> io::Result<()> {
        let socket = Socket::new(Domain::for_address(to), Type::STREAM, None)?;
        if !self.own_ip.is_unspecified() && self.own_ip.is_ipv4() == to.is_ipv4() {
            socket.bind(&Addr::new(self.own_ip, 0).into())?;
        }
        socket.set_tcp_nodelay(true)?;
        socket.set_read_timeout(Some(self.timeout))?;
        socket.connect_timeout(&to.into(), self.timeout)?;
        let socket = TcpStream::from(socket);
        let from = socket.local_addr()?;
        let mut call = match &self.tls {
            Some(tls) => {
                let stream = rustls::StreamOwned::new(tls.dial(to)?, socket);
                Call::over(stream, Lane::Urgent, from)
            }
            None => Call::over(socket, Lane::Urgent, from),
        };
        call.send(ClusterId::UNKNOWN, ToCoordinator::Exited { secret }.into())?;
        while call.receive()?.1 != Message::Node(ToNode::ExitNoted) {}
        Ok(())
    }
}

/// Any error is returned, and is never taken for an exit.
fn await_exit(pidfd: impl AsFd) -> io::Result<()> {
    let mut watched = [PollFd::new(&pidfd, PollFlags::IN)];
    retry_on_intr(|| poll(&mut watched, None))?;
    if watched[0].revents().contains(PollFlags::IN) {
        Ok(())
    } else {
        Err(io::Error::other("the node's process cannot be watched"))
    }
}
