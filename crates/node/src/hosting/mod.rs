//! The jobs, workers and threads that are on this node.
//!
//! | about | modules |
//! |---|---|
//! | a job | [`jobs`], [`blobs`], [`unfit`] |
//! | its worker | [`workers`], [`senders`], [`claims`], [`stop`]; [`events`] checks what it says |
//! | a thread | [`resident`], [`wishes`], [`loans`], [`ending`] |

pub mod blobs;
pub mod claims;
pub mod ending;
pub mod events;
pub mod jobs;
mod late_files;
pub mod loans;
pub mod resident;
pub mod senders;
pub mod stop;
pub mod totals;
pub mod unfit;
pub mod wishes;
pub mod workers;
