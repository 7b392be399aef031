//! What a client sends.
//!
//! Once it has hung up, all other writes wait until the rest is known. So that is read ahead as soon as
//! its session has to wait for anything.

use crate::clients::{Charge, Client};
use crate::cluster::Caller;
use crate::commands::connection::role_of;
use crate::hang_up::{HANG_UP_POLL, PATIENCE_MIN};
use crate::left_behind::Scope;
use crate::link::read_more;
use crate::look_ahead::{Credentials, LookAhead, Position};
use crate::pipeline::Pipeline;
use crate::request::Origin;
use futures_util::future::join_all;
use scatterback_client::Error;
use scatterback_commands::Role;
use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::future::poll_fn;
use std::io::ErrorKind;
use std::pin::pin;
use std::rc::Rc;
use std::task::{Context, Poll, ready};
use tokio::io::AsyncRead;
use tokio::time::{Instant, sleep, timeout};

/// A client may have this much read ahead even if the others have used up the room.
const AHEAD_BYTES_MIN: usize = 4 << 10;

pub struct Input {
    pipeline: Rc<Pipeline>,
    state: RefCell<State>,
    /// A reset has ended it, with no close before that.
    pub was_reset: Cell<bool>,
    /// The last read had to wait. So its first byte came before the runtime last polled its sockets.
    pub has_waited: Cell<bool>,
}

struct State {
    reader: Box<dyn AsyncRead + Unpin>,
    /// Once it has ended, whether by a reset.
    end: Option<bool>,
    /// What has been read before its turn.
    ahead: VecDeque<Vec<u8>>,
    ahead_bytes: usize,
    /// For what has arrived while a command was blocked. What a departed client has left has a limit of
    /// its own, since it must get nobody evicted.
    charge: Charge,
    /// Its share of that limit.
    share_bytes: usize,
    /// The scopes of the transaction that is open.
    queued: Vec<Scope>,
    look_ahead: Option<LookAhead>,
    /// Nobody waits for the rest any more.
    is_ignored: bool,
}

impl Input {
    pub fn new(reader: impl AsyncRead + Unpin + 'static, pipeline: &Rc<Pipeline>) -> Rc<Input> {
        Rc::new(Input {
            pipeline: pipeline.clone(),
            state: RefCell::new(State {
                reader: Box::new(reader),
                end: None,
                ahead: VecDeque::new(),
                ahead_bytes: 0,
                charge: Charge::new(pipeline.output.client(), 0),
                share_bytes: 0,
                queued: Vec::new(),
                look_ahead: None,
                is_ignored: false,
            }),
            was_reset: Cell::new(false),
            has_waited: Cell::new(false),
        })
    }

    /// Appends to the buffer. False if there will be no more requests.
    pub async fn read(&self, buffer: &mut Vec<u8>, client: &Client) -> bool {
        self.has_waited.set(false);
        if self.take_ahead(buffer) {
            return true;
        }
        tokio::select! {
            biased;
            has_read = poll_fn(|context| self.poll_more(context, buffer)) => {
                self.was_reset.set(self.state.borrow().end == Some(true));
                // Thousands of departed clients may wait in line, each with a few requests.
                if self.pipeline.has_closed.is_set() && buffer.len() < AHEAD_BYTES_MIN {
                    buffer.shrink_to_fit();
                }
                has_read
            }
            // This is reached only if there is nothing to read yet, since `select!` yields before it polls.
            // But TLS may be waiting for a record without data.
            () = async {
                self.has_waited.set(!self.pipeline.closes_with_data.get());
                client.ending.wait().await
            } => false,
        }
    }

    fn take_ahead(&self, buffer: &mut Vec<u8>) -> bool {
        let state = &mut *self.state.borrow_mut();
        let Some(chunk) = state.ahead.pop_front() else {
            return false;
        };
        state.ahead_bytes -= chunk.len();
        (state.charge).set(state.charge.bytes().min(state.ahead_bytes));
        buffer.extend(chunk);
        self.update_share(state);
        true
    }

