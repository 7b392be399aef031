//! Exactly once, after RAMCloud's RIFL: a request's reply is saved in the same record as its
//! writes, and a duplicate gets that reply and is not run.
//!
//! ```text
//! hidden 'r' client  -> Receipts: that client's unacknowledged replies in this slot
//! hidden 'q' seq n client -> Page: part n of a reply that is too long to be among those
//! hidden 'h'         -> Dedup watermark:  the latest sending time in any receipts that this slot
//! has dropped
//! ```
//!
//! Receipts lie in their slot, so they follow it through recovery like any key. Those of a quiet
//! client are dropped in the record that raises the dedup watermark, and a request without a
//! receipt runs only if it was sent after the dedup watermark. So clocks decide when to forget, but
//! never whether a request runs twice. If all clocks have been fast, the dedup watermark may lie in
//! the future. The refusal names it, so that a new request can be sent with a time just above it.

use crate::families::channels::NO_ROOM;
use crate::outcome::{CORRUPT, Cause, Outcome, Stop, refused};
use crate::pubsub::Publication;
use crate::request::Call;
use crate::view::{REQUEST_WORK_MAX, View};
use scatterback_log::Kind;
use scatterback_probes::{Mark, Mutant};
use scatterback_protocol::losses::Losses;
use scatterback_protocol::pubsub::MADE_UP_NAME;
use scatterback_protocol::{Slot, Time};
use scatterback_spec::SETTLED_UNRUN;
use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;

const FORGOTTEN: Stop =
    refused("FORGOTTEN this request may have run before, and its reply is no longer kept");
const REPLIES_MAX: usize = 512;
/// The most that the encoding adds to a list of replies, and to each of them.
const OVERHEAD_BYTES: usize = 42;
const REPLY_OVERHEAD_BYTES: usize = 14;
/// A request that runs this long after it was first sent has that time noted in its receipt.
const LATE_MS: u64 = 10_000;
/// No reply begins with this. In a receipt, it is followed by the number of the reply's parts.
const IN_PARTS: u8 = 0;
/// A duplicate is answered in one turn, and so many take about 10 ms.
const PARTS_MAX: usize = 64;
/// Nor with this. It is followed by a length in four bytes, so many bytes of the request's messages, and the reply.
const WITH_MESSAGES: u8 = 1;
/// Of longer messages only the channels are kept. The less room the receipts have left, the nearer it is to the least.
const MESSAGE_BYTES: RangeInclusive<usize> = 512..=64 << 10;

/// What the node keeps about `ONCE` outside its log.
#[derive(Default)]
pub struct Ledger {
    /// How many requests found no receipts of their client in their slot, since the sweeper last looked.
    pub begun: usize,
    /// How many losses have left scars, and since when this node knows of them all.
    pub wounds: (usize, Time),
}

impl Ledger {
    #[inline]
    pub fn follow_losses(&mut self, now: Time, losses: &Losses) {
        if self.wounds.0 != losses.wounds().len() {
            self.wounds = (losses.wounds().len(), now);
        }
    }
}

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
    /// The request is not to run any more, and the client asks what became of it.
    pub is_settling: bool,
    /// Its stamp shows that it reached its door after so many losses with scars.
    pub wounds_before: usize,
}

impl RequestId<'_> {
    /// Whether no attempt can have run before a loss. A door knows that only of the names that it has made up, which
    /// end in their slot. Such a request also acknowledges all earlier ones.
    fn is_newer_than_losses(&self, keys: &View) -> bool {
        let [low, high] = u16::from(keys.slot()).to_le_bytes();
        self.client.get(16..) == Some(&[low, high | MADE_UP_NAME])
            && self.acked + 1 == self.seq
            && self.wounds_before == keys.losses().wounds().len()
    }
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
    /// When a request last ran long after it was sent, as a blocking pop can. Unless it is 0, it
    /// follows the other fields, where older builds ignore it.
    #[serde(skip)]
    ran_late_ms: u64,
}

