//! Reads the feed. Each slot has a position of its own, but neighbours that have caught up at one node share a request.

use super::change::{Change, key_of};
use super::{Lane, Sink, Tail};
use crate::copying::{is_own_key, items, position_key};
use anyhow::{Context, bail};
use futures_util::future::try_join_all;
use futures_util::stream::{FuturesUnordered, StreamExt};
use minicbor::bytes::ByteVec;
use scatterback_client::{Command, Error, Reply};
use scatterback_protocol::feed::{Cursor, Position};
use scatterback_protocol::{Seq, Slot, SlotRange};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::rc::Rc;
use std::str::FromStr;
use std::time::Duration;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until};

pub const BETWEEN_READS: Duration = Duration::from_millis(50);
/// The time up to which the feed says that it is complete trails a node's clock by this, which bounds the clocks' skew.
pub const SKEW_MS: u64 = 1000;
/// Each reply may be large, and is held until the sink has taken it.
const READS_PER_NODE_MAX: usize = 64;
/// A node's reads begin together, so that neighbours can merge, unless one has taken this long.
const ROUND_MAX: Duration = Duration::from_millis(250);
/// After a reply with so many changes, or so many bytes, more are likely to be waiting.
const MANY_CHANGES: usize = 500;
const MANY_BYTES: usize = 128 << 10;

/// What one read has brought.
pub struct News {
    pub changes: Vec<(Slot, Change)>,
    /// The slots that have missed nothing. Each now stands at `position`, unless it was beyond that.
    pub slots: Vec<Slot>,
    pub position: Position,
    /// They have had every change up to this time.
    pub complete_ms: u64,
    /// The read has found nothing, so they have had all changes that any earlier copy holds. The position may yet be
    /// below that copy's, which counts other slots' changes too.
    pub is_exhausted: bool,
}

/// The reply to `FEEDREAD`.
struct Page {
    cursors: Vec<Cursor>,
    complete_ms: u64,
    /// One without commands says that the slot's changes up to its number are gone.
    changes: Vec<(Slot, Change)>,
}