    fn poll_more(&self, context: &mut Context, buffer: &mut Vec<u8>) -> Poll<bool> {
        // Closes are put in order by the times of their input, which are lost once it is read.
        let cluster = &self.pipeline.cluster;
        cluster.closes.look();
        cluster.pauses.look(&cluster.closes);
        let (state, start) = (&mut *self.state.borrow_mut(), buffer.len());
        if state.end.is_none() {
            let read = ready!(pin!(read_more(&mut state.reader, buffer)).poll(context));
            state.end = read.err().map(|it| it.kind() == ErrorKind::ConnectionReset);
        }
        if let Some(look_ahead) = &mut state.look_ahead {
            look_ahead.feed(&buffer[start..]);
            if state.end.is_some() {
                self.pipeline.note_nothing_unread();
            }
        }
        Poll::Ready(state.end.is_none())
    }

    /// Returns how many bytes have come, or None at the end.
    async fn read_ahead(&self) -> Option<usize> {
        let chunk = poll_fn(|context| {
            let mut chunk = Vec::new();
            let has_read = ready!(self.poll_more(context, &mut chunk));
            Poll::Ready(has_read.then_some(chunk))
        });
        let mut chunk = chunk.await?;
        let (state, bytes) = (&mut *self.state.borrow_mut(), chunk.len());
        match state.ahead.back_mut() {
            Some(last) if last.len() < AHEAD_BYTES_MIN => last.extend(chunk),
            _ => {
                chunk.shrink_to_fit();
                state.ahead.push_back(chunk);
            }
        }
        state.ahead_bytes += bytes;
        self.update_share(state);
        Some(bytes)
    }

    /// Runs one of the session's steps, and looks ahead if the client has hung up while that waits.
    pub async fn beside<T>(&self, at: Position<'_>, step: impl Future<Output = T>) -> T {
        let (mut step, mut look) = (pin!(step), None);
        poll_fn(|context| {
            let result = step.as_mut().poll(context);
            if result.is_pending() {
                let look = look.get_or_insert_with(|| Box::pin(self.look_ahead(&at)));
                let _ = look.as_mut().poll(context);
            }
            result
        })
        .await
    }

    /// It never returns.
    async fn look_ahead(&self, at: &Position<'_>) {
        self.pipeline.has_closed.wait().await;
        self.begin_looking(at);
        let output = &self.pipeline.output;
        while !self.state.borrow().is_ignored {
            if self.has_room_ahead() && self.read_ahead().await.is_some() {
                continue;
            }
            if (timeout(HANG_UP_POLL, output.client().has_given_up.wait()).await).is_ok() {
                self.ignore_rest();
            }
        }
        std::future::pending().await
    }

    fn begin_looking(&self, at: &Position) {
        let state = &mut *self.state.borrow_mut();
        if let (None, false, Some(departure)) = (
            &state.look_ahead,
            state.is_ignored,
            self.pipeline.departure(),
        ) {
            let look_ahead =
                (state.look_ahead).insert(LookAhead::new(departure, at, &state.queued));
            state.ahead.iter().for_each(|it| look_ahead.feed(it));
            self.update_share(state);
        }
    }

    /// A client that may not write must not hold up writes by merely claiming that it will log in as one
    /// that may. So its logins are checked ahead of their turn. It never returns.
    pub async fn ignore_unless_writer<T>(&self) -> T {
        self.pipeline.has_closed.wait().await;
        if self.pipeline.cluster.has_users() && !Box::pin(self.may_become_writer()).await {
            self.ignore_rest();
        }
        std::future::pending().await
    }

