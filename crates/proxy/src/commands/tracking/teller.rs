//! Puts a message where it belongs among a client's replies.
//!
//! Notices and replies come from the nodes on different links. A notice must not pass a reply that it is about,
//! or the client would keep that for ever. But that reply may take long, so an older copy is called back meanwhile.

use crate::accounts::Account;
use crate::machine::Place;
use crate::pipeline::Pipeline;
use scatterback_commands::User;
use scatterback_commands::tracking::node::BEAT;
use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use tokio::task::spawn_local;
use tokio::time::sleep;

/// One connection, as those who send it messages see it.
pub struct Teller {
    pub pipeline: Rc<Pipeline>,
    /// None until its first command.
    pub account: RefCell<Option<Rc<Account>>>,
    pub resp3: Cell<bool>,
    pub is_subscribed: Cell<bool>,
    /// Its reads so far are all before this place.
    pub reads_end: Cell<Place>,
    /// What that was when all its copies were last called back.
    pub emptied_at: Cell<Option<Place>>,
    held: RefCell<Vec<Held>>,
}

/// A message that waits behind a reply.
struct Held {
    before: Place,
    message: Vec<u8>,
    /// The oldest unanswered request when it was last sent ahead. None until it has waited for a while.
    sent_at: Option<Option<Place>>,
}

impl Teller {
    pub fn new(pipeline: &Rc<Pipeline>) -> Rc<Teller> {
        Rc::new(Teller {
            pipeline: pipeline.clone(),
            account: RefCell::default(),
            resp3: Cell::new(false),
            is_subscribed: Cell::new(false),
            reads_end: Cell::new(Place(0)),
            emptied_at: Cell::new(None),
            held: RefCell::default(),
        })
    }

    pub fn user(&self) -> Option<Arc<User>> {
        self.account.borrow().as_ref().map(|it| it.user().clone())
    }

    /// Sends a message once all requests `before` a place are answered, unless it `is_queued` there already.
    pub fn tell(self: &Rc<Self>, message: Vec<u8>, before: Place, is_queued: bool) {
        let output = &self.pipeline.host.output;
        if !is_queued {
            output.interject_at(before, &message);
        }
        if output.oldest().0 < before.0 && !output.client().killed.is_set() {
            let (mut held, sent_at) = (self.held.borrow_mut(), None);
            if held.is_empty() {
                spawn_local(self.clone().send_ahead());
            }
            held.push(Held {
                before,
                message,
                sent_at,
            });
        }
    }

    async fn send_ahead(self: Rc<Self>) {
        let output = &self.pipeline.host.output;
        while !self.held.borrow().is_empty() && !output.client().killed.is_set() {
            sleep(BEAT / 5).await;
            let oldest = output.oldest();
            let mut held = self.held.borrow_mut();
            held.retain(|it| oldest.0 < it.before.0);
            for it in held.iter_mut() {
                let is_due = it.sent_at.is_some();
                if it
                    .sent_at
                    .replace(is_due.then_some(oldest))
                    .is_some_and(|it| it != Some(oldest))
                {
                    output.interject_at(oldest, &it.message);
                }
            }
        }
    }
}
