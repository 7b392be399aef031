//! Following one master for a fixed set of slots: finding which of them can go on from their positions, and copying
//! the others.

use super::Follower;
use super::marks::Marks;
use super::position::{Point, Position, resumable};
use super::replica::{History, Master, Snapshot, passing};
use super::stream::Applier;
use super::survey::{each_record, survey};
use crate::copying::Writer;
use crate::copying::libraries::{self, LibraryChange};
use anyhow::{Context, ensure};
use scatterback_client::Slot;
use scatterback_rdb::file::Record;
use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use tokio::task::JoinSet;

pub struct Session<'f> {
    pub follower: &'f Follower,
    pub writer: &'f Writer,
    pub master: Arc<Master>,
    pub marks: Marks,
    /// Sorted.
    pub slots: Vec<Slot>,
    /// Set once all its slots are copied: the replication id of the stream.
    pub history: std::cell::OnceCell<String>,
    /// The master has other slots now. The session ends when it has applied what it has received.
    pub is_outdated: Cell<bool>,
}

impl Session<'_> {
    /// It ends well when a new session should take its place.
    pub async fn run(&self) -> anyhow::Result<()> {
        let (follower, master) = (self.follower, self.master.clone());
        let (mut link, history) = follower.receiving(master.clone().connect()).await?;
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
        if snapshot.is_some() {
            points.fill(None);
        }
        let (id, offset) = match &snapshot {
            Some(snapshot) => (snapshot.id.clone(), snapshot.offset),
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

        let missing = self.slots.iter().zip(&points).filter(|it| it.1.is_none());
        let missing = Vec::from_iter(missing.map(|it| *it.0));
        if snapshot.is_none() && !missing.is_empty() {
            snapshot = Some(follower.snapshot_of(&self.master).await?);
        }
        let copied = match snapshot {
            Some(snapshot) if snapshot.id != id => {
                return Err(passing("its history has just changed"));
            }
            Some(snapshot) => self.copy(snapshot, &missing, &positions, &history).await?,
            None => Point::default(),
        };
        let points = points.into_iter().map(|it| it.unwrap_or(copied));
        Applier::begin(self, &id, points).await?.run().await?;
        match self.master.has_ended.load(SeqCst) {
            true => receiver.join_next().await.expect("it was started")?,
            false => Ok(()),
        }
    }

    /// Returns the point at which these slots then stand.
    async fn copy(
        &self,
        snapshot: Snapshot,
        slots: &[Slot],
        positions: &[Option<Position<'_>>],
        history: &History,
    ) -> anyhow::Result<Point> {
        let (follower, master) = (self.follower, &*self.master);
        let survey = survey(follower, master, &snapshot, slots).await?;
        ensure!(
            survey.misfits == 0,
            "the cluster cannot hold {} of its records. Delete or change them there, and run the same command",
            survey.misfits
        );
        let known = Vec::from_iter(positions.iter().flatten());
        let is_new_history = !known.is_empty() && known.iter().all(|it| it.history != history.id);
        // `--replace` does not speak for a loss that happens later.
        if is_new_history && (!follower.replaces || follower.has_followed.get()) {
            let kept = self.writer.own_keys(&self.slots).await?;
            let left = kept - self.writer.own_keys(slots).await? + survey.keys as i64;
            let is_related =
                |it: &&Position| it.origin == follower.origin || it.shared_with(history).is_some();
            ensure!(
                kept == 0 || known.iter().any(is_related),
                "the cluster has a copy of another source. With --replace, that is deleted"
            );
            ensure!(
                2 * left >= kept,
                "it has begun anew with {left} keys, and the cluster may have the only copy of its {kept} earlier ones. \
                Run again with --promote to keep those, or with --replace to delete them"
            );
        }
        follower.meter.say(format!(
            "Copying {} keys in {} slots from {}.",
            survey.keys,
            slots.len(),
            master.addr
        ));
        follower.writes.update(|it| it + 1);
        // The other masters of a cluster may have other libraries.
        let change = match follower.is_lone() {
            true => LibraryChange::LoadOnly(survey.libraries),
            false => LibraryChange::Load(survey.libraries),
        };
        libraries::apply(self.writer, change).await?;
        self.writer.clear(slots, "").await?;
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
}
