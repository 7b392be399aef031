//! Asks the kernel about the other end of a TCP connection, if that is on this machine too (rule: no-late-writes).
//!
//! No packet tells a client that has closed from one that has only ended its input. Its own socket does.

use rustix::net::{self, AddressFamily, RecvFlags, SendFlags, SocketFlags, SocketType, netlink};
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{BorrowedFd, RawFd};

// The numbers and layouts are those of sock_diag(7).
const SOCK_DIAG_BY_FAMILY: u16 = 20;
const HEADER_BYTES: usize = 16;
const REQUEST_BYTES: usize = HEADER_BYTES + 56;
const STATE_AT: usize = HEADER_BYTES + 1;
const ATTRIBUTES_AT: usize = HEADER_BYTES + 72;
const FIN_WAIT_1: u8 = 4;
const FIN_WAIT_2: u8 = 5;
const INET_DIAG_SHUTDOWN: u16 = 8;
/// That attribute, if only the sending side is shut down. A close shuts down both.
const SEND_SHUTDOWN: u8 = 2;

/// Whether this socket's peer is known to have ended its input, and to be able to read still.
#[expect(unsafe_code)]
pub fn local_peer_reads(socket: RawFd) -> bool {
    // SAFETY: the caller's socket stays open during this call.
    let socket = unsafe { BorrowedFd::borrow_raw(socket) };
    let ask = || {
        let own = SocketAddr::try_from(net::getsockname(socket).ok()?).ok()?;
        let peer = SocketAddr::try_from(net::getpeername(socket).ok()??).ok()?;
        let (family, flags) = (AddressFamily::NETLINK, SocketFlags::CLOEXEC);
        let kernel =
            net::socket_with(family, SocketType::DGRAM, flags, Some(netlink::SOCK_DIAG)).ok()?;
        net::send(&kernel, &request(peer, own), SendFlags::DONTWAIT).ok()?;
        // The kernel has answered within that call.
        let mut answer = [0; 512];
        let (length, _) = net::recv(&kernel, &mut answer, RecvFlags::DONTWAIT).ok()?;
        shutdown_in(&answer[..length])
    };
    ask() == Some(SEND_SHUTDOWN)
}

/// For the one socket that has these two ends.
fn request(from: SocketAddr, to: SocketAddr) -> Vec<u8> {
    let octets = |addr: SocketAddr| match addr.ip().to_canonical() {
        IpAddr::V4(ip) => [&ip.octets()[..], &[0; 12]].concat(),
        IpAddr::V6(ip) => ip.octets().to_vec(),
    };
    let family = match from.ip().to_canonical() {
        IpAddr::V4(_) => libc::AF_INET,
        IpAddr::V6(_) => libc::AF_INET6,
    };
    let (all_states, any_interface, no_cookie) = ([0xff; 4], [0; 4], [0xff; 8]);
    [
        &(REQUEST_BYTES as u32).to_ne_bytes()[..],
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &(libc::NLM_F_REQUEST as u16).to_ne_bytes(),
        &[0; 8],
        &[family as u8, libc::IPPROTO_TCP as u8, 0, 0],
        &all_states,
        &from.port().to_be_bytes(),
        &to.port().to_be_bytes(),
        &octets(from),
        &octets(to),
        &any_interface,
        &no_cookie,
    ]
    .concat()
}

/// None unless the answer is of a socket that has sent the end of its input, and is more than a remnant.
fn shutdown_in(answer: &[u8]) -> Option<u8> {
    let short_at = |at: usize| Some(u16::from_ne_bytes(*answer.get(at..)?.first_chunk()?));
    if short_at(4)? != SOCK_DIAG_BY_FAMILY
        || ![FIN_WAIT_1, FIN_WAIT_2].contains(answer.get(STATE_AT)?)
    {
        return None;
    }
    let mut at = ATTRIBUTES_AT;
    while short_at(at + 2)? != INET_DIAG_SHUTDOWN {
        at += usize::from(short_at(at)?).max(4).next_multiple_of(4);
    }
    answer.get(at + 4).copied()
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::net::{Shutdown, TcpListener, TcpStream};
    use std::os::fd::AsRawFd;

    #[test]
    fn only_a_peer_that_has_merely_ended_its_input_still_reads() {
        for (listens, calls) in [
            ("127.0.0.1", "127.0.0.1"),
            ("::1", "::1"),
            ("::ffff:127.0.0.1", "127.0.0.1"),
        ] {
            let listener = match TcpListener::bind((listens, 0)) {
                Err(_) if listens.contains(':') => continue,
                listener => listener.unwrap(),
            };
            for closes in [false, true] {
                let port = listener.local_addr().unwrap().port();
                let client = TcpStream::connect((calls, port)).unwrap();
                let (own, _) = listener.accept().unwrap();
                client.shutdown(Shutdown::Write).unwrap();
                assert!(local_peer_reads(own.as_raw_fd()), "{listens}");
                match closes {
                    true => drop(client),
                    false => drop(client.shutdown(Shutdown::Read)),
                }
                assert!(!local_peer_reads(own.as_raw_fd()), "{listens}");
            }
        }
    }
}
