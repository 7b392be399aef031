//! Turns a master's stream into changes for the writer.

use super::effects::{self, Effect, Write};
use super::libraries;
use super::position::{IN_DOUBT, Point, Position};
use super::replica::TICK;
use super::session::Session;
use crate::copying::Change;
use anyhow::{Context, anyhow};
use futures_util::FutureExt;
use scatterback_client::Slot;
use scatterback_protocol::SlotRange;
use scatterback_resp::frames::Scanner;
use scatterback_resp::words::{Args, Keyword};
use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::atomic::Ordering::SeqCst;
use tokio::time::{Instant, sleep, timeout};

/// A larger transaction is applied in parts. Positions count those, so other limits need another form of position.
const PART_BYTES: usize = 4 << 20;
const PART_SLOTS: usize = 256;

pub struct Applier<'s> {
    session: &'s Session<'s>,
    /// Its own point is that up to which all changes have gone to the writer.
    position: Position<'s>,
    /// For each slot of the session, the point of its last change. A slot may be ahead of the stream.
    points: Vec<Option<Point>>,
    /// After the last command that was read.
    offset: u64,
    database: u64,
    is_in_transaction: bool,
    gathered: Vec<Write>,
    gathered_slots: BTreeSet<Slot>,
    gathered_bytes: usize,
}

