//! The names under which writes are sent, so that a server can tell a repeat from a new write.
//!
//! A server keeps a receipt for each slot and sender, with the replies that the sender may still
//! ask for. Here each sender has one write under way at most, and a client has as many senders on a
//! slot as it needs. So a receipt holds one reply, and no write ever waits for a stuck one to leave
//! a window.

use crate::{Command, Slot};
use foldhash::HashMap;
use scatterback_protocol::clocks::TOLERANCE_MS;
use scatterback_protocol::slot::SLOT_COUNT;
use scatterback_protocol::stamp::Stamp;
use smallvec::SmallVec;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{SystemTime, UNIX_EPOCH};

/// Hands out the names under which one client sends its writes.
#[derive(Debug)]
pub struct Senders {
    /// Sets this client's senders apart from all others, past and present.
    identity: [u8; 12],
    book: Mutex<Book>,
    /// What is added to this machine's clock.
    correction_ms: AtomicI64,
    /// Its last reading, while it is known to be fast.
    last_fast_ms: AtomicU64,
    clock_ms: fn() -> u64,
}

/// One sender, kept for one write until this is dropped.
pub struct Ticket {
    senders: Arc<Senders>,
    slot: Slot,
    sender: u32,
    seq: i64,
    sent_ms: u64,
    /// The write is not to run any more. The node is asked what became of it instead, and answers
    /// with an array: of the saved reply, or of nothing if the write has not run and never will.
    pub is_settling: bool,
    /// For the next attempt.
    pub stamp: Option<Stamp>,
    /// The four words of a `ONCE` that a proxy's client has chosen, in place of this sender's.
    given: Option<Box<[Vec<u8>; 4]>>,
}

/// Scattered writes look up another slot each time, so what they need of one is small.
#[derive(Debug)]
struct Book {
    /// For each slot, its last number, and a bit for each of its first 64 senders that is in use.
    slots: Vec<[u64; 2]>,
    /// The same bits for each further 64.
    more_in_use: HashMap<(Slot, u32), u64>,
    /// These slots refuse earlier times, although those may not have come yet.
    sent_ms_min: HashMap<Slot, u64>,
}

impl Book {
    fn in_use(&mut self, slot: Slot, group: u32) -> &mut u64 {
        match group {
            0 => &mut self.slots[slot.index()][1],
            _ => self.more_in_use.entry((slot, group)).or_default(),
        }
    }

    fn take_sender(&mut self, slot: Slot) -> u32 {
        let group = (0..).find(|&group| *self.in_use(slot, group) != u64::MAX);
        let group = group.expect("fewer writes are under way than there are numbers");
        let in_use = self.in_use(slot, group);
        let bit = in_use.trailing_ones();
        *in_use |= 1 << bit;
        group * u64::BITS + bit
    }

    /// The number for the slot's next write, and its time if that is `now_ms`.
    fn next_write(&mut self, slot: Slot, now_ms: u64) -> (i64, u64) {
        let last_seq = &mut self.slots[slot.index()][0];
        *last_seq += 1;
        let least = self.sent_ms_min.get(&slot).copied();
        (*last_seq as i64, now_ms.max(least.unwrap_or(0)))
    }
}

impl Senders {
    /// Draws a new identity from the kernel's randomness.
    pub fn new() -> std::io::Result<Senders> {
        let mut identity = [0; 12];
        getrandom::fill(&mut identity)?;
        Ok(Senders::with(identity, own_clock_ms))
    }

    /// For a simulation, which has its own randomness and its own calendar.
    pub fn with(identity: [u8; 12], clock_ms: fn() -> u64) -> Senders {
        Senders {
            identity,
            book: Mutex::new(Book {
                slots: vec![[0; 2]; SLOT_COUNT],
                more_in_use: HashMap::default(),
                sent_ms_min: HashMap::default(),
            }),
            correction_ms: AtomicI64::new(0),
            last_fast_ms: AtomicU64::new(0),
            clock_ms,
        }
    }

    /// A name for one write to this slot.
    pub fn ticket(self: &Arc<Senders>, slot: Slot) -> Ticket {
        let mut book = self.lock();
        let (seq, sent_ms) = book.next_write(slot, self.now_ms());
        Ticket {
            senders: self.clone(),
            slot,
            sender: book.take_sender(slot),
            seq,
            sent_ms,
            is_settling: false,
            stamp: None,
            given: None,
        }
    }

    /// Says what time it is in the cluster, in milliseconds since 1970.
    pub fn set_time(&self, now_ms: u64) {
        let own_ms = (self.clock_ms)();
        let correction_ms = (now_ms as i64).saturating_sub(own_ms as i64);
        self.last_fast_ms.store(own_ms, Relaxed);
        self.correction_ms.store(correction_ms, Relaxed);
    }

    fn now_ms(&self) -> u64 {
        let own_ms = (self.clock_ms)();
        // A fast clock that is set back has probably been mended. If not, a node will say so again.
        if self.correction_ms.load(Relaxed) < 0
            && self.last_fast_ms.swap(own_ms, Relaxed) > own_ms.saturating_add(TOLERANCE_MS)
        {
            self.correction_ms.store(0, Relaxed);
        }
        own_ms.saturating_add_signed(self.correction_ms.load(Relaxed))
    }

    fn lock(&self) -> MutexGuard<'_, Book> {
        self.book.lock().expect("nothing panics under this lock")
    }
}

impl Ticket {
    /// For a write whose slot only the node knows, so that what one slot has demanded is no guide.
    pub fn for_any_slot(mut self) -> Ticket {
        self.sent_ms = self.senders.now_ms();
        self
    }

