//! `scatterback archive`.

use super::files::{self, Base, Content, Index, Piece, Reached, Shelf};
use crate::private::make_private_dir;
use crate::tail::{News, Sink, SlotCopy, Source, SourceFlags, Tail};
use anyhow::{Context, bail, ensure};
use clap::Args;
use scatterback_protocol::feed::Position;
use scatterback_protocol::message::encode_into;
use scatterback_protocol::{Slot, SlotRange};
use scatterback_rdb::functions;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

const BETWEEN_SAVES: Duration = Duration::from_secs(1);
const UNSAVED_BYTES_MAX: usize = 32 << 20;
/// Only whole files are deleted, and a restart reads the indexes of the last.
const FILE_BYTES_MAX: u64 = 256 << 20;
const FILE_MS_MAX: u64 = 3600 * 1000;
const BETWEEN_COPIES_MS_MAX: u64 = 24 * 3600 * 1000;
/// A slot is also copied when its changes have grown to so many times its size, which bounds the work of a restore.
const CHANGES_PER_COPY_MAX: u64 = 4;
/// For that, a smaller copy counts as this large.
const COPY_BYTES_MIN: u64 = 64 << 10;

#[derive(Args)]
pub struct Flags {
    #[command(flatten)]
    source: SourceFlags,
    /// The folder of the archive. It is made if it does not exist
    #[arg(long, value_name = "FOLDER")]
    to: PathBuf,
    /// How far back a restore can go. Older files are deleted [default: none is deleted]
    #[arg(long, value_name = "TIME", value_parser = crate::flags::time)]
    keep: Option<Duration>,
}

/// The shelf that is being written.
struct Archiver<'a> {
    source: &'a Source,
    shelf: Shelf,
    keep_ms: u64,
    file_number: u64,
    /// With the time at which it was begun. A restart never appends to an old one.
    file: Option<(File, u64)>,
    serial: u64,
    bases: BTreeMap<Slot, Base>,
    /// Each slot's position, and the time up to which it is complete.
    reached: BTreeMap<Slot, (Position, u64)>,
    unsaved: BTreeMap<Slot, Vec<u8>>,
    unsaved_bytes: usize,
    /// Each file repeats them, since the earlier ones may go.
    functions: Option<Unsaved>,
    /// The newest time that the cluster has told.
    now_ms: u64,
}

type Unsaved = (Slot, Content, Vec<u8>);

#[tokio::main(flavor = "current_thread")]
pub async fn run(flags: &Flags) -> anyhow::Result<()> {
    let keep = flags.keep.unwrap_or(Duration::MAX);
    ensure!(keep >= BETWEEN_SAVES, "--keep must be at least a second");
    let source = &Source::connect(&flags.source).await?;
    let shelf = Shelf::new(&flags.to, source.slots);
    make_private_dir(&shelf.path)?;
    let lock = File::create(shelf.path.join("lock"));
    let lock = lock.with_context(|| format!("cannot write to {}", shelf.path.display()))?;
    // Some network file systems have no locks, which is no reason to refuse them.
    if let Err(TryLockError::WouldBlock) = lock.try_lock() {
        bail!("another archiver is writing to {}", shelf.path.display());
    }
    File::open(&flags.to)?.sync_all()?;
    let mut archiver = Archiver {
        source,
        keep_ms: keep.as_millis().try_into().unwrap_or(u64::MAX),
        file_number: shelf.files()?.pop().unwrap_or(0),
        shelf,
        file: None,
        serial: 0,
        bases: BTreeMap::new(),
        reached: BTreeMap::new(),
        unsaved: BTreeMap::new(),
        unsaved_bytes: 0,
        functions: None,
        now_ms: source.store.time_ms().await?,
    };
    let reached = archiver.resume()?;
    let reached = BTreeMap::from_iter(
        reached
            .iter()
            .flat_map(|(slots, it)| slots.iter().map(move |slot| (slot, it))),
    );
    let positions = source
        .resume(
            reached
                .iter()
                .map(|(&slot, it)| (slot, it.position.clone())),
        )
        .await?;
    archiver.reached = positions
        .iter()
        .map(|(&slot, &it)| (slot, (it, reached[&slot].complete_ms)))
        .collect();
    let Err(error) = Tail::new(source, &RefCell::new(archiver), &positions)
        .run(BETWEEN_SAVES)
        .await;
    Err(error)
}

