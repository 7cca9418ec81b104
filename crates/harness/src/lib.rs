//! Runs scenarios against a real cluster and measures it from outside.
//!
//! ```text
//! scenario ──▶ run ──▶ trace ──▶ figures, report
//!              │ testbed: the cluster and its links
//!              │ observe: the kernel's accounting, and what a client may ask
//! ```
//!
//! Invariant: the cluster is driven only as a client drives it, and nothing is computed while it
//! runs. `scenarios/MEASURING.md` defines each figure.

pub mod bench;
pub mod demo;
mod enclosure;
pub mod faults;
pub mod figures;
pub mod growth;
pub mod interrupt;
pub mod micro;
mod model;
mod observe;
pub mod pack;
pub mod places;
pub mod random;
mod report;
mod run;
pub mod scenario;
pub mod soak;
pub mod testbed;
pub mod trace;