/// Runs `body`, which writes the whole reply, unless it has an id and has run under that before.
pub fn run_once<'a, 'log>(
    call: &mut Call<'a, 'log>,
    id: Option<RequestId>,
    body: impl FnOnce(&mut Call<'a, 'log>) -> Outcome,
) -> Outcome {
    let Some(id) = id else { return body(call) };
    (call.first_sent_ms, call.is_settling) = (Some(id.sent_ms), id.is_settling);
    if call.names_no_key {
        call.script_seed = Some(id.seed());
    }
    if call.slot.is_none() {
        body(call)?;
        // Without keys, only a message can be an effect. The receipt then lies in its channel's
        // slot.
        let needed = call.publications.first().map(|it| Slot::of(it.channel()));
        if id.is_settling {
            call.reply.rewind(0);
            answer_settling(call, SETTLED_UNRUN);
        }
        return needed.map_or(Ok(()), |slot| Err(Stop::Held(slot, Cause::NoSlot)));
    }
    let key = receipts_key(&mut call.keys, id.client);
    let lead_ms_max = call.receipts_kept.as_millis() as u64 / 2;
    let mut receipts = match call.keys.get(key) {
        Ok(Some(value)) => Receipts::decode(value.bytes)?,
        Err(stop) if !stop.is_torn() => return Err(stop),
        none => {
            call.ledger.begun += 1;
            // The lost receipts may be of requests from a fast clock (rule: scars-refuse-what-is-lost).
            let (stored_ms, keys) = (dedup_watermark_ms(&mut call.keys)?, &call.keys);
            let lost_ms = match none {
                Err(_) if !Mutant::LostReceiptIsAbsent.is_on() => Some(wounded_until_ms(keys)),
                _ if Mutant::EndedScarSparesReceipts.is_on() => None,
                _ => keys.losses().ended_until_ms(keys.slot(), 0, stored_ms),
            };
            let lead_ms = || u64::from(!id.is_newer_than_losses(keys)) * lead_ms_max;
            Receipts {
                dedup_watermark_ms: stored_ms.max(lost_ms.map_or(0, |it| it + lead_ms())),
                ..Receipts::default()
            }
        }
    };
    let place = match receipts
        .replies
        .binary_search_by_key(&id.seq, |&(seq, _)| seq)
    {
        Ok(place) if id.is_settling => {
            let saved = repeat(call, id, receipts.replies[place].1)?;
            answer_settling(call, saved);
            return Ok(());
        }
        Ok(place) if !Mutant::DuplicateRunsAgain.is_on() => {
            Mark::DuplicateAnswered.hit();
            let saved = repeat(call, id, receipts.replies[place].1)?;
            call.reply.encoded(saved);
            return Ok(());
        }
        Ok(place) | Err(place) => place,
    };
    if id.seq <= receipts.acked {
        return Err(FORGOTTEN);
    }
    // An accepted loss may have taken the receipt, and left the request's writes.
    let lost_ms = (call.keys.losses()).receipts_lost_until_ms(call.slot.unwrap_or_default());
    let lost_ms = lost_ms.max(receipts.dedup_watermark_ms);
    if id.sent_ms <= lost_ms {
        let least = dedup_watermark_ms(&mut call.keys)?
            .max(lost_ms)
            .saturating_add(1);
        return Err(Stop::Refused(
            format!("FORGOTTEN this request may have run before; a new one needs a sent-ms of at least {least}").into(),
        ));
    }
    // Its receipt would stay until that time had passed. But a doubt must be settled all the same.
    let calendar = call.keys.calendar.by_clocks();
    if !id.is_settling
        && id.sent_ms > calendar.date_max_ms(call.keys.rough_ms()).saturating_add(lead_ms_max)
        && id.sent_ms > dedup_watermark_ms(&mut call.keys)?.max(lost_ms).saturating_add(1)
        // Only a node that knows the time may say so.
        && id.sent_ms > calendar.date_ms(call.keys.now_ms())
    {
        let now_ms = calendar.date_ms(call.keys.now_ms());
        return Err(Stop::Refused(
            format!("ERR sent-ms is too far ahead of this node's clock, which shows {now_ms}")
                .into(),
        ));
    }
    let reply = if id.is_settling {
        answer_settling(call, SETTLED_UNRUN);
        SETTLED_UNRUN
    } else {
        body(call)?;
        // A client that has named its own request may ask twice, and must get the counts that the receipt has.
        if id.client.last() < Some(&MADE_UP_NAME) {
            (call.publications.iter_mut()).for_each(|it| it.tally = None);
        }
        match with_messages(call, &receipts)? {
            Some(held) => held,
            None => call.data.reply.written(),
        }
    };
    receipts.replies.insert(place, (id.seq, reply));
    let date_ms = calendar.date_ms(call.data.keys.rough_ms());
    if date_ms > id.sent_ms.saturating_add(LATE_MS) {
        receipts.ran_late_ms = date_ms;
    }
    receipts.last_sent_ms = receipts.last_sent_ms.max(id.sent_ms);
    receipts.acked = receipts.acked.max(id.acked);
    receipts.trim(call.data.keys.value_bytes_max());
    receipts.drop_acknowledged(&mut call.data.keys, id.client);
    let encoded = call.data.keys.keep(&receipts.encode()?);
    call.keys.put(key, Kind::Receipts, None, encoded);
    Ok(())
}

