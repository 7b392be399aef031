//! `CONFIG SET` goes by the rule as an overwrite does. A setting lasts no longer than the process, and so do its dates.

use super::{admission, note_by_door};
use crate::outcome::Outcome;
use crate::request::Request;
use scatterback_protocol::Slot;

/// Goes just before the setting is changed, and stops the request if it is late.
pub fn admit(request: &mut Request, name: &'static str) -> Outcome {
    let timed = admission::timed(request);
    let changes = request.shared.written.settings.entry(name).or_default();
    if changes.iter().any(|it| it.follows(&timed)) {
        return Err(admission::stop_as_late(request, Slot::default()));
    }
    note_by_door(changes, timed.deed(request.clock.now));
    Ok(())
}
