//! The time-stamp counter that a thread sees. It is the thread's [clock](super::clocks), so it is logged, and counts
//! nanoseconds on every machine.

use crate::cpu::Reg;
use crate::cpu::counter::{RDTSC, RDTSCP};
use crate::thread::{Next, Outcome, Thread};
use serde::{Deserialize, Serialize};
use tidewater_model::Behaviour;
use tidewater_protocol::thread_io::Effects;

/// About 13 days. Programs such as FFTW turn readings into doubles, which could not hold a count since 1970.
const ORIGIN_STEP_NS: u64 = 1 << 50;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub enum Counter {
    /// The thread has no code that reads it, or is of a job from before it was logged.
    #[default]
    Unwatched,
    Logged {
        /// Set by the first reading.
        origin_ns: Option<u64>,
    },
    /// The program has asked for the machine's own, and sees to it that its replays do not stray.
    Native,
}

impl Counter {
    pub(super) fn origin_ns(self) -> Option<u64> {
        if let Self::Logged { origin_ns } = self { origin_ns } else { None }
    }

    pub fn is_logged(self) -> bool {
        matches!(self, Self::Logged { .. })
    }
}

impl Thread {
    /// The thread has code that may read the counter.
    pub(in crate::thread) fn watch_counter(&mut self) {
        if self.behaves_as(Behaviour::V2) && matches!(self.counter, Counter::Unwatched) {
            self.counter = Counter::Logged { origin_ns: None };
        }
    }

    /// The answer to a fault, if the instruction was one that reads the counter.
    pub(in crate::thread) fn on_counter_fault(&self) -> Option<Next> {
        let is_next = |code: &[u8]| {
            let next = self.space.bytes(self.state.registers[Reg::Rip], code.len() as u64);
            next.is_ok_and(|next| next == code)
        };
        let with_core = is_next(RDTSCP);
        (with_core || is_next(RDTSC)).then_some(Next::ReadCounter { with_core })
    }

    pub(in crate::thread) fn read_counter(
        &mut self,
        with_core: bool,
        fx: &mut Effects,
    ) -> Outcome<()> {
        let mut count = self.now_ns(fx)?;
        if let Counter::Logged { origin_ns } = &mut self.counter {
            count -= *origin_ns.get_or_insert(count - count % ORIGIN_STEP_NS);
        }
        let registers = &mut self.state.registers;
        registers[Reg::Rip] += if with_core { RDTSCP } else { RDTSC }.len() as u64;
        registers[Reg::Rdx] = count >> 32;
        if with_core {
            registers[Reg::Rcx] = 0;
        }
        self.state.process.fibres.count_clock_read();
        self.finish_call(u64::from(count as u32));
        Ok(())
    }
}
