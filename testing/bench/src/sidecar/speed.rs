//! The same requests to one master, directly and through the proxy, by turns.

use crate::harness::{
    Crew, Latencies, Plain, Scratch, Sidecar, Waiting, block_on, echo, info, print_report,
};
use anyhow::{Context, Result, ensure};
use scatterback::flags::Durability;
use scatterback::local::{Cluster, Settings};
use scatterback_client::Command;
use scatterback_protocol::COPIES;
use scatterback_resp::frames;
use std::fmt;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

const VALUE: [u8; 100] = [b'v'; 100];
const CONNECTIONS: usize = 16;
const DEPTH: usize = 64;
/// Each connection sends so many different pipelines, in turn.
const PIPELINES: usize = 128;

/// Compare GET and SET through the proxy with the same sent straight to the master
#[derive(clap::Args)]
pub struct Speed {
    /// For each measurement
    #[arg(long, default_value_t = 2.0)]
    seconds: f64,
    #[arg(long, default_value_t = 3)]
    rounds: usize,
    /// When a write counts as saved
    #[arg(long, default_value = "memory")]
    durability: Durability,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

#[derive(serde::Serialize)]
struct Report(Vec<Round>);

#[derive(serde::Serialize)]
struct Round {
    bare_round_trip_us: f64,
    direct: Figures,
    proxied: Figures,
}

#[derive(serde::Serialize)]
struct Figures {
    lone_get_us: f64,
    lone_get_p99_us: f64,
    lone_set_us: f64,
    gets_per_second: f64,
    sets: Writes,
    /// Each connection writes only to one slot, so the proxy can send its writes together.
    sets_to_one_slot: Writes,
}

#[derive(serde::Serialize)]
struct Writes {
    per_second: f64,
    log_bytes_each: f64,
}

struct Rig {
    crew: Crew,
    /// For each of the master's slots, the start of its keys' names.
    prefixes: Vec<String>,
    time: Duration,
}

/// In each slot.
const KEYS: usize = 32;

impl Speed {
    pub fn run(self) -> Result<()> {
        let scratch = Scratch::start(Settings {
            nodes: 4,
            memory_bytes: 4 << 30,
            disk_rate: 0,
            durability: self.durability,
            ..Settings::default()
        })?;
        let result = self.measure(&scratch.cluster);
        print_report(&scratch.finish(result)?, self.json)
    }

    fn measure(&self, cluster: &Cluster) -> Result<Report> {
        let (crew, master, sidecar) = (
            Crew::of(cluster)?,
            cluster.client_addrs()[0],
            Sidecar::start(cluster)?,
        );
        let prefixes = crew
            .split_slots(master)?
            .0
            .into_iter()
            .map(|slot| slot.some_key())
            .collect();
        let rig = Rig {
            crew,
            prefixes,
            time: Duration::from_secs_f64(self.seconds),
        };
        rig.crew.sweep(
            "loading",
            (rig.prefixes.len() * KEYS) as u32,
            async |client, id| {
                Ok(client
                    .set(rig.key(id as usize / KEYS, id as usize % KEYS), VALUE)
                    .await?)
            },
        )?;
        let round = |_| {
            Ok(Round {
                bare_round_trip_us: echo::round_trip(Waiting::Sleep)?.p50_us,
                direct: rig.figures(master)?,
                proxied: rig.figures(sidecar.addr)?,
            })
        };
        (0..self.rounds)
            .map(round)
            .collect::<Result<_>>()
            .map(Report)
    }
}

impl Rig {
    fn key(&self, slot: usize, number: usize) -> String {
        format!("{}{number}", self.prefixes[slot % self.prefixes.len()])
    }

    fn figures(&self, addr: SocketAddr) -> Result<Figures> {
        let key_in = |slot| self.key(slot, fastrand::usize(..KEYS));
        let get = |_| Command::read("GET", key_in(fastrand::usize(..)));
        let set_in = |slot| Command::write("SET", key_in(slot)).arg(VALUE);
        let set = |_| set_in(fastrand::usize(..));
        let lone_get = self.alone(addr, get, &VALUE)?.percentiles();
        Ok(Figures {
            lone_get_us: lone_get.p50_us,
            lone_get_p99_us: lone_get.p99_us,
            lone_set_us: self.alone(addr, set, b"OK")?.percentiles().p50_us,
            gets_per_second: self.flood(addr, get, &VALUE)? / self.time.as_secs_f64(),
            sets: self.writes(addr, set)?,
            sets_to_one_slot: self.writes(addr, set_in)?,
        })
    }

