//! A batch of reads from sockets, which the serving thread shares with any [send thread](crate::send_thread)
//! that is awake.
//!
//! The serving thread takes the sockets from the front, and others from the back. It has all of the batch
//! before it looks for events again, so a shared read is no later than its own (rule: no-late-writes).

use crate::arrivals::{Arrival, read_with_arrival};
use mio::net::TcpStream;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

pub const BATCH_MAX: usize = 32;
pub const READ_BYTES_MAX: usize = 64 << 10;

#[derive(Default)]
pub struct SharedReads {
    places: [Place; BATCH_MAX],
    /// So many places at the front have not been tried by another thread.
    untried: AtomicUsize,
}

/// It is aligned so that threads which read different sockets share no cache line.
#[derive(Default)]
#[repr(align(128))]
struct Place(Mutex<Read>);

#[derive(Default)]
struct Read {
    /// None once it has been read, or taken back.
    socket: Option<Arc<TcpStream>>,
    result: Option<io::Result<usize>>,
    arrival: Arrival,
    buffer: Vec<u8>,
}

/// What another thread has read, and the arrival of the socket's last byte so far.
pub type Done<'a> = (io::Result<&'a [u8]>, Arrival);

impl SharedReads {
    /// Each of these places must then be [taken](Self::take), and its socket not be read before that.
    pub fn offer(&self, sockets: impl ExactSizeIterator<Item = Option<(Arc<TcpStream>, Arrival)>>) {
        let count = sockets.len();
        for (place, offer) in self.places[..count].iter().zip(sockets) {
            if let Some((socket, arrival)) = offer {
                let mut read = place.0.lock().expect("no thread panics");
                (read.socket, read.arrival) = (Some(socket), arrival);
            }
        }
        self.untried.store(count, Relaxed);
    }

    /// Waits for a read of this place that is under way. With None, nobody has read it, or will.
    pub fn take<T>(&self, place: usize, then: impl FnOnce(Option<Done>) -> T) -> T {
        let read = &mut *self.places[place].0.lock().expect("no thread panics");
        read.socket = None;
        let result = read.result.take();
        then(result.map(|it| (it.map(|length| &read.buffer[..length]), read.arrival)))
    }

    /// Makes one of the reads, and returns whether there may be more.
    pub fn help(&self) -> bool {
        let Ok(count) = self
            .untried
            .fetch_update(Relaxed, Relaxed, |it| it.checked_sub(1))
        else {
            return false;
        };
        if let Ok(read) = self.places[count - 1].0.try_lock().as_deref_mut()
            && let Some(socket) = read.socket.take()
        {
            read.buffer.resize(READ_BYTES_MAX, 0);
            read.result = Some(read_with_arrival(
                socket.as_raw_fd(),
                &mut read.buffer,
                &mut read.arrival,
            ));
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::Write;

    #[test]
    fn a_socket_is_read_by_one_thread_and_never_after_it_was_taken_back() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let sockets = [b"front", b"back!"].map(|bytes| {
            let mut far = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            far.write_all(bytes).unwrap();
            Arc::new(TcpStream::from_std(listener.accept().unwrap().0))
        });
        let reads = SharedReads::default();
        reads.offer(
            sockets
                .iter()
                .map(|it| Some((it.clone(), Arrival::default()))),
        );
        let take = |place| reads.take(place, |done| done.map(|it| it.0.unwrap().to_vec()));
        assert!(reads.help() && take(0).is_none());
        while reads.help() {}
        assert_eq!([0, 1, 1].map(take), [None, Some(b"back!".into()), None]);
        assert_eq!(io::read_to_string(&*sockets[0]).unwrap(), "front");
    }
}
