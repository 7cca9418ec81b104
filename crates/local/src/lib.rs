//! A real cluster on this machine, for `tidewater dev`, the tests and the benchmarks.
//!
//! Every node and controller is its own process of the `tidewater` binary, with its own ports,
//! certificate and folder:
//!
//! ```text
//! DIR/admin.toml              the client config, written once every node is up
//!     ports.toml              kept, so that the config outlives a restart
//!     keys/{authority, admin.token, controller-0, node-0, …}
//!     logs/{controller-0, node-0, …}.log
//!     controller-0/  node-0/  etcd-0/  …
//! ```
//!
//! ```no_run
//! use tidewater_local::{Cluster, Layout};
//!
//! let cluster = Cluster::start(Layout::new("target/release/tidewater", "/tmp/cluster", 3))?;
//! cluster.kill("node-1")?;
//! cluster.restart("node-1")?;
//! cluster.wait_until_up()?;
//! assert_eq!(cluster.client().nodes()?.len(), 3);
//! # anyhow::Ok(())
//! ```

pub mod build;
mod cluster;
mod commands;
pub mod cores;
mod keys;
mod layout;
mod ports;
mod process;
mod rustflags;

pub use cluster::Cluster;
pub use keys::Keys;
pub use layout::{Layout, NodeOptions};
pub use rustix::process::Signal;