impl Archiver<'_> {
    /// Goes on after the last sound frame, and returns where the slots stood there.
    fn resume(&mut self) -> anyhow::Result<Vec<(SlotRange, Reached)>> {
        for number in self.shelf.files()?.into_iter().rev() {
            let (mut frames, mut reached) = (self.shelf.frames(number)?, None);
            let warn = |why: &_| {
                tracing::warn!("{why:#}. What follows is read again, if the feed still has it")
            };
            while let Ok(Some((index, _))) = frames.next().inspect_err(warn) {
                self.note(number, &index);
                reached = Some(index.reached);
            }
            if let Some(reached) = reached {
                return Ok(reached);
            }
        }
        Ok(Vec::new())
    }

    fn note(&mut self, file: u64, index: &Index) {
        self.serial = index.serial;
        self.bases.extend(&index.bases);
        for &Piece {
            slot,
            ref content,
            bytes,
            ..
        } in &index.pieces
        {
            match *content {
                Content::Copy { time_ms, .. } => drop(self.bases.insert(
                    slot,
                    Base {
                        file,
                        time_ms,
                        bytes,
                        changed_bytes: 0,
                    },
                )),
                _ => drop(
                    self.bases
                        .entry(slot)
                        .and_modify(|it| it.changed_bytes += bytes),
                ),
            }
        }
    }

    /// Writes a frame with the unsaved changes, and then these pieces.
    fn save(&mut self, more: Vec<Unsaved>) -> anyhow::Result<()> {
        let saved = self.write_frame(more);
        saved.with_context(|| format!("cannot write to {}", self.shelf.path.display()))
    }

    fn write_frame(&mut self, more: Vec<Unsaved>) -> anyhow::Result<()> {
        let changes = std::mem::take(&mut self.unsaved).into_iter();
        let mut all = Vec::from_iter(changes.map(|it| (it.0, Content::Changes, it.1)).chain(more));
        let mut bases = BTreeMap::new();
        let (file, began_ms) = match self.file.take() {
            Some(open) => open,
            None => {
                self.delete_old_files()?;
                all.extend(self.functions.clone());
                bases.clone_from(&self.bases);
                self.file_number += 1;
                (self.shelf.create(self.file_number)?, self.now_ms)
            }
        };
        let index = Index {
            serial: self.serial + 1,
            bases,
            pieces: all
                .iter()
                .map(|it| Piece::of(it.0, it.1.clone(), &it.2))
                .collect(),
            reached: self.runs_reached(),
        };
        let bytes = files::append(&file, &index, all.iter().map(|it| &it.2[..]))?;
        self.note(self.file_number, &index);
        let is_young = self.now_ms - began_ms < FILE_MS_MAX.min(self.keep_ms / 4);
        self.file = (bytes < FILE_BYTES_MAX && is_young).then_some((file, began_ms));
        self.unsaved_bytes = 0;
        Ok(())
    }

    fn runs_reached(&self) -> Vec<(SlotRange, Reached)> {
        let all = Vec::from_iter(&self.reached);
        let runs = all.chunk_by(|a, b| a.0.index() + 1 == b.0.index() && a.1 == b.1);
        Vec::from_iter(runs.map(|run| {
            let ((&first, &(position, complete_ms)), &last) = (run[0], run[run.len() - 1].0);
            let position = self.source.text_of(position);
            (
                SlotRange { first, last },
                Reached {
                    position,
                    complete_ms,
                },
            )
        }))
    }

    /// A clock that is far ahead would delete everything, so both the cluster's and this machine's must agree.
    fn delete_old_files(&self) -> anyhow::Result<()> {
        let now_ms = self.now_ms.min(UNIX_EPOCH.elapsed()?.as_millis() as u64);
        let first = self
            .shelf
            .first_needed(|_| true, now_ms.saturating_sub(self.keep_ms))?;
        let mut old = self.shelf.files()?.into_iter().take_while(|&it| it < first);
        Ok(old.try_for_each(|it| fs::remove_file(self.shelf.path_of(it)))?)
    }
}

impl Sink for RefCell<Archiver<'_>> {
    async fn take_copies(&self, copies: Vec<SlotCopy>) -> anyhow::Result<()> {
        let archiver = &mut *self.borrow_mut();
        // This says how far the slots had come before their gaps.
        if copies
            .iter()
            .any(|it| it.follows_gap && archiver.reached.contains_key(&it.slot))
        {
            archiver.save(Vec::new())?;
        }
        let mut pieces = Vec::new();
        for SlotCopy {
            slot,
            rdb,
            position,
            time_ms,
            follows_gap,
            withheld,
        } in copies
        {
            if follows_gap {
                archiver.reached.insert(slot, (position, 0));
            }
            let (cluster, number) = (archiver.source.cluster.clone(), position.number);
            pieces.push((
                slot,
                Content::Copy {
                    cluster,
                    number,
                    time_ms,
                    follows_gap,
                    withheld,
                },
                rdb,
            ));
        }
        archiver.save(pieces)
    }

    async fn take_news(&self, news: News) -> anyhow::Result<()> {
        let archiver = &mut *self.borrow_mut();
        for (slot, change) in &news.changes {
            encode_into(change, archiver.unsaved.entry(*slot).or_default());
            archiver.unsaved_bytes += change.bytes();
        }
        for slot in news.slots {
            archiver
                .reached
                .entry(slot)
                .and_modify(|(position, complete_ms)| {
                    *position = News::advance(*position, news.position);
                    *complete_ms = news.complete_ms.max(*complete_ms);
                });
        }
        archiver.now_ms = archiver.now_ms.max(news.complete_ms);
        match archiver.unsaved_bytes > UNSAVED_BYTES_MAX {
            true => archiver.save(Vec::new()),
            false => Ok(()),
        }
    }

    async fn take_libraries(&self, codes: Vec<Vec<u8>>) -> anyhow::Result<()> {
        let (source, payload) = (
            self.borrow().source,
            functions::dump(codes.iter().map(|it| &it[..])),
        );
        let is_known = (self.borrow().functions.as_ref()).is_some_and(|it| it.2 == payload);
        if is_known || source.slots.first.index() != 0 {
            return Ok(());
        }
        // They are dated late, so that no restore gets a library from after its time.
        let time_ms = source.store.time_ms().await?;
        let (archiver, piece) = (
            &mut *self.borrow_mut(),
            (source.slots.first, Content::Functions { time_ms }, payload),
        );
        archiver.save(vec![piece.clone()])?;
        archiver.functions = Some(piece);
        Ok(())
    }

    fn wants_copy(&self, slot: Slot) -> bool {
        let archiver = self.borrow();
        archiver.bases.get(&slot).is_some_and(|it| {
            it.time_ms + BETWEEN_COPIES_MS_MAX.min(archiver.keep_ms) < archiver.now_ms
                || it.changed_bytes > CHANGES_PER_COPY_MAX * it.bytes.max(COPY_BYTES_MIN)
        })
    }

    async fn save(&self) -> anyhow::Result<()> {
        self.borrow_mut().save(Vec::new())
    }
}
