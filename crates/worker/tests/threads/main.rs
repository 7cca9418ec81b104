//! Real programs in real worker processes.

mod failing;
mod limits;
mod memory;
mod moving;
mod support;
mod system;
