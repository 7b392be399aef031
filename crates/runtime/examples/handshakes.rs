//! The CPU time that each side spends on a handshake between peers, without sockets.
//!
//! `cargo run --release -p scatterback-runtime --example handshakes -- A_NODE'S_TLS_DIR`

use rustix::time::{ClockId, clock_gettime};
use rustls::{Connection, HandshakeKind};
use scatterback_protocol::Addr;
use scatterback_runtime::tls::PeerTls;
use std::error::Error;
use std::path::PathBuf;
use std::time::Duration;

const PEERS: u16 = 2000;

fn main() -> Result<(), Box<dyn Error>> {
    let tls = PeerTls::load(&PathBuf::from(
        std::env::args_os()
            .nth(1)
            .ok_or("name a node's TLS folder")?,
    ))?;
    // The second call to each address finds a ticket from the first.
    for kind in [HandshakeKind::Full, HandshakeKind::Resumed] {
        let mut spent = [Duration::ZERO; 2];
        for port in 1..=PEERS {
            let caller = timed(&mut spent[0], || {
                tls.dial(Addr::from(([10, 0, 0, 1], port)))
            })?;
            let mut sides: [Connection; 2] =
                [caller.into(), timed(&mut spent[1], || tls.accept())?.into()];
            for (from, to) in [(0, 1), (1, 0), (0, 1), (1, 0)] {
                let mut flight = Vec::new();
                sides[from].write_tls(&mut flight)?;
                sides[to].read_tls(&mut &flight[..])?;
                timed(&mut spent[to], || sides[to].process_new_packets())?;
            }
            assert!(
                sides
                    .iter()
                    .all(|side| !side.is_handshaking() && side.handshake_kind() == Some(kind))
            );
        }
        let [caller, listener] = spent.map(|total| total.as_micros() / u128::from(PEERS));
        println!("{kind:?}: {caller} µs for the caller, {listener} µs for the listener");
    }
    Ok(())
}

fn timed<T>(spent: &mut Duration, work: impl FnOnce() -> T) -> T {
    let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let (began, result) = (now(), work());
    *spent += now() - began;
    result
}
