//! Settings of the process, and the few system calls that our libraries do not wrap.

use rustix::event::{Timespec, epoll};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use scatterback_protocol::door;
use socket2::Socket;
use std::fs::File;
use std::io::{self, Write};
use std::mem::MaybeUninit;
use std::net::Shutdown;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::time::Duration;

/// Lets the process open as many files as it may, and returns that number.
pub fn raise_file_limit() -> usize {
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    ) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
    let files_max =
        (getrlimit(Resource::Nofile).current).map_or(usize::MAX, |files| files as usize);
    grow_file_table(files_max);
    files_max
}

/// Once a process has threads, each doubling of its table of files waits for every core to pass
/// through the scheduler. That would happen in the middle of a recovery, or of a storm of connections.
fn grow_file_table(files_max: usize) {
    const FILES_EXPECTED: usize = 16_384;
    // The table grows to hold the copy, and does not shrink when that is closed.
    drop(rustix::io::fcntl_dupfd_cloexec(
        io::stderr(),
        FILES_EXPECTED.min(files_max) as i32 - 1,
    ));
}

/// Stops the heap from shrinking and growing again with every few messages, which took a fourteenth
/// of a busy master's time in page faults. The GNU C library keeps twice as much free memory as the
/// largest mapped block that it has seen freed. Setting that limit outright would stop it from
/// rising further.
pub fn keep_freed_memory() {
    const BLOCK_BYTES: usize = 2 << 20;
    drop(std::hint::black_box(Vec::<u8>::with_capacity(BLOCK_BYTES)));
}

/// The GNU C library sets small blocks aside when they are freed, and later merges them all in one
/// call. After millions have been freed, however gradually, that call takes a fifth of a second.
#[cfg_attr(target_env = "gnu", expect(unsafe_code))]
pub fn merge_freed_memory_at_once() {
    #[cfg(target_env = "gnu")]
    // SAFETY: it takes no pointer, and any thread may call it.
    unsafe {
        libc::mallopt(libc::M_MXFAST, 0)
    };
}

/// Gives this thread the lowest real-time priority, so that it waits for no ordinary thread. Without
/// root or a limit on such priorities above 0, this does nothing.
#[expect(unsafe_code)]
pub fn go_first() {
    let lowest = libc::sched_param { sched_priority: 1 };
    // SAFETY: the parameter outlives the call.
    unsafe { libc::sched_setscheduler(0, libc::SCHED_FIFO, &raw const lowest) };
}

/// Asks the scheduler for short turns on a core, for this thread and those that it starts. Where
/// cores are scarce, a write passes through many threads, and would wait out a long turn of some
/// replay at each. Before Linux 6.12 this does nothing.
#[expect(unsafe_code)]
pub fn take_short_turns() {
    const TURN_NS: u64 = 300_000;
    let size = size_of::<libc::sched_attr>() as u32;
    // SAFETY: all zeros is a valid `sched_attr`, and it outlives both calls, which are told its
    // size.
    unsafe {
        let mut attr: libc::sched_attr = std::mem::zeroed();
        if libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attr, size, 0) == 0
            && attr.sched_policy == libc::SCHED_OTHER as u32
        {
            attr.sched_runtime = TURN_NS;
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attr, 0);
        }
    }
}

/// Leaves the choice of a port to `connect`, which can use one port for many destinations.
#[expect(unsafe_code)]
pub fn bind_address_only(socket: &Socket) -> io::Result<()> {
    let on: libc::c_int = 1;
    let (value, length) = ((&raw const on).cast(), size_of_val(&on) as libc::socklen_t);
    // SAFETY: the socket is open, and `value` points to `length` bytes that outlive the call.
    let result = unsafe {
        libc::setsockopt(
            socket.as_raw_fd(),
            libc::IPPROTO_IP,
            libc::IP_BIND_ADDRESS_NO_PORT,
            value,
            length,
        )
    };
    if result == 0 {
        Ok(())
    } else {
        Err(io::Error::last_os_error())
    }
}

/// Among the sockets that share this one's port, a datagram goes to the one whose number is in this byte
/// of it. They are numbered in the order in which they were bound. This needs no privilege.
#[expect(unsafe_code)]
pub fn steer_datagrams(socket: &Socket, by_byte: u32) -> io::Result<()> {
    let step = |code: u32, k| libc::sock_filter {
        code: code as u16,
        jt: 0,
        jf: 0,
        k,
    };
    let mut steps = [
        step(libc::BPF_LD | libc::BPF_B | libc::BPF_ABS, by_byte),
        step(libc::BPF_RET | libc::BPF_A, 0),
    ];
    let program = libc::sock_fprog {
        len: steps.len() as u16,
        filter: steps.as_mut_ptr(),
    };
    // SAFETY: the socket is open, and the program and its steps outlive the call, which copies them.
    let result = unsafe {
        libc::setsockopt(
            socket.as_raw_fd(),
            libc::SOL_SOCKET,
            libc::SO_ATTACH_REUSEPORT_CBPF,
            (&raw const program).cast(),
            size_of_val(&program) as libc::socklen_t,
        )
    };
    (result == 0)
        .then_some(())
        .ok_or_else(io::Error::last_os_error)
}

