//! How a trade's job gets further keys without beginning again.

use crate::borrowed::Borrowed;
use crate::loan::CALLED_IN;
use crate::outcome::Outcome;
use scatterback_log::{Write, WriteList};
use scatterback_protocol::Slot;
use scatterback_workers as workers;
use std::sync::{Mutex, MutexGuard};

/// A command waits for so many pages one by one. If it lacks more, the run ends and asks for them together.
pub(crate) const PAGE_WAITS_MAX: u8 = 64;

/// It is shared by the job's thread and the trade's home.
#[derive(Default)]
pub struct Supply(Mutex<State>);

#[derive(Default)]
struct State {
    stage: Stage,
    lent: Vec<(Slot, WriteList)>,
}

#[derive(Default, PartialEq)]
enum Stage {
    #[default]
    Unused,
    Wanted(Vec<(Slot, Vec<u8>)>),
    Asked,
    Answered,
}

impl Supply {
    /// Whether the job has ever waited for keys.
    pub fn is_used(&self) -> bool {
        self.state().stage != Stage::Unused
    }

    /// The keys for which the job waits, as they are stored, unless they have been taken already.
    pub fn take_wanted(&self) -> Option<Vec<(Slot, Vec<u8>)>> {
        let stage = &mut self.state().stage;
        let Stage::Wanted(keys) = stage else {
            return None;
        };
        let keys = std::mem::take(keys);
        *stage = Stage::Asked;
        Some(keys)
    }

    /// Passes on an entry that its owner has lent.
    pub fn add(&self, slot: Slot, entry: Write) {
        self.state()
            .lent
            .push((slot, WriteList::from_iter([entry])));
    }

    /// Says that no more is to come of the keys that were taken. Returns whether the job must be nudged.
    pub fn answer(&self) -> bool {
        let stage = &mut self.state().stage;
        (*stage == Stage::Asked)
            .then(|| *stage = Stage::Answered)
            .is_some()
    }

    pub(crate) fn wait_for(&self, keys: Vec<Vec<u8>>, copies: &mut Borrowed) -> Outcome {
        let places = keys.iter().map(|it| copies.place_of(it));
        self.state().stage = Stage::Wanted(places.collect());
        while self.state().stage != Stage::Answered {
            workers::park();
            workers::halt().map_or(Ok(()), |_| Err(CALLED_IN))?;
        }
        let lent = std::mem::take(&mut self.state().lent);
        for (slot, entries) in lent {
            entries.iter().for_each(|it| copies.add(slot, it));
        }
        Ok(())
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics under it")
    }
}
