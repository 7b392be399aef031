//! Where the coordinators keep their state.

mod child;
mod etcd;
mod gateway;
pub mod member;
mod sqlite;
mod survey;
mod tls;

pub use child::{ChildStore, serve_parent};
pub use etcd::Etcd;
pub use sqlite::Sqlite;
pub use survey::Surveyor;
pub use tls::StoreTls;
