//! Users' files in S3 and in shared folders.
//!
//! Invariant: a job's credentials stay in this process's memory. A worker can only ask for a numbered
//! range of the inputs that the leader has listed for its job.

mod cache;
pub mod calls;
mod fetcher;
pub mod relay;
mod slot_writer;
mod slots;
mod turns;

pub use cache::{Cache, Caches};
pub use turns::Turns;
