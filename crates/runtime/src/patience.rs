//! Finds how long a client waited before it hung up, although the node may have been paused meanwhile.
//!
//! The kernel records when a socket last got data, and when it last got any packet. That packet need not
//! be the close. Where it may be something else, the wait is understated, since a client that has only
//! ended its input must have its requests run. The port then runs them ahead of any later writes.

use crate::sys::{TcpInfo, tcp_info};
use std::os::fd::RawFd;
use std::time::{Duration, Instant};

/// How long a client's kernel may delay the acknowledgement of a reply.
const ACK_DELAY_MAX: Duration = Duration::from_millis(200);
/// A read of so much may have emptied a socket that had no room for the close.
pub const LARGE_READ_BYTES: usize = 32 << 10;
/// A client may give up if its requests lie unread for so long.
pub const NEGLECT_MIN: Duration = Duration::from_millis(100);
/// A write counts as so much more, for the framing of TLS.
const WRITE_OVERHEAD_BYTES: usize = 32;

#[derive(Default)]
pub struct Patience {
    large_read_at: Option<Instant>,
    /// The client had room for the stream of replies up to here. None before the first.
    window_end: Option<u64>,
    /// After so many more bytes, that is looked up again.
    bytes_until_look: usize,
}

impl Patience {
    pub fn after_read(&mut self, bytes: usize) {
        if bytes >= LARGE_READ_BYTES {
            self.large_read_at = Some(Instant::now());
        }
    }

    pub fn before_write(&mut self, socket: RawFd, bytes: usize) {
        if self.bytes_until_look == 0 {
            let info = tcp_info(socket);
            self.window_end = Some(info.acknowledged_bytes + info.peer_window);
            self.bytes_until_look = info.peer_window as usize / 4;
        }
        self.bytes_until_look =
            (self.bytes_until_look).saturating_sub(bytes + WRITE_OVERHEAD_BYTES);
    }

    /// For how long before its hang-up the client had neither sent anything nor been sent a reply.
    pub fn waited(&self, socket: RawFd) -> Duration {
        let since_large_read = self.large_read_at.map_or(Duration::MAX, |it| it.elapsed());
        self.judge(&tcp_info(socket), since_large_read)
    }

    fn judge(&self, info: &TcpInfo, since_large_read: Duration) -> Duration {
        // A client that reads its replies late says so in a packet, once that has doubled its window.
        let may_have_read_late = (self.window_end)
            .is_some_and(|end| info.peer_window >= 2 * end.saturating_sub(info.acknowledged_bytes));
        if may_have_read_late || info.has_unacknowledged {
            return Duration::ZERO;
        }
        let mut since_ack = info.since_sent.saturating_sub(info.round_trip);
        if info.since_sent < info.since_data {
            since_ack = since_ack.saturating_sub(ACK_DELAY_MAX);
        }
        (info.since_data.min(since_ack).min(since_large_read)).saturating_sub(info.since_packet)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The last request came a second ago, just after a reply, and the last packet 150 ms later.
    fn waited_ms(change: impl FnOnce(&mut TcpInfo, &mut Duration)) -> u128 {
        let mut info = TcpInfo {
            since_sent: ms(1000),
            since_data: ms(1000),
            since_packet: ms(850),
            round_trip: ms(0),
            has_unacknowledged: false,
            packets_under_way: 0,
            unaccepted: 0,
            acknowledged_bytes: 1000,
            peer_window: 64_000,
        };
        let mut since_large_read = Duration::MAX;
        change(&mut info, &mut since_large_read);
        let patience = Patience {
            window_end: Some(64_000),
            ..Patience::default()
        };
        patience.judge(&info, since_large_read).as_millis()
    }

    fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    #[test]
    fn the_wait_lasts_from_the_last_request_to_the_close() {
        assert_eq!(waited_ms(|_, _| ()), 150);
        assert_eq!(waited_ms(|it, _| it.since_sent = ms(9000)), 150);
        assert_eq!(waited_ms(|it, _| it.since_packet = ms(1000)), 0);
    }

    #[test]
    fn a_packet_that_replies_may_have_caused_is_not_taken_for_the_close() {
        assert_eq!(waited_ms(|it, _| it.since_sent = ms(996)), 0);
        assert_eq!(waited_ms(|it, _| it.round_trip = ms(150)), 0);
        assert_eq!(waited_ms(|it, _| it.has_unacknowledged = true), 0);
        assert_eq!(waited_ms(|it, _| it.acknowledged_bytes = 32_000), 0);
    }

    #[test]
    fn a_close_that_had_to_wait_for_room_is_not_late() {
        assert_eq!(waited_ms(|_, large_read| *large_read = ms(850)), 0);
    }
}