    fn alone(
        &self,
        addr: SocketAddr,
        command: impl Fn(usize) -> Command,
        expected: &[u8],
    ) -> Result<Latencies> {
        let (mut plain, mut latencies, began) =
            (Plain::connect(addr)?, Latencies::default(), Instant::now());
        while began.elapsed() < self.time / 2 {
            let mut wire = Vec::new();
            command(0).encode(&mut wire);
            let sent = Instant::now();
            let reply = plain.exchange(&wire, 1)?;
            latencies.record(sent.elapsed());
            check(reply, expected)?;
        }
        Ok(latencies)
    }

    fn writes(&self, addr: SocketAddr, command: impl Fn(usize) -> Command) -> Result<Writes> {
        let before = self.log_bytes()?;
        let count = self.flood(addr, command, b"OK")?;
        Ok(Writes {
            per_second: count / self.time.as_secs_f64(),
            log_bytes_each: (self.log_bytes()? - before) / count,
        })
    }

    /// Returns how many commands were answered. `command` is given the connection's number.
    fn flood(
        &self,
        addr: SocketAddr,
        command: impl Fn(usize) -> Command,
        expected: &[u8],
    ) -> Result<f64> {
        let pipeline = |connection| {
            let mut wire = Vec::new();
            (0..DEPTH).for_each(|_| command(connection).encode(&mut wire));
            wire
        };
        let pipelines = |connection| Vec::from_iter((0..PIPELINES).map(|_| pipeline(connection)));
        let (all, began) = (
            Vec::from_iter((0..CONNECTIONS).map(pipelines)),
            Instant::now(),
        );
        let send = |pipelines: &[Vec<u8>]| -> Result<f64> {
            let (mut plain, mut count) = (Plain::connect(addr)?, 0);
            for wire in pipelines
                .iter()
                .cycle()
                .take_while(|_| began.elapsed() < self.time)
            {
                check(plain.exchange(wire, DEPTH)?, expected)?;
                count += DEPTH;
            }
            Ok(count as f64)
        };
        std::thread::scope(|scope| {
            let threads: Vec<_> = all.iter().map(|its| scope.spawn(|| send(its))).collect();
            threads
                .into_iter()
                .map(|thread| thread.join().expect("a thread panicked"))
                .sum()
        })
    }

    /// What the backups have written, for each copy. It includes what the cleaner has moved.
    fn log_bytes(&self) -> Result<f64> {
        block_on(async {
            let (client, mut bytes) = (self.crew.connect().await?, 0.0);
            for &node in &self.crew.seeds {
                let lines = info(&client, node).await?;
                bytes += lines
                    .get("disk_bytes_written")
                    .context("INFO lacks a line")?
                    .parse::<f64>()?;
            }
            Ok(bytes / COPIES as f64)
        })
    }
}

fn check(replies: &[u8], expected: &[u8]) -> Result<()> {
    for reply in frames::replies(replies) {
        ensure!(
            frames::string(reply) == Some(expected),
            "wrong reply: {}",
            reply.escape_ascii()
        );
    }
    Ok(())
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut row = |title: &str, digits: usize, figure: &dyn Fn(&Round) -> f64| {
            let cells = self
                .0
                .iter()
                .map(|round| format!(" {:7.digits$}", figure(round)));
            writeln!(f, "{title:42}{}", cells.collect::<String>())
        };
        type Figure = fn(&Figures) -> f64;
        let figures: [(&str, Figure); 8] = [
            ("lone GET, median µs", |it| it.lone_get_us),
            ("lone GET, p99 µs", |it| it.lone_get_p99_us),
            ("lone SET, median µs", |it| it.lone_set_us),
            ("GETs, thousands a second", |it| it.gets_per_second / 1e3),
            ("SETs, thousands a second", |it| it.sets.per_second / 1e3),
            ("  log bytes for each", |it| it.sets.log_bytes_each),
            ("SETs to one slot, thousands", |it| {
                it.sets_to_one_slot.per_second / 1e3
            }),
            ("  log bytes for each", |it| {
                it.sets_to_one_slot.log_bytes_each
            }),
        ];
        for (title, figure) in figures {
            row(&format!("{title}: direct"), 0, &|round| {
                figure(&round.direct)
            })?;
            row(&format!("{title}: proxy"), 0, &|round| {
                figure(&round.proxied)
            })?;
        }
        row("bare loopback round trip, µs", 0, &|round| {
            round.bare_round_trip_us
        })?;
        row("round trips added to a lone GET", 2, &|round| {
            (round.proxied.lone_get_us - round.direct.lone_get_us) / round.bare_round_trip_us
        })?;
        row("share of the node's GETs a second", 2, &|round| {
            round.proxied.gets_per_second / round.direct.gets_per_second
        })
    }
}
