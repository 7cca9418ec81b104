//! Real programs in real worker processes.

mod failing;
mod limits;
mod memory;
mod moving;
mod parallel;
mod support;
mod system;
