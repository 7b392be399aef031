//! A client's replies, put back in the order of its requests and written to its socket.

use crate::clients::{Charge, Client, Latch};
use crate::commands::plan::MESSAGES_DROPPED;
use crate::commands::pubsub::MESSAGE_LOST;
use crate::gates::Pass;
use crate::machine::{GIVEN_UP, Place};
use crate::message::{Message, Share};
use scatterback_protocol::Time;
use scatterback_resp::frames;
use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::Notify;

/// The most requests of one client that may be under way.
const WINDOW_MAX: usize = 512;
/// Fewer may be if their requests, or the replies that they are expected to get, are larger than
/// this together. So a client that fetches large values leaves room on the links that it shares.
const WINDOW_BYTES: usize = 2 << 20;
/// What a new client's replies are expected to take.
const FIRST_REPLY_BYTES: usize = 32 << 10;
/// A client with larger replies is kept apart from the others.
const BULK_REPLY_BYTES: usize = 64 << 10;
/// So is one with so many slow replies among its last 32. Its pipeline is kept shallow.
const SLOW_REPLIES_MIN: u32 = 4;
/// The most requests of one client that those of a client without a pipeline may have to wait for.
const SHALLOW_MAX: usize = 16;

/// What an empty buffer of a client may keep for next time. It is not charged.
pub const IDLE_BYTES: usize = 1 << 10;
/// Replies wait in pieces of this size. One growing buffer would leave as much again behind, and be freed only whole.
const PIECE_BYTES: usize = 64 << 10;
/// A shorter message is copied, so that it can leave in one write with others.
const SHARED_BYTES_MIN: usize = 4 << 10;

pub struct Output {
    client: Rc<Client>,
    state: RefCell<State>,
    has_unsent: Notify,
    /// It is dropped when all requests are answered.
    pub pass: RefCell<Option<Pass>>,
    /// The socket takes no more replies.
    pub has_failed: Latch,
    /// A request has been answered, or replies have been sent.
    progress: Notify,
    is_progress_awaited: Cell<bool>,
    /// The last request that has ended and may yet take effect, whether or not the client wanted its reply.
    last_doubt: Cell<Option<u64>>,
    /// When the client sent its present input, it may have had the replies to so many requests.
    seen: Cell<u64>,
    /// The same for its input from this byte on.
    seen_later: Cell<Option<(u64, usize)>>,
}

/// Which replies the client wants, as `CLIENT REPLY` says.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Wanted {
    All,
    None,
    /// All but the next so many.
    AfterSkipping(u8),
}

struct State {
    wanted: Wanted,
    /// The client has hung up while a reply was due to it.
    has_left_waiting: bool,
    /// The requests from the oldest that is unanswered on.
    pending: VecDeque<Pending>,
    first: u64,
    /// The largest of the latest replies.
    reply_bytes: usize,
    /// A bit for each of the latest reads, which is set if it held up others on its link.
    slow_replies: u32,
    /// It ends with a whole reply, so that a published message can follow at any time.
    unsent: Unsent,
    /// Messages wait until so many requests have been answered.
    messages_after: u64,
    /// Those that wait, each with that number as it was when they came.
    messages: VecDeque<(u64, Piece)>,
    sending_bytes: usize,
    is_discarded: bool,
    charge: Charge,
}

#[derive(Default)]
struct Unsent {
    /// They come before `last`.
    full: VecDeque<Piece>,
    full_bytes: usize,
    last: Vec<u8>,
}

enum Piece {
    Own(Vec<u8>),
    Shared(Share),
}

enum Pending {
    Request { bytes: usize, is_wanted: bool },
    Reply(Vec<u8>),
}

impl Output {
    pub fn new(client: &Rc<Client>) -> Output {
        Output {
            client: client.clone(),
            state: RefCell::new(State {
                wanted: Wanted::All,
                has_left_waiting: false,
                pending: VecDeque::new(),
                first: 0,
                reply_bytes: FIRST_REPLY_BYTES,
                slow_replies: 0,
                unsent: Unsent::default(),
                messages_after: 0,
                messages: VecDeque::new(),
                sending_bytes: 0,
                is_discarded: false,
                charge: Charge::new(client, 0),
            }),
            has_unsent: Notify::new(),
            pass: RefCell::default(),
            has_failed: Latch::default(),
            progress: Notify::new(),
            is_progress_awaited: Cell::new(false),
            last_doubt: Cell::new(None),
            seen: Cell::new(0),
            seen_later: Cell::new(None),
        }
    }

