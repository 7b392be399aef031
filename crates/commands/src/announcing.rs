//! Tells whoever watches or waits for the keys of a commit's intents that those now count.
//!
//! Either the intents or those keys may be very many, so it goes through the fewer. If both are, it takes many turns,
//! and the slot's requests wait for that.

use crate::shared::Shared;
use scatterback_log::{Intent, Log};
use scatterback_protocol::Slot;
use std::sync::Arc;

/// They take a few milliseconds.
const KEYS_A_TURN: usize = 4096;
/// Going through so many is still better than holding up the slot.
const KEYS_AT_ONCE: usize = 4 * KEYS_A_TURN;

/// The commits that are being announced.
#[derive(Default)]
pub struct Announcements(Vec<Announcement>);

struct Announcement {
    slot: Slot,
    commit: u64,
    left: usize,
    _keeper: Arc<()>,
}

impl Announcements {
    #[inline]
    pub(crate) fn hold_up(&self, slot: Slot) -> bool {
        self.0.iter().any(|it| it.slot == slot)
    }

    /// Whether [`go_on`] has to be called at once.
    #[inline]
    pub fn are_left(&self) -> bool {
        !self.0.is_empty()
    }
}

/// To be called when the commit has just been decided. Returns how many keys it has gone through.
pub(crate) fn announce(log: &mut Log, slot: Slot, commit: u64, shared: &mut Shared) -> usize {
    shared.new_keys.lose_track();
    let wanted =
        shared.watches.keys().len() + shared.waiters.keys() + shared.waiters.bells.keys().len();
    let wanted = if shared.tracking.is_on() {
        usize::MAX
    } else {
        wanted
    };
    let staged = log.intent_count(slot, commit);
    if staged.min(wanted) > KEYS_AT_ONCE {
        shared.announcements.0.push(Announcement {
            slot,
            commit,
            left: staged,
            _keeper: log.keep_intents(slot, commit),
        });
        return 0;
    }
    let intents = match staged <= wanted {
        true => log.intents(slot, commit, 0..staged),
        false => (shared.watches.keys().chain(shared.waiters.awaited()))
            .filter(|key| Slot::of(key) == slot)
            .filter_map(|key| Intent::of(&log.get(slot, key)?))
            .filter(|it| it.commit == commit)
            .collect(),
    };
    tell(intents, (slot, log), shared);
    staged.min(wanted)
}

/// Does a turn's share of what is left.
#[inline]
pub fn go_on(log: &Log, shared: &mut Shared) {
    if let Some(it) = shared.announcements.0.last_mut() {
        let some = it.left.saturating_sub(KEYS_A_TURN)..it.left;
        it.left = some.start;
        tell(
            log.intents(it.slot, it.commit, some),
            (it.slot, log),
            shared,
        );
        shared.announcements.0.pop_if(|it| it.left == 0);
    }
}

fn tell(intents: Vec<Intent>, (slot, log): (Slot, &Log), shared: &mut Shared) {
    if shared.tracking.is_on() {
        let keys = intents.iter().map(|it| it.current(true).key);
        shared.tracking.note(slot, keys, log.last_seq(), None);
    }
    for intent in intents {
        let writes = [intent.current(true).into()];
        shared.watches.note(&writes);
        shared.waiters.note(&writes);
    }
}
