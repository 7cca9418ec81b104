//! Runs several fibres of a thread at once, for a job with `--cpus`. Such a thread is never replayed.
//!
//! The thread is as a kernel with one big lock, which is its seat. A fibre's own code runs on a [`Vcpu`], with the seat
//! free. At a trap its runner takes the seat, and the fibre is the *current* one: `fibres.running`, with `state.next`.
//! So calls are answered by the code that answers them when fibres take turns, one at a time.
//!
//! ```text
//!            picked            load
//!   ready ───────────▶ current ─────▶ on a vCPU
//!     ▲                 │  │  ▲          │
//!     ├──── waiting ◀───┘  │  └──────────┘ a trap or a tick
//!     └──── blocked ◀──────┘
//! ```
//!
//! A fibre *waits* for another or for a time, as ever. It is *blocked* if its call needs the node, a page or one of the [`locks`].
//!
//! Invariant: while the seat is free, `state.next` is `Switch`, unless the whole thread is beginning or ending. After
//! [`Thread::recall_fibres`] the record is whole.

mod blocking;
mod endings;
mod guards;
mod locks;
mod picking;

pub(in crate::thread) use locks::Lock;
pub use picking::Demand;

use super::fibres::{Fibre, Leaving, SYSCALL_INSTRUCTION_BYTES};
use crate::cpu::{CounterReaders, FastCalls, Fault, Reg, Registers, Station, Trap, Vcpu};
use crate::kernel::{counter, lease_clock};
use crate::space::{Guards, OnCpu};
use crate::thread::{Next, Standing, Thread};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Range;
use std::{mem, time::Duration};
use tidewater_abi::GATE_ADDRESS;
use tidewater_model::thread_time::State;
use tidewater_protocol::thread_io::Effects;

/// The setting of the wall clock is followed this often.
const CLOCK_CHECK_PERIOD: Duration = Duration::from_millis(10);
const PUSHF: [u8; 1] = [0x9c];

/// The part that is in the record.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Saved {
    /// By fibre.
    unfinished: BTreeMap<u32, blocking::Unfinished>,
    locks: locks::Locks,
    endings: endings::Endings,
}

/// The part that a thread does without when it lands.
#[derive(Default)]
pub struct Parallel {
    /// The fibre whose step is in hand. A `fork` or an `execve` changes the current one.
    caller: u32,
    /// The runner that holds the seat can take a fibre.
    has_runner: bool,
    /// No runner has looked at the thread since it was last woken.
    is_woken: bool,
    /// What blocked its last step holds up the whole thread.
    is_held_up: bool,
    /// The current fibre has freed a lock that others want.
    must_give_way: bool,
    /// Its guards conflict with those of a process that was running.
    must_run_alone: bool,
    fairness: picking::Fairness,
    /// By address space, for those that have any and may be running.
    guards: BTreeMap<u64, Guards>,
    counter_readers: CounterReaders,
    check_clock_at: Duration,
}

/// What a vCPU has been given.
#[derive(Clone, Copy, PartialEq)]
pub struct Loaded {
    fibre: u32,
    /// Fibres have lately been found spinning while others lacked a CPU, so this one should be looked at often.
    pub may_spin: bool,
}

/// What a fibre does, apart from its `wait`.
#[derive(Clone, Default, PartialEq)]
pub(super) enum Activity {
    #[default]
    Idle,
    OnCpu,
    /// Until the thread is woken, or a lock is freed.
    Blocked(State),
    /// For these addresses, since then.
    Parked(Range<u64>, Duration),
}

/// Undoes a trap, so that the instruction is run again.
fn wind_back(registers: &mut Registers, trap: Trap) {
    match trap {
        Trap::Syscall | Trap::Syscall32 => registers[Reg::Rip] -= SYSCALL_INSTRUCTION_BYTES,
        Trap::Gate => registers[Reg::Rip] = GATE_ADDRESS as u64,
        Trap::Interrupt | Trap::Fault(_) => {}
    }
}

/// Another fibre may have removed the cause of such a fault since, or have caused it for a moment.
fn may_be_stale(trap: Trap) -> bool {
    matches!(trap, Trap::Fault(Fault { signal: libc::SIGSEGV | libc::SIGBUS, code, .. }) if code != libc::SI_KERNEL)
}

impl Thread {
    #[inline]
    pub fn is_parallel(&self) -> bool {
        self.state.process.fibres.are_parallel
    }

    /// How many CPUs it has.
    pub(in crate::thread) fn cpus(&self) -> usize {
        self.program.cpus()
    }

