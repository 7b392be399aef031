//! The protocol that ends a log and fences its master, small enough to try every interleaving.
//!
//! [`fencing`] shows that *every* end which a coordinator can prove is safe, whichever backups it
//! hears from and whenever it does. [`recording`] takes that as given, and shows that racing
//! coordinators settle on one of those ends. [`quorum`] shows that the store keeps what they
//! record, and [`steady`] that no wrong clock shortens a lifetime. [`clocks`] is about the time of feature level 8.
//! Each has a list of flaws that break one rule apiece, and the tests demand a
//! counterexample for them.
//!
//! [`leases`] shows in the same way that no read is stale although a master's clock stands still.
//! [`jury`] adds a head's spares to both, and has leases of two lengths. In [`witnesses`], the reader asks the jurors itself.
//!
//! [`late`] does the same for the writes of clients that have closed, [`margin`] for those where clocks differ, [`convoys`] for trades that go together, and [`commits`] for a request
//! whose writes take several records. [`instants`] shows that a snapshot is of one instant, and [`scars`] that
//! an accepted loss changes no answer, and [`will`] that nothing which a standing heir has loaded does.
//! [`verdicts`] follows a trade through such a loss. [`switches`] is about moving in from a live Redis.
//! [`unlisted`] shows that a dead master's unfinished copies may be freed.

pub mod clocks;
pub mod commits;
pub mod convoys;
pub mod fencing;
pub mod functions;
pub mod instants;
pub mod jury;
pub mod late;
pub mod leases;
pub mod margin;
pub mod messages;
pub mod quorum;
pub mod recording;
pub mod scars;
pub mod steady;
pub mod switches;
pub mod trades;
pub mod unlisted;
pub mod verdicts;
pub mod waiters;
pub mod will;
pub mod witnesses;
pub mod woken;