impl<S: Sink> Tail<'_, S> {
    pub(super) async fn keep_reading(&self) -> anyhow::Result<Infallible> {
        let (mut reads, mut next) = (FuturesUnordered::new(), Instant::now());
        let mut nodes = BTreeMap::<SocketAddr, (Rc<Semaphore>, Instant)>::new();
        loop {
            tokio::select! {
                Some(has_more) = reads.next() => if has_more? {
                    next = next.min(Instant::now());
                },
                () = sleep_until(next) => {
                    let now = Instant::now();
                    next = now + BETWEEN_READS;
                    for (node, cursor) in self.idle_runs() {
                        let new = || (Semaphore::new(READS_PER_NODE_MAX).into(), now);
                        let (turns, began) = nodes.entry(node).or_insert_with(new);
                        if *began == now || Rc::strong_count(turns) == 1 || now > *began + ROUND_MAX {
                            *began = now;
                            self.set_being_read(cursor.slots, true);
                            reads.push(self.read_in_turn(turns.clone(), cursor));
                        }
                    }
                }
            }
        }
    }

    /// Each is read from its least position. Numbers of different logs are far apart, so a slot that has moved would
    /// have its neighbours' whole feeds read again if it joined them at once.
    fn idle_runs(&self) -> Vec<(SocketAddr, Cursor)> {
        let (mut runs, mut last_kind) = (Vec::<(SocketAddr, Cursor)>::new(), None);
        for (slot, lane) in self.source.slots.iter().zip(self.each_lane(|it| it)) {
            let Some(position) = lane
                .position
                .filter(|_| !lane.is_being_read && !lane.is_being_copied)
            else {
                last_kind = None;
                continue;
            };
            let node = self.source.store.client.owner(slot);
            let number = (lane.caught_up_at != Some(node)).then_some(position.number);
            let kind = (
                node,
                Position {
                    number: Seq(0),
                    ..position
                },
                number,
            );
            match runs.last_mut().filter(|_| last_kind == Some(kind)) {
                Some((_, run)) => {
                    (run.slots.last, run.after) = (slot, run.after.min(lane.position))
                }
                None => {
                    let slots = SlotRange {
                        first: slot,
                        last: slot,
                    };
                    runs.push((
                        node,
                        Cursor {
                            slots,
                            after: lane.position,
                        },
                    ));
                }
            }
            last_kind = Some(kind);
        }
        runs
    }

    async fn read_in_turn(&self, turns: Rc<Semaphore>, cursor: Cursor) -> anyhow::Result<bool> {
        let _turn = turns.acquire().await?;
        self.read(cursor).await
    }

    /// Returns whether more is waiting.
    async fn read(&self, cursor: Cursor) -> anyhow::Result<bool> {
        let (slots, mut has_more) = (cursor.slots, false);
        let read = Command::read("FEEDREAD", cursor.to_string());
        match self.source.store.client.call(read).await {
            Ok(reply) => {
                let page =
                    Page::parse(reply).context("the reply to FEEDREAD has an unknown form")?;
                let [
                    Cursor {
                        after: Some(position),
                        ..
                    },
                ] = page.cursors[..]
                else {
                    let parts = page.cursors.into_iter().map(|it| Box::pin(self.read(it)));
                    return Ok(try_join_all(parts).await?.contains(&true));
                };
                has_more = self.take(cursor, position, page).await?;
            }
            Err(Error::Server(why))
                if why.starts_with("FEEDOFF") || why.starts_with("FEEDLOST") =>
            {
                if !slots
                    .iter()
                    .all(|it| self.with_lane(it, |it| it.may_start_over))
                {
                    bail!(
                        "cannot go on with slots {slots}: {why}. Once you have saved what you need of the copy, give --copy-again"
                    );
                }
                slots
                    .iter()
                    .for_each(|it| self.with_lane(it, Lane::start_over));
            }
            Err(Error::Server(why)) => bail!("cannot read the changes of slots {slots}: {why}"),
            Err(why) => self.warn(format_args!("waiting for slots {slots}: {why}")),
        }
        self.set_being_read(slots, false);
        self.read_ended.notify_waiters();
        Ok(has_more)
    }

    async fn take(
        &self,
        Cursor { slots, after }: Cursor,
        position: Position,
        page: Page,
    ) -> anyhow::Result<bool> {
        let Page {
            complete_ms,
            mut changes,
            ..
        } = page;
        let bytes: usize = changes.iter().map(|it| it.1.bytes()).sum();
        let has_more = changes.len() >= MANY_CHANGES || bytes >= MANY_BYTES;
        // The complete time allows for the worst clocks, and would hide a second of lag or add one.
        let fresh_ms = match changes.last().filter(|_| has_more) {
            _ if complete_ms == 0 => 0,
            Some((_, last)) => last.time_ms.clamp(complete_ms, complete_ms + SKEW_MS),
            None => complete_ms + SKEW_MS,
        };
        changes.retain_mut(|(slot, change)| {
            let own = self.with_lane(*slot, |it| it.position);
            let is_new = own.is_some_and(|it| it.number < change.number);
            if is_new && change.commands.is_empty() {
                self.warn(format_args!(
                    "the feed no longer has all changes of slot {slot}, so that is copied again"
                ));
                self.source.progress.noted().stats.gaps += 1;
                self.with_lane(*slot, Lane::start_over);
            }
            let own = Vec::from_iter(change.commands.extract_if(.., |it| is_own_key(key_of(it))));
            // The changes that follow have held deadlines, and a new copy is refused while the slot has those.
            if is_new
                && own
                    .iter()
                    .any(|it| key_of(it) == position_key(*slot).as_bytes())
            {
                self.warn(format_args!(
                    "slot {slot} has become the target of a copy, so it must be copied again"
                ));
                self.with_lane(*slot, Lane::start_over);
            }
            is_new && !change.commands.is_empty()
        });
        let goes_on = |&slot: &Slot| self.with_lane(slot, |it| it.position.is_some());
        changes.retain(|it| goes_on(&it.0));
        let news = News {
            changes,
            slots: slots.iter().filter(goes_on).collect(),
            position,
            complete_ms,
            is_exhausted: after.is_some_and(|it| it.number == position.number),
        };
        self.source.progress.noted().stats.changes += news.changes.len() as u64;
        self.sink.take_news(news).await?;
        let node = self.source.store.client.owner(slots.first);
        for slot in slots.iter().filter(goes_on) {
            self.with_lane(slot, |lane| {
                lane.position = lane.position.map(|own| News::advance(own, position));
                lane.complete_ms = lane.complete_ms.max(complete_ms);
                lane.fresh_ms = lane.fresh_ms.max(fresh_ms);
                lane.caught_up_at = (!has_more).then_some(node).or(lane.caught_up_at);
                lane.may_start_over = false;
            });
        }
        Ok(has_more)
    }

    fn set_being_read(&self, slots: SlotRange, is: bool) {
        slots
            .iter()
            .for_each(|slot| self.with_lane(slot, |it| it.is_being_read = is));
    }
}

impl Lane {
    fn start_over(&mut self) {
        *self = Lane {
            is_being_read: self.is_being_read,
            is_being_copied: self.is_being_copied,
            ..Lane::default()
        };
    }
}

impl News {
    /// Where a slot stands after a read that has ended at `read`.
    pub fn advance(own: Position, read: Position) -> Position {
        let number = own.number.max(read.number);
        Position { number, ..read }
    }
}

impl Page {
    fn parse(reply: Reply) -> Option<Page> {
        let words = |it| {
            items(it)
                .into_iter()
                .map(|it| it.into_bytes().map(ByteVec::from))
                .collect()
        };
        let change = |reply| {
            let [slot, position, time_ms, commands, clock] = items(reply).try_into().ok()?;
            let change = Change {
                number: parse::<Position>(&position)?.number,
                time_ms: time_ms.as_integer()? as u64,
                clock: clock.as_integer()?,
                commands: items(commands)
                    .into_iter()
                    .map(words)
                    .collect::<Option<_>>()?,
            };
            Some((
                u16::try_from(slot.as_integer()?).ok()?.try_into().ok()?,
                change,
            ))
        };
        let [cursors, complete_ms, changes] = items(reply).try_into().ok()?;
        Some(Page {
            cursors: items(cursors).iter().map(parse).collect::<Option<_>>()?,
            complete_ms: complete_ms.as_integer()? as u64,
            changes: items(changes)
                .into_iter()
                .map(change)
                .collect::<Option<_>>()?,
        })
    }
}

pub fn parse<T: FromStr>(reply: &Reply) -> Option<T> {
    match reply {
        Reply::Bytes(text) => str::from_utf8(text).ok()?.parse().ok(),
        _ => None,
    }
}
