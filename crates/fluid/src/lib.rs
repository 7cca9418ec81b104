//! A cluster in which CPU time and bytes flow like fluids, under the decisions that we ship.
//!
//! Nothing here reads a clock, so a seed gives the same story every time.

mod ledger;
mod node;
mod world;

pub use ledger::Ledger;
pub use node::{Node, Thread};
pub use world::{BIRTH_BYTES, Habit, MB, TICK, World};
