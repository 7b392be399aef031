//! What a master's failure costs: time, and writes.

use super::subject::Subject;
use crate::chaos::firewall::Firewall;
use crate::chaos::plan;
use crate::harness::{Crew, Failure, Keys, Pace, Sizes, Waiting, block_on, limit_disks};
use crate::recovery::freeze::{Data, Freeze};
use crate::recovery::players::Players;
use anyhow::{Result, ensure};
use fastrand::Rng;
use rustix::process::Signal;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

const DISK_RATE: u64 = 100_000_000;
const REQUESTS_PER_SECOND: u32 = 15_000;
const WARM_UP: Duration = Duration::from_secs(10);

/// Of writing before a fault, after the master has been replaced, and after it is back.
const MARGIN: Duration = Duration::from_secs(1);
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Fault {
    /// From the other servers, while clients still reach it. Needs nft, and the right to use it
    Cut,
    /// SIGSTOP, and SIGCONT when it has been replaced
    Pause,
    /// SIGKILL
    Kill,
}

/// As `scatterback-bench recovery` does it, less what only our own servers can tell.
pub fn freeze(subject: &Subject, bytes: u64) -> Result<()> {
    let crew = &subject.crew;
    let data = Data::load(crew, &[subject.master()], bytes, Sizes(500, 2000))?;
    if subject.has_disks {
        limit_disks(crew, DISK_RATE)?;
    }
    let players = Players::new(&data, REQUESTS_PER_SECOND, false);
    let strike = || subject.signal_master(Signal::KILL);
    let (times, _) = players.during(crew, || {
        sleep(WARM_UP);
        data.check_owner(crew, &[subject.master()])?;
        let freeze = Freeze::time(crew, &data, strike)?;
        let in_memory = freeze.time_all_in_memory(crew, subject.master())?;
        Ok([freeze.answered.sample, freeze.answered.burst, in_memory])
    })?;
    let [sample, burst, in_memory] = times.map(|time| time.as_secs_f64());
    println!("any key answers (a sample of cold and absent ones), s: {sample:.3}");
    println!("thousands of them have answered, in every slot, s: {burst:.3}");
    println!("all are in memory, s: {in_memory:.3}");
    crew.check(&data.doomed)?;
    crew.check(&data.others)?;
    println!(
        "values found right: {}",
        data.doomed.count() + data.others.count()
    );
    Ok(())
}

/// Each write is to a new key, so that no later one can hide its loss.
pub fn loss(subject: &Subject, fault: Fault, per_second: u16) -> Result<()> {
    let mut survivors = subject.crew.clone();
    survivors.seeds.remove(0);
    let count = u32::from(per_second) * 2 * FAILOVER_TIMEOUT.as_secs() as u32;
    let keys = Keys::new(
        "match",
        count,
        Sizes(100, 100),
        survivors.split_slots(subject.master())?.0,
    );
    let (over, mut sent, mut saved) = (AtomicBool::new(false), 0, 0);
    let write = async {
        let (client, keys) = (&subject.crew.connect().await?, &keys);
        let begin = |_, _: &mut Rng| {
            let id = sent % count;
            sent += 1;
            async move { Ok(keys.write(client, id).await.is_ok()) }
        };
        let pace = Pace {
            per_second: per_second.into(),
            waiting: Waiting::Sleep,
            rng: Rng::new(),
        };
        pace.run(
            |_| !over.load(Relaxed),
            begin,
            |is_ok| saved += u32::from(is_ok),
        )
        .await
    };
    std::thread::scope(|scope| {
        let failure = scope.spawn(|| {
            let result = fail_master(subject, &survivors, fault);
            over.store(true, Relaxed);
            result
        });
        block_on(write).and(failure.join().expect("a thread panicked"))
    })?;
    let lost = AtomicU32::new(0);
    survivors.sweep("checking", sent.min(count), async |client, id| {
        match keys.read(client, id).await {
            Err(Failure::Wrong(_)) => Ok(_ = lost.fetch_add(1, Relaxed)),
            result => Ok(result?),
        }
    })?;
    println!(
        "writes sent: {sent}\nwrites answered OK: {saved}\nwrites lost: {}",
        lost.into_inner()
    );
    Ok(())
}

/// The fault lasts until the master has been replaced, or the run would show nothing.
fn fail_master(subject: &Subject, survivors: &Crew, fault: Fault) -> Result<()> {
    let await_failover = || {
        let began = Instant::now();
        while !survivors.split_slots(subject.master())?.0.is_empty() {
            ensure!(
                began.elapsed() < FAILOVER_TIMEOUT,
                "the master is not replaced"
            );
            sleep(Duration::from_millis(100));
        }
        sleep(MARGIN);
        Ok(())
    };
    sleep(MARGIN);
    match fault {
        Fault::Cut => {
            let (firewall, to) = (Firewall::install()?, (1..subject.processes.len()).collect());
            firewall.enforce(
                &[&plan::Fault::Cut {
                    from: vec![0],
                    to,
                    both_ways: true,
                }],
                &subject.processes,
            )?;
            await_failover()?;
        }
        Fault::Pause => {
            subject.signal_master(Signal::STOP)?;
            await_failover()?;
            subject.signal_master(Signal::CONT)?;
        }
        Fault::Kill => subject
            .signal_master(Signal::KILL)
            .and_then(|()| await_failover())?,
    }
    sleep(MARGIN);
    Ok(())
}
