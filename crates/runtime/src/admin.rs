//! A blocking client with which an operator's tools reach the active coordinator.

use crate::peers::socket_for;
use crate::peers::wire::{self, Decoder, Item};
use crate::tls::PeerTls;
use scatterback_protocol::admin::{AdminReply, AdminRequest, Status};
use scatterback_protocol::message::{Lane, Message, ToCoordinator};
use scatterback_protocol::{Addr, ClusterId};
use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{IpAddr, Ipv4Addr, TcpStream};
use std::time::{Duration, Instant};

/// A paused coordinator costs this much. It doubles with each round, for one that is merely slow.
const FIRST_TIMEOUT: Duration = Duration::from_millis(250);
const PAUSE_BETWEEN_ROUNDS: Duration = Duration::from_millis(25);

pub struct Admin {
    /// The one most likely to be active comes first.
    coordinators: Vec<Addr>,
    tls: Option<PeerTls>,
    own_ip: IpAddr,
}

/// A blocking connection to a peer port.
pub struct Call {
    stream: Box<dyn Duplex>,
    unsent: Vec<u8>,
    decoder: Decoder,
    items: VecDeque<Item>,
}

trait Duplex: Read + Write {}
impl<T: Read + Write> Duplex for T {}

#[derive(Debug, thiserror::Error)]
#[error("no active coordinator answers ({0})")]
pub struct NoCoordinator(pub String);

impl Admin {
    pub fn new(coordinators: Vec<Addr>) -> Admin {
        Admin {
            coordinators,
            tls: None,
            own_ip: Ipv4Addr::UNSPECIFIED.into(),
        }
    }

    pub fn with_tls(self, tls: Option<PeerTls>) -> Admin {
        Admin { tls, ..self }
    }

    /// A server calls from its own address, so that firewalls know it.
    pub fn calling_from(self, own_ip: IpAddr) -> Admin {
        Admin { own_ip, ..self }
    }

    pub fn status(&mut self, timeout: Duration) -> Result<Status, NoCoordinator> {
        match self.ask(&AdminRequest::Status, timeout)? {
            AdminReply::Status(status) => Ok(*status),
            other => Err(NoCoordinator(format!("the answer was {other:?}"))),
        }
    }

    /// Goes round the coordinators, at least once and for about `timeout`. The request may arrive
    /// twice.
    pub fn ask(
        &mut self,
        request: &AdminRequest,
        timeout: Duration,
    ) -> Result<AdminReply, NoCoordinator> {
        let (began, mut attempt_timeout) = (Instant::now(), FIRST_TIMEOUT);
        loop {
            let mut problems = Vec::new();
            for addr in self.coordinators.clone() {
                match self
                    .call(addr, attempt_timeout)
                    .and_then(|mut it| it.ask(request))
                {
                    Ok(AdminReply::NotActive(active)) => {
                        problems.push(format!("{addr}: a standby"));
                        active.into_iter().for_each(|active| self.prefer(active));
                    }
                    Ok(reply) => {
                        self.prefer(addr);
                        return Ok(reply);
                    }
                    Err(error)
                        if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::TimedOut) =>
                    {
                        problems.push(format!("{addr}: silent"));
                    }
                    Err(error) => problems.push(format!("{addr}: {error}")),
                }
            }
            if began.elapsed() >= timeout {
                return Err(NoCoordinator(problems.join("; ")));
            }
            attempt_timeout = (attempt_timeout * 2).min(FIRST_TIMEOUT * 8);
            std::thread::sleep(PAUSE_BETWEEN_ROUNDS);
        }
    }

    /// Puts the request to each coordinator once, standbys included.
    pub fn ask_each(
        &self,
        request: &AdminRequest,
        timeout: Duration,
    ) -> Vec<(Addr, io::Result<AdminReply>)> {
        let ask = |&addr| {
            (
                addr,
                self.call(addr, timeout).and_then(|mut it| it.ask(request)),
            )
        };
        self.coordinators.iter().map(ask).collect()
    }

    fn call(&self, addr: Addr, timeout: Duration) -> io::Result<Call> {
        let socket = socket_for(self.own_ip, addr)?;
        socket.connect_timeout(&addr.into(), timeout)?;
        let socket = TcpStream::from(socket);
        socket.set_read_timeout(Some(timeout))?;
        let from = socket.local_addr()?;
        Ok(match &self.tls {
            Some(tls) => Call::over(
                rustls::StreamOwned::new(tls.dial(addr)?, socket),
                Lane::Urgent,
                from,
            ),
            None => Call::over(socket, Lane::Urgent, from),
        })
    }

    fn prefer(&mut self, addr: Addr) {
        self.coordinators.retain(|&other| other != addr);
        self.coordinators.insert(0, addr);
    }
}

impl Call {
    /// `from` is the address under which the other end is to know us.
    pub fn over(stream: impl Read + Write + 'static, lane: Lane, from: Addr) -> Call {
        let mut unsent = Vec::new();
        wire::write_hello(lane, from, &mut unsent);
        Call {
            stream: Box::new(stream),
            unsent,
            decoder: Decoder::default(),
            items: VecDeque::new(),
        }
    }

    fn ask(&mut self, request: &AdminRequest) -> io::Result<AdminReply> {
        self.send(
            ClusterId::UNKNOWN,
            ToCoordinator::Admin(request.clone()).into(),
        )?;
        loop {
            if let (_, Message::Operator(reply)) = self.receive()? {
                return Ok(reply);
            }
        }
    }

    pub fn send(&mut self, cluster: ClusterId, message: Message) -> io::Result<()> {
        let payload = wire::write_frame(cluster, message, &mut self.unsent);
        self.stream
            .write_all(&[&std::mem::take(&mut self.unsent)[..], &payload].concat())?;
        self.stream.flush()
    }

    pub fn receive(&mut self) -> io::Result<(ClusterId, Message)> {
        let (mut items, mut buffer) = (Vec::new(), [0; 16 << 10]);
        loop {
            while let Some(item) = self.items.pop_front() {
                if let Item::Message(cluster, message) = item {
                    return Ok((cluster, message));
                }
            }
            let length = self.stream.read(&mut buffer)?;
            if length == 0 {
                return Err(io::Error::other("it closed the connection"));
            }
            self.decoder
                .feed(&buffer[..length], &mut items)
                .map_err(io::Error::other)?;
            self.items.extend(items.drain(..));
        }
    }
}
