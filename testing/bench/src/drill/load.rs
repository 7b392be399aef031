//! `drill load`: loads data, sends checked requests until it is stopped, and reads everything back.

use super::owners;
use super::pool::Pool;
use super::record::{Class, Line, Recorder, Wait};
use super::traffic::{Request, Traffic};
use crate::harness::{Crew, Failure, Latencies, Pace, Percentiles, Plain, Waiting, block_on};
use crate::workload::{Workload, proxied};
use anyhow::{Context, Result, bail};
use fastrand::Rng;
use scatterback::flags::{self, ClientAccess};
use scatterback_client::{Client, Error};
use signal_hook::consts::{SIGINT, SIGTERM};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

/// A request that is refused, as it may be while all machines restart, is sent again after this.
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Load data, send checked requests through a proxy until Ctrl-C, and record those that were slow
#[derive(clap::Args)]
pub struct Load {
    /// Some of the cluster's nodes. Loading and reading back go straight to the nodes
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOST:PORT,...", value_parser = flags::address)]
    cluster: Vec<SocketAddr>,
    #[command(flatten)]
    access: ClientAccess,
    /// The proxy on this machine, which carries the timed requests
    #[arg(long, default_value = "127.0.0.1:6379", value_name = "HOST:PORT", value_parser = flags::address)]
    proxy: SocketAddr,
    /// Where to write the record for `drill report`
    #[arg(long, value_name = "FILE")]
    record: PathBuf,
    /// The keys' names begin with this. Give each machine, and each run, another
    #[arg(long, default_value = "drill")]
    prefix: String,
    /// The data that this machine loads
    #[arg(long, value_name = "SIZE", default_value = "1GB", value_parser = flags::size)]
    size: u64,
    /// Timed requests a second. All machines together should send 200 or more for each master
    #[arg(long, default_value_t = 4000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// Connections to the proxy. Each carries one timed request at a time
    #[arg(long, default_value_t = 4000, value_parser = clap::value_parser!(u16).range(1..))]
    connections: u16,
    /// A request that waits this long is recorded. No shorter freeze can be seen
    #[arg(long, value_name = "MS", default_value_t = 50)]
    slow: u64,
    /// Further requests a second, straight to the nodes, whose whole history is checked
    #[arg(long, default_value_t = 0)]
    history_rate: u32,
    /// Also check that the proxy applies pipelines, transactions and pops exactly once. It needs
    /// --split-writes, and only one run on a cluster may do this
    #[arg(long)]
    sessions: bool,
    /// When to stop and check everything. Ctrl-C or SIGTERM does so sooner
    #[arg(long, default_value_t = 3600)]
    seconds: u32,
    /// A request that is still refused after this long fails the run
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    timeout: u64,
    /// Threads that load and read back
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u16).range(1..))]
    threads: u16,
}

/// What the timed requests share.
struct Timed<'a> {
    traffic: &'a Traffic,
    recorder: &'a Recorder,
    slow: Duration,
    timeout: Duration,
    refusals: AtomicU64,
}

impl Load {
    pub fn run(self) -> Result<()> {
        // The crew itself is patient, and would take minutes to report a wrong address.
        block_on(async { Ok(Client::connect(&self.cluster, self.access.options()?).await?) })?;
        let mut crew = Crew::new(self.cluster.clone(), self.access.options()?);
        Plain::log_in(self.proxy, crew.options.login.as_ref()).context("the proxy")?;
        crew.threads = self.threads.into();
        crew.options.timeout = Duration::from_secs(self.timeout);
        crew.options.outwait_unavailable = true;
        let recorder = Recorder::create(&self.record)?;
        let requests = self.rate.saturating_mul(self.seconds);
        let traffic = Traffic::new(&self.prefix, self.size, requests);

        let began = Instant::now();
        let keys = traffic.load(&crew)?;
        println!("Loaded {keys} keys in {:.0?}.", began.elapsed());
        let result = self.watch(&crew, &traffic, &recorder);
        recorder.flush()?;
        result?;
        let began = Instant::now();
        let keys = traffic.check(&crew)?;
        println!("Read {keys} keys back in {:.0?}.", began.elapsed());
        println!("No answer was wrong, and nothing saved was lost.");
        Ok(())
    }

