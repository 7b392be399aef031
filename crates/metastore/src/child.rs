//! A store that runs in a child process, so that its locks are never held by a coordinator.
//!
//! A paused coordinator must not keep a standby from taking over. The child takes a lock only once
//! it has a whole request, and answers only after giving it up, so nothing that befalls its parent
//! can make it wait with the lock held. It ends when its parent does.

use minicbor::{Decode, Encode};
use scatterback_protocol::message::{decode, encode};
use scatterback_protocol::store::{Store, StoreReply, StoreRequest};
use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

/// A child that is silent for this long is replaced, which also frees its locks.
const TIMEOUT: Duration = Duration::from_secs(10);

pub struct ChildStore {
    command: Command,
    running: Option<Running>,
}

struct Running {
    child: Child,
    socket: UnixStream,
}

/// The child's side: answers requests until its parent is gone.
pub fn serve_parent(mut store: impl Store) -> io::Result<()> {
    let (mut input, mut output) = (io::stdin().lock(), io::stdout().lock());
    loop {
        match receive(&mut input).and_then(|request| send(&mut output, &store.answer(request))) {
            Ok(()) => {}
            Err(error) if error.kind() == ErrorKind::InvalidData => return Err(error),
            Err(_) => return Ok(()),
        }
    }
}

impl ChildStore {
    /// The command must call [`serve_parent`].
    pub fn new(mut command: Command) -> ChildStore {
        // Ctrl-Z stops a whole group of processes.
        command.process_group(0);
        ChildStore {
            command,
            running: None,
        }
    }

    fn try_answer(&mut self, request: &StoreRequest) -> io::Result<StoreReply> {
        let mut running = self.running.take().map_or_else(|| self.spawn(), Ok)?;
        send(&mut running.socket, request)?;
        let reply = receive(&mut running.socket)?;
        self.running = Some(running);
        Ok(reply)
    }

    fn spawn(&mut self) -> io::Result<Running> {
        let (socket, theirs) = UnixStream::pair()?;
        socket.set_read_timeout(Some(TIMEOUT))?;
        socket.set_write_timeout(Some(TIMEOUT))?;
        let theirs = OwnedFd::from(theirs);
        let child = self
            .command
            .stdin(theirs.try_clone()?)
            .stdout(theirs)
            .spawn();
        // While we held the child's end, we would not notice its death.
        self.command.stdin(Stdio::null()).stdout(Stdio::null());
        Ok(Running {
            child: child?,
            socket,
        })
    }
}

impl Store for ChildStore {
    fn answer(&mut self, request: StoreRequest) -> StoreReply {
        let result = self.try_answer(&request);
        result.unwrap_or_else(|error| StoreReply::Failed(format!("the store's process: {error}")))
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        drop(self.child.kill().and_then(|()| self.child.wait()));
    }
}

fn send(output: &mut impl Write, value: &impl Encode<()>) -> io::Result<()> {
    let bytes = encode(value);
    output.write_all(&[&bytes.len().to_le_bytes()[..], &bytes].concat())?;
    output.flush()
}

fn receive<T: for<'a> Decode<'a, ()>>(input: &mut impl Read) -> io::Result<T> {
    let mut length = [0; size_of::<usize>()];
    input.read_exact(&mut length)?;
    let mut bytes = vec![0; usize::from_le_bytes(length)];
    input.read_exact(&mut bytes)?;
    decode(&bytes).map_err(|error| io::Error::new(ErrorKind::InvalidData, error))
}
