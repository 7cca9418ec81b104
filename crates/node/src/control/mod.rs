//! The node's dealings with the controllers.
//!
//! | about | modules |
//! |---|---|
//! | finding them | [`controllers`] finds the leader, and [`affiliation`] remembers its catalog |
//! | the right to run threads | [`lease`], [`fence`] |
//! | heartbeats | [`report`], [`pings`], [`clock`] |
//! | what must be durable | [`sync`], [`output`] |
//! | stopping | [`shutdown`], `last_save` |

pub mod affiliation;
pub mod clock;
pub mod controllers;
pub mod fence;
mod last_save;
pub mod lease;
pub mod output;
pub mod pings;
pub mod report;
pub mod shedding;
pub mod shutdown;
pub mod sync;
