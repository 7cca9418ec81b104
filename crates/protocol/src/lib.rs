//! Tidewater's messages, and the pure decisions made about them.
//!
//! Nothing here touches a socket, a disk or a clock: time and events come in as arguments, and
//! actions go out as values. The simulator therefore runs the very code that ships.

pub mod billets;
pub mod cells;
pub mod chain;
pub mod custody;
pub mod deal;
pub mod directory;
pub mod durability;
pub mod entry;
pub mod holders;
pub mod leases;
pub mod ledger;
pub mod postcopy;
pub mod precopy;
pub mod purse;
pub mod recovery;
pub mod thread_io;
pub mod warrants;
pub mod wire;
