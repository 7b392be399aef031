//! A connection's replies, in order, each kept back until what it shows is saved.

use scatterback_log::{Log, prefetch};
use scatterback_protocol::{Seq, Time};
use scatterback_resp::reply::Reply;
use std::collections::VecDeque;

/// Beyond these, the connection's requests wait. The room is generous because many clients write a
/// whole pipeline before they read anything.
const UNSENT_BYTES_MAX: usize = 8 << 20;
const GATES_MAX: usize = 4096;
/// The log is saved in order, so a write waits for all that is unsaved before it. This much keeps
/// the backups busy, and more would only lengthen that wait.
const LONG_BACKLOG_BYTES: usize = 5 << 18;
/// How much of a long backlog one connection may have written before it waits for its own writes.
/// A bulk loader then delays other clients' writes by about one trip to the backups.
const BACKLOG_SHARE_BYTES: usize = 64 << 10;
/// Nothing makes publishers wait, so a subscriber that is this far behind is closed, as in Redis.
const FLOODED_BYTES: usize = 32 << 20;

#[derive(Default)]
pub struct Output {
    pub reply: Reply,
    /// Where in the whole stream the buffer starts.
    offset: usize,
    /// How much of the buffer the driver has sent.
    sent: usize,
    /// In the order of both their offsets and their numbers.
    gates: VecDeque<Gate>,
    /// None while it is empty, since few connections ever need it.
    undelivered: Option<Box<Undelivered>>,
    /// What the connection's requests have appended to the log, and is not saved yet.
    unsaved_bytes: usize,
    /// It has its share of a long backlog, and runs nothing until some of that is saved.
    is_throttled: bool,
    /// Where in the whole stream the replies end, once they are cut off.
    end: Option<Box<usize>>,
}

/// Nothing from `offset` on may be sent until `seq` is saved.
#[derive(Clone, Copy)]
pub struct Gate {
    offset: usize,
    pub seq: Seq,
    pub since: Time,
    /// What the request appended to the log.
    appended_bytes: usize,
}

/// Offsets with tickets, both rising. Nothing from an offset on may be sent until the messages that
/// its ticket stands for are delivered.
#[derive(Default)]
struct Undelivered(VecDeque<(usize, u64)>);

impl Output {
    /// Keeps back the reply just written, and so all later ones.
    pub fn gate(&mut self, seq: Seq, appended_bytes: usize, now: Time) {
        if self.gates.back().is_none_or(|last| last.seq < seq) {
            self.unsaved_bytes += appended_bytes;
            self.gates.push_back(Gate {
                offset: self.offset_of_reply(),
                seq,
                since: now,
                appended_bytes,
            });
        }
    }

    /// Keeps back the reply just written until [`Self::release_delivered`] is given this ticket.
    pub fn await_delivery(&mut self, ticket: u64) {
        let offset = self.offset_of_reply();
        (self.undelivered.get_or_insert_default().0).push_back((offset, ticket));
    }

    pub fn release_delivered(&mut self, ticket: u64) {
        self.undelivered.take_if(|undelivered| {
            while undelivered.0.pop_front_if(|it| it.1 <= ticket).is_some() {}
            undelivered.0.is_empty()
        });
    }

    /// Puts another integer in the place of one, in the reply that waits for this ticket.
    pub fn recount(&mut self, ticket: u64, position: usize, (old, new): (u64, u64)) {
        let waiting = self.undelivered.as_mut().filter(|_| self.end.is_none());
        let Some(Undelivered(waiting)) = waiting.map(Box::as_mut) else {
            return;
        };
        let Ok(index) = waiting.binary_search_by_key(&ticket, |it| it.1) else {
            return;
        };
        let (at, [old, new]) = (
            waiting[index].0 + position,
            [old, new].map(|it| format!(":{it}\r\n")),
        );
        let place = at - self.offset..at - self.offset + old.len();
        if self.reply.bytes.get(place.clone()) != Some(old.as_bytes()) {
            return;
        }
        self.reply.bytes.splice(place, new.bytes());
        if old.len() != new.len() {
            let gates = self.gates.iter_mut().map(|it| &mut it.offset);
            let offsets = gates.chain(waiting.iter_mut().map(|it| &mut it.0));
            (offsets.filter(|it| **it > at)).for_each(|it| *it = *it + new.len() - old.len());
        }
    }

    pub fn awaits_delivery(&self) -> bool {
        self.undelivered.is_some()
    }

    /// Takes away the room for further replies if this connection has its share of the backlog.
    pub fn throttle(&mut self, backlog_bytes: usize) {
        self.is_throttled =
            self.unsaved_bytes >= BACKLOG_SHARE_BYTES && backlog_bytes >= LONG_BACKLOG_BYTES;
    }