    pub fn client(&self) -> &Rc<Client> {
        &self.client
    }

    /// Keeps the next place for the reply to a request of this size.
    pub fn reserve(&self, bytes: usize) -> Place {
        let mut state = self.state.borrow_mut();
        let is_wanted = matches!(state.wanted, Wanted::All | Wanted::AfterSkipping(0));
        if let Wanted::AfterSkipping(count) = &mut state.wanted {
            *count = count.saturating_sub(1);
        }
        state
            .pending
            .push_back(Pending::Request { bytes, is_wanted });
        self.client
            .set_request_bytes(self.client.request_bytes() + bytes);
        state.charge.add(bytes);
        Place(state.first + state.pending.len() as u64 - 1)
    }

    /// Applies from the next place on. As in Redis, skipping does not turn replies back on.
    pub fn want(&self, wanted: Wanted) {
        let state = &mut *self.state.borrow_mut();
        if state.wanted != Wanted::None || wanted == Wanted::All {
            state.wanted = wanted;
        }
    }

    pub fn fill(&self, Place(place): Place, reply: &[u8]) {
        let state = &mut *self.state.borrow_mut();
        let position = (place - state.first) as usize;
        let Pending::Request { bytes, is_wanted } = state.pending[position] else {
            panic!("a request was answered twice");
        };
        if reply.starts_with(b"-INDOUBT ")
            && !frames::error(reply)
                .is_some_and(|it| it.contains(MESSAGE_LOST) || it.contains(MESSAGES_DROPPED))
        {
            self.last_doubt.update(|it| it.max(Some(place)));
        }
        // Any later reply would pass for a sign that this request has run.
        if !is_wanted && self.is_for_hanging_up(reply) {
            self.client.kill();
        }
        let reply = match is_wanted && !self.client.killed.is_set() {
            true => reply,
            false => &[],
        };
        self.client
            .set_request_bytes(self.client.request_bytes() - bytes);
        state.reply_bytes = reply.len().max(state.reply_bytes - state.reply_bytes / 16);
        state.charge.set(state.charge.bytes() + reply.len() - bytes);
        if position > 0 {
            state.pending[position] = Pending::Reply(reply.to_vec());
            return;
        }
        self.append(&mut state.unsent, reply);
        loop {
            state.pending.pop_front();
            state.first += 1;
            while let Some((_, message)) = state.messages.pop_front_if(|it| it.0 <= state.first) {
                state.unsent.push_piece(message);
            }
            let Some(Pending::Reply(next)) = state.pending.front() else {
                break;
            };
            state.unsent.push(next);
        }
        if state.pending.is_empty()
            && let Some(pass) = self.pass.take()
            && !self.client.is_dismissed.is_set()
        {
            pass.note_answer();
        }
        self.note_progress();
    }

    pub fn has_doubt(&self) -> bool {
        self.last_doubt.get().is_some()
    }

    /// Whether the client has sent its present input without knowing that an earlier request is in doubt.
    pub fn has_unseen_doubt(&self) -> bool {
        self.last_doubt.get() >= Some(self.seen.get())
    }

    /// The requests in so many bytes of input have begun. `sent` is how many the client may have sent by now.
    pub fn note_input_taken(&self, taken: usize, sent: impl FnOnce() -> usize) {
        match self.seen_later.get() {
            Some((seen, from)) if taken >= from || seen <= self.seen.get() => {
                self.seen.update(|it| it.max(seen));
                self.seen_later.set(None);
            }
            None if self.has_unseen_doubt() => self.seen_later.set(Some((self.oldest().0, sent()))),
            _ => {}
        }
    }

    /// Input has come after a pause between two requests, so it was not waiting behind earlier input.
    pub fn note_fresh_input(&self) {
        self.seen.set(self.oldest().0);
    }

    fn is_for_hanging_up(&self, reply: &[u8]) -> bool {
        frames::error(reply)
            .is_some_and(|text| self.client.is_dismissed.is_set() || text.contains(GIVEN_UP))
    }

    /// For a reply that is known at once.
    pub fn push(&self, reply: &[u8]) {
        self.fill(self.reserve(0), reply);
    }

    /// For what belongs to no request.
    pub fn interject(&self, message: &[u8]) {
        if !self.client.killed.is_set() {
            let state = &mut *self.state.borrow_mut();
            state.charge.add(message.len());
            match state.messages_after > state.first {
                true => self.queue(state, Piece::Own(message.to_vec())),
                false => self.append(&mut state.unsent, message),
            }
        }
    }

