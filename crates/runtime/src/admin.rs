//! A blocking client with which an operator's tools reach the active coordinator.

use crate::peers::wire::{self, Decoder, Item};
use scatterback_protocol::admin::{AdminReply, AdminRequest, Status};
use scatterback_protocol::message::{Lane, Message, ToCoordinator};
use scatterback_protocol::{Addr, ClusterId};
use std::io::{self, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

/// A paused coordinator costs this much. It doubles with each round, for one that is merely slow.
const FIRST_TIMEOUT: Duration = Duration::from_millis(250);
const PAUSE_BETWEEN_ROUNDS: Duration = Duration::from_millis(25);

pub struct Admin {
    /// The one most likely to be active comes first.
    coordinators: Vec<Addr>,
}

#[derive(Debug, thiserror::Error)]
#[error("no active coordinator answers ({0})")]
pub struct NoCoordinator(String);

impl Admin {
    pub fn new(coordinators: Vec<Addr>) -> Admin {
        Admin { coordinators }
    }

    pub fn status(&mut self, patience: Duration) -> Result<Status, NoCoordinator> {
        match self.ask(&AdminRequest::Status, patience)? {
            AdminReply::Status(status) => Ok(status),
            other => Err(NoCoordinator(format!("the answer was {other:?}"))),
        }
    }

    /// Goes round the coordinators, at least once and for about `patience`. The request may arrive twice.
    pub fn ask(&mut self, request: &AdminRequest, patience: Duration) -> Result<AdminReply, NoCoordinator> {
        let (began, mut timeout) = (Instant::now(), FIRST_TIMEOUT);
        loop {
            let mut problems = Vec::new();
            for addr in self.coordinators.clone() {
                match ask_one(addr, request, timeout) {
                    Ok(AdminReply::NotActive(active)) => {
                        problems.push(format!("{addr}: a standby"));
                        active.into_iter().for_each(|active| self.prefer(active));
                    }
                    Ok(reply) => {
                        self.prefer(addr);
                        return Ok(reply);
                    }
                    Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::TimedOut) => {
                        problems.push(format!("{addr}: silent"));
                    }
                    Err(error) => problems.push(format!("{addr}: {error}")),
                }
            }
            if began.elapsed() >= patience {
                return Err(NoCoordinator(problems.join("; ")));
            }
            timeout = (timeout * 2).min(FIRST_TIMEOUT * 8);
            std::thread::sleep(PAUSE_BETWEEN_ROUNDS);
        }
    }

    fn prefer(&mut self, addr: Addr) {
        self.coordinators.retain(|&other| other != addr);
        self.coordinators.insert(0, addr);
    }
}

fn ask_one(addr: Addr, request: &AdminRequest, timeout: Duration) -> io::Result<AdminReply> {
    let mut stream = TcpStream::connect_timeout(&addr, timeout)?;
    stream.set_read_timeout(Some(timeout))?;
    let mut bytes = Vec::new();
    wire::write_hello(Lane::Urgent, stream.local_addr()?, &mut bytes);
    let payload =
        wire::write_frame(ClusterId::UNKNOWN, ToCoordinator::Admin(request.clone()).into(), &mut bytes);
    stream.write_all(&[&bytes[..], &payload].concat())?;

    let (mut decoder, mut items, mut buffer) = (Decoder::default(), Vec::new(), [0; 16 << 10]);
    loop {
        let length = stream.read(&mut buffer)?;
        if length == 0 {
            return Err(io::Error::other("it closed the connection"));
        }
        decoder.feed(&buffer[..length], &mut items).map_err(io::Error::other)?;
        for item in items.drain(..) {
            if let Item::Message(_, Message::Operator(reply)) = item {
                return Ok(reply);
            }
        }
    }
}
