//! Connections to a proxy, each of which carries one request at a time.
//!
//! A proxy answers a connection's commands in order. In a pipeline, a frozen key would therefore
//! hold up the keys behind it, and their waits would say nothing about the cluster.

use crate::harness::{Plain, Strings};
use anyhow::Result;
use scatterback_client::{Command, Error, Login};
use scatterback_resp::frames::{self, Scanner};
use std::cell::RefCell;
use std::io;
use std::net::SocketAddr;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;

pub struct Pool {
    idle: RefCell<Vec<TcpStream>>,
    /// One permit for each idle connection.
    permits: Semaphore,
}

impl Pool {
    /// Opens all the connections now, so that no request waits for a login during a fault.
    pub fn open(proxy: SocketAddr, login: Option<&Login>, count: usize) -> Result<Pool> {
        let open = |_| {
            let socket = Plain::log_in(proxy, login)?.into_socket();
            socket.set_nonblocking(true)?;
            Ok(TcpStream::from_std(socket)?)
        };
        Ok(Pool {
            idle: RefCell::new((0..count).map(open).collect::<Result<_>>()?),
            permits: Semaphore::new(count),
        })
    }

    /// Returns the reply, unless it is an error. The proxy promises to close no connection, so a
    /// broken one counts with the errors that no fault explains.
    async fn call(&self, command: Command) -> Result<Vec<u8>, Error> {
        let permit = self.permits.acquire().await.expect("it is never closed");
        permit.forget();
        let mut socket = self.idle.borrow_mut().pop().expect("it had a permit");
        let reply = exchange(&mut socket, &command)
            .await
            .map_err(|error| Error::Server(format!("a connection to the proxy broke: {error}")))?;
        self.idle.borrow_mut().push(socket);
        self.permits.add_permits(1);
        match frames::error(&reply).map(String::from) {
            None => Ok(reply),
            Some(text) if text.starts_with("UNAVAILABLE") || text.starts_with("OOM") => {
                Err(Error::NoEffect(text))
            }
            Some(text) if text.starts_with("INDOUBT") => Err(Error::Unknown(text)),
            Some(text) => Err(Error::Server(text)),
        }
    }
}

impl Strings for Pool {
    async fn get(&self, key: &str) -> Result<Option<Vec<u8>>, Error> {
        let reply = self.call(Command::read("GET", key)).await?;
        if frames::is_nil(&reply) {
            return Ok(None);
        }
        let value = frames::string(&reply).ok_or_else(|| unexpected(&reply))?;
        Ok(Some(value.to_vec()))
    }

    async fn set(&self, key: &str, value: Vec<u8>) -> Result<(), Error> {
        match &self.call(Command::write("SET", key).arg(value)).await?[..] {
            b"+OK\r\n" => Ok(()),
            reply => Err(unexpected(reply)),
        }
    }
}

async fn exchange(socket: &mut TcpStream, command: &Command) -> io::Result<Vec<u8>> {
    let mut buffer = Vec::with_capacity(4096);
    command.encode(&mut buffer);
    socket.write_all(&buffer).await?;
    buffer.clear();
    let mut scanner = Scanner::default();
    loop {
        if socket.read_buf(&mut buffer).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        match scanner.scan(&buffer, 1) {
            Ok(None) => {}
            Ok(Some(length)) if length == buffer.len() => return Ok(buffer),
            _ => return Err(io::ErrorKind::InvalidData.into()),
        }
    }
}

fn unexpected(reply: &[u8]) -> Error {
    Error::Server(format!("unexpected reply: {}", reply.escape_ascii()))
}
