//! A connection that keeps every detail of a reply, in either protocol.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

pub struct Wire(BufReader<TcpStream>);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Frame {
    pub kind: char,
    /// The rest of its line, or a string's bytes, escaped.
    pub text: String,
    pub items: Vec<Frame>,
}

impl Wire {
    pub fn connect(addr: SocketAddr) -> io::Result<Wire> {
        let stream = TcpStream::connect(addr)?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(Duration::from_secs(60)))?;
        Ok(Wire(BufReader::new(stream)))
    }

    pub fn addr(&self) -> SocketAddr {
        self.0.get_ref().peer_addr().unwrap()
    }

    pub fn call(&mut self, command: &str) -> io::Result<Frame> {
        Ok(self
            .pipeline(&[command.split(' ').collect::<Vec<_>>()])?
            .remove(0))
    }

    pub fn pipeline(&mut self, commands: &[Vec<impl AsRef<[u8]>>]) -> io::Result<Vec<Frame>> {
        let mut bytes = Vec::new();
        for args in commands {
            write!(bytes, "*{}\r\n", args.len())?;
            for arg in args.iter().map(AsRef::as_ref) {
                write!(bytes, "${}\r\n", arg.len())?;
                bytes.extend([arg, b"\r\n"].concat());
            }
        }
        self.0.get_mut().write_all(&bytes)?;
        commands.iter().map(|_| self.read()).collect()
    }

    pub fn dump(&mut self, key: &str) -> io::Result<Option<Vec<u8>>> {
        let mut line = String::new();
        self.0
            .get_mut()
            .write_all(format!("DUMP {key}\r\n").as_bytes())?;
        self.0.read_line(&mut line)?;
        assert!(!line.starts_with('-'), "{line}");
        let length = line.trim_matches(['$', '\r', '\n']).parse().ok();
        length.map(|length| self.read_string(length)).transpose()
    }

    fn read_string(&mut self, length: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length + 2];
        self.0.read_exact(&mut bytes)?;
        bytes.truncate(length);
        Ok(bytes)
    }

    pub fn read(&mut self) -> io::Result<Frame> {
        let mut line = String::new();
        self.0.read_line(&mut line)?;
        let (kind, text) = line
            .split_at_checked(1)
            .ok_or(io::ErrorKind::UnexpectedEof)?;
        let text = text
            .strip_suffix("\r\n")
            .ok_or(io::ErrorKind::InvalidData)?
            .to_owned();
        let mut frame = Frame {
            kind: kind.as_bytes()[0].into(),
            text,
            items: Vec::new(),
        };
        match (frame.kind, frame.text.parse::<usize>()) {
            ('$' | '=', Ok(length)) => {
                frame.text = format!("'{}", self.read_string(length)?.escape_ascii());
            }
            ('*' | '~' | '%' | '>', Ok(count)) => {
                let count = if frame.kind == '%' { 2 * count } else { count };
                frame.items = (0..count).map(|_| self.read()).collect::<io::Result<_>>()?;
            }
            _ => {}
        }
        Ok(frame)
    }
}