    /// For a thread that is born or has landed.
    pub(in crate::thread) fn choose_how_to_run(&mut self) {
        self.state.process.fibres.are_parallel = self.program.is_wide();
    }

    /// For a runner: takes back the fibre that it had, answers all that can be, and perhaps gives `vcpu` one to run.
    pub fn schedule(
        &mut self,
        vcpu: &'static Vcpu,
        station: &Station,
        may_load: bool,
        fx: &mut Effects,
    ) -> Option<Loaded> {
        (self.parallel.has_runner, self.parallel.is_woken) = (may_load, false);
        let mut faulted = self.take_back(vcpu, fx.now);
        let loaded = loop {
            if self.advance(fx) == Standing::Blocked {
                faulted = None;
                if !self.block_fibre() {
                    break None;
                }
            } else if mem::take(&mut self.parallel.must_give_way) || !may_load {
                self.leave_fibre();
            } else if faulted == Some(self.state.process.fibres.running.number) {
                faulted.take_if(|_| !self.repeat_instruction(station));
            } else if mem::take(&mut self.parallel.must_run_alone) || self.has_hidden_views() {
                self.run_alone(station);
            } else {
                self.put_on_cpu(vcpu, fx);
                let fibre = self.state.process.fibres.running.number;
                break Some(Loaded { fibre, may_spin: self.has_lately_spun(fx.now) });
            }
        };
        if !matches!(self.state.next, Next::Switch) {
            self.recall_fibres();
        }
        self.set_alarm();
        loaded
    }

    /// Takes every fibre off its vCPU.
    pub fn recall_fibres(&mut self) {
        self.recall(|_| true);
    }

    /// The running process's other fibres are about to be ended.
    pub(super) fn forget_siblings(&mut self) {
        let process = self.system.processes.running.number;
        self.recall(|it| it.process == process);
        for fibre in self.state.process.fibres.all().filter(|it| it.task.process == process) {
            self.system.v4.parallel.unfinished.remove(&fibre.number);
            self.system.v4.parallel.endings.forget(fibre.number);
        }
    }

    fn recall(&mut self, is_meant: impl Fn(&OnCpu) -> bool) {
        self.space.cpus.kick(&is_meant);
        while let Some(on_cpu) = self.space.cpus.remove(&is_meant) {
            let (fibre, registers) = self.fibre_mut(on_cpu.fibre);
            let exit = on_cpu.vcpu.unload(registers);
            wind_back(registers, exit.trap);
            let cpu_ns = exit.cpu_time.as_nanos() as u64;
            (fibre.activity, fibre.cpu_ns) = (Activity::Idle, fibre.cpu_ns + cpu_ns);
            match self.system.processes.others.get_mut(&on_cpu.process) {
                Some(other) => other.context.cpu_ns += cpu_ns,
                None => self.state.process.clocks.cpu_ns += cpu_ns,
            }
        }
    }

    fn fibre_mut(&mut self, number: u32) -> (&mut Fibre, &mut Registers) {
        let fibres = &mut self.state.process.fibres;
        match fibres.others.iter_mut().find(|it| it.0.number == number) {
            Some((fibre, registers)) => (fibre, registers),
            None => {
                assert_eq!(fibres.running.number, number, "a fibre has ended on its vCPU");
                (&mut fibres.running, &mut self.state.registers)
            }
        }
    }

    /// Makes the vCPU's fibre the current one, unless it was recalled. Returns it if its fault has yet to be confirmed.
    fn take_back(&mut self, vcpu: &'static Vcpu, now: Duration) -> Option<u32> {
        if !matches!(self.state.next, Next::Switch) {
            self.recall_fibres();
        }
        let OnCpu { fibre, since, .. } =
            self.space.cpus.remove(|it| std::ptr::eq(it.vcpu, vcpu))?;
        self.make_current(fibre);
        let exit = vcpu.unload(&mut self.state.registers);
        self.state.process.fibres.running.activity = Activity::Idle;
        self.count_run_time(now.saturating_sub(since));
        self.add_cpu_time(exit.cpu_time);
        if !self.is_memory_in_place() || matches!(self.signal_or_resume(), Next::Signal) {
            wind_back(&mut self.state.registers, exit.trap);
            self.leave_fibre();
        } else if may_be_stale(exit.trap) {
            (self.state.next, self.has_made_call) = (Next::Resume, false);
            return Some(fibre);
        } else {
            self.take_parallel_trap(exit.trap);
            if matches!(exit.trap, Trap::Interrupt) {
                self.yield_if_spinning(now);
            }
        }
        None
    }

