//! What a client sends.

use crate::clients::{Charge, Client};
use crate::link::read_more;
use std::io::ErrorKind;
use std::rc::Rc;
use tokio::io::AsyncRead;

pub struct Input {
    reader: Box<dyn AsyncRead + Unpin>,
    /// What has arrived while a command was blocked.
    ahead: Vec<u8>,
    charge: Charge,
    /// A reset has ended it, with no close before that.
    pub was_reset: bool,
    /// The last read had to wait. So its first byte came before the runtime last polled its sockets.
    pub has_waited: bool,
}

impl Input {
    pub fn new(reader: impl AsyncRead + Unpin + 'static, client: &Rc<Client>) -> Input {
        Input {
            reader: Box::new(reader),
            ahead: Vec::new(),
            charge: Charge::new(client, 0),
            was_reset: false,
            has_waited: false,
        }
    }

    /// Appends to the buffer. False if there will be no more requests.
    pub async fn read(&mut self, buffer: &mut Vec<u8>, client: &Client) -> bool {
        self.has_waited = false;
        if !self.ahead.is_empty() {
            buffer.extend(std::mem::take(&mut self.ahead));
            self.charge.set(0);
            return true;
        }
        tokio::select! {
            biased;
            read = read_more(&mut self.reader, buffer) => {
                self.was_reset |= matches!(&read, Err(it) if it.kind() == ErrorKind::ConnectionReset);
                read.is_ok()
            }
            // This is reached only if there is nothing to read yet.
            () = async {
                self.has_waited = true;
                client.ending.wait().await
            } => false,
        }
    }

    /// Drops all that the client sends from now on, and returns when it has hung up.
    pub async fn discard(mut self) {
        self.charge.set(0);
        self.ahead = Vec::new();
        while read_more(&mut self.reader, &mut self.ahead).await.is_ok() {
            self.ahead.clear();
        }
    }

    /// Returns when the client has hung up, or its connection is to end. Only reading all that it
    /// sends shows the first.
    pub async fn await_end(&mut self, client: &Client) {
        let hang_up = async {
            while read_more(&mut self.reader, &mut self.ahead).await.is_ok() {
                self.charge.set(self.ahead.len());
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
