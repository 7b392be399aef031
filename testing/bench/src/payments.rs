//! `scatterback-bench payments`: requests across slots that want the same keys.

use crate::harness::{
    Crew, Latencies, Percentiles, Scratch, Sidecar, Zipf, block_on, cpu_time, print_report,
};
use anyhow::{Context, Result, bail, ensure};
use fastrand::Rng;
use futures_util::future::try_join_all;
use scatterback::local::{Cluster, Settings};
use scatterback_client::{Client, Command};
use scatterback_resp::frames::{self, Scanner};
use std::collections::BTreeMap;
use std::fmt;
use std::time::{Duration, Instant};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

const PAY: &str = "redis.call('DECR', KEYS[1]) return redis.call('INCR', KEYS[2])";
/// What is left out of the figures, while the connections are being made.
const WARM_UP: Duration = Duration::from_secs(1);
/// Outside a burst, a client of that scene waits up to this long between two requests.
const USUAL_PAUSE: Duration = Duration::from_millis(1400);
/// After a burst, a request that takes longer shows that its queue is still there.
const SLOW: Duration = Duration::from_millis(100);

/// Measure payments between accounts in different slots, and check every balance
#[derive(clap::Args)]
pub struct Payments {
    /// The scenes to play
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "lone,uniform,zipf,hot,overwrite,burst"
    )]
    scenes: Vec<Scene>,
    /// For each scene, or for each of the three parts of the burst
    #[arg(long, default_value_t = 3.0)]
    seconds: f64,
    /// In place of each scene's own number
    #[arg(long)]
    clients: Option<usize>,
    #[arg(long, default_value_t = 4)]
    nodes: usize,
    /// With 0, each thread has a Rust client
    #[arg(long, default_value_t = 1)]
    proxies: usize,
    /// The threads that the clients share
    #[arg(long, default_value_t = 2)]
    threads: usize,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "lowercase")]
enum Scene {
    /// One client, and 100,000 accounts
    Lone,
    /// 64 clients, and the same accounts
    Uniform,
    /// 256 clients, which draw both accounts with a skew of 0.99
    Zipf,
    /// 1,500 clients, which all pay into one account
    Hot,
    /// 256 clients, which do that and overwrite one key too, so that some of them are late
    Overwrite,
    /// 700 clients use 40 accounts, at 1,000 requests a second before and after a burst. A quarter of them read eight
    Burst,
}

#[derive(serde::Serialize)]
struct Report(Vec<Figures>);

#[derive(serde::Serialize)]
struct Figures {
    scene: Scene,
    clients: usize,
    /// In a burst, these two are of that alone.
    per_second: f64,
    waits: Percentiles,
    /// Of all nodes together.
    processor_us_each: f64,
    /// From the end of the burst until the last slow request has ended.
    back_after_ms: Option<f64>,
}

/// What some clients have seen.
#[derive(Default)]
struct Ledger {
    balances: BTreeMap<u32, i64>,
    /// The replies to the payments into the hot account.
    hot_balances: Vec<i64>,
    waits: Latencies,
    answered: u64,
    last_slow: Option<Instant>,
}

enum Door<'c> {
    Proxy(TcpStream, Vec<u8>),
    Rust(&'c Client),
}

struct Play {
    scene: Scene,
    zipf: Zipf,
    measured: std::ops::Range<Instant>,
    end: Instant,
}

impl Payments {
    pub fn run(self) -> Result<()> {
        use rustix::process::{Resource::Nofile, Rlimit, getrlimit, setrlimit};
        let maximum = getrlimit(Nofile).maximum;
        let current = maximum;
        setrlimit(Nofile, Rlimit { current, maximum })?;
        let scratch = Scratch::start(Settings {
            nodes: self.nodes,
            memory_bytes: 512 << 20,
            disk_rate: 0,
            ..Settings::default()
        })?;
        let result = (0..self.proxies)
            .map(|_| Sidecar::start(&scratch.cluster))
            .collect::<Result<Vec<_>>>()
            .and_then(|proxies| {
                let play = |&scene| self.play(scene, &scratch.cluster, &proxies);
                self.scenes.iter().map(play).collect()
            });
        print_report(&Report(scratch.finish(result)?), self.json)
    }

