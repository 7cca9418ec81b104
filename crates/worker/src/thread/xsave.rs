//! Answers the [XSAVE instructions](crate::cpu::xsave) that a job's level has, and that this processor has refused.
//!
//! Invariant: the thread's registers end up as on a processor that ran the instruction, so nothing is logged.

use super::{Next, Thread};
use crate::cpu::instruction::{self, LONGEST_BYTES, Xsave};
use crate::cpu::{Fault, HEADER_END, Reg, xsave};
use crate::space::BadAddress;
use tidewater_model::{CpuNeed, PAGE_BYTES};

impl Thread {
    /// `None` if the fault is the program's own.
    pub(super) fn on_xsave_fault(&mut self, fault: Fault) -> Option<Next> {
        let CpuNeed::Level(level @ 3..) = self.program.job.cpu else { return None };
        let at = self.state.registers[Reg::Rip];
        let code = self.space.bytes(at, LONGEST_BYTES).or_else(|bad| match bad {
            BadAddress::Forbidden => self.space.bytes(at, PAGE_BYTES - at % PAGE_BYTES),
            missing => Err(missing),
        });
        let (kind, area, code_bytes) = match code {
            Ok(code) => instruction::xsave(code, &self.state.registers)?,
            Err(BadAddress::Missing(wanted)) => return Some(Next::AwaitPage(wanted.start)),
            Err(BadAddress::Forbidden) => return None,
        };
        let len = match (kind, fault.signal) {
            _ if !area.is_multiple_of(64) => return None,
            (Xsave::SaveCompactly, libc::SIGILL) => self.state.registers.xsave_bytes(),
            (Xsave::Restore, libc::SIGSEGV) => match self.space.bytes(area, HEADER_END as u64) {
                Ok(head) => xsave::unportable_bytes(head, level)?,
                Err(_) => HEADER_END,
            },
            _ => return None,
        };
        match self.space.bytes_mut(area, len as u64) {
            Ok(area) if kind == Xsave::Restore => xsave::make_portable(area, level),
            Ok(area) => {
                self.state.registers.xsave(area);
                self.state.registers[Reg::Rip] += code_bytes;
            }
            Err(BadAddress::Missing(wanted)) => return Some(Next::AwaitPage(wanted.start)),
            // As if the instruction had stored there, which may grow the stack.
            Err(BadAddress::Forbidden) => {
                let is_start_bad = self.space.bytes_mut(area, 1).is_err();
                let address = if is_start_bad { area } else { area + len as u64 - 1 };
                let code = super::faults::SEGV_MAPERR;
                return Some(self.on_fault(Fault {
                    signal: libc::SIGSEGV,
                    code,
                    address,
                    ..fault
                }));
            }
        }
        Some(Next::Resume)
    }
}