/// Starts writing the file's dirty pages, without waiting. The sync that follows reports any error.
#[expect(unsafe_code)]
pub fn start_writeback(file: &File) {
    // SAFETY: the file is open, and the call takes no pointers.
    unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, libc::SYNC_FILE_RANGE_WRITE) };
}

/// Writes the dirty pages in this part of the file, and waits for them. The device's cache is not
/// flushed.
#[expect(unsafe_code)]
pub fn write_back(file: &File, offset: u64, length: u64) -> io::Result<()> {
    let flags = libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    // SAFETY: the file is open, and the call takes no pointers.
    match unsafe { libc::sync_file_range(file.as_raw_fd(), offset as _, length as _, flags) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// How much of what was written to a TCP socket its peer has yet to acknowledge.
#[expect(unsafe_code)]
pub fn unacknowledged_bytes(socket: std::os::fd::RawFd) -> usize {
    let mut bytes: libc::c_int = 0;
    // SAFETY: the call writes one `int`, or nothing if it fails.
    unsafe { libc::ioctl(socket, libc::TIOCOUTQ, &raw mut bytes) };
    bytes as usize
}

/// Whether the other side's close or reset has arrived, however much is unread before it.
pub fn has_hung_up(socket: std::os::fd::RawFd) -> bool {
    has_event(socket, libc::POLLRDHUP)
}

/// Fails on a kernel that shows no close until all input before it is read. No write could then be dated
/// (rule: no-late-writes).
pub fn check_hang_ups() -> io::Result<()> {
    let (mut client, server) = UnixStream::pair()?;
    client.write_all(b"unread")?;
    client.shutdown(Shutdown::Write)?;
    let why = "this kernel does not report closed connections (POLLRDHUP), so an abandoned write could replace \
        a newer one. Use Linux itself, or a newer gVisor";
    (has_hung_up(server.as_raw_fd()).then_some(())).ok_or_else(|| io::Error::other(why))
}

/// Whether the other side is known to read no more either. Over TCP, only a reset shows that.
pub fn has_gone(socket: std::os::fd::RawFd) -> bool {
    has_event(socket, libc::POLLHUP)
}

/// How much has arrived at a socket, and has not been read.
#[expect(unsafe_code)]
pub fn unread_bytes(socket: std::os::fd::RawFd) -> usize {
    let mut bytes: libc::c_int = 0;
    // SAFETY: the call writes one `int`, or nothing if it fails.
    unsafe { libc::ioctl(socket, libc::FIONREAD, &raw mut bytes) };
    bytes as usize
}

/// Whether half of the socket's receive buffer is in use, so that the kernel may be holding the sender
/// back. That can be so with few bytes unread, since merged packets are freed only with their last byte.
#[expect(unsafe_code)]
fn is_short_of_memory(socket: std::os::fd::RawFd) -> bool {
    let mut figures = [0u32; 2];
    let mut length = size_of_val(&figures) as libc::socklen_t;
    let (level, value) = (libc::SOL_SOCKET, figures.as_mut_ptr().cast());
    // SAFETY: the call writes at most `length` bytes, or nothing if it fails.
    unsafe { libc::getsockopt(socket, level, libc::SO_MEMINFO, value, &raw mut length) };
    let [in_use, capacity] = figures;
    in_use > capacity / 2
}

/// Looks at a client's socket, which is of TCP or else a Unix socket.
pub fn glimpse(socket: std::os::fd::RawFd, is_tcp: bool) -> door::Sighting {
    let (has_unacknowledged, is_reading, is_full) = match is_tcp {
        true => {
            let (unsent, unread) = (unacknowledged_bytes(socket), unread_bytes(socket));
            let is_under_way = unsent > 0 && tcp_info(socket).packets_under_way > 0;
            let is_full = unread >= door::FULL_BYTES || unread > 0 && is_short_of_memory(socket);
            let waits_for_room = unsent > 0 && !is_under_way && unacknowledged_bytes(socket) > 0;
            (is_under_way, waits_for_room, is_full)
        }
        false => (false, true, false),
    };
    // A reset ends the wait for an acknowledgement too, so it is looked for last.
    let socket = match has_hung_up(socket) {
        true if has_gone(socket) => door::Socket::Reset,
        true => door::Socket::HungUp,
        false if is_full => door::Socket::Full,
        false => door::Socket::Open,
    };
    door::Sighting {
        socket,
        has_unacknowledged,
        is_reading: is_reading && socket != door::Socket::Reset,
    }
}

/// Sockets that are watched for hang-ups or for input. It is readable while it has one to report.
pub struct Watched(OwnedFd);

impl Watched {
    pub fn new() -> io::Result<Watched> {
        Ok(Watched(epoll::create(epoll::CreateFlags::CLOEXEC)?))
    }

    /// The socket is reported once, for what [`has_hung_up`] shows. It leaves the set when it is closed.
    pub fn add_for_hang_up(&self, socket: std::os::fd::RawFd, id: u64) -> io::Result<()> {
        self.add_for(
            socket,
            id,
            epoll::EventFlags::RDHUP | epoll::EventFlags::ONESHOT,
        )
    }

    /// It is reported whenever more has come and something is still unread, or for a listener not yet accepted.
    pub fn add_for_input(&self, socket: std::os::fd::RawFd, id: u64) -> io::Result<()> {
        self.add_for(socket, id, epoll::EventFlags::IN | epoll::EventFlags::ET)
    }

    #[expect(unsafe_code)]
    fn add_for(
        &self,
        socket: std::os::fd::RawFd,
        id: u64,
        events: epoll::EventFlags,
    ) -> io::Result<()> {
        // SAFETY: the number is used only for this call, which fails if it is not open.
        let socket = unsafe { BorrowedFd::borrow_raw(socket) };
        Ok(epoll::add(
            &self.0,
            socket,
            epoll::EventData::new_u64(id),
            events,
        )?)
    }

    /// Reports all that have had news since the last call, in that order. It does not wait.
    pub fn take(&self, mut report: impl FnMut(u64)) {
        const BATCH: usize = 64;
        let (mut room, at_once) = ([MaybeUninit::uninit(); BATCH], Timespec::default());
        loop {
            match epoll::wait(&self.0, &mut room, Some(&at_once)) {
                Ok((events, _)) => {
                    events.iter().for_each(|it| report(it.data.u64()));
                    if events.len() < BATCH {
                        return;
                    }
                }
                Err(error) => assert_eq!(error, rustix::io::Errno::INTR, "an epoll can be read"),
            }
        }
    }
}

impl AsRawFd for Watched {
    fn as_raw_fd(&self) -> std::os::fd::RawFd {
        self.0.as_raw_fd()
    }
}

/// How long ago a TCP socket last sent data, or else was opened. The kernel counts in ticks of a few milliseconds.
pub fn since_last_sent(socket: std::os::fd::RawFd) -> Duration {
    tcp_info(socket).since_sent
}

/// How long after its last data a TCP socket has last heard from its peer, as by its close. A reset does not count.
pub fn heard_after_data(socket: std::os::fd::RawFd) -> Duration {
    tcp_info(socket).heard_after_data
}

/// Part of what the kernel knows of a TCP socket. What it does not tell is zero.
pub struct TcpInfo {
    pub since_sent: Duration,
    pub since_data: Duration,
    pub heard_after_data: Duration,
    pub packets_under_way: u64,
    /// Its oldest packet under way has been sent again after a timeout.
    pub is_repeating: bool,
}

#[expect(unsafe_code)]
pub fn tcp_info(socket: std::os::fd::RawFd) -> TcpInfo {
    // The start of `struct tcp_info`, up to `tcpi_last_ack_recv`.
    let mut info = [0u8; 60];
    let mut length = size_of_val(&info) as libc::socklen_t;
    let (level, value) = (libc::IPPROTO_TCP, info.as_mut_ptr().cast());
    // SAFETY: the call writes at most `length` bytes, or nothing if it fails.
    unsafe { libc::getsockopt(socket, level, libc::TCP_INFO, value, &raw mut length) };
    let word = |at: usize| u64::from(u32::from_ne_bytes(std::array::from_fn(|it| info[at + it])));
    TcpInfo {
        since_sent: Duration::from_millis(word(44)),
        since_data: Duration::from_millis(word(52)),
        heard_after_data: Duration::from_millis(word(52).saturating_sub(word(56))),
        packets_under_way: word(24),
        is_repeating: info[2] > 0,
    }
}

#[expect(unsafe_code)]
fn has_event(socket: std::os::fd::RawFd, events: libc::c_short) -> bool {
    let mut asked = libc::pollfd {
        fd: socket,
        events,
        revents: 0,
    };
    // SAFETY: the call writes only to that one `pollfd`.
    unsafe { libc::poll(&raw mut asked, 1, 0) > 0 }
}

/// It waits for a minute at most. A poll fails if its process is stopped and continued, and is then repeated.
#[cfg(test)]
pub fn await_events(poll: &mut mio::Poll, events: &mut mio::Events) {
    while let Err(error) = poll.poll(events, Some(std::time::Duration::from_secs(60))) {
        assert_eq!(error.kind(), std::io::ErrorKind::Interrupted);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::Read;
    use std::net::{TcpListener, TcpStream};
    use std::time::Instant;

    #[test]
    fn this_kernel_shows_closes() {
        check_hang_ups().unwrap()
    }

    #[test]
    fn a_socket_that_holds_its_sender_back_is_full_however_little_is_unread() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut receiver, _) = listener.accept().unwrap();
        std::thread::spawn(move || while sender.write_all(&[0; 130_000]).is_ok() {});
        for _ in 0..500 {
            receiver.read_exact(&mut [0; 3000]).unwrap();
            // If the socket has room, the sender soon takes it.
            let (socket, began) = (receiver.as_raw_fd(), Instant::now());
            while glimpse(socket, true).socket != door::Socket::Full {
                let unread = unread_bytes(socket);
                assert!(began.elapsed().as_secs() < 20, "open with {unread} bytes");
                std::thread::sleep(Duration::from_millis(1));
            }
        }
    }
}
