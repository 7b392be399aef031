//! Stopping the writes at the servers of the source.
//!
//! A pause holds a master's writers, and ends by itself if we die. The *fence* then makes them fail for good, by
//! demanding more replicas than anyone has. Reads, expiry and replication go on. At a replica it has no effect until
//! that becomes a master.
//!
//! A server cannot check who may change its fence. So that is done only over a *line*, which is a connection that is
//! on record in the cluster, and the next owner of the copy closes it (rule: fences-are-on-record).

use super::Follower;
use super::nodes::{Nodes, migrates_atomically};
use super::replica::{History, Link, NoReplication, Passing, field};
use crate::copying::{Store, record};
use anyhow::{Context, ensure};
use futures_util::future::{join_all, try_join_all};
use scatterback_switchover::proof::Look;
use scatterback_switchover::{Claim, Edit, Line};
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

const SETTING: &str = "min-replicas-to-write";
const LAG: &str = "min-replicas-max-lag";
/// It is added to the setting, which so keeps its own value.
const FENCE: i64 = 1_000_000;
const PAUSE_MS: &str = "5000";

/// The lines of one process.
#[derive(Default)]
pub struct Fences {
    open: Vec<Open>,
    /// Those on record for our slots, when we last looked.
    recorded: Vec<Line>,
    /// Those that are closed, and whose server has been seen without a fence since.
    cleared: Vec<Line>,
    /// Why a server is still on record, as far as that has been said.
    troubles: BTreeMap<SocketAddr, String>,
}

struct Open {
    link: Link,
    line: Line,
}

impl Open {
    async fn dial(follower: &Follower, server: SocketAddr) -> anyhow::Result<Open> {
        let mut link = follower.dial(server).await?;
        // Unlike `CLIENT ID`, this needs no right.
        let hello = link.call(&["HELLO"]).await?;
        let client = hello.iter().skip_while(|it| *it != "id").nth(1);
        let info = link.text(&["INFO", "server"]).await?;
        let names = field(&info, "run_id").zip(client.and_then(|it| it.parse().ok()));
        let (run, client) = names.with_context(|| format!("{server} does not name its clients"))?;
        let line = Line {
            server,
            run: run.into(),
            client,
        };
        Ok(Open { link, line })
    }

    async fn set(&mut self, is_up: bool) -> anyhow::Result<()> {
        let old = setting(&mut self.link, SETTING).await?;
        let new = old % FENCE + i64::from(is_up) * FENCE;
        if new != old {
            self.link
                .call(&["CONFIG", "SET", SETTING, &new.to_string()])
                .await?;
        }
        Ok(())
    }

    /// Without the right to do this, the pause ends by itself.
    async fn unpause(&mut self) {
        drop(self.link.call(&["CLIENT", "UNPAUSE"]).await);
    }

    /// Lifts the fence even if it cannot close all these lines, and then returns why not.
    async fn lift(
        &mut self,
        lines: &[Line],
        may_be_paused: bool,
    ) -> anyhow::Result<anyhow::Result<()>> {
        let (own, mut closed) = (self.line.clone(), Ok(()));
        for it in lines
            .iter()
            .filter(|it| it.server == own.server && it.run == own.run && **it != own)
        {
            let kill = ["CLIENT", "KILL", "ID", &it.client.to_string()];
            closed = closed.and(self.link.call(&kill).await.map(drop));
        }
        self.set(false).await?;
        if may_be_paused {
            self.unpause().await;
        }
        Ok(closed)
    }
}

impl Fences {
    /// Opens a line to each of these servers.
    pub async fn dial(
        &mut self,
        follower: &Follower,
        (target, claim): (&Store, Claim),
        servers: impl Iterator<Item = SocketAddr>,
    ) -> anyhow::Result<()> {
        self.open.clear();
        let open = try_join_all(servers.map(|it| Open::dial(follower, it))).await?;
        self.record((target, claim), open).await
    }

