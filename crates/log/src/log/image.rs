//! Carries a log from one process to the next, as an [image](scatterback_protocol::image)
//! (rule: an-image-is-the-memory).

use super::{Config, Log, dates};
use crate::store::{SlotState, Stage, hidden_tag};
use scatterback_protocol::image::{DAMAGED, LogImage, read_part, require, write_part};
use scatterback_protocol::{Slot, SlotRange};
use std::io::{self, Read, Write};

const OTHER_SIZES: &str = "--memory or --segment-size has changed";

/// Has the cleaner finish what it is doing, and begin nothing more. Nothing may be written afterwards.
pub fn set_winding_down(log: &mut Log, is_winding_down: bool) {
    log.is_winding_down = is_winding_down;
}

/// Whether the backups hold all that it has, and no entry is on its way from one place to another.
pub fn is_at_rest(log: &Log) -> bool {
    let mut buffers = log.store.buffers().iter();
    log.is_saved(log.last_seq())
        && log.disk_log.is_settled()
        && log.replay.sides.is_at_rest()
        && !log.store.has_dropped()
        && buffers.all(|(_, it)| matches!(it.stage(), Stage::Head | Stage::Closed))
}

/// Ends a log that [is at rest](is_at_rest).
pub fn write(mut log: Log, out: &mut dyn Write) -> io::Result<()> {
    assert!(is_at_rest(&log), "an image has no work under way");
    log.tail.close_head(log.store.buffers_mut());
    log.store.buffers_mut().close_composites(None);
    let epoch_of = |slot| Some((slot, log.assignment(slot)?));
    let part = LogImage {
        memory_bytes: log.config.memory_bytes,
        segment_bytes: log.config.segment_bytes,
        hash_seed: log.config.hash_seed,
        fingerprints: sample_fingerprints(&log),
        last_seq: log.last_seq(),
        clock: log.store.buffers().clock(),
        epochs: SlotRange::ALL.iter().filter_map(epoch_of).collect(),
        sizes: log.slot_sizes(),
        buffers: log.store.buffers().count(),
        date_watermark: dates::watermark(&log).if_any(),
    };
    write_part(&part, out)?;
    log.store.write_buffers(out)
}

/// The log that was written, for a node with these sizes.
pub fn read(image: &mut dyn Read, memory_bytes: usize, segment_bytes: usize) -> io::Result<Log> {
    let part: LogImage = read_part(image)?;
    let mut log = Log::new(Config {
        memory_bytes,
        segment_bytes,
        hash_seed: part.hash_seed,
    });
    let fits = part.memory_bytes <= memory_bytes && part.segment_bytes == segment_bytes;
    require(
        fits && part.fingerprints == sample_fingerprints(&log),
        OTHER_SIZES,
    )?;
    log.skip_past(part.last_seq);
    dates::restore_watermark(&mut log, part.date_watermark);
    log.store.buffers_mut().advance_clock(part.clock as usize);
    for (slot, epoch) in part.epochs {
        log.store.assign(slot, epoch, SlotState::Replaying);
    }
    for &(slot, size) in &part.sizes {
        log.expect_entries(slot, size.entries);
    }
    (log.store).read_buffers(part.buffers, image, &mut log.observers)?;
    for (_, buffer) in log.store.buffers().iter() {
        log.disk_log.note_appended(buffer.disk_bytes());
    }
    require(log.slot_sizes() == part.sizes, DAMAGED)?;
    Ok(log)
}

fn sample_fingerprints(log: &Log) -> Vec<u32> {
    let slot = Slot::at(1);
    let of = |key: &[u8]| log.store.index().hash(slot, key).fingerprint();
    vec![
        of(b"key"),
        of(&hidden_tag(slot)),
        log.store.index().hidden_bit(),
    ]
}
