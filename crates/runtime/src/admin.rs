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
use std::sync::OnceLock;
use std::time::{Duration, Instant};

/// A paused coordinator costs this much. It doubles with each round, for one that is merely slow.
const FIRST_TIMEOUT: Duration = Duration::from_millis(250);
const PAUSE_BETWEEN_ROUNDS: Duration = Duration::from_millis(25);

pub struct Admin {
    /// The one most likely to be active comes first.
    coordinators: Vec<Addr>,
    tls: Option<PeerTls>,
    own_ip: IpAddr,
    /// That of the first coordinator to name one. Addresses are reused, so no other is heeded.
    cluster: OnceLock<ClusterId>,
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
            cluster: OnceLock::new(),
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

    /// Asks all coordinators at once which cluster they are of, and fails if they name two.
    pub fn survey(&self) -> Result<(), String> {
        let ask = |addr| {
            let mut call = self.call(addr, FIRST_TIMEOUT).ok()?;
            let (cluster, _) = call
                .ask(ClusterId::UNKNOWN, &AdminRequest::FeatureLevels)
                .ok()?;
            (cluster != ClusterId::UNKNOWN).then_some((addr, cluster))
        };
        let named: Vec<_> = std::thread::scope(|scope| {
            let start = |&addr| scope.spawn(move || ask(addr));
            let calls = Vec::from_iter(self.coordinators.iter().map(start));
            calls.into_iter().filter_map(|it| it.join().ok()?).collect()
        });
        for &(addr, cluster) in &named {
            if *self.cluster.get_or_init(|| cluster) != cluster {
                let (first, other) = named[0];
                return Err(format!(
                    "the addresses name two clusters: {first} belongs to cluster {other}, and {addr} to cluster {cluster}"
                ));
            }
        }
        Ok(())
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
                match self.ask_at(addr, request, attempt_timeout) {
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
        let ask = |&addr| (addr, self.ask_at(addr, request, timeout));
        self.coordinators.iter().map(ask).collect()
    }

    /// A coordinator ignores an order for another cluster. Questions name none, since a standby that
    /// cannot read the store does not know its cluster, and must still say so.
    fn ask_at(
        &self,
        addr: Addr,
        request: &AdminRequest,
        timeout: Duration,
    ) -> io::Result<AdminReply> {
        use AdminRequest::{FeatureLevels, Status, Store};
        let is_order = !matches!(request, Status | Store | FeatureLevels);
        let only_for = self.cluster.get().filter(|_| is_order).copied();
        let mut call = self.call(addr, timeout)?;
        let (theirs, reply) = call.ask(only_for.unwrap_or(ClusterId::UNKNOWN), request)?;
        if theirs != ClusterId::UNKNOWN && *self.cluster.get_or_init(|| theirs) != theirs {
            let why = format!("it belongs to another cluster, {theirs}");
            return Err(io::Error::other(why));
        }
        Ok(reply)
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

    fn ask(
        &mut self,
        cluster: ClusterId,
        request: &AdminRequest,
    ) -> io::Result<(ClusterId, AdminReply)> {
        self.send(cluster, ToCoordinator::Admin(request.clone()).into())?;
        loop {
            if let (theirs, Message::Operator(reply)) = self.receive()? {
                return Ok((theirs, reply));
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
