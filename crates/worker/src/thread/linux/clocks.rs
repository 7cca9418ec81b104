//! Clocks, sleeps and futexes.
//!
//! A thread's clock is its monotonic one, on which all its sleeps and timers are counted. The wall clock is that
//! [plus a lead](super::clock_setting). Neither goes back or stands still. Reading them is logged.
//!
//! A sleep tells the thread nothing, so no answer depends on logging it. But time that a crash takes
//! back would have to be slept again, so every [`NOTED_SLEEP_NS`] of sleep the clock is put in the log.

use super::fibres::Awaited;
use super::system_time::{CpuTime, Whose};
use super::{Process, TICKS_PER_SECOND, fail};
use crate::cpu::Reg;
use crate::kernel::lease_clock;
use crate::thread::{Next, Outcome, Standing, State, Stop, Thread, ready};
use serde::{Deserialize, Serialize};
use std::cell::Cell;
use std::time::Duration;
use syscalls::Sysno;
use tidewater_model::Behaviour;
use tidewater_protocol::thread_io::Effects;

const SECOND_NS: u64 = 1_000_000_000;
/// A restored thread repeats less sleep than this. Each note costs a write on two machines.
const NOTED_SLEEP_NS: u64 = 10 * SECOND_NS;

#[derive(Default, Serialize, Deserialize)]
pub struct Clocks {
    /// The latest time that the thread has read, been captured at, or begun or ended a sleep at. It is past.
    known_ns: u64,
    /// What its clock showed when this machine's steady one read zero. It is raised to keep the clock from going back.
    #[serde(skip)]
    origin_ns: Cell<u64>,
    /// When the sleep in hand ends.
    pub(super) wake_at_ns: Option<u64>,
    /// The sleep that it has asked for since the clock was last noted. A replay counts the same.
    unnoted_ns: u64,
    /// The sleep that it has begun since it last had its log sent to its holders.
    unsecured_ns: u64,
    /// Until when its waits for messages are counted in that.
    #[serde(skip)]
    counted_until_ns: u64,
    /// The time that it has had a runner.
    pub(super) cpu_ns: u64,
}

impl Process {
    pub fn add_cpu_time(&mut self, time: Duration) {
        self.clocks.cpu_ns += time.as_nanos() as u64;
        self.fibres.running.cpu_ns += time.as_nanos() as u64;
    }
}

impl Thread {
    /// What the thread's clock shows. It must not reach the thread except through the log.
    pub(super) fn peek_ns(&self) -> u64 {
        let (clocks, steady_ns) = (&self.state.process.clocks, lease_clock().as_nanos() as u64);
        clocks
            .origin_ns
            .set(self.running_origin_ns().max(clocks.known_ns.saturating_sub(steady_ns)));
        steady_ns.saturating_add(clocks.origin_ns.get())
    }

    pub(super) fn running_origin_ns(&self) -> u64 {
        self.state.process.clocks.origin_ns.get().max(self.clock_origin().as_nanos() as u64)
    }

    /// A replay has found that it set its clock so far ahead. It has seen only logged times.
    pub(super) fn take_back_time(&mut self, excess: Duration) {
        let clocks = &mut self.state.process.clocks;
        clocks.known_ns = clocks.known_ns.saturating_sub(excess.as_nanos() as u64);
        clocks.origin_ns.take();
    }

    /// Has the clock run on from now, wherever the thread goes on.
    pub(in crate::thread) fn keep_time(&mut self) {
        self.state.process.clocks.known_ns = self.peek_ns();
        self.anchor_clock();
    }

    /// Counts a wait for a message as a sleep, if another fibre or a timer is due at `at_ns`.
    pub(super) fn count_as_sleep(&mut self, at_ns: u64, left: Duration, fx: &mut Effects) {
        let counted_ns = std::mem::replace(&mut self.state.process.clocks.counted_until_ns, at_ns);
        if !self.io.is_replaying() && at_ns != counted_ns {
            self.secure_sleep((left.as_nanos() as u64).min(at_ns.abs_diff(counted_ns)), fx);
        }
    }

