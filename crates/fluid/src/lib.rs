//! A cluster in which CPU time and bytes flow like fluids, under the decisions that we ship.
//!
//! | shipped | modelled |
//! |---|---|
//! | the planner, and each node's governor | workers, which use just the CPU that they are given |
//! | which threads an order takes, and where their checkpoints lie | checkpoints, which take no time |
//! | how lanes are filled, and the bargaining over their rates | links, uplinks, disks and the cost in CPU |
//!
//! The scheduler's tests run it on a plain wire, so that they judge the scheduler alone. The harness
//! gives it a [`Network`] and plays scenarios on it. Nothing here reads a clock, so a seed gives the
//! same story every time.

mod ledger;
mod network;
mod node;
mod saves;
mod spawns;
pub mod thread_time;
mod work;
mod world;

pub use ledger::Ledger;
pub use network::{Hardware, Network};
pub use node::{Node, Thread};
pub use work::{Exchange, Habit};
pub use world::{BIRTH_BYTES, MB, TICK, World};
