//! When a client's data reached this machine, which dates its writes (rule: no-late-writes).

use crate::clock;
use crate::sys::{has_hung_up, tcp_info, unread_bytes};
use rustix::time::ClockId::{Monotonic, MonotonicCoarse};
use rustix::time::{Timespec, clock_getres, clock_gettime};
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

/// Which of a socket's data an [`Arrival`] is of.
#[derive(Clone, Copy)]
pub enum Portion {
    /// No further read may be made meanwhile.
    LastRead(RawFd),
    /// All that it holds, as of after its hang-up.
    Unread(RawFd),
    Earlier,
}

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
    /// The same over the monotonic clock, which is slewed with it. So only a step changes this.
    steps_ns: u64,
    from: Time,
    until: Time,
}

impl Almanac {
    /// It is to be called at each poll, or a step cannot be told from a later one.
    #[inline]
    pub fn follow(&mut self, now: Time) {
        if (self.leads.back()).is_none_or(|it| now >= it.until + BETWEEN_COMPARISONS) {
            self.note(leads_of_wall_clock(), now);
        }
    }

    /// The date of data that is known to have come between `after` and `now`. Where a change of the wall clock
    /// leaves a choice, the socket is asked, and it is the earliest that remains. None if the kernel has told none,
    /// or one that fits no reading of the wall clock, as after a hidden pause.
    #[inline]
    pub fn date(&mut self, arrival: Arrival, of: Portion, after: Time, now: Time) -> Option<Time> {
        self.follow(now);
        (arrival != Arrival::default())
            .then(|| self.translate(arrival, (after, now), || of.came_after()))?
    }

    /// A read with its date, whichever thread has made it.
    #[inline]
    pub(crate) fn dated(
        &mut self,
        Relayed { read, arrival }: Relayed,
        of: Portion,
        now: Time,
    ) -> Read {
        let arrived = self.date(Arrival(arrival), of, read.idle_at, now);
        Read { arrived, ..read }
    }

    fn note(&mut self, (ns, steps_ns): (u64, u64), now: Time) {
        match self.leads.back_mut() {
            Some(last) if ns.abs_diff(last.ns) <= PRECISION_NS => last.until = now,
            _ => self.leads.push_back(Lead {
                ns,
                steps_ns,
                from: now,
                until: now,
            }),
        }
        if self.leads.len() > LEADS_MAX {
            self.leads.pop_front();
        }
    }

    /// Each lead may have held from the comparison before its first to that after its last.
    fn translate(
        &self,
        Arrival(wall_ns): Arrival,
        (after, now): (Time, Time),
        came_after: impl FnOnce() -> Option<u64>,
    ) -> Option<Time> {
        let slack = Duration::from_nanos(2 * PRECISION_NS);
        let first = self.leads.partition_point(|it| it.from <= after);
        let candidates = (first.saturating_sub(1)..self.leads.len()).filter_map(|at| {
            let Lead { ns, steps_ns, .. } = self.leads[at];
            let date = Time(wall_ns.wrapping_sub(ns));
            let began = at.checked_sub(1).map_or(after, |it| self.leads[it].until);
            let ended = self.leads.get(at + 1).map_or(now, |it| it.from);
            (date + slack >= began.max(after) && date <= ended + slack)
                .then_some((date, wall_ns.wrapping_sub(steps_ns)))
        });
        let earliest = candidates.clone().min()?;
        let is_across_step =
            (candidates.clone()).any(|it| it.1.abs_diff(earliest.1) > PRECISION_NS);
        let proven = (is_across_step.then(came_after).flatten())
            .and_then(|ns| candidates.filter(|it| it.1 + 2 * PRECISION_NS >= ns).min());
        Some(proven.unwrap_or(earliest).0.max(after).min(now))
    }
}

impl Portion {
    /// By the kernel's ticks, which are coarse but never step. They date only a socket's very last data.
    #[cold]
    fn came_after(self) -> Option<u64> {
        let (Portion::LastRead(socket) | Portion::Unread(socket)) = self else {
            return None;
        };
        let has_ended = has_hung_up(socket);
        let (now, tick) = (
            clock_gettime(MonotonicCoarse),
            clock_getres(MonotonicCoarse),
        );
        // Both ends of that time are rounded to ticks, and it is rounded to milliseconds.
        let age = tcp_info(socket).since_data + Duration::from_millis(1);
        let is_last = match self {
            Portion::LastRead(_) => unread_bytes(socket) == 0,
            _ => has_ended,
        };
        is_last.then(|| nanos(now).saturating_sub(age.as_nanos() as u64 + nanos(tick)))
    }
}

