//! Keeping a live copy of another store in a cluster. Nothing here knows where the changes come from.
//! `journal/following.md` gives the reasons.
//!
//! | file | concept |
//! |---|---|
//! | `address` | a server's URL, and how to log in there |
//! | `store` | a connection to a source or a target, and the listing of its keys |
//! | `writer` | applying each change once, in the order of its slots |
//! | `batch` | the request that applies some changes if their slots' positions are the expected ones |
//! | `deadlines` | keeping the copy from expiring anything by itself, and ending that |
//! | `record` | who owns the copy, and how far that is on its way to being a store of its own |
//! | `essence` | reading keys in a form that can be compared |
//! | `meter` | showing progress |

mod address;
mod batch;
pub mod deadlines;
pub mod essence;
mod meter;
pub mod record;
mod store;
mod writer;

pub use address::Address;
pub use deadlines::hold;
pub use meter::Meter;
pub use store::{Kind, Store, is_own_key, items, own_key};
pub use writer::{Change, Writer};
