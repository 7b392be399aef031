//! Measures how far the nodes of a cluster on this machine differ in their steady times, and how far three doors that
//! follow them do. All share one crystal here, so each error is that of the protocol alone.
//!
//! `cargo run --example errors -- SECONDS DIRECT,DELAYED...` takes two client addresses for each node. It reads the true
//! times at the first, and the doors use the second, which may lead through a relay.

use scatterback_protocol::steady::{Bounds, Follower, QUESTION};
use scatterback_protocol::{Steady, SteadyClock, Time};
use scatterback_uptime::now;
use std::io::{self, BufRead, BufReader, Write};
use std::net::TcpStream;
use std::time::Duration;

struct Link(BufReader<TcpStream>);

impl Link {
    fn open(node: &str) -> io::Result<Link> {
        let socket = TcpStream::connect(node)?;
        socket.set_nodelay(true)?;
        Ok(Link(BufReader::new(socket)))
    }

    fn ask(&mut self) -> Option<(Time, Steady, Time)> {
        let (question, mut line) = (QUESTION.join(" ") + "\r\n", String::new());
        let asked_at = now();
        self.0.get_mut().write_all(question.as_bytes()).ok()?;
        self.0.read_line(&mut line).ok()?;
        Some((asked_at, Steady(line[1..].trim().parse().ok()?), now()))
    }

    /// By the quickest of many questions.
    fn offset(&mut self) -> Option<i64> {
        let all = (0..40).filter_map(|_| self.ask());
        let all = all.map(|(asked_at, reading, at)| Bounds::new(asked_at, reading, at));
        all.min_by_key(|it| it.width()).map(Bounds::middle)
    }
}

fn spread(offsets: impl Iterator<Item = i64> + Clone) -> u64 {
    (offsets.clone().max().zip(offsets.min())).map_or(0, |(most, least)| most.abs_diff(least))
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut args = std::env::args().skip(1);
    let seconds: u32 = args.next().ok_or("give a number of seconds")?.parse()?;
    let (mut probes, mut delayed) = (Vec::new(), Vec::new());
    for pair in args {
        let (direct, relayed) = pair.split_once(',').ok_or("give pairs of addresses")?;
        probes.push(Link::open(direct)?);
        delayed.push(Link::open(relayed)?);
    }
    let places = Vec::from_iter(0..probes.len());
    let mut doors = Vec::from_iter((0..3).map(Follower::new));
    let mut rows = [
        ("node to node", vec![]),
        ("any to any", vec![]),
        ("a door's bound", vec![]),
    ];
    for _ in 0..seconds * 4 {
        std::thread::sleep(Duration::from_millis(250));
        for door in &mut doors {
            for node in door.poll(now(), &places) {
                if let Some((asked_at, reading, at)) = delayed[node].ask() {
                    door.heard(&node, asked_at, reading, at);
                }
            }
        }
        let offsets = Vec::from_iter(probes.iter_mut().filter_map(Link::offset));
        let of_doors = doors
            .iter()
            .filter_map(Follower::clock)
            .map(SteadyClock::offset);
        rows[0].1.push(spread(offsets.iter().copied()));
        rows[1]
            .1
            .push(spread(offsets.iter().copied().chain(of_doors)));
        rows[2].1.push(doors[0].error(now()).as_nanos() as u64);
    }
    for (name, mut all) in rows {
        all.sort_unstable();
        let [median, worst] = [all.len() / 2, all.len() - 1].map(|it| all[it] / 1000);
        println!("{name}: median {median} µs, worst {worst} µs");
    }
    Ok(())
}
