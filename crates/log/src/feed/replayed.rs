//! A replay that has no room gives up changes, so that the feed never keeps a slot from being recovered.
//!
//! It cannot raise a floor by a write, since its master may not be able to save one yet. So it makes a second floor as
//! if a source had held that, with the number of the last change that it gives up. Like all that is replayed, this is
//! copied before the sources are dropped, and until then they have the changes.
//!
//! No source has the changes that its master has made meanwhile. Those go last, below a floor that is written.

use super::{Ending, Feed, change_key, write_floor};
use crate::Log;
use crate::store::Store;
use scatterback_protocol::AssignmentId;

/// So many changes are dropped in one step.
const STEP: usize = 64;

/// What a replay is to do for lack of room.
pub(crate) enum Concession {
    /// Add this entry, for which it needs no room.
    Floor(Vec<u8>),
    /// Try again, since some changes have been dropped.
    Dropped,
}

/// None if it has brought no changes that are still there.
#[cold]
pub(crate) fn concede(feed: &mut Feed, store: &mut Store) -> Option<Concession> {
    feed.is_in_the_way = feed.replayed.is_empty() && !feed.written_early.is_empty();
    let (&slot, &last) = feed.replayed.first_key_value()?;
    if feed.lines[slot.index()].replay_floor < last {
        let mut ending = Ending::default();
        ending.set_replay_floor(slot, last);
        let mut bytes = vec![0; ending.write().encoded_bytes()];
        (ending.write()).encode(slot, AssignmentId::default(), last, true, &mut bytes);
        return Some(Concession::Floor(bytes));
    }
    for _ in 0..STEP {
        let places = feed.lines[slot.index()].sorted();
        let Some(place) = places.pop_front_if(|it| it.number <= last) else {
            feed.replayed.remove(&slot);
            break;
        };
        feed.discount(place);
        store.drop_entry(slot, &change_key(slot, place.number));
    }
    Some(Concession::Dropped)
}

/// Raises the floors of some slots that were written during their replay, and returns whether there are more.
#[cold]
pub(super) fn give_up_own(log: &mut Log) -> bool {
    for _ in 0..STEP {
        let Some(&slot) = log.feed().written_early.first() else {
            break;
        };
        // This floor is above any that a source can still bring.
        if !log.is_whole(slot) && write_floor(log, slot, log.last_seq().next()).is_err() {
            return false;
        }
        log.feed_mut().written_early.remove(&slot);
    }
    let feed = log.feed_mut();
    feed.is_in_the_way = !feed.written_early.is_empty();
    feed.is_in_the_way
}