/// For a job under `ONCE`. If its reply is too long for a receipt, this writes it in parts, and returns what
/// the receipt is to hold in its place.
pub fn save_in_parts(
    keys: &mut View,
    (client, seq): (&[u8], u64),
    reply: &[u8],
) -> Outcome<Option<[u8; 2]>> {
    if reply.len() <= keys.value_bytes_max() {
        return Ok(None);
    }
    let parts = reply.chunks(keys.value_bytes_max() / 4);
    if parts.len() > PARTS_MAX {
        let most = keys.value_bytes_max() / 4 * PARTS_MAX;
        let why = format!(
            "ERR within ONCE a reply may have {most} bytes, so the request has had no effect"
        );
        return Err(Stop::Refused(why.into()));
    }
    let count = parts.len() as u8;
    for (number, part) in (0..).zip(parts) {
        let (key, part) = (part_key(keys, client, seq, number), keys.keep(part));
        keys.put(key, Kind::Page, None, part);
    }
    Ok(Some([IN_PARTS, count]))
}

/// What the receipt is to hold of a request that has published. Its master may die before the messages have gone
/// out (rule: receipts-keep-messages).
fn with_messages<'a>(call: &mut Call<'a, '_>, earlier: &Receipts) -> Outcome<Option<&'a [u8]>> {
    if call.publications.is_empty() || Mutant::ReceiptLacksMessages.is_on() {
        return Ok(None);
    }
    let Some(first) = call.pubsub.with(|it| it.next_origin())? else {
        return Ok(None);
    };
    let replies = earlier.replies.iter().map(|it| it.1.len()).sum::<usize>();
    let room =
        (call.keys.value_bytes_max() / 2).saturating_sub(replies + call.reply.written().len());
    let bytes_max = room.clamp(*MESSAGE_BYTES.start(), *MESSAGE_BYTES.end());
    let messages = Publication::keep_all(&call.publications, first, bytes_max);
    let length = (messages.len() as u32).to_le_bytes();
    let parts = [
        &[WITH_MESSAGES][..],
        &length,
        &messages,
        call.data.reply.written(),
    ];
    Ok(Some(call.data.keys.join(&parts)))
}

/// The messages, and the rest.
fn split_messages(held: &[u8]) -> (&[u8], &[u8]) {
    let split = || {
        let (length, rest) = held.strip_prefix(&[WITH_MESSAGES])?.split_first_chunk()?;
        rest.split_at_checked(u32::from_le_bytes(*length) as usize)
    };
    split().unwrap_or((&[], held))
}

/// Returns the reply of a request that has run before. If that was at another master, its messages go out again.
fn repeat<'r, 'log: 'r>(
    call: &mut Call<'_, 'log>,
    id: RequestId,
    held: &'r [u8],
) -> Outcome<&'r [u8]> {
    call.is_repeated = true;
    let (messages, held) = split_messages(held);
    if !messages.is_empty() {
        let (mine, has_room) = call.pubsub.with(|it| (it.next_origin(), it.has_room()))?;
        let mine = (has_room.then_some(mine).ok_or(NO_ROOM)?).map(|it| it.incarnation);
        let mut messages = bytes::Bytes::copy_from_slice(messages);
        let all = std::iter::from_fn(|| Publication::split_off(&mut messages));
        let is_foreign =
            |it: &Publication| it.origin().is_some_and(|it| Some(it.incarnation) != mine);
        call.publications.extend(all.filter(is_foreign));
    }
    saved_reply(&mut call.keys, id, held)
}

/// The reply for which a receipt holds this.
fn saved_reply<'r, 'log: 'r>(
    keys: &mut View<'_, 'log>,
    id: RequestId,
    held: &'r [u8],
) -> Outcome<&'r [u8]> {
    let &[IN_PARTS, count] = held else {
        return Ok(held);
    };
    let mut parts = Vec::new();
    keys.work_max = REQUEST_WORK_MAX;
    keys.gather(0..count, |keys, number| {
        let key = part_key(keys, id.client, id.seq, number);
        // The request has run, and -TORN would say that it has not.
        let part = keys
            .get(key)
            .map_err(|it| if it.is_torn() { FORGOTTEN } else { it });
        parts.push(part?.ok_or(FORGOTTEN)?.bytes);
        Ok(())
    })?;
    Ok(keys.join(&parts))
}

fn part_key<'a>(keys: &mut View<'a, '_>, client: &[u8], seq: u64, number: u8) -> &'a [u8] {
    keys.join(&[
        &keys.hidden_prefix(b'q'),
        &seq.to_le_bytes(),
        &[number],
        client,
    ])
}

