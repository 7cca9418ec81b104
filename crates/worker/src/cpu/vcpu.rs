//! A *vCPU* runs one fibre's own code on a runner, while other runners have the rest of the thread.
//!
//! ```text
//!  whoever holds the seat:   load ───────────────────── kick, stop ───────── unload
//!  the vCPU's runner:              run ▶ trap │ run ▶ trap │ ...
//! ```
//!
//! Invariant: the runner holds the lock for just as long as it runs the fibre, and waits for nothing meanwhile. So
//! [`Vcpu::stop`] takes no longer than a signal does to arrive, whatever else that runner has to do.

use super::fast_calls::FastCalls;
use super::{INTERRUPT_SIGNAL, Registers, Station, Trap};
use crate::kernel::{counter, lease_clock};
use parking_lot::Mutex;
use std::mem;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

#[repr(align(128))]
pub struct Vcpu {
    guest: Mutex<Guest>,
    /// Its fibre may not run until it has been loaded again.
    must_exit: AtomicBool,
    process_id: i32,
    kernel_id: i32,
}

struct Guest {
    registers: Registers,
    fast_calls: FastCalls,
    exit: Exit,
}

/// How a fibre left its vCPU.
#[derive(Clone, Copy)]
pub struct Exit {
    pub trap: Trap,
    pub cpu_time: Duration,
}

impl Exit {
    const AT_ONCE: Self = Self { trap: Trap::Interrupt, cpu_time: Duration::ZERO };
}

impl Vcpu {
    /// Only the calling runner may [`Self::run`] it.
    pub fn new() -> &'static Self {
        let (registers, fast_calls) = (Registers::at_entry(0, 0), FastCalls::default());
        Box::leak(Box::new(Self {
            guest: Mutex::new(Guest { registers, fast_calls, exit: Exit::AT_ONCE }),
            must_exit: AtomicBool::new(true),
            process_id: std::process::id() as i32,
            kernel_id: rustix::thread::gettid().as_raw_pid(),
        }))
    }

    /// Takes the fibre's registers, and leaves meaningless ones in their place.
    pub fn load(&self, registers: &mut Registers, fast_calls: FastCalls) {
        let mut guest = self.guest.lock();
        mem::swap(&mut guest.registers, registers);
        (guest.fast_calls, guest.exit) = (fast_calls, Exit::AT_ONCE);
        self.must_exit.store(false, SeqCst);
    }

    /// Stops the fibre, and gives its registers back.
    pub fn unload(&self, registers: &mut Registers) -> Exit {
        self.kick();
        let mut guest = self.guest.lock();
        mem::swap(&mut guest.registers, registers);
        guest.exit
    }

    /// Has the fibre stop soon.
    pub fn kick(&self) {
        if !self.must_exit.swap(true, SeqCst) && self.guest.try_lock().is_none() {
            // SAFETY: takes no pointer, and runners handle this signal.
            unsafe {
                libc::syscall(libc::SYS_tgkill, self.process_id, self.kernel_id, INTERRUPT_SIGNAL)
            };
        }
    }

    /// When this returns, the fibre runs no further until it is loaded again.
    pub fn stop(&self) {
        self.kick();
        drop(self.guest.lock());
    }

    /// Runs the fibre until it traps. Says whether it could simply run on. `cpu_time` tells how much of
    /// a stretch the runner had its core for.
    pub fn run(
        &self,
        station: &Station,
        others_wait: impl Fn() -> bool,
        cpu_time: impl FnOnce(Duration) -> Duration,
    ) -> bool {
        let Guest { registers, fast_calls, exit } = &mut *self.guest.lock();
        // A later kick finds the lock held, and its signal ends or prevents every entry below.
        if self.must_exit.load(SeqCst) {
            return false;
        }
        let began = lease_clock();
        exit.trap = loop {
            counter::set_faulting(fast_calls.counter_faults);
            // SAFETY: whoever holds the seat only copies to and from the thread's memory: see `space::bytes`.
            let trap = unsafe { station.enter(registers) };
            if !fast_calls.answer(trap, registers, &others_wait) {
                break trap;
            }
        };
        exit.cpu_time += cpu_time(lease_clock() - began);
        matches!(exit.trap, Trap::Interrupt) && !self.must_exit.load(SeqCst)
    }
}
