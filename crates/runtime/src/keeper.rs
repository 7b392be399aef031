//! The *keeper*: a process that holds a stopped node's memory until the node's next process has read it.
//!
//! It is a fork of the node, so nothing is copied to make it. It has none of the node's files, sockets or
//! threads, and can only write one image to one caller of the same user. See `journal/restarts.md`.

use rustix::net::sockopt::socket_peercred;
use rustix::process::geteuid;
use signal_hook::consts::{SIGINT, SIGTERM};
use socket2::SockRef;
use std::io::{self, ErrorKind, Read, Write};
use std::os::fd::AsRawFd;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::time::{Duration, Instant};

/// Leaves a keeper behind, which calls `write` if a process with this data folder calls within `patience`.
/// Other threads may hold any lock but the allocator's, so `write` must take none, and must not log.
#[expect(unsafe_code)]
pub fn leave(
    data_dir: &Path,
    patience: Duration,
    write: impl FnOnce(&mut dyn Write) -> io::Result<()>,
) -> io::Result<()> {
    let listener = UnixListener::bind_addr(&address(data_dir)?)?;
    let (mut closed, closing) = io::pipe()?;
    // SAFETY: the C library keeps its allocator usable in the child, which uses nothing else that another
    // thread could have held. The child never returns, so nothing uses the files that it closes.
    match unsafe { libc::fork() } {
        -1 => Err(io::Error::last_os_error()),
        // SAFETY: as above.
        0 => unsafe {
            let own = [listener.as_raw_fd(), closing.as_raw_fd()];
            let (low, high) = (own[0].min(own[1]), own[0].max(own[1]));
            for (first, last) in [(0, low - 1), (low + 1, high - 1), (high + 1, i32::MAX)] {
                // With the node's ports or its lock, it would keep the next process from starting.
                if first <= last && libc::syscall(libc::SYS_close_range, first, last, 0) != 0 {
                    libc::_exit(1);
                }
            }
            drop(closing);
            for signal in [SIGTERM, SIGINT] {
                libc::signal(signal, libc::SIG_DFL);
            }
            let kept = catch_unwind(AssertUnwindSafe(|| keep(listener, patience, write)));
            libc::_exit(i32::from(!matches!(kept, Ok(Ok(())))))
        },
        _ => {
            // To free the memory piece by piece would copy the pages that the keeper shares.
            std::mem::forget(write);
            // On a busy machine the keeper may first run after the node has ended, whose ports must be free by then.
            drop(closing);
            closed.read_to_end(&mut Vec::new()).map(drop)
        }
    }
}

/// The image from this data folder's keeper, if there is one. No read waits longer than `patience`.
pub fn call(data_dir: &Path, patience: Duration) -> io::Result<Option<UnixStream>> {
    let socket = socket2::Socket::new(socket2::Domain::UNIX, socket2::Type::STREAM, None)?;
    socket.set_read_timeout(Some(patience))?;
    socket.set_write_timeout(Some(patience))?;
    match socket.connect(&socket2::SockAddr::unix(format!("\0{}", name(data_dir)?))?) {
        Err(error) if error.kind() == ErrorKind::ConnectionRefused => return Ok(None),
        connected => connected?,
    }
    let keeper = UnixStream::from(socket);
    match is_own_user(&keeper) {
        true => Ok(Some(keeper)),
        false => Err(io::Error::other(
            "another user's process poses as the keeper",
        )),
    }
}

fn keep(
    listener: UnixListener,
    patience: Duration,
    write: impl FnOnce(&mut dyn Write) -> io::Result<()>,
) -> io::Result<()> {
    rustix::thread::set_name(c"keeper")?;
    // Nothing is lost with it, so it is the first to go if memory runs out.
    std::fs::write("/proc/self/oom_score_adj", "1000").ok();
    let began = Instant::now();
    while let Some(left) = patience.checked_sub(began.elapsed()) {
        SockRef::from(&listener).set_read_timeout(Some(left.max(Duration::from_millis(1))))?;
        let (caller, _) = listener.accept()?;
        if is_own_user(&caller) {
            drop(listener);
            caller.set_write_timeout(Some(patience))?;
            return write(&mut Caller(caller));
        }
    }
    Ok(())
}

/// An image is flushed once the index is freed. The heap then shrinks, to make room for the caller's index.
struct Caller(UnixStream);

impl Write for Caller {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    #[cfg_attr(target_env = "gnu", expect(unsafe_code))]
    fn flush(&mut self) -> io::Result<()> {
        #[cfg(target_env = "gnu")]
        // SAFETY: it takes no pointer, and gives back only what is unused.
        unsafe {
            libc::malloc_trim(0)
        };
        Ok(())
    }
}

fn is_own_user(other: &UnixStream) -> bool {
    socket_peercred(other).is_ok_and(|it| it.uid == geteuid())
}

fn address(data_dir: &Path) -> io::Result<SocketAddr> {
    SocketAddr::from_abstract_name(name(data_dir)?)
}

/// It is no file, which would outlast the keeper and trouble tools that copy the folder.
fn name(data_dir: &Path) -> io::Result<String> {
    let folder = data_dir.metadata()?;
    Ok(format!(
        "scatterback-keeper-{}-{}",
        folder.dev(),
        folder.ino()
    ))
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::net::UdpSocket;

    #[test]
    #[expect(unsafe_code)]
    fn a_keeper_that_starts_late_has_none_of_the_nodes_ports() {
        extern "C" fn start_late() {
            std::thread::sleep(Duration::from_millis(300));
        }
        // SAFETY: the handler only sleeps.
        unsafe { libc::pthread_atfork(None, None, Some(start_late)) };
        let (folder, port) = (tempfile::tempdir(), UdpSocket::bind("127.0.0.1:0").unwrap());
        let addr = port.local_addr().unwrap();
        leave(folder.unwrap().path(), Duration::ZERO, |_| Ok(())).unwrap();
        drop(port);
        UdpSocket::bind(addr).unwrap();
    }
}
