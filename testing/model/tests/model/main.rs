//! Exhaustive searches of each model, which must pass as designed and fail with each planted flaw.

mod clocks;
mod commits;
mod convoys;
mod fencing;
mod functions;
mod jury;
mod late;
mod leases;
mod margin;
mod messages;
mod quorum;
mod recording;
mod scars;
mod steady;
mod switches;
mod trades;
mod unlisted;
mod verdicts;
mod waiters;
mod will;
mod witnesses;
mod woken;
