//! Tidewater's messages, and the pure decisions made about them.
//!
//! Nothing here touches a socket, a disk or a clock: time and events come in as arguments, and
//! actions go out as values. The simulator therefore runs the very code that ships.

pub mod chain;
pub mod directory;
pub mod entry;
pub mod leases;
pub mod ledger;
pub mod thread_io;
pub mod wire;
