//! Calls that wait for another fibre, a signal or a time.
//!
//! Such a call gives up its turn with its registers as they were. Whatever might let it go on only wakes its
//! fibre, which then makes the call again from the start. So a needless wake is harmless.

use super::fibres::{Awaited, SYSCALL_INSTRUCTION_BYTES, Wait};
use super::signals::Info;
use super::{fail, timers::timespec};
use crate::cpu::Reg;
use crate::thread::{Outcome, Stop, Thread};
use serde::{Deserialize, Serialize};
use tidewater_protocol::thread_io::Effects;

/// In place of an errno: a signal has come, and the call is made again if its handler has `SA_RESTART`.
pub(super) const RESTART: i32 = 512;

/// What a fibre has beyond that which the first release stored.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Task {
    pub(super) process: u32,
    /// Set once the call in hand has had to wait.
    pub(super) call: Option<Call>,
    /// The clock, if this try at the call has read it.
    pub(super) now_ns: Option<u64>,
    /// How many turns it has given up without waiting for anything.
    pub(super) busy_turns: u32,
    /// So many more calls do not count towards the end of its turn.
    pub(super) free_calls: u64,
    pub(super) receive: super::receiving::Progress,
    pub(super) pending: Vec<Info>,
    /// The mask to go back to, while a call has one of its own.
    pub(super) usual_mask: Option<u64>,
    /// Its start and its size.
    pub(super) alternate_stack: Option<[u64; 2]>,
    /// The last fault that went to a handler, in case that passes it on: its signal, and what it was.
    pub(super) last_fault: Option<(i32, String)>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Call {
    until_ns: Option<u64>,
    pub has_timed_out: bool,
    /// How far it has got, in a unit of its own.
    pub progress: Option<u64>,
    /// The [objects](super::objects) whose changes wake it.
    pub watched: Vec<u64>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Timeout {
    Never,
    After(u64),
    At(u64),
}

impl From<Option<u64>> for Timeout {
    fn from(time_ns: Option<u64>) -> Self {
        time_ns.map_or(Self::Never, Self::After)
    }
}

impl Thread {
    /// Returns only once the time is up. If a handler is to run, it fails with `interrupted`.
    pub(super) fn wait(
        &mut self,
        on: Awaited,
        timeout: Timeout,
        interrupted: i32,
        fx: &mut Effects,
    ) -> Outcome<()> {
        let call = self.task().call.as_ref();
        let until_ns = call.and_then(|call| call.until_ns);
        if timeout == Timeout::After(0) || call.is_some_and(|call| call.has_timed_out) {
            return Ok(());
        } else if self.next_handler().is_some() {
            return fail(interrupted);
        }
        let is_alone = !self.state.process.fibres.are_several();
        let until_ns = match timeout {
            Timeout::Never => None,
            Timeout::After(_) if until_ns.is_some() => until_ns,
            Timeout::After(ns) if is_alone => return self.sleep_for(Some(ns), fx).map(drop),
            Timeout::At(ns) if is_alone => return self.sleep_until(ns, fx).map(drop),
            Timeout::After(ns) => Some(self.call_time_ns(fx)?.saturating_add(ns)),
            Timeout::At(ns) => Some(ns),
        };
        if is_alone && until_ns.is_none() {
            return Err(Stop::Blocked);
        }
        self.call_in_hand().until_ns = until_ns;
        self.task().now_ns = None;
        self.state.process.fibres.wait(Wait { on, until_ns });
        Err(Stop::Waits)
    }

    pub(super) fn task(&mut self) -> &mut Task {
        &mut self.state.process.fibres.running.task
    }

    pub(super) fn call_in_hand(&mut self) -> &mut Call {
        self.task().call.get_or_insert_default()
    }

    pub(super) fn call_progress(&mut self) -> Option<u64> {
        self.task().call.as_ref()?.progress
    }

    /// Reads the clock just once for each try at a call, however often that blocks.
    pub(super) fn call_time_ns(&mut self, fx: &mut Effects) -> Outcome {
        let now_ns = match self.task().now_ns {
            Some(now_ns) => now_ns,
            None => self.now_ns(fx)?,
        };
        Ok(*self.task().now_ns.insert(now_ns))
    }

    /// What the call in hand has left of its timeout of `time_ns`.
    pub(super) fn timeout_left_ns(&mut self, time_ns: u64, fx: &mut Effects) -> Outcome {
        match self.task().call.as_ref().and_then(|call| call.until_ns) {
            Some(until_ns) => Ok(until_ns.saturating_sub(self.call_time_ns(fx)?)),
            None => Ok(time_ns),
        }
    }

    /// The call is over. Returns what it leaves in its register.
    pub(super) fn conclude(&mut self, result: Result<u64, i32>) -> u64 {
        let fibre = &mut self.state.process.fibres.running;
        (fibre.task.call, fibre.task.now_ns) = (None, None);
        self.system.v4.system_time.logged = [None; 2];
        if let Some(mask) = fibre.task.usual_mask.take_if(|_| result != Err(libc::EINTR)) {
            fibre.signals.mask = mask;
        }
        match result {
            Ok(value) => value,
            Err(RESTART)
                if self.next_handler().is_some_and(|it| it[1] as i32 & libc::SA_RESTART != 0) =>
            {
                self.state.registers[Reg::Rip] -= SYSCALL_INSTRUCTION_BYTES;
                self.state.registers[Reg::Rax]
            }
            Err(RESTART) => -libc::EINTR as u64,
            Err(errno) => -errno as u64,
        }
    }

    pub(super) fn clock_nanosleep(
        &mut self,
        clock: i32,
        flags: i32,
        time: u64,
        left: u64,
        fx: &mut Effects,
    ) -> Outcome {
        match clock {
            libc::CLOCK_THREAD_CPUTIME_ID => return fail(libc::EOPNOTSUPP),
            _ => self.check_timer_clock(clock)?,
        }
        let time_ns = self.timeout(time)?.ok_or(Stop::Errno(libc::EFAULT))?;
        let is_relative = flags & libc::TIMER_ABSTIME == 0;
        let timeout = if is_relative {
            Timeout::After(time_ns)
        } else {
            Timeout::At(time_ns.saturating_sub(self.lead_ns(clock)))
        };
        let slept = self.wait(Awaited::Time, timeout, libc::EINTR, fx);
        if matches!(slept, Err(Stop::Errno(_))) && is_relative && left != 0 {
            let left_ns = self.timeout_left_ns(time_ns, fx)?;
            self.space.put_words(left, &timespec(left_ns))?;
        }
        slept.and(Ok(0))
    }

    pub(super) fn pause(&mut self, fx: &mut Effects) -> Outcome {
        self.wait(Awaited::Time, Timeout::Never, libc::EINTR, fx).and(Ok(0))
    }
}
