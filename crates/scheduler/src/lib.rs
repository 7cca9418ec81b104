//! Decides who gets which CPUs. Nothing here reads a clock or does I/O, so a simulator can drive it.
//!
//! A [`Governor`] divides one node's CPUs among its workers, within milliseconds.

mod governor;
mod max_min;

pub use governor::{Decision, Governor, Rate, Sample};
pub use max_min::{Claim, MaxMin};
