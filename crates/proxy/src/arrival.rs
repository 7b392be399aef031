//! What the kernel knows of a client's input that has reached this machine.

use scatterback_runtime::last_traffic;
use std::io;
use std::os::fd::RawFd;
use std::time::{Duration, SystemTime};

/// The longest step of the clock by which the kernel times a socket's traffic.
const TICK_MAX: Duration = Duration::from_millis(10);

#[cfg(test)]
thread_local! {
    /// A test may not set the machine's clock, so it has the times from this one on put back.
    pub static STEPPED_BACK_AT: std::cell::Cell<Option<SystemTime>> = const { std::cell::Cell::new(None) };
}

/// Has the kernel record the time of each packet for as long as this socket is open, and show it there.
#[expect(unsafe_code)]
pub fn record_times(socket: RawFd) -> io::Result<()> {
    let on: libc::c_int = 1;
    let (value, length) = ((&raw const on).cast(), size_of_val(&on) as libc::socklen_t);
    // SAFETY: the call reads `length` bytes.
    match unsafe {
        libc::setsockopt(
            socket,
            libc::SOL_SOCKET,
            libc::SO_TIMESTAMPNS,
            value,
            length,
        )
    } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// When the last data came over a TCP connection. It is exact if that has not been read, and can
/// otherwise be two ticks too early.
pub fn of_last_data(socket: RawFd) -> SystemTime {
    let time =
        of_unread(socket).unwrap_or_else(|| SystemTime::now() - last_traffic(socket)[1] - TICK_MAX);
    #[cfg(test)]
    if STEPPED_BACK_AT.get().is_some_and(|it| time >= it) {
        return time - Duration::from_secs(1000);
    }
    time
}

#[expect(unsafe_code)]
fn of_unread(socket: RawFd) -> Option<SystemTime> {
    #[repr(C)]
    struct Control(libc::cmsghdr, libc::timespec);
    // It may have connected before the listener had the option.
    record_times(socket).ok()?;
    // SAFETY: both hold only numbers and raw pointers.
    let (mut message, mut control): (libc::msghdr, Control) = unsafe { std::mem::zeroed() };
    let mut nowhere = libc::iovec {
        iov_base: std::ptr::null_mut(),
        iov_len: 1 << 30,
    };
    (message.msg_iov, message.msg_iovlen) = (&raw mut nowhere, 1);
    message.msg_control = (&raw mut control).cast();
    message.msg_controllen = size_of::<Control>() as _;
    // A peek would take a reset's error from the next read, if there were no data.
    let mut unread: libc::c_int = 0;
    let flags = libc::MSG_PEEK | libc::MSG_TRUNC | libc::MSG_DONTWAIT;
    // SAFETY: the first call writes one number. The second writes at most `msg_controllen` bytes, since
    // TCP copies no data with `MSG_TRUNC`, and any other protocol would fail at the null pointer.
    let has_data = unsafe {
        libc::ioctl(socket, libc::FIONREAD, &raw mut unread) == 0
            && unread > 0
            && libc::recvmsg(socket, &raw mut message, flags) > 0
    };
    let Control(header, time) = control;
    let is_time =
        (header.cmsg_level, header.cmsg_type) == (libc::SOL_SOCKET, libc::SCM_TIMESTAMPNS);
    (has_data && is_time)
        .then(|| SystemTime::UNIX_EPOCH + Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
}

/// Whether unread input takes half of a TCP socket's memory. The kernel closes its window only then.
#[expect(unsafe_code)]
pub fn is_backed_up(socket: RawFd) -> bool {
    // The first two numbers of `SO_MEMINFO`, which stay so if the call fails.
    let mut info = [0, u32::MAX];
    let (value, mut length) = (
        info.as_mut_ptr().cast(),
        size_of_val(&info) as libc::socklen_t,
    );
    // SAFETY: the call writes at most `length` bytes.
    unsafe {
        libc::getsockopt(
            socket,
            libc::SOL_SOCKET,
            libc::SO_MEMINFO,
            value,
            &raw mut length,
        )
    };
    let [used, size] = info;
    used >= size / 2
}
