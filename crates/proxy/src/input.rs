//! What a client sends. It is read ahead of its turn only to find a close that may be behind it.

use crate::clients::{Charge, Client};
use crate::link::read_more;
use crate::pipeline::Pipeline;
use scatterback_protocol::late::READ_ON_BYTES;
use std::cell::RefCell;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::task::{Context, Poll, ready};
use tokio::io::AsyncRead;
use tokio::time::Instant;

/// A smaller chunk is joined by the next.
const CHUNK_BYTES_MIN: usize = 4 << 10;

pub struct Input {
    pipeline: Rc<Pipeline>,
    state: RefCell<State>,
}

struct State {
    reader: Box<dyn AsyncRead + Unpin>,
    has_ended: bool,
    /// What has been read before its turn.
    ahead: VecDeque<(Vec<u8>, Read)>,
    charge: Charge,
}

/// When some input was read.
#[derive(Clone, Copy)]
struct Read {
    ended: Instant,
    /// When it began, if it has left nothing in the socket.
    drained: Option<Instant>,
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
            }),
        })
    }

    /// Appends to the buffer, and returns the time. None if there will be no more requests.
    pub async fn read(&self, buffer: &mut Vec<u8>, client: &Client) -> Option<Instant> {
        let seat = &self.pipeline.host;
        let (read, now) = match self.take_ahead(buffer) {
            Some(read) => (read, Instant::now()),
            None => {
                seat.awaits_input.set(true);
                tokio::select! {
                    biased;
                    read = poll_fn(|context| self.poll_more(context, buffer)) => (read?, read?.ended),
                    () = client.ending.wait() => return None,
                }
            }
        };
        self.pipeline.note_input(read.ended, read.drained);
        seat.awaits_input.set(false);
        seat.cluster.hang_ups.look();
        Some(now)
    }

    fn take_ahead(&self, buffer: &mut Vec<u8>) -> Option<Read> {
        let state = &mut *self.state.borrow_mut();
        let (chunk, read) = state.ahead.pop_front()?;
        self.pipeline.host.cannot_read_on.set(false);
        state.charge.subtract(chunk.len());
        buffer.extend(chunk);
        Some(read)
    }

    fn poll_more(&self, context: &mut Context, buffer: &mut Vec<u8>) -> Poll<Option<Read>> {
        let (state, began) = (&mut *self.state.borrow_mut(), Instant::now());
        if !state.has_ended {
            state.has_ended =
                ready!(pin!(read_more(&mut state.reader, buffer)).poll(context)).is_err();
        }
        Poll::Ready((!state.has_ended).then(|| Read {
            ended: Instant::now(),
            drained: (buffer.len() < buffer.capacity()).then_some(began),
        }))
    }

    /// False at the end.
    async fn read_ahead(&self) -> bool {
        let chunk = poll_fn(|context| {
            let mut chunk = Vec::new();
            let read = ready!(self.poll_more(context, &mut chunk));
            Poll::Ready(read.map(|read| (chunk, read)))
        });
        let Some((mut chunk, read)) = chunk.await else {
            return false;
        };
        let state = &mut *self.state.borrow_mut();
        state.charge.add(chunk.len());
        match state.ahead.back_mut() {
            Some((last, _)) if last.len() < CHUNK_BYTES_MIN => last.extend(chunk),
            _ => {
                chunk.shrink_to_fit();
                state.ahead.push_back((chunk, read));
            }
        }
        true
    }

    /// Runs one of the session's steps, and reads on while that waits if the pipeline asks for it.
    pub async fn beside<T>(&self, step: impl Future<Output = T>) -> T {
        let (mut step, mut reading) = (pin!(step), None);
        poll_fn(|context| {
            let result = step.as_mut().poll(context);
            if result.is_pending() {
                let reading = reading.get_or_insert_with(|| Box::pin(self.read_on()));
                let _ = reading.as_mut().poll(context);
            }
            result
        })
        .await
    }

    /// It never returns.
    async fn read_on(&self) {
        let (seat, client) = (&self.pipeline.host, self.pipeline.host.output.client());
        loop {
            seat.must_read_on.notified().await;
            loop {
                let has_room =
                    self.state.borrow().charge.bytes() < READ_ON_BYTES && client.is_memory_ample();
                seat.cannot_read_on.set(!has_room);
                if !has_room || !self.read_ahead().await {
                    break;
                }
            }
        }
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
        let hang_up = async { while self.read_ahead().await && !client.ending.is_set() {} };
        tokio::select! {
            () = hang_up => client.ending.set(),
            () = client.ending.wait() => {}
        }
    }
}
