//! Hands the copies and changes of the feed to the writer.

use super::compare::Probes;
use crate::copying::Writer;
use crate::copying::libraries::{self, LibraryChange, Unwelcome};
use crate::tail::{Change, News, Sink, SlotCopy, Source, held};
use scatterback_client::Slot;
use scatterback_protocol::feed::Position;
use scatterback_rdb::file::{FileReader, Record};
use std::cell::Cell;

/// A larger change is applied in steps, and its slot is copied again if that is interrupted.
const ATOMIC_BYTES_MAX: usize = 4 << 20;
const ATOMIC_WORDS_MAX: usize = 40_000;

pub struct Mirror<'a> {
    pub source: &'a Source,
    pub writer: Writer,
    pub probes: Probes,
    /// The time of the last change that it has seen, apart from those that may be expiries.
    pub written_ms: Cell<u64>,
}

impl<'a> Mirror<'a> {
    pub fn new(source: &'a Source, writer: Writer) -> Mirror<'a> {
        Mirror {
            source,
            writer,
            probes: Probes::default(),
            written_ms: Cell::new(0),
        }
    }

    async fn apply(&self, slot: Slot, change: Change, position: Position) -> anyhow::Result<()> {
        let writer = &self.writer;
        if !change.may_be_expiry() {
            self.written_ms.update(|it| it.max(change.time_ms));
        }
        let commands = change
            .commands
            .iter()
            .map(|it| held(it, writer.store().hold));
        let mut commands = match commands.collect::<anyhow::Result<Vec<_>>>() {
            Ok(commands) => commands,
            Err(why) => {
                // The next run then copies the slot as it is by that time.
                writer.forget_positions(&[slot]).await?;
                return Err(why);
            }
        };
        let words: usize = change.commands.iter().map(Vec::len).sum();
        if change.bytes() > ATOMIC_BYTES_MAX || words > ATOMIC_WORDS_MAX {
            for command in std::mem::take(&mut commands) {
                writer.write_to(slot, vec![command], "").await?;
            }
        }
        let position = self.source.text_of(Position {
            number: change.number,
            ..position
        });
        writer.write_to(slot, commands, &position).await
    }
}

impl Sink for Mirror<'_> {
    async fn take_copies(&self, mut copies: Vec<SlotCopy>) -> anyhow::Result<()> {
        for copy in copies.extract_if(.., |it| !it.follows_gap) {
            self.probes.take(copy);
        }
        // A slot is emptied only now that its new contents are here, since the source may fail at any time.
        let slots = Vec::from_iter(copies.iter().map(|it| it.slot));
        slots.iter().for_each(|&it| self.probes.spoil(it));
        // A copy may stand for writes that the feed has dropped.
        (copies.iter()).for_each(|copy| self.written_ms.update(|it| it.max(copy.time_ms)));
        self.writer.clear(&slots, "").await?;
        for copy in copies {
            let mut file = FileReader::new(&copy.rdb)?;
            while let Some(record) = file.next_record()? {
                if let Record::Key(record) = record {
                    self.writer.put(record).await?;
                }
            }
            let position = self.source.text_of(copy.position);
            self.writer
                .write_to(copy.slot, Vec::new(), &position)
                .await?;
        }
        Ok(())
    }

    async fn take_news(&self, news: News) -> anyhow::Result<()> {
        for (slot, change) in news.changes {
            self.probes
                .halt_if(slot, |it| it < change.number, &self.writer);
            self.apply(slot, change, news.position).await?;
        }
        for slot in news.slots {
            self.probes.halt_if(
                slot,
                |it| news.is_exhausted || it <= news.position.number,
                &self.writer,
            );
        }
        Ok(())
    }

    async fn take_libraries(&self, codes: Vec<Vec<u8>>) -> anyhow::Result<()> {
        match libraries::apply(&self.writer, LibraryChange::LoadOnly(codes)).await {
            // The keys matter more than a refused library. `--compare` and `--finish` insist on it.
            Err(why) if why.is::<Unwelcome>() => tracing::warn!("{why:#}"),
            applied => applied?,
        }
        Ok(())
    }

    fn wants_copy(&self, slot: Slot) -> bool {
        self.probes.wants(slot)
    }

    async fn save(&self) -> anyhow::Result<()> {
        self.writer.flush().await
    }
}
