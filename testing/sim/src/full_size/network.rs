//! The links, and the queue of all that is yet to happen.
//!
//! A chunk takes its turn on its sender's link and then on its receiver's. The switch between them
//! loses nothing and is never the limit. Urgent messages pass the chunks, as their own connections
//! let them.

use super::figures::ONE_WAY;
use super::time_for;
use scatterback_protocol::machine::Input;
use scatterback_protocol::message::{Message, ToMaster};
use scatterback_protocol::{Addr, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// A machine's place in the cluster. The coordinator's is after the nodes'.
pub type Place = usize;

pub enum Event {
    /// A chunk has left its sender, and joins the queue for its receiver's link.
    Switched {
        from: Place,
        to: Place,
        message: Message,
    },
    Arrived {
        from: Place,
        to: Place,
        message: Message,
    },
    DiskFree(Place),
    MasterTurn(Place),
    Report(Place),
    CoordinatorTurn,
    CoordinatorInput(Input),
}

pub struct Network {
    pub now: Time,
    pub coordinator: Place,
    rate: f64,
    /// When each machine's link is free, outwards and inwards.
    links: Vec<[Time; 2]>,
    events: BTreeMap<(Time, u64), Event>,
    scheduled: u64,
}

pub fn addr_of(place: Place) -> Addr {
    Addr::from(([10, 0, 0, 1], place as u16))
}

pub fn place_of(addr: Addr) -> Place {
    addr.port().into()
}

impl Network {
    pub fn new(nodes: usize, rate: f64) -> Network {
        let links = vec![[Time(0); 2]; nodes + 1];
        Network {
            now: Time(0),
            coordinator: nodes,
            rate,
            links,
            events: BTreeMap::new(),
            scheduled: 0,
        }
    }

    pub fn schedule(&mut self, at: Time, event: Event) {
        self.scheduled += 1;
        self.events
            .insert((at.max(self.now), self.scheduled), event);
    }

    pub fn send(&mut self, from: Place, to: Place, message: impl Into<Message>) {
        self.send_after(Duration::ZERO, from, to, message.into());
    }

    pub fn send_after(&mut self, delay: Duration, from: Place, to: Place, message: Message) {
        match self.occupy(from, 0, &message) {
            Some(at) => self.schedule(at + delay, Event::Switched { from, to, message }),
            None => self.schedule(
                self.now + delay + ONE_WAY,
                Event::Arrived { from, to, message },
            ),
        }
    }

    pub fn switched(&mut self, from: Place, to: Place, message: Message) {
        let at = self.occupy(to, 1, &message).unwrap_or(self.now);
        self.schedule(at + ONE_WAY, Event::Arrived { from, to, message });
    }

    pub fn next(&mut self) -> Event {
        let ((at, _), event) = self
            .events
            .pop_first()
            .expect("the coordinator always has a next turn");
        self.now = at;
        event
    }

    /// When a chunk will have crossed a link. None for any other message.
    fn occupy(&mut self, place: Place, direction: usize, message: &Message) -> Option<Time> {
        let Message::Master(ToMaster::Chunk { entries, .. }) = message else {
            return None;
        };
        let free_at = &mut self.links[place][direction];
        *free_at = self.now.max(*free_at) + time_for(entries.len() as u64, self.rate);
        Some(*free_at)
    }
}