    fn secure_sleep(&mut self, more_ns: u64, fx: &mut Effects) {
        let clocks = &mut self.state.process.clocks;
        clocks.unsecured_ns = clocks.unsecured_ns.saturating_add(more_ns);
        if clocks.unsecured_ns >= NOTED_SLEEP_NS {
            // The thread may have worked the time out from a reading of the clock.
            clocks.unsecured_ns = 0;
            self.io.secure_log(fx);
        }
    }

    pub(in crate::thread) fn sleep_left(&self) -> Option<Duration> {
        let at_ns = self.state.process.clocks.wake_at_ns?;
        Some(Duration::from_nanos(at_ns.saturating_sub(self.peek_ns())))
    }

    /// Answers a plain reading of the clock. Returns whether the thread may run on before its runner has looked around.
    #[inline]
    pub fn answer_clock(&mut self, fx: &mut Effects) -> bool {
        let State { registers, next, process, .. } = &self.state;
        matches!(next, Next::Syscall)
            && registers[Reg::Rax] == Sysno::clock_gettime as u64
            && matches!(registers[Reg::Rdi] as i32, libc::CLOCK_REALTIME | libc::CLOCK_MONOTONIC)
            && !process.fibres.are_several()
            && self.advance(fx) == Standing::Ready
            && fx.is_empty()
    }

    pub(super) fn clock_gettime(&mut self, clock: i32, into: u64, fx: &mut Effects) -> Outcome {
        let ns = match clock {
            libc::CLOCK_THREAD_CPUTIME_ID => self.fibre_cpu_ns(self.fibre_id(), fx)?,
            // `pthread_getcpuclockid` puts a thread's id, inverted, above three bits of which this is one.
            ..0 if clock & 4 != 0 => match !(clock >> 3) as u64 {
                0 => self.fibre_cpu_ns(self.fibre_id(), fx)?,
                id => self.fibre_cpu_ns(id, fx)?,
            },
            ..0 | libc::CLOCK_PROCESS_CPUTIME_ID => self.cpu_ns(fx)?,
            0..=libc::CLOCK_TAI => self.now_ns(fx)? + self.lead_ns(clock),
            _ => return fail(libc::EINVAL),
        };
        self.space.put_words(into, &[ns / SECOND_NS, ns % SECOND_NS])?;
        Ok(0)
    }

    pub(super) fn gettimeofday(&mut self, into: u64, zone: u64, fx: &mut Effects) -> Outcome {
        let now = timeval(self.wall_ns(fx)?);
        self.put_if_wanted(zone, &[0])?;
        self.put_if_wanted(into, &now)
    }

    pub(super) fn time(&mut self, into: u64, fx: &mut Effects) -> Outcome {
        let seconds = self.wall_ns(fx)? / SECOND_NS;
        self.put_if_wanted(into, &[seconds]).and(Ok(seconds))
    }

    pub(super) fn times(&mut self, into: u64, fx: &mut Effects) -> Outcome {
        const TICK_NS: u64 = SECOND_NS / TICKS_PER_SECOND;
        // One entry holds both, because a call that blocked between two would log the first twice.
        const CPU_BITS: u32 = 28;
        let own = self.behaves_as(Behaviour::V4).then(|| self.own_cpu_time(fx)).transpose()?;
        let clocks = &self.state.process.clocks;
        let now = (self.peek_ns() / TICK_NS) << CPU_BITS;
        let both =
            ready(self.io.try_observe(now | (clocks.cpu_ns / TICK_NS % (1 << CPU_BITS)), fx))?;
        let (ticks, cpu_ticks) = (both >> CPU_BITS, both % (1 << CPU_BITS));
        // A replay may be given later times than it has reached, and must not go back from them.
        let clocks = &mut self.state.process.clocks;
        clocks.cpu_ns = clocks.cpu_ns.max(cpu_ticks * TICK_NS);
        clocks.known_ns = clocks.known_ns.max(ticks * TICK_NS);
        let children = self.divide_childrens_time(match self.behaves_as(Behaviour::V3) {
            true => self.system.processes.running.children_cpu_ns,
            false => 0,
        });
        let own = own.unwrap_or(CpuTime::new(cpu_ticks * TICK_NS, 0));
        let all_ns = [own.user_ns, own.system_ns, children.user_ns, children.system_ns];
        self.put_if_wanted(into, &all_ns.map(|ns| ns / TICK_NS)).and(Ok(ticks))
    }

