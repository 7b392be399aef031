//! The last steps of a switch, for which the source's writes stop (rule: a-switch-is-proven).

use super::doubts;
use super::fence::{self, Fences};
use super::heirs::{self, Heirs};
use super::masters::Masters;
use super::replica::{Link, TICK};
use crate::copying::deadlines::{Held, Retiming};
use crate::copying::{Store, record};
use anyhow::{Context, anyhow, bail, ensure};
use futures_util::future::try_join_all;
use scatterback_switchover::proof::Copied;
use scatterback_switchover::{Edit, Stage, Step};
use std::net::SocketAddr;
use std::time::Duration;
use tokio::time::{sleep, timeout};

const CLOCKS_APART_MAX_MS: u64 = 2000;
/// Some masters may be refusing writes while we wait for another, which may be dead.
const PATIENCE: Duration = Duration::from_secs(15);

/// The servers that a switch stops.
pub struct Servers {
    masters: Vec<SocketAddr>,
    heirs: Heirs,
    is_whole: bool,
    /// Those that a switch of other slots has fenced for good.
    fenced: Vec<SocketAddr>,
}

pub struct Stopping<'s, 'f> {
    masters: &'s Masters<'f>,
    fences: &'s mut Fences,
    servers: Servers,
    /// The deadlines that the rounds have left, and the horizon.
    held: Held,
    until_ms: u64,
    /// For the proof, one for each master and then each heir.
    links: Vec<Link>,
    /// The follower's count, once the masters were paused.
    writes: u64,
}

impl Servers {
    /// Fails if a switch could not work. `is_whole` says that it is for all slots of the source.
    pub async fn find(
        masters: &Masters<'_>,
        fences: &Fences,
        is_whole: bool,
    ) -> anyhow::Result<Servers> {
        let (follower, target) = (masters.follower, masters.writer.store());
        let addrs = Vec::from_iter(follower.shares().into_keys());
        let visit = async |&addr| {
            let (mut link, look, history) = fence::visit(follower, addr).await?;
            look.is_fit(true).map_err(|why| anyhow!("{addr} {why}"))?;
            compare_clocks(&mut link, addr, target).await?;
            follower.meet(&history);
            let named = heirs::named_by(follower, (&mut link, &history), is_whole).await?;
            anyhow::Ok((history, named))
        };
        let said = try_join_all(addrs.iter().map(visit)).await?;
        let mut servers = Servers {
            heirs: Heirs::find(follower, &addrs, said).await?,
            masters: addrs,
            is_whole,
            fenced: Vec::new(),
        };
        servers.await_open(target, fences).await?;
        let look = async |addr| {
            let look = fence::look(follower, &mut follower.dial(addr).await?)
                .await?
                .0;
            anyhow::Ok(look.is_fenced.then_some(addr))
        };
        servers.fenced = try_join_all(servers.all().map(look))
            .await?
            .into_iter()
            .flatten()
            .collect();
        Ok(servers)
    }

    fn all(&self) -> impl Iterator<Item = SocketAddr> {
        self.masters.iter().chain(&self.heirs.addrs).copied()
    }

    /// No line of an earlier switch may be left, since that could lift the fence of this one.
    async fn await_open(&self, target: &Store, fences: &Fences) -> anyhow::Result<()> {
        for patience in (0..30).rev() {
            let record = record::read(target).await?;
            match self.all().find(|&it| record.may_have_fenced(it)) {
                Some(it) if patience == 0 => bail!(
                    "{it} may have the fence of an earlier switch: {}",
                    fences.trouble_at(it)
                ),
                Some(_) => sleep(TICK).await,
                None => break,
            }
        }
        Ok(())
    }
}

async fn compare_clocks(link: &mut Link, addr: SocketAddr, target: &Store) -> anyhow::Result<()> {
    let (before, theirs) = (target.time_ms().await?, fence::time_ms(link).await?);
    let apart =
        (before.saturating_sub(theirs + 1000)).max(theirs.saturating_sub(target.time_ms().await?));
    ensure!(
        apart < CLOCKS_APART_MAX_MS,
        "the clock of {addr} is {} s from the cluster's, and every lifetime would change by that much",
        apart / 1000
    );
    Ok(())
}