    async fn may_become_writer(&self) -> bool {
        let mut checked = 0;
        while !self.state.borrow().is_ignored {
            // Most clients have ended by then.
            sleep(PATIENCE_MIN).await;
            // Input that has not been read may hold any login.
            let is_last = self.state.borrow().end.is_some();
            let logins = match self
                .state
                .borrow()
                .look_ahead
                .as_ref()
                .map(LookAhead::logins)
            {
                None => continue,
                Some(None) => return true,
                Some(Some(logins)) => logins[checked..].to_vec(),
            };
            match self.has_writer(&logins).await {
                Some(false) if !is_last => checked += logins.len(),
                Some(has_writer) => return has_writer,
                None => {}
            }
        }
        false
    }

    /// None if no node has said.
    async fn has_writer(&self, logins: &[Credentials]) -> Option<bool> {
        let (cluster, caller, arrived) =
            (&self.pipeline.cluster, Caller::default(), Instant::now());
        let origin = Origin {
            caller,
            arrived,
            client: Some(self.pipeline.output.client().id),
        };
        let roles =
            (logins.iter()).map(|[user, password]| role_of(cluster, origin, user, password));
        let roles = join_all(roles).await;
        let has_writer = roles.iter().flatten().any(|&role| role > Role::ReadOnly);
        let is_known = |role| matches!(role, Ok(_) | Err(Error::Server(_)));
        (has_writer || roles.into_iter().all(is_known)).then_some(has_writer)
    }

    fn has_room_ahead(&self) -> bool {
        let (state, all) = (self.state.borrow(), &self.pipeline.cluster.left_behind);
        state.end.is_some()
            || state.share_bytes < AHEAD_BYTES_MIN
            || all.ahead_bytes.get() < self.pipeline.output.client().ahead_bytes_max()
    }

    fn update_share(&self, state: &mut State) {
        let uncharged = state.ahead_bytes.saturating_sub(state.charge.bytes());
        let bytes = uncharged + state.look_ahead.as_ref().map_or(0, LookAhead::bytes);
        let before = std::mem::replace(&mut state.share_bytes, bytes);
        (self.pipeline.cluster.left_behind.ahead_bytes).update(|it| it + bytes - before);
    }

    /// A write has joined the open transaction.
    pub fn note_queued(&self, scopes: &[Scope]) {
        self.state.borrow_mut().queued.extend(scopes);
    }

    /// The requests before this number have ended, or are in the pipeline. No transaction is open.
    pub fn pass(&self, number: u64) {
        let state = &mut *self.state.borrow_mut();
        state.queued = Vec::new();
        if let Some(look_ahead) = &mut state.look_ahead {
            look_ahead.pass(number);
            self.update_share(state);
        }
    }

    fn ignore_rest(&self) {
        let state = &mut *self.state.borrow_mut();
        (state.look_ahead, state.is_ignored) = (None, true);
        self.pipeline.note_nothing_unread();
        self.update_share(state);
    }

    /// No more of it is run.
    pub fn abandon(&self) {
        {
            let state = &mut *self.state.borrow_mut();
            (state.ahead, state.ahead_bytes) = (VecDeque::new(), 0);
            state.charge.set(0);
        }
        self.ignore_rest();
    }

    /// Drops all that the client sends from now on, and returns when it has hung up.
    pub async fn discard(self: Rc<Input>) {
        let mut buffer = Vec::new();
        while poll_fn(|context| self.poll_more(context, &mut buffer)).await {
            buffer.clear();
        }
    }

    /// Returns when the client has hung up, or its connection is to end. Only reading all that it
    /// sends shows the first.
    pub async fn await_end(&self, client: &Client) {
        let hang_up = async {
            while let Some(bytes) = self.read_ahead().await {
                self.state.borrow_mut().charge.add(bytes);
                self.update_share(&mut self.state.borrow_mut());
                if client.ending.is_set() {
                    break;
                }
            }
        };
        tokio::select! {
            () = hang_up => client.ending.set(),
            () = client.ending.wait() => {}
        }
    }
}