    fn own_cpu_time(&mut self, fx: &mut Effects) -> Outcome<CpuTime> {
        let whose = Whose::Process(self.system.processes.running.number);
        self.divide_cpu_time(whose, self.state.process.clocks.cpu_ns, fx, Self::cpu_ns)
    }

    pub(super) fn getrusage(&mut self, who: i32, into: u64, fx: &mut Effects) -> Outcome {
        let time = match who {
            libc::RUSAGE_CHILDREN => {
                return self.put_usage(into, CpuTime::default(), 0, Default::default());
            }
            libc::RUSAGE_THREAD => {
                let fibre = &self.state.process.fibres.running;
                let read =
                    |this: &mut Self, fx: &mut Effects| this.fibre_cpu_ns(this.fibre_id(), fx);
                self.divide_cpu_time(Whose::Fibre(fibre.number), fibre.cpu_ns, fx, read)?
            }
            _ => self.own_cpu_time(fx)?,
        };
        let peak_bytes = self.note_own_peak();
        let counts = self.system.v4.transfer_counts.of(self.system.processes.running.number);
        self.put_usage(into, time, peak_bytes, counts)
    }

    pub(super) fn nanosleep(&mut self, flags: i32, time: u64, fx: &mut Effects) -> Outcome {
        let time_ns = self.timeout(time)?.ok_or(Stop::Errno(libc::EFAULT))?;
        if flags & libc::TIMER_ABSTIME == 0 {
            self.sleep_for(Some(time_ns), fx)
        } else {
            self.sleep_until(time_ns, fx)
        }
    }

    /// `select` with no descriptors is an old way to sleep.
    pub(super) fn select_nothing(&mut self, call: Sysno, fx: &mut Effects) -> Outcome {
        let timeout = self.state.registers[Reg::R8];
        let time_ns = if call == Sysno::pselect6 || timeout == 0 {
            self.timeout(timeout)?
        } else {
            let [seconds, micros] = self.space.words(timeout)?;
            Some(seconds.saturating_mul(SECOND_NS).saturating_add(micros.saturating_mul(1000)))
        };
        self.sleep_for(time_ns, fx)?;
        // No time is left when it returns. As on Linux, memory that is read-only is left as it is.
        let _ = self.space.put_words(timeout, &[0, 0]);
        Ok(0)
    }

    /// With one fibre a wait can only time out.
    pub(super) fn futex(
        &mut self,
        word: u64,
        operation: i32,
        expected: u32,
        timeout: u64,
        fx: &mut Effects,
    ) -> Outcome {
        let (with_flags, operation) = (operation, operation & libc::FUTEX_CMD_MASK);
        if operation != libc::FUTEX_WAIT && operation != libc::FUTEX_WAIT_BITSET {
            return Ok(0);
        }
        if self.space.bytes(word, 4)? != expected.to_le_bytes() {
            return fail(libc::EAGAIN);
        }
        match self.futex_timeout(with_flags, timeout)? {
            Some(time_ns) if operation == libc::FUTEX_WAIT => self.sleep_for(Some(time_ns), fx)?,
            Some(time_ns) => self.sleep_until(time_ns, fx)?,
            None => {
                self.notice_at_once("futex", || {
                    "it waits for a lock or a condition that no other thread can \
                                         reach, so it will wait for ever"
                        .into()
                });
                return Err(Stop::Blocked);
            }
        };
        fail(libc::ETIMEDOUT)
    }

