//! The shipped planner and governors, run against a simulated cluster in simulated time.
//!
//! `cargo test -p tidewater-scheduler --test fluid -- --nocapture` prints each story's figures,
//! and `SEED=N` draws other thread sizes and arrivals.

mod fairness;
mod gaps;
mod machines;
mod placing;
mod readings;
mod recovery;
mod redress;
mod spike;
mod talkers;