    async fn record(
        &mut self,
        (target, claim): (&Store, Claim),
        open: Vec<Open>,
    ) -> anyhow::Result<()> {
        let lines = Vec::from_iter(open.iter().map(|it| it.line.clone()));
        let record = record::edit(target, claim, Edit::AddLines(&lines)).await?;
        self.recorded = record.lines_of(claim.slots).cloned().collect();
        self.open.extend(open);
        Ok(())
    }

    pub async fn pause(&mut self, masters: &[SocketAddr]) -> anyhow::Result<()> {
        let paused = self
            .open
            .iter_mut()
            .filter(|it| masters.contains(&it.line.server));
        let pause = ["CLIENT", "PAUSE", PAUSE_MS, "WRITE"];
        try_join_all(paused.map(|it| it.link.call(&pause)))
            .await
            .map(drop)
    }

    pub async fn raise(&mut self) -> anyhow::Result<()> {
        try_join_all(self.open.iter_mut().map(|it| it.set(true)))
            .await
            .map(drop)
    }

    pub async fn unpause(&mut self) {
        join_all(self.open.iter_mut().map(Open::unpause)).await;
    }

    /// Lifts what our own lines may have raised. A line that fails is given up, and stays on record.
    pub async fn reopen(&mut self) {
        let lift = async |mut it: Open| it.lift(&[], true).await.is_ok().then_some(it);
        let lifted = join_all(std::mem::take(&mut self.open).into_iter().map(lift)).await;
        self.open = lifted.into_iter().flatten().collect();
    }

    /// Opens a line to each server on record that answers.
    pub async fn redial(
        &mut self,
        follower: &Follower,
        owner: (&Store, Claim),
    ) -> anyhow::Result<()> {
        self.record(owner, Vec::new()).await?;
        let mut servers = BTreeSet::from_iter(self.recorded.iter().map(|it| it.server));
        self.open.retain(|it| self.recorded.contains(&it.line));
        servers.retain(|server| self.open.iter().all(|it| it.line.server != *server));
        let dialed = join_all(servers.iter().map(|&it| Open::dial(follower, it))).await;
        let mut open = Vec::new();
        for (server, dialed) in servers.into_iter().zip(dialed) {
            match dialed {
                Ok(it) => open.push(it),
                Err(error) => self.complain(server, &error),
            }
        }
        self.record(owner, open).await
    }

    pub async fn lift(&mut self) {
        // After the first try, a pause is someone else's.
        let lift = async |it: &mut Open| {
            let is_first = !self.troubles.contains_key(&it.line.server);
            it.lift(&self.recorded, is_first).await
        };
        let lifted = join_all(self.open.iter_mut().map(lift)).await;
        for (Open { line, .. }, lifted) in std::mem::take(&mut self.open).into_iter().zip(lifted) {
            let server = line.server;
            match lifted {
                Ok(Ok(())) => {
                    let lines = self.recorded.iter().filter(|it| it.server == server);
                    self.cleared.extend(lines.cloned());
                    self.troubles.remove(&server);
                }
                Ok(Err(error)) => {
                    self.cleared.push(line);
                    self.complain(
                        server,
                        &error
                            .context("an earlier connection could fence it, so allow +client|kill"),
                    );
                }
                Err(error) => self.complain(server, &error),
            }
        }
    }

    pub async fn strike(&mut self, (target, claim): (&Store, Claim)) -> anyhow::Result<()> {
        let record = record::edit(target, claim, Edit::StrikeLines(&self.cleared)).await?;
        self.recorded = record.lines_of(claim.slots).cloned().collect();
        self.cleared.clear();
        Ok(())
    }

    pub fn are_all_lifted(&self) -> bool {
        self.recorded.is_empty()
    }

    /// Why this server is still on record.
    pub fn trouble_at(&self, server: SocketAddr) -> &str {
        (self.troubles.get(&server))
            .map_or("another `scatterback follow` has yet to lift it", |it| it)
    }

