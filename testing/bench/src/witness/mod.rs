//! `scatterback-bench witness`: checked load on a running cluster, while someone else breaks it.
//!
//! Two streams of requests run side by side. One is that of `scatterback-bench chaos`, whose whole
//! history is checked at the end. The other is timed, and shows whose keys each fault held up and
//! for how long.

mod outages;

use super::harness::{
    Crew, Keys, Latencies, Pace, Percentiles, Sizes, Waiting, Zipf, block_on, print_report,
};
use super::workload::{Totals, Workload};
use anyhow::{Result, ensure};
use fastrand::Rng;
use outages::{Outage, Outages};
use scatterback::flags::{self, ClientAccess};
use scatterback_client::{Client, Slot};
use signal_hook::{consts::SIGINT, flag};
use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

/// Load a running cluster while you break it, time each outage, and check that no answer was wrong
#[derive(clap::Args)]
pub struct Witness {
    /// Some of its nodes
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOST:PORT,...", value_parser = flags::address)]
    cluster: Vec<SocketAddr>,
    #[command(flatten)]
    access: ClientAccess,
    /// Keys that begin with this and a colon are overwritten, and left behind
    #[arg(long, default_value = "witness")]
    prefix: String,
    /// The data to load first, over the whole cluster
    #[arg(long, value_name = "SIZE", default_value = "100MB", value_parser = flags::size)]
    size: u64,
    /// Timed requests a second. An outage's start is seen to within about 3 × masters ÷ this, in
    /// seconds
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// Further requests a second, whose whole history is kept in memory and checked
    #[arg(long, default_value_t = 2000, value_parser = clap::value_parser!(u32).range(1..))]
    history_rate: u32,
    /// When to stop and check everything. Ctrl-C does so sooner
    #[arg(long, default_value_t = 600)]
    seconds: u64,
    /// A request that waits longer fails the run. Allow for a restart of the whole cluster, if you
    /// will try one
    #[arg(long, value_name = "SECONDS", default_value_t = 60, value_parser = clap::value_parser!(u32).range(1..))]
    timeout: u32,
    /// Count -UNAVAILABLE as waiting, and not as a failure. It is to be expected when all machines
    /// restart at once
    #[arg(long)]
    allow_unavailable: bool,
    /// Threads that load, send and check
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u16).range(1..))]
    threads: u16,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

#[derive(serde::Serialize)]
struct Report {
    keys: u32,
    loaded_per_second: u64,
    checked_per_second: u64,
    reads: Percentiles,
    writes: Percentiles,
    outages: Vec<Outage>,
    history: Totals,
}

/// What the threads that send timed requests share.
struct Timed<'a> {
    keys: &'a Keys,
    ranks: Zipf,
    outages: Outages,
}

impl Witness {
    pub fn run(self) -> Result<()> {
        // The crew itself is patient, and would take a minute to report a wrong address.
        block_on(async { Ok(Client::connect(&self.cluster, self.access.options()?).await?) })?;
        let mut crew = Crew::new(self.cluster.clone(), self.access.options()?);
        crew.threads = self.threads.into();
        crew.options.timeout = Duration::from_secs(self.timeout.into());
        crew.options.outwait_unavailable = self.allow_unavailable;
        let keys = Keys::weighing(
            self.prefix.clone().leak(),
            self.size,
            Sizes(100, 4000),
            Vec::new(),
        );
        let per_second = |sweep: fn(&Crew, &Keys) -> Result<()>| {
            let began = Instant::now();
            sweep(&crew, &keys)
                .map(|()| (f64::from(keys.count()) / began.elapsed().as_secs_f64()) as u64)
        };
        let loaded_per_second = per_second(Crew::load)?;
        eprintln!(
            "Loaded {} keys, {loaded_per_second} a second.",
            keys.count()
        );
        let timed = Timed {
            keys: &keys,
            ranks: Zipf::new(keys.count(), 0.99),
            outages: Outages::default(),
        };
        let (history, [reads, writes]) = self.watch(&crew, &timed)?;
        eprintln!("The history is right. Reading every key.");
        let checked_per_second = per_second(Crew::check)?;
        let (keys, outages) = (keys.count(), timed.outages.all());
        let report = Report {
            keys,
            loaded_per_second,
            checked_per_second,
            reads,
            writes,
            outages,
            history,
        };
        print_report(&report, self.json)
    }

