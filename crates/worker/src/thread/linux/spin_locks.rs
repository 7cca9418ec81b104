//! Ends the turn of a fibre that waits in `pthread_spin_lock`, which makes no call.
//!
//! Invariant: the loop changes nothing, and no other fibre can release the lock meanwhile. So it does
//! not matter when the interrupt comes, and a replay gives up the turn in the same state.

use super::fibres::Leaving;
use crate::cpu::Reg;
use crate::thread::{Next, Thread};

/// glibc's loop is `pause; cmpl $0,(%rdi); jg <take the lock>; jmp <pause>`. The target of the
/// first jump depends on the build.
const LOOP_BYTES: u64 = 9;
const INSTRUCTION_OFFSETS: [u64; 4] = [0, 2, 5, 7];

fn is_the_loop(code: &[u8]) -> bool {
    matches!(code, [0xf3, 0x90, 0x83, 0x3f, 0x00, 0x7f, _, 0xeb, 0xf7])
}

impl Thread {
    pub(in crate::thread) fn on_interrupt(&mut self) -> Next {
        let Some(start) = self.endless_spin() else { return Next::Resume };
        self.state.registers[Reg::Rip] = start;
        self.state.process.fibres.leaving = Some(Leaving::ForNow);
        Next::Switch
    }

    /// Where the loop starts, if the running fibre is in it and waits for another.
    fn endless_spin(&self) -> Option<u64> {
        if !self.state.process.fibres.are_several() {
            return None;
        }
        let registers = &self.state.registers;
        let starts = INSTRUCTION_OFFSETS.map(|offset| registers[Reg::Rip].wrapping_sub(offset));
        let is_start = |&start: &u64| self.space.bytes(start, LOOP_BYTES).is_ok_and(is_the_loop);
        let start = starts.into_iter().find(is_start)?;
        let lock = self.space.bytes(registers[Reg::Rdi], 4).ok()?;
        (i32::from_le_bytes(lock.as_chunks().0[0]) <= 0).then_some(start)
    }
}
