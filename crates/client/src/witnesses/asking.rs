//! An [`Asker`] on tokio, whose questions and answers go through the [post](super::post).

use super::post::Account;
use super::timer::Timer;
use super::{Asker, Witnesses};
use scatterback_protocol::Addr;
use scatterback_uptime::now;
use std::sync::Arc;
use std::task::{Context, Poll};
use tokio::sync::oneshot;

/// The part of a connection for reads that asks its master's witnesses.
pub struct Asking<T> {
    /// The connection shows it every reply.
    pub asker: Asker<T>,
    shared: Arc<Witnesses>,
    connection: u64,
    /// From its first question on.
    account: Option<Account>,
    timer: Timer,
}

impl<T> Asking<T> {
    /// For a new connection.
    pub fn new(shared: Arc<Witnesses>) -> Asking<T> {
        let connection = shared.new_connection();
        Asking {
            asker: Asker::new(connection),
            shared,
            connection,
            account: None,
            timer: Timer::default(),
        }
    }

    /// Reads that would wait for the next departure of questions are sent when this ends. That makes them no slower,
    /// and more of them share a packet.
    pub fn await_departure(&self) -> Option<oneshot::Receiver<()>> {
        let (now, account) = (now(), self.account.as_ref()?);
        (now < self.shared.post.board.due() && self.asker.is_asking(now))
            .then(|| account.await_departure())
    }

    /// See [`Asker::prepare`]. `fetch` is to have [`Witnesses::fetch`] run for that node.
    pub fn prepare(
        &mut self,
        batch: (usize, bool),
        mut fetch: impl FnMut(Addr),
        wire: &mut Vec<u8>,
    ) {
        let (now, shared) = (now(), &self.shared);
        let pass_for = |it| shared.pass_for(it, now, || fetch(it.client_addr));
        self.asker.prepare(now, batch, pass_for, wire);
    }

    /// This comes after the commands have been sent, since the master takes longer over its part.
    pub fn send_questions(&mut self) {
        for (to, slip) in self.asker.take_questions() {
            self.account.take_if(|it| it.is_closed());
            let open = || self.shared.post.open(self.connection);
            self.account.get_or_insert_with(open).send(to, slip);
        }
    }

    /// See [`Asker::hear_master`].
    pub fn hear_master(&mut self, reply: Option<&[u8]>) {
        self.asker.hear_master(now(), reply);
    }

    /// Hands the asker the answers that have come.
    pub fn poll_answers(&mut self, context: &mut Context) {
        while let Some(account) = &mut self.account
            && let Poll::Ready(Some(answer)) = account.poll_answer(context)
        {
            self.asker.hear_witness(now(), &answer);
        }
    }

    /// Ready when [`Self::prepare`] is to be called, even if there is nothing to send.
    pub fn poll_due(&mut self, context: &mut Context) -> Poll<()> {
        self.timer.poll(self.asker.due(), context)
    }
}
