//! Ports that stay a run's own, even while the process that listens on one is dead.

use anyhow::{Context, Result};
use scatterback::local::try_port;
use std::net::Ipv4Addr;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

/// So many ports share one claim.
const BLOCK: u16 = 20;

/// No other run gets these until this is dropped, so it must outlive their servers and clients.
pub struct Ports {
    pub first: u16,
    /// Abstract names belong to a network namespace, as ports do, and end with their process.
    _claims: Vec<UnixDatagram>,
}

impl Ports {
    /// So many in a row, below those that the kernel hands out.
    pub fn claim(count: usize) -> Result<Ports> {
        let blocks = std::iter::repeat_with(|| fastrand::u16(12_000 / BLOCK..14_000 / BLOCK));
        (blocks.take(1000))
            .find_map(|block| Ports::claim_at(block * BLOCK, count))
            .context("there are too few free ports")
    }

    fn claim_at(start: u16, count: usize) -> Option<Ports> {
        // A cluster's proxy has the port before the first, and Valkey's bus the one after its own.
        let mut ports = (start..).take(count + 2);
        let claim = |port| {
            let name = SocketAddr::from_abstract_name(format!("scatterback-bench-port-{port}"));
            UnixDatagram::bind_addr(&name.ok()?).ok()
        };
        let claims = ports.clone().step_by(BLOCK.into()).map(claim);
        let (first, _claims) = (start + 1, claims.collect::<Option<_>>()?);
        (ports.all(|port| try_port((Ipv4Addr::LOCALHOST, port).into()).is_ok()))
            .then_some(Ports { first, _claims })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ports_on_which_nothing_listens_are_not_given_out_again() {
        let ports = Ports::claim(30).unwrap();
        for block in 0..2 {
            assert!(Ports::claim_at(ports.first - 1 + block * BLOCK, 1).is_none());
        }
    }
}
