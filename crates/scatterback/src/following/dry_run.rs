//! `follow --dry-run`, which says what would stand in the way and changes nothing.

use super::Follower;
use super::replica::Master;
use super::survey::survey;
use crate::copying::{Store, Writer, items};
use crate::snapshots::limits::{Limits, check_room};
use anyhow::{Context, ensure};
use scatterback_client::{Command, Reply};
use std::collections::{BTreeMap, BTreeSet};

pub async fn run(
    follower: &Follower,
    target: Option<&Store>,
    limits: &[Limits],
) -> anyhow::Result<()> {
    let (mut keys, mut misfits) = (0, 0);
    let (mut slot_bytes, mut used) = (BTreeMap::new(), BTreeSet::new());
    for (addr, slots) in follower.shares() {
        follower.meter.say(format!("Reading a snapshot of {addr}."));
        let master = Master::new(addr, follower.options.clone());
        let read = async {
            let (mut link, _) = master.clone().connect().await?;
            let statistics = link.ask(&["INFO", "commandstats"]).await?;
            let name = |line: &str| {
                Some(
                    line.strip_prefix("cmdstat_")?
                        .split([':', '|'])
                        .next()?
                        .to_uppercase(),
                )
            };
            used.extend(statistics.lines().filter_map(name));
            survey(
                follower,
                &master,
                &follower.snapshot_of(&master).await?,
                &slots,
            )
            .await
        };
        let survey = read
            .await
            .with_context(|| format!("cannot follow {addr}"))?;
        (keys, misfits) = (keys + survey.keys, misfits + survey.misfits);
        slot_bytes.extend(survey.slot_bytes);
    }
    used.retain(|it| scatterback_spec::Command::named(it.as_bytes()).is_none());
    for name in used {
        if may_touch_keys(&follower.source, &name).await {
            println!("The source's clients have used {name}, which Scatterback lacks.");
        }
    }
    ensure!(
        misfits == 0,
        "the cluster cannot hold {misfits} of the records"
    );
    if let Some(target) = target {
        if limits.len() == target.client.nodes().len() {
            check_room(limits, &slot_bytes)?;
        }
        let unused = Writer::unused_slots(target, follower.slots).await;
        unused.with_context(|| format!("cannot keep a copy in {}", target.host))?;
    }
    println!("The source can be followed, and has {keys} keys to copy.");
    Ok(())
}

/// Those of replication and persistence are left out.
async fn may_touch_keys(source: &Store, name: &str) -> bool {
    let Ok(reply) = source
        .call(Command::keyless("COMMAND").arg("INFO").arg(name))
        .await
    else {
        return true;
    };
    let flags = items(reply).into_iter().flat_map(items).nth(2);
    let mut flags = flags.into_iter().flat_map(items);
    flags.any(|it| matches!(it, Reply::Status(flag) if flag == "write" || flag == "readonly"))
}
