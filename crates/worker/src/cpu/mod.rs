//! The processor as a thread sees it: its registers, the switch into and out of it, CPUID and the counter.

pub mod counter;
pub mod cpuid;
pub mod instruction;
mod registers;
mod switch;
pub mod vdso;

pub use registers::{FRAME_VECTOR_BYTES, Reg, Registers};
pub use switch::{Fault, INTERRUPT_SIGNAL, Marking, Station, Trap, install_gate_and_handlers};
