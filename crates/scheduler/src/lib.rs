//! Decides who gets which CPUs. Nothing here reads a clock or does I/O, so a simulator can drive it.
//!
//! A [`Governor`] divides one node's CPUs among its workers, within milliseconds. The one
//! [`Planner`] tells each governor its weights, places new threads, and orders moves. [`memory`] decides whose
//! threads are suspended when memory is short, and [`queue`] which waiting jobs start.

mod governor;
mod max_min;
pub mod memory;
mod meter;
mod parameters;
mod planner;
pub mod queue;
mod unsaved;

pub use governor::{Decision, Governor, Headroom, Pinning, Rate, Sample};
pub use max_min::{Claim, MaxMin};
pub use meter::Meter;
pub use planner::{Issued, Plan, Planner, Share, Wait};
pub use unsaved::UnsavedUse;