    pub fn deliver(&self, message: &Rc<Message>) {
        let bytes = message.bytes();
        let is_copied = bytes.len() < SHARED_BYTES_MIN;
        if !(self.client).has_room_for(if is_copied { bytes.len() } else { 0 }) {
            self.discard();
        } else if is_copied {
            self.interject(bytes);
        } else {
            let piece = Piece::Shared(Share::new(message, &self.client));
            self.queue(&mut self.state.borrow_mut(), piece);
        }
    }

    fn queue(&self, state: &mut State, message: Piece) {
        if state.messages_after > state.first {
            return state.messages.push_back((state.messages_after, message));
        } else if state.unsent.is_empty() {
            self.has_unsent.notify_one();
        }
        state.unsent.push_piece(message);
    }

    /// The next request may publish. As in Valkey, its client gets the reply before the message.
    pub fn put_messages_behind_next(&self) {
        let Place(place) = self.next_place();
        self.state.borrow_mut().messages_after = place + 1;
    }

    /// Whether another request may begin.
    pub fn has_room(&self) -> bool {
        let state = self.state.borrow();
        let count = state.pending.len();
        count
            < if state.is_slow() {
                SHALLOW_MAX
            } else {
                WINDOW_MAX
            }
            && self.client.request_bytes() + count * state.reply_bytes < WINDOW_BYTES
            && !self.is_left_unread()
    }

    /// Whether the client must read its replies before any more of its requests begin.
    pub fn is_left_unread(&self) -> bool {
        let state = self.state.borrow();
        state.unsent.len() + state.sending_bytes >= self.client.unread_bytes_max()
    }

    /// Whether the next request comes after many that are unanswered.
    pub fn is_deep(&self) -> bool {
        self.state.borrow().pending.len() >= SHALLOW_MAX
    }

    pub fn note_read(&self, was_slow: bool) {
        let state = &mut *self.state.borrow_mut();
        state.slow_replies = state.slow_replies << 1 | u32::from(was_slow);
    }

    /// Whether its reads are so large or so slow that they would delay other clients'.
    pub fn is_bulky(&self) -> bool {
        let state = self.state.borrow();
        state.reply_bytes > BULK_REPLY_BYTES || state.is_slow()
    }

    /// Whether its replies have turned out so large or slow that far too many requests are under way.
    pub fn is_overdrawn(&self) -> bool {
        let state = self.state.borrow();
        let others = state.pending.len().saturating_sub(1);
        state.reply_bytes > BULK_REPLY_BYTES && others * state.reply_bytes > 4 * WINDOW_BYTES
            || state.is_slow() && others > SHALLOW_MAX
    }

    pub fn oldest(&self) -> Place {
        Place(self.state.borrow().first)
    }

    pub fn note_hang_up(&self) {
        self.client.note_departure();
        let was_waiting = !self.is_all_answered() && self.is_awaited();
        self.state.borrow_mut().has_left_waiting = was_waiting;
    }

    /// Whether the client wants the reply to any request that is under way, or did when it hung up. If none
    /// has a place, that is the one that runs alone.
    pub fn is_awaited(&self) -> bool {
        let state = self.state.borrow();
        if state.has_left_waiting || state.wanted == Wanted::All {
            return true;
        }
        if state.pending.is_empty() {
            return matches!(state.wanted, Wanted::All | Wanted::AfterSkipping(0));
        }
        state.pending.iter().any(|it| match it {
            Pending::Request { is_wanted, .. } => *is_wanted,
            Pending::Reply(reply) => !reply.is_empty(),
        })
    }

    pub fn is_all_answered(&self) -> bool {
        self.state.borrow().pending.is_empty()
    }

    pub fn is_all_sent(&self) -> bool {
        let state = self.state.borrow();
        state.pending.is_empty() && state.unsent.is_empty() && state.sending_bytes == 0
    }

    pub fn has_sent_all_before(&self, Place(place): Place) -> bool {
        let state = self.state.borrow();
        state.first >= place && state.unsent.is_empty() && state.sending_bytes == 0
    }

    /// Returns once the condition holds, or the client is killed.
    pub async fn until(&self, holds: impl Fn(&Output) -> bool) {
        while !holds(self) && !self.client.killed.is_set() {
            self.is_progress_awaited.set(true);
            tokio::select! {
                () = self.progress.notified() => {}
                () = self.client.killed.wait() => {}
            }
        }
    }

    /// The place that the next request will get.
    pub fn next_place(&self) -> Place {
        let state = self.state.borrow();
        Place(state.first + state.pending.len() as u64)
    }

