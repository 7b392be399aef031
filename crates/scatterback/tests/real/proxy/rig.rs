//! A proxy process, and a client that shows its replies as text.

use crate::fixture::Fixture;
use crate::harness::{PROGRAM, eventually};
use rustix::process::{Pid, Signal, kill_process};
use scatterback_resp::frames::Scanner;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::process::{Child, Command};
use std::time::Duration;

pub struct Proxy {
    pub addr: SocketAddr,
    pub process: Child,
}

pub struct Line<S = TcpStream> {
    pub stream: S,
    unread: Vec<u8>,
}

impl Proxy {
    /// It is told only of node-0.
    pub fn start(fixture: &Fixture, flags: &str) -> Proxy {
        Proxy::in_front_of(&fixture.cluster, fixture.home.ports.first - 1, flags)
    }

    pub fn in_front_of(cluster: &scatterback::local::Cluster, port: u16, flags: &str) -> Proxy {
        let addr = SocketAddr::from(([127, 0, 0, 1], port));
        let words = format!(
            "proxy --listen {addr} --cluster {} {flags}",
            cluster.client_addrs()[0]
        );
        let log =
            std::fs::File::create(cluster.dir().join(format!("logs/proxy-{port}.log"))).unwrap();
        let process = Command::new(PROGRAM)
            .args(words.split_whitespace())
            .stderr(log)
            .spawn()
            .unwrap();
        Proxy { addr, process }
    }

    pub fn connect(&self) -> Line {
        let stream = eventually("the proxy listens", || TcpStream::connect(self.addr));
        stream
            .set_read_timeout(Some(Duration::from_secs(60)))
            .unwrap();
        Line::new(stream)
    }

    /// A line of its `INFO`.
    pub fn figure(&self, name: &str) -> u64 {
        let info = self.connect().ask("INFO clients proxy");
        let value = info
            .split(' ')
            .find_map(|line| line.strip_prefix(name)?.strip_prefix(':'));
        value.unwrap().parse().unwrap()
    }

    pub fn await_figure(&self, name: &str, value: u64) {
        eventually(name, || {
            Some(())
                .filter(|()| self.figure(name) == value)
                .ok_or(value)
        });
    }

    pub fn ask_to_stop(&self) {
        kill_process(Pid::from_child(&self.process), Signal::TERM).unwrap();
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

impl Line {
    /// The next reply, if it begins to arrive in that time.
    pub fn read_within(&mut self, patience: Duration) -> Option<String> {
        let usual = self.stream.read_timeout().unwrap();
        self.stream.set_read_timeout(Some(patience)).unwrap();
        let has_begun = !self.unread.is_empty() || self.stream.peek(&mut [0]).is_ok();
        self.stream.set_read_timeout(usual).unwrap();
        has_begun.then(|| self.read(1))
    }
}

impl<S: Read + Write> Line<S> {
    pub fn new(stream: S) -> Line<S> {
        Line {
            stream,
            unread: Vec::new(),
        }
    }

    /// Sends commands, separated by semicolons, and returns all their replies.
    pub fn ask(&mut self, commands: &str) -> String {
        self.send(commands);
        self.read(commands.split(';').count())
    }

    pub fn send(&mut self, commands: &str) {
        let text = format!("{}\r\n", commands.replace(';', "\r\n"));
        self.stream.write_all(text.as_bytes()).unwrap();
    }

    /// So many replies, with a space for each line's end, and without the lengths of strings.
    pub fn read(&mut self, count: usize) -> String {
        let (mut scanner, mut chunk) = (Scanner::default(), [0; 16 << 10]);
        let length = loop {
            if let Some(length) = scanner.scan(&self.unread, count).unwrap() {
                break length;
            }
            let more = self.stream.read(&mut chunk).unwrap();
            assert!(more > 0, "closed after {}", self.unread.escape_ascii());
            self.unread.extend_from_slice(&chunk[..more]);
        };
        let text = String::from_utf8_lossy(self.unread.drain(..length).as_slice()).into_owned();
        let lines = text
            .lines()
            .filter(|line| !line.starts_with('$') || *line == "$-1");
        lines.collect::<Vec<_>>().join(" ")
    }

    /// Reads on to the end of the stream, and returns how many bytes that took.
    pub fn await_close(&mut self) -> usize {
        let mut rest = Vec::new();
        if let Err(error) = self.stream.read_to_end(&mut rest) {
            assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset);
        }
        self.unread.len() + rest.len()
    }
}
