//! Threads for long requests, and lending them a node's state between its turns.
//!
//! On a real node the threads run freely. In a simulation each runs only while its owner waits for it,
//! and for a counted amount of work, so a seed still repeats exactly. See [`Pace`].
//!
//! | file | concept |
//! |---|---|
//! | `crew` | starting threads, and the memory that they share |
//! | `shift` | what a thread does for that: taking turns, and keeping to its limits |
//! | `lending` | a value that other threads may use while its owner does not |

#![warn(missing_docs)]

mod crew;
mod lending;
mod shift;

pub use crew::{Crew, Driver, Halt, Limits, Pace, Place, Status, Worker};
pub use lending::{Borrower, Lendable, Reader};
pub use shift::{halt, must_stop, note_bytes, park, will_allocate};
