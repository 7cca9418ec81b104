//! System calls in the 32-bit convention, as `int 0x80` makes them. They have numbers and registers of their own.

use crate::cpu::Reg;
use crate::thread::{Outcome, Thread};
use syscalls::{Sysno, x86};
use tidewater_protocol::thread_io::Effects;

impl Thread {
    pub(in crate::thread) fn syscall_32(&mut self, fx: &mut Effects) -> Outcome {
        let low_half = |reg| u64::from(self.state.registers[reg] as u32);
        let number = low_half(Reg::Rax);
        let args = [Reg::Rbx, Reg::Rcx, Reg::Rdx, Reg::Rsi, Reg::Rdi, Reg::Rbp].map(low_half);
        match x86::Sysno::new(number as usize).and_then(counterpart) {
            Some(call) => self.answer(call, args, fx),
            None => self.unsupported(&format!("the 32-bit system call {number}"), libc::ENOSYS),
        }
    }
}

/// No address of a thread's fits in 32 bits, so only calls that take none can work.
fn counterpart(call: x86::Sysno) -> Option<Sysno> {
    Some(match call {
        x86::Sysno::exit => Sysno::exit,
        x86::Sysno::exit_group => Sysno::exit_group,
        x86::Sysno::close => Sysno::close,
        x86::Sysno::dup => Sysno::dup,
        x86::Sysno::dup2 => Sysno::dup2,
        x86::Sysno::fchmod => Sysno::fchmod,
        x86::Sysno::fsync => Sysno::fsync,
        x86::Sysno::umask => Sysno::umask,
        x86::Sysno::sched_yield => Sysno::sched_yield,
        x86::Sysno::kill => Sysno::kill,
        x86::Sysno::getpid => Sysno::getpid,
        x86::Sysno::getppid => Sysno::getppid,
        x86::Sysno::gettid => Sysno::gettid,
        x86::Sysno::getuid | x86::Sysno::getuid32 => Sysno::getuid,
        x86::Sysno::geteuid | x86::Sysno::geteuid32 => Sysno::geteuid,
        x86::Sysno::getgid | x86::Sysno::getgid32 => Sysno::getgid,
        x86::Sysno::getegid | x86::Sysno::getegid32 => Sysno::getegid,
        _ => return None,
    })
}
