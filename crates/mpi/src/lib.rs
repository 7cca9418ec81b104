//! MPI over the gate. One rank is one thread.
//!
//! Invariant: all of the library's state is ordinary memory of its thread, so it moves and rolls
//! back with the program, and nothing here knows about moves or crashes.
//!
//! ```text
//! calls         the standard's functions, each defined once for C, Fortran and `mpi.h`
//! placement     collectives for ranks that share machines
//! collective    trees and butterflies of point-to-point messages
//! engine        requests, matching, flow control and progress
//! wire          one stream of frames for each pair of ranks
//! ```
//!
//! Every error is fatal, and names the call. `tidewater-mpicc` builds this crate into the object
//! that programs link, and writes the headers from [`PROTOTYPES`] and [`CONSTANTS`].

#![cfg_attr(not(test), no_std)]
// Programs hand over raw addresses at every call.
#![allow(unsafe_code)]

extern crate alloc;

mod buffer;
mod calls;
mod collective;
mod communicator;
mod constants;
mod datatype;
mod engine;
mod grid;
mod operation;
mod placement;
mod process;
mod reduction;
mod table;
mod wire;

pub use calls::{PROTOTYPES, Prototype};
pub use constants::CONSTANTS;