    fn complain(&mut self, server: SocketAddr, error: &anyhow::Error) {
        if self.troubles.insert(server, format!("{error:#}")).is_none() {
            tracing::warn!(
                "{server} may refuse writes until `scatterback follow` has lifted its fence: {error:#}"
            );
        }
    }
}

async fn setting(link: &mut Link, name: &str) -> anyhow::Result<i64> {
    let value = link.text(&["CONFIG", "GET", name]).await?;
    (value.parse().ok()).with_context(|| format!("the source has no {name}"))
}

/// Fails unless this server can be fenced.
pub async fn visit(follower: &Follower, addr: SocketAddr) -> anyhow::Result<(Link, Look, History)> {
    let mut link = follower.dial(addr).await?;
    check_rights(&mut link, addr).await?;
    let (look, history) = look(follower, &mut link).await?;
    Ok((link, look, history))
}

/// Tries all that a switch needs, to no effect.
async fn check_rights(link: &mut Link, server: SocketAddr) -> anyhow::Result<()> {
    ensure!(
        setting(link, LAG).await? > 0,
        "the writes at {server} cannot be stopped while its {LAG} is 0"
    );
    // Both are sent with a wrong value. This is no line, and even a pause of no length ends a migration of Redis.
    for (words, refusal) in [
        (["CONFIG", "SET", SETTING, "none"], "CONFIG SET failed"),
        (["CLIENT", "PAUSE", "none", "WRITE"], "not an integer"),
    ] {
        match link.call(&words).await {
            Err(error) if format!("{error:#}").contains(refusal) => {}
            answer => drop(answer?),
        }
    }
    Ok(())
}

/// The fence is read first, so the rest is from a time at which that was as it says.
pub async fn look(follower: &Follower, link: &mut Link) -> anyhow::Result<(Look, History)> {
    let is_fenced = setting(link, SETTING).await? >= FENCE && setting(link, LAG).await? > 0;
    let (mut slots, mut is_migrating) = (Vec::from_iter(follower.slots.iter()), false);
    if !follower.is_lone() {
        // One that ends between the two questions has changed the slots.
        is_migrating = migrates_atomically(link).await?;
        let own = Nodes::read(link).await?.myself;
        is_migrating |= !own.migrating.is_empty();
        slots = own.slots_within(follower.slots);
    }
    let history =
        History::parse(&link.text(&["INFO", "replication"]).await?).ok_or(NoReplication)?;
    slots.retain(|_| history.is_master);
    let look = Look {
        is_fenced,
        is_master: history.is_master,
        is_failing_over: history.is_failing_over,
        is_migrating,
        slots,
        history: history.id.clone(),
        offset: history.offset,
    };
    Ok((look, history))
}

pub async fn time_ms(link: &mut Link) -> anyhow::Result<u64> {
    let seconds = link
        .call(&["TIME"])
        .await?
        .first()
        .and_then(|it| it.parse::<u64>().ok());
    Ok(seconds.context("the source does not tell its time")? * 1000)
}

/// A server that has been switched from is older than the cluster, so it must not be copied over that.
pub async fn ensure_not_switched_from(
    follower: &Follower,
    target: &Store,
    server: SocketAddr,
) -> anyhow::Result<()> {
    let was_on_record = record::read(target).await?.may_have_fenced(server);
    let value = match setting(&mut follower.dial(server).await?, SETTING).await {
        Err(error)
            if error.is::<Passing>() && !error.root_cause().to_string().starts_with("ERR") =>
        {
            return Err(error);
        }
        // If our user may not read it, it could not have changed it.
        value => value.unwrap_or(0),
    };
    ensure!(
        value < FENCE || was_on_record || record::read(target).await?.may_have_fenced(server),
        "{server} has been switched from, so a cluster may have newer data. To use it again, send it and all its replicas CONFIG SET {SETTING} {}",
        value % FENCE
    );
    Ok(())
}
