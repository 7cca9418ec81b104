//! Has limits on CPU time bind.
//!
//! No process can reach its limit sooner than the clock allows. So a timer is set for that moment, and then CPU time is looked at.

use super::processes::Life;
use super::signals::Info;
use super::timers::SECOND_NS;
use crate::thread::{Outcome, Thread, ready};
use serde::{Deserialize, Serialize};
use tidewater_model::Behaviour;
use tidewater_protocol::thread_io::Effects;

/// Each look may take a preemption.
const LEAST_WAIT_NS: u64 = SECOND_NS / 4;
/// In the log, this tells the number of a process that is past its limit from a time that is left.
const IS_PAST: u64 = 1 << 63;
const NO_LIMIT: u64 = IS_PAST - 1;

/// Its times are on the thread's clock.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) enum CpuCheck {
    #[default]
    Never,
    At(u64),
    DueSince(u64),
}

impl CpuCheck {
    pub fn at_ns(self) -> Option<u64> {
        if let Self::At(at_ns) = self { Some(at_ns) } else { None }
    }

    pub fn advance(&mut self, now_ns: u64) {
        if self.at_ns().is_some_and(|at_ns| at_ns <= now_ns) {
            *self = Self::DueSince(now_ns);
        }
    }
}

impl Thread {
    /// Must come before a process runs. Says whether there was anything to check.
    #[inline]
    pub(in crate::thread) fn check_cpu_limits(&mut self, fx: &mut Effects) -> Outcome<bool> {
        let CpuCheck::DueSince(since_ns) = self.system.additions.cpu_check else {
            return Ok(false);
        };
        match ready(self.io.try_observe(self.nearest_cpu_limit(), fx))? {
            NO_LIMIT => self.system.additions.cpu_check = CpuCheck::Never,
            found @ IS_PAST.. => {
                self.signal_cpu_limit(found as u32);
                // However late this look came, the process gets to run its handler before the next.
                if since_ns > 0 && self.behaves_as(Behaviour::V4) {
                    self.system.additions.cpu_check = CpuCheck::At(since_ns + LEAST_WAIT_NS);
                }
            }
            left_ns => {
                self.system.additions.cpu_check =
                    CpuCheck::At(since_ns + (left_ns / self.cpus() as u64).max(LEAST_WAIT_NS))
            }
        }
        self.note_next_expiry();
        Ok(true)
    }

    fn nearest_cpu_limit(&self) -> u64 {
        let processes = &self.system.processes;
        let left = processes
            .all()
            .filter(|it| matches!(it.life, Life::Living | Life::Stopped))
            .filter_map(|it| {
                let [soft_s, _] = it.settings.limits.get(&libc::RLIMIT_CPU)?;
                let is_running = it.number == processes.running.number;
                let used_ns =
                    if is_running { self.state.process.clocks.cpu_ns } else { it.context.cpu_ns };
                Some((soft_s.saturating_mul(SECOND_NS).saturating_sub(used_ns), it.number))
            });
        match left.min() {
            Some((0, number)) => IS_PAST | u64::from(number),
            Some((left_ns, _)) => left_ns.min(NO_LIMIT),
            None => NO_LIMIT,
        }
    }

    /// As on Linux, each warning raises the soft limit by a second.
    fn signal_cpu_limit(&mut self, process: u32) {
        let limits = &mut self.system.processes.get_mut(process).settings.limits;
        let [soft_s, hard_s] = limits.get_mut(&libc::RLIMIT_CPU).expect("it has passed one");
        let signal = if soft_s < hard_s { libc::SIGXCPU } else { libc::SIGKILL };
        *soft_s += 1;
        self.send_signal(process, None, Info { signal, code: libc::SI_KERNEL, fields: [0; 2] });
    }
}