    /// Reads a `timespec`, unless its address is null.
    pub(super) fn timeout(&self, address: u64) -> Outcome<Option<u64>> {
        if address == 0 {
            return Ok(None);
        }
        match self.space.words(address)? {
            [seconds, ns] if ns >= SECOND_NS || (seconds as i64) < 0 => fail(libc::EINVAL),
            [seconds, ns] => Ok(Some(seconds.saturating_mul(SECOND_NS).saturating_add(ns))),
        }
    }

    /// `None` is for ever.
    pub(super) fn sleep_for(&mut self, time_ns: Option<u64>, fx: &mut Effects) -> Outcome {
        if self.state.process.fibres.are_several() {
            return self.wait_as_fibre(Awaited::Time, time_ns, false, fx);
        }
        let (clocks, time_ns) = (&self.state.process.clocks, time_ns.ok_or(Stop::Blocked)?);
        if let Some(at_ns) = clocks.wake_at_ns {
            return self.sleep_until(at_ns, fx);
        }
        let unnoted_ns = clocks.unnoted_ns.saturating_add(time_ns);
        let from_ns = if unnoted_ns >= NOTED_SLEEP_NS {
            let noted_ns = self.now_ns(fx)?;
            self.io.secure_log(fx);
            let clocks = &mut self.state.process.clocks;
            (clocks.unnoted_ns, clocks.unsecured_ns) = (0, 0);
            noted_ns
        } else {
            let clocks = &mut self.state.process.clocks;
            clocks.unnoted_ns = unnoted_ns;
            if self.io.is_replaying() {
                // The log goes on after this sleep, so it was over.
                return Ok(0);
            }
            self.peek_ns()
        };
        self.sleep_until(from_ns.saturating_add(time_ns), fx)
    }

    pub(super) fn sleep_until(&mut self, at_ns: u64, fx: &mut Effects) -> Outcome {
        let now_ns = self.peek_ns();
        let (clocks, left_ns) = (&mut self.state.process.clocks, at_ns.saturating_sub(now_ns));
        if !self.io.is_replaying() && left_ns > 0 {
            let is_new = clocks.wake_at_ns.replace(at_ns).is_none();
            clocks.known_ns = now_ns;
            self.secure_sleep(u64::from(is_new) * left_ns, fx);
            return Err(Stop::Blocked);
        }
        (clocks.wake_at_ns, clocks.known_ns) = (None, clocks.known_ns.max(at_ns));
        Ok(0)
    }

    pub(super) fn now_ns(&mut self, fx: &mut Effects) -> Outcome {
        self.log_clock_setting(fx)?;
        let now_ns = ready(self.io.try_clock(self.peek_ns(), fx))?;
        self.state.process.clocks.known_ns = now_ns;
        Ok(now_ns)
    }

    fn cpu_ns(&mut self, fx: &mut Effects) -> Outcome {
        let cpu_ns = &mut self.state.process.clocks.cpu_ns;
        *cpu_ns = ready(self.io.try_observe(*cpu_ns, fx))?;
        Ok(*cpu_ns)
    }

    fn fibre_cpu_ns(&mut self, id: u64, fx: &mut Effects) -> Outcome {
        let number = id.wrapping_sub(self.pid());
        let Process { clocks, fibres, .. } = &mut self.state.process;
        let Some(fibre) = fibres.among_several(number) else {
            return if number == 0 { self.cpu_ns(fx) } else { fail(libc::EINVAL) };
        };
        fibre.cpu_ns = ready(self.io.try_observe(fibre.cpu_ns, fx))?;
        // A replay may be given more time than it has had.
        clocks.cpu_ns = clocks.cpu_ns.max(fibre.cpu_ns);
        Ok(fibre.cpu_ns)
    }
}

fn timeval(ns: u64) -> [u64; 2] {
    [ns / SECOND_NS, ns % SECOND_NS / 1000]
}
