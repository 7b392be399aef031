//! Exactly once, after RAMCloud's RIFL: a request's reply is saved in the same record as its
//! writes, and a duplicate gets that reply and is not run.
//!
//! ```text
//! hidden 'r' client  -> Receipts: that client's unacknowledged replies in this slot
//! hidden 'h'         -> Dedup watermark:  the latest sending time in any receipts that this slot
//! has dropped
//! ```
//!
//! Receipts lie in their slot, so they follow it through recovery like any key. Those of a quiet
//! client are dropped in the record that raises the dedup watermark, and a request without a
//! receipt runs only if it was sent after the dedup watermark. So clocks decide when to forget, but
//! never whether a request runs twice.

use crate::outcome::{CORRUPT, Cause, Outcome, Stop, refused};
use crate::request::Call;
use crate::view::View;
use scatterback_log::Kind;
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::Slot;
use serde::{Deserialize, Serialize};

const REPLIES_MAX: usize = 512;
/// The most that the encoding adds to a list of replies, and to each of them.
const OVERHEAD_BYTES: usize = 32;
const REPLY_OVERHEAD_BYTES: usize = 14;

/// The arguments of `ONCE`.
#[derive(Clone, Copy)]
pub struct RequestId<'a> {
    pub client: &'a [u8],
    /// The client's own number for the request.
    pub seq: u64,
    /// The client will not ask again for this request or earlier ones.
    pub acked: u64,
    /// By the client's clock, of the first attempt.
    pub sent_ms: u64,
}

#[derive(Default, Serialize, Deserialize)]
struct Receipts<'v> {
    /// The slot's dedup watermark when this entry was made. The client's receipts up to then may
    /// have been dropped.
    dedup_watermark_ms: u64,
    last_sent_ms: u64,
    acked: u64,
    /// By `seq`, all above `acked`.
    #[serde(borrow)]
    replies: Vec<(u64, &'v [u8])>,
}

/// Runs `body`, which writes the whole reply, unless it has an id and has run under that before.
pub fn run_once<'a, 'log>(
    call: &mut Call<'a, 'log>,
    id: Option<RequestId>,
    body: impl FnOnce(&mut Call<'a, 'log>) -> Outcome,
) -> Outcome {
    let Some(id) = id else { return body(call) };
    call.first_sent_ms = Some(id.sent_ms);
    if call.slot.is_none() {
        body(call)?;
        // Without keys, only a message can be an effect. The receipt then lies in its channel's
        // slot.
        let needed = call.publications.first().map(|it| Slot::of(it.channel()));
        return needed.map_or(Ok(()), |slot| Err(Stop::Held(slot, Cause::NoSlot)));
    }
    let key = receipts_key(&mut call.keys, id.client);
    let mut receipts = match call.keys.get(key)? {
        Some(value) => Receipts::decode(value.bytes)?,
        None => Receipts {
            dedup_watermark_ms: dedup_watermark_ms(&mut call.keys)?,
            ..Receipts::default()
        },
    };
    let place = match receipts
        .replies
        .binary_search_by_key(&id.seq, |&(seq, _)| seq)
    {
        Ok(place) if !Mutant::DuplicateRunsAgain.is_on() => {
            Mark::DuplicateAnswered.hit();
            call.reply.encoded(receipts.replies[place].1);
            return Ok(());
        }
        Ok(place) | Err(place) => place,
    };
    if id.seq <= receipts.acked || id.sent_ms <= receipts.dedup_watermark_ms {
        return Err(refused(
            "FORGOTTEN this request may have run before, and its reply is no longer kept",
        ));
    }
    body(call)?;
    receipts
        .replies
        .insert(place, (id.seq, call.reply.written()));
    receipts.last_sent_ms = receipts.last_sent_ms.max(id.sent_ms);
    receipts.acknowledge(id.acked);
    receipts.trim(call.keys.value_bytes_max());
    let encoded = call
        .keys
        .keep(&postcard::to_stdvec(&receipts).map_err(|_| CORRUPT)?);
    call.keys.put(key, Kind::Receipts, None, encoded);
    Ok(())
}

/// Has the keys fetched that [`run_once`] reads for this client.
pub fn foresee(keys: &mut View, client: &[u8]) -> Outcome {
    let (receipts, dedup_watermark) = (receipts_key(keys, client), dedup_watermark_key(keys));
    keys.foresee(receipts)?;
    keys.foresee(dedup_watermark)
}

/// Drops a client's receipts, if it has sent nothing for `kept_ms`.
pub fn sweep<'a>(keys: &mut View<'a, '_>, key: &'a [u8], receipts: &[u8], kept_ms: u64) -> Outcome {
    let last_sent_ms = Receipts::decode(receipts)?.last_sent_ms;
    if last_sent_ms.saturating_add(kept_ms) > keys.wall_ms {
        return Ok(());
    }
    Mark::ReceiptsDropped.hit();
    keys.delete(key);
    if last_sent_ms > dedup_watermark_ms(keys)? && !Mutant::ForgetWithoutDedupWatermark.is_on() {
        let (key, value) = (
            dedup_watermark_key(keys),
            keys.keep(&last_sent_ms.to_le_bytes()),
        );
        keys.put(key, Kind::DedupWatermark, None, value);
    }
    Ok(())
}

impl<'v> Receipts<'v> {
    fn decode(bytes: &'v [u8]) -> Outcome<Self> {
        postcard::from_bytes(bytes).map_err(|_| CORRUPT)
    }

    fn acknowledge(&mut self, seq: u64) {
        self.acked = self.acked.max(seq);
        self.replies.retain(|&(seq, _)| seq > self.acked);
    }

    /// A client that does not acknowledge loses its oldest replies as if it had.
    fn trim(&mut self, bytes_max: usize) {
        let mut bytes = OVERHEAD_BYTES;
        let first_without_room =
            self.replies
                .iter()
                .rev()
                .enumerate()
                .find(|&(newer, (_, reply))| {
                    bytes += REPLY_OVERHEAD_BYTES + reply.len();
                    newer >= REPLIES_MAX || newer > 0 && bytes > bytes_max
                });
        if let Some((_, &(seq, _))) = first_without_room {
            self.acknowledge(seq);
        }
    }
}

fn dedup_watermark_ms(keys: &mut View) -> Outcome<u64> {
    let key = dedup_watermark_key(keys);
    let Some(value) = keys.get(key)? else {
        return Ok(0);
    };
    value
        .bytes
        .try_into()
        .map(u64::from_le_bytes)
        .map_err(|_| CORRUPT)
}

fn receipts_key<'a>(keys: &mut View<'a, '_>, client: &[u8]) -> &'a [u8] {
    keys.join(&[&keys.hidden_prefix(b'r'), client])
}

fn dedup_watermark_key<'a>(keys: &mut View<'a, '_>) -> &'a [u8] {
    keys.keep(&keys.hidden_prefix(b'h'))
}
