//! Following one master for a fixed set of slots: finding which of them can go on from their positions, and copying
//! the others.

use super::effects::LibraryChange;
use super::marks::{Marks, Stop};
use super::nodes::Departures;
use super::position::{LEFT_BEHIND, Point, Position, resumable};
use super::replica::{History, Link, Master, Snapshot, TICK, field, passing};
use super::stream::Applier;
use super::survey::{Survey, each_record, survey};
use super::{Follower, fence, libraries};
use crate::copying::{Writer, record};
use anyhow::{Context, ensure};
use scatterback_client::{Command, Error, Reply, Slot};
use scatterback_rdb::file::Record;
use scatterback_switchover::guard::Replacement;
use scatterback_switchover::{Edit, Origin};
use std::cell::Cell;
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

/// A deletion in the stream of a cluster's master waits for the next look at its slots.
const BETWEEN_LOOKS: Duration = Duration::from_millis(25);
/// Refusals of a read that end by themselves, and that the client does not wait out.
const PASSING: [&str; 3] = ["BUSY ", "MASTERDOWN ", "CLUSTERDOWN "];

pub struct Session<'f> {
    pub follower: &'f Follower,
    pub writer: &'f Writer,
    pub master: Arc<Master>,
    pub marks: Marks,
    /// Sorted.
    pub slots: Vec<Slot>,
    /// Set once all its slots are copied: the replication id of the stream.
    pub history: std::cell::OnceCell<String>,
    pub departures: Departures,
    /// The master has other slots now. The session ends when it has applied what it has received.
    pub is_outdated: Cell<bool>,
}

