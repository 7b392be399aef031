//! Clients' sockets through io_uring: multishot receives into a ring of buffers, and all of a turn's
//! sends in one call. The thread waits in the ring, which also watches epoll for everything else.

#![expect(unsafe_code)]

use io_uring::types::{BufRingEntry, Fd, SubmitArgs, Timespec};
use io_uring::{IoUring, cqueue, opcode, squeue};
use std::io;
use std::os::fd::RawFd;
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::Duration;

const BUFFERS: usize = 1024;
const BUFFER_BYTES: usize = 8 << 10;
const EPOLL: u64 = u64::MAX;
const CANCEL: u64 = u64::MAX - 1;

#[repr(C, align(4096))]
struct Offers([[u64; 2]; BUFFERS]);

pub struct Ring {
    receives: IoUring,
    sends: IoUring,
    offers: Box<Offers>,
    buffers: Box<[u8]>,
    tail: u16,
    epoll: RawFd,
    watches_epoll: bool,
}

impl Ring {
    pub fn new(epoll: RawFd) -> io::Result<Ring> {
        let build = || {
            IoUring::builder().setup_single_issuer().setup_defer_taskrun().setup_cqsize(32_768).build(1024)
        };
        let (offers, buffers) = (Box::new(Offers([[0; 2]; BUFFERS])), vec![0; BUFFERS * BUFFER_BYTES].into());
        let mut ring = Ring {
            receives: build()?,
            sends: build()?,
            offers,
            buffers,
            tail: 0,
            epoll,
            watches_epoll: false,
        };
        let address = ring.offers.0.as_mut_ptr() as u64;
        // SAFETY: the offers are boxed, and are dropped after the ring.
        unsafe { ring.receives.submitter().register_buf_ring_with_flags(address, BUFFERS as u16, 0, 0)? };
        (0..BUFFERS as u16).for_each(|buffer| ring.offer(buffer));
        Ok(ring)
    }

    pub fn start_receiving(&mut self, socket: RawFd, tag: u64) {
        self.push(opcode::RecvMulti::new(Fd(socket), 0).build().user_data(tag));
    }

    pub fn stop_receiving(&mut self, tag: u64) {
        self.push(opcode::AsyncCancel::new(tag).build().user_data(CANCEL));
    }

    /// Gives each completion's tag, result and whether more will follow. Returns whether epoll has events.
    pub fn wait(
        &mut self,
        timeout: Duration,
        mut arrived: impl FnMut(u64, Result<&[u8], i32>, bool),
    ) -> bool {
        if !std::mem::replace(&mut self.watches_epoll, true) {
            let watch = opcode::PollAdd::new(Fd(self.epoll), libc::POLLIN as u32).multi(true);
            self.push(watch.build().user_data(EPOLL));
        }
        let timespec = Timespec::from(timeout);
        let wanted = usize::from(!timeout.is_zero());
        if wanted == 0 {
            let count = self.receives.submission().len() as u32;
            // SAFETY: the call takes no argument. The flag asks for completions.
            drop(unsafe { self.receives.submitter().enter::<libc::sigset_t>(count, 0, 1, None) });
        } else {
            drop(self.receives.submitter().submit_with_args(wanted, &SubmitArgs::new().timespec(&timespec)));
        }
        let mut has_events = false;
        while let Some(done) = { self.receives.completion().next() } {
            let more = cqueue::more(done.flags());
            match (done.user_data(), cqueue::buffer_select(done.flags())) {
                (EPOLL, _) => (has_events, self.watches_epoll) = (true, more),
                (CANCEL, _) => {}
                (tag, Some(buffer)) => {
                    let bytes = &self.buffers[usize::from(buffer) * BUFFER_BYTES..];
                    arrived(tag, Ok(&bytes[..done.result().max(0) as usize]), more);
                    self.offer(buffer);
                }
                (tag, None) => arrived(tag, Err(-done.result()), more),
            }
        }
        has_events
    }

    /// Returns what each send has returned.
    pub fn send_all<'a>(&mut self, sends: impl Iterator<Item = (RawFd, &'a [u8])>) -> Vec<i32> {
        let mut results = Vec::new();
        for (socket, bytes) in sends {
            let send = opcode::Send::new(Fd(socket), bytes.as_ptr(), bytes.len() as u32);
            let send =
                send.flags(libc::MSG_DONTWAIT | libc::MSG_NOSIGNAL).build().user_data(results.len() as u64);
            // SAFETY: the bytes outlive this function, which waits for every send.
            unsafe { self.sends.submission().push(&send) }.expect("a turn's sends fit the ring");
            results.push(0);
        }
        while self.sends.completion().len() < results.len() {
            drop(self.sends.submit_and_wait(results.len()));
        }
        self.sends.completion().for_each(|done| results[done.user_data() as usize] = done.result());
        results
    }

    fn push(&mut self, entry: squeue::Entry) {
        // SAFETY: these entries point to nothing.
        while unsafe { self.receives.submission().push(&entry) }.is_err() {
            drop(self.receives.submit());
        }
    }

    fn offer(&mut self, buffer: u16) {
        let offers = self.offers.0.as_mut_ptr().cast::<BufRingEntry>();
        // SAFETY: the entry is within the ring, and the kernel reads it only after the tail has passed it.
        unsafe {
            let entry = &mut *offers.add(usize::from(self.tail) % BUFFERS);
            entry.set_addr(self.buffers[usize::from(buffer) * BUFFER_BYTES..].as_mut_ptr() as u64);
            entry.set_len(BUFFER_BYTES as u32);
            entry.set_bid(buffer);
            self.tail = self.tail.wrapping_add(1);
            AtomicU16::from_ptr(BufRingEntry::tail(offers).cast_mut()).store(self.tail, Ordering::Release);
        }
    }
}
