//! Keeping a live copy of one store in another. Nothing here knows where the changes come from.
//! `journal/following.md` gives the reasons.
//!
//! | file | concept |
//! |---|---|
//! | `address` | a server's URL, and how to log in there |
//! | `store` | a connection to a source or a target, and the listing of its keys |
//! | `writer` | applying each change once, in the order of its slots |
//! | `batch` | the request that applies some changes if their slots' positions are the expected ones |
//! | `deadlines` | keeping the copy from expiring anything by itself, and ending that |
//! | `stage` | how far a copy is on its way to being a store of its own |
//! | `essence` | reading keys in a form that can be compared |
//! | `compare` | comparing them, in steps that fit a request |
//! | `libraries` | functions |
//! | `requests` | how a command such as `--compare` reaches the processes that copy |
//! | `meter` | showing progress |

mod address;
mod batch;
pub mod compare;
pub mod deadlines;
pub mod essence;
pub mod libraries;
mod meter;
pub mod requests;
pub mod stage;
mod store;
mod writer;

pub use address::Address;
pub use batch::{Halt, WentBack, position_key};
pub use deadlines::hold;
pub use meter::Meter;
pub use store::{Kind, Store, Unfinished, each_slot, is_own_key, items, own_key};
pub use writer::{Change, Writer};