/// An array of the request's saved reply, or an empty one if it has not run and never will. No
/// refusal can pass for either.
fn answer_settling(call: &mut Call, saved: &[u8]) {
    if saved == SETTLED_UNRUN {
        call.reply.array(0);
    } else {
        call.reply.array(1);
        call.reply.encoded(saved);
    }
}

/// Has the keys fetched that [`run_once`] reads for this client.
pub fn foresee(keys: &mut View, client: &[u8]) -> Outcome {
    let (receipts, dedup_watermark) = (receipts_key(keys, client), dedup_watermark_key(keys));
    keys.foresee(receipts)?;
    keys.foresee(dedup_watermark)
}

/// Drops a client's receipts, if it has sent nothing for `kept_ms`.
pub fn sweep<'a>(keys: &mut View<'a, '_>, key: &'a [u8], receipts: &[u8], kept_ms: u64) -> Outcome {
    let mut receipts = Receipts::decode(receipts)?;
    let (last_sent_ms, ran_late_ms) = (receipts.last_sent_ms, receipts.ran_late_ms);
    let until_ms = last_sent_ms.max(ran_late_ms).saturating_add(kept_ms);
    if !keys.is_past(Some(keys.calendar.by_clocks().steady_ms(until_ms))) {
        return Ok(());
    }
    Mark::ReceiptsDropped.hit();
    keys.delete(key);
    receipts.acked = u64::MAX;
    receipts.drop_acknowledged(keys, &key[keys.hidden_prefix(b'r').len()..]);
    if last_sent_ms > dedup_watermark_ms(keys)? && !Mutant::ForgetWithoutDedupWatermark.is_on() {
        let (key, value) = (
            dedup_watermark_key(keys),
            keys.keep(&last_sent_ms.to_le_bytes()),
        );
        keys.put(key, Kind::DedupWatermark, None, value);
    }
    Ok(())
}

impl RequestId<'_> {
    /// The same for each attempt, at any node. It is the FNV-1a hash of the id.
    fn seed(&self) -> u64 {
        let numbers = [self.seq, self.sent_ms].map(u64::to_le_bytes);
        let bytes = self.client.iter().chain(numbers.as_flattened());
        bytes.fold(0xcbf2_9ce4_8422_2325, |hash, &byte| {
            (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3)
        })
    }
}

impl<'v> Receipts<'v> {
    fn decode(bytes: &'v [u8]) -> Outcome<Self> {
        let (mut receipts, rest) = postcard::take_from_bytes::<Self>(bytes).map_err(|_| CORRUPT)?;
        receipts.ran_late_ms = rest.first_chunk().map_or(0, |it| u64::from_le_bytes(*it));
        Ok(receipts)
    }

    fn encode(&self) -> Outcome<Vec<u8>> {
        let replies = self
            .replies
            .iter()
            .map(|it| REPLY_OVERHEAD_BYTES + it.1.len());
        let bytes = Vec::with_capacity(OVERHEAD_BYTES + replies.sum::<usize>());
        let mut bytes = postcard::to_extend(self, bytes).map_err(|_| CORRUPT)?;
        if self.ran_late_ms > 0 {
            bytes.extend(self.ran_late_ms.to_le_bytes());
        }
        Ok(bytes)
    }

    fn drop_acknowledged(&mut self, keys: &mut View, client: &[u8]) {
        for (seq, held) in self.replies.extract_if(.., |it| it.0 <= self.acked) {
            if let &[IN_PARTS, count] = split_messages(held).1 {
                for number in 0..count {
                    let key = part_key(keys, client, seq, number);
                    keys.delete(key);
                }
            }
        }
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
            self.acked = self.acked.max(seq);
        }
    }
}

fn dedup_watermark_ms(keys: &mut View) -> Outcome<u64> {
    let key = dedup_watermark_key(keys);
    let value = match keys.get(key) {
        Ok(Some(value)) => value,
        Ok(None) => return Ok(0),
        Err(stop) if stop.is_torn() => return Ok(wounded_until_ms(keys)),
        Err(stop) => return Err(stop),
    };
    value
        .bytes
        .try_into()
        .map(u64::from_le_bytes)
        .map_err(|_| CORRUPT)
}

fn wounded_until_ms(keys: &View) -> u64 {
    keys.losses().wounded_until_ms(keys.slot())
}

fn receipts_key<'a>(keys: &mut View<'a, '_>, client: &[u8]) -> &'a [u8] {
    keys.join(&[&keys.hidden_prefix(b'r'), client])
}

fn dedup_watermark_key<'a>(keys: &mut View<'a, '_>) -> &'a [u8] {
    keys.keep(&keys.hidden_prefix(b'h'))
}