impl<'s> Applier<'s> {
    /// The stream begins at `start`. `points` are those of the session's slots, and none is before that.
    pub async fn begin(
        session: &'s Session<'s>,
        history: &'s str,
        start: Point,
        points: Vec<Option<Point>>,
    ) -> anyhow::Result<Applier<'s>> {
        let (mut by_slot, start) = (
            vec![None; SlotRange::ALL.count()],
            Point { parts: 0, ..start },
        );
        for (slot, point) in session.slots.iter().zip(points) {
            assert!(point.is_none_or(|it| it.offset >= start.offset));
            by_slot[slot.index()] = point;
        }
        let applier = Applier {
            session,
            position: Position {
                origin: session.follower.origin,
                session: getrandom::u32()?,
                history,
                own: start,
                floor: start,
            },
            points: by_slot,
            offset: start.offset,
            database: start.database,
            is_in_transaction: false,
            gathered: Vec::new(),
            gathered_slots: BTreeSet::new(),
            gathered_bytes: 0,
        };
        for &slot in &session.slots {
            applier.write_position(slot).await?;
        }
        session.writer.flush().await?;
        session.master.saved.store(start.offset, SeqCst);
        *session.master.activity() = None;
        session.history.get_or_init(|| history.into());
        Ok(applier)
    }

    pub async fn run(mut self) -> anyhow::Result<()> {
        let Session {
            writer,
            master,
            marks,
            ..
        } = self.session;
        let (mut input, mut scanner) = (Vec::new(), Scanner::default());
        let mark = |point| (point, Instant::now(), Box::pin(writer.flush()));
        let mut marked = mark(self.position.own);
        loop {
            let must_end = self.session.must_end();
            let (has_more, mut used) = (master.spool.take(&mut input)?, 0);
            while let Some(length) =
                (scanner.scan(&input[used..], 1).ok()).context("its stream is not RESP")?
            {
                self.offset += length as u64;
                while !marks.pass_until(self.offset) {
                    marks.news.notified().await;
                }
                let words = effects::words(&input[used..used + length])?;
                if self.apply(&words).await?.is_break() {
                    return self.end().await;
                }
                used += length;
            }
            input.drain(..used);
            marks.pass_until(self.offset + 1);
            if must_end && !has_more {
                return self.end().await;
            }
            if marked.1.elapsed() >= TICK && (&mut marked.2).now_or_never().transpose()?.is_some() {
                self.raise_floor(marked.0).await?;
                marked = mark(self.position.own);
            }
            tokio::task::yield_now().await;
            if !has_more {
                tokio::select! {
                    () = master.spool.news.notified() => {}
                    () = marks.news.notified() => {}
                    () = sleep(TICK) => {}
                }
            }
        }
    }

    async fn end(&mut self) -> anyhow::Result<()> {
        self.session.writer.flush().await?;
        self.raise_floor(self.position.own).await
    }

    /// It breaks if the session must end before this command.
    async fn apply(&mut self, words: Args<'_>) -> anyhow::Result<ControlFlow<()>> {
        let Session {
            follower, writer, ..
        } = self.session;
        let effect = match effects::of(words, self.database, follower.sizes) {
            Ok(effect) => effect,
            Err(why) => return self.refuse(why).await,
        };
        let name = Keyword::new(words[0]);
        let may_be_expiry = matches!(name.as_str(), "del" | "unlink" | "hdel");
        let deletes =
            matches!(name.as_str(), "del" | "unlink") || matches!(effect, Effect::Clear(_));
        if deletes && !follower.is_lone() && self.leave_behind(&effect).await?.is_break() {
            return Ok(ControlFlow::Break(()));
        }
        if !may_be_expiry
            && matches!(
                effect,
                Effect::Writes(_) | Effect::Clear(_) | Effect::Libraries(_)
            )
        {
            follower.writes.update(|it| it + 1);
        }
        match effect {
            Effect::Nothing => {}
            Effect::Select(database) => self.database = database,
            Effect::Multi => self.is_in_transaction = true,
            Effect::Exec => self.is_in_transaction = false,
            Effect::Clear(ranges) => Box::pin(self.clear(&ranges)).await?,
            Effect::Libraries(change) => {
                Box::pin(libraries::apply(follower, writer, change)).await?
            }
            Effect::Writes(writes) => {
                for write in writes {
                    self.gather(write).await?;
                }
            }
        }
        if !self.is_in_transaction {
            self.position.own = Point {
                offset: self.offset,
                parts: 0,
                database: self.database,
            };
            self.write_gathered().await?;
        }
        Ok(ControlFlow::Continue(()))
    }

    /// A master also deletes the keys that it has handed to another. Their slots keep them, and take no more changes
    /// (rule: no-guess-deletes-the-copy). It breaks if the master can no longer say which slots those are.
    async fn leave_behind(&mut self, deletion: &Effect) -> anyhow::Result<ControlFlow<()>> {
        let session = self.session;
        let mut slots = match deletion {
            Effect::Clear(ranges) => Vec::from_iter(ranges.iter().flat_map(|it| it.iter())),
            Effect::Writes(writes) => Vec::from_iter(writes.iter().map(|it| it.slots[0])),
            _ => Vec::new(),
        };
        slots.retain(|it| self.points[it.index()].is_some());
        while !slots.is_empty() && !session.departures.knows_up_to(self.offset) {
            if session.must_end() {
                return Ok(ControlFlow::Break(()));
            }
            drop(timeout(TICK, session.departures.news.notified()).await);
        }
        slots.retain(|&it| session.departures.is_leaving(it));
        if !slots.is_empty() {
            slots.iter().for_each(|it| self.points[it.index()] = None);
            session.leave_behind(&slots).await?;
        }
        Ok(ControlFlow::Continue(()))
    }

    /// It also gathers the writes of other slots, so that the parts are the same for any `--slots`.
    async fn gather(&mut self, write: Write) -> anyhow::Result<()> {
        let strays = write.strays && self.session.follower.is_lone();
        let is_ours = |slot: &Slot| self.points[slot.index()].is_some();
        let lacks_slots = !write.slots.iter().all(is_ours) || strays && self.points.contains(&None);
        if lacks_slots && write.slots.iter().any(is_ours) {
            let name = write
                .command
                .each_word()
                .next()
                .unwrap_or_default()
                .to_ascii_uppercase();
            return self
                .refuse(anyhow!(
                    "{}: it has keys both inside and outside --slots",
                    name.escape_ascii()
                ))
                .await;
        }
        if strays || self.gathered_bytes >= PART_BYTES || self.gathered_slots.len() >= PART_SLOTS {
            self.end_part(strays).await?;
        }
        self.gathered_bytes += write.command.bytes();
        self.gathered_slots.extend(&write.slots);
        self.gathered.push(write);
        match strays {
            true => self.end_part(true).await,
            false => Ok(()),
        }
    }

    /// If it `waits`, no change of any slot overtakes this one.
    async fn end_part(&mut self, waits: bool) -> anyhow::Result<()> {
        self.position.own.parts += 1;
        self.write_gathered().await?;
        match waits {
            true => self.session.writer.flush().await,
            false => Ok(()),
        }
    }

    async fn write_gathered(&mut self) -> anyhow::Result<()> {
        let mut writes = std::mem::take(&mut self.gathered);
        writes.retain(|it| self.is_behind(it.slots[0]));
        let slots = std::mem::take(&mut self.gathered_slots);
        let slots = self.advance(slots.into_iter());
        self.gathered_bytes = 0;
        if slots.is_empty() {
            return Ok(());
        }
        let follower = self.session.follower;
        follower.commands.update(|it| it + writes.len() as u64);
        writes.iter().for_each(|it| follower.doubts.note(it));
        let position = follower.doubts.mark(self.position.text(), &slots);
        // A change has one position for all its slots.
        let mut sound = Vec::new();
        if position.ends_with(IN_DOUBT) {
            sound.extend(slots.iter().filter(|&&it| !follower.doubts.has_any_in(it)));
        }
        let change = Change {
            slots,
            commands: writes.into_iter().map(|it| it.command).collect(),
            position,
        };
        self.session.writer.write(change).await?;
        for slot in sound {
            self.write_position(slot).await?;
        }
        Ok(())
    }

    async fn clear(&mut self, ranges: &[SlotRange]) -> anyhow::Result<()> {
        self.end_part(false).await?;
        self.position.own.parts += 1;
        let slots = self.advance(ranges.iter().flat_map(|it| it.iter()));
        self.session
            .writer
            .clear(&slots, &self.position.text())
            .await
    }

    /// Whether it is a slot of the session that does not have the present change yet.
    fn is_behind(&self, slot: Slot) -> bool {
        self.points[slot.index()].is_some_and(|it| it.is_before(self.position.own))
    }

    /// Returns those that were behind.
    fn advance(&mut self, slots: impl Iterator<Item = Slot>) -> Vec<Slot> {
        let slots = Vec::from_iter(slots.filter(|&it| self.is_behind(it)));
        (slots.iter()).for_each(|it| self.points[it.index()] = Some(self.position.own));
        slots
    }

    /// Any slot can carry the floor. A random one does, since any may be the next to leave this master.
    async fn raise_floor(&mut self, saved: Point) -> anyhow::Result<()> {
        let slots = &self.session.slots;
        self.position.floor = Point { parts: 0, ..saved };
        self.session.master.saved.store(saved.offset, SeqCst);
        self.write_position(slots[getrandom::u32()? as usize % slots.len()])
            .await
    }

    async fn write_position(&self, slot: Slot) -> anyhow::Result<()> {
        let Some(own) = self.points[slot.index()] else {
            return Ok(());
        };
        let position = Position {
            own,
            ..self.position
        };
        let text = self.session.follower.doubts.mark(position.text(), &[slot]);
        self.session.writer.write_to(slot, Vec::new(), &text).await
    }

    /// Without positions, the next run takes a snapshot and does not meet this command again.
    async fn refuse<T>(&self, why: anyhow::Error) -> anyhow::Result<T> {
        self.session.leave_behind(&self.session.slots).await?;
        self.session.writer.flush().await?;
        Err(anyhow!(
            "it has run {why:#}. Once the application no longer does that, run the same command to copy it anew"
        ))
    }
}
