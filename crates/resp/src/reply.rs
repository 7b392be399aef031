//! Writes replies in RESP2 or RESP3.

/// A longer reply needs a job, since one request could otherwise ask for the same value without end.
const REPLY_BYTES_MAX: usize = 16 << 20;

pub struct Reply {
    pub resp3: bool,
    /// Earlier replies, and from `start` on the one being written.
    pub bytes: Vec<u8>,
    start: usize,
    overflowed: bool,
    bytes_max: u32,
}

impl Default for Reply {
    fn default() -> Reply {
        Reply::of_at_most(REPLY_BYTES_MAX)
    }
}

impl Reply {
    /// Each reply may have so many bytes.
    pub fn of_at_most(bytes_max: usize) -> Reply {
        Reply {
            resp3: false,
            bytes: Vec::new(),
            start: 0,
            overflowed: false,
            bytes_max: bytes_max.try_into().unwrap_or(u32::MAX),
        }
    }

    /// As [`Self::encoded`], but without a copy if all earlier replies are gone.
    pub fn adopt(&mut self, bytes: Vec<u8>) {
        match self.bytes.is_empty() {
            true => self.bytes = bytes,
            false => self.encoded(&bytes),
        }
    }

    pub fn begin(&mut self) {
        (self.start, self.overflowed) = (self.bytes.len(), false);
    }

    /// What there is of the current reply.
    pub fn written(&self) -> &[u8] {
        &self.bytes[self.start..]
    }

    /// Takes back all but the first `length` bytes of the current reply.
    pub fn rewind(&mut self, length: usize) {
        self.bytes.truncate(self.start + length);
    }

    /// Takes back the first `length` bytes of the current reply.
    pub fn drop_first(&mut self, length: usize) {
        self.bytes.drain(self.start..self.start + length);
    }

    /// Puts a whole push ahead of the current reply.
    pub fn prepend(&mut self, push: &[u8]) {
        self.bytes
            .splice(self.start..self.start, push.iter().copied());
    }

    /// Whether a part of the current reply was left out for lack of room.
    pub fn overflowed(&self) -> bool {
        self.overflowed
    }

    #[inline]
    pub fn encoded(&mut self, bytes: &[u8]) {
        self.bytes.extend_from_slice(bytes);
    }

    pub fn ok(&mut self) {
        self.encoded(b"+OK\r\n");
    }

    pub fn status(&mut self, text: &str) {
        self.line(b'+', text);
    }

    pub fn error(&mut self, text: &str) {
        self.line(b'-', &text.replace(['\r', '\n'], " "));
    }

    pub fn integer(&mut self, number: impl itoa::Integer) {
        self.number(b':', number);
    }

    /// As 0 or 1, which is what Redis's commands answer in both protocols.
    pub fn flag(&mut self, flag: bool) {
        self.integer(u8::from(flag));
    }

    pub fn bulk(&mut self, bytes: impl AsRef<[u8]>) {
        let bytes = bytes.as_ref();
        self.overflowed |= self.written().len() + bytes.len() > self.bytes_max as usize;
        if !self.overflowed {
            self.unlimited_bulk(bytes);
        }
    }

    /// Writes it even beyond the limit on a reply, so the caller must have a bound of its own.
    pub fn unlimited_bulk(&mut self, bytes: &[u8]) {
        self.bytes.reserve(bytes.len() + 16);
        self.count(b'$', bytes.len());
        self.encoded(bytes);
        self.encoded(b"\r\n");
    }

    pub fn optional(&mut self, bytes: Option<&[u8]>) {
        match bytes {
            Some(bytes) => self.bulk(bytes),
            None => self.null(),
        }
    }

    /// Lines for people to read.
    pub fn text(&mut self, text: &str) {
        if !self.resp3 {
            return self.bulk(text);
        }
        self.number(b'=', "txt:".len() + text.len());
        ["txt:", text, "\r\n"]
            .iter()
            .for_each(|part| self.encoded(part.as_bytes()));
    }

    pub fn null(&mut self) {
        self.encoded(if self.resp3 { b"_\r\n" } else { b"$-1\r\n" });
    }

    pub fn null_array(&mut self) {
        self.encoded(if self.resp3 { b"_\r\n" } else { b"*-1\r\n" });
    }

    pub fn array(&mut self, length: usize) {
        self.count(b'*', length);
    }

    pub fn bulks(&mut self, items: &[impl AsRef<[u8]>]) {
        self.array(items.len());
        items.iter().for_each(|item| self.bulk(item));
    }

    pub fn set(&mut self, length: usize) {
        self.number(if self.resp3 { b'~' } else { b'*' }, length);
    }

    /// Begins something that the client has not asked for, or that is about a subscription.
    pub fn push(&mut self, length: usize) {
        self.number(if self.resp3 { b'>' } else { b'*' }, length);
    }

    pub fn map(&mut self, pairs: usize) {
        if self.resp3 {
            self.number(b'%', pairs)
        } else {
            self.array(2 * pairs)
        }
    }

    /// Writes a map's key, for its value to follow.
    pub fn field(&mut self, name: &str) -> &mut Reply {
        self.bulk(name);
        self
    }

    /// As [`Self::number`]. Most are small, and then need no call to be copied.
    #[inline(always)]
    fn count(&mut self, kind: u8, count: usize) {
        let digit = |place: usize| b'0' + (count / place % 10) as u8;
        match count {
            0..10 => self.encoded(&[kind, digit(1), b'\r', b'\n']),
            10..100 => self.encoded(&[kind, digit(10), digit(1), b'\r', b'\n']),
            100..1000 => self.encoded(&[kind, digit(100), digit(10), digit(1), b'\r', b'\n']),
            _ => self.number(kind, count),
        }
    }

    fn number(&mut self, kind: u8, number: impl itoa::Integer) {
        self.line(kind, itoa::Buffer::new().format(number));
    }

    fn line(&mut self, kind: u8, text: &str) {
        self.bytes.push(kind);
        self.encoded(text.as_bytes());
        self.encoded(b"\r\n");
    }
}
