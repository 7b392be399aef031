//! `CAPTURE`, with which `scatterback snapshot` reads a slot as it was at one instant.

use super::scans::Scan;
use crate::outcome::{Outcome, error, refused};
use crate::request::Request;
use crate::view::LOOKUP_WORK;
use scatterback_protocol::Slot;

/// A step looks at several entries even if it returns none.
const STEP_WORK: usize = 64 * LOOKUP_WORK;

/// The key only names the slot. Cursor 0 begins a capture, and ends one in the reply. The reply
/// also has the bytes that the node keeps for this reader, and some entries in the format of the
/// log.
pub fn capture(request: &mut Request) -> Outcome {
    let (slot, wall_ms) = (Slot::of(request.args[1]), request.clock.wall_ms);
    let step = match Scan::cursor(request.args[2])? {
        0 => {
            // This reply waits until the instant is saved, and only it leads to the later steps.
            request.admit_whole_slot(slot)?;
            let step = request.host.log().begin_capture(slot, wall_ms);
            step.ok_or(refused("TRYAGAIN too many slots are being captured"))?
        }
        cursor => {
            let step = request.host.log().continue_capture(slot, cursor, wall_ms);
            step.ok_or(error("NOCAPTURE the capture has been dropped: begin again"))?
        }
    };
    request.tally.work += STEP_WORK;
    request.reply.array(3);
    request.reply.bulk(step.next.unwrap_or(0).to_string());
    request.reply.integer(step.preserved_bytes);
    request.reply.bulk(step.entries);
    Ok(())
}
