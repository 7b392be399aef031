//! When a client's data reached this machine, which dates its writes (rule: no-late-writes).

use crate::clock;
use scatterback_protocol::Time;
use scatterback_protocol::door::Read;
use scatterback_protocol::side::Relayed;
use std::collections::VecDeque;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::RawFd;
use std::time::{Duration, UNIX_EPOCH};

/// Two readings of the clocks that differ by less than this show no step.
const PRECISION_NS: u64 = 20_000;

/// The clocks are compared at most this often. A step in between can misdate only the data of that time.
const BETWEEN_COMPARISONS: Duration = Duration::from_micros(200);
/// A wall clock that is being slewed has a new lead at each comparison, so this covers some seconds of that.
const LEADS_MAX: usize = 8192;

/// A time by this machine's wall clock, in nanoseconds. It is zero if the kernel has told none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Arrival(pub(crate) u64);

/// Puts the kernel's dates on the process's own clock, while the wall clock is stepped or slewed.
#[derive(Default)]
pub struct Almanac {
    /// The oldest first.
    leads: VecDeque<Lead>,
}

/// By how much the wall clock was ahead, at the comparisons from one time to another.
#[derive(Clone, Copy)]
struct Lead {
    ns: u64,
    from: Time,
    until: Time,
}

impl Almanac {
    /// It is to be called at each poll, or a step cannot be told from a later one.
    #[inline]
    pub fn follow(&mut self, now: Time) {
        if (self.leads.back()).is_none_or(|it| now >= it.until + BETWEEN_COMPARISONS) {
            self.note(lead_of_wall_clock(), now);
        }
    }

    /// The date of data that is known to have come between `after` and `now`. Where a change of the wall clock
    /// leaves a choice, it is the earliest. None if the kernel has told none, or one that fits no reading of the
    /// wall clock, as after a hidden pause.
    #[inline]
    pub fn date(&mut self, arrival: Arrival, after: Time, now: Time) -> Option<Time> {
        self.follow(now);
        (arrival != Arrival::default()).then(|| self.translate(arrival, after, now))?
    }

    /// A read with its date, whichever thread has made it.
    #[inline]
    pub(crate) fn dated(&mut self, Relayed { read, arrival }: Relayed, now: Time) -> Read {
        let arrived = self.date(Arrival(arrival), read.idle_at, now);
        Read { arrived, ..read }
    }

    fn note(&mut self, ns: u64, now: Time) {
        match self.leads.back_mut() {
            Some(last) if ns.abs_diff(last.ns) <= PRECISION_NS => last.until = now,
            _ => self.leads.push_back(Lead {
                ns,
                from: now,
                until: now,
            }),
        }
        if self.leads.len() > LEADS_MAX {
            self.leads.pop_front();
        }
    }

    /// Each lead may have held from the comparison before its first to that after its last.
    fn translate(&self, Arrival(wall_ns): Arrival, after: Time, now: Time) -> Option<Time> {
        let slack = Duration::from_nanos(2 * PRECISION_NS);
        let first = self.leads.partition_point(|it| it.from <= after);
        let candidates = (first.saturating_sub(1)..self.leads.len()).filter_map(|at| {
            let date = Time(wall_ns.wrapping_sub(self.leads[at].ns));
            let began = at.checked_sub(1).map_or(after, |it| self.leads[it].until);
            let ended = self.leads.get(at + 1).map_or(now, |it| it.from);
            (date + slack >= began.max(after) && date <= ended + slack).then_some(date)
        });
        candidates.min().map(|it| it.max(after).min(now))
    }
}

/// The thread can be interrupted between the readings, so the quickest of a few tries counts.
fn lead_of_wall_clock() -> u64 {
    let read = |_| {
        let (before, wall) = (clock::now(), UNIX_EPOCH.elapsed().unwrap_or_default());
        let lead = (wall.as_nanos() as u64).wrapping_sub(before.0);
        (clock::now() - before, lead)
    };
    (0..3).map(read).min().unwrap_or_default().1
}

/// Has the kernel note when the data of a listener's connections arrives, also before they are accepted.
#[expect(unsafe_code)]
pub fn note_arrivals(listener: RawFd) {
    let (on, name): (libc::c_int, _) = (1, libc::SO_TIMESTAMPNS);
    let (value, length) = ((&raw const on).cast(), size_of_val(&on) as libc::socklen_t);
    // SAFETY: `value` points to `length` bytes that outlive the call.
    unsafe { libc::setsockopt(listener, libc::SOL_SOCKET, name, value, length) };
}

/// Reads from a TCP socket, and sets `last` to the arrival of the last byte. See [`note_arrivals`].
pub fn read_with_arrival(
    socket: RawFd,
    buffer: &mut [u8],
    last: &mut Arrival,
) -> io::Result<usize> {
    receive(socket, Some(buffer), last)
}

