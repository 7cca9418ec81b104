//! The processor as a thread sees it: its registers, the switch into and out of it, CPUID and the counter.

pub mod counter;
pub mod cpuid;
mod fast_calls;
pub mod instruction;
mod registers;
mod switch;
mod vcpu;
pub mod vdso;
pub mod xsave;

pub use fast_calls::{CounterReaders, FastCalls};
pub use registers::{FRAME_VECTOR_BYTES, HEADER_END, Reg, Registers};
pub use switch::{Fault, INTERRUPT_SIGNAL, Station, Trap, install_gate_and_handlers};
pub use vcpu::Vcpu;
