//! The shipped planner and governors, run against a simulated cluster in simulated time.
//!
//! `cargo test -p tidewater-scheduler --test fluid -- --nocapture` prints each story's figures,
//! and `SEED=N` draws other thread sizes and arrivals.

mod fairness;
mod gaps;
mod heavy;
mod machines;
mod memory;
mod objective;
mod placing;
mod readings;
mod recovery;
mod redress;
mod small_machines;
mod spike;
mod talkers;
mod tiny;
mod wide;
