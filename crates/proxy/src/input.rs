//! What a client sends. It is read ahead of its turn only to find a close that may be behind it, or
//! the writes that the client has left by closing.

use crate::clients::{Charge, Client};
use crate::foresight::{Change, Foresight};
use crate::machine::Routes;
use crate::pipeline::Pipeline;
use scatterback_protocol::Time;
use scatterback_protocol::door::{Dates, FULL_BYTES, READ_ON_BYTES, Read, Search};
use scatterback_protocol::stamp::GRACE;
use scatterback_resp::parser::Parser;
use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::future::poll_fn;
use std::mem::MaybeUninit;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::task::{Context, Poll, ready};
use tokio::io::{AsyncRead, AsyncReadExt, ReadBuf};
use tokio::task::{JoinHandle, spawn_local};
use tokio::time::{Instant, sleep};

/// A smaller chunk is joined by the next.
const CHUNK_BYTES_MIN: usize = 4 << 10;
/// One read takes at least this much if the socket has it, even through TLS.
const LITTLE_BYTES: usize = 1 << 10;
/// Linux lets a socket hold 4 MiB that it cannot send, unless told otherwise.
const EARLY_BYTES: usize = READ_ON_BYTES / 2;

/// One read takes so much, or as much as there is room for in a larger buffer.
const READ_BYTES: usize = 16 << 10;

pub struct Input {
    pipeline: Rc<Pipeline>,
    state: RefCell<State>,
    last_read: Cell<Option<Read>>,
    /// The reader has given all that it had. One for TLS can hold what has left the socket long ago.
    is_dry: Cell<bool>,
    /// The last read had to wait, which does not prove that the socket was empty.
    pub has_waited: Cell<bool>,
}

/// Where a session is in its input. The rest of its buffer begins with the present request.
#[derive(Clone, Copy)]
pub struct Position<'a> {
    pub rest: &'a [u8],
    pub parser: &'a Parser,
    /// How many requests have come before.
    pub request: u64,
    pub may_write: bool,
}

struct State {
    reader: Box<dyn AsyncRead + Unpin>,
    has_ended: bool,
    /// What has been read before its turn.
    ahead: VecDeque<(Vec<u8>, Dates)>,
    charge: Charge,
    /// What the open transaction may change.
    queued: Vec<Change>,
    /// The task that lists what the client has left, and then keeps the charge for that. The flag says that the
    /// client could write by then.
    foresight: Option<(JoinHandle<Charge>, bool)>,
}

impl Input {
    pub fn new(reader: impl AsyncRead + Unpin + 'static, pipeline: &Rc<Pipeline>) -> Rc<Input> {
        Rc::new(Input {
            pipeline: pipeline.clone(),
            state: RefCell::new(State {
                reader: Box::new(reader),
                has_ended: false,
                ahead: VecDeque::new(),
                charge: Charge::new(pipeline.host.output.client(), 0),
                queued: Vec::new(),
                foresight: None,
            }),
            last_read: Cell::default(),
            is_dry: Cell::new(false),
            has_waited: Cell::new(false),
        })
    }

    /// Appends to the buffer, and returns the time. None if there will be no more requests.
    pub async fn read(&self, buffer: &mut Vec<u8>, client: &Client) -> Option<Instant> {
        self.has_waited.set(false);
        let dates = match self.take_ahead(buffer) {
            Some(dates) => dates,
            None => tokio::select! {
                biased;
                dates = poll_fn(|context| self.poll_more(context, buffer)) => dates?,
                // This is reached only if there is nothing to read yet.
                () = async {
                    self.has_waited.set(true);
                    client.ending.wait().await
                } => return None,
            },
        };
        self.pipeline.take_input(dates);
        Some(Instant::now())
    }

    /// How much the client may have sent beyond what the session has read.
    pub fn backlog_bytes(&self) -> usize {
        let unread = self.pipeline.host.unread_bytes();
        let held_back = if unread < FULL_BYTES { 0 } else { EARLY_BYTES };
        self.state.borrow().charge.bytes() + unread + held_back
    }