    /// Has the write go under a client's own name, `seq`, `acked` and `sent-ms`.
    pub fn give(&mut self, words: [Vec<u8>; 4]) {
        self.is_settling = words[2].eq_ignore_ascii_case(b"settle");
        self.given = Some(Box::new(words));
    }

    /// Whether it has been [given](Self::give) its words.
    pub fn is_given(&self) -> bool {
        self.given.is_some()
    }

    /// Makes it the name of a new write by the same sender. Once that has run, no attempt under the
    /// old name can.
    pub fn renew(&mut self) {
        let now_ms = self.senders.now_ms().max(self.sent_ms);
        (self.seq, self.sent_ms) = self.senders.lock().next_write(self.slot, now_ms);
        self.is_settling = false;
    }

    /// If this refusal says that the write's time is too early, gives it and later writes to the
    /// slot the time that the refusal names, and returns true. Every attempt so far must be known
    /// to have had no effect, or the write could run twice.
    pub fn postdate(&mut self, refusal: &str) -> bool {
        let named = (refusal.strip_prefix("FORGOTTEN "))
            .and_then(|text| text.rsplit_once(" a sent-ms of at least ")?.1.parse().ok());
        let Some(least) = named.filter(|&least| least > self.sent_ms && !self.is_settling) else {
            return false;
        };
        self.sent_ms = least;
        self.senders.lock().sent_ms_min.insert(self.slot, least);
        true
    }

    /// Whether this error refuses the write's time, and an earlier one may pass.
    pub fn is_too_late(&self, error: &str) -> bool {
        self.earlier_time(error).is_some()
    }

    fn earlier_time(&self, error: &str) -> Option<u64> {
        let rest = error.strip_prefix("ERR sent-ms is too far ahead")?;
        let named = (rest.rsplit_once(" shows ")).and_then(|it| it.1.parse().ok());
        let now_ms = named.unwrap_or_else(|| self.senders.now_ms());
        (!self.is_settling && !self.is_given() && now_ms < self.sent_ms).then_some(now_ms)
    }

    /// If this error says that the write's time is too late, gives it and all later writes the
    /// cluster's. This machine's clock may be fast, or a postdated write may have turned out to be on
    /// another slot. The condition of [`Self::postdate`] applies.
    pub fn backdate(&mut self, error: &str) -> bool {
        let Some(now_ms) = self.earlier_time(error) else {
            return false;
        };
        self.sent_ms = now_ms;
        self.senders.set_time(now_ms);
        self.senders.lock().sent_ms_min.remove(&self.slot);
        true
    }

    /// Each slot has its own numbers. So the name holds the slot, in case the write turns out to be on
    /// another one, as a script's can.
    fn name(&self) -> [u8; 18] {
        let mut name = [0; 18];
        name[..12].copy_from_slice(&self.senders.identity);
        name[12..16].copy_from_slice(&self.sender.to_le_bytes());
        name[16..].copy_from_slice(&u16::from(self.slot).to_le_bytes());
        name[17] |= scatterback_protocol::pubsub::MADE_UP_NAME;
        name
    }

    /// Appends `ONCE sender seq acked sent-ms command...`. Acknowledging all before it also
    /// keeps a write that this sender gave up from taking effect after this one.
    pub fn encode(&self, command: &Command, wire: &mut Vec<u8>) {
        let name = self.name();
        let [mut seq, mut acked, mut sent_ms] = [itoa::Buffer::new(); 3];
        let [name, seq, acked, sent_ms] = match &self.given {
            Some(words) => words.each_ref().map(Vec::as_slice),
            None => [
                &name[..],
                seq.format(self.seq).as_bytes(),
                acked.format(self.seq - 1).as_bytes(),
                sent_ms.format(self.sent_ms).as_bytes(),
            ],
        };
        let acked = if self.is_settling { b"SETTLE" } else { acked };
        let mut time = SmallVec::<[u8; 64]>::from_slice(sent_ms);
        if let Some(stamp) = &self.stamp {
            stamp.encode(|bytes| time.extend_from_slice(bytes));
        }
        command.encode_after(&[b"ONCE", name, seq, acked, &time], wire);
    }
}

fn own_clock_ms() -> u64 {
    let since = SystemTime::now().duration_since(UNIX_EPOCH);
    since.unwrap_or_default().as_millis() as u64
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let (group, bit) = (self.sender / u64::BITS, self.sender % u64::BITS);
        *self.senders.lock().in_use(self.slot, group) &= !(1 << bit);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fast_clock_is_corrected_until_it_is_mended() {
        static CLOCK_MS: AtomicU64 = AtomicU64::new(900_000);
        let senders = Arc::new(Senders::with([0; 12], || CLOCK_MS.load(Relaxed)));
        let take = || senders.ticket(Slot::default());
        let refusal = "ERR sent-ms is too far ahead of this node's clock, which shows 5000";
        let mut ticket = take();
        assert!(ticket.backdate(refusal) && !ticket.backdate(refusal));
        for (own_ms, expected_ms) in [(901_000, 6000), (7000, 7000)] {
            CLOCK_MS.store(own_ms, Relaxed);
            assert_eq!(take().sent_ms, expected_ms);
        }
    }

    #[test]
    fn no_two_tickets_share_a_sender_and_a_free_one_is_used_again() {
        let senders = Arc::new(Senders::with([0; 12], || 0));
        let take = || senders.ticket(Slot::default());
        let mut tickets = Vec::from_iter((0..200).map(|_| take()));
        assert!(tickets.iter().map(|it| it.sender).eq(0..200));
        tickets.retain(|it| ![7, 130].contains(&it.sender));
        assert_eq!([take(), take(), take()].map(|it| it.sender), [7, 130, 200]);
    }
}