impl Session<'_> {
    /// It ends well when a new session should take its place.
    pub async fn run(&self) -> anyhow::Result<()> {
        let (follower, master) = (self.follower, self.master.clone());
        let (mut link, history) = follower.receiving(master.clone().connect()).await?;
        follower.meet(&history);
        let texts = Vec::from_iter(self.slots.iter().map(|&it| self.writer.position(it)));
        let positions = Vec::from_iter(texts.iter().map(|it| Position::parse(it)));
        let mut points = resumable(&positions, &history);
        // A lone server's commands span slots, so none of those may be ahead of the others by a snapshot.
        if follower.is_lone() && points.contains(&None) {
            points.fill(None);
        }
        let (start, id) = (points.iter().flatten().min().copied(), history.id.clone());
        let sync = async move { Ok((link.sync(start.map(|it| (&*id, it.offset))).await?, link)) };
        let (mut snapshot, link) = follower.receiving(sync).await?;
        let start = start.filter(|_| snapshot.is_none());
        let (id, offset) = match &snapshot {
            Some(snapshot) => {
                points.fill(None);
                (snapshot.id.clone(), snapshot.offset)
            }
            None => (
                history.id.clone(),
                start.context("it has sent no snapshot")?.offset,
            ),
        };
        master.received.store(offset, SeqCst);
        let (mut receiver, receive) = (JoinSet::new(), link.receive(id.clone()));
        let receive = async move {
            let end = receive.await;
            master.has_ended.store(true, SeqCst);
            end
        };
        receiver.spawn_on(receive, &follower.receivers);

        let mut missing = self.missing(&points).await?;
        if snapshot.is_none() && !missing.is_empty() {
            snapshot = Some(follower.snapshot_of(&self.master).await?);
            missing = self.missing(&points).await?;
        }
        let origin = Origin {
            address: follower.origin,
            history: id,
        };
        let copied = match snapshot {
            Some(it) if it.id != origin.history => {
                return Err(passing("its history has just changed"));
            }
            // A master gives a snapshot that it is already saving to all who ask meanwhile.
            Some(it) if it.offset < offset => {
                return Err(passing("its snapshot is older than the copy"));
            }
            Some(it) => Some(self.copy(it, &missing, &origin, &history).await?),
            None => None,
        };
        let (mut followed, mut leaving) = (Vec::new(), Vec::new());
        for (&slot, point) in self.slots.iter().zip(&mut points) {
            *point = point.or(copied.filter(|_| missing.binary_search(&slot).is_ok()));
            match point {
                Some(_) => followed.push(slot),
                None => leaving.push(slot),
            }
        }
        self.leave_behind(&leaving).await?;
        self.writer.edit(Edit::Origin(&origin, &followed)).await?;
        follower.doubts.inherit(self.writer, &followed).await?;
        let start = start.or(copied).expect("it has resumed or copied");
        let applier = Applier::begin(self, &origin.history, start, points).await?;
        tokio::select! {
            end = applier.run() => end?,
            never = self.watch() => match never {},
        }
        match self.master.has_ended.load(SeqCst) {
            true => receiver.join_next().await.expect("it was started")?,
            false => Ok(()),
        }
    }

    pub fn must_end(&self) -> bool {
        self.master.has_ended.load(SeqCst)
            || self.is_outdated.get()
            || self.departures.has_one_back()
    }

    /// These slots take no more changes, and stay as they are until they are copied anew.
    pub async fn leave_behind(&self, slots: &[Slot]) -> anyhow::Result<()> {
        self.departures.leave_behind(slots);
        for &slot in slots {
            if !self.writer.position(slot).is_empty() {
                self.writer.write_to(slot, Vec::new(), LEFT_BEHIND).await?;
            }
        }
        Ok(())
    }

    /// Returns once the writer has all of this history up to the offset, for all slots. False if it never will.
    pub async fn reaches(&self, history: &str, offset: u64) -> bool {
        self.history.get().is_some_and(|it| it == history)
            && self.marks.at(offset, || ()).await.is_ok()
            && self.departures.has_all()
    }

    /// Runs one transaction at the master of this key, and returns its offset too, which the stream does not pass
    /// while the stop exists. None if the master has changed, or cannot answer now.
    pub async fn read(
        &self,
        key: &[u8],
        mut commands: Vec<Command>,
    ) -> anyhow::Result<Option<(Vec<Reply>, u64, Stop<'_>)>> {
        commands.push(Command::keyless("INFO").arg("replication"));
        let commands = Vec::from_iter(commands.into_iter().map(|it| it.routed_by(key)));
        let stop = self.marks.stop_at(self.master.received.load(SeqCst));
        let asked = self.follower.source.client.transaction(&commands);
        let mut replies = match timeout(100 * TICK, asked).await {
            Ok(Ok(replies)) => replies,
            Ok(Err(Error::Server(why))) if !PASSING.iter().any(|it| why.starts_with(it)) => {
                return Err(Error::Server(why).into());
            }
            _ => return Ok(None),
        };
        let info = replies.pop().and_then(Reply::into_bytes);
        let history = History::parse(&String::from_utf8_lossy(&info.unwrap_or_default()));
        let history = history.filter(|it| self.history.get() == Some(&it.id));
        Ok(history.map(|it| (replies, it.offset, stop)))
    }

    /// The slots without a point, but for those of which a snapshot from before this call may have only a part.
    async fn missing(&self, points: &[Option<Point>]) -> anyhow::Result<Vec<Slot>> {
        if !self.follower.is_lone() {
            self.look(&mut self.master.clone().dial().await?).await?;
        }
        let missing = self.slots.iter().zip(points).filter(|it| it.1.is_none());
        let missing = missing.map(|it| *it.0);
        Ok(missing
            .filter(|&it| !self.departures.is_leaving(it))
            .collect())
    }

    async fn look(&self, link: &mut Link) -> anyhow::Result<()> {
        let received = self.master.received.load(SeqCst);
        self.departures.look(link, &self.slots, received).await
    }

    /// Asks the master for what its stream does not say.
    async fn watch(&self) -> Infallible {
        let (mut kept, mut before, mut asked_at) = (None, 0, 0);
        loop {
            sleep(BETWEEN_LOOKS).await;
            let received = self.master.received.load(SeqCst);
            // A shutdown pauses the writes, and then asks for confirmations.
            let may_shut_down =
                std::mem::replace(&mut before, received) == received && received != asked_at;
            let is_known = self.departures.knows_up_to(received) && self.departures.has_all();
            let must_look = !self.follower.is_lone() && !is_known;
            if !may_shut_down && !must_look {
                continue;
            }
            let ask = async {
                let mut link = match kept.take() {
                    Some(link) => link,
                    None => self.master.clone().dial().await?,
                };
                if must_look {
                    self.look(&mut link).await?;
                }
                if may_shut_down {
                    let info = link.text(&["INFO", "server"]).await?;
                    let is_so = field(&info, "shutdown_in_milliseconds").is_some();
                    self.master.is_shutting_down.store(is_so, SeqCst);
                    asked_at = if is_so { 0 } else { received };
                }
                anyhow::Ok(link)
            };
            match ask.await {
                Ok(link) => kept = Some(link),
                Err(_) => sleep(TICK).await,
            }
        }
    }

    /// Returns the point at which these slots then stand.
    async fn copy(
        &self,
        snapshot: Snapshot,
        slots: &[Slot],
        origin: &Origin,
        history: &History,
    ) -> anyhow::Result<Point> {
        let (follower, master) = (self.follower, &*self.master);
        let survey = survey(follower, master, &snapshot, slots).await?;
        ensure!(
            survey.misfits == 0,
            "the cluster cannot hold {} of its records. Delete or change them there, and run the same command",
            survey.misfits
        );
        let has_followed = follower.has_followed.get();
        if !has_followed {
            fence::ensure_not_switched_from(follower, self.writer.store(), master.addr).await?;
        }
        // `--replace` does not speak for a loss that happens later.
        if !follower.replaces || has_followed {
            self.guard(slots, &survey, origin, history).await?;
        }
        follower.meter.say(format!(
            "Copying {} keys in {} slots from {}.",
            survey.keys,
            slots.len(),
            master.addr
        ));
        follower.writes.update(|it| it + 1);
        let change = match follower.is_lone() {
            true => LibraryChange::LoadOnly(survey.libraries),
            false => {
                // The other masters may have other libraries. If one does not answer, a comparison makes up for this.
                drop(timeout(20 * TICK, libraries::delete_strays(follower, self.writer)).await);
                LibraryChange::Load(survey.libraries)
            }
        };
        libraries::apply(follower, self.writer, change).await?;
        self.writer.edit(Edit::Origin(origin, slots)).await?;
        self.writer.clear(slots, "").await?;
        follower.doubts.forget(slots);
        let put = async |record: Record<'_>| match record {
            Record::Key(record) => self.writer.put(record).await,
            _ => Ok(()),
        };
        each_record(master, &snapshot, slots, "loading", put).await?;
        Ok(Point {
            offset: snapshot.offset,
            parts: 0,
            database: survey.database,
        })
    }

    /// Fails if these slots may have the only copy of keys that the snapshot lacks.
    async fn guard(
        &self,
        slots: &[Slot],
        survey: &Survey,
        new: &Origin,
        history: &History,
    ) -> anyhow::Result<()> {
        let record = record::read(self.writer.store()).await?;
        let is_foreign = |&slot: &Slot| {
            record
                .origin_of(slot)
                .is_none_or(|it| it.history != new.history)
        };
        let foreign = Vec::from_iter(slots.iter().copied().filter(is_foreign));
        let is_all =
            |it: &Slot| foreign.binary_search(it).is_ok() || self.departures.is_leaving(*it);
        let earlier = BTreeSet::from_iter(foreign.iter().filter_map(|&it| record.origin_of(it)));
        let mut siblings = earlier
            .iter()
            .flat_map(|&it| &record.origins[it])
            .flat_map(|it| it.iter());
        let is_elsewhere =
            |it| self.follower.slots.contains(it) && self.slots.binary_search(&it).is_err();
        let is_all = self.slots.iter().all(is_all) && !siblings.any(is_elsewhere);
        let is_stranger = |it: &Origin| {
            it.address != new.address
                && history
                    .parent
                    .as_ref()
                    .is_none_or(|parent| parent.0 != it.history)
        };
        let replacement = Replacement {
            kept: self.writer.own_keys(&foreign).await?.max(0) as u64,
            offered: foreign
                .iter()
                .filter_map(|it| survey.slot_keys.get(it))
                .sum(),
            is_all,
            is_stranger: is_all && !earlier.is_empty() && earlier.into_iter().all(is_stranger),
        };
        Ok(replacement.judge()?)
    }
}