    fn take_ahead(&self, buffer: &mut Vec<u8>) -> Option<Dates> {
        let state = &mut *self.state.borrow_mut();
        let (chunk, dates) = state.ahead.pop_front()?;
        self.pipeline.host.search.set(Search::GoesOn);
        state.charge.subtract(chunk.len());
        buffer.extend(chunk);
        Some(dates)
    }

    fn poll_more(&self, context: &mut Context, buffer: &mut Vec<u8>) -> Poll<Option<Dates>> {
        let (seat, last) = (&self.pipeline.host, self.last_read.get());
        let began = seat.cluster.time();
        // The proxy may have stood still. Once a read has made room, the socket no longer shows that it was full.
        let is_after_lull = last.is_none_or(|it| began - it.ended > GRACE / 2);
        let has_piled_up = is_after_lull && seat.unread_bytes() >= LITTLE_BYTES;
        if has_piled_up || self.pipeline.wants_look(began) {
            self.pipeline.look();
        }
        let (state, length) = (&mut *self.state.borrow_mut(), buffer.len());
        if !state.has_ended {
            let Poll::Ready(has_more) = poll_append(&mut state.reader, context, buffer) else {
                self.is_dry.set(true);
                let is_empty = || seat.socket().is_some_and(|it| it.unread_bytes() == 0);
                seat.silence.resume(is_empty);
                return Poll::Pending;
            };
            state.has_ended = !has_more;
        }
        if state.has_ended {
            return Poll::Ready(None);
        }
        let (taken, ended) = (buffer.len() - length, seat.cluster.time());
        let may_leave_some =
            has_piled_up || taken >= LITTLE_BYTES || last.is_some_and(|it| !it.is_drained);
        let left = if may_leave_some {
            seat.unread_bytes()
        } else {
            0
        };
        let idle_at = if self.is_dry.take() {
            seat.silence.until(seat.cluster.hang_ups.surveyed_at())
        } else {
            Time(0)
        };
        let after = last
            .and_then(|it| it.arrived)
            .unwrap_or_default()
            .max(idle_at);
        let read = Read {
            idle_at,
            arrived: seat.arrival((after, ended), left > 0),
            began,
            ended,
            backlog_bytes: if seat.is_tcp { taken + left } else { 0 },
            is_drained: left == 0,
        };
        self.last_read.set(Some(read));
        Poll::Ready(Some(self.pipeline.note_read(read)))
    }

    /// False at the end.
    async fn read_ahead(&self) -> bool {
        let chunk = poll_fn(|context| {
            let mut chunk = Vec::new();
            let dates = ready!(self.poll_more(context, &mut chunk));
            Poll::Ready(dates.map(|dates| (chunk, dates)))
        });
        let Some((mut chunk, dates)) = chunk.await else {
            return false;
        };
        let state = &mut *self.state.borrow_mut();
        state.charge.add(chunk.len());
        match state.ahead.back_mut() {
            Some((last, earlier)) if last.len() < CHUNK_BYTES_MIN => {
                last.extend(chunk);
                *earlier = Dates {
                    deadline: earlier.deadline,
                    ..dates
                };
            }
            _ => {
                chunk.shrink_to_fit();
                state.ahead.push_back((chunk, dates));
            }
        }
        true
    }

    /// Runs one of the session's steps. While that waits, it reads ahead as far as the pipeline needs.
    pub async fn beside<T>(&self, at: Position<'_>, step: impl Future<Output = T>) -> T {
        let (mut step, mut reading) = (pin!(step), None);
        poll_fn(|context| {
            let result = step.as_mut().poll(context);
            if result.is_pending() {
                let reading = reading.get_or_insert_with(|| {
                    Box::pin(async { tokio::join!(self.read_on(), self.foresee(at)) })
                });
                let _ = reading.as_mut().poll(context);
            }
            result
        })
        .await
    }

