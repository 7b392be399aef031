//! The servers that could take a master's place or slots at any moment, which a switch must fence too
//! (rule: a-switch-is-proven).

use super::nodes::Nodes;
use super::replica::{Absent, History, Link};
use super::{Follower, fence};
use anyhow::{Context, anyhow, bail, ensure};
use futures_util::future::try_join_all;
use scatterback_client::Host;
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use tokio::task::spawn_blocking;

/// Servers by the addresses that they have announced, and whether the one that names each is connected to it now.
pub type Named = BTreeMap<Host, bool>;

#[derive(Default)]
pub struct Heirs {
    pub addrs: BTreeSet<SocketAddr>,
    /// All that have been asked, or found to be gone.
    seen: Named,
}

/// The heirs that one server names. `is_whole` says that the switch is for all slots of the source.
pub async fn named_by(
    follower: &Follower,
    (link, history): (&mut Link, &History),
    is_whole: bool,
) -> anyhow::Result<Named> {
    Ok(match follower.is_lone() {
        true => history.replicas.iter().map(|&it| (it, true)).collect(),
        false => {
            let nodes = Nodes::read(link).await?;
            let heirs = nodes.heirs(is_whole);
            heirs.map(|it| (it.0.into(), it.1)).collect()
        }
    })
}

impl Heirs {
    /// Begins with what each master has said, and follows chains of replicas. It fails if one cannot be fenced.
    pub async fn find(
        follower: &Follower,
        masters: &[SocketAddr],
        said: Vec<(History, Named)>,
    ) -> anyhow::Result<Heirs> {
        let (mut heirs, mut histories) = (Heirs::default(), BTreeSet::new());
        let mut next = Named::new();
        for (history, named) in said {
            histories.insert(history.id);
            for (host, is_connected) in named {
                *next.entry(host).or_default() |= is_connected;
            }
        }
        loop {
            // Those that nobody names any more come last.
            if next.is_empty() && follower.is_lone() {
                let known = follower.replicas.borrow();
                let former = known.iter().filter(|it| !heirs.seen.contains_key(it));
                next.extend(former.map(|&it| (it, false)));
            }
            if next.is_empty() {
                return Ok(heirs);
            }
            let visit = async |(&host, &is_connected)| {
                visit(follower, masters, &histories, (host, is_connected)).await
            };
            let found = try_join_all(next.iter().map(visit)).await?;
            heirs.seen.append(&mut next);
            for (addr, history) in found.into_iter().flatten() {
                heirs.addrs.insert(addr);
                if follower.is_lone() {
                    follower.meet(&history);
                    let new = history.replicas.iter().filter(|it| !heirs.has(it));
                    next.extend(new.map(|&it| (it, true)));
                    histories.insert(history.id);
                }
            }
        }
    }

    /// For what a server names at the proof.
    pub fn ensure_all(&self, named: &Named, servers: &[SocketAddr]) -> anyhow::Result<()> {
        let is_fenced = |host: &Host| servers.iter().any(|&it| *host == it.into());
        match (named.iter()).find(|it| *it.1 && !self.has(it.0) && !is_fenced(it.0)) {
            Some((host, _)) => bail!("{host} has joined the source meanwhile"),
            None => Ok(()),
        }
    }

    /// It was found while it was connected.
    fn has(&self, host: &Host) -> bool {
        self.seen.get(host) == Some(&true)
    }
}

/// Returns the heirs at this host's addresses. `histories` are those of the source's servers so far.
async fn visit(
    follower: &Follower,
    masters: &[SocketAddr],
    histories: &BTreeSet<String>,
    (host, is_connected): (Host, bool),
) -> anyhow::Result<Vec<(SocketAddr, History)>> {
    let unfenced = || {
        let remedy = match (follower.is_lone(), is_connected) {
            (_, true) => "Mend that, or shut it down",
            (true, false) => "If it is no longer part of the source, restart `scatterback follow`",
            (false, false) => "If it is gone, have the source's masters forget it",
        };
        format!("{host} cannot be fenced, and would take writes if it became a master. {remedy}")
    };
    let addrs = spawn_blocking(move || scatterback_names::first_addresses(&[host])).await?;
    ensure!(!addrs.is_empty(), "{}: it has no address", unfenced());
    let mut found = Vec::new();
    for addr in addrs.into_iter().filter(|it| !masters.contains(it)) {
        let (look, history) = match fence::visit(follower, addr).await {
            Ok((_, look, history)) => (look, history),
            // No fence outlasts a restart.
            Err(error) if error.is::<Absent>() && !is_connected => {
                tracing::warn!("{host} is down, and must not be started again after the switch");
                continue;
            }
            Err(error) => return Err(error).with_context(unfenced),
        };
        let parent = history.parent.as_ref().map(|it| &it.0);
        let is_kin = !follower.is_lone()
            || histories.contains(&history.id)
            || parent.is_some_and(|it| histories.contains(it));
        // One that awaits its first snapshot has a history of its own.
        if is_kin || history.awaits_master && is_connected {
            look.is_fit(false).map_err(|why| anyhow!("{addr} {why}"))?;
            found.push((addr, history));
        } else if history.awaits_master {
            bail!("{}: it does not show whose replica it is", unfenced());
        }
    }
    ensure!(
        !found.is_empty() || !is_connected || !follower.is_lone(),
        "{}: another server answers at the address that it announces",
        unfenced()
    );
    Ok(found)
}
