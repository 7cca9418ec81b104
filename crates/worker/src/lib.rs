//! The process that runs one job's threads on one node, and the node's handle on it.

#![allow(unsafe_code)]

mod frame;
pub mod host;
mod kernel;
mod probe;
pub mod program;
mod shared_page;

pub use kernel::lease_clock;
pub use probe::{Features, probe};
