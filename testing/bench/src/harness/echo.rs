//! The bare round trip over loopback, against a server that does nothing and never sleeps.

use crate::harness::{Latencies, Percentiles, Waiting};
use std::io::{self, ErrorKind, Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::time::{Duration, Instant};

const MESSAGE_BYTES: usize = 100;
const DURATION: Duration = Duration::from_millis(500);

/// `client` says how the client waits for each answer.
pub fn round_trip(client: Waiting) -> io::Result<Percentiles> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let (mut near, (mut far, _)) = (
        TcpStream::connect(listener.local_addr()?)?,
        listener.accept()?,
    );
    for (stream, waiting) in [(&near, client), (&far, Waiting::Spin)] {
        stream.set_nodelay(true)?;
        stream.set_nonblocking(waiting == Waiting::Spin)?;
    }
    // It ends when `near` is dropped.
    std::thread::spawn(move || {
        while receive(&mut far)
            .and_then(|message| far.write_all(&message))
            .is_ok()
        {}
    });
    let (began, mut latencies) = (Instant::now(), Latencies::default());
    while began.elapsed() < DURATION {
        let sent = Instant::now();
        near.write_all(&[0; MESSAGE_BYTES])?;
        receive(&mut near)?;
        latencies.record(sent.elapsed());
    }
    Ok(latencies.percentiles())
}

fn receive(stream: &mut TcpStream) -> io::Result<[u8; MESSAGE_BYTES]> {
    let (mut message, mut length) = ([0; MESSAGE_BYTES], 0);
    while length < MESSAGE_BYTES {
        match stream.read(&mut message[length..]) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Ok(more) => length += more,
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            Err(error) => return Err(error),
        }
    }
    Ok(message)
}
