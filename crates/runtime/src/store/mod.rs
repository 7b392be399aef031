//! Where the coordinators keep their state.

mod child;
mod etcd;
mod gateway;
pub mod member;
mod sqlite;
mod testimony;
mod wal;

pub use child::{ChildStore, serve_parent};
pub use etcd::Etcd;
pub use sqlite::Sqlite;

use scatterback_protocol::store::{StoreReply, StoreRequest};

/// A store may block: it has a thread of its own. It connects when first asked, and again after a
/// failure.
pub trait Store: Send {
    fn answer(&mut self, request: StoreRequest) -> StoreReply;
}
