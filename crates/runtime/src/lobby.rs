//! Callers that have yet to show who they are, on any port.
//!
//! Until then, only their addresses tell them apart. So when a port is short of room or time, the address
//! with the most callers in the network with the most gives way, and a flood pushes out only itself.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// The process may be out of files or threads for a while.
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(100);
/// The thread of a caller that has been pushed out may still be working on its answer.
const THREADS_PER_PLACE: usize = 8;

/// A set of callers, which go by their owner's numbers.
#[derive(Default)]
pub struct Lobby {
    callers: BTreeMap<usize, (IpAddr, Ticket)>,
    networks: Crowds,
    /// By network.
    addresses: BTreeMap<IpAddr, Crowds>,
    entries: u64,
}

/// How many had entered before a caller, and its number.
type Ticket = (u64, usize);

/// Callers, by their networks or by their addresses.
#[derive(Default)]
struct Crowds {
    tickets: BTreeMap<IpAddr, BTreeSet<Ticket>>,
    largest_first: BTreeSet<(Reverse<usize>, Ticket, IpAddr)>,
    smallest_first: BTreeSet<(usize, Ticket, IpAddr)>,
}

impl Lobby {
    pub fn len(&self) -> usize {
        self.callers.len()
    }

    pub fn is_empty(&self) -> bool {
        self.callers.is_empty()
    }

    /// A caller that is there already becomes the newest.
    pub fn enter(&mut self, caller: usize, ip: IpAddr) {
        self.leave(caller);
        let (ticket, network) = ((self.entries, caller), network_of(ip));
        self.entries += 1;
        self.callers.insert(caller, (ip, ticket));
        self.networks.change(network, |it| it.insert(ticket));
        let addresses = self.addresses.entry(network).or_default();
        addresses.change(ip, |it| it.insert(ticket));
    }

    pub fn leave(&mut self, caller: usize) {
        let Some((ip, ticket)) = self.callers.remove(&caller) else {
            return;
        };
        let network = network_of(ip);
        self.networks.change(network, |it| it.remove(&ticket));
        let addresses = self.addresses.entry(network).or_default();
        addresses.change(ip, |it| it.remove(&ticket));
        if addresses.tickets.is_empty() {
            self.addresses.remove(&network);
        }
    }

    /// None if the caller is not here.
    pub fn address_of(&self, caller: usize) -> Option<IpAddr> {
        Some(self.callers.get(&caller)?.0)
    }

    /// Removes the caller that is to make room: the oldest of the largest crowd.
    pub fn push_out(&mut self) -> Option<usize> {
        let (caller, _) = self.next_out()?;
        self.leave(caller);
        Some(caller)
    }

    /// The same, but a caller that `is_busy` with its login gives way only to a `newcomer` of a clearly smaller
    /// crowd. Equals would push each other out before any got in. The next call then tries another.
    pub fn push_out_for(
        &mut self,
        newcomer: IpAddr,
        is_busy: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        let (caller, ip) = self.next_out()?;
        // Only one size counts, or each of two crowds could beat the other.
        let level = usize::from(network_of(ip) == network_of(newcomer));
        if is_busy(caller) && self.crowds_of(ip)[level] <= self.crowds_of(newcomer)[level] + 1 {
            self.enter(caller, ip);
            return None;
        }
        self.push_out()
    }

    fn next_out(&self) -> Option<(usize, IpAddr)> {
        let (.., network) = self.networks.largest_first.first()?;
        let &(_, (_, caller), ip) = self.addresses[network].largest_first.first()?;
        Some((caller, ip))
    }

    /// How many callers are in this address's network, and how many at the address.
    fn crowds_of(&self, ip: IpAddr) -> [usize; 2] {
        let network = network_of(ip);
        let at_address = self
            .addresses
            .get(&network)
            .and_then(|it| it.tickets.get(&ip));
        [self.networks.tickets.get(&network), at_address].map(|it| it.map_or(0, BTreeSet::len))
    }

    /// Removes the caller that is to be served next: the oldest of the smallest crowd.
    pub fn call_next(&mut self) -> Option<usize> {
        let (.., network) = self.networks.smallest_first.first()?;
        let &(_, (_, caller), _) = self.addresses[network].smallest_first.first()?;
        self.leave(caller);
        Some(caller)
    }
}

impl Crowds {
    fn change(&mut self, crowd: IpAddr, change: impl FnOnce(&mut BTreeSet<Ticket>) -> bool) {
        let tickets = self.tickets.entry(crowd).or_default();
        if let (size, Some(&oldest)) = (tickets.len(), tickets.first()) {
            self.largest_first.remove(&(Reverse(size), oldest, crowd));
            self.smallest_first.remove(&(size, oldest, crowd));
        }
        change(tickets);
        if let (size, Some(&oldest)) = (tickets.len(), tickets.first()) {
            self.largest_first.insert((Reverse(size), oldest, crowd));
            self.smallest_first.insert((size, oldest, crowd));
        } else {
            self.tickets.remove(&crowd);
        }
    }
}

