//! Runs glibc's handler for `pthread_cancel`, which is the only handler that ever runs.
//!
//! ```text
//! stack pointer ▶ return address │ ucontext │ siginfo │ red zone │ ◀ the stack pointer before
//! ```
//!
//! The handler usually ends the fibre, by unwinding through this frame. If it returns, the fibre's
//! registers come back from the record and not from the frame.

use super::super::fail;
use super::super::fibres::SYSCALL_INSTRUCTION_BYTES;
use super::super::handlers::{CONTEXT, FRAME_WORDS, INFO, REGISTERS};
use super::signals::CANCEL;
use crate::cpu::Reg;
use crate::thread::{Next, Outcome, Thread, faults::RED_ZONE_BYTES};
use tidewater_protocol::thread_io::Effects;

impl Thread {
    pub(in crate::thread) fn enter_cancel_handler(&mut self, fx: &mut Effects) -> Outcome<()> {
        let [handler, _, return_address, _] = self.state.process.signals.action(CANCEL);
        let mut frame = [0; FRAME_WORDS];
        let general = self.state.registers.general();
        frame[REGISTERS..][..general.len()].copy_from_slice(general);
        if self.state.registers[Reg::Rax] == -libc::EINTR as u64 {
            // The handler may act only if it finds the fibre at the call that was cut short.
            frame[REGISTERS + Reg::Rip as usize] -= SYSCALL_INSTRUCTION_BYTES;
        }
        frame[0] = return_address;
        frame[INFO..][..3].copy_from_slice(&self.signal_info(CANCEL, libc::SI_TKILL));
        let below = RED_ZONE_BYTES + size_of_val(&frame) as u64;
        let at = (self.state.registers[Reg::Rsp].wrapping_sub(below) & !15).wrapping_sub(8);
        self.cover_stack(at, fx)?;
        self.space.put_words(at, &frame)?;

        let registers = &mut self.state.registers;
        self.state.process.fibres.running.begin_cancellation(registers.clone());
        (registers[Reg::Rip], registers[Reg::Rsp]) = (handler, at);
        (registers[Reg::Rdi], registers[Reg::Rsi], registers[Reg::Rdx]) =
            (CANCEL as u64, at + 8 * INFO as u64, at + 8 * CONTEXT as u64);
        self.state.next = Next::Resume;
        Ok(())
    }

    pub(super) fn v1_sigreturn(&mut self) -> Outcome {
        let Some(registers) = self.state.process.fibres.running.signals.v1.interrupted.take()
        else {
            return fail(libc::EINVAL);
        };
        self.state.registers = registers;
        Ok(self.state.registers[Reg::Rax])
    }
}
