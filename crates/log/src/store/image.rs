//! The buffers in an [image](scatterback_protocol::image). The index is not in it, and is made anew.

use super::{KeyHash, Location, Observer, Store};
use crate::turn::BATCH_ENTRIES;
use scatterback_protocol::SlotRange;
use scatterback_protocol::image::{BufferImage, GRAIN_BYTES, read_part, write_part};
use std::io::{self, Read, Write};

impl Store {
    /// Frees the index first, and then each buffer once it is written. So the writer and the reader together
    /// take hardly more memory than one log. All buffers must be closed.
    pub fn write_buffers(mut self, out: &mut dyn Write) -> io::Result<()> {
        let mut live = Vec::new();
        for (handle, buffer) in self.buffers.iter() {
            live.resize(handle.place(), Vec::new());
            live.push(vec![0u8; buffer.held().end.div_ceil(8 * GRAIN_BYTES)]);
        }
        for table in SlotRange::ALL.iter().flat_map(|it| self.index.unassign(it)) {
            for (_, location) in table.iter_from(None) {
                let (handle, offset) = self.buffers.unpack(location);
                let (byte, bit) = bit_of(offset);
                live[handle.place()][byte] |= bit;
            }
        }
        out.flush()?;
        let mut left = self.buffers.ids();
        while let Some(handle) = self.buffers.first_of(left.clone()) {
            let buffer = &self.buffers[handle];
            left.start.0 = buffer.id().0 + 1;
            let part = buffer.image(handle.place(), std::mem::take(&mut live[handle.place()]));
            write_part(&part, out)?;
            out.write_all(&buffer.bytes_at(0)[..part.length])?;
            self.buffers.shrink(handle, 0..0);
        }
        Ok(())
    }

    /// Reads so many buffers, and puts their live entries in the index.
    pub fn read_buffers(
        &mut self,
        count: usize,
        image: &mut dyn Read,
        observer: &mut impl Observer,
    ) -> io::Result<()> {
        let mut composites = Vec::new();
        for _ in 0..count {
            self.read_buffer(image, observer, &mut composites)?;
        }
        self.buffers.end_restoring(&composites);
        Ok(())
    }

    fn read_buffer(
        &mut self,
        image: &mut dyn Read,
        observer: &mut impl Observer,
        composites: &mut Vec<(KeyHash, Location)>,
    ) -> io::Result<()> {
        let part: BufferImage = read_part(image)?;
        let is_live = |offset| {
            let (byte, bit) = bit_of(offset);
            part.live.get(byte).is_some_and(|it| it & bit != 0)
        };
        let (handle, offsets) = self.buffers.restore(&part, image, is_live)?;
        let mut batch = Vec::with_capacity(BATCH_ENTRIES);
        for offsets in offsets.chunks(BATCH_ENTRIES) {
            for location in offsets.iter().map(|&it| self.buffers.location(handle, it)) {
                let entry = self.entry(location);
                batch.push((self.index.hash(entry.slot(), entry.key()), location));
            }
            batch.iter().for_each(|it| self.index.prefetch(it.0));
            composites.extend(batch.iter().filter(|_| part.holds_composites));
            for (hash, location) in batch.drain(..) {
                self.link(hash, None, location, observer);
            }
        }
        Ok(())
    }
}

fn bit_of(offset: usize) -> (usize, u8) {
    (offset / GRAIN_BYTES / 8, 1 << (offset / GRAIN_BYTES % 8))
}