/// One machine can often take any address of its network.
fn network_of(ip: IpAddr) -> IpAddr {
    match ip.to_canonical() {
        IpAddr::V4(ip) => Ipv4Addr::from_bits(ip.to_bits() >> 8 << 8).into(),
        IpAddr::V6(ip) => Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into(),
    }
}

/// Gives each caller a thread, for ever. Beyond so many `places`, one caller makes room for the next.
pub fn serve_on_threads(
    listener: &TcpListener,
    places: usize,
    converse: impl Fn(&TcpStream) + Send + Sync + 'static,
) {
    let present = Mutex::new((Lobby::default(), BTreeMap::new()));
    // Each thread holds a clone, so that they can be counted.
    let server = Arc::new((present, converse));
    for number in 0.. {
        let Ok((socket, addr)) = listener.accept() else {
            std::thread::sleep(PAUSE_AFTER_ERROR);
            continue;
        };
        while Arc::strong_count(&server) > places * THREADS_PER_PLACE {
            std::thread::sleep(Duration::from_millis(1));
        }
        let (socket, shared) = (Arc::new(socket), server.clone());
        let (lobby, sockets) = &mut *server.0.lock().unwrap();
        lobby.enter(number, addr.ip());
        sockets.insert(number, Arc::downgrade(&socket));
        if lobby.len() > places
            && let Some(other) = (lobby.push_out()).and_then(|it| sockets.remove(&it)?.upgrade())
        {
            drop(other.shutdown(Shutdown::Both));
        }
        let serve = move || {
            shared.1(&socket);
            let (lobby, sockets) = &mut *shared.0.lock().unwrap();
            lobby.leave(number);
            sockets.remove(&number);
        };
        // Without a thread, the caller is hung up on.
        drop(std::thread::Builder::new().spawn(serve));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lobby_of(ips: &[&str]) -> Lobby {
        let mut lobby = Lobby::default();
        for (caller, ip) in ips.iter().enumerate() {
            lobby.enter(caller, ip.parse().unwrap());
        }
        lobby
    }

    #[test]
    fn a_caller_whose_login_is_under_way_gives_way_only_to_a_smaller_crowd() {
        let mut lobby = lobby_of(&["10.0.0.1", "10.0.0.1", "10.0.0.2"]);
        let gives_way = |ip: &str| lobby.push_out_for(ip.parse().unwrap(), |_| true).is_some();
        assert_eq!(
            ["10.0.0.1", "10.0.0.2", "10.0.0.3", "10.0.0.3"].map(gives_way),
            [false, false, true, false]
        );
    }

    #[test]
    fn equal_networks_are_equal_however_many_addresses_they_have() {
        let mut lobby = lobby_of(&["10.0.0.1", "10.0.0.1", "10.0.1.1", "10.0.1.2"]);
        assert_eq!(lobby.push_out_for([10, 0, 1, 3].into(), |_| true), None);
    }

    #[test]
    fn a_flood_is_pushed_out_first_and_served_last() {
        for ips in [
            ["10.0.0.1", "10.0.0.2", "10.0.0.2", "10.0.0.2", "10.0.0.3"],
            ["10.0.0.1", "10.0.9.1", "10.0.9.2", "10.0.9.3", "10.0.1.3"],
            ["1::1", "2::1", "2::2", "2::3", "3::1"],
        ] {
            let mut lobby = lobby_of(&ips);
            let pushed_out = Vec::from_iter(std::iter::from_fn(|| lobby.push_out()));
            assert_eq!(pushed_out, [1, 2, 0, 3, 4]);
            assert!(lobby.is_empty() && lobby.addresses.is_empty());
            let mut lobby = lobby_of(&ips);
            let served = Vec::from_iter(std::iter::from_fn(|| lobby.call_next()));
            assert_eq!(served, [0, 4, 1, 2, 3]);
        }
    }

    #[test]
    #[should_panic(expected = "the flood has pushed out the caller")]
    fn limit_a_flood_from_a_callers_own_address_pushes_it_out() {
        let first_out = |flood| lobby_of(&["10.0.0.1", flood, flood, flood]).push_out();
        assert_eq!(first_out("10.0.0.2"), Some(1));
        let first = first_out("10.0.0.1");
        assert_ne!(first, Some(0), "the flood has pushed out the caller");
    }
}
