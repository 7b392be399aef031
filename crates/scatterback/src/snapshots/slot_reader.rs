//! Reads one slot with `CAPTURE`.

use super::PATIENCE;
use super::pile::{self, Pile};
use anyhow::{Context, bail};
use scatterback_client::{Client, Command, Error, Reply};
use scatterback_protocol::Slot;
use scatterback_protocol::message::decode;
use scatterback_protocol::trail::CopiedAt;
use std::cell::Cell;
use std::path::Path;
use std::time::{Duration, Instant};
use tokio::time::sleep;

/// A slot may be unavailable for a moment while its backups restart.
const UNAVAILABLE_MAX: Duration = Duration::from_secs(5);
const PAUSE_BEFORE_RETRY: Duration = Duration::from_millis(100);
/// Each copy that is made in vain has cost a node some work, so there is a limit.
pub const COPIES_MAX: u32 = 20;
pub const TOO_RESTLESS: &str = "it keeps moving, or is overwritten faster than it can be read";
/// A request counts for at least this much of the rate, so that small slots are paced too.
const REQUEST_BYTES_MIN: usize = 4096;
/// How far a reader may run ahead of its rate, or catch up with it.
const BURST: Duration = Duration::from_millis(2);
const BREADTH_MAX: usize = 16;

pub struct SlotReader {
    client: Client,
    bytes_per_second: u64,
    /// When the bytes read so far would have been read at that rate.
    due: Cell<Instant>,
    /// How many slots in a row have taken only one request.
    small_slots: Cell<usize>,
}

impl SlotReader {
    pub fn new(client: Client, bytes_per_second: u64) -> SlotReader {
        SlotReader {
            client,
            bytes_per_second,
            due: Instant::now().into(),
            small_slots: Cell::new(0),
        }
    }

    /// How many slots to read at once. A small one costs only a round trip, whereas a large one takes one of its
    /// node's few captures.
    pub fn breadth(&self) -> usize {
        self.small_slots.get().clamp(1, BREADTH_MAX)
    }

    /// Starts again if the slot's master dies or the slot moves, and then at full speed.
    pub async fn read(
        &self,
        slot: Slot,
        path: &Path,
        note: impl Fn(&[u8]),
    ) -> anyhow::Result<(Pile, CopiedAt)> {
        for dropped in 0..COPIES_MAX {
            let mut pile = Pile::new(path.into());
            let keep = |entries: &[u8]| {
                pile::check(entries)?;
                note(entries);
                pile.add(entries)
                    .with_context(|| format!("cannot write to {}", path.display()))
            };
            match self.try_to_read(slot, "RAW", dropped == 0, keep).await {
                Err(error) if is_answer(&error, "NOCAPTURE") => sleep(PAUSE_BEFORE_RETRY).await,
                place => {
                    pile.close();
                    let [Reply::Bytes(at)] = &place?[..] else {
                        bail!("the reply to CAPTURE names no state")
                    };
                    return Ok((pile, decode(at)?));
                }
            }
        }
        bail!(TOO_RESTLESS)
    }

    /// Shows the entries of one attempt. Returns the end of the first reply, which says what state they are of.
    pub async fn try_to_read(
        &self,
        slot: Slot,
        form: &str,
        is_paced: bool,
        mut keep: impl FnMut(&[u8]) -> anyhow::Result<()>,
    ) -> anyhow::Result<Vec<Reply>> {
        let (mut words, mut place) = ([b"0".to_vec(), form.into()], Vec::new());
        loop {
            let parts = match capture(&self.client, slot, &words).await? {
                Reply::Array(parts) => parts,
                _ => Vec::new(),
            };
            let [
                Reply::Bytes(cursor),
                Reply::Integer(kept),
                Reply::Bytes(entries),
                rest @ ..,
            ] = &parts[..]
            else {
                bail!("the reply to CAPTURE has an unknown form")
            };
            place.extend_from_slice(rest);
            keep(entries)?;
            (self.small_slots).update(|it| if cursor == b"0" { it + 1 } else { 0 });
            // The node can keep only so many overwritten values for us.
            if is_paced && *kept == 0 {
                self.pace(entries.len()).await;
            }
            if cursor == b"0" {
                return Ok(place);
            }
            words = [cursor.clone(), b"RAW".into()];
        }
    }

    async fn pace(&self, bytes: usize) {
        if self.bytes_per_second == 0 {
            return;
        }
        let seconds = bytes.max(REQUEST_BYTES_MIN) as f64 / self.bytes_per_second as f64;
        let now = Instant::now();
        let due = self.due.get().max(now - BURST) + Duration::from_secs_f64(seconds);
        self.due.set(due);
        if due > now + BURST {
            sleep(due - now).await;
        }
    }
}

/// Sends `CAPTURE` with these words after its key.
pub async fn capture(
    client: &Client,
    slot: Slot,
    words: &[impl AsRef<[u8]>],
) -> anyhow::Result<Reply> {
    let command = (words.iter()).fold(Command::read("CAPTURE", slot.some_key()), Command::arg);
    let mut unavailable_since = None;
    loop {
        match client.call(command.clone()).await {
            Err(Error::NoEffect(why)) if why.starts_with("UNAVAILABLE") => {
                if unavailable_since.get_or_insert_with(Instant::now).elapsed() > UNAVAILABLE_MAX {
                    bail!("{why}");
                }
            }
            Err(Error::NoEffect(why)) => bail!("it was not served for {PATIENCE:?}: {why}"),
            reply => return Ok(reply?),
        }
        sleep(PAUSE_BEFORE_RETRY).await;
    }
}

pub fn is_answer(error: &anyhow::Error, start: &str) -> bool {
    matches!(error.downcast_ref(), Some(Error::Server(why)) if why.starts_with(start))
}
