//! `RESTOREPART`, by which the parts of a snapshot are compared although each is restored alone.
//!
//! A hidden entry names the cut of the parts that have been restored lately, and their slots. Until those are all slots,
//! a part of another cut is refused, unless it has all of them.

use crate::arguments::{Keyword, excerpt, integer};
use crate::call::Call;
use crate::outcome::{CORRUPT, Outcome, SYNTAX, Stop};
use scatterback_log::Kind;
use scatterback_protocol::{Slot, SlotRange};
use serde::{Deserialize, Serialize};

const CUT_BYTES_MAX: usize = 256;

#[derive(Serialize, Deserialize)]
struct Restored<'v> {
    cut: &'v [u8],
    /// The first and last slots of runs that do not touch, in order.
    slots: Vec<(usize, usize)>,
}

/// Its key only names the slot that keeps the entry.
pub fn restore_part(call: &mut Call) -> Outcome {
    let slot = |at: usize| {
        let number = u16::try_from(integer(call.args[at])?).ok();
        number
            .and_then(|it| Slot::try_from(it).ok())
            .map(Slot::index)
            .ok_or(SYNTAX)
    };
    let (cut, first, last) = (call.args[2], slot(3)?, slot(4)?);
    let is_forced = match call.args[5..] {
        [] => false,
        [word] if Keyword::new(word).as_str() == "anyway" => true,
        _ => return Err(SYNTAX),
    };
    if first > last || cut.len() > CUT_BYTES_MAX {
        return Err(SYNTAX);
    }
    let key = call.keys.keep(&call.keys.hidden_prefix(b'c'));
    let earlier = match call.keys.get(key) {
        Err(stop) if stop.is_torn() => None,
        value => value?.map(|it| postcard::from_bytes::<Restored>(it.bytes)),
    };
    let mut slots = match earlier.transpose().map_err(|_| CORRUPT)? {
        Some(it) if it.cut == cut => it.slots,
        Some(it) if !is_forced && it.slots != [(0, SlotRange::ALL.last.index())] => {
            if let Some((from, to)) = it.slots.iter().find(|it| it.0 < first || last < it.1) {
                let why = format!(
                    "MIXEDCUTS slots {from}-{to} were restored from cut {}",
                    excerpt(it.cut)
                );
                return Err(Stop::Refused(why.into()));
            }
            Vec::new()
        }
        _ => Vec::new(),
    };
    slots.push((first, last));
    slots.sort_unstable();
    slots.dedup_by(|next, run| {
        let touches = next.0 <= run.1 + 1;
        run.1 = if touches { run.1.max(next.1) } else { run.1 };
        touches
    });
    let value = postcard::to_stdvec(&Restored { cut, slots }).map_err(|_| CORRUPT)?;
    let value = call.keys.keep(&value);
    call.keys.put(key, Kind::Page, None, value);
    call.reply.ok();
    Ok(())
}
