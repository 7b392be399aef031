//! What a client sends.

use crate::clients::Client;
use crate::link::read_more;
use tokio::io::AsyncRead;

/// How much is read behind a blocking command, in order to notice that the client has hung up.
const AHEAD_BYTES_MAX: usize = 64 << 10;

pub struct Input {
    reader: Box<dyn AsyncRead + Unpin>,
    /// What has arrived while a command was blocked.
    ahead: Vec<u8>,
}

impl Input {
    pub fn new(reader: impl AsyncRead + Unpin + 'static) -> Input {
        Input {
            reader: Box::new(reader),
            ahead: Vec::new(),
        }
    }

    /// Appends to the buffer. False if there will be no more requests.
    pub async fn read(&mut self, buffer: &mut Vec<u8>, client: &Client) -> bool {
        if !self.ahead.is_empty() {
            buffer.extend(std::mem::take(&mut self.ahead));
            return true;
        }
        tokio::select! {
            biased;
            read = read_more(&mut self.reader, buffer) => read.is_ok(),
            () = client.ending.wait() => false,
        }
    }

    /// Returns when the client has hung up, or its connection is to end.
    pub async fn await_end(&mut self, client: &Client) {
        let hang_up = async {
            while read_more(&mut self.reader, &mut self.ahead).await.is_ok() {
                if self.ahead.len() > AHEAD_BYTES_MAX {
                    std::future::pending().await
                }
            }
        };
        tokio::select! {
            () = hang_up => client.ending.set(),
            () = client.ending.wait() => {}
        }
    }
}
