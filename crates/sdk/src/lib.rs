//! Messages, spawning and checkpoints for programs that run on Tidewater.
//!
//! A job starts as [`size`] threads, its *ranks*, each running `main` with memory and statics of its
//! own. Tidewater moves them between machines, and restores them after a crash, without their
//! noticing: every message arrives once, and in the order in which its sender sent it.
//!
//! ```no_run
//! // Every rank adds its number to a token that goes once round the ring.
//! let (rank, size) = (tidewater::rank(), tidewater::size());
//! let next = tidewater::peer((rank + 1) % size);
//! let previous = tidewater::peer((rank + size - 1) % size);
//! if rank == 0 {
//!     tidewater::send(next, &0u64.to_le_bytes());
//! }
//! let token = u64::from_le_bytes(tidewater::recv_from(previous).try_into().unwrap()) + rank;
//! match rank {
//!     0 => println!("the ranks add up to {token}"),
//!     _ => tidewater::send(next, &token.to_le_bytes()),
//! }
//! ```
//!
//! Build with `tidewater build` and start with `tidewater run -n 8 PROGRAM`. Started directly, a
//! program is rank 0 of 1, [`checkpoint`] and [`progress`] do nothing, and mail and spawning fail
//! with [`Error::NotOnTidewater`].

#![warn(missing_docs)]

mod channel;
mod code;
mod encode;
mod error;
mod gate;
mod leftovers;
mod loans;
mod mail;
mod owners;
mod parcel;
pub mod port;
mod spawn;
mod thread;
mod watches;
mod weight;

pub use channel::{IntoIter, Iter, Receiver, Sender, channel};
pub use error::Error;
pub use mail::{recv, recv_from, recv_timeout, send};
pub use spawn::{JoinHandle, main, spawn};
pub use thread::{ThreadId, checkpoint, me, parent, peer, progress, rank, size};
