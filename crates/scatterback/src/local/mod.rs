//! A whole cluster on one machine, kept in one folder.
//!
//! ```text
//! DIR/settings.json   what it was started with      DIR/NAME/           a process's data
//! DIR/cluster.json    its processes                 DIR/logs/NAME.log   its output
//! DIR/store.db        the embedded store            DIR/tls/            with --tls, as `certs` makes it
//! DIR/users.toml      with --auth                   DIR/passwords/USER  each user's password
//! DIR/proxy.json      the proxy's process           DIR/proxy.toml      more settings for it
//! ```

mod cluster;
mod command;
mod credentials;
mod monitoring;
mod plan;
mod process;
mod proxy;
mod settings;

pub use crate::flags::Durability;
pub use cluster::{Cluster, Progress, try_port};
pub use command::Command;
pub use credentials::Credentials;
pub use plan::cores;
pub use process::{Process, Role};
pub use settings::{Settings, StoreKind};

pub(crate) use process::{admin, find_running};
pub use process::{kill_in, pause_child, read_processes, stop_in, write_processes};

pub(crate) const DEFAULT_DIR: &str = "scatterback-data";
