//! A whole cluster on one machine, kept in one folder.
//!
//! ```text
//! DIR/settings.json   what it was started with      DIR/NAME/           a process's data
//! DIR/cluster.json    its processes                 DIR/logs/NAME.log   its output
//! DIR/store.db        the embedded store
//! ```

mod cluster;
mod command;
mod plan;
mod process;
mod settings;

pub use crate::flags::Durability;
pub use cluster::{Cluster, Progress};
pub use command::Command;
pub use process::{Process, Role};
pub use settings::{Settings, StoreKind};

pub(crate) use process::{admin, read_processes, stop_in};

pub(crate) const DEFAULT_DIR: &str = "scatterback-data";
