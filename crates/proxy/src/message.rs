//! A published message, which is in memory once however many subscribers have yet to read it.

use crate::clients::{Charge, Client, Clients};
use std::rc::Rc;

/// A share's place in a queue that may have twice the room.
const SHARE_BYTES: usize = 64;

/// It counts once towards all clients' memory.
pub struct Message {
    bytes: Vec<u8>,
    all: Rc<Clients>,
}

/// It counts fully as this client's when one is chosen for eviction.
pub struct Share {
    message: Rc<Message>,
    charge: Charge,
}

impl Message {
    pub fn new(all: &Rc<Clients>, bytes: Vec<u8>) -> Rc<Message> {
        all.adjust_shared(0, bytes.len());
        let all = all.clone();
        Rc::new(Message { bytes, all })
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for Message {
    fn drop(&mut self) {
        self.all.adjust_shared(self.bytes.len(), 0);
    }
}

impl Share {
    pub fn new(message: &Rc<Message>, client: &Rc<Client>) -> Share {
        client.adjust_shares(0, message.bytes.len());
        let (message, charge) = (message.clone(), Charge::new(client, SHARE_BYTES));
        Share { message, charge }
    }

    pub fn message(&self) -> &Rc<Message> {
        &self.message
    }

    pub fn bytes(&self) -> &[u8] {
        &self.message.bytes
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.charge
            .client()
            .adjust_shares(self.message.bytes.len(), 0);
    }
}