    fn play(&self, scene: Scene, cluster: &Cluster, proxies: &[Sidecar]) -> Result<Figures> {
        let (clients, accounts) = match scene {
            Scene::Lone => (1, 100_000),
            Scene::Uniform => (64, 100_000),
            Scene::Zipf | Scene::Overwrite => (256, 100_000),
            Scene::Hot => (1500, 100_000),
            Scene::Burst => (700, 40),
        };
        let (clients, time) = (
            self.clients.unwrap_or(clients),
            Duration::from_secs_f64(self.seconds),
        );
        let mut crew = Crew::of(cluster)?;
        (crew.threads, crew.options.exactly_once) = (self.threads, true);
        let calm = time * u32::from(scene == Scene::Burst);
        let began = Instant::now() + WARM_UP + calm;
        let play = Play {
            scene,
            zipf: Zipf::new(accounts, 0.99),
            measured: began..began + time,
            end: began + time + calm,
        };
        let processor = || cpu_time(cluster).context("a process has ended");
        let (before, mut all) = (processor()?, Ledger::default());
        let ledgers = crew.run(async |thread, client| {
            let (ledger, play, client) = (&std::cell::RefCell::default(), &play, &client);
            let serve = |number: usize| async move {
                let door = match number.checked_rem(proxies.len()) {
                    Some(at) => {
                        Door::Proxy(TcpStream::connect(proxies[at].addr).await?, Vec::new())
                    }
                    None => Door::Rust(client),
                };
                play.serve(door, number, accounts, ledger).await
            };
            try_join_all((thread..clients).step_by(self.threads).map(serve)).await?;
            Ok(ledger.take())
        })?;
        let spent = processor()? - before;
        ledgers.into_iter().for_each(|it| all.add(it));
        all.check(scene, &crew)?;
        let waits = all.waits.percentiles();
        let back_after = |at: Instant| at.saturating_duration_since(play.measured.end);
        Ok(Figures {
            scene,
            clients,
            per_second: waits.count as f64 / self.seconds,
            waits,
            processor_us_each: spent.as_secs_f64() * 1e6 / all.answered as f64,
            back_after_ms: (scene == Scene::Burst).then(|| {
                all.last_slow
                    .map_or(0.0, |it| back_after(it).as_secs_f64() * 1e3)
            }),
        })
    }
}

fn account(scene: Scene, number: u32) -> String {
    format!("{scene:?}:{number}")
}

impl Play {
    async fn serve(
        &self,
        mut door: Door<'_>,
        number: usize,
        accounts: u32,
        ledger: &std::cell::RefCell<Ledger>,
    ) -> Result<()> {
        let (scene, mut rng) = (self.scene, Rng::new());
        loop {
            let now = Instant::now();
            if scene == Scene::Burst && !self.measured.contains(&now) {
                let burst = Some(self.measured.start).filter(|&it| now < it);
                let until = now + USUAL_PAUSE.mul_f64(rng.f64());
                tokio::time::sleep_until(until.min(burst.unwrap_or(self.end)).into()).await;
            }
            let sent = Instant::now();
            if self.end <= sent {
                return Ok(());
            }
            let [from, to] = match scene {
                Scene::Zipf => [(); 2].map(|()| self.zipf.draw(&mut rng)),
                Scene::Hot | Scene::Overwrite => [rng.u32(1..accounts), 0],
                _ => [(); 2].map(|()| rng.u32(..accounts)),
            };
            if scene == Scene::Burst && number.is_multiple_of(4) {
                let keys = (0..7).map(|_| account(scene, rng.u32(..accounts)));
                door.call(keys.fold(Command::read("MGET", account(scene, from)), Command::arg))
                    .await?;
            } else {
                let mut keys = vec![account(scene, from), account(scene, to)];
                let mut script = PAY.to_owned();
                if scene == Scene::Overwrite {
                    keys.push("last-payer".into());
                    script.insert_str(0, "redis.call('SET', KEYS[3], KEYS[1]) ");
                }
                let eval = Command::keyless("EVAL")
                    .arg(script)
                    .number(keys.len() as i64);
                let command = keys.iter().fold(eval, Command::arg).routed_by(&keys[0]);
                let balance = door.call(command).await?.context("no balance")?;
                let mut ledger = ledger.borrow_mut();
                *ledger.balances.entry(from).or_default() -= 1;
                *ledger.balances.entry(to).or_default() += 1;
                if matches!(scene, Scene::Hot | Scene::Overwrite) {
                    ledger.hot_balances.push(balance);
                }
            }
            let (now, mut ledger) = (Instant::now(), ledger.borrow_mut());
            ledger.answered += 1;
            ledger.last_slow = ledger.last_slow.max((now - sent > SLOW).then_some(now));
            if self.measured.contains(&now) {
                ledger.waits.record(now - sent);
            }
        }
    }
}