fn nanos(time: Timespec) -> u64 {
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

/// Over the process's own clock, and over the monotonic one. The thread can be interrupted between the readings, so the
/// quickest of a few tries counts.
fn leads_of_wall_clock() -> (u64, u64) {
    let read = |_| {
        let (before, monotonic) = (clock::now(), nanos(clock_gettime(Monotonic)));
        let wall = UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos() as u64;
        let leads = (wall.wrapping_sub(before.0), wall.wrapping_sub(monotonic));
        (clock::now() - before, leads)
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

    /// The process stands still from 100 to 500 ms. The two functions give, by the millisecond, how far the wall clock
    /// has been stepped and slewed. The kernel's ticks are so long, if it can tell.
    fn dates_after_a_pause(
        stepped: impl Fn(u64) -> i64,
        slewed: impl Fn(u64) -> i64,
        tick_ms: Option<u64>,
    ) -> [u64; 3] {
        let leads = |ms| {
            let steps = LEAD.wrapping_add_signed(stepped(ms));
            (steps.wrapping_add_signed(slewed(ms)), steps)
        };
        let mut almanac = Almanac::default();
        for ms in (0..=100).chain(500..=600) {
            almanac.note(leads(ms), Time(ms * MS));
        }
        [150, 450, 550].map(|ms| {
            let arrival = Arrival(ms * MS + leads(ms).0);
            let came_after = || Some(((ms - 2 * tick_ms?) * MS).wrapping_add_signed(slewed(ms)));
            let date = almanac.translate(arrival, (Time(100 * MS), Time(600 * MS)), came_after);
            date.unwrap().0 / MS
        })
    }

    fn step(by_ms: i64) -> impl Fn(u64) -> i64 {
        move |ms| by_ms * i64::from(ms > 300) * MS as i64
    }

    #[test]
    fn no_step_or_slew_of_the_wall_clock_makes_a_date_later() {
        let stepped = |by| dates_after_a_pause(step(by), |_| 0, None);
        assert_eq!([0, 5000, -5000].map(stepped), [[150, 450, 550]; 3]);
        assert_eq!([15, -15].map(stepped), [[135, 450, 550], [150, 435, 550]]);
        for tick_ms in [None, Some(1)] {
            let [fast, slow] = [1, -1].map(|sign: i64| {
                dates_after_a_pause(step(0), |ms| sign * (ms * MS / 12) as i64, tick_ms)
            });
            assert_eq!([fast, slow], [[120, 445, 550], [145, 420, 549]]);
        }
    }

    #[test]
    fn the_kernels_ticks_tell_on_which_side_of_a_step_a_date_lies() {
        for by_ms in [-1_000_000, -15, 15, 1_000_000] {
            assert_eq!(
                dates_after_a_pause(step(by_ms), |_| 0, Some(4)),
                [150, 450, 550]
            );
        }
    }

    /// The earliest time would do for a write that is abandoned, but would leave a newer one unprotected.
    #[test]
    fn data_from_a_pause_that_the_clocks_have_missed_has_no_date() {
        let mut almanac = Almanac::default();
        almanac.note((LEAD, LEAD), Time(100 * MS));
        let (arrival, between) = (Arrival(300 * MS + LEAD), (Time(0), Time(101 * MS)));
        assert_eq!(almanac.translate(arrival, between, || None), None);
    }

    /// The process stands still while the wall clock is stepped. Two closes come in one tick, on either side of that.
    fn dates_of_two_closes(step_ms: i64) -> ([Time; 2], [Time; 2]) {
        let (mut almanac, tick) = (Almanac::default(), 300 * MS);
        let (stepped, pause) = (
            LEAD.wrapping_add_signed(step_ms * MS as i64),
            (Time(100 * MS), Time(500 * MS)),
        );
        almanac.note((LEAD, LEAD), pause.0);
        almanac.note((stepped, stepped), pause.1);
        let closes = [(tick + 1000, LEAD), (tick + 2000, stepped)];
        let date =
            |(at, lead)| almanac.translate(Arrival(at + lead), pause, || Some(tick - 8 * MS));
        (
            closes.map(|it| date(it).unwrap()),
            closes.map(|it| Time(it.0)),
        )
    }

    #[test]
    fn a_step_of_the_wall_clock_does_not_reverse_two_closes() {
        for step_ms in [-1_000_000, -15, 15, 1_000_000] {
            let (dates, truth) = dates_of_two_closes(step_ms);
            assert_eq!(dates, truth);
        }
    }

    /// Had the second come 2 ms sooner and before the step, the kernel would tell the same only within one tick.
    #[test]
    #[should_panic(expected = "the later close seems the older")]
    fn known_bug_a_small_step_back_can_reverse_two_closes() {
        let (dates, truth) = dates_of_two_closes(-2);
        assert!(dates[0] <= truth[0]);
        assert!(dates[0] <= dates[1], "the later close seems the older");
    }

    #[test]
    fn a_real_sockets_ticks_are_never_after_its_data_and_only_the_last_has_any() {
        use std::io::{Read, Write};
        use std::os::fd::AsRawFd;
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut server, _) = listener.accept().unwrap();
        let (socket, pause) = (server.as_raw_fd(), Duration::from_millis(50));
        let began = nanos(clock_gettime(Monotonic));
        std::thread::sleep(pause);
        client.write_all(b"ab").unwrap();
        server.read_exact(&mut [0]).unwrap();
        let came_by = nanos(clock_gettime(Monotonic));
        std::thread::sleep(pause);
        assert_eq!(Portion::LastRead(socket).came_after(), None);
        assert_eq!(Portion::Unread(socket).came_after(), None);
        server.read_exact(&mut [0]).unwrap();
        assert!((began..=came_by).contains(&Portion::LastRead(socket).came_after().unwrap()));
    }
}
