//! Decides who gets which CPUs. Nothing here reads a clock or does I/O, so a simulator can drive it.
//!
//! A [`Governor`] divides one node's CPUs among its workers, within milliseconds, and an [`Arbiter`] may hand out its cores. The one
//! [`Planner`] tells each governor its weights, places new threads, and orders moves. [`memory`] decides whose
//! threads are suspended when memory is short, and [`queue`] which waiting jobs start.

mod arbiter;
mod governor;
mod max_min;
pub mod memory;
mod meter;
mod parameters;
mod planner;
pub mod queue;
mod unsaved;

pub use arbiter::{Arbiter, Excess, Mode, Order, Reading, Requests, SeatId, Strangers};
pub use governor::{Decision, Governor, Headroom, Rate, Sample};
pub use max_min::{Claim, MaxMin};
pub use meter::Meter;
pub use planner::{Issued, Plan, Planner, Share, Wait};
pub use unsaved::UnsavedUse;
