//! Just enough HTTP for health checks and scrapes: one request to a connection, and no bodies.
//!
//! The port has no password, and shares a process with the data. So a caller gets a bounded share
//! of memory, threads and time, whatever it sends.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// Further callers are hung up on.
const CALLERS_MAX: usize = 32;
const HEAD_BYTES_MAX: usize = 8 << 10;
/// For the whole of a request to arrive.
const TIMEOUT: Duration = Duration::from_secs(5);
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(100);

pub const OK: &str = "200 OK";
pub const NOT_FOUND: &str = "404 Not Found";
pub const UNAVAILABLE: &str = "503 Service Unavailable";

/// A status, and plain text.
pub type Response = (&'static str, String);

/// Never returns. `answer` is given a request's path, without any query.
pub fn serve(listener: &TcpListener, answer: impl Fn(&str) -> Response + Send + Sync + 'static) {
    // Each caller's thread holds a clone, so that they can be counted.
    let answer = Arc::new(answer);
    for caller in listener
        .incoming()
        .filter(|_| Arc::strong_count(&answer) <= CALLERS_MAX)
    {
        let answer = answer.clone();
        let spawn = |caller| std::thread::Builder::new().spawn(move || converse(caller, &*answer));
        // The process may be out of files or threads for a while.
        if caller.and_then(spawn).is_err() {
            std::thread::sleep(PAUSE_AFTER_ERROR);
        }
    }
}

fn converse(mut caller: TcpStream, answer: impl Fn(&str) -> Response) -> io::Result<()> {
    let head = read_head(&mut caller)?;
    let mut words = head.split([' ', '?']);
    let (method, (status, body)) = (words.next(), answer(words.next().unwrap_or_default()));
    let response = format!(
        "HTTP/1.1 {status}\r\nContent-Type: text/plain; version=0.0.4; charset=utf-8\r\n\
         Content-Length: {}\r\nConnection: close\r\n\r\n{}",
        body.len(),
        if method == Some("HEAD") { "" } else { &body }
    );
    caller.set_write_timeout(Some(TIMEOUT))?;
    caller.write_all(response.as_bytes())
}

fn read_head(caller: &mut TcpStream) -> io::Result<String> {
    let (began, mut head, mut length) = (Instant::now(), [0; HEAD_BYTES_MAX], 0);
    while !head[..length].windows(4).any(|bytes| bytes == b"\r\n\r\n") {
        // A timeout of zero is refused, which ends it too.
        caller.set_read_timeout(Some(TIMEOUT.saturating_sub(began.elapsed())))?;
        match caller.read(&mut head[length..])? {
            0 => return Err(ErrorKind::UnexpectedEof.into()),
            more => length += more,
        }
    }
    Ok(String::from_utf8_lossy(&head[..length]).into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_request_stops_the_server_or_holds_up_the_next() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let addr = listener.local_addr().unwrap();
        std::thread::spawn(move || serve(&listener, |path| (OK, path.into())));
        let send = |request: &str| {
            let mut socket = TcpStream::connect(addr).unwrap();
            socket.write_all(request.as_bytes()).unwrap();
            socket
        };
        let _kept_open = [
            "GET /health HTTP/1.1\r\nContent-Length: 5000\r\n\r\n",
            "GET /health HTTP/1.1\r\nContent-Length: 9000000000000000000\r\n\r\n",
            "GET /hea",
            "\r\n\r\n",
            &"x".repeat(HEAD_BYTES_MAX + 1),
        ]
        .map(send);
        let response =
            io::read_to_string(send("GET /ready?verbose HTTP/1.1\r\nHost: a\r\n\r\n")).unwrap();
        assert!(
            response.starts_with("HTTP/1.1 200 OK\r\n") && response.ends_with("\r\n\r\n/ready"),
            "{response}"
        );
    }
}
