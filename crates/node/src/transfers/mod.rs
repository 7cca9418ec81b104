//! Carries threads' pages from one place to another.
//!
//! [`moves`] takes a thread to another node, and [`lazy`] lets it run there before its pages have been
//! read from the disk. Moves, checkpoints and restores share the rest: [`streams`] has the frames,
//! [`errand`] reaches a thread's memory, [`pool`] has the kernel threads and [`buffers`] the memory, and
//! [`record`] reads a thread's state from its worker.
//! [`link`] measures the link.

pub mod buffers;
pub mod errand;
pub mod lazy;
pub mod link;
pub mod moves;
pub mod pool;
pub mod record;
pub mod streams;
