//! The agenda owns everything that is yet to happen, and the order in which it will.

use super::network::Packet;
use super::sockets::SocketEvent;
use super::{Id, Incarnation};
use crate::failure::Promise;
use crate::proxies::ProxyEvent;
use scatterback_protocol::Time;
use scatterback_protocol::disk::DiskLane;
use scatterback_protocol::machine::Input;
use scatterback_protocol::store::StoreRequest;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// A hundred times what a run needs. More means that something spins or floods.
const EVENTS_MAX: u64 = 20_000_000;

pub(crate) enum Event {
    Turn(Id),
    ReplicationTurn(Id),
    PortTurn(Id),
    Beat(Id),
    Start(Id),
    Input(Incarnation, Box<Input>),
    Packet(Box<Packet>),
    ObstacleEnds,
    DiskJob(Incarnation, DiskLane),
    /// A request takes effect in the store. Without an incarnation, nobody hears the reply.
    Store(Option<Incarnation>, StoreRequest),
    Socket(usize, SocketEvent),
    Client(usize),
    Trader(usize),
    Chatter,
    Proxies(ProxyEvent),
}

/// Events happen by time, and then in the order in which they were added.
#[derive(Default)]
pub(crate) struct Agenda {
    /// Each event's time, its number, and its index in `events`.
    times: BinaryHeap<Reverse<(Time, u32, u32)>>,
    events: Vec<Option<Event>>,
    free: Vec<u32>,
    added: u32,
    happened: u64,
    fingerprint: u64,
}

impl Agenda {
    pub fn add(&mut self, at: Time, event: Event) {
        let index = self.free.pop().unwrap_or_else(|| {
            self.events.push(None);
            self.events.len() as u32 - 1
        });
        self.events[index as usize] = Some(event);
        self.added += 1;
        self.times.push(Reverse((at, self.added, index)));
    }

    /// Takes the next event, unless it comes after `end`.
    pub fn take_next(&mut self, end: Time) -> Option<(Time, Event)> {
        let &Reverse((at, number, index)) = self.times.peek().filter(|next| next.0.0 <= end)?;
        self.times.pop();
        self.free.push(index);
        self.happened += 1;
        self.add_to_fingerprint(at.0 ^ u64::from(number) << 40);
        if self.happened > EVENTS_MAX {
            Promise::Stability.fail("the cluster is busy without end");
        }
        let event = self.events[index as usize].take();
        Some((at, event.expect("each event happens once")))
    }

    pub fn events_happened(&self) -> u64 {
        self.happened
    }

    /// The fingerprint sums up the run so far, to show that a seed replays.
    pub fn fingerprint(&self) -> u64 {
        self.fingerprint
    }

    pub fn add_to_fingerprint(&mut self, value: u64) {
        self.fingerprint =
            (self.fingerprint.rotate_left(23) ^ value).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn events_happen_by_time_and_then_in_the_order_of_adding() {
        let mut agenda = Agenda::default();
        for (id, at) in [(0, 9), (1, 5), (2, 5), (3, 1), (4, 10)] {
            agenda.add(Time(at), Event::Start(id));
        }
        let mut started = Vec::new();
        while let Some((_, Event::Start(id))) = agenda.take_next(Time(9)) {
            started.push(id);
        }
        assert_eq!(started, [3, 1, 2, 0]);
        assert_eq!(agenda.events_happened(), 4);
    }
}
