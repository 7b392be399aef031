//! Lets peers hear at once that this process has crashed.
//!
//! Linux frees a dead process's memory before it closes its sockets, at about a tenth of a second
//! for each gigabyte. Until then the process looks merely silent, and a recovery cannot start. But
//! memory that another process shares is left to that one to free. The *exit helper* is such a
//! process: it has none of our sockets, and does nothing but outlive us by a moment.

use std::io;
use std::os::fd::{AsRawFd, IntoRawFd};

const STACK_BYTES: usize = 16 << 10;

/// To be called before any socket is opened or lock taken, since the exit helper would keep them.
#[expect(unsafe_code)]
pub fn hire() -> io::Result<()> {
    let (reader, writer) = io::pipe()?;
    let pipe: &[libc::c_int; 2] = Box::leak(Box::new([reader.as_raw_fd(), writer.into_raw_fd()]));
    let stack = Box::leak(vec![0u128; STACK_BYTES / size_of::<u128>()].into_boxed_slice())
        .as_mut_ptr_range()
        .end;
    // SAFETY: the stack is aligned, and it and `pipe` are never freed. The child shares our memory,
    // but only reads `pipe` and makes system calls that cannot fail, so it touches no lock and no
    // `errno`. All signals are blocked when it starts, so it never runs one of our handlers.
    let child = unsafe {
        let (mut all, mut before) = (std::mem::zeroed(), std::mem::zeroed());
        libc::sigfillset(&raw mut all);
        libc::pthread_sigmask(libc::SIG_SETMASK, &raw const all, &raw mut before);
        let child = libc::clone(
            wait,
            stack.cast(),
            libc::CLONE_VM | libc::SIGCHLD,
            pipe.as_ptr().cast_mut().cast(),
        );
        libc::pthread_sigmask(libc::SIG_SETMASK, &raw const before, std::ptr::null_mut());
        child
    };
    if child < 0 {
        Err(io::Error::last_os_error())
    } else {
        Ok(())
    }
}

/// Returns when the parent's files are closed, its end of the pipe among them.
#[expect(unsafe_code)]
extern "C" fn wait(pipe: *mut libc::c_void) -> libc::c_int {
    // SAFETY: `pipe` is the array that `hire` leaked, and this process has its own copies of both
    // ends.
    unsafe {
        let ([reader, writer], mut byte) = (*pipe.cast::<[libc::c_int; 2]>(), 0u8);
        libc::syscall(libc::SYS_prctl, libc::PR_SET_NAME, c"exit_helper".as_ptr());
        libc::syscall(libc::SYS_close, writer);
        libc::syscall(libc::SYS_read, reader, &raw mut byte, 1usize);
    }
    0
}
