//! Signals. A thread may set handlers and masks, and reads back what it set, but none of its handlers
//! ever runs. A signal that it sends itself is kept while it is blocked, for `sigwait`, and otherwise
//! ends it with a reason.

use super::super::fibres::{Awaited, Fibre};
use super::super::signals::{SIGNAL_COUNT, bit, changed_mask};
use super::super::{Args, fail};
use crate::cpu::{Reg, Registers};
use crate::thread::{Outcome, Stop, Thread, faults::killed};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use syscalls::Sysno;
use tidewater_protocol::thread_io::Effects;

/// glibc keeps this one for `pthread_cancel`.
pub const CANCEL: i32 = 32;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Signals {
    /// Those that were sent to no fibre in particular, and that all block.
    pending: Pending,
    /// The kernel's `stack_t`.
    alternate_stack: [u64; 3],
}

#[derive(Default, Serialize, Deserialize)]
pub struct FibreSignals {
    pending: Pending,
    /// Its registers, while the handler of [`CANCEL`] runs.
    pub interrupted: Option<Registers>,
}

/// How often each signal has been sent and not taken. As on Linux, only real-time signals count past one.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Pending(BTreeMap<u8, u64>);

impl Pending {
    fn set(&self) -> u64 {
        self.0.keys().map(|&signal| bit(signal.into())).sum()
    }

    fn add(&mut self, signal: i32) {
        let count = self.0.entry(signal as u8).or_default();
        *count = if signal > CANCEL { *count + 1 } else { 1 };
    }

    /// The lowest signal of the set.
    fn take(&mut self, set: u64) -> Option<i32> {
        let (&signal, count) = self.0.iter_mut().find(|(it, _)| set & bit((**it).into()) != 0)?;
        *count -= 1;
        self.0.retain(|_, count| *count > 0);
        Some(signal.into())
    }
}

impl Fibre {
    pub fn is_cancelled(&self) -> bool {
        self.signals.v1.pending.set() & !self.signals.mask & bit(CANCEL) != 0
    }

    pub(super) fn begin_cancellation(&mut self, registers: Registers) {
        self.signals.v1.pending.take(bit(CANCEL));
        self.signals.v1.interrupted = Some(registers);
    }
}

impl Thread {
    pub(super) fn v1_signal_call(
        &mut self,
        call: Sysno,
        [a, b, c, ..]: Args,
        fx: &mut Effects,
    ) -> Option<Outcome> {
        Some(match call {
            Sysno::rt_sigaction => self.v1_sigaction(a, b, c),
            Sysno::rt_sigprocmask => self.v1_sigprocmask(a as i32, b, c),
            Sysno::sigaltstack => self.v1_sigaltstack(a, b),
            Sysno::rt_sigpending => self.v1_sigpending(a),
            Sysno::rt_sigreturn => self.v1_sigreturn(),
            Sysno::rt_sigsuspend => self.v1_sigsuspend(a, fx),
            Sysno::rt_sigtimedwait => self.v1_sigtimedwait(a, b, c, fx),
            Sysno::kill => self.v1_kill(a, None, b as i32),
            Sysno::tkill => self.v1_kill(0, Some(a), b as i32),
            Sysno::tgkill => self.v1_kill(a, Some(b), c as i32),
            _ => return None,
        })
    }

    fn v1_sigaction(&mut self, signal: u64, new: u64, old: u64) -> Outcome {
        if !(1..=SIGNAL_COUNT).contains(&(signal as i32)) {
            return fail(libc::EINVAL);
        }
        let actions = &mut self.state.process.signals.actions;
        let before = actions.get(&(signal as u8)).copied().unwrap_or_default();
        if new != 0 {
            actions.insert(signal as u8, self.space.words(new)?);
        }
        if new != 0 && actions[&(signal as u8)][0] == libc::SIG_IGN as u64 {
            let fibres = self.state.process.fibres.all_mut();
            let pending = fibres.map(|fibre| &mut fibre.signals.v1.pending);
            for pending in pending.chain([&mut self.state.process.signals.v1.pending]) {
                pending.0.remove(&(signal as u8));
            }
        }
        self.put_if_wanted(old, &before)
    }

    fn v1_sigprocmask(&mut self, how: i32, new: u64, old: u64) -> Outcome {
        let mask = &mut self.state.process.fibres.running.signals.mask;
        let before = *mask;
        if new != 0 {
            *mask = changed_mask(before, how, self.space.words(new)?)? & !bit(libc::SIGKILL);
        }
        let unblocked = !*mask & !bit(CANCEL);
        while let Some((signal, _)) = self.take_pending(unblocked) {
            self.act_on(signal)?;
        }
        self.put_if_wanted(old, &[before])
    }

