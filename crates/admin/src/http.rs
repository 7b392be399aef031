//! Just enough HTTP for health checks, scrapes and the web page: one request to a connection, and
//! no request bodies.
//!
//! The port may have no password, and may share a process with the data. So a caller gets a bounded
//! share of memory, threads and time, whatever it sends.

use rustls::{ServerConnection, StreamOwned};
use scatterback_runtime::lobby::serve_on_threads;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{IpAddr, TcpListener, TcpStream};
use std::time::{Duration, Instant};

const CALLERS_MAX: usize = 32;
const HEAD_BYTES_MAX: usize = 16 << 10;
const HEADERS_MAX: usize = 64;
/// For the whole of a request to arrive, and again for the whole of its response to be taken.
const TIMEOUT: Duration = Duration::from_secs(5);

pub const OK: &str = "200 OK";
pub const UNAUTHORIZED: &str = "401 Unauthorized";
pub const FORBIDDEN: &str = "403 Forbidden";
pub const NOT_FOUND: &str = "404 Not Found";
pub const UNAVAILABLE: &str = "503 Service Unavailable";

/// A browser may load nothing from elsewhere, run no inline script, and keep no copy.
const COMMON_HEADERS: &str = "Connection: close\r\nCache-Control: no-store\r\n\
    X-Content-Type-Options: nosniff\r\n\
    Content-Security-Policy: default-src 'self'; frame-ancestors 'none'\r\n";
const CHALLENGE: &str = "WWW-Authenticate: Basic realm=\"Scatterback\", charset=\"UTF-8\"\r\n";

/// Begins a TLS session with a caller.
pub type Accept = Box<dyn Fn() -> io::Result<ServerConnection> + Send + Sync>;

/// A header that is missing is empty.
pub struct Request {
    /// Without any query.
    pub path: String,
    pub host: String,
    pub authorization: String,
    pub from: IpAddr,
    wants_body: bool,
}

pub struct Response {
    status: &'static str,
    content_type: &'static str,
    body: String,
}

/// A socket on which all reads and writes together must end in time.
struct Hurried<'a> {
    socket: &'a TcpStream,
    deadline: Instant,
}

impl Response {
    pub fn of(content_type: &'static str, body: impl Into<String>) -> Response {
        Response {
            status: OK,
            content_type,
            body: body.into(),
        }
    }

    pub fn text(status: &'static str, line: &str) -> Response {
        Response {
            status,
            ..Response::of("text/plain; charset=utf-8", format!("{line}\n"))
        }
    }

    fn encode(&self, with_body: bool) -> String {
        format!(
            "HTTP/1.1 {}\r\nContent-Type: {}\r\nContent-Length: {}\r\n{COMMON_HEADERS}{}\r\n{}",
            self.status,
            self.content_type,
            self.body.len(),
            if self.status == UNAUTHORIZED {
                CHALLENGE
            } else {
                ""
            },
            if with_body { &self.body } else { "" }
        )
    }
}

/// Never returns.
pub fn serve(
    listener: &TcpListener,
    tls: Option<Accept>,
    answer: impl Fn(&Request) -> Response + Send + Sync + 'static,
) {
    serve_on_threads(listener, CALLERS_MAX, move |caller| {
        drop(converse(caller, tls.as_ref(), &answer))
    });
}

fn converse(
    socket: &TcpStream,
    tls: Option<&Accept>,
    answer: impl Fn(&Request) -> Response,
) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let from = socket.peer_addr()?.ip();
    let mut caller = Hurried::new(socket);
    let Some(accept) = tls else {
        let request = read_request(&mut caller, from)?;
        let response = answer(&request).encode(request.wants_body);
        return Hurried::new(caller.socket).write_all(response.as_bytes());
    };
    let mut stream = StreamOwned::new(accept()?, caller);
    let request = read_request(&mut stream, from)?;
    let response = answer(&request).encode(request.wants_body);
    stream.sock = Hurried::new(stream.sock.socket);
    stream.write_all(response.as_bytes())?;
    stream.conn.send_close_notify();
    stream.flush()
}

fn read_request(caller: &mut impl Read, from: IpAddr) -> io::Result<Request> {
    let (mut head, mut length) = ([0; HEAD_BYTES_MAX], 0);
    loop {
        match caller.read(&mut head[length..])? {
            0 => return Err(ErrorKind::UnexpectedEof.into()),
            more => length += more,
        }
        let mut headers = [httparse::EMPTY_HEADER; HEADERS_MAX];
        let mut parsed = httparse::Request::new(&mut headers);
        if parsed
            .parse(&head[..length])
            .map_err(io::Error::other)?
            .is_partial()
        {
            continue;
        }
        let header = |name: &str| {
            let found = parsed
                .headers
                .iter()
                .find(|it| it.name.eq_ignore_ascii_case(name));
            String::from_utf8_lossy(found.map_or(&[][..], |it| it.value)).into()
        };
        let path = parsed.path.and_then(|target| target.split('?').next());
        return Ok(Request {
            path: path.unwrap_or_default().into(),
            host: header("host"),
            authorization: header("authorization"),
            from,
            wants_body: parsed.method != Some("HEAD"),
        });
    }
}

impl Hurried<'_> {
    fn new(socket: &TcpStream) -> Hurried<'_> {
        let deadline = Instant::now() + TIMEOUT;
        Hurried { socket, deadline }
    }

    /// A socket refuses a timeout of zero, which ends the conversation too.
    fn time_left(&self) -> Option<Duration> {
        Some(self.deadline.saturating_duration_since(Instant::now()))
    }
}

impl Read for Hurried<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.socket.set_read_timeout(self.time_left())?;
        self.socket.read(buffer)
    }
}

impl Write for Hurried<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.socket.set_write_timeout(self.time_left())?;
        self.socket.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_request_stops_the_server_or_holds_up_the_next() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let addr = listener.local_addr().unwrap();
        std::thread::spawn(move || {
            serve(&listener, None, |it| Response::of("text/plain", &it.path))
        });
        let send = |request: &str| {
            let mut socket = TcpStream::connect(addr).unwrap();
            socket.write_all(request.as_bytes()).unwrap();
            socket
        };
        let _idle = Vec::from_iter((0..CALLERS_MAX).map(|_| send("")));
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
