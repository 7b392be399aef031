//! Sends datagrams so that a dead machine cannot hold up those for others.
//!
//! While Linux asks for a neighbour's hardware address, it keeps the datagrams for that neighbour, and charges
//! them to their socket. One machine that is switched off can so fill a socket for seconds. What does not fit
//! leaves by a *spare* socket on the same port, which is replaced whenever it is full too (journal/pulse.md).

use scatterback_protocol::Addr;
use socket2::{Domain, SockRef, Socket, Type};
use std::io::{self, ErrorKind};

/// A spare is connected to this port, from which nothing comes. So the first socket still gets all answers.
const DISCARD_PORT: u16 = 9;

#[derive(Default)]
pub struct Outlet {
    spare: Option<Socket>,
}

impl Outlet {
    /// One that cannot be sent at once is lost.
    pub fn send(&mut self, socket: SockRef, bytes: &[u8], to: Addr) {
        let is_full = |it: &Socket| {
            let sent = it.send_to(bytes, &to.into());
            sent.is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
        };
        if is_full(&socket) && self.spare.as_ref().is_none_or(is_full) {
            self.spare = spare_of(&socket, to).ok().filter(|it| !is_full(it));
        }
    }
}

fn spare_of(first: &Socket, to: Addr) -> io::Result<Socket> {
    let spare = Socket::new(Domain::for_address(to), Type::DGRAM.nonblocking(), None)?;
    first.set_reuse_port(true)?;
    spare.set_reuse_port(true)?;
    spare.bind(&first.local_addr()?)?;
    spare.connect(&Addr::new(to.ip(), DISCARD_PORT).into())?;
    Ok(spare)
}
