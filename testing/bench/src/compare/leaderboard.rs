//! One large sorted set: its memory, and its speed as `redis-benchmark` finds it.

use super::speed::benchmark;
use super::subject::Subject;
use crate::harness::{Keys, block_on, info};
use anyhow::{Context, Result, ensure};
use scatterback_client::Command;
use std::path::Path;

const MEMBERS_PER_LOAD: u32 = 100;

pub fn run(subject: &Subject, count: u32, redis_benchmark: &Path) -> Result<()> {
    let (crew, master) = (&subject.crew, subject.master());
    let slots = crew.split_slots(master)?.0;
    let key = format!(
        "{{{}}}board",
        Keys::tag(*slots.first().context("the master has no slot")?)
    );
    let member = |id: u32| format!("p:{id:012}");
    // Garbage is left out, since the cleaner frees it only when memory is wanted.
    let live_bytes = || {
        let info = block_on(async { info(&crew.connect().await?, master).await })?;
        let field = if subject.has_disks {
            "used_memory_dataset"
        } else {
            "used_memory"
        };
        let bytes = |name| info.get(name).and_then(|it| it.parse::<f64>().ok());
        let replication = bytes("mem_total_replication_buffers").unwrap_or(0.0);
        anyhow::Ok(bytes(field).context("INFO lacks the memory")? - replication)
    };
    let empty = live_bytes()?;
    let report_memory = |when| {
        println!(
            "bytes a member, {when}: {:.1}",
            (live_bytes()? - empty) / f64::from(count)
        );
        anyhow::Ok(())
    };
    crew.sweep(
        "loading",
        count.div_ceil(MEMBERS_PER_LOAD),
        async |client, batch| {
            let ids = batch * MEMBERS_PER_LOAD..count.min((batch + 1) * MEMBERS_PER_LOAD);
            let score = |id: u32| i64::from(fastrand::Rng::with_seed(id.into()).u32(..count));
            let add = ids.fold(Command::write("ZADD", &key), |add, id| {
                add.number(score(id)).arg(member(id))
            });
            Ok(client.call(add).await.map(drop)?)
        },
    )?;
    report_memory("loaded")?;
    // The slower commands are sent less often, so that each takes some seconds.
    for (title, requests, command) in [
        ("ZSCORE", 3 * count, format!("ZSCORE {key} p:__rand_int__")),
        ("ZREVRANK", count, format!("ZREVRANK {key} p:__rand_int__")),
        (
            "top ten",
            2 * count,
            format!("ZREVRANGE {key} 0 9 WITHSCORES"),
        ),
        (
            "ZADD",
            count / 2,
            format!("ZADD {key} __rand_int__ p:__rand_int__"),
        ),
    ] {
        let arguments = format!("-r {count} -c 50 --threads 4 -P 16 -n {requests} {command}");
        let rate = benchmark(redis_benchmark, master, &arguments, "rps")?;
        println!("pipelined {title}, thousands a second: {:.0}", rate / 1e3);
    }
    report_memory("after new scores")?;
    let all = Command::read("ZCOUNT", &key).arg("0").arg("+inf");
    let last = block_on(async { Ok(crew.connect().await?.call(all).await?) })?;
    ensure!(
        last.as_integer() == Some(count.into()),
        "the board has {last:?} members"
    );
    Ok(())
}
