//! What Tidewater keeps on a machine's disk. Every call blocks, and every type can be shared
//! between threads.

mod blobs;
mod folder;

pub use blobs::{BlobWriter, Blobs};
