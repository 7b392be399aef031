//! A value that other threads may use while its owner does not.
//!
//! The owner puts it on a shelf, and takes it back by simply using it. A borrower so needs no answer from
//! the owner's thread, and the owner waits at most for one use by a borrower.

use parking_lot::{Condvar, Mutex};
use std::cell::OnceCell;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

/// A busy owner would take the value back before any borrower has woken. So whenever it has kept them
/// waiting for three of these, it leaves the value to them for one.
const BORROWERS_TURN: Duration = Duration::from_micros(150);

/// The owner's side.
pub struct Lendable<T> {
    here: OnceCell<Box<T>>,
    shelf: Arc<Shelf<T>>,
}

/// Another thread's side.
pub struct Borrower<T>(Arc<Shelf<T>>);

struct Shelf<T> {
    state: Mutex<State<T>>,
    has_changed: Condvar,
    /// The owner waits for the lock, which is not fair.
    is_recalled: AtomicBool,
}

struct State<T> {
    value: Option<Box<T>>,
    is_gone: bool,
    /// Since when some borrower has waited without any having used the value.
    wanted_since: Option<Instant>,
    /// The earlier waits that the owner has not made up for.
    owed: Duration,
    lent_until: Option<Instant>,
}

impl<T> Lendable<T> {
    /// It begins with its owner.
    pub fn new(value: T) -> Lendable<T> {
        let state = State {
            value: None,
            is_gone: false,
            wanted_since: None,
            owed: Duration::ZERO,
            lent_until: None,
        };
        let shelf = Shelf {
            state: Mutex::new(state),
            has_changed: Condvar::new(),
            is_recalled: AtomicBool::new(false),
        };
        Lendable {
            here: Box::new(value).into(),
            shelf: Arc::new(shelf),
        }
    }

    /// Makes one more.
    pub fn borrower(&self) -> Borrower<T> {
        Borrower(self.shelf.clone())
    }

    /// Leaves the value to its borrowers, if it has any, until the owner next uses it.
    #[inline]
    pub fn lend(&mut self) {
        if Arc::strong_count(&self.shelf) > 1
            && let Some(value) = self.here.take()
        {
            self.shelf.put(value);
        }
    }

    /// Ends all lending.
    pub fn into_inner(mut self) -> T {
        *self.here.take().unwrap_or_else(|| self.shelf.take())
    }
}

impl<T: Default> Default for Lendable<T> {
    fn default() -> Self {
        Lendable::new(T::default())
    }
}

impl<T> Deref for Lendable<T> {
    type Target = T;

    #[inline]
    fn deref(&self) -> &T {
        self.here.get_or_init(|| self.shelf.take())
    }
}

impl<T> DerefMut for Lendable<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut T {
        self.here.get_or_init(|| self.shelf.take());
        self.here.get_mut().expect("it has just been taken back")
    }
}

impl<T> Drop for Lendable<T> {
    fn drop(&mut self) {
        self.shelf.state.lock().is_gone = true;
        self.shelf.has_changed.notify_all();
    }
}

impl<T> Borrower<T> {
    /// Waits until the value is lent, or returns None if it never will be or this thread is to stop.
    /// The owner waits for `use_it`, which must therefore be short, and call nothing else of this crate.
    pub fn with<R>(&self, use_it: impl FnOnce(&mut T) -> R) -> Option<R> {
        let mut state = self.0.state.lock();
        while !state.is_gone && crate::halt().is_none() {
            if state.value.is_some() && !self.0.is_recalled.load(Relaxed) {
                if let Some(since) = state.wanted_since.take() {
                    state.owed += since.elapsed();
                }
                return state.value.as_deref_mut().map(use_it);
            }
            state.wanted_since.get_or_insert_with(Instant::now);
            self.0.has_changed.wait(&mut state);
        }
        None
    }
}

impl<T> Shelf<T> {
    #[cold]
    fn put(&self, value: Box<T>) {
        let mut state = self.state.lock();
        state.value = Some(value);
        if let Some(since) = state.wanted_since
            && let now = Instant::now()
            && state.owed + (now - since) >= 3 * BORROWERS_TURN
        {
            let until = now + BORROWERS_TURN;
            (state.lent_until, state.wanted_since) = (Some(until), Some(until));
            state.owed = Duration::ZERO;
        }
        drop(state);
        self.has_changed.notify_all();
    }

    #[cold]
    fn take(&self) -> Box<T> {
        loop {
            self.is_recalled.store(true, Relaxed);
            let mut state = self.state.lock();
            self.is_recalled.store(false, Relaxed);
            let Some(until) = state.lent_until.take().filter(|&it| it > Instant::now()) else {
                return state
                    .value
                    .take()
                    .expect("what is not here is on the shelf");
            };
            drop(state);
            self.has_changed.notify_all();
            std::thread::sleep(until - Instant::now());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_borrower_gets_on_although_the_owner_takes_the_value_back_at_once() {
        let mut counts = Lendable::new((0, 0));
        let borrower = counts.borrower();
        let thread = std::thread::spawn(move || {
            for _ in 0..10_000 {
                borrower.with(|it| it.1 += 1).unwrap();
            }
        });
        let mut turns = 0;
        while !thread.is_finished() {
            (counts.0, turns) = (counts.0 + 1, turns + 1);
            counts.lend();
        }
        assert_eq!(counts.into_inner(), (turns, 10_000));
    }

    #[test]
    fn a_borrower_stops_waiting_when_the_value_is_dropped() {
        let value = Lendable::new(1);
        let borrower = value.borrower();
        let thread = std::thread::spawn(move || borrower.with(|it| *it));
        drop(value);
        assert_eq!(thread.join().unwrap(), None);
    }
}