    /// It never returns. A session that stands still reads on unasked, since input that it kept stuck could not
    /// be dated. That must leave room for the search after a late write.
    async fn read_on(&self) {
        let (seat, client) = (&self.pipeline.host, self.pipeline.host.output.client());
        let ahead_bytes = || self.state.borrow().charge.bytes();
        let may_search = || {
            client.is_memory_ample()
                || seat.tls.get().is_some() && client.may_search_under_tls(ahead_bytes())
        };
        let early = async {
            sleep(GRACE).await;
            while ahead_bytes() < EARLY_BYTES && client.is_memory_idle() && self.read_ahead().await
            {
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            () = seat.must_read_on.notified() => {}
            () = early => {}
        }
        loop {
            loop {
                seat.search
                    .set(match ahead_bytes() < EARLY_BYTES + READ_ON_BYTES {
                        false => Search::Exhausted,
                        true if may_search() => Search::GoesOn,
                        true => Search::NoMemory,
                    });
                if seat.search.get() != Search::GoesOn || !self.read_ahead().await {
                    break;
                }
            }
            seat.must_read_on.notified().await;
        }
    }

    /// It never returns, since it may be polled again.
    async fn foresee(&self, at: Position<'_>) {
        let (seat, client) = (&self.pipeline.host, self.pipeline.host.output.client());
        seat.has_hung_up.wait().await;
        // Its login waits for longer than others' writes would, and is most likely wrong.
        if !at.may_write && client.is_guessing(seat.cluster.time()) {
            self.pipeline.note_rest_seen();
        }
        let is_news = |it: &(_, bool)| at.may_write && !it.1;
        if self.pipeline.has_unseen_rest()
            && self.state.borrow().foresight.as_ref().is_none_or(is_news)
        {
            // A short input is looked through even if memory is short, since all writes wait for it.
            let has_room =
                || client.is_memory_ample() || self.state.borrow().charge.bytes() < CHUNK_BYTES_MIN;
            while has_room() && self.read_ahead().await {}
            let state = &mut *self.state.borrow_mut();
            if state.has_ended {
                let chunks = state.ahead.iter().map(|it| &it.0[..]);
                let foresight = Foresight {
                    input: Vec::from_iter([at.rest].into_iter().chain(chunks)).concat(),
                    parser: at.parser.clone(),
                    request: at.request,
                    queued: std::mem::take(&mut state.queued),
                    may_write: at.may_write,
                };
                state.foresight = Some((
                    spawn_local(foresight.list(self.pipeline.clone())),
                    at.may_write,
                ));
            }
        }
        std::future::pending().await
    }

    /// A write has joined the open transaction.
    pub fn note_queued(&self, change: Change) {
        self.state.borrow_mut().queued.push(change);
    }

    /// So many requests have ended, or are in the pipeline. No transaction is open.
    pub fn pass(&self, requests: u64) {
        self.state.borrow_mut().queued = Vec::new();
        self.pipeline.pass(requests);
    }

    /// Drops all that is unread and all that the client sends from now on. Returns when it has hung up.
    pub async fn discard(self: Rc<Input>) {
        let mut buffer = Vec::new();
        while self.take_ahead(&mut buffer).is_some()
            || (poll_fn(|context| self.poll_more(context, &mut buffer)).await).is_some()
        {
            buffer.clear();
        }
    }

    /// Returns when the client has hung up, or its connection is to end. Only reading all that it
    /// sends shows the first.
    pub async fn await_end(&self, client: &Client) {
        let hangs_up = async {
            while !client.ending.is_set() {
                if !self.read_ahead().await {
                    return client.ending.set();
                }
            }
        };
        tokio::select! {
            () = hangs_up => {}
            () = client.ending.wait() => {}
        }
    }
}

/// False at the end of the input. A small buffer grows only by what has come, since most connections send little.
fn poll_append(
    reader: &mut (impl AsyncRead + Unpin),
    context: &mut Context,
    buffer: &mut Vec<u8>,
) -> Poll<bool> {
    if buffer.capacity() >= READ_BYTES {
        buffer.reserve(READ_BYTES);
        return (pin!(reader.read_buf(buffer)).poll(context)).map(|it| it.is_ok_and(|it| it > 0));
    }
    let mut room = [MaybeUninit::uninit(); READ_BYTES];
    let mut room = ReadBuf::uninit(&mut room);
    // It has read nothing if it fails.
    _ = ready!(Pin::new(reader).poll_read(context, &mut room));
    buffer.extend_from_slice(room.filled());
    Poll::Ready(!room.filled().is_empty())
}