impl Door<'_> {
    /// The reply, if it is a number. It fails on an error.
    async fn call(&mut self, command: Command) -> Result<Option<i64>> {
        let (socket, buffer) = match self {
            Door::Rust(client) => return Ok(client.call(command).await?.as_integer()),
            Door::Proxy(socket, buffer) => (socket, buffer),
        };
        buffer.clear();
        command.encode(buffer);
        socket.write_all(buffer).await?;
        buffer.clear();
        let mut scanner = Scanner::default();
        while scanner.scan(buffer, 1)?.is_none() {
            ensure!(socket.read_buf(buffer).await? > 0, "the proxy has closed");
        }
        match frames::error(buffer) {
            Some(error) => bail!("{error}"),
            None => Ok(frames::integer(buffer)),
        }
    }
}

impl Ledger {
    fn add(&mut self, other: Ledger) {
        for (number, change) in other.balances {
            *self.balances.entry(number).or_default() += change;
        }
        self.hot_balances.extend(other.hot_balances);
        self.waits.add(&other.waits);
        self.answered += other.answered;
        self.last_slow = self.last_slow.max(other.last_slow);
    }

    fn check(&mut self, scene: Scene, crew: &Crew) -> Result<()> {
        self.hot_balances.sort_unstable();
        let are_serial = (self.hot_balances.iter().copied()).eq(1..=self.hot_balances.len() as i64);
        ensure!(
            are_serial,
            "the hot account has skipped a balance, or shown one twice"
        );
        block_on(async {
            let client = &crew.connect().await?;
            let check = |&(&number, &expected): &(&u32, &i64)| async move {
                let (key, expected) = (account(scene, number), expected.to_string());
                let found = String::from_utf8(client.get(&key).await?.unwrap_or_default())?;
                ensure!(found == expected, "{key} has {found}, and not {expected}");
                Ok(())
            };
            for some in Vec::from_iter(&self.balances).chunks(512) {
                try_join_all(some.iter().map(check)).await?;
            }
            Ok(())
        })
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "scene     clients  a second  p50 ms  p99 ms  max ms  nodes' µs each"
        )?;
        for it in &self.0 {
            let (scene, waits) = (format!("{:?}", it.scene).to_lowercase(), it.waits);
            write!(f, "{scene:9} {:7} {:9.0}", it.clients, it.per_second)?;
            for us in [waits.p50_us, waits.p99_us, waits.max_us] {
                write!(f, " {:7.2}", us / 1e3)?;
            }
            write!(f, " {:15.0}", it.processor_us_each)?;
            match it.back_after_ms {
                Some(ms) => writeln!(f, "  back after {ms:.0} ms")?,
                None => writeln!(f)?,
            }
        }
        Ok(())
    }
}