    /// Runs all the streams of requests until it is time to stop, or one fails, and prints their
    /// totals.
    fn watch(&self, crew: &Crew, traffic: &Traffic, recorder: &Recorder) -> Result<()> {
        let over = Arc::new(AtomicBool::new(false));
        for signal in [SIGINT, SIGTERM] {
            signal_hook::flag::register_conditional_default(signal, over.clone())?;
            signal_hook::flag::register(signal, over.clone())?;
        }
        let timed = || self.send_timed(crew, traffic, recorder, &over);
        let history = || {
            let workload = Workload {
                crew,
                prefix: &format!("{}:", self.prefix),
                ballast: traffic.hot(),
                began: Instant::now(),
                per_second: self.history_rate,
                rng: Rng::new(),
            };
            Ok(workload.run(&over)?.to_string())
        };
        let sessions = || {
            let connect = || Plain::log_in(self.proxy, crew.options.login.as_ref());
            Ok(proxied::run(connect, &over, Rng::new())?.to_string())
        };
        let streams: [(bool, &(dyn Fn() -> Result<String> + Sync)); 3] = [
            (true, &timed),
            (self.history_rate > 0, &history),
            (self.sessions, &sessions),
        ];
        let has_failed = AtomicBool::new(false);
        std::thread::scope(|scope| {
            for (_, stream) in streams.iter().filter(|(is_wanted, _)| *is_wanted) {
                scope.spawn(|| {
                    match stream() {
                        Ok(totals) => print!("{totals}"),
                        Err(error) => {
                            let now = scatterback::times::rfc3339(SystemTime::now(), 3);
                            eprintln!("{now} {error:#}");
                            has_failed.store(true, Relaxed);
                        }
                    }
                    over.store(true, Relaxed);
                });
            }
        });
        if has_failed.into_inner() {
            bail!("the drill has failed");
        }
        Ok(())
    }

    fn send_timed(
        &self,
        crew: &Crew,
        traffic: &Traffic,
        recorder: &Recorder,
        over: &AtomicBool,
    ) -> Result<String> {
        let timed = Timed {
            traffic,
            recorder,
            slow: Duration::from_millis(self.slow),
            timeout: crew.options.timeout,
            refusals: AtomicU64::new(0),
        };
        let mut waits = Class::ALL.map(|_| Latencies::default());
        block_on(async {
            let client = crew.connect().await?;
            let login = crew.options.login.as_ref();
            let pool = Pool::open(self.proxy, login, self.connections.into())?;
            let pace = Pace {
                per_second: self.rate.into(),
                waiting: Waiting::Sleep,
                rng: Rng::new(),
            };
            let began = Instant::now();
            let length = Duration::from_secs(self.seconds.into());
            recorder.write(&Line::Began(recorder.unix_ms(began)))?;
            println!("Faults may begin.");
            let requests = pace.run(
                |now| !over.load(Relaxed) && now - began < length,
                |due, rng| timed.request(&pool, traffic.draw(rng), due),
                |(class, wait)| waits[class as usize].record(wait),
            );
            tokio::select! {
                result = requests => result?,
                result = owners::follow(&client, recorder) => result?,
            }
            recorder.write(&Line::Ended(recorder.unix_ms(Instant::now())))
        })?;
        let mut totals = format!("  waits, µs     requests{}\n", Percentiles::HEADING);
        for (name, waits) in Class::NAMES.iter().zip(&waits) {
            let waits = waits.percentiles();
            totals += &format!("    {name:<10}{:>10}{waits}\n", waits.count);
        }
        Ok(totals + &format!("  refusals    {}\n", timed.refusals.into_inner()))
    }
}

impl Timed<'_> {
    /// Sends the request until it is answered, and returns its class and its wait.
    async fn request(
        &self,
        pool: &Pool,
        request: Result<Request>,
        due: Instant,
    ) -> Result<(Class, Duration)> {
        let request = request?;
        loop {
            match self.traffic.send(request, pool).await {
                Ok(()) => break,
                Err(Failure::Unanswered(Error::NoEffect(_) | Error::Unknown(_)))
                    if due.elapsed() < self.timeout =>
                {
                    self.refusals.fetch_add(1, Relaxed);
                    tokio::time::sleep(RETRY_PAUSE).await;
                }
                Err(failure) => return Err(failure).context(self.traffic.key(request)),
            }
        }
        let answered = Instant::now();
        if answered - due >= self.slow {
            self.recorder.write(&Line::Wait(Wait {
                due: self.recorder.unix_ms(due),
                answered: self.recorder.unix_ms(answered),
                slot: self.traffic.slot(request).index(),
                class: request.class,
            }))?;
        }
        Ok((request.class, answered - due))
    }
}