    /// Returns once all requests before this one are answered, even if the client is killed.
    pub async fn await_earlier(&self, Place(place): Place) {
        while self.state.borrow().first < place {
            self.is_progress_awaited.set(true);
            self.progress.notified().await;
        }
    }

    /// Writes replies as they become due, and never returns. If the socket fails, they are lost, and the client's
    /// requests go on. `after_each` is told when that write began.
    pub async fn write_to(
        &self,
        writer: &mut (impl AsyncWrite + Unpin),
        time: impl Fn() -> Time,
        after_each: impl Fn(Time),
    ) {
        let mut sending = Vec::new();
        loop {
            if self.state.borrow().unsent.is_empty() {
                self.has_unsent.notified().await;
            }
            let shared = self.state.borrow_mut().unsent.take_next(&mut sending);
            let bytes = shared.as_ref().map_or(&sending[..], Share::bytes);
            self.state.borrow_mut().sending_bytes = bytes.len();
            let began = time();
            let written = async {
                writer.write_all(bytes).await?;
                writer.flush().await
            };
            match written.await {
                Ok(()) if !bytes.is_empty() => after_each(began),
                Ok(()) => {}
                Err(_) => self.has_failed.set(),
            }
            let state = &mut *self.state.borrow_mut();
            state.sending_bytes = 0;
            // What a killed client has discarded is no longer charged.
            if !state.is_discarded {
                state.charge.subtract(sending.len());
            }
            sending.clear();
            if sending.capacity() > IDLE_BYTES {
                sending = Vec::new();
            }
            self.note_progress();
        }
    }

    /// Gives back the room that a deep pipeline has taken, if nothing is under way.
    pub fn trim(&self) {
        let pending = &mut self.state.borrow_mut().pending;
        if pending.is_empty() {
            pending.shrink_to(SHALLOW_MAX);
        }
    }

    /// Frees the replies of a client that has been killed.
    pub fn discard(&self) {
        let state = &mut *self.state.borrow_mut();
        (state.unsent, state.messages) = Default::default();
        state.is_discarded = true;
        state.charge.set(self.client.request_bytes());
        for pending in &mut state.pending {
            if let Pending::Reply(reply) = pending {
                *reply = Vec::new();
            }
        }
    }

    fn append(&self, unsent: &mut Unsent, reply: &[u8]) {
        if unsent.is_empty() {
            self.has_unsent.notify_one();
        }
        unsent.push(reply);
    }

    fn note_progress(&self) {
        if self.is_progress_awaited.take() {
            self.progress.notify_waiters();
        }
    }
}

impl Unsent {
    #[inline]
    fn push(&mut self, mut bytes: &[u8]) {
        while let Some((fitting, rest)) = bytes.split_at_checked(PIECE_BYTES - self.last.len()) {
            self.last.reserve_exact(fitting.len());
            self.last.extend_from_slice(fitting);
            self.end_piece();
            bytes = rest;
        }
        if matches!(self.full.back(), Some(Piece::Own(_))) && !bytes.is_empty() {
            self.last.reserve_exact(PIECE_BYTES - self.last.len());
        }
        self.last.extend_from_slice(bytes);
    }

    fn push_piece(&mut self, piece: Piece) {
        match &piece {
            Piece::Own(bytes) => self.push(bytes),
            Piece::Shared(share) => {
                if !self.last.is_empty() {
                    self.last.shrink_to_fit();
                    self.end_piece();
                }
                self.full_bytes += share.bytes().len();
                self.full.push_back(piece);
            }
        }
    }

    fn end_piece(&mut self) {
        self.full_bytes += self.last.len();
        (self.full).push_back(Piece::Own(std::mem::take(&mut self.last)));
    }

    /// Unless the next piece is shared, it takes the place of `own`, which is empty.
    #[inline]
    fn take_next(&mut self, own: &mut Vec<u8>) -> Option<Share> {
        match self.full.pop_front() {
            Some(Piece::Shared(share)) => {
                self.full_bytes -= share.bytes().len();
                return Some(share);
            }
            Some(Piece::Own(piece)) => {
                self.full_bytes -= piece.len();
                *own = piece;
            }
            None => std::mem::swap(own, &mut self.last),
        }
        None
    }

    fn len(&self) -> usize {
        self.full_bytes + self.last.len()
    }

    fn is_empty(&self) -> bool {
        self.len() == 0
    }
}

impl State {
    fn is_slow(&self) -> bool {
        self.slow_replies.count_ones() >= SLOW_REPLIES_MIN
    }
}
