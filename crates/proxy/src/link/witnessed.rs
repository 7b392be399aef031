//! A link for reads asks its master's witnesses, and keeps each reply back until they have vouched for it
//! (rule: witnesses-vouch). Its request stays owed meanwhile, so it fails like any other if the link closes.

use super::{Dial, Shared};
use scatterback_client::Error;
use scatterback_client::routing::{Fate, UNCONFIRMED, dial};
use scatterback_resp::frames;
use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::task::Poll;
use tokio::task::spawn_local;

impl Dial {
    fn fetch_pass(&self, node: SocketAddr) {
        let (home, tls, login) = (self.home.clone(), self.tls.clone(), self.login.clone());
        let (witnesses, timeout) = (home.witnesses.clone(), self.silence_max);
        let connect = async move { dial(node, &home, tls.as_ref(), login.as_ref(), timeout).await };
        spawn_local(witnesses.fetch(node, connect));
    }
}

impl Shared {
    pub(super) async fn await_departure(&self) {
        let asking = || self.asking.borrow().as_ref()?.await_departure();
        if !self.unsent.borrow().is_empty()
            && let Some(departure) = asking()
        {
            _ = departure.await;
        }
    }

    /// Begins the bytes to be sent with what must go ahead of so many commands.
    pub(super) fn prepare(&self, dial: &Dial, commands: usize, sending: &mut Vec<u8>) {
        if let Some(asking) = &mut *self.asking.borrow_mut() {
            let own = sending.len();
            asking.prepare((commands, true), |node| dial.fetch_pass(node), sending);
            let ahead = sending.len() - own;
            sending.rotate_right(ahead);
        }
    }

    pub(super) fn send_questions(&self) {
        (self.asking.borrow_mut().iter_mut()).for_each(|it| it.send_questions());
    }

    /// How many replies belong together next, if any are owed.
    pub(super) fn next_count(&self) -> Option<usize> {
        let held = match &*self.asking.borrow() {
            Some(it) if it.asker.is_next_own() => return Some(1),
            Some(it) => it.asker.held(),
            None => 0,
        };
        self.owed.borrow().get(held).map(|it| it.replies)
    }

    /// Whether these `count` replies are the asker's own, or have to wait.
    pub(super) fn withhold(&self, replies: &[u8], count: usize) -> bool {
        let mut asking = self.asking.borrow_mut();
        let Some(asking) = &mut *asking else {
            return false;
        };
        if asking.asker.is_next_own() {
            let is_error = frames::error(replies).is_some();
            asking.hear_master((!is_error).then(|| frames::string(replies).unwrap_or_default()));
        } else if asking.asker.lets_pass(count) {
            return false;
        } else {
            asking.asker.hold(replies.to_vec(), replies.len());
        }
        true
    }

    /// Hands out the replies whose fate is known.
    pub(super) fn release(&self) {
        let next = || self.asking.borrow_mut().as_mut()?.asker.release();
        while !self.closed.is_set()
            && let Some((replies, fate)) = next()
        {
            let owed = self.owed.borrow_mut().pop_front();
            (owed.expect("what is held is owed").then)(match fate {
                Fate::Holds => Ok(&replies),
                Fate::Void => Err(Error::NoEffect(UNCONFIRMED.into())),
            });
        }
    }

    /// It never ends. It must be polled after whatever reads or writes the connection.
    pub(super) fn attend_witnesses(&self) -> impl Future<Output = io::Result<()>> {
        poll_fn(|context| {
            if let Some(asking) = &mut *self.asking.borrow_mut() {
                asking.poll_answers(context);
                if asking.poll_due(context).is_ready() {
                    self.has_unsent.notify_one();
                }
            }
            self.release();
            Poll::Pending
        })
    }
}