    fn take_parallel_trap(&mut self, trap: Trap) {
        self.take_trap(Some(trap));
        match self.state.next {
            Next::Resume if matches!(trap, Trap::Interrupt) => self.leave_fibre(),
            Next::ReadCounter { with_core } => {
                self.parallel.counter_readers.add(self.state.registers[Reg::Rip], with_core)
            }
            _ => {}
        }
    }

    /// A page fault is believed only if it comes again while the seat is held. Says whether it has, and has been dealt with.
    fn repeat_instruction(&mut self, station: &Station) -> bool {
        let at = self.state.registers[Reg::Rip];
        // One would save the flag that ends a step, and the other would take it into the worker.
        if at == GATE_ADDRESS as u64 || self.space.bytes(at, 1).is_ok_and(|code| code == PUSHF) {
            self.run_alone(station);
            return false;
        }
        counter::set_faulting(self.counter.is_logged());
        // SAFETY: `self` is borrowed mutably, so its space has no bytes on loan.
        let Some(trap) = (unsafe { station.step(&mut self.state.registers) }) else { return false };
        if matches!(trap, Trap::Fault(it) if self.space.is_guarded_for_others(it.address)) {
            self.parallel.must_run_alone = true;
            return false;
        }
        self.take_parallel_trap(trap);
        matches!(self.state.next, Next::Resume)
    }

    /// Runs the current fibre until its next trap, with the seat held and all others stopped.
    fn run_alone(&mut self, station: &Station) {
        self.space.cpus.stop_all();
        let began = lease_clock();
        counter::set_faulting(self.counter.is_logged());
        // SAFETY: as above.
        let trap = unsafe { station.enter(&mut self.state.registers) };
        let time = lease_clock() - began;
        self.count_run_time(time);
        self.add_cpu_time(time);
        self.note_time_alone(time);
        self.take_parallel_trap(trap);
    }

    fn put_on_cpu(&mut self, vcpu: &'static Vcpu, fx: &mut Effects) {
        let fast_calls = self.fast_calls(fx);
        vcpu.load(&mut self.state.registers, fast_calls);
        let (fibre, space) =
            (&mut self.state.process.fibres.running, &self.system.address_spaces.running);
        fibre.activity = Activity::OnCpu;
        self.space.cpus.add(OnCpu {
            vcpu,
            fibre: fibre.number,
            process: fibre.task.process,
            address_space: space.id,
            family: space.family,
            since: fx.now,
            is_stopped: false,
        });
        self.parallel.is_held_up = false;
        self.leave_fibre();
    }

    fn fast_calls(&mut self, fx: &mut Effects) -> FastCalls {
        if fx.now >= self.parallel.check_clock_at {
            self.parallel.check_clock_at = fx.now + CLOCK_CHECK_PERIOD;
            // It blocks only in a thread that has failed.
            let _ = self.log_clock_setting(fx);
            self.peek_ns();
        }
        let (monotonic_origin_ns, counter_origin_ns) =
            (self.running_origin_ns(), self.counter.origin_ns());
        FastCalls {
            monotonic_origin_ns,
            wall_origin_ns: monotonic_origin_ns + self.lead_ns(libc::CLOCK_REALTIME),
            counter_faults: self.counter.is_logged(),
            counter_origin_ns: counter_origin_ns.unwrap_or(0),
            counter_readers: counter_origin_ns
                .map_or_else(Default::default, |_| self.parallel.counter_readers),
        }
    }

    fn make_current(&mut self, number: u32) {
        self.count_stores_to_files();
        let (fibres, registers) = (&mut self.state.process.fibres, &mut self.state.registers);
        let at = fibres.others.iter().position(|it| it.0.number == number);
        if let Some((fibre, theirs)) = at.and_then(|at| fibres.others.remove(at)) {
            let left = (mem::replace(&mut fibres.running, fibre), mem::replace(registers, theirs));
            fibres.others.extend(Some(left).filter(|_| fibres.leaving != Some(Leaving::ForGood)));
        }
        fibres.begin_parallel_turn();
        self.state.process.clocks.wake_at_ns = None;
        let process = fibres.running.task.process;
        if let Some(entered) = self.system.processes.others.get(&process) {
            self.keep_guards_beside(entered.address_space);
            self.enter_process(process);
        }
    }

    /// The current fibre is in no call, or its call has been put aside.
    fn leave_fibre(&mut self) {
        self.stop_hiding_views();
        (self.state.process.fibres.leaving, self.state.next) =
            (Some(Leaving::ForNow), Next::Switch);
    }
}