    /// Runs both streams until it is time to stop, or either fails. Also returns the waits of reads
    /// and of writes.
    fn watch(&self, crew: &Crew, timed: &Timed) -> Result<(Totals, [Percentiles; 2])> {
        let (began, over) = (Instant::now(), Arc::new(AtomicBool::new(false)));
        // Only a second Ctrl-C cuts the checks short, even if the time was up before the first.
        let was_interrupted = Arc::new(AtomicBool::new(false));
        flag::register_conditional_default(SIGINT, was_interrupted.clone())?;
        flag::register(SIGINT, was_interrupted)?;
        flag::register(SIGINT, over.clone())?;
        // A history begins with keys that are absent, so each run has its own.
        let prefix = &format!(
            "{}:{}:",
            self.prefix,
            SystemTime::UNIX_EPOCH.elapsed()?.as_secs()
        );
        let (ballast, per_second) = (timed.keys, self.history_rate);
        let workload = Workload {
            crew,
            prefix,
            ballast,
            began,
            per_second,
            rng: Rng::new(),
        };
        let mut senders = crew.clone();
        senders.options.exactly_once = true;
        let go_on = |now| !over.load(Relaxed) && now - began < Duration::from_secs(self.seconds);
        let send = async |thread, client: Client| {
            let mut waits = [Latencies::default(), Latencies::default()];
            let per_second = f64::from(self.rate) / f64::from(self.threads);
            let pace = Pace {
                per_second,
                waiting: Waiting::Sleep,
                rng: Rng::new(),
            };
            let begin = |due, rng: &mut Rng| timed.request(&client, due, rng.fork());
            let result = tokio::select! {
                result = pace.run(go_on, begin, |(writes, wait)| waits[usize::from(writes)].record(wait)) => result,
                never = timed.outages.follow(&client), if thread == 0 => match never {},
            };
            over.store(true, Relaxed);
            if thread == 0 {
                timed.outages.close(&client);
            }
            result.map(|()| waits)
        };
        std::thread::scope(|scope| {
            let waits = scope.spawn(|| senders.run(send));
            let history = workload.run(&over);
            over.store(true, Relaxed);
            let waits = waits.join().expect("a thread panicked");
            let history = history
                .inspect_err(|_| _ = waits.as_ref().inspect_err(|also| eprintln!("{also:#}")))?;
            let mut sums = [Latencies::default(), Latencies::default()];
            waits?.iter().for_each(|waits| {
                sums.iter_mut()
                    .zip(waits)
                    .for_each(|(sum, one)| sum.add(one))
            });
            Ok((history, sums.map(|sum| sum.percentiles())))
        })
    }
}

impl Timed<'_> {
    /// Says whether it wrote, and how long it waited. Six in ten follow Zipf 0.99, and a third of
    /// those write. The rest are even reads, most of them of absent keys: those get no answer until
    /// their whole slot is back.
    async fn request(
        &self,
        client: &Client,
        due: Instant,
        mut rng: Rng,
    ) -> Result<(bool, Duration)> {
        let kind = rng.u32(..10);
        let id = if kind < 6 {
            self.ranks.draw(&mut rng)
        } else {
            rng.u32(..self.keys.count())
        };
        let (writes, is_absent) = (kind < 2, kind >= 7);
        let name = if is_absent {
            self.keys.absent_name(id)
        } else {
            self.keys.name(id)
        };
        let request = async {
            if is_absent {
                return self.keys.read_absent(client, id).await;
            }
            if writes {
                Ok(self.keys.write(client, id).await?)
            } else {
                self.keys.read(client, id).await
            }
        };
        let result = self
            .outages
            .time(client, Slot::of(name.as_bytes()), writes, due, request)
            .await;
        ensure!(result.is_ok(), "{name}: {}", result.unwrap_err());
        Ok((writes, due.elapsed()))
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Report {
            keys,
            loaded_per_second,
            checked_per_second,
            reads,
            writes,
            ..
        } = self;
        writeln!(f, "No answer was wrong, and nothing saved was lost.")?;
        writeln!(
            f,
            "  keys        {keys}: {loaded_per_second} loaded and {checked_per_second} read a second"
        )?;
        write!(f, "{}", self.history)?;
        let mut freezes: Vec<u64> = self.outages.iter().flat_map(Outage::freezes_ms).collect();
        freezes.sort_unstable();
        if let Some(worst) = freezes.last() {
            let (count, median) = (freezes.len(), freezes[freezes.len() / 2]);
            writeln!(
                f,
                "  freezes     {count}: median {median} ms, worst {worst} ms"
            )?;
        }
        writeln!(f, "  waits, µs {}", Percentiles::HEADING)?;
        writeln!(f, "    reads   {reads}\n    writes  {writes}")
    }
}
