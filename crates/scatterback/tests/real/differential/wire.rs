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

    pub fn call(&mut self, command: &str) -> io::Result<Frame> {
        Ok(self
            .pipeline(&[command.split(' ').map(str::to_owned).collect()])?
            .remove(0))
    }

    pub fn pipeline(&mut self, commands: &[Vec<String>]) -> io::Result<Vec<Frame>> {
        let mut bytes = Vec::new();
        for args in commands {
            write!(bytes, "*{}\r\n", args.len())?;
            args.iter()
                .try_for_each(|arg| write!(bytes, "${}\r\n{arg}\r\n", arg.len()))?;
        }
        self.0.get_mut().write_all(&bytes)?;
        commands.iter().map(|_| self.read()).collect()
    }

    fn read(&mut self) -> io::Result<Frame> {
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
                let mut bytes = vec![0; length + 2];
                self.0.read_exact(&mut bytes)?;
                frame.text = format!("'{}", bytes[..length].escape_ascii());
            }
            ('*' | '~' | '%', Ok(count)) => {
                let count = if frame.kind == '%' { 2 * count } else { count };
                frame.items = (0..count).map(|_| self.read()).collect::<io::Result<_>>()?;
            }
            _ => {}
        }
        Ok(frame)
    }
}
