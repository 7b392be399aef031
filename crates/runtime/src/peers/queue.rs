//! What a connection has yet to send. Small messages are packed together, and large payloads are
//! not copied.

use super::wire;
use crate::stream::Stream;
use bytes::{Buf, Bytes};
use scatterback_protocol::ClusterId;
use scatterback_protocol::message::Message;
use std::collections::VecDeque;
use std::io::{self, IoSlice};

const COPIED_PAYLOAD_BYTES_MAX: usize = 2048;
const SLICES_PER_WRITE_MAX: usize = 64;

#[derive(Default)]
pub struct SendQueue {
    chunks: VecDeque<Bytes>,
    chunk_bytes: usize,
    /// Follows the chunks. It has no capacity while the queue is empty.
    pub tail: Vec<u8>,
}

impl SendQueue {
    pub fn bytes(&self) -> usize {
        self.chunk_bytes + self.tail.len()
    }

    pub fn push(&mut self, cluster: ClusterId, message: Message) {
        self.tail.reserve(128);
        let payload = wire::write_frame(cluster, message, &mut self.tail);
        if payload.len() <= COPIED_PAYLOAD_BYTES_MAX {
            self.tail.extend_from_slice(&payload);
        } else {
            self.close_tail();
            self.push_chunk(payload);
        }
    }

    /// Makes one write, and returns how many bytes it offered and how many were taken.
    pub fn write_to(
        &mut self,
        stream: &mut Stream,
        bytes_max: usize,
    ) -> io::Result<(usize, usize)> {
        let mut slices = [IoSlice::new(&[]); SLICES_PER_WRITE_MAX];
        let (mut count, mut offered) = (0, 0);
        for part in self
            .chunks
            .iter()
            .map(|chunk| &chunk[..])
            .chain([&self.tail[..]])
        {
            if count == slices.len() || offered == bytes_max {
                break;
            }
            slices[count] = IoSlice::new(&part[..part.len().min(bytes_max - offered)]);
            offered += slices[count].len();
            count += 1;
        }
        let taken = stream.write(&slices[..count])?;
        self.advance(taken);
        Ok((offered, taken))
    }

    fn advance(&mut self, mut sent: usize) {
        if sent == self.bytes() {
            *self = SendQueue::default();
            return;
        }
        self.close_tail();
        self.chunk_bytes -= sent;
        while let Some(chunk) = self.chunks.pop_front_if(|chunk| chunk.len() <= sent) {
            sent -= chunk.len();
        }
        self.chunks[0].advance(sent);
    }

    fn close_tail(&mut self) {
        if !self.tail.is_empty() {
            let chunk = std::mem::take(&mut self.tail).into();
            self.push_chunk(chunk);
        }
    }

    fn push_chunk(&mut self, chunk: Bytes) {
        self.chunk_bytes += chunk.len();
        self.chunks.push_back(chunk);
    }
}
