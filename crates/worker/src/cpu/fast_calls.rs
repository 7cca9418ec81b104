//! Answers, on a [vCPU](super::vcpu), what a program asks in a tight loop: the time, and whether another could run.
//!
//! Invariant: nothing here touches the thread's memory. A result is stored by the fibre itself, as in Linux's vDSO,
//! so a bad or missing page is an ordinary fault.

use super::counter::{RDTSC, RDTSCP};
use super::switch::STORE_TIME;
use super::{Fault, Reg, Registers, Trap, vdso};
use crate::kernel::lease_clock;

const SECOND_NS: u64 = 1_000_000_000;

/// What a vCPU must know of its thread for that.
#[derive(Clone, Copy, Default)]
pub struct FastCalls {
    /// What the monotonic clock and the wall clock showed when this machine's steady one read zero.
    pub monotonic_origin_ns: u64,
    pub wall_origin_ns: u64,
    pub counter_faults: bool,
    /// What the monotonic clock showed when the counter read zero.
    pub counter_origin_ns: u64,
    pub counter_readers: CounterReaders,
}

/// The latest instructions that were found to read the counter: the address of each, and whether it is `rdtscp`.
#[derive(Clone, Copy, Default)]
pub struct CounterReaders([Option<(u64, bool)>; 4]);

impl CounterReaders {
    pub fn add(&mut self, address: u64, with_core: bool) {
        if !self.0.contains(&Some((address, with_core))) {
            self.0.rotate_right(1);
            self.0[0] = Some((address, with_core));
        }
    }
}

fn steady_ns() -> u64 {
    lease_clock().as_nanos() as u64
}

impl FastCalls {
    /// Says whether the fibre may run on.
    #[inline]
    pub(super) fn answer(
        &self,
        trap: Trap,
        registers: &mut Registers,
        others_wait: impl Fn() -> bool,
    ) -> bool {
        match trap {
            Trap::Gate => self.read_clock(registers).is_some(),
            Trap::Syscall if registers[Reg::Rax] == libc::SYS_sched_yield as u64 => {
                (!others_wait()).then(|| registers[Reg::Rax] = 0).is_some()
            }
            Trap::Fault(Fault { signal: libc::SIGSEGV, code: libc::SI_KERNEL, .. }) => {
                self.read_counter(registers).is_some()
            }
            _ => false,
        }
    }

    fn read_clock(&self, registers: &mut Registers) -> Option<()> {
        let call = registers[Reg::Rdi].wrapping_sub(vdso::FIRST_CALL) as i64;
        let (origin_ns, into, unit_ns) = match (call, registers[Reg::Rsi], registers[Reg::Rdx]) {
            (libc::SYS_clock_gettime, clock, into @ 1..) => {
                (self.origin_ns(clock as i32)?, into, 1)
            }
            (libc::SYS_gettimeofday, into @ 1.., 0) => (self.wall_origin_ns, into, 1000),
            (libc::SYS_time, 0, _) => {
                registers[Reg::Rax] = (self.wall_origin_ns + steady_ns()) / SECOND_NS;
                return Some(());
            }
            _ => return None,
        };
        let now_ns = origin_ns + steady_ns();
        (registers[Reg::R8], registers[Reg::R9]) =
            (now_ns / SECOND_NS, now_ns % SECOND_NS / unit_ns);
        (registers[Reg::Rdx], registers[Reg::Rax], registers[Reg::Rip]) = (into, 0, STORE_TIME);
        Some(())
    }

    fn origin_ns(&self, clock: i32) -> Option<u64> {
        match clock {
            libc::CLOCK_REALTIME | libc::CLOCK_REALTIME_COARSE => Some(self.wall_origin_ns),
            libc::CLOCK_MONOTONIC
            | libc::CLOCK_MONOTONIC_RAW
            | libc::CLOCK_MONOTONIC_COARSE
            | libc::CLOCK_BOOTTIME => Some(self.monotonic_origin_ns),
            _ => None,
        }
    }

    fn read_counter(&self, registers: &mut Registers) -> Option<()> {
        let mut readers = self.counter_readers.0.into_iter().flatten();
        let (_, with_core) = readers.find(|&(address, _)| address == registers[Reg::Rip])?;
        let count = self.monotonic_origin_ns + steady_ns() - self.counter_origin_ns;
        registers[Reg::Rip] += if with_core { RDTSCP } else { RDTSC }.len() as u64;
        (registers[Reg::Rdx], registers[Reg::Rax]) = (count >> 32, (count as u32).into());
        if with_core {
            registers[Reg::Rcx] = 0;
        }
        Some(())
    }
}