    fn v1_sigaltstack(&mut self, new: u64, old: u64) -> Outcome {
        let stack = &mut self.state.process.signals.v1.alternate_stack;
        let before = *stack;
        if new != 0 {
            *stack = self.space.words(new)?;
        }
        self.put_if_wanted(old, &before)
    }

    fn v1_sigpending(&mut self, into: u64) -> Outcome {
        let process = &self.state.process;
        self.put_if_wanted(
            into,
            &[process.signals.v1.pending.set() | process.fibres.running.signals.v1.pending.set()],
        )
    }

    /// No handler ever ends it, so the old mask is not needed again.
    fn v1_sigsuspend(&mut self, mask: u64, fx: &mut Effects) -> Outcome {
        self.v1_sigprocmask(libc::SIG_SETMASK, mask, 0)?;
        self.sleep_for(None, fx)
    }

    fn v1_sigtimedwait(&mut self, set: u64, info: u64, timeout: u64, fx: &mut Effects) -> Outcome {
        let ([set], timeout_ns) = (self.space.words(set)?, self.timeout(timeout)?);
        if let Some((signal, code)) = self.take_pending(set) {
            return self
                .put_if_wanted(info, &self.signal_info(signal, code))
                .and(Ok(signal as u64));
        }
        match self.state.process.fibres.are_several() {
            true => self.wait_as_fibre(Awaited::Signal, timeout_ns, false, fx),
            false => self.sleep_for(timeout_ns, fx).and(fail(libc::EAGAIN)),
        }
    }

    /// The start of the kernel's `siginfo_t`.
    pub(super) fn signal_info(&self, signal: i32, code: i32) -> [u64; 3] {
        [signal as u64, u64::from(code as u32), self.id_and_user(0)]
    }

    /// `fibre` is a thread id, if the signal is for one fibre.
    fn v1_kill(&mut self, process: u64, fibre: Option<u64>, signal: i32) -> Outcome {
        if process as u32 != self.pid() as u32 && process as u32 != 0 {
            return self.unsupported("a signal to another process", libc::EPERM);
        } else if !(0..=SIGNAL_COUNT).contains(&signal) {
            return fail(libc::EINVAL);
        }
        let number = fibre.map(|id| (id as u32).wrapping_sub(self.pid() as u32));
        let (fibres, signals) = (&mut self.state.process.fibres, &mut self.state.process.signals);
        let others = fibres.others.iter_mut().map(|(fibre, registers)| (fibre, Some(registers)));
        let all = others.chain([(&mut fibres.running, None)]);
        let mut targets =
            Vec::from_iter(all.filter(|(it, _)| number.is_none_or(|n| n == it.number)));
        match &mut targets[..] {
            [] => return fail(libc::ESRCH),
            _ if signal == 0 => return Ok(0),
            [(fibre, Some(registers))] if signal == CANCEL => cancel(fibre, registers),
            all if all.iter().any(|(fibre, _)| fibre.signals.mask & bit(signal) == 0) => {
                return self.act_on(signal);
            }
            [(fibre, _)] if number.is_some() => fibre.signals.v1.pending.add(signal),
            _ => signals.v1.pending.add(signal),
        }
        fibres.repeat_calls(Awaited::Signal, Sysno::rt_sigtimedwait);
        Ok(0)
    }

    /// The lowest signal of the set that is kept for the running fibre, and how it was sent.
    fn take_pending(&mut self, set: u64) -> Option<(i32, i32)> {
        let process = &mut self.state.process;
        let own = (&mut process.fibres.running.signals.v1.pending, libc::SI_TKILL);
        let mut kept = [own, (&mut process.signals.v1.pending, libc::SI_USER)].into_iter();
        kept.find_map(|(pending, code)| Some((pending.take(set)?, code)))
    }

    fn act_on(&mut self, signal: i32) -> Outcome {
        let is_ignored = self.state.process.signals.action(signal)[0] == libc::SIG_IGN as u64;
        let what = match signal {
            libc::SIGABRT => "aborted".into(),
            libc::SIGCHLD | libc::SIGCONT | libc::SIGURG | libc::SIGWINCH => return Ok(0),
            _ if is_ignored && signal != libc::SIGKILL => return Ok(0),
            _ => format!("it sent itself signal {signal}, and handlers are not run"),
        };
        Err(Stop::Exit(killed(signal, format!("{what}, {}", self.whereabouts()))))
    }
}

/// A wait for a lock is not cut short, since the fibre would take that for having got the lock.
fn cancel(fibre: &mut Fibre, registers: &mut Registers) {
    fibre.signals.v1.pending.add(CANCEL);
    let is_cut_short = |on| !matches!(on, Awaited::Ownership(_) | Awaited::FileLock);
    if fibre.is_cancelled() && fibre.wait.take_if(|wait| is_cut_short(wait.on)).is_some() {
        registers[Reg::Rax] = -libc::EINTR as u64;
    }
}
