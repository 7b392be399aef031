//! Requests that are encoded beforehand with the replies they must get, so that a client costs far
//! less than the server that it measures. To that end each key always has the same value.

use anyhow::{Result, bail, ensure};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

/// Of values. It is far more than a core's caches hold.
const SCRIPT_BYTES: usize = 8 << 20;
const TIMEOUT: Duration = Duration::from_secs(60);

/// Keys that one master owns.
pub struct Keys {
    pub node: SocketAddr,
    tag: u32,
    count: usize,
    value_bytes: usize,
}

/// Requests that are sent together.
#[derive(Default)]
pub struct Batch {
    pub count: u64,
    requests: Vec<u8>,
    replies: Vec<u8>,
}

impl Keys {
    pub fn load(node: SocketAddr, count: usize, value_bytes: usize) -> Result<Keys> {
        let keys = Keys {
            node,
            tag: owned_tag(node)?,
            count,
            value_bytes,
        };
        let stream = connect(node)?;
        for first in (0..count).step_by(1000) {
            keys.batch((first..count).take(1000).map(|id| (id, true)))
                .call(&stream)?;
        }
        Ok(keys)
    }

    /// Batches of `depth` requests for keys drawn evenly, of which this share are writes.
    pub fn script(&self, depth: usize, writes: f64) -> Vec<Batch> {
        let draw = |_| (fastrand::usize(..self.count), fastrand::f64() < writes);
        (0..SCRIPT_BYTES.div_ceil(self.value_bytes * depth))
            .map(|_| self.batch((0..depth).map(draw)))
            .collect()
    }

    fn batch(&self, requests: impl Iterator<Item = (usize, bool)>) -> Batch {
        let bulk = |text: &str| format!("${}\r\n{text}\r\n", text.len());
        let mut batch = Batch::default();
        for (id, writes) in requests {
            let key = bulk(&format!("{{{}}}:{}:{id:012}", self.tag, self.value_bytes));
            let value = bulk(&format!("{id:010}").repeat(self.value_bytes / 10));
            let (request, reply) = match writes {
                true => (format!("*3\r\n$3\r\nSET\r\n{key}{value}"), "+OK\r\n".into()),
                false => (format!("*2\r\n$3\r\nGET\r\n{key}"), value),
            };
            batch.count += 1;
            batch.requests.extend(request.as_bytes());
            batch.replies.extend(reply.as_bytes());
        }
        batch
    }
}

impl Batch {
    pub fn call(&self, stream: &TcpStream) -> Result<()> {
        self.send(stream)?;
        self.check(stream)
    }

    pub fn send(&self, mut stream: &TcpStream) -> Result<()> {
        Ok(stream.write_all(&self.requests)?)
    }

    pub fn check(&self, mut stream: &TcpStream) -> Result<()> {
        let (mut buffer, mut expected) =
            (vec![0; self.replies.len().min(64 << 10)], &self.replies[..]);
        while !expected.is_empty() {
            let room = buffer.len().min(expected.len());
            let length = stream.read(&mut buffer[..room])?;
            ensure!(length > 0, "the node closed a connection");
            let got = &buffer[..length];
            let Some(rest) = expected.strip_prefix(got) else {
                let start = got
                    .iter()
                    .zip(expected)
                    .take_while(|(got, expected)| got == expected)
                    .count();
                bail!(
                    "a wrong answer: {}",
                    got[start..length.min(start + 80)].escape_ascii()
                );
            };
            expected = rest;
        }
        Ok(())
    }
}

pub fn connect(node: SocketAddr) -> Result<TcpStream> {
    let stream = TcpStream::connect(node)?;
    stream.set_nodelay(true)?;
    stream.set_read_timeout(Some(TIMEOUT))?;
    stream.set_write_timeout(Some(TIMEOUT))?;
    Ok(stream)
}

fn owned_tag(node: SocketAddr) -> Result<u32> {
    let mut stream = BufReader::new(connect(node)?);
    for tag in 0..100_000 {
        let mut reply = String::new();
        stream
            .get_mut()
            .write_all(format!("EXISTS {tag}\r\n").as_bytes())?;
        stream.read_line(&mut reply)?;
        if reply.starts_with(':') {
            return Ok(tag);
        }
    }
    bail!("{node} serves no slots")
}
