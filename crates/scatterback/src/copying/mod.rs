//! What `follow` and `mirror` share: keeping a live copy of one store in another. Either store may be
//! Scatterback, a lone Redis or Valkey, or a cluster of those. `journal/following.md` gives the reasons.
//!
//! | file | concept |
//! |---|---|
//! | `address` | a server's URL, and how to log in there |
//! | `store` | a connection to any of those stores, and the listing of its keys |
//! | `writer` | applying each change once, in the order of its slots |
//! | `batch` | the request that applies some changes if their slots' positions are the expected ones |
//! | `deadlines` | keeping the copy from expiring anything by itself |
//! | `compare` | checking that two stores hold the same |
//! | `ending` | what `--finish` and `--promote` do first |
//! | `meter` | showing progress |

mod address;
mod batch;
mod compare;
mod deadlines;
mod ending;
mod meter;
mod store;
mod writer;

pub use address::Address;
pub use batch::{WentBack, position_key};
pub use deadlines::{hold, visit_released};
pub use ending::{is_past_source, verify};
pub use meter::Meter;
pub use store::{Kind, Store, is_own_key, items, own_key};
pub use writer::{Change, Writer};
