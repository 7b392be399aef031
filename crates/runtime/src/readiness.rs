//! Sockets tell of a change only once, so what they said must be remembered until it is acted on.

use mio::Interest;
use mio::event::Event;

pub const INTEREST: Interest = Interest::READABLE.add(Interest::WRITABLE);

#[derive(Default)]
pub struct Readiness {
    /// A read might return bytes, the end, or an error.
    pub readable: bool,
    /// The other side has closed, which only a read that returns nothing will confirm.
    pub ending: bool,
    /// The last write filled the socket.
    pub full: bool,
}

impl Readiness {
    pub fn notice(&mut self, event: &Event) {
        self.ending |= event.is_read_closed() || event.is_error();
        self.readable |= event.is_readable() || self.ending;
        self.full &= !(event.is_writable() || event.is_error());
    }

    /// A short read has emptied the socket, which spares the call that would say so.
    pub fn after_read(&mut self, filled_buffer: bool) {
        self.readable = filled_buffer || self.ending;
    }
}
