//! The UDP socket on the client port, at which proxies and clients ask this node as a witness (rule: witnesses-vouch).
//!
//! The thread that has the backup answers them, so no seal can be reported before it holds here. That takes no turn.

use crate::clock;
use crate::outlet::Outlet;
use mio::net::UdpSocket;
use mio::{Interest, Registry, Token};
use scatterback_protocol::Addr;
use scatterback_protocol::machine::Machine;
use scatterback_protocol::witness::{Key, SLIP_BYTES, SLIPS_MAX, SOCKET_BYTES};
use std::io;

/// So many are read at a time, so that a flood cannot hold up everything else.
const AT_ONCE_MAX: usize = 64;

pub struct WitnessBox {
    socket: UdpSocket,
    outlet: Outlet,
    secret: Key,
    token: Token,
}

impl WitnessBox {
    pub fn bind(
        listen: Addr,
        secret: Key,
        registry: &Registry,
        token: Token,
    ) -> io::Result<WitnessBox> {
        let mut socket = UdpSocket::bind(listen)?;
        _ = socket2::SockRef::from(&socket).set_recv_buffer_size(SOCKET_BYTES);
        registry.register(&mut socket, token, Interest::READABLE)?;
        Ok(WitnessBox {
            socket,
            outlet: Outlet::default(),
            secret,
            token,
        })
    }

    /// Whatever is not a signed question is dropped without a word.
    pub fn answer(&mut self, machine: &impl Machine, registry: &Registry) {
        // One byte more shows that a datagram is too long.
        let mut buffer = [0; SLIPS_MAX * SLIP_BYTES + 1];
        for _ in 0..AT_ONCE_MAX {
            let Ok((length, source)) = self.socket.recv_from(&mut buffer) else {
                return;
            };
            let vouches = |log, incarnation| machine.vouches(log, incarnation);
            let answers = (self.secret).answer_all(&buffer[..length], clock::now, vouches);
            if !answers.is_empty() {
                (self.outlet).send((&self.socket).into(), answers.as_flattened(), source);
            }
        }
        // The next poll then reports the rest.
        drop(registry.reregister(&mut self.socket, self.token, Interest::READABLE));
    }
}