/// The arrival of the last byte that is unread, if any. Like a read, this takes the error of a socket that has failed.
pub fn peek_arrival(socket: RawFd) -> io::Result<Arrival> {
    let mut last = Arrival::default();
    match receive::<u8>(socket, None, &mut last) {
        Err(error) if error.kind() != io::ErrorKind::WouldBlock => Err(error),
        _ => Ok(last),
    }
}

/// As [`read_with_arrival`], for room that has never been written.
pub fn read_spare_with_arrival(
    socket: RawFd,
    room: &mut [MaybeUninit<u8>],
    last: &mut Arrival,
) -> io::Result<usize> {
    receive(socket, Some(room), last)
}

/// Without a buffer, it goes through all that is unread, and neither copies nor takes it.
#[expect(unsafe_code)]
fn receive<Byte>(
    socket: RawFd,
    buffer: Option<&mut [Byte]>,
    last: &mut Arrival,
) -> io::Result<usize> {
    #[repr(C)]
    struct Control(libc::cmsghdr, libc::timespec);
    let (iov_base, iov_len, flags) = match buffer {
        Some(buffer) => (buffer.as_mut_ptr().cast(), buffer.len(), 0),
        None => (
            std::ptr::null_mut(),
            1 << 30,
            libc::MSG_PEEK | libc::MSG_TRUNC,
        ),
    };
    let mut part = libc::iovec { iov_base, iov_len };
    // SAFETY: all zeros is valid for both structures. The call writes only to them and to the buffer,
    // which outlive it and whose sizes it is told.
    let (length, Control(header, time)) = unsafe {
        let (mut message, mut control): (libc::msghdr, Control) = std::mem::zeroed();
        (message.msg_iov, message.msg_iovlen) = (&raw mut part, 1);
        message.msg_control = (&raw mut control).cast();
        message.msg_controllen = size_of::<Control>() as _;
        (libc::recvmsg(socket, &raw mut message, flags), control)
    };
    if (header.cmsg_level, header.cmsg_type) == (libc::SOL_SOCKET, libc::SCM_TIMESTAMPNS) {
        *last = Arrival(time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64);
    }
    usize::try_from(length).map_err(|_| io::Error::last_os_error())
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEAD: u64 = 1 << 60;
    const MS: u64 = 1_000_000;

    /// The process stands still from 100 to 500 ms. `lead_at` is the wall clock's, by the millisecond.
    fn dates_after_a_pause(lead_at: impl Fn(u64) -> u64) -> [u64; 3] {
        let mut almanac = Almanac::default();
        for ms in (0..=100).chain(500..=600) {
            almanac.note(lead_at(ms), Time(ms * MS));
        }
        [150, 450, 550].map(|ms| {
            let arrival = Arrival(ms * MS + lead_at(ms));
            (almanac.translate(arrival, Time(100 * MS), Time(600 * MS)))
                .unwrap()
                .0
                / MS
        })
    }

    #[test]
    fn no_step_or_slew_of_the_wall_clock_makes_a_date_later() {
        let step = |by: i64| {
            dates_after_a_pause(|ms| LEAD.wrapping_add_signed(by * i64::from(ms > 300) * MS as i64))
        };
        assert_eq!([0, 5000, -5000].map(step), [[150, 450, 550]; 3]);
        assert_eq!([15, -15].map(step), [[135, 450, 550], [150, 435, 550]]);
        let [fast, slow] = [1, -1].map(|sign: i64| {
            dates_after_a_pause(|ms| LEAD.wrapping_add_signed(sign * (ms * MS / 12) as i64))
        });
        assert_eq!([fast, slow], [[120, 445, 550], [145, 420, 549]]);
    }

    /// The earliest time would do for a write that is abandoned, but would leave a newer one unprotected.
    #[test]
    fn data_from_a_pause_that_the_clocks_have_missed_has_no_date() {
        let mut almanac = Almanac::default();
        almanac.note(LEAD, Time(100 * MS));
        let arrival = Arrival(300 * MS + LEAD);
        assert_eq!(almanac.translate(arrival, Time(0), Time(101 * MS)), None);
    }

    /// Nothing tells on which side of so small a step a date lies (pair C of the guarantees).
    #[test]
    fn a_small_step_of_the_wall_clock_reverses_two_closes() {
        let mut almanac = Almanac::default();
        almanac.note(LEAD, Time(100 * MS));
        almanac.note(LEAD - 2 * MS, Time(500 * MS));
        let date =
            |ms, lead| almanac.translate(Arrival(ms * MS + lead), Time(100 * MS), Time(500 * MS));
        assert!(date(300, LEAD) > date(301, LEAD - 2 * MS));
    }
}