    pub fn prefetch(&self) {
        prefetch(self.reply.bytes.as_ptr());
        prefetch(self.gates.as_slices().0.as_ptr());
    }

    pub fn first_gate(&self) -> Option<Gate> {
        self.gates.front().copied()
    }

    /// What the newest reply waits for.
    pub fn last_gate(&self) -> Option<Seq> {
        self.gates.back().map(|gate| gate.seq)
    }

    pub fn release_saved(&mut self, log: &Log) {
        while let Some(gate) = self.gates.pop_front_if(|gate| log.is_saved(gate.seq)) {
            self.unsaved_bytes -= gate.appended_bytes;
            self.is_throttled = false;
        }
    }

    /// Drops the replies that are kept back, and keeps those that the driver may send.
    pub fn discard_gated(&mut self) {
        self.reply.bytes.truncate(self.released_end());
        self.gates.clear();
        self.undelivered = None;
        (self.unsaved_bytes, self.is_throttled) = (0, false);
        // All that is left may have been sent already, and an empty buffer must start at 0.
        self.advance(0);
    }

    /// Nothing that is written from now on is released. The client would take it for the reply to
    /// an earlier request, or for a part of that.
    pub fn cut_off(&mut self) {
        self.end = Some(Box::new(self.offset + self.released_end()));
    }

    pub fn is_cut_off(&self) -> bool {
        self.end.is_some()
    }

    pub fn released(&self) -> &[u8] {
        &self.reply.bytes[self.sent..self.released_end()]
    }

    pub fn advance(&mut self, sent: usize) {
        assert!(
            sent <= self.released().len(),
            "the driver sent more than was released"
        );
        self.sent += sent;
        // Moving the rest of a very long reply to the front would take too long.
        if self.sent >= self.len() * if self.is_full() { 8 } else { 1 } {
            self.reply.bytes.drain(..self.sent);
            self.offset += std::mem::take(&mut self.sent);
        }
    }

    /// Puts replies ahead of all that are unsent, which so move along the stream.
    pub fn put_back(&mut self, bytes: &[u8]) {
        (self.reply.bytes).splice(self.sent..self.sent, bytes.iter().copied());
        let gates = self.gates.iter_mut().map(|it| &mut it.offset);
        let undelivered = self.undelivered.iter_mut().flat_map(|it| &mut it.0);
        let offsets = (gates.chain(undelivered.map(|it| &mut it.0))).chain(self.end.as_deref_mut());
        offsets.for_each(|it| *it += bytes.len());
    }

    /// Where in the whole stream the sent replies end, and where all of them do.
    pub fn ends(&self) -> (usize, usize) {
        (
            self.offset + self.sent,
            self.offset + self.reply.bytes.len(),
        )
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Whether so much is unsent that the client cannot be keeping up with its subscriptions.
    pub fn is_flooded(&self) -> bool {
        self.len() > FLOODED_BYTES
    }

    /// Whether it holds too many bytes. It can also lack room because too much is unsaved.
    pub fn is_full(&self) -> bool {
        self.len() >= UNSENT_BYTES_MAX
    }

    pub fn has_room(&self) -> bool {
        !self.is_full()
            && self.gates.len() + self.undelivered.as_ref().map_or(0, |it| it.0.len()) < GATES_MAX
            && !self.is_throttled
    }

    pub fn footprint(&self) -> usize {
        self.reply.bytes.capacity() + self.gates.capacity() * size_of::<Gate>()
    }

    /// Gives back the room beyond `spare_bytes`, if none of it is in use.
    pub fn trim(&mut self, spare_bytes: usize) {
        if self.is_empty() && self.footprint() > spare_bytes {
            (self.reply.bytes, self.gates) = (Vec::new(), VecDeque::new());
        }
    }

    fn len(&self) -> usize {
        self.reply.bytes.len() - self.sent
    }

    fn released_end(&self) -> usize {
        let unsaved = self.gates.front().map(|gate| gate.offset);
        let undelivered = self.undelivered.as_ref().and_then(|it| it.0.front());
        let first = match &self.end {
            Some(end) => Some(**end),
            None => unsaved.into_iter().chain(undelivered.map(|it| it.0)).min(),
        };
        first.map_or(self.reply.bytes.len(), |end| end - self.offset)
    }

    fn offset_of_reply(&self) -> usize {
        self.offset + self.reply.bytes.len() - self.reply.written().len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn discarding_all_that_is_unsent_leaves_a_buffer_that_can_be_trimmed() {
        let mut output = Output::default();
        output.reply.error("sent");
        output.gates.push_back(Gate {
            offset: output.len(),
            seq: Seq(1),
            since: Time(0),
            appended_bytes: 0,
        });
        output.reply.error("longer, and never saved");
        output.advance(output.released().len());
        output.discard_gated();
        output.trim(0);
        assert_eq!(output.released(), b"");
    }
}