impl<'s, 'f> Stopping<'s, 'f> {
    pub fn new(
        masters: &'s Masters<'f>,
        fences: &'s mut Fences,
        servers: Servers,
        (held, until_ms): (Held, u64),
    ) -> Self {
        Stopping {
            masters,
            fences,
            servers,
            held,
            until_ms,
            links: Vec::new(),
            writes: 0,
        }
    }

    pub fn until_ms(&self) -> u64 {
        self.until_ms
    }

    pub async fn perform(&mut self, step: Step) -> anyhow::Result<()> {
        match step {
            Step::Dial => self.dial().await,
            Step::Pause => self.pause().await,
            Step::Fence => self.fences.raise().await,
            Step::Prove => patiently(self.prove()).await,
            _ => unreachable!("{step:?} is no step of a stop"),
        }
    }

    async fn dial(&mut self) -> anyhow::Result<()> {
        let (
            Masters {
                follower, writer, ..
            },
            servers,
        ) = (self.masters, &self.servers);
        self.links = try_join_all(servers.all().map(|it| follower.dial(it))).await?;
        // A pause would end a migration of Redis that has begun since the comparison.
        let check = async |(addr, link): (&SocketAddr, &mut Link)| {
            let look = fence::look(follower, link).await?.0;
            look.is_fit(true).map_err(|why| anyhow!("{addr} {why}"))
        };
        try_join_all(servers.masters.iter().zip(&mut self.links).map(check)).await?;
        let open = servers.all().filter(|it| !servers.fenced.contains(it));
        self.fences
            .dial(follower, (writer.store(), writer.claim()), open)
            .await
    }

    async fn pause(&mut self) -> anyhow::Result<()> {
        let Masters {
            follower, writer, ..
        } = *self.masters;
        self.fences.pause(&self.servers.masters).await?;
        patiently(self.masters.drain()).await?;
        self.writes = follower.writes.get();
        patiently(doubts::settle(self.masters)).await?;
        let mut held = std::mem::take(&mut self.held);
        held.add(writer.take_held(self.until_ms));
        writer.flush().await?;
        ensure!(
            writer.store().time_ms().await? < self.until_ms,
            "it has taken so long that keys of the copy may have expired early"
        );
        if !held.is_empty() {
            self.until_ms = 0;
            writer.edit(Edit::Stage(Some(Stage::Released(0)))).await?;
            held.retime(writer, &Retiming::ReleaseExcept(0..0)).await?;
        }
        Ok(())
    }

    async fn prove(&mut self) -> anyhow::Result<()> {
        let Masters {
            follower, writer, ..
        } = *self.masters;
        let changed = "the source's masters have changed meanwhile";
        let sessions = self.masters.settled().context(changed)?;
        ensure!(
            sessions
                .iter()
                .all(|it| self.servers.masters.contains(&it.master.addr)),
            changed
        );
        let (servers, all) = (&self.servers, Vec::from_iter(self.servers.all()));
        let prove = async |(addr, link): (SocketAddr, &mut Link)| {
            let ((look, history), mut copied) = (fence::look(follower, link).await?, None);
            if let Some(session) = sessions.iter().find(|it| it.master.addr == addr) {
                let has_all = session.reaches(&look.history, look.offset).await;
                copied = Some(Copied {
                    slots: &session.slots,
                    history: session.history.get().context(changed)?,
                    offset: if has_all { look.offset } else { 0 },
                });
            }
            look.proves(copied).map_err(|why| anyhow!("{addr} {why}"))?;
            match copied.is_some() || follower.is_lone() {
                true => heirs::named_by(follower, (link, &history), servers.is_whole).await,
                false => Ok(Default::default()),
            }
        };
        for named in try_join_all(servers.all().zip(&mut self.links).map(prove)).await? {
            servers.heirs.ensure_all(&named, &all)?;
        }
        writer.flush().await?;
        ensure!(
            follower.writes.get() == self.writes
                && follower.doubts.is_empty()
                && writer.take_held(self.until_ms).is_empty(),
            "the source's pause has ended too early"
        );
        ensure!(sessions.iter().all(|it| it.departures.has_all()), changed);
        Ok(())
    }
}

async fn patiently(wait: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    (timeout(PATIENCE, wait).await).context("the copy cannot catch up with the source")?
}
